//! Finds the registrars that are much slower to reach than other nodes.
//!
//! Every write waits for every registrar. The time of their own calls tells little, since those may wait
//! for the bucket, as a successor's would. A ping waits for nothing. It is compared with those of other
//! nodes, so a leader that is slow itself blames nobody.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tokio::time::timeout;

use super::context::Context;
use crate::{
    protocol::{Call, Request},
    state::Level,
};

pub const PERIOD: Duration = Duration::from_secs(1);
/// Nodes that are pinged only for comparison.
pub const OTHERS_MAX: usize = 2;
/// A ping is slow if it takes twice as long as the middle one of the other nodes', and this much more.
const MARGIN: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(1);
/// In a row. A change of registrar holds up all writes.
const SLOW_PINGS_MAX: u32 = 5;

/// For each node, how many of its latest pings were slow.
#[derive(Default)]
pub struct Pings(BTreeMap<String, u32>);

impl Pings {
    /// Pings all the `nodes` at once.
    pub async fn play_round(&mut self, context: &Context, nodes: Vec<String>) {
        let call = &Call {
            instance_token: 0,
            known: Vec::new(),
            request: Request::Date,
            uploads: Vec::new(),
            holder: None,
            level_max: Level::NEWEST.number(),
        };
        let ping = async |node: String| {
            let began = context.host.now();
            match timeout(TIMEOUT, context.host.call(&node, call)).await {
                Ok(Ok(_)) => (node, context.host.since(began)),
                _ => (node, TIMEOUT),
            }
        };
        self.observe(join_all(nodes.into_iter().map(ping)).await);
    }

    fn observe(&mut self, mut times: Vec<(String, Duration)>) {
        times.sort_by_key(|it| it.1);
        // Of the others, for any node that is slower than it.
        let middle = times.get(times.len().saturating_sub(1) / 2).map(|it| it.1);
        let slow =
            (times.into_iter()).filter(|it| middle.is_some_and(|usual| it.1 > 2 * usual + MARGIN));
        let count = |(node, _): (String, _)| {
            let count = 1 + self.0.get(&node).unwrap_or(&0);
            (node, count)
        };
        self.0 = slow.map(count).collect();
    }

    pub fn has_slow_node(&self) -> bool {
        self.0.keys().any(|it| self.is_slow(it))
    }

    pub fn is_slow(&self, node: &str) -> bool {
        self.0.get(node) >= Some(&SLOW_PINGS_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_slow_only_beside_others_and_for_several_rounds_in_a_row() {
        let is_first_slow = |rounds: &[&[u64]]| {
            let mut pings = Pings::default();
            for millis in rounds {
                let times = (0..).zip(*millis);
                let times = times.map(|(node, it)| (format!("{node}"), Duration::from_millis(*it)));
                pings.observe(times.collect());
            }
            pings.is_slow("0")
        };
        let (slow, quick): (&[u64], &[u64]) = (&[400, 2, 3], &[2, 2, 3]);
        assert!(is_first_slow(&[slow; 5]) && is_first_slow(&[&[400, 2][..]; 5]));
        assert!(!is_first_slow(&[slow, slow, slow, slow, quick, slow]));
        for shared in [&[1000][..], &[1000, 900, 700], &[1000, 1000, 2]] {
            assert!(!is_first_slow(&[shared; 9]), "{shared:?}");
        }
    }
}
