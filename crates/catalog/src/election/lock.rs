//! A file lock, for a store that is a folder. The kernel frees it the moment its holder dies, so
//! nobody waits out a lease and an idle leader writes nothing.
//!
//! A node leads for as long as the file that it has locked is the one at [`PATH`], and it checks
//! that before each thing that it does. That takes two `stat` calls and no clock. So a rival may
//! put a file of its own there at any moment, and need not wait afterwards.
//!
//! Whoever takes the lead does so, since two mounts of a folder may not share their locks. A lock is
//! therefore only a hint that the leader is alive, which a node no longer trusts once it has been deposed
//! by a rival whose lock it cannot see. A node that is in doubt creates an empty *challenge*, which a leader
//! that runs soon deletes.
//!
//! A node that may not write can make no challenge. For its sake the leader has a *pulse*: it locks and
//! frees the directory `cluster` in turn, which writes nothing.
//!
//! The leader locks the folder as well, so that deleting the file does not by itself free the lead.
//! It does end the term, and the leader keeps the folder's lock until it has stood for the next.
//!
//! The lock goes with the folder, so a leader whose folder is moved away gives up the lead.
//!
//! The file is the only one of a store that is written in place. A copy that is made of hard links
//! would share it with the original, so a leader that finds it shared puts a new one in its place.
//!
//! Its calls block, but only on a few bytes that need no sync.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_model::Version;
use stratum_store::folder_owner::{create_directory, create_file};
use tokio::time::{Instant, sleep};

use super::{
    elector::{Claim, Elector, Found},
    last_word::LastWord,
};
use crate::{
    error::{CatalogError, Result},
    leader::{Context, Leadership},
};

pub const PATH: &str = "cluster/leader.lock";
const CHALLENGE_PATH: &str = "cluster/challenge";
const UPDATE_PERIOD: Duration = Duration::from_millis(500);
/// Four updates.
const CHALLENGE_WAIT: Duration = Duration::from_secs(2);

/// Written by whoever locked the file last.
#[derive(PartialEq, Serialize, Deserialize)]
struct Content {
    address: String,
    /// The catalog has durably reached it.
    version: u64,
    /// See [`LastWord`].
    #[serde(default)]
    is_final: bool,
    /// Drawn for each term. Whoever knows it reads the live store, since no backup has this file.
    #[serde(default)]
    holder: u64,
}

/// Tells one challenge from the next: its inode, and when it was made.
type Challenge = (u64, i64, i64);

pub struct Lock {
    context: Context,
    folder: PathBuf,
    path: PathBuf,
    /// That of this node's last term.
    holder: u64,
    /// In the file, at the last look.
    version_seen: Option<u64>,
    found: LastWord,
    /// The folder, and the file. A deposed leader keeps the folder's lock until it wakes.
    held: Option<(File, Arc<Mutex<Option<File>>>)>,
    /// The folder, from the end of a term whose file was lost until the next look.
    kept_folder: Option<File>,
    /// A node that only looks once, to find the leader, challenges nobody.
    was_blocked: bool,
    /// The last that this node saw, and since when.
    challenge: Option<(Challenge, Instant)>,
    /// Whether the leader has deleted a challenge since the last look.
    has_answered: bool,
    /// The leader's lock on `cluster`, every other update.
    pulse: Option<File>,
    /// Whether that was held, at the last look.
    pulse_seen: Option<bool>,
    /// Whether a lock that is free means that nobody leads.
    trusts_locks: bool,
    /// Whether this node has said that it may not write the file.
    has_complained: bool,
}

/// Lets go of a `file` that is no longer the one at `path`.
fn is_still_at(file: &mut Option<File>, path: &Path) -> bool {
    let inode = |file: io::Result<fs::Metadata>| file.ok().map(|it| (it.dev(), it.ino()));
    let there = inode(fs::metadata(path));
    file.take_if(|file| there.is_none() || there != inode(file.metadata()));
    file.is_some()
}

