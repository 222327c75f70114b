//! Machines and buckets that are half dead, and a record of what the nodes say of themselves meanwhile.

use std::time::Duration;

use rand::Rng;

use super::faults::{Strike, rules};
use super::network::{BUCKET, Effect};
use super::{NODES, SERVERS};
use crate::check::history::{Event, Watch};
use crate::check::load::sleep;
use crate::check::plan::FaultKind::{self, *};
use crate::s3::{Conditions, Faults, Outage};

/// Past every limit that is promised, and the stale limit.
const SICKNESS_S: f64 = 25.0;
/// For a node that has just come back to be known to the others.
const CALM_S: f64 = 3.0;

impl Strike<'_> {
    pub async fn sicken(&mut self, kind: FaultKind) -> anyhow::Result<String> {
        sleep(CALM_S).await;
        let node = match kind {
            SlowLeader | LeaderLosesBucket | LeaderLosesPeers => self.leader,
            _ => (self.leader + self.rng.random_range(1..SERVERS)) % SERVERS,
        };
        let peers: Vec<_> = (0..NODES).filter(|peer| *peer != node).collect();
        let all = [&peers[..], &[BUCKET]].concat();
        // Of each 32 KiB, so the link is narrow too.
        let slow = |millis| Effect::Stall(1.0, Duration::from_millis(millis));
        let (others, effect) = match kind {
            FollowerLosesBucket | LeaderLosesBucket => (vec![BUCKET], Effect::Hold),
            SlowFollower => (vec![BUCKET], slow(100)),
            SlowLeader => (vec![BUCKET], slow(400)),
            LeaderLosesPeers => (peers, Effect::Hold),
            IsolatedFollower => (all, Effect::Hold),
            _ => (Vec::new(), Effect::Hold),
        };
        let rules = rules(node, &others, Some(effect), Some(effect));
        let outage = match kind {
            SilentBucket => Some(Outage::Silence),
            FullBucket => Some(Outage::Quota),
            _ => None,
        };
        let (control, usual) = (self.rig.bucket.control()?, Conditions::cloud().faults);
        control
            .set_faults(&Faults {
                outage,
                ..usual.clone()
            })
            .await?;
        self.rig.network.impose(&rules);
        let watch = self.watch(kind, node).await;
        self.rig.network.lift(&rules);
        control.set_faults(&usual).await?;
        self.load.recorder.record(Event::Watched(watch?));
        Ok(format!("node {node}"))
    }

    pub(super) async fn watch(&self, kind: FaultKind, node: usize) -> anyhow::Result<Watch> {
        let (rig, recorder) = (self.rig, &self.load.recorder);
        let began = recorder.now();
        if kind == FullBucket {
            rig.members[node].kill(recorder);
            rig.members[node].revive(recorder)?;
        }
        let (mut unready_after, mut new_leader_after) = (vec![None; NODES], None);
        let readiness = async {
            while recorder.now() < began + SICKNESS_S {
                for node in rig.unready().await {
                    unready_after[node].get_or_insert(recorder.now() - began);
                }
                sleep(0.1).await;
            }
        };
        let lead = async {
            while recorder.now() < began + SICKNESS_S - 2.0 {
                let leader = self
                    .load
                    .status()
                    .await
                    .and_then(|it| rig.index_of(&it.leader?));
                if leader.is_some_and(|leader| leader != self.leader) {
                    new_leader_after.get_or_insert(recorder.now() - began);
                }
                sleep(0.2).await;
            }
        };
        tokio::join!(readiness, lead);
        Ok(Watch {
            kind,
            node,
            during: began..recorder.now(),
            unready_after,
            new_leader_after,
        })
    }
}
