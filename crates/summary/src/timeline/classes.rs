//! Sorts a section's codes into the classes that a query tells apart.
//!
//! All begin in one class. Each phrase or field then moves the codes that have it into new ones. So the
//! work goes by the postings of what is sought, and a section that lacks a word costs next to nothing.

use std::{collections::HashMap, ops::Range};

use ahash::RandomState;
use bytes::Bytes;
use stratum_format::{derived::Damage, interner::partition_point};
use stratum_model::Extent;

use super::{
    ATTRIBUTES, CONTENTS, DIMENSIONS, STREAMS, Section, for_each_word,
    packed::PackedList,
    pages::{UNKNOWN_CODE, bucket_count},
    postings::{block_of, name_of, read_block},
};
use crate::{Field, FieldValue, Phrase, field::Pair};

/// What a query must know of each row, beside its time, its service and its severity.
#[derive(Clone, Debug, Default, Hash)]
pub struct Question {
    phrases: Vec<Vec<u8>>,
    /// Each with the only values that it must tell from the others, if it need not know all.
    fields: Vec<(Field, Option<Vec<String>>)>,
    reads_durations: bool,
    /// Whether a row is wanted only if it has one of the phrases, or may have a value that is sought.
    pub wants_only_sought: bool,
}

/// The class of each code of one section, and what the rows of each class have.
pub struct Classes {
    pub(super) dimensions: [Dimension; DIMENSIONS],
    pub(super) reads: [bool; DIMENSIONS],
    /// The values that classes refer to. The first is NULL.
    values: Vec<FieldValue>,
    width: usize,
    wants_all: bool,
    /// By service: whether any of its rows may be wanted.
    pub(super) wanted_services: Vec<bool>,
}

pub(super) struct Dimension {
    /// By code. It is empty while there is one class.
    classes: PackedList,
    /// By class: whether it has anything that is sought.
    are_sought: Vec<bool>,
    /// For each class but the first: the class that it was split from, by which phrase or field, and the
    /// number of its value there. If codes are duration buckets, each is a class and this is empty.
    splits: Vec<(u16, usize, u32)>,
    is_of_buckets: bool,
}

/// Why there are no classes.
enum Failure {
    Damage(Damage),
    TooMany,
}

fn dimension_of(field: &Field) -> usize {
    if field.is_of_stream() {
        STREAMS
    } else {
        ATTRIBUTES
    }
}

fn words_of(phrase: &[u8]) -> Vec<&[u8]> {
    let mut keys = Vec::new();
    for_each_word(phrase, |key| keys.push(key));
    keys
}

impl Question {
    /// No slot may be able to hide a part of the `phrases`. They and the durations are of different signals.
    pub fn new(
        phrases: &[Phrase],
        fields: Vec<(Field, Option<Vec<String>>)>,
        reads_durations: bool,
    ) -> Self {
        assert!(!phrases.iter().any(Phrase::may_be_masked));
        Self {
            phrases: phrases.iter().map(|it| it.text().to_vec()).collect(),
            fields,
            reads_durations,
            wants_only_sought: false,
        }
    }

    /// Whether it needs the codes of each dimension.
    pub fn reads(&self) -> [bool; DIMENSIONS] {
        std::array::from_fn(|at| match at {
            CONTENTS => self.reads_durations || !self.phrases.is_empty(),
            _ => self.fields.iter().any(|it| dimension_of(&it.0) == at),
        })
    }

    /// The blocks of postings that [`Self::classify`] needs. One may come twice.
    pub fn extents(&self, section: &Section) -> Vec<Extent> {
        let block = |dimension: usize, key: &[u8]| {
            let blocks = &section.postings[dimension].0;
            (!blocks.is_empty()).then(|| blocks[block_of(name_of(dimension, key), blocks.len())])
        };
        let words = self.phrases.iter().flat_map(|it| words_of(it));
        let of_field = |(field, _): &(Field, _)| {
            let mut key = Vec::new();
            field.write(None, &mut key);
            block(dimension_of(field), &key)
        };
        (words.filter_map(|it| block(CONTENTS, it)))
            .chain(self.fields.iter().filter_map(of_field))
            .collect()
    }

    /// `blocks` are the bytes of its extents. `None` if there are too many classes.
    pub fn classify(&self, section: &Section, blocks: &[Bytes]) -> Result<Option<Classes>, Damage> {
        match self.try_classify(section, blocks) {
            Ok(classes) => Ok(Some(classes)),
            Err(Failure::TooMany) => Ok(None),
            Err(Failure::Damage(damage)) => Err(damage),
        }
    }

