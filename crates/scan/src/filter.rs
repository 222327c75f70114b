//! A scan's `WHERE`: what it rules out unread, and how it is applied to what is read.

use std::{collections::HashSet, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, StringViewArray},
    compute::and,
};
use stratum_format::{
    AttributeMap, Bloom, Column, Fixed, Footer, Key, KeyClass, Severities, Severity, Storage,
};
use stratum_model::{Signal, TimeRange, TimeRanges, TraceId};
use stratum_plan::{Condition, Fact, Postings, ScanRequest};

use crate::{Columns, Compiler, Formula, Interrupt, Result, Selected, Threshold, TraceBloom};

/// With more keys than this, reading the index could cost more than the scan that it is to save.
const KEYS_MAX: Threshold = Threshold::new(2_000);

/// Among more named services, the index is asked which of them have a host or an attribute.
const UNASKED_SERVICES_MAX: Threshold = Threshold::new(4);

const BODY: Column = Column::Fixed(Fixed::Body);

type Traces = HashSet<TraceId, ahash::RandomState>;

#[derive(Clone)]
pub(crate) struct Filter {
    pub signal: Signal,
    /// The request's times. They are tested only in the row groups that they cut through.
    pub window: TimeRange,
    /// The severities that can pass.
    pub severities: Severities,

    pub(crate) condition: Condition,
    /// Of the service alone. A footer settles these.
    service_tests: Vec<Formula>,
    /// Of the severity alone. A footer mostly settles these.
    severity_tests: Vec<Formula>,
    /// Lists of trace ids, one of which a row must have from each. They are compared as bytes, not
    /// as hex.
    trace_tests: Vec<Traces>,
    /// What a join has use for.
    pub(crate) trace_bloom: Option<Arc<TraceBloom>>,
    /// Cheapest first.
    other_tests: Vec<Formula>,
    names_ids: bool,
    /// Whether it reaches back to times whose indexes may have expired before their files.
    pub(crate) is_before_indexes: bool,
    /// Whether its ids are sought in bodies as something other than plain words.
    pub(crate) seeks_hidden_ids: bool,
}

impl Filter {
    pub fn new(
        request: &ScanRequest,
        compiler: &mut Compiler,
        interrupt: &Interrupt,
    ) -> Result<Self> {
        let (signal, mut trace_tests, mut has_id_in_body) = (request.signal, Vec::new(), false);
        let (mut service_tests, mut severity_tests, mut other_tests) =
            (Vec::new(), Vec::new(), Vec::new());
        for predicate in request.predicate.conjuncts() {
            if let Some(traces) = predicate.exact_traces() {
                trace_tests.push(traces.into_iter().collect());
                continue;
            }
            let test = compiler.predicate(predicate)?;
            has_id_in_body |= !test.phrases.is_empty() && seeks_ids(&Condition::of(predicate));
            match test.columns[..] {
                [Column::Fixed(Fixed::Service)] => service_tests.push(test),
                [Column::Fixed(column)] if column == Fixed::severity(signal) => {
                    severity_tests.push(test)
                }
                _ => other_tests.push(test),
            }
        }
        other_tests.sort_by_key(|test| test.columns.iter().map(cost).max());

        let verdicts = judge(&severity_tests, Severity::NAMES.into_iter(), interrupt)?;
        let passing = verdicts.map_or(u16::MAX, |verdicts| {
            verdicts
                .iter()
                .enumerate()
                .map(|(bit, verdict)| u16::from(verdict == Some(true)) << bit)
                .sum()
        });
        let severities = Severities(passing & Severities::of(signal).0);
        let condition = Condition::of(&request.predicate);
        let names_ids = condition.names_ids();
        // A predicate that is plainly false passes no time.
        let window = if condition.times().is_empty() {
            TimeRange::EMPTY
        } else {
            request.times
        };
        let mut phrases = other_tests.iter().flat_map(|test| &test.phrases);
        let seeks_hidden_ids =
            (names_ids || has_id_in_body) && phrases.any(|it| it.may_be_masked());
        Ok(Self {
            signal,
            window,
            severities,
            condition,
            service_tests,
            severity_tests,
            trace_tests,
            trace_bloom: None,
            other_tests,
            names_ids,
            is_before_indexes: false,
            seeks_hidden_ids,
        })
    }

