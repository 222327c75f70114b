//! One event, and the log that it is stored as.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::extract::MatchedPath;
use http::{Extensions, Method, Uri};
use itertools::Itertools;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, ArrayValue, KeyValue, any_value::Value as Otlp},
    logs::v1::{LogRecord, SeverityNumber},
};
use serde_json::{Value, json};
use stratum_model::{Nanos, Tenant, nanos};
use stratum_search::{format_time, parse_time};
use tokio::time::Instant;
use url::form_urlencoded;

use super::redact::Redactor;
use crate::body::parse_json;

/// The status of a request whose client hung up, as in nginx.
pub const HUNG_UP: u16 = 499;
/// The route whose bodies are JSON-RPC.
pub const MCP_PATH: &str = "/mcp";
pub const MASKING_PATH: &str = "/api/v1/masking";

pub const QUERY: &str = "query";
pub const CHANGE: &str = "change";
/// At the status, a setting or a saved thing. It is recorded only if it is refused.
pub const LOOK: &str = "look";

/// The longest search fits.
pub const TEXT_BYTES_MAX: usize = 40 << 10;
/// The members of a body that say what is asked or set.
const TELLING: [&str; 11] = [
    "query",
    "filters",
    "sql",
    "field",
    "prefix",
    "trace_id",
    "text",
    "retention",
    "level",
    "for",
    "rules",
];

/// Its texts are as the client sent them.
#[derive(Clone)]
pub struct Event {
    began: Instant,
    took: Duration,
    pub action: &'static str,
    pub subject: Option<Arc<str>>,
    client: Option<IpAddr>,
    request: Option<(Tenant, Method, MatchedPath)>,
    pub status: u16,
    /// What stands in the path for the route's parameter.
    name: String,
    asked: String,
    range: [Option<String>; 2],
    is_of_spans: bool,
    is_dry_run: bool,
    /// Of a change of the masking: how much it masks. Its keys and patterns may quote secrets.
    masks: Option<String>,
}

impl Event {
    pub fn new(action: &'static str, subject: Option<Arc<str>>, extensions: &Extensions) -> Self {
        Self {
            began: Instant::now(),
            took: Duration::ZERO,
            action,
            subject,
            client: extensions.get().copied(),
            request: None,
            status: HUNG_UP,
            name: String::new(),
            asked: String::new(),
            range: [None, None],
            is_of_spans: false,
            is_dry_run: false,
            masks: None,
        }
    }

    pub fn set_request(&mut self, tenant: Tenant, method: Method, route: MatchedPath, uri: &Uri) {
        let decoded = |text: &str| {
            let pairs = form_urlencoded::parse(text.as_bytes());
            pairs
                .map(|(name, value)| [name, value].iter().filter(|it| !it.is_empty()).join("="))
                .join(" ")
        };
        let mut segments = route.as_str().split('/').zip(uri.path().split('/'));
        self.name = decoded(
            segments
                .find(|it| it.0.starts_with('{'))
                .unwrap_or_default()
                .1,
        );
        self.asked = decoded(uri.query().unwrap_or_default());
        self.request = Some((tenant, method, route));
    }

    /// `told` is what the handler says was asked.
    pub fn end(&mut self, body: &[u8], told: Option<&String>) {
        self.took = self.began.elapsed();
        // A route may take what is no object here, such as its fields in a list.
        let whole = || json!({ "text": told.is_none().then(|| String::from_utf8_lossy(body)) });
        let is_mcp = (self.request.as_ref()).is_some_and(|it| it.2.as_str() == MCP_PATH);
        let messages = match parse_json(body) {
            Ok(Value::Array(batch)) if is_mcp => batch,
            Ok(object @ Value::Object(_)) => vec![object],
            _ => vec![whole()],
        };
        // A tool's call, and an alert's preview, have their search within.
        let parts = messages
            .iter()
            .flat_map(|it| [it, &it["params"]["arguments"], &it["rule"]]);
        let members = |name: &'static str| parts.clone().filter_map(move |it| it.get(name));
        // A name is kept only where it follows the word `service`.
        let services = members("service").filter_map(Value::as_str);
        let services = Vec::from_iter(services.map(|it| format!("service:{it}")));
        let mut texts = vec![self.asked.as_str()];
        texts.extend(services.iter().map(String::as_str));
        texts.extend(told.map(String::as_str));
        TELLING
            .into_iter()
            .flat_map(members)
            .for_each(|it| add_texts(it, &mut texts));
        self.asked = shortened(&texts.iter().filter(|it| !it.is_empty()).join(" "));
        self.range = ["from", "to"].map(|name| {
            members(name)
                .find_map(Value::as_str)
                .map(|it| format!("{it:.40}"))
        });
        self.is_of_spans = members("signal").any(|it| it == "spans");
        self.is_dry_run = members("dry_run").any(|it| it == true);
        let is_masking = (self.request.as_ref()).is_some_and(|it| it.2.as_str() == MASKING_PATH);
        self.masks = (is_masking && self.action == CHANGE).then(|| {
            let count = |name| members(name).find_map(Value::as_array).map_or(0, Vec::len);
            let cards = members("cards").any(|it| it == true);
            format!(
                "cards={cards} keys={} patterns={}",
                count("keys"),
                count("patterns")
            )
        });
    }

