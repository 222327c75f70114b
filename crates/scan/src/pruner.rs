//! Decides which rows of which files may match, from the index, the catalog, footers and bloom
//! filters.

mod indexed;

use std::{collections::HashSet, ops::Range, sync::Arc};

use futures::future::try_join_all;
use itertools::{Either, Itertools};
use stratum_catalog::Partition;
use stratum_format::{Bloom, Fixed, Footer, Key, KeyClass, Segment, Severities};
use stratum_model::{Entry, TimeRange, TimeRanges};
use stratum_plan::{
    Postings,
    postings::{common, join_overlaps, overlaps},
    summaries::Bound,
};
use tokio::task::JoinSet;

use crate::{Scan, Threshold, window::WindowShare};
use crate::{error::Result, footer_cache::IdFilter};

/// A bloom filter is a round trip. For words, which are seldom absent, it is spent only to save
/// this many rows.
const WORD_FILTER_ROWS_MIN: Threshold<u64> = Threshold::new(20_000);
/// Judging this many files is about as much work as decoding a row group.
const FILES_PER_PERMIT: Threshold = Threshold::new(1024);
/// Looking a service up in a partition costs about as much as judging this many of its files.
const FILES_PER_SERVICE: usize = 8;
/// So much takes ten times as long to decode as a task takes to start.
const LARGE_FOOTER_BYTES_MIN: u32 = 16 << 10;

/// The rows of one row group that may match.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub file: Arc<Entry>,
    pub footer: Arc<Footer>,
    pub group: usize,
    pub rows: Vec<Range<u32>>,
    /// Holds the times of all of `rows`.
    pub times: TimeRange,
    /// The times among them that are wanted: in order, and not none.
    pub windows: Vec<TimeRange>,
    /// Whether some rows have a severity that the filter rejects.
    pub has_other_severities: bool,
    /// Summaries say that no wanted row lasts longer.
    pub longest: i64,
}

impl Candidate {
    pub fn row_count(&self) -> u32 {
        self.rows.iter().map(|rows| rows.end - rows.start).sum()
    }

    pub fn wanted_times(&self) -> TimeRange {
        self.windows
            .iter()
            .copied()
            .fold(TimeRange::EMPTY, TimeRange::hull)
    }

    /// Whether the rows' times must be read to tell which are wanted.
    pub fn is_cut(&self) -> bool {
        self.windows != [self.times]
    }
}

pub(crate) fn rows_of(candidates: &[Candidate]) -> u64 {
    candidates.iter().map(|it| u64::from(it.row_count())).sum()
}

