//! What this machine remembers of the files that it has seen, for one `--service` and `--host`.
//!
//! The notes are spread over [`SHARDS`] files by their first lines, so a run reads only those that
//! could be of its files. Beside them, by a hash of each path, is the first line last seen there.
//!
//! Invariant: a label is on disk before a line is sent under it, and runs side by side take turns.
//! To forget a note can double lines, but a claim is never forgotten, so it cannot lose any.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    env,
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Owner, import::Imported, labels::Label, opening::Opening, uid::hasher_of};

const SHARDS: u32 = 256;
/// A note is forgotten so many days after it was made, if its path no longer has its file.
const DAYS_MAX: u64 = 400;
/// Of the notes in a shard whose path has since had another file, so many are kept for each path.
const REPLACED_MAX: usize = 32;

/// A file as one run found it. Times are in nanoseconds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub folder: String,
    pub name: String,
    /// The name by which it was given, before rotation.
    pub seed: String,
    pub inode: u64,
    pub born: Option<u64>,
    pub written: u64,
    /// Where it began on its disk, if that could be told.
    #[serde(default)]
    pub block: Option<u64>,
    /// The earliest time since which this inode has been there, and is not known to have been emptied.
    pub existed: u64,
    /// Otherwise it was never renamed nor given a time, and so is an original.
    #[serde(default)]
    pub is_handled: bool,
    pub opening: Opening,
}

#[derive(Serialize, Deserialize)]
pub struct Note {
    pub file: Sighting,
    pub label: Label,
    /// The last write of the next file that was seen at its path.
    pub until: Option<u64>,
    /// That file had another inode, so this one may have gone on under another name.
    #[serde(default)]
    pub has_made_way: bool,
    /// Its file has been found at another path.
    pub is_taken: bool,
    /// Its label was made in this run.
    #[serde(skip)]
    pub is_new: bool,
    /// A later note has taken its place.
    #[serde(skip)]
    pub is_dropped: bool,
    /// When it was made, in days since 1970.
    pub day: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Shard {
    notes: Vec<Note>,
    /// By a name and a long text: the mark of the one file that has no mark beyond that text.
    claims: BTreeMap<String, String>,
    /// By path: the shard of its newest note, and that note's day.
    paths: BTreeMap<PathBuf, (u32, u64)>,
}

/// Without a folder, they last for one run.
#[derive(Default)]
pub struct Notes {
    /// With the lock on it.
    folder: Option<(PathBuf, File)>,
    /// Those that have been read, without their notes, and each with the bytes that it had.
    shards: HashMap<u32, (Shard, Vec<u8>)>,
    /// Of those shards. None is removed, so its position names it.
    pub all: Vec<Note>,
    by_path: HashMap<PathBuf, Vec<usize>>,
}

pub fn default_folder() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
    let state = (state.map(PathBuf::from)).or_else(|| Some(env::home_dir()?.join(".local/state")));
    Some(state?.join("stratum"))
}

pub fn nanos(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    elapsed.as_nanos() as u64
}

pub fn today() -> u64 {
    nanos(SystemTime::now()) / stratum_model::DAY as u64
}

/// A text without a whole line has a shard of its own.
fn shard_of_line(first_hash: Option<u32>) -> u32 {
    first_hash.map_or(SHARDS, |it| it % SHARDS)
}

fn shard_of_path(path: &Path) -> u32 {
    blake3::hash(path.as_os_str().as_encoded_bytes()).as_bytes()[0].into()
}

impl Sighting {
    pub fn path(&self) -> PathBuf {
        Path::new(&self.folder).join(&self.name)
    }

    /// What its path has now.
    pub fn current(&self) -> Option<Metadata> {
        self.path().metadata().ok()
    }

    /// Whether its path no longer has it as it was.
    pub fn has_left(&self) -> bool {
        let state = |it: Metadata| (it.ino(), it.modified().ok().map(nanos));
        self.current().map(state) != Some((self.inode, Some(self.written)))
    }
}

impl Notes {
    /// Waits for other runs.
    pub fn lock(state_dir: &Path, owner: &Owner) -> io::Result<Self> {
        let name = hasher_of([owner.service.as_deref().unwrap_or_default(), owner.host()]);
        let folder = state_dir
            .join("files")
            .join(&name.finalize().to_hex()[..32]);
        fs::create_dir_all(&folder)?;
        let lock = (File::options().create(true).append(true)).open(folder.join("lock"))?;
        lock.lock()?;
        Ok(Self {
            folder: Some((folder, lock)),
            ..Self::default()
        })
    }

    /// Takes over what earlier loaders have noted since this was last called for this owner.
    pub fn import(&mut self, state_dir: &Path, owner: &Owner) -> io::Result<()> {
        let Some(path) = self.folder.as_ref().map(|it| it.0.join("imported")) else {
            return Ok(());
        };
        let before: Imported =
            serde_json::from_slice(&fs::read(&path).unwrap_or_default()).unwrap_or_default();
        let mut imported = before.clone();
        for note in imported.further_notes(state_dir, owner) {
            self.load_for(&note.file)?;
            self.add(note);
        }
        if imported == before {
            return Ok(());
        }
        self.save()?;
        fs::write(path.with_extension("new"), serde_json::to_vec(&imported)?)?;
        fs::rename(path.with_extension("new"), path)
    }

