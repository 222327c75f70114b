//! A `stats` step, and the steps that follow it.
//!
//! The scan makes the groups. They are few beside the rows, so the node that was asked filters,
//! sorts and cuts them in memory. The common `sort -count | limit 10` goes into the scan as well,
//! and so works however many groups there are.

mod columns;
mod computed;
mod durations;
mod filter;
mod integers;
mod silence;
mod sql;
mod trend;

use std::{cmp::Ordering, collections::BTreeMap};

use itertools::Itertools;
use stratum_model::{Nanos, SECOND, Signal};
use stratum_plan::{Fixed, Measure, Output, Predicate, Scalar, ScanRequest, SortKey};

pub use self::{columns::Role, trend::Trend};
use self::{
    computed::Computed,
    durations::Measured,
    filter::{Test, TextKey},
};
use crate::{
    compile::Compiler,
    field::{Field, Names},
    mistake::{Mistake, Result},
    order::SortForm,
    quantity::{self, Number},
    syntax::{Call, Measurement, Name, Step, StepKind},
    time::Steps,
};

/// The most groups that are held for the steps after `stats`.
pub const GROUPS_MAX: usize = 100_000;
/// For `time()`, which names no length.
pub const TIME_STEPS_MAX: usize = 120;

/// One value of a group.
#[derive(Clone, Debug, PartialEq)]
pub enum Cell<'a> {
    Null,
    Text(&'a str),
    /// A time is its nanoseconds.
    Integer(i64),
    Float(f64),
}

/// The groups and measures of a query, and what it then does with them.
#[derive(Clone, Debug)]
pub struct Stats {
    signal: Signal,
    keys: Vec<Key>,
    /// For each key that is text, the field that it is.
    texts: Vec<Option<TextKey>>,
    measures: Vec<Measure>,
    /// Of the keys, then of the measures, and last of the operands of arithmetic.
    names: Vec<String>,
    /// How many of those were typed, and are no operands.
    typed: usize,
    /// By column, those that take the place of their measure.
    computed: BTreeMap<usize, Computed>,
    conditions: Vec<Predicate>,
    /// Likewise: the length of its unit, if a column has lengths of time in a known one.
    units: Vec<Option<Nanos>>,
    /// Which of those are left to be shown.
    shown: Vec<usize>,
    steps: Vec<GroupStep>,
    /// The fields of texts that the measures read as numbers.
    measured: Vec<Measured>,
    /// The columns that are measured as integers too.
    doubled: Vec<usize>,
    /// See [`Self::text_tests`].
    text_tests: Vec<(usize, Predicate)>,
    /// Each has the place among those of its whole value's test. That of its items follows.
    possible_lists: Vec<(usize, Mistake)>,
    /// See [`Self::scan_every_group`].
    scans_every_group: bool,
}

#[derive(Clone, Debug)]
enum Key {
    Value(Scalar),
    /// With no length, one that suits the range.
    Time(Option<Nanos>),
}

#[derive(Clone, Debug)]
enum GroupStep {
    Where(Test),
    Sort(Vec<SortKey>),
    Limit(usize),
}

impl Stats {
    pub(crate) fn new(
        names: &Names,
        compiler: &mut Compiler,
        measures: &[Measurement],
        groups: &[Call],
    ) -> Result<Self> {
        let typed = groups.len() + measures.len();
        let mut stats = Self {
            signal: names.signal,
            keys: groups.iter().map(|call| key(names, call)).try_collect()?,
            texts: groups.iter().map(|call| TextKey::of(names, call)).collect(),
            measures: Vec::new(),
            names: groups.iter().map(Call::column_name).collect(),
            typed,
            computed: BTreeMap::new(),
            conditions: Vec::new(),
            units: groups.iter().map(|call| unit_of(names, call)).collect(),
            shown: (0..typed).collect(),
            steps: Vec::new(),
            measured: Vec::new(),
            doubled: Vec::new(),
            text_tests: Vec::new(),
            possible_lists: Vec::new(),
            scans_every_group: false,
        };
        let columns = Vec::from_iter(measures.iter().map(|it| stats.add_column(it.name.clone())));
        for (measurement, column) in measures.iter().zip(columns) {
            stats.define(column, &measurement.expression, names, compiler)?;
        }
        stats.measured = Measured::of(&stats.measures, &stats.units);
        Ok(stats)
    }

