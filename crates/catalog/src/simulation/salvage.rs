//! The random story, ended three times over by the loss of the catalog, and taken up again after the
//! real `stratum recover`.
//!
//! Any mix of checkpoints, copies of commits, marks, ids and data files is lost, old or damaged too.
//! A recovery may be killed and run again, and a suspended leader may sleep through it.
//!
//! One that is sure must have every acknowledged event once, under the last retention. One that
//! refuses must have changed nothing. It must then succeed once the objects are put back, or else
//! lose nothing when told to keep all. The oracle goes on judging the store that it leaves.

use std::{collections::BTreeMap, iter::once, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use stratum_dedup::SegmentName;
use stratum_model::{Entry, Lineage, ObjectName, TimeRange, TimeRanges};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    bucket::SimulatedBucket,
    cluster::{Cluster, Member},
    faults::{self, put_to_work},
    row::{self, Row},
    scenarios::seconds,
    universe::Universe,
};
use crate::{
    CatalogError, DataFiles, Equality, InDoubt, Lineages, Opened, Recovery, Result, Upload,
    leader::{CopyName, rows},
    provenance::Baseline,
    rebuild::RecoveryWarning,
    recover::recover_in,
    state::Head,
    system::ClusterManifest,
};

const ROUNDS: usize = 3;
const GRACE: Duration = Duration::from_secs(2);
/// The node at which `stratum recover` is run.
pub const OPERATOR: usize = 20;
/// Each must happen in some run.
pub const EVENTS: [&str; 10] = [
    "killed recovery",
    "overlooked leader",
    "recovery after a put back",
    "recovery that cuts a file",
    "recovery that hashes rows",
    "recovery that is sure",
    "recovery that is sure despite harm",
    "recovery that keeps all",
    "recovery that leaves out a refused request",
    "recovery that writes segments",
];

pub async fn story(universe: Arc<Universe>) {
    universe.oracle.lock().skips_rebuilds = true;
    let (cluster, quiet) = faults::begin(universe.clone(), GRACE);
    cluster.clients.lock().always_asks = true;
    let (flakiness, mut backups) = (universe.network.lock().flakiness, Vec::new());
    for _ in 0..ROUNDS {
        universe.network.lock().flakiness = flakiness;
        let backup = async {
            sleep(universe.millis(0..30_000)).await;
            backups.push(Contents::of(&universe));
        };
        futures::join!(backup, faults::strike_all(&cluster, &quiet));
        // Or nothing need show that a backup is old, and the store might as well be all of it.
        for _ in 0..3 {
            cluster.expect_service(0, faults::RECOVERY).await;
        }
        let sleeper = stop(&cluster).await;
        lose_and_recover(&cluster, &backups).await;
        adopt_shards(&universe);
        resume(&cluster, sleeper, &quiet).await;
    }
    faults::end(&cluster, &quiet, GRACE).await;
}

/// A recovery that finds no settings makes one shard of all. Real nodes read that from its manifest as they start.
fn adopt_shards(universe: &Universe) {
    let stored = &mut *universe.stored.lock();
    let manifest: ClusterManifest =
        serde_json::from_slice(&stored.control["cluster/charter.json"]).unwrap();
    stored.id_shards = manifest.settings.id_shards();
}

/// In the middle of their work, and perhaps of a takeover. Returns a leader that is only suspended.
async fn stop(cluster: &Cluster) -> Option<usize> {
    let universe = &cluster.universe;
    if let Some(leader) = (universe.pick(&cluster.leaders())).filter(|_| universe.chance(0.3)) {
        cluster.member(leader).process.kill();
    }
    sleep(universe.millis(0..5000)).await;
    let sleeper = (universe.pick(&cluster.leaders())).filter(|_| universe.chance(0.3));
    for node in cluster.nodes() {
        let Member { process, .. } = cluster.member(node);
        match Some(node) == sleeper {
            true => process.pause(),
            false => process.kill(),
        }
    }
    // Requests that were on their way arrive.
    sleep(seconds(9)).await;
    sleeper
}

async fn resume(cluster: &Cluster, sleeper: Option<usize>, quiet: &CancellationToken) {
    let restart = |node| put_to_work(cluster.start(node, cluster.member(node).role), quiet);
    let others = cluster.nodes().into_iter();
    others.filter(|it| Some(*it) != sleeper).for_each(restart);
    if let Some(node) = sleeper {
        cluster.universe.note("overlooked leader");
        sleep(cluster.universe.millis(0..5000)).await;
        cluster.member(node).process.wake_from_suspension();
        sleep(seconds(10)).await;
        restart(node);
    }
}

