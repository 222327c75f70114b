//! What a decision must know of stored rows, and what has been found of them.
//!
//! A decision that lacks a finding returns a [`Search`] in place of an outcome. So a row that nobody has looked for is
//! never taken to be missing.

use std::collections::{BTreeMap, BTreeSet};

use stratum_model::{Expiry, Nanos, Version};

use crate::{IdHorizon, IdKind, Identity, Known, Shape, evidence::Row, record_ids::Side};

/// How far a record is sought. From [`Self::Tombstones`] on, each takes in the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    /// Only whether its service has a tombstone at that time, of whatever content.
    #[default]
    AnyTombstone,
    Tombstones,
    /// Also in the files that are old enough for their ids to be gone. So a backlog is not compared with itself.
    OldRows,
    AllRows,
}

/// A row of a request that must be sought under its service, at a `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probe {
    pub row: u32,
    pub time: Nanos,
    pub depth: Depth,
}

/// What must be read for one request.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// In order.
    pub probes: Vec<Probe>,
    /// Whether its [`Identity::gaps_to_check`] must be read, once no probe is left.
    pub wants_gaps: bool,
}

impl Search {
    pub fn is_empty(&self) -> bool {
        self.probes.is_empty() && !self.wants_gaps
    }

    pub(crate) fn add(&mut self, row: usize, time: Nanos, depth: Depth) {
        let row = row as u32;
        self.probes.push(Probe { row, time, depth });
    }

    /// With only the deepest probe of each row.
    pub(crate) fn sorted(mut self) -> Self {
        (self.probes).sort_unstable_by_key(|it| (it.row, it.time, std::cmp::Reverse(it.depth)));
        (self.probes).dedup_by_key(|it| (it.row, it.time, it.depth == Depth::AnyTombstone));
        self.wants_gaps &= self.probes.is_empty();
        self
    }
}

impl Depth {
    /// Only files that have rows of this version or an earlier one need be read. With `None`, only tombstones.
    pub fn newest_version(self, horizon: IdHorizon) -> Option<Version> {
        match self {
            Self::AnyTombstone | Self::Tombstones => None,
            Self::OldRows => Some(horizon.expired.join(horizon.lost).version),
            Self::AllRows => Some(Version(u64::MAX)),
        }
    }
}

/// The stored equals of one row. A purged row and its tombstone are one copy.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Found {
    /// How far it has been sought.
    pub depth: Depth,
    pub copies: u32,
    /// Enough of their fingerprint to tell the rows of one request apart.
    pub hash: u64,
    /// Whether that fingerprint is of a name.
    pub is_name: bool,
    /// Whether a tombstone has its content and its key, whatever request that came in.
    pub is_purged: bool,
    /// Whether a copy came in the very block that this row is in.
    pub is_of_same_block: bool,
    /// By side, whether a copy has a link to its rejected neighbour, and to its accepted one.
    pub links: [[bool; 2]; 2],
    /// Whether any copy has no link.
    pub lacks_link: bool,
    /// That of a copy, as [`crate::BlockTimes::block_of`] has it, and the row's own if any has that.
    pub stored_block: Option<u32>,
    /// Whether the request has all that the stored block has between the times of the last equal row and this one.
    /// `None` if that is unknown.
    pub follows_last: Option<bool>,
    /// Of the first row of a block: whether that block has just the logs which the stored one has within its times.
    pub fills_its_times: bool,
}

impl Found {
    pub fn is_linked_to(self, side: Side, is_accepted: bool) -> bool {
        self.links[side as usize][usize::from(is_accepted)]
    }
}

/// The answers to one request's searches. They hold only beside the answer about ids that came before them.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// By row. It ends with the last that has been sought.
    pub(crate) rows: Vec<Found>,
    pub(crate) tombstone_times: BTreeMap<(u32, Nanos), bool>,
    /// The rows that may have been purged as another release read them.
    purged_as_sent: BTreeSet<u32>,
    /// Whether its gaps have been read, or given up as too many.
    pub(crate) has_gaps: bool,
    /// That of the other rows.
    least_depth: Depth,
}

impl Findings {
    /// Those of a store without rows.
    pub(crate) fn of_empty_store() -> Self {
        Self {
            least_depth: Depth::AllRows,
            ..Self::default()
        }
    }

