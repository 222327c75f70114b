//! Answers from the window equal those of plain scans, whatever its homes hold or do.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rand::{Rng, seq::IndexedRandom};
use stratum_format::{Column, Fixed};
use stratum_model::{DAY, Kind, Log, MINUTE, Origin, SECOND, Signal, TimeRange, Value};
use stratum_store::{Store, faulty::FaultyStore};
use tokio::{task::JoinSet, time::sleep};

use super::{
    fixture::{Fixture, config},
    peers::Conduct::*,
    random::{check, compare, disturb, for_each_seed, pick, time},
    records::{Record, SERVICES, id_text, record},
};
use crate::{Config, Engine};

const IDS: u64 = 20_000;
const COUNT: &str =
    "SELECT service, count(*) FROM logs WHERE has_token(body, 'card') GROUP BY 1 ORDER BY 1";

pub fn with_window(window_bytes: usize) -> Config {
    Config {
        window_bytes,
        ..config()
    }
}

/// One that blocks can decide.
fn predicate(fixture: &mut Fixture, signal: Signal, depth: u32) -> String {
    if depth > 0 && fixture.random.random_bool(0.7) {
        let [one, other] = [(); 2].map(|()| predicate(fixture, signal, depth - 1));
        let forms = [
            format!("({one} AND {other})"),
            format!("({one} OR {other})"),
            format!("(NOT ({one}))"),
            format!("(({one}) IS NOT TRUE)"),
        ];
        return forms.choose(&mut fixture.random).unwrap().clone();
    }
    let service = pick(fixture, &SERVICES);
    let words = [
        "timeout",
        "card",
        "declined",
        "RÉUSSI",
        "ok",
        "read_timeout",
        "42",
    ];
    let [word, next] = [(); 2].map(|()| pick(fixture, &words));
    let mut tests = vec![
        format!("service = '{service}'"),
        format!("host = '{service}-1'"),
        format!(
            "attributes['ref'] = '{}'",
            id_text(fixture.random.random_range(0..IDS))
        ),
        format!("host > '{service}'"),
        format!("time < {}", time(fixture)),
        "TRY_CAST(attributes['code'] AS BIGINT) >= 404".to_owned(),
        "coalesce(attributes['version'], resource['version']) = '1.1'".to_owned(),
        "coalesce(attributes['code'], resource['version']) IN ('1.1', '500')".to_owned(),
    ];
    tests.extend(match signal {
        Signal::Logs => [
            "level IN ('WARN', 'ERROR')".to_owned(),
            format!("has_token(body, '{word}')"),
            format!("has_token(body, '{word} {next}')"),
        ],
        Signal::Spans => {
            ["status = 'ERROR'", "duration_ns > 70000", "name = 'query'"].map(Into::into)
        }
    });
    tests.choose(&mut fixture.random).unwrap().clone()
}

fn query(fixture: &mut Fixture) -> String {
    let signal = *Signal::ALL.choose(&mut fixture.random).unwrap();
    let side = pick(fixture, &[">=", "<"]);
    let (bound, filter) = (time(fixture), predicate(fixture, signal, 3));
    let rows = format!("{} WHERE time {side} {bound} AND {filter}", signal.name());
    let bin = "date_bin(INTERVAL '7 minutes', time)";
    let keys = [
        "service",
        "host",
        "attributes['code']",
        "attributes['ref']",
        "coalesce(attributes['version'], resource['version'], attributes['rare.7'])",
        bin,
        bin,
    ];
    let [key, other] = [(); 2].map(|()| pick(fixture, &keys));
    let (order, limit) = (
        pick(fixture, &["ASC", "DESC"]),
        pick(fixture, &["1", "300"]),
    );
    let mut queries = vec![
        format!("SELECT count(*) FROM {rows}"),
        format!("SELECT {key}, count(*) FROM {rows} GROUP BY 1 ORDER BY 1"),
        format!(
            "SELECT {key} AS a, {other} AS b, count(host) FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2"
        ),
        format!("SELECT time, span_id FROM {rows} ORDER BY time {order}, span_id LIMIT {limit}"),
    ];
    if signal == Signal::Spans {
        let p90 = "approx_percentile_cont(duration_ns, 0.9)";
        queries.extend([
            format!("SELECT {key}, count(*), {p90} FROM {rows} GROUP BY 1 ORDER BY 1"),
            format!("SELECT {key}, sum(duration_ns), {p90} FROM {rows} GROUP BY 1 ORDER BY 1"),
            format!("SELECT duration_ns, span_id FROM {rows} ORDER BY 1 DESC, 2 LIMIT {limit}"),
        ]);
    }
    queries.choose(&mut fixture.random).unwrap().clone()
}

