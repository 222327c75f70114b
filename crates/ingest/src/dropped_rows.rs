//! Finds the rows of a batch whose stored copies a retention rule has dropped, so that they are stored again.

use std::sync::Arc;

use itertools::izip;
use stratum_catalog::Revision;
use stratum_dedup::Known;
use stratum_format::Rows;
use stratum_model::{Expiry, Tenant};

use crate::{
    WriteError,
    flush::{Flusher, Member},
    intake::Request,
};

/// Notes them in each of the `members`. One for which that fails must be refused. The leader is asked only if a
/// rule may hide such a copy.
pub(crate) async fn note(
    flusher: &Flusher,
    tenant: &Tenant,
    (known, history): (&Known, Option<Revision>),
    members: &mut [Member],
) -> stratum_catalog::Result<Vec<Result<(), WriteError>>> {
    let (catalog, signal) = (&flusher.catalog, members[0].request.signal);
    let hidden = match known.stored.is_empty() {
        true => Vec::new(),
        false => catalog.hidden_by_rules(tenant, signal)?,
    };
    let is_spared = |it: &Member| rows_under(&hidden, known, &it.request).is_empty();
    if hidden.is_empty() || members.iter().all(is_spared) {
        return Ok(vec![Ok(()); members.len()]);
    }
    let dropped = &Arc::<[_]>::from(catalog.dropped_by_rules(tenant, signal).await?);
    let searches = members
        .iter_mut()
        .map(|it| note_in(flusher, tenant, (known, history), dropped, &mut it.request));
    Ok(futures::future::join_all(Vec::from_iter(searches)).await)
}

/// The search can only spare a row. One that it misses may be stored at another time, so that proves nothing.
async fn note_in(
    flusher: &Flusher,
    tenant: &Tenant,
    (known, history): (&Known, Option<Revision>),
    dropped: &Arc<[Expiry]>,
    request: &mut Request,
) -> Result<(), WriteError> {
    let mut rows = rows_under(dropped, known, request);
    let mut names = known.stored_names(&request.identity);
    names.retain(|it| rows.binary_search(&it.0).is_ok());
    let spared = (flusher.row_finder).spared_by(dropped, tenant, history, request, &names);
    let spared = spared.await?;
    rows.retain(|it| spared.binary_search(it).is_err());
    request.identity.set_dropped_rows(rows);
    Ok(())
}

/// If their stored copies have their services and levels.
fn rows_under(expiries: &[Expiry], known: &Known, request: &Request) -> Vec<u32> {
    let rows = request.parts.iter().flat_map(Rows::iter);
    let rows = izip!(0.., rows, known.stored_times(&request.identity));
    let expired = rows.filter_map(|(number, row, stored)| {
        let (service, level, time) = (row.service(), row.severity().name(), stored?);
        (expiries.iter().any(|it| it.covers(service, level, time))).then_some(number)
    });
    expired.collect()
}
