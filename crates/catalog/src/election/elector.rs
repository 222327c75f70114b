//! How one node finds the leader, or becomes it.

use async_trait::async_trait;

use crate::{error::Result, leader::Leadership};

#[async_trait]
pub trait Elector: Send {
    /// Sees who has the lead, and takes it if the `claim` allows.
    async fn look(&mut self, claim: Claim) -> Result<Found>;
    /// Does ahead of time what taking the lead would otherwise wait for. Returns whether it could.
    async fn prepare(&mut self) -> bool {
        true
    }
    /// Keeps the leadership valid as far as it can. Returns once another node has the lead, and
    /// fails if the bucket can no longer be trusted with it.
    async fn keep(&mut self, leadership: &Leadership) -> Result<()>;
    /// Spares the next leader its wait. The leadership must have ended.
    async fn leave(&mut self) -> Result<()>;
}

/// Which lead a node would take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    Nothing,
    /// One that its holder has left, or has stopped renewing.
    Free,
    /// That too, or at once that of this holder, which its followers have lost.
    HeldBy(u64),
}

pub enum Found {
    Nobody,
    /// A node that may well be dead, unless its lease has changed since the last look.
    Holder {
        address: String,
        holder: u64,
        has_changed: bool,
    },
    Won(Box<Leadership>),
}
