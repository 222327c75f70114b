//! What `/suspects` and `/difference` report is there, and the searches that they give find it.
//!
//! Each test of a fix was seen to fail on the server of commit 79a50df0, 831e09ac or 08b98cda.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use serde_json::{Value, json};
use stratum_lab::client::{Export, Fleet};

use crate::bed::{Bed, TIMEOUT, node};
use crate::causes::child;
use crate::records::*;
use crate::search::{ask, line};

const MS: u64 = SECOND / 1000;

/// A request for these seconds after `start`.
fn during(start: u64, from: u64, to: u64) -> Value {
    let [from, to] = [from, to].map(|it| rfc3339(start + it * SECOND));
    // Some take seconds of CPU, which busy cores stretch beyond the default timeout.
    json!({ "from": from, "to": to, "timeout_ms": 300_000 })
}

async fn total(bed: &Bed, mut request: Value, key: &str, value: Value) -> Value {
    request[key] = value;
    ask(bed, "/histogram", request).await["total"].take()
}

#[tokio::test]
async fn each_suspects_search_finds_the_errors_that_were_counted() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let opening = "the [/] \"servlet\" threw | an exception ".repeat(6);
    let name = |n: u64| String::from_iter(n.to_string().bytes().map(|it| char::from(it + 55)));
    for service in ["pay", "cart", "users", "proxy", "plain", "named"] {
        let log = |n: u64| {
            let (level, body) = match (service, n >= 3000 && n.is_multiple_of(2)) {
                ("pay" | "cart", true) => ("error", format!("{opening}: {service} is down")),
                ("users", true) => ("error", format!("{opening}: {} exists", name(n))),
                ("users", _) if n % 50 == 1 => ("error", format!("{opening}: no coupon")),
                ("proxy", fails) => (["info", "error"][usize::from(fails)], "served".into()),
                ("plain", true) => ("", format!("{0} {0} ERROR {0}{0} {0}", name(n))),
                ("named", true) => ("error", format!("charge failed for {}", name(n))),
                _ => ("", "ended with error=nil".into()),
            };
            line(start + n * 300 * MS, level, &body, &[])
        };
        bed.store(&logs_of(service, (0..4000).map(log))).await;
    }
    let (times, mut found) = (during(start, 900, 1200), json!({}));
    for query in [
        "service:(pay OR cart OR users)",
        "service:(proxy OR plain OR named)",
    ] {
        let mut request = times.clone();
        request["query"] = json!(query);
        for it in ask(&bed, "/suspects", request).await["suspects"]
            .as_array()
            .unwrap()
        {
            let rows = total(&bed, times.clone(), "query", it["query"].clone()).await;
            let share = format!("in {}% of its lines", rows.as_u64().unwrap() / 10);
            assert!(
                it["reason"].as_str().unwrap().contains(&share),
                "{rows}: {it}"
            );
            found[it["service"].as_str().unwrap()] = rows;
        }
    }
    assert_eq!(
        found,
        json!({ "pay": 500, "cart": 500, "users": 520, "proxy": 500, "plain": 500, "named": 500 })
    );
}

#[tokio::test]
async fn a_queues_consumer_is_a_suspect_only_once_it_has_stopped() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let (mut shop, mut mailer) = (Vec::new(), Vec::new());
    for n in 0..6000 {
        let (trace, at) = (u128::from(n) + 1, start + n * 200 * MS);
        shop.push(child(trace, 1, 0, "order", at, 20 * MS));
        shop.push(child(trace, 2, 1, "publish", at + MS, 2 * MS));
        if n < 5000 {
            mailer.push(child(trace, 3, 2, "send", at + 30 * SECOND, 30 * MS));
        }
    }
    bed.store(&spans_of("shop", shop)).await;
    bed.store(&spans_of("mailer", mailer)).await;
    let suspects = async |from, to, end| {
        let mut request = during(start, from, to);
        request["around_to"] = json!(rfc3339(start + end * SECOND));
        ask(&bed, "/suspects", request).await["suspects"].take()
    };
    assert_eq!(suspects(400, 520, 520).await, json!([]));
    assert_eq!(suspects(400, 520, 880).await, json!([]));
    let dead = suspects(1000, 1120, 1120).await[0].take();
    assert_eq!(dead["service"], "mailer");
    assert!(
        dead["reason"].as_str().unwrap().contains("in 100%"),
        "{dead}"
    );
}

