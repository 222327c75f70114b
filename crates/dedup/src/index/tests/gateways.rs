//! Something answers in the bucket's place.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_gateways_page_never_passes_for_damaged_ids() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..100), 300).await;
    let leader = leader.restart();
    *leader.bucket.page.lock() = Some("Back soon".into());
    for _ in 0..60 {
        leader.index.find(&ids(0..100), 0).await.unwrap_err();
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    *leader.bucket.page.lock() = None;
    assert_eq!(leader.find(&ids(0..100)).await.0, [100; 3]);
}
