//! "Find the cause" as people call it: with a range that holds the incident, and nothing else.

use serde_json::{Value, json};

use crate::bed::{Bed, node};
use crate::causes::child;
use crate::records::*;
use crate::search::{ask, line};

const MS: u64 = SECOND / 1000;

async fn suspects(bed: &Bed, query: &str, from: u64, to: u64) -> Vec<Value> {
    let (from, to) = (rfc3339(from), rfc3339(to));
    let request = json!({ "query": query, "from": from, "to": to, "timeout_ms": 300_000 });
    serde_json::from_value(ask(bed, "/suspects", request).await["suspects"].take()).unwrap()
}

fn names(suspects: &[Value]) -> Vec<&str> {
    let names = suspects.iter().map(|it| it["service"].as_str().unwrap());
    names.collect()
}

/// A sample of the whole day would have five traces of each incident.
#[tokio::test]
async fn two_short_incidents_are_found_in_a_day_of_many_services() {
    find_two_short_incidents(true).await;
}

#[tokio::test]
async fn two_short_incidents_are_found_though_the_logs_have_no_traces() {
    find_two_short_incidents(false).await;
}

/// A log without a trace is drawn by a hash of its time and its text, so the times are fixed.
async fn find_two_short_incidents(logs_have_traces: bool) {
    let bed = Bed::start([node("all").flag("retention", "100years")]).await;
    let start = 1_704_067_200 * SECOND;
    let (mut web, mut db, mut pay) = (Vec::new(), Vec::new(), Vec::new());
    for second in (0..DAY / SECOND).step_by(4) {
        let (trace, time) = (u128::from(second) + 1, start + second * SECOND);
        let is_slow = (70_000..70_240).contains(&second);
        let lasts = (if is_slow { 800 } else { 5 } + second % 3) * MS;
        web.push(child(trace, 1, 0, "GET /", time, lasts + 4 * MS));
        db.push(child(trace, 2, 1, "SELECT", time + 2 * MS, lasts));
        let mut paid = match second {
            20_000..20_240 => line(time, "error", "no key", &[]),
            _ => line(time, "info", "charged", &[]),
        };
        if logs_have_traces {
            paid.trace_id = (trace << 32).to_be_bytes().into();
        }
        pay.push(paid);
    }
    let others = (0..50).map(|number| {
        let served = (0..21_600).map(|it| log(start + it * 4 * SECOND + number, "served"));
        logs_of(&format!("other-{number}"), served)
    });
    let shop = [
        spans_of("web", web),
        spans_of("db", db),
        logs_of("pay", pay),
    ];
    let exports = Vec::from_iter(others.chain(shop));
    for some in exports.chunks(8) {
        futures::future::join_all(some.iter().map(|export| bed.store(export))).await;
    }

    let mut found = suspects(&bed, "", start, start + DAY).await;
    found.sort_by_key(|it| it["from"].to_string());
    assert_eq!(names(&found), ["pay", "db"], "{found:?}");
    let at = |second| rfc3339(start + second * SECOND);
    assert_eq!(found[0]["from"], at(20_000));
    assert_eq!(found[1]["from"], at(70_000));
    let calm = suspects(&bed, "", start + 7 * HOUR, start + 18 * HOUR).await;
    assert_eq!(names(&calm), [""; 0]);
}

#[tokio::test]
async fn a_node_of_one_gib_compares_the_largest_sample() {
    let bed = Bed::start([node("all").flag("memory", "1GiB")]).await;
    let start = now() / HOUR * HOUR - 6 * HOUR;
    // 115,200 spans an hour.
    for quarter in 0..16 {
        let (mut web, mut db) = (Vec::new(), Vec::new());
        for trace in quarter * 14_400..(quarter + 1) * 14_400 {
            let (time, id) = (start + trace * SECOND / 16, u128::from(trace) + 1);
            let lasts = (if quarter / 4 == 2 { 800 } else { 5 } + trace % 3) * MS;
            let route = "GET /api/v2/customers/{customer}/orders/{order}";
            web.push(child(id, 1, 0, route, time, lasts + 4 * MS));
            let statement = "SELECT storefront.orders_by_customer";
            db.push(child(id, 2, 1, statement, time + 2 * MS, lasts));
        }
        bed.store(&spans_of("storefront-gateway", web)).await;
        bed.store(&spans_of("orders-database", db)).await;
    }
    let found = suspects(&bed, "", start + 2 * HOUR, start + 3 * HOUR).await;
    assert_eq!(names(&found), ["orders-database"], "{found:?}");
}

