//! Reads extents: from memory, from this node's copy in the tier, from the cache's disk,
//! from a GET already under way, or from a new
//! one. That asks the tier first, and the bucket too if the tier is late.
//!
//! A GET runs in a task of its own, which all its readers own together. It goes on while any of
//! them waits, and stops when the last one leaves.

use std::{collections::HashMap, ops::Range, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, TryFutureExt,
    future::{self, BoxFuture, Shared, WeakShared, join_all, select, try_join, try_join_all},
};
use itertools::{Either, Itertools};
use parking_lot::Mutex;
use stratum_model::{Extent, ObjectName, checksum};
use tokio::{runtime::Handle, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    bucket::Bucket,
    cache::{Cache, Key, ObjectKey},
    error::{Result, StoreError},
    join::join,
    reads::Reads,
    throttle::Rank,
    tier::{Tier, TierRead},
    waits::Wait,
};

/// So that the throttle bounds the number of small GETs too.
const GET_LOAD_BYTES_MIN: u64 = 32 << 10;
/// An object is called damaged once so many replies in a row have the same wrong bytes.
pub(crate) const SAME_REPLIES_FOR_DAMAGE: usize = 3;
const WRONG_REPLIES_MAX: usize = 5;

type Fetched = BoxFuture<'static, Result<Delivery>>;

#[derive(Clone)]
struct Delivery {
    /// For each extent of one GET. One that is damaged does not fail a reader who wants only its neighbour.
    outcomes: Arc<[Result<Bytes>]>,
    is_from_tier: bool,
}

pub(crate) struct Reader {
    pub bucket: Arc<Bucket>,
    pub tier: Option<Arc<dyn Tier>>,
    runtime: Option<Handle>,
    /// For each extent on its way: the GET that brings it, and its place among that GET's extents.
    in_flight: Mutex<HashMap<Key, (WeakShared<Fetched>, usize)>>,
}

impl Reader {
    pub fn new(bucket: Arc<Bucket>) -> Self {
        Self {
            bucket,
            tier: None,
            runtime: Handle::try_current().ok(),
            in_flight: Mutex::default(),
        }
    }

    pub fn with_tier(&self, tier: Arc<dyn Tier>) -> Self {
        Self {
            tier: Some(tier),
            runtime: self.runtime.clone(),
            ..Self::new(self.bucket.clone())
        }
    }

    pub async fn read(
        self: &Arc<Self>,
        object: &ObjectName,
        key: ObjectKey,
        extents: &[Extent],
        cache: Option<&Cache>,
        reads: &Reads,
    ) -> Result<Vec<Bytes>> {
        let read = Read {
            reader: self,
            object,
            key,
            extents,
            cache,
            reads,
        };
        let mut found = vec![Bytes::new(); extents.len()];
        let (mut on_disk, mut absent) = (Vec::new(), Vec::new());
        for index in (0..extents.len()).filter(|&index| extents[index].length > 0) {
            let key = read.key(index);
            match cache.and_then(|cache| cache.in_memory(&key)) {
                Some(bytes) => found[index] = bytes,
                None if cache.is_some_and(|cache| cache.may_be_on_disk(&key)) => {
                    on_disk.push(index)
                }
                None => absent.push(index),
            }
        }
        if cache.is_some() {
            count("memory", extents.len() - on_disk.len() - absent.len());
        }
        let (loaded, fetched) = try_join(read.load(on_disk), read.fetch(absent)).await?;
        for (index, bytes) in loaded.into_iter().chain(fetched) {
            found[index] = bytes;
        }
        Ok(found)
    }

    /// It goes on whether or not this is polled again, and stops when this is dropped.
    async fn in_task<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let runtime = self.runtime.clone().unwrap_or_else(Handle::current);
        let outcome = AbortOnDropHandle::new(runtime.spawn(work)).await;
        outcome.map_err(|error| StoreError::Unavailable(format!("a GET was stopped: {error}")))?
    }

    #[cfg(test)]
    pub fn extents_in_flight(&self) -> usize {
        self.in_flight.lock().len()
    }
}

