//! What one node's reads find lost, any other hears of from the leader.

use stratum_model::Extent;

use super::*;
use crate::RowRange;

#[tokio::test]
async fn each_leader_is_told_of_a_damaged_file_and_names_it_among_too_many() {
    let store = Store::in_memory();
    let leaders = [
        join(&store, Config::default()).await,
        join(&store, Config::default()).await,
    ];
    let config = Config {
        may_lead: false,
        ..Config::default()
    };
    let (reader, ingester) = (
        join(&store, config.clone()).await,
        join(&store, config).await,
    );
    let files = [(); 5].map(|()| entry(&ingester, 0));
    for (number, file) in (0..).zip(&files) {
        commit(&ingester, file, &[number]).await;
    }
    reader.report_losses_of(&store);
    let damage = Extent::of(4, b"rows");
    store.report_damage(&files[4].object, damage);
    let rows = RowRange {
        tenant: Tenant::default(),
        signal: Signal::Logs,
        times: TimeRange::ALL.into(),
        services: Vec::new(),
        stored_by: None,
    };
    let candidates = async |max| (ingester.candidates(rows.clone(), None, max).await).unwrap();
    assert_eq!(candidates(5).await.all.unwrap().len(), 5);
    assert_eq!(candidates(4).await.all, None);
    let is_suspected = async || {
        let mut suspects = candidates(usize::MAX).await.suspects.into_iter();
        suspects.any(|it| *it.file == files[4] && it.damage == Some(damage))
    };
    eventually(is_suspected).await;
    leaders[0].shutdown().await;
    eventually(is_suspected).await;
}
