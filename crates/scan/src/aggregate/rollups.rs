//! Partial states from rollups: each cell is a row that stands for many.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_format::{
    Column, Counts, Fixed, FormatError, Grain, RollupBlock, RollupFooter, Severities,
};
use stratum_model::{Entry, Kind, TimeRange};
use stratum_plan::{Counter, RollupPlan, Share};
use tokio::sync::mpsc;

use super::{Aggregation, weighted::Weighted};
use crate::{Columns, QueryError, Result, Scan, producer::produce};

const OBJECTS_AT_ONCE_MAX: usize = 256;
/// With more of the finest blocks than this, the edges were not thin after all.
const THIN_BLOCKS_MAX: usize = 128;
/// States are held back until every block is known to decode. Rather than hold more than this, the
/// remaining blocks are decoded twice.
const HELD_BYTES_MAX: usize = 2 << 20;

/// Reads the periods that a plan gives to rollups.
pub(crate) struct RollupScan {
    scan: Scan,
    aggregation: Arc<Aggregation>,
    plan: RollupPlan,
    services: Option<Vec<String>>,
}

type Opened = (Arc<Entry>, Arc<RollupFooter>);

/// The wanted blocks of one object, by their place in its footer.
type Fetched = (Opened, Vec<(usize, Bytes)>);

impl RollupScan {
    pub fn new(scan: &Scan, aggregation: &Arc<Aggregation>, plan: RollupPlan) -> Self {
        let (aggregation, services) = (aggregation.clone(), scan.filter.services());
        Self {
            scan: scan.clone(),
            aggregation,
            plan,
            services,
        }
    }

