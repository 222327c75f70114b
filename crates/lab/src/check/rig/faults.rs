//! Each kind of fault: how it is done, how long it lasts, and how it is undone.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::{join_all, try_join_all};
use nix::sched::{CpuSet, sched_getaffinity};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::network::{BUCKET, Effect, Party, Rule};
use super::{COMPACTORS, NODES, Rig, SERVERS, UNCACHED};
use crate::check::history::{Event, Fault};
use crate::check::load::{Load, sleep};
use crate::check::plan::{FaultKind, Scenario};
use crate::s3::{Conditions, Faults, Outage};

/// More than 200, because they are split between two tables and a few pockets of time.
const PILED_FILES: u64 = 330;

impl Rig {
    /// Does a fault and undoes it. One that found nothing to strike is noted, and not counted.
    pub async fn strike(
        &self,
        load: &Arc<Load>,
        kind: FaultKind,
        seed: u64,
        alone: bool,
    ) -> anyhow::Result<()> {
        let mut rng = SmallRng::seed_from_u64(seed);
        if !alone {
            sleep(rng.random_range(0.0..3.0)).await;
        }
        let leader = load
            .status()
            .await
            .and_then(|status| self.index_of(&status.leader?));
        let leader = leader.unwrap_or(rng.random_range(0..SERVERS));
        let start = load.recorder.now();
        let mut strike = Strike {
            rig: self,
            load,
            leader,
            alone,
            rng,
        };
        let detail = strike
            .perform(kind)
            .await
            .with_context(|| format!("injecting {kind:?}"))?;
        load.recorder.record(match detail {
            Some(detail) => {
                let detail = format!("{detail} (node {leader} led)");
                Event::Fault(Fault {
                    kind,
                    alone,
                    during: start..load.recorder.now(),
                    detail,
                })
            }
            None => Event::Note(format!("{kind:?} found nothing to strike at {start:.1}")),
        });
        Ok(())
    }
}

pub(super) struct Strike<'a> {
    pub rig: &'a Rig,
    pub load: &'a Arc<Load>,
    pub leader: usize,
    alone: bool,
    pub rng: SmallRng,
}

