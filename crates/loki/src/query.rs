//! A query, as it was written.

use stratum_logql::{Comparison, Grouping, Matcher, Needs, Stage, Task, Wanted, re2::Regex};
use stratum_model::Nanos;

#[derive(Clone, Debug)]
pub enum Query {
    Logs(Logs),
    Metric(Metric),
}

/// A stream selector and a pipeline.
#[derive(Clone, Debug, Default)]
pub struct Logs {
    pub selector: Vec<Matcher>,
    pub stages: Vec<Stage>,
    pub needs: Needs,
}

impl Logs {
    pub fn task(&self, wanted: Wanted) -> Task {
        Task {
            selector: self.selector.clone(),
            stages: self.stages.clone(),
            wanted,
            needs: self.needs.clone(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Metric {
    Scalar(f64),
    /// `vector(1)`.
    Constant(f64),
    Range(Range),
    Aggregate(Aggregation, Grouping, Box<Metric>),
    Binary(Box<Binary>),
    LabelReplace(Box<LabelReplace>),
}

/// A function of the logs in a window.
#[derive(Clone, Debug)]
pub struct Range {
    pub function: OverTime,
    pub logs: Logs,
    pub width: Nanos,
    pub offset: Nanos,
    /// Logs whose labels it does not tell apart are of one series.
    pub grouping: Grouping,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OverTime {
    /// Of what is added up for each log, and whether that is given per second.
    Total(Summand, bool),
    Absent,
    Average,
    First,
    Last,
    Quantile(f64),
    /// The least, the greatest or the spread of the unwrapped values.
    Other(Statistic),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Summand {
    One,
    Bytes,
    Unwrapped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statistic {
    Sum,
    Count,
    Average,
    Min,
    Max,
    Deviation,
    Variance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregation {
    Reduce(Statistic),
    /// The first so many series at each instant.
    Limit(Order, usize),
    Sort(Order),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

#[derive(Clone, Debug)]
pub struct Binary {
    pub operator: Operator,
    pub left: Metric,
    pub right: Metric,
    /// The labels by which series are paired.
    pub matching: Grouping,
    /// The side that may have several series for one of the other's, and the labels that they take from it.
    pub many: Option<(Side, Vec<String>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Left,
    Right,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Or,
    And,
    Unless,
    /// With whether it has `bool`.
    Compare(Comparison, bool),
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Power,
}

#[derive(Clone, Debug)]
pub struct LabelReplace {
    pub inner: Metric,
    pub name: String,
    pub replacement: String,
    pub source: String,
    pub regex: Regex,
}

impl Metric {
    pub fn is_scalar(&self) -> bool {
        match self {
            Self::Scalar(_) => true,
            Self::Binary(it) => it.left.is_scalar() && it.right.is_scalar(),
            _ => false,
        }
    }

    /// Whether it has a `sort` anywhere. If not, its series are listed in the order of their labels.
    pub fn has_sort(&self) -> bool {
        match self {
            Self::Scalar(_) | Self::Constant(_) | Self::Range(_) => false,
            Self::Aggregate(it, _, inner) => matches!(it, Aggregation::Sort(_)) || inner.has_sort(),
            Self::Binary(it) => it.left.has_sort() || it.right.has_sort(),
            Self::LabelReplace(it) => it.inner.has_sort(),
        }
    }

    /// From left to right.
    pub fn ranges(&self) -> Vec<&Range> {
        match self {
            Self::Scalar(_) | Self::Constant(_) => Vec::new(),
            Self::Range(range) => vec![range],
            Self::Aggregate(.., inner) => inner.ranges(),
            Self::Binary(it) => [it.left.ranges(), it.right.ranges()].concat(),
            Self::LabelReplace(it) => it.inner.ranges(),
        }
    }
}

pub fn is_parser(stage: &Stage) -> bool {
    matches!(
        stage,
        Stage::Json(_) | Stage::Logfmt { .. } | Stage::Pattern(_) | Stage::Regexp(_)
    )
}

/// The instants at which a metric is worked out.
#[derive(Clone, Copy, Debug)]
pub struct Instants {
    pub first: Nanos,
    pub step: Nanos,
    /// At least one.
    pub count: usize,
}

impl Instants {
    pub fn at(self, number: usize) -> Nanos {
        self.first + number as Nanos * self.step
    }

    pub fn last(self) -> Nanos {
        self.at(self.count - 1)
    }

    pub fn earlier_by(self, time: Nanos) -> Self {
        Self {
            first: self.first - time,
            ..self
        }
    }

    /// The number of the first that is not before `time`. It may be beyond the last.
    pub fn first_from(self, time: Nanos) -> usize {
        (time.saturating_sub(self.first).max(0) as u64).div_ceil(self.step as u64) as usize
    }
}
