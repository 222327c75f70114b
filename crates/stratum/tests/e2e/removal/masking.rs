//! What a tenant masks reaches no byte of the bucket, of a node's files, of its log or of a reply, and costs no record.

mod left_syslog;
mod notations;

use std::collections::BTreeSet;

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::cluster::{Port, Store};
use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::{SECRETS, call, places_with_the_secret, run, until_purge_is};
use crate::bed::{Bed, eventually, forgetful_node, leader_other_than, node};
use crate::records::{attributes, log, logs_of, now, rfc3339, span, spans_of};

const WORD: &str = SECRETS[0];
const CARD: &str = SECRETS[1];
const CARD_IN_BASE64: &str = "NDExMTExMTExMTExMTExMQ==";
/// It ends as that does.
const OTHER_CARD: &str = "4000000000061111";

/// Far from a whole millisecond, as are the times just after it.
fn certain_time() -> u64 {
    now() / 1_000_000 * 1_000_000 + 500_001
}

fn everything() -> Value {
    json!({ "cards": true, "keys": ["holder"], "patterns": [r"token=\S+"] })
}

async fn set(bed: &Bed, node: usize, masking: Value) {
    let (status, answer) = call(bed.client(node).put("/api/v1/masking").json(&masking)).await;
    assert_eq!(status, 200, "{answer}");
}

/// The status and the text of the first reply that is final.
async fn post(bed: &Bed, node: usize, path: &str, body: String) -> (u16, String) {
    let send = async || {
        let request = bed.client(node).post(path).body(body.clone());
        let response = request
            .header("content-type", "application/json")
            .send()
            .await
            .unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    };
    eventually("it is answered", send, |it| ![429, 503].contains(&it.0)).await
}

/// Sends the secrets to every route, in every place. It is 8 logs and a span, at certain times from `time` on.
async fn send_by_every_route(bed: &Bed, node: usize, time: u64) {
    let (text, number) = (json!({ "stringValue": CARD }), json!({ "intValue": CARD }));
    let bytes = json!({ "bytesValue": CARD_IN_BASE64 });
    let holder = json!({ "key": "holder", "value": { "stringValue": WORD } });
    let double = json!({ "doubleValue": 4_111_111_111_111_111.0 });
    let list = json!({ "arrayValue": { "values": [number, double, bytes, { "kvlistValue": { "values": [holder] } }] } });
    let attributes =
        json!([{ "key": CARD, "value": list }, holder, { "key": "log.record.uid", "value": text }]);
    let service =
        json!({ "key": "service.name", "value": { "stringValue": format!("pay-{CARD}") } });
    let resource =
        json!({ "attributes": [service, holder, { "key": "host.name", "value": text }] });
    let scope = json!({ "name": CARD, "version": CARD, "attributes": attributes });
    let line = format!("paid pan={CARD} holder={WORD} token={WORD}");
    let log = json!({ "timeUnixNano": time.to_string(), "eventName": CARD, "body": { "stringValue": line }, "attributes": attributes });
    let logs = json!({ "resourceLogs": [{ "resource": resource, "schemaUrl": CARD, "scopeLogs": [{ "scope": scope, "logRecords": [log] }] }] });
    let (trace, id) = ("ab".repeat(16), "cd".repeat(8));
    let span = json!({
        "traceId": trace, "spanId": id, "name": line, "traceState": CARD, "startTimeUnixNano": time.to_string(),
        "attributes": attributes, "status": { "code": 2, "message": line }, "events": [{ "name": CARD, "attributes": attributes }],
        "links": [{ "traceId": trace, "spanId": id, "traceState": CARD, "attributes": attributes }],
    });
    let spans = json!({ "resourceSpans": [{ "resource": resource, "scopeSpans": [{ "scope": scope, "spans": [span] }] }] });
    let object = |step: u64| {
        let card: u64 = CARD.parse().unwrap();
        json!({ "@timestamp": rfc3339(time + step), "msg": line, "service": CARD, CARD: [card], "card": { "holder": WORD } }).to_string()
    };
    let entry = |step: u64| json!([(time + step).to_string(), object(step), { CARD: CARD, "holder": WORD }]);
    let push = json!({ "streams": [{ "stream": { "app": CARD, "holder": WORD }, "values": [entry(2), entry(4), entry(6)] }] });
    let lines = format!(
        "{}\n{} {line}\n{}\n",
        object(2),
        rfc3339(time + 4),
        object(6)
    );
    let bulk = format!(
        "{}\n{}\n",
        json!({ "create": { "_index": CARD, "_id": CARD } }),
        object(2)
    );
    for (path, body) in [
        ("/v1/logs", logs.to_string()),
        ("/v1/traces", spans.to_string()),
        ("/loki/api/v1/push", push.to_string()),
        (&format!("/api/v1/lines?service={CARD}&host={CARD}"), lines),
        ("/_bulk", bulk),
    ] {
        let (status, reply) = post(bed, node, path, body).await;
        assert!(
            status < 300 && !reply.contains("rejected\":\"") && !reply.contains("\"error\""),
            "{path}: {reply}"
        );
    }
}

