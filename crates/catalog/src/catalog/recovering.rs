//! Writes a new catalog in place of one that is lost, damaged or out of date. It reads nothing of
//! the old one.
//!
//! 1. Take the lead, as a node would, and hold it to the end.
//! 2. Work out the live files and the stored ids, from the newest checkpoint and the uploads since
//!    (`rebuild`). Files that repeat some rows of another are written again without them.
//! 3. Save the outcome as a checkpoint, of a version far beyond any in the bucket. From here on
//!    nodes refuse the old catalog as out of date, and a second attempt starts from this outcome.
//! 4. Move the old catalog aside, and write the new one, its head last. Nodes refuse a catalog
//!    without a head too.
//!
//! So it can be killed at any step and run again. It deletes no data file: those that it leaves out
//! are unknown to the new catalog, and wait out the grace.

use std::{collections::HashSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_dedup::{Ids, Manifest, Pack};
use stratum_model::{DAY, Entry, Kind, Nanos, ObjectName, Version};
use stratum_net::Peers;
use stratum_store::Store;
use tokio::time::sleep;

use crate::{
    config::Config,
    election::{self, Claim, Elector, Found},
    error::{CatalogError, Result},
    leader::{self, Leadership, Mark, Surroundings, UNKNOWN_PATH, rows},
    rebuild::{Checkpoint, Upload, rebuild, rebuild_ids, uploads_to_open},
    settings::Settings,
    state::{Head, Position, Record, State, Timeline},
    system::{ClusterManifest, Process, StoreBucket, set_ledger_aside},
    world::Batch,
};

/// The lost catalog's last versions may have left no trace in the bucket, though clients have seen
/// them. This is years of versions.
const VERSION_GAP: u64 = 1 << 30;
/// A lease that is still held after this long is being renewed.
const LEASE_WAIT: Duration = Duration::from_secs(8);
const LOOK_PERIOD: Duration = Duration::from_millis(200);
const FILES_AT_ONCE_MAX: usize = 16;
const RECORDS_PER_WRITE: usize = 50_000;

/// What a recovery needs done to data files, of whose insides the catalog knows nothing.
#[async_trait]
pub trait DataFiles: Send + Sync {
    /// `None` if the file is damaged.
    async fn describe(&self, file: &ObjectName) -> Result<Option<Upload>>;
    /// Uploads as `output` the rows of `input` that are not `repeats`. Its lineage must be that of
    /// a merge.
    async fn cut(&self, input: &Arc<Entry>, repeats: &[bool], output: ObjectName) -> Result<Entry>;
}

/// How far a recovery has come.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    Listing,
    Reading { files: usize, of: usize },
    Writing,
}

/// What the new catalog holds, and what an operator should know of it.
#[derive(Debug, Default)]
pub struct Recovery {
    pub version: Version,
    /// The version of the checkpoint that it started from.
    pub checkpoint: Option<Version>,
    pub retention: Duration,
    pub live: Vec<Arc<Entry>>,
    /// Rows that were uploaded twice, and cut out of one file.
    pub repeats: usize,
    /// Live files that may repeat rows of others.
    pub doubtful: Vec<ObjectName>,
    /// Live data files that are not in the bucket.
    pub missing: Vec<ObjectName>,
    /// The paths of uploads and segments of ids that could not be read, and were left out.
    pub damaged: Vec<String>,
    /// The folder to which the old catalog was moved, if there was one.
    pub set_aside: Option<String>,
    /// Whether the cluster manifest was lost too, so that the settings are the defaults.
    pub has_new_settings: bool,
}

