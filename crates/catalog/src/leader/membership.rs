//! The nodes that the leader has heard from lately.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
    time::Duration,
};

use itertools::Itertools;
use stratum_model::Version;
use tokio::time::Instant;

use crate::{
    protocol::NodeInfo,
    senders::Sent,
    strain::{CompactionDebt, ServiceNote, StrainReport},
};

/// A node that is not heard from for this long counts as gone.
pub const SILENCE_MAX: Duration = Duration::from_secs(4);
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// Every node is told of this many that hold the list of files, and of a few of the others, which
/// may be hundreds.
const PEERS_MAX: [(bool, usize); 2] = [(true, 16), (false, 3)];

pub struct Membership {
    own_address: String,
    heard: BTreeMap<String, (NodeInfo, Instant)>,
    /// By address, of those that have something to report.
    strains: BTreeMap<String, Arc<StrainReport>>,
    /// When another node last showed that it gets the leader's answers, or else when the leader
    /// began.
    pub last_company: Instant,
    began: Instant,
    swept: Instant,
    /// The least [`NodeInfo::erased_through`], once every live node has had the time to be heard.
    pub erased_through: Version,
    pub peers: Vec<NodeInfo>,
    pub peers_digest: u64,
}

impl Membership {
    pub fn new(own_address: String, now: Instant) -> Self {
        Self {
            own_address,
            heard: BTreeMap::new(),
            strains: BTreeMap::new(),
            last_company: now,
            began: now,
            swept: now,
            erased_through: Version(0),
            peers: Vec::new(),
            peers_digest: 0,
        }
    }

    pub fn hear(
        &mut self,
        node: NodeInfo,
        in_touch: bool,
        strain: Option<Arc<StrainReport>>,
        now: Instant,
    ) {
        match strain {
            Some(strain) => self.strains.insert(node.address.clone(), strain),
            None => self.strains.remove(&node.address),
        };
        if in_touch && node.address != self.own_address {
            self.last_company = now;
        }
        let before = self.heard.insert(node.address.clone(), (node, now));
        if before.is_none() || now >= self.swept + SWEEP_PERIOD {
            self.drop_silent(now);
        }
    }

    pub fn nodes(&mut self, now: Instant) -> Vec<NodeInfo> {
        self.drop_silent(now);
        self.heard.values().map(|(node, _)| node.clone()).collect()
    }

    pub fn compaction_debt(&self) -> CompactionDebt {
        CompactionDebt::of(&Vec::from_iter(
            self.strains.values().filter_map(|it| it.compactor),
        ))
    }

    pub fn service_notes(&self) -> Vec<ServiceNote> {
        let notes = self.strains.values().flat_map(|it| &it.services);
        notes.sorted().dedup().cloned().collect()
    }

    pub fn senders(&self) -> Vec<Sent> {
        let sent = self.strains.values().flat_map(|it| &it.senders);
        Sent::heaviest(sent.map(|it| ((&it.tenant, &*it.service), it.bytes)))
    }

    fn drop_silent(&mut self, now: Instant) {
        self.heard
            .retain(|_, (_, heard)| now < *heard + SILENCE_MAX);
        (self.strains).retain(|address, _| self.heard.contains_key(address));
        let some = |(holds_files, count)| {
            let nodes = self.heard.values().map(|(node, _)| node);
            nodes
                .filter(move |node| node.holds_files == holds_files)
                .take(count)
        };
        self.peers = PEERS_MAX.into_iter().flat_map(some).cloned().collect();
        self.peers_digest = BuildHasherDefault::<DefaultHasher>::new().hash_one(&self.peers);
        self.swept = now;
        if now >= self.began + SILENCE_MAX {
            let reports = self.heard.values().filter_map(|it| it.0.erased_through);
            self.erased_through = reports.min().unwrap_or(Version(u64::MAX));
        }
    }
}
