//! Runs the random story for many seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use rayon::prelude::*;
use tokio::time::sleep;

use super::{
    accidents, backups,
    cluster::{Run, simulate},
    copies,
    faults::{self, story},
    late_retries, lost_lists, odd_buckets, registrars, salvage, sickness,
    universe::Universe,
};

/// Each must happen in some run, or the runs prove less than they seem to. No other may: a "rebuild
/// with ids from a checkpoint" would forget those ids if the checkpoints were lost too.
const EVENTS: [&str; 29] = [
    "claim withdrawn",
    "commit",
    "commit below the floor",
    "commit claimed by its sender",
    "commit withdrawn",
    "cut block",
    "deletion",
    "deletion of ids",
    "duplicate",
    "expired snapshot",
    "fenced write",
    "fresh read",
    "hold",
    "ids without a file",
    "lost race",
    "lost reply",
    "places taken",
    "read of a lineage",
    "read of archived ids",
    "rebuild from a checkpoint",
    "rebuild that cuts a file",
    "rows left out",
    "second read",
    "stale read",
    "stored request",
    "suspension",
    "swap",
    "swap below the floor",
    "two leaders",
];

/// The same, for the story with accidents, which has all the others too.
const ACCIDENTS: [&str; 6] = [
    "clock jump",
    "deleted lease",
    "ignored conditions",
    "lost entry",
    "older catalog",
    "unknown object",
];

const RUNS_MAX: usize = 8000;
const LONG_RUNS_MAX: usize = 640;

fn seeds() -> Range<u64> {
    seeds_or(0..1000)
}

fn seeds_or(usual: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var("STRATUM_SIMULATION_SEEDS") else {
        return usual;
    };
    let bounds = range
        .split_once("..")
        .and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    bounds.expect("STRATUM_SIMULATION_SEEDS looks like 0..1000")
}

#[test]
fn the_invariants_hold_whatever_the_faults() {
    check(story, EVENTS.into());
}

#[test]
fn the_invariants_hold_whatever_the_accidents() {
    let events = EVENTS.into_iter().chain(ACCIDENTS).collect();
    check_all_but(Some(TWIN_IS_DOUBLED), accidents::story, events);
}

/// A seed of the story of accidents, and how it fails.
const TWIN_IS_DOUBLED: (u64, &str) = (641, "a rebuild would hold event 523 twice");

/// A change of timing can make the seed play another story.
#[test]
fn known_issue_a_rebuild_with_a_doubt_doubles_the_twin_of_an_older_log() {
    let (seed, expected) = TWIN_IS_DOUBLED;
    let failure = simulate(seed, accidents::story).failure;
    assert!(failure.is_some_and(|it| it.ends_with(expected)));
}

#[test]
fn the_invariants_hold_while_links_are_slow_and_the_bucket_is_full() {
    let events = EVENTS.into_iter().chain(["full bucket", "sick node"]);
    check(sickness::story, events.collect());
}

#[test]
fn the_invariants_hold_while_files_travel_with_their_commits() {
    let play = |seed| {
        let story = async move |universe: Arc<Universe>| {
            universe.oracle.lock().carried = Some(Default::default());
            match seed % 4 {
                0 => faults::story(universe).await,
                1 => accidents::story(universe).await,
                2 => sickness::story(universe).await,
                _ => salvage::story(universe).await,
            }
        };
        (seed, simulate(seed, story))
    };
    let runs: Vec<_> = seeds_or(0..200).into_par_iter().map(play).collect();
    assert_all_passed(&runs);
    let is_late = |run: &Run| run.seen.contains(&"upload after its version");
    assert!(runs.iter().any(|it| is_late(&it.1)));
}

#[test]
fn the_invariants_hold_while_the_bucket_behaves_oddly() {
    for kills_connections in [false, true] {
        let story = |universe| odd_buckets::story(universe, kills_connections);
        let play = |seed| (seed, simulate(seed, story));
        let runs: Vec<_> = seeds_or(0..200).into_par_iter().map(play).collect();
        assert_all_passed(&runs);
    }
}

#[test]
fn the_invariants_hold_while_nodes_run_on_a_copy_of_the_store() {
    check_copies(false);
}

