//! Tells each range what the query around it reads, and leaves out the stages that then do nothing.
//!
//! This is not only for speed. Loki does the same, and a parser that it skips or stops early marks no error. So whether a
//! broken line fails a query depends on it.

use stratum_logql::{Grouping, Program, Result, Stage, Wanted};
use stratum_plan::RegexBudget;

use crate::query::{Aggregation, Metric, OverTime, Range, Statistic, Summand, is_parser};

impl Metric {
    /// The functions and operators around it have `named` these labels.
    pub fn narrow_ranges(&mut self, named: &[String], regexes: &RegexBudget) -> Result<()> {
        match self {
            Self::Scalar(_) | Self::Constant(_) => Ok(()),
            Self::Range(range) => range.narrow(named, regexes),
            Self::Aggregate(aggregation, grouping, inner) => {
                if let Self::Range(range) = &mut **inner
                    && range.can_take(*aggregation, grouping)
                {
                    range.grouping = grouping.clone();
                }
                inner.narrow_ranges(&[named, kept_names(grouping)].concat(), regexes)
            }
            Self::Binary(it) => {
                let taken = it.many.as_ref().map_or(&[][..], |it| &it.1[..]);
                let named = [named, kept_names(&it.matching), taken].concat();
                it.left.narrow_ranges(&named, regexes)?;
                it.right.narrow_ranges(&named, regexes)
            }
            Self::LabelReplace(it) => {
                let named = [named, std::slice::from_ref(&it.source)].concat();
                it.inner.narrow_ranges(&named, regexes)
            }
        }
    }
}

fn kept_names(grouping: &Grouping) -> &[String] {
    match grouping {
        Grouping::By(names) => names,
        Grouping::Without(_) => &[],
    }
}

impl Range {
    /// Whether this aggregation of its series gives the same if it has grouped them so already.
    fn can_take(&self, aggregation: Aggregation, grouping: &Grouping) -> bool {
        let is_named = |it: &Stage| matches!(it, Stage::Unwrap(name, _) if kept_names(grouping).contains(name));
        match (aggregation, self.function) {
            (Aggregation::Reduce(Statistic::Sum), OverTime::Total(..)) => true,
            (
                Aggregation::Reduce(outer @ (Statistic::Min | Statistic::Max)),
                OverTime::Other(own),
            ) => {
                outer == own
                    && self.grouping == Grouping::EVERY_LABEL
                    && !self.logs.stages.iter().any(is_named)
            }
            _ => false,
        }
    }

    fn narrow(&mut self, named: &[String], regexes: &RegexBudget) -> Result<()> {
        if self.function == OverTime::Absent {
            self.grouping = Grouping::NO_LABEL;
        }
        let logs = &mut self.logs;
        match &self.grouping {
            Grouping::By(names) => logs.needs.by = Some(names.clone()),
            Grouping::Without(_) => logs.needs.named = named.to_vec(),
        }
        if !matches!(self.function, OverTime::Total(Summand::Bytes, _)) {
            let reads_line = |it: &Stage| match it {
                Stage::LabelFormat(_) => true,
                _ => is_parser(it) || matches!(it, Stage::Line(_)),
            };
            let unread = logs.stages.iter().rposition(reads_line).unwrap_or(0);
            let formats =
                (logs.stages).extract_if(unread.., |it| matches!(it, Stage::LineFormat(_)));
            formats.for_each(drop);
        }
        let required = Program::new(&logs.task(Wanted::Nothing), regexes)?.required;
        if required.is_some_and(|it| it.is_empty()) {
            logs.stages.retain(|it| !is_parser(it));
        }
        Ok(())
    }
}
