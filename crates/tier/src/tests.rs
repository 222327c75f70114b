//! Nodes with a tier each, on one catalog, over real connections.

use axum::{Router, routing::post};
use stratum_format::{RowsBuilder, encode_file};
use stratum_model::{Entry, Kind, Log, Nanos, Origin, Part, Signal, TimeRange, Version};
use tokio::net::TcpListener;

use super::*;

const BYTES: u64 = 32 << 20;

pub fn entry(kind: Kind, unique: u64, time: Nanos, bytes: u64) -> Entry {
    Entry {
        object: ObjectName {
            tenant: Default::default(),
            kind,
            began: Version(0),
            unique,
        },
        signal: Signal::Logs,
        bytes,
        rows: 1,
        group_bytes: 0,
        times: TimeRange::at(time).into(),
        services: Default::default(),
        nested_keys: Default::default(),
        late: None,
        oldest_input: Default::default(),
        part: Part::WHOLE,
        merges: 0,
        covered: false,
        summarized: false,
        class: None,
        purge: None,
        rederiving: None,
        setback: None,
        token_version: 0,
        key_layout: None,
        footer: Extent::default(),
    }
}

struct Node {
    address: String,
    peers: Arc<QueryPeers>,
    tier: Arc<Tier>,
    store: Store,
}

struct Cluster {
    bucket: Store,
    catalog: Catalog,
    objects: Vec<(ObjectName, Bytes)>,
}

impl Cluster {
    async fn new() -> Self {
        let bucket = Store::in_memory();
        Self {
            catalog: Catalog::for_tests(bucket.clone()).await,
            bucket,
            objects: Vec::new(),
        }
    }

