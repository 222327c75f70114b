//! Reads the stored rows and tombstones that the decision of a batch asks for (`stratum_dedup::Search`).
//!
//! 1. The leader names the live files and purges of those rows' services and times. For rows that are sought only because
//!    their ids may have expired, it names only files that are old enough. After an outage there are none, since a
//!    backlog's own files are newer.
//! 2. The column of times is read from each row group that overlaps them (`reader`). It is cached, so
//!    the next batch of a backlog mostly reads nothing.
//! 3. Only where a stored row has the very service and time of a sought one are both turned back into
//!    records and compared.
//! 4. For a piece of a stored block whose ids are gone, the deliveries of the rows between its own are read too. They
//!    tell whether it is certain to be a retry.
//!
//! A request that overlaps a file which cannot be read, or not in time, is refused, retryably. A failed read never passes
//! for a missing row.
//!
//! A large request is sought a slice at a time, so that its search takes no more memory than a batch of small ones.
//!
//! Invariant: the files of a slice are all of one snapshot, which is no older than the answer about ids. So every
//! row under an id that the answer has or lacks is seen, and none twice.
//!
//! A row that a retention rule has dropped does not count, though its file may still have it.

mod as_sent;
mod reader;
mod wanted;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use itertools::{Itertools, izip};
use parking_lot::Mutex;
use stratum_catalog::{Catalog, Revision};
use stratum_dedup::{
    BlockTimes, Depth, EqualRows, Findings, Gap, Identity, Known, Probe, Search, Selection, Sought,
};
use stratum_format::Rows;
use stratum_model::{Entry, Expiry, Kind, Signal, Tenant, Version};
use stratum_store::{Store, StoreError};
use tokio::time::{Instant, timeout, timeout_at};

use self::{
    as_sent::Purged,
    reader::{Hit, Reader},
    wanted::{Key, SoughtRows, Wanted},
};
pub(crate) use self::{as_sent::shows_uid, wanted::fingerprint};
use crate::{WriteError, masking::Unmasked, retry_check::refusal};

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
const SLOW: &str = "this node is still looking for these records among the stored ones";

pub(crate) struct RowFinder {
    catalog: Catalog,
    reader: Reader,
}

/// What a batch has been told of the store. All of it is so in that `history`.
pub(crate) struct Answer {
    pub tenant: Tenant,
    pub signal: Signal,
    pub history: Option<Revision>,
    pub known: Known,
    /// What rules have dropped, unless no request of the batch depends on it.
    pub floors: Arc<[Expiry]>,
}

impl Answer {
    /// The leader is asked for the floors only if a rule may hide a stored copy of one of the `requests`.
    pub async fn new(
        catalog: &Catalog,
        (tenant, signal): (&Tenant, Signal),
        (known, history): (Known, Option<Revision>),
        requests: &[&Identity],
    ) -> stratum_catalog::Result<Self> {
        let mut floors = Arc::default();
        if !known.stored.is_empty() || requests.iter().any(|it| known.calls_for_a_search(it)) {
            let hidden = catalog.hidden_by_rules(tenant, signal)?;
            if requests.iter().any(|it| it.needs_floors(&known, &hidden)) {
                floors = catalog.dropped_by_rules(tenant, signal).await?.into();
            }
        }
        let tenant = tenant.clone();
        Ok(Self {
            tenant,
            signal,
            history,
            known,
            floors,
        })
    }

    /// See [`Selection::of`].
    pub fn select(&self, requests: &[(&Identity, &Findings)]) -> Result<Selection, Vec<Search>> {
        Selection::of(requests, &self.known, &self.floors)
    }
}

/// A request whose stored rows are sought.
pub(crate) struct Subject<'a> {
    pub identity: &'a Identity,
    pub findings: &'a mut Findings,
    pub parts: &'a [Rows],
    pub unmasked: Option<&'a Unmasked>,
    /// If the `parts` are those of a whole file: the place of each row there, and that of the request's first.
    pub numbers: Option<(Arc<[u32]>, u32)>,
}