    pub(crate) fn then(&mut self, step: &Step) -> Result<()> {
        match &step.kind {
            StepKind::Where(filter) => {
                let test = self.test(filter, step, false)?;
                self.steps.push(GroupStep::Where(test));
            }
            StepKind::Sort(keys) => {
                let key = |(name, descending): &(Name, bool)| {
                    Ok(SortKey::new(self.column(name)?, *descending))
                };
                self.steps.push(GroupStep::Sort(
                    keys.iter().map(key).collect::<Result<_>>()?,
                ));
            }
            StepKind::Limit(rows) => self.steps.push(GroupStep::Limit(*rows)),
            StepKind::Fields(names) => {
                self.shown = names.iter().map(|it| self.column(it)).try_collect()?
            }
            _ => {
                let message =
                    "only where, sort, limit and fields can follow `stats`; SQL can do more";
                return Err(Mistake::new(step.at.clone(), message));
            }
        }
        Ok(())
    }

    /// The name of each column that is shown, and its place in the scan's answer.
    pub fn columns(&self) -> Vec<(String, usize)> {
        self.shown
            .iter()
            .map(|&it| (self.names[it].clone(), it))
            .collect()
    }

    /// How many of the first columns that are shown are not measures.
    pub fn group_columns(&self) -> usize {
        self.shown
            .iter()
            .take_while(|&&it| it < self.keys.len())
            .count()
    }

    pub(crate) fn output(&self, steps: Steps) -> Output {
        let scalar = |key: &Key| match key {
            Key::Value(value) => value.clone(),
            Key::Time(width) => Scalar::TimeBucket {
                width: width.unwrap_or(steps.length),
                origin: 0,
            },
        };
        Output::Groups {
            keys: self.keys.iter().map(scalar).collect(),
            measures: self.measures.clone(),
        }
    }

    /// Has the scan drop the groups that the steps would, or else all beyond [`GROUPS_MAX`] + 1.
    pub(crate) fn bounded(&self, mut request: ScanRequest) -> ScanRequest {
        if let Output::Groups { measures, .. } = &mut request.output {
            measures.extend(self.hidden_counts().chain(self.hidden_measures()));
        }
        match self.cut() {
            Some((order, limit)) => {
                let keys = (0..self.keys.len()).map(SortKey::ascending);
                let order = order.into_iter().chain(self.default_order()).chain(keys);
                request
                    .ordered_by(order.unique_by(|it| it.column))
                    .limited_to(limit)
            }
            None => request.limited_to(GROUPS_MAX + 1),
        }
    }

    /// The order and the limit of its first steps, if those can be left to the scan.
    fn cut(&self) -> Option<(Vec<SortKey>, usize)> {
        let (order, limit) = match &self.steps[..] {
            [GroupStep::Limit(limit), ..] => (self.default_order(), *limit),
            [GroupStep::Sort(order), GroupStep::Limit(limit), ..] => (order.clone(), *limit),
            _ => return None,
        };
        // The scans for conditions cannot tell which groups this one kept.
        let may_cut = limit <= GROUPS_MAX && self.conditions.is_empty() && !self.scans_every_group;
        (may_cut && order.iter().all(|it| self.is_count(it.column))).then_some((order, limit))
    }

    /// How a key that is text is sorted. Their only column stands for it.
    fn forms_of(&self, key: SortKey) -> Option<Vec<SortForm>> {
        let text = self.texts.get(key.column)?.as_ref()?.stand_in();
        Some(SortForm::all_of(
            text.into(),
            self.units[key.column],
            key.descending,
        ))
    }

    /// By its place in the scan's answer, those forms of each such key that a step sorts by.
    pub fn sorted_forms(&self) -> BTreeMap<usize, Vec<Scalar>> {
        let keys = self.steps.iter().flat_map(|step| match step {
            GroupStep::Sort(keys) => &keys[..],
            _ => &[],
        });
        let forms = keys.filter_map(|&key| Some((key.column, self.forms_of(key)?.into_iter())));
        forms
            .map(|(column, all)| (column, all.map(|it| it.value).collect()))
            .collect()
    }

