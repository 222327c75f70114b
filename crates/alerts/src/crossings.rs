//! Finds the windows of a long range in which a count crosses a rule's limit, for a preview that cannot judge all.
//!
//! One search by `time()` gives each group's measure for each short step, and those are summed into each window. The
//! windows that this finds are then judged like any other, so a mistake here shows no false alert.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use stratum_model::{Nanos, SECOND};
use stratum_search::{Role, Search, Trend};

use crate::{
    node::{Node, Question},
    rule::{Rule, question},
};

/// The range is read in so many searches, since each gives at most 100,000 rows.
const PARTS: i64 = 8;

/// The ends of those windows, after `from` and up to `to`. `None` unless the measure adds up, and `stats` is the
/// last step.
pub async fn crossings(
    node: &dyn Node,
    rule: &Rule,
    from: Nanos,
    to: Nanos,
) -> Option<BTreeSet<Nanos>> {
    let (definition, window) = (&rule.definition, rule.definition.window.0);
    let step = greatest_common_divisor(window, rule.every());
    let query = by_time(rule, step)?;
    let (first, last) = (rule.last_end(from) + rule.every(), rule.last_end(to));
    let part = ((last - first + window) / step / PARTS + 1) * step;
    // For each group, by the end of a window: how its sum changes there, and its number of steps with rows.
    let mut groups = HashMap::<_, BTreeMap<Nanos, (f64, i64)>>::new();
    let mut without_rows = None;
    for start in (first - window..last).step_by(part as usize) {
        let question = Question {
            query: query.clone(),
            from: start,
            to: last.min(start + part),
            ..question(&[rule], 0)
        };
        let table = node.search(question).await.ok()?;
        without_rows = table.value_without_rows;
        for row in table.rows {
            let mut keys = row.keys.into_vec();
            let time: Nanos = keys.pop()??.parse().ok()?;
            let value = row.value.unwrap_or(0.0) - without_rows.unwrap_or(0.0);
            let changes = groups.entry(keys).or_default();
            for (last_before, sign) in [(time, 1), (time + window, -1)] {
                let end = (rule.last_end(last_before) + rule.every()).max(first);
                let change = changes.entry(end).or_default();
                *change = (change.0 + sign as f64 * value, change.1 + sign);
            }
        }
    }
    let mut ends = BTreeSet::new();
    for changes in groups.into_values() {
        // A group is watched for silence once it has been seen.
        let (mut sum, mut steps, mut was_met) = (
            without_rows.unwrap_or(0.0),
            0,
            (!rule.minds_silence()).then_some(false),
        );
        for (end, change) in changes {
            (sum, steps) = (sum + change.0, steps + change.1);
            let is_met = steps == 0 && definition.no_data
                || definition.above.is_some_and(|it| sum > it)
                || definition.below.is_some_and(|it| sum < it);
            if was_met.replace(is_met) != Some(is_met) && end <= last {
                ends.insert(end);
            }
        }
    }
    Some(ends)
}

/// The rule's search, with steps of time for its last group.
fn by_time(rule: &Rule, step: Nanos) -> Option<String> {
    let (query, signal) = (question(&[rule], 0).query, rule.definition.signal.into());
    let is_fit = |text: &String| {
        let search = Search::compile(signal, text).ok();
        let stats = search.as_ref().and_then(Search::stats);
        let by_time = stats.filter(|it| it.roles().contains(&Role::Time));
        let trend = by_time.and_then(|it| Some(it.trend(it.first_measure()?)));
        matches!(trend, Some(Trend::Rises | Trend::Adds))
    };
    let texts = [",", " by"].map(|it| format!("{query}{it} time({}s)", step / SECOND));
    (texts.into_iter().find(is_fit)).filter(|_| step % SECOND == 0)
}

fn greatest_common_divisor(a: Nanos, b: Nanos) -> Nanos {
    match b {
        0 => a,
        _ => greatest_common_divisor(b, a % b),
    }
}
