//! What Parquet's decoders take on trust in a page. A wrong count makes them allocate gigabytes, or loop for ever.

use parquet::{basic::Encoding, column::page::Page};

use crate::error::Damage;

/// A row group ends at 16 MiB of text, and all keys of a row but one have a byte at least.
const VALUES_MAX: u32 = 32 << 20;

/// `is_of_map` says that the page starts with repetition levels.
pub(super) fn check(page: &Page, is_of_map: bool) -> Result<(), Damage> {
    use Encoding::{BYTE_STREAM_SPLIT, DELTA_BINARY_PACKED, PLAIN, RLE, RLE_DICTIONARY};
    let is_sound = match page {
        Page::DictionaryPage { buf, num_values, .. } => *num_values as usize <= buf.len() / 4,
        Page::DataPage { buf, num_values, encoding, rep_level_encoding, .. } => {
            matches!(encoding, PLAIN | RLE_DICTIONARY | DELTA_BINARY_PACKED | BYTE_STREAM_SPLIT)
                && *num_values <= VALUES_MAX
                && (!is_of_map || *rep_level_encoding == RLE && count_levels(buf) >= Some(u64::from(*num_values)))
        }
        Page::DataPageV2 { .. } => false,
    };
    Damage::check(is_sound, "a page's header does not match its bytes")
}

/// Of one bit each: a length, and then runs that either repeat one level or list them eight to a byte.
fn count_levels(page: &[u8]) -> Option<u64> {
    let (length, rest) = page.split_first_chunk()?;
    let (mut runs, mut levels) = (rest.get(..u32::from_le_bytes(*length) as usize)?, 0);
    while !runs.is_empty() {
        let (header, rest) = postcard::take_from_bytes::<u32>(runs).ok().filter(|(header, _)| *header > 1)?;
        let (count, bytes) = if header & 1 == 0 { (header / 2, 1) } else { ((header / 2).checked_mul(8)?, header / 2) };
        levels += u64::from(count);
        runs = rest.get(bytes as usize..)?;
    }
    Some(levels)
}
