//! Each write of each command is in turn its last, fails, or is held until a node has run on the store.
//!
//! Afterwards a backup restores as all of one finished run. And a store has all that it had, and all that the
//! node was told, both after a restart and after a plain recovery.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use stratum_model::{Kind, Lineage, ObjectName};
use stratum_store::{Holds, Side, StoreFolder};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    backups::{self, elsewhere},
    bucket::SimulatedBucket,
    cluster::{Cluster, Role, simulate},
    copies::copy_store,
    process::Process,
    row::Row,
    salvage::{self, OPERATOR, recover},
    scenarios::seconds,
    universe::{Place, Trap, Universe},
};
use crate::{
    CatalogError, CommitOutcome, InDoubt, Result, Settings, SwapOutcome,
    backup::back_up_in,
    env::Host,
    leader::Context,
    recover::recover_in,
    state::{Level, Position},
    system::ClusterManifest,
};

/// Where the command runs whose write is caught.
const VICTIM: usize = OPERATOR + 1;
const CAUGHT: &str = "caught write";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Killed,
    Failed,
    /// The command is paused too, with its clock if `is_frozen`.
    Held {
        is_frozen: bool,
    },
}

/// Plays the `story` with each fate for the first write, then for the second, and so on.
fn for_each_write<F: Future<Output = ()> + Send + 'static>(
    writes_min: usize,
    story: fn(Arc<Universe>, (usize, Fate)) -> F,
) {
    for_each_write_with_seed(0, writes_min, story);
}

fn for_each_write_with_seed<F: Future<Output = ()> + Send + 'static>(
    seed: u64,
    writes_min: usize,
    story: fn(Arc<Universe>, (usize, Fate)) -> F,
) {
    let held = [false, true].map(|is_frozen| Fate::Held { is_frozen });
    for fate in [Fate::Killed, Fate::Failed].into_iter().chain(held) {
        let is_caught = |write: &usize| {
            let run = simulate(seed, |universe| story(universe, (*write, fate)));
            assert_eq!(run.failure, None, "seed {seed}: write {write} was {fate:?}");
            run.seen.contains(&CAUGHT)
        };
        let writes = (0..).take_while(is_caught).count();
        assert!(writes >= writes_min, "only {writes} writes");
    }
}

/// A command that has come to the write that is caught, or to its end.
struct Command {
    process: Arc<Process>,
    fate: Fate,
    release: CancellationToken,
    has_succeeded: bool,
}

impl Command {
    async fn run(
        store: &Cluster,
        story: &Universe,
        (skips, fate): (usize, Fate),
        command: impl FnOnce(Context) -> BoxFuture<'static, Result<()>>,
    ) -> Self {
        let (process, context) = store.context(VICTIM, false);
        let [stopped, release] = [(); 2].map(|()| CancellationToken::new());
        let (victim, stop, released) = (process.clone(), stopped.clone(), release.clone());
        let effect = async move {
            match fate {
                Fate::Failed => return Err(CatalogError::unavailable("an internal error")),
                Fate::Killed => victim.kill(),
                Fate::Held { .. } => victim.pause(),
            }
            stop.cancel();
            if fate != Fate::Killed {
                released.cancelled().await;
            }
            Ok(())
        };
        let (writer, effect) = (Place::Node(VICTIM), effect.boxed());
        *store.universe.trap.lock() = Some(Trap {
            writer,
            skips,
            effect,
        });
        let (done, outcome) = oneshot::channel();
        process.spawn(command(context).map(|it| drop(done.send(it))).boxed());
        let outcome = stopped.run_until_cancelled(outcome).await;
        if store.universe.trap.lock().take().is_none() {
            story.note(CAUGHT);
        } else {
            assert_eq!(outcome, Some(Ok(Ok(()))));
        }
        let has_succeeded = outcome == Some(Ok(Ok(())));
        Self {
            process,
            fate,
            release,
            has_succeeded,
        }
    }

    async fn wake(self) {
        self.release.cancel();
        (self.process).resume(self.fate == Fate::Held { is_frozen: true });
        sleep(seconds(15)).await;
        self.process.kill();
    }
}

/// All that the users of a store see.
#[derive(Debug, PartialEq)]
struct View {
    events: Vec<u64>,
    retention: Duration,
    /// Of a document only the highest revision, under its folder.
    side_objects: BTreeMap<String, Bytes>,
}

