//! Looks at the stored rows before a request's own are left out as their retry.
//!
//! An id says that its rows were committed, and not that they are still there: a data file may have
//! been deleted or overwritten since. Whoever then sends its records again may have their last copy.
//!
//! 1. The leader names the live files that overlap the matched rows in time and service.
//! 2. Each must be in the bucket, at its full length.
//! 3. Its footer, and the row groups that overlap those rows, must match their checksums. A row group
//!    is not read again for a minute, unless its file has been written since. A small file is read whole.
//!
//! Otherwise the request is refused, retryably. To store it would double the rows of sound files, and
//! those of a file that is put back. A recovery forgets the ids that may rest on a lost file.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stratum_catalog::{Catalog, Sought};
use stratum_dedup::Known;
use stratum_format::{Footer, FormatError, Rows, Severities};
use stratum_model::{Entry, Extent, ObjectName, SECOND, Signal, Tenant, TimeRange, TimeRanges};
use stratum_store::{Reads, Store, StoreError};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{WriteError, intake::Request};

/// Outlasts a takeover. What has been read by then need not be read for the next try.
const TIMEOUT: Duration = Duration::from_secs(20);
const FILES_AT_ONCE_MAX: usize = 32;
/// Of all audits together. A larger row group is read alone.
const BYTES_AT_ONCE_MAX: u32 = 8 << 20;
/// Up to this size, one GET of a whole file costs less than the three for its parts.
const SMALL_FILE_BYTES: u32 = 256 << 10;
/// A disk can spoil a file without a write.
const VERDICT_LIFETIME: Duration = Duration::from_mins(1);
/// About two megabytes. Beyond this all are forgotten.
const VERDICTS_MAX: usize = 8192;

/// Where the rows must be for which those of one request may be left out.
pub(crate) struct Claim {
    signal: Signal,
    times_by_service: BTreeMap<String, Times>,
    /// Those at which they may be under another service. Only the presence of such files is checked.
    times_of_any_service: Times,
}

/// Ranges in order, with gaps between them. Unlike [`TimeRanges`] it keeps every gap, or a few rows that
/// lie days apart would have all that is stored between them read.
struct Times(Vec<TimeRange>);

impl Times {
    fn of(mut ranges: Vec<TimeRange>) -> Self {
        ranges.sort_unstable_by_key(|it| it.min);
        ranges.dedup_by(|next, last| {
            let joins = next.min <= last.max;
            if joins {
                *last = last.hull(*next);
            }
            joins
        });
        Self(ranges)
    }

    fn overlaps(&self, range: TimeRange) -> bool {
        let first = self.0.partition_point(|it| it.max < range.min);
        self.0.get(first).is_some_and(|it| it.overlaps(range))
    }

    fn meet(&self, others: &TimeRanges) -> bool {
        others.ranges().iter().any(|it| self.overlaps(*it))
    }
}

impl Claim {
    /// `None` if none of the request's ids is stored.
    pub fn of(request: &Request, known: &Known) -> Option<Self> {
        let (mut services, mut of_any) = (Vec::new(), Vec::new());
        let mut by_service = BTreeMap::<&str, Vec<_>>::new();
        known.visit_matches(&request.identity, |it| {
            if services.is_empty() {
                let rows = request.parts.iter().flat_map(Rows::iter);
                services.extend(rows.map(|row| row.service()));
            }
            add(by_service.entry(services[it.row]).or_default(), it.times);
            if it.may_differ_in_service {
                add(&mut of_any, it.times);
            }
        });
        let sorted = |(name, times): (&str, _)| (name.to_owned(), Times::of(times));
        (!by_service.is_empty()).then(|| Self {
            signal: request.signal,
            times_by_service: by_service.into_iter().map(sorted).collect(),
            times_of_any_service: Times::of(of_any),
        })
    }

    fn may_rest_on(&self, file: &Entry) -> bool {
        self.times_of_any_service.meet(&file.times) || self.has_service_in(file)
    }

