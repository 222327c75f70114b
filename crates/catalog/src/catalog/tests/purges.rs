//! What the leader does for a purge, and for a change of the retention.

use stratum_model::{PurgeState, Rederiving};

use super::*;
use crate::protocol::{Change, Operation, OperationId, Request};

#[tokio::test]
async fn a_purge_waits_for_the_rollup_of_rows_that_expiry_took_first_and_drops_their_timeline() {
    let new_store = Settings {
        grace: Duration::from_secs(1),
        ..Settings::default()
    };
    let catalog = join(
        &Store::in_memory(),
        Config {
            new_store,
            ..Config::default()
        },
    )
    .await;
    let [file, mut rollup, mut tombstones] = [(); 3].map(|()| entry(&catalog, 5 * DAY));
    let expired = file.times.hull();
    (rollup.object.kind, tombstones.object.kind) = (Kind::Rollup, Kind::Tombstones);
    rollup.times = expired.hull(TimeRange::at(expired.max + 2 * HOUR)).into();
    tombstones.times = expired.into();
    let timeline = Entry {
        object: catalog
            .new_object(&Tenant::default(), Kind::Timeline)
            .unwrap(),
        ..rollup.clone()
    };
    catalog
        .swap(
            Vec::new(),
            vec![
                Entry {
                    covered: true,
                    ..file
                },
                rollup,
                timeline.clone(),
            ],
        )
        .await
        .unwrap();
    let purge = catalog.begin_purge(&tombstones).await.unwrap();
    catalog
        .set_retention(Duration::from_hours(5 * 24 - 1))
        .await
        .unwrap();
    eventually(async || live(&catalog).await.is_empty()).await;

    assert!(catalog.snapshot(None).await.unwrap().lists(&timeline));
    let removed = purge.with_purge_state(PurgeState::Removed);
    catalog
        .swap(vec![purge.into()], vec![removed])
        .await
        .unwrap();
    let snapshot = catalog.snapshot(None).await.unwrap();
    let rollups = snapshot.entries(&Tenant::default(), Signal::Logs, Kind::Rollup, expired);
    assert_eq!(
        Vec::from_iter(rollups.map(|it| it.rederiving)),
        [Some(Rederiving::Outgoing)]
    );
    assert!(!snapshot.lists(&timeline));
}

#[tokio::test]
async fn a_change_of_the_retention_that_was_held_up_does_not_override_a_later_one() {
    let catalog = join(&Store::in_memory(), Config::default()).await;
    let id = OperationId::of(&entry(&catalog, 0).object);
    let held_up = Operation::new(id, Change::SetRetention(Duration::from_hours(1)));
    let unchanged = Settings::default().retention;
    catalog.set_retention(unchanged).await.unwrap();
    let request = Request::Apply(held_up.into());
    catalog
        .link
        .call(&request, Duration::from_mins(1))
        .await
        .unwrap();
    assert_eq!(catalog.confirmed_retention().await.unwrap(), unchanged);
}
