//! What queries read.

use std::sync::Arc;

use stratum_model::{Entry, Extent, Kind, Log, MINUTE, Origin, Signal, Tenant};
use stratum_store::{
    Store,
    faulty::{Fault, FaultyStore},
};

use super::{
    fixture::{Fixture, config},
    records::{Record, id_text, trace_id},
};
use crate::{Engine, SqlRequest};

/// Sixty files, of one minute each.
async fn an_hour_of_logs() -> Fixture {
    let mut fixture = Fixture::new(1).await;
    for minute in 0..60 {
        fixture
            .flush(Signal::Logs, 2000, minute..minute + 1, 1_000_000)
            .await;
    }
    fixture
}

#[tokio::test]
async fn files_outside_the_time_range_are_not_read() {
    let fixture = an_hour_of_logs().await;
    let (from, to) = (fixture.time(10 * MINUTE), fixture.time(13 * MINUTE));
    let stats = fixture
        .sql(&format!(
            "SELECT max(body) FROM logs WHERE time >= {from} AND time < {to}"
        ))
        .await
        .unwrap()
        .stats;
    assert_eq!((stats.files_total, stats.files_read), (60, 3));
    assert_eq!(
        stats.requests, 6,
        "a footer and a run of chunks for each file"
    );
}

#[tokio::test]
async fn a_newest_first_query_stops_early() {
    let stats = an_hour_of_logs()
        .await
        .sql("SELECT * FROM logs ORDER BY time DESC LIMIT 100")
        .await
        .unwrap()
        .stats;
    assert!(stats.files_read <= 8, "{stats:?}");
}

#[tokio::test]
async fn only_the_columns_and_row_groups_needed_are_read() {
    let mut fixture = Fixture::new(2).await;
    fixture.flush(Signal::Logs, 200_000, 0..60, 1_000_000).await;
    let share = async |sql: &str| {
        let stats = fixture.sql(sql).await.unwrap().stats;
        stats.bytes_read as f64 / stats.bytes_total as f64
    };
    assert!(share("SELECT * FROM logs").await > 0.9);
    assert!(share("SELECT * FROM logs WHERE service = 'zebra'").await < 0.2);
    assert!(share("SELECT attributes['code'], count(*) FROM logs GROUP BY 1").await < 0.1);
    assert!(
        share(&format!(
            "SELECT * FROM logs WHERE trace_id = '{}'",
            "12".repeat(16)
        ))
        .await
            < 0.2
    );
}

#[tokio::test]
async fn an_id_in_a_field_of_either_map_is_ruled_out_of_flushed_files_unread() {
    let (fixture, id) = (an_hour_of_logs().await, id_text(2_000_000));
    let field = format!("attributes['ref'] = '{id}' OR resource['ref'] = '{id}'");
    for order in ["", "ORDER BY time DESC LIMIT 300"] {
        let answer = fixture
            .sql(&format!("SELECT * FROM logs WHERE {field} {order}"))
            .await;
        let stats = answer.unwrap().stats;
        assert!(stats.files_read <= 2, "{stats:?}");
    }
}

/// Forty files of ten minutes each, under one index and one rollup.
async fn covered_logs() -> Fixture {
    let mut fixture = Fixture::new(3).await;
    for file in 0..40 {
        let flushed = fixture
            .flush(Signal::Logs, 5000, file * 10..file * 10 + 10, 40_000)
            .await;
        fixture.merge(vec![flushed.into()], false).await;
    }
    for kind in [Kind::Index, Kind::Rollup] {
        fixture
            .merge(fixture.entries(Signal::Logs, kind).await, false)
            .await;
    }
    fixture
}

#[tokio::test]
async fn an_id_is_read_only_where_it_is() {
    let fixture = covered_logs().await;
    for number in (0..8).chain(50_000..50_004) {
        let id = id_text(number);
        let filters = [
            format!("trace_id = '{}'", trace_id(number)),
            format!("has_token(body, '{id}') OR attributes['ref'] = '{id}'"),
            format!("attributes['rare.{number}x'] IS NOT NULL"),
        ];
        for filter in filters {
            let stats = fixture
                .sql(&format!("SELECT * FROM logs WHERE {filter}"))
                .await
                .unwrap()
                .stats;
            let (files_max, requests_max) = if number < 50_000 { (8, 18) } else { (0, 1) };
            assert!(
                stats.files_read <= files_max && stats.requests <= requests_max,
                "{filter}: {stats:?}"
            );
        }
    }
}

