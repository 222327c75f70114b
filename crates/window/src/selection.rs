//! Which rows of a range pass a test.

use std::ops::{BitAnd, BitOr, Not, Range};

use arrow::{
    array::BooleanBufferBuilder, buffer::BooleanBuffer, util::bit_iterator::BitIndexIterator,
};

/// Testing one row costs about as much as testing so many together.
const ROWS_PER_VISIT: usize = 16;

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

    /// Those of `rows` that are in any of the lists, which number them from the start of the block.
    pub(crate) fn of_lists<'a>(lists: impl Iterator<Item = &'a [u16]>, rows: Range<usize>) -> Self {
        let mut bits = vec![0u8; rows.end.div_ceil(8)];
        for list in lists {
            for &row in list {
                if let Some(byte) = bits.get_mut(usize::from(row / 8)) {
                    *byte |= 1 << (row % 8);
                }
            }
        }
        BooleanBuffer::new(bits.into(), rows.start, rows.len()).into()
    }

    /// Its rows, numbered from the start of the block, if they are so few of `rows` that they are sooner
    /// tested one by one.
    pub(crate) fn if_few(
        &self,
        rows: &Range<usize>,
    ) -> Option<impl Iterator<Item = usize> + use<'_>> {
        let Self::Some(bits) = self else { return None };
        let (are_few, start) = (
            bits.count_set_bits() * ROWS_PER_VISIT <= rows.len(),
            rows.start,
        );
        are_few.then(|| bits.set_indices().map(move |row| start + row))
    }

    /// Takes a verdict for each row that it has, and keeps those that pass.
    pub fn narrowed(&self, verdicts: &BooleanBuffer) -> Self {
        let Self::Some(bits) = self else {
            return verdicts.clone().into();
        };
        let mut passing = BooleanBufferBuilder::new(bits.len());
        passing.append_n(bits.len(), false);
        (bits.set_indices().zip(verdicts)).for_each(|(row, it)| passing.set_bit(row, it));
        passing.finish().into()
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