#[test]
fn the_invariants_hold_while_a_node_is_pointed_at_a_copy_of_the_store() {
    check_copies(true);
}

fn check_copies(repoints: bool) {
    let story = |universe| copies::story(universe, repoints);
    let play = |seed| Some((seed, simulate(seed, story).failure?));
    let failures: Vec<_> = seeds_or(0..100).into_par_iter().filter_map(play).collect();
    assert_eq!(failures, []);
}

#[test]
fn the_invariants_hold_while_lists_of_ids_are_lost() {
    let play = |seed| (seed, simulate(seed, lost_lists::story));
    let seeds = seeds()
        .take(seeds().count().div_ceil(20))
        .collect::<Vec<_>>();
    let runs: Vec<_> = seeds.into_par_iter().map(play).collect();
    let failures = runs
        .iter()
        .filter_map(|it| Some((it.0, it.1.failure.as_ref()?)));
    assert_eq!(Vec::from_iter(failures), []);
    let remade = runs
        .iter()
        .filter(|it| it.1.seen.contains(&"list of ids made again"));
    let remade = remade.count();
    println!("a list was made again in {remade} runs of {}", runs.len());
    assert!(remade >= runs.len() / 10);
}

/// Otherwise a recovery that has lost the checkpoints too would forget them.
#[test]
fn without_faults_ids_are_archived_before_their_files_are_deleted() {
    async fn calm(universe: Arc<Universe>) {
        let (cluster, quiet) =
            faults::begin_with(universe.clone(), Duration::from_secs(2), &[1 << 30]);
        universe.network.lock().flakiness = 0.0;
        sleep(Duration::from_secs(30)).await;
        faults::end(&cluster, &quiet, Duration::ZERO).await;
    }
    for run in (0..5).map(|seed| simulate(seed, calm)) {
        assert_eq!(run.failure, None);
        assert!(run.seen.contains(&"deletion"));
        assert!(!run.seen.contains(&"rebuild with ids from a checkpoint"));
    }
}

#[test]
fn the_invariants_hold_across_recoveries_whatever_else_is_lost() {
    check_few(salvage::story, &salvage::EVENTS);
}

#[test]
fn a_backup_is_one_snapshot_whatever_the_faults() {
    check_few(backups::story, &backups::EVENTS);
}

#[test]
fn retries_are_known_after_their_ids_have_expired() {
    check_few(late_retries::story, &late_retries::EVENTS);
}

#[test]
fn retries_are_known_after_their_ids_are_lost() {
    check_few(late_retries::with_losses, &late_retries::EVENTS);
}

/// A change of timing can make the seed play another story. `stratum-dedup` has a test of the same history.
#[test]
fn known_issue_a_third_try_doubles_a_log_once_the_first_receipt_is_lost() {
    let failure = simulate(229, late_retries::with_losses).failure;
    assert!(failure.is_some_and(|it| it.ends_with("twice")));
}

#[test]
fn a_recovery_knows_which_ids_have_expired() {
    check_few(late_retries::with_recoveries, &late_retries::EVENTS);
}

#[test]
fn a_backup_knows_which_ids_have_expired() {
    check_few(late_retries::with_backups, &["backup without expired ids"]);
}

#[test]
fn a_purge_removes_its_rows_and_no_others_whatever_the_faults() {
    check_few(super::removals::story, &super::removals::EVENTS);
}

#[test]
fn no_retry_undoes_a_purge_after_its_ids_have_expired() {
    let events = [&super::removals::EVENTS[..], &["read of tombstones"]].concat();
    check_few(super::removals::with_many_uids, &events);
}

#[test]
fn no_recovery_undoes_a_purge() {
    check_few(
        super::removals::with_recoveries,
        &["recovery that purges again"],
    );
}

#[test]
fn retention_rules_and_purges_drop_no_row_early_whatever_the_faults() {
    check_few(super::removals::with_rules, &["floor of a rule", "rewrite"]);
}

#[test]
fn each_record_is_stored_once_whatever_befalls_the_registrars() {
    let play = |seed| (seed, simulate(seed, registrars::story));
    let runs: Vec<_> = seeds().into_par_iter().map(play).collect();
    assert_all_passed(&runs);
    assert_all_seen(&runs, &registrars::EVENTS);
}

