//! One firing, from its start to its end, and who has heard of either.

use std::mem::replace;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_model::Nanos;
use stratum_saved::{Labels, labels_of};

use super::{
    labels::{bytes_of, group_of},
    rule::Rule,
};

/// All that a notification says, and what delivering it needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Alert {
    pub rule: String,
    pub cause: Cause,
    /// The group's, and the rule's own. A receiver tells alerts apart by these, the rule and the cause.
    pub labels: Labels,
    /// The [`group_of`] its series.
    pub group: u64,
    pub value: Option<f64>,
    /// Such as `142 is above 100, over 5m`.
    pub summary: String,
    /// The start and end of the window that those two are of.
    pub measured: Option<[Nanos; 2]>,
    /// The `value` and the `summary` with which it began, if either has changed since.
    pub first: Option<Box<(Option<f64>, String)>>,
    pub description: Option<String>,
    /// The path and query of its rows in the web UI, for the window in which it began to fire.
    pub link: String,
    pub began: Nanos,
    pub ended: Option<Nanos>,
    /// Late rows may yet prolong it, so no receiver is told of its end before this. See `held_ends`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_held_until: Option<Nanos>,
    /// The `summary` says why it ended, which was not simply that its group recovered.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_end_explained: bool,
    /// It is a failure that lasts for as long as reads or searches fail, and says nothing about any one window.
    pub is_of_outage: bool,
    /// Two owners may each end one alert. This tells their ends apart.
    pub ended_by: u64,
    /// One for each receiver that has confirmed its start.
    pub receipts: Vec<Receipt>,
    #[serde(skip)]
    pub durability: Durability,
    /// It was raised in this copy and has never been written, so no receiver can have heard of it from here.
    #[serde(skip)]
    pub is_unsent: bool,
    /// It was raised in this copy. Of any other, a receiver may have the start without a receipt to show it.
    #[serde(skip)]
    pub is_own: bool,
    /// Its last window met the condition only once that had gained rows.
    #[serde(skip)]
    pub is_late: bool,
    /// Ever since it was raised, the window before its wait for `for` has had rows that are yet to be evaluated.
    #[serde(skip)]
    pub is_start_open: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "AlertCause")]
pub enum Cause {
    /// The rule's condition holds.
    #[default]
    Condition,
    /// The rule cannot be evaluated.
    Failure,
}

/// What one receiver has confirmed of one alert.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipt {
    pub receiver: String,
    /// When it confirmed the start.
    pub since: Nanos,
    /// No start has been sent to it after this. Unknown of Alertmanager, which is sent one again and again.
    pub last_start: Option<Nanos>,
    /// It is not told of the end before this.
    pub held_until: Option<Nanos>,
    pub has_end: bool,
    /// Alertmanager is sent the end again and again, until it has confirmed it at this time or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeat_until: Option<Nanos>,
}

/// Of an alert's start or end, whichever was later. It is not sent until it is written.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Durability {
    Unwritten,
    BeingWritten,
    #[default]
    Written,
}

/// A time in which a group is known to have fired, so that it is not raised again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PastFiring {
    pub group: u64,
    pub began: Nanos,
    pub ended: Nanos,
    /// 0 if it may never have been sent, as when it only prolongs another.
    pub ended_by: u64,
    /// The [`group_of`] its alert's labels.
    #[serde(default)]
    pub labels: u64,
}

impl Alert {
    pub fn of_failure(rule: &str, labels: Labels, why: &str, at: Nanos) -> Self {
        Self {
            rule: rule.to_owned(),
            cause: Cause::Failure,
            labels,
            summary: format!("cannot be evaluated: {why}"),
            link: "/alerts".into(),
            began: at,
            is_own: true,
            durability: Durability::Unwritten,
            ..Self::default()
        }
    }

    pub fn of_condition(
        rule: &Rule,
        group: &Labels,
        is_silent: bool,
        value: Option<f64>,
        summary: String,
        at: Nanos,
    ) -> Self {
        // Such a one stands for the whole rule, and not for the rows that lack every field.
        let is_of_all = group.is_empty() && is_silent;
        Self {
            rule: rule.name.clone(),
            labels: labels_of(&rule.definition.labels, group),
            group: group_of(group),
            value,
            summary,
            description: rule.definition.description.clone(),
            link: rule.link((!is_of_all).then_some(group), at),
            measured: Some(rule.window_ending(at)),
            is_unsent: true,
            began: at,
            is_own: true,
            durability: Durability::Unwritten,
            ..Self::default()
        }
    }

