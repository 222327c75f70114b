//! How many rows have each of a query's terms, by service, severity and period.

use stratum_format::{Severities, Severity, derived::Damage};

use super::{NO_BODY, Term, open_label, senseless_label};
use crate::{Block, Lookup, Tile, interner::Interner};

/// Which rows are counted, and which of them are kept apart.
///
/// A chart of all services has a few labels in place of 12,000, and a list of services has one period in
/// place of hundreds.
#[derive(Clone, Copy, Debug)]
pub struct Grouping<'a> {
    /// In order. `None` stands for all.
    pub services: Option<&'a [String]>,
    /// The others are left out.
    pub severities: Severities,
    /// If not, every label's service is empty.
    pub by_service: bool,
    /// If not, every label has the default severity.
    pub by_severity: bool,
    /// If not, the whole tile is one period.
    pub by_period: bool,
}

impl std::hash::Hash for Grouping<'_> {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        let Self {
            services,
            severities,
            by_service,
            by_severity,
            by_period,
        } = self;
        (services, severities.0, by_service, by_severity, by_period).hash(state);
    }
}

impl<'a> Grouping<'a> {
    /// All the rows of those services, with all the detail that is stored.
    pub fn finest(services: Option<&'a [String]>) -> Self {
        Self {
            services,
            severities: Severities(u16::MAX),
            by_service: true,
            by_severity: true,
            by_period: true,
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

/// The sums of the blocks that have been added, for some terms and one tile.
pub struct TermCounts {
    tile: Tile,
    terms: usize,
    by_period: bool,
    labels: Interner<u8>,
    /// By label and term, the numbers of the two lists of its [`TermRows`].
    lists: Vec<[u32; 2]>,
    /// By list and period.
    counts: Vec<i64>,
}

/// Adds the blocks of one summary to some [`TermCounts`].
pub struct TermReader<'a> {
    terms: &'a [&'a Term],
    grouping: Grouping<'a>,
    /// The period of each of the tile's ticks.
    periods: Vec<u16>,
    first_tick: usize,
    /// For each of the summary's labels, its number among the counts'.
    numbers: Vec<u32>,
    /// The label that was numbered last, as the counts have it. Its neighbour is often the same there.
    last_label: (Vec<u8>, u32),
}

impl TermCounts {
    /// With no rows yet, of so many `terms`.
    pub fn new(tile: Tile, terms: usize, grouping: Grouping) -> Self {
        Self {
            tile,
            terms,
            by_period: grouping.by_period,
            labels: Interner::default(),
            lists: Vec::new(),
            counts: Vec::new(),
        }
    }

    /// The length of each list.
    pub fn period_count(&self) -> usize {
        match self.by_period {
            true => self.tile.period_count(),
            false => 1,
        }
    }

    /// Adds counts of the same grouping, for a [part](Tile::around) of the tile. `terms` are the numbers
    /// that their terms have here.
    pub fn absorb(&mut self, other: &Self, terms: &[usize]) {
        let first = usize::from(self.by_period) * self.tile.period_of(other.tile.times.min);
        for (number, label) in other.labels.iter().enumerate() {
            let label = self.number(label);
            for (rows, &term) in other.rows(number).zip(terms) {
                for (more, is_sure) in [(rows.sure, true), (rows.unsure, false)] {
                    if !more.is_empty() {
                        let sums = self.list_mut(label, term, is_sure)[first..].iter_mut();
                        (sums.zip(more)).for_each(|(sum, &it)| *sum = sum.wrapping_add(it));
                    }
                }
            }
        }
    }

    fn number(&mut self, label: &[u8]) -> u32 {
        let number = self.labels.intern(label);
        (self.lists).resize(self.labels.len() as usize * self.terms, [UNSEEN; 2]);
        number
    }

    #[inline]
    fn list_mut(&mut self, label: u32, term: usize, is_sure: bool) -> &mut [i64] {
        let length = self.period_count();
        let list = &mut self.lists[label as usize * self.terms + term][usize::from(!is_sure)];
        if *list == UNSEEN {
            *list = (self.counts.len() / length) as u32;
            self.counts.resize(self.counts.len() + length, 0);
        }
        &mut self.counts[*list as usize * length..][..length]
    }

