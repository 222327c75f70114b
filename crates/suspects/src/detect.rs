//! Finds the measures that have changed.
//!
//! What an operation does is always measured among the traces in which it ran. So a change in the
//! mix of requests, which makes whole operations come and go, is no change at all. Errors
//! that cannot be seen so are left to `services`.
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
    series::{Moments, Point, SWINGS_MIN, TRACES_MIN, Threshold},
    services,
    stretch::{Evidence, Sides, outlasts_a_pause},
};

/// Of an operation's runs that make a call, the share that may usually end with it, for ending
/// there to be early.
const EARLY_END_SHARE_MAX: f64 = 0.1;

/// An operation's selected runs are counted in so many cells, to see cheaply whether a message has a
/// stretch worth seeking.
const CELLS: usize = 32;

/// A measure that has changed.
pub(crate) struct Anomaly<'a> {
    pub operation: Operation<'a>,
    /// It is of all the operations of that service together.
    pub is_of_service: bool,
    pub change: Change<'a>,
    /// For a time, the rise of its logarithm.
    pub strength: f64,
    pub sides: Sides,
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
    pub fn of_service(service: &'a str, change: Change<'a>, rise: Rise) -> Self {
        Self {
            operation: Operation { service, name: "" },
            is_of_service: true,
            change,
            strength: rise.strength,
            sides: rise.sides,
            hits: hits_of(&rise.points),
            points: Points::Listed(rise.points),
        }
    }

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
            Points::Of(event) => (self.sides).points(&points_of(seen, self.operation, *event)),
        }
    }
}

pub(crate) fn detect<'a>(seen: &Observations<'a>) -> Vec<Anomaly<'a>> {
    let counts = seen.runs.values().map(count_events).collect_vec();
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
        let bunched = bunched_messages(runs, &counts, selected);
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
            let rose = may_have_changed(event, times, chances);
            let may_narrow = seen.may_narrow && (!is_message(event) || bunched.contains(&event));
            // Lines outside spans have no run in which a message could be missed.
            if !(rose || may_narrow) || operation.name.is_empty() && !is_bad(event) {
                continue;
            }
            stratum_memory::checkpoint();
            let points = points_of(seen, operation, event);
            let test = |threshold: Threshold, points: Vec<Point>| {
                let [_, usual] = Moments::split(&points, Point::is_selected);
                let is_usual_end =
                    matches!(event, Event::EndedAfter(_)) && usual.mean > EARLY_END_SHARE_MAX;
                let strength = threshold.share_rose(&points).filter(|_| !is_usual_end)?;
                Some((strength, points))
            };
            let Some(rise) = risen(
                seen,
                &points,
                threshold,
                Moments::excess_over,
                may_narrow,
                test,
            ) else {
                if rose && is_bad(event) && !is_broad(event) && times[1] > 0 {
                    let hits = points.iter().filter(|it| it.is_selected() && it.is_hit());
                    excused.extend(hits.map(|it| (it.trace, operation.service)));
                }
                continue;
            };
            let change = change_of(seen, operation, event);
            let anomaly = Anomaly {
                operation,
                is_of_service: false,
                change,
                strength: rise.strength,
                sides: rise.sides,
                hits: hits_of(&rise.points),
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
            } else if !is_part_of_failing(runs, event, &anomaly.sides) {
                stops.push(anomaly);
            }
        }
    }
    stops.retain(|stop| {
        let is_excused = |hit: &&Point| excused.contains(&(hit.trace, stop.operation.service));
        2 * stop.hits().filter(is_excused).count() <= stop.hits().count()
    });
    anomalies.extend(services::detect(seen, threshold, &anomalies));
    anomalies.extend(stops);
    anomalies
}

/// A measure that has passed its test.
pub(crate) struct Rise {
    strength: f64,
    pub sides: Sides,
    /// Those of the sides, with a hit for each affected trace.
    pub points: Vec<Point>,
}

