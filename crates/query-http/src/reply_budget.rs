//! JSON replies, within a bound for each and one for all that have yet to be sent.

use std::{io, sync::Arc};

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::{StatusCode, header::CONTENT_TYPE};
use serde::Serialize;
use stratum_http::failure::Failure;
use stratum_query::{FairPool, Holding, Owner, QueryError};
use tokio::time::Instant;

/// A trace of 100,000 spans fits, at 2.5 KB each.
const REPLY_BYTES_MAX: usize = 256 << 20;
/// Larger replies are charged in such steps as they are written. Smaller ones have a pool of their
/// own, so that large ones cannot crowd them out.
const CHARGE_STEP_BYTES: usize = 256 << 10;
const SMALL_POOL_BYTES_MIN: usize = 8 << 20;
/// Such a reply takes little more than its connection's stream does anyway, and is never refused.
const FREE_BYTES_MAX: usize = 8 << 10;

/// The memory for replies that are being written or sent.
#[derive(Clone)]
pub struct ReplyBudget {
    large: Arc<FairPool>,
    small: Arc<FairPool>,
    pub reply_bytes_max: usize,
    /// Whose replies this copy of the budget writes.
    pub owner: Owner,
    /// From then on nobody waits for the reply.
    pub deadline: Option<Instant>,
}

impl ReplyBudget {
    pub fn new(bytes: usize) -> Self {
        Self {
            large: FairPool::new(bytes),
            small: FairPool::new(SMALL_POOL_BYTES_MIN.max(bytes / 2)),
            owner: Owner::default(),
            reply_bytes_max: bytes.min(REPLY_BYTES_MAX),
            deadline: None,
        }
    }

    /// The reply is whole before its status is sent, so a 200 never lacks rows.
    pub fn respond(&self, value: &impl Serialize) -> Result<Response, Failure> {
        self.write(value).map(IntoResponse::into_response)
    }

    /// The same, for a caller that may not be answering HTTP.
    pub fn write(&self, value: &impl Serialize) -> Result<JsonReply, Failure> {
        (self.charged(|reply| Ok(serde_json::to_writer(reply, value)?))).map(JsonReply)
    }

    /// Room for a message that is kept elsewhere. `None` if there is none.
    pub fn reserve(&self, bytes: usize) -> Option<Holding> {
        let owner = self.owner.clone();
        match bytes {
            ..=FREE_BYTES_MAX => Some(self.small.open(owner)),
            CHARGE_STEP_BYTES.. => self.large.try_take(owner, bytes),
            _ => self.small.try_take(owner, bytes),
        }
    }

    /// A copy of a reply that a library has written, which is charged until it is dropped.
    pub(crate) fn copy(&self, bytes: &[u8]) -> Result<Bytes, Failure> {
        self.charged(|reply| io::Write::write_all(reply, bytes))
    }

    fn charged(
        &self,
        write: impl FnOnce(&mut ChargedBody) -> io::Result<()>,
    ) -> Result<Bytes, Failure> {
        let mut reply = ChargedBody {
            budget: self.clone(),
            bytes: Vec::new(),
            steps: 0,
            holding: self.large.open(self.owner.clone()),
            failure: None,
        };
        if let Err(error) = write(&mut reply) {
            return Err(reply.failure.unwrap_or_else(|| Failure::invalid(error)));
        }
        if reply.steps == 0 && reply.bytes.len() > FREE_BYTES_MAX {
            let holding = self
                .small
                .try_take(self.owner.clone(), reply.bytes.capacity());
            reply.holding = holding.ok_or_else(busy)?;
        }
        Ok(Bytes::from_owner(reply))
    }
}

/// An answer as JSON. It is charged to the budget until its bytes are dropped.
#[derive(Debug)]
pub struct JsonReply(pub Bytes);

impl IntoResponse for JsonReply {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, "application/json")], self.0).into_response()
    }
}

fn busy() -> Failure {
    let message = "too many large results are being sent; try again";
    Failure::new(StatusCode::TOO_MANY_REQUESTS, message)
}

struct ChargedBody {
    budget: ReplyBudget,
    bytes: Vec<u8>,
    steps: usize,
    holding: Holding,
    failure: Option<Failure>,
}

impl ChargedBody {
    #[cold]
    fn charge(&mut self, steps: usize) -> Result<(), Failure> {
        // Writing never yields, and the largest reply takes seconds.
        if self.budget.deadline.is_some_and(|it| Instant::now() >= it) {
            return Err(QueryError::Deadline.into());
        }
        if steps * CHARGE_STEP_BYTES >= self.budget.reply_bytes_max {
            let limit = self.budget.reply_bytes_max >> 20;
            let advice = "add a LIMIT, or ask for fewer columns or a shorter time";
            return Err(Failure::invalid(format!(
                "the result is too large, over {limit} MiB of JSON: {advice}"
            )));
        }
        if !self
            .holding
            .try_grow((steps - self.steps) * CHARGE_STEP_BYTES)
        {
            return Err(busy());
        }
        self.steps = steps;
        Ok(())
    }
}

impl io::Write for ChargedBody {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let steps = (self.bytes.len() + bytes.len()) / CHARGE_STEP_BYTES;
        if steps > self.steps
            && let Err(failure) = self.charge(steps)
        {
            self.failure = Some(failure);
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.bytes.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsRef<[u8]> for ChargedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_share_the_budget_until_they_are_sent() {
        let budget = ReplyBudget::new(4 << 20);
        let respond = |bytes: usize| {
            budget
                .respond(&"x".repeat(bytes))
                .map_err(|failure| failure.status.as_u16())
        };
        assert_eq!(respond(5 << 20).err(), Some(400));
        let unsent = respond(3 << 20).unwrap();
        assert_eq!(respond(3 << 20).err(), Some(429));
        assert!(respond(1000).is_ok());
        drop(unsent);
        assert!(respond(3 << 20).is_ok());
    }

    #[test]
    fn one_tenants_unread_replies_are_bounded_and_keep_out_no_other() {
        for bytes in [200_000, 500_000] {
            let (mut budget, text) = (ReplyBudget::new(4 << 20), "x".repeat(bytes));
            let unread = Vec::from_iter((0..200).map_while(|_| budget.respond(&text).ok()));
            assert!(unread.len() * bytes < 10 << 20, "{} are held", unread.len());
            budget.owner.tenant = "another".into();
            assert!(budget.respond(&text).is_ok());
        }
    }

    #[test]
    fn a_large_reply_is_not_written_past_the_deadline() {
        let mut budget = ReplyBudget::new(4 << 20);
        budget.deadline = Some(Instant::now());
        let failure = budget.respond(&vec![0; 1 << 20]).unwrap_err();
        assert_eq!(failure.status, 504);
    }
}
