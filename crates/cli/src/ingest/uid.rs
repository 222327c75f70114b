//! The `log.record.uid` of each line of a named file.
//!
//! It is a hash of whose log the file is, and of all its text up to the line's end. So a line keeps
//! its uid while the file grows, is rotated or is compressed, and equal lines of one file have
//! different ones. The server stores a log with a uid once, in whatever request it comes.
//!
//! Neighbouring lines' uids begin alike. The server sorts the ids of logs without a time by their
//! uids' first 8 bytes, so a request is then looked up in one place of its index, not in all of it.
//!
//! To change this hash is to store every file again.

use blake3::Hasher;

pub const KEY: &str = "log.record.uid";

/// So many lines in a row have the same prefix.
const LINES_PER_PREFIX: u64 = 1 << 15;

pub struct Uids {
    hasher: Hasher,
    lines: u64,
    prefix: String,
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
        }
    }

    /// `line` is without its line break, which a writer may add only later. 64 bits are enough,
    /// since the server also compares a log's service, time and body.
    pub fn next(&mut self, line: &[u8]) -> String {
        let hash = self.hasher.update(line).finalize().to_hex();
        self.hasher.update(b"\n");
        if self.lines.is_multiple_of(LINES_PER_PREFIX) {
            self.prefix = hash[16..24].to_owned();
        }
        self.lines += 1;
        format!("{}-{}", self.prefix, &hash[..16])
    }
}
