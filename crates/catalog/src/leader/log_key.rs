//! The key under which files are logged in the metadata DB.
//!
//! That DB keeps a deleted row for as long as it likes: in its write-ahead log, and in tables that are
//! never merged in a quiet store. A purge could not erase it. So the bytes are encrypted, and a purge
//! deletes the key. It lies in the same bucket, and keeps nothing secret until then.

use std::sync::Arc;

use bytes::Bytes;
use stratum_model::ObjectName;
use stratum_store::StoreFolder;

use super::context::Context;
use crate::{
    checksummed,
    env::Bucket,
    error::{CatalogError, Result},
};

/// A leader writes one with its first file that may be logged, and after each purge.
pub const LOG_KEYS_FOLDER: &str = StoreFolder::LogKeys.name();

/// One that is in the bucket.
pub struct LogKey {
    pub id: u64,
    secret: [u8; 32],
}

impl LogKey {
    pub async fn create(context: &Context) -> Result<Arc<Self>> {
        let id = context.host.random();
        let secret = std::array::from_fn(|_| context.host.random() as u8);
        let bytes = checksummed::seal(stratum_wire::encode(&(secret,)));
        context.bucket.write(&path(id), bytes).await?;
        Ok(Arc::new(Self { id, secret }))
    }

    pub async fn read(bucket: &dyn Bucket, id: u64) -> Result<Self> {
        let path = path(id);
        if bucket.has_path(&path).await?
            && let Some((secret,)) = checksummed::read(bucket, &path).await?
        {
            return Ok(Self { id, secret });
        }
        Err(CatalogError::Unusable(format!(
            "{path} is missing or damaged, and a file of the last commit needs it. Nothing is lost. \
             Stop every node, and run `stratum recover`"
        )))
    }

    /// Encrypts a file's bytes, or decrypts them. BLAKE3's keyed output is the key stream, and the
    /// file's name, which is never used again, is the nonce.
    pub fn apply(&self, file: &ObjectName, bytes: &[u8]) -> Bytes {
        let mut stream = vec![0; bytes.len()];
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher
            .update(file.to_string().as_bytes())
            .finalize_xof()
            .fill(&mut stream);
        std::iter::zip(&mut stream, bytes).for_each(|(key, byte)| *key ^= byte);
        stream.into()
    }
}

fn path(id: u64) -> String {
    format!("{LOG_KEYS_FOLDER}/{id:016x}")
}
