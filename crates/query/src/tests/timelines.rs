//! Counts that timelines answer: that they are right, what they read, and what a purge leaves of them.

use std::sync::Arc;

use itertools::{Itertools, iproduct};
use rand::{Rng, seq::IndexedRandom};
use stratum_catalog::{Catalog, Level};
use stratum_model::{
    Entry, Kind, Log, MINUTE, Nanos, Origin, SECOND, Signal, Tenant, TimeRange, Value,
};
use stratum_plan::{Fixed, Pattern, Predicate};
use stratum_store::Store;
use stratum_summary::{
    Phrase,
    timeline::{Question, TimelineFooter, is_sparse},
};

use super::{
    fan_out::step,
    fixture::{Fixture, lines},
    records::{Record, WORDS, record},
    removals::{begin_purge, remove, start_compactor, until, until_removed},
    summaries,
};

/// After the fixture's start, which is a midnight.
const DENSE: TimeRange = TimeRange {
    min: -20 * SECOND,
    max: 40 * SECOND,
};

async fn with_timelines(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed).await;
    (fixture.summarizes, fixture.writes_timelines) = (true, true);
    fixture.rows_per_second = Some(1e6);
    fixture
}

/// Random records of some times after the fixture's start.
fn records(fixture: &mut Fixture, signal: Signal, rows: usize, times: TimeRange) -> Vec<Record> {
    let (min, max) = (fixture.start + times.min, fixture.start + times.max);
    let one = |_| record(&mut fixture.random, signal, TimeRange { min, max }, 1_000);
    (0..rows).map(one).collect()
}

async fn summarize(fixture: &mut Fixture, signal: Signal, records: Vec<Record>) {
    let flushed = fixture.commit(signal, records).await;
    fixture.merge(vec![flushed.into()], false).await;
}

fn time_of(record: &Record) -> Nanos {
    match record {
        Record::Log(_, log) => log.time,
        Record::Span(_, span) => span.start,
    }
}

fn log(service: &'static str, time: Nanos, body: &'static str) -> Record {
    let origin = Origin {
        resource: vec![("service.name".into(), service.into())],
        ..Origin::default()
    };
    let log = Log {
        time,
        body: body.into(),
        ..Log::default()
    };
    Record::Log(origin, log)
}

fn query(fixture: &mut Fixture) -> String {
    let random = &mut fixture.random;
    // On a row, a nanosecond after it, or at the start of its microsecond or its second.
    let [from, to] = [(); 2].map(|()| {
        let time = time_of(fixture.records.choose(random).unwrap()) - fixture.start;
        let unit = *[1, 1, 1_000, 1_000, SECOND].choose(random).unwrap();
        time - time.rem_euclid(unit) + random.random_range(0..2) * Nanos::from(unit == 1)
    });
    let signal = *[Signal::Logs, Signal::Logs, Signal::Spans]
        .choose(random)
        .unwrap();
    let [one, other] = [(); 2].map(|()| WORDS.choose(random).unwrap());
    let filter = match random.random_range(0..10) {
        0 => "true".to_owned(),
        1 if signal == Signal::Logs => format!("has_token(body, '{one} {other}') IS NOT TRUE"),
        2 => "NOT (host = 'api-1')".to_owned(),
        3..7 => summaries::test(random, signal, 0),
        _ => summaries::test(random, signal, 2),
    };
    let step = [
        "250 milliseconds",
        "1 second",
        "7 seconds",
        "10 seconds",
        "1 minute",
    ];
    let bin = format!(
        "date_bin(INTERVAL '{}', time)",
        step.choose(random).unwrap()
    );
    let [severity, own] = match signal {
        Signal::Logs => ["level", "resource['version']"],
        Signal::Spans => ["status", "name"],
    };
    let keys = [
        "service",
        &bin,
        severity,
        own,
        "host",
        "attributes['code']",
        "attributes['ref']",
    ];
    let (one, other) = (
        keys.choose(random).unwrap(),
        keys[..4].choose(random).unwrap(),
    );
    let measures = [
        "count(*)",
        "count(*)",
        "count(host)",
        "max(attributes['code'])",
    ];
    let percentile = match signal == Signal::Spans && random.random_bool(0.4) {
        true => ", approx_percentile_cont(duration_ns, 0.7) AS p",
        false => "",
    };
    format!(
        "SELECT {one} AS a, {other} AS b, {}{percentile} FROM {}
         WHERE time >= {} AND time < {} AND {filter} GROUP BY 1, 2 ORDER BY 1, 2",
        measures.choose(random).unwrap(),
        signal.name(),
        fixture.time(from.min(to)),
        fixture.time(from.max(to)),
    )
}