    pub(crate) fn of(&self, row: usize) -> Found {
        let depth = self.least_depth;
        let mut found = (self.rows.get(row).copied()).unwrap_or(Found {
            depth,
            ..Found::default()
        });
        found.is_purged |= self.purged_as_sent.contains(&(row as u32));
        found
    }

    pub(crate) fn has_tombstone_at(&self, row: usize, time: Nanos) -> Option<bool> {
        self.tombstone_times.get(&(row as u32, time)).copied()
    }

    pub(crate) fn has_any_equal(&self) -> bool {
        self.rows.iter().any(|it| it.copies > 0 || it.is_purged) || !self.purged_as_sent.is_empty()
    }

    /// For `rows` whose lines a tombstone has, or may have, whatever was made of them.
    pub fn note_purged_as_sent(&mut self, rows: &[u32]) {
        self.purged_as_sent.extend(rows);
    }

    /// The answer to a probe of the depth [`Depth::AnyTombstone`].
    pub fn note_tombstone(&mut self, probe: Probe, is_there: bool) {
        self.tombstone_times
            .insert((probe.row, probe.time), is_there);
    }

    /// For gaps that no later try could read either. No piece is then certain by them.
    pub fn give_up_gaps(&mut self) {
        self.has_gaps = true;
    }
}

impl Row {
    /// A record that its row names is known by that name, purged or not.
    pub(crate) fn may_equal_a_tombstone(&self, horizon: IdHorizon) -> bool {
        self.time < horizon.purged_before
            && (!self.is_stamped || self.is_rewritten)
            && !(self.names_itself && self.is_findable)
    }
}

impl Identity {
    /// What the `findings` lack whichever ids are stored: the rows whose ids may be gone, and those that may be purged.
    pub(crate) fn first_search(
        &self,
        findings: &Findings,
        known: &Known,
        floors: &[Expiry],
    ) -> Search {
        let (horizon, mut search) = (known.horizon, Search::default());
        let before = (horizon.expired.before)
            .max(horizon.lost.before)
            .max(horizon.purged_before);
        if self.rows.iter().all(|it| it.time >= before) || known.covers(self) {
            return search;
        }
        // For each row in a block with an id, whether that stands for it.
        let (mut is_covered, is_shared) = (vec![None; self.rows.len()], self.shared_rows());
        for block in self.parts.iter().filter(|it| it.is_block()) {
            let receipt = known.stored[IdKind::Block]
                .get(block.id)
                .and_then(|it| it.1);
            for at in block.range() {
                let covers = !is_shared[at] && receipt.is_some_and(|it| it.covers(&self.rows[at]));
                is_covered[at] = is_covered[at].max(Some(covers));
            }
        }
        let has_ids =
            self.request.is_some() || self.parts.iter().any(|it| it.shape == Shape::Named);
        for (at, row) in self
            .rows
            .iter()
            .enumerate()
            .filter(|it| is_covered[it.0] != Some(true))
        {
            let expired = match row.names_itself || self.has_links {
                true => horizon.expired,
                false => horizon.expired_pairs(),
            };
            let may_have_expired = row.time < expired.before
                && row.is_findable
                && (row.names_itself || is_covered[at].is_some());
            let depth = match may_have_expired
                || has_ids && row.time < horizon.lost.before && !row.is_stamped
            {
                // A dropped row may have been stored again since, under the id of the first.
                true if self.is_under_a_floor(at, floors) => Depth::AllRows,
                true => Depth::OldRows,
                false if row.may_equal_a_tombstone(horizon) => Depth::Tombstones,
                false => continue,
            };
            if findings.of(at).depth < depth {
                search.add(at, row.time, depth);
            }
        }
        // A line that is joined to another may have been purged as a log of its own, at its own time.
        let count = search.probes.len();
        for line in self.sent_lines.lines.iter().filter(|it| it.is_accepted) {
            let at = line.row as usize;
            if let Some(time) = line
                .time
                .filter(|it| *it != self.rows[at].time && *it < horizon.purged_before)
                && findings.has_tombstone_at(at, time).is_none()
            {
                search.add(at, time, Depth::AnyTombstone);
            }
        }
        if search.probes.len() > count {
            search.sorted()
        } else {
            search
        }
    }

    /// Whether any of its rows has passed the retention and the grace since it was accepted. Stored rows
    /// can then show no run that it is part of. The request's next try will have it rejected.
    pub fn has_dropped_rows(&self, horizon: IdHorizon) -> bool {
        self.rows
            .iter()
            .any(|row| row.time < horizon.dropped_before)
    }
}