#[tokio::test]
async fn the_parts_of_a_dense_index_are_read_without_their_footers() {
    let fixture = covered_logs().await;
    for _ in 0..2 {
        for index in fixture.entries(Signal::Logs, Kind::Index).await {
            fixture.merge(vec![index], true).await;
        }
    }
    assert_eq!(fixture.entries(Signal::Logs, Kind::Index).await.len(), 256);
    let plain = fixture.plain();
    for number in (0..8).chain(50_000..50_008) {
        let id = trace_id(number);
        let sql = format!("SELECT span_id FROM logs WHERE trace_id = '{id}' ORDER BY 1");
        let expected =
            super::fixture::lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        let answer = fixture.sql(&sql).await.unwrap();
        assert_eq!(super::fixture::lines(&answer.value.batches), expected);
        assert!(
            number < 50_000 || answer.stats.requests == 1,
            "{:?}",
            answer.stats
        );
    }
}

#[tokio::test]
async fn rollups_count_errors_at_any_bounds_and_other_rows_but_for_the_edges() {
    let fixture = covered_logs().await;
    let during = format!(
        "time > {} AND time <= {}",
        fixture.time(13 * MINUTE + 1234),
        fixture.time(377 * MINUTE - 55)
    );
    for (sql, files) in [
        (
            format!(
                "SELECT service, count(*) FROM logs WHERE level = 'ERROR' AND {during} GROUP BY 1"
            ),
            0,
        ),
        (
            format!(
                "WITH e AS (SELECT upper(service) s FROM logs WHERE level IN ('ERROR', 'FATAL') AND {during}) SELECT count(DISTINCT s) FROM e"
            ),
            0,
        ),
        (
            format!(
                "SELECT date_bin('5 minutes', time), level, sum(1) FROM logs WHERE {during} GROUP BY 1, 2"
            ),
            2,
        ),
        ("SELECT DISTINCT service FROM logs".to_owned(), 0),
    ] {
        let stats = fixture.sql(&sql).await.unwrap().stats;
        assert!(
            stats.files_read == files && stats.requests <= 3 + 2 * files,
            "{sql}: {stats:?}"
        );
    }
}

#[tokio::test]
async fn a_storm_of_errors_at_the_edge_of_a_count_is_read_by_the_minute() {
    let mut fixture = Fixture::new(4).await;
    let error = |number: i64| {
        let log = Log {
            time: fixture.start + 10 * MINUTE + number * 400_000,
            severity_number: 17,
            ..Log::default()
        };
        Record::Log(Origin::default(), log)
    };
    let flushed = fixture
        .commit(Signal::Logs, (0..300_000).map(error).collect())
        .await;
    fixture.merge(vec![flushed.into()], false).await;
    let sql = format!(
        "SELECT count(*) FROM logs WHERE level = 'ERROR' AND time < {}",
        fixture.time(50 * MINUTE + 7)
    );
    let plan = fixture
        .lines(&format!("EXPLAIN ANALYZE {sql}"))
        .await
        .concat();
    assert!(plan.contains("rollup_blocks_read=1,"), "{plan}");
    assert_eq!(fixture.lines(&sql).await, ["300000"]);
}

#[tokio::test]
async fn an_aggregate_is_cached_but_for_its_edges() {
    let fixture = covered_logs().await;
    let files_read = async |minute| {
        let since = fixture.time(minute * MINUTE);
        let sql = format!("SELECT host, count(*) FROM logs WHERE time > {since} GROUP BY 1");
        fixture.sql(&sql).await.unwrap().stats.files_read
    };
    assert_eq!([files_read(5).await, files_read(16).await], [40, 1]);
}

#[tokio::test]
async fn a_lost_index_or_rollup_costs_time_and_is_marked_to_be_derived_again() {
    for (kind, sql) in [
        (
            Kind::Index,
            format!(
                "SELECT span_id FROM logs WHERE trace_id = '{}' ORDER BY 1",
                trace_id(1)
            ),
        ),
        (
            Kind::Rollup,
            "SELECT service, count(*) FROM logs GROUP BY 1 ORDER BY 1".to_owned(),
        ),
    ] {
        let fixture = covered_logs().await;
        // Not from the engine, which would keep its counts, and not miss the rollup.
        let plain = fixture.plain().sql(&sql).await.unwrap();
        let expected = super::fixture::lines(&plain.collect().await.unwrap());
        let mut changes = fixture.catalog.changes();
        fixture
            .store
            .delete(&[fixture.entries(Signal::Logs, kind).await[0].object.clone()])
            .await
            .unwrap();
        assert_eq!(fixture.lines(&sql).await, expected);
        while fixture
            .entries(Signal::Logs, Kind::Data)
            .await
            .iter()
            .all(|file| !file.wanted().includes(kind))
        {
            changes.changed().await.unwrap();
        }
        assert_eq!(fixture.lines(&sql).await, expected);
    }
}

