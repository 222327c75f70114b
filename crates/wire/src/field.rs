//! How many values a field has: one, at most one, or a list.
//!
//! As in proto3, a lone value that is zero or empty is left out, an `Option` is left out only if it
//! is `None`, and a list of numbers is packed behind one key.

use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint};

use crate::{Error, Input, Result, Value};

/// What a message's field may be: a [`Value`], or an `Option` or `Vec` of one.
pub trait Field: Sized {
    /// Appends its keys and values.
    fn put_field(&self, number: u32, out: &mut Vec<u8>);
    /// Reads one occurrence, whose key has been read, into `found`.
    fn merge(found: &mut Option<Self>, wire: WireType, input: &mut Input) -> Result<()>;
    /// What it is in a message that does not have it.
    fn absent() -> Result<Self>;
}

impl<T: Value> Field for T {
    #[inline]
    fn put_field(&self, number: u32, out: &mut Vec<u8>) {
        let start = out.len();
        put_key(number, T::WIRE, out);
        let value_start = out.len();
        self.put(out);
        if out[value_start..].iter().all(|&byte| byte == 0) {
            out.truncate(start);
        }
    }

    #[inline]
    fn merge(found: &mut Option<Self>, wire: WireType, input: &mut Input) -> Result<()> {
        *found = Some(take(wire, input)?);
        Ok(())
    }

    #[inline]
    fn absent() -> Result<Self> {
        T::take(&mut Input::new(&[0; 8], crate::input::DEPTH_MAX))
    }
}

impl<T: Value> Field for Option<T> {
    fn put_field(&self, number: u32, out: &mut Vec<u8>) {
        if let Some(value) = self {
            put_key(number, T::WIRE, out);
            value.put(out);
        }
    }

    fn merge(found: &mut Option<Self>, wire: WireType, input: &mut Input) -> Result<()> {
        *found = Some(Some(take(wire, input)?));
        Ok(())
    }

    fn absent() -> Result<Self> {
        Ok(None)
    }
}

impl<T: Value> Field for Vec<T> {
    fn put_field(&self, number: u32, out: &mut Vec<u8>) {
        if T::WIRE == WireType::LengthDelimited {
            for value in self {
                put_key(number, T::WIRE, out);
                value.put(out);
            }
        } else if !self.is_empty() {
            put_key(number, WireType::LengthDelimited, out);
            put_delimited(out, |out| self.iter().for_each(|value| value.put(out)));
        }
    }

    fn merge(found: &mut Option<Self>, wire: WireType, input: &mut Input) -> Result<()> {
        // Most lists have one element, and many are kept for long.
        let values = found.get_or_insert_with(|| Vec::with_capacity(1));
        if wire == WireType::LengthDelimited && T::WIRE != wire {
            let mut packed = input.delimited()?;
            values.reserve(packed.rest().iter().filter(|&&byte| byte < 0x80).count());
            while !packed.rest().is_empty() {
                values.push(T::take(&mut packed)?);
            }
        } else {
            values.push(take(wire, input)?);
        }
        Ok(())
    }

    fn absent() -> Result<Self> {
        Ok(Vec::new())
    }
}

#[inline]
fn take<T: Value>(wire: WireType, input: &mut Input) -> Result<T> {
    if wire != T::WIRE {
        return Err(Error::Malformed("a field has the wrong type"));
    }
    T::take(input)
}

#[inline]
pub fn or_absent<T: Field>(found: Option<T>) -> Result<T> {
    found.map_or_else(T::absent, Ok)
}

#[inline]
pub fn put_key(number: u32, wire: WireType, out: &mut Vec<u8>) {
    encode_key(number, wire, out);
}

/// Puts the length of what `write` appends before it. Most lengths fit the one byte that is left
/// for them, which saves measuring every message before writing it.
#[inline]
pub fn put_delimited(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.push(0);
    write(out);
    let length = out.len() - start - 1;
    let width = encoded_len_varint(length as u64);
    if width > 1 {
        out.resize(start + width + length, 0);
        out.copy_within(start + 1..start + 1 + length, start + width);
    }
    encode_varint(length as u64, &mut &mut out[start..]);
}
