//! `/suspects`: which services most likely caused what happened in the selected range.
//!
//! This module reads traces from the selection and from the baseline, as `sample` chooses them, and
//! `stratum-suspects` judges them.

mod evidence;
mod pieces;
mod rows;
mod sample;

use arrow::array::AsArray;
use axum::response::Response;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_model::{HOUR, Nanos, SECOND, TimeRange};
use stratum_plan::Predicate;
use stratum_search::{GROUPS_MAX, Search};
use stratum_suspects::Focus;
use tokio::sync::Semaphore;

use self::{
    evidence::{Evidence, evidence},
    sample::{Rows, Sample, count_in},
};
use super::{
    context::{Route, SearchContext},
    samples::Baseline,
};
use crate::failure::Failure;

/// Exporters send in batches, so a newer trace may still lack spans, and would seem broken.
const IN_FLIGHT: Nanos = 15 * SECOND;
/// A search that matches in more services than this does not narrow the traces.
const FOCUS_SERVICES_MAX: usize = 20;
/// Of more than that, if only the matching traces are selected and not all services can be read.
const MATCHING_SERVICES_READ: usize = 3;
/// How much further the default baseline reaches if it has fewer rows than half the selection.
const FURTHER: Nanos = HOUR;

/// Each holds up to 200 MB and a core for about a second, so further ones wait.
static COMPARISONS: Semaphore = Semaphore::const_new(3);

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct SuspectsRequest {
    #[serde(flatten)]
    baseline: Baseline,
    /// Of the range, selects only the traces in which the search matches, such as the slow ones.
    only_matching: Option<bool>,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct SuspectsReply<'t> {
    /// Best first. Empty if nothing stands out.
    suspects: Vec<SuspectReply<'t>>,
    selection: Compared,
    baseline: Compared,
    /// Only some of the traces were compared, each of them whole.
    sampled: bool,
    /// If not empty, only the traces that pass through these were compared.
    services: Vec<&'t str>,
    /// If there were too many services to read: those that were. They changed most, by their counts.
    shortlist: Option<&'t [String]>,
}

#[derive(Serialize, JsonSchema)]
struct Compared {
    /// A log line outside any trace counts as one.
    traces: usize,
}

#[derive(Serialize, JsonSchema)]
struct SuspectReply<'t> {
    service: &'t str,
    #[serde(flatten)]
    strongest: Evidence<'t>,
    /// Weaker evidence against the same service.
    more: Vec<Evidence<'t>>,
}

impl Route for SuspectsRequest {
    type Reply = SuspectsReply<'static>;
    const PATH: &str = "/api/v1/search/suspects";
    const SUMMARY: &str =
        "The services that most likely caused what happened in the range, by whole traces";
    const EXAMPLE: &str = r#"{"from": "now-5m"}"#;
    const RESOLVES_ITSELF: bool = true;

    fn times_read(&self, context: &mut SearchContext) -> Result<TimeRange, Failure> {
        self.baseline.times_read(context)
    }

    async fn answer(self, mut context: SearchContext) -> Result<Response, Failure> {
        context.end_now_unless_told();
        let (selected, around) = (context.times, self.baseline.around(&context)?);
        // An empty list of suspects would say that nothing stands out.
        if selected.min > context.now.end - IN_FLIGHT {
            return Err(Failure::invalid(
                "the traces of the last 15 seconds may still be arriving: start the selection earlier, or ask again soon",
            ));
        }
        context.resolve(selected).await?;
        let is_everything =
            context.search.unresolved().is_none() && *context.search.predicate() == Predicate::TRUE;
        let by_service = move |it: &Search| it.values(selected, "service", "", GROUPS_MAX);
        let matches = context.scan_matches(by_service).await?;
        let only_matching = self.only_matching == Some(true) && !is_everything;
        let matched = matches
            .column(0)
            .as_string_view()
            .iter()
            .flatten()
            .map(str::to_owned);
        // A search for errors or slow spans must not pick the baseline's traces, or that would be as
        // sick as the selection. So it only names the services that they pass through.
        let focus: Vec<_> = match matches.num_rows() <= FOCUS_SERVICES_MAX && !is_everything {
            true => matched.clone().collect(),
            false => Vec::new(),
        };
        // Spans can be slow without having changed, and their services must be read all the same.
        let wanted: Vec<_> = match only_matching && focus.is_empty() {
            true => matched.take(MATCHING_SERVICES_READ).collect(),
            false => focus.clone(),
        };

        let now = context.now.end;
        let mut sample =
            Sample::choose(&mut context, &sides(selected, around, now), &wanted).await?;
        if self.baseline.is_default() && sample.rows[1] < sample.rows[0] / 2.0 {
            let further = TimeRange {
                min: (around.min - FURTHER).max(0),
                max: around.max.saturating_add(FURTHER),
            };
            sample = Sample::choose(&mut context, &sides(selected, further, now), &wanted).await?;
        }
        sample.add_traces_through(&mut context, &focus).await?;
        if only_matching {
            sample
                .list_matching(&mut context, count_in(&matches))
                .await?;
        }

        // Traces that are half read would look broken, so a preview names nobody.
        let (tables, permit) = match context.is_preview() || sample.windows.is_empty() {
            true => (Rows::default(), None),
            false => {
                let permit = COMPARISONS.acquire().await;
                sample.count_storms(&mut context).await?;
                (sample.read(&mut context).await?, Some(permit))
            }
        };
        let work = move |context: SearchContext| {
            let _permit = permit;
            context.respond(compare(&tables, &sample, selected, &focus))
        };
        context.respond_after(work).await
    }
}

/// The times of the selection and of the baseline.
fn sides(selected: TimeRange, around: TimeRange, now: Nanos) -> [Vec<TimeRange>; 2] {
    let settled = TimeRange::until(now - IN_FLIGHT);
    [&[selected][..], &around.without(selected)].map(|ranges| {
        let ranges = ranges.iter().map(|it| it.intersection(settled));
        ranges.filter(|it| !it.is_empty()).collect()
    })
}

fn compare<'t>(
    tables: &'t Rows,
    sample: &'t Sample,
    selected: TimeRange,
    focus: &'t [String],
) -> SuspectsReply<'t> {
    let borrowed = |texts: &'t [String]| Vec::from_iter(texts.iter().map(String::as_str));
    let (services, matching) = (borrowed(focus), sample.matching.as_deref().map(borrowed));
    let focus = Focus {
        services: &services,
        selected: matching.as_deref(),
    };
    let spans: Vec<_> = tables.spans.iter().flat_map(rows::spans).collect();
    let lines = sample.lines(&tables.logs);
    let verdict = stratum_suspects::find(&spans, &lines, &sample.windows, selected, focus);
    let suspects = verdict.suspects.iter().map(|suspect| SuspectReply {
        service: suspect.service,
        strongest: evidence(&suspect.findings[0]),
        more: suspect.findings[1..].iter().map(evidence).collect(),
    });
    SuspectsReply {
        suspects: suspects.collect(),
        selection: Compared {
            traces: verdict.selected,
        },
        baseline: Compared {
            traces: verdict.baseline,
        },
        sampled: sample.is_partial,
        services,
        shortlist: sample.services.as_deref(),
    }
}
