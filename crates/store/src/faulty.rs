//! An object store in memory that fails as it is told to, for the tests of this crate and of those
//! above it.

use std::{collections::VecDeque, fmt, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// What happens to one GET, HEAD or PUT.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Error,
    SlowDown,
    Hang,
    Delay(Duration),
    /// The same, but it spares a PUT.
    DelayRead(Duration),
    /// A PUT is applied and then reported as failed. A GET fails halfway through its body.
    Reset,
    /// A GET stops halfway through its body.
    Stall,
    /// A GET's first byte is wrong.
    Flip,
    /// The same, but another way each time.
    Garble,
    /// All of a GET's bytes are zero.
    Blank,
    /// A PUT is applied whatever its condition.
    IgnoreCondition,
}

#[derive(Debug, Default)]
pub struct FaultyStore {
    objects: InMemory,
    faults: Mutex<VecDeque<Fault>>,
    clock_behind: Duration,
    delete_latency: Mutex<Duration>,
    refuses_deletes: Mutex<bool>,
    rate: Mutex<Option<Rate>>,
    failing_path: Mutex<Option<Path>>,
    standing_fault: Mutex<Option<(&'static str, Fault)>>,
    local_fault: Mutex<Option<(&'static str, Fault)>>,
    reads: Mutex<std::collections::BTreeMap<String, (u64, u64)>>,
}

/// A token bucket that holds a quarter of a second's requests.
#[derive(Debug)]
struct Rate {
    per_second: f64,
    tokens: f64,
    filled: Instant,
    served: u32,
    refused: u32,
}

impl Rate {
    fn admits(&mut self) -> bool {
        let earned = self.per_second * self.filled.elapsed().as_secs_f64();
        self.tokens = (self.tokens + earned).min(self.per_second / 4.0);
        self.filled = Instant::now();
        let admits = self.tokens >= 1.0;
        self.tokens -= f64::from(admits);
        self.served += u32::from(admits);
        self.refused += u32::from(!admits);
        admits
    }
}

impl FaultyStore {
    /// To a node that uses it, this is the same as its own clock being ahead.
    pub fn with_clock_behind(clock_behind: Duration) -> Self {
        Self {
            clock_behind,
            ..Self::default()
        }
    }

    /// The next requests meet these faults, one each, in place of any still waiting.
    pub fn inject(&self, faults: impl IntoIterator<Item = Fault>) {
        *self.faults.lock() = faults.into_iter().collect();
    }

    /// From now on every request meets this fault, unless its path starts with `spared`.
    pub fn fail_all_but(&self, spared: &'static str, fault: Fault) {
        *self.standing_fault.lock() = Some((spared, fault));
    }

    /// From now on every request for this one object meets [`Fault::Error`].
    pub fn fail_only(&self, path: &str) {
        *self.failing_path.lock() = Some(path.into());
    }

    /// From now on, as under a legal hold.
    pub fn refuse_deletes(&self) {
        *self.refuses_deletes.lock() = true;
    }

    /// From now on every request whose path starts so meets this fault.
    pub fn fail_under(&self, prefix_and_fault: Option<(&'static str, Fault)>) {
        *self.local_fault.lock() = prefix_and_fault;
    }

    /// Requests beyond this many a second are told to slow down.
    pub fn limit_rate(&self, per_second: Option<f64>) {
        *self.rate.lock() = per_second.map(|per_second| Rate {
            per_second,
            tokens: per_second,
            filled: Instant::now(),
            served: 0,
            refused: 0,
        });
    }

    /// Since the rate was limited.
    pub fn served_and_refused(&self) -> (u32, u32) {
        let rate = self.rate.lock();
        rate.as_ref().map_or((0, 0), |it| (it.served, it.refused))
    }

    /// Of each request to delete, however many objects it names.
    pub fn set_delete_latency(&self, latency: Duration) {
        *self.delete_latency.lock() = latency;
    }

    /// How many faults no request has met yet.
    /// How many GETs and HEADs it has answered in one top `folder`, and the bytes of the GETs.
    pub fn reads_in(&self, folder: &str) -> (u64, u64) {
        self.reads.lock().get(folder).copied().unwrap_or_default()
    }

    pub fn faults_left(&self) -> usize {
        self.faults.lock().len()
    }

    /// Plays the faults that come before a request is applied, and returns the others.
    async fn next_fault(&self, path: &Path) -> Result<Option<Fault>> {
        if self.rate.lock().as_mut().is_some_and(|rate| !rate.admits()) {
            return Err(slow_down());
        }
        let fault = match (*self.local_fault.lock(), *self.standing_fault.lock()) {
            _ if self.failing_path.lock().as_ref() == Some(path) => Some(Fault::Error),
            (Some((prefix, fault)), _) if path.as_ref().starts_with(prefix) => Some(fault),
            (_, Some((spared, fault))) if !path.as_ref().starts_with(spared) => Some(fault),
            _ => self.faults.lock().pop_front(),
        };
        match fault {
            Some(Fault::Error) => return Err(injected()),
            Some(Fault::SlowDown) => return Err(slow_down()),
            Some(Fault::Hang) => std::future::pending().await,
            Some(Fault::Delay(delay)) => tokio::time::sleep(delay).await,
            _ => {}
        }
        Ok(fault)
    }
}

fn injected() -> Error {
    Error::Generic {
        store: "FaultyStore",
        source: "an injected fault".into(),
    }
}

fn slow_down() -> Error {
    Error::Generic {
        store: "FaultyStore",
        source: "<Code>SlowDown</Code>".into(),
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        match self.next_fault(path).await? {
            Some(Fault::Reset) => self
                .objects
                .put_opts(path, payload, options)
                .await
                .and(Err(injected())),
            Some(Fault::IgnoreCondition) => {
                self.objects
                    .put_opts(path, payload, PutOptions::default())
                    .await
            }
            _ => self.objects.put_opts(path, payload, options).await,
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let fault = self.next_fault(path).await?;
        if let Some(Fault::DelayRead(delay)) = fault {
            tokio::time::sleep(delay).await;
        }
        let mut reply = self.objects.get_opts(path, options.clone()).await?;
        reply.meta.last_modified -= self.clock_behind;
        if let Some(folder) = path.parts().next() {
            let mut reads = self.reads.lock();
            let (requests, bytes) = reads.entry(folder.as_ref().to_owned()).or_default();
            *requests += 1;
            *bytes += u64::from(!options.head) * (reply.range.end - reply.range.start);
        }
        let body = self.objects.get_opts(path, options).await?.bytes().await?;
        let half = stream::iter([Ok(body.slice(..body.len() / 2))]);
        let chunks = match fault {
            Some(Fault::Reset) => half.chain(stream::iter([Err(injected())])).boxed(),
            Some(Fault::Stall) => half.chain(stream::pending()).boxed(),
            Some(Fault::Flip) => {
                stream::iter([Ok(Bytes::from(vec![!body[0]])), Ok(body.slice(1..))]).boxed()
            }
            Some(Fault::Garble) => {
                let first = body[0] ^ (self.faults_left() % 255 + 1) as u8;
                stream::iter([Ok(Bytes::from(vec![first])), Ok(body.slice(1..))]).boxed()
            }
            Some(Fault::Blank) => stream::iter([Ok(vec![0; body.len()].into())]).boxed(),
            _ => return Ok(reply),
        };
        Ok(GetResult {
            payload: GetResultPayload::Stream(chunks),
            ..reply
        })
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        if *self.refuses_deletes.lock() {
            let refuse = |path: Result<Path>| {
                let (path, source) = (path?.into(), "it is held".into());
                Err(object_store::Error::PermissionDenied { path, source })
            };
            return paths.map(refuse).boxed();
        }
        let (deleted, latency) = (
            self.objects.delete_stream(paths),
            *self.delete_latency.lock(),
        );
        let wait = async move {
            tokio::time::sleep(latency).await;
            deleted
        };
        stream::once(wait).flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
