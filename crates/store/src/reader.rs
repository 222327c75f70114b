//! Reads extents: from memory, from the cache's disk, from a GET already under way, or from a new one.
//!
//! A GET runs in a task of its own, which all its readers own together. It goes on while any of
//! them waits, and stops when the last one leaves.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use ahash::AHashMap;
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared, join_all, try_join, try_join_all},
};
use itertools::{Either, Itertools};
use parking_lot::Mutex;
use stratum_model::{Extent, ObjectName, checksum};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    bucket::Bucket,
    cache::{Cache, Key, ObjectKey},
    error::{Result, StoreError},
    join::join,
    reads::{Awaited, Reads},
    throttle::Rank,
    waits::Wait,
};

/// So that the throttle bounds the number of small GETs too.
const GET_LOAD_BYTES_MIN: u64 = 32 << 10;
/// An object is called damaged once so many replies in a row have the same wrong bytes.
pub(crate) const SAME_REPLIES_FOR_DAMAGE: usize = 3;
const WRONG_REPLIES_MAX: usize = 5;

/// For each extent of one GET. One that is damaged does not fail a reader who wants only its neighbour.
type Outcomes = Arc<[Result<Bytes>]>;
type Fetched = BoxFuture<'static, Result<Outcomes>>;
/// A GET, and the extents that a read takes from it: each one's place in the read, and in the GET.
type Source = (Shared<Fetched>, Vec<(usize, usize)>);

pub(crate) struct Reader {
    pub bucket: Arc<Bucket>,
    runtime: Option<Handle>,
    /// For each extent on its way: the GET that brings it, and its place among that GET's extents.
    in_flight: Mutex<AHashMap<Key, InFlight>>,
}

type InFlight = (WeakShared<Fetched>, usize, Awaited);

