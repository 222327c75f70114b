//! The dialect, the form of answers, and how little a narrow query reads.

mod scripts;
mod shuffles;
mod spills;
mod workers;

use std::collections::BTreeMap;

use serde_json::json;
use stratum_lab::{
    client::Query,
    cluster::Store,
    s3::{Family, Operation},
};

use crate::bed::{Bed, node};
use crate::python::python_with;
use crate::records::{DAY, SECOND, log, logs_of, now, rfc3339, span, spans_of};

#[tokio::test]
async fn an_answer_has_the_stated_form() {
    let bed = Bed::single().await;
    let time = now() / SECOND * SECOND;
    bed.store(&logs_of("checkout", [log(time, "paid")])).await;
    let answer = bed
        .client(0)
        .sql("SELECT service, count(*) AS n FROM logs GROUP BY 1")
        .await
        .unwrap();
    assert_eq!(
        json!([answer.columns, answer.types]),
        json!([["service", "n"], ["text", "integer"]])
    );
    assert_eq!(
        (answer.partial, answer.stale, answer.stats.files_total),
        (false, false, 1)
    );

    let values =
        "time, 9007199254740993, CAST('NaN' AS DOUBLE), CAST('-inf' AS DOUBLE), 0.5, NULL, true";
    assert_eq!(
        bed.rows(&format!("SELECT {values} FROM logs")).await,
        json!([[
            rfc3339(time),
            9_007_199_254_740_993_u64,
            "NaN",
            "-Infinity",
            0.5,
            null,
            true
        ]])
    );
}

#[tokio::test]
async fn a_narrow_query_reads_little_and_says_what_it_read() {
    let bed = Bed::start([node("ingest,catalog"), node("query").flag("cache-size", 0)]).await;
    let start = now() - 10 * DAY;
    for day in 0..10 {
        // Multiplying by a large odd number makes bodies that do not compress away.
        let body = |n: u64| {
            format!(
                "{:x}",
                u128::from(n).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
            )
        };
        bed.store(&logs_of(
            "shop",
            (0..50_000).map(|n| log(start + day * DAY + n * SECOND, &body(n))),
        ))
        .await;
    }
    let (from, to) = (
        rfc3339(start + 3 * DAY),
        rfc3339(start + 3 * DAY + 10 * SECOND),
    );
    let before = bed.bucket.counters().await.unwrap();
    let answer = bed
        .client(1)
        .sql(&format!(
            "SELECT body FROM logs WHERE time >= '{from}' AND time < '{to}'"
        ))
        .await;
    let (rows, stats) = answer
        .map(|answer| (answer.rows.len(), answer.stats))
        .unwrap();

    assert_eq!((rows, stats.files_total, stats.files_read), (10, 10, 1));
    assert!(stats.bytes_read < stats.bytes_total / 20, "{stats:?}");
    let counted = bed.bucket.counters().await.unwrap().since(&before);
    let seen =
        counted.sum(|operation, family| operation == Operation::Get && family == Family::Data);
    assert_eq!(
        (stats.requests, stats.bytes_read),
        (seen.requests, seen.bytes)
    );
}

#[tokio::test]
async fn a_span_that_ends_at_the_end_of_time_is_not_negative() {
    let bed = Bed::single().await;
    let mut endless = span(1, 1, "endless", now());
    endless.end_time_unix_nano = u64::MAX;
    bed.store(&spans_of("shop", [endless])).await;
    assert_eq!(bed.count("spans WHERE duration_ns > 1000000000").await, 1);
}

#[tokio::test]
async fn random_queries_agree_with_duckdb_or_are_refused_by_name() {
    agree_with_duckdb(&Bed::single().await, 3000, &[]);
}

/// `make fuzz-sql` tries many more values, from a new seed.
#[tokio::test]
async fn expressions_and_queries_agree_with_postgresql_or_are_refused_by_name() {
    let choices = variable("STRATUM_FUZZ_SEED").map_or(5, |_| 400);
    let tally = compare(&Bed::single().await, "postgres.py", choices, &[]);
    // Or refusing everything would pass.
    assert!(tally["agreed"] * 10 > tally.values().sum::<u64>() * 9);
}

#[tokio::test]
async fn random_queries_agree_with_postgresql_or_are_refused_by_name() {
    agree_with_postgresql(&Bed::single().await, 1000, &[]);
}

#[tokio::test]
async fn nested_statements_over_many_files_agree_with_duckdb() {
    let tally = compare(&Bed::single().await, "nested.py", scaled(300), &[]);
    assert_few_are_refused(&tally);
}

#[tokio::test]
async fn nested_statements_over_many_files_agree_with_postgresql() {
    let tally = compare(&Bed::single().await, "nested_postgres.py", scaled(200), &[]);
    assert_few_are_refused(&tally);
}

#[tokio::test]
async fn ambiguous_names_agree_with_postgresql() {
    let tally = compare(&Bed::single().await, "postgres_names.py", scaled(500), &[]);
    assert_few_are_refused(&tally);
}

