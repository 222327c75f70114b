//! Gives a query its snapshot.
//!
//! Each query asks the leader for the current version itself. The answer is then newer than the
//! query. The files of that version have usually come down the feed already.
//!
//! The leader answers by its clocks, which may have stood still while another node took over. So the
//! query then has it read its lease, as with Raft's ReadIndex. If the lease is still that leader's,
//! nobody else had acknowledged anything when the query began. That read takes a round trip
//! to the bucket, so a query may work on a *tentative* snapshot meanwhile, and show nothing until then.
//!
//! A query that gets no prompt answer takes a stale snapshot if one will do. If none will, it waits
//! for the next that this node confirms, because a slow leader and a lost one look alike at first.

use std::{pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::{Either, select};
use stratum_model::{SnapshotNumber, Version};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{
    contact::{Contact, Heard},
    dates::LOOK_TIMEOUT,
    leaderless,
    link::Link,
};
use crate::{
    env::within,
    error::{CatalogError, Result},
    leader::SUSPENSION_IGNORED,
    protocol::Request,
    state::{Revision, Snapshot, State},
};

/// A leader that is merely busy should not make answers stale, nor a paused one hold them up for
/// long.
const TIMEOUT: Duration = Duration::from_millis(800);
/// Once a call has failed. A leader that is back answers well within it.
const TIMEOUT_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// Longer than any lease is valid.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(3);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// Calls that have failed for this long are an outage, which is refused at once. A takeover needs
/// about a third of it.
const OUTAGE_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Default)]
pub struct Wanted {
    /// `None` for the current version.
    pub at: Option<SnapshotNumber>,
    /// Only the rows that were stored after this version.
    pub after: Option<SnapshotNumber>,
    pub never_stale: bool,
    /// Takes the leader's word, without a read of its lease.
    pub trusts_clocks: bool,
}

impl Wanted {
    fn is_within(&self, state: &State) -> bool {
        self.at.max(self.after) <= Some(state.head().number())
    }

    fn needs_confirming(&self, state: &State) -> bool {
        !self.trusts_clocks && (self.at.is_none() || !self.is_within(state))
    }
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
    timeout(
        STARTUP_TIMEOUT,
        link.contact.wait_until(Contact::has_loaded),
    )
    .await
    .ok();

