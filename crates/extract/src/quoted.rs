//! Strings in double quotes, as JSON and as Go write them.

use std::string::FromUtf8Error;

/// The string that `quoted` starts with, to its closing quote or else to the end. What is no
/// character, such as half of an emoji, becomes U+FFFD. `None` if a backslash starts no escape.
pub(crate) fn unquote(quoted: &str) -> Option<String> {
    let (mut rest, mut bytes) = (&quoted[1..], Vec::with_capacity(quoted.len()));
    loop {
        let (plain, after) = rest.split_at(rest.find(['"', '\\']).unwrap_or(rest.len()));
        bytes.extend(plain.bytes());
        let Some(escape) = after.strip_prefix('\\') else {
            let lossy = |it: FromUtf8Error| String::from_utf8_lossy(it.as_bytes()).into_owned();
            return Some(String::from_utf8(bytes).unwrap_or_else(lossy));
        };
        rest = &escape[unescape(escape, &mut bytes)?..];
    }
}

/// Adds what the text after a backslash stands for, and returns how much of it that took.
fn unescape(escape: &str, bytes: &mut Vec<u8>) -> Option<usize> {
    let number = |start: usize, count: usize| {
        let mut digits = escape.get(start..start + count)?.chars();
        digits.try_fold(0, |sum, digit| Some(sum << 4 | digit.to_digit(16)?))
    };
    let (code, length) = match escape.chars().next()? {
        same @ ('"' | '\\' | '/') => (same.into(), 1),
        'b' => (8, 1),
        'f' => (12, 1),
        'n' => (10, 1),
        'r' => (13, 1),
        't' => (9, 1),
        'x' => {
            // It may be one of a character's bytes. Go leaves what is printable as it is.
            let byte = number(1, 2)? as u8;
            return (!byte.is_ascii_graphic()).then(|| {
                bytes.push(byte);
                3
            });
        }
        'u' => match (number(1, 4)?, escape.get(5..7).and(number(7, 4))) {
            (high @ 0xd800..0xdc00, Some(low @ 0xdc00..0xe000)) if &escape[5..7] == r"\u" => {
                (0x10000 + ((high - 0xd800) << 10) + low - 0xdc00, 11)
            }
            (code, _) => (code, 5),
        },
        'U' => (number(1, 8)?, 9),
        // Go's `\a` and `\v` are far rarer than `C:\app`.
        _ => return None,
    };
    let character = char::from_u32(code).unwrap_or(char::REPLACEMENT_CHARACTER);
    bytes.extend(character.encode_utf8(&mut [0; 4]).bytes());
    Some(length)
}
