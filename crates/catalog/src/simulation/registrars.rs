//! Copies of requests race each other, while registrars and leaders fail. There is a short random story, and a
//! scenario for each way in which claims could lose or double a record, or stall.

use std::{sync::Arc, time::Duration};

use futures::future::{join, join_all};
use stratum_dedup::{FileIds, Id, IdKind, Ids, Receipt, Shard};
use stratum_model::{Entry, Lineage, Nanos, Tenant, Version};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{
    cluster::{Cluster, Member, Role, SPREADING_RATES, simulate},
    faults::RECOVERY,
    rebuilding_ids::check_metadata_db,
    row::Row,
    scenarios::seconds,
    universe::{Place, Universe},
};
use crate::{
    CommitOutcome, Settings,
    env::Host,
    protocol::{Change, Operation, OperationId, Outcome, Reply, Request},
    registrar::{Grant, client::Asking},
};

/// Each must happen in some run of the story.
pub const EVENTS: [&str; 9] = [
    "claim withdrawn",
    "commit claimed by its sender",
    "deletion of ids",
    "duplicate",
    "ids without a file",
    "read of a lineage",
    "read of archived ids",
    "places taken",
    "rows left out",
];

/// It has only writers, and lasts some fifteen seconds, so that many seeds can be run.
pub async fn story(universe: Arc<Universe>) {
    universe.oracle.lock().skips_rebuilds = true;
    universe.oracle.lock().clocks_may_stop = universe.chance(0.3);
    let settings = Settings {
        id_shards: universe.pick(&[1, 2, 2, 3, 5]),
        ..Settings::default()
    };
    let mut cluster = Cluster::new(universe.clone(), settings);
    cluster.id_memory_bytes = universe.pick(&[16 << 10, 1 << 30]).unwrap() * settings.id_shards();
    cluster.logged_ids_max = universe.pick(&[0, 0, 4]).unwrap();
    cluster.spread_ids_above = universe.pick(&SPREADING_RATES).unwrap_or_default();
    let mut roles = vec![Role::All; universe.roll(2..4) as usize];
    roles.push(Role::Ingest);
    for (node, role) in roles.into_iter().enumerate() {
        keep_writing(cluster.start(node, role));
    }
    sleep(seconds(1)).await;
    universe.network.lock().flakiness = universe.pick(&[0.0, 0.002, 0.01]).unwrap();
    join_all((0..universe.roll(1..5)).map(|_| strike(&cluster))).await;
    universe.network.lock().flakiness = 0.0;
    cluster.expect_service(0, RECOVERY).await;
    sleep(seconds(1)).await;
    assert!(check_metadata_db(&universe));
}

fn keep_writing(member: Member) {
    member.keep_doing(700, &CancellationToken::new(), |worker| async move {
        worker.ingest().await.map(drop)
    });
}

/// A restart may be so quick that nobody notices it.
async fn strike(cluster: &Cluster) {
    let universe = &cluster.universe;
    sleep(universe.millis(0..6000)).await;
    let node = universe.pick(&cluster.nodes()).unwrap();
    let (victim, place) = (cluster.member(node), Place::Node(node));
    let length = universe.millis(1..if universe.chance(0.4) { 30 } else { 5000 });
    match universe.roll(0..6) {
        0 | 1 => {
            victim.process.kill();
            sleep(length).await;
            keep_writing(cluster.start(node, victim.role));
        }
        2 | 3 => {
            victim.process.pause();
            sleep(length).await;
            let clock_stood_still = universe.oracle.lock().clocks_may_stop;
            victim.process.resume(clock_stood_still);
        }
        _ => {
            let mut routes = cluster.routes_to_nodes(place);
            routes.push((Place::Bucket, place));
            routes.retain(|_| universe.chance(0.4));
            cluster.cut_for(routes, length).await;
        }
    }
}

const LEADER: usize = 0;
const REGISTRARS: [usize; 2] = [1, 2];
const INGESTERS: [usize; 2] = [3, 4];

/// On a calm store with two shards, each on a node of its own. No commit with a file logs its ids.
fn check<F: Future<Output = ()> + Send + 'static>(scenario: fn(Cluster) -> F) {
    for seed in 0..20 {
        let run = simulate(seed, async move |universe| {
            universe.oracle.lock().skips_rebuilds = true;
            let settings = Settings {
                id_shards: Some(2),
                ..Settings::default()
            };
            let mut cluster = Cluster::new(universe, settings);
            cluster.logged_ids_max = 0;
            cluster.clients.lock().always_asks = true;
            for node in 0..5 {
                let role = if INGESTERS.contains(&node) {
                    Role::Ingest
                } else {
                    Role::All
                };
                cluster.start(node, role).worker.catalog.ready().await;
            }
            sleep(seconds(3)).await;
            scenario(cluster).await;
        });
        assert_eq!(run.failure, None, "seed {seed}");
    }
}

