//! `/patterns`: the matching rows, grouped by what their messages have in common.
//!
//! One scan counts the rows by masked text, step of time and severity. `stratum-patterns` then
//! merges the texts, and the counts of a pattern's texts are added up. So every count is exact.
//!
//! Millions of rows have too many different texts to hold, most of them rare. Then the patterns are
//! found in a sample, and the scan counts every row by the first of those that it matches. If some
//! rows match none, one more scan counts those by their texts, unless they too are too many. All counts are still exact.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use arrow::{
    array::{AsArray, RecordBatch, StringViewArray},
    compute::{concat_batches, filter_record_batch, is_not_null},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use http::StatusCode;
use itertools::Itertools;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_http::failure::Failure;
use stratum_memory::checkpoint;
use stratum_model::{Signal, TimeRange};
use stratum_patterns::{Group, overlap};
use stratum_plan::ScanRequest;
use stratum_query_http::reply_budget::JsonReply;
use stratum_search::{Search, Steps, format_time, spell_pattern};

use super::context::{Route, SearchContext, on_own_thread};

const PATTERNS_MAX: usize = 10_000;
/// Of a sparkline.
const STEPS_MAX: usize = 32;
/// Of masked text, step and severity. They take about 100 MB.
const GROUPS_MAX: usize = 500_000;
/// With more matches than this, there may well be that many groups.
const ROWS_MAX: i64 = 1_000_000;
/// For counting the matches. A search that counts cannot answer so soon goes on without.
const COUNT_TIMEOUT: Duration = Duration::from_millis(500);
/// The sample is of the last rows of each slice of the range, and of its last errors, which are rare
/// and matter most.
const SAMPLE_SLICES: usize = 8;
const SAMPLE_ROWS: [(bool, usize); 2] = [(false, 4000), (true, 1000)];
/// Of those that the sample has.
const COUNTED_PATTERNS_MAX: usize = 2000;
/// The logarithm of how unlikely it must be that chance kept a pattern out of a stretch of time.
/// Thousands of patterns are looked at.
const SURPRISE_MIN: f64 = 12.0;

#[derive(Clone, Deserialize, JsonSchema)]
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
    /// There are too many patterns to find all. The counts are exact, but some rows are in none of them.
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

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
        context.end_after_matches_unless_told().await?;
        let (times, steps) = (context.times, context.steps(STEPS_MAX));
        let mut table = None;
        // The names of spans are few, however many the spans are.
        if context.search.signal() == Signal::Spans || !has_many_rows(&mut context, steps).await {
            let request =
                move |it: &Search| it.patterns(times, steps, None).limited_to(GROUPS_MAX + 1);
            table = match context.scan_matches(request).await {
                Ok(table) => Some(table).filter(|it| it.num_rows() <= GROUPS_MAX),
                // A small node has no room for that many. Any other mistake comes up again.
                Err(failure) if failure.status == StatusCode::BAD_REQUEST => None,
                Err(failure) => return Err(failure),
            };
        }
        let (table, listed) = match table {
            Some(table) => (table, None),
            None => {
                let listed = find_in_sample(&mut context).await?;
                let patterns = Vec::from_iter(listed.iter().map(|it| it.pattern.clone()));
                let others = context.search.other_patterns(times, steps, &patterns);
                let request = move |it: &Search| it.patterns(times, steps, Some(&patterns));
                let table = context.scan_matches(request).await?;
                let whole = with_others(&mut context, &table, others).await;
                (whole.unwrap_or(table), Some(listed))
            }
        };
        let limit = self.limit.unwrap_or(100).min(PATTERNS_MAX);
        let work = move |context: SearchContext| {
            context.respond(reply(&context.search, &table, listed, steps, limit))
        };
        context.respond_after(work).await
    }
}

/// The `counted` rows, but with the answer to `others` in place of those that match no listed pattern.
async fn with_others(
    context: &mut SearchContext,
    counted: &RecordBatch,
    others: ScanRequest,
) -> Option<RecordBatch> {
    if counted.column(0).null_count() == 0
        || context.is_preview()
        || context.search.unresolved().is_some()
    {
        return None;
    }
    context.is_preliminary = true;
    let others = context
        .try_scan(others.limited_to(GROUPS_MAX + 1), Duration::MAX)
        .await;
    context.is_preliminary = false;
    let mut columns = others
        .filter(|it| it.num_rows() <= GROUPS_MAX)?
        .columns()
        .to_vec();
    // Now only a row without a body has no text, and that is not left out.
    let texts = columns[0]
        .as_string_view()
        .iter()
        .map(Option::unwrap_or_default);
    columns[0] = Arc::new(StringViewArray::from_iter_values(texts));
    let others = RecordBatch::try_new(counted.schema(), columns).ok()?;
    let listed = filter_record_batch(counted, &is_not_null(counted.column(0)).ok()?).ok()?;
    concat_batches(counted.schema_ref(), &[listed, others]).ok()
}