fn is_locked(path: &Path) -> bool {
    let is_blocked = |it: File| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock));
    File::open(path).is_ok_and(is_blocked)
}

fn is_forbidden(error: &io::Error) -> bool {
    use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
    matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem)
}

fn deposed() -> io::Error {
    io::Error::other("another node has replaced it")
}

impl Lock {
    pub fn new(context: Context, folder: &Path) -> Self {
        Self {
            context,
            folder: folder.into(),
            path: folder.join(PATH),
            holder: 0,
            version_seen: None,
            found: LastWord::default(),
            held: None,
            kept_folder: None,
            was_blocked: false,
            challenge: None,
            has_answered: false,
            pulse: None,
            pulse_seen: None,
            trusts_locks: true,
            has_complained: false,
        }
    }

    /// `None` too while it is being written.
    fn read(&self) -> Option<Content> {
        serde_json::from_slice(&fs::read(&self.path).ok()?).ok()
    }

    fn open(&self) -> io::Result<File> {
        // It is usually there. The folder itself must never be made again.
        create_directory(&self.folder.join("cluster")).ok();
        create_file(&self.path).ok();
        File::options().append(true).create(true).open(&self.path)
    }

    /// Puts a copy of the file in its place, locked before it has the name. All nodes make it under
    /// one name, so a node that is paused after `is_due` cannot undo another's later replacement.
    fn replace(&self, is_due: impl FnOnce() -> bool) -> io::Result<File> {
        let path = self.path.with_extension("new");
        fs::remove_file(&path).ok();
        let mut file = create_file(&path)?;
        file.try_lock()?;
        file.write_all(&fs::read(&self.path)?)?;
        if !is_due() {
            return Err(deposed());
        }
        fs::rename(&path, &self.path)?;
        Ok(file)
    }

    fn is_held(&self) -> bool {
        (self.held.as_ref()).is_some_and(|(_, file)| is_still_at(&mut file.lock(), &self.path))
    }

    /// Whether the file names another node. Some mounts number their files by name, and so show no
    /// other sign that it was replaced.
    fn is_taken(&self) -> bool {
        (self.read()).is_some_and(|it| it.address != self.context.config.advertise)
    }

    /// Brings the file up to date, if it is not, and returns its version.
    fn update(&self, is_final: bool) -> io::Result<Version> {
        let (folder, file) = self.held.as_ref().ok_or_else(deposed)?;
        fs::remove_file(self.folder.join(CHALLENGE_PATH)).ok();
        folder.try_lock().ok();
        let held = &mut *file.lock();
        if fs::metadata(&self.path)?.nlink() > 1 {
            *held = Some(self.replace(|| is_still_at(held, &self.path))?);
        }
        let (old, own) = (
            self.read(),
            self.context.replica.version().unwrap_or_default(),
        );
        let version = old.as_ref().map_or(0, |old| old.version).max(own.0);
        let new = Content {
            address: self.context.config.advertise.clone(),
            version,
            is_final,
            holder: self.holder,
        };
        // Not by its name, which may be a successor's by now.
        let file = held.as_mut().ok_or_else(deposed)?;
        if old.as_ref() != Some(&new) {
            file.set_len(0)?;
            file.write_all(&serde_json::to_vec(&new)?)?;
        }
        Ok(Version(version))
    }

    fn beat(&mut self) {
        if self.pulse.take().is_none() {
            let directory = File::open(self.folder.join("cluster")).ok();
            self.pulse = directory.filter(|it| it.try_lock().is_ok());
        }
    }

    /// Since the last look. A leader that dies frees that lock too, but then also the file's.
    fn has_beaten(&mut self) -> bool {
        let is_held = is_locked(&self.folder.join("cluster"));
        self.pulse_seen.replace(is_held) == Some(!is_held) && is_locked(&self.path)
    }

    fn find_challenge(&self) -> Option<Challenge> {
        let file = fs::metadata(self.folder.join(CHALLENGE_PATH)).ok()?;
        Some((file.ino(), file.ctime(), file.ctime_nsec()))
    }

