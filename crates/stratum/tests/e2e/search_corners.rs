//! Searches at the corners of the language: what is pasted, units, large numbers, long traces, and
//! the SQL that is shown for them.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::{Span, Status};
use serde_json::{Value, json};

use crate::bed::Bed;
use crate::records::*;
use crate::search::{ask, cells, line};

pub const MINUTE: u64 = 60 * SECOND;
const BIG: i64 = 1_234_567_890_123_456_700;

/// Each has a body, and at most one attribute.
pub async fn bed_with(logs: &[(&str, &str, &str)]) -> Bed {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let logs = logs.iter().zip(0..).map(|(&(body, key, value), number)| {
        line(
            time + number,
            "",
            body,
            &[(key, value)][..usize::from(!key.is_empty())],
        )
    });
    bed.store(&logs_of("app", logs)).await;
    bed
}

pub async fn check_bodies(bed: &Bed, query: &str, expected: &[&str]) {
    let answer = ask(bed, "", json!({ "query": query, "order": "oldest" })).await;
    assert_eq!(cells(&answer, "/body"), expected, "{query}");
    let by_sql = bed.rows(answer["sql"].as_str().unwrap()).await;
    assert_eq!(by_sql.as_array().unwrap().len(), expected.len(), "{query}");
}

/// Its SQL must give the same table.
pub async fn table(bed: &Bed, signal: &str, query: &str) -> Value {
    let mut answer = ask(bed, "/table", json!({ "query": query, "signal": signal })).await;
    let sql = answer["sql"].as_str().unwrap();
    assert_eq!(bed.rows(sql).await, answer["rows"], "{query}: {sql}");
    answer["rows"].take()
}

