//! The storm's figures, beside their targets.

use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::{Phases, Sender};
use crate::bench::args::Incident;
use crate::bench::report::{KindReport, Wait, p50_and_p99};
use crate::bench::trial::{Judged, Row, Tally};
use crate::load::Receipt;

/// What people ask, but for scans.
const EVERYDAY: [Row; 5] = [
    Row::OneTerm,
    Row::OneService,
    Row::Rows,
    Row::Needles,
    Row::LastMinute,
];

/// The time that a cluster has to adjust to an incident.
const ADJUSTING: Duration = Duration::from_secs(10);

pub(super) struct Seen<'a> {
    pub incident: Incident,
    pub phases: &'a Phases,
    pub judged: &'a Judged,
    /// All of them.
    pub senders: &'a [&'a Sender],
    pub live: &'a Sender,
    pub quiet: &'a Sender,
    /// Records a second, at what a record cost in the calm. 0 if the writers' cores are not known.
    pub survivors_capacity: f64,
    pub drained_in: Option<Duration>,
}

#[derive(Serialize)]
pub(super) struct Report {
    incident: Incident,
    /// Calm, backlog, storm and after.
    phases: [PhaseReport; 4],
    /// In the storm and after it.
    people: Option<KindReport>,
    /// In the storm, but for its first ten seconds.
    people_once_adjusted: Option<KindReport>,
    /// People's queries throughout.
    everyday: Option<KindReport>,
    /// In the storm and after it. One that is answered late has not failed, but its age shows that.
    panels: Option<KindReport>,
    /// How often those were refused, and asked again.
    panel_refusals: u32,
    /// In any phase.
    oldest_panel_seconds: Option<f64>,
    quiet_tries: u64,
    quiet_tries_refused: u64,
    /// The worst phase's.
    quiet_ack_p99_ms: Wait,
    live_share_during_backlog: f64,
    survivors_capacity: f64,
    /// From the end of the last phase. `None` if compaction had not caught up by `--settle-max`.
    drained_in_seconds: Option<u64>,
    pub answers: Tally,
}

#[derive(Serialize)]
struct PhaseReport {
    name: &'static str,
    acked_per_second: f64,
    quiet_ack_p99_ms: Wait,
    /// People's and panels' right answers that came in this phase.
    answers_per_second: f64,
    people: Option<KindReport>,
    panels: Option<KindReport>,
    oldest_panel_seconds: Option<f64>,
}

impl Report {
    pub fn of(seen: &Seen) -> Self {
        let Seen { phases, judged, .. } = seen;
        let receipts = |sender: &Sender| -> Vec<Receipt> {
            let slices = sender.ledger.receipts().into_iter();
            slices.flatten().flatten().collect()
        };
        let all = Vec::from_iter(seen.senders.iter().flat_map(|it| receipts(it)));
        let (live, quiet) = (receipts(seen.live), receipts(seen.quiet));
        let oldest_panel = |period: &_| judged.oldest_panel(period).map(|it| it.as_secs_f64());
        let phase = |(name, period): (&'static str, &Range<Instant>)| {
            let due = quiet.iter().filter(|it| period.contains(&it.due));
            let waits = due.map(Receipt::wait_ms);
            PhaseReport {
                name,
                acked_per_second: rate_in(&all, period),
                quiet_ack_p99_ms: p50_and_p99(waits).1,
                answers_per_second: answers_per_second(judged, period),
                oldest_panel_seconds: oldest_panel(period),
                people: judged.of(&EVERYDAY, period),
                panels: judged.of(&[Row::Panels], period),
            }
        };
        let by_phase = [
            ("calm", &phases.calm),
            ("backlog", &phases.backlog),
            ("storm", &phases.storm),
            ("after", &phases.after),
        ]
        .map(phase);
        let quiet_waits = by_phase.iter().map(|it| it.quiet_ack_p99_ms.0);
        let stream = &seen.live.stream;
        let slice_seconds = (stream.period(0).end - stream.start) as f64 / 1e9;
        let since_storm = phases.storm.start..phases.after.end;
        let due = (judged.queries.iter()).filter(|it| since_storm.contains(&it.due));
        Self {
            incident: seen.incident,
            people: judged.of(&EVERYDAY, &since_storm),
            people_once_adjusted: judged.of(
                &EVERYDAY,
                &(phases.storm.start + ADJUSTING..phases.storm.end),
            ),
            panels: judged.of(&[Row::Panels], &since_storm),
            panel_refusals: due.map(|it| it.refusals).sum(),
            oldest_panel_seconds: oldest_panel(&(phases.calm.start..phases.after.end)),
            everyday: judged.of(&EVERYDAY, &(phases.calm.start..phases.after.end)),
            quiet_tries: quiet.len() as u64 + seen.quiet.exporter.retries(),
            quiet_tries_refused: seen.quiet.exporter.overloads(),
            quiet_ack_p99_ms: Wait(quiet_waits.fold(0.0, f64::max)),
            live_share_during_backlog: rate_in(&live, &phases.backlog) * slice_seconds
                / stream.slice_records() as f64,
            survivors_capacity: seen.survivors_capacity,
            drained_in_seconds: seen.drained_in.map(|it| it.as_secs()),
            answers: judged.tally,
            phases: by_phase,
        }
    }
}

