//! Requests for data objects, each with a deadline and bounded retries. Names are never reused, so
//! all can be repeated.

use std::{ops::Range, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream, FuturesUnordered},
};
use object_store::{ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use stratum_model::{Kind, ObjectName};
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    backend::Backend,
    body::Body,
    budget::Budget,
    error::{Result, StoreError},
    folder::Effect,
    folder_sectors,
    hedge::{Hedger, Policy},
    losses::Losses,
    outage::Outage,
    reads::Reads,
    reply::Reply,
    retry::{Failure, TIMEOUTS_MAX, retry, retry_unless, within},
    throttle::Throttle,
    transfer::{Link, TELLING_BYTES, transfer_time_max},
};

/// A reply that keeps arriving may take this many times longer, or as long as on the narrowest link.
const SLOW_BODY_FACTOR: u32 = 16;
/// A later 404 may have outlasted its query, as in a paused process, and with it the snapshot that kept
/// the object. The next read reports one that is really lost.
const LOSS_REPORTED_WITHIN: Duration = Duration::from_secs(10);
/// Large enough that transfer outweighs the wait for the first byte.
pub(crate) const PART_BYTES: u64 = 8 << 20;
const PARTS_IN_FLIGHT_MAX: usize = 4;
/// A query that reads less waits mostly for first bytes, so its GETs are repeated eagerly.
const LIGHT_QUERY_BYTES_MAX: u64 = 64 << 20;
/// But not on a node that has more under way, whose processor the repeats would fill.
const EAGER_GETS_IN_FLIGHT_MAX: usize = 256;
/// Reading this much for nothing costs less than a new connection's handshake and slow start.
const DRAINED_BYTES_MAX: u64 = 1 << 20;
const DRAIN_TIMEOUT: Duration = Duration::from_millis(300);
/// S3 takes 1,000 in a request, but needs seconds for so many.
const DELETES_PER_REQUEST_MAX: usize = 250;
/// At a second each, that is 2,000 objects a second. S3 allows 3,500 before it has divided a bucket.
const DELETES_IN_FLIGHT_MAX: usize = 8;

/// What the bucket says of an object without reading it.
#[derive(Clone, Debug)]
pub struct Stat {
    pub bytes: u64,
    /// Changes if the object is written again.
    pub tag: String,
}

pub(crate) struct Bucket {
    pub backend: Backend,
    pub throttle: Arc<Throttle>,
    pub budget: Arc<Budget>,
    pub losses: Arc<Losses>,
    gets_in_flight: Semaphore,
    outage: Outage,
    thrifty: Hedger,
    moderate: Hedger,
    eager: Hedger,
    uploads: Hedger,
    /// As small uploads find it, and as large ones do.
    links: [Mutex<Link>; 2],
}

impl Bucket {
    pub fn new(backend: Backend) -> Self {
        Self {
            gets_in_flight: Semaphore::new(backend.gets_in_flight_max),
            outage: Outage::default(),
            thrifty: Hedger::new(Policy::THRIFTY),
            moderate: Hedger::new(Policy::MODERATE),
            eager: Hedger::new(Policy::EAGER),
            uploads: Hedger::new(Policy::THRIFTY),
            links: [Link::of_small_uploads(), Link::default()].map(Mutex::new),
            throttle: Arc::default(),
            budget: Arc::default(),
            losses: Arc::default(),
            backend,
        }
    }

    /// The same bucket, over the same link, through other connections.
    pub fn beside(&self, backend: Backend) -> Self {
        Self {
            throttle: self.throttle.clone(),
            budget: self.budget.clone(),
            losses: self.losses.clone(),
            ..Self::new(backend)
        }
    }

    pub fn is_throttled(&self) -> bool {
        self.budget.is_limited() || self.backend.slow_downs.is_throttled()
    }

    /// An attempt that is late may be on a dead connection or on a narrow link. So the first three
    /// are cut off and repeated, and the last goes on for as long as the bucket answers a HEAD.
    ///
    /// Attempts that are cut off can fill a shared link, so that none ends and shows its width. So
    /// after one, uploads begin with the time of a third attempt, and once even that was too short they
    /// go on as a last one does, until one has ended.
    pub async fn put(&self, object: &ObjectName, bytes: Bytes) -> Result<()> {
        self.put_as(object, bytes, Effect::Grows).await
    }

