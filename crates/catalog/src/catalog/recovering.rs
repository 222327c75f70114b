//! Writes a new catalog in place of one that is lost, damaged or out of date. It reads nothing of
//! the old one.
//!
//! 1. Take the lead, as a node would, and hold it to the end.
//! 2. Work out the live files and the stored ids, from the newest checkpoint and the uploads since
//!    (`rebuild`). If that leaves a doubt, stop, unless told to go on. Nothing has changed so far.
//! 3. Files that repeat some rows of another are written again without them.
//! 4. Write a commit's copy. Its version is the bucket's time in microseconds, so that no other
//!    recovery, of any copy, has used it. From here on nodes refuse the old catalog as out of date.
//! 5. Gather the ids (`vouching`, `recovered_ids`), and save the outcome as a checkpoint. A second attempt starts
//!    from that. Mark the files that are left out, as a sweep would.
//! 6. Move the old catalog aside, and write the new one under a path of its own, its head last.
//!    Nodes refuse a catalog without a head too.
//! 7. Give each segment of ids its second copy, if that is lost. A leader would, but may not last.
//!
//! So it can be killed at any step and run again. It deletes no data file: those that it leaves out
//! are unknown to the new catalog, and wait out the grace, or if they are strangers the retention.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use futures::TryStreamExt;
use itertools::Itertools;
use stratum_dedup::{Ids, Manifest, Pack};
use stratum_model::{DAY, Entry, Kind, Nanos, ObjectName, TimeRange, Version, nanos};
use stratum_net::Peers;
use stratum_store::Store;
use tokio::time::sleep;

