//! A [`Locator`] whose steps go on while files are opened and waves are read.

use std::pin::Pin;

use futures::{
    FutureExt,
    future::{BoxFuture, MaybeDone, maybe_done},
};

use super::locate::{Locator, Narrowing, Unknown};
use crate::Result;

type Step<'a> = BoxFuture<'a, Result<(Locator<'a>, Option<Narrowing>)>>;

pub(super) struct Counting<'a> {
    /// As of its last finished step.
    pub locator: Locator<'a>,
    step: Option<MaybeDone<Step<'a>>>,
}

impl<'a> Counting<'a> {
    pub fn new(locator: Locator<'a>) -> Self {
        Self {
            locator,
            step: None,
        }
    }

    pub fn start(&mut self, unknown: Unknown) {
        let mut locator = self.locator.clone();
        let step = async move { locator.step(unknown).await.map(|it| (locator, it)) };
        self.step = Some(maybe_done(step.boxed()));
    }

    pub fn is_under_way(&self) -> bool {
        self.step.is_some()
    }

    /// Whether [`Self::finish`] has a step's outcome at once.
    pub fn is_ready(&self) -> bool {
        matches!(self.step, Some(MaybeDone::Done(_)))
    }

    pub async fn beside<T>(&mut self, work: impl Future<Output = T>) -> T {
        let count = async {
            if let Some(step) = &mut self.step {
                step.await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = count => never,
        }
    }

    /// Drops the step, and takes no other.
    pub fn abandon(&mut self) {
        self.step = None;
        self.locator.give_up();
    }

    /// `None` if no step is under way, or it has learnt nothing.
    pub async fn finish(&mut self) -> Result<Option<Narrowing>> {
        let Some(mut step) = self.step.take() else {
            return Ok(None);
        };
        (&mut step).await;
        let (locator, narrowing) = Pin::new(&mut step).take_output().expect("it is done")?;
        self.locator = locator;
        Ok(narrowing)
    }
}
