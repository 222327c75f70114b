//! Records that are stamped or rejected by a time or a retention that may be out of date.

use super::*;

#[tokio::test]
async fn what_was_decoded_by_a_frozen_clock_is_refused_and_spares_the_rest_of_its_batch() {
    let cluster = Cluster::new().await;
    let (clock, now) = (cluster.catalog.clock().unwrap(), cluster.now);
    let frozen = Clock {
        now: clock.now - 2 * DAY,
        newest_accepted: clock.newest_accepted - 2 * DAY,
        ..clock
    };
    let (stamped, too_new) = ([0, now - 3 * DAY], [now, now - 4 * DAY]);
    let (members, replies): (Vec<_>, Vec<_>) = [
        cluster.member_at(frozen, &stamped),
        cluster.member_at(frozen, &too_new),
        cluster.member_at(frozen, &[now - 5 * DAY]),
        cluster.member_at(clock, &[0]),
    ]
    .into_iter()
    .unzip();
    cluster.flusher().flush(&Tenant::default(), members).await;
    let answers = join_all(replies.into_iter().map(PendingAnswer::wait)).await;
    let refused = |it| matches!(it, &Err(WriteError::Unavailable(_)));
    assert_eq!(
        Vec::from_iter(answers.iter().map(refused)),
        [true, true, false, false]
    );
    assert_eq!(cluster.stored().await, (1, 2));
    let uploads = cluster.flusher().store.list(Kind::Data).count().await;
    assert_eq!(uploads, 1, "a recovery could find the refused logs");

    let ingester = cluster.ingester(Duration::ZERO);
    for times in [stamped, too_new] {
        let ack = write(&ingester, "a", &times).await.unwrap();
        assert_eq!(ack.rejections().total(), 0);
    }
    assert_eq!(cluster.stored().await, (3, 6));
}

#[tokio::test(start_paused = true)]
async fn no_record_is_rejected_by_a_time_or_a_retention_that_cannot_be_confirmed() {
    for offset in [-31 * DAY, 2 * DAY] {
        let cluster = Cluster::new().await;
        let ingester = cluster.ingester(Duration::ZERO);
        cluster.catalog_bucket.fail_under(Some(("", Fault::Error)));
        let answer = write(&ingester, "a", &[cluster.now + offset]).await;
        assert!(matches!(answer, Err(WriteError::Unavailable(_))));
    }
}

/// Whether it has nothing else to store, is new, is a copy of a stored request or is a retry of one.
#[tokio::test]
async fn what_was_rejected_by_an_old_retention_is_refused() {
    let cluster = Cluster::new().await;
    let (old, now) = (cluster.catalog.clock().unwrap(), cluster.now);
    let [first, second] = [(); 2].map(|()| cluster.ingester(Duration::ZERO));
    let answer = async |ingester: &Ingester, times: &[Nanos]| {
        let request = cluster.member_at(old, times).0.request;
        let answer = (ingester.clone()).answer_once_checked(Tenant::default(), request);
        answer.await.map(|ack| ack.rejections().total())
    };
    let stored = [now, now - 2, now - 4, now - 40 * DAY, now - 70 * DAY];
    assert_eq!(answer(&first, &stored).await.unwrap(), 2);

    let raised = Duration::from_hours(60 * 24);
    cluster.catalog.set_retention(raised).await.unwrap();
    for (ingester, times) in [
        (&first, &[now - 41 * DAY][..]),
        (&first, &[now + 2, now - 42 * DAY]),
        (&first, &stored),
        (&second, &stored),
    ] {
        let answer = answer(ingester, times).await;
        assert!(matches!(answer, Err(WriteError::Unavailable(_))));
    }
    assert_eq!(cluster.stored().await.1, 3);
    assert_eq!(answer(&first, &[now - 70 * DAY]).await.unwrap(), 1);
    write(&first, "a", &stored).await.unwrap();
    assert_eq!(cluster.stored().await.1, 4);
}

#[tokio::test]
async fn only_requests_with_rejections_are_checked_and_they_share_calls() {
    let cluster = Cluster::new().await;
    let (clock, now) = (cluster.catalog.clock().unwrap(), cluster.now);
    let ingester = cluster.ingester(Duration::ZERO);
    write(&ingester, "a", &[now]).await.unwrap();
    assert_eq!(ingester.rejection_check.calls(), 0);

    let answers = (1..=100).map(|nth| {
        let (member, _) = cluster.member_at(clock, &[now + 2 * nth, now - 31 * DAY]);
        (ingester.clone()).answer_once_checked(Tenant::default(), member.request)
    });
    for answer in join_all(Vec::from_iter(answers)).await {
        assert_eq!(answer.unwrap().rejections().total(), 1);
    }
    assert_eq!(ingester.rejection_check.calls(), 2);
    assert_eq!(cluster.stored().await.1, 101);
}
