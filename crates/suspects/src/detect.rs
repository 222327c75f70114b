//! Finds the measures that have changed.
//!
//! What an operation does is always measured among the traces in which it ran. So a change in the
//! mix of requests, which makes whole operations come and go, is no change at all.
//!
//! That something stopped is weaker evidence than an error, since it has innocent causes too. It is
//! not reported where what stopped was itself part of failing, such as an error handler, or where
//! the same traces have an error that the baseline has in bursts as well.

use std::collections::BTreeMap;

use ahash::HashSet;
use itertools::Itertools;
use stratum_model::Nanos;

use crate::{
    Change, Operation,
    observe::{Event, Observations, Run, Size, operation},
    series::{Moments, Point, SWINGS_MIN, Threshold},
};

/// Of an operation's runs that make a call, the share that may usually end with it, for ending
/// there to be early.
const EARLY_END_SHARE_MAX: f64 = 0.1;

/// A measure that has changed.
pub(crate) struct Anomaly<'a> {
    pub operation: Operation<'a>,
    pub change: Change<'a>,
    /// For a time, the rise of its logarithm.
    pub strength: f64,
    /// The affected traces of the selection.
    hits: Vec<Point>,
    points: Points<'a>,
}

enum Points<'a> {
    Listed(Vec<Point>),
    /// Hundreds of messages may each be an anomaly, with a point for every line of their service. So
    /// these are listed again for the few that are shown.
    Of(Event<'a>),
}

fn hits_of(points: &[Point]) -> Vec<Point> {
    let hits = points.iter().filter(|it| it.is_selected() && it.is_hit());
    hits.copied().collect()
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
        self.hits.iter()
    }

    /// Of both sides, with a hit for each affected trace.
    pub fn points(&self, seen: &Observations<'a>) -> Vec<Point> {
        match &self.points {
            Points::Listed(points) => points.clone(),
            Points::Of(event) => points_of(&seen.runs[&self.operation], *event),
        }
    }
}

pub(crate) fn detect<'a>(seen: &Observations<'a>) -> Vec<Anomaly<'a>> {
    let counts = seen
        .runs
        .values()
        .map(|runs| count_events(runs))
        .collect_vec();
    let events = counts.iter().flat_map(BTreeMap::values);
    let events = events.filter(|[selected, _]| *selected > 0).count();
    let varies = |points: &&Vec<Point>| !points.iter().map(|it| it.value).all_equal();
    let threshold = Threshold::for_tests(2 * seen.sizes.values().filter(varies).count() + events);
    let grown = |(&size, points): (_, &Vec<_>)| grown(seen, size, points, threshold);
    let mut anomalies = seen.sizes.iter().filter_map(grown).collect_vec();
    // The traces in which a service has an error that rose, but no more than it does at other times.
    let (mut excused, mut stops) = (HashSet::default(), Vec::new());
    for ((&operation, runs), counts) in seen.runs.iter().zip(counts) {
        let selected = runs.iter().filter(|run| run.point.is_selected()).count();
        let with_calls = runs.iter().filter(|run| run.has_all_calls);
        let with_calls = with_calls.counts_by(|run| run.point.is_selected());
        // The traces with an error that has been reported.
        let mut explained = HashSet::default();
        for (&event, &times) in &counts {
            let chances = match event {
                Event::EndedAfter(call) => counts[&Event::Called(call)],
                _ if needs_all_calls(runs, event) => {
                    [true, false].map(|it| *with_calls.get(&it).unwrap_or(&0))
                }
                _ => [selected, runs.len() - selected],
            };
            // Most events end here, before their points are listed.
            if !may_have_changed(operation, event, times, chances) {
                continue;
            }
            stratum_memory::checkpoint();
            let points = points_of(runs, event);
            let Some(strength) = threshold.share_rose(&points) else {
                if is_bad(event) && !is_broad(event) && times[1] > 0 {
                    let hits = points.iter().filter(|it| it.is_selected() && it.is_hit());
                    excused.extend(hits.map(|it| (it.trace, operation.service)));
                }
                continue;
            };
            let change = change_of(seen, operation, event);
            let anomaly = Anomaly {
                operation,
                change,
                strength,
                hits: hits_of(&points),
                points: Points::Of(event),
            };
            let is_explained = |hit: &&Point| explained.contains(&hit.trace);
            if is_broad(event)
                && 2 * anomaly.hits().filter(is_explained).count() > anomaly.hits().count()
            {
                continue;
            } else if matches!(event, Event::Error(_) | Event::ErrorLike(_)) {
                explained.extend(anomaly.hits().map(|hit| hit.trace));
            }
            if is_bad(event) {
                anomalies.push(anomaly);
            } else if !is_part_of_failing(runs, event) {
                stops.push(anomaly);
            }
        }
    }
    stops.retain(|stop| {
        let is_excused = |hit: &&Point| excused.contains(&(hit.trace, stop.operation.service));
        2 * stop.hits().filter(is_excused).count() <= stop.hits().count()
    });
    anomalies.extend(stops);
    anomalies
}

