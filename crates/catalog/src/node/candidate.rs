//! Finds the leader whenever this node is out of touch, and takes the lead if it is free.
//!
//! A node that is in touch asks the bucket nothing, so the size of the cluster does not show in the
//! bill.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::link::{Link, Target};
use crate::{
    election::{self, Elector, Found},
    error::Result,
    leader::{self, Leadership},
};

const CANDIDATE_LOOK_PERIOD: Duration = Duration::from_millis(150);
/// For nodes that cannot lead, which may be hundreds, and for all once the search has lasted.
const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// Longer than an ordinary takeover.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a node that failed as leader leaves the lead to others.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(700);
const REST_AFTER_COMPLAINT: Duration = Duration::from_secs(3);
/// Opening a catalog writes to it, which would get in the way of whoever is restoring it.
const REST_AFTER_UNUSABLE_CATALOG: Duration = Duration::from_mins(1);
/// Longer than any takeover, and too short for anyone to restore a store in.
const FOLLOWED_WITHIN: Duration = Duration::from_secs(20);
/// For leaving the lead and closing the ledger, neither of which is needed for safety.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(1200);

/// Runs until `cancel`, and hands over first if it leads then.
pub async fn stand_by(link: Arc<Link>, cancel: CancellationToken) {
    let around = &link.around;
    let mut elector = election::elector(around);
    let mut rest = Duration::ZERO;
    while let Some(leadership) = cancel
        .run_until_cancelled(win(&link, &mut *elector, rest))
        .await
    {
        rest = hold(&link, &mut *elector, Arc::new(leadership), &cancel).await;
    }
}

async fn win(link: &Link, elector: &mut dyn Elector, rest: Duration) -> Leadership {
    let (host, may_lead) = (&*link.around.host, link.around.config.may_lead);
    let rested = host.now() + rest;
    let mut search_began = host.now();
    loop {
        if !link.is_out_of_touch() {
            link.until_out_of_touch().await;
            search_began = host.now();
        }
        let has_lasted = host.since(search_began) > SEARCH_TIMEOUT;
        match elector.look(may_lead && host.now() >= rested).await {
            Ok(Found::Won(leadership)) => return leadership,
            Ok(Found::Holder(address)) => {
                link.point_at(Target::Peer(address));
                if may_lead && has_lasted && link.around.bucket.folder().is_none() {
                    election::complain(host, &*link.around.bucket).await;
                }
            }
            Ok(Found::Nobody) => {}
            Err(error) if error.is_retryable() => {
                tracing::debug!(%error, "could not look for the catalog's leader")
            }
            Err(error) => link.obstruct(error),
        }
        sleep(host.about(if may_lead && !has_lasted {
            CANDIDATE_LOOK_PERIOD
        } else {
            LOOK_PERIOD
        }))
        .await;
    }
}

/// Leads for as long as it can. Returns how long to rest before standing again.
async fn hold(
    link: &Arc<Link>,
    elector: &mut dyn Elector,
    leadership: Arc<Leadership>,
    cancel: &CancellationToken,
) -> Duration {
    link.point_at(Target::Opening);
    // In a task of its own, so that a long recovery cannot delay the renewals.
    let (closing, closed) = oneshot::channel();
    let term = run_term(link.clone(), leadership.clone());
    link.around.host.spawn(Box::pin(async move {
        closing.send(term.await).ok();
    }));
    let unreachable = async {
        match link
            .local_leader()
            .await
            .filter(|_| link.around.bucket.folder().is_none())
        {
            Some(leader) => election::hear_complaint(&*link.around.bucket, &leader).await,
            None => std::future::pending().await,
        }
    };
    let mut obstacle = None;
    let kept = async {
        tokio::select! {
            biased;
            kept = elector.keep(&leadership) => kept,
            error = election::until_conditions_are_ignored(&link.around) => Err(error),
        }
    };
    let (reason, mut rest) = tokio::select! {
        biased;
        () = cancel.cancelled() => ("this node is stopping", Duration::ZERO),
        () = leadership.ended.cancelled() => ("the catalog could not be read or written", REST_AFTER_FAILURE),
        kept = kept => {
            obstacle = kept.err();
            ("this node no longer has the lease", Duration::ZERO)
        }
        () = unreachable => ("other nodes cannot reach this one: check --advertise", REST_AFTER_COMPLAINT),
    };
    leadership.ended.cancel();
    tracing::info!(reason, "no longer leading the catalog");
    metrics::gauge!("stratum_catalog_leader").set(0);
    let close = async {
        if let Ok(Err(error)) = closed.await {
            (obstacle, rest) = (Some(error), REST_AFTER_UNUSABLE_CATALOG);
        }
    };
    timeout(
        HANDOVER_TIMEOUT,
        futures::future::join(elector.leave(), close),
    )
    .await
    .ok();
    link.point_at(Target::Unknown);
    obstacle.into_iter().for_each(|error| link.obstruct(error));
    rest
}

/// Fails only if the catalog cannot be used.
async fn run_term(link: Arc<Link>, leadership: Arc<Leadership>) -> Result<()> {
    let began = link.around.host.now();
    let confirmed = link.contact.read(|contact| contact.confirmed);
    let was_following = confirmed.is_some_and(|heard| began < heard.asked + FOLLOWED_WITHIN);
    let announce = |leader| {
        link.point_at(Target::Local(leader));
        tracing::info!(opening_took = ?link.around.host.since(began), "leading the catalog");
        metrics::gauge!("stratum_catalog_leader").set(1);
        metrics::counter!("stratum_catalog_terms_total").increment(1);
    };
    match leader::lead(link.around.clone(), leadership, was_following, announce).await {
        Err(error) if error.is_retryable() => {
            tracing::warn!(%error, "cannot go on leading");
            Ok(())
        }
        result => result,
    }
}
