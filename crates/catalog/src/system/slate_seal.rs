//! Gives SlateDB's manifests, and the states of its compactor, the checksum that they lack.
//!
//! Both are FlatBuffers, whose readers pass over any bytes that follow. So release 0.2 reads a sealed one as
//! any other, and what it writes is told by the lack of the mark. A flipped bit in the mark leaves the rest sound.

use bytes::Bytes;
use object_store::PutPayload;

use crate::checksummed;

const MARK: &[u8] = b"stratum-checksum";
/// Of a version that SlateDB does not know, which it reports as damage.
const UNDECODABLE: &[u8] = &[0xff; 16];

pub fn seal(payload: PutPayload) -> PutPayload {
    let sealed = checksummed::seal(Bytes::from(payload).into());
    [sealed, Bytes::from_static(MARK)].into_iter().collect()
}

/// What SlateDB is to read of an object that holds these `bytes`.
pub fn open(bytes: Bytes) -> Bytes {
    match bytes.strip_suffix(MARK).map(checksummed::unseal) {
        None => bytes,
        Some(Some(content)) => bytes.slice_ref(content),
        Some(None) => Bytes::from_static(UNDECODABLE),
    }
}
