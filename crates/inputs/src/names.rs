//! The names by which a line or a document is known again, if its sender gives it an identity.
//!
//! A node sorts names by their first 8 bytes, so those that are sent together begin alike.
//!
//! Invariant: none of this changes, or a retry across an upgrade is stored twice.

use sha2::{Digest, Sha256};
use stratum_model::{Nanos, SECOND};

/// So much of a request is parsed twice, to see whether its times are certain.
const SAMPLE_BYTES: usize = 256 << 10;

/// The start of a body.
pub fn sample_of(body: &[u8]) -> &[u8] {
    &body[..body.len().min(SAMPLE_BYTES)]
}

/// Of the lines of a request that has an idempotency key, or times so fine that an equal request is
/// its retry. Ids cover the key already.
pub struct LineNames(String);

impl LineNames {
    /// `address` is whatever of the URL bears on the lines.
    pub fn of(address: &str, body: &[u8]) -> Self {
        Self(hex::encode(hash([address.as_bytes(), body])))
    }

    pub fn of_line(&self, number: usize) -> String {
        format!("{}-{number}", self.0)
    }

    /// Of a log that ends at that byte of the line.
    pub fn of_part(&self, line: usize, end: usize) -> String {
        format!("{}-{line}-{end}", self.0)
    }
}

/// Elasticsearch would replace a document by another with its `_id`. Here both are kept.
pub fn hash_of_document(index: &str, id: &str, document: &[u8]) -> [u8; 12] {
    hash([index.as_bytes(), id.as_bytes(), document])
}

/// `time` is the one that its sender states.
pub fn of_document(hash: [u8; 12], time: Option<Nanos>) -> String {
    let second = (time.unwrap_or(0) / SECOND) as u32;
    format!("{second:08x}-{}", hex::encode(hash))
}

fn hash<const N: usize>(parts: [&[u8]; N]) -> [u8; 12] {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update((part.len() as u64).to_le_bytes());
        hasher.update(part);
    }
    hasher.finalize().as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_never_change() {
        assert_eq!(
            LineNames::of("service=a", b"up\n").of_line(7),
            "c8f8c0a598e44e801151e052-7"
        );
        assert_eq!(
            of_document(hash_of_document("logs", "1", b"{}"), Some(255 * SECOND)),
            "000000ff-82896430af64b2f7e575c5ef"
        );
    }
}
