//! How often each field has each value in a sample of rows, and what sets two samples apart.
//!
//! When one service floods the selection, its version, hosts and routes all become commoner too,
//! and none of them is news. So a value other than a service is compared within each service, by
//! the Cochran-Mantel-Haenszel test, and counts only if it explains more than its service does.
//!
//! Equal rows are drawn together or not at all, so a sample can mislead whatever its size. It only
//! proposes values, and [`Difference::confirmed`] judges each by the counts of all the rows.

use std::{
    cmp::{Ordering, Reverse},
    collections::{BTreeMap, HashMap},
};

use itertools::Itertools;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Signal;
use stratum_plan::Predicate;

use crate::{
    Search,
    field::{Source, spell},
    spell::{quote, spell_body, spell_value},
};

/// A longer value is of no use in a list, or in a query.
const VALUE_BYTES_MAX: usize = 256;
const VALUES_PER_FIELD: usize = 5;
/// Keys are unlimited in number.
const FIELDS_MAX: usize = 1000;
const DIFFERENCES_MAX: usize = 20;
/// In standard errors. Thousands of values are compared, so the customary 2 would list dozens by
/// chance.
const GAP_MIN: f64 = 4.0;
/// In standard errors too: how far a sample's share is taken to be from the true one, at most.
const STRAY_MAX: f64 = 3.0;

/// The rows of one large trace share its ids, and are one piece of evidence.
const TRACES_MIN: usize = 3;

/// In a resource, they repeat a column.
const COLUMNS_KEYS: [&str; 2] = ["service.name", "host.name"];

/// The values of a sample of rows.
pub struct Tally<'a> {
    signal: Signal,
    /// The service and the trace id of each.
    rows: Vec<(&'a str, Option<&'a str>)>,
    /// For each value, the rows that have it.
    fields: BTreeMap<(Source, &'a str), HashMap<&'a str, Vec<usize>>>,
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
    /// For `filters`: it finds exactly the rows that were counted.
    pub term: String,
    #[serde(skip)]
    is_service: bool,
    #[serde(skip)]
    surprise: f64,
}

/// How many rows each service has, in the selection and in the baseline.
pub type ByService = HashMap<String, [u64; 2]>;

impl Difference<'_> {
    /// Passes the rows that its term finds.
    pub fn test(&self, signal: Signal) -> Predicate {
        let search = Search::everything(signal).filtered(std::slice::from_ref(&self.term));
        search.map_or(Predicate::FALSE, |it| it.predicate().clone())
    }

    /// The most telling first.
    pub fn order(&self, other: &Self) -> Ordering {
        let by_surprise = other.surprise.total_cmp(&self.surprise);
        by_surprise.then(self.value.cmp(other.value))
    }

    /// With its true shares, if those differ too. `having` are the rows that pass its test, of `all`.
    /// Among millions of rows the least gap is beyond chance, so it must also be one that samples of
    /// `sizes` rows could have shown.
    pub fn confirmed(self, having: &ByService, all: &ByService, sizes: [usize; 2]) -> Option<Self> {
        let total = |of: &ByService| [0, 1].map(|side| of.values().map(|it| it[side]).sum::<u64>());
        let totals = total(all);
        let differs = |scale: [f64; 2], gap_min: f64| {
            let shares = |counts: [u64; 2], rows: [u64; 2]| {
                [0, 1].map(|side| Share {
                    count: counts[side] as f64 * scale[side],
                    rows: rows[side] as f64 * scale[side],
                })
            };
            let of_service = |(service, rows): (&String, &[u64; 2])| {
                shares(having.get(service).copied().unwrap_or_default(), *rows)
            };
            // Scaled down, a service may have less than a row.
            let within = all.iter().sorted().map(of_service);
            let within = within.filter(|[here, there]| here.rows + there.rows >= 2.0);
            standard_errors([shares(total(having), totals)]) >= gap_min
                && (self.is_service || standard_errors(within) >= gap_min)
        };
        let to_samples = [0, 1].map(|side| sizes[side] as f64 / totals[side] as f64);
        let is_true = differs([1.0; 2], GAP_MIN) && differs(to_samples, GAP_MIN / 2.0);
        let [here, there] =
            [0, 1].map(|it| Share::of(total(having)[it] as usize, totals[it] as usize));
        is_true.then_some(Self {
            surprise: here.surprise(there),
            selection: here.ratio(),
            baseline: there.ratio(),
            ..self
        })
    }
}

