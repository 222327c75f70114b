//! Whether a program may still be writing to a file.

use std::{
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::Path,
};

const OWNER_MAY_WRITE: u32 = 0o200;

/// As far as `/proc` shows: on Linux, of this user's programs, or of all for root.
pub fn has_writer(file: &Metadata) -> bool {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let processes = entries(Path::new("/proc"));
    let mut descriptors = processes.flat_map(|process| entries(&process.path().join("fd")));
    descriptors.any(|link| {
        // The link's own mode says how the file was opened.
        (link.metadata()).is_ok_and(|it| it.mode() & OWNER_MAY_WRITE != 0)
            && fs::metadata(link.path())
                .is_ok_and(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
    })
}
