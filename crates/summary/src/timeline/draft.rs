//! A section in the making, a service at a time.

use std::cmp::Reverse;

use bytes::Bytes;
use stratum_format::derived::Blocks;
use stratum_model::{DAY, Nanos, Signal, TimeRange, TimeRanges};

use super::{
    CONTENTS, DIMENSIONS, MICROSECOND, Poster, Section,
    pages::{self, LabelledRow},
    postings::Postings,
};
use crate::interner::{Arena, ranks};

#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub time: Nanos,
    /// With `NO_BODY`, if it is a log without one.
    pub severity: u8,
    /// By dimension. A service numbers its own from 0, in any order, but for a span's duration bucket.
    pub codes: [u32; DIMENSIONS],
}

pub(crate) struct SectionDraft {
    signal: Signal,
    day: Nanos,
    services: Arena<u8>,
    first_codes: Vec<u32>,
    postings: [Postings; DIMENSIONS],
    /// By service, in order of severity and time. Each is as long as it must be, which one growing list is not.
    rows: Vec<Vec<LabelledRow>>,
    row_count: usize,
}

/// With the bytes that its extents refer to.
pub(crate) struct EncodedSection {
    pub section: Section,
    pub bytes: Bytes,
    pub times: TimeRanges,
}

impl SectionDraft {
    /// Its rows will be of the day that starts at `day`.
    pub fn new(signal: Signal, day: Nanos) -> Self {
        Self {
            signal,
            day,
            services: Arena::default(),
            first_codes: vec![0; DIMENSIONS],
            postings: Default::default(),
            rows: Vec::new(),
            row_count: 0,
        }
    }

    /// `post_keys` is given a dimension and a code, and posts that code's keys.
    pub fn add(
        &mut self,
        service: &[u8],
        mut rows: Vec<Row>,
        mut post_keys: impl FnMut(usize, u32, Poster),
    ) {
        let number = self.services.push(service);
        for (dimension, postings) in self.postings.iter_mut().enumerate() {
            let first = self.first_codes[self.first_codes.len() - DIMENSIONS];
            let order = match (self.signal, dimension) {
                (Signal::Spans, CONTENTS) => Vec::new(),
                _ => renumber(&mut rows, dimension),
            };
            for (code, &given) in (first..).zip(&order) {
                post_keys(dimension, given, postings.of_code(dimension, code));
            }
            self.first_codes.push(first + order.len() as u32);
        }
        // Stable, which is quick on the sorted runs that data files bring.
        rows.sort_by_key(|it| (it.severity, it.time));
        let labelled = |row: Row| {
            assert!((0..DAY).contains(&(row.time - self.day)));
            LabelledRow {
                micros: ((row.time - self.day) / MICROSECOND) as u64,
                label: pages::label(number, row.severity),
                codes: row.codes,
            }
        };
        self.row_count += rows.len();
        self.rows.push(rows.into_iter().map(labelled).collect());
    }

    /// With the section that it will become.
    pub fn memory_bytes(&self) -> usize {
        let postings = self.postings.iter().map(Postings::memory_bytes);
        self.row_count * (size_of::<LabelledRow>() + 16) + postings.sum::<usize>()
    }

    /// `None` if it has no rows.
    pub fn finish(self) -> Option<EncodedSection> {
        if self.row_count == 0 {
            return None;
        }
        let mut out = Blocks::default();
        let each = self.postings.into_iter().enumerate();
        let postings = Vec::from_iter(each.map(|(at, it)| (it.write(at, &mut out),)));
        let rows = self.rows.iter().flatten();
        let starts = rows.map(|it| self.day + it.micros as Nanos * MICROSECOND);
        let whole_micros = |it: &TimeRange| TimeRange {
            min: it.min,
            max: it.max.saturating_add(MICROSECOND - 1),
        };
        let times = TimeRanges::of_times(starts);
        Some(EncodedSection {
            section: Section {
                services: self.services,
                first_codes: self.first_codes,
                postings,
                pages: pages::write(&self.rows, &mut out),
            },
            bytes: out.into_bytes(),
            times: TimeRanges::covering(times.ranges().iter().map(whole_micros)),
        })
    }
}

/// Gives the commonest codes the lowest numbers, which take the fewest bits. Returns the old number of each.
fn renumber(rows: &mut [Row], dimension: usize) -> Vec<u32> {
    let count = rows.iter().map(|it| it.codes[dimension] + 1).max();
    let mut counts = vec![0u32; count.unwrap_or(0) as usize];
    (rows.iter()).for_each(|it| counts[it.codes[dimension] as usize] += 1);
    let mut order = Vec::from_iter(0..counts.len() as u32);
    order.sort_by_key(|&it| Reverse(counts[it as usize]));
    let ranks = ranks(&order);
    for code in rows.iter_mut().map(|it| &mut it.codes[dimension]) {
        *code = ranks[*code as usize];
    }
    order
}