/// Enough to have some in each shard. Their receipts widen with each `revision`.
fn ids(revision: u32) -> Arc<Ids> {
    let mut receipt = Receipt::default();
    (receipt.oldest_row, receipt.newest_row) = (-Nanos::from(revision), Nanos::MAX / 2);
    receipt.notes.revision = revision;
    let mut ids = Ids::default();
    ids[IdKind::Request] = (1..20)
        .map(|hash| (Id { time: 0, hash }, Some(receipt)))
        .collect();
    Arc::new(ids)
}

/// A file of the one `event`. The oracle fails the run if two such are committed.
async fn upload(member: &Member, event: u64) -> Entry {
    let row = Row::new(!event, member.worker.universe.true_time());
    (member.worker.upload(vec![row], Lineage::default()).await).unwrap()
}

async fn commit(member: &Member, event: u64, ids: Arc<Ids>) -> CommitOutcome {
    let file = upload(member, event).await;
    member.worker.catalog.commit(file, ids).await.unwrap()
}

/// A commit whose sender has stalled between its two phases.
struct Stalled(Member, Operation);

impl Stalled {
    async fn after_claiming(member: Member, event: u64, ids: Arc<Ids>) -> Self {
        let (file, link) = (upload(&member, event).await, &member.worker.catalog.link);
        let asking = Asking {
            context: &link.context,
            assignment: &link.direct_registrars().unwrap(),
            tenant: &Tenant::default(),
            ids: &ids,
        };
        let id = OperationId::of(&file.object);
        let grants: Vec<Grant> = asking.claim(id).await.unwrap().unwrap();
        let mut change = Change::commit(Some(file), ids);
        change.grant(grants, 0);
        Self(member, Operation::new(id, change))
    }

    /// `None` if it is told to begin again.
    async fn resume(self) -> Option<Outcome> {
        let (link, request) = (self.0.worker.catalog.link, Request::Apply(Arc::new(self.1)));
        match link.call(&request, seconds(5)).await {
            Ok(Reply::Outcome(outcome, _)) => Some(outcome),
            _ => None,
        }
    }
}

fn is_committed(outcome: &CommitOutcome) -> bool {
    matches!(outcome, CommitOutcome::Committed(_))
}

#[test]
fn ids_that_were_only_asked_about_or_claimed_do_not_count_as_stored() {
    check(|cluster| async move {
        let [one, other] = INGESTERS.map(|node| cluster.member(node));
        let catalog = &one.worker.catalog;
        let ask = async || {
            catalog
                .hold(catalog.new_holder(), ids(0), seconds(1))
                .await
                .unwrap()
        };
        ask().await;
        // Their request has left its batch.
        assert!(is_committed(&commit(&one, 2, Arc::default()).await));
        let stalled = Stalled::after_claiming(one.clone(), 1, ids(0)).await;
        assert!(ask().await.stored.is_empty());
        let retry = timeout(seconds(4), commit(&other, 1, ids(0))).await;
        assert!(is_committed(&retry.unwrap()));
        assert_eq!(stalled.resume().await, Some(Outcome::Withdrawn));
    });
}

#[test]
fn a_grant_is_void_once_its_registrar_or_leader_has_restarted() {
    check(|cluster| async move {
        let [one, other] = INGESTERS.map(|node| cluster.member(node));
        let of_one_shard = Shard::split(&ids(0), 2).remove(0);
        let stalled = Stalled::after_claiming(one, 1, of_one_shard.clone()).await;
        let restarted = cluster.universe.pick(&[&[LEADER][..], &REGISTRARS]);
        for &node in restarted.unwrap() {
            cluster.start(node, Role::All);
        }
        assert!(is_committed(&commit(&other, 1, of_one_shard).await));
        sleep(seconds(1)).await;
        // A registrar that has outlived its leader may have the new one withdraw the claim first.
        let may_be_withdrawn = restarted == Some(&[LEADER][..]);
        let outcome = stalled.resume().await;
        assert_eq!(
            outcome.filter(|it| !(may_be_withdrawn && *it == Outcome::Withdrawn)),
            None
        );
    });
    // With no rival for its ids, only the restart can have made it void.
    check(|cluster| async move {
        let [one, other] = INGESTERS.map(|node| cluster.member(node));
        let [own, others] = <[_; 2]>::try_from(Shard::split(&ids(0), 2)).unwrap();
        let stalled = Stalled::after_claiming(one, 1, own).await;
        let restarted = cluster.universe.pick(&[&[LEADER][..], &REGISTRARS]);
        for &node in restarted.unwrap() {
            cluster.start(node, Role::All);
        }
        assert!(is_committed(&commit(&other, 2, others).await));
        sleep(seconds(1)).await;
        assert_eq!(stalled.resume().await, None);
    });
}

