//! Keeps the alerts that a purge has marked out of the history, and sends those that are owed without their values.

use stratum_model::Nanos;

use super::state::RuleState;

const PURGED: &str = "(purged)";

impl RuleState {
    /// Keeps out of the history the alerts of each of the `groups` that began by its time.
    pub fn erase(&mut self, groups: impl IntoIterator<Item = (u64, Nanos)>) {
        for (group, time) in groups {
            let own = self.erased.entry(group).or_default();
            self.changes += u64::from(*own < time);
            *own = time.max(*own);
        }
        (self.history).retain(|it| self.erased.get(&it.group) < Some(&it.began));
    }

    /// Has the finished ones of those alerts reach their `receivers` without the groups' values. Only a receiver that
    /// has a start gets its end with them, since it knows the alert by those.
    pub fn redact(&mut self, receivers: &[String]) {
        if self.erased.is_empty() {
            return;
        }
        let erased = self.erased.clone();
        self.release_ends(|it| erased.get(&it.group) >= Some(&it.began));
        for mut alert in std::mem::take(&mut self.ended) {
            if self.erased.get(&alert.group) >= Some(&alert.began) {
                (alert.link, alert.description) = ("/alerts".into(), None);
                let mut redacted = alert.clone();
                for (name, value) in &mut redacted.labels {
                    if name != "service" && self.labels.get(name) != Some(value) {
                        *value = PURGED.into();
                    }
                }
                if redacted.labels != alert.labels {
                    for receiver in receivers {
                        match alert.receipt(receiver) {
                            Some(_) => redacted.excuse(receiver),
                            None => alert.excuse(receiver),
                        }
                    }
                    // Another copy may have done the same.
                    if receivers.iter().any(|it| redacted.is_owed_to(it))
                        && redacted.as_past().is_some_and(|it| self.past.insert(it))
                    {
                        self.ended.push(redacted);
                    }
                    if !receivers.iter().any(|it| alert.is_owed_to(it)) {
                        continue;
                    }
                }
            }
            self.ended.push(alert);
        }
    }
}
