//! What one request may take of a node: memory, time, and its share of each pool.

use std::convert::Infallible;

use futures::{StreamExt, future::pending, stream};
use itertools::Itertools;
use stratum_store::faulty::Fault;

use super::*;

/// Its pages have room for 1.5 MiB.
async fn small_node() -> AppState {
    node_of_mebibytes(8).await
}

async fn node_of_mebibytes(for_queries: usize) -> AppState {
    let store = Store::in_memory();
    let catalog = Catalog::for_tests(store.clone()).await;
    node_of(
        [for_queries << 20, for_queries << 18],
        tokio::runtime::Handle::current(),
        catalog,
        store,
    )
}

pub(super) async fn post(node: &AppState, route: &str, request: Json) -> (u16, Json) {
    let line = format!("POST /api/v1/{route}");
    let reply = send(node, &line, &[], request.to_string()).await;
    (reply.status, reply.json())
}

/// Stores them at one time, and returns the version from before.
pub(super) async fn store(node: &AppState, bodies: &[String]) -> u64 {
    let before = post(node, "search", json!({})).await.1["snapshot"].as_u64();
    let time = node.catalog().unwrap().clock().unwrap().now / 1_000_000_000 * 1_000_000_000;
    let log = |body| json!({ "timeUnixNano": time.to_string(), "body": { "stringValue": body } });
    for (number, bodies) in bodies.chunks(500).enumerate() {
        let records = Vec::from_iter(bodies.iter().map(log));
        let export = json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": records }] }] });
        let headers = [JSON, ("idempotency-key", &number.to_string())];
        let reply = send(node, "POST /v1/logs", &headers, export.to_string()).await;
        assert_eq!(reply.status, 200);
    }
    before.unwrap()
}

/// Pages, sorted pages and the tail each give every body once.
async fn check_pages(bodies: Vec<String>, limit: usize) {
    let node = small_node().await;
    let before = store(&node, &bodies).await;
    for (route, mut request) in [
        ("search", json!({})),
        ("search", json!({ "query": "| sort -body" })),
        ("search/tail", json!({ "after": before, "wait_ms": 0 })),
    ] {
        let mut seen = Vec::new();
        request["limit"] = limit.into();
        while seen.len() <= bodies.len() {
            let (status, page) = post(&node, route, request.clone()).await;
            assert_eq!(status, 200, "{request} after {} rows: {page}", seen.len());
            let rows = page["rows"].as_array().unwrap().iter();
            seen.extend(rows.map(|row| row["body"].as_str().unwrap().to_owned()));
            if page["next"].is_null() || page["behind"] == false {
                break;
            }
            request["cursor"] = page["next"].clone();
        }
        let is_whole = seen.iter().sorted().eq(bodies.iter().sorted());
        assert!(is_whole, "{request}: {} rows", seen.len());
    }
}

#[tokio::test]
async fn pages_pass_more_rows_of_one_time_than_the_node_can_hold() {
    let bodies = (0..6000).map(|it| format!("{:01000}", it * 7 % 6000));
    check_pages(bodies.collect(), 700).await;
}

#[tokio::test]
async fn the_last_page_of_a_tail_is_behind_or_else_of_the_newest_snapshot() {
    for (meanwhile, is_behind) in [("wanted too", true), ("other", false)] {
        let node = small_node().await;
        let before = store(&node, &["wanted 1".into(), "wanted 2".into()]).await;
        let mut request = json!({ "query": "wanted", "after": before, "limit": 1, "wait_ms": 0 });
        let mut page = async || {
            let (_, page) = post(&node, "search/tail", request.clone()).await;
            request["cursor"] = page["next"].clone();
            page
        };
        let first = page().await;
        store(&node, &[meanwhile.into()]).await;
        let (last, rest) = (page().await, page().await);
        assert_eq!(last["rows"].as_array().unwrap().len(), 1);
        assert_eq!(last["behind"], is_behind, "{meanwhile}");
        assert_eq!(last["snapshot"] == first["snapshot"], is_behind);
        assert_eq!(
            rest["rows"].as_array().unwrap().len(),
            usize::from(is_behind)
        );
    }
}

#[tokio::test]
async fn a_tail_gets_its_last_page_though_the_look_beyond_it_hangs() {
    let bucket = Arc::new(FaultyStore::default());
    let objects = Store::from_object_store(bucket.clone());
    let node = ready_node_on(objects.clone()).await;
    let files = async || objects.list(Kind::Data).try_collect::<Vec<_>>().await;
    let before = store(&node, &["wanted 1".into(), "wanted 2".into()]).await;
    let mut request =
        json!({ "query": "wanted", "after": before, "limit": 1, "wait_ms": 0, "timeout_ms": 1000 });
    let mut page = async || {
        // So that no real delay can use up the request's time.
        tokio::time::pause();
        let (status, page) = post(&node, "search/tail", request.clone()).await;
        tokio::time::resume();
        assert_eq!(status, 200, "{page}");
        request["cursor"] = page["next"].clone();
        (page["rows"][0]["body"].clone(), page["behind"] == true)
    };
    let (first, old) = (page().await, files().await.unwrap());
    store(&node, &["wanted 3".into()]).await;
    let mut new = files().await.unwrap();
    new.retain(|file| !old.contains(file));
    bucket.fail_under(Some((new[0].to_string().leak(), Fault::Hang)));
    let last = page().await;
    assert!(last.1 && last.0.is_string() && last.0 != first.0);
    bucket.fail_under(None);
    assert_eq!(page().await, (json!("wanted 3"), false));
}

