//! Where a reader has got to. A cursor holds all that is needed to go on, so any node can.
//!
//! Rows have no ids, and any number may share a time. But within one snapshot they have one order,
//! by time, then for logs as they arrived, and then by every column shown. In it only
//! rows that look the same can change places. So a place is a time, and how many of that time's rows
//! were given already. Where those are many, it also names the last of them, so that the next page need not hold them all to count them off.

use std::{fmt, str::FromStr};

use itertools::Itertools;
use schemars::JsonSchema;
use serde::Deserialize;
use stratum_model::{Nanos, SnapshotNumber, TimeRange};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    #[default]
    Newest,
    Oldest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub snapshot: SnapshotNumber,
    /// The range of the first page, which says where relations look for spans on every page.
    pub asked: TimeRange,
    /// Those that are left.
    pub times: TimeRange,
    /// Rows of the first of those times.
    pub skip: u32,
    pub last: Option<LastRow>,
    /// See [`crate::Search::language_version`].
    pub language_version: u32,
    /// An earlier page was partial, so rows may have been passed over.
    pub follows_partial: bool,
}

/// The last of the rows that a cursor skips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastRow {
    /// Of its values.
    pub digest: u128,
    /// How many of those rows have the same, with itself.
    pub copies: u32,
}

impl Cursor {
    /// The place after a page whose rows had these times.
    pub fn after(self, page: &[Nanos], order: Order) -> Self {
        let Some(&last) = page.last() else {
            return self;
        };
        let times = match order {
            Order::Newest => TimeRange {
                max: last,
                ..self.times
            },
            Order::Oldest => TimeRange {
                min: last,
                ..self.times
            },
        };
        let tied = page.iter().rev().take_while(|&&time| time == last).count() as u32;
        Self {
            times,
            skip: tied.saturating_add(if times == self.times { self.skip } else { 0 }),
            ..self
        }
    }

    /// How many rows to give of a partial page that had these times, and the place after those.
    ///
    /// The next page may read rows that this one could not, so a count among the rows of one time would be wrong
    /// there. The page ends before its last time instead, or if it has no other, the rest of that is passed over.
    pub fn after_partial(self, page: &[Nanos], order: Order) -> (usize, Self) {
        let before_last = page
            .iter()
            .take_while(|&it| Some(it) != page.last())
            .count();
        let given = if before_last > 0 {
            before_last
        } else {
            page.len()
        };
        let mut times = self.times;
        match (page[..given].last(), order) {
            (Some(last), Order::Newest) => times.max = last - 1,
            (Some(last), Order::Oldest) => times.min = last + 1,
            (None, _) => times = TimeRange::EMPTY,
        }
        let next = Self {
            times,
            skip: 0,
            last: None,
            follows_partial: true,
            ..self
        };
        (given, next)
    }
}

/// A tail follows the catalog's versions, not times, so a late record is not behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TailCursor {
    /// All that had arrived by this version was given.
    pub after: SnapshotNumber,
    /// The place among later arrivals, if they did not fit one page.
    pub within: Option<Cursor>,
}

#[derive(Debug, thiserror::Error)]
#[error("this is not a cursor: pass the `next` of an earlier answer from the same route")]
pub struct NotACursor;

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{}_{}_{}_{}_{}_{}",
            self.snapshot,
            self.asked.min,
            self.asked.max,
            self.times.min,
            self.times.max,
            self.skip
        )?;
        if self.language_version > 0 {
            write!(formatter, "v{}", self.language_version)?;
        }
        if let Some(last) = self.last {
            write!(formatter, "~{:x}~{}", last.digest, last.copies)?;
        }
        formatter.write_str(if self.follows_partial { "p" } else { "" })
    }
}

impl FromStr for Cursor {
    type Err = NotACursor;

