//! Turns blocks into what a query needs: the counts of some terms (`terms`), or one service's
//! shapes, reduced to what the query can tell apart (`shapes`).

mod shapes;
mod terms;

use stratum_format::{Severity, derived::Damage};

pub use shapes::{Shape, ShapeQuery, Shapes};
pub use terms::{Term, TermCell, TermCounts, TermLabel};

/// In a label's first byte, beside the severity: the rows are logs that have no body.
pub(crate) const NO_BODY: u8 = 0x80;

/// A label's severity, whether its rows may have a body, and the rest of it.
fn open_label(label: &[u8]) -> Result<(Severity, bool, &[u8]), Damage> {
    let (&first, rest) = label.split_first().ok_or_else(senseless_label)?;
    let severity = Severity::from_number(first & !NO_BODY).ok_or_else(senseless_label)?;
    Ok((severity, first & NO_BODY == 0, rest))
}

fn senseless_label() -> Damage {
    Damage::new("a label makes no sense")
}
