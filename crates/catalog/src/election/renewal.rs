//! Keeps a lease: rewrites it, which shows rivals that its holder is alive, and reads it in between.
//!
//! Either confirms the leadership. A read costs a twelfth as much, may overlap others when the
//! bucket is slow, and still works when the bucket is full. Together they cost $12 a month at S3's
//! list price. It is also read beside each commit, which adds $15 a month under steady load, and
//! before each query. Demands that come close together share a read.
//!
//! A confirmation must outlast the round trip of the next. So each write states a validity that
//! follows the recent round trips, and the holder counts on no more than any write that a rival may
//! replace has stated.

use std::time::Duration;

use futures::{FutureExt, StreamExt, TryFutureExt, future::try_join, stream::FuturesUnordered};
use stratum_model::Version;
use tokio::time::{Instant, sleep};

use super::{
    conditions,
    lease::{Content, Lease, REQUEST_TIMEOUT, VALIDITY_MIN},
};
use crate::{
    env::{Condition, Tag},
    error::Result,
    leader::{Confirmation, Leadership},
};

/// Some stores refuse to write one name more than once a second.
const WRITE_PERIOD: Duration = Duration::from_millis(1150);
/// The age of the latest confirmation at which the lease is read, and by which the reply should have
/// come.
const READ_AFTER: Duration = Duration::from_millis(600);
const READ_BY: Duration = Duration::from_millis(800);
/// Between reads on demand, and as much again for each request that is under way. That makes at most
/// about 80 a second on S3, however many queries there are.
const DEMAND_GAP: Duration = Duration::from_millis(5);
/// Between reads, while none brings a newer confirmation than that.
const READ_PERIOD: Duration = Duration::from_millis(200);
/// Only a condition would keep a write on an older confirmation from a rival's lease.
const WRITE_WITHIN: Duration = Duration::from_secs(2);
/// What a validity allows beyond a round trip: a `READ_PERIOD`, and the next one's being slower.
const VALIDITY_MARGIN: Duration = Duration::from_millis(500);
/// A slow round trip lengthens the validity for this long, but only so far that a takeover still ends
/// within 4 s.
const SLOW_SPELL: Duration = Duration::from_secs(5);
const SPELL_VALIDITY_MAX: Duration = Duration::from_millis(1700);
/// While round trips are longer even than that allows. Two nodes can lead for this long if the bucket
/// ignores a condition.
const VALIDITY_MAX: Duration = Duration::from_millis(2200);
/// However long the validity, a leader that gets no reply for this long lapses, and so tells its
/// followers.
const SILENCE_MAX: Duration = Duration::from_millis(1000);
const FAILED_WRITES_MAX: u32 = 2;
/// Writes that are only slow land more often than this.
const LANDING_GAP_MAX: Duration = Duration::from_millis(3500);
/// From half of it on, renewals count as late.
const LATENESS_MAX: u32 = 8;

struct Renewal<'a> {
    lease: &'a mut Lease,
    leadership: &'a Leadership,
    /// The last of this node's writes that is known to have overwritten no rival's.
    sound_serial: u64,
    /// When that was first seen.
    landed: Instant,
    /// When the latest confirmation was asked for.
    confirmed: Instant,
    demands_met: u64,
    failed_writes: u32,
    /// Rises with each write that times out while writes land, and falls with each that does not time out.
    lateness: u32,
    next_write: Instant,
    round_trip: Duration,
    /// Whether no read was answered between the last two writes. The next write may then be all that confirms.
    relies_on_writes: bool,
    /// The longest round trip of late, and until when it counts.
    slowest: (Duration, Instant),
    /// For the writes up to each serial, the least validity that they or any later one have stated.
    stated: Vec<(u64, Duration)>,
}

