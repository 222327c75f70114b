//! Which stored rows equal those of a request, for the times at which its ids may be gone.
//!
//! 1. [`Identity::rows_to_find`] tells which of its rows lie within the [`IdHorizon`]. It adds the logs that
//!    a block has more often than its stored ids account for, whatever their age, and the records that may be
//!    stored under another service. Those are only counted.
//! 2. The caller reads the stored rows of their services and times. It turns those, and the request's
//!    own, back into records as they were sent, and takes the [`Fingerprint`] of each.
//! 3. [`EqualRows`] counts the stored ones, and notes in the identity which of its rows have equals.
//! 4. For neighbours whose equals came in one block, the caller reads the times of that block's other
//!    rows ([`Identity::gaps_to_check`]). If [`BlockTimes`] has none between, they were neighbours there too.
//!
//! Whether that makes them a retry is judged by `selection::by_rows`.
//!
//! Invariant: records with equal ids have equal fingerprints, whatever a parser has added to their rows.
//! Both are made by `digest`. `stratum-ingest`'s `equal_ids_give_equal_rows` holds that through files.

use std::collections::BTreeMap;

use ahash::{AHashMap, AHashSet};
use itertools::Itertools;
use stratum_model::{
    Delivery, Log, MINUTE, Nanos, Origin, Signal, Span, Tenant, TimeRange, Version,
};

use crate::{
    IdHorizon, Identity, Ids, Known, Part, Shape,
    digest::{Hasher, Tag},
    ledger::Ledger,
    record_ids::{OriginHashes, UID_KEY, value_of},
};

/// The rows between neighbours that lie further apart are not read.
const GAP_MAX: Nanos = MINUTE;

/// What is compared of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint {
    /// Of what the id of its record covers, and of its delivery unless that is a block's: a retry may be
    /// cut into other blocks.
    pub(crate) hash: u128,
    /// Whether the record names itself, so that `hash` covers little else.
    pub(crate) is_name: bool,
    /// As in [`Delivery::Block`].
    pub(crate) block: Option<u32>,
    is_time_observed: bool,
}

impl Fingerprint {
    /// For a log that stated no time, and whose row has its observed time instead. As with ids, that
    /// is not the log which stated that very time.
    #[must_use]
    pub fn with_time_observed(self, is_time_observed: bool) -> Self {
        Self {
            hash: self.hash ^ u128::from(self.is_time_observed != is_time_observed),
            is_time_observed,
            ..self
        }
    }

    /// As a tombstone keeps it.
    pub fn to_bytes(self) -> [u8; 21] {
        let mut bytes = [0; 21];
        bytes[..16].copy_from_slice(&self.hash.to_le_bytes());
        bytes[16..20].copy_from_slice(&self.block.unwrap_or(0).to_le_bytes());
        bytes[20] = u8::from(self.is_name)
            | u8::from(self.block.is_some()) << 1
            | u8::from(self.is_time_observed) << 2;
        bytes
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes([hash @ .., a, b, c, d, flags]: [u8; 21]) -> Self {
        Self {
            hash: u128::from_le_bytes(hash),
            is_name: flags & 1 != 0,
            is_time_observed: flags & 4 != 0,
            block: (flags & 2 != 0).then_some(u32::from_le_bytes([a, b, c, d])),
        }
    }
}

/// Takes the fingerprints of one tenant's rows.
pub struct Fingerprinter(Hasher);

impl Fingerprinter {
    pub fn new(tenant: &Tenant, signal: Signal) -> Self {
        Self(Hasher::new(tenant, signal, None))
    }

    pub fn log(&mut self, origin: &Origin, log: &Log, delivery: Option<Delivery>) -> Fingerprint {
        let uid = value_of(&log.attributes, UID_KEY);
        let (hash, _) = OriginHashes::default().log(&mut self.0, origin, log, uid);
        self.finish(hash, uid.is_some(), delivery)
    }

