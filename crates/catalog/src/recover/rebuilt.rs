//! Turns a plan into the contents of the new catalog: its files, its baseline and its head.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use itertools::Itertools;
use stratum_dedup::Cutoff;
use stratum_model::{DAY, Entry, Kind, Nanos, TimeRange, Version, nanos};

use super::{
    data_files::{DataFiles, Equality},
    decision::Decision,
    report::Recovery,
    stored_before::StoredBefore,
    surviving::SurvivingObjects,
    valid_ids::find_valid_ids,
};
use crate::{
    error::Result,
    leader::{self, Context, DAMAGED_FOLDER},
    provenance::{self, Baseline, Epoch, ValidIds},
    rebuild::{Flushed, RecoveryWarning, rebuild_foreign_files},
    settings::Settings,
    state::{
        ClusterClock, DISAGREEMENT_MIN, Head, Level, READING_LAG_MAX, Record, RuleHistory, State,
        Timeline,
    },
};

/// Ten years. It stands in for a retention that is not known, and so must hide nothing, now or later.
const RETENTION_IF_UNKNOWN: Duration = Duration::from_hours(87_660);

/// All that goes into the new catalog.
pub(super) struct Rebuilt<'a> {
    pub recovery: Recovery,
    pub flushed: Flushed<'a>,
    pub valid_ids: ValidIds,
}

