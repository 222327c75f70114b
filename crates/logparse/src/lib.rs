//! Reads lines of logs: their times, their levels and their fields.
//!
//! A [`Parser`] takes the lines of one source, and gives [`Record`]s:
//!
//! 1. `containers` joins the lines that Docker or CRI cut.
//! 2. `line` says what one line offers, by its `json`, or by its `header`, its `pairs` and the `grammars`.
//! 3. `layout` chooses among the offers of some hundred lines, by what the source has shown.
//! 4. `order` makes the times of the lines distinct.
//!
//! A [`Message`] is a text that comes alone, so it has only step 2.
//!
//! Nothing here does I/O, or knows how a record is identified or sent.

mod containers;
mod fields;
mod flat;
mod grammars;
mod header;
mod json;
mod layout;
mod level;
mod line;
pub mod members;
mod order;
mod pairs;
mod parser;
mod repair;
mod stamp;
#[cfg(test)]
mod tests;
mod text;
mod time_zone;
mod zone;

use stratum_model::Nanos;

use self::json::Objects;
pub use self::{
    flat::scalar as json_scalar,
    json::Content,
    layout::Sequel,
    line::{Message, value_of},
    members::Members,
    parser::{Parser, Record, pieces},
    stamp::{Calendar, DateOrder},
    text::{is_control, of_bytes as text_of_bytes},
    time_zone::TimeZone,
};

/// A longer line becomes several. Even if every byte must be mended to make UTF-8, a record stays
/// under 1 MiB.
pub const LINE_BYTES_MAX: usize = 256 << 10;
/// A line whose fields would make a larger record is stored as text. A node's limit is 1 MiB.
const RECORD_BYTES_MAX: usize = 1000 << 10;

/// The time that a line states, if no other line is needed to be sure of that. Its zone may be wrong.
pub fn certain_time(line: &str) -> Option<Nanos> {
    let calendar = Calendar {
        zone: TimeZone::Offset(chrono::FixedOffset::east_opt(3600)?),
        date_order: None,
        written: None,
    };
    let time = match Objects::default().read(line, calendar) {
        Some((offer, _)) => offer.time.filter(|it| !it.is_guess),
        None => header::read(line, calendar).time.filter(|it| it.is_proved),
    };
    Some(time?.time)
}