    pub fn span(
        &mut self,
        origin: &Origin,
        span: &Span,
        delivery: Option<Delivery>,
    ) -> Fingerprint {
        let service = self.0.service(origin);
        let hash = self.0.span(service, span);
        self.finish(hash, true, delivery)
    }

    fn finish(&mut self, record: u128, is_name: bool, delivery: Option<Delivery>) -> Fingerprint {
        let (hash, block) = match delivery {
            None => (record, None),
            Some(Delivery::Block(block)) => (record, Some(block)),
            Some(Delivery::Key(key)) => (self.0.combine(Tag::Key, [record, key.into()]), None),
            Some(Delivery::Request(request)) => {
                (self.0.combine(Tag::Request, [record, request.into()]), None)
            }
        };
        Fingerprint {
            hash,
            is_name,
            block,
            is_time_observed: false,
        }
    }
}

/// A row of a request, of which equal ones are stored.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EqualRow {
    pub row: u32,
    pub fingerprint: Fingerprint,
    /// How many.
    pub stored: u32,
    /// That of one of them, and this row's own if any has that.
    stored_block: Option<u32>,
    /// Whether the equal of the row before came just before it in that block, by their times.
    pub follows_neighbour: bool,
    /// Of the first row of a block: whether that block has just the logs which the stored one has within its
    /// times, in whatever order.
    pub fills_its_times: bool,
    /// Whether its lasting ids may be gone too.
    pub may_lack_any_id: bool,
    /// Whether any of them is a tombstone.
    pub is_purged: bool,
}

impl EqualRow {
    /// Whether an equal row came in the very block that this one is in.
    pub fn is_of_same_block(&self) -> bool {
        self.stored_block.is_some() && self.stored_block == self.fingerprint.block
    }
}

/// The stored rows that equal any of some wanted ones. It holds nothing of the others.
pub struct EqualRows {
    /// Each with the greatest of their blocks.
    counts: AHashMap<u128, (u32, Option<u32>)>,
    found: AHashSet<Fingerprint>,
    purged: AHashSet<u128>,
}

impl EqualRows {
    /// With none found yet.
    pub fn of(wanted: impl Iterator<Item = Fingerprint>) -> Self {
        let wanted = wanted.flat_map(|it| [it, it.with_time_observed(false)]);
        Self {
            counts: wanted.map(|it| (it.hash, (0, None))).collect(),
            found: AHashSet::new(),
            purged: AHashSet::new(),
        }
    }

    /// Each stored row must be added only once, so all must be of one snapshot.
    pub fn add(&mut self, stored: Fingerprint) {
        if let Some((count, block)) = self.counts.get_mut(&stored.hash) {
            (*count, *block) = (count.saturating_add(1), stored.block.max(*block));
            self.found.insert(stored);
        }
    }

    /// The same, for a row of which only a tombstone may be left.
    pub fn add_purged(&mut self, stored: Fingerprint) {
        self.add(stored);
        if self.counts.contains_key(&stored.hash) {
            self.purged.insert(stored.hash);
        }
    }

    /// Tells a `request` what was found of its `own` rows, which come in order.
    pub fn note_in(&self, request: &mut Identity, own: &[(u32, Fingerprint)], horizon: IdHorizon) {
        let equal = own.iter().filter_map(|&(row, fingerprint)| {
            let may_lack_any_id = request.rows[row as usize].time < horizon.lost.before;
            // Rows of format 4 do not say that their time was observed. Their ids last, unless they are lost.
            let unmarked = may_lack_any_id.then(|| fingerprint.with_time_observed(false));
            let (fingerprint, (stored, any_block)) = (std::iter::once(fingerprint).chain(unmarked))
                .filter_map(|it| Some((it, *self.counts.get(&it.hash)?)))
                .find(|(_, (stored, _))| *stored > 0)?;
            let own_block = fingerprint
                .block
                .filter(|_| self.found.contains(&fingerprint));
            Some(EqualRow {
                row,
                fingerprint,
                stored,
                stored_block: own_block.or(any_block),
                follows_neighbour: false,
                fills_its_times: false,
                may_lack_any_id,
                is_purged: self.purged.contains(&fingerprint.hash),
            })
        });
        let (mut equal, late) = (equal.collect_vec(), request.late_rows(horizon));
        request.counted_rows = equal.iter().map(|it| (it.row, it.stored)).collect();
        equal.retain(|it| late.binary_search(&it.row).is_ok());
        request.equal_rows = equal;
    }
}

