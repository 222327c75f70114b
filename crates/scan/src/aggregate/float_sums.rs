//! `sum` and `avg` of floats that do not depend on the order of the rows: see [`FloatTotal`].

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Float64Array},
    datatypes::{DataType, Float64Type},
};
use datafusion::{
    common::{Result, ScalarValue},
    logical_expr::{Accumulator, EmitTo, GroupsAccumulator},
};
use stratum_kernels::FloatTotal;

/// The type of the partial state: the count, then the parts, each in eight little-endian bytes.
pub(super) const STATE: DataType = DataType::Binary;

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
        let divisor = if self.is_average { total.count() } else { 1 };
        (total.count() > 0).then(|| total.rounded() / divisor as f64)
    }
}

pub(super) fn floats<'a>(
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