#[test]
fn a_new_registrar_waits_for_the_version_that_is_being_written() {
    check(|cluster| async move {
        let [one, other] = INGESTERS.map(|node| cluster.member(node));
        let stalled = Stalled::after_claiming(one, 1, ids(0)).await;
        let retry = upload(&other, 1).await;
        cluster.universe.stored.lock().slow_writes = Some(900..1000);
        let restart = async {
            sleep(Duration::from_millis(200)).await;
            REGISTRARS
                .iter()
                .for_each(|&node| _ = cluster.start(node, Role::All));
            other.worker.catalog.commit(retry, ids(0)).await.unwrap()
        };
        let (first, second) = join(stalled.resume(), restart).await;
        assert_ne!(
            matches!(first, Some(Outcome::Applied(_))),
            is_committed(&second)
        );
    });
}

#[test]
fn of_two_racing_commits_one_wins_whatever_their_families_or_revisions() {
    check(|cluster| async move {
        let [one, other] = INGESTERS.map(|node| cluster.member(node));
        for revision in 0..3 {
            let mut short_lived = Ids::clone(&ids(revision));
            short_lived.lasting = Some(Default::default());
            // Each may get one shard, and both be withdrawn.
            let until_decided = async |member, ids: Arc<Ids>| loop {
                match commit(member, revision.into(), ids.clone()).await {
                    CommitOutcome::Withdrawn => {}
                    outcome => return is_committed(&outcome),
                }
            };
            let (first, second) = (
                until_decided(&one, ids(revision)),
                until_decided(&other, Arc::new(short_lived)),
            );
            let (first, second) = join(first, second).await;
            assert_ne!(first, second);
        }
    });
}

#[test]
fn ids_that_came_without_a_file_outlast_every_node() {
    check(|cluster| async move {
        let catalog = cluster.member(INGESTERS[0]).worker.catalog;
        assert!(is_committed(&catalog.commit_ids(ids(0)).await.unwrap()));
        (0..3).for_each(|node| _ = cluster.start(node, Role::All));
        assert_eq!(
            catalog.commit_ids(ids(0)).await,
            Ok(CommitOutcome::AlreadyStored)
        );
    });
}

#[test]
fn copies_whose_flushes_are_slow_do_not_withdraw_each_other() {
    check(|cluster| async move {
        let flush = async |(delay, node)| {
            sleep(seconds(delay)).await;
            let member = cluster.member(node);
            let catalog = &member.worker.catalog;
            (catalog.hold(catalog.new_holder(), ids(0), seconds(1)).await).unwrap();
            sleep(seconds(7)).await;
            commit(&member, 1, ids(0)).await
        };
        let (first, second) = join(flush((0, INGESTERS[0])), flush((3, INGESTERS[1]))).await;
        assert!(is_committed(&first) && second == CommitOutcome::AlreadyStored);
    });
}

#[test]
fn the_successor_of_a_quiet_registrar_reads_no_old_files() {
    check(|cluster| async move {
        for _ in 0..20 {
            cluster.expect_service(INGESTERS[0], seconds(5)).await;
        }
        sleep(seconds(35)).await;
        (0..3).for_each(|node| _ = cluster.start(node, Role::All));
        assert!(is_committed(
            &commit(&cluster.member(INGESTERS[0]), 1, ids(0)).await
        ));
        assert!(!cluster.universe.seen.lock().contains("read of a lineage"));
    });
}

#[test]
fn commits_resume_within_six_seconds_of_losing_a_registrar_or_the_leader() {
    check(|cluster| async move {
        cluster.universe.network.lock().metadata_db_opening_millis = Some(100..300);
        keep_writing(cluster.member(INGESTERS[1]));
        sleep(cluster.universe.millis(2000..4000)).await;
        let victim = cluster.member(cluster.universe.roll(0..3) as usize).process;
        match cluster.universe.chance(0.5) {
            true => victim.kill(),
            false => victim.pause(),
        }
        let began = Instant::now();
        assert!(is_committed(
            &commit(&cluster.member(INGESTERS[0]), 1, ids(0)).await
        ));
        assert!(began.elapsed() < seconds(6), "{:?}", began.elapsed());
    });
}

