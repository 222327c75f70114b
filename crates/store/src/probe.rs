//! Questions about the bucket itself: what time it has, and whether it can be trusted with a
//! catalog.

use std::time::Duration;

use futures::future::{join, join_all};
use object_store::{Error, ObjectStoreExt, PutMode, PutResult, path::Path};
use stratum_model::Nanos;

use crate::{
    backend::Backend,
    error::{NO_CONDITIONS, Result, StoreError},
    retry::{retry, within},
};

const CURE: &str = "upgrade it, or use another store. Name a bucket of GCS with gs://, and on Ceph, turn versioning off";
const RACERS: usize = 4;
/// After this, a PUT no longer races with one that has been answered.
pub(crate) const RACE_OVER: Duration = Duration::from_millis(100);

pub(crate) async fn now(backend: &Backend) -> Result<Nanos> {
    // All nodes share the object. If another one overwrites it meanwhile, its time is only the more
    // recent.
    let shared = &"probe/clock".into();
    let reading = time_of_writing(backend, shared);
    if let Some(time) = backend.write_limit.unless_met(reading).await {
        return time;
    }
    // At one write a second, each reading would wait for every other, and a new leader needs three.
    let (objects, path) = (backend.control.clone(), scratch_path());
    let time = time_of_writing(backend, &path).await;
    // The client gives it up in time. A probe that is left behind does no harm.
    tokio::spawn(async move { objects.delete(&path).await.ok() });
    time
}

async fn time_of_writing(backend: &Backend, path: &Path) -> Result<Nanos> {
    let put =
        |timeout| async move { Ok(within(timeout, backend.data.put(path, "now".into())).await??) };
    retry("PUT", backend.timeout * 2, put).await?;
    let head = |timeout| async move { Ok(within(timeout, backend.data.head(path)).await??) };
    let written = retry("HEAD", backend.timeout, head).await?.last_modified;
    let nonsense = || {
        StoreError::Config(format!(
            "the object store's clock says {written}: set it right"
        ))
    };
    written.timestamp_nanos_opt().ok_or_else(nonsense)
}

pub(crate) async fn check(backend: &Backend) -> Result<()> {
    let attempt = |timeout| async move { Ok(within(timeout, check_once(backend)).await??) };
    retry("check", backend.timeout * 4, attempt).await.map_err(|error| match error {
        StoreError::Unavailable(cause) => StoreError::Unavailable(format!(
            "cannot write to {}: check that it is up, and for S3 check AWS_ENDPOINT_URL, AWS_REGION and the \
             credentials ({cause})",
            backend.name
        )),
        error => error,
    })
}

async fn check_once(backend: &Backend) -> Result<()> {
    let (listings, conditions) = join(check_listings(backend), check_conditions(backend)).await;
    listings.and(conditions)
}

async fn check_listings(backend: &Backend) -> Result<()> {
    match &backend.remote {
        Some(bucket) if bucket.client.lists_only_folders().await => {
            Err(StoreError::Config(format!(
                "{} cannot list objects by part of a name or from an offset, as S3 Express cannot: use \
             a general purpose bucket",
                backend.name
            )))
        }
        _ => Ok(()),
    }
}

/// A name that nothing else uses.
pub(crate) fn scratch_path() -> Path {
    format!("probe/{:016x}", rand::random::<u64>()).into()
}

async fn check_conditions(backend: &Backend) -> Result<()> {
    let path = scratch_path();
    let mut outcome = race(backend, &path, PutMode::Create).await;
    if let (Ok(created), None) = (&outcome, &backend.folder) {
        outcome = race(backend, &path, PutMode::Update(created.clone().into())).await;
    }
    // A probe that is left behind does no harm.
    let _ = within(backend.timeout, backend.data.delete(&path)).await;
    outcome.map(drop)
}

/// Sends several PUTs at once under a condition that only one of them can meet, and returns that
/// one.
async fn race(backend: &Backend, path: &Path, mode: PutMode) -> Result<PutResult> {
    // The bodies all differ, because S3 derives the version tag from the body.
    let put = |_| {
        backend.data.put_opts(
            path,
            rand::random::<u64>().to_string().into(),
            mode.clone().into(),
        )
    };
    let (mut winners, mut refused, mut fault) = (Vec::new(), false, None);
    let mut outcomes = join_all((0..RACERS).map(put)).await;
    // Ceph tells the losers of a close race 500, and S3 may tell every racer 409. A lone PUT is clearer.
    let refusals = outcomes
        .iter()
        .filter(|it| it.as_ref().is_err_and(is_refusal))
        .count();
    if refusals == RACERS || refusals == 0 && outcomes.iter().flatten().count() == 1 {
        tokio::time::sleep(RACE_OVER).await;
        outcomes.push(put(RACERS).await);
    }
    let is_mismatch = matches!(outcomes.last(), Some(Err(Error::Precondition { .. })));
    for outcome in outcomes {
        match outcome {
            Ok(result) => winners.push(result),
            Err(error) if is_refusal(&error) => refused = true,
            Err(error) if error.to_string().contains("status code: 501") => {
                return Err(no_conditions(backend));
            }
            Err(Error::NotImplemented { .. } | Error::NotSupported { .. }) => {
                return Err(no_conditions(backend));
            }
            Err(error) => fault = Some(error.into()),
        }
    }
    match (winners.pop(), fault) {
        (Some(winner), _) if winners.is_empty() && refused => Ok(winner),
        (_, Some(fault)) if winners.is_empty() => Err(fault),
        (None, _) if is_mismatch && is_current(backend, path, &mode).await => {
            Err(StoreError::Config(format!(
                "{} refuses a conditional PUT whose If-Match is right, so no node could keep the lease: {CURE}",
                backend.name
            )))
        }
        (None, _) => Err(StoreError::Unavailable(
            "every conditional PUT was refused".into(),
        )),
        (Some(_), _) => Err(no_conditions(backend)),
    }
}

fn is_refusal(error: &Error) -> bool {
    matches!(
        error,
        Error::AlreadyExists { .. } | Error::Precondition { .. }
    )
}

/// Whether `mode` replaces the version that the object has.
async fn is_current(backend: &Backend, path: &Path, mode: &PutMode) -> bool {
    matches!((mode, backend.data.head(path).await), (PutMode::Update(wanted), Ok(found)) if wanted.e_tag == found.e_tag)
}

fn no_conditions(backend: &Backend) -> StoreError {
    StoreError::Config(format!(
        "{} {NO_CONDITIONS} (If-None-Match and If-Match), so two nodes could overwrite each other's \
         commits: {CURE}",
        backend.name
    ))
}
