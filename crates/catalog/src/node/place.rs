//! Makes sure that a node and its leader use the same copy of the store.
//!
//! A backup, a clone or a replica has the original's secret, and its lease names the original's
//! leader. A node there that followed that leader would commit files which the original lacks, and
//! the original would delete the inputs of its merges. Nothing that is stored can tell two copies
//! apart, and nor can their URLs, since one store may be reached by several.
//!
//! So each process draws a random *token*, which is never stored, and sends it with every call.
//! Nodes answer only calls that bear their own. A node that a leader turns away:
//!
//! 1. writes an object with a random name;
//! 2. asks the leader to read it back;
//! 3. if the leader finds it, adopts the leader's token.
//!
//! Hence nodes with one token share a place. A standby keeps the token when it takes over, so a
//! takeover needs no new proofs. If the leader finds nothing, the node goes on as if that leader
//! were dead, and so may take the lead of its own copy.
//!
//! An endpoint may be pointed at a copy later. So before another node's operation adds objects, the
//! leader looks for them, and a node whose upload it lacks must prove its place again. A leader whose
//! own endpoint has moved finds an older lease, or no copy of its last commit. It looks at both before
//! every ack, and then ends its term. An exact copy has both, but its objects were put there at other
//! times (`system::anchor`). No node leads such a copy, unless it has followed a new leader there.
//!
//! A node that cannot write, as at a quota or with credentials for reading only, has weaker
//! evidence: that it and the leader read the same lease. A copy that was made a moment ago would
//! pass too. So such a node is an *observer*: it reads the catalog, changes nothing, is given no
//! work by its peers, and keeps checking. If it turns out to be elsewhere, it forgets what it read.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_model::ObjectName;
use stratum_net::Peers;
use tokio::time::{sleep, timeout};

use super::link::Link;
use crate::{
    election,
    error::{CatalogError, Result},
    leader::Surroundings,
    protocol::{Call, Reply, Request},
    state::Level,
    watched::Watched,
    world::{Condition, Host, within},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// The lease may change hands between the reads of it.
const LEASE_COMPARISONS_MAX: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How often an observer checks again, and a node whose leader was found to be elsewhere.
const RECHECK_PERIOD: Duration = Duration::from_secs(5);

/// What this node knows of who shares its copy of the store.
pub struct Place {
    standing: Watched<Standing>,
    /// By which this node's other parts call its peers, with the same token.
    peers: Peers,
    /// A leader that has yet to be shown to share it.
    unproven: Watched<Option<Stranger>>,
    /// Whether what this node knows of the catalog has turned out to be of another copy.
    pub was_misled: Watched<bool>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Standing {
    pub token: u64,
    pub is_observer: bool,
}

#[derive(Clone)]
struct Stranger {
    address: String,
    token: u64,
    /// Whether it has turned this node away though they share that token.
    has_objected: bool,
}

impl Standing {
    fn alone(host: &dyn Host) -> Self {
        Self {
            token: host.random(),
            is_observer: false,
        }
    }
}

impl Place {
    pub fn new(host: &dyn Host, peers: Peers) -> Self {
        let place = Self {
            standing: Watched::default(),
            peers,
            unproven: Watched::default(),
            was_misled: Watched::default(),
        };
        place.adopt(Standing::alone(host));
        place
    }

    pub fn standing(&self) -> Standing {
        self.standing.read(|it| *it)
    }

    /// Returns whether the token has changed.
    pub fn adopt(&self, new: Standing) -> bool {
        self.peers.set_place(new.token);
        self.standing.update(|it| std::mem::replace(it, new)).token != new.token
    }

    /// An observer's token may be another copy's, so it must not be handed on.
    pub fn prepare_to_lead(&self, host: &dyn Host) {
        if self.standing().is_observer {
            self.adopt(Standing::alone(host));
        }
    }

    /// Asks for a proof, against the leader at `address` whose token this is.
    pub fn question(&self, address: &str, token: u64) {
        let leader = Stranger {
            address: address.to_owned(),
            token,
            has_objected: token == self.standing().token,
        };
        self.unproven.update(|it| *it = Some(leader));
    }
}

/// Carries out the proofs that are asked for, for as long as the node runs.
pub async fn prove_places(link: &Link) {
    let (place, mut logged) = (&link.place, None);
    loop {
        let asked = timeout(RECHECK_PERIOD, place.unproven.wait(Option::take)).await;
        let Standing { token, is_observer } = place.standing();
        let current = || {
            link.leader_address().map(|address| Stranger {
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
                    if standing.token != token && link.around.config.may_lead && !link.leads() {
                        let bucket = &link.around.bucket;
                        bucket.accept_copy();
                        timeout(REQUEST_TIMEOUT, bucket.check_is_no_copy())
                            .await
                            .ok();
                    }
                    sleep(RETRY_PAUSE).await;
                }
                Ok(None) => {
                    if token == leader.token {
                        place.was_misled.update(|it| *it = true);
                        link.adopt(Standing::alone(&*link.around.host));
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
            |it: &Option<Stranger>| it.as_ref().is_some_and(|it| it.token != leader.token);
        tokio::select! {
            biased;
            () = settle => {}
            () = place.unproven.wait_until(is_another) => {}
        }
    }
}

/// `None` if the leader uses another copy.
async fn prove(link: &Link, leader: &Stranger) -> Result<Option<Standing>> {
    let Surroundings { host, bucket, .. } = &link.around;
    let (nonce, token) = (host.random(), leader.token);
    let read_there = async |nonce| {
        let call = Call {
            place: token,
            known: Vec::new(),
            request: Request::ReadBack { nonce },
            uploads: Vec::new(),
            level_max: Level::NEWEST.number(),
        };
        match within(REQUEST_TIMEOUT, "a call", host.call(&leader.address, &call)).await? {
            Reply::Object(content) => Ok(content),
            _ => Err(CatalogError::unavailable("the leader read nothing back")),
        }
    };
    let standing = |is_observer| Standing { token, is_observer };

    let path = nonce_path(nonce);
    let write = bucket.write(&path, "place".into(), Condition::Always);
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
        let here = read(&link.around, None).await?;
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
pub async fn has_all(around: &Surroundings, uploads: &[ObjectName]) -> Result<bool> {
    let finds = try_join_all(uploads.iter().map(|it| around.bucket.has(it)));
    let found = within(REQUEST_TIMEOUT, "looking for uploads", finds).await?;
    // An older one may have been collected, and is refused for its age.
    let floor = || {
        around
            .replica
            .get()
            .map(|it| it.head().timeline.commit_floor)
    };
    let mut found = uploads.iter().zip(found);
    Ok(found.all(|(object, is_there)| is_there || Some(object.began) < floor()))
}

/// The object that was written for a `nonce`, or without one the lease.
pub async fn read(around: &Surroundings, nonce: Option<u64>) -> Result<Option<Bytes>> {
    let path = nonce.map_or_else(|| election::path(&*around.bucket).to_owned(), nonce_path);
    let found = within(REQUEST_TIMEOUT, "a read", around.bucket.read(&path)).await?;
    Ok(found.map(|(content, _)| content))
}

fn nonce_path(nonce: u64) -> String {
    format!("probe/place-{nonce:016x}")
}
