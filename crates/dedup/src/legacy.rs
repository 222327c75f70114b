//! The ids that releases up to commit e3ae1b8 gave to requests, so that a retry of what one of them
//! stored is still known.
//!
//! They are looked up and never stored, so a collision of their weak 64-bit digest needs a request
//! that was stored before the upgrade. Those releases' ids of blocks and records lasted at most an
//! hour, and are not looked up.

use aes::{
    Aes128Enc,
    cipher::{BlockCipherEncrypt, KeyInit},
};
use stratum_model::Nanos;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Id, IdKind, Identity, Receipt};

/// A quick hash of bytes as their sender spelled them. A decoder makes one for each record, from
/// the bytes of its origin and then its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LegacyDigest(u64);

impl LegacyDigest {
    /// The digest of what this one covers, followed by `bytes`.
    #[must_use]
    pub fn then(self, bytes: &[u8]) -> Self {
        self.then_digest(Self(xxh3_64(bytes)))
    }

    fn then_digest(self, next: Self) -> Self {
        Self(xxh3_64_with_seed(&next.0.to_le_bytes(), self.0))
    }
}

/// Works out a request's legacy id.
pub(crate) struct LegacyId {
    cipher_key: [u8; 16],
    digest: LegacyDigest,
    newest_clock: Nanos,
}

impl LegacyId {
    pub fn new(tenant: &str, signal: &str, idempotency_key: &[u8]) -> Self {
        let (mut hasher, mut cipher_key) = (blake3::Hasher::new(), [0; 16]);
        for part in [tenant.as_bytes(), signal.as_bytes(), idempotency_key] {
            hasher
                .update(&(part.len() as u64).to_le_bytes())
                .update(part);
        }
        hasher.finalize_xof().fill(&mut cipher_key);
        Self {
            cipher_key,
            digest: LegacyDigest::default(),
            newest_clock: 0,
        }
    }

    /// `clock` is 0 if the record has no time.
    pub fn add(&mut self, record: LegacyDigest, clock: Nanos) {
        self.digest = self.digest.then_digest(record);
        self.newest_clock = self.newest_clock.max(clock);
    }

    pub fn finish(&self) -> Id {
        let mut block = u128::from(self.digest.0).to_le_bytes().into();
        Aes128Enc::new(&self.cipher_key.into()).encrypt_block(&mut block);
        let bits = u128::from_le_bytes(block.into());
        match self.newest_clock {
            0 => Id {
                time: (bits >> 64) as i64 | i64::MIN,
                hash: bits << 64,
            },
            newest => Id::new(IdKind::Request, newest, bits << 64),
        }
    }
}

/// What a legacy receipt says of another try of its request. It only counts the records that were
/// too old, but those are the oldest.
pub(crate) fn receipt_for(identity: &Identity, legacy: Receipt) -> Receipt {
    let accepted_since = (legacy.notes.legacy_too_old).saturating_sub(identity.too_old) as usize;
    let stated = identity.rows.iter().filter(|row| !row.is_stamped);
    let mut times: Vec<_> = stated.map(|row| row.time).collect();
    let oldest_row = if accepted_since < times.len() {
        *times.select_nth_unstable(accepted_since).1
    } else {
        Nanos::MAX
    };
    Receipt {
        oldest_row,
        ..legacy
    }
}
