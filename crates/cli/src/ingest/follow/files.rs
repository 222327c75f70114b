//! The files that a follower has open, and their records in the load state.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    fs::File,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use super::{
    listing::{Inode, Patterns, inode_of},
    tail::{LINGER, Tail},
};
use crate::{
    ingest::{
        file_identity::{self, Context, KnownFile, LoadState, Verdict},
        setup::raise_open_files_limit,
        source::Source,
    },
    output::counted,
};

/// A file that rotation may be making is judged once it has stood still for so long, unless its original
/// leaves before. Logrotate syncs its copy first, which takes long on a busy disk.
const SETTLING: Duration = Duration::from_secs(10);
/// Such a file is read no more often meanwhile.
const SETTLING_PAUSE: Duration = Duration::from_secs(1);
/// Positions are saved no more often. A restart sends what came since again.
const SAVING_PAUSE: Duration = Duration::from_secs(1);

pub struct Files {
    patterns: Patterns,
    state: LoadState,
    /// Positions hold for one store.
    destination: String,
    /// In the order of their turns.
    pub tails: VecDeque<Tail>,
    newcomers: HashMap<Inode, Newcomer>,
    /// Of both. With more, no line could be sent, and so no file be closed.
    open_files_max: usize,
    saved_at: Instant,
    has_told_missing_files: bool,
    pub complaints: Complaints,
}

/// A file that has no label yet. It is held open all the same, so that it cannot get away.
struct Newcomer {
    file: Arc<File>,
    /// Without links, and as it was listed.
    path: PathBuf,
    given: PathBuf,
    listed_at: Instant,
    /// Its length and its last write, when it was found to be empty or unreadable.
    passed_over: Option<(u64, Option<SystemTime>)>,
    unsettled_at: Option<Instant>,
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
    fn new(file: Arc<File>, path: PathBuf, given: PathBuf) -> Self {
        Self {
            file,
            path,
            given,
            listed_at: Instant::now(),
            passed_over: None,
            unsettled_at: None,
        }
    }