/// Through late rows, midnight, rows that have no timeline or no summary, both kinds of merge, and a lost
/// timeline. Returns for how many answers timelines counted an edge, and for how many of those all its services.
pub async fn check(seed: u64) -> [usize; 2] {
    let mut fixture = with_timelines(seed).await;
    let late = TimeRange {
        min: -5 * MINUTE,
        max: 5 * MINUTE,
    };
    for (signal, (rows, times)) in iproduct!(Signal::ALL, [(9_000, DENSE), (700, late)].repeat(3)) {
        let records = records(&mut fixture, signal, rows, times);
        summarize(&mut fixture, signal, records).await;
    }
    let (mut plain, mut counted) = (fixture.plain(), [0; 2]);
    for round in 0..300 {
        for signal in Signal::ALL.into_iter().filter(|_| round % 40 == 39) {
            let mut timelines = fixture.entries(signal, Kind::Timeline).await;
            timelines.retain(|it| it.times.hull().min >= fixture.start);
            let few = records(&mut fixture, signal, 3, DENSE);
            match round / 40 {
                0 | 1 => {
                    timelines.retain(|it| is_sparse(it) == (round < 40));
                    assert_eq!(fixture.merge(timelines, false).await.len(), 1);
                }
                2 => _ = fixture.commit(signal, few).await,
                3 | 4 => {
                    (fixture.summarizes, fixture.writes_timelines) = (round / 40 == 4, false);
                    summarize(&mut fixture, signal, few).await;
                }
                5 => _ = fixture.merge(timelines, false).await,
                _ => (fixture.store.delete(&[timelines[0].object.clone()]).await).unwrap(),
            }
            plain = fixture.plain();
        }
        let sql = query(&mut fixture);
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert!(fixture.lines(&sql).await == expected, "seed {seed}: {sql}");
        let explained = fixture
            .lines(&format!("EXPLAIN ANALYZE {sql}"))
            .await
            .concat();
        let has = |name| explained.contains(name) && step(&explained, name) > 0;
        if has("timeline_edges_counted") {
            counted[0] += 1;
            counted[1] += usize::from(!has("timeline_services_scanned"));
        }
    }
    counted
}

