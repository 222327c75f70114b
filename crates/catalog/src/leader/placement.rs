//! Which node should have each shard of the ids. No I/O, no clocks.
//!
//! Shards begin on the leader, so that writes depend on no other node. While a store of several is busy, they are
//! spread evenly over the other nodes that may lead, if there are any.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use super::id_log::{Session, ShardState};
use crate::registrar::client::CALL_TIMEOUT;

/// A registrar polls twice a second at least.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// For how long a node that has failed as a registrar is given no shard.
const PENALTY: Duration = Duration::from_secs(30);
/// That doubles up to this each time that a node is too slow, since every trial holds all writes up for seconds.
const PENALTY_MAX: Duration = Duration::from_mins(16);
/// For how long the leader keeps the shards once a registrar is stuck. That may be on an object that nobody can
/// read, and its successors would each be replaced before they had waited long enough to do without it.
const RECALL: Duration = Duration::from_mins(1);
/// A shorter burst moves no shard, since that would hold up its writes.
const RATE_PERIOD: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 5 });
/// For how long shards stay spread once the store is calm.
const BUSY_SPELL: Duration = Duration::from_secs(if cfg!(test) { 5 } else { 600 });

/// `None` stands for the leader.
type Place = Option<String>;

impl Session {
    pub fn note_timeout(&mut self, now: Instant) {
        let series = self.timeouts.filter(|(_, last)| now < *last + PENALTY);
        self.timeouts = Some((series.map_or(now, |(first, _)| first), now));
    }

    /// Whether its pings are slow, or a call has timed out that was sent after another had.
    fn is_too_slow(&self) -> bool {
        self.is_far || (self.timeouts).is_some_and(|(first, last)| last >= first + CALL_TIMEOUT)
    }
}

pub struct Placement {
    /// Until when each is given no shard.
    failed: BTreeMap<String, Instant>,
    /// When each was last too slow, and its penalty for that.
    slow: BTreeMap<String, (Instant, Duration)>,
    /// Records a second.
    spread_above: u64,
    /// When the current period began, and how many records had been committed by then.
    period: (Instant, u64),
    busy_until: Instant,
    recalled_until: Instant,
}

impl Placement {
    pub fn new(spread_above: u64, now: Instant) -> Self {
        Self {
            failed: BTreeMap::new(),
            slow: BTreeMap::new(),
            spread_above,
            period: (now, 0),
            busy_until: now,
            recalled_until: now,
        }
    }

    /// This leader has committed so many `records` by `now`.
    pub fn note_progress(&mut self, records: u64, now: Instant) {
        let (time, added) = (now - self.period.0, records - self.period.1);
        if time >= RATE_PERIOD {
            self.period = (now, records);
            if added as f64 >= self.spread_above as f64 * time.as_secs_f64() {
                self.busy_until = now + BUSY_SPELL;
            }
        }
    }

    /// The shards that are to get a new registrar, and where. `nodes` are those that could run one.
    pub fn moves(
        &mut self,
        shards: &[ShardState],
        mut nodes: Vec<String>,
        now: Instant,
    ) -> Vec<(usize, Place)> {
        self.failed.retain(|_, until| now < *until);
        self.slow.retain(|_, it| now < it.0 + 2 * PENALTY_MAX);
        let mut places = Vec::new();
        for shard in shards {
            let place = shard
                .session
                .as_ref()
                .and_then(|session| match &session.owner.address {
                    None => (!session.has_failed).then_some(None),
                    Some(node) if session.has_failed || now > session.heard + SILENCE_MAX => {
                        self.failed.entry(node.clone()).or_insert(now + PENALTY);
                        None
                    }
                    Some(node) if session.is_too_slow() => {
                        self.failed.entry(node.clone()).or_insert_with(|| {
                            let last = self.slow.get(node).map_or(PENALTY, |it| it.1);
                            let penalty = PENALTY_MAX.min(2 * last);
                            self.slow.insert(node.clone(), (now, penalty));
                            now + penalty
                        });
                        None
                    }
                    node => Some(node.clone()),
                });
            places.push(place);
        }
        if shards
            .iter()
            .flat_map(|it| &it.session)
            .any(|it| it.is_stuck)
        {
            self.recalled_until = now + RECALL;
        }
        let spreads = shards.len() > 1 && (self.recalled_until..self.busy_until).contains(&now);
        nodes.retain(|it| spreads && !self.failed.contains_key(it));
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