    /// The slower upload is dropped before this returns, so nothing is sent once the object may be committed. What the
    /// bucket has received of it may still land, as may any attempt that was cut off.
    pub async fn put_hedged(&self, object: &ObjectName, bytes: Bytes) -> Result<()> {
        if self.backend.folder.is_some()
            || self.backend.write_limit.was_met()
            || self.is_throttled()
        {
            return self.put(object, bytes).await;
        }
        let (outcome, _) = self.uploads.race(|| self.put(object, bytes.clone())).await;
        outcome
    }

    pub async fn put_as(&self, object: &ObjectName, bytes: Bytes, effect: Effect) -> Result<()> {
        if let Some(folder) = &self.backend.folder {
            let has_room = folder
                .ask_for_room(object.kind, bytes.len() as u64, effect)
                .await;
            has_room.map_err(|error| StoreError::Unavailable(error.to_string()))?;
        }
        let (path, bytes) = (&path(object), &bytes);
        let link = &self.links[usize::from(bytes.len() >= TELLING_BYTES)];
        // A PUT takes about twice as long as a GET.
        let least_timeout = self.backend.timeout * 3 / 2;
        let first_timeout = least_timeout + link.lock().upload_time(bytes.len());
        let [least_third_timeout, third_timeout] =
            [least_timeout, first_timeout].map(|it| it * (1 << (TIMEOUTS_MAX - 2)));
        let too_short = || link.lock().time_too_short(bytes.len());
        let timeout_min = too_short().map_or(first_timeout, |_| third_timeout);
        // By now, other uploads may have shown how narrow the link is.
        let is_narrow = |elapsed| {
            too_short().is_some_and(|it| it >= least_third_timeout)
                || elapsed < link.lock().upload_time(bytes.len())
        };
        let attempt = |timeout: Duration| async move {
            let began = Instant::now();
            let mut put = pin!(self.backend.data.put(path, bytes.clone().into()));
            let (mut is_last, timeout) = (timeout > third_timeout, timeout.max(timeout_min));
            let put = loop {
                let outcome = within(timeout, &mut put).await;
                is_last |= is_narrow(began.elapsed());
                match outcome {
                    Err(_) if is_last && began.elapsed() < transfer_time_max(bytes.len()) => {}
                    put => {
                        let cut_off = |_: &_| link.lock().note_cut_off(bytes.len(), timeout);
                        break put.inspect_err(cut_off)?;
                    }
                }
                let head = within(first_timeout, self.backend.data.head(path));
                tokio::select! {
                    put = &mut put => break put,
                    head = head => drop(head?),
                }
            };
            put?;
            link.lock().observe(bytes.len(), began.elapsed());
            Ok(())
        };
        retry("PUT", first_timeout, attempt).await?;
        metrics::counter!("stratum_store_written_bytes_total").increment(bytes.len() as u64);
        Ok(())
    }

    /// The bytes of each range, by one GET, each in a buffer of its own; fewer if the object ends early.
    /// The ranges are in the order of their starts.
    pub async fn get_ranges(
        &self,
        object: &ObjectName,
        wanted: &[Range<u64>],
        reads: &Reads,
    ) -> Result<Vec<Bytes>> {
        let began = Instant::now();
        let fetched = self.fetch_ranges(object, wanted, reads).await;
        let is_prompt = began.elapsed() < LOSS_REPORTED_WITHIN;
        let is_loss = |it: &&StoreError| is_prompt || !matches!(it, StoreError::Missing(_));
        if reads.is_pinned()
            && let Some(error) = fetched.as_ref().err().filter(is_loss)
        {
            self.losses.report(error);
        }
        fetched
    }