#[tokio::test(flavor = "multi_thread")]
async fn timelines_answer_as_rows_do() {
    let seeds = std::env::var("STRATUM_QUERY_SEEDS").map_or(2, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let [counted, alone] = check(seed).await;
        assert!(
            counted > 120 && alone > 30,
            "{counted} edges, {alone} alone"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_of_all_services_opens_no_data_file_and_a_later_bound_reads_only_the_pages_that_are_cut()
 {
    let mut fixture = with_timelines(1).await;
    for signal in Signal::ALL {
        let records = records(
            &mut fixture,
            signal,
            60_000,
            TimeRange::window(0, 30 * SECOND),
        );
        summarize(&mut fixture, signal, records).await;
    }
    let plain = fixture.plain();
    for (output, rows) in [
        ("service, count(*)", "logs WHERE true"),
        ("level, count(*)", "logs WHERE has_token(body, 'timeout')"),
        (
            "service, count(*)",
            "logs WHERE has_token(body, 'card declined') IS NOT TRUE",
        ),
        (
            "level, count(*)",
            "logs WHERE (host = 'api-1' OR attributes['code'] = '404')",
        ),
        ("name, count(*)", "spans WHERE true"),
        (
            "service, approx_percentile_cont(duration_ns, 0.95)",
            "spans WHERE true",
        ),
    ] {
        let sql = |millis: Nanos| {
            let from = fixture.time(millis * (SECOND / 1000));
            format!("SELECT {output} FROM {rows} AND time >= {from} GROUP BY 1 ORDER BY 1")
        };
        let (first, later) = (sql(1_301), sql(1_402));
        let answer = fixture.sql(&first).await.unwrap();
        let expected = lines(&plain.sql(&first).await.unwrap().collect().await.unwrap());
        assert_eq!(lines(&answer.value.batches), expected, "{first}");
        assert_eq!(answer.stats.files_read, 0, "{first}");
        let explained = fixture
            .lines(&format!("EXPLAIN ANALYZE {later}"))
            .await
            .concat();
        // Of five. The end of the period cuts one too, since these rows are thin.
        assert!(step(&explained, "timeline_pages_read") <= 2, "{later}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_phrase_needs_its_words_in_a_row_and_what_stands_between_them() {
    let mut fixture = with_timelines(1).await;
    let bodies = [
        "timed out",
        "Timed  out",
        "timed-out, TIMED",
        "out timed",
        "timed 17 out",
        "timed timed out out",
        "it timed. out: timed out—réussi",
        "status 503",
        "status: 503 status 5030",
        r#"{"msg":"timed\nout"}"#,
        "\x1b[31mtimed\x1b[0m out",
        "支付失败",
        "",
        " -- ",
    ];
    let start = fixture.start;
    let rows = (1..)
        .zip(bodies)
        .map(|(at, it)| log(it, start + at * 2_000, it));
    summarize(&mut fixture, Signal::Logs, rows.collect()).await;
    let (plain, from) = (fixture.plain(), fixture.time(1_000));
    let more = [
        "timed",
        "out out",
        "timed timed",
        "out—réussi",
        "支付",
        "支失",
        "timed\nout",
    ];
    let numberless = bodies[..8].iter().filter(|it| !it.contains("17"));
    for phrase in numberless.chain(&more) {
        let sql = format!(
            "SELECT service, count(*) FROM logs WHERE time >= {from} AND has_token(body, '{phrase}')
             GROUP BY 1 ORDER BY 1"
        );
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        let answer = fixture.sql(&sql).await.unwrap();
        assert_eq!(lines(&answer.value.batches), expected, "{sql}");
        assert_eq!(answer.stats.files_read, 0, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_service_whose_values_are_hidden_is_scanned() {
    let mut fixture = with_timelines(1).await;
    let start = fixture.start;
    // Numbers that never repeat are a measurement, whose values are not kept.
    let sized = |size| {
        let mut record = log("api", start + SECOND, "sent");
        if let Record::Log(_, log) = &mut record {
            log.attributes.push(("size".into(), Value::Int(size)));
        }
        record
    };
    let rows = (0..40)
        .map(sized)
        .chain([log("cart", start + SECOND, "sent")]);
    summarize(&mut fixture, Signal::Logs, rows.collect()).await;
    let sql = format!(
        "SELECT service, count(*) FROM logs WHERE time >= {} AND attributes['size'] = '7' GROUP BY 1",
        fixture.time(SECOND / 2)
    );
    assert_eq!(fixture.lines(&sql).await, ["api | 1"]);
    let explained = fixture
        .lines(&format!("EXPLAIN ANALYZE {sql}"))
        .await
        .concat();
    assert_eq!(step(&explained, "timeline_services_scanned"), 1);
}

/// Whether the postings of a timeline have a word.
async fn has_word(fixture: &Fixture, timeline: &Entry, word: &str) -> bool {
    let read = async |extents: &[_]| {
        let reads = &Default::default();
        (fixture.store.read(&timeline.object, extents, reads).await).unwrap()
    };
    let footer = TimelineFooter::decode(timeline, &read(&[timeline.footer]).await[0]).unwrap();
    let (question, mut has) = (
        Question::new(&[Phrase::new(word).unwrap()], Vec::new(), false),
        false,
    );
    for section in &footer.sections {
        let classes = question.classify(section, &read(&question.extents(section)).await);
        has |= classes.unwrap().unwrap().has_phrase(1, 0);
    }
    has
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_drops_the_timelines_that_have_its_words_and_no_new_one_repeats_a_row() {
    let mut fixture = with_timelines(1).await;
    for minute in [0, 10] {
        let times = TimeRange::window(minute * MINUTE, MINUTE);
        let mut records = records(&mut fixture, Signal::Logs, 3_000, times);
        records.extend((minute == 0).then(|| log("api", fixture.start + 5 * SECOND, "hunter")));
        summarize(&mut fixture, Signal::Logs, records).await;
    }
    let before = fixture.entries(Signal::Logs, Kind::Timeline).await;
    assert!(has_word(&fixture, &before[0], "hunter").await);
    assert!(!has_word(&fixture, &before[1], "hunter").await);

    let (plain, _compactor) = (fixture.plain(), start_compactor(&fixture));
    let is_secret = Predicate::Matches(Fixed::Body.into(), Pattern::Tokens("hunter".into()));
    remove(&plain, Signal::Logs, &is_secret).await;
    begin_purge(&fixture, Signal::Logs, is_secret).await;
    until_removed(&fixture).await;
    for is_derived_again in [false, true] {
        until(&fixture, "the summaries are replaced", |it| {
            let mut all = it.entries(
                &Tenant::default(),
                Signal::Logs,
                Kind::Summary,
                TimeRange::ALL,
            );
            !is_derived_again || all.all(|it| it.rederiving.is_none())
        })
        .await;
        assert_eq!(
            fixture.entries(Signal::Logs, Kind::Timeline).await,
            before[1..]
        );
        for from in [SECOND / 2, 10 * MINUTE + SECOND / 2] {
            let sql = format!(
                "SELECT service, count(*) FROM logs WHERE time >= {} GROUP BY 1 ORDER BY 1",
                fixture.time(from)
            );
            let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
            assert_eq!(fixture.lines(&sql).await, expected, "{sql}");
        }
    }
}

/// Commits so many logs of 20 s, which begin so long `after` the fixture's start, and waits for a compactor.
async fn have_summarized(fixture: &mut Fixture, rows: Nanos, after: Nanos) {
    let (start, tenant) = (fixture.start + after, &Tenant::default());
    let one = |at| log("api", start + at * (20 * SECOND / rows), "timed out");
    fixture
        .commit(Signal::Logs, (0..rows).map(one).collect())
        .await;
    until(fixture, "they are summarized", |it| {
        (it.unsummarized(tenant, Signal::Logs, TimeRange::ALL))
            .next()
            .is_none()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compactor_gives_timelines_to_dense_rows_and_their_late_ones_and_drops_a_lost_one() {
    let mut fixture = Fixture::new(1).await;
    let tenant = &Tenant::default();
    let _compactor = start_compactor(&fixture);
    for (rows, after) in [(620_000, 0), (200, 0), (200, 10 * MINUTE)] {
        have_summarized(&mut fixture, rows, after).await;
    }
    let rows = |all: &[Arc<Entry>]| all.iter().map(|it| it.rows).sum::<u64>();
    let timelines = fixture.entries(Signal::Logs, Kind::Timeline).await;
    assert_eq!(rows(&timelines), 620_200);
    let sql = format!(
        "SELECT count(*) FROM logs WHERE time >= {} AND has_token(body, 'timed')",
        fixture.time(3 * SECOND + 1_000)
    );
    let expected = lines(
        &fixture
            .plain()
            .sql(&sql)
            .await
            .unwrap()
            .collect()
            .await
            .unwrap(),
    );
    let objects = timelines.iter().map(|it| it.object.clone()).collect_vec();
    fixture.store.delete(&objects).await.unwrap();
    assert_eq!(fixture.lines(&sql).await, expected);
    until(&fixture, "a lost one is dropped", |it| {
        let left = it.entries(tenant, Signal::Logs, Kind::Timeline, TimeRange::ALL);
        rows(&left.collect_vec()) < 620_200
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_timeline_is_written_below_its_feature_level() {
    let store = Store::in_memory();
    let config = stratum_catalog::Config {
        new_store_level: Level::OLDEST_WRITTEN,
        ..Default::default()
    };
    let catalog = Catalog::start(store.clone(), config, Default::default());
    let catalog = catalog.await.unwrap();
    catalog.ready().await;
    let mut fixture = Fixture {
        catalog,
        store,
        ..Fixture::new(1).await
    };
    let _compactor = start_compactor(&fixture);
    have_summarized(&mut fixture, 620_000, 0).await;
    assert_eq!(fixture.entries(Signal::Logs, Kind::Timeline).await, []);
}
