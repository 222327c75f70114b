//! How much each tenant holds of something that all share.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;

/// Whose a connection is. `None` on a node without keys, and between nodes.
pub type Tenant = Option<Arc<str>>;

#[derive(Default)]
pub struct Holdings(Mutex<Amounts>);

#[derive(Default)]
struct Amounts {
    total: usize,
    by_tenant: HashMap<Tenant, usize>,
}

/// Given back when dropped.
pub struct Holding {
    of: Arc<Holdings>,
    tenant: Tenant,
    amount: usize,
}

impl Holdings {
    /// `allows` is told what the tenant holds so far, and what all do.
    pub fn take(
        self: &Arc<Self>,
        tenant: Tenant,
        amount: usize,
        allows: impl FnOnce(usize, usize) -> bool,
    ) -> Option<Holding> {
        let Amounts { total, by_tenant } = &mut *self.0.lock();
        let own = by_tenant.entry(tenant.clone()).or_default();
        allows(*own, *total).then(|| {
            (*own, *total) = (*own + amount, *total + amount);
            let of = self.clone();
            Holding { of, tenant, amount }
        })
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        let mut amounts = self.of.0.lock();
        amounts.total -= self.amount;
        *amounts.by_tenant.entry(self.tenant.take()).or_default() -= self.amount;
    }
}
