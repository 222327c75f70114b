//! Exact bounds that cut through ten seconds of very many rows.

use stratum_model::{Log, MINUTE, Origin, SECOND, Signal};
use stratum_plan::{Comparison, Fixed, Predicate};

use super::{
    fixture::{Fixture, lines},
    random::compare,
    records::Record,
    removals::{begin_purge, hold_derived_objects, remove, start_compactor, until_removed},
};

const ROWS: i64 = 400_000;

/// `busy` has most rows, and no `timeout`. All of `down`'s have one, and some of `flaky`'s.
fn log(start: i64, number: i64) -> Record {
    let (service, body) = match number % 50 {
        0 => ("down", "timeout of a call"),
        1 => ("flaky", "timeout after 10.2.0.17"),
        2 | 3 => ("flaky", "a call"),
        _ => ("busy", "all is well"),
    };
    let origin = Origin {
        resource: vec![("service.name".into(), service.into())],
        ..Origin::default()
    };
    let log = Log {
        time: start + number * (10 * SECOND / ROWS),
        severity_number: if number % 7 == 0 { 17 } else { 9 },
        body: body.into(),
        ..Log::default()
    };
    Record::Log(origin, log)
}

/// Its rows are summarized, and lie in the ten seconds after minute 10.
async fn dense_period() -> Fixture {
    let mut fixture = Fixture::new(1).await;
    fixture.summarizes = true;
    let start = fixture.start + 10 * MINUTE;
    let rows = (0..ROWS).map(|number| log(start, number));
    let flushed = fixture.commit(Signal::Logs, rows.collect()).await;
    fixture.merge(vec![flushed.into()], false).await;
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dense_edge_is_counted_exactly_and_read_only_where_its_period_has_a_match() {
    let mut fixture = dense_period().await;
    let start = fixture.start + 10 * MINUTE;
    // The second finds the rows that the first has searched.
    let bounds = [7, 9_000_000].map(|it| fixture.time(10 * MINUTE + 3 * SECOND + it));
    let count = |side: &str, bound: &str, test: &str| {
        format!(
            "SELECT service, level, count(*) FROM logs WHERE time {side} {bound} AND {test}
             GROUP BY 1, 2 ORDER BY 1, 2"
        )
    };
    // Each of its words is there, so no bloom filter could rule it out.
    let absent = count(">=", &bounds[0], "has_token(body, 'call timeout')");
    assert_eq!(fixture.sql(&absent).await.unwrap().stats.files_read, 0);

    let late = (0..ROWS).step_by(997).map(|number| log(start, number));
    fixture.commit(Signal::Logs, late.collect()).await;
    let plain = fixture.plain();
    for test in [
        "has_token(body, 'timeout')",
        "has_token(body, 'timeout') IS NOT TRUE",
        "NOT has_token(body, 'a call') AND level = 'ERROR'",
        "has_token(body, 'call') AND service <> 'down'",
        "has_token(body, 'after 10.2') IS NOT TRUE",
        "(has_token(body, 'well') OR level = 'ERROR')",
    ] {
        for (side, bound) in itertools::iproduct!([">=", "<"], &bounds) {
            let sql = count(side, bound, test);
            let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
            assert_eq!(fixture.lines(&sql).await, expected, "{sql}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_shorter_side_of_a_bound_is_read_whichever_side_is_wanted() {
    let fixture = dense_period().await;
    let (plain, mut rows) = (fixture.plain(), Vec::new());
    // Each has another word of the same rows, so that they share no cache.
    for (side, second, word) in [(">=", 5, "all"), (">=", 1, "is"), ("<", 9, "well")] {
        let sql = format!(
            "SELECT date_bin(INTERVAL '1 minute', time), max(service), count(level), count(*) FROM logs
             WHERE time {side} {} AND (has_token(body, '{word}') AND level = 'INFO' OR level = 'WARN')
             GROUP BY 1",
            fixture.time(10 * MINUTE + second * SECOND)
        );
        rows.push(step(&fixture, &sql, "rows_selected").await);
        assert!(compare(&fixture, &plain, &sql).await);
    }
    assert!(rows[1].max(rows[2]) < rows[0] / 2.0, "{rows:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_were_purged_just_outside_a_bound_are_not_counted_within_it() {
    let fixture = dense_period().await;
    let (plain, _held) = (fixture.plain(), hold_derived_objects(&fixture).await);
    let end = fixture.start + 10 * MINUTE + SECOND / 10;
    let purged = Predicate::Compare(Fixed::Time.into(), Comparison::Below, end.into());
    remove(&plain, Signal::Logs, &purged).await;
    begin_purge(&fixture, Signal::Logs, purged).await;
    let _compactor = start_compactor(&fixture);
    until_removed(&fixture).await;
    let sql = format!(
        "SELECT count(*) FROM logs WHERE time >= {} AND has_token(body, 'timeout')",
        fixture.time(10 * MINUTE + 2 * SECOND)
    );
    assert!(compare(&fixture, &plain, &sql).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_views_of_a_search_share_its_matches_only_for_the_times_that_were_searched() {
    let fixture = dense_period().await;
    let (plain, mut from_cache) = (fixture.plain(), 0.0);
    // The count comes last, since it searches the whole period.
    let views = [
        ("time, body", "ORDER BY time DESC LIMIT 3"),
        ("time, body", "ORDER BY time LIMIT 900"),
        ("level, count(*)", "GROUP BY 1 ORDER BY 1"),
    ];
    let bounds = [
        ("<", 700),
        (">=", 9_300),
        ("<", 4_100),
        (">=", 4_000),
        ("<", 9_900),
    ];
    for ((columns, end), (side, millis)) in itertools::iproduct!(views, bounds) {
        let sql = format!(
            "SELECT {columns} FROM logs WHERE time {side} {} AND body LIKE '%after 10%' {end}",
            fixture.time(10 * MINUTE + millis * 1_000_000)
        );
        assert!(compare(&fixture, &plain, &sql).await);
        from_cache += step(&fixture, &sql, "row_groups_from_cache").await;
        assert!(compare(&fixture, &plain, &sql).await);
    }
    assert!(from_cache > 0.0);
}

/// One of the counters that `EXPLAIN ANALYZE` shows.
async fn step(fixture: &Fixture, sql: &str, name: &str) -> f64 {
    let plan = fixture
        .lines(&format!("EXPLAIN ANALYZE {sql}"))
        .await
        .concat();
    let after = plan.split_once(&format!("{name}=")).map_or("0", |it| it.1);
    let digits = after
        .split(|it: char| !it.is_ascii_digit() && it != '.')
        .next()
        .unwrap();
    let scale = if after[digits.len()..].starts_with(" K") {
        1e3
    } else {
        1.0
    };
    digits.parse::<f64>().unwrap() * scale
}
