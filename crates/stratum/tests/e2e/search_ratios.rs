//! `count_if`, and arithmetic between measures.

use serde_json::json;

use crate::bed::Bed;
use crate::records::*;
use crate::search::{ask, line, post};
use crate::search_corners::{MINUTE, bed_with, table};

#[tokio::test]
async fn errors_are_counted_as_a_share_of_each_services_rows() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    for (service, errors, rows) in [("cart", 1, 4), ("pay", 1, 2), ("web", 0, 5)] {
        let log = |number| match number < errors {
            true => line(time + number, "ERROR", "timed out", &[("took", "1s")]),
            false => line(time + number, "INFO", "ok", &[("took", "n/a")]),
        };
        bed.store(&logs_of(service, (0..rows).map(log))).await;
    }
    let share = "| stats 100 * count_if(level:error) / count() as share by service";
    for (query, expected) in [
        (share, json!([["pay", 50.0], ["cart", 25.0], ["web", 0.0]])),
        (
            &format!("{share} | where share>10 | sort share | limit 1"),
            json!([["cart", 25.0]]),
        ),
        (
            r#"| stats count(), count_if("timed out" OR service:web) by service | sort -count_if | limit 2"#,
            json!([["web", 5, 5], ["cart", 4, 1]]),
        ),
        (
            "| stats count()/count_if(level:error), 1 + 2*(count() - 1) by service",
            json!([["cart", 4.0, 7.0], ["pay", 2.0, 3.0], ["web", null, 9.0]]),
        ),
        ("| stats count_if(-ok), sum(took) / 1e9", json!([[2, 2.0]])),
        ("absent | stats count_if(ok) / count()", json!([[null]])),
        (
            "| stats count_if(ok) by time(1000d) | fields count_if",
            json!([[9]]),
        ),
    ] {
        assert_eq!(table(&bed, "logs", query).await, expected, "{query}");
    }
    let query = "| stats count_if(ok), sum(took) / 1e9";
    let answer = ask(&bed, "/table", json!({ "query": query })).await;
    assert_eq!(
        answer["columns"],
        json!(["count_if(ok)", "sum(took) / 1e9"])
    );
    assert_eq!(answer["roles"], json!(["count", "measure"]));
    assert_eq!(answer["skipped"], json!([null, 9]));
}

#[tokio::test]
async fn a_paths_slash_and_a_divisions_make_no_regular_expression() {
    let bed = bed_with(&[
        ("a", "route", "/pay"),
        ("b", "route", "/pay"),
        ("c", "route", "/"),
        ("d", "route", "/stats"),
    ])
    .await;
    for (query, expected) in [
        ("route:/pay | stats count() / 4", 0.5),
        ("route:/pay|stats count()/ 4", 0.5),
        ("-route:/ | stats (count() / 4)", 0.75),
        ("route:/pay | where a | stats count_if(a) / count()", 1.0),
        ("| where route:/pay | stats count / 4", 0.5),
        ("| stats count_if(route:/pay) / count()", 0.5),
        ("| stats count_if(route:/) / count_if(route:/pay)", 0.5),
        ("route:/pay|stats/ | stats count() / 4", 0.75),
        ("| stats count_if(route:/(pay|stats)/) / 4", 0.75),
    ] {
        assert_eq!(
            table(&bed, "logs", query).await,
            json!([[expected]]),
            "{query}"
        );
    }
}

#[tokio::test]
async fn the_words_of_sql_are_refused_in_a_condition() {
    let bed = bed_with(&[
        ("no such file or directory", "took", "7"),
        ("timeout", "user", "bob"),
    ])
    .await;
    for (condition, advice) in [
        ("took>5 and took<9", "write AND"),
        ("took>5 or not user:bob", "write OR"),
        ("not took>5", "write NOT"),
        ("timeout or refused", "write OR"),
        ("took in (7, 8)", "took:(a OR b)"),
        ("user is null", "-user:*"),
        ("user IS NOT NULL", "user:*"),
        ("user like 'b%'", "user:a*"),
    ] {
        let query = format!("| stats count_if({condition})");
        let (status, answer) = post(&bed, 0, "/table", json!({ "query": query })).await;
        assert!(
            status == 400 && answer.to_string().contains(advice),
            "{query}: {answer}"
        );
    }
    let query = "| stats count_if(file or directory), count_if(not found), count_if(took>5 not found), count_if(user in group)";
    assert_eq!(table(&bed, "logs", query).await, json!([[1, 0, 0, 0]]));
}

#[tokio::test]
async fn the_sql_of_a_constant_and_of_an_overflow_gives_the_same() {
    let bed = bed_with(&[("a", "", ""), ("b", "", "")]).await;
    for (query, expected) in [
        ("| stats 1", json!([[1.0]])),
        ("absent | stats 1 + 1", json!([[2.0]])),
        (
            "| stats 1 / (1e308 * 10 * count()), 1e308 * count(), 1e300 * count()",
            json!([[null, null, 2e300]]),
        ),
    ] {
        assert_eq!(table(&bed, "logs", query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn sql_gives_a_percentile_beside_a_distinct_count() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    bed.store(&spans_of(
        "shop",
        (2..12).map(|it| span((it / 2).into(), it, "pay", time)),
    ))
    .await;
    let query = "| stats p99(duration), distinct(trace_id), distinct(duration), avg(duration), max(duration), count() by service";
    assert_eq!(
        table(&bed, "spans", query).await,
        json!([["shop", 1e6, 5, 1, 1e6, 1_000_000, 10]])
    );
}
