//! The envelope of every directory: a format version, then a compressed value.

use serde::{Serialize, de::DeserializeOwned};
use stratum_model::ObjectName;

use crate::{FormatError, error::Damage};

/// Raised when old nodes could no longer read what new ones write.
const VERSION: u8 = 1;

/// Far above any directory that we write, so that a damaged one cannot ask for all the memory.
const OPENED_BYTES_MAX: u64 = 64 << 20;

pub(crate) fn seal(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("directories are plain data");
    let mut sealed = vec![VERSION];
    sealed.extend(zstd::bulk::compress(&plain, 3).expect("compressing in memory cannot fail"));
    sealed
}

pub(crate) fn open<T: DeserializeOwned>(object: &ObjectName, sealed: &[u8]) -> Result<T, FormatError> {
    match sealed.split_first() {
        Some((&VERSION, compressed)) => decode(compressed).map_err(|damage| damage.of(object)),
        Some((&version, _)) if version > VERSION => Err(FormatError::TooNew { object: object.clone(), version }),
        _ => Err(Damage::new("no format version").of(object)),
    }
}

fn decode<T: DeserializeOwned>(compressed: &[u8]) -> Result<T, Damage> {
    let length = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten();
    let length = length.filter(|&length| length <= OPENED_BYTES_MAX).ok_or(Damage::new("no sensible length"))?;
    Ok(postcard::from_bytes(&zstd::bulk::decompress(compressed, length as usize)?)?)
}
