//! Changes of the masking while a write is on its way, and retries across them once ids have expired.

use stratum_catalog::RuleChange;
use stratum_model::Masking;
use tokio::time::sleep;

use super::*;

const PAID: &str = "paid 4111111111111111";

impl Cluster {
    async fn mask_cards(&self, cards: bool) {
        let change = RuleChange::SetMasking(Masking {
            cards,
            ..Masking::default()
        });
        (self
            .catalog
            .change_write_rules(&Tenant::default(), change)
            .await)
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_change_overtakes_is_refused_and_leaves_no_file() {
    let cluster = Cluster::new().await;
    let (ingester, times) = (cluster.ingester(Duration::ZERO), [cluster.now]);
    (cluster.bucket).inject([Fault::Delay(Duration::from_millis(900))]);
    let change = async {
        sleep(Duration::from_millis(100)).await;
        cluster.mask_cards(true).await;
    };
    let (answer, ()) = tokio::join!(write(&ingester, PAID, &times), change);
    assert!(
        matches!(answer, Err(WriteError::Unavailable(_))),
        "{answer:?}"
    );
    assert_eq!(cluster.flusher().store.list(Kind::Data).count().await, 0);
    write(&ingester, PAID, &times).await.unwrap();
    assert_eq!(cluster.stored().await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_late_piece_is_known_by_its_rows_whichever_try_was_masked() {
    for masks in [[false, true], [true, true], [true, false]] {
        let cluster = Cluster::with(Settings {
            id_window: Some(Duration::from_mins(20)),
            ..Settings::default()
        })
        .await;
        let ingester = cluster.ingester(Duration::ZERO);
        let times = [0, 2, 4, 6].map(|it| cluster.now + it);
        cluster.mask_cards(masks[0]).await;
        write(&ingester, PAID, &times).await.unwrap();
        sleep(Duration::from_mins(70)).await;
        cluster.mask_cards(masks[1]).await;
        let retry = write(&ingester, PAID, &times[1..]).await.unwrap();
        let other_card = write(&ingester, "paid 4000000000061111", &times[1..])
            .await
            .unwrap();
        assert_eq!(
            [retry, other_card].map(|it| it.known_rows()),
            [3, 0],
            "{masks:?}"
        );
    }
}
