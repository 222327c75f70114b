//! JSON replies, within a bound for each and one for all that have yet to be sent.

use std::{io, sync::Arc};

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::{StatusCode, header::CONTENT_TYPE};
use serde::Serialize;
use stratum_query::QueryError;
use tokio::{sync::Semaphore, time::Instant};

use crate::failure::Failure;

/// A trace of 100,000 spans fits, at 2.5 KB each.
const REPLY_BYTES_MAX: usize = 256 << 20;
/// Smaller replies are not charged, so that large ones cannot crowd them out.
const CHARGE_STEP_BYTES: usize = 256 << 10;

/// The memory for replies that are being written or sent.
#[derive(Clone)]
pub struct ReplyBudget {
    free_steps: Arc<Semaphore>,
    reply_bytes_max: usize,
    /// From then on nobody waits for the reply.
    pub deadline: Option<Instant>,
}

impl ReplyBudget {
    pub fn new(bytes: usize) -> Self {
        let free_steps = Arc::new(Semaphore::new(bytes.div_ceil(CHARGE_STEP_BYTES)));
        Self {
            free_steps,
            reply_bytes_max: bytes.min(REPLY_BYTES_MAX),
            deadline: None,
        }
    }

    /// The reply is whole before its status is sent, so a 200 never lacks rows.
    pub fn respond(&self, value: &impl Serialize) -> Result<Response, Failure> {
        let mut reply = ChargedBody {
            budget: self.clone(),
            bytes: Vec::new(),
            steps: 0,
            failure: None,
        };
        match serde_json::to_writer(&mut reply, value) {
            Ok(()) => Ok((
                [(CONTENT_TYPE, "application/json")],
                Bytes::from_owner(reply),
            )
                .into_response()),
            Err(error) => Err(reply
                .failure
                .take()
                .unwrap_or_else(|| Failure::invalid(error))),
        }
    }
}

struct ChargedBody {
    budget: ReplyBudget,
    bytes: Vec<u8>,
    steps: usize,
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
        let busy = |_| {
            Failure::new(
                StatusCode::TOO_MANY_REQUESTS,
                "too many large results are being sent; try again",
            )
        };
        self.budget
            .free_steps
            .try_acquire_many((steps - self.steps) as u32)
            .map_err(busy)?
            .forget();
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

impl Drop for ChargedBody {
    fn drop(&mut self) {
        self.budget.free_steps.add_permits(self.steps);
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
    fn a_large_reply_is_not_written_past_the_deadline() {
        let mut budget = ReplyBudget::new(4 << 20);
        budget.deadline = Some(Instant::now());
        let failure = budget.respond(&vec![0; 1 << 20]).unwrap_err();
        assert_eq!(failure.status, 504);
    }
}
