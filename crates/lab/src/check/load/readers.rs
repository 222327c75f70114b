//! Readers, who ask everyday questions and then cross-examine the snapshot that answered.

use std::sync::Arc;

use futures::future::join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::state::{Load, sleep};
use crate::check::batch::{ALL_TIME, Batch, Label, SECOND_NS, Signal, Window};
use crate::check::history::{Answer, Event, Moment, Reading, Reply};
use crate::check::question::{Call, Question, Search, Tally, disjoint};
use crate::check::route::Route;

/// A roll call looks this far back for unsettled batches, and asks about no more than
/// `ROLL_CALL_MAX`.
const RECENT_BATCHES: usize = 2000;
const ROLL_CALL_MAX: usize = 64;
/// An audit reads in parts of about this size, so that each fits a short deadline on a busy
/// machine.
const AUDIT_RECORDS: u32 = 300_000;
const AUDIT_TRIES: usize = 8;

impl Load {
    pub(super) async fn read_something(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let Some(batch) = self.batch_of_interest(rng) else {
            return;
        };
        let question = draw_question(&batch, self.recorder.now_ns(), rng);
        let is_sql = matches!(question.call(), Call::Sql(_));
        let asked = self.recorder.now();
        let reply = self
            .ask(
                &question,
                self.any_node(rng),
                None,
                is_sql && rng.random_bool(0.2),
            )
            .await;
        let Reply::Answer(Answer {
            snapshot: snapshot @ Some(_),
            stale,
            ..
        }) = reply
        else {
            return;
        };

        if matches!(question, Question::Tally(_)) || rng.random_bool(0.15) {
            self.call_roll(question.signal(), snapshot, asked, stale, rng)
                .await;
        }
        if rng.random_bool(0.5) {
            // Mostly within the snapshot's lifetime, while its files are being replaced, and
            // sometimes past it.
            let wait = rng.random_range(0.0..1.2) * self.settings.snapshot_lifetime_s.min(20.0);
            if self.stop.run_until_cancelled(sleep(wait)).await.is_some() {
                let again = if is_sql && rng.random_bool(0.6) {
                    question
                } else {
                    census_around(&batch, rng)
                };
                self.ask(&again, self.any_node(rng), snapshot, false).await;
            }
        }
    }

    pub(super) async fn join_something(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let mut batches = (0..20).filter_map(|_| self.batch_of_interest(rng));
        let Some(batch) = batches.find(|batch| batch.signal == Signal::Spans) else {
            return;
        };
        // Most batches are long enough to have logs in the first traces.
        let n = rng.random_range(0..batch.records.min(100));
        let window = window_around(batch.time_ns(n), 10, rng);
        let question = Question::Join {
            spans: batch.id,
            n,
            trace: batch.trace(n),
            window,
        };
        self.ask(&question, self.any_node(rng), None, false).await;
    }

    /// Asks a snapshot which it holds of the batches that were under way when it was `asked` for.
    pub(super) async fn call_roll(
        &self,
        signal: Signal,
        snapshot: Option<u64>,
        asked: Moment,
        stale: bool,
        rng: &mut SmallRng,
    ) {
        let windows = self.unsettled(
            signal,
            asked
                - if stale {
                    self.settings.stale_limit_s
                } else {
                    0.0
                },
        );
        if !windows.is_empty() {
            self.ask(
                &Question::Census {
                    signal,
                    windows,
                    has_endings: self.has_endings(),
                },
                self.any_node(rng),
                snapshot,
                false,
            )
            .await;
        }
    }

    /// Like [`Load::try_audit`], when nothing but the damaged file could excuse a failure.
    pub async fn audit(&self, node: usize, damaged: Option<&str>) {
        for error in self.try_audit(node, damaged).await {
            let damaged = damaged.map(str::to_owned);
            self.recorder.record(Event::Unanswered {
                at: self.recorder.now(),
                error,
                damaged,
            });
        }
    }

