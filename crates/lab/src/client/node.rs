//! Single calls to one node. Nothing here retries.

use std::time::Duration;

use reqwest::header::{CONTENT_ENCODING, CONTENT_TYPE};
use reqwest::{RequestBuilder, Response};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::failure::Failure;
use super::otlp::{Ack, Export};
use super::sql::{Answer, Query};

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub snapshot: u64,
    pub files: u64,
    pub bytes: u64,
    pub rows: u64,
    /// The same three for the whole store, if the key may know them.
    pub all_tenants: Option<Holdings>,
    pub compaction_backlog: u64,
    pub nodes: Vec<Value>,
    pub leader: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Holdings {
    pub files: u64,
    pub bytes: u64,
    pub rows: u64,
}

/// An answer of Jaeger's API, with what its headers say.
#[derive(Clone, Debug)]
pub struct Traced {
    pub body: Value,
    pub snapshot: u64,
    pub requests: u64,
    pub bytes_read: u64,
}

/// Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    url: String,
    key: Option<String>,
    timeout: Duration,
    is_background: bool,
}

impl Client {
    /// `url` is like `http://127.0.0.1:4318`.
    pub fn new(url: &str) -> Self {
        // Without roots of trust: the lab speaks plain HTTP, and loading them is slow, or fails on
        // a bare machine.
        let http = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            // A full link must slow a run down, not end it.
            .tcp_user_timeout(None)
            .build()
            .expect("these settings are valid");
        Self {
            http,
            url: url.trim_end_matches('/').to_owned(),
            key: None,
            timeout: Duration::from_secs(120),
            is_background: false,
        }
    }

    pub fn with_key(self, key: impl Into<String>) -> Self {
        Self {
            key: Some(key.into()),
            ..self
        }
    }

    pub fn without_key(self) -> Self {
        Self { key: None, ..self }
    }

    pub fn key(&self) -> Option<&str> {
        self.key.as_deref()
    }

    /// How long a call may take before it is a [`Failure::NoAnswer`].
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Says of each request that nobody is waiting to read its answer.
    pub fn in_background(self, is_background: bool) -> Self {
        Self {
            is_background,
            ..self
        }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub async fn is_ready(&self) -> bool {
        send(self.get("/ready").timeout(Duration::from_secs(2)))
            .await
            .is_ok()
    }

    pub async fn status(&self) -> Result<Status, Failure> {
        json(send(self.get("/api/v1/status")).await?).await
    }

    /// Prometheus text.
    pub async fn metrics(&self) -> Result<String, Failure> {
        Ok(send(self.get("/metrics")).await?.text().await?)
    }

    pub async fn send(&self, export: &Export) -> Result<Ack, Failure> {
        let mut request = self
            .post(export.signal.path())
            .header(CONTENT_TYPE, export.content_type);
        if let Some(encoding) = export.content_encoding {
            request = request.header(CONTENT_ENCODING, encoding);
        }
        if let Some(key) = &export.idempotency_key {
            request = request.header("Idempotency-Key", key);
        }
        Ack::decode(
            export,
            &send(request.body(export.body.clone()))
                .await?
                .bytes()
                .await?,
        )
    }

    pub async fn sql(&self, sql: &str) -> Result<Answer, Failure> {
        self.query(&Query::new(sql)).await
    }

    pub async fn query(&self, query: &Query) -> Result<Answer, Failure> {
        json(send(self.post("/api/v1/sql").json(query)).await?).await
    }

    /// `route` is `/api/v1/search` or one below it.
    pub async fn search(&self, route: &str, request: &Value) -> Result<Value, Failure> {
        json(send(self.post(route).json(request)).await?).await
    }

    /// In Jaeger's form. An unknown trace is a 404.
    pub async fn trace(&self, id: &str) -> Result<Traced, Failure> {
        jaeger(self.get(&format!("/api/traces/{id}"))).await
    }

    /// As OTLP JSON.
    pub async fn trace_as_otlp(&self, id: &str) -> Result<Traced, Failure> {
        jaeger(self.get(&format!("/api/v3/traces/{id}?raw_traces=true"))).await
    }

    /// Takes Jaeger's parameters: `service`, `operation`, `start` and `end` in µs, `tags`,
    /// `minDuration`, `limit`...
    pub async fn search_traces(&self, parameters: &[(&str, String)]) -> Result<Traced, Failure> {
        jaeger(self.get("/api/traces").query(parameters)).await
    }

    pub async fn services(&self) -> Result<Traced, Failure> {
        jaeger(self.get("/api/services")).await
    }

    pub async fn operations(&self, service: &str) -> Result<Traced, Failure> {
        let service: String = service.bytes().map(|byte| format!("%{byte:02X}")).collect();
        jaeger(self.get(&format!("/api/services/{service}/operations"))).await
    }

    /// A request with this client's key and timeout, for calls that have no method here.
    pub fn get(&self, path: &str) -> RequestBuilder {
        self.request(reqwest::Method::GET, path)
    }

    pub fn put(&self, path: &str) -> RequestBuilder {
        self.request(reqwest::Method::PUT, path)
    }

    pub fn post(&self, path: &str) -> RequestBuilder {
        self.request(reqwest::Method::POST, path)
    }

    pub fn delete(&self, path: &str) -> RequestBuilder {
        self.request(reqwest::Method::DELETE, path)
    }

    fn request(&self, method: reqwest::Method, path: &str) -> RequestBuilder {
        let mut request = self
            .http
            .request(method, format!("{}{path}", self.url))
            .timeout(self.timeout);
        if self.is_background {
            request = request.header("Stratum-Priority", "background");
        }
        self.key.iter().fold(request, RequestBuilder::bearer_auth)
    }
}

async fn send(request: RequestBuilder) -> Result<Response, Failure> {
    let response = request.send().await?;
    if response.status() == 200 {
        Ok(response)
    } else {
        Err(Failure::of(response).await)
    }
}

async fn json<T: DeserializeOwned>(response: Response) -> Result<T, Failure> {
    serde_json::from_slice(&response.bytes().await?).map_err(Failure::malformed)
}

async fn jaeger(request: RequestBuilder) -> Result<Traced, Failure> {
    let response = send(request).await?;
    let header = |name: &str| {
        let number = response
            .headers()
            .get(name)
            .and_then(|value| value.to_str().ok()?.parse().ok());
        number.ok_or_else(|| Failure::Malformed(format!("no number in the header {name}")))
    };
    Ok(Traced {
        snapshot: header("Stratum-Snapshot")?,
        requests: header("Stratum-Requests")?,
        bytes_read: header("Stratum-Bytes-Read")?,
        body: json(response).await?,
    })
}
