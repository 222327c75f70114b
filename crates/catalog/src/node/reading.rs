//! Gives a query its snapshot.
//!
//! Each query asks the leader for the current version itself. The answer is then newer than the
//! query, costs one round trip, and needs no I/O on the leader. The files of that version have
//! usually come down the feed already.
//!
//! A query that gets no prompt answer takes a stale snapshot if one will do. If none will, it waits
//! for the next that this node confirms, because a slow leader and a lost one look alike at first.

use std::time::Duration;

use stratum_model::Version;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::link::{Contact, Heard, Link};
use crate::{
    error::{CatalogError, Result},
    leader::SUSPENSION_IGNORED,
    state::{Snapshot, State},
    world::within,
};

/// A leader that is merely busy should not make answers stale, nor a paused one hold them up for
/// long.
const TIMEOUT: Duration = Duration::from_millis(800);
/// Once a call has failed. A leader that is back answers well within it.
const TIMEOUT_AFTER_FAILURE: Duration = Duration::from_millis(100);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// Calls that have failed for this long are an outage, which is refused at once. A takeover needs
/// about a third of it.
const OUTAGE_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Default)]
pub struct Wanted {
    /// `None` for the current version.
    pub at: Option<Version>,
    /// Only the rows that were stored after this version.
    pub after: Option<Version>,
    pub never_stale: bool,
}

/// The replica, with the heartbeat that vouches for it.
struct View {
    state: State,
    heard: Heard,
    is_fresh: bool,
}

/// Once `stop` is cancelled this node follows no leader, so nothing more is waited for.
pub async fn snapshot(link: &Link, wanted: Wanted, stop: &CancellationToken) -> Result<Snapshot> {
    if !link.holds_files() {
        return Err(CatalogError::Invalid(
            "this node does not hold the list of files".into(),
        ));
    }
    let (host, Wanted { at, after, .. }) = (&link.around.host, wanted);
    let began = host.now();
    timeout(
        STARTUP_TIMEOUT,
        link.contact
            .wait_until(|contact| contact.confirmed.is_some()),
    )
    .await
    .ok();

    let View {
        state,
        heard,
        is_fresh,
    } = match current(link).await {
        Ok(current) => current,
        Err(error) => {
            let failing_for = link
                .contact
                .read(|contact| contact.failing_since.map(|since| host.since(since)));
            let timeout = OUTAGE_AFTER.saturating_sub(failing_for.unwrap_or_default());
            tokio::select! {
                biased;
                view = link.contact.wait(|contact| good_enough(link, contact, wanted, began)) => view,
                () = stop.cancelled() => return Err(error),
                () = sleep(timeout) => return Err(error),
            }
        }
    };
    for version in at.into_iter().chain(after) {
        if version > state.version() {
            return Err(CatalogError::UnknownVersion(version));
        }
        check_unexpired(link, &state, heard, version).await?;
    }
    let version = at.unwrap_or(state.version());
    let snapshot = after.map_or_else(
        || state.snapshot_at(version),
        |after| state.arrivals(after, version),
    );
    Ok(if at.is_none() && !is_fresh {
        snapshot.into_stale()
    } else {
        snapshot
    })
}

/// The latest heartbeat, whose time this node can carry on. After a suspension it waits for a new
/// one, as a query would.
pub async fn heard_since_waking(link: &Link) -> Result<Heard> {
    let is_usable =
        |heard: &Heard| link.around.host.suspended_since(heard.asked) <= SUSPENSION_IGNORED;
    let usable = |contact: &mut Contact| contact.latest.filter(is_usable);
    let contact = link.contact.read(|contact| *contact);
    match contact.latest {
        None => return Err(CatalogError::unavailable("no leader found yet")),
        Some(heard) if is_usable(&heard) => return Ok(heard),
        Some(_) => {}
    }
    let failing_for = contact
        .failing_since
        .map(|since| link.around.host.since(since));
    let wait = async {
        link.heartbeat(TIMEOUT).await.ok();
        Ok(link.contact.wait(usable).await)
    };
    let patience = OUTAGE_AFTER.saturating_sub(failing_for.unwrap_or_default());
    within(patience, "asking the leader for the time", wait).await
}

async fn check_unexpired(link: &Link, state: &State, heard: Heard, version: Version) -> Result<()> {
    // The heartbeat was taken at some moment between the two, so this node knows the leader's
    // uptime only that well.
    let host = &link.around.host;
    let [may_have_expired, has_expired] =
        [host.age(heard.asked), host.since(heard.answered)].map(|elapsed| {
            let uptime = heard.heartbeat.uptime.saturating_add(elapsed);
            version
                < state.head().timeline.oldest_readable(
                    uptime,
                    heard.heartbeat.version,
                    &link.around.settings,
                )
        });
    if !may_have_expired {
        return Ok(());
    }
    // It can be neither read nor yet called expired, and after this long it has expired by either
    // reckoning.
    if !has_expired {
        if !host.suspended_since(heard.asked).is_zero() {
            return Err(CatalogError::unavailable(
                "this node has been suspended, and has yet to hear from the leader",
            ));
        }
        sleep(heard.answered - heard.asked).await;
    }
    Err(CatalogError::Expired(version))
}

async fn current(link: &Link) -> Result<View> {
    let has_failed = link.contact.read(|contact| contact.failing_since.is_some());
    let heard = link
        .heartbeat(if has_failed {
            TIMEOUT_AFTER_FAILURE
        } else {
            TIMEOUT
        })
        .await?;
    let caught_up = async { Ok(link.around.replica.reached(heard.heartbeat.version).await) };
    let state = within(TIMEOUT, "catching up with the leader", caught_up).await?;
    link.confirm(heard);
    Ok(View {
        state,
        heard,
        is_fresh: true,
    })
}

/// The replica, if it was confirmed within the stale limit and will do for a query that `began`
/// then. A heartbeat that anyone on this node asked for since is as good as the query's own.
fn good_enough(link: &Link, contact: &Contact, wanted: Wanted, began: Instant) -> Option<View> {
    let (heard, state) = (contact.confirmed?, link.around.replica.get()?);
    let is_fresh = heard.asked > began;
    let is_recent = link.around.host.age(heard.asked) < link.around.settings.stale_limit;
    let stale_will_do = !wanted.never_stale && wanted.at.max(wanted.after) <= Some(state.version());
    (is_recent && (is_fresh || stale_will_do)).then_some(View {
        state,
        heard,
        is_fresh,
    })
}
