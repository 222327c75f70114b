//! Counts the rows of one service that have each term.
//!
//! Rows are taken a *group* at a time: those of one severity and tick. A group's rows are counted by
//! template, by attributes and by stream, and each of those then gives its count to its terms. So the
//! work goes by how many of those a group has, and every count is an index into an array.

use std::collections::HashMap;

use ahash::RandomState;

use super::{
    draft::Draft,
    fields::{Kept, Pair},
    service::{RowCode, ServiceRows},
    text_terms::TextTerms,
};
use crate::{
    Longest, Roundness,
    interner::{Arena, Interner},
    key::List,
    table::Cell,
    text::END,
};

/// A service with more terms than this, and than one for so many bytes of its rows' text, has random
/// words and gets none. Those have a term for every four or five bytes, and an access log for eighty.
const FREE_TERMS: usize = 65_536;
const TEXT_BYTES_PER_TERM_MIN: usize = 8;

/// The rows of one severity and tick.
struct Group<'a> {
    /// But for the count.
    cell: Cell,
    severity: u8,
    rows: Vec<&'a RowCode>,
}

/// Services come in order, and add their labels. False if it has too many terms, and has only its
/// totals counted.
pub(super) fn add(
    name: &str,
    service: &ServiceRows,
    kept: &[Kept],
    keeps_longest: bool,
    labels: &mut Arena<u8>,
    draft: &mut Draft,
) -> bool {
    let groups = groups(name, service, labels);
    let total = |group: &Group| Cell {
        count: group.rows.len() as i64,
        longest: match keeps_longest {
            true => {
                (group.rows.iter()).fold(Longest::NONE, |all, it| all.with(Longest::of(it.bucket)))
            }
            false => Longest::UNKNOWN,
        },
        ..group.cell
    };
    draft.add(
        List::Totals,
        &[],
        &mut Vec::from_iter(groups.iter().map(total)),
    );
    if !service.templates.is_empty() {
        let text = TextTerms::of(service);
        let lengths = service
            .rows
            .iter()
            .map(|row| service.templates.get(row.template).len());
        let terms = text.terms.len() as usize;
        if terms > FREE_TERMS && terms * TEXT_BYTES_PER_TERM_MIN > lengths.sum() {
            return false;
        }
        count_text(service, text, &groups, draft);
        count_times(&groups, draft);
    }
    count_values(service, kept, keeps_longest, &groups, draft);
    true
}

/// In the order of cells.
fn groups<'a>(name: &str, service: &'a ServiceRows, labels: &mut Arena<u8>) -> Vec<Group<'a>> {
    let mut rows = HashMap::<u32, Vec<_>, _>::with_hasher(RandomState::new());
    for row in &service.rows {
        let place = u32::from(row.severity) << 16 | u32::from(row.tick);
        rows.entry(place).or_default().push(row);
    }
    let mut rows = Vec::from_iter(rows);
    rows.sort_unstable_by_key(|(place, _)| *place);
    let mut last = None;
    let group = |(_, rows): (u32, Vec<&'a RowCode>)| {
        let RowCode { severity, tick, .. } = *rows[0];
        if last.replace(severity) != Some(severity) {
            labels.push(&[&[severity], name.as_bytes()].concat());
        }
        let cell = Cell {
            label: labels.len() - 1,
            period: tick,
            ..Cell::default()
        };
        Group {
            cell,
            severity,
            rows,
        }
    };
    rows.into_iter().map(group).collect()
}