/// Returns once another node has the lease, and fails if the bucket ignores conditions.
pub async fn keep(lease: &mut Lease, leadership: &Leadership) -> Result<()> {
    let context = lease.context.clone();
    let won = leadership.confirmation.read(|it| it.map(|it| it.asked));
    let won = won.expect("a lease is won with a confirmation");
    let mut renewal = Renewal {
        sound_serial: lease.serial,
        landed: won,
        next_write: lease.begins.unwrap_or(won + WRITE_PERIOD),
        stated: vec![(lease.serial, VALIDITY_MIN)],
        lease,
        leadership,
        confirmed: won,
        demands_met: 0,
        failed_writes: 0,
        lateness: 0,
        round_trip: Duration::ZERO,
        relies_on_writes: false,
        slowest: (Duration::ZERO, won),
    };
    let (mut requests, mut last_sent, mut is_writing) = (FuturesUnordered::new(), won, false);
    let mut demands_sent = 0;
    loop {
        let now = context.host.now();
        // Only a condition would keep the write of a leader that has lapsed from a rival's lease.
        let age = context.host.age(renewal.confirmed);
        let may_write = !is_writing && age < WRITE_WITHIN;
        let demands = leadership.demands();
        let next_read = if demands > demands_sent {
            last_sent + DEMAND_GAP * (requests.len() as u32 + 1)
        } else if demands > renewal.demands_met {
            last_sent + READ_PERIOD
        } else {
            let read_after = READ_AFTER.min(READ_BY.saturating_sub(renewal.slowest.0));
            (now + read_after.saturating_sub(age)).max(last_sent + READ_PERIOD)
        };
        let next = if may_write {
            next_read.min(renewal.next_write)
        } else {
            next_read
        };
        if now >= next {
            let is_write = may_write && now >= renewal.next_write;
            let request = if is_write {
                (is_writing, renewal.next_write) = (true, now + WRITE_PERIOD);
                let (content, condition) = renewal.next_content(now);
                let write = content.write(context.clone(), condition);
                // The predecessor may have overwritten the lease since this node last read it.
                let (bucket, is_first) = (context.bucket.clone(), renewal.lease.begins.is_some());
                let probe = async move {
                    if is_first {
                        conditions::probe(&*bucket).await
                    } else {
                        Ok(())
                    }
                };
                try_join(write, probe)
                    .map_ok(|(written, ())| written)
                    .boxed()
            } else {
                Content::read(context.clone()).boxed()
            };
            requests.push(request.map(move |reply| (is_write, now, demands, reply)));
            (last_sent, demands_sent) = (now, demands);
            continue;
        }
        let (is_write, asked, demands, reply) = tokio::select! {
            biased;
            Some(done) = requests.next() => done,
            () = sleep(next - now) => continue,
            () = leadership.needs_reading.notified() => continue,
        };
        if is_write {
            is_writing = false;
            if context.host.since(asked) < REQUEST_TIMEOUT * 9 / 10 {
                renewal.lateness = renewal.lateness.saturating_sub(1);
            } else if context.host.since(renewal.landed) < LANDING_GAP_MAX {
                renewal.lateness = LATENESS_MAX.min(renewal.lateness + 1);
            }
            let has_failed = !matches!(reply, Ok(Some(_)));
            renewal.failed_writes = if has_failed {
                renewal.failed_writes + 1
            } else {
                0
            };
        }
        let is_kept = match reply {
            // It may have been refused because of its own first attempt. The next read tells.
            Ok(None) if is_write => Ok(true),
            Ok(found) => renewal.judge(found, asked, demands, is_write).await,
            Err(error) => Err(error),
        };
        match is_kept {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            Err(error) if error.is_retryable() => {
                tracing::debug!(%error, "could not renew the lease")
            }
            Err(error) => {
                renewal.lease.disown();
                return Err(error);
            }
        }
    }
}

