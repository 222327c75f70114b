//! The nodes that the leader has heard from lately.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use crate::protocol::Node;

/// Three missed heartbeats.
const SILENCE_MAX: Duration = Duration::from_secs(4);

pub struct Membership {
    own_address: String,
    heard: BTreeMap<String, (Node, Instant)>,
    /// When another node last showed that it gets the leader's answers, or else when the leader
    /// began.
    pub last_company: Instant,
}

impl Membership {
    pub fn new(own_address: String, now: Instant) -> Self {
        Self {
            own_address,
            heard: BTreeMap::new(),
            last_company: now,
        }
    }

    pub fn hear(&mut self, node: Node, in_touch: bool, now: Instant) {
        if in_touch && node.address != self.own_address {
            self.last_company = now;
        }
        if self
            .heard
            .insert(node.address.clone(), (node, now))
            .is_none()
        {
            self.drop_silent(now);
        }
    }

    pub fn nodes(&mut self, now: Instant) -> Vec<Node> {
        self.drop_silent(now);
        self.heard.values().map(|(node, _)| node.clone()).collect()
    }

    fn drop_silent(&mut self, now: Instant) {
        self.heard
            .retain(|_, (_, heard)| now < *heard + SILENCE_MAX);
    }
}
