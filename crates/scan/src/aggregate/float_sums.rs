//! `sum` and `avg` of floats that do not depend on the order of the rows.
//!
//! Each addition of floats rounds, so a plain total depends on which morsel finished first. Here a
//! total is kept exactly, as a few floats whose digits do not overlap (Shewchuk's expansions, as in
//! Python's `math.fsum`), and is rounded once at the end. Only a subtotal beyond the largest float
//! is not exact: it becomes infinite.

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Float64Array},
    datatypes::{DataType, Float64Type},
};
use datafusion::{
    common::{Result, ScalarValue},
    logical_expr::{Accumulator, EmitTo, GroupsAccumulator},
};

/// The type of the partial state: the count, then the parts, each in eight little-endian bytes.
pub(super) const STATE: DataType = DataType::Binary;

/// The exact sum of some floats.
#[derive(Clone, Debug, Default)]
pub struct FloatTotal {
    count: u64,
    /// From the smallest to the largest. One that is not finite is the only one.
    parts: Vec<f64>,
}

impl FloatTotal {
    /// Adds one more term.
    pub fn push(&mut self, value: f64) {
        self.count += 1;
        self.add(value);
    }

    /// Adds a product as one more term, with all its digits.
    pub fn push_product(&mut self, one: f64, other: f64) {
        let product = one * other;
        self.push(product);
        let error = one.mul_add(other, -product);
        if error != 0.0 && product.is_finite() {
            self.add(error);
        }
    }

    /// How many terms it has.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// For the total of `x * y`, given those of `x` and `y`: the sum of the products of their deviations
    /// from their means. Nothing is rounded before the subtraction, so no digit is lost to it.
    pub fn about_means(&self, x: &Self, y: &Self) -> f64 {
        let (mut scaled, count) = (Self::default(), self.count as f64);
        for &part in &self.parts {
            scaled.push_product(part, count);
        }
        for &of_x in &x.parts {
            for &of_y in &y.parts {
                scaled.push_product(-of_x, of_y);
            }
        }
        scaled.rounded() / count
    }

    fn add(&mut self, mut value: f64) {
        let mut kept = 0;
        for place in 0..self.parts.len() {
            let part = self.parts[place];
            let sum = value + part;
            let taken = sum - value;
            let error = (value - (sum - taken)) + (part - taken);
            if error != 0.0 {
                self.parts[kept] = error;
                kept += 1;
            }
            value = sum;
        }
        self.parts
            .truncate(if value.is_finite() { kept } else { 0 });
        self.parts.push(value);
    }

    /// The nearest float, and of two the even one.
    pub fn rounded(&self) -> f64 {
        let mut parts = self.parts.iter().rev();
        let mut sum = 0.0;
        while let Some(&part) = parts.next() {
            let before = sum;
            sum += part;
            let error = part - (sum - before);
            if error != 0.0 && sum.is_finite() {
                // If that was a tie, the smaller parts say on which side of it the total lies.
                let is_beyond = parts
                    .next()
                    .is_some_and(|next| (*next < 0.0) == (error < 0.0));
                let other = sum + 2.0 * error;
                return if is_beyond && other - sum == 2.0 * error {
                    other
                } else {
                    sum
                };
            }
        }
        sum
    }

    /// What [`Self::merge`] takes. `None` if it has no terms.
    pub fn state(&self) -> Option<Vec<u8>> {
        let parts = self.parts.iter().flat_map(|it| it.to_le_bytes());
        (self.count > 0).then(|| self.count.to_le_bytes().into_iter().chain(parts).collect())
    }

    /// Adds the terms of another.
    pub fn merge(&mut self, state: &[u8]) {
        if let [count, parts @ ..] = state.as_chunks().0 {
            self.count += u64::from_le_bytes(*count);
            parts
                .iter()
                .for_each(|it| self.add(f64::from_le_bytes(*it)));
        }
    }

    /// Beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.parts.capacity() * size_of::<f64>()
    }
}

/// The totals of some groups, or of the only one.
#[derive(Debug)]
pub(super) struct FloatSums {
    totals: Vec<FloatTotal>,
    heap_bytes: usize,
    is_average: bool,
}

impl FloatSums {
    pub fn new(is_average: bool) -> Box<Self> {
        Box::new(Self {
            totals: Vec::new(),
            heap_bytes: 0,
            is_average,
        })
    }

    /// Applies `change` to the group of each value that is not NULL.
    fn each<T>(
        &mut self,
        values: impl Iterator<Item = (Option<T>, usize)>,
        group_count: usize,
        change: impl Fn(&mut FloatTotal, T),
    ) {
        self.totals.resize(group_count, FloatTotal::default());
        for (value, group) in values {
            if let Some(value) = value {
                let total = &mut self.totals[group];
                self.heap_bytes -= total.heap_bytes();
                change(total, value);
                self.heap_bytes += total.heap_bytes();
            }
        }
    }

    fn take(&mut self, groups: EmitTo) -> Vec<FloatTotal> {
        let taken = groups.take_needed(&mut self.totals);
        self.heap_bytes -= taken.iter().map(FloatTotal::heap_bytes).sum::<usize>();
        taken
    }

    fn result(&self, total: &FloatTotal) -> Option<f64> {
        let divisor = if self.is_average { total.count } else { 1 };
        (total.count > 0).then(|| total.rounded() / divisor as f64)
    }
}

