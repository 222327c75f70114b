//! Syslog over TCP.
//!
//! It has no acks, so the node is its own sender: it takes what a connection has sent so far, writes that under a
//! random idempotency key, and tries again until it is stored. Meanwhile it reads no more, so that TCP holds the
//! true sender up.
//!
//! A connection has a *place*, which stands for the memory of one write, only while it has bytes that are not
//! stored. So idle senders hold up nobody.
//!
//! Invariant: a message that was read is lost only if the node ends before it can store it, or if
//! the key may not write its service. No message holds up another.

mod decode;
mod frames;

use std::{pin::pin, sync::Arc, time::Duration};

use axum::body::Body;
use http::{
    HeaderValue, Request,
    header::{AUTHORIZATION, InvalidHeaderValue},
};
use nix::sys::{
    resource::{Resource, getrlimit},
    socket::{setsockopt, sockopt::KeepAlive},
};
use stratum_ingest::Intake;
use stratum_logparse::LINE_BYTES_MAX;
use stratum_model::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    select,
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{
    decode::decode,
    frames::{Frame, Frames, Sequel},
};
use super::export::{self, Packing};
use crate::{AppState, access::Scope, failure::Failure};

/// Connections may have one in so many of the files that the process may open.
const FILES_PER_CONNECTION: u64 = 16;
/// A busy connection's share of the node's memory: four times what it reads for one write.
const MEMORY_BYTES_PER_CONNECTION: u64 = 4 * LINE_BYTES_MAX as u64;
/// A write begins once a connection has been silent for so long, or has sent for ten times as long.
const PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// Of one write, so that its list of them fits a place too. Only messages under 64 bytes reach it.
const FRAMES_MAX: usize = LINE_BYTES_MAX / 64;

/// Takes syslog for a node.
#[derive(Clone)]
pub struct Syslog {
    node: AppState,
    authorization: Option<HeaderValue>,
}

impl Syslog {
    /// Messages have no keys. They are written with this `key`, and so have its tenant and its limits.
    pub fn new(node: AppState, key: Option<&str>) -> Result<Self, InvalidHeaderValue> {
        let authorization = key.map(|it| format!("Bearer {it}").parse()).transpose()?;
        Ok(Self {
            node,
            authorization,
        })
    }

    /// After `stop`, it ends once all that has arrived is stored.
    pub async fn serve(self, listener: TcpListener, memory_bytes: u64, stop: CancellationToken) {
        let busy_max = memory_bytes / MEMORY_BYTES_PER_CONNECTION;
        let (files_max, _) = getrlimit(Resource::RLIMIT_NOFILE).unwrap_or_default();
        // An idle connection's task takes some KiB.
        let open_max = (files_max / FILES_PER_CONNECTION).clamp(busy_max, 8 * busy_max);
        let [places, sockets] =
            [busy_max, open_max].map(|it| Arc::new(Semaphore::new(it as usize)));
        let connections = TaskTracker::new();
        let mut closing = pin!(async {
            stop.cancelled().await;
            sleep(PAUSE).await;
        });
        while let Ok(socket) = sockets.clone().acquire_owned().await {
            // Connections that wait are taken even after `stop`: the kernel has accepted their messages.
            let accepted = select! {
                biased;
                accepted = listener.accept() => accepted,
                () = &mut closing => break,
            };
            let Ok((stream, _)) = accepted else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            // Or a peer that has vanished would keep its socket for ever.
            setsockopt(&stream, KeepAlive, &true).ok();
            let (this, places, stop) = (self.clone(), places.clone(), stop.clone());
            connections.spawn(async move {
                this.receive(stream, &places, stop).await;
                drop(socket);
            });
        }
        drop(listener);
        connections.close();
        connections.wait().await;
    }

    async fn receive(self, mut stream: TcpStream, places: &Semaphore, stop: CancellationToken) {
        let (mut frames, mut place) = (Frames::default(), None);
        loop {
            select! {
                _ = stream.readable() => {}
                () = stop.cancelled() => {}
            }
            if place.is_none() {
                place = places.acquire().await.ok();
            }
            let is_stopping = stop.is_cancelled();
            if is_stopping {
                // A sender that looks for this goes to another node, and does not write into the void.
                stream.shutdown().await.ok();
            }
            let (began, mut sequel) = (Instant::now(), Sequel::More);
            while sequel == Sequel::More
                && frames.buffer.len() < LINE_BYTES_MAX
                && began.elapsed() < 10 * PAUSE
            {
                match timeout(PAUSE, stream.read_buf(&mut frames.buffer)).await {
                    Ok(Ok(1..)) => {}
                    Ok(Ok(0) | Err(_)) => sequel = Sequel::End,
                    Err(_) if is_stopping => sequel = Sequel::End,
                    Err(_) => sequel = Sequel::Pause,
                }
            }
            if sequel == Sequel::End {
                break;
            }
            self.store(&mut frames, sequel).await;
            if frames.buffer.is_empty() {
                (frames.buffer, place) = Default::default();
            }
        }
        // Before the last write, during which the kernel would accept what nobody reads.
        drop(stream);
        self.store(&mut frames, Sequel::End).await;
    }

