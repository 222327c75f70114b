//! Knows the truth, from watching what reaches the bucket, and panics when it or anyone's answer
//! breaks an invariant.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use imbl::OrdMap;
use itertools::Itertools;
use stratum_model::{
    Entry, HOUR, Kind, Nanos, ObjectName, SECOND, Signal, Tenant, TimeRange, Version, nanos,
};
use tokio::time::Instant;

use super::{
    rebuilding::{Evidence, Expected},
    removals,
    row::Row,
};
use crate::{
    Clock, Recovery, Upload,
    env::Batch,
    leader::rows,
    provenance::{Epoch, has_file},
    settings::Settings,
    state::{Head, Record, Revision, Snapshot},
};

/// Clocks that run up to 3% fast shorten every wait by as much.
const DRIFT: f64 = 1.04;

struct Truth {
    epoch: u64,
    live: OrdMap<ObjectName, Arc<Entry>>,
    expired_before: Nanos,
    dropped_before: Nanos,
    /// Below a rule's floor, a file waits for its first merge and for the files that overlap it.
    dropped_by_retention: Nanos,
    retention: Duration,
    uptime: Duration,
    durable_at: Instant,
}

#[derive(Default)]
pub struct Oracle {
    /// Whether some monotonic clock may stand still. Then reads are promised nothing that depends
    /// on time.
    pub clocks_may_stop: bool,
    /// How far the cluster's own time may have drifted ahead, which shows only while the bucket's
    /// clock is wrong.
    pub drift_unchecked: Duration,
    pub grace: Duration,
    /// A store that is created under a clock that is behind has no other to stamp by, until it has
    /// adopted the right time. This is the last of its versions before that.
    pub misdated_through: Option<Version>,
    /// The shortest that any version has had.
    retention_min: Option<Duration>,
    /// The last version to have had a retention when that was acknowledged.
    retention_acknowledged: Option<Version>,
    /// Objects that no node uploaded, and when they appeared.
    strangers: HashMap<ObjectName, Instant>,
    /// Those that are of no history that the catalog knows. No run lasts until they expire.
    foreign: HashSet<ObjectName>,
    /// What was put back after a recovery had given it up, and then left out for equal rows. Those are no
    /// proof, so it is kept until it expires.
    pub put_back: HashSet<ObjectName>,
    /// What a recovery has named as damaged, and had no entry for. It is kept until it expires, for a
    /// sound copy may take its place.
    pub given_up: HashSet<String>,
    /// Whether a node may have heard of versions of a copy of the store.
    pub has_copies: bool,
    pub objects: BTreeMap<ObjectName, Vec<Row>>,
    /// The files that have travelled with their commits. `None` in a story in which none does.
    pub carried: Option<HashMap<ObjectName, (Upload, Vec<Row>)>>,
    /// Those of `objects` that the metadata DB holds, and the bucket does not.
    pub only_logged: BTreeSet<ObjectName>,
    /// Each with whether it can still describe itself.
    pub damaged: BTreeMap<ObjectName, bool>,
    pub evidence: Evidence,
    /// In a story that really loses the catalog.
    pub skips_rebuilds: bool,
    /// Until [`Self::recovered`].
    pub is_recovering: bool,
    /// The version of the last recovery.
    recovered: Version,
    /// A recovery that lacks `commits/` may set that horizon back, which brings no row back.
    ever_dropped_before: Nanos,
    acknowledged_events: BTreeSet<u64>,
    /// Those that a reply counted as rejected, since they equal rows whose ids a recovery had lost.
    pub rejected_events: HashSet<u64>,
    /// Events that a recovery has doubled, or whose ids were lost.
    pub may_be_doubled: HashSet<u64>,
    /// `None` in a story without any.
    pub purges: Option<removals::Purges>,
    /// In a story that loses them while nodes run.
    pub loses_ids: bool,
    last_rebuilt: (usize, Option<Version>, usize, Nanos, u64),
    versions: BTreeMap<Version, Truth>,
    /// The time of each event's latest row, and the version that stored it.
    stored: HashMap<u64, (Nanos, Version)>,
    ever_listed: HashSet<ObjectName>,
    refused: HashSet<ObjectName>,
    /// When the newest version known to have been acknowledged rose, and to what.
    acknowledged: Vec<(Instant, Version)>,
    read_until: HashMap<ObjectName, Instant>,
}

