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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stratum_model::{DAY, Kind, Part, Signal, Tenant, TimeRange};
    use stratum_store::Store;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_object_that_one_query_reports_is_derived_again() {
        let (catalog, tenant) = (
            Catalog::for_tests(Store::in_memory()).await,
            Tenant::default(),
        );
        let index = |days| Entry {
            object: catalog.new_object(&tenant, Kind::Index).unwrap(),
            signal: Signal::Logs,
            bytes: 1,
            rows: 1,
            group_bytes: 0,
            nested_keys: Default::default(),
            late: None,
            oldest_input: Default::default(),
            times: TimeRange::at(catalog.clock().unwrap().now - days * DAY).into(),
            services: Default::default(),
            part: Part::WHOLE,
            merges: 0,
            covered: false,
            summarized: false,
            class: None,
            purge: None,
            rederiving: None,
            setback: None,
            token_version: 0,
            key_layout: None,
            footer: Default::default(),
        };
        catalog
            .swap(Vec::new(), (0..3).map(index).collect())
            .await
            .unwrap();
        let listed = async || {
            let snapshot = catalog.snapshot(None).await.unwrap();
            Vec::from_iter(snapshot.entries(&tenant, Signal::Logs, Kind::Index, TimeRange::ALL))
        };
        let repairs = Repairs::new(catalog.clone());
        listed()
            .await
            .into_iter()
            .for_each(|it| repairs.report_outdated(it));
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert_eq!(
            listed()
                .await
                .iter()
                .filter(|it| it.rederiving.is_some())
                .count(),
            3
        );
    }
}
