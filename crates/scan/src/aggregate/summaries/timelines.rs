//! Partial states from timelines, for the summarized rows of an edge or of a short range.
//!
//! 1. The timelines' rows are counted by shape (`timeline_cells`), and the shapes are judged as a segment's are.
//! 2. Meanwhile their rows in each whole period are compared with the summaries' totals. Timelines have no row
//!    that summaries lack, so a service with as many of each severity has them all. That one test notices rows
//!    that were summarized without a timeline, and timelines that were dropped for a purge, damage or age.
//! 3. A service that fails it, or has a shape that cannot be judged, is scanned. So are its rows in the
//!    microsecond that a finer bound cuts, if any may pass.
//!
//! Invariant: a service's rows in the whole microseconds are all counted here or all scanned, and those in a cut
//! microsecond are never counted here. Nothing is given out before all is read.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::RecordBatch;
use futures::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use itertools::Itertools;
use stratum_format::{Fixed, Severity};
use stratum_model::{Digest, Entry, Kind, Threshold, TimeRange};
use stratum_plan::{
    Counter, Predicate, ScanRequest, Share,
    summaries::{SummaryPlan, Tile, TimelinePlan},
};
use stratum_summary::{
    DurationBucket, Grouping, Interner, Resolution, Term, Truth, timeline::Question,
};

use super::{
    SummaryScan,
    blocks::Counted,
    patterns::Content,
    shapes::{Shape, Shapes},
    timeline_cells::{CellReader, SectionCells},
};
use crate::{
    Columns, QueryError, Result, Scan,
    aggregate::{
        Aggregation, Cached,
        histogram::{Rounded, write_state},
    },
    producer::produce,
};

/// So few services are read sooner from their own row groups than from the pages of all.
const FEW_SERVICES_MAX: Threshold = Threshold::new(16);
/// Each task that a peer gets has their names. If there are more, all services are scanned.
const SCANNED_SERVICES_MAX: Threshold = Threshold::new(400);

type States = BoxStream<'static, Result<RecordBatch>>;

/// The services that have rows which no timeline has. `None` if any may.
type Lacking = Option<Arc<[String]>>;

impl Cached for Lacking {
    fn memory_bytes(&self) -> usize {
        self.iter()
            .flat_map(|it| it.iter())
            .map(|it| 32 + it.len())
            .sum()
    }
}

/// What timelines have settled, and the times and services that are left to scans.
type Outcome = (RecordBatch, Vec<(TimeRange, BTreeSet<String>)>);

fn periods_around(times: TimeRange) -> impl Iterator<Item = TimeRange> {
    let period = |time| TimeRange::window(time, Resolution::TenSeconds.length());
    let next = move |it: &TimeRange| (it.max < times.max).then(|| period(it.max + 1));
    std::iter::successors(Some(period(times.min)), next)
}

impl Scan {
    fn timelines_in(&self, times: TimeRange) -> impl Iterator<Item = Arc<Entry>> {
        let (query, signal) = (&self.query, self.filter.signal);
        let all = (query.snapshot).entries(&query.tenant, signal, Kind::Timeline, times);
        all.filter(|it| it.has_current_tokens())
    }

    /// Whether timelines are worth asking for a short range.
    pub(crate) fn has_timelines(&self, times: TimeRange) -> bool {
        // A summary that was derived again lacks the rows that had been dropped by then, which a timeline may have.
        let is_whole = |period: TimeRange| period.min >= self.query.snapshot.dropped_before();
        self.timelines_in(times).next().is_some()
            && periods_around(times).all(is_whole)
            && !self.filter.window.is_empty()
            && (self.filter.services()).is_none_or(|it| it.len() > FEW_SERVICES_MAX.get())
    }

