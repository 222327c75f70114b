//! A bucket, or the way to it, that loses nothing but behaves oddly for a while.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use super::NODES;
use super::faults::{Strike, rules};
use super::network::{BUCKET, Effect};
use crate::check::history::Event;
use crate::check::load::sleep;
use crate::check::plan::FaultKind;
use crate::s3::{Conditions, Faults};

impl Strike<'_> {
    pub async fn narrow_link(&mut self, node: usize) -> String {
        let rates = [100_000, 400_000, 2_000_000];
        let rate = *rates.choose(&mut self.rng).expect("not empty");
        let effect = Some(Effect::Narrow(rate));
        let rules = rules(node, &[BUCKET], effect, effect);
        self.rig.network.impose(&rules);
        self.outlast_everything().await;
        self.rig.network.lift(&rules);
        format!("node {node} at {rate} bytes a second")
    }

    /// As a firewall does that has been restarted. New connections work.
    pub async fn forget_connections(&mut self, node: usize) -> String {
        let mut others = vec![BUCKET];
        if self.rng.random() {
            others.extend((0..NODES).filter(|it| *it != node));
        }
        let effect = Some(Effect::Forget(Instant::now()));
        let rules = rules(node, &others, effect, effect);
        self.rig.network.impose(&rules);
        self.linger().await;
        self.rig.network.lift(&rules);
        format!("between {node} and {others:?}")
    }

    /// In a few spells, of a moment or of seconds, for some requests or for all.
    pub async fn answer_as_a_gateway(&mut self, kind: FaultKind) -> anyhow::Result<String> {
        let (control, mut spells) = (self.rig.bucket.control()?, Vec::new());
        for _ in 0..4 {
            let share = *[0.05, 0.3, 1.0].choose(&mut self.rng).expect("not empty");
            let seconds = *[0.05, 0.5, 3.0].choose(&mut self.rng).expect("not empty");
            let mut faults = Faults::default();
            match kind {
                FaultKind::GatewayPages => faults.pages = share,
                _ => faults.no_routes = share,
            }
            control.set_faults(&faults).await?;
            sleep(seconds).await;
            control.set_faults(&Conditions::cloud().faults).await?;
            sleep(self.rng.random_range(0.0..1.5)).await;
            spells.push((share, seconds));
        }
        Ok(format!("shares and seconds {spells:?}"))
    }

    pub async fn hide_lease(&mut self) -> anyhow::Result<String> {
        let mut seconds = Vec::new();
        for _ in 0..5 {
            let absence = *[0.01, 0.1, 0.4, 2.0]
                .choose(&mut self.rng)
                .expect("not empty");
            (self.rig.bucket.hide("cluster/lease.json", absence)).await?;
            sleep(self.rng.random_range(0.1..2.0)).await;
            seconds.push(absence);
        }
        Ok(format!("for {seconds:?} s"))
    }

    /// Requests whose records lie on both sides of a short retention are first sent before it or
    /// under it, and are retried under it and after it.
    pub async fn straddle_retention(&mut self) -> anyhow::Result<String> {
        let (load, short) = (self.load, Duration::from_secs(3600));
        let mut batches = load.straddling(short, &mut self.rng);
        load.deliver_all(&batches, &mut self.rng).await;
        let start = load.recorder.now();
        self.set_retention(short).await?;
        sleep(1.0).await;
        batches.extend(load.straddling(short, &mut self.rng));
        load.deliver_all(&batches, &mut self.rng).await;
        let raised = self.set_retention(load.retention()).await;
        load.recorder.record(Event::MistakenRetention {
            during: start..load.recorder.now(),
            seconds: short.as_secs_f64(),
        });
        for _ in 0..2 {
            load.deliver_all(&batches, &mut self.rng).await;
            sleep(load.settings.stale_limit_s).await;
        }
        Ok(format!("{} requests, and then {}", batches.len(), raised?))
    }
}
