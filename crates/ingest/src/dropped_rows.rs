//! Finds the rows of a batch whose stored copies have been dropped, so that they are stored again.
//!
//! [`suspect`] goes by receipts and floors alone, and is for the whole batch. [`settle`] may read, so it is part of
//! the check of a retry's stored rows, which other requests do not wait out.

use std::sync::Arc;

use stratum_catalog::{Catalog, Revision};
use stratum_dedup::{Doubt, Known, Suspect};
use stratum_format::Rows;
use stratum_model::{Expiry, Tenant};

use crate::{WriteError, flush::Member, intake::Request, row_finder::RowFinder};

/// Some rows of a request, in order.
pub(crate) struct Suspects {
    rows: Vec<Suspect>,
    floors: Arc<[Expiry]>,
}

/// Notes them in each of the `members`. Returns whether any has gained ids, and so must be asked about again.
/// The leader is asked only if a rule may hide a stored copy.
pub(crate) async fn suspect(
    catalog: &Catalog,
    tenant: &Tenant,
    known: &Known,
    members: &mut [Member],
) -> stratum_catalog::Result<bool> {
    if known.stored.is_empty() {
        return Ok(false);
    }
    let was_recovered = (catalog.history()).is_none_or(|it| it.version.follows_a_recovery());
    let suspects = |request: &Request, floors: &[Expiry]| {
        let rows = request.parts.iter().flat_map(Rows::iter);
        let rows = rows.map(|row| (row.service(), row.severity().name()));
        known.suspects(&request.identity, floors, was_recovered, rows)
    };
    let signal = members[0].request.signal;
    let hidden = catalog.hidden_by_rules(tenant, signal)?;
    let is_spared = |it: &Member| suspects(&it.request, &hidden).is_empty();
    let floors: Arc<[_]> = match hidden.is_empty() || members.iter().all(is_spared) {
        true => Arc::default(),
        false => catalog.dropped_by_rules(tenant, signal).await?.into(),
    };
    let mut has_gained = false;
    for Member { request, .. } in members {
        let (rows, floors) = (suspects(request, &floors), floors.clone());
        has_gained |= request.identity.heed_marks(&rows, &known.stored);
        request.suspects = (!rows.is_empty()).then_some(Suspects { rows, floors });
    }
    Ok(has_gained)
}

/// Has a `request` store those of its suspects again that nothing spares. If this fails, it must be refused.
pub(crate) async fn settle(
    finder: &RowFinder,
    tenant: &Tenant,
    (known, history): (&Known, Option<Revision>),
    request: &mut Request,
) -> Result<(), WriteError> {
    let Some(Suspects { rows, floors }) = &request.suspects else {
        return Ok(());
    };
    let (mut rows, horizon) = (rows.clone(), known.horizon);
    let sought = |rows: &[Suspect], test: &dyn Fn(&Suspect) -> bool| {
        let rows = rows.iter().filter(|it| it.time >= horizon.dropped_before);
        Vec::from_iter(rows.filter(|it| test(it)).copied())
    };
    let mut spared = Vec::new();
    for doubt in [Doubt::Purged, Doubt::Stored] {
        let sought = sought(&rows, &|it| it.doubt == doubt);
        let among = (doubt == Doubt::Stored).then_some(floors);
        spared.extend(
            finder
                .spared(tenant, history, request, &sought, among)
                .await?,
        );
    }
    let elsewhere = sought(&rows, &|it| matches!(it.doubt, Doubt::Service(_)));
    let services = finder.services_at(tenant, request.signal, history, &elsewhere);
    let services = services.await?;
    let mut names = std::collections::BTreeMap::new();
    for suspect in elsewhere {
        let Doubt::Service(class) = suspect.doubt else {
            continue;
        };
        let find = || services.iter().find(|it| class.is_of(it));
        let is_kept =
            |name: &String| !(floors.iter()).any(|it| it.covers(name, class.level(), suspect.time));
        spared.extend(
            names
                .entry(class)
                .or_insert_with(find)
                .is_some_and(is_kept)
                .then_some(suspect.row),
        );
    }
    spared.sort_unstable();
    let spared = rows.extract_if(.., |it| spared.binary_search(&it.row).is_ok());
    let taken = spared.map(|it| it.time).collect();
    let left = sought(&rows, &|_| true);
    let mut purged = (finder.purged_by_name(tenant, history, request, &left)).await?;
    let left = sought(&rows, &|it| it.is_approximate);
    purged.extend((finder.purged_nearby(tenant, history, request, left, taken)).await?);
    purged.sort_unstable();
    rows.retain(|it| purged.binary_search(&it.row).is_err());
    (request.identity).set_dropped_rows(rows.iter().map(|it| it.row).collect());
    Ok(())
}
