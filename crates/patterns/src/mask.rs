//! Hides the values in one message.
//!
//! 1. Colour codes go, and letters beyond ASCII are folded, as they are in a summary's templates.
//! 2. What is inside the dump of an object is hidden (`dumps`).
//! 3. The rest is cut into words at white space, quotes and `=`. A word that looks like a value is
//!    hidden whole, so `/orders/17/items` is one slot and not three. Values that follow one another
//!    share a slot, so a list's length does not matter.
//!
//! Invariant: a message masks as it would with `0` for each run of tokens that its template hides.
//! So counts by template give counts by pattern ([`of_template`]).

use std::borrow::Cow;

use stratum_model::token::{normalize, readable};

use crate::dumps;

/// Stands for one or more values in a row.
pub const VALUE: &str = "<*>";
/// How a line break of a pattern is typed in a search. No masked text has it.
pub const LINE_BREAK: &str = "↵";
/// Ends a masked text that was cut short.
const REST: &str = "…";
/// Of a masked text. It has room for an exception and its first dozen frames.
const BYTES_MAX: usize = 1000;
/// A longer word is data, such as a key in base64.
const WORD_BYTES_MAX: usize = 160;
/// With fewer words beside them, a message's dumps are all that it says.
const WORDS_BESIDE_DUMPS_MIN: usize = 3;
const DATE_WORDS: [&str; 19] = [
    "Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun", "Jan", "Feb", "Mar", "Apr", "May", "Jun",
    "Jul", "Aug", "Sep", "Oct", "Nov", "Dec",
];

/// Writes `message` without its values over `masked`, which is passed in so that a scan allocates
/// once. A run of white space becomes one space, or one line break if it had any.
pub fn mask(message: &str, masked: &mut String) {
    let is_odd = |byte: u8| !byte.is_ascii() | (byte < b'\t') | (byte == 0x1b);
    let plain = match message.bytes().fold(false, |any, it| any | is_odd(it)) {
        true => Cow::Owned(plain(&normalize(message.as_bytes()))),
        false => Cow::Borrowed(message),
    };
    mask_plain(&plain, masked);
}

/// What [`mask`] gives for every message of a template, whose slots are the byte `slot`.
/// That text masks to itself, so it can stand in for those messages. `None` in the rare case that
/// it would not.
pub fn of_template(template: &[u8], slot: u8) -> Option<String> {
    let filled = Vec::from_iter(
        template
            .iter()
            .map(|&it| if it == slot { b'0' } else { it }),
    );
    let (mut masked, mut again) = (String::new(), String::new());
    mask_plain(&plain(&filled), &mut masked);
    mask(&masked, &mut again);
    (masked == again).then_some(masked)
}

/// Normalized text, for people. A colour code between two words has left a mark that must still
/// part them, but the same mark stands on both sides of each Han character.
fn plain(normal: &[u8]) -> String {
    let (mut text, mut rest) = (Vec::with_capacity(normal.len()), normal);
    while let Some((&byte, after)) = rest.split_first() {
        rest = after;
        match (byte, after) {
            (2, [0xe0..0xf0, _, _, 2, ..] | [0xf0..0xf8, _, _, _, 2, ..]) => {
                let length = if after[0] < 0xf0 { 3 } else { 4 };
                text.extend(&after[..length]);
                rest = &after[length + 1..];
            }
            (2 | 4 | 5, _) => text.push(b' '),
            _ => text.push(byte),
        }
    }
    readable(&text)
}

fn mask_plain(message: &str, masked: &mut String) {
    let message = message.trim_ascii();
    let mut short = dumps::hide(message, true);
    if let Cow::Owned(text) = &short {
        let is_word = |it: &&str| it.contains(char::is_alphabetic) && !is_value(it);
        let mut words = text.split_ascii_whitespace().filter(is_word);
        if words.nth(WORDS_BESIDE_DUMPS_MIN - 1).is_none() {
            short = dumps::hide(message, false);
        }
    }
    masked.clear();
    let mut rest = &*short;
    // Where the last slot ends, while only spaces and commas have followed it.
    let mut slot_end = None;
    while let Some(first) = rest.chars().next() {
        if masked.len() > BYTES_MAX {
            masked.truncate(masked.trim_ascii_end().len());
            masked.extend([" ", REST]);
            return;
        }
        let length = if first.is_ascii_whitespace() {
            let length = rest.len() - rest.trim_ascii_start().len();
            masked.push(if rest[..length].contains('\n') {
                '\n'
            } else {
                ' '
            });
            length
        } else if is_separator(first) || first == ',' {
            masked.push(first);
            slot_end = slot_end.filter(|_| first == ',');
            first.len_utf8()
        } else {
            let word = first_word(rest);
            match (word == VALUE || is_value(word), slot_end) {
                (true, Some(end)) => masked.truncate(end),
                (true, None) => {
                    masked.push_str(VALUE);
                    slot_end = Some(masked.len());
                }
                (false, _) => {
                    masked.push_str(word);
                    slot_end = None;
                }
            }
            word.len()
        };
        rest = &rest[length..];
    }
}

