//! Which node opens and reads each of a scan's files.
//!
//! A scan stays on the node that was asked while its files are small. Beyond that, each file goes to its
//! *home*, which has its footer, and keeps what was read of it:
//!
//! 1. The home opens and prunes its files, and names the row groups that may match.
//! 2. The asking node plans with those as with its own. So a search for the first rows still reads the most
//!    promising row groups of all nodes first, and no others.
//! 3. Their morsels go to the home too. Other nodes take over some if it has more than it can start.
//!
//! Invariant: opening changes nothing, and a home's answer is taken whole or not at all. Without one, the
//! asking node opens those files itself. journal/homes.md has the reasons.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::{
    FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use itertools::Itertools;
use parking_lot::Mutex;
use stratum_format::{Footer, Group};
use stratum_model::Entry;
use stratum_plan::is_scan;
use tokio::task::JoinSet;

use crate::{
    Declined, GroupRows, Opening, Result, Scan, Threshold,
    candidate::{Candidate, rows_of},
    open_ahead::{Opens, open_ahead},
};

/// Files being opened at once by one scan, and by one that seeks the first rows, in which that is a whole round.
const OPENS_MAX: usize = 256;
const WAVE_OPENS_MAX: usize = 512;
/// A scan that is shared opens this many times more.
const SHARED_OPENS_FACTOR: Threshold = Threshold::new(4);
/// The stored footers of about 20 full files, whose rows are seconds of work.
const FIRST_FOOTER_BYTES: Threshold = Threshold::new(1 << 20);

/// A file on its way to being opened.
pub(crate) struct Listed {
    pub opening: Opening,
    /// Those that count as left until then.
    pub rows: u64,
    /// If this node has opened it before.
    pub footer: Option<Arc<Footer>>,
}

impl Listed {
    fn footer_bytes(&self) -> usize {
        self.opening.file.footer.length as usize
    }
}

/// The candidates of each of some files.
type Batch = Vec<Vec<Candidate>>;

/// For one run of one scan.
pub(crate) struct Placement {
    scan: Scan,
    /// Whether another node could make what the scan yields.
    can_share: bool,
    /// The bytes and rows of the files that it has been given.
    weight: AtomicU64,
    /// The homes that have failed it.
    failed: Mutex<Vec<Arc<str>>>,
}

impl Placement {
    pub fn new(scan: Scan, can_share: bool) -> Arc<Self> {
        Arc::new(Self {
            scan,
            can_share,
            weight: AtomicU64::new(0),
            failed: Mutex::default(),
        })
    }

    /// Whether files go to their homes by now.
    pub fn is_shared(&self) -> bool {
        self.can_share && (self.scan.query.resources.cluster).shares(self.weight.load(Relaxed))
    }

    /// `None` if that is this node, or has failed.
    pub fn home_of(&self, file: &Entry) -> Option<Arc<str>> {
        let home = self.scan.query.resources.cluster.home_of(&file.object)?;
        (!self.failed.lock().contains(&home)).then_some(home)
    }