    let reading = leaderless::reading(link, !wanted.trusts_clocks).await;
    let (state, heard, current, is_fresh) =
        match reading.filter(|it| !it.is_in_doubt || !wanted.never_stale) {
            Some(it) => (
                it.state,
                it.heard,
                it.heard.heartbeat.version,
                !it.is_in_doubt,
            ),
            None => {
                let view = match confirmed_view(link, wanted, stop).await {
                    Ok(view) => view,
                    Err(error) => return Err(with_root_cause(link, error).await),
                };
                let version = view.state.version();
                (view.state, view.heard, version, view.is_fresh)
            }
        };
    let at = readable_version(link, &state, heard, wanted.at).await?;
    let after = readable_version(link, &state, heard, wanted.after).await?;
    let version = at.unwrap_or(current.max(after.unwrap_or_default()));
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

/// The current snapshot by the leader's clocks, and the heartbeat to [`confirm`] unless it is stale. `None`
/// if the leader is not at hand or there is no lease to read: [`snapshot`] is then as quick.
pub async fn tentative_snapshot(
    link: &Link,
    stop: &CancellationToken,
) -> Option<(Snapshot, Heard)> {
    let is_in_touch = |it: &Contact| it.has_loaded() && it.failing_since.is_none();
    let has_lease = link.context.bucket.folder().is_none();
    if !(has_lease && link.holds_files() && link.contact.read(is_in_touch)) {
        return None;
    }
    let view = view_by_clocks(link, Wanted::default(), stop).await.ok()?;
    let snapshot = match view.is_fresh {
        true => view.state.snapshot(),
        false => view.state.snapshot().into_stale(),
    };
    Some((snapshot, view.heard))
}

/// As [`view_by_clocks`], but fresh only if the leader has seen its lease since.
async fn confirmed_view(link: &Link, wanted: Wanted, stop: &CancellationToken) -> Result<View> {
    let (host, mut first_failure) = (&link.context.host, None);
    loop {
        let view = view_by_clocks(link, wanted, stop).await?;
        // A folder's lock rests on no clock.
        let must_do = link.context.bucket.folder().is_some();
        if must_do || !view.is_fresh || !wanted.needs_confirming(&view.state) {
            return Ok(view);
        }
        let Err(error) = confirm(link, view.heard).await else {
            return Ok(view);
        };
        // The first is usually a change of leader, and the next one may be there already.
        let Some(failed) = first_failure else {
            first_failure = Some(host.now());
            continue;
        };
        let stale = |contact: &Contact| good_enough(link, contact, wanted, host.now());
        if let Some(view) = link.contact.read(stale) {
            return Ok(view);
        }
        if host.since(failed) > OUTAGE_AFTER || stop.is_cancelled() {
            return Err(error);
        }
        link.pause().await;
    }
}

async fn view_by_clocks(link: &Link, wanted: Wanted, stop: &CancellationToken) -> Result<View> {
    let (host, began) = (&link.context.host, link.context.host.now());
    let answer = match select(pin!(current(link)), pin!(wait_for_date(link))).await {
        Either::Left((Err(error), date)) => {
            date.await;
            Err(error)
        }
        Either::Left((answer, _)) => answer,
        Either::Right(((), answer)) => answer.await,
    };
    let Err(error) = answer else {
        return answer;
    };
    let failing_for = link
        .contact
        .read(|contact| contact.failing_since.map(|since| host.since(since)));
    let timeout = OUTAGE_AFTER.saturating_sub(failing_for.unwrap_or_default());
    tokio::select! {
        biased;
        view = link.contact.wait(|contact| good_enough(link, contact, wanted, began)) => Ok(view),
        () = stop.cancelled() => Err(error),
        () = sleep(timeout) => Err(error),
    }
}

/// To a machine that was frozen with all its clocks, an old replica looks recent. So once a stale
/// answer is likely, this asks for the date, which shows the replica's true age. Once the bucket is known
/// to be silent too, it waits no longer than for the leader.
async fn wait_for_date(link: &Link) {
    let failure = link.contact.wait(|contact| contact.failing_since);
    let failing_since = timeout(TIMEOUT * 3 / 4, failure).await;
    let failing_for = failing_since.map_or(Duration::ZERO, |it| link.context.host.since(it));
    let may_answer = |it: &Contact| it.confirmed.is_some_and(|heard| is_recent(link, it, heard));
    if link.context.bucket.folder().is_none() && link.contact.read(may_answer) {
        let time_limit = if link.dates.is_silent.read(|it| *it) {
            (LOOK_TIMEOUT.saturating_sub(failing_for)).max(TIMEOUT_AFTER_FAILURE)
        } else {
            LOOK_TIMEOUT
        };
        timeout(time_limit, link.dates.look()).await.ok();
    }
}

/// No node can lead without the bucket, so if that is out of reach, it is what a refusal names.
async fn with_root_cause(link: &Link, error: CatalogError) -> CatalogError {
    let has_other_cause =
        link.context.bucket.folder().is_some() || link.check_unobstructed().is_err();
    let time_limit = match link.dates.is_silent.read(|it| *it) {
        true => TIMEOUT_AFTER_FAILURE,
        false => LOOK_TIMEOUT,
    };
    if has_other_cause || timeout(time_limit, link.dates.look()).await.is_ok() {
        return error;
    }
    CatalogError::unavailable(
        "the bucket does not answer this node, and no snapshot can be confirmed without it",
    )
}

/// A node that reads without a leader is in none.
pub fn is_in_outage(link: &Link) -> bool {
    let failing_since = link.contact.read(|it| it.failing_since);
    failing_since.is_some_and(|it| link.context.host.since(it) > OUTAGE_AFTER)
        && !link.leaderless.is_on.load(Relaxed)
}

/// Fails unless the leader that was `heard` finds that it still has the lease.
pub async fn confirm(link: &Link, heard: Heard) -> Result<()> {
    // A slow bucket is waited for, but not a leader that has fallen silent.
    let silence = async {
        loop {
            sleep(TIMEOUT / 2).await;
            link.heartbeat(TIMEOUT).await?;
        }
    };
    let reply = tokio::select! {
        biased;
        reply = link.ask_for_heartbeat(&Request::Confirm, CONFIRM_TIMEOUT) => reply,
        error = silence => error,
    };
    if reply?.heartbeat.term != heard.heartbeat.term {
        return Err(CatalogError::unavailable("the leader is changing"));
    }
    Ok(())
}

/// Whether the leader's history has all the `revisions`. No stale answer will do, so this waits out a takeover,
/// but not an outage.
pub async fn is_in_history(
    link: &Link,
    revisions: &[Revision],
    stop: &CancellationToken,
) -> Result<bool> {
    let (host, began) = (&link.context.host, link.context.host.now());
    loop {
        let answer = link.is_in_history(revisions).await;
        let failing_since = link.contact.read(|contact| contact.failing_since);
        let failing_for = host.since(failing_since.unwrap_or(began).min(began));
        if answer.is_ok() || failing_for > OUTAGE_AFTER || stop.is_cancelled() {
            return answer;
        }
        link.pause().await;
    }
}

/// The latest heartbeat, whose time this node can carry on. After a suspension it waits for a new
/// one, as a query would.
pub async fn heard_since_waking(link: &Link) -> Result<Heard> {
    let is_usable =
        |heard: &Heard| link.context.host.suspended_since(heard.asked) <= SUSPENSION_IGNORED;
    let usable = |contact: &mut Contact| contact.newest().filter(is_usable);
    let contact = link.contact.read(|contact| *contact);
    match contact.newest() {
        None => return Err(CatalogError::unavailable("no leader found yet")),
        Some(heard) if is_usable(&heard) => return Ok(heard),
        Some(_) => {}
    }
    if let Some(reading) = leaderless::reading(link, true).await {
        return Ok(reading.heard);
    }
    let failing_for = contact
        .failing_since
        .map(|since| link.context.host.since(since));
    let wait = async {
        link.heartbeat(TIMEOUT).await.ok();
        Ok(link.contact.wait(usable).await)
    };
    let time_limit = OUTAGE_AFTER.saturating_sub(failing_for.unwrap_or_default());
    within(time_limit, "asking the leader for the time", wait).await
}

async fn readable_version(
    link: &Link,
    state: &State,
    heard: Heard,
    number: Option<SnapshotNumber>,
) -> Result<Option<Version>> {
    let Some(number) = number else {
        return Ok(None);
    };
    let version = state.head().numbering.version(number);
    let version = version.ok_or(CatalogError::Expired(number))?;
    if version > state.version() {
        leaderless::check_not_pending(link, state, version).await?;
        return Err(CatalogError::UnknownVersion(number));
    }
    match has_expired(link, state, heard, version).await? {
        true => Err(CatalogError::Expired(number)),
        false => Ok(Some(version)),
    }
}

async fn has_expired(link: &Link, state: &State, heard: Heard, version: Version) -> Result<bool> {
    // The heartbeat was taken at some moment between the two, so this node knows the leader's
    // uptime only that well.
    let host = &link.context.host;
    let [may_have_expired, has_expired] =
        [host.age(heard.asked), host.since(heard.answered)].map(|elapsed| {
            let uptime = heard.heartbeat.uptime.saturating_add(elapsed);
            version
                < state.head().timeline.oldest_readable(
                    uptime,
                    heard.heartbeat.version,
                    &link.context.settings,
                )
        });
    if !may_have_expired {
        return Ok(false);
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
    Ok(true)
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
    let caught_up = async { Ok(link.context.replica.reached(heard.heartbeat.version).await) };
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
    let (heard, state) = (contact.confirmed?, link.context.replica.get()?);
    let is_fresh = heard.asked > began;
    let stale_will_do = !wanted.never_stale && wanted.is_within(&state);
    (is_recent(link, contact, heard) && (is_fresh || stale_will_do)).then_some(View {
        state,
        heard,
        is_fresh,
    })
}

fn is_recent(link: &Link, contact: &Contact, heard: Heard) -> bool {
    link.context.host.age(heard.asked) < link.context.settings.stale_limit
        && contact.too_old != Some(heard.asked)
}