    async fn fetch_ranges(
        &self,
        object: &ObjectName,
        wanted: &[Range<u64>],
        reads: &Reads,
    ) -> Result<Vec<Bytes>> {
        let range = wanted[0].start..wanted.iter().fold(0, |end, it| it.end.max(end));
        let attempt = |timeout: Duration| {
            let range = range.clone();
            async move {
                self.budget.spend(reads).await.map_err(Failure::GivenUp)?;
                let _permit = self.gets_in_flight.acquire().await;
                let deadline = timeout * SLOW_BODY_FACTOR
                    + transfer_time_max((range.end - range.start) as usize);
                within(
                    deadline,
                    self.get_once(object, range, wanted, timeout, reads),
                )
                .await?
            }
        };
        let (outage, timeout) = (&self.outage, self.backend.timeout);
        let answers = outage.answers();
        let is_paced = || self.budget.is_limited();
        match retry_unless(|| outage.is_on(), is_paced, "GET", timeout, attempt).await {
            Err(error) if outage.is_on() => Err(error),
            // The client reports a range that starts past the end like any passing fault.
            Err(StoreError::Unavailable(_)) if self.ends_before(object, range.end, reads).await => {
                Ok(vec![Bytes::new(); wanted.len()])
            }
            Err(error @ StoreError::Unavailable(_)) => {
                if outage.answers() == answers {
                    self.suspect_outage();
                }
                let around = self
                    .read_around_bad_sectors(&object.to_string(), range)
                    .await;
                around.map(|it| Body::cut(wanted, it)).ok_or(error)
            }
            result => result,
        }
    }

    pub fn suspect_outage(&self) {
        if self.backend.folder.is_none() {
            (self.outage).suspect(self.backend.data.clone(), self.backend.timeout);
        }
    }

    pub async fn read_around_bad_sectors(&self, path: &str, range: Range<u64>) -> Option<Bytes> {
        let root = self.backend.folder.clone()?;
        let file = root.path.join(path);
        let _permit = self.gets_in_flight.acquire().await;
        let read = move || {
            root.check()
                .and_then(|()| folder_sectors::read(&file, range))
        };
        let read = within(
            self.backend.timeout * SLOW_BODY_FACTOR,
            tokio::task::spawn_blocking(read),
        );
        Some(read.await.ok()?.ok()?.ok()?.into())
    }

    async fn get_once(
        &self,
        object: &ObjectName,
        range: Range<u64>,
        wanted: &[Range<u64>],
        timeout: Duration,
        reads: &Reads,
    ) -> Result<Vec<Bytes>, Failure> {
        // A refusal costs a direct request its connection.
        let direct = (self.backend.remote.as_ref()).and_then(|it| it.direct.as_ref());
        let direct = direct.filter(|it| !it.is_resting() && !self.budget.is_limited());
        let request = || {
            let (objects, object) = (self.backend.data.clone(), object.clone());
            Reply::to_request(
                direct.cloned(),
                objects,
                object,
                range.clone(),
                reads.clone(),
            )
        };
        // Only the wait for the first byte is raced.
        let reply = match self.hedger(reads) {
            None => within(timeout, request()).await?,
            Some(hedger) => {
                let (reply, losers) = within(timeout, hedger.race(request)).await?;
                if !losers.is_empty() && range.end - range.start <= DRAINED_BYTES_MAX {
                    tokio::spawn(tokio::time::timeout(DRAIN_TIMEOUT, drain(losers)));
                }
                reply
            }
        };
        self.budget.observe(object, &reply);
        // The general client counts its own.
        if direct.is_some() {
            let is_refused = matches!(reply, Err(StoreError::SlowDown(_)));
            self.backend.slow_downs.count(is_refused);
        }
        let reply = reply?;
        self.outage.note_answer();
        let first_byte = Instant::now();
        let length = reply.length();
        let (parts, arrived) = reply.read(range.start, wanted, timeout, reads).await?;
        metrics::counter!("stratum_store_read_bytes_total").increment(arrived as u64);
        if arrived != length {
            return Err(
                StoreError::Unavailable(format!("a reply for {object} was cut short")).into(),
            );
        }
        self.throttle.observe(length, first_byte.elapsed());
        Ok(parts)
    }

