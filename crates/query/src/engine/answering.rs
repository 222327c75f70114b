//! What every query goes through: admission, its snapshot and deadline, and the marks on its answer.
//!
//! A fresh snapshot takes a read of the lease. So a query begins on a tentative snapshot, and its
//! answer, its error and its previews are held back until that is confirmed. If it is not, as at a
//! change of leader, the work is thrown away and done again.

use std::{panic::AssertUnwindSafe, pin::pin, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Either, select},
};
use stratum_catalog::Snapshot;
use stratum_model::Tenant;
use stratum_scan::{Class, Execution, Owner, QueryError, Result, Stats};
use stratum_store::Wait;
use stratum_telemetry::span;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout_at},
};
use tracing::Instrument;

use super::{Answer, Asker, Engine, Inner, Terms};
use crate::{
    admission::{Lane, Ticket},
    present,
    progress::{Progress, RecordedQuery, Watch},
    session::{Scans, Session},
    slow_log::{RequestLog, Stopwatch, without_literals, without_values},
};

/// Boxed, or each route would compile a query's whole future again, and prove again that it is `Send`.
pub(super) type Answering<'a, T> = BoxFuture<'a, Result<Answer<T>>>;

/// The newest files of a snapshot soon leave the window and the caches, which makes a late query dearer.
const SNAPSHOT_WAIT_MAX: Duration = Duration::from_secs(1);

/// A query that has been admitted.
struct Admitted<'a> {
    engine: &'a Engine,
    tenant: &'a Tenant,
    terms: &'a Terms,
    ticket: Ticket<'a>,
    started: Instant,
    timeout: Duration,
    stopwatch: &'a Stopwatch<'a>,
}

impl Engine {
    pub(super) fn may_miss_by_now(&self, query: &Execution) -> bool {
        let reliance = self.1.reliance_on_now.as_ref().and_then(|it| it.get());
        reliance.is_some_and(|it| it.may_miss(&self.0.catalog, &query.snapshot, &query.tenant))
    }

