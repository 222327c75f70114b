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
    let task = Task {
        selector: logs.selector,
        stages: logs.stages,
        wanted: Wanted::Series(Grouping::EVERY_LABEL),
    };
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

#[test]
fn json_that_breaks_keeps_the_fields_before() {
    let error = "__error__=JSONParserErr __error_details__=the line is not a JSON object";
    let line = r#"{"a":1,"b":"cut"#;
    assert_eq!(run("| json", line).unwrap(), format!("{line} {error} a=1"));
    assert_eq!(run("| json a, b", line).unwrap(), format!("{line} a=1 b="));
    assert_eq!(run("| json a", "a=1").unwrap(), format!("a=1 {error}"));
    let deep = r#"{"a":"#.repeat(10_000) + "1" + &"}".repeat(10_000);
    assert!(
        run("| json", &deep)
            .unwrap_err()
            .to_string()
            .contains("128 deep")
    );
    assert!(run(r#"| json b="a.a.b""#, &deep).unwrap().ends_with(" b="));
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
        (r#"count_over_time({app="a"} [1m])"#, "rows"),
    ] {
        assert_eq!(source_of(query), source, "{query}");
    }
}