fn ingest(bed: &Bed, file: &std::path::Path) {
    let (code, said) = run(
        bed,
        &["ingest", file.to_str().unwrap(), "--service", "file"],
    );
    assert_eq!(code, 0, "{said}");
}

#[tokio::test]
async fn no_input_leaves_a_secret_anywhere() {
    let port = Port::reserve().unwrap();
    let receiver = node("ingest,query").flag("syslog", port.address());
    let mut bed = Bed::start([node("all"), receiver]).await;
    set(&bed, 0, everything()).await;
    let time = certain_time();
    send_by_every_route(&bed, 1, time).await;
    let file = bed.cluster.scratch().join("pay.log");
    let trace = format!("java.io.IOException: token={WORD}\n\tat shop.Cart.pay(Cart.java:7)");
    std::fs::write(
        &file,
        format!(
            "{} ERROR failed\n{trace}\n{} INFO paid {CARD}\n",
            rfc3339(time),
            rfc3339(time)
        ),
    )
    .unwrap();
    ingest(&bed, &file);
    let message =
        format!("<14>1 - {CARD} {CARD} - - [a holder=\"{WORD}\"] paid {CARD} token={WORD}\n");
    let send_syslog = async || {
        let mut sender = TcpStream::connect(port.address()).await.unwrap();
        sender.write_all(message.as_bytes()).await.unwrap();
    };
    send_syslog().await;
    eventually(
        "all are stored",
        async || bed.count("logs").await,
        |it| *it == 11,
    )
    .await;

    let bad_time = json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": [{ "timeUnixNano": format!("{CARD} {WORD}") }, {}] }] }] });
    for (path, body) in [
        ("/v1/logs", bad_time.to_string()),
        ("/v1/logs", json!({ "resourceLogs": CARD }).to_string()),
        ("/loki/api/v1/push", json!({ "streams": WORD }).to_string()),
        (&format!("/api/v1/lines?{CARD}=1"), String::new()),
    ] {
        let (_, reply) = post(&bed, 1, path, body).await;
        assert!(
            reply.len() > 20 && !SECRETS.iter().any(|it| reply.contains(it)),
            "{reply}"
        );
    }

    // It is left in the bucket, since no node can commit it.
    bed.cluster.nodes[0].terminate().await.unwrap();
    send_syslog().await;
    bed.cluster.nodes[1].terminate().await.unwrap();
    let left = bed
        .bucket
        .objects(&format!("{}cluster/syslog/", Store::S3_PREFIX))
        .await
        .unwrap();
    let left = bed.bucket.read(&left[0].path).await.unwrap();
    assert!(
        !SECRETS
            .iter()
            .any(|it| String::from_utf8_lossy(&left).contains(it))
    );
    bed.cluster.start_stopped().await.unwrap();
    eventually(
        "it is stored",
        async || bed.count("logs").await,
        |it| *it == 13,
    )
    .await;
    let status = async || bed.client(0).status().await.unwrap().compaction_backlog;
    eventually("all is merged and summarized", status, |it| *it == 0).await;

    assert_eq!(places_with_the_secret(&bed).await, BTreeSet::new());
    for table in ["logs", "spans"] {
        let all = bed
            .rows(&format!("SELECT * FROM {table}"))
            .await
            .to_string();
        assert!(
            all.contains("************1111")
                && ![CARD, WORD, CARD_IN_BASE64]
                    .iter()
                    .any(|it| all.contains(it)),
            "{all}"
        );
    }
    let of_file = bed.rows("SELECT body, length(attributes['log.record.uid']) FROM logs WHERE service = 'file' ORDER BY time").await;
    assert!(
        of_file[0][0]
            .as_str()
            .unwrap()
            .ends_with("IOException: ***\n\tat shop.Cart.pay(Cart.java:7)"),
        "{of_file}"
    );
    let marks =
        "SELECT attributes['stratum.masked'] FROM logs WHERE service = 'file' ORDER BY time";
    assert_eq!(
        bed.rows(marks).await,
        json!([["pattern"], ["card"]]),
        "a later line's counts too"
    );
    assert_eq!(of_file[1][1], 24, "its loader's hash of the text is sealed");
    let (code, said) = run(&bed, &["mask"]);
    let words = said.split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(
        code == 0 && words.contains("1 spans card,key,pattern pay-************1111"),
        "{said}"
    );
}

