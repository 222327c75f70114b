//! A section's rows, a *page* for each quarter of a second, and their counting.
//!
//! A page's rows are in *runs* of one service and severity, and in order of time within those. Each column
//! is a block of its own, so a count reads only the codes that it tests, and the times only of the pages
//! that a bound cuts.

use std::{
    hash::{Hash, Hasher},
    ops::Range,
};

use bytes::Bytes;
use stratum_format::{
    FormatError, Severity,
    derived::{self, Blocks, Damage, Packed, decode},
};
use stratum_model::{DAY, Entry, Extent, Nanos, SECOND, Signal, Threshold, TimeRange};

use super::{CONTENTS, Classes, DIMENSIONS, MICROSECOND, Section, classes::Dimension};
use crate::{DurationBucket, read::open_severity};

/// It divides a second, so that the pages of dense rows lie within one period and one bar of a chart.
const SLOT_MICROS: u64 = (SECOND / 4 / MICROSECOND) as u64;
/// A page takes more slots until it has so many. Fewer would compress badly.
const ROWS_MIN: Threshold = Threshold::new(4096);
const ROWS_MAX: Threshold = Threshold::new(1 << 20);
/// The counters take 4 MB.
const COMBINATIONS_MAX: Threshold = Threshold::new(1 << 20);

/// The columns. Those of the dimensions follow.
const RUNS: usize = 0;
const TIMES: usize = 1;
const CODES: usize = 2;

/// Where the rows of a short time are.
#[derive(Debug)]
pub struct Page {
    /// The microseconds of the day in which its first and last rows are.
    pub(super) first: u64,
    last: u64,
    pub(super) rows: u32,
    pub(super) columns: Vec<Extent>,
}
stratum_wire::message!(Page { 1 first, 2 last, 3 rows, 4 columns });

struct Runs {
    /// Each is the step from the one before.
    labels: Packed,
    lengths: Packed,
}
stratum_wire::message!(Runs { 1 labels, 2 lengths });

#[derive(Clone, Copy)]
pub(super) struct LabelledRow {
    /// Of the day.
    pub micros: u64,
    pub label: u32,
    pub codes: [u32; DIMENSIONS],
}

/// A service's number and a severity, as one number.
pub(super) fn label(service: u32, severity: u8) -> u32 {
    assert!(service < 1 << 24, "no job has the memory for so many");
    service << 8 | u32::from(severity)
}

/// The `rows` are by service, and in order of label and time. There is one at least.
pub(super) fn write(rows: &[Vec<LabelledRow>], out: &mut Blocks) -> Vec<Page> {
    let slot_of = |row: &LabelledRow| (row.micros / SLOT_MICROS) as usize;
    let slots = || rows.iter().flatten().map(slot_of);
    let (first, last) = slots().fold((usize::MAX, 0), |all, it| (all.0.min(it), all.1.max(it)));
    let mut by_slot = vec![0; last + 1 - first];
    slots().for_each(|it| by_slot[it - first] += 1);
    // Each slot's rows give way to the number of its page.
    let (mut sizes, rows_min) = (vec![0], ROWS_MIN.get());
    for slot in &mut by_slot {
        if *slot > 0 && sizes[sizes.len() - 1] >= rows_min {
            sizes.push(0);
        }
        let page = sizes.len() - 1;
        sizes[page] += std::mem::replace(slot, page);
    }
    let mut pages = Vec::from_iter(sizes.into_iter().map(Vec::with_capacity));
    for row in rows.iter().flatten() {
        pages[by_slot[slot_of(row) - first]].push(row);
    }
    let pages = pages.iter().flat_map(|it| it.chunks(ROWS_MAX.get()));
    pages.map(|rows| write_page(rows, out)).collect()
}

fn write_page(rows: &[&LabelledRow], out: &mut Blocks) -> Page {
    // They are scattered, and each is read five times.
    let rows = Vec::from_iter(rows.iter().map(|it| **it));
    let times = rows.iter().map(|it| it.micros);
    let (first, last) = times.fold((u64::MAX, 0), |all, it| (all.0.min(it), all.1.max(it)));
    let runs = Vec::from_iter(rows.chunk_by(|a, b| a.label == b.label));
    let mut columns = vec![out.push(&stratum_wire::encode(&Runs {
        labels: Packed::new(steps(0, runs.iter().map(|it| it[0].label.into()))),
        lengths: Packed::new(runs.iter().map(|it| it.len() as u64)),
    }))];
    let times = (runs.iter()).flat_map(|run| steps(first, run.iter().map(|it| it.micros)));
    let codes = (0..DIMENSIONS).map(|at| Packed::new(rows.iter().map(|it| it.codes[at].into())));
    let packed = [Packed::new(times)].into_iter().chain(codes);
    columns.extend(packed.map(|it| out.push(&stratum_wire::encode(&it))));
    Page {
        first,
        last,
        rows: rows.len() as u32,
        columns,
    }
}

