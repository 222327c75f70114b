//! Sorted sets of ids: what a commit carries, what the leader holds in memory, and a page of a
//! segment.
//!
//! A set is stored by column. Ids that share a time form a run, whose time is stored once, so the
//! id of a record takes little more than the 16 bytes of its hash.

mod run_filter;
mod union;

use std::{
    iter::{repeat, zip},
    ops::{Index, IndexMut, Range, RangeInclusive},
};

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use stratum_model::Nanos;
use stratum_wire::{Error, convert, message};

use self::run_filter::RunFilter;
pub(crate) use self::union::Union;
use crate::{Id, IdKind, Notes, Receipt, StoredAs, stored_as::StoredAsColumns};

/// An id, with its receipt if its kind has them.
pub type Item = (Id, Option<Receipt>);

/// The id is kept until a row of this time is gone for good.
pub(crate) fn newest_row((id, receipt): &Item) -> Nanos {
    receipt.map_or_else(|| id.coarse_time_end(), |receipt| receipt.newest_row)
}

/// Its time need not be that of any row, so it expires by its age instead.
pub(crate) fn is_legacy_part((id, receipt): &Item) -> bool {
    id.is_legacy() && receipt.is_none()
}

/// Whether an index still knows it, once the rows before `dropped_before` are gone.
pub(crate) fn outlasts(item: &Item, dropped_before: Nanos) -> bool {
    newest_row(item) >= dropped_before || is_legacy_part(item)
}

/// Ids of one kind, in order and without repeats.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IdSet {
    /// Of each run.
    times: Vec<i64>,
    /// Where in `hashes` each run ends.
    ends: Vec<u32>,
    hashes: Vec<u128>,
    /// One for each hash, or none at all.
    receipts: Vec<Receipt>,
    filter: RunFilter,
}

impl IdSet {
    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        let Self {
            times,
            ends,
            hashes,
            receipts,
            ..
        } = self;
        size_of::<Self>()
            + size_of_val(&times[..])
            + size_of_val(&ends[..])
            + size_of_val(&hashes[..])
            + size_of_val(&receipts[..])
            + RunFilter::memory_bytes(self.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = Item> {
        (0..self.times.len()).flat_map(move |run| self.span(run).map(move |at| self.item(run, at)))
    }

    pub fn get(&self, id: Id) -> Option<Item> {
        let run = self.times.binary_search(&id.time).ok()?;
        let span = self.span(run);
        Some(self.item(
            run,
            span.start + self.hashes[span].binary_search(&{ id.hash }).ok()?,
        ))
    }

    pub fn contains(&self, id: Id) -> bool {
        self.get(id).is_some()
    }

    /// From the first id to the last, unless there is none.
    pub(crate) fn range(&self) -> Option<RangeInclusive<Id>> {
        let last_run = self.times.len().checked_sub(1)?;
        Some(self.item(0, 0).0..=self.item(last_run, self.len() - 1).0)
    }

    pub(crate) fn has_any_in(&self, range: RangeInclusive<Id>) -> bool {
        self.ids_in(range).next().is_some()
    }

    /// The ids within `range`.
    pub(crate) fn ids_in(&self, range: RangeInclusive<Id>) -> impl Iterator<Item = Id> {
        let first = self.times.partition_point(|&it| it < range.start().time);
        let end = self.times.partition_point(|&it| it <= range.end().time);
        (first..end).flat_map(move |run| {
            let (time, hashes) = (self.times[run], &self.hashes[self.span(run)]);
            let id = move |&hash: &u128| Id { time, hash };
            let first = hashes.partition_point(|it| id(it) < *range.start());
            let end = hashes.partition_point(|it| id(it) <= *range.end());
            hashes[first..end.max(first)].iter().map(id)
        })
    }

    /// This set's items whose ids are also in `wanted`.
    pub(crate) fn matching(&self, wanted: &Self) -> Vec<Item> {
        let first = wanted
            .times
            .partition_point(|time| Some(time) < self.times.first());
        let end = wanted
            .times
            .partition_point(|time| Some(time) <= self.times.last());
        let mut items = Vec::new();
        intersect(&self.times, &wanted.times[first..end], |run, wanted_run| {
            let hashes = &wanted.hashes[wanted.span(first + wanted_run)];
            self.find_in_run(run, hashes, |at| items.push(self.item(run, at)));
        });
        items
    }

    pub(crate) fn intersects(&self, other: &Self) -> bool {
        !self.matching(other).is_empty()
    }

    /// As [`Self::union`], but several times faster for sets without receipts.
    pub(crate) fn merged(&self, other: &Self) -> Self {
        if !self.receipts.is_empty() || !other.receipts.is_empty() {
            return Self::from_sorted(Self::union([self, other]));
        }
        let mut set = Self {
            hashes: Vec::with_capacity(self.len() + other.len()),
            ..Self::default()
        };
        for runs in self
            .runs()
            .merge_join_by(other.runs(), |a, b| a.0.cmp(&b.0))
        {
            let time = match runs {
                EitherOrBoth::Left((time, hashes)) | EitherOrBoth::Right((time, hashes)) => {
                    set.hashes.extend_from_slice(hashes);
                    time
                }
                EitherOrBoth::Both((time, left), (_, right)) => {
                    merge_hashes(left, right, &mut set.hashes);
                    time
                }
            };
            set.times.push(time);
            set.ends.push(set.hashes.len() as u32);
        }
        set
    }

    /// Divides it into `count` sets, by the number that `part_of` gives each id.
    pub(crate) fn partition(&self, count: usize, part_of: impl Fn(Id) -> usize) -> Vec<Self> {
        let mut parts = vec![Self::default(); count];
        self.iter()
            .for_each(|item| parts[part_of(item.0)].push(item));
        parts
    }

    /// Each time, with its hashes.
    pub(crate) fn runs(&self) -> impl Iterator<Item = (i64, &[u128])> {
        let runs = self.times.iter().enumerate();
        runs.map(|(run, &time)| (time, &self.hashes[self.span(run)]))
    }

    /// The items of all of `sets`, in order. An id that is in several comes once.
    pub(crate) fn union<'a>(
        sets: impl IntoIterator<Item = &'a Self>,
    ) -> impl Iterator<Item = Item> {
        without_repeats(sets.into_iter().map(Self::iter).kmerge_by(|a, b| a.0 < b.0))
    }

