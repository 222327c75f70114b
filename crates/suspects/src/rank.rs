//! From the measures that changed to the services behind them.
//!
//! A service's score is the sum of three parts:
//!
//! - **Its slow calls, in and out,** times the share of its calls that are slow. A slow call could
//!   be either end's fault, and the end whose other calls are slow too is the likelier.
//! - **Half of the largest rise in its self time.** Only half, since a call that has no span of its
//!   own looks just the same.
//! - **Its strongest change in behaviour,** times the share of the affected traces in which no
//!   other service went wrong first. Errors spread upward, so the first is the cause.

use std::collections::BTreeMap;

use ahash::HashMap;
use itertools::Itertools;

use crate::{
    Cause, Change, Finding, Operation, Origin, Suspect,
    detect::Anomaly,
    observe::{Observations, Size},
    series::{Moments, Point, TRACES_MIN, Threshold},
    stretch::times_of_hits,
};

pub(crate) const SUSPECTS_MAX: usize = 5;
pub(crate) const FINDINGS_MAX: usize = 3;
/// Of the best score. Below it are only bystanders.
const SCORE_SHARE_MIN: f64 = 0.1;
/// Breaks the tie between the two ends of a call, where neither has another.
const CALLER_WEIGHT: f64 = 0.99;
/// Of the affected traces, which a release or a host must have to be named.
const CAUSE_SHARE_MIN: f64 = 0.8;

pub(crate) fn rank<'a>(seen: &Observations<'a>, anomalies: Vec<Anomaly<'a>>) -> Vec<Suspect<'a>> {
    // For each trace: the first span to go wrong, and whose fault that was.
    let mut firsts = HashMap::<usize, (usize, &str)>::default();
    let mut by_service = BTreeMap::<&str, Vec<&Anomaly>>::new();
    for anomaly in &anomalies {
        stratum_memory::checkpoint();
        for hit in anomaly.hits() {
            let first = firsts
                .entry(hit.trace)
                .or_insert((hit.span, anomaly.service()));
            *first = (*first).min((hit.span, anomaly.service()));
        }
        by_service
            .entry(anomaly.service())
            .or_default()
            .push(anomaly);
        if matches!(anomaly.change, Change::SlowCall { .. }) {
            by_service
                .entry(anomaly.operation.service)
                .or_default()
                .push(anomaly);
        }
    }
    let calls = count_calls(seen);
    let suspects = by_service.into_iter().map(|(service, anomalies)| {
        let judge = Judge {
            seen,
            service,
            firsts: &firsts,
        };
        judge.suspect(&anomalies, calls.get(service).copied().unwrap_or(1))
    });
    let mut suspects = suspects
        .sorted_by(|a, b| b.score.total_cmp(&a.score))
        .collect_vec();
    let least = suspects
        .first()
        .map_or(0.0, |best| best.score * SCORE_SHARE_MIN);
    suspects.retain(|it| it.score >= least);
    suspects.truncate(SUSPECTS_MAX);
    suspects
}

/// For each service, how many of its callers and callees have enough calls to be judged.
fn count_calls<'a>(seen: &Observations<'a>) -> HashMap<&'a str, usize> {
    let mut counts = HashMap::default();
    for (size, points) in &seen.sizes {
        let selected = points.iter().filter(|it| it.is_selected()).count();
        if let Size::Call { caller, callee } = *size
            && selected >= TRACES_MIN
            && points.len() >= 2 * TRACES_MIN
        {
            [caller, callee]
                .into_iter()
                .for_each(|end| *counts.entry(end).or_default() += 1);
        }
    }
    counts
}

/// Weighs the evidence against one service.
struct Judge<'j, 'a> {
    seen: &'j Observations<'a>,
    service: &'a str,
    firsts: &'j HashMap<usize, (usize, &'a str)>,
}

