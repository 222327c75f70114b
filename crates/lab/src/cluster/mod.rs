//! Real `stratum serve` processes on loopback, to be started, paused and killed. Linux only.
//!
//! Invariant: no node outlives its [`Node`], nor this process, however that ends.

mod node;
mod port;

mod store;

use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use tempfile::TempDir;

pub use node::{Node, NodeSpec};
pub use port::Port;

pub use store::Store;

use crate::client::Fleet;

pub struct Cluster {
    /// In the order added. A node keeps its place and its ports when it is killed or restarted.
    pub nodes: Vec<Node>,
    binary: PathBuf,
    store: Store,
    logs: PathBuf,
    /// Declared after `nodes`, so that it is deleted after they have died.
    scratch: TempDir,
}

impl Cluster {
    /// Starts the nodes together and waits until all are ready.
    pub async fn start(
        binary: impl Into<PathBuf>,
        store: Store,
        specs: impl IntoIterator<Item = NodeSpec>,
    ) -> anyhow::Result<Self> {
        let mut cluster = Self::new(binary, store)?;
        for spec in specs {
            cluster.add(spec)?;
        }
        cluster.start_stopped().await?;
        Ok(cluster)
    }

    /// A cluster without nodes. Their caches and logs go to a temporary folder that is deleted with
    /// it.
    pub fn new(binary: impl Into<PathBuf>, store: Store) -> anyhow::Result<Self> {
        let scratch = TempDir::with_prefix("stratum-cluster-")?;
        Ok(Self {
            nodes: Vec::new(),
            binary: binary.into(),
            store,
            logs: scratch.path().into(),
            scratch,
        })
    }

    /// Nodes added from now on write their logs to `dir`, where they stay.
    pub fn keep_logs_in(mut self, dir: impl Into<PathBuf>) -> anyhow::Result<Self> {
        self.logs = dir.into();
        std::fs::create_dir_all(&self.logs)?;
        Ok(self)
    }

    /// A folder that is deleted with the cluster.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// Gives a node its ports but does not start it, so that proxies can be put in front of it
    /// first.
    pub fn add(&mut self, spec: NodeSpec) -> anyhow::Result<&mut Node> {
        let index = self.nodes.len();
        let cache = self.scratch.path().join(format!("node{index}-cache"));
        let log = self.logs.join(format!("node{index}.log"));
        self.nodes.push(Node::new(
            self.binary.clone(),
            self.store.clone(),
            spec,
            cache,
            log,
        )?);
        Ok(&mut self.nodes[index])
    }

    /// Starts every node that is not running, and waits until all nodes are ready.
    pub async fn start_stopped(&mut self) -> anyhow::Result<()> {
        for node in &mut self.nodes {
            if !node.is_running() {
                node.start()?;
            }
        }
        try_join_all(self.nodes.iter_mut().map(Node::wait_ready))
            .await
            .map(drop)
    }

    pub fn kill_all(&mut self) {
        // Stopped first, so that none sees another die.
        self.nodes.iter().for_each(Node::pause);
        self.nodes.iter_mut().for_each(Node::kill);
    }

    /// Clients of the nodes that have `role`, running or not.
    pub fn fleet(&self, role: &str) -> Fleet {
        Fleet::new(
            self.nodes
                .iter()
                .filter(|node| node.spec.has_role(role))
                .map(|node| node.client().clone()),
        )
    }

    /// The index of the node that the status call names as the leader, according to the first node
    /// that answers.
    pub async fn leader(&self) -> Option<usize> {
        let statuses = self
            .nodes
            .iter()
            .map(|node| Box::pin(node.client().status()));
        let leader = futures::future::select_ok(statuses).await.ok()?.0.leader?;
        self.nodes
            .iter()
            .position(|node| node.advertised() == leader)
    }

    pub fn cpu_seconds(&self) -> f64 {
        self.nodes.iter().map(|node| node.usage().cpu_seconds).sum()
    }
}

/// A failed test shows what its nodes last said.
impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.nodes
                .iter()
                .for_each(|node| eprintln!("{}", node.log_tail()));
        }
    }
}
