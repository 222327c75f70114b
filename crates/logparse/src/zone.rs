//! The zone that a line states after its time.

use chrono::NaiveDateTime;

use super::{text::digits, time_zone::TimeZone};

/// Minutes east of UTC. Where a name has several, a default that is an offset, or a place with that name, chooses. Or
/// else the first counts.
const NAMES: [(&[&str], &[i32]); 23] = [
    (&["UTC", "GMT", "WET"], &[0]),
    (&["CET", "BST", "WEST", "WAT"], &[60]),
    (&["CEST", "EET", "SAST"], &[120]),
    (&["EEST", "MSK", "IDT"], &[180]),
    (&["PKT"], &[300]),
    (&["WIB"], &[420]),
    (&["HKT", "SGT", "AWST"], &[480]),
    (&["JST", "KST"], &[540]),
    (&["ACST"], &[570]),
    (&["AEST"], &[600]),
    (&["ACDT"], &[630]),
    (&["AEDT"], &[660]),
    (&["NZST"], &[720]),
    (&["NZDT"], &[780]),
    (&["EDT"], &[-240]),
    (&["EST"], &[-300]),
    (&["CDT"], &[-300, -240]),
    (&["MDT"], &[-360]),
    (&["MST", "PDT"], &[-420]),
    (&["PST"], &[-480, 480]),
    (&["AKDT"], &[-480]),
    (&["AKST"], &[-540]),
    (&["HST"], &[-600]),
];
/// No meaning of these is much likelier than another.
const AMBIGUOUS: [&str; 2] = ["CST", "IST"];

pub struct Stated<'t> {
    /// `None` for a name that several zones have.
    pub zone: Option<TimeZone>,
    pub rest: &'t str,
    /// As in `11:00:00 +1000 points`.
    pub may_be_a_number: bool,
    /// As in `11:00:00 WEST gate opened`, or `11:00:00 -10`.
    pub may_be_a_word: bool,
}

/// From the text after a clock: `Z`, an offset, or a name, perhaps with an offset from it. A place counts if the
/// whole `reading` is known, on which its offset depends.
pub fn read(
    text: &str,
    default: TimeZone,
    may_be_named: bool,
    reading: Option<NaiveDateTime>,
) -> Option<Stated<'_>> {
    let word = text.strip_prefix(' ').unwrap_or(text);
    let is_apart = word.len() < text.len();
    let stated = |minutes: i32, rest| {
        Some(Stated {
            zone: Some(TimeZone::east(minutes)?),
            rest,
            may_be_a_number: false,
            may_be_a_word: is_apart,
        })
    };
    // As Windows names it: `(UTC-05:00)`.
    if let Some(inside) = word
        .strip_prefix('(')
        .filter(|it| it.starts_with("UTC") || it.starts_with("GMT"))
    {
        let within = read(inside, default, may_be_named, reading)?;
        return Some(Stated {
            rest: within.rest.strip_prefix(')')?,
            ..within
        });
    }
    if let Some(rest) = text.strip_prefix(['Z', 'z']).filter(|it| is_end(it)) {
        return stated(0, rest);
    }
    if let Some((minutes, rest)) = offset(word, 2) {
        let number = &word[..word.len() - rest.len()];
        // Hours that stand apart begin the message, unless PostgreSQL's `[pid]` or nothing follows.
        let is_message =
            is_apart && number.len() == 3 && !rest.is_empty() && !rest.starts_with(" [");
        // Such as a process's id between dashes.
        let is_field = number.starts_with('-') && rest.starts_with('-') && !number.contains(':');
        let rest = after_known_name(rest).unwrap_or(rest);
        return (!is_message && !is_field).then_some(Stated {
            may_be_a_number: is_apart
                && !number.contains(':')
                && !number[1..].starts_with('0')
                && rest.starts_with(' '),
            ..stated(minutes, rest)?
        });
    }
    let minutes_in =
        |zone: TimeZone| Some(zone.instants(reading?)?.first.offset().local_minus_utc() / 60);
    if let Some((place, rest)) = place(word).filter(|_| is_apart && reading.is_some()) {
        return Some(Stated {
            zone: Some(place),
            ..stated(0, rest)?
        });
    }
    let rest = after_any_name(text).filter(|_| may_be_named)?;
    let name = &word[..word.len() - rest.len()];
    if ["UTC", "GMT"].contains(&name)
        && let Some((minutes, rest)) = offset(rest, 1).or_else(|| {
            let apart = rest.strip_prefix(' ')?;
            offset(apart, 2).filter(|it| apart.len() - it.1.len() > 3)
        })
    {
        return stated(minutes, rest);
    }
    if AMBIGUOUS.contains(&name) {
        return Some(Stated {
            zone: None,
            ..stated(0, rest)?
        });
    }
    let (_, minutes) = NAMES.iter().find(|(names, _)| names.contains(&name))?;
    let is_default = |minutes: &&i32| {
        TimeZone::east(**minutes) == Some(default)
            || (reading.is_some_and(|it| default.is_called(name, it))
                && minutes_in(default) == Some(**minutes))
    };
    stated(
        *minutes.iter().find(is_default).unwrap_or(&minutes[0]),
        rest,
    )
}