#[tokio::test]
async fn a_service_that_logs_a_fatal_line_and_falls_silent_comes_before_its_callers() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - 2 * HOUR);
    let at = |second: u64| start + second * SECOND;
    let fatal = |second| line(at(second), "fatal", "out of memory", &[]);
    let is_down = |second: &u64| (1801..2400).contains(second);
    let ledger = (0..3600).filter(|it| !is_down(it));
    let ledger = ledger.map(|it| line(at(it), "info", "posted", &[]));
    let cart = (0..3600).map(|second| match is_down(&second) {
        true => line(at(second), "error", "connection refused", &[]),
        false => line(at(second), "info", "saved", &[]),
    });
    // It is restarted at once.
    let mail = (0..3600).map(|it| line(at(it), "info", "sent", &[]));
    for export in [
        logs_of("ledger", ledger.chain([fatal(1800)])),
        logs_of("cart", cart),
        logs_of("mail", mail.chain([fatal(1790)])),
    ] {
        bed.store(&export).await;
    }

    for (query, from, to) in [
        ("", 0, 3600),
        ("", 1860, 2000),
        ("service:cart", 1500, 2100),
    ] {
        let found = suspects(&bed, query, at(from), at(to)).await;
        assert_eq!(names(&found), ["ledger", "cart"], "{found:?}");
        let reason = "ledger logs “out of memory”, and is then silent for 10 minutes.";
        assert_eq!(
            json!([found[0]["kind"], found[0]["reason"]]),
            json!(["crash", reason])
        );
        let [query, from, to] = ["query", "from", "to"].map(|it| &found[0][it]);
        let evidence = json!({ "query": query, "from": from, "to": to });
        assert_eq!(ask(&bed, "/histogram", evidence).await["total"], 1);
    }
    assert_eq!(
        names(&suspects(&bed, "", at(2500), at(3000)).await),
        [""; 0]
    );
}

#[tokio::test]
async fn a_service_in_a_crash_loop_comes_before_its_callers() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - 2 * HOUR);
    let at = |second: u64| start + second * SECOND;
    let is_down = |second: u64| (1800..2400).contains(&second);
    let ledger = (0..3600).filter_map(|second| match (is_down(second), second % 60) {
        (true, 0) => Some(line(at(second), "fatal", "out of memory", &[])),
        (true, 1..59) => None,
        _ => Some(line(at(second), "info", "posted", &[])),
    });
    let cart = (0..3600).map(|second| match is_down(second) {
        true => line(at(second), "error", "connection refused", &[]),
        false => line(at(second), "info", "saved", &[]),
    });
    bed.store(&logs_of("ledger", ledger)).await;
    bed.store(&logs_of("cart", cart)).await;
    let found = suspects(&bed, "", at(0), at(3600)).await;
    assert_eq!(names(&found), ["ledger", "cart"], "{found:?}");
}

#[tokio::test]
async fn so_does_one_that_crashes_every_few_seconds_but_not_a_job_that_always_ends_fatally() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - 2 * HOUR);
    let at = |second: u64| start + second * SECOND;
    let is_down = |second: u64| (1800..2700).contains(&second);
    let ledger = (0..3600).filter_map(|second| match (is_down(second), second % 10) {
        (true, 0) => Some(line(at(second), "fatal", "out of memory", &[])),
        (true, 1..9) => None,
        _ => Some(line(at(second), "info", "posted", &[])),
    });
    let cart = (0..3600).map(|it| {
        line(
            at(it),
            if is_down(it) { "error" } else { "info" },
            "called",
            &[],
        )
    });
    let job = (0..3600).map(|it| {
        line(
            at(it),
            if it % 30 == 0 { "fatal" } else { "info" },
            "ran",
            &[],
        )
    });
    for export in [
        logs_of("ledger", ledger),
        logs_of("cart", cart),
        logs_of("job", job),
    ] {
        bed.store(&export).await;
    }
    for (from, to) in [(0, 3600), (1700, 2000), (2300, 2700)] {
        let found = suspects(&bed, "", at(from), at(to)).await;
        assert_eq!(names(&found), ["ledger", "cart"], "{from}: {found:?}");
    }
    assert_eq!(names(&suspects(&bed, "", at(600), at(1200)).await), [""; 0]);
}
