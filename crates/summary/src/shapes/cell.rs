//! A count with its coordinates, packed so that sorting numbers sorts cells.

/// A *tick* is ten seconds.
pub const TICKS_PER_HOUR: usize = 360;

/// From the highest bits: its window, stream, content, attributes and tick, and its rows.
///
/// Windows are lengths of time. They come first so that a query can skip blocks by time, and then
/// by stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cell(u128);

const NUMBER_MASK: u32 = (1 << 24) - 1;

impl Cell {
    /// The numbers have at most 24 bits. `tick` is of the hour.
    #[inline]
    pub fn new([stream, content, attributes]: [u32; 3], tick: u16, rows: u32) -> Self {
        let high = u64::from(stream) << 32 | u64::from(content) << 8 | u64::from(attributes >> 16);
        let low = u64::from(attributes) << 48 | u64::from(tick) << 32 | u64::from(rows);
        Self(u128::from(high) << 64 | u128::from(low))
    }

    /// `window` is below 256.
    #[inline]
    pub fn in_window(self, window: u8) -> Self {
        Self(self.0 | u128::from(window) << 120)
    }

    pub fn window(self) -> u8 {
        (self.0 >> 120) as u8
    }

    #[inline]
    pub fn stream(self) -> u32 {
        (self.0 >> 96) as u32 & NUMBER_MASK
    }

    #[inline]
    pub fn content(self) -> u32 {
        (self.0 >> 72) as u32 & NUMBER_MASK
    }

    #[inline]
    pub fn attributes(self) -> u32 {
        (self.0 >> 48) as u32 & NUMBER_MASK
    }

    #[inline]
    pub fn tick(self) -> u16 {
        (self.0 >> 32) as u16
    }

    #[inline]
    pub fn rows(self) -> u32 {
        self.0 as u32
    }

    /// Adds `other` to it if they differ only in their rows, and says whether it did.
    #[inline]
    fn absorb(&mut self, other: Self) -> bool {
        let is_same = self.0 >> 32 == other.0 >> 32;
        if is_same {
            self.0 += u128::from(other.rows());
        }
        is_same
    }

    /// Adds up neighbours that are alike.
    pub fn add_up_sorted(cells: &mut Vec<Self>) {
        cells.dedup_by(|next, last| last.absorb(*next));
    }

    /// In order, with those that are alike added up.
    ///
    /// Most meet their like in a table that fits the processor's cache, so few are left to sort.
    pub fn add_up(cells: impl Iterator<Item = Self>, expected: usize) -> Vec<Self> {
        let bits = (expected * 2).clamp(256, 1 << 16).ilog2();
        let (mut table, mut sums) = (vec![Self(0); 1 << bits], Vec::new());
        for cell in cells {
            let key =
                (cell.0 >> 64) as u64 ^ (cell.0 as u64 >> 32).wrapping_mul(0xff51_afd7_ed55_8ccd);
            let slot =
                &mut table[(key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize];
            if !slot.absorb(cell) {
                sums.extend(Some(std::mem::replace(slot, cell)).filter(|it| it.rows() > 0));
            }
        }
        sums.extend(table.into_iter().filter(|it| it.rows() > 0));
        sums.sort_unstable();
        Self::add_up_sorted(&mut sums);
        sums
    }
}
