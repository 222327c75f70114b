//! What may befall a cluster while it is busy, and a record of what the nodes say of themselves meanwhile.

use nix::sys::signal::Signal::SIGSTOP;
use rand::Rng;

use super::faults::Strike;
use super::{COMPACTORS, SERVERS};
use crate::check::history::Event;
use crate::check::load::sleep;
use crate::check::plan::FaultKind::{self, *};
use crate::process::Slowdown;
use crate::s3::Conditions;

const STARVED_SPEED: f64 = 0.25;
/// Of the requests that the bucket got in the seconds before.
const THROTTLED_SHARE: f64 = 0.4;
const BEFORE_S: f64 = 5.0;

impl Strike<'_> {
    pub async fn storm(&mut self, kind: FaultKind) -> anyhow::Result<String> {
        let (rig, recorder) = (self.rig, &self.load.recorder);
        let control = rig.bucket.control()?;
        let (usual, before) = (control.conditions().await?, control.counters().await?);
        sleep(BEFORE_S).await;
        let (watch, detail) = match kind {
            StarvedNode => {
                let node = self.rng.random_range(0..SERVERS);
                let _slow = (rig.members[node].pid()).map(|it| Slowdown::of(it, STARVED_SPEED));
                (self.watch(kind, node).await, format!("node {node}"))
            }
            ThrottledBucket => {
                let requests = control.counters().await?.since(&before).sum(|_, _| true);
                let limit = (requests.requests as f64 / BEFORE_S * THROTTLED_SHARE) as u32;
                let throttled = Conditions {
                    requests_per_second: Some(limit),
                    ..usual.clone()
                };
                control.set_conditions(&throttled).await?;
                let watch = self.watch(kind, self.leader).await;
                control.set_conditions(&usual).await?;
                (watch, format!("{limit} requests a second"))
            }
            // Its machines fall silent, and reset no connection.
            _ => {
                let nodes = [self.leader, COMPACTORS[self.rng.random_range(0..2)]];
                let members = nodes.map(|node| &rig.members[node]);
                members.iter().for_each(|it| it.signal(SIGSTOP));
                let watch = self.watch(kind, self.leader).await;
                members.iter().for_each(|it| it.kill(recorder));
                members.iter().try_for_each(|it| it.revive(recorder))?;
                (watch, format!("nodes {nodes:?}"))
            }
        };
        recorder.record(Event::Watched(watch?));
        Ok(detail)
    }
}
