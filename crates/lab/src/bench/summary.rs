//! Works out a report's figures from what a run saw.

use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;

use super::class::Classes;
use super::crowd::Asker;
use super::history::Manifest;
use super::measure::{MINUTE, Run, minutes};
use super::report::{
    self, CostReport, IngestReport, MinuteReport, Report, ShardReport, StoreReport,
};
use super::rig::Meters;
use super::verdict::Verdict;
use crate::client::Status;
use crate::load::Receipt;
use crate::s3::Operation;

impl Run {
    pub fn report(&self, verdict: &Verdict, manifest: &Manifest, found: &Status) -> Report {
        let due = |is_wanted: &dyn Fn(&Instant) -> bool| {
            let judged = self.answers.samples.iter().zip(&verdict.outcomes);
            report::by_kind(
                judged
                    .filter(|(sample, _)| is_wanted(&sample.due))
                    .map(|(_, outcome)| outcome),
            )
        };
        let kinds = due(&|due| self.period.contains(due));
        let timed = self
            .answers
            .samples
            .iter()
            .zip(&verdict.outcomes)
            .filter(|(sample, _)| self.period.contains(&sample.due));
        let classes = match manifest.streams[0].profile.is_lifelike() {
            true => Classes::of(
                &timed.map(|(_, outcome)| outcome).collect_vec(),
                &self.alone,
            ),
            false => Classes::default(),
        };
        let worst = classes
            .worst()
            .map(|class| &class.measured)
            .or(report::worst_everyday(&kinds));
        let metered = verdict
            .outcomes
            .iter()
            .filter(|outcome| outcome.asker != Asker::Alone);
        let by_fault = |is_after: bool| {
            let minute = self.fault_at.map(|at| at..at + MINUTE);
            let table = minute.map(|minute| {
                due(&|due| self.period.contains(due) && minute.contains(due) == is_after)
            });
            table.unwrap_or_default()
        };
        let s3 = |[before, after]: &[Meters; 2]| after.s3().since(&before.s3());
        let cost = |meters @ [before, after]: &[Meters; 2]| {
            let node_cpu_seconds = after.node_cpu_seconds - before.node_cpu_seconds;
            let (s3, seconds) = (s3(meters), self.metered.as_secs_f64());
            CostReport {
                node_cores: node_cpu_seconds / seconds,
                node_peak_rss_bytes: after.node_peak_rss_bytes,
                lab_cores: (after.lab_cpu_seconds - before.lab_cpu_seconds) / seconds,
                records_per_cpu_second: self.live.records as f64 / node_cpu_seconds,
                claimed_requests: metered.clone().map(|outcome| outcome.requests).sum(),
                claimed_bytes: metered.clone().map(|outcome| outcome.bytes_read).sum(),
                served: report::reads(&s3),
                puts: s3.sum(|operation, _| operation == Operation::Put).requests,
            }
        };
        let written =
            (self.meters.as_ref()).map_or(f64::NAN, |it| report::bytes_written(&s3(it)) as f64);
        let receipts = self.receipts.iter().flatten().flatten();
        let (ack_p50_ms, ack_p99_ms) = report::p50_and_p99(receipts.clone().map(Receipt::wait_ms));
        let rate_in = |period: &Range<Instant>| {
            let acked: u64 = receipts
                .clone()
                .filter(|it| period.contains(&it.acked))
                .map(|it| it.records)
                .sum();
            acked as f64 / (period.end - period.start).as_secs_f64()
        };
        let minute = |(minute, status): (Range<Instant>, &Option<Status>)| {
            let acks = receipts.clone().filter(|it| minute.contains(&it.due));
            let kinds = due(&|due| minute.contains(due));
            MinuteReport {
                records_per_second: rate_in(&minute),
                ack_p99_ms: report::p50_and_p99(acks.map(Receipt::wait_ms)).1,
                worst_everyday_p99_ms: report::worst_everyday(&kinds)
                    .map(|worst| worst.p99_ms)
                    .unwrap_or_default(),
                files: status.as_ref().map(|status| status.files),
                backlog: status.as_ref().map(|status| status.compaction_backlog),
            }
        };
        let shard = |(before, after)| ShardReport::between(before, after, self.metered);
        Report {
            command: std::env::args().skip(1).join(" "),
            system: manifest.system,
            seconds: (self.period.end - self.period.start).as_secs_f64(),
            minute_after_fault: by_fault(true),
            apart_from_that_minute: by_fault(false),
            minutes: minutes(&self.period)
                .zip(&self.statuses)
                .map(minute)
                .collect(),
            // A stand-in in this process has no CPU time of its own.
            shards: (self.meters.iter())
                .filter(|[_, after]| after.shards.len() > 1)
                .flat_map(|[before, after]| before.shards.iter().zip(&after.shards))
                .map(shard)
                .collect(),
            store: StoreReport {
                records: found.rows,
                files: found.files,
                bytes: found.bytes,
                bytes_per_record: found.bytes as f64 / found.rows as f64,
                raw_bytes_per_record: manifest.raw_bytes_per_record,
                write_amplification: manifest.write_amplification,
                cpu_micros_per_record: manifest.cpu_micros_per_record,
                backlog: found.compaction_backlog,
            },
            starts: self.starts,
            ingest: IngestReport {
                records: self.live.records,
                records_per_second: rate_in(&self.period),
                ack_p50_ms,
                ack_p99_ms,
                retries: self.retries,
                write_amplification: written / (self.left.bytes as f64 - found.bytes as f64),
                files_at_end: self.left.files,
                backlog_at_end: self.left.compaction_backlog,
            },
            cost: self.meters.as_ref().map(cost),
            wrong: verdict.wrong,
            failed: verdict.failed,
            silent_nodes: self.silent_nodes.clone(),
            stale: verdict.stale,
            unchecked: verdict.unchecked,
            worst_everyday_p99_ms: worst.map(|worst| worst.p99_ms).unwrap_or_default(),
            classes,
            kinds,
        }
    }
}
