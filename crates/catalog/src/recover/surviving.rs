//! What a recovery finds in the bucket, outside `catalog/`.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_dedup::{Cutoff, Ids, Manifest, Shard};
use stratum_model::{Entry, Kind, Nanos, ObjectName, Tenant, Version};

use super::{
    data_files::ReadOnly,
    last_commit::LastCommit,
    report::{InDoubt, Progress},
};
use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    leader::{CopyName, Mark, OnlyLogged},
    provenance::Leftovers,
    rebuild::{
        Accounts, Checkpoint, FileInventory, LiveList, Markers, Upload, drop_older_generations,
        drop_replaced_inputs, files_to_open, files_to_search,
    },
    settings::Settings,
    state::{Level, Revision, WriteRules},
};

const FILES_AT_ONCE_MAX: usize = 16;

pub(super) struct SurvivingObjects {
    /// Newest first.
    pub checkpoints: Vec<Checkpoint>,
    /// Whether the newest is from before an earlier recovery, whose own is lost. That one may have listed
    /// files below this one's floor, and their retries have been acknowledged since.
    pub is_checkpoint_overruled: bool,
    /// Every data file.
    pub present: HashSet<ObjectName>,
    /// Those of them that are not in the bucket yet.
    pub only_logged: OnlyLogged,
    /// Those of every purge, oldest first.
    pub tombstones: Vec<ObjectName>,
    pub inventory: FileInventory,
    /// The sound files that the newest checkpoint does not account for. `inventory` lacks their uploads.
    pub foreign: FileInventory,
    /// The [`Leftovers`] of a backup, unless it takes those in. `present` lacks them.
    pub leftovers: (Leftovers, Vec<ObjectName>),
    /// Sound files that lie under the name of another, which counts as damaged. Each has the tenant that
    /// it was written for.
    pub misplaced: Vec<(Upload, Tenant)>,
    /// The files that a commit of another history names.
    claimed: HashSet<ObjectName>,
    pub segments: Manifest,
    /// As the cluster manifest has them, unless that is lost.
    known_settings: Option<Settings>,
    /// The paths of what could not be read, and is passed over.
    pub damaged: Vec<String>,
    /// The highest version of which there is any trace.
    pub newest: Version,
    /// How far the marks and the copies of commits show each epoch to have gone.
    pub seen: Vec<Revision>,
    pub last_commit: LastCommit,
}

