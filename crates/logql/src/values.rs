//! Reads numbers, durations and sizes as Loki does.

use crate::syntax::Unit;

const SECOND: i128 = 1_000_000_000;
const DAY: i128 = 86_400 * SECOND;

impl Unit {
    /// A label's value. A duration is in seconds.
    pub fn read(self, text: &str) -> Option<f64> {
        match self {
            Self::Number => number(text),
            Self::Duration => duration(text, false).map(seconds),
            Self::Bytes => size(text),
        }
    }
}

pub fn seconds(nanos: i64) -> f64 {
    nanos as f64 / 1e9
}

/// `inf` and `nan` are numbers, but digits that overflow are not.
pub fn number(text: &str) -> Option<f64> {
    let value: f64 = text.parse().ok()?;
    let is_spelled = || {
        let word = text.trim_start_matches(['+', '-']);
        word.starts_with(['i', 'I']) || text.eq_ignore_ascii_case("nan")
    };
    (value.is_finite() || is_spelled()).then_some(value)
}

/// The nanoseconds of `1h30m`. Only zero needs no unit, and only a query `has_days`, weeks and years.
pub fn duration(text: &str, has_days: bool) -> Option<i64> {
    let mut rest = text.strip_prefix(['+', '-']).unwrap_or(text);
    if rest == "0" {
        return Some(0);
    }
    let mut total = 0;
    loop {
        let (amount, after) = rest.split_at(rest.find(|it| !is_decimal(it))?);
        let unit;
        (unit, rest) = after.split_at(after.find(is_decimal).unwrap_or(after.len()));
        let unit = match unit {
            "ns" => 1,
            "us" | "µs" | "μs" => 1_000,
            "ms" => 1_000_000,
            "s" => SECOND,
            "m" => 60 * SECOND,
            "h" => 3600 * SECOND,
            "d" if has_days => DAY,
            "w" if has_days => 7 * DAY,
            "y" if has_days => 365 * DAY,
            _ => return None,
        };
        total = scaled(amount, unit)?.checked_add(total)?;
        if rest.is_empty() {
            return i64::try_from(if text.starts_with('-') { -total } else { total }).ok();
        }
    }
}

/// A decimal number times `unit`, rounded down with no other error.
pub fn scaled(decimal: &str, unit: i128) -> Option<i128> {
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    let digits = || whole.bytes().chain(fraction.bytes());
    if digits().next().is_none() || !digits().all(|it| it.is_ascii_digit()) {
        return None;
    }
    let fraction = &fraction[..fraction.len().min(18)];
    let read = |digits: &str| match digits {
        "" => Some(0),
        _ => digits.parse::<i64>().ok().map(i128::from),
    };
    Some(read(whole)? * unit + read(fraction)? * unit / 10_i128.pow(fraction.len() as u32))
}

/// In whole bytes. `kB` is 1000 and `KiB` is 1024, in either case and with or without the `B`.
pub fn size(text: &str) -> Option<f64> {
    let text = text.to_ascii_lowercase().replace(',', "");
    let (amount, unit) = text.split_at(text.find(|it| !is_decimal(it)).unwrap_or(text.len()));
    let unit = unit.trim_matches(' ');
    let power = |prefix: &u8| Some(b"kmgtpe".iter().position(|it| it == prefix)? as i32 + 1);
    let factor = match unit.strip_suffix('b').unwrap_or(unit).as_bytes() {
        [] => 1.0,
        [prefix] => 1000_f64.powi(power(prefix)?),
        [prefix, b'i'] => 1024_f64.powi(power(prefix)?),
        _ => return None,
    };
    Some((amount.parse::<f64>().ok()? * factor).floor()).filter(|it| *it < u64::MAX as f64)
}

fn is_decimal(character: char) -> bool {
    character.is_ascii_digit() || character == '.'
}

/// The text of the string that `source` begins with, in Go's quotes or backticks, and what follows it.
/// `None` if it is not closed, has an unknown escape, or is not UTF-8.
pub fn quoted(source: &str) -> Option<(String, &str)> {
    if let Some(raw) = source.strip_prefix('`') {
        return raw.split_once('`').map(|(text, rest)| (text.into(), rest));
    }
    let (mut rest, mut text) = (source.strip_prefix('"')?, Vec::new());
    loop {
        let (plain, after) = rest.split_at(rest.find(['"', '\\', '\n'])?);
        text.extend(plain.bytes());
        if let Some(after) = after.strip_prefix('"') {
            return Some((String::from_utf8(text).ok()?, after));
        }
        let escape = after.strip_prefix('\\')?;
        let code = |start, end, radix| {
            let digits = escape.get(start..end).filter(|it: &&str| !it.contains('+'));
            u32::from_str_radix(digits?, radix).ok()
        };
        let length = match *escape.as_bytes().first()? {
            first @ (b'x' | b'0'..=b'7') => {
                let (start, radix) = if first == b'x' { (1, 16) } else { (0, 8) };
                text.push(u8::try_from(code(start, 3, radix)?).ok()?);
                3
            }
            first @ (b'u' | b'U') => {
                let end = if first == b'u' { 5 } else { 9 };
                text.extend(char::from_u32(code(1, end, 16)?)?.to_string().bytes());
                end
            }
            first => {
                let place = b"abfnrtv\\\"".iter().position(|it| *it == first)?;
                text.push(b"\x07\x08\x0c\n\r\t\x0b\\\""[place]);
                1
            }
        };
        rest = &escape[length..];
    }
}
