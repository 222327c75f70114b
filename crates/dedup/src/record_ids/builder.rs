//! Gives a request its ids, a record at a time, as it is decoded.

use std::ops::Range;

use stratum_model::{Log, Nanos, Origin, Rejection, Signal, Span, Tenant};

use super::{
    Block, INSTANCE_KEY, Identity, PARTS_MAX, Part, Record, Shape, TooManyIds, UID_KEY,
    capacity_bytes, id, keyed, line, sent_time, ties, value_of,
};
use crate::{
    IdKind, Sealer, SentLines,
    digest::{Hasher, Tag},
    evidence::{Row, has_certain_times, has_identity, is_certain, shows_ticks},
};

/// The ids of so large a block take about 16 MiB.
const WAITING_ABOVE_ROWS: usize = if cfg!(test) { 2 } else { 1 << 18 };

/// Works out an [`Identity`] from a request's records, in the order in which they were sent.
pub struct IdentityBuilder {
    pub(super) hasher: Hasher,
    /// Of the blocks that have ended.
    block_hashes: Vec<u128>,
    newest: Option<Nanos>,
    pub(super) accepted_records: u32,
    /// Of one that vouches for the rest of its request.
    has_block_with_identity: bool,
    all_name_themselves: bool,
    pub(super) ties: ties::Occurrences,
    pub(super) block: Block,
    /// A very large block and all after it, which get their ids only once the request's bytes are freed.
    waiting: Vec<Block>,
    /// Of those, in all.
    waiting_bytes: usize,
    /// `None` without a key.
    pub(super) keyed: Option<keyed::Records>,
    sealer: Option<Sealer>,
    pub(super) sent_lines: SentLines,
    pub(super) identity: Identity,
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
            ties: Default::default(),
            block: Block::default(),
            waiting: Vec::new(),
            waiting_bytes: 0,
            keyed: has_idempotency_key.then(keyed::Records::default),
            sealer: None,
            sent_lines: SentLines::default(),
            identity: Identity {
                has_idempotency_key,
                key_hash,
                ..Identity::default()
            },
        }
    }

    /// From now on the logs of a block that do not name themselves have an identity only by their own certain
    /// times, and its pieces have none. A named record says nothing of the others: such a sender may repeat it on
    /// purpose, beside new events.
    pub fn require_certainty(&mut self) {
        self.identity.requires_certainty = true;
    }

    /// For a store whose nodes all count rows. Its logs get [links](Identity::links), so that their pairs may expire. Their
    /// pairs with rejected neighbours are stored, and their rows show their block whatever its order.
    pub fn link_rows(&mut self) {
        self.identity.has_links = true;
    }

    /// For a tenant that has ever masked anything. It needs the feature level of links.
    pub fn seal_with(&mut self, sealer: Sealer) {
        self.sealer = Some(sealer);
    }

    pub fn sealer(&self) -> Option<Sealer> {
        self.sealer
    }

    /// Says of the last log that a parser has made its row, which cannot give back what was sent. That row may
    /// `show_another_uid` than the log's name.
    pub fn note_rewritten(&mut self, shows_another_uid: bool) {
        if let Some(row) = self.block.rows.last_mut() {
            (row.is_findable, row.is_rewritten) = (false, true);
        }
        if shows_another_uid && self.block.records.last().is_some_and(|it| it.is_accepted) {
            self.identity.named_apart.push(self.accepted_records - 1);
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
            self.add_former_id(origin, log, uid);
        }
        let record = Record {
            hash,
            neighbourhood,
            has_time,
            is_accepted: verdict.is_ok(),
        };
        self.add(row, record);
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
        self.add(row, record);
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
            + self.sent_lines.memory_bytes()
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
        if let Some(keyed) = self.keyed {
            keyed.note_repeats(&mut self.identity, &mut self.hasher);
        }
        let identity = &mut self.identity;
        self.sent_lines.sealer = self.sealer;
        identity.sent_lines = self.sent_lines.into();
        if let Some(sealer) = self.sealer {
            identity.seal(sealer);
        }
        if !identity.refused.is_empty()
            || (0..identity.rows.len()).any(|at| identity.is_arrival(at))
        {
            identity.derive(Identity::add_places);
        }
        if identity.parts.len() > PARTS_MAX {
            return Err(TooManyIds);
        }
        self.identity.parts.shrink_to_fit();
        self.identity.rows.shrink_to_fit();
        self.identity.record_hashes.shrink_to_fit();
        self.identity.weak_blocks.shrink_to_fit();
        Ok(self.identity)
    }

    pub(super) fn add(&mut self, mut row: Row, record: Record) {
        let block = &mut self.block;
        self.accepted_records += u32::from(record.is_accepted);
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
        let sorted = is_known_in_any_order
            .then(|| block.sorted(&mut self.hasher))
            .flatten();
        if !all_name_themselves && shows_ticks(&block.rows) {
            (block.rows.iter_mut()).for_each(|row| row.is_on_a_tick = true);
        }
        let unnamed = block.rows.iter().filter(|row| !row.names_itself);
        let block_has_identity = match self.identity.requires_certainty {
            true => has_certain_times(unnamed),
            false => has_identity(&block.rows),
        };
        let has_pairs = block_has_identity && !self.identity.requires_certainty;
        let further = match has_pairs && !all_name_themselves {
            true => [
                self.one_sided_pairs(block),
                self.ties(block),
                self.rowless_pairs(block),
            ],
            false => Default::default(),
        };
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
            block_has_identity.then(|| [hash, sorted.as_ref().map_or(hash, |it| it.0)]),
        );
        if !block_has_identity || rows.is_empty() {
            let own = self.identity.rows[rows.start as usize..].iter();
            let unnamed = own.filter(|row| !row.names_itself).count();
            if !self.identity.has_idempotency_key {
                self.identity.doubtful_rows += unnamed as u32;
            }
            return match unnamed == rows.len() {
                true => Ok(()),
                false => self.add_records(block, rows.start),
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
            rows: rows.clone(),
            is_short_lived: false,
        };
        let Identity { parts, ranks, .. } = &mut self.identity;
        if !all_name_themselves {
            parts.push(part(hash, Shape::Block { refused_before }));
        }
        if let Some((hash, own_ranks)) = sorted {
            parts.push(part(hash, Shape::Sorted));
            ranks.resize(rows.start as usize, 0);
            ranks.extend(own_ranks);
        }
        self.add_records(block, rows.start)?;
        self.identity.parts.extend(further.into_iter().flatten());
        Ok(())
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
