//! Percentiles, from counts of rounded values.
//!
//! Each value is rounded by at most 1%, and the state is how many rows have each rounded value. The
//! percentile is the first of those at which the count reaches its rank, so the rank is exact and
//! the value within 1%. States merge by adding, so the answer is the same in whatever order rows are
//! read, on however many nodes, and whether they are counted one by one or many at a time.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, BooleanArray, Float64Array, Int64Array, RecordBatch},
    buffer::OffsetBuffer,
    compute::cast,
    datatypes::{DataType, Field, FieldRef, Schema},
};
use datafusion::{
    common::{Result, ScalarValue, plan_err},
    functions_aggregate::{
        approx_median::ApproxMedian, approx_percentile_cont::ApproxPercentileCont,
        approx_percentile_cont_with_weight::ApproxPercentileContWithWeight,
    },
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, EmitTo, GroupsAccumulator,
        Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};

use super::{
    float_sums::floats,
    histogram::{Histogram, Rounded, at_ranks, read_state, write_state},
    percentile_by_weight::WeightedPercentile,
};

/// SQL's `approx_percentile_cont`, in place of DataFusion's, and the measure of that name.
pub fn percentile_function() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> =
        LazyLock::new(|| Percentile::like(ApproxPercentileCont::new(), Form::Plain));
    FUNCTION.clone()
}

/// It, and its two relatives in SQL. DataFusion's own depend on the order of their rows.
pub fn percentile_functions() -> [Arc<AggregateUDF>; 3] {
    [
        percentile_function(),
        Percentile::like(ApproxMedian::new(), Form::Median),
        Percentile::like(ApproxPercentileContWithWeight::new(), Form::Weighted),
    ]
}

/// A state for each value, which stands for as many rows as its weight says.
pub(super) fn states(values: &Float64Array, weights: &Int64Array) -> ArrayRef {
    let each = values.iter().zip(weights.values());
    states_of(each.map(|(value, &weight)| value.map(|it| (Rounded::of(it), weight as u64))))
}

/// A state for each list of values with their counts.
pub(super) fn states_of(
    lists: impl Iterator<Item = impl IntoIterator<Item = (Rounded, u64)>>,
) -> ArrayRef {
    let mut bytes = Vec::new();
    let offsets = OffsetBuffer::from_lengths(lists.map(|counts| {
        let start = bytes.len();
        write_state(counts.into_iter(), &mut bytes);
        bytes.len() - start
    }));
    bytes.shrink_to_fit();
    Arc::new(BinaryArray::new(offsets, bytes.into(), None))
}

/// Each rounded value in some states, with the number of its state and its count.
pub(crate) fn counts_of_values(states: &ArrayRef) -> impl Iterator<Item = (usize, f64, u64)> {
    let states = states.as_binary::<i32>().iter().enumerate();
    states.flat_map(|(row, state)| {
        read_state(state.unwrap_or_default()).map(move |(it, count)| (row, it.value(), count))
    })
}

/// It takes what DataFusion's takes. A number of centroids is ignored.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile(AggregateUDF, Form);

/// What follows the value among the arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Form {
    /// The rank.
    Plain,
    /// Nothing.
    Median,
    /// A weight, and the rank.
    Weighted,
}

/// What a call asks for.
#[derive(Debug)]
pub(super) struct Wanted {
    rank: f64,
    is_descending: bool,
    data_type: DataType,
}

impl Percentile {
    fn like(function: impl Into<AggregateUDF>, form: Form) -> Arc<AggregateUDF> {
        Arc::new(Self(function.into(), form).into())
    }

    fn wanted(&self, call: &AccumulatorArgs) -> Result<Wanted> {
        let name = self.name();
        if call.is_distinct {
            return Err(crate::QueryError::Invalid(format!(
                "DISTINCT in {name}, beside other aggregates, is not supported: select the distinct values in a subquery"
            ))
            .into());
        }
        let no_rows = RecordBatch::new_empty(Schema::empty().into());
        let rank_at = |place: usize, ordinal| match call.exprs[place].evaluate(&no_rows) {
            Ok(ColumnarValue::Scalar(ScalarValue::Float64(Some(rank @ 0.0..=1.0)))) => Ok(rank),
            _ => plan_err!("the {ordinal} argument of {name} must be a constant from 0 to 1"),
        };
        Ok(Wanted {
            rank: match self.1 {
                Form::Plain => rank_at(1, "second")?,
                Form::Median => 0.5,
                Form::Weighted => rank_at(2, "third")?,
            },
            is_descending: (call.order_bys.first()).is_some_and(|key| key.options.descending),
            data_type: call.return_type().clone(),
        })
    }
}

impl Wanted {
    /// A result for each list of counts, which is in the order of its values.
    pub fn results(&self, lists: impl Iterator<Item = Vec<(Rounded, u64)>>) -> Result<ArrayRef> {
        let values = Float64Array::from_iter(lists.map(|mut counts| {
            if self.is_descending {
                counts.reverse();
            }
            Some(at_ranks(counts, &[self.rank])?[0].0.value())
        }));
        let rows = values.len();
        (ColumnarValue::Array(Arc::new(values)).cast_to(&self.data_type, None)?).into_array(rows)
    }
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn supports_within_group_clause(&self) -> bool {
        self.0.supports_within_group_clause()
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let name = format!("{}[counts]", call.name);
        Ok(vec![Field::new(name, DataType::Binary, true).into()])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let wanted = self.wanted(&call)?;
        Ok(match self.1 {
            Form::Weighted => Box::new(WeightedPercentile::new(wanted)),
            Form::Plain | Form::Median => Percentiles::new(wanted),
        })
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        self.1 != Form::Weighted
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Percentiles::new(self.wanted(&call)?))
    }
}

