//! The files of one version, as queries and compactors see them.

use std::{fmt, ops::Add, sync::Arc};

use stratum_model::{Entry, Kind, Nanos, Signal, Tenant, TimeRange, Version};

use super::shelves::{Shelves, Totals};

/// Never changes, and is cheap to clone. Its objects exist for at least `query_timeout_max` after it was asked for.
#[derive(Clone)]
pub struct Snapshot {
    pub(super) version: Version,
    pub(super) expired_before: Nanos,
    pub(super) shelves: Shelves,
    pub(super) is_stale: bool,
}

impl Snapshot {
    /// Of no files, for planning a query whose files another node chooses.
    pub fn empty() -> Self {
        Self { version: Version::default(), expired_before: Nanos::MIN, shelves: Shelves::default(), is_stale: false }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// Whether the leader could not be asked, so that there may be a newer version.
    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Rows before this time count as gone, though a file that also has newer ones still holds them.
    pub fn expired_before(&self) -> Nanos {
        self.expired_before
    }

    /// Those that have any file.
    pub fn tenants(&self) -> impl Iterator<Item = &Tenant> {
        self.shelves.tenants()
    }

    pub fn totals_of_all(&self) -> Totals {
        self.shelves.totals
    }

    pub fn totals(&self, tenant: &Tenant) -> Totals {
        self.shelves.of_tenant(tenant).map(|shelf| shelf.totals).fold(Totals::default(), Add::add)
    }

    pub fn totals_of(&self, tenant: &Tenant, signal: Signal, kind: Kind) -> Totals {
        self.shelves.get(tenant, signal, kind).map(|shelf| shelf.totals).unwrap_or_default()
    }

    /// The entries whose times overlap `times`, in no particular order.
    pub fn entries<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        kind: Kind,
        times: TimeRange,
    ) -> impl Iterator<Item = Arc<Entry>> + use<'a> {
        let shelf = self.shelves.get(tenant, signal, kind);
        shelf.into_iter().flat_map(move |shelf| shelf.overlapping(times)).map(|(_, entry)| entry.clone())
    }

    pub(crate) fn into_stale(self) -> Self {
        Self { is_stale: true, ..self }
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Snapshot({}, {:?})", self.version, self.shelves.totals)
    }
}
