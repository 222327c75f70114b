//! Which tenants have lately asked something of this node, and what is kept ready for them.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use stratum_model::{Nanos, Signal, Tenant};
use tokio::time::Instant;

/// Longer than a dashboard's refresh, or a person's pause for thought.
const LATELY: Duration = Duration::from_secs(120);
/// Working it out takes up to a millisecond.
const CHEAP_END_LASTS: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Interest(Mutex<HashMap<Tenant, Asker>>);

struct Asker {
    last_asked: Instant,
    /// By signal: `newest::cheap_end`, and when it was worked out.
    cheap_ends: [Option<(Option<Nanos>, Instant)>; 2],
}

impl Interest {
    pub fn note(&self, tenant: &Tenant) {
        self.with_asker(tenant, |asker| asker.last_asked = Instant::now());
    }

    /// What `work_out` gave, if that was just now.
    pub fn cheap_end(
        &self,
        tenant: &Tenant,
        signal: Signal,
        work_out: impl FnOnce() -> Option<Nanos>,
    ) -> Option<Nanos> {
        let known = self.with_asker(tenant, |asker| asker.cheap_ends[signal as usize]);
        if let Some((end, _)) = known.filter(|(_, at)| at.elapsed() < CHEAP_END_LASTS) {
            return end;
        }
        let end = work_out();
        self.with_asker(tenant, |it| {
            it.cheap_ends[signal as usize] = Some((end, Instant::now()))
        });
        end
    }

    fn with_asker<T>(&self, tenant: &Tenant, visit: impl FnOnce(&mut Asker) -> T) -> T {
        let new = Asker {
            last_asked: Instant::now(),
            cheap_ends: [None; 2],
        };
        visit(self.0.lock().entry(tenant.clone()).or_insert(new))
    }

    pub fn tenants(&self) -> Vec<Tenant> {
        let mut asked = self.0.lock();
        asked.retain(|_, asker| asker.last_asked.elapsed() < LATELY);
        asked.keys().cloned().collect()
    }
}