    /// The groups that are left after the steps, in their order. `columns` are the scan's answer,
    /// `verdicts` say which of its rows pass each of the [`Self::text_tests`], and `forms` are the values
    /// of the [`Self::sorted_forms`].
    pub fn finish(
        &self,
        columns: &[Vec<Cell>],
        verdicts: &[Vec<bool>],
        forms: &BTreeMap<usize, Vec<Vec<Cell>>>,
    ) -> Vec<usize> {
        let mut rows = (0..columns[0].len()).collect_vec();
        let sort = |rows: &mut Vec<usize>, order: &[SortKey]| {
            let by = Vec::from_iter(order.iter().flat_map(|&key| {
                match self.forms_of(key) {
                    Some(all) => forms[&key.column]
                        .iter()
                        .zip(all.iter().map(|it| it.descending))
                        .collect(),
                    None => vec![(&columns[key.column], key.descending)],
                }
            }));
            rows.sort_by(|&a, &b| {
                let mut each = by
                    .iter()
                    .map(|(it, descending)| it[a].order(&it[b], *descending));
                each.find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
            });
        };
        // Ties are in the order in which a scan with a limit breaks them.
        let keys = &columns[..self.keys.len()];
        let key_of = |row: usize| keys.iter().map(move |column| column[row].as_stored());
        rows.sort_by(|&a, &b| key_of(a).cmp(key_of(b)));
        sort(&mut rows, &self.default_order());
        for step in &self.steps {
            match step {
                GroupStep::Where(test) => rows.retain(|&row| test.passes(columns, verdicts, row)),
                GroupStep::Sort(order) => sort(&mut rows, order),
                GroupStep::Limit(limit) => rows.truncate(*limit),
            }
        }
        rows
    }

    /// A scan sorts only these as the steps do. It puts NULL first in a descending order, and texts in
    /// the order of their bytes.
    fn is_count(&self, column: usize) -> bool {
        !self.computed.contains_key(&column)
            && matches!(
                self.measure_in(column),
                Some(Measure::CountRows | Measure::Count(_) | Measure::CountDistinct(_))
            )
    }

    /// By time if the groups have one, and the largest first measure first. This also breaks the ties
    /// of a `sort`. One by counts may be left to the scan, so it goes by no other measure.
    fn default_order(&self) -> Vec<SortKey> {
        let time = self.keys.iter().position(|key| matches!(key, Key::Time(_)));
        let is_by_counts = matches!(self.steps.first(), Some(GroupStep::Sort(order))
            if order.iter().all(|it| self.is_count(it.column)));
        let first = Some(self.keys.len()).filter(|&it| !is_by_counts || self.is_count(it));
        time.map(SortKey::ascending)
            .into_iter()
            .chain(first.map(SortKey::descending))
            .collect()
    }

    /// `p99` will do for `p99(duration)`, unless there are two.
    fn column(&self, name: &Name) -> Result<usize> {
        let text = name.text.trim_end_matches("()").trim_end_matches("(*)");
        let typed = &self.names[..self.typed];
        let is_short = |it: &String| it.split_once('(').is_some_and(|(short, _)| short == text);
        let short = typed
            .iter()
            .positions(is_short)
            .filter(|&it| !self.is_formula(it));
        let exact = typed.iter().position(|it| it == text || *it == name.text);
        exact.or_else(|| short.exactly_one().ok()).ok_or_else(|| {
            let names = typed.join(", ");
            Mistake::new(
                name.at.clone(),
                format!("after `stats` there are only {names}"),
            )
        })
    }
}

fn unit_of(names: &Names, call: &Call) -> Option<Nanos> {
    match (call.name.text.as_str(), &call.argument) {
        ("count" | "distinct" | "time", _) => None,
        (_, Some(of)) => names.unit(&of.text),
        (name, None) => names.unit(name),
    }
}

