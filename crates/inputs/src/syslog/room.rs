//! What connections share.
//!
//! A connection has a *place*, which stands for the memory of one write, only while it reads and stores. While it
//! waits for the rest of a message, it holds just that *remainder*: in memory, or on the disk once the remainders
//! have taken their share of that. So however many senders are idle or stalled, they hold up nobody.
//!
//! Half a message cannot be masked, and no purge reaches the disk. So it is encrypted there, under a key that only its
//! connection has.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::Arc};

use bytes::BytesMut;
use parking_lot::Mutex;
use stratum_logparse::LINE_BYTES_MAX;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::spawn_blocking,
};

/// A busy connection's share of the node's memory: four times what it reads for one write.
pub const MEMORY_BYTES_PER_CONNECTION: u64 = 4 * LINE_BYTES_MAX as u64;
/// So much of a remainder is not charged. An idle connection's task takes about as much.
pub const FREE_REMAINDER_BYTES: usize = 4 << 10;
/// Remainders may take one in so many bytes of the node's memory.
const MEMORY_BYTES_PER_REMAINDER_BYTE: u64 = 8;

pub struct Room {
    places: Semaphore,
    remainder_bytes: Semaphore,
    /// `None` if the node's folder cannot be written.
    spill: Option<Arc<Spill>>,
}

/// What a connection holds of the room.
pub enum Hold<'r> {
    Nothing,
    Place { _place: SemaphorePermit<'r> },
    InMemory { _bytes: SemaphorePermit<'r> },
    Spilled { slot: Slot, length: usize },
}

/// One file without a name, so that it takes one descriptor, and no cleaning of the folder reaches it.
struct Spill {
    file: File,
    /// How many slots there are, and the offsets of the free ones.
    slots: Mutex<(u64, Vec<u64>)>,
}

/// Room in the file for one remainder.
pub struct Slot {
    spill: Arc<Spill>,
    offset: u64,
    /// It is used once.
    key: [u8; 32],
}

impl Room {
    pub fn within(memory_bytes: u64, spill_dir: &Path) -> Self {
        let share = |bytes| Semaphore::new((memory_bytes / bytes) as usize);
        let slots = Mutex::default();
        Self {
            places: share(MEMORY_BYTES_PER_CONNECTION),
            remainder_bytes: share(MEMORY_BYTES_PER_REMAINDER_BYTE),
            spill: (tempfile::tempfile_in(spill_dir).ok())
                .map(|file| Arc::new(Spill { file, slots })),
        }
    }

    /// Waits for a place, and puts a spilled remainder back into the `buffer`.
    pub async fn enter<'r>(
        &'r self,
        hold: Hold<'r>,
        buffer: &mut BytesMut,
    ) -> io::Result<Hold<'r>> {
        if hold.is_place() {
            return Ok(hold);
        }
        let _place = self.places.acquire().await.map_err(io::Error::other)?;
        if let Hold::Spilled { slot, length } = hold {
            *buffer = spawn_blocking(move || slot.take(length)).await??;
        }
        Ok(Hold::Place { _place })
    }

    /// Exchanges a `place` for room for what is in the `buffer`. It keeps the place only if the disk fails too.
    pub async fn leave<'r>(&'r self, place: Hold<'r>, buffer: &mut BytesMut) -> Hold<'r> {
        let length = buffer.len();
        assert!(length <= LINE_BYTES_MAX, "a longer one has a frame");
        // It has no room to spare.
        let mut copy = BytesMut::from(&buffer[..]);
        let charged = length.saturating_sub(FREE_REMAINDER_BYTES) as u32;
        if let Ok(_bytes) = self.remainder_bytes.try_acquire_many(charged) {
            *buffer = copy;
            return Hold::InMemory { _bytes };
        }
        let Some(slot) = self.spill.clone().map(Slot::free_in) else {
            return place;
        };
        slot.apply_key(&mut copy);
        let put = move || (slot.spill.file.write_all_at(&copy, slot.offset)).map(|()| slot);
        let Ok(Ok(slot)) = spawn_blocking(put).await else {
            return place;
        };
        *buffer = BytesMut::new();
        Hold::Spilled { slot, length }
    }
}

impl Hold<'_> {
    pub fn is_place(&self) -> bool {
        matches!(self, Self::Place { .. })
    }
}

impl Slot {
    fn free_in(spill: Arc<Spill>) -> Self {
        let offset = {
            let (count, free) = &mut *spill.slots.lock();
            free.pop().unwrap_or_else(|| {
                *count += 1;
                (*count - 1) * LINE_BYTES_MAX as u64
            })
        };
        let key = rand::random();
        Self { spill, offset, key }
    }

    /// Encrypts or decrypts, with BLAKE3's keyed output for the key stream.
    fn apply_key(&self, bytes: &mut [u8]) {
        let mut stream = vec![0; bytes.len()];
        blake3::Hasher::new_keyed(&self.key)
            .finalize_xof()
            .fill(&mut stream);
        std::iter::zip(bytes, stream).for_each(|(byte, key)| *byte ^= key);
    }

    fn take(self, length: usize) -> io::Result<BytesMut> {
        let (file, mut bytes) = (&self.spill.file, BytesMut::zeroed(length));
        file.read_exact_at(&mut bytes, self.offset)?;
        self.apply_key(&mut bytes);
        Ok(bytes)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.spill.slots.lock().1.push(self.offset);
    }
}
