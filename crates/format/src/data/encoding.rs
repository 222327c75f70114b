//! Parquet's encodings of numbers. The `parquet` crate keeps its own private; its reader checks
//! these in the tests.

use prost::encoding::decode_varint;

/// The shape of a block of deltas.
const MINIBLOCKS: usize = 4;
const MINIBLOCK: usize = 64;

/// Small numbers, such as levels and dictionary codes: eight equal ones or more as a run, the rest
/// packed in `width` bits.
pub(super) fn hybrid<T: Copy + Eq + Default + Into<u32>>(
    numbers: &[T],
    width: u32,
    out: &mut Vec<u8>,
) {
    let mut rest = numbers;
    while let Some(&first) = rest.first() {
        let eights = rest.as_chunks::<8>().0;
        let run = 8 * eights
            .iter()
            .take_while(|&eight| *eight == [first; 8])
            .count();
        // A short run of narrow numbers saves no bytes, and slows the reader.
        let run_min = if width <= 2 { 4 } else { 1 };
        if run >= 8 * run_min {
            let run = run
                + rest[run..]
                    .iter()
                    .take_while(|&&number| number == first)
                    .count();
            varint((run as u64) << 1, out);
            out.extend_from_slice(&first.into().to_le_bytes()[..width.div_ceil(8) as usize]);
            rest = &rest[run..];
        } else {
            let starts_run =
                |eights: &[[T; 8]]| eights.iter().all(|eight| *eight == [eights[0][0]; 8]);
            let count = eights
                .windows(run_min)
                .position(starts_run)
                .map_or(rest.len(), |eights| 8 * eights);
            varint((count.div_ceil(8) as u64) << 1 | 1, out);
            pack_narrow(&rest[..count], width, out);
            rest = &rest[count..];
        }
    }
}

/// The inverse of [`hybrid`], at some `positions` only, which are in order.
///
/// With each number comes how many before it have their highest bit set, if `width` is 1 or 2. Of definition
/// levels, that is the place of the row's value among those that are not NULL.
pub(super) fn pick(
    mut runs: &[u8],
    width: usize,
    positions: &[usize],
) -> Option<Vec<(u32, usize)>> {
    let highest_bits = match width {
        1 => 0xff,
        2 => 0xaa,
        3..=32 => 0,
        _ => return None,
    };
    let count = |bytes: &[u8]| match highest_bits {
        0 => 0,
        _ => (bytes
            .iter()
            .map(|it| (it & highest_bits).count_ones() as usize))
        .sum::<usize>(),
    };
    let number_at = |bytes: &[u8], bit: usize| {
        let word = bytes[bit / 8..]
            .iter()
            .take(5)
            .rfold(0, |word, &it| word << 8 | u64::from(it));
        (word >> (bit % 8) & ((1 << width) - 1)) as u32
    };
    let (mut picked, mut start, mut set) = (Vec::with_capacity(positions.len()), 0usize, 0);
    while picked.len() < positions.len() {
        let header = decode_varint(&mut runs).ok()?;
        let (length, is_packed) = (u32::try_from(header >> 1).ok()? as usize, header & 1 == 1);
        let end = start + if is_packed { 8 * length } else { length };
        let within = positions[picked.len()..]
            .iter()
            .take_while(|&&it| it < end)
            .map(|it| it - start);
        if is_packed {
            let (bytes, mut counted) = (runs.split_off(..length * width)?, 0);
            picked.extend(within.map(|position| {
                let bit = position * width;
                set += count(&bytes[std::mem::replace(&mut counted, bit / 8)..bit / 8]);
                (
                    number_at(bytes, bit),
                    set + count(&[bytes[bit / 8] & ((1 << (bit % 8)) - 1)]),
                )
            }));
            set += count(&bytes[counted..]);
        } else {
            let number = number_at(runs.split_off(..width.div_ceil(8))?, 0);
            let each = count(&[number as u8]);
            picked.extend(within.map(|position| (number, set + position * each)));
            set += length * each;
        }
        start = end;
    }
    Some(picked)
}

/// Pads to a multiple of eight numbers.
fn pack_narrow<T: Copy + Default + Into<u32>>(numbers: &[T], width: u32, out: &mut Vec<u8>) {
    let (eights, last) = numbers.as_chunks::<8>();
    let padded = (!last.is_empty())
        .then(|| std::array::from_fn(|at| last.get(at).copied().unwrap_or_default()));
    for eight in eights.iter().chain(&padded) {
        if width > 16 {
            pack(&eight.map(|number| number.into().into()), width, out);
            continue;
        }
        let four = |four: &[T]| {
            four.iter()
                .rev()
                .fold(0, |bits, &number| bits << width | u64::from(number.into()))
        };
        let bits = u128::from(four(&eight[..4])) | u128::from(four(&eight[4..])) << (4 * width);
        // A copy of a fixed length is a single instruction.
        out.extend_from_slice(&bits.to_le_bytes());
        out.truncate(out.len() - 16 + width as usize);
    }
}

/// Lowest bits first. There must be a multiple of eight numbers.
fn pack(numbers: &[u64], width: u32, out: &mut Vec<u8>) {
    let (mut pending, mut bits) = (0u128, 0);
    for &number in numbers {
        pending |= u128::from(number) << bits;
        bits += width;
        if bits >= 64 {
            out.extend_from_slice(&(pending as u64).to_le_bytes());
            (pending, bits) = (pending >> 64, bits - 64);
        }
    }
    out.extend_from_slice(&pending.to_le_bytes()[..bits as usize / 8]);
}