use super::{
    keeping::cut,
    recovered_ids::{RecoveredIds, Sources},
    remains::Remains,
    stored_before::StoredBefore,
    vouching::vouch,
};
use crate::{
    config::Config,
    election::{self, Claim, Elector, Found},
    error::{CatalogError, Result},
    leader::{self, CommitCopy, CopyName, Leadership, Surroundings, UNKNOWN_PATH, rows},
    provenance::{self, Baseline, Epoch, Provenance, Vouched},
    rebuild::{Checkpoint, Doubt, Flushed, Lineages, Markers, Upload, rebuild, rebuild_strangers},
    settings::Settings,
    state::{
        ClusterClock, DISAGREEMENT_MIN, Head, Position, READING_LAG_MAX, Record, State, Timeline,
        microseconds,
    },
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
/// How long it waits for the bucket's clock to pass the versions of an earlier recovery.
const CLOCK_WAIT_MAX: Duration = Duration::from_secs(3);
/// How far versions must be ahead of the time to skip by chance, and how far they then skip at most.
const SKIPS: Range<u64> = 60_000_000..1 << 40;
const RECORDS_PER_WRITE: usize = 50_000;

/// What a recovery needs done to data files, of whose insides the catalog knows nothing.
#[async_trait]
pub trait DataFiles: Lineages {
    /// Reads all of the file.
    async fn open(&self, file: &ObjectName) -> Result<Opened>;
    /// For each row of `file`, whether an equal row of the `others` is left to cancel it.
    async fn repeats(&self, file: &Entry, others: &[Arc<Entry>], by: Equality)
    -> Result<Vec<bool>>;
    /// The ids that follow from its rows. See [`stratum_dedup::StoredRowIds`].
    async fn row_ids(&self, file: &Entry) -> Result<Vec<Ids>>;
    /// Uploads as `output` the rows of `input` that are not `repeats`. Its lineage must be that of
    /// a merge.
    async fn cut(&self, input: &Arc<Entry>, repeats: &[bool], output: ObjectName) -> Result<Entry>;
}

/// When two rows are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Equality {
    /// They say the same. That is for a file which is known to hold no record of its own.
    Content,
    /// They also have the same [`Delivery`](stratum_model::Delivery), or none.
    Record,
    /// The same, or they name themselves alike and have the same time, whatever else differs.
    Name,
    /// Only the latter. That is for a merged file.
    OnlyName,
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
    /// The same, but it takes the checkpoint's older files for sound if they have their full length.
    StopOnRecentFiles,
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
    /// It works out ids again from the rows of so many files.
    Hashing {
        files: usize,
    },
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
    /// Data files that were live, and are left out because they are damaged or not in the bucket.
    pub unreadable: Vec<ObjectName>,
    /// The copies that were made of damaged data files that are left out.
    pub saved: Vec<String>,
    /// The paths of checkpoints and segments of ids that could not be read, and were passed over.
    pub damaged: Vec<String>,
    /// Whether it has forgotten some ids, for want of their rows or of proof of them.
    pub has_forgotten_ids: bool,
    /// Flushes that no commit is known to have added, and that it keeps, with rows that have no id. If
    /// such a file's ingester died, and its clients sent those again, they are there twice.
    pub unconfirmed: Vec<ObjectName>,
    /// Some ids that were stored before this version are in neither of their folders.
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
        let (first, now) = first_version(bucket, remains.highest_number()).await?;
        let epoch = around.host.random();
        rebuilt.recovery.version = set_apart(first, now, epoch);
        let state = rebuilt.state(&remains, &around, settings, now);
        let version = state.version();
        leadership.until_valid().await?;
        // It fails if the two copies are of different stores, so the old catalog must still work.
        let mut manifest = match manifest {
            Some(manifest) => manifest,
            None => ClusterManifest::replace_lost(bucket, settings).await?,
        };
        manifest.restore(bucket).await?;
        manifest.raise_format(bucket).await?;
        let mut copy = CommitCopy::of(state.head(), settings, now);
        copy.is_of_recovery = true;
        copy.has_doubts = !rebuilt.recovery.doubts.is_empty();
        copy.unreadable.clone_from(&rebuilt.recovery.unreadable);
        remains.last_commit.hand_on(&mut copy);
        copy.epochs.clone_from(&rebuilt.vouched.epochs);
        copy.losses.clone_from(&rebuilt.vouched.losses);
        if remains.is_checkpoint_overruled {
            // So a second attempt does not trust it either.
            copy.checkpoint = Some(remains.newest);
        }
        CopyName { version, epoch }.write(bucket, &copy).await?;

        let sources = Sources::of(&remains, &rebuilt.vouched, &rebuilt.recovery, bucket).await;
        // In doubt, a flush loses its ids if it is not sound, or they also stand for other rows.
        rebuilt.recovery.has_forgotten_ids = sources.forgets_any || rebuilt.flushed.may_lack_rows;
        if let files @ 1.. = sources.to_hash.len() {
            progress(Progress::Hashing { files });
        }
        let (kept, dropped_before) = (sources.kept.clone(), remains.dropped_before());
        let ids = RecoveredIds::new(&around, kept, (remains.newest, epoch), dropped_before);
        let (segments, ids) = ids.add_all(&sources, &rebuilt.flushed, files).await?;
        let mut segments = Arc::unwrap_or_clone(segments);
        let folded = segments.fold(bucket.id_segments(), version, around.host.random());
        folded.await.map_err(CatalogError::unavailable)?;
        leadership.until_valid().await?;
        // Retries are acknowledged on the strength of these files from now on.
        let (markers, live) = (&remains.survey.markers, &rebuilt.recovery.live);
        markers.remove_of(bucket, live).await?;
        let baseline = Arc::new(rebuilt.baseline(&remains, epoch, &sources.to_hash));
        let history = Provenance {
            epochs: Vec::new(),
            baseline: baseline.clone(),
        };
        Checkpoint::save(bucket, &state, (&segments, ids.clone()), settings, history).await?;
        let listed: HashSet<_> = live.iter().map(|it| &it.object).collect();
        let left_out = remains
            .present
            .iter()
            .filter(|it| !listed.contains(it) && !rebuilt.recovery.unreadable.contains(it));
        let left_out: Markers = left_out.cloned().collect();
        left_out.write(bucket, markers, &state).await?;
        let mut recovery = rebuilt.recovery;
        recovery.set_aside = bucket.replace_ledger(version, &*leadership).await?;
        // Its times are in the lost catalog's uptime.
        bucket.remove(UNKNOWN_PATH).await?;
        let ledger = bucket.open_ledger(now, leadership.clone()).await?;
        write(&*ledger, &state, &baseline, (&segments, ids)).await?;
        // A recovery without checkpoints could not tell them from sound ones. A leader would sweep them.
        for segments in [&sources.forgotten, &sources.cut] {
            segments.delete(&*bucket.id_segments()).await.ok();
        }

        let announce = |segments| progress(Progress::CopyingIds { segments });
        let copied = (sources.kept).restore_copies(bucket.id_segments(), announce);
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

/// Returns it, and the bucket's time. No catalog has a million versions in a second, so none that was
/// recovered earlier has come this far, unless the clock has gone back since.
async fn first_version(bucket: &dyn Bucket, highest: u64) -> Result<(Version, Nanos)> {
    let least = highest.saturating_add(Version::RECOVERY_GAP);
    let mut now = bucket.now().await?;
    let behind = Duration::from_micros(least.saturating_sub(microseconds(now)));
    if !behind.is_zero() && behind <= CLOCK_WAIT_MAX {
        sleep(behind).await;
        now = bucket.now().await?;
    }
    Ok((Version(least.max(microseconds(now))), now))
}

/// A version that is ahead of the time follows from the backup alone, so each restore of that would get it.
fn set_apart(first: Version, now: Nanos, random: u64) -> Version {
    match first.0.saturating_sub(microseconds(now)) {
        ahead if ahead < SKIPS.start => first,
        ahead => Version(first.0.saturating_add(random % ahead.min(SKIPS.end))),
    }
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

/// All that goes into the new catalog.
struct Rebuilt<'a> {
    recovery: Recovery,
    flushed: Flushed<'a>,
    vouched: Vouched,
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
        let strangers = remains.strangers.present.iter().sorted();
        plan.doubts.extend(strangers.cloned().map(Doubt::Stranger));
        if in_doubt != InDoubt::KeepAll && !plan.doubts.is_empty() {
            return Err(refusal(&plan.doubts));
        }
        plan.keep_uncommitted_if_in_doubt(survey, files, remains.dropped_before())
            .await?;

        let vouched = vouch(remains, &plan, &*around.bucket).await;
        let surveys = (survey, &remains.strangers);
        let strangers = rebuild_strangers(&plan, surveys, files, remains.dropped_before()).await?;
        let checkpoint = checkpoint.filter(|_| !plan.ignores_checkpoint);
        let mut recovery = Recovery {
            unreadable: plan.give_up_unreadable(survey),
            checkpoint: checkpoint.map(|it| it.version),
            repeats: plan.repeats + strangers.repeats - plan.refused,
            unconfirmed: plan.unconfirmed,
            refused: plan.refused,
            doubts: plan.doubts,
            damaged: remains.damaged.clone(),
            ids_lost_before: remains.ids_lost_before(),
            ..Recovery::default()
        };
        let copies = remains.last_commit.copies.iter();
        let named_before = copies.flat_map(|it| &it.unreadable).unique();
        let named_before =
            named_before.filter(|it| !survey.is_sound(it) && !recovery.unreadable.contains(it));
        let named_before = named_before.cloned().collect_vec();
        recovery.unreadable.extend(named_before);
        let partial_list = survey.last_live.as_ref().filter(|it| !it.is_current);
        let stored_before = (partial_list.and_then(|it| it.version))
            .map(|version| StoredBefore::new(around, &remains.segments, version));
        let mut in_question = plan.flushed.in_question.clone();
        in_question.retain(|it| !recovery.doubts.is_empty() && survey.is_sound(&it.entry.object));
        let in_question: HashMap<_, _> =
            (in_question.into_iter().map(|it| (&it.entry.object, it))).collect();
        let (mut uploads, mut unlisted) = (Vec::new(), Vec::new());
        for file in plan.files {
            let entry = file.entry;
            let mut repeats = file.repeats;
            if !file.overlaps.is_empty() {
                // Its retry had another delivery, unless the request has an id.
                let is_set_aside = plan.flushed.set_aside.contains_key(&entry.object);
                let by = match is_set_aside {
                    true => Equality::Content,
                    false => Equality::Record,
                };
                let mut found = files.repeats(&entry, &file.overlaps, by).await?;
                if let Some(stored) = &stored_before
                    && is_set_aside
                {
                    let mut uploads = survey.uploads.iter();
                    let upload = uploads.find(|it| it.entry.object == entry.object);
                    let upload = upload.expect("it was set aside by its lineage");
                    let mut stored = stored.rows_of(upload, files).await?.into_iter();
                    (found.iter_mut()).for_each(|it| *it &= stored.next() == Some(true));
                }
                recovery.add_repeats(&mut repeats, found);
            }
            if let Some(left_out) = plan.flushed.set_aside.get_mut(&entry.object) {
                *left_out = Some(repeats.clone());
            }
            if let Some(&upload) = in_question.get(&entry.object) {
                uploads.push((upload, repeats, file.is_doubtful));
                continue;
            }
            if file.is_doubtful && survey.markers.has(&entry.object) {
                unlisted.push((entry, repeats));
                continue;
            }
            let kept = cut(entry, &repeats, remains, around, files).await?;
            recovery.keep(kept, file.is_doubtful);
        }
        recovery
            .add_unlisted(unlisted, remains, around, files)
            .await?;
        recovery
            .add_uploads(uploads, remains, around, files)
            .await?;
        let mut flushed = plan.flushed;
        flushed.in_question.extend(&strangers.flushed.committed);
        flushed.in_question.extend(&strangers.flushed.in_question);
        recovery
            .add_strangers(strangers, &vouched, remains, around, files)
            .await?;
        if !recovery.doubts.is_empty() {
            flushed.keep_only_proven(survey);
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
            flushed,
            vouched,
        })
    }

    /// `epoch` is that of the segments that it writes. The rows of the `hashed` files have been given ids.
    fn baseline(&self, remains: &Remains, epoch: u64, hashed: &[Arc<Entry>]) -> Baseline {
        let Recovery { version, live, .. } = &self.recovery;
        let earlier = remains
            .checkpoints
            .iter()
            .filter_map(|it| it.history.as_ref());
        let earlier = earlier.filter_map(|it| it.baseline.times_of_row_ids);
        let hashed = hashed.iter().map(|it| it.times.hull());
        let mut baseline = Baseline {
            times_of_row_ids: hashed.chain(earlier).reduce(TimeRange::hull),
            version: *version,
            seen: remains.seen.clone(),
            ids: self.vouched.clone(),
            ..Baseline::default()
        };
        baseline.ids.epochs.push(Epoch {
            id: epoch,
            first: Version(remains.newest.0 + 1),
            last: *version,
            has_tags: true,
            ..Epoch::default()
        });
        let mut compared: HashSet<_> = remains
            .strangers
            .present
            .iter()
            .map(|it| it.unique)
            .collect();
        if let Some(checkpoint) = remains.checkpoint_of_files() {
            let earlier = checkpoint.provenance();
            compared.extend(&earlier.baseline.compared);
            let epochs = provenance::before(&earlier.epochs, checkpoint.commit_floor);
            let epochs = earlier.baseline.file_epochs.iter().copied().chain(epochs);
            (baseline.doubted_epochs).clone_from(&earlier.baseline.doubted_epochs);
            // If any record may be missing, any file that turns up may have it.
            if self.recovery.doubts.is_empty() {
                baseline.file_epochs.extend(epochs);
                baseline.files.clone_from(&earlier.baseline.files);
            } else {
                baseline.doubted_epochs.extend(epochs);
            }
        }
        let listed = live
            .iter()
            .map(|it| &it.object)
            .filter(|it| it.kind == Kind::Data);
        listed
            .clone()
            .for_each(|it| _ = compared.remove(&it.unique));
        // A sound copy may be put in the place of a damaged file, and must then be a stranger.
        let damaged = self.recovery.doubts.iter().filter_map(|it| match it {
            Doubt::Damaged(file) => Some(file),
            _ => None,
        });
        let given_up: HashSet<_> = damaged.chain(&self.recovery.unreadable).collect();
        let files = listed.chain(remains.present.iter().filter(|it| !given_up.contains(it)));
        let files = files.filter(|it| !provenance::has_file(&baseline.file_epochs, it));
        let files = files
            .map(|it| it.unique)
            .filter(|it| !compared.contains(it));
        baseline.files = files
            .chain(baseline.files.clone())
            .sorted()
            .dedup()
            .collect();
        baseline.compared = compared.into_iter().sorted().collect();
        baseline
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
            let saved = remains.checkpoints.iter().take(1).map(|it| it.retention);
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
        // As after a stop, a time that is far from the last must hold for the grace before it is believed.
        let last = remains.last_commit.copies.iter().filter_map(|it| it.time);
        let last = last
            .min()
            .filter(|it| it.abs_diff(now) > DISAGREEMENT_MIN as u64);
        let mut clock = last.map_or_else(|| state.head().clock.clone(), ClusterClock::starting_at);
        let time = clock.time(Duration::ZERO).min(now);
        let expire_before = time.saturating_sub(nanos(retention));
        timeline.tick(
            version,
            Duration::ZERO,
            expire_before,
            Nanos::MIN,
            &settings,
        );
        let stamps = remains.last_commit.copies.iter().map(|it| it.stamped_until);
        // Otherwise no clock has gone back.
        let stamps = stamps.filter(|it| it.saturating_sub(now) > READING_LAG_MAX);
        clock.stamped_until = stamps.max().unwrap_or_default();
        state.seal(Arc::new(Head {
            version,
            clock,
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
    baseline: &Baseline,
    (segments, ids): (&Manifest, Vec<Ids>),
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
    last.insert(rows::BASELINE_KEY, Some(rows::encode(baseline)));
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
mod tests;