/// All that is in the bucket outside `catalog/`.
#[derive(Clone, PartialEq)]
struct Contents {
    control: BTreeMap<String, Bytes>,
    segments: BTreeMap<SegmentName, Bytes>,
    files: BTreeMap<ObjectName, Vec<Row>>,
    /// Each with whether it can still describe itself.
    damaged: BTreeMap<ObjectName, bool>,
}

impl Contents {
    /// Without the lease, and the probes that come with taking it.
    fn of(universe: &Universe) -> Self {
        let (stored, oracle) = (universe.stored.lock(), universe.oracle.lock());
        let mut control = stored.control.clone();
        control.retain(|path, _| !is_of_lease(path));
        Self {
            control,
            segments: stored.id_segments.clone(),
            files: oracle.objects.clone(),
            damaged: oracle.damaged.clone(),
        }
    }

    fn put(&self, universe: &Universe) {
        let (mut stored, mut oracle) = (universe.stored.lock(), universe.oracle.lock());
        stored.control.retain(|path, _| is_of_lease(path));
        stored.control.extend(self.control.clone());
        stored.id_segments = self.segments.clone();
        (oracle.objects, oracle.damaged) = (self.files.clone(), self.damaged.clone());
    }

    /// Spares the only copy of every row.
    fn harmed(&self, universe: &Universe, backups: &[Self]) -> Self {
        let (mut harmed, chance) = (self.clone(), universe.pick(&[0.0, 0.1, 0.3]).unwrap());
        let backup = || &backups[universe.roll(0..backups.len() as u64) as usize];
        let folders: [&[_]; 5] = [
            &["checkpoints/"],
            &["checkpoints/", "spare/"],
            &["commits/", "data/commits/"],
            &["watermark/"],
            &["cluster/", "catalog/"],
        ];
        for folders in folders.into_iter().filter(|_| universe.chance(chance)) {
            let is_in = |path: &String| folders.iter().any(|it| path.starts_with(it));
            // A damaged manifest is refused until it is deleted.
            let may_damage = folders[0] != "cluster/";
            harm(
                universe,
                &mut harmed.control,
                &backup().control,
                is_in,
                may_damage,
            );
        }
        if universe.chance(chance) {
            harm(
                universe,
                &mut harmed.segments,
                &backup().segments,
                |_| true,
                true,
            );
        }
        let live = universe.oracle.lock().live();
        let others = self.files.keys().filter(|it| !live.contains_key(it));
        let others = others.collect_vec();
        for _ in (0..3).filter(|_| universe.chance(chance)) {
            match (universe.pick(&others), universe.roll(0..3)) {
                (None, _) => {}
                (Some(file), 0) => drop(harmed.files.remove(file)),
                (Some(file), how) => drop(harmed.damaged.insert(file.clone(), how == 1)),
            }
        }
        harmed
    }
}

fn is_of_lease(path: &str) -> bool {
    path.starts_with("cluster/lease") || path.starts_with("probe/")
}

/// The objects that are `chosen` are lost, put back from a `backup`, or damaged. Or one of them is.
fn harm<K: Ord + Clone>(
    universe: &Universe,
    objects: &mut BTreeMap<K, Bytes>,
    backup: &BTreeMap<K, Bytes>,
    chosen: impl Fn(&K) -> bool,
    may_damage: bool,
) {
    let how = universe.roll(0..if may_damage { 5 } else { 1 });
    let mut names = objects
        .keys()
        .filter(|it| chosen(it))
        .cloned()
        .collect_vec();
    if how >= 3 {
        names = Vec::from_iter(universe.pick(&names));
    }
    for name in names {
        let mut bytes = objects.remove(&name).expect("it was listed").to_vec();
        if matches!(how, 2 | 3) && !bytes.is_empty() {
            let at = universe.roll(0..bytes.len() as u64) as usize;
            bytes[at] ^= 0x10;
            objects.insert(name, bytes.into());
        }
    }
    if how == 1 {
        objects.extend(backup.clone().into_iter().filter(|it| chosen(&it.0)));
    }
}

