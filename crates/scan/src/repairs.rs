//! Has a damaged index, rollup or summary derived again, once a query has run into it.

use std::sync::Arc;

use stratum_catalog::Catalog;
use stratum_model::Entry;
use tokio::sync::Semaphore;

pub struct Repairs {
    catalog: Catalog,
    /// One at a time. Every query that meets the damage reports it, so a report that is dropped
    /// comes again.
    idle: Arc<Semaphore>,
}

impl Repairs {
    pub fn new(catalog: Catalog) -> Self {
        Self {
            catalog,
            idle: Arc::new(Semaphore::new(1)),
        }
    }

    pub fn report(&self, damaged: Arc<Entry>) {
        let Ok(busy) = self.idle.clone().try_acquire_owned() else {
            return;
        };
        let catalog = self.catalog.clone();
        // It outlives the query, and ends by the catalog's own deadlines.
        tokio::spawn(async move {
            if let Err(error) = catalog.rederive(&damaged).await {
                tracing::warn!(%error, object = %damaged.object, "could not ask for a rebuild");
            }
            drop(busy);
        });
    }
}
