//! Turns blocks into the counts of a query's terms.

mod counts;
mod postings;
mod terms;

use stratum_format::{Severity, derived::Damage};

pub use counts::{Grouping, TermCounts, TermLabel, TermReader, TermRows};
pub use postings::{Posting, PostingReader};
pub use terms::Term;

/// In a label's first byte, beside the severity: the rows are logs that have no body.
pub(crate) const NO_BODY: u8 = 0x80;

/// A label's severity, whether its rows may have a body, and the rest of it.
fn open_label(label: &[u8]) -> Result<(Severity, bool, &[u8]), Damage> {
    let (&first, rest) = label.split_first().ok_or_else(senseless_label)?;
    let (severity, has_body) = open_severity(first).ok_or_else(senseless_label)?;
    Ok((severity, has_body, rest))
}

/// From a label's first byte.
pub(crate) fn open_severity(byte: u8) -> Option<(Severity, bool)> {
    Some((Severity::from_number(byte & !NO_BODY)?, byte & NO_BODY == 0))
}

fn senseless_label() -> Damage {
    Damage::new("a label makes no sense")
}
