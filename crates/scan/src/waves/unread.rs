//! What may still hold one of the first rows: partitions to list, files to open, and row groups to read.
//!
//! Each has the best score that it could hold, by its own times or durations and by what summaries have said. The
//! catalog's partitions are listed only as their turn comes, so the newest rows of a month cost no more to plan than
//! those of an hour.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use futures::TryStreamExt;
use stratum_catalog::Partition;
use stratum_format::Group;
use stratum_model::{Entry, Nanos, TimeRange};
use stratum_plan::summaries::{Bound, Located};

use super::spread::Spread;
use crate::{
    Result, Threshold,
    driver::open_all,
    pruner::{Candidate, Pruner},
    top_k::{First, Top},
};

/// An entry does not say how many rows a service has, so a wave opens at least so many.
const OPENED_MIN: Threshold = Threshold::new(32);
/// So many take hardly longer to open than a few.
pub(super) const FEW_FILES: Threshold = Threshold::new(256);
/// Their row groups are all held at once.
const OPENED_MAX: Threshold = Threshold::new(2048);
/// Opening a file costs about as much as filtering this many row groups.
const GROUPS_PER_OPEN: usize = 2;
/// A row group is fetched whole, so a filter pays for at least so many of its rows.
const FILTERED_ROWS_MIN: Threshold<u64> = Threshold::new(4096);
/// What is common in one service may never occur in another. So a wave with so many of any is put to bloom filters.
const FILTERED_GROUPS_MIN: Threshold = Threshold::new(32);
/// One wave's files lower the expected share by no more than this factor.
const SHARE_FALL_MAX: f64 = 64.0;

struct Ranked<T> {
    item: T,
    /// The best score that it could hold. Among equals the newest come first, as the likeliest to be cached.
    rank: (i64, Nanos),
    /// Its rows that counts do not vouch for. For the slowest, it counts as one.
    guessed: Option<Spread>,
}

pub(super) struct Unread {
    pub pruner: Pruner,
    top: Top,
    /// Those that are not listed, the most promising last.
    partitions: Vec<Ranked<Arc<Partition>>>,
    /// These have the most promising first.
    files: Vec<Ranked<Arc<Entry>>>,
    groups: Vec<Ranked<Candidate>>,
    /// Where counts do not say how many rows match. `None` until there are any.
    guessed: Option<Located>,
    /// Nothing below it is kept.
    bar: i64,
    /// Of the rows of the files that were last opened, those that their footers left.
    share: f64,
}

/// Those that reach a score, of some that have the most promising first.
fn reaching<T>(all: &[Ranked<T>], score: i64) -> &[Ranked<T>] {
    &all[..all.partition_point(|it| it.rank.0 >= score)]
}

impl Unread {
    /// The pruner's covered files, and these.
    pub fn new(pruner: Pruner, top: Top, files: Vec<Arc<Entry>>, groups: Vec<Candidate>) -> Self {
        let partitions = pruner.partitions();
        let mut this = Self {
            pruner,
            top,
            partitions: Vec::new(),
            files: Vec::new(),
            groups: Vec::new(),
            guessed: None,
            bar: i64::MIN,
            share: 1.0,
        };
        this.add_partitions(partitions);
        this.add_files(files);
        this.add_groups(groups);
        this
    }

    /// Drops what is below `bar`, and returns the best score that the rest could hold.
    pub fn promise_above(&mut self, bar: i64) -> Option<i64> {
        self.bar = bar;
        self.drop_beaten();
        self.list(1, bar);
        let of_files = self.files.first().map(|it| it.rank.0);
        of_files.max(self.groups.first().map(|it| it.rank.0))
    }

    /// Holds the times of all its summarized rows that could reach the bar.
    pub fn summarized_times(&self) -> TimeRange {
        let partitions = self.partitions.iter().filter(|it| it.item.summarized);
        let files = self.files.iter().filter(|it| it.item.summarized);
        let groups = self.groups.iter().filter(|it| it.item.file.summarized);
        let all = (partitions.map(|it| it.item.times))
            .chain(files.map(|it| it.item.times.hull()))
            .chain(groups.map(|it| it.item.wanted_times()));
        (all.fold(TimeRange::EMPTY, TimeRange::hull))
            .intersection(self.pruner.scan.filter.bounds())
            .intersection(self.top.window(self.bar))
    }