    /// The `work` must show nobody anything, and may be done twice.
    pub(super) fn answer<'a, T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &'a self,
        tenant: &'a Tenant,
        terms: Terms,
        work: impl FnOnce(Arc<Session>) -> F + Clone + Send + 'a,
    ) -> Answering<'a, T> {
        Box::pin(self.admit_and_run(tenant, terms, Some(work.clone()), work))
    }

    /// As [`Self::answer`], for readers who take an empty answer to mean that there is no such thing. That
    /// cannot be said from a stale snapshot, so it waits for the leader, until that is an outage.
    pub(super) fn find<'a, T: Send + 'a, F: Future<Output = Result<Vec<T>>> + Send + 'a>(
        &'a self,
        tenant: &'a Tenant,
        kind: &'static str,
        text: String,
        work: impl FnOnce(Arc<Session>) -> F + Clone + Send + 'a,
    ) -> Answering<'a, Vec<T>> {
        Box::pin(async move {
            let (started, mut terms) = (Instant::now(), Terms::of(kind, text.clone()));
            let first = self
                .answer(tenant, Terms::of(kind, text), work.clone())
                .await?;
            if !first.stale || !first.value.is_empty() {
                return Ok(first);
            }
            let timeout = terms
                .options
                .timeout
                .min(self.0.catalog.settings().query_timeout_max);
            terms.options.timeout = timeout.saturating_sub(started.elapsed());
            terms.never_stale = true;
            match self.answer_once(tenant, terms, work).await {
                Err(QueryError::Unavailable(_)) => Ok(first),
                answer => answer,
            }
        })
    }

    /// The `work` begins only once its snapshot is confirmed.
    pub(super) fn answer_once<'a, T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &'a self,
        tenant: &'a Tenant,
        terms: Terms,
        work: impl FnOnce(Arc<Session>) -> F + Send + 'a,
    ) -> Answering<'a, T> {
        Box::pin(self.admit_and_run(tenant, terms, None, work))
    }

    async fn admit_and_run<T, F: Future<Output = Result<T>>, W: FnOnce(Arc<Session>) -> F>(
        &self,
        tenant: &Tenant,
        terms: Terms,
        tentative_work: Option<W>,
        work: W,
    ) -> Result<Answer<T>> {
        if let Some(Watch::Preview(progress)) = &terms.options.watch {
            if let Some((recorded, _)) = progress.find(&terms.text) {
                (self.1.mutes).begin(&self.0.catalog, &recorded.query.snapshot, tenant);
            }
            return preview(progress, &terms.text, &self.1, work).await;
        }
        let Inner {
            catalog, admission, ..
        } = &*self.0;
        let started = Instant::now();
        self.0.interest.note(tenant);
        let options = &terms.options;
        // No longer, or the snapshot's files could be deleted under the query.
        let timeout = options.timeout.min(catalog.settings().query_timeout_max);
        let lane = match terms.kind {
            _ if self.1.class == Class::Background => Lane::Background,
            "sql" | "sql_stream" => Lane::Sql,
            "trace" => Lane::Trace,
            _ => Lane::Search,
        };
        let owner = Owner {
            tenant: tenant.to_string().into(),
            person: self.1.person.clone(),
        };
        let ticket = admission.enter(owner, lane, timeout)?;
        let is_sql = matches!(terms.kind, "search" | "sql" | "sql_stream");
        let sql = is_sql.then_some(terms.text.as_str());
        let log = self.1.log.clone().unwrap_or_else(RequestLog::begin);
        let stopwatch = Stopwatch::start(
            log,
            self.0.slow_query,
            tenant,
            (terms.kind, self.1.class),
            sql,
        );
        let query = Admitted {
            engine: self,
            tenant,
            terms: &terms,
            ticket,
            started,
            timeout,
            stopwatch: &stopwatch,
        };
        let run = async {
            if let Some(work) = tentative_work
                && let Some(answer) = query.run_tentatively(work).await
            {
                return answer;
            }
            // It waits for the bucket, and may wait out a takeover, so it must not keep a place
            // meanwhile.
            let snapshot = stopwatch
                .waits
                .time(Wait::Snapshot, query.snapshot())
                .await?;
            query.answer(query.run(snapshot, async {}, work).await?)
        };
        let run = self.meter().scope(Box::pin(run)).map(|outcome| outcome?);
        let span = span!("query", kind = terms.kind, %tenant, text = sql.map(without_literals));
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
        drop(query);
        stopwatch.stop(answer.as_ref().map(drop));
        if let Err(error) = &answer {
            stratum_telemetry::fail(&span, without_values(error));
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

impl Asker {
    /// Under a row filter it has no sizes, which would tell of the rows that may not be seen.
    fn stats(&self, query: &Execution, elapsed: Duration) -> Stats {
        match self.row_filter {
            Some(_) => Stats {
                elapsed,
                ..Stats::default()
            },
            None => query.stats(elapsed),
        }
    }
}

impl Admitted<'_> {
    async fn snapshot(&self) -> Result<Snapshot> {
        let (catalog, options) = (&self.engine.0.catalog, &self.terms.options);
        let cut_off = |error| {
            QueryError::Unavailable(format!(
                "this node cannot reach the catalog: try another ({error})"
            ))
        };
        Ok(match options.arrived_after {
            _ if self.terms.sees_hidden_rows => {
                let snapshot = match options.snapshot {
                    None => catalog.fresh_snapshot().await.map_err(cut_off)?,
                    named => catalog.snapshot(named).await?,
                };
                snapshot.with_hidden_rows()
            }
            _ if self.terms.never_stale => catalog.fresh_snapshot().await.map_err(cut_off)?,
            None => catalog.snapshot(options.snapshot).await?,
            Some(after) => catalog.arrivals(after, options.snapshot).await?,
        })
    }

    /// Does `work` while the lease is read. `None` if it has yet to be done on a confirmed snapshot.
    async fn run_tentatively<T, F: Future<Output = Result<T>>>(
        &self,
        work: impl FnOnce(Arc<Session>) -> F,
    ) -> Option<Result<Answer<T>>> {
        let (options, waits) = (&self.terms.options, &self.stopwatch.waits);
        if options.snapshot.or(options.arrived_after).is_some() {
            return None;
        }
        let tentative = waits
            .time(Wait::Snapshot, self.engine.0.catalog.tentative_snapshot())
            .await?;
        let (confirm, confirmed) = oneshot::channel();
        let run = pin!(self.run(tentative.snapshot.clone(), confirmed.map(drop), work));
        let done = match select(pin!(tentative.is_confirmed()), run).await {
            Either::Left((false, _)) => return None,
            Either::Left((true, run)) => {
                confirm.send(()).ok();
                run.await
            }
            Either::Right((done, is_confirmed)) => waits
                .time(Wait::Lease, is_confirmed)
                .await
                .then_some(done)?,
        };
        Some(done.and_then(|it| self.answer(it)))
    }

    /// It has previews only once its snapshot is `confirmed`.
    async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        snapshot: Snapshot,
        confirmed: impl Future<Output = ()>,
        work: impl FnOnce(Arc<Session>) -> F,
    ) -> Result<(Arc<Execution>, Result<T>)> {
        let Self {
            engine: Engine(inner, asker),
            started,
            timeout,
            ..
        } = *self;
        let (options, taken) = (&self.terms.options, Instant::now());
        let (_place, account) = self.ticket.start(&self.stopwatch.waits).await?;
        // Background queries are meant to wait, and should page nobody for it.
        if asker.class != Class::Background {
            metrics::histogram!("stratum_query_wait_seconds", "kind" => self.terms.kind)
                .record(started.elapsed());
        }
        let is_free = options.snapshot.is_none() && !self.terms.sees_hidden_rows;
        let snapshot = match is_free && taken.elapsed() >= SNAPSHOT_WAIT_MAX {
            true => inner.catalog.renewed(snapshot),
            false => snapshot,
        };
        let partial_at = options
            .allow_partial
            .then(|| started + timeout.mul_f32(0.8));
        let mut query = Execution::new(
            inner.resources.clone(),
            self.tenant.clone(),
            snapshot,
            started + timeout,
            partial_at,
        );
        query.charge_to(account);
        let is_on_backup = inner.catalog.is_on_backup();
        if is_on_backup {
            query.account.unpin_reads();
        }
        if let Some(regexes) = &asker.regexes {
            query.regexes = regexes.clone();
        }
        asker
            .mutes
            .begin(&inner.catalog, &query.snapshot, self.tenant);
        let query = Arc::new(query);
        self.stopwatch.watch(&query);
        let _interrupt = query.interrupt.on_drop();
        let scans = match &options.watch {
            Some(Watch::Record(_)) => {
                let recorded = RecordedQuery::new(&self.terms.text, query.clone(), started);
                if options.is_preliminary {
                    recorded.set_share_of_range(0.0);
                }
                Scans::Record(recorded)
            }
            _ => inner.standing.clone().map_or(Scans::Run, Scans::Standing),
        };
        let session = Arc::new(Session {
            query: query.clone(),
            scans,
            row_filter: asker.row_filter.clone(),
            mutes: asker.mutes.clone(),
        });
        let show = async {
            confirmed.await;
            if let (Some(Watch::Record(progress)), Scans::Record(recorded)) =
                (&options.watch, &session.scans)
            {
                progress.show(recorded.clone());
            }
            std::future::pending().await
        };
        let value = tokio::select! {
            biased;
            never = show => never,
            value = AssertUnwindSafe(work(session.clone())).catch_unwind() => value,
        };
        let bug = |_| Err(QueryError::Internal("see this node's log".to_owned()));
        let mut value = value.unwrap_or_else(bug);
        if is_on_backup
            && matches!(value, Err(QueryError::Damaged(_)))
            && (inner.catalog.fresh_snapshot().await)
                .ok()
                .map(|it| it.number())
                != Some(query.snapshot.number())
        {
            value = Err(QueryError::Unavailable(
                "a later run of the backup has replaced its snapshot: try again".to_owned(),
            ));
        }
        Ok((query, value))
    }

    /// Only once the snapshot is confirmed, which may show that a clock was wrong.
    fn answer<T>(&self, (query, value): (Arc<Execution>, Result<T>)) -> Result<Answer<T>> {
        let engine = self.engine;
        Ok(Answer {
            value: value?,
            snapshot: query.snapshot.number(),
            partial: query.is_partial(),
            progress: self.terms.options.watch.is_some().then_some(1.0),
            stale: !self.terms.never_stale && engine.is_stale(&query)
                || engine.may_miss_by_now(&query)
                || present::may_miss_by_expiry(&engine.0.catalog, &query),
            stats: engine.1.stats(&query, self.started.elapsed()),
        })
    }
}

/// Does `work` again, over what the query that asked `text` has found so far. That query was
/// admitted and is charged for it, and its snapshot is the one.
async fn preview<T, F: Future<Output = Result<T>>>(
    progress: &Progress,
    text: &str,
    asker: &Asker,
    work: impl FnOnce(Arc<Session>) -> F,
) -> Result<Answer<T>> {
    let too_soon = || QueryError::Unavailable("the query has not started".to_owned());
    // First, so that it claims no more than the answer has.
    let share = progress.share();
    let (recorded, elapsed) = progress.find(text).ok_or_else(too_soon)?;
    let query = recorded.query.clone();
    let session = Session {
        query: query.clone(),
        scans: Scans::Replay(recorded),
        row_filter: asker.row_filter.clone(),
        mutes: asker.mutes.clone(),
    };
    Ok(Answer {
        value: work(session.into()).await?,
        snapshot: query.snapshot.number(),
        partial: true,
        progress: Some(share),
        stale: query.snapshot.is_stale(),
        stats: asker.stats(&query, elapsed),
    })
}