/// What `test` makes of the worst stretch, or else of the whole selection. It gives a strength, and
/// the same points with a hit for each affected trace.
pub(crate) fn risen(
    seen: &Observations,
    points: &[Point],
    threshold: Threshold,
    evidence: Evidence,
    may_narrow: bool,
    test: impl Fn(Threshold, Vec<Point>) -> Option<(f64, Vec<Point>)>,
) -> Option<Rise> {
    let judge = |threshold, sides: Sides| {
        let (strength, points) = test(threshold, sides.points(points))?;
        Some(Rise {
            strength,
            sides,
            points,
        })
    };
    // Sides that were chosen by their points must show more than those that were given.
    let strict = threshold.for_choices(points.iter().filter(|it| it.is_selected()).count());
    let chosen =
        |sides: Option<Sides>| judge(strict, sides?).filter(|it| outlasts_a_pause(&it.points));
    let worst = may_narrow.then(|| Sides::of_worst_stretch(points, evidence));
    let found = match seen.trusts_baseline {
        true => chosen(worst.flatten().map(Sides::with_whole_baseline)),
        false => chosen(worst.flatten())
            .or_else(|| chosen(Sides::without_other_incidents(points, evidence))),
    };
    found.or_else(|| judge(threshold, Sides::default()))
}

/// The messages that came, or failed to come, unusually often in some cell. An operation may have
/// thousands, too many to list the points of each.
fn bunched_messages<'a>(
    runs: &[Run<'a>],
    counts: &BTreeMap<Event<'a>, [usize; 2]>,
    selected: usize,
) -> HashSet<Event<'a>> {
    let common = counts.iter().filter(|it| it.1[0] >= TRACES_MIN);
    let common = common.filter(|it| is_message(*it.0));
    let mut cells = BTreeMap::from_iter(common.map(|it| (*it.0, [0_u32; CELLS])));
    let cell_runs = selected.div_ceil(CELLS).max(TRACES_MIN);
    for (rank, run) in runs.iter().filter(|it| it.point.is_selected()).enumerate() {
        for (event, _) in &run.events {
            if let Some(cells) = cells.get_mut(event) {
                cells[rank / cell_runs] += 1;
            }
        }
    }
    cells.retain(|&event, cells| {
        let all: usize = counts[&event].iter().sum();
        // Two cells at a time, since a stretch may lie across an edge.
        (0..selected)
            .step_by(cell_runs)
            .enumerate()
            .any(|(at, first)| {
                let times = cells[at..].iter().take(2).sum::<u32>() as usize;
                let chances = (selected - first).min(2 * cell_runs);
                may_have_changed(event, [times, all - times], [chances, runs.len() - chances])
            })
    });
    cells.into_keys().collect()
}

/// `times` and `chances` are of some runs and of the others.
fn may_have_changed(event: Event, times: [usize; 2], chances: [usize; 2]) -> bool {
    let [now, usual] = [0, 1].map(|side| match is_missed(event) {
        true => Moments::of_share(chances[side] - times[side], chances[side]),
        false => Moments::of_share(times[side], chances[side]),
    });
    now.excess_over(usual) > SWINGS_MIN
}

/// Whether most of the baseline's runs that had it also had something bad.
fn is_part_of_failing(runs: &[Run], event: Event, sides: &Sides) -> bool {
    let with_it = runs
        .iter()
        .filter(|run| sides.is_usual(&run.point) && run.span_of(event).is_some());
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
    let test = |threshold: Threshold, points: Vec<Point>| threshold.size_rose(&points);
    let Rise {
        strength,
        sides,
        points: large,
    } = risen(
        seen,
        points,
        threshold,
        Moments::rise_over,
        seen.may_narrow,
        test,
    )?;
    let points = sides.points(points);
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
        is_of_service: false,
        change,
        strength,
        sides,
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
pub(crate) fn count_events<'r, 'a: 'r>(
    runs: impl IntoIterator<Item = &'r Run<'a>>,
) -> BTreeMap<Event<'a>, [usize; 2]> {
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

fn is_message(event: Event) -> bool {
    matches!(
        event,
        Event::Error(_) | Event::ErrorLike(_) | Event::Logged(_)
    )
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
fn points_of<'a>(seen: &Observations<'a>, of: Operation<'a>, event: Event<'a>) -> Vec<Point> {
    let (runs, known_from) = (&seen.runs[&of], seen.known_from(of.service, event));
    let needs_all_calls = needs_all_calls(runs, event);
    let could = |run: &&Run| match event {
        Event::EndedAfter(call) => run.span_of(Event::Called(call)).is_some(),
        _ => run.has_all_calls || !needs_all_calls,
    };
    let point = |run: &Run| {
        let point = run.point_of(event);
        let value = f64::from(point.is_hit() != is_missed(event));
        Point { value, ..point }
    };
    let known = runs.iter().filter(|run| run.point.time >= known_from);
    known.filter(could).map(point).collect()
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
