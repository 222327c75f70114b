//! Names the mutes that may have thinned a window, since they can both raise an alert and end one.

use itertools::Itertools;
use stratum_saved::Labels;

use super::{
    labels::label_value,
    rule::Rule,
    table::{Mute, Table},
};

/// Of one summary.
const NAMED_MAX: usize = 3;

/// Those of the `table` that concern a rule, which may share it with other services' rules.
pub fn mutes_of<'t>(rule: &Rule, table: &'t Table) -> impl Iterator<Item = &'t Mute> {
    let own = rule.of_service.as_ref();
    (table.muted.iter()).filter(move |it| own.is_none_or(|own| own.service == it.service))
}

/// Such as `while the logs of cart up to info were muted`, if a mute concerns this `group`.
pub fn while_muted(rule: &Rule, table: &Table, group: &Labels) -> Option<String> {
    let service = rule.service_label().and_then(|it| group.get(it));
    let own = mutes_of(rule, table)
        .filter(|it| service.is_none_or(|own| **own == *label_value(&it.service)));
    let names = own.map(|it| match &it.level {
        Some(level) => format!("{} up to {level}", label_value(&it.service)),
        None => label_value(&it.service).into(),
    });
    let mut names = names.unique().take(NAMED_MAX + 1).collect_vec();
    if let Some(last) = names.get_mut(NAMED_MAX) {
        *last = "others".into();
    }
    (!names.is_empty()).then(|| format!("while the logs of {} were muted", names.join(" and ")))
}
