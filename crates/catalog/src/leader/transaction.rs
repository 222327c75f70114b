//! Makes the next version: decides each operation of a group, and says what to write. No I/O, no
//! clocks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_model::{
    Entry, Kind, Nanos, ObjectName, PurgeState, RetentionPolicy, SECOND, TimeRange, Version, nanos,
};

use super::{
    census::Census,
    erasure::may_have_rows_of,
    rederive::{self, Marks},
    removals,
    rewrite::{self, Draft},
    rows,
};
use crate::{
    RuleChange,
    env::Batch,
    protocol::{Change, Operation, Outcome, Rewrite},
    settings::Settings,
    state::{Head, Level, Observation, Position, Record, Skip, Snapshot, State},
};

/// Beyond this, commits are refused until compaction catches up. It is a hundred megabytes on each
/// node, and ten times what 500 ingesters flush in ten minutes at 30 s intervals.
const UNCOMPACTED_FILES_MAX: u64 = 200_000;
/// Keeps a shortened retention from holding up the commits of one group for long.
const EXPIRIES_PER_VERSION_MAX: usize = 4096;

pub fn is_backlogged(state: &State) -> bool {
    state.file_index().uncompacted >= UNCOMPACTED_FILES_MAX
}

/// A time after every entry that has a row within the `times`, and after the ids of its rows, whose times are
/// rounded up. Or else any time that is after the `times`. `None` if there is no such entry.
fn end_of_entries(state: &State, times: TimeRange) -> Option<Nanos> {
    let entries = (state.file_index().all()).flat_map(|it| it.overlapping(times));
    let mut end = None;
    for (_, entry) in entries.filter(|it| it.1.object.kind != Kind::Tombstones) {
        end = end.max(Some(entry.times.hull().max.saturating_add(SECOND)));
        if end > Some(times.max) {
            break;
        }
    }
    end
}

/// Whether a purge that was not yet listed at this `version` may have rows that equal those of the `file`.
fn may_be_purged_since(state: &State, file: &Entry, version: Version) -> bool {
    let purges = (state.file_index()).get(&file.object.tenant, file.signal, Kind::Tombstones);
    let mut purges = purges
        .iter()
        .flat_map(|it| it.overlapping(file.times.hull()));
    purges.any(|(added, purge)| {
        added.version > version && purge.rows > 0 && may_have_rows_of(purge, file)
    })
}

/// What a tick needs from outside the state.
pub struct Tick<'a> {
    pub bucket_time: Nanos,
    pub wall_clock: Nanos,
    pub observation: Observation,
    /// See [`Garbage::collected`](super::collector::Garbage::collected).
    pub collected: Version,
    /// See [`Erasure`](super::erasure::Erasure).
    pub erased: BTreeSet<ObjectName>,
    pub census: &'a Mutex<Census>,
    pub is_forced: bool,
}

pub struct Transaction {
    state: State,
    head: Head,
    batch: Batch,
    /// Whether there is anything to write that is not in the batch.
    ticked: bool,
    /// The new objects of the operations that were refused, which nothing can add any more.
    pub refused: Vec<ObjectName>,
}

impl Transaction {
    pub fn begin(state: State, uptime: Duration, epoch: u64) -> Self {
        let head = Head {
            version: Version(state.version().0 + 1),
            uptime,
            epoch,
            ..Head::clone(state.head())
        };
        Self {
            state,
            head,
            batch: Batch::new(),
            ticked: false,
            refused: Vec::new(),
        }
    }

