//! The other modules' random comparisons with plain scans, with thresholds so small that the code
//! for large data runs. `STRATUM_QUERY_SEEDS` sets how many choices of thresholds are tried.

use std::thread;

use stratum_model::{MINUTE, SECOND};

use super::{
    edges, fixture::Fixture, locate, negations, peers::Conduct::Sound, random, summaries,
    timelines, trace_searches, waves, window,
};

fn with_tiny_thresholds(check: impl AsyncFn(u64) + Sync) {
    let run = |seed| {
        let shrink = move || stratum_model::shrink_thresholds(seed);
        shrink();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(4).on_thread_start(shrink);
        runtime.enable_all().build().unwrap().block_on(check(seed));
    };
    let seeds = std::env::var("STRATUM_QUERY_SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    for round in Vec::from_iter(0..seeds).chunks(4) {
        thread::scope(|scope| {
            for &seed in round {
                let named = thread::Builder::new().name(format!("seed {seed}"));
                named.spawn_scoped(scope, move || run(seed)).unwrap();
            }
        });
    }
}

#[test]
fn any_query_equals_a_full_scan() {
    with_tiny_thresholds(async |seed| {
        let mut fixture = Fixture::new(seed + 9_000).await;
        let peers = [fixture.peer(&[Sound]).await];
        let config = window::with_window([0, 0, 1 << 30][seed as usize % 3]);
        fixture.fan_out_with(&peers[..seed as usize % 2], config);
        random::check(fixture).await;
    });
}

#[test]
fn the_window_answers_as_a_full_scan() {
    with_tiny_thresholds(window::check_with_fickle_homes);
    with_tiny_thresholds(async |seed| _ = window::check_cuts(seed).await);
}

#[test]
fn summaries_answer_as_a_full_scan() {
    with_tiny_thresholds(async |seed| {
        summaries::check(&mut Fixture::new(seed + 9_000).await, seed).await;
        edges::check(seed).await;
    });
}

#[test]
fn timelines_answer_as_a_full_scan() {
    with_tiny_thresholds(async |seed| _ = timelines::check(seed + 9_000).await);
}

#[test]
fn negations_count_as_a_full_scan() {
    with_tiny_thresholds(async |seed| _ = negations::check(seed + 9_000).await);
}

#[test]
fn located_rows_are_those_of_a_full_scan() {
    with_tiny_thresholds(async |seed| {
        locate::check(seed, [20 * SECOND, 90 * MINUTE][seed as usize % 2]).await;
    });
}

#[test]
fn the_first_rows_are_those_of_a_full_scan_whatever_summaries_lack() {
    with_tiny_thresholds(async |seed| _ = waves::check(seed).await);
}

#[test]
fn searches_find_the_traces_of_a_plain_list() {
    with_tiny_thresholds(async |seed| trace_searches::check(seed + 9_000).await);
}
