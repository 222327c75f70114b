//! Partial states from summaries, by the steps that `stratum_plan::summaries` sets out.
//!
//! Tiles are answered side by side, and each goes through up to three steps: its terms, its
//! services' shapes, and a scan. A step takes the services and periods that are pending,
//! reads all that it needs, and only then gives the states of those that it has settled.
//! Each of the first two is cached under the summaries that it reads, which never change. So a dashboard that
//! many have open is counted once, and its past days are not counted again.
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
mod negations;
mod patterns;
mod segments;
mod shapes;
mod sums;
mod task;
mod terms;
mod timeline_cells;
mod timelines;

use std::{
    hash::Hash,
    sync::{Arc, OnceLock},
};

use arrow::array::RecordBatch;
use futures::{TryStreamExt, stream::BoxStream};
use parking_lot::Mutex;
use stratum_model::{Digest, Entry, Kind};
use stratum_plan::{
    Counter, Predicate, RegexUse, ScanRequest, Share,
    summaries::{LeafKind, Pending, PeriodAccounts, Place, SummaryPlan, Tile},
};
use stratum_summary::TemplateRegex;
use tokio::{
    sync::{RwLock, Semaphore, mpsc},
    task::JoinSet,
};

pub use self::task::{SegmentSums, SegmentTask};
pub(super) use self::terms::time_column;
use self::{
    classes::{BucketClass, Classified},
    negations::Negations,
};
use super::{Aggregation, Cached, weighted::Weighted};
use crate::{
    Compiler, QueryError, Result, Scan, Threshold, evaluate::Formula, producer::produce,
    search::as_regex,
};

/// A month of whole days, with the finer tiles at its ends.
const TILES_AT_ONCE_MAX: usize = 40;
/// Among more services, or more bytes of segments, the counts of terms are likely to save more than their
/// round trips take.
const SHAPES_FIRST_SERVICES_MAX: Threshold = Threshold::new(8);
const SHAPES_FIRST_BYTES_MAX: Threshold = Threshold::new(64 << 20);

pub(crate) struct SummaryScan {
    scan: Scan,
    aggregation: Arc<Aggregation>,
    plan: SummaryPlan,
    /// By leaf, for those that test columns.
    formulas: Vec<Option<Formula>>,
    /// `None` for one that templates cannot judge.
    regexes: Vec<Option<TemplateRegex>>,
    /// The class of each duration's bucket, and an example of each class. Only if the request reads those.
    buckets: OnceLock<Classified<BucketClass>>,
    services: Option<Vec<String>>,
    /// The positions that a tile last asked for, and their parts of all times. Most ask for the same.
    last_parts: Mutex<(Vec<u32>, Vec<Arc<Entry>>)>,
    /// For the tasks that go ahead without memory from the pool, one for each core.
    unreserved: Arc<Semaphore>,
    /// Tiles that read the segments of many services go two at a time. So the first are soon done, and a
    /// search that is given up has opened little in vain.
    wide_tiles: Semaphore,
    /// Shared by the tiles that are being counted, unless one needs all of the query's memory.
    counting: RwLock<()>,
    /// Made once a tile has rows to scan.
    negations: OnceLock<Option<Negations>>,
}

type Results = mpsc::Sender<RecordBatch>;

/// Takes the places that summaries cannot count, for a caller that does not want them scanned.
pub(crate) type Unsettled = Arc<Mutex<Vec<Place>>>;

/// What a step could not settle.
#[derive(Clone, Default)]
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

/// The states of what a step has settled, and what it has not.
#[derive(Clone)]
struct Step {
    states: RecordBatch,
    open: Arc<Open>,
}

impl Cached for Step {
    fn memory_bytes(&self) -> usize {
        let Open { undecided, missing } = &*self.open;
        self.states.memory_bytes() + undecided.memory_bytes() + missing.memory_bytes()
    }

    fn shrunk(self) -> Result<Self> {
        let states = self.states.shrunk()?;
        Ok(Self { states, ..self })
    }
}