fn count_text(service: &ServiceRows, mut text: TextTerms, groups: &[Group], draft: &mut Draft) {
    let mut short_tokens = Vec::from_iter(service.short_tokens());
    short_tokens.sort_unstable_by_key(|&(_, severity, tick, _)| (severity, tick));
    let (mut numbers, mut key) = (HashMap::with_hasher(RandomState::new()), Vec::new());
    let short_terms = Vec::from_iter(short_tokens.iter().map(|&(token, ..)| {
        *numbers.entry(token).or_insert_with(|| {
            key.clear();
            key.extend(token.bytes().chain([END]));
            text.terms.intern(&key)
        })
    }));
    let mut short_tokens = short_tokens.iter().zip(short_terms).peekable();

    let mut templates = Tally::new(service.templates.len());
    let mut counts = Counts::new(text.terms.len());
    for group in groups {
        group
            .rows
            .iter()
            .for_each(|row| templates.add(row.template, 1));
        for (template, rows) in templates.drain() {
            counts.tally.add_once_each(text.of_template(template), rows);
            for &start in text.shared_starts(template) {
                counts.tally.add(start, -rows);
            }
        }
        let place = (group.severity, group.cell.period);
        while let Some((token, term)) = short_tokens.next_if(|(it, _)| (it.1, it.2) == place) {
            counts.tally.add(term, token.3);
        }
        counts.end_group();
    }
    assert!(short_tokens.next().is_none(), "every row is in a group");
    let terms = std::mem::take(&mut text.terms);
    drop(text);
    counts.for_each(groups, |term, cells| {
        let key = terms.get(term);
        let is_word = List::Words.name_length(key) == Some(key.len());
        draft.add(
            if is_word { List::Words } else { List::Phrases },
            key,
            cells,
        );
    });
}

fn count_times(groups: &[Group], draft: &mut Draft) {
    let mut cells = [const { Vec::new() }; Roundness::COUNT];
    for group in groups {
        let (mut rows, mut count) = ([0; Roundness::COUNT], 0);
        (group.rows.iter()).for_each(|row| rows[usize::from(row.roundness.0)] += 1);
        for (cells, rows) in cells.iter_mut().zip(rows) {
            let longest = Longest::UNKNOWN;
            cells.extend((count > 0).then_some(Cell {
                count,
                longest,
                ..group.cell
            }));
            count += rows;
        }
    }
    for (roundness, cells) in (0..).map(Roundness).zip(&mut cells) {
        let mut name = Vec::new();
        roundness.write_less(&mut name);
        draft.add(List::Values, &name, cells);
    }
}

fn count_values(
    service: &ServiceRows,
    kept: &[Kept],
    keeps_longest: bool,
    groups: &[Group],
    draft: &mut Draft,
) {
    let (mut terms, mut key) = (Interner::default(), Vec::new());
    let mut numbers = HashMap::with_hasher(RandomState::new());
    let mut term = |&pair: &Pair| {
        let number = pair.field() as usize;
        let value = pair.value().filter(|_| kept[number] != Kept::Nowhere);
        *numbers.entry((number, value)).or_insert_with(|| {
            let field = &service.fields[number];
            key.clear();
            field
                .field
                .write(value.map(|it| field.values.get(it)), &mut key);
            terms.intern(&key)
        })
    };
    let [of_attributes, of_streams] = [&service.attributes, &service.streams].map(|sets| {
        let (mut all, mut own) = (Arena::default(), Vec::new());
        for pairs in sets.iter() {
            own.clear();
            own.extend(pairs.iter().map(&mut term));
            all.push(&own);
        }
        all
    });
    let mut counts = Counts::new(terms.len());
    let [mut attributes, mut streams] =
        [&of_attributes, &of_streams].map(|it| Tally::new(it.len()));
    let none = |numbers: u32| vec![Longest::NONE; numbers as usize * usize::from(keeps_longest)];
    let mut longest = [of_attributes.len(), of_streams.len()].map(none);
    counts.longest = none(terms.len());
    let extend = |all: &mut [Longest], number: u32, more| {
        if let Some(it) = all.get_mut(number as usize) {
            *it = it.with(more);
        }
    };
    for group in groups {
        for row in &group.rows {
            attributes.add(row.attributes, 1);
            streams.add(row.stream, 1);
            extend(&mut longest[0], row.attributes, Longest::of(row.bucket));
            extend(&mut longest[1], row.stream, Longest::of(row.bucket));
        }
        let both = [
            (&mut attributes, &of_attributes),
            (&mut streams, &of_streams),
        ];
        for ((sets, terms), longest) in both.into_iter().zip(&mut longest) {
            for (set, rows) in sets.drain() {
                let terms = terms.get(set);
                counts.tally.add_once_each([terms].into_iter(), rows);
                if let Some(own) = take_longest(longest, set) {
                    (terms.iter()).for_each(|&term| extend(&mut counts.longest, term, own));
                }
            }
        }
        counts.end_group();
    }
    counts.for_each(groups, |term, cells| {
        draft.add(List::Values, terms.get(term), cells)
    });
}

