//! Finds the stored rows that equal those of late requests, whose ids may have expired or been lost. The
//! copies of a log that a cut retry repeats are counted in the same way, however young it is.
//!
//! 1. The leader names the live files of those rows' services and times that are old enough to have such
//!    ids. After an outage there are none, since a backlog's own files are newer.
//! 2. The column of times is read from each row group that overlaps them (`reader`). It is cached, so
//!    the next batch of a backlog mostly reads nothing.
//! 3. Only where a stored row has the very service and time of a late one are both turned back into
//!    records and compared.
//! 4. For a piece of a stored block, the deliveries of the rows between its own are read too. They tell
//!    whether it is certain to be a retry.
//!
//! What is found is noted in each request's identity, and `stratum_dedup` judges it. A request that
//! overlaps a file which cannot be read is refused, retryably: it may repeat that file's rows. That holds in step 4
//! too, or a certain retry would be doubled or counted as rejected.
//!
//! A large request is sought a slice at a time, so that its search takes no more memory than a batch of small ones.
//!
//! Invariant: the files of a slice are all of one snapshot, which is no older than the answer about ids. So every
//! row under an id that the answer lacks is seen, and none twice.
//!
//! A purge lists *tombstones* for its rows before it removes any. Step 1 names those with the files, and
//! each counts as a stored row. Otherwise a retry would bring the row back, and double its neighbours.
//! A piece of a retry may be too small to be recognised even so. A second search seeks its logs among tombstones alone.
//!
//! A row that a retention rule has dropped does not count, though its file may still have it. Its retry is turned
//! away sooner, as too old (`intake`), unless it has another level or no time (`dropped_rows`).

mod reader;
mod wanted;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryFutureExt, future::BoxFuture, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use stratum_catalog::{Catalog, Revision, RowRange};
use stratum_dedup::{BlockTimes, EqualRows, Fingerprint, IdHorizon, Known, Suspect};
use stratum_model::{
    Entry, Expiry, Kind, MINUTE, Nanos, Signal, Tenant, TimeRange, TimeRanges, Version,
};
use stratum_store::{Store, StoreError};
use tokio::time::{Instant, timeout, timeout_at};

pub(crate) use self::wanted::fingerprint;
use self::{
    reader::{Hit, Reader},
    wanted::{LateRows, Name, Wanted},
};
use crate::{Config, WriteError, intake::Request, retry_check::refusal, times::Times};

/// Outlasts a takeover. Reads that have begun by then go on, and are cached for the next try.
const TIMEOUT: Duration = Duration::from_secs(20);
/// For step 4, on top of that.
const GAPS_TIMEOUT: Duration = Duration::from_secs(10);
/// Files or row groups, of one search. The bytes of all searches are bounded too.
const READS_AT_ONCE_MAX: usize = 128;
/// Of one request. Each takes about 200 bytes while it is sought.
const SLICE_ROWS: usize = if cfg!(test) { 1 << 12 } else { 1 << 17 };
/// The cache may take this fraction of the memory for writes, on top of that.
const CACHE_DIVISOR: usize = 8;
/// Of two tries that raced, a recovery may keep the receipt of one and the tombstone of the other.
const RACE_MAX: Nanos = MINUTE;
const SLOW: &str = "this node is still looking for these late records among the stored ones";

pub(crate) struct RowFinder {
    catalog: Catalog,
    reader: Reader,
}

/// One batch's search.
struct Search<'a> {
    finder: &'a RowFinder,
    tenant: &'a Tenant,
    signal: Signal,
    history: Option<Revision>,
    /// Files whose rows are all younger are passed over. With `None`, only tombstones are read.
    stored_by: Option<Version>,
    horizon: IdHorizon,
    /// Rows under these are passed over.
    dropped: Arc<[Expiry]>,
}

/// What the files of one snapshot have shown.
struct Found {
    /// For each request, those of its rows that have the service and time of a stored one.
    own: Vec<Vec<(u32, Fingerprint)>>,
    equal: EqualRows,
}

