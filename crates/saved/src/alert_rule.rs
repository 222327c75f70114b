//! A search with `stats`, and the values at which it fires.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::Deserialize;
use stratum_model::{Nanos, SECOND};
use stratum_search::{Role, Stats};

use crate::document::{Document, Invalid, Kind, Length, SignalName, compile, require};

/// Enough for an SDK's batch, a Collector's and an ack.
const DELAY_DEFAULT: Nanos = 10 * SECOND;
/// Of those below a rule's limit, to see whether its query can give any.
const COUNTS_TRIED_MAX: f64 = 1000.0;
/// Every alert has these.
const OWN_LABELS: [&str; 2] = ["alertname", "tenant"];

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AlertRule {
    /// A search with `stats`. Each of its groups is judged by the first measure.
    pub query: String,
    #[serde(default)]
    pub filters: Vec<String>,
    #[serde(default)]
    pub signal: SignalName,
    /// How far back each evaluation looks.
    pub window: Length,
    /// The time between two evaluations.
    pub every: Length,
    /// A span's duration is in nanoseconds.
    pub above: Option<f64>,
    pub below: Option<f64>,
    /// Fires if nothing matches, and for a group that had rows and has none.
    #[serde(default)]
    pub no_data: bool,
    /// How long the condition must hold before it fires.
    #[serde(default, rename = "for")]
    pub hold: Length,
    /// How long to wait for late records. The default is 10s, or `every` if that is shorter.
    pub delay: Option<Length>,
    /// Added to each of its alerts, for routing.
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    pub description: Option<String>,
    /// The services that it reads, as names with `*`. Whoever is limited to some sees it only if those cover these.
    pub services: Option<Vec<String>>,
}

impl AlertRule {
    pub fn delay(&self) -> Nanos {
        self.delay
            .map_or(DELAY_DEFAULT.min(self.every.0), |it| it.0)
    }

    /// As with `where count>0` and `below: 1`.
    fn can_never_fire(&self, stats: &Stats) -> bool {
        let count = stats
            .first_measure()
            .filter(|&it| stats.roles()[it] == Role::Count);
        let limit = self
            .below
            .filter(|it| self.above.is_none() && !self.no_data && *it <= COUNTS_TRIED_MAX);
        count.zip(limit).is_some_and(|(place, limit)| {
            (0..limit.ceil() as i64).all(|it| stats.drops_count(place, it))
        })
    }
}

impl Document for AlertRule {
    const KIND: Kind = Kind::Alerts;
    const EXAMPLE: &str = r#"{"query": "level:error | stats count() by service", "window": "5m", "every": "30s", "above": 100}"#;

    fn check(&self) -> Result<(), Invalid> {
        let search = compile(self.signal, &self.query, &self.filters)?;
        let roles = search.stats().map(Stats::roles).unwrap_or_default();
        require(
            roles
                .iter()
                .any(|it| matches!(it, Role::Count | Role::Measure)),
            "query",
            "a rule needs a `stats` step with a measure, such as `| stats count() by service`",
        )?;
        require(
            !roles.iter().any(|it| matches!(it, Role::Time)),
            "query",
            "a rule judges its whole `window`, so leave out `time()`",
        )?;
        let is_ambiguous = matches!(roles[0], Role::Count)
            && !roles.iter().any(|it| matches!(it, Role::Group))
            && search.stats().is_some_and(|it| !it.counts_all_rows(0));
        require(
            !(self.no_data && is_ambiguous),
            "no_data",
            "this count can be 0 while there is data: use count(), or `below`",
        )?;
        let has_condition = self.above.is_some() || self.below.is_some() || self.no_data;
        require(has_condition, ".", "give `above`, `below` or `no_data`")?;
        require(
            !search.stats().is_some_and(|it| self.can_never_fire(it)),
            "below",
            "the query gives no count that is below this, so the rule would never fire: raise it, or use `no_data`",
        )?;
        require(
            self.services.as_ref().is_none_or(|it| !it.is_empty()),
            "services",
            "a rule that reads no service would never fire",
        )?;
        require(self.window.0 >= SECOND, "window", "the least is 1s")?;
        require(self.every.0 >= SECOND, "every", "the least is 1s")?;
        self.labels.keys().try_for_each(|name| {
            let valid = label_name(name);
            require(
                valid == *name,
                "labels",
                format!("write {name:?} as {valid:?}"),
            )
        })
    }
}

/// What a field is called as a label: only with what Alertmanager takes, and not like one of our own.
pub fn label_name(field: &str) -> String {
    let name = field.replace(|it: char| !it.is_ascii_alphanumeric(), "_");
    match name.starts_with(|it: char| it.is_ascii_alphabetic()) && !OWN_LABELS.contains(&&*name) {
        true => name,
        false => format!("field_{name}"),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_limit_that_no_count_can_be_below_is_refused() {
        for (steps, below, is_refused) in [
            ("", 0, true),
            ("", 1, false),
            ("| where count>0", 1, true),
            ("| where count>0", 2, false),
            ("| where count>9 service:a", 5, true),
            ("| where count>9 OR service:a", 5, false),
            ("| where -count<9", 5, true),
        ] {
            let query = format!("| stats count() by service {steps}");
            let rule = json!({ "query": query, "window": "1m", "every": "1m", "below": below });
            let field = AlertRule::parse(&rule.to_string()).err().map(|it| it.field);
            assert_eq!(field.as_deref(), is_refused.then_some("below"), "{rule}");
        }
    }
}
