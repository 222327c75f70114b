//! Counts of the rows that lack a value which summaries hide.

use rand::{Rng, seq::IndexedRandom};
use stratum_model::{DAY, HOUR, Kind, MINUTE, SECOND, Signal, Tenant, TimeRange, attribute};

use super::{
    fixture::{Fixture, lines},
    records::{Record, SERVICES, id_text, record},
    summaries,
};
use crate::SqlRequest;

const TASKS: u64 = 40;

/// As the search box writes it.
fn has_task(service: &str, number: u64) -> String {
    let task = format!("'{service}-7f9c6d{number}'");
    format!("(attributes['task'] = {task} OR resource['task'] = {task})")
}

/// Commits and merges a file for each service. Most resources have a task, and those are too many to count.
async fn add_files(fixture: &mut Fixture, signal: Signal, rows: usize, minute: i64) {
    let min = fixture.start + minute * MINUTE;
    let (times, mut records) = (
        TimeRange {
            min,
            max: min + 45 * MINUTE,
        },
        Vec::new(),
    );
    for _ in 0..rows {
        let mut record = record(&mut fixture.random, signal, times, 200);
        let (Record::Log(origin, _) | Record::Span(origin, _)) = &mut record;
        let service = attribute(&origin.resource, "service.name")
            .unwrap()
            .to_text();
        let task = format!("{service}-7f9c6d{}", fixture.random.random_range(0..TASKS));
        if fixture.random.random_bool(0.95) {
            let task = stratum_model::Value::Text(task.into());
            origin.resource.push(("task".into(), task));
        }
        records.push((service, record));
    }
    for service in SERVICES {
        let own = records.iter().filter(|it| it.0 == service);
        let own = Vec::from_iter(own.map(|it| it.1.clone()));
        if !own.is_empty() {
            let flushed = fixture.commit(signal, own).await;
            fixture.merge(vec![flushed.into()], false).await;
        }
    }
}

fn query(fixture: &mut Fixture) -> String {
    let mut time = |from| {
        let unit = *[1, 10 * SECOND, HOUR].choose(&mut fixture.random).unwrap();
        let offset = (from + fixture.random.random_range(0..2 * HOUR)) / unit * unit;
        fixture.time(offset)
    };
    let (from, to, random) = (time(-HOUR), time(HOUR), &mut fixture.random);
    let signal = *Signal::ALL.choose(random).unwrap();
    let mut tests = Vec::new();
    for _ in 0..random.random_range(1..=2) {
        let (service, id) = (
            SERVICES.choose(random).unwrap(),
            random.random_range(0..200),
        );
        let negated = [
            has_task(service, random.random_range(0..TASKS)),
            format!("resource['task'] = '{service}-7f9c6d1'"),
            format!("attributes['ref'] = '{}'", id_text(id)),
        ];
        let negated = negated.choose(random).unwrap();
        // Only the first passes the rows in which the field is NULL.
        tests.push(match random.random_bool(0.9) {
            true => format!("({negated}) IS NOT TRUE"),
            false => format!("NOT ({negated})"),
        });
    }
    if random.random_bool(0.6) {
        tests.push(summaries::test(random, signal, 1));
    }
    // Many groups of ten seconds have only rows that are ruled out.
    let keys = [
        "service",
        "host",
        "attributes['code']",
        "resource['task']",
        "date_bin(INTERVAL '10 seconds', time)",
        "date_bin(INTERVAL '10 seconds', time)",
        "date_bin(INTERVAL '1 day', time)",
    ];
    let [one, other] = [(); 2].map(|()| keys.choose(random).unwrap());
    let measure = ["count(*)", "count(host)"][usize::from(random.random_bool(0.1))];
    let (table, tests) = (signal.name(), tests.join(" AND "));
    let rows = format!("{table} WHERE time >= {from} AND time < {to} AND {tests}");
    match random.random_bool(0.2) {
        true => format!("SELECT {measure} FROM {rows}"),
        false => format!(
            "SELECT {one} AS a, {other} AS b, {measure} FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2"
        ),
    }
}

