//! How the catalog lies in the ledger. Values are Protocol Buffers, so they can gain fields.
//! Any other change needs a new format version.
//!
//! | key | value |
//! |---|---|
//! | `e`, position | a record |
//! | `h` | the head |
//! | `i`, tenant, newest stated time, hash | the time of the newest row that was committed with this request, and its rejections |
//! | `o`, began, unique | an operation's outcome |
//!
//! Ids and outcomes are never deleted one by one, which would double the writes: the ledger drops
//! the obsolete ones as it compacts. So an id's lifetime need not follow from its key, and requests
//! with no time, an absurd one, or rows stamped on arrival need no case of their own.

use bytes::Bytes;
use stratum_model::{Nanos, Receipt, RequestId, Tenant};
use stratum_wire::Message;

use crate::{
    error::{CatalogError, Result},
    protocol::OperationId,
    state::Position,
    world::Horizon,
};

pub const HEAD_KEY: Bytes = Bytes::from_static(b"h");
/// Rows before it are only scanned, when a term begins.
pub const FIRST_LOOKED_UP_KEY: Bytes = Bytes::from_static(b"i");

pub fn record_key(position: Position) -> Bytes {
    [
        &b"e"[..],
        &position.version.0.to_be_bytes(),
        &position.id.to_be_bytes(),
    ]
    .concat()
    .into()
}

/// Fresh requests lie together, at the end, so looking them up touches few and recent tables.
pub fn request_key(tenant: &Tenant, request: &RequestId) -> Bytes {
    let in_order = request
        .newest
        .map_or(0, |newest| newest.abs_diff(Nanos::MIN));
    [
        b"i",
        tenant.as_str().as_bytes(),
        b"/",
        &in_order.to_be_bytes(),
        &request.hash,
    ]
    .concat()
    .into()
}

/// A request that the ledger holds.
pub struct StoredRequest {
    pub receipt: Receipt,
    pub newest_row: Nanos,
}

impl StoredRequest {
    /// The time comes first, so that [`is_obsolete`] need read no more.
    pub fn encode(&self) -> Bytes {
        encode(&(self.newest_row, self.receipt.rejections))
    }

    pub fn decode(id: RequestId, value: &[u8]) -> Result<Self> {
        decode(value).map(|(newest_row, rejections)| Self {
            receipt: Receipt { id, rejections },
            newest_row,
        })
    }
}

pub fn outcome_key(operation: OperationId) -> Bytes {
    [
        &b"o"[..],
        &operation.began.0.to_be_bytes(),
        &operation.unique.to_be_bytes(),
    ]
    .concat()
    .into()
}

pub fn is_obsolete(key: &[u8], value: &[u8], horizon: Horizon) -> bool {
    match key.split_first() {
        Some((b'i', _)) => {
            decode(value).is_ok_and(|(newest_row,): (Nanos,)| newest_row < horizon.expired_before)
        }
        Some((b'o', id)) => id
            .first_chunk()
            .is_some_and(|began| u64::from_be_bytes(*began) < horizon.commit_floor.0),
        _ => false,
    }
}

pub fn encode(value: &impl Message) -> Bytes {
    stratum_wire::encode(value).into()
}

pub fn decode<T: Message>(bytes: &[u8]) -> Result<T> {
    stratum_wire::decode(bytes)
        .map_err(|error| CatalogError::undecodable("a row under catalog/", error))
}
