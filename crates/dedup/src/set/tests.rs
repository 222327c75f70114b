use std::collections::BTreeSet;

use proptest::{
    collection::{btree_set, vec},
    prelude::*,
};
use stratum_wire::{decode, encode};

use super::*;

fn any_id() -> impl Strategy<Value = Id> {
    (
        prop_oneof![-3..3i64, Just(i64::MIN), Just(i64::MAX)],
        0..6u128,
    )
        .prop_map(|(time, half)| Id {
            time,
            hash: (half / 2) << 64 | (half % 2),
        })
}

fn set_of(ids: &BTreeSet<Id>) -> IdSet {
    let receipt = |id: &Id| Receipt {
        oldest_row: id.time / 2,
        newest_row: id.time,
        notes: Notes {
            stored_as: StoredAs::at(id.time / 3),
            has_holes: id.time % 5 == 0,
            revision: id.hash as u32,
            equal_rows: (id.hash >> 64) as u32,
            earlier: stratum_model::TimeRange::at(id.time / 4),
        },
    };
    ids.iter()
        .rev()
        .map(|id| (*id, Some(receipt(id))))
        .collect()
}

proptest! {
    #[test]
    fn answers_as_a_plain_set_does(
        a in btree_set(any_id(), 0..20), b in btree_set(any_id(), 0..20), from in any_id(), to in any_id(),
    ) {
        let (set_a, set_b) = (set_of(&a), set_of(&b));
        prop_assert!(set_a.matching(&set_b).into_iter().eq(set_of(&(&a & &b)).iter()));
        prop_assert_eq!(IdSet::from_sorted(IdSet::union([&set_a, &set_b])), set_of(&(&a | &b)));
        let bare = |ids: &BTreeSet<Id>| IdSet::from_iter(ids.iter().map(|&id| (id, None)));
        prop_assert_eq!(bare(&a).merged(&bare(&b)), bare(&(&a | &b)));
        prop_assert_eq!(set_a.merged(&set_b), set_of(&(&a | &b)));
        prop_assert_eq!(set_a.contains(from), a.contains(&from));
        prop_assert_eq!(set_a.has_any_in(from..=to), a.iter().any(|id| (from..=to).contains(id)));
    }

    #[test]
    fn merges_in_slices_as_a_plain_set_does(
        lists in vec(btree_set(any_id(), 0..30), 1..6), page_ids in 1..12usize, has_receipts: bool,
    ) {
        let items = |ids: &BTreeSet<Id>| {
            Vec::from_iter(set_of(ids).iter().map(|it| (it.0, it.1.filter(|_| has_receipts))))
        };
        // One that is lost is empty.
        let with_lost = |page: &[Item]| [IdSet::from_sorted(page.to_vec()), IdSet::default()];
        let pages = |ids| Vec::from_iter(items(ids).chunks(page_ids).flat_map(with_lost));
        let pages = Vec::from_iter(lists.iter().map(pages));
        let (mut newer, mut all) = (Union::of(pages[1..].iter().map(Vec::as_slice)), IdSet::default());
        if let Some(&last) = lists[0].last() {
            newer.through(last, &pages[0]).for_each(|it| all.append(&it, 0..it.len()));
            prop_assert_eq!(all.range().map(|it| *it.end()), Some(last));
        }
        newer.for_each(|it| all.append(&it, 0..it.len()));
        let expected = items(&lists.into_iter().flatten().collect());
        prop_assert_eq!(BTreeSet::from_iter(all.newest_rows()), expected.iter().map(newest_row).collect());
        prop_assert_eq!(all, IdSet::from_sorted(expected));
    }

    #[test]
    fn decodes_what_it_encodes_and_survives_damage(ids in btree_set(any_id(), 0..20), at: usize, byte: u8) {
        let ids = Ids::from_fn(|_| set_of(&ids));
        let mut bytes = encode(&ids);
        prop_assert_eq!(decode(&bytes), Ok(ids));
        bytes.insert(at % (bytes.len() + 1), byte);
        if let Ok(damaged) = decode::<Ids>(&bytes) {
            prop_assert!(damaged.iter().all(|(kind, id)| damaged[kind].contains(id)));
        }
    }
}
