//! A commit of megabytes, on a narrow link or a full disk.

use super::*;
use crate::leader::{CopyName, room};

#[tokio::test(start_paused = true)]
async fn a_large_commit_whose_copy_takes_long_to_upload_ends_no_term() {
    let (faults, catalog) = over_a_faulty_bucket(1 << 30).await;
    let term = || catalog.latest().unwrap().heartbeat.term;
    let before = term();
    faults.fail_under(Some(("commits/", Fault::Delay(Duration::from_secs(12)))));
    let mut ids = Ids::default();
    let id = |number: u128| Id {
        time: catalog.clock().unwrap().now >> 26,
        hash: number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835),
    };
    ids[IdKind::Record] = (0..100_000).map(|it| (id(it), None)).collect();
    let outcome = catalog.commit_ids(Arc::new(ids)).await;
    assert!(
        matches!(outcome, Ok(CommitOutcome::Committed(_))),
        "{outcome:?}"
    );
    assert_eq!(term(), before);
}

#[tokio::test]
async fn a_store_counts_as_full_without_room_to_write_its_pending_commit_again() {
    let store = Store::in_memory();
    let catalog = Catalog::for_tests(store.clone()).await;
    let context = &catalog.link.context;
    assert_eq!(room::needed_to_lead(context).await, 64 << 10);
    let pending = CopyName::new(Version(1 << 40), 1);
    let (path, copy) = (pending.path().into(), vec![0; 1 << 20]);
    store.raw().put(&path, copy.into()).await.unwrap();
    assert_eq!(room::needed_to_lead(context).await, 2 << 20);
}
