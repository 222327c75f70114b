//! `/suspects`: which services most likely caused what happened in the selected range.
//!
//! 1. Unless the request names a baseline, it is as much of the time around as can be afforded.
//! 2. If the selection has too many rows to read, `census` finds the incidents in it by counts.
//! 3. `sample` reads traces of those and of the baseline, and `stratum-suspects` judges them. If that
//!    names nobody, the same is done with the whole selection.
//! 4. `crashes` adds the services that have died.

mod census;
mod crashes;
mod evidence;
mod pieces;
mod rows;
mod sample;

use std::sync::Arc;

use arrow::array::AsArray;
use itertools::Itertools;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_http::failure::Failure;
use stratum_memory::Meter;
use stratum_model::{DAY, HOUR, Nanos, SECOND, TimeRange};
use stratum_plan::Predicate;
use stratum_query_http::{reply_budget::JsonReply, trace_sample::SCANNED_ROWS_MAX};
use stratum_search::{GROUPS_MAX, Search};
use stratum_suspects::Focus;
use tokio::sync::Semaphore;

use self::{
    census::Sides,
    crashes::Crashes,
    evidence::{Evidence, evidence},
    sample::{RETURNED_ROWS_MAX, Rows, Sample},
};
use super::{
    context::{Route, SearchContext, on_own_thread},
    samples::Baseline,
};

/// Exporters send in batches, so a newer trace may still lack spans, and would seem broken.
const IN_FLIGHT: Nanos = 15 * SECOND;
/// A search that matches in more services than this does not narrow the traces.
const FOCUS_SERVICES_MAX: usize = 20;
/// Of more than that, if only the matching traces are selected and not all services can be read.
const MATCHING_SERVICES_READ: usize = 3;
/// What the default baseline is widened to hold. More would thin the selection's sample.
const BASELINE_ROWS: f64 = 3.0 * RETURNED_ROWS_MAX;
/// How far to each side it looks for those rows, and then how much further.
const REACHES: [Nanos; 2] = [HOUR, DAY];
/// How far it reaches where rows are many, so that a selection within an incident is not compared
/// with that incident alone.
const BUSY_REACH: Nanos = HOUR;

/// Each takes a core for about a second, so further ones wait.
const COMPARISONS_MAX: usize = 3;
static COMPARISONS: Semaphore = Semaphore::const_new(COMPARISONS_MAX);
/// What that of the largest sample holds.
const COMPARISON_BYTES_MAX: usize = 480 << 20;

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct SuspectsRequest {
    #[serde(flatten)]
    baseline: Baseline,
    /// Of the range, selects only the traces in which the search matches, such as the slow ones.
    only_matching: Option<bool>,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct SuspectsReply {
    /// Best first. Empty if nothing stands out.
    suspects: Vec<SuspectReply>,
    selection: Compared,
    baseline: Compared,
    /// Only some of the traces were compared, each of them whole.
    sampled: bool,
    /// If not empty, only the traces that pass through these were compared.
    services: Vec<String>,
    /// If there were too many services to read: those that were. They changed most, by their counts.
    shortlist: Option<Vec<String>>,
    /// The logs that were not compared, since a retention rule cuts them off within the range.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schemars(default)]
    left_out: Vec<LeftOut>,
}

#[derive(Serialize, JsonSchema)]
struct LeftOut {
    service: String,
    level: Option<String>,
}

#[derive(Serialize, JsonSchema)]
struct Compared {
    /// A log line outside any trace counts as one.
    traces: usize,
}

#[derive(Serialize, JsonSchema)]
struct SuspectReply {
    service: String,
    #[serde(flatten)]
    strongest: Evidence,
    /// Weaker evidence against the same service.
    more: Vec<Evidence>,
}

impl Route for SuspectsRequest {
    type Reply = SuspectsReply;
    const PATH: &str = "/api/v1/search/suspects";
    const SUMMARY: &str =
        "The services that most likely caused what happened in the range, by whole traces";
    const EXAMPLE: &str = r#"{"from": "now-5m"}"#;
    const RESOLVES_ITSELF: bool = true;

    fn times_read(&self, context: &mut SearchContext) -> Result<TimeRange, Failure> {
        self.baseline.times_read(context)
    }

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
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
        let by_service = move |it: &Search| it.busiest_services(selected, GROUPS_MAX);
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

        let mut question = Question {
            asked: selected,
            given: (!self.baseline.is_default()).then_some(around),
            settled: context.now.end - IN_FLIGHT,
            only_matching,
            focus,
            crashes: Crashes::default(),
        };
        let sides = question.sides(&mut context, &[selected]).await?;
        if !context.is_preview() {
            let around = sides[1].iter().copied().fold(selected, TimeRange::hull);
            let settled = question.settled;
            question.crashes = Crashes::find(&mut context, selected, around, settled).await?;
        }
        let question = Arc::new(question);
        if !only_matching
            && census::rows_in(&mut context, &sides[0]).await? > RETURNED_ROWS_MAX
            && let Some((times, changed)) =
                census::incidents(&mut context, &sides, &question.focus).await?
        {
            let narrow = question.sides(&mut context, &times).await?;
            let wanted = Vec::from_iter(wanted.iter().cloned().chain(changed).unique());
            let reply = compare(&mut context, &question, &narrow, &wanted).await?;
            if !reply.suspects.is_empty() || context.is_preview() {
                let sampled = true;
                return context.respond(SuspectsReply { sampled, ..reply });
            }
        }
        let reply = compare(&mut context, &question, &sides, &wanted).await?;
        context.respond(reply)
    }
}

