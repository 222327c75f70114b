//! The unit in which objects of ids are read.

use stratum_wire::Error;

/// A footer, a filter or a page: what is read, verified and cached by itself.
pub trait Section: Default + Send + Sync + 'static {
    fn decode(bytes: &[u8]) -> Result<Self, Error>;
    fn memory_bytes(&self) -> usize;
}
