//! A request that recurs is answered from a kept result, and exactly as a plain scan would answer it.

use std::time::Duration;

use datafusion::prelude::SessionContext;
use futures::future::join_all;
use rand::{Rng, seq::IndexedRandom};
use stratum_model::{DAY, MINUTE, Nanos, SECOND, Selector, Signal, SnapshotNumber, Tenant};
use stratum_plan::{Fixed, Predicate};
use tokio::{net::TcpListener, runtime::Handle};

use super::{
    fan_out::step,
    fixture::{Fixture, config, lines},
    random::{compare, disturb, for_each_seed, query},
    removals,
};
use crate::{Config, Engine, STANDING_BYTES, SqlRequest};

/// `@` stands for the range. Many spans have the same duration, so the slowest tie.
const PANELS: [&str; 8] = [
    "SELECT service, level, count(*) FROM logs WHERE @ GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT count(*), max(time) FROM logs WHERE @ AND has_token(body, 'declined')",
    "SELECT host, count(*) FROM logs WHERE @ GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    "SELECT level, count(DISTINCT attributes['code']) FROM logs WHERE @ GROUP BY 1 ORDER BY 1",
    "SELECT service, approx_percentile_cont(duration_ns, 0.9) FROM spans WHERE @ GROUP BY 1 ORDER BY 1",
    "SELECT time, span_id FROM logs WHERE @ AND level = 'WARN' ORDER BY time DESC, span_id LIMIT 40",
    "SELECT time, span_id FROM logs WHERE @ ORDER BY time, span_id LIMIT 40",
    "SELECT duration_ns, span_id FROM spans WHERE @ ORDER BY duration_ns DESC, span_id LIMIT 10",
];

fn standing(standing_bytes: usize) -> Config {
    Config {
        standing_bytes,
        ..config()
    }
}

impl Fixture {
    /// Replaces the engine by one that keeps results, and has so many peers that do.
    async fn keep_results(&mut self, peers: usize, config: Config) {
        let start = || Engine::new(self.catalog.clone(), self.store.clone(), config.clone());
        let mut addresses = Vec::new();
        for _ in 0..peers {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push(listener.local_addr().unwrap().to_string());
            let routes = start().peer_routes(Handle::current());
            tokio::spawn(self.catalog.peers().serve(listener, routes));
        }
        self.engine = start();
        self.engine.set_peers("here", &addresses);
    }

    fn panels(&self, start: Nanos, end: Nanos) -> Vec<String> {
        let range = format!("time >= {} AND time < {}", self.time(start), self.time(end));
        PANELS.map(|it| it.replace('@', &range)).into()
    }

    /// Runs the query, and says whether that took a kept result.
    async fn is_topped_up(&self, sql: &str) -> bool {
        let plan = self.lines(&format!("EXPLAIN ANALYZE {sql}")).await.concat();
        plan.contains("standing_results=") && step(&plan, "standing_results") > 0
    }

    /// Asks each panel until its result is kept.
    async fn watch(&self, panels: &[String], plain: &SessionContext) {
        for sql in panels {
            for _ in 0..2 {
                assert!(compare(self, plain, sql).await, "{sql}");
            }
        }
    }
}

async fn answer_at(engine: &Engine, sql: &str, snapshot: Option<SnapshotNumber>) -> Vec<String> {
    let request = SqlRequest {
        snapshot,
        ..Fixture::request(sql)
    };
    let answer = engine.sql(&Tenant::default(), request).await;
    lines(&answer.unwrap().value.batches)
}