#[tokio::test]
async fn an_index_or_rollup_of_a_later_release_is_an_error_that_says_to_upgrade() {
    let by_trace = format!(
        "SELECT span_id FROM logs WHERE trace_id = '{}'",
        trace_id(1)
    );
    let counts = "SELECT service, count(*) FROM logs GROUP BY 1";
    for (kind, sql) in [(Kind::Index, &*by_trace), (Kind::Rollup, counts)] {
        let fixture = covered_logs().await;
        for old in fixture.entries(Signal::Logs, kind).await {
            let mut bytes = fixture
                .store
                .get(&old.object, old.bytes)
                .await
                .unwrap()
                .to_vec();
            // A footer begins with its version.
            let footer = &mut bytes[old.footer.offset as usize..][..old.footer.length as usize];
            footer[0] += 1;
            let new = Entry {
                object: fixture
                    .catalog
                    .new_object(&Tenant::default(), kind)
                    .unwrap(),
                footer: Extent::of(old.footer.offset, footer),
                ..Entry::clone(&old)
            };
            fixture.store.put(&new.object, bytes.into()).await.unwrap();
            fixture.catalog.swap(vec![old], vec![new]).await.unwrap();
        }
        // Were it taken for damaged, a scan would answer.
        let error = fixture.sql(sql).await.map(drop).unwrap_err();
        let says_to_upgrade = error.to_string().contains("upgrade Stratum");
        assert!(error.is_retryable() && says_to_upgrade, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_or_rollup_that_is_out_of_reach_does_not_become_a_scan() {
    let fixture = covered_logs().await;
    let bucket = Arc::new(FaultyStore::default());
    // A scan would succeed there.
    for file in fixture.entries(Signal::Logs, Kind::Data).await {
        let bytes = fixture.store.get(&file.object, file.bytes).await.unwrap();
        let copy = Store::from_object_store(bucket.clone());
        copy.put(&file.object, bytes).await.unwrap();
    }
    let by_trace = format!(
        "SELECT span_id FROM logs WHERE trace_id = '{}'",
        trace_id(1)
    );
    for sql in [&by_trace, "SELECT service, count(*) FROM logs GROUP BY 1"] {
        for (fault, allow_partial) in [Fault::SlowDown, Fault::Error]
            .into_iter()
            .flat_map(|fault| [(fault, false), (fault, true)])
        {
            bucket.fail_all_but("data/", fault);
            let store = Store::from_object_store(bucket.clone());
            let engine = Engine::new(fixture.catalog.clone(), store, config());
            let request = SqlRequest {
                allow_partial,
                ..Fixture::request(sql)
            };
            match engine.sql(&Tenant::default(), request).await {
                Ok(answer) => {
                    assert!(allow_partial && answer.partial, "{sql}");
                    assert_eq!(answer.stats.files_read, 0, "{sql}");
                    assert!(answer.stats.coverage.unwrap().rows_left > 0, "{sql}");
                }
                Err(error) => assert!(!allow_partial && error.is_retryable(), "{sql}: {error}"),
            }
        }
    }
}

#[tokio::test]
async fn a_join_on_traces_reads_only_the_partners_of_its_small_side() {
    let mut fixture = covered_logs().await;
    fixture.flush(Signal::Spans, 3, 0..1, 40_000).await;
    let sql = "SELECT max(l.body) FROM spans s JOIN logs l ON l.trace_id = s.trace_id";
    let stats = fixture.sql(sql).await.unwrap().stats;
    assert!((2..=16).contains(&stats.files_read), "{stats:?}");
}

#[tokio::test]
async fn a_new_file_is_opened_before_a_query_needs_it() {
    let mut fixture = Fixture::new(4).await;
    fixture.lines("SELECT count(*) FROM logs").await;
    let minute = (fixture.catalog.clock().unwrap().now - fixture.start) / MINUTE;
    let file = fixture
        .flush(Signal::Logs, 10, minute - 1..minute, 10)
        .await;
    while !fixture.engine.has_opened(&file) {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    assert_eq!(
        fixture
            .sql("SELECT max(body) FROM logs")
            .await
            .unwrap()
            .stats
            .requests,
        1
    );
}

#[tokio::test]
async fn explain_analyze_shows_what_each_step_skipped_and_read() {
    let sql = format!(
        "EXPLAIN ANALYZE SELECT body FROM logs WHERE trace_id = '{}'",
        trace_id(50_000)
    );
    let plan = covered_logs().await.lines(&sql).await.concat();
    for step in [
        "index_blocks_read=1",
        "index_hits=0",
        "files_opened=0",
        "row_groups_read=0",
    ] {
        assert!(plan.contains(step), "no {step} in {plan}");
    }
}
