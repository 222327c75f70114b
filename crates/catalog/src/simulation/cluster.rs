//! Starts, finds and stops simulated nodes.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use parking_lot::Mutex;
use stratum_net::Peers;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{
    accidents::LEASE,
    bucket::SimulatedBucket,
    process::{Listeners, Process},
    universe::{Place, Universe},
    workload::{Clients, Worker},
};
use crate::{Catalog, Config, Level, Settings, env::Host, leader::Context};

/// Simulated nodes call each other through their host.
static UNUSED_PEERS: LazyLock<Peers> = LazyLock::new(|| Peers::new(""));

/// Records a second, by which shards are spread always, now and then, or never.
pub const SPREADING_RATES: [u64; 4] = [0, 0, 15, u64::MAX];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    All,
    Query,
    Ingest,
    /// A command such as `stratum retention`.
    Visitor,
}

#[derive(Clone)]
pub struct Member {
    pub role: Role,
    pub process: Arc<Process>,
    pub worker: Worker,
}

#[derive(Clone)]
pub struct Cluster {
    pub universe: Arc<Universe>,
    pub settings: Settings,
    pub id_memory_bytes: usize,
    pub logged_ids_max: usize,
    pub spread_ids_above: u64,
    pub new_store_level: Level,
    members: Arc<Mutex<BTreeMap<usize, Member>>>,
    listeners: Listeners,
    pub clients: Arc<Mutex<Clients>>,
}

impl Cluster {
    pub fn new(universe: Arc<Universe>, settings: Settings) -> Self {
        universe.oracle.lock().grace = settings.grace;
        universe.stored.lock().id_shards = settings.id_shards();
        Self {
            universe,
            settings,
            id_memory_bytes: Config::default().id_memory_bytes,
            logged_ids_max: Config::default().logged_ids_max,
            spread_ids_above: 0,
            new_store_level: Level::NEWEST,
            members: Arc::default(),
            listeners: Arc::default(),
            clients: Arc::default(),
        }
    }

    /// A cluster with no nodes yet, on the store of another `universe`.
    pub fn on_the_same_network(&self, universe: Arc<Universe>) -> Self {
        Self {
            listeners: self.listeners.clone(),
            ..Self::new(universe, self.settings)
        }
    }

    /// Kills the node's earlier process, if it has one.
    pub fn start(&self, node: usize, role: Role) -> Member {
        let is_new_store = self.members.lock().is_empty()
            && !self.universe.stored.lock().control.contains_key(LEASE);
        if let Some(earlier) = self.members.lock().remove(&node) {
            earlier.process.kill();
        }
        let (process, mut context) = self.context(node, is_new_store);
        let bucket = Arc::new(SimulatedBucket::new(self.universe.clone(), node));
        let config = Arc::make_mut(&mut context.config);
        config.is_visitor = role == Role::Visitor;
        config.may_lead = role == Role::All || config.is_visitor;
        config.holds_files = role != Role::Ingest;
        let catalog = Catalog::start_in(context, UNUSED_PEERS.clone(), &CancellationToken::new());
        self.listeners
            .lock()
            .insert(node, Arc::downgrade(&catalog.link));
        let worker = Worker {
            universe: self.universe.clone(),
            clients: self.clients.clone(),
            catalog,
            bucket,
        };
        let member = Member {
            role,
            process,
            worker,
        };
        self.members.lock().insert(node, member.clone());
        member
    }

    /// Of a new process at `node`.
    pub fn context(&self, node: usize, is_new_store: bool) -> (Arc<Process>, Context) {
        let process = Process::new(self.universe.clone(), self.listeners.clone(), node);
        let process = Arc::new(process);
        let context = Context {
            host: process.clone(),
            bucket: Arc::new(SimulatedBucket::new(self.universe.clone(), node)),
            replica: Arc::default(),
            registrars: Arc::default(),
            config: Arc::new(Config {
                advertise: node.to_string(),
                id_memory_bytes: self.id_memory_bytes,
                logged_ids_max: self.logged_ids_max,
                spread_ids_above: self.spread_ids_above,
                new_store_level: self.new_store_level,
                ..Config::default()
            }),
            settings: Settings {
                id_shards: Some(self.universe.stored.lock().id_shards as u32).filter(|it| *it > 1),
                ..self.settings
            },
            is_new_store,
        };
        (process, context)
    }

