//! Asks for the receipts of whole requests, before any of their other ids.
//!
//! A registrar's filter rules out a new id, but each stored one costs a page, and at the design load the cache has the
//! pages of only a few seconds. A request's ids are scattered among all others of their second, so an older retry would
//! read hundreds of pages. The one id of the whole request settles an unchanged retry.

use stratum_catalog::Holder;
use stratum_dedup::{IdKind, Ids, Receipt, Selection};
use stratum_model::{Nanos, SECOND, Tenant};

use super::{ASK_TIMEOUT, Flusher, Member};
use crate::{retry_check::is_narrow, row_finder::Answer};

/// Newer ids are in the registrars' memory, even at the design load. So a sender that keeps up pays no round trip.
const FRESH_AGE_MAX: Nanos = 5 * SECOND;
/// The ids of a smaller request cost few pages.
const LARGE_ROWS_MIN: usize = 64;

impl Flusher {
    /// Takes from the `batch` the members whose receipts show that they have nothing to commit. `None` if there are
    /// none, or if the question fails, since the next one has the same ids.
    pub(super) async fn take_settled(
        &self,
        tenant: &Tenant,
        holder: &Holder,
        batch: &mut Vec<Member>,
    ) -> Option<(Vec<Member>, Answer)> {
        let fresh_from = self.catalog.clock().ok()?.now.saturating_sub(FRESH_AGE_MAX);
        let old = batch
            .iter()
            .filter(|it| it.gains_by_its_receipt(fresh_from));
        let old = Vec::from_iter(old.map(|it| &it.request.identity));
        if old.is_empty() {
            return None;
        }
        let (mut ids, history) = (Ids::default(), self.catalog.history());
        let requests = old.iter().filter_map(|it| it.request);
        ids[IdKind::Request] = requests.map(|it| (it, Some(Receipt::default()))).collect();
        let known = self.catalog.hold(holder.clone(), ids.into(), ASK_TIMEOUT);
        let known = known.await.ok().filter(|it| !it.stored.is_empty())?;
        let rows = (tenant, batch[0].request.signal);
        let answer = Answer::new(&self.catalog, rows, (known, history), &old).await;
        let answer = answer.ok().filter(|it| it.floors.is_empty())?;
        let settled = Vec::from_iter(batch.extract_if(.., |it| {
            let request = (&it.request.identity, &it.request.findings);
            Selection::of_plain_retries(&[request], &answer.known).is_some()
        }));
        (!settled.is_empty()).then_some((settled, answer))
    }
}

impl Member {
    /// Not if the rows of a narrow request may lie under other services, since only their own ids tell the check where.
    fn gains_by_its_receipt(&self, fresh_from: Nanos) -> bool {
        let identity = &self.request.identity;
        identity.row_count() >= LARGE_ROWS_MIN
            && identity.request.is_some_and(|it| it.time < fresh_from)
            && !(identity.may_change_services() && is_narrow(&self.request.parts))
    }
}