    /// Rules out the rows that the index knows to have none of these keys, if they are few enough
    /// to look up.
    pub(crate) fn looking_up(&self, keys: impl ExactSizeIterator<Item = Key>) -> Self {
        let mut filter = self.clone();
        if keys.len() <= KEYS_MAX.get() {
            let keys = keys.map(|key| Condition::Is(Fact::Key(key))).collect();
            filter.condition = Condition::All(vec![filter.condition, Condition::Any(keys)]);
            filter.names_ids = true;
        }
        filter
    }

    /// Passes the rows of these traces, and hardly any others.
    pub(crate) fn among(self, traces: Arc<TraceBloom>) -> Self {
        Self {
            trace_bloom: Some(traces),
            ..self
        }
    }

    /// Holds the time of every row that passes.
    pub(crate) fn bounds(&self) -> TimeRange {
        self.window.intersection(self.condition.times())
    }

    /// The only services whose rows can pass, if it names them.
    pub fn services(&self) -> Option<Vec<String>> {
        match self.condition.postings(&Default::default()) {
            Postings::Anywhere => None,
            Postings::Only(services) => Some(services.into_keys().collect()),
        }
    }

    /// Whether only rows with certain traces or other ids can pass.
    pub(crate) fn names_ids(&self) -> bool {
        self.names_ids
    }

    /// Whether it [names ids](Self::names_ids), or would if no resource had them. A search for a field
    /// looks among both the row's attributes and its resource's.
    pub(crate) fn seeks_ids(&self) -> bool {
        self.names_ids || seeks_ids(&self.condition)
    }

    /// Whether the index leads to its rows. In named services, a field that looks like an id is as often a pod.
    pub(crate) fn is_for_index(&self) -> bool {
        !self.seeks_plain_words()
            && (self.names_ids || self.seeks_ids() && self.services().is_none())
    }

    /// Whether it seeks words that summaries count. A long one passes for an id, but may be common.
    pub(crate) fn seeks_plain_words(&self) -> bool {
        !self.seeks_hidden_ids && self.other_tests.iter().any(|it| !it.phrases.is_empty())
    }

    /// In order. None if the index could rule nothing out, or would only name the few services that are
    /// named already.
    pub(crate) fn keys_to_look_up(&self) -> Vec<Key> {
        let is_wanted = |key: Key| match key.class() {
            KeyClass::Trace | KeyClass::Id => true,
            KeyClass::Trait => !self.names_ids,
            KeyClass::Word => false,
        };
        let is_wide = || (self.services()).is_none_or(|it| it.len() > UNASKED_SERVICES_MAX.get());
        let is_useful = !self.is_before_indexes
            && (self.seeks_ids() || self.condition.needs_key(is_wanted) && is_wide());
        let mut keys = match &self.condition {
            // Beside an id, the other tests' attributes would only name those services again.
            Condition::All(parts) if !self.names_ids && !is_wide() => {
                let of_ids = parts.iter().filter(|it| seeks_ids(it));
                of_ids.flat_map(Condition::keys).collect()
            }
            all => all.keys(),
        };
        keys.retain(|&key| is_useful && is_wanted(key));
        keys.sort_unstable();
        keys.dedup();
        if keys.len() > KEYS_MAX.get() {
            Vec::new()
        } else {
            keys
        }
    }

    pub(crate) fn may_match_times(&self, times: &TimeRanges) -> bool {
        self.condition
            .may_hold(&|fact| !matches!(fact, Fact::Time(range) if !times.overlaps(*range)))
    }

    /// The severities that can pass in a row group. In `status = 'ERROR' OR error = 'true'` those are only errors,
    /// if the row group lacks that attribute.
    pub(crate) fn severities_in(&self, footer: &Footer, group: usize) -> Severities {
        let passes = |severities| self.may_match_rows(footer, group, severities, |_| true);
        if passes(Severities::default()) {
            return self.severities;
        }
        let each = self
            .severities
            .iter()
            .map(|it| Severities::default().with(it));
        Severities(each.filter(|&it| passes(it)).map(|it| it.0).sum())
    }

    /// By a row group's footer and its bloom filter, which is `None` if it would be empty.
    pub(crate) fn may_match_bloom(
        &self,
        footer: &Footer,
        group: usize,
        bloom: Option<&Bloom>,
    ) -> bool {
        self.may_match_group_with(footer, group, |key| {
            !footer.filters(key.class()) || bloom.is_some_and(|bloom| bloom.may_contain(key))
        })
    }

