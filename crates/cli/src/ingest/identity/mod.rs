//! Which lines of named files are the same lines. No uid depends on how a line is read.
//!
//! A line is known by all the text up to its end (`uid`). That alone would make one of two files
//! that begin alike, as with a banner or a nightly `backup failed`. So a run takes these steps:
//!
//! 1. It finds each file's `opening`: the text that could recur by chance. It does so too for the
//!    files beside them that rotation may have made, and that begin with the same line.
//! 2. It gives each a label (`labels`): that of a file in this machine's `notes`, if there is
//!    `evidence` that they are one, or else a new one. The uids of the opening cover the label.
//! 3. It saves the notes, before any line is sent.
//!
//! Nothing is kept of what was acknowledged: each run sends every line, and the node knows the uids.

mod evidence;
mod former;
mod import;
mod labels;
mod names;
mod notes;
mod opening;
mod sighting;
mod uid;

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use itertools::Itertools;

pub use self::{
    labels::Doubt,
    uid::{Uid, Uids},
};
use self::{
    labels::Verdict,
    notes::{Notes, Sighting},
    opening::Opening,
};
use super::source::Source;

/// The flags that say whose lines these are.
pub struct Owner {
    pub service: Option<String>,
    pub host: Option<String>,
    /// Only to find what earlier loaders stored.
    pub parsing: super::parsing::Options,
}

/// A named file whose lines can be sent.
pub struct Identified {
    pub source: Source,
    /// Of its lines that name none.
    pub service: String,
    pub uids: Uids,
    pub doubt: Option<Doubt>,
}

/// A file of this run.
struct File {
    source: Source,
    seen: Sighting,
    /// What the last run to see its path found there.
    before: Option<Sighting>,
    /// Of its first bytes, by the lengths of the openings that it may begin with.
    digests: HashMap<u64, String>,
    /// The digests of the openings of those files of the run that begin with this one's.
    longer: HashSet<String>,
    verdict: Option<Verdict>,
}

impl Owner {
    /// Of the lines in a file of this name that name none.
    pub fn service_of_lines(&self, name: &str) -> String {
        self.service_of(&names::without_leading_date(name))
    }

    /// The one that their uids cover.
    fn service_of(&self, name: &str) -> String {
        self.service.clone().unwrap_or_else(|| names::service(name))
    }

    fn host(&self) -> &str {
        self.host.as_deref().unwrap_or_default()
    }
}

/// The name of a file, without what rotation adds.
pub fn seed_of(path: &Path) -> String {
    names::original_name(&folder_and_name(path).1)
}

fn folder_and_name(path: &Path) -> (String, String) {
    let parts = [path.parent().map(Path::as_os_str), path.file_name()];
    parts
        .map(|it| it.unwrap_or_default().to_string_lossy().into_owned())
        .into()
}

/// For each of `paths`: the file, or `None` if an earlier path leads to it too, or why it cannot be
/// read. It fails as a whole if the notes cannot be kept up.
pub fn identify(
    paths: &[&Path],
    owner: &Owner,
    state_dir: Option<PathBuf>,
) -> io::Result<Vec<io::Result<Option<Identified>>>> {
    // Before any file is opened, so that runs side by side see a file grow in order.
    let mut notes = open_notes(state_dir, owner)?;
    let (mut files, mut inodes) = (Vec::new(), HashSet::new());
    let mut open = |path: &&Path| {
        let source = Source::open(path)?;
        if !inodes.insert(inode_of(&source)) {
            return Ok(None);
        }
        let file = File::of(source, path)?;
        Ok(files.len()).map(|position| {
            files.push(file);
            Some(position)
        })
    };
    let positions: Vec<io::Result<_>> = paths.iter().map(&mut open).collect();
    files.extend(neighbours(&files, inodes));

    // An empty file shows nothing, and gets no label.
    let (mut full, order): (Vec<_>, Vec<_>) = (files.drain(..).enumerate())
        .map(|(position, file)| (file, position))
        .filter(|it| it.0.seen.opening.bytes > 0 || it.0.source.is_packed())
        .unzip();
    full.iter().try_for_each(|it| notes.load_for(&it.seen))?;
    let mut errors = compare(&mut full, &notes);
    labels::assign(&mut full, &mut notes, owner);
    notes.save()?;

    let mut labelled: HashMap<_, _> = order
        .into_iter()
        .zip(full.into_iter().enumerate())
        .collect();
    let finish = |position: io::Result<Option<usize>>| {
        let Some((at, file)) = position?.and_then(|it| labelled.remove(&it)) else {
            return Ok(None);
        };
        errors.remove(&at).map_or(Ok(Some(file.finish(owner))), Err)
    };
    Ok(positions.into_iter().map(finish).collect())
}

