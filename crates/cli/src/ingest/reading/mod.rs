//! How a line is read: its time, its level and, if it is JSON, its fields.
//!
//! 1. `header` and `json` say what one line offers. Text is first cut into whole `fields`.
//! 2. `layout` chooses among the offers of some hundred lines, by what the file has shown.
//! 3. `order` makes the times of the lines distinct.
//!
//! `tests/layouts.txt` has a line of each common logger and server, and what it must be read as.

mod fields;
mod flat;
pub mod header;
pub mod json;
pub mod layout;
mod level;
pub mod order;
mod stamp;
#[cfg(test)]
mod tests;
mod zone;

pub use stamp::Calendar;
