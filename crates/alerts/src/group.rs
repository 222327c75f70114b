//! Rules that are answered by one search, and are evaluated and stored together.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use itertools::Itertools;
use object_store::path::Path;
use serde_json::{Value, json};
use stratum_model::{Nanos, Signal, Tenant};
use stratum_saved::{AlertRule, Document, Invalid, Saved, label_name};
use stratum_search::{OfService, Search, format_time};

use crate::node::{Node, Question, SearchError, Table};

pub type Labels = BTreeMap<String, String>;

#[derive(Debug)]
pub struct Rule {
    pub tenant: Tenant,
    pub name: String,
    pub saved_at: Nanos,
    pub definition: AlertRule,
    /// Where the state of its group lies. It depends on this rule alone, so no other's coming or going moves it.
    pub group: Path,
    of_service: Option<OfService>,
}

/// What one evaluation found for one rule.
#[derive(Debug, Default)]
pub struct Reading {
    /// The first measure of each group that has rows.
    pub values: BTreeMap<Labels, f64>,
    /// That of a group without rows, if it has one: a count's 0.
    pub value_without_rows: Option<f64>,
    /// A group that is not listed has no rows, and was not merely dropped by a step.
    pub is_complete: bool,
    /// The name of that measure, if it met values and gave no number in any group.
    pub not_a_number: Option<String>,
    /// The values are nanoseconds.
    pub is_duration: bool,
}

impl Rule {
    pub fn parse(saved: &Saved) -> Result<Self, Invalid> {
        let definition = AlertRule::parse(saved.json.get())?;
        Ok(Self::new(
            saved.tenant.clone(),
            saved.name.clone(),
            saved.saved_at,
            definition,
        ))
    }

    pub fn new(tenant: Tenant, name: String, saved_at: Nanos, definition: AlertRule) -> Self {
        let AlertRule {
            query,
            filters,
            window,
            every,
            ..
        } = &definition;
        let signal = Signal::from(definition.signal);
        let of_service = Search::compile(signal, query)
            .ok()
            .and_then(|it| it.of_service());
        let text = of_service.as_ref().map_or(query, |it| &it.shared_text);
        let shared = json!([
            signal.name(),
            text,
            of_service.is_some(),
            filters,
            window.0,
            every.0,
            definition.delay(),
            definition.services
        ]);
        let hash = blake3::hash(shared.to_string().as_bytes()).to_hex();
        let group = format!("alerts/{tenant}/{}.json", &hash[..32]).into();
        Self {
            tenant,
            name,
            saved_at,
            definition,
            group,
            of_service,
        }
    }

    /// The path and query of its search in the web UI, over the window that ends at `end`.
    pub fn link(&self, end: Nanos) -> String {
        let AlertRule {
            query,
            filters,
            window,
            signal,
            ..
        } = &self.definition;
        let mut parameters = url::form_urlencoded::Serializer::new(String::new());
        parameters.extend_pairs([
            ("q", query),
            ("from", &format_time(end - window.0)),
            ("to", &format_time(end)),
        ]);
        if !filters.is_empty() {
            parameters.append_pair("filters", &json!(filters).to_string());
        }
        format!("/{}?{}", Signal::from(*signal).name(), parameters.finish())
    }
}

/// Sorts `rules` into their groups.
pub fn groups_of(rules: impl IntoIterator<Item = Arc<Rule>>) -> HashMap<Path, Vec<Arc<Rule>>> {
    rules.into_iter().into_group_map_by(|it| it.group.clone())
}

/// A reading for each of the `rules` of one group, over the window that ends at `end`.
pub async fn evaluate(
    node: &dyn Node,
    rules: &[Arc<Rule>],
    end: Nanos,
) -> Result<Vec<Reading>, SearchError> {
    let Rule {
        tenant,
        definition,
        of_service,
        ..
    } = &*rules[0];
    let services = rules
        .iter()
        .map(|it| Some(it.of_service.as_ref()?.service.clone()));
    let question = Question {
        tenant: tenant.clone(),
        signal: definition.signal.into(),
        query: of_service
            .as_ref()
            .map_or(&definition.query, |it| &it.shared_text)
            .clone(),
        filters: definition.filters.clone(),
        services: services.unique().collect(),
        limit: definition.services.clone(),
        from: end - definition.window.0,
        to: end,
    };
    let table = node.search(question).await?;
    if table.stale || table.partial {
        let message =
            "the answer may lack records, since the leader or the bucket cannot be reached".into();
        return Err(SearchError {
            message,
            is_passing: true,
        });
    }
    let service_column = table
        .columns
        .iter()
        .rposition(|it| it == "service")
        .filter(|_| of_service.is_some());
    let by_service = table
        .rows
        .iter()
        .into_group_map_by(|row| row[service_column?].as_str());
    let reading_for = |rule: &Arc<Rule>| {
        let of_service = rule.of_service.as_ref();
        let rows = by_service.get(&of_service.map(|it| it.service.as_str()));
        let hidden = service_column.filter(|_| of_service.is_some_and(|it| !it.was_by_service));
        reading(&table, rows.map_or(&[], Vec::as_slice), hidden)
    };
    Ok(rules.iter().map(reading_for).collect())
}

/// Of some `rows` of the `table`. The `hidden` column makes no label.
fn reading(table: &Table, rows: &[&Vec<Value>], hidden: Option<usize>) -> Reading {
    let Some(measure) = table.roles.iter().position(|it| it != "group") else {
        return Reading::default();
    };
    let mut names = BTreeMap::new();
    for column in table
        .roles
        .iter()
        .positions(|it| it == "group")
        .filter(|it| Some(*it) != hidden)
    {
        let mut name = label_name(&table.columns[column]);
        while names.contains_key(&name) {
            name.push('_');
        }
        names.insert(name, column);
    }
    let value_without_rows = (table.roles[measure] == "count").then_some(0.0);
    let read = |row: &&Vec<Value>| {
        let labels = names.iter().filter_map(|(name, &column)| {
            Some((name.clone(), label_value(text_of(&row[column])?)))
        });
        let value: f64 = text_of(&row[measure])?.parse().ok()?;
        // Without groups, there is a row even if nothing matches.
        let has_rows = !(names.is_empty() && Some(value) == value_without_rows);
        (has_rows && !value.is_nan()).then(|| (labels.collect(), value))
    };
    let cells = || rows.iter().filter_map(|row| text_of(&row[measure]));
    let has_met_values = table.skipped[measure] > Some(0) || cells().next().is_some();
    let has_a_number = cells().any(|it| it.parse::<f64>().is_ok());
    Reading {
        values: rows.iter().filter_map(read).collect(),
        not_a_number: (has_met_values && !has_a_number).then(|| table.columns[measure].clone()),
        value_without_rows,
        is_complete: table.all_groups,
        is_duration: matches!(table.units.get(measure), Some(Some(unit)) if unit == "ns"),
    }
}

/// A log's field may have a mebibyte. A long one ends in its hash, so that groups stay apart.
fn label_value(text: String) -> String {
    const BYTES_MAX: usize = 256;
    if text.len() <= BYTES_MAX {
        return text;
    }
    let hash = blake3::hash(text.as_bytes()).to_hex();
    format!(
        "{}…{}",
        &text[..text.floor_char_boundary(BYTES_MAX)],
        &hash[..12]
    )
}

fn text_of(cell: &Value) -> Option<String> {
    match cell {
        Value::Null => None,
        Value::String(text) => Some(text.clone()),
        other => Some(other.to_string()),
    }
}
