//! Which stored rows equal those of a request, for the times at which its ids may be gone.
//!
//! 1. [`Identity::rows_to_find`] tells which of its rows lie within the [`IdHorizon`]. It adds the logs that
//!    a block has more often than its stored ids account for, whatever their age, and the records that may be
//!    stored under another service. Those are only counted.
//! 2. The caller reads the stored rows of their services and times. It turns those, and the request's
//!    own, back into records as they were sent, and takes the [`Fingerprint`] of each.
//! 3. [`EqualRows`] counts the stored ones, and notes in the identity which of its rows have equals.
//! 4. For neighbours whose equals came in one block, the caller reads the times of that block's other
//!    rows (`gaps`). If it has none between, they were neighbours there too.
//!
//! Whether that makes them a retry is judged by `selection::by_rows`.
//!
//! Invariant: records with equal ids have equal fingerprints, whatever a parser has added to their rows.
//! Both are made by `digest`. `stratum-ingest`'s `equal_ids_give_equal_rows` holds that through files.

mod gaps;

use ahash::AHashSet;
use itertools::Itertools;
use stratum_model::{Delivery, Log, Nanos, Origin, Signal, Span, Tenant, Version};

pub use self::gaps::{BlockTimes, Gap};
use crate::{
    IdHorizon, IdKind, Identity, Ids, Known, Part, Shape,
    digest::{Hasher, Tag},
    ledger::Ledger,
    purged_logs::PurgedLog,
    record_ids::{OriginHashes, UID_KEY, value_of},
};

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
    /// Only under a key, for [`BlockTimes::block_of`]. No tombstone keeps it.
    pub(crate) resource: u32,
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
            resource: 0,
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
        let has_key = matches!(delivery, Some(Delivery::Key(_)));
        Fingerprint {
            resource: if has_key { self.resource(origin) } else { 0 },
            ..self.finish(hash, uid.is_some(), delivery)
        }
    }

    /// Enough of its hash to tell those of one request apart.
    pub fn resource(&mut self, origin: &Origin) -> u32 {
        self.0.resource(origin) as u32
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
            resource: 0,
        }
    }
}

/// A late row of a request, of which equal ones are stored.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EqualRow {
    pub row: u32,
    /// Enough of its fingerprint to tell the rows of one request apart.
    pub hash: u64,
    /// As in [`Fingerprint`].
    pub is_name: bool,
    /// How many.
    pub stored: u32,
    /// That of one of them, as [`BlockTimes::block_of`] has it, and this row's own if any has that.
    stored_block: Option<u32>,
    /// Whether an equal row came in the very block that this one is in.
    pub is_of_same_block: bool,
    /// Whether the request has all that the stored block has between the times of the last equal row and this one.
    /// `None` if that is unknown.
    pub follows_last: Option<bool>,
    /// Of the first row of a block: whether that block has just the logs which the stored one has within its
    /// times, in whatever order.
    pub fills_its_times: bool,
    /// Whether its lasting ids may be gone too.
    pub may_lack_any_id: bool,
    /// Whether any of them is a tombstone.
    pub is_purged: bool,
}

/// The stored rows that equal any of some wanted ones. It holds nothing of the others.
pub struct EqualRows {
    /// In order.
    wanted: Vec<u128>,
    found: Vec<Fingerprint>,
    is_sorted: bool,
    purged: AHashSet<u128>,
}

impl EqualRows {
    /// With none found yet.
    pub fn of(wanted: impl Iterator<Item = Fingerprint>) -> Self {
        let wanted = wanted.flat_map(|it| [it.hash, it.with_time_observed(false).hash]);
        Self {
            wanted: wanted.dedup().sorted_unstable().collect(),
            found: Vec::new(),
            is_sorted: true,
            purged: AHashSet::new(),
        }
    }

    /// Each stored row must be added only once, so all must be of one snapshot.
    pub fn add(&mut self, stored: Fingerprint) {
        if self.wanted.binary_search(&stored.hash).is_ok() {
            self.found.push(stored);
            self.is_sorted = false;
        }
    }

    /// The same, for a row of which only a tombstone may be left.
    pub fn add_purged(&mut self, stored: Fingerprint) {
        self.add(stored);
        if self.wanted.binary_search(&stored.hash).is_ok() {
            self.purged.insert(stored.hash);
        }
    }

