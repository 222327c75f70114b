//! The audit trail.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use serde_json::{Value, json};
use stratum_lab::{client::Client, s3::Family};

use super::{KeyFile, client, status};
use crate::bed::{Bed, TIMEOUT, eventually};

const CARD: &str = "4111111111111111";

fn in_trail(client: &Client, sql: &str) -> reqwest::RequestBuilder {
    let request = client.post("/api/v1/sql").json(&json!({ "sql": sql }));
    request.header("stratum-tenant", "_audit")
}

#[tokio::test]
async fn it_tells_administrators_who_asked_and_changed_what_and_keeps_no_value() {
    let keys = KeyFile::new();
    let secrets = [("ann", "read,edit"), ("root", "admin")]
        .map(|(name, scopes)| keys.add_with("shop", scopes, &["--name", name]));
    // The first cannot store its events by itself.
    let nodes = ["query", "all"].map(|roles| keys.node(roles).env("STRATUM_AUDIT", "true"));
    let bed = Bed::start(nodes).await;
    let [ann, root] = secrets.each_ref().map(|key| client(&bed, 0, key));

    let search =
        json!({ "query": format!("service:pay {CARD}"), "filters": [format!("{CARD}:x")] });
    for (request, expected) in [
        (ann.post("/api/v1/search").json(&search), 200),
        (
            ann.post("/api/v1/search")
                .json(&json!({ "from": CARD, "signal": CARD })),
            400,
        ),
        (ann.get(&format!("/api/traces/{CARD}")), 404),
        (
            ann.put("/api/v1/saved/searches/cards")
                .json(&json!({ "query": "level:error" })),
            200,
        ),
        (ann.get("/api/v1/status"), 200),
        (ann.get("/metrics"), 403),
        (in_trail(&ann, "SELECT * FROM logs"), 403),
        (
            root.post("/v1/logs")
                .header("stratum-tenant", "_audit")
                .json(&json!({})),
            403,
        ),
        (
            root.put("/api/v1/retention")
                .json(&json!({ "retention": "7d" })),
            200,
        ),
        (
            root.put("/api/v1/masking")
                .json(&json!({ "patterns": [CARD] })),
            200,
        ),
    ] {
        assert_eq!(status(request).await, expected);
    }
    let (url, sql) = (
        format!("grpc://{}", bed.cluster.nodes[0].grpc()),
        format!("SELECT {CARD}"),
    );
    super::over_flight(&secrets[0], &[&url, "frame", &sql, "len(frame)"]);

    let read = async |sql: &str| {
        in_trail(&root, sql)
            .send()
            .await
            .unwrap()
            .json::<Value>()
            .await
            .unwrap()["rows"]
            .take()
    };
    // The driver makes some calls without a statement, too.
    let events = async || {
        read("SELECT attributes['status_code'] || ' ' || body FROM logs WHERE body NOT LIKE '%{method} ?' ORDER BY time LIMIT 9")
            .await
    };
    assert_eq!(
        eventually("they are stored", events, |it| it[8].is_array()).await,
        json!([
            ["200 key:ann POST /api/v1/search service:pay ? ?:?"],
            ["400 key:ann POST /api/v1/search"],
            ["404 key:ann GET /api/traces/{id} ?"],
            ["200 key:ann PUT /api/v1/saved/searches/{name} cards level:error"],
            ["403 key:ann GET /metrics"],
            ["403 key:ann POST /api/v1/sql"],
            ["200 key:root PUT /api/v1/retention 7d"],
            ["200 key:root PUT /api/v1/masking"],
            ["200 key:ann POST /arrow.flight.protocol.FlightService/{method} ? SELECT ?"],
        ])
    );
    let all = read("SELECT * FROM logs").await.to_string();
    assert!(!all.contains(CARD) && all.contains("cards=false keys=0 patterns=1"));
}