    /// As `from_iter`, but quicker for ids without receipts.
    pub(crate) fn from_ids(ids: impl Iterator<Item = Id>) -> Self {
        Self::from_sorted(ids.sorted_unstable().dedup().map(|id| (id, None)))
    }

    /// `items` must be in order, without repeats, and either all have receipts or none.
    pub(crate) fn from_sorted(items: impl IntoIterator<Item = Item>) -> Self {
        let mut set = Self::default();
        items.into_iter().for_each(|item| set.push(item));
        set.shrunk()
    }

    /// Sets are kept in a cache, so their spare room would be too.
    pub(crate) fn shrunk(mut self) -> Self {
        self.times.shrink_to_fit();
        self.ends.shrink_to_fit();
        self.hashes.shrink_to_fit();
        self.receipts.shrink_to_fit();
        self
    }

    /// Every value that [`newest_row`] has for its items, some only once.
    pub(crate) fn newest_rows(&self) -> impl Iterator<Item = Nanos> {
        let runs = if self.receipts.is_empty() {
            &self.times[..]
        } else {
            &[]
        };
        let of_runs = runs
            .iter()
            .map(|&time| newest_row(&(Id { time, hash: 0 }, None)));
        of_runs.chain(self.receipts.iter().map(|it| it.newest_row))
    }

    pub(crate) fn has_legacy_part(&self) -> bool {
        self.receipts.is_empty()
            && self
                .hashes
                .iter()
                .any(|&hash| Id { time: 0, hash }.is_legacy())
    }

    #[must_use]
    pub(crate) fn filtered(&self, is_kept: impl FnMut(&Item) -> bool) -> Self {
        Self::from_sorted(self.iter().filter(is_kept))
    }