#[tokio::test]
async fn a_pasted_line_finds_itself() {
    let lines = [
        "Process exited with code -1",
        "404 NOT FOUND",
        "at com.acme.Cart.add(Cart.java:42)",
        "main.go:123: connection refused",
        r#"{"user":"bob","tries":3,"tags":{"a":["b"]}}"#,
        "pam_unix(sudo:session): session opened for user root",
        "ERROR:root:boom",
        "INFO {host:a, service:b}",
        "sent [to service:cart]",
        "accepted key SHA256:Kl8kPGZr",
        r"C:\Users\bob is missing",
        r#"level=warn msg="db down" host=db-1"#,
        "trace_id=4bf92f3577b34da6a3ce929d0e0e4736",
        "pid=7 tty=(none)",
        "12:00:01 ran ls -la",
        "assertion failed: left != right",
        "level = 3 reached",
        r#""message": "relation \"weather\" already exists","#,
    ];
    let bed = bed_with(&lines.map(|it| (it, "", ""))).await;
    for line in lines {
        check_bodies(&bed, line, &[line]).await;
        check_bodies(&bed, &format!("service:app {line} -host:a"), &[line]).await;
        check_bodies(&bed, &format!("service:other {line}"), &[]).await;
    }
    check_bodies(&bed, "Cart.java:42", &[lines[2]]).await;
    check_bodies(&bed, r#""user":"bob""#, &[lines[4]]).await;
    check_bodies(&bed, "Process -1", &[]).await;
}

#[tokio::test]
async fn what_looks_pasted_still_negates_and_filters() {
    let (info, frame, pid) = ("INFO app is up now", "at Cart.java:42", "user has PID:5");
    let (plain, pair, attribute) = ("app is up now", "tries=3", "in an attribute");
    let bed = bed_with(&[
        (info, "", ""),
        (frame, "", ""),
        (pid, "", ""),
        (plain, "", ""),
        (pair, "", ""),
        (attribute, "PID", "5"),
    ])
    .await;
    for (query, expected) in [
        ("-INFO app", &[plain][..]),
        ("-info app is up now", &[plain]),
        ("at -Cart.java:42", &[]),
        ("at NOT Cart.java:42", &[]),
        ("PID:*", &[attribute]),
        (r#"PID:"5""#, &[attribute]),
        ("PID:5", &[pid, attribute]),
        (r#""user":*"#, &[]),
        ("tries = 3", &[pair]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
}

#[tokio::test]
async fn a_pasted_line_finds_itself_though_its_ends_read_as_filters() {
    let lines = [
        "level:error the disk is nearly full",
        "host:db:5432 is down again today",
        "gave up on the upstream after retries:3",
        "closed, with no traffic (in:0 out:1)",
        "service=api method=GET path=/x status=200",
        "host:10.0.0.1\tuser:frank\tstatus:200",
    ];
    let bed = bed_with(&lines.map(|it| (it, "", ""))).await;
    for line in lines {
        check_bodies(&bed, line, &[line]).await;
        check_bodies(&bed, &format!("service:app {line} -host:a"), &[line]).await;
        check_bodies(&bed, &format!("service:other {line}"), &[]).await;
        check_bodies(&bed, &format!("level:warn {line}"), &[]).await;
        check_bodies(&bed, &format!("{line} zone:eu"), &[]).await;
    }
}

#[tokio::test]
async fn a_negation_takes_the_whole_word_or_object() {
    let (bob, spaced) = (r#"{"user":"bob"}"#, r#"{"user": "eve", "ids": [1, 2]}"#);
    let (frame, other) = ("at Cart.add(Cart.java:42)", "at Cart.add(Cart.java:7)");
    let dashed = "ran with -Dlog(debug) on";
    let lines = [bob, spaced, frame, other, dashed];
    let bed = bed_with(&lines.map(|it| (it, "", ""))).await;
    for (query, left_out) in [
        (bob, bob),
        (spaced, spaced),
        ("Cart.add(Cart.java:42)", frame),
    ] {
        let rest = Vec::from_iter(lines.into_iter().filter(|it| *it != left_out));
        check_bodies(&bed, query, &[left_out]).await;
        check_bodies(&bed, &format!("-{query}"), &rest).await;
        check_bodies(&bed, &format!("NOT {query} service:app"), &rest).await;
    }
    check_bodies(&bed, &format!("-{bob} user"), &[spaced]).await;
    check_bodies(&bed, dashed, &[dashed]).await;
}

#[tokio::test]
async fn a_value_may_be_in_single_quotes() {
    let (one, two, quoted, logged) = ("one", "two", "quoted", "said user='bob smith'");
    let bed = bed_with(&[
        (one, "user", "bob"),
        (two, "user", "bob smith"),
        (quoted, "user", "'eve'"),
        (logged, "", ""),
    ])
    .await;
    for (query, expected) in [
        ("user:'bob'", &[one][..]),
        ("user:“bob smith”", &[two]),
        ("user='bob smith'", &[two, logged]),
        ("user = 'bob'", &[one]),
        ("user:('bob' OR 'eve')", &[one, quoted]),
        ("user:'bob*'", &[one, two]),
        ("service!='app'", &[]),
        ("-'bob smith'", &[one, two, quoted]),
        ("'smith bob'", &[]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    let query = "| stats count() by user | where user='bob smith'";
    assert_eq!(table(&bed, "logs", query).await, json!([["bob smith", 1]]));
}

#[tokio::test]
async fn a_fields_brackets_may_hold_comparisons() {
    let bed = bed_with(&["200", "404", "503"].map(|it| (it, "code", it))).await;
    for (query, expected) in [
        ("code:(>=400 AND <500)", &["404"][..]),
        ("code:(200 OR >500)", &["200", "503"]),
        ("-code:(>=400 <500)", &["200", "503"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
}

#[tokio::test]
async fn levels_are_in_the_order_of_their_severity_in_every_step() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let levels = ["warn", "fatal", "", "debug", "error", "info", "trace"];
    let logs = levels.map(|level| line(time, level, level, &[]));
    bed.store(&logs_of("app", logs)).await;
    let rising = json!([
        ["TRACE"],
        ["DEBUG"],
        ["INFO"],
        ["WARN"],
        ["ERROR"],
        ["FATAL"],
        [null]
    ]);
    let worst = json!([["FATAL"], ["ERROR"], ["WARN"]]);
    for (steps, expected) in [
        ("sort level", &rising),
        ("sort -level | limit 3", &worst),
        ("stats count() by level | sort level", &rising),
        ("stats count() by level | sort -level | limit 3", &worst),
        (
            "stats count() by level | where level>=warn | sort -level",
            &worst,
        ),
        (
            "stats count() by level | where level:warning",
            &json!([["WARN"]]),
        ),
    ] {
        let query = format!("| {steps} | fields level");
        assert_eq!(&table(&bed, "logs", &query).await, expected, "{query}");
    }
}

/// One word or another of it lies across its 64th byte, where the search for ids starts anew.
#[tokio::test]
async fn a_long_phrase_is_found_wherever_it_starts() {
    let phrase =
        "it is a user agent that goes on for a long while and so on and on, up to Silk-Accelerated";
    let body = format!("said: {phrase}");
    let bed = bed_with(&[(&body, "", "")]).await;
    for (start, _) in body.match_indices(' ') {
        check_bodies(&bed, &format!("\"{}\"", &body[start..]), &[&body]).await;
    }
}

#[tokio::test]
async fn a_comparison_may_have_spaces() {
    let (slow, fast, logged) = ("took 900 ms", "took 20 ms", "wanted code >= 500");
    let bed = bed_with(&[
        (slow, "code", "503"),
        (fast, "code", "200"),
        (logged, "", ""),
        ("late", "wait_ms", "1500"),
    ])
    .await;
    for (query, expected) in [
        ("code >= 500", &[slow, logged][..]),
        ("code <500", &[fast]),
        ("code = 200", &[fast]),
        ("code == 200", &[fast]),
        ("code==200", &[fast]),
        ("code != 200", &[slow]),
        ("took NOT code > 200", &[fast]),
        ("code = (200 OR 503) 900", &[slow]),
        ("wait > 1s", &["late"]),
        (r#"| parse "took * ms" as took | where took > 500"#, &[slow]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    let query = "| stats count(), max(code) by service | where count > 3 max(code) >= 503";
    assert_eq!(table(&bed, "logs", query).await[0][1], 4);
}

#[tokio::test]
async fn a_span_of_a_day_has_its_own_bucket() {
    let (bed, start) = (Bed::single().await, now() - MINUTE);
    let span = Span {
        trace_id: vec![1; 16],
        span_id: vec![1; 8],
        start_time_unix_nano: start,
        end_time_unix_nano: start + 86_400 * SECOND,
        ..Span::default()
    };
    bed.store(&spans_of("job", [span])).await;
    let rows = table(&bed, "spans", "| stats count() by bucket(duration)").await;
    assert_eq!(rows, json!([[70_000 * SECOND, 1]]));
}

#[tokio::test]
async fn what_is_pasted_keeps_its_punctuation() {
    let (in_json, coloured) = (
        r#"{"log":"ok error=\"\""}"#,
        "\x1b[2merror\x1b[0m\x1b[2m=\x1b[0m\"\"",
    );
    let failed = r#"ledger lasterror="" error="\"x\" failed""#;
    let (paid, also_paid) = (
        r#"GET /users/{id} {"state":"paid"}"#,
        r#"{} {"a":1} {"state":"paid"}"#,
    );
    let bed = bed_with(&[
        ("GET path=/", "", ""),
        ("no path to host", "", ""),
        (r#"done error="""#, "", ""),
        (in_json, "", ""),
        (coloured, "", ""),
        (failed, "", ""),
        (r#"user="bob""#, "", ""),
        (r#"user="bob smith""#, "", ""),
        ("login", "http.route", "/login"),
        ("home", "http.route", "/"),
        ("syslog", "host.name", "db-1"),
        ("postgres", "service.name", "postgres"),
        ("minus one", "code", "-1"),
        ("seven", "code", "7"),
        (paid, "", ""),
        (also_paid, "", ""),
    ])
    .await;
    for (query, expected) in [
        ("path=/", &["GET path=/"][..]),
        (r#""path=/""#, &["GET path=/"]),
        (r#"error="""#, &[r#"done error="""#, in_json, coloured]),
        (r#"ledger -error="""#, &[failed]),
        (r#"user="bob""#, &[r#"user="bob""#]),
        ("http.route:(/login OR /)", &["login", "home"]),
        ("host.name:db-1", &["syslog"]),
        ("service.name:postgres", &["postgres"]),
        ("service.name:app seven", &["seven"]),
        ("code:(-1 OR -2)", &["minus one"]),
        ("| parse json | where state:paid", &[paid, also_paid]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
}

#[tokio::test]
async fn numbers_have_units_and_stay_exact() {
    let ids = [0, 1, 2].map(|more| (BIG + more).to_string());
    let bed = bed_with(&[
        ("slow", "duration_ms", "5000"),
        ("fast", "duration_ms", "20"),
        ("long", "waitSeconds", "1.5"),
        ("b", "id", &ids[1]),
        ("a", "id", &ids[0]),
        ("c", "id", &ids[2]),
        ("hash", "hash", "18446744073709551615"),
        ("other hash", "hash", "18446744073709551614"),
        ("five", "size", "5"),
        ("six", "size", "0.6e1"),
        ("commit", "size", "12e45678"),
        ("other commit", "size", "12345e12"),
        ("level", "size", "inf"),
    ])
    .await;
    for (query, expected) in [
        ("duration_ms:5s", &["slow"][..]),
        ("waitSeconds>1200ms", &["long"]),
        (&format!("id>{BIG}"), &["b", "c"]),
        (&format!("id>={}", BIG + 2), &["c"]),
        ("hash>18446744073709551614", &["hash"]),
        ("size>5", &["six"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    for (query, expected) in [
        (
            "| stats max(duration_ms) by body | where max>1s | fields body",
            json!([["slow"]]),
        ),
        (
            "| stats min(duration_ms) as m by body | where m<1s | fields body",
            json!([["fast"]]),
        ),
        (
            "| stats count() by duration_ms | where duration_ms:5s",
            json!([["5000", 1]]),
        ),
        (
            "| stats max(id), min(id), sum(id)",
            json!([[BIG + 2, BIG, 3 * BIG + 3]]),
        ),
        (
            "id:* | stats count() by id | sort -id | limit 1",
            json!([[ids[2], 1]]),
        ),
        (
            &format!("| stats count() by id | where id<{}", BIG + 1),
            json!([[ids[0], 1]]),
        ),
        (
            "| sort -id | limit 3 | fields body",
            json!([["c"], ["b"], ["a"]]),
        ),
        ("| stats sum(size)", json!([[11.0]])),
    ] {
        assert_eq!(table(&bed, "logs", query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_value_with_its_own_unit_is_compared_and_sorted_as_a_length_of_time() {
    let bed = bed_with(&[
        ("a took=900ms", "duration", "900ms"),
        ("b took=3s", "duration", "3s"),
        ("c took=1m2.5s", "duration", "1m2.5s"),
        ("d took=12.5µs", "duration", "12.5µs"),
        ("bare", "duration_ms", "2000"),
    ])
    .await;
    let slow = ["b took=3s", "c took=1m2.5s"];
    for (query, expected) in [
        ("duration>1s", &[slow[0], slow[1], "bare"][..]),
        ("duration:3000ms", &slow[..1]),
        ("| parse logfmt | where took>1s", &slow),
        (r#"| parse "took=*" as t | where t>=1m2s"#, &slow[1..]),
        ("duration:* -duration>1ms", &["d took=12.5µs"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    for query in [
        "duration:* | sort -duration | fields duration",
        "duration:* | stats count() by duration | sort -duration | fields duration",
    ] {
        let longest_first = json!([["1m2.5s"], ["3s"], ["900ms"], ["12.5µs"]]);
        assert_eq!(table(&bed, "logs", query).await, longest_first, "{query}");
    }
}

#[tokio::test]
async fn a_group_whose_key_has_its_own_unit_is_compared_as_its_rows_are() {
    let bed = bed_with(&["2000", "3s", "900ms"].map(|it| (it, "took_ms", it))).await;
    let query = "| stats count() by took_ms | where took_ms>1s | fields took_ms";
    assert_eq!(table(&bed, "logs", query).await, json!([["2000"], ["3s"]]));
}

#[tokio::test]
async fn the_sql_that_is_shown_has_every_step() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    for (service, numbers) in [
        ("cart", 1..5),
        ("pay", 5..13),
        ("9", 13..25),
        ("10", 25..37),
    ] {
        let spans = numbers.map(|number: u64| Span {
            end_time_unix_nano: time + SECOND - number * 1000,
            ..span(
                number.into(),
                number,
                &format!("op {}", number % 11),
                time + number,
            )
        });
        bed.store(&spans_of(service, spans)).await;
    }
    for query in [
        "| sort -duration | limit 3 | fields name, duration",
        "| limit 3 | fields time, name",
        r#"| parse "op *" as n | sort -n, service | fields n, span_id"#,
        r#"| parse "op *" as name | sort name | limit 5 | fields name"#,
        "| stats count() by service",
        "| stats count() by service | limit 1",
        "| stats count() by service | where count>4 -service:1*",
        "| stats max(duration) by service | sort -max | limit 2 | sort service | limit 1",
        "| stats count(), max(duration) by service | sort -service | fields service, count",
        "| stats count() as n, count() by time(1h), bucket(duration) | where bucket:700ms",
        "| stats count(), count(), p50(duration), max(time) by host | where p50>1ms",
    ] {
        assert_ne!(table(&bed, "spans", query).await, json!([]), "{query}");
    }
}

#[tokio::test]
async fn counts_without_an_end_have_the_rows_of_a_fast_clock() {
    let (bed, time) = (Bed::single().await, now());
    let logs = [log(time - MINUTE, "tick"), log(time + HOUR, "tock")];
    bed.store(&logs_of("ahead", logs)).await;
    let page = ask(&bed, "", json!({})).await;
    assert_eq!(cells(&page, "/body"), ["tock", "tick"]);
    let same = json!({ "from": page["from"], "to": page["to"], "snapshot": page["snapshot"] });
    for route in ["/histogram", "/patterns"] {
        assert_eq!(ask(&bed, route, same.clone()).await["total"], 2, "{route}");
    }
}

fn failed_step(trace: u128, start: u64) -> Span {
    Span {
        parent_span_id: 1u64.to_be_bytes().into(),
        status: Some(Status {
            code: 2,
            ..Status::default()
        }),
        ..span(trace, 2, "step", start)
    }
}

#[tokio::test]
async fn relations_reach_as_far_on_every_page_and_in_every_piece() {
    let (bed, start) = (Bed::single().await, now() - 55 * MINUTE);
    let job = [
        span(1, 1, "job", start),
        failed_step(1, start + 50 * MINUTE),
    ];
    bed.store(&spans_of("job", job)).await;
    let logs = (0..50).map(|minute| LogRecord {
        trace_id: 1u128.to_be_bytes().into(),
        span_id: 1u64.to_be_bytes().into(),
        ..log(start + minute * MINUTE, "batch")
    });
    bed.store(&logs_of("job", logs)).await;
    for (query, order, expected) in [
        ("in_trace:(status:error)", "newest", 50),
        ("under:(name:job)", "oldest", 50),
    ] {
        let mut request = json!({ "query": query, "order": order, "limit": 10, "from": "now-2h" });
        let mut rows = 0;
        loop {
            let mut page = ask(&bed, "", request.clone()).await;
            rows += cells(&page, "/body").len();
            request["cursor"] = page["next"].take();
            if request["cursor"].is_null() {
                break;
            }
        }
        assert_eq!(rows, expected, "{query}");
    }

    // Neither side is rare, so the range is taken in pieces.
    let orders = (2..21_002).map(|trace: u64| (u128::from(trace), start + trace * SECOND / 50));
    let placed = orders
        .clone()
        .map(|(trace, time)| span(trace, 1, "order", time));
    bed.store(&spans_of("orders", placed)).await;
    let settled = orders.map(|(trace, time)| failed_step(trace, time + 30 * MINUTE));
    bed.store(&spans_of("settle", settled)).await;
    for (relation, expected) in [("in_trace", 21_000), ("-in_trace", 0)] {
        let query = format!("service:orders {relation}:(service:settle)");
        let request = json!({ "query": query, "signal": "spans", "from": "now-2h" });
        assert_eq!(
            ask(&bed, "/histogram", request).await["total"],
            expected,
            "{query}"
        );
    }
}

#[tokio::test]
async fn an_answer_says_how_far_its_relations_looked() {
    let (bed, end) = (Bed::single().await, now() - HOUR);
    let request = |query| json!({ "query": query, "to": rfc3339(end) });
    let expected = json!({ "from": rfc3339(end - 75 * MINUTE), "to": rfc3339(end + 15 * MINUTE) });
    for route in ["", "/histogram", "/table"] {
        let answer = ask(&bed, route, request("-in_trace:(status:error)")).await;
        assert_eq!(answer["related"], expected);
    }
    assert!(ask(&bed, "", request("error")).await["related"].is_null());
}

#[tokio::test]
async fn parse_reads_the_whole_of_a_long_line() {
    let body = format!("{}{} took 1234 ms", "x ".repeat(250_000), "x".repeat(1000));
    let bed = bed_with(&[(&body, "", "")]).await;
    let query = r#"| parse "took * ms" as took | stats max(took)"#;
    assert_eq!(table(&bed, "logs", query).await, json!([[1234.0]]));
    let wide = "| parse /(?<end>[a-z]{1000}) took/ | stats count(end)";
    assert_eq!(table(&bed, "logs", wide).await, json!([[1]]));
}

#[tokio::test]
async fn a_dotted_capital_i_is_a_letter_of_its_own() {
    let bed = bed_with(&[("İZMİR", "", "")]).await;
    check_bodies(&bed, "izmir", &[]).await;
    check_bodies(&bed, "İzmİr", &["İZMİR"]).await;
}

#[tokio::test]
async fn the_order_of_ties_carries_out_of_a_subquery() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let text = |number: u64| format!("line {number}");
    let logs = (0..300).map(|it| log(time + it / 100, &text(it)));
    bed.store(&logs_of("app", logs)).await;
    let inner = "SELECT body FROM logs ORDER BY time DESC LIMIT 200";
    let newest = json!([299, 298, 297, 296, 295].map(|it| [text(it)]));
    for outer in [
        "SELECT body FROM (INNER) t WHERE body LIKE 'line%' LIMIT 5",
        "SELECT body FROM (SELECT body FROM (INNER) t WHERE body LIKE 'line%' LIMIT 50) u WHERE body != '' LIMIT 5",
        "WITH t AS (INNER) SELECT body FROM t WHERE body > 'line 294'",
        "SELECT body FROM (SELECT body, row_number() OVER () AS n FROM (INNER) t) u WHERE n <= 5",
        "SELECT 'line ' || (300 - n) FROM (SELECT body, row_number() OVER () AS n FROM (INNER) t) u WHERE body > 'line 294'",
        "SELECT unnest(array_agg(body)[1:5]) FROM (INNER) t",
        "SELECT unnest(string_to_array(string_agg(body, ','), ',')[1:5]) FROM (INNER) t",
    ] {
        let sql = outer.replace("INNER", inner);
        assert_eq!(bed.rows(&sql).await, newest, "{sql}");
    }
    let rest = format!("SELECT body FROM ({inner}) t OFFSET 198");
    assert_eq!(bed.rows(&rest).await, json!([[text(101)], [text(100)]]));
    let ranks = "SELECT DISTINCT rank() OVER (ORDER BY time) FROM (SELECT time FROM logs ORDER BY time LIMIT 200) t ORDER BY 1";
    assert_eq!(bed.rows(ranks).await, json!([[1], [101]]));
}

#[tokio::test]
async fn values_lists_only_what_a_filter_finds_after_logfmt() {
    let bed = bed_with(&[("batch ids=[1,2]", "", ""), ("stored", "ids", "[1,3]")]).await;
    let request = json!({ "query": "| parse logfmt", "field": "ids" });
    let answer = ask(&bed, "/values", request).await;
    let values = ["1", "3", "[1,2]"].map(|it| json!({ "value": it, "count": 1 }));
    assert_eq!(answer["values"], json!(values));
    for it in values {
        let query = format!("| parse logfmt | where ids:{} | stats count()", it["value"]);
        assert_eq!(table(&bed, "logs", &query).await, json!([[1]]), "{query}");
    }
}

#[tokio::test]
async fn the_sql_keeps_the_same_rows_of_one_time() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let text = |number: u64| format!("line {}", number * 37 % 150);
    for first in [0, 50, 100] {
        let numbers = first..first + 50;
        let logs = numbers.clone().map(|it| log(time + it % 2, &text(it)));
        bed.store(&logs_of("app", logs)).await;
        let spans = numbers.map(|it| span((151 - it).into(), 1, &text(it), time + it % 2));
        bed.store(&spans_of("app", spans)).await;
    }
    let newest = table(&bed, "logs", "| limit 3 | fields body").await;
    assert_eq!(newest, json!([149, 147, 145].map(|it| [text(it)])));
    for (signal, name) in [("logs", "body"), ("spans", "name")] {
        for steps in ["", "| sort time", "| sort -time", "| sort service"] {
            for limit in [1, 3, 80] {
                let query = format!("{steps} | limit {limit}");
                table(&bed, signal, &format!("{query} | fields {name}")).await;
                let page = ask(&bed, "", json!({ "query": query, "signal": signal })).await;
                let sql = format!("SELECT {name} FROM ({}) t", page["sql"].as_str().unwrap());
                let texts = cells(&page, &format!("/{name}")).into_iter();
                let texts = Value::from_iter(texts.map(|it| json!([it])));
                assert_eq!(bed.rows(&sql).await, texts, "{sql}");
            }
        }
    }
}

#[tokio::test]
async fn a_rounded_search_says_if_it_ends_early_and_never_does_so_for_an_id() {
    // Without a compactor no row gets a summary.
    let bed = Bed::start([crate::bed::node("ingest,query,catalog")]).await;
    let rounded = async |query| ask(&bed, "", json!({ "query": query, "round": true })).await;
    assert_eq!(rounded("declined").await.get("ends_early"), None);
    let after_more_rows = async || {
        let time = now();
        bed.store(&logs_of("busy", (0..50_000).map(|it| log(time + it, "x"))))
            .await;
        rounded("declined").await
    };
    crate::bed::eventually("it ends early", after_more_rows, |it| {
        it["ends_early"] == true
    })
    .await;
    bed.store(&logs_of(
        "pay",
        [line(now(), "", "declined", &[("order", "pay_8f3a77c1")])],
    ))
    .await;
    let answer = rounded("order:pay_8f3a77c1").await;
    assert_eq!(cells(&answer, "/body"), ["declined"]);
    assert_eq!(answer.get("ends_early"), None);
}

#[tokio::test]
async fn every_route_answers_after_a_step_that_may_parse_a_service() {
    let bed = bed_with(&[(r#"{"service": ["a", "b"], "user": "x"}"#, "", ""); 20]).await;
    for step in ["parse json", "parse logfmt"] {
        let request = json!({ "query": format!("| {step}"), "from": "now-5m" });
        let answer = ask(&bed, "/difference", request.clone()).await;
        assert_eq!(answer["selection"]["total"], 20, "{step}");
        for route in ["/suspects", "/hints", "/fields", "/histogram", "/patterns"] {
            ask(&bed, route, request.clone()).await;
        }
    }
}

#[tokio::test]
async fn fields_shows_a_whole_map_unless_a_field_has_its_name() {
    let bed = bed_with(&[("a", "user", "bob"), ("b", "resource", "pods")]).await;
    let expected = json!([
        [r#"{"resource":"pods"}"#, "pods"],
        [r#"{"user":"bob"}"#, r#"{"service.name":"app"}"#]
    ]);
    for steps in ["", "| sort -body", "| sort attributes.resource"] {
        let query = format!("{steps} | fields attributes, resource");
        assert_eq!(table(&bed, "logs", &query).await, expected);
    }
}

#[tokio::test]
async fn each_difference_finds_its_rows_though_a_key_is_empty() {
    let (bed, time) = (Bed::single().await, now());
    let odd = [
        ("", "w"),
        ("a", r#"{"": "x"}"#),
        ("b", r#"{"": {"": ["y"]}}"#),
        ("c", r#"[{"": {"d": "z"}}]"#),
    ];
    let usual = (0..100).map(|it| line(time - 7 * MINUTE + it, "info", "paid", &[]));
    let unusual = (0..100).map(|it| line(time - MINUTE + it, "info", "paid", &odd));
    bed.store(&logs_of("app", usual.chain(unusual))).await;
    let answer = ask(&bed, "/difference", json!({ "from": "now-5m" })).await;
    let differences = answer["differences"].as_array().unwrap();
    assert_eq!(differences.len(), odd.len(), "{answer}");
    for it in differences {
        let rows = ask(&bed, "/histogram", json!({ "filters": [it["term"]] })).await;
        assert_eq!(rows["total"], 100, "{it}");
    }
}

#[tokio::test]
async fn a_short_line_is_read_as_a_search_unless_it_is_quoted() {
    let bed = bed_with(&[("ls -la", "", ""), ("ls", "", "")]).await;
    check_bodies(&bed, "ls -la", &["ls"]).await;
    check_bodies(&bed, r#""ls -la""#, &["ls -la"]).await;
}

#[tokio::test]
async fn a_sum_of_a_bigint_behind_a_thousand_columns_keeps_its_fraction() {
    let doubled = (0..10).fold("SELECT 0 AS n, 3::bigint AS wide".to_owned(), |rows, _| {
        format!("SELECT n + n AS n, wide FROM ({rows}) AS t")
    });
    let sql = format!("SELECT sum(n) / 2 = 1.5 FROM (SELECT n + wide AS n FROM ({doubled}) t) t");
    assert_eq!(
        Bed::single().await.rows(&sql).await,
        json!([[true]]),
        "the fraction is dropped"
    );
}
