//! Finds out what an edit has made of the groups that a rule remembers.
//!
//! The new search is asked for the times in which each group that is watched for silence last had rows.
//! The group then
//!
//! - is *kept*, if the search still lists it,
//! - has *heirs*, if those rows now come under other labels, which take over its silence and its wait for `for`,
//! - or is *excluded*: it has not fallen silent, since the rule no longer reads it.
//!
//! If the rows may have expired, only the name of its service can exclude it.
//!
//! A wait for `for` goes on through any edit only as far back as the new condition has held.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
};

use itertools::Itertools;
use stratum_model::{HOUR, Nanos};
use stratum_saved::Labels;
use stratum_search::{GroupField, GroupValue};

use super::{many_groups::GROUPS_MAX, searcher::Searcher};
use crate::{
    eval::{
        evaluate::SERIES_MAX,
        labels::{borrowed, owned, value_of_label},
        memory::Reservation,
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
    /// Its [`Rule::stored_fields`].
    fields: BTreeMap<String, GroupField>,
    /// Rows from before this may be gone.
    expired_before: Option<Nanos>,
    /// For each group of which it can be told: whether the steps keep it without rows, or `None` if it is excluded.
    results: HashMap<Labels, Option<bool>>,
    /// New groups, and old ones whose rows may come back under more labels.
    heirs: BTreeMap<Labels, Series>,
    /// For each old group, the heir that it gets if its last rows cannot be read: one with the labels that remain.
    fallbacks: HashMap<Labels, Series>,
}

/// Does nothing unless the rule's condition has been edited, and is yet to be evaluated.
pub async fn review(searcher: &Searcher, member: &Member) -> Result<(), SearchError> {
    review_groups(searcher, member).await?;
    review_waits(searcher, member).await
}

/// Searches the windows of the waits, newest first, as far back as one can put off a page.
async fn review_waits(searcher: &Searcher, member: &Member) -> Result<(), SearchError> {
    let (rule, mut end) = (&*member.rule, Nanos::MAX);
    while let Some(Some(next)) = member.with(|state, _| {
        let before = rule.last_end(end.min(state.evaluated) - 1);
        let is_waited_for = |it: &Series| it.breached <= Some(before);
        let oldest = rule.last_end(state.evaluated) - rule.hold().min(rule.catch_up_max());
        (!state.is_evaluated && before >= oldest && state.pending().any(is_waited_for))
            .then_some(before)
    }) {
        end = next;
        let look = |member: &Member, reading: &Reading| {
            member.with(|state, _| state.shorten_waits(rule, reading, end));
        };
        match searcher.read(&[member], end, look).await.pop() {
            Some((_, error)) if error.is_passing() => return Err(error),
            // Better a page too early than none.
            Some(_) => break,
            None => {}
        }
    }
    Ok(())
}

async fn review_groups(searcher: &Searcher, member: &Member) -> Result<(), SearchError> {
    let rule = &*member.rule;
    let seen_by = Some((rule.selection, rule.definition.window.0));
    let edited = member.with(|state, _| {
        let other = state
            .seen_by
            .filter(|it| it.0 != rule.selection && rule.minds_silence());
        state.seen_by = other.or(seen_by);
        if other.is_none() {
            state.grouped_by = rule.stored_fields();
        }
        let without_alert = |it: &Series| Series {
            firing: None,
            ..it.clone()
        };
        let series = state.series.iter().map(without_alert);
        Some((other?.1, state.grouped_by.clone(), series.collect()))
    });
    let Some(Some((window, fields, series))) = edited else {
        return Ok(());
    };
    let node = &searcher.context.node;
    let expired = node.expired(&rule.tenant, rule.definition.signal.into());
    let mut review = Review {
        searcher,
        rule,
        window,
        fields: BTreeMap::from_iter(
            fields
                .into_iter()
                .map(|it| (it.0, GroupField::stored(&it.1))),
        ),
        expired_before: rule.cuts(&expired).max(),
        results: HashMap::new(),
        heirs: BTreeMap::new(),
        fallbacks: HashMap::new(),
    };
    review.run(series).await?;
    member.with(|state, memory| {
        (state.seen_by, state.grouped_by) = (seen_by, rule.stored_fields());
        if !review.apply(state, memory) {
            let why = "it has too many groups since its edit, and may have forgotten silent ones";
            state.fail(rule, why, node.now().unwrap_or(state.evaluated));
        }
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
            if let Some(table) = self.search(from..batch[batch.len() - 1].seen, None).await? {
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
            let (named, others): (Vec<_>, Vec<_>) =
                batch.iter().partition(|it| self.needs_filter(it));
            for part in named.chunks(GROUPS_MAX) {
                self.seek_heirs(part, &times, Some(self.filter_for(part)))
                    .await?;
            }
            if !others.is_empty() {
                self.seek_heirs(&others, &times, None).await?;
            }
        }
        Ok(())
    }

    /// Whether it is silent, and the new labels do not tell its last rows from those of other groups.
    fn needs_filter(&self, series: &Series) -> bool {
        let is_dropped = |name: &String| self.rule.group_fields.iter().all(|it| it.0 != *name);
        let mut names = series.labels.keys();
        series.silent.is_some() && names.any(|it| self.fields.contains_key(it) && is_dropped(it))
    }

    fn filter_for(&self, groups: &[&Series]) -> String {
        GroupField::filter_for_any(groups.iter().map(|group| {
            let term = |(name, it)| Some((self.fields.get(name)?, value_of_label(Some(it))));
            group.labels.iter().filter_map(term).collect()
        }))
    }

    async fn seek_heirs(
        &mut self,
        groups: &[&Series],
        times: &Range<Nanos>,
        filter: Option<String>,
    ) -> Result<(), SearchError> {
        let (rule, is_filtered) = (self.rule, filter.is_some());
        let mut table = self.search(times.clone(), filter).await?;
        // The filter may be too long. Better a page too many than none.
        if table.is_none() && is_filtered {
            table = self.search(times.clone(), None).await?;
        }
        match table {
            Some(table) => self.find_heirs(groups, &Readings::new(&table, rule).of(rule), times),
            None => groups.iter().for_each(|it| self.fall_back(&it.labels)),
        }
        Ok(())
    }

    /// The one in which it last had rows.
    fn last_window(&self, series: &Series) -> Range<Nanos> {
        series.seen_from.unwrap_or(series.seen - self.window)..series.seen
    }

    /// `None` if the search is refused, or times out.
    async fn search(
        &self,
        times: Range<Nanos>,
        filter: Option<String>,
    ) -> Result<Option<Table>, SearchError> {
        let mut question = Question {
            from: times.start,
            ..question(&[self.rule], times.end)
        };
        question.filters.extend(filter);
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
            self.results.insert(labels.clone(), None);
            if self.excludes(labels) {
                continue;
            }
            let remaining = shared_labels(labels, reading);
            let is_whole = remaining.len() == reading.label_count();
            if !is_whole || remaining.len() < labels.len() {
                regrouped.push(series);
            }
            if !remaining.is_empty() {
                let heir = series.heir(remaining, series.has_every_label && is_whole);
                self.fallbacks.insert(labels.clone(), heir);
            }
            if self.expired_before > Some(self.last_window(series).start) {
                self.fall_back(labels);
            }
        }
        regrouped
    }

    fn fall_back(&mut self, group: &Labels) {
        let heir = self.fallbacks.remove(group);
        self.heirs.extend(heir.map(|it| (it.labels.clone(), it)));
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
                let heir = Series {
                    seen: times.end,
                    seen_from: Some(times.start),
                    is_dropped_without_rows: !row.is_kept_without_rows,
                    ..parent.heir(labels.clone(), true)
                };
                if self.heirs.len() <= SERIES_MAX || self.heirs.contains_key(&labels) {
                    self.heirs.insert(labels.clone(), heir);
                }
            }
        }
    }

    fn excludes(&self, labels: &Labels) -> bool {
        let rule = self.rule;
        let is_another_field = rule.group_fields.iter().any(|it| it.0 == "service");
        let name = (rule.service_label()).or((!is_another_field).then_some("service"));
        matches!(value_of_label(name.and_then(|it| labels.get(it))), GroupValue::Whole(it) if rule.excludes(it))
    }

    /// Returns whether there was room for all the heirs.
    fn apply(mut self, state: &mut RuleState, memory: &mut Reservation) -> bool {
        let mut has_room = self.heirs.len() <= SERIES_MAX;
        for series in &mut state.series {
            if let Some(heir) = self.heirs.remove(&series.labels) {
                (series.has_every_label, series.is_excluded) = (heir.has_every_label, false);
            } else if let Some(&result) = self.results.get(&series.labels) {
                series.is_excluded = result.is_none();
                series.is_dropped_without_rows = result == Some(false);
            }
        }
        for heir in self.heirs.into_values() {
            match memory.try_grow(heir.bytes()) {
                true => state.series.push(heir),
                false => has_room = false,
            }
        }
        has_room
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
