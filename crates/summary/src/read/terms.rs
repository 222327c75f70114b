//! How many rows have each of a query's terms, by service, severity and period.

use std::{ops::Range, sync::Arc};

use stratum_format::{Severity, derived::Damage};
use stratum_model::TimeRange;

use super::{open_label, senseless_label};
use crate::{
    Block, Field, Lookup, Resolution,
    interner::{Arena, Interner},
    key::List,
    text::{CUT, END, split_phrase},
};

/// Something that the lists by term count: a word, a phrase, or a field's value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Term {
    list: List,
    name: Vec<u8>,
    tail: Vec<u8>,
    /// The name under which rows are counted that may have it, without its being recorded.
    unrecorded: Option<Vec<u8>>,
    /// If not, the rows that have it only may have what is searched for.
    is_exact: bool,
}

impl Term {
    /// The one that every row has.
    pub fn totals() -> Self {
        Self {
            list: List::Totals,
            ..Self::named(&[], true)
        }
    }

    /// `None` if the value is too long to be counted.
    pub fn value(field: &Field, value: &str) -> Option<Self> {
        let (mut name, mut hidden) = (Vec::new(), Vec::new());
        field.write(
            Some(Some(value.as_bytes()).filter(|it| it.len() <= Field::VALUE_BYTES_MAX)?),
            &mut name,
        );
        field.write(None, &mut hidden);
        Some(Self {
            list: List::Values,
            unrecorded: Some(hidden),
            ..Self::named(&name, true)
        })
    }

    pub(crate) fn word(word: &[u8], is_exact: bool) -> Self {
        Self::named(&[word, &[END]].concat(), is_exact)
    }

    fn named(name: &[u8], is_exact: bool) -> Self {
        Self {
            list: List::Words,
            name: name.to_vec(),
            tail: Vec::new(),
            unrecorded: None,
            is_exact,
        }
    }

    pub(crate) fn phrase(key: &[u8], is_exact: bool) -> Self {
        let (name, tail) = split_phrase(key);
        Self {
            list: List::Phrases,
            tail: tail.to_vec(),
            ..Self::named(name, is_exact)
        }
    }

    /// Whether the rows that have it are exactly those searched for, and not only more than those.
    pub fn is_exact(&self) -> bool {
        self.is_exact
    }

    /// What to read, for whole periods of one day.
    pub fn lookups(
        &self,
        resolution: Resolution,
        times: TimeRange,
    ) -> impl Iterator<Item = Lookup> {
        let names = [&self.name].into_iter().chain(&self.unrecorded);
        names.flat_map(move |name| Lookup::all(self.list, name, resolution, times))
    }

    /// Of the rows under a key of one of its look-ups: whether they surely have it, or only may.
    /// `None` if the key is about something else.
    fn is_sure(&self, lookup: &Lookup, tail: &[u8]) -> Option<bool> {
        match tail {
            _ if lookup.name() != self.name => Some(false),
            _ if tail.starts_with(&self.tail) => Some(self.is_exact),
            [start @ .., CUT] if self.tail.starts_with(start) => Some(false),
            _ => None,
        }
    }
}

/// The rows of one service and severity.
#[derive(Clone, Copy, Debug)]
pub struct TermLabel<'a> {
    /// Its name.
    pub service: &'a str,
    /// A log's level, or a span's status.
    pub severity: Severity,
    /// False for logs whose body is NULL.
    pub has_body: bool,
}

/// Which of a label's rows have a term. Each list has a number for each period, or is empty if those
/// would all be 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct TermRows<'a> {
    /// So many surely do.
    pub sure: &'a [i64],
    /// Not 0 where others may.
    pub unsure: &'a [i64],
}

/// In place of a label's number, or of a list's.
const UNSEEN: u32 = u32::MAX;
const UNWANTED: u32 = u32::MAX - 1;

/// The sums of the blocks that have been added, for some terms and whole periods of one day.
pub struct TermCounts<'a> {
    terms: &'a [Term],
    /// In order. `None` stands for all.
    services: Option<&'a [String]>,
    first_period: u16,
    periods: usize,
    numbers: Interner<u8>,
    /// For each summary's labels, their numbers here.
    numbers_by_summary: Vec<(Arc<Arena<u8>>, Vec<u32>)>,
    /// Each with its service's place in `names`.
    labels: Vec<(Range<usize>, Severity, bool)>,
    names: String,
    /// By label and term, the numbers of the two lists of its [`TermRows`].
    lists: Vec<[u32; 2]>,
    /// By list and period.
    counts: Vec<i64>,
}

