//! At every step of a purge, and under retention rules, each answer is that of a store which never had
//! the removed rows. A real compactor does the removing.

use std::{sync::Arc, time::Duration};

use datafusion::prelude::SessionContext;
use itertools::iproduct;
use stratum_catalog::{Catalog, Claim, Snapshot};
use stratum_compact::Compactor;
use stratum_model::{
    DAY, Entry, Kind, MINUTE, PurgeState, RetentionPolicy, RetentionRule, Selector, Signal, Tenant,
    TimeRange,
};
use stratum_plan::{Comparison, Fixed, Output, Pattern, Predicate, ScanRequest};
use stratum_store::Store;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    fixture::{Fixture, config},
    random::{compare, query},
    records::trace_id,
};
use crate::Engine;

/// Its rows are summarized, but for one file of each signal. None lies between minutes 100 and 200.
/// Only the third of the `files` that are merged has later ones.
pub async fn store_with_grace(seed: u64, grace: Duration, files: usize) -> Fixture {
    let (store, mut settings) = (Store::in_memory(), stratum_catalog::Config::default());
    settings.new_store.grace = grace;
    let catalog = Catalog::start(store.clone(), settings, CancellationToken::new())
        .await
        .unwrap();
    catalog.ready().await;
    let engine = Engine::new(catalog.clone(), store.clone(), config());
    let mut fixture = Fixture {
        engine,
        catalog,
        store,
        summarizes: true,
        ..Fixture::new(seed).await
    };
    fixture.rows_per_second = Some([1e6, 20.0][seed as usize % 2]);
    for signal in Signal::ALL {
        for minutes in [0..60, 30..100, 200..240].into_iter().take(files) {
            fixture.flush(signal, 8000, minutes, 200).await;
        }
        fixture
            .merge(fixture.entries(signal, Kind::Data).await, true)
            .await;
        fixture.flush(signal, 500, 50..90, 200).await;
    }
    fixture
}

pub fn start_compactor(fixture: &Fixture) -> DropGuard {
    let (config, cancel) = (
        stratum_compact::Config {
            memory_bytes: 1 << 30,
            cores: 2,
        },
        CancellationToken::new(),
    );
    tokio::spawn(
        Compactor::new(
            fixture.catalog.clone(),
            fixture.store.clone(),
            config,
            |_, _, _| Default::default(),
        )
        .run(cancel.clone()),
    );
    cancel.drop_guard()
}

fn objects(snapshot: &Snapshot) -> impl Iterator<Item = Arc<Entry>> {
    iproduct!(Signal::ALL, Kind::ALL)
        .flat_map(|it| snapshot.entries(&Tenant::default(), it.0, it.1, TimeRange::ALL))
}

/// Keeps compactors from replacing the derived objects that there are now.
async fn hold_derived_objects(fixture: &Fixture) -> Claim {
    let snapshot = fixture.catalog.snapshot(None).await.unwrap();
    let derived = Vec::from_iter(objects(&snapshot).filter(|it| it.object.kind != Kind::Data));
    loop {
        if let Some(claim) = fixture.catalog.claim(derived.clone()).await {
            return claim;
        }
    }
}

