//! The `log.record.uid` of each line of a named file.
//!
//! It is a hash of whose log the file is, and of all its text up to the line's end. So a line keeps
//! its uid while the file grows, is rotated or is compressed, and equal lines of one file have
//! different ones. The server stores a log with a uid once, in whatever request it comes. The
//! lines that it shares with an earlier generation are told apart by a mark (`generations`,
//! `notes`).
//!
//! Neighbouring lines' uids begin alike. The server sorts the ids of logs without a time by their
//! uids' first 8 bytes, so a request is then looked up in one place of its index, not in all of it.
//!
//! To change this hash is to store every file again.

use blake3::Hasher;

use super::generations::SharedOpening;

pub const KEY: &str = "log.record.uid";

pub const PREFIX_LENGTH: usize = 8;
/// So many lines in a row have the same prefix.
const LINES_PER_PREFIX: u64 = 1 << 15;

pub struct Uids {
    hasher: Hasher,
    lines: u64,
    prefix: String,
    openings: Vec<SharedOpening>,
}

impl Uids {
    /// `name` is the file's before any rotation.
    pub fn new(name: &str, service: &str, host: Option<&str>) -> Self {
        let mut hasher = Hasher::new();
        for part in [name, service, host.unwrap_or_default()] {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(part.as_bytes());
        }
        Self {
            hasher,
            lines: 0,
            prefix: String::new(),
            openings: Vec::new(),
        }
    }

    /// The same for all generations of a file. To be asked before the first line.
    pub fn owner(&self) -> String {
        self.hasher.finalize().to_hex()[..32].to_owned()
    }

    /// Where two overlap, the first counts.
    pub fn mark(&mut self, openings: impl IntoIterator<Item = SharedOpening>) {
        self.openings.extend(openings);
    }

    /// `line` is without its line break, which a writer may add only later. 64 bits are enough,
    /// since the server also compares a log's service, time and body.
    pub fn next(&mut self, line: &[u8]) -> String {
        let mut hash = self.hasher.update(line).finalize().to_hex();
        self.hasher.update(b"\n");
        if self.lines.is_multiple_of(LINES_PER_PREFIX) {
            self.prefix = hash[16..][..PREFIX_LENGTH].to_owned();
        }
        if let Some(opening) = (self.openings.iter()).find(|it| it.lines.contains(&self.lines)) {
            hash = blake3::hash(format!("{hash}{}", opening.mark).as_bytes()).to_hex();
        }
        self.lines += 1;
        format!("{}-{}", self.prefix, &hash[..16])
    }
}
