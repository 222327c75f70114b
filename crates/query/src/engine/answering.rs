//! What every query goes through: admission, its snapshot and deadline, and the marks on its answer.

use std::{panic::AssertUnwindSafe, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use stratum_model::Tenant;
use stratum_scan::{Execution, Owner, QueryError, Result};
use stratum_telemetry::span;
use tokio::time::{Instant, timeout_at};
use tracing::Instrument;

use super::{Answer, Engine, Inner, Terms};
use crate::{
    present,
    progress::{Progress, Watch},
    session::{Scans, Session},
    slow_log::Stopwatch,
};

/// Boxed, or each route would compile a query's whole future again, and prove again that it is `Send`.
pub(super) type Answering<'a, T> = BoxFuture<'a, Result<Answer<T>>>;

impl Engine {
    pub(super) fn may_miss_by_now(&self, query: &Execution) -> bool {
        let reliance = self.1.reliance_on_now.as_ref().and_then(|it| it.get());
        reliance.is_some_and(|it| it.may_miss(&self.0.catalog, &query.snapshot, &query.tenant))
    }

    pub(super) fn answer<'a, T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &'a self,
        tenant: &'a Tenant,
        terms: Terms,
        work: impl FnOnce(Arc<Session>) -> F + Send + 'a,
    ) -> Answering<'a, T> {
        Box::pin(self.admit_and_run(tenant, terms, work))
    }

    async fn admit_and_run<T, F: Future<Output = Result<T>>>(
        &self,
        tenant: &Tenant,
        terms: Terms,
        work: impl FnOnce(Arc<Session>) -> F,
    ) -> Result<Answer<T>> {
        if let Some(Watch::Preview(progress)) = &terms.options.watch {
            return preview(progress, &terms.text, work).await;
        }
        let Inner {
            catalog,
            resources,
            admitted,
            running,
            ..
        } = &*self.0;
        let started = Instant::now();
        self.0.interest.note(tenant);
        let options = &terms.options;
        // No longer, or the snapshot's files could be deleted under the query.
        let timeout = options.timeout.min(catalog.settings().query_timeout_max);
        let overloaded = || {
            QueryError::Overloaded(
                "too many queries are waiting on this node: try again".to_owned(),
            )
        };
        let cut_off = |error| {
            QueryError::Unavailable(format!(
                "this node cannot reach the catalog: try another ({error})"
            ))
        };
        let class = match terms.kind {
            "sql" | "sql_stream" => "sql",
            "trace" => "trace",
            _ => "search",
        };
        let owner = Owner {
            tenant: format!("{tenant} {class}").into(),
            person: self.1.person.clone(),
        };
        let _admitted = admitted.try_take(owner.clone(), 1).ok_or_else(overloaded)?;
        let is_sql = matches!(terms.kind, "search" | "sql" | "sql_stream");
        let sql = is_sql.then_some(terms.text.as_str());
        let stopwatch = Stopwatch::start(self.0.slow_query, tenant, terms.kind, sql);
        let run = async {
            // It waits for the bucket, and may wait out a takeover, so it must not keep a place
            // meanwhile.
            let snapshot = match options.arrived_after {
                _ if terms.never_stale => catalog.fresh_snapshot().await.map_err(cut_off)?,
                None => catalog.snapshot(options.snapshot).await?,
                Some(after) => catalog.arrivals(after, options.snapshot).await?,
            };
            let _running = running.acquire(&owner.tenant, &owner.person).await;
            metrics::histogram!("stratum_query_wait_seconds", "kind" => terms.kind)
                .record(started.elapsed());
            let partial_at = options
                .allow_partial
                .then(|| started + timeout.mul_f32(0.8));
            let mut query = Execution::new(
                resources.clone(),
                tenant.clone(),
                snapshot,
                started + timeout,
                partial_at,
            );
            if let Some(regexes) = &self.1.regexes {
                query.regexes = regexes.clone();
            }
            let query = Arc::new(query);
            stopwatch.watch(&query);
            let _interrupt = query.interrupt.on_drop();
            let scans = match &options.watch {
                Some(Watch::Record(progress)) => {
                    let recorded = progress.record(&terms.text, query.clone(), started);
                    if options.is_preliminary {
                        recorded.set_share_of_range(0.0);
                    }
                    Scans::Record(recorded)
                }
                _ => Scans::Run,
            };
            let session = Arc::new(Session {
                query: query.clone(),
                scans,
            });
            let value = AssertUnwindSafe(work(session)).catch_unwind().await;
            Ok(Answer {
                value: value.unwrap_or_else(|_| {
                    Err(QueryError::Internal("see this node's log".to_owned()))
                })?,
                snapshot: query.snapshot.number(),
                partial: query.is_partial(),
                progress: options.watch.is_some().then_some(1.0),
                stale: self.is_stale(&query)
                    || self.may_miss_by_now(&query)
                    || present::may_miss_by_expiry(catalog, &query),
                stats: query.stats(started.elapsed()),
            })
        };
        let run = self.meter().scope(Box::pin(run)).map(|outcome| outcome?);
        let span =
            span!("query", kind = terms.kind, %tenant, text = format!("{:.2000}", terms.text));
        let answer = match timeout_at(started + timeout, run)
            .instrument(span.clone())
            .await
        {
            // A node that was paused may wake to find a file rightly deleted, before it notices the
            // time.
            Ok(Err(QueryError::Damaged(_))) if started.elapsed() >= timeout => {
                Err(QueryError::Deadline)
            }
            Ok(answer) => answer,
            Err(_) => Err(QueryError::Deadline),
        };
        stopwatch.stop(answer.as_ref().map(drop));
        if let Err(error) = &answer {
            stratum_telemetry::fail(&span, error);
        }
        let outcome = if answer.is_ok() { "answered" } else { "failed" };
        metrics::histogram!("stratum_query_seconds", "kind" => terms.kind, "outcome" => outcome)
            .record(started.elapsed());
        answer
    }

    fn is_stale(&self, query: &Execution) -> bool {
        let (version, is_stale) = (query.snapshot.number(), query.snapshot.is_stale());
        let Some(earlier) = &self.1.stale_snapshot else {
            return is_stale;
        };
        if is_stale {
            earlier.get_or_init(|| version);
        }
        is_stale || earlier.get() == Some(&version)
    }
}

/// Does `work` again, over what the query that asked `text` has found so far. That query was
/// admitted and is charged for it, and its snapshot is the one.
async fn preview<T, F: Future<Output = Result<T>>>(
    progress: &Progress,
    text: &str,
    work: impl FnOnce(Arc<Session>) -> F,
) -> Result<Answer<T>> {
    let too_soon = || QueryError::Unavailable("the query has not started".to_owned());
    // First, so that it claims no more than the answer has.
    let share = progress.share();
    let (recorded, elapsed) = progress.find(text).ok_or_else(too_soon)?;
    let query = recorded.query.clone();
    query.account.note_preview();
    let session = Session {
        query: query.clone(),
        scans: Scans::Replay(recorded),
    };
    Ok(Answer {
        value: work(session.into()).await?,
        snapshot: query.snapshot.number(),
        partial: true,
        progress: Some(share),
        stale: query.snapshot.is_stale(),
        stats: query.stats(elapsed),
    })
}