/// A comma ends a word only at its end or before a key, so `[orders,3]` is one value. A `=` does
/// not end the query of a URL.
fn first_word(text: &str) -> &str {
    let mut is_query = false;
    let end = text.find(|it: char| {
        is_query |= it == '?';
        is_separator(it) && !(is_query && it == '=')
    });
    let (word, after) = text.split_at(end.unwrap_or(text.len()));
    match word.rsplit_once(',') {
        Some((before, key)) if key.is_empty() || after.starts_with('=') => before,
        _ => word,
    }
}

/// As a class of a regular expression, without its brackets.
pub(crate) const SEPARATORS: &str =
    r#"\t\n\x0C\r "=\x{3000}-\x{3002}\x{3041}-\x{3096}\x{30A1}-\x{30FA}\x{4E00}-\x{9FFF}，："#;

/// Chinese and Japanese have no spaces, so each of their characters is kept as it is, and ends the
/// word before it.
pub(crate) fn is_separator(character: char) -> bool {
    character.is_ascii_whitespace()
        || matches!(character, '"' | '=' | '\u{3000}'..='\u{3002}' | '，' | '：')
        || matches!(character, 'ぁ'..='ゖ' | 'ァ'..='ヺ' | '\u{4e00}'..='\u{9fff}')
}

fn is_value(word: &str) -> bool {
    let bytes = word.as_bytes();
    let is_long_hex = |token: &[u8]| token.len() >= 8 && token.iter().all(u8::is_ascii_hexdigit);
    bytes.len() > WORD_BYTES_MAX
        || bytes.iter().any(u8::is_ascii_digit)
        || bytes.len() >= 8 && bytes.split(|it| !it.is_ascii_alphabetic()).any(is_long_hex)
        || bytes.len() <= 4 && DATE_WORDS.contains(&word.trim_start_matches(['[', '(']))
        // No message may pose as a pattern.
        || bytes.contains(&b'<') && word.contains(crate::ANY_WORD)
        || !word.is_ascii() && word.contains(LINE_BREAK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn check(message: &str, expected: &str) {
        let mut masked = "left over".to_owned();
        mask(message, &mut masked);
        assert_eq!(masked, expected);
    }

    #[test]
    fn hides_whole_words() {
        check("", "");
        check(" GET /orders/17/items\t took 12ms ", "GET <*> took <*>");
        check(
            "uid=0 tty=ssh rhost=203.0.113.4",
            "uid=<*> tty=ssh rhost=<*>",
        );
        check(
            r#"{"msg":"paid","cents":1250}"#,
            r#"{"msg":"paid","cents"<*>"#,
        );
        check("flags ffffffff on face", "flags <*> on face");
        check("[Sun Dec  4 04:47:44 2005] up", "<*> up");
        check("订单1234已支付", "订单<*>已支付");
        check("a <_> b", "a <*> b");
        check("GET /find?q=tea&page=2 done", "GET <*> done");
        check("led [orders,3] id=1,state=up", "led <*> id=<*>,state=up");
        check("\x1b[31mERROR\x1b[0m time\x1b[Kout", "ERROR time out");
    }

    #[test]
    fn a_list_is_one_slot() {
        check("delete blk_1", "delete <*>");
        check("delete blk_1, blk_2 blk_3, now", "delete <*>, now");
    }

    #[test]
    fn a_dump_is_one_slot_unless_it_is_the_message() {
        check(
            "could not book Seat(to=a, by=[b, c])",
            "could not book Seat(<*>)",
        );
        check(
            "sent it to [{topic=a},{topic=b}] now",
            "sent it to [<*>] now",
        );
        check("x7Err(、}", "<*>");
        check("INFO {event=paid, cents=12}", "INFO {event=paid, cents=<*>");
        check(
            "got Err(Timeout) in f(no more room",
            "got Err(Timeout) in f(no more room",
        );
    }

    #[test]
    fn a_stack_keeps_its_functions() {
        let stack = "IOException: fd 7\r\n\tat a.B.read(B.java:12)\n\tat a.C.run(C.java:3)";
        check(
            stack,
            "IOException: fd <*>\nat a.B.read(<*>)\nat a.C.run(<*>)",
        );
    }

    #[test]
    fn a_long_message_is_cut_between_words() {
        check(&"word ".repeat(1000), &("word ".repeat(201) + "…"));
        check(&"x".repeat(1000), "<*>");
    }
}
