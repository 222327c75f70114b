//! What queries read.

use stratum_model::{MINUTE, Signal};

use super::fixture::Fixture;

/// Sixty files, of one minute each.
async fn an_hour_of_logs() -> Fixture {
    let mut fixture = Fixture::new(1).await;
    for minute in 0..60 {
        fixture.flush(Signal::Logs, 2000, minute..minute + 1, 1_000_000).await;
    }
    fixture
}

#[tokio::test]
async fn files_outside_the_time_range_are_not_read() {
    let fixture = an_hour_of_logs().await;
    let (from, to) = (fixture.time(10 * MINUTE), fixture.time(13 * MINUTE));
    let stats =
        fixture.sql(&format!("SELECT max(body) FROM logs WHERE time >= {from} AND time < {to}")).await.unwrap().stats;
    assert_eq!((stats.files_total, stats.files_read), (60, 3));
    assert_eq!(stats.requests, 6, "a directory and a run of chunks for each file");
}

#[tokio::test]
async fn a_newest_first_query_stops_early() {
    let stats = an_hour_of_logs().await.sql("SELECT * FROM logs ORDER BY time DESC LIMIT 100").await.unwrap().stats;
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
    assert!(share(&format!("SELECT * FROM logs WHERE trace_id = '{}'", "12".repeat(16))).await < 0.2);
}
