//! What receivers hear.

use stratum_model::SECOND;

use super::*;

#[tokio::test(start_paused = true)]
async fn alertmanager_holds_a_late_alert_for_its_length_and_then_hears_its_end() {
    let faults: [fn(&mut Conditions); 3] = [
        |it| it.is_stale = true,
        |it| it.receivers_are_down = true,
        |it| it.replies_are_lost = true,
    ];
    for (fault, (seconds, held)) in
        faults
            .into_iter()
            .cartesian_product([(5, 60), (100, 120), (700, 360)])
    {
        let world = World::new(&[("cart", 100..100 + seconds)]);
        world.save("busy", json!({ "above": 0 })).await;
        let _node = world.start("a");
        world.at(50, fault).await;
        world.at(1000, |it| *it = Conditions::default()).await;
        world.until(1400).await;
        let periods = world.managed_periods().into_iter();
        let (_, periods) = periods
            .filter(|it| it.0["service"] == "cart")
            .exactly_one()
            .unwrap();
        let end = (periods[0].end - ORIGIN) / SECOND - 1000;
        assert!(
            periods.len() == 1 && (held..held + 10).contains(&end),
            "{seconds} s: {end}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_an_owner_lacked_or_that_was_misspelt_hears_all() {
    let missing: [&[_]; 2] = [&[], &["http://chat.test/misspelt"]];
    for urls in missing {
        let world = World::new(&[
            ("before", 0..20),
            ("brief", 150..170),
            ("lasting", 200..900),
        ]);
        world.at(0, |it| it.receivers_are_down = true).await;
        world.save("busy", json!({ "above": 1 })).await;
        for (urls, until) in [(&[WEBHOOK][..], 100), (urls, 300)] {
            let _node = world.start_with("a", 1 << 20, urls);
            world.until(until).await;
        }
        world.at(301, |it| it.receivers_are_down = false).await;
        let _node = world.start("a");
        world.until(330).await;
        let expected = "firing busy before, resolved busy before, firing busy brief, resolved busy brief, firing busy lasting";
        assert_eq!(world.heard().join(", "), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_too_large_is_made_smaller() {
    for bytes_max in [5000, 1000] {
        let world = World::new(&["a", "b", "c", "d", "e"].map(|it| (it, 0..900)));
        world
            .at(0, |it| it.request_bytes_max = Some(bytes_max))
            .await;
        world
            .save(
                "busy",
                json!({ "above": 1, "description": "d".repeat(2000) }),
            )
            .await;
        let _node = world.start("a");
        world.until(40).await;
        assert_eq!((world.heard().len(), world.managed().len()), (5, 5));
    }
}

#[tokio::test(start_paused = true)]
async fn a_webhook_that_was_down_hears_every_one_of_many_firings() {
    let burst = |number: i64| {
        (
            &*number.to_string().leak(),
            number % 3 * 50..number % 3 * 50 + 1,
        )
    };
    let world = World::new(&(0..10_500).map(burst).collect_vec());
    world.at(0, |it| it.receivers_are_down = true).await;
    world.save("busy", json!({ "above": 0 })).await;
    let _node = world.start_with("a", 64 << 20, &[WEBHOOK]);
    world.at(170, |it| it.receivers_are_down = false).await;
    world.until(190).await;
    assert_eq!(world.heard().iter().unique().count(), 21_000);
}

#[tokio::test(start_paused = true)]
async fn no_label_is_empty_and_a_field_replaces_none_of_the_rules() {
    let world = World::new(&["", "(empty)", "shop"].map(|it| (it, 0..900)));
    world
        .save(
            "busy",
            json!({ "above": 1, "labels": { "service": "shop" } }),
        )
        .await;
    let _node = world.start("a");
    world.until(40).await;
    assert_eq!(world.managed(), ["shop"; 3]);
    assert_eq!(
        world
            .managed_by("field_service")
            .iter()
            .filter(|it| !it.is_empty())
            .unique()
            .count(),
        3
    );
}
