//! The random story, while rows are purged and a retention rule comes and goes.
//!
//! The oracle's usual checks hold: no version loses a row that has not been condemned, or has one twice,
//! and a rule hides and drops rows no sooner than the store's retention would. It also checks here what
//! each state of a purge promises.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use itertools::Itertools;
use stratum_model::{
    Entry, Kind, Lineage, Nanos, ObjectName, PurgeMark, PurgeState, Region, RetentionPolicy,
    RetentionRule, Selector, Signal, Tenant, TimeRange, TimeRanges, Version,
};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{
    cluster::{Member, Role},
    faults, late_retries,
    oracle::Oracle,
    row::Row,
    salvage::{self, Files},
    universe::Universe,
    workload::Worker,
};
use crate::{
    DataFiles, Result, Rewrite, Snapshot, SwapOutcome, Tombstones,
    state::{Head, State},
};

/// Each must happen in some run.
pub const EVENTS: [&str; 2] = ["rewrite", "erased purge"];

/// What the oracle knows of purges.
#[derive(Default)]
pub struct Purges {
    /// By the name of their tombstones.
    pub all: BTreeMap<ObjectName, Purge>,
    /// The events whose rows some purge has found.
    pub condemned: HashSet<u64>,
    /// For each purge, the objects that had its rows when it was unlisted.
    to_erase: HashMap<ObjectName, Vec<ObjectName>>,
    has_rules: bool,
    pub has_many_uids: bool,
}

#[derive(Clone)]
pub struct Purge {
    entry: Entry,
    as_of: Version,
    pub rows: Vec<Row>,
}

/// Ids expire, small files travel with their commits, and unknown objects have a long grace.
pub async fn story(universe: Arc<Universe>) {
    prepare(&universe, false);
    purge_among_faults(universe).await;
}

/// The same, but most logs have a uid. Only their ids expire, so that tombstones must answer their retries.
pub async fn with_many_uids(universe: Arc<Universe>) {
    prepare(&universe, false);
    (universe.oracle.lock().purges.get_or_insert_default()).has_many_uids = true;
    purge_among_faults(universe).await;
}

async fn purge_among_faults(universe: Arc<Universe>) {
    universe.oracle.lock().carried = universe.chance(0.5).then(Default::default);
    let (cluster, quiet) =
        faults::begin_with(universe.clone(), Duration::from_hours(1), &[16 << 10]);
    faults::strike_all(&cluster, &quiet).await;
    cluster.expect_service(0, faults::RECOVERY).await;
    quiet.cancel();
    sleep(Duration::from_secs(100)).await;
    let live = universe.oracle.lock().live();
    let mut states = live.values().filter_map(|it| it.purge_state());
    assert_eq!(
        states.find(|it| !matches!(it, PurgeState::Erased(_))),
        None,
        "a purge never ended"
    );
}

pub async fn with_rules(universe: Arc<Universe>) {
    prepare(&universe, true);
    faults::story(universe).await;
}

pub async fn with_recoveries(universe: Arc<Universe>) {
    prepare(&universe, false);
    salvage::story(universe).await;
}

pub fn prepare(universe: &Universe, has_rules: bool) {
    late_retries::shorten_window(universe);
    let mut oracle = universe.oracle.lock();
    oracle.skips_rebuilds = true;
    oracle.purges = Some(Purges {
        has_rules,
        ..Purges::default()
    });
}

pub fn put_to_work(member: &Member, quiet: &CancellationToken) {
    let has_rules = member
        .worker
        .universe
        .oracle
        .lock()
        .purges
        .as_ref()
        .map(|it| it.has_rules);
    if has_rules.is_none() || member.role == Role::Ingest {
        return;
    }
    member.keep_doing(
        15_000,
        quiet,
        |worker| async move { worker.begin_purge().await },
    );
    member.keep_doing(2000, &CancellationToken::new(), |worker| async move {
        worker.remove().await
    });
    if has_rules == Some(true) {
        member.keep_doing(30_000, quiet, |worker| async move {
            worker.change_rules().await
        });
    }
}

/// The times before which the rules of a `head` hide every row, and have dropped every row.
pub fn horizons(head: &Head) -> [Nanos; 2] {
    horizons_in(&State::default().draft(head))
}

pub fn horizons_in(snapshot: &Snapshot) -> [Nanos; 2] {
    [Snapshot::hidden_by_rules, Snapshot::dropped_by_rules].map(|of| {
        let all = of(snapshot, &Tenant::default(), Signal::Logs).into_iter();
        all.map(|it| it.before).fold(Nanos::MIN, Ord::max)
    })
}

pub fn data_files(snapshot: &Snapshot) -> Vec<Arc<Entry>> {
    snapshot
        .entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL)
        .collect()
}

