//! The ids of a request and of its parts.
//!
//! 1. A request has an id if it has an idempotency key, or a block with an identity (`evidence`).
//! 2. A record that names itself has an id, which covers little else, so that it is known whatever a
//!    Collector adds to it. That of a line of a file covers nothing else (`line`).
//! 3. A block with an identity has an id, so that it is known in another request, unless all its
//!    records name themselves.
//! 4. So that the pieces of such a block are known if it is cut, each pair of neighbours in it has
//!    an id too. One log out of a larger block never has, since threads that log one line do get
//!    the same nanosecond.
//! 5. So that it is known if its records come in another order, a block that is out of order also
//!    has the id that it would have if it were sorted by time. It has that only if a match would be
//!    certain (`evidence`), since replicas log the same lines in different orders.
//! 6. Of two neighbours whose times are far apart, one try may refuse one and the next accept both. So
//!    each has an id for its *half* of the pair, whatever becomes of the other.
//! 7. A repeated log that states no time has ids that count its copies (`counts`).
//! 8. A record that is stored again after it was dropped may get ids that say so (`marks`).
//!
//! A record or a pair that occurs again in its block gets another id each time. So a stored one
//! cancels only one of them, and a line that is meant twice is kept twice. Under a key, records that name
//! themselves are numbered through the whole request.
//!
//! An id is short-lived only if stored rows show all that it does (`horizon`). That takes a record which names itself,
//! states its time and its service, and is stored as it was sent. Rows do not show which logs were neighbours.
//!
//! Every id covers the tenant, the signal and the key. None covers which records were refused as too
//! old or too new: a receipt tells that, or else each row has an id for its place (`holes`).

use std::ops::{Range, RangeInclusive};

use stratum_model::{
    Attributes, Log, Nanos, Origin, Rejection, Signal, Span, Tenant, Value, attribute,
};

use crate::{
    Id, IdKind, Item, Receipt, RowClass,
    digest::{Hasher, SERVICE_KEY, Tag, is_blank},
    equal_rows::EqualRow,
    evidence::{Row, has_certain_times, has_identity, is_certain, shows_ticks},
    purged_logs::PurgedLog,
};

mod counts;
mod deliveries;
mod former;
mod holes;
mod keyed;
mod marks;
mod pairs;

pub(crate) const UID_KEY: &str = "log.record.uid";
const INSTANCE_KEY: &str = "service.instance.id";
/// Of one request, so that its ids fit in a commit.
pub(crate) const PARTS_MAX: usize = 1_100_000;
/// The ids of so large a block take about 16 MiB.
const WAITING_ABOVE_ROWS: usize = if cfg!(test) { 2 } else { 1 << 18 };

/// A request cannot be stored with all its ids, and so is not stored at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its records need over {PARTS_MAX} ids, which is about one each")]
pub struct TooManyIds;