    /// Reads the notes that could be of this file, and the newest one of its path.
    pub fn load_for(&mut self, file: &Sighting) -> io::Result<()> {
        let path = file.path();
        let earlier = self
            .load(shard_of_path(&path))?
            .paths
            .get(&path)
            .map(|it| it.0);
        let own = [file.opening.first_hash(), None].map(shard_of_line);
        (earlier.into_iter().chain(own)).try_for_each(|it| self.load(it).map(drop))
    }

    fn load(&mut self, number: u32) -> io::Result<&mut Shard> {
        if !self.shards.contains_key(&number) {
            let path = self.folder.as_ref().map(|it| it.0.join(number.to_string()));
            let bytes = match path.as_ref().map(fs::read) {
                Some(Err(error)) if error.kind() != ErrorKind::NotFound => return Err(error),
                read => read.and_then(Result::ok).unwrap_or_default(),
            };
            let mut shard: Shard = serde_json::from_slice(&bytes).unwrap_or_else(|error| {
                if let Some(path) = path.filter(|_| !bytes.is_empty()) {
                    say!("{} is damaged ({error}), so the first lines of some files may be stored again", path.display());
                }
                Shard::default()
            });
            for note in std::mem::take(&mut shard.notes) {
                self.push(note);
            }
            self.shards.insert(number, (shard, bytes));
        }
        Ok(&mut self.shards.get_mut(&number).expect("it was just read").0)
    }

    fn push(&mut self, note: Note) {
        (self.by_path.entry(note.file.path()).or_default()).push(self.all.len());
        self.all.push(note);
    }

    /// Of the notes of this path.
    pub fn positions_at(&self, path: &Path) -> Vec<usize> {
        self.by_path.get(path).cloned().unwrap_or_default()
    }

    /// It is the newest of its path. [`Self::load_for`] must have been called for its file.
    pub fn add(&mut self, note: Note) {
        let path = note.file.path();
        for position in self.positions_at(&path) {
            let old = &mut self.all[position];
            if old.until.is_none() {
                old.until = Some(note.file.written);
                old.has_made_way = !old.file.has_inode_of(&note.file);
            }
        }
        let newest = (shard_of_line(note.file.opening.first_hash()), note.day);
        self.loaded(shard_of_path(&path)).paths.insert(path, newest);
        self.push(note);
    }

    /// Those that could be of a file with this opening.
    pub fn claims(&mut self, opening: &Opening) -> &mut BTreeMap<String, String> {
        &mut self.loaded(shard_of_line(opening.first_hash())).claims
    }

    fn loaded(&mut self, number: u32) -> &mut Shard {
        &mut self
            .shards
            .get_mut(&number)
            .expect("it was read for its file")
            .0
    }

    /// Writes and syncs what has changed. Whatever is needed afterwards must be loaded again.
    pub fn save(&mut self) -> io::Result<()> {
        let Some((folder, _)) = &self.folder else {
            return Ok(());
        };
        self.by_path.clear();
        let is_old = |day| day + DAYS_MAX < today();
        let is_spent = |it: &Note| {
            let is_rotated_on = it.is_taken && it.file.name != it.file.seed;
            it.is_dropped || ((is_rotated_on || is_old(it.day)) && it.file.has_left())
        };
        let notes = self.all.drain(..).filter(|it| !is_spent(it));
        let mut notes = notes.into_group_map_by(|it| shard_of_line(it.file.opening.first_hash()));
        let mut changed = BTreeSet::new();
        for (number, (mut shard, old)) in self.shards.drain() {
            shard.notes = without_oldest(notes.remove(&number).unwrap_or_default());
            shard
                .paths
                .retain(|path, (_, day)| !is_old(*day) || path.exists());
            let new = serde_json::to_vec(&shard)?;
            if new != old && !(old.is_empty() && shard.notes.is_empty() && shard.paths.is_empty()) {
                let mut draft = File::create(folder.join(format!("{number}.new")))?;
                draft.write_all(&new)?;
                draft.sync_data()?;
                changed.insert(folder.join(number.to_string()));
            }
        }
        for path in &changed {
            fs::rename(path.with_extension("new"), path)?;
        }
        match changed.is_empty() {
            true => Ok(()),
            false => File::open(folder)?.sync_all(),
        }
    }
}

/// In an order that does not depend on that of the files.
fn without_oldest(mut notes: Vec<Note>) -> Vec<Note> {
    notes.sort_by_cached_key(|it| (it.file.path(), it.until.is_some(), !it.file.written));
    let mut counts = HashMap::new();
    notes.retain(|note| {
        let count = counts.entry(note.file.path()).or_insert(0);
        *count += 1;
        *count <= 1 + REPLACED_MAX
    });
    notes
}
