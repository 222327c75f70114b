//! The people and dashboards who ask, and the record of how long they waited.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use super::answer::QueryReply;
use super::args::CrowdArgs;
use super::class::Class;
use super::clickhouse;
use super::investigation::Investigation;
use super::kind::{Focus, Kind, Sources, compose};
use super::past::Past;
use super::question::Question;
use super::search::Search;
use super::system::System;
use crate::client::{Failure, Fleet};
use crate::kestrel::{self, Dice, Stream};
use crate::load::Ledger;

const DASHBOARDS_OPEN_WITHIN: Duration = Duration::from_secs(5);
/// How many times more often an engineer asks each everyday kind than each heavy one.
const EVERYDAY_WEIGHT: usize = 4;

/// In the lifelike benchmarks, those who have a dashboard open share this many different ones.
const DISTINCT_DASHBOARDS: usize = 20;

/// Who waited for a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    Person,
    /// A person who asks about the last minute only.
    LastMinute,
    Dashboard,
    /// The benchmark, when the crowd had gone.
    Alone,
}

/// One panel of one open dashboard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PanelId {
    pub dashboard: usize,
    pub place: usize,
}

/// One load of a panel.
#[derive(Clone, Copy)]
struct Refresh {
    panel: PanelId,
    /// If this is a timed refresh, when the next one replaces it. A person waits for the first load.
    replaced: Option<Instant>,
}

/// One query, as the one who waited for it saw it.
pub struct Sample {
    pub kind: Kind,
    pub asker: Asker,
    /// The panel that shows the answer.
    pub panel: Option<PanelId>,
    pub due: Instant,
    pub calls: Vec<Call>,
}

pub struct Call {
    pub question: Question,
    pub asked: Instant,
    pub answered: Instant,
    /// The same two by the wall clock, in nanoseconds since 1970.
    pub during: Range<i64>,
    /// The place in the fleet of the node that was asked last.
    pub node: usize,
    /// How often it was refused and asked again. The times are those of the last try.
    pub refusals: u32,
    pub reply: Result<QueryReply, String>,
}

pub struct Crowd {
    args: CrowdArgs,
    system: System,
    fleet: Fleet,
    turn: AtomicUsize,
    /// For each node.
    struck: Vec<CancellationToken>,
    /// The history first.
    stored: Vec<Stream>,
    past: Option<Arc<Past>>,
    live: (Stream, Ledger),
    samples: Mutex<Vec<Sample>>,
}

impl Crowd {
    pub fn new(
        args: &CrowdArgs,
        system: System,
        fleet: &Fleet,
        stored: &[Stream],
        past: Option<Past>,
        live: (Stream, Ledger),
    ) -> Arc<Self> {
        Arc::new(Self {
            args: args.clone(),
            system,
            fleet: fleet.with_timeout(args.timeout),
            turn: AtomicUsize::new(0),
            struck: Vec::from_iter(fleet.clients().iter().map(|_| CancellationToken::new())),
            stored: stored.into(),
            past: past.map(Arc::new),
            live,
            samples: Mutex::default(),
        })
    }

    pub fn fleet(&self) -> &Fleet {
        &self.fleet
    }

    /// Of the live records.
    pub fn ledger(&self) -> &Ledger {
        &self.live.1
    }

    pub fn is_lifelike(&self) -> bool {
        self.stored[0].profile.is_lifelike()
    }

    /// Asks until `end`, and waits for the last answers.
    pub async fn run(self: &Arc<Self>, mut seeds: Dice, end: Instant) -> Result<Vec<Sample>> {
        let mut dice = || Dice::new(seeds.bits(), 0);
        let mut askers = JoinSet::new();
        if self.is_lifelike() {
            for _ in 0..self.args.engineers {
                askers.spawn(self.clone().investigator(dice(), end));
            }
            let boards: Vec<Dice> = (0..DISTINCT_DASHBOARDS).map(|_| dice()).collect();
            for (number, board) in (0..self.args.dashboards).zip(boards.into_iter().cycle()) {
                askers.spawn(self.clone().viewer(
                    number,
                    board,
                    DASHBOARDS_OPEN_WITHIN.mul_f64(dice().fraction()),
                    end,
                ));
            }
        } else {
            for _ in 0..self.args.engineers {
                askers.spawn(self.clone().person(
                    self.engineers_kinds(),
                    Focus::everyday,
                    dice(),
                    end,
                ));
            }
            for _ in 0..self.args.heavy_users {
                askers.spawn(self.clone().person(
                    self.heavy_users_kinds(),
                    Focus::heavy,
                    dice(),
                    end,
                ));
            }
            for number in 0..self.args.dashboards {
                askers.spawn(self.clone().dashboard(number, dice(), end));
            }
        }
        askers
            .join_all()
            .await
            .into_iter()
            .collect::<Result<()>>()?;
        sleep_until(end.into()).await;
        Ok(self.take_samples())
    }

