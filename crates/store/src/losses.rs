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
    pub fn has(&self, object: &ObjectName) -> bool {
        self.logged.lock().contains(object)
    }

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

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use stratum_model::Extent;

    use super::*;
    use crate::{
        Reads, Store,
        faulty::{Fault, FaultyStore},
        tests::name,
    };

    #[tokio::test(start_paused = true)]
    async fn a_read_that_was_paused_reports_no_missing_object() {
        let bucket = Arc::new(FaultyStore::default());
        let store = Store::from_object_store(bucket.clone());
        let (file, extents, reads) = (name(1), [Extent::of(0, b"rows")], Reads::default());
        let read = || store.read(&file, &extents, &reads);
        let missing = Err(StoreError::Missing(file.clone()));
        bucket.inject([Fault::Delay(Duration::from_millis(20))]);
        let pause = async {
            tokio::time::sleep(Duration::from_millis(10)).await;
            tokio::time::advance(Duration::from_mins(20)).await;
        };
        assert_eq!(tokio::join!(read(), pause).0, missing);
        assert!(store.bucket.losses.logged.lock().is_empty());
        assert_eq!(read().await, missing);
        assert_eq!(store.bucket.losses.logged.lock().len(), 1);
    }
}