    /// One that was made, or may have been.
    pub fn is_a_change(&self) -> bool {
        self.action == CHANGE && !(400..HUNG_UP).contains(&self.status)
    }

    /// Of memory, roughly.
    pub fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.name.len() + self.asked.len()
    }

    /// `now` is the cluster's time, with the moment at which it was read.
    pub fn to_log(&self, now: (Nanos, Instant), redactor: &mut Redactor) -> LogRecord {
        let time = now.0 - nanos(now.1 - self.began) + nanos(self.began - now.1);
        let subject = self.subject.as_deref().unwrap_or("anonymous");
        let route = self
            .request
            .as_ref()
            .map(|(_, method, route)| format!("{method} {}", route.as_str()));
        let name = match self.is_a_change() {
            true => redactor.redact_title(&self.name),
            false => redactor.redact(&self.name),
        };
        let asked = redactor.redact(&self.asked);
        let words = [
            subject,
            route.as_deref().unwrap_or(self.action),
            &name,
            &asked,
        ];
        let body = words.iter().filter(|it| !it.is_empty()).join(" ");

        let text = |text: &str| Otlp::StringValue(text.to_owned());
        let [from, to] = (self.range.each_ref())
            .map(|it| Some(text(&format_time(parse_time(it.as_ref()?, time)?))));
        let values = Vec::from_iter(redactor.take_fingerprints().iter().map(|it| any(text(it))));
        let attributes = [
            ("action", Some(text(self.action))),
            ("subject", Some(text(subject))),
            (
                "tenant",
                self.request.as_ref().map(|it| text(it.0.as_str())),
            ),
            ("route", route.as_deref().map(text)),
            ("status_code", Some(Otlp::IntValue(self.status.into()))),
            (
                "took_ms",
                Some(Otlp::IntValue(self.took.as_millis() as i64)),
            ),
            (
                "client.address",
                self.client.map(|it| text(&it.to_string())),
            ),
            ("signal", self.is_of_spans.then(|| text("spans"))),
            ("masks", self.masks.as_deref().map(text)),
            ("from", from),
            ("to", to),
            ("dry_run", self.is_dry_run.then_some(Otlp::BoolValue(true))),
            (
                "fingerprints",
                (!values.is_empty()).then_some(Otlp::ArrayValue(ArrayValue { values })),
            ),
        ];
        let severity = match self.status {
            401 | 403 => SeverityNumber::Warn,
            _ => SeverityNumber::Info,
        };
        LogRecord {
            time_unix_nano: time as u64,
            severity_number: severity.into(),
            body: Some(any(Otlp::StringValue(body))),
            attributes: attributes
                .into_iter()
                .filter_map(|(key, value)| Some(pair(key, value?)))
                .collect(),
            ..LogRecord::default()
        }
    }
}

fn add_texts<'v>(value: &'v Value, texts: &mut Vec<&'v str>) {
    match value {
        Value::String(text) => texts.push(text),
        Value::Array(items) => items.iter().for_each(|it| add_texts(it, texts)),
        Value::Object(members) => members.values().for_each(|it| add_texts(it, texts)),
        _ => {}
    }
}

/// Padding with spaces pushes nothing out.
fn shortened(text: &str) -> String {
    let text = text.split_whitespace().join(" ");
    match text.len() > TEXT_BYTES_MAX {
        true => format!("{} ...", &text[..text.floor_char_boundary(TEXT_BYTES_MAX)]),
        false => text,
    }
}

fn any(value: Otlp) -> AnyValue {
    AnyValue { value: Some(value) }
}

pub fn pair(key: &str, value: Otlp) -> KeyValue {
    KeyValue {
        key: key.to_owned(),
        value: Some(any(value)),
        ..KeyValue::default()
    }
}
