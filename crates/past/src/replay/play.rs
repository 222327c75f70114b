//! Makes a tape's changes to a running cluster's catalog, under new names.
//!
//! Flushed files are committed one by one, as ingesters do, so they count as arrivals. Each change
//! begins when its result was seen in the recording, and a swap only once the flushed files before it
//! are in. So rows wait a little longer for their merges than they did, and never less long.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use stratum_catalog::{Catalog, CommitOutcome, Config};
use stratum_lab::kestrel;
use stratum_lab::load::{Ledger, Receipt};
use stratum_lab::s3;
use stratum_model::{Entry, ObjectName};
use tokio::sync::watch;

use super::lags::Lags;
use super::tape::{Request, Step, Tape};
use crate::visitor;

const COMMITS_IN_FLIGHT: usize = 512;
const STEPS_IN_FLIGHT: usize = 64;
/// What a writer of 8 GiB has for merges.
const MERGE_MEMORY_BYTES: u64 = 2_600 << 20;

pub struct Player<'a> {
    tape: &'a Tape,
    bucket: &'a s3::Server,
    /// By the name in the recording.
    names: Mutex<HashMap<ObjectName, ObjectName>>,
    /// For each step whose flushed files are in: from before its first commit to after its last.
    commits: Mutex<Vec<Range<Instant>>>,
    /// What was done, with the times at which it was.
    played: Mutex<Vec<Step>>,
    /// The requests whose records are in.
    pub ledger: Ledger,
}

impl<'a> Player<'a> {
    pub fn new(tape: &'a Tape, bucket: &'a s3::Server) -> Self {
        Self {
            tape,
            bucket,
            names: Mutex::default(),
            commits: Mutex::default(),
            played: Mutex::default(),
            ledger: Ledger::default(),
        }
    }

    /// Plays the first step, at once.
    pub async fn play_lead_in(&self) -> Result<()> {
        let (catalog, step) = (self.join().await?, &self.tape.steps[0]);
        let commits = self.commit(&catalog, step).await?;
        self.note(commits);
        self.swap(&catalog, step.clone()).await?;
        catalog.shutdown().await;
        *self.played.lock() = vec![step.clone()];
        Ok(())
    }

    /// Plays the other steps, each when the wall clock reaches its time. The catalog is from
    /// [`Self::join`].
    pub async fn play(&self, catalog: Catalog) -> Result<Lags> {
        let steps = &self.tape.steps;
        let (flushed, mut ready) = watch::channel(1);
        let flushing = stream::iter(&steps[1..])
            .map(async |step| {
                let wait = (step.time - kestrel::now()).max(0);
                tokio::time::sleep(Duration::from_nanos(wait as u64)).await;
                self.commit(&catalog, step).await
            })
            .buffered(STEPS_IN_FLIGHT)
            .map_ok(|commits| flushed.send_modify(|end| *end = self.note(commits)))
            .try_collect::<()>();
        let swapping = async {
            let mut next = 1;
            while next < steps.len() {
                let end = *ready.wait_for(|end| *end > next).await?;
                let mut sum = Step::default();
                (steps[next..end].iter().cloned()).for_each(|step| sum.absorb(step));
                self.swap(&catalog, sum).await?;
                next = end;
            }
            Ok(())
        };
        tokio::try_join!(flushing, swapping)?;
        catalog.shutdown().await;
        let mut played = self.played.lock();
        played[1..].sort_by_key(|step| step.time);
        Ok(Lags::of(&played, self.tape.traffic.stream.end()))
    }

    /// It passes for a compactor, so that no query node stands in for one.
    pub async fn join(&self) -> Result<Catalog> {
        let config = Config {
            merge_memory_bytes: Some(MERGE_MEMORY_BYTES),
            ..visitor::writer()
        };
        visitor::join(self.bucket, config).await
    }

    async fn commit(&self, catalog: &Catalog, step: &Step) -> Result<Range<Instant>> {
        let began = Instant::now();
        let commit = async |recorded: &Entry| {
            let entry = self.served(catalog, recorded)?;
            let outcome = catalog.commit(entry, Arc::default()).await?;
            ensure!(
                matches!(outcome, CommitOutcome::Committed(_)),
                "the catalog answered {outcome:?} to a commit"
            );
            self.played.lock().push(Step {
                time: kestrel::now(),
                flushed: vec![recorded.clone()],
                ..Step::default()
            });
            Ok(())
        };
        let commits = stream::iter(&step.flushed).map(commit);
        (commits.buffer_unordered(COMMITS_IN_FLIGHT))
            .try_collect::<()>()
            .await?;
        Ok(began..Instant::now())
    }

    async fn swap(&self, catalog: &Catalog, mut step: Step) -> Result<()> {
        if step.removed.is_empty() && step.added.is_empty() {
            return Ok(());
        }
        let [remove, add] = [&step.removed, &step.added].map(|entries| {
            let served = entries.iter().map(|it| self.served(catalog, it));
            served.collect::<Result<_>>()
        });
        visitor::swap(catalog, remove?, add?).await?;
        (step.time, step.flushed) = (kestrel::now(), Vec::new());
        self.played.lock().push(step);
        Ok(())
    }

    /// The entry under its new name. The first time, its object is put into the bucket.
    fn served(&self, catalog: &Catalog, recorded: &Entry) -> Result<Entry> {
        let (mut entry, mut names) = (recorded.clone(), self.names.lock());
        if let Some(name) = names.get(&recorded.object) {
            entry.object = name.clone();
        } else {
            let file = Tape::file_of(&self.tape.folder, &recorded.object);
            visitor::serve(
                catalog,
                self.bucket,
                &file,
                std::slice::from_mut(&mut entry),
            )
            .with_context(|| format!("serving {}", file.display()))?;
            names.insert(recorded.object.clone(), entry.object.clone());
        }
        Ok(entry)
    }

    /// Takes the next step's commits, and notes the slices that they complete. Returns how many steps
    /// are in.
    fn note(&self, commits: Range<Instant>) -> usize {
        let mut all = self.commits.lock();
        all.push(commits);
        for (slice, parts) in self.tape.traffic.requests.iter().enumerate() {
            if Tape::last_step(parts) != Some(all.len() - 1) {
                continue;
            }
            let receipt = |Request {
                               records,
                               first,
                               last,
                           }| {
                let spell = &all[first..=last];
                let sent = spell
                    .iter()
                    .fold(spell[0].start, |min, it| min.min(it.start));
                let acked = spell.iter().fold(sent, |max, it| max.max(it.end));
                let due = sent;
                Receipt {
                    records,
                    due,
                    sent,
                    acked,
                }
            };
            let parts = parts.iter().enumerate();
            let receipts = parts.filter_map(|(part, request)| Some((part, receipt((*request)?))));
            self.ledger.note(slice, receipts.collect_vec());
        }
        all.len()
    }
}
