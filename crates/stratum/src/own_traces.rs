//! Sends the spans of the node's own work to `--trace-to`, once a second, as OTLP over HTTP.
//!
//! They are worth less than the work. Those that do not fit, or are refused, are dropped.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use reqwest::header::CONTENT_TYPE;
use stratum_telemetry::{Sink, TRACEPARENT};

use crate::flags::Flags;

const PERIOD: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(10);
/// Some 10,000 spans.
const WAITING_BYTES_MAX: usize = 4 << 20;
/// Or a node that stores its own traces would trace that too, without end.
const NOT_SAMPLED: &str = "00-00000000000000000000000000000001-0000000000000001-00";

/// The body of the next export request.
#[derive(Clone, Default)]
pub struct OwnTraces(Arc<Mutex<Vec<u8>>>);

impl OwnTraces {
    pub fn sink(&self) -> Sink {
        let waiting = self.0.clone();
        Box::new(move |spans| match waiting.lock() {
            Ok(mut waiting) if waiting.len() + spans.len() <= WAITING_BYTES_MAX => {
                waiting.extend_from_slice(spans);
            }
            _ => count_dropped(spans.len()),
        })
    }

    /// Starts a task on the current runtime, if the node is to trace itself.
    pub fn start_sending(self, flags: &Flags) -> anyhow::Result<()> {
        let Some(url) = &flags.trace_to else {
            return Ok(());
        };
        let url = format!("{}/v1/traces", url.as_str().trim_end_matches('/'));
        let client = reqwest::Client::builder().timeout(TIMEOUT).build()?;
        let key = flags.trace_key.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(PERIOD).await;
                let spans = self.0.lock().map(|mut it| std::mem::take(&mut *it));
                let Some(spans) = spans.ok().filter(|spans| !spans.is_empty()) else {
                    continue;
                };
                let (bytes, post) = (spans.len(), client.post(&url).body(spans));
                let sent = (key.iter().fold(post, |post, key| post.bearer_auth(key)))
                    .header(CONTENT_TYPE, "application/x-protobuf")
                    .header(TRACEPARENT, NOT_SAMPLED)
                    .send();
                if let Err(error) = sent.await.and_then(|reply| reply.error_for_status()) {
                    tracing::warn!(%error, "dropped some of this node's own spans; check --trace-to and --trace-key");
                    count_dropped(bytes);
                }
            }
        });
        Ok(())
    }
}

fn count_dropped(bytes: usize) {
    metrics::counter!("stratum_own_spans_dropped_bytes_total").increment(bytes as u64);
}
