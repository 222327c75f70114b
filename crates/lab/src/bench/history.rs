//! Gets a store with history in it: loaded now, or copied from an earlier load and brought up to
//! the present.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::args::{DataArgs, RigArgs};
use super::report::bytes_written;
use super::rig::{BUCKET, LOCAL_STATE, Rig};
use super::system::System;
use crate::kestrel::{self, Stream};
use crate::load::load;

/// A store kept for days, or a dense one, would otherwise take as long to bring up to date as it
/// took to load.
const TOP_UP_SHARE_MAX: f64 = 0.1;
/// A lifelike store must keep its density, so only the end of a longer gap is filled.
const LIFELIKE_TOP_UP_SHARE_MAX: f64 = 0.25;

/// Everything that a store has acked.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    #[serde(default)]
    pub system: System,
    /// The history first.
    pub streams: Vec<Stream>,
    pub raw_bytes_per_record: f64,
    /// Bytes uploaded while the history was loaded and compacted, over the bytes that remained.
    pub write_amplification: f64,
    /// What the nodes took for that, or 0 if it could not be seen.
    #[serde(default)]
    pub cpu_micros_per_record: f64,
}

impl Manifest {
    fn path(folder: &Path) -> PathBuf {
        folder.join("manifest.json")
    }

    fn read(folder: Option<&Path>) -> Result<Option<Self>> {
        let Some(path) = folder.map(Self::path).filter(|path| path.exists()) else {
            return Ok(None);
        };
        serde_json::from_slice(&fs::read(&path)?)
            .with_context(|| format!("reading {}", path.display()))
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        Ok(fs::write(
            Self::path(folder),
            serde_json::to_vec_pretty(self)?,
        )?)
    }
}

pub struct Loaded {
    pub rig: Rig,
    pub manifest: Manifest,
    /// The copy of a kept bucket that this run may change.
    _copy: Option<TempDir>,
}

impl Loaded {
    /// Notes streams that have been sent. Nodes that were not started here keep them for the next run.
    pub fn add(&mut self, streams: &[Stream], data: &DataArgs, args: &RigArgs) -> Result<()> {
        self.manifest.streams.extend_from_slice(streams);
        let folder = data.keep.as_ref().filter(|_| !args.urls.is_empty());
        folder.map_or(Ok(()), |folder| self.manifest.write(folder))
    }
}

pub async fn prepare(data: &DataArgs, args: &RigArgs) -> Result<Loaded> {
    let manifest = Manifest::read(data.keep.as_deref())?;
    ensure!(
        manifest
            .as_ref()
            .is_none_or(|kept| kept.system == args.system),
        "--keep holds another --system's store"
    );
    let profile = manifest
        .as_ref()
        .map_or(data.benchmark.profile(), |kept| kept.streams[0].profile);
    ensure!(
        profile == data.benchmark.profile(),
        "--keep holds another --benchmark's store"
    );
    let mut loaded = match (data.keep.as_deref(), manifest) {
        (Some(folder), manifest) if args.urls.is_empty() => {
            let manifest = match manifest {
                Some(manifest) => manifest,
                None => load_to_keep(data, args, folder).await?,
            };
            let copy = TempDir::with_prefix_in("run-", folder)?;
            copy_store(folder, copy.path())?;
            Loaded {
                rig: Rig::start(args, Some(copy.path())).await?,
                manifest,
                _copy: Some(copy),
            }
        }
        (_, Some(manifest)) => Loaded {
            rig: Rig::start(args, None).await?,
            manifest,
            _copy: None,
        },
        (_, None) => {
            let rig = Rig::start(args, None).await?;
            Loaded {
                manifest: load_history(data, &rig).await?,
                rig,
                _copy: None,
            }
        }
    };
    let top_up = top_up(&loaded.manifest.streams, kestrel::now());
    load(&loaded.rig.exporter(data.gzip), &top_up).await?;
    loaded.add(&[top_up], data, args)?;
    Ok(loaded)
}

