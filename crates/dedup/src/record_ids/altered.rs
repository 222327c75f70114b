//! The ids of a forwarder's records that the node has moved back in time, or cut to fit.
//!
//! Whether it does depends on its clock and on the record's resource, so two tries may be altered differently, or only
//! one of them. Such a record therefore has ids of what was sent:
//!
//! | the record | its ids |
//! |---|---|
//! | has a name, and is cut | Beside its own, that of a try that is stored whole |
//! | has a name, and is moved | One that covers its stated time and expires with its row, and that of an unmoved try |
//! | has none, and is stamped on arrival | Those of an unmoved try, unless its request has a key |
//!
//! A key gives a stamped log an identity already. That is kept, since its row can give it back, and release 0.4 gave the same.
//!
//! An id without a receipt is kept until its own time has expired. So a record gets none of an unmoved try if it is over
//! [`AHEAD_MAX`] ahead. One without a name is then known by its place in its block, and by the times that this states.

use stratum_model::{HOUR, Log, Nanos, Origin, Rejection, Span};

use super::{
    IdentityBuilder, UID_KEY, first_bytes,
    line::{Alias, Line},
    value_of,
};
use crate::digest::Tag;

/// Longer than a forwarder retries. It is no whole number of days, since clocks are wrong by those.
const AHEAD_MAX: Nanos = 250 * HOUR;

fn is_near(time: Nanos, now: Nanos) -> bool {
    (0..now + AHEAD_MAX).contains(&time)
}

impl IdentityBuilder {
    /// As [`Self::add_log`], for a log that is `stored` otherwise than it was `sent`.
    pub fn add_altered_log(
        &mut self,
        origin: &Origin,
        [stored, sent]: [&Log; 2],
        (time, now): (Nanos, Nanos),
        verdict: Result<(), Rejection>,
    ) {
        let Some(uid) = value_of(&sent.attributes, UID_KEY) else {
            return self.add_unnamed_altered_log(origin, [stored, sent], (time, now), verdict);
        };
        self.add_log(origin, stored, time, verdict);
        if Line::of(stored).is_some() {
            return;
        }
        let service = self.hasher.service_of_uid(origin);
        let (hash, neighbourhood) = (
            self.hasher.log_with_uid(service, uid, sent),
            first_bytes(uid),
        );
        let record = self.block.records.last_mut().expect("it was just added");
        if record.hash == hash {
            return;
        }
        let (unmoved, is_moved) = (record.hash, stored.time != sent.time);
        if is_moved {
            record.hash = self.hasher.combine(Tag::Moved, [hash]);
        }
        if verdict.is_ok() {
            self.identity.named_apart.push(self.accepted_records - 1);
            if is_moved {
                self.ask_about_former_id(unmoved, neighbourhood);
            }
            if is_near(sent.time, now) {
                self.add_alias(hash, neighbourhood, (sent.time != 0).then_some(sent.time));
            }
        }
    }

    fn add_unnamed_altered_log(
        &mut self,
        origin: &Origin,
        [stored, sent]: [&Log; 2],
        (time, now): (Nanos, Nanos),
        verdict: Result<(), Rejection>,
    ) {
        // One that keeps its observed time is stored alike in each try, and is found by its row.
        let has_time = stored.time != 0 || stored.observed_time.is_some();
        if has_time || self.identity.has_idempotency_key {
            return self.add_log(origin, stored, time, verdict);
        }
        let stated = Some(sent.time).filter(|it| *it != 0).or(sent.observed_time);
        match stated.filter(|it| is_near(*it, now)) {
            Some(stated) => self.add_log(origin, sent, stated, verdict),
            None => self.add_log(origin, stored, time, verdict),
        }
        let row = self.block.rows.last_mut().expect("it was just added");
        (row.clock, row.is_findable) = (sent.observed_time.unwrap_or(sent.time).max(0), false);
    }

    /// For the accepted span that was last added, and that was `sent` with a later start.
    pub fn note_moved_span(&mut self, origin: &Origin, sent: &Span, now: Nanos) {
        let service = self.block.origin.service(&mut self.hasher, origin);
        let hash = self.hasher.span(service, sent);
        let moved = self.hasher.combine(Tag::Moved, [hash]);
        self.add_alias(moved, sent.start as u64, None);
        if is_near(sent.start, now) {
            self.add_alias(hash, 0, Some(sent.start));
        }
    }

    fn add_alias(&mut self, hash: u128, neighbourhood: u64, time: Option<Nanos>) {
        let place = self.block.rows.len() - 1;
        self.block.aliases.0.push(Alias {
            place,
            hash,
            neighbourhood,
            time,
        });
    }
}

#[cfg(test)]
mod tests;
