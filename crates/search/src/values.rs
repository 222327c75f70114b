//! Lists and maps among the values that are counted for a field.

use std::{cmp::Reverse, collections::HashMap};

use itertools::Itertools;
use stratum_plan::{Member, for_each_leaf, members_of_value};

/// From a field's values, each with whether it is a list and with its count: how many rows have each value or member that starts with
/// `prefix`, in any case. The commonest come first.
pub fn count_members<'a>(
    values: impl Iterator<Item = (&'a str, bool, u64)>,
    prefix: &str,
) -> Vec<(String, u64)> {
    let (mut counts, prefix) = (HashMap::<_, u64>::new(), prefix.to_lowercase());
    for (value, is_list, rows) in values {
        let members = is_list.then(|| members_of_value(value, "")).into_iter();
        let mut members = Vec::from_iter(members.flatten().map(Member::text));
        members.extend(members.is_empty().then_some(value.into()));
        for member in members.into_iter().unique() {
            *counts.entry(member).or_default() += rows;
        }
    }
    let wanted = counts
        .into_iter()
        .filter(|it| it.0.to_lowercase().starts_with(&prefix));
    let sorted = wanted.map(|(value, rows)| (Reverse(rows), value)).sorted();
    sorted
        .map(|(rows, value)| (value.into_owned(), rows.0))
        .collect()
}

/// The fields within a list or a map that has this name, with their values, each pair once. Empty for
/// any other text.
pub fn leaves_of(name: &str, value: &str) -> Vec<(String, String)> {
    let mut leaves = Vec::new();
    for_each_leaf(name, value, &mut |path, member| {
        stratum_memory::checkpoint();
        leaves.push((path.to_owned(), member.text().into_owned()));
    });
    leaves.sort_unstable();
    leaves.dedup();
    leaves
}