impl SurvivingObjects {
    /// The lease knows of `version_min`.
    pub async fn find(bucket: &dyn Bucket, version_min: Version) -> Result<Self> {
        let id_segments = bucket.id_segments();
        let ((checkpoints, mut damaged), mut objects, marks, copies, (segments, damaged_segments)) =
            futures::try_join!(
                Checkpoint::load(bucket),
                bucket.objects_with_lengths().try_collect::<HashMap<_, _>>(),
                Mark::list(bucket),
                CopyName::list(bucket),
                async {
                    let rebuilt = Manifest::rebuild(&*id_segments, Version(0)).await;
                    rebuilt.map_err(CatalogError::unavailable)
                },
            )?;
        damaged.extend(damaged_segments.iter().map(ToString::to_string));
        let checkpoint = checkpoints.first();
        let versions = objects.keys().map(|object| object.began);
        let versions = versions.chain(marks.iter().map(|mark| mark.version));
        let last_copied = copies.last().map(|it| it.version);
        let newest = versions
            .chain(last_copied)
            .chain(Checkpoint::newest(bucket).await?.map(|it| it.version))
            .fold(version_min, Ord::max);
        let last_commit = LastCommit::read(bucket, &copies, newest, checkpoint).await?;
        let only_logged = last_commit.only_logged(bucket).await?;
        objects.extend(only_logged.keys().map(|it| (it.clone(), None)));
        let mut last_live = LiveList::read(bucket).await?;
        if let Some(list) = &mut last_live {
            last_commit.extend(list, newest, checkpoint.map(|it| it.version));
        }
        let is_checkpoint_overruled = checkpoint.is_some_and(|it| {
            is_before_a_recovery(it, newest, &last_commit)
                && !last_commit.may_be_an_attempt_from(it)
        });
        let marks = marks
            .iter()
            .map(|&Mark { version, epoch }| Revision { version, epoch });
        let claimed = claimed_by_rivals(bucket, checkpoint, marks.clone(), &copies).await?;
        let copied = copies.iter().map(|it| it.revision());
        let earlier = checkpoint.and_then(|it| it.history.as_ref());
        let earlier = earlier
            .into_iter()
            .flat_map(|it| it.baseline.seen.iter().copied());
        let seen = marks.chain(copied).chain(earlier);
        let seen = seen.sorted_by_key(|it| (it.epoch, std::cmp::Reverse(it.version)));
        let seen = seen.dedup_by(|a, b| a.epoch == b.epoch).collect();

        let listed = checkpoints.iter().flat_map(|it| &it.live);
        let is_short = |it: &&Arc<Entry>| {
            let bytes = objects.get(&it.object).copied().flatten();
            it.object.kind == Kind::Data && bytes.is_some_and(|bytes| bytes < it.bytes)
        };
        let short = listed
            .filter(is_short)
            .map(|it| it.object.clone())
            .collect();
        let tombstones = objects.keys().filter(|it| it.kind == Kind::Tombstones);
        let tombstones = tombstones.cloned().sorted().collect();
        let present: HashSet<_> = objects
            .into_keys()
            .filter(|it| it.kind == Kind::Data)
            .collect();
        Ok(Self {
            checkpoints,
            is_checkpoint_overruled,
            present: present.clone(),
            only_logged,
            tombstones,
            foreign: FileInventory::default(),
            leftovers: Default::default(),
            misplaced: Vec::new(),
            claimed,
            seen,
            inventory: FileInventory {
                present,
                damaged: short,
                committed: last_commit.committed(),
                knows_all_commits: last_commit.names_all_files(),
                write_rules: last_commit.write_rules(),
                markers: Markers::list(bucket).await?,
                last_live,
                ..FileInventory::default()
            },
            segments,
            known_settings: None,
            damaged,
            newest,
            last_commit,
        })
    }

