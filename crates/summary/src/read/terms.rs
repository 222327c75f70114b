//! How many rows have each of a query's terms, by service, severity and period.

use stratum_format::{Severity, derived::Damage};
use stratum_model::TimeRange;

use super::{open_label, senseless_label};
use crate::{
    Block, Field, Lookup, Resolution,
    interner::Interner,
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
#[derive(Clone, Debug)]
pub struct TermLabel {
    /// Its name.
    pub service: String,
    /// A log's level, or a span's status.
    pub severity: Severity,
    /// False for logs whose body is NULL.
    pub has_body: bool,
}

/// How many of a label's rows in one period have a term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TermCell {
    /// So many surely do.
    pub rows: i64,
    /// Whether others may.
    pub is_unsure: bool,
}

/// The sums of the blocks that have been added, for some terms and whole periods of one day.
pub struct TermCounts {
    terms: Vec<Term>,
    first_period: u16,
    periods: usize,
    numbers: Interner<u8>,
    labels: Vec<TermLabel>,
    /// By label, period and term.
    cells: Vec<TermCell>,
}

impl TermCounts {
    /// With no rows yet.
    pub fn new(terms: Vec<Term>, resolution: Resolution, times: TimeRange) -> Self {
        let first_period = resolution.period_of(times.min);
        let periods = usize::from(resolution.period_of(times.max) - first_period) + 1;
        Self {
            terms,
            first_period,
            periods,
            numbers: Interner::default(),
            labels: Vec::new(),
            cells: Vec::new(),
        }
    }

    /// Adds what a block has for one of the look-ups of the term with this number.
    pub fn add(&mut self, term: usize, lookup: &Lookup, block: &Block) -> Result<(), Damage> {
        let mut numbers = vec![None; block.labels.len() as usize];
        for (tail, cells) in block.find(lookup) {
            let Some(is_sure) = self.terms[term].is_sure(lookup, tail) else {
                continue;
            };
            for cell in cells {
                let Some(period) = lookup.period(cell.period) else {
                    continue;
                };
                let label = match &mut numbers[cell.label as usize] {
                    Some(number) => *number,
                    unknown => *unknown.insert(self.number(block.labels.get(cell.label))?),
                };
                let period = label * self.periods + usize::from(period - self.first_period);
                let sum = &mut self.cells[period * self.terms.len() + term];
                match is_sure {
                    true => sum.rows = sum.rows.wrapping_add(cell.count),
                    false => sum.is_unsure = true,
                }
            }
        }
        Ok(())
    }

    fn number(&mut self, label: &[u8]) -> Result<usize, Damage> {
        let (severity, has_body, service) = open_label(label)?;
        let service = str::from_utf8(service).map_err(|_| senseless_label())?;
        let number = self.numbers.intern(label) as usize;
        if number == self.labels.len() {
            self.labels.push(TermLabel {
                service: service.to_owned(),
                severity,
                has_body,
            });
            self.cells.resize(
                self.labels.len() * self.periods * self.terms.len(),
                TermCell::default(),
            );
        }
        Ok(number)
    }

    /// Those that have a count of any term.
    pub fn labels(&self) -> &[TermLabel] {
        &self.labels
    }

    /// For each period in order, a cell for each term.
    pub fn periods(&self, label: usize) -> impl Iterator<Item = &[TermCell]> {
        self.cells
            .chunks(self.terms.len())
            .skip(label * self.periods)
            .take(self.periods)
    }

    /// About what it takes.
    pub fn memory_bytes(&self) -> usize {
        self.cells.capacity() * size_of::<TermCell>() + self.labels.len() * 128
    }
}
