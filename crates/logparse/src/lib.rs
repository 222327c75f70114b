//! Reads lines of logs: their times, their levels and their fields.
//!
//! A [`Parser`] takes the lines of one source, and gives [`Record`]s:
//!
//! 1. `containers` joins the lines that Docker or CRI cut.
//! 2. `line` says what one line offers, by its `json`, or by its `header`, its `pairs` and the `grammars`.
//! 3. `stack_traces` says which lines join the log before them, which `open_logs` holds meanwhile.
//! 4. `layout` chooses among the offers of some hundred logs, by what the source has shown.
//! 5. `order` makes the times of the lines distinct.
//!
//! A [`Splitter`] comes before it, for a text whose logs are not set apart by line feeds.
//! A [`Message`] is a text that comes alone, so it has only step 2.
//!
//! Nothing here does I/O, or knows how a record is identified or sent.

mod arrays;
mod containers;
mod fields;
mod flat;
mod grammars;
mod header;
mod json;
mod layout;
mod level;
mod limits;
mod line;
mod members;
mod open_logs;
mod order;
mod pairs;
mod parser;
pub mod places;
mod record;
mod repair;
mod repeated_hour;
mod splitter;
mod stack_traces;
mod stamp;
mod syslog;
#[cfg(test)]
mod tests;
mod text;
mod time_zone;
mod trace_ids;
mod zone;

pub use self::{
    containers::LastParts,
    flat::{rename_taken_keys, scalar as json_scalar},
    json::Content,
    layout::Sequel,
    limits::{LINE_BYTES_MAX, RECORD_BYTES_MAX},
    line::{Message, certain_time, value_of},
    members::Members,
    parser::{Parser, pieces},
    record::{FurtherLine, Record},
    splitter::{Splitter, without_break},
    stamp::{Calendar, DateOrder},
    text::{is_control, of_bytes as text_of_bytes},
    time_zone::TimeZone,
    trace_ids::{TraceIds, may_be_one_trace},
    zone::of_name as zone_of_name,
};
