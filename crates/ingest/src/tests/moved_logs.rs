//! Retries of a forwarder's logs whose times release 0.4 had set aside.

use itertools::iproduct;
use stratum_dedup::{Sealer, StoredRowIds};

use super::*;

#[tokio::test(start_paused = true)]
async fn an_unchanged_retry_across_the_upgrade_is_not_doubled_and_undoes_no_purge() {
    let (keys, both) = ([None, Some(&b"k"[..])], [false, true]);
    for case in iproduct!(keys, both, both, both, both) {
        let (key, has_uids, is_observed, is_sealed, is_purged) = case;
        if key.is_none() && !has_uids {
            continue;
        }
        let (cluster, tenant) = (Cluster::new().await, Tenant::default());
        let send = |clock, is_upgraded| {
            let mut identity = IdentityBuilder::new(&tenant, Signal::Logs, key);
            identity.link_rows();
            if is_sealed {
                identity.seal_with(Sealer::new(&cluster.catalog.masking_secret(), &tenant));
            }
            let memory = Budget::new(16 << 20, 0).admit(&tenant).unwrap();
            let mut intake = Intake::new(Signal::Logs, clock, identity, memory);
            intake.has_unaltered_ids = is_upgraded;
            for (place, name) in (0..).zip(["a", "b", "c"]) {
                let uid = (StoredRowIds::UID_KEY.into(), name.into());
                let [mut log, sent] = [0, cluster.now + 3 * DAY + place].map(|time| Log {
                    time,
                    observed_time: is_observed.then_some(cluster.now + place),
                    body: name.into(),
                    attributes: Vec::from_iter(has_uids.then(|| uid.clone())),
                    ..Log::default()
                });
                let (origin, additions) = (Origin::default(), Default::default());
                (intake.push_altered_log(&origin, &mut log, Some(&sent), &additions)).unwrap();
            }
            Member::entered(intake.finish(&tenant, 0).unwrap())
        };
        let flush = async |(member, answer): (Member, PendingAnswer)| {
            cluster.flusher().flush(&tenant, vec![member]).await;
            answer.wait().await.unwrap();
            cluster.stored().await
        };
        let clock = cluster.catalog.clock().unwrap();
        assert_eq!(flush(send(clock, false)).await, (1, 3), "{case:?}");
        if is_purged {
            cluster.purge_rows_of(&send(clock, false).0).await;
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
        let clock = cluster.catalog.clock().unwrap();
        assert_eq!(flush(send(clock, true)).await, (1, 3), "{case:?}");
    }
}
