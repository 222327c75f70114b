//! How many rows have each rounded value: the state of a percentile.
//!
//! Each power of ten is cut into 170 buckets, at round numbers. A value on an edge stays as it is,
//! and so does an integer below 1,000. Any other becomes the middle of its bucket:
//!
//! ```text
//! 200 ms ─▶ 200 ms      203.7 ms ─▶ 203.75 ms      503 ─▶ 503      0.1234 ─▶ 0.123
//! ```
//!
//! Most values are durations, and those buckets are the ones that summaries count by. So whole
//! numbers are known by their [`DurationBucket`], and are counted in pages of neighbouring buckets once they are many.
//!
//! As bytes, a state is pairs of varints, in no order. The first is one more than the step from the last
//! bucket, or 0 and then the eight bytes of a float. The second is the count.

use std::sync::LazyLock;

use prost::encoding::{decode_varint, encode_varint};
use stratum_summary::DurationBucket;

/// Within a power of ten, scaled to start at 1,000: from where on buckets have each width.
const WIDTHS: [(f64, f64); 4] = [(5000.0, 100.0), (2500.0, 50.0), (2000.0, 25.0), (0.0, 20.0)];
/// Such as a status or a count of retries.
const EXACT_INTEGERS_BELOW: f64 = 1000.0;

/// Fewer counts take less room in a list than in pages, and are not worth sorting.
const LISTED_MIN: usize = 32;
/// Edges and the buckets between them alternate, and most clocks hit only one of the two kinds. So a page
/// has every other bucket.
const PAGE_BUCKETS: usize = 32;
/// For all the buckets that there are.
const PAGES_MAX: usize = 202;

/// A rounded value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rounded {
    Bucket(DurationBucket),
    /// By its bits.
    Float(u64),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Histogram {
    pages: Option<Box<Pages>>,
    /// All other counts. A value may come several times, unless it is among the first `sorted`.
    listed: Vec<(Rounded, u64)>,
    sorted: usize,
}

#[derive(Clone, Debug)]
struct Pages {
    /// For each page that there could be, its place in `counts`, or one beyond them.
    places: [u8; PAGES_MAX],
    counts: Vec<[u64; PAGE_BUCKETS]>,
}

impl Pages {
    /// A bucket's page, and its place there.
    #[inline]
    fn locate(DurationBucket(number): DurationBucket) -> (usize, usize) {
        let (pair, side) = (usize::from(number / 2), usize::from(number % 2));
        (pair / PAGE_BUCKETS * 2 + side, pair % PAGE_BUCKETS)
    }

    #[inline]
    fn get_mut(&mut self, bucket: DurationBucket) -> Option<&mut u64> {
        let (page, at) = Self::locate(bucket);
        let place = usize::from(*self.places.get(page)?);
        Some(&mut self.counts.get_mut(place)?[at])
    }

    fn add(&mut self, bucket: DurationBucket, rows: u64) {
        if self.get_mut(bucket).is_none() {
            self.places[Self::locate(bucket).0] = self.counts.len() as u8;
            self.counts.push([0; PAGE_BUCKETS]);
        }
        *self.get_mut(bucket).expect("it has a page") += rows;
    }

    /// Those that have rows, in order.
    fn counts(&self) -> Vec<(Rounded, u64)> {
        let mut all = vec![(Rounded::Float(0), 0); self.counts.len() * PAGE_BUCKETS + 1];
        let (pairs, mut length) = (self.places.as_chunks::<2>().0.iter(), 0);
        for (first, pair) in (0..).step_by(2 * PAGE_BUCKETS).zip(pairs) {
            let pages = pair.map(|it| self.counts.get(usize::from(it)));
            for at in (0..2 * PAGE_BUCKETS).take_while(|_| pages.iter().any(Option::is_some)) {
                if let Some(page) = pages[at % 2] {
                    // Without a branch, which would be mispredicted for half of them.
                    all[length] = (
                        Rounded::Bucket(DurationBucket((first + at) as u16)),
                        page[at / 2],
                    );
                    length += usize::from(page[at / 2] > 0);
                }
            }
        }
        all.truncate(length);
        all
    }
}

impl Default for Pages {
    fn default() -> Self {
        Self {
            places: [u8::MAX; PAGES_MAX],
            counts: Vec::new(),
        }
    }
}

