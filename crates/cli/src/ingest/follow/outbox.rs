//! The requests on their way. Each is tried until the node takes it, and they count in their order.
//!
//! All files wait behind a request that fails, so one that fails for its size or for a service is divided.
//! Only lines of a service that the node forbids are given up.

use std::{
    cell::Cell,
    collections::VecDeque,
    rc::Rc,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use prost::Message;
use tokio::{runtime::Handle, time::Instant};

use super::{halves, reader::Batch};
use crate::{
    client::{Client, RETRY_PAUSE},
    failure::{Failure, Result},
    ingest::upload::{Export, REQUESTS_IN_FLIGHT_MAX, Totals},
};

/// No more is on its way than was answered in so long. Requests share a narrow link, and more of them
/// would all time out together.
const TRANSFER_TIME_MAX: Duration = Duration::from_secs(30);
/// There is room for another request while less is on its way, whatever was answered.
const WINDOW_BYTES_MIN: usize = 1 << 20;
/// Only these words tell the 403 for a service from that for a key.
const FORBIDDEN_SERVICE: &str = "may not write for the service";

/// For each file with lines in a request: its acknowledged position, and what that becomes.
pub type Positions = Vec<(Rc<Cell<u64>>, u64)>;

pub struct Outbox {
    client: Client,
    runtime: Handle,
    outage: Outage,
    in_flight: VecDeque<InFlight>,
    /// When the latest requests were answered, and their bytes.
    answered: VecDeque<(Instant, usize)>,
    pub stored: u64,
}

struct InFlight {
    answer: Arc<OnceLock<Totals>>,
    positions: Positions,
    bytes: usize,
    sent_at: Instant,
}

/// The failure that was last reported, while it lasts.
#[derive(Clone, Default)]
pub struct Outage(Arc<Mutex<Option<String>>>);

impl Outage {
    /// Tries until `attempt` succeeds, or fails in a way that `is_final`.
    pub async fn outlast<T, F: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> F,
        is_final: impl Fn(&Failure) -> bool,
    ) -> Result<T> {
        loop {
            let outcome = attempt().await;
            let failure = match &outcome {
                Err(failure) if is_final(failure) => return outcome,
                outcome => outcome.as_ref().err().map(Failure::to_string),
            };
            self.report(failure);
            if outcome.is_ok() {
                return outcome;
            }
            drop(outcome);
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    fn report(&self, failure: Option<String>) {
        let mut last = self.0.lock().expect("no holder panics");
        match &failure {
            _ if *last == failure => {}
            Some(failure) => say!("{failure}. Trying again until it works"),
            None => say!("The node takes lines again"),
        }
        *last = failure;
    }
}

impl Outbox {
    pub fn new(client: Client, runtime: Handle, outage: Outage) -> Self {
        Self {
            client,
            runtime,
            outage,
            in_flight: VecDeque::new(),
            answered: VecDeque::new(),
            stored: 0,
        }
    }

    pub fn has_room(&self) -> bool {
        let window = WINDOW_BYTES_MIN.max(self.answered.iter().map(|it| it.1).sum());
        self.in_flight.len() < REQUESTS_IN_FLIGHT_MAX
            && self.in_flight.iter().map(|it| it.bytes).sum::<usize>() < window
    }

    /// Whether the oldest request has had time to fail and be tried again.
    pub fn is_stalled(&self) -> bool {
        (self.in_flight.front()).is_some_and(|it| it.sent_at.elapsed() > RETRY_PAUSE)
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn send(&mut self, batch: Batch, positions: Positions) {
        let answer = Arc::new(OnceLock::new());
        self.in_flight.push_back(InFlight {
            answer: answer.clone(),
            positions,
            bytes: batch.request.len(),
            sent_at: Instant::now(),
        });
        if batch.records == 0 {
            answer.get_or_init(Totals::default);
            return;
        }
        let export = Export::new(&batch.request, batch.records, false);
        let (client, outage) = (self.client.clone(), self.outage.clone());
        self.runtime.spawn(async move {
            answer.set(deliver(export, &client, &outage).await).ok();
        });
    }

    /// Moves the positions of the oldest requests, as far as those are answered.
    pub fn collect(&mut self) {
        while let Some(InFlight {
            answer,
            positions,
            bytes,
            ..
        }) = self.in_flight.front()
            && let Some(totals) = answer.get()
        {
            (positions.iter()).for_each(|(acknowledged, lines)| acknowledged.set(*lines));
            self.stored += totals.stored;
            if let Some(refusal) = totals.refusal() {
                say!("{refusal}");
            }
            self.answered.push_back((Instant::now(), *bytes));
            self.in_flight.pop_front();
        }
        self.answered
            .retain(|it| it.0.elapsed() < TRANSFER_TIME_MAX);
    }
}

/// It never fails: to give up would drop the files that only this process still has open.
async fn deliver(export: Export, client: &Client, outage: &Outage) -> Totals {
    let (mut totals, mut parts) = (Totals::default(), vec![export]);
    while let Some(part) = parts.pop() {
        let began = Instant::now();
        let halves = match part.send(client).await {
            Ok(answer) => {
                outage.report(None);
                totals.add(answer);
                continue;
            }
            Err(Failure::Denied(why)) if why.contains(FORBIDDEN_SERVICE) => {
                let halves = halves::by_service(part.request());
                if halves.is_none() {
                    totals.add(part.refused(why));
                    continue;
                }
                halves
            }
            Err(failure) => {
                let may_be_too_large = match failure {
                    Failure::Denied(_) => false,
                    Failure::Unavailable(_) => began.elapsed() >= TRANSFER_TIME_MAX,
                    _ => true,
                };
                outage.report(Some(failure.to_string()));
                tokio::time::sleep(RETRY_PAUSE).await;
                may_be_too_large
                    .then(|| part.request())
                    .and_then(halves::by_line)
            }
        };
        match halves {
            Some(halves) => parts.extend(
                halves
                    .iter()
                    .rev()
                    .map(|it| Export::new(&it.encode_to_vec(), halves::lines_in(it) as u64, false)),
            ),
            None => parts.push(part),
        }
    }
    totals
}

#[cfg(test)]
mod tests;
