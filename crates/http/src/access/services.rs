//! The services to which a key or a person is limited.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize, Serializer};
use stratum_plan::{Fixed, Pattern, Predicate};

/// Names in which `*` stands for any text. The default is every service, and an empty list is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "Option<Vec<String>>")]
pub struct Services(Option<Arc<[String]>>);

impl From<Option<Vec<String>>> for Services {
    fn from(patterns: Option<Vec<String>>) -> Self {
        let limit = patterns.filter(|patterns| !patterns.iter().any(|it| it == "*"));
        Self(limit.map(|patterns| patterns.into_iter().sorted().dedup().collect()))
    }
}

impl Serialize for Services {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.patterns().serialize(serializer)
    }
}

impl Services {
    /// `None` if it is every service.
    pub fn patterns(&self) -> Option<&[String]> {
        self.0.as_deref()
    }

    pub fn is_limited(&self) -> bool {
        self.0.is_some()
    }

    pub fn contains(&self, service: &str) -> bool {
        (self.patterns()).is_none_or(|all| all.iter().any(|pattern| matches(pattern, service)))
    }

    /// Whether it has every service that `other` has or could have.
    pub fn covers(&self, other: &Self) -> bool {
        // A star in `other` is matched as a letter, so only a star of ours takes it in.
        !self.is_limited()
            || other
                .patterns()
                .is_some_and(|all| all.iter().all(|it| self.contains(it)))
    }

    pub fn union<'s>(parts: impl Iterator<Item = &'s Self>) -> Self {
        let lists: Option<Vec<_>> = parts.map(Self::patterns).collect();
        lists.map(|it| it.concat()).into()
    }

    /// It tests nothing but the service, so footers, rollups and summaries can settle it.
    pub fn row_filter(&self) -> Option<Predicate> {
        let (wild, plain): (Vec<_>, Vec<_>) =
            self.patterns()?.iter().partition(|it| it.contains('*'));
        let named = match &plain[..] {
            [] => Predicate::FALSE,
            [name] => Predicate::equals(Fixed::Service, name.as_str()),
            names => {
                let names = names.iter().map(|it| it.as_str().into());
                Predicate::In(Fixed::Service.into(), names.collect())
            }
        };
        let like = |pattern: &String| {
            let escaped = ['\\', '%', '_']
                .iter()
                .fold(pattern.clone(), |text, special| {
                    text.replace(*special, &format!("\\{special}"))
                });
            Predicate::Matches(
                Fixed::Service.into(),
                Pattern::Like(escaped.replace('*', "%")),
            )
        };
        Some(Predicate::any(
            [named].into_iter().chain(wild.into_iter().map(like)),
        ))
    }
}

fn matches(pattern: &str, text: &str) -> bool {
    let mut parts = pattern.split('*');
    let (Some(first), Some(last)) = (parts.next(), parts.next_back()) else {
        return pattern == text;
    };
    let between = (text.strip_prefix(first)).and_then(|rest| rest.strip_suffix(last));
    between
        .and_then(|text| parts.try_fold(text, |rest, part| Some(rest.split_once(part)?.1)))
        .is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn services(patterns: &[&str]) -> Services {
        Some(patterns.iter().map(ToString::to_string).collect()).into()
    }

    #[test]
    fn a_star_stands_for_any_text() {
        for (pattern, service, expected) in [
            ("cart", "cart", true),
            ("cart", "carts", false),
            ("cart", "Cart", false),
            ("pay-*", "pay-", true),
            ("pay-*", "repay-x", false),
            ("*-eu-*", "pay-eu-1", true),
            ("a*a", "a", false),
            ("a*b*c", "acbc", true),
            ("", "cart", false),
        ] {
            assert_eq!(
                services(&[pattern]).contains(service),
                expected,
                "{pattern} {service}"
            );
        }
    }

    #[test]
    fn a_limit_covers_only_narrower_ones() {
        let own = services(&["pay-*", "cart"]);
        for narrower in [&["cart", "pay-eu"][..], &["pay-eu-*"], &["pay-*"], &[]] {
            assert!(own.covers(&services(narrower)), "{narrower:?}");
        }
        for wider in [
            &["cart", "web"][..],
            &["pay*"],
            &["*"],
            &["cart*"],
            &["*pay-"],
        ] {
            assert!(!own.covers(&services(wider)), "{wider:?}");
        }
    }

    #[test]
    fn only_a_star_is_special_in_the_filter() {
        let sql = |patterns| services(patterns).row_filter().map(|it| it.to_string());
        assert_eq!(sql(&["a", "*"]), None);
        assert_eq!(services(&[]).row_filter(), Some(Predicate::FALSE));
        assert_eq!(sql(&["a_b"]).unwrap(), "service = 'a_b'");
        assert_eq!(sql(&["a_%*"]).unwrap(), r"service LIKE 'a\_\%%'");
    }
}