    fn has_service_in(&self, file: &Entry) -> bool {
        let mut services = self.times_by_service.iter();
        services.any(|(name, times)| file.services.may_contain(name) && times.meet(&file.times))
    }

    fn groups_in<'a>(&'a self, footer: &'a Footer) -> impl Iterator<Item = usize> + 'a {
        self.times_by_service.iter().flat_map(|(name, times)| {
            let segments = footer.segments_of(name, Severities(u16::MAX));
            let segments = segments.filter(|(_, segment)| times.overlaps(segment.times));
            segments.map(|(group, _)| group)
        })
    }
}

/// Joins neighbours, so that a request's rows make a few ranges.
fn add(ranges: &mut Vec<TimeRange>, times: TimeRange) {
    match ranges.last_mut() {
        Some(last) if last.min.abs_diff(times.min) < SECOND as u64 => *last = last.hull(times),
        _ => ranges.push(times),
    }
}

fn sought(tenant: &Tenant, claims: &[Claim]) -> Sought {
    let all = || claims.iter().flat_map(|it| &it.times_by_service);
    let of_any_service = |it: &Claim| !it.times_of_any_service.0.is_empty();
    let services = match claims.iter().any(of_any_service) {
        true => BTreeSet::new(),
        false => all().map(|(name, _)| name.clone()).collect(),
    };
    Sought {
        tenant: tenant.clone(),
        signal: claims[0].signal,
        times: TimeRanges::covering(all().flat_map(|(_, times)| &times.0).copied()),
        services: services.into_iter().collect(),
    }
}

pub(crate) struct Auditor {
    catalog: Catalog,
    store: Store,
    memory: Semaphore,
    /// When each row group was found sound, by its file, that file's tag and its number.
    verdicts: Mutex<HashMap<(ObjectName, String, usize), Instant>>,
}

impl Auditor {
    pub fn new(catalog: Catalog, store: Store) -> Self {
        Self {
            catalog,
            store,
            memory: Semaphore::new(BYTES_AT_ONCE_MAX as usize),
            verdicts: Mutex::default(),
        }
    }

    /// For each of the `claims` of one batch, whether its rows may be left out.
    pub async fn check(&self, tenant: &Tenant, claims: &[Claim]) -> Vec<Result<(), WriteError>> {
        if claims.is_empty() {
            return Vec::new();
        }
        let late = "looking at the records that this request repeats took too long";
        let faults = timeout(TIMEOUT, self.faults(tenant, claims)).await;
        let faults = faults.unwrap_or_else(|_| Err(WriteError::unavailable(late)));
        let verdict = |claim: &Claim| {
            let mut faults = faults.as_ref().map_err(Clone::clone)?.iter();
            match faults.find(|(file, _)| claim.may_rest_on(file)) {
                Some((_, error)) => Err(self.refusal(error)),
                None => Ok(()),
            }
        };
        claims.iter().map(verdict).collect()
    }

    /// The live files that could not be shown to be sound.
    async fn faults(
        &self,
        tenant: &Tenant,
        claims: &[Claim],
    ) -> Result<Vec<(Arc<Entry>, StoreError)>, WriteError> {
        let holders = async || {
            let files = self.catalog.holders(sought(tenant, claims)).await;
            files.map_err(WriteError::unavailable)
        };
        let mut files = holders().await?;
        loop {
            files.retain(|file| claims.iter().any(|it| it.may_rest_on(file)));
            let checks = Vec::from_iter(files.into_iter().map(|file| {
                async move {
                    let error = self.check_file(&file, claims).await.err();
                    error.map(|error| (file, error))
                }
                .boxed()
            }));
            let checks = stream::iter(checks).buffer_unordered(FILES_AT_ONCE_MAX);
            let faults: Vec<_> = checks.collect().await;
            let faults = Vec::from_iter(faults.into_iter().flatten());
            if faults.is_empty() {
                return Ok(faults);
            }
            // A merge may have replaced one meanwhile, and so given its rows to another.
            files = holders().await?;
            let is_live = |file: &Entry| files.iter().any(|it| it.object == file.object);
            if faults.iter().all(|(file, _)| is_live(file)) {
                return Ok(faults);
            }
        }
    }

