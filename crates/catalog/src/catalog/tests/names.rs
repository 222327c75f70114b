//! The version and the tag in a new file's name.

use super::*;
use crate::{Revision, node::Contact, provenance::file_unique};

/// No heartbeat comes between these commits.
#[tokio::test(start_paused = true)]
async fn a_file_is_named_by_the_version_of_its_nodes_last_commit() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    for number in 0..5 {
        let outcome = commit(&catalog, &entry(&catalog, 0), &[number]).await;
        let CommitOutcome::Committed(committed) = outcome else {
            panic!("{outcome:?}");
        };
        assert!(entry(&catalog, 0).object.began >= committed.version());
    }
}

/// Such a name in a restored store would keep it from starting.
#[tokio::test(start_paused = true)]
async fn a_file_is_not_named_by_a_commit_that_a_restore_may_have_undone() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    let mut contact = catalog.link.contact.read(|it| *it);
    let heard = contact.latest.unwrap();
    let (version, term) = (heard.heartbeat.version, heard.heartbeat.term);
    let applied = Revision {
        version: Version(version.0 + 5),
        epoch: term,
    };
    let named = |contact: &Contact| contact.revision().map(|it| it.version);
    contact.note_applied(applied);
    assert_eq!(contact.revision(), Some(applied));

    contact.failing_since = Some(heard.answered);
    assert_eq!(named(&contact), Some(version));

    contact.failing_since = None;
    contact.latest.as_mut().unwrap().heartbeat.term ^= 1;
    assert_eq!(named(&contact), Some(version));
    // The old leader's reply comes late.
    contact.note_applied(applied);
    assert_eq!(named(&contact), Some(version));
}

/// Another term has begun at the same address, and no heartbeat has told of it yet.
#[tokio::test(start_paused = true)]
async fn a_name_has_the_tag_of_the_leader_that_applied_its_version() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    let term = catalog.link.contact.update(|contact| {
        let heartbeat = &mut contact.latest.as_mut().unwrap().heartbeat;
        let term = heartbeat.term;
        heartbeat.term ^= 1;
        term
    });
    let outcome = commit(&catalog, &entry(&catalog, 0), &[0]).await;
    let CommitOutcome::Committed(committed) = outcome else {
        panic!("{outcome:?}");
    };
    let heard = catalog.link.contact.read(|it| it.latest.unwrap());
    assert_eq!(heard.heartbeat.term, term, "its ticket is another leader's");
    let name = entry(&catalog, 0).object;
    assert_eq!(name.began, committed.version());
    assert_eq!(name.unique & file_unique(u64::MAX, 0), file_unique(term, 0));
}

/// Drawn at random, some eight pairs of them would be equal.
#[tokio::test(start_paused = true)]
async fn no_two_names_of_one_version_are_equal() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    let mut names = Vec::new();
    for _ in 0..16 {
        catalog.snapshot(None).await.unwrap();
        let name = |_| catalog.new_object(&Tenant::default(), Kind::Data).unwrap();
        names.extend((0..1 << 18).map(name).map(|it| it.unique));
    }
    names.sort_unstable();
    assert!(names.windows(2).all(|it| it[0] != it[1]));
}

/// A leader of release 0.3 gives tickets for its predecessor's last version.
#[tokio::test(start_paused = true)]
async fn equal_tickets_of_two_leaders_give_different_names() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    commit(&catalog, &entry(&catalog, 0), &[0]).await;
    catalog.snapshot(None).await.unwrap();
    let name = |_| catalog.new_object(&Tenant::default(), Kind::Data).unwrap();
    let first = name(0);
    catalog.link.contact.update(|it| {
        let mut heartbeat = it.latest.unwrap().heartbeat;
        heartbeat.term ^= 1;
        it.ticket = crate::naming::Ticket::of(&heartbeat);
    });
    assert!((0..1 << 18).map(name).all(|it| it != first));
}
