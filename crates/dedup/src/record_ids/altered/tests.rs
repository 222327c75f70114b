use std::sync::Arc;

use stratum_model::{DAY, Signal, Tenant};

use super::*;
use crate::{Id, IdKind, Identity, Ids, Sealer};

const SENT_AT: Nanos = 20_000 * DAY + 1;
const ARRIVAL: Nanos = SENT_AT - 3 * DAY;

fn builder(key: Option<&[u8]>) -> IdentityBuilder {
    IdentityBuilder::new(&Tenant::default(), Signal::Logs, key)
}

/// How a node takes a log whose time is [`SENT_AT`].
#[derive(Clone, Copy)]
enum Try {
    Unmoved,
    Moved,
    MovedByRelease04,
}

fn identity(mut builder: IdentityBuilder, uid: Option<&'static str>, how: Try) -> Identity {
    let [stored, sent] = [0, SENT_AT].map(|time| Log {
        time,
        body: "paid".into(),
        attributes: Vec::from_iter(uid.map(|it| (UID_KEY.into(), it.into()))),
        ..Log::default()
    });
    let origin = Origin::default();
    builder.link_rows();
    match how {
        Try::Unmoved => builder.add_log(&origin, &sent, SENT_AT, Ok(())),
        Try::Moved => {
            builder.add_altered_log(&origin, [&stored, &sent], (ARRIVAL, ARRIVAL), Ok(()))
        }
        Try::MovedByRelease04 => builder.add_log(&origin, &stored, ARRIVAL, Ok(())),
    }
    builder.finish().unwrap()
}

fn timeless_names(identity: &Identity) -> Vec<Id> {
    identity.timeless_names().map(|it| it.1).collect()
}

#[test]
fn the_id_that_release_0_4_gave_a_moved_log_is_found_whether_or_not_it_was_sealed() {
    let masking = || {
        let mut builder = builder(None);
        builder.seal_with(Sealer::new(&[7; 32], &Tenant::default()));
        builder
    };
    let retry = identity(masking(), Some("u"), Try::Moved);
    let question = Identity::question(&[&retry], &Arc::default());
    for first in [builder(None), masking()] {
        let first = identity(first, Some("u"), Try::MovedByRelease04);
        let item = first.item(&first.parts[0]);
        assert!(question[IdKind::Block].contains(item.0));
        let mut stored = Ids::default();
        stored[IdKind::Block] = [item].into_iter().collect();
        assert_eq!(retry.former_id_among(0, &stored), Some(item));
    }
}

#[test]
fn a_moved_log_under_a_key_has_the_ids_that_release_0_4_gave_it() {
    let [first, retry] =
        [Try::MovedByRelease04, Try::Moved].map(|it| identity(builder(Some(b"k")), None, it));
    assert_eq!(retry.request, first.request);
    assert_eq!((retry.parts, retry.rows), (first.parts, first.rows));
}

#[test]
fn the_row_of_a_moved_log_under_a_key_can_give_its_id_back() {
    let moved = identity(builder(Some(b"k")), None, Try::Moved);
    assert_eq!(timeless_names(&moved).len(), 1);
    assert!(moved.has_record_names());
}

#[test]
#[should_panic(expected = "the tries have different ids")]
fn known_issue_a_keyed_log_without_a_uid_has_other_ids_once_it_is_not_moved() {
    let [first, retry] =
        [Try::Moved, Try::Unmoved].map(|it| identity(builder(Some(b"k")), None, it));
    assert_eq!(first.request, retry.request, "the tries have different ids");
}

#[test]
#[should_panic(expected = "its row keeps no id")]
fn known_issue_the_row_of_a_moved_log_without_a_uid_or_a_key_keeps_no_id() {
    let moved = identity(builder(None), None, Try::Moved);
    assert!(moved.has_record_names(), "its row keeps no id");
}
