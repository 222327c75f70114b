//! Partial states from summaries, by the steps that `stratum_plan::summaries` sets out.
//!
//! Tiles are answered side by side, and each goes through up to three steps: its terms, its
//! services' shapes, and a scan. A step takes the services and periods that are pending,
//! reads all that it needs, and only then gives the states of those that it has settled. A tile that needs no
//! scan is cached under its summaries, so a dashboard that many have open is counted once.
//!
//! The first two steps cannot spill. So a tile that outgrows the memory pool is counted again with no
//! other beside it, and if it is still too large, all of it is left to the scan.
//!
//! Invariant: one service's period is settled by one step, whole. So a step that meets damage has
//! given nothing, and leaves all that it took to the scan. The parts of a summary merge at different
//! times, so they need not have the same gaps, and a step applies those that it meets only to what it
//! took. [`PeriodAccounts`] check this for every tile.

mod blocks;
mod classes;
mod patterns;
mod segments;
mod shapes;
mod terms;

use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use futures::{TryStreamExt, stream::BoxStream};
use parking_lot::Mutex;
use stratum_model::{Digest, Kind, ObjectName};
use stratum_plan::{
    Counter, Predicate, ScanRequest, Share,
    summaries::{LeafKind, Pending, PeriodAccounts, Place, SummaryPlan, Tile},
};
use tokio::{
    sync::{RwLock, Semaphore, mpsc},
    task::JoinSet,
};

use self::classes::BucketClass;
use super::Aggregation;
use crate::{Compiler, QueryError, Result, Scan, evaluate::Formula, producer::produce};

/// A month of whole days, with the finer tiles at its ends.
const TILES_AT_ONCE_MAX: usize = 40;
/// Listing more would cost as much as a look-up in them.
const OBJECTS_IN_KEY_MAX: usize = 4_096;

pub(crate) struct SummaryScan {
    scan: Scan,
    aggregation: Arc<Aggregation>,
    plan: SummaryPlan,
    /// By leaf, for those that test columns.
    formulas: Vec<Option<Formula>>,
    /// The class of each duration's bucket, and an example of each class.
    buckets: OnceLock<(Vec<u32>, Arc<[BucketClass]>)>,
    services: Option<Vec<String>>,
    /// For the tasks that go ahead without memory from the pool, one for each core.
    unreserved: Arc<Semaphore>,
    /// Shared by the tiles that are being counted, unless one needs all of the query's memory.
    counting: RwLock<()>,
    results: mpsc::Sender<RecordBatch>,
    unsettled: Option<Unsettled>,
}

/// Takes the places that summaries cannot count, for a caller that does not want them scanned.
pub(crate) type Unsettled = Arc<Mutex<Vec<Place>>>;

/// What a step could not settle.
#[derive(Default)]
struct Open {
    /// A later step may.
    undecided: Pending,
    /// Summaries do not have it.
    missing: Pending,
}

impl Open {
    fn all(&self) -> Pending {
        self.undecided.clone().with(&self.missing)
    }
}

impl SummaryScan {
    pub fn run(
        scan: &Scan,
        aggregation: &Arc<Aggregation>,
        plan: SummaryPlan,
        unsettled: Option<Unsettled>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let (query, scan, aggregation) = (scan.query.clone(), scan.clone(), aggregation.clone());
        produce(&query.clone(), |results| async move {
            let days = query
                .snapshot
                .days(&query.tenant, scan.filter.signal)
                .into_keys()
                .rev();
            let has_summaries = |tile: &Tile| {
                let mut found = query.snapshot.entries(
                    &query.tenant,
                    scan.filter.signal,
                    Kind::Summary,
                    tile.times,
                );
                found.next().is_some()
            };
            let tiles: Vec<_> = days
                .flat_map(|day| plan.tiles(day))
                .filter(has_summaries)
                .collect();
            let compiler = &mut Compiler::new(query.regexes.clone());
            let formulas = plan.leaves.iter().map(|leaf| match leaf.kind {
                LeafKind::Fields(_) | LeafKind::Pattern => {
                    compiler.predicate(&leaf.predicate).map(Some)
                }
                _ => Ok(None),
            });
            let (formulas, services) = (formulas.collect::<Result<_>>()?, scan.filter.services());
            let this = Arc::new(Self {
                scan,
                aggregation,
                plan,
                formulas,
                buckets: OnceLock::new(),
                services,
                unreserved: Semaphore::new(query.resources.cores).into(),
                counting: RwLock::default(),
                results,
                unsettled,
            });

            // Only a partial answer tells what it left out.
            let rows = query.partial_at.map_or(0, |_| this.summarized_rows());
            query.count_as_left(rows);
            let mut is_whole = true;
            let mut end = |outcome: Result<()>| {
                is_whole &= outcome.is_ok();
                outcome.or_else(|error| query.tolerate(error))
            };
            let mut running = JoinSet::new();
            for tile in tiles {
                if running.len() == TILES_AT_ONCE_MAX {
                    end(running.join_next().await.expect("some are running")?)?;
                }
                let this = this.clone();
                let answer = async move { this.answer(tile).await };
                query.account.spawn(&mut running, answer);
            }
            while let Some(ended) = running.join_next().await {
                end(ended?)?;
            }
            if is_whole {
                query.count_as_ruled_out(rows);
            }
            Ok(())
        })
    }

    fn summarized_rows(&self) -> u64 {
        self.scan
            .entries(Kind::Data)
            .filter(|file| file.summarized)
            .map(|file| file.rows)
            .sum()
    }

