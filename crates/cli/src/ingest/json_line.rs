//! The fields of a line of JSON, under the names that the common logging libraries give them.

use serde_json::{Map, Value};
use stratum_model::{Level, Nanos, SpanId, TraceId};

use super::text_line::Calendar;

/// Deeper objects stay JSON.
const DEPTH_MAX: usize = 4;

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
    /// All the rest, with nested keys joined by dots.
    pub attributes: Vec<(String, Value)>,
}

/// `None` unless the line is an object.
pub fn read(line: &str, calendar: Calendar) -> Option<Fields> {
    let mut rest = Rest(Vec::new());
    rest.flatten("", serde_json::from_str(line).ok()?, 1);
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
        attributes: rest.0,
    })
}

fn level(value: &Value) -> Option<Level> {
    match value.as_u64() {
        // As pino and bunyan count.
        Some(number @ 10..70) => Some(Level::ALL[number as usize / 10 - 1]),
        _ => Level::from_text(value.as_str()?),
    }
}

struct Rest(Vec<(String, Value)>);

impl Rest {
    fn flatten(&mut self, prefix: &str, object: Map<String, Value>, depth: usize) {
        for (key, value) in object {
            match value {
                Value::Object(inner) if depth < DEPTH_MAX => {
                    self.flatten(&format!("{prefix}{key}."), inner, depth + 1)
                }
                Value::Null => {}
                value => self.0.push((format!("{prefix}{key}"), value)),
            }
        }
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
            now: Default::default(),
        };
        let line = r#"{"level":50,"time":1798776000250,"msg":"no","service":{"name":"pay"},"traceId":"?","a":{"b":[1]}}"#;
        let expected = Fields {
            time: Some(1_798_776_000_250_000_000),
            level: Some(Level::Error),
            message: Some("no".into()),
            service: Some("pay".into()),
            attributes: vec![("traceId".into(), json!("?")), ("a.b".into(), json!([1]))],
            ..Fields::default()
        };
        assert_eq!(read(line, calendar), Some(expected));
        assert_eq!(read("{ not JSON", calendar), None);
    }
}
