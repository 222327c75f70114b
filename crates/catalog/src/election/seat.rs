//! The leader's seat, as one node sees it.

use async_trait::async_trait;

use crate::{error::Result, leader::Tenure};

#[async_trait]
pub trait Seat: Send {
    /// Sees who has the seat, and takes it if it is free and `wanted`.
    async fn look(&mut self, wanted: bool) -> Result<Found>;
    /// Keeps the tenure valid as far as it can. Returns once another node has the seat.
    async fn keep(&mut self, tenure: &Tenure);
    /// Spares the next leader its wait. The tenure must have ended.
    async fn leave(&mut self) -> Result<()>;
}

pub enum Found {
    Nobody,
    /// The address of a node that may well be dead.
    Holder(String),
    Won(Tenure),
}