/// What is known of where a scan's rows are. It learns more from the index (`indexed`) and from summaries.
#[derive(Clone)]
pub(crate) struct Pruner {
    pub scan: Scan,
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
    pub fn new(scan: Scan) -> Self {
        let postings = Arc::new(scan.filter.condition.postings(&Default::default()));
        let passes_named_services = matches!(&*postings, Postings::Only(services)
            if (scan.filter.judge_services(services.keys().map(String::as_str), &scan.query.interrupt))
                .is_ok_and(|verdicts| verdicts.is_none_or(|verdicts| verdicts.true_count() == services.len())));
        Self {
            scan,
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
    pub fn narrow(
        &self,
        files: &mut Vec<Arc<Entry>>,
        candidates: &mut Vec<Candidate>,
    ) -> Result<()> {
        let rows = |files: &[Arc<Entry>], candidates: &[Candidate]| {
            files.iter().map(|file| file.rows).sum::<u64>() + rows_of(candidates)
        };
        let before = rows(files, candidates);
        files.retain(|file| self.may_match(file));
        let by_file = candidates
            .drain(..)
            .into_group_map_by(|it| it.file.object.clone());
        for unread in by_file.into_values() {
            let mut narrower = self.by_footer(&unread[0].file, &unread[0].footer)?;
            let groups: HashSet<_> = unread.iter().map(|it| it.group).collect();
            narrower.retain(|candidate| groups.contains(&candidate.group));
            candidates.append(&mut narrower);
        }
        self.scan.query.count_as_left(rows(files, candidates));
        self.scan.query.count_as_ruled_out(before);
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

    /// In the order of the file, and only after its bloom filters of words if they are to be
    /// `by_words`. None if it cannot be read and the answer may be partial.
    pub async fn readable_candidates(
        &self,
        file: &Arc<Entry>,
        by_words: bool,
    ) -> Result<Vec<Candidate>> {
        let Scan {
            query, counters, ..
        } = &self.scan;
        let footer = match self.footer_of(file).await {
            Ok(footer) => footer,
            Err(error) => return query.tolerate(error).map(|()| Vec::new()),
        };
        let candidates = self.by_footer(file, &footer)?;
        counters.files_opened.add(1);
        counters
            .row_groups_skipped_by_footer
            .add(footer.groups().len() - candidates.len());
        query.count_as_ruled_out(file.rows - rows_of(&candidates));
        let classes = [KeyClass::Trace, KeyClass::Id, KeyClass::Word];
        self.by_keys(candidates, &classes[..2 + usize::from(by_words)])
            .await
    }

    /// A large one is decoded in a task of its own, since a page of rare rows opens a thousand at once.
    pub async fn footer_of(&self, file: &Arc<Entry>) -> Result<Arc<Footer>> {
        let query = &self.scan.query;
        let footers = &query.resources.footers;
        if file.footer.length < LARGE_FOOTER_BYTES_MIN || footers.held::<Footer>(file).is_some() {
            return footers.data(file, &query.reads).await;
        }
        let (own, file, mut task) = (query.clone(), file.clone(), JoinSet::new());
        let open = async move { own.resources.footers.data(&file, &own.reads).await };
        query.account.spawn(&mut task, open);
        task.join_next().await.expect("it was spawned")?
    }

    /// Those that their bloom filters of words let pass, in any order.
    pub async fn by_words(&self, candidates: Vec<Candidate>) -> Result<Vec<Candidate>> {
        let by_file = candidates
            .into_iter()
            .into_group_map_by(|it| it.file.object.clone());
        let each = by_file.into_values();
        let each = each.map(|of_file| self.by_keys(of_file, &[KeyClass::Word]));
        Ok(try_join_all(each.collect_vec()).await?.concat())
    }

    /// Of one file. Its filters are read if they have keys of these `classes` that are needed.
    async fn by_keys(
        &self,
        mut candidates: Vec<Candidate>,
        classes: &[KeyClass],
    ) -> Result<Vec<Candidate>> {
        let Some(Candidate { file, footer, .. }) = candidates.first() else {
            return Ok(candidates);
        };
        let (groups, rows) = (candidates.len(), rows_of(&candidates));
        // They are read if they could rule a row group out.
        let is_sought = |key: Key| {
            classes.contains(&key.class())
                && footer.filters(key.class())
                && (key.class() != KeyClass::Word || rows >= WORD_FILTER_ROWS_MIN.get())
        };
        let filter = &self.scan.filter;
        let needs_key =
            |it: &Candidate| !filter.may_match_group_with(footer, it.group, |key| !is_sought(key));
        if candidates.iter().any(needs_key) {
            let (file, footer, query) = (file.clone(), footer.clone(), &self.scan.query);
            if let Err(error) = Box::pin(self.by_filters(&file, &footer, &mut candidates)).await {
                return query.tolerate(error).map(|()| Vec::new());
            }
            let skipped = &self.scan.counters.row_groups_skipped_by_bloom;
            skipped.add(groups - candidates.len());
            query.count_as_ruled_out(rows - rows_of(&candidates));
        }
        Ok(candidates)
    }

    async fn by_filters(
        &self,
        file: &Entry,
        footer: &Footer,
        candidates: &mut Vec<Candidate>,
    ) -> Result<()> {
        let Scan { query, filter, .. } = &self.scan;
        if let Some(ids) = query
            .resources
            .footers
            .id_filter(file, footer, &query.reads)
            .await?
        {
            candidates.retain(|it| {
                filter.may_match_group_with(footer, it.group, |key| ids.may_contain(key))
            });
            return Ok(());
        }
        let extents: Vec<_> = candidates
            .iter()
            .filter_map(|candidate| footer.filter(candidate.group))
            .collect();
        let mut filters = query
            .resources
            .store
            .read(&file.object, &extents, &query.reads)
            .await?
            .into_iter();
        candidates.retain(|candidate| {
            let bloom = footer
                .filter(candidate.group)
                .and_then(|_| filters.next())
                .map(|bytes| Bloom::decode(&bytes));
            filter.may_match_bloom(footer, candidate.group, bloom.as_ref())
        });
        Ok(())
    }

    fn by_footer(&self, file: &Arc<Entry>, footer: &Arc<Footer>) -> Result<Vec<Candidate>> {
        let filter = &self.scan.filter;
        let segments = match self.postings(file) {
            Postings::Anywhere => Either::Left(
                footer
                    .segments(filter.severities)
                    .map(|segment| (segment, &[TimeRange::ALL][..])),
            ),
            Postings::Only(services) => {
                Either::Right(file.services.among(services).flat_map(|(service, ranges)| {
                    footer
                        .segments_of(service, filter.severities)
                        .map(|segment| (segment, &ranges[..]))
                }))
            }
        };
        let windows = self.windows(file);
        let located = self.scan.located.as_ref().filter(|_| file.summarized);
        let mut segments: Vec<(usize, Segment, &[TimeRange], Bound)> = segments
            .filter(|((_, segment), _)| windows.iter().any(|window| window.overlaps(segment.times)))
            .filter(|((_, segment), ranges)| overlaps(ranges, segment.times))
            .filter_map(|((group, segment), ranges)| {
                let of_errors = segment.severities.meets(Severities::ERRORS);
                let bound = match located {
                    Some(all) => all.bound(segment.service, of_errors, segment.times)?,
                    None => Bound::of(segment.times),
                };
                Some((group, segment, ranges, bound))
            })
            .collect();
        // Late rows come after those of every service.
        segments.sort_by_key(|(group, ..)| *group);
        if !self.passes_named_services
            && let Some(verdicts) = filter.judge_services(
                segments.iter().map(|it| it.1.service),
                &self.scan.query.interrupt,
            )?
        {
            let mut verdicts = verdicts.iter();
            segments.retain(|_| verdicts.next() == Some(Some(true)));
        }

        let of_group = |segments: &[(usize, Segment, &[TimeRange], Bound)]| {
            let group = segments[0].0;
            let times = segments
                .iter()
                .fold(TimeRange::EMPTY, |times, (_, segment, ..)| {
                    times.hull(segment.times)
                });
            let bound = segments.iter().map(|it| it.3).reduce(Bound::with)?;
            // Where rows are ordered by time, their times are read anyway.
            let is_by_time = self.scan.top.is_some_and(|it| it.column() == Fixed::Time);
            let mut wanted = common(&windows, &[if is_by_time { bound.times } else { times }]);
            // Only an id's postings are narrow enough to be worth reading the times for.
            if self.has_found_ids {
                let mut seen = segments
                    .iter()
                    .flat_map(|(_, _, ranges, _)| common(&[times], ranges))
                    .collect();
                join_overlaps(&mut seen);
                wanted = common(&wanted, &seen);
            }
            let is_in_gap = !wanted
                .iter()
                .any(|&window| footer.groups()[group].times.overlaps(window));
            let join = |a: Range<u32>, b: Range<u32>| {
                if a.end == b.start {
                    Ok(a.start..b.end)
                } else {
                    Err((a, b))
                }
            };
            (!is_in_gap && filter.may_match_group(footer, group)).then(|| Candidate {
                file: file.clone(),
                footer: footer.clone(),
                group,
                rows: segments
                    .iter()
                    .map(|(_, segment, ..)| segment.rows.clone())
                    .coalesce(join)
                    .collect(),
                times,
                windows: wanted,
                longest: bound.longest,
                has_other_severities: segments
                    .iter()
                    .any(|(_, segment, ..)| !segment.severities.is_within(filter.severities)),
            })
        };
        Ok(segments
            .chunk_by(|a, b| a.0 == b.0)
            .filter_map(of_group)
            .collect())
    }
}
