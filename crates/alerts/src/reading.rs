//! One rule's view of the answer to a search, which it may share with others. Nothing of that is copied.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use stratum_saved::label_name;

use crate::{
    group::Rule,
    node::{Row, Table},
};

pub type Labels = BTreeMap<String, String>;

/// An answer, with its rows sorted out for the rules that share it.
pub struct Readings<'t> {
    table: &'t Table,
    /// The key that tells the rules' rows apart, if each is for one service.
    service_key: Option<usize>,
    by_service: HashMap<&'t str, Vec<&'t Row>>,
}

/// What one evaluation found for one rule.
pub struct Reading<'t> {
    pub table: &'t Table,
    pub rows: &'t [&'t Row],
    /// The name of each label, and its place among a row's keys.
    names: BTreeMap<String, usize>,
}

impl<'t> Readings<'t> {
    /// `rule` is any of those that asked for the `table`.
    pub fn new(table: &'t Table, rule: &Rule) -> Self {
        let service_key = table.keys.iter().rposition(|it| it == "service");
        let service_key = service_key.filter(|_| rule.of_service.is_some());
        let service = |row: &'t Row| row.keys[service_key?].as_deref();
        let rows = table.rows.iter();
        Self {
            table,
            service_key,
            by_service: rows.into_group_map_by(|row| service(row).unwrap_or_default()),
        }
    }

    pub fn of(&self, rule: &Rule) -> Reading<'_> {
        let of_service = rule.of_service.as_ref();
        let is_added = of_service.is_some_and(|it| !it.was_by_service);
        let mut names = BTreeMap::new();
        for (place, key) in self.table.keys.iter().enumerate() {
            if !(is_added && Some(place) == self.service_key) {
                let mut name = label_name(key);
                while names.contains_key(&name) {
                    name.push('_');
                }
                names.insert(name, place);
            }
        }
        let service = of_service.map(|it| label_value(&it.service));
        let rows = self.by_service.get(&*service.unwrap_or_default());
        Reading {
            table: self.table,
            rows: rows.map_or(&[], Vec::as_slice),
            names,
        }
    }
}

impl Reading<'_> {
    /// The labels of a row's group, by name.
    pub fn labels<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = (&'a str, &'a str)> {
        let names = self.names.iter();
        names.filter_map(|(name, &place)| Some((name.as_str(), row.keys[place].as_deref()?)))
    }
}

/// A log's field may have a mebibyte. A long one ends in its hash, so that groups stay apart.
pub fn label_value(text: &str) -> Box<str> {
    const BYTES_MAX: usize = 256;
    if text.len() <= BYTES_MAX {
        return text.into();
    }
    let hash = blake3::hash(text.as_bytes()).to_hex();
    let start = &text[..text.floor_char_boundary(BYTES_MAX)];
    format!("{start}…{}", &hash[..12]).into()
}
