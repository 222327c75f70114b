//! Sends notifications to the addresses that the operator has given, until each is confirmed.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use reqwest::{Url, redirect};
use serde_json::Value;
use stratum_model::{MINUTE, Nanos, Tenant};

use crate::{
    message::Wording,
    state::{Alert, GroupState},
};

const TIMEOUT: Duration = Duration::from_secs(10);
const ALERTS_PER_REQUEST_MAX: usize = 500;
/// For a receiver that stays down. The oldest go first.
const UNSENT_MAX: usize = 20_000;
/// Alertmanager's usual wait before it notifies is half of this. It says nothing of an alert that ends sooner.
const BRIEF_LIFE: Nanos = MINUTE;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReceiverKind {
    /// It is told of every firing alert again and again, and forgets one that is not renewed.
    Alertmanager,
    /// It is told of each change.
    Webhook,
}

#[derive(Clone)]
pub struct Receiver {
    pub kind: ReceiverKind,
    /// It may hold a secret, so it is never logged or stored.
    pub url: Url,
}

impl Receiver {
    fn key(&self) -> String {
        blake3::hash(format!("{:?} {}", self.kind, self.url).as_bytes()).to_hex()[..8].to_owned()
    }
}

pub(crate) type Post =
    Arc<dyn Fn(Url, Value) -> BoxFuture<'static, Result<(), String>> + Send + Sync>;

pub struct Notifier {
    pub(crate) receivers: Vec<Receiver>,
    /// Of the web UI, for links.
    pub(crate) site: String,
    pub(crate) post: Post,
}

impl Notifier {
    pub fn new(receivers: Vec<Receiver>, site: &str) -> reqwest::Result<Self> {
        let client = reqwest::Client::builder()
            .timeout(TIMEOUT)
            .redirect(redirect::Policy::none());
        // A machine without root certificates can do without them, unless a receiver has TLS.
        let client = match receivers.iter().any(|it| it.url.scheme() == "https") {
            true => client.build()?,
            false => client.tls_certs_only([]).build()?,
        };
        let post: Post = Arc::new(move |url, body| {
            let sending = client.post(url).json(&body).send();
            Box::pin(async move {
                let status = sending
                    .await
                    .map_err(|it| it.without_url().to_string())?
                    .status();
                status
                    .is_success()
                    .then_some(())
                    .ok_or_else(|| format!("it answered {status}"))
            })
        });
        Ok(Self {
            receivers,
            site: site.trim_end_matches('/').to_owned(),
            post,
        })
    }

    pub fn has_receivers(&self) -> bool {
        !self.receivers.is_empty()
    }

    pub(crate) fn enqueue(&self, state: &mut GroupState, changes: &[Alert]) {
        for receiver in self.receivers.iter().filter(|_| !changes.is_empty()) {
            let unsent = state.unsent.entry(receiver.key()).or_default();
            unsent.extend(changes.iter().cloned());
            unsent.drain(..unsent.len().saturating_sub(UNSENT_MAX));
        }
    }

    /// Sends what is unsent, and leaves in the `state` what was not confirmed. Each Alertmanager also hears that what
    /// is firing goes on until `renew_until`. Returns whether every receiver confirmed all.
    pub(crate) async fn deliver(
        &self,
        tenant: &Tenant,
        state: &mut GroupState,
        now: Nanos,
        renew_until: Nanos,
    ) -> bool {
        let wording = &Wording {
            tenant,
            site: &self.site,
        };
        let mut unsent = std::mem::take(&mut state.unsent);
        let firing = &Vec::from_iter(state.firing());
        let deliveries = self.receivers.iter().map(|receiver| {
            let mut queue = unsent.remove(&receiver.key()).unwrap_or_default();
            async move {
                let sent = match receiver.kind {
                    ReceiverKind::Webhook => {
                        self.tell_webhook(&receiver.url, wording, &mut queue).await
                    }
                    ReceiverKind::Alertmanager => {
                        let alerts = with_ends(&queue, firing, now, renew_until);
                        let alerts =
                            Vec::from_iter(alerts.map(|(it, ends)| wording.alert(it, Some(ends))));
                        self.tell_alertmanager(&receiver.url, alerts)
                            .await
                            .map(|()| queue.clear())
                    }
                };
                let (kind, outcome) = (receiver.kind, if sent.is_ok() { "sent" } else { "failed" });
                metrics::counter!("stratum_alert_deliveries_total", "outcome" => outcome)
                    .increment(1);
                let sent =
                    sent.map_err(|error| tracing::warn!(?kind, error, "could not send alerts"));
                (receiver.key(), queue, sent.is_ok())
            }
        });
        let outcomes = join_all(deliveries).await;
        let is_done = outcomes.iter().all(|it| it.2);
        state.unsent = outcomes
            .into_iter()
            .filter(|it| !it.1.is_empty())
            .map(|it| (it.0, it.1))
            .collect();
        is_done
    }

    async fn tell_webhook(
        &self,
        url: &Url,
        wording: &Wording<'_>,
        queue: &mut VecDeque<Alert>,
    ) -> Result<(), String> {
        while let count @ 1.. = queue.len().min(ALERTS_PER_REQUEST_MAX) {
            (self.post)(
                url.clone(),
                wording.webhook(&queue.make_contiguous()[..count]),
            )
            .await?;
            queue.drain(..count);
        }
        Ok(())
    }

    async fn tell_alertmanager(&self, url: &Url, alerts: Vec<Value>) -> Result<(), String> {
        const PATH: &str = "/api/v2/alerts";
        let mut url = url.clone();
        url.set_path(
            &[
                url.path().trim_end_matches('/').trim_end_matches(PATH),
                PATH,
            ]
            .concat(),
        );
        for alerts in alerts.chunks(ALERTS_PER_REQUEST_MAX) {
            (self.post)(url.clone(), alerts.into()).await?;
        }
        Ok(())
    }
}

/// The latest of each alert, and when Alertmanager is to end it. One that began and ended before it could be
/// sent gets a brief life, so that somebody hears of it.
fn with_ends<'a>(
    unsent: &'a VecDeque<Alert>,
    firing: &'a [&'a Alert],
    now: Nanos,
    renew_until: Nanos,
) -> impl Iterator<Item = (&'a Alert, Nanos)> {
    let identity = |it: &'a Alert| (&it.rule, it.cause, &it.labels);
    let untold = unsent
        .iter()
        .filter(|it| it.ended.is_none())
        .counts_by(identity);
    let ended =
        unsent
            .iter()
            .rev()
            .filter_map(move |it| match untold.contains_key(&identity(it)) {
                true => it.ended.map(|_| (it, now + BRIEF_LIFE)),
                false => it.ended.map(|ended| (it, ended)),
            });
    firing
        .iter()
        .map(move |it| (*it, renew_until))
        .chain(ended)
        .unique_by(move |it| identity(it.0))
}