    pub async fn open_files(
        &mut self,
        files: ReadOnly<'_>,
        in_doubt: InDoubt,
        progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<()> {
        if in_doubt != InDoubt::KeepAll {
            self.pass_over_leftovers();
        }
        let (mut done, mut has_checked_all) = (0, in_doubt == InDoubt::StopOnRecentFiles);
        let present: HashSet<_> = self.present.iter().map(|it| it.unique).collect();
        let listed = self.checkpoints.iter().flat_map(|it| &it.live);
        let footers: HashMap<_, _> = listed.map(|it| (&it.object, it.footer)).collect();
        let only_logged = self.only_logged.clone();
        // Such a one may be another file, and whole.
        let short = (self.inventory.damaged.iter()).filter(|_| in_doubt == InDoubt::KeepAll);
        let mut short = short.cloned().sorted().collect_vec();
        loop {
            let checkpoint = self.checkpoint_of_files();
            let mut to_open = files_to_open(checkpoint, &self.inventory);
            to_open.append(&mut short);
            if let Some(accounts) = self.accounts().filter(|_| to_open.is_empty()) {
                to_open = accounts.foreign_files_to_open(&self.inventory);
            }
            if to_open.is_empty() && in_doubt == InDoubt::KeepAll {
                to_open = files_to_search(checkpoint, &self.inventory, self.dropped_before());
            }
            // Nothing is wanted of the other listed files but whether they are sound.
            let only_checks = to_open.is_empty() && !has_checked_all;
            if only_checks {
                let listed = checkpoint.into_iter().flat_map(|it| &it.live);
                let listed: HashSet<_> = listed.map(|it| &it.object).collect();
                to_open = self.inventory.unopened(|it| listed.contains(it));
                has_checked_all = true;
            }
            if to_open.is_empty() {
                self.sort_files();
                self.pass_over_uncommitted_purges();
                return self.note_purged_flushes(files).await;
            }
            let of = done + to_open.len();
            let mut opened = stream::iter(to_open)
                .map(async |file| {
                    let opened = files.open(&file, only_logged.get(&file)).await;
                    opened.map(|opened| (file, opened))
                })
                .buffered(FILES_AT_ONCE_MAX);
            while let Some((file, opened)) = opened.try_next().await? {
                let (mut upload, is_damaged) = (opened.upload, opened.is_damaged);
                let is_wanted = is_damaged || !only_checks;
                let wanted = upload.as_mut().filter(|_| is_wanted);
                let ids = wanted.map(Upload::take_ids).transpose()?;
                // Another file under its name says nothing of it, however sound that is.
                let first_name = ids.and_then(|it| it.uploaded_as);
                let misplaced = upload.take_if(|it| match footers.get(&file) {
                    Some(footer) => *footer != it.entry.footer,
                    None => {
                        first_name.is_some_and(|it| it != file.unique)
                            && self.inventory.committed.contains(&file)
                    }
                });
                if let Some(misplaced) = misplaced.filter(|_| !is_damaged) {
                    let tenant = self.tenant_of(&misplaced, first_name);
                    self.misplaced.push((misplaced, tenant));
                }
                if is_damaged || upload.is_none() {
                    self.inventory.damaged.insert(file);
                }
                let mut upload = upload.filter(|_| is_wanted);
                // Most are long gone, and all of them would not fit in memory.
                for ancestors in upload.iter_mut().flat_map(|it| &mut it.lineage.ancestors) {
                    ancestors.files.retain(|it| present.contains(it));
                    ancestors.files.shrink_to_fit();
                }
                self.inventory.uploads.extend(upload);
                done += 1;
                progress(Progress::Reading { files: done, of });
            }
        }
    }

    fn pass_over_leftovers(&mut self) {
        let newest = self.checkpoint_of_files().zip(self.accounts());
        let found = newest.map(|(checkpoint, accounts)| {
            let known = checkpoint.provenance().baseline.leftovers.clone();
            let files = (self.present.iter()).filter(|it| known.has(it) && accounts.is_foreign(it));
            let files = files.cloned().sorted().collect();
            (known, files)
        });
        self.leftovers = found.unwrap_or_default();
        for file in &self.leftovers.1 {
            self.present.remove(file);
            self.inventory.present.remove(file);
        }
    }

    /// By the name that a misplaced `file` was given, as far as anything tells. A flush knows the `unique` of that.
    fn tenant_of(&self, file: &Upload, unique: Option<u64>) -> Tenant {
        let mut listed = self.checkpoints.iter().flat_map(|it| &it.live);
        let listed = listed.find(|it| it.footer == file.entry.footer);
        let mut known = self.inventory.committed.iter().chain(&self.present);
        let name = (listed.map(|it| &it.object))
            .or(file.lineage.inputs.first())
            .or_else(|| known.find(|it| Some(it.unique) == unique));
        name.unwrap_or(&file.entry.object).tenant.clone()
    }

    /// Once they have been opened.
    fn sort_files(&mut self) {
        let (mut inventory, mut foreign) = (
            std::mem::take(&mut self.inventory),
            FileInventory::default(),
        );
        let mut damaged = Vec::new();
        if let Some(accounts) = self.accounts() {
            drop_older_generations(&mut inventory, &self.checkpoints, &self.claimed);
            foreign = accounts.take_foreign_files(&mut inventory, self.dropped_before());
            damaged.extend(
                inventory
                    .damaged
                    .iter()
                    .filter(|it| accounts.is_foreign(it))
                    .cloned(),
            );
        } else {
            drop_replaced_inputs(&mut inventory);
        }
        damaged.sort();
        self.damaged.extend(damaged.iter().map(ToString::to_string));
        // No catalog accounts for them.
        damaged.iter().for_each(|it| _ = self.present.remove(it));
        (self.inventory, self.foreign) = (inventory, foreign);
    }

    fn accounts(&self) -> Option<Accounts<'_>> {
        let checkpoint = self.checkpoint_of_files()?;
        Some(Accounts::of(checkpoint, &self.checkpoints, &self.claimed))
    }