    /// The caller has found no earlier outcome, and has kept all others from writing one since.
    /// `has_stored_id` covers the operations that this transaction has applied.
    ///
    /// These refusals are kept like successes. Otherwise a delayed copy of a refused operation could
    /// succeed after its sender had moved on.
    pub fn decide(&mut self, operation: &Operation, has_stored_id: bool) -> Outcome {
        if !self.is_committable(operation.id.began) {
            return Outcome::Forgotten;
        }
        let applied = match &operation.change {
            _ if !self.head.level.admits(operation.level_max) => Err(Outcome::BelowFloor),
            Change::Commit { .. } if !self.is_masked_as_due(operation) => Err(Outcome::BelowFloor),
            Change::Commit { .. } if has_stored_id => Err(Outcome::AlreadyStored),
            Change::Commit { entry, .. } => {
                (entry.iter()).try_for_each(|entry| self.commit(entry, operation.purges_as_of))
            }
            Change::Swap { remove, add } => self.swap(remove, add),
            Change::Rederive(object) => self.rederive(object),
            Change::Withdraw(_) => Err(Outcome::Withdrawn),
            // It may have been held up until its sender gave up, and someone set them otherwise.
            Change::SetRetention(_)
            | Change::SetRetentionPolicy(_)
            | Change::ReplaceRetentionPolicy { .. }
                if operation.id.began < self.head.retention_set =>
            {
                Err(Outcome::BelowFloor)
            }
            &Change::SetRetention(default) => self.set_retention(RetentionPolicy {
                default,
                ..self.head.rules.policy(default)
            }),
            Change::SetRetentionPolicy(policy) => self.set_retention(policy.clone()),
            Change::ReplaceRetentionPolicy { old, new } => {
                match [old, new].contains(&&self.head.rules.policy(self.head.retention)) {
                    true => self.set_retention(new.clone()),
                    false => Err(Outcome::InputsGone),
                }
            }
            Change::Rewrite(rewrite) => self.rewrite(rewrite),
            // Likewise.
            Change::WriteRules(..) if operation.id.began < self.state.head().write_rules.since => {
                Err(Outcome::BelowFloor)
            }
            // Its sender has compared it with a masking that this very batch has replaced.
            Change::WriteRules(tenant, RuleChange::SetMasking(_))
                if operation.id.began < self.head.write_rules.of(tenant).masking_since =>
            {
                Err(Outcome::BelowFloor)
            }
            Change::WriteRules(tenant, change) => {
                let mut rules = self.head.write_rules.clone();
                rules.change(tenant, change, self.head.version);
                let fits = rules.fit(self.head.level);
                if fits {
                    self.head.write_rules = rules;
                }
                fits.then_some(()).ok_or(Outcome::InputsGone)
            }
            Change::RaiseLevel(level) => {
                self.head.level = self.head.level.max(*level);
                Ok(())
            }
        };
        match &operation.change {
            _ if applied.is_ok() => {}
            Change::Commit { entry, .. } => self
                .refused
                .extend(entry.iter().map(|it| it.object.clone())),
            Change::Swap { remove, add } => {
                let removed: BTreeSet<_> = remove.iter().map(|entry| &entry.object).collect();
                let objects = add.iter().map(|entry| &entry.object);
                self.refused
                    .extend(objects.filter(|it| !removed.contains(it)).cloned());
            }
            Change::Withdraw(object) => self.refused.push(object.clone()),
            Change::Rewrite(_) => self.refused.extend(operation.change.uploads()),
            Change::Rederive(_)
            | Change::SetRetention(_)
            | Change::SetRetentionPolicy(_)
            | Change::ReplaceRetentionPolicy { .. }
            | Change::WriteRules(..)
            | Change::RaiseLevel(_) => {}
        }
        let outcome = applied.err().unwrap_or(Outcome::Applied(self.head.version));
        self.batch.insert(
            rows::outcome_key(operation.id),
            Some(rows::encode(&outcome)),
        );
        outcome
    }

    /// Its file must also be named after the last change, so that an adoption and a recovery can tell by the name alone.
    fn is_masked_as_due(&self, commit: &Operation) -> bool {
        let since = |tenant: &_| self.head.write_rules.of(tenant).masking_since;
        let files = commit.change.uploads();
        (commit.masked_as_of.iter()).all(|(tenant, version)| since(tenant) == *version)
            && files.iter().all(|it| since(&it.tenant) <= it.began)
    }

    /// Whether an object that was named at this version is sure to be there still. One from a later
    /// version than this was named before the store was restored.
    fn is_committable(&self, began: Version) -> bool {
        (self.head.timeline.commit_floor..self.head.version).contains(&began)
    }

    /// Begins a new run of snapshot numbers with this version.
    pub fn skip_numbers(&mut self, skip: Skip) {
        let head = &mut self.head;
        (head.numbering).skip(head.version, skip, head.timeline.read_floor);
    }

    /// Writes rows of another family with this version.
    pub fn include(&mut self, rows: Batch) {
        self.batch.extend(rows);
    }

    fn commit(&mut self, entry: &Arc<Entry>, purges_as_of: Option<Version>) -> Result<(), Outcome> {
        if is_backlogged(&self.state) {
            return Err(Outcome::Backlogged);
        }
        if purges_as_of.is_some_and(|it| may_be_purged_since(&self.state, entry, it)) {
            return Err(Outcome::BelowFloor);
        }
        self.add(entry);
        Ok(())
    }

