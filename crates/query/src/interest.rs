//! Which tenants have lately asked something of this node, and what is kept ready for them.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use stratum_model::{Nanos, Signal, Tenant};
use tokio::time::Instant;

/// Longer than a dashboard's refresh, or a person's pause for thought.
const LATELY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Interest(Mutex<HashMap<Tenant, Asker>>);

struct Asker {
    last_asked: Instant,
    /// By signal: `newest::cheap_end`, as of the last look at the catalog.
    cheap_ends: [Option<Nanos>; 2],
}

impl Interest {
    pub fn note(&self, tenant: &Tenant) {
        let new = Asker {
            last_asked: Instant::now(),
            cheap_ends: [None; 2],
        };
        let mut askers = self.0.lock();
        askers.entry(tenant.clone()).or_insert(new).last_asked = Instant::now();
    }

    pub fn cheap_end(&self, tenant: &Tenant, signal: Signal) -> Option<Nanos> {
        self.0.lock().get(tenant)?.cheap_ends[signal as usize]
    }

    pub fn set_cheap_end(&self, tenant: &Tenant, signal: Signal, end: Option<Nanos>) {
        if let Some(asker) = self.0.lock().get_mut(tenant) {
            asker.cheap_ends[signal as usize] = end;
        }
    }

    pub fn tenants(&self) -> Vec<Tenant> {
        let mut asked = self.0.lock();
        asked.retain(|_, asker| asker.last_asked.elapsed() < LATELY);
        asked.keys().cloned().collect()
    }
}
