//! Alerts that are over, and wait only for receivers that refuse them, or that this node lacks.
//!
//! They take no room from new alerts, which the other receivers must still hear. They have what those leave of the
//! quota, and a little more. At half of that they `spill` into the bucket, so that a failed write can be repeated. If
//! they outgrow it all the same, the oldest are given up, and their rules say so.
//!
//! Those whose ends are only being repeated count among them, and are the first to go.

use itertools::Itertools;

use super::{
    alert::Alert,
    memory::Reservation,
    state::{RuleState, State},
};

impl State {
    /// The receivers that are owed its alerts and cannot be told. `own` are this node's.
    pub fn out_of_reach(&self, own: &[String]) -> Vec<String> {
        let all = self.receivers.keys().cloned();
        Vec::from_iter(all.filter(|it| self.refusals.contains_key(it) || !own.contains(it)))
    }

    /// Counts what it holds, and returns whether the backlog is to spill. If it `may_give_up` alerts, it trims that.
    pub fn fit(&mut self, memory: &mut Reservation, own: &[String], may_give_up: bool) -> bool {
        let away = self.out_of_reach(own);
        let Self {
            rules, receivers, ..
        } = self;
        let is_refused = |alert: &Alert| {
            !alert.fires()
                && (receivers.keys()).all(|it| away.contains(it) || !alert.is_owed_to(it))
        };
        let is_repeat = |alert: &Alert| {
            receivers.keys().any(|it| alert.is_repeated_to(it))
                && !receivers.keys().any(|it| alert.is_owed_to(it))
        };
        let ended = rules.values().flat_map(|it| &it.ended);
        let backlog = ended.filter(|it| is_refused(it)).collect_vec();
        let mut bytes = backlog.iter().map(|it| it.bytes()).sum();
        memory.resize(rules.values().map(RuleState::bytes).sum::<usize>() - bytes);
        let (of_tenant, room) = memory.resize_backlog(bytes);
        if of_tenant > room / 2 && backlog.iter().any(|it| is_repeat(it)) {
            (rules.values_mut()).for_each(|it| it.ended.retain(|it| !is_repeat(it)));
            return self.fit(memory, own, may_give_up);
        }
        let excess = of_tenant.saturating_sub(room);
        // A receiver that has a start must get its end.
        let is_spare = |alert: &Alert| {
            is_refused(alert)
                && receivers.keys().any(|it| alert.is_owed_to(it))
                && receivers
                    .keys()
                    .filter_map(|it| alert.receipt(it))
                    .all(|it| it.has_end)
        };
        let mut freed = 0;
        let oldest = backlog
            .into_iter()
            .filter(|it| is_spare(it))
            .sorted_by_key(|it| it.ended);
        let too_many = oldest.take_while(|it| {
            freed += it.bytes();
            freed - it.bytes() < excess
        });
        let (last, bytes_max) = (
            too_many.last().and_then(|it| it.ended),
            bytes.saturating_sub(excess),
        );
        for rule in rules.values_mut() {
            let before = rule.ended.len();
            rule.ended.retain(|it| {
                let is_dropped =
                    may_give_up && bytes > bytes_max && it.ended <= last && is_spare(it);
                bytes -= if is_dropped { it.bytes() } else { 0 };
                !is_dropped
            });
            rule.dropped = match away.is_empty() && rule.failure.is_some() {
                true => 0,
                false => rule.dropped + before - rule.ended.len(),
            };
        }
        memory.resize_backlog(bytes);
        of_tenant > room / 2
    }
}
