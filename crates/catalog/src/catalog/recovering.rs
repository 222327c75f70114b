//! Writes a new catalog in place of one that is lost, damaged or out of date. It reads nothing of
//! the old one.
//!
//! 1. Take the lead, as a node would, and hold it to the end.
//! 2. Work out the live files and the stored ids, from the newest checkpoint and the uploads since
//!    (`rebuild`). If that leaves a doubt, stop, unless told to go on. Nothing has changed so far.
//! 3. Files that repeat some rows of another are written again without them.
//! 4. Write a commit's copy, of a version far beyond any in the bucket. From here on nodes refuse
//!    the old catalog as out of date.
//! 5. Gather the ids (`recovered_ids`), and save the outcome as a checkpoint. A second attempt starts
//!    from that. Mark the files that are left out, as a sweep would.
//! 6. Move the old catalog aside, and write the new one under a path of its own, its head last.
//!    Nodes refuse a catalog without a head too.
//! 7. Give each segment of ids its second copy, if that is lost. A leader would, but may not last.
//!
//! So it can be killed at any step and run again. It deletes no data file: those that it leaves out
//! are unknown to the new catalog, and wait out the grace.

use std::{collections::HashSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_dedup::{Ids, Manifest, Pack};
use stratum_model::{DAY, Entry, Kind, Nanos, ObjectName, Version, nanos};
use stratum_net::Peers;
use stratum_store::Store;
use tokio::time::sleep;

use super::{last_commit::LastCommit, recovered_ids::RecoveredIds, stored_before::StoredBefore};
use crate::{
    config::Config,
    election::{self, Claim, Elector, Found},
    error::{CatalogError, Result},
    leader::{self, CommitCopy, CopyName, Leadership, Mark, Surroundings, UNKNOWN_PATH, rows},
    rebuild::{
        Checkpoint, Doubt, Flushed, Lineages, LiveList, Markers, Survey, Upload, files_to_open,
        files_to_search, rebuild,
    },
    settings::Settings,
    state::{Head, Position, Record, State, Timeline},
    system::{ClusterManifest, Process, StoreBucket},
    world::{Batch, Bucket, Condition, Ledger},
};

/// Ten years. It stands in for a retention that is not known, and so must hide nothing, now or later.
const RETENTION_IF_UNKNOWN: Duration = Duration::from_hours(87_660);
/// Where damaged data files are copied, since what the catalog does not list is deleted in the end.
const DAMAGED_FOLDER: &str = "damaged";
const DOUBTS_SHOWN_MAX: usize = 20;
/// A lease that is still held after this long is being renewed.
const LEASE_WAIT: Duration = Duration::from_secs(8);
const LOOK_PERIOD: Duration = Duration::from_millis(200);
const FILES_AT_ONCE_MAX: usize = 16;
const RECORDS_PER_WRITE: usize = 50_000;

/// What a recovery needs done to data files, of whose insides the catalog knows nothing.
#[async_trait]
pub trait DataFiles: Lineages {
    /// Reads all of the file.
    async fn open(&self, file: &ObjectName) -> Result<Opened>;
    /// For each row of `file`, whether an equal row of the `others` is left to cancel it.
    async fn repeats(&self, file: &Entry, others: &[Arc<Entry>]) -> Result<Vec<bool>>;
    /// Uploads as `output` the rows of `input` that are not `repeats`. Its lineage must be that of
    /// a merge.
    async fn cut(&self, input: &Arc<Entry>, repeats: &[bool], output: ObjectName) -> Result<Entry>;
}

/// What reading a data file showed.
pub struct Opened {
    /// `None` if its footer or its lineage is damaged.
    pub upload: Option<Upload>,
    /// Whether any part of it fails its checksum.
    pub is_damaged: bool,
}

/// What a recovery does if it cannot be sure of having every acknowledged record once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InDoubt {
    /// It fails, and has changed nothing.
    Stop,
    /// It keeps every record that any sound file holds, perhaps twice.
    KeepAll,
}

/// How far a recovery has come.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    Listing,
    Reading {
        files: usize,
        of: usize,
    },
    Writing,
    /// The new catalog is complete by now.
    CopyingIds {
        segments: usize,
    },
}

