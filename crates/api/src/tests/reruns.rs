//! Queries that the node stops for want of memory.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use stratum_memory::{Governor, Meter};
use stratum_query_api::flight;
use stratum_query_http::QueryNode;

use super::{bounds::store, *};

async fn node_under(governor: Arc<Governor>) -> AppState {
    node_with(governor, None).await
}

async fn node_with(governor: Arc<Governor>, workers: Option<stratum_worker::Config>) -> AppState {
    let (store, runtime) = (Store::in_memory(), tokio::runtime::Handle::current());
    let catalog = Catalog::for_tests(store.clone()).await;
    governed_node([256 << 20; 2], runtime, catalog, store, governor, workers)
}

/// Only SQL that runs in workers has a frugal plan. Each is this program, running [`sql_worker`].
fn workers() -> stratum_worker::Config {
    let program = std::env::current_exe().unwrap().into();
    let arguments = [
        "--ignored",
        "--nocapture",
        "--exact",
        "tests::reruns::sql_worker",
    ];
    stratum_worker::Config {
        command: [program]
            .into_iter()
            .chain(arguments.map(Into::into))
            .collect(),
        // The other tests share this process, so its size means nothing.
        memory_bytes: usize::MAX,
        workers_bytes_max: 300 << 20,
        shuffle_above_rows: u64::MAX,
        always_spills: false,
    }
}

#[test]
#[ignore = "it is the main function of another test's workers"]
fn sql_worker() {
    stratum_worker::serve().unwrap();
}

