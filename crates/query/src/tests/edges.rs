//! Exact bounds that cut through ten seconds of very many rows.

use rand::Rng;
use stratum_model::{Log, MINUTE, Origin, SECOND, Signal};

use super::{
    fixture::{Fixture, lines},
    records::Record,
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

#[tokio::test(flavor = "multi_thread")]
async fn a_dense_edge_is_counted_exactly_and_read_only_where_its_period_has_a_match() {
    let mut fixture = Fixture::new(1).await;
    fixture.summarizes = true;
    let start = fixture.start + 10 * MINUTE;
    let rows = (0..ROWS).map(|number| log(start, number));
    let flushed = fixture.commit(Signal::Logs, rows.collect()).await;
    fixture.merge(vec![flushed.into()], false).await;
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
async fn a_start_that_has_moved_on_reads_only_the_files_that_are_new() {
    let mut fixture = Fixture::new(1).await;
    fixture.summarizes = true;
    let start = fixture.start + 10 * MINUTE;
    // Whether a file is added, the start's milliseconds in its period, and how many files are then read.
    for (adds_file, millis, files_read) in [
        (true, 4000, 1),
        (false, 3900, 0),
        (false, 9999, 0),
        (true, 5000, 1),
        (false, 1000, 2),
        (false, 1, 0),
    ] {
        if adds_file {
            let rows = (0..ROWS).step_by(37).map(|number| log(start, number));
            let flushed = fixture.commit(Signal::Logs, rows.collect()).await;
            fixture.merge(vec![flushed.into()], false).await;
        }
        let sql = format!(
            "SELECT service, level, count(*) FROM logs WHERE time >= {} AND has_token(body, 'timeout')
             GROUP BY 1, 2 ORDER BY 1, 2",
            fixture.time(10 * MINUTE + millis * (SECOND / 1000))
        );
        let (answer, plain) = (fixture.sql(&sql).await.unwrap(), fixture.plain());
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert_eq!(lines(&answer.value.batches), expected, "{sql}");
        assert_eq!(answer.stats.files_read, files_read, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_from_match_lists_equal_full_scans_wherever_the_bounds_move() {
    check(2).await;
}

pub async fn check(seed: u64) {
    let mut fixture = Fixture::new(seed).await;
    (fixture.summarizes, fixture.rows_per_second) = (true, Some(1e6));
    for signal in [Signal::Logs, Signal::Spans].repeat(3) {
        let flushed = fixture.flush(signal, 2000, 10..11, 50).await;
        fixture.merge(vec![flushed.into()], false).await;
    }
    let time_of = |record: &Record| match record {
        Record::Log(_, log) => log.time - fixture.start,
        Record::Span(_, span) => span.start - fixture.start,
    };
    let times = Vec::from_iter(fixture.records.iter().map(time_of));
    let plain = fixture.plain();
    for (keys, rows) in [
        ("service, level", "logs WHERE host IS NOT NULL"),
        ("level", "logs WHERE host IS NOT NULL"),
        (
            "service",
            "logs WHERE has_token(body, 'timeout') IS NOT TRUE",
        ),
        (
            "date_bin('10 seconds', time)",
            "logs WHERE has_token(body, 'timeout')",
        ),
        (
            "date_bin('20 seconds', time), status",
            "spans WHERE host IS NOT NULL",
        ),
    ]
    .repeat(12)
    {
        // Each bound is on a row, or just after it.
        let [from, to] = [(); 2].map(|()| {
            times[fixture.random.random_range(..times.len())] + fixture.random.random_range(0..2)
        });
        let sql = format!(
            "SELECT {keys}, count(*), max(service) FROM {rows} AND time >= {} AND time < {}
             GROUP BY {keys} ORDER BY {keys}",
            fixture.time(from.min(to)),
            fixture.time(from.max(to)),
        );
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert_eq!(fixture.lines(&sql).await, expected, "{sql}");
    }
}