#[test]
fn a_node_that_reaches_only_the_leader_still_writes() {
    check(|cluster| async move {
        let cuts = REGISTRARS.map(|node| (Place::Node(INGESTERS[0]), Place::Node(node)));
        cluster.universe.network.lock().cuts.extend(cuts);
        let member = cluster.member(INGESTERS[0]);
        for (revision, limit) in [(0, 5), (1, 1)] {
            let outcome = timeout(
                seconds(limit),
                commit(&member, revision.into(), ids(revision)),
            );
            assert!(is_committed(&outcome.await.unwrap()));
        }
    });
}

#[test]
fn a_registrar_that_cannot_read_the_log_is_replaced() {
    check(|cluster| async move {
        for _ in 0..5 {
            cluster.expect_service(INGESTERS[0], seconds(5)).await;
        }
        let cut = (Place::Bucket, Place::Node(REGISTRARS[1]));
        cluster.universe.network.lock().cuts.push(cut);
        cluster.member(REGISTRARS[0]).process.kill();
        assert!(is_committed(
            &commit(&cluster.member(INGESTERS[0]), 1, ids(0)).await
        ));
    });
}

#[test]
fn a_file_that_is_lost_before_its_ids_are_archived_stops_no_write_and_moves_the_horizon() {
    check(|cluster| async move {
        let Member {
            worker, process, ..
        } = cluster.member(INGESTERS[0]);
        for _ in 0..10 {
            cluster.expect_service(INGESTERS[0], seconds(5)).await;
        }
        let (catalog, oracle) = (worker.catalog, &cluster.universe.oracle);
        let files = Vec::from_iter(oracle.lock().objects.keys().cloned());
        oracle
            .lock()
            .damaged
            .extend(files.iter().map(|it| (it.clone(), false)));
        for _ in 0..2 {
            (0..3).for_each(|node| _ = cluster.start(node, Role::All));
            sleep(seconds(45)).await;
            let known = catalog.hold(catalog.new_holder(), ids(0), seconds(1)).await;
            let lost = known.unwrap().horizon.lost;
            assert!(lost.version > files[0].began && lost.before < process.wall_clock());
            oracle.lock().damaged.clear();
        }
    });
}

#[test]
fn the_ids_of_records_without_a_time_outlast_their_file_and_their_registrar() {
    check(|cluster| async move {
        let member = cluster.member(INGESTERS[0]);
        let (catalog, file) = (&member.worker.catalog, upload(&member, 1).await);
        let outcome = catalog.commit_unless(file, None, ids(0), false, || false);
        assert!(is_committed(&outcome.await.unwrap()));
        cluster.universe.stored.lock().refuses_lineages = Some(Duration::ZERO);
        (0..3).for_each(|node| _ = cluster.start(node, Role::All));
        sleep(seconds(45)).await;
        assert_eq!(
            catalog.commit_ids(ids(0)).await,
            Ok(CommitOutcome::AlreadyStored)
        );
    });
}

/// Had the store been restored meanwhile, their rows might be gone.
#[test]
fn registrars_that_have_lost_their_leader_vouch_for_no_id() {
    check(|cluster| async move {
        let member = cluster.member(INGESTERS[0]);
        assert!(is_committed(&commit(&member, 1, ids(0)).await));
        sleep(seconds(1)).await;
        cluster.member(LEADER).process.kill();
        let cuts = REGISTRARS.map(|node| (Place::Node(node), Place::Bucket));
        cluster.universe.network.lock().cuts.extend(cuts);
        let catalog = member.worker.catalog;
        let known = catalog.hold(catalog.new_holder(), ids(0), seconds(1));
        assert!(known.await.is_err());
    });
}

/// As is one that was named before the store was restored.
#[test]
fn a_commit_of_a_version_to_come_keeps_no_other_from_its_ids() {
    check(|cluster| async move {
        let [one, other] = INGESTERS.map(|node| cluster.member(node));
        let mut file = upload(&one, 1).await;
        file.object.began = Version(1 << 20);
        let outcome = one.worker.catalog.commit(file, ids(0)).await;
        assert_eq!(outcome, Ok(CommitOutcome::BelowFloor));
        assert!(is_committed(&commit(&other, 1, ids(0)).await));
    });
}

