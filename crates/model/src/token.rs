//! Tokens, and the search for them that `has_token` does.
//!
//! A token is a longest run of ASCII letters, digits and non-ASCII characters.

use std::ops::Range;

use memchr::memmem::Finder;

#[inline]
pub const fn is_token_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}

#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} holds no token to search for: it needs a letter or a digit. Use LIKE to find punctuation"
)]
pub struct NoToken(String);

/// One or more tokens with the separators between them, to be found whole, ignoring ASCII case.
#[derive(Clone, Debug)]
pub struct Needle {
    lower_case: String,
    finder: Finder<'static>,
}

impl Needle {
    pub fn new(text: &str) -> Result<Self, NoToken> {
        let lower_case = text
            .trim_matches(|c: char| c.is_ascii() && !is_token_byte(c as u8))
            .to_ascii_lowercase();
        if lower_case.is_empty() {
            return Err(NoToken(text.to_owned()));
        }
        Ok(Self {
            finder: Finder::new(&lower_case).into_owned(),
            lower_case,
        })
    }

    pub fn as_str(&self) -> &str {
        &self.lower_case
    }

    /// `scratch` is passed in so that a scan allocates once.
    pub fn is_in(&self, text: &str, scratch: &mut Vec<u8>) -> bool {
        scratch.clear();
        scratch.extend(text.bytes().map(|byte| byte.to_ascii_lowercase()));
        let mut from = 0;
        // Matches may overlap ("a.a" in "ba.a.a"), so each search resumes one byte on.
        while let Some(found) = self.finder.find(&scratch[from..]) {
            let start = from + found;
            if on_token_boundaries(scratch, start..start + self.lower_case.len()) {
                return true;
            }
            from = start + 1;
        }
        false
    }
}

fn on_token_boundaries(text: &[u8], found: Range<usize>) -> bool {
    let continues = |byte: Option<&u8>| byte.is_some_and(|&byte| is_token_byte(byte));
    !continues(text[..found.start].last()) && !continues(text.get(found.end))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(text: &str, needle: &str, expected: bool) {
        assert_eq!(
            Needle::new(needle).unwrap().is_in(text, &mut Vec::new()),
            expected,
            "{needle:?} in {text:?}"
        );
    }

    #[test]
    fn finds_whole_tokens_only() {
        check("read Timeout.", "timeout", true);
        check("timeouts", "timeout", false);
        check("read_timeout", "TIMEOUT", true);
        check("étimeout", "timeout", false);
        check("École", "école", false);
        check("id=pay_8f3a-77,", "pay_8f3a-77", true);
        check("id=pay-8f3a-77", "pay_8f3a-77", false);
        check("110.2.0.17", "10.2.0.17", false);
        check("10.2.0.17:80", " 10.2.0.17. ", true);
        check("ba.a.a", "a.a", true);
    }

    #[test]
    fn a_needle_needs_a_token() {
        assert!(Needle::new(" -- ").is_err());
    }
}
