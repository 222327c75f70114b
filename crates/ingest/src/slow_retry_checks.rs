//! What a slow retry check has done, kept for its request's next try.
//!
//! A try is answered within seconds, but its rows may lie in files that take minutes to read. So each
//! file is checked by a task of its own, which the next try joins or finds finished. Those tasks end
//! once no retry check is left that has them.

use std::{collections::HashMap, time::Duration};

use futures::future::{RemoteHandle, Shared};
use stratum_model::ObjectName;
use stratum_store::StoreError;
use tokio::time::Instant;

/// Longer than any client waits between its tries.
pub(crate) const UNFINISHED_LIFETIME: Duration = Duration::from_mins(10);
/// Each takes about 300 bytes. One retry check alone may have more.
const CHECKS_MAX: usize = 16_384;
const RETRY_CHECKS_MAX: usize = 256;

/// Gives the tag of a file that is sound.
pub(crate) type Check = Shared<RemoteHandle<Result<String, StoreError>>>;
pub(crate) type Checks = HashMap<ObjectName, Check>;

/// By a hash of what they claim.
#[derive(Default)]
pub(crate) struct SlowRetryChecks(HashMap<u64, Kept>);

struct Kept {
    checks: Checks,
    until: Instant,
}

impl SlowRetryChecks {
    pub fn get(&mut self, claim: u64) -> Option<Checks> {
        let now = Instant::now();
        self.0.retain(|_, it| now < it.until);
        Some(self.0.get(&claim)?.checks.clone())
    }

    pub fn forget(&mut self, claim: u64) {
        self.0.remove(&claim);
    }

    /// If there are too many, those go that have least to lose.
    pub fn keep(&mut self, claim: u64, checks: Checks, lifetime: Duration) {
        let until = Instant::now() + lifetime;
        self.0.insert(claim, Kept { checks, until });
        let weight = |it: &Kept| it.checks.len().max(CHECKS_MAX / RETRY_CHECKS_MAX);
        while self.0.len() > 1 && self.0.values().map(weight).sum::<usize>() > CHECKS_MAX {
            let least = self
                .0
                .iter()
                .min_by_key(|it| (it.1.checks.len(), it.1.until));
            let least = *least.expect("there are several").0;
            self.0.remove(&least);
        }
    }
}
