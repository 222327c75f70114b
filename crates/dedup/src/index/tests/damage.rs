//! Segments and manifests that are lost, damaged or out of reach.

use super::*;
use crate::Cutoff;

#[tokio::test]
async fn either_copy_of_a_segment_serves_and_mends_the_other() {
    let harms: [fn(&Bucket); 3] = [
        |bucket| bucket.objects.lock().clear(),
        |bucket| (bucket.objects.lock().values_mut()).for_each(|it| *it = vec![0; it.len()].into()),
        |bucket| {
            bucket
                .unreadable
                .lock()
                .extend(bucket.objects.lock().keys())
        },
    ];
    let mut leader = Leader::with_copies();
    leader.commit(&ids(0..100), 300).await;
    let bucket = leader.bucket.clone();
    let (copies, sound) = (
        bucket.copies.as_ref().unwrap(),
        bucket.objects.lock().clone(),
    );
    for (harmed, harm) in harms
        .map(|harm| (&*bucket, harm))
        .into_iter()
        .chain([(&**copies, harms[0])])
    {
        harm(harmed);
        let (rebuilt, damaged) = Manifest::rebuild(&*bucket, Version(0)).await.unwrap();
        assert_eq!((rebuilt.segments.len(), damaged.len()), (3, 0));
        leader = leader.restart();
        assert_eq!(leader.find(&ids(0..100)).await.0, [100; 3]);
        for _ in &sound {
            leader.commit(&Ids::default(), 1).await;
        }
        assert!(*harmed.objects.lock() == sound && harmed.unreadable.lock().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_stays_unreadable_is_passed_over_unless_the_whole_bucket_fails() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..100), 300).await;
    let mut leader = leader.restart();
    let failures = async |leader: &Leader| {
        let mut failures = 0;
        for _ in 0..60 {
            failures += usize::from(leader.index.find(&ids(0..100), 0).await.is_err());
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        failures
    };
    *leader.bucket.is_down.lock() = true;
    assert_eq!(failures(&leader).await, 60);
    *leader.bucket.is_down.lock() = false;

    let first = *leader.bucket.objects.lock().keys().next().unwrap();
    leader.bucket.unreadable.lock().push(first);
    assert_eq!(failures(&leader).await, 20);
    assert_eq!(leader.find(&ids(0..100)).await.0, [0, 100, 100]);

    leader.bucket.unreadable.lock().clear();
    for _ in 0..3 {
        leader.commit(&Ids::default(), 1).await;
    }
    assert_eq!(leader.find(&ids(0..100)).await.0, [100; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_segment_is_never_passed_over_because_its_reads_time_out() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..100), 300).await;
    let leader = leader.restart();
    *leader.bucket.transfer_time.lock() = Duration::from_hours(1);
    for _ in 0..60 {
        leader.index.find(&ids(0..100), 0).await.unwrap_err();
    }
    *leader.bucket.transfer_time.lock() = Duration::ZERO;
    assert_eq!(leader.find(&ids(0..100)).await.0, [100; 3]);
}

#[tokio::test]
async fn a_failed_read_is_an_error_and_a_lost_segment_is_empty() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..100), 300).await;
    let leader = leader.restart();
    *leader.bucket.is_down.lock() = true;
    assert!(leader.index.find(&ids(0..100), 0).await.is_err());
    *leader.bucket.is_down.lock() = false;
    leader.bucket.objects.lock().pop_first();
    leader
        .bucket
        .objects
        .lock()
        .last_entry()
        .map(|mut last| last.insert(vec![0; last.get().len()].into()));
    assert_eq!(leader.find(&ids(0..100)).await.0, [0, 100, 0]);
}

#[tokio::test]
async fn a_lost_manifest_is_rebuilt_from_the_segments_that_are_sound() {
    let mut leader = Leader::new(16 << 10);
    for first in (0..3000).step_by(100) {
        leader.commit(&ids(first..first + 100), 400).await;
        leader.commit(&Ids::default(), 0).await;
    }
    let (wanted, cut_short) = (ids(0..3100), SegmentName::default());
    let (found, _) = leader.find(&wanted).await;
    leader
        .bucket
        .put(cut_short, vec![7; 20].into())
        .await
        .unwrap();

    let rebuilt = Manifest::rebuild(&*leader.bucket, leader.ledger.version).await;
    let (manifest, damaged) = rebuilt.unwrap();
    assert_eq!(damaged, [cut_short]);
    let unarchived = leader.index.unarchived();
    (leader.ledger.manifest, leader.ledger.packs) = (encode(&manifest), BTreeMap::new());
    let mut leader = leader.restart();
    leader
        .ledger
        .write(&leader.index, &Vec::from_iter(&unarchived), leader.now);
    assert_eq!((found[0], leader.find(&wanted).await.0), (3000, found));
    // Merges assert that no two segments of a level overlap.
    leader.commit(&ids(3000..3100), 400).await;
    assert_eq!(leader.find(&wanted).await.0[0], 3100);
}

/// At first the lost segments are still named, and newer ones overlap them. Then they are merged as if empty.
#[tokio::test]
async fn a_recovery_sees_that_ids_were_lost_however_long_the_leader_went_on() {
    for is_lost in [false, true] {
        let mut leader = Leader::new(1 << 30);
        leader.commit(&ids(0..100), 300).await;
        let first = *leader.bucket.objects.lock().keys().next().unwrap();
        leader.bucket.objects.lock().retain(|_, _| !is_lost);
        leader = leader.restart();
        for round in 1..20 {
            let more = ids(100 * round..100 * (round + 1));
            leader.commit(&more, 300).await;
            let (rebuilt, _) = Manifest::rebuild(&*leader.bucket, Version(0))
                .await
                .unwrap();
            let lacks_any = rebuilt.lacks_any_of(&leader.index.manifest(), 0, Cutoff::default());
            assert_eq!(lacks_any, is_lost, "in round {round}");
        }
        assert!(leader.index.manifest().names().all(|it| it != first));
    }
}
