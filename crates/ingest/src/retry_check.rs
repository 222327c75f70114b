//! Looks at the stored rows before a request's own are left out as their retry.
//!
//! An id says that its rows were committed, and not that they are still there: a data file may have
//! been deleted or overwritten since. Whoever then sends its records again may have their last copy.
//!
//! 1. The leader names the live files that overlap the matched rows in time and service.
//! 2. Each must be in the bucket, at its full length.
//! 3. Its footer, and the row groups that overlap those rows, must match their checksums (`verifier`).
//!
//! If that takes too long, the request's next try goes on where this one got to (`slow_retry_checks`). It looks
//! again at the files that were found sound, to see that they have not been written or deleted since.
//!
//! Otherwise the request is refused, retryably. To store it would double the rows of sound files, and
//! those of a file that is put back. A recovery forgets the ids that may rest on a lost file. It also lists that
//! file no longer, so the leader that names the files must be of the history in which the ids were found.

mod verifier;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, Hash, RandomState},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future, stream};
use parking_lot::Mutex;
use stratum_catalog::{Catalog, Revision, RowRange};
use stratum_dedup::Known;
use stratum_format::{Footer, FormatError, Rows, Severities};
use stratum_model::{Entry, ObjectName, SECOND, Signal, Tenant, TimeRange, TimeRanges};
use stratum_store::{Store, StoreError};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use self::verifier::{VERDICT_LIFETIME, Verifier};
use crate::{
    Config, WriteError,
    intake::Request,
    masking::stored_names,
    slow_retry_checks::{Check, Checks, SlowRetryChecks, UNFINISHED_LIFETIME},
    times::Times,
};

/// Outlasts a takeover. What has been read by then need not be read for the next try.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The client of a longer retry check may have gone by its end.
const SLOW: Duration = Duration::from_secs(2);
/// No further file is looked at again after this long, or a retry check of very many would never end.
const SECOND_LOOK_TIME: Duration = Duration::from_secs(2);
const FILES_AT_ONCE_MAX: usize = 32;
/// Of one retry check. Other retry checks wait behind no more than these.
const GROUPS_AT_ONCE_MAX: usize = 32;
/// Verdicts may take this fraction of the memory for writes, on top of that.
const CACHE_DIVISOR: usize = 32;

/// The stored rows that a request repeats have just been seen to be there. Only [`RetryChecker::check`] makes one.
#[derive(Clone, Copy)]
pub(crate) struct Verified(());

/// Where the rows must be for which those of one request may be left out.
#[derive(Hash)]
pub(crate) struct Claim {
    signal: Signal,
    times_by_service: BTreeMap<String, Times>,
    /// Those at which they may be under another service.
    times_of_any_service: Times,
    /// Of all services together, which rules most files out.
    times: Times,
}

impl Claim {
    /// `None` if none of the request's ids is stored.
    pub fn of(request: &Request, known: &Known) -> Option<Self> {
        let (mut services, mut of_any) = (Vec::new(), Vec::new());
        let mut by_service = BTreeMap::<&str, Vec<_>>::new();
        known.visit_matches(&request.identity, &request.findings, |it| {
            if services.is_empty() {
                let rows = request.parts.iter().flat_map(Rows::iter);
                let sent = |number| request.unmasked.as_ref()?.row(number);
                services.extend(
                    (0..)
                        .zip(rows)
                        .map(|it| sent(it.0).unwrap_or(it.1).service()),
                );
            }
            add(by_service.entry(services[it.row]).or_default(), it.times);
            if it.may_differ_in_service {
                add(&mut of_any, it.times);
            }
        });
        let sealer = request.identity.unsealed().map(|it| it.sealer);
        let mut by_name = BTreeMap::<String, Vec<_>>::new();
        for (sent, times) in &by_service {
            for name in stored_names(sent, sealer) {
                by_name
                    .entry(name)
                    .or_default()
                    .extend(times.iter().copied());
            }
        }
        let sorted = |(name, times)| (name, Times::of(times));
        (!by_service.is_empty()).then(|| Self {
            signal: request.signal,
            times: Times::of(by_service.values().flatten().copied().collect()),
            times_by_service: by_name.into_iter().map(sorted).collect(),
            times_of_any_service: Times::of(of_any),
        })
    }

    fn may_rest_on(&self, file: &Entry) -> bool {
        self.times_of_any_service.meet(&file.times)
            || self.times.meet(&file.times)
                && (file.services.among(&self.times_by_service)).any(|it| it.1.meet(&file.times))
    }