    /// Keys and columns are judged together, since each may rule out one side of an `OR`.
    pub(crate) fn may_match_group_with(
        &self,
        footer: &Footer,
        group: usize,
        may_have: impl Fn(Key) -> bool,
    ) -> bool {
        self.may_match_rows(footer, group, self.severities, may_have)
    }

    fn may_match_rows(
        &self,
        footer: &Footer,
        index: usize,
        severities: Severities,
        may_have: impl Fn(Key) -> bool,
    ) -> bool {
        let group = &footer.groups()[index];
        self.condition.may_hold(&|fact| match fact {
            Fact::Time(range) => group.times.overlaps(*range),
            Fact::Duration(range) => (group.durations.as_ref()).is_some_and(|durations| {
                durations.start() <= range.end() && range.start() <= durations.end()
            }),
            Fact::NotNull(column) => footer.may_have(index, column),
            Fact::Key(key) => may_have(*key),
            Fact::Severity(severity) => severities.meets(Severities::default().with(*severity)),
            Fact::Service(_) => true,
        })
    }

    pub(crate) fn may_match_keys(&self, may_have: impl Fn(Key) -> bool) -> bool {
        !self.condition.needs_key(|key| !may_have(key))
    }

    /// For each service, whether its rows may pass. `None` if that does not depend on the service
    /// alone.
    pub(crate) fn judge_services<'a>(
        &self,
        services: impl Iterator<Item = &'a str>,
        interrupt: &Interrupt,
    ) -> Result<Option<BooleanArray>> {
        judge(&self.service_tests, services.map(Some), interrupt)
    }

    /// Whether rows can still fail once their service, severity and time are known to pass.
    pub(crate) fn tests_more(&self) -> bool {
        self.tests_traces() || !self.other_tests.is_empty()
    }

    fn tests_traces(&self) -> bool {
        !self.trace_tests.is_empty() || self.trace_bloom.is_some()
    }

    /// Those that `test_more` reads at first, of a row group that `has_templates` or has not.
    pub(crate) fn columns(&self, has_templates: bool) -> impl Iterator<Item = &Column> {
        let traces = self
            .tests_traces()
            .then_some(&Column::Fixed(Fixed::TraceId));
        let of_tests = self.other_tests.iter().flat_map(move |test| {
            let asks_templates = self.asks_templates(test, has_templates);
            test.columns.iter().map(move |column| match column {
                Column::Fixed(Fixed::Body) if asks_templates => &Column::Fixed(Fixed::Template),
                _ => column,
            })
        });
        traces.into_iter().chain(of_tests)
    }

    /// Templates hide ids, so they would only cost a search for one a round trip.
    fn asks_templates(&self, test: &Formula, has_templates: bool) -> bool {
        has_templates && !test.phrases.is_empty() && !self.seeks_hidden_ids
    }

    pub(crate) fn test_severities(&self, rows: &mut Selected, interrupt: &Interrupt) -> Result<()> {
        apply(&self.severity_tests, rows, interrupt)
    }

    /// Returns false if it needs bodies that have not been fetched. It has then dropped what rows it
    /// could without them.
    pub(crate) fn test_more(
        &self,
        rows: &mut Selected,
        has_templates: bool,
        interrupt: &Interrupt,
    ) -> Result<bool> {
        if self.tests_traces() && rows.len() > 0 {
            let ids = rows.column(&Column::Fixed(Fixed::TraceId))?;
            let passes = |id| {
                self.trace_tests.iter().all(|wanted| wanted.contains(&id))
                    && self
                        .trace_bloom
                        .as_ref()
                        .is_none_or(|wanted| wanted.may_contain(id))
            };
            let is_wanted = |id: &[u8]| TraceId::from_bytes(id).is_some_and(passes);
            rows.keep(&BooleanArray::from_unary(
                ids.as_fixed_size_binary(),
                is_wanted,
            ))?;
        }
        let (lacks_bodies, mut is_done) = (!rows.missing(&[BODY]).is_empty(), true);
        for test in &self.other_tests {
            let mut is_told = true;
            if self.asks_templates(test, has_templates) {
                for phrase in &test.phrases {
                    if rows.len() == 0 {
                        return Ok(true);
                    }
                    let (may_have, is_sure) = rows.judge_by_templates(phrase)?;
                    is_told &= is_sure;
                    if !is_sure && test.is_one_phrase() {
                        rows.keep(&may_have)?;
                    }
                }
            }
            if is_told || !lacks_bodies {
                apply(std::slice::from_ref(test), rows, interrupt)?;
            } else {
                is_done = false;
            }
        }
        Ok(is_done || rows.len() == 0)
    }

    pub(crate) fn reads_bodies(&self) -> bool {
        self.reads(&BODY)
    }

    /// Whether `test_all` reads this column.
    pub fn reads(&self, column: &Column) -> bool {
        let tests = self
            .service_tests
            .iter()
            .chain(&self.severity_tests)
            .chain(&self.other_tests);
        tests
            .flat_map(|test| &test.columns)
            .any(|read| read == column)
    }

    /// All but the window, for rows that no footer has judged. It must name no traces.
    pub fn test_all(&self, rows: &mut impl Columns, interrupt: &Interrupt) -> Result<()> {
        [&self.service_tests, &self.severity_tests, &self.other_tests]
            .into_iter()
            .try_for_each(|tests| apply(tests, rows, interrupt))
    }
}

