//! The random story, with `stratum backup` run again and again beside it, and often killed.
//!
//! After each run a copy of the target is restored, by a node or by a recovery. It must have exactly
//! the files and the ids of one version, which is no older than the last run that succeeded.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use imbl::OrdMap;
use parking_lot::Mutex;
use stratum_dedup::{Cutoff, Id, IdIndex, IdKind, Ids, Pack};
use stratum_model::{Entry, Nanos, ObjectName, Version};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::{
    bucket::SimulatedBucket,
    cluster::{Cluster, Role},
    copies::copy_store,
    faults,
    rebuilding_ids::{at_once, load_ids, newest_row},
    salvage::{OPERATOR, recover},
    scenarios::seconds,
    universe::{Place, Universe},
};
use crate::{
    Backup, BackupProgress, FileCopier, InDoubt, Result,
    backup::{self, back_up_in, folder::Folder},
    image::Image,
    leader::rows,
    state::Level,
    system::ClusterManifest,
};

const RUNS: usize = 6;
/// Each must happen in some run.
pub const EVENTS: [&str; 7] = [
    "backup of several rounds",
    "backup that deletes",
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

    quiet.cancel();
    target.universe.network.lock().flakiness = 0.0;
    // Requests of killed runs arrive.
    sleep(seconds(20)).await;
    let finished = run(&source, &target, seconds(600)).await;
    finished.expect("a backup never ended").unwrap();
    check_restore(&source, &target, Some(Version(0))).await;
    let (version, own) =
        own_version(&SimulatedBucket::new(target.universe.clone(), OPERATOR)).await;
    let live = live_in(&universe, version, &own);
    let is_tidy = target.universe.oracle.lock().objects.keys().eq(live.keys());
    assert!(is_tidy, "the backup keeps files that it does not need");
    assert_eq!(*target.universe.panic.lock(), None);
}

/// An empty place, which no oracle judges.
fn elsewhere(source: &Cluster) -> Cluster {
    let universe = Universe::new(source.universe.roll(0..u64::MAX));
    universe.garbling.get_or_init(|| 0.0);
    let mut cluster = Cluster::new(universe, source.settings);
    cluster.id_memory_bytes = source.id_memory_bytes;
    cluster
}

/// `None` if it was killed at the `limit`.
async fn run(source: &Cluster, target: &Cluster, limit: Duration) -> Option<Result<Backup>> {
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
    let live = live_in(universe, version, &own);
    if copy.universe.oracle.lock().objects.len() > live.len() {
        universe.note("restore that deletes");
    }
    if !copy.universe.stored.lock().id_segments.is_empty() {
        universe.note("backup with archived ids");
    }

    let dropped_before = state.head().timeline.dropped_before();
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
    check_ids(
        universe,
        &copy.universe,
        (version, own.packs),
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

/// The files of the `shared` version and the backup's `own`, which must repeat none of their events.
fn live_in(source: &Universe, shared: Version, own: &Image) -> OrdMap<ObjectName, Arc<Entry>> {
    let oracle = source.oracle.lock();
    let mut live = oracle.live_at(shared);
    for entry in own.entries() {
        let rows = oracle.objects.get(&entry.object).into_iter().flatten();
        let others = live
            .keys()
            .filter_map(|it| oracle.objects.get(it))
            .flatten();
        let others = others.filter(|it| it.time >= own.head.timeline.dropped_before());
        let events = BTreeSet::from_iter(others.map(|it| it.event));
        assert!(events.is_disjoint(&rows.map(|it| it.event).collect()));
        let is_known =
            |(kind, id): (IdKind, Id)| own.packs.iter().any(|it| it.ids[kind].contains(id));
        assert!(oracle.evidence.ids_in(&entry.object).iter().all(is_known));
        live.insert(entry.object.clone(), entry.clone());
    }
    live
}

/// Of all that the `source` has ever stored, the `restored` store must know those up to `version`, or
/// say that they have expired.
fn check_ids(
    source: &Universe,
    restored: &Universe,
    (version, own): (Version, Vec<Pack>),
    dropped_before: Nanos,
) {
    let log = source.stored.lock().log.clone();
    let rows = log.iter().flat_map(|(_, batch)| batch);
    let packs = rows.filter(|(key, _)| key[0] == rows::id_pack_key(version)[0]);
    let packs = packs.map(|(_, row)| source.oracle.lock().evidence.pack_of(row.as_ref().unwrap()));
    let own = own.into_iter().map(|it| Pack { version, ..it });
    let packs = Vec::from_iter(packs.chain(own));
    let all = Ids::from_fn(|kind| packs.iter().flat_map(|it| it.ids[kind].iter()).collect());
    let (_, index) = load_ids(&restored.stored.lock(), &source.oracle.lock().evidence).unwrap();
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
            source.note("backup without expired ids");
        }
    }
}

struct Files {
    from: Arc<Universe>,
    to: Arc<Universe>,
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
        self.to.exchange(route, 5..60, put).await
    }

    /// The simulated leaders adopt nothing either.
    async fn adoptable(&self, _: &ObjectName) -> Result<Option<(Entry, Ids)>> {
        Ok(None)
    }
}
