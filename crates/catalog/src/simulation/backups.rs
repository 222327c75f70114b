//! The random story, with `stratum backup` run again and again beside it, and often killed.
//!
//! After each run a copy of the target is restored, by a node or by a recovery. It must have exactly
//! the files and the ids of one version, which is no older than the last run that succeeded.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use imbl::OrdMap;
use parking_lot::Mutex;
use stratum_dedup::{Cutoff, Id, IdIndex, IdKind, Ids, Pack};
use stratum_model::{Entry, Nanos, ObjectName, Version, nanos};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use super::{
    bucket::SimulatedBucket,
    cluster::{Cluster, Role},
    copies::copy_store,
    faults,
    rebuilding_ids::{Indexes, at_once, load_ids, newest_row},
    salvage::{OPERATOR, recover},
    scenarios::seconds,
    universe::{Place, Universe},
};
use crate::{
    Backup, BackupProgress, FileCopier, InDoubt, Result,
    backup::{self, back_up_in, folder::Folder},
    image::Image,
    leader::{CopyName, rows},
    state::{Head, Level},
    system::ClusterManifest,
};

const RUNS: usize = 6;
/// Each must happen in some run.
pub const EVENTS: [&str; 8] = [
    "backup of several rounds",
    "backup that deletes",
    "backup with a version of its own",
    "backup with archived ids",
    "killed backup",
    "killed restore",
    "restore by a recovery",
    "restore that deletes",
];

pub async fn story(universe: Arc<Universe>) {
    universe.oracle.lock().skips_rebuilds = true;
    let (source, quiet) = faults::begin(universe.clone(), seconds(2));
    let manifest = ClusterManifest::new(source.settings, Level::NEWEST);
    let bucket = SimulatedBucket::new(universe.clone(), OPERATOR);
    while manifest.copy_to(&bucket).await.is_err() {}
    let target = elsewhere(&source);
    target.universe.network.lock().flakiness = universe.pick(&[0.0, 0.01]).unwrap();

    let back_up = async {
        // The oldest version that the backup may hold.
        let mut promised = None;
        while universe.oracle.lock().last_acknowledged() == Version(0) {
            sleep(seconds(1)).await;
        }
        for _ in 0..RUNS {
            sleep(universe.millis(0..8000)).await;
            let acknowledged = universe.oracle.lock().last_acknowledged();
            let limit = universe.millis(0..if universe.chance(0.5) { 8000 } else { 600_000 });
            match run(&source, &target, limit).await {
                Some(Ok(_)) => promised = promised.max(Some(acknowledged)),
                Some(Err(error)) => assert!(error.is_retryable(), "{error}"),
                None => universe.note("killed backup"),
            }
            promised = check_restore(&source, &target, promised).await;
        }
    };
    futures::join!(back_up, faults::strike_all(&source, &quiet));

    if universe.chance(0.5) {
        timeout(seconds(10), stop_in_mid_commit(&source)).await.ok();
    }
    quiet.cancel();
    target.universe.network.lock().flakiness = 0.0;
    // Requests of killed runs arrive.
    sleep(seconds(20)).await;
    let finished = run(&source, &target, seconds(600)).await;
    finished.expect("a backup never ended").unwrap();
    check_restore(&source, &target, Some(Version(0))).await;
    let (version, own) =
        own_version(&SimulatedBucket::new(target.universe.clone(), OPERATOR)).await;
    let live = live_in(&universe, &target.universe, version, &own);
    let is_tidy = target.universe.oracle.lock().objects.keys().eq(live.keys());
    assert!(is_tidy, "the backup keeps files that it does not need");
    assert_eq!(*target.universe.panic.lock(), None);
}