impl Reader {
    pub fn new(bucket: Arc<Bucket>) -> Self {
        Self {
            bucket,
            runtime: Handle::try_current().ok(),
            in_flight: Mutex::default(),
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

    async fn fetch_now(&self, indices: Vec<usize>) -> Result<Vec<(usize, Bytes)>> {
        // Another scan of the same rows may have brought some meanwhile.
        let (mut found, indices): (Vec<_>, Vec<_>) = indices.into_iter().partition_map(|index| {
            let cached = self
                .cache
                .and_then(|cache| cache.in_memory(&self.key(index)));
            cached.map_or(Either::Right(index), |bytes| Either::Left((index, bytes)))
        });
        let arrivals = (self.join_or_start(&indices).into_iter()).map(|(get, places)| async move {
            let outcomes = get.await?;
            let take = |(index, place): (usize, usize)| Ok((index, outcomes[place].clone()?));
            places.into_iter().map(take).collect::<Result<Vec<_>>>()
        });
        let arrivals = try_join_all(arrivals);
        let arrived = self.reads.waits().time(Wait::Transfer, arrivals).await?;
        count("bucket", indices.len());
        found.extend(arrived.into_iter().flatten());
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

    /// The GETs that bring these extents.
    fn join_or_start(&self, indices: &[usize]) -> Vec<Source> {
        // Dropping the last handle on a GET takes the lock, so these outlive it.
        let (mut joined, mut new) = (Vec::new(), Vec::new());
        let mut sources: Vec<Source> = Vec::new();
        let can_wait = self.reads.can_wait();
        let mut in_flight = self.reader.in_flight.lock();
        for &index in indices {
            let under_way = in_flight.get(&self.key(index));
            if let Some((_, _, is_awaited)) = under_way {
                is_awaited.fetch_or(!can_wait, Relaxed);
            }
            match under_way.and_then(|(get, place, _)| Some((get.upgrade()?, *place))) {
                Some((get, place)) => joined.push((get, (index, place))),
                None => new.push((self.extents[index], index)),
            }
        }
        new.sort_unstable();
        let distinct = Vec::from_iter(new.iter().map(|it| it.0).dedup());
        let mut askers = new.chunk_by(|a, b| a.0 == b.0);
        for (_, extents) in join(&distinct) {
            let is_awaited = Awaited::default();
            let (get, mut places) = (self.get(extents, is_awaited.clone()), Vec::new());
            for (place, (&extent, askers)) in extents.iter().zip(&mut askers).enumerate() {
                let handle = get.downgrade().expect("not polled yet");
                in_flight.insert(self.key.at(extent), (handle, place, is_awaited.clone()));
                places.extend(askers.iter().map(|it| (it.1, place)));
            }
            sources.push((get, places));
        }
        drop(in_flight);
        for same in joined.chunk_by(|a, b| a.0.ptr_eq(&b.0)) {
            sources.push((same[0].0.clone(), same.iter().map(|it| it.1).collect()));
        }
        sources
    }

    fn get(&self, extents: &[Extent], is_awaited: Awaited) -> Shared<Fetched> {
        let get = Get {
            reader: self.reader.clone(),
            object: self.object.clone(),
            key: self.key,
            extents: extents.to_vec(),
            cache: (self.cache.filter(|it| it.admits(self.reads.appetite()))).cloned(),
            reads: self.reads.of_get(is_awaited),
        };
        let reader = self.reader.clone();
        async move { reader.in_task(get.run()).await }
            .boxed()
            .shared()
    }
}

/// Neighbouring extents of an object, in order.
struct Get {
    reader: Arc<Reader>,
    object: ObjectName,
    key: ObjectKey,
    extents: Vec<Extent>,
    cache: Option<Cache>,
    reads: Reads,
}

impl Get {
    async fn run(self) -> Result<Outcomes> {
        // Boxed, since it is large, and a future is copied on its way into a task.
        let get = Box::pin(self.ask_bucket());
        self.reads.waits().time_round(get).await
    }

    async fn ask_bucket(&self) -> Result<Outcomes> {
        let (bucket, object) = (&self.reader.bucket, &self.object);
        let wanted = Vec::from_iter(self.extents.iter().map(|it| it.range()));
        let mut sound = vec![None; wanted.len()];
        // Bytes that changed in the bucket are wrong in the same way every time. Bytes that changed
        // on the way are not.
        let mut wrong_replies = Vec::new();
        let error = loop {
            let parts = bucket.get_ranges(object, &wanted, &self.reads).await?;
            for ((sound, &extent), bytes) in sound.iter_mut().zip(&self.extents).zip(&parts) {
                let key = self.key.at(extent);
                if sound.is_none() && key.matches(bytes) {
                    (self.cache.iter()).for_each(|cache| cache.insert(key, bytes.clone()));
                    *sound = Some(bytes.clone());
                }
            }
            if sound.iter().all(Option::is_some) {
                return Ok(sound.into_iter().flatten().map(Ok).collect());
            }
            metrics::counter!("stratum_store_checksum_mismatches_total").increment(1);
            wrong_replies.push(Vec::from_iter(parts.iter().map(|it| checksum(it))));
            let last = wrong_replies.last_chunk::<SAME_REPLIES_FOR_DAMAGE>();
            if last.is_some_and(|it| it.iter().all_equal()) {
                let damaged = StoreError::Damaged(object.clone());
                let wrong = std::iter::zip(&self.extents, &sound).find(|it| it.1.is_none());
                let damage = wrong.map(|it| *it.0).filter(|_| self.key.has_checksums());
                bucket.losses.tell_listener(object, damage);
                bucket.losses.report(&damaged);
                break damaged;
            }
            if wrong_replies.len() == WRONG_REPLIES_MAX {
                let spoilt = format!("replies for {object} keep being damaged on their way");
                break StoreError::Unavailable(spoilt);
            }
        };
        let outcome = |it: Option<Bytes>| it.ok_or_else(|| error.clone());
        Ok(sound.into_iter().map(outcome).collect())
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

fn count(source: &'static str, extents: usize) {
    if extents > 0 {
        metrics::counter!("stratum_store_extents_total", "source" => source)
            .increment(extents as u64);
    }
}
