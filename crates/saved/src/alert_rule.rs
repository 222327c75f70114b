//! A search with `stats`, and the values at which it fires.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::Deserialize;
use stratum_model::{Nanos, SECOND};
use stratum_search::{Role, Stats};

use crate::{
    document::{Document, Invalid, Kind, Length, SignalName, compile, require},
    template::{PLACEHOLDERS_MAX, Placeholder, templates},
};

pub type Labels = BTreeMap<String, String>;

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
    /// Sent with each alert. `{{ $labels.NAME }}`, `{{ $labels }}` and `{{ $value }}` are filled in.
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
    const EXAMPLE: &str = r#"{"query": "level>=error | stats count() by service", "window": "5m", "every": "30s", "above": 100}"#;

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

    /// A template that is not filled in would reach the pager as it is.
    fn check_new(&self) -> Result<(), Invalid> {
        require(
            !self.labels.values().any(|it| it.contains("{{")),
            "labels",
            "a label takes no template. Each field after `by` is a label already",
        )?;
        let groups = compile(self.signal, &self.query, &self.filters)?.group_fields();
        let groups = label_names(groups.iter().map(|it| (&it.column, ())));
        let mut known = Vec::from_iter(groups.keys().map(|it| (it.clone(), "group".to_owned())));
        known.extend(OWN_LABELS.map(|it| (it.to_owned(), String::new())));
        let known = labels_of(&self.labels, &known.into_iter().collect());
        let text = self.description.as_deref().unwrap_or_default();
        for (number, (place, placeholder)) in templates(text).enumerate() {
            let message = match placeholder {
                None => {
                    "only {{ $labels.NAME }}, {{ $labels }} and {{ $value }} are filled in".into()
                }
                Some(Placeholder::Label(name)) if !known.contains_key(name) => {
                    let names = Vec::from_iter(known.into_keys()).join(", ");
                    format!("this rule's alerts have no label {name:?}, but only {names}")
                }
                _ if number == PLACEHOLDERS_MAX => format!("it may have {number} templates"),
                Some(_) => continue,
            };
            let [start, end] = [place.start, place.end].map(|it| text[..it].chars().count());
            return Err(Invalid {
                at: Some(start..end),
                ..Invalid::new("description", message)
            });
        }
        Ok(())
    }
}

/// What a field is called as a label: only with what Alertmanager takes, and not like one of our own.
fn label_name(field: &str) -> String {
    let name = field.replace(|it: char| !it.is_ascii_alphanumeric(), "_");
    match name.starts_with(|it: char| it.is_ascii_alphabetic()) && !OWN_LABELS.contains(&&*name) {
        true => name,
        false => format!("field_{name}"),
    }
}

/// What goes with each column, by the name of its label. No two get the same name.
pub fn label_names<T>(columns: impl Iterator<Item = (impl AsRef<str>, T)>) -> BTreeMap<String, T> {
    let mut names = BTreeMap::new();
    for (column, value) in columns {
        let mut name = label_name(column.as_ref());
        while names.contains_key(&name) {
            name.push('_');
        }
        names.insert(name, value);
    }
    names
}

/// Those of an alert. Routes depend on the rule's own, so a field that would change one is renamed.
pub fn labels_of(of_rule: &Labels, group: &Labels) -> Labels {
    let mut all = group.clone();
    for (name, own) in of_rule {
        if let Some(field) = all.insert(name.clone(), own.clone()).filter(|it| it != own) {
            let mut name = format!("field_{name}");
            while all.contains_key(&name) || of_rule.contains_key(&name) {
                name.push('_');
            }
            all.insert(name, field);
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_new_rule_is_refused_for_a_template_that_is_not_filled_in() {
        let many = "{{ $value }}".repeat(33);
        for (field, value, expected) in [
            (
                "description",
                json!("{{ $labels.http_route }} {{$value}} {{ $labels }}"),
                "",
            ),
            (
                "description",
                json!("{{ $labels.team }} of {{ $labels.tenant }}"),
                "",
            ),
            (
                "description",
                json!("é {{ $value | humanize }}"),
                "description, at character 3: only",
            ),
            (
                "description",
                json!("{{ $labels.http.route }}"),
                "description, at character 1: only",
            ),
            (
                "description",
                json!("{{ .Value }}"),
                "description, at character 1: only",
            ),
            (
                "description",
                json!("{{ $value"),
                "description, at character 1: only",
            ),
            (
                "description",
                json!("{{ $labels.pod }}"),
                "description, at character 1: this rule's",
            ),
            (
                "description",
                json!(many),
                "description, at character 385: it may have 32",
            ),
            (
                "labels",
                json!({ "pod": "{{ $labels.pod }}" }),
                "labels: a label takes no",
            ),
        ] {
            let query = "| stats count() by http.route";
            let mut rule = json!({ "query": query, "window": "1m", "every": "1m", "above": 1 });
            rule["labels"] = json!({ "team": "pay" });
            rule[field] = value;
            let error = AlertRule::parse(&rule.to_string()).err();
            let message = error.map(|it| it.to_string()).unwrap_or_default();
            assert!(message.starts_with(expected), "{message}");
            assert_eq!(message.is_empty(), expected.is_empty(), "{message}");
            AlertRule::parse_stored(&rule.to_string()).unwrap();
        }
    }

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
