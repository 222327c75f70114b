//! What each query cost, and what it waited for, from the nodes' slow-query logs.
//!
//! An answer gives its GETs and bytes, but only the log has its CPU time, its rounds and its waits. No id
//! joins the two. So a request gets the logged one that ran within its time and has its GETs and bytes,
//! on whichever node. If it read nothing, the durations must agree too. One that has no answer gets what
//! began and ended with it, on its own node. If several fit, the closest pairs go first.
//!
//! Invariant: a logged request is given out once. A query that gets none, as when it shared another's
//! run, has an unknown cost and not a cost of zero.

use std::collections::BTreeMap;
use std::ops::Range;

use chrono::DateTime;
use itertools::Itertools;
use serde::Serialize;
use stratum_lab::bench::{Query, Request};
use stratum_model::{Nanos, SECOND};

const MILLISECOND: Nanos = SECOND / 1_000;
/// A line is written once the reply has left, so it may come this long after the answer.
const LOGGED_WITHIN: Nanos = SECOND;
/// The answer's duration is taken a moment before the log's.
const ELAPSED_DIFFERS_MS_MAX: f64 = 20.0;
/// The part of a request's time that no query of it accounts for: HTTP, forwarding, waiting to share a
/// run, writing the reply, the benchmark's own delays, and the overview that a panel in SQL asks first.
const OUTSIDE: &str = "outside";
const UNLOGGED: &str = "unlogged";

/// Milliseconds, by what was waited for. docs/runbook.md explains the server's names.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Waits(pub BTreeMap<String, f64>);

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Account {
    /// Of the query nodes, the one that ran it.
    pub node: usize,
    /// On all nodes. Transfers, and builds that nobody waits for, are in no query's.
    pub cpu_ms: f64,
    /// The longest chain of dependent GETs that this node made for it. Those of peers are not logged.
    pub rounds: f64,
    /// The data files that it read.
    pub files: f64,
    pub waits: Waits,
    /// Of its tasks on other nodes, added up.
    pub waits_on_peers: Waits,
}

pub struct Accounted<'a> {
    pub query: &'a Query,
    pub account: Option<Account>,
}

/// A request, which may have made several queries.
#[derive(Default)]
struct Logged {
    during: Range<Nanos>,
    /// The GETs, bytes and milliseconds of each of its queries.
    claims: Vec<(u64, u64, f64)>,
    account: Account,
}

impl Waits {
    pub fn add(&mut self, other: &Self) {
        for (name, millis) in &other.0 {
            *self.0.entry(name.clone()).or_default() += millis;
        }
    }

    pub fn total(&self) -> f64 {
        self.0.values().sum()
    }

    /// From `running_ms=3 bucket_ms=40`.
    fn parse(text: &str) -> Self {
        let waits = text.split(' ').filter_map(|it| it.split_once("_ms="));
        let waits = waits.filter_map(|(name, millis)| Some((name.into(), millis.parse().ok()?)));
        Self(waits.collect())
    }
}

impl Accounted<'_> {
    /// Until its last answer or failure.
    pub fn waits(&self) -> Waits {
        let times = self.query.requests.iter().map(|it| &it.during);
        let millis = times.map(|it| it.end - it.start).max().unwrap_or(0) as f64 / 1e6;
        let wait_ms = Some(self.query.measured.wait_ms).filter(|it| it.is_finite());
        let millis = millis.max(wait_ms.unwrap_or(0.0));
        let (mut waits, rest) = match &self.account {
            Some(account) => (account.waits.clone(), OUTSIDE),
            None => (Waits::default(), UNLOGGED),
        };
        (waits.0).insert(rest.into(), (millis - waits.total()).max(0.0));
        waits
    }
}

/// `logs` are those of the query nodes, in the fleet's order.
pub fn join<'a>(queries: &'a [Query], logs: &[Vec<u8>]) -> Vec<Accounted<'a>> {
    let logged = (logs.iter().enumerate())
        .flat_map(|(node, log)| parse_log(node, &String::from_utf8_lossy(log)));
    let requests = queries.iter().flat_map(|it| &it.requests).collect_vec();
    let mut accounts = assign(&requests, logged.collect()).into_iter();
    let accounted = |query: &'a Query| {
        let own = accounts.by_ref().take(query.requests.len()).collect_vec();
        let own: Option<Vec<_>> = own.into_iter().collect();
        let account = own.and_then(|own| own.into_iter().reduce(side_by_side));
        Accounted { query, account }
    };
    queries.iter().map(accounted).collect()
}

/// The waits are those of the slower.
fn side_by_side(one: Account, other: Account) -> Account {
    let (cpu_ms, rounds) = (one.cpu_ms + other.cpu_ms, one.rounds.max(other.rounds));
    let files = one.files + other.files;
    let slower = std::cmp::max_by(one, other, |a, b| {
        a.waits.total().total_cmp(&b.waits.total())
    });
    Account {
        cpu_ms,
        rounds,
        files,
        ..slower
    }
}

fn assign(requests: &[&Request], logged: Vec<Logged>) -> Vec<Option<Account>> {
    let pairs = (requests.iter().enumerate()).cartesian_product(logged.iter().enumerate());
    let pairs = pairs.filter_map(|((at, request), (number, logged))| {
        // An answer is better evidence than times alone.
        let rank = (request.claim.is_none(), distance(request, logged)?);
        Some((rank, at, number))
    });
    let pairs = pairs.sorted_unstable();
    let mut free = logged.into_iter().map(|it| Some(it.account)).collect_vec();
    let mut accounts = vec![None; requests.len()];
    for (_, at, number) in pairs {
        if accounts[at].is_none() {
            accounts[at] = free[number].take();
        }
    }
    accounts
}

