//! Retention rules, and the *classes* into which they divide a tenant's logs or spans.
//!
//! All the rows that are kept equally long form one class. A first merge gives each class objects of
//! its own, so that expiry stays a matter of dropping whole ones.

use std::{collections::BTreeSet, time::Duration};

use stratum_wire::{message, newtype};

use crate::{DAY, MINUTE, Nanos, Selector, Signal, Tenant, TimeRange, nanos};

/// How long records are kept.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RetentionPolicy {
    /// For the records that no rule matches.
    pub default: Duration,
    /// The first that matches decides.
    pub rules: Vec<RetentionRule>,
}
message!(RetentionPolicy { 1 default, 2 rules });

/// Keeps some records for a shorter or a longer time than the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RetentionRule {
    /// `None` for all.
    pub tenant: Option<Tenant>,
    /// `None` for both, or for logs alone if the rule names a level.
    pub signal: Option<Signal>,
    /// As it was typed. It is never parsed again, so no later release can read it differently.
    pub query: String,
    pub selector: Selector,
    pub retention: Duration,
}
message!(RetentionRule { 1 tenant, 2 signal, 3 query, 4 selector, 5 retention });

/// The rows of one tenant and signal that are kept equally long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Class {
    /// `None` if it is the only class.
    pub id: Option<ClassId>,
    pub selector: Selector,
    pub retention: Duration,
}

/// A hash of a class's selector. So objects stay in their class when only its retention changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClassId(pub u64);
newtype!(ClassId(u64));

/// The rows that a selector picks, before a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expiry {
    pub selector: Selector,
    pub before: Nanos,
}

impl RetentionPolicy {
    /// Each once, shortest first.
    pub fn retentions(&self) -> Vec<Duration> {
        distinct(
            self.rules
                .iter()
                .map(|it| it.retention)
                .chain([self.default]),
        )
    }

    /// No record is kept for longer.
    pub fn longest(&self) -> Duration {
        (self.rules.iter().map(|it| it.retention)).fold(self.default, Ord::max)
    }

    /// The time before which rows with one of its retentions have expired at `now`. The longest is the store's
    /// own, which is not rounded.
    pub fn cutoff(&self, now: Nanos, retention: Duration) -> Nanos {
        match retention < self.longest() {
            true => Expiry::cutoff(now, retention),
            false => now.saturating_sub(nanos(retention)).max(0),
        }
    }

    /// The place of the rule that decides for such a row. That of the default is after the last rule.
    pub fn rule_of(
        &self,
        tenant: &Tenant,
        signal: Signal,
        service: &str,
        level: Option<&str>,
    ) -> usize {
        let mut rules = self.rules.iter();
        (rules.position(|it| it.concerns(tenant, signal) && it.selector.matches(service, level)))
            .unwrap_or(self.rules.len())
    }

    /// By a place that [`Self::rule_of`] gives.
    pub fn retention_of(&self, rule: usize) -> Duration {
        self.rules.get(rule).map_or(self.default, |it| it.retention)
    }

    /// Each row is in exactly one of them. The shortest retention comes first.
    pub fn classes(&self, tenant: &Tenant, signal: Signal) -> Vec<Class> {
        let (mut rules, mut rest) = (Vec::new(), self.default);
        for rule in self.rules.iter().filter(|it| it.concerns(tenant, signal)) {
            if rule.selector == Selector::ALL {
                rest = rule.retention;
                break;
            }
            rules.push(rule);
        }
        let retentions = distinct(rules.iter().map(|it| it.retention).chain([rest]));
        let class = |&retention: &Duration| {
            let last = if rest == retention {
                Selector::ALL
            } else {
                Selector::NONE
            };
            let selector = rules.iter().rfold(last, |later, rule| {
                match (rule.retention == retention, rule.selector.clone()) {
                    (true, own) => own.or(later),
                    (false, other) => Selector::Not(other.into()).and(later),
                }
            });
            Class {
                id: (retentions.len() > 1).then(|| selector.id()),
                selector,
                retention,
            }
        };
        retentions.iter().map(class).collect()
    }

    /// A policy that keeps each row at least as long as either does. Rows that only the rules of both
    /// match are kept no longer than that.
    #[must_use]
    pub fn at_least(&self, other: &Self) -> Self {
        let longest = self.longest().max(other.longest());
        let mut rules = Vec::<RetentionRule>::new();
        let mut add = |rule: &RetentionRule, retention| {
            if !rules.iter().any(|it| it.picks_as(rule)) {
                rules.push(RetentionRule {
                    retention,
                    query: String::new(),
                    ..rule.clone()
                });
            }
        };
        // Each list keeps its order, so a shared rule that matches first here does so in both.
        let mut rest = &self.rules[..];
        for rule in &other.rules {
            let Some(at) = rest.iter().position(|it| it.picks_as(rule)) else {
                add(rule, longest);
                continue;
            };
            rest[..at].iter().for_each(|it| add(it, longest));
            add(rule, rule.retention.max(rest[at].retention));
            rest = &rest[at + 1..];
        }
        rest.iter().for_each(|it| add(it, longest));
        Self {
            default: self.default.max(other.default),
            rules,
        }
    }

