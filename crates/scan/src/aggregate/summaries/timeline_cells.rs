//! Reads timelines: the rows of each section, by service, severity, time and class.
//!
//! After an object's footer, its postings and its pages come in one round. Each section's classes are cached, and so
//! are the cells of each page that no bound cuts. They are cached under what is asked of the rows, and not under the
//! request. So all the views of one term share them, and the next viewer of a panel reads only the page of its bound.

use std::sync::Arc;

use ahash::HashMap;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_format::derived::Damage;
use stratum_model::{Digest, Entry, Extent, Nanos, TimeRange};
use stratum_plan::summaries::TimelinePlan;
use stratum_summary::timeline::{
    Cell, Classes, MICROSECOND, Page, PageCounter, Question, Section, TimelineFooter,
};

use crate::{QueryError, Result, Scan, aggregate::Cached};

const OBJECTS_AT_ONCE_MAX: usize = 64;
/// A page with fewer rows for each cell is counted again about as quickly as those are added up.
const ROWS_PER_CACHED_CELL_MIN: usize = 3;
/// In a table, and then in a list.
const BYTES_PER_CELL: usize = 64;

type Cells = Arc<[(Cell, u32)]>;

impl Cached for Cells {
    fn memory_bytes(&self) -> usize {
        size_of_val(&self[..])
    }
}

impl Cached for Arc<Classes> {
    fn memory_bytes(&self) -> usize {
        Classes::memory_bytes(self)
    }
}

/// The rows of one section.
pub(super) struct SectionCells {
    footer: Arc<TimelineFooter>,
    number: usize,
    pub classes: Arc<Classes>,
    /// In their [order](Cell::order), each with its rows.
    pub cells: Vec<(Cell, u64)>,
}

impl SectionCells {
    pub fn section(&self) -> &Section {
        &self.footer.sections[self.number]
    }
}

/// What is asked of some timelines.
pub(super) struct CellReader {
    scan: Scan,
    question: Question,
    fingerprint: Digest,
    cuts: Vec<Nanos>,
}

/// What one section has in the cache, and what is to be fetched of it.
struct Wanted {
    number: usize,
    classes: Option<Arc<Classes>>,
    /// Each with its part.
    cached: Vec<(u16, Cells)>,
    /// By their numbers, each with its part unless it has several.
    pages: Vec<(usize, Option<u16>)>,
    /// Those of the postings, and then of each page.
    extents: Vec<Extent>,
}

impl CellReader {
    /// For the rows that may pass in a `plan`'s times.
    pub fn of_plan(scan: &Scan, plan: &TimelinePlan) -> Arc<Self> {
        Arc::new(Self {
            scan: scan.clone(),
            question: plan.question.clone(),
            fingerprint: Digest::of(&plan.question),
            cuts: plan.cuts.clone(),
        })
    }

    /// For all the rows of a `period`, by service and severity alone.
    pub fn of_totals(scan: &Scan, period: TimeRange) -> Arc<Self> {
        Arc::new(Self {
            scan: scan.clone(),
            question: Question::default(),
            fingerprint: Digest::of(Question::default()),
            cuts: vec![period.min, period.max.saturating_add(1)],
        })
    }

    fn times(&self) -> TimeRange {
        TimeRange {
            min: self.cuts[0],
            max: self.cuts[self.cuts.len() - 1] - 1,
        }
    }

    /// Those of the sections that have such rows.
    pub async fn read(self: &Arc<Self>, timelines: &[Arc<Entry>]) -> Result<Vec<SectionCells>> {
        let read = async |entry: &Arc<Entry>| {
            self.read_object(entry).await.inspect_err(|error| {
                if matches!(error, QueryError::Damaged(_)) {
                    self.scan.query.resources.repairs.report(entry.clone());
                }
            })
        };
        let wanted = timelines
            .iter()
            .filter(|it| it.times.overlaps(self.times()));
        let reads = stream::iter(wanted.map(read).collect_vec());
        reads
            .buffer_unordered(OBJECTS_AT_ONCE_MAX)
            .try_concat()
            .await
    }

    async fn read_object(self: &Arc<Self>, entry: &Arc<Entry>) -> Result<Vec<SectionCells>> {
        let (query, resources) = (&self.scan.query, &self.scan.query.resources);
        let footer = resources.footers.timeline(entry, &query.reads).await?;
        let _turn = match &resources.aggregate_cache {
            Some(cache) => {
                cache
                    .turn(self.key(entry, usize::MAX, None), &query.account)
                    .await
            }
            None => None,
        };
        let sections = (0..footer.sections.len()).filter_map(|it| self.wanted(entry, &footer, it));
        let sections = sections.collect_vec();
        let extents = Vec::from_iter(sections.iter().flat_map(|it| &it.extents).copied());
        let memory = query.reserve("timelines");
        memory.try_grow(extents.iter().map(|it| it.length as usize).sum())?;
        let fetched = resources.store.read(&entry.object, &extents, &query.reads);
        let mut fetched = fetched.await?.into_iter();

        let tasks = sections.into_iter().map(|wanted| {
            let bytes = fetched.by_ref().take(wanted.extents.len()).collect_vec();
            let (this, entry, footer) = (self.clone(), entry.clone(), footer.clone());
            (query.account).run(async move { this.count(&entry, footer, wanted, &bytes).await })
        });
        let mut counted = stream::iter(tasks.collect_vec()).buffer_unordered(resources.cores);
        let mut all = Vec::new();
        while let Some(section) = counted.try_next().await? {
            memory.try_grow(section.cells.len() * BYTES_PER_CELL)?;
            all.push(section);
        }
        Ok(all)
    }

