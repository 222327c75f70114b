//! Attacks on memory, and large statements that must spill.

use super::{
    LONG, ROWS, Target,
    check::{AMPLE, Outcome::*, check},
    list, nest, tower,
    workers::Workers,
};
use crate::tests::fixture::lines;

#[test]
fn sql_that_would_outgrow_the_node_ends_alone() {
    let (long_literal, texts) = (
        format!("'{}'", "x".repeat(200_000)),
        format!("SELECT 'row ' || v x FROM {ROWS}"),
    );
    Target::with(|target| {
        let slow = format!(
            "SELECT lower(CASE {} END) FROM range(3) g(v)",
            (0..30)
                .map(|at| format!(
                    "WHEN v = {at} AND (SELECT range(1000000) FROM range(1)) IS NULL THEN 'a'"
                ))
                .collect::<Vec<_>>()
                .join(" ")
        );
        check(target, &slow, TooLarge);
        let check = |sql: String| check(target, &sql, TooLarge);
        for call in [
            "repeat('x', 2000000000)",
            "lpad('x', 2000000000)",
            "range(1000000000)",
            "generate_series(timestamp '2000-01-01', timestamp '2100-01-01', interval '1 second')",
            "array_repeat(1, 500000000)",
            "array_resize([1], 500000000, 0)",
            "array_to_string(range(100000), repeat('x', 20000))",
            "array_replace_all(array_repeat('a', 50000), 'a', repeat('x', 40000))",
            &nest("replace(@, 'x', 'xxxxxxxxxx')", 9, "'xx'"),
        ] {
            check(format!("SELECT {call}"));
        }
        for value in [
            "rpad('x', 200000 + v)",
            "range(50000)",
            &nest("regexp_replace(@, '.', 'xxxxxxxxxx', 'g')", 5, "v::text"),
            &nest("encode(@::bytea, 'hex')", 16, "v::text"),
            &long_literal,
            &format!("v || {long_literal}"),
            &format!("CASE WHEN v > 0 THEN {long_literal} END"),
            LONG,
            "array_agg(v) OVER (ORDER BY v)",
            "string_agg(v::text, ',') OVER ()",
        ] {
            check(format!("SELECT {value} FROM {ROWS}"));
        }
        for step in ["x || x || x || x", "concat(x, x, x, x)", "[x, x, x, x]"] {
            check(tower(
                &texts,
                &format!("SELECT {step} x FROM @"),
                6,
                "SELECT * FROM @",
            ));
        }
        for sql in [
            format!(
                "SELECT {}",
                list(900, |at| format!("repeat('x', {})", 1_000_000 + at))
            ),
            format!(
                "SELECT {} FROM (SELECT v, repeat('x', 2000 + v % 2) s FROM {ROWS})",
                list(50, |at| format!("CASE WHEN v > {at} THEN s ELSE 'a' END"))
            ),
            format!("SELECT v, s FROM {LONG}, {ROWS}"),
            format!("SELECT v, s FROM {LONG} JOIN {ROWS} ON v / 100000 = length(s) % 1"),
            format!(
                "SELECT {}",
                list(40, |at| format!(
                    "(SELECT range({}) FROM range(1)) IS NULL",
                    1_500_000 + at
                ))
            ),
            // No one row fills a batch, but each is in it a hundred times.
            "SELECT v, s FROM (SELECT repeat('x', 200000 + v) s, v w FROM range(100) g(v))
                JOIN range(100) h(v) ON v / 1000 = w / 1000"
                .into(),
            "SELECT v, s FROM (SELECT length(body) v FROM logs)
                JOIN (SELECT length(body) w, repeat('%+', 32768) s FROM logs) ON v % 7 = w"
                .into(),
            format!("SELECT unnest(a), a FROM (SELECT array_agg(v) a FROM {ROWS})"),
            format!(
                "SELECT first_value(repeat('x', 500000 / (v * v))) OVER (ORDER BY v) FROM {ROWS}"
            ),
            "SELECT max(s) FROM (SELECT sum(v) OVER () s FROM generate_series(1, 1000000000) g(v))"
                .into(),
        ] {
            check(sql);
        }
    });
}

