//! Reads the residuals of one attribute map: the pairs whose keys have no column of their own.
//!
//! Rows with the same residual share its dictionary code, so each is decoded once. For resources
//! that is once for each stream.

use std::{ops::Range, sync::Arc};

use ahash::AHashMap;
use arrow::{
    array::{Array, ArrayRef, AsArray, BinaryArray, DictionaryArray, Int32Array, StringArray},
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::Int32Type,
};

use super::variant::{self, Object};
use crate::{
    error::Damage,
    rows::{Cell, Pair, Pairs, Table},
};

/// The Variant's metadata: each distinct list of keys, and which of them each row has.
pub(super) struct KeyLists<'a> {
    lists: Vec<Vec<&'a str>>,
    column: ByteStrings<'a>,
}

impl<'a> KeyLists<'a> {
    pub fn new(metadata: &'a ArrayRef) -> Result<Self, Damage> {
        let column = ByteStrings::new(metadata);
        let lists = column.distinct.iter().flatten().map(variant::read_metadata);
        let lists = lists.inspect(|_| stratum_memory::job::checkpoint());
        let lists = lists.collect::<Result<_, _>>()?;
        Ok(Self { lists, column })
    }

    /// By list: the number of `key`.
    pub fn numbers_of(&self, key: &str) -> Vec<Option<usize>> {
        let number = |list: &Vec<&str>| list.iter().position(|other| *other == key);
        self.lists.iter().map(number).collect()
    }

    /// The values of the key that has these `numbers`.
    pub fn values_of(
        &self,
        numbers: &[Option<usize>],
        residuals: &ArrayRef,
    ) -> Result<ArrayRef, Damage> {
        let (mut values, mut known, mut has_nulls) =
            (Vec::new(), AHashMap::new(), residuals.null_count() > 0);
        let mut codes = self.map_rows(residuals, -1, |list, residual| {
            let Some(field) = residual.keys().position(|key| Some(key) == numbers[list]) else {
                has_nulls = true;
                return Ok(-1);
            };
            let value = residual.bytes(field).ok_or_else(variant::malformed)?;
            Ok(*known.entry(value).or_insert_with(|| {
                values.push(value);
                values.len() as i32 - 1
            }))
        })?;
        let valid =
            has_nulls.then(|| BooleanBuffer::collect_bool(codes.len(), |row| codes[row] >= 0));
        if has_nulls {
            codes.iter_mut().for_each(|code| *code = (*code).max(0));
        }
        let nulls = valid.map(NullBuffer::new);
        let values = StringArray::try_from_binary(BinaryArray::from_vec(values))?;
        let codes = Int32Array::new(codes.into(), nulls);
        Ok(Arc::new(DictionaryArray::new(codes, Arc::new(values))))
    }

    /// For each row, whether any of its values passes.
    pub fn any_value(
        &self,
        residuals: &ArrayRef,
        test: &mut dyn FnMut(&str) -> bool,
    ) -> Result<Vec<bool>, Damage> {
        self.map_rows(residuals, false, |_, residual| {
            let mut fields = 0..residual.keys().count();
            fields.try_fold(false, |any, field| Ok(any || test(residual.text(field)?)))
        })
    }

    /// Every pair, but for those of the key `left_out`. Their texts are stored in `table`.
    pub fn pairs(
        &self,
        residuals: &ArrayRef,
        left_out: Option<&str>,
        table: &mut Table,
    ) -> Result<Pairs, Damage> {
        let (mut keys, mut first_keys, mut pairs) = (Vec::new(), Vec::new(), Vec::new());
        for list in &self.lists {
            first_keys.push(keys.len());
            keys.extend(list.iter().map(|key| table.store(key)));
        }
        // Streams differ in few of their keys, and writers are quicker with a cell that they know.
        let mut last_values = vec![Cell::NULL; keys.len()];
        let read = |list: usize, residual: Object| {
            let start = pairs.len() as u32;
            for (field, number) in residual.keys().enumerate() {
                let name = self.lists[list].get(number);
                if Some(*name.ok_or_else(variant::malformed)?) == left_out {
                    continue;
                }
                let key = first_keys[list] + number;
                let value = &mut last_values[key];
                if *value == Cell::NULL || Some(table.bytes(*value)) != residual.bytes(field) {
                    *value = table.store(residual.text(field)?);
                }
                let (key, value) = (key as u32, *value);
                pairs.push(Pair { key, value });
            }
            Ok(start..pairs.len() as u32)
        };
        let rows = self.map_rows(residuals, Range::default(), read)?;
        Ok(Pairs { keys, rows, pairs })
    }

    /// For each row, what `read` makes of its list of keys and its residual, or else `absent`.
    fn map_rows<'r, T: Clone>(
        &self,
        residuals: &'r ArrayRef,
        absent: T,
        mut read: impl FnMut(usize, Object<'r>) -> Result<T, Damage>,
    ) -> Result<Vec<T>, Damage> {
        let (column, nulls) = (ByteStrings::new(residuals), residuals.nulls());
        if self.lists.len() == 1
            && let Some(codes) = column
                .codes
                .filter(|codes| nulls.is_none() && codes.len() >= column.distinct.len())
        {
            let distinct = column.distinct.iter().flatten();
            let known = distinct.map(|residual| read(0, Object::read(residual)?));
            let known = known.collect::<Result<Vec<_>, _>>()?;
            return Ok(codes
                .iter()
                .map(|&code| known[code as usize].clone())
                .collect());
        }
        // Equal bytes mean something else under another list of keys.
        let mut known = vec![(usize::MAX, absent.clone()); column.distinct.len()];
        let mut rows = vec![absent; residuals.len()];
        for (row, found) in rows.iter_mut().enumerate() {
            if nulls.is_some_and(|nulls| nulls.is_null(row)) {
                continue;
            }
            let list = if self.lists.len() == 1 {
                0
            } else {
                self.column.code(row)
            };
            let code = column.code(row);
            let known = &mut known[code];
            if known.0 != list {
                *known = (
                    list,
                    read(list, Object::read(column.distinct.value(code))?)?,
                );
            }
            *found = known.1.clone();
        }
        Ok(rows)
    }
}

/// A column of byte strings, with a dictionary or without.
struct ByteStrings<'a> {
    distinct: &'a BinaryArray,
    codes: Option<&'a [i32]>,
}

impl<'a> ByteStrings<'a> {
    fn new(array: &'a ArrayRef) -> Self {
        let dictionary = array.as_dictionary_opt::<Int32Type>();
        Self {
            distinct: dictionary.map_or(array, |it| it.values()).as_binary(),
            codes: dictionary.map(|it| &it.keys().values()[..]),
        }
    }

    #[inline]
    fn code(&self, row: usize) -> usize {
        self.codes.map_or(row, |codes| codes[row] as usize)
    }
}
