//! The files that a follower has open, and their records in the load state.

#[cfg(test)]
mod logrotate;
#[cfg(test)]
mod races;

use std::{
    collections::{HashMap, HashSet, VecDeque},
    fs::File,
    io::{self, ErrorKind},
    mem,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use itertools::Itertools;
use stratum_cli::say;

use super::{
    empty::{EmptyLog, EmptyLogs},
    listing::{Inode, Listed, Patterns, inode_of},
    log_name,
    moved::{Warnings, find_moved, latest_of, log_of, may_have_been_rotated},
    progress::{Progress, tell_missing_files, unsent_lines},
    spool::Spool,
    tail::{LINGER, Tail},
};
use crate::{
    file_identity::{
        self, Context, FileId, FileObservation, KnownFile, LoadState, Transaction, Verdict,
        name_of,
        names::{self, originals_first},
    },
    race,
    setup::raise_open_files_limit,
    source::Source,
};

/// A file that rotation may be making is judged once it has stood still for so long, unless its original
/// leaves before. Logrotate syncs its copy first, which takes long on a busy disk.
const SETTLING: Duration = Duration::from_secs(10);
/// Such a file is read no more often meanwhile.
const SETTLING_PAUSE: Duration = Duration::from_secs(1);
/// Positions are saved no more often. A restart sends what came since again.
const SAVING_PAUSE: Duration = Duration::from_secs(1);

/// In one poll, so that files which are made without a pause hold up no others.
const LISTINGS_MAX: usize = 8;

const MOVED_OUT: &str = "a file that was being followed has moved out of the patterns";
const NOT_FOUND: &str = "the file that was last followed has not been found";

pub struct Files {
    patterns: Patterns,
    state: LoadState,
    spool: Spool,
    empty_logs: EmptyLogs,
    /// Positions hold for one store.
    destination: String,
    /// In the order of their turns.
    pub tails: VecDeque<Tail>,
    newcomers: HashMap<Inode, Newcomer>,
    /// Of both. With more, no line could be sent, and so no file be closed.
    open_files_max: usize,
    /// Of files that were closed while the load state could not be written.
    unsaved: Vec<Progress>,
    saved_at: Instant,
    settling: Duration,
    listings_max: usize,
    has_told_missing_files: bool,
    /// Until the first files are identified: the latest of each log, as the last follower left it.
    expected: Vec<KnownFile>,
    warnings: Warnings,
    pub complaints: Complaints,
}

/// A file's length and its last write.
type Stamp = Option<(u64, Option<SystemTime>)>;

/// A file that has no label yet. It is held open all the same, so that it cannot get away.
struct Newcomer {
    file: Arc<File>,
    /// Without links.
    path: PathBuf,
    given: Listed,
    listed_at: Instant,
    /// When it was found to be empty or unreadable.
    passed_over: Stamp,
    unsettled_at: Option<Instant>,
    /// Kept until it has a label, though it may have text by now.
    was_empty: Option<EmptyLog>,
}

/// So that a lasting fault is told once, and not at every poll.
#[derive(Default)]
pub struct Complaints(HashSet<(PathBuf, String)>);

impl Complaints {
    const REMEMBERED_MAX: usize = 10_000;

    pub fn tell(&mut self, path: &Path, error: &io::Error) {
        // Rotation does either to any file at any moment, and the next poll sorts it out.
        if error.kind() == ErrorKind::NotFound || Source::is_change(error) {
            return;
        }
        if self.0.len() >= Self::REMEMBERED_MAX {
            self.0.clear();
        }
        if self.0.insert((path.to_owned(), error.to_string())) {
            say!("{}: {error}", path.display());
        }
    }
}

impl Newcomer {
    fn new(file: Arc<File>, path: PathBuf, given: Listed) -> Self {
        Self {
            file,
            path,
            given,
            listed_at: Instant::now(),
            passed_over: None,
            unsettled_at: None,
            was_empty: None,
        }
    }

    /// Its name, without all that rotation might have added.
    fn program(&self) -> String {
        names::program(names::without_tmp(&name_of(&self.given.log)))
    }

    fn stamp(&self) -> Stamp {
        let metadata = self.file.metadata().ok()?;
        Some((metadata.len(), metadata.modified().ok()))
    }

    fn is_due(&self, has_any_left: bool) -> bool {
        match self.unsettled_at {
            Some(at) => has_any_left || at.elapsed() >= SETTLING_PAUSE,
            None => self.passed_over != self.stamp(),
        }
    }
}

impl Files {
    pub fn new(
        mut patterns: Patterns,
        mut state: LoadState,
        destination: String,
    ) -> io::Result<Self> {
        let spool = Spool::new(state.folder(), &patterns);
        let empty_logs = EmptyLogs::read(state.folder(), &patterns, &destination);
        let transaction = state.begin()?;
        patterns.resume(&transaction, &destination)?;
        let known = transaction.files().values();
        let own = Vec::from_iter(known.filter({
            let is_own = patterns.owner_test();
            move |it| is_own(it)
        }));
        for file in &own {
            if file.sent_lines.keys().all(|it| *it == destination) {
                spool.take_over(file)?;
            }
        }
        let gone = transaction.files().values().filter(|it| it.is_gone());
        let copies = spool.restore(gone)?.into_iter();
        let tails = copies
            .map(|(known, copy)| Tail::of_copy(known, copy, &destination))
            .collect();
        // One that is in its place may lie outside the patterns, if the last follower found it in this way.
        let unfinished = own.iter().copied().filter(|it| {
            !it.is_emptied
                && (unsent_lines(it, &destination) > 0 || (it.left_at.is_none() && it.is_gone()))
        });
        let mut left = empty_logs.saved.clone();
        left.retain(|it| !it.seen.is_in_place());
        let moved = find_moved(unfinished, &left);
        let expected = latest_of(own.into_iter()).cloned().collect();
        transaction.commit(true)?;
        let mut files = Self {
            spool,
            empty_logs,
            patterns,
            state,
            destination,
            tails,
            newcomers: HashMap::new(),
            open_files_max: raise_open_files_limit(),
            unsaved: Vec::new(),
            saved_at: Instant::now(),
            settling: SETTLING,
            listings_max: LISTINGS_MAX,
            has_told_missing_files: false,
            expected,
            warnings: Warnings::default(),
            complaints: Complaints::default(),
        };
        let listed = files.patterns.list(|_| true, |_, _| {});
        for (inode, file) in moved {
            if !listed.contains_key(&inode) {
                files.warnings.tell(file.log.clone(), MOVED_OUT);
            }
            if let Err(error) = files.hold(inode, &file, false) {
                files.complaints.tell(&file.path, &error);
            }
        }
        for log in left {
            let mut held = files.newcomers.iter_mut();
            match held.find(|it| it.0.1 == log.seen.inode && it.1.given.log == log.seen.path()) {
                Some((_, newcomer)) => newcomer.was_empty = Some(log),
                None if log.needs_a_pattern(listed.values()) => {
                    files.warnings.tell(log.seen.path(), NOT_FOUND)
                }
                None => {}
            }
        }
        Ok(files)
    }

    /// Copies some of what only this process still has. Returns whether more is left.
    pub fn spool_some(&mut self) -> bool {
        self.tails
            .iter()
            .filter(|it| it.is_last_copy())
            .any(|tail| {
                (self.spool.keep(&tail.known, &tail.source)).unwrap_or_else(|error| {
                    let why =
                        format!("it is deleted, and no copy can be kept in --state-dir: {error}");
                    self.complaints
                        .tell(&tail.source.path, &io::Error::other(why));
                    false
                })
            })
    }

    pub fn count(&self) -> usize {
        self.live_inodes().len()
    }

    fn live_inodes(&self) -> HashSet<Inode> {
        let live = self.tails.iter().filter(|it| !it.known.is_emptied);
        let inodes = live.map(|it| inode_of(&it.source.metadata));
        inodes.chain(self.newcomers.keys().copied()).collect()
    }

    /// Looks at every file, and identifies the new ones.
    pub fn poll(&mut self) {
        let (listed, changing) = self.list();
        let mut has_any_left = false;
        for tail in self.tails.iter_mut().filter(|it| !it.known.is_emptied) {
            let inode = inode_of(&tail.source.metadata);
            let given = listed.get(&inode);
            race::point("look");
            match tail.look(given.map(|it| it.path.as_path())) {
                Ok(has_left) => has_any_left |= has_left,
                Err(error) => self.complaints.tell(&tail.source.path, &error),
            }
            if let Some(log) = tail.take_log_if_moved_out() {
                self.warnings.tell(log, MOVED_OUT);
            }
            if tail.known.is_emptied {
                let Source { file, path, .. } = &tail.source;
                let given = given.cloned().unwrap_or_else(|| Listed::at(path.clone()));
                (self.newcomers).insert(inode, Newcomer::new(file.clone(), path.clone(), given));
            }
        }
        self.end_idle_logs(false);
        let is_due = |it: &Newcomer| it.is_due(has_any_left) && !changing.contains(&it.program());
        let due = self.newcomers.iter().filter(|it| is_due(it.1));
        // So a copy is measured as it was once its original had gone, and is admitted in its place.
        let due =
            due.sorted_by_cached_key(|(_, it)| (originals_first(&name_of(&it.path)), it.listed_at));
        let due = Vec::from_iter(due.map(|it| *it.0));
        let must_save = has_any_left || self.saved_at.elapsed() >= SAVING_PAUSE;
        let has_news = !self.has_told_missing_files
            || !self.unsaved.is_empty()
            || self.tails.iter().any(Tail::needs_saving);
        if !due.is_empty() || (must_save && has_news) {
            self.update(&due);
        }
        self.close_what_has_gone();
        let empty = self
            .newcomers
            .values()
            .filter_map(|it| it.was_empty.as_ref());
        let saved = self.empty_logs.save(empty.collect());
        self.tell_if_unsaved(saved);
    }

    /// Opens the new files, and lists again until there are none.
    ///
    /// A listing that races with rotation can find a copy, and miss its original or find that under an old name.
    /// But an original keeps its name from before its copy is made, so the next listing has it right.
    /// Also returns the programs of which the last listing still found a new file. Their files wait for the next poll.
    fn list(&mut self) -> (HashMap<Inode, Listed>, HashSet<String>) {
        let (mut listed, mut changing) = (HashMap::new(), HashSet::new());
        for _ in 0..self.listings_max {
            let open = self.live_inodes();
            let complain = |path: &Path, error: &_| self.complaints.tell(path, error);
            listed = self.patterns.list(|it| open.contains(it), complain);
            for (inode, given) in &listed {
                if let Err(error) = self.hold(*inode, given, open.contains(inode)) {
                    self.complaints.tell(&given.path, &error);
                }
            }
            let new = self.newcomers.iter().filter(|it| !open.contains(it.0));
            changing = new.map(|it| it.1.program()).collect();
            if changing.is_empty() {
                break;
            }
        }
        (listed, changing)
    }

    fn hold(&mut self, inode: Inode, given: &Listed, is_open: bool) -> io::Result<()> {
        if let Some(newcomer) = self.newcomers.get_mut(&inode) {
            newcomer.listed_at = Instant::now();
            if newcomer.given != *given {
                (newcomer.path, newcomer.given) = (given.path.canonicalize()?, given.to_owned());
            }
        } else if !is_open {
            if self.tails.len() + self.newcomers.len() >= self.open_files_max {
                let why = "not followed until another file has gone. Raise the limit of open files";
                return Err(io::Error::other(why));
            }
            race::point("open");
            let path = given.path.canonicalize()?;
            let file = File::open(&path)?;
            // If not, rotation has put another there, which the next poll lists.
            if inode_of(&file.metadata()?) == inode {
                let newcomer = Newcomer::new(Arc::new(file), path, given.to_owned());
                self.newcomers.insert(inode, newcomer);
            }
        }
        Ok(())
    }

    fn close_what_has_gone(&mut self) {
        while let Some(at) = self.tails.iter().position(Tail::is_done) {
            let mut tail = self.tails.remove(at).expect("it was just found");
            self.spool.discard(&tail.known);
            if tail.has_forbidden_lines() && !tail.is_succeeded {
                let path = tail.source.path.display();
                say!("{path} has gone, with lines of a service that the key may not write");
            }
            if tail.has_lost_lines() {
                if !self
                    .tails
                    .iter()
                    .any(|it| it.known.label == tail.known.label)
                {
                    let path = tail.source.path.display();
                    say!(
                        "{path} was emptied before all its lines were sent, and no copy was found"
                    );
                }
                // So that the next start does not say it again.
                tail.known.has_unread_text = false;
            } else if !tail.needs_saving() {
                continue;
            }
            self.unsaved.push(tail.progress());
        }
        let is_spent = |it: &Newcomer| it.listed_at.elapsed() >= LINGER && !it.is_due(true);
        self.newcomers.retain(|_, it| !is_spent(it));
    }

    /// Lets the last log of each idle file be sent.
    pub fn end_idle_logs(&mut self, is_stopping: bool) {
        (self.tails.iter_mut()).for_each(|it| it.end_idle_log(is_stopping));
    }

    /// Saves the positions.
    pub fn save(&mut self) {
        self.update(&[]);
    }

    fn update(&mut self, newcomers: &[Inode]) {
        self.saved_at = Instant::now();
        // After a failure, files that have labels go on. The others wait.
        let saved = self.try_to_update(newcomers);
        self.tell_if_unsaved(saved);
    }

    fn tell_if_unsaved(&mut self, saved: io::Result<()>) {
        if let Err(error) = saved {
            let error = io::Error::other(format!("cannot keep the load state: {error}"));
            self.complaints.tell(Path::new("--state-dir"), &error);
        }
    }

    fn try_to_update(&mut self, newcomers: &[Inode]) -> io::Result<()> {
        let mut state = self.state.begin()?;
        for progress in &self.unsaved {
            progress.clone().save(&mut state, &self.destination);
        }
        for tail in self.tails.iter_mut().filter(|it| it.needs_saving()) {
            tail.is_succeeded = !tail.progress().save(&mut state, &self.destination);
        }
        let (mut offered, mut files) = (Vec::new(), Vec::new());
        let mut outcomes = Vec::new();
        for inode in newcomers {
            let newcomer = self.newcomers.get_mut(inode).expect("it is due");
            let stamp = newcomer.stamp();
            match Source::once_settled(newcomer.file.clone(), newcomer.path.clone()) {
                Ok(source) => {
                    if source.length == 0 && newcomer.was_empty.is_none() {
                        newcomer.was_empty = EmptyLog::new(FileObservation::of(&source));
                    }
                    offered.push((*inode, stamp));
                    files.push((source, newcomer.given.path.clone()));
                }
                Err(error) => outcomes.push(((*inode, stamp), Err(error))),
            }
        }
        let watched = self.tails.iter().filter(|it| !it.is_succeeded);
        let mut context = Context {
            is_following: true,
            settling: self.settling,
            watched: watched.map(|it| it.known.id).collect(),
        };
        let mut saved_labels = HashSet::new();
        if !files.is_empty() {
            saved_labels.extend(state.files().values().map(|it| (it.id, it.seen.inode)));
            let verdicts = file_identity::identify(&mut state, files, &context);
            outcomes.extend(offered.into_iter().zip(verdicts));
        }
        for ((inode, _), outcome) in &mut outcomes {
            if let Ok(Verdict::Identified(file)) = outcome {
                let (known, log) = (&mut file.known, &self.newcomers[inode].given.log);
                if known.log_name.is_none() {
                    known.log_name = Some(log_name::choose(known, log, &state));
                }
                known.followed_by = Some(self.patterns.hash());
                let acknowledged = known
                    .sent_lines
                    .get(&self.destination)
                    .copied()
                    .unwrap_or(0);
                context.watched.insert(known.id);
                Progress {
                    known: known.clone(),
                    acknowledged,
                }
                .save(&mut state, &self.destination);
            }
        }
        for file in not_found(mem::take(&mut self.expected), &state, &context.watched) {
            self.warnings.tell(log_of(&file), NOT_FOUND);
        }
        let is_settled = |it: &(_, _)| !matches!(it.1, Ok(Verdict::Unsettled));
        if !self.has_told_missing_files && outcomes.iter().all(is_settled) {
            self.has_told_missing_files = true;
            tell_missing_files(&mut state, &self.destination, &context.watched, &self.spool);
        }
        let committed = state.commit(!newcomers.is_empty());
        // On a full disk a file may yet be sent, and so be closed, if no later follower needs this commit
        // to find its label.
        outcomes.retain(|(_, outcome)| match outcome {
            Ok(Verdict::Identified(file)) if committed.is_err() => {
                saved_labels.contains(&(file.known.id, file.known.seen.inode))
                    || file.source.metadata.nlink() == 0
            }
            _ => true,
        });
        self.admit(outcomes);
        committed?;
        self.tails.iter_mut().for_each(Tail::note_saved);
        self.unsaved.clear();
        Ok(())
    }

    fn admit(&mut self, outcomes: Vec<((Inode, Stamp), io::Result<Verdict>)>) {
        for ((inode, stamp), outcome) in outcomes {
            let mut newcomer = self.newcomers.remove(&inode).expect("it was offered");
            (newcomer.passed_over, newcomer.unsettled_at) = (stamp, None);
            match outcome {
                Ok(Verdict::Identified(file)) => {
                    file.tell_if_repeated(&newcomer.given.path);
                    let earlier = self
                        .tails
                        .iter_mut()
                        .filter(|it| it.known.id == file.known.id);
                    earlier.for_each(|it| it.is_succeeded = true);
                    let tail =
                        Tail::new(file.known, file.source, newcomer.given, &self.destination);
                    self.tails.push_back(tail);
                    continue;
                }
                Ok(Verdict::Empty) => {}
                Ok(Verdict::Unsettled) => newcomer.unsettled_at = Some(Instant::now()),
                Err(error) => {
                    // A fault of the disk or of this process may pass, unlike one of the text.
                    newcomer.unsettled_at = error.raw_os_error().map(|_| Instant::now());
                    self.complaints.tell(&newcomer.given.path, &error);
                }
            }
            self.newcomers.insert(inode, newcomer);
        }
    }
}

/// Those of the `expected` files that have left their paths, and of which no archive or copy is `open`.
fn not_found(
    mut expected: Vec<KnownFile>,
    state: &Transaction,
    open: &HashSet<FileId>,
) -> Vec<KnownFile> {
    if !expected.is_empty() {
        let open = open.iter().filter_map(|it| state.files().get(it));
        let marks = HashSet::<_>::from_iter(open.map(|it| &it.label.mark));
        expected.retain(|it| {
            !marks.contains(&it.label.mark)
                && state.files().get(&it.id).is_none_or(KnownFile::is_gone)
                && may_have_been_rotated(it)
        });
    }
    expected
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::file_identity::Owner;

    #[test]
    fn the_last_line_of_a_rotated_file_waits_only_while_it_has_a_writer() {
        let root = tempfile::tempdir().unwrap();
        let [log, rotated, folder] =
            ["app.log", "app.log.1", "state"].map(|it| root.path().join(it));
        fs::write(&log, "up\nout of memory").unwrap();
        let owner = Owner {
            service: None,
            host: None,
        };
        let patterns = Patterns::new(std::slice::from_ref(&log)).unwrap();
        let mut files =
            Files::new(patterns, LoadState::new(&folder, &owner), "store".into()).unwrap();
        files.poll();
        assert!(
            !files.tails[0].is_over_once_idle(),
            "a program may open it again"
        );
        let writer = File::options().append(true).open(&log).unwrap();
        fs::rename(&log, rotated).unwrap();
        files.poll();
        assert!(!files.tails[0].is_over_once_idle());
        drop(writer);
        // A child that another test starts has the descriptor for a moment.
        let mut tries = (0..1000).map(|_| files.tails[0].is_over_once_idle());
        assert!(tries.any(|it| it));
    }

    #[test]
    fn the_kubelets_generations_follow_each_other_by_name_whenever_they_were_packed() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("pods/shop_cart-0_0b-1c/app");
        fs::create_dir_all(&folder).unwrap();
        let log = folder.join("0.log");
        fs::write(&log, "2027-01-01T04:00:00Z stdout F up\n").unwrap();
        let owner = Owner {
            service: None,
            host: None,
        };
        let state = LoadState::new(&root.path().join("state"), &owner);
        let patterns = Patterns::new(std::slice::from_ref(&log)).unwrap();
        let mut files = Files::new(patterns, state, "store".into()).unwrap();
        files.poll();
        let names = ["0.log.20270101-040010", "0.log.20270101-040020", "0.log"];
        for (number, name) in names[..2].iter().enumerate() {
            fs::rename(&log, folder.join(name)).unwrap();
            fs::write(&log, format!("2027-01-01T04:01:0{number}Z stdout F up\n")).unwrap();
            files.poll();
        }
        // As its packing leaves it.
        let oldest = (files.tails.iter_mut()).find(|it| it.known.seen.name == names[0]);
        oldest.unwrap().known.seen.written += 60 * stratum_model::SECOND;
        let before = names.map(|name| {
            let tail = files.tails.iter().find(|it| it.known.seen.name == name);
            Some(
                &*tail
                    .unwrap()
                    .predecessor(files.tails.iter())?
                    .known
                    .seen
                    .name,
            )
        });
        assert_eq!(before, [None, Some(names[0]), Some(names[1])]);
    }

    #[test]
    fn a_deleted_file_is_closed_though_the_state_cannot_be_written() {
        let root = tempfile::tempdir().unwrap();
        let [log, folder, away] = ["app.log", "state", "away"].map(|it| root.path().join(it));
        fs::write(&log, "up\n").unwrap();
        let state = LoadState::new(
            &folder,
            &Owner {
                service: None,
                host: None,
            },
        );
        let patterns = Patterns::new(std::slice::from_ref(&log)).unwrap();
        let mut files = Files::new(patterns, state, "store".into()).unwrap();
        files.poll();

        fs::rename(&folder, &away).unwrap();
        fs::write(&folder, "").unwrap();
        fs::remove_file(&log).unwrap();
        files.poll();
        files.tails[0].pretend_sent_and_idle();
        files.poll();
        assert!(files.tails.is_empty());

        fs::remove_file(&folder).unwrap();
        fs::rename(&away, &folder).unwrap();
        files.save();
        let state = files.state.begin().unwrap();
        let saved = state.files().values().next().unwrap();
        assert!(saved.sent_lines["store"] == 1 && saved.left_at.is_some());
    }
}
