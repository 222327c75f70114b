//! A node's cache disk: small enough to fill, and with a copy of its past.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use nix::sys::statvfs::statvfs;

/// The disk is twice this.
pub const CACHE_MIB: u64 = 128;
const FILLER: &str = "filler";

pub struct Disk {
    dir: PathBuf,
    past: PathBuf,
    /// Whether it is a file system of its own. Only root may mount one.
    pub is_fillable: bool,
}

impl Disk {
    pub fn mount(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let options = format!("size={}m", 2 * CACHE_MIB);
        let is_fillable = succeeds(Command::new("mount").args(["-t", "tmpfs", "-o", &options, "tmpfs"]).arg(dir));
        Ok(Self { dir: dir.into(), past: dir.with_extension("past"), is_fillable })
    }

    pub fn fill(&self) -> io::Result<()> {
        let mut zeros = io::repeat(0).take((2 * CACHE_MIB + 1) << 20);
        match File::create(self.dir.join(FILLER)).and_then(|mut filler| io::copy(&mut zeros, &mut filler)) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            result => result.and(Err(io::Error::other("the cache disk did not fill"))),
        }
    }

    pub fn make_room(&self) -> io::Result<()> {
        fs::remove_file(self.dir.join(FILLER))
    }

    /// What the node has there, open files without a name included. Unknown while the disk is shared or filled.
    pub fn used_bytes(&self) -> Option<u64> {
        let disk = statvfs(&self.dir).ok().filter(|_| self.is_fillable && !self.dir.join(FILLER).exists())?;
        Some((disk.blocks() - disk.blocks_free()) * disk.fragment_size())
    }

    /// Copies what it can of a running node's cache, as a snapshot of its disk would.
    pub fn remember(&self) {
        fs::remove_dir_all(&self.past).ok();
        succeeds(Command::new("cp").arg("-a").arg(&self.dir).arg(&self.past));
    }

    pub fn wipe(&self) -> io::Result<()> {
        fs::read_dir(&self.dir)?.try_for_each(|entry| {
            let path = entry?.path();
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
        })
    }

    pub fn roll_back(&self) -> io::Result<()> {
        self.wipe()?;
        let copied = succeeds(Command::new("cp").arg("-a").arg(self.past.join(".")).arg(&self.dir));
        if copied { Ok(()) } else { Err(io::Error::other("could not put the old cache back")) }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if self.is_fillable {
            succeeds(Command::new("umount").arg("--lazy").arg(&self.dir));
        }
    }
}

fn succeeds(command: &mut Command) -> bool {
    command.stderr(Stdio::null()).status().is_ok_and(|status| status.success())
}