/// What the new catalog holds, and what an operator should know of it.
#[derive(Debug, Default)]
pub struct Recovery {
    pub version: Version,
    /// The version of the checkpoint that it started from.
    pub checkpoint: Option<Version>,
    pub retention: Duration,
    /// Otherwise `retention` is one that hides nothing.
    pub is_retention_known: bool,
    pub live: Vec<Arc<Entry>>,
    /// Rows that were uploaded twice, and are kept once.
    pub repeats: u64,
    /// Rows without an identity that are left out, because their clients were refused.
    pub refused: u64,
    /// If there are none, the store has every acknowledged record once.
    pub doubts: Vec<Doubt>,
    /// Live files that may repeat rows of others.
    pub doubtful: Vec<ObjectName>,
    /// Live data files that are damaged, or not in the bucket.
    pub unreadable: Vec<ObjectName>,
    /// The copies that were made of damaged data files that are left out.
    pub saved: Vec<String>,
    /// The paths of checkpoints and segments of ids that could not be read, and were passed over.
    pub damaged: Vec<String>,
    /// The ids that were stored before this version are in neither of their folders.
    pub ids_lost_before: Option<Version>,
    /// Why some segment of ids may still have only one copy.
    pub copying_error: Option<String>,
    /// The folder to which the old catalog was moved, if there was one.
    pub set_aside: Option<String>,
    /// Whether every copy of the settings was lost too, so that they are the defaults.
    pub has_new_settings: bool,
}

