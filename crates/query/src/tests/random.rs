use std::sync::atomic::Ordering::Relaxed;

use datafusion::prelude::SessionContext;
use rand::{Rng, seq::IndexedRandom};
use stratum_model::{DAY, Entry, HOUR, Kind, MINUTE, Part, SECOND, Signal};

use super::{
    fixture::{Fixture, lines},
    peers::Conduct::*,
    records::{SERVICES, WORDS, id_text, member_test, trace_id},
};

const IDS: u64 = 20_000;

pub fn pick(fixture: &mut Fixture, options: &[&str]) -> String {
    (*options.choose(&mut fixture.random).unwrap()).to_owned()
}

pub fn time(fixture: &mut Fixture) -> String {
    let unit = *[1, SECOND, MINUTE, HOUR]
        .choose(&mut fixture.random)
        .unwrap();
    let offset = fixture.random.random_range(-HOUR..4 * HOUR) / unit * unit;
    fixture.time(offset)
}

fn test(fixture: &mut Fixture, signal: Signal) -> String {
    if fixture.random.random_bool(0.15) {
        return member_test(&mut fixture.random, signal, IDS);
    }
    let (service, other) = (
        pick(fixture, &SERVICES),
        pick(fixture, &["cart", "b", "zz"]),
    );
    let comparison = pick(fixture, &["<", "<=", ">", ">=", "=", "<>"]);
    let (time, until) = (time(fixture), time(fixture));
    let number = fixture.random.random_range(0..IDS + IDS / 10);
    let (trace, id) = (trace_id(number), id_text(number));
    let mut tests = vec![
        format!("time {comparison} {time}"),
        format!("{time} {comparison} time"),
        format!("time BETWEEN {time} AND {until}"),
        format!("arrow_cast(time, 'Timestamp(s)') {comparison} arrow_cast({time}, 'Timestamp(s)')"),
        format!("service = '{service}'"),
        format!("service {comparison} '{other}'"),
        format!("service IN ('{service}', '{other}', 'x', 'y')"),
        format!("service LIKE '{}%'", &service[..2]),
        format!("host = '{service}-1'"),
        format!("resource['host.name'] = '{service}-2'"),
        "host IS NULL".to_owned(),
        "coalesce(resource['version'], '1.1') = '1.1'".to_owned(),
        format!("trace_id = '{trace}'"),
        format!(
            "trace_id IN ('{trace}', '{}', 'nonsense', '{}')",
            trace_id(number / 2),
            trace.to_string().to_uppercase()
        ),
        format!("attributes['ref'] = '{id}'"),
        format!("has_token(attributes['ref'], '{id}')"),
        format!("attributes['code'] {comparison} '404'"),
        format!("TRY_CAST(attributes['code'] AS INT) {comparison} 404"),
        format!("attributes['rare.{}'] IS NOT NULL", number % 400),
        format!("attributes['rare.{}'] = 'true'", number % 400),
    ];
    let word = pick(fixture, &WORDS);
    tests.extend(match signal {
        Signal::Logs => vec![
            format!("level {comparison} 'ERROR'"),
            "level = 'ERROR'".to_owned(),
            "level IN ('ERROR', 'FATAL')".to_owned(),
            "level IS NULL".to_owned(),
            format!("has_token(body, '{word}')"),
            format!("has_token(body, '{id}')"),
            format!("has_token(body, '{}')", id.to_lowercase()),
            format!(
                "has_token(body, '{}')",
                &id[id.find(['_', '-', '.']).unwrap()..]
            ),
            format!("has_token(body, '{word} id={id}')"),
            format!("body LIKE '%{}%'", &id[2..8]),
            format!("body LIKE '% id={id}%'"),
            format!("body LIKE '%{word} {}%'", pick(fixture, &WORDS)),
            format!("body = '{word} card'"),
            "has_token(body, 'absent')".to_owned(),
            format!("body ILIKE '%{word}%'"),
        ],
        Signal::Spans => vec![
            format!("status {comparison} 'ERROR'"),
            "status = 'ERROR'".to_owned(),
            format!("duration_ns {comparison} {}", 1u64 << (number % 36)),
            "name = 'charge' AND kind = 'CLIENT'".to_owned(),
        ],
    });
    tests.choose(&mut fixture.random).unwrap().clone()
}