/// The files whose reads have failed.
type Unreadable = Vec<(Arc<Entry>, StoreError)>;

impl RowFinder {
    pub fn new(catalog: Catalog, store: Store, config: &Config) -> Self {
        let reader = Reader::new(store, config.memory_bytes / CACHE_DIVISOR, config.cores);
        Self { catalog, reader }
    }

    /// Notes in each of the `requests` of one batch which of its rows have stored equals. One for which
    /// that fails must be refused. What is `known` of their ids is so in that `history`.
    pub async fn find(
        &self,
        tenant: &Tenant,
        history: Option<Revision>,
        known: &Known,
        requests: &mut [&mut Request],
    ) -> Vec<Result<(), WriteError>> {
        let Some(signal) = requests.first().map(|it| it.signal) else {
            return Vec::new();
        };
        let search = |stored_by| Search {
            finder: self,
            tenant,
            signal,
            history,
            stored_by,
            horizon: known.horizon,
            dropped: Arc::default(),
        };
        let mut verdicts = vec![Ok(()); requests.len()];
        let late = Vec::from_iter(requests.iter().map(|it| LateRows::of(it, known)));
        let versions = std::iter::zip(&*requests, &*late).filter(|it| !it.1.is_empty());
        let versions = versions.map(|it| it.0.identity.newest_version_to_read(known));
        if let stored_by @ Some(_) = versions.max() {
            verdicts = match self.floors_over(&late, tenant, signal).await {
                Ok(dropped) => {
                    // A dropped row may have been stored again since, under the id of the first.
                    let may_be_young = late.iter().any(|it| it.may_be_under(&dropped));
                    let stored_by = stored_by.max(may_be_young.then_some(Version(u64::MAX)));
                    let search = Search {
                        dropped,
                        ..search(stored_by)
                    };
                    search.find_late_rows(&late, requests).await
                }
                Err(error) => {
                    let verdict = |it: &LateRows| match it.is_empty() {
                        true => Ok(()),
                        false => Err(WriteError::unavailable(&error)),
                    };
                    late.iter().map(verdict).collect()
                }
            };
        }
        let logs = Vec::from_iter(
            requests
                .iter()
                .map(|it| LateRows::that_may_be_purged(it, known)),
        );
        search(None)
            .note_in_slices(&logs, requests, &mut verdicts)
            .await;
        verdicts
    }

    /// What rules have dropped, unless no row of these services and times can be among that.
    async fn floors_over(
        &self,
        late: &[LateRows],
        tenant: &Tenant,
        signal: Signal,
    ) -> stratum_catalog::Result<Arc<[Expiry]>> {
        let hidden = self.catalog.hidden_by_rules(tenant, signal)?;
        match late.iter().any(|it| it.may_be_under(&hidden)) {
            true => Ok(self.catalog.dropped_by_rules(tenant, signal).await?.into()),
            false => Ok(Arc::default()),
        }
    }

