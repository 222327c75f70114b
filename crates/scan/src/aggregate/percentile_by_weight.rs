//! A percentile in which each row counts as much as its weight.
//!
//! Values are rounded as for any percentile. The weights of each are summed exactly, so the answer is the same in
//! whatever order rows are read. As bytes, a state has for each value its bits, a length and its [`FloatTotal`].

use std::collections::BTreeMap;

use arrow::{
    array::{ArrayRef, AsArray},
    compute::cast,
    datatypes::DataType,
};
use bytes::{Buf, BufMut};
use datafusion::{
    common::{Result, ScalarValue},
    logical_expr::Accumulator,
};
use stratum_kernels::FloatTotal;

use super::{
    float_sums::floats,
    histogram::{Rounded, sort_by_value},
    percentile::Wanted,
};
use crate::QueryError;

/// No sum of weights then overflows, and no scale does either.
const WEIGHTS: std::ops::RangeInclusive<f64> = 1e-200..=1e200;

#[derive(Debug)]
pub(super) struct WeightedPercentile {
    wanted: Wanted,
    /// By the bits of the rounded value.
    weights: BTreeMap<u64, FloatTotal>,
    heap_bytes: usize,
}

impl WeightedPercentile {
    pub fn new(wanted: Wanted) -> Self {
        Self {
            wanted,
            weights: BTreeMap::new(),
            heap_bytes: 0,
        }
    }

    fn add(&mut self, bits: u64, change: impl FnOnce(&mut FloatTotal)) {
        let total = self.weights.entry(bits).or_default();
        self.heap_bytes -= total.heap_bytes();
        change(total);
        self.heap_bytes += total.heap_bytes();
    }
}

impl Accumulator for WeightedPercentile {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let values = cast(&arguments[0], &DataType::Float64)?;
        let weights = cast(&arguments[1], &DataType::Float64)?;
        for row in floats(&values, None).zip(floats(&weights, None)) {
            match row {
                (None, _) | (_, None | Some(0.0)) => {}
                (Some(value), Some(weight)) if WEIGHTS.contains(&weight) => {
                    self.add(Rounded::of(value).value().to_bits(), |it| it.push(weight));
                }
                _ => {
                    let rule = "a weight in approx_percentile_cont_with_weight must be 0, or from 1e-200 to 1e200";
                    return Err(QueryError::Invalid(rule.to_owned()).into());
                }
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for mut state in states[0].as_binary::<i32>().iter().flatten() {
            while state.has_remaining() {
                let (bits, length) = (state.get_u64_le(), state.get_u16_le().into());
                self.add(bits, |it| it.merge(&state[..length]));
                state.advance(length);
            }
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let mut state = Vec::new();
        for (&bits, total) in &self.weights {
            let total = total.state().unwrap_or_default();
            state.put_u64_le(bits);
            state.put_u16_le(u16::try_from(total.len()).expect("floats have 2,098 binary places"));
            state.extend(total);
        }
        Ok(vec![ScalarValue::Binary(Some(state))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // Ranks are found among counts. A power of two turns the weights into those, and keeps their ratios.
        let all: f64 = self.weights.values().map(FloatTotal::rounded).sum();
        let scale = (62.0 - all.log2().ceil()).exp2();
        let mut counts = Vec::from_iter(
            self.weights
                .iter()
                .map(|(&bits, total)| (Rounded::Float(bits), (total.rounded() * scale) as u64)),
        );
        sort_by_value(&mut counts);
        ScalarValue::try_from_array(&self.wanted.results([counts].into_iter())?, 0)
    }

    fn size(&self) -> usize {
        // A tree's nodes are at least half full.
        size_of::<Self>()
            + 2 * self.weights.len() * size_of::<(u64, FloatTotal)>()
            + self.heap_bytes
    }
}