/// The ids of one request and of its parts. Its accepted records are its rows, numbered from 0.
#[derive(Clone, Debug)]
pub struct Identity {
    pub request: Option<Id>,
    /// In the order of their blocks. Within a block, pairs are in the order of their rows.
    pub parts: Vec<Part>,
    /// Rows that would be stored twice if their block came again in another request. None if there
    /// is a key.
    pub doubtful_rows: u32,
    /// In order. Empty unless stored rows have been searched.
    pub(crate) equal_rows: Vec<EqualRow>,
    /// Each row of which that search has counted the stored copies, with their number. In order.
    pub(crate) counted_rows: Vec<(u32, u32)>,
    /// The same for the first row of some `twins`, of only those copies that came in one block, or with the equals
    /// of their neighbours.
    pub(crate) copies_in_pieces: Vec<(u32, u32)>,
    /// In order. Empty unless tombstones have been searched.
    pub(crate) purged_logs: Vec<PurgedLog>,
    pub(crate) former_ids: Vec<former::FormerId>,
    pub(crate) has_idempotency_key: bool,
    /// See [`IdentityBuilder::require_certainty`].
    pub(crate) requires_certainty: bool,
    pub(crate) key_hash: Option<u64>,
    /// In order.
    weak_blocks: Vec<deliveries::WeakBlock>,
    pub(crate) rows: Vec<Row>,
    /// For each block that has rows, the row after its last.
    block_ends: Vec<u32>,
    /// For each row of a block that has pairs or a key, a hash of its record. It ends with the last such row.
    pub(crate) record_hashes: Vec<u64>,
    /// For each record that was too old or too new, the rows before it. Another try of the request
    /// may have a row for it.
    pub(crate) refused: Vec<u32>,
    /// For each row under a [`Shape::Sorted`], its place in the sorted block, where refused records
    /// count too. It ends with the last such row.
    pub(crate) ranks: Vec<u32>,
    /// The pairs that occur in several places of their block, other than in one run of equal records:
    /// the first row of each occurrence, with that of the last occurrence.
    pub(crate) scattered_pairs: Vec<(u32, u32)>,
    /// The logs without a uid that occur several times in their block: each row after the first row
    /// that equals it, in order.
    pub(crate) twins: Vec<(u32, u32)>,
    /// Under a key, the records that occur in several blocks: a hash of each with its row, in order.
    pub(crate) repeats: Vec<(u64, u32)>,
    /// The times between those of the records that were too old and too new.
    pub(crate) accepted: RangeInclusive<Nanos>,
    /// Whether this try or an earlier one has holes, so that every row has an id of its own.
    pub(crate) has_holes: bool,
    /// A stored receipt of it may have forgotten a range of rows before this time, so those are sought.
    pub(crate) forgotten_before: Nanos,
    /// See [`Self::set_dropped_rows`].
    pub(crate) dropped_rows: Vec<u32>,
    /// Empty unless it is a retry that may need them.
    pub(crate) marks: Vec<marks::Mark>,
    /// The times that were stamped on its logs as they arrived.
    pub(crate) arrivals: Range<Nanos>,
    /// Of each row. Empty unless any has a name that covers no time.
    pub(crate) classes: Vec<RowClass>,
}

/// Rows that have an id. Parts overlap: a row can be in its block and in two pairs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub kind: IdKind,
    pub id: Id,
    pub shape: Shape,
    /// Equal parts of one request cancel each other only if this differs. It tells blocks apart,
    /// since a forwarder can join a block to its own retry. But whoever gives a key has made up the
    /// request itself, and means all of it.
    pub group: u32,
    pub rows: Range<u32>,
    pub is_short_lived: bool,
}

/// What a part is, and so what it proves if its id is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// A record that names itself. It is stored.
    Named,
    /// Two neighbours. They are stored if they lie in a run of such pairs that has an identity. With
    /// one row, it is that row's half of a pair.
    Pair,
    /// The rows that its receipt covers are stored.
    Block {
        /// How many of its records come before its first row, and were refused.
        refused_before: u32,
    },
    /// The block of the part before it, with its records sorted. It proves as much as a block.
    Sorted,
    /// One record, by its place in its block or request. It is stored.
    Place {
        /// Whether a match of that block or request would be.
        is_certain: bool,
    },
    /// One of several equal logs. As many are stored as its receipt says.
    Count {
        /// How many this try has.
        copies: u32,
    },
}

impl Part {
    pub(crate) fn range(&self) -> Range<usize> {
        self.rows.start as usize..self.rows.end as usize
    }

    /// Whether its receipt tells which of its rows are stored.
    pub(crate) fn is_block(&self) -> bool {
        matches!(self.shape, Shape::Block { .. } | Shape::Sorted)
    }

    pub(crate) fn is_of_one_record(&self) -> bool {
        matches!(self.shape, Shape::Named | Shape::Place { .. })
    }

    pub(crate) fn is_count(&self) -> bool {
        matches!(self.shape, Shape::Count { .. })
    }

    /// Its id as it is first stored. `rows` are those of its request.
    pub(crate) fn item(&self, rows: &[Row]) -> Item {
        let receipt = || {
            let mut receipt = Receipt::of(&rows[self.range()]);
            if let Shape::Count { copies } = self.shape {
                receipt.notes.equal_rows = copies;
            }
            receipt
        };
        (self.id, self.kind.has_receipts().then(receipt))
    }
}

impl Identity {
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// The number of the row's block, among those that have rows.
    pub(crate) fn block_of(&self, row: usize) -> usize {
        self.block_ends.partition_point(|&end| end as usize <= row)
    }

    /// Equal records cancel each other only if this differs, as with [`Part::group`].
    pub(crate) fn group_of(&self, row: usize) -> u32 {
        match self.has_idempotency_key {
            true => 0,
            false => self.block_of(row) as u32,
        }
    }