impl<'a> Judge<'_, 'a> {
    fn suspect(&self, anomalies: &[&Anomaly<'a>], calls: usize) -> Suspect<'a> {
        let is_call = |it: &Anomaly| matches!(it.change, Change::SlowCall { .. });
        let slow_share = anomalies.iter().filter(|it| is_call(it)).count() as f64 / calls as f64;
        let (mut of_calls, mut of_work, mut of_behaviour) = (0.0, 0.0_f64, 0.0_f64);
        let mut weighed = Vec::new();
        for &anomaly in anomalies {
            let mut weight = anomaly.strength;
            match anomaly.change {
                Change::SlowCall { callee, .. } => {
                    weight *= slow_share
                        * if callee == self.service {
                            1.0
                        } else {
                            CALLER_WEIGHT
                        };
                    of_calls += weight;
                }
                Change::SlowWork { .. } => {
                    weight /= 2.0;
                    of_work = of_work.max(weight);
                }
                _ => {
                    weight *= 1.0 - self.share_after_others(anomaly);
                    of_behaviour = of_behaviour.max(weight);
                }
            }
            // What went wrong tells a person more than what then did not happen.
            let telling = match anomaly.change {
                Change::LogsError(_) | Change::LogsErrors | Change::Floods { .. } => 4.0,
                Change::StopsLogging(_) | Change::StopsCalling(_) | Change::EndsAfter(_) => 0.5,
                _ => 2.0,
            };
            weighed.push((weight * telling, anomaly));
        }
        weighed.sort_by(|a, b| b.0.total_cmp(&a.0));
        let findings = weighed
            .iter()
            .take(FINDINGS_MAX)
            .map(|(_, it)| self.finding(it))
            .collect();
        Suspect {
            service: self.service,
            score: of_calls + of_work + of_behaviour,
            findings,
        }
    }

    /// For each affected trace in which another service went wrong first, that service.
    fn earlier(&self, anomaly: &Anomaly) -> impl Iterator<Item = &'a str> {
        anomaly
            .hits()
            .map(|hit| self.firsts[&hit.trace].1)
            .filter(|&it| it != self.service)
    }

    /// Never quite 1, so that a symptom still has a rank.
    fn share_after_others(&self, anomaly: &Anomaly) -> f64 {
        self.earlier(anomaly).count() as f64 / (anomaly.hits().count() + 1) as f64
    }

    fn finding(&self, anomaly: &Anomaly<'a>) -> Finding<'a> {
        let hits = anomaly.hits().map(|hit| self.seen.spans[hit.span]);
        let hits = hits.sorted_by_key(|span| span.duration).collect_vec();
        let (example, points) = (hits[hits.len() / 2], anomaly.points(self.seen));
        let is_symptom = !matches!(anomaly.change, Change::SlowCall { .. })
            && self.share_after_others(anomaly) > 0.5;
        // The spans are the caller's, whose release says nothing about a callee.
        let is_own = anomaly.operation.service == self.service;
        // A second without errors has no host and no release.
        let has_origins = is_own && !matches!(anomaly.change, Change::Floods { .. });
        Finding {
            operation: Operation {
                name: example.name,
                ..anomaly.operation
            },
            is_of_service: anomaly.is_of_service,
            change: anomaly.change.clone(),
            shares: Moments::split(&points, Point::is_selected).map(|side| side.mean),
            cause: self.cause(anomaly, &points).filter(|_| has_origins),
            follows: commonest(self.earlier(anomaly))
                .map(|it| it.0)
                .filter(|_| is_symptom),
            stretch: anomaly.sides.stretch,
            onset: times_of_hits(&points).min,
            example,
        }
    }

    /// A sick service has some version and some host. One is named only if it explains more than
    /// that: the service's other traces of the same time are well, or, for a release, the trouble
    /// came and went with it.
    fn cause(&self, anomaly: &Anomaly, points: &[Point]) -> Option<Cause<'a>> {
        let excess = |[with, without]: [Moments; 2]| with.excess_over(without);
        let find = |field: fn(&Origin<'a>) -> Option<&'a str>, may_be_new: bool| {
            let value_of = |point: &Point| field(&self.seen.spans[point.span].origin);
            let (value, count) = commonest(anomaly.hits().filter_map(value_of))?;
            let has_it = |point: &Point| value_of(point) == Some(value);
            let threshold = Threshold::for_tests(points.iter().map(value_of).unique().count()).0;
            let selected = points.iter().filter(|it| it.is_selected());
            let by_time = excess(Moments::split(points, Point::is_selected));
            let explains = excess(Moments::split(selected, has_it)) > threshold
                || may_be_new
                    && excess(Moments::split(points, has_it)) >= CAUSE_SHARE_MIN * by_time;
            (explains && count as f64 >= CAUSE_SHARE_MIN * anomaly.hits().count() as f64)
                .then_some(value)
        };
        let release = find(|origin| origin.version, true).map(Cause::Release);
        release.or_else(|| find(|origin| origin.host, false).map(Cause::Host))
    }
}

fn commonest<'a>(values: impl Iterator<Item = &'a str>) -> Option<(&'a str, usize)> {
    values
        .counts()
        .into_iter()
        .max_by_key(|&(value, count)| (count, value))
}
