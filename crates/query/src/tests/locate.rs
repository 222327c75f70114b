//! The newest and the slowest rows, found by their counts.

use itertools::iproduct;
use rand::{Rng, seq::IndexedRandom};
use stratum_model::{HOUR, Kind, MINUTE, Nanos, SECOND, Signal, TimeRange};

use super::{
    fan_out::step,
    fixture::{Fixture, lines},
    peers::Conduct::Sound,
    records::{Record, record},
    summaries::test,
};

/// `files` for each signal, this far `apart`. One in seven has a few rows with a rare word, or that
/// are slower than any other.
async fn fixture(seed: u64, files: i64, rows: usize, apart: Nanos) -> Fixture {
    let mut fixture = Fixture::new(seed).await;
    fixture.summarizes = true;
    for (signal, file) in iproduct!(Signal::ALL, 0..files) {
        let min = fixture.start - file * apart;
        let times = TimeRange {
            min,
            max: min + 5 * MINUTE,
        };
        let mut records: Vec<_> = (0..rows)
            .map(|_| record(&mut fixture.random, signal, times, 1000))
            .collect();
        for (number, record) in (0..).zip(&mut records[..if file % 7 == 6 { 4 } else { 0 }]) {
            match record {
                Record::Log(_, log) => log.body = "the card is scorched".into(),
                Record::Span(_, span) => span.duration_ns = HOUR + (file * 4 + number) * MINUTE,
            }
        }
        let flushed = fixture.commit(signal, records).await;
        // The newest is left as it was flushed.
        if file > 0 {
            fixture.merge(vec![flushed.into()], false).await;
        }
    }
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_files_that_have_them_are_read() {
    let fixture = fixture(1, 100, 1500, 50 * MINUTE).await;
    let plain = fixture.plain();
    // The file that is not summarized cannot be ruled out.
    for (sql, files_max) in [
        (
            "SELECT span_id FROM logs WHERE has_token(body, 'scorched') ORDER BY time DESC LIMIT 10",
            3 + 1,
        ),
        (
            "SELECT span_id FROM logs WHERE has_token(body, 'is scorched') ORDER BY time LIMIT 5",
            2 + 1,
        ),
        // So few files have the rarer word that they are read sooner than their segments.
        (
            "SELECT span_id FROM logs WHERE has_token(body, 'scorched') AND has_token(body, 'ok') ORDER BY time DESC LIMIT 10",
            100 / 7 + 1,
        ),
        (
            "SELECT span_id FROM spans ORDER BY duration_ns DESC LIMIT 4",
            4,
        ),
        (
            "SELECT span_id FROM spans WHERE status != 'OK' ORDER BY duration_ns DESC LIMIT 7",
            7,
        ),
    ] {
        let answer = fixture.sql(sql).await.unwrap();
        let expected = lines(&plain.sql(sql).await.unwrap().collect().await.unwrap());
        assert_eq!(lines(&answer.value.batches), expected, "{sql}");
        assert!(
            answer.stats.files_read <= files_max,
            "{sql}: {:?}",
            answer.stats
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn located_rows_are_those_of_a_full_scan() {
    for (seed, apart) in [(1, 20 * SECOND), (2, 90 * MINUTE)] {
        let located = check(seed, apart).await;
        assert!(
            located[0] > 8 && located[1] > 3,
            "summaries were asked for only {located:?}"
        );
    }
}

/// Returns how often summaries were asked for the newest or oldest rows, and for the slowest.
pub async fn check(seed: u64, apart: Nanos) -> [usize; 2] {
    let mut fixture = fixture(seed, 360, 150, apart).await;
    let (plain, mut located) = (fixture.plain(), [0; 2]);
    for round in 0..120 {
        let signal = Signal::ALL[round % 2];
        if round >= 100 && round % 10 < 2 {
            let summaries = fixture.entries(signal, Kind::Summary).await;
            let lost = summaries
                .choose(&mut fixture.random)
                .map(|it| it.object.clone());
            fixture.store.delete(lost.as_slice()).await.unwrap();
        }
        let [from, to] = [-400..-300, -10..2].map(|files| {
            let offset = fixture
                .random
                .random_range(files.start * apart..files.end * apart);
            fixture.time(offset)
        });
        let random = &mut fixture.random;
        let (rare, orders) = match signal {
            Signal::Logs => (
                "has_token(body, 'scorched')",
                ["time DESC", "time DESC", "time"],
            ),
            Signal::Spans => (
                "duration_ns > 4000000000",
                ["time DESC", "duration_ns DESC", "duration_ns DESC"],
            ),
        };
        let filter = test(random, signal, 2);
        let rare = *[rare, rare, "true"].choose(random).unwrap();
        let (order, limit) = (
            orders.choose(random).unwrap(),
            [1, 3, 10, 30].choose(random).unwrap(),
        );
        let rows = format!(
            "{} WHERE time >= {from} AND time < {to} AND {rare} AND {filter}",
            signal.name()
        );
        let sql =
            format!("SELECT time, span_id FROM {rows} ORDER BY {order}, span_id LIMIT {limit}");
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert_eq!(fixture.lines(&sql).await, expected, "{sql}");
        let explained = fixture
            .lines(&format!("EXPLAIN ANALYZE {sql}"))
            .await
            .concat();
        let counters = ["summary_blocks_read=0", "summary_tiles_from_cache=0"];
        located[usize::from(order.starts_with("duration"))] +=
            usize::from(!expected.is_empty() && !counters.iter().all(|it| explained.contains(it)));
    }
    located
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_beyond_a_bound_are_not_taken_for_the_first() {
    // Hundreds of files share each period.
    let fixture = fixture(5, 140, 300, SECOND / 10).await;
    let plain = fixture.plain();
    let orders = ["time DESC", "time", "duration_ns DESC"];
    for (order, (from, to)) in iproduct!(orders, [(99, 101), (99, 301), (95, 1205)]) {
        let [from, to] = [from, to].map(|tenths| fixture.time(tenths * SECOND / 10));
        let sql = format!(
            "SELECT span_id FROM spans WHERE time >= {from} AND time < {to} AND attributes['code'] = '500'
             ORDER BY {order}, span_id LIMIT 30"
        );
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert_eq!(fixture.lines(&sql).await, expected, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_slowest_with_a_common_value_are_found_among_many_hours_of_many_services() {
    let fixture = fixture(4, 330, 60, HOUR).await;
    let plain = fixture.plain();
    let filters = [
        "attributes['code'] = '500'",
        "attributes['code'] != '500' AND status = 'ERROR'",
        "attributes['code'] = '500' AND kind = 'SERVER' AND duration_ns < 1000000000",
        "attributes['code'] = '500' AND kind = 'SERVER' AND host LIKE '%-1'",
    ];
    for (filter, limit) in iproduct!(filters, [5, 200]) {
        let sql = format!(
            "SELECT span_id FROM spans WHERE {filter} ORDER BY duration_ns DESC, span_id LIMIT {limit}"
        );
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert_eq!(
            (fixture.lines(&sql).await, expected.is_empty()),
            (expected, false),
            "{sql}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_rows_are_read_only_of_row_groups_that_have_one_of_the_first() {
    let mut fixture = Fixture::new(3).await;
    // Every file has the same times and about the same durations, so footers rule out none.
    let times = TimeRange::window(fixture.start, HOUR);
    for _ in 0..150 {
        let random = &mut fixture.random;
        let span = |_| {
            let mut span = record(random, Signal::Spans, times, 1_000_000);
            if let Record::Span(_, span) = &mut span {
                span.duration_ns = random.random_range(0..HOUR);
            }
            span
        };
        let spans = (0..2000).map(span).collect();
        fixture.commit(Signal::Spans, spans).await;
    }
    let (plain, peers) = (fixture.plain(), [fixture.peer(&[Sound]).await]);
    for (peers, order) in iproduct!([&[][..], &peers], ["time DESC", "time", "duration_ns DESC"]) {
        fixture.fan_out_to(peers);
        let sql = format!(
            "SELECT time, span_id, trace_id, attributes['ref'] FROM spans
             WHERE host != '' AND attributes['code'] = '500' ORDER BY {order}, span_id LIMIT 20"
        );
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert_eq!((fixture.lines(&sql).await, expected.len()), (expected, 20));
        let whole = sql.replace("time, span_id, trace_id, attributes['ref']", "*");
        let explained = fixture.lines(&format!("EXPLAIN ANALYZE {whole}")).await;
        let [found, again] = ["row_groups_read", "row_groups_read_again"]
            .map(|name| step(&explained.concat(), name));
        assert!(
            (1..=20.min(found / 2)).contains(&again),
            "{whole}: {again} of {found}"
        );
    }
}
