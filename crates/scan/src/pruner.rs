//! Decides which files may match, from the index and the catalog, and says what is known of each to whoever
//! opens it (`opening`).

mod indexed;

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_catalog::Partition;
use stratum_format::KeyClass;
use stratum_model::{Entry, TimeRange, TimeRanges};
use stratum_plan::{
    Postings,
    postings::{common, overlaps},
};

pub(crate) use crate::candidate::{Candidate, rows_of};
use crate::{
    Opening, Result, Scan, Threshold,
    footer_cache::IdFilter,
    placement::{Listed, Placement},
    window::WindowShare,
};

/// Judging this many files is about as much work as decoding a row group.
const FILES_PER_PERMIT: Threshold = Threshold::new(1024);
/// Looking a service up in a partition costs about as much as judging this many of its files.
const FILES_PER_SERVICE: usize = 8;

/// What is known of where a scan's rows are. It learns more from the index (`indexed`) and from summaries.
#[derive(Clone)]
pub(crate) struct Pruner {
    pub scan: Scan,
    pub placement: Arc<Placement>,
    /// It leaves the rows of other times to other pruners, or to nobody.
    within: TimeRange,
    /// What the filter says by itself, and what it says with the index's help.
    postings: Arc<Postings>,
    indexed_postings: Arc<Postings>,
    blind: Vec<TimeRanges>,
    /// The times of the indexes that no listed file needed. In order, and apart.
    unasked: Vec<TimeRange>,
    /// A covered file that overlaps none of these cannot match. In order, and apart.
    possible_times: Vec<TimeRange>,
    /// Whether the index has said where its ids are, to the second.
    pub has_found_ids: bool,
    /// Whether the filter names its services and passes them all, so that no file's need be judged.
    passes_named_services: bool,
    /// The files that have been taken for the window.
    taken: Option<Arc<WindowShare>>,
}

impl Pruner {
    pub fn new(scan: Scan, placement: Arc<Placement>) -> Self {
        let postings = Arc::new(scan.filter.condition.postings(&Default::default()));
        let passes_named_services = matches!(&*postings, Postings::Only(services)
            if (scan.filter.judge_services(services.keys().map(String::as_str), &scan.query.interrupt))
                .is_ok_and(|verdicts| verdicts.is_none_or(|verdicts| verdicts.true_count() == services.len())));
        Self {
            scan,
            placement,
            within: TimeRange::ALL,
            indexed_postings: postings.clone(),
            postings,
            blind: Vec::new(),
            unasked: Vec::new(),
            possible_times: vec![TimeRange::ALL],
            has_found_ids: false,
            passes_named_services,
            taken: None,
        }
    }

    pub fn names_services(&self) -> bool {
        matches!(*self.postings, Postings::Only(_))
    }

    /// The times that are wanted of a file. Either may be empty.
    fn windows(&self, file: &Entry) -> [TimeRange; 2] {
        (self.scan.windows(file)).map(|it| it.intersection(self.within))
    }

    fn postings(&self, file: &Entry) -> &Postings {
        let (hull, windows) = (file.times.hull(), self.windows(file));
        let is_unasked = |wanted: &TimeRange| overlaps(&self.unasked, wanted.intersection(hull));
        match file.covered && !windows.iter().any(is_unasked) {
            true => self.postings_of_covered(hull),
            false => &self.postings,
        }
    }

    fn postings_of_covered(&self, times: TimeRange) -> &Postings {
        match self.blind.iter().any(|blind| blind.overlaps(times)) {
            true => &self.postings,
            false => &self.indexed_postings,
        }
    }

    /// The files that are to be put to the window. They are not listed again.
    pub fn take_newest(&mut self) -> Vec<Arc<Entry>> {
        let (taken, files) = self.scan.window_share(|file| self.may_match(file)).unzip();
        let files = self.judged(files.iter().flatten(), |_| true);
        self.taken = taken.map(Arc::new);
        files
    }

