//! Proves that this node and a leader use the same copy of the store. `store_instance` says how.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_model::ObjectName;
use tokio::time::{sleep, timeout};

use super::{
    link::Link,
    store_instance::{Standing, UnprovenLeader},
};
use crate::{
    election,
    env::within,
    error::{CatalogError, Result},
    leader::Context,
    protocol::{Call, Reply, Request},
    state::Level,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// The lease may change hands between the reads of it.
const LEASE_COMPARISONS_MAX: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How often an observer checks again, and a node whose leader was found to be elsewhere.
const RECHECK_PERIOD: Duration = Duration::from_secs(5);

/// Carries out the proofs that are asked for, for as long as the node runs.
pub async fn prove_store_instances(link: &Link) {
    let (store_instance, mut logged) = (&link.store_instance, None);
    loop {
        let asked = timeout(RECHECK_PERIOD, store_instance.unproven.wait(Option::take)).await;
        let Standing { token, is_observer } = store_instance.standing();
        let current = || {
            link.leader_address().map(|address| UnprovenLeader {
                address,
                token,
                has_objected: false,
            })
        };
        let Some(leader) = (asked.ok().or_else(current))
            .filter(|it| is_observer || it.has_objected || it.token != token)
        else {
            continue;
        };
        let settle = async {
            match prove(link, &leader).await {
                Ok(Some(standing)) => {
                    link.adopt(standing);
                    if standing.token != token && link.context.config.may_lead && !link.leads() {
                        let bucket = &link.context.bucket;
                        bucket.accept_copy();
                        timeout(REQUEST_TIMEOUT, bucket.check_is_no_copy())
                            .await
                            .ok();
                    }
                    sleep(RETRY_PAUSE).await;
                }
                Ok(None) => {
                    if token == leader.token {
                        store_instance.was_misled.update(|it| *it = true);
                        link.adopt(Standing::alone(&*link.context.host));
                    }
                    if logged.replace(leader.token) != Some(leader.token) {
                        tracing::warn!(
                            leader = leader.address,
                            "not following the leader that this store names: it leads another \
                             copy of the store. If that is a surprise, check --store"
                        );
                    }
                    sleep(RECHECK_PERIOD).await;
                }
                Err(error) => {
                    tracing::debug!(%error, "could not tell whether the leader uses this store");
                    sleep(RETRY_PAUSE).await;
                }
            }
        };
        let is_another =
            |it: &Option<UnprovenLeader>| it.as_ref().is_some_and(|it| it.token != leader.token);
        tokio::select! {
            biased;
            () = settle => {}
            () = store_instance.unproven.wait_until(is_another) => {}
        }
    }
}

/// `None` if the leader uses another copy.
async fn prove(link: &Link, leader: &UnprovenLeader) -> Result<Option<Standing>> {
    let Context { host, bucket, .. } = &link.context;
    let (nonce, token) = (host.random(), leader.token);
    let read_there = async |nonce| {
        let call = Call {
            instance_token: token,
            known: Vec::new(),
            request: Request::ReadBack { nonce },
            uploads: Vec::new(),
            holder: link.holder_seen.read(|it| *it),
            level_max: Level::NEWEST.number(),
        };
        match within(REQUEST_TIMEOUT, "a call", host.call(&leader.address, &call)).await? {
            Reply::Object(content) => Ok(content),
            _ => Err(CatalogError::unavailable("the leader read nothing back")),
        }
    };
    let standing = |is_observer| Standing { token, is_observer };

    let path = nonce_path(nonce);
    let write = bucket.write(&path, "place".into());
    if within(REQUEST_TIMEOUT, "a write", write).await.is_ok() {
        let found = read_there(Some(nonce)).await;
        let bucket = bucket.clone();
        // One that is left behind does no harm.
        host.spawn(Box::pin(async move {
            timeout(REQUEST_TIMEOUT, bucket.remove(&path)).await.ok();
        }));
        return Ok(found?.map(|_| standing(false)));
    }
    // One after the other, so that it does not matter how long each takes.
    let mut before = read_there(None).await?;
    for _ in 0..LEASE_COMPARISONS_MAX {
        let here = read(&link.context, None).await?;
        let after = read_there(None).await?;
        if let [Some(before), Some(here), Some(after)] = [&before, &here, &after]
            && election::was_written_between([before, here, after])
        {
            return Ok(Some(standing(true)));
        }
        before = after;
    }
    Ok(None)
}

/// Whether a peer's `uploads` are in this node's bucket.
pub async fn has_all(context: &Context, uploads: &[ObjectName]) -> Result<bool> {
    let finds = try_join_all(uploads.iter().map(|it| context.bucket.has(it)));
    let found = within(REQUEST_TIMEOUT, "looking for uploads", finds).await?;
    // An older one may have been collected, and is refused for its age.
    let floor = || {
        context
            .replica
            .get()
            .map(|it| it.head().timeline.commit_floor)
    };
    let mut found = uploads.iter().zip(found);
    Ok(found.all(|(object, is_there)| is_there || Some(object.began) < floor()))
}

/// The object that was written for a `nonce`, or without one the lease.
pub async fn read(context: &Context, nonce: Option<u64>) -> Result<Option<Bytes>> {
    let path = nonce.map_or_else(|| election::path(&*context.bucket).to_owned(), nonce_path);
    let found = within(REQUEST_TIMEOUT, "a read", context.bucket.read(&path)).await?;
    Ok(found.map(|(content, _)| content))
}

fn nonce_path(nonce: u64) -> String {
    format!("probe/place-{nonce:016x}")
}
