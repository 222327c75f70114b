//! Finds the rows of a batch whose stored copies a retention rule has dropped, so that they are stored again.

use stratum_catalog::Catalog;
use stratum_dedup::Known;
use stratum_format::Rows;
use stratum_model::{Expiry, Tenant};

use crate::{flush::Member, intake::Request};

/// Notes them in each of the `members`. The leader is asked only if a rule hides such a copy.
pub(crate) async fn note(
    catalog: &Catalog,
    tenant: &Tenant,
    known: &Known,
    members: &mut [Member],
) -> stratum_catalog::Result<()> {
    if known.stored.is_empty() {
        return Ok(());
    }
    let signal = members[0].request.signal;
    let hidden = catalog.hidden_by_rules(tenant, signal)?;
    if hidden.is_empty()
        || (members.iter()).all(|it| rows_under(&hidden, known, &it.request).is_empty())
    {
        return Ok(());
    }
    let dropped = catalog.dropped_by_rules(tenant, signal).await?;
    for Member { request, .. } in members {
        let rows = rows_under(&dropped, known, request);
        request.identity.set_dropped_rows(rows);
    }
    Ok(())
}

fn rows_under(expiries: &[Expiry], known: &Known, request: &Request) -> Vec<u32> {
    let rows = request.parts.iter().flat_map(Rows::iter);
    let rows = itertools::izip!(0.., rows, known.stored_times(&request.identity));
    let expired = rows.filter_map(|(number, row, stored)| {
        let (service, level, time) = (row.service(), row.severity().name(), stored?);
        (expiries.iter().any(|it| it.covers(service, level, time))).then_some(number)
    });
    expired.collect()
}
