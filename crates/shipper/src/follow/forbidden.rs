//! Lines of services that the key may not write. They hold up no others. They are `set_aside`, or
//! wait in their files if the disk has no room for that.
//!
//! One line of each such service is kept, and these are sent again in turn. Once the node takes one,
//! the key has been widened, and all that waits is sent again.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use stratum_cli::client::Client;
use tokio::{runtime::Handle, time::Instant};

use crate::upload::Export;

const PROBE_PAUSE: Duration = Duration::from_secs(5);
/// Each line may name another. The lines of further ones are sent again with these, or after a restart.
const SERVICES_MAX: usize = 256;

/// One line of a forbidden service.
pub struct Sample {
    pub service: String,
    pub line: Export,
}

pub struct Forbidden {
    samples: VecDeque<Sample>,
    probed_at: Instant,
    is_any_allowed: Arc<AtomicBool>,
}

impl Forbidden {
    pub fn new() -> Self {
        Self {
            samples: VecDeque::new(),
            probed_at: Instant::now(),
            is_any_allowed: Arc::default(),
        }
    }

    pub fn add(&mut self, sample: Sample) {
        let is_new = self.samples.iter().all(|it| it.service != sample.service);
        if is_new && self.samples.len() < SERVICES_MAX {
            self.samples.push_back(sample);
        }
    }

    /// Sends the next sample, if that is due.
    pub fn probe(&mut self, client: &Client, runtime: &Handle) {
        if self.samples.is_empty() || self.probed_at.elapsed() < PROBE_PAUSE {
            return;
        }
        let (line, client) = (self.samples[0].line.clone(), client.clone());
        let is_any_allowed = self.is_any_allowed.clone();
        runtime.spawn(async move {
            let is_taken = line.send(&client).await.is_ok();
            is_any_allowed.fetch_or(is_taken, Ordering::Relaxed);
        });
        self.samples.rotate_left(1);
        self.probed_at = Instant::now();
    }

    pub fn is_any_allowed(&self) -> bool {
        self.is_any_allowed.load(Ordering::Relaxed)
    }
}