#[tokio::test]
async fn it_says_which_service_was_muted() {
    let (bed, secrets, _keys) = audited(&["all"]).await;
    let root = client(&bed, 0, &secrets[2]);
    let mute = json!({ "service": "payments", "for": "7d" });
    let (_, mute) = crate::removal::call(root.post("/api/v1/mutes").json(&mute)).await;
    let path = format!("/api/v1/mutes/{}", mute["id"].as_str().unwrap());
    assert_eq!(status(root.delete(&path)).await, 200);
    let sql = "SELECT DISTINCT body FROM logs WHERE body LIKE '%/mutes%service:payments%'";
    let events = async || crate::removal::call(in_trail(&root, sql)).await.1["rows"].take();
    eventually("both name it", events, |it| it[1].is_array()).await;
}

/// Nodes that keep a trail, with the keys of `ann`, `bob` and `root`.
async fn audited(roles: &[&str]) -> (Bed, [String; 3], KeyFile) {
    let keys = KeyFile::new();
    let secrets = [
        ("ann", "read,edit,write"),
        ("bob", "read"),
        ("root", "admin"),
    ]
    .map(|(name, scopes)| keys.add_with("shop", scopes, &["--name", name]));
    let nodes = roles
        .iter()
        .map(|it| keys.node(it).env("STRATUM_AUDIT", "true"));
    (Bed::start(nodes).await, secrets, keys)
}

async fn await_events(root: &Client, condition: &str, count_min: u64) {
    let sql = format!("SELECT count(*) FROM logs WHERE {condition}");
    let count = async || {
        let answer: Value = in_trail(root, &sql).send().await.ok()?.json().await.ok()?;
        answer["rows"][0][0].as_u64()
    };
    let what = format!("{count_min} events have {condition}");
    eventually(&what, count, |it| *it >= Some(count_min)).await;
}

const OF_ANNS_ANSWERS: &str =
    "attributes['subject'] = 'key:ann' AND attributes['status_code'] = '200'";