/// As `Asia/Tokyo`, with what follows it.
fn place(text: &str) -> Option<(TimeZone, &str)> {
    let area = text.strip_prefix(|it: char| it.is_ascii_uppercase())?;
    let city = (area.trim_start_matches(|it: char| it.is_ascii_alphabetic())).strip_prefix('/')?;
    let rest =
        city.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || "/_+-".contains(it));
    let place = text[..text.len() - rest.len()].parse().ok()?;
    Some((TimeZone::Place(place), rest))
}

/// Its first meaning, if it has one that is much likelier than any other.
pub fn of_name(name: &str) -> Option<TimeZone> {
    let (_, minutes) = NAMES.iter().find(|(names, _)| names.contains(&name))?;
    TimeZone::east(minutes[0])
}

/// Minutes east of UTC, if some place has them.
pub fn offset(text: &str, digits_min: usize) -> Option<(i32, &str)> {
    let unsigned = text.strip_prefix(['+', '-'])?;
    let first = digits(unsigned);
    let rest = &unsigned[first.len()..];
    let (hours, minutes, rest) = match (first.len(), rest.strip_prefix(':').map(digits)) {
        (1 | 2, Some(minutes)) if minutes.len() == 2 => (first, minutes, &rest[3..]),
        (1 | 2, _) => (first, "0", rest),
        (3 | 4, _) => (&first[..first.len() - 2], &first[first.len() - 2..], rest),
        _ => return None,
    };
    let is_whole = hours.len() >= digits_min && is_end(rest);
    let (hours, minutes): (i32, i32) = (hours.parse().ok()?, minutes.parse().ok()?);
    let sign = if text.starts_with('-') { -1 } else { 1 };
    (is_whole && hours <= 14 && [0, 30, 45].contains(&minutes))
        .then_some((sign * (hours * 60 + minutes), rest))
}

/// The text after a word of three or four capitals.
pub fn after_any_name(text: &str) -> Option<&str> {
    let word = text.strip_prefix(' ').unwrap_or(text);
    let rest = word.trim_start_matches(|it: char| it.is_ascii_uppercase());
    ((3..=4).contains(&(word.len() - rest.len())) && is_end(rest)).then_some(rest)
}

/// Go writes a name after the offset.
fn after_known_name(text: &str) -> Option<&str> {
    let rest = after_any_name(text)?;
    let name = text[..text.len() - rest.len()].trim_start();
    let is_known = AMBIGUOUS.contains(&name) || NAMES.iter().any(|it| it.0.contains(&name));
    is_known.then_some(rest)
}

/// Whether a word or a number ends where `rest` begins.
pub fn is_end(rest: &str) -> bool {
    let is_decimal = rest
        .strip_prefix('.')
        .is_some_and(|it| !digits(it).is_empty());
    !is_decimal && !rest.starts_with(|it: char| it.is_ascii_alphanumeric() || it == '_')
}
