//! Pages of the newest and the slowest rows: how many waves they take, and that the lists of terms lose no row.

use itertools::iproduct;
use rand::{Rng, seq::IndexedRandom};
use stratum_model::{DAY, HOUR, Kind, MINUTE, Nanos, SECOND, Signal, TimeRange};

use super::{
    fan_out::step,
    fixture::{Fixture, lines},
    records::{Record, record},
    summaries::test,
};

/// Random records whose durations differ. Queries are always fast, and a few logs have a rare word.
fn records(fixture: &mut Fixture, signal: Signal, times: TimeRange, rows: usize) -> Vec<Record> {
    let random = &mut fixture.random;
    let one = |_| {
        let mut record = record(random, signal, times, 1000);
        match &mut record {
            Record::Log(_, log) if random.random_ratio(1, 2000) => log.body = "scorched".into(),
            Record::Log(..) => {}
            Record::Span(_, span) => {
                let longest = if span.name == "query" { 1e6 } else { 1e9 };
                span.duration_ns = (longest / random.random_range(1e-9..1f64).sqrt()) as Nanos;
            }
        }
        record
    };
    (0..rows).map(one).collect()
}

/// Compares it with a plain scan, and returns what its steps did.
async fn explain(
    fixture: &Fixture,
    plain: &datafusion::prelude::SessionContext,
    sql: &str,
) -> String {
    let expected = lines(&plain.sql(sql).await.unwrap().collect().await.unwrap());
    assert_eq!(fixture.lines(sql).await, expected, "{sql}");
    (fixture.lines(&format!("EXPLAIN ANALYZE {sql}")).await).concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn for_one_term_the_wave_after_its_counts_is_the_last() {
    let mut fixture = Fixture::new(1).await;
    (fixture.summarizes, fixture.rows_per_second) = (true, Some(1e6));
    for (signal, file) in iproduct!(Signal::ALL, 0..300) {
        let times = TimeRange::window(fixture.start - file * HOUR, MINUTE);
        let records = records(&mut fixture, signal, times, 200);
        let flushed = fixture.commit(signal, records).await;
        fixture.merge(vec![flushed.into()], false).await;
    }
    let plain = fixture.plain();
    // Named services have a first wave beside the count.
    for (rows, order, waves_max, groups_max) in [
        ("logs WHERE has_token(body, 'scorched')", "time DESC", 1, 12),
        ("logs WHERE has_token(body, 'scorched')", "time", 1, 12),
        ("logs WHERE has_token(body, 'absent')", "time DESC", 0, 0),
        ("logs WHERE has_token(body, 'card')", "time DESC", 1, 2),
        (
            "logs WHERE service = 'api' AND has_token(body, 'scorched')",
            "time DESC",
            2,
            32 + 12,
        ),
        ("spans WHERE duration_ns > 50000000000", "time DESC", 1, 12),
        ("spans WHERE true", "duration_ns DESC", 1, 12),
        (
            "spans WHERE attributes['code'] = '500'",
            "duration_ns DESC",
            1,
            14,
        ),
        ("spans WHERE name = 'query'", "duration_ns DESC", 1, 14),
        (
            "spans WHERE service = 'zebra' AND host = 'zebra-1'",
            "duration_ns DESC",
            1,
            14,
        ),
    ] {
        let sql = format!("SELECT time, span_id FROM {rows} ORDER BY {order}, span_id LIMIT 10");
        let steps = explain(&fixture, &plain, &sql).await;
        let [waves, groups, files] =
            ["waves", "row_groups_read", "files_opened"].map(|it| step(&steps, it));
        assert!(
            waves <= waves_max && groups.max(files) <= groups_max,
            "{sql}: {waves} waves, {groups} row groups, {files} files"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn scattered_rows_that_counts_have_placed_are_read_once() {
    let mut fixture = Fixture::new(3).await;
    (fixture.summarizes, fixture.rows_per_second) = (true, Some(1e6));
    for file in 0..120 {
        let times = TimeRange::window(fixture.start + file * MINUTE, SECOND);
        let mut records = records(&mut fixture, Signal::Logs, times, 1500);
        if let Record::Log(_, log) = &mut records[0] {
            log.body = "singed".into();
        }
        let flushed = fixture.commit(Signal::Logs, records).await;
        fixture.merge(vec![flushed.into()], false).await;
    }
    let sql = "EXPLAIN ANALYZE SELECT * FROM logs WHERE has_token(body, 'singed') ORDER BY time DESC LIMIT 90";
    let steps = fixture.lines(sql).await.concat();
    let [waves, groups, again] =
        ["waves", "row_groups_read", "row_groups_read_again"].map(|it| step(&steps, it));
    assert_eq!((waves, again), (1, 0), "{steps}");
    assert!((90..100).contains(&groups), "{steps}");
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_tell_that_two_common_terms_never_meet() {
    let mut fixture = Fixture::new(2).await;
    (fixture.summarizes, fixture.rows_per_second) = (true, Some(1e6));
    for file in 0..400 {
        let times = TimeRange::window(fixture.start + file * 5 * SECOND, SECOND);
        let records = records(&mut fixture, Signal::Logs, times, 50);
        let flushed = fixture.commit(Signal::Logs, records).await;
        fixture.merge(vec![flushed.into()], false).await;
    }
    let plain = fixture.plain();
    let sql =
        "SELECT span_id FROM logs WHERE attributes['code'] = '500' AND attributes['code'] = '404'
               ORDER BY time DESC LIMIT 100";
    let steps = explain(&fixture, &plain, sql).await;
    assert!(
        step(&steps, "waves") == 1 && step(&steps, "row_groups_read") <= 10,
        "{steps}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_rows_are_those_of_a_full_scan_whatever_summaries_lack() {
    for seed in [100, 101] {
        let located = check(seed).await;
        assert!(located > 30, "summaries placed the rows of only {located}");
    }
}

/// Summaries have gaps, lack durations, and are merged and cut. Returns how often they placed any rows.
pub async fn check(seed: u64) -> usize {
    let mut fixture = Fixture::new(seed).await;
    let apart = [7 * SECOND, 11 * MINUTE, 5 * HOUR][seed as usize % 3];
    for (signal, file) in iproduct!(Signal::ALL, 0..120) {
        let random = &mut fixture.random;
        fixture.summarizes = random.random_bool(0.95);
        fixture.forgets_longest = seed % 2 == 1 && random.random_bool(0.1);
        let rates = [(1e6, 30), (700.0, 2), (100.0, 2), (0.01, 1)];
        fixture.rows_per_second = Some(rates.choose_weighted(random, |it| it.1).unwrap().0);
        let min = fixture.start - file * apart;
        let max = min + random.random_range(1..3 * apart);
        let mut records = records(&mut fixture, signal, TimeRange { min, max }, 200);
        if let (Record::Span(_, span), 0) = (&mut records[0], file % 17) {
            span.duration_ns = [-5, -span.start][file as usize % 2];
        }
        let flushed = fixture.commit(signal, records).await;
        fixture.merge(vec![flushed.into()], false).await;
    }
    for signal in Signal::ALL {
        let summaries = fixture.entries(signal, Kind::Summary).await;
        let day = |it: &stratum_model::Entry| it.times.hull().min.div_euclid(DAY);
        let days = summaries.chunk_by(|a, b| day(a) == day(b));
        for some in days.flat_map(|it| it.chunks(25)) {
            let cuts = fixture.random.random();
            fixture.merge(some.to_vec(), cuts).await;
        }
    }

    let (plain, mut located) = (fixture.plain(), 0);
    for round in 0..120 {
        let signal = Signal::ALL[usize::from(round % 3 > 0)];
        let [from, to] = [-130..-60, -50..5].map(|files| {
            let offsets = files.start * apart..files.end * apart;
            let offset = fixture.random.random_range(offsets);
            fixture.time(offset)
        });
        let random = &mut fixture.random;
        let (terms, orders): (&[_], &[_]) = match signal {
            Signal::Logs => (
                &[
                    "has_token(body, 'scorched')",
                    "has_token(body, 'card ok')",
                    "host = 'zebra-1'",
                    "true",
                ],
                &["time DESC", "time"],
            ),
            Signal::Spans => (
                &[
                    "name = 'query'",
                    "attributes['code'] IN ('404', '500')",
                    "duration_ns >= 9000000000",
                    "true",
                ],
                &[
                    "time DESC",
                    "time",
                    "duration_ns DESC",
                    "duration_ns DESC NULLS LAST",
                ],
            ),
        };
        let services = ["true", "true", "service = 'cart'", "service LIKE 'a%'"];
        let filter = match random.random_range(0..3) {
            0 => "true".to_owned(),
            depth => test(random, signal, depth - 1),
        };
        let [term, order, service] =
            [terms, orders, &services].map(|it| it.choose(random).unwrap());
        let sql = format!(
            "SELECT time, span_id FROM {} WHERE time >= {from} AND time < {to} AND {service} AND {term} AND {filter}
             ORDER BY {order}, span_id LIMIT {}",
            signal.name(),
            [1, 5, 40, 400].choose(random).unwrap()
        );
        located += usize::from(step(&explain(&fixture, &plain, &sql).await, "summary_places") > 0);
    }
    located
}
