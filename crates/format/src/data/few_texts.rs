//! Reads a few rows of a chunk of texts.
//!
//! The newest rows that match a search are often one to a row group, which has 40 chunks. Parquet's reader
//! wants each page whole, and decodes every value of a dictionary. Here a page is decompressed a block at a time,
//! and only as far as the last value that is wanted, which on average is half way. A dictionary is not touched
//! if the rows are NULL, as they are for most attributes.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, BinaryBuilder, DictionaryArray, Int32Array, StringArray, StringViewBuilder},
    datatypes::DataType,
};
use bytes::Bytes;
use parquet::{basic::Encoding, column::page::Page};

use super::{chunk::Decoder, chunk_writer::PAGE_BYTES_MAX, encoding};
use crate::{
    compression::{Decompressed, decompress_gradually},
    error::Damage,
};

/// Some rows of a chunk.
pub(super) struct FewTexts<'a> {
    pub decoder: &'a Decoder,
    pub chunk: &'a Bytes,
    /// How many the chunk has.
    pub rows: usize,
    /// A row has a value if its definition level is this.
    pub level_max: u8,
    /// In order.
    pub wanted: &'a [Range<u32>],
}

impl FewTexts<'_> {
    /// Of a chunk without a dictionary, as views.
    pub fn plain(&self) -> Result<ArrayRef, Damage> {
        let mut texts = StringViewBuilder::with_capacity(self.wanted.len());
        self.each_page(Encoding::PLAIN, |page, places| {
            let mut next = 0;
            for place in places {
                let text = place.map(|it| value_at(page, it, &mut next)).transpose()?;
                texts.append_option(
                    text.map(str::from_utf8)
                        .transpose()
                        .map_err(|_| malformed())?,
                );
            }
            Ok(())
        })?;
        Ok(Arc::new(texts.finish()))
    }

    /// Of a chunk with a dictionary, as a dictionary of only these rows' values.
    pub fn coded(&self) -> Result<ArrayRef, Damage> {
        let mut codes = Vec::new();
        let dictionary = self.each_page(Encoding::RLE_DICTIONARY, |page, places| {
            let (&width, runs) = page.rest()?.split_first().ok_or_else(malformed)?;
            let of_values = Vec::from_iter(places.iter().flatten().copied());
            let picked = encoding::pick(runs, width.into(), &of_values).ok_or_else(malformed)?;
            let mut picked = picked.into_iter().map(|(code, _)| code as usize);
            codes.extend(places.iter().map(|place| place.and_then(|_| picked.next())));
            Ok(())
        })?;
        let mut distinct = Vec::from_iter(codes.iter().flatten().copied());
        distinct.sort_unstable();
        distinct.dedup();
        let (mut values, mut next) = (BinaryBuilder::with_capacity(distinct.len(), 0), 0);
        if distinct.is_empty() {
            // Some kernels look up the code of a NULL too, which is 0.
            values.append_value("");
        } else {
            decompress_gradually(&dictionary.ok_or_else(malformed)?, PAGE_BYTES_MAX, |page| {
                let mut each = distinct.iter();
                each.try_for_each(|&it| {
                    value_at(page, it, &mut next).map(|it| values.append_value(it))
                })
            })?;
        }
        let values: ArrayRef = match &self.decoder.output {
            DataType::Dictionary(_, of) if **of == DataType::Binary => Arc::new(values.finish()),
            _ => Arc::new(StringArray::try_from_binary(values.finish())?),
        };
        let rank = |code| distinct.partition_point(|&it| it < code) as i32;
        let keys = Int32Array::from_iter(codes.into_iter().map(|code| code.map(rank)));
        Ok(Arc::new(DictionaryArray::new(keys, values)))
    }

    /// Gives `read` the values of each data page that has a wanted row, and for each of those rows the place of its
    /// value among them. Returns the dictionary's page, still compressed.
    fn each_page(
        &self,
        expected: Encoding,
        mut read: impl FnMut(&mut Decompressed, Vec<Option<usize>>) -> Result<(), Damage>,
    ) -> Result<Option<Bytes>, Damage> {
        let mut wanted = self.wanted.iter().cloned().flatten().peekable();
        let mut pages = self.decoder.compressed_pages(self.chunk, self.rows)?;
        let (mut dictionary, mut start) = (None, 0);
        while wanted.peek().is_some() {
            let page = pages
                .next()
                .ok_or_else(|| Damage::new("a chunk is short of rows"))?;
            let (page, rows) = match page? {
                Page::DictionaryPage { buf, .. } => {
                    dictionary = Some(buf);
                    continue;
                }
                Page::DataPage {
                    buf,
                    num_values,
                    encoding,
                    ..
                } if encoding == expected => (buf, num_values),
                _ => return Err(malformed()),
            };
            let end = u32::checked_add(start, rows).filter(|&end| end as usize <= self.rows);
            let end = end.ok_or_else(malformed)?;
            let of_page = std::iter::from_fn(|| wanted.next_if(|&row| row < end));
            let of_page = Vec::from_iter(of_page.map(|row| (row - start) as usize));
            if !of_page.is_empty() {
                decompress_gradually(&page, PAGE_BYTES_MAX, |page| {
                    let places = self.places(page, of_page)?;
                    read(page, places)
                })?;
            }
            start = end;
        }
        Ok(dictionary)
    }

    /// Reads a page's levels. For each of `rows`, how many values come before its own, unless it is NULL.
    fn places(
        &self,
        page: &mut Decompressed,
        rows: Vec<usize>,
    ) -> Result<Vec<Option<usize>>, Damage> {
        if self.level_max == 0 {
            return Ok(rows.into_iter().map(Some).collect());
        }
        let width = encoding::width_of(self.level_max.into()) as usize;
        let levels = encoding::pick(next_value(page)?, width, &rows).ok_or_else(malformed)?;
        let place = |(level, before)| (level == u32::from(self.level_max)).then_some(before);
        Ok(levels.into_iter().map(place).collect())
    }
}

/// `next` is the place of the next value of the page, and at most `place`.
fn value_at<'a>(
    page: &'a mut Decompressed,
    place: usize,
    next: &mut usize,
) -> Result<&'a [u8], Damage> {
    for _ in std::mem::replace(next, place + 1)..place {
        next_value(page)?;
    }
    next_value(page)
}

/// The levels and each text are alike a length, and that many bytes.
#[inline]
fn next_value<'a>(page: &'a mut Decompressed) -> Result<&'a [u8], Damage> {
    let length = page.take(4)?.try_into().expect("they are four");
    page.take(u32::from_le_bytes(length) as usize)
}

fn malformed() -> Damage {
    Damage::new("a page of texts is malformed")
}
