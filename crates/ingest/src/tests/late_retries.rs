//! Retries that come after their ids have expired.

use stratum_dedup::{Cutoff, IdKind, Ids, Known};
use stratum_model::{HOUR, Value};

use super::*;
use crate::{
    flush::ASK_TIMEOUT,
    intake::Request,
    row_finder::{Answer, RowFinder, Subject},
};

/// A store with a window of zero.
struct Forgetful {
    cluster: Cluster,
    ingester: Ingester,
    /// Every seventh log is one.
    sends_errors: bool,
    /// Only then do their ids expire.
    gives_uids: bool,
    /// What is sent is then judged by rows alone, and not stored.
    has_lost_ids: bool,
}

impl Forgetful {
    async fn new() -> Self {
        Self::with(Settings {
            id_window: Some(Duration::ZERO),
            ..Settings::default()
        })
        .await
    }

    async fn with(settings: Settings) -> Self {
        let brief = Duration::from_secs(1);
        let cluster = Cluster::with(Settings {
            snapshot_lifetime: brief,
            query_timeout_max: brief,
            stale_limit: brief,
            ..settings
        });
        let cluster = cluster.await;
        let ingester = cluster.ingester(Duration::ZERO);
        Self {
            cluster,
            ingester,
            sends_errors: true,
            gives_uids: true,
            has_lost_ids: false,
        }
    }