    /// The states of the summarized rows of a `plan`'s times, which lie beside those of any `summaries`.
    pub(crate) fn count_timelines(
        &self,
        aggregation: &Arc<Aggregation>,
        plan: TimelinePlan,
        summaries: Option<SummaryPlan>,
    ) -> States {
        let (scan, aggregation) = (self.clone(), aggregation.clone());
        produce(&self.query, |results| async move {
            let counting = SummaryScan::new(&scan, &aggregation, plan.shapes.clone())?;
            let outcome = match counting.settle(&plan).await {
                Err(QueryError::TooLarge(_) | QueryError::NoRoomToSpill) => None,
                Err(error) => match error.excuse_damage() {
                    Ok(()) => None,
                    Err(error) => return scan.query.tolerate(error),
                },
                Ok(outcome) => outcome,
            };
            let all = match outcome {
                Some((states, left)) => {
                    scan.counters.timeline_edges_counted.add(1);
                    let settled = (states.num_rows() > 0).then_some(Ok(states));
                    let scans = left.into_iter().map(|it| scan.scan_services(it.0, it.1));
                    scans
                        .chain([Ok(stream::iter(settled).boxed())])
                        .try_collect()?
                }
                None => {
                    let share = Share::Instead(Counter::Summaries, plan.times);
                    let edge =
                        summaries.and_then(|it| scan.read_edge(&aggregation, &it, plan.times));
                    vec![edge.unwrap_or_else(|| scan.within(plan.times).read_share(share))]
                }
            };
            let mut all = stream::select_all(all);
            while let Some(states) = all.try_next().await?
                && results.send(states).await.is_ok()
            {}
            Ok(())
        })
    }

    /// The states of some services' summarized rows.
    fn scan_services(&self, times: TimeRange, names: BTreeSet<String>) -> Result<States> {
        self.counters.timeline_services_scanned.add(names.len());
        let names = names.iter().map(|it| it.as_str().into());
        let is_named = Predicate::In(Fixed::Service.into(), names.collect());
        let request = ScanRequest {
            times,
            predicate: Predicate::all([self.request.predicate.clone(), is_named]),
            ..ScanRequest::clone(&self.request)
        };
        let scan = Scan::new(self.query.clone(), request, self.counters.clone())?;
        Ok(scan.read_share(Share::Instead(Counter::Summaries, times)))
    }
}

impl SummaryScan {
    /// `None` if timelines are of no use after all.
    async fn settle(&self, plan: &TimelinePlan) -> Result<Option<Outcome>> {
        let timelines = self.scan.timelines_in(plan.times).collect_vec();
        let reader = CellReader::new(&self.scan, plan.question.clone(), plan.cuts.clone());
        let checks = periods_around(plan.times).map(|it| self.services_lacking(it));
        let (sections, lacking) = tokio::try_join!(reader.read(&timelines), try_join_all(checks))?;
        let Some(lacking) = lacking.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let mut unsettled = BTreeSet::from_iter(lacking.iter().flat_map(|it| it.iter().cloned()));

        let (_permit, memory) = (
            self.scan.query.cpu_permit().await,
            self.scan.query.reserve("shapes"),
        );
        let mut shapes = Shapes {
            durations: self.plan.has_percentiles().then(Default::default),
            ..Shapes::default()
        };
        for section in sections {
            self.add_cells(plan, &section, &mut shapes);
            memory.try_resize(shapes.memory_bytes())?;
        }
        let (mut rows, verdicts) = self.judge_each(&shapes)?;

        // Only the first part and the last can reach beyond the times.
        let ends = [0, plan.cuts.len() - 2]
            .into_iter()
            .dedup()
            .map(|it| plan.part(it));
        let cut = ends.filter(|&it| !plan.times.covers(it));
        let mut left = cut.map(|it| (it, BTreeSet::new())).collect_vec();
        let (names, each) = (
            &shapes.services.values,
            shapes.shapes.values.iter().zip(verdicts),
        );
        let mut counts = Vec::new();
        for (shape, verdict) in each {
            let name = || names[shape.service as usize].to_string();
            let cut = left.iter_mut().find(|it| it.0.min == shape.time);
            counts.push(cut.is_none() && verdict == Some(true));
            match (cut, verdict) {
                (Some((_, services)), Some(true) | None) => _ = services.insert(name()),
                (None, None) => _ = unsettled.insert(name()),
                _ => {}
            }
        }
        if unsettled.len() > SCANNED_SERVICES_MAX.get() {
            return Ok(None);
        }
        let is_settled = Vec::from_iter(names.iter().map(|it| !unsettled.contains(&**it)));
        let each = shapes.shapes.values.iter().zip(counts);
        rows.keep(
            &each
                .map(|(it, counts)| Some(counts && is_settled[it.service as usize]))
                .collect(),
        )?;
        for (times, services) in &mut left {
            *times = times.intersection(plan.times);
            services.retain(|it| !unsettled.contains(it));
        }
        left.push((plan.times, unsettled));
        left.retain(|it| !it.1.is_empty());
        Ok(Some((self.step(rows, Default::default())?.states, left)))
    }

