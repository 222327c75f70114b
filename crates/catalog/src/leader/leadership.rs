//! One spell of leadership, and whether it is certain at this moment that nobody else leads.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_model::Version;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    error::{CatalogError, Result},
    world::{Host, Permit},
};

const LAPSE_PAUSE: Duration = Duration::from_millis(50);

pub struct Leadership {
    host: Arc<dyn Host>,
    /// `None` under a lock, which cannot lapse.
    valid_until: Mutex<Option<Instant>>,
    pub ended: CancellationToken,
    /// The catalog had durably reached this version when the leadership began.
    pub version_min: Version,
}

impl Leadership {
    pub fn new(host: Arc<dyn Host>, valid_until: Option<Instant>, version_min: Version) -> Self {
        Self {
            host,
            version_min,
            valid_until: Mutex::new(valid_until),
            ended: CancellationToken::new(),
        }
    }

    /// True means that nobody else has led since the leadership began. One that has lapsed may yet
    /// be extended.
    pub fn is_valid(&self) -> bool {
        !self.ended.is_cancelled()
            && self
                .valid_until
                .lock()
                .is_none_or(|until| self.host.now() < until)
    }

    pub fn extend(&self, until: Instant) {
        *self.valid_until.lock() = Some(until);
    }
}

#[async_trait]
impl Permit for Leadership {
    async fn wait(&self) -> Result<()> {
        while !self.is_valid() {
            if self.ended.is_cancelled() {
                return Err(CatalogError::unavailable("this node no longer leads"));
            }
            sleep(LAPSE_PAUSE).await;
        }
        Ok(())
    }
}