impl<'a> TermCounts<'a> {
    /// With no rows yet. It keeps those of the `services`, which are in order, or else of all.
    pub fn new(
        terms: &'a [Term],
        services: Option<&'a [String]>,
        resolution: Resolution,
        times: TimeRange,
    ) -> Self {
        let first_period = resolution.period_of(times.min);
        Self {
            terms,
            services,
            first_period,
            periods: usize::from(resolution.period_of(times.max) - first_period) + 1,
            numbers: Interner::default(),
            numbers_by_summary: Vec::new(),
            labels: Vec::new(),
            names: String::new(),
            lists: Vec::new(),
            counts: Vec::new(),
        }
    }

    /// Adds what a block has for some look-ups, each of which comes with the number of its term.
    pub fn add(&mut self, lookups: &[(usize, &Lookup)], block: &Block) -> Result<(), Damage> {
        let mut keys = Vec::new();
        for &(term, lookup) in lookups {
            keys.extend(block.find(lookup).filter_map(|(key, tail)| {
                Some((key, term, lookup, self.terms[term].is_sure(lookup, tail)?))
            }));
        }
        if keys.is_empty() {
            return Ok(());
        }
        let (unpacked, summary) = (block.unpack()?, self.summary_of(block));
        for (key, term, lookup, is_sure) in keys {
            for series in unpacked.series(key) {
                let mut label = self.numbers_by_summary[summary].1[series.label as usize];
                if label == UNSEEN {
                    label = self.number(block.labels.get(series.label))?;
                    self.numbers_by_summary[summary].1[series.label as usize] = label;
                }
                if label == UNWANTED {
                    continue;
                }
                let first = self.first_period;
                let sums = self.list_mut(label as usize, term, is_sure);
                series.visit(|stored, count| {
                    if let Some(period) = lookup.period(stored) {
                        let sum = &mut sums[usize::from(period - first)];
                        *sum = if is_sure { sum.wrapping_add(count) } else { 1 };
                    }
                });
            }
        }
        Ok(())
    }

    fn summary_of(&mut self, Block { labels, .. }: &Block) -> usize {
        let all = &mut self.numbers_by_summary;
        let known = all.iter().rposition(|it| Arc::ptr_eq(&it.0, labels));
        known.unwrap_or_else(|| {
            all.push((labels.clone(), vec![UNSEEN; labels.len() as usize]));
            all.len() - 1
        })
    }

    fn number(&mut self, label: &[u8]) -> Result<u32, Damage> {
        let (severity, has_body, service) = open_label(label)?;
        let lacks_it = |all: &[String]| {
            all.binary_search_by(|it| it.as_bytes().cmp(service))
                .is_err()
        };
        if self.services.is_some_and(lacks_it) {
            return Ok(UNWANTED);
        }
        let service = str::from_utf8(service).map_err(|_| senseless_label())?;
        let number = self.numbers.intern(label);
        if number as usize == self.labels.len() {
            let start = self.names.len();
            self.names.push_str(service);
            (self.labels).push((start..self.names.len(), severity, has_body));
            (self.lists).resize(self.labels.len() * self.terms.len(), [UNSEEN; 2]);
        }
        Ok(number)
    }

    #[inline]
    fn list_mut(&mut self, label: usize, term: usize, is_sure: bool) -> &mut [i64] {
        let list = &mut self.lists[label * self.terms.len() + term][usize::from(!is_sure)];
        if *list == UNSEEN {
            *list = (self.counts.len() / self.periods) as u32;
            self.counts.resize(self.counts.len() + self.periods, 0);
        }
        &mut self.counts[*list as usize * self.periods..][..self.periods]
    }

    /// Among them are all that have a count of any term.
    pub fn labels(&self) -> impl ExactSizeIterator<Item = TermLabel<'_>> {
        (self.labels.iter()).map(|&(ref name, severity, has_body)| TermLabel {
            service: &self.names[name.clone()],
            severity,
            has_body,
        })
    }

    /// For each term, of the label with this number.
    pub fn rows(&self, label: usize) -> impl Iterator<Item = TermRows<'_>> {
        let list = |number: u32| match number {
            UNSEEN => &[][..],
            _ => &self.counts[number as usize * self.periods..][..self.periods],
        };
        let lists = &self.lists[label * self.terms.len()..][..self.terms.len()];
        lists.iter().map(move |&[sure, unsure]| TermRows {
            sure: list(sure),
            unsure: list(unsure),
        })
    }

    /// About what it takes.
    pub fn memory_bytes(&self) -> usize {
        let numbers: usize = self.numbers_by_summary.iter().map(|it| it.1.len()).sum();
        (self.counts.capacity() + self.lists.capacity()) * 8 + numbers * 4 + self.labels.len() * 192
    }
}
