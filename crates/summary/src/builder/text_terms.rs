//! The words and phrases of one service's templates.
//!
//! No term spans a slot. So templates are cut at their slots into *fragments*, which repeat far more
//! than whole templates do, and each fragment's terms are worked out once.
//!
//! An access log has a template for nearly every row, and most of its phrases occur once. There, a
//! run keeps only as many tokens as several rows have in common, and then has a `CUT`. But its first
//! two always stay: a mark after one common word would leave every phrase that starts with it in
//! doubt, and a search that names no service would then scan the access log.

use std::ops::Range;

use ahash::RandomState;
use stratum_format::template::SLOT;

use super::service::ServiceRows;
use crate::{
    interner::{Arena, Interner},
    text::{TermFinder, for_each_shared_start},
};

/// In `n` rows, an application has up to `2.5 × n^0.75` templates, and an access log 5 times or more.
const VARIETY_OF_ACCESS_LOG: f64 = 4.0;
const VARIETY_GROWTH: f64 = 0.75;
/// A phrase that fewer rows have is rare.
const RARE_BELOW: u8 = 8;
/// Runs that start alike are told by so many hashes of their first two tokens.
const STARTS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct TextTerms {
    /// As keys: a word with its `END`, or a phrase.
    pub terms: Interner<u8>,
    /// By template: its fragments.
    fragments: Arena<u32>,
    /// By fragment: its words, and its runs.
    words: Arena<u32>,
    runs: Arena<u32>,
    /// By template: the terms that count −1.
    shared_starts: Arena<u32>,
}

impl TextTerms {
    pub fn of(service: &ServiceRows) -> Self {
        let (mut this, mut texts) = (Self::default(), Interner::default());
        let mut numbers = Vec::new();
        for template in service.templates.iter() {
            let fragments = template[1..].split(|&byte| byte == SLOT);
            numbers.clear();
            numbers.extend(
                fragments
                    .filter(|it| !it.is_empty())
                    .map(|it| texts.intern(it)),
            );
            this.fragments.push(&numbers);
        }
        let (rows, templates) = (
            service.rows.len() as f64,
            f64::from(service.templates.len()),
        );
        let is_access_log = templates > VARIETY_OF_ACCESS_LOG * rows.powf(VARIETY_GROWTH);
        let frequencies = is_access_log.then(|| this.frequencies(service, &texts));
        let starts = this.add_terms(&texts, frequencies.as_ref());
        this.find_shared_starts(&starts);
        this
    }

    /// The terms that count 1, some of them several times over. Each is to count once.
    #[inline]
    pub fn of_template(&self, template: u32) -> impl Iterator<Item = &[u32]> {
        let fragments = self.fragments.get(template).iter();
        fragments.flat_map(|&it| [self.words.get(it), self.runs.get(it)])
    }

    /// The terms that count −1, each as often as it comes.
    pub fn shared_starts(&self, template: u32) -> &[u32] {
        self.shared_starts.get(template)
    }

    fn frequencies(&self, service: &ServiceRows, texts: &Arena<u8>) -> Frequencies {
        let mut rows = vec![0u8; texts.len() as usize];
        for row in &service.rows {
            for &fragment in self.fragments.get(row.template) {
                rows[fragment as usize] = rows[fragment as usize].saturating_add(1);
            }
        }
        let (mut finder, mut frequencies) = (TermFinder::default(), Frequencies::new(texts));
        for (text, rows) in texts.iter().zip(rows) {
            finder.read(text);
            for run in finder.runs() {
                for end in run.start + 3..=run.end {
                    frequencies.add(finder.key(run.start..end), rows);
                }
            }
        }
        frequencies
    }

    /// With `frequencies`, rare runs are cut. Returns for each fragment the hashes of its runs' starts.
    fn add_terms(&mut self, texts: &Arena<u8>, frequencies: Option<&Frequencies>) -> Arena<u16> {
        let (mut finder, hasher) = (TermFinder::default(), RandomState::new());
        let (mut numbers, mut key) = (Vec::new(), Vec::new());
        let (mut all_starts, mut starts) = (Arena::default(), Vec::new());
        for text in texts.iter() {
            finder.read(text);
            numbers.clear();
            numbers.extend(finder.words().map(|word| self.terms.intern(word)));
            self.words.push(&numbers);
            numbers.clear();
            starts.clear();
            for run in finder.runs() {
                let start = hasher.hash_one(finder.key(run.start..run.start + 2));
                starts.push((start as usize % STARTS) as u16);
                let cut = frequencies.and_then(|it| it.first_rare_token(&finder, run.clone()));
                numbers.push(self.terms.intern(match cut {
                    None => finder.key(run),
                    Some(cut) => {
                        finder.write_cut_key(run.start..cut, &mut key);
                        &key
                    }
                }));
            }
            self.runs.push(&numbers);
            all_starts.push(&starts);
        }
        all_starts
    }

    fn find_shared_starts(&mut self, starts: &Arena<u16>) {
        let (mut last_template, mut counts) = (vec![u32::MAX; STARTS], vec![0u8; STARTS]);
        let (mut shared, mut numbers) = (Arena::default(), Vec::new());
        for (template, fragments) in (0..).zip(self.fragments.iter()) {
            let mut has_repeats = false;
            for &start in fragments.iter().flat_map(|&it| starts.get(it)) {
                let last = std::mem::replace(&mut last_template[usize::from(start)], template);
                counts[usize::from(start)] = 1 + u8::from(last == template);
                has_repeats |= last == template;
            }
            shared.clear();
            if has_repeats {
                let runs = fragments
                    .iter()
                    .flat_map(|&it| self.runs.get(it).iter().zip(starts.get(it)));
                let repeated = runs.filter(|(_, start)| counts[usize::from(**start)] > 1);
                let keys = repeated.map(|(&run, _)| self.terms.get(run)).collect();
                for_each_shared_start(keys, |start| _ = shared.push(start));
            }
            numbers.clear();
            numbers.extend(shared.iter().map(|start| self.terms.intern(start)));
            self.shared_starts.push(&numbers);
        }
    }
}

/// About how many rows have each phrase. Those that share a hash add up, so a few rare ones stay whole.
struct Frequencies {
    rows: Vec<u8>,
    /// The same in every build, as is then what it cuts.
    hasher: RandomState,
}

impl Frequencies {
    fn new(texts: &Arena<u8>) -> Self {
        Self {
            rows: vec![0; (texts.items().len() / 4).next_power_of_two()],
            hasher: RandomState::with_seeds(1, 2, 3, 4),
        }
    }

    fn slot(&self, phrase: &[u8]) -> usize {
        self.hasher.hash_one(phrase) as usize & (self.rows.len() - 1)
    }

    fn add(&mut self, phrase: &[u8], rows: u8) {
        let slot = self.slot(phrase);
        self.rows[slot] = self.rows[slot].saturating_add(rows);
    }

    /// A code is never cut off, however rare: the 503 of `HTTP/1.1" 503` is what people look for.
    fn first_rare_token(&self, finder: &TermFinder, run: Range<usize>) -> Option<usize> {
        let is_rare =
            |last: usize| self.rows[self.slot(finder.key(run.start..last + 1))] < RARE_BELOW;
        (run.start + 2..run.end).find(|&token| !finder.is_maskable(token) && is_rare(token))
    }
}
