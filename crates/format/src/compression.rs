//! zstd, with one context for each thread.
//!
//! Making a context asks the processor what it can do, which a virtual machine takes longer to
//! answer than a small block takes to decompress.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

use crate::error::Damage;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("1 is a level").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(plain: &[u8]) -> Vec<u8> {
    compress_at(1, plain)
}

pub(crate) fn compress_at(level: i32, plain: &[u8]) -> Vec<u8> {
    let compress = |compressor: &mut Compressor| {
        compressor.set_compression_level(level)?;
        compressor.compress(plain)
    };
    COMPRESSOR
        .with_borrow_mut(compress)
        .expect("compressing in memory cannot fail")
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
