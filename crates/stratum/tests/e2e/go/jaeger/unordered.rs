//! Compares answers in all but what Jaeger leaves to chance: the order of spans, traces and names,
//! and so the numbers of processes and the grouping of OTLP.

use std::collections::BTreeSet;

use serde_json::{Value, json};

pub fn normalise(mut body: Value) -> Value {
    // This release of Jaeger leaves out an empty name or kind, which its later UI needs.
    if let Some(Value::Array(operations)) = body.pointer_mut("/operations") {
        for operation in operations.iter_mut().filter_map(Value::as_object_mut) {
            for field in ["name", "spanKind"] {
                operation.entry(field).or_insert("".into());
            }
            operation.sort_keys();
        }
    }
    for list in ["/data", "/services", "/operations"] {
        if let Some(Value::Array(items)) = body.pointer_mut(list) {
            items
                .iter_mut()
                .filter(|item| item.get("spans").is_some())
                .for_each(inline_processes);
            items.sort_by_key(Value::to_string);
        }
    }
    if let Some(resources) = body.pointer_mut("/result/resourceSpans") {
        *resources = ungroup(resources);
    }
    body
}

fn inline_processes(trace: &mut Value) {
    let processes = trace["processes"].take();
    trace["processes"] = processes.as_object().unwrap().len().into();
    let spans = trace["spans"].as_array_mut().unwrap();
    spans.iter_mut().for_each(|span| {
        span["processID"] = processes[span["processID"].as_str().unwrap()].clone()
    });
    spans.sort_by_key(|span| span["spanID"].to_string());
}

/// Each span with a copy of its resource and scope.
fn ungroup(resources: &mut Value) -> Value {
    let mut all = Vec::new();
    for resource in resources.as_array_mut().unwrap() {
        for scope in resource["scopeSpans"].take().as_array_mut().unwrap() {
            for span in scope["spans"].take().as_array().unwrap() {
                all.push(json!({ "span": span, "scope": scope, "resource": resource }));
            }
        }
    }
    all.iter_mut().for_each(sort_attributes);
    all.sort_by_key(|item| ["traceId", "spanId"].map(|id| item["span"][id].to_string()));
    all.into()
}

/// In OTLP they are a map.
fn sort_attributes(value: &mut Value) {
    if let Some(Value::Array(attributes)) = value.get_mut("attributes") {
        attributes.sort_by_key(|attribute| attribute["key"].to_string());
    }
    match value {
        Value::Array(items) => items.iter_mut().for_each(sort_attributes),
        Value::Object(fields) => fields.values_mut().for_each(sort_attributes),
        _ => {}
    }
}

/// One line for each place where the two differ. An absent field differs from a null.
pub fn differences(at: &str, ours: &Value, theirs: &Value) -> Vec<String> {
    match (ours, theirs) {
        (Value::Object(ours), Value::Object(theirs)) => {
            let keys: BTreeSet<_> = ours.keys().chain(theirs.keys()).collect();
            let absent = json!("(absent)");
            let of_key = |key: &String| {
                differences(
                    &format!("{at} {key}"),
                    ours.get(key).unwrap_or(&absent),
                    theirs.get(key).unwrap_or(&absent),
                )
            };
            keys.into_iter().flat_map(of_key).collect()
        }
        (Value::Array(ours), Value::Array(theirs)) if ours.len() == theirs.len() => (0..ours.len())
            .flat_map(|index| differences(&format!("{at} {index}"), &ours[index], &theirs[index]))
            .collect(),
        // JSON has one kind of number, which Go writes as 3 and Rust as 3.0.
        (Value::Number(ours), Value::Number(theirs))
            if ours.is_f64() && ours.as_f64() == theirs.as_f64() =>
        {
            Vec::new()
        }
        _ if ours == theirs => Vec::new(),
        _ => vec![format!("{at}: ours {ours}, Jaeger's {theirs}")],
    }
}