/// Records acked a second.
fn rate_in(receipts: &[Receipt], period: &Range<Instant>) -> f64 {
    let acked = receipts.iter().filter(|it| period.contains(&it.acked));
    acked.map(|it| it.records).sum::<u64>() as f64 / (period.end - period.start).as_secs_f64()
}

fn answers_per_second(judged: &Judged, period: &Range<Instant>) -> f64 {
    let arrivals = judged.queries.iter().filter_map(|it| {
        Some(it.due + Duration::try_from_secs_f64(it.measured.wait_ms / 1e3).ok()?)
    });
    let count = arrivals.filter(|it| period.contains(it)).count();
    count as f64 / (period.end - period.start).as_secs_f64()
}

fn age(seconds: Option<f64>) -> String {
    seconds.map_or("none open".into(), |it| format!("{it:.0} s"))
}

fn waits(queries: &Option<KindReport>) -> String {
    queries.as_ref().map_or("none asked".into(), |it| {
        let (p50, p99) = (it.p50_ms, it.p99_ms);
        format!("{p50} / {p99}; {} of {}", it.failed, it.queries)
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "| phase | records acked a second | quiet ack p99 ms | answers a second | people: p50 / p99 ms; failed | panels | oldest panel |\n|---|--:|--:|--:|--:|--:|--:|"
        )?;
        for it in &self.phases {
            let (people, panels) = (waits(&it.people), waits(&it.panels));
            let (name, acked, quiet) = (it.name, it.acked_per_second, it.quiet_ack_p99_ms);
            let (answers, oldest) = (it.answers_per_second, age(it.oldest_panel_seconds));
            writeln!(
                f,
                "| {name} | {acked:.0} | {quiet} | {answers:.1} | {people} | {panels} | {oldest} |"
            )?;
        }
        let percent = |share: f64| format!("{:.0}%", share * 100.0);
        let (tries, refused) = (self.quiet_tries, self.quiet_tries_refused);
        let (acked, capacity) = (self.phases[2].acked_per_second, self.survivors_capacity);
        let failed = (self.everyday.as_ref()).map_or((0, 0), |it| (it.failed, it.queries));
        let mut rows = vec![match self.incident {
            Incident::Surge | Incident::None => (
                "people's p50 / p99 ms, during and after; failed",
                waits(&self.people),
                "p99 1000; none",
            ),
            Incident::SlowNode => (
                "people's p50 / p99 ms, once a node has been slow for 10 s; failed",
                waits(&self.people_once_adjusted),
                "p99 1000; none",
            ),
            Incident::ThrottledBucket => (
                "people's p50 / p99 ms, while the bucket is throttled; failed",
                waits(&self.phases[2].people),
                "under 5% fail",
            ),
        }];
        rows.extend([
            (
                "people's everyday queries that fail, in the whole run",
                format!("{} of {}", failed.0, failed.1),
                "none",
            ),
            (
                "panels' p50 / p99 ms, during and after; failed; tries refused",
                format!("{}; {}", waits(&self.panels), self.panel_refusals),
                "",
            ),
            ("the oldest panel", age(self.oldest_panel_seconds), "60 s"),
            (
                "quiet senders' tries refused for overload; their worst ack p99",
                format!("{refused} of {tries}; {} ms", self.quiet_ack_p99_ms),
                "none; 3000 ms",
            ),
        ]);
        let of_surge = [
            (
                "live data, while the backlog loads",
                percent(self.live_share_during_backlog),
                "all of it",
            ),
            (
                "acknowledged in the storm, of the survivors' capacity",
                match capacity > 0.0 {
                    true => format!("{} of {capacity:.0}", percent(acked / capacity)),
                    false => "unknown without --cores".into(),
                },
                "80%",
            ),
        ];
        rows.extend(
            of_surge
                .into_iter()
                .filter(|_| self.incident == Incident::Surge),
        );
        rows.push((
            "compaction caught up after",
            (self.drained_in_seconds).map_or("it did not".into(), |it| format!("{it} s")),
            "by itself",
        ));
        writeln!(f, "\n| | measured | target |\n|---|--:|--:|")?;
        for (name, measured, target) in rows {
            writeln!(f, "| {name} | {measured} | {target} |")?;
        }
        write!(f, "\nanswers: {}", self.answers)
    }
}