/// The times between two neighbours of a request, or those of a whole block, whose equals came in one stored `block`.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    /// The second of the two, or the first of the block.
    pub row: u32,
    pub times: TimeRange,
    block: u32,
    is_of_block: bool,
}

/// The times of the rows of some stored blocks, as far as they lie in some [`Gap`]s.
pub struct BlockTimes(AHashMap<u32, BTreeMap<Nanos, usize>>);

impl BlockTimes {
    /// With none found yet.
    pub fn of<'a>(gaps: impl Iterator<Item = &'a Gap>) -> Self {
        Self(gaps.map(|it| (it.block, BTreeMap::new())).collect())
    }

    /// Each stored row in any of the gaps must be added once. Others may be.
    pub fn add(&mut self, block: u32, time: Nanos) {
        if let Some(times) = self.0.get_mut(&block) {
            *times.entry(time).or_default() += 1;
        }
    }

    /// Tells a `request` in which of its gaps the stored block has no row that the request lacks.
    pub fn note_in(&self, request: &mut Identity) {
        let equal = request.equal_rows.iter();
        let own = equal.counts_by(|it| (it.stored_block, request.rows[it.row as usize].time));
        let is_closed = |&Gap { times, block, .. }: &Gap| {
            let mut stored = self.0[&block].range(times.min..=times.max);
            stored.all(|(&time, count)| own.get(&(Some(block), time)) >= Some(count))
        };
        for gap in request.gaps_to_check().into_iter().filter(is_closed) {
            let at = request.equal_rows.partition_point(|it| it.row < gap.row);
            let row = &mut request.equal_rows[at];
            (row.fills_its_times, row.follows_neighbour) = (gap.is_of_block, !gap.is_of_block);
        }
    }
}

impl Identity {
    /// Must come before its ids are asked about again. A recovery may have given those rows up since.
    pub fn forget_equal_rows(&mut self) {
        (self.equal_rows, self.counted_rows) = (Vec::new(), Vec::new());
    }

    /// Those on which it depends whether a piece of a stored block is certain, in order. No two
    /// have the same row.
    pub fn gaps_to_check(&self) -> Vec<Gap> {
        let gap_of = |equal: &[EqualRow], row, is_of_block| {
            let block = equal[0].stored_block?;
            let times = equal.iter().map(|it| self.rows[it.row as usize].time);
            let (min, max) = times.clone().minmax().into_option()?;
            let is_gap = (is_of_block || times.is_sorted())
                && max.saturating_sub(min) <= GAP_MAX
                && (equal.iter())
                    .all(|it| it.stored_block == Some(block) && !it.is_of_same_block());
            is_gap.then_some(Gap {
                row,
                times: TimeRange { min, max },
                block,
                is_of_block,
            })
        };
        let mut gaps = Vec::new();
        for rows in self.blocks().map(|it| &it.rows) {
            let place = |row| self.equal_rows.partition_point(|it| it.row < row);
            let equal = &self.equal_rows[place(rows.start)..place(rows.end)];
            let has_twins = || !equal.iter().map(|it| it.fingerprint).all_unique();
            if equal.len() == rows.len() && equal.len() > 1 && !has_twins() {
                gaps.extend(gap_of(equal, rows.start, true));
            }
            let neighbours = equal.windows(2).filter(|it| it[0].row + 1 == it[1].row);
            gaps.extend(neighbours.filter_map(|it| gap_of(it, it[1].row, false)));
        }
        gaps
    }

    /// The rows for which the `known` ids do not suffice, in order.
    pub fn rows_to_find(&self, known: &Known) -> Vec<u32> {
        let mut rows = self.rows_to_locate(&known.stored);
        if known.receipt(self).is_none() {
            rows.extend(self.late_rows(known.horizon));
            rows.extend(self.rows_to_count(&known.stored));
        }
        rows.sort_unstable();
        rows.dedup();
        rows
    }