impl Renewal<'_> {
    fn next_content(&mut self, now: Instant) -> (Content, Condition) {
        self.lease.recovery = (self.lease.recovery).max(*self.leadership.own_recovery.lock());
        let (mut content, condition) = self.lease.next(true);
        // The read that is overdue has taken this long already.
        let overdue = (now - self.confirmed).saturating_sub(READ_AFTER);
        self.note_slowness(overdue, now);
        self.relies_on_writes = now - self.confirmed >= WRITE_PERIOD;
        let gap = WRITE_PERIOD * self.relies_on_writes.into();
        let needed = (self.slowest.0.max(gap) + VALIDITY_MARGIN)
            .clamp(VALIDITY_MIN, SPELL_VALIDITY_MAX)
            .max(VALIDITY_MAX.min(self.round_trip + VALIDITY_MARGIN));
        // In tenths of a second, so that there are few of them.
        let validity = Duration::from_millis(needed.as_millis() as u64 / 100 * 100);
        content.set_validity(validity);
        self.stated.retain(|(_, earlier)| *earlier < validity);
        self.stated.push((content.serial, validity));
        // A rival that replaces this write will wait no longer.
        let shorten = |it: &mut Confirmation| it.validity = it.validity.min(validity);
        (self.leadership.confirmation).update(|it| it.as_mut().map(shorten));
        (content, condition)
    }

    fn note_slowness(&mut self, round_trip: Duration, now: Instant) {
        if round_trip >= self.slowest.0 || now >= self.slowest.1 {
            self.slowest = (round_trip, now + SLOW_SPELL);
        }
    }

    /// Takes note of what the lease held at some time after `asked`. Returns whether it may still
    /// be this node's.
    async fn judge(
        &mut self,
        found: Option<(Content, Tag)>,
        asked: Instant,
        demands: u64,
        is_write: bool,
    ) -> Result<bool> {
        let (now, leadership) = (self.lease.context.host.now(), self.leadership);
        let is_overtaken = asked < self.confirmed;
        let (content, tag) = match found {
            Some((content, tag)) if content.holder == self.lease.holder => (content, tag),
            Some((content, _)) if !content.was_absent => return Ok(false),
            _ if is_overtaken => return Ok(true),
            // It was deleted, and nothing says who had it then.
            placeholder => {
                self.lease.seen = placeholder.map(|(_, tag)| (tag, now));
                self.next_write = now;
                return Ok(leadership.is_valid());
            }
        };
        if content.serial < self.sound_serial && asked > self.landed {
            tracing::warn!(
                "the lease has gone back: the store was restored, or is now another copy"
            );
            return Ok(false);
        }
        if content.serial > self.sound_serial {
            let is_probed = is_write && self.lease.begins.is_some() && leadership.is_confirmed();
            if !leadership.is_valid() && !is_probed {
                if content.was_absent {
                    return Ok(false);
                }
                self.lease.confirm().await?;
                // No read left during the probe. One must be answered before the next write, or on a
                // slow bucket that too finds the leadership lapsed, and so on for ever.
                let after_a_read = self.lease.context.host.now() + READ_PERIOD;
                self.next_write = self.next_write.max(after_a_read);
            }
            (self.sound_serial, self.lease.seen) = (content.serial, Some((tag, now)));
            self.landed = now;
        } else if content.serial == self.sound_serial && !is_overtaken {
            // An earlier read may have missed it, and one that was put back may have another tag.
            self.lease.seen.take_if(|(seen, _)| *seen != tag);
            self.lease.seen.get_or_insert((tag, now));
        }
        if is_overtaken {
            return Ok(true);
        }
        self.round_trip = now - asked;
        self.note_slowness(self.round_trip, now);
        let stated = self.stated.iter().find(|it| it.0 >= content.serial);
        let validity = stated.map_or(VALIDITY_MIN, |it| it.1);
        (self.confirmed, self.demands_met) = (asked, demands.max(self.demands_met));
        self.lease.begins.take_if(|_| content.successor.is_none());
        let silence = match is_write && self.relies_on_writes {
            true => WRITE_PERIOD + VALIDITY_MARGIN,
            false => SILENCE_MAX,
        };
        let confirmation = Confirmation {
            asked,
            validity: validity.min(VALIDITY_MIN.max(self.round_trip + silence)),
            round_trip: self.round_trip,
            has_begun: self.lease.begins.is_none(),
            demands: self.demands_met,
            recovery: Version(content.recovery),
            is_read_only: self.failed_writes >= FAILED_WRITES_MAX,
            renewals_land: now < self.landed + LANDING_GAP_MAX,
            renewals_are_late: self.lateness >= LATENESS_MAX / 2,
        };
        leadership.confirm(confirmation);
        Ok(true)
    }
}