fn steps(mut last: u64, rising: impl Iterator<Item = u64>) -> impl Iterator<Item = u64> {
    rising.map(move |it| it - std::mem::replace(&mut last, it))
}

impl Page {
    /// They hold its rows' times. `day` is its footer's.
    pub fn times(&self, day: Nanos) -> TimeRange {
        let start = |micros: u64| day.saturating_add(micros as Nanos * MICROSECOND);
        TimeRange {
            min: start(self.first),
            max: start(self.last).saturating_add(MICROSECOND - 1),
        }
    }

    /// How many it has.
    pub fn rows(&self) -> usize {
        self.rows as usize
    }

    /// What [`PageCounter::count`] needs, if it reads these dimensions, and the times if the page `is_cut`.
    pub fn extents(&self, reads: [bool; DIMENSIONS], is_cut: bool) -> impl Iterator<Item = Extent> {
        let wanted = [true, is_cut].into_iter().chain(reads);
        (self.columns.iter().zip(wanted)).filter_map(|(&it, is_wanted)| is_wanted.then_some(it))
    }

    pub(super) fn is_sound(&self) -> bool {
        self.columns.len() == CODES + DIMENSIONS
            && self.first <= self.last
            && self.last < (DAY / MICROSECOND) as u64
    }

    /// Each run's label, and its rows.
    fn runs(&self, section: &Section, bytes: &[u8]) -> Result<Vec<(u32, Range<usize>)>, Damage> {
        let Runs { labels, lengths } = decode(bytes)?;
        let (mut label, mut end, mut are_sound) = (0u32, 0, true);
        let each = (labels.unpack_narrow()?.into_iter()).zip(lengths.unpack_narrow()?);
        let runs = Vec::from_iter(each.map(|(step, length)| {
            (label, end) = (label.wrapping_add(step), end + length as usize);
            are_sound &=
                label >> 8 < section.services.len() && open_severity(label as u8).is_some();
            (label, end - length as usize..end)
        }));
        Damage::check(
            are_sound && end == self.rows(),
            "a page's runs make no sense",
        )?;
        Ok(runs)
    }

    /// Each row's microsecond of the day.
    fn micros(&self, runs: &[(u32, Range<usize>)], bytes: &[u8]) -> Result<Vec<u64>, Damage> {
        let mut all = decode::<Packed>(bytes)?.unpack()?;
        Damage::check(all.len() == self.rows(), "a page lacks some times")?;
        for (_, rows) in runs {
            let mut micros = self.first;
            for step in &mut all[rows.clone()] {
                micros = micros.saturating_add(*step);
                *step = micros;
            }
            Damage::check(micros <= self.last, "a row lies outside its page")?;
        }
        Ok(all)
    }

    fn codes(&self, bytes: &[u8]) -> Result<Vec<u32>, Damage> {
        let all = decode::<Packed>(bytes)?.unpack_narrow()?;
        Damage::check(all.len() == self.rows(), "a page lacks some codes")?;
        Ok(all)
    }

    /// Visits each row of a `whole` timeline's page. Its codes are numbered as in the postings.
    pub(super) fn read(
        &self,
        (entry, whole): (&Entry, &Bytes),
        section: &Section,
        mut visit: impl FnMut(LabelledRow),
    ) -> Result<(), FormatError> {
        let each = (self.columns.iter()).map(|&it| derived::verified(&entry.object, whole, it));
        let columns = each.collect::<Result<Vec<_>, _>>()?;
        let mut read = || {
            let runs = self.runs(section, &columns[RUNS])?;
            let micros = self.micros(&runs, &columns[TIMES])?;
            let codes = columns[CODES..].iter().map(|it| self.codes(it));
            let codes = codes.collect::<Result<Vec<_>, _>>()?;
            for (label, rows) in runs {
                let own: [_; DIMENSIONS] = std::array::from_fn(|at| match (entry.signal, at) {
                    (Signal::Spans, CONTENTS) => 0..bucket_count(),
                    _ => section.codes_of(label >> 8, at),
                });
                for row in rows {
                    let is_known = |at: usize| (codes[at][row] as usize) < own[at].len();
                    Damage::check((0..DIMENSIONS).all(is_known), UNKNOWN_CODE)?;
                    visit(LabelledRow {
                        micros: micros[row],
                        label,
                        codes: std::array::from_fn(|at| own[at].start as u32 + codes[at][row]),
                    });
                }
            }
            Ok(())
        };
        read().map_err(|it: Damage| it.of(&entry.object))
    }
}

pub(super) const UNKNOWN_CODE: &str = "a code is not among its section's";

pub(super) fn bucket_count() -> usize {
    DurationBucket::of(i64::MAX).number() + 1
}

/// Rows of one section that a query cannot tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cell {
    label: u32,
    /// The number of the last cut that is not after their times.
    pub part: u16,
    /// Those of their content, their attributes and their stream.
    pub classes: [u16; DIMENSIONS],
}

impl Hash for Cell {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u128(self.order());
    }
}

