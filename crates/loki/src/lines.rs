//! The answer to a log query: its first rows by time.
//!
//! The scan tests the rows, and returns those that pass as they are stored. They then go through the stages once more,
//! for their labels.

use arrow::{array::AsArray, datatypes::TimestampNanosecondType};
use stratum_logql::{Category, Grouping, Labels, Result, Wanted};
use stratum_model::{Nanos, Signal, TimeRange};
use stratum_plan::{Column, Fixed, Output, Predicate, RegexBudget, ScanRequest, SortKey};
use stratum_query::{QueryError, Scanner, Table};

use crate::{
    query::Logs,
    reading::{Reading, Work, checkpoint},
};

/// The order in which logs were sent.
pub const AS_SENT: [Fixed; 3] = [Fixed::Time, Fixed::Arrival, Fixed::Place];

/// Which lines are wanted.
#[derive(Clone, Copy)]
pub struct Page {
    pub times: TimeRange,
    pub limit: usize,
    pub is_backward: bool,
}

pub struct Line {
    pub time: Nanos,
    pub text: String,
    pub stream: Labels,
    pub metadata: Labels,
    pub parsed: Labels,
}

/// The rows of a page.
pub struct Rows {
    table: Table,
    work: Work,
    /// As in [`Reading`].
    pub may_lack_json: bool,
}

impl Rows {
    pub async fn scan(
        scanner: &Scanner,
        logs: &Logs,
        page: Page,
        regexes: &RegexBudget,
    ) -> Result<Self, QueryError> {
        let reading = Reading::find(scanner, (logs, Wanted::Nothing), page.times, regexes).await?;
        let mut work = reading.work(Wanted::Series(Grouping::EVERY_LABEL))?;
        // The pushed line is among the attributes, which are all read.
        if !work.program.reads_line {
            work.columns.push(Column::Fixed(Fixed::Body));
        }
        let passes = match reading.has_further_tests() {
            true => Predicate::Exists(reading.work(Wanted::Nothing)?.scalar()),
            false => Predicate::TRUE,
        };
        let predicate = Predicate::all([reading.predicate, passes]);
        let output = Output::Rows(
            AS_SENT
                .map(Into::into)
                .into_iter()
                .chain(work.scalars())
                .collect(),
        );
        let request = ScanRequest::new(Signal::Logs, page.times, predicate, output)
            .ordered_by((0..AS_SENT.len()).map(|it| SortKey::new(it, page.is_backward)))
            .limited_to(page.limit);
        let table = scanner.answer(request).await?;
        Ok(Self {
            table,
            work,
            may_lack_json: reading.may_lack_json,
        })
    }

    /// In the order of the page.
    pub fn lines(self) -> Result<Vec<Line>> {
        let (
            Work {
                program, columns, ..
            },
            mut lines,
        ) = (&self.work, Vec::new());
        for batch in self.table.batches {
            let times = batch.column(0).as_primitive::<TimestampNanosecondType>();
            let arrays = &batch.columns()[AS_SENT.len()..];
            program.for_each_entry(columns, arrays, times.len(), &checkpoint, |row, entry| {
                let labels = |categories: &[Category]| {
                    let labels = entry
                        .labels
                        .iter()
                        .filter(|it| categories.contains(&it.1.0));
                    labels
                        .map(|(name, it)| (name.to_string(), it.1.to_string()))
                        .collect()
                };
                lines.push(Line {
                    time: times.value(row),
                    text: entry.line.to_string(),
                    stream: labels(&[Category::Stream]),
                    metadata: labels(&[Category::Metadata, Category::Derived]),
                    parsed: labels(&[Category::Parsed]),
                });
            })?;
        }
        Ok(lines)
    }
}
