//! Answers queries while no node leads, since the bucket refuses writes or holds a backup.
//!
//! Taking the lease and opening the metadata DB are writes, so a leader that dies at a quota has no
//! successor. A node that finds itself in that state reads the metadata DB itself, which fences nobody.
//! It does so again for each query, and queries that wait together share a reading. Whatever was
//! acknowledged before a query began is then in its snapshot, even if some other node does lead.
//!
//! The state is kept apart from the replica, since it may end in a version that no leader has
//! published.
//!
//! To lead a backup is to restore it. So a node that may not lead answers from its snapshot, and it stays a backup.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use stratum_model::{Nanos, Version};
use tokio::time::{sleep, timeout};

use super::{contact::Heard, direct_reading::Reading, link::Link};
use crate::{
    backup::folder::Folder,
    env::within,
    error::{CatalogError, Result},
    leader::{Context, CopyName, Known, LoggedFiles, Mark, RECOVERY_TIMEOUT, load, room},
    protocol::Heartbeat,
    state::State,
};

/// How long calls to the leader must have failed, which is longer than a takeover.
const WAIT_MAX: Duration = Duration::from_secs(4);
const LOOK_PERIOD: Duration = Duration::from_secs(2);
/// In a row, since any one request may fail.
const REFUSALS_MIN: u32 = 3;
/// A bucket that takes longer over them is slow or silent, not full.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(8);
/// For a query, which reads only what is new.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs for as long as the node does.
pub async fn watch_for_full_bucket(link: &Link) {
    let (context, leaderless) = (&link.context, &link.leaderless);
    while link.holds_files() {
        sleep(LOOK_PERIOD).await;
        let failing_since = link.contact.read(|contact| contact.failing_since);
        let is_needed = failing_since.is_some_and(|since| context.host.since(since) > WAIT_MAX)
            && link.check_unobstructed().is_ok()
            && timeout(REFUSAL_TIMEOUT, can_nobody_lead(link)).await == Ok(true);
        if !is_needed {
            leaderless.is_on.store(false, Relaxed);
            *leaderless.last.lock().await = None;
        } else if !leaderless.is_on.load(Relaxed) {
            match within(RECOVERY_TIMEOUT, "reading the catalog", read(link, true)).await {
                Ok(_) if link.is_on_backup() => {
                    leaderless.is_on.store(true, Relaxed);
                    tracing::warn!("this is a backup: serving only queries, from its snapshot");
                }
                Ok(_) => {
                    leaderless.is_on.store(true, Relaxed);
                    tracing::error!(
                        "no leader answers, and the bucket takes no writes: serving only queries, \
                         from the catalog as it is stored"
                    );
                }
                Err(error) => tracing::debug!(%error, "could not read the catalog"),
            }
        }
    }
}

async fn can_nobody_lead(link: &Link) -> bool {
    matches!(finished_backup(link).await, Ok(Some(_)))
        || refuses_writes(link).await
        || lacks_logged_file(link).await == Ok(true)
}

/// `None` unless that is what the place holds, and this node will not restore it.
pub async fn finished_backup(link: &Link) -> Result<Option<Folder>> {
    if link.context.config.may_lead || link.contact.read(|it| it.latest.is_some()) {
        return Ok(None);
    }
    let folder = Folder::of_backup(&*link.context.bucket).await?;
    Ok(folder.filter(|it| it.snapshot().is_some()))
}

/// A new leader must first upload such a file, and the bucket may refuse data files alone.
async fn lacks_logged_file(link: &Link) -> Result<bool> {
    let (bucket, known) = (&*link.context.bucket, link.context.replica.version());
    let copies = CopyName::list_from(bucket, known.unwrap_or_default()).await?;
    let last = Vec::from_iter(copies.last().copied());
    let logged = LoggedFiles::of(&CopyName::latest_operations(bucket, last).await?);
    Ok(!logged.missing(bucket).await?.is_empty())
}

async fn refuses_writes(link: &Link) -> bool {
    let bytes = room::needed_to_lead(&link.context).await;
    for _ in 0..REFUSALS_MIN {
        if room::probe_with(&link.context, bytes).await.is_ok() {
            return false;
        }
    }
    true
}

