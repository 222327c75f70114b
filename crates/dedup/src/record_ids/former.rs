//! The ids that release 0.1 gave to logs with a uid whose service comes from Kubernetes' attributes.
//!
//! They cover no service, so another deployment's log may have the same. Hence they are only asked about. Where
//! one is stored, equal rows decide.

use ahash::AHashMap;
use stratum_model::{Log, Nanos, Origin, Value};

use super::{Identity, IdentityBuilder, PARTS_MAX, first_bytes, id};
use crate::{
    Id, IdKind, Ids, Item, Receipt,
    ledger::{Fate, Ledger},
};

#[derive(Clone, Debug)]
pub(crate) struct FormerId {
    row: u32,
    id: Id,
    /// Enough of the log's present id to tell those of one request apart.
    name: u64,
}

impl FormerId {
    fn kind(&self) -> IdKind {
        match self.id.is_timeless() {
            true => IdKind::Block,
            false => IdKind::Record,
        }
    }

    fn among(&self, stored: &Ids) -> Option<Item> {
        stored[self.kind()].get(self.id)
    }
}

impl IdentityBuilder {
    /// For the next row, which has this `uid` and `name`.
    pub(super) fn add_former_id(&mut self, origin: &Origin, log: &Log, uid: &Value, name: u128) {
        let stated = self.hasher.service(origin);
        if self.block.origin.service != Some(stated) {
            let hash = self.hasher.log_with_uid(stated, uid, log);
            let time = (log.time != 0).then_some(log.time);
            self.identity.former_ids.push(FormerId {
                row: self.accepted_records,
                id: id(IdKind::Record, time, first_bytes(uid), hash),
                name: name as u64,
            });
        }
    }
}

impl Identity {
    /// What to ask about beside the ids of these `requests`, if there are any and they fit in one call.
    pub fn former_ids(requests: &[&Self]) -> Option<Ids> {
        let ids = Ids::from_fn(|kind| {
            let all = requests.iter().flat_map(|it| &it.former_ids);
            let item = |it: &FormerId| (it.id, kind.has_receipts().then(Receipt::default));
            all.filter(|it| it.kind() == kind).map(item).collect()
        });
        let own: usize = requests.iter().map(|it| it.parts.len()).sum();
        (!ids.is_empty() && own + ids.len() <= PARTS_MAX).then_some(ids)
    }

    pub(crate) fn rows_under_former_ids(&self, stored: &Ids) -> impl Iterator<Item = u32> {
        let all = self.former_ids.iter();
        all.filter(|it| it.among(stored).is_some()).map(|it| it.row)
    }

    /// Those of them that state no time, each with that of its receipt, at which it is to be sought.
    pub fn times_under_former_ids(&self, stored: &Ids) -> impl Iterator<Item = (u32, Nanos)> {
        (self.former_ids.iter()).filter_map(|it| Some((it.row, it.among(stored)?.1?.newest_row)))
    }

    pub(crate) fn has_timeless_former_id(&self, row: u32) -> bool {
        let place = self.former_ids.binary_search_by_key(&row, |it| it.row);
        place.is_ok_and(|at| self.former_ids[at].id.is_timeless())
    }

    /// Each equal row stands for the id of one occurrence.
    pub(crate) fn claim_by_former_ids(&self, ledger: &mut Ledger) {
        let mut occurrences = AHashMap::new();
        for &FormerId { row, name, .. } in &self.former_ids {
            let block = (!self.has_idempotency_key).then(|| self.block_of(row as usize));
            let count = occurrences.entry((name, block)).or_insert(0);
            *count += 1;
            if *count <= self.stored_copies(row as usize) {
                ledger.claim_own_copy(row as usize, Fate::Retry);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        EqualRows, Known, Selection,
        record_ids::tests::{builder, decode},
    };

    #[test]
    fn a_log_of_release_0_1_is_known_to_its_own_deployment_alone() {
        let of = |name| decode(builder(), "!uid@6 uid@7", &[("k8s.deployment.name", name)]);
        let without_a_service = decode(builder(), "uid@7", &[]).0;
        let known = Known {
            stored: Ids::clone(&Selection::of(&[&without_a_service], &Ids::default()).ids),
            ..Known::default()
        };
        for (deployment, kept) in [("cart", Some(vec![false])), ("shop", None)] {
            let (mut request, [rows, _]) = of(deployment);
            assert!(
                Identity::former_ids(&[&request])
                    .unwrap()
                    .intersects(&known.stored)
            );
            assert_eq!(request.rows_to_find(&known), [0]);
            let mut equal = EqualRows::of(rows.iter().copied());
            equal.add(of("cart").1[0][0]);
            equal.note_in(&mut request, &[(0, rows[0])], known.horizon);
            assert_eq!(Selection::of(&[&request], &known.stored).kept_rows, [kept]);
        }
    }

    #[test]
    fn one_that_states_no_time_is_sought_at_that_of_its_receipt() {
        let without_a_service = decode(builder(), "uid@0", &[]).0;
        let known = Known {
            stored: Ids::clone(&Selection::of(&[&without_a_service], &Ids::default()).ids),
            ..Known::default()
        };
        let (mut request, [rows, _]) =
            decode(builder(), "uid@0", &[("k8s.deployment.name", "cart")]);
        assert!(
            Identity::former_ids(&[&request])
                .unwrap()
                .intersects(&known.stored)
        );
        assert_eq!(request.rows_to_find(&known), [0]);
        assert!(request.times_under_former_ids(&known.stored).eq([(0, 500)]));
        // As it is sought, since the stored try may have had an observed time.
        let own = rows[0].with_time_observed(true);
        let mut equal = EqualRows::of([own].into_iter());
        equal.add(rows[0]);
        equal.note_in(&mut request, &[(0, own)], known.horizon);
        assert_eq!(
            Selection::of(&[&request], &known.stored).kept_rows,
            [Some(vec![false])]
        );
    }
}
