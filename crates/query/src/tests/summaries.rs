//! Counts that summaries answer: that they are right, and what they read.

use itertools::Itertools;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::{DAY, HOUR, Kind, MINUTE, Nanos, SECOND, Signal};

use super::{
    fan_out::step,
    fixture::{Fixture, lines},
    peers::Conduct::*,
    records::{SERVICES, WORDS, id_text},
};

fn pick(random: &mut SmallRng, options: &[&str]) -> String {
    (*options.choose(random).unwrap()).to_owned()
}

/// As the search box writes it.
fn field(key: &str, value: &str) -> String {
    format!("(attributes['{key}'] = '{value}' OR resource['{key}'] = '{value}')")
}

pub fn test(random: &mut SmallRng, signal: Signal, depth: u32) -> String {
    if depth > 0 && random.random_bool(0.7) {
        let [one, other] = [(); 2].map(|()| test(random, signal, depth - 1));
        let (and, or) = (
            format!("({one} AND {other})"),
            format!("({one} OR {other})"),
        );
        return pick(
            random,
            &[
                &and,
                &and,
                &or,
                &format!("NOT ({one})"),
                &format!("({one}) IS NOT TRUE"),
            ],
        );
    }
    let (service, word, other) = (
        pick(random, &SERVICES),
        pick(random, &WORDS),
        pick(random, &WORDS),
    );
    let comparison = pick(random, &["<", "<=", ">", ">=", "=", "<>"]);
    let mut tests = vec![
        format!("service = '{service}'"),
        format!("host = '{service}-1'"),
        "host IS NULL".to_owned(),
        field("code", &pick(random, &["404", "n/a", "absent"])),
        field("version", "1.1"),
        format!("TRY_CAST(attributes['code'] AS INT) {comparison} 404"),
        "attributes['ref'] IS NOT NULL".to_owned(),
        format!("attributes['ref'] {comparison} 'pay'"),
        format!(
            "attributes['rare.{}'] = 'true'",
            random.random_range(0..300)
        ),
    ];
    tests.extend(match signal {
        Signal::Logs => vec![
            format!("level {comparison} 'INFO'"),
            format!("has_token(body, '{word}')"),
            format!("has_token(body, '{word}')"),
            format!("has_token(body, '{word} {other}')"),
            format!("log_pattern(body) LIKE '{word} %<*>'"),
            format!("body LIKE '%{word} %{other}%'"),
            format!(
                "regexp_like(body, '{}')",
                pick(random, &["(?i)^time|eclin", "d=pay_[0-9a]", r"\d$"])
            ),
            format!("has_token(body, '{word} {other} id')"),
            format!(
                "has_token(body, '{}')",
                pick(random, &["10", "80", "2", "1.10", "id=pay", "absent", "ab"])
            ),
            format!(
                "has_token(body, '{}')",
                &id_text(random.random_range(0..100))[..4]
            ),
        ],
        Signal::Spans => vec![
            format!("status {comparison} 'ERROR'"),
            format!(
                "duration_ns {comparison} {}",
                pick(random, &["64", "1024", "1030", "250000000"])
            ),
            format!("duration_ns {comparison} 1000000"),
            "name = 'charge' AND kind = 'CLIENT'".to_owned(),
            "has_token(name, 'get')".to_owned(),
        ],
    });
    tests.choose(random).unwrap().clone()
}

fn query(fixture: &mut Fixture) -> String {
    let mut time = |from: Nanos| {
        let unit = *[1, 10 * SECOND, MINUTE, HOUR]
            .choose(&mut fixture.random)
            .unwrap();
        let offset = (from + fixture.random.random_range(0..2 * HOUR)) / unit * unit;
        fixture.time(offset)
    };
    let (from, to) = (time(-HOUR), time(HOUR));
    let random = &mut fixture.random;
    let signal = *[Signal::Logs, Signal::Logs, Signal::Spans]
        .choose(random)
        .unwrap();
    let mut filter = test(random, signal, 2);
    if random.random_bool(0.3) {
        filter = format!("service = '{}' AND {filter}", pick(random, &SERVICES));
    }
    let bin = format!(
        "date_bin(INTERVAL '{}', time)",
        pick(random, &["30 seconds", "2 minutes", "30 minutes", "1 day"])
    );
    let severity = if signal == Signal::Logs {
        "level"
    } else {
        "status"
    };
    let keys = [
        "service",
        "service",
        &bin,
        &bin,
        severity,
        "host",
        "attributes['ref']",
        "coalesce(attributes['code'], resource['code'])",
        "resource['version']",
        if signal == Signal::Logs {
            "log_pattern(body)"
        } else {
            "log_pattern(name)"
        },
    ];
    let (one, other) = (pick(random, &keys), pick(random, &keys[..5]));
    let measure = pick(
        random,
        &[
            "count(*)",
            "count(*)",
            "count(*)",
            "count(host)",
            "max(attributes['code'])",
        ],
    );
    let measure = match signal == Signal::Spans && random.random_bool(0.4) {
        true => format!("{measure}, approx_percentile_cont(duration_ns, 0.7) AS p"),
        false => measure,
    };
    let rows = format!(
        "{} WHERE time >= {from} AND time < {to} AND {filter}",
        signal.name()
    );
    match random.random_bool(0.2) {
        true => format!("SELECT {measure} FROM {rows}"),
        false => format!(
            "SELECT {one} AS a, {other} AS b, {measure} FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2"
        ),
    }
}