fn floats<'a>(
    values: &'a ArrayRef,
    filter: Option<&'a BooleanArray>,
) -> impl Iterator<Item = Option<f64>> {
    let passes = move |row| filter.is_none_or(|it| it.is_valid(row) && it.value(row));
    let values = values.as_primitive::<Float64Type>().iter().enumerate();
    values.map(move |(row, value)| value.filter(|_| passes(row)))
}

impl Accumulator for FloatSums {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.each(
            floats(&values[0], None).map(|it| (it, 0)),
            1,
            FloatTotal::push,
        );
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let state = self.totals.first().and_then(FloatTotal::state);
        Ok(vec![ScalarValue::Binary(state)])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let states = states[0].as_binary::<i32>().iter();
        self.each(states.map(|it| (it, 0)), 1, FloatTotal::merge);
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.totals.first().and_then(|it| self.result(it)).into())
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}

impl GroupsAccumulator for FloatSums {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        let values = floats(&values[0], filter).zip(groups.iter().copied());
        self.each(values, group_count, FloatTotal::push);
        Ok(())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let state = |value: f64| [1u64.to_le_bytes(), value.to_le_bytes()].concat();
        let states = floats(&values[0], filter).map(|it| it.map(state));
        Ok(vec![Arc::new(BinaryArray::from_iter(states))])
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let states = BinaryArray::from_iter(self.take(groups).iter().map(FloatTotal::state));
        Ok(vec![Arc::new(states)])
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        let states = states[0].as_binary::<i32>().iter();
        self.each(states.zip(groups.iter().copied()), count, FloatTotal::merge);
        Ok(())
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let totals = self.take(groups);
        let results = totals.iter().map(|it| self.result(it));
        Ok(Arc::new(Float64Array::from_iter(results)))
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<FloatTotal>() + self.heap_bytes
    }
}

/// The total of the distinct values. Its state is their bytes.
#[derive(Debug)]
pub(super) struct DistinctFloatSum {
    /// How often each value, by its bits, is among the rows. A window may drop some of those again.
    copies: HashMap<u64, u64>,
    of_distinct: Box<FloatSums>,
}

impl DistinctFloatSum {
    pub fn new(is_average: bool) -> Box<Self> {
        Box::new(Self {
            copies: HashMap::new(),
            of_distinct: FloatSums::new(is_average),
        })
    }

    fn insert(&mut self, bits: u64) {
        let copies = self.copies.entry(bits).or_default();
        *copies += 1;
        if *copies == 1 {
            let value = [(Some(f64::from_bits(bits)), 0)].into_iter();
            self.of_distinct.each(value, 1, FloatTotal::push);
        }
    }
}

/// The two zeros are one value.
fn bits(values: &ArrayRef) -> impl Iterator<Item = u64> {
    floats(values, None)
        .flatten()
        .map(|it| (it + 0.0).to_bits())
}

impl Accumulator for DistinctFloatSum {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        bits(&values[0]).for_each(|it| self.insert(it));
        Ok(())
    }

    /// An infinity cannot be subtracted, so the rest is added up again.
    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for leaving in bits(&values[0]) {
            self.copies.entry(leaving).and_modify(|it| *it -= 1);
        }
        self.copies.retain(|_, copies| *copies > 0);
        self.of_distinct = FloatSums::new(self.of_distinct.is_average);
        let rest = self.copies.keys().map(|it| (Some(f64::from_bits(*it)), 0));
        self.of_distinct.each(rest, 1, FloatTotal::push);
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let bytes = self.copies.keys().flat_map(|it| it.to_le_bytes());
        Ok(vec![ScalarValue::Binary(Some(bytes.collect()))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i32>().iter().flatten() {
            let values = state.as_chunks().0.iter();
            values.for_each(|it| self.insert(u64::from_le_bytes(*it)));
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Accumulator::evaluate(&mut *self.of_distinct)
    }

    fn size(&self) -> usize {
        self.copies.capacity() * size_of::<(u64, u64)>() + Accumulator::size(&*self.of_distinct)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// By way of the states of runs of so many values.
    fn sum(values: &[f64], run: usize) -> f64 {
        let mut all = FloatTotal::default();
        for run in values.chunks(run) {
            let mut total = FloatTotal::default();
            run.iter().for_each(|&it| total.push(it));
            all.merge(&total.state().unwrap());
        }
        all.rounded()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// Few digits far apart make many ties.
        #[test]
        fn any_order_and_any_division_give_the_nearest_float_to_the_true_sum(
            terms in prop::collection::vec((-3..=3_i128, 0..110), 1..8),
            run in 1..8_usize,
        ) {
            let integers = Vec::from_iter(terms.iter().map(|(digits, shift)| digits << shift));
            let values = Vec::from_iter(integers.iter().map(|&it| it as f64));
            prop_assert_eq!(sum(&values, run), integers.iter().sum::<i128>() as f64);
        }
    }

    #[test]
    fn what_is_not_finite_stays_so() {
        assert_eq!(sum(&[0.1, 1e20, f64::INFINITY, 0.2], 2), f64::INFINITY);
        assert_eq!(sum(&[-f64::MAX, -f64::MAX], 2), f64::NEG_INFINITY);
        assert!(sum(&[f64::INFINITY, 1.0, f64::NEG_INFINITY], 1).is_nan());
    }
}