    /// Those that no index covers and that cannot be ruled out unread, in the order of their commits.
    pub async fn uncovered_files(&self) -> Vec<Arc<Entry>> {
        let (Scan { query, filter, .. }, mut files) = (&self.scan, Vec::new());
        let all = (query.snapshot).uncovered(&query.tenant, filter.signal, filter.bounds());
        for some in Vec::from_iter(all).chunks(FILES_PER_PERMIT.get()) {
            let _permit = if some.len() == FILES_PER_PERMIT.get() {
                Some(query.cpu_permit().await)
            } else {
                None
            };
            files.append(&mut self.judged(some.iter(), |file| self.may_have_ids(file)));
        }
        files
    }

    /// Those of covered files that cannot be ruled out whole. All their rows count as left, until they
    /// are given to [`Self::files_of`].
    pub fn partitions(&self) -> Vec<Arc<Partition>> {
        let partitions = Vec::from_iter(self.wanted_partitions().map(|it| it.0.clone()));
        (self.scan.query).count_as_left(partitions.iter().map(|it| it.rows).sum());
        partitions
    }

    /// Each with the hull of the times that are wanted of it.
    fn wanted_partitions(&self) -> impl Iterator<Item = (&Arc<Partition>, TimeRange)> {
        let Scan {
            query,
            filter,
            share,
            ..
        } = &self.scan;
        let wanted = [false, true].map(|is_summarized| {
            let times = filter.bounds().intersection(self.within);
            common(
                &share.windows_of_covered(times, is_summarized),
                &self.possible_times,
            )
        });
        let hull = (wanted.iter().flatten().copied()).fold(TimeRange::EMPTY, TimeRange::hull);
        let all = (query.snapshot).partitions(&query.tenant, filter.signal, hull);
        all.filter(|it| it.covered).filter_map(move |partition| {
            let times = common(
                &[partition.times],
                &wanted[usize::from(partition.summarized)],
            );
            Some((partition, times.into_iter().reduce(TimeRange::hull)?))
        })
    }

    /// Those of its files that cannot be ruled out unread.
    pub fn files_of(&self, partition: &Partition) -> Vec<Arc<Entry>> {
        let located = self.scan.located.as_ref().filter(|_| partition.summarized);
        let most = partition.file_count() / FILES_PER_SERVICE;
        let of_located = || located?.services_within(partition.times, most);
        let files = if located.is_some_and(|it| it.bound_within(partition.times).is_none()) {
            Vec::new()
        } else if let Some(services) = self.few_services(partition).or_else(of_located) {
            let files = services.into_iter().flat_map(|it| partition.files_of(it));
            self.judged(files.unique_by(|file| Arc::as_ptr(file)), |_| true)
        } else {
            self.judged(partition.files_in(self.scan.filter.bounds()), |_| true)
        };
        self.scan.query.count_as_ruled_out(partition.rows);
        files
    }

    /// The only services that can match there, if they are sooner looked up than its files judged.
    fn few_services(&self, partition: &Partition) -> Option<Vec<&str>> {
        let Postings::Only(services) = self.postings_of_covered(partition.times) else {
            return None;
        };
        let most = partition.file_count() / FILES_PER_SERVICE;
        if services.len() > partition.file_count() {
            return None;
        }
        let present = services.iter().filter(|it| overlaps(it.1, partition.times));
        let names = Vec::from_iter(present.map(|(name, _)| name.as_str()).take(most + 1));
        (names.len() <= most).then_some(names)
    }

