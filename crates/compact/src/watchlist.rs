//! What a compactor remembers about files between one plan and the next. Losing it costs only a few
//! seconds.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use stratum_model::{Entry, Nanos, ObjectName};
use tokio::time::Instant;

use crate::policy::{Job, Observer};

/// An unreadable file is tried again, in case it has been restored: after a quarter of the time for
/// which it has been failing, within these bounds.
const SHORTEST_WAIT: Duration = Duration::from_secs(10);
const LONGEST_WAIT: Duration = Duration::from_secs(300);
/// Forgetting costs a doubtful setback at most.
const SURVIVED_MAX: usize = 100_000;

#[derive(Default)]
pub(crate) struct Watchlist {
    unreadable: HashMap<ObjectName, Unreadable>,
    /// The inputs of jobs that failed, and did not end this process.
    survived: HashSet<ObjectName>,
    /// Those that their setbacks set aside.
    given_up: HashSet<ObjectName>,
}

struct Unreadable {
    since: Instant,
    retry_at: Instant,
}

impl Watchlist {
    pub fn set_aside(&mut self, object: ObjectName) {
        let now = Instant::now();
        let since = self.unreadable.get(&object).map_or(now, |file| file.since);
        let retry_at = now + ((now - since) / 4).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        self.unreadable
            .insert(object, Unreadable { since, retry_at });
    }

    /// For a file whose GET failed. The first time, that is taken for an outage.
    pub fn note_unfetched(&mut self, object: &ObjectName) {
        if self.unreadable.contains_key(object) {
            tracing::error!(%object, "it keeps failing to be read, so merging goes on without it for now");
            return self.set_aside(object.clone());
        }
        let (since, retry_at) = (Instant::now(), Instant::now());
        self.unreadable
            .insert(object.clone(), Unreadable { since, retry_at });
    }

    pub fn note_survived(&mut self, job: &Job) {
        if self.survived.len() > SURVIVED_MAX {
            self.survived.clear();
        }
        self.survived
            .extend(job.inputs.iter().map(|input| input.object.clone()));
    }

    pub fn has_survived(&self, object: &ObjectName) -> bool {
        self.survived.contains(object)
    }

    /// Takes all that setbacks have set aside, and logs those that are new.
    pub fn note_given_up(&mut self, objects: HashSet<ObjectName>) {
        for object in objects.difference(&self.given_up) {
            tracing::error!(
                %object,
                "set aside for a week, since even the smallest job with it failed, or for the day if it was only killed. Queries still read it. \
                 A compactor with half as much --memory again would try it at once"
            );
        }
        self.given_up = objects;
    }

    pub fn files_set_aside(&self) -> usize {
        self.given_up.len() + self.files_to_retry()
    }

    fn files_to_retry(&self) -> usize {
        let now = Instant::now();
        self.unreadable
            .values()
            .filter(|file| file.retry_at > now)
            .count()
    }

    /// Whether a plan may find work later, even if no file is added or removed.
    pub fn is_waiting(&self) -> bool {
        self.files_to_retry() > 0
    }

    /// The files that are not to be tried again yet.
    pub fn unreadable(&mut self) -> impl Iterator<Item = &ObjectName> {
        let now = Instant::now();
        // A file that has not failed again by then has been merged, or is gone.
        self.unreadable
            .retain(|_, file| file.retry_at + LONGEST_WAIT > now);
        let waiting = self.unreadable.iter().filter(move |it| it.1.retry_at > now);
        waiting.map(|(object, _)| object)
    }
}

/// Entries carry no time of arrival, so a file's age runs from when the policy first asked for it.
#[derive(Default)]
pub(crate) struct Ages {
    first_seen: HashMap<ObjectName, Instant>,
}

impl Ages {
    pub fn is_empty(&self) -> bool {
        self.first_seen.is_empty()
    }

    /// The observer for one plan. Files that it is not asked about are forgotten.
    pub fn observe<'a>(&'a mut self, taken: &'a HashSet<ObjectName>) -> impl Observer {
        Round {
            earlier: std::mem::take(self),
            ages: self,
            taken,
            now: Instant::now(),
        }
    }
}

struct Round<'a> {
    ages: &'a mut Ages,
    earlier: Ages,
    taken: &'a HashSet<ObjectName>,
    now: Instant,
}

impl Observer for Round<'_> {
    fn is_taken(&self, file: &Entry) -> bool {
        self.taken.contains(&file.object)
    }

    fn age(&mut self, file: &Entry) -> Nanos {
        let first_seen = *self
            .earlier
            .first_seen
            .get(&file.object)
            .unwrap_or(&self.now);
        self.ages.first_seen.insert(file.object.clone(), first_seen);
        (self.now - first_seen).as_nanos() as Nanos
    }
}