/// `times` and `chances` are of the selection and of the baseline.
fn may_have_changed(
    operation: Operation,
    event: Event,
    times: [usize; 2],
    chances: [usize; 2],
) -> bool {
    let [now, usual] = [0, 1].map(|side| match is_missed(event) {
        true => Moments::of_share(chances[side] - times[side], chances[side]),
        false => Moments::of_share(times[side], chances[side]),
    });
    let is_measurable = match event {
        Event::EndedAfter(_) => usual.mean <= EARLY_END_SHARE_MAX,
        // Lines outside spans have no run in which a message could be missed.
        _ => is_bad(event) || !operation.name.is_empty(),
    };
    is_measurable && now.excess_over(usual) > SWINGS_MIN
}

/// Whether most of the baseline's runs that had it also had something bad.
fn is_part_of_failing(runs: &[Run], event: Event) -> bool {
    let with_it = runs
        .iter()
        .filter(|run| !run.point.is_selected() && run.span_of(event).is_some());
    let failed = with_it
        .clone()
        .filter(|run| run.events.iter().any(|it| is_bad(it.0)));
    is_missed(event) && 2 * failed.count() > with_it.count()
}

fn grown<'a>(
    seen: &Observations<'a>,
    size: Size<'a>,
    points: &[Point],
    threshold: Threshold,
) -> Option<Anomaly<'a>> {
    let (strength, large) = threshold.size_rose(points)?;
    let hits = points
        .iter()
        .zip(&large)
        .filter(|(_, it)| it.is_selected() && it.is_hit());
    let hits = hits.map(|(point, _)| point).collect_vec();
    let medians = [
        median(points.iter().filter(|it| !it.is_selected())),
        median(hits.iter().copied()),
    ];
    let [usual, now] = medians.map(|it| (it.exp_m1() * 1e6).round() as Nanos);
    let change = match size {
        Size::Call { callee, .. } => Change::SlowCall { callee, usual, now },
        Size::Work(_) => Change::SlowWork { usual, now },
        Size::Repeats { callee, .. } => {
            let [usual, now] = medians.map(f64::exp);
            Change::Repeats { callee, usual, now }
        }
    };
    Some(Anomaly {
        operation: operation(&seen.spans[hits[0].span]),
        change,
        strength,
        hits: hits_of(&large),
        points: Points::Listed(large),
    })
}

fn median<'p>(points: impl Iterator<Item = &'p Point>) -> f64 {
    let values = points
        .map(|it| it.value)
        .sorted_by(f64::total_cmp)
        .collect_vec();
    values[values.len() / 2]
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

fn is_bad(event: Event) -> bool {
    matches!(event, Event::Error(_) | Event::Failed | Event::Unanswered) || is_broad(event)
}

/// Whether it stands for several messages. Such events come after those of the messages.
fn is_broad(event: Event) -> bool {
    matches!(event, Event::ErrorLike(_) | Event::AnyError)
}

/// Whether it is its absence that is measured.
fn is_missed(event: Event) -> bool {
    matches!(event, Event::Called(_) | Event::Logged(_))
}

/// Whether only the runs that have all their calls could have had the event. A call that failed is
/// known to be unanswered wherever it lies, so where there are such calls every run counts.
fn needs_all_calls(runs: &[Run], event: Event) -> bool {
    let is_late_hit = |run: &Run| !run.has_all_calls && run.span_of(event).is_some();
    match event {
        Event::Called(_) => true,
        Event::Unanswered => !runs.iter().any(is_late_hit),
        _ => false,
    }
}

/// One for each run that could have had the event. One name may stand for many kinds of request, so
/// an early end is measured only among the runs that got as far.
fn points_of(runs: &[Run], event: Event) -> Vec<Point> {
    let needs_all_calls = needs_all_calls(runs, event);
    let could = |run: &&Run| match event {
        Event::EndedAfter(call) => run.span_of(Event::Called(call)).is_some(),
        _ => run.has_all_calls || !needs_all_calls,
    };
    let point = |run: &Run| {
        let found = run.span_of(event);
        Point {
            span: found.unwrap_or(run.point.span),
            value: f64::from(found.is_some() != is_missed(event)),
            ..run.point
        }
    };
    runs.iter().filter(could).map(point).collect()
}

fn change_of<'a>(
    seen: &Observations<'a>,
    operation: Operation<'a>,
    event: Event<'a>,
) -> Change<'a> {
    match event {
        Event::Error(_) => Change::LogsError(seen.wordings[&(operation, event)].message()),
        Event::ErrorLike(pattern) => Change::LogsError(seen.patterns[pattern].clone()),
        Event::AnyError => Change::LogsErrors,
        Event::Failed => Change::Fails,
        Event::Unanswered => Change::Unanswered {
            callee: seen.callees[&operation].iter().copied().exactly_one().ok(),
        },
        Event::EndedAfter(callee) => Change::EndsAfter(callee),
        Event::Called(callee) => Change::StopsCalling(callee),
        Event::Logged(_) => Change::StopsLogging(seen.wordings[&(operation, event)].message()),
    }
}
