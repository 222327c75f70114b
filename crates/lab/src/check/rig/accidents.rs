//! The mistakes that people make with a bucket or a retention, each undone within the grace.

use std::time::Duration;

use anyhow::Context;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::NODES;
use super::bucket::Contents;
use super::faults::Strike;
use crate::check::history::Event;
use crate::check::load::sleep;
use crate::s3::{Conditions, Faults};

/// Long enough for three of the leader's probes, and for a takeover after them.
const IGNORED_S: f64 = 20.0;
/// For the requests of stopped nodes to be applied.
const IN_FLIGHT_S: f64 = 2.0;

impl Strike<'_> {
    pub async fn shift_bucket_clock(&mut self) -> anyhow::Result<String> {
        let control = self.rig.bucket.control()?;
        let hours = [2, 30, 40 * 24, 40 * 24, 400 * 24]
            .choose(&mut self.rng)
            .expect("not empty")
            * if self.rng.random() { 1 } else { -1 };
        control.shift_clock(hours * 3600).await?;
        self.linger().await;
        let killed = self.perhaps_kill().await?;
        self.linger().await;
        control.shift_clock(0).await?;
        Ok(format!("by {hours} h, killed {killed}"))
    }

    /// It begins well after the last takeover, since two leaders may write at once if the
    /// conditions stop within 2 s of one. A leader that is paused wakes while they are ignored.
    pub async fn ignore_conditions(&mut self) -> anyhow::Result<String> {
        let (control, usual) = (self.rig.bucket.control()?, Conditions::cloud().faults);
        let choices: [&[&str]; 3] = [
            &["if-match", "if-none-match"],
            &["if-match"],
            &["if-none-match"],
        ];
        let ignored = *choices.choose(&mut self.rng).expect("not empty");
        let ignored_headers = ignored.iter().map(|name| name.to_string()).collect();
        sleep(3.0).await;
        control
            .set_faults(&Faults {
                ignored_headers,
                ..usual.clone()
            })
            .await?;
        let end = self.load.recorder.now() + IGNORED_S;
        sleep(self.rng.random_range(0.0..3.0)).await;
        let besides = if self.rng.random() {
            self.rig.members[self.leader].signal(SIGSTOP);
            sleep(self.rng.random_range(5.0..8.0)).await;
            self.rig.members[self.leader].signal(SIGCONT);
            "paused the leader".into()
        } else if self.rng.random() {
            format!("killed {}", self.kill(&[self.leader], 0.0).await?)
        } else {
            "struck no node".into()
        };
        sleep((end - self.load.recorder.now()).max(0.0)).await;
        control.set_faults(&usual).await?;
        Ok(format!("{ignored:?}, and {besides}"))
    }

    pub async fn delete_cluster_folder(&mut self, restarted: usize) -> anyhow::Result<String> {
        self.rig.bucket.replace("cluster", &Contents::new()).await?;
        let killed = self.kill(&[restarted], 0.0).await?;
        self.linger().await;
        Ok(format!("and restarted {killed}"))
    }

    /// The nodes run on the older copy for long enough to collect what it lacks. Then the newest is
    /// put back as the runbook says.
    pub async fn restore_older_catalog(&mut self) -> anyhow::Result<String> {
        let (bucket, members, recorder) =
            (&self.rig.bucket, &self.rig.members, &self.load.recorder);
        members.iter().for_each(|member| member.signal(SIGSTOP));
        let older = bucket.copy("catalog").await?;
        members.iter().for_each(|member| member.signal(SIGCONT));
        sleep(self.rng.random_range(6.0..12.0)).await;

        let leader = self
            .load
            .status()
            .await
            .and_then(|status| self.rig.index_of(&status.leader?));
        let survivors = leader
            .filter(|_| self.rng.random())
            .map(|leader| move |node| node != leader);
        members.iter().for_each(|member| member.signal(SIGSTOP));
        for node in (0..NODES).filter(|node| !survivors.is_some_and(|survives| survives(*node))) {
            members[node].kill(recorder);
        }
        sleep(IN_FLIGHT_S).await;
        let newest = bucket.copy("catalog").await?;
        bucket.replace("catalog", &older).await?;
        let restored = recorder.now();
        members.iter().for_each(|member| member.signal(SIGCONT));
        members
            .iter()
            .try_for_each(|member| member.revive(recorder))?;
        let mut verify = tokio::process::Command::from(members[0].command("verify"));
        let verify =
            tokio::time::timeout(Duration::from_secs(60), verify.kill_on_drop(true).output());
        let (ended, ()) = tokio::join!(verify, self.outlast_everything());
        let ended = ended.context("`stratum verify` did not end")??;
        recorder.record(Event::Diagnosed {
            during: restored..recorder.now(),
            exit_code: ended.status.code(),
            output: String::from_utf8_lossy(&[ended.stdout, ended.stderr].concat()).into_owned(),
        });

        members.iter().for_each(|member| member.kill(recorder));
        sleep(IN_FLIGHT_S).await;
        bucket.replace("catalog", &newest).await?;
        members
            .iter()
            .try_for_each(|member| member.revive(recorder))?;
        Ok(format!(
            "from {restored:.1}, with the followers running: {}",
            survivors.is_some()
        ))
    }

    /// Every node dies in the middle of its work, and `stratum recover` has to do without `catalog/`.
    pub async fn lose_catalog(&mut self) -> anyhow::Result<String> {
        self.linger().await;
        let (members, recorder) = (&self.rig.members, &self.load.recorder);
        members.iter().for_each(|member| member.signal(SIGSTOP));
        members.iter().for_each(|member| member.kill(recorder));
        sleep(IN_FLIGHT_S).await;
        self.rig
            .bucket
            .replace("catalog", &Default::default())
            .await?;
        let mut recover = tokio::process::Command::from(members[0].command("recover"));
        let ended = recover.output().await?;
        let [said, complaint] = [ended.stdout, ended.stderr].map(String::from_utf8);
        // It warns of an upload without an identity that was under way. The judge still counts each record.
        let says = |words| said.as_ref().is_ok_and(|it| it.contains(words));
        let has_warned = ended.status.code() == Some(3)
            && says("nothing shows that they were acknowledged")
            && !says("The store may lack records")
            && !says("These tombstones are gone");
        anyhow::ensure!(
            ended.status.success() || has_warned,
            "`stratum recover` failed: {}{}",
            said?,
            complaint?
        );
        members
            .iter()
            .try_for_each(|member| member.revive(recorder))?;
        Ok(said?)
    }

    pub async fn mistake_retention(&mut self) -> anyhow::Result<String> {
        let (recorder, short) = (&self.load.recorder, Duration::from_secs(3600));
        let start = recorder.now();
        self.set_retention(short).await?;
        self.linger().await;
        let killed = self.perhaps_kill().await?;
        self.linger().await;
        let raised = self.set_retention(self.load.retention()).await;
        recorder.record(Event::MistakenRetention {
            during: start..recorder.now(),
            seconds: short.as_secs_f64(),
        });
        Ok(format!("an hour, killed {killed}, and then {}", raised?))
    }

    /// So that the accident meets a node that remembers nothing from before it.
    async fn perhaps_kill(&mut self) -> anyhow::Result<String> {
        match self.rng.random_range(0..3) {
            0 => self.kill(&[self.leader], 0.0).await,
            1 => self.kill(&Vec::from_iter(0..NODES), 0.0).await,
            _ => Ok("no node".into()),
        }
    }
}