    fn is_before_a_recovery(&self) -> bool {
        let newest = self.checkpoints.first();
        newest.is_some_and(|it| is_before_a_recovery(it, self.newest, &self.last_commit))
    }

    /// Those that are in no segment.
    pub fn saved_ids(&self) -> &[Ids] {
        self.checkpoint_of_files().map_or(&[], |it| &it.ids)
    }

    pub fn checkpoint_of_files(&self) -> Option<&Checkpoint> {
        (self.checkpoints.first()).filter(|_| !self.is_checkpoint_overruled)
    }

    /// The last of which there is a trace.
    pub fn write_rules(&self) -> WriteRules {
        let copied = self.last_commit.copies.iter().map(|it| &it.write_rules);
        let saved = self.checkpoints.iter().take(1).map(|it| &it.write_rules);
        let last = copied.chain(saved).max_by_key(|it| it.since);
        last.cloned().unwrap_or_default()
    }

    /// It only grows within one catalog, so an old checkpoint's is safe. But a recovery that did not
    /// know it has set it back, and older rows may have been accepted since.
    pub fn dropped_before(&self) -> Nanos {
        let copied = self
            .last_commit
            .copies
            .iter()
            .map(|it| it.dropped_before)
            .min();
        let saved = self
            .checkpoints
            .first()
            .filter(|_| !self.is_before_a_recovery());
        (saved.into_iter())
            .map(|it| it.dropped_before)
            .chain(copied.filter(|_| self.last_commit.is_current))
            .fold(Nanos::MIN, Ord::max)
    }

    /// Short-lived ids within this may have been dropped. So may others, if the last commit is lost.
    pub fn id_cutoff(&self) -> Cutoff {
        let copied = self.last_commit.copies.iter().map(|it| it.id_cutoff);
        let saved = self.checkpoints.iter().flat_map(|it| &it.segments);
        let all = copied.chain(saved.map(|it| it.horizon().expired));
        all.fold(Cutoff::default(), Cutoff::join)
    }

    /// The ids of blocks and pairs have always been lasting ones, for rows from this time on.
    pub fn short_lived_pairs_before(&self) -> Nanos {
        let checkpoint = (self.checkpoints.first()).filter(|it| it.level >= Level::OLDEST_WRITTEN);
        let segments = checkpoint.and_then(|it| it.segments.as_ref());
        segments.map_or(Nanos::MAX, |it| it.short_lived_pairs().before)
    }

    /// A checkpoint of format 3 names no segments, so then only the loss of all shows.
    pub fn ids_lost_before(&self) -> Option<Version> {
        let checkpoint = self.checkpoints.first()?;
        if let Some(named) = &checkpoint.segments {
            let lacks = Shard::all(self.settings().unwrap_or_default().id_shards()).any(|shard| {
                let [found, named] = [&self.segments, named].map(|it| it.of_shard(shard));
                found.lacks_any_of(&named, self.dropped_before(), self.id_cutoff())
            });
            return lacks.then_some(checkpoint.version);
        }
        let has_ids = self.segments.names().next().is_some() || !checkpoint.ids.is_empty();
        let is_old = |it: &Arc<Entry>| {
            it.object.kind == Kind::Data
                && (it.merges > 0 || !checkpoint.recent.contains(&it.object))
        };
        (!has_ids && checkpoint.live.iter().any(is_old)).then_some(checkpoint.commit_floor)
    }