/// For an odd seed its times are ahead of the clock, and so recent however slowly the test runs.
async fn new_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed).await;
    fixture.start += (seed % 2) as i64 * 3 * DAY;
    fixture
}

async fn flushed_logs() -> Fixture {
    let mut fixture = new_fixture(1).await;
    for minute in 0..60 {
        fixture
            .flush(Signal::Logs, 300, minute..minute + 1, IDS)
            .await;
    }
    fixture
}

/// How many files the window answers for, and how many requests the bucket gets.
async fn cost(fixture: &Fixture, sql: &str) -> (usize, u64) {
    let answer = fixture
        .sql(&format!("EXPLAIN ANALYZE {sql}"))
        .await
        .unwrap();
    let plan = super::fixture::lines(&answer.value.batches).concat();
    let count = plan.split_once("files_in_window=").map_or("0", |it| it.1);
    let count = count.split(|it: char| !it.is_ascii_digit()).next().unwrap();
    (count.parse().unwrap(), answer.stats.requests)
}

#[tokio::test(flavor = "multi_thread")]
async fn any_answer_equals_a_full_scan_however_little_the_window_holds() {
    let check = |(seed, window_bytes)| async move {
        let mut fixture = new_fixture(seed).await;
        fixture.fan_out_with([], with_window(window_bytes));
        check(fixture).await;
    };
    JoinSet::from_iter([(70, 1 << 30), (71, 1 << 20), (72, 1 << 20), (73, 1 << 30)].map(check))
        .join_all()
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_from_fickle_homes_equal_full_scans_through_merges() {
    for_each_seed(check_with_fickle_homes).await;
}

pub async fn check_with_fickle_homes(seed: u64) {
    let mut fixture = new_fixture(seed + 7_000).await;
    let fickle = &[
        Sound, Sound, IsBusy, Sound, IsMisled, Sound, Sound, Sound, EndsEarly,
    ];
    let peers = [fixture.peer(&[Sound]).await, fixture.peer(fickle).await];
    fixture.fan_out_with(&peers, with_window(1 << 30));
    for (signal, file) in itertools::iproduct!(Signal::ALL, 0..12) {
        (fixture.has_late_rows, fixture.has_sentences) = (file % 2 == 0, file % 3 != 2);
        // One is larger than a block.
        let rows = [70_000, 1, 40].get(file as usize).unwrap_or(&2000);
        fixture.flush(signal, *rows, 10 * file..200, IDS).await;
    }
    let (plain, mut with_rows) = (fixture.plain(), 0);
    for round in 0..75 {
        if round % 10 == 9 {
            disturb(&mut fixture).await;
        }
        let sql = query(&mut fixture);
        with_rows += usize::from(compare(&fixture, &plain, &sql).await);
    }
    assert!(with_rows > 30, "only {with_rows} queries matched anything");
    assert_eq!(peers[0].failed.load(Relaxed), 0, "a home refused a task");
}

#[tokio::test(start_paused = true)]
async fn a_new_question_about_known_fields_reads_nothing() {
    let mut fixture = flushed_logs().await;
    fixture.fan_out_with([], with_window(1 << 30));
    // Even the first pays for no build.
    assert_eq!(cost(&fixture, COUNT).await, (60, 0));
    let other = COUNT.replace("'card'", "'card declined'");
    assert_eq!(cost(&fixture, &other).await, (60, 0));

    let absent = |id| {
        format!(
            "SELECT time FROM logs WHERE has_token(body, '{}')",
            id_text(id)
        )
    };
    cost(&fixture, &absent(2 * IDS)).await;
    assert_eq!(cost(&fixture, &absent(3 * IDS)).await, (60, 0));
}

#[tokio::test(start_paused = true)]
async fn new_files_are_built_ahead_of_queries_and_dropped_when_nobody_asks() {
    let mut fixture = flushed_logs().await;
    fixture.fan_out_with([], with_window(1 << 30));
    cost(&fixture, COUNT).await;
    fixture.flush(Signal::Logs, 300, 60..61, IDS).await;
    tokio::time::sleep(Duration::from_secs(30)).await;
    assert_eq!(cost(&fixture, COUNT).await, (61, 0));

    tokio::time::sleep(Duration::from_mins(6)).await;
    assert_eq!(fixture.engine.resources().window.bytes(), 0);
}

#[tokio::test]
async fn the_follower_goes_before_queries_however_old_they_are() {
    let mut fixture = flushed_logs().await;
    let config = Config {
        cores: 1,
        large_query_cpu: Duration::MAX,
        ..with_window(1 << 30)
    };
    fixture.fan_out_with([], config);
    cost(&fixture, COUNT).await;
    let (resources, mut hogs) = (fixture.engine.resources(), JoinSet::new());
    for _ in 0..10 {
        let account = resources.scheduler.open_account();
        account.raise_to(stratum_scan::Class::Person, Duration::from_hours(1000));
        account.clone().spawn::<()>(&mut hogs, async move {
            loop {
                drop(account.cpu_permit().await);
            }
        });
    }
    let bytes = resources.window.bytes();
    fixture.flush(Signal::Logs, 300, 60..61, IDS).await;
    let is_built = async {
        while resources.window.bytes() <= bytes {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(8), is_built)
        .await
        .expect("it starves");
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_meets_an_empty_window_scans_only_a_few_times() {
    let mut fixture = new_fixture(1).await;
    for minute in 0..2 {
        (fixture.flush(Signal::Logs, 60_000, minute..minute + 1, IDS)).await;
    }
    fixture.fan_out_with([], with_window(1 << 30));
    let count = |number| COUNT.replace("WHERE", &format!("WHERE host <> 'h{number}' AND"));
    let queries = Vec::from_iter((0..20).map(count));
    let costs = futures::future::join_all(queries.iter().map(|it| cost(&fixture, it))).await;
    let scans = costs.iter().filter(|it| it.0 == 0).count();
    assert!((1..10).contains(&scans), "{costs:?}");
}

#[tokio::test(start_paused = true)]
async fn a_window_that_is_too_small_holds_the_newest_files_and_fetches_no_others() {
    let (mut fixture, bucket) = (new_fixture(1).await, Arc::new(FaultyStore::default()));
    let store = Store::from_object_store(bucket.clone());
    for minute in 0..60 {
        let file = (fixture.flush(Signal::Logs, 3000, minute..minute + 1, IDS)).await;
        let bytes = fixture.store.get(&file.object, file.bytes).await.unwrap();
        store.put(&file.object, bytes).await.unwrap();
    }
    fixture.engine = Engine::new(fixture.catalog.clone(), store, with_window(3 << 20));
    for _ in 0..3 {
        assert!(compare(&fixture, &fixture.plain(), COUNT).await);
        sleep(Duration::from_secs(2)).await;
    }
    let held = cost(&fixture, COUNT).await.0;
    assert!((5..55).contains(&held), "{held} files");
    for _ in 0..10 {
        // It starts the count anew.
        bucket.limit_rate(Some(1e9));
        let (files, requests) = cost(&fixture, COUNT).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(files, held);
        assert_eq!(u64::from(bucket.served_and_refused().0), requests);
    }
    let start = fixture.time((60 - held as i64) * MINUTE);
    let newest = COUNT.replace("WHERE", &format!("WHERE time >= {start} AND"));
    assert_eq!(cost(&fixture, &newest).await, (held, 0));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_asked_about_the_newest_rows_builds_the_whole_last_minute() {
    let (mut fixture, bucket) = (new_fixture(1).await, Arc::new(FaultyStore::default()));
    let store = Store::from_object_store(bucket.clone());
    for minute in 0..4 {
        let file = (fixture.flush(Signal::Logs, 3000, minute..minute + 1, IDS)).await;
        let bytes = fixture.store.get(&file.object, file.bytes).await.unwrap();
        store.put(&file.object, bytes).await.unwrap();
    }
    let files = fixture.entries(Signal::Logs, Kind::Data).await;
    for object in fixture.merge(files[..3].to_vec(), false).await {
        let bytes = fixture.store.get(&object.object, object.bytes).await;
        store.put(&object.object, bytes.unwrap()).await.unwrap();
    }
    fixture.engine = Engine::new(fixture.catalog.clone(), store, with_window(1 << 30));
    let since = |minute| {
        let bound = fixture.time(minute * MINUTE);
        format!("SELECT count(DISTINCT host), count(*) FROM logs WHERE time >= {bound}")
    };
    let (newest, all) = (since(3), since(0));
    for _ in 0..2 {
        assert_eq!(cost(&fixture, &newest).await, (1, 0));
        sleep(Duration::from_secs(5)).await;
    }
    bucket.limit_rate(Some(1e9));
    assert_eq!(cost(&fixture, &all).await, (4, 0));
    assert_eq!(bucket.served_and_refused(), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn blocks_linger_for_the_queries_that_still_hold_their_files() {
    let mut fixture = flushed_logs().await;
    fixture.fan_out_with([], with_window(1 << 30));
    cost(&fixture, COUNT).await;
    let resources = fixture.engine.resources().clone();
    sleep(Duration::from_secs(1)).await;
    let bytes = resources.window.bytes();
    fixture.summarizes = true;
    let files = fixture.entries(Signal::Logs, Kind::Data).await;
    fixture.merge(files, false).await;
    sleep(Duration::from_secs(9)).await;
    assert_eq!(resources.window.bytes(), bytes);
    sleep(Duration::from_secs(83)).await;
    assert_eq!(resources.window.bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_large_file_gets_no_field_that_has_an_id_in_every_row() {
    let mut fixture = new_fixture(1).await;
    let log = |row: i64| {
        let fields = [
            ("request", format!("{:x}", fixture.random.random::<u64>())),
            ("zone", (row % 3).to_string()),
            ("sparse", row.to_string()),
        ];
        log(
            fixture.start + row,
            String::new(),
            &fields[..if row % 20 == 0 { 3 } else { 2 }],
        )
    };
    let logs = (0..9000).map(log).collect();
    fixture.commit(Signal::Logs, logs).await;
    fixture.fan_out_with([], with_window(1 << 30));
    for (key, files) in [("request", 0), ("zone", 1), ("sparse", 1)] {
        let sql = format!("SELECT attributes['{key}'], count(*) FROM logs GROUP BY 1 ORDER BY 1");
        assert!(compare(&fixture, &fixture.plain(), &sql).await);
        assert_eq!(cost(&fixture, &sql).await.0, files, "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn stored_sentences_spare_the_bodies_and_damaged_ones_cost_only_time() {
    let mut fixture = new_fixture(1).await;
    fixture.has_sentences = true;
    let file = fixture.flush(Signal::Logs, 70_000, 0..60, IDS).await;
    let whole = fixture.store.get(&file.object, file.bytes).await.unwrap();
    let footer = stratum_format::verify_checksums(&file, &whole).unwrap();
    let groups = footer.groups().len();
    let runs = (0..groups).flat_map(|it| [footer.sentences(0..it), footer.sentences(it..groups)]);
    let sentences = Vec::from_iter(runs.flatten());
    assert_eq!(sentences.len(), 2);
    let bodies = (0..groups).flat_map(|it| footer.extents(it, [&Column::Fixed(Fixed::Body)]));

    let plain = fixture.plain();
    for (damaged, files_in_window) in [(bodies.collect(), 1), (sentences, 0)] {
        let (store, mut bytes) = (Store::in_memory(), whole.to_vec());
        (damaged.iter()).for_each(|it| bytes[it.offset as usize] ^= 1);
        store.put(&file.object, bytes.into()).await.unwrap();
        fixture.engine = Engine::new(fixture.catalog.clone(), store, with_window(1 << 30));
        for phrase in ["card", "card declined", "RÉUSSI", "read_timeout"] {
            assert!(compare(&fixture, &plain, &COUNT.replace("card", phrase)).await);
        }
        assert_eq!(cost(&fixture, COUNT).await.0, files_in_window);
    }
}

/// So few rows of a block are tested one by one, and their words are found by skips.
#[tokio::test(flavor = "multi_thread")]
async fn the_rows_of_one_service_among_many_equal_a_full_scan() {
    let mut fixture = new_fixture(1).await;
    for (signal, has_late_rows) in itertools::iproduct!(Signal::ALL, [false, true]) {
        let times = TimeRange::window(fixture.start, 200 * MINUTE);
        let mut records =
            Vec::from_iter((0..30_000).map(|_| record(&mut fixture.random, signal, times, IDS)));
        for (row, Record::Log(origin, _) | Record::Span(origin, _)) in (0..).zip(&mut records) {
            let name = Value::Text(format!("s{}", row % 40).into());
            origin.resource.retain(|it| it.0 != "service.name");
            origin.resource.push(("service.name".into(), name));
        }
        fixture.has_late_rows = has_late_rows;
        fixture.commit(signal, records).await;
    }
    fixture.fan_out_with([], with_window(1 << 30));
    let (plain, mut with_rows, mut in_window) = (fixture.plain(), 0, 0);
    for round in 0..80 {
        let named = format!("WHERE service IN ('s{}', 's{}') AND", round % 40, round / 2);
        let sql = query(&mut fixture).replace("WHERE", &named);
        with_rows += usize::from(compare(&fixture, &plain, &sql).await);
        in_window += usize::from(cost(&fixture, &sql).await.0 > 0);
    }
    assert!(with_rows > 30 && in_window > 30, "{with_rows}, {in_window}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recent_edge_of_summarized_files_comes_from_the_window() {
    let mut fixture = Fixture::new(2).await;
    fixture.fan_out_with([], with_window(1 << 30));
    // Ahead of the clock, so that they are recent however slowly the test runs.
    let times = TimeRange::window(fixture.catalog.clock().unwrap().now + 9 * MINUTE, MINUTE);
    let records = (0..5000).map(|_| record(&mut fixture.random, Signal::Logs, times, IDS));
    let records = records.collect();
    fixture.commit(Signal::Logs, records).await;
    (fixture.summarizes, fixture.rows_per_second) = (true, Some(1e6));
    fixture
        .merge(fixture.entries(Signal::Logs, Kind::Data).await, false)
        .await;

    let edge = fixture.time(times.min + 13 * SECOND + 5 - fixture.start);
    let sql = COUNT.replace("WHERE", &format!("WHERE time >= {edge} AND"));
    assert!(compare(&fixture, &fixture.plain(), &sql).await);
    assert_eq!(cost(&fixture, &sql).await.0, 1);
}

#[tokio::test(start_paused = true)]
async fn flushed_files_stand_in_for_merged_ones_unless_a_swap_took_rows_away() {
    let mut fixture = flushed_logs().await;
    fixture.fan_out_with([], with_window(1 << 30));
    let sql = format!(
        "SELECT count(DISTINCT host), count(*) FROM logs WHERE time >= {}",
        fixture.time(0)
    );
    let expected = fixture.lines(&sql).await;
    let files = async || fixture.entries(Signal::Logs, Kind::Data).await;
    for inputs in [20, 2] {
        for some in files().await.chunks(inputs) {
            fixture.merge(some.to_vec(), false).await;
        }
        assert_eq!(cost(&fixture, &sql).await, (60, 0));
        assert_eq!(fixture.lines(&sql).await, expected);
    }
    // A leader that is starved makes every snapshot stale, just when scans can least be afforded.
    let (stale, tenant) = (
        fixture.catalog.local_snapshot().unwrap(),
        Default::default(),
    );
    let stand_ins = (fixture.catalog).before_merges(&stale, &tenant, Signal::Logs, TimeRange::ALL);
    assert!(stale.is_stale() && stand_ins.len() == 60);

    let last = files().await.pop().unwrap();
    fixture.catalog.swap(vec![last], Vec::new()).await.unwrap();
    assert!(fixture.lines(&sql).await[0].ends_with(" | 12000"));
}

/// One of those that `EXPLAIN ANALYZE` shows.
async fn counter(fixture: &Fixture, sql: &str, name: &str) -> usize {
    let answer = fixture.sql(&format!("EXPLAIN ANALYZE {sql}")).await;
    let plan = super::fixture::lines(&answer.unwrap().value.batches).concat();
    let count = (plan.split_once(&format!("{name}="))).map_or("0", |it| it.1);
    let count = count.split(|it: char| !it.is_ascii_digit()).next();
    count.unwrap().parse().unwrap()
}

/// A minute of flushes with late rows, merged, in a window that has room for only some of them.
async fn half_held_minute(seed: u64, window_bytes: usize) -> Fixture {
    let mut fixture = new_fixture(2 * seed + 1).await;
    (fixture.has_late_rows, fixture.rows_per_second) = (true, Some(1e6));
    for second in 0..60 {
        let mut records = Vec::new();
        for row in 0..3000 {
            let late = if row % 200 == 9 {
                fixture.random.random_range(0..=second)
            } else {
                0
            };
            let times = TimeRange::window(fixture.start + (second - late) * SECOND, SECOND);
            records.push(record(&mut fixture.random, Signal::Logs, times, IDS));
        }
        fixture.commit(Signal::Logs, records).await;
    }
    let files = fixture.entries(Signal::Logs, Kind::Data).await;
    for (number, some) in files.chunks(20).enumerate() {
        fixture.summarizes = number < seed as usize % 3;
        fixture.merge(some.to_vec(), false).await;
    }
    fixture.fan_out_with([], with_window(window_bytes));
    fixture
}

#[tokio::test(start_paused = true)]
async fn a_window_that_holds_half_of_the_last_minute_answers_for_that_half() {
    let fixture = half_held_minute(0, 3 << 20).await;
    let sql = format!(
        "SELECT date_bin(INTERVAL '1 second', time), count(*) FROM logs
         WHERE time >= {} AND has_token(body, 'card') GROUP BY 1 ORDER BY 1",
        fixture.time(0)
    );
    for _ in 0..3 {
        assert!(compare(&fixture, &fixture.plain(), &sql).await);
        sleep(Duration::from_secs(2)).await;
    }
    let held = counter(&fixture, &sql, "files_in_window").await;
    assert!((5..45).contains(&held), "{held} files");
    assert_eq!(counter(&fixture, &sql, "window_cuts_at_horizon").await, 1);
    assert!(counter(&fixture, &sql, "files_opened").await <= 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_equal_full_scans_wherever_the_stand_ins_are_cut() {
    let cuts = JoinSet::from_iter((0..3).map(check_cuts)).join_all().await;
    assert!(cuts.iter().sum::<usize>() > 20, "{cuts:?}");
}

/// Returns how many answers were partly the stand-ins' and partly the snapshot's.
pub async fn check_cuts(seed: u64) -> usize {
    let mut fixture = half_held_minute(seed, (3 + seed as usize % 3) << 20).await;
    let (plain, mut cuts) = (fixture.plain(), 0);
    // So many want its files that they are built, until there is no room.
    let fill = COUNT.replace("WHERE", &format!("WHERE time >= {} AND", fixture.time(0)));
    for _ in 0..10 {
        fixture
            .lines(&fill.replace("count(*)", "count(DISTINCT host)"))
            .await;
    }
    for _ in 0..30 {
        let bound = fixture.random.random_range(0..30 * SECOND);
        let test = pick(
            &mut fixture,
            &[
                "has_token(body, 'card')",
                "host > 'cart'",
                "service = 'cart'",
            ],
        );
        let rows = format!("logs WHERE time >= {} AND {test}", fixture.time(bound));
        let bin = |seconds| format!("date_bin(INTERVAL '{seconds} seconds', time)");
        let limit = pick(&mut fixture, &["1", "300", "9000"]);
        let queries = [
            format!("SELECT service, count(*) FROM {rows} GROUP BY 1 ORDER BY 1"),
            format!("SELECT count(DISTINCT service), max(time) FROM {rows}"),
            format!(
                "SELECT {}, count(*) FROM {rows} GROUP BY 1 ORDER BY 1",
                bin(2)
            ),
            format!(
                "SELECT {}, count(*) FROM {rows} GROUP BY 1 ORDER BY 1",
                bin(10)
            ),
            format!("SELECT time, span_id FROM {rows} ORDER BY 1, 2 LIMIT {limit}"),
            format!("SELECT time, span_id FROM {rows} ORDER BY 1 DESC, 2 LIMIT {limit}"),
        ];
        let sql = queries.choose(&mut fixture.random).unwrap();
        compare(&fixture, &plain, sql).await;
        let is_cut = counter(&fixture, sql, "window_cuts_at_horizon").await > 0;
        cuts += usize::from(is_cut && counter(&fixture, sql, "files_in_window").await > 0);
    }
    cuts
}

#[tokio::test(start_paused = true)]
async fn late_rows_take_one_small_read_of_each_flushed_file() {
    let mut fixture = new_fixture(2).await;
    fixture.has_late_rows = true;
    for _ in 0..5 {
        let minute = |row| fixture.start + if row % 200 == 9 { 0 } else { 30 * MINUTE };
        let times = Vec::from_iter((0..6000).map(|row| TimeRange::window(minute(row), SECOND)));
        let records = times
            .into_iter()
            .map(|it| record(&mut fixture.random, Signal::Logs, it, IDS));
        let records = records.collect();
        fixture.commit(Signal::Logs, records).await;
    }
    fixture.fan_out_with([], with_window(1 << 30));
    let sql = COUNT.replace(
        "WHERE",
        &format!("WHERE time < {} AND", fixture.time(MINUTE)),
    );
    let stats = fixture.sql(&sql).await.unwrap().stats;
    assert!(
        stats.requests <= 5 && stats.bytes_read < stats.bytes_total / 10,
        "{stats:?}"
    );
    assert_eq!(
        cost(&fixture, &sql.replace("service", "host")).await,
        (5, 0)
    );
    assert!(compare(&fixture, &fixture.plain(), &sql).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_files_of_a_lost_home_go_to_the_next() {
    let mut fixture = flushed_logs().await;
    let peers = [
        fixture.peer(&[IsKilled]).await,
        fixture.peer(&[IsPaused]).await,
    ];
    let config = Config {
        peer_timeout: Duration::from_millis(100),
        ..with_window(1 << 30)
    };
    fixture.fan_out_with(&peers, config);
    assert!(compare(&fixture, &fixture.plain(), COUNT).await);
    assert_eq!(cost(&fixture, COUNT).await.0, 60);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_count_follows_its_bounds_and_the_new_files() {
    let mut fixture = flushed_logs().await;
    let peers = [fixture.peer(&[Sound]).await];
    fixture.fan_out_with(&peers, with_window(1 << 30));
    // In seconds. The first five cut the same two files.
    for (from, to) in [
        (70, 3001),
        (70, 3001),
        (70, 3033),
        (100, 3033),
        (83, 3033),
        (0, 4000),
    ]
    .repeat(2)
    {
        if from == 0 {
            fixture.flush(Signal::Logs, 300, 0..60, IDS).await;
        }
        let [from, to] = [from, to].map(|it| fixture.time(it * SECOND));
        let sql = COUNT.replace(
            "WHERE",
            &format!("WHERE time >= {from} AND time < {to} AND"),
        );
        let expected = fixture.plain().sql(&sql).await.unwrap().collect().await;
        assert_eq!(
            fixture.lines(&sql).await,
            super::fixture::lines(&expected.unwrap()),
            "{sql}"
        );
    }
}

fn log(time: i64, body: String, attributes: &[(&'static str, String)]) -> Record {
    let attributes = attributes.iter().cloned();
    let log = Log {
        time,
        body: Value::Text(body.into()),
        attributes: Vec::from_iter(attributes.map(|it| (it.0.into(), Value::Text(it.1.into())))),
        ..Log::default()
    };
    Record::Log(Origin::default(), log)
}

/// Templates hide a token such as `db` only after some others.
#[tokio::test(flavor = "multi_thread")]
async fn tokens_that_templates_may_hide_are_found_at_every_stage_of_their_rows() {
    let tokens = [
        "db", "dead", "de", "shard", "3", "503", "shop24", "status", "http", "deadbeef", "1234567",
    ];
    let text = |fixture: &mut Fixture, count_max: usize| {
        let mut text = pick(fixture, &tokens);
        for _ in 1..fixture.random.random_range(1..=count_max) {
            text += &(pick(fixture, &[" ", "-", ".", ":", "/", ": "]) + &pick(fixture, &tokens));
        }
        text
    };
    let mut fixture = new_fixture(2).await;
    // So few that they repeat, without which a file has no templates.
    let bodies = Vec::from_iter((0..150).map(|_| text(&mut fixture, 8)));
    let logs = (0..9000).map(|row| log(fixture.start + row as i64, bodies[row % 150].clone(), &[]));
    fixture.commit(Signal::Logs, logs.collect()).await;
    let plain = fixture.plain();
    for summarizes in [false, true, true] {
        fixture.fan_out_with([], with_window(1 << 30));
        for _ in 0..150 {
            let phrase = text(&mut fixture, 3);
            let sql = format!("SELECT count(*) FROM logs WHERE has_token(body, '{phrase}')");
            compare(&fixture, &plain, &sql).await;
        }
        fixture.summarizes = summarizes;
        let files = fixture.entries(Signal::Logs, Kind::Data).await;
        fixture.merge(files, false).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_texts_never_take_the_window_past_its_budget() {
    const BUDGET: usize = 4 << 20;
    for test in ["attributes['stack'] LIKE 'at%'", "has_token(body, 'at')"] {
        let mut fixture = new_fixture(1).await;
        for _ in 0..3 {
            let long = |row| {
                let word = (0..8).map(|_| fixture.random.random_range('g'..='z'));
                let text = format!("at {}", String::from_iter(word).repeat(1500));
                log(fixture.start + row, text.clone(), &[("stack", text)])
            };
            let logs = (0..500).map(long).collect();
            fixture.commit(Signal::Logs, logs).await;
        }
        fixture.fan_out_with([], with_window(BUDGET));
        let sql = format!("SELECT count(*) FROM logs WHERE {test}");
        assert_eq!(fixture.lines(&sql).await, ["1500"]);
        let bytes = fixture.engine.resources().window.bytes();
        assert!(bytes <= BUDGET, "{test}: {bytes} bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn more_groups_than_a_tally_holds_keep_their_own_rows() {
    let mut fixture = new_fixture(1).await;
    let log = |row: i64| {
        let pair = if row % 5 == 0 { 0 } else { row };
        let fields = [("client", pair / 700), ("server", pair % 700)];
        log(
            fixture.start + row,
            String::new(),
            &fields.map(|it| (it.0, it.1.to_string())),
        )
    };
    let logs = (0..300_000).map(log).collect();
    fixture.commit(Signal::Logs, logs).await;
    fixture.fan_out_with([], with_window(1 << 30));
    let sql = "SELECT attributes['client'], attributes['server'], count(*) FROM logs
               GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 2";
    // So large a file is built only once queries have kept asking for its fields.
    fixture
        .lines(&sql.replace("count(*)", "count(*), max(service)"))
        .await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(fixture.lines(sql).await, ["0 | 0 | 60000", "0 | 1 | 1"]);
    assert_eq!(cost(&fixture, sql).await.0, 1);
}
