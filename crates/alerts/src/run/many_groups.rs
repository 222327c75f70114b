//! Tells a silent group from one that a `limit` drops, among more groups than one search can give.
//!
//! A rule for silence asks for all groups. If that is refused, it asks for those that its steps keep, and then by
//! name for the others that it remembers.

use std::collections::{BTreeSet, HashSet};

use itertools::Itertools;
use stratum_saved::Labels;
use stratum_search::GroupField;

use crate::{
    eval::{
        labels::{owned, value_of_label},
        reading::Readings,
        rule::Rule,
        table::{Question, Row, Table},
    },
    node::{Node, SearchError},
};

/// Of one search by name. One that is refused as too long is halved.
pub const GROUPS_MAX: usize = 64;

pub struct Answer {
    table: Table,
    /// If the `table` lacks groups that this asked for.
    open: Option<Question>,
}

impl Answer {
    pub async fn to(node: &dyn Node, question: Question) -> Result<Self, SearchError> {
        match node.search(question.clone()).await {
            // A search for some `services` has no step after `stats`.
            Err(SearchError::Refused(_))
                if question.minds_silence && question.services.is_none() =>
            {
                let kept = Question {
                    minds_silence: false,
                    ..question.clone()
                };
                Ok(Self {
                    table: node.search(kept).await?,
                    open: Some(question),
                })
            }
            table => Ok(Self {
                table: table?,
                open: None,
            }),
        }
    }

    /// The table, with each of the `known` groups that has rows. `rule` is any of those that asked.
    pub async fn with_groups(
        self,
        node: &dyn Node,
        rule: &Rule,
        known: impl FnOnce() -> BTreeSet<Labels>,
    ) -> Result<Table, SearchError> {
        let mut table = self.table;
        let Some(question) = self.open else {
            return Ok(table);
        };
        let (mut missing, readings) = (known(), Readings::new(&table, rule));
        let reading = readings.of(rule);
        for row in reading.rows {
            missing.remove(&owned(&reading.labels(row)));
        }
        let mut listed = HashSet::<_>::from_iter(table.rows.iter().map(|it| it.keys.clone()));
        let missing = Vec::from_iter(missing);
        let mut parts = missing.chunks(GROUPS_MAX).collect_vec();
        while let Some(part) = parts.pop() {
            let mut question = question.clone();
            question.filters.push(filter_for(rule, part));
            match node.search(question).await {
                Err(SearchError::Refused(_)) if part.len() > 1 => {
                    parts.extend(<[_; 2]>::from(part.split_at(part.len() / 2)))
                }
                found => {
                    let dropped = found?
                        .rows
                        .into_iter()
                        .filter(|it| listed.insert(it.keys.clone()));
                    table.rows.extend(dropped.map(|it| Row {
                        is_kept: false,
                        is_kept_without_rows: false,
                        ..it
                    }));
                }
            }
        }
        Ok(table)
    }
}

fn filter_for(rule: &Rule, groups: &[Labels]) -> String {
    GroupField::filter_for_any(groups.iter().map(|labels| {
        let fields = rule.group_fields.iter();
        fields
            .map(|(name, it)| (it, value_of_label(labels.get(name))))
            .collect()
    }))
}
