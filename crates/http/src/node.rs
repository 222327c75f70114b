//! What the handlers share. A node listens before it can reach the bucket, so its parts arrive
//! later.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use parking_lot::Mutex;
use stratum_catalog::{Catalog, ServiceNote, Trouble};
use stratum_ingest::Ingester;
use stratum_model::Tenant;
use stratum_saved::Library;
use tokio::time::Instant;

use crate::{access::Gate, audit::Trail, failure::Failure};

/// A load balancer is taken to be watching if `/ready` has succeeded twice within this time. Once is
/// someone waiting for the node to start.
const WATCHED_WITHIN: Duration = Duration::from_secs(30);

/// The state of every route. Clones are the same node.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

struct Shared {
    gate: Gate,
    audit: Arc<Trail>,
    parts: OnceLock<Parts>,
    is_opening_ports: AtomicBool,
    leaving: AtomicBool,
    /// The last two times that `/ready` succeeded, the earlier first.
    said_ready: Mutex<[Option<Instant>; 2]>,
    slow_export_bytes: AtomicU64,
    render_metrics: Box<dyn Fn() -> String + Send + Sync>,
}

/// What a node has once it has reached its bucket.
pub struct Parts {
    pub catalog: Catalog,
    pub library: Arc<Library>,
    /// Absent without the ingest role.
    pub ingester: Option<Ingester>,
}

impl Node {
    pub fn new(gate: Gate, render_metrics: impl Fn() -> String + Send + Sync + 'static) -> Self {
        let render_metrics = Box::new(render_metrics);
        Self(Arc::new(Shared {
            gate,
            audit: Arc::default(),
            parts: OnceLock::new(),
            is_opening_ports: AtomicBool::new(false),
            leaving: AtomicBool::new(false),
            said_ready: Mutex::default(),
            slow_export_bytes: AtomicU64::new(0),
            render_metrics,
        }))
    }

    /// Counts what has come of the exports that are slow to arrive.
    pub fn slow_export_bytes(&self) -> &AtomicU64 {
        &self.0.slow_export_bytes
    }

    /// Only the first call counts.
    pub fn open(&self, parts: Parts) {
        let parts = self.0.parts.get_or_init(|| parts);
        if let Some(sign_on) = &self.0.gate.sign_on {
            sign_on.open(&parts.catalog, &parts.library);
        }
    }

    /// Meanwhile `/ready` fails.
    pub fn set_opening_ports(&self, is_opening: bool) {
        self.0.is_opening_ports.store(is_opening, SeqCst);
    }

    /// From now on `/ready` tells load balancers to go elsewhere.
    pub fn announce_leaving(&self) {
        self.0.leaving.store(true, Relaxed);
    }

    pub fn is_leaving(&self) -> bool {
        self.0.leaving.load(Relaxed)
    }

    /// Whether a load balancer seems to be sending requests here on the strength of `/ready`.
    pub fn is_behind_balancer(&self) -> bool {
        self.0.said_ready.lock()[0].is_some_and(|at| at.elapsed() < WATCHED_WITHIN)
    }

    /// The answer to a load balancer's check.
    pub fn answer_check(&self) -> Result<(), Failure> {
        if self.is_leaving() {
            return Err(Failure::unavailable("this node is shutting down"));
        }
        self.0.gate.check_usable()?;
        self.check_ready()?;
        self.check_healthy()?;
        if self.0.is_opening_ports.load(SeqCst) {
            return Err(Failure::unavailable("this node is starting"));
        }
        let mut said_ready = self.0.said_ready.lock();
        *said_ready = [said_ready[1], Some(Instant::now())];
        Ok(())
    }

    pub fn check_ready(&self) -> Result<(), Failure> {
        if !self.catalog()?.is_ready() {
            Err(Failure::unavailable(
                "no catalog leader found yet; some node needs the catalog role",
            ))
        } else {
            Ok(())
        }
    }

    fn check_healthy(&self) -> Result<(), Failure> {
        self.catalog()?
            .ailment()
            .map_or(Ok(()), |ailment| Err(Failure::unavailable(ailment)))
    }

    pub fn gate(&self) -> &Gate {
        &self.0.gate
    }

    pub fn audit(&self) -> &Arc<Trail> {
        &self.0.audit
    }

    pub fn metrics(&self) -> String {
        (self.0.render_metrics)()
    }

    pub fn catalog(&self) -> Result<&Catalog, Failure> {
        Ok(&self.parts()?.catalog)
    }

    /// Has the status name a tenant whose write was refused for its limit, or a `service` of it.
    pub fn note_throttled(&self, tenant: &Tenant, service: Option<&str>) {
        if let Ok(catalog) = self.catalog() {
            catalog.note_service(ServiceNote {
                trouble: Trouble::Refused,
                tenant: tenant.clone(),
                service: service.unwrap_or(ServiceNote::WHOLE_TENANT).into(),
            });
        }
    }

    pub fn library(&self) -> Result<&Arc<Library>, Failure> {
        Ok(&self.parts()?.library)
    }

    pub fn ingester(&self) -> Result<&Ingester, Failure> {
        self.parts()?
            .ingester
            .as_ref()
            .ok_or_else(|| lacks_role("ingest"))
    }

    fn parts(&self) -> Result<&Parts, Failure> {
        self.0
            .parts
            .get()
            .ok_or_else(|| Failure::unavailable("this node is starting, or cannot reach its store"))
    }
}

/// Retryable: behind a load balancer the next attempt may reach the right node, and a final status
/// would lose data.
pub fn lacks_role(role: &str) -> Failure {
    Failure::unavailable(format!(
        "this node does not have the {role} role; /api/v1/status lists the nodes that do"
    ))
}
