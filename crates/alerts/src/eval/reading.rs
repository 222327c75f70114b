//! One rule's view of the answer to a search, which it may share with others. Nothing of that is copied.

use std::collections::{BTreeMap, HashMap, HashSet};

use itertools::Itertools;
use stratum_saved::label_names;

use super::{
    labels::{BorrowedLabels, group_of, label_value, owned},
    rule::Rule,
    table::{Row, Table},
};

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
    BeforeEvaluation,
    /// It was evaluated whole, and is read again for its late rows.
    SinceEvaluation,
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
