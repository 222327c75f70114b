//! Aggregates the selected rows of the window's blocks.
//!
//! Rows are counted by their time bucket and the codes of their fields, over all the blocks together.
//! Keys and measures are then worked out once for each such *cell*, as for a rollup's. A bucket is a
//! range of a block's rows, so where no field varies, its rows are counted without being visited.
//!
//! Requests that need each row's exact time or duration go through DataFusion's operator instead.

use std::{ops::Range, sync::Arc};

use ahash::AHashMap;
use arrow::{
    array::{
        Array, ArrayRef, Int64Array, RecordBatch, RecordBatchOptions, StringViewArray,
        TimestampNanosecondArray,
    },
    compute::interleave,
};
use datafusion::{
    execution::memory_pool::MemoryReservation,
    physical_plan::{aggregates::AggregateMode, collect},
};
use futures::{StreamExt, stream};
use itertools::Itertools;
use stratum_format::{Column, Fixed};
use stratum_model::{Nanos, TimeRange};
use stratum_plan::{Measure, Output, Scalar};
use stratum_summary::DurationBucket;
use stratum_window::{Dictionary, Field, Selection};

use super::{Aggregation, histogram::Rounded, percentile, weighted::Weighted};
use crate::{Columns, Result, Scan, Threshold, buckets::Buckets, compacted, window::Gathered};

/// Their codes fit one number.
const FIELDS_MAX: usize = 4;
/// More cells are handed on as states, to keep the table in the processor's cache.
const CELLS_MAX: Threshold = Threshold::new(1 << 17);
const BYTES_PER_CELL: usize = 128;
/// So many rows are gathered for one run of the operator.
const GATHERED_ROWS_MAX: Threshold = Threshold::new(1 << 17);
const RECENT_CELLS: usize = 4096;

const TIME: Column = Column::Fixed(Fixed::Time);
const DURATION: Column = Column::Fixed(Fixed::Duration);

pub(crate) struct BlockAggregator<'a> {
    scan: &'a Scan,
    aggregation: &'a Aggregation,
    /// `None` if the request cannot be counted by cells.
    tally: Option<Tally>,
    /// For the operator.
    gathered: Vec<RecordBatch>,
    gathered_rows: usize,
    states: Vec<RecordBatch>,
    /// For the states, and for the tally.
    memory: [MemoryReservation; 2],
}

struct Tally {
    buckets: Option<Buckets>,
    fields: Vec<Column>,
    has_percentiles: bool,
    counted: Counted,
}

/// All that refers to a cell or a dictionary by its number, so that a flush drops it together.
#[derive(Default)]
struct Counted {
    /// Each combination of the fields' dictionaries that has been met. A field that is NULL throughout
    /// a block has none, and no place among the codes.
    dictionaries: Vec<Vec<Option<Arc<Dictionary>>>>,
    cells: Cells,
    recent: Recent,
    runs: u32,
    /// The bucket and the dictionaries of the last run. The next one goes on with it if it has the same.
    last_run: Option<(Nanos, usize)>,
}

/// A direct-mapped cache of [`Cells`]: some codes, the run of rows that had them, and their cell.
struct Recent(Box<[(u64, u32, u32); RECENT_CELLS]>);

impl Default for Recent {
    fn default() -> Self {
        Self(Box::new([(0, 0, 0); RECENT_CELLS]))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    /// The start of the bucket.
    time: Nanos,
    dictionaries: usize,
    /// Sixteen bits for each field, the last lowest.
    codes: u64,
}

#[derive(Default)]
struct Cells {
    numbers: AHashMap<Key, u32>,
    keys: Vec<Key>,
    rows: Vec<i64>,
    /// Of each row, for percentiles.
    durations: Vec<Vec<DurationBucket>>,
    duration_count: usize,
}

impl<'a> BlockAggregator<'a> {
    pub fn new(scan: &'a Scan, aggregation: &'a Aggregation) -> Self {
        Self {
            scan,
            aggregation,
            tally: Tally::new(&scan.request.output, &aggregation.input.columns),
            gathered: Vec::new(),
            gathered_rows: 0,
            states: Vec::new(),
            memory: ["states", "tally"].map(|purpose| scan.query.reserve(purpose)),
        }
    }

