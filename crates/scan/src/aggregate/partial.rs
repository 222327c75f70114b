//! Aggregates the rows of one morsel: by counting, or else by DataFusion's own first half of the
//! aggregation.

use std::sync::OnceLock;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch},
    compute::concat_batches,
    datatypes::Int64Type,
};
use datafusion::physical_plan::{aggregates::AggregateMode, collect};
use futures::{StreamExt, stream};
use itertools::Itertools;
use stratum_format::{Column, Fixed};
use stratum_model::{Digest, Nanos, TimeRange};
use stratum_plan::{Measure, Scalar, ScanRequest};
use tokio::sync::{Semaphore, mpsc};

use super::{
    AggregateCache, Operators, operators::SLICE_BYTES_MAX, percentile, weighted::Weighted,
    widened::weighted_sums,
};
use crate::{
    Compiler, Interrupt, Morsel, Result, Selected, Threshold, buckets::Buckets, compacted,
    morsel::Reading, projection::Projection, pruner::Candidate, slices,
};

/// A morsel's states are *bulky* if they take more, as when nearly every row is a group.
const BULKY_BYTES: Threshold = Threshold::new(4 << 20);

/// The keys and measures of a request, compiled.
pub(crate) struct Aggregation {
    /// The keys, then the arguments of the measures.
    pub input: Projection,
    measures: Vec<Measure>,
    pub(super) operators: Operators,
    /// If it reads times only to put them into these. Then also the input's other columns.
    buckets: Option<Buckets>,
    timeless: Vec<Column>,
    /// The same for any two requests that make the same states of the same rows.
    pub fingerprint: Digest,
    /// Set once some states were bulky.
    bulky_turns: OnceLock<Semaphore>,
}

impl Aggregation {
    pub fn new(request: &ScanRequest, compiler: &mut Compiler) -> Result<Self> {
        let ScanRequest {
            signal,
            predicate,
            output,
            ..
        } = request.clone();
        let shape = ScanRequest::new(signal, TimeRange::ALL, predicate, output);
        let fingerprint = Digest::of(shape.encode());
        let operators = Operators::new(&request.output)?;
        let input = Projection::new(&request.output, operators.input.clone(), compiler)?;
        let mut timeless = input.columns.clone();
        timeless.retain(|column| *column != Column::Fixed(Fixed::Time));
        Ok(Self {
            buckets: Buckets::of(&request.output),
            timeless,
            input,
            measures: request.output.parts().1.to_vec(),
            operators,
            fingerprint,
            bulky_turns: OnceLock::new(),
        })
    }

    /// Those that it reads of a row group. Its times are not, if they all fall into one bucket.
    pub fn columns(&self, candidate: &Candidate) -> &[Column] {
        match self.buckets {
            Some(buckets) if buckets.holds(candidate.wanted_times()) => &self.timeless,
            _ => &self.input.columns,
        }
    }

    pub(super) fn reads(&self, column: Fixed) -> bool {
        self.input.columns.contains(&Column::Fixed(column))
    }

    /// The times that it cannot tell from this one.
    pub(super) fn times_like(&self, time: Nanos) -> TimeRange {
        match self.buckets {
            Some(buckets) => buckets.around(time),
            None if self.reads(Fixed::Time) => TimeRange::at(time),
            None => TimeRange::ALL,
        }
    }

    /// Bulky states are made far faster than they are merged, and take ten times the bytes that were
    /// fetched for them. So they are sent only into an empty queue, and after the first of them, a
    /// morsel must have one of a few turns from its decoding until its states are sent.
    pub async fn deliver(
        &self,
        morsel: &Morsel,
        results: &mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let (output, mut postponed) = (|it: &_| self.columns(it), None);
        let unless_bulky = async {
            let mut reading = morsel.read(&output);
            let first = reading.next().await?;
            if let Some(turns) = self.bulky_turns.get() {
                // Not here, where other queries may be waiting for the same states.
                postponed = Some((turns, first, reading));
                return Ok((self.concat(&[])?, false));
            }
            Ok((self.aggregate(morsel, first, reading).await?, true))
        };
        let (mut states, was_cached) = match self.place(morsel) {
            None => (unless_bulky.await?.0, false),
            Some((cache, key)) => {
                cache
                    .get_or_compute_if(key, &morsel.account, unless_bulky)
                    .await?
            }
        };
        let groups = if was_cached { morsel.group_count() } else { 0 };
        morsel.scan.counters.row_groups_from_cache.add(groups);

        let _turn;
        if let Some((turns, first, mut reading)) = postponed {
            _turn = reading.without_core(turns.acquire()).await;
            states = self.aggregate(morsel, first, reading).await?;
            if let Some((cache, key)) = self.place(morsel) {
                states = cache.insert(key, states)?;
            }
        }
        if states.get_array_memory_size() > BULKY_BYTES.get() {
            let turns = morsel.scan.query.resources.cores.div_ceil(2);
            self.bulky_turns.get_or_init(|| Semaphore::new(turns));
            let whole_queue = results.reserve_many(results.max_capacity()).await;
            if let Some(place) = whole_queue.ok().and_then(|mut it| it.next()) {
                place.send(states);
            }
        } else if states.num_rows() > 0 {
            let _ = results.send(states).await;
        }
        Ok(())
    }

