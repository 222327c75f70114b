//! The columns that the scan for the groups does not give: `count_if`, and arithmetic.
//!
//! Each condition is counted by a scan of its own, with the same groups and a narrower filter. So it is
//! answered from rollups or summaries wherever that filter's plain count would be. Arithmetic is done
//! in memory, over columns that are not shown. In the first scan a count holds the place of either.

use std::collections::HashMap;

use stratum_plan::{Measure, Output, Predicate};

use super::{Cell, Stats, measure, unit_of};
use crate::{
    compile::Compiler,
    field::Names,
    mistake::{Mistake, Result},
    syntax::Expression,
    time::Steps,
};

/// Each is a scan.
const CONDITIONS_MAX: usize = 8;

#[derive(Clone, Debug)]
pub(super) enum Computed {
    /// A place in [`Stats::conditions`].
    CountIf(usize),
    Formula(Formula),
}

/// In floats. It is NULL if an operand is, or if it divides by zero.
#[derive(Clone, Debug)]
pub(super) enum Formula {
    /// Never that of another formula.
    Column(usize),
    Number(f64),
    Arithmetic(Box<Formula>, char, Box<Formula>),
}

impl Stats {
    /// Makes `column` that of the expression. The columns of its operands are added after all others.
    pub(super) fn define(
        &mut self,
        column: usize,
        expression: &Expression,
        names: &Names,
        compiler: &mut Compiler,
    ) -> Result<()> {
        let computed = match expression {
            Expression::Measure(call) => {
                self.measures[column - self.keys.len()] = measure(names, call)?;
                self.units[column] = unit_of(names, call);
                return Ok(());
            }
            Expression::CountIf(filter, at) => {
                let wrong = |message: &str| Err(Mistake::new(at.clone(), message));
                if filter.has_relations() {
                    return wrong("count_if cannot have in_trace: or under:");
                }
                let condition = compiler.condition(names, filter)?;
                if !self.conditions.contains(&condition) {
                    self.conditions.push(condition.clone());
                }
                match self.conditions.iter().position(|it| *it == condition) {
                    Some(number @ ..CONDITIONS_MAX) => Computed::CountIf(number),
                    _ => return wrong(&format!("a step may count by {CONDITIONS_MAX} conditions")),
                }
            }
            _ => Computed::Formula(self.formula(expression, names, compiler)?),
        };
        self.computed.insert(column, computed);
        Ok(())
    }

    fn formula(
        &mut self,
        expression: &Expression,
        names: &Names,
        compiler: &mut Compiler,
    ) -> Result<Formula> {
        Ok(match expression {
            Expression::Number(number) => Formula::Number(*number),
            Expression::Arithmetic(left, operator, right) => Formula::Arithmetic(
                self.formula(left, names, compiler)?.into(),
                *operator,
                self.formula(right, names, compiler)?.into(),
            ),
            operand => {
                let column = self.add_column(format!("operand {}", self.names.len() + 1));
                self.define(column, operand, names, compiler)?;
                if let Expression::Measure(call) = operand
                    && self
                        .measure_in(column)
                        .is_some_and(|it| it.data_type().is_temporal())
                {
                    return Err(Mistake::new(
                        call.name.at.clone(),
                        "there is no arithmetic on times: use SQL",
                    ));
                }
                Formula::Column(column)
            }
        })
    }

    /// For a measure that is yet to be [defined](Self::define).
    pub(super) fn add_column(&mut self, name: String) -> usize {
        self.measures.push(Measure::CountRows);
        self.units.push(None);
        self.names.push(name);
        self.names.len() - 1
    }

    pub(super) fn is_formula(&self, column: usize) -> bool {
        matches!(self.computed.get(&column), Some(Computed::Formula(_)))
    }

    /// The filters of its `count_if`s, each once.
    pub fn conditions(&self) -> &[Predicate] {
        &self.conditions
    }

    /// Of the scan for one of those: the keys, and a count.
    pub(crate) fn counting_output(&self, steps: Steps) -> Output {
        Output::Groups {
            keys: self.output(steps).parts().0.to_vec(),
            measures: vec![Measure::CountRows],
        }
    }

