//! Partial states from rollups: each cell is a row that stands for many.
//!
//! A *piece* is what one object has of one tile. Its cells are filtered, and then added up over all that
//! the output does not read, and its states are cached. So a range that has moved on reads only its ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
};

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_format::{
    Column, Counts, Fixed, FormatError, Grain, RollupBlock, RollupFooter, RollupTotals, Severities,
};
use stratum_model::{Digest, Entry, Kind, TimeRange};
use stratum_plan::{Counter, RollupPlan, Share};
use tokio::sync::mpsc;

use super::{Aggregation, weighted::Weighted};
use crate::{Columns, QueryError, Result, Scan, Threshold, evaluate::only_true, producer::produce};

const OBJECTS_AT_ONCE_MAX: usize = 256;
/// With more of the finest blocks than this, the edges were not thin after all.
const THIN_BLOCKS_MAX: Threshold = Threshold::new(128);
/// States are held back until every block is known to decode. Rather than hold more than this, the
/// remaining blocks are decoded twice.
const HELD_BYTES_MAX: Threshold = Threshold::new(2 << 20);
/// A piece with more sums is passed on in parts, and is not cached.
const SUMS_BYTES_MAX: Threshold = Threshold::new(2 << 20);
/// One with fewer, as by 6,000 services, is added up as soon as it is fetched, beside those of other objects.
const SMALL_SUMS_BYTES_MAX: Threshold = Threshold::new(1 << 20);
/// About two milliseconds' work.
const BLOCKS_PER_PERMIT: usize = 32;

/// Reads the periods that a plan gives to rollups.
#[derive(Clone)]
pub(crate) struct RollupScan {
    scan: Scan,
    aggregation: Arc<Aggregation>,
    plan: RollupPlan,
    services: Option<Vec<String>>,
}

type Opened = (Arc<Entry>, Arc<RollupFooter>);

struct Piece {
    times: TimeRange,
    key: Digest,
    /// If they were cached, or have been added up.
    states: Option<RecordBatch>,
    /// Until then: the wanted blocks, by their places in the footer.
    blocks: Vec<usize>,
}

