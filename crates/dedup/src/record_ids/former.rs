//! The ids that release 0.1 gave to logs with a uid whose service comes from Kubernetes' attributes.
//!
//! They cover no service, so another deployment's log may have the same. Hence they are only asked about. Where
//! one is stored, equal rows decide.

use ahash::AHashMap;
use stratum_model::{Log, Origin, Value};

use super::{Identity, IdentityBuilder, PARTS_MAX};
use crate::{
    Id, IdKind, IdSet, Ids,
    ledger::{Fate, Ledger},
};

#[derive(Clone, Debug)]
pub(crate) struct FormerId {
    row: u32,
    id: Id,
    /// Enough of the log's present id to tell those of one request apart.
    name: u64,
}

impl IdentityBuilder {
    /// For the next row, which states its time, and has this `uid` and `name`.
    pub(super) fn add_former_id(&mut self, origin: &Origin, log: &Log, uid: &Value, name: u128) {
        let stated = self.hasher.service(origin);
        if self.block.origin.service != Some(stated) {
            let hash = self.hasher.log_with_uid(stated, uid, log);
            self.identity.former_ids.push(FormerId {
                row: self.accepted_records,
                id: Id::new(IdKind::Record, log.time, hash),
                name: name as u64,
            });
        }
    }
}

impl Identity {
    /// What to ask about beside the ids of these `requests`, if there are any and they fit in one call.
    pub fn former_ids(requests: &[&Self]) -> Option<Ids> {
        let mut ids = Ids::default();
        let all = requests.iter().flat_map(|it| &it.former_ids);
        ids[IdKind::Record] = IdSet::from_ids(all.map(|it| it.id));
        let own: usize = requests.iter().map(|it| it.parts.len()).sum();
        (!ids.is_empty() && own + ids.len() <= PARTS_MAX).then_some(ids)
    }

    pub(crate) fn rows_under_former_ids(&self, stored: &Ids) -> impl Iterator<Item = u32> {
        let all = self.former_ids.iter();
        all.filter(|it| stored[IdKind::Record].contains(it.id))
            .map(|it| it.row)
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
    #[should_panic(expected = "it has no former id")]
    fn known_issue_one_that_states_no_time_is_not_asked_about() {
        let request = decode(builder(), "uid@0", &[("k8s.deployment.name", "cart")]).0;
        Identity::former_ids(&[&request]).expect("it has no former id");
    }
}
