//! Finds the windows of a long range in which a measure may cross a rule's limit, where a preview cannot read all.
//!
//! Searches by `time()` give each group's measure for each short step. A window's count is the sum of its steps', and
//! its average lies between theirs. The windows that this finds are then evaluated like any other, so a mistake here
//! shows no false alert.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use stratum_model::{Nanos, SECOND};
use stratum_saved::AlertRule;
use stratum_search::{Role, Search, Trend};

use crate::{
    eval::{
        rule::{Rule, question},
        table::Question,
    },
    node::{Node, SearchError},
};

pub const CROSSINGS_MAX: usize = 480;
/// The range is read in so many searches, or in more if one gives too many rows.
const PARTS: i64 = 8;
/// Sums are kept in whole multiples of this, so that taking a step out leaves nothing of it behind.
const UNIT: f64 = 1.0 / (1u64 << 32) as f64;
/// Of the sum of steps that are no whole numbers, beyond a `UNIT` for each.
const RELATIVE_ERROR_MAX: f64 = 1e-12;

/// Of the steps in one window that have a value, or how that changes from one window to the next.
#[derive(Clone, Copy, Default)]
struct Totals {
    steps: i32,
    above: i32,
    below: i32,
    fractions: i32,
    units: i128,
}

struct Group {
    totals: Totals,
    /// By the end of a window.
    changes: BTreeMap<Nanos, Totals>,
    /// `None` if that is unknown.
    was_met: Option<bool>,
}

impl Totals {
    fn of_step(value: f64, without_rows: Option<f64>, rule: &AlertRule) -> Self {
        let own = value - without_rows.unwrap_or(0.0);
        Self {
            steps: 1,
            above: rule.above.is_some_and(|it| value > it).into(),
            below: rule.below.is_some_and(|it| value < it).into(),
            fractions: (own.fract() != 0.0).into(),
            units: (own / UNIT) as i128,
        }
    }

    fn add(&mut self, other: Self, sign: i32) {
        self.steps += sign * other.steps;
        self.above += sign * other.above;
        self.below += sign * other.below;
        self.fractions += sign * other.fractions;
        self.units = (self.units).wrapping_add(other.units.wrapping_mul(sign.into()));
    }

    /// `None` if only the window's own search can tell.
    fn is_met(&self, trend: Trend, without_rows: Option<f64>, rule: &AlertRule) -> Option<bool> {
        let meets = |value| {
            rule.above.is_some_and(|it| value > it) || rule.below.is_some_and(|it| value < it)
        };
        if self.steps == 0 {
            return Some(rule.no_data || without_rows.is_some_and(meets));
        }
        if trend == Trend::Between {
            let is_met = self.above.max(self.below) == self.steps;
            return (is_met || self.above + self.below == 0).then_some(is_met);
        }
        let sum = self.units as f64 * UNIT + without_rows.unwrap_or(0.0);
        let error = f64::from(self.fractions) * (UNIT + RELATIVE_ERROR_MAX * sum.abs());
        let is_near = |limit: f64| (sum - limit).abs() < error;
        (!rule.above.into_iter().chain(rule.below).any(is_near)).then(|| meets(sum))
    }
}

/// Adds the `ends` of those windows, after `from` and up to `to`. `None` if it did not get so far. It finds none
/// unless the measure has a [`Trend`], and `stats` is the last step.
pub async fn crossings(
    node: &dyn Node,
    rule: &Rule,
    from: Nanos,
    to: Nanos,
    ends: &mut BTreeSet<Nanos>,
) -> Option<()> {
    let (definition, window) = (&rule.definition, rule.definition.window.0);
    let step = greatest_common_divisor(window, rule.every());
    let Some((query, trend)) = by_time(rule, step) else {
        return Some(());
    };
    let (first, last) = (rule.last_end(from) + rule.every(), rule.last_end(to));
    let (mut start, mut steps) = (first - window, (last - first + window) / step / PARTS + 1);
    let mut groups = HashMap::new();
    // A group is watched for silence once it has been seen.
    let unseen = (!rule.minds_silence()).then_some(false);
    while start < last {
        let read_to = last.min(start + steps * step);
        let question = Question {
            query: query.clone(),
            from: start,
            ..question(&[rule], read_to)
        };
        let table = match node.search(question).await {
            Err(SearchError::Refused(_)) if steps > 1 => {
                steps /= 2;
                continue;
            }
            table => table.ok()?,
        };
        let without_rows = table.value_without_rows;
        for row in table.rows {
            let Some(value) = row.value else { continue };
            let mut keys = row.keys.into_vec();
            let time: Nanos = keys.pop()??.parse().ok()?;
            let group = groups.entry(keys).or_insert_with(|| Group {
                totals: Totals::default(),
                changes: BTreeMap::new(),
                was_met: unseen,
            });
            for (last_before, sign) in [(time, 1), (time + window, -1)] {
                let end = (rule.last_end(last_before) + rule.every()).max(first);
                let change = group.changes.entry(end).or_default();
                change.add(Totals::of_step(value, without_rows, definition), sign);
            }
        }
        groups.retain(|_, group| {
            let later = group.changes.split_off(&(read_to + 1));
            for (end, change) in std::mem::replace(&mut group.changes, later) {
                group.totals.add(change, 1);
                // An alert by `below` fires on while its group has no value.
                let may_go_on = definition.below.is_some()
                    && (group.totals.steps == 0 && without_rows.is_none())
                    && group.was_met != Some(false);
                let is_met = group.totals.is_met(trend, without_rows, definition);
                let is_met = is_met.filter(|it| *it || !may_go_on);
                if is_met.is_none() || is_met != group.was_met {
                    ends.insert(end);
                }
                group.was_met = is_met;
            }
            !group.changes.is_empty() || group.was_met != unseen
        });
        if ends.len() > CROSSINGS_MAX {
            return None;
        }
        start = read_to;
    }
    Some(())
}

/// The rule's search, with steps of time for its last group, and how its measure adds up.
fn by_time(rule: &Rule, step: Nanos) -> Option<(String, Trend)> {
    let (query, signal) = (question(&[rule], 0).query, rule.definition.signal.into());
    let fit = |text: String| {
        let search = Search::compile(signal, &text).ok();
        let stats = search.as_ref().and_then(Search::stats);
        let by_time = stats.filter(|it| it.roles().contains(&Role::Time));
        let trend = by_time.and_then(|it| Some(it.trend(it.first_measure()?)));
        Some((text, trend.filter(|it| *it != Trend::Any)?))
    };
    let texts = [",", " by"].map(|it| format!("{query}{it} time({}s)", step / SECOND));
    (texts.into_iter().find_map(fit)).filter(|_| step % SECOND == 0)
}

fn greatest_common_divisor(a: Nanos, b: Nanos) -> Nanos {
    match b {
        0 => a,
        _ => greatest_common_divisor(b, a % b),
    }
}