    /// Of a page's cells, or else of a section's classes.
    fn key(&self, entry: &Entry, section: usize, page: Option<usize>) -> Digest {
        Digest::of(("timeline", self.fingerprint, &entry.object, section, page))
    }

    fn cached<T: Cached>(&self, key: Digest) -> Option<T> {
        self.scan.query.resources.aggregate_cache.as_ref()?.get(key)
    }

    fn keep<T: Cached>(&self, key: Digest, value: T) -> Result<T> {
        match &self.scan.query.resources.aggregate_cache {
            Some(cache) => cache.insert(key, value),
            None => Ok(value),
        }
    }

    fn extents_of(&self, page: &Page, part: Option<u16>) -> impl Iterator<Item = Extent> {
        page.extents(self.question.reads(), part.is_none())
    }

    /// `None` if it is known to have no wanted row.
    fn wanted(&self, entry: &Entry, footer: &TimelineFooter, number: usize) -> Option<Wanted> {
        let section = &footer.sections[number];
        let (mut cached, mut pages) = (Vec::new(), Vec::new());
        for (at, page) in section.pages().iter().enumerate() {
            let times = page.times(footer.day);
            if !times.overlaps(self.times()) {
                continue;
            }
            let [first, last] =
                [times.min, times.max].map(|time| self.cuts.partition_point(|&it| it <= time));
            let part = (first == last).then(|| first as u16 - 1);
            match part.and_then(|it| Some((it, self.cached(self.key(entry, number, Some(at)))?))) {
                Some(cells) => cached.push(cells),
                None => pages.push((at, part)),
            }
        }
        let classes: Option<Arc<Classes>> = self.cached(self.key(entry, number, None));
        if cached.is_empty() && pages.is_empty()
            || classes.as_ref().is_some_and(|it| !it.wants_any())
        {
            return None;
        }
        let mut extents = match classes {
            Some(_) => Vec::new(),
            None => self.question.extents(section),
        };
        for &(at, part) in &pages {
            extents.extend(self.extents_of(&section.pages()[at], part));
        }
        Some(Wanted {
            number,
            classes,
            cached,
            pages,
            extents,
        })
    }

    /// `bytes` are those of the wanted extents.
    async fn count(
        &self,
        entry: &Entry,
        footer: Arc<TimelineFooter>,
        mut wanted: Wanted,
        mut bytes: &[Bytes],
    ) -> Result<SectionCells> {
        let (number, counters) = (wanted.number, &self.scan.counters);
        let (section, mut permit) = (&footer.sections[number], self.scan.query.cpu_permit().await);
        let damaged = |it: Damage| QueryError::from(it.of(&entry.object));
        let too_many = || QueryError::TooLarge("a timeline has too many groups".to_owned());
        let mut take = |count: usize| bytes.split_off(..count).expect("each was fetched");
        let classes = match wanted.classes.take() {
            Some(classes) => classes,
            None => {
                let blocks = take(self.question.extents(section).len());
                let classes = self.question.classify(section, blocks).map_err(damaged)?;
                let classes = Arc::new(classes.ok_or_else(too_many)?);
                self.keep(self.key(entry, number, None), classes)?
            }
        };
        if !classes.wants_any() {
            (wanted.cached, wanted.pages) = Default::default();
        }
        counters.timeline_pages_from_cache.add(wanted.cached.len());
        counters.timeline_pages_read.add(wanted.pages.len());

        let mut sums = HashMap::<Cell, u64>::default();
        let mut add = |part: Option<u16>, cells: &[(Cell, u32)]| {
            for &(mut cell, rows) in cells {
                cell.part = part.unwrap_or(cell.part);
                *sums.entry(cell).or_default() += u64::from(rows);
            }
        };
        (wanted.cached.iter()).for_each(|(part, cells)| add(Some(*part), cells));
        let of_day = |it: &Nanos| it.saturating_sub(footer.day).div_euclid(MICROSECOND);
        let cuts = self.cuts.iter().map(of_day).collect_vec();
        let mut counter = PageCounter::new(section, &classes).ok_or_else(too_many)?;
        for (at, part) in wanted.pages {
            let page = &section.pages()[at];
            let columns = take(self.extents_of(page, part).count());
            let cells = counter.count(page, columns, part.is_none().then_some(&cuts[..]));
            let cells = cells.map_err(damaged)?;
            add(part, &cells);
            if part.is_some() && cells.len() * ROWS_PER_CACHED_CELL_MIN <= page.rows() {
                self.keep(self.key(entry, number, Some(at)), Cells::from(cells))?;
            }
            permit.pause().await;
        }
        let mut cells = Vec::from_iter(sums);
        cells.sort_unstable_by_key(|it| it.0.order());
        Ok(SectionCells {
            footer: footer.clone(),
            number,
            classes: classes.clone(),
            cells,
        })
    }
}
