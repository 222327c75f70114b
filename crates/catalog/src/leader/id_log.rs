//! What the leader keeps for the registrars: the id log, and each shard's manifest and owner. No I/O, no clocks.
//!
//! Invariant: the ids of every commit are beneath their shard's manifest, or in an entry of the log. Owners
//! change only between two versions, so a new one is fed every commit that its predecessor granted.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use stratum_dedup::{Manifest, NextPack, Shard};
use stratum_model::Version;
use tokio::time::Instant;

use super::rows;
use crate::{
    env::Batch,
    protocol::{Change, Operation, Outcome},
    registrar::{Assignment, Feed, Grant, LogEntry, LoggedFile, Owner, Poll, ShardSet},
    state::Head,
};

#[derive(Default)]
pub struct IdLog {
    head: Arc<Head>,
    /// From the oldest that some shard has not archived, or some owner not received.
    entries: VecDeque<Arc<LogEntry>>,
    pub shards: Vec<ShardState>,
    pub hurry_through: Version,
    /// Committed in this term.
    pub records: u64,
}

pub struct ShardState {
    /// The newest that is durable.
    pub manifest: Arc<Manifest>,
    pub session: Option<Session>,
    /// Takes over before the next version.
    pub successor: Option<Owner>,
}

/// What the leader knows of one epoch's registrar.
pub struct Session {
    pub owner: Owner,
    pub heard: Instant,
    /// Whether it was not found, or has restarted.
    pub has_failed: bool,
    /// Whether it has said that it cannot answer.
    pub is_stuck: bool,
    /// Whether its node is much slower to reach than others.
    pub is_far: bool,
    /// The first and the last of the latest series of the leader's calls to it that timed out.
    pub timeouts: Option<(Instant, Instant)>,
    process: Option<u64>,
    received: Version,
    /// The latest, with its number.
    proposal: Option<(u64, Arc<Manifest>)>,
    saved: u64,
}

/// What the next version adds to the log.
pub struct NextEntry {
    assignment: Assignment,
    entry: LogEntry,
    carried: NextPack,
    records: u64,
    /// By shard.
    proposals: Vec<Option<(u64, Arc<Manifest>)>>,
}

impl IdLog {
    /// With a manifest for each shard.
    pub fn new(manifests: Vec<Manifest>, entries: Vec<LogEntry>) -> Self {
        let shard = |manifest| ShardState {
            manifest: Arc::new(manifest),
            session: None,
            successor: None,
        };
        Self {
            entries: entries.into_iter().map(Arc::new).collect(),
            shards: manifests.into_iter().map(shard).collect(),
            ..Self::default()
        }
    }

    pub fn assignment(&self) -> Assignment {
        let owners = self
            .shards
            .iter()
            .map(|it| Some(it.session.as_ref()?.owner.clone()));
        Assignment {
            owners: owners.collect::<Option<_>>().unwrap_or_default(),
        }
    }

    pub fn session(&mut self, grant: Grant) -> Option<&mut Session> {
        let session = self.shards.get_mut(grant.shard)?.session.as_mut();
        session.filter(|it| it.owner.grant == grant)
    }

    /// The ids of every commit up to this version are in segments.
    pub fn archived_through(&self) -> Version {
        let first = self.entries.iter().find(|it| !self.is_archived(it));
        first.map_or(self.head.version, |it| {
            Version(it.version.0.saturating_sub(1))
        })
    }

    fn is_archived(&self, entry: &LogEntry) -> bool {
        entry.is_archived_in(self.shards.iter().map(|it| &*it.manifest))
    }

    /// Only while every version that was written has been published.
    pub fn begin(&mut self, version: Version, now: Instant) -> NextEntry {
        for shard in &mut self.shards {
            if let Some(owner) = shard.successor.take() {
                shard.session = Some(Session {
                    owner,
                    heard: now,
                    has_failed: false,
                    is_stuck: false,
                    is_far: false,
                    timeouts: None,
                    process: None,
                    received: Version(0),
                    proposal: None,
                    saved: 0,
                });
            }
        }
        let unsaved = |shard: &ShardState| {
            let session = shard.session.as_ref()?;
            session.proposal.clone().filter(|it| it.0 > session.saved)
        };
        NextEntry {
            assignment: self.assignment(),
            proposals: self.shards.iter().map(unsaved).collect(),
            ..NextEntry::new(version)
        }
    }

