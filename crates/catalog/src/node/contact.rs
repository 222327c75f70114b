//! What a node last heard from the leader, and when.

use stratum_model::Version;
use tokio::time::Instant;

use crate::{naming::Ticket, protocol::Heartbeat, state::Revision};

#[derive(Clone, Copy)]
pub struct Heard {
    pub heartbeat: Heartbeat,
    pub asked: Instant,
    pub answered: Instant,
}

#[derive(Clone, Copy, Default)]
pub struct Contact {
    pub latest: Option<Heard>,
    /// The latest heartbeat whose version the replica had reached.
    pub confirmed: Option<Heard>,
    /// When a heartbeat was asked for that a peer or the lease has shown to be past the stale limit.
    pub too_old: Option<Instant>,
    /// When a call first failed, if one has since the last heartbeat.
    pub failing_since: Option<Instant>,
    /// When another node was last in touch: the leader, or if this node led, a follower.
    pub company: Option<Instant>,
    /// When this node first heard from a leader that has replaced another which it knew.
    pub takeover: Option<Instant>,
    /// What this node last read from the metadata DB itself, for want of a leader.
    pub leaderless: Option<Heard>,
    /// The last that a heartbeat had.
    pub ticket: Option<Ticket>,
    /// The newest version that applied an operation of this node's, under the leader of its heartbeats.
    applied: Option<Revision>,
}

impl Contact {
    /// From either source.
    pub fn newest(&self) -> Option<Heard> {
        let both = self.latest.into_iter().chain(self.leaderless);
        both.max_by_key(|heard| heard.answered)
    }

    /// The newest version that this node knows to be durable. A restored store may lack what was
    /// applied, and a restore makes calls fail until a heartbeat brings another term. So either of
    /// those leaves only the heartbeat's version, which each call has the leader check.
    pub fn revision(&self) -> Option<Revision> {
        let Heartbeat {
            version,
            epoch,
            term,
            ..
        } = self.newest()?.heartbeat;
        let applied = (self.applied)
            .filter(|it| self.failing_since.is_none() && it.epoch == term && it.version > version);
        Some(applied.unwrap_or(Revision { version, epoch }))
    }

    /// That revision, if this node has a ticket for it.
    pub fn revision_and_ticket(&self) -> Option<(Revision, Ticket)> {
        let (revision, ticket) = (self.revision()?, self.ticket?);
        (revision.epoch == ticket.epoch).then_some((revision, ticket))
    }

    /// No lower than any that [`Self::revision`] has given under the present leader.
    pub fn newest_version(&self) -> Version {
        let Some(Heard { heartbeat, .. }) = self.newest() else {
            return Version(0);
        };
        let applied = self.applied.filter(|it| it.epoch == heartbeat.term);
        applied.map_or(heartbeat.version, |it| it.version.max(heartbeat.version))
    }

    /// It counts only if the leader that wrote it gave the newest heartbeat.
    pub fn note_applied(&mut self, applied: Revision) {
        if self
            .newest()
            .is_some_and(|it| it.heartbeat.term == applied.epoch)
        {
            let is_later =
                |it: &Revision| it.epoch == applied.epoch && it.version > applied.version;
            self.applied = self.applied.filter(is_later).or(Some(applied));
        }
    }

    /// Whether this node has had a current list of the files.
    pub fn has_loaded(&self) -> bool {
        self.confirmed.is_some() || self.leaderless.is_some()
    }
}
