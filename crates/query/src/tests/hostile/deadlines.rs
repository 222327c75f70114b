//! Work that never yields, and takes time but little memory.

use std::time::Duration;

use super::{
    LONG, ROWS, Target,
    check::{Outcome::OutOfTime, check, check_within},
};

fn check_out_of_time(target: &Target, sql: &str) {
    check_within(Duration::from_millis(300), target, sql, OutOfTime);
}

#[test]
fn the_deadline_stops_work_within_a_batch() {
    let frame = "ORDER BY v ROWS BETWEEN 200000 PRECEDING AND 200000 FOLLOWING";
    Target::with(|target| {
        for sql in [
            format!(
                "SELECT max(m) FROM (SELECT median(v) OVER ({frame}) m FROM generate_series(1, 400000) g(v))"
            ),
            format!(r"SELECT count(*) FROM {ROWS} WHERE regexp_like('a', '\w{{100}}' || v)"),
            format!(r"SELECT count(*) FROM {ROWS} WHERE 'a' ~ ('\w{{100}}' || v)"),
            format!("SELECT count(*) FROM {ROWS} WHERE 'a' LIKE rpad(v::text, 2000, '_')"),
            // One batch, whose every row is within the limit.
            format!(
                "SELECT count(*) FROM {ROWS} WHERE repeat(md5(v::text), 100) ~ '[0-7].{{1000}}[x-z]'"
            ),
            format!("SELECT regexp_count(s, 'x*z|x') FROM {LONG}"),
            format!("SELECT regexp_instr(s, 'x*z|x', 1, 500000) FROM {LONG}"),
            format!("SELECT regexp_replace(s, 'x*z|x', '', 'g') FROM {LONG}"),
            format!("SELECT sum(regexp_count(rpad(v::text, 4000, 'x'), 'x*z|x')) FROM {ROWS}"),
        ] {
            check_out_of_time(target, &sql);
        }
    });
}

#[test]
fn the_deadline_stops_the_optimiser() {
    // Nothing is run, but the optimiser computes constants.
    let sql = "EXPLAIN SELECT levenshtein(repeat('a', 5000000), repeat('b', 5000000))";
    Target::with(|target| check_out_of_time(target, sql));
}

#[test]
fn the_deadline_stops_one_call() {
    Target::with(|target| {
        for call in [
            "array_has_all(range(300000), range(300000))",
            "levenshtein(repeat('a', 500000), repeat('b', 500000))",
            "levenshtein(repeat('a', 5000000), repeat('b', 5000000))",
            "btrim(repeat('é', 1000000), repeat('a', 100000) || 'é')",
            "strpos(repeat('a', 10000000), repeat('a', 100000) || 'b')",
        ] {
            check(target, &format!("SELECT {call}"), OutOfTime);
        }
    });
}