#[tokio::test]
async fn a_storm_of_equal_lines_in_one_second_is_not_left_to_chance() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    for minute in [0..180_000, 180_000..360_000] {
        let served = minute.map(|n| line(start + n / 3000 * SECOND, "info", "served", &[]));
        bed.store(&logs_of("web", served)).await;
    }
    let storm = vec![line(start + 60 * SECOND, "error", "refused", &[]); 180_000];
    bed.store(&logs_of("web", storm)).await;
    // The second has over 250,000 matches.
    for (from, to, percent) in [(50, 70, 75), (40, 80, 60)] {
        let request = during(start, from, to);
        let answer = ask(&bed, "/difference", request.clone()).await;
        let share = &answer["differences"][0]["selection"];
        assert_eq!(*share, f64::from(percent) / 100.0, "{answer}");

        let answer = ask(&bed, "/suspects", request).await;
        let reason = format!("web logs “refused” in {percent}% of its lines, against 0% usually.");
        let found = json!([answer["suspects"][0]["reason"], answer["sampled"]]);
        assert_eq!(found, json!([reason, true]));
    }
}

#[tokio::test]
async fn storms_are_found_among_other_lines_that_fill_the_sample() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let storms = ["dropped", "lost", "refused", "reset"];
    for second in 0..28 {
        let at = start + second * SECOND;
        let mut logs = Vec::from_iter((0..15_000).map(|n| line(at, "", &format!("ok {n}"), &[])));
        for body in storms.iter().filter(|_| second >= 4) {
            logs.extend(vec![line(at, "", body, &[]); 2500]);
        }
        bed.store(&logs_of("web", logs)).await;
    }
    let answer = ask(&bed, "/difference", during(start, 4, 28)).await;
    let differences = answer["differences"].as_array().unwrap();
    for body in storms {
        let found = differences.iter().find(|it| it["value"] == body);
        assert!(found.is_some_and(|it| it["selection"] == 0.1), "{answer}");
    }
}

#[tokio::test]
async fn long_lines_that_all_differ_are_compared_on_a_small_node() {
    let small = node("query").env("STRATUM_MEMORY", "512MiB");
    let bed = Bed::start([small, node("ingest,catalog")]).await;
    let (start, tail) = (now() / HOUR * HOUR - HOUR, "and so on ".repeat(200));
    for second in 0..60 {
        let version = [("v", if second < 55 { "old" } else { "new" })];
        let at = start + second * SECOND;
        let log = |n| line(at, "info", &format!("{second} {n} {tail}"), &version);
        bed.store(&logs_of("web", (0..4000).map(log))).await;
    }
    let mut request = during(start, 55, 60);
    request["around_from"] = json!(rfc3339(start));
    let answer = ask(&bed, "/difference", request).await;
    assert_eq!(answer["differences"][0]["value"], "new", "{answer}");
}

#[tokio::test]
async fn a_storm_among_patterns_that_all_differ_is_a_suspect_on_a_small_node() {
    let small = node("query").env("STRATUM_MEMORY", "1GiB");
    let bed = Bed::start([small, node("ingest,catalog")]).await;
    let start = now() / HOUR * HOUR - HOUR;
    let word = |n: u64| String::from_iter(n.to_string().bytes().map(|it| char::from(it + 55)));
    for minute in 0..10 {
        let log = |n: u64| {
            let at = start + n / 1500 * SECOND;
            line(at, "info", &format!("GET /wiki/{} served", word(n)), &[])
        };
        bed.store(&logs_of(
            "web",
            (0..90_000).map(|n| log(minute * 90_000 + n)),
        ))
        .await;
    }
    let storm = vec![line(start + 550 * SECOND, "error", "refused", &[]); 50_000];
    bed.store(&logs_of("web", storm)).await;
    let mut request = during(start, 500, 600);
    request["around_from"] = json!(rfc3339(start));
    let answer = ask(&bed, "/suspects", request).await;
    let reason = "web logs “refused” in 25% of its lines, against 0% usually.";
    assert_eq!(answer["suspects"][0]["reason"], reason, "{answer}");
}

