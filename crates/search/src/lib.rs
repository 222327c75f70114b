//! The search language, and the questions that are asked in it, as `ScanRequest`s.
//!
//! A search has no engine of its own: it gets the scans that SQL gets, and can be shown as SQL to
//! whoever typed it. Nothing here does I/O or reads a clock.

mod compile;
mod cursor;
mod each_service;
mod field;
mod group_fields;
mod hints;
mod mistake;
mod order;
mod parsed;
mod parser;
mod pasted;
mod pipeline;
pub mod purge_answers;
mod purged_values;
mod quantity;
mod relation;
mod removal;
mod search;
mod selection;
mod spell;
mod stats;
mod syntax;
mod tally;
#[cfg(test)]
mod tests;
mod time;
mod vagueness;
mod values;
mod whole_line;

pub use compile::PossibleList;
pub use cursor::{Cursor, LastRow, NotACursor, Order, TailCursor};
pub use each_service::OfService;
pub use field::Source;
pub use group_fields::{GroupField, GroupValue, services_filter};
pub use hints::{Guess, Vocabulary};
pub use mistake::Mistake;
pub use relation::{
    Link, Relation, RelationKind, SpanKey, Under, in_traces, in_traces_by_reading, reach,
};
pub use removal::{format_retention, is_ambiguous_retention, parse_retention};
pub use search::Search;
pub use spell::{spell_pattern, spell_pattern_start, spell_value};
pub use stats::{Cell, GROUPS_MAX, Role, Stats, TIME_STEPS_MAX, Trend};
pub use tally::{ByService, Difference, FieldSummary, Tally, ValueCount};
pub use time::{Steps, ending_early, format_time, is_round, parse_time, round_outward};
pub use values::{count_members, leaves_of};
pub use whole_line::WholeLine;
