//! Finds the errors that no test of one operation can see, in services that have passed all of those.
//!
//! - An operation may have no baseline, since its name is new or has an id in it. So errors are also
//!   measured among all the traces of their service, less what the mix of its operations explains.
//! - A service may log little else than errors, which are then all of its lines however many they
//!   are. So those outside spans are also measured by the clock.

use std::collections::BTreeMap;

use ahash::HashSet;
use itertools::Itertools;
use stratum_model::SECOND;

use crate::{
    Change, Message, Operation,
    detect::{Anomaly, Rise, count_events, risen},
    observe::{Event, Observations, Run, start_of},
    series::{Moments, Period, Point, Threshold},
    stretch::{Sides, outlasts_a_pause},
};

/// So many times the usual errors are a flood. Fewer may be only a busy hour.
const FLOOD_FACTOR: f64 = 10.0;

/// `found` are the anomalies of single operations.
pub(crate) fn detect<'a>(
    seen: &Observations<'a>,
    threshold: Threshold,
    found: &[Anomaly<'a>],
) -> Vec<Anomaly<'a>> {
    let is_error = |it: &&Anomaly| {
        use Change::{Fails, LogsError, LogsErrors};
        matches!(it.change, Fails | LogsError(_) | LogsErrors)
    };
    let named: HashSet<_> = found
        .iter()
        .filter(is_error)
        .map(|it| it.service())
        .collect();
    let mut anomalies = Vec::new();
    for (name, operations) in &seen.runs.iter().chunk_by(|it| it.0.service) {
        if named.contains(name) {
            continue;
        }
        stratum_memory::checkpoint();
        let service = Service {
            seen,
            threshold,
            name,
            operations: operations.map(|(it, runs)| (*it, &runs[..])).collect(),
        };
        let logged = (service.newest_error())
            .and_then(|it| service.share_rose(Event::Error(it), || service.logs(it)))
            .or_else(|| service.share_rose(Event::AnyError, || Change::LogsErrors))
            .or_else(|| service.flood());
        anomalies.extend(logged);
        anomalies.extend(service.share_rose(Event::Failed, || Change::Fails));
    }
    anomalies
}

struct Service<'s, 'a> {
    seen: &'s Observations<'a>,
    threshold: Threshold,
    name: &'a str,
    operations: Vec<(Operation<'a>, &'s [Run<'a>])>,
}

impl<'a> Service<'_, 'a> {
    fn runs(&self) -> impl Iterator<Item = &Run<'a>> {
        self.operations.iter().flat_map(|it| it.1)
    }

