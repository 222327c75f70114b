//! Counts by service and time, which say whose traces to read, and of when. Rollups and summaries
//! answer them, so they cost little however long the selection is.

use std::collections::BTreeMap;

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use itertools::Itertools;
use stratum_http::failure::Failure;
use stratum_model::{MINUTE, Nanos, SECOND, Signal, TimeRange};
use stratum_plan::{Fixed, Predicate, Scalar, ScanRequest};
use stratum_search::Steps;
use stratum_suspects::{Counts, History, is_long};

use super::rows::{count, count_in, counts_in, of_services, text};
use crate::search::context::SearchContext;

/// The times of the selection and of the baseline, each in order.
pub type Sides = [Vec<TimeRange>; 2];

/// Beyond this many, rows that cannot all be read are read only of a shortlist.
const SERVICES_MAX: usize = 40;
const SHORTLISTED: usize = 12;
/// Of a long selection, when every service is counted.
const COARSE_STEPS: usize = 30;
/// Likewise, when only a few are.
const FINE_STEPS: usize = 300;
/// Services times steps, in one scan. Each is some twenty groups.
const CELLS_MAX: usize = 12_000;

/// About how many rows some times have.
pub async fn rows_in(context: &mut SearchContext, times: &[TimeRange]) -> Result<f64, Failure> {
    let requests = times.iter().cartesian_product(Signal::ALL);
    let requests = requests.map(|(&times, signal)| {
        ScanRequest::new(signal, countable(times), Predicate::TRUE, count([]))
    });
    let tables = context.scan_all(requests.collect()).await?;
    Ok(tables.iter().map(count_in).sum())
}

/// The rows of each minute of some times.
pub async fn rows_by_minute(
    context: &mut SearchContext,
    times: &[TimeRange],
) -> Result<Vec<(TimeRange, f64)>, Failure> {
    let requests = times.iter().cartesian_product(Signal::ALL);
    let requests = requests.map(|(&times, signal)| {
        let minutes = count([by_time(MINUTE)]);
        ScanRequest::new(signal, countable(times), Predicate::TRUE, minutes)
    });
    let mut rows = BTreeMap::<Nanos, f64>::new();
    for table in context.scan_all(requests.collect()).await? {
        for (&start, &count) in starts_in(&table, 0).iter().zip(counts_in(&table)) {
            *rows.entry(start).or_default() += count as f64;
        }
    }
    let step = |(start, rows)| (TimeRange::window(start, MINUTE), rows);
    Ok(rows.into_iter().map(step).collect())
}

/// The services that have changed most, after those of `focus`. `None` if all are few enough to read.
pub async fn shortlist(
    context: &mut SearchContext,
    sides: &Sides,
    focus: &[String],
) -> Result<Option<Vec<String>>, Failure> {
    let changed = changed_services(context, sides, SHORTLISTED).await?;
    Ok(changed.map(|it| focus.iter().cloned().chain(it).unique().collect()))
}

/// Up to `count_max`, the most changed first. `None` if the services are few.
async fn changed_services(
    context: &mut SearchContext,
    sides: &Sides,
    count_max: usize,
) -> Result<Option<Vec<String>>, Failure> {
    let requests = sides.iter().flatten().cartesian_product(Signal::ALL);
    let requests = requests.map(|(&times, signal)| {
        let services = count([Fixed::Service.into()]);
        ScanRequest::new(signal, countable(times), Predicate::TRUE, services)
    });
    let tables = context.scan_all(requests.collect()).await?;
    let names = tables.iter().flat_map(|it| it.column(0).as_string_view());
    let services = names.unique().count();
    if services <= SERVICES_MAX {
        return Ok(None);
    }
    let census = Census::take(context, sides, COARSE_STEPS, None, services).await?;
    let changed = stratum_suspects::shortlist(&census.histories);
    let changed = changed.iter().map(|it| it.service.to_owned());
    Ok(Some(changed.take(count_max).collect()))
}

