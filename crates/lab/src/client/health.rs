//! A load balancer's health check. A machine that is destroyed or cut off refuses nothing: it only
//! falls silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;

use super::node::Client;

const INTERVAL: Duration = Duration::from_millis(500);
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// Whether one node answers. Clones share the check, which ends with the last of them.
#[derive(Clone, Debug)]
pub(super) struct Health {
    client: Client,
    is_up: watch::Receiver<bool>,
    was_silent: Arc<AtomicBool>,
}

impl Health {
    pub fn watch(client: &Client) -> Self {
        let (verdict, is_up) = watch::channel(true);
        let health = Self {
            client: client.clone(),
            is_up,
            was_silent: Arc::default(),
        };
        let (checked, was_silent) = (client.clone(), health.was_silent.clone());
        tokio::spawn(async move {
            while !verdict.is_closed() {
                let is_up = answers(&checked).await;
                was_silent.fetch_or(!is_up, Relaxed);
                if verdict.send_if_modified(|was_up| std::mem::replace(was_up, is_up) != is_up) {
                    eprintln!(
                        "{} is {}",
                        checked.url(),
                        if is_up { "back" } else { "silent" }
                    );
                }
                tokio::time::sleep(INTERVAL).await;
            }
        });
        health
    }

    /// At any time since the check began.
    pub fn was_silent(&self) -> bool {
        self.was_silent.load(Relaxed)
    }

    pub fn is_up(&self) -> bool {
        *self.is_up.borrow()
    }

    pub async fn is_up_now(&self) -> bool {
        answers(&self.client).await
    }

    pub async fn lost(&self) {
        self.is_up.clone().wait_for(|is_up| !is_up).await.ok();
    }
}

/// Any answer will do: a node that refuses work says so itself.
async fn answers(client: &Client) -> bool {
    client
        .get("/ready")
        .timeout(SILENCE_MAX)
        .send()
        .await
        .is_ok()
}
