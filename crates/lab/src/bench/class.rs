//! The five classes of query in the lifelike benchmarks, what each should cost, and what each did.

use std::fmt;

use itertools::Itertools;
use serde::Serialize;

use super::crowd::Asker;
use super::kind::Kind;
use super::report::{KindReport, Measurements, Wait, summarise};

/// Over the everyday classes together.
const MEAN_REQUESTS_TARGET: f64 = 100.0;
const LAST_MINUTE_P99_MS_TARGET: f64 = 300.0;
const PANEL_P99_MS_TARGET: f64 = 2_000.0;

/// Kinds of query that have the same targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    /// One term or none, in any services and levels, counted over any range.
    OneTerm,
    /// Any filter within one service, grouped by a field or over time.
    OneService,
    /// The newest or slowest rows and traces.
    Rows,
    /// What an index or a count by level answers.
    Needles,
    /// All else. Its wait is for the first answer.
    Scans,
}

/// The most that a class should take: the p99 of its waits, and the means of what it reads.
#[derive(Clone, Copy, Serialize)]
pub struct Target {
    p99_ms: f64,
    megabytes: Option<f64>,
    requests: Option<f64>,
}

impl Class {
    pub const ALL: [Self; 5] = [
        Self::OneTerm,
        Self::OneService,
        Self::Rows,
        Self::Needles,
        Self::Scans,
    ];

    /// Each kind, and how many of a hundred queries are of it.
    pub fn kinds(self) -> &'static [(Kind, usize)] {
        use Kind::*;
        match self {
            // An overview is also asked before any SQL with round bounds.
            Self::OneTerm => &[
                (Overview, 2),
                (TermHistogram, 18),
                (TermByService, 9),
                (TermByLevel, 4),
            ],
            Self::OneService => &[
                (FilterHistogram, 9),
                (FilterValues, 9),
                (FilterPercentiles, 4),
            ],
            Self::Rows => &[
                (FilterNewest, 7),
                (FilterSlowest, 3),
                (TermNewest, 7),
                (TermSlowest, 2),
                (TraceSearch, 3),
                (ServicesP95, 2),
            ],
            Self::Needles => &[
                (TraceOld, 3),
                (TraceNew, 2),
                (IdSearch, 4),
                (Email, 2),
                (AbsentWord, 2),
                (ErrorsByService, 3),
            ],
            Self::Scans => &[
                (ScanRegex, 1),
                (ScanNumber, 1),
                (ScanIdGroups, 1),
                (ScanTerms, 1),
                (ScanAccessLog, 1),
                (ScanMedianDay, 0),
            ],
        }
    }

    pub fn of(kind: Kind) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|class| class.kinds().iter().any(|(own, _)| *own == kind))
    }

    /// Each kind as often as it is asked. If some are `chosen`, only those.
    pub fn mix(self, chosen: &[Kind]) -> Vec<Kind> {
        let kinds = self
            .kinds()
            .iter()
            .filter(|(kind, _)| chosen.is_empty() || chosen.contains(kind));
        kinds
            .flat_map(|(kind, share)| std::iter::repeat_n(*kind, *share))
            .collect()
    }

    fn name(self) -> &'static str {
        ["one term", "one service", "rows", "needles", "scans"][self as usize]
    }

    fn target(self) -> Target {
        let (p99_ms, reads) = match self {
            Self::OneTerm => (500.0, Some((10.0, 150.0))),
            Self::OneService => (1_000.0, Some((45.0, 150.0))),
            Self::Rows => (1_000.0, Some((50.0, 250.0))),
            Self::Needles => (500.0, None),
            Self::Scans => (1_000.0, None),
        };
        let (megabytes, requests) = reads.unzip();
        Target {
            p99_ms,
            megabytes,
            requests,
        }
    }
}

/// What some queries of a class cost the nodes while they did nothing else.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Alone {
    pub class: Class,
    pub queries: usize,
    /// Unknown for nodes that were not started here.
    pub cpu_ms_each: Option<f64>,
    /// Until the exact answer.
    pub longest_ms: Wait,
}

/// A class, or the dashboards' panels, against its target.
#[derive(Serialize)]
pub struct ClassReport {
    pub name: &'static str,
    pub measured: KindReport,
    pub given_up: usize,
    pub alone: Option<Alone>,
    pub target: Target,
    pub is_met: bool,
}

/// Empty for the thin benchmark.
#[derive(Default, Serialize)]
pub struct Classes {
    pub classes: Vec<ClassReport>,
    pub everyday_mean_requests: f64,
}

