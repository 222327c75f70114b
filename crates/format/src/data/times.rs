//! Puts the `time` column together from its microseconds and nanoseconds.
//!
//! Nearly every scan reads it. Two passes through Parquet's reader and one to add them up cost
//! three times what a single column does, so both chunks are decoded here, into one buffer.

use bytes::Bytes;
use parquet::{
    arrow::arrow_reader::{RowSelection, RowSelector},
    basic::Encoding,
    column::page::Page,
};

use super::{
    chunk::{Content, Decoder},
    chunk_writer::PAGE_BYTES_MAX,
    encoding,
};
use crate::{Storage, compression, error::Damage};

/// The selected rows' times. Neither chunk has NULLs, and there is none of `nanos` if all are zero.
pub(super) fn decode(
    micros: &Bytes,
    nanos: Option<&Bytes>,
    rows: usize,
    selection: Option<&RowSelection>,
) -> Result<Vec<i64>, Damage> {
    let mut end = 0;
    let range_of = |selector: &RowSelector| {
        end += selector.row_count;
        (!selector.skip).then_some(end - selector.row_count..end)
    };
    let selected = selection.map(|rows| rows.iter().filter_map(range_of).collect::<Vec<_>>());
    let is_wanted = |start: usize, end: usize| {
        selected.as_ref().is_none_or(|ranges| {
            let first = ranges.partition_point(|range| range.end <= start);
            ranges.get(first).is_some_and(|range| range.start < end)
        })
    };
    let mut times = vec![0; rows];
    read(micros, &mut times, is_wanted, |time, micros| {
        *time = micros.wrapping_mul(1000)
    })?;
    if let Some(nanos) = nanos {
        read(nanos, &mut times, is_wanted, |time, nanos| {
            *time = time.wrapping_add(nanos)
        })?;
    }
    let Some(selected) = selected else {
        return Ok(times);
    };
    let mut kept = Vec::with_capacity(selected.iter().map(|range| range.len()).sum());
    for range in selected {
        kept.extend_from_slice(&times[range]);
    }
    Ok(kept)
}

fn read(
    chunk: &Bytes,
    times: &mut [i64],
    is_wanted: impl Fn(usize, usize) -> bool,
    store: impl Fn(&mut i64, i64) + Copy,
) -> Result<(), Damage> {
    let malformed = || Damage::new("a page of times is malformed");
    let decoder = Decoder::of(Content::Column(Storage::Time), false, false);
    let mut start = 0;
    for page in decoder.compressed_pages(chunk, times.len())? {
        let Page::DataPage {
            buf,
            num_values,
            encoding: Encoding::DELTA_BINARY_PACKED,
            ..
        } = page?
        else {
            return Err(malformed());
        };
        let end = start + num_values as usize;
        let of_page = times.get_mut(start..end).ok_or_else(malformed)?;
        if is_wanted(start, end) {
            let page = compression::decompress(&buf, PAGE_BYTES_MAX as u64)?;
            encoding::read_deltas(&page, of_page, store).ok_or_else(malformed)?;
        }
        start = end;
    }
    Damage::check(start == times.len(), "a chunk is short of rows")
}
