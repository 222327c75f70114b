//! A bucket with a cluster on it, and the ways in which tests wait and ask.

use std::fmt::Debug;
use std::time::{Duration, Instant};

use serde_json::Value;
use stratum_lab::client::{Ack, Client, Export, Failure, equal_records_in};
use stratum_lab::cluster::{Cluster, NodeSpec, Store};
use stratum_lab::s3::{self, Family, ObjectInfo};

pub const BINARY: &str = env!("CARGO_BIN_EXE_stratum");
pub const TIMEOUT: Duration = Duration::from_secs(240);

/// A node small and quick enough for dozens to run at once.
pub fn node(roles: &str) -> NodeSpec {
    NodeSpec::new(roles)
        .env("STRATUM_MEMORY", "2GiB")
        .env("STRATUM_CACHE_SIZE", "64MiB")
        .env("STRATUM_FLUSH_INTERVAL", "50ms")
}

/// A node of a store that forgets snapshots, and so deletes what they held, within seconds.
pub fn forgetful_node(roles: &str) -> NodeSpec {
    node(roles)
        .flag("snapshot-lifetime", "2s")
        .flag("query-timeout-max", "10s")
        .flag("stale-limit", "3s")
        .env("STRATUM_GRACE", "3s")
}

pub struct Bed {
    pub cluster: Cluster,
    pub bucket: s3::Control,
    s3: s3::Server,
}

impl Bed {
    pub async fn single() -> Self {
        Self::start([node("all")]).await
    }

    pub async fn start(nodes: impl IntoIterator<Item = NodeSpec>) -> Self {
        Self::start_on(s3::Config::fast(), nodes).await
    }

    pub async fn start_on(config: s3::Config, nodes: impl IntoIterator<Item = NodeSpec>) -> Self {
        let s3 = s3::Server::start(config).unwrap();
        let cluster = Cluster::start(BINARY, Store::s3(s3.endpoint()), nodes)
            .await
            .unwrap();
        Self {
            cluster,
            bucket: s3.control(),
            s3,
        }
    }

    /// Its nodes have not been started.
    pub fn stopped(nodes: impl IntoIterator<Item = NodeSpec>) -> Self {
        let s3 = s3::Server::start(s3::Config::fast()).unwrap();
        let mut cluster = Cluster::new(BINARY, Store::s3(s3.endpoint())).unwrap();
        for spec in nodes {
            cluster.add(spec).unwrap();
        }
        Self {
            cluster,
            bucket: s3.control(),
            s3,
        }
    }

    pub fn endpoint(&self) -> String {
        self.s3.endpoint()
    }

    /// All that a node has logged.
    pub fn log(&self, node: usize) -> String {
        String::from_utf8_lossy(&std::fs::read(self.cluster.nodes[node].log_path()).unwrap())
            .into_owned()
    }

    pub fn client(&self, node: usize) -> &Client {
        self.cluster.nodes[node].client()
    }

    /// Retries as an OTLP client would, and expects every record to be taken.
    pub async fn store(&self, export: &Export) {
        assert_eq!(
            self.cluster.fleet("ingest").send(export).await,
            Ok(Ack::default())
        );
    }

    /// For a repeat of which `equal` records must be counted as rejected, since chance could explain
    /// their match.
    pub async fn store_again(&self, export: &Export, equal: u64) {
        let fleet = self.cluster.fleet("ingest");
        let ack = fleet.retry(|client| client.send(export)).await.unwrap();
        let counts = (ack.rejected, equal_records_in(&ack.reason));
        assert_eq!(counts, (equal, equal), "{ack:?}");
    }

    /// The rows of a whole answer, as a JSON array of arrays.
    pub async fn rows(&self, sql: &str) -> Value {
        let answer = self
            .cluster
            .fleet("query")
            .with_retry_timeout(TIMEOUT)
            .sql(sql)
            .await;
        let answer = answer.unwrap_or_else(|failure| panic!("{sql}: {failure}"));
        assert!(!answer.partial, "{sql}");
        answer.rows.into()
    }

    pub async fn count(&self, from: &str) -> u64 {
        self.rows(&format!("SELECT count(*) FROM {from}")).await[0][0]
            .as_u64()
            .unwrap()
    }

    /// Writes an object into the store, behind the nodes' backs.
    pub async fn put(&self, path: &str, bytes: Vec<u8>) {
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .build()
            .unwrap();
        let put = client
            .put(format!("{}/{}{path}", self.s3.endpoint(), Store::S3_PREFIX))
            .body(bytes);
        put.send().await.unwrap().error_for_status().unwrap();
    }

    /// What the nodes of this store know each other by.
    pub async fn secret(&self) -> String {
        let manifest = self
            .bucket
            .read(&format!("{}cluster/charter.json", Store::S3_PREFIX))
            .await
            .unwrap();
        serde_json::from_slice::<Value>(&manifest).unwrap()["secret"]
            .as_str()
            .unwrap()
            .to_owned()
    }

    pub async fn objects(&self, families: &[Family]) -> Vec<ObjectInfo> {
        let all = self.bucket.objects(Store::S3_PREFIX).await.unwrap();
        all.into_iter()
            .filter(|object| families.contains(&object.family))
            .collect()
    }
}

/// Looks until `done` accepts what it sees, and returns that.
pub async fn eventually<T: Debug>(
    what: &str,
    mut look: impl AsyncFnMut() -> T,
    done: impl Fn(&T) -> bool,
) -> T {
    let started = Instant::now();
    loop {
        let seen = look().await;
        if done(&seen) {
            return seen;
        }
        assert!(
            started.elapsed() < TIMEOUT,
            "waited in vain until {what}; last saw {seen:?}"
        );
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// 200, or the status of the refusal.
#[track_caller]
pub fn status_of<T>(outcome: Result<T, Failure>) -> u16 {
    outcome.map_or_else(
        |failure| failure.status().unwrap_or_else(|| panic!("{failure}")),
        |_| 200,
    )
}

/// A counter, summed over the nodes.
pub async fn metric(bed: &Bed, name: &str) -> u64 {
    let mut sum = 0;
    for node in &bed.cluster.nodes {
        let metrics = node.client().metrics().await.unwrap();
        let values = metrics
            .lines()
            .filter_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
        sum += values.sum::<u64>();
    }
    sum
}

pub async fn leader_other_than(cluster: &Cluster, former: Option<usize>) -> usize {
    let is_new = |leader: &Option<usize>| leader.is_some() && *leader != former;
    eventually(
        "there is a new leader",
        async || cluster.leader().await,
        is_new,
    )
    .await
    .unwrap()
}