    pub fn has_cached(&self, morsel: &Morsel) -> bool {
        self.place(morsel)
            .is_some_and(|(cache, key)| cache.has(key))
    }

    /// The keys, then a state for each measure. All the measures must take weights.
    pub(super) fn states(&self, rows: &mut Weighted, interrupt: &Interrupt) -> Result<RecordBatch> {
        let values = self
            .input
            .formulas
            .iter()
            .map(|it| it.evaluate(rows, interrupt));
        let mut columns: Vec<_> = values.try_collect()?;
        let key_count = self.operators.states.fields().len() - self.measures.len();
        let mut arguments = columns.split_off(key_count).into_iter();
        for measure in &self.measures {
            let (argument, weights) = (
                measure.argument().and_then(|_| arguments.next()),
                &rows.weights,
            );
            columns.push(match (measure, argument) {
                (_, None) => weights.clone(),
                (Measure::Count(_), Some(values)) => where_not_null(weights, &values),
                (Measure::Sum(_), Some(values)) => weighted_sums(&values, weights)?,
                (Measure::Percentile(Scalar::Float(of), _), _)
                    if of.is(Fixed::Duration)
                        && let Some(states) = &rows.durations =>
                {
                    states.clone()
                }
                (Measure::Percentile(..), Some(values)) => {
                    percentile::states(values.as_primitive(), weights.as_primitive())
                }
                // To the least and the greatest, it does not matter how many rows have a value.
                (_, Some(values)) => values,
            });
        }
        Ok(RecordBatch::try_new(
            self.operators.states.clone(),
            columns,
        )?)
    }

    pub(super) fn concat(&self, states: &[RecordBatch]) -> Result<RecordBatch> {
        Ok(concat_batches(&self.operators.states, states)?)
    }

    /// Where the states of a morsel are cached, if they can be.
    fn place<'a>(&self, morsel: &'a Morsel) -> Option<(&'a AggregateCache, Digest)> {
        Some((
            morsel.scan.query.resources.aggregate_cache.as_ref()?,
            self.key(morsel)?,
        ))
    }

    fn key(&self, morsel: &Morsel) -> Option<Digest> {
        // What the other side of a join finds depends on the snapshot.
        let is_lasting = morsel.scan.request.joined_to.is_none();
        let rows = morsel.identity().filter(|_| is_lasting)?;
        Some(Digest::of(("morsel", self.fingerprint, rows)))
    }

    /// Divides rows among runs of the operator. One that is short of memory gives its groups out early,
    /// but without keys it fails instead. So distinct values are then gathered a slice at a time.
    fn runs_of(&self, rows: Vec<RecordBatch>) -> Vec<Vec<RecordBatch>> {
        let has_keys = self.operators.places.first().is_none_or(|it| it.start > 0);
        let is_distinct = |it: &Measure| matches!(it, Measure::CountDistinct(_));
        if has_keys || !self.measures.iter().any(is_distinct) {
            return Vec::from_iter((!rows.is_empty()).then_some(rows));
        }
        let each = rows.into_iter().flat_map(|it| slices(it, SLICE_BYTES_MAX));
        each.map(|slice| vec![slice]).collect()
    }

    /// `next` is what the `reading` gave last. Its permit lasts to the end, or every morsel in flight
    /// could be left waiting with its rows decoded.
    async fn aggregate(
        &self,
        morsel: &Morsel,
        mut next: Option<(usize, Selected)>,
        mut reading: Reading<'_>,
    ) -> Result<RecordBatch> {
        let query = &morsel.scan.query;
        let takes_weights = self.measures.iter().all(Measure::takes_weights);
        let (mut states, mut uncounted) = (Vec::new(), Vec::new());
        while let Some((place, mut rows)) = next {
            if let Some(buckets) = self.buckets {
                rows.round_times(buckets, morsel.candidates[place].wanted_times())?;
            }
            match if takes_weights {
                Weighted::of_rows(&mut rows, &self.input.columns)?
            } else {
                None
            } {
                Some(mut counted) => states.push(self.states(&mut counted, &query.interrupt)?),
                None => uncounted.push(self.input.project(&mut rows, &query.interrupt)?),
            }
            drop(rows);
            next = reading.next().await?;
        }
        for rows in self.runs_of(uncounted) {
            let rows = stream::iter(rows).map(Ok).boxed();
            let operator = self.operators.over(rows, AggregateMode::Partial)?;
            states.extend(collect(operator, query.operators.clone()).await?);
        }
        Ok(compacted(&concat_batches(
            &self.operators.states,
            &states,
        )?)?)
    }
}

/// Each weight, or 0 where the value is NULL.
fn where_not_null(weights: &ArrayRef, values: &ArrayRef) -> ArrayRef {
    let Some(is_valid) = values.logical_nulls() else {
        return weights.clone();
    };
    let weights = weights
        .as_primitive::<Int64Type>()
        .values()
        .iter()
        .zip(&is_valid);
    std::sync::Arc::new(Int64Array::from_iter_values(
        weights.map(|(&n, is_valid)| n * i64::from(is_valid)),
    ))
}
