//! The files whose blocks this node holds, within a budget of memory.

use std::{sync::Arc, time::Duration};

use ahash::AHashMap;
use parking_lot::Mutex;
use stratum_catalog::Catalog;
use stratum_model::{Entry, ObjectName};
use stratum_window::{Charge, Dictionaries, Usage};
use tokio::time::Instant;

use super::{Priority, build::Resident, demand::Demand};

/// Blocks outlast the last query that wanted them by this long, for those that name its snapshot.
pub(super) const LINGER: Duration = Duration::from_secs(10);

/// This node's share of the window.
pub struct Window {
    pub(super) catalog: Catalog,
    /// Files with fewer rows together are scanned.
    pub(super) rows_min: u64,
    pub(super) bytes_max: usize,
    pub(super) usage: Usage,
    pub(super) demand: Mutex<Demand>,
    files: Mutex<AHashMap<ObjectName, Held>>,
}

struct Held {
    resident: Arc<Resident>,
    kept_until: Instant,
    /// Whether more than its late rows have been wanted.
    is_large: bool,
}

impl Window {
    /// It holds up to `bytes_max`, and serves the scans whose newest files have at least `rows_min` rows.
    pub fn new(catalog: Catalog, bytes_max: usize, rows_min: u64) -> Self {
        Self {
            catalog,
            rows_min,
            bytes_max,
            usage: Usage::default(),
            demand: Mutex::default(),
            files: Mutex::default(),
        }
    }

    /// Of the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.usage.bytes()
    }

    /// Drops every block. Those that queries are reading go when they finish.
    pub fn empty(&self) {
        *self.demand.lock() = Demand::default();
        let _dropped = std::mem::take(&mut *self.files.lock());
    }

    /// Drops the files whose time is up.
    pub(super) fn drop_unwanted(&self) {
        let now = Instant::now();
        // Freed once the lock is released.
        let _dropped = Vec::from_iter(self.files.lock().extract_if(|_, it| it.kept_until <= now));
    }

    /// Keeps the file at least `until` then. `None` if it is new, and there is no room.
    pub(super) fn resident(
        &self,
        file: &Arc<Entry>,
        priority: Priority,
        dictionaries: &Arc<Dictionaries>,
        until: Instant,
    ) -> Option<Arc<Resident>> {
        let keep = |held: &mut Held| {
            held.kept_until = held.kept_until.max(until);
            held.is_large |= priority != Priority::Late;
            held.resident.clone()
        };
        if let Some(held) = self.files.lock().get_mut(&file.object) {
            return Some(keep(held));
        }
        self.make_room(0, file, priority)?;
        let new = || Held {
            resident: Resident::new(file.clone(), dictionaries.clone()),
            kept_until: until,
            is_large: false,
        };
        let mut files = self.files.lock();
        Some(keep(files.entry(file.object.clone()).or_insert_with(new)))
    }

    /// Sets `bytes` aside for a file. Large ones give way, the oldest first, so a window that is too small
    /// holds fewer seconds. They are not built again, since [`Priority::Older`] makes nothing give way.
    pub(super) fn make_room(
        &self,
        bytes: usize,
        file: &Entry,
        priority: Priority,
    ) -> Option<Charge> {
        let bytes_max = priority.share_of(self.bytes_max).checked_sub(bytes)?;
        while self.bytes() > bytes_max {
            let mut files = self.files.lock();
            let large = files.iter().filter(|it| it.1.is_large).map(|it| it.0);
            let oldest = match priority {
                Priority::Late => large.min_by_key(|it| it.began)?,
                Priority::Flushed => {
                    (large.min_by_key(|it| it.began)).filter(|it| it.began < file.object.began)?
                }
                Priority::Older => return None,
            };
            let oldest = oldest.clone();
            let _dropped = files.remove(&oldest);
            drop(files);
        }
        Some(self.usage.charge(bytes))
    }
}