    fn stamp(&self) -> Option<(u64, Option<SystemTime>)> {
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
        let transaction = state.begin()?;
        patterns.since = transaction.first_start(&destination, &patterns.text)?;
        let followed = transaction.files().values();
        let followed = followed.filter(|it| it.sent_lines.contains_key(&destination));
        patterns.followed_writes = followed.map(|it| it.seen.written).collect();
        transaction.commit(true)?;
        Ok(Self {
            patterns,
            state,
            destination,
            tails: VecDeque::new(),
            newcomers: HashMap::new(),
            open_files_max: raise_open_files_limit(),
            saved_at: Instant::now(),
            has_told_missing_files: false,
            complaints: Complaints::default(),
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
        let open = self.live_inodes();
        let complain = |path: &Path, error: &_| self.complaints.tell(path, error);
        let listed = self.patterns.list(|it| open.contains(it), complain);
        for (inode, given) in &listed {
            if let Err(error) = self.hold(*inode, given, open.contains(inode)) {
                self.complaints.tell(given, &error);
            }
        }
        let mut has_any_left = false;
        for tail in self.tails.iter_mut().filter(|it| !it.known.is_emptied) {
            let inode = inode_of(&tail.source.metadata);
            let given = listed.get(&inode);
            match tail.look(given.map(PathBuf::as_path)) {
                Ok(has_left) => has_any_left |= has_left,
                Err(error) => self.complaints.tell(&tail.source.path, &error),
            }
            if tail.known.is_emptied {
                let Source { file, path, .. } = &tail.source;
                let given = given.unwrap_or(path).clone();
                (self.newcomers).insert(inode, Newcomer::new(file.clone(), path.clone(), given));
            }
        }
        let due = self.newcomers.iter().filter(|it| it.1.is_due(has_any_left));
        let due = Vec::from_iter(due.map(|it| *it.0));
        let must_save = has_any_left || self.saved_at.elapsed() >= SAVING_PAUSE;
        if !due.is_empty() || (must_save && self.tails.iter().any(Tail::needs_saving)) {
            self.update(&due);
        }
        self.close_what_has_gone();
    }

    fn hold(&mut self, inode: Inode, given: &Path, is_open: bool) -> io::Result<()> {
        if let Some(newcomer) = self.newcomers.get_mut(&inode) {
            newcomer.listed_at = Instant::now();
            if newcomer.given != given {
                (newcomer.path, newcomer.given) = (given.canonicalize()?, given.to_owned());
            }
        } else if !is_open {
            if self.tails.len() + self.newcomers.len() >= self.open_files_max {
                let why = "not followed until another file has gone. Raise the limit of open files";
                return Err(io::Error::other(why));
            }
            let path = given.canonicalize()?;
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
        self.tails.retain(|tail| {
            if tail.is_done() && tail.has_lost_lines() {
                let path = tail.source.path.display();
                say!("{path} was emptied before all its lines were sent, and no copy was found");
            }
            !tail.is_done()
        });
        let is_spent = |it: &Newcomer| it.listed_at.elapsed() >= LINGER && !it.is_due(true);
        self.newcomers.retain(|_, it| !is_spent(it));
    }

    /// Saves the positions.
    pub fn save(&mut self) {
        self.update(&[]);
    }

    fn update(&mut self, newcomers: &[Inode]) {
        self.saved_at = Instant::now();
        // Files that have labels go on. The others wait.
        if let Err(error) = self.try_to_update(newcomers) {
            let error = io::Error::other(format!("cannot keep the load state: {error}"));
            self.complaints.tell(Path::new("--state-dir"), &error);
        }
    }

    fn try_to_update(&mut self, newcomers: &[Inode]) -> io::Result<()> {
        let mut state = self.state.begin()?;
        for tail in self.tails.iter_mut().filter(|it| it.needs_saving()) {
            tail.save(&mut state, &self.destination);
        }
        let (mut offered, mut files) = (Vec::new(), Vec::new());
        let mut outcomes = Vec::new();
        for inode in newcomers {
            let newcomer = &self.newcomers[inode];
            let stamp = newcomer.stamp();
            match Source::once_settled(newcomer.file.clone(), newcomer.path.clone()) {
                Ok(source) => {
                    offered.push((*inode, stamp));
                    files.push((source, newcomer.given.clone()));
                }
                Err(error) => outcomes.push(((*inode, stamp), Err(error))),
            }
        }
        let watched = self.tails.iter().filter(|it| !it.is_succeeded);
        let context = Context {
            settling: SETTLING,
            watched: watched.map(|it| it.known.id).collect(),
        };
        if !files.is_empty() {
            let verdicts = file_identity::identify(&mut state, files, &context);
            outcomes.extend(offered.into_iter().zip(verdicts));
        }
        let is_settled = |it: &(_, _)| !matches!(it.1, Ok(Verdict::Unsettled));
        if !self.has_told_missing_files && outcomes.iter().all(is_settled) {
            self.has_told_missing_files = true;
            tell_missing_files(&mut state, &self.destination, &context);
        }
        state.commit(!newcomers.is_empty())?;
        self.tails.iter_mut().for_each(Tail::note_saved);

        for ((inode, stamp), outcome) in outcomes {
            let mut newcomer = self.newcomers.remove(&inode).expect("it was offered");
            (newcomer.passed_over, newcomer.unsettled_at) = (stamp, None);
            match outcome {
                Ok(Verdict::Identified(file)) => {
                    file.tell_if_repeated(&newcomer.given);
                    let earlier = self
                        .tails
                        .iter_mut()
                        .filter(|it| it.known.id == file.known.id);
                    earlier.for_each(|it| it.is_succeeded = true);
                    (self.tails).push_back(Tail::new(*file, newcomer.given, &self.destination));
                    continue;
                }
                Ok(Verdict::Empty) => {}
                Ok(Verdict::Unsettled) => newcomer.unsettled_at = Some(Instant::now()),
                Err(error) => {
                    // A fault of the disk or of this process may pass, unlike one of the text.
                    newcomer.unsettled_at = error.raw_os_error().map(|_| Instant::now());
                    self.complaints.tell(&newcomer.given, &error);
                }
            }
            self.newcomers.insert(inode, newcomer);
        }
        Ok(())
    }
}

/// Those that went while no follower ran, with lines that the last one had seen and not had acknowledged.
fn tell_missing_files(
    state: &mut file_identity::Transaction,
    destination: &str,
    context: &Context,
) {
    let unsent = |it: &KnownFile| {
        it.text
            .whole_lines()
            .checked_sub(*it.sent_lines.get(destination)?)
    };
    // A copy with its label has its lines.
    let present = state.files().values().filter(|it| !it.is_gone());
    let marks = HashSet::<_>::from_iter(present.map(|it| it.label.mark.clone()));
    let is_missing = |it: &&KnownFile| {
        unsent(it) > Some(0) && !context.watched.contains(&it.id) && !marks.contains(&it.label.mark)
    };
    for mut file in Vec::from_iter(state.files().values().filter(is_missing).cloned()) {
        say!(
            "{} has gone or was emptied, and at least {} of it may not have been stored",
            file.seen.path().display(),
            counted(unsent(&file).unwrap_or(0), "line")
        );
        file.sent_lines.remove(destination);
        state.put(file);
    }
}
