//! Posts notifications to the addresses that the operator has given.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use itertools::Itertools;
use reqwest::{StatusCode, Url, redirect};
use serde::Deserialize;
use serde_json::Value;
use stratum_model::{MINUTE, Nanos, SECOND, Tenant};
use stratum_saved::Labels;
use stratum_search::parse_time;

use super::message::Wording;
use crate::eval::alert::Alert;

const TIMEOUT: Duration = Duration::from_secs(10);
const ALERTS_PER_REQUEST_MAX: usize = 500;
/// Half of what nginx takes by default.
const REQUEST_BYTES_MAX: usize = 512 << 10;
/// Of Alertmanager's list of one tenant's alerts. That is about 15,000 of them.
const LIST_BYTES_MAX: usize = 16 << 20;
/// Alertmanager resolves an alert that has not been renewed for so long.
const ALERT_LIFETIME: Nanos = 10 * MINUTE;
const ALERTMANAGER_PATH: &str = "/api/v2/alerts";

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
    /// By which states know it.
    pub(crate) fn key(&self) -> String {
        blake3::hash(format!("{:?} {}", self.kind, self.url).as_bytes()).to_hex()[..8].to_owned()
    }

    /// Where an Alertmanager takes alerts, and lists them.
    fn alerts_url(&self) -> Url {
        let base = self.url.path().trim_end_matches('/');
        let mut url = self.url.clone();
        url.set_path(&[base.trim_end_matches(ALERTMANAGER_PATH), ALERTMANAGER_PATH].concat());
        url
    }
}

pub(crate) type Post =
    Arc<dyn Fn(Url, Value) -> BoxFuture<'static, Result<StatusCode, String>> + Send + Sync>;

/// Gives the body of a successful reply.
pub(crate) type Get = Arc<dyn Fn(Url) -> BoxFuture<'static, Option<Vec<u8>>> + Send + Sync>;

/// An alert that fires in Alertmanager.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Listed {
    labels: Labels,
    starts_at: String,
    /// When it was last sent there.
    updated_at: String,
}

pub struct Notifier {
    pub(crate) receivers: Vec<Receiver>,
    /// Of the web UI, for links.
    pub(crate) site: String,
    pub(crate) post: Post,
    pub(crate) get: Get,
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
        let reader = client.clone();
        let get: Get = Arc::new(move |url| {
            let sending = reader.get(url).send();
            Box::pin(async move {
                let mut reply = sending.await.ok()?.error_for_status().ok()?;
                let mut body = Vec::new();
                while let Some(chunk) = reply.chunk().await.ok()? {
                    (body.len() < LIST_BYTES_MAX).then(|| body.extend(chunk))?;
                }
                Some(body)
            })
        });
        let post: Post = Arc::new(move |url, body| {
            let sending = client.post(url).json(&body).send();
            Box::pin(async move {
                let reply = sending.await.map_err(|it| it.without_url().to_string())?;
                Ok(reply.status())
            })
        });
        Ok(Self {
            receivers,
            site: site.trim_end_matches('/').to_owned(),
            post,
            get,
        })
    }

    pub fn has_receivers(&self) -> bool {
        !self.receivers.is_empty()
    }

    pub(crate) fn keys(&self) -> Vec<String> {
        self.receivers.iter().map(Receiver::key).collect()
    }

    /// Those of the `alerts` that fire in an Alertmanager, each with the time at which it last got them. `None` if it
    /// does not say.
    pub(crate) async fn received_at<'a>(
        &self,
        receiver: &Receiver,
        tenant: &Tenant,
        alerts: &'a [Alert],
    ) -> Option<Vec<(&'a Alert, Nanos)>> {
        let (mut url, site) = (receiver.alerts_url(), &self.site);
        (url.query_pairs_mut()).append_pair("filter", &format!("tenant=\"{tenant}\""));
        let listed: Vec<Listed> = serde_json::from_slice(&(self.get)(url).await?).ok()?;
        // It cuts times to the millisecond, so starts are compared by their second.
        let times = HashMap::<_, _>::from_iter(listed.into_iter().filter_map(|it| {
            let key = (it.labels, parse_time(&it.starts_at, 0)? / SECOND);
            Some((key, parse_time(&it.updated_at, 0)?))
        }));
        let key = |it: &Alert| (Wording { tenant, site }.labels(it), it.began / SECOND);
        Some(Vec::from_iter(
            alerts
                .iter()
                .filter_map(|it| Some((it, *times.get(&key(it))?))),
        ))
    }

    /// Sends as many of the `notices` as the receiver takes in one request, and returns how many that were.
    pub(crate) async fn send_first(
        &self,
        receiver: &Receiver,
        tenant: &Tenant,
        notices: &[Alert],
        now: Nanos,
    ) -> Result<usize, String> {
        let mut bytes = 0;
        let fitting = notices.iter().take_while_inclusive(|it| {
            bytes += it.bytes();
            bytes < REQUEST_BYTES_MAX
        });
        let mut first = Vec::from_iter(fitting.take(ALERTS_PER_REQUEST_MAX).cloned());
        loop {
            let (url, body) = self.request(receiver, tenant, &first, now);
            match (self.post)(url, body).await? {
                status if status.is_success() => return Ok(first.len()),
                StatusCode::PAYLOAD_TOO_LARGE if first.len() > 1 => first.truncate(first.len() / 2),
                // Better without its description and its link than never, and ahead of all later ones.
                StatusCode::PAYLOAD_TOO_LARGE if !first[0].link.is_empty() => {
                    (first[0].description, first[0].link) = Default::default();
                }
                status => return Err(format!("it answered {status}")),
            }
        }
    }

    fn request(
        &self,
        receiver: &Receiver,
        tenant: &Tenant,
        notices: &[Alert],
        now: Nanos,
    ) -> (Url, Value) {
        let site = &self.site;
        let wording = Wording { tenant, site };
        if receiver.kind == ReceiverKind::Webhook {
            return (receiver.url.clone(), wording.webhook(notices));
        }
        let alert = |it| wording.alert(it, it.ended.or(Some(now + ALERT_LIFETIME)));
        (receiver.alerts_url(), notices.iter().map(alert).collect())
    }
}