    fn try_classify(&self, section: &Section, mut blocks: &[Bytes]) -> Result<Classes, Failure> {
        let mut all = Classes {
            dimensions: std::array::from_fn(|at| {
                Dimension::new(at == CONTENTS && self.reads_durations)
            }),
            reads: self.reads(),
            values: vec![FieldValue::Null],
            width: self.fields.len(),
            wants_all: !self.wants_only_sought,
            wanted_services: vec![!self.wants_only_sought; section.service_count()],
        };
        let mut take = |dimension: usize, count: usize| {
            let count = count * usize::from(!section.postings[dimension].0.is_empty());
            blocks.split_off(..count).expect("each was fetched")
        };
        for (number, phrase) in self.phrases.iter().enumerate() {
            let words = words_of(phrase);
            let codes = templates_with(&words, take(CONTENTS, words.len()))?;
            let codes = codes.into_iter().map(|it| (it, 1));
            all.split((section, CONTENTS), number, codes, None)?;
        }
        for (number, (field, sought)) in self.fields.iter().enumerate() {
            let (at, mut codes, mut other) = (dimension_of(field), Vec::new(), None);
            let is_own = |key: &[u8]| Pair::read(key).is_some_and(|it| it.tells_of(field));
            for block in take(at, 1) {
                read_block(block, false, is_own, |posted| {
                    let pair = Pair::read(posted.key).expect("it was wanted");
                    let mut new = || {
                        all.values.push(pair.value());
                        all.values.len() as u32 - 1
                    };
                    let is_other = (pair.value.zip(sought.as_ref()))
                        .is_some_and(|(own, all)| all.iter().all(|it| it.as_bytes() != own));
                    // The first of the values that are not sought stands for them all.
                    let value = if is_other {
                        *other.get_or_insert_with(new)
                    } else {
                        new()
                    };
                    codes.extend(posted.codes().map(|it| (it, value)));
                    Ok(())
                })?;
            }
            all.split((section, at), number, codes.into_iter(), other)?;
        }
        Ok(all)
    }
}

/// The codes of the templates that have the `words` in a row, given the block of each. One may come twice.
fn templates_with(words: &[&[u8]], blocks: &[Bytes]) -> Result<Vec<u32>, Damage> {
    // A code, and the position at which the phrase would start there. They are in order, since only the first word
    // has several keys, and it is sought last.
    let mut starts = Vec::<u64>::new();
    for (step, place) in (1..words.len()).chain(0..words.len().min(1)).enumerate() {
        let (word, mut are_met) = (words[place], vec![false; starts.len()]);
        // Anything may come before the first.
        let is_wanted = |key: &[u8]| {
            word == if place == 0 {
                name_of(CONTENTS, key)
            } else {
                key
            }
        };
        read_block(&blocks[place], words.len() > 1, is_wanted, |posted| {
            let codes = posted.codes().map(|it| u64::from(it) << 32);
            if words.len() == 1 {
                starts.extend(codes);
                return Ok(());
            }
            let start =
                |(code, at): (u64, u32)| Some(code | u64::from(at.checked_sub(place as u32)?));
            let found = codes.zip(posted.positions()).filter_map(start);
            if step == 0 {
                starts.extend(found);
                return Ok(());
            }
            let mut next = 0;
            for start in found {
                next += starts[next..].iter().take_while(|&&it| it < start).count();
                let Some(&known) = starts.get(next) else {
                    break;
                };
                are_met[next] |= known == start;
            }
            Ok(())
        })?;
        let mut are_met = are_met.into_iter();
        starts.retain(|_| are_met.next().unwrap_or(true));
        if starts.is_empty() {
            break;
        }
    }
    Ok(starts.into_iter().map(|it| (it >> 32) as u32).collect())
}

impl From<Damage> for Failure {
    fn from(damage: Damage) -> Self {
        Self::Damage(damage)
    }
}

impl Dimension {
    fn new(is_of_buckets: bool) -> Self {
        Self {
            classes: PackedList::default(),
            are_sought: vec![false],
            splits: Vec::new(),
            is_of_buckets,
        }
    }

    #[inline]
    pub fn class_count(&self) -> usize {
        match self.is_of_buckets {
            true => bucket_count(),
            false => self.splits.len() + 1,
        }
    }

