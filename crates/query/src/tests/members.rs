//! Members of lists and maps: that no shortcut hides one, and that none costs a search that has none.

use stratum_model::{Kind, Signal, Tenant};

use super::{
    fixture::{Fixture, lines},
    records::member_test,
};
use crate::{Engine, tests::fixture::config};

const IDS: u64 = 200;

/// An hour of rows without lists, and then one with them. All are indexed and summarized.
async fn fixture(forgets_nested_keys: bool) -> Fixture {
    let mut fixture = Fixture {
        forgets_nested_keys,
        summarizes: true,
        rows_per_second: Some(1e6),
        ..Fixture::new(1).await
    };
    for (signal, hour) in itertools::iproduct!(Signal::ALL, 0..2) {
        fixture.nests = hour == 1;
        let minutes = 60 * hour..60 * hour + 60;
        let flushed = fixture.flush(signal, 10_000, minutes, IDS).await;
        fixture.merge(vec![flushed.into()], false).await;
    }
    for (signal, kind) in itertools::iproduct!(Signal::ALL, [Kind::Index, Kind::Summary]) {
        fixture
            .merge(fixture.entries(signal, kind).await, false)
            .await;
    }
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn indexes_and_summaries_hide_no_member_whoever_wrote_them() {
    for forgets_nested_keys in [false, true] {
        let mut fixture = fixture(forgets_nested_keys).await;
        let (plain, mut with_rows) = (fixture.plain(), 0);
        for signal in Signal::ALL.into_iter().cycle().take(60) {
            let (table, test) = (signal.name(), member_test(&mut fixture.random, signal, IDS));
            let plan = "coalesce(member_text(attributes, 'user.plan'), attributes['user.plan'])";
            for sql in [
                format!("SELECT service, count(*) FROM {table} WHERE {test} GROUP BY 1 ORDER BY 1"),
                format!(
                    "SELECT {plan}, count(*) FROM {table} WHERE ({test}) IS NOT TRUE GROUP BY 1 ORDER BY 1"
                ),
                format!(
                    "SELECT span_id FROM {table} WHERE {test} ORDER BY time DESC, span_id LIMIT 20"
                ),
            ] {
                let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
                assert_eq!(fixture.lines(&sql).await, expected, "{sql}");
                with_rows += usize::from(!expected.is_empty());
            }
        }
        assert!(with_rows > 150, "only {with_rows} queries matched anything");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_holds_no_list_costs_what_it_would_without_members() {
    let fixture = fixture(false).await;
    let cost = async |sql: String| {
        let cold = Engine::new(fixture.catalog.clone(), fixture.store.clone(), config());
        let answer = cold.sql(&Tenant::default(), Fixture::request(&sql)).await;
        let stats = answer.unwrap().stats;
        (stats.requests, stats.bytes_read, stats.files_read)
    };
    let first_hour = format!("time < {}", fixture.time(stratum_model::HOUR));
    // `version` and `code` hold lists in the second hour only, and `absent` never.
    for (key, value, range) in [
        ("version", "1.1", &*first_hour),
        ("code", "404", &first_hour),
        ("absent.key", "x", "true"),
    ] {
        let own = format!("attributes['{key}'] = '{value}' OR resource['{key}'] = '{value}'");
        let members = ["attributes", "resource"]
            .map(|map| format!("has_member({map}, '{key}', '=', '{value}')"));
        let count = |test: &str| format!("SELECT count(*) FROM logs WHERE {range} AND ({test})");
        let with_members = cost(count(&format!("{own} OR {}", members.join(" OR ")))).await;
        assert_eq!(with_members, cost(count(&own)).await, "{key}");
        assert_eq!(with_members.2, 0, "{key} was not counted from summaries");
    }
    let groups = |key| format!("SELECT {key}, count(*) FROM logs WHERE {first_hour} GROUP BY 1");
    assert_eq!(
        cost(groups(
            "coalesce(member_text(attributes, 'code'), attributes['code'])"
        ))
        .await,
        cost(groups("attributes['code']")).await
    );
}