    fn from_str(text: &str) -> Result<Self, NotACursor> {
        let (text, follows_partial) = (text.trim_end_matches('p'), text.ends_with('p'));
        let (text, last) = match text.split('~').collect_array() {
            Some([text, digest, copies]) => {
                let digest = u128::from_str_radix(digest, 16).map_err(|_| NotACursor)?;
                let copies = part(copies)?;
                (text, Some(LastRow { digest, copies }))
            }
            None => (text, None),
        };
        let (text, language_version) = text.split_once('v').unwrap_or((text, "0"));
        let [snapshot, from, to, min, max, skip] =
            text.split('_').collect_array().ok_or(NotACursor)?;
        let times = TimeRange {
            min: part(min)?,
            max: part(max)?,
        };
        Ok(Self {
            snapshot: SnapshotNumber(part(snapshot)?),
            asked: TimeRange {
                min: part(from)?,
                max: part(to)?,
            },
            times,
            skip: part(skip)?,
            last,
            language_version: part(language_version)?,
            follows_partial,
        })
    }
}

impl fmt::Display for TailCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.after)?;
        self.within
            .map_or(Ok(()), |within| write!(formatter, ".{within}"))
    }
}

impl FromStr for TailCursor {
    type Err = NotACursor;

    fn from_str(text: &str) -> Result<Self, NotACursor> {
        let (after, within) = text
            .split_once('.')
            .map_or((text, None), |(after, within)| (after, Some(within)));
        Ok(Self {
            after: SnapshotNumber(part(after)?),
            within: within.map(str::parse).transpose()?,
        })
    }
}

fn part<T: FromStr>(text: &str) -> Result<T, NotACursor> {
    text.parse().map_err(|_| NotACursor)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pages_give_each_row_once(times in prop::collection::vec(0..6i64, 0..60), limit in 1..9usize, newest: bool) {
            let order = if newest { Order::Newest } else { Order::Oldest };
            let rows = times.into_iter().sorted_by_key(|&time| if newest { -time } else { time }).enumerate();
            let (rows, mut seen) = (rows.collect_vec(), Vec::<(usize, Nanos)>::new());
            let mut cursor = Cursor { snapshot: SnapshotNumber(1), asked: TimeRange::ALL, times: TimeRange { min: 0, max: 5 }, skip: 0, last: None, language_version: 1, follows_partial: false };
            for _ in 0..=rows.len() {
                let left = rows.iter().filter(|(_, time)| cursor.times.contains(*time));
                let page = left.skip(cursor.skip as usize).take(limit).collect_vec();
                let next = cursor.after(&page.iter().map(|(_, time)| *time).collect_vec(), order);
                cursor = next.to_string().parse().unwrap();
                seen.extend(page);
            }
            prop_assert_eq!(seen, rows);
        }

        /// Each page lacks the rows of its own lost files.
        #[test]
        fn partial_pages_give_no_row_twice_and_mark_the_later_ones(times in prop::collection::vec(0..6i64, 0..60), lost in prop::collection::vec(0..6usize, 70), limit in 1..9usize) {
            let rows = times.into_iter().sorted().enumerate().collect_vec();
            let (mut seen, mut was_partial) = (Vec::<(usize, Nanos)>::new(), false);
            let mut cursor = Cursor { snapshot: SnapshotNumber(1), asked: TimeRange::ALL, times: TimeRange { min: 0, max: 5 }, skip: 0, last: None, language_version: 0, follows_partial: false };
            for lost in lost {
                let left = rows.iter().filter(|(row, time)| cursor.times.contains(*time) && row % 3 != lost);
                let page = left.skip(cursor.skip as usize).take(limit).collect_vec();
                let times = page.iter().map(|(_, time)| *time).collect_vec();
                let (given, next) = match lost < 3 {
                    true => cursor.after_partial(&times, Order::Oldest),
                    false => (page.len(), cursor.after(&times, Order::Oldest)),
                };
                (cursor, was_partial) = (next.to_string().parse().unwrap(), was_partial || lost < 3);
                prop_assert_eq!(cursor.follows_partial, was_partial);
                seen.extend(page[..given].iter().copied());
            }
            prop_assert!(seen.is_sorted_by(|a, b| a < b));
        }
    }
}