fn predicate(fixture: &mut Fixture, signal: Signal, depth: u32) -> String {
    let part = |fixture: &mut Fixture| predicate(fixture, signal, depth - 1);
    match if depth == 0 {
        0
    } else {
        fixture.random.random_range(0..10)
    } {
        0..4 => test(fixture, signal),
        4..7 => format!("({} AND {})", part(fixture), part(fixture)),
        7..9 => format!("({} OR {})", part(fixture), part(fixture)),
        _ => format!("NOT ({})", part(fixture)),
    }
}

/// Each has one right answer, in one order.
pub fn query(fixture: &mut Fixture) -> String {
    let signal = *[Signal::Logs, Signal::Logs, Signal::Spans]
        .choose(&mut fixture.random)
        .unwrap();
    let outcome = if signal == Signal::Logs {
        "level"
    } else {
        "status"
    };
    // Often enough only what rollups can answer.
    let mut filter = match fixture.random.random_range(0..8) {
        0 => "true".to_owned(),
        1 => format!("{outcome} = 'ERROR'"),
        2 => format!("service = '{}'", pick(fixture, &SERVICES)),
        _ => predicate(fixture, signal, 2),
    };
    if fixture.random.random_bool(0.5) {
        filter = format!(
            "time >= {} AND time < {} AND {filter}",
            fixture.time(7 * MINUTE + 123),
            time(fixture)
        );
    }
    let rows = format!("{} WHERE {filter}", signal.name());
    let bin = pick(
        fixture,
        &[
            "1 second",
            "7 seconds",
            "1 minute",
            "5 minutes",
            "1 hour",
            "1 day",
        ],
    );
    let bins = [
        format!("date_bin(INTERVAL '{bin}', time)"),
        format!("date_bin(INTERVAL '{bin}', time)"),
        format!("date_bin(INTERVAL '{bin}', time, {})", time(fixture)),
        format!(
            "date_trunc('{}', time)",
            pick(fixture, &["millisecond", "second", "minute", "hour", "day"])
        ),
        format!(
            "date_part('{}', time)",
            pick(fixture, &["second", "minute", "hour"])
        ),
        "date_trunc('hour', time AT TIME ZONE 'Asia/Kolkata')".to_owned(),
        "CAST(time AS DATE)".to_owned(),
    ];
    let bin = bins.choose(&mut fixture.random).unwrap().clone();
    let key = pick(
        fixture,
        &[
            "service",
            outcome,
            "host",
            "resource['version']",
            "attributes['code']",
            "coalesce(member_text(attributes, 'code'), attributes['code'])",
            &bin,
        ],
    );
    let (order, limit) = (
        pick(fixture, &["DESC", "DESC", "ASC"]),
        pick(fixture, &["1", "20", "20 OFFSET 5", "3000"]),
    );
    let queries = [
        format!("SELECT count(*) FROM {rows}"),
        format!("SELECT {key}, count(*) FROM {rows} GROUP BY 1 ORDER BY 1"),
        format!(
            "SELECT {bin}, {outcome}, count(*), count(host) FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2"
        ),
        format!(
            "SELECT service, count(*) FILTER (WHERE {outcome} = 'ERROR'), sum(CASE WHEN {outcome} = 'ERROR' THEN 2 END), \
             count({outcome}) FROM {rows} GROUP BY 1 ORDER BY 1"
        ),
        format!(
            "SELECT {bin}, {outcome}, count(*), max(service) FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2"
        ),
        format!("SELECT service, min(time), max(time), count(*) FROM {rows} GROUP BY 1 ORDER BY 1"),
        format!("SELECT DISTINCT {key} FROM {rows} ORDER BY 1"),
        format!("SELECT count(DISTINCT {key}) FROM {rows}"),
        format!(
            "SELECT {key}, min(time), max(span_id), count(DISTINCT host) FROM {rows} GROUP BY 1 ORDER BY 1"
        ),
        format!(
            "SELECT count(service), count({outcome}), sum(n), max(n) FROM \
             (SELECT service, {outcome}, count(*) AS n FROM {rows} GROUP BY ROLLUP (service, {outcome}))"
        ),
        format!(
            "SELECT time, span_id, {key} AS k, trace_id FROM {rows} ORDER BY time {order}, span_id LIMIT {limit}"
        ),
        format!(
            "SELECT span_id, attributes, resource FROM {rows} ORDER BY time {order}, span_id LIMIT {limit}"
        ),
        format!("SELECT count(*) FROM (SELECT span_id FROM {rows} LIMIT {limit})"),
        format!(
            "SELECT attributes['code'], count(*) FROM (SELECT *, row_number() OVER (PARTITION BY service ORDER BY \
             span_id) AS n FROM {rows}) WHERE n < 9 GROUP BY 1 ORDER BY 1"
        ),
        format!(
            "SELECT s.attributes['code'], r.resource['version'], count(*) FROM (SELECT * FROM {rows}) r \
             JOIN spans s ON r.trace_id = s.trace_id WHERE s.status = 'ERROR' GROUP BY 1, 2 ORDER BY 1, 2"
        ),
        format!(
            "SELECT count(*) FROM logs WHERE time >= (SELECT max(time) FROM {rows}) AND level = 'INFO'"
        ),
        format!(
            "SELECT count(*), count(r.service), count(s.name) FROM (SELECT * FROM {rows}) r {} JOIN spans s USING (trace_id)",
            pick(fixture, &["INNER", "LEFT", "RIGHT", "FULL"])
        ),
        format!("SELECT count(*) FROM spans WHERE trace_id NOT IN (SELECT trace_id FROM {rows})"),
        format!("SELECT count(*) FROM spans WHERE trace_id IN (SELECT trace_id FROM {rows})"),
    ];
    queries.choose(&mut fixture.random).unwrap().clone()
}

