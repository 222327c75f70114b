//! The fields of a line of JSON, under the names that the common logging libraries give them.

use std::collections::{HashMap, HashSet};

use serde_json::Value;
use stratum_model::{Level, Nanos, SpanId, TraceId};

use super::{members::Members, source::LINE_BYTES_MAX, text_line::Calendar};

/// Deeper objects stay JSON.
const DEPTH_MAX: usize = 4;
/// Flattening repeats an object's key for each of its members. An object stays JSON if that would
/// bring a line's repetitions beyond this.
const REPEATED_BYTES_MAX: usize = LINE_BYTES_MAX;

/// What is known of one line.
#[derive(Debug, Default, PartialEq)]
pub struct Fields {
    pub time: Option<Nanos>,
    pub level: Option<Level>,
    pub message: Option<String>,
    pub service: Option<String>,
    pub host: Option<String>,
    pub trace_id: Option<TraceId>,
    pub span_id: Option<SpanId>,
    /// All the rest, with nested keys joined by dots. No two have one key.
    pub attributes: Vec<(String, Value)>,
}

/// `None` unless the line is an object.
pub fn read(line: &str, calendar: Calendar) -> Option<Fields> {
    let (mut rest, mut repeatable_bytes) = (Rest(Vec::new()), REPEATED_BYTES_MAX);
    rest.flatten(
        "",
        serde_json::from_str(line).ok()?,
        1,
        &mut repeatable_bytes,
    );
    let text = |value: &Value| value.as_str().map(str::to_owned);
    let time =
        |value: &Value| calendar.find_time(&text(value).unwrap_or_else(|| value.to_string()));
    Some(Fields {
        time: rest.take(
            &[
                "time",
                "timestamp",
                "@timestamp",
                "ts",
                "@t",
                "asctime",
                "date",
            ],
            time,
        ),
        level: rest.take(
            &[
                "level",
                "severity",
                "log.level",
                "levelname",
                "lvl",
                "severity_text",
                "@l",
            ],
            level,
        ),
        message: rest.take(&["message", "msg", "body", "log", "event", "@m"], text),
        service: rest.take(&["service.name", "service", "service_name"], text),
        host: rest.take(&["host.name", "host", "hostname"], text),
        trace_id: rest.take(&["trace_id", "traceId", "traceID", "trace.id"], |id| {
            TraceId::from_hex(id.as_str()?)
        }),
        span_id: rest.take(&["span_id", "spanId", "spanID", "span.id"], |id| {
            SpanId::from_hex(id.as_str()?)
        }),
        attributes: rest.with_distinct_keys(),
    })
}

fn level(value: &Value) -> Option<Level> {
    match value.as_u64() {
        // As pino and bunyan count.
        Some(number @ 10..70) => Some(Level::ALL[number as usize / 10 - 1]),
        _ => Level::from_text(value.as_str()?),
    }
}

/// A list, an object, and a number that would not be shown as it was written, are their JSON text.
fn scalar(json: &str) -> Value {
    let parsed = (!json.starts_with(['[', '{'])).then(|| serde_json::from_str(json).ok());
    match parsed.flatten() {
        Some(Value::Number(number)) if number.to_string() != json => json.into(),
        Some(value) => value,
        None => json.into(),
    }
}

struct Rest(Vec<(String, Value)>);

impl Rest {
    fn flatten(
        &mut self,
        prefix: &str,
        object: Members,
        depth: usize,
        repeatable_bytes: &mut usize,
    ) {
        for (key, value) in object.0 {
            let (key, json) = (format!("{prefix}{key}"), value.get());
            if depth < DEPTH_MAX
                && json.starts_with('{')
                && let Ok(inner) = serde_json::from_str::<Members>(json)
                && !inner.0.is_empty()
                && let Some(left) = repeatable_bytes.checked_sub((key.len() + 1) * inner.0.len())
            {
                *repeatable_bytes = left;
                self.flatten(&format!("{key}."), inner, depth + 1, repeatable_bytes);
            } else if json != "null" {
                self.0.push((key, scalar(json)));
            }
        }
    }

    /// The second `user.id` becomes `user.id_2`, since the server keeps one value for a key.
    fn with_distinct_keys(mut self) -> Vec<(String, Value)> {
        let mut taken: HashSet<_> = self.0.iter().map(|(key, _)| key.clone()).collect();
        if taken.len() < self.0.len() {
            let mut counts = HashMap::new();
            for (key, _) in &mut self.0 {
                let count = counts.entry(key.clone()).or_insert(0);
                *count += 1;
                if *count > 1 {
                    while !taken.insert(format!("{key}_{count}")) {
                        *count += 1;
                    }
                    *key = format!("{key}_{count}");
                }
            }
        }
        self.0
    }

    /// A value that cannot be understood stays among the attributes.
    fn take<T>(&mut self, names: &[&str], understand: impl Fn(&Value) -> Option<T>) -> Option<T> {
        names.iter().find_map(|name| {
            let index = self.0.iter().position(|(key, _)| key == name)?;
            understand(&self.0[index].1).inspect(|_| drop(self.0.remove(index)))
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn takes_what_it_knows_and_keeps_the_rest() {
        let calendar = Calendar {
            zone: "+00:00".parse().unwrap(),
            written: None,
        };
        let line = r#"{"level":50,"time":1798776000250,"msg":"no","service":{"name":"pay"},"traceId":"?","a":{"b":[1]}}"#;
        let expected = Fields {
            time: Some(1_798_776_000_250_000_000),
            level: Some(Level::Error),
            message: Some("no".into()),
            service: Some("pay".into()),
            attributes: vec![("traceId".into(), json!("?")), ("a.b".into(), json!("[1]"))],
            ..Fields::default()
        };
        assert_eq!(read(line, calendar), Some(expected));
        assert_eq!(read("{ not JSON", calendar), None);
    }
}
