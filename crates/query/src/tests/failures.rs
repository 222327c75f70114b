use std::{iter::repeat_n, sync::Arc, time::Duration};

use stratum_model::{Signal, Tenant};
use stratum_store::{
    Store,
    faulty::{Fault, FaultyStore},
};

use super::fixture::{Fixture, config, lines};
use crate::{Engine, QueryError, SqlRequest, TIMEOUT_DEFAULT};

#[tokio::test]
async fn a_lost_file_is_an_error_that_names_it_or_a_partial_answer() {
    let mut fixture = Fixture::new(1).await;
    fixture.flush(Signal::Logs, 10, 0..1, 100).await;
    let lost = fixture.flush(Signal::Logs, 5, 1..2, 100).await.object;
    fixture
        .store
        .delete(std::slice::from_ref(&lost))
        .await
        .unwrap();

    let sql = "SELECT count(span_id) FROM logs";
    let error = fixture.sql(sql).await.unwrap_err();
    assert!(
        matches!(&error, QueryError::Damaged(text) if text.contains(&lost.to_string())),
        "{error}"
    );

    let request = SqlRequest {
        allow_partial: true,
        ..Fixture::request(sql)
    };
    let answer = fixture
        .engine
        .sql(&Tenant::default(), request)
        .await
        .unwrap();
    assert!(answer.partial);
    assert_eq!(lines(&answer.value.batches), ["10"]);
}

#[tokio::test(start_paused = true)]
async fn a_silent_bucket_gives_a_partial_answer_but_only_once_it_has_been_given_up_on() {
    let mut fixture = Fixture::new(1).await;
    fixture.flush(Signal::Logs, 10, 0..1, 100).await;
    let bucket = Arc::new(FaultyStore::default());
    bucket.inject(repeat_n(Fault::Hang, 1000));
    let engine = Engine::new(
        fixture.catalog.clone(),
        Store::from_object_store(bucket),
        config(),
    );
    for (timeout, outcome) in [
        (Duration::from_secs(5), Err(QueryError::Deadline)),
        (TIMEOUT_DEFAULT, Ok(true)),
    ] {
        let request = SqlRequest {
            allow_partial: true,
            timeout,
            ..Fixture::request("SELECT count(span_id) FROM logs")
        };
        assert_eq!(
            engine
                .sql(&Tenant::default(), request)
                .await
                .map(|answer| answer.partial),
            outcome
        );
    }
}

#[tokio::test]
async fn sql_can_only_read_the_tables() {
    let fixture = Fixture::new(1).await;
    for sql in [
        "CREATE TABLE t AS SELECT 1",
        "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '/etc/passwd'",
        "COPY (SELECT 1) TO '/tmp/out.csv'",
        "EXPLAIN ANALYZE COPY (SELECT 1) TO '/tmp/out.csv'",
        "DELETE FROM logs",
        "DROP TABLE logs",
        "SET datafusion.execution.batch_size = 1",
        "SELECT * FROM '/etc/passwd'",
        "SELECT _types FROM logs",
        "SELECT 1; SELECT 2",
        "SELECT * FROM logs WHERE has_token(body, ' - ')",
    ] {
        assert!(
            matches!(fixture.sql(sql).await, Err(QueryError::Invalid(_))),
            "{sql}"
        );
    }
}

#[tokio::test]
async fn another_tenant_sees_nothing() {
    let mut fixture = Fixture::new(1).await;
    fixture.flush(Signal::Logs, 10, 0..1, 100).await;
    let answer = fixture
        .engine
        .sql(
            &"other".parse().unwrap(),
            Fixture::request("SELECT count(*) FROM logs"),
        )
        .await
        .unwrap();
    assert_eq!(lines(&answer.value.batches), ["0"]);
    assert_eq!(answer.stats.bytes_total, 0);
}

#[tokio::test]
async fn without_a_leader_an_answer_is_stale_and_a_stream_is_refused() {
    let fixture = Fixture::new(1).await;
    fixture.catalog.shutdown().await;
    assert!(fixture.sql("SELECT 1").await.unwrap().stale);
    let streamed = fixture
        .engine
        .stream_sql(&Tenant::default(), "SELECT 1", Duration::MAX, async |_| {
            Ok(())
        })
        .await;
    assert!(
        matches!(streamed, Err(QueryError::Unavailable(_))),
        "{streamed:?}"
    );
}