/// Late rows, midnight, files that are not summarized, and summaries that are merged, cut or lost.
#[tokio::test(flavor = "multi_thread")]
async fn summaries_answer_as_rows_do() {
    let seeds = std::env::var("STRATUM_QUERY_SEEDS").map_or(2, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        compare_with_rows(&mut Fixture::new(seed).await, seed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn so_they_do_when_homes_add_up_the_segments_or_fail_to() {
    let mut fixture = Fixture::new(2).await;
    let peers = [
        fixture.peer(&[Sound]).await,
        fixture.peer(&[Sound, IsBusy, IsMisled, IsOlder]).await,
        fixture.peer(&[Sound, IsKilled, EndsEarly]).await,
    ];
    fixture.fan_out_to(&peers);
    compare_with_rows(&mut fixture, 2).await;
}

async fn compare_with_rows(fixture: &mut Fixture, seed: u64) {
    let from_summaries = check(fixture, seed).await;
    assert!(
        from_summaries > 150,
        "summaries answered only {from_summaries}"
    );
}

/// Returns how many of the answers came from summaries.
pub async fn check(fixture: &mut Fixture, seed: u64) -> usize {
    for (signal, file) in itertools::iproduct!(Signal::ALL, 0..9) {
        let start = fixture.random.random_range(-60..150);
        let flushed = fixture
            .flush(
                signal,
                [5, 6_000, 2_000][file % 3],
                start..start + 45,
                1_000,
            )
            .await;
        fixture.summarizes = file > 1;
        if file > 0 {
            fixture.merge(vec![flushed.into()], file % 2 == 0).await;
        }
    }
    let (plain, mut from_summaries) = (fixture.plain(), 0);
    for round in 0..400 {
        if round % 20 == 19 {
            let kind = if round % 100 == 59 {
                Kind::Data
            } else {
                Kind::Summary
            };
            let mut alike = fixture.entries(Signal::ALL[round / 20 % 2], kind).await;
            let chosen = alike.choose(&mut fixture.random).unwrap().clone();
            let day = |entry: &stratum_model::Entry| entry.times.hull().min.div_euclid(DAY);
            alike.retain(|it| {
                (day(it), it.part, it.covered) == (day(&chosen), chosen.part, chosen.covered)
            });
            alike.truncate(4);
            match round {
                379 => fixture
                    .store
                    .delete(std::slice::from_ref(&chosen.object))
                    .await
                    .unwrap(),
                ..379 => _ = fixture.merge(alike, round % 60 == 19).await,
                _ => {}
            }
        }
        let sql = query(fixture);
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert!(fixture.lines(&sql).await == expected, "seed {seed}: {sql}");
        let explained = fixture
            .lines(&format!("EXPLAIN ANALYZE {sql}"))
            .await
            .concat();
        from_summaries += usize::from(
            explained.contains("summary_cells_used=")
                && !explained.contains("summary_cells_used=0"),
        );
    }
    from_summaries
}

/// The counts of terms settle it for a service that has only one of the words in a period, and shapes
/// must for the others.
fn of_two_words(fixture: &mut Fixture) -> String {
    let [one, other] = [(); 2].map(|()| pick(&mut fixture.random, &WORDS));
    format!(
        "SELECT service, date_bin(INTERVAL '{}', time), count(*) FROM logs
         WHERE has_token(body, '{one}') OR has_token(body, '{other}') GROUP BY 1, 2 ORDER BY 1, 2",
        pick(&mut fixture.random, &["10 seconds", "1 minute"])
    )
}

/// Thin minutes leave gaps, and a merge joins gaps across the bursts between them. Parts merge at
/// different times, so no two need have the same gaps.
#[tokio::test(flavor = "multi_thread")]
async fn a_bursty_day_whose_parts_have_different_gaps_counts_each_row_once() {
    let seeds = std::env::var("STRATUM_QUERY_SEEDS").map_or(2, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut fixture = Fixture::new(seed).await;
        fixture.summarizes = true;
        for (signal, file) in itertools::iproduct!(Signal::ALL, 0..10) {
            let minute = 35 + 4 * file + fixture.random.random_range(0..3);
            let (rows, rate) = match file % 2 {
                0 => (30, *[1.0, 20.0, 300.0].choose(&mut fixture.random).unwrap()),
                _ => (600, 1e6),
            };
            fixture.rows_per_second = Some(rate);
            let flushed = fixture.flush(signal, rows, minute..minute + 1, 1_000).await;
            let mut made = fixture.merge(vec![flushed.into()], false).await;
            made.retain(|entry| entry.object.kind == Kind::Summary);
            fixture.merge(made, true).await;
        }
        let plain = fixture.plain();
        for round in 0..120 {
            for signal in Signal::ALL.into_iter().filter(|_| round % 30 == 0) {
                let summaries = fixture.entries(signal, Kind::Summary).await;
                for part in summaries.iter().map(|it| it.part).sorted().dedup() {
                    let mut alike = summaries.clone();
                    alike.retain(|it| it.part == part && fixture.random.random_bool(0.8));
                    if alike.len() > 1 && fixture.random.random_bool(0.3) {
                        fixture.merge(alike, false).await;
                    }
                }
            }
            let sql = match round % 2 {
                0 => query(&mut fixture),
                _ => of_two_words(&mut fixture),
            };
            let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
            assert!(fixture.lines(&sql).await == expected, "seed {seed}: {sql}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn everyday_counts_open_no_data_file() {
    let mut fixture = Fixture::new(1).await;
    fixture.summarizes = true;
    for signal in Signal::ALL {
        let flushed = fixture.flush(signal, 40_000, 0..120, 1_000).await;
        fixture.merge(vec![flushed.into()], false).await;
    }
    let (from, to) = (
        fixture.time(7 * MINUTE + 10 * SECOND),
        fixture.time(113 * MINUTE),
    );
    let (code, version) = (field("code", "404"), field("version", "1.1"));
    let bars = "date_bin(INTERVAL '2 minutes', time)";
    for (key, rows) in [
        (bars, "logs WHERE has_token(body, 'timeout')"),
        ("host", "logs WHERE service = 'api'"),
        (
            bars,
            "logs WHERE service = 'api' AND regexp_like(body, '^.imeou.* ')",
        ),
        (
            "log_pattern(body)",
            "logs WHERE service = 'api' AND level = 'INFO'",
        ),
        (
            bars,
            "logs WHERE has_token(body, 'card') AND log_pattern(body) LIKE 'card %'",
        ),
        (
            "service",
            "logs WHERE has_token(body, 'card declined') IS NOT TRUE",
        ),
        ("level", "logs WHERE NOT has_token(body, '42')"),
        ("service", &format!("logs WHERE {code} AND level = 'ERROR'")),
        (
            bars,
            "logs WHERE has_token(body, 'card') AND has_token(body, 'declined')",
        ),
        (
            "host",
            &format!("logs WHERE service = 'api' AND has_token(body, 'card') AND {code}"),
        ),
        (
            bars,
            &format!("logs WHERE service = 'api' AND {version} IS NOT TRUE"),
        ),
        ("service", "spans WHERE duration_ns > 250000000"),
        (
            bars,
            "spans WHERE (duration_ns > 1000000 OR status = 'ERROR')",
        ),
        (
            "name",
            "spans WHERE service = 'api' AND duration_ns > 250000000",
        ),
        (
            "host",
            "spans WHERE service = 'api' AND name = 'charge' AND duration_ns >= 1000000",
        ),
    ] {
        let sql = format!(
            "SELECT {key}, count(*) FROM {rows} AND time >= {from} AND time < {to} GROUP BY 1"
        );
        let answer = fixture.sql(&sql).await.unwrap();
        assert_eq!(answer.stats.files_read, 0, "{sql}");
        assert!(!fixture.lines(&sql).await.is_empty(), "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_are_read_at_their_homes_and_a_new_summary_costs_only_its_own_blocks() {
    let mut fixture = Fixture::new(1).await;
    fixture.summarizes = true;
    let add_summary = async |fixture: &mut Fixture| {
        let flushed = fixture.flush(Signal::Logs, 200, 0..10, 1_000).await;
        fixture.merge(vec![flushed.into()], false).await;
    };
    for _ in 0..40 {
        add_summary(&mut fixture).await;
    }
    let peers = [fixture.peer(&[Sound]).await];
    fixture.fan_out_to(&peers);
    let explain = async |fixture: &Fixture, key: &str, test: &str| {
        let sql =
            format!("EXPLAIN ANALYZE SELECT {key}, count(*) FROM logs WHERE {test} GROUP BY 1");
        fixture.lines(&sql).await.concat()
    };
    let by_host = explain(&fixture, "host", "service = 'api'").await;
    assert!(step(&by_host, "summary_segments_on_peers") > 0, "{by_host}");

    for blocks in [40, 1] {
        let by_level = explain(&fixture, "level", "has_token(body, 'card')").await;
        assert_eq!(step(&by_level, "summary_blocks_read"), blocks);
        add_summary(&mut fixture).await;
    }
}