    /// The candidates of each file, in the order of the file. A file that cannot be read has none, if the
    /// answer may be partial.
    pub fn open<'a>(
        self: &'a Arc<Self>,
        files: impl Stream<Item = Result<Listed>> + Send + 'a,
    ) -> BoxStream<'a, Result<Vec<Candidate>>> {
        // A wave, and what counts or the index have led to, is opened in one round.
        let scan = &self.scan;
        let bytes_max = match scan.top {
            None if is_scan(&scan.request, &scan.filter.condition, scan.share) => {
                FIRST_FOOTER_BYTES.get()
            }
            _ => usize::MAX,
        };
        let at_once = self.scan.top.map_or(OPENS_MAX, |_| WAVE_OPENS_MAX);
        let files_max = move || match self.is_shared() {
            true => at_once * SHARED_OPENS_FACTOR.get(),
            false => at_once,
        };
        let each = open_ahead(
            files.boxed(),
            Listed::footer_bytes,
            bytes_max,
            files_max,
            |files| self.divide(files),
        );
        let each = each.map_ok(|batch| stream::iter(batch).map(Ok));
        each.try_flatten().boxed()
    }

    /// Into batches: one for each node, or one for each file if all stay here.
    fn divide<'a>(self: &'a Arc<Self>, files: Vec<Listed>) -> Vec<Opens<'a, Vec<Candidate>>> {
        let new = files.iter().filter(|it| it.opening.groups_left.is_empty());
        let weight = new.map(|it| it.opening.file.bytes + it.rows).sum();
        self.weight.fetch_add(weight, Relaxed);
        // Only this node has the keys of a join.
        if self.scan.request.joined_to.is_some() || !self.is_shared() {
            let alone = |file: Listed| {
                (
                    file.footer_bytes(),
                    self.open_here(file).map_ok(|it| vec![it]).boxed(),
                )
            };
            return files.into_iter().map(alone).collect();
        }
        let home_of = |it: &Listed| match it.footer {
            Some(_) => None,
            None => self.home_of(&it.opening.file),
        };
        let batch = |(home, files): (_, Vec<Listed>)| {
            let bytes = files.iter().map(Listed::footer_bytes).sum();
            let opened = async move {
                // In a task, since a call that was not polled while its scan waited would pass for late.
                let (own, mut task) = (self.clone(), JoinSet::new());
                let open = async move { own.open_at(home, files).await };
                self.scan.query.account.spawn(&mut task, open);
                task.join_next().await.expect("it was spawned")?
            };
            (bytes, opened.boxed())
        };
        let by_home = files.into_iter().into_group_map_by(home_of);
        by_home.into_iter().map(batch).collect()
    }

    async fn open_at(&self, home: Option<Arc<str>>, files: Vec<Listed>) -> Result<Batch> {
        let Scan {
            query, counters, ..
        } = &self.scan;
        if let Some(home) = home.filter(|it| !self.failed.lock().contains(it)) {
            let openings = files.iter().map(|it| it.opening.clone()).collect();
            let answer = query.resources.cluster.open_at(&home, &self.scan, openings);
            match answer
                .await
                .and_then(|it| adopt(&files, it).ok_or(Declined::Failed))
            {
                Ok(batch) => {
                    counters.files_opened_on_peers.add(files.len());
                    (files.iter().zip(&batch)).for_each(|(file, it)| self.count(file, it));
                    return Ok(batch);
                }
                Err(Declined::Busy) => {}
                Err(Declined::Failed) => self.failed.lock().push(home),
            }
        }
        try_join_all(files.into_iter().map(|it| self.open_here(it)).collect_vec()).await
    }

    /// As [`Self::open`], of one file and on this node.
    pub async fn open_here(&self, file: Listed) -> Result<Vec<Candidate>> {
        match file.opening.open(&self.scan, file.footer.clone()).await {
            Ok(candidates) => {
                self.count(&file, &candidates);
                Ok(candidates)
            }
            Err(error) => self.scan.query.tolerate(error).map(|()| Vec::new()),
        }
    }

    fn count(&self, file: &Listed, candidates: &[Candidate]) {
        self.scan.query.count_as_left(rows_of(candidates));
        self.scan.query.count_as_ruled_out(file.rows);
    }
}

/// `None` unless the answer has each file once, and each of its row groups at most once.
fn adopt(files: &[Listed], answer: Vec<Vec<GroupRows>>) -> Option<Batch> {
    let of_file = |(file, groups): (&Listed, Vec<GroupRows>)| {
        let each = groups.into_iter();
        let all = Vec::from_iter(each.map(|it| it.into_candidate(&file.opening.file)));
        let is_sound = all.is_sorted_by(|a, b| a.group < b.group)
            && (all.iter()).all(|it| it.has_rows_before(Group::ROWS_MAX as u32));
        is_sound.then_some(all)
    };
    (answer.len() == files.len()).then(|| files.iter().zip(answer).map(of_file).collect())?
}