    /// The rows of those `suspects` of a request that have a tombstone at their times. With `floors`, an equal row
    /// above those counts too.
    pub async fn spared(
        &self,
        tenant: &Tenant,
        history: Option<Revision>,
        request: &Request,
        suspects: &[Suspect],
        floors: Option<&Arc<[Expiry]>>,
    ) -> Result<Vec<u32>, WriteError> {
        let search = Search {
            finder: self,
            tenant,
            signal: request.signal,
            history,
            stored_by: floors.map(|_| Version(u64::MAX)),
            horizon: IdHorizon::default(),
            dropped: floors.cloned().unwrap_or_default(),
        };
        // The rows of release 0.1 do not show their key.
        let may_lack_key = floors.is_some() && request.identity.delivery_of_purged_logs().is_some();
        let (deadline, mut spared) = (Instant::now() + TIMEOUT, Vec::new());
        let mut occurrences = HashMap::new();
        for slice in suspects.chunks(SLICE_ROWS) {
            let own = || LateRows::at_times(request, slice);
            let without_key = may_lack_key.then(|| own().without_delivery());
            let late: Arc<[_]> = std::iter::once(own()).chain(without_key).collect();
            let (Found { own, mut equal }, unreadable) = search.equal_rows(&late, deadline).await?;
            if let Some((_, error)) = unreadable.first() {
                return Err(refusal(&self.reader.store, "may have been", error));
            }
            for &(row, fingerprint) in own.iter().flatten() {
                let group = slice[slice.partition_point(|it| it.row < row)].group;
                let count = occurrences
                    .entry((fingerprint.to_bytes(), group))
                    .or_insert(0);
                *count += 1;
                spared.extend((*count <= equal.count(fingerprint)).then_some(row));
            }
        }
        Ok(spared)
    }

    /// The rows of those `suspects` of a request whose names a purge keeps. A tombstone itself is found only by the
    /// service, the time and the body of its row, which a name need not cover.
    pub async fn purged_by_name(
        &self,
        tenant: &Tenant,
        history: Option<Revision>,
        request: &Request,
        suspects: &[Suspect],
    ) -> Result<Vec<u32>, WriteError> {
        let (names, mut purged) = (Name::all(tenant, request, suspects), Vec::new());
        if names.is_empty() {
            return Ok(purged);
        }
        let times = around(suspects, RACE_MAX);
        let purges = (self.purges_at(tenant, request.signal, history, &times)).await?;
        let reads =
            (purges.iter()).map(|it| (it, self.reader.purged_names(it, &names, &times).boxed()));
        (self.read_or_refuse(reads.collect(), |it| purged.extend(it))).await?;
        Ok(purged)
    }

    /// The rows of those `suspects` of a request that have a tombstone at about their times, but for the tombstones
    /// whose times are `taken`. A tombstone's hash covers its time, so each row is hashed for each.
    pub async fn purged_nearby(
        &self,
        tenant: &Tenant,
        history: Option<Revision>,
        request: &Request,
        suspects: Vec<Suspect>,
        taken: HashSet<Nanos>,
    ) -> Result<Vec<u32>, WriteError> {
        if suspects.is_empty() {
            return Ok(Vec::new());
        }
        let (times, mut tombstones) = (around(&suspects, Suspect::STAMPS_MAX), Vec::new());
        let purges = (self.purges_at(tenant, request.signal, history, &times)).await?;
        let reads = (purges.iter()).map(|it| (it, self.reader.tombstones_at(it, &times).boxed()));
        (self.read_or_refuse(reads.collect(), |it| tombstones.extend(it))).await?;
        tombstones.retain(|it| !taken.contains(&it.0));
        if tombstones.is_empty() {
            return Ok(Vec::new());
        }
        let (late, owner) = (LateRows::at_times(request, &suspects), tenant.clone());
        let job = move || late.among_nearby(&owner, tombstones);
        self.reader.cpu.run(tenant, job).await
    }

    async fn purges_at(
        &self,
        tenant: &Tenant,
        signal: Signal,
        history: Option<Revision>,
        times: &Times,
    ) -> Result<Vec<Arc<Entry>>, WriteError> {
        let rows = RowRange {
            tenant: tenant.clone(),
            signal,
            times: TimeRanges::covering(times.iter()),
            services: Vec::new(),
            stored_by: Some(Version(0)),
        };
        let files = self.catalog.files_overlapping(rows, history).await;
        let mut files = files.map_err(WriteError::unavailable)?;
        files.retain(|it| it.object.kind == Kind::Tombstones);
        Ok(files)
    }

