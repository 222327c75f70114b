//! The names and kinds of a service's spans.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_http::failure::Failure;
use stratum_model::SpanKind;

use super::parameters::Parameters;

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Operation<'t> {
    pub name: &'t str,
    /// In lower case; empty if unspecified.
    pub span_kind: String,
}

pub fn kind_name(kind: SpanKind) -> String {
    if kind == SpanKind::Unspecified {
        String::new()
    } else {
        kind.name().to_ascii_lowercase()
    }
}

/// What a query string asks for the operations of.
pub fn service_and_kind(query: Option<&str>) -> Result<(String, Option<String>), Failure> {
    Parameters::read(query, |it| {
        Ok((it.required("service")?, it.take("span_kind")?))
    })
}

pub fn operations_of<'t>(
    all: &'t [(String, SpanKind)],
    kind: Option<&str>,
) -> impl Iterator<Item = Operation<'t>> {
    let all = all.iter().map(|(name, kind)| Operation {
        name,
        span_kind: kind_name(*kind),
    });
    all.filter(move |operation| kind.is_none_or(|kind| kind == operation.span_kind))
}
