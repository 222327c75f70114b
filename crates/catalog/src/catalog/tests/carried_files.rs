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
        may_be_logged: true,
        is_hedged: true,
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
    let (_, only_logged) = Catalog::inspect(&store).await.unwrap();
    assert_eq!(only_logged, [(entry.object.clone(), CONTENT.into())].into());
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

/// A catalog whose next carried file will be logged.
async fn ready_to_log() -> (Arc<FaultyStore>, Catalog) {
    let (faults, catalog) = over_a_faulty_bucket(1 << 20).await;
    carry(&catalog, &entry(&catalog, 0)).await.unwrap();
    (faults, catalog)
}

#[tokio::test(start_paused = true)]
async fn a_logged_file_that_is_lost_after_its_ack_is_not_taken_for_one_on_its_way() {
    let (faults, catalog) = ready_to_log().await;
    let (store, entry) = (Store::from_object_store(faults), entry(&catalog, 0));
    carry(&catalog, &entry).await.unwrap();
    catalog.shutdown().await;
    store.delete(&[entry.object]).await.unwrap();
    assert!(Catalog::inspect(&store).await.unwrap().1.is_empty());
}

#[tokio::test(start_paused = true)]
async fn queries_go_on_while_the_bucket_refuses_a_logged_file() {
    let (faults, catalog) = ready_to_log().await;
    faults.fail_under(Some(("data/", Fault::Error)));
    carry(&catalog, &entry(&catalog, 0)).await.unwrap_err();
    for _ in 0..60 {
        assert_eq!(live(&catalog).await.len(), 1);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    faults.fail_under(None);
    carry(&catalog, &entry(&catalog, 0)).await.unwrap();
    assert_eq!(live(&catalog).await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_hedged_commit_waits_for_no_single_request() {
    let (faults, catalog) = ready_to_log().await;
    for hanging in 0..12 {
        let prompt = std::iter::repeat_n(Fault::Delay(Duration::from_millis(20)), hanging);
        faults.inject(prompt.chain([Fault::Hang]));
        let entry = entry(&catalog, 0);
        let commit = tokio::time::timeout(Duration::from_millis(100), carry(&catalog, &entry));
        assert!(
            matches!(commit.await, Ok(Ok(CommitOutcome::Committed(_)))),
            "{hanging}"
        );
    }
    assert_eq!(live(&catalog).await.len(), 13);
}
