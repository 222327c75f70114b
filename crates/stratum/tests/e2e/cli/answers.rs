//! In a pipe an answer is whole and in order, or stderr says what it lacks.

use std::process::Stdio;

use opentelemetry_proto::tonic::{
    logs::v1::LogRecord,
    trace::v1::{Status, span::Link},
};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::{Shell, last_words};
use crate::bed::{BINARY, Bed, TIMEOUT, eventually, node};
use crate::records::*;

impl Shell {
    async fn store_bodies(&self, bodies: impl IntoIterator<Item = String>) {
        let logs = (now() - SECOND..)
            .zip(bodies)
            .map(|(time, it)| log(time, &it));
        self.bed.store(&logs_of("web", logs)).await;
    }
}

#[tokio::test]
async fn every_command_and_route_says_that_it_is_stale() {
    let nodes = [node("query"), node("catalog,ingest")].map(|it| it.flag("stale-limit", "10m"));
    let (bed, folder) = (Bed::start(nodes).await, TempDir::new().unwrap());
    let mut shell = Shell { bed, folder };
    shell
        .bed
        .store(&spans_of("web", [span(1, 1, "call", now())]))
        .await;
    shell.store_bodies(["paid".into()]).await;
    assert_eq!(shell.bed.count("logs").await, 1);
    shell.bed.cluster.nodes[1].kill();
    let ask = async || shell.bed.client(0).sql("SELECT 1").await;
    eventually("it is cut off", ask, |it| {
        it.as_ref().is_ok_and(|it| it.stale)
    })
    .await
    .unwrap();

    let (known, unknown) = (trace_id(1), trace_id(2));
    for arguments in [
        &["trace", &known][..],
        &["trace", "--json", &known],
        &["trace", &unknown],
        &["search", &known],
        &["search", "absent | fields body"],
        &["patterns"],
        &["suspects"],
        &["sql", "SELECT 1"],
        &["status"],
    ] {
        let outcome = shell.run(arguments).await;
        assert_eq!(
            outcome.err.matches("STALE").count(),
            1,
            "{arguments:?}: {outcome:?}"
        );
    }
    let calls = shell.bed.client(0).get("/api/dependencies").send().await;
    assert_eq!(calls.unwrap().headers()["stratum-stale"], "true");
    // Jaeger's clients read no header of ours.
    for (path, count) in [
        ("/api/traces/1", 2),
        ("/api/traces?traceID=1", 2),
        ("/api/v3/traces/1", 1),
        // There it would be an attribute that nobody sent.
        ("/api/v3/traces/1?raw_traces=true", 0),
    ] {
        let trace = shell.bed.client(0).get(path).send().await.unwrap();
        assert_eq!(trace.headers()["stratum-stale"], "true");
        let trace = trace.text().await.unwrap();
        assert_eq!(
            trace.matches("the newest spans may be missing").count(),
            count,
            "{trace}"
        );
    }
    for (path, status) in [
        ("/api/traces/2", 503),
        ("/api/v3/traces/2", 503),
        ("/api/traces?service=bank", 503),
        ("/api/traces?traceID=1&traceID=2", 200),
        ("/api/services", 200),
        ("/api/dependencies", 200),
    ] {
        let reply = shell.bed.client(0).get(path).send().await.unwrap();
        assert_eq!(reply.status(), status, "{path}");
        let body = reply.text().await.unwrap();
        assert!(
            body.contains("could not confirm") && !body.contains("not found"),
            "{body}"
        );
    }
}

#[tokio::test]
async fn a_value_that_looks_like_a_list_is_judged_by_the_whole_range() {
    let (shell, start) = (Shell::new().await, now() - 1800 * SECOND);
    let ports = |number| if number == 0 { "80,443" } else { "80" };
    let logs = (0..=22_000).map(|it| {
        crate::search::line(
            start + it * SECOND / 20,
            "",
            "open",
            &[("ports", ports(it))],
        )
    });
    shell.bed.store(&logs_of("web", logs)).await;
    let outcome = shell
        .run(&["search", "open -ports:80,443", "--timeout=4m"])
        .await;
    assert_eq!(outcome.out.lines().count(), 22_000, "{}", outcome.err);
}

/// Thin times, a burst that no histogram divides, and rows ahead of the clock.
#[tokio::test]
async fn a_search_of_several_slices_prints_each_row_once_and_in_order() {
    let (shell, start) = (Shell::new().await, now() - 1800 * SECOND);
    let thin = (0..14_000).map(|it| start + it / 20 * SECOND);
    let burst = (0..12_000).map(|it| start + 1000 * SECOND + it / 3);
    let times = thin.chain(burst).chain([now() + HOUR; 5]);
    let logs = Vec::from_iter(
        times
            .enumerate()
            .map(|(number, time)| log(time, &format!("init() {number}"))),
    );
    let expected = String::from_iter((0..logs.len()).map(|it| format!("{it}\n")));
    shell.bed.store(&logs_of("web", logs)).await;
    // The second is no valid query, and so a mistake in any range without a match.
    for query in ["", "init()"] {
        let outcome = shell.run(&["search", query, "--timeout=4m"]).await;
        assert!(last_words(&outcome.out) == expected, "{}", outcome.err);
    }
}

