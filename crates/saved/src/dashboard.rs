//! Searches that are shown together. The web UI draws them; a node only checks them.

use schemars::JsonSchema;
use serde::Deserialize;
use stratum_model::SECOND;

use crate::document::{Document, Invalid, Kind, Length, SignalName, check_range, compile, require};

const PANELS_MAX: usize = 50;
const VARIABLES_MAX: usize = 10;
const COLUMNS: u8 = 12;

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Dashboard {
    pub description: Option<String>,
    /// The services that it is about, as names with `*`. Whoever is limited to some sees it only if those cover these.
    pub services: Option<Vec<String>>,
    /// The range with which it opens: RFC 3339, or such as `now-15m`.
    pub from: Option<String>,
    pub to: Option<String>,
    /// How often it asks again. Without it, only when told to.
    pub refresh: Option<Length>,
    #[serde(default)]
    pub variables: Vec<Variable>,
    pub panels: Vec<Panel>,
}

/// A field whose value the viewer chooses. That narrows every panel.
#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Variable {
    /// Such as `service`.
    pub field: String,
    /// Without it, every value is shown at first.
    pub default: Option<String>,
}

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Panel {
    pub title: Option<String>,
    /// With `stats` it is a chart, a table or a number. Otherwise it lists the newest rows.
    pub query: String,
    #[serde(default)]
    pub filters: Vec<String>,
    #[serde(default)]
    pub signal: SignalName,
    /// In twelfths of the page. The default is 6.
    pub width: Option<u8>,
}

impl Document for Dashboard {
    const KIND: Kind = Kind::Dashboards;
    const EXAMPLE: &str = r#"{"variables": [{"field": "service"}], "panels": [{"title": "Errors", "query": "level:error | stats count() by time()"}]}"#;

    fn check(&self) -> Result<(), Invalid> {
        let Self {
            panels, variables, ..
        } = self;
        check_range(&self.from, &self.to)?;
        require(
            self.refresh.is_none_or(|it| it.0 >= SECOND),
            "refresh",
            "the least is 1s",
        )?;
        require(
            panels.len() <= PANELS_MAX,
            "panels",
            format!("there may be {PANELS_MAX}"),
        )?;
        require(
            variables.len() <= VARIABLES_MAX,
            "variables",
            format!("there may be {VARIABLES_MAX}"),
        )?;
        for (place, Variable { field, .. }) in variables.iter().enumerate() {
            let is_a_name = field.starts_with(|it: char| it.is_alphabetic() || "_@".contains(it))
                && field
                    .chars()
                    .all(|it| it.is_alphanumeric() || "_.-@".contains(it));
            require(
                is_a_name,
                &format!("variables[{place}].field"),
                "name a field, such as service",
            )?;
        }
        let mut panels = panels.iter().enumerate();
        panels.try_for_each(|(place, it)| {
            it.check()
                .map_err(|it| it.within(&format!("panels[{place}]")))
        })
    }
}

impl Panel {
    fn check(&self) -> Result<(), Invalid> {
        compile(self.signal, &self.query, &self.filters)?;
        let fits = self.width.is_none_or(|it| (1..=COLUMNS).contains(&it));
        require(fits, "width", format!("it is from 1 to {COLUMNS}"))
    }
}
