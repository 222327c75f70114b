//! Texts and names that can be read in two ways, and groups that a limit drops.

use serde_json::json;

use crate::bed::Bed;
use crate::records::*;
use crate::search::{line, post};
use crate::search_corners::{MINUTE, bed_with, check_bodies, table};

async fn bed_of(bodies: &[&str]) -> Bed {
    bed_with(&Vec::from_iter(bodies.iter().map(|&it| (it, "", "")))).await
}

#[tokio::test]
async fn a_negation_never_finds_what_it_excludes() {
    let [call, word, warning] = ["heartbeat() ok", "no heartbeat", "WARNING: slow"];
    let bed = bed_of(&[call, word, warning]).await;
    check_bodies(&bed, "heartbeat()", &[call]).await;
    for negation in [
        "-heartbeat()",
        "service:app -heartbeat()",
        "(NOT heartbeat())",
    ] {
        check_bodies(&bed, negation, &[word, warning]).await;
    }
    for slip in ["-WARNING:", "-heartbeat(", "!heartbeat()", "slow:"] {
        let (status, answer) = post(&bed, 0, "", json!({ "query": slip })).await;
        assert_eq!(status, 400, "{slip}: {answer}");
    }
    let dashed = line(now() - SECOND, "", "-WARNING: low", &[]);
    bed.store(&logs_of("app", [dashed])).await;
    check_bodies(&bed, "-WARNING:", &["-WARNING: low"]).await;
}

#[tokio::test]
async fn a_line_finds_itself_though_a_part_of_it_begins_like_a_step() {
    let lines = [
        "08:15:02 | ERROR | limit exceeded for bob",
        "ran du -s | sort -rn | head -3",
        "None)",
    ];
    let bed = bed_of(&lines).await;
    for line in lines {
        check_bodies(&bed, line, &[line]).await;
        let counted = table(&bed, "logs", &format!("{line} | stats count()")).await;
        assert_eq!(counted, json!([[1]]));
    }
    let slip = json!({ "query": "ERROR | limit many" });
    assert_eq!(post(&bed, 0, "", slip).await.0, 400);
}

#[tokio::test]
async fn a_pasted_line_may_be_in_the_baseline_alone() {
    let (bed, time) = (Bed::single().await, now() - 30 * MINUTE);
    let beat = line(time, "", "heartbeat() ok", &[]);
    bed.store(&logs_of("app", [beat])).await;
    for route in ["/suspects", "/difference"] {
        for (query, expected) in [("heartbeat() ok", 200), ("heartbeat() late", 400)] {
            let request = json!({ "query": query, "from": "now-25m", "to": "now-15m" });
            let (status, answer) = post(&bed, 0, route, request).await;
            assert_eq!(status, expected, "{route}: {answer}");
        }
    }
}

#[tokio::test]
async fn parse_reaches_keys_that_are_named_like_a_map_or_the_pattern() {
    let own = r#"{"resource":{"type":"order"},"attributes":{"user":"bob"},"pattern":"/a/:id"}"#;
    let bed = bed_with(&[(own, "", ""), ("took 5 ms", "user", "eve")]).await;
    let query = "| parse json | stats count() by resource.type, attributes.user, pattern";
    assert_eq!(
        table(&bed, "logs", query).await,
        json!([
            ["order", "bob", "/a/:id", 1],
            [null, "eve", "took <*> ms", 1]
        ])
    );
    for (term, body) in [
        ("resource.type:order", own),
        (r#"pattern:"/a/:id""#, own),
        ("attributes.user:eve", "took 5 ms"),
        (r#"pattern:"took <*> <_>""#, "took 5 ms"),
    ] {
        check_bodies(&bed, &format!("| parse json | where {term}"), &[body]).await;
    }
}

#[tokio::test]
async fn a_limit_keeps_the_first_of_tied_groups() {
    let (bed, time) = (Bed::single().await, now() - 10 * MINUTE);
    let logs = [(time + MINUTE, "a", "1"), (time, "b", "2")];
    let logs = logs.map(|(time, k, v)| line(time, "", "", &[("k", k), ("v", v)]));
    bed.store(&logs_of("app", logs)).await;
    for stats in ["count() by k, time(1m)", "sum(v), count() by k"] {
        let query = format!("| stats {stats} | sort -count");
        let all = table(&bed, "logs", &query).await;
        let first = table(&bed, "logs", &format!("{query} | limit 1")).await;
        assert_eq!(first, json!([all[0]]), "{stats}");
    }
}

#[tokio::test]
async fn a_sum_whose_integers_overflow_is_a_float() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let (odd, large) = ((1_i64 << 53) + 1, 1_i64 << 62);
    let values = [("a", odd), ("a", 1), ("a", 1), ("b", large), ("b", large)];
    let logs = values.iter().zip(0..).map(|((k, v), n)| {
        let (v, w) = (v.to_string(), v.min(&odd).to_string());
        line(time + n, "", "", &[("k", k), ("v", &v), ("w", &w)])
    });
    bed.store(&logs_of("app", logs)).await;
    let top = "| stats count(), sum(v), sum(w) by k | sort -count | limit 1";
    let top = table(&bed, "logs", top).await;
    assert_eq!(top, json!([["a", 3, (odd + 1) as f64, odd + 2]]));

    let cancels = line(
        time,
        "",
        "",
        &[("k", "b"), ("v", "-9.223372036854775808e18")],
    );
    bed.store(&logs_of("app", [cancels])).await;
    let cancelled = table(&bed, "logs", "k:b | stats sum(v)").await;
    assert_eq!(cancelled, json!([[0.0]]));
}

#[tokio::test]
async fn a_bare_trace_id_of_64_bits_finds_its_rows() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let mut logs = ["paid", "other"].map(|body| line(time, "", body, &[]));
    logs[0].trace_id = 0xa3ce_929d_0e0e_4736_u128.to_be_bytes().into();
    bed.store(&logs_of("app", logs)).await;
    check_bodies(&bed, "a3ce929d0e0e4736", &["paid"]).await;
    check_bodies(&bed, "-a3ce929d0e0e4736", &["other"]).await;
}
