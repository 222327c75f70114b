//! How the catalog lies in the metadata DB. Values are Protocol Buffers, so they can gain fields.
//! Any other change needs a new format version.
//!
//! | key | value |
//! |---|---|
//! | `a` | the manifest of the ids that have been archived under `ids/` |
//! | `ab` | what the recovery that began this metadata DB had seen |
//! | `af` | the files that were uploaded beside the last version, if there are any |
//! | `as`, shard | the manifest of one of several shards |
//! | `d`, version | an entry of the id log: the ids that this version added, or the files that have them |
//! | `e`, position | a record |
//! | `h` | the head |
//! | `h`, first version, id | an epoch |
//! | `o`, began, unique | an operation's outcome |
//!
//! Packs and outcomes are never deleted one by one, which would double the writes: the metadata DB drops
//! the obsolete ones as it compacts.

use bytes::Bytes;
use stratum_dedup::Shard;
use stratum_model::Version;
use stratum_wire::Message;

use crate::{
    env::Horizon,
    error::{CatalogError, Result},
    protocol::OperationId,
    state::{Head, Position},
};

/// The first bytes of all keys.
pub const FAMILIES: [u8; 5] = *b"adeho";
pub const ID_MANIFEST_KEY: Bytes = Bytes::from_static(b"a");
pub const BASELINE_KEY: Bytes = Bytes::from_static(b"ab");
pub const LOGGED_FILES_KEY: Bytes = Bytes::from_static(b"af");
pub const HEAD_KEY: Bytes = Bytes::from_static(b"h");
/// Rows before it are only read when a term begins.
pub const FIRST_LOOKED_UP_KEY: Bytes = Bytes::from_static(b"o");
/// Stands before every head above level 0, and begins no message. A release that has no levels would skip the
/// field, lead the store, and write the head without it.
const HEAD_PREFIX: &[u8] = &[0];

pub fn record_key(position: Position) -> Bytes {
    [
        &b"e"[..],
        &position.version.0.to_be_bytes(),
        &position.id.to_be_bytes(),
    ]
    .concat()
    .into()
}

pub fn epoch_key(first: Version, id: u64) -> Bytes {
    [&HEAD_KEY[..], &first.0.to_be_bytes(), &id.to_be_bytes()]
        .concat()
        .into()
}

/// A shard that has no such row has its part of the manifest under [`ID_MANIFEST_KEY`].
pub fn id_manifest_key(shard: Shard) -> Bytes {
    match shard.count {
        1 => ID_MANIFEST_KEY,
        _ => vec![b'a', b's', shard.number as u8].into(),
    }
}

pub fn id_pack_key(version: Version) -> Bytes {
    [&b"d"[..], &version.0.to_be_bytes()].concat().into()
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

pub fn is_obsolete(key: &[u8], horizon: Horizon) -> bool {
    let version = key
        .get(1..)
        .and_then(<[u8]>::first_chunk)
        .map(|bytes| Version(u64::from_be_bytes(*bytes)));
    match (key.first(), version) {
        (Some(b'd'), Some(version)) => version <= horizon.ids_archived_through,
        (Some(b'o'), Some(began)) => began < horizon.commit_floor,
        _ => false,
    }
}

pub fn encode(value: &impl Message) -> Bytes {
    stratum_wire::encode(value).into()
}

pub fn encode_head(head: &Head) -> Bytes {
    [HEAD_PREFIX, &encode(head)].concat().into()
}

pub fn decode<T: Message>(bytes: &[u8]) -> Result<T> {
    stratum_wire::decode(bytes.strip_prefix(HEAD_PREFIX).unwrap_or(bytes))
        .map_err(|error| CatalogError::undecodable("a row under catalog/", error))
}