    /// Every service that has a row or a tombstone at the time of any of the `suspects`, and perhaps others.
    pub async fn services_at(
        &self,
        tenant: &Tenant,
        signal: Signal,
        history: Option<Revision>,
        suspects: &[Suspect],
    ) -> Result<BTreeSet<String>, WriteError> {
        let mut services = BTreeSet::new();
        if suspects.is_empty() {
            return Ok(services);
        }
        let rows = RowRange {
            tenant: tenant.clone(),
            signal,
            times: TimeRanges::covering(suspects.iter().map(|it| TimeRange::at(it.time))),
            services: Vec::new(),
            stored_by: Some(Version(u64::MAX)),
        };
        let files = self.catalog.files_overlapping(rows, history).await;
        let files = files.map_err(WriteError::unavailable)?;
        let reads = files
            .iter()
            .map(|it| (it, self.reader.services(it).boxed()));
        (self.read_or_refuse(reads.collect(), |it| services.extend(it))).await?;
        Ok(services)
    }

    async fn read_or_refuse<T: Send>(
        &self,
        reads: Vec<Read<'_, T>>,
        take: impl FnMut(T),
    ) -> Result<(), WriteError> {
        let unreadable = timeout(TIMEOUT, read_all(reads, take)).await;
        let unreadable = unreadable.map_err(|_| WriteError::unavailable(SLOW))?;
        match unreadable.first() {
            Some((_, error)) => Err(refusal(&self.reader.store, "may have been", error)),
            None => Ok(()),
        }
    }
}