impl Worker {
    /// Of some rows of one file.
    async fn begin_purge(&self) -> Result<()> {
        let snapshot = self.catalog.fresh_snapshot().await?;
        let Some(file) = self.universe.pick(&data_files(&snapshot)) else {
            return Ok(());
        };
        self.purge_from(&file, &snapshot).await
    }

    pub async fn purge_from(&self, file: &Entry, snapshot: &Snapshot) -> Result<()> {
        let mut rows = self
            .bucket
            .download(file.object.clone())
            .await?
            .unwrap_or_default();
        let lot = self.universe.roll(0..3);
        rows.retain(|row| row.text % 3 == lot);
        let (now, as_of) = (self.catalog.clock()?.now, snapshot.version());
        let entry = Entry {
            object: self
                .catalog
                .new_object(&Tenant::default(), Kind::Tombstones)?,
            rows: rows.len() as u64,
            times: TimeRanges::of_times(rows.iter().map(|it| it.time).chain([now])),
            covered: false,
            purge: Some(PurgeMark::State(PurgeState::Running, now).into()),
            ..file.clone()
        };
        self.catalog.check_name(&entry.object).await?;
        {
            let mut oracle = self.universe.oracle.lock();
            oracle.uploaded(entry.object.clone(), Vec::new());
            let purges = oracle.purges.get_or_insert_default();
            purges.condemned.extend(rows.iter().map(|it| it.event));
            purges.all.insert(
                entry.object.clone(),
                Purge {
                    entry: entry.clone(),
                    as_of,
                    rows,
                },
            );
        }
        self.catalog.begin_purge(&entry).await.map(drop)
    }

    /// One round of one purge, as a compactor's. It claims nothing, so that it races with everything.
    pub async fn remove(&self) -> Result<()> {
        let Some(snapshot) = self.catalog.local_snapshot() else {
            return Ok(());
        };
        if snapshot
            .all_purges()
            .any(|it| matches!(it.purge_state(), Some(PurgeState::Erased(_))))
        {
            self.universe.note("erased purge");
        }
        let running = snapshot
            .all_purges()
            .filter(|it| it.purge_state() == Some(PurgeState::Running));
        let Some(purge) = self.universe.pick(&running.cloned().collect_vec()) else {
            return Ok(());
        };
        let Purge {
            rows: purged,
            as_of,
            ..
        } = self.universe.oracle.lock().purge(&purge.object).clone();
        let mut files = data_files(&snapshot);
        files.retain(|file| {
            file.oldest_version() < as_of
                && purged
                    .iter()
                    .any(|it| file.times.overlaps(TimeRange::at(it.time)))
        });
        let mut is_clean = true;
        for input in files {
            let Some(rows) = self.bucket.download(input.object.clone()).await? else {
                return Ok(());
            };
            let (removed, kept): (Vec<_>, Vec<_>) =
                rows.into_iter().partition(|it| purged.contains(it));
            if removed.is_empty() {
                continue;
            }
            is_clean = false;
            let output = match kept.is_empty() {
                true => None,
                false => Some(self.upload(kept, Lineage::of_merge([&input])).await?.into()),
            };
            let removed = Region::of(removed.iter().map(|it| ("", it.time)));
            if self
                .catalog
                .rewrite(Rewrite {
                    input,
                    output,
                    removed,
                    is_purge: true,
                })
                .await?
                == SwapOutcome::Swapped
            {
                self.universe.note("rewrite");
            }
        }
        if is_clean {
            let removed = purge.with_purge_state(PurgeState::Removed);
            self.catalog.swap(vec![purge], vec![removed]).await?;
        }
        Ok(())
    }

    async fn change_rules(&self) -> Result<()> {
        let rule = RetentionRule {
            tenant: Some(Tenant::default()),
            signal: None,
            query: String::new(),
            selector: Selector::ALL,
            retention: self.universe.millis(5000..30_000),
        };
        if self
            .catalog
            .local_snapshot()
            .is_some_and(|it| horizons_in(&it)[1] > it.dropped_before())
        {
            self.universe.note("floor of a rule");
        }
        let rules = Vec::from_iter(self.universe.chance(0.7).then_some(rule));
        (self.catalog)
            .set_retention_policy(RetentionPolicy {
                default: Duration::from_hours(24),
                rules,
            })
            .await
    }
}

impl Oracle {
    pub fn purge(&self, tombstones: &ObjectName) -> &Purge {
        &self.purges.as_ref().expect("rows are purged").all[tombstones]
    }

    pub fn is_condemned(&self, event: u64) -> bool {
        self.purges
            .as_ref()
            .is_some_and(|it| it.condemned.contains(&event))
    }

