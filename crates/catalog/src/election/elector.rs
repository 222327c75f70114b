//! How one node finds the leader, or becomes it.

use async_trait::async_trait;

use crate::{error::Result, leader::Leadership};

#[async_trait]
pub trait Elector: Send {
    /// Sees who has the lead, and takes it if it is free and `wanted`.
    async fn look(&mut self, wanted: bool) -> Result<Found>;
    /// Keeps the leadership valid as far as it can. Returns once another node has the lead, and
    /// fails if the bucket can no longer be trusted with it.
    async fn keep(&mut self, leadership: &Leadership) -> Result<()>;
    /// Spares the next leader its wait. The leadership must have ended.
    async fn leave(&mut self) -> Result<()>;
}

pub enum Found {
    Nobody,
    /// The address of a node that may well be dead.
    Holder(String),
    Won(Leadership),
}