fn open_notes(state_dir: Option<PathBuf>, owner: &Owner) -> io::Result<Notes> {
    let folder = (state_dir.or_else(notes::default_folder))
        .ok_or_else(|| io::Error::other("there is no home folder"));
    match folder.and_then(|it| Ok((Notes::lock(&it, owner)?, it))) {
        Ok((mut notes, folder)) => notes.import(&folder, owner).map(|()| notes),
        Err(error) => {
            say!(
                "Cannot keep notes: {error}. Short files and the first lines of others may be stored \
                 again once they have grown or been copied. Give another --state-dir"
            );
            Ok(Notes::default())
        }
    }
}

fn inode_of(source: &Source) -> (u64, u64) {
    (source.metadata.dev(), source.metadata.ino())
}

/// The other files in their folders that may be generations of `files`, and begin with the same line.
fn neighbours(files: &[File], mut inodes: HashSet<(u64, u64)>) -> Vec<File> {
    let mut found = Vec::new();
    for (folder, files) in files
        .iter()
        .map(|it| &it.seen)
        .into_group_map_by(|it| &it.folder)
    {
        let seeds: HashSet<_> = files.iter().map(|it| &it.seed).collect();
        let given: HashSet<_> = files.iter().map(|it| &it.name).collect();
        let words = given.iter().map(|it| names::words(it)).collect_vec();
        let first_hashes: HashSet<_> = files.iter().map(|it| it.opening.first_hash()).collect();
        let mut consider = |path: PathBuf| {
            let (_, name) = folder_and_name(&path);
            let own_words = names::words(&name);
            let is_related = || {
                seeds.contains(&names::original_name(&name))
                    || words.iter().any(|it| names::adds_words(&own_words, it))
            };
            (!given.contains(&name) && is_related() && path.is_file()).then_some(())?;
            let source = Source::open(&path)
                .ok()
                .filter(|it| inodes.insert(inode_of(it)))?;
            let first_hash = opening::first_hash(&source).ok()?;
            (first_hash.is_none() || first_hashes.contains(&first_hash))
                .then(|| File::of(source, &path).ok())?
        };
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        found.extend(
            entries
                .map(|it| it.path())
                .sorted()
                .filter_map(&mut consider),
        );
    }
    found
}

/// Works out which notes and other files each file begins with. Returns why some could not be read.
fn compare(files: &mut [File], notes: &Notes) -> HashMap<usize, io::Error> {
    let mut errors = HashMap::new();
    for at in 0..files.len() {
        let own = &files[at].seen.opening;
        let others = notes
            .all
            .iter()
            .map(|it| &it.file)
            .chain(files.iter().map(|it| &it.seen));
        let lengths = (others.map(|it| &it.opening))
            .filter(|it| it.bytes < own.bytes || (it.bytes > own.bytes && own.is_distinctive))
            .filter(|it| it.bytes > 0 && it.is_compatible(own));
        match opening::digests(&files[at].source, lengths.map(|it| it.bytes).collect()) {
            Ok(digests) => files[at].digests = digests,
            Err(error) => drop(errors.insert(at, error)),
        }
    }
    // A note hashes only so many lines one by one.
    for at in 0..files.len() {
        let seen = &files[at].seen;
        if seen.opening.lines > seen.opening.hashes.len() as u64 {
            let longer = files.iter().filter(|it| it.begins_with(seen));
            files[at].longer = longer.map(|it| it.seen.opening.digest.clone()).collect();
        }
    }
    errors
}

impl File {
    /// `given` may be a link to it.
    fn of(source: Source, given: &Path) -> io::Result<Self> {
        let (metadata, (folder, name)) = (&source.metadata, folder_and_name(&source.path));
        let (born, written) = (
            metadata.created().ok().map(notes::nanos),
            notes::nanos(metadata.modified()?),
        );
        let seen = Sighting {
            folder,
            name,
            seed: seed_of(given),
            inode: metadata.ino(),
            born,
            written,
            block: source.first_block(),
            existed: born.map_or(written, |it| it.min(written)),
            is_handled: (metadata.ctime(), metadata.ctime_nsec())
                > (metadata.mtime(), metadata.mtime_nsec()),
            opening: Opening::of(&source)?,
        };
        Ok(Self {
            source,
            seen,
            before: None,
            digests: HashMap::new(),
            longer: HashSet::new(),
            verdict: None,
        })
    }

    fn finish(self, owner: &Owner) -> Identified {
        let verdict = self.verdict.expect("every file gets a label");
        Identified {
            service: owner.service_of_lines(&verdict.label.name),
            doubt: verdict.doubt,
            uids: Uids::new(&self.seen, verdict, owner),
            source: self.source,
        }
    }
}

#[cfg(test)]
mod tests;
