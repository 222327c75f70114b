//! Reads a few rows of a chunk of plain texts.
//!
//! A page of bodies is megabytes, and the newest rows that match a search are often one to a page.
//! Parquet's reader wants the page whole. Here it is decompressed a block at a time, and only as far
//! as the last row that is wanted, which on average is half way.

use std::{ops::Range, sync::Arc};

use arrow::array::{ArrayRef, StringViewBuilder};
use bytes::Bytes;
use parquet::{basic::Encoding, column::page::Page};

use super::{chunk::Decoder, chunk_writer::PAGE_BYTES_MAX, encoding};
use crate::{
    compression::{Decompressed, decompress_gradually},
    error::Damage,
};

/// `wanted` are in order. A row has a value if its definition level is `level_max`.
pub(super) fn decode(
    decoder: &Decoder,
    chunk: &Bytes,
    rows: usize,
    level_max: u8,
    wanted: &[Range<u32>],
) -> Result<ArrayRef, Damage> {
    let mut wanted = wanted.iter().cloned().flatten().peekable();
    let (mut texts, mut start) = (StringViewBuilder::new(), 0);
    for page in decoder.compressed_pages(chunk, rows)? {
        let Page::DataPage {
            buf,
            num_values,
            encoding: Encoding::PLAIN,
            ..
        } = page?
        else {
            return Err(malformed());
        };
        let end = u32::checked_add(start, num_values).filter(|&end| end as usize <= rows);
        let end = end.ok_or_else(malformed)?;
        let of_page = std::iter::from_fn(|| wanted.next_if(|&row| row < end));
        let of_page = Vec::from_iter(of_page.map(|row| (row - start) as usize));
        if !of_page.is_empty() {
            decompress_gradually(&buf, PAGE_BYTES_MAX, |page| {
                read_page(page, num_values as usize, level_max, &of_page, &mut texts)
            })?;
        }
        start = end;
    }
    Damage::check(wanted.peek().is_none(), "a chunk is short of rows")?;
    Ok(Arc::new(texts.finish()))
}

fn read_page(
    page: &mut Decompressed,
    rows: usize,
    level_max: u8,
    wanted: &[usize],
    texts: &mut StringViewBuilder,
) -> Result<(), Damage> {
    let levels = match level_max {
        0 => vec![0; rows],
        _ => encoding::read_levels(next_value(page)?, level_max, rows).ok_or_else(malformed)?,
    };
    let mut next = 0;
    for &row in wanted {
        for _ in levels[next..row].iter().filter(|&&it| it == level_max) {
            next_value(page)?;
        }
        next = row + 1;
        match levels[row] == level_max {
            true => texts.append_value(str::from_utf8(next_value(page)?).map_err(|_| malformed())?),
            false => texts.append_null(),
        }
    }
    Ok(())
}

/// The levels and each text are alike a length, and that many bytes.
fn next_value<'a>(page: &'a mut Decompressed) -> Result<&'a [u8], Damage> {
    let length = page.take(4)?.try_into().expect("they are four");
    page.take(u32::from_le_bytes(length) as usize)
}

fn malformed() -> Damage {
    Damage::new("a page of texts is malformed")
}