#[test]
fn a_large_constant_that_is_copied_for_every_row_ends_alone() {
    let long_literal = format!("'{}'", "x".repeat(200_000));
    Target::with(|target| {
        let check = |sql: String| check(target, &sql, TooLarge);
        // Wherever DataFusion copies a constant to every row.
        for constant in [
            &long_literal,
            "(SELECT max(range(60000 + v)) FROM generate_series(1, 1) g(v))",
        ] {
            for sql in [
                "SELECT count(*) OVER (ORDER BY @) FROM t",
                "SELECT count(*) OVER (PARTITION BY (SELECT @ FROM range(1))) FROM t",
                "SELECT count(@) OVER () FROM t",
                "SELECT lag(@) OVER (ORDER BY v) FROM t",
                "SELECT first_value(@) OVER (ORDER BY v) FROM t",
                "SELECT string_agg(@, ',') FROM t",
                "SELECT string_agg(v::text, ',' ORDER BY @) FROM t",
                "SELECT (SELECT {'a': @})['a'] FROM t",
            ] {
                check(format!(
                    "WITH t AS (SELECT v FROM {ROWS}) {}",
                    sql.replace('@', constant)
                ));
            }
        }
        check(format!(
            "SELECT lag(v::text, 9000, {long_literal}) OVER (ORDER BY v) FROM {ROWS}"
        ));
        let doubling = format!(
            "SELECT 'x' UNION ALL SELECT {} FROM r",
            ["s"; 200].join(" || ")
        );
        check(format!(
            "WITH RECURSIVE r(s) AS ({doubling}) SELECT count(s) FROM r"
        ));
        check(format!("SELECT string_agg(body, {long_literal}) FROM logs"));
        check("SELECT array_agg(v) FROM range(1000000000) g(v)".into());
    });
}

#[test]
fn what_only_looks_too_large_is_answered() {
    let grouped = |constant: &str| {
        format!("SELECT count(*) FROM {ROWS} GROUP BY GROUPING SETS (({constant}), (v))")
    };
    Target::with(|target| {
        for sql in [
            format!(
                "SELECT {} FROM logs",
                nest("nullif(repeat('%+', 8192), @)", 30, "body")
            ),
            format!("SELECT approx_percentile_cont(v, 0.5, 100000000000) FROM {ROWS}"),
            format!(
                "SELECT v, max(v + 1) m FROM {ROWS} GROUP BY v ORDER BY m DESC LIMIT 10000000000"
            ),
            grouped(&format!("'{}'", "x".repeat(200_000))),
        ] {
            check(target, &sql, Answered);
        }
        let list = "(SELECT max(range(60000 + v)) FROM generate_series(1, 1) g(v))";
        check(target, &grouped(list), TooLarge);
    });
}

#[test]
fn a_text_that_is_copied_for_every_row_of_flags_is_answered() {
    let text = "x".repeat(200_000);
    let sql = format!(
        "SELECT regexp_like('{text}', 'x', substr('is', 1 + v % 2, 1)) FROM range(2000) g(v)"
    );
    Target::with(|target| {
        let answer = || check(target, &sql, Answered);
        let ((), in_workers) = Workers::of_this_thread().peak_bytes(answer);
        assert!(in_workers < 64 << 20, "{in_workers} bytes");
    });
}

#[test]
fn nested_texts_do_not_multiply_their_buffers() {
    Target::with(|target| {
        check(
            target,
            &format!("SELECT {} FROM logs", nest("MAP {'a': @}", 3, "body")),
            Answered,
        );
        for step in ["MAP {'a': s}", "lag(s) OVER (ORDER BY time)"] {
            let step = format!("SELECT time, {step} s FROM @");
            check(
                target,
                &tower(
                    "SELECT time, [body] s FROM logs",
                    &step,
                    8,
                    "SELECT * FROM @",
                ),
                Answered,
            );
        }
    });
}

/// Each holds more than the workers' memory, unless it spills.
#[test]
fn large_groups_sorts_and_joins_spill() {
    let rows = "(SELECT v, lpad(v::text, 100, 'x') s FROM range(4000000) g(v))";
    let ids = "(SELECT v, arrow_cast(md5(v::text), 'Utf8View') s FROM range(4000000) g(v))";
    Target::with(|target| {
        for sql in [
            format!("SELECT count(DISTINCT s) FROM {rows}"),
            format!(
                "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY s DESC) n FROM {rows})"
            ),
            format!("SELECT count(*) FROM {rows} a JOIN {rows} b ON a.s = b.s"),
            // Texts as the tables have them, which share their buffers.
            format!("SELECT count(*) FROM {ids} WHERE s IN (SELECT s FROM {ids})"),
            format!("SELECT count(b.v) FROM {ids} a LEFT JOIN {ids} b ON a.s = b.s"),
        ] {
            let answer = target.ask(&sql, AMPLE).map(|it| lines(&it));
            assert_eq!(answer, Ok(vec!["4000000".to_owned()]), "{sql}");
        }
    });
}
