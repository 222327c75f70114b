//! Keeps this node's registrars in step with the leader's assignment, and tells when to call others directly.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;

use super::link::Link;
use crate::{
    error::{CatalogError, Result},
    protocol::{Reply, Request},
    registrar::{Assignment, LeaderLink, client::Failure},
};

/// Long enough for a manifest or the first feed on a slow network.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For how long a node that could not reach a registrar goes through the leader, unless that is replaced.
const DETOUR_LIFETIME: Duration = Duration::from_mins(1);

pub async fn host_registrars(link: &Arc<Link>) {
    let (registrars, leader) = (
        &link.context.registrars,
        link.clone() as Arc<dyn LeaderLink>,
    );
    loop {
        let digest = registrars.assignment().digest();
        (link.contact)
            .wait_until(|it| {
                it.latest
                    .is_some_and(|it| it.heartbeat.registrars_digest != digest)
            })
            .await;
        match leader.try_to_ask(Request::Registrars).await {
            Some(Reply::Registrars(new)) if new.digest() != digest => {
                registrars.adopt(new, link.leads(), &link.context, &leader);
            }
            Some(_) => link.pause().await,
            None => {}
        }
    }
}

#[async_trait]
impl LeaderLink for Link {
    async fn try_to_ask(&self, request: Request) -> Option<Reply> {
        if let Ok(reply) = self.call(&request, CALL_TIMEOUT).await {
            return Some(reply);
        }
        self.pause().await;
        None
    }
}

impl Link {
    fn registrars_digest(&self) -> Option<u64> {
        (self.contact).read(|it| Some(it.latest?.heartbeat.registrars_digest))
    }

    /// `None` if ids are to go through the leader. They are those of the leader that was last heard.
    pub fn direct_registrars(&self) -> Option<Arc<Assignment>> {
        let assignment = self.context.registrars.assignment();
        let digest = assignment.digest();
        let has_failed = (self.detour.read(|it| *it))
            .is_some_and(|it| it.0 == digest && self.context.host.since(it.1) < DETOUR_LIFETIME);
        let is_direct = digest != 0
            && assignment.owners.iter().all(|it| it.address.is_some())
            && self.registrars_digest() == Some(digest)
            && !self.store_instance.standing().is_observer
            && !has_failed;
        is_direct.then_some(assignment)
    }

    /// Fails unless they are still the leader's. One that has been deposed may not know it, and may have
    /// outlived a restore that lacks some of its ids' rows.
    pub async fn confirm_registrars(&self, assignment: &Assignment, limit: Duration) -> Result<()> {
        match self.heartbeat(limit).await?.heartbeat.registrars_digest == assignment.digest() {
            true => Ok(()),
            false => Err(CatalogError::unavailable("a registrar has been replaced")),
        }
    }

    /// After a direct call. It fails unless the leader might do better.
    pub fn note_failure(&self, assignment: &Assignment, failure: Failure) -> Result<()> {
        if failure == Failure::Busy {
            return Err(CatalogError::unavailable("a registrar is overloaded"));
        }
        let detour = (assignment.digest(), self.context.host.now());
        self.detour.update(|it| *it = Some(detour));
        Ok(())
    }
}
