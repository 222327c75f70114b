//! The search for whole tokens that `has_token` does.

use std::ops::Range;

use memchr::memmem::Finder;
use wide::u8x16;

use super::{is_token_byte, normal_form};

const LANES: usize = 16;
/// Tells an ASCII letter from its capital.
const CASE_BIT: u8 = 0x20;

/// A needle that has nothing to search for.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} holds no token to search for: it needs a letter or a digit. Use LIKE to find punctuation"
)]
pub struct NoToken(String);

/// One or more tokens with the separators between them, to be found whole, in any case.
#[derive(Clone, Debug)]
pub struct Needle {
    finder: Finder<'static>,
    /// The least distance between two of its matches, which may overlap: 2 for "a.a" in "a.a.a".
    period: usize,
}

impl Needle {
    pub fn new(text: &str) -> Result<Self, NoToken> {
        let mut normal = Vec::new();
        normal_form::push_reading(text, &mut normal);
        normal.make_ascii_lowercase();
        let is_token = |&byte: &u8| is_token_byte(byte);
        match (
            normal.iter().position(is_token),
            normal.iter().rposition(is_token),
        ) {
            (Some(first), Some(last)) => Ok(Self {
                finder: Finder::new(&normal[first..=last]).into_owned(),
                period: period(&normal[first..=last]),
            }),
            _ => Err(NoToken(text.to_owned())),
        }
    }

    /// Normalized, in lower case, and from its first token to its last.
    pub fn as_bytes(&self) -> &[u8] {
        self.finder.needle()
    }

    /// `scratch` is passed in so that a scan allocates once.
    pub fn is_in(&self, text: &str, scratch: &mut Vec<u8>) -> bool {
        if !self.may_be_in(text.as_bytes()) {
            return false;
        }
        // One pass lowers the case and learns whether that was all that there was to do.
        let mut is_special = 0;
        scratch.clear();
        scratch.extend(text.as_bytes().iter().map(|&byte| {
            is_special |= u8::from(normal_form::is_special(byte));
            byte.to_ascii_lowercase()
        }));
        if is_special != 0 || normal_form::may_hide_words(text.as_bytes()) {
            *scratch = normal_form::rewrite(text.as_bytes());
            scratch.make_ascii_lowercase();
        }
        self.is_in_lower_case(scratch)
    }

    /// Rules most texts out in one pass, without a copy: those that are their own normal form, and nowhere
    /// have the needle's first, middle and last byte at their distances.
    #[inline]
    fn may_be_in(&self, text: &[u8]) -> bool {
        let needle = self.as_bytes();
        let starts = (text.len() + 1).saturating_sub(needle.len());
        // Otherwise some bytes would be neither a first nor a last, and not be seen to be special.
        if starts < LANES.max(needle.len()) {
            return true;
        }
        let (middle, last) = (needle.len() / 2, needle.len() - 1);
        let folded = |bytes: u8x16| bytes | u8x16::splat(CASE_BIT);
        let wanted = |place: usize| folded(u8x16::splat(needle[place]));
        let (first_wanted, middle_wanted, last_wanted) = (wanted(0), wanted(middle), wanted(last));
        let load = |at: usize| u8x16::from(*text[at..].first_chunk::<LANES>().expect("it fits"));
        let mut all = u8x16::splat(0);
        for step in 0..starts.div_ceil(LANES) {
            let start = (step * LANES).min(starts - LANES);
            let (firsts, middles, lasts) = (load(start), load(start + middle), load(start + last));
            all |= folded(firsts).simd_eq(first_wanted)
                & folded(middles).simd_eq(middle_wanted)
                & folded(lasts).simd_eq(last_wanted);
            all |= normal_form::are_special(firsts) | normal_form::are_special(lasts);
        }
        all.to_bitmask() != 0 || normal_form::may_hide_words(text)
    }

    /// For text that is normalized and in lower case already.
    pub fn is_in_lower_case(&self, text: &[u8]) -> bool {
        self.find_in_lower_case(text, 0).is_some()
    }

    /// Likewise: where it first starts, at `from` or later. It takes time in proportion to the text,
    /// however the matches overlap.
    pub fn find_in_lower_case(&self, text: &[u8], mut from: usize) -> Option<usize> {
        let (length, period) = (self.as_bytes().len(), self.period);
        let last_period = &self.as_bytes()[length - period..];
        loop {
            let mut start = from + self.finder.find(&text[from..])?;
            // If the text goes on with the needle's last period, there is a match one period on.
            loop {
                if on_token_boundaries(text, start..start + length) {
                    return Some(start);
                } else if !text[start + length..].starts_with(last_period) {
                    break;
                }
                start += period;
            }
            // A nearer match would be a whole number of periods on (Fine and Wilf's theorem).
            from = start + period.max(length - period);
        }
    }
}