impl<'a> Rebuilt<'a> {
    pub async fn from(
        surviving: &'a SurvivingObjects,
        context: &Context,
        files: &dyn DataFiles,
        level: Level,
        Decision {
            mut plan,
            lost_purges,
        }: Decision<'a>,
    ) -> Result<Self> {
        let (checkpoint, inventory) = (surviving.checkpoint_of_files(), &surviving.inventory);
        plan.keep_uncommitted_if_in_doubt(inventory, files, surviving.dropped_before())
            .await?;

        let valid_ids = find_valid_ids(surviving, &plan, &*context.bucket).await;
        let inventories = (inventory, &surviving.foreign);
        let foreign =
            rebuild_foreign_files(&plan, inventories, files, surviving.dropped_before()).await?;
        let checkpoint = checkpoint.filter(|_| !plan.ignores_checkpoint);
        let mut recovery = Recovery {
            unreadable: plan.give_up_unreadable(inventory),
            checkpoint: checkpoint.map(|it| it.version),
            repeats: plan.repeats + foreign.repeats - plan.refused,
            unconfirmed: plan.unconfirmed,
            refused: plan.refused,
            warnings: plan.warnings,
            lost_purges,
            damaged: surviving.damaged.clone(),
            leftovers: surviving.leftovers.1.clone(),
            ids_lost_before: surviving.ids_lost_before(),
            ..Recovery::default()
        };
        let copies = surviving.last_commit.copies.iter();
        let named_before = copies.flat_map(|it| &it.unreadable).unique();
        let named_before =
            named_before.filter(|it| !inventory.is_sound(it) && !recovery.unreadable.contains(it));
        let named_before = named_before.cloned().collect_vec();
        recovery.unreadable.extend(named_before);
        let partial_list = inventory.last_live.as_ref().filter(|it| !it.is_current);
        let stored_before = (partial_list.and_then(|it| it.version))
            .map(|version| StoredBefore::new(context, &surviving.segments, version));
        let mut in_question = plan.flushed.in_question.clone();
        in_question
            .retain(|it| !recovery.warnings.is_empty() && inventory.is_sound(&it.entry.object));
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
                    let mut uploads = inventory.uploads.iter();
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
            let lines = plan
                .flushed
                .repeated_lines
                .remove(&entry.object)
                .unwrap_or_default();
            if let Some(&upload) = in_question.get(&entry.object) {
                uploads.push((upload, repeats, lines, file.is_doubtful));
                continue;
            }
            if file.is_doubtful && inventory.markers.has(&entry.object) {
                unlisted.push((entry, repeats));
                continue;
            }
            recovery
                .keep_rest(
                    (entry, &repeats, &lines),
                    file.is_doubtful,
                    surviving,
                    context,
                    files,
                )
                .await?;
        }
        recovery
            .add_unlisted(unlisted, surviving, context, files)
            .await?;
        recovery
            .add_uploads(uploads, surviving, context, files)
            .await?;
        let mut flushed = plan.flushed;
        let lost_tries = [&flushed.in_question[..], &foreign.flushed.in_question].concat();
        flushed.in_question.extend(&foreign.flushed.committed);
        flushed.in_question.extend(&foreign.flushed.in_question);
        recovery
            .add_foreign_files(foreign, &valid_ids, surviving, context, files)
            .await?;
        recovery.add_misplaced(surviving, context, files).await?;
        recovery
            .apply_purges((&lost_tries, level), surviving, context, files)
            .await?;
        if !recovery.warnings.is_empty() {
            flushed.keep_only_proven(inventory);
        }
        for doubt in &recovery.warnings {
            if let RecoveryWarning::Damaged(file) = doubt
                && !recovery.unreadable.contains(file)
                && let Some((bytes, _)) = context.bucket.read(&file.to_string()).await?
            {
                let copy = format!("{DAMAGED_FOLDER}/{file}");
                context.bucket.write(&copy, bytes).await?;
                recovery.saved.push(copy);
            }
        }
        Ok(Self {
            recovery,
            flushed,
            valid_ids,
        })
    }

    /// `epoch` is that of the segments that it writes. The `hashed` files may have lost their ids.
    pub fn baseline(
        &self,
        surviving: &SurvivingObjects,
        epoch: u64,
        hashed: &[Arc<Entry>],
    ) -> Baseline {
        let Recovery { version, live, .. } = &self.recovery;
        let earlier = surviving
            .checkpoints
            .iter()
            .filter_map(|it| it.history.as_ref());
        let earlier = earlier.filter_map(|it| it.baseline.times_of_lost_ids);
        // Tombstones answer for the lost ids of their rows, as files do.
        let may_lack_ids = self.recovery.has_forgotten_ids
            || self.recovery.ids_lost_before.is_some()
            || !(hashed.is_empty()
                && self.recovery.warnings.is_empty()
                && self.recovery.damaged.is_empty());
        let tombstones = live
            .iter()
            .filter(|it| may_lack_ids && it.object.kind == Kind::Tombstones);
        let hashed = hashed.iter().chain(tombstones).map(|it| it.times.hull());
        let mut baseline = Baseline {
            times_of_lost_ids: hashed.chain(earlier).reduce(TimeRange::hull),
            version: *version,
            seen: surviving.seen.clone(),
            leftovers: surviving.leftovers.0.clone(),
            ids: self.valid_ids.clone(),
            ..Baseline::default()
        };
        baseline.ids.epochs.push(Epoch {
            id: epoch,
            first: Version(surviving.newest.0 + 1),
            last: *version,
            has_tags: true,
            ..Epoch::default()
        });
        let mut compared: HashSet<_> = surviving
            .foreign
            .present
            .iter()
            .map(|it| it.unique)
            .collect();
        if let Some(checkpoint) = surviving.checkpoint_of_files() {
            let earlier = checkpoint.provenance();
            compared.extend(&earlier.baseline.compared);
            let epochs = provenance::before(&earlier.epochs, checkpoint.commit_floor);
            let epochs = earlier.baseline.file_epochs.iter().copied().chain(epochs);
            (baseline.doubted_epochs).clone_from(&earlier.baseline.doubted_epochs);
            // If any record may be missing, any file that turns up may have it.
            if self.recovery.warnings.is_empty() {
                baseline.file_epochs.extend(epochs);
                baseline.files.clone_from(&earlier.baseline.files);
            } else {
                baseline.doubted_epochs.extend(epochs);
            }
        }
        let listed = live
            .iter()
            .map(|it| &it.object)
            .filter(|it| it.kind == Kind::Data)
            .chain(&self.recovery.replaced_by_purges);
        listed
            .clone()
            .for_each(|it| _ = compared.remove(&it.unique));
        // A sound copy may be put in the place of a damaged file, and must then be a foreign file.
        let damaged = self.recovery.warnings.iter().filter_map(|it| match it {
            RecoveryWarning::Damaged(file) => Some(file),
            _ => None,
        });
        let given_up: HashSet<_> = damaged.chain(&self.recovery.unreadable).collect();
        let files = listed.chain(surviving.present.iter().filter(|it| !given_up.contains(it)));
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
    pub fn state(
        &mut self,
        surviving: &SurvivingObjects,
        context: &Context,
        settings: Settings,
        level: Level,
        now: Nanos,
    ) -> State {
        let Recovery {
            version, ref live, ..
        } = self.recovery;
        let copied = surviving.last_commit.copies.iter().map(|it| it.retention);
        let mut retention = copied.max().unwrap_or_default();
        if !surviving.last_commit.is_current {
            let oldest = live.iter().map(|it| it.times.hull().min);
            let days = now.saturating_sub(oldest.fold(now, Ord::min)) / DAY + 366;
            let saved = surviving.checkpoints.iter().take(1).map(|it| it.retention);
            let enough = Duration::from_hours(24 * days as u64);
            retention = saved
                .chain([settings.retention, enough, RETENTION_IF_UNKNOWN])
                .fold(retention, Ord::max);
        }
        let copies = surviving.last_commit.copies.iter();
        // A deposed leader may have left other rules. Without any, nothing is hidden that should not be.
        let policy = copies
            .clone()
            .map(|it| it.rules.policy(retention))
            .all_equal_value();
        let policy = policy.ok().filter(|_| surviving.last_commit.is_current);
        let policy = policy.unwrap_or_else(|| RuleHistory::default().policy(retention));
        self.recovery.retention = policy.default;
        self.recovery.rules = policy.rules.len();
        let saved = surviving.checkpoints.iter().take(1).map(|it| &it.rules);
        let rules =
            RuleHistory::recovered(copies.map(|it| &it.rules).chain(saved), policy, version);
        let mut write_rules = surviving.write_rules();
        // Any of them may have been lifted since, and a mute loses logs.
        if !surviving.last_commit.is_current {
            self.recovery.lifted_mutes = write_rules.lift_mutes(now, version);
        }
        if !surviving.last_commit.is_current && level >= Level::WRITE_RULES {
            write_rules.assume_masked(live.iter().map(|it| &it.object.tenant), version);
        }
        self.recovery.masking_tenants = write_rules.masking_tenants();
        let mut state = leader::empty_state(context, now);
        for (entry, id) in live.iter().zip(0..) {
            state.apply(Record {
                id,
                added: version,
                removed: None,
                entry: entry.clone(),
            });
        }
        let mut id_cutoff = surviving.id_cutoff();
        if !surviving.last_commit.is_current {
            let data = live
                .iter()
                .filter(|it| matches!(it.object.kind, Kind::Data | Kind::Tombstones));
            let newest_row = data.map(|it| it.times.hull().max).max();
            id_cutoff = id_cutoff.join(Cutoff::through(Some(surviving.newest), newest_row));
        }
        // The version can be read as a snapshot, and must then hide what has expired.
        let mut timeline = Timeline::starting_at(version, surviving.dropped_before(), id_cutoff);
        // As after a stop, a time that is far from the last must hold for the grace before it is believed.
        let last = surviving.last_commit.copies.iter().filter_map(|it| it.time);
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
        if !rules.is_empty() {
            timeline.set_time_of_rules(time);
        }
        let stamps = surviving
            .last_commit
            .copies
            .iter()
            .map(|it| it.stamped_until);
        // Otherwise no clock has gone back.
        let stamps = stamps.filter(|it| it.saturating_sub(now) > READING_LAG_MAX);
        clock.stamped_until = stamps.max().unwrap_or_default();
        state.seal(Arc::new(Head {
            id_shards: Some(settings.id_shards()),
            version,
            clock,
            next_entry: live.len() as u64,
            retention,
            rules,
            write_rules,
            last_removal: version,
            level,
            timeline,
            totals: state.file_index().totals,
            ..Head::clone(state.head())
        }));

        self.recovery.is_retention_known = surviving.last_commit.is_current;
        state
    }
}
