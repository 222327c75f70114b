//! What a panel's requests have in common.

use stratum_catalog::Catalog;
use stratum_model::{Digest, Kind, Tenant};
use stratum_plan::{
    Output, ScanRequest,
    standing::{Basis, Shape},
};
use stratum_scan::Execution;

/// What stays the same as a request's range moves on.
pub(super) struct Key {
    /// The same on every node: the tenant, the range's magnitude, and the request without its times.
    pub bytes: Vec<u8>,
    pub digest: Digest,
}

/// A request whose result may be kept, as one query asks it.
pub(super) struct Asked {
    pub key: Key,
    pub shape: Shape,
    /// Its times are the request's, less the old edge.
    pub wanted: Basis,
}

impl Key {
    /// The request must have the asker's row filter. `None` if this node does not know the time.
    pub fn of(tenant: &Tenant, request: &ScanRequest, catalog: &Catalog) -> Option<Self> {
        let now = catalog.clock().ok()?.now;
        let length = request.times.max.min(now).saturating_sub(request.times.min);
        let mut bytes = format!("{tenant} {} ", length.max(1).ilog2()).into_bytes();
        bytes.append(&mut unfinished(request.timeless()).encode());
        let digest = Digest::of(("standing", tenant, &bytes));
        Some(Self { bytes, digest })
    }
}

impl Asked {
    /// `None` if its result cannot be kept, or the query's snapshot is not simply a version of the store.
    pub fn by(query: &Execution, request: &ScanRequest, catalog: &Catalog) -> Option<Self> {
        let (snapshot, tenant, signal) = (&query.snapshot, &query.tenant, request.signal);
        let (shape, head) = (Shape::of(request)?, snapshot.head()?);
        let hidden = snapshot.hidden_by_rules(tenant, signal).into_iter();
        let shown_from = (hidden.map(|it| it.before)).fold(snapshot.expired_before(), Ord::max);
        let wanted = Basis {
            epoch: head.epoch,
            version: snapshot.version(),
            last_removal: snapshot.last_removal(),
            table_rows: snapshot.totals_of(tenant, signal, Kind::Data).rows,
            shown_from,
            times: shape.standing_times(request.times, shown_from)?,
        };
        let key = Key::of(tenant, request, catalog)?;
        Some(Self { key, shape, wanted })
    }
}

/// Without what may be done only to a whole answer: a limit of groups, and the thinning of percentiles.
pub(super) fn unfinished(mut request: ScanRequest) -> ScanRequest {
    if let Output::Groups { .. } = request.output {
        (request.order, request.limit, request.ranks_read) = Default::default();
    }
    request
}
