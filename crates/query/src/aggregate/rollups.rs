//! Partial states from rollups: each cell is a row that stands for many.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_format::{Column, Counts, Fixed, Grain, Outcomes, RollupDirectory};
use stratum_model::{Entry, Kind, TimeRange};
use tokio::sync::mpsc;

use super::{Partial, weighted::Weighted};
use crate::{
    error::{QueryError, Result},
    producer::produce,
    scan::{Columns, Scan, Share},
};

const OBJECTS_AT_ONCE_MAX: usize = 256;
/// This many cells are less to read than one more request. Errors are seldom a twentieth of all cells.
const THIN_CELLS_MAX: f64 = 50_000.0;

pub(super) struct Plan {
    scan: Scan,
    partial: Arc<Partial>,
    /// The times that rollups answer for, in covered files.
    pub counted: TimeRange,
    tiles: Vec<(Grain, TimeRange)>,
    services: Option<Vec<String>>,
}

/// The wanted blocks of one object, by their place in its directory.
type Fetched = (Arc<RollupDirectory>, Vec<(usize, Bytes)>);

impl Plan {
    /// `None` if rollups can answer no part of the aggregation.
    pub fn new(scan: &Scan, partial: &Arc<Partial>) -> Option<Self> {
        let coarsest = partial.countable()?.grain?;
        let finest = if scan.filter.outcomes.is_within(Outcomes::ERRORS) { Grain::Exact } else { Grain::Second };
        let cells_max = if finest == Grain::Exact { THIN_CELLS_MAX * 20.0 } else { THIN_CELLS_MAX };
        let tiles = coarsest.tile(finest, scan.filter.window, |times| cells_in(scan, times) <= cells_max);
        let counted = tiles.iter().map(|tile| tile.1).reduce(TimeRange::hull)?;
        Some(Self { scan: scan.clone(), partial: partial.clone(), counted, tiles, services: scan.filter.services() })
    }

    pub fn run(self) -> BoxStream<'static, Result<RecordBatch>> {
        produce(&self.scan.query.clone(), |results| async move {
            // Nothing is sent until all is here and verified, so that the files can still answer instead.
            let memory = self.scan.query.reserve("rollups");
            let covered =
                self.scan.entries(Kind::Data).filter(|file| file.covered && file.times.overlaps(self.counted));
            // Only a partial answer tells what it left out.
            let rows = if self.scan.query.partial_at.is_some() { covered.map(|file| file.rows).sum() } else { 0 };
            self.scan.query.count_as_left(rows);
            let entries: Vec<_> = self.scan.entries(Kind::Rollup).collect();
            let fetches = stream::iter(entries).map(|entry| self.fetch(entry)).buffer_unordered(OBJECTS_AT_ONCE_MAX);
            let reserve = |fetched: Option<Fetched>| {
                let bytes = fetched.iter().flat_map(|(_, blocks)| blocks).map(|(_, bytes)| bytes.len()).sum();
                std::future::ready(memory.try_grow(bytes).map(|()| fetched).map_err(QueryError::from))
            };
            match fetches.boxed().try_filter_map(reserve).try_collect::<Vec<_>>().await {
                Ok(fetched) => {
                    self.send_states(fetched, &results).await?;
                    self.scan.query.count_as_ruled_out(rows);
                    Ok(())
                }
                Err(_) => {
                    self.scan.query.count_as_ruled_out(rows);
                    let mut states = self.scan.with_share(Share::Instead(self.counted)).run(self.partial.clone());
                    while let Some(states) = states.try_next().await?
                        && results.send(states).await.is_ok()
                    {}
                    Ok(())
                }
            }
        })
    }

    fn times(&self, grain: Grain) -> Vec<TimeRange> {
        self.tiles.iter().filter(|tile| tile.0 == grain).map(|tile| tile.1).collect()
    }

    async fn fetch(&self, entry: Arc<Entry>) -> Result<Option<Fetched>> {
        if !self.tiles.iter().any(|&(grain, times)| entry.part.contains(grain as u32) && entry.times.overlaps(times)) {
            return Ok(None);
        }
        let (query, outcomes) = (&self.scan.query, self.scan.filter.outcomes);
        let read = async {
            let directory = query.resources.directories.rollup(&entry, &query.reads).await?;
            let wanted = directory.blocks().iter().enumerate().filter(|(_, block)| {
                (if block.is_of_errors {
                    outcomes.meets(Outcomes::ERRORS)
                } else {
                    !outcomes.is_within(Outcomes::ERRORS)
                }) && self.tiles.iter().any(|&(grain, times)| grain == block.grain && times.overlaps(block.times))
                    && (self.services.as_ref())
                        .is_none_or(|names| names.iter().any(|name| block.services.may_contain(name)))
            });
            let (places, extents): (Vec<_>, Vec<_>) = wanted.map(|(place, block)| (place, block.extent)).unzip();
            let bytes = query.resources.store.read(&entry.object, &extents, &query.reads).await?;
            self.scan.steps.rollup_blocks_read.add(places.len());
            Ok(Some((directory, places.into_iter().zip(bytes).collect())))
        };
        read.await.inspect_err(|error| {
            if matches!(error, QueryError::Damaged(_)) {
                query.resources.repairs.report(entry.clone());
            }
        })
    }

    async fn send_states(&self, fetched: Vec<Fetched>, results: &mpsc::Sender<RecordBatch>) -> Result<()> {
        let is_wanted = |service: &str| {
            self.services.as_ref().is_none_or(|names| names.binary_search_by(|name| name.as_str().cmp(service)).is_ok())
        };
        let is_read = |column: &Fixed| {
            let column = Column::Fixed(*column);
            self.partial.countable().is_some_and(|countable| countable.columns.contains(&column))
                || self.scan.filter.reads(&column)
        };
        let columns: Vec<_> = Counts::DIMENSIONS.into_iter().chain([Fixed::Time]).filter(is_read).collect();
        for (directory, blocks) in fetched {
            for (place, bytes) in blocks {
                let Ok(slot) = results.reserve().await else { return Ok(()) };
                let _turn = self.scan.query.turn().await;
                let block = &directory.blocks()[place];
                let counts = directory.counts(block, &bytes, &self.times(block.grain), is_wanted)?;
                let mut cells = Weighted::of_rollup(&counts, &columns);
                self.scan.filter.test_all(&mut cells)?;
                if let Some(countable) = self.partial.countable().filter(|_| cells.len() > 0) {
                    self.scan.steps.rollup_cells_used.add(cells.len());
                    slot.send(RecordBatch::try_new(self.partial.schema(), cells.states(countable)?)?);
                }
            }
        }
        Ok(())
    }
}

/// About how many cells, of all grains, rollups have in `times`.
fn cells_in(scan: &Scan, times: TimeRange) -> f64 {
    let length = |range: TimeRange| range.max.abs_diff(range.min) as f64 + 1.0;
    let share = |entry: Arc<Entry>| {
        entry.rows as f64 * length(entry.times.hull().intersection(times)) / length(entry.times.hull())
    };
    scan.query.snapshot.entries(&scan.query.tenant, scan.filter.signal, Kind::Rollup, times).map(share).sum()
}
