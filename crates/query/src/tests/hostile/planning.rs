//! Attacks on the parser and the optimiser.

use super::{
    ROWS, Target,
    check::{AMPLE, Outcome::*, check},
    list, nest, tower,
};
use crate::QueryError;

#[test]
fn sql_that_planning_cannot_survive_ends_alone() {
    let all = "SELECT * FROM @";
    Target::with(|target| {
        let check = |sql: String, outcome| check(target, &sql, outcome);
        check(format!("SELECT 1{}", "+1".repeat(120_000)), TooLarge);
        check(format!("SELECT 1{}", "+1".repeat(8000)), TooLarge);
        check(
            format!("SELECT 1{}", " UNION SELECT 1".repeat(4000)),
            TooDeep,
        );
        check(
            format!("SELECT NULL::INT{}", "[]".repeat(1000)),
            Refused("DepthLimitReached"),
        );
        check(
            format!("SELECT NULL::{}", "ARRAY<".repeat(4000)),
            Refused("Expected: a data type"),
        );
        check(format!("{}SELECT 1", "EXPLAIN ".repeat(8000)), TooDeep);
        for opening in ["CAST(", "position(", "ARRAY[", "INTERVAL ", "a.not-"] {
            check(format!("SELECT {}", opening.repeat(45)), OutOfTime);
        }
        check(
            format!("SELECT 1 FROM {}", list(100, |at| format!("logs a{at}"))),
            TooLarge,
        );
        check(
            format!("SELECT {}", list(30_000, |at| at.to_string())),
            OutOfTime,
        );
        check(
            tower(
                "SELECT 1 x",
                "SELECT * FROM @ UNION ALL SELECT * FROM @",
                40,
                all,
            ),
            TooLarge,
        );
        check(
            format!(
                "SELECT {} FROM logs",
                nest(
                    "CASE WHEN repeat(@, 9) IS NULL THEN 'a' ELSE 'b' END",
                    15,
                    "body"
                )
            ),
            Answered,
        );
        check(
            tower(
                "SELECT 1 x",
                "SELECT (SELECT x FROM @) + (SELECT x FROM @) x",
                40,
                all,
            ),
            OutOfTime,
        );
        check(
            format!(
                "SELECT 1 FROM {ROWS} GROUP BY CUBE({})",
                list(30, |at| format!("v + {at}"))
            ),
            TooLarge,
        );
        let ones = list(20_000, |_| "1".into());
        check(
            format!("SELECT v IN ({ones}) FROM {ROWS} GROUP BY {ones}"),
            TooLarge,
        );
        check(
            format!(
                "SELECT {} FROM {ROWS}",
                nest("(@ > ALL([true, v > 1]))", 15, "(v > 0)")
            ),
            TooLarge,
        );
        check(
            format!(
                "SELECT {}",
                nest("length(map(@, 'a', 'b', 'c'))", 23, "'a'")
            ),
            OutOfTime,
        );
    });
}

