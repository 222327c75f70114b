//! Counts the rows that have each term, in every service.
//!
//! A service whose bodies are all different, as an access log's are, has millions of phrases that
//! occur once. Leaving the service out would make every search that names no service a scan of it.
//! So only its rare phrases go: where a start such as `get /users/` goes on in very many ways, the
//! rare ways are counted together, under that start and a `CUT`. Every other phrase stays exact.

use std::collections::HashMap;

use ahash::RandomState;
use stratum_format::template::stamp_of;

use super::{
    draft::{Count, Draft, add_up},
    fields::{Kept, Pair},
    service::{RowCode, ServiceRows},
    worth,
};
use crate::{
    Resolution,
    interner::{Arena, Interner, ranks},
    key::List,
    resolution::Level,
    table::Cell,
    text::{CUT, END, TermFinder, split_phrase},
};

/// A service's phrases are cut once it has more terms than this, and than one for every two rows. An
/// application has about one for three.
const FREE_TERMS: usize = 4_096;
const ROWS_PER_TERM: usize = 2;
/// A start that goes on in more ways than this loses those that fewer rows than that have.
const CONTINUATIONS_MAX: usize = 64;
const ROWS_TO_KEEP_A_PHRASE: i64 = 8;
/// If it still has more terms than this, and than rows, its words are random and it gets none.
const TERMS_MAX: usize = 65_536;

/// A term is known here by the place of its list in this, and then its key.
const LISTS: [List; 4] = [List::Totals, List::Words, List::Phrases, List::Values];
const TOTALS: u8 = 0;
const WORD: u8 = 1;
const PHRASE: u8 = 2;
const VALUE: u8 = 3;

/// The terms of all the services so far.
#[derive(Default)]
pub(super) struct Terms {
    terms: Interner<u8>,
    /// Each has the number of its term in place of a tail.
    counts: Vec<Count>,
}

/// One service's.
#[derive(Default)]
struct Tally {
    terms: Interner<u8>,
    /// By term, severity and tick.
    rows: HashMap<(u32, u8, u16), i64, RandomState>,
    text: Vec<u8>,
}

/// How many rows have a template, by severity and tick.
struct TemplateCount {
    template: u32,
    severity: u8,
    tick: u16,
    rows: i64,
}

/// In the order of the templates. Spans have none.
fn count_templates(service: &ServiceRows) -> Vec<TemplateCount> {
    let logs = service.rows.iter().filter(|_| service.templates.len() > 0);
    let mut keys = Vec::from_iter(logs.map(|it| {
        u64::from(it.template) << 32 | u64::from(it.severity) << 16 | u64::from(it.tick)
    }));
    keys.sort_unstable();
    let count = |same: &[u64]| TemplateCount {
        template: (same[0] >> 32) as u32,
        severity: (same[0] >> 16) as u8,
        tick: same[0] as u16,
        rows: same.len() as i64,
    };
    keys.chunk_by(PartialEq::eq).map(count).collect()
}

impl Terms {
    /// False if the service had too many, and has only its totals counted.
    pub fn add(
        &mut self,
        name: &str,
        service: &ServiceRows,
        kept: &[Kept],
        draft: &mut Draft,
    ) -> bool {
        let mut tally = Tally::default();
        tally.count_bodies(service, &count_templates(service));
        tally.count_fields(service, kept, &service.attributes, |row| row.attributes);
        tally.count_fields(service, kept, &service.streams, |row| row.stream);
        let mut is_used = vec![false; tally.terms.len() as usize];
        tally
            .rows
            .keys()
            .for_each(|key| is_used[key.0 as usize] = true);
        let is_kept = is_used.iter().filter(|&&it| it).count() <= TERMS_MAX.max(service.rows.len());
        if !is_kept {
            tally = Tally::default();
        }
        tally.count_totals(service);

        let (mut numbers, mut labels) = (vec![None; tally.terms.len() as usize], [None; 256]);
        for (&(term, severity, period), &count) in &tally.rows {
            let number = *numbers[term as usize]
                .get_or_insert_with(|| self.terms.intern(tally.terms.get(term)));
            let label = *labels[usize::from(severity)].get_or_insert_with(|| {
                draft
                    .labels
                    .intern(&[&[severity], name.as_bytes()].concat())
            });
            self.counts.push((
                number,
                Cell {
                    labels: [label; 2],
                    period,
                    count,
                    ..Cell::default()
                },
            ));
        }
        is_kept
    }

