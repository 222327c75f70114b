//! The newest state that this node has, from the feed or from leading. It is always durable, and
//! only moves forward within one history.

use std::collections::VecDeque;

use parking_lot::Mutex;
use stratum_model::Version;
use tokio::sync::watch;

use super::{
    history::{Revision, State},
    level::Level,
};
use crate::watched::Watched;

/// Far more leaders than a cursor outlives.
const EPOCHS_MAX: usize = 1024;

#[derive(Default)]
pub struct Replica {
    state: Watched<Option<State>>,
    version: watch::Sender<Version>,
    /// The last revision that it had of each earlier epoch. It changes under the lock of `state`.
    passed: Mutex<VecDeque<Revision>>,
}

impl Replica {
    pub fn get(&self) -> Option<State> {
        self.state.read(Clone::clone)
    }

    pub fn version(&self) -> Option<Version> {
        self.state.read(|state| state.as_ref().map(State::version))
    }

    pub fn level(&self) -> Option<Level> {
        self.state.read(|state| Some(state.as_ref()?.head().level))
    }

    pub fn revision(&self) -> Option<Revision> {
        self.state
            .read(|state| Some(state.as_ref()?.head().revision()))
    }

    /// Whether this node has seen for itself that `earlier`, of an epoch that is over, is of its history.
    pub fn has_passed(&self, earlier: Revision) -> bool {
        let covers = |it: &Revision| it.epoch == earlier.epoch && it.version >= earlier.version;
        self.passed.lock().iter().any(covers)
    }

    /// Makes way for another history.
    pub fn take(&self) -> Option<State> {
        self.state.update(|state| {
            self.passed.lock().clear();
            state.take()
        })
    }

    pub fn advance(&self, newer: State) {
        let version = newer.version();
        if self.version() >= Some(version) {
            return;
        }
        // The old state is dropped outside the lock: after a reload that frees every entry.
        let _old = self.state.update(|state| {
            let is_newer = state.as_ref().is_none_or(|state| state.version() < version);
            is_newer.then(|| {
                let last = state.as_ref().map(|state| state.head().revision());
                if let Some(last) = last.filter(|it| it.epoch != newer.head().epoch) {
                    let mut passed = self.passed.lock();
                    passed.push_front(last);
                    passed.truncate(EPOCHS_MAX);
                }
                self.version.send_replace(version);
                state.replace(newer)
            })
        });
    }

    pub async fn reached(&self, version: Version) -> State {
        self.state
            .wait(|state| {
                state
                    .as_ref()
                    .filter(|state| state.version() >= version)
                    .cloned()
            })
            .await
    }

    pub fn subscribe(&self) -> watch::Receiver<Version> {
        self.version.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::{super::Head, *};

    #[test]
    fn a_replica_vouches_only_for_what_it_has_passed_in_this_history() {
        let replica = Replica::default();
        for (version, epoch) in [(Version(5), 1), (Version(6), 2)] {
            let mut state = State::default();
            state.seal(Arc::new(Head {
                version,
                epoch,
                ..Head::default()
            }));
            replica.advance(state);
        }
        let has_passed = |version, epoch| {
            let version = Version(version);
            replica.has_passed(Revision { version, epoch })
        };
        assert!(has_passed(4, 1) && has_passed(5, 1));
        assert!(!has_passed(6, 1) && !has_passed(5, 3));
        replica.take();
        assert!(!has_passed(5, 1));
    }
}
