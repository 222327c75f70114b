//! A snapshot to work on while the leader reads its lease.

use super::Catalog;
use crate::{
    leader::SUSPENSION_IGNORED,
    node::{self, Heard},
    state::Snapshot,
};

/// The current snapshot, unless the leader was frozen with all its clocks and has been replaced.
pub struct Tentative<'a> {
    /// Nothing that is read from it may be shown, not even an error, before it [`Self::is_confirmed`].
    pub snapshot: Snapshot,
    catalog: &'a Catalog,
    heard: Heard,
}

impl Catalog {
    /// As [`Catalog::snapshot`], without waiting for the bucket. `None` where that is as quick.
    pub async fn tentative_snapshot(&self) -> Option<Tentative<'_>> {
        let (snapshot, heard) = node::tentative_snapshot(&self.link, &self.stop).await?;
        Some(Tentative {
            snapshot,
            catalog: self,
            heard,
        })
    }
}

impl Tentative<'_> {
    /// Whether the snapshot has all that was acknowledged before it was asked for, and this node knew
    /// the time then. It takes a read of the lease. One that is marked stale claims neither.
    pub async fn is_confirmed(&self) -> bool {
        if self.snapshot.is_stale() {
            return true;
        }
        let Self { catalog, heard, .. } = *self;
        let (link, before) = (&catalog.link, catalog.carry_on(heard));
        node::confirm(link, heard).await.is_ok()
            && link.context.host.suspended_since(heard.asked) <= SUSPENSION_IGNORED
            && catalog.clock().is_ok_and(|now| !before.lags_behind(&now))
    }
}
