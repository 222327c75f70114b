//! How often each field has each value in a sample of rows, and what sets two samples apart.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
};

use itertools::Itertools;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Signal;

use crate::field::{Source, spell};

/// A longer value is of no use in a list, or in a query.
const VALUE_BYTES_MAX: usize = 256;
const VALUES_PER_FIELD: usize = 5;
/// Keys are unlimited in number.
const FIELDS_MAX: usize = 1000;
const DIFFERENCES_MAX: usize = 20;
/// In standard errors. Thousands of values are compared, so the customary 2 would list dozens by
/// chance.
const GAP_MIN: f64 = 4.0;

pub struct Tally<'a> {
    signal: Signal,
    rows: usize,
    fields: BTreeMap<(Source, &'a str), HashMap<&'a str, u64>>,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct FieldSummary<'a> {
    pub name: String,
    pub source: Source,
    pub count: u64,
    pub distinct: usize,
    pub values: Vec<ValueCount<'a>>,
}

#[derive(Debug, Serialize, JsonSchema)]
pub struct ValueCount<'a> {
    pub value: &'a str,
    pub count: u64,
}

/// A value, and the share of each sample that has it.
#[derive(Debug, Serialize, JsonSchema)]
pub struct Difference<'a> {
    pub field: String,
    pub value: &'a str,
    pub selection: f64,
    pub baseline: f64,
}

impl<'a> Tally<'a> {
    pub fn new(signal: Signal, rows: usize) -> Self {
        Self {
            signal,
            rows,
            fields: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, source: Source, key: &'a str, value: &'a str) {
        let repeats_a_column =
            source == Source::Resource && matches!(key, "service.name" | "host.name");
        if !repeats_a_column {
            *self
                .fields
                .entry((source, key))
                .or_default()
                .entry(value)
                .or_default() += 1;
        }
    }

    /// The columns, then the commonest keys.
    pub fn summaries(&self) -> Vec<FieldSummary<'a>> {
        let summaries = self
            .fields
            .iter()
            .map(|(&(source, key), values)| FieldSummary {
                name: self.name(source, key),
                source,
                count: values.values().sum(),
                distinct: values.len(),
                values: short(values)
                    .k_smallest_by_key(VALUES_PER_FIELD, |&(value, count)| (Reverse(count), value))
                    .map(|(value, count)| ValueCount { value, count })
                    .collect(),
            });
        summaries
            .sorted_by_key(|field| (field.source != Source::Column, Reverse(field.count)))
            .take(FIELDS_MAX)
            .collect()
    }

    /// The values that are commoner here than in `baseline` by more than chance, the most telling
    /// first.
    pub fn differences(&self, baseline: &Self) -> Vec<Difference<'a>> {
        let mut scored = Vec::new();
        for (&(source, key), values) in &self.fields {
            let others = baseline.fields.get(&(source, key));
            for (value, count) in short(values) {
                let other = others
                    .and_then(|others| others.get(value))
                    .copied()
                    .unwrap_or(0);
                let (here, there) = (Share::of(count, self.rows), Share::of(other, baseline.rows));
                if here.standard_errors_above(there) >= GAP_MIN {
                    let (selection, baseline) = (here.ratio(), there.ratio());
                    let difference = Difference {
                        field: self.name(source, key),
                        value,
                        selection,
                        baseline,
                    };
                    scored.push((here.surprise(there), difference));
                }
            }
        }
        scored
            .sort_by(|(a, first), (b, second)| b.total_cmp(a).then(first.value.cmp(second.value)));
        scored
            .into_iter()
            .take(DIFFERENCES_MAX)
            .map(|(_, difference)| difference)
            .collect()
    }

    fn name(&self, source: Source, key: &'a str) -> String {
        let is_in_both = [Source::Attributes, Source::Resource]
            .iter()
            .all(|&map| self.fields.contains_key(&(map, key)));
        spell(self.signal, source, key, is_in_both)
    }
}

fn short<'a>(values: &HashMap<&'a str, u64>) -> impl Iterator<Item = (&'a str, u64)> {
    values
        .iter()
        .filter(|(value, _)| value.len() <= VALUE_BYTES_MAX)
        .map(|(&value, &count)| (value, count))
}

#[derive(Clone, Copy)]
struct Share {
    count: f64,
    rows: f64,
}

impl Share {
    fn of(count: u64, rows: usize) -> Self {
        Self {
            count: count as f64,
            rows: rows as f64,
        }
    }

    fn ratio(self) -> f64 {
        self.count / self.rows
    }

    /// NaN, which is above nothing, if a side has no rows or every row has the value.
    fn standard_errors_above(self, other: Self) -> f64 {
        let pooled = (self.count + other.count) / (self.rows + other.rows);
        (self.ratio() - other.ratio())
            / (pooled * (1.0 - pooled) * (1.0 / self.rows + 1.0 / other.rows)).sqrt()
    }

    /// Relative entropy. Unlike a plain gap, it puts a rise from 0 to 20% before one from 40 to
    /// 65%.
    fn surprise(self, expected: Self) -> f64 {
        let [seen, expected] =
            [self, expected].map(|share| (share.count + 0.5) / (share.rows + 1.0));
        seen * (seen / expected).ln() + (1.0 - seen) * ((1.0 - seen) / (1.0 - expected)).ln()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally<'a>(rows: usize, counts: &[(&'a str, usize)]) -> Tally<'a> {
        let mut tally = Tally::new(Signal::Logs, rows);
        counts.iter().for_each(|&(value, count)| {
            (0..count).for_each(|_| tally.add(Source::Attributes, "k", value))
        });
        tally
    }

    #[test]
    fn lists_what_rose_by_more_than_chance() {
        let selection = tally(
            1000,
            &[("new", 200), ("more", 650), ("noise", 12), ("less", 10)],
        );
        let baseline = tally(1000, &[("more", 400), ("noise", 4), ("less", 500)]);
        let values = selection
            .differences(&baseline)
            .iter()
            .map(|difference| difference.value)
            .collect_vec();
        assert_eq!(values, ["new", "more"]);
        assert!(selection.differences(&tally(0, &[])).is_empty());
    }

    #[test]
    fn names_can_be_typed() {
        let mut tally = Tally::new(Signal::Logs, 1);
        ["a b", "level", "plain", "zone"]
            .into_iter()
            .for_each(|key| tally.add(Source::Attributes, key, ""));
        ["host.name", "zone"]
            .into_iter()
            .for_each(|key| tally.add(Source::Resource, key, ""));
        let names = tally
            .summaries()
            .into_iter()
            .map(|field| field.name)
            .collect_vec();
        assert_eq!(
            names,
            [
                "\"a b\"",
                "attributes.level",
                "plain",
                "attributes.zone",
                "resource.zone"
            ]
        );
    }
}