    pub fn finish(mut self, resolutions: &[Resolution], draft: &mut Draft) {
        let order = self.terms.sorted();
        let ranks = ranks(&order);
        self.counts
            .iter_mut()
            .for_each(|count| count.0 = ranks[count.0 as usize]);
        add_up(&mut self.counts);
        let split = |rank: u32| {
            let (&list, key) = self
                .terms
                .get(order[rank as usize])
                .split_first()
                .expect("it has a list");
            let (name, tail) = if list == PHRASE {
                split_phrase(key)
            } else {
                (key, &[][..])
            };
            ((LISTS[usize::from(list)], name), tail)
        };
        let tails =
            Vec::from_iter((0..self.terms.len()).map(|rank| draft.add_tail(split(rank).1, &[])));
        for counts in self
            .counts
            .chunk_by(|a, b| a.0 == b.0 || split(a.0).0 == split(b.0).0)
        {
            let (list, name) = split(counts[0].0).0;
            let is_name_sparse = list.sparse().is_some() && worth::is_name_sparse(counts);
            let keys = || counts.chunk_by(|a, b| a.0 == b.0);
            let some = |are_sparse: bool| {
                let is_sparse = move |key: &[Count]| {
                    is_name_sparse || list == List::Phrases && key.len() <= worth::RARE_MAX
                };
                let keys = keys().filter(move |key| is_sparse(key) == are_sparse);
                keys.flatten()
                    .map(|&(rank, cell)| (tails[rank as usize], cell))
            };
            draft.add(list, name, [Level::Sparse], some(true));
            draft.add(
                list,
                name,
                resolutions.iter().copied().map(Level::At),
                some(false),
            );
        }
    }
}

impl Tally {
    fn term(&mut self, list: u8, write: impl FnOnce(&mut Vec<u8>)) -> u32 {
        self.text.clear();
        self.text.push(list);
        write(&mut self.text);
        self.terms.intern(&self.text)
    }

    fn count(&mut self, term: u32, severity: u8, tick: u16, rows: i64) {
        *self.rows.entry((term, severity, tick)).or_default() += rows;
    }

    fn count_totals(&mut self, service: &ServiceRows) {
        let totals = self.term(TOTALS, |_| ());
        for rows in service
            .rows
            .chunk_by(|a, b| (a.severity, a.tick) == (b.severity, b.tick))
        {
            self.count(totals, rows[0].severity, rows[0].tick, rows.len() as i64);
        }
    }

    fn count_fields(
        &mut self,
        service: &ServiceRows,
        kept: &[Kept],
        sets: &Interner<Pair>,
        set_of: impl Fn(&RowCode) -> u32,
    ) {
        let (mut terms_of, mut distinct) = (Vec::new(), Interner::default());
        let (mut numbers, mut terms) = (HashMap::with_hasher(RandomState::new()), Vec::new());
        for pairs in sets.iter() {
            terms.clear();
            terms.extend(pairs.iter().map(|pair| {
                let value = pair
                    .value()
                    .filter(|_| kept[pair.field() as usize] != Kept::Nowhere);
                let field = &service.fields[pair.field() as usize];
                let write = |key: &mut Vec<u8>| {
                    field.field.write(value.map(|it| field.values.get(it)), key)
                };
                *numbers
                    .entry((pair.field(), value))
                    .or_insert_with(|| self.term(VALUE, write))
            }));
            terms_of.push(distinct.intern(&terms));
        }
        let mut rows = HashMap::with_hasher(RandomState::new());
        for row in &service.rows {
            *rows
                .entry((terms_of[set_of(row) as usize], row.severity, row.tick))
                .or_default() += 1;
        }
        for ((terms, severity, tick), rows) in rows {
            distinct
                .get(terms)
                .iter()
                .for_each(|&term| self.count(term, severity, tick, rows));
        }
    }