    /// Those of `twins` that lie in the same block as the row.
    pub(crate) fn twins_in_block_of(&self, row: usize) -> &[(u32, u32)] {
        let before =
            |block| (self.twins).partition_point(|it| self.block_of(it.0 as usize) < block);
        let block = self.block_of(row);
        &self.twins[before(block)..before(block + 1)]
    }

    /// The parts that are a [`Shape::Block`].
    pub(crate) fn blocks(&self) -> impl Iterator<Item = &Part> {
        (self.parts.iter()).filter(|it| matches!(it.shape, Shape::Block { .. }))
    }

    /// How many rows the sender must be told were not stored, if the whole request is left out.
    /// `told_before` is what the try that was stored was told.
    pub fn equal_rows_of_retry(&self, told_before: u32) -> u32 {
        let rows = self.rows.len() as u32;
        if self.is_certain(&self.rows) {
            told_before.min(rows)
        } else {
            rows
        }
    }

    /// How many of the rows that are not `kept` have neither a key nor a name, and so are taken for a
    /// retry by their contents and times alone. With an empty list, no row is kept.
    pub fn rows_matched_by_times(&self, kept: &[bool]) -> u32 {
        let is_matched =
            |(at, row): &(usize, &Row)| !row.names_itself && kept.get(*at) != Some(&true);
        match self.has_idempotency_key {
            true => 0,
            false => self.rows.iter().enumerate().filter(is_matched).count() as u32,
        }
    }

    pub(crate) fn is_certain(&self, rows: &[Row]) -> bool {
        self.has_idempotency_key || is_certain(rows)
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.parts)
            + capacity_bytes(&self.equal_rows)
            + capacity_bytes(&self.counted_rows)
            + capacity_bytes(&self.purged_logs)
            + capacity_bytes(&self.former_ids)
            + capacity_bytes(&self.block_ends)
            + capacity_bytes(&self.record_hashes)
            + capacity_bytes(&self.weak_blocks)
            + capacity_bytes(&self.rows)
            + capacity_bytes(&self.refused)
            + capacity_bytes(&self.ranks)
            + capacity_bytes(&self.scattered_pairs)
            + capacity_bytes(&self.twins)
            + capacity_bytes(&self.repeats)
            + capacity_bytes(&self.dropped_rows)
            + capacity_bytes(&self.marks)
            + capacity_bytes(&self.classes)
    }
}

/// Works out an [`Identity`] from a request's records, in the order in which they were sent.
pub struct IdentityBuilder {
    hasher: Hasher,
    /// Of the blocks that have ended.
    block_hashes: Vec<u128>,
    newest: Option<Nanos>,
    accepted_records: u32,
    /// Of one that vouches for the rest of its request.
    has_block_with_identity: bool,
    all_name_themselves: bool,
    /// Whether a record was refused for a time that only a parser found in it.
    refused_a_parsed_time: bool,
    block: Block,
    /// A very large block and all after it, which get their ids only once the request's bytes are freed.
    waiting: Vec<Block>,
    /// Of those, in all.
    waiting_bytes: usize,
    /// `None` without a key.
    keyed: Option<keyed::Records>,
    identity: Identity,
}

/// The block that is being read. Its hashes of origins are made when a record first needs them.
#[derive(Default)]
struct Block {
    /// One of each for every record, whether or not it was accepted.
    rows: Vec<Row>,
    records: Vec<Record>,
    aliases: line::Aliases,
    names_instance: bool,
    states_service: bool,
    origin: OriginHashes,
}

#[derive(Default)]
pub(crate) struct OriginHashes {
    service: Option<u128>,
    resource: Option<u128>,
    scope: Option<u128>,
}

impl OriginHashes {
    fn service(&mut self, hasher: &mut Hasher, origin: &Origin) -> u128 {
        *self.service.get_or_insert_with(|| hasher.service(origin))
    }

    /// The hash of a log, and its [`Record::neighbourhood`].
    pub fn log(
        &mut self,
        hasher: &mut Hasher,
        origin: &Origin,
        log: &Log,
        uid: Option<&Value>,
    ) -> (u128, u64) {
        if let Some(uid) = uid {
            let service = *(self.service).get_or_insert_with(|| hasher.service_of_uid(origin));
            return (hasher.log_with_uid(service, uid, log), first_bytes(uid));
        }
        let resource = *self.resource.get_or_insert_with(|| hasher.resource(origin));
        let scope = *(self.scope).get_or_insert_with(|| hasher.scope(resource, origin));
        (hasher.log(scope, log), resource as u64)
    }
}

