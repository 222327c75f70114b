//! Tokens: the words and numbers by which text is searched and indexed.
//!
//! A token is a longest run of letters and digits, by Unicode, and is compared under simple case
//! folding. Each Han or kana character is a token by itself. A terminal's colour code separates
//! tokens and is part of none.
//!
//! Only [`normalize`] knows that rule. It rewrites a text so that a far simpler one gives the same
//! tokens: a token is a run of bytes for which [`is_token_byte`] holds, compared without regard to
//! ASCII case. Scans, bloom filters and indexes all cut normalized text by the simple rule, so they
//! cannot disagree. Plain ASCII is normal as it stands, and is not copied.

mod needle;
mod normal_form;

pub use needle::{Needle, NoToken};
pub use normal_form::{
    VERSION, after_colour_code, normalize, readable, second_reading, uncoloured,
};

/// Whether a byte of [normalized](normalize) text belongs to a token.
#[inline]
pub const fn is_token_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}
