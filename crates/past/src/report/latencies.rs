//! How long the queries took, beside the least that they could have, and where their time went.

use std::fmt;
use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;
use serde::Serialize;
use stratum_lab::bench::{Kind, KindReport, Row, Wait, p50_and_p99, summarise};
use stratum_lab::s3::Conditions;

use super::table;
use crate::account::{Account, Accounted, Waits};
use crate::args::Bounds;

/// Each row, and the most that its p99 should be with round bounds: in a running cluster, and on
/// empty nodes.
const TARGETS: [(Row, &str, [u32; 2]); 8] = [
    (Row::OneTerm, "one term", [200, 400]),
    (Row::OneService, "one service", [300, 600]),
    (Row::Rows, "rows", [500, 900]),
    (Row::Needles, "a trace or an id", [400, 600]),
    (Row::LastMinute, "last minute, exact", [300, 5_000]),
    (Row::Panels, "a panel", [500, 2_000]),
    (Row::MedianDay, "text in the median day", [1_000, 1_500]),
    (Row::Scans, "scans, first answer", [1_000, 1_000]),
];
/// Whose queries, and which of them in the order of their waits, in percent.
const BANDS: [(&str, &[Row], Range<usize>); 7] = [
    ("everyday", &Row::EVERYDAY, 0..90),
    ("everyday", &Row::EVERYDAY, 90..99),
    ("everyday", &Row::EVERYDAY, 99..100),
    ("last minute", &[Row::LastMinute], 0..90),
    ("last minute", &[Row::LastMinute], 90..100),
    ("panels", &[Row::Panels], 0..90),
    ("panels", &[Row::Panels], 99..100),
];
const SLOWEST_LISTED: usize = 10;
/// Of the time. Smaller waits are only in the JSON.
const SHOWN_SHARE_MIN: f64 = 0.02;

/// Of the running cluster, unless it says otherwise.
#[derive(Serialize)]
pub struct Latencies {
    /// The worst p99 of the four everyday classes, with a failure counted as endless. `None` if none was
    /// asked.
    pub main_number_ms: Option<Wait>,
    /// Those four together.
    pub everyday: Option<KindReport>,
    rows: Vec<RowReport>,
    /// People's, but for those of the last minute.
    kinds: Vec<Group>,
    bands: Vec<Band>,
    /// Of the everyday queries.
    slowest: Vec<SlowQuery>,
    /// The everyday queries that each node ran.
    pub nodes: Vec<Option<KindReport>>,
}

#[derive(Serialize)]
struct RowReport {
    row: Row,
    running: Option<Group>,
    /// On empty nodes.
    empty: Option<KindReport>,
}

#[derive(Serialize)]
struct Group {
    #[serde(flatten)]
    measured: KindReport,
    /// `None` if none of them was found in the logs.
    costs: Option<Costs>,
    /// Of the slowest 1%, and at least the slowest one.
    slowest_waits: Waits,
}

/// Of the queries that were found in the logs.
#[derive(Serialize)]
struct Costs {
    share_logged: f64,
    mean_cpu_ms: f64,
    mean_rounds: f64,
    mean_files: f64,
    /// See [`least_ms`].
    least_p50_ms: Wait,
    least_p99_ms: Wait,
}

#[derive(Serialize)]
struct Band {
    name: String,
    queries: usize,
    longest_ms: Wait,
    /// Added up.
    waits: Waits,
    waits_on_peers: Waits,
}

#[derive(Serialize)]
struct SlowQuery {
    kind: Kind,
    /// Since the crowd came.
    due_seconds: f64,
    wait_ms: Wait,
    gets: u64,
    bytes_read: u64,
    account: Option<Account>,
    waits: Waits,
}

/// The least time in which the hardware could do the work that this query did: each round of GETs at the
/// bucket's median latency, and its CPU time spread over all cores. Reading the lease is a round too, but
/// can run beside the others. A design that does less work has a lower limit.
fn least_ms(account: &Account, cores: usize) -> f64 {
    let round_ms = Conditions::cloud().read_latency.p50_ms;
    (account.rounds * round_ms + account.cpu_ms / cores as f64).max(round_ms)
}

/// `sorted` is in the order of the waits. It is not empty unless that is.
fn band<'a, T>(sorted: &'a [T], percent: &Range<usize>) -> &'a [T] {
    let end = (sorted.len() * percent.end).div_ceil(100);
    &sorted[sorted.len() * percent.start / 100..end]
}

