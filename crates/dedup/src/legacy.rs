//! The ids that releases up to commit e3ae1b8 gave, so that a retry of what one of them stored is
//! still known.
//!
//! They are looked up and never stored, so a collision of their weak 64-bit digest needs a record
//! that was stored before the upgrade. Those of requests last as long as their rows. Those of blocks
//! and records last for [`PARTS_LIFETIME`], and are worked out only while the leader has some.

use std::{ops::Range, time::Duration};

use aes::{
    Aes128Enc,
    cipher::{BlockCipherEncrypt, KeyInit},
};
use stratum_model::Nanos;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Id, IdKind, Identity, Part, Receipt, Shape, evidence::Row};

/// The longest that those releases kept the id of a block or a record, in the leaders' uptime.
pub(crate) const PARTS_LIFETIME: Duration = Duration::from_hours(1);
/// They gave a request no more ids than this, and its records none beyond half of it.
const PARTS_MAX: usize = 500_000;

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

/// Works out a request's legacy ids.
#[derive(Default)]
pub(crate) struct LegacyIds {
    cipher_key: [u8; 16],
    request: Run,
    /// `None` unless the ids of blocks and records are wanted.
    parts: Option<Box<Parts>>,
}

/// Records that share an id.
#[derive(Clone, Copy, Default)]
struct Run {
    digest: LegacyDigest,
    /// 0 if none has a time.
    newest_clock: Nanos,
}

impl Run {
    fn add(&mut self, record: LegacyDigest, clock: Nanos) {
        self.digest = self.digest.then_digest(record);
        self.newest_clock = self.newest_clock.max(clock);
    }

    fn id(self, cipher: &Aes128Enc, kind: IdKind) -> Id {
        let mut block = u128::from(self.digest.0).to_le_bytes().into();
        cipher.encrypt_block(&mut block);
        let bits = u128::from_le_bytes(block.into());
        match self.newest_clock {
            0 => Id {
                time: (bits >> 64) as i64 | i64::MIN,
                hash: bits << 64,
            },
            newest => Id::new(kind, newest, bits << 64),
        }
    }
}

struct Parts {
    cipher: Aes128Enc,
    list: Vec<Part>,
    /// Of the request, so far.
    rows: u32,
    /// It covers which records were accepted, so all the rows under a block's id are stored.
    block: Run,
    /// The block's last record and its clock, if that was accepted.
    last: Option<(LegacyDigest, Nanos)>,
}

impl Parts {
    fn add(&mut self, digest: LegacyDigest, row: &Row, is_accepted: bool) {
        let with_verdict = LegacyDigest(digest.0 ^ u64::from(is_accepted));
        self.block.add(with_verdict, row.clock);
        let last = std::mem::replace(&mut self.last, is_accepted.then_some((digest, row.clock)));
        self.rows += u32::from(is_accepted);
        if !is_accepted || self.list.len() >= PARTS_MAX / 2 {
            return;
        }
        let run = |digest| Run {
            digest,
            newest_clock: row.clock,
        };
        if row.names_itself {
            self.push(run(digest), Shape::Named, self.rows - 1..self.rows);
        } else if let Some((last, clock)) = last
            && clock != row.clock
            && (clock % 1000 != 0 || row.clock % 1000 != 0)
        {
            let pair = run(last.then_digest(digest));
            self.push(pair, Shape::Pair, self.rows - 2..self.rows);
        }
    }

    fn push(&mut self, run: Run, shape: Shape, rows: Range<u32>) {
        self.list.push(Part {
            // Not even a block's had a receipt.
            kind: IdKind::Record,
            id: run.id(&self.cipher, IdKind::Record),
            shape,
            group: 0,
            rows,
        });
    }
}

impl LegacyIds {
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
            request: Run::default(),
            parts: None,
        }
    }

    /// Must come before the first record.
    pub fn want_parts(&mut self) {
        self.parts = Some(Box::new(Parts {
            cipher: Aes128Enc::new(&self.cipher_key.into()),
            list: Vec::new(),
            rows: 0,
            block: Run::default(),
            last: None,
        }));
    }

    pub fn add(&mut self, digest: LegacyDigest, row: &Row, is_accepted: bool) {
        self.request.add(digest, row.clock);
        if let Some(parts) = &mut self.parts {
            parts.add(digest, row, is_accepted);
        }
    }

    pub fn add_invalid_record(&mut self) {
        self.request.add(LegacyDigest::default(), 0);
    }

    pub fn end_block(&mut self, rows: Range<u32>, has_identity: bool) {
        let Some(parts) = &mut self.parts else { return };
        if has_identity && !rows.is_empty() && parts.list.len() < PARTS_MAX {
            parts.push(parts.block, Shape::Block { refused_before: 0 }, rows);
        }
        (parts.block, parts.last) = Default::default();
    }

    pub fn memory_bytes(&self) -> usize {
        (self.parts.as_ref()).map_or(0, |parts| parts.list.capacity() * size_of::<Part>())
    }

    /// The id of the request, and its parts.
    pub fn finish(self) -> (Id, Vec<Part>) {
        let cipher = Aes128Enc::new(&self.cipher_key.into());
        let parts = self.parts.map(|parts| parts.list).unwrap_or_default();
        (self.request.id(&cipher, IdKind::Request), parts)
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