/// Fails if a node leads the store.
pub async fn recover(
    store: Store,
    files: &dyn DataFiles,
    in_doubt: InDoubt,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Recovery> {
    let around = Surroundings {
        host: Arc::new(Process::new(Peers::new(""))),
        bucket: Arc::new(StoreBucket::new(store)),
        replica: Arc::default(),
        config: Arc::new(Config::default()),
        settings: Settings::default(),
        is_new_store: false,
    };
    recover_in(around, files, in_doubt, progress).await
}

pub(crate) async fn recover_in(
    mut around: Surroundings,
    files: &dyn DataFiles,
    in_doubt: InDoubt,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Recovery> {
    let manifest = ClusterManifest::find(&*around.bucket).await?;
    let known_settings = manifest.as_ref().map(|it| it.settings);
    around.settings = known_settings.unwrap_or_default();
    if manifest.is_none() && around.bucket.objects().try_next().await?.is_none() {
        return Err(CatalogError::no_store());
    }
    let mut elector = election::elector(&around);
    let leadership = Arc::new(take_the_lead(&around, &mut *elector).await?);
    let work = async {
        let bucket = &*around.bucket;
        leadership.until_valid().await?;
        progress(Progress::Listing);
        let mut remains = Remains::find(bucket, leadership.version_min).await?;
        remains.open_files(files, in_doubt, progress).await?;
        let mut rebuilt = Rebuilt::from(&remains, &around, files, in_doubt).await?;
        let settings = known_settings.or(remains.settings());
        rebuilt.recovery.has_new_settings = settings.is_none();
        let settings = settings.unwrap_or_default();

        progress(Progress::Writing);
        let now = bucket.now().await?;
        let state = rebuilt.state(&remains, &around, settings, now);
        let (version, epoch) = (state.version(), around.host.random());
        leadership.until_valid().await?;
        // It fails if the two copies are of different stores, so the old catalog must still work.
        let manifest = match manifest {
            Some(manifest) => manifest,
            None => ClusterManifest::replace_lost(bucket, settings).await?,
        };
        manifest.restore(bucket).await?;
        let mut copy = CommitCopy::of(state.head(), settings, now);
        copy.is_of_recovery = true;
        copy.has_doubts = !rebuilt.recovery.doubts.is_empty();
        copy.unreadable.clone_from(&rebuilt.recovery.unreadable);
        remains.last_commit.hand_on(&mut copy);
        if remains.is_checkpoint_overruled {
            // So a second attempt does not trust it either.
            copy.checkpoint = Some(remains.newest);
        }
        CopyName { version, epoch }.write(bucket, &copy).await?;

        let segments = remains.segments.clone();
        let ids = RecoveredIds::new(&around, segments, remains.newest, remains.dropped_before());
        let saved = remains.checkpoint.as_ref().map_or(&[][..], |it| &it.ids);
        let (segments, ids) = ids.add_all(saved, &rebuilt.flushed, files).await?;
        let mut segments = Arc::unwrap_or_clone(segments);
        let folded = segments.fold(bucket.id_segments(), version, around.host.random());
        folded.await.map_err(CatalogError::unavailable)?;
        leadership.until_valid().await?;
        // Retries are acknowledged on the strength of these files from now on.
        let (markers, live) = (&remains.survey.markers, &rebuilt.recovery.live);
        markers.remove_of(bucket, live).await?;
        Checkpoint::save(bucket, &state, ids.clone(), settings).await?;
        let listed: HashSet<_> = live.iter().map(|it| &it.object).collect();
        let left_out = (remains.survey.present.iter()).filter(|it| !listed.contains(it));
        let left_out: Markers = left_out.cloned().collect();
        left_out.write(bucket, markers, &state).await?;
        let mut recovery = rebuilt.recovery;
        recovery.set_aside = bucket.replace_ledger(version, &*leadership).await?;
        // Its times are in the lost catalog's uptime.
        bucket.remove(UNKNOWN_PATH).await?;
        let ledger = bucket.open_ledger(now, leadership.clone()).await?;
        write(&*ledger, &state, &segments, ids).await?;

        let announce = |segments| progress(Progress::CopyingIds { segments });
        let copied = (remains.segments).restore_copies(bucket.id_segments(), announce);
        recovery.copying_error = copied.await.err().map(|it| it.to_string());
        Ok(recovery)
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
            Ok(Found::Won(leadership)) => return Ok(*leadership),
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

/// What the bucket holds outside `catalog/`.
struct Remains {
    checkpoint: Option<Checkpoint>,
    /// Whether it is from before an earlier recovery, whose own is lost. That one may have listed files
    /// below this one's floor, and their retries have been acknowledged since.
    is_checkpoint_overruled: bool,
    survey: Survey,
    segments: Manifest,
    /// See [`Recovery::damaged`].
    damaged: Vec<String>,
    /// The highest version of which there is any trace.
    newest: Version,
    last_commit: LastCommit,
}

impl Remains {
    /// The lease knows of `version_min`.
    async fn find(bucket: &dyn Bucket, version_min: Version) -> Result<Self> {
        let id_segments = bucket.id_segments();
        let ((checkpoint, mut damaged), objects, marks, copies, (segments, damaged_segments)) = futures::try_join!(
            Checkpoint::load(bucket),
            bucket.objects().try_collect::<HashSet<_>>(),
            Mark::list(bucket),
            CopyName::list(bucket),
            async {
                let rebuilt = Manifest::rebuild(&*id_segments, Version(0)).await;
                rebuilt.map_err(CatalogError::unavailable)
            },
        )?;
        damaged.extend(damaged_segments.iter().map(ToString::to_string));
        let versions = objects.iter().map(|object| object.began);
        let versions = versions.chain(marks.iter().map(|mark| mark.version));
        let last_copied = copies.last().map(|it| it.version);
        let newest = versions
            .chain(last_copied)
            .chain(Checkpoint::newest_version(bucket).await?)
            .fold(version_min, Ord::max);
        let last_commit = LastCommit::read(bucket, &copies, newest, checkpoint.as_ref()).await?;
        let mut last_live = LiveList::read(bucket).await?;
        if let Some(list) = &mut last_live {
            last_commit.extend(list, newest, checkpoint.as_ref().map(|it| it.version));
        }
        let is_checkpoint_overruled = checkpoint.as_ref().is_some_and(|it| {
            is_before_a_recovery(it, newest) && !last_commit.may_be_an_attempt_from(it)
        });
        let present = objects.into_iter().filter(|it| it.kind == Kind::Data);
        Ok(Self {
            checkpoint,
            is_checkpoint_overruled,
            survey: Survey {
                present: present.collect(),
                committed: last_commit.committed(),
                knows_all_commits: last_commit.names_all_files(),
                markers: Markers::list(bucket).await?,
                last_live,
                ..Survey::default()
            },
            segments,
            damaged,
            newest,
            last_commit,
        })
    }

    async fn open_files(
        &mut self,
        files: &dyn DataFiles,
        in_doubt: InDoubt,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<()> {
        let mut done = 0;
        loop {
            let checkpoint = self.checkpoint_of_files();
            let mut to_open = files_to_open(checkpoint, &self.survey);
            if to_open.is_empty() && in_doubt == InDoubt::KeepAll {
                to_open = files_to_search(checkpoint, &self.survey, self.dropped_before());
            }
            if to_open.is_empty() {
                return Ok(());
            }
            let of = done + to_open.len();
            let mut opened = stream::iter(to_open)
                .map(async |file| files.open(&file).await.map(|opened| (file, opened)))
                .buffered(FILES_AT_ONCE_MAX);
            while let Some((file, Opened { upload, is_damaged })) = opened.try_next().await? {
                if is_damaged || upload.is_none() {
                    self.survey.damaged.insert(file);
                }
                self.survey
                    .uploads
                    .extend(upload.map(Upload::without_ids).transpose()?);
                done += 1;
                progress(Progress::Reading { files: done, of });
            }
        }
    }

    fn checkpoint_of_files(&self) -> Option<&Checkpoint> {
        (self.checkpoint.as_ref()).filter(|_| !self.is_checkpoint_overruled)
    }

    /// It only grows within one catalog, so an old checkpoint's is safe. But a recovery that did not
    /// know it has set it back, and older rows may have been accepted since.
    fn dropped_before(&self) -> Nanos {
        let copied = self
            .last_commit
            .copies
            .iter()
            .map(|it| it.dropped_before)
            .min();
        let saved = (self.checkpoint.iter()).filter(|it| !is_before_a_recovery(it, self.newest));
        saved
            .map(|it| it.dropped_before)
            .chain(copied.filter(|_| self.last_commit.is_current))
            .fold(Nanos::MIN, Ord::max)
    }

    /// Only the loss of all segments shows, since nothing but the catalog lists them.
    fn ids_lost_before(&self) -> Option<Version> {
        let checkpoint = self.checkpoint.as_ref()?;
        let has_ids = self.segments.names().next().is_some() || !checkpoint.ids.is_empty();
        let is_old = |it: &Arc<Entry>| {
            it.object.kind == Kind::Data
                && (it.merges > 0 || !checkpoint.recent.contains(&it.object))
        };
        (!has_ids && checkpoint.live.iter().any(is_old)).then_some(checkpoint.commit_floor)
    }

    /// They never change.
    fn settings(&self) -> Option<Settings> {
        let copied = self.last_commit.copies.first().map(|it| it.settings);
        copied.or(self.checkpoint.as_ref().and_then(|it| it.settings))
    }
}

/// Whether one led to `version`. It may have skipped ahead from somewhat before the checkpoint's.
fn is_before_a_recovery(checkpoint: &Checkpoint, version: Version) -> bool {
    checkpoint.version.0 < version.0.saturating_sub(Version::RECOVERY_GAP / 2)
}

/// All that goes into the new catalog.
struct Rebuilt<'a> {
    recovery: Recovery,
    flushed: Flushed<'a>,
}

impl<'a> Rebuilt<'a> {
    async fn from(
        remains: &'a Remains,
        around: &Surroundings,
        files: &dyn DataFiles,
        in_doubt: InDoubt,
    ) -> Result<Self> {
        let (checkpoint, survey) = (remains.checkpoint_of_files(), &remains.survey);
        let mut plan = rebuild(checkpoint, survey, files, remains.dropped_before()).await?;
        if !remains.last_commit.is_current {
            plan.doubts.push(Doubt::CommitsLost);
        } else if plan.doubts.is_empty() {
            plan.doubts = (remains.last_commit).losses(checkpoint, survey, plan.rows_found());
        }
        if in_doubt == InDoubt::Stop && !plan.doubts.is_empty() {
            return Err(refusal(&plan.doubts));
        }
        plan.keep_uncommitted_if_in_doubt(survey, files, remains.dropped_before())
            .await?;

        let checkpoint = checkpoint.filter(|_| !plan.ignores_checkpoint);
        let mut recovery = Recovery {
            version: Version(remains.newest.0.saturating_add(Version::RECOVERY_GAP)),
            checkpoint: checkpoint.map(|it| it.version),
            repeats: plan.repeats - plan.refused,
            refused: plan.refused,
            doubts: plan.doubts,
            damaged: remains.damaged.clone(),
            ids_lost_before: remains.ids_lost_before(),
            ..Recovery::default()
        };
        let copies = remains.last_commit.copies.iter();
        let named_before: HashSet<_> = copies.flat_map(|it| &it.unreadable).collect();
        let partial_list = survey.last_live.as_ref().filter(|it| !it.is_current);
        let stored_before = (partial_list.and_then(|it| it.version))
            .map(|version| StoredBefore::new(around, &remains.segments, version));
        for file in plan.files {
            let mut entry = file.entry;
            if entry.object.kind == Kind::Data && !survey.is_sound(&entry.object) {
                recovery.unreadable.push(entry.object.clone());
            } else if named_before.contains(&entry.object) {
                let Opened { upload, is_damaged } = files.open(&entry.object).await?;
                let is_unreadable = is_damaged || upload.is_none();
                (recovery.unreadable).extend(is_unreadable.then(|| entry.object.clone()));
            }
            let mut repeats = file.repeats;
            if !file.overlaps.is_empty() {
                let mut found = files.repeats(&entry, &file.overlaps).await?;
                if let Some(stored) = &stored_before
                    && plan.flushed.set_aside.contains_key(&entry.object)
                {
                    let mut uploads = survey.uploads.iter();
                    let upload = uploads.find(|it| it.entry.object == entry.object);
                    let upload = upload.expect("it was set aside by its lineage");
                    let mut stored = stored.rows_of(upload, files).await?.into_iter();
                    (found.iter_mut()).for_each(|it| *it &= stored.next() == Some(true));
                }
                repeats.resize(found.len(), false);
                for (is_repeat, is_found) in repeats.iter_mut().zip(found) {
                    recovery.repeats += u64::from(is_found && !*is_repeat);
                    *is_repeat |= is_found;
                }
            }
            if let Some(left_out) = plan.flushed.set_aside.get_mut(&entry.object) {
                *left_out = Some(repeats.clone());
            }
            if repeats.contains(&true) {
                if !repeats.contains(&false) {
                    continue;
                }
                // Below the new floor, so that no later recovery opens it.
                let output = ObjectName {
                    began: remains.newest,
                    unique: around.host.random(),
                    ..entry.object.clone()
                };
                entry = Arc::new(files.cut(&entry, &repeats, output).await?);
            }
            recovery
                .doubtful
                .extend(file.is_doubtful.then(|| entry.object.clone()));
            recovery.live.push(entry);
        }
        for doubt in &recovery.doubts {
            if let Doubt::Damaged(file) = doubt
                && !recovery.unreadable.contains(file)
                && let Some((bytes, _)) = around.bucket.read(&file.to_string()).await?
            {
                let copy = format!("{DAMAGED_FOLDER}/{file}");
                around.bucket.write(&copy, bytes, Condition::Always).await?;
                recovery.saved.push(copy);
            }
        }
        Ok(Self {
            recovery,
            flushed: plan.flushed,
        })
    }

    /// `now` is the bucket's time.
    fn state(
        &mut self,
        remains: &Remains,
        around: &Surroundings,
        settings: Settings,
        now: Nanos,
    ) -> State {
        let Recovery {
            version, ref live, ..
        } = self.recovery;
        let copied = remains.last_commit.copies.iter().map(|it| it.retention);
        let mut retention = copied.max().unwrap_or_default();
        if !remains.last_commit.is_current {
            let oldest = live.iter().map(|it| it.times.hull().min);
            let days = now.saturating_sub(oldest.fold(now, Ord::min)) / DAY + 366;
            let saved = remains.checkpoint.iter().map(|it| it.retention);
            let enough = Duration::from_hours(24 * days as u64);
            retention = saved
                .chain([settings.retention, enough, RETENTION_IF_UNKNOWN])
                .fold(retention, Ord::max);
        }
        let mut state = leader::empty_state(around, now);
        for (entry, id) in live.iter().zip(0..) {
            state.apply(Record {
                id,
                added: version,
                removed: None,
                entry: entry.clone(),
            });
        }
        // The version can be read as a snapshot, and must then hide what has expired.
        let mut timeline = Timeline::starting_at(version, remains.dropped_before());
        let time = state.head().clock.time(Duration::ZERO).min(now);
        let expire_before = time.saturating_sub(nanos(retention));
        timeline.tick(
            version,
            Duration::ZERO,
            expire_before,
            Nanos::MIN,
            &settings,
        );
        state.seal(Arc::new(Head {
            version,
            next_entry: live.len() as u64,
            retention,
            timeline,
            totals: state.file_index().totals,
            ..Head::clone(state.head())
        }));
        self.recovery.retention = retention;
        self.recovery.is_retention_known = remains.last_commit.is_current;
        state
    }
}

async fn write(
    ledger: &dyn Ledger,
    state: &State,
    segments: &Manifest,
    ids: Vec<Ids>,
) -> Result<()> {
    let records = state.records_from(Position::FIRST).collect_vec();
    for records in records.chunks(RECORDS_PER_WRITE) {
        let row = |it: &&Record| (rows::record_key(it.position()), Some(rows::encode(*it)));
        ledger.write(records.iter().map(row).collect()).await?;
    }
    // As if the last versions of the gap had added them.
    let first = state.version().0 - ids.len() as u64;
    let packs = ids.into_iter().zip(first..).map(|(ids, version)| {
        let pack = Pack {
            version: Version(version),
            ids,
        };
        (rows::id_pack_key(pack.version), Some(rows::encode(&pack)))
    });
    let mut last = Batch::from_iter(packs);
    last.insert(rows::ID_MANIFEST_KEY, Some(rows::encode(segments)));
    last.insert(rows::HEAD_KEY, Some(rows::encode(&**state.head())));
    ledger.write(last).await?;
    ledger.close().await;
    Ok(())
}

fn refusal(doubts: &[Doubt]) -> CatalogError {
    let mut lines = Vec::from_iter(doubts.iter().take(DOUBTS_SHOWN_MAX).map(Doubt::to_string));
    if doubts.len() > lines.len() {
        lines.push(format!("and {} more", doubts.len() - lines.len()));
    }
    CatalogError::Unusable(format!(
        "more than its catalog is lost, so a recovery could lack records or hold some twice:\n  {}\n\
         Nothing has been changed. If the bucket keeps versions, or there is a backup, put back \
         those files and the newest objects of checkpoints/ and commits/, and run this again. \
         Otherwise run it with --keep-all, which keeps every record that any sound file holds, even if twice",
        lines.join("\n  ")
    ))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use stratum_dedup::IdIndex;

    use super::*;
    use crate::rebuild::{ids_of, tests::flush_with_key};

    /// Flushes that share no row.
    struct Flushes(Vec<Upload>);

    #[async_trait]
    impl Lineages for Flushes {
        async fn ids(&self, file: &Upload) -> Result<Bytes> {
            let opened = self.open(&file.entry.object).await?;
            Ok(opened.upload.unwrap().lineage.ids)
        }
    }

    #[async_trait]
    impl DataFiles for Flushes {
        async fn open(&self, file: &ObjectName) -> Result<Opened> {
            Ok(Opened {
                upload: self.0.iter().find(|it| it.entry.object == *file).cloned(),
                is_damaged: false,
            })
        }

        async fn repeats(&self, _: &Entry, _: &[Arc<Entry>]) -> Result<Vec<bool>> {
            unreachable!()
        }

        async fn cut(&self, _: &Arc<Entry>, _: &[bool], _: ObjectName) -> Result<Entry> {
            unreachable!()
        }
    }

    async fn take(bucket: &dyn Bucket, folders: &[&str]) -> Vec<(String, Bytes)> {
        let mut objects = Vec::new();
        for folder in folders {
            for path in bucket.list(folder).await.unwrap() {
                let (bytes, _) = bucket.read(&path).await.unwrap().unwrap();
                bucket.remove(&path).await.unwrap();
                objects.push((path, bytes));
            }
        }
        objects
    }

    /// The second recovery has no checkpoint, and lists a file that the first one's passes over. A leader
    /// then acknowledges that file's retry, by its ids.
    #[tokio::test]
    async fn a_checkpoint_from_before_a_recovery_hides_no_file_that_it_listed() {
        for lost in [&["commits"][..], &[]] {
            let store = Store::in_memory();
            let bucket = &StoreBucket::new(store.clone());
            let flush = |file: &str| flush_with_key(file, file.as_bytes(), 1);
            let files = Flushes(vec![flush("2:a"), flush("1:b")]);
            let upload = async |at: usize| {
                let file = &files.0[at].entry.object;
                store.put(file, Bytes::from_static(b"rows")).await.unwrap();
            };
            let recover = async || {
                let recovery = recover(store.clone(), &files, InDoubt::KeepAll, &drop).await;
                recovery.unwrap()
            };
            upload(0).await;
            recover().await;
            let backup = take(bucket, &["checkpoints", "spare"]).await;
            upload(1).await;
            let Recovery { version, live, .. } = recover().await;
            assert_eq!(live.len(), 2);

            let (version, epoch) = (Version(version.0 + 1), 1);
            let copy = CommitCopy::of(&Head::default(), Settings::default(), 0);
            (CopyName { version, epoch }.write(bucket, &copy).await).unwrap();
            let write = async |(path, bytes): (String, Bytes)| {
                bucket.write(&path, bytes, Condition::Always).await.unwrap();
            };
            write((Mark { version, epoch }.path(), Bytes::new())).await;
            take(bucket, &["checkpoints", "spare"]).await;
            take(bucket, lost).await;
            stream::iter(backup).for_each(write).await;
            assert_eq!(recover().await.live.len(), 2, "with {lost:?} lost");
        }
    }

    /// Has a file's ids in segments alone, and then recovers after each of the `losses`, with no leader
    /// in between. Returns whether a retry would be known, and the last recovery.
    async fn lose_in_turn(losses: &[&[&str]]) -> (bool, Recovery) {
        let store = Store::in_memory();
        let bucket = Arc::new(StoreBucket::new(store.clone()));
        let files = Flushes(vec![flush_with_key("1:a", b"key", 1)]);
        let file = &files.0[0].entry.object;
        store.put(file, Bytes::from_static(b"rows")).await.unwrap();
        let around = Surroundings {
            host: Arc::new(Process::new(Peers::new(""))),
            bucket: bucket.clone(),
            replica: Arc::default(),
            config: Arc::new(Config {
                id_memory_bytes: 8,
                ..Config::default()
            }),
            settings: Settings::default(),
            is_new_store: false,
        };
        let recover = async || {
            let recovery = recover_in(around.clone(), &files, InDoubt::KeepAll, &drop).await;
            recovery.unwrap()
        };
        let mut recovery = recover().await;
        for folders in losses {
            assert!(!take(&*bucket, folders).await.is_empty());
            recovery = recover().await;
        }

        let remains = Remains::find(&*bucket, Version(0)).await.unwrap();
        let index = IdIndex::new(bucket.id_segments(), 1 << 20);
        index.restore(remains.segments);
        for ids in remains.checkpoint.unwrap().ids {
            let version = recovery.version;
            index.replay(Pack { version, ids });
        }
        let uploads = [&files.0[0]];
        let file = ids_of(&files, &uploads).try_next().await.unwrap();
        let retry = file.unwrap().to_ids();
        let is_known = index.find(&retry, Nanos::MIN).await.unwrap() == retry;
        (is_known, recovery)
    }

    #[tokio::test]
    async fn a_recovery_restores_either_copy_of_the_ids() {
        for [first, second] in [["id-copies", "ids"], ["ids", "id-copies"]] {
            let (is_known, recovery) = lose_in_turn(&[&[first], &[second]]).await;
            assert!(is_known, "a retry would be stored twice");
            assert_eq!(recovery.ids_lost_before, None);
        }
    }

    #[tokio::test]
    #[should_panic(expected = "a retry would be stored twice")]
    async fn known_issue_a_retry_is_doubled_if_both_copies_of_the_ids_are_lost_at_once() {
        let (is_known, recovery) = lose_in_turn(&[&["ids", "id-copies"]]).await;
        assert!(recovery.ids_lost_before.is_some(), "it said nothing");
        assert!(is_known, "a retry would be stored twice");
    }
}