    fn groups_in<'a>(
        &'a self,
        file: &'a Entry,
        footer: &'a Footer,
    ) -> impl Iterator<Item = usize> + 'a {
        let any = &self.times_of_any_service;
        let all = any
            .meet(&file.times)
            .then(|| footer.segments(Severities(u16::MAX)));
        let of_any_service = all
            .into_iter()
            .flatten()
            .filter(|it| any.overlaps(it.1.times));
        let services = file.services.among(&self.times_by_service);
        services
            .filter(|it| it.1.meet(&file.times))
            .flat_map(|(name, times)| {
                let segments = footer.segments_of(name, Severities(u16::MAX));
                let segments = segments.filter(|(_, segment)| times.overlaps(segment.times));
                segments.map(|(group, _)| group)
            })
            .chain(of_any_service.map(|(group, _)| group))
    }
}

/// Joins neighbours, so that a request's rows make a few ranges.
fn add(ranges: &mut Vec<TimeRange>, times: TimeRange) {
    match ranges.last_mut() {
        Some(last) if last.min.abs_diff(times.min) < SECOND as u64 => *last = last.hull(times),
        _ => ranges.push(times),
    }
}

fn row_range(tenant: &Tenant, claims: &[Arc<Claim>]) -> RowRange {
    let all = || claims.iter().flat_map(|it| &it.times_by_service);
    let of_any_service = |it: &Arc<Claim>| it.times_of_any_service.iter().next().is_some();
    let services = match claims.iter().any(of_any_service) {
        true => BTreeSet::new(),
        false => all().map(|(name, _)| name).collect(),
    };
    RowRange {
        tenant: tenant.clone(),
        signal: claims[0].signal,
        times: TimeRanges::covering(claims.iter().flat_map(|it| it.times.iter())),
        services: services.into_iter().cloned().collect(),
        stored_by: None,
    }
}

pub(crate) struct RetryChecker {
    catalog: Catalog,
    verifier: Arc<Verifier>,
    hasher: RandomState,
    slow: Mutex<SlowRetryChecks>,
}

/// Of the claims of one batch, or of one whose retry check is resumed.
struct RetryCheck {
    claims: Vec<Arc<Claim>>,
    history: Option<Revision>,
    groups_at_once: Semaphore,
}

type Faults = Vec<(Arc<Entry>, StoreError)>;

impl RetryChecker {
    pub fn new(catalog: Catalog, store: Store, config: &Config) -> Self {
        Self {
            catalog,
            verifier: Arc::new(Verifier::new(store, config.memory_bytes / CACHE_DIVISOR)),
            hasher: RandomState::new(),
            slow: Mutex::default(),
        }
    }

    /// For each request of one batch, whether the rows of its claim may be left out. One without a claim repeats none.
    pub async fn check(
        &self,
        tenant: &Tenant,
        history: Option<Revision>,
        claims: Vec<Option<Claim>>,
    ) -> Vec<Result<Verified, WriteError>> {
        let (mut fresh, mut retry_checks) = (Vec::new(), Vec::new());
        let mut all = vec![Ok(Verified(())); claims.len()];
        let claims = claims.into_iter().enumerate();
        for (place, claim) in claims.filter_map(|it| Some((it.0, Arc::new(it.1?)))) {
            match self.slow.lock().get(self.hasher.hash_one((tenant, &claim))) {
                Some(checks) => retry_checks.push((vec![(place, claim)], Some(checks))),
                None => fresh.push((place, claim)),
            }
        }
        retry_checks.extend((!fresh.is_empty()).then_some((fresh, None)));
        let retry_checks = Vec::from_iter(retry_checks.into_iter().map(|(claims, checks)| {
            let (places, claims): (Vec<_>, _) = claims.into_iter().unzip();
            let verdicts = self.retry_check(tenant, history, claims, checks);
            verdicts
                .map(|verdicts| places.into_iter().zip(verdicts))
                .boxed()
        }));
        for (place, verdict) in future::join_all(retry_checks).await.into_iter().flatten() {
            all[place] = verdict.map(Verified);
        }
        all
    }