impl Search<'_> {
    async fn find_late_rows(
        &self,
        late: &[LateRows],
        requests: &mut [&mut Request],
    ) -> Vec<Result<(), WriteError>> {
        let mut verdicts =
            Vec::from_iter(std::iter::zip(&*requests, late).map(|(request, late)| {
                match !late.is_empty() && request.identity.has_dropped_rows(self.horizon) {
                    true => Err(WriteError::unavailable(
                        "some of its records have just expired",
                    )),
                    false => Ok(()),
                }
            }));
        self.note_in_slices(late, requests, &mut verdicts).await;

        let has_gaps = |it: &&mut Request| it.identity.gaps_to_check().next().is_some();
        let with_gaps = Vec::from_iter(requests.iter().positions(has_gaps));
        if !with_gaps.is_empty() {
            let mut blocks = self.block_times(late, requests).await;
            for at in with_gaps {
                let request = &mut requests[at].identity;
                let noted = blocks.as_mut().map_err(|it| it.clone()).and_then(|blocks| {
                    let Some((blocks, unreadable)) = blocks else {
                        return Ok(());
                    };
                    let own =
                        Wanted::of_gaps(&late[at..=at], [request.gaps_to_check()].into_iter());
                    self.check_readable(&own, unreadable)?;
                    blocks.note_in(request);
                    Ok(())
                });
                verdicts[at] = verdicts[at].clone().and(noted);
            }
        }
        verdicts
    }

    fn check_readable(&self, wanted: &Wanted, unreadable: &Unreadable) -> Result<(), WriteError> {
        match unreadable.iter().find(|it| wanted.may_be_in(&it.0)) {
            Some((_, error)) => Err(refusal(&self.finder.reader.store, "may have been", error)),
            None => Ok(()),
        }
    }

    /// Steps 1 to 3. Failures are added to the `verdicts`.
    async fn note_in_slices(
        &self,
        late: &[LateRows],
        requests: &mut [&mut Request],
        verdicts: &mut [Result<(), WriteError>],
    ) {
        let deadline = Instant::now() + TIMEOUT;
        for first in (0..late.iter().map(LateRows::len).max().unwrap_or(0)).step_by(SLICE_ROWS) {
            let slices: Arc<[_]> = late.iter().map(|it| it.slice(first, SLICE_ROWS)).collect();
            let sought: usize = slices.iter().map(LateRows::len).sum();
            metrics::counter!("stratum_ingest_sought_records_total").increment(sought as u64);
            let found = self.note_equal_rows(slices, requests, deadline).await;
            std::iter::zip(&mut *verdicts, found)
                .for_each(|(all, next)| *all = all.clone().and(next));
        }
    }

    /// Has `read` go through the live files that may hold what is `wanted`. It begins again if one that
    /// could not be read has been replaced meanwhile.
    async fn read_live_files<'a, T>(
        &self,
        wanted: &Wanted,
        read: impl Fn(Vec<Arc<Entry>>) -> BoxFuture<'a, Result<(T, Unreadable), WriteError>>,
    ) -> Result<(T, Unreadable), WriteError> {
        let mut files = self.live_files(wanted).await?;
        loop {
            let (found, unreadable) = read(files).await?;
            if unreadable.is_empty() {
                return Ok((found, unreadable));
            }
            files = self.live_files(wanted).await?;
            let is_live = |file: &Entry| files.iter().any(|it| it.object == file.object);
            if unreadable.iter().all(|(file, _)| is_live(file)) {
                return Ok((found, unreadable));
            }
        }
    }

    async fn live_files(&self, wanted: &Wanted) -> Result<Vec<Arc<Entry>>, WriteError> {
        let rows = wanted.row_range(self.tenant, self.signal, self.stored_by.unwrap_or_default());
        let files = self.finder.catalog.files_overlapping(rows, self.history);
        let mut files = files.await.map_err(WriteError::unavailable)?;
        files.retain(|file| self.stored_by.is_some() || file.object.kind == Kind::Tombstones);
        files.retain(|file| wanted.may_be_in(file));
        Ok(files)
    }

    /// Steps 1 to 3, for some `late` rows of each request.
    async fn note_equal_rows(
        &self,
        late: Arc<[LateRows]>,
        requests: &mut [&mut Request],
        deadline: Instant,
    ) -> Vec<Result<(), WriteError>> {
        let mut found = self.equal_rows(&late, deadline).await;
        let verdict = |(at, request): (usize, &mut &mut Request)| {
            if late[at].is_empty() {
                return Ok(());
            }
            let (found, unreadable) = found.as_mut().map_err(|it| it.clone())?;
            if !unreadable.is_empty() {
                self.check_readable(&Wanted::of_rows(&late[at..=at]), unreadable)?;
            }
            let (identity, own) = (&mut request.identity, &found.own[at]);
            match self.stored_by {
                Some(_) => found.equal.note_in(identity, own, self.horizon),
                None => found.equal.note_purged_in(identity, own),
            }
            Ok(())
        };
        requests.iter_mut().enumerate().map(verdict).collect()
    }

    async fn equal_rows(
        &self,
        late: &Arc<[LateRows]>,
        deadline: Instant,
    ) -> Result<(Found, Unreadable), WriteError> {
        let wanted = &Wanted::of_rows(late);
        let read = |files| self.equal_rows_in(files, late, wanted).boxed();
        let found = timeout_at(deadline, self.read_live_files(wanted, read)).await;
        found.unwrap_or_else(|_| Err(WriteError::unavailable(SLOW)))
    }

    async fn equal_rows_in(
        &self,
        files: Vec<Arc<Entry>>,
        late: &Arc<[LateRows]>,
        wanted: &Wanted,
    ) -> Result<(Found, Unreadable), WriteError> {
        let (reader, mut hits) = (&self.finder.reader, Vec::new());
        let reads = files.iter().map(|it| (it, reader.hits(it, wanted).boxed()));
        let mut unreadable = read_all(reads.collect(), |it| hits.extend(it)).await;

        let own = self.own_fingerprints(late.clone(), &hits).await?;
        let mut equal = EqualRows::of(own.iter().flatten().map(|it| it.1));
        let reads = (hits.iter()).map(|it| {
            let kind = it.file.object.kind;
            (
                &it.file,
                reader
                    .fingerprints(it, &self.dropped)
                    .map_ok(move |it| (kind, it))
                    .boxed(),
            )
        });
        let count = |(kind, stored): (Kind, Arc<Vec<_>>)| match kind {
            Kind::Tombstones => stored.iter().for_each(|it| equal.add_purged(*it)),
            _ => stored.iter().for_each(|it| equal.add(*it)),
        };
        unreadable.extend(read_all(reads.collect(), count).await);
        Ok((Found { own, equal }, unreadable))
    }

    async fn own_fingerprints(
        &self,
        late: Arc<[LateRows]>,
        hits: &[Hit],
    ) -> Result<Vec<Vec<(u32, Fingerprint)>>, WriteError> {
        if hits.is_empty() {
            return Ok(vec![Vec::new(); late.len()]);
        }
        let mut keys = Vec::from_iter(hits.iter().flat_map(|it| &it.keys).copied());
        let (tenant, signal) = (self.tenant.clone(), self.signal);
        let job = move || {
            keys.sort_unstable();
            let of_request = |it: &LateRows| it.fingerprints(&tenant, signal, &keys);
            late.iter().map(of_request).collect()
        };
        self.finder.reader.cpu.run(self.tenant, job).await
    }

    /// Step 4. `None` if no later try would get further, because too much must be read. No piece is then certain.
    async fn block_times(
        &self,
        late: &[LateRows],
        requests: &[&mut Request],
    ) -> Result<Option<(BlockTimes, Unreadable)>, WriteError> {
        let gaps = || requests.iter().map(|it| it.identity.gaps_to_check());
        let (reader, wanted) = (&self.finder.reader, &Wanted::of_gaps(late, gaps()));
        let has_key = |it: &&mut Request| it.identity.delivery_of_purged_logs().is_some();
        let has_keys =
            (requests.iter()).any(|it| has_key(it) && it.identity.gaps_to_check().next().is_some());
        let rows_to_read = &AtomicUsize::new(0);
        let read = |mut files: Vec<Arc<Entry>>| {
            files.retain(|it| it.object.kind == Kind::Data);
            rows_to_read.store(0, Ordering::Relaxed);
            let read = async move {
                let found = Mutex::new(BlockTimes::of(gaps().flatten()));
                let reads = files.iter().map(|it| {
                    (
                        it,
                        reader
                            .blocks((it, has_keys), wanted, &found, rows_to_read)
                            .boxed(),
                    )
                });
                let unreadable = read_all(reads.collect(), drop).await;
                Ok((found.into_inner(), unreadable))
            };
            read.boxed()
        };
        match timeout(GAPS_TIMEOUT, self.read_live_files(wanted, read)).await {
            Ok(outcome) => outcome.map(Some),
            Err(_) if !reader.can_cache_blocks_of(rows_to_read.load(Ordering::Relaxed)) => Ok(None),
            Err(_) => Err(WriteError::unavailable(SLOW)),
        }
    }
}

fn around(suspects: &[Suspect], margin: Nanos) -> Times {
    let around = |it: &Suspect| TimeRange {
        min: it.time.saturating_sub(margin),
        max: it.time.saturating_add(margin),
    };
    Times::of(suspects.iter().map(around).collect())
}

/// Something that is read from a file.
type Read<'a, T> = (&'a Arc<Entry>, BoxFuture<'a, Result<T, StoreError>>);

/// Hands each outcome to `take` as it comes. Returns the files of the reads that failed.
async fn read_all<T: Send>(reads: Vec<Read<'_, T>>, mut take: impl FnMut(T)) -> Unreadable {
    let named = reads.into_iter();
    let named = Vec::from_iter(named.map(|(file, read)| read.map(move |it| (file, it)).boxed()));
    let mut outcomes = stream::iter(named).buffer_unordered(READS_AT_ONCE_MAX);
    let mut unreadable = Vec::new();
    while let Some((file, outcome)) = outcomes.next().await {
        match outcome {
            Ok(value) => take(value),
            Err(error) => unreadable.push((file.clone(), error)),
        }
    }
    unreadable
}
