//! Finds the files to follow: those that match a pattern, and what rotation has since made of them.
//!
//! So `app.log` alone misses nothing that was rotated to `app.log.1` while the follower was down, and
//! neither does a link to it, such as the kubelet's in `/var/log/containers`.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use itertools::Itertools;
use stratum_model::Nanos;

use super::pattern::Pattern;
use crate::{
    failure::{Failure, Result},
    ingest::file_identity::written_at,
};

/// A device and an inode. No other file gets them while this one is open.
pub type Inode = (u64, u64);

pub struct Patterns {
    patterns: Vec<Pattern>,
    /// Of them all.
    pub text: String,
    /// A rotated file that matches no pattern is left alone if it was last written before this,
    pub since: Nanos,
    /// unless it has the last write of one that was followed.
    pub followed_writes: HashSet<Nanos>,
}

pub fn inode_of(file: &Metadata) -> Inode {
    (file.dev(), file.ino())
}

impl Patterns {
    pub fn new(patterns: &[PathBuf]) -> Result<Self> {
        let parse = |it: &PathBuf| Pattern::new(it).map_err(Failure::Mistake);
        Ok(Self {
            patterns: patterns.iter().map(parse).collect::<Result<_>>()?,
            text: patterns.iter().map(|it| it.display()).join("\0"),
            since: 0,
            followed_writes: HashSet::new(),
        })
    }

    /// Each file with the first path that leads to it. `is_open` says which are being followed.
    /// `complain` is told of folders that cannot be listed.
    pub fn list(
        &self,
        is_open: impl Fn(&Inode) -> bool,
        mut complain: impl FnMut(&Path, &std::io::Error),
    ) -> HashMap<Inode, PathBuf> {
        let (mut files, mut names) = (HashMap::new(), BTreeMap::<_, HashSet<_>>::new());
        for path in self.patterns.iter().flat_map(|it| it.expand(&mut complain)) {
            let Some(file) = path.metadata().ok().filter(Metadata::is_file) else {
                continue;
            };
            let target = path
                .is_symlink()
                .then(|| path.canonicalize().ok())
                .flatten();
            let target = target.unwrap_or_else(|| Path::new(".").join(&path));
            if let Some((folder, name)) = target.parent().zip(target.file_name()) {
                let name = name.to_string_lossy().into_owned();
                names.entry(folder.to_owned()).or_default().insert(name);
            }
            files.entry(inode_of(&file)).or_insert(path);
        }
        for (folder, names) in names {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let name = entry.file_name().to_string_lossy().into_owned();
                let is_rotated = !names.contains(&name) && is_rotation_of_any(&name, &names);
                let Some(file) = is_rotated.then(|| entry.metadata().ok()).flatten() else {
                    continue;
                };
                let written = written_at(&file);
                let is_wanted = written >= self.since
                    || self.followed_writes.contains(&written)
                    || is_open(&inode_of(&file));
                if file.is_file() && is_wanted {
                    files.entry(inode_of(&file)).or_insert(entry.path());
                }
            }
        }
        files
    }
}

/// Whether it is one of `names` with a counter or a date after it, and perhaps packed.
fn is_rotation_of_any(name: &str, names: &HashSet<String>) -> bool {
    let plain = [".gz", ".zst"].iter().find_map(|it| name.strip_suffix(it));
    let plain = plain.unwrap_or(name);
    let is_added = |it: char| it.is_ascii_digit() || "-_.:TZ".contains(it);
    let shortest = plain.trim_end_matches(is_added).len();
    let mut ends = plain.match_indices(['-', '_', '.']).map(|it| it.0);
    plain.ends_with(|it: char| it.is_ascii_digit() || it == 'Z')
        && ends.any(|end| end >= shortest && names.contains(&plain[..end]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_counter_or_a_date_after_the_whole_name_is_a_rotation() {
        let names = HashSet::from(["app.log", "0.log", "syslog"].map(String::from));
        for (name, expected) in [
            ("app.log.1", true),
            ("app.log.12.gz", true),
            ("app.log-20270104.zst", true),
            ("0.log.20270104-040000.gz", true),
            ("syslog.2027-01-04T04:00:00Z", true),
            ("0.log.20270104-040000.gz.tmp", false),
            ("app.log.bak", false),
            ("app.log.gz", false),
            ("app.log.old.1", false),
            ("app.log1", false),
            ("app.1.log", false),
        ] {
            assert_eq!(is_rotation_of_any(name, &names), expected, "{name}");
        }
    }
}