impl<'a> Tally<'a> {
    /// With the service and the trace id of each row, and no values yet.
    pub fn new(signal: Signal, rows: Vec<(&'a str, Option<&'a str>)>) -> Self {
        Self {
            signal,
            rows,
            fields: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, row: usize, source: Source, key: &'a str, value: &'a str) {
        if source != Source::Resource || !COLUMNS_KEYS.contains(&key) {
            let values = self.fields.entry((source, key)).or_default();
            let rows = values.entry(value).or_default();
            // A row may have it under a key with a dot, and in a map too.
            if rows.last() != Some(&row) {
                rows.push(row);
            }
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
                // A list gives a row several values.
                count: values.values().flatten().unique().count() as u64,
                distinct: values.len(),
                values: short(values)
                    .map(|(value, rows)| (value, rows.len() as u64))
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
    /// first. If rows were drawn `together`, so many at a time, the samples' shares stray further, and
    /// values are listed that they may be hiding.
    pub fn differences(&self, baseline: &Self, together: f64) -> Vec<Difference<'a>> {
        let gap_min = GAP_MIN - STRAY_MAX * (together.sqrt() - 1.0);
        let sizes = [self, baseline].map(|it| it.by_service(0..it.rows.len()));
        let mut scored = Vec::new();
        for (&(source, key), values) in &self.fields {
            let others = baseline.fields.get(&(source, key));
            for (value, rows) in short(values).filter(|(_, rows)| self.has_enough_traces(rows)) {
                let other = others
                    .and_then(|others| others.get(value))
                    .map_or(&[][..], Vec::as_slice);
                let here = Share::of(rows.len(), self.rows.len());
                let there = Share::of(other.len(), baseline.rows.len());
                let gap_within_services = || {
                    let counts = [
                        self.by_service(rows.iter().copied()),
                        baseline.by_service(other.iter().copied()),
                    ];
                    let services = counts.iter().flat_map(HashMap::keys).unique();
                    standard_errors(services.map(|service| {
                        let count =
                            |of: &HashMap<&str, usize>| of.get(service).copied().unwrap_or(0);
                        [0, 1].map(|side| Share::of(count(&counts[side]), count(&sizes[side])))
                    }))
                };
                let is_service = (source, key) == (Source::Column, "service");
                if standard_errors([[here, there]]) >= gap_min
                    && (is_service || gap_within_services() >= gap_min)
                {
                    let (selection, baseline) = (here.ratio(), there.ratio());
                    let difference = Difference {
                        field: self.name(source, key),
                        value,
                        selection,
                        baseline,
                        term: self.term(source, key, value),
                        is_service,
                        surprise: here.surprise(there),
                    };
                    scored.push(difference);
                }
            }
        }
        scored.sort_by(Difference::order);
        scored.truncate(DIFFERENCES_MAX);
        scored
    }

    fn term(&self, source: Source, key: &str, value: &str) -> String {
        let name = spell(self.signal, source, key, true);
        match (source, key) {
            (Source::Column, "body") => spell_body(value),
            // Without quotes, `5s` would also find 5000 in `took_ms`.
            _ if value.starts_with(|it: char| it.is_ascii_digit()) => {
                format!("{name}:{}", quote(value))
            }
            _ => format!("{name}:{}", spell_value(value)),
        }
    }

    fn by_service(&self, rows: impl Iterator<Item = usize>) -> HashMap<&'a str, usize> {
        rows.map(|row| self.rows[row].0).counts()
    }

    /// A row outside any trace counts as one.
    fn has_enough_traces(&self, rows: &[usize]) -> bool {
        let traces = rows.iter().map(|&row| self.rows[row].1.ok_or(row));
        traces.unique().nth(TRACES_MIN - 1).is_some()
    }

    fn name(&self, source: Source, key: &'a str) -> String {
        let is_in_both = [Source::Attributes, Source::Resource]
            .iter()
            .all(|&map| self.fields.contains_key(&(map, key)));
        spell(
            self.signal,
            source,
            key,
            is_in_both || COLUMNS_KEYS.contains(&key),
        )
    }
}

fn short<'v, 'a>(
    values: &'v HashMap<&'a str, Vec<usize>>,
) -> impl Iterator<Item = (&'a str, &'v [usize])> {
    let short = values
        .iter()
        .filter(|(value, _)| value.len() <= VALUE_BYTES_MAX);
    short.map(|(&value, rows)| (value, &rows[..]))
}

/// How far the first share of each pair is above the second, over all pairs. NaN, which is above
/// nothing, if in every pair a side has no rows or every row has the value.
fn standard_errors(pairs: impl IntoIterator<Item = [Share; 2]>) -> f64 {
    let (mut excess, mut variance) = (0.0, 0.0);
    for [here, there] in pairs
        .into_iter()
        .filter(|[here, there]| here.rows * there.rows > 0.0)
    {
        let rows = here.rows + there.rows;
        let pooled = (here.count + there.count) / rows;
        excess += here.count - here.rows * pooled;
        variance += pooled * (1.0 - pooled) * here.rows * there.rows / (rows - 1.0);
    }
    excess / variance.sqrt()
}

#[derive(Clone, Copy)]
struct Share {
    count: f64,
    rows: f64,
}

impl Share {
    fn of(count: usize, rows: usize) -> Self {
        Self {
            count: count as f64,
            rows: rows as f64,
        }
    }