/// One search of a batch.
struct Lookup<'a> {
    finder: &'a RowFinder,
    answer: &'a Answer,
    /// Files whose rows are all younger are passed over.
    stored_by: Version,
}

/// What the files of one snapshot have shown.
struct Found {
    /// For each request, those of its rows that have the service and time of a stored one.
    own: Vec<Vec<Sought>>,
    /// For each request, the rows whose lines are purged, or may be.
    purged_as_sent: Vec<Vec<u32>>,
    equal: EqualRows,
    /// Those of the tombstones, in order.
    purged_keys: Vec<Key>,
}

/// The files whose reads have failed.
type Unreadable = Vec<(Arc<Entry>, StoreError)>;
type Verdicts = Vec<Result<(), WriteError>>;

impl RowFinder {
    /// `memory_bytes` are those for writes.
    pub fn new(catalog: Catalog, store: Store, memory_bytes: usize, cores: usize) -> Self {
        let reader = Reader::new(store, memory_bytes / CACHE_DIVISOR, cores);
        Self { catalog, reader }
    }

    /// Reads until the `subjects` whose `verdicts` are still good can be decided, and returns the selection of those.
    /// Each search goes deeper than the last, so there are few.
    pub async fn select(
        &self,
        answer: &Answer,
        subjects: &mut [Subject<'_>],
        verdicts: &mut Verdicts,
    ) -> Selection {
        loop {
            let good = izip!(&*subjects, &*verdicts).filter(|it| it.1.is_ok());
            let mut of_good = match answer.select(
                &good
                    .map(|it| (it.0.identity, &*it.0.findings))
                    .collect_vec(),
            ) {
                Ok(selection) => return selection,
                Err(searches) => searches.into_iter(),
            };
            let searches = verdicts
                .iter()
                .map(|it| it.as_ref().ok().and_then(|()| of_good.next()));
            let searches = searches.map(Option::unwrap_or_default).collect_vec();
            self.find(answer, subjects, &searches, verdicts).await;
        }
    }

    /// Answers one of the `searches` for each of the `subjects`. One for which that fails gets an error for its verdict.
    pub async fn find(
        &self,
        answer: &Answer,
        subjects: &mut [Subject<'_>],
        searches: &[Search],
        verdicts: &mut Verdicts,
    ) {
        let probes = searches.iter().flat_map(|it| &it.probes);
        let stored_by = probes
            .filter_map(|it| it.depth.newest_version(answer.known.horizon))
            .max();
        let lookup = |stored_by| Lookup {
            finder: self,
            answer,
            stored_by,
        };
        let (deadline, most) = (
            Instant::now() + TIMEOUT,
            searches.iter().map(|it| it.probes.len()).max(),
        );
        for slice in 0..most.unwrap_or(0).div_ceil(SLICE_ROWS) {
            let probes = searches
                .iter()
                .map(|it| it.probes.chunks(SLICE_ROWS).nth(slice).unwrap_or_default());
            let sought = izip!(&*subjects, probes)
                .map(|it| SoughtRows::of(it.0, it.1))
                .collect();
            let lookup = lookup(stored_by.unwrap_or_default());
            lookup
                .note_equal_rows(sought, subjects, verdicts, deadline)
                .await;
        }
        if searches.iter().any(|it| it.wants_gaps) {
            let with_gaps = izip!(searches, subjects, verdicts).filter(|it| it.0.wants_gaps);
            let lookup = lookup(Version(u64::MAX));
            lookup
                .note_gaps(with_gaps.map(|it| (it.1, it.2)).collect())
                .await;
        }
    }
}

impl Lookup<'_> {
    fn check_readable(
        &self,
        wanted: impl FnOnce() -> Wanted,
        unreadable: &Unreadable,
    ) -> Result<(), WriteError> {
        let wanted = (!unreadable.is_empty()).then(wanted);
        match wanted.and_then(|wanted| unreadable.iter().find(|it| wanted.may_be_in(&it.0))) {
            Some((_, error)) => Err(refusal(&self.finder.reader.store, "may have been", error)),
            None => Ok(()),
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
        let Answer {
            tenant,
            signal,
            history,
            ..
        } = self.answer;
        let rows = wanted.row_range(tenant, *signal, self.stored_by);
        let files = self.finder.catalog.files_overlapping(rows, *history);
        let mut files = files.await.map_err(WriteError::unavailable)?;
        files.retain(|file| wanted.may_be_in(file));
        Ok(files)
    }

    /// Steps 1 to 3, for some `sought` rows of each of the `subjects`.
    async fn note_equal_rows(
        &self,
        sought: Arc<[SoughtRows]>,
        subjects: &mut [Subject<'_>],
        verdicts: &mut Verdicts,
        deadline: Instant,
    ) {
        let count: usize = sought.iter().map(|it| it.probes.len()).sum();
        metrics::counter!("stratum_ingest_sought_records_total").increment(count as u64);
        let wanted = &Wanted::of_rows(&sought);
        let read = |files| self.equal_rows_in(files, &sought, wanted).boxed();
        let found = timeout_at(deadline, self.read_live_files(wanted, read)).await;
        let mut found = found.unwrap_or_else(|_| Err(WriteError::unavailable(SLOW)));
        let mut note = |at: usize, subject: &mut Subject| {
            let (found, unreadable) = found.as_mut().map_err(|it| it.clone())?;
            self.check_readable(|| Wanted::of_rows(&sought[at..=at]), unreadable)?;
            let (probes, findings) = (&sought[at].probes, &mut *subject.findings);
            (found.equal).note_in(findings, subject.identity, probes, &found.own[at]);
            findings.note_purged_as_sent(&found.purged_as_sent[at]);
            for &probe in probes.iter().filter(|it| it.depth == Depth::AnyTombstone) {
                findings.note_tombstone(probe, false);
            }
            let purged =
                (!found.purged_keys.is_empty()).then(|| sought[at].among(&found.purged_keys));
            for (probe, _) in purged
                .into_iter()
                .flatten()
                .filter(|it| it.0.depth == Depth::AnyTombstone)
            {
                findings.note_tombstone(probe, true);
            }
            Ok(())
        };
        for (at, subject, verdict) in izip!(0.., subjects, verdicts) {
            if verdict.is_ok() && !sought[at].probes.is_empty() {
                *verdict = note(at, subject);
            }
        }
    }

    async fn equal_rows_in(
        &self,
        files: Vec<Arc<Entry>>,
        sought: &Arc<[SoughtRows]>,
        wanted: &Wanted,
    ) -> Result<(Found, Unreadable), WriteError> {
        let (reader, mut hits) = (&self.finder.reader, Vec::<Hit>::new());
        let reads = files.iter().map(|it| (it, reader.hits(it, wanted).boxed()));
        let mut unreadable = read_all(reads.collect(), |it| hits.extend(it)).await;

        let (purges, groups): (Vec<_>, Vec<_>) = hits
            .iter()
            .partition(|it| it.file.object.kind == Kind::Tombstones);
        let mut tombstones = Vec::new();
        let reads = (purges.iter()).map(|it| (&it.file, reader.tombstones_of(it).boxed()));
        unreadable.extend(read_all(reads.collect(), |it| tombstones.extend(it)).await);
        let tombstones = Arc::<[Purged]>::from(tombstones);
        let (own, purged_as_sent) =
            (self.own_fingerprints(sought.clone(), &hits, tombstones.clone())).await?;
        let has_lines = sought.iter().any(SoughtRows::has_sent_lines);
        let mut equal = EqualRows::of(own.iter().flatten());
        let reads = (groups.iter()).map(|it| {
            (
                &it.file,
                reader
                    .fingerprints(it, &self.answer.floors, has_lines)
                    .boxed(),
            )
        });
        let add = |stored: Arc<Vec<_>>| stored.iter().for_each(|it| equal.add(*it));
        unreadable.extend(read_all(reads.collect(), add).await);
        (tombstones.iter()).for_each(|it| equal.add_purged(it.fingerprint, it.content));
        let sort = move || equal.sorted();
        let equal = reader.cpu.run(&self.answer.tenant, sort).await?;
        let purged_keys = purges
            .iter()
            .flat_map(|it| &it.keys)
            .copied()
            .sorted_unstable()
            .collect();
        Ok((
            Found {
                own,
                purged_as_sent,
                equal,
                purged_keys,
            },
            unreadable,
        ))
    }

    async fn own_fingerprints(
        &self,
        sought: Arc<[SoughtRows]>,
        hits: &[Hit],
        tombstones: Arc<[Purged]>,
    ) -> Result<(Vec<Vec<Sought>>, Vec<Vec<u32>>), WriteError> {
        if hits.is_empty() {
            return Ok((
                vec![Vec::new(); sought.len()],
                vec![Vec::new(); sought.len()],
            ));
        }
        let mut keys = Vec::from_iter(hits.iter().flat_map(|it| &it.keys).copied());
        let (tenant, signal) = (self.answer.tenant.clone(), self.answer.signal);
        let job = move || {
            keys.sort_unstable();
            let of_request = |it: &SoughtRows| {
                let own = it.fingerprints(&tenant, signal, &keys, !tombstones.is_empty());
                let purged = it.purged_as_sent(&own, &tombstones);
                (own, purged)
            };
            sought.iter().map(of_request).unzip()
        };
        self.finder.reader.cpu.run(&self.answer.tenant, job).await
    }

    /// Step 4.
    async fn note_gaps(&self, subjects: Vec<(&mut Subject<'_>, &mut Result<(), WriteError>)>) {
        let gaps = Vec::from_iter(subjects.iter().map(|(subject, _)| {
            let gaps = subject.identity.gaps_to_check(subject.findings);
            let probe = |it: &Gap| Probe {
                row: it.row,
                time: it.times.min,
                depth: Depth::AllRows,
            };
            (
                SoughtRows::of(subject, &gaps.iter().map(probe).collect_vec()),
                gaps,
            )
        }));
        let has_keys = subjects
            .iter()
            .any(|it| it.0.identity.delivery_of_key().is_some());
        let mut blocks = self.block_times(&gaps, has_keys).await;
        for (at, (subject, verdict)) in subjects.into_iter().enumerate() {
            *verdict = blocks.as_mut().map_err(|it| it.clone()).and_then(|blocks| {
                let Some((blocks, unreadable)) = blocks else {
                    subject.findings.give_up_gaps();
                    return Ok(());
                };
                self.check_readable(|| Wanted::of_gaps(&gaps[at..=at]), unreadable)?;
                blocks.note_in(subject.findings, subject.identity);
                Ok(())
            });
        }
    }

    /// `None` if no later try would get further, because too much must be read. No piece is then certain.
    async fn block_times(
        &self,
        gaps: &[(SoughtRows, Vec<Gap>)],
        has_keys: bool,
    ) -> Result<Option<(BlockTimes, Unreadable)>, WriteError> {
        let none_found = || BlockTimes::of(gaps.iter().flat_map(|it| &it.1).copied());
        if gaps.iter().all(|it| it.1.is_empty()) {
            return Ok(Some((none_found(), Vec::new())));
        }
        let (reader, wanted) = (&self.finder.reader, &Wanted::of_gaps(gaps));
        let rows_to_read = &AtomicUsize::new(0);
        let read = |files: Vec<Arc<Entry>>| {
            rows_to_read.store(0, Ordering::Relaxed);
            let found = Mutex::new(none_found());
            let read = async move {
                let read = |file| reader.blocks((file, has_keys), wanted, &found, rows_to_read);
                let reads = files.iter().map(|it| (it, read(it).boxed()));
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
