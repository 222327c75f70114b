//! Answers so far.

use std::{sync::Arc, time::Duration};

use stratum_model::{Signal, Tenant};
use tokio::time::sleep;

use super::{
    fixture::{Fixture, lines},
    peers::Conduct::IsPaused,
};
use crate::{Answer, Progress, QueryError, QueryOptions, Table, Watch};

const FILES: u64 = 60;
const FILE_ROWS: u64 = 2000;

async fn logs() -> Fixture {
    let mut fixture = Fixture::new(1).await;
    for minute in 0..FILES as i64 {
        fixture
            .flush(Signal::Logs, FILE_ROWS as usize, minute..minute + 1, 1500)
            .await;
    }
    fixture
}

async fn ask(fixture: &Fixture, sql: &str, watch: Watch) -> Result<Answer<Table>, QueryError> {
    let (timeout, watch) = (Duration::from_secs(300), Some(watch));
    let options = QueryOptions {
        timeout,
        watch,
        ..Default::default()
    };
    fixture
        .engine
        .sql_with(&Tenant::default(), sql, options)
        .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_preview_is_the_answer_over_the_rows_searched_so_far() {
    let mut fixture = logs().await;
    // It never replies, so the query gets as far as the asking node's share and stays there.
    let peers = [fixture.peer(&[IsPaused]).await];
    fixture.fan_out_to(&peers);
    let sql = "SELECT sum(n) FROM (SELECT upper(host), count(span_id) n FROM logs WHERE time < now() GROUP BY 1)";
    let progress = Arc::<Progress>::default();
    let previews = async {
        let mut share = 0.0;
        loop {
            sleep(Duration::from_millis(10)).await;
            if !progress.is_scanning() {
                continue;
            }
            let preview = ask(&fixture, sql, Watch::Preview(progress.clone()))
                .await
                .unwrap();
            assert!(preview.partial && (share..1.0).contains(&preview.progress.unwrap()));
            share = preview.progress.unwrap();
            let searched = (share * (FILES * FILE_ROWS) as f64).round();
            if searched > 0.0 && lines(&preview.value.batches) == [searched.to_string()] {
                break;
            }
        }
    };
    tokio::select! {
        answer = ask(&fixture, sql, Watch::Record(progress.clone())) => panic!("{answer:?}"),
        () = previews => {}
    }
    // The scan ends with its query, in a task of its own.
    let dropped = std::time::Instant::now();
    while progress.is_scanning() {
        assert!(
            dropped.elapsed().as_secs() < 10,
            "the scan outlives its query"
        );
        tokio::task::yield_now().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recording_changes_no_answer_and_is_condensed_or_stops_growing() {
    let fixture = logs().await;
    // All but the first scan more than a recording holds.
    for (sql, fits) in [
        (
            "SELECT count(*), count(DISTINCT host), now() > max(time) FROM logs",
            true,
        ),
        (
            "SELECT trace_id, count(*), count(DISTINCT level), min(span_id), max(span_id), max(host), avg(TRY_CAST(attributes['code'] AS DOUBLE)) FROM logs GROUP BY 1 ORDER BY 1",
            true,
        ),
        (
            "SELECT span_id, attributes, resource FROM logs ORDER BY time, span_id LIMIT 3000",
            true,
        ),
        (
            "SELECT count(DISTINCT concat(span_id, trace_id, body)) FROM logs",
            false,
        ),
    ] {
        let progress = Arc::<Progress>::default();
        let exact = ask(&fixture, sql, Watch::Record(progress.clone()))
            .await
            .unwrap();
        assert_eq!((exact.partial, exact.progress), (false, Some(1.0)));
        let expected = fixture.lines(sql).await;
        assert!(lines(&exact.value.batches) == expected, "{sql}");
        let preview = ask(&fixture, sql, Watch::Preview(progress)).await.unwrap();
        assert_eq!(lines(&preview.value.batches) == expected, fits, "{sql}");
        assert_eq!(
            preview.stats.requests, exact.stats.requests,
            "a preview reads nothing"
        );
    }
}
