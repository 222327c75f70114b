//! The forms that the reference evaluator does not make or know, and the requests that a query becomes.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::{ArrayRef, StringViewArray};
use itertools::Itertools;
use stratum_logql::{Category, Grouping, Program, Result, Task, Wanted, re2};
use stratum_model::{DAY, HOUR, MINUTE, TimeRange};
use stratum_plan::{AttributeMap, Column, Fixed, RegexBudget, Sources, summaries::SummaryPlan};

use crate::{
    metrics::{detail_of, windows_of},
    parameters::Parameters,
    parser::parse,
    query::{Instants, Query},
    reading::{Reading, checkpoint, counts_of_other_spellings},
    samples::Plan,
};

/// The line and the parsed labels that the stages make of a line of the stream `{app="shop"}`.
fn run(stages: &str, line: &str) -> Result<String> {
    let regexes = RegexBudget::default();
    let Query::Logs(logs) = parse(&format!(r#"{{app="shop"}} {stages}"#), &regexes)? else {
        panic!("it is a log query")
    };
    let task = logs.task(Wanted::Series(Grouping::EVERY_LABEL));
    let program = Program::new(&Task::decode(&task.encode())?, &regexes)?;
    let columns = [
        Column::attribute(AttributeMap::Resource, "app"),
        Column::Fixed(Fixed::Body),
    ];
    let arrays = ["shop", line].map(|it| Arc::new(StringViewArray::from(vec![it])) as ArrayRef);
    let mut shown = "dropped".to_owned();
    program.for_each_entry(&columns, &arrays, 1, &checkpoint, |_, entry| {
        let parsed = entry.labels.iter().filter(|it| it.1.0 == Category::Parsed);
        let parsed = parsed
            .map(|(name, it)| format!(" {name}={}", it.1))
            .join("");
        shown = format!("{}{parsed}", entry.line);
    })?;
    Ok(shown)
}

#[test]
fn templates() {
    let check = |template: &str, expected: &str| {
        let stages = format!("| line_format `{template}`");
        assert_eq!(
            run(&stages, " Größe=5 ts=1 ").as_deref(),
            Ok(expected),
            "{template}"
        );
    };
    check("{{.app}}/{{ $.app }}/{{.none}}", "shop/shop/");
    check("a  {{- .app -}}\n b", "ashopb");
    check("{{ __line__ | trim | upper }}", "GRÖßE=5 TS=1");
    check(
        r#"{{ regexReplaceAll "ts=\\d+ |(\\w)=" __line__ "<$1${1}$1x$$>" }}"#,
        " Größ<ee$>5 <$>",
    );
    check(r#"{{ regexReplaceAllLiteral "s" .app "$0" }}"#, "$0hop");
    check(
        r#"{{ .app | replace "o" "i" | trimPrefix "s" | trimSuffix "x" }}"#,
        "hip",
    );
    check(
        r#"{{ .none | default "-" }}{{ default "-" .app }}"#,
        "-shop",
    );
    check(
        r#"{{ $a := "s%68op+1" | urldecode }}{{ printf "%s %q 9%%" $a "\"" }}"#,
        r#"shop 1 "\"" 9%"#,
    );
    check(
        r#"{{ or (eq .app "a" "shop") .none }} {{ and .app .none }}|{{ not .none }}"#,
        "true |true",
    );
    check(
        r#"{{ if .none }}a{{ else if contains "ho" .app }}b{{ else }}c{{ end }}."#,
        "b.",
    );
    check(
        r#"{{ if hasPrefix "x" .app }}a{{ end }}{{ ne .app "shop" }}"#,
        "false",
    );
}

#[test]
fn regular_expressions_mean_what_they_do_in_re2() {
    let check = |regex: &str, matching: &str, other: &str| {
        let stages = format!("|~ `{regex}`");
        let outcomes = [matching, other].map(|it| run(&stages, it).unwrap());
        assert_eq!(outcomes, [matching, "dropped"], "{regex}");
    };
    check(r"^\w+$", "a_1", "é");
    check(r"\d", "1", "١");
    check(r"[^\s]", "\u{a0}", " \t");
    check(r"\bb", "éb", "ab");
    check(r#".+{"a":{.*"#, r#" {"a":{"#, r#"{"a":{"#);
    check("^a{2}b{,1}$", "aab{,1}", "aab");
    check("^[[a]$", "[", "]");
    check("^[]a&&b]$", "&", "c");
    check(r"^[\d-z]$", "-", "a");
    check("^[[:upper:]~~]$", "~", "a");
    check(r"\Qa.*\E\<", "a.*<", "ab<");
    check(r"(?i)\x{e9}\pN+?", "É1", "É");
    for invalid in [
        "a**", "a{1001}", "(?x)a", "(?=a)", r"(a)\1", "a)(b", "[a", r"\", "[[:a:]]",
    ] {
        assert!(run(&format!("| a=~`{invalid}`"), "").is_err(), "{invalid}");
    }
    assert_eq!(
        re2::listed_texts(r"(a\.b|c-d|)").unwrap(),
        ["a.b", "c-d", ""]
    );
    for regex in ["a.b", "(a)|(b)", r"\d", "(?i)a", r"(a\)"] {
        assert_eq!(re2::listed_texts(regex), None, "{regex}");
    }
}

/// The labels that `run` shows, without the wording of an error.
fn labels(stages: &str, line: &str) -> String {
    let shown = run(stages, line).unwrap();
    let shown = shown.strip_prefix(line).unwrap_or(&shown).trim_start();
    shown.replace(" __error_details__=the line is not a JSON object", "")
}

#[test]
fn json_forgives_what_loki_does() {
    for (line, expected) in [
        (r#"{"a":"\x22","z":1}"#, "a= z=1"),
        ("{\"a\":\"\x1b[1m\t\",\"z\":1}", "a=\x1b[1m\t z=1"),
        (r#"{"a":009,"b":-,"c":1.e,"z":1}"#, "a=009 b=- c=1.e z=1"),
        (r#"{"a":[1,NaN,"]",{],"z":1,} (cached)"#, "z=1"),
        (r#"{"a":"\ud83d\ude42\ud83d!\/","\u007a":1}"#, "a=🙂 !/ z=1"),
        (
            r#" { "a" : { "1" : true , "" : { "b.c" : 2 } } , "d" : { } , "z" : null }"#,
            "a_1=true a_b_c=2",
        ),
        (r#"{"a":1,"b":"cut"#, "__error__=JSONParserErr a=1"),
        (r#"{"a":1,"b":{"c":2"#, "__error__=JSONParserErr a=1"),
        (r#"{"a":1,"b":NaN,"z":1}"#, "__error__=JSONParserErr a=1"),
        (r#"{"a":1 "z":1}"#, "__error__=JSONParserErr a=1"),
        (r#"{"\x":1}"#, "__error__=JSONParserErr"),
    ] {
        assert_eq!(labels("| json", line), expected, "{line}");
        // No cut of it panics.
        for (end, _) in line.char_indices() {
            labels(r#"| json | json x="a[3]", y="a.b", z"#, &line[..end]);
        }
    }
    for (line, expected) in [
        (r#"{"x":NaN,"y":{"a":0},"a":1,"b":{"c":[0, "2""#, "a=1 c=2"),
        (r#"{"x":"a","y":["a"],"b":3}"#, "a= c="),
        (r#"{"b":{"c":[]},"a":"cut"#, "__error__=JSONParserErr a= c="),
        ("a=1", "__error__=JSONParserErr"),
    ] {
        assert_eq!(labels(r#"| json a, c="b.c[1]""#, line), expected, "{line}");
    }
    let deep = r#"{"a":"#.repeat(100_000) + "1" + &"}".repeat(100_000);
    assert_eq!(labels("| json", &deep), ["a"; 100_000].join("_") + "=1");
    assert_eq!(labels(r#"| json b="a.a.b""#, &deep), "b=");
}

#[test]
fn a_dot_matches_a_line_break_where_it_does_in_loki() {
    let line = r#"{"a":"read\ntimeout\n"}"#;
    let passes = |test: String| run(&format!("| json | {test}"), line).unwrap() != "dropped";
    for (regex, matches) in [
        (".*", true),
        ("(.+)", true),
        (".*?timeout.*", true),
        ("(?i).*TIME.*|other", true),
        ("(x|.*time.*)", true),
        ("read.*", true),
        (".*time(out|r).*", false),
        (".*(timeout|refused).*", false),
        (".*read.*timeout.*", false),
        (".+timeout.+", false),
        ("(?s).+timeout.+", true),
        (".*refused.*", false),
    ] {
        assert_eq!(passes(format!("a=~`{regex}`")), matches, "{regex}");
        assert_eq!(passes(format!("a!~`{regex}`")), !matches, "{regex}");
    }
    assert_eq!(labels("| json | drop a=~`.+timeout.+`", line), "");
}

#[test]
fn a_comma_takes_all_that_follows_it() {
    type Meaning = fn([bool; 4]) -> bool;
    let cases: [(&str, Meaning); 5] = [
        ("a=1, b=1 or c=1", |[a, b, c, _]| a && (b || c)),
        ("a=1 b=1 or c=1 and d=1", |[a, b, c, d]| a && (b || c && d)),
        ("a=1 or b=1, c=1 or d=1", |[a, b, c, d]| a || b && (c || d)),
        ("a=1 and b=1 or c=1", |[a, b, c, _]| a && b || c),
        ("(a=1, b=1) or c=1 (d=1)", |[a, b, c, d]| a && b || c && d),
    ];
    for ((filter, meaning), bits) in cases.into_iter().cartesian_product(0..16) {
        let [a, b, c, d] = [0, 1, 2, 3].map(|it| bits >> it & 1);
        let line = format!("a={a} b={b} c={c} d={d}");
        let passes =
            run(&format!("| logfmt | {filter}"), &line).unwrap() == format!("{line} {line}");
        assert_eq!(
            passes,
            meaning([a, b, c, d].map(|it| it == 1)),
            "{filter}: {line}"
        );
    }
    let chain = |part: &str, count| run(&format!("| {}", vec![part; count].join(",")), "");
    assert!(chain("a=1", 400).is_ok() && chain("a=1 or b=1", 20).is_ok());
    assert!(
        chain("a=1 or b=1", 200)
            .unwrap_err()
            .to_string()
            .contains("nest over 20")
    );
}

#[test]
fn labels_of_stages() {
    for (stages, line, expected) in [
        ("| logfmt a_b, c", "a.b=1 c=1 c=2", "a_b=1 c=2"),
        (
            r#"| logfmt x="a_b", app"#,
            "a-b=1 app=2 app=3",
            "app_extracted=2 x=1",
        ),
        ("| logfmt | a > 1k and a < 1Mi", "a=1MB", "a=1MB"),
        (
            r#"| label_format app="x" | logfmt"#,
            "app=y",
            "app=x app_extracted=y",
        ),
        (
            r#"| logfmt | (a="0" and b > 1) or a="1" | __error__="""#,
            "a=1 b=x",
            "dropped",
        ),
    ] {
        assert_eq!(labels(stages, line), expected, "{stages}");
    }
    let long = "x".repeat(60_000) + " a=1;";
    assert_eq!(labels("| regexp `a=(?P<a>.{1,200});`", &long), "a=1");
}

/// A search of the rest for `:]`, at each `[:`, would take hours.
#[test]
fn a_class_is_read_in_one_pass() {
    for source in [
        format!("[{}a]", "[:".repeat(1 << 20)),
        "[[:a]".repeat(1 << 19),
    ] {
        let expected = source.replace("[:", r"\[:");
        assert!(re2::translate(&source) == Ok(expected));
    }
    assert_eq!(re2::translate("[[:digit:][:]").unwrap(), r"[[:digit:]\[:]");
}

#[test]
fn what_is_left_out_is_refused_by_name() {
    for (query, form) in [
        (r#"{a="b"} | unpack"#, "`unpack`"),
        (r#"{a="b"} | decolorize"#, "`decolorize`"),
        (r#"{a="b"} |= ip("::1")"#, "`ip`"),
        (r#"{a="b"} | addr = ip("::1")"#, "`ip`"),
        (r#"{a="b"} |> "<_> a""#, "`|>`"),
        (r#"rate_counter({a="b"} | unwrap c [1m])"#, "`rate_counter`"),
        (r#"approx_topk(1, rate({a="b"}[1m]))"#, "`approx_topk`"),
        (r#"{a="b"} | line_format "{{ div .a 2 }}""#, "`div`"),
        (
            r#"{a="b"} | line_format "{{ range .a }}{{ end }}""#,
            "`range`",
        ),
        (
            r#"{a="b"} | line_format "{{ __timestamp__ }}""#,
            "`__timestamp__`",
        ),
        (r#"{a="b"} | line_format "{{ .a.b }}""#, "`.b`"),
        (
            r#"{a="b"} | line_format `{{ printf "%5s" .a }}`"#,
            "`printf`",
        ),
        (
            r#"{a="b"} | label_format a="x", c="{{.a}}""#,
            "`label_format`",
        ),
        (
            r#"{a="b"} | json | __error_details__=~".*x.*""#,
            "`__error_details__`",
        ),
    ] {
        let message = parse(query, &RegexBudget::default())
            .unwrap_err()
            .to_string();
        assert!(
            message.contains(form) && message.ends_with("is not supported"),
            "{query}: {message}"
        );
    }
}

#[test]
fn no_part_of_a_query_panics() {
    let query = r#"sum by (é) (rate({a=~"\x41[b-]é{2}"} | pattern `<a>é<_>` | json x="é[0]" | b > 1.5e+3 # é
        | line_format `{{ if eq (.a | printf "%q") "é" }}{{- $x := .b }}{{ end }}` [1µs] offset -1m)) > bool 1"#;
    let cuts = Vec::from_iter(query.char_indices().map(|it| it.0));
    for (start, end) in cuts
        .iter()
        .tuple_combinations::<(_, _)>()
        .filter(|it| it.1 - it.0 < 12)
    {
        let _ = parse(
            &[&query[..*start], &query[*end..]].concat(),
            &RegexBudget::default(),
        );
    }
}

#[test]
fn times_and_steps() {
    let read = |text: &str| {
        let mut parameters = Parameters::default();
        parameters.add(text.as_bytes());
        let span = parameters.span(100 * DAY, HOUR)?;
        (parameters.instants(span)).map(|it| (it.first, it.step / 1_000_000, it.count))
    };
    assert_eq!(read(""), Ok((100 * DAY - HOUR, 14_000, 258)));
    assert_eq!(
        read("since=1d&step=1.5h&end="),
        Ok((99 * DAY, 5_400_000, 17))
    );
    assert_eq!(
        read("start=1.0006&end=2&step=0.25"),
        Ok((1_001_000_000, 250, 4))
    );
    assert_eq!(
        read("start=1970-01-01T01:01:00%2B01:00&end=60000000000"),
        Ok((MINUTE, 1000, 1))
    );
    for invalid in [
        "start=2&end=1",
        "step=0",
        "step=-1s",
        "step=1ms",
        "start=-1",
        "end=9999999999",
        "since=x",
    ] {
        assert!(read(invalid).is_err(), "{invalid}");
    }
}

/// What answers the first request of a chart by the minute, if every stream has the usual spellings.
fn source_of(query: &str) -> &'static str {
    let regexes = RegexBudget::default();
    let Ok(Query::Metric(metric)) = parse(query, &regexes) else {
        panic!("it is a metric query")
    };
    let range = metric.ranges()[0];
    let series = Wanted::Series(range.grouping.clone());
    let times = TimeRange::window(DAY, DAY);
    let mut spelled = BTreeSet::new();
    for (name, count) in
        counts_of_other_spellings(&range.logs, series.clone(), times, &regexes).unwrap()
    {
        assert!(SummaryPlan::new(&count).is_some(), "{count}");
        spelled.insert(name);
    }
    let reading = Reading::new(&range.logs, spelled, &regexes).unwrap();
    let instants = Instants {
        first: DAY,
        step: MINUTE,
        count: 60,
    };
    let plan = Plan::new(
        &reading,
        series,
        &detail_of(range.function),
        windows_of(range, instants),
    );
    let requests = plan.unwrap().requests;
    requests.iter().for_each(|it| it.check().unwrap());
    let sources = Sources::choose(&requests[0], Default::default(), |_| 0.0, |_| true);
    match (sources.rollups, sources.summaries) {
        (Some(_), _) => "rollups",
        (_, Some(_)) => "summaries",
        _ => "rows",
    }
}

#[test]
fn a_count_by_label_is_left_to_rollups_or_summaries() {
    for (query, source) in [
        (
            r#"sum by (detected_level) (rate({service_name=~"a|b"} [5m]))"#,
            "rollups",
        ),
        (
            r#"sum(count_over_time({service_name="a"} | json [90s]))"#,
            "rollups",
        ),
        (
            r#"sum by (pod) (count_over_time({app="a", zone!~"b.*"} | __error__="" [1m]))"#,
            "summaries",
        ),
        (
            r#"sum by (k8s_pod_name) (count_over_time({host_name="a"} [1h] offset 1d))"#,
            "summaries",
        ),
        (
            r#"sum by (level, detected_level) (rate({app="a"} |= `` | drop __error__ [1m]))"#,
            "summaries",
        ),
        (
            r#"sum(count_over_time({service_name="a"} |= "timeout" | zone="b" [1m]))"#,
            "summaries",
        ),
        (
            r#"sum by (status) (count_over_time({app="a"} | json [1m]))"#,
            "rows",
        ),
        (
            r#"sum(rate(({service_name="a"} | json a="b" | line_format "{{.a}}" [1m])))"#,
            "rollups",
        ),
        (r#"count_over_time({app="a"} [1m])"#, "rows"),
    ] {
        assert_eq!(source_of(query), source, "{query}");
    }
}