    /// The rules that decide for no row, since earlier ones match all that they do.
    pub fn unreachable_rules(&self) -> Vec<&RetentionRule> {
        let streams = Self::streams([self]);
        let may_decide = |rule: &RetentionRule, earlier: &[RetentionRule]| {
            streams.iter().any(|(tenant, signal)| {
                let earlier = earlier.iter().filter(|it| it.concerns(tenant, *signal));
                let taken = Selector::Or(earlier.map(|it| it.selector.clone()).collect());
                rule.concerns(tenant, *signal)
                    && (rule.selector.clone().and(Selector::Not(taken.into()))).may_match()
            })
        };
        (self.rules.iter().enumerate())
            .filter_map(|(at, rule)| (!may_decide(rule, &self.rules[..at])).then_some(rule))
            .collect()
    }

    /// False only if it keeps every row as long as the `earlier` policy does.
    pub fn may_shorten(&self, earlier: &Self) -> bool {
        Self::streams([self, earlier])
            .iter()
            .any(|(tenant, signal)| {
                let before = earlier.classes(tenant, *signal);
                self.classes(tenant, *signal).into_iter().any(|class| {
                    let longer = before.iter().filter(|it| it.retention > class.retention);
                    let longer = Selector::Or(longer.map(|it| it.selector.clone()).collect());
                    class.selector.and(longer).may_match()
                })
            })
    }

    /// A tenant and a signal for each case that these `policies` tell apart.
    pub fn streams<'a>(policies: impl IntoIterator<Item = &'a Self>) -> Vec<(Tenant, Signal)> {
        let rules = policies.into_iter().flat_map(|it| &it.rules);
        let mut tenants = BTreeSet::from_iter(rules.filter_map(|it| it.tenant.clone()));
        let mut names = (0..=tenants.len()).flat_map(|it| format!("t{it}").parse());
        tenants.extend(names.find(|it: &Tenant| !tenants.contains(it)));
        let of_tenant = |tenant: Tenant| Signal::ALL.map(|signal| (tenant.clone(), signal));
        tenants.into_iter().flat_map(of_tenant).collect()
    }

    /// With a first rule that keeps the audit trail as long as any record, so that no rules can remove it alone.
    #[must_use]
    pub fn with_audit_rule(mut self) -> Self {
        if !self.rules.is_empty() {
            let rule = RetentionRule {
                tenant: Some(Tenant::of_audit_trail()),
                signal: None,
                // Spelt as nobody would, so that an operator's own rule for the trail is not taken for it.
                query: "((service:*))".into(),
                selector: Selector::ALL,
                retention: self.longest(),
            };
            self.rules.insert(0, rule);
        }
        self
    }

    /// The inverse of [`Self::with_audit_rule`].
    #[must_use]
    pub fn without_audit_rule(&self) -> Self {
        let rest = Self {
            rules: self.rules.iter().skip(1).cloned().collect(),
            ..*self
        };
        match rest.clone().with_audit_rule() == *self {
            true => rest,
            false => self.clone(),
        }
    }
}

fn distinct(retentions: impl Iterator<Item = Duration>) -> Vec<Duration> {
    Vec::from_iter(BTreeSet::from_iter(retentions))
}

impl Tenant {
    /// Whose logs the events of the audit trail are.
    pub fn of_audit_trail() -> Self {
        "_audit".parse().expect("it is a valid name")
    }
}

impl RetentionRule {
    /// Release 0.2.0 stored such rules, with a selector in which that term matches every row.
    pub fn has_a_relation(&self) -> bool {
        let is_a_term =
            |text: &&str| self.query.contains(text) && !self.selector.has_in_a_name(text);
        ["in_trace:", "under:"].iter().any(is_a_term)
    }

    fn picks_as(&self, other: &Self) -> bool {
        (&self.tenant, self.signal, &self.selector)
            == (&other.tenant, other.signal, &other.selector)
    }

    /// Whether it applies to this tenant and signal at all.
    pub fn concerns(&self, tenant: &Tenant, signal: Signal) -> bool {
        self.tenant.as_ref().is_none_or(|it| it == tenant)
            && self.signal.is_none_or(|it| it == signal)
            && (signal == Signal::Logs || !self.selector.names_a_level())
    }
}

impl Expiry {
    /// The time before which rows with this `retention` have expired at `now`. Queries are cut in two
    /// there, and summaries count whole periods, so a long one ends with a minute.
    pub fn cutoff(now: Nanos, retention: Duration) -> Nanos {
        let exact = now.saturating_sub(nanos(retention)).max(0);
        match nanos(retention) >= DAY {
            true => TimeRange::window(exact, MINUTE).min,
            false => exact,
        }
    }

