//! The lists of a summary, and where a count stands among the others.
//!
//! A key is a *head* and a *tail*:
//!
//! | part | bytes | |
//! |---|--:|---|
//! | position | 2 | 12 bits of hash, by which a large summary is cut into parts |
//! | list, level | 2 | |
//! | name | 2 + n | a word, a phrase's first two tokens, or a field's value |
//! | window | 2 | its number in the day |
//! | tail | the rest | the rest of a phrase, or nothing |
//!
//! The counts under one head are a *record*. A query wants the records of one name in consecutive
//! windows, and so one range of keys.

use std::ops::RangeInclusive;

use stratum_model::{DAY, TimeRange};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Resolution, resolution::Level};

const POSITION_BITS: u32 = 12;

/// One way of counting a summary's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum List {
    /// All rows, by service and severity.
    Totals,
    /// The rows that have a token, likewise.
    Words,
    /// The rows that have a run of two to four tokens, likewise.
    Phrases,
    /// The rows that have a value in a field, likewise.
    Values,
}

impl List {
    /// As it is stored. Lists are in the order of these.
    fn number(self) -> u8 {
        match self {
            Self::Totals => 0,
            Self::Words => 1,
            Self::Phrases => 2,
            Self::Values => 3,
        }
    }

    /// The list that has its sparse counts.
    pub(crate) fn sparse(self) -> Option<Self> {
        Some(self).filter(|&it| it != Self::Totals)
    }

    /// Names that one query wants together have one position: a field's values, and the phrases
    /// that start with one word. All are in the lower half, before the segments.
    pub(crate) fn position(self, level: Level, name: &[u8]) -> u16 {
        let group = match self {
            Self::Phrases => name.split(|&byte| byte == 0).next().unwrap_or(name),
            Self::Values => &name[..=usize::from(name[0])],
            _ => name,
        };
        let seed = u64::from(self.number()) << 8 | u64::from(level.number());
        (xxh3_64_with_seed(group, seed) >> (65 - POSITION_BITS)) as u16
    }
}

/// Replaces `key` by a head.
pub(crate) fn write_head(
    key: &mut Vec<u8>,
    position: u16,
    list: List,
    level: Level,
    name: &[u8],
    window: u16,
) {
    key.clear();
    key.extend((position << (16 - POSITION_BITS)).to_be_bytes());
    key.extend([list.number(), level.number()]);
    key.extend((name.len() as u16).to_be_bytes());
    key.extend(name);
    key.extend(window.to_be_bytes());
}

/// The head and the tail. `None` if it is too short to be a key.
#[inline]
pub(crate) fn split(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let name_length = u16::from_be_bytes(*key.get(4..)?.first_chunk()?);
    key.split_at_checked(8 + usize::from(name_length))
}

/// As a catalog entry's part counts positions.
pub(crate) fn position_of(head: &[u8]) -> u32 {
    u32::from_be_bytes([head[0], head[1], 0, 0])
}

/// The counts under one name and at one level, for some whole periods of one day.
#[derive(Clone, Debug)]
pub struct Lookup {
    pub(crate) heads: RangeInclusive<Vec<u8>>,
    /// As they are stored, and how many of them make one of the query's.
    periods: RangeInclusive<u16>,
    periods_in_one: u16,
}

impl Lookup {
    /// Together these have all that a list has of a name.
    pub(crate) fn all(
        list: List,
        name: &[u8],
        resolution: Resolution,
        times: TimeRange,
    ) -> impl Iterator<Item = Self> + use<> {
        let day = TimeRange::window(times.min, DAY);
        assert!(day.covers(times), "a summary is of one day");
        let lookup = |list: List, level: Level| {
            let periods =
                level.resolution().period_of(times.min)..=level.resolution().period_of(times.max);
            let head = |period: &u16| {
                let mut head = Vec::new();
                write_head(
                    &mut head,
                    list.position(level, name),
                    list,
                    level,
                    name,
                    level.window_of(*period),
                );
                head
            };
            let heads = head(periods.start())..=head(periods.end());
            Self {
                heads,
                periods,
                periods_in_one: resolution.ticks() / level.resolution().ticks(),
            }
        };
        let sparse = list.sparse().map(|list| lookup(list, Level::Sparse));
        [lookup(list, Level::At(resolution))]
            .into_iter()
            .chain(sparse)
    }

    /// The query's period for a stored one, if it is wanted.
    #[inline]
    pub(crate) fn period(&self, stored: u16) -> Option<u16> {
        self.periods
            .contains(&stored)
            .then(|| stored / self.periods_in_one)
    }

    pub(crate) fn name(&self) -> &[u8] {
        let head = self.heads.start();
        &head[6..head.len() - 2]
    }

    /// Only an object whose part contains this can have the counts.
    pub fn position(&self) -> u32 {
        position_of(self.heads.start())
    }
}
