//! Finds out what an edit of a rule's search has made of the groups that the rule watches for silence.
//!
//! The new search is asked for the times in which each group last had rows. The group then
//!
//! - is *kept*, if the search still lists it,
//! - has *heirs*, if those rows now come under other labels, which take over its silence and its wait for `for`,
//! - or is *excluded*: it has not fallen silent, since the rule no longer reads it.
//!
//! If the rows may have expired, only the name of its service can exclude it.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
};

use itertools::Itertools;
use stratum_model::{HOUR, Nanos};
use stratum_saved::Labels;
use stratum_search::GroupValue;

use super::searcher::Searcher;
use crate::{
    eval::{
        labels::{borrowed, owned, value_of_label},
        reading::{Reading, Readings},
        rule::{Rule, question},
        state::{RuleState, Series},
        table::{Question, Row, Table},
    },
    node::SearchError,
    store::shard::Member,
};

/// A remembered group is sought at least this far before its last rows. Its heirs are not, or replaced pods would
/// come back.
const RECALL: Nanos = HOUR;

struct Review<'r> {
    searcher: &'r Searcher,
    rule: &'r Rule,
    /// That of the revision before.
    window: Nanos,
    /// Rows from before this may be gone.
    expired_before: Option<Nanos>,
    /// For each group of which it can be told: whether the steps keep it without rows, or `None` if it is excluded.
    results: HashMap<Labels, Option<bool>>,
    /// New groups, and old ones whose rows may come back under more labels.
    heirs: BTreeMap<Labels, Series>,
}

/// Does nothing unless the rule's search has been edited.
pub async fn review_groups(searcher: &Searcher, member: &Member) -> Result<(), SearchError> {
    let rule = &*member.rule;
    let seen_by = Some((rule.selection, rule.definition.window.0));
    let edited = member.with(|state, _| {
        let other = state
            .seen_by
            .filter(|it| it.0 != rule.selection && rule.minds_silence());
        state.seen_by = other.or(seen_by);
        let without_alert = |it: &Series| Series {
            firing: None,
            ..it.clone()
        };
        Some((other?.1, state.series.iter().map(without_alert).collect()))
    });
    let Some(Some((window, series))) = edited else {
        return Ok(());
    };
    let node = &searcher.context.node;
    let expired = node.expired(&rule.tenant, rule.definition.signal.into());
    let mut review = Review {
        searcher,
        rule,
        window,
        expired_before: rule.cuts(&expired).max(),
        results: HashMap::new(),
        heirs: BTreeMap::new(),
    };
    review.run(series).await?;
    member.with(|state, _| {
        state.seen_by = seen_by;
        review.apply(state);
    });
    Ok(())
}

