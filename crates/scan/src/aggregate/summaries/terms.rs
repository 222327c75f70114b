//! The first step of a tile: the counts of the request's terms, in every service at once.
//!
//! They are first added up over all that the request does not read. That settles nearly every search for
//! one term. If it leaves anything open, they are read again by service and period, to find out what.

use std::{ops::Range, sync::Arc};

use arrow::array::{ArrayRef, AsArray, StringViewArray, TimestampNanosecondArray};
use stratum_format::{Column, Fixed, Severity};
use stratum_model::Entry;
use stratum_plan::summaries::{TermJudge, Tile};
use stratum_summary::{Grouping, TermCounts, TermLabel, Truth};

use super::{Open, Step, SummaryScan, blocks::Counted};
use crate::{Result, aggregate::weighted::Weighted};

impl SummaryScan {
    pub(super) async fn ask_terms(&self, tile: Tile) -> Result<Step> {
        let parts = self.parts(tile, self.plan.terms.iter().map(|term| term.position()));
        let count = async {
            let finest = Grouping::finest(self.services.as_deref());
            for grouping in self.coarse_grouping().into_iter().chain([finest]) {
                if let Some(step) = self.count_terms(tile, &parts, grouping).await? {
                    return Ok(step);
                }
            }
            unreachable!("the finest counts can leave anything open")
        };
        self.cached(("terms", tile), &parts, count).await
    }

