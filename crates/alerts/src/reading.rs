//! One rule's view of the answer to a search, which it may share with others. Nothing of that is copied.

use std::collections::{BTreeMap, HashMap, HashSet};

use itertools::Itertools;
pub use stratum_saved::Labels;
use stratum_saved::label_names;
use stratum_search::GroupValue;

use crate::{
    alert::group_of,
    node::{Row, Table},
    rule::Rule,
};

/// [`Labels`] by name, for a look-up that copies no text.
pub type BorrowedLabels<'a> = Vec<(&'a str, &'a str)>;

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
    pub loss: Option<Loss>,
    /// Spans are gone that the rule's relations may have needed.
    pub has_lost_spans: bool,
    pub rows: &'t [&'t Row],
    /// The name of each label, and its place among a row's keys.
    names: BTreeMap<String, usize>,
}

/// When some of a window's rows expired, or were purged.
#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    BeforeJudging,
    /// It was judged whole, and is read again for its late rows.
    SinceJudging,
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
        let keys = self.table.keys.iter().zip(0..);
        let names = label_names(keys.filter(|it| !(is_added && Some(it.1) == self.service_key)));
        let service = of_service.map(|it| label_value(&it.service));
        let rows = self.by_service.get(&*service.unwrap_or_default());
        Reading {
            table: self.table,
            rows: rows.map_or(&[], Vec::as_slice),
            names,
            loss: None,
            has_lost_spans: false,
        }
    }
}

impl Reading<'_> {
    /// Those of a row's group.
    pub fn labels<'a>(&'a self, row: &'a Row) -> BorrowedLabels<'a> {
        let label =
            |(name, &place): (&'a String, &usize)| Some((&**name, row.keys[place].as_deref()?));
        self.names.iter().filter_map(label).collect()
    }

    pub fn group(&self, row: &Row) -> u64 {
        group_of(&owned(&self.labels(row)))
    }

    /// Those that its groups have for one label.
    pub fn values_of(&self, label: &str) -> HashSet<&str> {
        let place = self.names.get(label);
        let rows = self.rows.iter();
        rows.filter_map(|it| it.keys[*place?].as_deref()).collect()
    }

    pub fn has_label(&self, name: &str) -> bool {
        self.names.contains_key(name)
    }

    pub fn label_count(&self) -> usize {
        self.names.len()
    }

    pub fn is_grouped(&self) -> bool {
        !self.names.is_empty()
    }
}

pub fn borrowed(labels: &Labels) -> BorrowedLabels<'_> {
    labels.iter().map(|it| (&**it.0, &**it.1)).collect()
}

pub fn owned(labels: &BorrowedLabels) -> Labels {
    labels.iter().map(|it| (it.0.into(), it.1.into())).collect()
}

const VALUE_BYTES_MAX: usize = 256;
const EMPTY: &str = "(empty)";

/// What a label tells of the value that [`label_value`] was given.
pub fn value_of_label(label: Option<&String>) -> GroupValue<'_> {
    match label.map(|it| (it.as_str(), it.rsplit_once('…'))) {
        None => GroupValue::Absent,
        Some((EMPTY, _)) => GroupValue::Whole(""),
        Some((text, Some((start, _)))) if text.len() > VALUE_BYTES_MAX => {
            GroupValue::StartsWith(start)
        }
        Some((text, _)) if *text == *label_value(EMPTY) => GroupValue::Whole(EMPTY),
        Some((text, _)) => GroupValue::Whole(text),
    }
}

/// A field's value as a label's. No two are spelled alike: Alertmanager would take an empty one for an absent one,
/// and one that is cut, since a field may have a mebibyte, ends in its hash.
pub fn label_value(text: &str) -> Box<str> {
    if text.is_empty() {
        return EMPTY.into();
    }
    if text.len() <= VALUE_BYTES_MAX && text != EMPTY {
        return text.into();
    }
    let hash = blake3::hash(text.as_bytes()).to_hex();
    let start = &text[..text.floor_char_boundary(VALUE_BYTES_MAX)];
    format!("{start}…{}", &hash[..12]).into()
}
