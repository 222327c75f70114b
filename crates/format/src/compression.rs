//! zstd, with one context for each thread.
//!
//! Making a context asks the processor what it can do, which a virtual machine takes longer to
//! answer than a small block takes to decompress.

use std::cell::RefCell;

use zstd::{
    bulk::{Compressor, Decompressor},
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

thread_local! {
    /// By effort.
    static COMPRESSORS: RefCell<[Option<Compressor<'static>>; 3]> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(plain: &[u8]) -> Vec<u8> {
    compress_with(Effort::Usual, plain)
}

pub(crate) fn compress_with(effort: Effort, plain: &[u8]) -> Vec<u8> {
    let compressed = COMPRESSORS.with_borrow_mut(|compressors| {
        let compressor = compressors[effort as usize].get_or_insert_with(|| effort.compressor());
        compressor.compress(plain)
    });
    compressed.expect("compressing in memory cannot fail")
}

/// `bytes_max` keeps damaged bytes from asking for all the memory.
pub fn decompress(compressed: &[u8], bytes_max: u64) -> Result<Vec<u8>, Damage> {
    let length = zstd::zstd_safe::get_frame_content_size(compressed)
        .ok()
        .flatten();
    let length = length
        .filter(|&length| length <= bytes_max)
        .ok_or_else(|| Damage::new("no sensible length"))?;
    Ok(DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(compressed, length as usize))?)
}
