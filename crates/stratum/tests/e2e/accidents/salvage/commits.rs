//! The copies of the last commits are lost too.

use super::*;

/// Only `commits/` names a flushed file that is in no checkpoint or merge yet.
#[tokio::test]
async fn a_flush_that_is_lost_with_the_copies_of_commits_is_not_passed_over() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let store = without(&copy_of(&bed, "").await, &["catalog/", "commits/"]);
    let flushed = copy_of(&bed, "data/").await.into_keys().next().unwrap();
    let check = async |lost: &[&str], records| {
        let bed = holding(&without(&store, lost)).await;
        recover_in_doubt(&bed, COMMITS_LOST).await;
        let (code, said) = run(&bed, "recover", &[]).await;
        assert!(
            code != 0,
            "a recovery that lacks acknowledged records exits with 0: {said}"
        );
        assert_eq!(census(bed).await[0][0], records);
    };
    let (one, all) = ([&flushed[..]], ["data/"]);
    tokio::join!(check(&one, 10), check(&all, 0));
}

/// All but the data files is put back from a backup that lacks the commit of `last`. Its file gets the name that
/// it would have had if the node had not been stopped for the backup.
async fn started_without_the_commit_of(last: &Export) -> Bed {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let mut store = copy_of(&bed, "").await;
    let first = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(last).await;
    let mut newer = without(&copy_of(&bed, "data/").await, &[&first]);
    store.insert(renamed(&first), newer.pop_first().unwrap().1);
    let mut bed = holding(&store).await;
    bed.cluster.start_stopped().await.unwrap();
    bed
}

#[tokio::test]
async fn a_lost_commit_of_records_with_an_identity_is_made_again() {
    let last = numbered(now(), 10..20);
    let bed = started_without_the_commit_of(&last).await;
    let census = async || bed.rows(CENSUS).await;
    eventually("it is adopted", census, |it| *it == census_of(20)).await;
    bed.store(&last).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

#[tokio::test]
async fn so_is_one_of_a_request_with_a_key() {
    let last = logs_of("shop", [LogRecord::default()]).with_key("first");
    let bed = started_without_the_commit_of(&last).await;
    eventually(
        "it is adopted",
        async || bed.count("logs").await,
        |it| *it == 11,
    )
    .await;
    bed.store(&last).await;
    assert_eq!(bed.count("logs").await, 11);
}

/// With `data/commits/` rolled back too, its file looks like that of an ingester that died.
#[tokio::test]
#[should_panic(expected = "an acknowledged log is left out")]
async fn known_issue_a_restore_that_spares_only_data_files_loses_a_log_with_neither() {
    let bed = started_without_the_commit_of(&logs_of("shop", [LogRecord::default()])).await;
    let adopted = eventually(
        "it is adopted",
        async || bed.count("logs").await,
        |it| *it == 11,
    );
    let adopted = tokio::time::timeout(std::time::Duration::from_secs(10), adopted);
    adopted.await.expect("an acknowledged log is left out");
}

/// No leader adopts its file, so the copy of its commit must show that the catalog is old.
#[tokio::test]
async fn a_lost_commit_of_a_log_with_neither_is_found_out_and_recovered() {
    let mut bed = Bed::start([node(UNMERGING)]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let mut store = copy_of(&bed, "").await;
    let first = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&logs_of("shop", [LogRecord::default()])).await;
    let copies = copy_of(&bed, "data/commits/").await;
    let mut newer = without(&copy_of(&bed, "data/").await, &[&first]);
    store.insert(renamed(&first), newer.pop_first().unwrap().1);
    store.extend(copies);
    let mut bed = holding(&store).await;
    check_refusal(&mut bed, &["catalog/ is older", "data/commits/"]).await;
    run(&bed, "recover", &["--keep-all"]).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.count("logs").await, 11);
}
