//! What a retry reads has a bound, and beyond it the files that are known to be lost still count.

use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::StdRng};
use stratum_model::{Extent, ObjectName, SECOND};
use stratum_store::Reads;
use tokio::time::sleep;

use super::*;

/// A request with a log of each of some services, all in one second.
#[derive(Clone)]
struct Request {
    seed: Nanos,
    services: Range<Nanos>,
    body_bytes: usize,
}

const WIDE: Request = Request {
    seed: 0,
    services: 0..500,
    body_bytes: 40,
};
const NARROW: Request = Request {
    seed: 1,
    services: 7..8,
    body_bytes: 40,
};

struct Bench {
    cluster: Cluster,
    ingester: Ingester,
    store: Store,
}

impl Bench {
    /// Its data files are in the catalog's bucket, so that a sweep sees them.
    async fn new(config: stratum_catalog::Config) -> Self {
        let mut cluster = Cluster::on(Arc::default(), config).await;
        cluster.bucket = cluster.catalog_bucket.clone();
        Self {
            ingester: Self::ingester(&cluster, Duration::ZERO),
            store: Store::from_object_store(cluster.bucket.clone()),
            cluster,
        }
    }

    fn ingester(cluster: &Cluster, flush_interval: Duration) -> Ingester {
        let store = Store::from_object_store(cluster.bucket.clone());
        let config = Config {
            memory_bytes: 1 << 30,
            ..config(flush_interval)
        };
        Ingester::new(cluster.catalog.clone(), store, config)
    }

    /// Stores [`WIDE`], and so many `others` of its times and services. Returns its file.
    async fn crowded(others: Nanos, body_bytes: usize) -> (Self, ObjectName) {
        let bench = Self::new(Default::default()).await;
        let file = bench.store_alone(&WIDE).await;
        for seed in 2..2 + others {
            let other = Request {
                seed,
                body_bytes,
                ..WIDE
            };
            bench.send(&other).await.unwrap();
        }
        (bench, file)
    }

    async fn store_alone(&self, request: &Request) -> ObjectName {
        let files = || (self.store.list(Kind::Data).map(Result::unwrap)).collect::<Vec<_>>();
        let before = files().await;
        self.send(request).await.unwrap();
        let after = files().await;
        after.into_iter().find(|it| !before.contains(it)).unwrap()
    }

    async fn send(&self, request: &Request) -> Result<Ack, WriteError> {
        self.send_to(&self.ingester, request).await
    }

    async fn send_to(&self, ingester: &Ingester, request: &Request) -> Result<Ack, WriteError> {
        let (request, end) = (request.clone(), self.cluster.now);
        let decode = move |intake: &mut Intake| {
            let mut random = StdRng::seed_from_u64(request.seed as u64);
            request.services.clone().try_for_each(|service| {
                let origin = Origin {
                    resource: vec![(
                        "service.name".into(),
                        stratum_model::Value::Text(format!("{service:03}").into()),
                    )],
                    ..Origin::default()
                };
                let time = end - 2 * random.random_range(0..SECOND / 2);
                let letters = (&mut random).sample_iter(Alphanumeric).map(char::from);
                let mut log = Log {
                    time,
                    body: stratum_model::Value::Text(letters.take(request.body_bytes).collect()),
                    ..Log::default()
                };
                intake
                    .push_log(&origin, &mut log)
                    .map(|()| intake.end_block())
            })
        };
        let memory = ingester.admit(&Tenant::default())?;
        ingester.write(memory, envelope(), decode).await
    }

    /// The requests and the bytes that some `work` reads from one `folder`.
    async fn reads_of(&self, folder: &str, work: impl Future<Output = ()>) -> (u64, u64) {
        let before = self.cluster.bucket.reads_in(folder);
        work.await;
        let after = self.cluster.bucket.reads_in(folder);
        (after.0 - before.0, after.1 - before.1)
    }

    async fn content(&self, file: &ObjectName) -> bytes::Bytes {
        let length = self.store.head(file).await.unwrap().bytes;
        self.store.get(file, length).await.unwrap()
    }

    /// Keeps its length and its footer. Returns what has changed.
    async fn damage(&self, file: &ObjectName) -> Extent {
        let mut bytes = self.content(file).await.to_vec();
        let extent = Extent::of(4, &bytes[4..64]);
        bytes[4..64].fill(0xff);
        self.store.put(file, bytes.into()).await.unwrap();
        extent
    }