    /// How many stored rows have been found to equal this one.
    pub(crate) fn stored_copies(&self, row: usize) -> u32 {
        let place = self
            .counted_rows
            .binary_search_by_key(&row, |it| it.0 as usize);
        place.map_or(0, |at| self.counted_rows[at].1)
    }

    /// The records that are `stored`, but perhaps under another service.
    fn rows_to_locate(&self, stored: &Ids) -> Vec<u32> {
        if stored.is_empty() {
            return Vec::new();
        }
        let named = self.parts.iter().filter(|part| {
            let row = &self.rows[part.range().start];
            part.shape == Shape::Named && row.may_change_service && !row.is_stamped
        });
        let named = named.filter(|part| stored[part.kind].contains(part.id));
        named.map(|part| part.rows.start).collect()
    }

    /// The first row of each log that lies under a `stored` pair, and that its block has more often than ids show.
    fn rows_to_count(&self, stored: &Ids) -> Vec<u32> {
        if self.twins.is_empty() || stored.is_empty() {
            return Vec::new();
        }
        let is_stored = |part: &&Part| stored[part.kind].contains(part.id);
        let pairs = self.parts.iter().filter(|it| it.shape == Shape::Pair);
        let pairs = Vec::from_iter(pairs.filter(is_stored).map(Part::range));
        let mut ledger = Ledger::new(self.rows.len(), &self.twins);
        ledger.show_pairs(&pairs, |row| self.rows[row].names_itself);
        let whole = self.blocks().filter(is_stored);
        let whole = AHashSet::from_iter(whole.map(|it| self.block_of(it.range().start)));
        let is_in_doubt = |twins: &&[(u32, u32)]| {
            let first = twins[0].0 as usize;
            (1..twins.len() as u32).contains(&ledger.copies(first))
                && !self.rows[first].is_stamped
                && !whole.contains(&self.block_of(first))
        };
        let of_logs = self.twins.chunk_by(|a, b| a.0 == b.0);
        of_logs.filter(is_in_doubt).map(|it| it[0].0).collect()
    }

    /// The rows that may be stored under ids which a look-up with this `horizon` has missed, in order.
    pub fn late_rows(&self, horizon: IdHorizon) -> Vec<u32> {
        let IdHorizon { expired, lost, .. } = horizon;
        let before = expired.join(lost).before;
        if self.request.is_none() || self.rows.iter().all(|row| row.time >= before) {
            return Vec::new();
        }
        let mut has_parts = vec![false; self.rows.len()];
        for part in self.parts.iter().filter(|it| it.shape != Shape::Pair) {
            has_parts[part.range()].fill(true);
        }
        let rows = (0..).zip(&self.rows).zip(has_parts);
        let wanted = rows.filter(|((_, row), has_parts)| {
            (row.time < expired.before && row.is_findable && *has_parts)
                || (row.time < lost.before && !row.is_stamped)
        });
        wanted.map(|((at, _), _)| at).collect()
    }

    /// Whether any of its rows has passed the retention and the grace since it was accepted. Stored rows
    /// can then show no run that it is part of. The request's next try will have it refused.
    pub fn has_dropped_rows(&self, horizon: IdHorizon) -> bool {
        self.rows
            .iter()
            .any(|row| row.time < horizon.dropped_before)
    }

    /// The rows to find need only be sought in files that have rows of this version or an earlier one. So a
    /// backlog is not compared with itself.
    ///
    /// But of a log that occurs twice in its block, only a count of all its rows tells how many are stored. And a
    /// record that is known by its id may be of any age.
    pub fn newest_version_to_read(&self, known: &Known) -> Version {
        match self.twins.is_empty() && self.rows_to_locate(&known.stored).is_empty() {
            true => known.horizon.expired.join(known.horizon.lost).version,
            false => Version(u64::MAX),
        }
    }
}
