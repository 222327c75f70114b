//! The storm's figures, beside their targets.

use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::{Phases, Sender};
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

pub(super) struct Seen<'a> {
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
    /// Calm, backlog, storm and after.
    phases: [PhaseReport; 4],
    /// In the storm and after it.
    people: Option<KindReport>,
    /// Throughout.
    everyday: Option<KindReport>,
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
    people: Option<KindReport>,
    panels: Option<KindReport>,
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
        let phase = |(name, period): (&'static str, &Range<Instant>)| {
            let due = quiet.iter().filter(|it| period.contains(&it.due));
            let waits = due.map(|it| (it.acked - it.due).as_secs_f64() * 1e3);
            PhaseReport {
                name,
                acked_per_second: rate_in(&all, period),
                quiet_ack_p99_ms: p50_and_p99(waits).1,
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
        Self {
            people: judged.of(&EVERYDAY, &(phases.storm.start..phases.after.end)),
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
            "| phase | records acked a second | quiet ack p99 ms | people: p50 / p99 ms; failed | panels |\n|---|--:|--:|--:|--:|"
        )?;
        for it in &self.phases {
            let (people, panels) = (waits(&it.people), waits(&it.panels));
            let (name, acked, quiet) = (it.name, it.acked_per_second, it.quiet_ack_p99_ms);
            writeln!(f, "| {name} | {acked:.0} | {quiet} | {people} | {panels} |")?;
        }
        let percent = |share: f64| format!("{:.0}%", share * 100.0);
        let (tries, refused) = (self.quiet_tries, self.quiet_tries_refused);
        let (acked, capacity) = (self.phases[2].acked_per_second, self.survivors_capacity);
        let failed = (self.everyday.as_ref()).map_or((0, 0), |it| (it.failed, it.queries));
        let rows = [
            (
                "people's p50 / p99 ms, during and after; failed",
                waits(&self.people),
                "p99 1000; none",
            ),
            (
                "quiet senders' tries refused for overload; their worst ack p99",
                format!("{refused} of {tries}; {} ms", self.quiet_ack_p99_ms),
                "none; 3000 ms",
            ),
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
            (
                "everyday queries that fail",
                format!("{} of {}", failed.0, failed.1),
                "none",
            ),
            (
                "compaction caught up after",
                (self.drained_in_seconds).map_or("it did not".into(), |it| format!("{it} s")),
                "by itself",
            ),
        ];
        writeln!(f, "\n| | measured | target |\n|---|--:|--:|")?;
        for (name, measured, target) in rows {
            writeln!(f, "| {name} | {measured} | {target} |")?;
        }
        write!(f, "\nanswers: {}", self.answers)
    }
}