/// The length less that of the longest border: a proper prefix that is also a suffix.
fn period(needle: &[u8]) -> usize {
    let (mut borders, mut border) = (vec![0; needle.len()], 0);
    for at in 1..needle.len() {
        while border > 0 && needle[at] != needle[border] {
            border = borders[border - 1];
        }
        border += usize::from(needle[at] == needle[border]);
        borders[at] = border;
    }
    needle.len() - border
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
        check("id=pay_8f3a-77,", "pay_8f3a-77", true);
        check("id=pay-8f3a-77", "pay_8f3a-77", false);
        check("110.2.0.17", "10.2.0.17", false);
        check("10.2.0.17:80", " 10.2.0.17. ", true);
        check("ba.a.a", "a.a", true);
    }

    proptest::proptest! {
        #![proptest_config(proptest::prelude::ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_text_is_searched_as_its_normal_form_is(
            needle in "[abK]{1,3}( [ab]{1,18})?",
            before in "[xyZ ]{0,40}",
            within in r#"(a|B|k|\u{212a}| |\x1b\[0m|\\n){0,5}"#,
            after in "[xyZ ]{0,40}",
        ) {
            let (needle, text) = (Needle::new(&needle).unwrap(), format!("[\"{before}{within}{after}\"]"));
            for text in [&text, &text[2..text.len() - 2]] {
                let normal = normal_form::normalize(text.as_bytes()).to_ascii_lowercase();
                proptest::prop_assert_eq!(needle.is_in(text, &mut Vec::new()), needle.is_in_lower_case(&normal));
            }
        }

        #[test]
        fn no_overlapping_match_is_skipped(needle in "a(a|\\.a){0,5}", text in "(a|\\.a|\\.){0,20}") {
            let (found, text) = (Needle::new(&needle).unwrap(), text.as_bytes());
            let is_at = |&at: &usize| {
                text[at..].starts_with(needle.as_bytes()) && on_token_boundaries(text, at..at + needle.len())
            };
            proptest::prop_assert_eq!(found.find_in_lower_case(text, 0), (0..text.len()).find(is_at));
        }
    }

    #[test]
    fn letters_and_case_are_unicodes() {
        check("ОШИБКА сети", "ошибка", true);
        check("École", "école", true);
        check("ΟΔΟΣ", "οδος", true);
        check("École", "ecole", false);
        check("ошибками", "ошибка", false);
        check("failed—timeout", "timeout", true);
        check("«timeout»", "timeout", true);
        check("failed—timeout", "FAILED—timeout", true);
        check("failed—timeout", "failed–timeout", false);
    }

    #[test]
    fn each_han_or_kana_character_is_a_token() {
        check("支付timeout了", "timeout", true);
        check("订单支付失败", "支付", true);
        check("订单支付失败", "支失", false);
        check("支付timeout了", "付timeout", true);
        check("サーバーerror", "error", true);
        check("결제실패", "결제", false);
    }

    #[test]
    fn a_colour_code_separates_tokens_and_is_part_of_none() {
        let text = "\x1b[1;31mERROR\x1b[0m time\x1b[Kout";
        for (needle, expected) in [
            ("error", true),
            ("error time", true),
            ("out", true),
            (text, true),
            ("timeout", false),
            ("31mERROR", false),
            ("0m", false),
            ("1", false),
        ] {
            check(text, needle, expected);
        }
        check("\x1b[38:5:196mred\x1b[0m", "red", true);
    }

    #[test]
    fn json_is_read_as_written_and_as_meant() {
        check(r#"{"msg":"failed\ntimeout"}"#, "timeout", true);
        check(r#"{"msg":"failed\ntimeout"}"#, r"failed\ntimeout", true);
        check(r#"["\u001b[31mERROR"]"#, "error", true);
        check(
            r#"{"msg":"card \"gold\" used"}"#,
            r#"card "gold" used"#,
            true,
        );
        check(r#"{"path":"C:\\new"}"#, "ew", false);
        check(r#"{"msg":"failed\n  at main"}"#, "failed\n  at", true);
        check(" {\"msg\":\"failed\\ntimeout\"}\r\n", "timeout", true);
        check(r#"{"a":"\ud83d","msg":"failed\ntimeout"}"#, "timeout", true);
        check(r#"["\ud83d\u0442\ud840\udc00"]"#, "т𠀀", true);
        check(r"[x] C:\new [y]", "new", true);
        check(r"[x] C:\new [y]", "ew", false);
    }

    #[test]
    fn a_needle_needs_a_token() {
        assert!(Needle::new(" -- ").is_err());
        assert!(Needle::new("—\x1b[0m").is_err());
    }
}
