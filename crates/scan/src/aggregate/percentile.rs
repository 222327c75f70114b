//! Percentiles, from counts of rounded values.
//!
//! Each value is rounded by at most 1%, and the state is how many rows have each rounded value. The
//! percentile is the first of those at which the count reaches its rank, so the rank is exact and
//! the value within 1%. States merge by adding, so the answer is the same in whatever order rows are
//! read, on however many nodes, and whether they are counted one by one or many at a time.
//!
//! Each power of ten is cut into 170 buckets, at round numbers. A value on an edge stays as it is,
//! and so does an integer below 1,000. Any other becomes the middle of its bucket:
//!
//! ```text
//! 200 ms ─▶ 200 ms      203.7 ms ─▶ 203.75 ms      503 ─▶ 503      0.1234 ─▶ 0.123
//! ```

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock},
};

use arrow::{
    array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, ListArray, RecordBatch},
    buffer::OffsetBuffer,
    compute::cast,
    datatypes::{DataType, Field, FieldRef, Float64Type, Schema},
};
use datafusion::{
    common::{Result, ScalarValue, plan_err},
    functions_aggregate::approx_percentile_cont::ApproxPercentileCont,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};

/// Within a power of ten, scaled to start at 1,000: from where on buckets have each width.
const WIDTHS: [(f64, f64); 4] = [(5000.0, 100.0), (2500.0, 50.0), (2000.0, 25.0), (0.0, 20.0)];
const POWERS: [u64; 13] = {
    let (mut powers, mut exponent) = ([1; 13], 1);
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};
/// Such as a status or a count of retries.
const EXACT_INTEGERS_BELOW: f64 = 1000.0;

/// SQL's `approx_percentile_cont`, in place of DataFusion's, and the measure of that name.
pub fn percentile_function() -> Arc<AggregateUDF> {
    static FUNCTION: LazyLock<Arc<AggregateUDF>> =
        LazyLock::new(|| Arc::new(Percentile::default().into()));
    FUNCTION.clone()
}

/// A state for each value, which stands for as many rows as its weight says.
pub(super) fn states(values: &Float64Array, weights: &Int64Array) -> ArrayRef {
    let pairs = values
        .iter()
        .zip(weights.values())
        .filter_map(|(value, &weight)| Some([rounded(value?), weight as f64]));
    let lengths = values
        .iter()
        .map(|value| if value.is_some() { 2 } else { 0 });
    Arc::new(lists(lengths, pairs.flatten()))
}

/// A state for each list of values with their weights.
pub(super) fn states_of_counts<I>(counts: impl Iterator<Item = I> + Clone) -> ArrayRef
where
    I: ExactSizeIterator<Item = (f64, i64)>,
{
    let pairs = counts
        .clone()
        .flatten()
        .map(|(value, weight)| [rounded(value), weight as f64]);
    Arc::new(lists(counts.map(|it| 2 * it.len()), pairs.flatten()))
}

/// Each rounded value in some states, with the number of its state and its count.
pub(crate) fn counts_of_values(states: &ArrayRef) -> impl Iterator<Item = (usize, f64, u64)> {
    let states = states.as_list::<i32>();
    let (numbers, offsets) = (
        states.values().as_primitive::<Float64Type>().values(),
        states.offsets(),
    );
    let valid = (0..states.len()).filter(|&row| states.is_valid(row));
    valid.flat_map(move |row| {
        let pairs = numbers[offsets[row] as usize..offsets[row + 1] as usize].as_chunks();
        let each = pairs.0.iter();
        each.map(move |&[value, count]| (row, value, count as u64))
    })
}

/// A state is a list of numbers: a rounded value, its count, the next value, and so on.
fn lists(
    lengths: impl IntoIterator<Item = usize>,
    numbers: impl Iterator<Item = f64>,
) -> ListArray {
    let numbers = Arc::new(Float64Array::from_iter_values(numbers));
    ListArray::new(
        item().into(),
        OffsetBuffer::from_lengths(lengths),
        numbers,
        None,
    )
}

fn item() -> Field {
    Field::new_list_field(DataType::Float64, true)
}

