//! Answers and failures, in Loki's JSON.

use std::collections::BTreeMap;

use axum::{Json, response::Response};
use http::{HeaderMap, HeaderValue};
use schemars::JsonSchema;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};
use stratum_http::failure::{Failure, FailureBody};
use stratum_logql::Labels;
use stratum_model::Nanos;
use stratum_query::Answer;
use stratum_query_http::{Muted, lazy::Seq, reply_budget::ReplyBudget};

use crate::{lines::Line, metrics::Vector, query::Instants};

pub const CATEGORIZE_LABELS: &str = "categorize-labels";
const MAY_LACK: &str =
    "the newest logs may be missing: the node could not confirm that its snapshot is the newest";
const MAY_LACK_JSON: &str = "`json` met logs that were not pushed to Loki's route and whose bodies are not JSON. \
    If they were sent as lines of JSON, only their messages are lines now, and Loki's answer would differ. \
    Leave out `| json`: their fields are labels already, and their level is `detected_level`";

#[derive(Serialize, JsonSchema)]
#[schemars(inline)]
pub struct Envelope<T> {
    /// Always `success`.
    status: &'static str,
    /// Only if the answer is stale, a mute may have thinned it, or `json` met lines that are no longer whole.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
    data: T,
}

/// Grafana reads it as it arrives, and must meet the fields in this order.
#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
#[schemars(inline)]
pub struct Data<T> {
    /// `streams`, `matrix`, `vector` or `scalar`.
    result_type: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    encoding_flags: Option<[&'static str; 1]>,
    result: T,
    stats: Value,
}

/// Ours, with the fields that Grafana and Perses look for.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "LokiFailure")]
pub struct LokiFailureBody {
    /// Always `error`.
    status: &'static str,
    /// The same as `error`.
    message: String,
    #[serde(flatten)]
    ours: FailureBody,
}

pub fn refuse(failure: Failure, _: &HeaderMap) -> Response {
    failure.respond_with(Json(LokiFailureBody {
        status: "error",
        message: failure.message.clone(),
        ours: failure.body(),
    }))
}

/// Writes the reply to a query that has been answered.
pub struct Replier {
    pub budget: ReplyBudget,
    pub answer: Answer<()>,
    pub muted: Vec<Muted>,
    pub may_lack_json: bool,
}

impl Replier {
    /// Without an envelope.
    pub fn bare(&self, body: &impl Serialize) -> Result<Response, Failure> {
        let mut response = self.budget.respond(body)?;
        let (answer, headers) = (&self.answer, response.headers_mut());
        headers.insert("stratum-snapshot", answer.snapshot.0.into());
        headers.insert("stratum-requests", answer.stats.requests.into());
        headers.insert("stratum-bytes-read", answer.stats.bytes_read.into());
        if answer.stale {
            headers.insert("stratum-stale", HeaderValue::from_static("true"));
        }
        if !self.muted.is_empty() {
            headers.insert("stratum-muted", HeaderValue::from_static("true"));
        }
        Ok(response)
    }

    pub fn data(&self, data: impl Serialize) -> Result<Response, Failure> {
        let stale = self.answer.stale.then(|| MAY_LACK.to_owned());
        let muted = self.muted.iter().map(|Muted { service, from, until, .. }| {
            format!("{service} was muted from {from} until {until}, so some of its logs may be missing")
        });
        let lacks_json = self.may_lack_json.then(|| MAY_LACK_JSON.to_owned());
        self.bare(&Envelope {
            status: "success",
            warnings: stale.into_iter().chain(muted).chain(lacks_json).collect(),
            data,
        })
    }

    fn result<T>(&self, result_type: &'static str, result: T) -> Data<T> {
        let stats = &self.answer.stats;
        let summary = json!({ "execTime": stats.elapsed.as_secs_f64(), "totalBytesProcessed": stats.bytes_read });
        Data {
            result_type,
            encoding_flags: None,
            result,
            stats: json!({ "summary": summary }),
        }
    }

    /// Unless the client `categorizes` labels, they are all a stream's.
    pub fn streams(&self, lines: Vec<Line>, categorizes: bool) -> Result<Response, Failure> {
        let mut streams = BTreeMap::<Labels, Vec<Line>>::new();
        for mut line in lines {
            let mut labels = std::mem::take(&mut line.stream);
            if !categorizes {
                labels.append(&mut line.metadata);
                labels.append(&mut line.parsed);
            }
            streams.entry(labels).or_default().push(line);
        }
        let result = Seq(|| {
            streams.iter().map(|(stream, lines)| Stream {
                stream,
                values: Seq(move || lines.iter().map(move |it| Entry(it, categorizes))),
            })
        });
        self.data(Data {
            encoding_flags: categorizes.then_some([CATEGORIZE_LABELS]),
            ..self.result("streams", result)
        })
    }

    pub fn matrix(&self, vector: &Vector, instants: Instants) -> Result<Response, Failure> {
        let result = Seq(|| {
            vector.iter().map(|(metric, points)| Series {
                metric,
                values: Seq(move || points.iter().map(move |it| point(instants.at(it.0), it.1))),
            })
        });
        self.data(self.result("matrix", result))
    }

    /// Each series has one point.
    pub fn vector(&self, vector: &Vector, time: Nanos) -> Result<Response, Failure> {
        let of_series = |(labels, points): &(Labels, Vec<(usize, f64)>)| json!({ "metric": labels, "value": point(time, points[0].1) });
        self.data(self.result("vector", Seq(|| vector.iter().map(of_series))))
    }

    pub fn scalar(&self, value: f64, time: Nanos) -> Result<Response, Failure> {
        self.data(self.result("scalar", point(time, value)))
    }
}

#[derive(Serialize)]
struct Stream<'a, T> {
    stream: &'a Labels,
    values: T,
}

#[derive(Serialize)]
struct Series<'a, T> {
    metric: &'a Labels,
    values: T,
}

/// With whether its labels are listed by category.
struct Entry<'a>(&'a Line, bool);

impl Serialize for Entry<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(line, categorizes) = self;
        let (time, text) = (line.time.to_string(), &line.text);
        if !categorizes {
            return (time, text).serialize(serializer);
        }
        let categories = [
            ("structuredMetadata", &line.metadata),
            ("parsed", &line.parsed),
        ];
        let categories = BTreeMap::from_iter(categories.into_iter().filter(|it| !it.1.is_empty()));
        (time, text, categories).serialize(serializer)
    }
}

/// Seconds to the millisecond, and a number as text.
fn point(time: Nanos, value: f64) -> (Value, String) {
    let time = match time / 1_000_000 {
        millis if millis % 1000 == 0 => Value::from(millis / 1000),
        millis => Value::from(millis as f64 / 1000.0),
    };
    let value = match value {
        f64::INFINITY => "+Inf".into(),
        f64::NEG_INFINITY => "-Inf".into(),
        _ => value.to_string(),
    };
    (time, value)
}