    /// Sends blocks of numbered logs from an hour ago, each with its only resource attribute. Returns how
    /// many were known, and of how many of those the reply tells.
    async fn send(
        &self,
        blocks: &[(&'static str, Range<Nanos>)],
    ) -> Result<(u32, u32), WriteError> {
        let (blocks, first) = (
            blocks.to_vec(),
            (self.cluster.now - HOUR) / 1_000_000 * 1_000_000,
        );
        let (sends_errors, gives_uids) = (self.sends_errors, self.gives_uids);
        let decode = move |intake: &mut Intake| {
            for (resource, numbers) in blocks {
                let (key, value) = resource.split_once('=').unwrap();
                let origin = Origin {
                    resource: vec![(key.into(), value.into())],
                    ..Origin::default()
                };
                for number in numbers.filter(|it| sends_errors || it % 7 != 0) {
                    let uid = ("log.record.uid".into(), Value::Int(number));
                    let mut log = Log {
                        time: first + 2001 + number * 1000,
                        severity_number: if number % 7 == 0 { 17 } else { 9 },
                        attributes: Vec::from_iter(gives_uids.then_some(uid)),
                        ..Log::default()
                    };
                    intake.push_log(&origin, &mut log)?;
                }
                intake.end_block();
            }
            Ok(())
        };
        let memory = self.ingester.admit(&Tenant::default())?;
        if self.has_lost_ids {
            let identity = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None);
            let clock = self.cluster.catalog.clock().unwrap();
            let mut intake = Intake::new(Signal::Logs, clock, identity, memory);
            decode(&mut intake)?;
            return self
                .judge_by_rows(intake.finish(&Tenant::default(), 0)?)
                .await;
        }
        let ack = self.ingester.write(memory, envelope(), decode).await?;
        let told = ack.rejections().counts().map(|it| it.1).sum();
        Ok((ack.known_rows(), told))
    }

    async fn judge_by_rows(&self, mut request: Request) -> Result<(u32, u32), WriteError> {
        let cluster = &self.cluster;
        let selection =
            select_without_ids(&cluster.flusher().row_finder, cluster.now, &mut request).await?;
        let left_out = selection.kept_rows[0].iter().flatten().filter(|it| !**it);
        Ok((left_out.count() as u32, selection.equal_rows[0]))
    }

    /// Sends one log with a uid, observed an hour ago. Returns whether it was known.
    async fn send_named(&self, resource: &'static str, states_time: bool) -> bool {
        let time = self.cluster.now - HOUR;
        // So that the id of the whole request does not answer.
        let other = format!("{}", rand::random::<u64>());
        let decode = move |intake: &mut Intake| {
            let (key, value) = resource.split_once('=').unwrap();
            let origin = Origin {
                resource: vec![(key.into(), value.into())],
                ..Origin::default()
            };
            for uid in ["1", &other] {
                let mut log = Log {
                    time: if states_time { time } else { 0 },
                    observed_time: Some(time),
                    attributes: vec![("log.record.uid".into(), uid.into())],
                    ..Log::default()
                };
                intake.push_log(&origin, &mut log)?;
            }
            Ok(())
        };
        let memory = self.ingester.admit(&Tenant::default()).unwrap();
        let ack = self.ingester.write(memory, envelope(), decode).await;
        ack.unwrap().known_rows() == 1
    }

    /// Until the short-lived ids of all that has been sent are gone.
    async fn wait_out_the_window(&self) {
        let (catalog, mut any) = (&self.cluster.catalog, Ids::default());
        any[IdKind::Record] = [Default::default()].into_iter().collect();
        let (any, sent) = (
            Arc::new(any),
            catalog.snapshot(None).await.unwrap().version(),
        );
        let ask = || catalog.hold(catalog.new_holder(), any.clone(), ASK_TIMEOUT);
        while !(ask().await).is_ok_and(|it| it.horizon.expired.version >= sent) {
            tokio::time::sleep(Duration::from_secs(20)).await;
        }
    }

    async fn lose_all_files(&self) {
        let store = self.cluster.flusher().store;
        let files: Vec<_> = store.list(Kind::Data).map(Result::unwrap).collect().await;
        store.delete(&files).await.unwrap();
    }
}

/// As if the ids of all rows up to that time were lost.
async fn select_without_ids(
    finder: &RowFinder,
    newest: Nanos,
    request: &mut Request,
) -> Result<Selection, WriteError> {
    let mut answer = Answer {
        tenant: Tenant::default(),
        signal: Signal::Logs,
        history: None,
        known: Known::default(),
        floors: Arc::default(),
    };
    answer.known.horizon.lost = Cutoff::through(None, Some(newest));
    let subject = Subject {
        identity: &request.identity,
        findings: &mut Default::default(),
        parts: &request.parts,
        unmasked: None,
        numbers: None,
    };
    let mut verdicts = vec![Ok(())];
    let selection = finder.select(&answer, &mut [subject], &mut verdicts).await;
    verdicts.remove(0).map(|()| selection)
}

const CART: &str = "service.name=cart";
const SHOP: &str = "service.name=shop";

#[tokio::test(start_paused = true)]
async fn a_late_retry_is_known_by_its_rows() {
    let store = Forgetful::new().await;
    let first = [
        (CART, 0..20_000),
        (SHOP, 0..10),
        ("k8s.deployment.name=pay", 0..10),
    ];
    assert_eq!(store.send(&first).await.unwrap(), (0, 0));
    store.wait_out_the_window().await;
    let check =
        async |blocks: &[_], expected| assert_eq!(store.send(blocks).await.unwrap(), expected);
    check(&first, (20_020, 0)).await;
    check(&[(SHOP, 0..10), (SHOP, 10..20)], (10, 0)).await;
    check(&[(CART, 19_000..20_010)], (1000, 0)).await;
    // A service that a node has chosen keeps its ids.
    check(&[("k8s.deployment.name=pay", 5..15)], (5, 0)).await;
    assert_eq!(store.cluster.stored().await.1, 20_045);
}

#[tokio::test(start_paused = true)]
async fn a_uid_is_unique_within_the_service_that_kubernetes_gives() {
    let store = Forgetful::new().await;
    assert!(!store.send_named("k8s.deployment.name=cart", false).await);
    assert!(!store.send_named("k8s.deployment.name=shop", false).await);
    assert!(store.send_named("k8s.deployment.name=shop", false).await);
    assert!(store.send_named(CART, false).await);
    assert!(!store.send_named(CART, true).await);
    store.wait_out_the_window().await;
    assert!(store.send_named("k8s.deployment.name=cart", true).await);
}

#[tokio::test(start_paused = true)]
async fn a_large_late_retry_is_sought_in_slices() {
    let store = Forgetful::new().await;
    store.send(&[(CART, 0..10_000)]).await.unwrap();
    store.wait_out_the_window().await;
    assert_eq!(store.send(&[(CART, 1..10_010)]).await.unwrap(), (9999, 0));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_outlasts_its_try_serves_the_next() {
    let cluster = Cluster::new().await;
    let (flusher, times) = (cluster.flusher(), [cluster.now]);
    (write(&cluster.ingester(Duration::ZERO), "a", &times).await).unwrap();
    let (mut member, _) = cluster.member_at(cluster.catalog.clock().unwrap(), &times);
    let slow = Fault::DelayRead(Duration::from_millis(1500));
    cluster.bucket.fail_under(Some(("", slow)));
    for _ in 0..10 {
        let search = select_without_ids(&flusher.row_finder, cluster.now, &mut member.request);
        if let Ok(selection) = tokio::time::timeout(Duration::from_secs(1), search).await {
            return drop(selection.unwrap());
        }
    }
    panic!("no try gets through");
}

#[tokio::test(start_paused = true)]
async fn rows_tell_a_stated_time_from_an_observed_one() {
    let store = Forgetful::new().await;
    assert!(!store.send_named(CART, false).await);
    assert!(!store.send_named(SHOP, true).await);
    store.wait_out_the_window().await;
    assert!(!store.send_named(CART, true).await);
    assert!(!store.send_named(SHOP, false).await);
    assert!(store.send_named(CART, false).await);
    assert!(store.send_named(SHOP, true).await);
}

#[tokio::test(start_paused = true)]
async fn late_logs_that_skip_some_of_a_stored_block_are_judged_by_their_ids() {
    let mut store = Forgetful::new().await;
    store.gives_uids = false;
    store.send(&[(CART, 0..100)]).await.unwrap();
    store.send_named(SHOP, true).await;
    store.wait_out_the_window().await;
    store.sends_errors = false;
    assert_eq!(store.send(&[(CART, 6..9)]).await.unwrap(), (0, 0));
    assert_eq!(store.send(&[(CART, 8..12)]).await.unwrap(), (4, 0));
}

/// Errors lie in another row group than their neighbours.
#[tokio::test(start_paused = true)]
async fn where_ids_are_lost_they_are_not_left_out_in_silence() {
    let mut store = Forgetful::new().await;
    store.gives_uids = false;
    store.send(&[(CART, 0..20_000)]).await.unwrap();
    store.has_lost_ids = true;
    assert_eq!(store.send(&[(CART, 5..10)]).await.unwrap(), (5, 0));
    store.sends_errors = false;
    assert_eq!(store.send(&[(CART, 5..10)]).await.unwrap(), (4, 4));
}

#[tokio::test(start_paused = true)]
async fn an_outage_never_makes_a_certain_retry_count_as_rejected() {
    let store = Forgetful::new().await;
    store.send(&[(CART, 0..200)]).await.unwrap();
    store.wait_out_the_window().await;
    retry_through_outages(store).await;
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_is_certain_only_by_the_rows_between_its_own() {
    let mut store = Forgetful::new().await;
    store.gives_uids = false;
    store.send(&[(CART, 0..200)]).await.unwrap();
    store.has_lost_ids = true;
    retry_through_outages(store).await;
}

#[tokio::test(start_paused = true)]
async fn damage_that_any_of_its_reads_meets_has_a_retry_refused() {
    let mut store = Forgetful::new().await;
    store.gives_uids = false;
    store.send(&[(CART, 0..200)]).await.unwrap();
    store.has_lost_ids = true;
    for sound_reads in 0..8 {
        let faults = [
            vec![Fault::Delay(Duration::ZERO); sound_reads],
            vec![Fault::Flip; 1000],
        ];
        store.cluster.bucket.inject(faults.concat());
        match store.send(&[(CART, 10..15)]).await {
            Ok(reply) => assert_eq!(reply, (5, 0), "after {sound_reads} reads"),
            Err(error) => assert!(error.to_string().contains("data/"), "{error}"),
        }
    }
}

/// The bucket fails for a while, from each of the search's reads in turn. A takeover stalls it in the same way.
async fn retry_through_outages(mut store: Forgetful) {
    let outages = itertools::iproduct!([Fault::Hang, Fault::Error], [3, 9], 0..5);
    for (number, (fault, seconds, sound_reads)) in (0..).zip(outages) {
        store.ingester = store.cluster.ingester(Duration::ZERO);
        let (bucket, piece) = (
            &store.cluster.bucket,
            [(CART, 10 * number..10 * number + 5)],
        );
        bucket.inject(
            [
                vec![Fault::Delay(Duration::ZERO); sound_reads],
                vec![fault; 1000],
            ]
            .concat(),
        );
        let recover = async {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            bucket.inject([]);
            tokio::time::sleep(Duration::from_mins(1)).await;
        };
        let reply = match tokio::join!(store.send(&piece), recover).0 {
            Err(WriteError::Unavailable(_)) => store.send(&piece).await,
            reply => reply,
        };
        assert_eq!(
            reply.unwrap(),
            (5, 0),
            "{fault:?} for {seconds} s after {sound_reads} reads"
        );
    }
}

/// Each block has its first log twice, under pairs that are all different.
#[tokio::test(start_paused = true)]
async fn a_log_that_a_cut_retry_repeats_is_counted_in_young_rows_too() {
    for (blocks, known_rows) in [
        (&[&[0, 2, 0, 4, 6][..]][..], 4),
        (&[&[0, 2], &[0, 4]], 4),
        (&[&[6, 0, 2], &[6, 0, 4]], 3),
    ] {
        let cluster = Cluster::new().await;
        let send = async |offsets: &[Nanos]| {
            let times = Vec::from_iter(offsets.iter().map(|it| cluster.now + it * 1000));
            write(&cluster.ingester(Duration::ZERO), "a", &times)
                .await
                .unwrap()
        };
        for block in blocks {
            send(block).await;
        }
        assert_eq!(
            send(&[0, 2, 0, 4]).await.known_rows(),
            known_rows,
            "{blocks:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_late_records_that_a_lost_file_may_hold_are_refused() {
    let mut store = Forgetful::new().await;
    store.sends_errors = false;
    store.send(&[(CART, 0..10)]).await.unwrap();
    store.wait_out_the_window().await;
    store.lose_all_files().await;
    let (retry, other) = ([(CART, 5..15)], [(SHOP, 5..15)]);
    let (retry, other) = tokio::join!(store.send(&retry), store.send(&other));
    assert!(retry.unwrap_err().to_string().contains("data/"));
    assert_eq!(other.unwrap(), (0, 0));
    // A backlog is not compared with its own files, so it does not miss them.
    store.lose_all_files().await;
    store.sends_errors = true;
    assert_eq!(store.send(&[(SHOP, 7..8)]).await.unwrap(), (0, 0));
}

/// The ids of its second block last, and those of its first do not.
#[tokio::test(start_paused = true)]
async fn an_adoption_that_was_paused_past_the_window_doubles_no_retry() {
    let (store, mut dead) = (Forgetful::new().await, Forgetful::new().await);
    dead.cluster.now = store.cluster.now;
    let blocks = [(CART, 0..10), ("k8s.deployment.name=pay", 0..10)];
    dead.send(&blocks).await.unwrap();
    for block in blocks {
        store.send(&[block]).await.unwrap();
    }
    store.wait_out_the_window().await;
    let uploads = dead.cluster.flusher().store;
    let upload = uploads.list(Kind::Data).next().await.unwrap().unwrap();
    let adopted = crate::adoption::adopt(&store.cluster.catalog, &uploads, &upload).await;
    assert!(!adopted.unwrap());
    assert_eq!(store.cluster.stored().await, (2, 20));
}

#[tokio::test(start_paused = true)]
async fn an_adoption_does_not_commit_again_what_a_shorter_retention_has_dropped() {
    let settings = || Settings {
        grace: Duration::from_secs(1),
        ..Settings::default()
    };
    let store = Forgetful::with(settings()).await;
    let mut dead = Forgetful::with(settings()).await;
    dead.cluster.now = store.cluster.now;
    // The first block is an hour old, and the second is new.
    let (old, new) = ((CART, 0..10), (SHOP, HOUR / 1000..HOUR / 1000 + 3));
    dead.send(&[old.clone(), new]).await.unwrap();
    store.send(&[old]).await.unwrap();
    let catalog = &store.cluster.catalog;
    catalog.set_retention(Duration::from_mins(5)).await.unwrap();
    while store.cluster.stored().await != (0, 0) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let uploads = dead.cluster.flusher().store;
    let upload = uploads.list(Kind::Data).next().await.unwrap().unwrap();
    let adopted = crate::adoption::adopt(catalog, &uploads, &upload).await;
    assert!(adopted.unwrap());
    assert_eq!(store.cluster.stored().await, (1, 3));
}

/// Were each copy compared with each stored one, that would be 60 billion steps, and far outlast the wait for an answer.
#[tokio::test(flavor = "multi_thread")]
async fn a_rebatched_retry_of_one_repeated_line_is_acknowledged() {
    const COPIES: usize = 250_000;
    let cluster = Cluster::new().await;
    let config = Config {
        memory_bytes: 2 << 30,
        ..config(Duration::ZERO)
    };
    let store = Store::from_object_store(cluster.bucket.clone());
    let ingester = Ingester::new(cluster.catalog.clone(), store, config);
    for further in [1, 2] {
        let later = (1..=further).map(|it| cluster.now + 2 * it);
        let times = Vec::from_iter(std::iter::repeat_n(cluster.now, COPIES).chain(later));
        write(&ingester, "refused", &times).await.unwrap();
        assert_eq!(cluster.stored().await.1, times.len() as u64);
    }
}
