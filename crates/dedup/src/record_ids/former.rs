//! The ids that earlier releases gave to some logs with a uid, and that cover too little.
//!
//! That of release 0.1 covers no service that comes from Kubernetes' attributes, and that of release 0.4 no stated time
//! that the node has set aside. So another log may have the same. Hence they are only asked about. Where
//! one is stored, equal rows decide.

use stratum_model::{Log, Origin, Value};

use super::{Identity, IdentityBuilder, first_bytes, id};
use crate::{Id, IdKind, Ids, Item};

#[derive(Clone, Debug)]
pub(crate) struct FormerId {
    row: u32,
    id: Id,
    /// Release 0.1 sealed none.
    may_be_sealed: bool,
}

impl FormerId {
    fn kind(&self) -> IdKind {
        match self.id.is_timeless() {
            true => IdKind::Block,
            false => IdKind::Record,
        }
    }
}

impl IdentityBuilder {
    /// For the next row, which has this `uid`.
    pub(super) fn add_former_id(&mut self, origin: &Origin, log: &Log, uid: &Value) {
        let stated = self.hasher.service(origin);
        if self.block.origin.service != Some(stated) {
            let hash = self.hasher.log_with_uid(stated, uid, log);
            let time = (log.time != 0).then_some(log.time);
            self.identity.former_ids.push(FormerId {
                row: self.accepted_records,
                id: id(IdKind::Record, time, first_bytes(uid), hash),
                may_be_sealed: false,
            });
        }
    }

    /// For the last row, which had this `hash` without its time.
    pub(super) fn ask_about_former_id(&mut self, hash: u128, neighbourhood: u64) {
        let (row, ids) = (self.accepted_records - 1, &mut self.identity.former_ids);
        ids.pop_if(|it| it.row == row);
        ids.push(FormerId {
            row,
            id: Id::timeless(neighbourhood, hash),
            may_be_sealed: true,
        });
    }
}

impl Identity {
    /// Each form in which a `former` id may be stored.
    pub(super) fn forms_of_former(&self, former: &FormerId) -> impl Iterator<Item = (IdKind, Id)> {
        let is_sealed = former.may_be_sealed && self.unsealed.is_some();
        let sealed = is_sealed.then(|| self.stored_id(former.id));
        (sealed.into_iter().chain([former.id])).map(|id| (former.kind(), id))
    }

    /// That of a row, if it is `stored`.
    pub(crate) fn former_id_among(&self, at: usize, stored: &Ids) -> Option<Item> {
        let place = (self.former_ids).binary_search_by_key(&at, |it| it.row as usize);
        let former = &self.former_ids[place.ok()?];
        (self.forms_of_former(former)).find_map(|(kind, id)| stored[kind].get(id))
    }
}