    fn add_cells(&self, plan: &TimelinePlan, counted: &SectionCells, all: &mut Shapes) {
        let (section, classes) = (counted.section(), &counted.classes);
        let buckets = (self.plan.reads_durations())
            .then(|| self.buckets.get_or_init(|| self.classify_buckets()));
        // The number among all shapes' of each of the section's own, once it has been met.
        let mut services = vec![None; section.service_count()];
        let (mut bodies, mut values) = (Vec::new(), [Vec::new(), Vec::new()]);
        let mut state = Vec::new();
        for (&cell, &rows) in &counted.cells {
            let ([content, attributes, stream], (severity, has_body)) =
                (cell.classes, cell.severity());
            let (mut own, mut alike, mut body) = (DurationBucket(0), DurationBucket(0), content);
            if let Some(buckets) = buckets {
                // No span of an unwanted bucket passes.
                let class = buckets.classes[usize::from(content)] as usize;
                let Some(example) = buckets.examples.get(class) else {
                    continue;
                };
                (own, alike, body) = (example.own, example.alike, 0);
            }
            let body = known(
                &mut bodies,
                2 * usize::from(body) + usize::from(has_body),
                || {
                    let truth = |it| Truth::from(has_body.then(|| classes.has_phrase(body, it)));
                    all.bodies.number(Content {
                        searches: (0..self.plan.phrases.len()).map(truth).collect(),
                        ..Content::default()
                    })
                },
            );
            let shape = Shape {
                service: known(&mut services, cell.service() as usize, || {
                    all.services.number(section.service(cell.service()).into())
                }),
                time: plan.cuts[usize::from(cell.part)],
                severity,
                bucket: alike,
                body,
                values: [(false, attributes), (true, stream)].map(|(of_streams, class)| {
                    known(&mut values[usize::from(of_streams)], class.into(), || {
                        all.values.number(classes.values(of_streams, class))
                    })
                }),
            };
            let number = all.shapes.number(shape) as usize;
            all.rows.resize(all.shapes.values.len(), 0);
            all.rows[number] += rows as i64;
            if let Some(durations) = &mut all.durations {
                state.clear();
                write_state(std::iter::once((Rounded::Bucket(own), rows)), &mut state);
                durations.push(number, &state);
            }
        }
    }

    /// Of one whole period.
    async fn services_lacking(&self, period: TimeRange) -> Result<Lacking> {
        let (tile, totals) = (
            Tile::cut(period, Resolution::TenSeconds)[0],
            [Term::totals()],
        );
        let parts = self.parts(tile, totals.iter().map(Term::position));
        let timelines = self.scan.timelines_in(period).collect_vec();
        let names = parts.iter().chain(&timelines).map(|it| &it.object);
        let key = Digest::of(("lacking", period, names.sorted().collect_vec()));
        let compare = async {
            let memory = self.scan.query.reserve("the counts of terms");
            let cuts = vec![period.min, period.max.saturating_add(1)];
            let reader = CellReader::new(&self.scan, Question::default(), cuts);
            let (Counted { counts, gaps }, sections) = tokio::try_join!(
                self.read_terms(&totals, tile, &parts, Grouping::finest(None), &memory),
                reader.read(&timelines)
            )?;
            // A service's own gap leaves its totals whole.
            if gaps.iter().any(|it| it.service.is_none()) {
                return Ok(None);
            }
            let _permit = self.scan.query.cpu_permit().await;
            let (mut names, mut differences) = (Interner::default(), Vec::new());
            let mut add = |service: &str, severity: Severity, rows: i64| {
                let number = names.intern(service.as_bytes()) as usize;
                differences.resize(names.len() as usize, [0; Severity::NAMES.len()]);
                differences[number][usize::from(severity.number())] += rows;
            };
            for (number, label) in counts.labels().enumerate() {
                let rows = counts.rows(number).flat_map(|it| it.sure);
                add(label.service, label.severity, rows.sum());
            }
            for counted in &sections {
                for (cell, &rows) in &counted.cells {
                    let service = counted.section().service(cell.service());
                    add(service, cell.severity().0, -(rows as i64));
                }
            }
            let differing =
                (names.iter().zip(differences)).filter(|it| it.1.iter().any(|&it| it != 0));
            Ok(Some(
                differing
                    .map(|it| String::from_utf8_lossy(it.0).into_owned())
                    .collect(),
            ))
        };
        Ok(self.scan.cached(key, compare).await?.0)
    }
}

/// The number at a place of a list, which is worked out the first time.
#[inline]
fn known(numbers: &mut Vec<Option<u32>>, at: usize, work_out: impl FnOnce() -> u32) -> u32 {
    numbers.resize(numbers.len().max(at + 1), None);
    *numbers[at].get_or_insert_with(work_out)
}
