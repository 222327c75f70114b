//! How further rows can move a measure. Alert rules ask that of windows which have lost some rows and gained others.

use serde::{Deserialize, Serialize};
use stratum_plan::Measure;

use super::{
    GroupStep, Stats,
    computed::{Computed, Formula},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Trend {
    /// No further row can lower it, as with a count or a rate.
    Rises,
    /// For two sets of rows together it lies between its values for each, as a share or an average does.
    Between,
    /// For two sets of rows together it is the sum of its values for each, as a difference of counts is.
    Adds,
    #[default]
    Any,
}

/// Of a part of a formula.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Constant(f64),
    /// The count of all rows.
    Rows,
    /// A sum to which each row adds zero or more.
    Tally,
    Other(Trend),
}

impl Stats {
    /// That of the column which is shown at `place`.
    pub fn trend(&self, place: usize) -> Trend {
        // Further rows could also have a step keep a group that it dropped.
        let keeps_all = self.steps.iter().all(|it| matches!(it, GroupStep::Sort(_)));
        match self.shape_of_column(self.shown[place]).trend() {
            Trend::Between | Trend::Adds if !keeps_all => Trend::Any,
            trend => trend,
        }
    }

    fn shape_of_column(&self, column: usize) -> Shape {
        match (self.computed.get(&column), self.measure_in(column)) {
            (Some(Computed::Formula(formula)), _) => self.shape_of(formula),
            (Some(Computed::CountIf(_)), _) | (_, Some(Measure::Count(_))) => Shape::Tally,
            (_, Some(Measure::CountRows)) => Shape::Rows,
            (_, Some(Measure::CountDistinct(_))) => Shape::Other(Trend::Rises),
            (_, Some(Measure::Sum(_))) => Shape::Other(Trend::Adds),
            (_, None) => Shape::Other(Trend::Any),
            (
                _,
                Some(
                    Measure::Min(_)
                    | Measure::Max(_)
                    | Measure::Average(_)
                    | Measure::Percentile(..),
                ),
            ) => Shape::Other(Trend::Between),
        }
    }

    fn shape_of(&self, formula: &Formula) -> Shape {
        use Shape::{Constant, Other, Rows, Tally};
        let (left, operator, right) = match formula {
            Formula::Column(column) => return self.shape_of_column(*column),
            Formula::Number(number) => return Constant(*number),
            Formula::Arithmetic(left, operator, right) => {
                (self.shape_of(left), operator, self.shape_of(right))
            }
        };
        match (left, operator, right) {
            (Constant(_), _, Constant(_)) => {
                (formula.evaluate(&|_| None)).map_or(Other(Trend::Any), Constant)
            }
            (Rows | Tally, '+', Rows | Tally) => Tally,
            (Rows | Tally, '-', Rows | Tally) => Other(Trend::Adds),
            (Rows | Tally, '/', Rows) => Other(Trend::Between),
            (Other(Trend::Between), _, Constant(_))
            | (Constant(_), '+' | '-' | '*', Other(Trend::Between)) => Other(Trend::Between),
            (it, '*' | '/', Constant(0.0..)) | (Constant(0.0..), '*', it) => match it {
                Rows => Tally,
                it => it,
            },
            (_, '+', _) | (_, '-', Constant(_))
                if [left, right].map(Shape::trend) == [Trend::Rises; 2] =>
            {
                Other(Trend::Rises)
            }
            _ => Other(Trend::Any),
        }
    }
}

impl Shape {
    fn trend(self) -> Trend {
        match self {
            Self::Constant(_) | Self::Rows | Self::Tally => Trend::Rises,
            Self::Other(trend) => trend,
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::Signal;

    use super::*;
    use crate::Search;

    #[test]
    fn only_what_no_row_can_lower_rises() {
        for (text, expected) in [
            ("count()", Trend::Rises),
            ("count() / 60", Trend::Rises),
            ("count() / (5 * 60) - 1", Trend::Rises),
            ("count_if(a) + 2 * distinct(user)", Trend::Rises),
            ("count() by host | where count>5", Trend::Rises),
            ("count_if(a) - count_if(b)", Trend::Adds),
            ("count_if(a) - count_if(b) + 1", Trend::Any),
            ("0 - count()", Trend::Any),
            ("count() * (0 - 1)", Trend::Any),
            ("sum(took) / 60", Trend::Adds),
            ("count_if(a) / count_if(b)", Trend::Any),
            ("distinct(user) / count()", Trend::Any),
            ("max(took) - min(took)", Trend::Any),
            ("avg(took) by host | where avg>5", Trend::Any),
            ("100 * count_if(a) / count()", Trend::Between),
            ("1 - count_if(a) / count()", Trend::Between),
            ("p99(took) / 1000 by host | sort host", Trend::Between),
        ] {
            let search = Search::compile(Signal::Logs, &format!("| stats {text}")).unwrap();
            let stats = search.stats().unwrap();
            assert_eq!(
                stats.trend(stats.first_measure().unwrap()),
                expected,
                "{text}"
            );
        }
    }
}