impl Rounded {
    #[inline]
    pub fn of(value: f64) -> Self {
        let integer = value as i64;
        match (0..1 << 53).contains(&integer) && integer as f64 == value {
            true => Self::Bucket(DurationBucket::of(integer)),
            false => Self::Float(rounded(value).to_bits()),
        }
    }

    pub fn value(self) -> f64 {
        static OF_BUCKETS: LazyLock<Vec<f64>> = LazyLock::new(|| {
            let middles = DurationBucket::all().map(|it| it.middle().unwrap_or(0));
            middles.map(|it| rounded(it as f64)).collect()
        });
        match self {
            Self::Bucket(bucket) => OF_BUCKETS[usize::from(bucket.0)],
            Self::Float(bits) => f64::from_bits(bits),
        }
    }
}

fn rounded(value: f64) -> f64 {
    let size = value.abs();
    if !(1e-300..1e300).contains(&size) || size < EXACT_INTEGERS_BELOW && size.fract() == 0.0 {
        // Adding 0 makes -0 and 0 one.
        return value + 0.0;
    }
    let exponent = size.log10().floor() as i32 - 3;
    // The power is exact, where its inverse would not be.
    let power = 10f64.powi(exponent.abs());
    let unscaled = |scaled: f64| {
        if exponent < 0 {
            scaled / power
        } else {
            scaled * power
        }
    };
    let scaled = if exponent < 0 {
        size * power
    } else {
        size / power
    };
    let (_, width) = WIDTHS
        .into_iter()
        .find(|&(from, _)| scaled >= from)
        .unwrap_or(WIDTHS[3]);
    // The logarithm of a value just under a power of ten may round up to it.
    let width = if scaled < 1000.0 { 10.0 } else { width };
    let start = (scaled / width).floor() * width;
    if size == unscaled(start) || size == unscaled(start + width) {
        return value;
    }
    unscaled(start + width / 2.0).copysign(value)
}

impl Histogram {
    /// Keeps `heap_bytes` up to date, which is a sum of [`Self::heap_bytes`].
    #[inline]
    pub fn add(&mut self, value: Rounded, rows: u64, heap_bytes: &mut usize) {
        match self.place_of(value) {
            Some(count) => *count += rows,
            None => self.add_elsewhere(value, rows, heap_bytes),
        }
    }

    /// Likewise, all the counts of a state.
    pub fn merge(&mut self, state: &[u8], heap_bytes: &mut usize) {
        read_state(state).for_each(|(value, rows)| self.add(value, rows, heap_bytes));
    }

    #[inline(never)]
    fn add_elsewhere(&mut self, value: Rounded, rows: u64, heap_bytes: &mut usize) {
        *heap_bytes -= self.heap_bytes();
        match (value, &mut self.pages) {
            (Rounded::Bucket(bucket), Some(pages)) => pages.add(bucket, rows),
            _ => self.listed.push((value, rows)),
        }
        if self.listed.len() >= 2 * self.sorted + LISTED_MIN {
            self.tidy();
        }
        *heap_bytes += self.heap_bytes();
    }

    #[inline]
    fn place_of(&mut self, value: Rounded) -> Option<&mut u64> {
        let Rounded::Bucket(bucket) = value else {
            return None;
        };
        self.pages.as_mut()?.get_mut(bucket)
    }

    /// Leaves each value once: a bucket in its page, and a float in order.
    fn tidy(&mut self) {
        self.listed.retain(|&(value, rows)| {
            let Rounded::Bucket(bucket) = value else {
                return true;
            };
            self.pages.get_or_insert_default().add(bucket, rows);
            false
        });
        self.listed.sort_unstable_by_key(|it| it.0);
        self.listed.dedup_by(|next, last| {
            last.1 += if next.0 == last.0 { next.1 } else { 0 };
            next.0 == last.0
        });
        self.sorted = self.listed.len();
    }

    pub fn heap_bytes(&self) -> usize {
        let of_pages = |it: &Pages| size_of::<Pages>() + it.counts.capacity() * PAGE_BUCKETS * 8;
        self.pages.as_deref().map_or(0, of_pages)
            + self.listed.capacity() * size_of::<(Rounded, u64)>()
    }

