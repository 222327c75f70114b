//! Asks the policy for jobs, in two ways.
//!
//! A plan of the *newest* files, which are the flushed ones and those of the last minutes, is made for each
//! round of starts. It takes as long on the thirtieth day as on the first. A plan of *all* the days that
//! have work may take seconds, so it is made beside those rounds, and its jobs are kept until the next.

use std::{collections::HashSet, sync::Arc, time::Duration};

use stratum_catalog::{LIVE_AGE_MAX, Snapshot};
use stratum_model::{Entry, Nanos, ObjectName, Signal, TimeRange, Version};
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::{Instant, timeout},
};

use crate::{
    backlog::{Backlog, oldest_flushed},
    debt::Queue,
    policy::{self, Job, Limits, Step},
    watchlist::Ages,
};

/// How long a round waits for the plan of all days. In a small store that is ample.
const WAIT_MAX: Duration = Duration::from_millis(20);

/// What a plan goes by.
pub(crate) struct Situation {
    pub snapshot: Snapshot,
    pub now: Nanos,
    /// The objects that somebody is working on.
    pub claimed: HashSet<ObjectName>,
    /// Those, and the ones that cannot be read just now.
    pub taken: HashSet<ObjectName>,
}

/// The jobs that are due. No file is in two of them.
#[derive(Default)]
pub(crate) struct Plan {
    pub jobs: Vec<Job>,
    /// The time from which rows are live, if any such rows have yet to be summarized.
    pub live_since: Option<Nanos>,
    /// See [`policy::owed`].
    pub owed: Queue,
    /// The objects that setbacks have set aside, if all days have just been planned.
    pub given_up: Option<HashSet<ObjectName>>,
}

pub(crate) struct Planner {
    limits: Limits,
    backlog: Arc<Backlog>,
    ages_of_newest: Ages,
    ages_of_all: Ages,
    planning_all: Option<JoinHandle<(Ages, Plan, Duration)>>,
    next_plan_of_all: Instant,
    /// Of the last plan of all days.
    kept_jobs: Vec<Job>,
    /// The version with which the last plan of all days began, and the newest.
    versions: [Version; 2],
}

impl Planner {
    pub fn new(limits: Limits, backlog: Backlog) -> Self {
        Self {
            limits,
            backlog: Arc::new(backlog),
            ages_of_newest: Ages::default(),
            ages_of_all: Ages::default(),
            planning_all: None,
            next_plan_of_all: Instant::now(),
            kept_jobs: Vec::new(),
            versions: Default::default(),
        }
    }

    /// Whether a plan may find work later, even if no file is added or removed.
    pub fn is_waiting(&self) -> bool {
        let is_behind = self.planning_all.is_some() || self.versions[0] != self.versions[1];
        is_behind || !self.ages_of_newest.is_empty() || !self.ages_of_all.is_empty()
    }

    pub async fn plan(&mut self, situation: Situation) -> Plan {
        let situation = Arc::new(situation);
        let given_up = self.plan_all_if_due(&situation).await;
        let (mut ages, limits) = (std::mem::take(&mut self.ages_of_newest), self.limits);
        let mut kept = std::mem::take(&mut self.kept_jobs);
        let planning = spawn_blocking(move || {
            let plan = plan_newest(&situation, limits, &mut ages);
            let inputs = plan.jobs.iter().flat_map(|job| &job.inputs);
            let planned: HashSet<_> = inputs.map(|input| &input.object).collect();
            let is_free = |it: &ObjectName| !situation.taken.contains(it) && !planned.contains(it);
            kept.retain(|job| job.inputs.iter().all(|input| is_free(&input.object)));
            (ages, plan, kept)
        });
        let mut plan;
        (self.ages_of_newest, plan, self.kept_jobs) = planning.await.unwrap_or_default();
        plan.jobs.extend_from_slice(&self.kept_jobs);
        Plan { given_up, ..plan }
    }

    /// So that it is not offered again, should it end before the next round.
    pub fn note_started(&mut self, job: &Job) {
        (self.kept_jobs).retain(|it| it.inputs[0].object != job.inputs[0].object);
    }

    /// Returns what setbacks have set aside, if such a plan has just ended.
    async fn plan_all_if_due(&mut self, situation: &Arc<Situation>) -> Option<HashSet<ObjectName>> {
        self.versions[1] = situation.snapshot.version();
        if self.planning_all.is_none() && Instant::now() >= self.next_plan_of_all {
            self.versions[0] = self.versions[1];
            let (situation, backlog, limits) =
                (situation.clone(), self.backlog.clone(), self.limits);
            let mut ages = std::mem::take(&mut self.ages_of_all);
            self.planning_all = Some(spawn_blocking(move || {
                let began = Instant::now();
                let plan = plan_all(&situation, &backlog, limits, &mut ages);
                (ages, plan, began.elapsed())
            }));
        }
        let ended = timeout(WAIT_MAX, self.planning_all.as_mut()?).await.ok()?;
        let (ages, plan, took) = ended.unwrap_or_default();
        // With very many files, planning must not take a core of its own.
        self.next_plan_of_all = Instant::now() + took * 4;
        self.planning_all = None;
        (self.ages_of_all, self.kept_jobs) = (ages, plan.jobs);
        plan.given_up
    }
}

fn plan_newest(situation: &Situation, limits: Limits, ages: &mut Ages) -> Plan {
    let Situation { snapshot, now, .. } = situation;
    let live = TimeRange::since(now - LIVE_AGE_MAX);
    let (mut plan, mut observer) = (Plan::default(), ages.observe(&situation.taken));
    for (tenant, signal) in snapshot
        .tenants()
        .flat_map(|it| Signal::ALL.map(|signal| (it, signal)))
    {
        let mut files: Vec<Arc<Entry>> = oldest_flushed(snapshot, tenant, signal, &observer);
        let unsummarized = Vec::from_iter(snapshot.unsummarized(tenant, signal, TimeRange::ALL));
        let owed = policy::owed(&unsummarized, *now, limits);
        plan.owed.rows += owed.rows;
        plan.owed.live_rows += owed.live_rows;
        let is_live = |file: &Arc<Entry>| file.covered && file.times.overlaps(live);
        files.extend(unsummarized.into_iter().filter(is_live));
        if files.iter().any(|file| file.times.overlaps(live)) {
            plan.live_since = Some(live.min);
        }
        (plan.jobs).extend(policy::plan_newest(&files, *now, limits, &mut observer));
    }
    plan
}

fn plan_all(situation: &Situation, backlog: &Backlog, limits: Limits, ages: &mut Ages) -> Plan {
    let (now, mut observer) = (situation.now, ages.observe(&situation.taken));
    let streams = backlog.unsettled(&situation.snapshot, now, &observer);
    let jobs = (streams.iter()).flat_map(|files| policy::plan(files, now, limits, &mut observer));
    Plan {
        jobs: jobs.filter(|job| job.step != Step::First).collect(),
        // One that is claimed is having its last try.
        given_up: Some(&backlog.set_aside(&streams, now) - &situation.claimed),
        ..Plan::default()
    }
}
