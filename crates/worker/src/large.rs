//! A large statement's attempts, each in a new dedicated worker.
//!
//! The first is planned for speed, and shuffled among the nodes if it can be. An attempt that fails
//! is followed by another, on the same snapshot, as long as no row of the answer has been passed on.
//! So an answer's first 4 MiB are held back until it is whole.
//!
//! | it failed | the next |
//! |---|---|
//! | for memory, beside the node's full caches | is the same, once those are emptied |
//! | for memory | has a plan whose every operator can spill |
//! | while shuffled | invites the nodes again, and the one after that runs here alone |
//! | since its worker was killed | is the same, once |

use std::{pin::pin, sync::Arc, task::Poll, time::Duration};

use futures::poll;
use stratum_scan::{QueryError, Result};

use crate::{
    dedicated::{Dedicated, Sent},
    process::Stopped,
    protocol::{Ipc, Order, Report, SHARED_BYTES_MAX},
    shuffle::Participants,
    statement::{Driver, checked, out_of_turn},
};

/// A table of groups can double before it asks, and be copied as it spills.
const TIGHT_POOL_DIVISOR: usize = 4;
/// For the allocator to give back what the caches held.
const SWEEP_TIME: Duration = Duration::from_millis(250);
/// An attempt is worth repeating if workers have gained this part of the most that they can have.
const GAIN_DIVISOR: usize = 16;

/// How a statement is to be run, and what is left to try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Attempt {
    is_frugal: bool,
    /// Whether operators get a smaller pool than usual, and so spill sooner.
    is_tight: bool,
    /// Not once they have said themselves that the pool is too small for the frugal plan.
    may_tighten: bool,
    shuffles_left: usize,
    may_restart: bool,
}

impl Attempt {
    const FIRST: Self = Self {
        is_frugal: false,
        is_tight: false,
        may_tighten: true,
        shuffles_left: 2,
        may_restart: true,
    };

    fn after(mut self, stopped: &Stopped, was_shuffled: bool) -> Option<Self> {
        let is_for_memory = matches!(stopped, Stopped::OutOfMemory);
        // An operator asks the pool only after it has grown, and copies what it spills. So its worker can
        // be killed before the pool has had any effect.
        let tightens = is_for_memory && self.is_frugal && self.may_tighten && !was_shuffled;
        let could_be_leaner = is_for_memory && !self.is_frugal || tightens && !self.is_tight;
        self.is_frugal |= could_be_leaner;
        self.is_tight |= tightens;
        if was_shuffled {
            self.shuffles_left -= 1;
        } else if matches!(stopped, Stopped::Killed) && self.may_restart {
            self.may_restart = false;
        } else if !could_be_leaner {
            return None;
        }
        Some(self)
    }
}

impl Driver {
    pub async fn in_dedicated_workers(&mut self, is_frugal: bool) -> Result<()> {
        let pool = self.pool.clone();
        let (tenant, person) = (
            self.statement.query.tenant.clone(),
            self.statement.person.clone(),
        );
        let mut turn = pin!(pool.dedicated.acquire(tenant.as_str(), &person));
        let _permit = match poll!(&mut turn) {
            Poll::Ready(permit) => permit,
            Poll::Pending => {
                // A scan that stands still holds the batches that it has decoded ahead.
                self.scans.clear();
                turn.await
            }
        };
        let mut attempt = Attempt {
            is_frugal,
            ..Attempt::FIRST
        };
        let (sent, mut has_made_room) = (Arc::default(), false);
        loop {
            let mut others = Participants::default();
            let outcome = self.run(&mut attempt, &mut others, &sent).await;
            let was_shuffled = !others.is_empty();
            if was_shuffled {
                let outcome = if outcome.is_ok() {
                    "answered"
                } else {
                    "failed"
                };
                metrics::counter!("stratum_sql_shuffles_total", "outcome" => outcome).increment(1);
            }
            let Err(stopped) = outcome else { return Ok(()) };
            tracing::debug!(
                ?stopped,
                ?attempt,
                was_shuffled,
                "an attempt at large SQL failed"
            );
            if matches!(stopped, Stopped::OutOfMemory)
                && !std::mem::replace(&mut has_made_room, true)
                && self.make_room().await
                && !self.has_answered
            {
                continue;
            }
            match attempt.after(&stopped, was_shuffled) {
                Some(next) if !self.has_answered => attempt = next,
                _ => return Err(self.error_of(stopped, was_shuffled)),
            }
        }
    }

    /// Empties the node's caches if it leaves workers less than they may have. Says whether that helped.
    async fn make_room(&mut self) -> bool {
        let monitor = &self.pool.monitor;
        let (before, most) = (monitor.budget_bytes(), monitor.budget_bytes_max());
        if before == most {
            return false;
        }
        self.statement.query.resources.empty_caches();
        tokio::time::sleep(SWEEP_TIME).await;
        monitor.budget_bytes() >= before + most / GAIN_DIVISOR
    }

    fn error_of(&self, stopped: Stopped, was_shuffled: bool) -> QueryError {
        match stopped {
            Stopped::OutOfMemory => QueryError::TooLarge(format!(
                "the query needs more than the {} MiB of memory that SQL has on this node: narrow its time range, simplify it, or raise --memory",
                self.pool.monitor.budget_bytes_max() >> 20
            )),
            Stopped::Killed => QueryError::crowded(),
            Stopped::Failed(error) if was_shuffled => QueryError::Unavailable(format!(
                "the query failed on one of the nodes that shared it: try again ({error})"
            )),
            Stopped::Failed(error) => error,
        }
    }