#[tokio::test]
async fn a_search_says_once_how_far_its_relations_looked() {
    let shell = Shell::new().await;
    shell.store_bodies(["paid".into()]).await;
    for steps in ["", " | stats count()"] {
        let query = format!("paid -in_trace:(status:error){steps}");
        let outcome = shell.run(&["search", &query]).await;
        let told = outcome.err.matches("saw only the spans from").count();
        assert_eq!(told, 1, "{outcome:?}");
    }
    assert_eq!(shell.run(&["search", "paid"]).await.err, "");
}

#[tokio::test]
async fn a_follower_prints_all_since_a_stated_time_and_else_says_that_it_cut() {
    let shell = Shell::new().await;
    shell.store_bodies((0..150).map(|it| it.to_string())).await;
    let follow = async |flags: &[&str]| {
        let mut command = shell.command(BINARY, &[&["search", "-f"], flags].concat());
        let command = command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut follower = command.spawn().unwrap();
        let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
        let first = last_words(&lines.next_line().await.unwrap().unwrap());
        (first, follower)
    };
    assert_eq!(follow(&["--since", "1h"]).await.0, "0\n");
    let (first, mut follower) = follow(&[]).await;
    let mut warnings = BufReader::new(follower.stderr.take().unwrap()).lines();
    let warning = tokio::time::timeout(TIMEOUT, warnings.next_line()).await;
    assert!(first == "50\n" && warning.unwrap().unwrap().unwrap().contains("--since"));
}

#[tokio::test]
async fn a_short_flag_with_its_value_is_no_query_and_a_negation_is_no_flag() {
    let shell = Shell::new().await;
    let logs = [log(now() - 5 * HOUR, "old"), log(now() - SECOND, "new")];
    shell.bed.store(&logs_of("web", logs)).await;
    for (words, expected) in [
        (&["-s1d"][..], "old\nnew\n"),
        (&["-s=1d", "-n1"], "new\n"),
        (&["-s1d", "-new"], "old\n"),
        (&["-service:cart"], "new\n"),
        (&["--", "-s1d"], "new\n"),
    ] {
        let printed = shell.piped(&[&["search"], words].concat()).await;
        assert_eq!(last_words(&printed), expected, "{words:?}");
    }
    let hinted = shell
        .on_terminal(&["search", "servce:web old", "-s1d"])
        .await;
    assert!(hinted.contains("'service:web old' --since 1d"), "{hinted}");
}

#[tokio::test]
async fn each_column_has_a_key_of_its_own_in_json() {
    let sql = "SELECT a.k, b.k FROM (SELECT 1 AS k) a, (SELECT 2 AS k) b";
    let printed = Shell::new().await.piped(&["sql", "--json", sql]).await;
    let row: serde_json::Map<_, _> = serde_json::from_str(&printed).unwrap();
    assert_eq!(Vec::from_iter(row.values()), [1, 2]);
}

#[tokio::test]
async fn patterns_say_that_they_are_cut() {
    let shell = Shell::new().await;
    shell
        .store_bodies(["paid", "declined", "refunded"].map(String::from))
        .await;
    let cut = shell.run(&["patterns", "-n", "2"]).await;
    assert!(cut.err.contains("only 2 of 3 patterns"), "{cut:?}");
    assert_eq!(shell.run(&["patterns"]).await.err, "");
}

#[tokio::test]
async fn steps_mean_what_the_node_takes_them_to() {
    let shell = Shell::new().await;
    let said = |number| format!("said \"hi{number}\" status=200 ok");
    shell.store_bodies((0..10).map(said)).await;

    let newest = shell.piped(&["search", "/said \"hi/ | limit 1"]).await;
    assert!(newest.trim_end().ends_with(&said(9)), "{newest}");
    let all = shell.piped(&["search", "/said|stats x/"]).await;
    assert_eq!(all.matches("Z ").count(), 10, "{all}");
    for name in ["status", "name", "kind", "duration_ns"] {
        let query = format!("| parse \"status=* \" as {name}");
        let lines = shell.piped(&["search", &query]).await;
        assert_eq!(
            lines.matches(&format!("ok {name}=200\n")).count(),
            10,
            "{lines}"
        );
    }
    assert_eq!(shell.run(&["search", "absent | fields body"]).await.code, 1);
}

#[tokio::test]
async fn a_table_that_is_cut_says_where_and_what_to_do() {
    let shell = Shell::new().await;
    shell.store_bodies((0..10).map(|it| it.to_string())).await;
    let cut = shell.run(&["search", "| fields body", "-n", "4"]).await;
    let is_told = cut.err.contains("than these 4") && cut.err.contains("a larger --limit");
    assert!(is_told, "{cut:?}");
}

