//! A request: which rows, and what to make of them.

use std::fmt::Display;

use arrow::datatypes::{DataType, Field, Fields, Schema};
use stratum_format::Fixed;
use stratum_model::{Signal, TimeRange};

use crate::{Predicate, Scalar, table};

/// One question to one table. It names no tenant or snapshot: the node that runs it fixes those.
///
/// Errors by service over an hour, the ten worst first:
///
/// ```
/// use stratum_model::{HOUR, Signal, TimeRange};
/// use stratum_plan::{Fixed, Measure, Output, Predicate, ScanRequest, SortKey};
///
/// let errors = Predicate::equals(Fixed::Level, "ERROR");
/// let by_service = Output::Groups {
///     keys: vec![Fixed::Service.into()],
///     measures: vec![Measure::CountRows],
/// };
/// let request = ScanRequest::new(Signal::Logs, TimeRange::window(0, HOUR), errors, by_service)
///     .ordered_by([SortKey::descending(1)])
///     .limited_to(10);
/// assert!(request.to_string().ends_with("level = 'ERROR' GROUP BY 1 ORDER BY 2 DESC LIMIT 10"));
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct ScanRequest {
    pub signal: Signal,
    /// Apart from the predicate, so that requests that differ only here can share cached results.
    pub times: TimeRange,
    pub predicate: Predicate,
    pub output: Output,
    /// Of the output's columns. Without it, the order is arbitrary.
    pub order: Vec<SortKey>,
    /// How many rows or groups are wanted.
    pub limit: Option<usize>,
    /// The other side of a join on `trace_id`. The scan may leave out any row whose trace that
    /// request does not find, and need not.
    pub joined_to: Option<Box<ScanRequest>>,
    /// Unless it is empty, whoever merges the partial results merges only those of equal keys, and reads
    /// percentiles only at these ranks. So all other values may be left out of their states.
    pub ranks_read: Vec<f64>,
}

/// The columns of an answer.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// These values of each row.
    Rows(Vec<Scalar>),
    /// The keys of each group, then its measures. With no keys there is exactly one group.
    Groups {
        keys: Vec<Scalar>,
        measures: Vec<Measure>,
    },
}

/// An aggregate of a group's rows. All but [`Self::CountRows`] ignore NULLs.
#[derive(Clone, Debug, PartialEq)]
pub enum Measure {
    CountRows,
    Count(Scalar),
    /// Exact.
    CountDistinct(Scalar),
    /// Of integers or of floats.
    Sum(Scalar),
    Min(Scalar),
    Max(Scalar),
    /// Of floats.
    Average(Scalar),
    /// Of floats, at a rank from 0 to 1. It is within 1% of the value at that rank.
    Percentile(Scalar, f64),
}

/// One column to order by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SortKey {
    /// Its place in the output, from 0.
    pub column: usize,
    pub descending: bool,
    /// Otherwise NULL is greater than every value, and so comes first in a descending order.
    pub null_is_least: bool,
}

/// A part of a request whose types do not fit, or that names a column that its table lacks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a scan cannot work out {0:.200}")]
pub struct InvalidRequest(String);

impl ScanRequest {
    /// With no order and no limit.
    pub fn new(signal: Signal, times: TimeRange, predicate: Predicate, output: Output) -> Self {
        Self {
            signal,
            times,
            predicate,
            output,
            order: Vec::new(),
            limit: None,
            joined_to: None,
            ranks_read: Vec::new(),
        }
    }

    /// The same in this order.
    pub fn ordered_by(self, order: impl IntoIterator<Item = SortKey>) -> Self {
        Self {
            order: order.into_iter().collect(),
            ..self
        }
    }

    /// Only the first so many.
    pub fn limited_to(self, limit: usize) -> Self {
        Self {
            limit: Some(limit),
            ..self
        }
    }

    /// The same, of all times. It is what a panel's requests have in common.
    pub fn timeless(&self) -> Self {
        Self {
            times: TimeRange::ALL,
            ..self.clone()
        }
    }

    /// Of the answer. A column is named by its SQL.
    pub fn schema(&self) -> Schema {
        let of_scalar = |scalar: &Scalar| match scalar {
            Scalar::Column(column) => table::field(column),
            _ => Field::new(scalar.to_string(), scalar.data_type(), true),
        };
        let of_measure = |it: &Measure| Field::new(it.to_string(), it.data_type(), true);
        let (scalars, measures) = self.output.parts();
        let fields = scalars
            .iter()
            .map(of_scalar)
            .chain(measures.iter().map(of_measure));
        Schema::new(fields.collect::<Fields>())
    }

