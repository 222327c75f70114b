//! The zone that a line states after its time.

use std::sync::Once;

use chrono::FixedOffset;

/// An offset in hours and minutes, in hours alone, or a name, perhaps with an offset from it.
/// Hours that stand apart could begin the message, unless PostgreSQL's `[pid]` or nothing follows.
pub const PATTERN: &str = concat!(
    r"Z| ?[+-]\d\d:?\d\d|[+-](?:0\d|1[0-4])\b| [+-](?:0\d|1[0-4])(?: \[|$)",
    r"| ?(?:UTC|GMT)(?:[+-]\d\d?(?::?\d\d)?| [+-]\d\d:?\d\d)\b| ?[A-Z]{3,4}\b"
);

/// Minutes east of UTC. Where a name has several, `--zone` chooses, or else the first counts.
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

/// Of a match of [`PATTERN`], which may be a word such as `INFO`. `None` is an impossible offset.
pub fn read(text: &str, default: FixedOffset) -> Option<FixedOffset> {
    let text = text.trim_matches([' ', '[']);
    if let Some(sign) = text.find(['+', '-']) {
        let digits = text[sign + 1..].replace(':', "");
        let (hours, minutes) = digits.split_at(if digits.len() > 2 {
            digits.len() - 2
        } else {
            digits.len()
        });
        return format!("{}{hours:0>2}:{minutes:0>2}", &text[sign..=sign])
            .parse()
            .ok();
    }
    if text == "Z" {
        return FixedOffset::east_opt(0);
    }
    if AMBIGUOUS.contains(&text) && default.local_minus_utc() == 0 {
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            eprintln!("{text} names several zones, so such times are taken for UTC. Give --zone")
        });
    }
    match NAMES.iter().find(|(names, _)| names.contains(&text)) {
        Some((_, minutes)) if !minutes.contains(&(default.local_minus_utc() / 60)) => {
            FixedOffset::east_opt(minutes[0] * 60)
        }
        _ => Some(default),
    }
}
