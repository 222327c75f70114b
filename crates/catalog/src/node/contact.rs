//! What a node last heard from the leader, and when.

use stratum_model::Version;
use tokio::time::Instant;

use crate::{protocol::Heartbeat, state::Revision};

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
    /// The newest version that applied an operation of this node's, with the term of the heartbeat
    /// that it had then.
    applied: Option<(Revision, u64)>,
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
    ///
    /// The epoch comes from the same reply as the version. An operation may be applied by a later
    /// leader than the last heartbeat's, even at the same address.
    pub fn revision(&self) -> Option<Revision> {
        let heartbeat = self.newest()?.heartbeat;
        let applied = self.applied.filter(|(applied, term)| {
            self.failing_since.is_none()
                && *term == heartbeat.term
                && applied.version > heartbeat.version
        });
        let Heartbeat { version, epoch, .. } = heartbeat;
        Some(applied.map_or(Revision { version, epoch }, |it| it.0))
    }

    /// No lower than any that [`Self::revision`] has given under the present leader.
    pub fn newest_version(&self) -> Version {
        let Some(Heard { heartbeat, .. }) = self.newest() else {
            return Version(0);
        };
        let applied = self.applied.filter(|it| it.1 == heartbeat.term);
        applied.map_or(heartbeat.version, |it| it.0.version.max(heartbeat.version))
    }

    /// `term` is that of the newest heartbeat before the operation was sent.
    pub fn note_applied(&mut self, applied: Revision, term: u64) {
        if self.newest().is_some_and(|it| it.heartbeat.term == term) {
            let earlier = self.applied.filter(|it| it.1 == term).map(|it| it.0);
            let later = earlier.filter(|it| it.version > applied.version);
            self.applied = Some((later.unwrap_or(applied), term));
        }
    }

    /// Whether this node has had a current list of the files.
    pub fn has_loaded(&self) -> bool {
        self.confirmed.is_some() || self.leaderless.is_some()
    }
}