impl Classes {
    pub fn of(outcomes: &[&Measurements], alone: &[Alone]) -> Self {
        let matching = |test: &dyn Fn(&Measurements) -> bool| {
            outcomes.iter().copied().filter(|it| test(it)).collect_vec()
        };
        let of_people = Class::ALL.map(|class| {
            let own =
                matching(&|it| it.asker == Asker::Person && Class::of(it.kind) == Some(class));
            ClassReport::of(
                class.name(),
                &own,
                class.target(),
                alone.iter().find(|it| it.class == class).copied(),
            )
        });
        let of_askers = [
            ("last minute", Asker::LastMinute, LAST_MINUTE_P99_MS_TARGET),
            ("panels", Asker::Dashboard, PANEL_P99_MS_TARGET),
        ];
        let of_askers = of_askers.map(|(name, asker, p99_ms)| {
            let target = Target {
                p99_ms,
                megabytes: None,
                requests: None,
            };
            ClassReport::of(name, &matching(&|it| it.asker == asker), target, None)
        });
        let everyday = summarise(&matching(&|it| it.kind.is_everyday()));
        Self {
            classes: of_people.into_iter().chain(of_askers).flatten().collect(),
            everyday_mean_requests: everyday.map_or(0.0, |it| it.mean_requests),
        }
    }

    /// The everyday class with the longest p99.
    pub fn worst(&self) -> Option<&ClassReport> {
        let everyday = self
            .classes
            .iter()
            .filter(|class| class.measured.kind.is_everyday());
        everyday.max_by(|a, b| a.measured.p99_ms.0.total_cmp(&b.measured.p99_ms.0))
    }
}

impl ClassReport {
    fn of(
        name: &'static str,
        outcomes: &[&Measurements],
        target: Target,
        alone: Option<Alone>,
    ) -> Option<Self> {
        let measured = summarise(outcomes)?;
        let is_met = measured.wrong == 0
            && measured.p99_ms.0 <= target.p99_ms
            && target
                .megabytes
                .is_none_or(|most| measured.mean_bytes_read <= most * 1e6)
            && target
                .requests
                .is_none_or(|most| measured.mean_requests <= most);
        let given_up = outcomes
            .iter()
            .filter(|outcome| outcome.was_given_up)
            .count();
        Some(Self {
            name,
            measured,
            given_up,
            alone,
            target,
            is_met,
        })
    }
}

impl fmt::Display for Classes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.classes.is_empty() {
            return Ok(());
        }
        writeln!(
            f,
            "| class       | queries | failed | p50 ms |  p99 ms (aim) |  MB read (aim) |    GETs (aim) | CPU ms |        |"
        )?;
        writeln!(
            f,
            "|-------------|--------:|-------:|-------:|--------------:|---------------:|--------------:|-------:|--------|"
        )?;
        for ClassReport {
            name,
            measured,
            alone,
            target,
            is_met,
            ..
        } in &self.classes
        {
            let KindReport {
                queries,
                failed,
                p50_ms,
                p99_ms,
                mean_requests,
                mean_bytes_read,
                ..
            } = measured;
            let aim = |most: Option<f64>| most.map(|most| format!(" ({most})")).unwrap_or_default();
            let p99 = format!("{p99_ms}{}", aim(Some(target.p99_ms)));
            let megabytes = format!("{:.1}{}", mean_bytes_read / 1e6, aim(target.megabytes));
            let requests = format!("{mean_requests:.0}{}", aim(target.requests));
            let cpu = alone
                .and_then(|alone| Some(format!("{:.0}", alone.cpu_ms_each?)))
                .unwrap_or_default();
            let verdict = if *is_met { "met" } else { "MISSED" };
            write!(
                f,
                "| {name:<11} | {queries:>7} | {failed:>6} | {p50_ms:>6} | {p99:>13} "
            )?;
            writeln!(
                f,
                "| {megabytes:>14} | {requests:>13} | {cpu:>6} | {verdict:<6} |"
            )?;
        }
        let requests = self.everyday_mean_requests;
        writeln!(
            f,
            "\nreads:   {requests:.0} GETs for an everyday query (aim {MEAN_REQUESTS_TARGET})"
        )?;
        for ClassReport {
            given_up, alone, ..
        } in self
            .classes
            .iter()
            .filter(|it| !it.measured.kind.is_everyday())
        {
            write!(f, "scans:   {given_up} given up")?;
            if let Some(Alone {
                queries,
                longest_ms,
                ..
            }) = alone
            {
                write!(
                    f,
                    "; alone, the longest of {queries} ended in {longest_ms} ms (aim 60000)"
                )?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
