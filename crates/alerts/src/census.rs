//! Tells which windows from before a rule's edit have gained rows, once the catalog no longer knows.
//!
//! Other windows are then simply judged again. But a lowered limit would fire for all that the old one let pass. So
//! an edit has the tenant's earlier rows counted, and after a long outage they are counted again.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use stratum_model::{HOUR, MINUTE, Nanos, SECOND, TimeRange};
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use crate::{
    late::note_arrivals,
    node::{Node, Question, SearchError},
    rule::{Rule, question},
    runner::Searcher,
    shard::Member,
    state::RuleState,
};

/// Of one census, about. A late row has all windows judged again that overlap its step.
const STEPS_MAX: i64 = 250;
/// Windows that may or may not have gained rows are judged again, but only so far before the edit.
const BEFORE_EDIT_MAX: Nanos = HOUR;
const RETRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    steps: Steps,
    /// For each step. It is empty if the rows could not be counted.
    counts: Vec<u64>,
    /// Rows up to this snapshot may have gone unnoted, until they have been counted again.
    doubted_up_to: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Steps {
    from: Nanos,
    /// The [`RuleState::edited`] for which it was taken.
    to: Nanos,
    length: Nanos,
}

impl Steps {
    fn covering(from: Nanos, to: Nanos) -> Self {
        let least = (to - from) / STEPS_MAX;
        // Rollups have whole minutes ready.
        let unit = if least < MINUTE { SECOND } else { MINUTE };
        let length = (least / unit + 1) * unit;
        let from = from.div_euclid(length) * length;
        Self { from, to, length }
    }

    fn ranges(self) -> impl Iterator<Item = TimeRange> {
        let starts = (self.from..self.to).step_by(self.length as usize);
        starts.map(move |min| TimeRange {
            min,
            max: self.to.min(min + self.length) - 1,
        })
    }
}

impl Census {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.counts[..])
    }

    /// The times that may have gained rows, if the steps now have these `counts`.
    fn gains(&self, counts: &[u64], node: &dyn Node, rule: &Rule) -> Vec<TimeRange> {
        let (tenant, signal) = (&rule.tenant, rule.definition.signal.into());
        let (purged, expired) = (node.purged(tenant, signal), node.expired(tenant, signal));
        // As many may have gone as have come.
        let may_have_lost = |times: TimeRange| {
            let mut later = purged.iter().filter(|it| it.asked_at >= self.steps.to);
            later.any(|it| it.times.min <= times.max && times.min <= it.times.max)
                || expired.iter().any(|it| times.min < it.before)
        };
        let has_gained = |&(place, times): &(usize, TimeRange)| match self
            .counts
            .get(place)
            .zip(counts.get(place))
        {
            Some((then, now)) if then < now => true,
            Some((then, now)) if then == now && !may_have_lost(times) => false,
            _ => times.max >= self.steps.to - BEFORE_EDIT_MAX,
        };
        let steps = self.steps.ranges().enumerate();
        steps.filter(has_gained).map(|it| it.1).collect()
    }
}

impl RuleState {
    /// It is not known which rows were stored up to a `snapshot`. Returns the times that the census does not cover.
    pub fn doubt(&mut self, snapshot: u64) -> TimeRange {
        TimeRange::since(match &mut self.census {
            Some(census) => {
                census.doubted_up_to = Some(snapshot);
                census.steps.to
            }
            None => self.edited - BEFORE_EDIT_MAX,
        })
    }

    /// If any are due. It drops a census whose windows are too old to be judged again.
    pub fn steps_to_count(&mut self, rule: &Rule) -> Option<Steps> {
        let oldest = self.settled.max(self.evaluated - rule.lateness_max());
        self.census.take_if(|it| it.steps.to < oldest);
        match &self.census {
            Some(it) if it.doubted_up_to.is_some() => Some(it.steps),
            Some(it) if it.steps.to == self.edited => None,
            _ => (oldest < self.edited)
                .then(|| Steps::covering(oldest - rule.definition.window.0, self.edited)),
        }
    }
}

/// Counts whenever that `is_needed`. Runs until it is dropped.
pub async fn keep_counting(
    searcher: &Searcher,
    members: watch::Receiver<Arc<[Member]>>,
    is_needed: &Notify,
) {
    loop {
        is_needed.notified().await;
        let members = members.borrow().clone();
        if count_for(searcher, &members).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

async fn count_for(searcher: &Searcher, members: &[Member]) -> Result<(), SearchError> {
    let (node, mut answers) = (&*searcher.context.node, HashMap::new());
    for member in members {
        let rule = &member.rule;
        let Some(Some(steps)) = member.with(|state, _| state.steps_to_count(rule)) else {
            continue;
        };
        let (snapshot, counts) = &*match answers.entry(steps) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(count(searcher, rule, steps).await?),
        };
        // A first count must have no row that is yet to be noted.
        note_arrivals(node, [member].into_iter());
        member.with(|state, _| {
            let now = node.now()?;
            (state.steps_to_count(rule) == Some(steps)).then_some(())?;
            match state
                .census
                .as_mut()
                .filter(|it| it.doubted_up_to.is_some())
            {
                Some(census) => {
                    (census.doubted_up_to).take_if(|it| snapshot.is_none_or(|read| *it <= read))?;
                    for times in census.gains(counts, node, rule) {
                        state.note_rows(rule, times, now);
                        // These rows are older than any snapshot that has been noted for their windows since.
                        let last = rule.last_end(times.max + rule.definition.window.0);
                        state.forget_gains(times.min..last + rule.every());
                    }
                }
                None if state.snapshot < *snapshot => return None,
                None => {
                    state.census = Some(Census {
                        steps,
                        counts: counts.clone(),
                        doubted_up_to: None,
                    })
                }
            }
            state.changes += 1;
            Some(())
        });
    }
    Ok(())
}

/// The snapshot that was read, and the count of each step. Neither, if that cannot be had or would say nothing.
async fn count(
    searcher: &Searcher,
    rule: &Rule,
    steps: Steps,
) -> Result<(Option<u64>, Vec<u64>), SearchError> {
    // A late span can make rows of other times match.
    if rule.has_relations {
        return Ok(Default::default());
    }
    let question = Question {
        query: format!("| stats count() by time({}s)", steps.length / SECOND),
        filters: Vec::new(),
        services: None,
        limit: None,
        minds_silence: false,
        from: steps.from,
        ..question(&[rule], steps.to)
    };
    let _place = searcher.quota.searches.acquire().await;
    let table = match searcher.context.node.search(question).await {
        Ok(table) => table,
        Err(error) if error.is_passing() => return Err(error),
        Err(_) => return Ok(Default::default()),
    };
    let by_start = table.rows.iter().map(|row| {
        let start: Nanos = row.keys.first()?.as_deref()?.parse().ok()?;
        (start % steps.length == 0).then_some((start, row.value? as u64))
    });
    let by_start: Option<HashMap<_, _>> = by_start.collect();
    let counts = by_start.iter().flat_map(|all| {
        let count = |it: TimeRange| all.get(&it.min).copied().unwrap_or(0);
        steps.ranges().map(count)
    });
    Ok((Some(table.snapshot), counts.collect()))
}
