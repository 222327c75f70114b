//! The requests on their way. Each is tried until the node takes it, and they count in their order.
//!
//! All files wait behind a request that fails, so one that fails for its size or for a service is divided.
//! Only lines of a service that the node forbids are passed over, and those are not forgotten (`forbidden`).

use std::{
    cell::Cell,
    collections::VecDeque,
    io::ErrorKind,
    ops::Range,
    path::PathBuf,
    rc::Rc,
    sync::{Arc, Mutex},
    time::Duration,
};

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest as Request;
use prost::Message;
use stratum_cli::{
    client::{Client, RETRY_PAUSE},
    failure::{Failure, Result},
    say,
};
use tokio::{runtime::Handle, sync::oneshot, time::Instant};

use super::{
    forbidden::{Forbidden, Sample},
    halves,
    reader::Batch,
    set_aside::{self, SetAside},
};
use crate::upload::{Export, REQUESTS_IN_FLIGHT_MAX, Totals};

/// No more is on its way than was answered in so long. Requests share a narrow link, and more of them
/// would all time out together.
const TRANSFER_TIME_MAX: Duration = Duration::from_secs(30);
/// There is room for another request while less is on its way, whatever was answered.
const WINDOW_BYTES_MIN: usize = 1 << 20;
/// Only these words tell the 403 for a service from that for a key.
const FORBIDDEN_SERVICE: &str = "may not write for the service";

/// What the node has said of one file's lines.
#[derive(Clone, Copy)]
pub struct Answered {
    pub lines: u64,
    /// Some lines after this position were forbidden, and could not be set aside.
    pub forbidden_from: Option<u64>,
}

impl Answered {
    pub fn up_to(lines: u64) -> Self {
        Self {
            lines,
            forbidden_from: None,
        }
    }

    /// No line before this position need be sent again.
    pub fn acknowledged(self) -> u64 {
        self.forbidden_from.unwrap_or(self.lines)
    }
}

/// One file's part of a request.
pub struct Share {
    pub answered: Rc<Cell<Answered>>,
    /// The file's position after it.
    pub position: u64,
    /// Their numbers in the request.
    pub records: Range<u64>,
}

pub struct Outbox {
    client: Client,
    runtime: Handle,
    outage: Outage,
    in_flight: VecDeque<InFlight>,
    /// When the latest requests were answered, and their bytes.
    answered: VecDeque<(Instant, usize)>,
    forbidden: Forbidden,
    set_aside: SetAside,
    /// Those of its segments that are to be sent again.
    segments: VecDeque<PathBuf>,
    pub stored: u64,
}

#[derive(Default)]
struct Answer {
    totals: Totals,
    forbidden: Vec<Refused>,
    /// The numbers of the records that have those services.
    forbidden_records: Vec<Range<u64>>,
}

/// Lines of one forbidden service.
struct Refused {
    sample: Sample,
    lines: Export,
}

struct InFlight {
    answer: oneshot::Receiver<Answer>,
    shares: Vec<Share>,
    /// If its lines had been set aside.
    segment: Option<PathBuf>,
    bytes: usize,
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
    pub fn new(client: Client, runtime: Handle, outage: Outage, mut set_aside: SetAside) -> Self {
        Self {
            segments: set_aside.take_segments().into(),
            set_aside,
            client,
            runtime,
            outage,
            in_flight: VecDeque::new(),
            answered: VecDeque::new(),
            forbidden: Forbidden::new(),
            stored: 0,
        }
    }

