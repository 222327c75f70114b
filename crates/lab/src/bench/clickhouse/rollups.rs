//! Routes a count or a percentile to the smallest rollup table of `server/schema.sql` that has its
//! columns, as an application that was written for those tables would.
//!
//! A rollup answers for the whole slots of a window, each as coarse as it can be, and the rows
//! themselves for the ends. A filter that no rollup has the columns for is a scan.

use itertools::Itertools;

use super::sql::{self, Text};
use crate::bench::group::Group;
use crate::bench::question::{Condition, Filter, QUANTILES, Window};
use crate::kestrel::{Attribute, Signal};

const SECOND: i64 = 1_000_000_000;
/// The seconds in a slot. Every rollup has both.
pub const GRAINS: [i64; 2] = [20, 600];

const ROUTE: Group = Group::Attribute(Attribute::Route);
const STATUS: Group = Group::Attribute(Attribute::StatusCode);
const LOGGER: Group = Group::Attribute(Attribute::Logger);

/// Beside the time, the service, and the level or status.
struct Rollup {
    table: &'static str,
    signal: Signal,
    fields: &'static [Group],
    /// What it has of the body.
    text: Option<Text>,
}

/// Smallest first.
const ROLLUPS: [Rollup; 7] = [
    Rollup::of_logs("log_counts", &[], None),
    Rollup::of_logs("log_words", &[], Some(Text::Word)),
    Rollup::of_logs("log_fields", &[Group::Version, ROUTE, STATUS, LOGGER], None),
    Rollup::of_logs(
        "log_hosts",
        &[Group::Version, Group::Host, Group::Pod],
        None,
    ),
    Rollup::of_logs(
        "log_patterns",
        &[Group::Version, ROUTE, STATUS, LOGGER],
        Some(Text::Pattern),
    ),
    Rollup::of_spans(
        "span_operations",
        &[Group::Version, ROUTE, STATUS, Group::Operation],
    ),
    Rollup::of_spans("span_hosts", &[Group::Version, Group::Host, Group::Pod]),
];

/// What is added up for each group.
#[derive(Clone, Copy)]
pub enum Partial {
    Count,
    Digest,
}

/// A subquery of the groups, as `g0` and so on, and of partial aggregates, as `part`. `None` if no
/// rollup can answer.
pub fn partials(filter: &Filter, by: &[Group], partial: Partial) -> Option<String> {
    let rollup = ROLLUPS.iter().find(|it| it.holds(filter, by))?;
    let (slots, ends) = tile(filter.window.as_ref()?, by)?;
    let select = |table: &str, text, conditions: &[Condition], part: &str, times: &str| {
        let groups = by.iter().enumerate();
        let groups = groups.map(|(at, by)| format!("{} AS g{at}", sql::group(filter.signal, *by)));
        let conditions = conditions.iter();
        let conditions = conditions.map(|it| sql::predicate(filter.signal, text, it));
        format!(
            "SELECT {}, {part} AS part FROM {table} WHERE {} GROUP BY ALL",
            groups.format(", "),
            conditions.chain([format!("({times})")]).format(" AND "),
        )
    };
    let quantiles = QUANTILES.iter().join(", ");
    let (of_rollup, of_rows) = match partial {
        Partial::Count => ("toInt64(sum(Count))".into(), "toInt64(count())".into()),
        Partial::Digest => (
            format!("quantilesTDigestMergeState({quantiles})(Digest)"),
            format!("quantilesTDigestState({quantiles})(Duration)"),
        ),
    };
    let (text, all) = (rollup.text.unwrap_or(Text::Body), &filter.conditions);
    let mut parts = match &all[..] {
        // The rows without a word are all the rows, less those with it.
        [others @ .., Condition::Not(word)] if text == Text::Word => {
            let with = [others, std::slice::from_ref(word)].concat();
            vec![
                select(ROLLUPS[0].table, text, others, &of_rollup, &slots),
                select(rollup.table, text, &with, &format!("-{of_rollup}"), &slots),
            ]
        }
        _ => vec![select(rollup.table, text, all, &of_rollup, &slots)],
    };
    let rows = sql::table(filter.signal);
    parts.extend(ends.map(|ends| select(rows, Text::Body, all, &of_rows, &ends)));
    Some(format!("({})", parts.join(" UNION ALL ")))
}

/// Conditions for the slots and for the ends, if it has any. `None` if it has no whole slot.
fn tile(window: &Window, by: &[Group]) -> Option<(String, Option<String>)> {
    let divides = |grain: &i64| {
        by.iter()
            .all(|group| !matches!(group, Group::Time { millis } if millis % (grain * 1_000) != 0))
    };
    let (mut slots, mut rest) = (Vec::new(), vec![window.clone()]);
    for grain in GRAINS.into_iter().rev().filter(divides) {
        let length = grain * SECOND;
        for range in std::mem::take(&mut rest) {
            let whole = (range.start + length - 1) / length * length..range.end / length * length;
            if whole.is_empty() {
                rest.push(range);
                continue;
            }
            slots.push(format!("Grain = {grain} AND {}", sql::during(&whole)));
            let sides = [range.start..whole.start, whole.end..range.end];
            rest.extend(sides.into_iter().filter(|side| !side.is_empty()));
        }
    }
    let ends = (!rest.is_empty()).then(|| rest.iter().map(sql::during).join(" OR "));
    (!slots.is_empty()).then(|| (slots.join(" OR "), ends))
}

impl Rollup {
    const fn of_logs(table: &'static str, fields: &'static [Group], text: Option<Text>) -> Self {
        Self {
            table,
            signal: Signal::Logs,
            fields,
            text,
        }
    }

    const fn of_spans(table: &'static str, fields: &'static [Group]) -> Self {
        Self {
            signal: Signal::Spans,
            ..Self::of_logs(table, fields, None)
        }
    }

    fn holds(&self, filter: &Filter, by: &[Group]) -> bool {
        let texts = filter.conditions.iter().filter(|it| it.reads_body());
        self.signal == filter.signal
            && by.iter().all(|group| self.has(*group))
            && filter.conditions.iter().all(|it| self.can_test(it))
            && (self.text != Some(Text::Word) || texts.count() == 1)
    }

    fn has(&self, group: Group) -> bool {
        use Group::{Level, Service, Status, Time};
        matches!(group, Service | Level | Status | Time { .. }) || self.fields.contains(&group)
    }

    fn can_test(&self, condition: &Condition) -> bool {
        let can_find = |needle: &str| match self.text {
            Some(Text::Word) => needle.bytes().all(|byte| byte.is_ascii_alphabetic()),
            Some(Text::Pattern) => !needle.bytes().any(|byte| byte.is_ascii_digit()),
            _ => false,
        };
        match condition {
            Condition::Service(_)
            | Condition::Services(_)
            | Condition::Error
            | Condition::LevelAtLeast(_) => true,
            Condition::Host(_) => self.has(Group::Host),
            Condition::Has(attribute) => self.has(Group::Attribute(*attribute)),
            Condition::Is(group, _) => self.has(*group),
            Condition::StatusAtLeast(_) => self.has(STATUS),
            Condition::Word(word) => can_find(word),
            Condition::Phrase(phrase) => can_find(phrase),
            Condition::Not(condition) => self.can_test(condition),
            _ => false,
        }
    }
}