    pub fn run(mut self) -> BoxStream<'static, Result<RecordBatch>> {
        produce(&self.scan.query.clone(), |results| async move {
            let memory = self.scan.query.reserve("rollups");
            // Only a partial answer tells what it left out.
            let rows = if self.scan.query.partial_at.is_some() {
                self.covered_rows()
            } else {
                0
            };
            self.scan.query.count_as_left(rows);
            // Nothing is sent until all is here, verified and decoded, so that the files can still
            // answer instead.
            let sent = match self.fetch_all(&memory).await {
                Ok(fetched) => match self.send_states(fetched, &results).await {
                    damaged @ Err(QueryError::Damaged(_)) => damaged,
                    other => Ok(other?),
                },
                Err(error) => Err(error),
            };
            match sent {
                Ok(()) => {
                    self.scan.query.count_as_ruled_out(rows);
                    Ok(())
                }
                Err(error) => {
                    if let Err(error) = error.excuse_damage() {
                        return self.scan.query.tolerate(error);
                    }
                    self.scan.query.count_as_ruled_out(rows);
                    let mut states = self
                        .scan
                        .read_share(Share::Instead(Counter::Rollups, self.plan.counted));
                    while let Some(states) = states.try_next().await?
                        && results.send(states).await.is_ok()
                    {}
                    Ok(())
                }
            }
        })
    }

    fn covered_rows(&self) -> u64 {
        let covered = self
            .scan
            .entries(Kind::Data)
            .filter(|file| file.covered && file.times.overlaps(self.plan.counted));
        covered.map(|file| file.rows).sum()
    }

    fn times(&self, grain: Grain) -> Vec<TimeRange> {
        self.plan
            .tiles
            .iter()
            .filter(|tile| tile.0 == grain)
            .map(|tile| tile.1)
            .collect()
    }

    async fn fetch_all(&mut self, memory: &MemoryReservation) -> Result<Vec<Fetched>> {
        let mut opened = self.open_all().await?;
        // An entry does not tell where in its times its cells are, so an edge that seemed thin may
        // hold most of them.
        let blocks = opened.iter().flat_map(|(_, footer)| footer.blocks());
        if blocks
            .filter(|block| block.grain == self.plan.finest && self.may_need(block))
            .count()
            > THIN_BLOCKS_MAX
        {
            self.plan.tiles = self.plan.dense_tiles.clone();
            opened = self.open_all().await?;
        }
        let fetches = opened.into_iter().map(|opened| self.fetch(opened, memory));
        stream::iter(fetches)
            .buffer_unordered(OBJECTS_AT_ONCE_MAX)
            .boxed()
            .try_collect()
            .await
    }

    async fn open_all(&self) -> Result<Vec<Opened>> {
        let is_needed = |entry: &Arc<Entry>| {
            self.plan.tiles.iter().any(|&(grain, times)| {
                entry.part.contains(grain as u32) && entry.times.overlaps(times)
            })
        };
        let open = |entry: Arc<Entry>| async move {
            let footer = self
                .scan
                .query
                .resources
                .footers
                .rollup(&entry, &self.scan.query.reads)
                .await;
            Ok((
                entry.clone(),
                footer.inspect_err(|error| self.report(&entry, error))?,
            ))
        };
        let entries: Vec<_> = self.scan.entries(Kind::Rollup).filter(is_needed).collect();
        stream::iter(entries)
            .map(open)
            .buffer_unordered(OBJECTS_AT_ONCE_MAX)
            .boxed()
            .try_collect()
            .await
    }

    /// For some service.
    fn may_need(&self, block: &RollupBlock) -> bool {
        let severities = self.scan.filter.severities;
        (if block.is_of_errors {
            severities.meets(Severities::ERRORS)
        } else {
            !severities.is_within(Severities::ERRORS)
        }) && self
            .plan
            .tiles
            .iter()
            .any(|&(grain, times)| grain == block.grain && times.overlaps(block.times))
    }

    async fn fetch(&self, (entry, footer): Opened, memory: &MemoryReservation) -> Result<Fetched> {
        let wanted = footer.blocks().iter().enumerate().filter(|(_, block)| {
            self.may_need(block)
                && (self.services.as_ref())
                    .is_none_or(|names| names.iter().any(|name| block.services.may_contain(name)))
        });
        let (places, extents): (Vec<_>, Vec<_>) =
            wanted.map(|(place, block)| (place, block.extent)).unzip();
        memory.try_grow(extents.iter().map(|extent| extent.length as usize).sum())?;
        let query = &self.scan.query;
        let bytes = query
            .resources
            .store
            .read(&entry.object, &extents, &query.reads)
            .await
            .map_err(QueryError::from);
        let bytes = bytes.inspect_err(|error| self.report(&entry, error))?;
        self.scan.counters.rollup_blocks_read.add(places.len());
        Ok(((entry, footer), places.into_iter().zip(bytes).collect()))
    }

    fn report(&self, entry: &Arc<Entry>, error: &QueryError) {
        if matches!(error, QueryError::Damaged(_)) {
            self.scan.query.resources.repairs.report(entry.clone());
        }
    }

    async fn send_states(
        &self,
        fetched: Vec<Fetched>,
        results: &mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let is_wanted = |service: &str| {
            self.services.as_ref().is_none_or(|names| {
                names
                    .binary_search_by(|name| name.as_str().cmp(service))
                    .is_ok()
            })
        };
        let is_read = |column: &Fixed| {
            let column = Column::Fixed(*column);
            self.aggregation.input.columns.contains(&column) || self.scan.filter.reads(&column)
        };
        let columns: Vec<_> = Counts::DIMENSIONS
            .into_iter()
            .chain([Fixed::Time])
            .filter(is_read)
            .collect();
        let blocks = fetched.iter().flat_map(|(opened, blocks)| {
            blocks
                .iter()
                .map(move |(place, bytes)| (opened, &opened.1.blocks()[*place], bytes))
        });
        let blocks = Vec::from_iter(blocks);
        let damaged = |entry: &Arc<Entry>, error: FormatError| {
            let error = error.into();
            self.report(entry, &error);
            error
        };
        let (mut held, mut held_bytes, mut are_sound) = (Vec::new(), 0, false);
        for (number, &((entry, footer), block, bytes)) in blocks.iter().enumerate() {
            let permit = self.scan.query.cpu_permit().await;
            let counts = footer.counts(block, bytes, &self.times(block.grain), is_wanted);
            let mut counts = counts.map_err(|error| damaged(entry, error))?;
            if !columns.contains(&Fixed::Time) {
                counts.add_up_over_time();
            }
            let mut cells = Weighted::of_rollup(&counts, &columns);
            let interrupt = &self.scan.query.interrupt;
            self.scan.filter.test_all(&mut cells, interrupt)?;
            if cells.len() > 0 {
                self.scan.counters.rollup_cells_used.add(cells.len());
                let states = self.aggregation.states(&mut cells, interrupt)?;
                held_bytes += states.get_array_memory_size();
                held.push(states);
            }
            drop((permit, cells, counts));
            let rest = &blocks[number + 1..];
            if !are_sound && (rest.is_empty() || held_bytes > HELD_BYTES_MAX) {
                for &((entry, footer), block, bytes) in rest {
                    let _permit = self.scan.query.cpu_permit().await;
                    (footer.check_block(block, bytes)).map_err(|error| damaged(entry, error))?;
                }
                are_sound = true;
            }
            if are_sound {
                for states in held.drain(..) {
                    if results.send(states).await.is_err() {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }
}

/// About how many cells, of all grains, rollups have in `times`.
pub(crate) fn cells_in(scan: &Scan, times: TimeRange) -> f64 {
    let length = |range: TimeRange| range.max.abs_diff(range.min) as f64 + 1.0;
    let share = |entry: Arc<Entry>| {
        entry.rows as f64 * length(entry.times.hull().intersection(times))
            / length(entry.times.hull())
    };
    scan.query
        .snapshot
        .entries(&scan.query.tenant, scan.filter.signal, Kind::Rollup, times)
        .map(share)
        .sum()
}
