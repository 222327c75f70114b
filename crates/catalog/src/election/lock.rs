//! A file lock, for a store that is a folder. The kernel frees it the moment its holder dies, so
//! nobody waits out a lease and an idle leader writes nothing. The price: a leader that is paused
//! keeps the lead.
//!
//! The leader locks the folder as well as the file. The file can be deleted and made again, and the
//! new one would be free; but on NFS only the file's lock reaches other machines.
//!
//! The lock goes with the folder, so a leader whose folder is moved away gives up the lead.
//!
//! The file is the only one of a store that is written in place. A copy that is made of hard links
//! would share it with the original, so a leader that finds it shared puts a new one in its place.
//!
//! Its calls block, but only on a few bytes that need no sync.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stratum_model::Version;
use tokio::time::sleep;

use super::elector::{Claim, Elector, Found};
use crate::{
    error::{CatalogError, Result},
    leader::{Leadership, Surroundings},
};

pub const PATH: &str = "cluster/leader.lock";
const UPDATE_PERIOD: Duration = Duration::from_millis(500);

/// Written by whoever locked the file last.
#[derive(PartialEq, Serialize, Deserialize)]
struct Content {
    address: String,
    /// The catalog has durably reached it.
    version: u64,
}

pub struct Lock {
    around: Surroundings,
    folder: PathBuf,
    path: PathBuf,
    held: Option<[File; 2]>,
}

impl Lock {
    pub fn new(around: Surroundings, folder: &Path) -> Self {
        Self {
            around,
            folder: folder.into(),
            path: folder.join(PATH),
            held: None,
        }
    }

    /// `None` too while it is being written.
    fn read(&self) -> Option<Content> {
        serde_json::from_slice(&fs::read(&self.path).ok()?).ok()
    }

    fn open(&self) -> io::Result<File> {
        // It is usually there. The folder itself must never be made again.
        fs::create_dir(self.folder.join("cluster")).ok();
        File::options().append(true).create(true).open(&self.path)
    }

    /// The new file is locked before it has the name, and the old one until it has lost it.
    fn unshare(&mut self) -> io::Result<()> {
        if let Some([_, held]) = &mut self.held
            && fs::metadata(&self.path).is_ok_and(|file| file.nlink() > 1)
        {
            let path = self.path.with_extension("new");
            fs::remove_file(&path).ok();
            let mut file = File::create_new(&path)?;
            file.try_lock()?;
            io::copy(&mut File::open(&self.path)?, &mut file)?;
            fs::rename(&path, &self.path)?;
            *held = file;
        }
        Ok(())
    }

    /// Brings the file up to date, if it is not, and returns its version.
    fn update(&mut self) -> io::Result<Version> {
        self.unshare()?;
        let (old, own) = (
            self.read(),
            self.around.replica.version().unwrap_or_default(),
        );
        let version = old.as_ref().map_or(0, |old| old.version).max(own.0);
        let new = Content {
            address: self.around.config.advertise.clone(),
            version,
        };
        if old.as_ref() != Some(&new) {
            self.open()?;
            fs::write(&self.path, serde_json::to_vec(&new)?)?;
        }
        Ok(Version(version))
    }

    fn try_take(&mut self) -> io::Result<Option<Leadership>> {
        let files = [File::open(&self.folder)?, self.open()?];
        match files.iter().try_for_each(File::try_lock) {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Ok(None),
            Err(TryLockError::Error(error)) => return Err(error),
        }
        // The leader may have replaced it since it was opened.
        if files[1].metadata()?.ino() != fs::metadata(&self.path)?.ino() {
            return Ok(None);
        }
        self.held = Some(files);
        let version = self.update().inspect_err(|_| self.held = None)?;
        Ok(Some(Leadership::new(self.around.host.clone(), 0, version)))
    }

    fn failed(&self, error: io::Error) -> CatalogError {
        CatalogError::Unavailable(format!("{}: {error}", self.path.display()))
    }
}

#[async_trait]
impl Elector for Lock {
    async fn look(&mut self, claim: Claim) -> Result<Found> {
        self.around.bucket.check_in_place()?;
        if claim != Claim::Nothing
            && let Some(leadership) = self.try_take().map_err(|error| self.failed(error))?
        {
            return Ok(Found::Won(Box::new(leadership)));
        }
        Ok(self.read().map_or(Found::Nobody, |content| Found::Holder {
            address: content.address,
            holder: 0,
            has_changed: false,
        }))
    }

    async fn keep(&mut self, leadership: &Leadership) -> Result<()> {
        loop {
            sleep(UPDATE_PERIOD).await;
            leadership.time_led();
            self.around.bucket.check_in_place()?;
            self.update().ok();
        }
    }

    async fn leave(&mut self) -> Result<()> {
        let updated = (self.around.bucket.check_in_place())
            .and_then(|()| self.update().map_err(|error| self.failed(error)));
        self.held = None;
        updated.map(drop)
    }
}
