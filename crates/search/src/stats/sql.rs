//! A `stats` step and those after it as one statement, for people to read and to run.
//!
//! Invariant: it gives the rows of [`Stats::finish`], in their order.

use itertools::Itertools;
use stratum_plan::{Measure, Scalar, SortKey};

use super::{GroupStep, Stats, Test};
use crate::{order::SortForm, spell::identifier, time::Steps};

/// A column of the groups.
struct Named {
    /// In quotes.
    name: String,
    is_time: bool,
}

/// One `SELECT` from the groups.
struct Select {
    from: String,
    tests: Vec<String>,
    order: Vec<String>,
    limit: Option<usize>,
}

impl Stats {
    /// `matches` is a table and its `WHERE`.
    pub(crate) fn sql(&self, matches: &str, steps: Steps) -> String {
        let output = self.output(steps);
        let (keys, measures) = output.parts();
        let values = keys
            .iter()
            .map(Scalar::to_string)
            .chain((keys.len()..self.typed).map(|column| self.measure_sql(column)));
        let types = keys
            .iter()
            .map(Scalar::data_type)
            .chain(measures.iter().map(Measure::data_type));
        let columns = Vec::from_iter(types.enumerate().map(|(column, data_type)| {
            let name = &self.names[column];
            Named {
                name: match self.names[..column].contains(name) {
                    true => identifier(&format!("{name} {}", column + 1)),
                    false => identifier(name),
                },
                is_time: data_type.is_temporal(),
            }
        }));
        let values = values
            .zip(&columns)
            .map(|(value, it)| format!("{value} AS {}", it.name));
        let mut from = format!("SELECT {} FROM {matches}", values.format(", "));
        if !keys.is_empty() {
            from += &format!(" GROUP BY {}", (1..=keys.len()).format(", "));
        } else if (0..self.names.len()).all(|column| self.is_formula(column)) {
            // Constants alone would make no group.
            from += " HAVING count(*) >= 0";
        }
        let sorted = |keys: &[SortKey]| {
            keys.iter()
                .map(|&it| self.order_sql(it, &columns[it.column].name))
                .collect_vec()
        };
        let ties = columns[..keys.len()].iter().map(|it| it.name.clone());
        let mut select = Select {
            from,
            tests: Vec::new(),
            order: sorted(&self.default_order())
                .into_iter()
                .chain(ties)
                .collect(),
            limit: None,
        };
        for step in &self.steps {
            if select.limit.is_some() {
                select.from = select.sql("*");
                (select.tests, select.limit) = (Vec::new(), None);
            }
            match step {
                GroupStep::Where(test) => select.tests.push(self.test_sql(test, &columns)),
                GroupStep::Sort(keys) => select.order = [sorted(keys), select.order].concat(),
                GroupStep::Limit(limit) => select.limit = Some(*limit),
            }
        }
        select.sql(
            &self
                .shown
                .iter()
                .unique()
                .map(|&it| &columns[it].name)
                .join(", "),
        )
    }
}

impl Select {
    fn sql(&self, columns: &str) -> String {
        let mut sql = format!("SELECT {columns} FROM ({})", self.from);
        if !self.tests.is_empty() {
            sql += &format!(" WHERE {}", self.tests.join(" AND "));
        }
        sql += &format!(" ORDER BY {}", self.order.iter().unique().format(", "));
        sql.extend(self.limit.map(|limit| format!(" LIMIT {limit}")));
        sql
    }
}

impl Named {
    /// A time is its nanoseconds.
    fn value(&self) -> String {
        match self.is_time {
            true => format!("CAST({} AS BIGINT)", self.name),
            false => self.name.clone(),
        }
    }
}

impl Stats {
    fn order_sql(&self, key: SortKey, name: &str) -> String {
        match (self.texts.get(key.column), self.forms_of(key)) {
            (Some(Some(text)), Some(forms)) => renamed(
                &forms.iter().map(SortForm::sql).join(", "),
                text.stand_in().name(),
                name,
            ),
            _ if key.descending => format!("{name} DESC NULLS LAST"),
            _ => name.to_owned(),
        }
    }

    fn test_sql(&self, test: &Test, columns: &[Named]) -> String {
        let sql = |part| self.test_sql(part, columns);
        match test {
            Test::All(parts) => format!("({})", parts.iter().map(sql).format(" AND ")),
            Test::Any(parts) => format!("({})", parts.iter().map(sql).format(" OR ")),
            Test::Not(part) => format!("({}) IS NOT TRUE", sql(part)),
            Test::Exists(column) => format!("{} IS NOT NULL", columns[*column].name),
            Test::Number(column, comparison, bound) => {
                let (value, symbol) = (columns[*column].value(), comparison.symbol());
                format!("{value} {symbol} {bound}")
            }
            Test::Text(test) => {
                let (column, predicate) = &self.text_tests[*test];
                let key = self.texts[*column].as_ref().expect("only a text has one");
                let stand_in = key.stand_in().name();
                renamed(&predicate.to_string(), stand_in, &columns[*column].name)
            }
        }
    }
}

/// Replaces a word in the SQL of a predicate, whose only quotes are those of its literals.
fn renamed(sql: &str, old: &str, new: &str) -> String {
    let is_in_word = |it: char| it.is_ascii_alphanumeric() || it == '_';
    let mut pieces = sql.split('\'').enumerate().map(|(place, piece)| {
        if place % 2 == 1 {
            return piece.to_owned();
        }
        let runs = piece.chars().chunk_by(|&it| is_in_word(it));
        let runs = runs.into_iter().map(|(_, run)| String::from_iter(run));
        runs.map(|run| if run == old { new.to_owned() } else { run })
            .collect()
    });
    pieces.join("'")
}