/// What stays the same, whichever times are compared.
struct Question {
    /// The whole selection.
    asked: TimeRange,
    /// The range of the baseline, if the request has one.
    given: Option<TimeRange>,
    /// Later traces may still be arriving.
    settled: Nanos,
    /// If there are any, only the traces that pass through one of these services count.
    focus: Vec<String>,
    /// Only the traces in which the search matches are selected.
    only_matching: bool,
    crashes: Crashes,
}

impl Question {
    /// The sides for a selection of these times, which are in order.
    async fn sides(
        &self,
        context: &mut SearchContext,
        selection: &[TimeRange],
    ) -> Result<Sides, Failure> {
        let hull = selection
            .iter()
            .copied()
            .fold(selection[0], TimeRange::hull);
        let around = match self.given {
            Some(given) => given,
            None => self.usual_times(context, hull).await?,
        };
        Ok([self.settled(selection), self.settled(&around.without(hull))])
    }

    /// The default range of the baseline.
    async fn usual_times(
        &self,
        context: &mut SearchContext,
        selected: TimeRange,
    ) -> Result<TimeRange, Failure> {
        let near = Baseline::near(selected);
        let rows = census::rows_in(context, &self.settled(&near.without(selected))).await?;
        // Only windows are read then, which cost no more for lying further apart.
        if rows > SCANNED_ROWS_MAX {
            return Ok(near.hull(padded(selected, BUSY_REACH)));
        }
        let (mut around, mut room) = (near, BASELINE_ROWS - rows);
        for reach in REACHES {
            let further = self.settled(&padded(selected, reach).without(around));
            if room > 0.0 && !further.is_empty() {
                let minutes = census::rows_by_minute(context, &further).await?;
                around = stratum_suspects::widened(around, &minutes, room);
                room -= minutes.iter().map(|it| it.1).sum::<f64>();
            }
        }
        Ok(around)
    }

    fn settled(&self, times: &[TimeRange]) -> Vec<TimeRange> {
        let times = (times.iter()).map(|it| it.intersection(TimeRange::until(self.settled)));
        times.filter(|it| !it.is_empty()).collect()
    }

    fn judge(&self, tables: &Rows, sample: Sample, selected: TimeRange) -> SuspectsReply {
        fn borrowed(texts: &[String]) -> Vec<&str> {
            texts.iter().map(String::as_str).collect()
        }
        let (services, matching) = (
            borrowed(&self.focus),
            sample.matching.as_deref().map(borrowed),
        );
        let focus = Focus {
            services: &services,
            selected: matching.as_deref(),
            trusts_baseline: self.given.is_some(),
        };
        let spans: Box<[_]> = tables.spans.iter().flat_map(rows::spans).collect();
        let lines = sample.lines(tables).into_boxed_slice();
        let mut verdict = stratum_suspects::find(&spans, &lines, &sample.windows, selected, focus);
        if self.settled(&[self.asked]) != [selected] {
            for finding in verdict.suspects.iter_mut().flat_map(|it| &mut it.findings) {
                finding.stretch.get_or_insert(selected);
            }
        }
        for crash in self.crashes.latest_first() {
            let is_asked = services.is_empty() || services.contains(&crash.line.origin.service);
            if is_asked || verdict.suspects.iter().any(|it| crash.explains(it)) {
                crash.add_to(&mut verdict.suspects);
            }
        }
        let suspects = verdict.suspects.iter().map(|suspect| SuspectReply {
            service: suspect.service.to_owned(),
            strongest: evidence(&suspect.findings[0]),
            more: suspect.findings[1..].iter().map(evidence).collect(),
        });
        let left_out = verdict.left_out.iter().map(|&(service, level)| LeftOut {
            service: service.to_owned(),
            level: level.map(str::to_owned),
        });
        SuspectsReply {
            left_out: left_out.collect(),
            suspects: suspects.collect(),
            selection: Compared {
                traces: verdict.selected,
            },
            baseline: Compared {
                traces: verdict.baseline,
            },
            sampled: sample.is_partial,
            services: self.focus.clone(),
            shortlist: sample.services.clone(),
        }
    }
}

fn padded(times: TimeRange, reach: Nanos) -> TimeRange {
    TimeRange {
        min: (times.min - reach).max(0),
        max: times.max.saturating_add(reach),
    }
}

/// Reads and judges the traces of `sides`. If only some services can be read, `wanted` are among them.
async fn compare(
    context: &mut SearchContext,
    question: &Arc<Question>,
    sides: &Sides,
    wanted: &[String],
) -> Result<SuspectsReply, Failure> {
    let mut sample = Sample::choose(context, sides, wanted).await?;
    sample.add_traces_through(context, &question.focus).await?;
    if question.only_matching {
        sample.list_matching(context).await?;
    }
    // Traces that are half read would look broken, so a preview names nobody.
    let (tables, permit) = match context.is_preview() || sample.windows.is_empty() {
        true => (Rows::default(), None),
        false => {
            let permit = COMPARISONS.acquire_many(permits_per_comparison()).await;
            sample.count_storms(context).await?;
            (sample.read(context).await?, Some(permit))
        }
    };
    let selected = sides[0].iter().copied().reduce(TimeRange::hull);
    let (question, selected) = (question.clone(), selected.unwrap_or(TimeRange::EMPTY));
    let work = move || {
        let _permit = permit;
        question.judge(&tables, sample, selected)
    };
    Ok(on_own_thread(work).await?)
}

/// A node that has no memory for several makes one at a time.
fn permits_per_comparison() -> u32 {
    let room = Meter::current().map_or(usize::MAX, |it| it.assured_bytes());
    let permits = (COMPARISONS_MAX * COMPARISON_BYTES_MAX).div_ceil(room);
    permits.min(COMPARISONS_MAX) as u32
}
