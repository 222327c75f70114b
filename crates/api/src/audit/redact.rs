//! Takes the values out of what was asked, in whichever language.
//!
//! Whoever hunts a leaked card number searches for it, and then purges it. The trail must not keep it,
//! and cannot know which words will be purged. So every word becomes `?`, but for:
//!
//! - those of a closed list: the languages' own, the columns and the levels;
//! - lengths of time, such as `30d`;
//! - what follows `service`, if it looks like a service's name.
//!
//! A long word leaves a *fingerprint*: 32 bits of its hash under a key that is not in the bucket. So whoever
//! already has a value can learn who asked for it.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::AppState;

/// Anything shorter could be found by trying every word.
const FINGERPRINTED_CHARS_MIN: usize = 8;
const FINGERPRINTS_MAX: usize = 1000;
const VOCABULARY: &str = "\
    and or not in is null like ilike between as by on using select distinct from where group having order \
    limit offset join left right full inner with union all case when then else end asc desc explain analyze \
    interval now filter over partition stats sort fields parse pattern in_trace under count count_if sum avg \
    min max p50 p90 p95 p99 has_token date_bin logs spans time service host level body name kind status \
    duration duration_ns trace_id span_id parent_span_id attributes resource events operation tags start \
    lookback trace debug info warn error fatal ok unset";

pub struct Redactor {
    /// `None` without sign-on, since the nodes then share no secret but the bucket's.
    key: Option<[u8; 32]>,
    fingerprints: BTreeSet<String>,
}

impl Redactor {
    pub fn of(node: &AppState) -> Self {
        let sign_on = node.gate().sign_on.as_ref();
        Self {
            key: sign_on.and_then(|it| it.derive_key("stratum 2027-01-08 audit fingerprints")),
            fingerprints: BTreeSet::new(),
        }
    }

    pub fn redact(&mut self, text: &str) -> String {
        let is_in_word = |it: &char| !it.is_ascii() || it.is_alphanumeric() || "_-.@".contains(*it);
        let (mut redacted, mut follows_service) = (String::new(), false);
        for (is_word, run) in &text.chars().chunk_by(is_in_word) {
            let run = String::from_iter(run);
            let word = run.trim_start_matches('-');
            if !is_word || word.is_empty() {
                follows_service &= run.contains([':', '=']);
                redacted.push_str(&run);
                continue;
            }
            let plain = word.trim_end_matches('.').to_lowercase();
            let is_kept = VOCABULARY.split(' ').contains(&&*plain)
                || is_a_length(word)
                || follows_service && is_a_name(word);
            redacted.extend([
                &run[..run.len() - word.len()],
                if is_kept { word } else { "?" },
            ]);
            follows_service = plain == "service";
            if !is_kept {
                self.note(&plain);
            }
        }
        redacted
    }

    /// Of all that it has redacted since the last call.
    pub fn take_fingerprints(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.fingerprints)
    }

    fn note(&mut self, word: &str) {
        if let Some(key) = &self.key
            && word.chars().count() >= FINGERPRINTED_CHARS_MIN
            && self.fingerprints.len() < FINGERPRINTS_MAX
        {
            let hash = blake3::keyed_hash(key, word.as_bytes());
            // The letter keeps it from being read as a number.
            self.fingerprints
                .insert(format!("f{}", hex::encode(&hash.as_bytes()[..4])));
        }
    }
}

fn is_a_length(word: &str) -> bool {
    let unit = word.trim_start_matches(|it: char| it.is_ascii_digit());
    (1..=3).contains(&(word.len() - unit.len()))
        && ["ms", "s", "m", "min", "h", "d", "days"].contains(&unit)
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
        ] {
            assert_eq!(redactor(1).redact(asked), stored);
        }
    }

    #[test]
    fn a_long_word_has_one_fingerprint_in_any_language_and_another_under_another_key() {
        let of = |key, text| {
            let mut redactor = redactor(key);
            redactor.redact(text);
            redactor.take_fingerprints()
        };
        let expected = of(1, "user_4821");
        assert_eq!(expected.len(), 1);
        assert_eq!(of(1, "-id:USER_4821 4111"), expected);
        assert_eq!(of(1, "has_token(body, 'user_4821')"), expected);
        assert_ne!(of(2, "user_4821"), expected);
    }
}
