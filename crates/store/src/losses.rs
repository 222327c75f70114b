//! Tells the operator of objects that are lost or damaged. Otherwise only whoever asked would know,
//! until the bucket's old versions of them were gone too.

use std::collections::HashSet;

use parking_lot::Mutex;
use stratum_model::ObjectName;

use crate::StoreError;

/// Beyond this they are forgotten, and logged again.
const LOGGED_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Losses {
    logged: Mutex<HashSet<ObjectName>>,
}

impl Losses {
    /// Counts every read that met one, and logs each object once. Other errors are ignored.
    pub fn report(&self, error: &StoreError) {
        let (StoreError::Missing(object) | StoreError::Damaged(object)) = error else {
            return;
        };
        metrics::counter!("stratum_store_lost_reads_total").increment(1);
        let mut logged = self.logged.lock();
        if logged.len() == LOGGED_MAX {
            logged.clear();
        }
        if logged.insert(object.clone()) {
            tracing::error!(%error, "run stratum verify, which says what that object held");
        }
    }
}
