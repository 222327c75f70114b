//! The people and dashboards who ask, and the record of how long they waited.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use super::answer::QueryReply;
use super::args::CrowdArgs;
use super::kind::{Focus, Kind, Sources, compose};
use super::question::Question;
use super::system::System;
use crate::client::Fleet;
use crate::kestrel::{self, Dice, Stream};
use crate::load::Ledger;

const DASHBOARDS_OPEN_WITHIN: Duration = Duration::from_secs(5);
/// How many times more often an engineer asks each everyday kind than each heavy one.
const EVERYDAY_WEIGHT: usize = 4;

/// One query, as the one who waited for it saw it.
pub struct Sample {
    pub kind: Kind,
    pub due: Instant,
    pub calls: Vec<Call>,
}

pub struct Call {
    pub question: Question,
    pub asked: Instant,
    pub answered: Instant,
    pub reply: Result<QueryReply, String>,
}

pub struct Crowd {
    args: CrowdArgs,
    system: System,
    fleet: Fleet,
    turn: AtomicUsize,
    victim: OnceLock<usize>,
    struck: CancellationToken,
    history: Stream,
    live: (Stream, Ledger),
    samples: Mutex<Vec<Sample>>,
}

impl Crowd {
    pub fn new(
        args: &CrowdArgs,
        system: System,
        fleet: &Fleet,
        history: Stream,
        live: (Stream, Ledger),
    ) -> Arc<Self> {
        Arc::new(Self {
            args: args.clone(),
            system,
            fleet: fleet.with_timeout(args.timeout),
            turn: AtomicUsize::new(0),
            victim: OnceLock::new(),
            struck: CancellationToken::new(),
            history,
            live,
            samples: Mutex::default(),
        })
    }

    /// Asks until `end`, and waits for the last answers.
    pub async fn run(self: &Arc<Self>, mut seeds: Dice, end: Instant) -> Result<Vec<Sample>> {
        let mut dice = || Dice::new(seeds.bits(), 0);
        let mut askers = JoinSet::new();
        for _ in 0..self.args.engineers {
            askers.spawn(
                self.clone()
                    .person(self.engineers_kinds(), Focus::everyday, dice(), end),
            );
        }
        for _ in 0..self.args.heavy_users {
            askers.spawn(
                self.clone()
                    .person(self.heavy_users_kinds(), Focus::heavy, dice(), end),
            );
        }
        for _ in 0..self.args.dashboards {
            askers.spawn(self.clone().dashboard(dice(), end));
        }
        askers
            .join_all()
            .await
            .into_iter()
            .collect::<Result<()>>()?;
        sleep_until(end.into()).await;
        Ok(std::mem::take(&mut self.samples.lock()))
    }

    pub fn answered_in<T>(&self, period: &Range<Instant>, read: impl Fn(&Sample) -> T) -> Vec<T> {
        let is_in = |sample: &&Sample| {
            sample
                .calls
                .last()
                .is_some_and(|call| period.contains(&call.answered))
        };
        self.samples.lock().iter().filter(is_in).map(read).collect()
    }

    /// Does what a load balancer would: sends `node` nothing more, and moves its queries elsewhere.
    pub fn avoid(&self, node: usize) {
        self.victim.get_or_init(|| node);
        self.struck.cancel();
    }

    /// A query is tried once: a refusal is a failure. Only one that was sent to a struck or silent
    /// node moves to another.
    pub async fn call(&self, question: Question) -> Call {
        let (asked, nodes) = (Instant::now(), self.fleet.clients());
        let reply = loop {
            let node = self.turn.fetch_add(1, Ordering::Relaxed) % nodes.len();
            let is_victim = || self.victim.get() == Some(&node) && nodes.len() > 1;
            let lost = async {
                self.struck.cancelled().await;
                if !is_victim() {
                    std::future::pending().await
                }
            };
            let asking = self.fleet.unless_lost(
                node,
                self.system.ask(&nodes[node], &question, self.args.timeout),
            );
            tokio::select! {
                biased;
                () = lost => {}
                reply = asking => if let Some(reply) = reply { break reply },
            }
        };
        Call {
            question,
            asked,
            answered: Instant::now(),
            reply: reply.map_err(|error| format!("{error:#}")),
        }
    }

    fn engineers_kinds(&self) -> Vec<Kind> {
        let kinds = if self.args.kinds.is_empty() {
            Kind::value_variants()
        } else {
            &self.args.kinds
        };
        let weight = |kind: Kind| {
            if kind.is_everyday() {
                EVERYDAY_WEIGHT
            } else {
                usize::from(!self.args.everyday)
            }
        };
        kinds
            .iter()
            .flat_map(|kind| std::iter::repeat_n(*kind, weight(*kind)))
            .collect()
    }

    fn heavy_users_kinds(&self) -> Vec<Kind> {
        let chosen: Vec<Kind> = self
            .args
            .kinds
            .iter()
            .copied()
            .filter(|kind| !kind.is_everyday())
            .collect();
        if chosen.is_empty() {
            Kind::HEAVY.into()
        } else {
            chosen
        }
    }

    async fn person(
        self: Arc<Self>,
        kinds: Vec<Kind>,
        focus: fn(&mut Dice, &Stream, i64) -> Focus,
        mut dice: Dice,
        end: Instant,
    ) -> Result<()> {
        anyhow::ensure!(!kinds.is_empty(), "--everyday leaves none of --kinds");
        loop {
            let thought = Instant::now() + self.args.think.mul_f64(2.0 * dice.fraction());
            if thought >= end {
                return Ok(());
            }
            sleep_until(thought.into()).await;
            let (kind, focus) = (
                dice.pick(&kinds),
                focus(&mut dice, &self.history, kestrel::now()),
            );
            let (crowd, mut dice) = (self.clone(), Dice::new(dice.bits(), 0));
            let questions =
                tokio::task::spawn_blocking(move || crowd.compose(kind, &focus, &mut dice)).await?;
            self.query(kind, questions, Instant::now()).await;
        }
    }

    async fn dashboard(self: Arc<Self>, mut dice: Dice, end: Instant) -> Result<()> {
        let focus = Focus::everyday(&mut dice, &self.history, kestrel::now());
        let mut due = Instant::now() + DASHBOARDS_OPEN_WITHIN.mul_f64(dice.fraction());
        let mut panels = Vec::new();
        while due < end {
            sleep_until(due.into()).await;
            // Every refresh rolls the same dice, and so shows the same panels.
            let (focus, mut dice) = (focus.ending(kestrel::now()), dice.clone());
            for kind in Kind::PANELS {
                let (crowd, questions) = (self.clone(), self.compose(kind, &focus, &mut dice));
                panels.push(tokio::spawn(async move {
                    crowd.query(kind, questions, due).await
                }));
            }
            due += self.args.refresh;
        }
        Ok(try_join_all(panels).await.map(drop)?)
    }

    fn compose(&self, kind: Kind, focus: &Focus, dice: &mut Dice) -> Vec<Question> {
        let (history, (live, ledger)) = (&self.history, &self.live);
        let newest = ledger
            .newest_acked_slice()
            .map_or((history, history.slices() - 1), |slice| (live, slice));
        compose(kind, focus, &Sources { history, newest }, dice)
    }

    async fn query(&self, kind: Kind, questions: Vec<Question>, due: Instant) {
        let calls = join_all(questions.into_iter().map(|question| self.call(question))).await;
        self.samples.lock().push(Sample { kind, due, calls });
    }
}
