//! Requests to a node, and its refusals as [`Failure`]s.
//!
//! Invariant: every answer passes through [`Client::read`] or [`Client::query`], which warn on stderr
//! if it is stale, or rests on the spans of only some times. No command has to remember to.

use std::{
    error::Error,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use console::{measure_text_width, style};
use itertools::Itertools;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{
    failure::{Failure, Result},
    login,
    output::{inert, warn},
    preview::Preview,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond the time that the node was told it may take.
const GRACE: Duration = Duration::from_secs(15);
/// What a node allows a query that names no timeout.
pub const TIMEOUT_DEFAULT: Duration = Duration::from_secs(30);
/// As every retryable refusal asks.
pub const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// Only these words tell the 503 of a node that will never take exports from one that will pass.
const LACKS_ROLE: &str = "does not have the ingest role";

/// Where `stratum serve` listens by default.
pub const URL_DEFAULT: &str = "http://127.0.0.1:4318";

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// Any node that has the role needed
    #[arg(long, env = "STRATUM_URL", default_value = URL_DEFAULT)]
    url: String,
    /// Needed if the nodes were started with --keys, unless you have run `stratum login`
    #[arg(long, env = "STRATUM_KEY", hide_env_values = true)]
    key: Option<String>,
    /// For someone whose groups have several [default: the first]
    #[arg(long, env = "STRATUM_TENANT")]
    pub(crate) tenant: Option<String>,
}

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    url: String,
    key: Option<String>,
    /// The token of `stratum login`, which counts if there is no key.
    session: Arc<Mutex<Option<String>>>,
    tenant: Option<String>,
    /// See [`Self::as_forwarder`].
    is_forwarder: bool,
    /// Whether the last answer was stale, so that a run of them gets one warning.
    was_stale: Arc<AtomicBool>,
    has_told_mutes: Arc<AtomicBool>,
    has_told_start: Arc<AtomicBool>,
    has_told_reach: Arc<AtomicBool>,
}

/// What every answer to a query says of itself.
#[derive(Deserialize)]
pub struct Stats {
    pub elapsed_ms: u64,
    pub bytes_read: u64,
    pub bytes_total: u64,
}

/// What only a node adds to OTLP's reply on `/v1/lines`.
#[derive(prost::Message)]
struct LinesReply {
    #[prost(uint32, optional, tag = "100")]
    known_records: Option<u32>,
}

/// What tells the lines of a progressive answer apart, and what any answer may say of itself.
#[derive(Default, Deserialize)]
struct Line {
    #[serde(default)]
    stale: bool,
    related: Option<Reach>,
    #[serde(default)]
    starts_late: bool,
    #[serde(default)]
    muted: Vec<Value>,
    progress: Option<f64>,
    /// Of a failure.
    status: Option<u16>,
}

/// The times of the spans that `in_trace:` and `under:` looked at.
#[derive(Deserialize)]
struct Reach {
    from: String,
    to: Option<String>,
}

impl Connection {
    #[must_use]
    pub fn with_tenant(self, tenant: Option<String>) -> Self {
        Self { tenant, ..self }
    }

    pub fn new(url: String, key: Option<String>) -> Self {
        Self {
            url,
            key,
            tenant: None,
        }
    }

    pub fn open(&self) -> Result<Client> {
        let http = reqwest::Client::builder()
            .connect_timeout(CONNECT_TIMEOUT)
            .build();
        let http = http.map_err(|error| {
            Failure::Other(format!("cannot set up HTTP: {}", root_cause(&error)))
        })?;
        let scheme = if self.url.contains("://") {
            ""
        } else {
            "http://"
        };
        let url = format!("{scheme}{}", self.url.trim_end_matches('/'));
        Ok(Client {
            http,
            session: Arc::new(login::saved_token(&url).into()),
            is_forwarder: false,
            tenant: self.tenant.clone(),
            url,
            key: self.key.clone(),
            was_stale: Arc::default(),
            has_told_mutes: Arc::default(),
            has_told_start: Arc::default(),
            has_told_reach: Arc::default(),
        })
    }
}

/// What a node takes in an export.
#[derive(Clone, Copy)]
pub struct Takes {
    /// How old a log may be.
    pub age_max: Duration,
    /// Whether a line that has no name may come with its text.
    pub texts_of_pipes: bool,
}

impl Client {
    /// For a sender that could only drop what a node refuses. A log from a clock that is over a day ahead then
    /// gets the time of its arrival.
    #[must_use]
    pub fn as_forwarder(&self) -> Self {
        Self {
            is_forwarder: true,
            ..self.clone()
        }
    }