/// `None` unless this node does without a leader. Only if `afresh` is it newer than the call.
pub async fn reading(link: &Link, afresh: bool) -> Option<Reading> {
    let is_failing = link.contact.read(|contact| contact.failing_since.is_some());
    if !is_failing || !link.leaderless.is_on.load(Relaxed) {
        return None;
    }
    let reading = within(READ_TIMEOUT, "reading the catalog", read(link, afresh)).await;
    link.leaderless.is_on.fetch_and(reading.is_ok(), Relaxed);
    reading.ok()
}

/// Fails, retryably, if `version` is stored though the leader has yet to publish it. A node without a
/// leader may have answered from it.
pub async fn check_not_pending(link: &Link, current: &State, version: Version) -> Result<()> {
    if version.0 == current.version().0 + 1 {
        let copies = CopyName::list(&*link.context.bucket);
        let copies = within(READ_TIMEOUT, "listing the last commits", copies).await?;
        if copies.iter().any(|copy| copy.version >= version) {
            return Err(CatalogError::Unavailable(format!(
                "the leader has yet to finish writing version {version}"
            )));
        }
    }
    Ok(())
}

async fn read(link: &Link, afresh: bool) -> Result<Reading> {
    let (context, began) = (&link.context, link.context.host.now());
    let mut last = link.leaderless.last.lock().await;
    if let Some(last) = last.as_ref().filter(|it| !afresh || it.heard.asked > began) {
        return Ok(last.clone());
    }
    let (asked, host) = (context.host.now(), &context.host);
    let known = last.as_ref().map(|it| it.state.clone());
    let (state, version, is_in_doubt) = match finished_backup(link).await? {
        Some(backup) => {
            link.leaderless.has_read_backup.store(true, Relaxed);
            let state = match known.filter(|it| Some(it.head().number()) == backup.snapshot()) {
                Some(state) => state,
                None => backup.read_image(&*context.bucket).await?.state(),
            };
            let version = state.version();
            (state, version, false)
        }
        None => read_metadata_db(context, known).await?,
    };
    let heard = Heard {
        heartbeat: Heartbeat {
            version,
            ..Heartbeat::of(&state, time(context), state.head().uptime)
        },
        asked,
        answered: host.now(),
    };
    link.contact.update(|it| it.leaderless = Some(heard));
    let reading = Reading {
        state,
        heard,
        is_in_doubt,
    };
    Ok(last.insert(reading).clone())
}

/// Reading the bucket's clock takes a write. A folder's replies have no date, and its clock is the machine's.
fn time(context: &Context) -> Nanos {
    (context.bucket.last_date()).unwrap_or_else(|| context.host.wall_clock())
}

/// What came after the `last` reading. Also returns the version to answer from, and whether that is in doubt.
async fn read_metadata_db(
    context: &Context,
    last: Option<State>,
) -> Result<(State, Version, bool)> {
    let known = Known {
        state: last.clone().or_else(|| context.replica.get()),
        is_recent: last.is_some(),
        version_min: Version(0),
    };
    let metadata_db = context.bucket.read_metadata_db().await?;
    let (state, _, mut copies, _) = load(context, &*metadata_db, known, time(context)).await?;
    if state.version() == Version(0) {
        return Err(CatalogError::unavailable("no node has led this store yet"));
    }

    let stored = state.version();
    // Those begin at the metadata DB's last version, whose copy the bucket may have refused.
    if copies.is_empty() {
        copies = CopyName::list_from(&*context.bucket, Version(stored.0 - 1)).await?;
    }
    let copied = copies.last().map_or(stored, |it| it.version);
    let (mut version, mut is_in_doubt) = (stored.min(copied), copied != stored);
    // Or it may have refused one of that version's files. Then nothing of that version was acknowledged,
    // unless it has a mark and the file has been lost since.
    let logged = LoggedFiles::read(&*metadata_db).await?;
    if !logged.missing(&*context.bucket).await?.is_empty() {
        let marked = Mark::list(&*context.bucket)
            .await?
            .last()
            .map(|it| it.version);
        version = Version(stored.0 - 1);
        is_in_doubt |= marked.max(context.replica.version()) > Some(version);
    }
    Ok((state, version, is_in_doubt))
}