/// `None` if they cannot be the same.
fn distance(request: &Request, logged: &Logged) -> Option<Nanos> {
    let start = logged.during.start - request.during.start;
    let end = request.during.end - logged.during.end;
    if !request.during.contains(&logged.during.start) || end < -LOGGED_WITHIN {
        return None;
    }
    let is_on_own_node = logged.account.node == request.node;
    let fits = match request.claim {
        None => is_on_own_node && start.max(end) < LOGGED_WITHIN,
        Some(claim) => logged.claims.iter().any(|&(gets, bytes, elapsed_ms)| {
            let lasts_alike = |claimed: f64| (claimed - elapsed_ms).abs() <= ELAPSED_DIFFERS_MS_MAX;
            (gets, bytes) == (claim.gets, claim.bytes_read)
                && (bytes > 0 || claim.elapsed_ms.map_or(is_on_own_node, lasts_alike))
        }),
    };
    fits.then_some(start + end.abs())
}

fn parse_log(node: usize, log: &str) -> Vec<Logged> {
    let mut requests = BTreeMap::<u64, Logged>::new();
    for line in log.lines().filter(|it| it.contains(" slow query ")) {
        add_line(node, line, &mut requests);
    }
    requests.into_values().collect()
}

/// A request's last line is written when it ends. `None` if a field is missing.
fn add_line(node: usize, line: &str, requests: &mut BTreeMap<u64, Logged>) -> Option<()> {
    let after = |name: &str| Some(line.split_once(&format!(" {name}="))?.1);
    let number = |name| after(name)?.split(' ').next()?.parse::<u64>().ok();
    let waits = |name| Some(Waits::parse(after(name)?.split('"').nth(1)?));
    let time = DateTime::parse_from_rfc3339(line.split(' ').next()?).ok()?;
    let end = time.timestamp_nanos_opt()?;
    let start = end - number("request_ms")? as Nanos * MILLISECOND;
    let (gets, bytes) = (number("requests")?, number("bytes_read")?);
    let cpu_ms = number("cpu_ms")? + number("peers_cpu_ms").unwrap_or(0);
    let (elapsed_ms, rounds, own_waits) =
        (number("elapsed_ms")?, number("rounds")?, waits("waits")?);
    let files = number("files_read")?;

    let logged = requests.entry(number("request")?).or_default();
    logged.during = start..end;
    logged.claims.push((gets, bytes, elapsed_ms as f64));
    let account = &mut logged.account;
    account.node = node;
    account.cpu_ms += cpu_ms as f64;
    account.rounds += rounds as f64;
    account.files += files as f64;
    account.waits.add(&own_waits);
    (account.waits_on_peers).add(&waits("waits_on_peers").unwrap_or_default());
    Some(())
}

#[cfg(test)]
mod tests {
    use stratum_lab::bench::Claim;

    use super::*;

    /// It ran in these milliseconds of 1970's first minute, and its number is also its CPU time.
    fn line(number: u64, (start, end): (u64, u64), bytes: u64) -> String {
        let (time, elapsed) = (end as f64 / 1e3, end - start);
        format!(
            "1970-01-01T00:00:{time:06.3}Z  WARN stratum_query::slow_log: slow query tenant=default \
             kind=\"search\" elapsed_ms={elapsed} outcome=\"answered\" request={number} \
             request_ms={elapsed} files_read=1 bytes_read={bytes} requests=1 rounds=2 cpu_ms={number} \
             longest_poll_ms=0 waits=\"running_ms=3 bucket_ms=40\" text=\"a cpu_ms=99\"\n"
        )
    }

    #[test]
    fn a_request_gets_its_own_line_or_none() {
        let logs = [
            line(1, (10, 110), 500) + &line(2, (11, 111), 700) + &line(3, (20, 9_020), 1),
            line(4, (3_000, 3_100), 0) + &line(5, (4_000, 4_030), 0) + "a line of another sort\n",
        ];
        let logged = (0..2).flat_map(|node| parse_log(node, &logs[node]));
        // All were sent to node 0: when, what the answer claims, and the line that is expected.
        let cases = [
            (9..112, Some(700), Some(2.0)),
            (8..113, Some(500), Some(1.0)),
            // It shared the run of the one before.
            (5..114, Some(500), None),
            // It was forwarded.
            (1_000..3_105, Some(0), Some(4.0)),
            // It read nothing either, but its answer claims another duration.
            (3_900..4_031, Some(0), None),
            // These timed out, and only the first ever ran.
            (19..9_019, None, Some(3.0)),
            (15..20_000, None, None),
        ];
        let requests = cases.clone().map(|(during, bytes, _)| Request {
            node: 0,
            during: during.start * MILLISECOND..during.end * MILLISECOND,
            claim: bytes.map(|bytes_read| Claim {
                gets: 1,
                bytes_read,
                elapsed_ms: Some(100.0),
            }),
        });
        let accounts = assign(&requests.each_ref(), logged.collect());
        let cpu = accounts.iter().map(|it| Some(it.as_ref()?.cpu_ms));
        assert_eq!(cpu.collect_vec(), cases.map(|it| it.2));
        let forwarded = accounts[3].as_ref().unwrap();
        let found = (forwarded.node, forwarded.rounds, forwarded.waits.total());
        assert_eq!((found, forwarded.files), ((1, 2.0, 43.0), 1.0));
    }
}
