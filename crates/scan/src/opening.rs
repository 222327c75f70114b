//! Opens one data file, and rules out what its footer and its bloom filters can.
//!
//! An [`Opening`] has all that the asking node knows about the file, so any node can carry it out. Mostly
//! the file's home does, which has the footer (`placement`).

use std::{ops::Range, sync::Arc};

use futures::future::try_join_all;
use itertools::{Either, Itertools};
use stratum_format::{Bloom, Fixed, Footer, Key, KeyClass, Segment, Severities};
use stratum_model::{Entry, TimeRange};
use stratum_plan::{
    postings::{common, join_overlaps, overlaps},
    summaries::{Bound, LocatedInFile},
};
use tokio::task::JoinSet;

use crate::{
    GroupRows, QueryError, Reducer, Result, Scan, Threshold,
    candidate::{Candidate, Opened, rows_of},
};

/// A bloom filter is a round trip. For words, which are seldom absent, it is spent only to save
/// this many rows.
const WORD_FILTER_ROWS_MIN: Threshold<u64> = Threshold::new(20_000);
/// So much takes ten times as long to decode as a task takes to start.
const LARGE_FOOTER_BYTES_MIN: u32 = 16 << 10;

/// A data file, and which of its rows may match as far as is known without its footer.
#[derive(Clone)]
pub struct Opening {
    pub file: Arc<Entry>,
    /// The times that are wanted of it. In order, and any may be empty.
    pub(crate) windows: Vec<TimeRange>,
    /// If so, only the `postings` can match.
    pub(crate) has_postings: bool,
    /// Services in order, each with its times.
    pub(crate) postings: Vec<(String, Vec<TimeRange>)>,
    /// Whether those are of ids, and so exact to the second.
    pub(crate) has_found_ids: bool,
    pub(crate) located: Option<LocatedInFile>,
    /// Whether the filter may reject some of those services.
    pub(crate) judges_services: bool,
    /// Whether bloom filters of words are to be read.
    pub(crate) by_words: bool,
    /// Unless this is empty, the file has been opened before, and only these row groups are left. In order.
    pub(crate) groups_left: Vec<usize>,
}
stratum_wire::message!(Opening {
    1 file,
    2 windows,
    3 has_postings,
    4 postings,
    5 has_found_ids,
    6 located,
    7 judges_services,
    8 by_words,
    9 groups_left,
});

impl Scan {
    /// For a peer: the row groups of each file that may match.
    pub async fn open_for_peer(&self, openings: &[Opening]) -> Result<Vec<Vec<GroupRows>>> {
        let describe = |it: &Candidate| it.describe(it.sizes(self, self.batcher.columns(it)));
        let each = openings.iter().map(|opening| async move {
            let candidates = opening.open(self, None).await?;
            Ok(candidates.iter().map(describe).collect())
        });
        try_join_all(each.collect_vec()).await
    }

    /// A large one is decoded in a task of its own, since a page of rare rows opens a thousand at once.
    pub(crate) async fn footer_of(&self, file: &Arc<Entry>) -> Result<Arc<Footer>> {
        let (query, footers) = (&self.query, &self.query.resources.footers);
        if file.object.tenant != query.tenant {
            let object = &file.object;
            return Err(QueryError::Internal(format!(
                "{object} is another tenant's"
            )));
        }
        if file.footer.length < LARGE_FOOTER_BYTES_MIN || footers.held::<Footer>(file).is_some() {
            return footers.data(file, &query.reads).await;
        }
        let (own, file, mut task) = (query.clone(), file.clone(), JoinSet::new());
        let open = async move { own.resources.footers.data(&file, &own.reads).await };
        query.account.spawn(&mut task, open);
        task.join_next().await.expect("it was spawned")?
    }
}