/// The status of a query that slowly comes to hold so much.
async fn hoard(node: &AppState, mebibytes: usize) -> u16 {
    let query = node.query(&super::ANYONE, async move |_| {
        let mut blocks = Vec::new();
        for _ in 0..mebibytes {
            blocks.push(Vec::<u8>::with_capacity(1 << 20));
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        Ok(blocks.len())
    });
    query.await.map_or_else(|it| it.status.as_u16(), |_| 200)
}

#[tokio::test]
async fn large_queries_that_do_not_fit_together_wait_and_are_all_answered() {
    // One query is assured 375 MiB, and all of them may hold 820.
    let node = node_under(Governor::new(1000 << 20, || None)).await;
    tokio::time::pause();
    let sizes = [[300; 20].as_slice(), &[900, 2]].concat();
    let statuses = join_all(sizes.iter().map(|&it| hoard(&node, it))).await;
    assert_eq!(statuses, [[200; 20].as_slice(), &[400, 200]].concat());
    assert_eq!(hoard(&node, 700).await, 200);
}

#[tokio::test]
async fn a_node_that_stays_full_says_to_try_again_before_the_deadline() {
    let node = node_under(Governor::new(1000 << 20, || Some(900 << 20))).await;
    tokio::time::pause();
    assert_eq!(
        [hoard(&node, 300).await, hoard(&node, 10).await],
        [429, 200]
    );
}

#[tokio::test]
async fn caches_give_way_to_a_query_that_is_alone() {
    check_that_caches_give_way(900, 300).await;
}

#[tokio::test]
async fn caches_give_way_to_a_query_that_takes_more_than_it_is_assured() {
    check_that_caches_give_way(400, 450).await;
}

/// In MiB: the node with its caches, and the query.
async fn check_that_caches_give_way(cached: usize, query: usize) {
    let engine = Arc::new(std::sync::OnceLock::<stratum_query::Engine>::new());
    let watched = engine.clone();
    let resident = move || {
        let has_cached = watched.get().is_some_and(|it| it.footer_bytes() > 0);
        let held = Meter::current().map_or(0, |it| it.bytes());
        Some(held + if has_cached { cached << 20 } else { 300 << 20 })
    };
    let node = node_under(Governor::new(1000 << 20, resident)).await;
    store(&node, &["paid".to_owned()]).await;
    let found = send(&node, "POST /api/v1/search", &[], "{}").await.json();
    assert_eq!(found["rows"][0]["body"], "paid");
    let its_own = node
        .query(&super::ANYONE, async |it: stratum_query_http::Queries| {
            Ok(it.engine)
        })
        .await;
    assert!(engine.get_or_init(|| its_own.ok().unwrap()).footer_bytes() > 0);
    tokio::time::pause();
    assert_eq!(hoard(&node, query).await, 200);
}

#[tokio::test]
async fn caches_give_way_before_a_statement_is_called_too_large() {
    // The node leaves its workers only the least that they ever have.
    let workers = stratum_worker::Config {
        memory_bytes: 0,
        ..workers()
    };
    let node = node_with(Governor::unlimited(), Some(workers)).await;
    store(&node, &["paid".to_owned()]).await;
    send(&node, "POST /api/v1/search", &[], "{}").await;
    let engine = node
        .query(&super::ANYONE, async |it: stratum_query_http::Queries| {
            Ok(it.engine)
        })
        .await;
    let engine = engine.ok().unwrap();
    assert!(engine.footer_bytes() > 0);
    let sql = "SELECT length(string_agg(repeat('x', 1000), ',')) FROM generate_series(1, 1000000)";
    let request = json!({ "sql": sql }).to_string();
    let answer = send(&node, "POST /api/v1/sql", &[], request).await.json();
    assert!(answer["error"].is_string(), "{answer}");
    assert_eq!(engine.footer_bytes(), 0, "{answer}");
}

#[tokio::test]
async fn every_kind_of_answer_is_whole_after_a_second_run() {
    // The node is full at so many looks. A query has one for each 2 MiB that it grows.
    let looks = Arc::new(AtomicUsize::new(0));
    let left = looks.clone();
    let resident = move || {
        let is_full = left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
        Some(if is_full.is_ok() { 990 << 20 } else { 0 })
    };
    let node = node_under(Governor::new(1000 << 20, resident)).await;
    store(
        &node,
        &Vec::from_iter((0..12_000).map(|it| format!("{it:01000}"))),
    )
    .await;

    let sql = "SELECT count(DISTINCT body) FROM logs";
    for (route, request) in [
        ("sql", json!({ "sql": sql })),
        ("search/table", json!({ "query": "| stats distinct(body)" })),
    ] {
        for accepted in ["application/json", "application/x-ndjson"] {
            looks.store(4, Relaxed);
            let (line, headers) = (format!("POST /api/v1/{route}"), [("accept", accepted)]);
            let reply = send(&node, &line, &headers, request.to_string()).await;
            let last = str::from_utf8(&reply.body).unwrap().lines().last().unwrap();
            let answer: Json = serde_json::from_str(last).unwrap();
            assert_eq!(answer["rows"], json!([[12_000]]), "{route}: {answer}");
            assert_eq!(looks.load(Relaxed), 0);
        }
    }

    let stream = || {
        let handle = flight::handle::Handle::new(sql.to_owned());
        let messages = flight::statement::run(
            QueryNode::clone(&node),
            super::ANYONE.clone(),
            handle,
            flight::unsent::Unsent::default(),
        );
        messages.try_collect::<Vec<_>>()
    };
    let undisturbed = stream().await.unwrap();
    looks.store(4, Relaxed);
    assert_eq!(stream().await, Ok(undisturbed));
}

#[tokio::test]
async fn distinct_counts_that_are_too_large_for_the_node_take_the_frugal_plan() {
    // It is full whenever a query holds more than it is assured, and has room for the sets' leases.
    let resident = || {
        let meter = Meter::current()?;
        Some(usize::from(meter.bytes() > meter.assured_bytes()) << 30)
    };
    let node = node_with(Governor::new(100 << 20, resident), Some(workers())).await;
    for part in 0..8 {
        let lines = (0..12_000).map(|it| format!("{part}{it:01000}"));
        store(&node, &Vec::from_iter(lines)).await;
    }
    let sql = json!({ "sql": "SELECT count(DISTINCT body), count(DISTINCT service) FROM logs" });
    let answer = send(&node, "POST /api/v1/sql", &[], sql.to_string())
        .await
        .json();
    assert_eq!(answer["rows"], json!([[96_000, 1]]), "{answer}");
}

#[tokio::test]
async fn work_that_is_too_large_by_its_frugal_way_too_is_refused_after_that_run() {
    let node = node_under(Governor::new(1000 << 20, || None)).await;
    for (can_start_again, expected) in [(true, &[false, true][..]), (false, &[false])] {
        let runs = Arc::new(std::sync::Mutex::new(Vec::new()));
        let noted = runs.clone();
        let work = async move |_| {
            let meter = Meter::current().unwrap();
            noted.lock().unwrap().push(meter.is_frugal());
            meter.offer_frugal_way();
            Ok(Vec::<u8>::with_capacity(900 << 20))
        };
        let outcome = node.query_within(
            &super::ANYONE,
            Duration::from_mins(1),
            || can_start_again,
            work,
        );
        assert_eq!(outcome.await.map(drop).unwrap_err().status, 400);
        assert_eq!(*runs.lock().unwrap(), expected);
    }
}
