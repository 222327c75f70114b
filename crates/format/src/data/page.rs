//! What Parquet's decoders take on trust in a page. A wrong count makes them allocate gigabytes, or
//! loop for ever.

use parquet::{
    basic::{Encoding, Type},
    column::page::Page,
    schema::types::ColumnDescriptor,
};

use crate::error::Damage;

/// A row group ends at 16 MiB of text, and all keys of a row but one have a byte at least.
const VALUES_MAX: u32 = 32 << 20;

pub(super) fn check(page: &Page, column: &ColumnDescriptor) -> Result<(), Damage> {
    let is_of_map = column.max_rep_level() > 0;
    use Encoding::{BYTE_STREAM_SPLIT, DELTA_BINARY_PACKED, PLAIN, RLE, RLE_DICTIONARY};
    let is_sound = match page {
        Page::DictionaryPage {
            buf, num_values, ..
        } => *num_values as usize <= buf.len() / 4,
        Page::DataPage {
            buf,
            num_values,
            encoding,
            rep_level_encoding,
            ..
        } => {
            matches!(
                encoding,
                PLAIN | RLE_DICTIONARY | DELTA_BINARY_PACKED | BYTE_STREAM_SPLIT
            ) && *num_values <= VALUES_MAX
                && (*encoding != PLAIN
                    || column.physical_type() != Type::BYTE_ARRAY
                    || lengths_add_up(buf))
                && (!is_of_map
                    || *rep_level_encoding == RLE
                        && count_levels(buf) >= Some(u64::from(*num_values)))
        }
        Page::DataPageV2 { .. } => false,
    };
    Damage::check(is_sound, "a page's header does not match its bytes")
}

/// Levels and plain texts alike are each a length and that many bytes. Skipping a text does not
/// check its length.
fn lengths_add_up(mut page: &[u8]) -> bool {
    while let Some((length, rest)) = page.split_first_chunk()
        && let Some(rest) = rest.get(u32::from_le_bytes(*length) as usize..)
    {
        page = rest;
    }
    page.is_empty()
}

/// Of one bit each: a length, and then runs that either repeat one level or list them eight to a
/// byte.
fn count_levels(page: &[u8]) -> Option<u64> {
    let (length, rest) = page.split_first_chunk()?;
    let (mut runs, mut levels) = (rest.get(..u32::from_le_bytes(*length) as usize)?, 0);
    while !runs.is_empty() {
        let (header, rest) = postcard::take_from_bytes::<u32>(runs)
            .ok()
            .filter(|(header, _)| *header > 1)?;
        let (count, bytes) = if header & 1 == 0 {
            (header / 2, 1)
        } else {
            ((header / 2).checked_mul(8)?, header / 2)
        };
        levels += u64::from(count);
        runs = rest.get(bytes as usize..)?;
    }
    Some(levels)
}