    /// Takes a census of everything, starting on `node`. For each tenant it stops at the first part
    /// that cannot be had, and returns why. `damaged` is the name of a file that an error may
    /// blame.
    pub async fn try_audit(&self, node: usize, damaged: Option<&str>) -> Vec<String> {
        let audits = join_all(self.tenants().map(|tenant| tenant.audit_own(node, damaged))).await;
        audits.into_iter().filter_map(Result::err).collect()
    }

    async fn audit_own(&self, mut node: usize, damaged: Option<&str>) -> Result<(), String> {
        'questions: for question in self.audit_questions() {
            let mut error = String::new();
            for _ in 0..AUDIT_TRIES {
                error = match self.ask(&question, node, None, false).await {
                    Reply::Answer(_) => continue 'questions,
                    Reply::Failure { error, .. } | Reply::Silence(error) => error,
                };
                if damaged.is_some_and(|name| error.contains(name)) {
                    self.ask(&question, node, None, true).await;
                    break;
                }
                node = (node + 1) % self.targets.len();
                sleep(0.5).await;
            }
            return Err(error);
        }
        Ok(())
    }

    fn audit_questions(&self) -> Vec<Question> {
        let mut batches: Vec<_> = self
            .ledger
            .lock()
            .batches
            .iter()
            .map(|(batch, _)| *batch)
            .collect();
        batches.sort_by_key(|batch| batch.start_ns);
        let mut questions = vec![Question::Loose];
        for signal in [Signal::Logs, Signal::Spans] {
            let (mut edges, mut records) = (vec![ALL_TIME.start], 0);
            for batch in batches.iter().filter(|batch| batch.signal == signal) {
                records += batch.records;
                if records > AUDIT_RECORDS {
                    edges.push(batch.start_ns);
                    records = 0;
                }
            }
            edges.push(ALL_TIME.end);
            let parts = edges.windows(2).map(|edges| edges[0]..edges[1]);
            questions.extend(parts.map(|part| Question::Census {
                signal,
                windows: vec![part],
                has_endings: self.has_endings(),
            }));
            let by = vec![Label::Service, Label::Level];
            questions.push(Question::Tally(Tally {
                signal,
                window: ALL_TIME,
                bin_seconds: None,
                by,
                only: None,
                terms: Vec::new(),
            }));
        }
        questions
    }

    pub(super) async fn ask(
        &self,
        question: &Question,
        node: usize,
        pinned: Option<u64>,
        allow_partial: bool,
    ) -> Reply {
        self.ask_by(Route::Usual, question, node, pinned, allow_partial)
            .await
    }

    pub(super) async fn ask_by(
        &self,
        route: Route,
        question: &Question,
        node: usize,
        pinned: Option<u64>,
        allow_partial: bool,
    ) -> Reply {
        let start = self.recorder.now();
        let reply = self.targets[node]
            .ask(route.call(question), pinned, allow_partial)
            .await;
        let (question, during) = (question.clone(), start..self.recorder.now());
        let is_afresh = matches!(
            reply,
            Reply::Answer(Answer {
                stale: false,
                partial: false,
                ..
            })
        );
        if route == Route::Usual && pinned.is_none() && is_afresh {
            let last = &mut self.ledger.lock().last_served[node][1];
            *last = start.max(*last);
        }
        let reading = Reading {
            question,
            route,
            node,
            pinned,
            allow_partial,
            during,
            reply: reply.clone(),
        };
        self.recorder.record(Event::Asked(reading));
        reply
    }

    /// One that is being written, or being compacted, or of any age.
    pub(super) fn batch_of_interest(&self, rng: &mut SmallRng) -> Option<Batch> {
        let batches = &self.ledger.lock().batches;
        let back = *[15, 400, usize::MAX].choose(rng)?;
        batches[batches.len().saturating_sub(back)..]
            .choose(rng)
            .map(|(batch, _)| *batch)
    }

    /// Where the batches lie whose presence an answer asked for at `moment` leaves in doubt.
    fn unsettled(&self, signal: Signal, moment: Moment) -> Vec<Window> {
        let ledger = self.ledger.lock();
        let recent = ledger.batches.iter().rev().take(RECENT_BATCHES);
        let unsettled =
            recent.filter(|(batch, settled)| batch.signal == signal && *settled >= moment);
        disjoint(
            unsettled
                .take(ROLL_CALL_MAX)
                .map(|(batch, _)| batch.window())
                .collect(),
        )
    }
}