    async fn pass_on_all(&mut self, pieces: &mut Vec<Ipc>) -> Result<()> {
        for rows in pieces.drain(..) {
            self.pass_on(rows).await?;
        }
        Ok(())
    }

    /// `others` gets the nodes that take part.
    async fn run(
        &mut self,
        attempt: &mut Attempt,
        others: &mut Participants,
        sent: &Arc<Sent>,
    ) -> Result<(), Stopped> {
        let (pool, query) = (self.pool.clone(), self.statement.query.clone());
        let (mut dedicated, mut how) = Dedicated::start(&pool, attempt.is_frugal).await?;
        let was_cramped = how.pool_bytes < pool.monitor.budget_bytes_max() / 4;
        (dedicated.sent, how.row_bytes) = (sent.clone(), sent.bytes_per_row());
        if attempt.is_tight {
            how.pool_bytes /= TIGHT_POOL_DIVISOR;
        }
        let may_shuffle = attempt.shuffles_left > 0 && self.may_shuffle();
        let order = Order::Run {
            statement: self.text.clone(),
            how,
            shuffle_above_rows: may_shuffle.then_some(pool.shuffle_above_rows),
        };
        dedicated.send(&order).await;
        let (mut held_back, mut answer_bytes) = (Vec::new(), 0);
        loop {
            let (host, row_bytes_max) = (&*self.statement.host, self.statement.row_bytes_max);
            let report = tokio::select! {
                biased;
                stopped = others.failure() => return Err(stopped),
                report = dedicated.next_report(&query, host, &mut self.scans, row_bytes_max) => report?,
            };
            match report {
                Report::Rows(rows) => {
                    answer_bytes += rows.0.len();
                    held_back.push(rows);
                    if answer_bytes > SHARED_BYTES_MAX {
                        self.pass_on_all(&mut held_back).await?;
                    }
                }
                Report::Heading(columns) => self.pass_on(columns).await?,
                Report::Estimate(request) => {
                    let rows = host.rows_expected(&checked(&request)?);
                    dedicated.send(&Order::Numbers(vec![rows as i64])).await;
                }
                Report::Cut(request) => {
                    let cuts = host.time_cuts(&checked(&request)?);
                    dedicated.send(&Order::Numbers(cuts.0)).await;
                }
                Report::Listening if let Some(dir) = dedicated.dir().filter(|_| may_shuffle) => {
                    let (cluster, statement) = (&pool.cluster, &self.statement);
                    *others =
                        Participants::invite(cluster, statement, dir, attempt.is_frugal).await;
                    if !others.is_empty() {
                        // They are of whole tables, and it will ask for slices.
                        self.scans.retain(|_, scan| scan.whole().is_some());
                    }
                    dedicated
                        .send(&Order::Numbers(others.places().to_vec()))
                        .await;
                }
                Report::Done => {
                    others.confirm(&query).await?;
                    return Ok(self.pass_on_all(&mut held_back).await?);
                }
                Report::Failed(failure) => return Err(failure.into()),
                // With more of the memory free, it might have fitted.
                Report::OutOfMemory if attempt.is_frugal && was_cramped => {
                    return Err(Stopped::Killed);
                }
                Report::OutOfMemory => {
                    attempt.may_tighten &= !attempt.is_frugal;
                    return Err(Stopped::OutOfMemory);
                }
                _ => return Err(out_of_turn("the end of a step").into()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether each attempt is frugal and may shuffle, if all fail in one way.
    fn attempts(stopped: Stopped, has_peers: bool) -> Vec<(bool, bool)> {
        let shuffles = |attempt: &Attempt| has_peers && attempt.shuffles_left > 0;
        std::iter::successors(Some(Attempt::FIRST), |it| it.after(&stopped, shuffles(it)))
            .map(|attempt| (attempt.is_frugal, shuffles(&attempt)))
            .collect()
    }

    #[test]
    fn the_last_attempt_is_on_one_node() {
        let failed = || Stopped::Failed(QueryError::Deadline);
        let (shuffled, alone) = ((false, true), (false, false));
        assert_eq!(attempts(failed(), false), [alone]);
        assert_eq!(attempts(failed(), true), [shuffled, shuffled, alone]);
        assert_eq!(attempts(Stopped::Killed, false), [alone, alone]);
        assert_eq!(
            attempts(Stopped::OutOfMemory, true),
            [shuffled, (true, true), (true, false), (true, false)]
        );
    }

    #[test]
    fn a_frugal_plan_whose_worker_was_killed_gets_a_smaller_pool() {
        let after = |it: &Attempt| it.after(&Stopped::OutOfMemory, false);
        let all = Vec::from_iter(std::iter::successors(Some(Attempt::FIRST), after));
        assert_eq!(
            Vec::from_iter(all.iter().map(|it| it.is_tight)),
            [false, false, true]
        );
        let refused_by_pool = Attempt {
            may_tighten: false,
            ..all[1]
        };
        assert_eq!(after(&refused_by_pool), None);
    }
}
