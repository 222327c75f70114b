//! The first half of a `GROUP BY`, done inside the scan, where it need not always read the rows.
//!
//! It yields partial states, which the second half adds up. They come from five places:
//!
//! - `rollups` or `summaries`, for the periods that the plan gives them, and timelines for their edges;
//! - `blocks`, for the newest files, which the window holds;
//! - `cache`, for a morsel that a request of the same shape has aggregated before;
//! - `match_lists`, for the other `edges` of exact ranges;
//! - `partial`, which aggregates a morsel's rows: by their dictionary codes where it can
//!   (`weighted`), and else by DataFusion's operator (`operators`).
//!
//! Invariant: each row goes into exactly one state.

mod abbreviate;
mod blocks;
mod cache;
mod deduplicate;
mod distinct;
mod edges;
mod extremes;
mod float_sums;
mod histogram;
mod match_lists;
mod operators;
mod partial;
mod percentile;
mod percentile_by_weight;
mod percentile_states;
mod rollups;
mod summaries;
mod thinning;
mod weighted;
mod widened;

pub(crate) use self::{
    blocks::BlockAggregator,
    deduplicate::deduplicated,
    operators::Operators,
    partial::Aggregation,
    percentile::counts_of_values,
    rollups::{RollupScan, cells_in},
    summaries::{SummaryScan, Unsettled},
    thinning::merge_percentiles,
};
pub use self::{
    cache::{AggregateCache, Cached},
    distinct::count_function,
    extremes::{max_function, min_function},
    operators::state_schema,
    percentile::{percentile_function, percentile_functions},
    summaries::{SegmentSums, SegmentTask},
    thinning::thinned,
    widened::{WIDE_INTEGER, average_function, sum_function},
};

/// Nodes work on one query together only if they agree in this. Raise it when a partial state
/// changes, or what a function of SQL gives.
pub const STATES_VERSION: u32 = 7;
