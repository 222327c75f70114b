//! Reading another node's copies.
//!
//! A call costs about as much processor as a GET, at each end. So only a few are under way to one home,
//! and each takes all the reads that have queued up meanwhile, of whichever queries. While one of them
//! is overdue, the home is left alone: a paused node costs only the reads that it already had.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Router, http::StatusCode, routing::post};
use bytes::Bytes;
use stratum_model::{Extent, ObjectName};
use stratum_net::Peers;
use stratum_wire::message;
use tokio::{
    runtime::Handle,
    sync::{Mutex, Semaphore, mpsc, oneshot},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{PATIENCE, Shared, disk::Mode};

const PATH: &str = "/peer/tier";
const CALLS_MAX: usize = 4;
/// Beyond so many in the queue, reads go to the bucket.
const QUEUED_MAX: usize = 1024;
/// A call ends with the read that reaches either. On a cold disk they take some milliseconds.
const CALL_EXTENTS: usize = 128;
const CALL_BYTES: u64 = 1 << 20;
/// What one GET would bring.
const READ_BYTES_MAX: u64 = 4 << 20;
/// Copying this much takes about as long as handing the call to another thread.
const AT_ONCE_BYTES_MAX: u64 = 256 << 10;
const OVERDUE_AFTER: Duration = PATIENCE.saturating_mul(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// After a call has failed, as to a node that is dead or of an earlier release.
const REST: Duration = Duration::from_secs(1);

struct Read {
    object: ObjectName,
    extents: Vec<Extent>,
}
message!(Read { 1 object, 2 extents });

struct Call {
    reads: Vec<Read>,
}
message!(Call { 1 reads });

/// It has no extents if the home has no copy.
struct Found {
    extents: Vec<Bytes>,
}
message!(Found { 1 extents });

struct Reply {
    /// One for each read.
    found: Vec<Found>,
}
message!(Reply { 1 found });

type Queued = (Read, oneshot::Sender<Vec<Bytes>>);

/// The way to one other home.
pub(crate) struct Remote {
    queue: mpsc::Sender<Queued>,
    caller: Arc<Caller>,
    _calling: JoinSet<()>,
}

struct Caller {
    peers: Peers,
    address: Arc<str>,
    queue: Mutex<mpsc::Receiver<Queued>>,
    /// How many calls are overdue, or have just failed.
    troubles: AtomicUsize,
}

impl Read {
    fn bytes(&self) -> u64 {
        self.extents.iter().map(|it| u64::from(it.length)).sum()
    }
}

impl Remote {
    pub fn start(peers: Peers, address: Arc<str>, runtime: &Handle) -> Self {
        let (sender, queue) = mpsc::channel(QUEUED_MAX);
        let caller = Arc::new(Caller {
            peers,
            address,
            queue: queue.into(),
            troubles: AtomicUsize::new(0),
        });
        let mut calling = JoinSet::new();
        for _ in 0..CALLS_MAX {
            calling.spawn_on(caller.clone().run(), runtime);
        }
        Self {
            queue: sender,
            caller,
            _calling: calling,
        }
    }

    /// `None` if the home is not worth asking now. Nothing that it sends is verified.
    pub fn read(
        &self,
        object: &ObjectName,
        extents: &[Extent],
    ) -> Option<impl Future<Output = Option<Vec<Bytes>>> + use<>> {
        let read = Read {
            object: object.clone(),
            extents: extents.to_vec(),
        };
        if self.caller.troubles.load(Relaxed) > 0 || read.bytes() > READ_BYTES_MAX {
            return None;
        }
        let (sender, reply) = oneshot::channel();
        self.queue.try_send((read, sender)).ok()?;
        Some(async { reply.await.ok() })
    }
}

impl Caller {
    async fn run(self: Arc<Self>) {
        while let Some(batch) = self.next_batch().await {
            let (reads, readers): (_, Vec<_>) = batch.into_iter().unzip();
            let mut call = pin!(self.call(Call { reads }, readers));
            let early = timeout(OVERDUE_AFTER, &mut call).await;
            if early == Ok(Some(())) {
                continue;
            }
            self.troubles.fetch_add(1, Relaxed);
            if early.is_ok() || timeout(CALL_TIMEOUT, call).await != Ok(Some(())) {
                sleep(REST).await;
            }
            self.troubles.fetch_sub(1, Relaxed);
        }
    }

    async fn next_batch(&self) -> Option<Vec<Queued>> {
        let mut queue = self.queue.lock().await;
        let (mut batch, mut extents, mut bytes) = (Vec::new(), 0, 0);
        while extents < CALL_EXTENTS && bytes < CALL_BYTES {
            let (read, reader) = match queue.try_recv() {
                Ok(next) => next,
                Err(_) if batch.is_empty() => {
                    let first = queue.recv().await?;
                    // The rest of its round are tasks that are about to run.
                    tokio::task::yield_now().await;
                    first
                }
                Err(_) => break,
            };
            if !reader.is_closed() {
                (extents, bytes) = (extents + read.extents.len(), bytes + read.bytes());
                batch.push((read, reader));
            }
        }
        Some(batch)
    }

    async fn call(&self, call: Call, readers: Vec<oneshot::Sender<Vec<Bytes>>>) -> Option<()> {
        let request = self.peers.post(&self.address, PATH);
        let response = request.body(stratum_wire::encode(&call)).send().await;
        let reply = response.ok()?.error_for_status().ok()?.bytes().await;
        let Reply { found } = stratum_wire::decode(&reply.ok()?).ok()?;
        for (reader, Found { extents }) in readers.into_iter().zip(found) {
            reader.send(extents).ok();
        }
        Some(())
    }
}

impl Shared {
    fn answer(&self, reads: &[Read], mode: Mode) -> Reply {
        let find = |Read { object, extents }: &Read| self.local(object)?.read(extents, mode);
        let found = reads.iter().map(|read| Found {
            extents: find(read).unwrap_or_default(),
        });
        Reply {
            found: found.collect(),
        }
    }
}

pub(crate) fn routes(shared: Arc<Shared>) -> Router {
    let buffer_bytes = u64::from(shared.disk.config.buffer_bytes).max(CALL_BYTES + READ_BYTES_MAX);
    let buffers = Arc::new(Semaphore::new(buffer_bytes as usize));
    let answer = async move |request: Bytes| {
        let Call { reads } = stratum_wire::decode(&request).or(Err(StatusCode::BAD_REQUEST))?;
        let bytes: u64 = reads.iter().map(Read::bytes).sum();
        if bytes > CALL_BYTES + READ_BYTES_MAX {
            return Err(StatusCode::PAYLOAD_TOO_LARGE);
        }
        let _buffer = buffers.acquire_many(bytes as u32).await;
        if bytes <= AT_ONCE_BYTES_MAX
            && let reply = shared.answer(&reads, Mode::IfCached)
            && reply.found.iter().all(|it| !it.extents.is_empty())
        {
            return Ok(stratum_wire::encode(&reply));
        }
        let disk = shared.disk.clone();
        let reply =
            disk.reading(move || stratum_wire::encode(&shared.answer(&reads, Mode::Blocking)));
        reply.await.ok_or(StatusCode::INTERNAL_SERVER_ERROR)
    };
    Router::new().route(PATH, post(answer))
}