fn view(store: &Cluster) -> View {
    let catalog = store.member(0).worker.catalog;
    let state = catalog.link.context.replica.get().unwrap();
    let mut events = Vec::new();
    for record in state.records_from(Position::FIRST) {
        if record.removed.is_none() && record.entry.object.kind == Kind::Data {
            let objects = &store.universe.oracle.lock().objects;
            events.extend(objects[&record.entry.object].iter().map(|it| it.event));
        }
    }
    events.sort_unstable();
    let control = &store.universe.stored.lock().control;
    let side_objects = control.iter().filter_map(|(path, bytes)| {
        let key = match StoreFolder::of_path(path)?.holds() {
            Holds::Side(Side::Revisions) => path.rsplit_once('/')?.0,
            // A restore adds that on purpose.
            Holds::Side(_) if !path.starts_with(stratum_store::RESTORE_MARK) => path,
            _ => return None,
        };
        Some((key.to_owned(), bytes.clone()))
    });
    View {
        events,
        retention: state.head().retention,
        side_objects: side_objects.collect(),
    }
}

async fn start(store: &Cluster) -> Result<View> {
    let catalog = store.start(0, Role::All).worker.catalog;
    let ready = timeout(seconds(60), catalog.ready_or_unusable()).await;
    ready.expect("the node neither leads nor gives up")?;
    Ok(view(store))
}

async fn stop(store: &Cluster) {
    store.member(0).process.kill();
    sleep(seconds(1)).await;
}

/// Changes something in every folder. Documents get the revision `step`.
async fn work(store: &Cluster, step: u64) -> View {
    let (universe, worker) = (&store.universe, store.member(0).worker);
    let rows = [(); 3].map(|()| Row::new(universe.roll(1 << 40..1 << 60), universe.true_time()));
    let mut files = Vec::new();
    for row in rows {
        let file = worker.upload(vec![row], Default::default()).await.unwrap();
        files.push(Arc::new(file.clone()));
        let outcome = worker.catalog.commit(file, Arc::default()).await;
        assert!(matches!(outcome, Ok(CommitOutcome::Committed(_))));
    }
    files.pop();
    let merged = worker
        .upload(rows[..2].to_vec(), Lineage::of_merge(&files))
        .await;
    let outcome = worker.catalog.swap(files, vec![merged.unwrap()]).await;
    assert_eq!(outcome, Ok(SwapOutcome::Swapped));
    let retention = Duration::from_hours(24 * (100 + step));
    worker.catalog.set_retention(retention).await.unwrap();
    let content = Bytes::from(universe.roll(0..u64::MAX).to_string());
    for folder in StoreFolder::ALL {
        let names = match folder.holds() {
            Holds::Side(Side::Revisions) => ["a", "b"].map(|it| format!("{it}/{step:010}.json")),
            Holds::Side(Side::States) => ["a.json".into(), format!("{step}.json")],
            Holds::Side(Side::Expiring) => [1, 2].map(|it| format!("9999999999-{step}{it}")),
            _ => continue,
        };
        let objects = names.map(|it| (format!("{}/{it}", folder.name()), content.clone()));
        universe.stored.lock().control.extend(objects);
    }
    view(store)
}

/// A running store, which no oracle judges.
async fn new_store(universe: Arc<Universe>) -> Cluster {
    new_store_at(universe, Level::NEWEST).await
}

async fn new_store_at(universe: Arc<Universe>, level: Level) -> Cluster {
    universe.garbling.get_or_init(|| 0.0);
    let mut store = Cluster::new(universe.clone(), Settings::default());
    store.new_store_level = level;
    let manifest = ClusterManifest::new(store.settings, level);
    let bucket = SimulatedBucket::new(universe, OPERATOR);
    manifest.copy_to(&bucket).await.unwrap();
    start(&store).await.unwrap();
    store
}

/// The simulated files keep their lineages with the oracle.
fn share_lineages(from: &Cluster, to: &Cluster) {
    let uploads = from.universe.oracle.lock().evidence.uploads.clone();
    to.universe.oracle.lock().evidence.uploads.extend(uploads);
}

async fn back_up(source: &Cluster, target: &Cluster) -> Result<()> {
    share_lineages(source, target);
    let outcome = backups::run(source, target, seconds(600)).await;
    outcome.expect("a backup never ended").map(drop)
}

async fn caught_backup(source: &Cluster, target: &Cluster, trap: (usize, Fate)) -> Command {
    share_lineages(source, target);
    let (from, to) = (source.universe.clone(), target.universe.clone());
    let store = SimulatedBucket::new(from.clone(), VICTIM);
    let files = backups::Files { from, to };
    let command = |context| {
        async move { back_up_in(&store, context, &files, &|_| {}).await.map(drop) }.boxed()
    };
    Command::run(target, &source.universe, trap, command).await
}

