//! Has a damaged or outdated index, rollup or summary derived again, once a query has run into it.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use stratum_catalog::Catalog;
use stratum_model::{Entry, token};

/// Every query that meets an object reports it, so a report that is dropped comes again.
const REPORTS_MAX: usize = 4096;

pub struct Repairs {
    catalog: Catalog,
    /// The first is being sent to the leader, by a task that ends when there are none.
    reports: Arc<Mutex<VecDeque<Arc<Entry>>>>,
}

impl Repairs {
    pub fn new(catalog: Catalog) -> Self {
        let reports = Arc::default();
        Self { catalog, reports }
    }

    /// For one whose tokens are of another version. A newer one is left for a newer node to read.
    pub fn report_outdated(&self, object: Arc<Entry>) {
        if object.token_version < token::VERSION && object.rederiving.is_none() {
            self.report(object);
        }
    }

    pub fn report(&self, damaged: Arc<Entry>) {
        let mut waiting = self.reports.lock();
        if waiting.len() == REPORTS_MAX || waiting.iter().any(|it| it.object == damaged.object) {
            return;
        }
        waiting.push_back(damaged.clone());
        if waiting.len() > 1 {
            return;
        }
        let (catalog, reports) = (self.catalog.clone(), self.reports.clone());
        // It outlives the query, and ends by the catalog's own deadlines.
        tokio::spawn(async move {
            let mut next = Some(damaged);
            while let Some(damaged) = next {
                let outcome = catalog.rederive(&damaged).await;
                let mut waiting = reports.lock();
                waiting.pop_front();
                if let Err(error) = outcome {
                    tracing::warn!(%error, object = %damaged.object, "could not ask for a rebuild");
                    waiting.clear();
                }
                next = waiting.front().cloned();
            }
        });
    }
}
