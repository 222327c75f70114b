//! What a derived object is made of, for one whose own structure lives in a crate above this.

pub use crate::{
    compression::{compress, decompress},
    encoded::{Blocks, Description, verified},
    error::Damage,
    sealed::{Packed, decode, open},
};
