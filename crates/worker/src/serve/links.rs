//! A worker's gRPC connections to the workers on other nodes, for a shuffle.
//!
//! A worker cannot reach another machine, so both ends are Unix sockets in its folder. It listens
//! on one, and connects to the other, where it names the node that it wants (`shuffle::tunnels`).
//!
//! Left alone, `datafusion-distributed` fails in three ways, which are each cured here:
//!
//! - A task that panics looks as if it had ended, and the answer is short. So a panic ends the
//!   process.
//! - A paused peer is waited for for ever. So connections are pinged, from a thread that no operator
//!   can hold up.
//! - A task's partitions share one buffer. A merge that waits for one of them, while another has
//!   filled the buffer, never ends. So each partition gets a stream of its own.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use arrow::array::RecordBatch;
use async_trait::async_trait;
use datafusion::{
    common::Result, execution::TaskContext, physical_plan::metrics::ExecutionPlanMetricsSet,
};
use datafusion_distributed::{
    ChannelResolver, CoordinatorToWorkerMsg, ExecuteTaskRequest, GetWorkerInfoRequest,
    GetWorkerInfoResponse, SetPlanRequest, WorkerChannel, WorkerToCoordinatorMsg,
    grpc::{BoxCloneSyncChannel, create_worker_client},
};
use futures::stream::BoxStream;
use hyper::{HeaderMap, Uri, rt::Executor, server::conn::http2};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use parking_lot::Mutex;
use stratum_sql::{Host, Planner, Shuffler};
use tokio::{
    io::AsyncWriteExt,
    net::{UnixListener, UnixStream},
    runtime::Handle,
};
use tonic::transport::{Channel, Endpoint};
use url::Url;

use crate::protocol::{NODE_SOCKET, Settings, WORKER_SOCKET};

const PING_PERIOD: Duration = Duration::from_millis(500);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// So large that streams which are not being read never stop one that is.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// How the library is to know the node at this place in the statement's list.
pub(super) fn url_of(node: i64) -> Url {
    Url::parse(&format!("http://node/{node}")).expect("it is a URL")
}

/// It exits before the panic unwinds, so no stream of batches can be seen to end.
pub(super) fn exit_on_panic() {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        usual(panic);
        std::process::exit(1);
    }));
}

/// From now on, this process runs the tasks that it is sent, on the current runtime.
pub(super) fn listen(
    planner: &Planner,
    host: Arc<dyn Host>,
    how: &Settings,
) -> io::Result<Shuffler> {
    let dir = Path::new(how.dir.as_ref().ok_or(io::ErrorKind::NotFound)?);
    let network = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let links = Links {
        socket: dir.join(NODE_SOCKET),
        network: network.handle().clone(),
        open: Mutex::default(),
    };
    let shuffler = planner.shuffler(host, Arc::new(links));
    let listener = {
        let _network = network.enter();
        UnixListener::bind(dir.join(WORKER_SOCKET))?
    };
    let service = TowerToHyperService::new(shuffler.tasks.clone().into_worker_server());
    let mut server = http2::Builder::new(On(Handle::current()));
    server.max_concurrent_streams(None);
    let accept = async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(server.serve_connection(TokioIo::new(socket), service.clone()));
        }
    };
    std::thread::Builder::new()
        .name("shuffle".into())
        .spawn(move || network.block_on(accept))?;
    Ok(shuffler)
}

#[derive(Clone)]
struct On(Handle);

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for On {
    fn execute(&self, work: F) {
        self.0.spawn(work);
    }
}

struct Links {
    socket: PathBuf,
    network: Handle,
    open: Mutex<HashMap<Url, Channel>>,
}

impl Links {
    fn connect(&self, url: &Url) -> Channel {
        let (socket, node) = (
            self.socket.clone(),
            url.path()[1..].parse().unwrap_or(u64::MAX),
        );
        let connector = tower::service_fn(move |_: Uri| {
            let socket = socket.clone();
            async move {
                let mut stream = UnixStream::connect(socket).await?;
                stream.write_u64_le(node).await?;
                io::Result::Ok(TokioIo::new(stream))
            }
        });
        Endpoint::from_static("http://node")
            .executor(On(self.network.clone()))
            .http2_keep_alive_interval(PING_PERIOD)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .connect_with_connector_lazy(connector)
    }
}

#[async_trait]
impl ChannelResolver for Links {
    async fn get_worker_client_for_url(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        let mut open = self.open.lock();
        let channel = open.entry(url.clone()).or_insert_with(|| self.connect(url));
        let client = create_worker_client(BoxCloneSyncChannel::new(channel.clone()));
        Ok(Box::new(StreamForEachPartition(client)))
    }
}

struct StreamForEachPartition(Box<dyn WorkerChannel>);

#[async_trait]
impl WorkerChannel for StreamForEachPartition {
    async fn execute_task(
        &mut self,
        headers: HeaderMap,
        request: ExecuteTaskRequest,
        metrics: ExecutionPlanMetricsSet,
        task: &Arc<TaskContext>,
    ) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        let mut streams = Vec::new();
        for partition in request.target_partition_start..request.target_partition_end {
            let one = ExecuteTaskRequest {
                task_key: request.task_key,
                target_partition_start: partition,
                target_partition_end: partition + 1,
                producer_head: request.producer_head.clone(),
            };
            let opened = self
                .0
                .execute_task(headers.clone(), one, metrics.clone(), task);
            streams.extend(opened.await?);
        }
        Ok(streams)
    }

    async fn coordinator_channel(
        &mut self,
        headers: HeaderMap,
        plan: SetPlanRequest,
        messages: BoxStream<'static, CoordinatorToWorkerMsg>,
        metrics: ExecutionPlanMetricsSet,
        task: &Arc<TaskContext>,
    ) -> Result<BoxStream<'static, Result<WorkerToCoordinatorMsg>>> {
        self.0
            .coordinator_channel(headers, plan, messages, metrics, task)
            .await
    }

    async fn get_worker_info(&mut self, of: GetWorkerInfoRequest) -> Result<GetWorkerInfoResponse> {
        self.0.get_worker_info(of).await
    }
}
