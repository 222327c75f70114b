//! Puts a question about some ids to the registrars of their shards.
//!
//! An ingester does so itself if they are all on other nodes than the leader. Otherwise, or if it cannot reach
//! one, it sends the ids to the leader, which asks for it. So a node that reaches the leader can always write.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::try_join_all};
use stratum_dedup::{Ids, Known, Shard};
use stratum_model::{Tenant, Version};
use tokio::time::sleep;

use super::messages::{Assignment, Grant, Inquiry, Owner, Question};
use crate::{
    leader::Context,
    protocol::{Call, OperationId, Reply, Request},
    state::Level,
};

/// Longer than a registrar waits for anything but the bucket, and shorter than an ingester waits.
pub const CALL_TIMEOUT: Duration = Duration::from_millis(3500);

/// Why there is no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Ask again later.
    Busy,
    /// It has answered no other call of about that size meanwhile either.
    Silent(Grant),
    /// Its node refused the connection, or does not run it.
    Gone(Grant),
}

/// Some `ids` of one batch, and whom to ask about them.
pub struct Asking<'a> {
    pub context: &'a Context,
    pub assignment: &'a Assignment,
    pub tenant: &'a Tenant,
    pub ids: &'a Arc<Ids>,
}

impl Asking<'_> {
    pub async fn hold(&self, holder: u64, version: Version) -> Result<Known, Failure> {
        let mut answers = Vec::new();
        for (_, reply) in self.ask_all(Question::Hold { holder, version }).await? {
            let Reply::Known(known) = reply else {
                return Err(Failure::Busy);
            };
            answers.push(*known);
        }
        Ok(answers.into_iter().reduce(Known::join).unwrap_or_default())
    }

    /// `None` if any id is stored. Other shards may have granted theirs, which only the `commit`'s outcome frees.
    pub async fn claim(&self, commit: OperationId) -> Result<Option<Vec<Grant>>, Failure> {
        let replies = self.ask_all(Question::Claim(commit)).await?.into_iter();
        let grants = replies.map(|(grant, reply)| match reply {
            Reply::Done(is_granted) => Ok(is_granted.then_some(grant)),
            _ => Err(Failure::Busy),
        });
        grants.collect()
    }

    async fn ask_all(&self, question: Question) -> Result<Vec<(Grant, Reply)>, Failure> {
        let (owners, count) = (&self.assignment.owners, self.context.settings.id_shards());
        if owners.len() != count && !self.ids.is_empty() {
            return Err(Failure::Busy);
        }
        let parts = owners.iter().zip(Shard::split(self.ids, count));
        let calls = parts.filter(|it| !it.1.is_empty());
        let calls =
            Vec::from_iter(calls.map(|(owner, ids)| self.ask(owner, ids, question).boxed()));
        if matches!(question, Question::Hold { .. }) || owners.iter().any(|it| it.address.is_some())
        {
            return try_join_all(calls).await;
        }
        // Here it costs no round trip to take locks in order, so that no two commits wait for each other.
        let mut replies = Vec::new();
        for call in calls {
            if !matches!(replies.push_mut(call.await?), (_, Reply::Done(true))) {
                break;
            }
        }
        Ok(replies)
    }

    async fn ask(
        &self,
        owner: &Owner,
        ids: Arc<Ids>,
        question: Question,
    ) -> Result<(Grant, Reply), Failure> {
        let Context {
            host, registrars, ..
        } = self.context;
        let size = ids.len().max(1).ilog2();
        let inquiry = Inquiry {
            to: owner.grant,
            tenant: self.tenant.clone(),
            ids,
            question,
        };
        let reply = match &owner.address {
            None => registrars.answer(&inquiry, true).await,
            Some(address) => {
                // The epoch shows that both nodes follow the same leader.
                let call = Call {
                    instance_token: 0,
                    known: Vec::new(),
                    request: Request::Inquire(Arc::new(inquiry)),
                    uploads: Vec::new(),
                    holder: None,
                    level_max: Level::NEWEST.number(),
                };
                let (sent, shard) = (host.now(), owner.grant.shard);
                let answers_others = || {
                    let as_large = (shard, size.saturating_sub(1))..(shard + 1, 0);
                    registrars
                        .replied
                        .lock()
                        .range(as_large)
                        .any(|it| *it.1 > sent)
                };
                tokio::select! {
                    biased;
                    reply = host.call(address, &call) => {
                        registrars.replied.lock().extend(reply.is_ok().then(|| ((shard, size), host.now())));
                        reply.unwrap_or(Reply::NotLeader)
                    }
                    () = registrars.until_deposed(owner.grant) => Reply::Overloaded,
                    () = sleep(CALL_TIMEOUT) => match answers_others() {
                        true => Reply::Overloaded,
                        false => return Err(Failure::Silent(owner.grant)),
                    },
                }
            }
        };
        match reply {
            Reply::Overloaded => Err(Failure::Busy),
            Reply::NotLeader => Err(Failure::Gone(owner.grant)),
            reply => Ok((owner.grant, reply)),
        }
    }
}