    /// Its id must be above all the others.
    fn push(&mut self, (Id { time, hash }, receipt): Item) {
        if self.times.last() != Some(&time) {
            self.times.push(time);
            self.ends.push(0);
        }
        self.hashes.push(hash);
        self.receipts.extend(receipt);
        self.ends[self.times.len() - 1] = self.hashes.len() as u32;
    }

    fn span(&self, run: usize) -> Range<usize> {
        run.checked_sub(1)
            .map_or(0, |before| self.ends[before] as usize)..self.ends[run] as usize
    }

    fn item(&self, run: usize, at: usize) -> Item {
        (
            Id {
                time: self.times[run],
                hash: self.hashes[at],
            },
            self.receipts.get(at).copied(),
        )
    }
}

/// Appends the union of two sorted lists. No branch could be predicted, so it has none.
fn merge_hashes(left: &[u128], right: &[u128], out: &mut Vec<u128>) {
    let (mut at_left, mut at_right) = (0, 0);
    while let (Some(&a), Some(&b)) = (left.get(at_left), right.get(at_right)) {
        out.push(a.min(b));
        at_left += usize::from(a <= b);
        at_right += usize::from(b <= a);
    }
    out.extend_from_slice(&left[at_left..]);
    out.extend_from_slice(&right[at_right..]);
}

/// Calls `visit` with the two positions of each value that both sorted lists have. Lists of like
/// lengths are walked side by side. Otherwise it searches the longer for each of the shorter: a
/// batch has hundreds of ids at a time where most segments have one, from a clock that was wrong.
fn intersect<T: Ord>(left: &[T], right: &[T], mut visit: impl FnMut(usize, usize)) {
    if left.len().max(right.len()) <= 4 * left.len().min(right.len()) {
        let (mut at_left, mut at_right) = (0, 0);
        while let (Some(a), Some(b)) = (left.get(at_left), right.get(at_right)) {
            if a == b {
                visit(at_left, at_right);
            }
            at_left += usize::from(a <= b);
            at_right += usize::from(b <= a);
        }
        return;
    }
    let is_left_shorter = left.len() < right.len();
    let (shorter, longer) = if is_left_shorter {
        (left, right)
    } else {
        (right, left)
    };
    for (at, value) in shorter.iter().enumerate() {
        match longer.binary_search(value) {
            Ok(found) if is_left_shorter => visit(at, found),
            Ok(found) => visit(found, at),
            Err(_) => {}
        }
    }
}

impl FromIterator<Item> for IdSet {
    fn from_iter<I: IntoIterator<Item = Item>>(items: I) -> Self {
        Self::from_sorted(without_repeats(
            items.into_iter().sorted_unstable_by_key(|item| item.0),
        ))
    }
}

/// Of two receipts for one id, the later counts.
#[expect(
    clippy::result_large_err,
    reason = "`coalesce` hands back both items so"
)]
fn without_repeats(sorted: impl Iterator<Item = Item>) -> impl Iterator<Item = Item> {
    let recency = |item: &Item| item.1.map(|receipt| receipt.recency());
    sorted.coalesce(move |a, b| {
        if a.0 == b.0 {
            Ok(std::cmp::max_by_key(a, b, recency))
        } else {
            Err((a, b))
        }
    })
}

/// An [`IdSet`] as it is stored and sent. Steps are differences from the value before, which are
/// short as varints.
struct Columns {
    time_steps: Vec<i64>,
    run_lengths: Vec<u32>,
    /// The upper half of each hash, little-endian.
    upper_hashes: Bytes,
    /// The lower halves. Legacy ids have none.
    lower_hashes: Bytes,
    newest_row_steps: Vec<i64>,
    /// From the oldest row of each receipt to its newest. Legacy receipts have none.
    row_spans: Vec<i64>,
    /// Only those that say something, each with its position.
    notes: Vec<(usize, Notes)>,
    /// That part of the notes, since every line of a file has it.
    stored_as: Option<StoredAsColumns>,
}
message!(Columns {
    1 time_steps,
    2 run_lengths,
    3 upper_hashes,
    4 newest_row_steps,
    5 notes,
    6 lower_hashes,
    7 row_spans,
    8 stored_as,
});

