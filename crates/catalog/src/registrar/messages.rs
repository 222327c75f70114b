//! What registrars are asked, and what they and the leader tell each other.

use std::{sync::Arc, time::Duration};

use stratum_dedup::{Ids, Manifest};
use stratum_model::{Tenant, Version};
use stratum_wire::{message, oneof};

use super::log::LogEntry;
use crate::{protocol::OperationId, state::Head};

/// Names one registrar. In a commit, it says that this one has granted the claim on its part of the ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub shard: usize,
    /// Drawn at random, whenever the shard is assigned.
    pub epoch: u64,
}
message!(Grant { 1 shard, 2 epoch });

/// Where a shard's registrar runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    pub grant: Grant,
    /// `None` for the leader's own process.
    pub address: Option<String>,
}
message!(Owner { 1 grant, 2 address });

/// The owners of all shards in order, or of none. It lasts no longer than its leader.
#[derive(Clone, Debug, Default)]
pub struct Assignment {
    pub owners: Vec<Owner>,
}
message!(Assignment { 1 owners });

impl Assignment {
    /// Changes with any owner. It is zero if there is none.
    pub fn digest(&self) -> u64 {
        self.owners.iter().fold(0, |all, it| all ^ it.grant.epoch)
    }

    pub fn has(&self, grant: Grant) -> bool {
        (self.owners.get(grant.shard)).is_some_and(|it| it.grant == grant)
    }
}

/// A request to a registrar. It may safely be sent twice.
#[derive(Clone, Debug)]
pub struct Inquiry {
    pub to: Grant,
    pub tenant: Tenant,
    /// Only those of that shard.
    pub ids: Arc<Ids>,
    pub question: Question,
}
message!(Inquiry { 1 to, 2 tenant, 3 ids, 4 question });

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Question {
    /// As [`Request::Hold`](crate::protocol::Request::Hold). The answer covers every commit up to `version`.
    Hold { holder: u64, version: Version },
    /// For this commit. The answer is whether it is granted.
    Claim(OperationId),
}
oneof!(Question { 1 Hold { 1 holder, 2 version }, 2 Claim(commit) });

/// A registrar's heartbeat, which asks for more of the log.
#[derive(Clone, Debug)]
pub struct Poll {
    pub grant: Grant,
    /// Drawn by the registrar. The leader accepts only the first, since a second knows none of its claims.
    pub process: u64,
    /// The version of the last feed that it got.
    pub received: Option<Version>,
    /// The manifest to be made durable, with its number in this epoch.
    pub proposal: Option<(u64, Arc<Manifest>)>,
    /// Otherwise that waits until a version is written anyway.
    pub is_urgent: bool,
    /// Whether it has long been unable to answer, so that another node should try.
    pub is_failing: bool,
}
message!(Poll { 1 grant, 2 process, 3 received, 4 proposal, 5 is_urgent, 6 is_failing });

/// The answer to a [`Poll`]. All of it is durable.
#[derive(Clone, Debug)]
pub struct Feed {
    /// Only for a registrar that has received nothing yet.
    pub manifest: Option<Arc<Manifest>>,
    /// From there up to the `head`.
    pub entries: Vec<Arc<LogEntry>>,
    pub head: Arc<Head>,
    pub uptime: Duration,
    /// The leader's epoch, which tags the names of segments.
    pub term: u64,
    /// The number of the last proposal that is durable.
    pub saved: u64,
    /// The ids up to this version are to be archived at once, since their files are about to be deleted.
    pub hurry_through: Version,
}
message!(Feed { 1 manifest, 2 entries, 3 head, 4 uptime, 5 term, 6 saved, 7 hurry_through });
