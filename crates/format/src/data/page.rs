//! What is done to a page before Parquet's decoders see it.

use parquet::{
    basic::{Encoding, Type},
    column::page::Page,
    schema::types::ColumnDescriptor,
};

use super::{Group, encoding};
use crate::error::Damage;

/// What the decoders take on trust. A wrong count makes them allocate gigabytes, or loop for ever.
pub(super) fn check(page: &Page, column: &ColumnDescriptor) -> Result<(), Damage> {
    use Encoding::{DELTA_BINARY_PACKED, PLAIN, RLE_DICTIONARY};
    let is_sound = match page {
        Page::DictionaryPage {
            buf, num_values, ..
        } => *num_values as usize <= buf.len() / 4,
        Page::DataPage {
            buf,
            num_values,
            encoding,
            ..
        } => {
            matches!(encoding, PLAIN | RLE_DICTIONARY | DELTA_BINARY_PACKED)
                && *num_values as usize <= Group::ROWS_MAX
                && (*encoding != PLAIN
                    || column.physical_type() != Type::BYTE_ARRAY
                    || lengths_add_up(buf))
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

/// Makes a data page of a shredded key into one of a plain nullable column, which Parquet decodes
/// several times faster. Returns where in `page` it now starts.
///
/// Its definition levels are 1 for NULL and 2 for a value, in two bits each, and become 0 and 1.
/// They come as a length, and then runs that either repeat one level or list eight at a time.
pub(super) fn flatten_levels(page: &mut [u8]) -> Option<usize> {
    let (length, rest) = page.split_first_chunk()?;
    let mut runs = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let (end, mut flat) = (4 + runs.len(), Vec::with_capacity(runs.len()));
    while !runs.is_empty() {
        let header = prost::encoding::decode_varint(&mut runs).ok()?;
        encoding::varint(header, &mut flat);
        if header & 1 == 0 {
            flat.push(runs.split_off_first()? >> 1 & 1);
        } else {
            let eights = runs.split_off(..usize::try_from(header - 1).ok()?)?;
            flat.extend(eights.as_chunks().0.iter().copied().map(high_bits));
        }
    }
    let start = end - flat.len() - 4;
    page[start..start + 4].copy_from_slice(&(flat.len() as u32).to_le_bytes());
    page[start + 4..end].copy_from_slice(&flat);
    Some(start)
}

/// The higher bit of each of eight pairs.
fn high_bits(pairs: [u8; 2]) -> u8 {
    let bits = u16::from_le_bytes(pairs) >> 1 & 0x5555;
    let bits = (bits | bits >> 1) & 0x3333;
    let bits = (bits | bits >> 2) & 0x0f0f;
    (bits | bits >> 4) as u8
}