pub(super) fn draw_question(batch: &Batch, now_ns: i64, rng: &mut SmallRng) -> Question {
    let n = rng.random_range(0..batch.records);
    let service = batch.label(Label::Service, n).to_owned();
    let reach_s = *[2, 20, 200, 4000].choose(rng).expect("not empty");
    let window = window_around(batch.time_ns(n), reach_s, rng);
    match (rng.random_range(0..100), batch.signal) {
        _ if batch.is_loose() => Question::Loose,
        (0..20, _) => census_around(batch, rng),
        (20..50, _) => Question::Tally(draw_tally(batch, n, window, rng)),
        (50..53, _) => Question::Tally(draw_tally(batch, n, ALL_TIME, rng)),
        (53..70, Signal::Logs) => Question::Token { batch: batch.id, n },
        (70..85, Signal::Logs) => Question::TraceLogs(batch.trace(n)),
        (_, Signal::Logs) => {
            let end = if rng.random() {
                window.end
            } else {
                now_ns + 60 * SECOND_NS
            };
            Question::Newest {
                service,
                window: window.start..end,
                limit: rng.random_range(1..100),
            }
        }
        (53..80, Signal::Spans) => Question::Trace(batch.trace(n)),
        (_, Signal::Spans) => Question::Search(Search {
            service,
            errors_only: rng.random(),
            window,
            limit: rng.random_range(1..20),
        }),
    }
}

pub(super) fn draw_tally(batch: &Batch, n: u32, window: Window, rng: &mut SmallRng) -> Tally {
    use Label::*;
    let groupings: [&[Label]; 8] = [
        &[],
        &[],
        &[Service],
        &[Service],
        &[Level],
        &[Service, Level],
        &[Host],
        &[Route],
    ];
    let by = groupings.choose(rng).expect("not empty").to_vec();
    // Loose batches are logs at unknown times, so a count of logs must tell them apart or leave
    // them out.
    let filtered = rng.random_bool(0.4) || (by.is_empty() && batch.signal == Signal::Logs);
    let label = *[Service, Service, Level, Level, Host, Route]
        .choose(rng)
        .expect("not empty");
    let only = filtered.then(|| (label, batch.label(label, n).to_owned()));
    let seconds = (window.end - window.start) / SECOND_NS;
    let widths = [1, 10, 60, 300, 3600]
        .into_iter()
        .filter(|width| seconds / width < 200)
        .take(2)
        .collect::<Vec<_>>();
    let bin_seconds = widths.choose(rng).copied().filter(|_| rng.random());
    Tally {
        signal: batch.signal,
        window,
        bin_seconds,
        by,
        only,
        terms: Vec::new(),
    }
}

fn census_around(batch: &Batch, rng: &mut SmallRng) -> Question {
    let around = window_around(batch.start_ns, 2, rng);
    Question::Census {
        signal: batch.signal,
        windows: disjoint(vec![around, batch.window()]),
        has_endings: batch.has_endings,
    }
}

/// With bounds on no round number.
pub(super) fn window_around(time_ns: i64, reach_s: i64, rng: &mut SmallRng) -> Window {
    time_ns - rng.random_range(0..reach_s * SECOND_NS)
        ..time_ns + rng.random_range(1_000_000..reach_s * SECOND_NS)
}