    async fn serve(&self, routes: Router) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(self.catalog.peers().serve(listener, routes));
        address
    }

    async fn node(&self, dir: PathBuf) -> Node {
        let peers = Arc::new(QueryPeers::new(&self.catalog.peers(), 0, Duration::MAX));
        let config = Config {
            dir,
            bytes: BYTES,
            objects_max: 1000,
            buffer_bytes: 0,
            transfers: Handle::current(),
            warming: Handle::current(),
        };
        let (catalog, bucket) = (self.catalog.clone(), self.bucket.clone());
        let tier = Arc::new(Tier::start(catalog, bucket.clone(), peers.clone(), config));
        Node {
            address: self.serve(tier.peer_routes()).await,
            store: bucket.with_tier(tier.clone()),
            peers,
            tier,
        }
    }

    async fn commit(&mut self, count: usize, length: usize) {
        for _ in 0..count {
            let object = (self.catalog.new_object(&Default::default(), Kind::Data)).unwrap();
            let bytes =
                Bytes::from_iter((0..length).map(|at| (at % 251 + self.objects.len()) as u8));
            self.bucket.put(&object, bytes.clone()).await.unwrap();
            let entry = Entry {
                object: object.clone(),
                ..entry(
                    Kind::Data,
                    0,
                    self.catalog.clock().unwrap().now,
                    length as u64,
                )
            };
            self.catalog
                .commit(entry, Default::default())
                .await
                .unwrap();
            self.objects.push((object, bytes));
        }
    }

    /// Checks the start and the end of every object, and gives those that took no GET.
    async fn read_all(&self, node: &Node) -> Vec<&ObjectName> {
        let mut served = Vec::new();
        for (object, bytes) in &self.objects {
            let (reads, end) = (Reads::default(), bytes.len() - 100);
            let extents = [
                Extent::of(0, &bytes[..10]),
                Extent::of(end as u64, &bytes[end..]),
            ];
            let found = node.store.read(object, &extents, &reads).await.unwrap();
            assert_eq!(found, [&bytes[..10], &bytes[end..]]);
            served.extend((reads.requests() == 0).then_some(object));
        }
        served
    }

    async fn until_served(&self, node: &Node, objects: usize) {
        let mut served = std::collections::HashSet::new();
        while served.len() < objects {
            served.extend(self.read_all(node).await);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

impl Node {
    fn local_objects(&self) -> usize {
        let places = self.tier.shared.places.read();
        places
            .values()
            .filter(|it| matches!(it, Place::Local(_)))
            .count()
    }

    async fn until_it_is_home_to(&self, objects: std::ops::Range<usize>) {
        while !objects.contains(&self.local_objects()) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test]
async fn old_and_new_objects_are_kept_once_read_by_all_and_taken_over() {
    let mut cluster = Cluster::new().await;
    cluster.commit(40, 1000).await;
    let one = cluster.node(std::env::temp_dir()).await;
    let other = cluster.node(std::env::temp_dir()).await;
    for (node, peer) in [(&one, &other), (&other, &one)] {
        node.peers
            .set(&node.address, std::slice::from_ref(&peer.address));
        node.until_it_is_home_to(1..40).await;
    }
    cluster.commit(2, 2_500_000).await;
    for node in [&one, &other] {
        cluster.until_served(node, 42).await;
    }
    assert_eq!(one.local_objects() + other.local_objects(), 42);

    one.peers.set(&one.address, &[]);
    one.until_it_is_home_to(42..43).await;
    cluster.until_served(&one, 42).await;
}

#[tokio::test]
async fn a_full_tier_keeps_what_fits() {
    let mut cluster = Cluster::new().await;
    let node = cluster.node(std::env::temp_dir()).await;
    cluster.commit(10, BYTES as usize / 8).await;
    node.until_it_is_home_to(7..8).await;
    cluster.until_served(&node, 7).await;
}

#[tokio::test]
async fn a_home_that_is_dead_silent_older_or_without_a_disk_changes_no_answer() {
    let mut cluster = Cluster::new().await;
    cluster.commit(100, 1000).await;
    let silent = Router::new().fallback(post(std::future::pending::<()>));
    let others = [
        // It has another secret, so no connection to it succeeds.
        Cluster::new().await.serve(Router::new()).await,
        cluster.serve(silent).await,
        cluster.serve(Router::new()).await,
    ];
    let node = cluster.node("/dev/null/tier".into()).await;
    node.peers.set(&node.address, &others);
    node.until_it_is_home_to(1..100).await;
    assert!(cluster.read_all(&node).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_an_object_is_reported_though_its_copy_answers() {
    let mut cluster = Cluster::new().await;
    let node = cluster.node(std::env::temp_dir()).await;
    cluster.commit(2, 1000).await;
    cluster.until_served(&node, 2).await;
    let [lost, sound] = [0, 1].map(|number| cluster.objects[number].0.clone());
    (cluster.bucket.delete(std::slice::from_ref(&lost)).await).unwrap();
    assert_eq!(cluster.read_all(&node).await.len(), 2);
    tokio::time::sleep(Duration::from_secs(30)).await;
    // This read has no checksum.
    (node
        .store
        .get_part(&sound, 0, 1000, &Reads::default())
        .await)
        .unwrap();
    tokio::time::sleep(Duration::from_secs(90)).await;
    let reported = [lost, sound].map(|it| cluster.bucket.has_reported_loss_of(&it));
    assert_eq!(reported, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_data_file_that_is_lost_or_damaged_is_put_back_though_nobody_reads_it() {
    let cluster = Cluster::new().await;
    let node = cluster.node(std::env::temp_dir()).await;
    let mut rows = RowsBuilder::new(Signal::Logs);
    rows.set_origin(&Origin::default());
    let time = cluster.catalog.clock().unwrap().now;
    rows.push_log(&Log {
        time,
        ..Log::default()
    });
    let file = encode_file(&[rows.finish()]).unwrap();
    let new_object = |()| cluster.catalog.new_object(&Default::default(), Kind::Data);
    let objects = [(); 2].map(new_object).map(Result::unwrap);
    for object in &objects {
        cluster
            .bucket
            .put(object, file.bytes.clone())
            .await
            .unwrap();
        let commit = cluster
            .catalog
            .commit(file.entry(object.clone()), Default::default());
        commit.await.unwrap();
    }
    node.until_it_is_home_to(2..3).await;
    tokio::time::sleep(Duration::from_secs(10)).await;

    cluster.bucket.delete(&objects[..1]).await.unwrap();
    let zeros = vec![0; file.bytes.len()];
    cluster.bucket.put(&objects[1], zeros.into()).await.unwrap();
    tokio::time::sleep(Duration::from_mins(5)).await;
    for object in &objects {
        let stored = cluster.bucket.get(object, file.bytes.len() as u64).await;
        assert!(stored == Ok(file.bytes.clone()), "{object}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_on_a_tmpfs_is_read_on_the_callers_thread() {
    let mut cluster = Cluster::new().await;
    let node = cluster.node("/dev/shm".into()).await;
    cluster.commit(1, 1000).await;
    cluster.until_served(&node, 1).await;
    let (object, bytes) = &cluster.objects[0];
    let read = stratum_store::Tier::read_at_once(&*node.tier, object, &[Extent::of(0, bytes)]);
    assert_eq!(read, Some(vec![bytes.clone()]));
}
