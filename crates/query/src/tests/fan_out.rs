//! Scans shared with peers: what they cost, and that no peer can spoil an answer.

use std::{
    iter::repeat_n,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use stratum_cluster::{HERE, Homes};
use stratum_model::{Kind, MINUTE, Signal, Tenant};
use stratum_store::{
    Store,
    faulty::{Fault, FaultyStore},
};
use tokio::time::{sleep, timeout};

use super::{
    fixture::{Fixture, config, lines},
    peers::Conduct::{self, *},
};
use crate::{Config, Coverage, QueryError, SqlRequest};

const FILES: i64 = 60;
const FILE_ROWS: usize = 2000;
const COUNTS: &str =
    "SELECT host, count(*) FROM logs WHERE body LIKE '%card%' GROUP BY 1 ORDER BY 1";
/// Only its large side is worth sharing.
const JOIN: &str =
    "SELECT b.span_id FROM logs a JOIN logs b ON a.trace_id = b.trace_id AND a.span_id != b.span_id
    WHERE a.level = 'ERROR' AND b.body LIKE '%card%' ORDER BY 1";
/// States, rows, the newest rows, and rows that only a file's footer tells from their neighbours.
pub const QUERIES: [&str; 5] = [
    COUNTS,
    JOIN,
    "SELECT span_id FROM logs WHERE body LIKE '%card%9%' ORDER BY 1",
    "SELECT span_id FROM logs WHERE body LIKE '%card%123%' ORDER BY time DESC, span_id LIMIT 50",
    "SELECT count(span_id) FROM logs WHERE service = 'ledger' AND level = 'ERROR' AND body LIKE '%card%'",
];

async fn logs() -> Fixture {
    let mut fixture = Fixture::new(1).await;
    for minute in 0..FILES {
        fixture
            .flush(Signal::Logs, FILE_ROWS, minute..minute + 1, 1_000_000)
            .await;
    }
    fixture
}

/// Each query meets the conduct, beside a sound peer, and must answer as one node does.
async fn check(conducts: &'static [Conduct], engine_refuses: bool) {
    let mut fixture = logs().await;
    for sql in QUERIES {
        fixture.fan_out_to([]);
        let alone = fixture.lines(sql).await;
        let peers = [fixture.peer(conducts).await, fixture.peer(&[Sound]).await];
        let peer_timeout = if matches!(conducts, [.., IsPaused | IsStarved]) {
            Duration::from_millis(750)
        } else {
            config().peer_timeout
        };
        fixture.fan_out_with(
            &peers,
            Config {
                fan_out_above_bytes: 0,
                peer_timeout,
                ..config()
            },
        );
        assert_eq!(fixture.lines(sql).await, alone, "{sql}");
        assert!(
            peers.iter().all(|peer| peer.asked.load(Relaxed) > 0),
            "{sql}"
        );
        assert_eq!(
            peers.each_ref().map(|peer| peer.failed.load(Relaxed) > 0),
            [engine_refuses, false],
            "{sql}"
        );
    }
}

/// Of the last scan in a plan.
pub fn step(plan: &str, name: &str) -> u64 {
    let after = plan.rsplit_once(&format!("{name}=")).unwrap().1;
    after[..after.find(|letter: char| !letter.is_ascii_digit()).unwrap()]
        .parse()
        .unwrap()
}

macro_rules! checks {
    ($($name:ident: $conducts:expr, $engine_refuses:expr;)+) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            check(&$conducts, $engine_refuses).await;
        }
    )+};
}

