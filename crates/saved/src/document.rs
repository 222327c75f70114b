//! What all documents have in common: a kind, a check that names the place of a mistake, and some fields.

use std::{fmt, ops::Range, time::Duration};

use schemars::JsonSchema;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use stratum_model::{DAY, Nanos, Signal, nanos};
use stratum_search::{Mistake, Search, parse_time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Searches,
    Dashboards,
    Alerts,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Searches, Self::Dashboards, Self::Alerts];

    /// In routes, and in the bucket.
    pub fn name(self) -> &'static str {
        ["searches", "dashboards", "alerts"][self as usize]
    }
}

/// Something that can be saved.
pub trait Document: DeserializeOwned + JsonSchema {
    const KIND: Kind;
    const EXAMPLE: &str;

    /// Whatever its types cannot say.
    fn check(&self) -> Result<(), Invalid>;

    /// What only a document that is being saved must meet. One that is stored goes on working without.
    fn check_new(&self) -> Result<(), Invalid> {
        Ok(())
    }

    fn parse(json: &str) -> Result<Self, Invalid> {
        let document = Self::parse_stored(json)?;
        document.check_new().map(|()| document)
    }

    fn parse_stored(json: &str) -> Result<Self, Invalid> {
        let parser = &mut serde_json::Deserializer::from_str(json);
        let document: Self = serde_path_to_error::deserialize(parser)
            .map_err(|error| Invalid::new(error.path(), error.inner()))?;
        check_spelling(&serde_json::from_str(json).unwrap_or_default())?;
        document.check().map(|()| document)
    }
}

/// serde also takes a list for a struct, and an object for an enum. A document is kept as it was
/// sent, and one such would break the web UI's list for everyone.
fn check_spelling(document: &Value) -> Result<(), Invalid> {
    let members = |name| document[name].as_array().into_iter().flatten();
    let mut parts = members("panels")
        .chain(members("variables"))
        .chain([document]);
    let is_plain = parts.all(|it| it.is_object() && !it["signal"].is_object());
    require(
        is_plain,
        ".",
        "a document, a panel and a variable are objects, and `signal` is a text",
    )
}

/// A mistake in a document.
#[derive(Clone, Debug, thiserror::Error)]
pub struct Invalid {
    /// Such as `panels[2].query`, or `.` for the whole.
    pub field: String,
    pub message: String,
    /// Within a query or a description, in code points.
    pub at: Option<Range<usize>>,
}

impl Invalid {
    pub(crate) fn new(field: impl ToString, message: impl ToString) -> Self {
        Self {
            field: field.to_string(),
            message: message.to_string(),
            at: None,
        }
    }

    pub(crate) fn within(mut self, parent: &str) -> Self {
        self.field = format!("{parent}.{}", self.field);
        self
    }

    fn in_query(field: impl ToString, mistake: Mistake) -> Self {
        Self {
            at: Some(mistake.at),
            ..Self::new(field, mistake.message)
        }
    }
}

impl fmt::Display for Invalid {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { field, message, at } = self;
        match at {
            _ if field == "." => formatter.write_str(message),
            Some(at) => write!(
                formatter,
                "{field}, at character {}: {message}",
                at.start + 1
            ),
            None => write!(formatter, "{field}: {message}"),
        }
    }
}

pub(crate) fn require(holds: bool, field: &str, otherwise: impl ToString) -> Result<(), Invalid> {
    holds
        .then_some(())
        .ok_or_else(|| Invalid::new(field, otherwise))
}

/// A length of time, such as `30s` or `5m`.
#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(try_from = "String")]
pub struct Length(pub Nanos);

impl TryFrom<String> for Length {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let length = humantime::parse_duration(&text).map(nanos);
        let length = length.ok().filter(|it| *it <= 366 * DAY).map(Self);
        length.ok_or_else(|| format!("{text:?} is no length of up to a year, such as 30s or 5m"))
    }
}

impl fmt::Display for Length {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        humantime::format_duration(Duration::from_nanos(self.0.unsigned_abs())).fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum SignalName {
    #[default]
    Logs,
    Spans,
}

impl From<SignalName> for Signal {
    fn from(name: SignalName) -> Self {
        match name {
            SignalName::Logs => Self::Logs,
            SignalName::Spans => Self::Spans,
        }
    }
}

/// Of a document's fields of these names.
pub(crate) fn compile(
    signal: SignalName,
    query: &str,
    filters: &[String],
) -> Result<Search, Invalid> {
    let search =
        Search::compile(signal.into(), query).map_err(|it| Invalid::in_query("query", it))?;
    search
        .filtered(filters)
        .map_err(|it| Invalid::new("filters", it.message))
}

pub(crate) fn check_range(from: &Option<String>, to: &Option<String>) -> Result<(), Invalid> {
    [("from", from), ("to", to)]
        .into_iter()
        .try_for_each(|(field, text)| {
            let is_a_time = text
                .iter()
                .all(|it| parse_time(it, Nanos::MAX / 4).is_some());
            require(is_a_time, field, "a time is RFC 3339, or such as now-15m")
        })
}

#[cfg(test)]
mod tests {
    use crate::{AlertRule, Dashboard, Document, SavedSearch};

    #[track_caller]
    fn check<D: Document>(json: &str, expected: &str) {
        let message = D::parse(json)
            .err()
            .map(|it| it.to_string())
            .unwrap_or_default();
        assert!(message.starts_with(expected), "{message:?}");
    }

    #[test]
    fn the_examples_are_valid() {
        SavedSearch::parse(SavedSearch::EXAMPLE).unwrap();
        Dashboard::parse(Dashboard::EXAMPLE).unwrap();
        AlertRule::parse(AlertRule::EXAMPLE).unwrap();
    }

    #[test]
    fn a_mistake_is_named_with_its_place() {
        check::<SavedSearch>(r#"{"query": "a", "form": "now"}"#, "form: unknown field");
        check::<SavedSearch>(r#"{"query": "a", "to": "soon"}"#, "to: a time is");
        check::<Dashboard>(
            r#"{"panels": [{"query": ""}, {"query": "level>=loud"}]}"#,
            "panels[1].query, at character 8: the levels are",
        );
        check::<Dashboard>(
            r#"{"panels": [{"query": "", "width": 0}]}"#,
            "panels[0].width",
        );
        check::<Dashboard>(
            r#"{"panels": [[null, "x", [], "logs", 3]]}"#,
            "a document, a panel",
        );
        let rule =
            |query: &str, rest: &str| format!(r#"{{"query": "{query}", "window": "5m", {rest}}}"#);
        let count = "| stats count()";
        for (query, rest, expected) in [
            (
                "error",
                r#""every": "1m", "above": 1"#,
                "query: a rule needs a `stats`",
            ),
            (
                "| stats count() by time(1m)",
                r#""every": "1m", "above": 1"#,
                "query: a rule judges",
            ),
            (
                "| stats count_if(level:fatal)",
                r#""every": "1m", "no_data": true"#,
                "no_data:",
            ),
            (count, r#""every": "1m""#, "give `above`"),
            (count, r#""every": "0s", "above": 1"#, "every:"),
            (count, r#""every": 30, "above": 1"#, "every: invalid type"),
            (
                count,
                r#""every": "1m", "above": 1, "labels": {"a.b": "c"}"#,
                "labels:",
            ),
        ] {
            check::<AlertRule>(&rule(query, rest), expected);
        }
    }
}