impl Block {
    /// About how many it will get. None if it shows no sign of an identity.
    fn coming_ids(&self) -> usize {
        let may_get_ids = (self.rows.last()).is_some_and(|row| row.clock != 0 || row.names_itself);
        usize::from(may_get_ids) * self.rows.len().min(PARTS_MAX)
    }

    fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.rows) + capacity_bytes(&self.records) + self.aliases.memory_bytes()
    }

    /// Any other service is chosen by a node, from what may differ between two tries.
    fn note_service(&mut self, origin: &Origin) {
        if self.rows.is_empty() {
            let service = attribute(&origin.resource, SERVICE_KEY);
            self.states_service = matches!(service, Some(Value::Text(_)));
        }
    }

    /// Of the records at these places, in this order.
    fn hash(&self, hasher: &mut Hasher, places: impl Iterator<Item = usize>) -> u128 {
        // A log with a uid may have an observed time that its own hash leaves out. It counts here,
        // since a receipt for the block goes by the times of the rows.
        let words = places.flat_map(|at| {
            let record = &self.records[at];
            let time = sent_time(&self.rows[at]).filter(|_| !record.has_time);
            std::iter::once(record.hash).chain(time.map(|time| time as u128))
        });
        hasher.combine(Tag::Block, words)
    }

    /// Its hash once it is sorted, and the place that each accepted record then has. `None` if it
    /// is sorted as it is, as most are.
    fn sorted(&self, hasher: &mut Hasher) -> Option<(u128, Vec<u32>)> {
        let key = |at: u32| {
            let (row, record) = (&self.rows[at as usize], &self.records[at as usize]);
            (sent_time(row), record.hash, at)
        };
        let places = 0..self.rows.len() as u32;
        if places.clone().is_sorted_by_key(key) {
            return None;
        }
        let mut order = Vec::from_iter(places);
        order.sort_unstable_by_key(|&at| key(at));
        let mut ranks = vec![0; order.len()];
        for (rank, &at) in (0..).zip(&order) {
            ranks[at as usize] = rank;
        }
        let mut records = self.records.iter();
        ranks.retain(|_| records.next().is_some_and(|it| it.is_accepted));
        let hash = self.hash(hasher, order.into_iter().map(|at| at as usize));
        Some((hash, ranks))
    }
}

#[derive(Clone, Copy)]
#[repr(Rust, packed(8))]
struct Record {
    hash: u128,
    /// For an id that has no time to be ordered by.
    neighbourhood: u64,
    /// Whether `hash` covers the time of its row.
    has_time: bool,
    is_accepted: bool,
}

impl IdentityBuilder {
    pub fn new(tenant: &Tenant, signal: Signal, idempotency_key: Option<&[u8]>) -> Self {
        let mut hasher = Hasher::new(tenant, signal, idempotency_key);
        let has_idempotency_key = idempotency_key.is_some();
        let key_hash = has_idempotency_key.then(|| hasher.combine(Tag::Key, []) as u64);
        Self {
            hasher,
            block_hashes: Vec::new(),
            newest: None,
            accepted_records: 0,
            has_block_with_identity: false,
            all_name_themselves: true,
            refused_a_parsed_time: false,
            block: Block::default(),
            waiting: Vec::new(),
            waiting_bytes: 0,
            keyed: has_idempotency_key.then(keyed::Records::default),
            identity: Identity {
                request: None,
                parts: Vec::new(),
                doubtful_rows: 0,
                equal_rows: Vec::new(),
                counted_rows: Vec::new(),
                copies_in_pieces: Vec::new(),
                purged_logs: Vec::new(),
                former_ids: Vec::new(),
                requires_certainty: false,
                has_idempotency_key,
                key_hash,
                weak_blocks: Vec::new(),
                rows: Vec::new(),
                block_ends: Vec::new(),
                record_hashes: Vec::new(),
                refused: Vec::new(),
                ranks: Vec::new(),
                scattered_pairs: Vec::new(),
                twins: Vec::new(),
                repeats: Vec::new(),
                accepted: Nanos::MIN..=Nanos::MAX,
                has_holes: false,
                forgotten_before: Nanos::MIN,
                dropped_rows: Vec::new(),
                marks: Vec::new(),
                arrivals: 0..0,
                classes: Vec::new(),
            },
        }
    }