    /// Whether what is summarized costs as much as so many row groups. It lists no more than it takes to tell.
    pub fn has_summarized_groups(&mut self, count: usize) -> bool {
        let mut listed = 1;
        loop {
            let files = self.files.iter().filter(|it| it.item.summarized);
            let of_files =
                files.map(|it| GROUPS_PER_OPEN + it.item.rows as usize / Group::ROWS_MAX);
            let opened = self.groups.iter().filter(|it| it.item.file.summarized);
            if opened.count() + of_files.sum::<usize>() >= count {
                return true;
            } else if !self.partitions.iter().any(|it| it.item.summarized) {
                return false;
            }
            listed = 2 * self.files.len().max(listed);
            self.list(listed, i64::MIN);
        }
    }

    /// Whether no more than [`FEW_FILES`] of those that are unopened reach a score.
    pub fn has_few_files(&mut self, score: i64) -> bool {
        self.list(FEW_FILES.get() + 1, score);
        reaching(&self.files, score).len() <= FEW_FILES.get()
    }

    /// The score at which so much has been `guessed`, or as many files met as are opened at once, or else the `floor`.
    pub fn reach(&mut self, floor: i64, guessed: f64) -> i64 {
        let share = match self.top.first {
            First::Slowest => 1.0,
            _ => self.share,
        };
        let mut seen = OPENED_MIN.get();
        loop {
            self.list(seen, floor);
            let files = reaching(&self.files[..seen.min(self.files.len())], floor);
            let of_files = files.iter().filter_map(|it| it.guessed).map(|mut spread| {
                spread.rows *= share;
                spread
            });
            let of_groups = reaching(&self.groups, floor)
                .iter()
                .filter_map(|it| it.guessed);
            let spreads = Vec::from_iter(of_files.chain(of_groups));
            let reach = Spread::horizon(&spreads, guessed).max(floor);
            if reaching(files, reach).len() < seen {
                return reach;
            } else if seen >= OPENED_MAX.get() {
                return files[seen - 1].rank.0;
            }
            seen *= 4;
        }
    }

    /// About how many row groups reach a score that [`Self::reach`] gave, with the cost of opening their files.
    pub fn groups_reaching(&self, reach: i64) -> usize {
        let times = (self.top.window(reach)).intersection(self.pruner.scan.filter.bounds());
        let files = reaching(&self.files, reach).iter();
        let rows: f64 = files.clone().map(|it| it.item.rows_in(times)).sum();
        reaching(&self.groups, reach).len()
            + files.len() * GROUPS_PER_OPEN
            + (rows * self.share) as usize / Group::ROWS_MAX
    }

    /// Opens the files of a wave down to the `floor`, which takes only so much of what is `guessed`.
    pub async fn open_for(&mut self, floor: i64, guessed: f64) -> Result<()> {
        let is_slowest = self.top.first == First::Slowest;
        let (reach, mut most) = (self.reach(floor, guessed), OPENED_MAX.get());
        let needed = reaching(&self.files, reach);
        if is_slowest {
            // Files that nothing is known of all promise the same.
            let vouched = needed.iter().filter(|it| it.guessed.is_none()).count();
            most = most.min(
                FEW_FILES
                    .get()
                    .max(vouched.saturating_add(guessed as usize)),
            );
        }
        let needed = needed.len();
        let least = match is_slowest || self.pruner.has_found_ids {
            _ if needed == 0 => 0,
            true => FEW_FILES.get(),
            false => OPENED_MIN.get(),
        };
        self.list(least, floor);
        let count = needed.max(least.min(reaching(&self.files, floor).len()));
        self.open(count.min(most)).await
    }

    /// Opens the listed files that reach a score.
    pub async fn open_reaching(&mut self, score: i64) -> Result<()> {
        self.open(reaching(&self.files, score).len()).await
    }