/// The parts of a long selection in which services changed most, with those services. There are
/// none if the change fills most of it. Only the services of `focus` count, if it has any.
pub async fn incidents(
    context: &mut SearchContext,
    sides: &Sides,
    focus: &[String],
) -> Result<Option<(Vec<TimeRange>, Vec<String>)>, Failure> {
    if !sides[0].iter().copied().any(is_long) {
        return Ok(None);
    }
    let services = match focus {
        [] => changed_services(context, sides, SERVICES_MAX).await?,
        _ => Some(focus.to_vec()),
    };
    let census = Census::take(
        context,
        sides,
        FINE_STEPS,
        services.as_deref(),
        SERVICES_MAX,
    )
    .await?;
    let changed = stratum_suspects::shortlist(&census.histories);
    let changed = &changed[..changed.len().min(SHORTLISTED)];
    let runs = stratum_suspects::incidents(changed, census.steps.len());
    let times = (runs.iter()).map(|run| census.steps[run.start].hull(census.steps[run.end - 1]));
    let services = changed.iter().map(|it| it.service.to_owned());
    Ok((!runs.is_empty()).then(|| (times.collect(), services.collect())))
}

struct Census {
    /// Of the selection.
    steps: Vec<TimeRange>,
    histories: Vec<(String, History)>,
}

impl Census {
    /// Of these `services` or else of all, which are at most `services_max`.
    async fn take(
        context: &mut SearchContext,
        [selection, baseline]: &Sides,
        steps_max: usize,
        services: Option<&[String]>,
        services_max: usize,
    ) -> Result<Self, Failure> {
        // Each is some times, and the length of their steps if they are divided.
        let (mut scans, mut steps) = (Vec::new(), Vec::new());
        for times in selection.iter().copied().map(countable) {
            let cuts = is_long(times).then(|| Steps::rounded(times, steps_max / selection.len()));
            let cut = |it: Steps| {
                let step = |start| TimeRange::window(start, it.length).intersection(times);
                it.starts().map(step).collect()
            };
            let own: Vec<_> = cuts.map_or(vec![times], cut);
            let chunks = own.chunks((CELLS_MAX / services_max).max(1));
            let length = cuts.map(|it| it.length);
            scans.extend(chunks.map(|it| (it[0].hull(it[it.len() - 1]), length)));
            steps.extend(own);
        }
        scans.extend(baseline.iter().map(|&times| (countable(times), None)));

        let mut histories = BTreeMap::<String, History>::new();
        for (times, length) in scans {
            let requests = Signal::ALL.map(|signal| {
                let duration = Scalar::RoundedDown(Box::new(Fixed::Duration.into()));
                let keys = [Fixed::Service, Fixed::severity(signal)].map(Scalar::from);
                let keys = (keys.into_iter().chain(length.map(by_time)))
                    .chain((signal == Signal::Spans).then_some(duration));
                ScanRequest::new(signal, times, of_services(services), count(keys))
            });
            let tables = context.scan_all(requests.into()).await?;
            for (signal, table) in Signal::ALL.into_iter().zip(&tables) {
                let durations = (signal == Signal::Spans).then(|| {
                    table
                        .column(table.num_columns() - 2)
                        .as_primitive::<Int64Type>()
                });
                let starts = length.map(|_| starts_in(table, 2));
                for (row, &rows) in counts_in(table).iter().enumerate() {
                    let service = text(table, 0, row).unwrap_or_default().to_owned();
                    let history = histories.entry(service).or_insert_with(|| History {
                        baseline: Counts::default(),
                        steps: vec![Counts::default(); steps.len()],
                    });
                    let time = starts.map_or(times.min, |it| it[row].max(times.min));
                    let step = steps.partition_point(|it| it.max < time);
                    let counts = match steps.get(step).is_some_and(|it| it.contains(time)) {
                        true => &mut history.steps[step],
                        false => &mut history.baseline,
                    };
                    let are_errors = matches!(text(table, 1, row), Some("ERROR" | "FATAL"));
                    let duration = durations.filter(|it| it.is_valid(row));
                    counts.record(rows, are_errors, duration.map(|it| it.value(row)));
                }
            }
        }
        let histories = histories.into_iter().collect();
        Ok(Self { steps, histories })
    }
}

/// Most of `times`, cut to the periods that counts are kept by.
fn countable(times: TimeRange) -> TimeRange {
    let whole = [10 * SECOND, SECOND].map(|period| times.whole_windows(period));
    whole.into_iter().find(|it| !it.is_empty()).unwrap_or(times)
}

fn by_time(width: Nanos) -> Scalar {
    Scalar::TimeBucket { width, origin: 0 }
}

fn starts_in(table: &RecordBatch, column: usize) -> &[Nanos] {
    let starts = table
        .column(column)
        .as_primitive::<TimestampNanosecondType>();
    starts.values()
}
