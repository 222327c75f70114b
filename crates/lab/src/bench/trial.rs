//! A crowd, and the checking of its answers, for a caller that runs and feeds the store itself.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{OptionFuture, join_all};
use itertools::Itertools;
use serde::Serialize;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::args::CrowdArgs;
use super::class::Class;
use super::crowd::{Asker, Call, Crowd, PanelId, Sample};
use super::kind::{self, Kind};
use super::measure;
use super::oracle::Sent;
use super::past::Past;
use super::report::{self, KindReport, Measurements};
use super::snapshots::Snapshots;
use super::system::System;
use super::verdict::{self, Answers};
use crate::client::Fleet;
use crate::kestrel::{Dice, Stream};
use crate::load::Ledger;

pub struct Trial {
    args: CrowdArgs,
    crowd: Arc<Crowd>,
    snapshots: Option<JoinHandle<Snapshots>>,
    watching: DropGuard,
}

/// A row of the table of targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Row {
    OneTerm,
    OneService,
    Rows,
    Needles,
    /// Any of those four, over the last minute only. They do not count in their own rows.
    LastMinute,
    Panels,
    MedianDay,
    /// The other scans, until their first answer.
    Scans,
}

/// Every query of a trial.
pub struct Judged {
    pub queries: Vec<Query>,
    pub tally: Tally,
    panels: Vec<Panel>,
}

/// What one panel of one open dashboard showed.
struct Panel {
    opened: Instant,
    /// Of each right answer, when it was asked for and when it came, in the order of their coming.
    answers: Vec<Range<Instant>>,
}

pub struct Query {
    pub due: Instant,
    pub row: Row,
    pub measured: Measurements,
    /// How often a timed refresh was refused, and asked again.
    pub refusals: u32,
    /// They were made side by side.
    pub requests: Vec<Request>,
}

/// What tells one HTTP request from the others in a node's log.
pub struct Request {
    /// Its place in the fleet.
    pub node: usize,
    /// In nanoseconds since 1970.
    pub during: Range<i64>,
    /// `None` if it failed, or was left before its end.
    pub claim: Option<Claim>,
}

/// What an answer says that it cost.
#[derive(Clone, Copy)]
pub struct Claim {
    pub gets: u64,
    pub bytes_read: u64,
    pub elapsed_ms: Option<f64>,
}

/// Of all requests, whenever they were made.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Tally {
    pub wrong: usize,
    pub failed: usize,
    pub checked: usize,
    /// Whether the final count of the whole store was answered. If it was, it was checked.
    pub has_census: bool,
}

impl Trial {
    /// `stored` begins with the history, and `live` is noted in its ledger as it is acked.
    pub fn new(
        args: &CrowdArgs,
        fleet: &Fleet,
        stored: &[Stream],
        past: Option<Past>,
        live: (Stream, Ledger),
    ) -> Self {
        let stop = CancellationToken::new();
        let watch = || tokio::spawn(Snapshots::watch(fleet.clone(), stop.clone()));
        Self {
            args: args.clone(),
            crowd: Crowd::new(args, System::Stratum, fleet, stored, past, live),
            snapshots: args.round.then(watch),
            watching: stop.drop_guard(),
        }
    }

    /// Asks until `end`, and waits for the last answers. The same seed makes the same people.
    pub async fn ask_until(&self, seed: u64, end: Instant) -> Result<Vec<Sample>> {
        self.crowd.run(Dice::new(seed, 1), end).await
    }

    /// Shows each minute's figures as it ends.
    pub(super) async fn show_minutes(&self, period: Range<Instant>) {
        measure::watch(self.crowd.clone(), period).await;
    }

    /// Call it before striking the node at this place in the fleet. Its queries move to the others.
    pub fn avoid(&self, node: usize) {
        self.crowd.avoid(node);
    }

    /// Counts the whole store, which must take no more records, and returns what checks all the
    /// answers. That takes every core for a while, so the nodes can be stopped first. Given nothing
    /// that was sent, it takes every answer on trust.
    pub async fn finish(
        self,
        samples: Vec<Sample>,
    ) -> Result<impl Fn(Option<&[Sent]>) -> Judged + use<>> {
        drop(self.watching);
        let snapshots = OptionFuture::from(self.snapshots).await.transpose()?;
        let census = join_all(kind::census().map(|question| self.crowd.call(question))).await;
        let answers = Answers {
            samples,
            census,
            snapshots: snapshots.unwrap_or_default(),
        };
        let args = self.args;
        Ok(move |sent: Option<&[Sent]>| {
            let verdict = match sent {
                Some(sent) => verdict::judge(System::Stratum, sent, &answers, &args),
                None => verdict::take_on_trust(System::Stratum, &answers.samples),
            };
            let calls = answers.samples.iter().flat_map(|sample| &sample.calls);
            let calls = calls.chain(&answers.census);
            let exact = calls.filter(|call| verdict::exact_reply(call).is_some());
            let tally = Tally {
                wrong: verdict.wrong,
                failed: verdict.failed,
                checked: sent.map_or(0, |_| exact.count() - verdict.unchecked),
                has_census: answers.census.iter().all(|call| call.reply.is_ok()),
            };
            let query = |(sample, measured): (&Sample, _)| Query {
                due: sample.due,
                row: Row::of(&measured),
                measured,
                refusals: sample.calls.iter().map(|it| it.refusals).sum(),
                requests: sample.calls.iter().map(Request::of).collect(),
            };
            let panels = Panel::all_of(&answers.samples, &verdict.outcomes);
            let queries = answers.samples.iter().zip(verdict.outcomes);
            let queries = queries.map(query).collect();
            Judged {
                queries,
                tally,
                panels,
            }
        })
    }
}