/// Whether it got an answer. `None` if the node has gone.
async fn search(client: &Client) -> Option<bool> {
    let reply = client.post("/api/v1/search").json(&json!({})).send().await;
    Some(reply.ok()?.status().is_success())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_of_nodes_that_are_stopping_leaves_its_event() {
    for roles in [&["all"][..], &["query", "all"]] {
        let (mut bed, [ann, _, root], _keys) = audited(roles).await;
        let (ann, answers) = (client(&bed, 0, &ann), AtomicU64::new(0));
        let ask = async |()| {
            while let Some(is_answered) = search(&ann).await {
                answers.fetch_add(is_answered.into(), Relaxed);
            }
        };
        let stop = async {
            eventually(
                "some are answered",
                async || answers.load(Relaxed),
                |it| *it > 20,
            )
            .await;
            join_all(bed.cluster.nodes.iter_mut().map(|it| it.terminate())).await
        };
        tokio::join!(join_all([(); 4].map(ask)), stop);
        bed.cluster.start_stopped().await.unwrap();
        await_events(
            &client(&bed, 0, &root),
            OF_ANNS_ANSWERS,
            answers.into_inner(),
        )
        .await;
    }
}

#[tokio::test]
async fn a_node_that_is_stopped_after_the_last_ingester_and_leader_loses_no_event() {
    let (mut bed, [ann, _, root], _keys) = audited(&["query", "all"]).await;
    let ann = client(&bed, 0, &ann);
    assert_eq!(search(&ann).await, Some(true));
    bed.cluster.nodes[1].terminate().await.unwrap();
    // These are stale, and are answered all the same.
    for _ in 0..3 {
        assert_eq!(search(&ann).await, Some(true));
    }
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    await_events(&client(&bed, 0, &root), OF_ANNS_ANSWERS, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_long_requests_costs_nobody_an_event() {
    let (bed, secrets, _keys) = audited(&["all"]).await;
    let [ann, bob, root] = secrets.each_ref().map(|key| client(&bed, 0, key));
    let (long, is_over) = (
        json!({ "query": "a,".repeat(20_000) }),
        AtomicBool::new(false),
    );
    let flood = async {
        let send = async |()| {
            for _ in 0..50 {
                status(bob.post("/api/v1/search/steps").json(&long)).await;
            }
        };
        join_all([(); 16].map(send)).await;
        is_over.store(true, Relaxed);
    };
    let mut answers = 0;
    tokio::join!(flood, async {
        while !is_over.load(Relaxed) {
            answers += u64::from(search(&ann).await.unwrap());
        }
    });
    await_events(&root, OF_ANNS_ANSWERS, answers).await;
}

#[tokio::test]
async fn an_event_has_the_failure_that_its_reply_carries_within_a_200() {
    let (bed, secrets, _keys) = audited(&["all"]).await;
    let [ann, _, root] = secrets.each_ref().map(|key| client(&bed, 0, key));
    assert_eq!(
        status(ann.post("/api/v1/lines?service=a").body("text")).await,
        200
    );
    let sql = "SELECT CAST(body AS int) FROM logs";
    let params = json!({ "name": "sql", "arguments": { "sql": sql } });
    let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params });
    assert_eq!(status(ann.post("/mcp").json(&call)).await, 200);
    let url = format!("grpc://{}", bed.cluster.nodes[0].grpc());
    super::over_flight(&secrets[0], &[&url, "stream", sql, "0"]);
    for route in ["%/mcp", "%FlightService%"] {
        let failed =
            format!("attributes['route'] LIKE '{route}' AND attributes['status_code'] = '400'");
        await_events(&root, &failed, 1).await;
    }
}

#[tokio::test]
async fn a_value_in_the_name_of_a_saved_search_is_not_kept() {
    let (bed, secrets, _keys) = audited(&["all"]).await;
    let [ann, _, root] = secrets.each_ref().map(|key| client(&bed, 0, key));
    for value in [CARD, "user_4821", "carol@example.com"] {
        let save = ann.put(&format!("/api/v1/saved/searches/Leak {value}"));
        assert_eq!(status(save.json(&json!({ "query": "error" }))).await, 200);
    }
    await_events(&root, "body LIKE '%{name} Leak ? error'", 3).await;
}

/// A change is answered once all earlier events of its node are stored.
async fn check_anns_answer_is_recorded(root: &Client) {
    let change = root
        .put("/api/v1/retention")
        .json(&json!({ "retention": "40d" }));
    status(change).await;
    let sql = format!("SELECT count(*) FROM logs WHERE {OF_ANNS_ANSWERS}");
    let answer: Value = in_trail(root, &sql)
        .send()
        .await
        .unwrap()
        .json()
        .await
        .unwrap();
    assert_eq!(answer["rows"][0][0], 1, "it left no event");
}

#[tokio::test]
#[should_panic(expected = "it left no event")]
async fn known_issue_a_killed_node_loses_its_last_events() {
    let (mut bed, [ann, _, root], _keys) = audited(&["query,catalog", "ingest"]).await;
    bed.cluster.nodes[1].kill();
    let ann = client(&bed, 0, &ann);
    eventually(
        "it is answered",
        async || search(&ann).await,
        |it| *it == Some(true),
    )
    .await;
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    check_anns_answer_is_recorded(&client(&bed, 0, &root)).await;
}

/// Of the events that are not about reading the trail.
async fn statuses_and_bodies(root: &Client) -> Option<Value> {
    let sql = "SELECT attributes['status_code'] || ' ' || body FROM logs WHERE attributes['tenant'] = 'shop' ORDER BY time";
    let mut answer: Value = in_trail(root, sql).send().await.ok()?.json().await.ok()?;
    Some(answer["rows"].take())
}

fn save(client: &Client, name: &str) -> reqwest::RequestBuilder {
    let request = client.put(&format!("/api/v1/saved/searches/{name}"));
    request.json(&json!({ "query": "error" }))
}

#[tokio::test]
async fn with_keys_alone_each_change_has_its_author_and_no_query_writes() {
    let keys = KeyFile::new();
    let secrets = [("ann", "read,edit"), ("root", "admin")]
        .map(|(name, scopes)| keys.add_with("shop", scopes, &["--name", name]));
    let bed = Bed::start([keys.node("all")]).await;
    let [ann, root] = secrets.each_ref().map(|key| client(&bed, 0, key));
    assert_eq!(search(&ann).await, Some(true));
    assert_eq!(status(save(&root, "refused")).await, 403);
    assert_eq!(status(save(&ann, "errors")).await, 200);
    let expected = Some(json!([
        ["403 key:root PUT /api/v1/saved/searches/{name} ?"],
        ["200 key:ann PUT /api/v1/saved/searches/{name} errors error"],
    ]));
    let events = async || statuses_and_bodies(&root).await;
    eventually("both are stored", events, |it| *it == expected).await;
}

#[tokio::test]
async fn with_keys_alone_an_ingester_waits_for_a_peer_that_stops_with_it_and_still_serves() {
    let keys = KeyFile::new();
    let root = keys.add_with("shop", "admin", &["--name", "root"]);
    let mut bed = Bed::start(["query", "all"].map(|it| keys.node(it))).await;
    let root = client(&bed, 0, &root);
    // A node that a balancer watches serves for a while after the signal.
    for _ in 0..2 {
        assert_eq!(status(root.get("/ready")).await, 200);
    }
    let ask = async {
        let readiness = async || status(root.get("/ready")).await;
        eventually("it is leaving", readiness, |it| *it == 503).await;
        // By then an ingester that did not wait would have gone.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        assert_eq!(status(save(&root, "refused")).await, 403);
    };
    let stop = join_all(bed.cluster.nodes.iter_mut().map(|it| it.terminate()));
    tokio::join!(stop, ask);
    bed.cluster.start_stopped().await.unwrap();
    await_events(&root, "attributes['status_code'] = '403'", 1).await;
}

#[tokio::test]
async fn a_change_is_recorded_though_its_node_is_killed_before_it_can_store_the_event() {
    let (mut bed, [ann, _, root], _keys) = audited(&["query,catalog", "ingest"]).await;
    let written_ahead = async |bed: &Bed| {
        let objects = bed.objects(&[Family::Cluster]).await;
        objects
            .iter()
            .filter(|it| it.path.contains("/changes/"))
            .count()
    };
    assert_eq!(status(save(&client(&bed, 0, &ann), "first")).await, 200);
    eventually(
        "it is stored",
        async || written_ahead(&bed).await,
        |it| *it == 0,
    )
    .await;
    bed.cluster.nodes[1].kill();
    assert_eq!(status(save(&client(&bed, 0, &ann), "second")).await, 200);
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    eventually(
        "it is stored",
        async || written_ahead(&bed).await,
        |it| *it == 0,
    )
    .await;
    assert_eq!(
        statuses_and_bodies(&client(&bed, 0, &root)).await.unwrap(),
        json!([
            ["200 key:ann PUT /api/v1/saved/searches/{name} first error"],
            ["503 key:ann PUT /api/v1/saved/searches/{name} second error"],
        ])
    );
}

#[tokio::test]
async fn a_backup_has_the_event_of_a_change_whose_node_was_killed() {
    let (mut bed, [ann, _, root], _keys) = audited(&["query,catalog", "ingest"]).await;
    bed.cluster.nodes[1].kill();
    assert_eq!(status(save(&client(&bed, 0, &ann), "first")).await, 200);
    bed.cluster.kill_all();
    let backup = tempfile::tempdir().unwrap();
    let output = bed.cluster.nodes[0]
        .command("backup")
        .arg("--to")
        .arg(backup.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let nodes = Vec::from_iter(bed.cluster.nodes.iter().map(|it| it.spec.clone()));
    let store = stratum_lab::cluster::Store::folder(backup.path());
    let restored = stratum_lab::cluster::Cluster::start(crate::bed::BINARY, store, nodes);
    bed.cluster = restored.await.unwrap();
    let expected = json!([["503 key:ann PUT /api/v1/saved/searches/{name} first error"]]);
    let events = async || statuses_and_bodies(&client(&bed, 0, &root)).await;
    eventually("it is stored", events, |it| it.as_ref() == Some(&expected)).await;
}

#[tokio::test]
#[should_panic(expected = "the trail was shortened")]
async fn known_issue_a_shorter_retention_shortens_the_trail() {
    let (bed, secrets, _keys) = audited(&["all"]).await;
    let [ann, _, root] = secrets.each_ref().map(|key| client(&bed, 0, key));
    assert_eq!(status(save(&ann, "errors")).await, 200);
    await_events(&root, OF_ANNS_ANSWERS, 1).await;
    let shorten = root
        .put("/api/v1/retention")
        .json(&json!({ "retention": "2s" }));
    assert_eq!(status(shorten).await, 200);
    for _ in 0..TIMEOUT.as_secs() {
        let events = statuses_and_bodies(&root).await.unwrap();
        assert_ne!(events, json!([]), "the trail was shortened");
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn a_change_is_recorded_though_its_node_starts_and_stops_without_a_leader() {
    let (mut bed, [ann, _, root], _keys) = audited(&["query", "all"]).await;
    bed.cluster.kill_all();
    bed.cluster.nodes[0].start().unwrap();
    let change = async || {
        Some(
            save(&client(&bed, 0, &ann), "first")
                .send()
                .await
                .ok()?
                .status(),
        )
    };
    eventually("it is saved", change, |it| it.is_some_and(|it| it == 200)).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    await_events(
        &client(&bed, 0, &root),
        "attributes['subject'] = 'key:ann'",
        1,
    )
    .await;
}

#[tokio::test]
async fn a_look_at_a_services_patterns_counts_as_a_query() {
    let (bed, secrets, _keys) = audited(&["all"]).await;
    let [ann, _, root] = secrets.each_ref().map(|key| client(&bed, 0, key));
    for path in ["/api/v1/usage", "/api/v1/usage?service=pay"] {
        assert_eq!(status(ann.get(path)).await, 200);
    }
    check_anns_answer_is_recorded(&root).await;
}

#[tokio::test]
async fn the_event_of_a_batch_of_calls_has_what_each_asked() {
    let (bed, secrets, _keys) = audited(&["all"]).await;
    let [ann, _, root] = secrets.each_ref().map(|key| client(&bed, 0, key));
    let call = |query: &str| {
        let params = json!({ "name": "search", "arguments": { "query": query } });
        json!({ "jsonrpc": "2.0", "id": query.len(), "method": "tools/call", "params": params })
    };
    let batch = ["level:error", r#"service:"pay""#].map(call);
    assert_eq!(status(ann.post("/mcp").json(&batch)).await, 200);
    await_events(&root, r#"body LIKE '%/mcp level:error service:"pay"'"#, 1).await;
    let long = vec![call(&"a ".repeat(5000)); 5];
    assert_eq!(status(ann.post("/mcp").json(&long)).await, 400);
}

#[tokio::test]
async fn asking_who_asked_says_that_it_needs_sign_on() {
    let bed = Bed::single().await;
    let mut audit = tokio::process::Command::new(crate::bed::BINARY);
    audit.args([
        "audit",
        "--asked-for",
        "user_4821",
        "--url",
        bed.client(0).url(),
    ]);
    let done = audit.env("no_proxy", "127.0.0.1").output().await.unwrap();
    let said = String::from_utf8_lossy(&done.stderr);
    assert!(said.contains("--asked-for needs sign-on"), "{said}");
}
