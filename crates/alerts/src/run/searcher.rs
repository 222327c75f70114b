//! Runs the searches of some rules, and gives each rule its part of the answer.

use std::sync::Arc;

use futures::TryFutureExt;
use stratum_model::{Nanos, Signal};

use super::{arrivals::note_arrivals, many_groups::Answer, sharing::SharedSearches};
use crate::{
    eval::{
        loss::{Removals, Searched},
        reading::{Reading, Readings},
        rule::question,
        table::Table,
    },
    node::SearchError,
    quota::Quota,
    store::shard::{Context, Member},
};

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
        let (mut parts, mut errors) = (vec![members.to_vec()], Vec::new());
        while let Some(part) = parts.pop() {
            let Some(first) = part.first() else { continue };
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
            let left = match answer.await {
                Ok(table) => self.give(&table, is_shared, &part, end, &mut take).await,
                // One service may have too many groups, which is no fault of the others.
                Err(SearchError::Refused(_)) if is_shared => part.clone(),
                Err(error) => {
                    errors.extend(part.iter().map(|it| (*it, error.clone())));
                    continue;
                }
            };
            let size = part.len().div_ceil(2);
            parts.extend(left.chunks(size).map(<[_]>::to_vec));
        }
        errors
    }

    /// Gives `take` each member's reading of the `table`, which is of the window that ends at `end`.
    ///
    /// All the rows of a search decide whether it measures numbers or durations. So if it `is_shared` with other
    /// services, the members of which it has left out values get none, and are returned.
    pub async fn give<'m>(
        &self,
        table: &Table,
        is_shared: bool,
        members: &[&'m Member],
        end: Nanos,
        take: &mut impl FnMut(&'m Member, &Reading),
    ) -> Vec<&'m Member> {
        let (node, first) = (&self.context.node, members[0]);
        // An alert that is raised now must know whether the window before it has gained rows too.
        note_arrivals(&**node, members.iter().copied());
        let readings = Readings::new(table, &first.rule);
        let (tenant, signal) = (&first.rule.tenant, first.rule.definition.signal.into());
        let removals = |signal| Removals {
            purged: node.purged(tenant, signal),
            expired: node.expired(tenant, signal),
        };
        let own = removals(signal);
        let spans = first.rule.has_relations.then(|| removals(Signal::Spans));
        let mut left = Vec::new();
        for member in members {
            let mut reading = readings.of(&member.rule);
            if is_shared && (table.finds_no_number || reading.rows.iter().any(|it| it.skipped > 0))
            {
                left.push(*member);
                continue;
            }
            let searched = Searched {
                rule: &member.rule,
                end,
                newest: node.now().map_or(end, |it| member.rule.last_due(it)),
                is_repeat: member.with(|state, _| state.has_evaluated(end)) == Some(true),
            };
            reading.loss = searched.loss(&own);
            reading.has_lost_spans = spans.iter().any(|it| searched.has_lost_spans(it));
            take(member, &reading);
            tokio::task::consume_budget().await;
        }
        left
    }
}
