//! What a query looks up in the lists by term.

use stratum_model::TimeRange;

use crate::{
    Field, Lookup, Tile,
    key::{List, position_of},
    resolution::Level,
    text::{CUT, END, split_phrase},
};

/// Something that the lists by term count: a word, a phrase, or a field's value.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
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

    /// Only an object whose part contains this can have its counts.
    pub fn position(&self) -> u32 {
        position_of(&self.list.prefix(self.list.position(&self.name)))
    }

    /// What to read for a tile.
    pub fn lookups(&self, tile: Tile) -> impl Iterator<Item = Lookup> {
        let names = [&self.name].into_iter().chain(&self.unrecorded);
        names.flat_map(move |name| Lookup::all(self.list, name, tile))
    }

    /// What to read of one level.
    pub(super) fn lookups_at(
        &self,
        level: Level,
        times: TimeRange,
    ) -> impl Iterator<Item = Lookup> {
        let names = [&self.name].into_iter().chain(&self.unrecorded);
        names.map(move |name| Lookup::new(self.list, name, level, times))
    }

    /// Of the rows under a key of one of its look-ups: whether they surely have it, or only may.
    /// `None` if the key is about something else.
    pub(super) fn is_sure(&self, lookup: &Lookup, tail: &[u8]) -> Option<bool> {
        match tail {
            _ if lookup.name() != self.name => Some(false),
            _ if tail.starts_with(&self.tail) => Some(self.is_exact),
            [start @ .., CUT] if self.tail.starts_with(start) => Some(false),
            _ => None,
        }
    }
}
