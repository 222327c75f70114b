//! `stratum trace`, from version 3 of Jaeger's API, which gives spans as they were sent.

use std::{collections::HashSet, io::Write};

use console::Term;
use serde::Deserialize;
use serde_json::{Value, value::RawValue};
use stratum_model::{Nanos, UNKNOWN_SERVICE, kubernetes_service};

use crate::{
    client::{Client, Connection},
    failure::{Failure, Result},
    output,
    waterfall::{self, Span},
};

/// In a pipe, which has none of its own.
const WIDTH_DEFAULT: u16 = 120;
/// In OTLP.
const STATUS_ERROR: i64 = 2;
const KIND_SERVER: i64 = 2;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// In hexadecimal. Its time is not needed
    #[arg(value_parser = hexadecimal)]
    id: String,
    /// Prints the spans as OTLP JSON, with every field
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct OtlpTrace<T> {
    result: T,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Resources {
    resource_spans: Vec<ResourceSpans>,
}

/// In OTLP JSON, a field that has its default value is left out.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct ResourceSpans {
    resource: Resource,
    scope_spans: Vec<ScopeSpans>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Resource {
    attributes: Vec<Attribute>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Attribute {
    key: String,
    /// It may be nested deeper than a [`Value`] can be read.
    value: Option<Box<RawValue>>,
}

#[derive(Deserialize)]
struct ScopeSpans {
    spans: Vec<OtlpSpan>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct OtlpSpan {
    span_id: String,
    parent_span_id: String,
    name: String,
    start_time_unix_nano: String,
    end_time_unix_nano: String,
    kind: Value,
    status: Value,
}

fn hexadecimal(id: &str) -> std::result::Result<String, &'static str> {
    let is_valid =
        (1..=32).contains(&id.len()) && id.bytes().all(|digit| digit.is_ascii_hexdigit());
    is_valid
        .then(|| id.to_owned())
        .ok_or("a trace id has up to 32 hexadecimal digits")
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    if !args.json {
        return draw(&client, &args.id).await;
    }
    let trace: OtlpTrace<Box<RawValue>> = client
        .get(&format!("/api/v3/traces/{}?raw_traces=true", args.id))
        .await?;
    let mut out = output::stdout();
    writeln!(out, "{}", output::inert_json(&trace.result.to_string()))?;
    Ok(out.flush()?)
}

pub async fn draw(client: &Client, id: &str) -> Result<()> {
    let trace = client
        .get(&format!("/api/v3/traces/{id}?raw_traces=true"))
        .await;
    let trace: OtlpTrace<Resources> = trace.map_err(|failure| match failure {
        Failure::NothingFound(_) => Failure::NothingFound(format!("no span has the trace id {id}")),
        other => other,
    })?;
    let groups = &trace.result.resource_spans;
    let services = Vec::from_iter(groups.iter().map(|it| service_of(&it.resource)));
    let mut spans = Vec::new();
    for (group, service) in groups.iter().zip(&services) {
        let own = group.scope_spans.iter().flat_map(|it| &it.spans);
        spans.extend(own.map(|span| read(span, service)));
    }
    let width = Term::stdout()
        .size_checked()
        .map_or(WIDTH_DEFAULT, |(_, columns)| columns);
    let mut out = output::stdout();
    waterfall::write(&mut out, &spans, width.into())?;
    out.flush()?;
    let ids: HashSet<_> = spans.iter().map(|span| span.id).collect();
    let parents = spans.iter().filter_map(|span| span.parent);
    let orphans = parents.filter(|it| !ids.contains(it)).count();
    if orphans > 0 {
        let orphans = output::counted(orphans as u64, "span");
        output::warn(format!(
            "the parent of {orphans} is not stored: the trace may still be running"
        ));
    }
    Ok(())
}

fn service_of(resource: &Resource) -> String {
    let value_of = |it: &Attribute| serde_json::from_str::<Value>(it.value.as_ref()?.get()).ok();
    let attributes = resource.attributes.iter();
    let name = attributes.clone().find(|it| it.key == "service.name");
    match plain(&name.and_then(value_of).unwrap_or_default()) {
        Value::Null => {
            let texts = attributes.filter_map(|it| {
                let text = value_of(it)?["stringValue"].as_str()?.to_owned();
                Some((
                    it.key.as_str().into(),
                    stratum_model::Value::Text(text.into()),
                ))
            });
            let texts = texts.collect();
            kubernetes_service(&texts)
                .unwrap_or(UNKNOWN_SERVICE)
                .to_owned()
        }
        Value::String(name) => name,
        other => other.to_string(),
    }
}

/// One of OTLP's values as ordinary JSON.
fn plain(any: &Value) -> Value {
    let Some((kind, value)) = any.as_object().and_then(|it| it.iter().next()) else {
        return Value::Null;
    };
    let members = value["values"].as_array().into_iter().flatten();
    let key_of = |member: &Value| member["key"].as_str().unwrap_or_default().to_owned();
    match (kind.as_str(), value.as_str().map(str::parse::<i64>)) {
        ("arrayValue", _) => members.map(plain).collect(),
        ("kvlistValue", _) => members
            .map(|it| (key_of(it), plain(&it["value"])))
            .collect(),
        ("intValue", Some(Ok(number))) => number.into(),
        _ => value.clone(),
    }
}

fn read<'t>(span: &'t OtlpSpan, service: &'t str) -> Span<'t> {
    let times = [&span.start_time_unix_nano, &span.end_time_unix_nano];
    let [start, end] = times.map(|it| it.parse::<Nanos>().unwrap_or_default());
    Span {
        id: &span.span_id,
        parent: Some(&*span.parent_span_id).filter(|it| !it.is_empty()),
        service,
        name: &span.name,
        start,
        duration: end.saturating_sub(start).max(0),
        error: (span.status["code"] == STATUS_ERROR)
            .then(|| span.status["message"].as_str().unwrap_or_default()),
        is_server: span.kind == KIND_SERVER,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_service_is_named_as_in_searches_whatever_else_its_resource_has() {
        let open = r#"{"kvlistValue":{"values":[{"key":"k","value":"#.repeat(100);
        let deep = format!("{open}{{}}{}", "}]}}".repeat(100));
        let list = r#"{"arrayValue":{"values":[{"stringValue":"x"},{"intValue":"7"}]}}"#;
        for (name, shown) in [
            (r#"{"stringValue":"shop"}"#, "shop"),
            (list, r#"["x",7]"#),
            ("{}", UNKNOWN_SERVICE),
        ] {
            let group = format!(
                r#"{{"resource":{{"attributes":[{{"key":"config","value":{deep}}},{{"key":"service.name","value":{name}}}]}}}}"#
            );
            let group: ResourceSpans = serde_json::from_str(&group).unwrap();
            assert_eq!(service_of(&group.resource), shown);
        }
    }

    #[test]
    fn kubernetes_names_a_service_that_states_none() {
        let resource = r#"{"attributes":[{"key":"k8s.pod.name","value":{"stringValue":"cart-x7"}},
                                         {"key":"k8s.deployment.name","value":{"stringValue":"cart"}}]}"#;
        assert_eq!(service_of(&serde_json::from_str(resource).unwrap()), "cart");
    }
}
