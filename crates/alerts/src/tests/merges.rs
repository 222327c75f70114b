//! Two owners have evaluated one group, each with the rows that it had. Unlike a seed, these depend on no timing.

use stratum_model::{SECOND, Tenant};

use super::*;
use crate::eval::{
    alert::Cause,
    memory::{Budget, Reservation},
    reading::Readings,
    replay::Replay,
    rule::Rule,
    state::{RuleState, State},
    table::{Row, Table},
};
use crate::notify::receipts::owed_to_alertmanager;

fn rule(hold: &str, revision: u64) -> Rule {
    let definition = with_defaults(json!({ "above": 0, "for": hold }));
    let mut rule = Rule::unsaved(
        Tenant::default(),
        serde_json::from_value(definition).unwrap(),
    );
    (rule.revision, rule.saved_at) = (revision, ORIGIN);
    rule
}

fn table(is_above: bool) -> Table {
    let row = Row {
        keys: [Some("cart".into())].into(),
        value: Some(is_above.into()),
        is_kept: true,
        is_kept_without_rows: true,
        ..Row::default()
    };
    Table {
        keys: vec!["service".into()],
        rows: vec![row],
        ..Table::default()
    }
}

/// By the numbers of their windows.
fn alerts_of(state: &RuleState) -> String {
    let number = |time: i64| ((time - ORIGIN) / (10 * SECOND)).to_string();
    let alerts = state.alerts().filter(|it| it.cause == Cause::Condition);
    let alerts = alerts.map(|it| {
        let end = it.ended.map(number).unwrap_or_default();
        format!("{}..{end}", number(it.began))
    });
    alerts.sorted().dedup().join(" ")
}

/// Each letter is a window, ten seconds after the last: `#` meets the condition, `.` does not, and `?` is deferred.
/// A copy that begins with spaces is a provisional one.
fn copy(rule: &Rule, windows: &str) -> State {
    let (mut state, mut memory) = (RuleState::default(), Reservation::new(Budget::new(1 << 20)));
    state.follow(rule, ORIGIN);
    state.author = windows.len() as u64;
    for (number, letter) in windows.chars().enumerate() {
        let end = ORIGIN + number as i64 * rule.every();
        let table = table(letter == '#');
        match letter {
            ' ' => (state.evaluated, state.provisional_after) = (end, Some(end)),
            '?' => state.defer(rule, end, end),
            _ => state.evaluate(
                rule,
                &Readings::new(&table, rule).of(rule),
                end,
                &mut memory,
            ),
        }
    }
    for alert in state.alerts_mut() {
        alert.confirm("chat", ORIGIN);
    }
    State {
        rules: [("busy".into(), state)].into(),
        ..State::default()
    }
}

/// It must not matter which owner merges.
#[track_caller]
fn check(hold: &str, copies: [&str; 2], expected: &str) {
    let rule = rule(hold, 1);
    for [own, theirs] in [copies, [copies[1], copies[0]]] {
        let mut state = copy(&rule, own);
        state.merge(copy(&rule, theirs), ORIGIN + 500 * SECOND);
        assert_eq!(alerts_of(&state.rules["busy"]), expected);
    }
}

#[test]
fn one_firing_keeps_its_earlier_start() {
    check("0s", [".##", "..###"], "1..");
}

#[test]
fn an_alert_is_not_lost_to_a_later_one_of_its_group() {
    check("0s", [".#", ".?.##"], "1..2 3..");
    check("0s", [".#", "...##"], "1..2 3..");
    check("20s", ["###", "..####"], "4..");
}

#[test]
fn an_alert_lasts_through_the_windows_in_which_the_other_copy_only_waited() {
    check("20s", ["###", "..##."], "2..4");
    check("20s", ["###", "..####."], "2..6 4..6");
    check("20s", ["###", "..##"], "2..");
}

#[test]
fn an_alert_goes_on_if_the_other_copy_has_deferred_all_later_windows() {
    check("0s", [".#", "..??"], "1..");
}

/// Its receivers have had the provisional copy's end, so it cannot wait for the windows between to be evaluated.
#[test]
fn an_alert_of_a_state_that_was_unreadable_lasts_until_its_group_is_known_to_be_healthy() {
    check("0s", ["##", "     ##."], "0..7 5..7");
    check("0s", ["##", "     ..##."], "0..5 7..9");
}

#[test]
fn a_provisional_copy_that_has_just_begun_ends_no_alert_of_an_older_one() {
    check("20s", [" ###", "      #"], "3..");
}

#[test]
fn late_rows_of_the_newest_window_fire_though_a_rival_has_raised_a_later_alert() {
    let (edited, end_of) = (rule("0s", 2), |it: i64| ORIGIN + it * 10 * SECOND);
    let mut state = copy(&edited, "...");
    state.merge(copy(&rule("0s", 1), "....#"), end_of(5));
    let live = state.rules.get_mut("busy").unwrap();
    let memory = &mut Reservation::new(Budget::new(1 << 20));
    // The first replay meets the rival's alert, and must leave the window to the second.
    for next in [3, 4] {
        let mut replay = Replay::default();
        replay.add(&edited, live, end_of(2));
        while let Some(end) = replay.next_window() {
            let table = table(end == end_of(2));
            replay.evaluate(
                &edited,
                &Readings::new(&table, &edited).of(&edited),
                end,
                memory,
            );
            replay.advance(&edited, live, end, end);
        }
        let table = table(next == 4);
        live.evaluate(
            &edited,
            &Readings::new(&table, &edited).of(&edited),
            end_of(next),
            memory,
        );
    }
    assert_eq!(alerts_of(live), "2..3 4..");
}

#[test]
fn no_end_is_repeated_while_a_rival_may_be_raising_the_next_alert() {
    let mut state = copy(&rule("0s", 1), "#.");
    let state = state.rules.get_mut("busy").unwrap();
    let receipt = state.ended[0].confirm("manager", ORIGIN);
    (receipt.has_end, receipt.repeat_until) = (true, Some(ORIGIN + 300 * SECOND));
    // The next window is due at second 30.
    for (second, repeats) in [(29, 1), (31, 0)] {
        let now = ORIGIN + second * SECOND;
        let notices = owed_to_alertmanager(state, "manager", true, now, now);
        assert_eq!(notices.len(), repeats);
    }
}

#[test]
fn a_new_owner_holds_an_alert_back_only_if_alertmanager_got_its_start_late() {
    // It fires from second 0 to 20, and its end is due at 30.
    for (confirmed, ends) in [(10, 1), (31, 0)] {
        let mut state = copy(&rule("0s", 1), "##.");
        let state = state.rules.get_mut("busy").unwrap();
        state.ended[0].confirm("manager", ORIGIN + confirmed * SECOND);
        let notices = owed_to_alertmanager(state, "manager", false, 0, ORIGIN + 35 * SECOND);
        assert_eq!(notices.len(), ends);
    }
}
