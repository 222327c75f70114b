//! `/patterns`: the matching rows, grouped by what their messages have in common.
//!
//! One scan counts the rows by masked text, step of time and severity. `stratum-patterns` then
//! merges the texts, and the counts of a pattern's texts are added up. So every count is exact.
//!
//! Millions of different texts cannot all be held. A second scan then counts only the commonest, and
//! those are not merged, since a merged pattern might lack the rows of rarer texts.

use std::{cmp::Reverse, collections::HashMap};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use axum::response::Response;
use itertools::Itertools;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_patterns::Group;
use stratum_plan::{Literal, Predicate, SortKey};
use stratum_search::{Search, Steps, format_time, spell_pattern};

use super::{
    context::{Route, SearchContext},
    counts::count_by_step,
};
use crate::failure::Failure;

const PATTERNS_MAX: usize = 10_000;
/// Of a sparkline.
const STEPS_MAX: usize = 32;
/// Of masked text, step and severity. They take about 100 MB.
const GROUPS_MAX: usize = 500_000;
/// Of the texts that are counted again, if there were more groups than that.
const COMMONEST_TEXTS_MAX: usize = 2000;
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
    /// There were too many different messages, so only the commonest are listed, each by itself.
    only_commonest: bool,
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
        let request = move |it: &Search| {
            let largest = it
                .patterns(times, steps)
                .ordered_by([SortKey::descending(3)]);
            largest.limited_to(GROUPS_MAX + 1)
        };
        let mut table = context.scan_matches(request).await?;
        let mut all_rows = None;
        if table.num_rows() > GROUPS_MAX {
            let texts = table.column(0).as_string_view().iter().flatten().unique();
            let texts: Vec<Literal> = texts.take(COMMONEST_TEXTS_MAX).map(Literal::from).collect();
            let request = move |search: &Search| {
                let mut request = search.patterns(times, steps);
                let is_common = Predicate::In(request.output.parts().0[0].clone(), texts.clone());
                request.predicate = Predicate::all([request.predicate, is_common]);
                request
            };
            table = context.scan_matches(request).await?;
            let by_step = count_by_step(&mut context, times, steps).await?;
            all_rows = Some(by_step.values().map(|it| it.values().sum()).collect());
        }
        let limit = self.limit.unwrap_or(100).min(PATTERNS_MAX);
        let work = move |context: SearchContext| {
            context.respond(reply(&context.search, &table, all_rows, steps, limit))
        };
        context.respond_after(work).await
    }
}

/// `table` is the answer to [`Search::patterns`]. If it has only the commonest texts, `all_rows` has
/// the number of matches in each step.
fn reply(
    search: &Search,
    table: &RecordBatch,
    all_rows: Option<Vec<u64>>,
    steps: Steps,
    limit: usize,
) -> PatternsReply {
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
    let only_commonest = all_rows.is_some();
    let (totals, groups) = match all_rows {
        None => (totals, stratum_patterns::group(&texts)),
        Some(totals) => (
            totals,
            texts
                .iter()
                .enumerate()
                .map(|(at, it)| Group::alone(it, at))
                .collect(),
        ),
    };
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
        only_commonest,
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
    let has_ended = is_missed(&totals[last + 1..]);
    // A burst that has ended was still not there before.
    let is_new = is_missed(&totals[..first]) || has_ended && first > counts.len() / 4;
    is_new
        .then_some(Change::New)
        .or(has_ended.then_some(Change::Vanished))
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
        check([0, 0, 20, 0, 0, 0], Some(Change::New));
        check([0, 0, 0, 0, 1, 1], None);
        check([0, 90, 90, 90, 90, 90], None);
    }
}
