//! Tells a file's bad sectors from an outage of its disk. Both give `EIO`.
//!
//! A part of a file is bad if it cannot be read, twice, though after each try a file beside it can be
//! written, synced and read back. Such a part reads as zeros. Checksums then find it as they find any
//! other damage, and the rest of the file can still be used.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, path::Path};

use nix::libc::{EACCES, EBADMSG, EIO, EPERM};

use crate::folder_write;

/// Each read of a bad sector may take seconds, so they are not sought one by one.
const PART_BYTES: usize = 64 << 10;

/// The second is a file system's for a wrong checksum.
const OF_A_SECTOR: [i32; 2] = [EIO, EBADMSG];
const OF_RIGHTS: [i32; 2] = [EACCES, EPERM];

/// Whether a read of the file at `path` has just failed with `errno` by a fault of that file alone.
pub(crate) fn is_fault_of(path: &Path, errno: i32) -> bool {
    (OF_A_SECTOR.contains(&errno) || OF_RIGHTS.contains(&errno))
        && folder_write::probe_beside(path).is_ok()
}

/// Fails unless all that cannot be read is shown to be bad.
pub(crate) fn read(path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
    read_open(&File::open(path)?, path, range)
}

/// The same, of a `file` that was opened at this `path`.
pub(crate) fn read_open(file: &File, path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
    let read_at = |part: &mut [u8], offset| file.read_exact_at(part, offset);
    let (bytes, bad_parts) = read_with(range, read_at, || folder_write::probe_beside(path))?;
    if bad_parts > 0 {
        tracing::warn!(path = %path.display(), "the disk cannot read a part of this file: check its health");
    }
    Ok(bytes)
}

/// Also returns how many parts are bad.
fn read_with(
    range: Range<u64>,
    read_at: impl Fn(&mut [u8], u64) -> io::Result<()>,
    probe_disk: impl Fn() -> io::Result<()>,
) -> io::Result<(Vec<u8>, usize)> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let mut unread = Vec::from_iter(bytes.chunks_mut(PART_BYTES).zip(range.step_by(PART_BYTES)));
    for _ in 0..2 {
        for (part, offset) in std::mem::take(&mut unread) {
            match read_at(part, offset) {
                Err(error) if OF_A_SECTOR.map(Some).contains(&error.raw_os_error()) => {
                    part.fill(0);
                    unread.push((part, offset));
                }
                read => read?,
            }
        }
        if !unread.is_empty() {
            probe_disk()?;
        }
    }
    let bad_parts = unread.len();
    Ok((bytes, bad_parts))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use nix::libc::ESTALE;

    use super::*;

    /// Of three parts of ones, whose second fails so many times. Returns the last byte of each.
    fn check(errno: i32, failures: u32, sound_probes: u32) -> Option<[u8; 3]> {
        let spend = |left: &Cell<u32>| left.replace(left.get().saturating_sub(1)) > 0;
        let (failures, probes) = (Cell::new(failures), Cell::new(sound_probes));
        let error = || io::Error::from_raw_os_error(errno);
        let read_at = |part: &mut [u8], offset| {
            part.fill(1);
            let fails = offset == 7 + PART_BYTES as u64 && spend(&failures);
            (!fails).then_some(()).ok_or_else(error)
        };
        let probe = || spend(&probes).then_some(()).ok_or_else(error);
        let (bytes, _) = read_with(7..7 + 3 * PART_BYTES as u64, read_at, probe).ok()?;
        Some([1, 2, 3].map(|part| bytes[part * PART_BYTES - 1]))
    }

    #[test]
    fn only_what_a_working_disk_keeps_failing_to_read_is_damage() {
        assert_eq!(check(EIO, 2, 2), Some([1, 0, 1]));
        assert_eq!(check(EIO, 1, 1), Some([1, 1, 1]));
        assert_eq!(check(EIO, 2, 0), None);
        assert_eq!(check(EIO, 2, 1), None);
        assert_eq!(check(ESTALE, 2, 2), None);
    }

    #[test]
    fn a_probe_leaves_nothing_behind() {
        let dir = tempfile::tempdir().unwrap();
        folder_write::probe_beside(&dir.path().join("file")).unwrap();
        assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
    }
}