    /// Challenges the leader. Returns the challenge once that has been ignored for long enough.
    fn ignored_challenge(&mut self) -> Option<Challenge> {
        let was_blocked = std::mem::replace(&mut self.was_blocked, true);
        if !was_blocked {
            return None;
        }
        File::create_new(self.folder.join(CHALLENGE_PATH)).ok();
        let (challenge, host) = (self.find_challenge()?, &self.context.host);
        let answered = self.challenge.take_if(|(earlier, _)| *earlier != challenge);
        self.has_answered = answered.is_some();
        let (_, since) = *self.challenge.get_or_insert((challenge, host.now()));
        (host.since(since) >= CHALLENGE_WAIT).then_some(challenge)
    }

    fn try_take(
        &mut self,
        claim: Claim,
        kept_folder: Option<File>,
    ) -> io::Result<Option<Leadership>> {
        self.let_go();
        let folder = kept_folder.map_or_else(|| File::open(&self.folder), Ok)?;
        let old = self.open()?;
        let file = match folder.try_lock().and_then(|()| old.try_lock()) {
            Ok(()) if self.trusts_locks => {
                let mut old = Some(old);
                match self.replace(|| is_still_at(&mut old, &self.path)) {
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => old.ok_or(error)?,
                    file => file?,
                }
            }
            Err(TryLockError::Error(error)) => return Err(error),
            _ if matches!(claim, Claim::HeldBy(_)) => {
                let file = self.replace(|| is_still_at(&mut Some(old), &self.path))?;
                tracing::warn!("taking the lead from a node that cannot write");
                file
            }
            Ok(()) | Err(TryLockError::WouldBlock) => {
                let Some(challenge) = self.ignored_challenge() else {
                    return Ok(None);
                };
                let file = self.replace(|| self.find_challenge() == Some(challenge))?;
                tracing::warn!("taking the lead from a node that seems to be paused");
                file
            }
        };
        let (file, path) = (Arc::new(Mutex::new(Some(file))), self.path.clone());
        // The leader may have replaced it since it was opened.
        if !is_still_at(&mut file.lock(), &path) {
            return Ok(None);
        }
        let held = Arc::downgrade(&file);
        self.held = Some((folder, file));
        self.holder = self.context.host.random();
        let is_final = self.read().is_some_and(|it| it.is_final);
        let version = self.update(false).inspect_err(|_| self.held = None)?;
        self.found = LastWord { version, is_final };
        let mut leadership = Leadership::new(self.context.host.clone(), self.holder, version);
        leadership.is_version_final = is_final;
        leadership.holds_lock = Box::new(move || {
            (held.upgrade()).is_some_and(|file| is_still_at(&mut file.lock(), &path))
        });
        Ok(Some(leadership))
    }

    /// Ends a term. A rival that has taken over holds its file's lock, so if that seems free, the two
    /// share no locks.
    fn let_go(&mut self) {
        self.pulse = None;
        let was_deposed = self.held.take().is_some() && self.is_taken();
        if was_deposed && File::open(&self.path).is_ok_and(|it| it.try_lock_shared().is_ok()) {
            self.trusts_locks = false;
        }
    }

    fn failed(&self, error: io::Error) -> CatalogError {
        CatalogError::Unavailable(format!("{}: {error}", self.path.display()))
    }
}

#[async_trait]
impl Elector for Lock {
    async fn look(&mut self, claim: Claim) -> Result<Found> {
        let kept_folder = self.kept_folder.take();
        self.context.bucket.check_in_place()?;
        match (claim != Claim::Nothing).then(|| self.try_take(claim, kept_folder)) {
            // Only to learn whether the leader runs.
            None if is_locked(&self.path) => _ = self.ignored_challenge(),
            None | Some(Ok(None)) => {}
            Some(Ok(Some(leadership))) => return Ok(Found::Won(Box::new(leadership))),
            Some(Err(error)) if is_forbidden(&error) && self.read().is_some() => {
                if !std::mem::replace(&mut self.has_complained, true) {
                    tracing::warn!(error = %self.failed(error), "this node cannot lead, and only follows");
                }
            }
            Some(Err(error)) => return Err(self.failed(error)),
        }
        let content = self.read();
        let version = content.as_ref().map(|it| it.version);
        let before = std::mem::replace(&mut self.version_seen, version);
        // The file outlives its writer. An answer to a challenge, a commit or a pulse shows a live one.
        let has_beaten = self.has_beaten();
        let has_committed = before.zip(version).is_some_and(|(old, new)| old != new);
        Ok(content.map_or(Found::Nobody, |content| Found::Holder {
            address: content.address,
            holder: content.holder,
            has_changed: std::mem::take(&mut self.has_answered) || has_committed || has_beaten,
        }))
    }

