//! zstd, with one context for each thread.
//!
//! Making a context asks the processor what it can do, which a virtual machine takes longer to
//! answer than a small block takes to decompress.

use std::cell::RefCell;

use zstd::{
    bulk::{Compressor, Decompressor},
    stream::raw::{Decoder, InBuffer, Operation, OutBuffer},
    zstd_safe::CParameter,
};

use crate::error::Damage;

/// How hard to compress. journal/write-cost.md has the numbers.
#[derive(Clone, Copy)]
pub(crate) enum Effort {
    /// With no Huffman coding, which saves little of packed bits and is slow to read.
    Least,
    Usual,
    /// For lines of text. It passes over the shortest matches, which mostly hide longer ones.
    Prose,
}

impl Effort {
    fn compressor(self) -> Compressor<'static> {
        let level = [-1, 1, 3][self as usize];
        let mut compressor = Compressor::new(level).expect("it is a level");
        if let Self::Prose = self {
            (compressor.set_parameter(CParameter::MinMatch(6))).expect("it is in range");
        }
        compressor
    }
}

/// A block of the frame, which stays in the processor's cache.
const STEP_BYTES: usize = 128 << 10;

thread_local! {
    static DECODER: RefCell<Decoder<'static>> = Decoder::new().expect("it has no dictionary").into();
    /// By effort.
    static COMPRESSORS: RefCell<[Option<Compressor<'static>>; 3]> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(plain: &[u8]) -> Vec<u8> {
    compress_with(Effort::Usual, plain)
}

pub(crate) fn compress_with(effort: Effort, plain: &[u8]) -> Vec<u8> {
    stratum_memory::job::checkpoint_before(plain.len());
    let compressed = COMPRESSORS.with_borrow_mut(|compressors| {
        let compressor = compressors[effort as usize].get_or_insert_with(|| effort.compressor());
        compressor.compress(plain)
    });
    compressed.expect("compressing in memory cannot fail")
}

/// `bytes_max` keeps damaged bytes from asking for all the memory.
pub fn decompress(compressed: &[u8], bytes_max: u64) -> Result<Vec<u8>, Damage> {
    let length = plain_length(compressed, bytes_max)?;
    stratum_memory::job::checkpoint_before(length);
    Ok(DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(compressed, length))?)
}

pub(crate) fn plain_length(compressed: &[u8], bytes_max: u64) -> Result<usize, Damage> {
    let length = zstd::zstd_safe::get_frame_content_size(compressed);
    let length = length.ok().flatten().filter(|&length| length <= bytes_max);
    Ok(length.ok_or_else(|| Damage::new("no sensible length"))? as usize)
}

/// A frame that is decompressed only as far as it is read.
pub(crate) struct Decompressed<'a> {
    decoder: &'a mut Decoder<'static>,
    compressed: InBuffer<'a>,
    /// What is decompressed, from `position` on not yet taken.
    plain: Vec<u8>,
    position: usize,
    /// How many more the frame says that it has.
    bytes_left: usize,
}

/// `bytes_max` is as for [`decompress`].
pub(crate) fn decompress_gradually<T>(
    compressed: &[u8],
    bytes_max: usize,
    read: impl FnOnce(&mut Decompressed) -> Result<T, Damage>,
) -> Result<T, Damage> {
    let bytes_left = plain_length(compressed, bytes_max as u64)?;
    DECODER.with_borrow_mut(|decoder| {
        decoder.reinit()?;
        read(&mut Decompressed {
            decoder,
            compressed: InBuffer::around(compressed),
            plain: Vec::new(),
            position: 0,
            bytes_left,
        })
    })
}

impl Decompressed<'_> {
    /// The next so many bytes.
    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&[u8], Damage> {
        if self.plain.len() - self.position < count {
            self.refill(count)?;
        }
        self.position += count;
        Ok(&self.plain[self.position - count..self.position])
    }

    /// All that have not been taken.
    pub fn rest(&mut self) -> Result<&[u8], Damage> {
        self.take(self.plain.len() - self.position + self.bytes_left)
    }

    #[cold]
    fn refill(&mut self, count: usize) -> Result<(), Damage> {
        self.plain.drain(..std::mem::take(&mut self.position));
        let had = self.plain.len();
        Damage::check(count - had <= self.bytes_left, "a page is cut short")?;
        self.plain
            .reserve_exact((count - had).max(STEP_BYTES.min(self.bytes_left)));
        while self.plain.len() < count {
            let (before, read) = (self.plain.len(), self.compressed.pos());
            let mut plain = OutBuffer::around_pos(&mut self.plain, before);
            self.decoder.run(&mut self.compressed, &mut plain)?;
            let has_moved = self.plain.len() > before || self.compressed.pos() > read;
            Damage::check(has_moved, "a page is cut short")?;
        }
        self.bytes_left = self.bytes_left.saturating_sub(self.plain.len() - had);
        Ok(())
    }
}
