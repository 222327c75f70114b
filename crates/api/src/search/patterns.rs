//! `/patterns`: the matching rows, grouped by what their messages have in common.
//!
//! One scan counts the rows by masked text, step of time and severity. `stratum-patterns` then
//! merges the texts, and the counts of a pattern's texts are added up. So every count is exact.

use std::{cmp::Reverse, collections::HashMap};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use axum::response::Response;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_search::{Search, Steps, format_time, spell_pattern};

use super::context::{Route, SearchContext};
use crate::failure::Failure;

const PATTERNS_MAX: usize = 10_000;
/// Of a sparkline.
const STEPS_MAX: usize = 32;
/// Of masked text, step and severity. They take about 100 MB.
const GROUPS_MAX: usize = 500_000;
const TOO_MANY: &str = "too many different messages to group: name a service, or a shorter range";
/// The logarithm of how unlikely it must be that chance kept a pattern out of a stretch of time.
/// Thousands of patterns are looked at.
const SURPRISE_MIN: f64 = 12.0;

#[derive(Deserialize, JsonSchema)]
pub(super) struct PatternsRequest {
    /// The default is 100, and the most 10,000.
    limit: Option<usize>,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct PatternsReply {
    /// The matching rows. Each is in one pattern.
    total: u64,
    /// The commonest, and then any others that are new or have vanished, as far as `limit` allows.
    patterns: Vec<Pattern>,
    /// How many there are, listed or not.
    distinct: usize,
    /// Of the first step of `counts`.
    start: String,
    step_ms: i64,
}

#[derive(Serialize, JsonSchema)]
struct Pattern {
    /// `<*>` stands for values, and `<_>` for any one word.
    pattern: String,
    count: u64,
    /// Of those, the errors.
    errors: u64,
    /// A search for exactly its rows.
    query: String,
    /// The term that `query` adds to the search. With a `-` before it, it hides them.
    term: String,
    /// For each step of time.
    counts: Vec<u64>,
    change: Option<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
enum Change {
    /// It was absent for the first part of the range.
    New,
    /// It was there from the start, and has been absent for the last part.
    Vanished,
}

impl Route for PatternsRequest {
    type Reply = PatternsReply;
    const PATH: &str = "/api/v1/search/patterns";
    const SUMMARY: &str = "The matching rows' messages as patterns, with exact counts";
    const EXAMPLE: &str = r#"{"from": "now-15m"}"#;

    async fn answer(self, mut context: SearchContext) -> Result<Response, Failure> {
        context.end_now_unless_told();
        let steps = context.steps(STEPS_MAX);

        let times = context.times;
        let request = move |it: &Search| it.patterns(times, steps).limited_to(GROUPS_MAX + 1);
        let table = context.scan_matches(request).await?;
        if table.num_rows() > GROUPS_MAX {
            return Err(Failure::invalid(TOO_MANY));
        }
        let limit = self.limit.unwrap_or(100).min(PATTERNS_MAX);
        context
            .respond_after(move |context| {
                context.respond(reply(&context.search, &table, steps, limit))
            })
            .await
    }
}

/// `table` is the answer to [`Search::patterns`].
fn reply(search: &Search, table: &RecordBatch, steps: Steps, limit: usize) -> PatternsReply {
    let starts: Vec<_> = steps.starts().collect();
    let times = table
        .column(1)
        .as_primitive::<TimestampNanosecondType>()
        .values();
    let (severities, counts) = (
        table.column(2).as_string_view(),
        table.column(3).as_primitive::<Int64Type>(),
    );
    let (mut texts, mut totals) = (HashMap::<&str, Vec<_>>::new(), vec![0; starts.len()]);
    for (row, (text, severity)) in table
        .column(0)
        .as_string_view()
        .iter()
        .zip(severities)
        .enumerate()
    {
        let (step, count) = (
            ((times[row] - starts[0]) / steps.length) as usize,
            counts.value(row) as u64,
        );
        let is_error = matches!(severity, Some("ERROR" | "FATAL"));
        texts
            .entry(text.unwrap_or_default())
            .or_default()
            .push((step, count, is_error));
        totals[step] += count;
    }
    let (texts, cells): (Vec<_>, Vec<_>) = texts.into_iter().unzip();
    let groups = stratum_patterns::group(&texts);
    let distinct = groups.len();
    let patterns = groups.into_iter().map(|group| {
        let (mut counts, mut errors) = (vec![0; starts.len()], 0);
        for &(step, count, is_error) in group.members.iter().flat_map(|&it| &cells[it]) {
            counts[step] += count;
            errors += u64::from(is_error) * count;
        }
        let term = spell_pattern(&group.pattern, &group.exceptions);
        let (count, change) = (counts.iter().sum(), change(&counts, &totals));
        Pattern {
            pattern: group.pattern,
            count,
            errors,
            query: String::new(),
            term,
            counts,
            change,
        }
    });
    let mut patterns = choose(patterns.collect(), limit);
    patterns
        .iter_mut()
        .for_each(|it| it.query = search.narrowed(&it.term));
    let (total, start) = (totals.iter().sum(), format_time(starts[0]));
    PatternsReply {
        total,
        patterns,
        distinct,
        start,
        step_ms: steps.milliseconds(),
    }
}

/// The commonest first. A rare pattern that is new may be the one that matters, so up to a fifth
/// of the places go to those that have changed.
fn choose(mut patterns: Vec<Pattern>, limit: usize) -> Vec<Pattern> {
    patterns.sort_by(|a, b| (Reverse(a.count), &a.pattern).cmp(&(Reverse(b.count), &b.pattern)));
    let mut rest = patterns.split_off((limit - limit / 5).min(patterns.len()));
    rest.sort_by_key(|it| it.change.is_none());
    rest.truncate(limit - patterns.len());
    rest.sort_by_key(|it| Reverse(it.count));
    patterns.extend(rest);
    patterns
}

/// Had the pattern kept its share of the rows, would chance have left the steps at one end empty?
fn change(counts: &[u64], totals: &[u64]) -> Option<Change> {
    let (first, last) = (
        counts.iter().position(|&it| it > 0)?,
        counts.iter().rposition(|&it| it > 0)?,
    );
    let sum = |counts: &[u64]| counts.iter().sum::<u64>() as f64;
    let surprise = |empty: &[u64]| -sum(counts) * (1.0 - sum(empty) / sum(totals)).ln();
    // A single step may be cut short by the range.
    let is_missed = |empty: &[u64]| empty.len() > 1 && surprise(empty) > SURPRISE_MIN;
    let vanished = is_missed(&totals[last + 1..]).then_some(Change::Vanished);
    is_missed(&totals[..first])
        .then_some(Change::New)
        .or(vanished)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_telling_absence_is_a_change() {
        let check = |counts: [u64; 6], expected| assert_eq!(change(&counts, &[100; 6]), expected);
        check([0, 0, 0, 20, 20, 20], Some(Change::New));
        check([0, 0, 0, 40, 0, 0], Some(Change::New));
        check([20, 20, 20, 0, 0, 0], Some(Change::Vanished));
        check([0, 0, 0, 0, 1, 1], None);
        check([0, 90, 90, 90, 90, 90], None);
    }
}
