//! Whether the last line of a file, which has no line break, may yet grow.
//!
//! Half a line would be stored now, and again once it is whole. But many finished files lack the
//! last line break too, so it is held back only on some sign that the file is not finished. Its
//! name is no such sign: `app.log.0` may be live, and `app.log.1` is written to until it is reopened.

use std::{
    fs::{self, File, Metadata},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

const OWNER_MAY_READ: u32 = 0o400;
const OWNER_MAY_WRITE: u32 = 0o200;
/// A file is watched until it has stood still for so long.
const SETTLING: Duration = Duration::from_secs(2);
/// A program that cannot be seen is presumed to write on for so long after its last write.
const RECENT: Duration = Duration::from_secs(3600);
/// Buffers are multiples of this, so one finished file in so many has such a length.
const BUFFER_BYTES: u64 = 4096;

/// Of a `file` that was read as far as it went when it was `opened`: why its last line must wait,
/// and for what.
pub fn reason_to_wait(file: &File, opened: &Metadata) -> Option<&'static str> {
    watch(file, opened, thread::sleep)
}

fn watch(file: &File, opened: &Metadata, sleep: impl FnOnce(Duration)) -> Option<&'static str> {
    const WRITTEN: &str = "is still being written, so its last line is left for the next run";
    const UNSURE: &str = "may still be written to by a program that cannot be seen, so its last \
        line is left until it is whole, or an hour has passed since its last write";
    if has_writer(opened) {
        return Some(WRITTEN);
    }
    let age = opened.modified().ok()?.elapsed().unwrap_or_default();
    if age < SETTLING {
        sleep(SETTLING - age);
    }
    // Asked second, for a writer that has finished the line and gone.
    let state = |it: &Metadata| (it.len(), it.modified().ok());
    if state(&file.metadata().ok()?) != state(opened) {
        return Some(WRITTEN);
    }
    let is_suspect = has_unseen_writer(opened.len(), opened.uid(), own_user());
    (age < RECENT && is_suspect).then_some(UNSURE)
}

/// Whether that is likely: the file ends where a buffer would, or its owner's programs are hidden.
fn has_unseen_writer(bytes: u64, owner: u32, user: Option<u32>) -> bool {
    bytes.is_multiple_of(BUFFER_BYTES) || user.is_some_and(|user| user != 0 && user != owner)
}

fn has_writer(file: &Metadata) -> bool {
    let mut links = processes().flat_map(|it| descriptors(&it, OWNER_MAY_WRITE));
    links.any(|link| {
        (link.metadata()).is_ok_and(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
    })
}

/// For a follower, whose file at `path` has stood still: whether any program may have it open to write.
pub fn may_have_writer(path: &Path, file: &Metadata) -> bool {
    has_unseen_writer(file.len(), file.uid(), own_user())
        || processes().any(|it| has_open(&it, path, OWNER_MAY_WRITE))
}

fn own_user() -> Option<u32> {
    fs::metadata("/proc/self").ok().map(|it| it.uid())
}

/// Only paths are compared, since a look at another program's file would hang with that file's mount.
fn has_open(process: &Path, file: &Path, access: u32) -> bool {
    descriptors(process, access).any(|link| link.read_link().is_ok_and(|it| it == file))
}

/// Whether one program reads `original` and writes `copy`. If `copy` is old, it is doing something else.
pub fn is_copying(original: &Path, copy: &Path) -> bool {
    let born = copy
        .metadata()
        .and_then(|it| it.created().or(it.modified()));
    born.is_ok_and(|it| it.elapsed().is_ok_and(|age| age < RECENT))
        && processes().any(|it| {
            has_open(&it, copy, OWNER_MAY_WRITE) && has_open(&it, original, OWNER_MAY_READ)
        })
}

/// As far as `/proc` shows: on Linux, this user's programs, or all for root.
fn processes() -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.map(|it| it.path())
}

/// Its links to open files. A link's own mode says with which `access` the file was opened.
fn descriptors(process: &Path, access: u32) -> impl Iterator<Item = PathBuf> + use<> {
    let links = fs::read_dir(process.join("fd"))
        .into_iter()
        .flatten()
        .flatten();
    let links = links.filter(move |link| link.metadata().is_ok_and(|it| it.mode() & access != 0));
    links.map(|it| it.path())
}

#[cfg(test)]
mod tests {
    use std::{io::Write, time::SystemTime};

    use super::*;

    /// Whether a file that ends within a line is watched, and whether that line is held back, if
    /// `more` is appended while it is watched.
    fn watched_and_held(name: &str, written: SystemTime, more: &str) -> (bool, bool) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(name);
        fs::write(&path, "on").unwrap();
        let file = File::open(&path).unwrap();
        file.set_modified(written).unwrap();
        let mut is_watched = false;
        let reason = watch(&file, &file.metadata().unwrap(), |_| {
            is_watched = true;
            let mut writer = File::options().append(true).open(&path).unwrap();
            writer.write_all(more.as_bytes()).unwrap();
        });
        (is_watched, reason.is_some())
    }

    #[test]
    fn half_a_line_of_a_fresh_file_is_held_back_if_it_grows_while_it_is_watched() {
        // A time ahead counts as now, however slowly the test runs.
        let (fresh, old) = (SystemTime::now() + RECENT, SystemTime::now() - SETTLING * 2);
        assert_eq!(watched_and_held("app.log", fresh, "e\n"), (true, true));
        assert_eq!(watched_and_held("app.log", fresh, ""), (true, false));
        assert_eq!(watched_and_held("app.log", old, "e\n"), (false, false));
        assert_eq!(watched_and_held("app.log.0", fresh, "e\n"), (true, true));
    }

    #[test]
    fn another_users_file_may_have_a_writer_unless_root_looks() {
        assert!(has_unseen_writer(10, 33, Some(1000)));
        assert!(!has_unseen_writer(10, 33, Some(33)));
        assert!(!has_unseen_writer(10, 33, Some(0)));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_copy_is_being_made_while_its_writer_reads_the_original() {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["app.log", "app.log.1"].map(|it| folder.path().join(it));
        let _writers = paths.each_ref().map(|it| File::create(it).unwrap());
        let [original, copy] = paths;
        assert!(!is_copying(&original, &copy));
        let _reader = File::open(&original).unwrap();
        assert!(is_copying(&original, &copy));
    }
}