    async fn answer(self: &Arc<Self>, tile: Tile) -> Result<()> {
        let mut missing = Pending::default();
        let count = async {
            let states;
            (states, missing) = self.count_in_memory(tile).await?;
            Ok((states, missing.is_empty()))
        };
        let states = match self
            .scan
            .query
            .resources
            .aggregate_cache
            .as_ref()
            .zip(self.objects_in(tile))
        {
            None => count.await?.0,
            Some((cache, objects)) => {
                let rows = (tile.resolution, tile.times, objects);
                let key = Digest::of(("tile", self.aggregation.fingerprint, rows));
                let (states, was_cached) = cache
                    .get_or_compute_if(key, self.scan.query.account.is_large(), count)
                    .await?;
                self.scan
                    .counters
                    .summary_tiles_from_cache
                    .add(was_cached.into());
                states
            }
        };
        self.scan.counters.summary_cells_used.add(states.num_rows());
        if states.num_rows() > 0 && self.results.send(states).await.is_err() {
            return Ok(());
        }
        match &self.unsettled {
            Some(places) => places.lock().extend(missing.places(tile)),
            None => self.scan_rows(tile, &missing).await?,
        }
        Ok(())
    }

    /// All the summaries that have rows of a tile, unless they are very many.
    fn objects_in(&self, tile: Tile) -> Option<Vec<ObjectName>> {
        let (query, signal) = (&self.scan.query, self.scan.filter.signal);
        let entries = query
            .snapshot
            .entries(&query.tenant, signal, Kind::Summary, tile.times);
        let objects = Vec::from_iter(entries.take(OBJECTS_IN_KEY_MAX).map(|it| it.object.clone()));
        (objects.len() < OBJECTS_IN_KEY_MAX).then_some(objects)
    }

    /// Whether it reads bodies, and some of the tile's were counted as another release cuts tokens.
    fn needs_newer_tokens(&self, tile: Tile) -> bool {
        if self.plan.phrases.is_empty() && !self.plan.reads_patterns() {
            return false;
        }
        let (query, signal) = (&self.scan.query, self.scan.filter.signal);
        let entries = query
            .snapshot
            .entries(&query.tenant, signal, Kind::Summary, tile.times);
        let outdated = entries.filter(|entry| !entry.has_current_tokens());
        // One that is being replaced already needs no report.
        let outdated = outdated.min_by_key(|entry| entry.rederiving);
        outdated
            .map(|it| query.resources.repairs.report_outdated(it))
            .is_some()
    }

    /// As [`Self::count`], but a tile that is too large is no failure.
    async fn count_in_memory(self: &Arc<Self>, tile: Tile) -> Result<(RecordBatch, Pending)> {
        let shared = self.counting.read().await;
        match self.count(tile).await {
            Err(QueryError::TooLarge(_) | QueryError::NoRoomToSpill) => drop(shared),
            outcome => return outcome,
        }
        let _alone = self.counting.write().await;
        match self.count(tile).await {
            Err(QueryError::TooLarge(_) | QueryError::NoRoomToSpill) => {
                let all = Pending::everywhere(tile.periods_in(tile.times));
                Ok((self.aggregation.concat(&[])?, all))
            }
            outcome => outcome,
        }
    }

    /// The states of what summaries settle, and what is left.
    async fn count(self: &Arc<Self>, tile: Tile) -> Result<(RecordBatch, Pending)> {
        let all = tile.periods_in(tile.times);
        let (mut open, mut settled, mut accounts) =
            (Open::default(), Vec::new(), PeriodAccounts::default());
        match &self.services {
            _ if self.needs_newer_tokens(tile) => open.missing.everywhere = all,
            None if self.plan.reads_only_durations() => open.undecided.everywhere = all,
            // No other service has a row that passes.
            Some(names) if !self.plan.starts_with_terms(true) => {
                names.iter().for_each(|name| open.undecided.add(name, all))
            }
            _ => match self.ask_terms(tile).await {
                Ok((rows, left)) => (settled, open) = (vec![rows], left),
                Err(error) => open.missing.everywhere = error.excuse_damage().map(|()| all)?,
            },
        }
        accounts.record(Pending::everywhere(all), open.all());
        let missing = match self.ask_shapes(tile, &open, &mut accounts).await {
            Ok((rows, left)) => {
                settled.extend(rows);
                open.missing.with(&left)
            }
            Err(error) => error.excuse_damage().map(|()| open.all())?,
        };
        accounts.record(missing.clone(), Pending::default());
        (accounts.check(tile)).map_err(|error| QueryError::Internal(error.to_string()))?;

        let _permit = self.scan.query.cpu_permit().await;
        settled.retain(|rows| !rows.weights.is_empty());
        let states = settled
            .iter_mut()
            .map(|it| self.aggregation.states(it, &self.scan.query.interrupt));
        Ok((
            self.aggregation
                .concat(&states.collect::<Result<Vec<_>>>()?)?,
            missing,
        ))
    }

    async fn scan_rows(&self, tile: Tile, pending: &Pending) -> Result<()> {
        let Some((times, test)) = pending.rows(tile) else {
            return Ok(());
        };
        let Scan {
            query,
            request,
            counters,
            ..
        } = &self.scan;
        let periods = pending.by_service.values().chain([&pending.everywhere]);
        counters
            .summary_periods_scanned
            .add(periods.map(|it| it.count()).sum());
        let predicate = Predicate::all([request.predicate.clone(), test]);
        let request = ScanRequest {
            times,
            predicate,
            ..ScanRequest::clone(request)
        };
        let scan = Scan::new(query.clone(), request, counters.clone())?;
        let mut states = scan.read_share(Share::Instead(Counter::Summaries, times));
        while let Some(states) = states.try_next().await?
            && self.results.send(states).await.is_ok()
        {}
        Ok(())
    }
}