async fn caught_recovery(store: &Cluster, story: &Universe, trap: (usize, Fate)) -> Command {
    let files = salvage::Files(store.universe.clone());
    let command = |context| {
        async move {
            recover_in(context, &files, InDoubt::Stop, &|_| {})
                .await
                .map(drop)
        }
        .boxed()
    };
    Command::run(store, story, trap, command).await
}

/// The node that runs on the `store` is told more, and then the `command` wakes.
async fn check_is_unharmed(store: &Cluster, command: Command, step: u64) {
    let expected = work(store, step).await;
    command.wake().await;
    assert_eq!(view(store), expected, "as it runs");
    stop(store).await;
    assert_eq!(start(store).await.unwrap(), expected, "after a restart");
    stop(store).await;
    recover(store, InDoubt::Stop).await.unwrap();
    assert_eq!(start(store).await.unwrap(), expected, "after a recovery");
    assert_eq!(*store.universe.panic.lock(), None);
}

#[test]
fn no_write_of_a_backup_harms_the_store_that_is_restored_meanwhile() {
    for_each_write(20, |universe, trap| async move {
        let source = new_store(universe).await;
        let (target, first) = (elsewhere(&source), work(&source, 1).await);
        back_up(&source, &target).await.unwrap();
        // The restored store must not overtake these versions by itself.
        for step in 2..5 {
            work(&source, step).await;
        }
        let second = work(&source, 5).await;
        let command = caught_backup(&source, &target, trap).await;
        stop(&source).await;
        let restored = start(&target).await.unwrap();
        let is_first = restored == first && !command.has_succeeded;
        assert!(is_first || restored == second, "{restored:?}");
        check_is_unharmed(&target, command, if is_first { 2 } else { 6 }).await;
    });
}

#[test]
fn no_write_of_a_backup_harms_the_next_one() {
    for_each_write(20, |universe, trap| async move {
        let source = new_store(universe).await;
        let target = elsewhere(&source);
        work(&source, 1).await;
        back_up(&source, &target).await.unwrap();
        work(&source, 2).await;
        let command = caught_backup(&source, &target, trap).await;
        let last = work(&source, 3).await;
        back_up(&source, &target).await.unwrap();
        stop(&source).await;
        command.wake().await;
        assert_eq!(start(&target).await.unwrap(), last);
    });
}

/// A node may refuse the store until the recovery has been run again.
async fn check_recovery(store: &Cluster, command: Command, expected: View) {
    if start(store).await.is_err() {
        assert!(!command.has_succeeded);
        stop(store).await;
        recover(store, InDoubt::Stop).await.unwrap();
        start(store).await.unwrap();
    }
    assert_eq!(view(store), expected);
    check_is_unharmed(store, command, 2).await;
}

#[test]
fn no_write_of_a_recovery_harms_the_store_that_goes_on_meanwhile() {
    for_each_write(10, |universe, trap| async move {
        let store = new_store(universe.clone()).await;
        let expected = work(&store, 1).await;
        stop(&store).await;
        let command = caught_recovery(&store, &universe, trap).await;
        check_recovery(&store, command, expected).await;
    });
}

#[test]
fn no_write_of_a_restore_harms_the_store_that_goes_on_meanwhile() {
    let story = |universe: Arc<Universe>, trap| async move {
        let source = new_store(universe.clone()).await;
        let (target, expected) = (elsewhere(&source), work(&source, 1).await);
        back_up(&source, &target).await.unwrap();
        stop(&source).await;
        let command = caught_recovery(&target, &universe, trap).await;
        check_recovery(&target, command, expected).await;
    };
    // Only with some does a frozen command write before its next look at the lease.
    for seed in [0, 6, 7, 16, 20, 23, 25, 28] {
        for_each_write_with_seed(seed, 20, story);
    }
}

fn play<F: Future<Output = ()> + Send + 'static>(story: fn(Cluster) -> F) {
    for seed in 0..5 {
        let run = simulate(seed, |it| async move { story(new_store(it).await).await });
        assert_eq!(run.failure, None, "seed {seed}");
    }
}

fn files_in(store: &Cluster) -> BTreeSet<ObjectName> {
    (store.universe.oracle.lock().objects.keys().cloned()).collect()
}

async fn check_is_refused(source: &Cluster, target: &Cluster, words: &str) {
    let before = files_in(target);
    let refusal = back_up(source, target).await.unwrap_err().to_string();
    assert!(refusal.contains(words), "{refusal}");
    assert_eq!(files_in(target), before);
}

