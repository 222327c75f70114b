//! Readers who count words, phrases and values between round times, which summaries can answer.

use std::sync::{Arc, LazyLock};

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use regex::Regex;

use super::readers::window_around;
use super::state::Load;
use crate::check::batch::{Batch, LOOSE, Label, SECOND_NS, Signal};
use crate::check::history::{Event, Reply};
use crate::check::question::{Call, Question, Tally};
use crate::check::route::Route;
use crate::check::term::{NEEDLES, Term, Test};

static CELLS_USED: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"summary_cells_used\D{1,3}(\d+)").expect("it is valid"));

impl Load {
    pub(super) async fn count_terms(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let Some(batch) = self
            .batch_of_interest(rng)
            .filter(|batch| !batch.is_loose())
        else {
            return;
        };
        let (route, tally) = draw_count(&batch, rng);
        let question = Question::Tally(tally);
        self.ask_and_call_roll(route, &question, &[batch.signal], rng)
            .await;
        if route == Route::Usual && rng.random_bool(0.25) {
            let sql = question.call().to_string();
            let explain = Call::Sql(format!("EXPLAIN ANALYZE {sql}"));
            if let Reply::Answer(plan) = self.targets[self.any_node(rng)]
                .ask(explain, None, false)
                .await
            {
                let used = plan
                    .lines
                    .iter()
                    .flat_map(|line| CELLS_USED.captures_iter(line));
                let summary_cells_used =
                    used.filter_map(|found| found[1].parse::<u64>().ok()).sum();
                self.recorder.record(Event::Explained {
                    sql,
                    summary_cells_used,
                });
            }
        }
    }
}

fn draw_count(batch: &Batch, rng: &mut SmallRng) -> (Route, Tally) {
    use Label::{Host, Level, Service};
    use Route::{Histogram, Progressive, Rounded, Usual, Values};
    let route = *[
        Usual,
        Usual,
        Usual,
        Usual,
        Histogram,
        Values,
        Progressive,
        Rounded,
    ]
    .choose(rng)
    .expect("not empty");
    let period_s = *[10, 10, 60, 600, 3600].choose(rng).expect("not empty");
    let mut window = window_around(batch.start_ns, period_s * rng.random_range(1..30), rng);
    // Otherwise the rows at the edges must be added to what the summaries count.
    if route != Rounded && rng.random_bool(0.8) {
        let period = period_s * SECOND_NS;
        window = window.start / period * period..(window.end / period + 1) * period;
    } else {
        window.start -= 10 * SECOND_NS;
    }
    let groupings: [&[Label]; 5] = [&[], &[Service], &[Service], &[Service, Level], &[Host]];
    let (by, bin_seconds) = match route {
        Usual => (
            groupings.choose(rng).expect("not empty").to_vec(),
            rng.random_bool(0.5).then_some(period_s),
        ),
        Values => (vec![*Label::ALL.choose(rng).expect("not empty")], None),
        _ => (vec![Level], None),
    };
    let mut terms: Vec<_> = (0..*[1, 1, 1, 2, 3].choose(rng).expect("not empty"))
        .map(|_| draw_term(batch, rng))
        .collect();
    // Loose batches are logs at unknown times, so a count must tell them apart or leave them out.
    if by.is_empty() && terms.iter().all(|term| term.is_negated) {
        terms.push(Term {
            test: Test::Field(Service, LOOSE.into()),
            is_negated: true,
        });
    }
    (
        route,
        Tally {
            signal: batch.signal,
            window,
            bin_seconds,
            by,
            only: None,
            terms,
        },
    )
}

fn draw_term(batch: &Batch, rng: &mut SmallRng) -> Term {
    let test = if batch.signal == Signal::Logs && rng.random_bool(0.65) {
        Test::Tokens((*NEEDLES.choose(rng).expect("not empty")).into())
    } else {
        let label = *Label::ALL.choose(rng).expect("not empty");
        Test::Field(
            label,
            (*label.values(batch.signal).choose(rng).expect("not empty")).into(),
        )
    };
    Term {
        test,
        is_negated: rng.random_bool(0.3),
    }
}