    /// Puts the classes of some `codes` of a service below the numbers that their rows have so far.
    #[inline]
    pub fn combine(
        &self,
        own: impl FnOnce() -> Range<usize>,
        codes: &[u32],
        combined: &mut [u32],
    ) -> Result<(), Damage> {
        let (count, rows) = (self.class_count() as u32, combined.iter_mut().zip(codes));
        let own = if self.is_of_buckets {
            0..count as usize
        } else {
            own()
        };
        let are_known = codes
            .iter()
            .fold(true, |all, &it| all & (it < own.len() as u32));
        Damage::check(are_known, UNKNOWN_CODE)?;
        match (self.is_of_buckets, self.classes.bits()) {
            (true, _) => rows.for_each(|(combined, &code)| *combined = *combined * count + code),
            // As for one word.
            (false, Some(bits)) => rows.for_each(|(combined, &code)| {
                let bit = own.start + code as usize;
                *combined = *combined * 2 + (bits[bit / 64] >> (bit % 64) & 1) as u32;
            }),
            (false, None) => rows.for_each(|(combined, &code)| {
                let class = self.classes.get(own.start + code as usize);
                *combined = *combined * count + u32::from(class);
            }),
        }
        Ok(())
    }

    /// Each phrase or field that the codes of a class have, and the number of its value.
    fn traits(&self, mut class: u16) -> impl Iterator<Item = (usize, u32)> {
        std::iter::from_fn(move || {
            let &(parent, by, value) = self.splits.get(usize::from(class).checked_sub(1)?)?;
            class = parent;
            Some((by, value))
        })
    }
}

impl Classes {
    /// Moves each of some `codes` of a dimension by its value in the phrase or field with this number. The `other`
    /// value is not sought.
    fn split(
        &mut self,
        (section, at): (&Section, usize),
        by: usize,
        codes: impl Iterator<Item = (u32, u32)>,
        other: Option<u32>,
    ) -> Result<(), Failure> {
        let (mut known, mut last) = (HashMap::with_hasher(RandomState::new()), None);
        let (dimension, code_count) = (&mut self.dimensions[at], section.code_count(at));
        let (first_new, mut of_service) = (dimension.class_count(), 0..0);
        let mut codes = codes.peekable();
        if codes.peek().is_some() {
            dimension.classes.reach(code_count);
        }
        for (code, value) in codes {
            let (code, is_sought) = (code as usize, Some(value) != other);
            Damage::check(code < code_count, UNKNOWN_CODE)?;
            let class = dimension.classes.get(code);
            if usize::from(class) >= first_new {
                continue;
            }
            let key = (class, value);
            let new = match last {
                Some((same, new)) if same == key => new,
                _ => *known.entry(key).or_insert_with(|| {
                    let was_sought = dimension.are_sought[usize::from(class)];
                    dimension.are_sought.push(was_sought || is_sought);
                    dimension.splits.push((class, by, value));
                    dimension.splits.len()
                }),
            };
            last = Some((key, new));
            (dimension.classes).set(code, new.try_into().or(Err(Failure::TooMany))?);
            if is_sought && !of_service.contains(&code) {
                let is_before = |service| section.codes_of(service, at).end <= code;
                let service = partition_point(section.service_count() as u32, is_before);
                self.wanted_services[service as usize] = true;
                of_service = section.codes_of(service, at);
            }
        }
        Ok(())
    }

    /// Whether any of the section's rows may be wanted.
    pub fn wants_any(&self) -> bool {
        self.wanted_services.contains(&true)
    }

    /// Whether the rows of these classes are.
    #[inline]
    pub(super) fn wants(&self, classes: [u16; DIMENSIONS]) -> bool {
        let is_sought =
            |(of, class): (&Dimension, u16)| !of.is_of_buckets && of.are_sought[usize::from(class)];
        self.wants_all || self.dimensions.iter().zip(classes).any(is_sought)
    }

    /// Whether the templates of a class of contents have a phrase. For spans, the class is the duration bucket.
    pub fn has_phrase(&self, class: u16, phrase: usize) -> bool {
        (self.dimensions[CONTENTS].traits(class)).any(|it| it.0 == phrase)
    }

    /// The value of each field in a class of attributes, or of streams. Those of the other kind are NULL.
    pub fn values(&self, of_streams: bool, class: u16) -> Vec<FieldValue> {
        let mut values = vec![FieldValue::Null; self.width];
        let dimension = &self.dimensions[if of_streams { STREAMS } else { ATTRIBUTES }];
        for (field, value) in dimension.traits(class) {
            values[field] = self.values[value as usize].clone();
        }
        values
    }

    /// About what it takes.
    pub fn memory_bytes(&self) -> usize {
        let each = self.dimensions.iter();
        let each = each.map(|it| it.classes.memory_bytes() + 2 * size_of_val(&it.splits[..]));
        size_of::<Self>()
            + each.sum::<usize>()
            + self.values.len() * 128
            + self.wanted_services.len()
    }
}
