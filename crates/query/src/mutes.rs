//! The mutes for which an answer may lack logs. They are told from its scans, so they hold for every query language.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stratum_catalog::{Catalog, Mute, Snapshot, TenantRules};
use stratum_model::{Level, Signal, Tenant};
use stratum_plan::{Predicate, ScanRequest};

/// Of one request, with all its queries.
#[derive(Default)]
pub(crate) struct MutesMet {
    rules: OnceLock<Arc<TenantRules>>,
    met: Mutex<Vec<Mute>>,
}

impl MutesMet {
    /// Comes before a query's scans.
    pub fn begin(&self, catalog: &Catalog, snapshot: &Snapshot, tenant: &Tenant) {
        self.rules
            .get_or_init(|| catalog.write_rules_with(snapshot, tenant));
    }

    /// Notes those whose logs the `request` could have found.
    pub fn note(&self, request: &ScanRequest) {
        for mute in self.rules.get().iter().flat_map(|it| &it.mutes) {
            let mut levels = Level::ALL.iter().copied().map(Some).chain([None]);
            if request.signal == Signal::Logs
                && mute.rejected_times().overlaps(request.times)
                && levels.any(|it| {
                    mute.covers_level(it) && may_pass(&request.predicate, &mute.service, it)
                })
            {
                let mut met = self.met.lock();
                if let Err(at) =
                    met.binary_search_by_key(&(mute.times.min, mute.id), |it| (it.times.min, it.id))
                {
                    met.insert(at, mute.clone());
                }
            }
        }
    }

    /// The earliest first.
    pub fn all(&self) -> Vec<Mute> {
        self.met.lock().clone()
    }
}

fn may_pass(test: &Predicate, service: &str, level: Option<Level>) -> bool {
    match test {
        Predicate::And(parts) => parts.iter().all(|it| may_pass(it, service, level)),
        _ => (test.as_selector()).is_none_or(|it| it.matches(service, level.map(Level::name))),
    }
}