    /// Among them are all that have a count of any term.
    pub fn labels(&self) -> impl Iterator<Item = TermLabel<'_>> {
        self.labels.iter().map(|label| {
            let (severity, has_body, service) = open_label(label).expect("it was checked");
            TermLabel {
                service: str::from_utf8(service).expect("it was checked"),
                severity,
                has_body,
            }
        })
    }

    /// For each term, of the label with this number.
    pub fn rows(&self, label: usize) -> impl Iterator<Item = TermRows<'_>> {
        let length = self.period_count();
        let list = move |number: u32| match number {
            UNSEEN => &[][..],
            _ => &self.counts[number as usize * length..][..length],
        };
        let lists = &self.lists[label * self.terms..][..self.terms];
        lists.iter().map(move |&[sure, unsure]| TermRows {
            sure: list(sure),
            unsure: list(unsure),
        })
    }

    /// About what it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + (self.counts.capacity() + self.lists.capacity()) * 8
            + 2 * self.labels.memory_bytes()
    }
}

impl<'a> TermReader<'a> {
    /// For counts that were made with the same tile and grouping, and as many terms.
    pub fn new(tile: Tile, terms: &'a [&'a Term], grouping: Grouping<'a>) -> Self {
        let (mut periods, first_tick) = (Vec::new(), tile.ticks_of(0).start);
        for period in 0..tile.period_count() {
            let own = if grouping.by_period { period } else { 0 };
            periods.resize(tile.ticks_of(period).end - first_tick, own as u16);
        }
        Self {
            terms,
            grouping,
            periods,
            first_tick,
            numbers: Vec::new(),
            last_label: Default::default(),
        }
    }

    /// Adds what a block has for some look-ups, each of which comes with the number of its term.
    pub fn add(
        &mut self,
        lookups: &[(usize, &Lookup)],
        block: &Block,
        counts: &mut TermCounts,
    ) -> Result<(), Damage> {
        let mut keys = Vec::new();
        for &(term, lookup) in lookups {
            keys.extend(block.find(lookup).filter_map(|(key, tail)| {
                Some((key, term, lookup, self.terms[term].is_sure(lookup, tail)?))
            }));
        }
        if keys.is_empty() {
            return Ok(());
        }
        let unpacked = block.unpack()?;
        self.numbers.resize(block.labels.len() as usize, UNSEEN);
        for (key, term, lookup, is_sure) in keys {
            for series in unpacked.series(key) {
                let mut label = self.numbers[series.label as usize];
                if label == UNSEEN {
                    label = self.number(block.labels.get(series.label), counts)?;
                    self.numbers[series.label as usize] = label;
                }
                if label == UNWANTED {
                    continue;
                }
                let sums = counts.list_mut(label, term, is_sure);
                series.visit(|stored, count| {
                    if let Some(tick) = lookup.first_tick(stored) {
                        let sum = &mut sums[usize::from(self.periods[tick - self.first_tick])];
                        // A phrase's counts may be negative, and must not cancel a doubt.
                        *sum = if is_sure { sum.wrapping_add(count) } else { 1 };
                    }
                });
            }
        }
        Ok(())
    }

    fn number(&mut self, label: &[u8], counts: &mut TermCounts) -> Result<u32, Damage> {
        let ((severity, _, service), grouping) = (open_label(label)?, self.grouping);
        let lacks_it = |all: &[String]| {
            all.binary_search_by(|it| it.as_bytes().cmp(service))
                .is_err()
        };
        if grouping.services.is_some_and(lacks_it)
            || !(grouping.severities).meets(Severities::default().with(severity))
        {
            return Ok(UNWANTED);
        }
        let first = label[0] & if grouping.by_severity { !0 } else { NO_BODY };
        let service = if grouping.by_service { service } else { &[] };
        let (last, number) = &mut self.last_label;
        if last.split_first() != Some((&first, service)) {
            str::from_utf8(service).map_err(|_| senseless_label())?;
            last.clear();
            last.push(first);
            last.extend_from_slice(service);
            *number = counts.number(last);
        }
        Ok(*number)
    }
}
