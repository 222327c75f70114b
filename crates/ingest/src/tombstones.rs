//! Makes the tombstones of rows that are to be purged. `row_finder` takes them for those rows, so a
//! retry is left out just as if the rows were still stored.

use stratum_dedup::{
    Fingerprint, Fingerprinter, IdKind, IdSet, Identity, RecordName, RowClass, SentMark, SentMarks,
    StoredRowIds,
};
use stratum_format::{Restored, Row, Rows, Tombstone, TombstoneWriter};
use stratum_model::{Signal, Tenant};

use crate::row_finder::{fingerprint, shows_uid};

/// Adds one for each of a tenant's stored `rows`.
pub fn add_tombstones(writer: &mut TombstoneWriter, tenant: &Tenant, rows: &Rows) {
    let mut ids = StoredRowIds::new(tenant, rows.signal());
    for row in rows.iter() {
        let hashes = RecordName(row.record_name().unwrap_or_default()).sent_hashes();
        let mark = SentMarks::of(hashes).of_all().map(SentMark::to_bytes);
        writer.add(
            row,
            identify(tenant, rows.signal(), row),
            mark.unwrap_or_default(),
        );
        add_row_ids(&mut ids, row);
    }
    for mut ids in ids.finish() {
        // Those records state their times, by which their tombstones are found.
        ids[IdKind::Record] = IdSet::default();
        if !ids.is_empty() {
            writer.add_ids(stratum_wire::encode(&ids));
        }
    }
}

/// A [`stratum_format::Identify`]. Purges find their rows by it, so it must never change for a stored row.
pub fn identify(tenant: &Tenant, signal: Signal, row: Row) -> [u8; Tombstone::IDENTITY_BYTES] {
    let delivery = stratum_dedup::tombstone_delivery(row.delivery(), row.link());
    let identity = fingerprint(&mut Fingerprinter::new(tenant, signal), row, delivery);
    identity.map(Fingerprint::to_bytes).unwrap_or_default()
}

/// Fills the column `_name` in the `parts` of a request, so that [`add_row_ids`] can give their ids back.
pub(crate) fn with_names(parts: Vec<Rows>, identity: &Identity) -> Vec<Rows> {
    // A sealed id does not follow from the uid.
    let shows_uid = |row| identity.unsealed().is_none() && shows_uid(row);
    if !identity.has_record_names() || parts.iter().any(|it| it.signal() == Signal::Spans) {
        return parts;
    }
    let uids = Vec::from_iter(parts.iter().flat_map(Rows::iter).map(shows_uid));
    let mut names = identity.record_names(uids.into_iter());
    Vec::from_iter(parts.into_iter().map(|it| it.with_names(&mut names)))
}

/// Adds the [`ties`](Identity::carried_ties) to the `_name` of their rows, which run on through the `parts`.
pub(crate) fn with_carried_ties(parts: Vec<Rows>, ties: Vec<(usize, String)>) -> Vec<Rows> {
    if ties.is_empty() {
        return parts;
    }
    let rows = parts.iter().flat_map(Rows::iter);
    let mut names = Vec::from_iter(rows.map(|it| it.record_name().map(str::to_owned)));
    for (row, items) in ties {
        names[row].get_or_insert_default().push_str(&items);
    }
    let mut names = names.into_iter();
    Vec::from_iter(parts.into_iter().map(|it| it.with_names(&mut names)))
}

/// Adds the ids of a stored `row` that has any of its own.
pub fn add_row_ids(ids: &mut StoredRowIds, row: Row) {
    let class = || RowClass::of(row.service(), row.severity().name());
    if let Some(name) = row.record_name() {
        ids.add_name(name, row.time(), class());
    }
    match row
        .named(StoredRowIds::UID_KEY)
        .filter(|_| row.seal().is_none())
    {
        Some((origin, Restored::Span(span))) => ids.add_span(&origin, &span),
        Some((origin, Restored::Log(log))) if StoredRowIds::names_itself(&log) => {
            ids.add_log(&origin, log, class())
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use stratum_format::RowsBuilder;
    use stratum_model::{Delivery, Log, Origin, Span, SpanId, TraceId, checksum};

    use super::*;

    #[test]
    fn the_identity_of_a_stored_row_never_changes() {
        let mut all = Vec::new();
        for (signal, service) in
            itertools::iproduct!(Signal::ALL, ["service.name", "k8s.deployment.name"])
        {
            let mut builder = RowsBuilder::new(signal);
            builder.set_origin(&Origin {
                resource: vec![(service.into(), "a".into())],
                ..Origin::default()
            });
            for key in ["log.record.uid", "other"].repeat(5) {
                let attributes = vec![(key.into(), "b".into())];
                match signal {
                    Signal::Logs => builder.push_log(&Log {
                        time: 7,
                        attributes,
                        ..Log::default()
                    }),
                    Signal::Spans => builder.push_span(&Span {
                        start: 7,
                        attributes,
                        ..Span::new(
                            TraceId::from_hex(&"1".repeat(32)).unwrap(),
                            SpanId::from_hex(&"2".repeat(16)).unwrap(),
                        )
                    }),
                }
            }
            let deliveries = [Delivery::Key(1), Delivery::Block(2), Delivery::Request(3)].map(Some);
            let rows = builder
                .finish()
                .delivered(&mut deliveries.into_iter().chain([None; 2]).cycle());
            all.extend(
                rows.iter()
                    .flat_map(|it| identify(&Tenant::default(), signal, it)),
            );
        }
        assert_eq!(checksum(&all), 3_971_233_946);
    }
}
