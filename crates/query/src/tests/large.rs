//! Which queries go on in the back.

use std::time::Duration;

use stratum_model::{Signal, Tenant};
use tokio::runtime::{Builder, Handle};

use super::fixture::{Fixture, config};
use crate::{Config, QueryError, SqlRequest};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_large_queries_need_the_threads_in_the_back() {
    let mut fixture = Fixture::new(1).await;
    fixture.flush(Signal::Logs, 200_000, 0..60, 1_000_000).await;
    let union = |select: &str, times| {
        format!(
            "SELECT count(x) FROM ({})",
            vec![select; times].join(" UNION ALL ")
        )
    };
    // The operators have the work of the first, and the scans that of the second.
    let [rows, states] = [
        "SELECT span_id x FROM logs",
        "SELECT max(span_id) x FROM logs",
    ];
    let back = |runtime: &Handle| Config {
        large_queries: Some(runtime.clone()),
        scan_allowance: crate::SCAN_ALLOWANCE,
        cache_bytes: 0,
        ..config()
    };

    // Nobody drives it, so nothing that it is given ever runs.
    let stopped = Builder::new_current_thread().build().unwrap();
    let ample = Config {
        scan_allowance: config().scan_allowance,
        ..back(stopped.handle())
    };
    fixture.fan_out_with([], ample);
    assert_eq!(fixture.lines(&union(rows, 2)).await, ["400000"]);
    fixture.fan_out_with([], back(stopped.handle()));
    for sql in [union(rows, 100), union(states, 100)] {
        let request = SqlRequest {
            timeout: Duration::from_secs(3),
            ..Fixture::request(&sql)
        };
        assert!(
            matches!(
                fixture.engine.sql(&Tenant::default(), request).await,
                Err(QueryError::Deadline)
            ),
            "{sql}"
        );
    }

    let running = Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()
        .unwrap();
    fixture.fan_out_with([], back(running.handle()));
    let answers = [
        fixture.lines(&union(rows, 100)).await,
        fixture.lines(&union(states, 100)).await,
    ];
    [stopped, running]
        .into_iter()
        .for_each(|runtime| runtime.shutdown_background());
    assert_eq!(answers, [["20000000"], ["100"]]);
}
