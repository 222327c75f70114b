//! The lease as an [`Elector`]: `lease` takes it, and `renewal` keeps it.

use async_trait::async_trait;

use super::{
    elector::{Claim, Elector, Found},
    lease::Lease,
    renewal,
};
use crate::{error::Result, leader::Leadership};

#[async_trait]
impl Elector for Lease {
    async fn look(&mut self, claim: Claim) -> Result<Found> {
        match self.look_once(claim).await? {
            // A leader that has lost only its peers goes on renewing, and may have done so between
            // this node's read and its write. Its next renewal is a second away.
            Found::Holder { holder, .. } if claim == Claim::HeldBy(holder) => {
                self.look_once(claim).await
            }
            found => Ok(found),
        }
    }

    async fn prepare(&mut self) -> bool {
        self.probe().await.is_ok()
    }

    async fn keep(&mut self, leadership: &Leadership) -> Result<()> {
        renewal::keep(self, leadership).await
    }

    async fn leave(&mut self) -> Result<()> {
        // A renewal that was cut short may land between the read and the write, but only once.
        for _ in 0..2 {
            let is_ours = self
                .read()
                .await?
                .is_some_and(|it| it.holder == self.holder && it.successor.is_none());
            if !is_ours || self.write(false).await? {
                break;
            }
        }
        Ok(())
    }
}