    pub fn has_room(&self) -> bool {
        let window = WINDOW_BYTES_MIN.max(self.answered.iter().map(|it| it.1).sum());
        !self.forbidden.is_any_allowed()
            && self.in_flight.len() < REQUESTS_IN_FLIGHT_MAX
            && self.in_flight.iter().map(|it| it.bytes).sum::<usize>() < window
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Whether forbidden lines are to be read again now. No request is on its way then.
    /// `is_any_waiting` says whether an open file has such lines.
    pub fn may_resend_forbidden(&mut self, is_any_waiting: bool) -> bool {
        let may = self.forbidden.is_any_allowed() && self.is_empty();
        if may {
            self.segments = self.set_aside.take_segments().into();
        }
        if may || (!is_any_waiting && self.set_aside.is_empty()) {
            self.forbidden = Forbidden::new();
        }
        self.forbidden.probe(&self.client, &self.runtime);
        may
    }

    /// If one is due. One at a time, so that the files have the rest of the room.
    pub fn resend_a_segment(&mut self) {
        let is_free = self.has_room() && self.in_flight.iter().all(|it| it.segment.is_none());
        let Some(segment) = self.segments.pop_front_if(|_| is_free) else {
            return;
        };
        match set_aside::read(&segment) {
            Ok(request) => {
                let (records, request) =
                    (halves::lines_in(&request) as u64, request.encode_to_vec());
                let batch = Batch { request, records };
                self.start(batch, Vec::new(), Some(segment));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.segments.push_back(segment),
            // Another follower has settled it.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => {
                say!("{}: {error}", segment.display());
                self.set_aside.settle(&segment, true);
            }
        }
    }

    pub fn send(&mut self, batch: Batch, shares: Vec<Share>) {
        self.start(batch, shares, None);
    }

    fn start(&mut self, batch: Batch, shares: Vec<Share>, segment: Option<PathBuf>) {
        let (sender, answer) = oneshot::channel();
        self.in_flight.push_back(InFlight {
            answer,
            shares,
            segment,
            bytes: batch.request.len(),
        });
        if batch.records == 0 {
            sender.send(Answer::default()).ok();
            return;
        }
        let export = Export::new(&batch.request, batch.records, false);
        let (client, outage) = (self.client.clone(), self.outage.clone());
        self.runtime.spawn(async move {
            sender.send(deliver(export, &client, &outage).await).ok();
        });
    }

    /// Moves the positions of the oldest requests, as far as those are answered.
    pub fn collect(&mut self) {
        while let Some(request) = self.in_flight.front_mut()
            && let Ok(answer) = request.answer.try_recv()
        {
            // One write for all services.
            let groups = answer
                .forbidden
                .iter()
                .flat_map(|it| it.lines.request().resource_logs);
            let lines = Request {
                resource_logs: groups.collect(),
            };
            let is_own = (request.segment.as_ref()).is_none_or(|it| self.set_aside.is_own(it));
            let is_kept =
                answer.forbidden.is_empty() || (is_own && self.set_aside.keep(&lines).is_ok());
            if let Some(segment) = request.segment.take() {
                self.set_aside.settle(&segment, !is_kept);
            }
            for share in &request.shares {
                let before = share.answered.get();
                let mut forbidden = answer.forbidden_records.iter();
                let waits = !is_kept && forbidden.any(|it| share.records.contains(&it.start));
                share.answered.set(Answered {
                    lines: share.position,
                    forbidden_from: before.forbidden_from.or(waits.then_some(before.lines)),
                });
            }
            self.stored += answer.totals.stored;
            if let Some(refusal) = answer.totals.refusal() {
                say!("{refusal}");
            }
            (answer.forbidden.into_iter()).for_each(|it| self.forbidden.add(it.sample));
            self.answered.push_back((Instant::now(), request.bytes));
            self.in_flight.pop_front();
        }
        self.answered
            .retain(|it| it.0.elapsed() < TRANSFER_TIME_MAX);
    }
}

fn export_of(request: &Request) -> Export {
    Export::new(
        &request.encode_to_vec(),
        halves::lines_in(request) as u64,
        false,
    )
}

/// It never fails: to give up would drop the files that only this process still has open.
async fn deliver(export: Export, client: &Client, outage: &Outage) -> Answer {
    let (mut answer, mut parts) = (Answer::default(), vec![export.clone()]);
    while let Some(part) = parts.pop() {
        let began = Instant::now();
        let halves = match part.send(client).await {
            Ok(totals) => {
                outage.report(None);
                answer.totals.add(totals);
                continue;
            }
            Err(Failure::Denied(why)) if why.contains(FORBIDDEN_SERVICE) => {
                let halves = halves::by_service(part.request());
                if halves.is_none() {
                    answer.totals.add(part.refused(why));
                    let [first, _] = halves::split_at(part.request(), 1);
                    let sample = Sample {
                        service: first
                            .resource_logs
                            .first()
                            .map_or("", halves::service_of)
                            .to_owned(),
                        line: export_of(&first),
                    };
                    answer.forbidden.push(Refused {
                        sample,
                        lines: part,
                    });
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
            Some(halves) => parts.extend(halves.iter().rev().map(export_of)),
            None => parts.push(part),
        }
    }
    if !answer.forbidden.is_empty() {
        let is_forbidden = |service: &str| {
            answer
                .forbidden
                .iter()
                .any(|it| it.sample.service == service)
        };
        answer.forbidden_records = halves::lines_of(&export.request(), is_forbidden);
    }
    answer
}

#[cfg(test)]
mod tests;