    /// Whether it can be run. One that passes cannot fail for its types.
    pub fn check(&self) -> Result<(), InvalidRequest> {
        self.predicate.check(self.signal)?;
        let (scalars, measures) = self.output.parts();
        for scalar in scalars {
            scalar.check(self.signal)?;
            let is_row = matches!(self.output, Output::Rows(_));
            require(is_row || !scalar.data_type().is_nested(), scalar)?;
        }
        measures
            .iter()
            .try_for_each(|measure| measure.check(self.signal))?;
        let width = scalars.len() + measures.len();
        require(
            width > 0 || matches!(self.output, Output::Rows(_)),
            "groups with no columns",
        )?;
        require(
            self.order.iter().all(|key| key.column < width),
            "an order by no column",
        )?;
        self.joined_to
            .as_ref()
            .map_or(Ok(()), |other| other.check())
    }

    /// If it wants only the longest spans: how many, and whether those without a duration come first.
    pub fn slowest(&self) -> Option<(usize, bool)> {
        let (Output::Rows(columns), Some(key)) = (&self.output, self.order.first()) else {
            return None;
        };
        self.limit.zip(Some(!key.null_is_least)).filter(|_| {
            key.descending
                && columns
                    .get(key.column)
                    .is_some_and(|it| it.is(Fixed::Duration))
        })
    }

    /// If it wants only the first rows by time: how many, and whether those are the newest.
    ///
    /// Where any rows would do, the newest are the likeliest to be wanted and cached.
    pub fn first_by_time(&self) -> Option<(usize, bool)> {
        let (Output::Rows(columns), Some(limit)) = (&self.output, self.limit) else {
            return None;
        };
        match self.order.first() {
            None => Some((limit, true)),
            Some(key) => columns
                .get(key.column)?
                .is(Fixed::Time)
                .then_some((limit, key.descending)),
        }
    }
}

impl Output {
    /// The columns or keys, and the measures.
    pub fn parts(&self) -> (&[Scalar], &[Measure]) {
        match self {
            Self::Rows(columns) => (columns, &[]),
            Self::Groups { keys, measures } => (keys, measures),
        }
    }

    /// The columns or keys, then the argument of each measure that has one.
    pub fn scalars(&self) -> impl Iterator<Item = &Scalar> {
        let (scalars, measures) = self.parts();
        scalars
            .iter()
            .chain(measures.iter().filter_map(Measure::argument))
    }
}

impl Measure {
    /// What it aggregates. `None` if it only counts rows.
    pub fn argument(&self) -> Option<&Scalar> {
        match self {
            Self::CountRows => None,
            Self::Count(of)
            | Self::CountDistinct(of)
            | Self::Sum(of)
            | Self::Min(of)
            | Self::Max(of)
            | Self::Average(of)
            | Self::Percentile(of, _) => Some(of),
        }
    }

    /// The same, to be replaced by another of its type.
    pub fn argument_mut(&mut self) -> Option<&mut Scalar> {
        match self {
            Self::CountRows => None,
            Self::Count(of)
            | Self::CountDistinct(of)
            | Self::Sum(of)
            | Self::Min(of)
            | Self::Max(of)
            | Self::Average(of)
            | Self::Percentile(of, _) => Some(of),
        }
    }

    /// The type that it has in an answer.
    pub fn data_type(&self) -> DataType {
        match self {
            Self::CountRows | Self::Count(_) | Self::CountDistinct(_) => DataType::Int64,
            Self::Sum(of) | Self::Min(of) | Self::Max(of) => of.data_type(),
            Self::Average(_) | Self::Percentile(..) => DataType::Float64,
        }
    }

    /// Whether it can take equal rows together, knowing only how many they are. A sum of floats
    /// cannot: made by multiplying, it would round differently.
    pub fn takes_weights(&self) -> bool {
        match self {
            Self::CountRows
            | Self::Count(_)
            | Self::Min(_)
            | Self::Max(_)
            | Self::Percentile(..) => true,
            Self::Sum(of) => of.data_type() == DataType::Int64,
            Self::CountDistinct(_) | Self::Average(_) => false,
        }
    }

    /// Whether its argument is of a type that it takes.
    pub fn check(&self, signal: Signal) -> Result<(), InvalidRequest> {
        let Some(argument) = self.argument() else {
            return Ok(());
        };
        argument.check(signal)?;
        let is_valid = match (self, argument.data_type()) {
            (Self::Sum(_), of) => matches!(of, DataType::Int64 | DataType::Float64),
            (Self::Average(_), of) => of == DataType::Float64,
            (Self::Percentile(_, rank), of) => {
                of == DataType::Float64 && (0.0..=1.0).contains(rank)
            }
            (_, of) => !of.is_nested(),
        };
        require(is_valid, self)
    }
}

impl SortKey {
    /// With NULL as the greatest value.
    pub fn new(column: usize, descending: bool) -> Self {
        Self {
            column,
            descending,
            null_is_least: false,
        }
    }

    /// Smallest first.
    pub fn ascending(column: usize) -> Self {
        Self::new(column, false)
    }

    /// Largest first.
    pub fn descending(column: usize) -> Self {
        Self::new(column, true)
    }
}

pub(crate) fn require(is_valid: bool, part: impl Display) -> Result<(), InvalidRequest> {
    if is_valid {
        Ok(())
    } else {
        Err(InvalidRequest(part.to_string()))
    }
}
