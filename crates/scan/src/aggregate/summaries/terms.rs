//! The first step of a tile: the counts of the request's terms, in every service at once.

use std::{collections::HashMap, sync::Arc};

use ahash::RandomState;
use arrow::array::{ArrayRef, AsArray, StringViewArray, TimestampNanosecondArray};
use stratum_format::{Column, Fixed, Severity};
use stratum_plan::summaries::{Periods, Tile};
use stratum_summary::{TermCounts, TermLabel, Truth};

use super::{Open, SummaryScan};
use crate::{Result, aggregate::weighted::Weighted};

impl SummaryScan {
    pub(super) async fn ask_terms(&self, tile: Tile) -> Result<(Weighted, Open)> {
        let (mut lookups, mut terms) = (Vec::new(), Vec::new());
        for (number, term) in self.plan.terms.iter().enumerate() {
            lookups.extend(term.lookups(tile.resolution, tile.times));
            terms.resize(lookups.len(), number);
        }
        let mut counts = TermCounts::new(self.plan.terms.clone(), tile.resolution, tile.times);
        let memory = self.scan.query.reserve("the counts of terms");
        let gaps = self.visit_blocks(tile, &lookups, |lookup, block| {
            counts.add(terms[lookup], &lookups[lookup], block)?;
            Ok(memory
                .try_resize(counts.memory_bytes())
                .map_err(crate::QueryError::from)?)
        });
        let mut open = Open::default();
        for gap in gaps.await? {
            let periods = tile.periods_in(gap.times);
            match gap.service {
                Some(name) => open.undecided.add(&name, periods),
                None => open.missing.everywhere = open.missing.everywhere.with(periods),
            }
        }
        let _permit = self.scan.query.cpu_permit().await;
        Ok((self.judge_terms(tile, &counts, &mut open)?, open))
    }

    fn judge_terms(&self, tile: Tile, counts: &TermCounts, open: &mut Open) -> Result<Weighted> {
        let labels = counts.labels();
        let mut rows = Weighted::new(self.label_columns(labels.iter()), labels.iter().map(|_| 1));
        let mut truths = Vec::new();
        for (leaf, formula) in self.plan.leaves.iter().zip(&self.formulas) {
            truths.push(match formula.as_ref().filter(|_| leaf.is_of_label()) {
                Some(formula) => {
                    let verdicts = formula.evaluate(&mut rows, &self.scan.query.interrupt)?;
                    verdicts.as_boolean().iter().map(Truth::from).collect()
                }
                None => Vec::new(),
            });
        }
        let passing_rows = |number: usize| {
            let truths = &truths;
            self.plan.passing_rows(
                move |leaf| truths[leaf][number],
                labels[number].has_body,
                counts.periods(number),
            )
        };
        for (number, label) in labels.iter().enumerate() {
            let mut undecided = Periods::default();
            passing_rows(number)
                .enumerate()
                .filter(|it| it.1.is_none())
                .for_each(|it| undecided.insert(it.0));
            open.undecided.add(&label.service, undecided);
        }

        // Counts are added up over whatever the output does not read: most are by time or by
        // service, and not by both.
        let reads = |column| {
            self.aggregation
                .input
                .columns
                .contains(&Column::Fixed(column))
        };
        let (by_service, by_time) = (reads(Fixed::Service), reads(Fixed::Time));
        let mut sums = HashMap::with_hasher(RandomState::new());
        let mut first_of_severity = [None; Severity::NAMES.len()];
        for (number, label) in labels.iter().enumerate() {
            let is_open = open
                .undecided
                .of(&label.service)
                .with(open.missing.everywhere);
            let alike =
                *first_of_severity[usize::from(label.severity.number())].get_or_insert(number);
            for (period, rows) in passing_rows(number)
                .enumerate()
                .filter(|it| !is_open.contains(it.0))
            {
                if let Some(rows @ 1..) = rows {
                    let key = (
                        if by_service { number } else { alike },
                        if by_time { period } else { 0 },
                    );
                    let sum: &mut i64 = sums.entry(key).or_default();
                    *sum = sum.wrapping_add(rows);
                }
            }
        }
        let mut columns = self.label_columns(sums.keys().map(|key| &labels[key.0]));
        columns.push(time_column(sums.keys().map(|key| tile.start_of(key.1))));
        Ok(Weighted::new(columns, sums.into_values()))
    }

    fn label_columns<'a>(
        &self,
        labels: impl Iterator<Item = &'a TermLabel> + Clone,
    ) -> Vec<(Column, ArrayRef)> {
        let services =
            StringViewArray::from_iter_values(labels.clone().map(|label| &label.service));
        vec![
            (Column::Fixed(Fixed::Service), Arc::new(services)),
            self.severity_column(labels.map(|label| label.severity)),
        ]
    }

    pub(super) fn severity_column(
        &self,
        severities: impl Iterator<Item = Severity>,
    ) -> (Column, ArrayRef) {
        let names = StringViewArray::from_iter(severities.map(Severity::name));
        (
            Column::Fixed(Fixed::severity(self.scan.filter.signal)),
            Arc::new(names),
        )
    }
}

pub(super) fn time_column(times: impl Iterator<Item = i64>) -> (Column, ArrayRef) {
    let times = TimestampNanosecondArray::from_iter_values(times).with_timezone("UTC");
    (Column::Fixed(Fixed::Time), Arc::new(times))
}