impl Review<'_> {
    async fn run(&mut self, mut series: Vec<Series>) -> Result<(), SearchError> {
        let rule = self.rule;
        series.sort_by_key(|it| it.seen);
        let (whole, groups): (Vec<_>, Vec<_>) = series.iter().partition(|it| it.labels.is_empty());
        let mut regrouped = Vec::new();
        for batch in groups.chunk_by(|a, b| a.seen / RECALL == b.seen / RECALL) {
            let starts = batch.iter().map(|it| self.last_window(it).start);
            let from = starts.min().expect("no batch is empty") - RECALL;
            if let Some(table) = self.search(from, batch[batch.len() - 1].seen).await? {
                regrouped.extend(self.look_up(batch, &Readings::new(&table, rule).of(rule)));
            }
        }
        let batches = regrouped.chunk_by(|a, b| a.seen == b.seen);
        let batches = batches.map(|it| (self.last_window(it[0]), it));
        // The rule as a whole is remembered only from the window in which it began to meet the condition.
        let of_whole = whole.first().and_then(|it| it.breached).map(|since| {
            let before = self.window + self.window.max(rule.every());
            (since - before..since, &whole[..])
        });
        let of_whole = of_whole.filter(|_| !rule.group_fields.is_empty());
        // An heir of several groups has been silent only since the last of them.
        for (times, batch) in of_whole.into_iter().chain(batches).collect_vec() {
            if let Some(table) = self.search(times.start, times.end).await? {
                self.find_heirs(batch, &Readings::new(&table, rule).of(rule), &times);
            }
        }
        Ok(())
    }

    /// The one in which it last had rows.
    fn last_window(&self, series: &Series) -> Range<Nanos> {
        series.seen_from.unwrap_or(series.seen - self.window)..series.seen
    }

    /// `None` if the search is refused, or times out.
    async fn search(&self, from: Nanos, to: Nanos) -> Result<Option<Table>, SearchError> {
        let question = Question {
            from,
            ..question(&[self.rule], to)
        };
        let _permit = self.searcher.quota.searches.acquire().await;
        match self.searcher.context.node.search(question).await {
            Err(error) if error.is_passing() => Err(error),
            answer => Ok(answer.ok()),
        }
    }

    /// Decides which of the `groups` are kept. Returns those that may have heirs.
    fn look_up<'s>(&mut self, groups: &[&'s Series], reading: &Reading) -> Vec<&'s Series> {
        let listed = reading.rows.iter().map(|it| (reading.labels(it), *it));
        let listed = HashMap::<_, _>::from_iter(listed);
        let mut regrouped = Vec::new();
        for &series in groups {
            let labels = &series.labels;
            if let Some(row) = listed.get(&borrowed(labels)) {
                let result = is_ever_kept(row).then_some(row.is_kept_without_rows);
                self.results.insert(labels.clone(), result);
                continue;
            }
            let remaining = shared_labels(labels, reading);
            let is_readable = !self.excludes(labels);
            if is_readable && self.expired_before > Some(self.last_window(series).start) {
                let has_every_label =
                    series.has_every_label && remaining.len() == reading.label_count();
                let heir = series.heir(remaining.clone(), has_every_label);
                self.heirs
                    .extend((!remaining.is_empty()).then(|| (remaining.clone(), heir)));
                if remaining != *labels {
                    self.results.insert(labels.clone(), None);
                }
            } else {
                self.results.insert(labels.clone(), None);
            }
            if is_readable && [labels.len(), reading.label_count()] != [remaining.len(); 2] {
                regrouped.push(series);
            }
        }
        regrouped
    }

    /// The `reading` is of the `times` in which the `groups` last had rows.
    fn find_heirs(&mut self, groups: &[&Series], reading: &Reading, times: &Range<Nanos>) {
        let by_shared = groups
            .iter()
            .map(|it| (shared_labels(&it.labels, reading), *it));
        let by_shared = HashMap::<_, _>::from_iter(by_shared);
        let kinds = HashSet::<Vec<_>>::from_iter(by_shared.keys().map(|it| it.keys().collect()));
        for row in reading.rows.iter().filter(|it| is_ever_kept(it)) {
            let labels = owned(&reading.labels(row));
            for names in &kinds {
                let mut shared = labels.clone();
                shared.retain(|name, _| names.contains(&name));
                let Some(&parent) = by_shared.get(&shared) else {
                    continue;
                };
                // The rows have not expired after all.
                if self
                    .heirs
                    .get(&shared)
                    .is_some_and(|it| !it.has_every_label)
                {
                    self.heirs.remove(&shared);
                }
                self.results.insert(parent.labels.clone(), None);
                let heir = Series {
                    seen: times.end,
                    seen_from: Some(times.start),
                    is_dropped_without_rows: !row.is_kept_without_rows,
                    ..parent.heir(labels.clone(), true)
                };
                self.heirs.insert(labels.clone(), heir);
            }
        }
    }

    fn excludes(&self, labels: &Labels) -> bool {
        let rule = self.rule;
        let is_another_field = rule.group_fields.iter().any(|it| it.0 == "service");
        let name = (rule.service_label()).or((!is_another_field).then_some("service"));
        matches!(value_of_label(name.and_then(|it| labels.get(it))), GroupValue::Whole(it) if rule.excludes(it))
    }

    fn apply(mut self, state: &mut RuleState) {
        for series in &mut state.series {
            if let Some(heir) = self.heirs.remove(&series.labels) {
                (series.has_every_label, series.is_excluded) = (heir.has_every_label, false);
            } else if let Some(&result) = self.results.get(&series.labels) {
                series.is_excluded = result.is_none();
                series.is_dropped_without_rows = result == Some(false);
            }
        }
        state.series.extend(self.heirs.into_values());
    }
}

impl Series {
    /// It has been silent for as long as this one. What its rows would have come to is unknown.
    fn heir(&self, labels: Labels, has_every_label: bool) -> Self {
        let is_silent = self.silent.is_some() || self.seen == 0;
        Self {
            labels,
            has_every_label,
            breached: self.breached.filter(|_| is_silent),
            is_excluded: false,
            ..self.clone()
        }
    }
}

fn is_ever_kept(row: &Row) -> bool {
    row.is_kept || row.is_kept_without_rows
}

/// Those of an old group's `labels` by which the new search groups too.
fn shared_labels(labels: &Labels, reading: &Reading) -> Labels {
    let mut shared = labels.clone();
    shared.retain(|name, _| reading.has_label(name));
    shared
}