/// The times before which rows are hidden, and dropped.
fn horizons(head: &Head) -> [Nanos; 2] {
    let [hidden, dropped] = removals::horizons(head);
    [
        hidden.max(head.expired_before()),
        dropped.max(head.timeline.dropped_before()),
    ]
}

impl Oracle {
    pub fn uploaded(&mut self, object: ObjectName, rows: Vec<Row>) {
        assert!(
            self.objects.insert(object, rows).is_none(),
            "a name was used twice"
        );
    }

    /// Returns whether it is new. Both its ingester and several leaders may store it.
    pub fn store_carried(&mut self, object: &ObjectName) -> bool {
        let (upload, rows) = self.carried.as_ref().expect("files are carried")[object].clone();
        self.evidence.uploads.insert(object.clone(), upload);
        self.objects.insert(object.clone(), rows).is_none()
    }

    /// How a file describes itself, in the bucket or within its commit.
    pub fn upload(&self, object: &ObjectName) -> &Upload {
        let carried = || &self.carried.as_ref().expect("it was uploaded")[object].0;
        self.evidence.uploads.get(object).unwrap_or_else(carried)
    }

    pub fn in_bucket(&self, object: &ObjectName) -> Option<&Vec<Row>> {
        (self.objects.get(object)).filter(|_| !self.only_logged.contains(object))
    }

    pub fn listing(&self) -> Vec<ObjectName> {
        let objects = self.objects.keys().cloned();
        objects
            .filter(|it| !self.only_logged.contains(it))
            .collect()
    }

    /// A node has named a file. With another tag it would never be collected, were it not committed.
    pub fn named(&self, object: &ObjectName) {
        let versions = self.versions.range(object.began..).take(2);
        let epochs = versions.map(|(&version, it)| Epoch {
            untagged_before: Version(0),
            is_skipped: false,
            id: it.epoch,
            first: version,
            last: version,
            has_tags: true,
        });
        assert!(
            self.has_copies
                || !self.versions.contains_key(&object.began)
                || has_file(&epochs.collect_vec(), object),
            "{object} has the tag of another epoch"
        );
    }