pub async fn until(fixture: &Fixture, what: &str, holds: impl Fn(&Snapshot) -> bool) {
    for _ in 0..6000 {
        if holds(&fixture.catalog.snapshot(None).await.unwrap()) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    panic!("waited in vain until {what}");
}

pub async fn remove(plain: &SessionContext, signal: Signal, condition: impl std::fmt::Display) {
    let kept = format!(
        "SELECT * FROM {} WHERE ({condition}) IS NOT TRUE",
        signal.name()
    );
    let kept = plain.sql(&kept).await.unwrap().cache().await.unwrap();
    plain.deregister_table(signal.name()).unwrap();
    plain
        .register_table(signal.name(), kept.into_view())
        .unwrap();
}

async fn compare_many(fixture: &mut Fixture, plain: &SessionContext) {
    for sql in [
        "SELECT service, level, count(*) FROM logs GROUP BY 1, 2 ORDER BY 1, 2",
        "SELECT count(*) FROM logs WHERE has_token(body, 'declined')",
        "SELECT time FROM logs WHERE has_token(body, 'declined') ORDER BY time DESC LIMIT 20",
        "SELECT host, count(*) FROM spans GROUP BY 1 ORDER BY 1",
        "SELECT duration_ns FROM spans ORDER BY duration_ns DESC LIMIT 20",
    ] {
        assert!(compare(fixture, plain, sql).await, "{sql}");
    }
    for _ in 0..60 {
        let sql = query(fixture);
        compare(fixture, plain, &sql).await;
    }
}

pub async fn begin_purge(fixture: &Fixture, signal: Signal, predicate: Predicate) {
    let tenant = &Tenant::default();
    let request = ScanRequest::new(signal, TimeRange::ALL, predicate, Output::Rows(Vec::new()));
    let found = fixture.engine.find_to_purge(
        tenant,
        request,
        crate::QueryOptions {
            timeout: Duration::MAX,
            ..Default::default()
        },
        Some(|writer, _, rows| {
            rows.iter()
                .for_each(|row| writer.add(row, Default::default(), Default::default()))
        }),
    );
    let matches = found.await.unwrap().value;
    assert!(
        fixture
            .engine
            .begin_purge(tenant, matches)
            .await
            .unwrap()
            .rows
            > 0
    );
}

pub async fn until_removed(fixture: &Fixture) {
    until(fixture, "they are removed", |it| {
        it.all_purges()
            .all(|it| it.purge_state() != Some(PurgeState::Running))
    })
    .await;
}

async fn check_purges(seed: u64) {
    let mut fixture = store_with_grace(seed, Duration::from_secs(4), 3).await;
    let (plain, held) = (fixture.plain(), hold_derived_objects(&fixture).await);
    let _compactors = [(); 2].map(|()| start_compactor(&fixture));
    let declined = Predicate::Matches(Fixed::Body.into(), Pattern::Tokens("declined".into()));
    let is_late = Predicate::Compare(
        Fixed::Time.into(),
        Comparison::Above,
        (fixture.start + 45 * MINUTE).into(),
    );
    let rounds = [
        vec![
            (Signal::Logs, Predicate::all([declined, is_late])),
            (
                Signal::Spans,
                Predicate::equals(Fixed::TraceId, trace_id(3).to_string()),
            ),
        ],
        vec![
            (Signal::Logs, Predicate::equals(Fixed::Host, "cart-1")),
            (Signal::Logs, Predicate::equals(Fixed::Service, "cart")),
            (
                Signal::Spans,
                Predicate::Compare(Fixed::Duration.into(), Comparison::Above, 50_000_000.into()),
            ),
        ],
    ];
    for purges in rounds {
        for (signal, predicate) in purges {
            remove(&plain, signal, &predicate).await;
            begin_purge(&fixture, signal, predicate).await;
        }
        until_removed(&fixture).await;
        compare_many(&mut fixture, &plain).await;
    }
    drop(held);
    let is_unlisted = |it: &Arc<Entry>| matches!(it.purge_state(), Some(PurgeState::Unlisted(_)));
    until(&fixture, "they are unlisted", |it| {
        it.all_purges().all(is_unlisted)
    })
    .await;
    let snapshot = fixture.catalog.snapshot(None).await.unwrap();
    assert!(objects(&snapshot).all(|it| it.stale_region().is_none()));
    compare_many(&mut fixture, &plain).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_counts_a_purged_row() {
    tokio::task::JoinSet::from_iter([0, 1].map(check_purges))
        .join_all()
        .await;
}

/// Those that `selector` picks have expired, if they are from before the gap.
#[tokio::test(flavor = "multi_thread")]
async fn flushed_files_in_the_window_do_not_stand_in_for_a_purged_one() {
    let mut fixture = Fixture::new(1).await;
    // Ahead of the clock, so that they are recent however slowly the test runs.
    fixture.start += 3 * stratum_model::DAY;
    for minute in 0..10 {
        fixture
            .flush(Signal::Logs, 300, minute..minute + 1, 200)
            .await;
    }
    fixture.fan_out_with(
        [],
        crate::Config {
            window_bytes: 1 << 30,
            ..config()
        },
    );
    let (plain, start) = (fixture.plain(), fixture.time(0));
    let sql =
        format!("SELECT host, count(*) FROM logs WHERE time >= {start} GROUP BY 1 ORDER BY 1");
    assert!(compare(&fixture, &plain, &sql).await);
    fixture
        .merge(fixture.entries(Signal::Logs, Kind::Data).await, false)
        .await;
    assert!(compare(&fixture, &plain, &sql).await);

    let predicate = Predicate::equals(Fixed::Host, "cart-1");
    remove(&plain, Signal::Logs, &predicate).await;
    begin_purge(&fixture, Signal::Logs, predicate).await;
    let _compactor = start_compactor(&fixture);
    until_removed(&fixture).await;
    assert!(compare(&fixture, &plain, &sql).await);
}

fn policy(fixture: &Fixture, selector: &Selector) -> RetentionPolicy {
    let age = fixture.catalog.clock().unwrap().now - fixture.start - 110 * MINUTE;
    let rule = |selector: Selector, age: i64| RetentionRule {
        tenant: None,
        signal: None,
        query: String::new(),
        selector,
        retention: Duration::from_nanos(age as u64),
    };
    let spared = Selector::Service(vec!["auth".into()]);
    RetentionPolicy {
        default: Duration::from_hours(240),
        rules: vec![rule(spared, 365 * DAY), rule(selector.clone(), age)],
    }
}

pub async fn expire(fixture: &Fixture, plain: &SessionContext, selector: &Selector, sql: &str) {
    fixture
        .catalog
        .set_retention_policy(policy(fixture, selector))
        .await
        .unwrap();
    for signal in Signal::ALL
        .into_iter()
        .take(if selector.names_a_level() { 1 } else { 2 })
    {
        remove(
            plain,
            signal,
            format!(
                "{sql} AND service != 'auth' AND time < {}",
                fixture.time(110 * MINUTE)
            ),
        )
        .await;
    }
}

pub async fn remove_rules(fixture: &Fixture) {
    let none = RetentionPolicy {
        rules: Vec::new(),
        ..policy(fixture, &Selector::ALL)
    };
    fixture.catalog.set_retention_policy(none).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_hides_rows_at_once_and_can_be_undone_within_the_grace() {
    let mut fixture = store_with_grace(2, Duration::from_hours(1), 3).await;
    let (plain, _compactor) = (fixture.plain(), start_compactor(&fixture));
    expire(
        &fixture,
        &plain,
        &Selector::Service(vec!["a".into(), String::new()]),
        "service LIKE 'a%'",
    )
    .await;
    compare_many(&mut fixture, &plain).await;
    remove_rules(&fixture).await;
    let plain = fixture.plain();
    compare_many(&mut fixture, &plain).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_the_grace_a_rule_has_removed_its_rows_for_good() {
    // A file waits for all the others that share its summaries, so none of those may be younger.
    let mut fixture = store_with_grace(4, Duration::from_secs(1), 2).await;
    let (plain, held) = (fixture.plain(), hold_derived_objects(&fixture).await);
    expire(
        &fixture,
        &plain,
        &Selector::Not(Selector::Level("ERROR".into()).into()),
        "(level = 'ERROR') IS NOT TRUE",
    )
    .await;
    // So the file that is not merged yet is sorted into classes, and the others are rewritten.
    let _compactor = start_compactor(&fixture);
    let rows = plain.table("logs").await.unwrap().count().await.unwrap() as u64;
    until(&fixture, "files have only the others", |it| {
        it.totals_of(&Tenant::default(), Signal::Logs, Kind::Data)
            .rows
            <= rows
    })
    .await;
    compare_many(&mut fixture, &plain).await;
    remove_rules(&fixture).await;
    compare_many(&mut fixture, &plain).await;
    drop(held);
    until(&fixture, "all is derived again", |it| {
        objects(it).all(|it| it.rederiving.is_none())
    })
    .await;
    compare_many(&mut fixture, &plain).await;
}
