//! Purges that begin while a retry is on its way.

use stratum_format::{TombstoneFooter, TombstoneWriter};
use stratum_model::Version;
use tokio::time::sleep;

use super::*;

impl Cluster {
    /// Begins the purge of a block of logs at these `times`.
    async fn purge(&self, times: &[Nanos]) {
        let (member, _) = self.member_at(self.catalog.clock().unwrap(), times);
        self.purge_rows_of(&member).await;
    }

    pub(super) async fn purge_rows_of(&self, member: &Member) {
        let (tenant, mut writer) = (Tenant::default(), TombstoneWriter::default());
        for rows in &member.request.parts {
            add_tombstones(&mut writer, &tenant, rows);
        }
        let bytes = writer.finish(Signal::Logs, Version(0), self.now);
        let object = self.catalog.new_object(&tenant, Kind::Tombstones).unwrap();
        let entry = TombstoneFooter::describe(&object, &bytes).unwrap();
        self.flusher().store.put(&object, bytes).await.unwrap();
        self.catalog.begin_purge(&entry).await.unwrap();
    }

    /// In whole milliseconds, so that only 16 of them give a block an identity.
    fn forty_times(&self) -> Vec<Nanos> {
        (0..40)
            .map(|it| (self.now / 1_000_000 - it) * 1_000_000)
            .collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_piece_that_was_judged_before_a_purge_is_judged_again() {
    let cluster = Cluster::new().await;
    let (ingester, times) = (cluster.ingester(Duration::ZERO), cluster.forty_times());
    cluster
        .bucket
        .inject([Fault::Delay(Duration::from_millis(400))]);
    let purge = async {
        sleep(Duration::from_millis(200)).await;
        cluster.purge(&times).await;
    };
    let (ack, ()) = tokio::join!(write(&ingester, "a", &times[..10]), purge);
    assert_eq!(
        (ack.unwrap().known_rows(), cluster.stored().await.1),
        (10, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_purges_starves_no_write() {
    let cluster = Cluster::new().await;
    let (ingester, times) = (cluster.ingester(Duration::ZERO), cluster.forty_times());
    let slow = Fault::Delay(Duration::from_millis(400));
    cluster.bucket.fail_under(Some(("data/", slow)));
    let purges = async {
        loop {
            sleep(Duration::from_millis(100)).await;
            cluster.purge(&times).await;
        }
    };
    tokio::select! {
        ack = write(&ingester, "new", &times[..10]) => assert_eq!(ack.unwrap().known_rows(), 0),
        () = purges => {}
    }
    assert_eq!(cluster.stored().await.1, 10);
}

#[tokio::test(start_paused = true)]
async fn a_purged_log_that_had_no_identity_does_not_return() {
    let cluster = Cluster::new().await;
    let (ingester, times) = (cluster.ingester(Duration::ZERO), cluster.forty_times());
    cluster.purge(&times[..1]).await;
    cluster
        .catalog
        .hear_news(crate::flush::ASK_TIMEOUT)
        .await
        .unwrap();
    for piece in [&times[..2], &times[..]] {
        let ack = write(&ingester, "a", piece).await.unwrap();
        assert_eq!(
            (
                ack.known_rows(),
                ack.rejections().counts().map(|it| it.1).sum()
            ),
            (1, 1)
        );
    }
}

/// Lines that have neither a key nor certain times give their identity no time.
#[tokio::test(start_paused = true)]
async fn nor_does_a_line_whose_time_only_its_row_has() {
    let cluster = Cluster::new().await;
    let lines = |times: &[Nanos]| {
        cluster.decoded(cluster.catalog.clock().unwrap(), |intake| {
            let origin = Origin::default();
            intake.keep_what_is_in_doubt();
            for &time in times {
                let sent = (&origin, crate::Sent::Unnamed(Log::default()));
                let row = Log {
                    time,
                    ..Log::default()
                };
                let verdict = intake.push_rewritten_log(sent, None, &origin, row, None);
                assert_eq!(verdict.unwrap(), Ok(()));
            }
        })
    };
    let times = cluster.forty_times();
    cluster.purge_rows_of(&lines(&times[..1]).0).await;
    let heard = cluster.catalog.hear_news(crate::flush::ASK_TIMEOUT);
    heard.await.unwrap();

    let (member, answer) = lines(&times[..3]);
    let flusher = cluster.flusher();
    flusher.flush(&Tenant::default(), vec![member]).await;
    let ack = answer.wait().await.unwrap();
    assert_eq!((ack.known_rows(), ack.rejections().total()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_in_a_piece_without_an_identity_under_its_key() {
    let cluster = Cluster::new().await;
    let (flusher, times) = (cluster.flusher(), cluster.forty_times());
    let under = |key: &str, times: &[Nanos]| {
        let clock = cluster.catalog.clock().unwrap();
        cluster.decoded_under(Some(key.as_bytes()), clock, |intake| {
            (times.iter()).for_each(|&time| push(intake, "a", time).unwrap())
        })
    };
    cluster.purge_rows_of(&under("first", &times[..2]).0).await;
    let heard = cluster.catalog.hear_news(crate::flush::ASK_TIMEOUT);
    heard.await.unwrap();

    for (key, rejected) in [("first", 1), ("second", 0)] {
        let (member, answer) = under(key, &times[1..4]);
        flusher.flush(&Tenant::default(), vec![member]).await;
        let ack = answer.wait().await.unwrap();
        assert_eq!(ack.rejections().total(), rejected, "{key}");
    }
    assert_eq!(cluster.stored().await.1, 5);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_goes_while_ids_are_restored_is_lost_only_if_it_is_still_listed() {
    for is_merged in [true, false] {
        let (cluster, tenant) = (Cluster::new().await, Tenant::default());
        let (catalog, flusher) = (&cluster.catalog, cluster.flusher());
        (write(&cluster.ingester(Duration::ZERO), "a", &[cluster.now]).await).unwrap();
        let all = stratum_catalog::RowRange {
            tenant: tenant.clone(),
            signal: Signal::Logs,
            times: TimeRange::ALL.into(),
            services: Vec::new(),
            stored_by: None,
        };
        let files = catalog.files_overlapping(all, None).await.unwrap();
        let (old, new) = (
            files[0].object.clone(),
            catalog.new_object(&tenant, Kind::Data).unwrap(),
        );
        let bytes = flusher.store.get(&old, files[0].bytes).await.unwrap();
        flusher.store.put(&new, bytes).await.unwrap();

        let slow = Fault::DelayRead(Duration::from_secs(5));
        cluster.bucket.fail_under(Some(("", slow)));
        let mut horizon = stratum_dedup::IdHorizon::default();
        horizon.lost = stratum_dedup::Cutoff::through(Some(Version(1 << 40)), Some(cluster.now));
        let take_away = async {
            sleep(Duration::from_secs(2)).await;
            if is_merged {
                let merged = Entry {
                    object: new,
                    ..Entry::clone(&files[0])
                };
                catalog.swap(files.clone(), vec![merged]).await.unwrap();
            }
            flusher.store.delete(&[old]).await.unwrap();
        };
        let (restored, ()) = tokio::join!(
            flusher.purged_ids.give_back(&tenant, horizon, NEVER),
            take_away
        );
        match is_merged {
            true => restored.unwrap(),
            false => assert!(restored.unwrap_err().to_string().contains("may be lost")),
        }
    }
}
