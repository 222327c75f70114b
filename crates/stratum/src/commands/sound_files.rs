//! Downloads whole files and checks them, within a bound on memory and on cores.

use std::sync::Arc;

use anyhow::bail;
use bytes::Bytes;
use stratum_compact::check_object;
use stratum_format::FormatError;
use stratum_model::Entry;
use stratum_store::{Store, StoreError};
use tokio::sync::{Semaphore, SemaphorePermit};

const BYTES_AT_ONCE_MAX: u32 = 512 << 20;
const SPOILT_REPLIES_MAX: usize = 3;

pub struct SoundFiles {
    store: Store,
    memory: Semaphore,
    cores: Semaphore,
}

pub enum Fetched<'a> {
    /// With the room that its bytes take.
    Sound(Bytes, SemaphorePermit<'a>),
    /// What is wrong with the bytes that the bucket holds, whatever happens to them on their way here.
    Unsound(String),
}

impl SoundFiles {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            memory: Semaphore::new(BYTES_AT_ONCE_MAX as usize),
            cores: Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from)),
        }
    }

    /// An outage, or a file of a newer release, says nothing about damage, and is an error.
    pub async fn fetch(&self, file: &Arc<Entry>) -> anyhow::Result<Fetched<'_>> {
        (self.try_to_fetch(file).await).or_else(|error| match error.downcast_ref() {
            Some(StoreError::Missing(_) | StoreError::Damaged(_)) => {
                Ok(Fetched::Unsound(error.to_string()))
            }
            _ => Err(error),
        })
    }

    async fn try_to_fetch(&self, file: &Arc<Entry>) -> anyhow::Result<Fetched<'_>> {
        let bytes = file.bytes.min(BYTES_AT_ONCE_MAX.into());
        let room = self.memory.acquire_many(bytes as u32).await?;
        for _ in 0..SPOILT_REPLIES_MAX {
            let whole = self.store.get(&file.object, file.bytes).await?;
            let (entry, reply, core) = (file.clone(), whole.clone(), self.cores.acquire().await?);
            let checked = tokio::task::spawn_blocking(move || check_object(&entry, &whole)).await?;
            drop(core);
            match checked {
                Ok(()) => return Ok(Fetched::Sound(reply, room)),
                Err(FormatError::Damaged { object, reason }) => {
                    if self.store.confirms_damage(&file.object, reply).await? {
                        return Ok(Fetched::Unsound(format!("{object} is damaged: {reason}")));
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
        bail!(
            "replies for {} keep being damaged on their way",
            file.object
        )
    }
}
