//! Finds the measures that have changed.
//!
//! What an operation does is always measured among the traces in which it ran. So a change in the
//! mix of requests, which makes whole operations come and go, is no change at all.

use std::collections::BTreeMap;

use itertools::Itertools;
use stratum_model::Nanos;

use crate::{
    Change, Operation,
    observe::{Event, Observations, Run, Timing, operation},
    series::{Moments, Point, Threshold},
};

/// A measure that has changed.
pub(crate) struct Anomaly<'a> {
    pub operation: Operation<'a>,
    pub change: Change<'a>,
    /// For a time, the rise of its logarithm.
    pub strength: f64,
    /// With a hit for each affected trace.
    pub points: Vec<Point>,
}

impl<'a> Anomaly<'a> {
    /// The service that it points at.
    pub fn service(&self) -> &'a str {
        match self.change {
            Change::SlowCall { callee, .. }
            | Change::Unanswered {
                callee: Some(callee),
            } => callee,
            _ => self.operation.service,
        }
    }

    /// The affected traces of the selection. There are always some.
    pub fn hits(&self) -> impl Iterator<Item = &Point> {
        self.points
            .iter()
            .filter(|it| it.is_selected() && it.is_hit())
    }
}

pub(crate) fn detect<'a>(seen: &Observations<'a>) -> Vec<Anomaly<'a>> {
    let counts = seen
        .runs
        .values()
        .map(|runs| count_events(runs))
        .collect_vec();
    let events = counts
        .iter()
        .flat_map(BTreeMap::values)
        .filter(|[selected, _]| *selected > 0);
    let threshold = Threshold::for_tests(2 * seen.timings.len() + events.count());
    let slow = seen
        .timings
        .iter()
        .filter_map(|(&timing, points)| slowed(seen, timing, points, threshold));
    let mut anomalies = slow.collect_vec();
    for ((&operation, runs), counts) in seen.runs.iter().zip(counts) {
        let selected = runs.iter().filter(|run| run.point.is_selected()).count();
        for (event, [now, usual]) in counts {
            // Lines outside spans have no run in which a message could be missed.
            if operation.name.is_empty() && !is_bad(event) {
                continue;
            }
            let share = |times: usize, runs: usize| {
                Moments::of_share(if is_bad(event) { times } else { runs - times }, runs)
            };
            // Most events end here, before their points are listed.
            if share(now, selected).excess_over(share(usual, runs.len() - selected)) > threshold.0 {
                let points = runs.iter().map(|run| point_of(run, event)).collect_vec();
                let strength = threshold.share_rose(&points);
                let change = change_of(seen, operation, event);
                anomalies.extend(strength.map(|strength| Anomaly {
                    operation,
                    change,
                    strength,
                    points,
                }));
            }
        }
    }
    anomalies
}

fn slowed<'a>(
    seen: &Observations<'a>,
    timing: Timing<'a>,
    points: &[Point],
    threshold: Threshold,
) -> Option<Anomaly<'a>> {
    let (strength, slow) = threshold.time_rose(points)?;
    let hits = points
        .iter()
        .zip(&slow)
        .filter(|(_, it)| it.is_selected() && it.is_hit());
    let hits = hits.map(|(point, _)| point).collect_vec();
    let usual = median_time(points.iter().filter(|it| !it.is_selected()));
    let now = median_time(hits.iter().copied());
    let change = match timing {
        Timing::Call { callee, .. } => Change::SlowCall { callee, usual, now },
        Timing::Work(_) => Change::SlowWork { usual, now },
    };
    Some(Anomaly {
        operation: operation(&seen.spans[hits[0].span]),
        change,
        strength,
        points: slow,
    })
}

fn median_time<'p>(points: impl Iterator<Item = &'p Point>) -> Nanos {
    let values = points
        .map(|it| it.value)
        .sorted_by(f64::total_cmp)
        .collect_vec();
    (values[values.len() / 2].exp_m1() * 1e6).round() as Nanos
}

/// In how many runs of the selection and of the baseline each event occurred.
fn count_events<'a>(runs: &[Run<'a>]) -> BTreeMap<Event<'a>, [usize; 2]> {
    let mut counts = BTreeMap::<Event, [usize; 2]>::new();
    for run in runs {
        let side = usize::from(!run.point.is_selected());
        run.events
            .iter()
            .for_each(|&(event, _)| counts.entry(event).or_default()[side] += 1);
    }
    counts
}

/// Of the other events, it is the absence that is bad.
fn is_bad(event: Event) -> bool {
    matches!(event, Event::Error(_) | Event::Failed | Event::Unanswered)
}

fn point_of(run: &Run, event: Event) -> Point {
    let found = run
        .events
        .binary_search_by_key(&event, |it| it.0)
        .ok()
        .map(|at| run.events[at].1);
    let value = f64::from(found.is_some() == is_bad(event));
    Point {
        span: found.unwrap_or(run.point.span),
        value,
        ..run.point
    }
}

fn change_of<'a>(
    seen: &Observations<'a>,
    operation: Operation<'a>,
    event: Event<'a>,
) -> Change<'a> {
    match event {
        Event::Error(message) => Change::LogsError(seen.messages[message]),
        Event::Failed => Change::Fails,
        Event::Unanswered => Change::Unanswered {
            callee: seen.callees[&operation].iter().copied().exactly_one().ok(),
        },
        Event::Called(callee) => Change::StopsCalling(callee),
        Event::Logged(message) => Change::StopsLogging(seen.messages[message]),
    }
}
