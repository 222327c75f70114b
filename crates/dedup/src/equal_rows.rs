//! Compares the rows of a request with stored ones, to answer a [`Search`](crate::Search).
//!
//! 1. The caller reads the stored rows and the tombstones of the probes' services and times. It turns those, and the
//!    request's own, back into records as they were sent, and takes the [`Fingerprint`] of each.
//! 2. [`EqualRows`] counts the stored ones, and notes them in the request's [`Findings`].
//! 3. For neighbours whose ids are gone and whose equals came in one block, the caller reads the times of that block's
//!    other rows (`gaps`). If it has none between, they were neighbours there too.
//!
//! Invariant: records with equal ids have equal fingerprints, whatever a parser has added to their rows.
//! Both are made by `digest`. `stratum-ingest`'s `equal_ids_give_equal_rows` holds that through files.

mod as_sent;
mod gaps;

use std::ops::Range;

use ahash::{AHashMap, AHashSet};
use itertools::Itertools;
use stratum_model::{Delivery, Log, Origin, Signal, Span, Tenant};

pub use self::{
    as_sent::FirstLine,
    gaps::{BlockTimes, Gap},
};
use crate::{
    Depth, Findings, Identity, Probe, Sealer, Unsealed,
    digest::{Hasher, Tag},
    findings::Found,
    record_ids::{HalfLink, OriginHashes, Side, UID_KEY, value_of},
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
    /// See [`Identity::links`]. No tombstone keeps it.
    pub(crate) link: Option<u64>,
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

    /// For a stored row that has this `link`.
    #[must_use]
    pub fn with_link(self, link: Option<u64>) -> Self {
        Self { link, ..self }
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
            link: None,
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

    /// That of a masked row, whose seal has this [`record`](Sealer::record).
    pub fn sealed(&mut self, record: u128, delivery: Option<Delivery>) -> Fingerprint {
        self.finish(record, record & Sealer::IS_NAME != 0, delivery)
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
            link: None,
        }
    }
}

/// The fingerprints by which a row of a request is sought.
#[derive(Clone, Debug)]
pub struct Sought {
    row: u32,
    own: Fingerprint,
    /// With the request's key for its only delivery.
    by_key: u128,
    /// With none. The rows of release 0.1 do not show their key.
    bare: u128,
    /// What its tombstone would have for its content, whatever its delivery. `None` under a key.
    content: Option<u64>,
    /// Of a sealed request: the same as a try from before that would have stored it, and as one that masked it would.
    other_forms: Vec<Self>,
    /// Whether its copies count only if one came in its own block.
    needs_same_block: bool,
}

impl Sought {
    /// For a row with that `delivery`, of a request with that `key`. `fingerprint` gives it under any delivery.
    pub fn new(
        row: u32,
        delivery: Option<Delivery>,
        key: Option<Delivery>,
        content: impl FnOnce() -> u64,
        mut fingerprint: impl FnMut(Option<Delivery>) -> Fingerprint,
    ) -> Self {
        let own = fingerprint(delivery);
        let bare = match delivery {
            None | Some(Delivery::Block(_)) => own.hash,
            Some(_) => fingerprint(None).hash,
        };
        let by_key = match key {
            None => bare,
            _ if key == delivery => own.hash,
            _ => fingerprint(key).hash,
        };
        let content = key.is_none().then(content);
        Self {
            row,
            own,
            by_key,
            bare,
            content,
            other_forms: Vec::new(),
            needs_same_block: false,
        }
    }

    /// As [`Self::new`], for a request that is sealed. `content` and `fingerprint` are of the row with nothing masked.
    pub fn in_any_form(
        (unsealed, fingerprinter): (Unsealed, &mut Fingerprinter),
        row: u32,
        delivery: Option<Delivery>,
        key: Option<Delivery>,
        content: u64,
        mut fingerprint: impl FnMut(Option<Delivery>) -> Fingerprint,
    ) -> Self {
        let (sealer, bare) = (unsealed.sealer, fingerprint(None));
        let [old_delivery, old_key] = [delivery, key].map(|it| unsealed.delivery(it));
        let masked = |it| {
            (fingerprinter.sealed(sealer.record(bare), it))
                .with_time_observed(bare.is_time_observed)
        };
        Self {
            other_forms: vec![
                Self::new(row, old_delivery, old_key, || content, &mut fingerprint),
                Self::new(row, delivery, key, || sealer.content(content), masked),
            ],
            ..Self::new(row, delivery, key, || content, fingerprint)
        }
    }