fn waits_of(queries: &[&Accounted]) -> Waits {
    let mut waits = Waits::default();
    queries.iter().for_each(|it| waits.add(&it.waits()));
    waits
}

fn measured(queries: &[&Accounted]) -> Option<KindReport> {
    summarise(&queries.iter().map(|it| &it.query.measured).collect_vec())
}

impl Latencies {
    /// The query nodes have so many `cores` in all.
    pub fn of(
        queries: &[Accounted],
        [cold, warm]: [&Range<Instant>; 2],
        (cores, nodes): (usize, usize),
    ) -> Self {
        let wait = |it: &Accounted| it.query.measured.wait_ms;
        let sorted = queries.iter().sorted_by(|a, b| wait(a).total_cmp(&wait(b)));
        let sorted = sorted.collect_vec();
        let select = |period: &Range<Instant>, rows: &[Row]| {
            let due = sorted.iter().filter(|it| period.contains(&it.query.due));
            (due.copied().filter(|it| rows.contains(&it.query.row))).collect_vec()
        };
        let row = |(row, _, _)| RowReport {
            row,
            running: Group::of(&select(warm, &[row]), cores),
            empty: measured(&select(cold, &[row])),
        };
        let of_people = [&Row::EVERYDAY[..], &[Row::MedianDay, Row::Scans]].concat();
        let kinds = select(warm, &of_people).into_iter();
        let kinds = kinds.into_group_map_by(|it| it.query.measured.kind);
        let kinds = kinds.into_iter().sorted_by_key(|it| it.0);
        let everyday = select(warm, &Row::EVERYDAY);
        let on_node = |node| {
            let is_own = |it: &&Accounted| it.account.as_ref().is_some_and(|it| it.node == node);
            measured(&everyday.iter().copied().filter(is_own).collect_vec())
        };
        let classes = Row::EVERYDAY.map(|row| measured(&select(warm, &[row])));
        let p99s = classes.into_iter().flatten().map(|it| it.p99_ms);
        let bands = BANDS.iter().filter_map(|(name, rows, percent)| {
            let name = format!("{name}, {} to {}%", percent.start, percent.end);
            Band::of(name, band(&select(warm, rows), percent))
        });
        let slowest = everyday.iter().rev().take(SLOWEST_LISTED);
        Self {
            main_number_ms: p99s.max_by(|a, b| a.0.total_cmp(&b.0)),
            everyday: measured(&everyday),
            rows: TARGETS.map(row).into(),
            kinds: kinds.filter_map(|it| Group::of(&it.1, cores)).collect(),
            bands: bands.collect(),
            slowest: slowest.map(|it| SlowQuery::of(it, cold.start)).collect(),
            nodes: (0..nodes).map(on_node).collect(),
        }
    }

    pub fn write(&self, bounds: Bounds, f: &mut fmt::Formatter) -> fmt::Result {
        const COLUMNS: &str = "queries | failed | over 500 ms | p50 ms | p99 ms | least p50 | least p99 \
                               | CPU ms | rounds | files | logged | GETs | MB";
        let kinds = self.kinds.iter().map(|it| {
            let (name, waits) = (it.measured.kind.name(), shares(&it.slowest_waits, 2));
            format!("{name} | {} | {waits}", it.cells())
        });
        table(
            f,
            &format!("kind | {COLUMNS} | the slowest 1%'s time, %"),
            kinds,
        )?;

        let bands = self.bands.iter().map(|it| {
            let (name, queries, longest) = (&it.name, it.queries, it.longest_ms);
            let mean = it.waits.total() / queries as f64;
            let [waits, on_peers] = [&it.waits, &it.waits_on_peers].map(|it| shares(it, 8));
            format!("{name} | {queries} | {mean:.0} | {longest} | {waits} | {on_peers}")
        });
        let heading =
            "by speed | queries | mean ms | longest | time, % | of their tasks on peers, %";
        table(f, heading, bands)?;

        let heading = "the slowest | due, s | ms | GETs | MB | node | CPU ms | rounds | time, %";
        table(f, heading, self.slowest.iter().map(SlowQuery::cells))?;

        let rows = self.rows.iter().zip(TARGETS);
        let rows = rows.filter_map(|(row, (_, name, targets))| {
            let [warm_target, cold_target] = targets.map(|target| match bounds {
                Bounds::Exact if row.row != Row::LastMinute => String::new(),
                _ => target.to_string(),
            });
            let running = row.running.as_ref()?.cells();
            let empty = row.empty.as_ref().map_or("| |".into(), |it| {
                format!("{} | {} | {}", it.failed + it.wrong, it.p50_ms, it.p99_ms)
            });
            Some(format!(
                "{name} | {running} | {warm_target} | {empty} | {cold_target}"
            ))
        });
        let heading =
            format!("class | {COLUMNS} | target | empty nodes: failed | p50 | p99 | target");
        table(f, &heading, rows)
    }
}