    fn swap(&mut self, remove: &[Arc<Entry>], add: &[Arc<Entry>]) -> Result<(), Outcome> {
        let live: Option<Vec<_>> = remove
            .iter()
            .map(|entry| self.state.file_index().find(entry))
            .collect();
        let live = live.ok_or(Outcome::InputsGone)?;
        // An object that is live is safe from the collector, however old its name.
        let removed: BTreeSet<_> = remove.iter().map(|entry| &entry.object).collect();
        if add.iter().any(|entry| {
            !self.is_committable(entry.object.began) && !removed.contains(&entry.object)
        }) {
            return Err(Outcome::BelowFloor);
        }
        for (added, entry) in live.into_iter().zip(remove) {
            self.remove(added, entry.clone());
        }
        for entry in add {
            self.add(entry);
            if entry.purge_state() == Some(PurgeState::Removed) {
                let dropped_before = self.head.timeline.dropped_before();
                rewrite::derive_expired_again(self, entry, dropped_before);
            }
        }
        Ok(())
    }

    fn rewrite(&mut self, rewrite: &Rewrite) -> Result<(), Outcome> {
        if (rewrite.output.iter()).any(|it| !self.is_committable(it.object.began)) {
            return Err(Outcome::BelowFloor);
        }
        if !rewrite::apply(self, rewrite) {
            return Err(Outcome::InputsGone);
        }
        self.head.last_removal = self.head.version;
        Ok(())
    }

    /// So that a recovery can tell whether its manifest has the secret of masking that this cluster uses.
    pub fn note_secret(&mut self, checksum: u64) {
        if self.head.level >= Level::SECRET_CHECKSUM {
            (self.head.write_rules).note_secret(checksum, self.head.version);
        }
    }

    /// Brings an older store up to what this release writes. It is for a leader's first version, once
    /// the operations of the last leader have been decided: their senders may know no such level.
    pub fn migrate(&mut self) {
        self.head.level = self.head.level.max(Level::OLDEST_WRITTEN);
        let Head { rules, version, .. } = &mut self.head;
        if let Some(policy) = rules.migrated() {
            tracing::warn!(
                "changed the retention rules of an earlier release, as the changelog says: check them"
            );
            rules.change(policy, *version);
        }
    }

    fn set_retention(&mut self, policy: RetentionPolicy) -> Result<(), Outcome> {
        let Head {
            rules,
            retention,
            version,
            ..
        } = &mut self.head;
        let (before, longest) = (rules.policy(*retention), policy.longest());
        let has_rules = !before.rules.is_empty() || !policy.rules.is_empty();
        if has_rules && policy != before && !rules.change(policy, *version) {
            return Err(Outcome::Backlogged);
        }
        *retention = longest;
        self.head.retention_set = self.head.version;
        Ok(())
    }

    fn rederive(&mut self, object: &Arc<Entry>) -> Result<(), Outcome> {
        let files = self.state.file_index();
        files.find(object).ok_or(Outcome::InputsGone)?;
        let Marks { remove, add } = rederive::start(&self.snapshot(), std::slice::from_ref(object));
        self.swap(&remove, &add)
    }

