//! Merges long sorted lists of ids, a slice at a time.
//!
//! A heap of iterators costs a mispredicted branch and a copy of a whole item at each of its levels. Slices
//! are merged by column, without either.

use std::ops::Range;

use itertools::Itertools;

use super::IdSet;
use crate::Id;

/// From each list. All the slices of one step then fit in a core's cache.
const SLICE_IDS_MAX: usize = if cfg!(test) { 5 } else { 2048 };

/// Yields each id of its lists once, in order, in sets that are not empty.
pub(crate) struct Union<'a>(Vec<Cursor<'a>>);

/// What is left of a list: its `pages`, from the position `at` in the first.
struct Cursor<'a> {
    pages: &'a [IdSet],
    at: usize,
}

impl<'a> Union<'a> {
    /// Each of the `lists` has its pages in order.
    pub fn of(lists: impl IntoIterator<Item = &'a [IdSet]>) -> Self {
        Self(
            lists
                .into_iter()
                .map(|pages| Cursor { pages, at: 0 })
                .collect(),
        )
    }

    /// Splits off the ids up to `last`, and adds the `pages` to those.
    pub fn through<'b>(&'b mut self, last: Id, pages: &'b [IdSet]) -> impl Iterator<Item = IdSet> {
        let mut other = Union::of([pages]);
        std::iter::from_fn(move || {
            let bound = self
                .bound()
                .into_iter()
                .chain(other.bound())
                .min()?
                .min(last);
            united(
                self.take_through(bound)
                    .chain(other.take_through(bound))
                    .collect(),
            )
        })
    }

    /// The highest id up to which no list has more than a slice, or goes beyond its page.
    fn bound(&mut self) -> Option<Id> {
        let end_of_slice = |cursor: &mut Cursor| {
            while cursor.at == cursor.pages.first()?.len() {
                (cursor.pages, cursor.at) = (&cursor.pages[1..], 0);
            }
            let page = &cursor.pages[0];
            let last = page.len().min(cursor.at + SLICE_IDS_MAX) - 1;
            Some(page.item(page.run_at(last), last).0)
        };
        self.0.iter_mut().filter_map(end_of_slice).min()
    }

    fn take_through(&mut self, bound: Id) -> impl Iterator<Item = IdSet> {
        self.0.iter_mut().filter_map(move |cursor| {
            let page = cursor.pages.first()?;
            let taken = cursor.at..page.count_through(bound);
            (!taken.is_empty()).then(|| {
                let mut slice = IdSet::default();
                cursor.at = taken.end;
                slice.append(page, taken);
                slice
            })
        })
    }
}

impl Iterator for Union<'_> {
    type Item = IdSet;

    fn next(&mut self) -> Option<IdSet> {
        let bound = self.bound()?;
        united(self.take_through(bound).collect())
    }
}

fn united(slices: Vec<IdSet>) -> Option<IdSet> {
    if slices.len() > 2 && slices.iter().any(|it| !it.receipts.is_empty()) {
        return Some(IdSet::from_sorted(IdSet::union(&slices)));
    }
    slices.into_iter().tree_reduce(|a, b| a.merged(&b))
}

impl IdSet {
    /// Adds the ids at some `places` of an `other` set. There must be some, and all above its own.
    pub(crate) fn append(&mut self, other: &Self, places: Range<usize>) {
        for run in other.run_at(places.start)..=other.run_at(places.end - 1) {
            if self.times.last() == Some(&other.times[run]) {
                self.ends.pop();
            } else {
                self.times.push(other.times[run]);
            }
            let end = places.end.min(other.ends[run] as usize);
            self.ends.push((self.len() + end - places.start) as u32);
        }
        self.receipts
            .extend_from_slice(other.receipts.get(places.clone()).unwrap_or_default());
        self.hashes.extend_from_slice(&other.hashes[places]);
        self.filter = Default::default();
    }

    fn run_at(&self, place: usize) -> usize {
        self.ends.partition_point(|&end| end as usize <= place)
    }

    fn count_through(&self, id: Id) -> usize {
        match self.times.binary_search(&id.time) {
            Ok(run) => {
                let span = self.span(run);
                span.start + self.hashes[span].partition_point(|&it| it <= id.hash)
            }
            Err(later) => self.ends[..later].last().map_or(0, |&end| end as usize),
        }
    }
}
