//! What the cures must leave alone.

use super::{
    LONG, ROWS, Target, check::AMPLE, list, nest, target::sorted_lines, tower, with_heading,
};
use crate::tests::fixture::lines;

/// What lists of known attacks used to refuse.
#[test]
fn honest_sql_is_answered() {
    let step = "SELECT CASE WHEN length(x) > 3 THEN lower(x) ELSE x || 'a' END x FROM @";
    let routes: String = (0..40)
        .map(|at| format!(r"WHEN body ~ '^/api/v{at}/[\w.]+/\d+' THEN {at} "))
        .collect();
    let queries = [
        tower(
            "SELECT service x FROM logs",
            step,
            6,
            "SELECT count(*) FROM @ WHERE x <> ''",
        ),
        format!("SELECT sum(n) FROM (SELECT CASE {routes} END, count(*) n FROM logs GROUP BY 1)"),
        format!(
            "SELECT count(*) FROM logs WHERE service NOT IN ({})",
            list(10_000, |at| format!("'{at:032x}'"))
        ),
        "SELECT max(n) FROM (SELECT count(*) OVER () n FROM logs)".to_owned(),
    ];
    Target::with(|target| {
        for sql in queries {
            let answer = target.ask(&sql, AMPLE).map(|it| lines(&it));
            assert_eq!(answer, Ok(vec!["1000".to_owned()]), "{sql:.200}");
        }
    });
}

