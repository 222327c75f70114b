//! Keeps a range that is reckoned from `now` from missing records in silence while clocks disagree.
//!
//! The catalog picks the likeliest time, but it cannot always be sure. A bucket whose clock is two
//! hours ahead looks just like a machine that was frozen for two hours, and logs that state no time
//! are stamped with the later of the two. So:
//!
//! - a range that ends at `now` ends at the later time, if the tenant has records up there;
//! - any other answer that rests on `now` is marked stale if there are such records, or if no two
//!   clocks bear `now` out.
//!
//! They may disagree on what has expired, too. Any answer that lacks records which only the later
//! time hides is marked stale.

use stratum_catalog::{Catalog, Snapshot};
use stratum_model::{Kind, Nanos, SECOND, Signal, Tenant, TimeRange, nanos};
use stratum_scan::{Execution, Result};
use tokio::time::Instant;

/// Clocks that are this near agree.
const SKEW: Nanos = 5 * SECOND;
/// A statement with none of these does not depend on the time.
const WORDS_FOR_NOW: [&str; 13] = [
    "age",
    "clock_timestamp",
    "current_date",
    "current_time",
    "current_timestamp",
    "localtime",
    "localtimestamp",
    "now",
    "statement_timestamp",
    "today",
    "tomorrow",
    "transaction_timestamp",
    "yesterday",
];
/// These can turn the start of a range into the end of another.
const WORDS_THAT_NEGATE: [&str; 5] = ["not", "case", "except", "if", "false"];

/// That a request reckons its times from `now`.
pub(crate) struct Reliance {
    /// What it took `now` for where its range ends, unless that end does not depend on `now`.
    end: Option<Nanos>,
    since: Instant,
}

impl Reliance {
    pub fn new(end: Option<Nanos>) -> Self {
        let since = Instant::now();
        Self { end, since }
    }

    /// Asks the clock again, since taking the `snapshot` may have shown that the machine was frozen.
    pub fn may_miss(&self, catalog: &Catalog, snapshot: &Snapshot, tenant: &Tenant) -> bool {
        let Ok(now) = catalog.clock().map(|clock| catalog.now_by(clock)) else {
            return true;
        };
        let ahead = |end: Nanos| ahead(end.saturating_add(nanos(self.since.elapsed())), now.latest);
        let ahead = self.end.and_then(ahead);
        !now.is_known || ahead.is_some_and(|times| has_records(snapshot, tenant, times))
    }
}

/// Whether the `query` has asked for records that are hidden, and may not have expired.
pub(crate) fn may_miss_by_expiry(catalog: &Catalog, query: &Execution) -> bool {
    let clock = catalog.clock().ok();
    let in_doubt = clock.and_then(|it| it.hidden_in_doubt(&query.snapshot));
    in_doubt.is_some_and(|times| query.has_passed_over(times))
}

/// Where a range that ends at `now` ends.
pub(crate) async fn end(catalog: &Catalog, tenant: &Tenant, now: Nanos) -> Result<Nanos> {
    let current = catalog.now_for_query().await?;
    if let Some(times) = ahead(current.time, current.latest)
        && has_records(&catalog.recent_snapshot().await?, tenant, times)
    {
        return Ok(times.max);
    }
    Ok(now)
}

/// `None` if a statement does not depend on `now`, and otherwise whether that may end a range. It
/// errs towards yes: only the everyday `time > now() - …` is known to be a start.
pub(crate) fn may_end_at_now(sql: &str) -> Option<bool> {
    let sql = sql.to_ascii_lowercase().replace(" is not null", "");
    let is_boundary = |it: char| !it.is_ascii_alphanumeric() && it != '_';
    let before = |word: &'static str| {
        let sides = (sql.match_indices(word)).map(|(at, it)| (&sql[..at], &sql[at + it.len()..]));
        let stands_alone = |(before, after): &(&str, &str)| {
            let neighbours = [before.chars().next_back(), after.chars().next()];
            neighbours.into_iter().flatten().all(is_boundary)
        };
        sides.filter(stands_alone).map(|it| it.0.trim_end())
    };
    let is_start = |before: &str| {
        let column = before.strip_suffix(">=").or(before.strip_suffix('>'));
        column.is_some_and(|it| it.trim_end().ends_with("time"))
    };
    let mut mentions = WORDS_FOR_NOW.into_iter().flat_map(before).peekable();
    mentions.peek()?;
    let mut negations = WORDS_THAT_NEGATE.into_iter().flat_map(before);
    Some(!mentions.all(is_start) || negations.next().is_some())
}

/// The times that only the `latest` clock has reached.
fn ahead(now: Nanos, latest: Nanos) -> Option<TimeRange> {
    let [min, max] = [now, latest].map(|it| it.saturating_add(SKEW));
    (latest > min).then_some(TimeRange { min, max })
}

fn has_records(snapshot: &Snapshot, tenant: &Tenant, times: TimeRange) -> bool {
    let files = |signal| snapshot.entries(tenant, signal, Kind::Data, times);
    Signal::ALL.into_iter().flat_map(files).next().is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_plain_lower_bound_is_taken_for_a_start() {
        let cases = [
            ("time > '2027-01-01' AND known AND message = 'a'", None),
            ("time > now() - INTERVAL '1 hour'", Some(false)),
            ("l.time>=CURRENT_DATE AND body IS NOT NULL", Some(false)),
            ("NOT time > now()", Some(true)),
            ("time <> now()", Some(true)),
            ("now() > time", Some(true)),
            ("time > now() - INTERVAL '1 h' AND time < now()", Some(true)),
        ];
        for (filter, expected) in cases {
            assert_eq!(may_end_at_now(filter), expected, "{filter}");
        }
    }
}
