//! Protocol Buffers for plain Rust types: the encoding of what is stored, or sent between nodes.
//!
//! A type gives its fields numbers in one statement beside its definition, and stays as it is:
//!
//! ```
//! #[derive(Debug, PartialEq)]
//! struct Node {
//!     address: String,
//!     roles: Vec<String>,
//! }
//! stratum_wire::message!(Node { 1 address, 2 roles });
//!
//! let node = Node { address: "10.0.0.7:4000".into(), roles: vec!["query".into()] };
//! assert_eq!(stratum_wire::decode(&stratum_wire::encode(&node)), Ok(node));
//! ```
//!
//! The bytes are those that `prost`'s derive would write, by the same primitives. The derive itself
//! takes no `Arc`, newtype or variant with fields, so every type would need a twin.
//!
//! # Changing a type
//!
//! - **To add a field,** give it a number that the type has never used. Older readers skip it. In
//!   older bytes it reads as zero, empty or `None`, so choose a type for which that is true.
//! - **To remove one,** delete it, and leave its number unused.
//! - **To add a variant,** give it a new number. Older readers fail with [`Error::TooNew`].
//! - If an older reader would be wrong to skip a field, raise the version of the object that holds
//!   it (docs/formats.md).

mod field;
mod input;
mod macros;
#[cfg(test)]
mod tests;
mod value;

pub use field::Field;
pub use input::Input;
pub use prost::encoding::WireType;
pub use value::Value;

/// Why bytes could not be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No release would have written them.
    #[error("{0}")]
    Malformed(&'static str),
    /// They hold a variant of this type that a later release added.
    #[error("a {0} is newer than this release reads: upgrade Stratum")]
    TooNew(&'static str),
}

/// The outcome of decoding.
pub type Result<T> = std::result::Result<T, Error>;

/// A type that is encoded as numbered fields. Implement it with [`message!`] or [`oneof!`].
pub trait Message: Sized {
    /// Appends the fields, with no length before them.
    fn put_fields(&self, out: &mut Vec<u8>);
    /// Reads all of `input`.
    fn take_fields(input: Input) -> Result<Self>;
}

/// The bytes of `message`. In a `bytes` field of another message, they are as if it were nested.
pub fn encode(message: &impl Message) -> Vec<u8> {
    let mut out = Vec::with_capacity(128);
    message.put_fields(&mut out);
    out
}

/// The inverse of [`encode`]. Any bytes are safe to pass.
pub fn decode<T: Message>(bytes: &[u8]) -> Result<T> {
    decode_to_depth(bytes, input::DEPTH_MAX)
}

/// As [`decode`], but fields of `Bytes` are not copied. Each keeps all of `buffer` alive.
pub fn decode_sharing<T: Message>(buffer: &bytes::Bytes) -> Result<T> {
    T::take_fields(Input::sharing(buffer))
}

/// As [`decode`], but it fails if over `depth_max` messages lie within each other.
pub fn decode_to_depth<T: Message>(bytes: &[u8], depth_max: u16) -> Result<T> {
    T::take_fields(Input::new(bytes, depth_max))
}

#[doc(hidden)]
pub mod for_macros {
    pub use crate::field::{or_absent, put_delimited, put_key};
}