    /// A disk has no tail that a second read would miss, and a throttled bucket has no request to spare.
    fn hedger(&self, reads: &Reads) -> Option<&Hedger> {
        if self.backend.folder.is_some() || self.is_throttled() {
            return None;
        }
        let in_flight = self.backend.gets_in_flight_max - self.gets_in_flight.available_permits();
        // Only queries have an appetite.
        let appetite = reads.appetite();
        Some(
            if appetite == 0 || reads.is_large() || reads.hedges_sparingly() {
                &self.thrifty
            } else if appetite < LIGHT_QUERY_BYTES_MAX && in_flight <= EAGER_GETS_IN_FLIGHT_MAX {
                &self.eager
            } else {
                &self.moderate
            },
        )
    }

    pub async fn head(&self, object: &ObjectName) -> Result<Stat> {
        let attempt = |timeout| async move {
            let reply = within(timeout, self.backend.data.head(&path(object))).await?;
            Ok(reply.map_err(|error| StoreError::reading(object, error))?)
        };
        let found = retry("HEAD", self.backend.timeout, attempt).await?;
        Ok(Stat {
            bytes: found.size,
            tag: format!("{:?} {}", found.e_tag, found.last_modified),
        })
    }

    async fn ends_before(&self, object: &ObjectName, end: u64, reads: &Reads) -> bool {
        reads.count_request();
        let head = within(self.backend.timeout, self.backend.data.head(&path(object))).await;
        matches!(head, Ok(Ok(meta)) if meta.size < end)
    }

    pub async fn get_whole(&self, object: &ObjectName, bytes: u64) -> Result<Bytes> {
        let reads = &Reads::default();
        let mut parts = stream::iter((0..bytes).step_by(PART_BYTES as usize))
            .map(|start| async move {
                let part = start..bytes.min(start + PART_BYTES);
                let fetched = self.fetch_ranges(object, std::slice::from_ref(&part), reads);
                fetched.await.map(|mut parts| parts.remove(0))
            })
            .buffered(PARTS_IN_FLIGHT_MAX);
        let mut whole = Vec::new();
        while let Some(part) = parts.try_next().await? {
            if part.len() as u64 == bytes {
                return Ok(part);
            }
            whole.reserve_exact(bytes as usize - whole.len());
            whole.extend_from_slice(&part);
        }
        if whole.len() as u64 == bytes {
            Ok(whole.into())
        } else {
            Err(StoreError::Damaged(object.clone())).inspect_err(|error| self.losses.report(error))
        }
    }

    pub async fn delete(&self, objects: &[ObjectName]) -> Result<()> {
        let chunks = objects.chunks(DELETES_PER_REQUEST_MAX);
        let requests = Vec::from_iter(chunks.map(|objects| self.delete_at_once(objects)));
        let outcomes = stream::iter(requests).buffer_unordered(DELETES_IN_FLIGHT_MAX);
        outcomes.collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn delete_at_once(&self, objects: &[ObjectName]) -> Result<()> {
        retry("DELETE", self.backend.timeout * 4, |timeout| async move {
            let paths: Vec<_> = objects.iter().map(|object| Ok(path(object))).collect();
            let mut outcomes = self.backend.data.delete_stream(stream::iter(paths).boxed());
            let mut all = Ok(());
            while let Some(outcome) = within(timeout, outcomes.next()).await? {
                if !matches!(outcome, Err(object_store::Error::NotFound { .. })) {
                    all = all.and(outcome.map(drop));
                }
            }
            Ok(all?)
        })
        .await
    }

    /// Through the control client, because only a client can retry one page of a listing.
    pub fn list(&self, kind: Kind) -> BoxStream<'static, Result<ObjectName>> {
        let listing = self.backend.control.list(Some(&kind.folder().into()));
        listing
            .try_filter_map(|meta| future::ok(ObjectName::parse(meta.location.as_ref())))
            .err_into()
            .boxed()
    }
}

/// A request that is dropped takes its connection with it.
async fn drain(losers: FuturesUnordered<impl Future<Output = Result<Reply>>>) {
    let read = async |reply: Reply| Ok(reply.read(0, &[], DRAIN_TIMEOUT, &Reads::default()).await);
    losers.and_then(read).count().await;
}

pub(crate) fn path(object: &ObjectName) -> Path {
    object.to_string().into()
}