/// Whether only rows with certain ids can meet it, if no resource does.
fn seeks_ids(condition: &Condition) -> bool {
    let is_id = |key: &Key| matches!(key.class(), KeyClass::Trace | KeyClass::Id);
    let may_have = |fact: &Fact| match fact {
        Fact::Key(key) => !is_id(key),
        Fact::NotNull(Column::Attribute(AttributeMap::Resource, _)) => false,
        _ => true,
    };
    !condition.may_hold(&may_have) && condition.keys().iter().any(is_id)
}

fn apply(tests: &[Formula], rows: &mut impl Columns, interrupt: &Interrupt) -> Result<()> {
    for test in tests {
        if rows.len() > 0 {
            let verdicts = test.evaluate(rows, interrupt)?;
            rows.keep(verdicts.as_boolean())?;
        }
    }
    Ok(())
}

/// Whether each value passes all of some tests of one column. `None` if there are no tests.
fn judge<'a>(
    tests: &[Formula],
    values: impl Iterator<Item = Option<&'a str>>,
    interrupt: &Interrupt,
) -> Result<Option<BooleanArray>> {
    let Some((first, others)) = tests.split_first() else {
        return Ok(None);
    };
    let values: ArrayRef = Arc::new(values.collect::<StringViewArray>());
    let verdicts = |test: &Formula| {
        test.evaluate_on(&values, interrupt)
            .map(|it| it.as_boolean().clone())
    };
    others
        .iter()
        .try_fold(verdicts(first)?, |all, test| {
            Ok(and(&all, &verdicts(test)?)?)
        })
        .map(Some)
}

/// Ranks columns by the work of decoding them.
fn cost(column: &Column) -> u8 {
    match column {
        Column::Fixed(fixed) if fixed.storage() == Storage::Prose => 2,
        Column::Fixed(_) => 0,
        Column::Attribute(..) => 1,
        Column::Whole(_) => 3,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stratum_plan::{Comparison, Output, Predicate, Scalar};
    use tokio::time::Instant;

    use super::*;

    #[test]
    fn in_a_named_service_the_index_is_asked_only_about_the_test_of_an_id() {
        let is = |column, value: &str| {
            Predicate::Compare(Scalar::Column(column), Comparison::Equal, value.into())
        };
        let field = |key: &str, value| {
            let each = AttributeMap::ALL.map(|map| is(Column::Attribute(map, key.into()), value));
            Predicate::Or(each.into())
        };
        let keys = |tests: &[&Predicate]| {
            let predicate = Predicate::all(tests.iter().copied().cloned());
            let output = Output::Rows(Vec::new());
            let request = ScanRequest::new(Signal::Logs, TimeRange::ALL, predicate, output);
            let interrupt = Interrupt::at(Instant::now() + Duration::from_hours(1));
            let filter = Filter::new(&request, &mut Compiler::new(Arc::default()), &interrupt);
            filter.unwrap().keys_to_look_up()
        };
        let service = is(Column::Fixed(Fixed::Service), "cart");
        let (pod, code) = (
            field("pod", "cart-71b578a64-2ce9d36f"),
            field("code", "500"),
        );
        assert!(!keys(&[&service, &pod]).is_empty());
        assert_eq!(keys(&[&service, &pod, &code]), keys(&[&service, &pod]));
        assert!(keys(&[&pod, &code]).len() > keys(&[&pod]).len());
    }
}
