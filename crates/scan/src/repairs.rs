//! Has a damaged or outdated index, rollup or summary derived again, once a query has run into it.

use std::sync::Arc;

use stratum_catalog::Catalog;
use stratum_model::{Entry, token};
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

    /// For one whose tokens are of another version. A newer one is left for a newer node to read.
    pub fn report_outdated(&self, object: Arc<Entry>) {
        if object.token_version < token::VERSION && object.rederiving.is_none() {
            self.report(object);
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