    pub fn covers(&self, service: &str, level: Option<&str>, time: Nanos) -> bool {
        time < self.before && self.selector.matches(service, level)
    }

    /// Whether it covers the logs of any level, or those without one.
    pub fn covers_a_level(&self, service: &str, time: Nanos) -> bool {
        let mut levels = crate::Level::ALL
            .iter()
            .map(|it| Some(it.name()))
            .chain([None]);
        time < self.before && levels.any(|level| self.selector.matches(service, level))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn service(pattern: &str) -> Selector {
        Selector::Service(pattern.split('*').map(Into::into).collect())
    }

    fn policy(rules: &[(Option<&str>, &Selector, u64)]) -> RetentionPolicy {
        let rule = |&(tenant, selector, hours): &(Option<&str>, &Selector, u64)| RetentionRule {
            tenant: tenant.map(|it| it.parse().unwrap()),
            signal: None,
            query: String::new(),
            selector: selector.clone(),
            retention: Duration::from_hours(hours),
        };
        RetentionPolicy {
            default: Duration::from_hours(2),
            rules: rules.iter().map(rule).collect(),
        }
    }

    #[test]
    fn a_star_stands_for_any_text() {
        let matches = |pattern, name| service(pattern).matches(name, None);
        assert!(matches("audit", "audit") && !matches("audit", "audit-eu"));
        assert!(matches("audit*", "audit") && matches("*-eu", "audit-eu"));
        assert!(matches("a*b*c", "a-b-b-c") && !matches("a*b*c", "a-c"));
        assert!(!matches("ab*ba", "aba"));
    }

    #[test]
    fn only_a_retention_that_is_not_the_longest_ends_on_a_whole_minute() {
        let policy = policy(&[(None, &service("a"), 48), (None, &service("b"), 72)]);
        let cutoff = |hours| policy.cutoff(9 * DAY + 7, Duration::from_hours(hours));
        assert_eq!([cutoff(48), cutoff(72)], [7 * DAY, 6 * DAY + 7]);
    }

    #[test]
    fn a_rule_is_unreachable_only_if_earlier_ones_take_all_its_rows() {
        let (ledger, all_ledgers) = (service("ledger"), service("ledger*"));
        let errors = ledger.clone().and(Selector::Level("ERROR".into()));
        let count = |rules: &[_]| policy(rules).unreachable_rules().len();
        assert_eq!(count(&[(None, &ledger, 1), (None, &errors, 9)]), 1);
        assert_eq!(
            count(&[(None, &all_ledgers, 1), (Some("a"), &ledger, 9)]),
            1
        );
        assert_eq!(count(&[(None, &errors, 9), (None, &ledger, 1)]), 0);
        assert_eq!(count(&[(Some("a"), &ledger, 1), (None, &errors, 9)]), 0);
    }

    #[test]
    fn each_row_is_in_the_one_class_of_the_first_rule_that_matches() {
        let debug = Selector::Level("DEBUG".into());
        let selectors = [debug, service("a"), service("a*"), Selector::ALL];
        let tenant = Tenant::default();
        for mut code in 0..24_usize.pow(3) {
            let rules = [(); 3].map(|()| {
                let digit = code % 24;
                code /= 24;
                let tenant = (digit % 2 == 1).then_some("other");
                (tenant, &selectors[digit / 2 % 4], 1 + digit as u64 / 8)
            });
            let classes = policy(&rules).classes(&tenant, Signal::Logs);
            for (name, level) in [
                ("a", Some("DEBUG")),
                ("ab", None),
                ("b", Some("DEBUG")),
                ("b", None),
            ] {
                let first = rules
                    .iter()
                    .find(|it| it.0.is_none() && it.1.matches(name, level));
                let found = classes.iter().filter(|it| it.selector.matches(name, level));
                let expected = Duration::from_hours(first.map_or(2, |it| it.2));
                assert_eq!(Vec::from_iter(found.map(|it| it.retention)), [expected]);
            }
        }
    }

    #[test]
    fn a_class_keeps_its_id_through_new_retentions_and_the_rules_of_others() {
        let debug = &Selector::Level("DEBUG".into());
        let ids = |rules: &[_], signal| {
            let classes = policy(rules).classes(&Tenant::default(), signal);
            std::collections::BTreeSet::from_iter(classes.iter().map(|it| it.id))
        };
        let first = ids(&[(None, debug, 1)], Signal::Logs);
        assert_eq!(first.len(), 2);
        assert_eq!(
            first,
            ids(&[(Some("other"), debug, 7), (None, debug, 9)], Signal::Logs)
        );
        assert_eq!(ids(&[(None, debug, 1)], Signal::Spans), [None].into());
    }
}
