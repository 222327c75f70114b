//! The newest state that this node has, from the feed or from leading. It is always durable, and
//! only moves forward within one history.

use stratum_model::Version;
use tokio::sync::watch;

use super::history::{Revision, State};
use crate::watched::Watched;

#[derive(Default)]
pub struct Replica {
    state: Watched<Option<State>>,
    version: watch::Sender<Version>,
}

impl Replica {
    pub fn get(&self) -> Option<State> {
        self.state.read(Clone::clone)
    }

    pub fn version(&self) -> Option<Version> {
        self.state.read(|state| state.as_ref().map(State::version))
    }

    pub fn revision(&self) -> Option<Revision> {
        self.state
            .read(|state| Some(state.as_ref()?.head().revision()))
    }

    /// Makes way for another history.
    pub fn take(&self) -> Option<State> {
        self.state.update(Option::take)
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