#[tokio::test]
async fn neither_does_a_later_line_or_a_log_s_id() {
    let bed = Bed::single().await;
    set(&bed, 0, everything()).await;
    let start = certain_time();
    let time = |step| rfc3339(start + step);
    let lines = [
        format!("{} INFO paid trace_id={CARD} cardholder={WORD}", time(0)),
        json!({ "time": time(2), "msg": "paid", "span_id": CARD }).to_string(),
        format!("{} INFO sent {{", time(4)),
        format!("  \"holder\":\n  \"{WORD}\",\n  \"holder\": ["),
        format!("    {{\"name\": \"{WORD}\"}},\n    {{\"name\": \"{WORD}\"}}\n  ]\n}}\n"),
    ]
    .join("\n");
    let file = bed.cluster.scratch().join("pay.log");
    std::fs::write(&file, &lines).unwrap();
    let bodies = [
        format!("span_id={CARD}"),
        format!("x-b3-traceid={CARD}"),
        format!("\"holder\":\n\"{WORD}\""),
    ];
    let logs = logs_of(
        "pay",
        [0, 1, 2].map(|it| log(start + 2 * it as u64, &bodies[it])),
    );
    for _ in 0..2 {
        ingest(&bed, &file);
        assert_eq!(post(&bed, 0, "/api/v1/lines", lines.clone()).await.0, 200);
        bed.store(&logs).await;
        assert_eq!(bed.count("logs").await, 23);
    }
    let all = bed.rows("SELECT * FROM logs").await.to_string();
    let in_hex = format!("{:x}", CARD.parse::<u64>().unwrap());
    assert!(
        ![CARD, WORD, &in_hex].iter().any(|it| all.contains(it)),
        "{all}"
    );
}

/// Pairs that differ only in what is masked, in a block with an identity.
fn twins(time: u64) -> Vec<LogRecord> {
    let named = |card| LogRecord {
        attributes: attributes(&[("log.record.uid", card)]),
        ..log(time, "named")
    };
    let paid = |step, card| log(time + step, &format!("paid {card}"));
    vec![
        paid(0, CARD),
        paid(0, OTHER_CARD),
        paid(2, OTHER_CARD),
        log(time + 4, "shipped"),
        named(CARD),
        named(OTHER_CARD),
    ]
}

