//! The load state: the files that this machine knows, for one `--service` and `--host`.
//!
//! It is a journal with a line of JSON for each change to a [`KnownFile`], of which the last counts.
//! Processes take turns under a lock, and each first reads what the others have appended. Once most
//! lines are outdated, the journal is written anew.
//!
//! Invariant: a label is on disk before a line is sent under it. To forget a file can double its
//! lines, and cannot lose any.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    fs::{self, File},
    io::{self, BufRead, BufReader, Seek, SeekFrom, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use stratum_cli::say;
use stratum_model::{DAY, Nanos};

use super::{
    import,
    known_file::{FileId, KnownFile},
    observation::{nanos, now},
    owner::Owner,
    uid::hash_of,
};

const JOURNAL: &str = "journal";
/// Files that are no longer at their paths are remembered for so long after their last change.
const GONE_AGE_MAX: Nanos = 400 * DAY;
/// And only so many of them, the latest. Each takes about 2 KB.
const GONE_FILES_MAX: usize = 10_000;
/// A journal is compacted after so many new files, or outdated lines beyond one for each file.
const COMPACTION_STEP: usize = 1000;

pub struct LoadState {
    folder: PathBuf,
    files: BTreeMap<FileId, KnownFile>,
    /// Held open, so that no other journal gets its inode. It has been read to its position.
    journal: Option<File>,
    journal_lines: usize,
}

/// While it lives, other processes wait. After one that has changed files and has not been
/// committed, the state is read anew.
pub struct Transaction<'s> {
    state: &'s mut LoadState,
    changed: BTreeSet<FileId>,
    files_before: usize,
    _lock: File,
}

pub fn default_folder() -> io::Result<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
    let state = (state.map(PathBuf::from)).or_else(|| Some(env::home_dir()?.join(".local/state")));
    (state.map(|it| it.join("stratum"))).ok_or_else(|| io::Error::other("there is no home folder"))
}

impl LoadState {
    pub fn new(state_dir: &Path, owner: &Owner) -> Self {
        let name = hash_of([owner.service.as_deref().unwrap_or_default(), owner.host()]);
        Self {
            folder: state_dir.join("files").join(&name.to_hex()[..32]),
            files: BTreeMap::new(),
            journal: None,
            journal_lines: 0,
        }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Waits for other processes.
    pub fn begin(&mut self) -> io::Result<Transaction<'_>> {
        fs::create_dir_all(&self.folder)?;
        let lock = (File::options().create(true).append(true)).open(self.folder.join("lock"))?;
        lock.lock()?;
        if !self.folder.join(JOURNAL).try_exists()? {
            // A follower whose folder was deleted still knows its files.
            if self.files.is_empty() {
                let imported = import::known_files(&self.folder)?.into_iter();
                self.files = imported.map(|it| (it.id, it)).collect();
            }
            self.rewrite()?;
        }
        self.catch_up()?;
        Ok(Transaction {
            files_before: self.files.len(),
            state: self,
            changed: BTreeSet::new(),
            _lock: lock,
        })
    }

    fn catch_up(&mut self) -> io::Result<()> {
        let path = self.folder.join(JOURNAL);
        let inode = path.metadata()?.ino();
        let is_current = |it: &File| it.metadata().is_ok_and(|it| it.ino() == inode);
        let open = self.journal.take().filter(is_current);
        if open.is_none() {
            (self.files, self.journal_lines) = (BTreeMap::new(), 0);
        }
        let mut journal =
            open.map_or_else(|| File::options().read(true).write(true).open(&path), Ok)?;
        let mut end = journal.stream_position()?;
        let (mut reader, mut line) = (BufReader::new(&journal), Vec::new());
        while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            match serde_json::from_slice::<KnownFile>(&line) {
                Ok(file) => drop(self.files.insert(file.id, file)),
                Err(error) => say!(
                    "{} is damaged ({error}), so a file may be stored again",
                    path.display()
                ),
            }
            end += line.len() as u64;
            self.journal_lines += 1;
            line.clear();
        }
        // A crash has left half a line, under which nothing was sent.
        if !line.is_empty() {
            journal.set_len(end)?;
        }
        journal.seek(SeekFrom::Start(end))?;
        self.journal = Some(journal);
        Ok(())
    }

    fn forget_old_files(&mut self) {
        let gone = self.files.values().filter(|it| it.is_gone());
        let mut gone = Vec::from_iter(gone.map(|it| (now() - it.seen.changed, it.id)));
        gone.sort_unstable();
        for (rank, (age, id)) in gone.into_iter().enumerate() {
            if rank >= GONE_FILES_MAX || age > GONE_AGE_MAX {
                self.files.remove(&id);
            }
        }
    }

    fn rewrite(&mut self) -> io::Result<()> {
        self.journal = None;
        let path = self.folder.join(JOURNAL);
        let mut draft = File::create(path.with_extension("new"))?;
        draft.write_all(&lines_of(self.files.values())?)?;
        draft.sync_data()?;
        fs::rename(path.with_extension("new"), path)?;
        File::open(&self.folder)?.sync_all()
    }
}

