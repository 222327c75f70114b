//! Retention classes: rows that expire at different ages lie in different objects, so that expiry
//! stays a matter of dropping whole ones.
//!
//! A first merge sorts its rows into classes. From then on nothing mixes two: the policy plans each
//! class's day by itself, and every output has the class of its inputs.

use itertools::Itertools;
use stratum_format::{Severities, Severity};

/// Keeps some rows for less time than the store's retention.
#[derive(Clone, Debug)]
pub struct RetentionRule {
    /// `None` for any.
    pub service: Option<String>,
    /// Only rows of these match.
    pub severities: Severities,
    /// Counted from the end of the row's UTC day.
    pub days: u32,
}

/// The first rule that matches decides.
pub(crate) fn class_of(rules: &[RetentionRule], service: &str, severity: Severity) -> Option<u32> {
    let matches = |rule: &&RetentionRule| {
        rule.severities.meets(Severities::default().with(severity))
            && rule.service.as_ref().is_none_or(|name| name == service)
    };
    rules.iter().find(matches).map(|rule| rule.days)
}

/// All that a row may have.
pub(crate) fn classes(rules: &[RetentionRule]) -> impl Iterator<Item = Option<u32>> {
    let named = rules.iter().map(|rule| Some(rule.days));
    named.chain([None]).unique()
}