async fn lose_and_recover(cluster: &Cluster, backups: &[Contents]) {
    let universe = &cluster.universe;
    let (last_copies, mut retentions) = last_retentions(universe).await;
    universe.oracle.lock().is_recovering = true;
    universe.stored.lock().metadata_db.clear();
    let intact = Contents::of(universe);
    let harmed = intact.harmed(universe, backups);
    let mut worst = harmed.clone();
    let mut live = universe.oracle.lock().live().keys().cloned().collect_vec();
    live.retain(|it| it.kind == stratum_model::Kind::Data);
    if let Some(file) = universe.pick(&live).filter(|_| universe.chance(0.25)) {
        worst.files.remove(&file);
    }
    if universe.chance(0.1) {
        (universe.stored.lock().control).retain(|path, _| !is_of_lease(path));
    }

    worst.put(universe);
    let mut outcome = recover(cluster, InDoubt::Stop).await;
    let mut has_lost_ids = harmed.segments != intact.segments;
    let mut given = &harmed;
    if let Err(refusal) = &outcome {
        assert!(worst != intact, "only the catalog was lost, but: {refusal}");
        assert!(
            worst == Contents::of(universe),
            "a refusal changed the store"
        );
        if universe.chance(0.3) {
            universe.note("recovery after a put back");
            given = &intact;
            intact.put(universe);
            (outcome, has_lost_ids) = (recover(cluster, InDoubt::Stop).await, false);
        } else {
            universe.note("recovery that keeps all");
            harmed.put(universe);
            outcome = recover(cluster, InDoubt::KeepAll).await;
        }
    } else if worst == intact {
        universe.note("recovery that is sure");
    } else {
        universe.note("recovery that is sure despite harm");
    }

    let mut recovery = outcome.unwrap();
    note_given_up(universe, &recovery);
    if recovery.refused > 0 {
        universe.note("recovery that leaves out a refused request");
    }
    let Recovery { retention, .. } = recovery;
    if !(last_copies.iter()).any(|it| given.control.contains_key(&it.path())) {
        let oracle = universe.oracle.lock();
        retentions.extend(oracle.retention_if_undone(last_copies[0].version));
    }
    assert!(
        retentions.contains(&retention)
            || !recovery.warnings.is_empty() && retention > Duration::from_hours(10_000),
        "the retention is {retention:?}, and was one of {retentions:?}"
    );
    if put_back_unreadable(universe, &recovery, &intact, backups) {
        let head = rows::decode(&universe.stored.lock().metadata_db[&rows::HEAD_KEY]).unwrap();
        universe.oracle.lock().check_recovery(&head, &recovery);
        (universe.oracle.lock().put_back).extend(recovery.unreadable);
        recovery = recover(cluster, InDoubt::KeepAll).await.unwrap();
        note_given_up(universe, &recovery);
    }
    let stored = universe.stored.lock();
    if (stored.id_segments.keys()).any(|it| !intact.segments.contains_key(it)) && !has_lost_ids {
        universe.note("recovery that writes segments");
    }
    let head: Head = rows::decode(&stored.metadata_db[&rows::HEAD_KEY]).unwrap();
    let baseline: Baseline = rows::decode(&stored.metadata_db[&rows::BASELINE_KEY]).unwrap();
    let mut oracle = universe.oracle.lock();
    oracle.recovered(&head, &recovery, has_lost_ids);
    (oracle.put_back).retain(|it| baseline.compared.contains(&it.unique));
}

/// Those that an attempt gave up before it was killed are among the `damaged`.
fn note_given_up(universe: &Universe, recovery: &Recovery) {
    let named = recovery.warnings.iter().filter_map(|it| match it {
        RecoveryWarning::Damaged(file) if !recovery.unreadable.contains(file) => {
            Some(file.to_string())
        }
        _ => None,
    });
    let named = named.chain(recovery.damaged.clone()).collect_vec();
    let mut oracle = universe.oracle.lock();
    let damaged = oracle.damaged.keys().map(ToString::to_string);
    let given_up = damaged.filter(|it| named.contains(it)).collect_vec();
    oracle.given_up.extend(given_up);
}

/// Returns whether there were any, which a second recovery must then take in. A recovery must name each
/// such file, and the store must have had it. The one exception is a file whose rows had all been dropped
/// for good: without `commits/`, an older checkpoint that lists it is the last word on it.
fn put_back_unreadable(
    universe: &Universe,
    recovery: &Recovery,
    intact: &Contents,
    backups: &[Contents],
) -> bool {
    let mut oracle = universe.oracle.lock();
    let dropped_before = oracle.ever_dropped_before();
    let listed = recovery.live.iter().map(|it| &it.object);
    for file in listed.chain(&recovery.unreadable) {
        let is_named = recovery.unreadable.contains(file);
        if !is_named && !oracle.damaged.contains_key(file) {
            continue;
        }
        assert!(!is_named || !recovery.warnings.is_empty());
        let mut sources = once(intact).chain(backups);
        let rows = sources.find_map(|it| it.files.get(file));
        let rows = rows.unwrap_or_else(|| panic!("{file} is named, and was never there"));
        let was_dropped = rows.iter().all(|row| row.time < dropped_before);
        assert!(is_named || was_dropped, "{file} is damaged, and not named");
        assert!(
            was_dropped || intact.files.contains_key(file),
            "{file} is named, and had been replaced"
        );
        oracle.damaged.remove(file);
        oracle.objects.insert(file.clone(), rows.clone());
    }
    !recovery.unreadable.is_empty()
}