impl Strike<'_> {
    async fn perform(&mut self, kind: FaultKind) -> anyhow::Result<Option<String>> {
        use FaultKind::*;
        let any = self.rng.random_range(0..NODES);
        let likely_leader = if self.rng.random_bool(0.4) {
            self.leader
        } else {
            any
        };
        let detail = match kind {
            KillNode => self.kill(&[any], 0.0).await?,
            // Alone, it stays dead for so long that only a takeover can bring the acks back in
            // time.
            KillLeader => {
                self.kill(&[self.leader], if self.alone { 7.0 } else { 0.0 })
                    .await?
            }
            KillAll => self.kill(&Vec::from_iter(0..NODES), 0.0).await?,
            TerminateLeader => self.restart(&[self.leader], 4.0).await?,
            RollingRestart => self.restart(&Vec::from_iter(0..NODES), 0.0).await?,
            PauseNode => self.pause(any).await,
            PauseLeader => self.pause(self.leader).await,
            EmptyCache | OldCache | FullCache => self.spoil_cache(kind).await?,
            Partition | OneWayPartition => {
                let mut others: Vec<_> = (0..NODES).filter(|node| *node != likely_leader).collect();
                if self.rng.random_bool(0.3) {
                    others = others.choose_multiple(&mut self.rng, 2).copied().collect();
                }
                self.partition(likely_leader, &others, kind == OneWayPartition)
                    .await
            }
            BucketPartition => self.partition(likely_leader, &[BUCKET], false).await,
            OneWayBucketPartition => self.partition(likely_leader, &[BUCKET], true).await,
            ClockHours => self.shift_clock(likely_leader, &[2, 7, 30]).await?,
            ClockWeeks => {
                self.shift_clock(likely_leader, &[7 * 24, 21 * 24, 42 * 24])
                    .await?
            }
            StoreErrors | StoreLostReplies | StoreHangs | StoreOutage => {
                self.upset_store(kind).await?
            }
            RivalCompactors => self.rival_compactors().await,
            BigSwap => self.big_swap().await,
            TwinRequests => self.twin_requests().await,
            Expiry => self.expire().await?,
            Overload => self.overload().await?,
            FlippedBytes | LostFile | DamagedIndex => return self.damage(kind).await,
            LostDerived => self.lose_derived().await?,
            BucketClock => self.shift_bucket_clock().await?,
            IgnoredConditions => self.ignore_conditions().await?,
            ClusterFolderDeleted => self.delete_cluster_folder(any).await?,
            OlderCatalog => self.restore_older_catalog().await?,
            LostCatalog => self.lose_catalog().await?,
            MistakenRetention => self.mistake_retention().await?,
            StoreThrottles => self.throttle_store().await?,
            NarrowLink => self.narrow_link(likely_leader).await,
            ForgottenConnections => self.forget_connections(likely_leader).await,
            GatewayNotFound | GatewayPages => self.answer_as_a_gateway(kind).await?,
            HiddenLease => self.hide_lease().await?,
            RespelledRetries => {
                let requests = self.load.respell_retries(&mut self.rng).await;
                format!("{requests} requests")
            }
            StraddlingRetries => self.straddle_retention().await?,
            KillWorkers => self.kill_workers().await,
            PauseWorkers => self.pause_workers().await,
            StarvedNode | ThrottledBucket | LostZone => self.storm(kind).await?,
            FollowerLosesBucket | SlowFollower | IsolatedFollower | SlowLeader
            | LeaderLosesBucket | LeaderLosesPeers | SilentBucket | FullBucket => {
                self.sicken(kind).await?
            }
        };
        Ok(Some(detail))
    }

    /// Some faults end before a lease does, and some after.
    pub async fn linger(&mut self) {
        sleep(self.rng.random_range(2.0..9.0)).await;
    }

    /// Outlasts a lease, a flush and the collection delay.
    pub async fn outlast_everything(&self) {
        sleep(self.rig.args.collection_delay().as_secs_f64() + 3.0).await;
    }

    pub async fn kill(&mut self, nodes: &[usize], down_s: f64) -> anyhow::Result<String> {
        let members = || nodes.iter().map(|node| &self.rig.members[*node]);
        // Stopped first, so that none sees another die.
        members().for_each(|member| member.signal(SIGSTOP));
        members().for_each(|member| member.kill(&self.load.recorder));
        sleep(down_s.max(self.rng.random_range(0.0..3.0))).await;
        members().try_for_each(|member| member.revive(&self.load.recorder))?;
        Ok(format!("nodes {nodes:?}"))
    }

    async fn restart(&self, nodes: &[usize], down_s: f64) -> anyhow::Result<String> {
        let recorder = &self.load.recorder;
        for member in nodes.iter().map(|node| &self.rig.members[*node]) {
            member.terminate(recorder, self.alone).await;
            sleep(down_s).await;
            member.revive(recorder)?;
            let deadline = recorder.now() + 10.0;
            while !member.is_ready().await && recorder.now() < deadline {
                sleep(0.05).await;
            }
        }
        Ok(format!("nodes {nodes:?}"))
    }

    async fn pause(&self, node: usize) -> String {
        self.rig.members[node].signal(SIGSTOP);
        self.outlast_everything().await;
        self.rig.members[node].signal(SIGCONT);
        format!("node {node}")
    }

    async fn spoil_cache(&mut self, kind: FaultKind) -> anyhow::Result<String> {
        let node = self.rng.random_range(0..self.rig.disks.len());
        let (member, disk) = (&self.rig.members[node], &self.rig.disks[node]);
        let restarts = kind != FaultKind::FullCache || self.rng.random();
        if restarts {
            member.kill(&self.load.recorder);
        }
        match kind {
            FaultKind::OldCache => disk.roll_back()?,
            FaultKind::FullCache => disk.fill()?,
            _ => disk.wipe()?,
        }
        if restarts {
            member.revive(&self.load.recorder)?;
        }
        if kind == FaultKind::FullCache {
            self.linger().await;
            disk.make_room()?;
        }
        Ok(format!("node {node}, restarted: {restarts}"))
    }

    async fn partition(&mut self, node: Party, others: &[Party], one_way: bool) -> String {
        let effect = if self.rng.random_bool(0.75) {
            Effect::Hold
        } else {
            Effect::Break(1.0)
        };
        let outward: bool = self.rng.random();
        let (outward, inward) = (outward || !one_way, !outward || !one_way);
        let rules = rules(
            node,
            others,
            outward.then_some(effect),
            inward.then_some(effect),
        );
        self.rig.network.impose(&rules);
        if self.rng.random_bool(0.15) {
            self.outlast_everything().await
        } else {
            self.linger().await
        }
        self.rig.network.lift(&rules);
        format!("{effect:?} between {node} and {others:?}, outward {outward}, inward {inward}")
    }

    async fn shift_clock(&mut self, node: usize, hours: &[i64]) -> anyhow::Result<String> {
        let hours = hours.choose(&mut self.rng).expect("not empty")
            * if self.rng.random() { 1 } else { -1 };
        self.rig.shim.shift_clock(node, hours)?;
        let restarts = self.rng.random_bool(0.3);
        if restarts {
            self.kill(&[node], 0.0).await?;
        }
        self.linger().await;
        self.rig.shim.shift_clock(node, 0)?;
        Ok(format!("node {node} by {hours} h, restarted: {restarts}"))
    }

    /// The stand-in fails whole requests. In front of another store, the proxy does the like to
    /// their bytes.
    async fn upset_store(&mut self, kind: FaultKind) -> anyhow::Result<String> {
        let (share, hang) = (
            self.rng.random_range(0.05..0.5),
            Duration::from_secs(self.rng.random_range(2..25)),
        );
        let outage = *[Outage::Refuse, Outage::Reset, Outage::Silence]
            .choose(&mut self.rng)
            .expect("not empty");
        let cut = if outage == Outage::Silence {
            Effect::Hold
        } else {
            Effect::Break(1.0)
        };
        let (none, hang_ms) = (Faults::default(), hang.as_millis() as u64);
        let (faults, replies, requests) = match kind {
            FaultKind::StoreErrors => (
                Faults {
                    errors: share,
                    resets: share / 2.0,
                    ..none
                },
                None,
                Some(Effect::Break(share)),
            ),
            FaultKind::StoreLostReplies => (
                Faults {
                    lost_replies: share,
                    ..none
                },
                Some(Effect::Break(share)),
                None,
            ),
            FaultKind::StoreHangs => (
                Faults {
                    hangs: share / 2.0,
                    hang_ms,
                    ..none
                },
                None,
                Some(Effect::Stall(share / 2.0, hang)),
            ),
            _ => (
                Faults {
                    outage: Some(outage),
                    ..none
                },
                Some(cut),
                Some(cut),
            ),
        };
        let Some(lab) = &self.rig.bucket.lab else {
            let rules = rules(BUCKET, &Vec::from_iter(0..NODES), replies, requests);
            self.rig.network.impose(&rules);
            self.linger_unless(Scenario::Outage).await;
            self.rig.network.lift(&rules);
            return Ok(format!("requests {requests:?}, replies {replies:?}"));
        };
        lab.control().set_faults(&faults).await?;
        self.linger_unless(Scenario::Outage).await;
        lab.control()
            .set_faults(&Conditions::cloud().faults)
            .await?;
        Ok(format!("{faults:.2?}"))
    }

    async fn throttle_store(&mut self) -> anyhow::Result<String> {
        let control = self.rig.bucket.control()?;
        let (usual, limit) = (control.conditions().await?, self.rng.random_range(30..400));
        control
            .set_conditions(&Conditions {
                requests_per_second: Some(limit),
                ..usual.clone()
            })
            .await?;
        self.outlast_everything().await;
        control.set_conditions(&usual).await?;
        Ok(format!("{limit} requests a second"))
    }

    /// Often enough that many die in the middle of a statement.
    async fn kill_workers(&mut self) -> String {
        let mut killed = 0;
        for _ in 0..60 {
            let member = &self.rig.members[self.rng.random_range(0..SERVERS)];
            for worker in member.workers() {
                killed += usize::from(kill(Pid::from_raw(worker as i32), SIGKILL).is_ok());
            }
            sleep(self.rng.random_range(0.0..0.25)).await;
        }
        format!("{killed} workers")
    }

    /// Some for a moment, and some for longer than their peers wait.
    async fn pause_workers(&mut self) -> String {
        let mut paused = 0;
        for _ in 0..6 {
            sleep(self.rng.random_range(0.0..1.0)).await;
            let workers = self.rig.members[self.rng.random_range(0..SERVERS)].workers();
            let signal_all = |signal| {
                let is_sent = |worker: &&u32| kill(Pid::from_raw(**worker as i32), signal).is_ok();
                workers.iter().filter(is_sent).count()
            };
            paused += signal_all(SIGSTOP);
            sleep(self.rng.random_range(0.1..4.0)).await;
            signal_all(SIGCONT);
        }
        format!("{paused} workers")
    }

    async fn linger_unless(&mut self, scenario: Scenario) {
        let args = &self.rig.args;
        if args.scenario == scenario {
            sleep(args.duration.as_secs_f64()).await
        } else {
            self.linger().await
        }
    }

    /// One compactor takes up work and stalls in it, long enough for the other to do the same work,
    /// and then goes on.
    async fn rival_compactors(&mut self) -> String {
        let first = self.rng.random_range(0..2);
        let (stalled, rival) = (COMPACTORS[first], COMPACTORS[1 - first]);
        self.rig.members[rival].signal(SIGSTOP);
        let rules = rules(
            stalled,
            &[BUCKET],
            None,
            Some(Effect::Stall(1.0, Duration::from_millis(500))),
        );
        self.rig.network.impose(&rules);
        sleep(self.rng.random_range(2.0..4.0)).await;
        self.rig.members[stalled].signal(SIGSTOP);
        self.rig.network.lift(&rules);
        self.rig.members[rival].signal(SIGCONT);
        if self.rng.random() {
            self.outlast_everything().await
        } else {
            self.linger().await
        }
        self.rig.members[stalled].signal(SIGCONT);
        format!("node {stalled} stalled")
    }

    async fn big_swap(&mut self) -> String {
        let signal_all = |signal| {
            COMPACTORS
                .iter()
                .for_each(|node| self.rig.members[*node].signal(signal))
        };
        signal_all(SIGSTOP);
        let (mut fewest, mut piled) = (u64::MAX, 0);
        let deadline = self.load.recorder.now() + 40.0;
        while piled < PILED_FILES && self.load.recorder.now() < deadline {
            for _ in 0..25 {
                self.load.spawn_tiny_write(self.rng.random());
                sleep(0.02).await;
            }
            if let Some(status) = self.load.status().await {
                fewest = fewest.min(status.files);
                piled = status.files - fewest;
            }
        }
        signal_all(SIGCONT);
        // So that the next fault does not always cut the swap short.
        sleep(2.0).await;
        format!("{piled} files piled up")
    }

    async fn twin_requests(&mut self) -> String {
        const TWINS: u32 = 40;
        let load = self.load;
        let twins = (0..TWINS)
            .map(|turn| (turn, SmallRng::from_rng(&mut self.rng)))
            .map(|(turn, mut rng)| async move {
                sleep(f64::from(turn) * 0.05).await;
                load.write_twins(200, &mut rng).await;
            });
        join_all(twins.collect::<Vec<_>>()).await;
        format!("{TWINS} requests to all nodes")
    }

    async fn expire(&mut self) -> anyhow::Result<String> {
        self.set_retention(self.load.shorten_retention()).await
    }

    pub async fn set_retention(&self, retention: Duration) -> anyhow::Result<String> {
        let retention = format!("{}s", retention.as_secs());
        self.insist_on("retention", &retention).await?;
        Ok(format!("retention {retention}"))
    }

    /// Runs a command of `stratum` until it succeeds, since other faults may be in its way.
    async fn insist_on(&self, name: &str, argument: &str) -> anyhow::Result<()> {
        let mut failure = String::new();
        for _ in 0..12 {
            let mut command = tokio::process::Command::from(self.rig.members[0].command(name));
            match tokio::time::timeout(
                Duration::from_secs(15),
                command.arg(argument).kill_on_drop(true).output(),
            )
            .await
            {
                Ok(Ok(output)) if output.status.success() => return Ok(()),
                other => failure = format!("{other:?}"),
            }
            sleep(3.0).await;
        }
        bail!("`stratum {name}` kept failing: {failure}")
    }

    /// The servers are confined to a few cores meanwhile, so that five times their capacity can be
    /// offered at all.
    async fn overload(&mut self) -> anyhow::Result<String> {
        let args = &self.rig.args;
        let (all, mut few) = (sched_getaffinity(Pid::from_raw(0))?, CpuSet::new());
        let usable: Vec<_> = (0..CpuSet::count())
            .filter(|cpu| all.is_set(*cpu) == Ok(true))
            .collect();
        usable
            .choose_multiple(&mut self.rng, args.overload_cores)
            .try_for_each(|cpu| few.set(*cpu))?;
        self.rig.members[..SERVERS]
            .iter()
            .for_each(|member| member.confine(&few));
        let thorough = args.scenario == Scenario::Overload;
        self.load
            .overload(
                if thorough {
                    args.duration.as_secs_f64()
                } else {
                    6.0
                },
                thorough,
            )
            .await;
        self.rig.members[..SERVERS]
            .iter()
            .for_each(|member| member.confine(&all));
        Ok(format!("on {} cores", args.overload_cores))
    }

    async fn damage(&mut self, kind: FaultKind) -> anyhow::Result<Option<String>> {
        let bucket = &self.rig.bucket;
        let is_data = kind != FaultKind::DamagedIndex;
        let mut objects = bucket
            .list(if is_data {
                &["data"]
            } else {
                &["index", "rollup", "summary"]
            })
            .await?;
        // The bucket does not say which are live, but one that has outlasted the collection delay
        // most likely is.
        let settled = chrono::Utc::now() - self.rig.args.collection_delay() * 2;
        if objects.iter().any(|object| object.last_modified < settled) {
            objects.retain(|object| object.last_modified < settled);
        }
        let Ok(victim) =
            objects.choose_weighted(&mut self.rng, |object| (object.size as f64).sqrt())
        else {
            return Ok(None);
        };
        let (path, size) = (&victim.location, victim.size);
        let name = path
            .filename()
            .and_then(|name| name.split('.').next())
            .filter(|_| is_data);
        if kind == FaultKind::LostFile || (!is_data && self.rng.random()) {
            let Some(bytes) = bucket.lose(path).await? else {
                return Ok(None);
            };
            self.probe(name).await;
            bucket.restore(path, bytes).await?;
            return Ok(Some(format!("{path} lost")));
        }
        let starts: Vec<_> = (0..self.rng.random_range(1..8))
            .map(|_| self.rng.random_range(0..size))
            .collect();
        let spots: Vec<_> = starts
            .into_iter()
            .map(|at| at..size.min(at + self.rng.random_range(1..16)))
            .collect();
        if !bucket.flip(path, &spots).await? {
            return Ok(None);
        }
        self.probe(name).await;
        bucket.flip(path, &spots).await?;
        Ok(Some(format!("{path} flipped at {spots:?} of {size}")))
    }

    /// For good: only the store can bring them back. Queries meet some, and `verify` finds the rest.
    async fn lose_derived(&mut self) -> anyhow::Result<String> {
        let (bucket, share) = (&self.rig.bucket, self.rng.random_range(0.1..0.6));
        let mut objects = bucket.list(&["index", "rollup", "summary"]).await?;
        objects.retain(|_| self.rng.random_bool(share));
        try_join_all(objects.iter().map(|it| bucket.lose(&it.location))).await?;
        self.probe(None).await;
        self.insist_on("verify", "--repair").await?;
        Ok(format!("{} objects", objects.len()))
    }

    /// Reads everything, so that the damage is met. With no other fault about, a failure must name
    /// the file.
    async fn probe(&mut self, damaged_data: Option<&str>) {
        if self.alone && damaged_data.is_some() {
            tokio::join!(self.load.audit(UNCACHED, damaged_data), sleep(2.0));
        } else {
            let audit = tokio::time::timeout(
                Duration::from_secs(9),
                self.load.try_audit(UNCACHED, damaged_data),
            );
            drop(tokio::join!(audit, self.linger()));
        }
    }
}

pub(super) fn rules(
    party: Party,
    others: &[Party],
    outward: Option<Effect>,
    inward: Option<Effect>,
) -> Vec<Rule> {
    let both_ways = |&other: &Party| {
        let outward = outward.map(|effect| Rule {
            from: party,
            to: other,
            effect,
        });
        outward.into_iter().chain(inward.map(|effect| Rule {
            from: other,
            to: party,
            effect,
        }))
    };
    others.iter().flat_map(both_ways).collect()
}
