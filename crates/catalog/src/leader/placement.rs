//! Which node should have each shard of the ids. No I/O, no clocks.
//!
//! A store of one shard keeps it on the leader, so that writes depend on no other node. Otherwise shards are
//! spread evenly over the other nodes that may lead. The leader takes them only if there is none.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use super::id_log::ShardState;

/// A registrar polls twice a second at least.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// For how long a node that has failed as a registrar is given no shard.
const PENALTY: Duration = Duration::from_secs(30);

/// `None` stands for the leader.
type Place = Option<String>;

#[derive(Default)]
pub struct Placement {
    failed: BTreeMap<String, Instant>,
}

impl Placement {
    /// The shards that are to get a new registrar, and where. `nodes` are those that could run one.
    pub fn moves(
        &mut self,
        shards: &[ShardState],
        mut nodes: Vec<String>,
        now: Instant,
    ) -> Vec<(usize, Place)> {
        self.failed.retain(|_, since| now < *since + PENALTY);
        let mut places = Vec::new();
        for shard in shards {
            let place = shard
                .session
                .as_ref()
                .and_then(|session| match &session.owner.address {
                    None => (!session.has_failed).then_some(None),
                    Some(node) if session.has_failed || now > session.heard + SILENCE_MAX => {
                        self.failed.insert(node.clone(), now);
                        None
                    }
                    node => Some(node.clone()),
                });
            places.push(place);
        }
        nodes.retain(|it| shards.len() > 1 && !self.failed.contains_key(it));
        balance(&places, nodes)
    }
}

/// `current` has the place of each shard whose registrar works.
fn balance(current: &[Option<Place>], nodes: Vec<String>) -> Vec<(usize, Place)> {
    let mut loads = BTreeMap::from_iter(nodes.into_iter().map(|it| (Some(it), Vec::new())));
    if loads.is_empty() {
        loads.insert(None, Vec::new());
    }
    let mut homeless = Vec::new();
    for (shard, place) in current.iter().enumerate() {
        let load = place.as_ref().and_then(|it| loads.get_mut(it));
        load.unwrap_or(&mut homeless).push(shard);
    }
    let (mut loads, mut moves) = (Vec::from_iter(loads), Vec::new());
    loop {
        loads.sort_by_key(|it| it.1.len());
        let (least, last) = (loads[0].1.len(), loads.len() - 1);
        let most = &mut loads[last].1;
        let surplus = || (most.len() > least + 1).then(|| most.remove(0));
        let Some(shard) = homeless.pop().or_else(surplus) else {
            return moves;
        };
        loads[0].1.push(shard);
        moves.push((shard, loads[0].0.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each shard: its node, `L` for the leader, or `-` if it has no registrar.
    fn check(before: &str, nodes: &str, after: &str) {
        let place = |it| (it != '-').then(|| (it != 'L').then(|| String::from(it)));
        let mut places = Vec::from_iter(before.chars().map(place));
        for (shard, place) in balance(&places, nodes.chars().map(String::from).collect()) {
            places[shard] = Some(place);
        }
        assert_eq!(places, Vec::from_iter(after.chars().map(place)));
    }

    #[test]
    fn shards_are_spread_evenly_with_few_moves() {
        check("--", "", "LL");
        check("LL", "a", "aa");
        check("----", "ab", "abba");
        check("aab", "ab", "aab");
        check("aaaa", "ab", "bbaa");
        check("ab", "abc", "ab");
        check("abc", "bc", "bbc");
        check("ab", "", "LL");
    }
}
