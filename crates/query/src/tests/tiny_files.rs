//! What very many small files cost, before a compactor has merged them.

use stratum_model::{Entry, Signal, Tenant};

use super::{
    fixture::{Fixture, lines},
    records::trace_id,
};
use crate::{QueryError, SqlRequest};

const FILES: u64 = 200;
const ROWS: u64 = 50;

async fn tiny_files() -> (Fixture, Vec<Entry>) {
    let (mut fixture, mut files) = (Fixture::new(1).await.with_cache().await, Vec::new());
    for minute in 0..FILES as i64 {
        files.push(
            fixture
                .flush(Signal::Logs, ROWS as usize, minute..minute + 1, 100_000)
                .await,
        );
    }
    (fixture, files)
}

#[tokio::test]
async fn each_is_fetched_once_whatever_is_asked() {
    let (fixture, _) = tiny_files().await;
    let requests = async |sql| fixture.sql(sql).await.unwrap().stats.requests;
    assert_eq!(
        requests("SELECT host, count(*) FROM logs GROUP BY 1").await,
        FILES
    );
    assert_eq!(requests("SELECT * FROM logs").await, 0);
}

#[tokio::test]
async fn a_second_look_up_opens_none_that_lacks_its_id() {
    let (fixture, _) = tiny_files().await;
    let explain = async |number| {
        let sql = format!(
            "EXPLAIN ANALYZE SELECT body FROM logs WHERE trace_id = '{}'",
            trace_id(number)
        );
        fixture.lines(&sql).await.concat()
    };
    assert!(
        explain(200_000)
            .await
            .contains(&format!("files_opened={FILES},"))
    );
    let plan = explain(200_001).await;
    assert!(plan.contains("files_opened=0,"), "{plan}");
}

#[tokio::test]
async fn a_file_batch_is_cached_until_it_grows() {
    let (mut fixture, _) = tiny_files().await;
    let sql = "SELECT count(span_id) FROM logs";
    let files_read = async |fixture: &Fixture| fixture.sql(sql).await.unwrap().stats.files_read;
    assert_eq!(
        [files_read(&fixture).await, files_read(&fixture).await],
        [FILES, 0]
    );
    fixture.flush(Signal::Logs, 1, 0..1, 100).await;
    assert!((1..=128).contains(&files_read(&fixture).await));
    assert_eq!(fixture.lines(sql).await, [(FILES * ROWS + 1).to_string()]);
}

#[tokio::test]
async fn a_damaged_one_is_an_error_or_all_that_a_partial_answer_lacks() {
    let (fixture, files) = tiny_files().await;
    let Entry {
        object,
        bytes,
        footer,
        ..
    } = &files[100];
    let mut damaged = fixture.store.get(object, *bytes).await.unwrap().to_vec();
    damaged[..footer.offset as usize].fill(0);
    fixture.store.put(object, damaged.into()).await.unwrap();

    let sql = "SELECT count(span_id) FROM logs";
    let error = fixture.sql(sql).await.unwrap_err();
    assert!(
        matches!(&error, QueryError::Damaged(text) if text.contains(&object.to_string())),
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
    assert_eq!(
        (answer.partial, lines(&answer.value.batches)),
        (true, vec![((FILES - 1) * ROWS).to_string()])
    );
}
