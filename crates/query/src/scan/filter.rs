//! A scan's `WHERE`: what it rules out unread, and how it is applied to what is read.

use std::{fmt, sync::Arc};

use arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::logical_expr::{Expr, execution_props::ExecutionProps};
use stratum_format::{Column, Directory, Fixed, Group, Storage, TraceFilter};
use stratum_model::{Entry, Nanos, Signal, TimeRange, TraceId};

use super::{
    Selected,
    condition::{Condition, Fact, exact_times},
    formula::Formula,
};
use crate::error::Result;

pub(crate) struct Filter {
    pub signal: Signal,
    /// The plain bounds on `time`, which are applied without DataFusion, and only to row groups that they cut through.
    pub(super) window: TimeRange,
    /// The rest, cheapest first.
    tests: Vec<Test>,
    condition: Condition,
}

struct Test {
    expr: Expr,
    formula: Formula,
}

/// The tests whose outcome for a row group its directory does not settle.
pub(super) struct OpenTests(Vec<usize>);

impl OpenTests {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Filter {
    pub fn new(signal: Signal, conjuncts: &[Expr], props: &ExecutionProps) -> Result<Self> {
        let mut window = TimeRange::ALL;
        let mut tests = Vec::new();
        for expr in conjuncts {
            match exact_times(signal, expr) {
                Some(times) => window = window.intersection(times),
                None => tests.push(Test { expr: expr.clone(), formula: Formula::new(signal, expr, props)? }),
            }
        }
        tests.sort_by_key(|test| test.formula.columns.iter().map(cost).max());
        let condition = Condition::All(tests.iter().map(|test| Condition::of(signal, &test.expr)).collect());
        Ok(Self { signal, window, tests, condition })
    }

    pub(super) fn since(self, time: Nanos) -> Self {
        Self { window: self.window.intersection(TimeRange::since(time)), ..self }
    }

    /// Holds the time of every row that passes.
    pub(super) fn bounds(&self) -> TimeRange {
        self.window.intersection(self.condition.times())
    }

    /// A guess at the share of rows that pass.
    pub(super) fn selectivity(&self) -> f64 {
        0.1f64.powi(self.tests.len() as i32)
    }

    pub(super) fn may_match_file(&self, entry: &Entry) -> bool {
        entry.times.overlaps(self.window)
            && self.condition.may_hold(&|fact| match fact {
                Fact::Time(range) => entry.times.overlaps(range.intersection(self.window)),
                Fact::Equals(Column::Fixed(Fixed::Service), service) => entry.services.may_contain(service),
                _ => true,
            })
    }

    /// `None` if no row of the group can pass.
    pub(super) fn examine(&self, directory: &Directory, index: usize) -> Option<OpenTests> {
        let group = &directory.groups()[index];
        let may_have = |fact: &Fact| match fact {
            Fact::Time(range) => group.times.overlaps(range.intersection(self.window)),
            Fact::Duration(range) => group
                .durations
                .as_ref()
                .is_some_and(|durations| durations.start() <= range.end() && range.start() <= durations.end()),
            Fact::Equals(Column::Fixed(Fixed::Service), service) => {
                (&**group.services.start()..=&**group.services.end()).contains(&service.as_str())
            }
            Fact::Equals(column, _) | Fact::NotNull(column) => directory.may_have(index, column),
        };
        if !group.times.overlaps(self.window) || !self.condition.may_hold(&may_have) {
            return None;
        }
        let mut open = Vec::new();
        for (position, test) in self.tests.iter().enumerate() {
            match test.verdict(self.signal, group) {
                Some(true) => {}
                Some(false) => return None,
                None => open.push(position),
            }
        }
        Some(OpenTests(open))
    }

    /// Whether only rows of certain traces pass.
    pub(super) fn names_traces(&self) -> bool {
        !self.condition.may_hold(&|fact| !matches!(fact, Fact::Equals(Column::Fixed(Fixed::TraceId), _)))
    }

    pub(super) fn may_match_traces(&self, traces: &TraceFilter) -> bool {
        self.condition.may_hold(&|fact| match fact {
            Fact::Equals(Column::Fixed(Fixed::TraceId), id) => {
                TraceId::from_hex(id).is_some_and(|id| traces.may_contain(id))
            }
            _ => true,
        })
    }

    pub(super) fn columns<'a>(
        &'a self,
        open: &'a OpenTests,
        group: &Group,
    ) -> impl Iterator<Item = &'a Column> + use<'a> {
        let time = (!self.window.covers(group.times.hull())).then_some(&Column::Fixed(Fixed::Time));
        open.0.iter().flat_map(|&position| &self.tests[position].formula.columns).chain(time)
    }

    /// `window` may be narrower than the filter's own.
    pub(super) fn apply(&self, open: &OpenTests, window: TimeRange, rows: &mut Selected) -> Result<()> {
        let mut tests = open.0.iter().map(|&position| &self.tests[position].formula).peekable();
        let mut is_windowed = false;
        while !rows.is_empty() {
            // Tests of the service and the outcome are cheaper still than decoding the times.
            if let Some(test) = tests.next_if(|test| is_windowed || test.columns.iter().all(|column| cost(column) == 0))
            {
                let verdicts = test.evaluate(rows)?;
                rows.keep(verdicts.as_boolean())?;
            } else if is_windowed {
                break;
            } else {
                rows.keep_within(window)?;
                is_windowed = true;
            }
        }
        Ok(())
    }
}

impl Test {
    /// The outcome for every row, if the directory lists all the values of the one column tested, and they agree.
    fn verdict(&self, signal: Signal, group: &Group) -> Option<bool> {
        let values: StringArray = match self.formula.columns[..] {
            [Column::Fixed(Fixed::Service)] if group.services.start() == group.services.end() => {
                StringArray::from_iter_values([group.services.start()])
            }
            [Column::Fixed(column)] if column == Fixed::outcome(signal) => {
                group.outcomes.iter().map(Option::as_deref).collect()
            }
            _ => return None,
        };
        let values: ArrayRef = Arc::new(values);
        let verdicts = self.formula.evaluate_on(std::slice::from_ref(&values), values.len()).ok()?;
        match verdicts.as_boolean().true_count() {
            0 => Some(false),
            passed => (passed == values.len()).then_some(true),
        }
    }
}

/// Ranks columns by the work of decoding them.
fn cost(column: &Column) -> u8 {
    match column {
        Column::Fixed(Fixed::Service | Fixed::Level | Fixed::Status) => 0,
        Column::Fixed(fixed) if fixed.storage() == Storage::Prose => 3,
        Column::Fixed(_) => 1,
        Column::Attribute(..) => 2,
        Column::Whole(_) => 4,
    }
}

impl fmt::Display for Filter {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let time = chrono::DateTime::from_timestamp_nanos;
        write!(formatter, "{} from {:?}", self.signal.name(), time(self.window.min))?;
        if self.window.max != Nanos::MAX {
            write!(formatter, " to {:?}", time(self.window.max))?;
        }
        self.tests.iter().try_for_each(|test| write!(formatter, ", {}", test.expr))
    }
}
