//! Takes the values out of what was asked, in whichever language.
//!
//! Whoever hunts a leaked card number searches for it, and then purges it. The trail must not keep it,
//! and cannot know which words will be purged. So every word becomes `?`, but for:
//!
//! - those of a closed list: the languages' own, the columns and the levels;
//! - lengths of time, such as `30d`;
//! - what `service` is compared with, if it looks like a service's name.
//!
//! A long word leaves a *fingerprint*: 32 bits of its hash under a key that is not in the bucket. So whoever
//! already has a value can learn who asked for it.

use std::{collections::BTreeSet, sync::LazyLock};

use itertools::Itertools;
use regex::{Captures, Regex};

use crate::access::Gate;

/// Anything shorter could be found by trying every word.
const FINGERPRINTED_CHARS_MIN: usize = 8;
/// `86400s` has so many. A word with more may be an id.
const LENGTH_DIGITS_MAX: usize = 5;
/// A word with more may be a secret.
const TITLE_LETTERS_MAX: usize = 16;
const VOCABULARY: &str = "\
    and or not in is null like ilike between as by on using select distinct from where group having order \
    limit offset join left right full inner with union all case when then else end asc desc explain analyze \
    interval now filter over partition stats sort fields parse pattern in_trace under count count_if sum avg \
    min max p50 p90 p95 p99 has_token date_bin logs spans time service host level body name kind status \
    duration duration_ns trace_id span_id parent_span_id attributes resource events operation tags start \
    lookback trace debug info warn error fatal ok unset";

/// A word, or else symbols that no language here has a use for, such as emoji.
static WORD: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[\w.@][\w.@-]*|[^\w\s\p{P}[:ascii:]]+").expect("it is valid"));
/// `service`, with the value or the list of values that it is compared with.
static SERVICES: LazyLock<Regex> = LazyLock::new(|| {
    let name = r#"["'*%]*[\w.@-]+["'*%]*"#;
    let list = format!(r"\(\s*{name}((\s*,\s*|\s+or\s+){name})*\s*\)");
    let pattern = format!(
        r#"(?i)\bservice([._]name)?("?\s*[!<>]?[:=]\s*({name}|{list})|(\s+not)?\s+in\s*{list})"#
    );
    Regex::new(&pattern).expect("it is valid")
});

pub struct Redactor {
    /// `None` without sign-on, since the nodes then share no secret but the bucket's.
    key: Option<[u8; 32]>,
    fingerprints: BTreeSet<String>,
}

impl Redactor {
    pub fn of(gate: &Gate) -> Self {
        let sign_on = gate.sign_on.as_ref();
        Self {
            key: sign_on.and_then(|it| it.derive_key("stratum 2027-01-08 audit fingerprints")),
            fingerprints: BTreeSet::new(),
        }
    }

    pub fn redact(&mut self, text: &str) -> String {
        let services = Vec::from_iter(SERVICES.find_iter(text).map(|it| it.range()));
        self.keeping(text, |word, start| {
            let next = services.partition_point(|it| it.end <= start);
            VOCABULARY.split(' ').contains(&&*plain(word))
                || is_a_length(word)
                || services.get(next).is_some_and(|it| it.contains(&start)) && is_a_name(word)
        })
    }

    /// For the name of something that has been saved. People name a search after the value that it seeks, so
    /// only words of letters stay.
    pub fn redact_title(&mut self, title: &str) -> String {
        let is_plain = |part: &str| {
            part.chars().count() <= TITLE_LETTERS_MAX && part.chars().all(char::is_alphabetic)
        };
        self.keeping(title, |word, _| word.split(['-', '_']).all(is_plain))
    }

    /// `is_kept` is given a word, and where it starts.
    fn keeping(&mut self, text: &str, is_kept: impl Fn(&str, usize) -> bool) -> String {
        let replace = |found: &Captures| {
            let word = found.get_match();
            if is_kept(word.as_str(), word.start()) {
                return word.as_str().to_owned();
            }
            self.note(&plain(word.as_str()));
            "?".to_owned()
        };
        WORD.replace_all(text, replace).into_owned()
    }

    /// Of all that it has redacted since the last call.
    pub fn take_fingerprints(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.fingerprints)
    }

    fn note(&mut self, word: &str) {
        if let Some(key) = &self.key
            && word.chars().count() >= FINGERPRINTED_CHARS_MIN
        {
            let hash = blake3::keyed_hash(key, word.as_bytes());
            // The letter keeps it from being read as a number.
            self.fingerprints
                .insert(format!("f{}", hex::encode(&hash.as_bytes()[..4])));
        }
    }
}

/// As it is compared.
fn plain(word: &str) -> String {
    word.trim_end_matches('.').to_lowercase()
}

fn is_a_length(word: &str) -> bool {
    word.bytes().filter(u8::is_ascii_digit).count() <= LENGTH_DIGITS_MAX
        && word.ends_with(char::is_alphabetic)
        && humantime::parse_duration(word).is_ok()
}

fn is_a_name(word: &str) -> bool {
    word.len() <= 40
        && word
            .bytes()
            .all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.'))
        && word.bytes().filter(u8::is_ascii_digit).count() <= 4
}

#[cfg(test)]
mod tests {
    use super::*;

    fn redactor(key: u8) -> Redactor {
        Redactor {
            key: Some([key; 32]),
            fingerprints: BTreeSet::new(),
        }
    }

    #[test]
    fn the_shape_stays_and_the_values_go() {
        for (asked, stored) in [
            (
                r#"service:pay-eu1 level:error "4111 1111" -user.id:bob duration>200ms"#,
                r#"service:pay-eu1 level:error "? ?" -?:? duration>200ms"#,
            ),
            (
                "SELECT count(*) FROM logs WHERE service = 'cart' AND body LIKE '%hunter2%'",
                "SELECT count(*) FROM logs WHERE service = 'cart' AND body LIKE '%?%'",
            ),
            ("SELECT sk_live_abc -- it's пароль", "SELECT ? -- ?'? ?"),
            (
                "service:4111111111111111 service hunter",
                "service:? service ?",
            ),
            (
                r#"{service_name="pay", a="b"}"#,
                r#"{service_name="pay", ?="?"}"#,
            ),
            ("service:(cart OR pay) (bob)", "service:(cart OR pay) (?)"),
            (
                "service NOT IN ('a', 'b') AND x IN ('c')",
                "service NOT IN ('a', 'b') AND ? IN ('?')",
            ),
            (
                "service IN (SELECT x FROM logs WHERE y = 'bob')",
                "service IN (SELECT ? FROM logs WHERE ? = '?')",
            ),
            (
                "1month 29days 2weeks 1000d 1h30m 4111111d",
                "1month 29days 2weeks 1000d 1h30m ?",
            ),
        ] {
            assert_eq!(redactor(1).redact(asked), stored);
        }
    }

    #[test]
    fn a_long_word_has_one_fingerprint_in_any_language_and_another_under_another_key() {
        let long = (0..3000).map(|it| format!("cust_{it:05}")).join(",") + ",user_4821";
        let of = |key, text| {
            let mut redactor = redactor(key);
            redactor.redact(text);
            redactor.take_fingerprints()
        };
        let expected = of(1, "user_4821");
        assert_eq!(expected.len(), 1);
        assert_eq!(of(1, "-id:USER_4821 4111"), expected);
        assert_eq!(of(1, "has_token(body, 'user_4821')"), expected);
        assert_eq!(of(1, "user:“user_4821”"), expected);
        assert!(of(1, &long).is_superset(&expected));
        assert_ne!(of(2, "user_4821"), expected);
    }
}