/// The upper and the lower halves of `hashes`, little-endian.
pub(crate) fn split_hashes(hashes: impl Iterator<Item = u128> + Clone) -> [Bytes; 2] {
    [64, 0].map(|shift| {
        let halves = hashes
            .clone()
            .map(|it| ((it >> shift) as u64).to_le_bytes());
        halves.collect_vec().into_flattened().into()
    })
}

/// The inverse of [`split_hashes`]. Lower halves that are missing read as zero.
pub(crate) fn join_hashes(upper: &[u8], lower: &[u8]) -> impl Iterator<Item = u128> {
    let number = |half: &[u8; 8]| u128::from(u64::from_le_bytes(*half));
    let lower = lower.as_chunks().0.iter().map(number).chain(repeat(0));
    zip(upper.as_chunks().0, lower).map(move |(upper, lower)| number(upper) << 64 | lower)
}

convert!(IdSet as Columns, |set| set.into(), |columns| columns
    .try_into());

impl From<&IdSet> for Columns {
    fn from(set: &IdSet) -> Self {
        let notes = (set.receipts.iter()).map(|it| it.stored_as(StoredAs::default()).notes);
        let notes = notes.enumerate();
        let stored_as = (set.receipts.iter()).map(|it| (it.notes.stored_as, it.newest_row));
        let span = |receipt: &Receipt| receipt.newest_row.wrapping_sub(receipt.oldest_row);
        let [upper_hashes, lower_hashes] = split_hashes(set.hashes.iter().copied());
        Self {
            time_steps: steps(set.times.iter().copied()),
            run_lengths: (0..set.times.len())
                .map(|run| set.span(run).len() as u32)
                .collect(),
            upper_hashes,
            lower_hashes,
            newest_row_steps: steps(set.receipts.iter().map(|receipt| receipt.newest_row)),
            row_spans: set.receipts.iter().map(span).collect(),
            notes: notes.filter(|it| it.1 != Notes::default()).collect(),
            stored_as: StoredAsColumns::of(stored_as),
        }
    }
}

impl TryFrom<Columns> for IdSet {
    type Error = Error;

    fn try_from(columns: Columns) -> Result<Self, Error> {
        const MALFORMED: Error =
            Error::Malformed("a set of ids is out of order, or its columns differ in length");
        let mut end = 0u32;
        let ends = columns.run_lengths.iter().map(|&length| {
            end = end.checked_add(length).filter(|_| length > 0)?;
            Some(end)
        });
        let receipt = |(newest_row, span): (Nanos, &i64)| Receipt {
            oldest_row: newest_row.wrapping_sub(*span),
            newest_row,
            notes: Notes::default(),
        };
        let spans = columns.row_spans.iter().chain(repeat(&0));
        let mut set = Self {
            times: sums(&columns.time_steps).collect(),
            ends: ends.collect::<Option<_>>().ok_or(MALFORMED)?,
            hashes: join_hashes(&columns.upper_hashes, &columns.lower_hashes).collect(),
            receipts: zip(sums(&columns.newest_row_steps), spans)
                .map(receipt)
                .collect(),
            filter: RunFilter::default(),
        };
        for (at, notes) in columns.notes {
            set.receipts.get_mut(at).ok_or(MALFORMED)?.notes = notes;
        }
        if let Some(stored_as) = columns.stored_as {
            let all = stored_as.iter(sums(&columns.newest_row_steps));
            zip(&mut set.receipts, all).for_each(|(receipt, it)| receipt.notes.stored_as = it);
        }
        let is_sound = set.times.len() == set.ends.len()
            && end as usize == set.len()
            && [0, set.len()].contains(&set.receipts.len())
            && set.times.is_sorted_by(|a, b| a < b)
            && (0..set.times.len()).all(|run| set.hashes[set.span(run)].is_sorted_by(|a, b| a < b));
        if is_sound { Ok(set) } else { Err(MALFORMED) }
    }
}

pub(crate) fn steps(values: impl Iterator<Item = i64>) -> Vec<i64> {
    let mut last = 0;
    values
        .map(|value| value.wrapping_sub(std::mem::replace(&mut last, value)))
        .collect()
}

