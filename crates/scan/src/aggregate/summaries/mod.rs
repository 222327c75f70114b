//! Partial states from summaries, by the steps that `stratum_plan::summaries` sets out.
//!
//! Tiles are answered side by side, and each goes through up to three steps: its terms, its
//! services' shapes, and a scan. A step takes the services and periods that are pending,
//! reads all that it needs, and only then sends the states of those that it has settled.
//!
//! Invariant: one service's period is settled by one step, whole. So a step that meets damage has
//! sent nothing, and leaves all that it took to the scan.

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
use stratum_format::{Column, Fixed};
use stratum_model::Kind;
use stratum_plan::{
    Counter, Predicate, ScanRequest, Share,
    summaries::{LeafKind, Pending, Place, SummaryPlan, Tile},
};
use stratum_summary::DurationBucket;
use tokio::{sync::mpsc, task::JoinSet};

use super::{Aggregation, weighted::Weighted};
use crate::{Compiler, Result, Scan, evaluate::Formula, producer::produce};

/// A month of whole days, with the finer tiles at its ends.
const TILES_AT_ONCE_MAX: usize = 40;

pub(crate) struct SummaryScan {
    scan: Scan,
    aggregation: Arc<Aggregation>,
    plan: SummaryPlan,
    /// By leaf, for those that test columns.
    formulas: Vec<Option<Formula>>,
    /// The class of each duration's bucket, and an example of each class.
    buckets: OnceLock<(Vec<u32>, Arc<[DurationBucket]>)>,
    services: Option<Vec<String>>,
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
            let compiler = &mut Compiler::default();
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
                running.spawn_on(
                    async move { this.answer(tile).await },
                    &query.account.runtime(),
                );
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
        let all = tile.periods_in(tile.times);
        let mut open = Open::default();
        match &self.services {
            Some(names) if !self.plan.starts_with_terms(true) => {
                names.iter().for_each(|name| open.undecided.add(name, all))
            }
            _ => match self.ask_terms(tile).await {
                Ok(left) => open = left,
                Err(error) => open.missing.everywhere = error.excuse_damage().map(|()| all)?,
            },
        }
        // Periods that the output does not show matter only to narrow what is left to scan.
        let shows_time = self
            .aggregation
            .input
            .columns
            .contains(&Column::Fixed(Fixed::Time));
        for by_period in [false, true].into_iter().skip(shows_time.into()) {
            if !open.undecided.by_service.is_empty()
                && let Err(error) = self.ask_shapes(tile, by_period, &mut open).await
            {
                error.excuse_damage()?;
                break;
            }
        }
        let Open {
            undecided,
            mut missing,
        } = open;
        undecided
            .by_service
            .iter()
            .for_each(|(name, periods)| missing.add(name, *periods));
        match &self.unsettled {
            Some(places) => places.lock().extend(missing.places(tile)),
            None => self.scan_rows(tile, &missing).await?,
        }
        Ok(())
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

    async fn send(&self, mut rows: Weighted) -> Result<()> {
        if !rows.weights.is_empty()
            && let Ok(slot) = self.results.reserve().await
        {
            let _permit = self.scan.query.cpu_permit().await;
            self.scan
                .counters
                .summary_cells_used
                .add(rows.weights.len());
            slot.send(
                self.aggregation
                    .states(&mut rows, &self.scan.query.interrupt)?,
            );
        }
        Ok(())
    }
}