impl SummaryScan {
    fn new(scan: &Scan, aggregation: &Arc<Aggregation>, plan: SummaryPlan) -> Result<Self> {
        let query = &scan.query;
        let compiler = &mut Compiler::new(query.regexes.clone());
        let formulas = plan.leaves.iter().map(|leaf| match leaf.kind {
            LeafKind::Fields(_) | LeafKind::Pattern => {
                compiler.predicate(&leaf.predicate).map(Some)
            }
            _ => Ok(None),
        });
        let (formulas, services) = (formulas.collect::<Result<_>>()?, scan.filter.services());
        let regexes = plan.regexes.iter().map(|pattern| {
            let text = as_regex(pattern).expect("the plan takes no other");
            let compiled = query.regexes.compile(&text, RegexUse::Match).ok()?;
            TemplateRegex::new(&compiled.pattern)
        });
        Ok(Self {
            regexes: regexes.collect(),
            scan: scan.clone(),
            aggregation: aggregation.clone(),
            plan,
            formulas,
            buckets: OnceLock::new(),
            services,
            last_parts: Mutex::default(),
            unreserved: Semaphore::new(query.resources.cores).into(),
            wide_tiles: Semaphore::new(2),
            counting: RwLock::default(),
            negations: OnceLock::new(),
        })
    }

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
            let tiles = Vec::from_iter(days.flat_map(|day| plan.tiles(day)));
            let this = Arc::new(Self::new(&scan, &aggregation, plan)?);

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
                let (this, results, unsettled) = (this.clone(), results.clone(), unsettled.clone());
                let answer = async move { this.answer(tile, &results, unsettled).await };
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

    async fn answer(
        self: &Arc<Self>,
        tile: Tile,
        results: &Results,
        unsettled: Option<Unsettled>,
    ) -> Result<()> {
        let (settled, missing) = self.count_in_memory(tile).await?;
        for states in settled.into_iter().filter(|it| it.num_rows() > 0) {
            self.scan.counters.summary_cells_used.add(states.num_rows());
            if results.send(states).await.is_err() {
                return Ok(());
            }
        }
        match unsettled {
            Some(places) => places.lock().extend(missing.places(tile)),
            None => {
                let missing = self.subtract_negated(tile, missing, results).await?;
                self.scan_rows(tile, &missing, results).await?
            }
        }
        Ok(())
    }

    /// What `count` gives, which may depend only on the request, on what is `asked`, and on `parts`.
    async fn cached(
        &self,
        asked: impl Hash,
        parts: &[Arc<Entry>],
        count: impl Future<Output = Result<Step>>,
    ) -> Result<Step> {
        if parts.is_empty() {
            return count.await;
        }
        let names = Vec::from_iter(parts.iter().map(|it| &it.object));
        let key = Digest::of((asked, self.aggregation.fingerprint, names));
        let (step, was_cached) = self.scan.cached(key, count).await?;
        (self.scan.counters.summary_tiles_from_cache).add(was_cached.into());
        Ok(step)
    }

    fn step(&self, mut passing: Weighted, open: Open) -> Result<Step> {
        let states = match passing.weights.is_empty() {
            true => self.aggregation.concat(&[])?,
            false => (self.aggregation).states(&mut passing, &self.scan.query.interrupt)?,
        };
        let open = open.into();
        Ok(Step { states, open })
    }

    /// Whether it reads bodies, and some of the tile's were counted as another release cuts tokens.
    fn needs_newer_tokens(&self, tile: Tile) -> bool {
        if self.plan.search_count() == 0 && !self.plan.reads_patterns() {
            return false;
        }
        let (query, signal) = (&self.scan.query, self.scan.filter.signal);
        let outdated = query
            .snapshot
            .outdated(&query.tenant, signal, Kind::Summary);
        let outdated = outdated.filter(|entry| entry.times.overlaps(tile.times));
        // One that is being replaced already needs no report.
        let outdated = outdated.min_by_key(|entry| entry.rederiving);
        outdated
            .map(|it| query.resources.repairs.report_outdated(it))
            .is_some()
    }

    /// As [`Self::count`], but a tile that is too large is no failure.
    async fn count_in_memory(self: &Arc<Self>, tile: Tile) -> Result<(Vec<RecordBatch>, Pending)> {
        let shared = self.counting.read().await;
        match self.count(tile).await {
            Err(QueryError::TooLarge(_) | QueryError::NoRoomToSpill) => drop(shared),
            outcome => return outcome,
        }
        let _alone = self.counting.write().await;
        match self.count(tile).await {
            Err(QueryError::TooLarge(_) | QueryError::NoRoomToSpill) => {
                let all = Pending::everywhere(tile.periods_in(tile.times));
                Ok((Vec::new(), all))
            }
            outcome => outcome,
        }
    }

