//! A stand-in for cloud object storage: S3's protocol, S3's latency, and faults on demand.
//!
//! A request passes `gate` (delays, faults, counters), then `protocol` (S3's operations), then
//! `objects`. Every bucket exists, and signatures are not checked. Paths under `/_lab/` are the
//! [`Control`] API. A [`router`] spreads one bucket over several stand-ins.

mod conditions;
mod control;
mod counters;
mod gate;
mod listening;
mod objects;
mod pages;
mod protocol;
mod request;
pub mod router;
#[cfg(test)]
mod tests;
mod vendors;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use hyper::service::{Service, service_fn};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

pub use conditions::{Conditions, Faults, Latency, Outage};
pub use control::{Control, ObjectInfo};
pub use counters::{Counters, Tally};
pub use request::{Family, Operation};
pub use vendors::Vendor;

use gate::Gate;
use objects::Objects;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// Keep objects in this folder, across restarts, and not in memory.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// No latency, no errors and no SlowDown.
    #[arg(long)]
    fast: bool,
    /// Depart from S3 as this vendor does.
    #[arg(long, value_enum, default_value_t)]
    imitate: Vendor,
    /// Threads that serve requests.
    #[arg(long, default_value_t = Config::default().threads)]
    threads: usize,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let conditions = if args.fast {
        Conditions::default()
    } else {
        Conditions::cloud()
    };
    let server = Server::start(Config {
        listen: args.listen,
        dir: args.dir,
        conditions: Conditions {
            vendor: args.imitate,
            ..conditions
        },
        threads: args.threads,
    })?;
    println!(
        "S3 at {0}, controls at {0}/_lab/. For clients:",
        server.endpoint()
    );
    print_client_env(&server.endpoint());
    Ok(tokio::signal::ctrl_c().await?)
}

fn print_client_env(endpoint: &str) {
    for (name, value) in client_env(endpoint) {
        println!("export {name}={value}");
    }
}

/// The variables that point an S3 client at `endpoint`.
pub fn client_env(endpoint: &str) -> Vec<(String, String)> {
    [
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_ACCESS_KEY_ID", protocol::CREDENTIAL),
        ("AWS_SECRET_ACCESS_KEY", protocol::CREDENTIAL),
        ("AWS_REGION", "us-east-1"),
    ]
    .map(|(name, value)| (name.to_owned(), value.to_owned()))
    .into()
}

pub struct Config {
    pub listen: SocketAddr,
    /// Where objects are kept; `None` is memory.
    pub dir: Option<PathBuf>,
    pub conditions: Conditions,
    pub threads: usize,
}

impl Config {
    /// Like the default, but with no latency and no faults.
    pub fn fast() -> Self {
        Self {
            conditions: Conditions::default(),
            threads: 2,
            ..Self::default()
        }
    }
}

/// In memory, on a free loopback port, as slow and unreliable as the cloud.
impl Default for Config {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            dir: None,
            conditions: Conditions::cloud(),
            threads: 4,
        }
    }
}

/// A running stand-in, which stops when dropped. It has threads of its own, so a busy caller does
/// not slow it.
pub struct Server {
    address: SocketAddr,
    objects: Arc<Objects>,
    runtime: Option<Runtime>,
}

impl Server {
    pub fn start(config: Config) -> anyhow::Result<Self> {
        let objects = Arc::new(Objects::open(config.dir).context("opening the objects' folder")?);
        let gate = Arc::new(Gate::new(
            vendors::Imitation::new(objects.clone()),
            config.conditions,
        ));
        let socket = listening::bind(config.listen)?;

        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(config.threads)
            .thread_name("s3")
            .enable_all()
            .build()?;
        let server = Self {
            address: socket.local_addr()?,
            objects: objects.clone(),
            runtime: Some(runtime),
        };
        let entered = server.runtime.as_ref().map(Runtime::enter);
        let listener = listening::listen(socket)?;
        tokio::spawn(serve(
            listener,
            gate.clone(),
            control::routes(gate, objects),
        ));
        drop(entered);
        Ok(server)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The value for `AWS_ENDPOINT_URL`.
    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn control(&self) -> Control {
        Control::new(&self.endpoint())
    }

    /// Serves the file under each of `paths`, which are `bucket/key`, until it stops. That takes no
    /// room, and deleting the objects leaves the file.
    pub fn serve_file(&self, file: &Path, paths: Vec<String>) -> std::io::Result<()> {
        self.objects.borrow(file, paths)
    }

    /// The bytes of the object at `bucket/key`, in pieces, without a request.
    pub fn read(&self, path: &str) -> anyhow::Result<Vec<Bytes>> {
        let object = self.objects.get(path);
        let object = object.with_context(|| format!("the bucket has no {path}"))?;
        Ok(object.read(0..object.description.size)?)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // Waits, so that the folder can be deleted next, and on another thread, because the
        // caller's may be a runtime's.
        let runtime = self.runtime.take();
        std::thread::spawn(|| drop(runtime)).join().ok();
    }
}

async fn serve(listener: TcpListener, gate: Arc<Gate>, controls: axum::Router) {
    let controls = TowerToHyperService::new(controls);
    let service = service_fn(move |request: hyper::Request<hyper::body::Incoming>| {
        let (gate, controls) = (gate.clone(), controls.clone());
        async move {
            if request.uri().path().starts_with("/_lab/") {
                let Ok(response) = controls.call(request).await;
                return Ok(response.map(s3s::Body::http_body_unsync));
            }
            gate.pass(request).await
        }
    });
    listening::serve(listener, service).await;
}
