//! What a `stats` step would give for a group without rows, which no scan lists. Alert rules ask that.

use super::{Cell, GroupStep, Stats, Test};

impl Stats {
    /// Has the scan give even the groups that a `limit` drops.
    pub fn scan_every_group(&mut self) {
        self.scans_every_group = true;
    }

    /// Adds a count of each group's rows that is not shown. Returns its place in the scan's answer.
    pub fn add_row_count(&mut self) -> usize {
        self.add_column("rows".into())
    }

    /// Those of the first columns of the scan's answer, whether or not `fields` shows them.
    pub fn key_names(&self) -> &[String] {
        &self.names[..self.keys.len()]
    }

    /// The place of the first measure among the columns that are shown.
    pub fn first_measure(&self) -> Option<usize> {
        self.shown.iter().position(|&it| it >= self.keys.len())
    }

    /// A cell for each column of a group without rows. Its keys are NULL.
    pub fn without_rows(&self) -> Vec<Cell<'static>> {
        let cell = |column| match self.is_count(column) {
            true => vec![Cell::Integer(0)],
            false => vec![Cell::Null],
        };
        let mut columns = Vec::from_iter((0..self.names.len()).map(cell));
        let no_groups = vec![Vec::new(); self.keys.len() + 1];
        let counted = vec![no_groups; self.conditions.len()];
        for (column, cells) in self.computed_columns(&columns, &counted) {
            columns[column] = cells;
        }
        columns.concat()
    }

    /// Whether the filters drop every group for which the column that is shown at `place` has this `count`.
    pub fn drops_count(&self, place: usize, count: i64) -> bool {
        let mut columns = vec![Vec::new(); self.names.len()];
        columns[self.shown[place]].push(Cell::Integer(count));
        let drops = |step: &GroupStep| matches!(step, GroupStep::Where(it) if it.outcome(&columns) == Some(false));
        self.steps.iter().any(drops)
    }

    /// For each group, whether the steps would keep it if it had no rows. A `limit` hides none. The arguments are
    /// those of [`Self::finish`].
    pub fn kept_without_rows(&self, columns: &[Vec<Cell>], verdicts: &[Vec<bool>]) -> Vec<bool> {
        let (keys, groups) = (self.keys.len(), columns[0].len());
        let measures = self.without_rows().into_iter().skip(keys);
        let measures = measures.map(|cell| vec![cell; groups]);
        let emptied = Vec::from_iter(columns[..keys].iter().cloned().chain(measures));
        let would_be_kept = |row: usize| {
            self.steps.iter().all(|step| match step {
                GroupStep::Where(test) => test.passes(&emptied, verdicts, row),
                GroupStep::Sort(_) | GroupStep::Limit(_) => true,
            })
        };
        (0..groups).map(would_be_kept).collect()
    }
}

impl Test {
    /// For the one group of the `columns`. `None` if it depends on a column that is empty.
    fn outcome(&self, columns: &[Vec<Cell>]) -> Option<bool> {
        match self {
            Self::All(parts) | Self::Any(parts) => {
                let decisive = matches!(self, Self::Any(_));
                let outcomes = Vec::from_iter(parts.iter().map(|it| it.outcome(columns)));
                match outcomes.contains(&Some(decisive)) {
                    true => Some(decisive),
                    false => (!outcomes.contains(&None)).then_some(!decisive),
                }
            }
            Self::Not(part) => part.outcome(columns).map(|it| !it),
            Self::Exists(column) | Self::Number(column, ..) => {
                (!columns[*column].is_empty()).then(|| self.passes(columns, &[], 0))
            }
            Self::Text(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::Signal;

    use super::*;
    use crate::Search;

    fn stats(text: &str) -> Stats {
        let search = Search::compile(Signal::Logs, &format!("| stats {text}")).unwrap();
        search.stats().unwrap().clone()
    }

    #[test]
    fn a_group_without_rows_has_counts_and_their_arithmetic() {
        for (measure, expected) in [
            ("count()", Cell::Integer(0)),
            ("count_if(level:error)", Cell::Integer(0)),
            ("count() / 4", Cell::Float(0.0)),
            ("1 - distinct(user)", Cell::Float(1.0)),
            ("count_if(level:error) / count()", Cell::Null),
            ("avg(took)", Cell::Null),
        ] {
            let cells = stats(&format!("{measure} by host")).without_rows();
            assert_eq!(cells[1], expected, "{measure}");
        }
    }

    #[test]
    fn the_steps_say_which_groups_would_be_kept_without_rows() {
        let columns = [
            ["a", "b"].map(Cell::Text).to_vec(),
            [10, 1000].map(Cell::Integer).to_vec(),
        ];
        for (steps, expected) in [
            ("", [true, true]),
            ("| where count<5", [true, true]),
            ("| where count<5 | limit 1", [true, true]),
            ("| where count>5", [false, false]),
            ("| sort -count | limit 1", [true, true]),
            ("| sort count | limit 1", [true, true]),
        ] {
            let stats = stats(&format!("count() by host {steps}"));
            let found = stats.kept_without_rows(&columns, &[]);
            assert_eq!(found, expected, "{steps}");
        }
    }
}