    async fn retry_check(
        &self,
        tenant: &Tenant,
        history: Option<Revision>,
        claims: Vec<Arc<Claim>>,
        earlier: Option<Checks>,
    ) -> Vec<Result<(), WriteError>> {
        let retry_check = Arc::new(RetryCheck {
            claims,
            history,
            groups_at_once: Semaphore::new(GROUPS_AT_ONCE_MAX),
        });
        let is_resumed = earlier.is_some();
        let mut checks = earlier.unwrap_or_default();
        checks.retain(|_, it| !matches!(it.clone().now_or_never(), Some(Err(_))));
        let count_done = |checks: &Checks| checks.values().filter(|it| it.peek().is_some()).count();
        let (began, done_before, checks) =
            (Instant::now(), count_done(&checks), Mutex::new(checks));

        let late = "this node is still looking at the records that this request repeats";
        let faults = timeout(TIMEOUT, self.faults(tenant, &retry_check, &checks)).await;
        let faults = faults.unwrap_or_else(|_| Err(WriteError::unavailable(late)));
        let checks = checks.into_inner();
        let is_idle = count_done(&checks) == checks.len() && checks.len() == done_before;
        let is_kept = !is_idle && (is_resumed || began.elapsed() > SLOW);
        let verdict = |claim: &Arc<Claim>| {
            let fault = (faults.as_ref().map_err(Clone::clone))
                .map(|all| all.iter().find(|(file, _)| claim.may_rest_on(file)));
            let key = || self.hasher.hash_one((tenant, claim));
            let keep = |lifetime| self.slow.lock().keep(key(), checks.clone(), lifetime);
            match fault {
                Ok(Some((_, error))) if !error.is_retryable() => self.slow.lock().forget(key()),
                Ok(None) if is_kept => keep(VERDICT_LIFETIME),
                _ if is_kept => keep(UNFINISHED_LIFETIME),
                _ => {}
            }
            fault?.map_or(Ok(()), |(_, error)| {
                Err(refusal(&self.verifier.store, "were", error))
            })
        };
        retry_check.claims.iter().map(verdict).collect()
    }

    /// The live files that could not be shown to be sound.
    async fn faults(
        &self,
        tenant: &Tenant,
        retry_check: &Arc<RetryCheck>,
        checks: &Mutex<Checks>,
    ) -> Result<Faults, WriteError> {
        let holders = async || {
            let files = self
                .catalog
                .files_overlapping(row_range(tenant, &retry_check.claims), retry_check.history)
                .await;
            files.map_err(WriteError::unavailable)
        };
        let mut files = holders().await?;
        loop {
            files.retain(|file| retry_check.claims.iter().any(|it| it.may_rest_on(file)));
            let faults = self.check_files(files, retry_check, checks).await;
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

    async fn check_files(
        &self,
        files: Vec<Arc<Entry>>,
        retry_check: &Arc<RetryCheck>,
        checks: &Mutex<Checks>,
    ) -> Faults {
        let (mut unchecked, mut sound) = (Vec::new(), Vec::new());
        for file in files {
            let done = (checks.lock().get(&file.object)).and_then(|it| it.peek().cloned());
            match done {
                Some(Ok(tag)) => sound.push((file, tag)),
                _ => unchecked.push(file),
            }
        }
        let check = |file: &Arc<Entry>| {
            let checks = &mut *checks.lock();
            if checks
                .get(&file.object)
                .is_none_or(|it| it.peek().is_some())
            {
                checks.insert(file.object.clone(), self.spawn_check(file, retry_check));
            }
            checks[&file.object].clone()
        };
        let first_looks = Vec::from_iter(unchecked.into_iter().map(|file| {
            async move { check(&file).await.err().map(|error| (file, error)) }.boxed()
        }));
        let first_looks = stream::iter(first_looks).buffer_unordered(FILES_AT_ONCE_MAX);
        let mut faults: Vec<_> = first_looks.collect().await;

        let until = Instant::now() + SECOND_LOOK_TIME;
        let second_looks = Vec::from_iter(sound.into_iter().map(|(file, tag)| {
            async move {
                if Instant::now() > until {
                    return None;
                }
                let error = match self.verifier.head(&file).await {
                    Ok(found) if found.tag == tag => None,
                    Ok(_) => check(&file).await.err(),
                    Err(error) => Some(error),
                };
                error.map(|error| (file, error))
            }
            .boxed()
        }));
        let second_looks = stream::iter(second_looks).buffer_unordered(FILES_AT_ONCE_MAX);
        faults.extend(second_looks.collect::<Vec<_>>().await);
        faults.into_iter().flatten().collect()
    }

    fn spawn_check(&self, file: &Arc<Entry>, retry_check: &Arc<RetryCheck>) -> Check {
        let (verifier, file, retry_check) =
            (self.verifier.clone(), file.clone(), retry_check.clone());
        let check = async move { verifier.check_file(&file, &retry_check).await };
        let (task, handle) = check.boxed().remote_handle();
        tokio::spawn(task);
        handle.shared()
    }
}

/// For records that "were", or "may have been", stored in a file that gives this `error`.
pub(crate) fn refusal(store: &Store, were: &str, error: &StoreError) -> WriteError {
    let (StoreError::Missing(_) | StoreError::Damaged(_)) = error else {
        return WriteError::unavailable(error);
    };
    store.report_loss(error);
    WriteError::Unavailable(format!(
        "these records {were} stored before, but may be lost: {error}. Put that file back, or \
         stop every node and run `stratum recover --keep-all`"
    ))
}

pub(crate) fn unreadable(file: &ObjectName, error: FormatError) -> StoreError {
    match error {
        FormatError::Damaged { .. } => StoreError::Damaged(file.clone()),
        error => StoreError::Config(error.to_string()),
    }
}
