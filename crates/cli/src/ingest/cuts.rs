//! The notes, on this machine's disk, of where files were cut into requests.
//!
//! A file is known by its text, not its name, so a rotated or compressed copy finds the same notes.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use blake3::Hash;
use itertools::Itertools;

/// So much of the first line names an input's notes. Inputs that share notes are still told apart
/// by each cut's hashes.
const NAME_BYTES_MAX: usize = 64;

/// The end of one request. Each hash is of all the text up to its place.
#[derive(Clone, Copy)]
pub struct Cut {
    pub start_hash: Hash,
    pub end_offset: u64,
    pub end_hash: Hash,
}

pub struct Notes(File);

pub fn state_dir_default() -> PathBuf {
    let in_home = || env::home_dir().map(|home| home.join(".local/state"));
    env::var_os("XDG_STATE_HOME")
        .map(PathBuf::from)
        .or_else(in_home)
        .unwrap_or_else(env::temp_dir)
        .join("stratum")
}

impl Notes {
    /// Also returns the cuts that are noted already.
    pub fn open(state_dir: &Path, first_line: &[u8]) -> io::Result<(Self, Vec<Cut>)> {
        let path = |length: usize| {
            state_dir.join(format!(
                "{:.32}.cuts",
                blake3::hash(&first_line[..length]).to_hex()
            ))
        };
        let (length, mut cuts) = (first_line.len().min(NAME_BYTES_MAX), Vec::new());
        fs::create_dir_all(state_dir)?;
        // An earlier run may have seen only part of the first line.
        for path in (1..=length).map(path).filter(|path| path.exists()) {
            cuts.extend(
                String::from_utf8_lossy(&fs::read(path)?)
                    .lines()
                    .filter_map(parse),
            );
        }
        let file = File::options()
            .create(true)
            .append(true)
            .open(path(length))?;
        File::open(state_dir)?.sync_all()?;
        Ok((Self(file), cuts))
    }

    /// The line break comes first, so that a note which was torn by a crash spoils no other.
    pub fn add(&mut self, cut: Cut) -> io::Result<()> {
        self.0.write_all(
            format!("\n{} {} {}", cut.start_hash, cut.end_offset, cut.end_hash).as_bytes(),
        )?;
        self.0.sync_data()
    }
}

fn parse(note: &str) -> Option<Cut> {
    let [start_hash, end_offset, end_hash] = note.split(' ').collect_array()?;
    Some(Cut {
        start_hash: start_hash.parse().ok()?,
        end_offset: end_offset.parse().ok()?,
        end_hash: end_hash.parse().ok()?,
    })
}
