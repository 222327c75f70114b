//! A value that tasks can wait on. Unlike `tokio::sync::watch` it wakes them in a fixed order, so a
//! simulation replays.

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self {
            value: Mutex::new(value),
            changed: Notify::new(),
        }
    }

    pub fn read<R>(&self, read: impl FnOnce(&T) -> R) -> R {
        read(&self.value.lock())
    }

    pub fn update<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        let result = update(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    /// Tries `attempt` now and after every update, until it gives something. What it changes wakes
    /// nobody.
    pub async fn wait<R>(&self, mut attempt: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = attempt(&mut self.value.lock()) {
                return result;
            }
            changed.await;
        }
    }

    pub async fn wait_until(&self, holds: impl Fn(&T) -> bool) {
        self.wait(|value| holds(value).then_some(())).await;
    }
}