impl Cell {
    /// A number by which the cells that differ only in their contents lie together, in the order of those.
    #[inline]
    pub fn order(self) -> u128 {
        let [content, attributes, stream] = self.classes;
        let rest = (self.part as u64) << 48
            | (stream as u64) << 32
            | (attributes as u64) << 16
            | content as u64;
        u128::from(self.label) << 64 | u128::from(rest)
    }

    /// Its number in the section.
    pub fn service(self) -> u32 {
        self.label >> 8
    }

    /// Their severity, and false if they are logs without a body.
    pub fn severity(self) -> (Severity, bool) {
        open_severity(self.label as u8).expect("it was checked")
    }
}

/// Counts one page of a section after another, in the same memory.
pub struct PageCounter<'a> {
    section: &'a Section,
    classes: &'a Classes,
    /// Which dimensions' columns it is given.
    reads: [bool; DIMENSIONS],
    /// By combination of classes, for one run.
    counts: Vec<u32>,
    touched: Vec<u32>,
    combined: Vec<u32>,
}

impl<'a> PageCounter<'a> {
    /// `None` if the classes have too many combinations.
    pub fn new(section: &'a Section, classes: &'a Classes) -> Option<Self> {
        let counts = classes.dimensions.iter().map(Dimension::class_count);
        let combinations: usize = counts.product();
        (combinations <= COMBINATIONS_MAX.get()).then(|| Self {
            section,
            classes,
            reads: classes.reads,
            counts: vec![0; combinations],
            touched: Vec::new(),
            combined: Vec::new(),
        })
    }

    /// The wanted cells of a page and their rows, given the bytes of its [extents](Page::extents).
    ///
    /// `cuts` are rising microseconds of the day, and rows before the first or from the last on are left
    /// out. Without them, all are of part 0.
    pub fn count(
        &mut self,
        page: &Page,
        columns: &[Bytes],
        cuts: Option<&[i64]>,
    ) -> Result<Vec<(Cell, u32)>, Damage> {
        let mut columns = columns.iter();
        let mut next = || columns.next().expect("each was fetched");
        let mut runs = page.runs(self.section, next())?;
        runs.retain(|(label, _)| self.classes.wanted_services[(label >> 8) as usize]);
        if runs.is_empty() {
            return Ok(Vec::new());
        }
        let micros = cuts.map(|_| page.micros(&runs, next())).transpose()?;
        self.combined.clear();
        for at in (0..DIMENSIONS).filter(|&it| self.reads[it]) {
            let (bytes, dimension) = (next(), &self.classes.dimensions[at]);
            if dimension.class_count() == 1 {
                continue;
            }
            let codes = page.codes(bytes)?;
            self.combined.resize(page.rows(), 0);
            for (label, rows) in &runs {
                let own = || self.section.codes_of(label >> 8, at);
                dimension.combine(own, &codes[rows.clone()], &mut self.combined[rows.clone()])?;
            }
        }
        let mut cells = Vec::with_capacity(runs.len());
        for (label, mut rows) in runs {
            let Some((micros, cuts)) = micros.as_ref().zip(cuts) else {
                self.add_up(label, 0, rows, &mut cells);
                continue;
            };
            while !rows.is_empty() {
                let after = cuts.partition_point(|&it| it <= micros[rows.start] as i64);
                let Some(&end) = cuts.get(after) else { break };
                let length = micros[rows.clone()].partition_point(|&it| (it as i64) < end);
                if after > 0 {
                    let own = rows.start..rows.start + length;
                    self.add_up(label, after as u16 - 1, own, &mut cells);
                }
                rows.start += length;
            }
        }
        cells.retain(|it| self.classes.wants(it.0.classes));
        Ok(cells)
    }

    #[inline]
    fn add_up(&mut self, label: u32, part: u16, rows: Range<usize>, cells: &mut Vec<(Cell, u32)>) {
        let cell = |classes| Cell {
            label,
            part,
            classes,
        };
        if self.combined.is_empty() {
            return cells.push((cell([0; DIMENSIONS]), rows.len() as u32));
        }
        let combined = &self.combined[rows];
        if let [lacking, having] = &mut self.counts[..] {
            // As for one word. A sum takes many rows at once, where a counter waits for its last store.
            *having = combined.iter().sum();
            *lacking = combined.len() as u32 - *having;
            (self.touched).extend((0..2).filter(|&it| self.counts[it as usize] > 0));
        } else {
            for &combined in combined {
                let count = &mut self.counts[combined as usize];
                if *count == 0 {
                    self.touched.push(combined);
                }
                *count += 1;
            }
        }
        let [_, attributes, streams] = &self.classes.dimensions;
        let (attributes, streams) = (
            attributes.class_count() as u32,
            streams.class_count() as u32,
        );
        cells.extend(self.touched.drain(..).map(|it| {
            let (rest, stream) = (it / streams, it % streams);
            let classes = [
                (rest / attributes) as u16,
                (rest % attributes) as u16,
                stream as u16,
            ];
            (cell(classes), std::mem::take(&mut self.counts[it as usize]))
        }));
    }
}
