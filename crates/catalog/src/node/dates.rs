//! Finds out from others how old this node's replica is, for a machine that may have been frozen with
//! all its clocks.
//!
//! Before a stale answer the node *looks*: it reads the lease for the `Date` of the reply, which
//! `freezes` compares with the date in the leader's last heartbeat. If the bucket is slow, it also asks a
//! few peers for the date. The bucket's clock may have been set back, so the node compares the lease's
//! running time with the heartbeat's as well. That stands still while nobody leads, so it also asks a
//! few peers, whose own clocks have carried it on.
//!
//! The leader may reach another of the bucket's servers, with another clock. So while a follower is in
//! touch it measures how far its own server leads, which would otherwise pass for a freeze.

use std::{pin::pin, time::Duration};

use futures::{
    StreamExt,
    future::{Either, join, join_all, select},
    stream,
};
use stratum_model::{Nanos, SECOND, nanos};
use tokio::time::{sleep, timeout};

use super::{
    contact::{Contact, Heard},
    date_readings::Dates,
    link::Link,
};
use crate::{
    election::{look_for_freeze, read_date},
    protocol::{Heartbeat, Reply, Request},
};

/// Queries that come within it share a look.
const LOOK_PERIOD: Duration = Duration::from_millis(25);
pub(super) const LOOK_TIMEOUT: Duration = Duration::from_millis(500);
/// Before peers are asked.
const BUCKET_HEAD_START: Duration = Duration::from_millis(40);
/// A stale answer waits no longer for peers' stopwatches.
const STOPWATCH_TIMEOUT: Duration = Duration::from_millis(100);
const PEERS_ASKED: usize = 3;
const MEASURE_PERIOD: Duration = Duration::from_secs(45);
const MEASURE_TIMEOUT: Duration = Duration::from_secs(2);
/// Two dates of one clock differ by less, being in whole seconds.
const ROUNDING: Nanos = 2 * SECOND;

/// Runs for as long as the node does.
pub async fn watch_dates(link: &Link) {
    if link.holds_files() && link.context.bucket.folder().is_none() {
        futures::join!(serve_looks(link), measure_leads(link));
    }
}

/// For a peer: the date by the leader's last heartbeat, or an earlier one.
pub(super) fn tell(link: &Link) -> Nanos {
    let latest = link.contact.read(|contact| contact.latest);
    latest.map_or(0, |heard| carried_on(link, &heard))
}

/// For a peer: the leader's last heartbeat, whose running time has gone on since it came.
pub(super) fn tell_stopwatch(link: &Link) -> Reply {
    let Some(heard) = link.contact.read(|contact| contact.latest) else {
        return Reply::Done(false);
    };
    let mut heartbeat = heard.heartbeat;
    heartbeat.running += link.context.host.since(heard.answered);
    Reply::Heartbeat(heartbeat, None)
}

fn carried_on(link: &Link, heard: &Heard) -> Nanos {
    let elapsed = link.context.host.since(heard.answered);
    heard.heartbeat.date.saturating_add(nanos(elapsed))
}

async fn serve_looks(link: &Link) {
    let Dates { wanted, served, .. } = &link.dates;
    let turns = stream::unfold(0, |last| async move {
        if last > 0 {
            sleep(LOOK_PERIOD).await;
        }
        let turn = wanted.wait(|it| Some(*it).filter(|it| *it > last)).await;
        Some((turn, turn))
    });
    let look = |turn: u64| async move {
        let bucket = async {
            let lease = look_for_freeze(&link.context);
            let (Some(running), ()) = join(lease, ask_for_stopwatches(link)).await else {
                return std::future::pending().await;
            };
            let limit = link.context.settings.stale_limit;
            rule_out(link, |it| {
                !it.running.is_zero() && running.saturating_sub(it.running) > limit
            });
            served.update(|served| *served = turn.max(*served));
        };
        let both = async {
            if let Either::Right(((), bucket)) = select(pin!(bucket), pin!(ask_peers(link))).await {
                bucket.await;
            }
        };
        let is_silent = timeout(LOOK_TIMEOUT, both).await.is_err();
        link.dates.is_silent.update(|it| *it = is_silent);
    };
    turns.for_each_concurrent(None, look).await;
}

