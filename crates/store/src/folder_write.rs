//! Writes a file of a folder durably, in place of `LocalFileSystem`, which makes every missing directory
//! above it: the store's own too, if that has just been moved away.
//!
//! The bytes go to `NAME#1`, which is synced and then given its name. Then the directory is synced.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use object_store::PutPayload;

/// Returns the tag that `LocalFileSystem` gives the file.
pub(crate) fn write(path: &Path, payload: &PutPayload, may_replace: bool) -> io::Result<String> {
    let (mut file, staged) = stage(path)?;
    let mut publish = || {
        payload.iter().try_for_each(|it| file.write_all(it))?;
        file.sync_all()?;
        let metadata = file.metadata()?;
        let modified = metadata.modified()?.duration_since(UNIX_EPOCH);
        let (inode, micros) = (metadata.ino(), modified.unwrap_or_default().as_micros());
        if may_replace {
            fs::rename(&staged, path)?;
        } else {
            fs::hard_link(&staged, path)?;
        }
        io::Result::Ok(format!("\"{inode:x}-{micros:x}-{:x}\"", metadata.len()))
    };
    let tag = publish();
    if tag.is_err() || !may_replace {
        fs::remove_file(&staged).ok();
    }
    let tag = tag?;
    path.parent()
        .map_or(Ok(()), |it| File::open(it)?.sync_all())?;
    Ok(tag)
}

/// Shows that the disk of `path` can be written and read. A file that is there already, or the absence
/// of one, could be read from memory.
pub(crate) fn probe_beside(path: &Path) -> io::Result<()> {
    let (mut file, staged) = stage(path)?;
    let mut probe = || {
        file.write_all(b"probe")?;
        file.sync_all()?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        fs::read(&staged).map(drop)
    };
    let probed = probe();
    fs::remove_file(staged).ok();
    probed
}

fn stage(path: &Path) -> io::Result<(File, PathBuf)> {
    let mut number = 1;
    loop {
        let mut staged = path.as_os_str().to_owned();
        staged.push(format!("#{number}"));
        match crate::folder_owner::create_file(staged.as_ref()) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            file => return Ok((file?, staged.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_makes_no_directory() {
        let dir = tempfile::tempdir().unwrap();
        let error = write(&dir.path().join("moved/data/file"), &"rows".into(), true);
        assert_eq!(error.unwrap_err().kind(), io::ErrorKind::NotFound);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }
}