    /// In the order of their blocks.
    fn copies_of(&self, row: Fingerprint) -> &[Fingerprint] {
        let rest = &self.found[self.found.partition_point(|it| it.hash < row.hash)..];
        &rest[..rest.partition_point(|it| it.hash == row.hash)]
    }

    /// Tells a `request` what was found of some of its `own` rows. They come in order, and after those of any
    /// earlier call.
    pub fn note_in(
        &mut self,
        request: &mut Identity,
        own: &[(u32, Fingerprint)],
        horizon: IdHorizon,
    ) {
        self.sort();
        let late = request.late_rows(horizon);
        let key = request.key_hash.map(Delivery::Key);
        for &(row, own) in own {
            let may_lack_any_id = request.rows[row as usize].time < request.lost_before(horizon);
            let mut copies = self.copies_of(own);
            // Rows of format 4 do not say that their time was observed. Their ids last, unless they are lost.
            if copies.is_empty() && (may_lack_any_id || request.has_timeless_former_id(row)) {
                copies = self.copies_of(own.with_time_observed(false));
            }
            let (Some(last), stored) = (copies.last(), copies.len() as u32) else {
                continue;
            };
            request.counted_rows.push((row, stored));
            if late.binary_search(&row).is_err() {
                continue;
            }
            let is_own = |_: &u32| {
                copies
                    .binary_search_by_key(&own.block, |it| it.block)
                    .is_ok()
            };
            let own_block = own.block.filter(is_own);
            request.equal_rows.push(EqualRow {
                row,
                hash: last.hash as u64,
                is_name: own.is_name,
                stored,
                stored_block: own_block
                    .or(last.block)
                    .or_else(|| BlockTimes::block_of(key?, own.resource)),
                is_of_same_block: own_block.is_some(),
                follows_last: None,
                fills_its_times: false,
                may_lack_any_id,
                is_purged: self.purged.contains(&last.hash),
            });
        }
        request.equal_rows.shrink_to_fit();
        let twins = request.twins.chunk_by(|a, b| a.0 == b.0);
        let counts = twins.map(|it| (it[0].0, self.copies_in_pieces(request, it, own)));
        let counts = counts.filter(|it| it.1 > 0).collect_vec();
        request.copies_in_pieces.extend(counts);
    }

    /// The same for [`Identity::logs_that_may_be_purged`], once their tombstones and nothing else have been added.
    pub fn note_purged_in(&mut self, request: &mut Identity, own: &[(u32, Fingerprint)]) {
        for &(row, own) in own {
            if let tombstones @ 1.. = self.count(own) {
                let hash = own.hash as u64;
                (request.purged_logs).push(PurgedLog {
                    row,
                    hash,
                    tombstones,
                });
            }
        }
    }

    /// How many equal a `row`, even if they do not say that their time was observed.
    pub fn count(&mut self, row: Fingerprint) -> u32 {
        self.sort();
        let copies = [row, row.with_time_observed(false)].map(|it| self.copies_of(it).len());
        copies[0].max(copies[1]) as u32
    }

    fn sort(&mut self) {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.found.sort_unstable_by_key(|it| (it.hash, it.block));
        }
    }

    /// An equal log that came apart from all the others may be another event, so it is not counted.
    fn copies_in_pieces(
        &self,
        request: &Identity,
        twins: &[(u32, u32)],
        own: &[(u32, Fingerprint)],
    ) -> u32 {
        let of_row = |row| Some(own[own.binary_search_by_key(&row, |it| it.0).ok()?].1);
        let Some(log) = of_row(twins[0].0) else {
            return 0;
        };
        let block = request.block_of(twins[0].0 as usize);
        let neighbours = twins
            .iter()
            .flat_map(|it| [it.1.saturating_sub(1), it.1 + 1]);
        let neighbours = neighbours.filter(|&row| request.block_of(row as usize) == block);
        let neighbours = neighbours
            .filter_map(of_row)
            .filter(|it| it.hash != log.hash)
            .unique();
        let theirs = AHashSet::from_iter(
            neighbours
                .flat_map(|it| self.copies_of(it))
                .map(|it| it.block),
        );
        let by_block = self.copies_of(log).chunk_by(|a, b| a.block == b.block);
        let beside = by_block.clone().filter(|it| theirs.contains(&it[0].block));
        by_block
            .map(<[_]>::len)
            .fold(beside.flatten().count(), Ord::max) as u32
    }
}