#[tokio::test]
async fn records_that_differ_in_what_is_masked_stay_two_and_retries_one_whatever_the_masking() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let start = certain_time();
    let send = async |round: u64, piece: usize| {
        let time = start + 1000 * round;
        let (fleet, logs) = (
            bed.cluster.fleet("ingest"),
            logs_of("pay", twins(time).split_off(piece)),
        );
        fleet.retry(|client| client.send(&logs)).await.unwrap();
        bed.store(&spans_of(
            "pay",
            [CARD, OTHER_CARD].map(|it| span(1, 1, it, time)),
        ))
        .await;
        let document = |id| {
            format!(
                "{}\n{{\"msg\":\"document\"}}\n",
                json!({ "create": { "_index": round.to_string(), "_id": id } })
            )
        };
        assert_eq!(
            post(&bed, 0, "/_bulk", [CARD, OTHER_CARD].map(document).concat())
                .await
                .0,
            200
        );
        let file = bed.cluster.scratch().join(format!("pay{round}.log"));
        if piece == 0 {
            std::fs::write(
                &file,
                format!(
                    "{} INFO paid {CARD}
",
                    rfc3339(time)
                ),
            )
            .unwrap();
        }
        ingest(&bed, &file);
    };
    let counts = async || [bed.count("logs").await, bed.count("spans").await];
    let maskings = [
        json!({}),
        json!({ "cards": true }),
        json!({ "patterns": [r"\d{16}", "shipped", "^pay"] }),
        json!({}),
    ];
    for (round, masking) in (0..).zip(&maskings) {
        set(&bed, 0, masking.clone()).await;
        send(round, 0).await;
        for earlier in 0..=round {
            send(earlier, 1 + round as usize % 2).await;
        }
        assert_eq!(
            counts().await,
            [9, 2].map(|it| it * (round + 1)),
            "{masking}"
        );
    }

    // Two of the rounds are stored in clear.
    let by_sql = format!("logs WHERE card_number(body) = '{CARD}'");
    assert_eq!(bed.count(&by_sql).await, 4);
    for (query, signal, rows) in [
        ("stratum.has:card", "logs", 16),
        ("stratum.has:card", "spans", 4),
        ("service:*", "logs", 20),
        ("service:*", "spans", 4),
    ] {
        let request = json!({ "query": query, "signal": signal, "from": "now-1d" });
        let (_, purge) = call(bed.client(0).post("/api/v1/purges").json(&request)).await;
        assert_eq!(purge["rows"], rows, "{query} {purge}");
        until_purge_is(&bed, &purge, "removed").await;
    }
    for (piece, masking) in [3, 2, 1].into_iter().zip(&maskings[1..]) {
        set(&bed, 0, masking.clone()).await;
        for round in 0..4 {
            send(round, piece).await;
            // Among new neighbours, only its tombstone tells.
            let time = start + 1000 * round;
            let logs = logs_of(
                "pay",
                [twins(time).remove(0), log(time + 100 + piece as u64, "new")],
            );
            assert_eq!(bed.client(0).send(&logs).await.unwrap().rejected, 1);
        }
        assert_eq!(
            [
                bed.count("logs WHERE body <> 'new'").await,
                bed.count("spans").await
            ],
            [0, 0],
            "{masking}"
        );
    }
}

#[tokio::test]
async fn masking_outlasts_a_paused_node_a_new_leader_a_recovery_and_a_restore() {
    let mut bed = Bed::start([node("all"), node("all"), node("ingest")]).await;
    let time = certain_time();
    let check = async |bed: &Bed, node, rounds: u64| {
        for round in 0..rounds {
            send_by_every_route(bed, node, time + 1000 * round).await;
        }
        assert_eq!(
            [bed.count("logs").await, bed.count("spans").await],
            [8 * rounds, rounds]
        );
        let all = bed.rows("SELECT * FROM logs").await.to_string();
        assert!(!SECRETS.iter().any(|it| all.contains(it)), "{all}");
    };
    bed.cluster.nodes[2].pause();
    set(&bed, 0, everything()).await;
    let resume = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        bed.cluster.nodes[2].resume();
    };
    tokio::join!(check(&bed, 2, 1), resume);

    let leader = leader_other_than(&bed.cluster, None).await;
    bed.cluster.nodes[leader].kill();
    check(&bed, 1 - leader, 2).await;

    let folder = tempfile::tempdir().unwrap();
    let backup = folder.path().join("backup");
    let run_on_store = async |bed: &Bed, command, arguments: &[&str]| {
        let output = bed.cluster.nodes[0]
            .command(command)
            .args(arguments)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    run_on_store(&bed, "backup", &["--to", backup.to_str().unwrap()]).await;
    for node in bed.cluster.nodes.iter_mut().filter(|it| it.pid().is_some()) {
        node.terminate().await.unwrap();
    }
    let said = run_on_store(&bed, "recover", &[]).await;
    assert!(said.contains("The masking of 1 tenants is kept"), "{said}");
    bed.cluster.start_stopped().await.unwrap();
    check(&bed, 2, 3).await;

    let restored = stratum_lab::cluster::Cluster::start(
        crate::bed::BINARY,
        Store::folder(backup.clone()),
        [node("all")],
    );
    bed.cluster = restored.await.unwrap();
    check(&bed, 0, 3).await;

    // The secret is only in the manifest, whose second copy is in catalog/.
    let path = backup.join("cluster/charter.json");
    let manifest = std::fs::read(&path).unwrap();
    let lose_both_copies = async |bed: &mut Bed| {
        bed.cluster.nodes[0].terminate().await.unwrap();
        std::fs::remove_dir_all(backup.join("catalog")).unwrap();
        std::fs::remove_file(&path).unwrap();
    };
    let check_recovery = |bed: &Bed, flags: &[&str], code| {
        let mut command = bed.cluster.nodes[0].command("recover");
        let output = command.args(flags).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(code), "{said}");
        assert_eq!(said.contains("secret of masking"), code != 0, "{said}");
    };
    lose_both_copies(&mut bed).await;
    check_recovery(&bed, &[], 1);
    std::fs::write(&path, manifest).unwrap();
    check_recovery(&bed, &[], 0);
    bed.cluster.start_stopped().await.unwrap();
    check(&bed, 0, 3).await;
    lose_both_copies(&mut bed).await;
    check_recovery(&bed, &["--keep-all"], 3);

    // The manifest is there now, with another secret. That is news until a node has led with it.
    check_recovery(&bed, &[], 1);
    check_recovery(&bed, &["--keep-all"], 3);
    bed.cluster.start_stopped().await.unwrap();
    bed.cluster.nodes[0].terminate().await.unwrap();
    check_recovery(&bed, &[], 0);
}

