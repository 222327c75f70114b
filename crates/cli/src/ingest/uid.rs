//! The `log.record.uid` of each line of a named file.
//!
//! It is a hash of whose log the file is, and of all its text up to the line's end. So a line keeps
//! its uid while the file grows, is rotated or is compressed, and equal lines of one file have
//! different ones. The server stores a log with a uid once, in whatever request it comes.
//!
//! To change this hash is to store every file again.

use blake3::Hasher;

pub const KEY: &str = "log.record.uid";

pub struct Uids(Hasher);

impl Uids {
    /// `name` is the file's before any rotation.
    pub fn new(name: &str, service: &str, host: Option<&str>) -> Self {
        let mut hasher = Hasher::new();
        for part in [name, service, host.unwrap_or_default()] {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(part.as_bytes());
        }
        Self(hasher)
    }

    /// `line` is without its line break, which a writer may add only later. 64 bits are enough,
    /// since the server also compares a log's service, time and body.
    pub fn next(&mut self, line: &[u8]) -> String {
        let hash = self.0.update(line).finalize();
        self.0.update(b"\n");
        hash.to_hex()[..16].to_owned()
    }
}