    /// One for each of these runs of which it is known whether it had the event.
    fn points_of<'r>(
        &self,
        runs: impl Iterator<Item = &'r Run<'a>>,
        event: Event<'a>,
    ) -> impl Iterator<Item = Point>
    where
        'a: 'r,
    {
        let known_from = self.seen.known_from(self.name, event);
        let known = runs.filter(move |run| run.point.time >= known_from);
        known.map(move |run| run.point_of(event))
    }

    /// The message that the selection has most, for how often the baseline has it.
    fn newest_error(&self) -> Option<usize> {
        let counts = count_events(self.runs()).into_iter();
        let ratios = counts.filter_map(|(event, [now, usual])| match event {
            Event::Error(message) => Some((now as f64 / (usual + 1) as f64, message)),
            _ => None,
        });
        ratios.max_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
    }

    fn logs(&self, message: usize) -> Change<'a> {
        let operations = self.operations.iter();
        let wordings =
            operations.filter_map(|it| self.seen.wordings.get(&(it.0, Event::Error(message))));
        let start = || Message::Starting(start_of(self.seen.messages[message]).to_owned());
        let same = wordings.map(|it| it.message()).all_equal_value();
        Change::LogsError(same.unwrap_or_else(|_| start()))
    }

    /// Whether more of the service's traces have the event.
    fn share_rose(
        &self,
        event: Event<'a>,
        change: impl FnOnce() -> Change<'a>,
    ) -> Option<Anomaly<'a>> {
        let is_hit = |run: &Run| run.point.is_selected() && run.span_of(event).is_some();
        if self.operations.len() == 1 || !self.runs().any(is_hit) {
            return None;
        }
        let mut points = Vec::from_iter(self.points_of(self.runs(), event));
        points.sort_by_key(|it| (it.trace, !it.is_hit(), it.span));
        points.dedup_by_key(|it| it.trace);
        let rise = self.rise(&points)?;
        let [now, usual] = Moments::split(&rise.points, Point::is_selected);
        let expected = self.hits_expected(event, &rise.sides) / now.count * usual.count;
        let expected = Moments::of_share(expected.round() as usize, usual.count as usize);
        (now.excess_over(expected) > self.threshold.0)
            .then(|| Anomaly::of_service(self.name, change(), rise))
    }

    /// How many selected traces would have the event, if each operation had it as often as in the baseline.
    /// One that has enough runs to be judged alone has been cleared, so all that it has is expected.
    fn hits_expected(&self, event: Event<'a>, sides: &Sides) -> f64 {
        let mut chances_of_none = BTreeMap::new();
        for (_, runs) in &self.operations {
            let points = self.points_of(runs.iter(), event);
            let is_kept = |it: &Point| sides.selects(it) || !it.is_selected() && sides.is_usual(it);
            let points = points.filter(is_kept).collect_vec();
            let [now, usual] = Moments::split(&points, Point::is_selected);
            let flawless = Moments::of_share(0, usual.count as usize);
            let is_cleared = now.excess_over(flawless) > self.threshold.0;
            for point in points.iter().filter(|it| it.is_selected()) {
                let chance = if is_cleared { point.value } else { usual.mean };
                *chances_of_none.entry(point.trace).or_insert(1.0) *= 1.0 - chance;
            }
        }
        chances_of_none.values().map(|it| 1.0 - it).sum()
    }

    /// Whether errors are most of the service's lines outside spans, and come far faster than usually.
    /// Each run of a job is far above the mean of all seconds, so they must be no habit either.
    fn flood(&self) -> Option<Anomaly<'a>> {
        let (_, lines) = self.operations.iter().find(|it| it.0.name.is_empty())?;
        let errors = lines.iter().map(|run| run.point_of(Event::AnyError));
        let errors = Vec::from_iter(errors.filter(Point::is_hit));
        let selected_errors = errors.iter().filter(|it| it.is_selected()).count();
        let are_most_of = |runs: &mut dyn Iterator<Item = &Run>| {
            2 * selected_errors > runs.filter(|run| run.point.is_selected()).count()
        };
        if !are_most_of(&mut lines.iter()) {
            return None;
        }
        let counts = self.count_by_second(&errors);
        let [_, usual] = Moments::split(&counts, Point::is_selected);
        let flooded = counts.iter().map(|it| Point {
            value: f64::from(it.value > FLOOD_FACTOR * usual.mean),
            ..*it
        });
        let rise = self.rise(&flooded.collect_vec())?;
        let growth_of = |counts: &[Point]| {
            let [now, usual] = Moments::split(&rise.sides.points(counts), Point::is_selected);
            now.mean / usual.mean
        };
        // Where they are few beside its spans, more traffic may bring more of them.
        let mut traffic = 1.0;
        if !are_most_of(&mut self.runs()) {
            let spans = self.operations.iter().filter(|it| !it.0.name.is_empty());
            let spans = spans.flat_map(|it| it.1).map(|run| run.point);
            let spans = spans.sorted_by_key(|it| it.time).collect_vec();
            traffic = growth_of(&self.count_by_second(&spans)).max(1.0);
        }
        let factor = growth_of(&counts);
        (factor / traffic >= FLOOD_FACTOR && !rise.sides.is_habit(&counts))
            .then(|| Anomaly::of_service(self.name, Change::Floods { factor }, rise))
    }

    /// A point for each second that was watched. One with any of `all` has the trace of its first.
    fn count_by_second(&self, all: &[Point]) -> Vec<Point> {
        let known_from = self.seen.known_from(self.name, Event::AnyError);
        let seconds = &self.seen.seconds;
        let seconds = &seconds[seconds.partition_point(|it| it.0 < known_from)..];
        let selected = seconds.iter().filter(|it| it.1).count();
        let (mut ranks, sizes) = ([0, 0], [seconds.len() - selected, selected]);
        let counts = seconds.iter().map(|&(time, is_selected)| {
            let side = usize::from(is_selected);
            let period = Period::of(is_selected, ranks[side], sizes[side]);
            ranks[side] += 1;
            let later = &all[all.partition_point(|it| it.time < time)..];
            let within = later.iter().take_while(|it| it.time - time < SECOND);
            let mut within = within.filter(|it| it.is_selected() == is_selected);
            Point {
                time,
                period,
                value: within.clone().count() as f64,
                ..*within.next().unwrap_or(&all[0])
            }
        });
        counts.collect()
    }

    fn rise(&self, points: &[Point]) -> Option<Rise> {
        let test = |threshold: Threshold, points: Vec<Point>| {
            let strength = threshold.share_rose(&points)?;
            outlasts_a_pause(&points).then_some((strength, points))
        };
        let (seen, evidence) = (self.seen, Moments::excess_over);
        risen(
            seen,
            points,
            self.threshold,
            evidence,
            seen.may_narrow,
            test,
        )
    }
}
