//! Values that tasks share by a key, for as long as any of them holds on.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;

pub struct InUse<K, V>(Mutex<BTreeMap<K, Weak<V>>>);

impl<K, V> Default for InUse<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord + Clone, V: Default> InUse<K, V> {
    pub fn join(&self, key: &K) -> Arc<V> {
        let mut values = self.0.lock();
        values.retain(|_, it| it.strong_count() > 0);
        let value = values.get(key).and_then(Weak::upgrade).unwrap_or_default();
        values.insert(key.clone(), Arc::downgrade(&value));
        value
    }
}