#[tokio::test]
async fn pages_give_each_of_many_equal_rows_once() {
    let bodies = (0..4000).map(|it| ["a", "b", "b", "b", "c"][it % 5].to_owned());
    check_pages(bodies.collect(), 450).await;
}

#[tokio::test]
async fn a_page_of_long_rows_ends_early() {
    // JSON makes six bytes of the second.
    let bodies = (0..120).map(|it| format!("{it} {}", ["x", "\u{1}"][it / 100].repeat(100_000)));
    check_pages(bodies.collect(), 10_000).await;
}

#[tokio::test]
async fn the_advice_for_groups_that_are_too_large_works() {
    // An answer may take 7 MiB, and the groups spill beyond 14.
    let node = node_of_mebibytes(32).await;
    store(
        &node,
        &Vec::from_iter((0..30_000).map(|it| format!("{it:0500}"))),
    )
    .await;
    let ask = async |steps: &str| {
        let query = format!("| stats count() by body {steps}");
        post(&node, "search/table", json!({ "query": query })).await
    };
    let (status, refusal) = ask("| sort -count, body | limit 1").await;
    assert_eq!(status, 400);
    let advised = refusal["error"].as_str().unwrap().split('`').nth(1);
    let (status, answer) = ask(advised.unwrap_or_else(|| panic!("{refusal}"))).await;
    assert_eq!(status, 200, "{answer}");
    assert_eq!(answer["rows"].as_array().unwrap().len(), 100);
}

#[tokio::test]
async fn all_the_patterns_of_a_request_have_one_budget() {
    let node = ready_node().await;
    store(&node, &["a line".to_owned()]).await;
    let wide = |at| format!("/(?i)(?:{}){{0}}{at}/", "[ -\u{10ffff}]".repeat(10));
    let groups = (0..500).map(|at| format!("(?<g{at}>)")).join("");
    let failing = (900..1000).map(|at| format!(r"body ~ '\w{{{at}}}'"));
    let scan = |at| format!(r"SELECT body FROM logs WHERE body !~ '.{{8000}}{at}'");
    for (route, request) in [
        ("search", json!({ "query": (0..50).map(wide).join(" ") })),
        ("search", json!({ "query": format!("| parse /{groups}/") })),
        (
            "search/values",
            json!({ "field": "body", "prefix": "k".repeat(1_000_000) }),
        ),
        (
            "sql",
            json!({ "sql": format!("SELECT 1 FROM logs WHERE {}", { failing }.join(" OR ")) }),
        ),
        (
            "sql",
            json!({ "sql": (0..16).map(scan).join(" UNION ALL ") }),
        ),
    ] {
        let (status, answer) = post(&node, route, request).await;
        let is_refused = status == 400 && answer.to_string().contains("too large together");
        assert!(is_refused, "{route}: {status} {:.200}", answer.to_string());
    }
}

#[tokio::test]
async fn work_on_a_thread_of_its_own_ends_with_its_request() {
    let (node, (started, mut running)) = (ready_node().await, tokio::sync::mpsc::channel(1));
    let work = move || {
        started.blocking_send(()).unwrap();
        // A minute, if nothing stops it.
        for _ in 0..60_000 {
            stratum_memory::checkpoint();
            std::thread::sleep(Duration::from_millis(1));
        }
        started.blocking_send(()).unwrap();
    };
    let request = node.query(&super::ANYONE, async |_| {
        Ok(stratum_query_api::search::on_own_thread(work).await?)
    });
    tokio::select! {
        outcome = request => panic!("it ended: {outcome:?}"),
        _ = running.recv() => {}
    }
    assert_eq!(running.recv().await, None, "it ran to its end");
}

#[tokio::test]
async fn unfinished_bodies_are_bounded_and_keep_out_nobody_else() {
    let node = small_node().await;
    let unfinished = || {
        let start = stream::iter([Ok::<_, Infallible>(vec![b' '; 2_000_000])]);
        let body = Body::from_stream(start.chain(stream::once(pending())));
        Box::pin(send(&node, "POST /api/v1/sql", &[], body))
    };
    let (refused, _, _held) = futures::future::select_all([(); 5].map(|()| unfinished())).await;
    assert_eq!(refused.status, 429);
    let request = json!({ "sql": format!("SELECT 1{}", " ".repeat(500_000)) }).to_string();
    let other = [("x-forwarded-user", "another")];
    let reply = send(&node, "POST /api/v1/sql", &other, request).await;
    assert_eq!(reply.status, 200);
}

#[tokio::test(start_paused = true)]
async fn so_are_the_unfinished_bodies_of_changes() {
    let node = small_node().await;
    for line in ["PUT /api/v1/saved/searches/a", "POST /api/v1/purges"] {
        let unfinished = |()| {
            let start = stream::iter([Ok::<_, Infallible>(vec![b' '; 2_000_000])]);
            let body = Body::from_stream(start.chain(stream::once(pending())));
            Box::pin(send(&node, line, &[], body))
        };
        let (refused, ..) = futures::future::select_all([(); 5].map(unfinished)).await;
        assert_eq!(refused.status, 429, "{line}");
    }
}

#[tokio::test]
async fn patterns_of_more_texts_than_the_node_can_hold_come_from_a_sample() {
    let node = node_of_mebibytes(32).await;
    let letter = |digit: u8| char::from(digit - b'0' + b'p');
    let word = |number: usize| String::from_iter(number.to_string().bytes().map(letter));
    let line = |at| format!("user {} has left{}", word(at), " at last".repeat(50));
    store(&node, &Vec::from_iter((0..20_000).map(line))).await;
    let (status, answer) = post(&node, "search/patterns", json!({})).await;
    assert_eq!(status, 200, "{answer}");
    assert_eq!(answer["patterns"][0]["count"], 20_000);
}