    async fn assert_refused(&self, request: &Request, file: &ObjectName) {
        let refusal = self.send(request).await.unwrap_err().to_string();
        assert!(refusal.contains(&file.to_string()), "{refusal}");
    }
}

/// Few large files, and many small ones.
const CROWDS: [(Nanos, usize); 2] = [(6, 4000), (80, 40)];

#[tokio::test(start_paused = true)]
async fn a_wide_retry_reads_no_rows_of_a_crowded_store() {
    for ((others, body_bytes), heads) in std::iter::zip(CROWDS, [7, 0]) {
        let (bench, _) = Bench::crowded(others, body_bytes).await;
        let retry = async { assert_eq!(bench.send(&WIDE).await.unwrap().known_rows(), 500) };
        assert_eq!(bench.reads_of("data", retry).await, (heads, 0));
    }
}

/// Each try goes to another node, and each read takes a second.
#[tokio::test(start_paused = true)]
async fn a_flood_of_wide_retries_is_acknowledged_at_its_first_try_on_any_node() {
    let (bench, _) = Bench::crowded(400, 40).await;
    let slow = Fault::DelayRead(Duration::from_secs(1));
    bench.cluster.bucket.fail_under(Some(("data/", slow)));
    let nodes = [(); 4].map(|()| Bench::ingester(&bench.cluster, Duration::ZERO));
    let retry = async |seed| {
        let request = Request { seed, ..WIDE };
        let ack = bench.send_to(&nodes[seed as usize % 4], &request).await;
        assert_eq!(ack.unwrap().known_rows(), 500);
    };
    let flood = async { drop(join_all((2..130).map(retry)).await) };
    assert_eq!(bench.reads_of("data", flood).await, (0, 0));
    assert_eq!(bench.cluster.stored().await.1, 401 * 500);
}

