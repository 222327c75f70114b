//! A query, as it was written.

use stratum_logql::{Comparison, Grouping, Matcher, Stage, re2::Regex};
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

impl Range {
    /// Has it tell series apart only by the labels that a sum of them, or a test for any, would keep.
    ///
    /// If that is none, Loki skips a parser whose labels no stage reads. So a broken line is then no error.
    pub fn keep_only(&mut self, grouping: &Grouping) {
        self.grouping = grouping.clone();
        if *grouping != Grouping::NO_LABEL {
            return;
        }
        let stages = &mut self.logs.stages;
        let reads_labels = |it: &Stage| !is_parser(it) && !matches!(it, Stage::Line(_));
        let unread = stages.iter().rposition(reads_labels).map_or(0, |it| it + 1);
        let is_idle = |stage: &mut Stage| matches!(stage, Stage::Json(listed) | Stage::Logfmt { listed, .. } if listed.is_empty());
        stages.extract_if(unread.., is_idle).for_each(drop);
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