/// Midnight, files that are not summarized, and summaries that have gaps or are merged or cut. Returns how many
/// answers were subtracted.
pub async fn check(seed: u64) -> usize {
    let mut fixture = Fixture::new(seed).await;
    for (signal, file) in itertools::iproduct!(Signal::ALL, 0..5) {
        fixture.summarizes = file > 0;
        fixture.rows_per_second = Some(if file == 1 { 300.0 } else { 1e6 });
        let minute = fixture.random.random_range(-60..120);
        add_files(&mut fixture, signal, [2_500, 300][file % 2], minute).await;
    }
    let (plain, mut subtracted) = (fixture.plain(), 0);
    for round in 0..120 {
        if round % 10 == 9 {
            let mut alike = fixture
                .entries(Signal::ALL[round / 10 % 2], Kind::Summary)
                .await;
            let chosen = alike.choose(&mut fixture.random).unwrap().clone();
            let day = |entry: &stratum_model::Entry| entry.times.hull().min.div_euclid(DAY);
            alike.retain(|it| (day(it), it.part) == (day(&chosen), chosen.part));
            alike.truncate(8);
            fixture.merge(alike, round % 30 == 9).await;
        }
        let sql = query(&mut fixture);
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert!(fixture.lines(&sql).await == expected, "seed {seed}: {sql}");
        let explained = fixture
            .lines(&format!("EXPLAIN ANALYZE {sql}"))
            .await
            .concat();
        let counts = explained.split("summary_periods_subtracted=").skip(1);
        subtracted += usize::from(counts.into_iter().any(|it| !it.starts_with('0')));
    }
    subtracted
}

#[tokio::test(flavor = "multi_thread")]
async fn differences_are_what_a_full_scan_counts() {
    for seed in 0..2 {
        let subtracted = check(seed).await;
        assert!(subtracted > 20, "only {subtracted} were subtracted");
    }
}

/// Four files of each service. The query rules out a task of `cart`.
async fn without_one_task() -> (Fixture, String) {
    let mut fixture = Fixture::new(1).await;
    (fixture.summarizes, fixture.rows_per_second) = (true, Some(1e6));
    for file in 0..4 {
        add_files(&mut fixture, Signal::Logs, 3_000, 60 * file).await;
    }
    let sql = format!(
        "SELECT service, count(*) FROM logs WHERE {} IS NOT TRUE GROUP BY 1 ORDER BY 1",
        has_task("cart", 3)
    );
    (fixture, sql)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_files_that_have_the_value_are_read() {
    let (fixture, sql) = without_one_task().await;
    let answer = fixture.sql(&sql).await.unwrap();
    let expected = fixture.plain().sql(&sql).await.unwrap();
    assert_eq!(
        lines(&answer.value.batches),
        lines(&expected.collect().await.unwrap())
    );
    assert_eq!(answer.stats.files_read, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_answer_counts_no_row_that_it_could_not_rule_out() {
    let (fixture, sql) = without_one_task().await;
    let mut files = fixture.entries(Signal::Logs, Kind::Data).await;
    files.retain(|it| it.services.may_contain("cart"));
    let lost = Vec::from_iter(files.iter().map(|it| it.object.clone()));
    fixture.store.delete(&lost).await.unwrap();
    let ask = async |sql: &str| {
        let request = SqlRequest {
            allow_partial: true,
            ..Fixture::request(sql)
        };
        fixture
            .engine
            .sql(&Tenant::default(), request)
            .await
            .unwrap()
    };
    let (answer, plain) = (ask(&sql).await, fixture.plain().sql(&sql).await.unwrap());
    let mut expected = lines(&plain.collect().await.unwrap());
    expected.retain(|line| !line.starts_with("cart"));
    assert!(answer.partial);
    assert_eq!(lines(&answer.value.batches), expected);
}