    fn count_bodies(&mut self, service: &ServiceRows, templates: &[TemplateCount]) {
        let by_template = || templates.chunk_by(|a, b| a.template == b.template);
        // The terms of each template, each with 1 or −1, and how many rows each term has in all.
        let (mut terms_of, mut totals) = (Arena::default(), Vec::new());
        let (mut finder, mut terms) = (TermFinder::default(), Vec::new());
        for counts in by_template() {
            finder.read(
                service
                    .templates
                    .get(counts[0].template)
                    .get(1..)
                    .unwrap_or_default(),
            );
            terms.clear();
            terms.extend(
                finder
                    .words()
                    .filter(|word| stamp_of(word) == 0)
                    .map(|word| (self.term(WORD, |key| key.extend(word)), 1)),
            );
            terms.sort_unstable();
            terms.dedup();
            finder.for_each_phrase(|phrase, sign| {
                terms.push((self.term(PHRASE, |key| key.extend(phrase)), sign as i8))
            });
            terms_of.push(&terms);
            let rows: i64 = counts.iter().map(|count| count.rows).sum();
            totals.resize(self.terms.len() as usize, 0);
            terms
                .iter()
                .for_each(|&(term, sign)| totals[term as usize] += i64::from(sign) * rows);
        }
        let mut counted_as = Vec::from_iter(0..self.terms.len());
        if counted_as.len() > FREE_TERMS.max(service.rows.len() / ROWS_PER_TERM) {
            for (term, start) in rare_phrases(&self.terms, &totals) {
                let key = [&self.terms.get(term)[1..start], &[CUT]].concat();
                counted_as[term as usize] = self.term(PHRASE, |text| text.extend(key));
            }
        }
        for (counts, terms) in by_template().zip(terms_of.iter()) {
            for &(term, sign) in terms {
                for count in counts {
                    self.count(
                        counted_as[term as usize],
                        count.severity,
                        count.tick,
                        i64::from(sign) * count.rows,
                    );
                }
            }
        }
        for (token, severity, tick, rows) in service.short_tokens() {
            let term = self.term(WORD, |key| key.extend(token.bytes()));
            self.count(term, severity, tick, rows);
        }
    }
}

/// The phrases to cut, each with the length of its start that stays.
fn rare_phrases(terms: &Interner<u8>, totals: &[i64]) -> Vec<(u32, usize)> {
    let mut phrases = Vec::from_iter((0..terms.len()).filter(|&it| terms.get(it)[0] == PHRASE));
    phrases.sort_unstable_by_key(|&it| terms.get(it));
    let start = |term: &u32, tokens: usize| {
        let key = terms.get(*term);
        (0..key.len())
            .filter(|&at| key[at] == END)
            .nth(tokens - 1)
            .map(|end| &key[..=end])
    };
    let mut rare = Vec::new();
    for tokens in 1..=3 {
        phrases.retain(|it| start(it, tokens + 1).is_some());
        let mut common = Vec::new();
        for group in phrases.chunk_by(|a, b| start(a, tokens) == start(b, tokens)) {
            let ways =
                Vec::from_iter(group.chunk_by(|a, b| start(a, tokens + 1) == start(b, tokens + 1)));
            let length = start(&group[0], tokens).map_or(0, <[u8]>::len);
            for way in &ways {
                let rows: i64 = way.iter().map(|&term| totals[term as usize]).sum();
                match ways.len() > CONTINUATIONS_MAX && rows < ROWS_TO_KEEP_A_PHRASE {
                    true => rare.extend(way.iter().map(|&term| (term, length))),
                    false => common.extend(*way),
                }
            }
        }
        phrases = common;
    }
    rare
}
