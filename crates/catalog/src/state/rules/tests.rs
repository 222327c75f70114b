use itertools::iproduct;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_model::{RetentionRule, SECOND};

use super::*;

const GRACE: u64 = 16;
/// The time at an uptime of zero, in seconds.
const START: u64 = 10_000;

/// Each rule is a level or a pattern of services, and seconds.
fn policy(rules: &[(&str, u64)]) -> RetentionPolicy {
    let rule = |&(query, seconds): &(&str, u64)| RetentionRule {
        tenant: None,
        signal: None,
        query: query.into(),
        selector: match query {
            "DEBUG" => Selector::Level(query.into()),
            _ => Selector::Service(query.split('*').map(Into::into).collect()),
        },
        retention: Duration::from_secs(seconds),
    };
    RetentionPolicy {
        default: Duration::from_secs(2000),
        rules: rules.iter().map(rule).collect(),
    }
}

/// Versions are a second apart, and can be read for five.
fn tick(history: &mut RuleHistory, second: u64) {
    let now = (
        (START + second) as Nanos * SECOND,
        Duration::from_secs(second),
    );
    let grace = Duration::from_secs(GRACE);
    history.raise_floors(now, (grace, Level::NEWEST), |_| Some(Nanos::MAX), |_, _| 0);
    let read_floors = [6, 5].map(|age| Version(second.saturating_sub(age)));
    history.forget(read_floors[1], 0);
    history.forget_covered(read_floors, 0);
}

/// The second before which these `expiries` cover such logs.
fn end(expiries: &[Expiry], (service, level): (&str, Option<&str>)) -> u64 {
    let own = expiries
        .iter()
        .filter(|it| it.selector.matches(service, level));
    own.map(|it| (it.before / SECOND) as u64).max().unwrap_or(0)
}

#[test]
fn a_rule_drops_its_rows_however_often_others_change() {
    for period in [1, 7, GRACE + 3] {
        let mut history = RuleHistory::default();
        for second in 1..300 * period {
            if second % period == 0 {
                let rules = [
                    (&*format!("noisy-{second}"), 100),
                    ("DEBUG", 100),
                    ("audit", 3000),
                ];
                let rules = if period > GRACE {
                    [(rules[0].0, 2500), rules[1], rules[2]]
                } else {
                    rules
                };
                assert!(history.change(policy(&rules), Version(second)), "{second}");
            }
            tick(&mut history, second);
            let dropped = history.dropped(&Tenant::default(), Signal::Logs);
            for (level, retention) in [(Some("DEBUG"), 100), (None, 2000)] {
                let due = START + second - retention - GRACE - 1;
                assert!(
                    second < 3 * GRACE || end(&dropped, ("shop", level)) >= due,
                    "{second}"
                );
            }
        }
        assert!(history.generations.len() < 64);
    }
}

#[test]
fn only_what_was_hidden_for_the_whole_grace_is_dropped_and_it_stays_hidden() {
    let (tenant, signal) = (&Tenant::default(), Signal::Logs);
    let kinds = Vec::from_iter(iproduct!(["a", "ab", "b", "c"], [Some("DEBUG"), None]));
    for seed in 0..100 {
        let (mut rng, mut history) = (SmallRng::seed_from_u64(seed), RuleHistory::default());
        let (mut rules, mut retentions, mut floors) =
            (Vec::new(), Vec::new(), vec![0; kinds.len()]);
        for second in 1..200 {
            while rng.random_ratio(1, 6) {
                if rng.random_range(0..5) < rules.len() {
                    rules.remove(rng.random_range(0..rules.len()));
                } else {
                    let query = ["a", "a*", "*b", "DEBUG"][rng.random_range(0..4)];
                    let seconds = [100, 500, 2000, 3000][rng.random_range(0..4)];
                    rules.insert(rng.random_range(0..=rules.len()), (query, seconds));
                }
                assert!(history.change(policy(&rules), Version(second)));
            }
            let current = policy(&rules);
            assert_eq!(history.policy(current.default), current);
            retentions.push(Vec::from_iter(kinds.iter().map(|kind| {
                let rule = current
                    .rules
                    .iter()
                    .find(|it| it.selector.matches(kind.0, kind.1));
                rule.map_or(current.default, |it| it.retention).as_secs()
            })));
            tick(&mut history, second);
            let hidden = history.hidden(tenant, signal, Some((START + second) as Nanos * SECOND));
            let of_store = START + second - current.longest().as_secs();
            for (at, &kind) in kinds.iter().enumerate() {
                let floor = end(&history.dropped(tenant, signal), kind);
                let lately = retentions.iter().rev().take(GRACE as usize + 1);
                let allowed = START + second - GRACE - lately.map(|it| it[at]).max().unwrap();
                assert!(
                    (floors[at]..=allowed.max(floors[at])).contains(&floor),
                    "seed {seed}"
                );
                assert!(end(&hidden, kind).max(of_store) >= floor, "seed {seed}");
                floors[at] = floor;
            }
        }
    }
}

#[test]
fn there_is_room_to_undo_a_change() {
    let mut history = RuleHistory::default();
    let shorten = |&it: &u64| history.change(policy(&[("a", 1000 - it)]), Version(it));
    assert!((64..200).contains(&(1..200).take_while(shorten).count()));
    assert!(history.change(policy(&[]), Version(200)));
}

#[test]
fn a_policy_of_the_last_release_loses_its_relations_and_spares_the_audit_trail() {
    let mut stored = policy(&[("-in_trace:(status:error)", 1), ("*", 5), ("under:x", 9)]);
    stored.rules[0].selector = Selector::Not(Selector::NONE.into());
    let mut history = RuleHistory {
        generations: vec![Generation::new(stored, Version(1)).into()],
    };
    let migrated = history.migrated().unwrap();
    assert_eq!(migrated, policy(&[("*", 5), ("under:x", 9)]));
    assert!(history.change(migrated, Version(2)));
    assert_eq!(history.migrated(), None);
    assert_eq!(
        history.hidden(&Tenant::of_audit_trail(), Signal::Logs, Some(Nanos::MAX)),
        []
    );
}

#[test]
fn no_migration_shortens_a_retention_or_drops_a_rule_for_the_trail() {
    let lengths = [3, 14, 2000, 3000];
    for (related, later, trail) in iproduct!(lengths, lengths, [2000, 3000]) {
        let mut stored = policy(&[("", trail), ("in_trace:(x)", related), ("DEBUG", later)]);
        stored.rules[0].tenant = Some(Tenant::of_audit_trail());
        (stored.rules[..2].iter_mut()).for_each(|it| it.selector = Selector::ALL);
        let generations = vec![Generation::new(stored.clone(), Version(1)).into()];
        let migrated = RuleHistory { generations }.migrated().unwrap();
        assert!(!migrated.may_shorten(&stored), "{stored:?}");
        assert_eq!(migrated.rules[0], stored.rules[0]);
        assert!(
            (migrated.rules.iter())
                .all(|it| !it.has_a_relation() || it.retention >= stored.default)
        );
    }
}
