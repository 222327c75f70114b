//! The states that other nodes could not write, and whose alerts they have sent all the same.
//!
//! As long as such a node holds its state, it is the one to end those alerts, and it withdraws the deposit once the
//! bucket has taken it. Otherwise this node takes the copy in, like one from its own disk.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::node::{Deposit, Node, Stamps, StateCopy};

/// By path and writer. A node deposits only the shards that it owns, so these are at most its peers' states.
#[derive(Default)]
pub struct Deposits(Mutex<BTreeMap<(String, u64), StateCopy>>);

impl Deposits {
    pub fn take(&self, Deposit { path, writer, copy }: Deposit) {
        let (mut all, key) = (self.0.lock(), (path, writer));
        match copy {
            Some(copy) => _ = all.insert(key, copy),
            None => _ = all.remove(&key),
        }
    }

    /// Brings them up to date, and gives up those that no node that answers holds any more.
    pub async fn orphans(&self, node: &dyn Node) -> Vec<StateCopy> {
        let mut unclaimed = Vec::from_iter(self.0.lock().keys().cloned());
        if unclaimed.is_empty() {
            return Vec::new();
        }
        let wanted = Stamps::from_iter(unclaimed.iter().map(|it| (it.0.clone(), None)));
        let copies = node.copies(&wanted).await;
        let mut all = self.0.lock();
        for copy in copies {
            let key = (copy.path.clone(), copy.stamp.writer);
            unclaimed.retain(|it| *it != key);
            let is_older = |it: &&mut StateCopy| it.stamp.changes < copy.stamp.changes;
            if let Some(kept) = all.get_mut(&key).filter(is_older) {
                *kept = copy;
            }
        }
        unclaimed.iter().filter_map(|it| all.remove(it)).collect()
    }
}