/// Changes how the rows are stored, and not which there are.
pub async fn disturb(fixture: &mut Fixture) {
    let signal = *Signal::ALL.choose(&mut fixture.random).unwrap();
    let kind = *[
        Kind::Data,
        Kind::Data,
        Kind::Data,
        Kind::Index,
        Kind::Rollup,
        Kind::Summary,
    ]
    .choose(&mut fixture.random)
    .unwrap();
    let mut entries = fixture.entries(signal, kind).await;
    let Some(chosen) = entries.choose(&mut fixture.random).cloned() else {
        return;
    };
    if kind != Kind::Data && fixture.random.random_bool(0.15) {
        let whole = fixture
            .store
            .get(&chosen.object, chosen.bytes)
            .await
            .unwrap();
        fixture
            .store
            .delete(std::slice::from_ref(&chosen.object))
            .await
            .unwrap();
        for _ in 0..10 {
            let sql = query(fixture);
            compare(fixture, &fixture.plain(), &sql).await;
        }
        fixture.catalog.rederive(&chosen).await.unwrap();
        // There is no compactor here to replace it.
        return fixture.store.put(&chosen.object, whole).await.unwrap();
    }
    let day = |entry: &Entry| entry.times.hull().min.div_euclid(DAY);
    let is_alike = |entry: &Entry| {
        (entry.covered, entry.part) == (chosen.covered, chosen.part)
            && (kind == Kind::Data || day(entry) == day(&chosen))
    };
    entries.retain(|entry| *entry == chosen || is_alike(entry) && fixture.random.random_bool(0.5));
    let cut = fixture.random.random_bool(0.4) && chosen.part == Part::WHOLE;
    fixture.summarizes = fixture.random.random_bool(0.7);
    fixture.merge(entries, cut).await;
}

/// Returns whether the query matched anything.
pub async fn compare(fixture: &Fixture, plain: &SessionContext, sql: &str) -> bool {
    // What these two mean in PostgreSQL, in DataFusion's own words.
    let zoned = "time AT TIME ZONE 'Asia/Kolkata'";
    let restated = sql
        .replace(zoned, &format!("to_local_time({zoned})"))
        .replace(
            "date_part('second', time)",
            "date_part('nanosecond', time) / 1e9",
        );
    let expected = lines(&plain.sql(&restated).await.unwrap().collect().await.unwrap());
    let found = fixture.lines(sql).await;
    let difference = found
        .iter()
        .zip(&expected)
        .find(|(found, expected)| found != expected);
    assert!(
        found == expected,
        "{sql}\n{} rows for {}: {difference:?}",
        found.len(),
        expected.len()
    );
    !expected.is_empty() && expected != ["0"]
}

