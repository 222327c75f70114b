//! Gives a query its snapshot.
//!
//! Each query asks the leader for the current version itself. The answer is then newer than the query, costs one round
//! trip, and needs no I/O on the leader. The files of that version have usually come down the feed already.

use std::time::Duration;

use stratum_model::Version;
use tokio::time::{sleep, timeout};

use super::link::{Heard, Link};
use crate::{
    error::{CatalogError, Result},
    state::{Snapshot, State},
    world::within,
};

/// A leader that is merely busy should not make answers stale, nor a paused one hold them up for long.
const PATIENCE: Duration = Duration::from_millis(800);
/// Once a call has failed. A leader that is back answers well within it.
const PATIENCE_AFTER_FAILURE: Duration = Duration::from_millis(100);
const STARTUP_PATIENCE: Duration = Duration::from_secs(10);

pub async fn snapshot(link: &Link, at: Option<Version>) -> Result<Snapshot> {
    read(link, at, None).await
}

pub async fn arrivals(link: &Link, after: Version, at: Option<Version>) -> Result<Snapshot> {
    read(link, at, Some(after)).await
}

async fn read(link: &Link, at: Option<Version>, after: Option<Version>) -> Result<Snapshot> {
    if !link.holds_files() {
        return Err(CatalogError::Invalid("this node does not hold the list of files".into()));
    }
    timeout(STARTUP_PATIENCE, link.contact.wait_until(|contact| contact.confirmed.is_some())).await.ok();

    let ((state, heard), doubt) = match current(link).await {
        Ok(current) => (current, None),
        Err(error) => (recent(link).ok_or_else(|| error.clone())?, Some(error)),
    };
    for version in at.into_iter().chain(after) {
        if version > state.version() {
            return Err(doubt.unwrap_or(CatalogError::UnknownVersion(version)));
        }
        check_unexpired(link, &state, heard, version).await?;
    }
    let version = at.unwrap_or(state.version());
    let snapshot = after.map_or_else(|| state.snapshot_at(version), |after| state.arrivals(after, version));
    Ok(if at.is_none() && doubt.is_some() { snapshot.into_stale() } else { snapshot })
}

async fn check_unexpired(link: &Link, state: &State, heard: Heard, version: Version) -> Result<()> {
    // The pulse was taken at some moment between the two, so this node knows the leader's uptime only that well.
    let [may_have_expired, has_expired] = [heard.asked, heard.answered].map(|taken| {
        let uptime = heard.pulse.uptime.saturating_add(link.around.host.since(taken));
        version < state.head().timeline.oldest_readable(uptime, &link.around.settings)
    });
    if !may_have_expired {
        return Ok(());
    }
    // It can be neither read nor yet called expired, and after this long it has expired by either reckoning.
    if !has_expired {
        sleep(heard.answered - heard.asked).await;
    }
    Err(CatalogError::Expired(version))
}

async fn current(link: &Link) -> Result<(State, Heard)> {
    let has_failed = link.contact.read(|contact| contact.has_failed);
    let heard = link.pulse(if has_failed { PATIENCE_AFTER_FAILURE } else { PATIENCE }).await?;
    let caught_up = async { Ok(link.around.replica.reached(heard.pulse.version).await) };
    let state = within(PATIENCE, "catching up with the leader", caught_up).await?;
    link.confirm(heard);
    Ok((state, heard))
}

/// The replica, if it was known to be current within the stale limit.
fn recent(link: &Link) -> Option<(State, Heard)> {
    let confirmed = link.contact.read(|contact| contact.confirmed)?;
    let state = link.around.replica.get()?;
    (link.around.host.since(confirmed.asked) < link.around.settings.stale_limit).then_some((state, confirmed))
}