#[test]
fn sql_that_multiplies_as_it_is_planned_ends_alone() {
    let all = "SELECT * FROM @";
    Target::with(|target| {
        let check = |sql: String, outcome| check(target, &sql, outcome);
        let numbers = format!("SELECT v x FROM {ROWS}");
        check(
            tower(
                &numbers,
                "SELECT x+x+x+x x FROM @",
                16,
                "SELECT * FROM @ WHERE x > 1",
            ),
            TooLarge,
        );
        check(
            tower(&numbers, "SELECT struct(x, x, x, x) x FROM @", 16, all),
            OutOfTime,
        );
        check(
            format!(
                "SELECT {} FROM {ROWS}",
                nest("(@ BETWEEN true AND (v > 2))", 22, "(v > 0)")
            ),
            TooLarge,
        );
        check(
            format!("SELECT {} FROM logs", nest("coalesce(@, host)", 24, "host")),
            TooLarge,
        );
        check(
            tower(
                &numbers,
                &format!("SELECT {} x FROM @", nest("[@]", 10, "x")),
                40,
                all,
            ),
            Refused("DepthLimitReached"),
        );
        check(
            format!("SELECT {} FROM logs", nest("length(@)", 30, "body")),
            TooLarge,
        );
        check(
            format!(
                "SELECT {}",
                nest("length(@)", 12, &format!("'{}'", "x".repeat(200_000)))
            ),
            TooLarge,
        );
        let step = "SELECT length(x) + 1 x FROM @";
        check(
            tower(&numbers, step, 30, "SELECT * FROM @ WHERE x IS NOT NULL"),
            Answered,
        );
        check(
            format!("SELECT {} FROM logs", nest("(SELECT @)", 23, "body")),
            Answered,
        );
        let step = "SELECT CASE WHEN x THEN true END x FROM @ WHERE x IS NOT NULL";
        check(
            tower("SELECT host > 'a' x FROM logs", step, 18, all),
            TooLarge,
        );
        check(
            format!("SELECT {} FROM logs", nest("coalesce(@, host)", 15, "host")),
            Answered,
        );
        for value in [
            "(@ IS DISTINCT FROM v)::text",
            "((@ IS DISTINCT FROM 'a') || 'a')",
        ] {
            check(
                format!("SELECT {} FROM {ROWS}", nest(value, 22, "(v || 'a')")),
                OutOfTime,
            );
        }
        check(nest("WITH t AS (@) SELECT 1", 23, "SELECT 1"), OutOfTime);
        let in_case = |call: &str| format!("CASE WHEN host IS NULL THEN {call} ELSE body END");
        check(
            format!(
                "SELECT {} FROM logs",
                nest(&in_case("array_repeat(@, 2)"), 20, "body")
            ),
            OutOfTime,
        );
        check(
            format!(
                "SELECT {} FROM logs",
                nest(&in_case("lower(@)"), 20, "body")
            ),
            OutOfTime,
        );
        check(
            format!(
                "SELECT {} FROM logs",
                nest("coalesce(host, lower(@))", 20, "body")
            ),
            Answered,
        );
        let step = format!("SELECT host, {} body FROM @", in_case("lower(body)"));
        check(tower("SELECT * FROM logs", &step, 12, all), Answered);
        check(
            format!(
                "SELECT {}",
                list(900, |at| format!(r"'a' ~ '\w{{100}}{at}'"))
            ),
            OutOfTime,
        );
        check(
            "SELECT arrow_cast(NULL, 'FixedSizeList(1000000000 x Int64)')".into(),
            TooLarge,
        );
        check(
            format!("SELECT arrow_cast(NULL, 'FixedSizeBinary(2000000000)') FROM {ROWS}"),
            TooLarge,
        );
        check(
            "SELECT * FROM generate_series(1, length(repeat('x', 2000000000)))".into(),
            TooLarge,
        );
    });
}

/// The parser limits its depth on most paths, but not on all.
#[test]
fn no_run_of_one_keyword_ends_the_node() {
    Target::with(|target| {
        for keyword in datafusion::sql::sqlparser::keywords::ALL_KEYWORDS {
            for start in [
                "",
                "SELECT ",
                "SELECT 1::",
                "SELECT 1 FROM ",
                "SELECT 1 FROM a ",
            ] {
                let sql = format!("{start}{}", format!("{keyword} ").repeat(4000));
                let outcome = target.ask(&sql, AMPLE).map(drop);
                let is_orderly = matches!(
                    outcome,
                    Ok(()) | Err(QueryError::Invalid(_) | QueryError::TooLarge(_))
                );
                assert!(is_orderly, "{sql:.100}: {outcome:?}");
            }
        }
        check(
            target,
            &format!("SELECT {}'1 day'", "INTERVAL ".repeat(100_000)),
            TooDeep,
        );
        check(
            target,
            &format!("SELECT {}'1 day'", "INTERVAL ".repeat(8000)),
            TooDeep,
        );
    });
}
