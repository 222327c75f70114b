//! Readers of the less common kind: by other routes than the usual, for parts of words, and with
//! wide joins.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::readers::{draw_question, draw_tally, window_around};
use super::state::Load;
use crate::check::batch::{Batch, Label, SECOND_NS, Signal};
use crate::check::history::{Answer, Event, Reply};
use crate::check::large::{Large, LargeKind};
use crate::check::question::{Call, Matcher, Question, Search, Tally};
use crate::check::route::{HISTOGRAM_S_MIN, Route};
use crate::check::wide_join::{JoinKind, WideJoin};

/// About 2 MB, so that a stream has several messages and counts as a large one.
const STREAMED_LINES: usize = 10_000;

impl Load {
    pub(super) async fn read_otherwise(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let Some(batch) = self
            .batch_of_interest(rng)
            .filter(|batch| !batch.is_loose())
        else {
            return;
        };
        let (route, question) = draw_otherwise(&batch, self.recorder.now_ns(), rng);
        self.ask_and_call_roll(route, &question, &[question.signal()], rng)
            .await;
    }

    pub(super) async fn look_back_from_now(self: Arc<Self>, mut rng: SmallRng) {
        // Nothing says to the second when `now` is.
        let now_ns = self.recorder.now_ns();
        let recent = now_ns - 1800 * SECOND_NS..now_ns - 20 * SECOND_NS;
        let mut batches = (0..20)
            .filter_map(|_| self.batch_of_interest(&mut rng))
            .filter(|batch| !batch.is_loose());
        let Some(batch) =
            batches.find(|batch| batch.signal == Signal::Logs && recent.contains(&batch.start_ns))
        else {
            return;
        };
        let route = if rng.random() {
            Route::SqlFromNow
        } else {
            Route::SearchFromNow
        };
        self.ask_by(
            route,
            &Question::Token {
                batch: batch.id,
                n: 0,
            },
            self.any_node(&mut rng),
            None,
            false,
        )
        .await;
    }

    pub(super) async fn join_widely(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let Some(batch) = self
            .batch_of_interest(rng)
            .filter(|batch| !batch.is_loose())
        else {
            return;
        };
        let kinds = [
            JoinKind::Inner,
            JoinKind::Inner,
            JoinKind::Left,
            JoinKind::Semi,
            JoinKind::Anti,
        ];
        let (kind, label) = (
            *kinds.choose(rng).expect("not empty"),
            *Label::ALL.choose(rng).expect("not empty"),
        );
        let window = window_around(
            batch.start_ns,
            *[3, 10, 30].choose(rng).expect("not empty"),
            rng,
        );
        let join = WideJoin {
            kind,
            window,
            only: (batch.signal, label, batch.label(label, 0).into()),
        };
        self.ask_and_call_roll(
            Route::Usual,
            &Question::WideJoin(join),
            &[Signal::Logs, Signal::Spans],
            rng,
        )
        .await;
    }

    /// Notes what one server has counted of its shuffles, too.
    pub(super) async fn ask_largely(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let seconds = *[10, 20, 40].choose(rng).expect("not empty");
        let now_ns = self.recorder.now_ns();
        let window = now_ns - seconds * SECOND_NS..now_ns;
        let question = match rng.random_range(0..3) {
            0 => Question::WideJoin(WideJoin {
                kind: JoinKind::Semi,
                window,
                only: (Signal::Spans, Label::Route, "/pay".into()),
            }),
            number => Question::Large(Large {
                kind: [LargeKind::Parents, LargeKind::Distinct][number - 1],
                window,
            }),
        };
        self.ask_and_call_roll(Route::Usual, &question, &[Signal::Logs, Signal::Spans], rng)
            .await;
        let node = self.any_node(rng);
        if let Ok(metrics) = self.targets[node].client.metrics().await {
            let [answered, failed] = ["answered", "failed"].map(|outcome| {
                let name = format!("stratum_sql_shuffles_total{{outcome=\"{outcome}\"}} ");
                let mut values = metrics.lines().filter_map(|line| line.strip_prefix(&name));
                values.next().and_then(|it| it.parse().ok()).unwrap_or(0)
            });
            self.recorder.record(Event::Shuffles {
                node,
                answered,
                failed,
            });
        }
    }

    pub(super) async fn ask_and_call_roll(
        &self,
        route: Route,
        question: &Question,
        signals: &[Signal],
        rng: &mut SmallRng,
    ) {
        let asked = self.recorder.now();
        let reply = self
            .ask_by(route, question, self.any_node(rng), None, false)
            .await;
        if let Reply::Answer(Answer {
            snapshot: snapshot @ Some(_),
            stale,
            ..
        }) = reply
        {
            for signal in signals {
                self.call_roll(*signal, snapshot, asked, stale, rng).await;
            }
        }
    }
}

fn draw_otherwise(batch: &Batch, now_ns: i64, rng: &mut SmallRng) -> (Route, Question) {
    let n = rng.random_range(0..batch.records);
    let around = window_around(
        batch.time_ns(n),
        *[2, 20, 200].choose(rng).expect("not empty"),
        rng,
    );
    let window = around.start - HISTOGRAM_S_MIN * SECOND_NS..around.end;
    let tally = Tally {
        bin_seconds: None,
        ..draw_tally(batch, n, window.clone(), rng)
    };
    match (rng.random_range(0..100), batch.signal) {
        (0..15, _) => (
            Route::Histogram,
            Question::Tally(Tally {
                by: vec![Label::Level],
                ..tally
            }),
        ),
        (15..30, _) => {
            let by = vec![*Label::ALL.choose(rng).expect("not empty")];
            (Route::Values, Question::Tally(Tally { by, ..tally }))
        }
        (30..45, Signal::Logs) => {
            let matcher = *[Matcher::Like, Matcher::Ilike, Matcher::Regexp]
                .choose(rng)
                .expect("not empty");
            (
                Route::Usual,
                Question::Substring {
                    batch: batch.id,
                    n,
                    window,
                    matcher,
                },
            )
        }
        (45..47, Signal::Logs) => {
            let service = batch.label(Label::Service, n).into();
            (
                Route::Flight,
                Question::Newest {
                    service,
                    window,
                    limit: STREAMED_LINES,
                },
            )
        }
        _ => match draw_question(batch, now_ns, rng) {
            Question::Search(search) => (
                Route::JaegerV3,
                Question::Search(Search {
                    errors_only: false,
                    ..search
                }),
            ),
            question if matches!(question.call(), Call::Sql(_)) => (Route::Flight, question),
            question => (Route::JaegerV3, question),
        },
    }
}