impl Panel {
    fn all_of(samples: &[Sample], outcomes: &[Measurements]) -> Vec<Self> {
        let loads = samples.iter().zip(outcomes);
        let loads = loads.filter_map(|load| Some((load.0.panel?, load)));
        let panel = |(_, loads): (PanelId, Vec<(&Sample, &Measurements)>)| {
            let answered = loads.iter().filter(|it| it.1.wait_ms.is_finite());
            let answers = answered.filter_map(|(Sample { calls, .. }, _)| {
                let asked = calls.iter().map(|it| it.asked).min()?;
                Some(asked..calls.iter().map(|it| it.answered).max()?)
            });
            Some(Self {
                opened: loads.iter().map(|it| it.0.due).min()?,
                answers: answers.sorted_by_key(|it| it.end).collect(),
            })
        };
        Vec::from_iter(loads.into_group_map().into_iter().filter_map(panel))
    }

    /// An answer is as old as its request, and a panel without one is as old as its dashboard.
    fn greatest_age(&self, period: &Range<Instant>) -> Duration {
        let (mut shown, mut greatest) = (self.opened, Duration::ZERO);
        for answer in self.answers.iter().take_while(|it| it.end < period.end) {
            if period.contains(&answer.end) {
                greatest = greatest.max(answer.end - shown);
            }
            shown = shown.max(answer.start);
        }
        greatest.max(period.end.saturating_duration_since(shown))
    }
}

impl Request {
    fn of(call: &Call) -> Self {
        Self {
            node: call.node,
            during: call.during.clone(),
            claim: verdict::exact_reply(call).map(|reply| Claim {
                gets: reply.requests,
                bytes_read: reply.bytes_read,
                elapsed_ms: reply.elapsed_ms,
            }),
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (wrong, checked, failed) = (self.wrong, self.checked, self.failed);
        write!(f, "{wrong} wrong of {checked} checked, {failed} failed")?;
        match self.has_census {
            true => write!(f, "; the whole store was counted"),
            false => write!(f, "; COUNTING THE WHOLE STORE FAILED"),
        }
    }
}

impl Row {
    pub const EVERYDAY: [Self; 4] = [Self::OneTerm, Self::OneService, Self::Rows, Self::Needles];

    fn of(query: &Measurements) -> Self {
        match (query.asker, Class::of(query.kind)) {
            (Asker::Dashboard, _) => Self::Panels,
            (Asker::LastMinute, _) => Self::LastMinute,
            (_, Some(Class::OneTerm)) => Self::OneTerm,
            (_, Some(Class::OneService)) => Self::OneService,
            (_, Some(Class::Rows)) => Self::Rows,
            (_, Some(Class::Needles)) => Self::Needles,
            _ if query.kind == Kind::ScanMedianDay => Self::MedianDay,
            _ => Self::Scans,
        }
    }
}

impl Judged {
    /// Of the queries of these rows that were due in the period, if there were any.
    pub fn of(&self, rows: &[Row], period: &Range<Instant>) -> Option<KindReport> {
        let own = self.queries.iter();
        let own = own.filter(|it| period.contains(&it.due) && rows.contains(&it.row));
        report::summarise(&own.map(|it| &it.measured).collect_vec())
    }

    /// The greatest age that any panel's answer reached in the period, if a dashboard was open.
    pub fn oldest_panel(&self, period: &Range<Instant>) -> Option<Duration> {
        self.panels.iter().map(|it| it.greatest_age(period)).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panel_ages_from_the_request_of_its_newest_answer() {
        let opened = Instant::now();
        let at = |it: Range<u64>| {
            opened + Duration::from_secs(it.start)..opened + Duration::from_secs(it.end)
        };
        // Seconds of each answer's request and arrival, the period, the age.
        for (answers, period, age) in [
            (vec![], 0..50, 50),
            (vec![0..1, 30..32, 60..61], 0..70, 32),
            (vec![0..1, 30..32, 60..61], 62..70, 10),
            (vec![0..1, 85..88], 0..100, 88),
            (vec![0..1, 85..88], 0..50, 50),
            (vec![60..61, 30..70], 65..100, 40),
        ] {
            let answers = answers.into_iter().map(at).collect();
            let found = Panel { opened, answers }.greatest_age(&at(period.clone()));
            assert_eq!(found.as_secs(), age, "{period:?}");
        }
    }
}
