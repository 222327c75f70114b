//! How a line is read: its time, its level and, if it is JSON, its fields.
//!
//! 1. `header` and `json` say what one line offers. Text is first cut into whole `fields`.
//! 2. `layout` chooses among the offers of some hundred lines, by what the file has shown.
//! 3. `order` makes the times of the lines distinct.

mod fields;
mod flat;
pub mod header;
pub mod json;
pub mod layout;
mod level;
pub mod members;
pub mod order;
mod stamp;
mod zone;

use chrono::FixedOffset;
use stratum_model::Nanos;

use self::json::Objects;
pub use self::stamp::Calendar;

/// A longer line becomes several. Even if every byte must be mended to make UTF-8, a record stays
/// under 1 MiB.
pub const LINE_BYTES_MAX: usize = 256 << 10;

/// The time that a line states, if no other line is needed to be sure of that. Its zone may be wrong.
pub fn certain_time(line: &str) -> Option<Nanos> {
    let calendar = Calendar {
        // In UTC, the user would be asked for a zone.
        zone: FixedOffset::east_opt(3600)?,
        written: None,
    };
    let time = match Objects::default().read(line, calendar) {
        Some((offer, _)) => offer.time.filter(|it| !it.is_guess),
        None => header::read(line, calendar).time.filter(|it| it.is_proved),
    };
    Some(time?.time)
}