impl Identity {
    /// Must come before its ids are asked about again. A recovery may have given those rows up since.
    pub fn forget_equal_rows(&mut self) {
        (self.equal_rows, self.counted_rows, self.copies_in_pieces) = Default::default();
        self.purged_logs = Vec::new();
    }

    /// Must follow each answer about its ids, which has these `stored` ones.
    pub fn heed_forgotten_rows(&mut self, stored: &Ids) {
        let blocks = self
            .parts
            .iter()
            .filter(|it| it.is_block())
            .map(|it| (it.kind, it.id));
        let ids = blocks.chain(self.request.map(|id| (IdKind::Request, id)));
        let times = ids.filter_map(|(kind, id)| stored[kind].get(id)?.1?.forgotten_before());
        self.forgotten_before = times.max().unwrap_or(Nanos::MIN);
    }

    /// Rows before this time may have lost any of their ids.
    fn lost_before(&self, horizon: IdHorizon) -> Nanos {
        horizon.lost.before.max(self.forgotten_before)
    }

    /// The rows for which the `known` ids do not suffice, in order.
    pub fn rows_to_find(&self, known: &Known) -> Vec<u32> {
        let mut rows = self.rows_to_locate(&known.stored);
        if known.receipt(self).is_none() {
            rows.extend(self.late_rows(known.horizon));
            rows.extend(self.twins_to_count(&known.stored));
            rows.extend(self.repeats_to_count(&known.stored));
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
        (named.map(|part| part.rows.start))
            .chain(self.rows_under_former_ids(stored))
            .collect()
    }

    /// The first row of each log that lies under a `stored` pair, and that its block has more often than ids show.
    /// Also the neighbours of its copies.
    fn twins_to_count(&self, stored: &Ids) -> Vec<u32> {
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
        let rows = of_logs.filter(is_in_doubt).flatten();
        let rows = rows.flat_map(|&(first, row)| [first, row.saturating_sub(1), row + 1]);
        rows.filter(|&row| self.rows.get(row as usize).is_some_and(|it| !it.is_stamped))
            .collect()
    }

    /// The first row of each record that several blocks under a key have, if any part of them is `stored`.
    fn repeats_to_count(&self, stored: &Ids) -> Vec<u32> {
        if self.repeats.is_empty() || !self.parts.iter().any(|it| stored[it.kind].contains(it.id)) {
            return Vec::new();
        }
        let rows = self.repeated_records().map(|it| it[0].1);
        rows.filter(|&row| !self.rows[row as usize].is_stamped)
            .collect()
    }

    /// The rows that may be stored under ids which a look-up with this `horizon` has missed, in order.
    pub fn late_rows(&self, horizon: IdHorizon) -> Vec<u32> {
        let (expired, lost_before) = (horizon.expired, self.lost_before(horizon));
        let before = expired.before.max(lost_before);
        let has_ids = self.request.is_some() || !self.parts.is_empty();
        if !has_ids || self.rows.iter().all(|row| row.time >= before) {
            return Vec::new();
        }
        let mut has_parts = vec![false; self.rows.len()];
        for part in self.parts.iter().filter(|it| it.shape != Shape::Pair) {
            has_parts[part.range()].fill(true);
        }
        let rows = (0..).zip(&self.rows).zip(has_parts);
        let wanted = rows.filter(|((_, row), has_parts)| {
            let expired = match row.names_itself {
                true => expired,
                false => horizon.expired_pairs(),
            };
            (row.time < expired.before && row.is_findable && *has_parts)
                || (row.time < lost_before && !row.is_stamped)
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
        match self.twins.is_empty()
            && self.repeats.is_empty()
            && self.forgotten_before == Nanos::MIN
            && self.rows_to_locate(&known.stored).is_empty()
        {
            true => known.horizon.expired.join(known.horizon.lost).version,
            false => Version(u64::MAX),
        }
    }
}
