//! Queries, and the SQL or the mistake that each gives.

use proptest::prelude::*;
use regex::Regex;
use stratum_model::{
    Signal::{self, Logs, Spans},
    TimeRange,
};

use crate::{Order, Search, Vocabulary};

/// As it is run where no attribute is a list or a map.
fn flat_predicate(signal: Signal, query: &str) -> String {
    let request = Search::compile(signal, query)
        .unwrap()
        .newest_time(TimeRange::ALL);
    request
        .without_absent_members(|_| false)
        .predicate
        .to_string()
}

#[track_caller]
fn check(signal: Signal, query: &str, predicate: &str) {
    assert_eq!(flat_predicate(signal, query), predicate);
}

/// The place of the mistake is between `«` and `»`.
#[track_caller]
fn check_mistake(signal: Signal, marked: &str, message: &str) {
    let mistake = Search::compile(signal, &marked.replace(['«', '»'], "")).unwrap_err();
    let [start, end] = ['«', '»'].map(|mark| {
        marked
            .chars()
            .position(|character| character == mark)
            .unwrap()
    });
    assert_eq!(mistake.at, start..end - 1, "{mistake}");
    assert!(mistake.message.contains(message), "{mistake}");
}

#[test]
fn free_text() {
    check(Logs, " ", "true");
    check(Logs, "*", "true");
    check(Logs, "timeout", "has_token(body, 'timeout')");
    check(
        Spans,
        "GET",
        "(has_token(name, 'GET') OR has_token(exceptions(events), 'GET'))",
    );
    check(
        Logs,
        r#""it's \"C:\temp\\\"""#,
        r#"has_token(body, 'it''s "C:\temp\"')"#,
    );
    check(Logs, "time*out_", r"body ILIKE '%time%out\_%'");
    check(Logs, r#""a*""#, "has_token(body, 'a*')");
    check(Logs, "->", "body ILIKE '%->%'");
    check(
        Logs,
        r"/took \d+ (ms|s)/",
        r"regexp_like(body, 'took \d+ (ms|s)')",
    );
}

#[test]
fn pasted_text_is_a_word() {
    for word in [
        "https://a.io/b?c=d",
        "/api/users",
        "std::io",
        "a|b",
        "--force",
        "or",
        "ORDER",
        "pay-77",
        "10.2:80",
    ] {
        check(Logs, word, &format!("has_token(body, '{word}')"));
    }
}

#[test]
fn a_pasted_pair_is_a_field_or_text() {
    let either = |key: &str, value: &str| {
        format!("attributes['{key}'] = '{value}' OR resource['{key}'] = '{value}'")
    };
    let whole = |key: &str, digits: &str| {
        let spellings = [digits, &format!("{digits}.0")];
        spellings.map(|it| either(key, it)).join(" OR ")
    };
    check(
        Logs,
        "shard=3",
        &format!("({} OR has_token(body, 'shard=3'))", whole("shard", "3")),
    );
    check(
        Logs,
        "db.io:5070",
        &format!(
            "({} OR has_token(body, 'db.io:5070'))",
            whole("db.io", "5070")
        ),
    );
    check(Logs, "code:500", &format!("({})", whole("code", "500")));
    check(
        Logs,
        r#"port:"5070""#,
        &format!("({})", either("port", "5070")),
    );
    check(
        Logs,
        "ERROR: refused",
        "has_token(body, 'ERROR:') AND has_token(body, 'refused')",
    );
    check(
        Logs,
        "pay_8f3a77",
        "(has_token(body, 'pay_8f3a77') OR has_token(values_text(attributes), 'pay_8f3a77'))",
    );
}

/// Or it could not be counted from summaries.
#[test]
fn a_typed_search_is_not_taken_for_a_pasted_line() {
    for (query, whole) in [
        ("service:cart timeout -retry", "timeout -retry"),
        ("timeout level:error card", "timeout level:error"),
        ("service=cart level=error timeout", "level=error"),
        ("card (a OR b) -host:web-1 code>=500", "a OR b"),
        ("url:http://a.io/b NOT(host:a) timeout", "url:"),
        ("service:cart ERROR: no route to host", "no route"),
        (r#"host:db:5432 PID:"5" PID:*"#, "has_token"),
        ("from <bob@example.com> a => b", "from <"),
    ] {
        let search = Search::compile(Logs, query).unwrap();
        assert!(!search.predicate().to_string().contains(whole), "{query}");
    }
    check_mistake(Spans, "duration > «500»", "needs a number and a unit");
}

#[test]
fn steps_fold_into_one_scan() {
    let check = |query: &str, sql: &str| {
        let search = Search::compile(Spans, query).unwrap();
        let request = search.groups(
            search.stats().unwrap(),
            TimeRange::ALL,
            crate::Steps::covering(TimeRange::at(0), 1),
        );
        assert_eq!(
            (request.check(), request.to_string().as_str()),
            (Ok(()), sql)
        );
    };
    check(
        "level:error|stats count(), p99(duration) by host | sort -count | limit 10",
        "SELECT host, count(*), approx_percentile_cont(TRY_CAST(duration_ns AS DOUBLE), 0.99) FROM spans \
         WHERE status = 'ERROR' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    );
    check(
        r#"| parse "a.* *" as x, y | where x:b | stats distinct(y)"#,
        r"SELECT count(DISTINCT regexp_match(name, '(?-s)a\..*? ((?:.*[^\r\n])?)')[1]) FROM spans WHERE regexp_match(name, '(?-s)a\.(.*?) (?:.*[^\r\n])?')[1] = 'b' LIMIT 100001",
    );
    check(
        r"| parse /(a)(?<x>b(?P<y>c))/ | stats count by x",
        "SELECT regexp_match(name, '(?:a)(b(?:c))')[1], count(*) FROM spans WHERE true GROUP BY 1 LIMIT 100001",
    );
}

#[test]
fn mistakes_in_steps() {
    check_mistake(Logs, "a | «stat» count()", "one of parse");
    check_mistake(Logs, "a OR «»| limit 1", "missing");
    check_mistake(Logs, "| stats «mean»(x)", "the measures are");
    check_mistake(Logs, "| stats count() by bucket(«body»)", "duration");
    check_mistake(Logs, "| stats «sum»()", "needs a field");
    check_mistake(Logs, "| stats count() «host»", "a comma");
    check_mistake(Logs, "| stats count() by time(«soon»)", "length of time");
    check_mistake(
        Logs,
        "| stats count() by host | sort «service»",
        "only host, count",
    );
    check_mistake(Logs, "| stats count() | «stats» count()", "can follow");
    check_mistake(Logs, "| limit 5 | «where» a", "before `limit`");
    check_mistake(Logs, r#"| parse «"* *"» as a"#, "one name");
    check_mistake(Logs, r"| parse «/(\d+)/»", "name each group");
    check_mistake(Logs, "| stats count_if«(under:(a))»", "cannot have");
    check_mistake(Logs, "| stats count() /«»", "a name");
    check_mistake(Logs, "| stats (count() + 1«»", "closing bracket");
    check_mistake(Logs, "| stats «max»(time) - min(time)", "on times");
    check_mistake(
        Logs,
        "| stats count() / 2 | sort «count»",
        "only count() / 2",
    );
    check_mistake(Logs, "«in_trace:»slow", "in brackets");
}

#[test]
fn what_would_be_misread_from_other_languages_is_refused() {
    check_mistake(Logs, "code:«[500 TO 599]»", "code>=500 code<=599");
    check_mistake(Logs, "(a -code:«{500 TO *]»)", "comparisons: code>500");
    check_mistake(
        Logs,
        "solr ran price:«[1 TO 5]» in 5 ms",
        "put it in quotes",
    );
    check_mistake(Logs, "level:error «!timeout»", "write -timeout");
    check_mistake(Logs, "| stats count(«level:error»)", "filter first");
    check_mistake(Logs, "| stats count( «level:error» )", "filter first");
    check_mistake(Logs, "| stats count(«code>=500»)", "filter first");
    check_mistake(Logs, "| stats sum(«bytes/1024»)", "use SQL");
    check_mistake(Logs, "| stats count() by «code>=500»", "in quotes");
    for query in [
        "if (!user) return",
        "color: red !important;",
        "| stats distinct(aws:region), p99(job:latency), max(job:latency)",
        r#"| stats count(*), count("a:b"), max(k8s.io/n) by aws:region | sort -count(*)"#,
    ] {
        assert!(Search::compile(Logs, query).is_ok(), "{query}");
    }
}

#[test]
fn a_list_of_values_without_or_is_refused() {
    for marked in [
        "-service:(«web or pay»)",
        "-service:(«web, pay»)",
        "-service:(«web,pay»)",
        "-service:(«web|pay»)",
        "-service:(«web;pay»)",
        "-code:(«500; OR 503»)",
        "-service:(«web, OR pay»)",
        "-service:(«web OR ,pay»)",
        "-service:(«web,cart» OR pay)",
        "service:«web,pay»",
        "-service:«web,» pay",
        "host!=«a;b»",
        "-service:«[web*|pay*]»",
        "-service:«'web','pay'»",
        r#"-code:«"500", "503"»"#,
        r#"-code:«"500"|"503"»"#,
        r#"-code:«["500"»,"503"]"#,
        r#"-service:«[ "web"» ]"#,
        "| parse json | where -service:«web,pay»",
        "-service:(«web* or pay*»)",
        "-service:(«web*, pay*»)",
        "-service:(«cart OR web pay»)",
        r#"service!=(«"web", "pay"»)"#,
        "service = («'web', 'pay'»)",
        "code != («500, 503»)",
        "-code=(«500 or 503»)",
        "code:(>=«400 and <500»)",
        "| stats count() by host | where -host:(«a b»)",
    ] {
        check_mistake(Logs, marked, "with OR in capitals");
    }
    for query in [
        r#"service:(web* *prod -web-1) tags:("a,b") tags:(a,b OR c) tags:a,b host:(web -pay)"#,
        r#"service:"a,b" host:'a,b' host=db,port=5 service:/a|b/"#,
        "body:(card declined) in_trace:(card declined)",
        "failed error=(12, 'refused') size = (3, 4)",
    ] {
        assert!(Search::compile(Logs, query).is_ok(), "{query}");
    }
}

#[test]
fn what_has_two_readings_is_told_by_its_surroundings() {
    let same = |query: &str, plain: &str| {
        check(Logs, query, &flat_predicate(Logs, plain));
    };
    same("r:(/login OR /)", r#"r:("/login" OR "/")"#);
    same("r:(/login OR api/)", r#"r:("/login" OR "api/")"#);
    same("r:/login OR s:/", r#"r:"/login" OR s:"/""#);
    same("(r:/login) OR (s:/)", r#"r:"/login" OR s:"/""#);
    same("r:/login -s:/", r#"r:"/login" -s:"/""#);
    same(
        "r:/ code:200 http.referer:/",
        r#"r:"/" code:200 http.referer:"/""#,
    );
    same(
        "r=/login s=/",
        r#"(r:"/login" OR "r=/login") (s:"/" OR "s=/")"#,
    );
    same("r:/login | where s:/", r#"r:"/login" s:"/""#);
    same(r#"r:/ "GET / 200""#, r#"r:"/" "GET / 200""#);
    same(r#"r:/a -m:"\"GET / 1\" 2""#, r#"r:"/a" -m:"\"GET / 1\" 2""#);
    same(r#"/a"b/ /c"d/"#, r#"(/a"b/) (/c"d/)"#);
    check_mistake(Logs, r#"«/\d+ "GET /» 200""#, "in quotes");
    same("host:::1", r#"host:"::1""#);
    same("/login OR /", r#""/login" OR "/""#);
    for regex in [
        "404 NOT FOUND",
        "connection error:",
        "a | b",
        r"\d+ OR ",
        "failed ",
    ] {
        check(
            Logs,
            &format!("/{regex}/"),
            &format!("regexp_like(body, '{regex}')"),
        );
    }
    check(
        Logs,
        "host:/failed with code=5/",
        "regexp_like(host, 'failed with code=5')",
    );
    check_mistake(Logs, "r:«/login s:/»", "in quotes");

    same("code:(-1 OR -2.5)", "code:-1 OR code:-2.5");
    same("code:(0 OR -1)", "code:0 OR code:-1");
    same("code>(-1)", "code>-1");
    same("code:(5* -503)", "code:5* -code:503");
    same("code:(-200 -404)", "-code:200 -code:404");
    check_mistake(Logs, "code:(«-1»)", "code:-1 for that number");

    check_mistake(Logs, "| stats count() | where count>«1m»", "no known unit");
}

#[test]
fn a_regular_expression_that_has_pairs_or_keywords_stays_one() {
    for regex in [
        "a OR b",
        "WHERE a=1 AND b=2",
        "SELECT .* AND b",
        "SELECT .* AND id=",
        r"SELECT .* AND b=\d+",
        "failed with status:.*",
        r"failed for user_id=\d+",
        "failed for user_id=55",
        "failed state=open",
        "connect to db.example.com:5432",
        "unknown host:.*",
        "run --port=80",
    ] {
        for (field, column) in [("", "body"), ("host:", "host")] {
            let flags = if regex.contains('.') { "(?-s)" } else { "" };
            let expected = format!("regexp_like({column}, '{flags}{regex}')");
            check(Logs, &format!("{field}/{regex}/"), &expected);
        }
    }
    check(
        Logs,
        "attributes.message:/request error:/",
        "regexp_like(attributes['message'], 'request error:')",
    );
    check_mistake(Logs, "r:«/failed for user_id=/»", "in quotes");
    check_mistake(Logs, "route:«/login route:/»", "in quotes");
    check(
        Logs,
        "attributes.error:/connection error:/",
        "regexp_like(attributes['error'], 'connection error:')",
    );
}

#[test]
fn narrowing_keeps_the_steps_that_choose_rows() {
    let check = |query, expected| {
        assert_eq!(
            Search::compile(Logs, query).unwrap().narrowed("x"),
            expected
        )
    };
    check("", "x");
    check("é OR b", "x | where é OR b");
    check(
        "a|parse json | sort n | where n>1 | stats count() | where count>1",
        "a x | parse json | where n>1 ",
    );
}

#[test]
fn guesses_at_what_was_meant() {
    let known = Vocabulary {
        fields: &["service".into(), "http.route".into()],
        services: &["checkout-api"],
        origins: &[],
    };
    let check = |query, expected: &str| {
        assert_eq!(
            Search::compile(Logs, query).unwrap().guesses(known)[0].query,
            expected
        );
    };
    check("a and b or c", "a AND b OR c");
    check("a && b || c", "a AND b OR c");
    check("host=db-1", r#""host=db-1""#);
    check("é servcie:cart", "é service:cart");
    check("route:/pay", "http.route:/pay");
    check("service:checkout", "service:checkout-api");
    check("http.route:a,b", "http.route:(a OR b)");
    check("retries:3", r#""retries:3""#);
    check("time /a+/", "*:time *:/a+/");
    check("http.route: /pay", "http.route:/pay");
    check("ls -la | limit 1", r#""ls -la" | limit 1"#);
    let guesses = Search::compile(Logs, "time").unwrap().guesses(known);
    assert_eq!(guesses[1].query, "*time*");
}

#[test]
fn fields() {
    check(
        Logs,
        "service:cart host.name=web-1",
        "service = 'cart' AND (attributes['host.name'] = 'web-1' OR host = 'web-1' OR has_token(body, 'host.name=web-1'))",
    );
    check(Logs, "host:web-*", "host LIKE 'web-%'");
    check(Logs, "host:*", "host IS NOT NULL");
    check(Logs, "body:declined", "has_token(body, 'declined')");
    check(
        Logs,
        "http.route:/pay/now",
        "(attributes['http.route'] = '/pay/now' OR resource['http.route'] = '/pay/now')",
    );
    check(
        Logs,
        "resource.zone:/^eu/",
        "regexp_like(resource['zone'], '^eu')",
    );
    check(
        Logs,
        r#""attributes.a b":"c d""#,
        "attributes['a b'] = 'c d'",
    );
    check(Logs, "span_id:AB", "span_id = '00000000000000ab'");
    check(Logs, "level:Warning", "level = 'WARN'");
    check(
        Spans,
        "level:error kind:server",
        "status = 'ERROR' AND kind = 'SERVER'",
    );
}

#[test]
fn a_field_is_looked_for_in_lists_and_maps_too() {
    let search = Search::compile(Logs, "attributes.user.plan:gold").unwrap();
    assert_eq!(
        search.predicate().to_string(),
        "(attributes['user.plan'] = 'gold' OR has_member(attributes, 'user.plan', '=', 'gold'))"
    );
    // Or it could not be counted from summaries.
    let search = Search::compile(Spans, "| stats count() by http.route").unwrap();
    let steps = crate::Steps::covering(TimeRange::at(0), 1);
    let request = search.groups(search.stats().unwrap(), TimeRange::ALL, steps);
    let flat = request.without_absent_members(|_| false).to_string();
    assert!(
        flat.starts_with("SELECT coalesce(attributes['http.route'], resource['http.route']), ")
    );
    check_mistake(Logs, "-peer:«10.0.0.0/33»", "a subnet is written");
}

#[test]
fn comparisons() {
    check(Logs, "level>=warn", "level IN ('WARN', 'ERROR', 'FATAL')");
    check(Logs, "level>fatal", "false");
    check(
        Logs,
        "attributes.code:>=500",
        "as_number(attributes['code']) >= 500.0",
    );
    check(
        Logs,
        "attributes.took_ms<1.5s",
        "(as_number(attributes['took_ms']) < 1500.0 \
         OR as_number(nanoseconds_text(attributes['took_ms'])) < 1500000000.0)",
    );
    check(
        Spans,
        "duration>200ms duration_ns<=7",
        "duration_ns > 200000000 AND duration_ns <= 7",
    );
    let on_logs = flat_predicate(Logs, "duration>200ms");
    assert!(on_logs.starts_with("(as_number(attributes['duration_ms']) > 200.0 OR "));
}

#[test]
fn combinations() {
    check(
        Logs,
        "host:a host:b OR host:c",
        "(host = 'a' AND host = 'b' OR host = 'c')",
    );
    check(
        Logs,
        "host:a AND (host:b OR host:c)",
        "host = 'a' AND (host = 'b' OR host = 'c')",
    );
    check(Logs, "host:(a OR b:80)", "(host = 'a' OR host = 'b:80')");
    check(
        Logs,
        "NOT(host:a service:b)",
        "(host = 'a' AND service = 'b') IS NOT TRUE",
    );
    check(
        Logs,
        "-host:a host!=b",
        "(host = 'a') IS NOT TRUE AND (host = 'b') IS NOT TRUE",
    );
}

#[test]
fn a_bare_trace_id_goes_to_its_trace() {
    let id = "4bf92f3577b34da6a3ce929d0e0e4736";
    let found = |query: &str| {
        Search::compile(Logs, query)
            .unwrap()
            .trace_id()
            .map(|id| id.to_string())
    };
    assert_eq!(
        found(&format!(" {} ", id.to_uppercase())).as_deref(),
        Some(id)
    );
    assert_eq!(found(&format!("\"{id}\"")), None);
    assert_eq!(found(&format!("{id} level:error")), None);
    check(
        Spans,
        id,
        &format!(
            "(trace_id = '{id}' OR has_token(name, '{id}') OR has_token(exceptions(events), '{id}') OR has_token(values_text(attributes), '{id}'))"
        ),
    );
    check(
        Logs,
        id,
        &format!(
            "(trace_id = '{id}' OR has_token(body, '{id}') OR has_token(values_text(attributes), '{id}'))"
        ),
    );
}

#[test]
fn mistakes_point_at_their_place() {
    check_mistake(Logs, r#"é «"card declined»"#, "never closed");
    check_mistake(Logs, "a «(»b OR c", "never closed");
    check_mistake(Logs, "a b«)»", "never opened");
    check_mistake(Logs, "a OR«»", "missing");
    check_mistake(Logs, "(«»)", "missing");
    check_mistake(Logs, "a AND «OR» b", "each side");
    check_mistake(Logs, "«service:» cart", "needs a value");
    check_mistake(Logs, "level:«eror»", "the levels are");
    check_mistake(Logs, "code>«high»", "a number");
    check_mistake(Logs, "host>«5»", "no order");
    check_mistake(Logs, "«/a(/»", "unclosed group");
    check_mistake(Logs, "trace_id:«xyz»", "32 hexadecimal digits");
    check_mistake(Spans, "duration>«200»", "a unit");
    check_mistake(Spans, "status:«500»", "attributes.status");
    check_mistake(
        Logs,
        &format!("{}«(»{}", "(".repeat(25), "(".repeat(5000)),
        "nest",
    );
    check_mistake(Logs, &format!("{}«b»", "a ".repeat(200)), "200 terms");
}

fn hostile_text() -> impl Strategy<Value = String> {
    let names = "(level|host|body|k|\\*|flags|events\\.a|duration|trace_id|status|resource\\.evil)(:|>|<=|!=)";
    let piece = prop_oneof![
        names,
        "['\"\\\\/()* ;%-]",
        " OR | NOT |evil|--|1e9|5ms|error",
        r#" \| (where|sort|fields|parse json|parse logfmt|parse "\*" as|stats count\(\) by|stats p9|stats 2 \* count_if\() |pattern:|under:"#,
        ".{1,2}"
    ];
    prop::collection::vec(piece, 0..12).prop_map(|pieces| pieces.concat())
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::with_cases(50_000)
    })]

    #[test]
    fn narrowing_gives_the_rows_of_both(query in hostile_text(), pattern in hostile_text(), exceptions in prop::collection::vec(hostile_text(), 0..2)) {
        let conjuncts = |search: &Search| Vec::from_iter(search.predicate().conjuncts().iter().map(ToString::to_string));
        if let Ok(search) = Search::compile(Logs, &query) {
            let term = crate::spell_pattern(&pattern, &exceptions);
            let mut both = [conjuncts(&search), conjuncts(&Search::compile(Logs, &term).unwrap())].concat();
            let narrowed = search.narrowed(&term);
            let mut found = conjuncts(&Search::compile(Logs, &narrowed).unwrap());
            both.sort();
            found.sort();
            prop_assert_eq!(found, both, "{}", narrowed);
        }
    }

}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn no_input_escapes_its_literal(query in hostile_text(), field in hostile_text(), is_logs: bool) {
        static LITERAL: std::sync::LazyLock<Regex> = std::sync::LazyLock::new(|| Regex::new("'[^']*'").unwrap());
        const OUR_WORDS: &str = "SELECT FROM WHERE GROUP ORDER BY DESC LIMIT AND OR IS NOT NULL TRUE IN LIKE ILIKE CAST \
            TRY_CAST AS DOUBLE BIGINT VARCHAR true false count coalesce as_number exceptions events values_text nanoseconds_text log_pattern \
            has_member member_text union in_subnet level_name flags event_name status_message scope_attributes links \
            json_field logfmt_field regexp_match has_token regexp_like logs spans attributes resource \
            service host level body name kind status duration_ns trace_id span_id parent_span_id";
        match Search::compile(if is_logs { Logs } else { Spans }, &query) {
            Err(mistake) => prop_assert!(mistake.at.start <= mistake.at.end && mistake.at.end <= query.chars().count()),
            Ok(search) => {
                prop_assert_eq!(search.page(TimeRange::ALL, Order::Newest, 1).0.check(), Ok(()));
                if let Some(stats) = search.stats() {
                    prop_assert_eq!(search.groups(stats, TimeRange::since(0), crate::Steps::covering(TimeRange::at(0), 1)).check(), Ok(()));
                }
                let request = search.values(TimeRange::ALL, &field, &field, 1);
                prop_assert_eq!(request.check(), Ok(()));
                let sql = request.to_string();
                let outside = LITERAL.replace_all(&sql, " ").replace("count(*)", "");
                prop_assert_eq!(outside.matches('(').count(), outside.matches(')').count());
                for word in outside.split(|character| " ()[],<=>".contains(character)).filter(|word| !word.is_empty()) {
                    prop_assert!(word.parse::<f64>().is_ok() || OUR_WORDS.split(' ').any(|ours| ours == word), "{}", sql);
                }
            }
        }
    }
}

proptest! {
    #[test]
    fn a_filter_gives_the_rows_of_both(query in hostile_text(), value in hostile_text()) {
        if let Ok(search) = Search::compile(Logs, &query) {
            let filter = [format!("host:{}", crate::spell::quote(&value))];
            let host = stratum_plan::Predicate::equals(stratum_plan::Fixed::Host, &*value);
            let both = stratum_plan::Predicate::all([search.predicate().clone(), host]);
            let filtered = search.filtered(&filter).unwrap();
            prop_assert_eq!(filtered.predicate().to_string(), both.to_string());
        }
    }
}

#[test]
fn only_a_filter_after_where_names_a_parsed_field() {
    let search = Search::compile(Logs, r#"| parse "on *" as host | limit 3"#).unwrap();
    let filtered = |filter: &str| search.clone().filtered(&[filter.to_owned()]);
    let predicate = |filter| filtered(filter).unwrap().predicate().to_string();
    assert_eq!(predicate("host:a"), "host = 'a'");
    assert!(predicate("| where host:a").contains("body"));
    assert!(filtered("| limit 1").is_err());
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::with_cases(20_000)
    })]

    #[test]
    fn a_step_does_not_change_how_the_text_before_it_reads(text in hostile_text()) {
        let read = |text: &str| Search::compile(Logs, text).ok().map(|it| it.predicate().to_string());
        let text = text.trim();
        prop_assert_eq!(read(&format!("{text} | limit 1")), read(text), "{}", text);
        prop_assert_eq!(read(&format!("{text} ")), read(text), "{}", text);
    }
}

#[test]
fn a_service_is_found_by_the_whole_of_a_long_name() {
    let (name, start) = ("é".repeat(200), "é".repeat(127));
    for field in ["service", "resource.service.name"] {
        let expected = format!("service = '{start}' AND resource['service.name'] = '{name}'");
        check(Logs, &format!("{field}:{name}"), &expected);
    }
}

/// So rollups or summaries answer it wherever they would answer that search.
#[test]
fn a_conditional_count_is_the_plain_count_of_a_narrower_search() {
    let (times, steps) = (TimeRange::ALL, crate::Steps::covering(TimeRange::at(0), 1));
    let [ratio, plain] = [
        "service:cart | stats count_if(timeout) / count() by host",
        "service:cart timeout | stats count() by host",
    ]
    .map(|query| Search::compile(Logs, query).unwrap());
    let stats = ratio.stats().unwrap();
    let counted = ratio.groups_passing(stats, times, steps, &stats.conditions()[0]);
    assert_eq!(
        counted.limited_to(crate::GROUPS_MAX + 1),
        plain.groups(plain.stats().unwrap(), times, steps)
    );
}

#[test]
fn an_id_is_named_in_any_field_or_relation() {
    let names_an_id = |query| Search::compile(Logs, query).unwrap().names_an_id();
    for query in [
        "pay_8f3a77c1",
        "service:pay order:pay_8f3a77c1",
        "order=pay_8f3a77c1",
        "*:pay_8f3a77c1",
        "in_trace:(order:pay_8f3a77c1)",
        "span_id:2a",
        "| parse json | where order:pay_8f3a77c1",
    ] {
        assert!(names_an_id(query), "{query}");
    }
    for query in ["", "timeout code:503", "-order:pay_8f3a77c1", "trace_id:*"] {
        assert!(!names_an_id(query), "{query}");
    }
}