/// Nor can it count so many different times at once.
#[tokio::test]
async fn a_node_that_cannot_hold_the_sample_as_one_answer_has_the_same_suspects() {
    let nodes = [("all", "1GiB"), ("query", "4GiB")];
    let bed = Bed::start(nodes.map(|it| node(it.0).env("STRATUM_MEMORY", it.1))).await;
    let start = now() / HOUR * HOUR - HOUR;
    for minute in 0..10 {
        let log = |n: u64| {
            let at = start + minute * 60 * SECOND + n * 1_000_001;
            match minute == 4 && n.is_multiple_of(10) {
                true => line(at, "error", "refused", &[]),
                false => line(at, "info", &format!("request {n} was served"), &[]),
            }
        };
        bed.store(&logs_of("web", (0..55_000).map(log))).await;
    }
    let request = during(start, 240, 360);
    let suspects = async |node: usize| {
        let node = Fleet::new([bed.client(node).clone()]).with_retry_timeout(TIMEOUT);
        let route = "/api/v1/search/suspects";
        let answer = node.retry(|it| it.search(route, &request)).await.unwrap();
        ["suspects", "selection", "baseline"].map(|it| answer[it].clone())
    };
    let small = suspects(0).await;
    assert_eq!(small[0][0]["service"], "web", "{small:?}");
    assert_eq!(small, suspects(1).await);
}

#[tokio::test]
async fn a_differences_term_finds_the_rows_that_have_its_value() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let usual = |n| line(start + n * SECOND, "", "after GET / failed once", &[]);
    let pairs = [("service.name", "pay"), ("took_ms", "5s"), ("a b", "*")];
    let new = |n| line(start + 300 * SECOND + n, "warn", "GET / failed", &pairs);
    bed.store(&logs_of(
        "pay",
        (0..700).map(usual).chain((0..100).map(new)),
    ))
    .await;
    let times = during(start, 300, 400);
    let differences = ask(&bed, "/difference", times.clone()).await["differences"].take();
    assert_eq!(differences.as_array().unwrap().len(), 5, "{differences}");
    for it in differences.as_array().unwrap() {
        let rows = total(&bed, times.clone(), "filters", json!([it["term"]])).await;
        assert_eq!(rows, 100, "{it}");
    }
}

#[tokio::test]
async fn only_matching_selects_logs_outside_traces() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let log = |n| match n {
        300..400 if n % 2 == 0 => line(start + n * SECOND, "error", "refused", &[("zone", "b")]),
        _ => line(start + n * SECOND, "info", "saved", &[]),
    };
    bed.store(&logs_of("cart", (0..700).map(log))).await;
    let mut request = during(start, 300, 400);
    (request["query"], request["only_matching"]) = (json!("zone:b"), json!(true));
    let answer = ask(&bed, "/suspects", request).await;
    let found = json!([
        answer["selection"]["traces"],
        answer["suspects"][0]["service"]
    ]);
    assert_eq!(found, json!([50, "cart"]));
}

#[tokio::test]
async fn a_whole_name_finds_one_of_the_services_that_begin_alike() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let shared = "s".repeat(255);
    for end in ["", "a", "b"] {
        let logs = logs_of(&format!("{shared}{end}"), [log(start, "served")]);
        bed.store(&logs).await;
    }
    for (field, end, rows) in [
        ("service", "", 3),
        ("service", "a", 1),
        ("service.name", "a", 1),
        ("resource.service.name", "a", 1),
        ("resource.service.name", "", 1),
    ] {
        let query = json!(format!("{field}:{shared}{end}"));
        let found = total(&bed, during(start, 0, 1), "query", query).await;
        assert_eq!(found, rows, "{field} {end}");
    }
}