/// `make fuzz-sql` sweeps every form, with operands of every type.
#[tokio::test]
async fn listed_functions_and_everyday_statements_agree_with_their_references() {
    let parts = variable("STRATUM_FUZZ_SEED")
        .map_or("signatures,syntax,listed_casts,statements,casts", |_| "all");
    let bed = Bed::single().await;
    let tally = tally_of(&[], "sweep.py", &[bed.client(0).url(), parts]);
    assert!(tally["agree"] > 4000);
}

/// Which row of a group `any_value` picks depends on how the scan's threads race, so this looks at the plan.
#[tokio::test]
async fn a_with_query_is_worked_out_once_unless_it_is_known_not_to_vary() {
    let bed = Bed::single().await;
    for (aggregate, is_recorded) in [
        ("any_value", true),
        ("approx_distinct", true),
        ("max", false),
    ] {
        let examples = format!("SELECT host, {aggregate}(body) AS line FROM logs GROUP BY 1");
        let sql = format!("EXPLAIN WITH t AS ({examples}) SELECT * FROM t EXCEPT SELECT * FROM t");
        let plan = bed.rows(&sql).await.to_string();
        assert_eq!(plan.contains("ReplayExec"), is_recorded, "{plan}");
    }
}

fn variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().unwrap())
}

/// `make fuzz-sql` asks many times `count`, from a new seed.
fn scaled(count: u64) -> u64 {
    variable("STRATUM_FUZZ_QUERIES").map_or(count, |all| all * count / 3000)
}

/// Runs a script that compares answers, none of which may be wrong. Returns its tally.
fn compare(bed: &Bed, script: &str, count: u64, env: &[(&str, &str)]) -> BTreeMap<String, u64> {
    let seed = variable("STRATUM_FUZZ_SEED").unwrap_or(0);
    let (seed, count) = (seed.to_string(), count.to_string());
    tally_of(env, script, &[bed.client(0).url(), &seed, &count])
}

fn tally_of(env: &[(&str, &str)], script: &str, arguments: &[&str]) -> BTreeMap<String, u64> {
    let env = [env, &[("PYTHONDONTWRITEBYTECODE", "1")]].concat();
    let report = python_with(&env, script, arguments);
    println!("{report}");
    let tally: BTreeMap<String, u64> =
        serde_json::from_str(report.lines().last().unwrap()).unwrap();
    assert!(!tally.keys().any(|verdict| verdict.starts_with("failed")));
    tally
}

/// Returns how many it asked.
fn agree_with_duckdb(bed: &Bed, count: u64, env: &[(&str, &str)]) -> u64 {
    let count = scaled(count);
    let tally = compare(bed, "differential.py", count, env);
    assert_few_are_refused(&tally);
    let [both, alone] = ["overflow in both", "overflow in Stratum alone"].map(|it| tally.get(it));
    assert!(count < 3000 || both > alone);
    count
}

fn agree_with_postgresql(bed: &Bed, count: u64, env: &[(&str, &str)]) {
    assert_few_are_refused(&compare(bed, "postgres_random.py", scaled(count), env));
}

/// Or refusing everything would pass.
fn assert_few_are_refused(tally: &BTreeMap<String, u64>) {
    let refusals = tally.iter().filter(|it| it.0.starts_with("refused"));
    let (refused, all) = (
        refusals.map(|it| it.1).sum::<u64>(),
        tally.values().sum::<u64>(),
    );
    assert!(
        tally["agreed"] * 2 > all && refused * 25 < all,
        "{refused} of {all}"
    );
    // Only forced spills may give this, where an operator has nothing to spill.
    assert!(tally.get("out of memory").unwrap_or(&0) * 10 < all);
}

#[tokio::test]
async fn a_partial_answer_concludes_nothing_from_rows_that_it_could_not_read() {
    // The second node runs each statement in a worker of its own.
    let asking = [node("query"), node("query").flag("shuffle-above", 0)];
    let bed = Bed::start(asking.into_iter().chain([node("catalog,ingest")])).await;
    bed.store(&spans_of("shop", [span(1, 1, "pay", now())]))
        .await;
    for file in bed.objects(&[Family::Data]).await {
        let path = file.path.trim_start_matches(Store::S3_PREFIX);
        bed.put(path, vec![0; 100]).await;
    }
    bed.store(&logs_of("shop", [log(now(), "pay")])).await;
    for (sql, may_be_partial) in [
        (
            "SELECT body FROM logs WHERE body NOT IN (SELECT name FROM spans)",
            false,
        ),
        (
            "SELECT body FROM logs WHERE NOT EXISTS (SELECT 1 FROM spans WHERE name = 'pay')",
            false,
        ),
        ("SELECT body FROM logs EXCEPT SELECT name FROM spans", false),
        (
            "SELECT body, name FROM logs LEFT JOIN spans ON body = name",
            false,
        ),
        (
            "SELECT body FROM logs WHERE body IN (SELECT name FROM spans)",
            true,
        ),
        (
            "SELECT (SELECT max(body) FROM logs), (SELECT max(name) FROM spans)",
            true,
        ),
    ] {
        for at in 0..2 {
            let query = Query {
                allow_partial: true,
                ..Query::new(sql)
            };
            let partial = bed.client(at).query(&query).await.map(|it| it.partial);
            assert_eq!(partial.ok(), may_be_partial.then_some(true), "{sql}");
        }
    }
}