fn rounded(value: f64) -> f64 {
    // Durations are such integers, and this spares them a logarithm and a power.
    let integer = value as u64;
    if (10_000..1 << 53).contains(&integer) && integer as f64 == value {
        let power = POWERS[integer.ilog10() as usize - 3];
        let below = |(from, _): &(f64, f64)| integer < *from as u64 * power;
        let width = WIDTHS[WIDTHS.iter().filter(|it| below(it)).count()].1 as u64 * power;
        let excess = integer % width;
        return (integer - excess + if excess == 0 { 0 } else { width / 2 }) as f64;
    }
    let size = value.abs();
    if !(1e-300..1e300).contains(&size) || size < EXACT_INTEGERS_BELOW && size.fract() == 0.0 {
        // Adding 0 makes -0 and 0 one.
        return value + 0.0;
    }
    let exponent = size.log10().floor() as i32 - 3;
    // The power is exact, where its inverse would not be.
    let power = 10f64.powi(exponent.abs());
    let unscaled = |scaled: f64| {
        if exponent < 0 {
            scaled / power
        } else {
            scaled * power
        }
    };
    let scaled = if exponent < 0 {
        size * power
    } else {
        size / power
    };
    let (_, width) = WIDTHS
        .into_iter()
        .find(|&(from, _)| scaled >= from)
        .unwrap_or(WIDTHS[3]);
    // The logarithm of a value just under a power of ten may round up to it.
    let width = if scaled < 1000.0 { 10.0 } else { width };
    let start = (scaled / width).floor() * width;
    if size == unscaled(start) || size == unscaled(start + width) {
        return value;
    }
    unscaled(start + width / 2.0).copysign(value)
}

/// It takes what DataFusion's takes. A number of centroids is ignored.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
struct Percentile(ApproxPercentileCont);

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
        true
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![
            Field::new_list(format!("{}[counts]", call.name), item(), true).into(),
        ])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if call.is_distinct {
            return Err(crate::QueryError::Invalid(format!(
                "DISTINCT in {}, beside other aggregates, is not supported: select the distinct values in a subquery",
                self.name()
            ))
            .into());
        }
        let no_rows = RecordBatch::new_empty(Schema::empty().into());
        let Ok(ColumnarValue::Scalar(ScalarValue::Float64(Some(rank @ 0.0..=1.0)))) =
            call.exprs[1].evaluate(&no_rows)
        else {
            return plan_err!(
                "the second argument of {} must be a constant from 0 to 1",
                self.name()
            );
        };
        let is_descending = call
            .order_bys
            .first()
            .is_some_and(|key| key.options.descending);
        Ok(Box::new(Counts {
            rank,
            is_descending,
            data_type: call.return_type().clone(),
            of_values: HashMap::default(),
        }))
    }
}

#[derive(Debug)]
struct Counts {
    rank: f64,
    is_descending: bool,
    data_type: DataType,
    /// By the bits of the rounded value.
    of_values: HashMap<u64, f64, ahash::RandomState>,
}

impl Counts {
    /// The first value at which so many rows have been counted.
    fn reached_after(&self, mut rows: f64) -> Option<f64> {
        let counts = self
            .of_values
            .iter()
            .map(|(&value, &count)| (f64::from_bits(value), count));
        let mut counts: Vec<_> = counts.collect();
        counts.sort_unstable_by(|a, b| {
            if self.is_descending {
                b.0.total_cmp(&a.0)
            } else {
                a.0.total_cmp(&b.0)
            }
        });
        let reaches = |&(_, count): &(f64, f64)| {
            rows -= count;
            rows <= 0.0
        };
        counts.into_iter().find(reaches).map(|(value, _)| value)
    }
}

impl Accumulator for Counts {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let values = cast(&arguments[0], &DataType::Float64)?;
        for value in values.as_primitive::<Float64Type>().iter().flatten() {
            *self.of_values.entry(rounded(value).to_bits()).or_default() += 1.0;
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for (_, value, count) in counts_of_values(&states[0]) {
            *self.of_values.entry(value.to_bits()).or_default() += count as f64;
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let numbers = self
            .of_values
            .iter()
            .flat_map(|(&value, &count)| [f64::from_bits(value), count]);
        Ok(vec![ScalarValue::List(
            lists([2 * self.of_values.len()], numbers).into(),
        )])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A hair less, since 0.07 × 100 is a hair over 7.
        let rows = self.rank * self.of_values.values().sum::<f64>() * (1.0 - 2.0 * f64::EPSILON);
        ScalarValue::Float64(self.reached_after(rows)).cast_to(&self.data_type)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.of_values.capacity() * 20
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn counts(rank: f64) -> Counts {
        Counts {
            rank,
            is_descending: false,
            data_type: DataType::Float64,
            of_values: HashMap::default(),
        }
    }

    #[test]
    fn round_numbers_stay_and_others_go_to_a_middle() {
        for (value, expected) in [
            (2e8, 2e8),
            (203.7e6, 203.75e6),
            (503.0, 503.0),
            (0.1234, 0.123),
            (-1001.0, -1010.0),
            (0.3, 0.3),
            (1e15 - 1.0, 0.995e15),
        ] {
            assert_eq!(rounded(value), expected, "{value}");
        }
    }

    fn value() -> impl Strategy<Value = f64> {
        prop_oneof![
            (any::<i64>(), 0..63).prop_map(|(bits, shift)| (bits >> shift) as f64),
            -1e3..1e3,
            prop::num::f64::NORMAL
        ]
    }

    proptest! {
        #[test]
        fn the_rank_is_exact_and_the_value_within_a_hundredth(
            rows in prop::collection::vec((value(), 1..5i64), 1..200),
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