    fn session(&self) -> MutexGuard<'_, Option<String>> {
        self.session.lock().expect("no holder panics")
    }

    fn credential(&self) -> Option<String> {
        self.key.clone().or_else(|| self.session().clone())
    }

    /// The same for all clients that write to one tenant of one store through one address. It does not give
    /// the key away.
    pub fn destination(&self) -> String {
        let credential = self.credential().unwrap_or_default();
        let text = [&*self.url, &credential]
            .into_iter()
            .chain(self.tenant.as_deref())
            .join(" ");
        blake3::hash(text.as_bytes()).to_hex()[..16].to_owned()
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// Where a browser signs in, which a node tells whoever comes without a key.
    pub(crate) async fn login_url(&self) -> Result<String> {
        let ask = self.http.get(format!("{}/api/v1/status", self.url));
        match (self.start(ask.timeout(TIMEOUT_DEFAULT)).await?.headers())
            .contains_key("stratum-sign-in")
        {
            true => Ok(format!("{}/auth/login", self.url)),
            false => Err(Failure::Mistake(format!(
                "{} was not started with --oidc-issuer, so nobody signs in there",
                self.url
            ))),
        }
    }

    pub(crate) async fn end_session(&self, token: &str) -> Result<()> {
        let end = self
            .http
            .post(format!("{}/auth/logout", self.url))
            .bearer_auth(token);
        self.send(end.timeout(TIMEOUT_DEFAULT), "").await.map(drop)
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.decode(
            &self
                .send(self.request(Method::GET, path, TIMEOUT_DEFAULT), "")
                .await?,
        )
    }

    /// For a setting or a document, which the node repeats once it holds. For someone who is limited
    /// to some services, it adds those to a document that names none.
    pub async fn put(&self, path: &str, document: &Value) -> Result<()> {
        let request = self.request(Method::PUT, path, TIMEOUT_DEFAULT);
        let saved: Value = self.decode(&self.send(request.json(document), "").await?)?;
        let mut expected = document.clone();
        if let (Some(members), Some(services)) = (expected.as_object_mut(), saved.get("services"))
            && document["services"].is_null()
        {
            members.insert("services".to_owned(), services.clone());
        }
        match saved == expected {
            true => Ok(()),
            false => Err(self.not_stratum("it did not confirm the change")),
        }
    }

    pub async fn delete(&self, path: &str) -> Result<()> {
        let request = self.request(Method::DELETE, path, TIMEOUT_DEFAULT);
        self.send(request, "").await.map(drop)
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Value,
        timeout: Duration,
    ) -> Result<T> {
        let request = self.request(Method::POST, path, timeout).json(body);
        self.decode(
            &self
                .send(request, body["query"].as_str().unwrap_or_default())
                .await?,
        )
    }

    /// As [`Self::post`], for a query. On a terminal, its answers so far are shown as `draw` writes
    /// them, until the exact one comes.
    pub async fn query<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &Value,
        timeout: Duration,
        draw: impl Fn(&T, &mut Vec<u8>) -> std::io::Result<()>,
    ) -> Result<T> {
        let Some(mut preview) = Preview::on_terminal() else {
            return self.post(path, body, timeout).await;
        };
        let query = body["query"].as_str().unwrap_or_default();
        let request = self
            .request(Method::POST, path, timeout)
            .header("accept", "application/x-ndjson");
        let mut response = self.start(request.json(body)).await?;
        if !response.status().is_success() {
            drop(preview);
            return self.decode(&self.read(response, query).await?);
        }
        let mut unread = Vec::new();
        while let Some(chunk) = response
            .chunk()
            .await
            .map_err(|error| self.unreachable(error))?
        {
            for piece in chunk.split_inclusive(|&byte| byte == b'\n') {
                unread.extend(piece);
                if !piece.ends_with(b"\n") {
                    continue;
                }
                let line = std::mem::take(&mut unread);
                match self.decode(&line)? {
                    Line {
                        status: Some(status),
                        ..
                    } => {
                        let status =
                            StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_GATEWAY);
                        return Err(self.refusal(status, &line, query));
                    }
                    Line {
                        progress: Some(progress @ ..1.0),
                        ..
                    } => {
                        let mut text = Vec::new();
                        draw(&self.decode(&line)?, &mut text)?;
                        preview.show(&String::from_utf8_lossy(&text), progress)?;
                    }
                    last => {
                        drop(preview);
                        self.note_staleness(last.stale);
                        self.note_reach(last);
                        return self.decode(&line);
                    }
                }
            }
        }
        Err(Failure::Unavailable(format!(
            "{} stopped before its answer was whole",
            self.url
        )))
    }

    /// Whether a node takes such exports with this key, or will once it is less busy. The inner result is what
    /// it takes, or why it is busy.
    pub async fn probe_exports(&self, empty: Bytes, key: Option<&str>) -> Result<Result<Takes>> {
        let response = self.start_export(empty, key).await?;
        let will_pass = response.headers().contains_key("retry-after");
        let age_max = response.headers().get("stratum-age-max");
        let age_max = age_max.and_then(|it| it.to_str().ok()?.parse().ok());
        // A proxy may drop the headers.
        let takes = Takes {
            age_max: Duration::from_secs(age_max.unwrap_or(86_400)),
            texts_of_pipes: response.headers().contains_key("stratum-takes-texts"),
        };
        match self.finish_export(response, key).await {
            Err(Failure::Unavailable(why)) if will_pass && !why.contains(LACKS_ROLE) => {
                Ok(Err(Failure::Unavailable(why)))
            }
            outcome => outcome.map(|_| Ok(takes)),
        }
    }

    /// `compressed` is OTLP protobuf in zstd. Without a key, its logs are lines of a file. Returns the
    /// reply.
    pub async fn export_logs(
        &self,
        compressed: Bytes,
        idempotency_key: Option<&str>,
    ) -> Result<Bytes> {
        let response = self.start_export(compressed, idempotency_key).await?;
        self.finish_export(response, idempotency_key).await
    }

    async fn start_export(&self, compressed: Bytes, key: Option<&str>) -> Result<Response> {
        let path = key.map_or("/v1/lines", |_| "/v1/logs");
        let request = self
            .request(Method::POST, path, 4 * TIMEOUT_DEFAULT)
            .header("content-type", "application/x-protobuf")
            .header("content-encoding", "zstd")
            .header("stratum-parse", "off")
            .header("stratum-acknowledged", self.is_forwarder.to_string())
            .header("idempotency-key", key.unwrap_or_default());
        self.start(request.body(compressed)).await
    }

    async fn finish_export(&self, response: Response, key: Option<&str>) -> Result<Bytes> {
        if key.is_some() {
            return self.read_ack(response).await;
        }
        if response.status() == StatusCode::NOT_FOUND {
            return Err(Failure::Other(format!(
                "{} has no /v1/lines. If that is the right --url, upgrade every node before this \
                 command, and let any proxy pass that path",
                self.url
            )));
        }
        let body = self.read(response, "").await?;
        let reply: LinesReply = prost::Message::decode(&body[..]).unwrap_or_default();
        match reply.known_records {
            Some(_) => Ok(body),
            None => Err(self.not_stratum("it did not confirm that the lines are stored")),
        }
    }

    /// The body of a reply that says that an export is stored.
    async fn read_ack(&self, response: Response) -> Result<Bytes> {
        let headers = response.headers();
        let is_ours = headers.contains_key("stratum-ack");
        let is_otlp =
            (headers.get("content-type")).is_some_and(|it| it == "application/x-protobuf");
        let body = self.read(response, "").await?;
        match is_ours || is_otlp && self.is_node().await? {
            true => Ok(body),
            false => Err(self.not_stratum("it did not confirm that the lines are stored")),
        }
    }

    /// Tells a node of a release that does not mark its acks from a proxy's stub, or a Collector.
    async fn is_node(&self) -> Result<bool> {
        let request = self.request(Method::GET, "/ready", TIMEOUT_DEFAULT);
        let body = self.start(request).await?.bytes().await;
        let body = body.map_err(|error| self.unreachable(error))?;
        let failure: Value = serde_json::from_slice(&body).unwrap_or_default();
        Ok(body == "ready\n" || failure["retryable"] == true)
    }

    /// For a reply that looks like success, without the signs of one from a node.
    pub(crate) fn not_stratum(&self, why: impl std::fmt::Display) -> Failure {
        Failure::Other(format!(
            "{} does not answer as Stratum does: {why}",
            self.url
        ))
    }

    fn request(&self, method: Method, path: &str, timeout: Duration) -> RequestBuilder {
        let request = self
            .http
            .request(method, format!("{}{path}", self.url))
            .timeout(timeout.saturating_add(GRACE));
        let request = self
            .tenant
            .iter()
            .fold(request, |it, tenant| it.header("stratum-tenant", tenant));
        self.credential()
            .into_iter()
            .fold(request, RequestBuilder::bearer_auth)
    }

    async fn send(&self, request: RequestBuilder, query: &str) -> Result<Bytes> {
        self.read(self.start(request).await?, query).await
    }

    async fn start(&self, request: RequestBuilder) -> Result<Response> {
        request
            .send()
            .await
            .map_err(|error| self.unreachable(error))
    }

    /// The body of a success. A 404 can be stale too: the trace may have come since.
    async fn read(&self, response: Response, query: &str) -> Result<Bytes> {
        let status = response.status();
        // A command that runs for long goes on with the next `stratum login`, once its own session has ended.
        if status == StatusCode::UNAUTHORIZED {
            *self.session() = login::saved_token(&self.url);
        }
        // Jaeger's formats have no field for it.
        let has_stale_header = response.headers().contains_key("stratum-stale");
        let body = response
            .bytes()
            .await
            .map_err(|error| self.unreachable(error))?;
        if status.is_success() || has_stale_header {
            let line: Line = serde_json::from_slice(&body).unwrap_or_default();
            self.note_staleness(has_stale_header || line.stale);
            self.note_reach(line);
        }
        match status.is_success() {
            true => Ok(body),
            false => Err(self.refusal(status, &body, query)),
        }
    }

    fn note_staleness(&self, is_stale: bool) {
        if !self.was_stale.swap(is_stale, Relaxed) && is_stale {
            warn(
                "STALE: this node cannot reach the catalog or cannot tell the time, so the newest records may be missing",
            );
        }
    }

    fn note_reach(&self, answer: Line) {
        if !answer.muted.is_empty() && !self.has_told_mutes.swap(true, Relaxed) {
            for mute in &answer.muted {
                let [service, from, until] =
                    ["service", "from", "until"].map(|it| mute[it].as_str().unwrap_or_default());
                warn(inert(&format!(
                    "{service} was muted from {from} until {until}, so some of its logs may be missing"
                )));
            }
        }
        if answer.starts_late && !self.has_told_start.swap(true, Relaxed) {
            warn("the search names a time before --since, and earlier rows are left out");
        }
        if let Some(Reach { from, to }) = answer.related
            && !self.has_told_reach.swap(true, Relaxed)
        {
            let end = to.map_or("on".to_owned(), |to| format!("to {to}"));
            warn(inert(&format!(
                "in_trace: and under: saw only the spans from {from} {end}; widen the range for longer traces"
            )));
        }
    }

    fn unreachable(&self, error: reqwest::Error) -> Failure {
        match root_cause(&error) {
            cause if error.is_builder() => {
                Failure::Mistake(format!("--url or --key is not valid: {cause}"))
            }
            cause if cause.contains("certificate") => Failure::Other(format!(
                "cannot trust {} ({cause}); for a private authority, name its certificate in SSL_CERT_FILE",
                self.url
            )),
            cause => Failure::Unavailable(format!(
                "no answer from {} ({cause}); is that the right --url?",
                self.url
            )),
        }
    }

    /// A mistake that the node finds in `query` is shown in its place, if a query is given.
    fn refusal(&self, status: StatusCode, body: &[u8], query: &str) -> Failure {
        let json: Value = serde_json::from_slice(body).unwrap_or_default();
        let in_json = ["/error", "/errors/0/msg"]
            .into_iter()
            .find_map(|pointer| json.pointer(pointer)?.as_str());
        let in_protobuf = || {
            prost::Message::decode(body)
                .ok()
                .map(|status: tonic_types::Status| status.message)
        };
        let message = in_json
            .map(str::to_owned)
            .or_else(in_protobuf)
            .filter(|message| !message.is_empty());
        let message = message.unwrap_or_else(|| format!("{} answered {status}", self.url));
        // It may quote a stored value.
        let message = message.lines().map(inert).join("\n");
        match status.as_u16() {
            400 if !query.is_empty()
                && let Ok(at) = Range::deserialize(&json["at"]) =>
            {
                Failure::Mistake(message + &underline(query, at))
            }
            400 => Failure::Mistake(message),
            401 | 403 => Failure::Denied(message),
            404 if json["errors"].is_array() => Failure::NothingFound(message),
            410 => Failure::Other(
                "its place has expired: run it again, --since the last line's time".into(),
            ),
            429 | 502..=504 if json["retryable"] != false => Failure::Unavailable(message),
            _ => Failure::Other(message),
        }
    }

    fn decode<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T> {
        serde_json::from_slice(body).map_err(|error| self.not_stratum(error))
    }
}

fn root_cause(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}

fn underline(query: &str, at: Range<usize>) -> String {
    let query = query.replace(char::is_control, " ");
    let [start, end] = [at.start, at.end]
        .map(|count| measure_text_width(&String::from_iter(query.chars().take(count))));
    let marks = style("^".repeat(end.saturating_sub(start).max(1)))
        .for_stderr()
        .red()
        .bold();
    format!("\n\n    {query}\n    {}{marks}", " ".repeat(start))
}
