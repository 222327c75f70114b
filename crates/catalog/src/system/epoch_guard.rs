//! Keeps from an open SlateDB the objects of an older copy of it, which were put back meanwhile.
//!
//! Its manifests are numbered, and so are the states of its compactor. Each holds the epochs of those
//! who may write, and SlateDB panics if it reads a lower epoch than its own. So a read that would show
//! one fails here instead: that of an object which is numbered after this opening's write of a higher
//! epoch, or a listing that ends before its last write. The metadata DB then closes, and the next opening
//! finds out that the catalog is old.

use std::{collections::HashMap, sync::Arc};

use object_store::{ObjectMeta, ObjectStoreExt, PutPayload, memory::InMemory, path::Path};
use parking_lot::Mutex;
use slatedb::admin::Admin;

use crate::error::{CatalogError, Result};

/// Each is also the extension of its objects.
const MANIFESTS: &str = "manifest";
const FOLDERS: [&str; 2] = [MANIFESTS, "compactions"];

/// What one opening of the metadata DB has written, by folder.
#[derive(Default)]
pub struct EpochGuard(Mutex<HashMap<&'static str, Written>>);

#[derive(Clone, Copy, Default)]
struct Written {
    last: u64,
    /// The highest epoch of the writer and of the compactor, each with the first number to have it.
    epochs: [(u64, u64); 2],
}

impl EpochGuard {
    pub fn watches(path: &Path) -> bool {
        numbered(path).is_some()
    }

    pub async fn note_write(&self, path: &Path, payload: PutPayload) {
        let Some((folder, number, epochs)) = decode(path, payload).await else {
            return;
        };
        let mut written = self.0.lock();
        let written = written.entry(folder).or_default();
        written.last = written.last.max(number);
        for (highest, epoch) in written.epochs.iter_mut().zip(epochs) {
            if epoch > highest.0 || epoch == highest.0 && number < highest.1 {
                *highest = (epoch, number);
            }
        }
    }

    /// SlateDB itself reports what does not decode.
    pub async fn check_read(&self, path: &Path, payload: PutPayload) -> Result<()> {
        let Some((folder, number, epochs)) = decode(path, payload).await else {
            return Ok(());
        };
        let written = self.0.lock().get(folder).copied().unwrap_or_default();
        let mut epochs = written.epochs.into_iter().zip(epochs);
        match epochs.any(|((highest, since), epoch)| number >= since && epoch < highest) {
            true => Err(replaced(path)),
            false => Ok(()),
        }
    }

    /// The number that a listing of `folder` must reach, if it begins now.
    pub fn last_written(&self, folder: &Path) -> Option<u64> {
        Some(self.0.lock().get(folder.filename()?)?.last)
    }

    pub fn check_listing(folder: &Path, listed: &[ObjectMeta], last_written: u64) -> Result<()> {
        let mut numbers = listed.iter().filter_map(|it| numbered(&it.location));
        match numbers.any(|(_, number)| number >= last_written) {
            true => Ok(()),
            false => Err(replaced(folder)),
        }
    }
}

fn replaced(path: &Path) -> CatalogError {
    CatalogError::unavailable(format!(
        "{path} is older than what this node wrote there: catalog/ was deleted or restored while it \
         led. Stop every node before restoring anything"
    ))
}

fn numbered(path: &Path) -> Option<(&'static str, u64)> {
    let (number, extension) = path.filename()?.split_once('.')?;
    let folder = FOLDERS.into_iter().find(|it| *it == extension)?;
    Some((folder, number.parse().ok()?))
}

/// SlateDB decodes only what it reads from a store.
async fn decode(path: &Path, payload: PutPayload) -> Option<(&'static str, u64, [u64; 2])> {
    let ((folder, number), store) = (numbered(path)?, Arc::new(InMemory::new()));
    let copy = format!("copy/{folder}/{}", path.filename()?).into();
    store.put(&copy, payload).await.ok()?;
    let admin = Admin::builder("copy", store).build();
    let epochs = if folder == MANIFESTS {
        let manifest = admin.read_manifest(Some(number)).await.ok()??;
        [manifest.writer_epoch(), manifest.compactor_epoch()]
    } else {
        let state = admin.read_compactions(Some(number)).await.ok()??;
        [0, state.compactor_epoch()]
    };
    Some((folder, number, epochs))
}