    /// Opens the most promising of the listed files.
    pub async fn open(&mut self, count: usize) -> Result<()> {
        let files = self.files.drain(..count.min(self.files.len()));
        let files = Vec::from_iter(files.map(|it| it.item));
        if files.is_empty() {
            return Ok(());
        }
        let (count, bounds) = (files.len(), self.pruner.scan.filter.bounds());
        let rows: u64 = files
            .iter()
            .map(|it| self.weight(it.rows_in(bounds) as u64))
            .sum();
        let opened = open_all(&self.pruner, files, false).try_concat().await?;
        (self.pruner.scan).log_step(format_args!(
            "opened {count} files: {} row groups",
            opened.len()
        ));
        let left: u64 = opened
            .iter()
            .map(|it| self.weight(it.row_count().into()))
            .sum();
        self.share = (left as f64 / rows.max(1) as f64).clamp(self.share / SHARE_FALL_MAX, 1.0);
        self.add_groups(opened);
        self.drop_beaten();
        Ok(())
    }

    /// The row groups of a wave, as for [`Self::open_for`], and what it has guessed. It takes more than was
    /// `guessed` for as long as it `is_cheap` with each further one.
    ///
    /// Where summaries have said nothing, bloom filters are worth their round trip if a word `is_rare` where it has
    /// been sought.
    pub async fn take(
        &mut self,
        floor: i64,
        guessed: f64,
        is_rare: bool,
        mut is_cheap: impl FnMut(&Candidate) -> bool,
    ) -> Result<(Vec<Candidate>, Vec<Spread>)> {
        let spreads = |all: &[Ranked<_>]| Vec::from_iter(all.iter().filter_map(|it| it.guessed));
        let groups = reaching(&self.groups, floor);
        let taken = reaching(groups, Spread::horizon(&spreads(groups), guessed));
        let cheap = groups.iter().take_while(|it| is_cheap(&it.item)).count();
        let count = taken.len().max(cheap);
        let guessed = spreads(&groups[..count]);
        let located = self.pruner.scan.located.as_ref();
        let (mut unknown, mut wave): (Vec<_>, Vec<_>) =
            (self.groups.drain(..count).map(|it| it.item)).partition(|it| {
                let located = located.filter(|_| it.file.summarized);
                // A quiet service's row group reaches back into times that were not counted.
                let times = it.wanted_times().intersection(self.top.window(floor));
                located.is_none_or(|all| all.may_be_anywhere(times))
            });
        if is_rare || unknown.len() >= FILTERED_GROUPS_MIN.get() && !self.pruner.names_services() {
            unknown = self.pruner.by_words(unknown).await?;
        }
        wave.append(&mut unknown);
        Ok((wave, guessed))
    }

    /// Goes on with a pruner that knows more, and with the places where its counts are only `guessed`.
    pub async fn narrow(&mut self, pruner: Pruner, guessed: Option<Located>) -> Result<()> {
        (self.pruner, self.guessed) = (pruner, guessed);
        let partitions = Vec::from_iter(self.partitions.drain(..).map(|it| it.item));
        let mut files = Vec::from_iter(self.files.drain(..).map(|it| it.item));
        let mut groups = Vec::from_iter(self.groups.drain(..).map(|it| it.item));
        self.pruner.narrow(&mut files, &mut groups).await?;
        self.add_partitions(partitions);
        self.add_files(files);
        self.add_groups(groups);
        self.drop_beaten();
        Ok(())
    }

    /// Until the first `count` files are known, or all that reach the `floor`.
    fn list(&mut self, count: usize, floor: i64) {
        while let Some(next) = self.partitions.last().map(|it| it.rank)
            && next.0 >= floor
            && self.files.partition_point(|it| it.rank >= next) < count
        {
            let mut listed = Vec::new();
            while listed.len() < count.saturating_sub(self.files.len()).max(1)
                && let Some(partition) = self.partitions.pop_if(|it| it.rank.0 >= floor)
            {
                listed.append(&mut self.pruner.files_of(&partition.item));
            }
            self.add_files(listed);
            self.drop_beaten();
        }
    }

