//! The saved rules and the stored states, as this node last saw them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use object_store::{ObjectMeta, path::Path};
use stratum_model::{Tenant, nanos};
use stratum_saved::{Kind, Library, Saved, id_of};
use tokio::time::{Instant, timeout};

use super::objects;
use crate::eval::{rule::Rule, state::FAILURE_GRACE};

/// What has been read by then is cached, so the next look gets further.
const TIMEOUT: Duration = Duration::from_secs(20);
/// Stands for all rules. No rule can have this name.
const ALL_RULES: &str = "saved/alerts";

/// What it holds stays as it is while the bucket cannot be listed. Rules are known by their tenant and id.
#[derive(Default)]
pub struct Listing {
    pub rules: BTreeMap<(Tenant, String), (Arc<Saved>, Arc<Rule>)>,
    pub unreadable: BTreeMap<(Tenant, String), Unreadable>,
    /// `None` until they have been listed.
    states: Option<BTreeMap<Path, ObjectMeta>>,
    /// Those that differ from the listing before.
    pub changed_states: Vec<Path>,
    /// When the last look began, if it succeeded.
    pub listed_at: Option<Instant>,
    /// Otherwise, what went wrong.
    pub failure: Option<Unreadable>,
}

/// A rule that the bucket does not give, or that is damaged or of a later release.
#[derive(Clone)]
pub struct Unreadable {
    /// If that is not known, its object's.
    pub name: String,
    pub why: String,
    since: Instant,
}

impl Unreadable {
    pub fn is_due(&self) -> bool {
        nanos(self.since.elapsed()) >= FAILURE_GRACE
    }

    fn again(before: Option<Self>, name: String, why: String) -> Self {
        before.unwrap_or_else(|| {
            tracing::warn!(rule = name, why, "cannot read an alert rule");
            Self {
                name,
                why,
                since: Instant::now(),
            }
        })
    }
}

impl Listing {
    pub fn states(&self) -> impl Iterator<Item = &Path> {
        self.states.iter().flat_map(BTreeMap::keys)
    }

    pub async fn refresh(&mut self, library: &Library) {
        let began = Instant::now();
        self.changed_states.clear();
        let has_rules = self.list_rules(library).await.is_some();
        let is_listed = self.list_states(library).await.is_some() && has_rules;
        self.listed_at = is_listed.then_some(began);
        let (before, why) = (
            self.failure.take(),
            "the bucket does not list the rules or their states",
        );
        self.failure =
            (!is_listed).then(|| Unreadable::again(before, ALL_RULES.into(), why.into()));
    }

    async fn list_rules(&mut self, library: &Library) -> Option<()> {
        let listed = timeout(TIMEOUT, library.list(Kind::Alerts, None))
            .await
            .ok()?
            .ok()?;
        let (mut known, mut unreadable) = (
            std::mem::take(&mut self.rules),
            std::mem::take(&mut self.unreadable),
        );
        for (tenant, saved) in listed {
            let (id, name) = match &saved {
                Ok(saved) => (id_of(&saved.name), saved.name.clone()),
                Err(error) => error.document().unwrap_or_default(),
            };
            let key = (tenant, id);
            let known = known.remove(&key);
            let name = known.as_ref().map_or(name, |it| it.0.name.clone());
            let rule = saved.map_err(|it| it.to_string()).and_then(|saved| {
                match known.filter(|it| Arc::ptr_eq(&it.0, &saved)) {
                    Some(known) => Ok(known),
                    None => Rule::parse(&saved)
                        .map(|it| (saved, it.into()))
                        .map_err(|it| it.to_string()),
                }
            });
            match rule {
                Ok(rule) => _ = self.rules.insert(key, rule),
                Err(why) => {
                    let failure = Unreadable::again(unreadable.remove(&key), name, why);
                    self.unreadable.insert(key, failure);
                }
            }
        }
        Some(())
    }

    async fn list_states(&mut self, library: &Library) -> Option<()> {
        let is_unused =
            self.rules.is_empty() && self.unreadable.is_empty() && self.failure.is_none();
        if !(is_unused && self.states.as_ref().is_some_and(BTreeMap::is_empty)) {
            let listed = objects::list(library.objects()).await.ok()?;
            let before = self.states.take().unwrap_or_default();
            let changed = listed
                .keys()
                .chain(before.keys())
                .filter(|it| listed.get(it) != before.get(it));
            self.changed_states = changed.cloned().collect();
            self.states = Some(listed);
        }
        Some(())
    }
}
