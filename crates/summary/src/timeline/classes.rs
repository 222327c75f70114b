//! Sorts a section's codes into the classes that a query tells apart.
//!
//! All begin in one class. Each phrase or field then moves the codes that have it into new ones. So the
//! work goes by the postings of what is sought, and a section that lacks a word costs next to nothing.

use std::{collections::HashMap, ops::Range};

use ahash::RandomState;
use bytes::Bytes;
use stratum_format::derived::Damage;
use stratum_model::Extent;

use super::{
    ATTRIBUTES, CONTENTS, DIMENSIONS, STREAMS, Section, for_each_word,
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
}

/// The class of each code of one section, and what the rows of each class have.
pub struct Classes {
    pub(super) dimensions: [Dimension; DIMENSIONS],
    pub(super) reads: [bool; DIMENSIONS],
    /// The values that classes refer to. The first is NULL.
    values: Vec<FieldValue>,
    width: usize,
    has_anything_sought: bool,
}

pub(super) struct Dimension {
    /// By code. It is empty while there is one class.
    classes: Vec<u16>,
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
            has_anything_sought: false,
        };
        let mut take = |dimension: usize, count: usize| {
            let count = count * usize::from(!section.postings[dimension].0.is_empty());
            blocks.split_off(..count).expect("each was fetched")
        };
        for (number, phrase) in self.phrases.iter().enumerate() {
            let words = words_of(phrase);
            let codes = templates_with(&words, take(CONTENTS, words.len()))?;
            all.has_anything_sought |= !codes.is_empty();
            let codes = codes.into_iter().map(|it| (it, 1));
            all.dimensions[CONTENTS].split(section.code_count(CONTENTS), number, codes)?;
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
                    all.has_anything_sought |= !is_other;
                    codes.extend(posted.codes().map(|it| (it, value)));
                    Ok(())
                })?;
            }
            all.dimensions[at].split(section.code_count(at), number, codes.into_iter())?;
        }
        Ok(all)
    }
}

/// The codes of the templates that have the `words` in a row, given the block of each. One may come twice.
fn templates_with(words: &[&[u8]], blocks: &[Bytes]) -> Result<Vec<u32>, Damage> {
    // A code, and the position at which the phrase would start there.
    let mut starts = Vec::<u64>::new();
    for (place, (&word, block)) in (0..).zip(words.iter().zip(blocks)) {
        let mut found = Vec::new();
        // Anything may come before the first.
        let is_wanted = |key: &[u8]| {
            word == if place == 0 {
                name_of(CONTENTS, key)
            } else {
                key
            }
        };
        read_block(block, words.len() > 1, is_wanted, |posted| {
            let codes = posted.codes().map(|it| u64::from(it) << 32);
            let start = |(code, at): (u64, u32)| Some(code | u64::from(at.checked_sub(place)?));
            match words.len() {
                1 => found.extend(codes),
                _ => found.extend(codes.zip(posted.positions()).filter_map(start)),
            }
            Ok(())
        })?;
        if place > 0 {
            let mut found = found.into_iter().peekable();
            starts.retain(|start| {
                while found.next_if(|it| it < start).is_some() {}
                found.peek() == Some(start)
            });
        } else {
            starts = found;
            if words.len() > 1 {
                // Stable, which is quick on the sorted list of each key.
                starts.sort();
            }
        }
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
        let buckets = if is_of_buckets { bucket_count() } else { 0 };
        Self {
            classes: (0..buckets as u16).collect(),
            splits: Vec::new(),
            is_of_buckets,
        }
    }

    #[inline]
    pub fn class_count(&self) -> usize {
        match self.is_of_buckets {
            true => self.classes.len(),
            false => self.splits.len() + 1,
        }
    }

    /// By a service's own codes, given their numbers in the postings.
    #[inline]
    pub fn classes_of(&self, codes: Range<usize>) -> &[u16] {
        match self.is_of_buckets {
            true => &self.classes,
            false => &self.classes[codes],
        }
    }

    /// Moves each of some `codes` by its value in the phrase or field with this number.
    fn split(
        &mut self,
        code_count: usize,
        by: usize,
        codes: impl Iterator<Item = (u32, u32)>,
    ) -> Result<(), Failure> {
        let (mut known, mut last) = (HashMap::with_hasher(RandomState::new()), None);
        let first_new = self.class_count();
        for (code, value) in codes {
            self.classes.resize(code_count, 0);
            let class = self.classes.get_mut(code as usize);
            let class = class.ok_or_else(|| Damage::new(UNKNOWN_CODE))?;
            if usize::from(*class) >= first_new {
                continue;
            }
            let key = (*class, value);
            let new = match last {
                Some((same, new)) if same == key => new,
                _ => *known.entry(key).or_insert_with(|| {
                    self.splits.push((key.0, by, value));
                    self.splits.len()
                }),
            };
            last = Some((key, new));
            *class = new.try_into().or(Err(Failure::TooMany))?;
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
    /// False if no row has any of the phrases, or may have any of the values that are sought.
    pub fn has_anything_sought(&self) -> bool {
        self.has_anything_sought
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
        let each = each.map(|it| size_of_val(&it.classes[..]) + 2 * size_of_val(&it.splits[..]));
        size_of::<Self>() + each.sum::<usize>() + self.values.len() * 128
    }
}