#[test]
fn plain_sql_is_answered_as_datafusion_answers_it() {
    let ids = list(7000, |at| format!("'{at:032x}'"));
    let terms = (0..400)
        .map(|at| format!("body = 'text {at}'"))
        .collect::<Vec<_>>()
        .join(" OR ");
    let (long, any) = ("x".repeat(300), "_".repeat(500));
    let words = (0..100)
        .map(|at| format!("w{at}"))
        .collect::<Vec<_>>()
        .join("|");
    let line = " upstream connect error or disconnect before headers".repeat(8);
    let queries = [
        format!("SELECT count(*) FROM logs WHERE trace_id IN ({ids})"),
        format!("SELECT count(*) FROM logs WHERE {terms}"),
        format!("SELECT 0{}", " UNION ALL SELECT count(*) FROM logs".repeat(100)),
        tower("SELECT length(body) x FROM logs", "SELECT x + 1 x FROM @ WHERE x > 0", 20, "SELECT sum(x) FROM @"),
        format!("SELECT '{long}', max('{long}'), max(CASE WHEN level = 'INFO' THEN '{long}' END) FROM logs"),
        format!("SELECT v, '{long}' FROM {ROWS} UNION ALL VALUES (0, '{long}') ORDER BY 2, 1"),
        // Its worst case is many slices.
        format!("SELECT regexp_replace(rpad(v::text, 200, 'ab'), '[0-9]+', '{long}', 'g') FROM {ROWS}"),
        format!("SELECT {} FROM logs", nest("CASE WHEN host = 'a' THEN 'b' ELSE @ END", 20, "body")),
        format!("SELECT {} FROM {ROWS}", nest("CASE v WHEN 1 THEN @ END", 35, "'row ' || v")),
        format!("SELECT {} FROM logs", nest("CASE WHEN host > 'a' THEN lower(coalesce(@, host)) END", 3, "body")),
        format!(r"SELECT regexp_match(body, '{}') FROM logs", r"(\w+)?\s*".repeat(30)),
        // A megabyte is the largest record.
        format!(
            r"SELECT s ~ '{words}', s ~* '(\d+\.){{3}}\d+ [\w.]+@[\w.]+ [0-9a-f]{{64}}', s ILIKE '%{line}%', has_token(s, '{line}')
            FROM (SELECT repeat(s, 2) || '{line} w99' s FROM {LONG})"
        ),
        // Each is searched in many slices.
        format!(
            "SELECT v, s ~ '7[a-z]{{1,900}}$', regexp_replace(s, '7[a-z]{{1,900}}$', ''), s LIKE '_7{any}%'
            FROM (SELECT v, rpad(nullif(v, 17)::text, 900, 'x') s FROM generate_series(1, 1500) g(v))"
        ),
        "SELECT 'a1' ~ '[0-9]{1,40}', regexp_replace('a-1', '-[\\w.]+', '') FROM logs WHERE body !~ '\\pL{20}'".into(),
        format!("SELECT regexp_count(s, 'x'), regexp_count(s || s, 'x+') FROM {LONG}"),
        format!(
            r"SELECT regexp_count(s, p), regexp_count(s, p, n, f), regexp_instr(s, p, n, m), regexp_instr(s, p, 1, n, f),
                regexp_replace(s, p, r, 'g' || f), regexp_replace(s, p, r, 'm' || f) FROM {}",
            [
                ("s", "'', 'é aAb éa', 'a'"),
                ("p", r"'', 'a', '(a)(b)?', '\b', 'é*'"),
                ("r", r"'', '<\1\\2>', '$0$$'"),
                ("f", "'', 'i'"),
                ("n", "1, 2, 9, 10"),
                ("m", "1, 2, 3"),
            ]
            .map(|(name, values)| format!("(SELECT unnest([{values}, NULL]) {name})"))
            .join(", ")
        ),
        "SELECT regexp_match('row ' || v, 'a', NULL) FROM range(3) g(v)".into(),
        "SELECT MAP {'a': {'b': [body, host]}}['a']['b'][1], array_sort(array_distinct([host, body])) FROM logs".into(),
        "SELECT body LIKE '%' || service || '_%', level NOT ILIKE lower(level), host ~ host FROM logs".into(),
        "SELECT service || '/' || host, count(*) FILTER (WHERE body ~ host) n FROM logs GROUP BY 1".into(),
        "SELECT lower(level), upper(host), count(*) FROM logs GROUP BY CUBE(lower(level), upper(host))".into(),
        "SELECT body LIKE '%a%', service || host, body ~ '[a-z]{20}', count(*) FROM logs
            GROUP BY ROLLUP(body LIKE '%a%', service || host, body ~ '[a-z]{20}')"
            .into(),
        format!(
            "SELECT lag(v::text, 1, '{long}') OVER w, lead('{long}') OVER w, (SELECT {{'a': '{long}'}})['a'],
                count(*) OVER (PARTITION BY '{long}' ORDER BY (SELECT max(body) FROM logs))
            FROM range(50) g(v) WINDOW w AS (ORDER BY v)"
        ),
        format!("SELECT string_agg('{long}', '{long}'), string_agg(host, ',' ORDER BY host, '{long}') FROM logs"),
        "SELECT DISTINCT concat(service, (SELECT max(body) FROM logs)), (SELECT min(host) FROM logs) FROM logs".into(),
        "SELECT length(repeat('ab', 1000000)), cardinality(range(100000)), uuid() = uuid()".into(),
        "SELECT unnest(string_to_array(body, ' ')) word, count(*) FROM logs GROUP BY word".into(),
        // One wide row does not stand for the others.
        format!("SELECT count(s || w) FROM (SELECT repeat('x', 100000 / (v * v)) s FROM {ROWS}), range(20) h(w)"),
        "SELECT a.body, b.body FROM logs a JOIN logs b ON lower(a.trace_id) = b.trace_id".into(),
        "SELECT v, array_agg(v) OVER (ORDER BY v ROWS 3 PRECEDING), count(*) OVER () FROM range(100000) g(v)".into(),
        "SELECT max(s) FROM (SELECT sum(v) OVER (ORDER BY v DESC) s FROM range(1000000) g(v))".into(),
        "WITH RECURSIVE r(n, s) AS (SELECT 1, 'a' UNION ALL SELECT n + 1, s || n FROM r WHERE n < 50) SELECT * FROM r"
            .into(),
    ];
    Target::with(|target| {
        let plain = target.fixture.plain();
        for sql in queries {
            let batches = target.ask(&sql, AMPLE);
            let answer = batches.as_deref().map(with_heading);
            let expected = target
                .expected(&plain, &sql)
                .unwrap_or_else(|| panic!("{sql:.200} is not valid"));
            assert!(
                answer.as_ref() == Ok(&expected)
                    || batches
                        .as_ref()
                        .is_ok_and(|it| target.differs_by_dialect(&plain, &sql, it)),
                "{sql:.200}: {:.300}",
                format!("{answer:?}")
            );
        }
    });
}

#[test]
fn what_fuzzing_found_wrong_is_right() {
    Target::with(|target| {
        let lines = |sql: &str| sorted_lines(&target.ask(sql, AMPLE).unwrap());
        assert_eq!(
            lines("SELECT to_char(date '2020-01-02', f) FROM (VALUES ('%Y'), ('%d')) t(f)"),
            ["02", "2020"]
        );
        // DataFusion can negate one time but not a column of them, and this call gives one for all
        // rows.
        assert_eq!(
            lines("SELECT DISTINCT -to_timestamp_nanos(0, body, body) FROM logs"),
            ["1970-01-01T00:00:00Z"]
        );
        // The second must not be given what is cached of the first.
        for list in ["NULL::text[]", "NULL::int[]"] {
            assert_eq!(
                lines(&format!("SELECT {list} k, count(*) FROM logs GROUP BY k")),
                ["NULL | 1000"]
            );
        }
    });
}