fn key(names: &Names, call: &Call) -> Result<Key> {
    match (call.name.text.as_str(), &call.argument) {
        ("time", None) if call.has_brackets || !names.is_parsed("time") => Ok(Key::Time(None)),
        ("time", Some(length)) => match quantity::duration(&length.text) {
            Some(length) if length >= SECOND / 1000 => Ok(Key::Time(Some(length))),
            _ => Err(Mistake::new(
                length.at.clone(),
                "expected a length of time, such as 1m",
            )),
        },
        ("bucket", Some(of)) => match names.value(&of.text) {
            value if value.is(Fixed::Duration) => Ok(Key::Value(Scalar::RoundedDown(value.into()))),
            _ => Err(Mistake::new(
                of.at.clone(),
                "only a span's duration has buckets",
            )),
        },
        (name, _) if !call.has_brackets => Ok(Key::Value(names.value(name))),
        _ => Err(Mistake::new(
            call.name.at.clone(),
            "group by a field, or by such as time(1m) or bucket(duration)",
        )),
    }
}

fn measure(names: &Names, call: &Call) -> Result<Measure> {
    let wrong = |message: &str| Mistake::new(call.name.at.clone(), message);
    let function = call.name.text.as_str();
    let percentile = function.strip_prefix('p').and_then(quantity::number);
    let percentile = percentile.filter(|it| (0.0..=100.0).contains(it));
    if percentile.is_none()
        && !["count", "distinct", "sum", "avg", "min", "max"].contains(&function)
    {
        return Err(wrong(
            "the measures are count, count_if, distinct, sum, avg, min, max, and p50 and its like",
        ));
    }
    let Some(value) = call.argument.as_ref().map(|name| names.value(&name.text)) else {
        let needs_field = || {
            wrong(&format!(
                "{function} needs a field, as in {function}(duration)"
            ))
        };
        return (function == "count")
            .then_some(Measure::CountRows)
            .ok_or_else(needs_field);
    };
    let is_time = value.is(Fixed::Time);
    let observed_time = Field::Either(Signal::Logs, Fixed::ObservedTime.name());
    let is_observed = call
        .argument
        .iter()
        .any(|it| names.field(&it.text) == observed_time);
    let float = match value.is(Fixed::Duration) {
        true => Scalar::Float(value.clone().into()),
        false => Scalar::Number(value.clone().into()),
    };
    let number = if is_time || value.is(Fixed::Duration) {
        value.clone()
    } else {
        float.clone()
    };
    Ok(match function {
        "count" => Measure::Count(value),
        "distinct" => Measure::CountDistinct(value),
        "min" if is_observed => Measure::Min(Fixed::ObservedTime.into()),
        "max" if is_observed => Measure::Max(Fixed::ObservedTime.into()),
        "min" => Measure::Min(number),
        "max" => Measure::Max(number),
        _ if is_time => return Err(wrong("a time has only a count, a min and a max")),
        "sum" => Measure::Sum(number),
        _ => percentile.map_or(Measure::Average(float.clone()), |it| {
            Measure::Percentile(float, it / 100.0)
        }),
    })
}

impl Cell<'_> {
    fn number(&self) -> Option<Number> {
        match *self {
            Self::Null => None,
            Self::Text(text) => Number::stored(text),
            Self::Integer(number) => Some(number.into()),
            Self::Float(number) => Some(number.into()),
        }
    }

    /// Of a key: texts by their bytes, and NULL last.
    fn as_stored(&self) -> (bool, i64, &str) {
        match *self {
            Self::Text(text) => (false, 0, text),
            Self::Integer(number) => (false, number, ""),
            Self::Null | Self::Float(_) => (true, 0, ""),
        }
    }

    /// As SQL has it, with NULL last in either direction.
    fn order(&self, other: &Cell, descending: bool) -> Ordering {
        let by_value = match (self, other) {
            (Cell::Text(a), Cell::Text(b)) => a.cmp(b),
            _ => match (self.number(), other.number()) {
                (Some(a), Some(b)) => a.order(b),
                (a, b) => return a.is_none().cmp(&b.is_none()),
            },
        };
        if descending {
            by_value.reverse()
        } else {
            by_value
        }
    }
}