    /// The place and the values of each column that is computed. `columns` are the scan's answer, and
    /// `counted` those of the scans for the conditions. A count whose scan is missing is NULL.
    pub fn computed_columns(
        &self,
        columns: &[Vec<Cell>],
        counted: &[Vec<Vec<Cell>>],
    ) -> Vec<(usize, Vec<Cell<'static>>)> {
        fn group<'a>(keys: &'a [Vec<Cell>], row: usize) -> Vec<(bool, i64, &'a str)> {
            keys.iter().map(|column| column[row].as_stored()).collect()
        }
        let (keys, rows) = (self.keys.len(), 0..columns[0].len());
        let counts = Vec::from_iter(counted.iter().map(|own| {
            let counts = own[keys].iter().enumerate();
            let counts: HashMap<_, _> = counts
                .map(|(row, it)| (group(&own[..keys], row), it.as_stored().1))
                .collect();
            let count = |row| counts.get(&group(&columns[..keys], row)).copied();
            Vec::from_iter(rows.clone().map(|row| count(row).unwrap_or(0)))
        }));
        let count = |condition: usize, row: usize| Some(counts.get(condition)?[row]);
        let cell = |computed: &Computed, row| match computed {
            Computed::CountIf(condition) => count(*condition, row).map(Cell::Integer),
            Computed::Formula(formula) => formula
                .evaluate(&|column| match self.computed.get(&column) {
                    Some(Computed::CountIf(condition)) => Some(count(*condition, row)? as f64),
                    _ => Some(columns[column][row].number()?.float),
                })
                .map(Cell::Float),
        };
        let cells = |computed| {
            Vec::from_iter(
                rows.clone()
                    .map(|row| cell(computed, row).unwrap_or(Cell::Null)),
            )
        };
        self.computed
            .iter()
            .map(|(&column, it)| (column, cells(it)))
            .collect()
    }

    /// The aggregate that gives a measure's column.
    pub(super) fn measure_sql(&self, column: usize) -> String {
        match self.computed.get(&column) {
            None => self.measures[column - self.keys.len()].to_string(),
            Some(Computed::CountIf(it)) => {
                format!("count(*) FILTER (WHERE {})", self.conditions[*it])
            }
            Some(Computed::Formula(formula)) => self.finite_sql(formula),
        }
    }

    fn formula_sql(&self, formula: &Formula) -> String {
        match formula {
            Formula::Column(column) => format!("CAST({} AS DOUBLE)", self.measure_sql(*column)),
            Formula::Number(number) => format!("CAST({number:?} AS DOUBLE)"),
            Formula::Arithmetic(left, operator, right) => {
                let left = self.formula_sql(left);
                match operator {
                    '/' => format!("({left} / nullif({}, 0))", self.finite_sql(right)),
                    _ => format!("({left} {operator} {})", self.formula_sql(right)),
                }
            }
        }
    }

    /// NULL after an overflow. Only a divisor could hide one from the operations that follow.
    fn finite_sql(&self, formula: &Formula) -> String {
        match (formula, self.formula_sql(formula)) {
            (Formula::Arithmetic(..), sql) => format!("as_number(CAST({sql} AS VARCHAR))"),
            (_, sql) => sql,
        }
    }
}

impl Formula {
    pub(super) fn evaluate(&self, column: &impl Fn(usize) -> Option<f64>) -> Option<f64> {
        let (left, operator, right) = match self {
            Self::Column(place) => return column(*place),
            Self::Number(number) => return Some(*number),
            Self::Arithmetic(left, operator, right) => {
                (left.evaluate(column)?, operator, right.evaluate(column)?)
            }
        };
        let result = match operator {
            '+' => left + right,
            '-' => left - right,
            '*' => left * right,
            _ => left / right,
        };
        Some(result).filter(|it| it.is_finite())
    }

    /// Those of its operands.
    pub(super) fn columns(&self) -> Vec<usize> {
        match self {
            Self::Column(column) => vec![*column],
            Self::Number(_) => Vec::new(),
            Self::Arithmetic(left, _, right) => [left.columns(), right.columns()].concat(),
        }
    }
}