    pub async fn add(&mut self, mut rows: Gathered<'_>) -> Result<()> {
        if matches!(rows.selection, Selection::None) {
            return Ok(());
        }
        if let Some(tally) = self.tally.as_mut().filter(|it| it.takes(&rows)) {
            tally.add(&rows);
            let cells = &tally.counted.cells;
            let (cells, durations) = (cells.keys.len(), cells.duration_count);
            let bytes = cells * BYTES_PER_CELL + 2 * durations * size_of::<DurationBucket>();
            if bytes > self.memory[1].size() {
                self.memory[1].try_resize(2 * bytes)?;
            }
            return if cells > CELLS_MAX.get() {
                self.flush_tally()
            } else {
                Ok(())
            };
        }
        let formulas = self.aggregation.input.formulas.iter();
        let interrupt = &self.scan.query.interrupt;
        let columns = formulas
            .map(|it| it.evaluate(&mut rows, interrupt))
            .try_collect()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let schema = self.aggregation.operators.input.clone();
        (self.gathered).push(RecordBatch::try_new_with_options(
            schema, columns, &options,
        )?);
        self.gathered_rows += rows.len();
        if self.gathered_rows > GATHERED_ROWS_MAX.get() {
            self.flush_gathered().await?;
        }
        Ok(())
    }

    /// The partial states of all that was added.
    pub async fn finish(mut self) -> Result<Vec<RecordBatch>> {
        self.flush_tally()?;
        self.flush_gathered().await?;
        Ok(self.states)
    }

    fn flush_tally(&mut self) -> Result<()> {
        let Some(tally) = self
            .tally
            .as_mut()
            .filter(|it| !it.counted.cells.keys.is_empty())
        else {
            return Ok(());
        };
        let states = (self.aggregation).states(&mut tally.take()?, &self.scan.query.interrupt)?;
        self.keep(&states)
    }

    async fn flush_gathered(&mut self) -> Result<()> {
        if std::mem::take(&mut self.gathered_rows) == 0 {
            return Ok(());
        }
        let rows = stream::iter(std::mem::take(&mut self.gathered)).map(Ok);
        let operator = (self.aggregation.operators).over(rows.boxed(), AggregateMode::Partial)?;
        let states = Box::pin(collect(operator, self.scan.query.operators.clone())).await?;
        self.keep(&self.aggregation.concat(&states)?)
    }

    fn keep(&mut self, states: &RecordBatch) -> Result<()> {
        // Or its keys would hold on to whole dictionaries.
        let states = compacted(states)?;
        self.memory[0].try_grow(states.get_array_memory_size())?;
        self.states.push(states);
        Ok(())
    }
}

impl Tally {
    /// `columns` are those that the output reads.
    fn new(output: &Output, columns: &[Column]) -> Option<Self> {
        let (buckets, measures) = (Buckets::of(output), output.parts().1);
        let is_of_durations = |it: &&Measure| matches!(it, Measure::Percentile(Scalar::Float(of), _) if of.is(Fixed::Duration));
        let percentiles = measures.iter().filter(is_of_durations).count();
        let read = output.scalars().flat_map(Scalar::columns);
        let mut fields = columns.to_vec();
        fields.retain(|column| ![TIME, DURATION].contains(column));
        let suits = measures.iter().all(Measure::takes_weights)
            && (buckets.is_some() || !columns.contains(&TIME))
            && read.filter(|column| *column == DURATION).count() == percentiles;
        suits.then(|| Self {
            buckets,
            fields,
            has_percentiles: percentiles > 0,
            counted: Counted::default(),
        })
    }

    fn takes(&self, rows: &Gathered) -> bool {
        let present = self
            .fields
            .iter()
            .filter(|it| !rows.block.field(it).is_null());
        present.count() <= FIELDS_MAX
            && (!self.has_percentiles || rows.block.durations().buckets.is_some())
    }

    fn add(&mut self, rows: &Gathered) {
        let mut fields = Vec::from_iter(self.fields.iter().map(|it| rows.block.field(it)));
        let (dictionaries, order) = (self.number_of_dictionaries(&fields), rows.block.order());
        fields.retain(|field| !field.is_null());
        let mut end = rows.range.start;
        while let Some(first) = rows.first_from(end) {
            let bucket =
                (self.buckets).map_or(TimeRange::ALL, |it| it.around(order.times()[first]));
            end = match self.buckets {
                Some(_) => order.end_of_run(first + 1, bucket.max).min(rows.range.end),
                None => rows.range.end,
            };
            let key = Key {
                time: bucket.min,
                dictionaries,
                codes: codes_of(&fields, first),
            };
            match fields[..] {
                _ if !self.has_percentiles && fields.iter().all(|it| it.is_constant()) => {
                    let cell = self.counted.cells.number(key) as usize;
                    self.counted.cells.rows[cell] += rows.count_in(first..end) as i64;
                }
                [field]
                    if !self.has_percentiles
                        && let Some(counts) = rows.count_by(field, first..end) =>
                {
                    for (code, count) in counts.filter(|it| it.1 > 0) {
                        let cell = self.counted.cells.number(Key {
                            codes: code.into(),
                            ..key
                        });
                        self.counted.cells.rows[cell as usize] += count as i64;
                    }
                }
                [field] => self.add_run(rows, first..end, key, |row| field.code(row).into()),
                _ => self.add_run(rows, first..end, key, |row| codes_of(&fields, row)),
            }
        }
    }

