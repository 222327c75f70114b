//! Old records are refused, expire and are deleted, by a setting that lives in the store.

use std::process::Command;

use serde_json::json;
use stratum_lab::s3::Family;

use crate::bed::{Bed, eventually, forgetful_node, node, status_of};
use crate::operation::starting::check_refusal;
use crate::records::{DAY, log, logs_of, now, span, spans_of, trace_id};
use crate::search::{ask, cells};

#[tokio::test]
async fn shortening_the_retention_expires_and_deletes_old_records() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let old = now() - 10 * DAY;
    bed.store(&spans_of("shop", [span(1, 1, "old", old)])).await;
    let old_files = bed.objects(&[Family::Data]).await;
    bed.store(&logs_of("shop", [log(old, "old"), log(now(), "new")]))
        .await;
    assert_eq!((bed.count("logs").await, bed.count("spans").await), (2, 1));

    let mut command = bed.cluster.nodes[0].command("retention");
    let output = command.arg("5d").output().unwrap();
    assert!(output.status.success(), "{output:?}");

    eventually(
        "the old log expires",
        async || bed.count("logs").await,
        |count| *count == 1,
    )
    .await;
    assert_eq!(bed.rows("SELECT body FROM logs").await, json!([["new"]]));
    assert_eq!(bed.count("spans").await, 0);
    assert_eq!(status_of(bed.client(0).trace(&trace_id(1)).await), 404);
    assert_eq!(rejected(&bed, old).await, 1);
    let gone = |files: &Vec<_>| !files.contains(&old_files[0]);
    eventually(
        "the old file is deleted",
        async || bed.objects(&[Family::Data]).await,
        gone,
    )
    .await;
    assert_eq!(bed.rows("SELECT body FROM logs").await, json!([["new"]]));
}