impl Opening {
    /// Its candidates, in the order of the file. The caller may have `held` on to its footer.
    pub(crate) async fn open(
        &self,
        scan: &Scan,
        held: Option<Arc<Footer>>,
    ) -> Result<Vec<Candidate>> {
        let footer = match held {
            Some(footer) => footer,
            None => scan.footer_of(&self.file).await?,
        };
        let (mut candidates, counters) = (self.by_footer(scan, &footer)?, &scan.counters);
        let is_first = self.groups_left.is_empty();
        if is_first {
            counters.files_opened.add(1);
            (counters.row_groups_skipped_by_footer).add(footer.groups().len() - candidates.len());
        } else {
            candidates.retain(|it| self.groups_left.binary_search(&it.group).is_ok());
        }

        // Its filters are read if they could rule a row group out.
        let (groups, rows) = (candidates.len(), rows_of(&candidates));
        let is_sought = |key: Key| {
            footer.filters(key.class())
                && match key.class() {
                    KeyClass::Trace | KeyClass::Id => is_first,
                    KeyClass::Word => self.by_words && rows >= WORD_FILTER_ROWS_MIN.get(),
                    KeyClass::Trait => false,
                }
        };
        let needs_key = |it: &Candidate| {
            !(scan.filter).may_match_group_with(&footer, it.group, |key| !is_sought(key))
        };
        if candidates.iter().any(needs_key) {
            Box::pin(Self::by_filters(scan, &self.file, &footer, &mut candidates)).await?;
            (counters.row_groups_skipped_by_bloom).add(groups - candidates.len());
        }
        Ok(candidates)
    }

    async fn by_filters(
        scan: &Scan,
        file: &Entry,
        footer: &Footer,
        candidates: &mut Vec<Candidate>,
    ) -> Result<()> {
        let Scan { query, filter, .. } = scan;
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

    fn by_footer(&self, scan: &Scan, footer: &Arc<Footer>) -> Result<Vec<Candidate>> {
        let (file, filter) = (&self.file, &scan.filter);
        let segments = match self.has_postings {
            false => Either::Left(
                footer
                    .segments(filter.severities)
                    .map(|segment| (segment, &[TimeRange::ALL][..])),
            ),
            true => Either::Right(self.postings.iter().flat_map(|(service, ranges)| {
                footer
                    .segments_of(service, filter.severities)
                    .map(|segment| (segment, &ranges[..]))
            })),
        };
        let (windows, located) = (&self.windows, self.located.as_ref());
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
        if self.judges_services
            && let Some(verdicts) = filter.judge_services(
                segments.iter().map(|it| it.1.service),
                &scan.query.interrupt,
            )?
        {
            let mut verdicts = verdicts.iter();
            segments.retain(|_| verdicts.next() == Some(Some(true)));
        }

        let of_group = |segments: &[(usize, Segment, &[TimeRange], Bound)]| {
            let group = segments[0].0;
            let passing = filter.severities_in(footer, group);
            let segments = segments.iter().filter(|it| it.1.severities.meets(passing));
            let times = segments
                .clone()
                .fold(TimeRange::EMPTY, |times, (_, segment, ..)| {
                    times.hull(segment.times)
                });
            let bound = segments.clone().map(|it| it.3).reduce(Bound::with)?;
            // Where rows are ordered by time, their times are read anyway.
            let is_by_time = scan.top.is_some_and(|it| it.column() == Fixed::Time);
            let mut wanted = common(
                &self.windows,
                &[if is_by_time { bound.times } else { times }],
            );
            // Only an id's postings are narrow enough to be worth reading the times for.
            if self.has_found_ids {
                let mut seen = segments
                    .clone()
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
            (!is_in_gap).then(|| Candidate {
                file: file.clone(),
                opened: Opened::Here(footer.clone()),
                durations: footer.groups()[group].durations.clone(),
                group,
                rows: segments
                    .clone()
                    .map(|(_, segment, ..)| segment.rows.clone())
                    .coalesce(join)
                    .collect(),
                times,
                windows: wanted,
                longest: bound.longest,
                has_other_severities: segments
                    .clone()
                    .any(|(_, segment, ..)| !segment.severities.is_within(filter.severities)),
            })
        };
        Ok(segments
            .chunk_by(|a, b| a.0 == b.0)
            .filter_map(of_group)
            .collect())
    }
}
