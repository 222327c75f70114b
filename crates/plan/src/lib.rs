//! What can be asked of stored data, and the decisions that need no I/O.
//!
//! A [`ScanRequest`] is the only way in. The search routes and Jaeger's API build one directly, SQL
//! builds one for each table that it reads, and peers receive it as it is. It names a signal, a
//! range of times, a [`Predicate`], and either columns or groups with their [`Measure`]s.
//!
//! Predicates, [`Scalar`]s and measures are closed lists. Each entry costs time and memory in
//! proportion to the rows that it reads, and means exactly what the SQL that it prints as means.
//! So a request can be run for anybody without a sandbox, and an index or a rollup can tell by
//! looking at it whether it can answer.
//!
//! These are decided here, as functions of the request:
//!
//! - [`Sources`]: which part of the answer comes from rollups or summaries, and which from rows.
//! - [`Condition`]: what a matching row must have, by which indexes and footers rule rows out.
//! - [`is_scan`]: whether reading its rows is a scan, which gives way to everyday queries.
//! - [`standing`]: whether an earlier result of it may be topped up.

mod condition;
mod estimate;
mod lane;
mod members;
pub mod postings;
mod predicate;
mod request;
mod scalar;
mod selector;
mod slices;
mod sources;
mod sql_text;
pub mod standing;
pub mod summaries;
pub mod table;
mod wire;

pub use condition::{Condition, Fact};
pub use estimate::SELECTIVITY_DEFAULT;
pub use lane::is_scan;
pub use members::{MemberTest, Members};
pub use postings::Postings;
pub use predicate::{Comparison, Literal, Pattern, Predicate, like, looks_like_id};
pub use request::{InvalidRequest, Measure, Output, ScanRequest, SortKey};
pub use scalar::Scalar;
pub use slices::TimeCuts;
pub use sources::{Counter, RollupPlan, Share, Sources, assert_tiled};
pub use stratum_extract::{
    CompiledRegex, EVERY_KEY, EXACT_FLOAT_MAX, Extraction, Extractor, LOTS, Member, NAMED_UNITS,
    Number, Quantity, RegexBudget, RegexError, RegexUse, Subnet, UNINTERRUPTED_STEPS_MAX,
    as_duration, as_number, cards::first_card, for_each_leaf, lot_of, members_of_line,
    members_of_value, union_of, unit_of,
};
pub use stratum_format::{AttributeMap, Column, Fixed, SERVICE_BYTES_MAX, Storage};