#[tokio::test]
async fn a_tail_skips_nothing_that_expires_before_it_asks() {
    let bed = Bed::single().await;
    let retain = |retention: &str| {
        let mut command = bed.cluster.nodes[0].command("retention");
        let output = command.arg(retention).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let start = ask(&bed, "/tail", json!({ "wait_ms": 0 })).await;
    let from_start = json!({ "cursor": start["next"], "wait_ms": 0 });
    let logs = [log(now() - 10 * DAY, "old"), log(now(), "new")];
    bed.store(&logs_of("shop", logs)).await;
    let prompt = ask(&bed, "/tail", from_start.clone()).await;
    assert_eq!(cells(&prompt, "/body"), ["old", "new"]);

    retain("5d");
    assert_eq!(bed.rows("SELECT body FROM logs").await, json!([["new"]]));
    let late = ask(&bed, "/tail", from_start).await;
    retain("30d");
    assert_eq!(bed.count("logs").await, 2);
    let from_late = json!({ "cursor": late["next"], "wait_ms": 0 });
    let rest = ask(&bed, "/tail", from_late).await;
    assert_eq!(
        [cells(&late, "/body"), cells(&rest, "/body")].concat(),
        ["old", "new"]
    );
}

#[tokio::test]
async fn a_flag_that_an_existing_store_would_ignore_is_refused() {
    let mut bed = Bed::start([node("all").flag("retention", "90d")]).await;
    assert_eq!(rejected(&bed, now() - 60 * DAY).await, 0);
    let mut command = bed.cluster.nodes[0].command("retention");
    assert!(command.arg("70d").output().unwrap().status.success());
    let mut command = bed.cluster.nodes[0].command("retention");
    assert_eq!(command.arg("1m").output().unwrap().status.code(), Some(2));
    bed.cluster.nodes[0].terminate().await.unwrap();

    for (spec, cure) in [
        (node("all").flag("retention", "1d"), "retention 1day`"),
        (
            node("all").env("STRATUM_RETENTION", "1y"),
            "retention 1year`",
        ),
        (node("all").flag("grace", "7d"), "grace is 1day"),
    ] {
        bed.cluster.nodes[0].spec = spec;
        check_refusal(&mut bed, &[cure]).await;
    }
    for (flag, value) in [("retention", "90d"), ("retention", "70d"), ("grace", "24h")] {
        bed.cluster.nodes[0].spec = node("all").flag(flag, value);
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(rejected(&bed, now() - 71 * DAY).await, 1);
        assert_eq!(bed.count("logs").await, 1);
        bed.cluster.nodes[0].terminate().await.unwrap();
    }
}

#[tokio::test]
async fn a_store_named_on_the_command_line_is_the_one_that_changes() {
    let (named, other) = tokio::join!(Bed::single(), Bed::single());
    let mut command = named.cluster.nodes[0].command("retention");
    let output = command
        .arg("5d")
        .env("STRATUM_URL", other.client(0).url())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(rejected(&other, now() - 10 * DAY).await, 0);
    assert_eq!(rejected(&named, now() - 10 * DAY).await, 1);

    let mut command = named.cluster.nodes[0].command("retention");
    assert!(
        !command
            .args(["1d", "--url", other.client(0).url()])
            .output()
            .unwrap()
            .status
            .success()
    );
}

#[tokio::test]
async fn at_a_terminal_the_retention_is_shortened_only_with_consent() {
    let bed = Bed::single().await;
    let url = bed.client(0).url().to_string();
    // Gives whether it succeeded, and what it asked.
    let typing = |typed: &str, arguments: &[&str]| {
        let script = "import os, subprocess, sys; keys, terminal = os.openpty(); os.write(keys, sys.argv[1].encode()); \
            sys.exit(subprocess.call(sys.argv[2:], stdin=terminal))";
        let plain = bed.cluster.nodes[0].command("retention");
        let mut command = Command::new("python3");
        command.args(["-c", script, typed]).arg(plain.get_program());
        command
            .args(
                plain
                    .get_args()
                    .take(if arguments.contains(&"--url") { 1 } else { 2 }),
            )
            .args(arguments);
        for (name, value) in plain.get_envs() {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        let output = command.output().unwrap();
        (
            output.status.success(),
            String::from_utf8(output.stderr).unwrap(),
        )
    };

    assert_eq!(typing("n\n", &["60d"]), (true, String::new()));
    for (typed, arguments) in [("\n", &["1m"][..]), ("no\n", &["1m", "--url", &url])] {
        let (has_changed, asked) = typing(typed, arguments);
        assert!(
            !has_changed && asked.contains("from 60 days to 1 minute."),
            "{asked}"
        );
    }
    assert_eq!(rejected(&bed, now() - 25 * DAY).await, 0);
    assert!(typing("y\n", &["20d"]).0);
    assert_eq!(rejected(&bed, now() - 25 * DAY).await, 1);
    assert_eq!(typing("n\n", &["10d", "--yes"]), (true, String::new()));
    assert_eq!(rejected(&bed, now() - 15 * DAY).await, 1);
}

#[tokio::test]
async fn a_change_that_is_made_while_the_command_asks_is_not_undone() {
    let bed = Bed::single().await;
    // Once the question is asked, it has the retention raised, and then agrees.
    let script = "import os, subprocess, sys; keys, terminal = os.openpty(); command = sys.argv[1:]; \
        asking = subprocess.Popen([*command, '20d'], stdin=terminal, stderr=subprocess.PIPE); asking.stderr.read(1); \
        subprocess.check_call([*command, '400d', '--yes']); os.write(keys, b'y\\n'); print(asking.communicate()[1])";
    let output = Command::new("python3")
        .args(["-c", script, crate::bed::BINARY, "retention"])
        .args(["--url", bed.client(0).url()])
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("someone else has changed"), "{output:?}");
    assert_eq!(rejected(&bed, now() - 100 * DAY).await, 0);
}

async fn rejected(bed: &Bed, time: u64) -> u64 {
    bed.cluster
        .fleet("ingest")
        .send(&logs_of("shop", [log(time, "probe")]))
        .await
        .unwrap()
        .rejected
}

#[tokio::test]
async fn an_ingester_that_was_paused_rejects_nothing_by_the_old_retention() {
    let nodes = [node("catalog,query"), node("ingest")];
    let bed = Bed::start(nodes.map(|it| it.flag("retention", "2d"))).await;
    let (leader, ingester) = (&bed.cluster.nodes[0], &bed.cluster.nodes[1]);
    bed.store(&logs_of("shop", [log(now(), "new")])).await;
    ingester.pause();
    // Until the leader has answered the calls that are under way.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    let output = leader.command("retention").arg("30d").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    leader.pause();
    ingester.resume();

    let within_the_retention = logs_of("shop", [log(now() - 5 * DAY, "old")]);
    let client = bed.client(1);
    let setting = reqwest::get(format!("{}/api/v1/retention", client.url()));
    let (reply, setting) = tokio::join!(client.send(&within_the_retention), setting);
    leader.resume();
    let is_rejected = reply.is_ok_and(|ack| ack.rejected > 0);
    assert!(!is_rejected, "it was rejected by the old retention");
    let setting = setting.unwrap();
    assert_eq!(setting.status(), 503, "{:?}", setting.text().await);
}

#[tokio::test]
async fn an_ingester_that_was_paused_acknowledges_nothing_as_old_as_what_was_dropped_meanwhile() {
    let bed = Bed::start(["catalog,query", "ingest"].map(forgetful_node)).await;
    let (leader, ingester) = (&bed.cluster.nodes[0], &bed.cluster.nodes[1]);
    let set_retention = |retention| {
        let output = leader.command("retention").arg(retention).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    bed.store(&logs_of("shop", [log(now() - 10 * DAY, "old")]))
        .await;
    let old_files = bed.objects(&[Family::Data]).await;
    ingester.pause();
    // Until the leader has answered the calls that are under way.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    set_retention("3d");
    let is_gone = async || {
        let files = bed.objects(&[Family::Data]).await;
        let is_old = |path| old_files.iter().any(|it| it.path == path);
        !(files.into_iter()).any(|it| it.path.ends_with(".parquet") && is_old(it.path))
    };
    eventually("the old log is dropped", is_gone, |it| *it).await;
    set_retention("30d");
    // So that the request comes before the next heartbeat.
    leader.pause();
    ingester.resume();
    let (client, backfill) = (bed.client(1), [log(now() - 20 * DAY, "backfill")]);
    let wake_the_leader = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        leader.resume();
    };
    let backfill = logs_of("shop", backfill);
    let (reply, ()) = tokio::join!(client.send(&backfill), wake_the_leader);
    let is_accepted = reply.is_ok_and(|ack| ack.rejected == 0);
    assert!(!is_accepted, "no query can see that log");
}

/// Its range is that of its snapshot, whichever retention its node last heard of.
#[tokio::test]
async fn a_search_for_a_trace_goes_as_far_back_as_its_snapshot() {
    let bed = Bed::single().await;
    let old = span(1, 1, "old", now() - 10 * DAY);
    bed.store(&spans_of("shop", [old])).await;
    let mut search = json!({ "signal": "spans", "query": trace_id(1) });
    let first = ask(&bed, "", search.clone()).await;
    assert_eq!(cells(&first, "/name"), ["old"]);

    let mut command = bed.cluster.nodes[0].command("retention");
    assert!(command.arg("5d").output().unwrap().status.success());
    assert!(cells(&ask(&bed, "", search.clone()).await, "/name").is_empty());
    search["snapshot"] = first["snapshot"].clone();
    assert_eq!(cells(&ask(&bed, "", search).await, "/name"), ["old"]);
}
