//! Marks the windows that have gained rows, by what the catalog says has been stored.

use std::collections::HashMap;

use stratum_model::{Signal, TimeRange};
use stratum_search::reach;

use crate::{
    eval::rule::Rule,
    node::{Arrivals, Node},
    store::shard::Member,
};

/// Notes the windows that have gained rows since each rule's state last looked.
pub fn note_arrivals<'m>(node: &dyn Node, members: impl Iterator<Item = &'m Member>) {
    let mut by_snapshot = HashMap::new();
    for member in members {
        member.with(|state, _| {
            let arrivals = by_snapshot.entry(state.snapshot);
            let arrivals =
                arrivals.or_insert_with(|| node.arrivals(state.snapshot).zip(node.now()));
            let (rule, (arrivals, now)) = (&member.rule, arrivals.as_ref()?);
            for times in affected(rule, arrivals) {
                state.note_rows(rule, times, *now);
            }
            state.snapshot.replace(arrivals.snapshot)
        });
    }
}

/// The times of the rows that the `arrivals` may have added to the matches of a rule.
fn affected(rule: &Rule, arrivals: &Arrivals) -> Vec<TimeRange> {
    let Some(times) = &arrivals.times else {
        return vec![TimeRange::ALL];
    };
    let of = |signal| {
        times
            .get(&(rule.tenant.clone(), signal))
            .into_iter()
            .flatten()
            .copied()
    };
    // A span can change which rows of its trace match, wherever a search of those would look for it.
    let related = of(Signal::Spans).filter(|_| rule.has_relations).map(reach);
    of(rule.definition.signal.into()).chain(related).collect()
}
