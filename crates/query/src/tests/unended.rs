//! A span without an end has no duration, whichever source answers for it.

use itertools::iproduct;
use rand::Rng;
use stratum_model::{DAY, MINUTE, Signal, TimeRange};

use super::{
    fixture::{Fixture, lines},
    peers::Conduct::Sound,
    records::{Record, record},
    window::with_window,
};

/// Few files have such spans, so that the others can be ruled out. The newest two stay as they were flushed.
async fn fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed).await;
    (fixture.summarizes, fixture.start) = (true, fixture.start + 3 * DAY);
    for file in 0..150 {
        let times = TimeRange::window(fixture.start - file * 20 * MINUTE, 5 * MINUTE);
        let random = &mut fixture.random;
        let span = |_| {
            let mut record = record(random, Signal::Spans, times, 1000);
            if let Record::Span(_, span) = &mut record
                && file % 37 == 0
            {
                span.duration_ns = match random.random_range(0..150) {
                    0 => -span.start,
                    1 => span.start / 1_000_000 - span.start,
                    2 => -5,
                    _ => span.duration_ns,
                };
            }
            record
        };
        let spans = (0..300).map(span).collect();
        let flushed = fixture.commit(Signal::Spans, spans).await;
        if file > 1 {
            fixture.merge(vec![flushed.into()], false).await;
        }
    }
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_summaries_blocks_and_peers_agree_on_spans_without_an_end() {
    let mut fixture = fixture(1).await;
    let (plain, peers) = (fixture.plain(), [fixture.peer(&[Sound]).await]);
    let unended = "SELECT count(*) > 10 FROM spans WHERE duration_ns IS NULL";
    assert!(fixture.lines(unended).await.concat().contains("true"));
    let filters = [
        "true",
        "attributes['code'] = '500'",
        "service = 'api'",
        "duration_ns < 1000",
        "NOT (duration_ns > 1000)",
        "(duration_ns > 1000) IS NOT TRUE",
        "duration_ns IS NULL",
    ];
    let orders = iproduct!(["DESC", "DESC NULLS LAST", "ASC", "NULLS FIRST"], [3, 40]);
    let firsts = orders.map(|(order, limit)| {
        format!("duration_ns, span_id FROM ROWS ORDER BY 1 {order}, 2 LIMIT {limit}")
    });
    let mut outputs = Vec::from_iter(firsts);
    outputs.extend(
        [
            "count(*)",
            "count(duration_ns), sum(duration_ns), min(duration_ns)",
            "approx_percentile_cont(duration_ns, 0)",
        ]
        .map(|it| format!("service, {it} FROM ROWS GROUP BY 1 ORDER BY 1")),
    );
    for (peers, window_bytes) in iproduct!([&[][..], &peers], [0, 1 << 30]) {
        fixture.fan_out_with(peers, with_window(window_bytes));
        for (filter, output) in iproduct!(filters, &outputs) {
            let sql = format!("SELECT {output}").replace("ROWS", &format!("spans WHERE {filter}"));
            let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
            assert_eq!(fixture.lines(&sql).await, expected, "{sql}");
        }
    }
}
