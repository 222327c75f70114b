//! The rows of one row group that may match, as the asking node plans with them and as they travel.
//!
//! It has all that planning needs, so a node plans the reading of files whose footers it has never seen.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use stratum_format::{Column, Fixed, Footer, Group};
use stratum_model::{Entry, Extent, TimeRange};

use crate::{QueryError, Result, Scan, Step};

/// The rows of one row group that may match.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub file: Arc<Entry>,
    pub opened: Opened,
    pub group: usize,
    pub rows: Vec<Range<u32>>,
    /// Holds the times of all of `rows`.
    pub times: TimeRange,
    /// The times among them that are wanted: in order, and not none.
    pub windows: Vec<TimeRange>,
    /// Whether some rows have a severity that the filter rejects.
    pub has_other_severities: bool,
    /// For spans: holds the stored durations of all of `rows`.
    pub durations: Option<RangeInclusive<i64>>,
    /// Summaries say that no wanted row lasts longer.
    pub longest: i64,
}

/// Which node has a candidate's footer.
#[derive(Clone)]
pub(crate) enum Opened {
    Here(Arc<Footer>),
    /// And what that says it would fetch.
    Elsewhere(Sizes),
}

/// The bytes of a row group's columns.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sizes {
    /// Those that filter and score its rows.
    pub to_filter: usize,
    /// Those that deliver and score them.
    pub to_deliver: usize,
    /// Both, of which some are the same.
    pub whole: usize,
}
stratum_wire::message!(Sizes { 1 to_filter, 2 to_deliver, 3 whole });

/// A candidate between nodes, without its file.
pub struct GroupRows {
    pub group: usize,
    rows: Vec<Range<u32>>,
    times: TimeRange,
    windows: Vec<TimeRange>,
    has_other_severities: bool,
    durations: Option<(i64, i64)>,
    sizes: Sizes,
    longest: i64,
}
stratum_wire::message!(GroupRows { 1 group, 2 rows, 3 times, 4 windows, 5 has_other_severities, 6 durations, 7 sizes, 8 longest });

impl GroupRows {
    pub(crate) fn into_candidate(self, file: &Arc<Entry>) -> Candidate {
        Candidate {
            file: file.clone(),
            opened: Opened::Elsewhere(self.sizes),
            group: self.group,
            rows: self.rows,
            times: self.times,
            windows: self.windows,
            has_other_severities: self.has_other_severities,
            durations: self.durations.map(|(min, max)| min..=max),
            longest: self.longest,
        }
    }
}

impl Candidate {
    /// Of rows that were found without the file's footer, whose row groups are taken to be alike. `None` if no
    /// row group could have them.
    pub fn unopened(file: &Arc<Entry>, group: usize, rows: Vec<Range<u32>>) -> Option<Self> {
        let bytes = (file.bytes / file.rows.div_ceil(Group::ROWS_MAX as u64).max(1)) as usize;
        let candidate = Self {
            file: file.clone(),
            opened: Opened::Elsewhere(Sizes {
                to_filter: bytes,
                to_deliver: bytes,
                whole: bytes,
            }),
            group,
            rows,
            times: file.times.hull(),
            windows: vec![file.times.hull()],
            has_other_severities: false,
            durations: None,
            longest: i64::MAX,
        };
        (candidate.has_rows_before(Group::ROWS_MAX as u32)).then_some(candidate)
    }

    pub fn describe(&self, sizes: Sizes) -> GroupRows {
        // Every field is named, so that a new one cannot be left behind.
        let Self {
            file: _,
            opened: _,
            group,
            rows,
            times,
            windows,
            has_other_severities,
            durations,
            longest,
        } = self;
        GroupRows {
            group: *group,
            rows: rows.clone(),
            times: *times,
            windows: windows.clone(),
            has_other_severities: *has_other_severities,
            durations: durations.clone().map(RangeInclusive::into_inner),
            sizes,
            longest: *longest,
        }
    }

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

    /// Whether it has rows, and they are in order and before the `end`.
    pub fn has_rows_before(&self, end: u32) -> bool {
        let rows = &self.rows;
        rows.iter().all(|it| it.start < it.end)
            && rows.is_sorted_by(|a, b| a.end <= b.start)
            && rows.last().is_some_and(|last| last.end <= end)
    }

    /// Takes the footer of its file. It fails if another node has named rows that the file lacks.
    pub fn open_here(&mut self, footer: &Arc<Footer>) -> Result<()> {
        let stored = footer.groups().get(self.group);
        if !stored.is_some_and(|it| self.has_rows_before(it.rows)) {
            let reason = "a peer named rows that do not exist";
            return Err(QueryError::Internal(reason.to_owned()));
        }
        self.opened = Opened::Here(footer.clone());
        Ok(())
    }

    /// If this node has it.
    pub fn footer(&self) -> Option<&Arc<Footer>> {
        match &self.opened {
            Opened::Here(footer) => Some(footer),
            Opened::Elsewhere(_) => None,
        }
    }

    /// Of a scan that delivers the `output` of it.
    pub fn sizes(&self, scan: &Scan, output: &[Column]) -> Sizes {
        let [to_filter, to_deliver, whole] =
            [Step::Find, Step::Reread, Step::Whole].map(|step| self.bytes(scan, step, output));
        Sizes {
            to_filter,
            to_deliver,
            whole,
        }
    }

    /// What the `step` fetches of it, unless templates cannot tell.
    pub fn bytes(&self, scan: &Scan, step: Step, output: &[Column]) -> usize {
        match (&self.opened, step) {
            (Opened::Here(footer), _) => (self.extents(footer, scan, step, output).iter())
                .map(|extent| extent.length as usize)
                .sum(),
            (Opened::Elsewhere(sizes), Step::Find) => sizes.to_filter,
            (Opened::Elsewhere(sizes), Step::Reread) => sizes.to_deliver,
            (Opened::Elsewhere(sizes), _) => sizes.whole,
        }
    }

    /// What must be fetched to filter it, and to deliver these columns.
    pub fn extents(
        &self,
        footer: &Footer,
        scan: &Scan,
        step: Step,
        output: &[Column],
    ) -> Vec<Extent> {
        let scored = scan.top.map(|top| Column::Fixed(top.column()));
        let output = output.iter().filter(|_| step != Step::Find).chain(&scored);
        if step == Step::Reread {
            return footer.extents(self.group, output);
        }
        let time = self.is_cut().then_some(&Column::Fixed(Fixed::Time));
        let severity =
            (self.has_other_severities).then(|| Column::Fixed(Fixed::severity(scan.filter.signal)));
        let tested = scan.filter.columns(footer.has_templates(self.group));
        footer.extents(
            self.group,
            output.chain(tested).chain(time).chain(&severity),
        )
    }
}

pub(crate) fn rows_of(candidates: &[Candidate]) -> u64 {
    candidates.iter().map(|it| u64::from(it.row_count())).sum()
}