pub async fn check(mut fixture: Fixture) {
    for signal in Signal::ALL {
        fixture.flush(signal, 50_000, 0..120, IDS).await;
        for file in 0..12 {
            fixture.has_late_rows = file % 3 > 0;
            let start = fixture.random.random_range(-30..200);
            let minutes = start..start + fixture.random.random_range(1..40);
            let rows = *[1, 40, 3000].choose(&mut fixture.random).unwrap();
            // The earliest rows have no lists, so that a range of them keeps every shortcut.
            fixture.nests = start > 40 && fixture.random.random_bool(0.6);
            fixture.forgets_nested_keys = fixture.nests && fixture.random.random_bool(0.1);
            fixture.flush(signal, rows, minutes, IDS).await;
        }
    }
    fixture.forgets_nested_keys = false;
    let plain = fixture.plain();
    let mut asked: Vec<String> = Vec::new();
    let mut with_rows = 0;
    for round in 0..400 {
        if round % 10 == 9 {
            disturb(&mut fixture).await;
        }
        // Some come again, to be answered from cached states, or to show that those are not
        // mistaken for others.
        let again = asked
            .choose(&mut fixture.random)
            .cloned()
            .filter(|_| round % 5 == 0);
        let sql = again.map_or_else(
            || query(&mut fixture),
            |sql| sql.replace(":07:00.000000123Z", ":31:07Z"),
        );
        asked.push(sql.clone());
        with_rows += usize::from(compare(&fixture, &plain, &sql).await);
    }
    assert!(with_rows > 120, "only {with_rows} queries matched anything");
}

#[tokio::test(flavor = "multi_thread")]
async fn pruned_answers_equal_full_scans() {
    for_each_seed(|seed| async move { check(Fixture::new(seed).await).await }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_from_files_without_filters_equal_full_scans() {
    for_each_seed(|seed| async move {
        check(Fixture {
            is_degraded: true,
            ..Fixture::new(seed + 5_000).await
        })
        .await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_from_many_tiny_files_equal_full_scans() {
    for_each_seed(|seed| async move {
        let mut fixture = Fixture::new(seed + 1_000).await.with_cache().await;
        for (signal, file) in itertools::iproduct!(Signal::ALL, 0..150) {
            let rows = *[1, 10, 100].choose(&mut fixture.random).unwrap();
            fixture.is_degraded = file % 5 == 0;
            let minutes_late = *[0, 0, 90].choose(&mut fixture.random).unwrap();
            fixture
                .flush(signal, rows, file - minutes_late..file + 1, IDS)
                .await;
        }
        let plain = fixture.plain();
        for _ in 0..60 {
            let sql = query(&mut fixture);
            // The second meets what the first left cached, with the window's edge in another file
            // batch.
            for sql in [&sql, &sql.replace(":07:00.000000123Z", ":31:07Z")] {
                compare(&fixture, &plain, sql).await;
            }
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_shared_among_nodes_equal_full_scans() {
    for_each_seed(|seed| async move {
        let mut fixture = Fixture::new(!seed).await;
        let fickle = &[
            Sound, Sound, IsBusy, Sound, Sound, Sound, IsMisled, Sound, Sound, Sound, IsKilled,
        ];
        let peers = [fixture.peer(&[Sound]).await, fixture.peer(fickle).await];
        fixture.fan_out_to(&peers);
        check(fixture).await;
        assert!(peers[0].asked.load(Relaxed) > 100 && peers[1].asked.load(Relaxed) >= fickle.len());
        assert_eq!(peers[0].failed.load(Relaxed), 0, "a peer refused a task");
    })
    .await;
}

/// `STRATUM_QUERY_SEEDS` sets how many data sets are tried.
pub async fn for_each_seed<F: Future<Output = ()> + Send + 'static>(check: impl Fn(u64) -> F) {
    let seeds = std::env::var("STRATUM_QUERY_SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    for round in (0..seeds).collect::<Vec<u64>>().chunks(8) {
        round
            .iter()
            .copied()
            .map(&check)
            .collect::<tokio::task::JoinSet<_>>()
            .join_all()
            .await;
    }
}
