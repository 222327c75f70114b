//! Tells the operator of objects that are lost or damaged. Otherwise only whoever asked would know,
//! until the bucket's old versions of them were gone too. A listener hears of those that are data files.

use std::{collections::HashSet, sync::OnceLock};

use parking_lot::Mutex;
use stratum_model::{Extent, Kind, ObjectName};
use stratum_wire::message;

use crate::StoreError;

/// Beyond this they are forgotten, and logged again.
const LOGGED_MAX: usize = 1024;

/// A data file that a read has found missing, cut short or damaged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Loss {
    pub object: ObjectName,
    /// Bytes of it that did not match their checksum. Otherwise a HEAD shows the loss.
    pub damage: Option<Extent>,
}
message!(Loss { 1 object, 2 damage });

#[derive(Default)]
pub(crate) struct Losses {
    logged: Mutex<HashSet<ObjectName>>,
    pub listener: OnceLock<Box<dyn Fn(Loss) + Send + Sync>>,
}

impl Losses {
    pub fn tell_listener(&self, object: &ObjectName, damage: Option<Extent>) {
        if let Some(listener) = self.listener.get().filter(|_| object.kind == Kind::Data) {
            let object = object.clone();
            listener(Loss { object, damage });
        }
    }

    /// Counts every read that met one, and logs each object once. Other errors are ignored.
    pub fn report(&self, error: &StoreError) {
        let (StoreError::Missing(object) | StoreError::Damaged(object)) = error else {
            return;
        };
        self.tell_listener(object, None);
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