/// Kills every node when a version has reached its copy, and will never reach the metadata DB.
async fn stop_in_mid_commit(cluster: &Cluster) {
    loop {
        sleep(Duration::from_millis(5)).await;
        let stored = &mut *cluster.universe.stored.lock();
        let head: Head = rows::decode(&stored.metadata_db[&rows::HEAD_KEY]).unwrap();
        let mut copies = stored.control.keys().filter_map(|it| CopyName::parse(it));
        if copies.any(|it| it.version > head.version) {
            // As an opening fences it.
            stored
                .log
                .push((stored.metadata_db.clone(), Default::default()));
            break;
        }
    }
    for node in cluster.nodes() {
        cluster.member(node).process.kill();
    }
}

/// An empty place, which no oracle judges.
pub fn elsewhere(source: &Cluster) -> Cluster {
    let universe = Universe::new(source.universe.roll(0..u64::MAX));
    universe.garbling.get_or_init(|| 0.0);
    let mut cluster = Cluster::new(universe, source.settings);
    cluster.id_memory_bytes = source.id_memory_bytes;
    cluster
}

/// `None` if it was killed at the `limit`.
pub async fn run(source: &Cluster, target: &Cluster, limit: Duration) -> Option<Result<Backup>> {
    let (process, context) = target.context(OPERATOR, false);
    let files = Files {
        from: source.universe.clone(),
        to: target.universe.clone(),
    };
    let (done, outcome) = oneshot::channel();
    context.host.clone().spawn(Box::pin(async move {
        let (universe, first) = (&files.from, Mutex::new(None));
        let show = |it: BackupProgress| {
            if *first.lock().get_or_insert(it.snapshot) != it.snapshot {
                universe.note("backup of several rounds");
            }
        };
        let store = SimulatedBucket::new(universe.clone(), OPERATOR);
        let backup = back_up_in(&store, context, &files, &show).await;
        if backup.as_ref().is_ok_and(|it| it.deleted_files > 0) {
            universe.note("backup that deletes");
        }
        done.send(backup).ok();
    }));
    let outcome = timeout(limit, outcome).await;
    process.kill();
    (outcome.ok()).map(|it| it.unwrap_or_else(|_| panic!("{:?}", target.universe.panic.lock())))
}

/// Returns the version that the backup holds, unless none has been finished.
async fn check_restore(
    source: &Cluster,
    target: &Cluster,
    promised: Option<Version>,
) -> Option<Version> {
    let (universe, copy) = (&source.universe, elsewhere(source));
    copy_store(&target.universe, &copy.universe);
    copy.universe.oracle.lock().evidence.uploads = universe.oracle.lock().evidence.uploads.clone();
    let bucket = SimulatedBucket::new(copy.universe.clone(), OPERATOR);
    let Ok((state, _)) = backup::inspect(&bucket).await else {
        assert_eq!(promised, None, "a finished backup has been spoilt");
        return None;
    };
    let version = state.version();
    assert!(Some(version) >= promised, "{version} lacks {promised:?}");
    let (version, own) = own_version(&bucket).await;
    let live = live_in(universe, &copy.universe, version, &own);
    if copy.universe.oracle.lock().objects.len() > live.len() {
        universe.note("restore that deletes");
    }
    if !copy.universe.stored.lock().id_segments.is_empty() {
        universe.note("backup with archived ids");
    }

    let dropped_before = state.head().timeline.dropped_before();
    let image = Folder::list(&bucket)
        .await
        .unwrap()
        .read_image(&bucket)
        .await
        .unwrap();
    let backed_up = Indexes::of_image(&copy.universe.stored.lock(), &image);
    check_ids(
        source,
        (backed_up, Duration::ZERO),
        (version, &own.packs),
        dropped_before,
    );
    let restore_began = Instant::now();
    if universe.chance(0.4) {
        let node = copy.start(0, Role::All);
        sleep(universe.millis(0..6000)).await;
        node.process.kill();
        if copy.universe.stored.lock().metadata_db_epoch == 1 {
            universe.note("killed restore");
        }
        sleep(seconds(1)).await;
    }
    if universe.chance(0.3) {
        universe.note("restore by a recovery");
        let recovery = recover(&copy, InDoubt::Stop).await.unwrap();
        assert!(!recovery.has_forgotten_ids && recovery.ids_lost_before.is_none());
    }
    let node = copy.start(0, Role::All);
    let catalog = &node.worker.catalog;
    let ready = timeout(seconds(60), catalog.ready_or_unusable()).await;
    ready.expect("the backup is not served").unwrap();
    node.process.kill();

    let restored = catalog.link.context.replica.get().unwrap();
    let dropped_before = dropped_before.max(restored.head().timeline.dropped_before());
    let is_unexpired = |it: &&Arc<Entry>| it.times.hull().max >= dropped_before;
    let records = restored.records_from(crate::state::Position::FIRST);
    let listed = records
        .filter(|it| it.removed.is_none())
        .map(|it| &it.entry);
    let listed: BTreeSet<_> = listed.filter(is_unexpired).map(|it| &it.object).collect();
    let expected = live.values().filter(is_unexpired).map(|it| &it.object);
    assert_eq!(listed, expected.collect(), "other files than {version}'s");
    let objects = &copy.universe.oracle.lock().objects;
    assert!(listed.iter().all(|it| objects.contains_key(it)));
    let (_, restored) = load_ids(
        &copy.universe.stored.lock(),
        &universe.oracle.lock().evidence,
    )
    .unwrap();
    check_ids(
        source,
        (restored, restore_began.elapsed()),
        (version, &own.packs),
        dropped_before,
    );
    assert_eq!(*copy.universe.panic.lock(), None);
    Some(version)
}

