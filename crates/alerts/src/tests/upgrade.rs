//! States that earlier releases have written.

use object_store::ObjectStoreExt;
use stratum_model::SECOND;

use super::*;
use crate::store::objects;

/// Release 0.2's name for the state of the world's default rule.
fn old_path() -> object_store::path::Path {
    let search = r#"["logs","| stats count() by service",false,[],30000000000,10000000000,10000000000,null]"#;
    format!(
        "alerts/default/{}.json",
        &blake3::hash(search.as_bytes()).to_hex()[..32]
    )
    .into()
}

fn old_key_of_webhook() -> String {
    blake3::hash(format!("Webhook {WEBHOOK}").as_bytes()).to_hex()[..8].into()
}

#[tokio::test(start_paused = true)]
async fn alerts_groups_and_queues_outlast_the_upgrade() {
    let world = World::new(&[("cart", -99..900), ("pay", 400..900)]);
    world.save("quiet", json!({ "below": 1 })).await;
    let alert = |service| {
        json!({
            "rule": "quiet", "cause": "condition", "labels": { "service": service }, "value": 0.0,
            "summary": "", "description": null, "link": "/", "began": ORIGIN, "ended": null,
        })
    };
    let series = ["pay", "mail"].map(|it| json!({ "labels": { "service": it }, "seen": ORIGIN, "breached": ORIGIN, "firing": alert(it) }));
    let state = json!({
        "evaluated": ORIGIN + 50 * SECOND,
        "rules": { "quiet": { "series": series, "failure": null } },
        "history": [alert("pay"), alert("mail")],
        "unsent": { old_key_of_webhook(): [alert("mail")] },
    });
    world
        .library()
        .objects()
        .put(&old_path(), state.to_string().into())
        .await
        .unwrap();
    world.until(100).await;
    let _nodes = ["a", "b"].map(|it| world.start(it));
    world.until(300).await;
    assert_eq!(world.managed(), ["mail", "pay"]);
    world.until(500).await;
    assert_eq!(world.heard(), ["firing quiet mail", "resolved quiet pay"]);
    assert!(
        !objects::list(&world.bucket)
            .await
            .unwrap()
            .contains_key(&old_path())
    );
}

/// Release 0.2's groups lack the labels that `fields` hides.
#[test]
fn a_group_that_now_has_more_labels_has_not_fallen_silent() {
    use crate::eval::{
        memory::{Budget, Reservation},
        reading::Readings,
        rule::Rule,
        state::RuleState,
        table::{Row, Table},
    };

    let definition = with_defaults(json!({ "below": 1 })).to_string();
    let rule = Rule::unsaved(
        Default::default(),
        serde_json::from_str(&definition).unwrap(),
    );
    let series = ["cart", "pay"].map(|it| json!({ "labels": { "service": it }, "seen": ORIGIN }));
    let mut state: RuleState = serde_json::from_value(json!({ "series": series })).unwrap();
    let row = Row {
        keys: ["cart", "eu"].map(|it| Some(it.into())).into(),
        value: Some(9.0),
        is_kept: true,
        skipped: 0,
        is_kept_without_rows: true,
    };
    let table = Table {
        snapshot: 0,
        muted: Vec::new(),
        trend: stratum_search::Trend::Rises,
        keys: vec!["service".into(), "zone".into()],
        measure: "count".into(),
        is_duration: false,
        finds_no_number: false,
        value_without_rows: Some(0.0),
        rows: vec![row],
    };
    let (readings, mut memory) = (
        Readings::new(&table, &rule),
        Reservation::new(Budget::new(1 << 20)),
    );
    state.evaluate(&rule, &readings.of(&rule), ORIGIN + SECOND, &mut memory);
    let firing = state.firing().map(|it| &it.labels["service"]);
    assert_eq!(Vec::from_iter(firing), ["pay"]);
}

#[test]
fn a_state_keeps_the_fields_that_nodes_of_the_last_release_read_and_write() {
    use crate::eval::state::RuleState;

    let windows = json!([{ "start": 10, "end": 20 }]);
    let kept = json!({ "edited": 30, "is_judged": true, "unjudged": windows, "put_off": windows });
    let mut theirs = kept.clone();
    theirs["gained_after"] = json!([[7, windows]]);
    theirs["verdicts"] = json!({ "ends": windows[0], "snapshot": 7 });
    theirs["census"] = json!({ "steps": { "from": 0, "to": 30, "length": 1 }, "counts": [1] });
    let state: RuleState = serde_json::from_value(theirs).unwrap();
    assert_eq!(
        [0, 10, 20, 30].map(|it| state.is_closed(it)),
        [true, false, true, false]
    );
    for (name, value) in kept.as_object().unwrap() {
        assert_eq!(json!(state)[name], *value);
    }
}