/// The copies of the highest version, and their retentions: the last that was acknowledged, or any
/// that was proposed since.
async fn last_retentions(universe: &Arc<Universe>) -> (Vec<CopyName>, Vec<Duration>) {
    let bucket = SimulatedBucket::new(universe.clone(), OPERATOR);
    let (mut names, mut retentions) = (CopyName::list(&bucket).await.unwrap(), Vec::new());
    let last = names[names.len() - 1].version;
    names.retain(|it| it.version == last);
    for name in &names {
        retentions.push(name.read(&bucket).await.unwrap().unwrap().retention);
    }
    (names, retentions)
}

/// Perhaps after an attempt that is killed.
pub async fn recover(cluster: &Cluster, in_doubt: InDoubt) -> Result<Recovery> {
    let universe = &cluster.universe;
    let attempt = async |limit| {
        let (process, context) = cluster.context(OPERATOR, false);
        let files = Files(universe.clone());
        let (done, outcome) = oneshot::channel();
        context.host.clone().spawn(Box::pin(async move {
            drop(done.send(recover_in(context, &files, in_doubt, &|_| {}).await))
        }));
        let outcome = timeout(limit, outcome).await;
        process.kill();
        outcome.ok().map(|it| it.expect("the run has failed"))
    };
    if universe.chance(0.4) {
        match attempt(universe.millis(3000..9000)).await {
            Some(outcome) => return outcome,
            None => universe.note("killed recovery"),
        }
    }
    let outcome = attempt(seconds(600)).await;
    outcome.expect("a recovery never ended")
}

pub struct Files(pub Arc<Universe>);

#[async_trait]
impl Lineages for Files {
    async fn ids(&self, file: &Upload) -> Result<Bytes> {
        let oracle = self.0.oracle.lock();
        Ok(oracle.upload(&file.entry.object).lineage.ids.clone())
    }
}

#[async_trait]
impl DataFiles for Files {
    async fn open(&self, file: &ObjectName, logged: Option<&Bytes>) -> Result<Opened> {
        sleep(self.0.millis(5..60)).await;
        let oracle = self.0.oracle.lock();
        let is_given = logged.is_some() || !oracle.only_logged.contains(file);
        assert!(
            is_given,
            "{file} is sought in the bucket before it is there"
        );
        let damage = oracle.damaged.get(file);
        Ok(Opened {
            upload: (damage != Some(&false)).then(|| oracle.upload(file).clone()),
            is_damaged: damage.is_some(),
        })
    }

    async fn repeats(
        &self,
        file: &Entry,
        others: &[Arc<Entry>],
        by: Equality,
    ) -> Result<Vec<bool>> {
        let objects = &self.0.oracle.lock().objects;
        let rows = others.iter().flat_map(|other| {
            let (rows, times) = (objects[&other.object].iter(), other.times.hull());
            rows.filter(move |row| times.contains(row.time))
        });
        let mut left = rows.into_group_map_by(|row| row.likeness(by));
        left.remove(&None);
        let is_repeat = |row: &Row| left.get_mut(&row.likeness(by)).and_then(Vec::pop).is_some();
        Ok(objects[&file.object].iter().map(is_repeat).collect())
    }

    async fn row_ids(&self, file: &Entry) -> Result<Vec<stratum_dedup::Ids>> {
        self.0.note("recovery that hashes rows");
        let oracle = self.0.oracle.lock();
        let is_sound = !oracle.damaged.contains_key(&file.object);
        let rows = oracle.objects.get(&file.object).filter(|_| is_sound);
        Ok(row::ids_of(rows.cloned().unwrap_or_default()))
    }

    async fn tombstones(&self, object: &ObjectName) -> Result<Option<Box<dyn crate::Tombstones>>> {
        let purge = self.0.oracle.lock().purge(object).clone();
        Ok(Some(Box::new(super::removals::Recovered(
            purge,
            Self(self.0.clone()),
        ))))
    }

    async fn cut(
        &self,
        input: &Arc<Entry>,
        repeats: &[bool],
        _: &[bool],
        output: ObjectName,
    ) -> Result<Entry> {
        self.0.note("recovery that cuts a file");
        let bucket = SimulatedBucket::new(self.0.clone(), OPERATOR);
        let rows = bucket.download(input.object.clone()).await?;
        let rows = rows.ok_or_else(|| CatalogError::unavailable("it is gone"))?;
        let rows = rows.into_iter().zip(repeats).filter(|it| !it.1);
        let rows = rows.map(|it| it.0).collect_vec();
        let entry = Entry {
            object: output,
            rows: rows.len() as u64,
            times: TimeRanges::covering(rows.iter().map(|row| TimeRange::at(row.time))),
            ..Entry::clone(input)
        };
        let upload = Upload {
            entry: Arc::new(entry.clone()),
            lineage: Lineage::of_merge([input]),
        };
        bucket.upload(upload, rows).await?;
        Ok(entry)
    }
}
