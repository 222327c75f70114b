//! Finds the services that logged a fatal error and fell silent, or keep doing so, in all the rows and not in a sample.

use std::{collections::HashMap, iter::once};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::TimestampNanosecondType,
};
use itertools::Itertools;
use stratum_http::failure::Failure;
use stratum_model::{Nanos, Signal, TimeRange};
use stratum_plan::{Fixed, Output, Predicate, ScanRequest, SortKey};
use stratum_suspects::{CRASH_DELAY_MAX, Crash, Repeats};

use super::rows::{self, count, count_in, counts_in, of_services, text};
use crate::search::context::SearchContext;

/// Each takes up to 15 small scans. Those with the fewest fatal lines come first.
const SERVICES_MAX: usize = 10;
/// A service that has so many times more fatal lines around the selection always logs them.
const HABIT: i64 = 10;

/// Each has a table of its fatal line, and the end of its silence.
#[derive(Default)]
pub struct Crashes(Vec<(RecordBatch, Nanos, Option<Repeats>)>);

impl Crashes {
    /// Those whose silence reaches into `selected`. No row from after `settled` is counted on.
    pub async fn find(
        context: &mut SearchContext,
        selected: TimeRange,
        around: TimeRange,
        settled: Nanos,
    ) -> Result<Self, Failure> {
        // People select the callers' errors, which begin after the crash.
        let times = TimeRange {
            min: (selected.min - CRASH_DELAY_MAX).max(0),
            max: selected.max.min(settled),
        };
        let services = with_rare_fatal_lines(context, times, around.hull(times)).await?;
        // Of a crash loop, only the first line follows a time of health.
        let ends = [SortKey::descending(0), SortKey::ascending(0)];
        let lines = ends
            .iter()
            .cartesian_product(&services)
            .map(|(end, service)| fatal_line(service, times, *end));
        let mut found = Self::default();
        for service in &services {
            let until_then = TimeRange {
                min: around.min.min(times.min),
                ..times
            };
            found
                .add_loop(context, service, until_then, selected.min)
                .await?;
        }
        for table in context.scan_all(lines.collect()).await? {
            let Some(line) = rows::lines(&table, &[]).next() else {
                continue;
            };
            let service = line.origin.service;
            if found
                .latest_first()
                .any(|it| it.line.origin.service == service)
            {
                continue;
            }
            let own = |signal, times, output| {
                ScanRequest::new(signal, times, of_service(service), output)
            };
            let next = Signal::ALL.map(|signal| {
                let time = Output::Rows(vec![Fixed::Time.into()]);
                let request = own(signal, Crash::aftermath(line.origin.time), time);
                request.ordered_by([SortKey::ascending(0)]).limited_to(1)
            });
            let next = context.scan_all(next.into()).await?;
            let next = next.iter().map(|it| it.column(0));
            let next = next.flat_map(|it| it.as_primitive::<TimestampNanosecondType>().values());
            let silent_until = next.copied().fold(settled, Nanos::min);
            let crash = Crash {
                line,
                silent_until,
                repeats: None,
            };
            let before = Signal::ALL.map(|signal| own(signal, crash.before(), count([])));
            let before = context.scan_all(before.into()).await?;
            if silent_until > selected.min && crash.is_sure(before.iter().map(count_in).sum()) {
                found.0.push((table.clone(), silent_until, None));
            }
        }
        Ok(found)
    }

    /// If the service's fatal lines in `times` are a loop that has not ended before `seen_from`.
    async fn add_loop(
        &mut self,
        context: &mut SearchContext,
        service: &str,
        times: TimeRange,
        seen_from: Nanos,
    ) -> Result<(), Failure> {
        let ends = [SortKey::ascending(0), SortKey::descending(0)];
        let ends = context
            .scan_all(ends.map(|end| fatal_line(service, times, end)).into())
            .await?;
        let both = ends
            .iter()
            .flat_map(|it| rows::lines(it, &[]))
            .map(|it| it.origin.time)
            .collect_tuple();
        let Some((min, max)) = both.filter(|(min, max)| min < max && *max >= seen_from) else {
            return Ok(());
        };
        let (during, before) = (
            TimeRange { min, max },
            TimeRange {
                min: min - (max - min),
                max: min - 1,
            },
        );
        let counts = [
            (during, is_fatal()),
            (before, is_fatal()),
            (before, Predicate::TRUE),
        ]
        .map(|(times, test)| {
            ScanRequest::new(
                Signal::Logs,
                times,
                Predicate::all([of_service(service), test]),
                count([]),
            )
        });
        let counts = Vec::from_iter(context.scan_all(counts.into()).await?.iter().map(count_in));
        if Repeats::are_a_loop(counts[0], during, [counts[1], counts[2]]) {
            let repeats = Repeats {
                lines: counts[0] as usize,
                seen_from,
            };
            self.0.push((ends[0].clone(), max + 1, Some(repeats)));
        }
        Ok(())
    }

    /// The last first, so that one which has caused others is added after them, and ranked before.
    pub fn latest_first(&self) -> impl Iterator<Item = Crash<'_>> {
        let crashes = self
            .0
            .iter()
            .flat_map(|&(ref table, silent_until, repeats)| {
                rows::lines(table, &[]).map(move |line| Crash {
                    line,
                    silent_until,
                    repeats,
                })
            });
        crashes.sorted_by_key(|it| it.line.origin.time).rev()
    }
}

/// The services that have fatal lines in `times`, and not many more in `all`.
async fn with_rare_fatal_lines(
    context: &mut SearchContext,
    times: TimeRange,
    all: TimeRange,
) -> Result<Vec<String>, Failure> {
    let request = |times| {
        ScanRequest::new(
            Signal::Logs,
            times,
            is_fatal(),
            count([Fixed::Service.into()]),
        )
    };
    let within = context.scan(request(times)).await?;
    if within.num_rows() == 0 {
        return Ok(Vec::new());
    }
    let all = context.scan(request(all)).await?;
    let all: HashMap<_, _> = by_service(&all).collect();
    let rare =
        by_service(&within).filter(|it| all.get(it.0).is_none_or(|all| *all <= HABIT * it.1));
    let fewest = rare.k_smallest_by_key(SERVICES_MAX, |&(service, lines)| (lines, service));
    Ok(fewest.map(|it| it.0.to_owned()).collect())
}

/// The first or the last. Among those of one time, their content decides.
fn fatal_line(service: &str, times: TimeRange, end: SortKey) -> ScanRequest {
    let fatal = Predicate::all([of_service(service), is_fatal()]);
    let columns = rows::columns(Signal::Logs, None);
    let order = once(end).chain((1..columns.len()).map(SortKey::ascending));
    let request = ScanRequest::new(Signal::Logs, times, fatal, Output::Rows(columns));
    request.ordered_by(order).limited_to(1)
}

fn by_service(table: &RecordBatch) -> impl Iterator<Item = (&str, i64)> {
    let counts = counts_in(table).iter().enumerate();
    counts.map(|(row, &count)| (text(table, 0, row).unwrap_or_default(), count))
}

fn of_service(service: &str) -> Predicate {
    of_services(Some(&[service.to_owned()]))
}

fn is_fatal() -> Predicate {
    Predicate::In(Fixed::Level.into(), vec!["FATAL".into()])
}