    /// From now on the logs of a block that do not name themselves have an identity only by their own certain
    /// times, and its pieces have none. A named record says nothing of the others: such a sender may repeat it on
    /// purpose, beside new events.
    pub fn require_certainty(&mut self) {
        self.identity.requires_certainty = true;
    }

    /// Says of the last log that a parser has made its row, which cannot give back what was sent.
    pub fn note_rewritten(&mut self) {
        if let Some(row) = self.block.rows.last_mut() {
            row.is_findable = false;
        }
    }

    /// Must come before a record whose scope is not that of the last one.
    pub fn change_scope(&mut self) {
        self.block.origin.scope = None;
    }

    /// `log.time` is as it was sent: 0 if the log states none. `time` is that of its row.
    pub fn add_log(
        &mut self,
        origin: &Origin,
        log: &Log,
        time: Nanos,
        verdict: Result<(), Rejection>,
    ) {
        self.block.note_service(origin);
        if let Some(line) = line::Line::of(log) {
            return self.add_line(origin, &line, time, verdict);
        }
        let Self { hasher, block, .. } = self;
        if block.rows.is_empty() {
            block.names_instance = value_of(&origin.resource, INSTANCE_KEY).is_some();
        }
        let uid = value_of(&log.attributes, UID_KEY);
        let mut row = Row {
            time,
            clock: log.observed_time.unwrap_or(log.time).max(0),
            is_stamped: log.time == 0 && log.observed_time.is_none(),
            names_itself: uid.is_some(),
            names_instance: block.names_instance,
            ..Row::default()
        };
        let (hash, neighbourhood) = block.origin.log(hasher, origin, log, uid);
        let has_time = if uid.is_some() {
            log.time != 0
        } else {
            !row.is_stamped
        };
        row.is_findable = has_time && (block.states_service || row.names_itself);
        if let Some(uid) = uid.filter(|_| !block.states_service && verdict.is_ok()) {
            self.add_former_id(origin, log, uid, hash);
        }
        let record = Record {
            hash,
            neighbourhood,
            has_time,
            is_accepted: verdict.is_ok(),
        };
        self.add(row, record, verdict);
    }

    /// `time` is that of its row.
    pub fn add_span(
        &mut self,
        origin: &Origin,
        span: &Span,
        time: Nanos,
        verdict: Result<(), Rejection>,
    ) {
        let Self { hasher, block, .. } = self;
        block.note_service(origin);
        let service = block.origin.service(hasher, origin);
        let row = Row {
            time,
            clock: span.start.max(0),
            is_findable: block.states_service,
            names_itself: true,
            may_change_service: !block.states_service,
            ..Row::default()
        };
        let record = Record {
            hash: hasher.span(service, span),
            neighbourhood: 0,
            has_time: true,
            is_accepted: verdict.is_ok(),
        };
        self.add(row, record, verdict);
    }

    /// The next record begins another block, and may have another resource. A request that never
    /// calls this is one block.
    pub fn end_block(&mut self) -> Result<(), TooManyIds> {
        let must_wait = self.must_wait();
        let mut block = std::mem::take(&mut self.block);
        if !must_wait {
            return self.give_ids(block);
        }
        block.rows.shrink_to_fit();
        block.records.shrink_to_fit();
        self.waiting_bytes += block.memory_bytes();
        self.waiting.push(block);
        Ok(())
    }

    fn must_wait(&self) -> bool {
        self.block.rows.len() > WAITING_ABOVE_ROWS || !self.waiting.is_empty()
    }

    /// Hands its room on to the next block, which must not have begun.
    fn give_ids(&mut self, mut block: Block) -> Result<(), TooManyIds> {
        if !block.rows.is_empty() {
            self.add_block(&mut block)?;
        }
        (self.block.rows, self.block.records) = (block.rows, block.records);
        self.block.rows.clear();
        self.block.records.clear();
        self.block.rows.shrink_to(LARGE_LIST);
        self.block.records.shrink_to(LARGE_LIST);
        trim(&mut self.identity.parts);
        trim(&mut self.identity.rows);
        trim(&mut self.identity.record_hashes);
        Ok(())
    }

    /// For the ids that [`Self::end_block`] will give.
    pub fn bytes_to_end_block(&self) -> usize {
        usize::from(!self.must_wait()) * self.block.coming_ids() * size_of::<Part>()
    }