fn lines_of<'f>(files: impl Iterator<Item = &'f KnownFile>) -> io::Result<Vec<u8>> {
    let mut lines = Vec::new();
    for file in files {
        serde_json::to_writer(&mut lines, file)?;
        lines.push(b'\n');
    }
    Ok(lines)
}

impl Transaction<'_> {
    pub fn files(&self) -> &BTreeMap<FileId, KnownFile> {
        &self.state.files
    }

    pub fn put(&mut self, file: KnownFile) {
        if self.state.files.get(&file.id) != Some(&file) {
            self.changed.insert(file.id);
            self.state.files.insert(file.id, file);
        }
    }

    /// When a follower first ran with these `patterns`, wherever it sent.
    ///
    /// That is the time of an empty file, which is of the same clock as the logs' are. There is one
    /// for any destination and one for each, and a missing one gets the time of the other.
    pub fn first_start(&self, destination: &str, patterns: &str) -> io::Result<Nanos> {
        let markers = ["", destination].map(|destination| {
            let name = hash_of([destination, patterns]).to_hex();
            self.state.folder.join(format!("started-{}", &name[..32]))
        });
        let open = |path| File::options().create(true).append(true).open(path);
        let (shared, own) = (open(&markers[0])?, open(&markers[1])?);
        let first = (shared.metadata()?.modified()?).min(own.metadata()?.modified()?);
        for marker in [shared, own] {
            // Only its owner may, and this start has the time anyway.
            marker.set_modified(first).ok();
        }
        Ok(nanos(first))
    }

    /// Appends the changes. Unless they are to be `durable`, a power cut may undo them.
    pub fn commit(mut self, is_durable: bool) -> io::Result<()> {
        let state = &mut *self.state;
        let journal = state.journal.as_mut().expect("it was opened at the start");
        journal.write_all(&lines_of(self.changed.iter().map(|it| &state.files[it]))?)?;
        if is_durable {
            journal.sync_data()?;
        }
        state.journal_lines += std::mem::take(&mut self.changed).len();
        let files = state.files.len();
        if state.journal_lines > 2 * files + COMPACTION_STEP
            || files / COMPACTION_STEP > self.files_before / COMPACTION_STEP
        {
            state.forget_old_files();
            state.rewrite()?;
        }
        Ok(())
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        if !self.changed.is_empty() {
            self.state.journal = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    /// Release 0.2 reads and writes only the marker of its destination.
    #[test]
    fn every_destination_gets_a_marker_of_the_first_start() {
        let folder = tempfile::tempdir().unwrap();
        let (service, host) = (None, None);
        let mut state = LoadState::new(folder.path(), &Owner { service, host });
        let [old, new] = ["old", "new"].map(|it| {
            let name = hash_of([it, "*.log"]).to_hex();
            state.folder().join(format!("started-{}", &name[..32]))
        });
        let (state, first) = (state.begin().unwrap(), UNIX_EPOCH + Duration::from_secs(7));
        File::create(old).unwrap().set_modified(first).unwrap();
        for destination in ["old", "new"] {
            assert_eq!(
                state.first_start(destination, "*.log").unwrap(),
                nanos(first)
            );
        }
        assert_eq!(new.metadata().unwrap().modified().unwrap(), first);
    }
}