    /// Checks what would be rebuilt, were the catalog lost now. Returns the hard cases that it met.
    pub fn check_rebuild(&mut self) -> Vec<&'static str> {
        let last = self.versions.values().next_back();
        let dropped_before = last.map_or(Nanos::MIN, |last| last.dropped_before);
        // Each step adds or deletes one object, changes the checkpoint or the ids, or stores or drops more.
        let now = (
            self.objects.len(),
            self.evidence.newest_version(),
            self.stored.len(),
            dropped_before,
            self.evidence.ids.changes,
        );
        if std::mem::replace(&mut self.last_rebuilt, now) == now {
            return Vec::new();
        }
        self.evidence.check(&Expected {
            objects: &self.objects,
            stored: &self.stored,
            dropped_before,
        })
    }

    pub fn appeared(&mut self, object: ObjectName) {
        self.strangers.insert(object.clone(), Instant::now());
        self.uploaded(object, Vec::new());
    }

    pub fn appeared_from_elsewhere(&mut self, object: ObjectName) {
        self.foreign.insert(object.clone());
        self.appeared(object);
    }

    pub fn first_revision(&self) -> Revision {
        let (&version, &Truth { epoch, .. }) =
            self.versions.first_key_value().expect("a node has led");
        Revision { version, epoch }
    }

    pub fn newest_object(&self) -> Option<ObjectName> {
        self.listing().into_iter().max_by_key(|object| object.began)
    }

    pub fn deleted(&mut self, object: &ObjectName) {
        assert!(
            !self.foreign.contains(object),
            "deleted {object}, of another history"
        );
        let age = self
            .strangers
            .get(object)
            .map(|since| since.elapsed().mul_f64(DRIFT));
        assert!(
            age.is_none_or(|age| age >= self.grace),
            "deleted the unknown {object} too soon"
        );
        assert!(
            !self.live().contains_key(object),
            "deleted the live {object}"
        );
        let is_being_read = self
            .read_until
            .get(object)
            .is_some_and(|&until| Instant::now() < until);
        assert!(
            !is_being_read,
            "deleted {object} while a query may be reading it"
        );
        self.objects.remove(object);
    }

    /// Checks that the version this write makes holds each row exactly once, and has lost none but
    /// to expiry.
    pub fn became_durable(&mut self, batch: &Batch, now: Nanos) {
        let Some(Some(head)) = batch.get(&rows::HEAD_KEY).filter(|_| !self.is_recovering) else {
            return;
        };
        let head: Head = rows::decode(head).unwrap();
        let (version, [expired_before, dropped_before]) = (head.version, horizons(&head));
        assert_eq!(
            version.0,
            self.recovered.0.max(1) + self.versions.len() as u64,
            "versions must follow each other"
        );
        self.check_horizons(&head, now);
        if self.misdated_through == Some(Version(version.0 - 1))
            && head.clock.time(head.uptime) < now - HOUR
        {
            self.misdated_through = Some(version);
        }
        let records = batch
            .iter()
            .filter(|(key, _)| key[0] == b'e')
            .filter_map(|(_, value)| value.as_ref());
        let records: Vec<Record> = records.map(|value| rows::decode(value).unwrap()).collect();
        assert!(
            self.only_logged.is_empty(),
            "{version} follows a version that lacks a file"
        );
        if let Some(Some(row)) = batch.get(&rows::LOGGED_FILES_KEY) {
            // Their contents are encrypted. The bucket checks those that are uploaded from here.
            let (logged,): (Vec<(ObjectName, bytes::Bytes)>,) = rows::decode(row).unwrap();
            for object in records.iter().map(|it| &it.entry.object) {
                if logged.iter().any(|it| it.0 == *object) && self.store_carried(object) {
                    self.only_logged.insert(object.clone());
                }
            }
        }
        if let Some(Some(row)) = batch.get(&rows::id_pack_key(version)) {
            let pack = self.evidence.pack_of(row);
            self.evidence.ids.became_durable(&pack.ids);
        }
        let kept = |objects: &BTreeMap<_, Vec<Row>>, object| -> Vec<Row> {
            let rows = objects
                .get(object)
                .unwrap_or_else(|| panic!("{version} lists the missing {object}"));
            rows.iter()
                .filter(|row| row.time >= dropped_before)
                .copied()
                .collect()
        };
        let (mut live, mut moved) = (self.live(), HashSet::new());
        for Record { entry, added, .. } in records.iter().filter(|record| record.removed.is_some())
        {
            if *added < version {
                assert_eq!(
                    live.remove(&entry.object).as_ref(),
                    Some(entry),
                    "removed what was not live"
                );
                moved.extend(kept(&self.objects, &entry.object));
            }
        }
        for Record { entry, removed, .. } in records.iter().filter(|record| record.added == version)
        {
            assert!(
                !self.refused.contains(&entry.object),
                "{} was refused, and now is added",
                entry.object
            );
            self.ever_listed.insert(entry.object.clone());
            for row in &self.objects.get(&entry.object).cloned().unwrap_or_default() {
                // A row that is past the grace on arrival counts as stored, and does not count
                // twice.
                if row.time < dropped_before {
                    self.stored.entry(row.event).or_insert((row.time, version));
                }
            }
            if removed.is_some() {
                continue;
            }
            assert!(
                live.insert(entry.object.clone(), entry.clone()).is_none(),
                "{} is listed twice",
                entry.object
            );
            for row in kept(&self.objects, &entry.object)
                .into_iter()
                .filter(|row| !moved.remove(row))
            {
                let earlier = self.stored.insert(row.event, (row.time, version));
                assert!(
                    earlier.is_none_or(|(time, _)| time < dropped_before)
                        || self.may_be_doubled.contains(&row.event),
                    "{version} holds {row:?} twice"
                );
            }
        }
        moved.retain(|row| !self.is_condemned(row.event));
        assert!(moved.is_empty(), "{version} lost {moved:?}");
        self.versions.insert(
            version,
            Truth {
                epoch: head.epoch,
                live,
                expired_before,
                dropped_before,
                dropped_by_retention: head.timeline.dropped_before(),
                retention: head.retention,
                uptime: head.uptime,
                durable_at: Instant::now(),
            },
        );
        if self.purges.is_some() {
            self.check_purges();
        }
    }

    /// Checks that a recovery has kept every event, or named a file that has it. Returns the time from
    /// which it had to, and the latest stamp of each event in those files.
    pub fn check_recovery(&self, head: &Head, recovery: &Recovery) -> (Nanos, HashMap<u64, Nanos>) {
        let (is_sure, dropped_before) =
            (recovery.warnings.is_empty(), head.timeline.dropped_before());
        let last = self.versions.values().next_back().expect("nodes have run");
        assert!(
            dropped_before <= last.expired_before,
            "dropped rows that had not expired"
        );
        let kept_since = (dropped_before.max(last.dropped_before)).max(self.ever_dropped_before);
        let files = recovery.live.iter().map(|it| &it.object);
        let rows = files
            .chain(&recovery.unreadable)
            .flat_map(|it| &self.objects[it]);
        let rows = rows.sorted_by_key(|row| row.time).collect_vec();
        let copies = rows.iter().filter(|row| row.time >= kept_since);
        let copies = copies.counts_by(|row| row.event);
        let newest: HashMap<_, _> = rows.iter().map(|row| (row.event, row.time)).collect();
        for event in &self.acknowledged_events {
            let (time, copies) = (self.stored[event].0, copies.get(event).copied());
            assert!(
                time < kept_since
                    || copies.is_some()
                    || self.is_condemned(*event)
                    || !is_sure && newest.contains_key(event),
                "a recovery lost event {event}"
            );
            if is_sure && !self.may_be_doubled.contains(event) {
                assert!(copies <= Some(1), "a recovery doubled event {event}");
                // Once its row is purged, only that of an earlier try may be left, which had been dropped.
                let is_purged = copies.is_none() && self.is_condemned(*event);
                let stamp =
                    (newest.get(event).copied()).filter(|_| time >= kept_since && !is_purged);
                assert!(
                    stamp.is_none_or(|it| it >= time),
                    "event {event} would expire early"
                );
            }
        }
        (kept_since, newest)
    }

    /// Checks a recovery that has given up no file, and goes on from its version.
    pub fn recovered(&mut self, head: &Head, recovery: &Recovery, has_lost_ids: bool) {
        assert_eq!(recovery.unreadable, []);
        let (version, is_sure) = (head.version, recovery.warnings.is_empty());
        let dropped_before = head.timeline.dropped_before();
        let (kept_since, newest) = self.check_recovery(head, recovery);
        self.ever_dropped_before = kept_since;
        let condemned = self.purges.as_ref().map(|it| &it.condemned);
        self.stored.retain(|event, (time, _)| {
            *time < kept_since
                || newest.contains_key(event)
                || condemned.is_some_and(|it| it.contains(event))
        });
        for (&event, &time) in &newest {
            let stored = self.stored.entry(event).or_insert((time, version));
            stored.0 = time;
        }
        if has_lost_ids || !is_sure {
            self.may_be_doubled.extend(self.stored.keys());
        }
        let truth = Truth {
            epoch: head.epoch,
            live: (recovery
                .live
                .iter()
                .map(|it| (it.object.clone(), it.clone())))
            .collect(),
            expired_before: head.expired_before(),
            dropped_before,
            dropped_by_retention: head.timeline.dropped_before(),
            retention: head.retention,
            uptime: head.uptime,
            durable_at: Instant::now(),
        };
        (self.versions, self.recovered) = ([(version, truth)].into(), version);
        for object in std::mem::take(&mut self.only_logged) {
            assert!(
                !self.live().contains_key(&object),
                "recovered the missing {object}"
            );
            self.objects.remove(&object);
        }
        self.refused.clear();
        self.read_until.clear();
        self.is_recovering = false;
        self.check_purges();
    }

    /// No row may be hidden early by the true time and this version's retention, unless it has been
    /// dropped. So a longer retention must bring rows back at once. And none may be dropped before
    /// it has been expired for the grace period, both in uptime and in true time.
    fn check_horizons(&mut self, head: &Head, now: Nanos) {
        let [expired_before, dropped_before] = horizons(head);
        let policy = head.rules.policy(head.retention);
        let retention = policy
            .rules
            .first()
            .map_or(policy.default, |it| it.retention);
        let last = self.versions.values().next_back();
        assert!(
            last.is_none_or(|last| dropped_before >= last.dropped_before),
            "dropped rows came back"
        );
        assert!(expired_before >= dropped_before, "dropped rows are shown");
        let due = now - nanos(retention) + 3 * SECOND + nanos(self.drift_unchecked);
        assert!(
            expired_before <= due.max(dropped_before),
            "rows expired early, or did not come back"
        );
        let newest_first = self.versions.values().rev();
        let by_uptime = newest_first
            .clone()
            .take_while_inclusive(|it| it.uptime + self.grace > head.uptime);
        let by_true_time =
            newest_first.take_while(|it| it.durable_at.elapsed().mul_f64(DRIFT) < self.grace);
        assert!(
            by_uptime
                .chain(by_true_time)
                .all(|it| dropped_before <= it.expired_before),
            "rows were dropped within the grace"
        );
        self.retention_min = self.retention_min.into_iter().chain([head.retention]).min();
    }

    /// An ingester that has heard of `version` is about to go by `clock`, and must turn no timely
    /// record away for good.
    pub fn check_clock(&self, clock: &Clock, version: Option<Version>, now: Nanos) {
        // A node that is cut off carries the time on by its own clock, 3% fast for a minute.
        let slack = 5 * SECOND + nanos(self.drift_unchecked);
        let oldest_due = now - nanos(self.retention_min.unwrap_or_default()) + slack;
        assert!(
            clock.oldest_retryable <= oldest_due,
            "timely records are called too old"
        );
        assert!(
            clock.newest_accepted >= now,
            "timely records are called too new"
        );
        assert!(
            clock.now > now - HOUR || self.misdated_through.is_some_and(|it| version <= Some(it)),
            "records are stamped with a time long past"
        );
    }

    /// The `event` states no time, so no row can show that it is a retry.
    pub fn was_stamped(&mut self, event: u64) {
        self.may_be_doubled.extend(self.loses_ids.then_some(event));
    }

    pub fn has_dropped(&self, event: u64, dropped_before: Nanos) -> bool {
        (self.stored.get(&event)).is_some_and(|it| it.0 < dropped_before)
    }

    pub fn has_stored(&self, event: u64) -> bool {
        self.stored.contains_key(&event)
    }

    /// Whether a file in the bucket has a row of that time and text.
    pub fn has_line_like(&self, row: &Row) -> bool {
        let mut rows = self.objects.values().flatten();
        rows.any(|it| (it.time, it.text) == (row.time, row.text))
    }

    pub fn acknowledged(&mut self, event: u64) {
        if self.rejected_events.contains(&event) && !self.has_stored(event) {
            return;
        }
        self.acknowledged_events.insert(event);
        let (_, version) = *self
            .stored
            .get(&event)
            .unwrap_or_else(|| panic!("acknowledged event {event}, not stored"));
        if self
            .acknowledged
            .last()
            .is_none_or(|&(_, newest)| newest < version)
        {
            self.acknowledged.push((Instant::now(), version));
        }
    }

    pub fn acknowledged_retention(&mut self, retention: Duration) {
        let mut versions = self.versions.iter();
        let version = versions.rfind(|it| it.1.retention == retention);
        self.retention_acknowledged = self.retention_acknowledged.max(version.map(|it| *it.0));
    }

    /// That of the version before `last`, unless a later one has been acknowledged.
    pub fn retention_if_undone(&self, last: Version) -> Option<Duration> {
        let before = self.versions.get(&Version(last.0 - 1))?;
        (self.retention_acknowledged < Some(last)).then_some(before.retention)
    }

    /// Rows before this time have been dropped for good, by this catalog or a lost one.
    pub fn ever_dropped_before(&self) -> Nanos {
        let last = self.versions.values().next_back().expect("nodes have run");
        last.dropped_before.max(self.ever_dropped_before)
    }

    /// A writer was told whether the new object that it uploaded was added.
    pub fn told(&mut self, object: &ObjectName, was_added: bool) {
        // A recovery keeps whatever may have been committed.
        if object.began < self.recovered {
            return;
        }
        assert_eq!(
            self.ever_listed.contains(object),
            was_added,
            "the outcome for {object} was untrue"
        );
        assert!(
            !self.only_logged.contains(object),
            "{object} was acknowledged before its upload"
        );
        if !was_added {
            self.refused.insert(object.clone());
        }
    }

    /// A query that began at `asked` was given this snapshot, and may now read it until its
    /// timeout.
    pub fn read(&mut self, snapshot: &Snapshot, asked: Instant, settings: &Settings) {
        let version = snapshot.version();
        if version < self.recovered {
            return;
        }
        let truth = self
            .versions
            .get(&version)
            .unwrap_or_else(|| panic!("read {version}, which is not durable"));
        let mut listed: Vec<_> = snapshot
            .entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL)
            .collect();
        listed.sort_by(|a, b| a.object.cmp(&b.object));
        assert!(
            listed
                .iter()
                .eq(truth.live.values().filter(|it| it.purge_state().is_none())),
            "snapshot {version} lists the wrong files"
        );
        assert_eq!(
            snapshot
                .expired_before()
                .max(removals::horizons_in(snapshot)[0]),
            truth.expired_before,
            "snapshot {version} has the wrong expiry"
        );
        assert_eq!(
            snapshot.totals_of_all().rows,
            listed.iter().map(|entry| entry.rows).sum::<u64>()
        );

        let deadline = asked + settings.query_timeout_max.div_f64(DRIFT);
        if Instant::now() < deadline && !self.clocks_may_stop {
            for entry in listed {
                assert!(
                    self.in_bucket(&entry.object).is_some(),
                    "snapshot {version} lists a deleted object"
                );
                let until = self
                    .read_until
                    .entry(entry.object.clone())
                    .or_insert(deadline);
                *until = deadline.max(*until);
            }
        }
    }

    pub fn check_freshness(&self, snapshot: &Snapshot, asked: Instant, settings: &Settings) {
        let allowance = if snapshot.is_stale() {
            settings.stale_limit.mul_f64(DRIFT)
        } else {
            Duration::ZERO
        };
        let due = self
            .acknowledged
            .iter()
            .rfind(|(at, _)| *at + allowance < asked)
            .map(|&(_, version)| version);
        let is_fresh = Some(snapshot.version()) >= due;
        assert!(
            is_fresh || self.clocks_may_stop && snapshot.is_stale(),
            "{snapshot:?}, stale: {}, misses {due:?}",
            snapshot.is_stale()
        );
    }

    /// A query that began at `asked` was given a snapshot, which has now been refused as expired.
    pub fn check_expiry(&self, version: Version, asked: Instant, settings: &Settings) {
        let has_lasted = asked.elapsed().mul_f64(DRIFT) >= settings.snapshot_lifetime;
        assert!(
            has_lasted || self.clocks_may_stop || version < self.recovered,
            "snapshot {version} expired after {:?}",
            asked.elapsed()
        );
    }

    /// Every object must be listed by a version that was current within `delay`, and no expired
    /// file may be left.
    pub fn check_collected(&self, delay: Duration) {
        let recent = self
            .versions
            .values()
            .rev()
            .take_while(|truth| truth.durable_at.elapsed() < delay);
        let needed: BTreeSet<_> = recent.flat_map(|truth| truth.live.keys()).collect();
        let left: Vec<_> = self
            .objects
            .keys()
            .filter(|object| !needed.contains(object) && !self.foreign.contains(object))
            .filter(|object| !self.put_back.contains(object))
            .filter(|object| !self.given_up.contains(&object.to_string()))
            .collect();
        assert!(left.is_empty(), "never collected {left:?}");
        let last = self
            .versions
            .values()
            .next_back()
            .expect("something was written");
        assert!(
            last.live
                .values()
                // A purge is listed until it has ended.
                .filter(|it| matches!(
                    it.purge_state(),
                    None | Some(stratum_model::PurgeState::Erased(_))
                ))
                .all(|entry| entry.times.hull().max >= last.dropped_by_retention),
            "kept an expired file"
        );
        assert!(
            self.misdated_through.as_ref() < self.versions.keys().next_back(),
            "never adopted the right time"
        );
        let long_ago = last.uptime.saturating_sub(self.grace + delay);
        let since = self
            .versions
            .values()
            .rev()
            .take_while(|truth| truth.uptime >= long_ago);
        let due = since.map(|truth| truth.expired_before).min();
        let is_overdue = |entry: &Arc<Entry>| {
            let rows = self.objects[&entry.object].iter();
            rows.map(|row| row.time)
                .any(|time| time >= last.dropped_before && Some(time) < due)
        };
        assert!(
            !last.live.values().any(is_overdue),
            "kept expired rows long past the grace"
        );
    }

    pub fn live_at(&self, version: Version) -> OrdMap<ObjectName, Arc<Entry>> {
        self.versions[&version].live.clone()
    }

    /// The newest version that is known to have been acknowledged.
    pub fn last_acknowledged(&self) -> Version {
        self.acknowledged.last().map(|it| it.1).unwrap_or_default()
    }

    pub fn live(&self) -> OrdMap<ObjectName, Arc<Entry>> {
        self.versions
            .values()
            .next_back()
            .map(|last| last.live.clone())
            .unwrap_or_default()
    }
}
