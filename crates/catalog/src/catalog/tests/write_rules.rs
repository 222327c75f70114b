//! A tenant's masking, and the commits that were decoded by another.

use stratum_model::Masking;

use super::*;
use crate::{JudgedBy, Level, RuleChange};

fn cards() -> RuleChange {
    RuleChange::SetMasking(Masking {
        cards: true,
        ..Masking::default()
    })
}

#[tokio::test]
async fn once_the_masking_has_changed_no_commit_by_the_old_one_is_applied() {
    let (store, tenant) = (Store::in_memory(), Tenant::default());
    let leader = join(&store, Config::default()).await;
    let other = join(&store, Config::default()).await;
    let named_before = entry(&other, 0);
    leader.change_write_rules(&tenant, cards()).await.unwrap();
    let rules = other.confirmed_write_rules(&tenant).await.unwrap();
    assert!(rules.masking.cards);

    let is_applied = |outcome| matches!(outcome, Ok(CommitOutcome::Committed(_)));
    let stranger: Tenant = "stranger".parse().unwrap();
    for (number, (tenant, since, expected)) in (0..).zip([
        (&tenant, Version(0), false),
        (&tenant, rules.masking_since, true),
        (&stranger, Version(0), true),
    ]) {
        let judged_by = JudgedBy {
            purges: None,
            masking: Some((tenant.clone(), since)),
        };
        let file = (entry(&other, 0), judged_by.clone());
        let with_file = other.commit_judged(file, None, Arc::default(), false, || false);
        assert_eq!(is_applied(with_file.await), expected);
        let Entry { object, times, .. } = entry(&other, 0);
        let ids = requests(&[number], times.hull().max);
        let ids_alone = other.commit_ids_as(&object, ids, judged_by);
        assert_eq!(is_applied(ids_alone.await), expected);
    }
    let adopted = commit(&other, &named_before, &[]).await;
    assert_eq!(adopted, CommitOutcome::BelowFloor);

    leader.change_write_rules(&tenant, cards()).await.unwrap();
    assert_eq!(other.confirmed_write_rules(&tenant).await.unwrap(), rules);
}

#[tokio::test]
async fn masking_needs_the_level_at_which_every_node_masks() {
    let config = Config {
        new_store_level: Level::OLDEST_WRITTEN,
        ..Config::default()
    };
    let (catalog, tenant) = (join(&Store::in_memory(), config).await, Tenant::default());
    let refusal = catalog.change_write_rules(&tenant, cards()).await;
    assert!(refusal.unwrap_err().to_string().contains("stratum upgrade"));
}

/// As docs/access.md says to change it.
#[tokio::test]
async fn the_secret_of_masking_outlasts_a_change_of_the_clusters() {
    for new_store_level in [Level::OLDEST_WRITTEN, Level::NEWEST] {
        let config = Config {
            new_store_level,
            ..Config::default()
        };
        let store = Store::in_memory();
        let before = join(&store, config.clone()).await;
        before.upgrade().await.unwrap();

        let (bucket, path) = (store.raw(), "cluster/charter.json".into());
        let stored = bucket.get(&path).await.unwrap().bytes().await.unwrap();
        let mut manifest: serde_json::Value = serde_json::from_slice(&stored).unwrap();
        manifest["secret"] = "another".into();
        let edited = manifest.to_string().into();
        bucket.put(&path, edited).await.unwrap();
        let after = Catalog::start(store, config, CancellationToken::new()).await;
        assert_eq!(after.unwrap().masking_secret(), before.masking_secret());

        let other = join(&Store::in_memory(), Config::default()).await;
        assert_ne!(other.masking_secret(), before.masking_secret());
    }
}

#[tokio::test]
async fn no_tenants_rules_take_room_from_anothers() {
    let catalog = join(&Store::in_memory(), Config::default()).await;
    let masking = Masking {
        keys: (0..64).map(|it| format!("{it:0128}")).collect(),
        ..Masking::default()
    };
    let tenants = Vec::from_iter((0..20).map(|it| format!("team{it}").parse().unwrap()));
    for tenant in &tenants {
        let change = RuleChange::SetMasking(masking.clone());
        catalog.change_write_rules(tenant, change).await.unwrap();
    }
    for tenant in &tenants {
        assert_eq!(catalog.write_rules(tenant).await.unwrap().masking, masking);
    }
}

#[tokio::test]
async fn of_changes_that_replace_the_same_masking_one_is_applied() {
    let (store, tenant) = (Store::in_memory(), Tenant::default());
    let catalog = join(&store, Config::default()).await;
    let changes = (0..4).map(|number| {
        let change = RuleChange::SetMasking(Masking {
            keys: vec![format!("key{number}")],
            ..Masking::default()
        });
        catalog.change_write_rules_if(&tenant, change, |it| it.masking.is_off())
    });
    let outcomes = futures::future::try_join_all(changes).await.unwrap();
    assert_eq!(outcomes.into_iter().filter(|it| *it).count(), 1);
}
