//! What every way of writing shares, whatever its protocol: admission, reading the body,
//! decompression and the ack.

pub mod compression;
pub mod export;
mod progress;
