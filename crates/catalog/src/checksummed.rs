//! Control objects end with a checksum of all their other bytes.

use bytes::Bytes;
use stratum_model::checksum;

use crate::{
    env::Bucket,
    error::{CatalogError, Result},
};

/// Bytes can be damaged on their way, too.
const READS_MAX: usize = 3;

pub fn seal(mut bytes: Vec<u8>) -> Bytes {
    bytes.extend(checksum(&bytes).to_le_bytes());
    bytes.into()
}

/// What was sealed, unless the checksum fails.
pub fn unseal(sealed: &[u8]) -> Option<&[u8]> {
    let (bytes, sum) = sealed.split_last_chunk()?;
    (checksum(bytes).to_le_bytes() == *sum).then_some(bytes)
}

/// The message at a `path` that has just been listed. `None` if it is damaged.
pub async fn read<T: stratum_wire::Message>(bucket: &dyn Bucket, path: &str) -> Result<Option<T>> {
    for _ in 0..READS_MAX {
        let gone = || CatalogError::unavailable(format!("{path} was replaced meanwhile"));
        let (sealed, _) = bucket.read(path).await?.ok_or_else(gone)?;
        if let Some(bytes) = unseal(&sealed) {
            let message = stratum_wire::decode(bytes);
            return message
                .map(Some)
                .map_err(|error| CatalogError::undecodable(path, error));
        }
    }
    Ok(None)
}