    /// By which a receiver knows it among its rule's alerts.
    pub fn identity(&self) -> (Cause, &Labels) {
        (self.cause, &self.labels)
    }

    /// Tells it from earlier and later alerts of the same identity too.
    pub fn key(&self) -> (Cause, &Labels, Nanos) {
        (self.cause, &self.labels, self.began)
    }

    /// As far as the receivers and the API are to know.
    pub fn fires(&self) -> bool {
        self.ended.is_none() || self.end_held_until.is_some()
    }

    /// `None` until it has an end.
    pub fn as_past(&self) -> Option<PastFiring> {
        Some(PastFiring {
            group: self.group,
            began: self.began,
            ended: self.ended?,
            ended_by: self.ended_by,
            labels: group_of(&self.labels),
        })
    }

    pub fn receipt(&self, receiver: &str) -> Option<&Receipt> {
        self.receipts.iter().find(|it| it.receiver == receiver)
    }

    /// Notes that the `receiver` has its start, unless that is known.
    pub fn confirm(&mut self, receiver: &str, now: Nanos) -> &mut Receipt {
        let place = self.receipts.iter().position(|it| it.receiver == receiver);
        let place = place.unwrap_or_else(|| {
            self.receipts.push(Receipt {
                receiver: receiver.to_owned(),
                since: now,
                ..Receipt::default()
            });
            self.receipts.len() - 1
        });
        &mut self.receipts[place]
    }

    /// The `receiver` is owed nothing more of it here.
    pub fn excuse(&mut self, receiver: &str) {
        self.confirm(receiver, 0).has_end = true;
    }

    /// Whoever has its start is to hear of its end at once.
    pub fn without_hold(mut self) -> Self {
        (self.receipts.iter_mut()).for_each(|it| it.held_until = Some(0));
        self
    }

    /// Its start still says what it said at first, however late that is sent.
    pub fn update(&mut self, value: Option<f64>, summary: String) {
        if (self.value, &self.summary) != (value, &summary) {
            let before = (
                replace(&mut self.value, value),
                replace(&mut self.summary, summary),
            );
            self.first.get_or_insert_with(|| before.into());
        }
    }

    pub fn explain_end(&mut self, why: String) {
        self.update(self.value, why);
        self.is_end_explained = true;
    }

    /// Takes the start of an `earlier` alert of the same firing. Alertmanager, which shows the earliest start that it
    /// has been given, is owed that one. A webhook that has either is not told again.
    pub fn begin_as(&mut self, earlier: &Self) {
        let start = earlier.start();
        self.first = Some((start.value, start.summary).into());
        (self.began, self.link) = (start.began, start.link);
        (self.receipts)
            .retain(|it| it.last_start.is_some() || earlier.receipt(&it.receiver).is_some());
        self.is_unsent &= earlier.is_unsent;
    }

    /// Whether the `receiver` has yet to confirm its start, or its end if it has one.
    pub fn is_owed_to(&self, receiver: &str) -> bool {
        (self.receipt(receiver)).is_none_or(|it| self.ended.is_some() && !it.has_end)
    }

    /// Whether its end is yet to be sent again to the `receiver`, which has had it.
    pub fn is_repeated_to(&self, receiver: &str) -> bool {
        (self.receipt(receiver)).is_some_and(|it| it.repeat_until.is_some())
    }

    pub fn stop_repeating(&mut self, receiver: &str) {
        let own = self
            .receipts
            .iter_mut()
            .filter(|it| it.receiver == receiver);
        own.for_each(|it| it.repeat_until = None);
    }

    /// What is sent of its start.
    pub fn start(&self) -> Self {
        let mut start = self.notice(None);
        if let Some(first) = start.first.take() {
            (start.value, start.summary) = *first;
        }
        start
    }

    /// What is sent of its end, or with `None` to renew it.
    pub fn notice(&self, ended: Option<Nanos>) -> Self {
        Self {
            ended,
            receipts: Vec::new(),
            ..self.clone()
        }
    }

    pub fn bytes(&self) -> usize {
        let texts = [&self.rule, &self.summary, &self.link].into_iter();
        let texts: usize = texts.chain(&self.description).map(String::len).sum();
        let first = (self.first.as_deref()).map_or(0, |it| size_of_val(it) + it.1.len());
        size_of::<Self>() + bytes_of(&self.labels) + texts + first
    }
}
