//! Which tenants have lately asked something of this node.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use stratum_model::Tenant;
use tokio::time::Instant;

/// Longer than a dashboard's refresh, or a person's pause for thought.
const LATELY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Interest(Mutex<HashMap<Tenant, Instant>>);

impl Interest {
    pub fn note(&self, tenant: &Tenant) {
        self.0.lock().insert(tenant.clone(), Instant::now());
    }

    pub fn tenants(&self) -> Vec<Tenant> {
        let mut asked = self.0.lock();
        asked.retain(|_, at| at.elapsed() < LATELY);
        asked.keys().cloned().collect()
    }
}
