//! `/hints`: why a search finds nothing, and the searches that would find something.
//!
//! `stratum-search` guesses at slips in the text. To those come the other signal and the times
//! outside the range. Each is tried by a scan for one row, all at once, and is offered only if it
//! finds one. A try that takes too long is dropped, since a hint is not worth a wait.

use std::{cmp::Reverse, time::Duration};

use arrow::{array::AsArray, datatypes::TimestampNanosecondType};
use futures::future::join_all;
use itertools::Itertools;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_http::failure::Failure;
use stratum_model::{Signal, TimeRange};
use stratum_plan::{Fixed, Output, SortKey};
use stratum_query_http::reply_budget::JsonReply;
use stratum_search::{Search, Source, Vocabulary, format_time};

use super::{
    context::{Route, SearchContext},
    samples::Sample,
};

const TRY_TIMEOUT: Duration = Duration::from_secs(8);
/// Whose fields a misspelt one is compared with.
const VOCABULARY_ROWS: usize = 1000;
const SERVICES_MAX: usize = 10_000;
/// Of the resource's fields, those with the most values are tried for a bare word.
const ORIGINS_MAX: usize = 5;
const HINTS_MAX: usize = 3;

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct HintsRequest {}

#[derive(Serialize, JsonSchema)]
pub(super) struct HintsReply {
    /// The likeliest first.
    hints: Vec<Hint>,
}

/// A search that finds something.
#[derive(Serialize, JsonSchema)]
struct Hint {
    reason: String,
    query: String,
    signal: &'static str,
    /// Only if its matches are outside the range: the time of the nearest.
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,
}

impl Route for HintsRequest {
    type Reply = HintsReply;
    const PATH: &str = "/api/v1/search/hints";
    const SUMMARY: &str = "For a search that finds nothing: similar searches that find something";
    const EXAMPLE: &str = r#"{"query": "servce:checkout"}"#;
    const RESOLVES_ITSELF: bool = true;

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
        let (signal, times) = (context.search.signal(), context.times);
        let everything = Search::everything(signal);
        let rows = context
            .scan(
                everything
                    .sample(times, 1.0, VOCABULARY_ROWS)
                    .ordered_by([SortKey::descending(0)]),
            )
            .await?;
        let sample = Sample::of(&[rows])?;
        let tally = sample.tally(signal);
        let summaries = tally.summaries();
        let fields = Vec::from_iter(summaries.iter().map(|it| it.name.clone()));
        let origins = summaries.iter().filter(|it| {
            it.source == Source::Resource || ["host", "scope_name"].contains(&&*it.name)
        });
        let origins = origins
            .sorted_by_key(|it| Reverse(it.distinct))
            .take(ORIGINS_MAX);
        let origins = Vec::from_iter(origins.map(|it| it.name.clone()));
        let services = context
            .scan(everything.busiest_services(times, SERVICES_MAX))
            .await?;
        let services: Vec<_> = services
            .column(0)
            .as_string_view()
            .iter()
            .flatten()
            .collect();

        let (text, rows) = (context.search.text(), signal.name());
        let guesses = context.search.guesses(Vocabulary {
            fields: &fields,
            services: &services,
            origins: &origins,
        });
        let (slips, loosened): (Vec<_>, Vec<_>) = guesses.into_iter().partition(|it| !it.loosens);
        let guess = |it: stratum_search::Guess| (it.reason, it.query, signal, times);
        let other = if signal == Signal::Logs {
            Signal::Spans
        } else {
            Signal::Logs
        };
        let [before, after] = TimeRange::since(0).without(times);
        let elsewhere = [
            (
                format!("There are matching {rows} before this range."),
                text.to_owned(),
                signal,
                before,
            ),
            (
                format!("There are matching {rows} after this range."),
                text.to_owned(),
                signal,
                after,
            ),
            (
                format!("No {rows} match, but {} do.", other.name()),
                text.to_owned(),
                other,
                times,
            ),
        ];
        let tries = slips
            .into_iter()
            .map(guess)
            .chain(elsewhere)
            .chain(loosened.into_iter().map(guess));
        let context = &context;
        let tries = tries.map(|(reason, query, signal, within)| async move {
            // A relation would take several scans for each try.
            let search = (context.search.with_text(signal, &query))
                .ok()
                .filter(|it| it.unresolved().is_none())?;
            let nearest = SortKey::new(0, within != after);
            let request = search.request(within, Output::Rows(vec![Fixed::Time.into()]));
            let request =
                Some(request.ordered_by([nearest]).limited_to(1)).filter(|_| !within.is_empty())?;
            let found = context.try_scan(request, TRY_TIMEOUT).await?;
            let time = *found
                .column(0)
                .as_primitive::<TimestampNanosecondType>()
                .values()
                .first()?;
            let time = (within != times).then(|| format_time(time));
            Some(Hint {
                reason,
                query,
                signal: signal.name(),
                time,
            })
        });
        let hints = join_all(tries)
            .await
            .into_iter()
            .flatten()
            .take(HINTS_MAX)
            .collect();
        context.respond(HintsReply { hints })
    }
}