fn copy_store(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to.join(BUCKET))?;
    // The stand-in never changes a file, so a link is as good as a copy.
    for object in fs::read_dir(from.join(BUCKET))? {
        let object = object?;
        fs::hard_link(object.path(), to.join(BUCKET).join(object.file_name()))?;
    }
    let local = from.join(LOCAL_STATE);
    ensure!(
        !local.exists()
            || Command::new("cp")
                .arg("-a")
                .args([&local, to])
                .status()?
                .success(),
        "copying failed"
    );
    Ok(())
}

async fn load_to_keep(data: &DataArgs, args: &RigArgs, folder: &Path) -> Result<Manifest> {
    ensure!(
        !folder.join(BUCKET).exists(),
        "{} holds a load that did not finish: delete it",
        folder.display()
    );
    let rig = Rig::start(args, Some(folder)).await?;
    let manifest = load_history(data, &rig).await?;
    if args.short_lifetimes {
        rig.wait_for_deletions().await?;
    }
    rig.stop().await?;
    manifest.write(folder)?;
    Ok(manifest)
}

async fn load_history(data: &DataArgs, rig: &Rig) -> Result<Manifest> {
    let records = (data.records as f64 * data.scale) as u64;
    ensure!(records > 0, "--records times --scale must be at least 1");
    ensure!(
        rig.status().await?.rows == 0,
        "the store holds records that the benchmark did not send"
    );
    let history =
        Stream::history(data.seed, records, data.span, kestrel::now()).of(data.benchmark.profile());
    let (exporter, before) = (rig.exporter(data.gzip), rig.meters().await?);
    load(&exporter, &history).await?;
    let stored_bytes = rig.settle(data.settle_max).await?.bytes;
    let after = rig.meters().await?;
    let cpu_seconds = after.node_cpu_seconds - before.node_cpu_seconds;
    Ok(Manifest {
        cpu_micros_per_record: cpu_seconds * 1e6 / records as f64,
        system: rig.system,
        streams: vec![history],
        raw_bytes_per_record: exporter.raw_bytes() as f64 / records as f64,
        write_amplification: bytes_written(&after.s3().since(&before.s3())) as f64
            / stored_bytes as f64,
    })
}

/// Traffic as dense as the history's, from where `streams` end until `now`, so that no window that
/// ends now is empty.
fn top_up(streams: &[Stream], now: i64) -> Stream {
    let history = &streams[0];
    let gap_ns = (now - streams.iter().map(Stream::end).max().unwrap_or(now)).max(0);
    let share = gap_ns as f64 / (history.end() - history.start) as f64;
    if history.profile.is_lifelike() {
        let share = share.min(LIFELIKE_TOP_UP_SHARE_MAX);
        let span = Duration::from_nanos(((history.end() - history.start) as f64 * share) as u64);
        return Stream::history(
            history.seed,
            (history.records as f64 * share) as u64,
            span,
            now,
        )
        .of(history.profile);
    }
    if share > TOP_UP_SHARE_MAX {
        eprintln!(
            "the store is old for its span, so its newest hours will be thinner than the rest"
        );
    }
    let records = history.records as f64 * share.min(TOP_UP_SHARE_MAX);
    Stream::history(
        history.seed,
        records as u64,
        Duration::from_nanos(gap_ns as u64),
        now,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_top_up_keeps_the_density_up_to_a_tenth_of_the_history() {
        let (hour, end) = (3_600_000_000_000, 1_800_000_000_000_000_000);
        let history = [Stream::history(
            1,
            32_000,
            Duration::from_secs(32 * 3_600),
            end,
        )];
        for (hours_later, records) in [(0, 0), (2, 2_000), (20, 3_200)] {
            let stream = top_up(&history, end + hours_later * hour);
            assert_eq!(stream.records, records);
            assert!((stream.start - end).abs() < 1_000);
        }
    }
}
