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
use stratum_summary::{Grouping, Interner, Label, Resolution, Term, Truth, timeline::Cell};

use super::{
    SummaryScan,
    blocks::Counted,
    classes::BucketClass,
    patterns::Content,
    shapes::{Numbered, Shapes},
    sums::{Sum, Sums},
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
            let counting = Arc::new(SummaryScan::new(&scan, &aggregation, plan.shapes.clone())?);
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
    async fn settle(self: &Arc<Self>, plan: &TimelinePlan) -> Result<Option<Outcome>> {
        let timelines = self.scan.timelines_in(plan.times).collect_vec();
        let reader = CellReader::of_plan(&self.scan, plan);
        let checks = periods_around(plan.times).map(|it| self.services_lacking(it));
        let (sections, lacking) = tokio::try_join!(reader.read(&timelines), try_join_all(checks))?;
        let Some(lacking) = lacking.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let mut unsettled = BTreeSet::from_iter(lacking.iter().flat_map(|it| it.iter().cloned()));

        let query = &self.scan.query;
        let sum = |section: SectionCells| {
            let this = self.clone();
            query.account.run(async move {
                let _permit = this.scan.query.cpu_permit().await;
                Ok(this.sums_of(&section))
            })
        };
        let tasks = stream::iter(sections.into_iter().map(sum).collect_vec());
        let mut each = tasks.buffer_unordered(query.resources.cores);
        let (mut shapes, memory) = (Shapes::default(), query.reserve("shapes"));
        shapes.durations = self.plan.has_percentiles().then(Default::default);
        while let Some(sums) = each.try_next().await? {
            shapes.add(&sums, &plan.cuts);
            memory.try_resize(shapes.memory_bytes())?;
        }
        if let Some(durations) = &mut shapes.durations {
            durations.merge(query, None).await?;
        }
        let _permit = query.cpu_permit().await;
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

    /// As a segment would give them. Their classes of ticks are the plan's parts.
    fn sums_of(&self, counted: &SectionCells) -> Sums {
        let (section, classes) = (counted.section(), &counted.classes);
        let buckets = (self.plan.reads_durations())
            .then(|| self.buckets.get_or_init(|| self.classify_buckets()));
        // `None` if no span of its bucket passes.
        let bucket_of = |cell: Cell| match buckets {
            Some(all) => (all
                .examples
                .get(all.classes[usize::from(cell.classes[0])] as usize))
            .copied(),
            None => Some(BucketClass::default()),
        };
        let shape_of = |cell: Cell| {
            let mut shape = cell;
            shape.classes[0] *= u16::from(buckets.is_none());
            (shape, bucket_of(cell).map(|it| it.alike))
        };
        let mut sums = Sums::default();
        let (mut streams, mut bodies, mut labels) = (
            Numbered::default(),
            Numbered::default(),
            Numbered::default(),
        );
        for cells in counted
            .cells
            .chunk_by(|a, b| shape_of(a.0) == shape_of(b.0))
        {
            let (cell, Some(bucket)) = shape_of(cells[0].0) else {
                continue;
            };
            let ([content, attributes, stream], (severity, has_body)) =
                (cell.classes, cell.severity());
            sums.rows.push(Sum {
                stream: streams.number((cell.service(), stream)),
                body: bodies.number((content, has_body)),
                attributes: labels.number((severity, attributes)),
                ticks: cell.part.into(),
                bucket,
                rows: cells.iter().map(|it| it.1 as i64).sum(),
            });
            if self.plan.has_percentiles() {
                let own = |it: &(Cell, u64)| Some((Rounded::Bucket(bucket_of(it.0)?.own), it.1));
                (sums.durations)
                    .push_with(|state| write_state(cells.iter().filter_map(own), state));
            }
        }
        let stream =
            |(service, class)| (section.service(service).into(), classes.values(true, class));
        let body = |(class, has_body): (u16, bool)| {
            let truth = |it| Truth::from(has_body.then(|| classes.has_phrase(class, it)));
            Content {
                searches: (0..self.plan.phrases.len()).map(truth).collect(),
                ..Content::default()
            }
        };
        let label = |(severity, class)| Label {
            severity,
            values: classes.values(false, class),
        };
        Sums {
            streams: streams.values.into_iter().map(stream).collect(),
            bodies: bodies.values.into_iter().map(body).collect(),
            attributes: labels.values.into_iter().map(label).collect(),
            ..sums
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
            let reader = CellReader::of_totals(&self.scan, period);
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
                for &(cell, rows) in &counted.cells {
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
