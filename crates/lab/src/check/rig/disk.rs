//! A node's cache disk: small enough to fill, and with a copy of its past.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use nix::sys::statvfs::statvfs;

const DISK_MIB: u64 = 256;
/// In a cache of 64 MiB this spoils some of the entries that are read again, and leaves most.
const FLIPS_PER_FILE: usize = 4;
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
        let options = format!("size={DISK_MIB}m");
        let is_fillable = succeeds(
            Command::new("mount")
                .args(["-t", "tmpfs", "-o", &options, "tmpfs"])
                .arg(dir),
        );
        Ok(Self {
            dir: dir.into(),
            past: dir.with_extension("past"),
            is_fillable,
        })
    }

    pub fn fill(&self) -> io::Result<()> {
        let mut zeros = io::repeat(0).take((DISK_MIB + 1) << 20);
        match File::create(self.dir.join(FILLER))
            .and_then(|mut filler| io::copy(&mut zeros, &mut filler))
        {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            result => result.and(Err(io::Error::other("the cache disk did not fill"))),
        }
    }

    pub fn make_room(&self) -> io::Result<()> {
        fs::remove_file(self.dir.join(FILLER))
    }

    /// What the node has there, open files without a name included. Unknown if the disk is shared.
    pub fn used_bytes(&self) -> Option<u64> {
        let disk = statvfs(&self.dir).ok().filter(|_| self.is_fillable)?;
        let filler = fs::metadata(self.dir.join(FILLER)).map_or(0, |filler| filler.len());
        Some(((disk.blocks() - disk.blocks_free()) * disk.fragment_size()).saturating_sub(filler))
    }

    /// Flips bytes in the files that a node holds open here without a name, where no other fault
    /// can reach them.
    pub fn rot(&self, pid: u32) {
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd"))
            .into_iter()
            .flatten()
            .flatten()
            .map(|fd| fd.path());
        let is_here =
            |link: &PathBuf| fs::read_link(link).is_ok_and(|target| target.starts_with(&self.dir));
        for file in descriptors
            .filter(is_here)
            .flat_map(|link| File::options().read(true).write(true).open(link))
        {
            // The descriptor may have gone to another file meanwhile, so ask again of the one that
            // was opened.
            let is_still_here = is_here(&format!("/proc/self/fd/{}", file.as_raw_fd()).into());
            let Some(metadata) = file
                .metadata()
                .ok()
                .filter(|it| is_still_here && it.nlink() == 0 && it.len() > 0)
            else {
                continue;
            };
            for _ in 0..FLIPS_PER_FILE {
                let (at, mut byte) = (rand::random_range(0..metadata.len()), [0]);
                // A zero may be a hole, and to fill it would add to what the node seems to keep.
                if file.read_exact_at(&mut byte, at).is_ok() && byte != [0] {
                    file.write_all_at(&[!byte[0]], at).ok();
                }
            }
        }
    }

    /// Copies what it can of a running node's cache, as a snapshot of its disk would.
    pub fn remember(&self) {
        fs::remove_dir_all(&self.past).ok();
        succeeds(Command::new("cp").arg("-a").arg(&self.dir).arg(&self.past));
    }

    pub fn wipe(&self) -> io::Result<()> {
        fs::read_dir(&self.dir)?.try_for_each(|entry| {
            let path = entry?.path();
            if path.is_dir() {
                fs::remove_dir_all(path)
            } else {
                fs::remove_file(path)
            }
        })
    }

    pub fn roll_back(&self) -> io::Result<()> {
        self.wipe()?;
        let copied = succeeds(
            Command::new("cp")
                .arg("-a")
                .arg(self.past.join("."))
                .arg(&self.dir),
        );
        if copied {
            Ok(())
        } else {
            Err(io::Error::other("could not put the old cache back"))
        }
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
    command
        .stderr(Stdio::null())
        .status()
        .is_ok_and(|status| status.success())
}