#[tokio::test(start_paused = true)]
async fn a_wide_retry_is_refused_from_when_a_reader_meets_damage_until_the_file_is_put_back() {
    for (others, body_bytes) in CROWDS {
        let (bench, file) = Bench::crowded(others, body_bytes).await;
        let sound = bench.content(&file).await;
        let damage = bench.damage(&file).await;
        let reader = Store::from_object_store(bench.cluster.bucket.clone());
        bench.cluster.catalog.report_losses_of(&reader);
        let read = reader.read(&file, &[damage], &Reads::default()).await;
        assert!(read.is_err());
        sleep(Duration::from_secs(1)).await;
        bench.assert_refused(&WIDE, &file).await;
        bench.store.put(&file, sound).await.unwrap();
        let retry = async { drop(bench.send(&WIDE).await.unwrap()) };
        assert_eq!(
            bench.reads_of("data", retry).await.1,
            u64::from(damage.length)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_wide_retry_is_refused_from_when_a_sweep_misses_a_file_until_it_is_put_back() {
    for is_deleted in [true, false] {
        let (bench, file) = Bench::crowded(80, 40).await;
        let sound = bench.content(&file).await;
        match is_deleted {
            true => bench.store.delete(std::slice::from_ref(&file)).await,
            false => bench.store.put(&file, sound.slice(..100)).await,
        }
        .unwrap();
        sleep(Duration::from_mins(5)).await;
        bench.assert_refused(&WIDE, &file).await;
        bench.store.put(&file, sound).await.unwrap();
        bench.send(&WIDE).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_wide_retry_notices_at_once_a_deleted_file_among_few_and_damage_among_small_ones() {
    let (bench, file) = Bench::crowded(6, 4000).await;
    (bench.store.delete(std::slice::from_ref(&file)).await).unwrap();
    bench.assert_refused(&WIDE, &file).await;
    let (bench, file) = Bench::crowded(60, 40).await;
    bench.damage(&file).await;
    bench.assert_refused(&WIDE, &file).await;
}

#[tokio::test(start_paused = true)]
async fn the_rows_of_one_service_are_verified_among_large_files() {
    let (bench, _) = Bench::crowded(6, 4000).await;
    let file = bench.store_alone(&NARROW).await;
    bench.damage(&file).await;
    bench.assert_refused(&NARROW, &file).await;
}

/// The leader names none of the files of the whole batch.
#[tokio::test(start_paused = true)]
async fn the_rows_of_one_service_are_verified_in_a_batch_with_a_wide_retry() {
    let bench = Bench::new(Default::default()).await;
    let (services, cluster) = (100..300, &bench.cluster);
    let wide = |seed| Request {
        seed,
        services: services.clone(),
        ..WIDE
    };
    for seed in 2..1100 {
        bench
            .send(&Request {
                services: 200..230,
                ..wide(seed)
            })
            .await
            .unwrap();
    }
    bench.send(&wide(0)).await.unwrap();
    let file = bench.store_alone(&NARROW).await;
    bench.damage(&file).await;
    let (ingester, wide) = (Bench::ingester(cluster, NEVER), wide(0));
    let close_batch = async {
        sleep(Duration::from_secs(1)).await;
        ingester.drain().await;
    };
    let retries = [&wide, &NARROW].map(|it| bench.send_to(&ingester, it));
    let (replies, ()) = tokio::join!(join_all(retries), close_batch);
    assert!(replies[0].is_ok());
    let refusal = replies[1].as_ref().unwrap_err().to_string();
    assert!(refusal.contains(&file.to_string()), "{refusal}");
}

/// So many services each retry a request of 0.7 MB, on a link of 8 MB a second. Each try goes to a node that has seen none
/// of the earlier ones, as behind a balancer with many. Returns the share of the stored bytes that was read, or `None`
/// if no try of some round got through.
async fn flood_of_narrow_retries(services: Nanos, read_delay: Duration) -> Option<f64> {
    let bench = Bench::new(Default::default()).await;
    let request = |seed| Request {
        seed,
        services: seed..seed + 1,
        body_bytes: 700_000,
    };
    let mut left = Vec::from_iter((0..services).map(request));
    for request in &left {
        bench.send(request).await.unwrap();
    }
    let stored_bytes = (bench.cluster.catalog.snapshot(None).await.unwrap())
        .totals(&Tenant::default())
        .bytes;
    let slow = Fault::DelayRead(read_delay);
    bench.cluster.bucket.fail_under(Some(("data/", slow)));
    let flood = async {
        while !left.is_empty() {
            let node = Bench::ingester(&bench.cluster, Duration::from_millis(100));
            let replies = join_all(left.iter().map(|it| bench.send_to(&node, it))).await;
            if !replies.iter().any(Result::is_ok) {
                break;
            }
            let mut replies = replies.into_iter();
            left.retain(|_| replies.next().unwrap().is_err());
        }
    };
    let (_, read_bytes) = bench.reads_of("data", flood).await;
    left.is_empty()
        .then(|| read_bytes as f64 / stored_bytes as f64)
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_narrow_retries_finishes_every_check_that_it_begins() {
    let read = flood_of_narrow_retries(300, Duration::from_secs(1)).await;
    assert!(read.is_some_and(|it| (0.9..1.1).contains(&it)), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn known_issue_no_first_try_of_a_retry_gets_through_while_reads_take_2_s() {
    assert_eq!(
        flood_of_narrow_retries(100, Duration::from_secs(2)).await,
        None
    );
}

#[tokio::test(start_paused = true)]
async fn an_old_retry_asks_for_its_receipt_and_reads_no_page_of_its_other_ids() {
    let config = stratum_catalog::Config {
        id_memory_bytes: 256 << 10,
        ..Default::default()
    };
    let bench = Bench::new(config).await;
    for seed in 0..100 {
        bench.send(&Request { seed, ..WIDE }).await.unwrap();
    }
    sleep(Duration::from_mins(6)).await;
    let retry = async { assert_eq!(bench.send(&WIDE).await.unwrap().known_rows(), 500) };
    let (reads, _) = bench.reads_of("ids", retry).await;
    // A request of that age that is no retry, or only in part, still goes the long way.
    let longer = Request {
        services: 0..510,
        ..WIDE
    };
    let regrouped = async { assert_eq!(bench.send(&longer).await.unwrap().known_rows(), 500) };
    let (of_regrouped, _) = bench.reads_of("ids", regrouped).await;
    assert!(10 * reads < of_regrouped, "{reads}, {of_regrouped}");
    assert_eq!(bench.cluster.stored().await.1, 100 * 500 + 10);
}