/// A peer's date only rules out a stale answer. The node's time does not go by it.
async fn ask_peers(link: &Link) {
    sleep(BUCKET_HEAD_START).await;
    let limit = nanos(link.context.settings.stale_limit).saturating_add(ROUNDING);
    let ask = |peer| async move {
        if let Some(Reply::Date(date)) = link.ask(&peer, Request::Date, LOOK_TIMEOUT).await {
            rule_out(link, |it| {
                it.date != 0 && date.saturating_sub(it.date) > limit
            });
        }
    };
    join_all(link.some_peers(PEERS_ASKED, |_| true).into_iter().map(ask)).await;
}

/// That of a peer which has not heard of this node's leader says nothing: the running time fell behind
/// it when that leader took over.
async fn ask_for_stopwatches(link: &Link) {
    let limit = link.context.settings.stale_limit;
    let ask = |peer| async move {
        let reply = link.ask(&peer, Request::Stopwatch, STOPWATCH_TIMEOUT).await;
        if let Some(Reply::Heartbeat(theirs, _)) = reply {
            rule_out(link, |own| {
                let is_comparable = theirs.term == own.term || theirs.version > own.version;
                // Two monotonic clocks may differ by 8%.
                let age = theirs.running.saturating_sub(own.running) * 12 / 13;
                is_comparable && !own.running.is_zero() && age > limit
            });
        }
    };
    join_all(link.some_peers(PEERS_ASKED, |_| true).into_iter().map(ask)).await;
}

/// Rules out stale answers, if the heartbeat that they would rest on `is_too_old`.
fn rule_out(link: &Link, is_too_old: impl Fn(&Heartbeat) -> bool) {
    link.contact.update(|contact| {
        if let Some(heard) = contact.confirmed.filter(|it| is_too_old(&it.heartbeat)) {
            contact.too_old = Some(heard.asked);
        }
    });
}

/// Under each new leader, and again after each period.
async fn measure_leads(link: &Link) {
    let mut last_term = None;
    loop {
        let dated = |it: &mut Contact| it.latest.filter(|it| it.heartbeat.date != 0);
        let heard = link.contact.wait(dated).await;
        let term = heard.heartbeat.term;
        // It has just read the lease to find a new leader, and that date usually shows no lead.
        let is_due = last_term.replace(term) == Some(term)
            || (link.context.bucket.last_date()).is_some_and(|own| is_ahead(link, own, &heard));
        if is_due
            && !link.leads()
            && !link.is_out_of_touch()
            && let Ok(Some(lead)) = timeout(MEASURE_TIMEOUT, measure_lead(link)).await
        {
            link.dates.lead.update(|it| *it = lead);
        }
        let has_changed = |it: &Contact| it.latest.is_none_or(|it| it.heartbeat.term != term);
        (timeout(MEASURE_PERIOD, link.contact.wait_until(has_changed)).await).ok();
    }
}

fn is_ahead(link: &Link, own_date: Nanos, heard: &Heard) -> bool {
    own_date.saturating_sub(carried_on(link, heard)) > ROUNDING
}

/// A lead that is too large would hide a freeze. So the leader's date is read after this node's, and
/// afresh: a delay or a freeze of either machine then only makes it smaller.
async fn measure_lead(link: &Link) -> Option<(u64, Nanos)> {
    let own = read_date(&link.context).await?;
    let latest = link.contact.read(|contact| contact.latest)?;
    if !is_ahead(link, own, &latest) {
        return Some((latest.heartbeat.term, 0));
    }
    let heartbeat = link.heard_afresh(MEASURE_TIMEOUT).await.ok()?.heartbeat;
    (heartbeat.date != 0).then(|| (heartbeat.term, own.saturating_sub(heartbeat.date).max(0)))
}
