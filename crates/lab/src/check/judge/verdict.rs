//! What the judge found, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use super::findings::{Finding, Findings};
use super::operations::Measures;
use super::repeats::BUSY_RATE_MIN;
use crate::check::history::Settings;
use crate::check::plan::FaultKind;
use crate::check::promise::Promise;

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub settings: Settings,
    pub totals: Totals,
    pub measures: Measures,
    pub findings: Findings,
    /// Why the run proves nothing, if it does not.
    pub vacuous: Vec<&'static str>,
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub faults: BTreeMap<FaultKind, usize>,
    pub acked_records: u64,
    pub acked_requests: usize,
    pub unacked_requests: usize,
    pub unacked_but_stored: usize,
    pub answers: usize,
    pub stale_answers: usize,
    pub partial_answers: usize,
    pub failed_queries: usize,
}

impl Totals {
    pub fn add(&mut self, more: &Self) {
        more.faults
            .iter()
            .for_each(|(kind, count)| *self.faults.entry(*kind).or_default() += count);
        self.acked_records += more.acked_records;
        self.acked_requests += more.acked_requests;
        self.unacked_requests += more.unacked_requests;
        self.unacked_but_stored += more.unacked_but_stored;
        self.answers += more.answers;
        self.stale_answers += more.stale_answers;
        self.partial_answers += more.partial_answers;
        self.failed_queries += more.failed_queries;
    }
}

impl Display for Totals {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(
            f,
            "faults:  {} {:?}",
            self.faults.values().sum::<usize>(),
            self.faults
        )?;
        writeln!(
            f,
            "writes:  {} records acked in {} requests; {} requests unacked, of which {} were stored",
            self.acked_records, self.acked_requests, self.unacked_requests, self.unacked_but_stored
        )?;
        writeln!(
            f,
            "queries: {} answers checked ({} stale, {} partial); {} failed",
            self.answers, self.stale_answers, self.partial_answers, self.failed_queries
        )
    }
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.vacuous.is_empty() && self.findings.broken().is_empty()
    }

    pub fn headline(&self) -> String {
        let outcome = match (self.findings.broken(), self.vacuous.join(", ")) {
            (broken, _) if !broken.is_empty() => format!("FAILED, {broken:?} broken"),
            (_, why) if !why.is_empty() => format!("FAILED as vacuous: {why}"),
            _ => "passed".into(),
        };
        format!(
            "{:?} with seed {}: {outcome}",
            self.settings.scenario, self.settings.seed
        )
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "{:<20} {:>9} {:>8}", "promise", "observed", "broken")?;
        let untested = Finding::default();
        for promise in Promise::ALL {
            let Finding {
                observations,
                violations,
                ..
            } = self.findings.0.get(promise).unwrap_or(&untested);
            writeln!(
                f,
                "{:<20} {observations:>9} {violations:>8}  {}",
                format!("{promise:?}"),
                promise.text()
            )?;
        }
        for (promise, finding) in &self.findings.0 {
            for example in finding.examples.iter().take(3) {
                writeln!(f, "\n{promise:?}: {}", example.replace('\n', "\n    "))?;
            }
        }
        write!(f, "\n{}", self.totals)?;
        let Measures {
            swaps_seen,
            largest_swap,
            files_deleted,
            batches_expired,
            counts_explained,
            counts_from_summaries,
            ..
        } = self.measures;
        let deleted = files_deleted.map_or("unknown".into(), |files| files.to_string());
        writeln!(
            f,
            "files:   {swaps_seen} swaps seen, the largest of {largest_swap}; {deleted} deleted"
        )?;
        writeln!(f, "expiry:  {batches_expired} acked requests seen gone")?;
        if counts_explained > 0 {
            writeln!(
                f,
                "counts:  {counts_from_summaries} of a sample of {counts_explained} used summaries"
            )?;
        }
        for (node, [answered, failed]) in &self.measures.shuffles {
            writeln!(
                f,
                "shuffle: node {node} had at least {answered} answered, and {failed} cut short"
            )?;
        }
        if !self.settings.record_only {
            let leader: Vec<_> = self
                .measures
                .leader_resident_bytes
                .iter()
                .map(|bytes| bytes >> 20)
                .collect();
            let (most, limit) = (
                self.measures.resident_bytes_max >> 20,
                self.settings.memory_bytes >> 20,
            );
            writeln!(
                f,
                "memory:  at most {most} of {limit} MiB; the leader's over time {leader:?}"
            )?;
        }
        self.measures
            .disk_bytes_max
            .iter()
            .try_for_each(|most| writeln!(f, "cache:   at most {} MiB on disk", most >> 20))?;
        for pause in &self.measures.interruptions {
            writeln!(
                f,
                "{:?}: no ack for {:.2} s, {} answers meanwhile",
                pause.kind, pause.seconds, pause.answers_meanwhile
            )?;
        }
        for sickness in &self.measures.sicknesses {
            writeln!(f, "{sickness:.2?}")?;
        }
        for (kind, it) in &self.measures.repeats {
            writeln!(
                f,
                "{kind:?}: {} repeats, {} of what was acked at over {BUSY_RATE_MIN} records/s, the latest after {:.0} s",
                it.count, it.of_busy_spells, it.latest_s
            )?;
        }
        self.measures
            .overloads
            .iter()
            .try_for_each(|overload| writeln!(f, "{overload:.0?} records/s"))?;
        self.notes
            .iter()
            .try_for_each(|note| writeln!(f, "note: {note}"))?;
        writeln!(f, "{}", self.headline())
    }
}