#[tokio::test]
async fn a_listed_value_of_a_long_service_name_finds_its_row() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let log = line(start + SECOND, "info", "served", &[]);
    bed.store(&logs_of(&"s".repeat(300), [log])).await;
    let mut request = during(start, 0, 10);
    request["field"] = json!("resource.service.name");
    let value = ask(&bed, "/values", request).await["values"][0]["value"].take();
    let query = json!(format!("resource.service.name:{value}"));
    let rows = total(&bed, during(start, 0, 10), "query", query).await;
    assert_eq!(rows, 1);
}

#[tokio::test]
async fn the_resources_service_name_is_searched_as_it_is_listed() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let long = format!("{}-eu", "s".repeat(300));
    let named = |name: &str| resource_logs(&[("service.name", name)], vec![log(start, "served")]);
    let (mut without_value, mut unnamed) = (named("x"), named("x"));
    without_value.resource.as_mut().unwrap().attributes[0].value = None;
    unnamed.resource = None;
    let resource_logs = vec![without_value, unnamed, named(""), named(&long)];
    let export = Export::logs(&ExportLogsServiceRequest { resource_logs });
    bed.store(&export).await;
    let mut request = during(start, 0, 1);
    request["field"] = json!("resource.service.name");
    let listed = ask(&bed, "/values", request).await["values"].take();
    let listed = listed.as_array().unwrap().iter();
    let listed = listed.map(|it| (it["value"].to_string(), it["count"].clone()));
    for (value, rows) in listed.chain([("*-eu".into(), json!(1)), ("/s$/".into(), json!(0))]) {
        let query = json!(format!("resource.service.name:{value}"));
        let found = total(&bed, during(start, 0, 1), "query", query).await;
        assert_eq!(found, rows, "{value}");
    }
}

#[tokio::test]
async fn a_patterns_query_keeps_the_ends_of_a_line_that_leaves_a_quote_open() {
    assert_patterns_find_their_rows(r#"[11:19:06] failed: {"error":"no method (at /a.php:181)"#)
        .await;
}

#[tokio::test]
async fn a_patterns_query_keeps_the_ends_of_a_line_that_leaves_two_quotes_open() {
    assert_patterns_find_their_rows(r#"ERROR failed: near ' {"e":"no (a.php:181)"#).await;
}

async fn assert_patterns_find_their_rows(pasted: &str) {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let by = |user: &str| format!("{pasted} on a/b for {user} again");
    let bodies = [pasted.into(), by("ann"), by("bob"), by("eve"), by("joe")];
    let cut = bodies.clone().map(|it| it.replace("181)", "181"));
    let logs = bodies.iter().chain(&cut).map(|it| log(start, it));
    bed.store(&logs_of("web", logs)).await;
    let mut request = during(start, 0, 1);
    request["query"] = json!(pasted);
    let answer = ask(&bed, "/patterns", request).await;
    assert_eq!(answer["total"], 5);
    for it in answer["patterns"].as_array().unwrap() {
        let found = total(&bed, during(start, 0, 1), "query", it["query"].clone()).await;
        assert_eq!(found, it["count"], "{it}");
    }
}

#[tokio::test]
async fn the_sidebars_values_after_a_parse_are_those_that_its_filters_find() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let body = r#"{"attributes":{"user":"bob"},"service":"cart"}"#;
    bed.store(&logs_of("web", [line(start, "", body, &[("user", "eve")])]))
        .await;
    for (field, qualifies, value) in [
        ("attributes.user", true, "eve"),
        ("attributes.user", false, "bob"),
        ("service", true, "web"),
        ("service", false, "cart"),
    ] {
        let mut request = during(start, 0, 1);
        request["query"] = json!("| parse json");
        request["field"] = json!(field);
        request["qualify_parsed"] = json!(qualifies);
        let listed = ask(&bed, "/values", request).await["values"].take();
        assert_eq!(listed, json!([{ "value": value, "count": 1 }]));
    }
}