#[tokio::test]
async fn fields_are_printed_of_any_number_of_rows_and_of_a_tail() {
    let shell = Shell::new().await;
    shell
        .store_bodies((0..10_500).map(|it| it.to_string()))
        .await;
    for (query, flags, count) in [
        ("| fields body, host, body", &[][..], 10_500),
        (
            "| fields body, host, body | limit 10400",
            &["-n", "0"],
            10_400,
        ),
        ("| fields body, host, body", &["-n", "10100"], 10_100),
    ] {
        let printed = shell.piped(&[&["search", query], flags].concat()).await;
        let first = shell.piped(&["search", query, "-n", "1"]).await;
        assert!(printed.starts_with(&first), "{first}");
        let lines = std::collections::HashSet::<&str>::from_iter(printed.lines());
        assert_eq!([lines.len(), printed.lines().count()], [count; 2]);
    }
    let query = "7 | fields body, time";
    let mut command = shell.command(BINARY, &["search", "-f", query]);
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let followed = lines.next_line().await.unwrap().unwrap();
    assert_eq!(followed + "\n", shell.piped(&["search", query]).await);
}

#[tokio::test]
async fn stored_text_in_an_error_cannot_command_the_terminal() {
    let shell = Shell::new().await;
    let hostile = LogRecord {
        attributes: attributes(&[("amount", "\x1b]52;c;eA==\x07")]),
        ..log(now(), "paid")
    };
    shell.bed.store(&logs_of("web", [hostile])).await;
    let sql = "SELECT sum(CAST(attributes['amount'] AS INT)) FROM logs";
    let outcome = shell.run(&["sql", sql]).await;
    assert!(
        outcome.err.contains("]52;") && !outcome.err.contains('\x1b'),
        "{outcome:?}"
    );
}

#[tokio::test]
async fn stored_text_in_json_cannot_command_the_terminal() {
    let (shell, body) = (Shell::new().await, "\u{9b}2J\u{7f}");
    shell.bed.store(&logs_of("web", [log(now(), body)])).await;
    for (command, query) in [("search", ""), ("sql", "SELECT body FROM logs")] {
        let outcome = shell.run(&[command, "--json", query]).await;
        assert!(!outcome.out.contains(['\u{9b}', '\u{7f}']), "{outcome:?}");
        let row: serde_json::Value = serde_json::from_str(&outcome.out).unwrap();
        assert_eq!(row["body"], body);
    }
}

#[tokio::test]
async fn a_waterfall_has_the_stored_statuses_and_parents_and_says_what_it_lacks() {
    let (shell, time) = (Shell::new().await, now() - SECOND);
    let [mut failed, mut tagged, mut orphan] =
        [(1, "failed"), (2, "tagged"), (3, "orphan")].map(|(id, it)| span(9, id, it, time + id));
    failed.attributes = attributes(&[("otel.status_code", "OK")]);
    failed.status = Some(Status {
        code: 2,
        message: String::new(),
    });
    tagged.attributes = attributes(&[("otel.status_code", "ERROR")]);
    tagged.links = vec![Link {
        trace_id: failed.trace_id.clone(),
        span_id: failed.span_id.clone(),
        ..Link::default()
    }];
    orphan.parent_span_id = 8u64.to_be_bytes().into();
    let spans = spans_of("pay", [failed, tagged, orphan]);
    shell.bed.store(&spans).await;
    let drawn = shell.run(&["trace", &trace_id(9)]).await;
    let labels = drawn.out.lines().skip(1);
    let labels = labels.map(|it| it.split_once("1.0ms").unwrap().0.trim_end());
    assert_eq!(
        Vec::from_iter(labels),
        ["✗ pay failed", "pay tagged", "pay orphan"]
    );
    assert!(drawn.err.contains("the parent of 1 span is not stored"));
}

#[tokio::test]
async fn a_limit_holds_for_groups_too() {
    let (bed, folder) = (Bed::single().await, TempDir::new().unwrap());
    let shell = Shell { bed, folder };
    shell
        .store_bodies(["a", "a", "a", "b", "b", "c"].map(String::from))
        .await;
    for (limit, expected, is_cut) in [
        ("2", "a\t3\nb\t2\n", true),
        ("3", "b\t2\nc\t1\n", false),
        ("0", "b\t2\nc\t1\n", false),
    ] {
        let outcome = shell
            .run(&["search", "-n", limit, "| stats count() by body"])
            .await;
        assert!(outcome.out.ends_with(expected), "{outcome:?}");
        assert_eq!(outcome.err.contains("more rows match"), is_cut);
    }
}

#[tokio::test]
async fn a_stale_list_of_version_3_says_so_in_a_header() {
    let nodes = [node("query"), node("catalog,ingest")].map(|it| it.flag("stale-limit", "10m"));
    let mut bed = Bed::start(nodes).await;
    bed.store(&spans_of("web", [span(1, 1, "call", now())]))
        .await;
    assert_eq!(bed.count("spans").await, 1);
    bed.cluster.nodes[1].kill();
    let ask = async || bed.client(0).get("/api/v3/services").send().await.unwrap();
    let reply = eventually("it is cut off", ask, |it| {
        it.headers().contains_key("stratum-stale")
    })
    .await;
    let body = reply.text().await.unwrap();
    assert_eq!(body, r#"{"services":["web"]}"#);
}
