//! This node, as `stratum_alerts` sees it.

use std::{collections::HashMap, path::PathBuf};

use async_trait::async_trait;
use http::StatusCode;
use itertools::Itertools;
use serde_json::json;
use stratum_alerts::{
    Arrivals, Deposit, Node, Purged, Question, SearchError, SharedAnswer, Stamps, StateCopy, Table,
};
use stratum_catalog::{Now, Snapshot};
use stratum_http::access::Principal;
use stratum_model::{
    Expiry, Kind, Nanos, SECOND, Selector, ServiceRange, Signal, SnapshotNumber, Tenant, TimeRange,
};
use stratum_query_api::search::{self, TableRequest};
use stratum_search::format_time;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use super::{disk, peers};
use crate::AppState;

pub struct Evaluator {
    node: AppState,
    /// For whom it searches, in the tenant of each question.
    principal: Principal,
    pub address: String,
    pub has_receivers: bool,
    /// For the states that the bucket does not take.
    pub folder: Option<PathBuf>,
}

impl Evaluator {
    /// One that only answers a request, and owns no rule.
    pub fn new(node: AppState, principal: Principal) -> Self {
        Self {
            node,
            principal,
            address: String::new(),
            has_receivers: false,
            folder: None,
        }
    }

    /// As in a query. By the bucket's clock alone, one that is ahead would have windows judged before
    /// their records came.
    fn present(&self) -> Option<Now> {
        let catalog = self.node.catalog().ok()?;
        Some(catalog.now_by(catalog.clock().ok()?))
    }
}

#[async_trait]
impl Node for Evaluator {
    fn now(&self) -> Option<Nanos> {
        Some(self.present()?.time)
    }

    fn address(&self) -> &str {
        &self.address
    }

    /// Only those that can notify, if any can.
    async fn evaluators(&self) -> Vec<String> {
        let mut all = peers::evaluators(&self.node).await;
        all.push((self.address.clone(), self.has_receivers));
        let any_notifies = all.iter().any(|it| it.1);
        all.into_iter()
            .filter(|it| it.1 == any_notifies)
            .map(|it| it.0)
            .collect()
    }

    async fn search(&self, question: Question) -> Result<Table, SearchError> {
        if self.present().is_some_and(|now| !now.is_known) {
            return Err(SearchError::Unavailable(
                "the clocks of the bucket and the nodes disagree".into(),
            ));
        }
        let Question {
            tenant,
            signal,
            query,
            filters,
            services,
            limit,
            minds_silence,
            from,
            to,
        } = question;
        let request = json!({ "query": query, "filters": filters, "signal": signal.name(), "from": format_time(from), "to": format_time(to) });
        let mut request: search::Request<TableRequest> =
            serde_json::from_value(request).expect("these are a search's fields");
        request.services = services;
        let principal = Principal {
            tenant,
            // A preview sees no more than whoever asks for it.
            services: Some(limit.into())
                .filter(|it| self.principal.services.covers(it))
                .unwrap_or_else(|| self.principal.services.clone()),
            ..self.principal.clone()
        };
        let answer = move |_, context| search::table_for_rules(context, minds_silence);
        // In a task of its own it gets a meter of its own. It would otherwise stop a preview's as it ends.
        let node = self.node.clone();
        let search = async move { search::run_with(&node, &principal, request, answer).await };
        let table = AbortOnDropHandle::new(tokio::spawn(search)).await;
        let table = table.map_err(|error| SearchError::Unavailable(error.to_string()))?;
        table.map_err(|failure| match failure.status {
            StatusCode::GATEWAY_TIMEOUT => SearchError::TimedOut(failure.message),
            _ if failure.retryable => SearchError::Unavailable(failure.message),
            _ => SearchError::Refused(failure.message),
        })
    }

    async fn ask_peer(&self, address: &str, question: &Question) -> Option<SharedAnswer> {
        peers::share(&self.node, address, question).await
    }

    fn arrivals(&self, after: Option<u64>) -> Option<Arrivals> {
        let catalog = self.node.catalog().ok()?;
        let newest = catalog.local_snapshot()?.number();
        let after = Some(after.map_or(newest, SnapshotNumber)).filter(|it| *it <= newest)?;
        let arrivals = catalog.local_arrivals(after);
        Some(Arrivals {
            snapshot: arrivals.as_ref().map_or(newest, Snapshot::number).0,
            times: arrivals.as_ref().map(times_of),
        })
    }

    fn expired(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry> {
        let snapshot = self.node.catalog().ok().and_then(|it| it.local_snapshot());
        let by_rules = snapshot
            .iter()
            .flat_map(|it| it.hidden_by_rules(tenant, signal));
        let by_default = snapshot.iter().map(|it| Expiry {
            selector: Selector::ALL,
            before: it.expired_before(),
        });
        by_rules.chain(by_default).collect()
    }

    fn purged(&self, tenant: &Tenant, signal: Signal) -> Vec<Purged> {
        let snapshot = self.node.catalog().ok().and_then(|it| it.local_snapshot());
        let purges = snapshot.iter().flat_map(|it| it.purges(tenant));
        let ranges = purges.filter(|it| it.signal == signal).flat_map(|purge| {
            // Its times include the moment at which it was asked for.
            let asked_at = purge.purge_time();
            (purge.times.ranges().iter())
                .filter(move |it| (it.min, it.max) != (asked_at, asked_at))
                .map(move |&times| Purged {
                    asked_at,
                    times,
                    services: Some(purge.services.clone())
                        .filter(|it| *it != ServiceRange::default()),
                })
        });
        ranges.collect()
    }

    async fn copies(&self, wanted: &Stamps) -> Vec<StateCopy> {
        peers::copies(&self.node, &self.address, wanted).await
    }

    async fn keep_on_disk(&self, path: &str, copy: Option<StateCopy>) {
        let path = path.to_owned();
        if let Some(folder) = self.folder.clone()
            && let Ok(Err(error)) = spawn_blocking(move || disk::keep(&folder, &path, copy)).await
        {
            tracing::warn!(%error, "neither the bucket nor --cache-dir takes the state of alerts");
        }
    }

    async fn deposit_at(&self, address: &str, deposit: &Deposit) {
        peers::deposit(&self.node, address, deposit).await;
    }

    async fn kept_on_disk(&self) -> Vec<StateCopy> {
        let folder = self.folder.clone();
        let read = spawn_blocking(move || folder.map(|it| disk::read_all(&it)));
        read.await.ok().flatten().unwrap_or_default()
    }
}

/// Ranges that cover the times of a snapshot's rows.
fn times_of(snapshot: &Snapshot) -> HashMap<(Tenant, Signal), Vec<TimeRange>> {
    let all = snapshot.tenants().cartesian_product(Signal::ALL);
    let times = all.map(|(tenant, signal)| {
        let files = snapshot.entries(tenant, signal, Kind::Data, TimeRange::ALL);
        let ranges = files.flat_map(|it| it.times.ranges().to_vec()).sorted();
        // No window is shorter than a second.
        let joined = ranges.coalesce(|a, b| {
            (b.min.saturating_sub(a.max) < SECOND)
                .then(|| a.hull(b))
                .ok_or((a, b))
        });
        ((tenant.clone(), signal), joined.collect())
    });
    times.collect()
}