/// One call to [`Reader::read`]. Its methods take and return places in `extents`.
struct Read<'a> {
    reader: &'a Arc<Reader>,
    object: &'a ObjectName,
    key: ObjectKey,
    extents: &'a [Extent],
    cache: Option<&'a Cache>,
    reads: &'a Reads,
}

impl Read<'_> {
    fn key(&self, index: usize) -> Key {
        self.key.at(self.extents[index])
    }

    /// From the disk, and from the bucket whatever the disk turns out not to have.
    async fn load(&self, indices: Vec<usize>) -> Result<Vec<(usize, Bytes)>> {
        let Some(cache) = self.cache.filter(|_| !indices.is_empty()) else {
            return Ok(Vec::new());
        };
        let loads = join_all(indices.iter().map(|&index| cache.load(self.key(index))));
        let outcomes = self.reads.waits().time(Wait::Disk, loads).await;
        let (mut loaded, mut absent) = (Vec::new(), Vec::new());
        for (index, outcome) in indices.into_iter().zip(outcomes) {
            match outcome {
                Some(bytes) => loaded.push((index, bytes)),
                None => absent.push(index),
            }
        }
        count("disk", loaded.len());
        loaded.extend(self.fetch(absent).await?);
        Ok(loaded)
    }

    async fn fetch(&self, indices: Vec<usize>) -> Result<Vec<(usize, Bytes)>> {
        if indices.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(found) = self.read_own_copy(&indices) {
            count("tier", found.len());
            return Ok(indices.into_iter().zip(found).collect());
        }
        let Some(rank) = Rank::of(self.reads, self.load_of(&indices)) else {
            return self.fetch_now(indices).await;
        };
        // In a task of its own: room that went to a future which its query had stopped polling
        // would never be given back.
        let (reader, object, key, extents) = (
            self.reader.clone(),
            self.object.clone(),
            self.key,
            self.extents.to_vec(),
        );
        let (cache, reads) = (self.cache.cloned(), self.reads.clone());
        let in_turn = async move {
            // Before the GETs are made known, so that a small query never joins one that is still
            // waiting for room.
            let room = reader.bucket.throttle.enter(rank);
            let _room = reads.waits().time(Wait::NetworkQueue, room).await;
            let read = Read {
                reader: &reader,
                object: &object,
                key,
                extents: &extents,
                cache: cache.as_ref(),
                reads: &reads,
            };
            read.fetch_now(indices).await
        };
        self.reader.in_task(in_turn).await
    }

    /// On the caller's thread, and so at its priority. The page cache has these, so ours need not.
    fn read_own_copy(&self, indices: &[usize]) -> Option<Vec<Bytes>> {
        let tier = self.reader.tier.as_ref()?;
        let extents = Vec::from_iter(indices.iter().map(|&index| self.extents[index]));
        (tier.read_at_once(self.object, &extents)).filter(|it| are_sound(self.key, &extents, it))
    }

    async fn fetch_now(&self, indices: Vec<usize>) -> Result<Vec<(usize, Bytes)>> {
        // Another scan of the same rows may have brought some meanwhile.
        let (mut found, indices): (Vec<_>, Vec<_>) = indices.into_iter().partition_map(|index| {
            let cached = self
                .cache
                .and_then(|cache| cache.in_memory(&self.key(index)));
            cached.map_or(Either::Right(index), |bytes| Either::Left((index, bytes)))
        });
        let sources = self.join_or_start(&indices);
        let arrivals = indices
            .into_iter()
            .zip(sources)
            .map(|(index, (get, place))| async move {
                let Delivery {
                    outcomes,
                    is_from_tier,
                } = get.await?;
                Ok::<_, StoreError>(((index, outcomes[place].clone()?), is_from_tier))
            });
        let arrivals = try_join_all(arrivals);
        let arrived = self.reads.waits().time(Wait::Transfer, arrivals).await?;
        let from_tier = arrived.iter().filter(|it| it.1).count();
        count("tier", from_tier);
        count("bucket", arrived.len() - from_tier);
        found.extend(arrived.into_iter().map(|it| it.0));
        Ok(found)
    }

    /// What fetching these puts on the network, in bytes.
    fn load_of(&self, indices: &[usize]) -> u64 {
        let extents: Vec<_> = indices
            .iter()
            .map(|&index| self.extents[index])
            .sorted_unstable()
            .collect();
        join(&extents)
            .map(|(range, _)| (range.end - range.start).max(GET_LOAD_BYTES_MIN))
            .sum()
    }

    /// For each extent, a GET that brings it and its place there.
    fn join_or_start(&self, indices: &[usize]) -> Vec<(Shared<Fetched>, usize)> {
        let mut sources = HashMap::with_capacity(indices.len());
        let mut in_flight = self.reader.in_flight.lock();
        let mut new = Vec::new();
        for &index in indices {
            match in_flight
                .get(&self.key(index))
                .and_then(|(get, place)| Some((get.upgrade()?, *place)))
            {
                Some(source) => sources.extend([(self.extents[index], source)]),
                None => new.push(self.extents[index]),
            }
        }
        new.sort_unstable();
        new.dedup();
        for (range, extents) in join(&new) {
            let get = self.get(range, extents);
            for (place, &extent) in extents.iter().enumerate() {
                in_flight.insert(
                    self.key.at(extent),
                    (get.downgrade().expect("not polled yet"), place),
                );
                sources.insert(extent, (get.clone(), place));
            }
        }
        // Dropping the last handle on a GET takes this lock, so `sources` holds one of each until
        // here.
        drop(in_flight);
        indices
            .iter()
            .map(|&index| sources[&self.extents[index]].clone())
            .collect()
    }

    fn get(&self, range: Range<u64>, extents: &[Extent]) -> Shared<Fetched> {
        let get = Get {
            reader: self.reader.clone(),
            object: self.object.clone(),
            key: self.key,
            range,
            extents: extents.to_vec(),
            cache: (self.cache.filter(|it| it.admits(self.reads.appetite()))).cloned(),
            reads: self.reads.clone(),
        };
        let reader = self.reader.clone();
        async move { reader.in_task(get.run()).await }
            .boxed()
            .shared()
    }
}