    /// In no order. A value may come several times.
    pub fn counts(&self) -> Vec<(Rounded, u64)> {
        let mut counts = self.pages.as_deref().map_or(Vec::new(), Pages::counts);
        counts.extend(&self.listed);
        counts
    }

    /// In the order of their values.
    pub fn sorted_counts(&self) -> Vec<(Rounded, u64)> {
        let mut counts = self.counts();
        if !self.listed.is_empty() {
            sort_by_value(&mut counts);
        }
        counts
    }
}

pub(super) fn sort_by_value(counts: &mut [(Rounded, u64)]) {
    counts.sort_by(|a, b| a.0.value().total_cmp(&b.0.value()));
}

/// For each rank, the first value at which the count reaches it, and that count. `None` if there are no rows.
/// The `counts` are in the order in which they are ranked.
pub(super) fn at_ranks(
    mut counts: Vec<(Rounded, u64)>,
    ranks: &[f64],
) -> Option<Vec<(Rounded, u64)>> {
    let mut total = 0;
    for (.., rows) in &mut counts {
        total += *rows;
        *rows = total;
    }
    let at_rank = |rank: &f64| {
        // A hair less, since 0.07 × 100 is a hair over 7.
        let rows = rank * total as f64 * (1.0 - 2.0 * f64::EPSILON);
        counts
            .get(counts.partition_point(|it| (it.1 as f64) < rows))
            .copied()
    };
    ranks.iter().map(at_rank).collect()
}

/// Appends a state.
pub(super) fn write_state(counts: impl Iterator<Item = (Rounded, u64)>, state: &mut Vec<u8>) {
    let mut last = 0;
    counts.for_each(|(value, rows)| {
        match value {
            Rounded::Bucket(DurationBucket(number)) => {
                let step = number.wrapping_sub(std::mem::replace(&mut last, number));
                write_varint(u64::from(step) + 1, state);
            }
            Rounded::Float(bits) => {
                state.push(0);
                state.extend(bits.to_le_bytes());
            }
        }
        write_varint(rows, state);
    });
}

#[inline(always)]
fn write_varint(number: u64, state: &mut Vec<u8>) {
    match number {
        0..0x80 => state.push(number as u8),
        _ => encode_varint(number, state),
    }
}

#[inline]
pub(super) fn read_state(mut state: &[u8]) -> impl Iterator<Item = (Rounded, u64)> {
    let mut last = 0u16;
    std::iter::from_fn(move || {
        if let [step @ 1..0x80, rows @ ..0x80, rest @ ..] = state {
            (last, state) = (last.wrapping_add(u16::from(step - 1)), rest);
            return Some((Rounded::Bucket(DurationBucket(last)), u64::from(*rows)));
        }
        let value = match *state.first()? {
            0 => {
                let bits = state.split_off(..9)?.last_chunk()?;
                Rounded::Float(u64::from_le_bytes(*bits))
            }
            _ => {
                let step = decode_varint(&mut state).ok()? as u16;
                last = last.wrapping_add(step).wrapping_sub(1);
                Rounded::Bucket(DurationBucket(last))
            }
        };
        Some((value, decode_varint(&mut state).ok()?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_numbers_stay_and_others_go_to_a_middle() {
        for (value, expected) in [
            (2e8, 2e8),
            (203.7e6, 203.75e6),
            (503.0, 503.0),
            (0.1234, 0.123),
            (-1001.0, -1010.0),
            (0.3, 0.3),
            (1e15 - 1.0, 0.995e15),
        ] {
            assert_eq!(Rounded::of(value).value(), expected, "{value}");
        }
    }

    #[test]
    fn pages_hold_every_bucket_and_give_them_back_in_order() {
        let expected = Vec::from_iter(DurationBucket::all().map(Rounded::Bucket).zip(1..));
        let mut histogram = Histogram::default();
        (expected.iter().rev())
            .for_each(|&(value, rows)| histogram.add(value, rows, &mut (1 << 30)));
        assert_eq!(histogram.counts(), expected);
    }

    #[test]
    fn a_whole_number_is_rounded_as_any_other() {
        let buckets = DurationBucket::all().skip(1);
        let ends = buckets.flat_map(|it| <[i64; 2]>::from(it.durations().into_inner()));
        for value in ends.take_while(|&it| it < 1 << 49).map(|it| it as f64) {
            assert_eq!(Rounded::of(value).value(), rounded(value), "{value}");
        }
    }
}
