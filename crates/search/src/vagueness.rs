//! Whether a regular expression says what it seeks, or would match nearly any text, as one does whose variable
//! was unset.
//!
//! It is judged by its *chance*: that of matching at a given place of a text whose characters are drawn at random,
//! about as often as logs have them. One letter or two digits have a chance of over 1%, and so are found in most lines.

use regex_syntax::hir::{Class, Hir, HirKind, Look, literal::Extractor};

const CHANCE_MAX: f64 = 0.01;
/// Of all the characters that are not ASCII.
const SHARE_OF_OTHERS: f64 = 0.005;

/// One that is invalid is not.
pub(crate) fn is_vague(regex: &str) -> bool {
    regex_syntax::parse(regex).is_ok_and(|it| !lists_whole_values(&it) && chance(&it) > CHANCE_MAX)
}

/// As `/^(1|2)$/` and `/^$/` do, or `/\b(1|2)\b/` of words.
fn lists_whole_values(regex: &Hir) -> bool {
    let properties = regex.properties();
    let (before, after) = (properties.look_set_prefix(), properties.look_set_suffix());
    let is_whole = before.contains(Look::Start) && after.contains(Look::End);
    let is_word = [before, after]
        .iter()
        .all(|it| it.contains(Look::WordUnicode));
    let mut extractor = Extractor::new();
    let values = extractor.limit_class(5).limit_total(100_000).extract(regex);
    values.is_exact() && (is_whole || is_word && properties.minimum_len() > Some(0))
}

fn chance(regex: &Hir) -> f64 {
    let chance = match regex.kind() {
        HirKind::Empty | HirKind::Look(_) => 1.0,
        HirKind::Literal(text) => (text.0.iter())
            .map(|&it| share(it.into(), it.into()))
            .product(),
        HirKind::Class(Class::Unicode(class)) => (class.iter())
            .map(|it| share(it.start().into(), it.end().into()))
            .sum(),
        HirKind::Class(Class::Bytes(class)) => (class.iter())
            .map(|it| share(it.start().into(), it.end().into()))
            .sum(),
        HirKind::Repetition(it) => chance(&it.sub).powf(it.min.into()),
        HirKind::Capture(it) => chance(&it.sub),
        HirKind::Concat(parts) => parts.iter().map(chance).product(),
        // A long list of ids must not add up to one that says nothing.
        HirKind::Alternation(parts) => parts.iter().map(chance).fold(0.0, f64::max),
    };
    chance.min(1.0)
}

/// That of the characters from the `first` to the `last`, in the text of logs.
fn share(first: u32, last: u32) -> f64 {
    let of_ascii = (first..=last.min(127)).map(|it| match it as u8 {
        b' ' => 0.1,
        b'a'..=b'z' => 0.5 / 26.0,
        b'A'..=b'Z' => 0.08 / 26.0,
        b'0'..=b'9' => 0.16 / 10.0,
        b'.' | b':' | b'=' | b'-' | b'/' | b'"' | b',' | b'_' => 0.11 / 8.0,
        it if it.is_ascii_punctuation() => 0.045 / 24.0,
        _ => 0.0,
    });
    let others = last.checked_sub(first.max(128)).map_or(0, |it| it + 1);
    of_ascii.sum::<f64>() + SHARE_OF_OTHERS * f64::from(others) / f64::from(u32::from(char::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_most_lines_match_is_vague() {
        let vague = r"
            .{2,} .{40} ^\d*$ ^\d+$ ^[0-9]$ \d\d \w{8} \S+\s\S+ \s [a-z]{3} [^x] (?i)e = ^.*:.*$ \b\b card| (?s)..
            ^\w+$ \D{9} [[:print:]]{5} (?-u)\w\w x{0} ^(4111)? \b\d\d\b \b(x|)\b";
        for regex in vague.split_whitespace() {
            assert!(is_vague(regex), "{regex}");
        }
        let telling = r"
            4111 \d{16} \b\d{3}\b \b(?:\d[\x20-]?){13,16}\b \S+@\S+ [a-f0-9]{32} \w{40} ^$ ^7$ ^(1|2)$ ^[45]\d\d$
            \d+\.\d+\.\d+\.\d+ (?i)password=\S+ é \p{Han} \x00 [A-Za-z0-9+/]{40} \b42\b \b(1|x)\b";
        for regex in telling.split_whitespace() {
            assert!(!is_vague(regex), "{regex}");
        }
    }
}