/// `DELTA_BINARY_PACKED`: the steps between numbers, above the least of their block, in as few bits
/// as they need.
pub(super) fn deltas(numbers: &[i64], out: &mut Vec<u8>) {
    let zigzag = |number: i64| (number << 1 ^ number >> 63) as u64;
    let first = zigzag(numbers.first().copied().unwrap_or_default());
    for field in [
        (MINIBLOCKS * MINIBLOCK) as u64,
        MINIBLOCKS as u64,
        numbers.len() as u64,
        first,
    ] {
        varint(field, out);
    }
    let steps: Vec<_> = numbers
        .windows(2)
        .map(|pair| pair[1].wrapping_sub(pair[0]))
        .collect();
    for block in steps.chunks(MINIBLOCKS * MINIBLOCK) {
        let least = block.iter().copied().fold(i64::MAX, i64::min);
        let mut miniblocks = [[0; MINIBLOCK]; MINIBLOCKS];
        let excesses = block.iter().map(|step| step.wrapping_sub(least) as u64);
        miniblocks
            .as_flattened_mut()
            .iter_mut()
            .zip(excesses)
            .for_each(|(slot, excess)| *slot = excess);
        let widths = miniblocks
            .each_ref()
            .map(|miniblock| width_of(miniblock.iter().fold(0, |all, one| all | one)));
        varint(zigzag(least), out);
        out.extend(widths.map(|width| width as u8));
        miniblocks
            .iter()
            .zip(widths)
            .for_each(|(miniblock, width)| pack(miniblock, width, out));
    }
}

/// The inverse of [`deltas`], for exactly as many numbers as `out` has. Each is given to `store`
/// with its place there. `None` if `page` is not what that wrote.
#[inline]
pub(super) fn read_deltas(
    mut page: &[u8],
    out: &mut [i64],
    store: impl Fn(&mut i64, i64),
) -> Option<()> {
    let signed = |page: &mut &[u8]| {
        let zigzag = decode_varint(page).ok()?;
        Some((zigzag >> 1 ^ (zigzag & 1).wrapping_neg()) as i64)
    };
    for expected in [MINIBLOCKS * MINIBLOCK, MINIBLOCKS, out.len()] {
        decode_varint(&mut page)
            .ok()
            .filter(|&it| it == expected as u64)?;
    }
    let mut number = signed(&mut page)?;
    let (first, rest) = out.split_first_mut()?;
    store(first, number);
    let (mut bytes, mut excesses) = ([0; _], [0; _]);
    for block in rest.chunks_mut(MINIBLOCKS * MINIBLOCK) {
        let (least, widths) = (signed(&mut page)?, page.split_off(..MINIBLOCKS)?);
        for (miniblock, &width) in block.chunks_mut(MINIBLOCK).zip(widths) {
            let width = Some(usize::from(width)).filter(|&width| width <= 64)?;
            let packed = page.split_off(..width * MINIBLOCK / 8)?;
            bytes[..packed.len()].copy_from_slice(packed);
            unpack(&bytes, width, &mut excesses);
            for (slot, &excess) in miniblock.iter_mut().zip(&excesses) {
                number = number.wrapping_add(least.wrapping_add(excess as i64));
                store(slot, number);
            }
        }
    }
    Some(())
}

/// The inverse of [`pack`]. `bytes` has room to load a whole word at the last number.
fn unpack(bytes: &[u8; 8 * MINIBLOCK + 16], width: usize, out: &mut [u64; MINIBLOCK]) {
    let mask = (1 << width) - 1;
    for (eighth, eight) in out.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let bytes = &bytes[eighth * width..][..width + 16];
        for (position, number) in eight.iter_mut().enumerate() {
            let word = bytes[position * width / 8..]
                .first_chunk()
                .expect("there is room");
            *number = (u128::from_le_bytes(*word) >> (position * width % 8) & mask) as u64;
        }
    }
}

/// How many bits it takes.
pub(super) fn width_of(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

pub(super) fn varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn numbers_of_any_width_are_picked_out_of_their_runs(
            runs in vec((any::<u32>(), prop_oneof![Just(1usize), 1..80usize]), 1..60),
            width in prop_oneof![1..=2u32, 1..=32u32],
            step in 1..40usize,
        ) {
            let numbers = runs.iter().flat_map(|&(it, count)| vec![it >> (32 - width); count]);
            let (numbers, mut page) = (Vec::from_iter(numbers), Vec::new());
            hybrid(&numbers, width, &mut page);
            let positions = Vec::from_iter((step / 2..numbers.len()).step_by(step));
            let is_set = |it: &&u32| width <= 2 && **it >> (width - 1) == 1;
            let expected = positions.iter().map(|&at| (numbers[at], numbers[..at].iter().filter(is_set).count()));
            prop_assert_eq!(pick(&page, width as usize, &positions), Some(expected.collect()));
        }

        #[test]
        fn deltas_of_any_width_read_back(numbers in vec(any::<i64>(), 1..600), shift in 0..64) {
            let numbers: Vec<_> = numbers.iter().map(|number| number >> shift).collect();
            let (mut page, mut read) = (Vec::new(), vec![0; numbers.len()]);
            deltas(&numbers, &mut page);
            prop_assert!(read_deltas(&page, &mut read, |slot, number| *slot = number).is_some());
            prop_assert_eq!(read, numbers);
        }
    }
}