    fn ratio(self) -> f64 {
        self.count / self.rows
    }

    /// Relative entropy. Unlike a plain gap, it puts a rise from 0 to 20% before one from 40 to
    /// 65%. It is negative for a fall.
    fn surprise(self, expected: Self) -> f64 {
        let [seen, expected] =
            [self, expected].map(|share| (share.count + 0.5) / (share.rows + 1.0));
        let entropy =
            seen * (seen / expected).ln() + (1.0 - seen) * ((1.0 - seen) / (1.0 - expected)).ln();
        entropy.copysign(seen - expected)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many rows of a service, with a value and perhaps a trace.
    type Rows<'a> = (usize, &'a str, &'a str, Option<&'a str>);

    fn tally<'a>(groups: &[Rows<'a>]) -> Tally<'a> {
        let rows = groups
            .iter()
            .flat_map(|group| std::iter::repeat_n(group, group.0))
            .collect_vec();
        let mut tally = Tally::new(
            Signal::Logs,
            rows.iter().map(|row| (row.1, row.3)).collect(),
        );
        for (row, (_, service, value, _)) in rows.into_iter().enumerate() {
            tally.add(row, Source::Column, "service", service);
            tally.add(row, Source::Attributes, "k", value);
        }
        tally
    }

    #[track_caller]
    fn check(selection: &[Rows], baseline: &[Rows], expected: &[&str]) {
        let differences = tally(selection).differences(&tally(baseline), 1.0);
        assert_eq!(
            differences.iter().map(|it| it.value).collect_vec(),
            expected
        );
    }

    #[test]
    fn lists_what_rose_by_more_than_chance() {
        let of = |counts: [usize; 4]| {
            let values = ["new", "more", "noise", "less"];
            (0..4)
                .map(|it| (counts[it], "pay", values[it], None))
                .collect_vec()
        };
        check(
            &of([200, 650, 12, 138]),
            &of([0, 400, 4, 596]),
            &["new", "more"],
        );
        check(&of([200, 650, 12, 138]), &[], &[]);
    }

    #[test]
    fn a_value_must_explain_more_than_its_service() {
        let baseline = [(900, "web", "web-1.0", None), (100, "pay", "pay-1.0", None)];
        check(
            &[(300, "web", "web-1.0", None), (700, "pay", "pay-1.0", None)],
            &baseline,
            &["pay"],
        );
        let release = [
            (300, "web", "web-1.0", None),
            (30, "pay", "pay-1.0", None),
            (670, "pay", "pay-1.1", None),
        ];
        check(&release, &baseline, &["pay-1.1", "pay"]);
    }

    #[test]
    fn one_large_trace_is_no_difference() {
        let usual = (900, "web", "usual", None);
        check(
            &[usual, (100, "web", "order-7", Some("a trace"))],
            &[usual],
            &[],
        );
    }

    #[test]
    fn names_can_be_typed() {
        let mut tally = Tally::new(Signal::Logs, vec![("pay", None)]);
        ["a b", "host.name", "level", "plain", "zone"]
            .into_iter()
            .for_each(|key| tally.add(0, Source::Attributes, key, ""));
        ["host.name", "zone"]
            .into_iter()
            .for_each(|key| tally.add(0, Source::Resource, key, ""));
        let names = tally
            .summaries()
            .into_iter()
            .map(|field| field.name)
            .collect_vec();
        assert_eq!(
            names,
            [
                "\"a b\"",
                "attributes.host.name",
                "attributes.level",
                "plain",
                "attributes.zone",
                "resource.zone"
            ]
        );
    }
}
