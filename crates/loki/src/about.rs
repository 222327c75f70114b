//! The routes' descriptions in OpenAPI: each for GET, and then for POST.

use serde_json::Value;
use stratum_http::openapi::{About, Operation};
use stratum_logql::Labels;

use crate::{
    answers::IndexStats,
    reply::{Data, Envelope, LokiFailureBody},
};

pub const FORM: &str = "application/x-www-form-urlencoded";
const SELECTOR: &str = r#"{service_name="checkout"}"#;
const TIME: &str = "In nanoseconds, seconds or RFC 3339.";

macro_rules! both {
    ($about:ident) => {
        [$about, |it| $about(it.takes_text(FORM, "limit=100"))]
    };
}

pub const QUERY_RANGE: [About; 2] = both!(query_range);
pub const QUERY: [About; 2] = both!(query);
pub const LABELS: [About; 2] = both!(labels);
pub const LABEL_VALUES: [About; 2] = both!(label_values);
pub const SERIES: [About; 2] = both!(series);
pub const INDEX_STATS: [About; 2] = both!(index_stats);
pub const INDEX_VOLUME: [About; 2] = both!(index_volume);

fn query_range(it: &mut Operation) {
    over_time(it, "LogQL over a range of time: Loki's `query_range`")
        .required("query", SELECTOR, "A log query or a metric query.")
        .optional::<String>(
            "step",
            "Between the points of a metric: a duration, or seconds.",
        )
        .optional::<u32>(
            "limit",
            "Of lines. The default is 100, and the most 50,000.",
        )
        .optional::<String>(
            "direction",
            "`backward`, which is the default, or `forward`.",
        )
        .header(
            "X-Loki-Response-Encoding-Flags",
            "`categorize-labels` lists metadata and parsed labels with each line.",
        )
        .gives::<Envelope<Data<Value>>>();
}

fn query(it: &mut Operation) {
    it.summary("LogQL at one instant: Loki's `query`")
        .required("query", "vector(1)+vector(1)", "A metric query.")
        .optional::<String>("time", TIME)
        .fails_with::<LokiFailureBody>()
        .gives::<Envelope<Data<Value>>>();
}

fn labels(it: &mut Operation) {
    over_time(it, "The names of stream labels")
        .optional::<String>("query", "A stream selector.")
        .gives::<Envelope<Vec<String>>>();
}

fn label_values(it: &mut Operation) {
    over_time(it, "The values of a stream label")
        .in_path("name", "service_name", "The label.")
        .optional::<String>("query", "A stream selector.")
        .gives::<Envelope<Vec<String>>>();
}

fn series(it: &mut Operation) {
    over_time(it, "The labels of each stream")
        .optional::<Vec<String>>("match[]", "Stream selectors, of which any one must match.")
        .gives::<Envelope<Vec<Labels>>>();
}

fn index_stats(it: &mut Operation) {
    over_time(it, "How many streams, lines and bytes a selector has")
        .required("query", SELECTOR, "A stream selector.")
        .gives::<IndexStats>();
}

fn index_volume(it: &mut Operation) {
    over_time(it, "The bytes of lines, by the labels of a selector")
        .required("query", SELECTOR, "A stream selector.")
        .optional::<String>(
            "targetLabels",
            "Other labels to add up by, with commas between them.",
        )
        .optional::<u32>("limit", "Of series. The default is 100.")
        .gives::<Envelope<Data<Value>>>();
}

fn over_time<'o, 's>(it: &'o mut Operation<'s>, summary: &str) -> &'o mut Operation<'s> {
    it.summary(summary)
        .optional::<String>("start", TIME)
        .optional::<String>("end", "Likewise. The default is now.")
        .optional::<String>("since", "In place of `start`: a duration before the end.")
        .fails_with::<LokiFailureBody>()
}
