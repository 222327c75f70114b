//! One column of text in a block, as codes.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray},
    buffer::BooleanBuffer,
    datatypes::Int32Type,
};
use stratum_format::Column;
use stratum_summary::Interner;
use wide::i16x16;

use crate::{Dictionaries, Dictionary, Order, Selection, dictionary::NULL};

/// Comparing 16 rows at a time with this many codes costs what looking each row up does.
const COMPARED_CODES_MAX: usize = 8;

/// The code of each row's value.
pub struct Field {
    dictionary: Arc<Dictionary>,
    /// Those that occur, in order.
    distinct: Vec<u16>,
    /// Empty if all rows have the same.
    codes: Vec<u16>,
}

/// Some of a dictionary's codes: those whose values pass a test.
pub struct CodeSet {
    has: Vec<bool>,
    /// If it has only a few codes (true), or lacks only a few (false): those.
    few: Option<(bool, Vec<u16>)>,
}

impl Field {
    /// `stored` has the column of each row group.
    pub(crate) fn new(
        column: &Column,
        stored: &[ArrayRef],
        order: &Order,
        dictionaries: &Dictionaries,
    ) -> Self {
        let rows = stored.iter().map(|it| it.len()).sum();
        let (mut texts, mut numbers) = (Interner::default(), Vec::with_capacity(rows));
        for array in stored {
            number_texts(array, &mut numbers, |text| texts.intern(text));
        }
        let (dictionary, mut distinct) = dictionaries.encode(column, &texts);
        distinct.insert(0, NULL);
        let has_nulls = numbers.contains(&NULL);
        let mut codes = Vec::new();
        if texts.len() + u32::from(has_nulls) > 1 {
            codes = order.sorted(&numbers);
            (codes.iter_mut()).for_each(|code| *code = distinct[usize::from(*code)]);
        }
        if !has_nulls {
            distinct.remove(0);
        }
        distinct.sort_unstable();
        distinct.shrink_to_fit();
        Self {
            dictionary,
            codes,
            distinct,
        }
    }

    /// What its codes stand for.
    pub fn dictionary(&self) -> &Arc<Dictionary> {
        &self.dictionary
    }

    /// Whether no row has a value.
    pub fn is_null(&self) -> bool {
        self.codes.is_empty() && self.distinct == [NULL]
    }

    /// Whether all rows have the same code.
    pub fn is_constant(&self) -> bool {
        self.codes.is_empty()
    }

    /// Of one row.
    #[inline]
    pub fn code(&self, row: usize) -> u16 {
        *self.codes.get(row).unwrap_or_else(|| &self.distinct[0])
    }

    /// The codes that occur, in order.
    pub fn distinct(&self) -> &[u16] {
        &self.distinct
    }

    /// Those of `rows` that have this code.
    pub fn equal_to(&self, code: u16, rows: Range<usize>) -> Selection {
        match self.is_constant() {
            true => Selection::all_if(self.distinct == [code]),
            false => equal_to_any(&self.codes[rows], &[code]).into(),
        }
    }

    /// Those of `rows` whose codes are in `set`. It is right only for those that are `among` them.
    pub fn select(&self, set: &CodeSet, rows: Range<usize>, among: &Selection) -> Selection {
        if self.is_constant() {
            return Selection::all_if(set.has[usize::from(self.distinct[0])]);
        } else if let Some(few) = among.if_few(&rows) {
            let passing = few.filter(|&row| set.has[usize::from(self.codes[row])]);
            let passing = Vec::from_iter(passing.map(|row| row as u16));
            return Selection::of_lists([&passing[..]].into_iter(), rows);
        }
        let codes = &self.codes[rows];
        if let Some((are_members, few)) = &set.few {
            let occurs = |code: &u16| self.distinct.binary_search(code).is_ok();
            let few = Vec::from_iter(few.iter().copied().filter(occurs));
            if few.len() <= COMPARED_CODES_MAX {
                let equal = match few.len() {
                    0 => Selection::None,
                    all if all == self.distinct.len() => Selection::All,
                    _ => equal_to_any(codes, &few).into(),
                };
                return if *are_members { equal } else { !equal };
            }
        }
        BooleanBuffer::collect_bool(codes.len(), |row| set.has[usize::from(codes[row])]).into()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of_val(&self.codes[..]) + size_of_val(&self.distinct[..])
    }
}

impl CodeSet {
    /// Each is sought among every block's codes.
    const FEW_MAX: usize = 32;

    /// Takes, for each code of a dictionary, whether it is in the set.
    pub fn new(has: &BooleanBuffer) -> Self {
        let few = |bits: &BooleanBuffer, are_members| {
            let codes = bits.set_indices().map(|code| code as u16);
            (bits.count_set_bits() <= Self::FEW_MAX).then(|| (are_members, codes.collect()))
        };
        Self {
            few: few(has, true).or_else(|| few(&!has, false)),
            has: has.iter().collect(),
        }
    }
}

fn equal_to_any(codes: &[u16], wanted: &[u16]) -> BooleanBuffer {
    let bits_of = |codes: &[u16; 16]| {
        let codes = i16x16::from_array(codes.map(u16::cast_signed));
        let is_equal = |&code: &u16| codes.simd_eq(i16x16::splat(code.cast_signed()));
        let any = (wanted.iter().map(is_equal)).fold(i16x16::ZERO, |any, one| any | one);
        (any.to_bitmask() as u16).to_le()
    };
    let (whole, rest) = codes.as_chunks();
    let mut last = [NULL; 16];
    last[..rest.len()].copy_from_slice(rest);
    let bits = Vec::from_iter(whole.iter().chain([&last]).map(bits_of));
    BooleanBuffer::new(bits.into(), 0, codes.len())
}

/// Appends 0 for each NULL of a stored column, and for each text one more than its `number`. That is
/// asked only once for a value of the column's own dictionary.
pub(crate) fn number_texts(
    stored: &ArrayRef,
    numbers: &mut Vec<u16>,
    mut number: impl FnMut(&[u8]) -> u32,
) {
    let mut number = |text: &str| 1 + number(text.as_bytes()) as u16;
    if stored.null_count() == stored.len() {
        return numbers.resize(numbers.len() + stored.len(), NULL);
    }
    let Some(coded) = stored.as_dictionary_opt::<Int32Type>() else {
        let texts = stored.as_string_view().iter();
        return numbers.extend(texts.map(|text| text.map_or(NULL, &mut number)));
    };
    let texts = coded.values().as_string::<i32>();
    // A text's number is never that of NULL.
    let mut known = vec![NULL; texts.len()];
    let (start, keys) = (numbers.len(), coded.keys());
    numbers.resize(start + keys.len(), NULL);
    let mut fill = |(from, to): (usize, usize)| {
        let own = numbers[start + from..start + to].iter_mut();
        for (own, &key) in own.zip(&keys.values()[from..to]) {
            let known = &mut known[key as usize];
            if *known == NULL {
                *known = number(texts.value(key as usize));
            }
            *own = *known;
        }
    };
    match keys.nulls() {
        Some(nulls) => nulls.valid_slices().for_each(fill),
        None => fill((0, keys.len())),
    }
}
