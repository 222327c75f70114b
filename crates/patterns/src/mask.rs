//! Hides the values in one message.
//!
//! A message is cut into words at white space, quotes, commas and `=`. A word that looks like a
//! value is hidden whole, so `/orders/17/items` is one slot and not three. Values that follow one
//! another share a slot, so a list's length does not matter.
//!
//! After the first line, round brackets cut too. A stack's frames thus keep their functions and
//! lose their line numbers, and errors group by exception and stack.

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
const DATE_WORDS: [&str; 19] = [
    "Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun", "Jan", "Feb", "Mar", "Apr", "May", "Jun",
    "Jul", "Aug", "Sep", "Oct", "Nov", "Dec",
];

/// Writes `message` without its values over `masked`, which is passed in so that a scan allocates
/// once. A run of white space becomes one space, or one line break if it had any.
pub fn mask(message: &str, masked: &mut String) {
    masked.clear();
    let (mut rest, mut is_first_line) = (message.trim_ascii(), true);
    // Where the last slot ends, while only spaces and commas have followed it.
    let mut slot_end = None;
    while let Some(first) = rest.chars().next() {
        if masked.len() > BYTES_MAX {
            masked.truncate(masked.trim_ascii_end().len());
            masked.extend([" ", REST]);
            return;
        }
        let cuts = |it: char| is_separator(it) || !is_first_line && matches!(it, '(' | ')');
        let length = if first.is_ascii_whitespace() {
            let length = rest.len() - rest.trim_ascii_start().len();
            let breaks_line = rest[..length].contains('\n');
            masked.push(if breaks_line { '\n' } else { ' ' });
            is_first_line &= !breaks_line;
            length
        } else if cuts(first) {
            masked.push(first);
            slot_end = slot_end.filter(|_| first == ',');
            first.len_utf8()
        } else {
            let word = &rest[..rest.find(cuts).unwrap_or(rest.len())];
            match (is_value(word), slot_end) {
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

/// As a class of a regular expression, without its brackets.
pub(crate) const SEPARATORS: &str = r#"\t\n\x0C\r "=,\x{3000}-\x{9FFF}\x{FF0C}\x{FF1A}"#;

/// Chinese and Japanese have no spaces, so each of their characters is kept as it is, and ends the
/// word before it.
pub(crate) fn is_separator(character: char) -> bool {
    character.is_ascii_whitespace()
        || matches!(
            character,
            '"' | '=' | ',' | '\u{3000}'..='\u{9fff}' | '，' | '：'
        )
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
    }

    #[test]
    fn a_list_is_one_slot() {
        check("delete blk_1", "delete <*>");
        check("delete blk_1, blk_2 blk_3, now", "delete <*>, now");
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