    pub fn nodes(&self) -> Vec<usize> {
        self.members.lock().keys().copied().collect()
    }

    pub fn member(&self, node: usize) -> Member {
        self.members.lock()[&node].clone()
    }

    /// Those that think so, dead and paused ones included.
    pub fn leaders(&self) -> Vec<usize> {
        self.nodes()
            .into_iter()
            .filter(|&node| self.member(node).worker.catalog.link.leads())
            .collect()
    }

    /// Both directions between `place` and each other node.
    pub fn routes_to_nodes(&self, place: Place) -> Vec<(Place, Place)> {
        let others = self
            .nodes()
            .into_iter()
            .map(Place::Node)
            .filter(|&other| other != place);
        others
            .flat_map(|other| [(place, other), (other, place)])
            .collect()
    }

    pub async fn cut_for(&self, routes: Vec<(Place, Place)>, length: Duration) {
        self.universe.network.lock().cuts.extend(&routes);
        sleep(length).await;
        let cuts = &mut self.universe.network.lock().cuts;
        for route in routes {
            cuts.iter()
                .position(|&cut| cut == route)
                .map(|at| cuts.swap_remove(at));
        }
    }

    /// Panics unless `node` gets a file committed, and a fresh snapshot if it holds files, within
    /// `limit`.
    pub async fn expect_service(&self, node: usize, limit: Duration) {
        let Member { role, worker, .. } = self.member(node);
        let serve = async {
            while worker.ingest().await != Ok(true)
                || (role != Role::Ingest && worker.query().await != Ok(false))
            {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(limit, serve).await.unwrap_or_else(|_| {
            panic!(
                "node {node} gave no service in {limit:?}: {:?}",
                worker.catalog.link.check_unobstructed()
            )
        });
    }
}

impl Member {
    /// Runs `work` in this node's process until `quiet`, with a random pause before each round.
    pub fn keep_doing<F: Future<Output = crate::Result<()>> + Send>(
        &self,
        pause_millis_max: u64,
        quiet: &CancellationToken,
        work: impl Fn(Worker) -> F + Send + 'static,
    ) {
        let (worker, quiet) = (self.worker.clone(), quiet.clone());
        self.process.spawn(Box::pin(async move {
            while quiet
                .run_until_cancelled(sleep(worker.universe.millis(1..pause_millis_max)))
                .await
                .is_some()
            {
                let result = work(worker.clone()).await;
                assert!(
                    result
                        .as_ref()
                        .err()
                        .is_none_or(|error| error.is_retryable()),
                    "{result:?}"
                );
            }
        }));
    }
}

/// What a run leaves behind.
pub struct Run {
    pub digest: u64,
    pub seen: Vec<&'static str>,
    pub failure: Option<String>,
}

/// Plays `story` in a universe of its own, on a clock that jumps ahead whenever every task is
/// waiting.
pub fn simulate<F: Future<Output = ()> + Send + 'static>(
    seed: u64,
    story: impl FnOnce(Arc<Universe>) -> F,
) -> Run {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build();
    runtime
        .expect("a runtime needs only memory")
        .block_on(async {
            let universe = Universe::new(seed);
            let story = universe.spawn(story(universe.clone()));
            while !story.is_finished() && universe.panic.lock().is_none() {
                sleep(Duration::from_secs(1)).await;
            }
            let (seen, failure) = (
                universe.seen.lock().iter().copied().collect(),
                universe.panic.lock().take(),
            );
            Run {
                digest: universe.digest(),
                seen,
                failure,
            }
        })
}