    /// Advances the floors and the expiry, if a period has passed, the retention has changed or the
    /// expiry is far from where it should be.
    pub fn tick_if_due(&mut self, tick: Tick, settings: &Settings) {
        let Head {
            version,
            uptime,
            retention,
            level,
            ..
        } = self.head;
        let settings = Settings {
            retention,
            ..*settings
        };
        let (
            period,
            Head {
                clock,
                timeline,
                rules,
                ..
            },
        ) = (self.head.tick_period(&settings), &mut self.head);
        clock.observe(tick.observation, settings.grace);
        let now = clock.time_for_expiry(tick.bucket_time, uptime);
        let latest = tick.observation.offset.saturating_add(nanos(uptime));
        let outvoting = clock.outvoting(latest, tick.wall_clock, uptime);
        let undisputed = clock.disputing(now, tick.wall_clock, uptime).unwrap_or(now);
        let expire_before = outvoting.unwrap_or(now).saturating_sub(nanos(retention));
        let next = timeline.next_expired_before(expire_before);
        let distance = Duration::from_nanos(next.abs_diff(timeline.expired_before(version)));
        if tick.is_forced
            || retention != self.state.head().retention
            || rules.since() == version
            || distance > period.saturating_mul(2)
            || timeline
                .last_tick()
                .is_none_or(|last| uptime >= last + period)
        {
            let drop_before = undisputed.saturating_sub(nanos(retention));
            if drop_before < expire_before {
                timeline.put_off_dropping(drop_before, uptime, &settings);
            }
            let expired = TimeRange::until(next.saturating_sub(1));
            let rows_end = end_of_entries(&self.state, expired).unwrap_or(Nanos::MIN);
            timeline.tick(version, uptime, expire_before, rows_end, &settings);
            timeline.advance_id_window((version, now), uptime, &settings);
            timeline.collected = timeline.collected.max(tick.collected);
            self.ticked = true;
            if !rules.is_empty() {
                rules.begin_again_if_ahead(outvoting.unwrap_or(now), version);
                // Whole files are dropped on the same evidence by which the floors have risen.
                let census = tick.census.lock();
                rules.raise_floors(
                    (undisputed, uptime),
                    (settings.grace, level),
                    |times| end_of_entries(&self.state, times),
                    |policy, rule| census.oldest_row(policy, rule),
                );
                let settled = rules.settled_time().unwrap_or(Nanos::MIN);
                timeline.set_time_of_rules(outvoting.unwrap_or(now).max(settled));
                rules.forget(timeline.read_floor, timeline.dropped_before());
                let read_floors = [self.state.head().timeline.read_floor, timeline.read_floor];
                rules.forget_covered(read_floors, timeline.dropped_before());
                self.expire_classes(&census);
            }
            self.apply(removals::advance_purges(
                &self.snapshot(),
                version,
                &tick.erased,
            ));
        }
    }

    /// A class's files and all that counts their rows go in one version.
    fn expire_classes(&mut self, census: &Census) {
        let remove = removals::expired_by_rules(&self.snapshot(), &self.head.rules, census);
        if !remove.is_empty() {
            self.head.last_removal = self.head.version;
        }
        self.apply(Marks::dropping(remove));
    }

    /// Removes entries whose rows are all past the grace, after a tick or if some were `left_over`.
    /// Returns whether some are.
    pub fn expire(&mut self, left_over: bool) -> bool {
        if !self.ticked && !left_over {
            return false;
        }
        let expired = TimeRange::until(self.head.timeline.dropped_before().saturating_sub(1));
        let touched = self
            .state
            .file_index()
            .all()
            .flat_map(|entry_set| entry_set.overlapping(expired));
        let gone = touched
            .filter(|(_, entry)| expired.covers(entry.times.hull()))
            .filter(|(_, entry)| matches!(entry.purge_state(), None | Some(PurgeState::Erased(_))))
            .take(EXPIRIES_PER_VERSION_MAX);
        let gone: Vec<_> = gone.map(|(added, entry)| (added, entry.clone())).collect();
        let is_full = gone.len() == EXPIRIES_PER_VERSION_MAX;
        for (added, entry) in gone {
            self.remove(added, entry);
        }
        is_full
    }

    /// The next state and the write that makes it durable, unless nothing changed.
    pub fn finish(mut self) -> Option<(State, Batch)> {
        if self.batch.is_empty() && !self.ticked {
            return None;
        }
        self.head.totals = self.state.file_index().totals;
        self.batch
            .insert(rows::HEAD_KEY, Some(rows::encode_head(&self.head)));
        let forgotten = self.state.seal(Arc::new(self.head));
        self.batch.extend(
            forgotten
                .into_iter()
                .map(|position| (rows::record_key(position), None)),
        );
        Some((self.state, self.batch))
    }

    fn add(&mut self, entry: &Arc<Entry>) {
        let id = self.head.next_entry;
        self.head.next_entry += 1;
        self.write(Record {
            id,
            added: self.head.version,
            removed: None,
            entry: entry.clone(),
        });
    }

    fn remove(&mut self, added: Position, entry: Arc<Entry>) {
        self.batch.insert(rows::record_key(added), None);
        self.write(Record {
            id: added.id,
            added: added.version,
            removed: Some(self.head.version),
            entry,
        });
    }

    fn write(&mut self, record: Record) {
        self.batch.insert(
            rows::record_key(record.position()),
            Some(rows::encode(&record)),
        );
        self.state.apply(record);
    }
}

impl Draft for Transaction {
    fn snapshot(&self) -> Snapshot {
        self.state.draft(&self.head)
    }

    fn apply(&mut self, Marks { remove, add }: Marks) {
        for entry in remove {
            let added = self.state.file_index().find(&entry);
            self.remove(added.expect("it was taken from this state"), entry);
        }
        add.iter().for_each(|entry| self.add(entry));
    }
}