    /// Those that may match, and pass a further test. Their rows count as left.
    fn judged<'a>(
        &self,
        files: impl Iterator<Item = &'a Arc<Entry>>,
        passes: impl Fn(&Entry) -> bool,
    ) -> Vec<Arc<Entry>> {
        let (
            Scan {
                query, counters, ..
            },
            mut judged,
        ) = (&self.scan, 0);
        let files = files
            .filter(|it| self.is_listed(it))
            .inspect(|_| judged += 1);
        let files = Vec::from_iter(files.filter(|it| self.may_match(it) && passes(it)).cloned());
        counters.files_in_range.add(judged);
        counters.files_skipped.add(judged - files.len());
        query.count_as_left(files.iter().map(|file| file.rows).sum());
        files
    }

    /// Drops what it has lately learnt to rule out, of the files that are still to be opened and the
    /// candidates that are still to be read.
    pub async fn narrow(
        &self,
        files: &mut Vec<Arc<Entry>>,
        candidates: &mut Vec<Candidate>,
    ) -> Result<()> {
        let ruled_out = files.extract_if(.., |file| !self.may_match(file));
        (self.scan.query).count_as_ruled_out(ruled_out.map(|file| file.rows).sum());
        *candidates = self.open_again(std::mem::take(candidates), false).await?;
        Ok(())
    }

    /// Whether it is for this pruner to list a file.
    fn is_listed(&self, file: &Entry) -> bool {
        self.taken.as_ref().is_none_or(|it| !it.has(file))
            && (self.scan.listed_files.as_ref()).is_none_or(|it| it.contains(&file.object.unique))
    }

    fn may_match(&self, file: &Entry) -> bool {
        let windows = self.windows(file);
        let is_wanted_in = |ranges: &[TimeRange]| {
            let mut times = windows.iter().cartesian_product(file.times.ranges());
            times.any(|(window, &times)| {
                window.overlaps(times) && overlaps(ranges, window.intersection(times))
            })
        };
        is_wanted_in(&[TimeRange::ALL])
            && self.scan.filter.may_match_times(&file.times)
            && self
                .scan
                .located
                .as_ref()
                .is_none_or(|located| located.may_be_in(file))
            && match self.postings(file) {
                Postings::Anywhere => true,
                Postings::Only(services) => {
                    (file.services.among(services)).any(|(_, ranges)| is_wanted_in(ranges))
                }
            }
    }

    /// By its filter, if that is in memory.
    fn may_have_ids(&self, file: &Entry) -> bool {
        let Scan { query, filter, .. } = &self.scan;
        let held = filter
            .names_ids()
            .then(|| query.resources.footers.held::<IdFilter>(file))
            .flatten();
        held.is_none_or(|ids| filter.may_match_keys(|key| ids.may_contain(key)))
    }

    /// All that it knows of a file. Its bloom filters of words are to be read if it is to be pruned `by_words`.
    pub fn list(&self, file: Arc<Entry>, by_words: bool) -> Listed {
        let postings = match self.postings(&file) {
            Postings::Anywhere => None,
            Postings::Only(services) => Some(file.services.among(services)),
        };
        let hull = [file.times.hull()];
        let within_file = |(service, ranges): (&String, &Vec<TimeRange>)| {
            let ranges = common(&hull, ranges);
            (!ranges.is_empty()).then(|| (service.clone(), ranges))
        };
        let located = self.scan.located.as_ref().filter(|_| file.summarized);
        Listed {
            rows: file.rows,
            footer: None,
            opening: Opening {
                windows: self.windows(&file).into(),
                has_postings: postings.is_some(),
                postings: postings
                    .into_iter()
                    .flatten()
                    .filter_map(within_file)
                    .collect(),
                has_found_ids: self.has_found_ids,
                located: located.map(|it| it.of_file(&file)),
                judges_services: !self.passes_named_services,
                by_words,
                groups_left: Vec::new(),
                file: file.clone(),
            },
        }
    }

    /// Those that their bloom filters of words let pass, in any order.
    pub async fn by_words(&self, candidates: Vec<Candidate>) -> Result<Vec<Candidate>> {
        let mut keys = self.scan.filter.condition.keys().into_iter();
        match keys.any(|key| key.class() == KeyClass::Word) {
            true => self.open_again(candidates, true).await,
            false => Ok(candidates),
        }
    }

    /// What is left of them by all that it knows now.
    async fn open_again(&self, unread: Vec<Candidate>, by_words: bool) -> Result<Vec<Candidate>> {
        let by_file = (unread.into_iter()).into_group_map_by(|it| it.file.object.clone());
        let list = |unread: Vec<Candidate>| {
            let mut listed = self.list(unread[0].file.clone(), by_words);
            listed.opening.groups_left = unread.iter().map(|it| it.group).sorted().collect();
            Ok(Listed {
                rows: rows_of(&unread),
                footer: unread[0].footer().cloned(),
                ..listed
            })
        };
        let files = stream::iter(by_file.into_values()).map(list);
        self.placement.open(files).try_concat().await
    }
}