/// One range of an object, and the extents within it.
struct Get {
    reader: Arc<Reader>,
    object: ObjectName,
    key: ObjectKey,
    range: Range<u64>,
    extents: Vec<Extent>,
    cache: Option<Cache>,
    reads: Reads,
}

impl Get {
    async fn run(self) -> Result<Delivery> {
        let waits = self.reads.waits();
        // Boxed, since it is large and may not be needed.
        let from_bucket = || {
            let get = Box::pin(waits.time_round(Box::pin(self.ask_bucket())));
            get.map_ok(|outcomes| Delivery {
                outcomes,
                is_from_tier: false,
            })
        };
        let ask = |tier: &Arc<dyn Tier>| tier.read(&self.object, &self.extents, &self.reads);
        let Some(TierRead { patience, bytes }) = self.reader.tier.as_ref().and_then(ask) else {
            return from_bucket().await;
        };
        let _waiting = waits.begin(Wait::Tier);
        let mut from_tier = pin!(async { self.accept_from_tier(bytes.await?) });
        match timeout(patience, &mut from_tier).await {
            Ok(Some(delivery)) => Ok(delivery),
            Ok(None) => from_bucket().await,
            Err(_) => {
                metrics::counter!("stratum_tier_late_reads_total").increment(1);
                match select(from_tier, from_bucket()).await {
                    future::Either::Left((Some(delivery), _)) => Ok(delivery),
                    future::Either::Left((None, from_bucket)) => from_bucket.await,
                    future::Either::Right((delivery, _)) => delivery,
                }
            }
        }
    }

