//! The values of a field, numbered once for many blocks.
//!
//! A query then tests each value once, however many blocks have it, and adds up the counts of
//! different blocks by their codes. A dictionary only grows. When it is full, later blocks get a new
//! one, and the old one is freed with its last block.

use std::sync::{Arc, OnceLock, Weak};

use ahash::AHashMap;
use arrow::array::{ArrayRef, StringViewArray};
use parking_lot::Mutex;
use stratum_format::Column;
use stratum_summary::Interner;

use crate::{Charge, Usage};

/// The code of NULL.
pub(crate) const NULL: u16 = 0;
/// A query may search all of a dictionary's text.
const TEXT_BYTES_MAX: usize = 4 << 20;
/// Its place in the hash table, its offset and its view.
const BYTES_PER_VALUE: usize = 48;

/// The newest dictionary of each field of one tenant's signal.
pub struct Dictionaries {
    pub(crate) usage: Usage,
    newest: Mutex<AHashMap<Column, Weak<Dictionary>>>,
}

/// Up to 65,535 texts, and NULL.
pub struct Dictionary(Mutex<Values>);

struct Values {
    texts: Interner<u8>,
    /// The same, once a query has asked for them.
    array: OnceLock<ArrayRef>,
    charge: Charge,
}

impl Dictionaries {
    /// They, and the blocks that are built with them, count towards `usage`.
    pub fn new(usage: Usage) -> Self {
        Self {
            usage,
            newest: Mutex::default(),
        }
    }

    /// A dictionary that has all of `texts`, and their codes. They must fit an empty one.
    pub(crate) fn encode(
        &self,
        column: &Column,
        texts: &Interner<u8>,
    ) -> (Arc<Dictionary>, Vec<u16>) {
        let mut dictionary = self.newest(column, None);
        loop {
            let codes = dictionary.0.lock().encode(texts);
            match codes {
                Some(codes) => return (dictionary, codes),
                None => dictionary = self.newest(column, Some(&dictionary)),
            }
        }
    }

    /// It is a new one if there is none, or only the one that is `full`.
    fn newest(&self, column: &Column, full: Option<&Arc<Dictionary>>) -> Arc<Dictionary> {
        let mut newest = self.newest.lock();
        let known = newest.get(column).and_then(Weak::upgrade);
        let known = known.filter(|it| full.is_none_or(|full| !Arc::ptr_eq(it, full)));
        known.unwrap_or_else(|| {
            let dictionary = Arc::new(Dictionary(Mutex::new(Values {
                texts: Interner::default(),
                array: OnceLock::new(),
                charge: self.usage.charge(0),
            })));
            newest.retain(|_, it| it.strong_count() > 0);
            newest.insert(column.clone(), Arc::downgrade(&dictionary));
            dictionary
        })
    }
}

impl Dictionary {
    /// By code. They include those of every block that was built before this call.
    pub fn values(&self) -> ArrayRef {
        let values = self.0.lock();
        let array = values.array.get_or_init(|| {
            let text = |bytes| Some(str::from_utf8(bytes).expect("it came as text"));
            let texts = [None].into_iter().chain(values.texts.iter().map(text));
            Arc::new(StringViewArray::from_iter(texts))
        });
        array.clone()
    }
}

impl Values {
    /// `None` if they might not fit.
    fn encode(&mut self, texts: &Interner<u8>) -> Option<Vec<u16>> {
        let (count, bytes) = (self.texts.len(), self.texts.items().len());
        if count + texts.len() > u16::MAX.into() || bytes > TEXT_BYTES_MAX {
            return None;
        }
        let codes = Vec::from_iter(texts.iter().map(|it| 1 + self.texts.intern(it) as u16));
        let new_values = (self.texts.len() - count) as usize;
        if new_values > 0 {
            self.array.take();
            let new_bytes = self.texts.items().len() - bytes;
            (self.charge).grow(new_values * BYTES_PER_VALUE + 3 * new_bytes);
        }
        Some(codes)
    }
}