/// An object, its pieces, and the bytes of their blocks.
struct Fetched {
    object: Opened,
    pieces: Vec<Piece>,
    bytes: BTreeMap<usize, Bytes>,
}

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

    async fn fetch_all(&mut self, memory: &MemoryReservation) -> Result<Vec<Fetched>> {
        let mut opened = self.open_all().await?;
        // An entry does not tell where in its times its cells are, so an edge that seemed thin may
        // hold most of them.
        let blocks = opened.iter().flat_map(|(_, footer)| footer.blocks());
        if blocks
            .filter(|block| block.grain == self.plan.finest)
            .filter(|block| self.plan.tiles.iter().any(|&it| self.may_need(block, it)))
            .count()
            > THIN_BLOCKS_MAX.get()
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
    fn may_need(&self, block: &RollupBlock, (grain, times): (Grain, TimeRange)) -> bool {
        let severities = self.scan.filter.severities;
        (if block.is_of_errors {
            severities.meets(Severities::ERRORS)
        } else {
            !severities.is_within(Severities::ERRORS)
        }) && grain == block.grain
            && times.overlaps(block.times)
    }

    /// `None` if the object has nothing of the tile.
    fn piece(&self, (entry, footer): &Opened, tile: (Grain, TimeRange)) -> Option<Piece> {
        let wanted = footer.blocks().iter().enumerate().filter(|(_, block)| {
            self.may_need(block, tile)
                && (self.services.as_ref())
                    .is_none_or(|names| names.iter().any(|name| block.services.may_contain(name)))
        });
        let (blocks, times): (Vec<_>, Vec<_>) = wanted.map(|it| (it.0, it.1.times)).unzip();
        let times = times
            .into_iter()
            .reduce(TimeRange::hull)?
            .intersection(tile.1);
        let rows = (&entry.object, tile.0, times);
        let key = Digest::of(("rollup", self.aggregation.fingerprint, rows));
        let cache = self.scan.query.resources.aggregate_cache.as_ref();
        let cached = cache.and_then(|it| it.get(key));
        Some(Piece {
            times,
            key,
            blocks: if cached.is_some() { Vec::new() } else { blocks },
            states: cached,
        })
    }

    async fn fetch(&self, object: Opened, memory: &MemoryReservation) -> Result<Fetched> {
        let (entry, footer) = &object;
        let pieces = Vec::from_iter(
            self.plan
                .tiles
                .iter()
                .filter_map(|&it| self.piece(&object, it)),
        );
        let places = BTreeSet::from_iter(pieces.iter().flat_map(|it| &it.blocks).copied());
        let extents = Vec::from_iter(places.iter().map(|&it| footer.blocks()[it].extent));
        memory.try_grow(extents.iter().map(|extent| extent.length as usize).sum())?;
        let query = &self.scan.query;
        let bytes = query
            .resources
            .store
            .read(&entry.object, &extents, &query.reads)
            .await
            .map_err(QueryError::from);
        let bytes = bytes.inspect_err(|error| self.report(entry, error))?;
        self.scan.counters.rollup_blocks_read.add(places.len());
        let cached = pieces.iter().filter(|it| it.states.is_some());
        (self.scan.counters.rollup_tiles_from_cache).add(cached.count());
        let fetched = Fetched {
            object,
            pieces,
            bytes: places.into_iter().zip(bytes).collect(),
        };
        if fetched.bytes.len() < BLOCKS_PER_PERMIT / 4 {
            return Ok(fetched);
        }
        let this = self.clone();
        let add_up = async move { this.add_up_small_pieces(fetched).await };
        let (fetched, bytes) = query.account.run(add_up).await?;
        memory.try_grow(bytes)?;
        Ok(fetched)
    }

    /// Also gives the bytes of their states.
    async fn add_up_small_pieces(&self, mut fetched: Fetched) -> Result<(Fetched, usize)> {
        let (query, mut pieces, mut bytes) = (&self.scan.query, take(&mut fetched.pieces), 0);
        for piece in pieces.iter_mut().filter(|it| it.states.is_none()) {
            let (mut totals, mut rest) = (RollupTotals::default(), &piece.blocks[..]);
            let mut permit = query.cpu_permit().await;
            while !rest.is_empty() && totals.memory_bytes() < SMALL_SUMS_BYTES_MAX.get() {
                self.add_some(&fetched, piece.times, &mut rest, &mut totals)?;
                permit.pause().await;
            }
            if totals.memory_bytes() < SMALL_SUMS_BYTES_MAX.get() {
                let mut states = self.states(totals)?;
                if let Some(cache) = &query.resources.aggregate_cache {
                    states = cache.insert(piece.key, states)?;
                }
                bytes += states.get_array_memory_size();
                (piece.states, piece.blocks) = (Some(states), Vec::new());
            }
        }
        Ok((Fetched { pieces, ..fetched }, bytes))
    }

    fn report(&self, entry: &Arc<Entry>, error: &QueryError) {
        if matches!(error, QueryError::Damaged(_)) {
            self.scan.query.resources.repairs.report(entry.clone());
        }
    }

    fn damaged(&self, entry: &Arc<Entry>, error: FormatError) -> QueryError {
        let error = error.into();
        self.report(entry, &error);
        error
    }

    async fn send_states(
        &self,
        fetched: Vec<Fetched>,
        results: &mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let (query, counters) = (&self.scan.query, &self.scan.counters);
        let (mut held, mut held_bytes, mut are_sound) = (Vec::new(), 0, false);
        // The receiver is dropped only with this task.
        let send = async |states: Vec<RecordBatch>| {
            for states in states {
                counters.rollup_cells_used.add(states.num_rows());
                if states.num_rows() > 0 {
                    let _ = results.send(states).await;
                }
            }
        };
        for of_object in &fetched {
            for piece in &of_object.pieces {
                held.extend(piece.states.clone());
                let (mut totals, mut rest) = (RollupTotals::default(), &piece.blocks[..]);
                let mut cache = query.resources.aggregate_cache.as_ref();
                while !rest.is_empty() {
                    let permit = query.cpu_permit().await;
                    self.add_some(of_object, piece.times, &mut rest, &mut totals)?;
                    if !rest.is_empty() && totals.memory_bytes() < SUMS_BYTES_MAX.get() {
                        continue;
                    }
                    let mut states = self.states(take(&mut totals))?;
                    if let Some(cache) = cache.take().filter(|_| rest.is_empty()) {
                        states = cache.insert(piece.key, states)?;
                    }
                    drop(permit);
                    held_bytes += states.get_array_memory_size();
                    held.push(states);
                    if held_bytes > HELD_BYTES_MAX.get() {
                        if !std::mem::replace(&mut are_sound, true) {
                            self.check(&fetched).await?;
                        }
                        send(take(&mut held)).await;
                    }
                }
            }
        }
        send(held).await;
        Ok(())
    }

    async fn check(&self, fetched: &[Fetched]) -> Result<()> {
        for Fetched { object, bytes, .. } in fetched {
            for blocks in Vec::from_iter(bytes).chunks(BLOCKS_PER_PERMIT) {
                let ((entry, footer), _permit) = (object, self.scan.query.cpu_permit().await);
                for &(&place, bytes) in blocks {
                    let outcome = footer.check_block(&footer.blocks()[place], bytes);
                    outcome.map_err(|error| self.damaged(entry, error))?;
                }
            }
        }
        Ok(())
    }

    /// Those of a rollup's that the output reads.
    fn columns(&self) -> Vec<Fixed> {
        let all = Counts::DIMENSIONS.into_iter().chain([Fixed::Time]);
        all.filter(|&it| self.aggregation.reads(it)).collect()
    }

    /// Takes the first few of the `blocks`, and adds the cells of `times` that pass the filter.
    fn add_some(
        &self,
        Fetched { object, bytes, .. }: &Fetched,
        times: TimeRange,
        blocks: &mut &[usize],
        totals: &mut RollupTotals,
    ) -> Result<()> {
        let ((entry, footer), columns) = (object, self.columns());
        let is_wanted = |service: &str| {
            let find = |names: &Vec<String>| names.binary_search_by(|it| it.as_str().cmp(service));
            self.services.as_ref().is_none_or(|it| find(it).is_ok())
        };
        for _ in 0..BLOCKS_PER_PERMIT {
            let Some(place) = blocks.split_off_first() else {
                break;
            };
            let counts =
                footer.counts(&footer.blocks()[*place], &bytes[place], &[times], is_wanted);
            let mut counts = counts.map_err(|error| self.damaged(entry, error))?;
            (self.scan.filter).test_all(&mut counts, &self.scan.query.interrupt)?;
            totals.add(&counts, &columns, |time| self.aggregation.times_like(time));
            if totals.memory_bytes() >= SUMS_BYTES_MAX.get() {
                break;
            }
        }
        Ok(())
    }

    fn states(&self, totals: RollupTotals) -> Result<RecordBatch> {
        let mut cells = Weighted::of_rollup(&totals.into_counts(), &self.columns());
        match cells.len() {
            0 => self.aggregation.concat(&[]),
            _ => (self.aggregation).states(&mut cells, &self.scan.query.interrupt),
        }
    }
}

impl Columns for Counts {
    fn len(&self) -> usize {
        Counts::len(self)
    }

    fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        match *column {
            Column::Fixed(column) => Ok(Counts::column(self, column)),
            _ => unreachable!("rollups are chosen only for the columns that they have"),
        }
    }

    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()> {
        if verdicts.true_count() < verdicts.len() {
            self.retain(only_true(verdicts).values().iter());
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