    pub fn take_samples(&self) -> Vec<Sample> {
        std::mem::take(&mut self.samples.lock())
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
        assert!(
            self.struck.iter().filter(|it| !it.is_cancelled()).count() > 1,
            "one node must be left"
        );
        self.struck[node].cancel();
    }

    /// A query is tried once: a refusal is a failure. Only one that was sent to a struck or silent
    /// node moves to another.
    pub async fn call(&self, question: Question) -> Call {
        self.call_until(question, None).await
    }

    /// A timed refresh does as in the web UI: it is marked as background work, and after a 429 it waits
    /// for one to two times the `Retry-After` and asks again, unless it has been `replaced` by then.
    async fn call_until(&self, question: Question, replaced: Option<Instant>) -> Call {
        let mut refusals = 0;
        loop {
            let (asked, sent) = (Instant::now(), kestrel::now());
            let (node, reply) = self.try_once(&question, replaced.is_some()).await;
            if let Err(error) = &reply
                && let Some(&Failure::Refused {
                    status: 429,
                    retry_after: Some(pause),
                    ..
                }) = error.downcast_ref()
                && let again = Instant::now() + pause.mul_f64(rand::random_range(1.0..2.0))
                && Some(again) < replaced
            {
                refusals += 1;
                sleep_until(again.into()).await;
                continue;
            }
            return Call {
                question,
                asked,
                answered: Instant::now(),
                during: sent..kestrel::now(),
                node,
                refusals,
                reply: reply.map_err(|error| format!("{error:#}")),
            };
        }
    }

    async fn try_once(
        &self,
        question: &Question,
        is_background: bool,
    ) -> (usize, Result<QueryReply>) {
        let nodes = self.fleet.clients();
        loop {
            let node = self.turn.fetch_add(1, Ordering::Relaxed) % nodes.len();
            let client = nodes[node].clone().in_background(is_background);
            let asking = self.system.ask(&client, question, self.args.timeout);
            tokio::select! {
                biased;
                () = self.struck[node].cancelled() => {}
                reply = self.fleet.unless_lost(node, asking) => if let Some(reply) = reply {
                    return (node, reply);
                },
            }
        }
    }

