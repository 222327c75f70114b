//! Runs the searches of some rules, and gives each rule its part of the answer.

use std::sync::Arc;

use futures::TryFutureExt;
use stratum_model::{Nanos, Signal};

use super::{many_groups::Answer, sharing::SharedSearches};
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
}