/// Leaves the `target` as a run does that is killed just before its snapshot.
async fn back_up_unfinished(source: &Cluster, target: &Cluster) {
    let finished = elsewhere(source);
    back_up(source, &finished).await.unwrap();
    share_lineages(source, target);
    let files = finished.universe.oracle.lock().objects.clone();
    target.universe.oracle.lock().objects.extend(files);
    let mut markers = finished.universe.stored.lock().control.clone();
    markers.retain(|path, _| path.ends_with(".begun"));
    target.universe.stored.lock().control.extend(markers);
}

#[test]
fn a_restored_copy_replaces_no_later_backup_of_the_original() {
    play(|source| async move {
        let [drill, finished, unfinished] = [(); 3].map(|()| elsewhere(&source));
        work(&source, 1).await;
        back_up(&source, &drill).await.unwrap();
        copy_store(&drill.universe, &unfinished.universe);
        work(&source, 2).await;
        back_up(&source, &finished).await.unwrap();
        back_up_unfinished(&source, &unfinished).await;
        start(&drill).await.unwrap();
        for step in 2..5 {
            check_is_refused(&drill, &finished, "old copy").await;
            check_is_refused(&drill, &unfinished, "old copy").await;
            work(&drill, step).await;
        }
        back_up(&source, &finished).await.unwrap();
        back_up(&source, &unfinished).await.unwrap();
    });
}

#[test]
fn backups_go_on_through_restarts_and_recoveries_of_their_store() {
    play(|source| async move {
        let (universe, target) = (source.universe.clone(), elsewhere(&source));
        let perhaps_back_up = async || {
            if universe.chance(0.4) {
                back_up(&source, &target).await.unwrap();
            }
        };
        for step in 1..10 {
            work(&source, step).await;
            perhaps_back_up().await;
            stop(&source).await;
            while universe.chance(0.5) {
                recover(&source, InDoubt::Stop).await.unwrap();
                perhaps_back_up().await;
            }
            start(&source).await.unwrap();
        }
        back_up(&source, &target).await.unwrap();
        assert_eq!(start(&target).await.unwrap(), view(&source));
    });
}

#[test]
fn a_backup_keeps_the_last_copy_of_what_a_recovery_has_given_up() {
    play(|source| async move {
        let (target, expected) = (elsewhere(&source), work(&source, 1).await);
        back_up(&source, &target).await.unwrap();
        stop(&source).await;
        source.universe.oracle.lock().objects.clear();
        recover(&source, InDoubt::KeepAll).await.unwrap();
        check_is_refused(&source, &target, "last copy").await;
        let files = target.universe.oracle.lock().objects.clone();
        source.universe.oracle.lock().objects.extend(files);
        recover(&source, InDoubt::KeepAll).await.unwrap();
        back_up(&source, &target).await.unwrap();
        assert_eq!(start(&target).await.unwrap(), expected);
    });
}

#[test]
fn the_files_of_an_unfinished_run_outlast_a_restore_and_can_be_salvaged() {
    play(|source| async move {
        let (backup, first) = (elsewhere(&source), work(&source, 1).await);
        back_up(&source, &backup).await.unwrap();
        let second = work(&source, 2).await;
        back_up_unfinished(&source, &backup).await;
        for (is_served, is_recovered) in
            [(false, false), (true, false), (false, true), (true, true)]
        {
            let copy = elsewhere(&source);
            copy_store(&backup.universe, &copy.universe);
            if is_served {
                assert_eq!(start(&copy).await.unwrap(), first);
                stop(&copy).await;
            }
            if is_recovered {
                let recovery = recover(&copy, InDoubt::Stop).await.unwrap();
                assert!(!recovery.leftovers.is_empty());
                assert_eq!(start(&copy).await.unwrap(), first);
                stop(&copy).await;
            }
            recover(&copy, InDoubt::KeepAll).await.unwrap();
            assert_eq!(start(&copy).await.unwrap().events, second.events);
        }
    });
}

#[test]
fn a_backup_has_the_format_of_its_snapshot_until_the_next_is_finished() {
    for_each_write(10, |universe, trap| async move {
        let source = new_store_at(universe, Level::OLDEST_WRITTEN).await;
        let target = elsewhere(&source);
        work(&source, 1).await;
        back_up(&source, &target).await.unwrap();
        source.member(0).worker.catalog.upgrade().await.unwrap();
        let command = caught_backup(&source, &target, trap).await;
        stop(&source).await;
        start(&target).await.unwrap();
        command.wake().await;
        let node = target.member(0).worker;
        let manifest = ClusterManifest::find(&*node.bucket).await.unwrap();
        assert_eq!(manifest.unwrap().level(), node.catalog.level());
    });
}
