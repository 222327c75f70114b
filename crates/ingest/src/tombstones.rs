//! Makes the tombstones of rows that are to be purged. `row_finder` takes them for those rows, so a
//! retry is left out just as if the rows were still stored.

use stratum_dedup::{Fingerprint, Fingerprinter};
use stratum_format::{Rows, TombstoneWriter};
use stratum_model::Tenant;

use crate::row_finder::fingerprint;

/// Adds one for each of a tenant's stored `rows`.
pub fn add_tombstones(writer: &mut TombstoneWriter, tenant: &Tenant, rows: &Rows) {
    let mut fingerprinter = Fingerprinter::new(tenant, rows.signal());
    for row in rows.iter() {
        let identity = fingerprint(&mut fingerprinter, row).map(Fingerprint::to_bytes);
        writer.add(row, identity.unwrap_or_default());
    }
}