#[tokio::test]
async fn a_setting_is_checked_and_the_command_adds_to_it() {
    let bed = Bed::single().await;
    for wrong in [
        json!({ "card": true }),
        json!({ "patterns": ["("] }),
        json!({ "patterns": ["a(.*b)?"] }),
        json!({ "keys": [""] }),
    ] {
        let (status, answer) = call(bed.client(0).put("/api/v1/masking").json(&wrong)).await;
        assert_eq!(status, 400, "{answer}");
    }
    for (flags, cards, keys) in [
        (&[][..], false, &[][..]),
        (&["--cards"], true, &[]),
        (&["--field", "cvv"], true, &["cvv"]),
        (&["--replace", "--field", "pin"], false, &["pin"]),
        (&["--off"], false, &[]),
    ] {
        let (code, said) = run(&bed, &[&["mask", "--json"], flags].concat());
        let expected = json!({ "cards": cards, "keys": keys, "patterns": [] });
        assert_eq!(
            (code, serde_json::from_str::<Value>(&said).ok()),
            (0, Some(expected.clone())),
            "{said}"
        );
        assert_eq!(call(bed.client(0).get("/api/v1/masking")).await.1, expected);
    }
}

#[tokio::test]
async fn the_term_for_cards_passes_over_the_ids_of_links() {
    let bed = Bed::single().await;
    let (trace, time) = ("ab".repeat(16), certain_time().to_string());
    let span = |id: &str, link: Value| json!({ "traceId": trace, "spanId": id.repeat(8), "name": id, "startTimeUnixNano": time, "links": [link] });
    let spans = [
        span("aa", json!({ "traceId": trace, "spanId": CARD })),
        span(
            "bb",
            json!({ "traceId": trace, "spanId": CARD, "traceState": CARD }),
        ),
    ];
    let request = json!({ "resourceSpans": [{ "scopeSpans": [{ "spans": spans }] }] });
    assert_eq!(
        post(&bed, 0, "/v1/traces", request.to_string()).await.0,
        200
    );
    let search = json!({ "query": "stratum.has:card | stats count() by name", "signal": "spans" });
    let (_, found) = call(bed.client(0).post("/api/v1/search/table").json(&search)).await;
    assert_eq!(found["rows"], json!([["bb", 1]]));
}

#[tokio::test]
async fn commands_that_add_keys_at_once_lose_none() {
    let bed = Bed::single().await;
    let keys = Vec::from_iter((0..6).map(|it| format!("key{it}")));
    std::thread::scope(|scope| {
        let url = bed.client(0).url();
        for key in &keys {
            scope.spawn(move || {
                let mut command = std::process::Command::new(crate::bed::BINARY);
                let output = command
                    .args(["mask", "--field", key, "--url", url])
                    .output()
                    .unwrap();
                assert!(output.status.success(), "{output:?}");
            });
        }
    });
    let (_, setting) = call(bed.client(0).get("/api/v1/masking")).await;
    let stored: BTreeSet<String> = serde_json::from_value(setting["keys"].clone()).unwrap();
    assert_eq!(Vec::from_iter(stored), keys);

    let outdated =
        json!({ "cards": true, "replaces": { "cards": false, "keys": [], "patterns": [] } });
    assert_eq!(
        call(bed.client(0).put("/api/v1/masking").json(&outdated))
            .await
            .0,
        409
    );
}