    fn drop_beaten(&mut self) {
        let beaten = self.partitions.partition_point(|it| it.rank.0 < self.bar);
        let [files, groups] = [
            reaching(&self.files, self.bar).len(),
            reaching(&self.groups, self.bar).len(),
        ];
        let times = self.top.window(self.bar);
        let times = times.intersection(self.pruner.scan.filter.bounds());
        let beaten_files = self.files.split_off(files).into_iter();
        // Its times may lie on both sides of those.
        let files = beaten_files.chain(
            self.files
                .extract_if(.., |it| !it.item.times.overlaps(times)),
        );
        let rows = (self.partitions.drain(..beaten).map(|it| it.item.rows))
            .chain(files.map(|it| it.item.rows))
            .chain((self.groups.drain(groups..)).map(|it| it.item.row_count().into()));
        self.pruner.scan.query.count_as_ruled_out(rows.sum());
    }

    fn add_partitions(&mut self, partitions: Vec<Arc<Partition>>) {
        let scan = &self.pruner.scan;
        let bounds = scan.filter.bounds();
        for item in partitions {
            let times = item.times.intersection(bounds);
            let bound = match scan.located.as_ref().filter(|_| item.summarized) {
                Some(located) => located.bound_within(times),
                None => Some(Bound::of(times)),
            };
            match bound {
                Some(bound) => self.partitions.push(Ranked {
                    rank: (self.top.promise_within(bound), item.times.max),
                    item,
                    guessed: None,
                }),
                None => scan.query.count_as_ruled_out(item.rows),
            }
        }
        self.partitions.sort_by_key(|it| it.rank);
    }

    fn add_files(&mut self, files: Vec<Arc<Entry>>) {
        let scan = &self.pruner.scan;
        let bounds = scan.filter.bounds();
        for item in files {
            let times = item.times.hull();
            let bound = match scan.located.as_ref().filter(|_| item.summarized) {
                Some(located) => located.bound_in(&item, bounds),
                None => Some(Bound::of(times.intersection(bounds))),
            };
            let Some(bound) = bound else {
                scan.query.count_as_ruled_out(item.rows);
                continue;
            };
            let promise = self.top.promise_within(bound);
            self.files.push(Ranked {
                rank: (promise, times.max),
                guessed: self.guessed_of(
                    (&item, self.guessed.as_ref()),
                    promise,
                    [times, bound.times],
                    item.rows,
                ),
                item,
            });
        }
        self.files.sort_by_key(|it| Reverse(it.rank));
    }

    fn add_groups(&mut self, groups: Vec<Candidate>) {
        let mut by_file = HashMap::new();
        for item in groups {
            let file = &*item.file;
            let guessed = self.guessed.as_ref().map(|all| {
                let of_file = || all.of_any(&file.services, file.times.hull());
                &*by_file.entry(file.object.clone()).or_insert_with(of_file)
            });
            let (promise, times) = (
                self.top.promise_of_group(&item),
                [item.times, item.wanted_times()],
            );
            self.groups.push(Ranked {
                rank: (promise, item.times.max),
                guessed: self.guessed_of((file, guessed), promise, times, item.row_count().into()),
                item,
            });
        }
        self.groups.sort_by_key(|it| Reverse(it.rank));
    }

    /// Of so many `rows` of a file, which lie in `times` and are `wanted` in some of those.
    fn guessed_of(
        &self,
        (file, guessed): (&Entry, Option<&Located>),
        promise: i64,
        [times, wanted]: [TimeRange; 2],
        rows: u64,
    ) -> Option<Spread> {
        let bound = match guessed {
            Some(guessed) => guessed.bound_in(file, wanted)?,
            None => Bound::of(wanted),
        };
        match self.top.first {
            First::Slowest => (bound.longest >= promise).then_some(Spread::at(promise, 1.0)),
            _ => Some(Spread::new(self.top, times, bound.times, self.weight(rows))),
        }
    }

    /// What so many rows of a file or a row group count as.
    fn weight(&self, rows: u64) -> u64 {
        match self.pruner.scan.filter.tests_more() {
            true => rows.max(FILTERED_ROWS_MIN.get()),
            false => rows,
        }
    }
}
