//! Readers who carry a cursor from node to node. All that one of them was given is recorded as one
//! answer.

use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::Value;

use super::readers::window_around;
use super::state::{Load, sleep};
use super::target::Page;
use crate::check::batch::{Label, Signal};
use crate::check::history::{Answer, Event, Moment, Reading, Reply};
use crate::check::question::{Call, Question};
use crate::check::route::Route;

/// A tail ends, and is judged, at its first chance after this long.
const TAIL_S: f64 = 8.0;
/// So that a tail which never catches up ends too.
const TAIL_PAGES_MAX: usize = 500;
const PAGE_TRIES: usize = 20;

impl Load {
    pub(super) async fn follow_tail(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let began = self.recorder.now();
        let opening = self
            .ask(
                &Question::Token { batch: 0, n: 0 },
                self.any_node(rng),
                None,
                false,
            )
            .await;
        let Reply::Answer(Answer {
            snapshot: Some(after),
            stale,
            ..
        }) = opening
        else {
            return;
        };
        self.call_roll(Signal::Logs, Some(after), began, stale, rng)
            .await;

        let (question, size) = (
            Question::Tail { after },
            *[7, 30, 1000].choose(rng).expect("not empty"),
        );
        let (mut all, mut cursor) = (
            Answer {
                snapshot: Some(after),
                ..Answer::default()
            },
            Value::Null,
        );
        // What had come when the tail last caught up, and when the pages since then began.
        let (mut caught_up, mut behind_since, mut reached) = (None, None, Some(after));
        for _ in 0..TAIL_PAGES_MAX {
            let Some((page, during)) = self.page(&question, &cursor, size, reached, rng).await
            else {
                break;
            };
            // Such a node has not vouched for the cursor's snapshot, so that must not seem to live
            // longer.
            let lags = page.answer.stale && page.answer.snapshot < reached;
            all.stale = page.answer.stale || (all.stale && behind_since.is_some());
            all.partial |= page.answer.partial;
            all.snapshot = all.snapshot.max(page.answer.snapshot);
            all.lines.extend(page.answer.lines);
            cursor = page.next;
            let since = *behind_since.get_or_insert(during.start);
            if !page.is_unfinished && !lags {
                (caught_up, behind_since, reached) =
                    (Some((all.clone(), since..during.end)), None, all.snapshot);
                if during.end > began + TAIL_S {
                    break;
                }
                sleep(rng.random_range(0.0..1.0)).await;
            }
        }
        if let Some((answer, during)) = caught_up {
            self.record_whole(question, answer, during);
        }
    }

    pub(super) async fn turn_pages(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let Some(batch) = self
            .batch_of_interest(rng)
            .filter(|batch| !batch.is_loose())
        else {
            return;
        };
        let (service, window) = (
            batch.label(Label::Service, 0).to_owned(),
            window_around(batch.start_ns, 1, rng),
        );
        let (size, pages) = (rng.random_range(1..150), rng.random_range(2..6));
        let question = |pages| Question::Pages {
            service: service.clone(),
            window: window.clone(),
            limit: size * pages,
        };

        let Some((first, mut during)) =
            self.page(&question(1), &Value::Null, size, None, rng).await
        else {
            return;
        };
        let (mut all, mut cursor, mut read) = (first.answer, first.next, 1);
        while read < pages && !cursor.is_null() {
            sleep(rng.random_range(0.0..1.5)).await;
            let Some((page, last)) = self
                .page(&question(1), &cursor, size, all.snapshot, rng)
                .await
            else {
                break;
            };
            all.partial |= page.answer.partial;
            all.lines.extend(page.answer.lines);
            (cursor, read, during.end) = (page.next, read + 1, last.end);
        }
        // Pages that have run out claim to be everything, as an answer below its limit does.
        self.record_whole(question(read + usize::from(cursor.is_null())), all, during);
    }

    /// Asks any nodes until one answers, and records each failure. `pinned` is the snapshot that
    /// the cursor needs.
    async fn page(
        &self,
        question: &Question,
        cursor: &Value,
        size: usize,
        pinned: Option<u64>,
        rng: &mut SmallRng,
    ) -> Option<(Page, Range<Moment>)> {
        let Call::Search(route, mut request) = question.call() else {
            unreachable!("{question:?} has no pages")
        };
        request["limit"] = size.into();
        if let Some(fields) = request.as_object_mut().filter(|_| !cursor.is_null()) {
            fields.remove("after");
            fields.insert("cursor".into(), cursor.clone());
        }
        for _ in (0..PAGE_TRIES).take_while(|_| !self.stop.is_cancelled()) {
            let (node, start) = (self.any_node(rng), self.recorder.now());
            let page = self.targets[node].page(route, request.clone()).await;
            let during = start..self.recorder.now();
            let reply = match page {
                Ok(page) => return Some((page, during)),
                Err(reply) => reply,
            };
            let has_expired = matches!(reply, Reply::Failure { status: 410, .. });
            self.record_paging(question.clone(), node, pinned, during, reply);
            if has_expired {
                break;
            }
            sleep(0.3).await;
        }
        None
    }

    fn record_whole(&self, question: Question, answer: Answer, during: Range<Moment>) {
        self.record_paging(
            question,
            Reading::SEVERAL_NODES,
            None,
            during,
            Reply::Answer(answer),
        );
    }

    fn record_paging(
        &self,
        question: Question,
        node: usize,
        pinned: Option<u64>,
        during: Range<Moment>,
        reply: Reply,
    ) {
        let reading = Reading {
            question,
            route: Route::Usual,
            node,
            pinned,
            allow_partial: false,
            during,
            reply,
        };
        self.recorder.record(Event::Asked(reading));
    }
}
