//! Files that travel inside their commits.

use super::*;
use crate::{
    CarriedFile,
    leader::{CopyName, LoggedFiles},
};

const CONTENT: &str = "the rows";

async fn carry(catalog: &Catalog, entry: &Entry) -> crate::Result<CommitOutcome> {
    let file = CarriedFile {
        content: CONTENT.into(),
        is_urgent: true,
    };
    let commit = catalog.commit_unless(entry.clone(), Some(file), Arc::default(), true, || false);
    commit.await
}

async fn has(store: &Store, entry: &Entry) -> bool {
    let found = store.get(&entry.object, CONTENT.len() as u64).await;
    found.is_ok_and(|it| it == CONTENT)
}

/// A store whose leader has stopped after it wrote a version, and before it uploaded that one's file.
async fn cut_short() -> (Store, Catalog, Entry) {
    let (faults, catalog) = over_a_faulty_bucket(1 << 20).await;
    let store = Store::from_object_store(faults.clone());
    let (first, second) = (entry(&catalog, 0), entry(&catalog, 0));
    // Only a leader whose last upload was prompt logs a file.
    carry(&catalog, &first).await.unwrap();
    assert!(has(&store, &first).await);
    faults.fail_under(Some(("data/", Fault::Hang)));
    let outcome = tokio::time::timeout(Duration::from_secs(1), carry(&catalog, &second)).await;
    assert!(outcome.is_err(), "it was answered without its file");
    assert_eq!(live(&catalog).await.len(), 1);
    catalog.shutdown().await;
    faults.fail_under(None);
    assert!(!has(&store, &second).await);
    (store, catalog, second)
}

#[tokio::test(start_paused = true)]
async fn the_next_leader_uploads_a_file_that_only_the_log_has() {
    let (store, _, entry) = cut_short().await;
    let error = Catalog::inspect(&store).await.unwrap_err().to_string();
    assert!(error.contains("Start a node"), "{error}");
    let next = Catalog::for_tests(store.clone()).await;
    assert_eq!(live(&next).await.len(), 2);
    assert!(has(&store, &entry).await);
}

#[tokio::test(start_paused = true)]
async fn the_copy_of_its_commit_has_that_file_too() {
    let (store, stopped, entry) = cut_short().await;
    let bucket = &*stopped.link.context.bucket;
    let name = CopyName::list(bucket).await.unwrap().pop().unwrap();
    let copy = name.read(bucket).await.unwrap().unwrap();
    assert_eq!(
        LoggedFiles::of(&copy.operations).redo(bucket).await,
        Ok(true)
    );
    assert!(has(&store, &entry).await);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_too_slow_for_the_leader_is_left_to_its_ingester() {
    let (faults, catalog) = over_a_faulty_bucket(1 << 20).await;
    faults.fail_under(Some(("data/", Fault::Delay(Duration::from_secs(2)))));
    let entry = entry(&catalog, 0);
    let outcome = carry(&catalog, &entry).await;
    assert!(
        matches!(outcome, Ok(CommitOutcome::Committed(_))),
        "{outcome:?}"
    );
    faults.fail_under(None);
    assert!(has(&Store::from_object_store(faults), &entry).await);
}
