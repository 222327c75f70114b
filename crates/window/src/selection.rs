//! Which rows of a range pass a test.

use std::ops::{BitAnd, BitOr, Not, Range};

use arrow::{buffer::BooleanBuffer, util::bit_iterator::BitIndexIterator};

/// Rows are numbered from the start of the range. Most blocks have no match at all, or nothing else,
/// and those cost no bitmap.
#[derive(Clone, Debug)]
pub enum Selection {
    /// No row.
    None,
    /// Every row.
    All,
    /// Those whose bits are set.
    Some(BooleanBuffer),
}

impl Selection {
    /// Every row if `passes`, and otherwise none.
    pub fn all_if(passes: bool) -> Self {
        if passes { Self::All } else { Self::None }
    }

    /// Of only `rows`, which are then numbered from 0.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        match self {
            Self::Some(bits) => Self::Some(bits.slice(rows.start, rows.len())),
            all_or_none => all_or_none.clone(),
        }
    }

    /// How many of `rows` it has.
    pub fn count_in(&self, rows: Range<usize>) -> usize {
        match self {
            Self::None => 0,
            Self::All => rows.len(),
            Self::Some(bits) => {
                (bits.inner()).count_set_bits_offset(bits.offset() + rows.start, rows.len())
            }
        }
    }

    /// The first of `rows` that it has.
    pub fn first_in(&self, mut rows: Range<usize>) -> Option<usize> {
        match self {
            Self::None => None,
            Self::All => rows.next(),
            Self::Some(bits) => set_bits(bits, rows).next(),
        }
    }

    /// Visits those of `rows` that it has, in order.
    #[inline]
    pub fn for_each_in(&self, rows: Range<usize>, visit: impl FnMut(usize)) {
        match self {
            Self::None => {}
            Self::All => rows.for_each(visit),
            Self::Some(bits) => set_bits(bits, rows).for_each(visit),
        }
    }
}

#[inline]
fn set_bits(bits: &BooleanBuffer, rows: Range<usize>) -> impl Iterator<Item = usize> {
    BitIndexIterator::new(bits.values(), bits.offset() + rows.start, rows.len())
        .map(move |bit| rows.start + bit)
}

impl From<BooleanBuffer> for Selection {
    fn from(bits: BooleanBuffer) -> Self {
        match bits.set_indices().next() {
            Some(_) => Self::Some(bits),
            None => Self::None,
        }
    }
}

impl BitAnd for Selection {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        match (self, other) {
            (Self::None, _) | (_, Self::None) => Self::None,
            (Self::All, other) | (other, Self::All) => other,
            (Self::Some(one), Self::Some(other)) => (&one & &other).into(),
        }
    }
}

impl BitOr for Selection {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        match (self, other) {
            (Self::All, _) | (_, Self::All) => Self::All,
            (Self::None, other) | (other, Self::None) => other,
            (Self::Some(one), Self::Some(other)) => Self::Some(&one | &other),
        }
    }
}

impl Not for Selection {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::None => Self::All,
            Self::All => Self::None,
            Self::Some(bits) => (!&bits).into(),
        }
    }
}