    /// Whether a file is gone that was added and replaced shortly before the checkpoint. If it was a flush,
    /// its ids may be in no segment.
    pub fn lacks_a_replaced_file(&self) -> bool {
        let Some(checkpoint) = self.checkpoint_of_files() else {
            return false;
        };
        let mut known: HashSet<_> = checkpoint.live.iter().map(|it| &it.object).collect();
        known.extend(self.inventory.uploads.iter().map(|it| &it.entry.object));
        let segments = checkpoint.segments.as_ref();
        segments.is_none_or(|it| it.archived_through < checkpoint.version)
            && checkpoint.recent.iter().any(|it| !known.contains(it))
    }

    /// No snapshot of which there is a trace had a higher number. Those run ahead of the time if a
    /// leader has begun while the bucket's clock did.
    pub fn highest_number(&self) -> u64 {
        let copied = self.last_commit.copies.iter().map(|it| it.number);
        let saved = self.checkpoints.iter().map(|it| it.number);
        copied.chain(saved).fold(self.newest.0, Ord::max)
    }

    /// They change only in a recovery that finds none.
    pub fn settings(&self) -> Option<Settings> {
        self.known_settings.or(self.last_used_settings())
    }

    /// Takes those of the cluster manifest, unless that is lost. One shard can read the segments of any number, but
    /// several would miss most ids in the segments of one.
    pub fn adopt_settings(&mut self, known: Option<Settings>) -> Result<()> {
        self.known_settings = known;
        match [known, self.last_used_settings()].map(|it| it.map(|it| it.id_shards())) {
            [Some(known), Some(used)] if known > 1 && known != used => {
                Err(CatalogError::other_shards())
            }
            _ => Ok(()),
        }
    }

    fn last_used_settings(&self) -> Option<Settings> {
        let copied = self.last_commit.copies.first().map(|it| it.settings);
        let saved = self.checkpoints.first().and_then(|it| it.settings);
        copied.or(saved)
    }

    /// The feature level of the recovered store. If the manifest and the last commit are both lost it may be any,
    /// and only the highest is safe.
    pub fn level(&self, of_manifest: Option<Level>) -> Level {
        let least = of_manifest.unwrap_or(match self.last_commit.is_current {
            true => Level::OLDEST_WRITTEN,
            false => Level::NEWEST,
        });
        let copied = self.last_commit.copies.iter().map(|it| it.level);
        let saved = self.checkpoints.iter().map(|it| it.level);
        (copied.chain(saved)).fold(least.max(Level::OLDEST_WRITTEN), Ord::max)
    }
}

/// Whether one led to `version`. It may have skipped ahead from somewhat before the checkpoint's.
fn is_before_a_recovery(checkpoint: &Checkpoint, version: Version, last: &LastCommit) -> bool {
    checkpoint.version.0 < version.0.saturating_sub(Version::RECOVERY_GAP / 2)
        && !last.relies_on(checkpoint)
}

/// The files that the `copies` of other histories than the checkpoint's name. A deposed leader leaves
/// such a copy too, but only one that acknowledged a version leaves a mark.
async fn claimed_by_rivals(
    bucket: &dyn Bucket,
    checkpoint: Option<&Checkpoint>,
    mut marks: impl Iterator<Item = Revision>,
    copies: &[CopyName],
) -> Result<HashSet<ObjectName>> {
    let (history, mut claimed) = (
        checkpoint.and_then(|it| it.history.as_ref()),
        HashSet::new(),
    );
    if let Some(history) = history.filter(|history| marks.any(|it| history.excludes(it))) {
        for name in copies {
            if history.excludes(name.revision()) {
                claimed.extend(name.read(bucket).await?.into_iter().flat_map(|it| it.files));
            }
        }
    }
    Ok(claimed)
}