async fn has_many_rows(context: &mut SearchContext, steps: Steps) -> bool {
    context.is_preliminary = true;
    let counts = context
        .try_scan(
            context.search.histogram(context.times, steps),
            COUNT_TIMEOUT,
        )
        .await;
    context.is_preliminary = false;
    counts.is_some_and(|it| {
        it.column(2)
            .as_primitive::<Int64Type>()
            .values()
            .iter()
            .sum::<i64>()
            > ROWS_MAX
    })
}

/// The commonest patterns, in the order in which they take their rows. Their members mean nothing.
async fn find_in_sample(context: &mut SearchContext) -> Result<Vec<Group>, Failure> {
    let (times, slices) = (context.times, Steps::covering(context.times, SAMPLE_SLICES));
    let requests =
        slices
            .starts()
            .cartesian_product(SAMPLE_ROWS)
            .map(|(start, (of_errors, rows))| {
                let slice = TimeRange::window(start, slices.length).intersection(times);
                move |it: &Search| it.last_patterns(slice, of_errors).limited_to(rows)
            });
    context.is_preliminary = true;
    let tables = context.scan_all_matches(requests.collect()).await?;
    context.is_preliminary = false;
    Ok(on_own_thread(move || commonest(&tables)).await?)
}

/// `tables` are answers to [`Search::last_patterns`].
fn commonest(tables: &[RecordBatch]) -> Vec<Group> {
    let sampled = tables
        .iter()
        .flat_map(|it| it.column(1).as_string_view().iter().flatten());
    // An empty pattern also stands for the rows without a body, which no list can match.
    let sampled = sampled
        .filter(|it| !it.is_empty())
        .sorted()
        .dedup_with_count();
    let (counts, texts): (Vec<_>, Vec<_>) = sampled.unzip();
    let rows = |group: &Group| group.members.iter().map(|&it| counts[it]).sum::<usize>();
    let groups = stratum_patterns::group(&texts).into_iter().enumerate();
    let groups = groups
        .sorted_by_key(|it| Reverse(rows(&it.1)))
        .take(COUNTED_PATTERNS_MAX);
    let mut listed = Vec::<Group>::new();
    for (_, mut group) in groups.sorted_by_key(|it| it.0) {
        // They may overlap in texts that the sample lacks.
        group.exceptions.clear();
        listed.extend(after(group, &listed));
    }
    listed
}

/// The `group` without the rows that the `earlier` ones take, unless a search for that would be too long.
fn after(mut group: Group, earlier: &[Group]) -> Option<Group> {
    checkpoint();
    let earlier = earlier.iter().map(|it| &it.pattern);
    (group.exceptions).extend(earlier.filter(|it| overlap(it, &group.pattern)).cloned());
    group.is_short_enough().then_some(group)
}

/// The patterns of those `texts` that are none of the `listed`.
fn other_groups(texts: &[&str], listed: &[Group]) -> Vec<Group> {
    let listed = HashSet::<_>::from_iter(listed.iter().map(|it| &*it.pattern));
    let others = texts
        .iter()
        .copied()
        .enumerate()
        .filter(|it| !listed.contains(it.1));
    let (places, others): (Vec<_>, Vec<_>) = others.unzip();
    let mut groups = stratum_patterns::group(&others);
    (groups.iter_mut().flat_map(|it| &mut it.members)).for_each(|it| *it = places[*it]);
    groups
}

/// `table` is the answer to [`Search::patterns`], for the `listed` ones if it was given any.
fn reply(
    search: &Search,
    table: &RecordBatch,
    listed: Option<Vec<Group>>,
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
    let mut only_commonest = listed.is_some() && table.column(0).null_count() > 0;
    let groups = match listed {
        None => stratum_patterns::group(&texts),
        Some(listed) => {
            let places: HashMap<_, _> = texts.iter().copied().zip(0..).collect();
            let counted = |group: Group| {
                Some(Group {
                    members: vec![*places.get(&*group.pattern)?],
                    ..group
                })
            };
            let mut others = match only_commonest {
                true => Vec::new(),
                false => other_groups(&texts, &listed),
            };
            only_commonest |= others.len() > COUNTED_PATTERNS_MAX;
            // Errors are rare, and matter most.
            others.sort_by_cached_key(|group| {
                let cells = group.members.iter().flat_map(|&it| &cells[it]);
                let rows: u64 = cells.clone().map(|it| it.1).sum();
                (
                    Reverse((cells.clone().any(|it| it.2), rows)),
                    group.pattern.clone(),
                )
            });
            others.truncate(COUNTED_PATTERNS_MAX);
            let others = Vec::from_iter(others.into_iter().map(|it| after(it, &listed)));
            only_commonest |= others.iter().any(Option::is_none);
            listed
                .into_iter()
                .map(counted)
                .chain(others)
                .flatten()
                .collect()
        }
    };
    let distinct = groups.len();
    let patterns = groups.into_iter().map(|group| {
        checkpoint();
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