#[test]
fn a_file_that_gives_only_errors_does_not_send_shards_round_in_circles() {
    check(|cluster| async move {
        (5..10).for_each(|node| _ = cluster.start(node, Role::All));
        for _ in 0..10 {
            cluster.expect_service(INGESTERS[0], seconds(5)).await;
        }
        cluster.universe.stored.lock().refuses_lineages = Some(Duration::ZERO);
        cluster.member(REGISTRARS[0]).process.kill();
        insist(&cluster, seconds(45)).await;
    });
}

#[test]
fn a_file_whose_errors_come_slowly_holds_a_new_leaders_writes_up_no_longer() {
    check(|cluster| async move {
        for _ in 0..10 {
            cluster.expect_service(INGESTERS[0], seconds(5)).await;
        }
        cluster.universe.stored.lock().refuses_lineages = Some(seconds(1));
        (0..3).for_each(|node| _ = cluster.start(node, Role::All));
        insist(&cluster, seconds(45)).await;
    });
}

#[test]
fn an_unreadable_file_holds_up_no_write_that_it_cannot_have() {
    check(|cluster| async move {
        for _ in 0..10 {
            cluster.expect_service(INGESTERS[0], seconds(5)).await;
        }
        cluster.universe.stored.lock().refuses_lineages = Some(Duration::ZERO);
        (0..3).for_each(|node| _ = cluster.start(node, Role::All));
        insist(&cluster, seconds(18)).await;
    });
}

/// Its errors pass before they count as a loss, and its registrars are replaced once more meanwhile.
#[test]
fn the_ids_of_a_file_that_is_unreadable_for_a_while_are_never_stored_again() {
    check(|cluster| async move {
        for _ in 0..10 {
            cluster.expect_service(INGESTERS[0], seconds(5)).await;
        }
        let mut stored = Ids::default();
        for upload in cluster.universe.oracle.lock().evidence.uploads.values() {
            let ids = stratum_wire::decode::<FileIds>(&upload.lineage.ids).unwrap();
            stored = stored.merged(&ids.into_added());
        }
        let (stored, catalog) = (
            Arc::new(stored),
            cluster.member(INGESTERS[0]).worker.catalog,
        );
        let look_up = || catalog.hold(catalog.new_holder(), stored.clone(), seconds(4));
        let before = look_up().await.unwrap().stored;
        assert!(!before.is_empty());

        cluster.universe.stored.lock().refuses_lineages = Some(Duration::ZERO);
        for revision in 0..2 {
            (0..3).for_each(|node| _ = cluster.start(node, Role::All));
            while catalog.commit_ids(ids(revision)).await.is_err() {}
            assert!(look_up().await.is_err());
        }
        cluster.universe.stored.lock().refuses_lineages = None;
        sleep(seconds(2)).await;
        let after = look_up().await.unwrap();
        assert_eq!(
            (after.stored, after.horizon.lost),
            (before, Default::default())
        );
    });
}

#[test]
fn a_registrar_that_polls_but_answers_nobody_in_time_is_replaced() {
    check(|cluster| async move {
        let slow = cluster.member(REGISTRARS[0]).worker.catalog;
        let address = slow.link.context.config.advertise.clone();
        cluster.universe.network.lock().narrow_link_to = Some(address);
        insist(&cluster, seconds(20)).await;
    });
}

#[test]
fn a_registrar_that_answers_just_in_time_is_replaced() {
    check(|cluster| async move {
        let slow = cluster.member(REGISTRARS[0]).worker.catalog;
        let address = slow.link.context.config.advertise.clone();
        let delay = Duration::from_millis(2200);
        cluster.universe.network.lock().slow_link_to = Some((address, delay));
        for _ in 0..25 {
            let began = tokio::time::Instant::now();
            let catalog = cluster.member(INGESTERS[0]).worker.catalog;
            catalog.commit_ids(ids(0)).await.unwrap();
            if began.elapsed() < delay {
                return;
            }
        }
        panic!("every write still waits for it");
    });
}

/// Commits some ids of every shard.
async fn insist(cluster: &Cluster, limit: Duration) {
    let catalog = cluster.member(INGESTERS[0]).worker.catalog;
    let commit =
        async { while !(catalog.commit_ids(ids(0)).await).is_ok_and(|it| is_committed(&it)) {} };
    timeout(limit, commit).await.unwrap();
}
