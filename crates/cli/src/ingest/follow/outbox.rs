//! The requests on their way. Each is tried until the node takes it, and they count in their order.

use std::{
    cell::Cell,
    collections::VecDeque,
    rc::Rc,
    sync::{Arc, Mutex, OnceLock},
};

use tokio::runtime::Handle;

use super::reader::Batch;
use crate::{
    client::{Client, RETRY_PAUSE},
    failure::{Failure, Result},
    ingest::upload::{Export, REQUESTS_IN_FLIGHT_MAX, Totals},
};

/// For each file with lines in a request: its acknowledged position, and what that becomes.
pub type Positions = Vec<(Rc<Cell<u64>>, u64)>;

pub struct Outbox {
    client: Client,
    runtime: Handle,
    outage: Outage,
    in_flight: VecDeque<(Arc<OnceLock<Totals>>, Positions)>,
    pub stored: u64,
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
            stored: 0,
        }
    }

    pub fn has_room(&self) -> bool {
        self.in_flight.len() < REQUESTS_IN_FLIGHT_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn send(&mut self, batch: Batch, positions: Positions) {
        let answer = Arc::new(OnceLock::new());
        self.in_flight.push_back((answer.clone(), positions));
        if batch.records == 0 {
            answer.get_or_init(Totals::default);
            return;
        }
        let export = Export::new(&batch.request, batch.records, false);
        let (client, outage) = (self.client.clone(), self.outage.clone());
        self.runtime.spawn(async move {
            // To give up would drop the files that only this process still has open.
            if let Ok(totals) = outage.outlast(|| export.send(&client), |_| false).await {
                answer.set(totals).ok();
            }
        });
    }

    /// Moves the positions of the oldest requests, as far as those are answered.
    pub fn collect(&mut self) {
        while let Some((answer, positions)) = self.in_flight.front()
            && let Some(totals) = answer.get()
        {
            (positions.iter()).for_each(|(acknowledged, lines)| acknowledged.set(*lines));
            self.stored += totals.stored;
            if let Some(refusal) = totals.refusal() {
                say!("{refusal}");
            }
            self.in_flight.pop_front();
        }
    }
}