/// Those of some groups.
#[derive(Debug, Default)]
struct Histograms {
    each: Vec<Histogram>,
    heap_bytes: usize,
}

impl Histograms {
    #[inline]
    fn add(&mut self, group: usize, value: Rounded, rows: u64) {
        self.each[group].add(value, rows, &mut self.heap_bytes);
    }

    fn grow_to(&mut self, group_count: usize) {
        self.each.resize_with(group_count, Histogram::default);
    }

    /// Adds each state to its group.
    fn merge(&mut self, states: &ArrayRef, groups: impl Iterator<Item = usize>) {
        for (state, group) in states.as_binary::<i32>().iter().zip(groups) {
            self.each[group].merge(state.unwrap_or_default(), &mut self.heap_bytes);
        }
    }

    fn iter(&self) -> impl Iterator<Item = &Histogram> {
        self.each.iter()
    }

    fn states(&self) -> ArrayRef {
        states_of(self.iter().map(Histogram::counts))
    }

    fn memory_bytes(&self) -> usize {
        self.each.capacity() * size_of::<Histogram>() + self.heap_bytes
    }

    fn take(&mut self, groups: EmitTo) -> Self {
        let each = groups.take_needed(&mut self.each);
        let heap_bytes = each.iter().map(Histogram::heap_bytes).sum();
        self.heap_bytes -= heap_bytes;
        Self { each, heap_bytes }
    }
}

/// The percentile of some groups, or of the only one.
#[derive(Debug)]
struct Percentiles {
    wanted: Wanted,
    histograms: Histograms,
}

impl Percentiles {
    fn new(wanted: Wanted) -> Box<Self> {
        let histograms = Histograms::default();
        Box::new(Self { wanted, histograms })
    }

    fn update(
        &mut self,
        values: &ArrayRef,
        groups: impl Iterator<Item = usize>,
        filter: Option<&BooleanArray>,
    ) -> Result<()> {
        for (value, group) in floats(&cast(values, &DataType::Float64)?, filter).zip(groups) {
            if let Some(value) = value {
                self.histograms.add(group, Rounded::of(value), 1);
            }
        }
        Ok(())
    }

    fn results(&self, histograms: &Histograms) -> Result<ArrayRef> {
        (self.wanted).results(histograms.iter().map(Histogram::sorted_counts))
    }
}

impl Accumulator for Percentiles {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.histograms.grow_to(1);
        self.update(&arguments[0], std::iter::repeat(0), None)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.histograms.grow_to(1);
        self.histograms.merge(&states[0], std::iter::repeat(0));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.histograms.grow_to(1);
        Ok(vec![ScalarValue::try_from_array(
            &self.histograms.states(),
            0,
        )?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.histograms.grow_to(1);
        ScalarValue::try_from_array(&self.results(&self.histograms)?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.histograms.memory_bytes()
    }
}

impl GroupsAccumulator for Percentiles {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.histograms.grow_to(group_count);
        self.update(&arguments[0], groups.iter().copied(), filter)
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let values = cast(&arguments[0], &DataType::Float64)?;
        let counts = floats(&values, filter).map(|value| value.map(|it| (Rounded::of(it), 1)));
        Ok(vec![states_of(counts)])
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.histograms.grow_to(count);
        self.histograms.merge(&states[0], groups.iter().copied());
        Ok(())
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.histograms.take(groups).states()])
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let histograms = self.histograms.take(groups);
        self.results(&histograms)
    }

    fn size(&self) -> usize {
        self.histograms.memory_bytes()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn counts(rank: f64) -> Box<dyn Accumulator> {
        Percentiles::new(Wanted {
            rank,
            is_descending: false,
            data_type: DataType::Float64,
        })
    }

    fn value() -> impl Strategy<Value = f64> {
        prop_oneof![
            (any::<i64>(), 0..63).prop_map(|(bits, shift)| (bits >> shift) as f64),
            (0..3_000).prop_map(f64::from),
            -1e3..1e3,
            prop::num::f64::NORMAL
        ]
    }

    proptest! {
        #[test]
        fn the_rank_is_exact_and_the_value_within_a_hundredth(
            rows in prop_oneof![
                prop::collection::vec((value(), 1..5i64), 1..200),
                prop::collection::vec(((900..30_000).prop_map(f64::from), 1..200i64), 1..500),
            ],
            percent in 0..=100usize,
        ) {
            let (values, weights): (Vec<f64>, Vec<i64>) = rows.iter().copied().unzip();
            let mut all: Vec<f64> = rows.iter().flat_map(|&(value, weight)| vec![value; weight as usize]).collect();
            let [mut by_rows, mut by_weights, mut merged] = [(); 3].map(|()| counts(percent as f64 / 100.0));
            by_rows.update_batch(&[Arc::new(Float64Array::from(all.clone()))]).unwrap();
            by_weights.merge_batch(&[states(&values.into(), &weights.into())]).unwrap();
            merged.merge_batch(&[by_rows.state().unwrap()[0].to_array().unwrap()]).unwrap();

            all.sort_by(f64::total_cmp);
            let exact = all[(percent * all.len()).div_ceil(100).max(1) - 1];
            let found = f64::try_from(by_rows.evaluate().unwrap()).unwrap();
            prop_assert!((found - exact).abs() <= exact.abs() / 100.0, "{} for {}", found, exact);
            prop_assert_eq!([by_weights.evaluate().unwrap(), merged.evaluate().unwrap()], [found; 2].map(ScalarValue::from));
        }
    }
}
