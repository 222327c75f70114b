//! A saved rule, its windows, and the search that it may share with others.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde_json::json;
use stratum_model::{DAY, Expiry, Level, Nanos, Selector, ServiceRange, Signal, Tenant};
use stratum_saved::{AlertRule, Document, Invalid, Saved, label_names};
use stratum_search::{GroupField, OfService, Search};

use super::{labels::fingerprint, table::Question};

/// After an outage only the last so many windows are evaluated.
const CATCH_UP_MAX: i64 = 1_000;

/// One revision of a rule.
#[derive(Debug)]
pub struct Rule {
    pub tenant: Tenant,
    pub name: String,
    pub revision: u64,
    pub saved_at: Nanos,
    pub definition: AlertRule,
    /// Rules that agree in this are answered by one search.
    pub shared_search: String,
    /// Stands for all that decides which groups it sees.
    pub selection: u64,
    /// Stands for all that decides when it fires.
    pub condition: u64,
    /// Picks every row that its `services`, its query and its filters let it read.
    selector: Selector,
    /// The same, without the spans that only its relations look at.
    matches: Selector,
    /// Its query or a filter has an `in_trace:` or an `under:`.
    pub has_relations: bool,
    pub of_service: Option<OfService>,
    /// Each after the name of its label.
    pub group_fields: Vec<(String, GroupField)>,
}

impl Rule {
    pub fn parse(saved: &Saved) -> Result<Self, Invalid> {
        Ok(Self {
            name: saved.name.clone(),
            revision: saved.revision,
            saved_at: saved.saved_at,
            ..Self::unsaved(
                saved.tenant.clone(),
                AlertRule::parse_stored(saved.json.get())?,
            )
        })
    }

    pub fn unsaved(tenant: Tenant, definition: AlertRule) -> Self {
        let AlertRule {
            query,
            filters,
            window,
            every,
            services,
            above,
            below,
            no_data,
            hold,
            ..
        } = &definition;
        let signal = Signal::from(definition.signal);
        let search = Search::compile(signal, query).ok();
        let of_service = search.as_ref().and_then(Search::of_service);
        let fields = search.iter().flat_map(Search::group_fields);
        let group_fields = Vec::from_iter(label_names(fields.map(|it| (it.column.clone(), it))));
        let text = of_service.as_ref().map_or(query, |it| &it.shared_text);
        // This also finds a state of feature level 1.
        let shared = json!([
            signal.name(),
            text,
            of_service.is_some(),
            filters,
            window.0,
            every.0,
            definition.delay(),
            services
        ]);
        let selection = fingerprint(&json!([signal.name(), query, filters, services]));
        let condition = json!([selection, window.0, every.0, above, below, no_data, hold.0]);
        let search = search.and_then(|it| it.filtered(filters).ok());
        let by_pattern = |it: &String| Selector::Service(it.split('*').map(String::from).collect());
        let with_services = |of_search: fn(&Search) -> Selector| {
            let by_services =
                (services.iter()).map(|it| Selector::Or(it.iter().map(by_pattern).collect()));
            Selector::And(by_services.chain(search.iter().map(of_search)).collect())
        };
        Self {
            tenant,
            name: String::new(),
            revision: 0,
            saved_at: 0,
            shared_search: blake3::hash(shared.to_string().as_bytes()).to_hex()[..32].to_owned(),
            selection,
            condition: fingerprint(&condition),
            selector: with_services(Search::selector),
            matches: with_services(Search::selector_of_matches),
            has_relations: search.is_some_and(|it| it.has_relations()),
            of_service,
            group_fields,
            definition,
        }
    }

    pub fn every(&self) -> Nanos {
        self.definition.every.0
    }

    /// The end of the last window that ends by `time`.
    pub fn last_end(&self, time: Nanos) -> Nanos {
        time.div_euclid(self.every()) * self.every()
    }

    /// The end of the last window that is due by `time`.
    pub fn last_due(&self, time: Nanos) -> Nanos {
        self.last_end(time - self.definition.delay())
    }

    pub fn window_ending(&self, end: Nanos) -> [Nanos; 2] {
        [end - self.definition.window.0, end]
    }

    /// From the first window that meets the condition to the one that fires.
    pub fn hold(&self) -> Nanos {
        self.last_end(self.definition.hold.0 + self.every() - 1)
    }

    /// How far back windows are evaluated after an outage.
    pub fn catch_up_max(&self) -> Nanos {
        self.every().saturating_mul(CATCH_UP_MAX)
    }

    /// How far back a window is evaluated again if it gains rows.
    pub fn lateness_max(&self) -> Nanos {
        self.catch_up_max().min(self.last_end(DAY) + self.every())
    }

    pub fn minds_silence(&self) -> bool {
        self.definition.no_data || self.definition.below.is_some()
    }

    pub fn is_above(&self, value: Option<f64>) -> bool {
        (value.zip(self.definition.above)).is_some_and(|(value, limit)| value > limit)
    }

    pub fn may_read(&self, services: &ServiceRange) -> bool {
        self.selector.may_match_among(services)
    }

    /// For each of the `expiries` that may take rows which it reads, the time before which those are gone.
    pub fn cuts(&self, expiries: &[Expiry]) -> impl Iterator<Item = Nanos> {
        // A name is compared only with the patterns that follow it.
        let overlaps = |other: &Selector| {
            [[&self.selector, other], [other, &self.selector]]
                .iter()
                .all(|both| Selector::And(both.map(Selector::clone).into()).may_match())
        };
        let own = expiries.iter().filter(move |it| overlaps(&it.selector));
        own.map(|it| it.before)
    }

    /// Whether no row of this service can match.
    pub fn excludes(&self, service: &str) -> bool {
        let mut levels = Level::ALL.iter().map(|it| Some(it.name())).chain([None]);
        !levels.any(|level| self.matches.matches(service, level))
    }

    /// By the name of its label, each field after `by` that no step has parsed.
    pub fn stored_fields(&self) -> BTreeMap<String, String> {
        let fields = self.group_fields.iter();
        let stored = fields.filter_map(|it| Some((it.0.clone(), it.1.stored_name()?.into())));
        stored.collect()
    }

    /// The name of the label that has a group's service, if it groups by that.
    pub fn service_label(&self) -> Option<&str> {
        let field = self.group_fields.iter().find(|it| it.1.is_service());
        field.map(|it| &*it.0)
    }
}

/// The search that some `rules` share, over the window that ends at `end`.
pub fn question(rules: &[&Rule], end: Nanos) -> Question {
    let Rule {
        tenant,
        definition,
        of_service,
        ..
    } = rules[0];
    let services = rules
        .iter()
        .map(|it| Some(it.of_service.as_ref()?.service.clone()));
    Question {
        tenant: tenant.clone(),
        signal: definition.signal.into(),
        query: of_service
            .as_ref()
            .map_or(&definition.query, |it| &it.shared_text)
            .clone(),
        filters: definition.filters.clone(),
        services: services.unique().collect(),
        limit: definition.services.clone(),
        minds_silence: rules.iter().any(|it| it.minds_silence()),
        from: end - definition.window.0,
        to: end,
    }
}
