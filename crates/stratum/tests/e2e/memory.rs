//! A node stays under `--memory`, whatever its queries' estimates say.

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use stratum_lab::cluster::{Cluster, Store};

use crate::bed::{BINARY, Bed, node};
use crate::records::*;
use crate::search::post;

#[tokio::test]
async fn a_query_that_outgrows_the_node_is_stopped_and_the_node_goes_on() {
    let bed = Bed::start([node("ingest,query,catalog").env("STRATUM_MEMORY", "640MiB")]).await;
    let line = |at: u64| log(now(), &format!("{at} {}", "abc def ".repeat(8000)));
    for start in [0, 100] {
        bed.store(&logs_of("cart", (start..start + 100).map(line)))
            .await;
    }
    // Each of the 64 columns is a copy of all the lines, and no pool is asked before they are made.
    let each = |text: &str| Vec::from_iter((0..32).map(|at| format!("{text}{at}"))).join(", ");
    let query = format!(
        "| stats {} by {}",
        each("distinct(body) as a"),
        each("body as b")
    );
    let (status, answer) = post(&bed, 0, "/table", json!({ "query": query })).await;
    assert_eq!(status, 400, "{answer}");
    let peak_mib = bed.cluster.nodes[0].usage().peak_rss_bytes >> 20;
    assert!(peak_mib <= 640, "{peak_mib} MiB");

    bed.store(&logs_of("cart", [line(200)])).await;
    assert_eq!(bed.count("logs").await, 201);
}

#[tokio::test]
async fn the_smallest_node_answers_a_searchs_first_screen() {
    let small = node("query").env("STRATUM_MEMORY", "128MiB");
    let bed = Bed::start([node("ingest,catalog"), small]).await;
    let line = |at: u64| log(now(), &format!("{at} {}", "abc def ".repeat(250)));
    bed.store(&logs_of("cart", (0..4000).map(line))).await;
    for route in ["", "/histogram", "/fields"].repeat(3) {
        let (status, answer) = post(&bed, 1, route, json!({})).await;
        assert_eq!(status, 200, "{route}: {answer}");
    }
}

#[tokio::test]
#[should_panic(expected = "the node passed its --memory")]
async fn known_issue_the_smallest_node_with_every_role_passes_its_memory() {
    let (dir, spec) = (
        tempfile::tempdir().unwrap(),
        node("all")
            .flag("memory", "128MiB")
            .flag("cache-size", "256MiB"),
    );
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), [spec])
        .await
        .unwrap();
    let (client, writer) = (cluster.nodes[0].client(), cluster.fleet("ingest"));
    let mut random = StdRng::seed_from_u64(1);
    let word = |at| String::from_iter((0..2 + at % 8).map(|_| random.random_range('a'..='z')));
    let words = Vec::from_iter((0..20_000).map(word));
    for _ in 0..100 {
        let mut word = || &words[random.random_range(0..words.len())][..];
        let line = |_| log(now(), &Vec::from_iter((0..310).map(|_| word())).join(" "));
        writer
            .send(&logs_of("cart", (0..250).map(line)))
            .await
            .unwrap();
    }
    // Merges go on meanwhile. The first round is enough, and the others only make sure of it.
    for round in 0..20 {
        let sql = "SELECT count(DISTINCT time), count(DISTINCT body) FROM logs";
        futures::future::join_all([sql; 4].map(|sql| client.sql(sql))).await;
        let peak_mib = cluster.nodes[0].usage().peak_rss_bytes >> 20;
        assert!(
            peak_mib <= 128,
            "the node passed its --memory: {peak_mib} MiB in round {round}"
        );
    }
}

#[tokio::test]
async fn no_encoding_is_spelled_out_in_the_node() {
    let bed = Bed::start([node("all").flag("memory", "1GiB")]).await;
    let select = |kind: &str, letters: usize, count: usize| {
        let text = format!("arrow_cast(repeat('x', {letters} + value), 'Dictionary(Int32, Utf8)')");
        let kind = kind.replace('N', &count.to_string());
        let list =
            format!("arrow_cast(array_repeat({text}, {count}), '{kind}Dictionary(Int32, Utf8))')");
        format!("SELECT map([struct({list})], [1]), {list} FROM generate_series(1, 1)")
    };
    for kind in ["FixedSizeList(N x ", "ListView("] {
        let small = bed.rows(&select(kind, 1, 2)).await;
        assert_eq!(small[0][1], serde_json::json!(["xx", "xx"]));
        let huge = bed.client(0).sql(&select(kind, 200_000, 10_000)).await;
        assert_eq!(crate::bed::status_of(huge), 400, "{kind}");
    }
    let peak_mib = bed.cluster.nodes[0].usage().peak_rss_bytes >> 20;
    assert!(peak_mib < 1024, "{peak_mib} MiB");
}