    fn coarse_grouping(&self) -> Option<Grouping<'_>> {
        let reads = |it| self.aggregation.reads(it) || self.scan.filter.reads(&Column::Fixed(it));
        let finest = Grouping::finest(None);
        match (reads(Fixed::Service), reads(Fixed::Time)) {
            _ if self.services.is_some() || !self.plan.has_one_exact_term() => None,
            (true, true) if !self.plan.only_rules_out() => None,
            (true, false) => Some(Grouping {
                severities: self.scan.filter.severities,
                by_severity: reads(Fixed::severity(self.scan.filter.signal)),
                by_period: false,
                ..finest
            }),
            // This is small with any detail, and so can serve other views of the same term.
            _ => Some(Grouping {
                by_service: false,
                ..finest
            }),
        }
    }

    /// `None` if something is left open, and the `grouping` is too coarse to say what.
    async fn count_terms(
        &self,
        tile: Tile,
        parts: &[Arc<Entry>],
        grouping: Grouping<'_>,
    ) -> Result<Option<Step>> {
        let memory = self.scan.query.reserve("the counts of terms");
        let Counted { counts, gaps } = self
            .read_terms(&self.plan.terms, tile, parts, grouping, &memory)
            .await?;
        let (mut open, services) = (Open::default(), grouping.services);
        for gap in gaps {
            let periods = tile.periods_lacking(&gap);
            match gap.service {
                Some(name) if services.is_some_and(|it| it.binary_search(&name).is_err()) => {}
                Some(name) => open.undecided.add(&name, periods),
                None => open.missing.everywhere = open.missing.everywhere.with(periods),
            }
        }
        let is_finest = grouping.by_service && grouping.by_period;
        if !is_finest && !open.undecided.is_empty()
            || !grouping.by_period && !open.missing.is_empty()
        {
            return Ok(None);
        }

        let _permit = self.scan.query.cpu_permit().await;
        let labels = Vec::from_iter(counts.labels());
        let truths = self.judge_term_labels(&labels)?;
        let mut judge = TermJudge::new(&self.plan, &truths);
        let mut passing = self.add_up(tile, &counts, &labels, &mut judge, &mut open);
        // A service's labels are settled together, and the last may leave open what the first did not.
        if passing.is_none() && is_finest {
            passing = self.add_up(tile, &counts, &labels, &mut judge, &mut open);
        }
        passing.map(|it| self.step(it, open)).transpose()
    }

    /// For each leaf that the service and the severity settle, its truth for each label.
    fn judge_term_labels(&self, labels: &[TermLabel]) -> Result<Vec<Vec<Truth>>> {
        let (mut rows, mut truths) = (None, Vec::new());
        for (leaf, formula) in self.plan.leaves.iter().zip(&self.formulas) {
            truths.push(match formula.as_ref().filter(|_| leaf.is_of_label()) {
                Some(formula) => {
                    let rows = rows.get_or_insert_with(|| {
                        Weighted::new(self.label_columns(labels.iter()), labels.iter().map(|_| 1))
                    });
                    let verdicts = formula.evaluate(rows, &self.scan.query.interrupt)?;
                    verdicts.as_boolean().iter().map(Truth::from).collect()
                }
                None => Vec::new(),
            });
        }
        Ok(truths)
    }

    /// The rows that pass outside what is `open`. `None` if more had to be left open.
    ///
    /// They are added up over whatever the output does not read: most are by time or by service, and
    /// not by both.
    fn add_up(
        &self,
        tile: Tile,
        counts: &TermCounts,
        labels: &[TermLabel],
        judge: &mut TermJudge,
        open: &mut Open,
    ) -> Option<Weighted> {
        let (mut terms, mut rows) = (Vec::new(), vec![0; counts.period_count()]);
        let mut buckets = self.buckets(tile);
        // If the periods were added together, the output has one bucket.
        buckets[0].end = buckets[0].end.min(rows.len());
        let by_service = self.aggregation.reads(Fixed::Service);
        // One label of each group, and the group's sum in each bucket.
        let (mut examples, mut sums, mut is_final) = (Vec::new(), Vec::<i64>::new(), true);
        let mut group_of_severity = [None; Severity::NAMES.len()];
        for (number, label) in labels.iter().enumerate() {
            terms.clear();
            terms.extend(counts.rows(number));
            let undecided = judge.count(number, label.has_body, &terms, &mut rows);
            let left = (open.undecided.of(label.service)).with(open.missing.everywhere);
            if left.with(undecided) != left {
                open.undecided.add(label.service, undecided);
                is_final = false;
            }
            if !is_final || rows.iter().all(|&it| it == 0) {
                continue;
            }
            if !left.is_empty() {
                let periods = rows.iter_mut().enumerate();
                (periods.filter(|it| left.contains(it.0))).for_each(|(_, count)| *count = 0);
            }
            let alike = &mut group_of_severity[usize::from(label.severity.number())];
            let group = alike.filter(|_| !by_service).unwrap_or_else(|| {
                examples.push(label);
                sums.resize(examples.len() * buckets.len(), 0);
                *alike.insert(examples.len() - 1)
            });
            for (sum, periods) in sums[group * buckets.len()..].iter_mut().zip(&buckets) {
                *sum = (rows[periods.clone()].iter()).fold(*sum, |sum, &it| sum.wrapping_add(it));
            }
        }
        is_final.then(|| {
            let places = Vec::from_iter((0..sums.len()).filter(|&it| sums[it] > 0));
            let start = |place: &usize| tile.start_of(buckets[place % buckets.len()].start);
            let labels = places.iter().map(|place| examples[place / buckets.len()]);
            let mut columns = self.label_columns(labels);
            columns.push(time_column(places.iter().map(start)));
            Weighted::new(columns, places.iter().map(|&it| sums[it]))
        })
    }

    /// The runs of a tile's periods that the output cannot tell apart.
    pub(super) fn buckets(&self, tile: Tile) -> Vec<Range<usize>> {
        let (mut buckets, mut start) = (Vec::new(), 0);
        while start < tile.period_count() {
            let alike = self.aggregation.times_like(tile.start_of(start));
            let end = tile.period_of(alike.max.clamp(tile.start_of(start), tile.times.max)) + 1;
            buckets.push(std::mem::replace(&mut start, end)..end);
        }
        buckets
    }

    fn label_columns<'a>(
        &self,
        labels: impl Iterator<Item = &'a TermLabel<'a>> + Clone,
    ) -> Vec<(Column, ArrayRef)> {
        let services = StringViewArray::from_iter_values(labels.clone().map(|it| it.service));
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

pub fn time_column(times: impl Iterator<Item = i64>) -> (Column, ArrayRef) {
    let times = TimestampNanosecondArray::from_iter_values(times).with_timezone("UTC");
    (Column::Fixed(Fixed::Time), Arc::new(times))
}