pub(crate) fn sums(steps: &[i64]) -> impl Iterator<Item = i64> {
    let mut sum = 0i64;
    steps.iter().map(move |&step| {
        sum = sum.wrapping_add(step);
        sum
    })
}

/// A set of ids of each kind. Index it by [`IdKind`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ids {
    requests: IdSet,
    blocks: IdSet,
    records: IdSet,
    /// Only in what an earlier release wrote.
    legacy_blocks: IdSet,
    /// For a commit: its blocks and records are short-lived, but for those among these. With `None`,
    /// all are lasting, which is never wrong.
    pub lasting: Option<IdSet>,
}
// Field 67 is the list of release 0.2, which lacks the ids of blocks and pairs. So all of that release's ids last.
message!(Ids { 1 requests, 2 legacy_blocks, 3 records, 4 blocks, 68 lasting });

impl Ids {
    pub fn from_fn(set_of: impl FnMut(IdKind) -> IdSet) -> Self {
        let [requests, blocks, records] = IdKind::ALL.map(set_of);
        Self {
            requests,
            blocks,
            records,
            legacy_blocks: IdSet::default(),
            lasting: None,
        }
    }

    /// Takes out those of a `kind`: the lasting ones, and the short-lived.
    pub(crate) fn take_families(&mut self, kind: IdKind) -> [IdSet; 2] {
        let all = std::mem::take(&mut self[kind]);
        match self.lasting.as_ref().filter(|_| kind != IdKind::Request) {
            None => [all, IdSet::default()],
            Some(lasting) if !all.intersects(lasting) => [IdSet::default(), all],
            Some(lasting) => [true, false].map(|is_lasting| {
                IdSet::from_sorted(all.iter().filter(|it| lasting.contains(it.0) == is_lasting))
            }),
        }
    }

    /// Puts legacy blocks with the records, since they have no receipts either. Returns whether
    /// there is any legacy id of a block or a record.
    pub(crate) fn gather_legacy_parts(&mut self) -> bool {
        if !self.legacy_blocks.is_empty() {
            self.records = self
                .records
                .merged(&std::mem::take(&mut self.legacy_blocks));
        }
        self.records.has_legacy_part()
    }

    /// Their families are not kept.
    #[must_use]
    pub fn merged(&self, other: &Self) -> Self {
        Self::from_fn(|kind| self[kind].merged(&other[kind]))
    }

    /// Those that have no time, and those of whole requests, which may have such records among others.
    #[must_use]
    pub fn of_records_without_a_time(&self) -> Self {
        Self::from_fn(|kind| match kind {
            IdKind::Request => self[kind].clone(),
            IdKind::Block => self[kind].filtered(|it| it.0.is_timeless()),
            IdKind::Record => IdSet::default(),
        })
    }

    pub fn intersects(&self, other: &Self) -> bool {
        (IdKind::ALL.into_iter()).any(|kind| self[kind].intersects(&other[kind]))
    }

    pub fn len(&self) -> usize {
        IdKind::ALL.map(|kind| self[kind].len()).iter().sum()
    }

    pub fn memory_bytes(&self) -> usize {
        IdKind::ALL
            .map(|kind| self[kind].memory_bytes())
            .iter()
            .sum()
    }

    pub fn is_empty(&self) -> bool {
        IdKind::ALL.into_iter().all(|kind| self[kind].is_empty()) && self.legacy_blocks.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (IdKind, Id)> {
        IdKind::ALL
            .into_iter()
            .flat_map(|kind| self[kind].iter().map(move |(id, _)| (kind, id)))
    }
}

impl Index<IdKind> for Ids {
    type Output = IdSet;

    fn index(&self, kind: IdKind) -> &IdSet {
        [&self.requests, &self.blocks, &self.records][kind as usize]
    }
}

impl IndexMut<IdKind> for Ids {
    fn index_mut(&mut self, kind: IdKind) -> &mut IdSet {
        match kind {
            IdKind::Request => &mut self.requests,
            IdKind::Block => &mut self.blocks,
            IdKind::Record => &mut self.records,
        }
    }
}

#[cfg(test)]
mod tests;