    async fn keep(&mut self, leadership: &Leadership) -> Result<()> {
        loop {
            sleep(UPDATE_PERIOD).await;
            leadership.time_led();
            self.context.bucket.check_in_place()?;
            if !self.is_held() || self.is_taken() {
                return Ok(());
            }
            self.update(false).ok();
            self.beat();
        }
    }

    async fn leave(&mut self) -> Result<()> {
        let updated = self.context.bucket.check_in_place().and_then(|()| {
            if self.is_taken() {
                return Ok(());
            }
            self.update(self.found.is_final_after(&self.context))
                .map(drop)
                .map_err(|error| self.failed(error))
        });
        if !self.is_held() && !self.is_taken() {
            self.kept_folder = self.held.take().map(|(folder, _)| folder);
        }
        self.let_go();
        updated
    }
}

#[cfg(test)]
mod tests {
    use stratum_net::Peers;
    use stratum_store::Store;

    use super::*;
    use crate::{
        Config,
        system::{Process, StoreBucket},
    };

    fn elector(folder: &Path, address: &str) -> Lock {
        let store = Store::open(folder.to_str().unwrap()).unwrap();
        let context = Context {
            host: Arc::new(Process::new(Peers::new(""))),
            bucket: Arc::new(StoreBucket::new(store)),
            replica: Arc::default(),
            registrars: Arc::default(),
            config: Arc::new(Config {
                advertise: address.into(),
                ..Config::default()
            }),
            settings: Default::default(),
            is_new_store: false,
        };
        Lock::new(context, folder)
    }

    async fn wins(lock: &mut Lock, claim: Claim) -> bool {
        matches!(lock.look(claim).await.unwrap(), Found::Won(_))
    }

    /// A leader that has lost its file and ended its term, and a rival that has looked since.
    async fn between_terms(folder: &Path) -> [Lock; 2] {
        let [mut leader, mut rival] = ["leader", "rival"].map(|name| elector(folder, name));
        let Ok(Found::Won(leadership)) = leader.look(Claim::Free).await else {
            panic!("the lead was free");
        };
        fs::remove_dir_all(folder.join("cluster")).unwrap();
        assert!(!wins(&mut rival, Claim::Free).await);
        leader.keep(&leadership).await.unwrap();
        leader.leave().await.ok();
        assert!(!wins(&mut rival, Claim::Free).await);
        [leader, rival]
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_whose_file_is_deleted_is_the_one_that_leads_next() {
        let dir = tempfile::tempdir().unwrap();
        let [mut leader, mut rival] = between_terms(dir.path()).await;
        assert!(wins(&mut leader, Claim::Free).await);
        assert!(!wins(&mut rival, Claim::Free).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_whose_file_is_deleted_frees_the_lead_unless_it_stands_again() {
        let dir = tempfile::tempdir().unwrap();
        let [mut leader, mut rival] = between_terms(dir.path()).await;
        assert!(!wins(&mut leader, Claim::Nothing).await);
        assert!(wins(&mut rival, Claim::Free).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_is_paused_between_terms_is_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let [mut leader, mut rival] = between_terms(dir.path()).await;
        sleep(CHALLENGE_WAIT).await;
        assert!(wins(&mut rival, Claim::Free).await);
        assert!(!wins(&mut leader, Claim::Free).await);
    }
}
