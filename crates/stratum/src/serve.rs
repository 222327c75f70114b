//! The life of a node: listen, reach the bucket, take up its roles, and leave without losing a
//! request.

use std::{fmt::Display, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::FutureExt;
use stratum_api::AppState;
use stratum_catalog::{Catalog, CatalogError, Level};
use stratum_compact::Compactor;
use stratum_http::{
    Node, Parts,
    access::key_routes,
    audit::{
        Recorded,
        writer::{AuditWriter, audit_routes},
    },
};
use stratum_ingest::Ingester;
use stratum_inputs::{otlp, syslog::Syslog};
use stratum_memory::Governor;
use stratum_query::NodeEngine;
use stratum_query_http::Queries;
use stratum_store::{CacheConfig, Store, StoreError, folder_owner::close_to_others};
use tokio::{
    net::{TcpListener, TcpSocket},
    signal::unix::{SignalKind, signal},
    time::{Instant, sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    access, allocator,
    flags::{Flags, NodeRole},
    machine,
    own_traces::OwnTraces,
    runtimes::{Background, Runtimes},
    scratch::Scratch,
    shares::{MEMORY_BYTES_MIN, Shares, affordable_cores, affordable_idle_connections},
    store_settings, vitals,
};

// A stop stays under the 30 s that Kubernetes allows by default.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(15);
/// Of that time, how long a node goes on serving once its `/ready` fails. HAProxy takes 6 s to notice,
/// and what it answers for a node that has gone is nothing that every SDK retries.
const NOTICE_TIME: Duration = Duration::from_secs(8);
/// Of that time too, how long syslog that has arrived may take to be stored.
const SYSLOG_TIME_MAX: Duration = Duration::from_secs(12);
/// From the signal. It leaves the last events at least 3 s after the last answers.
const AUDIT_END: Duration = Duration::from_secs(23);
const HANDOVER_TIME_MAX: Duration = Duration::from_secs(5);
const LAST_ANSWERS_TIME_MAX: Duration = Duration::from_secs(5);
/// A slow read from the bucket stays under it, and a query that meets a paused node is late by no
/// more.
const PEER_TIMEOUT: Duration = Duration::from_millis(750);
/// Of `--memory`. An alert that fires takes about 2 kB, and a group that is watched half of that.
const ALERT_STATES_DIVISOR: u64 = 16;
/// For a machine that does not tell its size.
const MEMORY_BYTES_FALLBACK: u64 = 4 << 30;

pub fn run(flags: Flags, own_traces: OwnTraces) -> anyhow::Result<()> {
    flags.check_exposure()?;
    let half_the_machine =
        || machine::memory_bytes().map_or(MEMORY_BYTES_FALLBACK, |bytes| bytes / 2);
    let memory_bytes = flags
        .memory
        .map_or_else(half_the_machine, |size| size.as_u64());
    ensure!(
        memory_bytes >= MEMORY_BYTES_MIN,
        "--memory must be at least {}",
        ByteSize(MEMORY_BYTES_MIN)
    );
    machine::allow_many_connections();
    let governor = allocator::keep_under(memory_bytes).context("cannot start threads")?;

    let cores = affordable_cores(machine::cores(), memory_bytes);
    let runtimes = Runtimes::start(&flags, cores, memory_bytes).context("cannot start threads")?;

    runtimes
        .io
        .block_on(async { own_traces.start_sending(&flags) })?;

    let cache_dir = flags.cache_dir();
    let scratch = Scratch::create_in(&cache_dir)
        .inspect_err(|error| tracing::warn!(%error, "cannot write to {}; check --cache-dir", cache_dir.display()));
    let scratch_dir = scratch
        .as_ref()
        .map_or(cache_dir, |scratch| scratch.path().to_owned());

    let server = Server {
        flags,
        memory_bytes,
        governor,
        cores,
        scratch_dir,
        background: runtimes.background(),
    };
    let done = runtimes.io.block_on(server.live());
    runtimes.abandon();
    done
}

struct Server {
    flags: Flags,
    memory_bytes: u64,
    governor: Arc<Governor>,
    cores: usize,
    scratch_dir: PathBuf,
    background: Background,
}

/// What has to be stopped in order.
struct Running {
    catalog: Catalog,
    ingester: Option<Ingester>,
    compaction: CancellationToken,
    compactor: Option<tokio::task::JoinHandle<()>>,
    alerts: Option<tokio::task::JoinHandle<()>>,
}

impl Server {
    async fn live(&self) -> anyhow::Result<()> {
        let flags = &self.flags;
        let leaving = on_signal()?;
        let render_metrics = vitals::install()?;
        let gate = access::gate(flags)?;
        let listening = access::listening(flags, gate.clone(), self.memory_bytes)?;
        let (http, grpc) = (listen("--http", flags.http)?, listen("--grpc", flags.grpc)?);
        let peer = listen("--peer", flags.peer)?;
        let memory = ByteSize(self.memory_bytes);
        tracing::info!(http = %http.local_addr()?, grpc = %grpc.local_addr()?, %memory, "listening");

        let node = AppState::new(gate, render_metrics);
        let host = flags
            .advertise
            .clone()
            .unwrap_or(peer.local_addr()?.to_string());
        let recorded = match flags.audit || flags.oidc_issuer.is_some() {
            true => Recorded::Everything,
            false => Recorded::Changes,
        };
        let audit = (flags.keys.is_some())
            .then(|| AuditWriter::start(Node::clone(&node), recorded, host, otlp::handler()));
        let (closing, listeners) = (CancellationToken::new(), TaskTracker::new());
        if !stratum_ui::is_built() {
            tracing::info!("this binary was built without the web UI; `make build` includes it");
        }
        let routes = stratum_api::routes(node.clone(), stratum_ui::routes());
        let for_senders = stratum_api::without_keyless_admin(routes.clone());
        for (port, routes) in [(http, routes), (grpc, for_senders)] {
            let serving = (listening.clone()).serve(port, routes, closing.clone());
            listeners.spawn(serving);
        }
        listeners.close();
        let syslog =
            Syslog::new(Node::clone(&node), flags.syslog_key.as_deref()).context("--syslog-key")?;
        node.set_opening_ports(true);

        let Some(running) = leaving
            .run_until_cancelled(self.take_up_roles(&node, peer))
            .await
            .transpose()?
        else {
            return Ok(());
        };
        if flags.syslog.is_none() && running.ingester.is_some() {
            let storing = syslog.clone().store_what_holds_up_purges();
            tokio::spawn(leaving.clone().run_until_cancelled_owned(storing));
        }
        // Not sooner: a sender takes an open port for a promise, and only from here is that kept.
        let syslog = self.open_syslog(syslog, &running.catalog, &leaving);
        let (syslog, ()) = futures::try_join!(syslog, async {
            let ready = leaving
                .run_until_cancelled(running.catalog.ready_or_unusable())
                .await;
            // `syslog` waits for the same, and is then polled first. So its port is open, unless its key is bad.
            tokio::task::yield_now().await;
            node.set_opening_ports(false);
            if ready.transpose()?.is_some() {
                store_settings::warn_of_shorter_retention(flags, &running.catalog);
                tracing::info!("ready");
            }
            leaving.cancelled().await;
            anyhow::Ok(())
        })?;

        tracing::info!("draining");
        node.announce_leaving();
        running.compaction.cancel();
        let signalled = Instant::now();
        if node.is_behind_balancer() {
            tracing::info!("serving for {NOTICE_TIME:?} more, until load balancers have noticed");
            running.catalog.hand_over();
            sleep(NOTICE_TIME).await;
        }
        if let Some(syslog) = syslog {
            let time_left = SYSLOG_TIME_MAX.saturating_sub(signalled.elapsed());
            within(time_left, "the last of syslog", syslog).await;
        }
        if let Some(ingester) = &running.ingester {
            let time_left = FLUSH_TIME_MAX.saturating_sub(signalled.elapsed());
            within(time_left, "the last flushes", ingester.drain()).await;
        }
        closing.cancel();
        let last_answers =
            within(LAST_ANSWERS_TIME_MAX, "the last answers", listeners.wait()).shared();
        if let Some(audit) = &audit {
            last_answers.clone().await;
            let trail = async {
                audit.close().await;
                audit.until_peers_have_closed(&running.catalog).await;
            };
            let time_left = AUDIT_END.saturating_sub(signalled.elapsed());
            within(time_left, "the audit trail", trail).await;
        }
        // It needs the catalog, and ends within two seconds of the signal.
        futures::future::OptionFuture::from(running.compactor).await;
        tokio::join!(
            within(
                HANDOVER_TIME_MAX,
                "the catalog's handover",
                running.catalog.shutdown()
            ),
            within(
                HANDOVER_TIME_MAX,
                "the states of alerts",
                futures::future::OptionFuture::from(running.alerts)
            ),
            last_answers,
        );
        Ok(())
    }

    /// Gives the task that serves it, unless there is no `--syslog`, or the node leaves before its port may open.
    async fn open_syslog(
        &self,
        syslog: Syslog,
        catalog: &Catalog,
        leaving: &CancellationToken,
    ) -> anyhow::Result<Option<tokio::task::JoinHandle<()>>> {
        let Some(address) = self.flags.syslog else {
            return Ok(None);
        };
        // Other stores may have the same relative path, and a copy of this one has the same id.
        let store = stratum_saved::id_of(&format!("{} {}", self.flags.store, catalog.store_id()));
        let spool = (self.flags.cache_dir()).join(format!("stratum-syslog-{store}"));
        let syslog = syslog.with_spool(&spool);
        let waiting = leaving.run_until_cancelled(syslog.until_port_may_open());
        if waiting.await.is_none() {
            return Ok(None);
        }
        Ok(Some(tokio::spawn(syslog.serve(
            listen("--syslog", address)?,
            self.memory_bytes,
            self.scratch_dir.clone(),
            leaving.clone(),
        ))))
    }

    async fn take_up_roles(&self, node: &AppState, peer: TcpListener) -> anyhow::Result<Running> {
        let flags = &self.flags;
        let shares = Shares::of(self.memory_bytes, &flags.roles);
        let store = Store::open(&flags.store)?;
        tracing::info!(store = flags.store, "joining");
        let watched = Arc::new(std::sync::OnceLock::new());
        tokio::spawn(vitals::watch(watched.clone()));
        outlast_outage(|| check_store(&store, flags), StoreError::is_retryable).await?;

        let advertise = flags
            .advertise
            .clone()
            .unwrap_or(peer.local_addr()?.to_string());
        if flags.advertise.is_none() && flags.peer.ip().is_unspecified() {
            tracing::warn!(
                "other machines cannot reach this node at {advertise}: pass --advertise HOST:PORT"
            );
        }
        let catalog = self
            .join(self.catalog_config(advertise.clone(), &store))
            .await?;
        if let Err(refusal) = store_settings::check(flags, &catalog).await {
            catalog.shutdown().await;
            return Err(refusal);
        }
        match store.folder().map_or(Ok(false), close_to_others) {
            Ok(false) => {}
            Ok(true) => {
                tracing::warn!("the store was open to every local user, and is now closed to them")
            }
            Err(error) => {
                tracing::warn!(%error, "the store is open to every local user: run `chmod -R o=` on it")
            }
        }
        let background_store = self.open_in_background()?;
        catalog.report_losses_of(&store);
        catalog.report_losses_of(&background_store);
        let (own, to_adopt) = (catalog.clone(), background_store.clone());
        self.background.transfers.spawn(async move {
            own.ready().await;
            stratum_ingest::adopt_uploads(own, to_adopt).await;
        });
        let mut peer_routes = catalog
            .peer_routes()
            .merge(key_routes(node.gate().clone()))
            .merge(audit_routes(Node::clone(node), otlp::handler()));
        let library = Arc::new(stratum_saved::Library::new(background_store.raw()));
        let compaction = CancellationToken::new();
        let (mut queries, mut alerts) = (None, None);
        if flags.has(NodeRole::Query) {
            let engine = self.engine(&catalog, &background_store, shares).await?;
            peer_routes = peer_routes.merge(engine.peer_routes(self.background.queries.clone()));
            let for_clients = stratum_api::routes(node.clone(), Default::default());
            peer_routes = peer_routes.merge(stratum_api::peer_routes(for_clients));
            let notifier = crate::notifications::notifier(flags, &advertise)?;
            let (routes, work) = stratum_api::evaluate_alerts(
                node.clone(),
                advertise.clone(),
                notifier,
                (self.memory_bytes / ALERT_STATES_DIVISOR) as usize,
                crate::notifications::folder(flags, &advertise),
                // A node that is leaving would raise its own failure to search.
                compaction.clone(),
            );
            (peer_routes, alerts) = (peer_routes.merge(routes), Some(work));
            tokio::spawn(follow_query_nodes(
                catalog.clone(),
                advertise,
                engine.clone(),
            ));
            queries = Some(
                Queries::new(
                    engine,
                    self.background.queries.clone(),
                    shares.replies as usize,
                )
                .with_sampled_dependencies(self.flags.sample_dependencies),
            );
        }
        // Until the process ends, since a leader that is leaving still has peers to answer.
        let handshakes_max = access::anonymous_connections_max(self.memory_bytes);
        let peers = catalog
            .peers()
            .with_handshakes_max(handshakes_max)
            .with_descriptors_max(machine::open_files_max() as usize / 8);
        let serve_peers = peers.serve(peer, peer_routes);
        self.background.catalog.spawn(serve_peers);

        watched.get_or_init(|| catalog.clone());

        let ingest = stratum_ingest::Config {
            flush_interval: flags
                .flush_interval
                .unwrap_or(flush_interval_default(&store)),
            memory_bytes: shares.ingest as usize,
            peak_memory_bytes: shares.ingest_peak as usize,
            cores: self.cores,
        };
        let ingester = flags.has(NodeRole::Ingest).then(|| {
            let _runtime = self.background.ingest.enter();
            Ingester::new(catalog.clone(), store, ingest)
        });
        let compactor = if flags.has(NodeRole::Compact) {
            let compactor = Compactor::new(
                catalog.clone(),
                background_store,
                self.compact_config(),
                stratum_ingest::identify,
            )
            .with_peak_memory(Shares::of(self.memory_bytes, &flags.roles).compact_peak)
            .beside_writers(
                ingester.is_some().then(|| self.background.ingest.clone()),
                flags.has(NodeRole::Query),
            );
            let running = compactor.run(compaction.clone());
            Some(self.background.transfers.spawn(running))
        } else if flags.has(NodeRole::Query) {
            // Out of the memory that no role has a budget for.
            let config = stratum_compact::Config {
                memory_bytes: self.memory_bytes / 8,
                cores: self.cores.div_ceil(2),
            };
            let own = catalog.clone();
            let compactor = move || {
                Compactor::new(
                    own.clone(),
                    background_store.clone(),
                    config,
                    stratum_ingest::identify,
                )
                .with_peak_memory(2 * config.memory_bytes)
            };
            let standing_in =
                stratum_compact::stand_in(catalog.clone(), compactor, compaction.clone());
            Some(self.background.transfers.spawn(standing_in))
        } else {
            None
        };
        node.open(
            Parts {
                catalog: catalog.clone(),
                ingester: ingester.clone(),
                library,
            },
            queries,
        );
        Ok(Running {
            alerts: alerts.map(|work| self.background.queries.spawn(work)),
            catalog,
            ingester,
            compaction,
            compactor,
        })
    }

    /// Starts the catalog on its own threads, and with its own connections.
    async fn join(&self, config: stratum_catalog::Config) -> anyhow::Result<Catalog> {
        let url = self.flags.store.clone();
        let join = async move {
            let store = Store::open(&url)?;
            let start = || Catalog::start(store.clone(), config.clone(), CancellationToken::new());
            Ok(outlast_outage(start, CatalogError::is_retryable).await?)
        };
        self.background.catalog.spawn(join).await?
    }

    /// With connections of its own, since a connection is served by the runtime that opened it.
    fn open_in_background(&self) -> Result<Store, StoreError> {
        let _runtime = self.background.transfers.enter();
        Store::open_keeping(
            &self.flags.store,
            affordable_idle_connections(self.memory_bytes),
        )
    }

    fn catalog_config(&self, advertise: String, store: &Store) -> stratum_catalog::Config {
        let (flags, backlog) = (
            &self.flags,
            stratum_compact::ClusterBacklog::new(self.compact_config()),
        );
        let roles = NodeRole::EACH.into_iter().filter(|role| flags.has(*role));
        let id_memory_bytes = Shares::of(self.memory_bytes, &flags.roles).ids;
        stratum_catalog::Config {
            advertise,
            roles: roles.map(NodeRole::name).collect(),
            may_lead: flags.has(NodeRole::Catalog),
            is_visitor: false,
            may_create_store: true,
            refuses_slips: !flags.new_store,
            may_raise_format: true,
            checks_uploads: true,
            holds_files: flags.roles.iter().any(|role| *role != NodeRole::Ingest),
            new_store: store_settings::for_new_store(flags, id_memory_bytes, store),
            spread_ids_above: flags.spread_ids_above,
            new_store_level: Level::NEWEST,
            masking_checksum: None,
            logged_ids_max: stratum_catalog::Config::default().logged_ids_max,
            id_memory_bytes: id_memory_bytes as usize,
            merge_memory_bytes: flags
                .has(NodeRole::Compact)
                .then(|| self.compact_config().memory_bytes),
            backlog: Arc::new(move |snapshot, now, memory_bytes| {
                Box::pin(backlog.count(snapshot, now, memory_bytes))
            }),
        }
    }

    /// A node without the role counts the backlog as if it had it, while no other node does.
    fn compact_config(&self) -> stratum_compact::Config {
        let roles = [&self.flags.roles[..], &[NodeRole::Compact]].concat();
        stratum_compact::Config {
            memory_bytes: Shares::of(self.memory_bytes, &roles).compact,
            cores: self.cores.max(2),
        }
    }

    async fn engine(
        &self,
        catalog: &Catalog,
        store: &Store,
        shares: Shares,
    ) -> anyhow::Result<NodeEngine> {
        let dir = self.scratch_dir.clone();
        // Partial results are small and save far more than their bytes, but a quarter is enough for
        // them.
        let results = self.flags.cache_size.as_u64().min(shares.cache) / 4;
        let cache = CacheConfig {
            dir: dir.clone(),
            bytes: self.flags.cache_size.as_u64() - results,
            memory_bytes_max: shares.cache - results,
        };
        // The cache reads its disk on the runtime that opened it, which starts a thread for each
        // read under way. Among the threads of writes those would be given rows to encode, and each
        // would keep the allocator's pages for that.
        let mut store = self
            .background
            .transfers
            .spawn(store.clone().with_cache(cache))
            .await??;
        if let Some(runtime) = &self.background.large_transfers {
            let _runtime = runtime.enter();
            let idle_connections_max = affordable_idle_connections(self.memory_bytes);
            store = store.with_large_reads_apart(&self.flags.store, idle_connections_max)?;
        }
        let outages = tell_of_outages(catalog.clone(), store.clone());
        self.background.transfers.spawn(outages);
        let config = stratum_query::Config {
            memory: stratum_query::Budgets {
                pool_bytes: shares.query_pool as usize,
                read_ahead_bytes: shares.read_ahead as usize,
                decoded_bytes: shares.decoded_ahead as usize,
                footer_bytes: shares.footers as usize,
            },
            governor: self.governor.clone(),
            cores: self.cores,
            large_queries: self.background.large_queries.clone(),
            large_query_cpu: stratum_query::LARGE_QUERY_CPU,
            scan_allowance: stratum_query::SCAN_ALLOWANCE,
            cache_bytes: results as usize,
            standing_bytes: stratum_query::STANDING_BYTES,
            window_bytes: if results > 0 {
                shares.window as usize
            } else {
                0
            },
            window_above_rows: self.flags.window_above,
            // A folder is as near as they would be.
            kept_footer_bytes: match store.is_remote() {
                true => shares.kept_footers.min(self.flags.cache_size.as_u64()) as usize,
                false => 0,
            },
            spill_dir: dir,
            fan_out_above_bytes: self.flags.fan_out_above.as_u64() as usize,
            peer_timeout: PEER_TIMEOUT,
            slow_query: self.flags.slow_query,
            workers: Some(stratum_worker::Config {
                command: vec![machine::own_program()?.into(), "sql-worker".into()],
                memory_bytes: self.memory_bytes as usize,
                workers_bytes_max: self.memory_bytes as usize / 5 * 3,
                shuffle_above_rows: self.flags.shuffle_above,
                always_spills: self.flags.always_spill,
            }),
        };
        let _runtime = self.background.queries.enter();
        Ok(NodeEngine::start(catalog.clone(), store, config))
    }
}

/// A query node needs no write, so it joins a store that only refuses those, as at its quota.
async fn check_store(store: &Store, flags: &Flags) -> Result<(), StoreError> {
    match store.check().await {
        Err(error)
            if flags.has(NodeRole::Query) && !error.is_unsafe() && Catalog::exists(store).await =>
        {
            tracing::warn!(%error, "the store takes no writes; joining it to answer queries");
            Ok(())
        }
        checked => checked,
    }
}

/// While no leader answers, the last list stands.
async fn follow_query_nodes(catalog: Catalog, own: String, engine: NodeEngine) {
    catalog.ready().await;
    loop {
        if let Ok(nodes) = catalog.nodes().await {
            let others = nodes.into_iter().filter(|node| {
                node.address != own
                    && !node.is_unhealthy
                    && node.roles.contains(&NodeRole::Query.name())
            });
            engine.set_peers(&own, &others.map(|node| node.address).collect::<Vec<_>>());
        }
        sleep(Duration::from_millis(500)).await;
    }
}

/// The catalog notices one without a query, so the first query need not wait to find it out.
async fn tell_of_outages(catalog: Catalog, store: Store) {
    loop {
        if catalog.is_in_outage() {
            store.suspect_outage();
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// An outage passes, so it is waited out; a wrong setting does not.
async fn outlast_outage<T, E: Display, F>(
    attempt: impl Fn() -> F,
    is_outage: fn(&E) -> bool,
) -> Result<T, E>
where
    F: Future<Output = Result<T, E>>,
{
    loop {
        match attempt().await {
            Err(error) if is_outage(&error) => {
                tracing::warn!(%error, "not ready; check --store and AWS_ENDPOINT_URL")
            }
            done => return done,
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// On a folder a flush takes a few milliseconds and costs no money, so five times as many are
/// allowed.
fn flush_interval_default(store: &Store) -> Duration {
    Duration::from_millis(if store.folder().is_some() { 80 } else { 400 })
}

fn listen(flag: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let (socket, address) = match address.is_ipv6().then(TcpSocket::new_v6) {
            None => (TcpSocket::new_v4()?, address),
            // Every address, on a machine without IPv6.
            Some(Err(_)) if address.ip().is_unspecified() => {
                (TcpSocket::new_v4()?, ([0; 4], address.port()).into())
            }
            Some(socket) => (socket?, address),
        };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(4096)
    };
    bind().map_err(|error| {
        anyhow::anyhow!(
            "cannot listen on {address}: {error}. Free it, or choose another with {flag}"
        )
    })
}

/// The first SIGTERM or Ctrl-C cancels the token; the second ends the process, which is always
/// safe.
fn on_signal() -> anyhow::Result<CancellationToken> {
    let (mut terminate, mut interrupt) = (
        signal(SignalKind::terminate())?,
        signal(SignalKind::interrupt())?,
    );
    let token = CancellationToken::new();
    let leaving = token.clone();
    tokio::spawn(async move {
        loop {
            tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
            if leaving.is_cancelled() {
                std::process::exit(1);
            }
            leaving.cancel();
        }
    });
    Ok(token)
}

async fn within(limit: Duration, what: &str, step: impl Future) {
    if timeout(limit, step).await.is_err() {
        tracing::warn!("leaving without {what}, after {limit:?}");
    }
}