/// Fails if a node leads the store.
pub async fn recover(
    store: Store,
    files: &dyn DataFiles,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Recovery> {
    let bucket = Arc::new(StoreBucket {
        store: store.clone(),
    });
    let manifest = ClusterManifest::find(&*bucket).await?;
    let around = Surroundings {
        host: Arc::new(Process::new(Peers::new(""))),
        bucket,
        replica: Arc::default(),
        config: Arc::new(Config::default()),
        settings: manifest.as_ref().map(|it| it.settings).unwrap_or_default(),
        is_new_store: false,
    };
    if manifest.is_none() && around.bucket.objects().try_next().await?.is_none() {
        return Err(CatalogError::no_store());
    }
    let mut elector = election::elector(&around);
    let leadership = Arc::new(take_the_lead(&around, &mut *elector).await?);
    let work = async {
        leadership.until_valid().await?;
        let mut rebuilt = Rebuilt::from_bucket(&around, &leadership, files, progress).await?;
        rebuilt.recovery.has_new_settings = manifest.is_none();
        progress(Progress::Writing);
        let now = around.bucket.now().await?;
        let state = rebuilt.state(&around, now);
        Checkpoint::save(&*around.bucket, &state, rebuilt.ids.clone()).await?;
        rebuilt.recovery.set_aside =
            set_ledger_aside(&store, state.version(), &*leadership).await?;
        let manifest = manifest.unwrap_or_else(|| ClusterManifest::new(Settings::default()));
        manifest.restore(&*around.bucket).await?;
        // Its times are in the lost catalog's uptime.
        around.bucket.remove(UNKNOWN_PATH).await?;
        rebuilt.write(&around, &leadership, &state, now).await
    };
    let outcome = tokio::select! {
        biased;
        kept = elector.keep(&leadership) => kept.and(Err(CatalogError::unavailable(
            "a node has taken the lead: stop every node, and run this again"
        ))),
        outcome = work => outcome,
    };
    leadership.ended.cancel();
    elector.leave().await.ok();
    outcome
}

async fn take_the_lead(around: &Surroundings, elector: &mut dyn Elector) -> Result<Leadership> {
    let began = around.host.now();
    loop {
        let is_last = around.host.since(began) > LEASE_WAIT;
        match elector.look(Claim::Free).await {
            Ok(Found::Won(leadership)) => return Ok(leadership),
            Ok(Found::Holder { address, .. }) if is_last || around.bucket.folder().is_some() => {
                return Err(CatalogError::Unusable(format!(
                    "the node at {address} is running on it: stop every node first"
                )));
            }
            Err(error) if is_last || !error.is_retryable() => return Err(error),
            _ => sleep(LOOK_PERIOD).await,
        }
    }
}

/// All that goes into the new catalog.
struct Rebuilt {
    recovery: Recovery,
    checkpoint: Option<Checkpoint>,
    segments: Manifest,
    /// Those that may not be in the segments.
    ids: Vec<Ids>,
}

impl Rebuilt {
    async fn from_bucket(
        around: &Surroundings,
        leadership: &Leadership,
        files: &dyn DataFiles,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<Self> {
        progress(Progress::Listing);
        let (bucket, id_segments) = (&*around.bucket, around.bucket.id_segments());
        let (checkpoint, objects, marks, (segments, damaged)) = futures::try_join!(
            Checkpoint::load(bucket),
            bucket.objects().try_collect::<HashSet<_>>(),
            Mark::list(bucket),
            async {
                let rebuilt = Manifest::rebuild(&*id_segments, Version(0)).await;
                rebuilt.map_err(CatalogError::unavailable)
            },
        )?;
        let mut recovery = Recovery {
            checkpoint: checkpoint.as_ref().map(|it| it.version),
            damaged: damaged.iter().map(ToString::to_string).collect(),
            ..Recovery::default()
        };
        let versions = objects.iter().map(|object| object.began);
        let versions = versions.chain(marks.iter().map(|mark| mark.version));
        let newest = versions
            .chain(recovery.checkpoint)
            .fold(leadership.version_min, Ord::max);
        recovery.version = Version(newest.0.saturating_add(VERSION_GAP));

        let data_files = objects.iter().filter(|it| it.kind == Kind::Data).cloned();
        let to_open = uploads_to_open(checkpoint.as_ref(), data_files).collect_vec();
        let mut described = stream::iter(&to_open)
            .map(async |file| (file, files.describe(file).await))
            .buffer_unordered(FILES_AT_ONCE_MAX)
            .enumerate();
        let mut uploads = Vec::new();
        while let Some((before, (file, upload))) = described.next().await {
            match upload? {
                Some(upload) => uploads.push(upload),
                None => recovery.damaged.push(file.to_string()),
            }
            progress(Progress::Reading {
                files: before + 1,
                of: to_open.len(),
            });
        }

        let dropped_before = checkpoint
            .as_ref()
            .map_or(Nanos::MIN, |it| it.dropped_before);
        for file in rebuild(checkpoint.as_ref(), &uploads, dropped_before)? {
            let mut entry = file.entry;
            if entry.object.kind == Kind::Data && !objects.contains(&entry.object) {
                recovery.missing.push(entry.object.clone());
            }
            if !file.repeats.is_empty() {
                // Below the new floor, so that no later recovery opens it.
                let output = ObjectName {
                    began: newest,
                    unique: around.host.random(),
                    ..entry.object.clone()
                };
                entry = Arc::new(files.cut(&entry, &file.repeats, output).await?);
                recovery.repeats += file.repeats.iter().filter(|it| **it).count();
            }
            recovery
                .doubtful
                .extend(file.is_doubtful.then(|| entry.object.clone()));
            recovery.live.push(entry);
        }
        Ok(Self {
            ids: rebuild_ids(checkpoint.as_ref(), &uploads)?,
            recovery,
            checkpoint,
            segments,
        })
    }

    /// `now` is the bucket's time.
    fn state(&mut self, around: &Surroundings, now: Nanos) -> State {
        let Recovery {
            version, ref live, ..
        } = self.recovery;
        let (retention, dropped_before) = match &self.checkpoint {
            Some(checkpoint) => (checkpoint.retention, checkpoint.dropped_before),
            // The retention is unknown, so it must hide nothing.
            None if self.recovery.has_new_settings => {
                let oldest = live
                    .iter()
                    .map(|it| it.times.hull().min)
                    .fold(now, Ord::min);
                let days = now.saturating_sub(oldest) / DAY + 2;
                let enough = Duration::from_hours(24 * days as u64);
                (around.settings.retention.max(enough), Nanos::MIN)
            }
            None => (around.settings.retention, Nanos::MIN),
        };
        let mut state = leader::empty_state(around, now);
        for (entry, id) in live.iter().zip(0..) {
            state.apply(Record {
                id,
                added: version,
                removed: None,
                entry: entry.clone(),
            });
        }
        state.seal(Arc::new(Head {
            version,
            next_entry: live.len() as u64,
            retention,
            timeline: Timeline::starting_at(version, dropped_before),
            totals: state.file_index().totals,
            ..Head::clone(state.head())
        }));
        self.recovery.retention = retention;
        state
    }

    async fn write(
        self,
        around: &Surroundings,
        leadership: &Arc<Leadership>,
        state: &State,
        now: Nanos,
    ) -> Result<Recovery> {
        let ledger = around.bucket.open_ledger(now, leadership.clone()).await?;
        let records = state.records_from(Position::FIRST).collect_vec();
        let records = records.chunks(RECORDS_PER_WRITE).map(|records| {
            let row = |it: &&Record| (rows::record_key(it.position()), Some(rows::encode(*it)));
            records.iter().map(row).collect()
        });
        // As if versions of the gap had added them.
        let first = state.version().0 - self.ids.len() as u64;
        let packs = self.ids.into_iter().zip(first..).map(|(ids, version)| {
            let pack = Pack {
                version: Version(version),
                ids,
            };
            (rows::id_pack_key(pack.version), Some(rows::encode(&pack)))
        });
        let last = Batch::from([
            (rows::ID_MANIFEST_KEY, Some(rows::encode(&self.segments))),
            (rows::HEAD_KEY, Some(rows::encode(&**state.head()))),
        ]);
        let batches = records.chain([packs.collect(), last]);
        for batch in batches.filter(|batch: &Batch| !batch.is_empty()) {
            ledger.write(batch).await?;
        }
        ledger.close().await;
        Ok(self.recovery)
    }
}
