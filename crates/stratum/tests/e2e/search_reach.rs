//! Whatever is stored can be found: members of lists and maps, any attribute's value, events, and
//! the minor columns. What would be misread is understood, or refused.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::common::v1::InstrumentationScope;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::{Span, Status, span};
use serde_json::{Value, json};
use stratum_lab::client::Export;

use crate::bed::Bed;
use crate::records::*;
use crate::search::{ask, cells, line, post};
use crate::search_corners::{MINUTE, bed_with, check_bodies, table};

async fn hints(bed: &Bed, signal: &str, query: &str) -> Vec<Value> {
    let answer = ask(bed, "/hints", json!({ "query": query, "signal": signal })).await;
    let hints = answer["hints"].as_array().unwrap().iter();
    hints.map(|it| it["query"].clone()).collect()
}

async fn refusal(bed: &Bed, route: &str, request: Value) -> String {
    let (status, answer) = post(bed, 0, route, request.clone()).await;
    assert_eq!(status, 400, "{request}: {answer}");
    answer.to_string()
}

/// Release 0.1 does not look into lists, so its cursors count other rows. They name no version.
#[tokio::test]
async fn pages_do_not_go_on_from_a_release_that_finds_other_rows() {
    let bed = bed_with(&[("a b", "role", "x"), ("a c", "role", r#"["x"]"#)]).await;
    for (query, is_changed) in [
        ("", false),
        ("a -level:fatal -host:db*", false),
        ("role:x", true),
        ("-event_name:x", true),
        (r#"-host:"db "*"#, true),
        ("-host:10.0.0.0/8", true),
        ("| parse json | where -level:fatal", true),
    ] {
        let request =
            |cursor: Option<&str>| json!({ "query": query, "limit": 1, "cursor": cursor });
        let first = ask(&bed, "", request(None)).await;
        let next = first["next"].as_str().unwrap();
        let second = ask(&bed, "", request(Some(next))).await;
        assert_ne!(cells(&first, "/body"), cells(&second, "/body"), "{query}");

        let unversioned = ["v1", "v2", "v3"]
            .iter()
            .fold(next.to_owned(), |it, old| it.replace(old, ""));
        let (status, _) = post(&bed, 0, "", request(Some(&unversioned))).await;
        assert_eq!(status, if is_changed { 410 } else { 200 }, "{query}");
    }
}

#[tokio::test]
async fn dots_lead_into_maps_and_a_list_matches_if_a_member_does() {
    let json_body = r#"{"order":{"items":[{"sku":"x"},{"sku":"y"}]}}"#;
    let bed = bed_with(&[
        ("map", "user", r#"{"plan":"gold","age":41,"took":"2s"}"#),
        ("flat", "user.plan", "free"),
        ("one", "user.plan", r#"["gold"]"#),
        (
            "many",
            "user",
            r#"[{"plan":"free"},{"plan":["trial","free"]}]"#,
        ),
        (json_body, "", ""),
    ])
    .await;
    for (query, expected) in [
        ("user.plan:gold", &["map", "one"][..]),
        ("-user.plan:gold", &["flat", "many", json_body]),
        ("user.plan:free user.plan:trial", &["many"]),
        ("user.plan:(tri* OR /^go/)", &["map", "one", "many"]),
        ("-user.plan:*", &[json_body]),
        ("user.1.plan.0:trial", &["many"]),
        ("user.age>40 user.took>=2000ms", &["map"]),
        ("user.age>41 OR user:gold OR plan:gold", &[]),
        ("body.order.items.sku:y", &[json_body]),
        ("| parse json | where order.items.sku:y", &[json_body]),
        (r#"user.plan:"[\"free\",\"trial\",\"free\"]""#, &["many"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    let list = r#"["free","trial","free"]"#;
    let by_plan = "user.plan:* | stats count(), max(user.age) by user.plan";
    assert_eq!(
        table(&bed, "logs", by_plan).await,
        json!([["gold", 2, 41.0], [list, 1, null], ["free", 1, null]])
    );
    let with_trial = table(&bed, "logs", &format!("{by_plan} | where user.plan:trial")).await;
    assert_eq!(with_trial, json!([[list, 1, null]]));

    let count = |value: &str, count: u64| json!({ "value": value, "count": count });
    let all = [count("free", 2), count("gold", 2), count("trial", 1)];
    for (prefix, limit, expected) in [("", 10, &all[..]), ("", 1, &all[..1]), ("T", 1, &all[2..])] {
        let request = json!({ "field": "user.plan", "prefix": prefix, "limit": limit });
        assert_eq!(
            ask(&bed, "/values", request).await["values"],
            json!(expected)
        );
    }
    let fields = ask(&bed, "/fields", json!({})).await;
    let mut fields = fields["fields"].as_array().unwrap().iter();
    let plan = fields.find(|it| it["name"] == "user.plan").unwrap();
    assert_eq!((&plan["count"], &plan["values"]), (&json!(4), &json!(all)));
    assert_eq!(
        hints(&bed, "logs", "order.items.sku:x").await[0],
        "body.order.items.sku:x"
    );
}

#[tokio::test]
async fn a_star_looks_in_every_value_and_a_hint_leads_to_it() {
    let bed = bed_with(&[
        ("card declined", "", ""),
        ("note", "note", "Card 4111 1111 was declined"),
        ("nested", "user", r#"{"mail":["maria@example.com"]}"#),
        ("key", "declined", "path=/"),
    ])
    .await;
    for (query, expected) in [
        ("declined", &["card declined"][..]),
        ("*:declined", &["card declined", "note"]),
        ("-*:declined", &["nested", "key"]),
        (r#"*:"card declined""#, &["card declined"]),
        (r"*:/\d{4} \d{4}/", &["note"]),
        (r"*:/^maria@\S+com$/", &["nested"]),
        ("*:(*ARIA* OR was)", &["note", "nested"]),
        (r#"*:"path=/""#, &["key"]),
        ("*:app -*:card", &["nested", "key"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    assert_eq!(hints(&bed, "logs", "maria -card").await[0], "*:maria -card");
    assert_eq!(hints(&bed, "logs", r"/\d{4}/").await[0], r"*:/\d{4}/");
}

#[tokio::test]
async fn a_step_sees_the_key_that_was_parsed_in_place_of_a_column() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let [said, numbered, plain] = ["level=warning host=db service=x", "level=50", "no pairs"];
    let logs = [("INFO", said), ("ERROR", numbered), ("INFO", plain)];
    let logs =
        (logs.into_iter().zip(0..)).map(|((level, body), at)| line(time + at, level, body, &[]));
    bed.store(&logs_of("app", logs)).await;
    for (filter, expected) in [
        ("level:warn", &[said][..]),
        ("level:info", &[plain]),
        ("level>=warn", &[said, numbered]),
        ("level>=50", &[numbered]),
        ("host:db", &[said]),
        ("service:app", &[numbered, plain]),
        ("body:pairs", &[plain]),
    ] {
        check_bodies(&bed, &format!("| parse logfmt | where {filter}"), expected).await;
    }
    check_bodies(&bed, "level:info | parse logfmt", &[said, plain]).await;
    let query = "| parse logfmt | stats count() by level | where level>=warn | sort level";
    assert_eq!(
        table(&bed, "logs", query).await,
        json!([["WARN", 1], ["ERROR", 1]])
    );
    let sorted = table(&bed, "logs", "| parse logfmt | sort -level | fields level").await;
    assert_eq!(sorted, json!([["ERROR"], ["WARN"], ["INFO"]]));
}

#[tokio::test]
async fn a_parsed_list_is_looked_into_whatever_its_key() {
    let lists = r#"{"host":["a","b"],"one":["q"]}"#;
    let single = r#"{"host":["b"],"one":"[\"q\"]"}"#;
    // Of a key that is repeated, the last value counts.
    let repeated = r#"{"host":"c","host":"b","one":"p","one":"q"}"#;
    let bed = bed_with(&[lists, single, repeated, "plain"].map(|it| (it, "", ""))).await;
    for (filter, expected) in [
        ("host:a", &[lists][..]),
        ("-host:a", &[single, repeated, "plain"]),
        ("host:/^b$/", &[lists, single, repeated]),
        (r#"host:"[\"a\",\"b\"]""#, &[lists]),
        ("one:q", &[lists, single, repeated]),
    ] {
        check_bodies(&bed, &format!("| parse json | where {filter}"), expected).await;
    }
    for (groups, expected) in [
        ("one", json!([["q", 3], [null, 1]])),
        (
            "host | where host:b",
            json!([["b", 2], [r#"["a","b"]"#, 1]]),
        ),
    ] {
        let query = format!("| parse json | stats count() by {groups}");
        assert_eq!(table(&bed, "logs", &query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_subnet_is_understood_and_a_list_without_or_is_refused() {
    let bed = bed_with(&[
        ("inside", "peer", "10.1.2.3:443"),
        ("outside", "peer", "110.1.2.3"),
        ("six", "peer", r#"["2001:db8::1"]"#),
        ("text", "peer", "10.0.0.0/8"),
        ("code", "code", "500"),
        ("tags", "tags", "a,b"),
        ("tag", "tags", "a"),
    ])
    .await;
    for (query, expected) in [
        ("peer:10.0.0.0/8", &["inside", "text"][..]),
        (r#"peer:"10.0.0.0/8""#, &["text"]),
        ("peer:* -peer:10.0.0.0/8", &["outside", "six"]),
        ("peer:* -peer:2001:db8::/32 -peer:0.0.0.0/0", &["text"]),
        // Some row has this very value, and none has an item of the next.
        ("tags:* -tags:a,b", &["tag"]),
        ("code:* -code:404,410", &["code"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    for query in [
        "-code:500,503",
        "code!=500;503",
        "NOT code:[500|503]",
        "-code=500,503",
    ] {
        let message = refusal(&bed, "", json!({ "query": query })).await;
        assert!(message.contains("code:(500 OR 503)"), "{message}");
    }
    for query in [
        "-code:500-599",
        "-code:500..599",
        "-code:[500]",
        "-code:{500}",
        "-code:[500..599]",
        "-code:500...599",
        "-code:500..=599",
        "-code:500–599",
        "-code:400-499,500-599",
    ] {
        refusal(&bed, "", json!({ "query": query })).await;
    }
    for filter in ["code:500,503", "code:500-599", "peer:10.0.0.0/33"] {
        let query = format!("| stats count_if({filter})");
        refusal(&bed, "/table", json!({ "query": query })).await;
    }
    let counts = table(
        &bed,
        "logs",
        "| stats count_if(tags:a,b), count_if(code:1,2)",
    )
    .await;
    assert_eq!(counts, json!([[1, 0]]));
    let after_stats = |filter: &str| format!("tags:* | stats count() by tags | where {filter}");
    refusal(&bed, "/table", json!({ "query": after_stats("-tags:a,c") })).await;
    assert_eq!(
        table(&bed, "logs", &after_stats("-tags:a,b")).await,
        json!([["a", 1]])
    );
    refusal(&bed, "/histogram", json!({ "filters": ["-code:500,503"] })).await;
    assert_eq!(
        hints(&bed, "logs", "code:500,503").await[0],
        "code:(500 OR 503)"
    );
}

#[tokio::test]
async fn a_negated_value_in_another_notation_is_refused_unless_rows_are_written_so() {
    let bed = bed_with(&[
        ("500", "code", "500"),
        ("503", "code", "503"),
        ("reset", "code", "ECONNRESET"),
        ("ip", "ip", "10.0.0.1"),
        ("pod", "pod", "web-1"),
        ("2xx", "class", "2xx"),
        ("4xx", "class", "4xx"),
        ("0", "class", "0"),
        ("query", "url", "/a?b=1"),
        ("path", "url", "/a/b=2"),
    ])
    .await;
    for filter in [
        "code:5xx",
        "code:50?",
        "code:5%",
        "code:50[03]",
        "code:500+",
        "code:500..",
        "code:=>500",
        "code:500/503",
        "code:500，503",
        r#"code:"500",503"#,
        "ip:10.0.0.0-10.255.255.255",
        "ip:10/8",
        "ip:10.0.0.x",
        "pod:web-?",
        "pod:web%",
        "pod:^web",
        "pod:web-[12]",
        "pod:web.+",
    ] {
        let name = filter.split(':').next().unwrap();
        for query in [
            format!("-{filter}"),
            format!("| stats count_if({filter})"),
            format!("| stats count() by {name} | where -{filter}"),
        ] {
            refusal(&bed, "/table", json!({ "query": query })).await;
        }
    }
    for (query, expected) in [
        (r#"code:* -code:"5xx""#, &["500", "503", "reset"][..]),
        ("code:* -code:404 -code:E500", &["500", "503", "reset"]),
        ("class:* -class:4xx", &["2xx", "0"]),
        // No row has these values, but some have their like.
        ("class:* -class:5xx", &["2xx", "4xx", "0"]),
        ("url:* -url:/a?b=2", &["query", "path"]),
        ("pod:* -pod:db-? -pod:5xx", &["pod"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
}

#[tokio::test]
async fn a_pasted_line_with_a_list_or_a_star_finds_itself() {
    let lines = [
        "scan with -p:80-90 has now begun",
        "12:00:01 retry -p:85,86",
        r#"got tags:["a","b"]"#,
        "bound proto:tcp to *:8080 again",
    ];
    let mut rows = Vec::from(lines.map(|line| (line, "", "")));
    rows.push(("port", "p", "85"));
    let bed = bed_with(&rows).await;
    for line in lines {
        check_bodies(&bed, line, &[line]).await;
    }
    let absent = json!({ "query": "scan with -p:80-90 has not begun" });
    refusal(&bed, "", absent).await;
}

#[tokio::test]
async fn every_column_of_a_log_is_shown_and_searched() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let event = LogRecord {
        event_name: "login".into(),
        severity_number: 18,
        observed_time_unix_nano: time + SECOND,
        ..log(time, "event")
    };
    let attribute = line(time + 1, "", "attribute", &[("event_name", "logout")]);
    bed.store(&logs_of("app", [event, attribute])).await;
    for (query, expected) in [
        ("event_name:login", &["event"][..]),
        ("-event_name:login", &["attribute"]),
        ("event_name:log*", &["event", "attribute"]),
        ("*:login", &["event"]),
        ("severity_number>=17 severity_number:18", &["event"]),
        (&format!("observed_time>{}", rfc3339(time + 5)), &["event"]),
        (&format!("time>{}", rfc3339(time)), &["attribute"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    let row = &ask(&bed, "", json!({ "query": "event" })).await["rows"][0];
    assert_eq!(
        (&row["event_name"], &row["severity_number"]),
        (&json!("login"), &json!(18))
    );
    let plain = LogRecord {
        severity_number: 17,
        ..log(time, "plain")
    };
    bed.store(&logs_of("other", [plain])).await;
    let answer = ask(&bed, "", json!({ "query": "plain" })).await;
    let keys = answer["rows"][0]
        .as_object()
        .unwrap()
        .keys()
        .map(String::as_str);
    assert_eq!(
        Vec::from_iter(keys).join(" "),
        "time service host level body trace_id span_id attributes resource"
    );
    assert!(
        answer["keys"]
            .as_array()
            .unwrap()
            .contains(&json!("event_name"))
    );
    let asked = ask(
        &bed,
        "",
        json!({ "query": "plain | fields severity_number, event_name" }),
    )
    .await;
    assert_eq!(
        asked["rows"],
        json!([{ "severity_number": "17", "event_name": null }])
    );
    let query =
        "service:app | stats max(severity_number), count(observed_time) by event_name | limit 1";
    assert_eq!(
        table(&bed, "logs", query).await,
        json!([["login", 18.0, 1]])
    );
}

#[tokio::test]
async fn a_spans_events_links_and_status_message_are_shown_and_searched() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let event = |name: &str, pairs| span::Event {
        name: name.into(),
        time_unix_nano: time,
        attributes: attributes(pairs),
        ..Default::default()
    };
    let failed = Span {
        events: vec![
            event("retry", &[("why", "lock busy")]),
            event("exception", &[("exception.type", "Oops")]),
        ],
        links: vec![span::Link {
            trace_id: 9u128.to_be_bytes().into(),
            span_id: 9u64.to_be_bytes().into(),
            attributes: attributes(&[("queue", "orders")]),
            ..Default::default()
        }],
        status: Some(Status {
            code: 2,
            message: "quota exceeded".into(),
        }),
        ..span(1, 1, "failed", time)
    };
    bed.store(&spans_of("app", [failed, span(2, 2, "plain", time)]))
        .await;
    let found = async |query: &str| {
        let answer = ask(&bed, "", json!({ "query": query, "signal": "spans" })).await;
        let names = cells(&answer, "/name");
        let by_sql = bed.rows(answer["sql"].as_str().unwrap()).await;
        assert_eq!(by_sql.as_array().unwrap().len(), names.len(), "{query}");
        names
    };
    for query in [
        "events.name:retry",
        r#"events.why:"lock busy""#,
        "events.attributes.why:lock*",
        "exception.type:Oops",
        "events:*",
        &format!("links.trace_id:{}", trace_id(9)),
        "links.queue:orders",
        "status_message:quota*",
        "*:busy",
        "*:retry",
        "*:orders",
        "*:quota",
    ] {
        assert_eq!(found(query).await, ["failed"], "{query}");
        assert_eq!(found(&format!("-{query}")).await, ["plain"], "{query}");
    }
    assert_eq!(
        found(r"*:/\d{16}/").await,
        [""; 0],
        "an event's time is no value"
    );
    let to_events = hints(&bed, "spans", "why:lock*").await;
    assert!(
        to_events.contains(&"events.why:lock*".into()),
        "{to_events:?}"
    );
    let by_type = table(&bed, "spans", "| stats count() by exception.type").await;
    assert_eq!(by_type, json!([["Oops", 1], [null, 1]]));

    let answer = ask(&bed, "", json!({ "query": "failed", "signal": "spans" })).await;
    assert_eq!(cells(&answer, "/status_message"), ["quota exceeded"]);
    assert!(cells(&answer, "/events")[0].contains("lock busy"));
    assert!(cells(&answer, "/links")[0].contains("orders"));
}

#[tokio::test]
async fn a_measure_takes_durations_and_says_how_many_values_it_skipped() {
    let bed = bed_with(&[
        ("", "took", "1.5s"),
        ("", "took", "500ms"),
        ("", "took", "7"),
        ("", "took", "n/a"),
        ("", "wait_ms", "250"),
        ("", "wait_ms", "1m"),
        ("", "size", "3"),
        ("", "size", "4"),
        ("", "size", "5m"),
    ])
    .await;
    let query = "| stats sum(took), avg(took), max(wait_ms), sum(size), count()";
    assert_eq!(
        table(&bed, "logs", query).await,
        json!([[2e9, 1e9, 60_000.0, 7.0, 9]])
    );
    let answer = ask(&bed, "/table", json!({ "query": query })).await;
    assert_eq!(answer["skipped"], json!([2, 2, 0, 1, null]));
    assert_eq!(answer["units"], json!(["ns", "ns", null, null, null]));

    let slow = table(&bed, "logs", "| stats max(took) | where max>1s").await;
    assert_eq!(slow, json!([[1.5e9]]));
    let p99 = table(&bed, "logs", "| stats p99(took)").await[0][0].as_f64();
    assert!((p99.unwrap() / 1.5e9 - 1.0).abs() < 0.02, "{p99:?}");
    let unitless = json!({ "query": "| stats max(size) | where max>1s" });
    let (status, mistake) = post(&bed, 0, "/table", unitless).await;
    assert_eq!(status, 400);
    assert!(mistake.to_string().contains("no known unit"), "{mistake}");
    assert_eq!(mistake["at"], json!({ "start": 30, "end": 32 }));
}

#[tokio::test]
async fn a_limit_does_not_change_whether_a_measure_takes_durations() {
    for (common, rare, sum) in [("1s", "7", 1e9), ("7", "1s", 7.0)] {
        let rows = [("a", rare), ("a", rare), ("a", common)];
        let rows = rows.into_iter().chain([("b", common), ("c", common)]);
        let bed = bed_with(&Vec::from_iter(rows.map(|(body, it)| (body, "took", it)))).await;
        for steps in ["", "| limit 1", "| sort -count | limit 1"] {
            let query = format!("| stats count(), sum(took) by body {steps}");
            let rows = table(&bed, "logs", &query).await;
            assert_eq!(rows[0], json!(["a", 3, sum]), "{query}");
        }
    }
}

#[tokio::test]
async fn a_scope_is_shown_and_searched() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let resource = [("service.name", "app"), ("labels", r#"{"a":1}"#)];
    let mut scoped = resource_logs(&resource, vec![log(time, "scoped")]);
    scoped.scope_logs[0].scope = Some(InstrumentationScope {
        name: "hikari".into(),
        attributes: attributes(&[("pool", "replica 2")]),
        ..Default::default()
    });
    let resource_logs = vec![
        scoped,
        resource_logs(&resource, vec![log(time + 1, "plain")]),
    ];
    bed.store(&Export::logs(&ExportLogsServiceRequest { resource_logs }))
        .await;
    for query in [
        "scope_name:hikari",
        "scope_attributes.pool:replica*",
        "*:replica",
    ] {
        check_bodies(&bed, query, &["scoped"]).await;
        check_bodies(&bed, &format!("-{query}"), &["plain"]).await;
    }
    let answer = ask(&bed, "", json!({ "query": "scoped" })).await;
    assert_eq!(
        cells(&answer, "/scope_attributes"),
        [r#"{"pool":"replica 2"}"#]
    );
    let by_sql = bed
        .rows("SELECT scope_attributes FROM logs ORDER BY time")
        .await;
    assert_eq!(by_sql, json!([[r#"{"pool":"replica 2"}"#], [null]]));
}
