//! Rules that are answered by one search, and are evaluated and stored together.

use std::{collections::HashMap, sync::Arc};

use itertools::Itertools;
use object_store::path::Path;
use serde_json::json;
use stratum_model::{Nanos, Signal, Tenant};
use stratum_saved::{AlertRule, Document, Invalid, Saved};
use stratum_search::{OfService, Search, format_time};

use crate::node::{Node, Question, SearchError, Table};

#[derive(Debug)]
pub struct Rule {
    pub tenant: Tenant,
    pub name: String,
    pub saved_at: Nanos,
    pub definition: AlertRule,
    /// Where the state of its group lies. It depends on this rule alone, so no other's coming or going moves it.
    pub group: Path,
    pub of_service: Option<OfService>,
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

/// Asks the search of the `rules` of one group, over the window that ends at `end`.
pub async fn evaluate(
    node: &dyn Node,
    rules: &[Arc<Rule>],
    end: Nanos,
) -> Result<Table, SearchError> {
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
        minds_silence: (rules.iter())
            .any(|it| it.definition.no_data || it.definition.below.is_some()),
        from: end - definition.window.0,
        to: end,
    };
    node.search(question).await
}
