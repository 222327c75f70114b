//! The JSON of each API, as the lines that a history keeps.

use itertools::Itertools;
use serde_json::Value;

pub fn line<'a>(values: impl IntoIterator<Item = &'a Value>) -> String {
    values
        .into_iter()
        .map(|value| {
            value
                .as_str()
                .map_or_else(|| value.to_string(), str::to_owned)
        })
        .join("|")
}

/// A reply of the search API has rows, buckets or values.
pub fn of_search(body: &Value) -> Vec<String> {
    let buckets = items(&body["buckets"]).flat_map(|bucket| {
        let counts = bucket["counts"].as_object().into_iter().flatten();
        counts.map(|(level, count)| line([&bucket["time"], &level.as_str().into(), count]))
    });
    let values = items(&body["values"]).map(|value| line([&value["value"], &value["count"]]));
    items(&body["rows"])
        .map(log_line)
        .chain(buckets)
        .chain(values)
        .collect()
}

/// A reply of Jaeger's API has spans in its own form, or as OTLP.
pub fn of_jaeger(body: &Value) -> Vec<String> {
    let own = items(&body["data"])
        .flat_map(|trace| items(&trace["spans"]).map(|span| span_line(trace, span)));
    let otlp = items(&body["result"]["resourceSpans"]).flat_map(|group| {
        let spans = items(&group["scopeSpans"]).flat_map(|scope| items(&scope["spans"]));
        spans.map(|span| otlp_line(&group["resource"], span))
    });
    own.chain(otlp).collect()
}

fn log_line(row: &Value) -> String {
    let [req, n, route] = ["req", "n", "route"].map(|key| &row["attributes"][key]);
    let [time, service, host, level] =
        ["time", "service", "host", "level"].map(|column| &row[column]);
    line([
        req,
        n,
        time,
        service,
        host,
        level,
        route,
        &row["trace_id"],
        &row["span_id"],
        &row["body"],
    ])
}

fn span_line(trace: &Value, span: &Value) -> String {
    let process = &trace["processes"][span["processID"].as_str().unwrap_or_default()];
    let [req, n] = ["req", "n"].map(|key| value_of(&span["tags"], key));
    let origin = [
        req,
        n,
        &span["startTime"],
        &process["serviceName"],
        value_of(&process["tags"], "host.name"),
    ];
    line(
        origin
            .into_iter()
            .chain(["traceID", "spanID", "operationName", "duration"].map(|field| &span[field])),
    )
}

fn otlp_line(resource: &Value, span: &Value) -> String {
    let [req, n] = ["req", "n"].map(|key| &value_of(&span["attributes"], key)["intValue"]);
    let [service, host] = ["service.name", "host.name"]
        .map(|key| &value_of(&resource["attributes"], key)["stringValue"]);
    let [start, end] = ["startTimeUnixNano", "endTimeUnixNano"].map(|field| {
        span[field]
            .as_str()
            .and_then(|time| time.parse::<i64>().ok())
            .unwrap_or(0)
    });
    let (start, duration) = ((start / 1000).into(), ((end - start) / 1000).into());
    line([
        req,
        n,
        &start,
        service,
        host,
        &span["traceId"],
        &span["spanId"],
        &span["name"],
        &duration,
    ])
}

fn value_of<'a>(pairs: &'a Value, key: &str) -> &'a Value {
    items(pairs)
        .find(|pair| pair["key"] == key)
        .map_or(&Value::Null, |pair| &pair["value"])
}

fn items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}
