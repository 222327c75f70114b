//! What the file system shows of a file.

use std::{
    fs::Metadata,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};
use stratum_model::{Nanos, SECOND};

use crate::source::Source;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct FileObservation {
    /// Without links.
    pub folder: String,
    pub name: String,
    pub inode: u64,
    /// The times of birth, of the last write, and of the last change to the inode.
    pub born: Option<Nanos>,
    pub written: Nanos,
    pub changed: Nanos,
    /// As far as its fingerprint goes. Packed, if the file is.
    pub length: u64,
    /// Where it begins on its disk, if that can be told.
    pub block: Option<u64>,
}

pub fn nanos(time: SystemTime) -> Nanos {
    (time.duration_since(UNIX_EPOCH)).map_or(0, |it| it.as_nanos() as Nanos)
}

pub fn now() -> Nanos {
    nanos(SystemTime::now())
}

/// The times of the last read, of the last write and of the last change.
fn times_of(file: &Metadata) -> [Nanos; 3] {
    [
        (file.atime(), file.atime_nsec()),
        (file.mtime(), file.mtime_nsec()),
        (file.ctime(), file.ctime_nsec()),
    ]
    .map(|(seconds, nanos)| seconds.saturating_mul(SECOND).saturating_add(nanos))
}

pub fn written_at(file: &Metadata) -> Nanos {
    times_of(file)[1]
}

pub fn changed_at(file: &Metadata) -> Nanos {
    times_of(file)[2]
}

/// Whether its times are as `touch` leaves them, and not as a write or a copy does.
pub fn is_touched(file: &Metadata) -> bool {
    let [read, written, changed] = times_of(file);
    read == written && written == changed
}

pub fn machine_name() -> Option<String> {
    let system = nix::sys::utsname::uname().ok()?;
    Some(system.nodename().to_string_lossy().into())
}

pub fn name_of(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default();
    name.to_string_lossy().into()
}

fn folder_of(path: &Path) -> String {
    let folder = path.parent().unwrap_or(Path::new(""));
    folder.to_string_lossy().into()
}

impl FileObservation {
    pub fn of(source: &Source) -> Self {
        let [_, written, changed] = times_of(&source.metadata);
        Self {
            folder: folder_of(&source.path),
            name: name_of(&source.path),
            inode: source.metadata.ino(),
            born: source.metadata.created().ok().map(nanos),
            written,
            changed,
            length: source.length,
            block: source.first_block(),
        }
    }

    /// Its birth, or a later time if the file system keeps none.
    pub fn born_by(&self) -> Nanos {
        self.born.unwrap_or(self.changed)
    }

    pub fn move_to(&mut self, path: &Path) {
        (self.folder, self.name) = (folder_of(path), name_of(path));
    }

    /// Whether its path has its inode.
    pub fn is_in_place(&self) -> bool {
        (self.path().metadata()).is_ok_and(|it| self.is_inode_of(&self.name, &it))
    }

    pub fn path(&self) -> PathBuf {
        Path::new(&self.folder).join(&self.name)
    }

    pub fn has_path_of(&self, other: &Self) -> bool {
        self.name == other.name && self.folder == other.folder
    }

    /// Numbers are used again, so the births must agree too, or else the paths.
    pub fn has_inode_of(&self, other: &Self) -> bool {
        (self.inode, self.born) == (other.inode, other.born)
            && (self.born.is_some() || self.has_path_of(other))
    }

    /// Whether `file`, in its folder and with that name, has its inode.
    pub fn is_inode_of(&self, name: &str, file: &Metadata) -> bool {
        (file.ino(), file.created().ok().map(nanos)) == (self.inode, self.born)
            && (self.born.is_some() || name == self.name)
    }

    /// Of one inode: whether nothing was written to it since. An equal file that `scp -p` puts in its
    /// place may have the same second.
    pub fn is_unchanged_from(&self, old: &Self) -> bool {
        let is_exact = self.written % SECOND != 0;
        self.written == old.written
            && (is_exact || self.changed == old.changed || !self.has_path_of(old))
    }

    /// Of one inode: whether it is shown to have been emptied since.
    pub fn has_moved_from(&self, old: &Self) -> bool {
        matches!((self.block, old.block), (Some(new), Some(old)) if new != old)
    }

    /// Whether whatever copied, packed or moved it gave it the other's time, to the nanosecond.
    pub fn has_kept_time_of(&self, old: &Self) -> bool {
        self.written == old.written && self.written % SECOND != 0 && self.changed > self.written
    }
}
