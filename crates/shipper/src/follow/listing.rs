//! Finds the files to follow: those that match a pattern, and what rotation has since made of them.
//!
//! So `app.log` alone misses nothing that was rotated to `app.log.1` while the follower was down, and
//! neither does a link to it, such as the kubelet's in `/var/log/containers`.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs::{self, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use itertools::Itertools;
use stratum_cli::failure::{Failure, Result};
use stratum_model::Nanos;

use super::pattern::Pattern;
use crate::{
    file_identity::{KnownFile, Transaction, names::logs_rotated_to, written_at},
    links, race,
};

/// A device and an inode. No other file gets them while this one is open.
pub type Inode = (u64, u64);

pub struct Patterns {
    patterns: Vec<Pattern>,
    /// Of them all.
    text: String,
    /// Where they lead: `*.log` in another folder is another follower's.
    pub absolute: Vec<String>,
    /// A rotated file that matches no pattern is left alone if it was last written before this,
    first_start: Nanos,
    /// and before any file that was followed at its log's path,
    followed_since: HashMap<PathBuf, Nanos>,
    /// unless it has the last write of one that was followed.
    followed_writes: HashSet<Nanos>,
}

/// How a file was found.
#[derive(Clone, PartialEq)]
pub struct Listed {
    pub path: PathBuf,
    /// What a pattern matched: that path, or the log which rotation made it of.
    pub log: PathBuf,
}

impl Listed {
    pub fn at(path: PathBuf) -> Self {
        let log = path.clone();
        Self { path, log }
    }
}

pub fn inode_of(file: &Metadata) -> Inode {
    (file.dev(), file.ino())
}

/// None if it cannot be listed.
pub fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.map(|it| it.path())
}

impl Patterns {
    pub fn new(patterns: &[PathBuf]) -> Result<Self> {
        let parse = |it: &PathBuf| Pattern::new(it).map_err(Failure::Mistake);
        let absolute = |it: &PathBuf| std::path::absolute(it).unwrap_or_else(|_| it.clone());
        Ok(Self {
            absolute: Vec::from_iter(patterns.iter().map(|it| absolute(it).display().to_string())),
            patterns: patterns.iter().map(parse).collect::<Result<_>>()?,
            text: patterns.iter().map(|it| it.display()).join("\0"),
            first_start: 0,
            followed_since: HashMap::new(),
            followed_writes: HashSet::new(),
        })
    }

    pub fn hash(&self) -> String {
        blake3::hash(self.absolute.join("\0").as_bytes()).to_hex()[..16].to_owned()
    }

    /// A test of whether a file was followed under these patterns, or at a path that they match.
    pub fn owner_test(&self) -> impl Fn(&KnownFile) -> bool {
        let matchers = self.patterns.iter().map(Pattern::matcher).collect_vec();
        let hash = Some(self.hash());
        move |file| {
            let (folder, name) = (Path::new(&file.seen.folder), &file.seen.name);
            file.followed_by == hash
                || (file.was_followed() && matchers.iter().any(|it| it(folder, name)))
        }
    }

    /// Learns what earlier followers were responsible for, whatever their addresses and keys.
    pub fn resume(&mut self, state: &Transaction, destination: &str) -> io::Result<()> {
        self.first_start = state.first_start(destination, &self.text)?;
        let followed = || state.files().values().filter(|it| it.was_followed());
        self.followed_writes = followed().map(|it| it.seen.written).collect();
        let by_path = followed().map(|it| (it.seen.path(), it.seen.written));
        self.followed_since = by_path.into_grouping_map().min();
        Ok(())
    }

    /// Each file with the first path that leads to it. `is_open` says which are being followed.
    /// `complain` is told of what cannot be reached.
    pub fn list(
        &self,
        is_open: impl Fn(&Inode) -> bool,
        mut complain: impl FnMut(&Path, &io::Error),
    ) -> HashMap<Inode, Listed> {
        let matches = self.patterns.iter().flat_map(|it| it.expand(&mut complain));
        // The matches, by the folders and the names that they lead to.
        let (mut files, mut logs) = (HashMap::new(), BTreeMap::<_, HashMap<_, _>>::new());
        for path in matches.collect_vec() {
            let target = links::steps(&path).last().expect("the path is the first");
            let Some((folder, name)) = target.parent().zip(target.file_name()) else {
                continue;
            };
            race::point("stat");
            match path.metadata() {
                Ok(file) if file.is_file() => {
                    (files.entry(inode_of(&file))).or_insert_with(|| Listed::at(path.clone()));
                }
                Ok(_) => continue,
                Err(error) if error.kind() == ErrorKind::NotADirectory => continue,
                Err(error) if error.kind() != ErrorKind::NotFound => complain(&path, &error),
                // Rotation takes a file away for a moment, but not its folder.
                Err(_) if path.is_symlink() && !folder.exists() => {
                    let why = format!(
                        "it is a link to {}, whose folder is not there. In a container, mount that",
                        target.display()
                    );
                    complain(&path, &io::Error::other(why));
                }
                Err(_) => {}
            }
            let names = logs.entry(folder.to_owned()).or_default();
            (names.entry(name.to_string_lossy().into_owned())).or_insert(path);
        }
        for (folder, logs) in logs {
            for (inode, file) in self.rotated_in(&folder, &logs, &is_open) {
                files.entry(inode).or_insert(file);
            }
        }
        files
    }

    fn rotated_in(
        &self,
        folder: &Path,
        logs: &HashMap<String, PathBuf>,
        is_open: impl Fn(&Inode) -> bool,
    ) -> Vec<(Inode, Listed)> {
        let real_folder = std::cell::LazyCell::new(|| folder.canonicalize().unwrap_or_default());
        let if_wanted = |entry: fs::DirEntry| {
            let name = entry.file_name().to_string_lossy().into_owned();
            let mut originals = logs_rotated_to(&name).filter(|_| !logs.contains_key(&name));
            let (original, log) = originals.find_map(|it| logs.get_key_value(it))?;
            let file = entry.metadata().ok().filter(Metadata::is_file)?;
            let (inode, written) = (inode_of(&file), written_at(&file));
            let followed_since = || self.followed_since.get(&real_folder.join(original));
            let is_wanted = written >= self.first_start
                || self.followed_writes.contains(&written)
                || is_open(&inode)
                || followed_since().is_some_and(|it| written >= *it);
            let (path, log) = (entry.path(), log.clone());
            is_wanted.then_some((inode, Listed { path, log }))
        };
        race::point("list rotated");
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.filter_map(if_wanted).collect()
    }
}
