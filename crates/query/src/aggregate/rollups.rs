//! Partial states from rollups: each cell is a row that stands for many.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch},
    compute::{FilterBuilder, kernels::numeric::mul_wrapping, not, nullif, prep_null_mask_filter},
    datatypes::{DataType, Int64Type},
};
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_format::{Column, Counts, Grain, Outcomes, RollupDirectory};
use stratum_model::{Entry, Kind, TimeRange};
use tokio::sync::mpsc;

use super::{
    Partial,
    shape::{Countable, Function, Measure},
};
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
        let countable = partial.shape.countable.as_ref()?;
        // A sum of floats would round otherwise, if made by multiplying.
        let schema = partial.schema();
        let states = &schema.fields()[countable.keys.len()..];
        let is_exact = |(measure, state): (&Measure, &Arc<arrow::datatypes::Field>)| {
            !matches!(measure.function, Function::Sum) || *state.data_type() == DataType::Int64
        };
        if states.len() != countable.measures.len() || !countable.measures.iter().zip(states).all(is_exact) {
            return None;
        }
        let finest = if scan.filter.outcomes.is_within(Outcomes::ERRORS) { Grain::Exact } else { Grain::Second };
        let cells_max = if finest == Grain::Exact { THIN_CELLS_MAX * 20.0 } else { THIN_CELLS_MAX };
        let tiles = countable.grain.tile(finest, scan.filter.window, |times| cells_in(scan, times) <= cells_max);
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
        for (directory, blocks) in fetched {
            for (place, bytes) in blocks {
                let Ok(slot) = results.reserve().await else { return Ok(()) };
                let _turn = self.scan.query.turn().await;
                let block = &directory.blocks()[place];
                let mut cells = Cells::new(directory.counts(block, &bytes, &self.times(block.grain), is_wanted)?);
                self.scan.filter.test_all(&mut cells)?;
                if let Some(countable) = self.partial.shape.countable.as_ref().filter(|_| cells.len() > 0) {
                    self.scan.steps.rollup_cells_used.add(cells.len());
                    slot.send(RecordBatch::try_new(self.partial.schema(), states(countable, &mut cells)?)?);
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

fn states(countable: &Countable, cells: &mut Cells) -> Result<Vec<ArrayRef>> {
    let mut columns = countable.keys.iter().map(|key| key.evaluate(cells)).collect::<Result<Vec<_>>>()?;
    for Measure { function, argument, filter } in &countable.measures {
        let mut values = argument.evaluate(cells)?;
        if let Some(filter) = filter {
            values = nullif(&values, &not(&only_true(filter.evaluate(cells)?.as_boolean()))?)?;
        }
        columns.push(match function {
            Function::Extreme => values,
            Function::Sum => mul_wrapping(&values, &cells.weights)?,
            Function::Count => {
                let nulls = values.logical_nulls();
                let weights = cells.weights.as_primitive::<Int64Type>().values().iter().enumerate();
                let count =
                    |(cell, &weight)| if nulls.as_ref().is_some_and(|nulls| nulls.is_null(cell)) { 0 } else { weight };
                Arc::new(Int64Array::from_iter_values(weights.map(count)))
            }
        });
    }
    Ok(columns)
}

fn only_true(verdicts: &BooleanArray) -> BooleanArray {
    if verdicts.null_count() > 0 { prep_null_mask_filter(verdicts) } else { verdicts.clone() }
}

/// The cells of one block that are still in the running.
struct Cells {
    counts: Counts,
    weights: ArrayRef,
    kept: Vec<BooleanArray>,
}

impl Cells {
    fn new(counts: Counts) -> Self {
        Self { weights: Arc::new(Int64Array::from_iter_values(counts.weights())), counts, kept: Vec::new() }
    }
}

impl Columns for Cells {
    fn len(&self) -> usize {
        self.weights.len()
    }

    fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        let Column::Fixed(column) = column else { unreachable!("a countable aggregation has only fixed columns") };
        Ok(self
            .kept
            .iter()
            .try_fold(self.counts.column(*column), |array, kept| arrow::compute::filter(&array, kept))?)
    }

    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()> {
        if verdicts.true_count() < self.len() {
            self.weights = FilterBuilder::new(verdicts).build().filter(&self.weights)?;
            self.kept.push(verdicts.clone());
        }
        Ok(())
    }
}
