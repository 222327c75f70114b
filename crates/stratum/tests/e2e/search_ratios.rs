//! `count_if`, and arithmetic between measures.

use serde_json::json;

use crate::bed::Bed;
use crate::records::*;
use crate::search::{ask, line};
use crate::search_corners::{MINUTE, table};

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