/// The last version that a backup shares with its store, and what it has added to that itself.
async fn own_version(backup: &SimulatedBucket) -> (Version, Image) {
    let folder = Folder::list(backup).await.unwrap();
    let mut image = folder.read_image(backup).await.unwrap();
    let shared = Version(image.head.version.0 - u64::from(image.is_ahead));
    image.records.retain(|it| it.added > shared);
    image.packs.retain(|it| it.version > shared);
    (shared, image)
}

/// The files of the `shared` version and the backup's `own`, which must repeat none of their events. Together they
/// must have the rows of its own ids.
fn live_in(
    source: &Universe,
    backup: &Universe,
    shared: Version,
    own: &Image,
) -> OrdMap<ObjectName, Arc<Entry>> {
    let (oracle, backed_up) = (source.oracle.lock(), &backup.oracle.lock().objects);
    let mut live = oracle.live_at(shared);
    for entry in own.entries() {
        let rows = backed_up.get(&entry.object).into_iter().flatten();
        let others = live.keys().filter_map(|it| backed_up.get(it)).flatten();
        let others = others.filter(|it| it.time >= own.head.timeline.dropped_before());
        let events = BTreeSet::from_iter(others.map(|it| it.event));
        assert!(events.is_disjoint(&rows.map(|it| it.event).collect()));
        let is_known =
            |(kind, id): (IdKind, Id)| own.packs.iter().any(|it| it.ids[kind].contains(id));
        assert!(oracle.evidence.ids_in(&entry.object).iter().all(is_known));
        live.insert(entry.object.clone(), entry.clone());
    }
    let files = live.keys().filter_map(|it| backed_up.get(it));
    let events = BTreeSet::from_iter(files.flatten().map(|it| it.event));
    let dropped_before = own.head.timeline.dropped_before();
    for id in own.packs.iter().flat_map(|it| it.ids.iter()) {
        let is_there = |event| events.contains(&event) || oracle.has_dropped(event, dropped_before);
        assert!(
            oracle
                .evidence
                .ids
                .has_rows_of(id, dropped_before, is_there),
            "a backup has {id:?}, and lacks its rows"
        );
        source.note("backup with a version of its own");
    }
    live
}