/// Clears it for the next group. `None` if they are not kept.
fn take_longest(all: &mut [Longest], number: u32) -> Option<Longest> {
    Some(std::mem::replace(
        all.get_mut(number as usize)?,
        Longest::NONE,
    ))
}

/// Sums for some of many numbers.
struct Tally {
    /// Each with the last call of `add_once_each` that had it.
    sums: Vec<(i32, u32)>,
    calls: u32,
    touched: Vec<u32>,
}

impl Tally {
    fn new(numbers: u32) -> Self {
        Self {
            sums: vec![(0, 0); numbers as usize],
            calls: 0,
            touched: Vec::new(),
        }
    }

    #[inline(always)]
    fn add(&mut self, number: u32, more: i32) {
        let sum = &mut self.sums[number as usize].0;
        if *sum == 0 {
            self.touched.push(number);
        }
        *sum += more;
    }

    /// However often a number comes.
    #[inline]
    fn add_once_each<'a>(&mut self, lists: impl Iterator<Item = &'a [u32]>, more: i32) {
        self.calls += 1;
        for numbers in lists {
            for &number in numbers {
                if std::mem::replace(&mut self.sums[number as usize].1, self.calls) != self.calls {
                    self.add(number, more);
                }
            }
        }
    }

    /// Those that are not 0.
    fn drain(&mut self) -> impl Iterator<Item = (u32, i32)> {
        let take = |number: u32| (number, std::mem::take(&mut self.sums[number as usize].0));
        self.touched
            .drain(..)
            .map(take)
            .filter(|(_, sum)| *sum != 0)
    }
}

/// The rows that have each term, group after group.
struct Counts {
    /// Of the open group.
    tally: Tally,
    /// By group.
    ended: Vec<Vec<(u32, i32)>>,
    /// By term, of the open group. Empty if they are not kept.
    longest: Vec<Longest>,
    /// For each of the sums that have `ended`, likewise.
    ended_longest: Vec<Longest>,
}

impl Counts {
    fn new(terms: u32) -> Self {
        Self {
            tally: Tally::new(terms),
            ended: Vec::new(),
            longest: Vec::new(),
            ended_longest: Vec::new(),
        }
    }

    fn end_group(&mut self) {
        stratum_memory::job::checkpoint();
        let mut sums = Vec::with_capacity(self.tally.touched.len());
        sums.extend(self.tally.drain());
        let longest = sums
            .iter()
            .map_while(|it| take_longest(&mut self.longest, it.0));
        self.ended_longest.extend(longest);
        self.ended.push(sums);
    }

    /// Visits each term that has any cells, with those.
    fn for_each(self, groups: &[Group], mut visit: impl FnMut(u32, &mut [Cell])) {
        // A counting sort by term. Each entry ends up where the term's cells end.
        let mut ends = vec![0u32; self.tally.sums.len() + 1];
        drop(self.tally);
        self.ended
            .iter()
            .flatten()
            .for_each(|&(term, _)| ends[term as usize + 1] += 1);
        (1..ends.len()).for_each(|term| ends[term] += ends[term - 1]);
        stratum_memory::job::checkpoint_before(8 * ends[ends.len() - 1] as usize);
        let mut by_term = vec![(0u32, 0); ends[ends.len() - 1] as usize];
        let mut longest = vec![Longest::UNKNOWN; self.ended_longest.len()];
        let mut ended_longest = self.ended_longest.into_iter();
        for (group, sums) in (0..).zip(self.ended) {
            for (term, rows) in sums {
                if let Some(own) = ended_longest.next() {
                    longest[ends[term as usize] as usize] = own;
                }
                by_term[ends[term as usize] as usize] = (group, rows);
                ends[term as usize] += 1;
            }
        }
        let (mut start, mut cells) = (0, Vec::new());
        for (term, end) in (0..).zip(ends).filter(|(_, end)| *end > 0) {
            let own = std::mem::replace(&mut start, end as usize)..end as usize;
            cells.clear();
            cells.extend(own.map(|at| Cell {
                count: by_term[at].1.into(),
                longest: longest.get(at).copied().unwrap_or(Longest::UNKNOWN),
                ..groups[by_term[at].0 as usize].cell
            }));
            if !cells.is_empty() {
                visit(term, &mut cells);
            }
        }
    }
}
