//! Bytes as text, and the digits of a text.

use std::fmt::Write;

use crate::limits::RECORD_BYTES_MAX;

/// A control character that text does not have. Text has tabs, line breaks, bells and colours.
pub fn is_control(byte: &u8) -> bool {
    matches!(byte, 0..=6 | 14..=26 | 28..=31)
}

/// A byte that is no UTF-8 becomes `\xNN`. Only where that would make a record too large is it U+FFFD.
pub fn of_bytes(line: &[u8]) -> String {
    if let Ok(text) = str::from_utf8(line) {
        return text.to_owned();
    }
    let mut text = String::new();
    for chunk in line.utf8_chunks() {
        text += chunk.valid();
        for byte in chunk.invalid() {
            write!(text, "\\x{byte:02x}").expect("a string takes any text");
        }
    }
    match text.len() < RECORD_BYTES_MAX {
        true => text,
        false => String::from_utf8_lossy(line).into_owned(),
    }
}

/// Those with which `text` begins.
pub fn digits(text: &str) -> &str {
    &text[..text.bytes().take_while(u8::is_ascii_digit).count()]
}
