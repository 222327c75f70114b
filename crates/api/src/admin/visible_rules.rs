//! The retention rules as someone sees them who is limited to some services.
//!
//! They get every rule that can apply to their records, and no other service's name. So a rule that
//! names others too is restated for theirs alone.

use itertools::Itertools;
use stratum_model::{RetentionRule, Selector};
use stratum_search::spell_value;

/// `None` if it applies to none of the `own` services, in whose names `*` stands for any text.
pub fn as_seen_by(own: &[String], rule: RetentionRule) -> Option<RetentionRule> {
    match narrowed(&rule.selector, own) {
        // A relation's own terms are in its text alone.
        selector if selector == rule.selector && !rule.has_a_relation() => Some(rule),
        selector if selector == Selector::NONE => None,
        selector => Some(RetentionRule {
            query: spell(&selector),
            selector,
            ..rule
        }),
    }
}

/// Picks the same rows of the `own` services.
fn narrowed(selector: &Selector, own: &[String]) -> Selector {
    let each = |parts: &[Selector]| Vec::from_iter(parts.iter().map(|it| narrowed(it, own)));
    match selector {
        Selector::And(parts) => joined(each(parts), Selector::And, Selector::NONE),
        Selector::Or(parts) => joined(each(parts), Selector::Or, Selector::ALL),
        Selector::Not(part) => match narrowed(part, own) {
            part if part == Selector::ALL => Selector::NONE,
            part if part == Selector::NONE => Selector::ALL,
            part => Selector::Not(part.into()),
        },
        Selector::Service(pieces) if !own.iter().any(|it| overlaps(pieces, it)) => Selector::NONE,
        Selector::Service(_) | Selector::Level(_) => selector.clone(),
    }
}

/// Without the parts that change nothing. One that is `decisive` stands for all.
fn joined(
    mut parts: Vec<Selector>,
    join: fn(Vec<Selector>) -> Selector,
    decisive: Selector,
) -> Selector {
    parts.retain(|it| *it != join(Vec::new()));
    match parts.contains(&decisive) {
        true => decisive,
        false => join(parts),
    }
}

/// Whether some name is made of the `pieces` and matches the `pattern` too.
fn overlaps(pieces: &[String], pattern: &str) -> bool {
    let others = Vec::from_iter(pattern.split('*').map(String::from));
    match (pieces, &others[..]) {
        ([name], wild) | (wild, [name]) => Selector::Service(wild.to_vec()).matches(name, None),
        ([start, .., end], [other_start, .., other_end]) => {
            (start.starts_with(other_start) || other_start.starts_with(start))
                && (end.ends_with(other_end) || other_end.ends_with(end))
        }
        _ => false,
    }
}

fn spell(selector: &Selector) -> String {
    let operand = |part: &Selector| match part {
        Selector::Service(_) | Selector::Level(_) => spell(part),
        _ => format!("({})", spell(part)),
    };
    match selector {
        Selector::And(parts) => parts.iter().map(operand).join(" "),
        Selector::Or(parts) => parts.iter().map(operand).join(" OR "),
        Selector::Not(part) => format!("-{}", operand(part)),
        Selector::Service(pieces) => match &pieces[..] {
            [name] => format!("service:{}", spell_value(name)),
            _ => format!("service:{}", pieces.join("*")),
        },
        Selector::Level(name) => format!("level:{}", name.to_lowercase()),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stratum_model::Signal;
    use stratum_search::Search;

    use super::*;

    #[track_caller]
    fn check(query: &str, seen: Option<&str>) {
        let search = Search::for_removal(Signal::Logs, query, false).unwrap();
        let rule = RetentionRule {
            tenant: None,
            signal: None,
            query: query.into(),
            selector: search.predicate().as_selector().unwrap(),
            retention: Duration::ZERO,
        };
        let rule = as_seen_by(&["cart".into(), "pay-*".into()], rule);
        assert_eq!(rule.map(|it| it.query).as_deref(), seen);
    }

    #[test]
    fn a_relation_of_the_last_release_is_not_shown() {
        let rule = RetentionRule {
            tenant: None,
            signal: None,
            query: "in_trace:(service:ledger)".into(),
            selector: Selector::ALL,
            retention: Duration::ZERO,
        };
        assert_eq!(as_seen_by(&["cart".into()], rule).unwrap().query, "");
    }

    #[test]
    fn a_limited_caller_sees_the_rules_that_apply_and_no_other_name() {
        for query in [
            "level<=info",
            "service:c*",
            "service:pay-eu",
            "service:*-db",
        ] {
            check(query, Some(query));
        }
        check("service:ledger", None);
        check("service:audit-* level:debug", None);
        check("service:(cart OR ledger)", Some("service:cart"));
        check("-service:ledger level:debug", Some("level:debug"));
        check("-service:ledger", Some(""));
    }
}