    /// Of the newest version.
    pub fn check_purges(&mut self) {
        let live = self.live();
        for tombstones in live
            .values()
            .filter(|it| it.object.kind == Kind::Tombstones)
        {
            let (name, state) = (&tombstones.object, tombstones.purge_state());
            let mut purged = self.purge(name).rows.clone();
            purged.retain(|it| !self.may_be_doubled.contains(&it.event));
            let tainted = self
                .objects
                .iter()
                .filter(|it| it.1.iter().any(|row| purged.contains(row)));
            let tainted = tainted.map(|it| it.0.clone()).collect_vec();
            let is_listed = tainted.iter().any(|it| live.contains_key(it));
            assert!(
                state == Some(PurgeState::Running) || !is_listed,
                "rows of {name} are back"
            );
            let to_erase = &mut self.purges.get_or_insert_default().to_erase;
            match state {
                Some(PurgeState::Unlisted(_)) => {
                    _ = to_erase.entry(name.clone()).or_insert(tainted)
                }
                Some(PurgeState::Erased(_)) => {
                    let left = to_erase
                        .remove(name)
                        .into_iter()
                        .flatten()
                        .find(|it| tainted.contains(it));
                    assert_eq!(left, None, "{name} is not erased");
                }
                _ => drop(to_erase.remove(name)),
            }
        }
    }
}

/// As a recovery reads them.
pub struct Recovered(pub Purge, pub Files);

#[async_trait]
impl Tombstones for Recovered {
    fn entry(&self) -> &Entry {
        &self.0.entry
    }

    fn as_of(&self) -> Version {
        self.0.as_of
    }

    async fn ids(&self) -> Result<Vec<bytes::Bytes>> {
        Ok(Vec::new())
    }

    async fn takes_whole(&self, file: &Arc<Entry>) -> Result<bool> {
        let oracle = self.1.0.oracle.lock();
        Ok(oracle.objects[&file.object]
            .iter()
            .all(|it| self.0.rows.contains(it)))
    }

    async fn apply(
        &self,
        input: &Arc<Entry>,
        _: Option<&crate::LostTry>,
        name: ObjectName,
    ) -> Result<Option<Rewrite>> {
        let Self(Purge { rows: purged, .. }, files) = self;
        let rows = files.0.oracle.lock().objects[&input.object].clone();
        let verdicts = rows.iter().map(|it| purged.contains(it)).collect_vec();
        if !verdicts.contains(&true) {
            return Ok(None);
        }
        files.0.note("recovery that purges again");
        Ok(Some(Rewrite {
            input: input.clone(),
            output: match verdicts.contains(&false) {
                true => Some(files.cut(input, &verdicts, &[], name).await?.into()),
                false => None,
            },
            removed: Region::of(purged.iter().map(|it| ("", it.time))),
            is_purge: true,
        }))
    }
}

#[test]
fn an_object_that_cannot_be_deleted_holds_up_only_a_purge_of_its_own_rows() {
    for (seed, has_its_rows) in (0..6).zip([false, true].into_iter().cycle()) {
        let run = super::cluster::simulate(seed, |universe| async move {
            prepare(&universe, false);
            let settings = crate::Settings {
                grace: Duration::from_hours(1),
                ..super::scenarios::soon_collected()
            };
            let cluster = super::cluster::Cluster::new(universe.clone(), settings);
            let mut worker = cluster.start(0, Role::All).worker;
            // The first file is replaced by a merge, and after a restart the second by a purge.
            for round in 0..2 {
                worker.catalog.ready().await;
                let rows = (0..3).map(|text| Row {
                    text,
                    ..Row::new(3 * round + text, universe.true_time())
                });
                let file = worker
                    .upload(rows.collect(), Lineage::default())
                    .await
                    .unwrap();
                worker
                    .catalog
                    .commit(file.clone(), Arc::default())
                    .await
                    .unwrap();
                if has_its_rows == (round == 1) {
                    universe.stored.lock().held = Some(file.object.clone());
                }
                if round == 0 {
                    let (rows, inputs) = (
                        worker.bucket.download(file.object.clone()).await,
                        vec![Arc::new(file)],
                    );
                    let merged = worker
                        .upload(rows.unwrap().unwrap(), Lineage::of_merge(&inputs))
                        .await;
                    let mut merged = vec![merged.unwrap()];
                    worker.catalog.hand_on_age(&inputs, &mut merged);
                    worker.catalog.swap(inputs, merged).await.unwrap();
                    sleep(Duration::from_secs(100)).await;
                    worker = cluster.start(0, Role::All).worker;
                } else {
                    let snapshot = worker.catalog.fresh_snapshot().await.unwrap();
                    worker.purge_from(&file, &snapshot).await.unwrap();
                }
            }
            let is_erased = async || {
                for _ in 0..100 {
                    worker.remove().await.unwrap();
                    sleep(Duration::from_secs(1)).await;
                }
                universe.seen.lock().contains("erased purge")
            };
            assert_eq!(is_erased().await, !has_its_rows);
            universe.stored.lock().held = None;
            assert!(is_erased().await);
        });
        assert_eq!(run.failure, None, "seed {seed}");
    }
}