    /// Once `next` is durable with this `head`, or had nothing to write.
    pub fn publish(&mut self, next: NextEntry, head: Arc<Head>) {
        self.head = head;
        self.records += next.records;
        if !next.entry.decided.is_empty() {
            self.entries.push_back(Arc::new(next.entry));
        }
        for (shard, proposal) in self.shards.iter_mut().zip(next.proposals) {
            if let Some((session, proposal)) = shard.session.as_mut().zip(proposal) {
                (session.saved, shard.manifest) = proposal;
            }
        }
        let sessions = self.shards.iter().flat_map(|it| &it.session);
        let received = sessions.map(|it| it.received).min().unwrap_or_default();
        while (self.entries.front())
            .is_some_and(|it| it.version <= received && self.is_archived(it))
        {
            self.entries.pop_front();
        }
    }

    /// Returns whether its sender is the shard's registrar. Polls may overtake each other.
    pub fn hear(&mut self, poll: &Poll, now: Instant) -> bool {
        let Some(session) = self.session(poll.grant) else {
            return false;
        };
        if *session.process.get_or_insert(poll.process) != poll.process {
            session.has_failed = true;
            return false;
        }
        session.heard = now;
        // On the leader, nothing would be gained by beginning again.
        session.is_stuck |= poll.is_failing && session.owner.address.is_some();
        session.received = session.received.max(poll.received.unwrap_or_default());
        let number = |proposal: &Option<(u64, _)>| proposal.as_ref().map(|it| it.0);
        if number(&poll.proposal) > number(&session.proposal) {
            session.proposal.clone_from(&poll.proposal);
        }
        true
    }

    pub fn has_news_for(&mut self, poll: &Poll) -> bool {
        poll.received < Some(self.head.version) || self.session(poll.grant).is_none()
    }

    /// `None` if the sender of the `poll` has been deposed.
    pub fn feed(&mut self, poll: &Poll, uptime: Duration, term: u64) -> Option<Feed> {
        let saved = self.session(poll.grant)?.saved;
        let manifest = &self.shards[poll.grant.shard].manifest;
        let after = poll.received.unwrap_or(manifest.archived_through);
        let first = self.entries.partition_point(|it| it.version <= after);
        Some(Feed {
            manifest: poll.received.is_none().then(|| manifest.clone()),
            entries: self.entries.range(first..).cloned().collect(),
            head: self.head.clone(),
            uptime,
            term,
            saved,
            hurry_through: self.hurry_through,
        })
    }
}

impl NextEntry {
    pub fn new(version: Version) -> Self {
        Self {
            assignment: Assignment::default(),
            entry: LogEntry {
                version,
                untouched: ShardSet::ALL,
                ..LogEntry::default()
            },
            carried: NextPack::default(),
            records: 0,
            proposals: Vec::new(),
        }
    }

    /// Whether a registrar that granted this `operation`'s claim has been deposed since.
    pub fn is_outdated(&self, operation: &Operation) -> bool {
        match &operation.change {
            Change::Commit { grants, .. } => !grants.iter().all(|it| self.assignment.has(*it)),
            _ => false,
        }
    }

    pub fn add(&mut self, operation: &Operation, outcome: &Outcome) {
        let may_have_claims = matches!(
            operation.change,
            Change::Commit { .. } | Change::Withdraw(_)
        );
        if may_have_claims && *outcome != Outcome::Forgotten {
            self.entry.decided.push(operation.id);
        }
        if let Outcome::Applied(_) = outcome
            && let Change::Commit {
                entry,
                ids,
                grants,
                logged_too,
                id_times,
                ..
            } = &operation.change
        {
            self.records += entry.as_ref().map_or(0, |it| it.rows);
            // The copy of an earlier release's commit has ids, and no grants.
            let shards = match grants.is_empty() && !ids.is_empty() {
                true => ShardSet::ALL,
                false => ShardSet::of(grants),
            };
            self.entry.untouched = self.entry.untouched.without(shards);
            match entry
                .clone()
                .filter(|_| ids.is_empty() && !grants.is_empty())
            {
                Some(entry) => {
                    self.entry.files.push(LoggedFile {
                        entry,
                        shards,
                        id_times: id_times.clone(),
                    });
                    self.carried.add(logged_too);
                }
                None => self.carried.add(ids),
            }
        }
    }

    /// What to write with the version, once all its operations have been added.
    pub fn seal(&mut self) -> Batch {
        self.entry.ids = Arc::new(std::mem::take(&mut self.carried).into_ids());
        let mut batch = Batch::new();
        if self.entry.untouched != ShardSet::ALL {
            let stored = LogEntry {
                decided: Vec::new(),
                ..self.entry.clone()
            };
            batch.insert(
                rows::id_pack_key(stored.version),
                Some(rows::encode(&stored)),
            );
        }
        for (shard, proposal) in Shard::all(self.proposals.len()).zip(&self.proposals) {
            let row = proposal.as_ref().map(|it| rows::encode(&*it.1));
            batch.extend(row.map(|row| (rows::id_manifest_key(shard), Some(row))));
        }
        batch
    }
}
