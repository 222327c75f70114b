//! The bytes that are still to be decoded.

use bytes::Bytes;
use prost::encoding::{self, DecodeContext, WireType};

use crate::{Error, Result};

/// Keeps a type that contains itself from overflowing the stack. A search may nest 24 brackets, at five
/// messages each, and a query under 64 retention rules has two more for each of those.
pub(crate) const DEPTH_MAX: u16 = 400;
const CUT: Error = Error::Malformed("a field is cut short");

/// What is left of one message.
pub struct Input<'a> {
    bytes: &'a [u8],
    /// How many more messages may lie within each other.
    depth_left: u16,
    /// The buffer that `bytes` lie in, if values may keep it alive.
    shared: Option<&'a Bytes>,
}

impl<'a> Input<'a> {
    pub(crate) fn new(bytes: &'a [u8], depth_left: u16) -> Self {
        Self {
            bytes,
            depth_left,
            shared: None,
        }
    }

    pub(crate) fn sharing(buffer: &'a Bytes) -> Self {
        Self {
            shared: Some(buffer),
            ..Self::new(buffer, DEPTH_MAX)
        }
    }

    #[inline]
    pub(crate) fn into_bytes(self) -> Bytes {
        match self.shared {
            Some(buffer) => buffer.slice_ref(self.bytes),
            None => Bytes::copy_from_slice(self.bytes),
        }
    }

    /// The bytes that are left.
    pub fn rest(&self) -> &'a [u8] {
        self.bytes
    }

    /// The number and wire type of the next field, whose value must then be taken or skipped.
    #[inline]
    pub fn key(&mut self) -> Result<Option<(u32, WireType)>> {
        if self.bytes.is_empty() {
            return Ok(None);
        }
        let key = encoding::decode_key(&mut self.bytes);
        key.map(Some)
            .or(Err(Error::Malformed("a field has no valid number")))
    }

    /// Passes over a field that this release does not know.
    pub fn skip(&mut self, number: u32, wire: WireType) -> Result<()> {
        encoding::skip_field(wire, number, &mut self.bytes, DecodeContext::default()).or(Err(CUT))
    }

    /// A length, and that many bytes.
    #[inline]
    pub fn delimited(&mut self) -> Result<Self> {
        if self.depth_left == 0 {
            return Err(Error::Malformed("messages are nested too deeply"));
        }
        let length = usize::try_from(self.varint()?).or(Err(CUT))?;
        let bytes = self.bytes.split_off(..length).ok_or(CUT)?;
        Ok(Self {
            bytes,
            depth_left: self.depth_left - 1,
            shared: self.shared,
        })
    }

    #[inline]
    pub(crate) fn varint(&mut self) -> Result<u64> {
        encoding::decode_varint(&mut self.bytes).or(Err(CUT))
    }

    pub(crate) fn fixed<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (first, rest) = self.bytes.split_first_chunk().ok_or(CUT)?;
        self.bytes = rest;
        Ok(*first)
    }
}