    /// For those that [`Self::finish`] will give.
    pub fn bytes_to_finish(&self) -> usize {
        self.coming_ids() * size_of::<Part>()
    }

    fn coming_ids(&self) -> usize {
        let blocks = self.waiting.iter().chain([&self.block]);
        blocks.map(Block::coming_ids).sum::<usize>().min(PARTS_MAX)
    }

    pub fn memory_bytes(&self) -> usize {
        self.identity.memory_bytes()
            + self.hasher.memory_bytes()
            + capacity_bytes(&self.block_hashes)
            + self.block.memory_bytes()
            + capacity_bytes(&self.waiting)
            + self.waiting_bytes
            + self.keyed.as_ref().map_or(0, keyed::Records::memory_bytes)
    }

    pub fn finish(mut self) -> Result<Identity, TooManyIds> {
        if !self.waiting.is_empty() {
            // Or a small block after the large one would double their room.
            let rows = self
                .waiting
                .iter()
                .chain([&self.block])
                .map(|it| it.rows.len())
                .sum();
            let ids = self.coming_ids();
            self.identity.parts.reserve_exact(ids);
            self.identity.rows.reserve_exact(rows);
        }
        let last = std::mem::take(&mut self.block);
        for block in std::mem::take(&mut self.waiting).into_iter().chain([last]) {
            self.give_ids(block)?;
        }
        let all_name_themselves = self.all_name_themselves && !self.block_hashes.is_empty();
        let has_id = self.identity.has_idempotency_key
            || self.has_block_with_identity
            || all_name_themselves;
        if has_id {
            let hash = self
                .hasher
                .combine(Tag::Request, self.block_hashes.drain(..));
            self.identity.request = Some(id(IdKind::Request, self.newest, hash as u64, hash));
        }
        if self.has_holes() {
            self.identity.add_places()?;
        }
        if let Some(keyed) = self.keyed {
            keyed.note_repeats(&mut self.identity, &mut self.hasher);
        }
        self.identity.add_counts(&mut self.hasher);
        self.identity.parts.shrink_to_fit();
        self.identity.rows.shrink_to_fit();
        self.identity.record_hashes.shrink_to_fit();
        self.identity.weak_blocks.shrink_to_fit();
        Ok(self.identity)
    }

    fn add(&mut self, mut row: Row, record: Record, verdict: Result<(), Rejection>) {
        self.refused_a_parsed_time |= row.is_stamped && verdict.is_err();
        let Self {
            block, identity, ..
        } = self;
        let (oldest, newest) = (*identity.accepted.start(), *identity.accepted.end());
        match verdict {
            Ok(()) => self.accepted_records += 1,
            Err(Rejection::TooOld) => {
                identity.accepted = oldest.max(row.time.saturating_add(1))..=newest;
            }
            Err(_) => identity.accepted = oldest..=newest.min(row.time.saturating_sub(1)),
        }
        row.equals_previous = (block.records.last()).is_some_and(|last| last.hash == record.hash);
        block.rows.push(row);
        block.records.push(record);
        trim(&mut block.rows);
        trim(&mut block.records);
    }