    /// The states of what summaries settle, and what is left.
    async fn count(self: &Arc<Self>, tile: Tile) -> Result<(Vec<RecordBatch>, Pending)> {
        let has_use_for_terms = self.plan.starts_with_terms(self.services.is_some());
        if !has_use_for_terms || self.tries_shapes_first(tile).await {
            let (settled, left) = self.count_in_steps(tile, false).await?;
            // Terms may still spare a scan, as of an access log, whose templates are not kept.
            if !has_use_for_terms || left.is_empty() {
                return Ok((settled, left));
            }
        }
        self.count_in_steps(tile, true).await
    }

    /// Only a request that names its services can do without terms.
    async fn count_in_steps(
        self: &Arc<Self>,
        tile: Tile,
        with_terms: bool,
    ) -> Result<(Vec<RecordBatch>, Pending)> {
        let all = tile.periods_in(tile.times);
        let (mut open, mut settled, mut accounts) =
            (Open::default(), Vec::new(), PeriodAccounts::default());
        match &self.services {
            _ if self.needs_newer_tokens(tile) => open.missing.everywhere = all,
            None if self.plan.reads_only_durations() => open.undecided.everywhere = all,
            // No other service has a row that passes.
            Some(names) if !with_terms => {
                names.iter().for_each(|name| open.undecided.add(name, all))
            }
            _ => match self.ask_terms(tile).await {
                Ok(step) => (settled, open) = (vec![step.states], Arc::unwrap_or_clone(step.open)),
                Err(error) => open.missing.everywhere = error.excuse_damage().map(|()| all)?,
            },
        }
        accounts.record(Pending::everywhere(all), open.all());
        let mut wanted = Pending::everywhere(open.undecided.everywhere);
        for (name, periods) in &open.undecided.by_service {
            wanted.add(name, periods.without(open.missing.of(name)));
        }
        let mut missing = open.missing;
        if self.plan.only_rules_out() {
            missing = missing.with(&wanted);
        } else if !wanted.is_empty() {
            let left = match self.ask_shapes(tile, &wanted).await {
                Ok(step) => {
                    settled.push(step.states);
                    step.open.all()
                }
                Err(error) => error.excuse_damage().map(|()| wanted.clone())?,
            };
            missing = missing.with(&left);
            accounts.record(wanted, left);
        }
        accounts.record(missing.clone(), Pending::default());
        (accounts.check(tile)).map_err(|error| QueryError::Internal(error.to_string()))?;
        Ok((settled, missing))
    }

    /// Whether terms could only narrow what is put to shapes, and that is little anyway.
    async fn tries_shapes_first(&self, tile: Tile) -> bool {
        match &self.services {
            Some(names) if names.len() <= SHAPES_FIRST_SERVICES_MAX.get() => {
                // The step that needs a footer will meet any error again.
                let is_little =
                    |bytes: Result<_>| bytes.unwrap_or(0) <= SHAPES_FIRST_BYTES_MAX.get();
                !self.plan.has_one_condition() && is_little(self.segment_bytes(tile, names).await)
            }
            _ => false,
        }
    }

    async fn scan_rows(&self, tile: Tile, pending: &Pending, results: &Results) -> Result<()> {
        let Some(scan) = self.scan_of(tile, pending, &self.scan.request.predicate)? else {
            return Ok(());
        };
        let periods = pending.by_service.values().chain([&pending.everywhere]);
        (scan.counters.summary_periods_scanned).add(periods.map(|it| it.count()).sum());
        let mut states = scan.read_share(scan.share);
        while let Some(states) = states.try_next().await?
            && results.send(states).await.is_ok()
        {}
        Ok(())
    }

    /// Of the summarized rows that are `pending` and pass the `predicate`. `None` if none is pending.
    fn scan_of(
        &self,
        tile: Tile,
        pending: &Pending,
        predicate: &Predicate,
    ) -> Result<Option<Scan>> {
        let Some((times, test)) = pending.rows(tile) else {
            return Ok(None);
        };
        let request = ScanRequest {
            times,
            predicate: Predicate::all([predicate.clone(), test]),
            ..ScanRequest::clone(&self.scan.request)
        };
        let mut scan = Scan::new(self.scan.query.clone(), request, self.scan.counters.clone())?;
        scan.share = Share::Instead(Counter::Summaries, times);
        Ok(Some(scan))
    }
}