    /// Rows whose keys differ from `key` only in their codes.
    fn add_run(
        &mut self,
        rows: &Gathered,
        run: Range<usize>,
        key: Key,
        codes_of: impl Fn(usize) -> u64,
    ) {
        let this_run = (key.time, key.dictionaries);
        let counted = &mut self.counted;
        counted.runs += u32::from(counted.last_run.replace(this_run) != Some(this_run));
        let (cells, recent, this_run) = (&mut counted.cells, &mut *counted.recent.0, counted.runs);
        let mut cell_of = |cells: &mut Cells, row| {
            let codes = codes_of(row);
            let hash = codes ^ (codes >> 16).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
            let known = &mut recent[hash as usize % RECENT_CELLS];
            if (known.0, known.1) != (codes, this_run) {
                *known = (codes, this_run, cells.number(Key { codes, ..key }));
            }
            known.2 as usize
        };
        let durations = self.has_percentiles.then(|| rows.block.durations());
        let durations = durations.and_then(|it| it.buckets.as_deref());
        rows.for_each_in(run, |row| {
            let cell = cell_of(cells, row);
            cells.rows[cell] += 1;
            if let Some(durations) = durations {
                cells.durations[cell].push(durations[row]);
                cells.duration_count += 1;
            }
        });
    }

    fn number_of_dictionaries(&mut self, fields: &[&Field]) -> usize {
        let own = || {
            fields
                .iter()
                .map(|it| (!it.is_null()).then(|| it.dictionary()))
        };
        let address = |dictionary: Option<&Arc<Dictionary>>| dictionary.map(Arc::as_ptr);
        let is_same = |known: &Vec<Option<_>>| {
            known
                .iter()
                .map(Option::as_ref)
                .map(address)
                .eq(own().map(address))
        };
        self.counted
            .dictionaries
            .iter()
            .rposition(is_same)
            .unwrap_or_else(|| {
                self.counted
                    .dictionaries
                    .push(own().map(|it| it.cloned()).collect());
                self.counted.dictionaries.len() - 1
            })
    }

    /// A row for each cell. It is then empty.
    fn take(&mut self) -> Result<Weighted> {
        let Counted {
            cells,
            dictionaries,
            ..
        } = std::mem::take(&mut self.counted);
        let times = TimestampNanosecondArray::from_iter_values(cells.keys.iter().map(|it| it.time));
        let mut columns = vec![(TIME, Arc::new(times.with_timezone("UTC")) as ArrayRef)];
        for (place, column) in self.fields.iter().enumerate() {
            let only_null = || Arc::new(StringViewArray::new_null(1)) as ArrayRef;
            let own = dictionaries.iter().map(|all| all[place].as_ref());
            let values = Vec::from_iter(own.map(|it| it.map_or_else(only_null, |it| it.values())));
            let values = Vec::from_iter(values.iter().map(|it| it as &dyn Array));
            let value_of = |key: &Key| {
                let all = &dictionaries[key.dictionaries];
                let later = all[place + 1..].iter().flatten().count();
                let code = all[place]
                    .as_ref()
                    .map_or(0, |_| (key.codes >> (16 * later)) as u16);
                (key.dictionaries, usize::from(code))
            };
            let places = Vec::from_iter(cells.keys.iter().map(value_of));
            columns.push((column.clone(), interleave(&values, &places)?));
        }
        // Only percentiles read it, and they take the histograms instead.
        columns.push((DURATION, Arc::new(Int64Array::new_null(cells.keys.len()))));
        let mut rows = Weighted::new(columns, cells.rows);
        if self.has_percentiles {
            let mut counts = vec![0; DurationBucket::all().count()];
            let each = cells.durations.iter().map(|it| histogram(it, &mut counts));
            rows.durations = Some(percentile::states_of(each));
        }
        Ok(rows)
    }
}

impl Cells {
    #[inline(never)]
    fn number(&mut self, key: Key) -> u32 {
        *self.numbers.entry(key).or_insert_with(|| {
            self.keys.push(key);
            self.rows.push(0);
            self.durations.push(Vec::new());
            self.keys.len() as u32 - 1
        })
    }
}

#[inline]
fn codes_of(fields: &[&Field], row: usize) -> u64 {
    (fields.iter()).fold(0, |codes, field| codes << 16 | u64::from(field.code(row)))
}

/// Each bucket that occurs, and how often it does. `counts` is all zeros, before and after.
fn histogram(durations: &[DurationBucket], counts: &mut [u64]) -> Vec<(Rounded, u64)> {
    let mut distinct = Vec::new();
    for &bucket in durations {
        let count = &mut counts[bucket.number()];
        distinct.extend((*count == 0).then_some(bucket));
        *count += 1;
    }
    let counted = |bucket: DurationBucket| {
        (
            Rounded::Bucket(bucket),
            std::mem::take(&mut counts[bucket.number()]),
        )
    };
    distinct.into_iter().map(counted).collect()
}
