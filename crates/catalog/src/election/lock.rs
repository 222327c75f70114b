//! A file lock, for a store that is a folder. The kernel frees it the moment its holder dies, so
//! nobody waits out a lease and an idle leader writes nothing. The price: a leader that is paused
//! keeps the lead.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;

use super::elector::{Elector, Found};
use crate::{
    error::{CatalogError, Result},
    leader::Leadership,
    world::Host,
};

pub struct Lock {
    host: Arc<dyn Host>,
    /// Holds the address of whoever locked it last.
    path: PathBuf,
    address: String,
    held: Option<File>,
}

impl Lock {
    pub fn new(host: Arc<dyn Host>, folder: &Path, address: String) -> Self {
        Self {
            host,
            path: folder.join("cluster/leader.lock"),
            address,
            held: None,
        }
    }

    /// Blocks, but only on a few bytes that need no sync.
    fn try_take(&mut self, wanted: bool) -> io::Result<Found> {
        let file = File::options().append(true).create(true).open(&self.path)?;
        match wanted.then(|| file.try_lock()) {
            Some(Ok(())) => {
                fs::write(&self.path, &self.address)?;
                self.held = Some(file);
                Ok(Found::Won(Leadership::new(self.host.clone(), None)))
            }
            Some(Err(TryLockError::Error(error))) => Err(error),
            Some(Err(TryLockError::WouldBlock)) | None => {
                let address = fs::read_to_string(&self.path)?;
                Ok(if address.is_empty() {
                    Found::Nobody
                } else {
                    Found::Holder(address)
                })
            }
        }
    }
}

#[async_trait]
impl Elector for Lock {
    async fn look(&mut self, wanted: bool) -> Result<Found> {
        self.try_take(wanted)
            .map_err(|error| CatalogError::Unavailable(format!("{}: {error}", self.path.display())))
    }

    async fn keep(&mut self, _: &Leadership) {
        std::future::pending().await
    }

    async fn leave(&mut self) -> Result<()> {
        self.held = None;
        Ok(())
    }
}