    async fn store(&self, frames: &mut Frames, sequel: Sequel) {
        loop {
            let write = std::iter::from_fn(|| frames.next(sequel)).take(FRAMES_MAX);
            let write: Arc<[Frame]> = write.collect();
            if write.is_empty() {
                return;
            }
            self.store_in_one_write(write).await;
        }
    }

    async fn store_in_one_write(&self, frames: Arc<[Frame]>) {
        let key = format!("{:032x}", rand::random::<u128>());
        let began = std::time::Instant::now();
        let mut has_warned = false;
        while let Err(failure) = self.try_to_store(frames.clone(), &key).await {
            if !failure.retryable && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    reason = failure.message,
                    "cannot store syslog, so its sender is held up"
                );
            }
            // Whatever the reason, its sender waits as if it had been told to retry.
            crate::outcome::count("syslog", 503, began);
            sleep(RETRY_PAUSE).await;
        }
        crate::outcome::count("syslog", 200, began);
    }

    async fn try_to_store(&self, frames: Arc<[Frame]>, key: &str) -> Result<(), Failure> {
        let request = Request::builder().header("idempotency-key", key);
        let request = (self.authorization.iter())
            .fold(request, |request, it| request.header(AUTHORIZATION, it));
        let (head, ()) = request.body(()).map_err(Failure::invalid)?.into_parts();
        let principal = self
            .node
            .gate()
            .identify(&head.headers, &[Scope::Write])
            .await?;
        principal.require(&[Scope::Write])?;
        // As a body they are charged to the tenant's limits, and to the node's memory.
        let body = Body::from(Vec::from_iter(frames.iter().map(|it| &it.text[..])).concat());
        let key = key.to_owned();
        let decoder = move |_, intake: &mut Intake| decode(&frames, &key, intake);
        let input = Ok((Packing::of_http(&head.headers)?, decoder));
        export::export(&self.node, principal, Signal::Logs, input, &head, body)
            .await
            .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::{ready_node, rows};

    /// A sender's connection, on which it has written a message.
    async fn sender_to(listener: &TcpListener) -> TcpStream {
        let mut sender = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        sender.write_all(b"<14>up\n").await.unwrap();
        sender
    }

    fn stopped() -> CancellationToken {
        let stop = CancellationToken::new();
        stop.cancel();
        stop
    }

    #[tokio::test]
    async fn connections_that_wait_for_a_place_are_read_after_a_stop() {
        let (node, listener) = (
            ready_node().await,
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
        );
        for _ in 0..3 {
            sender_to(&listener).await;
        }
        let syslog = Syslog::new(node.clone(), None).unwrap();
        syslog
            .serve(listener, MEMORY_BYTES_PER_CONNECTION, stopped())
            .await;
        assert_eq!(rows(&node, "SELECT count(*) FROM logs").await[0][0], 3);
    }

    #[tokio::test]
    async fn idle_connections_hold_up_no_other() {
        let node = ready_node().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _senders = [sender_to(&listener).await, sender_to(&listener).await];
        let syslog = Syslog::new(node.clone(), None).unwrap();
        let serving = syslog.serve(
            listener,
            MEMORY_BYTES_PER_CONNECTION,
            CancellationToken::new(),
        );
        let stored = async {
            while rows(&node, "SELECT count(*) FROM logs").await[0][0] != 2 {
                sleep(PAUSE).await;
            }
        };
        select! {
            () = serving => panic!("it was not stopped"),
            outcome = timeout(Duration::from_secs(300), stored) => outcome.expect("both are stored"),
        }
    }

    #[tokio::test]
    async fn a_sender_is_cut_off_once_nothing_more_is_read() {
        let (node, listener) = (
            ready_node().await,
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
        );
        // So the last write never ends.
        node.ingester().unwrap().drain().await;
        let mut sender = sender_to(&listener).await;
        let (stream, _) = listener.accept().await.unwrap();
        let places = Semaphore::new(1);
        let receiving = Syslog::new(node, None)
            .unwrap()
            .receive(stream, &places, stopped());
        let sending = async {
            sleep(20 * PAUSE).await;
            while sender.write_all(b"<14>up\n").await.is_ok() {
                sleep(20 * PAUSE).await;
            }
        };
        select! {
            biased;
            () = receiving => panic!("the node cannot store"),
            outcome = timeout(Duration::from_secs(60), sending) => outcome.expect("a write fails"),
        }
    }
}