/// Of a long story. Each of the `events` must happen in some run.
fn check_few<F: Future<Output = ()> + Send + 'static>(
    story: fn(Arc<Universe>) -> F,
    events: &[&str],
) {
    let play = |seed| (seed, simulate(seed, story));
    let seeds = seeds_or(0..40);
    let mut runs: Vec<_> = seeds.clone().into_par_iter().map(play).collect();
    // The rarest event comes about once in eighty runs.
    let has_seen = |runs: &[(u64, Run)], event| runs.iter().any(|it| it.1.seen.contains(event));
    while (40..LONG_RUNS_MAX).contains(&runs.len()) && !events.iter().all(|it| has_seen(&runs, it))
    {
        let next = seeds.start + runs.len() as u64;
        runs.par_extend((next..next + 40).into_par_iter().map(play));
    }
    assert_all_passed(&runs);
    assert_all_seen(&runs, events);
}

fn assert_all_seen(runs: &[(u64, Run)], events: &[&str]) {
    for &event in events {
        let count = runs.iter().filter(|it| it.1.seen.contains(&event)).count();
        println!("{count} runs of {} had a {event}", runs.len());
        assert!(count > 0 || runs.len() < 40, "no run had a {event}");
    }
}

fn assert_all_passed(runs: &[(u64, Run)]) {
    let failures: Vec<_> = runs
        .iter()
        .filter_map(|(seed, run)| Some((seed, run.failure.as_ref()?)))
        .collect();
    assert!(
        failures.is_empty(),
        "{} seeds failed, first: {:#?}",
        failures.len(),
        &failures[..failures.len().min(5)]
    );
}

fn check<F: Future<Output = ()> + Send + 'static>(
    story: fn(Arc<Universe>) -> F,
    events: BTreeSet<&str>,
) {
    check_all_but(None, story, events);
}

/// The `known_issue` is one seed and its failure, which a test of its own expects.
fn check_all_but<F: Future<Output = ()> + Send + 'static>(
    known_issue: Option<(u64, &str)>,
    story: fn(Arc<Universe>) -> F,
    events: BTreeSet<&str>,
) {
    let play = |seed| {
        let mut run = simulate(seed, story);
        if let Some((_, expected)) = known_issue.filter(|it| it.0 == seed) {
            run.failure.take_if(|it| it.ends_with(expected));
        }
        (seed, run)
    };
    let run = |seeds: Range<u64>| seeds.into_par_iter().map(play);
    let mut runs: Vec<_> = run(seeds()).collect();
    // The rarest event comes about once in a thousand runs, so it may take more to see them all.
    let has_seen = |runs: &[(u64, Run)], event| runs.iter().any(|it| it.1.seen.contains(event));
    while (1000..RUNS_MAX).contains(&runs.len()) && !events.iter().all(|it| has_seen(&runs, it)) {
        let next = seeds().start + runs.len() as u64;
        runs.par_extend(run(next..next + 1000));
    }
    assert_all_passed(&runs);

    let mut runs_with = BTreeMap::new();
    for event in runs.iter().flat_map(|(_, run)| &run.seen) {
        *runs_with.entry(*event).or_insert(0) += 1;
    }
    println!(
        "runs, of {}, in which each thing happened: {runs_with:#?}",
        runs.len()
    );
    // Too rare to be required here, so a scenario aims at it. Were it common, the probe before a
    // takeover would not be working.
    let unprobed = runs_with.remove("takeover before a probe").unwrap_or(0);
    assert!(runs.len() < 1000 || unprobed <= runs.len() / 100);
    // Not every story has one. The workload asserts that no rows are read for new records or an unchanged retry, and bounds
    // what is sought for any other.
    runs_with.remove("count of a cut retry");
    assert!(runs.len() < 1000 || runs_with.keys().eq(&events));
}

#[test]
fn a_seed_replays_exactly() {
    let digests = || {
        (0..50)
            .into_par_iter()
            .map(|seed| simulate(seed, story).digest)
            .collect::<Vec<_>>()
    };
    let first = digests();
    assert_eq!(first, digests());
    assert_ne!(first[0], first[1]);
}