async fn check(seed: u64) {
    let mut fixture = Fixture::new(seed).await;
    (fixture.has_late_rows, fixture.nests) = (seed.is_multiple_of(2), seed.is_multiple_of(3));
    // The small limit is passed by some results, and by others only before they are reduced.
    let bytes = [STANDING_BYTES, STANDING_BYTES, 6000][seed as usize % 3];
    let config = Config {
        window_bytes: [0, 1 << 30][seed as usize / 2 % 2],
        ..standing(bytes)
    };
    fixture
        .keep_results(seed as usize / 4 % 2 * 2, config)
        .await;
    let only_cart = Some(Predicate::equals(Fixed::Service, "cart"));
    let limited = fixture.engine.node().for_request("".into(), only_cart);
    for signal in Signal::ALL {
        fixture.flush(signal, 3000, 0..120, 200).await;
    }
    let others = Vec::from_iter((0..5).map(|_| query(&mut fixture)));
    let (mut start, mut end, mut uses) = (10 * MINUTE, 90 * MINUTE, [0; PANELS.len()]);
    let mut earlier = Vec::new();
    for round in 0..16 {
        // Before the range, within it and ahead of it.
        for signal in Signal::ALL {
            let first = fixture.random.random_range(0..110);
            fixture.flush(signal, 200, first..first + 20, 200).await;
        }
        for _ in 0..fixture.random.random_range(0..3) {
            disturb(&mut fixture).await;
        }
        start += *[0, 0, 0, 0, 1, 7 * SECOND]
            .choose(&mut fixture.random)
            .unwrap();
        end += *[0, 0, 10 * SECOND, MINUTE, MINUTE, -10 * SECOND]
            .choose(&mut fixture.random)
            .unwrap();
        if round % 5 == 4 {
            start = (start / MINUTE + 1) * MINUTE;
        }
        let (plain, panels) = (fixture.plain(), fixture.panels(start, end));
        let snapshot = fixture.catalog.snapshot(None).await.unwrap().number();
        for (sql, uses) in panels.iter().zip(&mut uses) {
            *uses += usize::from(fixture.is_topped_up(sql).await);
            compare(&fixture, &plain, sql).await;
            earlier.push((sql.clone(), snapshot, fixture.lines(sql).await));

            let of_cart = sql.replace("WHERE", "WHERE service = 'cart' AND");
            let expected = plain.sql(&of_cart).await.unwrap().collect().await.unwrap();
            assert_eq!(
                answer_at(&limited, sql, None).await,
                lines(&expected),
                "{of_cart}"
            );
        }
        for sql in &others {
            compare(&fixture, &plain, sql).await;
        }
        let recent = &earlier[earlier.len().saturating_sub(3 * PANELS.len())..];
        for (sql, snapshot, expected) in recent.choose_multiple(&mut fixture.random, 4) {
            let found = answer_at(&fixture.engine, sql, Some(*snapshot)).await;
            assert_eq!(found, *expected, "{sql}");
        }
    }
    let is_used = bytes < STANDING_BYTES || uses.iter().all(|&it| it > 1);
    assert!(is_used, "seed {seed}: {uses:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standing_result_equals_a_full_scan() {
    for_each_seed(check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_standing_result_has_a_row_that_is_purged_or_hidden() {
    let mut fixture = removals::store_with_grace(1, Duration::from_hours(1), 3).await;
    fixture.keep_results(1, standing(STANDING_BYTES)).await;
    let (plain, panels) = (fixture.plain(), fixture.panels(0, DAY));
    fixture.watch(&panels, &plain).await;
    let of_a = Selector::Service(vec!["a".into(), String::new()]);
    removals::expire(&fixture, &plain, &of_a, "service LIKE 'a%'").await;
    fixture.watch(&panels, &plain).await;
    removals::remove_rules(&fixture).await;
    let plain = fixture.plain();
    fixture.watch(&panels, &plain).await;
    for sql in &panels {
        assert!(fixture.is_topped_up(sql).await, "{sql}");
    }

    for signal in Signal::ALL {
        let predicate = Predicate::equals(Fixed::Service, "cart");
        removals::remove(&plain, signal, &predicate).await;
        removals::begin_purge(&fixture, signal, predicate).await;
    }
    let _compactor = removals::start_compactor(&fixture);
    removals::until_removed(&fixture).await;
    fixture.watch(&panels, &plain).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_viewer_reads_only_what_has_arrived_and_tenants_share_nothing() {
    for peers in [0, 3] {
        let mut fixture = Fixture::new(1).await;
        fixture.keep_results(peers, standing(STANDING_BYTES)).await;
        for (signal, minute) in itertools::iproduct!(Signal::ALL, 0..10) {
            fixture.flush(signal, 1000, minute..60, 200).await;
        }
        let panels = fixture.panels(20 * MINUTE, 50 * MINUTE);
        fixture.watch(&panels, &fixture.plain()).await;
        for signal in Signal::ALL {
            fixture.flush(signal, 1000, 0..60, 200).await;
        }
        let (plain, other) = (fixture.plain(), "other".parse().unwrap());
        for sql in &panels {
            for files in [1, 0] {
                assert_eq!(
                    fixture.sql(sql).await.unwrap().stats.files_read,
                    files,
                    "{sql}"
                );
            }
            assert!(compare(&fixture, &plain, sql).await);
            let answer = fixture.engine.sql(&other, Fixture::request(sql)).await;
            let found = lines(&answer.unwrap().value.batches);
            assert!(
                found.is_empty() || found == ["0 | NULL"],
                "{sql}: {found:?}"
            );
        }
    }
}

/// In an overload, the `now` at which an exact range ends is long past when its query runs.
#[tokio::test]
async fn exact_bounds_are_topped_up_however_late_their_queries_run() {
    let mut fixture = Fixture::new(1).await;
    fixture.keep_results(0, standing(STANDING_BYTES)).await;
    fixture.flush(Signal::Logs, 9000, 0..20, 200).await;
    for (viewer, delay) in (0..5).map(|it| (it, it * 700_000_123)) {
        fixture.flush(Signal::Logs, 1000, 14..17, 200).await;
        let sql = &fixture.panels(1 + delay, 15 * MINUTE + 1 + delay)[0];
        assert_eq!(fixture.is_topped_up(sql).await, viewer > 0, "{viewer}");
        assert!(compare(&fixture, &fixture.plain(), sql).await);
    }
}

#[tokio::test]
async fn viewers_who_come_together_wait_for_the_first() {
    let mut fixture = Fixture::new(1).await;
    fixture.keep_results(0, standing(STANDING_BYTES)).await;
    fixture.flush(Signal::Logs, 1000, 0..60, 200).await;
    let page = &fixture.panels(0, 60 * MINUTE)[5];
    fixture.lines(page).await;
    let answers = join_all((0..10).map(|_| fixture.sql(page))).await;
    let files = answers.into_iter().map(|it| it.unwrap().stats.files_read);
    assert_eq!(files.sum::<u64>(), 1);
}

#[tokio::test]
async fn a_partial_result_is_not_kept() {
    let mut fixture = Fixture::new(1).await;
    fixture.keep_results(0, standing(STANDING_BYTES)).await;
    fixture.flush(Signal::Logs, 1000, 0..60, 200).await;
    let lost = fixture.flush(Signal::Logs, 1000, 0..60, 200).await;
    let store = &fixture.store;
    let bytes = store.get(&lost.object, lost.bytes).await.unwrap();
    store
        .delete(std::slice::from_ref(&lost.object))
        .await
        .unwrap();
    let sql = &fixture.panels(0, 60 * MINUTE)[2];
    for _ in 0..3 {
        let request = SqlRequest {
            allow_partial: true,
            ..Fixture::request(sql)
        };
        let answer = fixture.engine.sql(&Tenant::default(), request).await;
        assert!(answer.unwrap().partial);
    }
    store.put(&lost.object, bytes).await.unwrap();
    assert!(compare(&fixture, &fixture.plain(), sql).await);
}