checks! {
    peers_read_exactly_the_rows_that_pruning_left: [Sound], false;
    a_peer_that_panics_loses_no_row: [Panics], true;
    a_peer_that_is_killed_loses_no_row: [IsKilled], false;
    a_reply_that_ends_early_does_not_pass_for_whole: [EndsEarly], false;
    a_paused_peer_is_not_waited_for: [IsPaused], false;
    a_peer_that_is_alive_but_starved_is_not_waited_for: [IsStarved], false;
    a_busy_peer_is_done_without: [IsBusy], false;
    a_peer_refuses_a_request_that_is_too_new_for_it: [IsOlder], true;
    a_peer_reads_only_the_files_of_the_tenant: [IsMisled], true;
    a_peer_refuses_rows_that_do_not_exist: [IsSentNoSuchRows], true;
    a_peer_that_cannot_open_files_costs_only_time: [OpensNothing], false;
    a_home_that_opens_its_files_and_is_killed_loses_no_row: [Sound, IsKilled], false;
    a_home_that_opens_its_files_and_ends_early_loses_no_row: [Sound, EndsEarly], false;
    a_home_that_opens_its_files_and_is_paused_loses_no_row: [Sound, IsPaused], false;
    a_home_that_opens_its_files_and_is_starved_loses_no_row: [Sound, IsStarved], false;
    a_home_that_opens_its_files_and_is_busy_loses_no_row: [Sound, IsBusy], false;
    a_home_that_opens_its_files_reads_only_those_of_the_tenant: [Sound, IsMisled], true;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn costs_count_every_node_and_explain_shows_the_peers() {
    let mut fixture = logs().await;
    let alone = fixture.sql(COUNTS).await.unwrap().stats;
    let peers = [fixture.peer(&[Sound]).await];
    fixture.fan_out_to(&peers);
    let shared = fixture.sql(COUNTS).await.unwrap().stats;

    let peers = [fixture.peer(&[Sound]).await];
    fixture.fan_out_to(&peers);
    let plan = fixture
        .lines(&format!("EXPLAIN ANALYZE {COUNTS}"))
        .await
        .concat();
    let step = |name| step(&plan, name);
    assert_eq!(
        (
            step("nodes_used"),
            step("row_groups_read"),
            step("tasks_taken_back")
        ),
        (2, FILES as u64, 0)
    );
    assert!(
        (1..FILES as u64).contains(&step("row_groups_on_peers")),
        "{plan}"
    );

    assert_eq!(shared.files_read, FILES as u64);
    // Each file is opened and read by its home alone, so nothing is fetched twice.
    assert_eq!(step("files_opened_on_peers"), step("row_groups_on_peers"));
    assert_eq!(
        (shared.requests, shared.bytes_read),
        (alone.requests, alone.bytes_read)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peers_filter_the_large_side_of_a_join_or_leave_it_alone() {
    let mut fixture = logs().await;
    let explain = format!("EXPLAIN ANALYZE {JOIN}");
    let (alone, plan_alone) = (
        fixture.lines(JOIN).await,
        fixture.lines(&explain).await.concat(),
    );
    assert!(alone.len() > 10);
    let rows_selected = |plan: &str| {
        plan.rsplit_once("rows_selected=")
            .unwrap()
            .1
            .split(',')
            .next()
            .map(str::to_owned)
    };
    for (conducts, is_shared) in [(&[Sound], true), (&[Forgets], false)] {
        let peers = [fixture.peer(conducts).await];
        fixture.fan_out_to(&peers);
        assert_eq!(fixture.lines(JOIN).await, alone);
        let plan = fixture.lines(&explain).await.concat();
        assert_eq!(step(&plan, "row_groups_on_peers") > 0, is_shared, "{plan}");
        assert_ne!(step(&plan, "traces_from_join"), 0, "{plan}");
        assert_eq!(rows_selected(&plan), rows_selected(&plan_alone));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_small_asks_nobody_and_what_is_repeated_is_cached_by_its_homes() {
    let mut fixture = logs().await;
    let peers = [fixture.peer(&[Sound]).await];
    fixture.fan_out_with(
        &peers,
        Config {
            fan_out_above_bytes: 400_000,
            ..config()
        },
    );
    let tasks = async |sql: &str| {
        fixture.lines(sql).await;
        peers[0].asked.swap(0, Relaxed)
    };
    let recent = format!("time >= {} AND body", fixture.time(57 * MINUTE));
    assert_eq!(tasks(&COUNTS.replace("body", &recent)).await, 0);
    assert_eq!(
        tasks(&format!(
            "SELECT body FROM logs WHERE {recent} LIKE '%card%' ORDER BY time DESC LIMIT 10"
        ))
        .await,
        0
    );
    assert_eq!(tasks("SELECT time, host FROM logs").await, 0);
    assert_ne!(tasks(COUNTS).await, 0);
    let again = fixture.lines(&format!("EXPLAIN ANALYZE {COUNTS}")).await;
    assert_eq!(step(&again.concat(), "row_groups_read"), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_yield_too_large_to_send_is_made_here() {
    let mut fixture = logs().await;
    let peers = [fixture.peer(&[Sound]).await];
    // Fifty keys that the scan itself works out, each the span's id.
    let keys: Vec<_> = (0..50)
        .map(|key| format!("coalesce(attributes['k{key}'], span_id)"))
        .collect();
    let texts = format!(
        "SELECT DISTINCT concat({}) AS text FROM logs",
        keys.join(", ")
    );
    let sql = &format!("SELECT count(*), sum(length(text)) FROM ({texts})");
    fixture.fan_out_to(&peers);
    assert_eq!(fixture.lines(sql).await, ["120000 | 96000000"]);
    let plan = fixture
        .lines(&format!("EXPLAIN ANALYZE {sql}"))
        .await
        .concat();
    assert!(!plan.contains("tasks_taken_back=0"), "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_file_is_an_error_or_is_counted_as_left_whoever_was_to_read_it() {
    let mut fixture = logs().await;
    let peers = [fixture.peer(&[Sound]).await];
    fixture.fan_out_with(
        &peers,
        Config {
            fan_out_above_bytes: 0,
            cache_bytes: 0,
            ..config()
        },
    );
    // The homes then have the footers, so the loss is met by whoever reads the rows.
    fixture
        .lines("SELECT count(*) FROM logs WHERE service = 'nobody here'")
        .await;
    let files = fixture.entries(Signal::Logs, Kind::Data).await;
    fixture
        .store
        .delete(
            &files[..30]
                .iter()
                .map(|file| file.object.clone())
                .collect::<Vec<_>>(),
        )
        .await
        .unwrap();

    let sql = "SELECT count(span_id) FROM logs";
    assert!(matches!(
        fixture.sql(sql).await,
        Err(QueryError::Damaged(_))
    ));
    let request = SqlRequest {
        allow_partial: true,
        ..Fixture::request(sql)
    };
    let answer = fixture
        .engine
        .sql(&Tenant::default(), request)
        .await
        .unwrap();
    assert_eq!(lines(&answer.value.batches), ["60000"]);
    assert_eq!(
        answer.stats.coverage,
        Some(Coverage {
            rows_searched: 60_000,
            rows_left: 60_000
        })
    );
    assert!(peers[0].failed.load(Relaxed) > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lateness_makes_no_answer_partial_but_one_that_is_stops_in_time_and_says_how_far_it_got() {
    let mut fixture = logs().await;
    let peers = [fixture.peer(&[IsPaused]).await];
    fixture.fan_out_to(&peers);
    let sql = "SELECT count(span_id) FROM logs";
    let request = SqlRequest {
        allow_partial: true,
        timeout: Duration::from_millis(900),
        ..Fixture::request(sql)
    };
    assert_eq!(
        fixture
            .engine
            .sql(&Tenant::default(), request.clone())
            .await
            .unwrap_err(),
        QueryError::Deadline
    );

    // Only its home opens a file.
    let homes = Homes::new("here", &[&peers[0].address]);
    let files = fixture.entries(Signal::Logs, Kind::Data).await;
    let mut names = files.iter().map(|it| it.object.clone());
    let lost = names.find(|it| homes.first(it.unique) == HERE).unwrap();
    fixture.store.delete(&[lost]).await.unwrap();
    // A new engine, which has not opened the file yet.
    fixture.fan_out_to(&peers);
    let answer = fixture
        .engine
        .sql(&Tenant::default(), request)
        .await
        .unwrap();
    let Coverage {
        rows_searched,
        rows_left,
    } = answer.stats.coverage.unwrap();
    assert!(answer.partial && rows_left > FILE_ROWS as u64);
    assert_eq!(rows_searched + rows_left, 120_000);
    assert_eq!(lines(&answer.value.batches), [rows_searched.to_string()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_that_is_given_up_stops_on_its_peers() {
    let mut fixture = logs().await;
    let (bucket, runtime) = (
        Arc::new(FaultyStore::default()),
        tokio::runtime::Runtime::new().unwrap(),
    );
    bucket.inject(repeat_n(Fault::Hang, 100_000));
    let peers = [fixture
        .peer_on(
            Store::from_object_store(bucket),
            runtime.handle().clone(),
            &[Sound],
        )
        .await];
    fixture.fan_out_to(&peers);
    let until_peer_works = async |works: bool| {
        while (runtime.metrics().num_alive_tasks() > 0) != works {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        _ = fixture.sql(COUNTS) => panic!("the peer was never seen working"),
        () = until_peer_works(true) => {}
    }
    // Less than the store takes to give up by itself.
    let stopped = timeout(Duration::from_secs(8), until_peer_works(false)).await;
    runtime.shutdown_background();
    assert!(stopped.is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_of_rows_fetches_no_footer_twice_and_reads_no_more_than_on_one_node() {
    let mut fixture = logs().await;
    let sql =
        "SELECT span_id FROM logs WHERE body LIKE '%card%' ORDER BY time DESC, span_id LIMIT 50";
    let alone = fixture.sql(sql).await.unwrap();
    let peers = [fixture.peer(&[Sound]).await, fixture.peer(&[Sound]).await];
    fixture.fan_out_to(&peers);
    let shared = fixture.sql(sql).await.unwrap();
    assert_eq!(lines(&shared.value.batches), lines(&alone.value.batches));
    assert_eq!(shared.stats.files_read, alone.stats.files_read);
    assert_eq!(shared.stats.requests, alone.stats.requests);
    assert!(peers.iter().any(|peer| peer.asked.load(Relaxed) > 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_home_keeps_the_footers_of_the_last_day_and_no_older_ones() {
    let mut fixture = Fixture::new(1).await;
    let now = (fixture.catalog.clock().unwrap().now - fixture.start) / MINUTE;
    let mut new_footer_bytes = 0;
    for minute in [now - 25 * 60, now - 20 * 60] {
        let file = fixture.flush(Signal::Logs, FILE_ROWS, minute..minute + 1, 100);
        let file = Arc::new(file.await);
        let merged = fixture.merge(vec![file], false).await;
        let data = merged.iter().find(|it| it.object.kind == Kind::Data);
        new_footer_bytes = data.unwrap().footer.length as usize;
    }
    let without = fixture.sql(COUNTS).await.unwrap().stats;
    let keeping = Config {
        kept_footer_bytes: 1 << 20,
        ..config()
    };
    fixture.fan_out_with([], keeping);
    while fixture.engine.footer_bytes() == 0 {
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(fixture.engine.footer_bytes(), new_footer_bytes);
    let with = fixture.sql(COUNTS).await.unwrap().stats;
    assert_eq!(with.requests + 1, without.requests);
}