    fn add_block(&mut self, block: &mut Block) -> Result<(), TooManyIds> {
        let hash = block.hash(&mut self.hasher, 0..block.rows.len());
        let newest = block.rows.iter().filter_map(sent_time).max();
        let all_name_themselves = block.rows.iter().all(|row| row.names_itself);
        let is_known_in_any_order = !all_name_themselves && is_certain(&block.rows);
        let sorted = is_known_in_any_order.then(|| block.sorted(&mut self.hasher));
        if !all_name_themselves && shows_ticks(&block.rows) {
            (block.rows.iter_mut()).for_each(|row| row.is_on_a_tick = true);
        }
        let unnamed = block.rows.iter().filter(|row| !row.names_itself);
        let block_has_identity = match self.identity.requires_certainty {
            true => has_certain_times(unnamed),
            false => has_identity(&block.rows),
        };
        let has_pairs = block_has_identity && !self.identity.requires_certainty;
        let halves = pairs::halves(&mut self.hasher, block, has_pairs);
        self.block_hashes.push(hash);
        self.newest = self.newest.max(newest);
        self.has_block_with_identity |= block_has_identity;
        self.all_name_themselves &= all_name_themselves;

        let refused_before = block.records.iter().take_while(|it| !it.is_accepted);
        let refused_before = refused_before.count() as u32;
        self.add_aliases(block);
        let rows = self.take_accepted(block);
        (self.identity.block_ends).extend((!rows.is_empty()).then_some(rows.end));
        self.note_weakness(
            rows.clone(),
            &block.rows,
            block_has_identity.then_some(hash),
        );
        let group = if self.identity.has_idempotency_key {
            0
        } else {
            rows.start
        };
        if !block_has_identity || rows.is_empty() {
            let own = self.identity.rows[rows.start as usize..].iter();
            let unnamed = own.filter(|row| !row.names_itself).count();
            if !self.identity.has_idempotency_key {
                self.identity.doubtful_rows += unnamed as u32;
            }
            return match unnamed == rows.len() {
                true => Ok(()),
                false => self.add_records(block, halves, rows.start, group),
            };
        }
        if let Some(keyed) = &mut self.keyed {
            let logs = (rows.clone().zip(&block.records))
                .filter(|it| !self.identity.rows[it.0 as usize].names_itself);
            keyed
                .logs
                .extend(logs.map(|(row, record)| (record.hash as u64, row)));
        }
        let part = |hash: u128, shape| Part {
            kind: IdKind::Block,
            id: id(IdKind::Block, newest, hash as u64, hash),
            shape,
            group,
            rows: rows.clone(),
            is_short_lived: false,
        };
        let Identity { parts, ranks, .. } = &mut self.identity;
        if !all_name_themselves {
            parts.push(part(hash, Shape::Block { refused_before }));
        }
        if let Some((hash, own_ranks)) = sorted.flatten() {
            parts.push(part(hash, Shape::Sorted));
            ranks.resize(rows.start as usize, 0);
            ranks.extend(own_ranks);
        }
        self.add_records(block, halves, rows.start, group)
    }

    /// Makes rows of the block's accepted records, and leaves only those in `block.records`.
    fn take_accepted(&mut self, block: &mut Block) -> Range<u32> {
        let Identity { rows, refused, .. } = &mut self.identity;
        let (first_row, mut previous) = (rows.len() as u32, None);
        rows.reserve(block.rows.len());
        for (row, record) in std::iter::zip(&block.rows, &block.records) {
            if record.is_accepted {
                let equals_previous = previous.replace(record.hash) == Some(record.hash);
                rows.push(Row {
                    equals_previous,
                    ..*row
                });
            } else {
                refused.push(rows.len() as u32);
            }
        }
        block.records.retain(|record| record.is_accepted);
        first_row..rows.len() as u32
    }
}

/// A list of more items keeps little spare room.
const LARGE_LIST: usize = 1 << 16;

/// Room that doubles as it grows would be a seventh of what a request of short records holds.
fn trim<T>(list: &mut Vec<T>) {
    if list.len() > LARGE_LIST && list.capacity() > list.len() + list.len() / 4 {
        list.shrink_to(list.len() + list.len() / 8);
    }
}

fn sent_time(row: &Row) -> Option<Nanos> {
    (!row.is_stamped).then_some(row.time)
}

fn id(kind: IdKind, newest: Option<Nanos>, neighbourhood: u64, hash: u128) -> Id {
    match newest {
        Some(newest) => Id::new(kind, newest, hash),
        None => Id::timeless(neighbourhood, hash),
    }
}

/// ULIDs, UUIDs of version 7 and counters that were made together begin alike.
fn first_bytes(uid: &Value) -> u64 {
    let bytes = match uid {
        Value::Text(text) => text.as_bytes(),
        Value::Bytes(bytes) => bytes,
        Value::Int(number) => return (*number as u64) >> 16,
        _ => &[],
    };
    let mut first = [0; 8];
    let length = bytes.len().min(first.len());
    first[..length].copy_from_slice(&bytes[..length]);
    u64::from_be_bytes(first)
}

pub(crate) fn value_of<'v, 'a>(attributes: &'v Attributes<'a>, key: &str) -> Option<&'v Value<'a>> {
    attribute(attributes, key).filter(|value| !is_blank(value))
}

fn capacity_bytes<T>(list: &Vec<T>) -> usize {
    list.capacity() * size_of::<T>()
}

pub(crate) mod line;
#[cfg(test)]
pub(crate) mod tests;