impl Group {
    /// `queries` are in the order of their waits.
    fn of(queries: &[&Accounted], cores: usize) -> Option<Self> {
        let accounts = Vec::from_iter(queries.iter().flat_map(|it| &it.account));
        let mean = |of: fn(&Account) -> f64| {
            accounts.iter().map(|it| of(it)).sum::<f64>() / accounts.len() as f64
        };
        let (least_p50_ms, least_p99_ms) =
            p50_and_p99(accounts.iter().map(|it| least_ms(it, cores)));
        Some(Self {
            measured: measured(queries)?,
            costs: (!accounts.is_empty()).then(|| Costs {
                share_logged: accounts.len() as f64 / queries.len() as f64,
                mean_cpu_ms: mean(|it| it.cpu_ms),
                mean_rounds: mean(|it| it.rounds),
                mean_files: mean(|it| it.files),
                least_p50_ms,
                least_p99_ms,
            }),
            slowest_waits: waits_of(band(queries, &(99..100))),
        })
    }

    fn cells(&self) -> String {
        let costs = self
            .costs
            .as_ref()
            .map_or("? | ? | ? | ? | ? | 0%".into(), |it| {
                let (p50, p99, logged) =
                    (it.least_p50_ms, it.least_p99_ms, it.share_logged * 100.0);
                let (cpu, rounds, files) = (it.mean_cpu_ms, it.mean_rounds, it.mean_files);
                format!("{p50} | {p99} | {cpu:.0} | {rounds:.1} | {files:.0} | {logged:.0}%")
            });
        let it = &self.measured;
        let (queries, failed, slow) = (
            it.queries,
            it.failed + it.wrong,
            it.share_over_500_ms * 100.0,
        );
        let reads = match failed == queries {
            true => "? | ?".into(),
            false => format!("{:.0} | {:.1}", it.mean_requests, it.mean_bytes_read / 1e6),
        };
        let (p50, p99) = (it.p50_ms, it.p99_ms);
        format!("{queries} | {failed} | {slow:.0}% | {p50} | {p99} | {costs} | {reads}")
    }
}

impl Band {
    fn of(name: String, queries: &[&Accounted]) -> Option<Self> {
        let mut waits_on_peers = Waits::default();
        let accounts = queries.iter().flat_map(|it| &it.account);
        accounts.for_each(|it| waits_on_peers.add(&it.waits_on_peers));
        Some(Self {
            name,
            queries: queries.len(),
            longest_ms: Wait(queries.last()?.query.measured.wait_ms),
            waits: waits_of(queries),
            waits_on_peers,
        })
    }
}

impl SlowQuery {
    fn of(accounted: &Accounted, start: Instant) -> Self {
        let measured = &accounted.query.measured;
        Self {
            kind: measured.kind,
            due_seconds: (accounted.query.due - start).as_secs_f64(),
            wait_ms: Wait(measured.wait_ms),
            gets: measured.requests,
            bytes_read: measured.bytes_read,
            account: accounted.account.clone(),
            waits: accounted.waits(),
        }
    }

    fn cells(&self) -> String {
        let account = self.account.as_ref().map_or("? | ? | ?".into(), |it| {
            format!("{} | {} | {}", it.node, it.cpu_ms, it.rounds)
        });
        let reads = match self.wait_ms.0.is_finite() {
            true => format!("{} | {:.0}", self.gets, self.bytes_read as f64 / 1e6),
            false => "? | ?".into(),
        };
        let (name, due, wait) = (self.kind.name(), self.due_seconds, self.wait_ms);
        let waits = shares(&self.waits, 3);
        format!("{name} | {due:.0} | {wait} | {reads} | {account} | {waits}")
    }
}

/// Up to `count` of the longest, in percent of all.
fn shares(waits: &Waits, count: usize) -> String {
    let shares = waits.0.iter().map(|(name, it)| (name, it / waits.total()));
    let shares = shares.filter(|(_, share)| *share >= SHOWN_SHARE_MIN);
    let longest = shares.sorted_by(|a, b| b.1.total_cmp(&a.1)).take(count);
    let mut texts = longest.map(|(name, share)| format!("{name} {:.0}", share * 100.0));
    texts.join(", ")
}