/// Of all that the `source` has ever stored, an `index` must know those up to `version`, or say that they have
/// expired. That they may have follows from the source's own times, and from the `time_served` since.
fn check_ids(
    source: &Cluster,
    (index, time_served): (Indexes, Duration),
    (version, own): (Version, &[Pack]),
    dropped_before: Nanos,
) {
    let (window, source) = (source.settings.id_window(), &source.universe);
    let log = source.stored.lock().log.clone();
    let heads = log
        .iter()
        .filter_map(|it| it.1.get(&rows::HEAD_KEY)?.as_ref());
    let heads = heads.map(|row| rows::decode::<Head>(row).unwrap());
    let heads = BTreeMap::from_iter(heads.map(|it| (it.version, it)));
    let may_have_expired = |ids: Cutoff| {
        let (then, now) = (&heads[&ids.version], &heads[&version]);
        let uptime = now.uptime + time_served;
        // A restored store has a floor and a clock of its own.
        let is_old = !time_served.is_zero()
            || ids.version < now.timeline.commit_floor
                && ids.before + nanos(window) <= now.clock.time(uptime);
        then.uptime + window <= uptime && is_old
    };
    let rows = log.iter().flat_map(|(_, batch)| batch);
    let packs = rows.filter(|(key, _)| key[0] == rows::id_pack_key(version)[0]);
    let packs = packs.map(|(_, row)| source.oracle.lock().evidence.pack_of(row.as_ref().unwrap()));
    let own = own.iter().cloned().map(|it| Pack { version, ..it });
    let packs = Vec::from_iter(packs.chain(own));
    let all = Ids::from_fn(|kind| packs.iter().flat_map(|it| it.ids[kind].iter()).collect());
    // It has no segments, so it reads nothing.
    let truth = IdIndex::new(Arc::new(SimulatedBucket::new(Universe::new(0), 0)), 0);
    for pack in packs.iter().filter(|it| it.version <= version) {
        truth.add(pack.clone());
    }
    let answer = index.answer(&all, dropped_before).unwrap();
    let truth = at_once(truth.answer(&all, dropped_before)).unwrap();
    let is_true = |(kind, id): (IdKind, Id)| truth.stored[kind].contains(id);
    assert!(
        answer.stored.iter().all(is_true),
        "later ids than {version}'s"
    );
    for Pack {
        version: added,
        ids,
    } in packs.iter().filter(|it| it.version <= version)
    {
        for (kind, id) in ids
            .iter()
            .filter(|it| is_true(*it) && !answer.stored[it.0].contains(it.1))
        {
            let own = Cutoff::through(Some(*added), ids[kind].get(id).map(newest_row));
            let is_short_lived = ids.lasting.as_ref().is_some_and(|it| !it.contains(id));
            assert!(
                kind != IdKind::Request && is_short_lived && answer.horizon.expired.covers(own),
                "it lacks an id of {added}"
            );
            assert!(
                may_have_expired(own),
                "an id of {added} has expired too soon"
            );
            source.note("backup without expired ids");
        }
    }
}

pub struct Files {
    pub from: Arc<Universe>,
    pub to: Arc<Universe>,
}

#[async_trait]
impl FileCopier for Files {
    async fn copy(&self, file: &Arc<Entry>) -> Result<bool> {
        // Now and then for long enough that the store deletes what is yet to be copied.
        let is_slow = self.from.chance(0.01);
        sleep(self.from.millis(0..if is_slow { 30_000 } else { 500 })).await;
        let (object, to) = (file.object.clone(), self.to.clone());
        let source = SimulatedBucket::new(self.from.clone(), OPERATOR);
        let Some(rows) = source.download(object.clone()).await? else {
            return Ok(false);
        };
        let put = async move {
            to.oracle.lock().objects.insert(object, rows);
            Ok(true)
        };
        let route = (Place::Node(OPERATOR), Place::Bucket);
        self.to.change(route, 5..60, put).await
    }

    /// The simulated leaders adopt nothing either.
    async fn adoptable(&self, _: &ObjectName) -> Result<Option<(Entry, Ids)>> {
        Ok(None)
    }
}