    fn engineers_kinds(&self) -> Vec<Kind> {
        let kinds = if self.args.kinds.is_empty() {
            Kind::thin()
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
        while self.think(&mut dice, end).await {
            let (kind, focus) = (
                dice.pick(&kinds),
                focus(&mut dice, &self.stored[0], kestrel::now()),
            );
            let (crowd, mut dice) = (self.clone(), Dice::new(dice.bits(), 0));
            let questions = tokio::task::spawn_blocking(move || {
                compose(kind, &focus, &crowd.sources(), &mut dice)
            })
            .await?;
            self.query(kind, Asker::Person, None, questions, Instant::now())
                .await;
        }
        Ok(())
    }

    /// False, at once, if that would last until `end`.
    async fn think(&self, dice: &mut Dice, end: Instant) -> bool {
        let thought = Instant::now() + self.args.think.mul_f64(2.0 * dice.fraction());
        if thought < end {
            sleep_until(thought.into()).await;
        }
        thought < end
    }

    async fn dashboard(self: Arc<Self>, number: usize, mut dice: Dice, end: Instant) -> Result<()> {
        let focus = Focus::everyday(&mut dice, &self.stored[0], kestrel::now());
        let opened = Instant::now() + DASHBOARDS_OPEN_WITHIN.mul_f64(dice.fraction());
        self.keep_open(number, opened..end, || {
            // Every refresh rolls the same dice, and so shows the same panels.
            let (focus, mut dice) = (focus.ending(kestrel::now()), dice.clone());
            let panel = |kind| (kind, compose(kind, &focus, &self.sources(), &mut dice));
            Kind::PANELS.map(panel).into()
        })
        .await
    }

    /// Loads a dashboard's `panels` at the start of the `period`, and again at each refresh, whether
    /// or not the last has been answered.
    async fn keep_open(
        self: &Arc<Self>,
        dashboard: usize,
        period: Range<Instant>,
        panels: impl Fn() -> Vec<(Kind, Vec<Question>)>,
    ) -> Result<()> {
        let (mut due, mut loads) = (period.start, Vec::new());
        while due < period.end {
            sleep_until(due.into()).await;
            let next = due + self.args.refresh;
            for (place, (kind, questions)) in panels().into_iter().enumerate() {
                let refresh = Some(Refresh {
                    panel: PanelId { dashboard, place },
                    replaced: (due > period.start).then_some(next),
                });
                let crowd = self.clone();
                loads.push(tokio::spawn(async move {
                    (crowd.query(kind, Asker::Dashboard, refresh, questions, due)).await
                }));
            }
            due = next;
        }
        Ok(try_join_all(loads).await.map(drop)?)
    }

    /// A person in a lifelike benchmark, who narrows one search after another.
    async fn investigator(self: Arc<Self>, mut dice: Dice, end: Instant) -> Result<()> {
        let classes = Class::ALL
            .into_iter()
            .filter(|class| !(self.args.everyday && *class == Class::Scans));
        let mut kinds: Vec<Kind> = classes
            .flat_map(|class| class.mix(&self.args.kinds))
            .collect();
        let chosen = &self.args.kinds;
        if self.past.is_some() && (chosen.is_empty() || chosen.contains(&Kind::ScanMedianDay)) {
            kinds.extend([Kind::ScanMedianDay; 2]);
        }
        anyhow::ensure!(!kinds.is_empty(), "--everyday leaves none of --kinds");
        let mut under_way = None;
        while self.think(&mut dice, end).await {
            let kind = dice.pick(&kinds);
            let (investigation, questions) = self
                .clone()
                .step(under_way, kind, Dice::new(dice.bits(), 0))
                .await?;
            let asker = match investigation.is_of_last_minute(kind) {
                true => Asker::LastMinute,
                false => Asker::Person,
            };
            self.query(kind, asker, None, questions, Instant::now())
                .await;
            under_way = investigation.narrowed();
        }
        Ok(())
    }

    /// One query of a new investigation, which is waited for to its end.
    pub async fn ask_alone(self: Arc<Self>, kind: Kind, dice: Dice) -> Result<()> {
        let patient = |question| match question {
            Question::Search(search) => Question::Search(Search {
                give_up_after: None,
                ..search
            }),
            other => other,
        };
        let (_, questions) = self.clone().step(None, kind, dice).await?;
        self.query(
            kind,
            Asker::Alone,
            None,
            questions.into_iter().map(patient).collect(),
            Instant::now(),
        )
        .await;
        Ok(())
    }

    /// Makes up the next query of an investigation, or the first of a new one.
    async fn step(
        self: Arc<Self>,
        under_way: Option<Investigation>,
        kind: Kind,
        mut dice: Dice,
    ) -> Result<(Investigation, Vec<Question>)> {
        let making_up = tokio::task::spawn_blocking(move || {
            let investigation =
                under_way.unwrap_or_else(|| match self.args.last_minute || self.past.is_some() {
                    true => self.begin(&mut dice).perhaps_of_last_minute(&mut dice),
                    false => self.begin(&mut dice),
                });
            let questions = investigation.ask(kind, &self.sources(), kestrel::now(), &mut dice);
            (investigation, questions)
        });
        Ok(making_up.await?)
    }

    fn begin(&self, dice: &mut Dice) -> Investigation {
        let (round, now) = (self.args.round, kestrel::now());
        Investigation::begin(&self.stored, self.past.as_ref(), round, now, dice)
    }

    /// Someone who opens a dashboard in a lifelike benchmark. The same `board` gives the same
    /// panels.
    async fn viewer(
        self: Arc<Self>,
        number: usize,
        board: Dice,
        opens_after: Duration,
        end: Instant,
    ) -> Result<()> {
        let (crowd, mut dice) = (self.clone(), board.clone());
        let subject =
            tokio::task::spawn_blocking(move || crowd.begin(&mut dice).for_dashboard()).await?;
        self.keep_open(number, Instant::now() + opens_after..end, || {
            let (now, mut dice) = (kestrel::now(), board.clone());
            let panel = |kind| (kind, subject.ask(kind, &self.sources(), now, &mut dice));
            Kind::SEARCH_PANELS.map(panel).into()
        })
        .await
    }

    fn sources(&self) -> Sources<'_> {
        let (history, (live, ledger)) = (&self.stored[0], &self.live);
        let newest = ledger
            .newest_acked_slice()
            .map_or((history, history.slices() - 1), |slice| (live, slice));
        let old = self.past.as_ref().map_or(&[][..], |past| &past.two_weeks);
        Sources {
            history,
            old,
            newest,
        }
    }

    /// An overview that SQL needs first is a query of its own, though a panel's wait includes it.
    async fn query(
        &self,
        kind: Kind,
        asker: Asker,
        refresh: Option<Refresh>,
        mut questions: Vec<Question>,
        mut due: Instant,
    ) {
        if self.args.foreseen && !questions.iter().all(clickhouse::is_foreseen) {
            return;
        }
        let call = |question| self.call_until(question, refresh.and_then(|it| it.replaced));
        if let [Question::Search(search)] = &mut questions[..]
            && let Some(overview) = search.overview()
        {
            let call = call(Question::Search(overview)).await;
            let basis = call
                .reply
                .as_ref()
                .ok()
                .and_then(|reply| reply.basis.clone());
            self.samples.lock().push(Sample {
                kind: Kind::Overview,
                asker,
                // Without it, the panel has failed.
                panel: refresh.map(|it| it.panel).filter(|_| basis.is_none()),
                due,
                calls: vec![call],
            });
            let Some(basis) = basis else { return };
            *search = search.clone().pinned_to(basis);
            due = if asker == Asker::Dashboard {
                due
            } else {
                Instant::now()
            };
        }
        let calls = join_all(questions.into_iter().map(call)).await;
        self.samples.lock().push(Sample {
            kind,
            asker,
            panel: refresh.map(|it| it.panel),
            due,
            calls,
        });
    }
}