    fn accept_from_tier(&self, found: Vec<Bytes>) -> Option<Delivery> {
        if !are_sound(self.key, &self.extents, &found) {
            return None;
        }
        if let Some(cache) = &self.cache {
            let keyed = self.extents.iter().map(|&it| self.key.at(it)).zip(&found);
            keyed.for_each(|(key, bytes)| cache.insert_in_memory(key, bytes.clone()));
        }
        Some(Delivery {
            outcomes: found.into_iter().map(Ok).collect(),
            is_from_tier: true,
        })
    }

    async fn ask_bucket(&self) -> Result<Arc<[Result<Bytes>]>> {
        let mut outcomes = vec![Err(StoreError::Damaged(self.object.clone())); self.extents.len()];
        let wanted: u64 = self.extents.iter().map(|it| u64::from(it.length)).sum();
        let is_brief =
            self.cache.is_none() && 3 * wanted >= 2 * (self.range.end - self.range.start);
        // Bytes that changed in the bucket are wrong in the same way every time. Bytes that changed
        // on the way are not.
        let mut wrong_replies = Vec::new();
        while wrong_replies.len() < WRONG_REPLIES_MAX {
            let joined = self
                .reader
                .bucket
                .get_range(&self.object, self.range.clone(), &self.reads)
                .await?;
            for (outcome, &extent) in outcomes
                .iter_mut()
                .zip(&self.extents)
                .filter(|(outcome, _)| outcome.is_err())
            {
                if let Some(bytes) = self.cut(&joined, extent, is_brief) {
                    self.cache
                        .iter()
                        .for_each(|cache| cache.insert(self.key.at(extent), bytes.clone()));
                    *outcome = Ok(bytes);
                }
            }
            if outcomes.iter().all(Result::is_ok) {
                return Ok(outcomes.into());
            }
            metrics::counter!("stratum_store_checksum_mismatches_total").increment(1);
            let reply = checksum(&joined);
            if wrong_replies.ends_with(&[reply; SAME_REPLIES_FOR_DAMAGE - 1]) {
                self.reader
                    .bucket
                    .losses
                    .report(&StoreError::Damaged(self.object.clone()));
                return Ok(outcomes.into());
            }
            wrong_replies.push(reply);
        }
        let spoilt = format!(
            "replies for {} keep being damaged on their way",
            self.object
        );
        let outcome = |it: Result<Bytes>| it.map_err(|_| StoreError::Unavailable(spoilt.clone()));
        Ok(outcomes.into_iter().map(outcome).collect())
    }

    /// A slice keeps the whole of `joined` alive without being charged for it. So unless it `is_brief`
    /// and mostly wanted, this is a copy.
    fn cut(&self, joined: &Bytes, extent: Extent, is_brief: bool) -> Option<Bytes> {
        let start = (extent.offset - self.range.start) as usize;
        let bytes = joined
            .get(start..start + extent.length as usize)
            .filter(|bytes| self.key.at(extent).matches(bytes))?;
        Some(if is_brief || bytes.len() == joined.len() {
            joined.slice_ref(bytes)
        } else {
            Bytes::copy_from_slice(bytes)
        })
    }
}

impl Drop for Get {
    fn drop(&mut self) {
        // After a cancellation this may remove a successor's entry, which at worst costs one more
        // GET.
        let mut in_flight = self.reader.in_flight.lock();
        for &extent in &self.extents {
            in_flight.remove(&self.key.at(extent));
        }
    }
}

fn are_sound(object: ObjectKey, extents: &[Extent], found: &[Bytes]) -> bool {
    let mut pairs = extents.iter().zip(found);
    found.len() == extents.len() && pairs.all(|(&extent, bytes)| object.at(extent).matches(bytes))
}

fn count(source: &'static str, extents: usize) {
    if extents > 0 {
        metrics::counter!("stratum_store_extents_total", "source" => source)
            .increment(extents as u64);
    }
}
