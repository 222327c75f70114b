//! The order of a file's dates, if one of them shows it: `31/12/2026` does for `01/02/2027`.
//!
//! Only dates that begin their lines count, with a year of four digits and a time of day. `27/01/08` has
//! two orders whatever its numbers.

use crate::stamp::{Calendar, DateOrder};

/// A file is searched no further for its first such date.
const OPENING_LINES_MAX: usize = 512;
/// A date and its time take no more.
const STAMP_BYTES: usize = 64;

/// What a line's start says.
enum Date {
    None,
    /// It needs no order, so the file's own dates are of another layout.
    Plain,
    Open,
    Shows(DateOrder),
}

/// Takes the `lines` as far as the first that shows it.
pub fn shown_by(
    lines: impl Iterator<Item = impl AsRef<[u8]>>,
    calendar: Calendar,
) -> Option<DateOrder> {
    let mut dates = lines.map(|it| date_of(it.as_ref(), calendar));
    let first = (dates.by_ref().take(OPENING_LINES_MAX)).find(|it| !matches!(it, Date::None))?;
    if matches!(first, Date::Plain) {
        return None;
    }
    std::iter::once(first).chain(dates).find_map(|it| match it {
        Date::Shows(order) => Some(order),
        _ => None,
    })
}

fn date_of(line: &[u8], calendar: Calendar) -> Date {
    let start = line[..line.len().min(STAMP_BYTES)].utf8_chunks().next();
    let start = start.map_or("", |it| it.valid());
    let start = start.trim_start_matches(['\u{feff}', '[']);
    if calendar.stamp(start).is_some_and(|it| it.time.is_some()) {
        return Date::Plain;
    }
    let fits = |order| {
        let date_order = Some(order);
        let stamp = Calendar {
            date_order,
            ..calendar
        }
        .stamp(start);
        stamp.is_some_and(|it| it.time.is_some() && it.form.contains('Y'))
    };
    match (fits(DateOrder::DayFirst), fits(DateOrder::MonthFirst)) {
        (true, true) => Date::Open,
        (true, false) => Date::Shows(DateOrder::DayFirst),
        (false, true) => Date::Shows(DateOrder::MonthFirst),
        (false, false) => Date::None,
    }
}
