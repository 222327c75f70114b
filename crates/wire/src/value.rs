//! The standard types, as Protocol Buffers.
//!
//! | Rust | protobuf |
//! |---|---|
//! | `u8` to `u64`, `usize`, `bool` | `uint64`, `bool` |
//! | `i64`, `f64` | `sint64`, `double` |
//! | `String`, `Arc<str>` | `string` |
//! | `Bytes`, `[u8; N]` | `bytes`. A `Vec<u8>` is a list of numbers |
//! | tuples, `Range`, `Duration` | a message whose fields are numbered from 1 |
//! | `Arc`, `Box` | what they hold |

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use prost::encoding::{WireType, encode_varint};

use crate::{Error, Field, Input, Message, Result};

/// One value of a field. Bytes that are all zero must decode, to what an absent field means.
pub trait Value: Sized {
    /// How a reader that does not know the field finds its end.
    const WIRE: WireType;
    /// Appends it, without a key.
    fn put(&self, out: &mut Vec<u8>);
    /// Reads it from the start of `input`.
    fn take(input: &mut Input) -> Result<Self>;
}

const OUT_OF_RANGE: Error = Error::Malformed("a number is out of range");

macro_rules! varints {
    ($($type:ty: $to_varint:expr, $from_varint:expr;)+) => {$(
        impl Value for $type {
            const WIRE: WireType = WireType::Varint;

            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                let to_varint: fn(Self) -> u64 = $to_varint;
                encode_varint(to_varint(*self), out);
            }

            #[inline]
            fn take(input: &mut Input) -> Result<Self> {
                let from_varint: fn(u64) -> Option<Self> = $from_varint;
                from_varint(input.varint()?).ok_or(OUT_OF_RANGE)
            }
        }
    )+};
}

varints! {
    bool: u64::from, |varint| Some(varint != 0);
    u8: u64::from, |varint| varint.try_into().ok();
    u16: u64::from, |varint| varint.try_into().ok();
    u32: u64::from, |varint| varint.try_into().ok();
    u64: |number| number, Some;
    usize: |number| number as u64, |varint| varint.try_into().ok();
    i64: |number| (number << 1 ^ number >> 63) as u64,
        |varint| Some((varint >> 1 ^ (varint & 1).wrapping_neg()) as i64);
}

impl Value for f64 {
    const WIRE: WireType = WireType::SixtyFourBit;

    fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.to_le_bytes());
    }

    fn take(input: &mut Input) -> Result<Self> {
        input.fixed().map(Self::from_le_bytes)
    }
}

macro_rules! byte_strings {
    ($([$($generics:tt)*] $type:ty: $as_bytes:expr, $from_bytes:expr;)+) => {$(
        impl<$($generics)*> Value for $type {
            const WIRE: WireType = WireType::LengthDelimited;

            fn put(&self, out: &mut Vec<u8>) {
                let as_bytes: fn(&Self) -> &[u8] = $as_bytes;
                encode_varint(as_bytes(self).len() as u64, out);
                out.extend_from_slice(as_bytes(self));
            }

            fn take(input: &mut Input) -> Result<Self> {
                let from_bytes: fn(&[u8]) -> Result<Self> = $from_bytes;
                from_bytes(input.delimited()?.rest())
            }
        }
    )+};
}

byte_strings! {
    [] String: String::as_bytes, |bytes| text(bytes).map(Into::into);
    [] Arc<str>: |text| text.as_bytes(), |bytes| text(bytes).map(Into::into);
    [const N: usize] [u8; N]: |bytes| bytes, |bytes| match bytes {
        [] => Ok([0; N]),
        _ => bytes.try_into().or(Err(Error::Malformed("an id has the wrong length"))),
    };
}

impl Value for Bytes {
    const WIRE: WireType = WireType::LengthDelimited;

    fn put(&self, out: &mut Vec<u8>) {
        encode_varint(self.len() as u64, out);
        out.extend_from_slice(self);
    }

    #[inline]
    fn take(input: &mut Input) -> Result<Self> {
        input.delimited().map(Input::into_bytes)
    }
}

fn text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).or(Err(Error::Malformed("a text is not UTF-8")))
}

macro_rules! pointers {
    ($($pointer:ident),+) => {$(
        impl<T: Value> Value for $pointer<T> {
            const WIRE: WireType = T::WIRE;

            fn put(&self, out: &mut Vec<u8>) {
                T::put(self, out);
            }

            fn take(input: &mut Input) -> Result<Self> {
                T::take(input).map(Self::new)
            }
        }
    )+};
}

pointers!(Arc, Box);

macro_rules! tuples {
    ($(($($number:literal $field:ident: $type:ident),+))+) => {$(
        impl<$($type: Field),+> Message for ($($type,)+) {
            fn put_fields(&self, out: &mut Vec<u8>) {
                let ($($field,)+) = self;
                $($field.put_field($number, out);)+
            }

            fn take_fields(input: Input) -> Result<Self> {
                crate::take_fields!(input, $($number $field),+);
                Ok(($($field,)+))
            }
        }
        crate::nested!([$($type: Field),+] ($($type,)+));
    )+};
}

tuples! {
    (1 a: A)
    (1 a: A, 2 b: B)
    (1 a: A, 2 b: B, 3 c: C)
    (1 a: A, 2 b: B, 3 c: C, 4 d: D)
}

crate::message!([T: Field] Range<T> { 1 start, 2 end });
crate::oneof!([T: Field, E: Field] std::result::Result<T, E> { 1 Ok(value), 2 Err(error) });
crate::convert!(
    Duration as (u64, u32),
    |duration| (duration.as_secs(), duration.subsec_nanos()),
    |(seconds, nanos)| match nanos {
        ..1_000_000_000 => Ok(Duration::new(seconds, nanos)),
        _ => Err(OUT_OF_RANGE),
    }
);