    async fn check_file(&self, file: &Entry, claims: &[Claim]) -> Result<(), StoreError> {
        let (object, damaged) = (&file.object, || StoreError::Damaged(file.object.clone()));
        let head = async {
            let found = self.store.head(object).await?;
            (found.bytes >= file.bytes)
                .then_some(found)
                .ok_or_else(damaged)
        };
        if !claims.iter().any(|it| it.has_service_in(file)) {
            return head.await.map(drop);
        }
        if file.bytes <= u64::from(SMALL_FILE_BYTES) && self.is_sound_as_a_whole(file).await? {
            return Ok(());
        }
        let reads = &Reads::default();
        let groups = async {
            let footer = [file.footer];
            let _held = self.reserve(file.footer.length).await;
            let read = self.store.read_uncached(object, &footer, reads).await?;
            let footer = Footer::decode(file, &read[0]).map_err(|error| match error {
                FormatError::Damaged { .. } => damaged(),
                error => StoreError::Config(error.to_string()),
            })?;
            let groups = BTreeSet::from_iter(claims.iter().flat_map(|it| it.groups_in(&footer)));
            let extents = |group: usize| Vec::from_iter(footer.groups()[group].extents());
            Ok(Vec::from_iter(
                groups.into_iter().map(|it| (it, extents(it))),
            ))
        };
        let (found, groups) = futures::try_join!(head, groups)?;
        let checks = Vec::from_iter(groups.into_iter().map(|(group, extents)| {
            let key = (object.clone(), found.tag.clone(), group);
            self.check_group(key, extents, reads).boxed()
        }));
        let checks = stream::iter(checks).buffer_unordered(FILES_AT_ONCE_MAX);
        checks.try_collect().await
    }

    /// It takes one round trip. If it is false, the bytes may have been spoilt on their way.
    async fn is_sound_as_a_whole(&self, file: &Entry) -> Result<bool, StoreError> {
        let _held = self.reserve(file.bytes as u32).await;
        let whole = self.store.get(&file.object, file.bytes).await?;
        Ok(stratum_format::verify_checksums(file, &whole).is_ok())
    }

    async fn check_group(
        &self,
        key: (ObjectName, String, usize),
        extents: Vec<Extent>,
        reads: &Reads,
    ) -> Result<(), StoreError> {
        let bytes = extents
            .iter()
            .fold(0, |sum, it| it.length.saturating_add(sum));
        let _held = self.reserve(bytes).await;
        let found_sound = self.verdicts.lock().get(&key).copied();
        if found_sound.is_some_and(|at| at.elapsed() < VERDICT_LIFETIME) {
            return Ok(());
        }
        self.store.read_uncached(&key.0, &extents, reads).await?;
        let mut verdicts = self.verdicts.lock();
        if verdicts.len() >= VERDICTS_MAX {
            verdicts.clear();
        }
        verdicts.insert(key, Instant::now());
        Ok(())
    }

    async fn reserve(&self, bytes: u32) -> impl Send {
        self.memory.acquire_many(bytes.min(BYTES_AT_ONCE_MAX)).await
    }

    fn refusal(&self, error: &StoreError) -> WriteError {
        let (StoreError::Missing(_) | StoreError::Damaged(_)) = error else {
            return WriteError::unavailable(error);
        };
        self.store.report_loss(error);
        WriteError::Unavailable(format!(
            "these records were stored before, but may be lost: {error}. Put that file back, or \
             stop every node and run `stratum recover --keep-all`"
        ))
    }
}
