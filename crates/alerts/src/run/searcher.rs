//! Runs the searches of some rules, and gives each rule its part of the answer.

use std::{collections::HashMap, sync::Arc};

use futures::TryFutureExt;
use itertools::Itertools;
use stratum_model::{HOUR, Nanos, Signal};

use super::{many_groups::Answer, sharing::SharedSearches};
use crate::{
    eval::{
        labels::borrowed,
        loss::{Removals, Searched},
        reading::{Reading, Readings},
        rule::question,
        table::{Question, Table},
    },
    node::SearchError,
    quota::Quota,
    store::shard::{Context, Member},
};

/// After an edit, a remembered group is sought at least this far before its last rows.
const RECALL: Nanos = HOUR;

/// Asks searches for the rules of one tenant.
pub struct Searcher {
    pub context: Arc<Context>,
    pub shared: Arc<SharedSearches>,
    pub quota: Arc<Quota>,
}

impl Searcher {
    /// Gives `take` each member's reading of the window that ends at `end`. Returns those that got none.
    pub async fn read<'m>(
        &self,
        members: &[&'m Member],
        end: Nanos,
        mut take: impl FnMut(&'m Member, &Reading),
    ) -> Vec<(&'m Member, SearchError)> {
        let (mut parts, mut errors) = (vec![members], Vec::new());
        while let Some(part @ [first, ..]) = parts.pop() {
            let question = question(&Vec::from_iter(part.iter().map(|it| &*it.rule)), end);
            let is_shared = question.services.as_ref().is_some_and(|it| it.len() > 1);
            // It also bounds the answers that are held.
            let _permit = self.quota.searches.acquire().await;
            let known = || {
                let of_member = |it: &&Member| it.with(|state, _| state.groups(&it.rule));
                part.iter().filter_map(of_member).flatten().collect()
            };
            let node = &*self.context.node;
            let answer =
                Answer::to(node, question).and_then(|it| it.with_groups(node, &first.rule, known));
            match answer.await {
                Ok(table) => self.give(&table, part, end, &mut take).await,
                // One service may have too many groups, which is no fault of the others.
                Err(SearchError::Refused(_)) if is_shared => {
                    parts.extend(<[_; 2]>::from(part.split_at(part.len() / 2)))
                }
                Err(error) => errors.extend(part.iter().map(|it| (*it, error.clone()))),
            }
        }
        errors
    }

    /// Gives `take` each member's reading of the `table`, which is of the window that ends at `end`.
    pub async fn give<'m>(
        &self,
        table: &Table,
        members: &[&'m Member],
        end: Nanos,
        take: &mut impl FnMut(&'m Member, &Reading),
    ) {
        let (node, first) = (&self.context.node, members[0]);
        let readings = Readings::new(table, &first.rule);
        let (tenant, signal) = (&first.rule.tenant, first.rule.definition.signal.into());
        let removals = |signal| Removals {
            purged: node.purged(tenant, signal),
            expired: node.expired(tenant, signal),
        };
        let own = removals(signal);
        let spans = first.rule.has_relations.then(|| removals(Signal::Spans));
        for member in members {
            let searched = Searched {
                rule: &member.rule,
                end,
                newest: node.now().map_or(end, |it| member.rule.last_due(it)),
                is_repeat: member.with(|state, _| state.has_evaluated(end)) == Some(true),
            };
            let mut reading = readings.of(&member.rule);
            reading.loss = searched.loss(&own);
            reading.has_lost_spans = spans.iter().any(|it| searched.has_lost_spans(it));
            take(member, &reading);
            tokio::task::consume_budget().await;
        }
    }

    /// If the rule's search has been edited, asks the new one for the times in which its groups last had rows.
    /// One that it does not find there has not fallen silent: the edit has excluded it.
    pub async fn review_groups(&self, member: &Member) -> Result<(), SearchError> {
        let (rule, node) = (&*member.rule, &self.context.node);
        let seen_by = Some((rule.selection, rule.definition.window.0));
        let edited = member.with(|state, _| {
            let other = state
                .seen_by
                .filter(|it| it.0 != rule.selection && rule.minds_silence());
            state.seen_by = other.or(seen_by);
            let groups = state.series.iter().filter(|it| !it.labels.is_empty());
            Some((
                other?.1,
                groups
                    .map(|it| (it.seen, it.labels.clone()))
                    .sorted()
                    .collect_vec(),
            ))
        });
        let Some(Some((window, groups))) = edited else {
            return Ok(());
        };
        let expired = node.expired(&rule.tenant, rule.definition.signal.into());
        let expired_before = rule.cuts(&expired).max();
        // For each group of which it can be told: whether the steps keep it without rows, or `None` if it is excluded.
        let mut results = HashMap::new();
        for batch in groups.chunk_by(|a, b| a.0 / RECALL == b.0 / RECALL) {
            let question = Question {
                from: batch[0].0 - window - RECALL,
                ..question(&[rule], batch[batch.len() - 1].0)
            };
            let _permit = self.quota.searches.acquire().await;
            let table = match node.search(question).await {
                Ok(table) => table,
                Err(error) if error.is_passing() => return Err(error),
                Err(_) => continue,
            };
            let readings = Readings::new(&table, rule);
            let reading = readings.of(rule);
            let rows = reading
                .rows
                .iter()
                .filter(|it| it.is_kept || it.is_kept_without_rows);
            let found = HashMap::<_, _>::from_iter(
                rows.map(|it| (reading.labels(it), it.is_kept_without_rows)),
            );
            for (seen, labels) in batch {
                let result = found.get(&borrowed(labels)).copied();
                let can_tell = result.is_some()
                    || expired_before <= Some(seen - window)
                    || !labels.keys().all(|it| reading.has_label(it))
                    || labels.get("service").is_some_and(|it| rule.excludes(it));
                results.extend(can_tell.then_some((labels, result)));
            }
        }
        member.with(|state, _| {
            state.seen_by = seen_by;
            for series in &mut state.series {
                if let Some(&result) = results.get(&series.labels) {
                    series.is_excluded = result.is_none();
                    series.is_dropped_without_rows = result == Some(false);
                }
            }
        });
        Ok(())
    }
}
