//! Backs the store up again and again while the faults strike, and restores each finished backup.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Rig, VERIFY_TIMEOUT};
use crate::check::caller::Caller;
use crate::check::history::Moment;
use crate::check::load::{Load, sleep};
use crate::check::shipment::Shipping;
use crate::cluster::{Cluster, NodeSpec, Store};

impl Rig {
    /// Until dropped. Every other run is killed early, and any may fail for a fault.
    pub async fn keep_backing_up(&self, load: &Load) -> ! {
        let mut rng = SmallRng::seed_from_u64(load.settings.seed);
        loop {
            sleep(rng.random_range(5.0..40.0)).await;
            let killed_after = Duration::from_secs_f64(rng.random_range(0.1..3.0));
            self.back_up(load, killed_after).await.ok();
            if let Ok(during) = self.back_up(load, VERIFY_TIMEOUT).await {
                note_failure(load, self.restore(load, during).await);
            }
        }
    }

    /// Once the faults are over, nothing excuses a failure.
    pub async fn back_up_at_last(&self, load: &Load) {
        let both = async {
            self.restore(load, self.back_up(load, VERIFY_TIMEOUT).await?)
                .await
        };
        note_failure(load, both.await);
    }

    fn backup_folder(&self) -> PathBuf {
        self.cluster.scratch().join("backup")
    }

    async fn back_up(&self, load: &Load, timeout: Duration) -> anyhow::Result<Range<Moment>> {
        let start = load.recorder.now();
        copy(
            self.members[0].command("backup"),
            &self.backup_folder(),
            timeout,
        )
        .await?;
        Ok(start..load.recorder.now())
    }

    /// Serves a copy, so that the next backup can build on this one.
    async fn restore(&self, load: &Load, backup: Range<Moment>) -> anyhow::Result<()> {
        let (scratch, server) = (self.cluster.scratch(), self.args.server()?);
        let folder = tempfile::tempdir_in(scratch)?;
        let mut command = Command::new(&server);
        command
            .env_clear()
            .args(["backup", "--store"])
            .arg(self.backup_folder());
        copy(command, folder.path(), VERIFY_TIMEOUT).await?;
        let spec = NodeSpec::new("ingest,query,catalog")
            .flag("memory", "1GiB")
            .flag("keys", scratch.join("keys.toml").display());
        let restored = Cluster::start(server, Store::folder(folder.path()), [spec]).await?;
        let client = restored.nodes[0].client().clone();
        let client = client.with_key(Caller::Shipper.key().expect("a tenant has a key"));
        load.audit_restored(&client, backup).await
    }
}

/// Runs a `stratum backup`, and kills it at the `timeout`.
async fn copy(command: Command, to: &Path, timeout: Duration) -> anyhow::Result<()> {
    let mut command = tokio::process::Command::from(command);
    let ended = command.arg("--to").arg(to).kill_on_drop(true).output();
    let ended =
        (tokio::time::timeout(timeout, ended).await).context("`stratum backup` did not end")??;
    let complaint = String::from_utf8_lossy(&ended.stderr);
    ensure!(
        ended.status.success(),
        "`stratum backup` failed: {complaint}"
    );
    Ok(())
}

fn note_failure(load: &Load, outcome: anyhow::Result<()>) {
    if let Err(error) = outcome {
        let at = load.recorder.now();
        load.note_shipping(Shipping::Unrestorable(format!("at {at:.1}: {error:#}")));
    }
}