    fn hashes(&self) -> [[u128; 2]; 3] {
        [self.own.hash, self.by_key, self.bare].map(|it| self.both(it))
    }

    /// One of its hashes, and the same as if its time had been stated. Rows of format 4 do not say that theirs was observed.
    fn both(&self, hash: u128) -> [u128; 2] {
        [hash, hash ^ u128::from(self.own.is_time_observed)]
    }
}

/// The stored rows that equal any of some sought ones. It holds nothing of the others.
pub struct EqualRows {
    /// In order.
    wanted: Vec<u128>,
    /// For the hashes of their other forms, those of `wanted` for which they count.
    aliases: AHashMap<u128, u128>,
    found: Vec<Fingerprint>,
    /// The halves of their links, or `None` for one that has no link, each with its place in `found`. In order, so that
    /// a line with many copies costs no more to look up than one with few.
    links: Vec<(Option<HalfLink>, u32)>,
    is_sorted: bool,
    /// How many of those are tombstones.
    purged: AHashMap<u128, u32>,
    purged_contents: AHashSet<u64>,
}

impl EqualRows {
    /// With none found yet.
    pub fn of<'a>(sought: impl IntoIterator<Item = &'a Sought>) -> Self {
        let (mut wanted, mut aliases) = (Vec::new(), AHashMap::new());
        for sought in sought {
            let own = sought.hashes().into_iter();
            wanted.extend(own.clone().dedup().flatten().dedup());
            for other in &sought.other_forms {
                let hashes = other.hashes().into_iter().flatten();
                aliases.extend(hashes.zip(own.clone().flatten()));
            }
        }
        wanted.sort_unstable();
        Self {
            wanted,
            aliases,
            found: Vec::new(),
            links: Vec::new(),
            is_sorted: true,
            purged: AHashMap::new(),
            purged_contents: AHashSet::new(),
        }
    }

    /// Each stored row must be added only once, so all must be of one snapshot.
    pub fn add(&mut self, stored: Fingerprint) {
        if let Some(hash) = self.wanted_hash(stored) {
            self.found.push(Fingerprint { hash, ..stored });
            self.is_sorted = false;
        }
    }

    fn wanted_hash(&self, stored: Fingerprint) -> Option<u128> {
        let hash = self.aliases.get(&stored.hash).unwrap_or(&stored.hash);
        self.wanted.binary_search(hash).is_ok().then_some(*hash)
    }

    /// The same, for a tombstone at a sought time. Until its purge has ended, its row may be added too.
    pub fn add_purged(&mut self, stored: Fingerprint, content: u64) {
        self.purged_contents.insert(content);
        self.add(stored);
        if let Some(hash) = self.wanted_hash(stored) {
            *self.purged.entry(hash).or_default() += 1;
        }
    }

    /// Does the part of [`Self::note_in`] whose time grows with the stored rows, so that another thread can.
    #[must_use]
    pub fn sorted(mut self) -> Self {
        self.sort();
        self
    }

    fn sort(&mut self) {
        if std::mem::replace(&mut self.is_sorted, true) {
            return;
        }
        self.found.sort_unstable_by_key(|it| (it.hash, it.block));
        let links = (0..).zip(&self.found).flat_map(|(place, copy)| {
            let halves = Side::BOTH.map(|side| (copy.link.map(|it| side.half_of(it)), place));
            halves.into_iter().dedup()
        });
        self.links = links.sorted_unstable().collect();
    }

    /// Answers some `probes` of a request. Those that are not among the `sought` have no stored row of their service
    /// and time.
    pub fn note_in(
        &mut self,
        findings: &mut Findings,
        request: &Identity,
        probes: &[Probe],
        sought: &[Sought],
    ) {
        self.sort();
        findings.rows.resize(request.rows.len(), Found::default());
        findings.has_gaps = false;
        for &Probe { row, depth, .. } in probes.iter().filter(|it| it.depth != Depth::AnyTombstone)
        {
            findings.rows[row as usize] = Found {
                depth,
                ..Found::default()
            };
        }
        for forms in sought.chunk_by(|a, b| a.row == b.row) {
            let found = &mut findings.rows[forms[0].row as usize];
            *found = self.found_of(request, &forms[0], found.depth);
            for form in &forms[1..] {
                let other = self.found_of(request, form, found.depth);
                if other.copies > found.copies && (other.is_of_same_block || !form.needs_same_block)
                {
                    *found = Found {
                        is_purged: found.is_purged,
                        ..other
                    };
                }
            }
        }
    }

    fn found_of(&self, request: &Identity, sought: &Sought, depth: Depth) -> Found {
        let (at, own) = (sought.row as usize, sought.own);
        let row = &request.rows[at];
        // A uid with a stated time is not the uid without one, so only a log that states none may match either.
        let hashes = sought
            .both(own.hash)
            .into_iter()
            .take(1 + usize::from(!(row.names_itself && row.is_findable)));
        let mut places = hashes
            .map(|it| self.places_of(it))
            .find(|it| !it.is_empty())
            .unwrap_or_default();
        if places.is_empty() && request.has_idempotency_key && request.is_timed_log(at) {
            let keyless = sought.both(sought.bare).map(|hash| {
                let all = self.places_of(hash);
                let count = self.found[all.clone()].partition_point(|it| it.block.is_none());
                (hash, all.start..all.start + count)
            });
            places = (keyless.into_iter())
                .find(|(hash, places)| !places.is_empty() && !self.purged.contains_key(hash))
                .map(|it| it.1)
                .unwrap_or_default();
        }
        let copies = &self.found[places.clone()];
        let is_stored = |&block: &u32| {
            copies
                .binary_search_by_key(&Some(block), |it| it.block)
                .is_ok()
        };
        let own_block = own
            .block
            .into_iter()
            .chain(request.block_hashes(at))
            .find(is_stored);
        let key = request.delivery_of_key();
        let mut links = [[false; 2]; 2];
        for side in Side::BOTH {
            for neighbour in request.neighbours(at, side) {
                let mut halves = request.halves_that_show(&neighbour, side);
                links[side as usize][usize::from(neighbour.row.is_some())] =
                    halves.any(|half| self.any_has(&places, Some(half)));
            }
        }
        let as_purged = [own.hash, sought.by_key].map(|it| sought.both(it));
        let tombstones = copies
            .first()
            .and_then(|it| self.purged.get(&it.hash))
            .copied()
            .unwrap_or(0);
        let rows = copies.len() as u32 - tombstones;
        Found {
            depth,
            // No equal log is stored after a purge, but a further occurrence of a name is.
            copies: if own.is_name {
                rows + tombstones
            } else {
                rows.max(tombstones)
            },
            hash: own.hash as u64,
            is_name: own.is_name,
            is_purged: as_purged
                .as_flattened()
                .iter()
                .any(|it| self.purged.contains_key(it))
                || (std::iter::once(sought).chain(&sought.other_forms)).any(|it| {
                    it.content
                        .is_some_and(|it| self.purged_contents.contains(&it))
                }),
            is_of_same_block: own_block.is_some(),
            links,
            lacks_link: self.any_has(&places, None),
            stored_block: (copies.last()).and_then(|last| {
                own_block
                    .or(last.block)
                    .or_else(|| BlockTimes::block_of(key?, own.resource))
            }),
            follows_last: None,
            fills_its_times: false,
        }
    }

    /// Where in `found` the copies with this `hash` are, in the order of their blocks.
    fn places_of(&self, hash: u128) -> Range<usize> {
        let start = self.found.partition_point(|it| it.hash < hash);
        start..start + self.found[start..].partition_point(|it| it.hash == hash)
    }

    /// Whether a copy in one of these `places` has that `half` in its link, or with `None` has no link.
    fn any_has(&self, places: &Range<usize>, half: Option<HalfLink>) -> bool {
        let first = (self.links).partition_point(|it| *it < (half, places.start as u32));
        (self.links.get(first)).is_some_and(|it| *it < (half, places.end as u32))
    }
}
