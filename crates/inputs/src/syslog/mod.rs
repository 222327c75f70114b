//! Syslog over TCP.
//!
//! It has no acks, so the node is its own sender: it takes what a connection has sent so far, writes that under a
//! random idempotency key, and tries again until it is stored. Meanwhile it reads no more, so that TCP holds the
//! true sender up.
//!
//! What is still not stored near the end of a stop is left in the bucket, for another node (`unstored`). If the
//! bucket is away too, it is left on the disk, for the next start (`spool`).
//!
//! Invariant: a message that was read is lost only if the node is killed, or stops while the bucket is away and
//! loses its disk, or if the key may not write its service. No message holds up another.

mod decode;
mod frames;
mod masked;
mod room;
mod spool;
mod unstored;

use std::{os::fd::AsRawFd, path::Path, pin::pin, sync::Arc, time::Duration};

use axum::body::Body;
use futures::FutureExt;
use http::{
    HeaderMap, HeaderValue, Request, StatusCode,
    header::{AUTHORIZATION, InvalidHeaderValue},
};
use nix::sys::{
    resource::{Resource, getrlimit},
    socket::{Shutdown, setsockopt, shutdown, sockopt::KeepAlive},
};
use parking_lot::Mutex;
use stratum_http::{
    Node,
    access::{Principal, Scope, Services},
    failure::Failure,
};
use stratum_ingest::Intake;
use stratum_logparse::LINE_BYTES_MAX;
use stratum_model::{Rejection, Signal, Tenant};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    select,
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{
    decode::decode,
    frames::{Frame, Frames, Sequel},
    room::{Hold, MEMORY_BYTES_PER_CONNECTION, Room},
    spool::Spool,
};
use super::export::{self, Packing};

/// Connections may have one in so many of the files that the process may open, as those of HTTP may.
const FILES_PER_CONNECTION: u64 = 4;
/// A write begins once a connection has been silent for so long, or has sent for ten times as long.
const PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// After a stop, a connection ends once it is silent for so long. A delayed ack can hold a sender up for 200 ms.
const LAST_SILENCE: Duration = Duration::from_millis(500);
/// Or else after so long, which leaves half of a stop's time to store what has arrived.
const CUT_OFF_TIME: Duration = Duration::from_secs(6);
/// Of one write, so that its list of them fits a place too. Only messages under 64 bytes reach it.
const FRAMES_MAX: usize = LINE_BYTES_MAX / 64;
/// During a stop, a write that takes so long has all be left in the bucket, so that reading goes on before the cut-off.
const STUCK_WRITE_TIME: Duration = Duration::from_secs(3);
/// They are anyway after so long, which leaves that a third of the stop's time.
const LAST_WRITES_TIME: Duration = Duration::from_secs(8);

/// For whom a write is made, and the services that it may have.
type Author = (Tenant, Services);

/// Takes syslog for a node.
#[derive(Clone)]
pub struct Syslog {
    node: Node,
    authorization: Option<HeaderValue>,
    /// By the key, when it was last good.
    last_author: Arc<Mutex<Option<Author>>>,
    stopping: CancellationToken,
    /// Once it is cancelled, writes are left in the bucket.
    out_of_time: CancellationToken,
    /// Once it is cancelled, they are left in the spool.
    bucket_is_away: CancellationToken,
    spool: Option<Spool>,
}

impl Syslog {
    /// Messages have no keys. They are written with this `key`, and so have its tenant and its limits.
    pub fn new(node: Node, key: Option<&str>) -> Result<Self, InvalidHeaderValue> {
        let authorization = key.map(|it| format!("Bearer {it}").parse()).transpose()?;
        Ok(Self {
            node,
            authorization,
            last_author: Arc::default(),
            stopping: CancellationToken::new(),
            out_of_time: CancellationToken::new(),
            bucket_is_away: CancellationToken::new(),
            spool: None,
        })
    }

    /// For what a stop can leave nowhere else. No other store's node may be given that `folder`.
    pub fn with_spool(self, folder: &Path) -> Self {
        let spool = Some(Spool(folder.into()));
        Self { spool, ..self }
    }

    /// The port must stay closed until the key is good, and its tenant's masking is known. What was read could otherwise be
    /// left for nobody, or unmasked. What was left earlier has its tenant, and is stored meanwhile.
    pub async fn until_port_may_open(&self) {
        let known = async {
            let tenant = self.until_identified().await;
            while let Ok(catalog) = self.node.catalog() {
                catalog.ready().await;
                if catalog.write_rules(&tenant).await.is_ok() {
                    break;
                }
                sleep(RETRY_PAUSE).await;
            }
        };
        select! {
            biased;
            () = known => {}
            () = self.store_what_others_left() => {}
        }
    }

    async fn until_identified(&self) -> Tenant {
        let mut has_warned = false;
        loop {
            let failure = match self.identify().await {
                Ok(principal) => return principal.tenant,
                Err(failure) => failure,
            };
            if !std::mem::replace(&mut has_warned, true) {
                tracing::error!(
                    reason = failure.message,
                    "the port for syslog stays closed until --syslog-key is good"
                );
            }
            // Its senders wait, as for a write that is refused, and the same alert is to say so.
            stratum_http::outcome::count("syslog", 503, std::time::Instant::now());
            sleep(RETRY_PAUSE).await;
        }
    }

    /// After `stop`, it ends once all that has arrived is stored, or left in the bucket.
    pub async fn serve(
        self,
        listener: TcpListener,
        memory_bytes: u64,
        spill_dir: impl AsRef<Path>,
        stop: CancellationToken,
    ) {
        let room = Arc::new(Room::within(memory_bytes, spill_dir.as_ref()));
        let beside = async {
            stop.run_until_cancelled(self.store_what_others_left())
                .await;
            self.stopping.cancel();
            sleep(LAST_WRITES_TIME).await;
            self.out_of_time.cancel();
            std::future::pending().await
        };
        select! {
            () = beside => {}
            () = self.accept(listener, memory_bytes, room, &stop) => {}
        }
        // The disk may go with the node.
        while self.bucket_is_away.is_cancelled() && !self.empty_spool().await {
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn accept(
        &self,
        listener: TcpListener,
        memory_bytes: u64,
        room: Arc<Room>,
        stop: &CancellationToken,
    ) {
        let busy_max = memory_bytes / MEMORY_BYTES_PER_CONNECTION;
        let (files_max, _) = getrlimit(Resource::RLIMIT_NOFILE).unwrap_or((u64::MAX, 0));
        let open_max = open_max(busy_max, files_max);
        if open_max < busy_max {
            tracing::warn!(
                "the limit on open files leaves room for only {open_max} senders of syslog: raise `ulimit -n` for more"
            );
        }
        let sockets = Arc::new(Semaphore::new(open_max as usize));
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
            let (this, room, stop) = (self.clone(), room.clone(), stop.clone());
            connections.spawn(async move {
                this.receive(stream, &room, stop).await;
                drop(socket);
            });
        }
        drop(listener);
        connections.close();
        connections.wait().await;
    }

    async fn receive(self, mut stream: TcpStream, room: &Room, stop: CancellationToken) {
        let socket = stream.as_raw_fd();
        // Beside the reading, which may wait for a write or a place until the node ends.
        let turning_away = async {
            stop.cancelled().await;
            // A sender that looks for this goes to another node, and does not write into the void.
            shutdown(socket, Shutdown::Write).ok();
            sleep(CUT_OFF_TIME).await;
            // The kernel resets any other at its next write. What it has accepted can still be read.
            shutdown(socket, Shutdown::Both).ok();
            std::future::pending().await
        };
        select! {
            biased;
            () = turning_away => {}
            () = self.read(&mut stream, room, &stop) => {}
        }
    }

    async fn read(&self, stream: &mut TcpStream, room: &Room, stop: &CancellationToken) {
        let (mut frames, mut hold) = (Frames::default(), Hold::Nothing);
        let (mut has_paused, mut stopped_at) = (true, None);
        let end = loop {
            let is_over = has_paused
                && select! {
                    _ = stream.readable() => false,
                    () = stop.cancelled().then(|()| sleep(LAST_SILENCE)) => true,
                    () = sleep(RETRY_PAUSE), if hold.is_place() && !stop.is_cancelled() => false,
                };
            hold = match room.enter(hold, &mut frames.buffer).await {
                Ok(place) => place,
                Err(error) => {
                    return tracing::warn!(%error, "cannot read half a message of syslog back from --cache-dir, so its connection is closed");
                }
            };
            let (began, mut sequel) = (Instant::now(), Sequel::More);
            while sequel == Sequel::More
                && frames.buffer.len() < LINE_BYTES_MAX
                && began.elapsed() < 10 * PAUSE
            {
                match timeout(PAUSE, stream.read_buf(&mut frames.buffer)).await {
                    Ok(Ok(1..)) => {}
                    Ok(Ok(0)) if !stop.is_cancelled() => sequel = Sequel::End,
                    Ok(Ok(0) | Err(_)) => sequel = Sequel::CutOff,
                    Err(_) if is_over => sequel = Sequel::CutOff,
                    Err(_) => sequel = Sequel::Pause,
                }
            }
            if sequel.is_last() {
                break sequel;
            }
            stopped_at = stopped_at.or(stop.is_cancelled().then_some(began));
            if stopped_at.is_some_and(|it| it.elapsed() >= CUT_OFF_TIME / 2)
                && frames.buffer.len() < LINE_BYTES_MAX
            {
                // The best moment to cut it off: while bytes are unread, a sender's kernel holds others back.
                shutdown(stream.as_raw_fd(), Shutdown::Both).ok();
            }
            has_paused = sequel == Sequel::Pause;
            self.store(&mut frames, sequel).await;
            hold = room.leave(hold, &mut frames.buffer).await;
        };
        // Before the last write, during which the kernel would accept what nobody reads.
        shutdown(stream.as_raw_fd(), Shutdown::Both).ok();
        self.store(&mut frames, end).await;
    }

    async fn store(&self, frames: &mut Frames, sequel: Sequel) {
        loop {
            let write = std::iter::from_fn(|| frames.next(sequel)).take(FRAMES_MAX);
            let write: Arc<[Frame]> = write.collect();
            if write.is_empty() {
                return;
            }
            let key = format!("{:032x}", rand::random::<u128>());
            store_by_halves(write, &key, |part, key| self.store_or_leave(part, key)).await;
        }
    }

    async fn store_or_leave(&self, frames: Arc<[Frame]>, key: String) -> Result<(), Failure> {
        let leaving = async {
            let stuck = self.stopping.cancelled().then(|()| sleep(STUCK_WRITE_TIME));
            self.out_of_time.run_until_cancelled(stuck).await;
            self.out_of_time.cancel();
            self.leave(&frames, &key).await;
        };
        select! {
            outcome = self.store_in_one_write(frames.clone(), &key, None) => outcome,
            () = leaving => Ok(()),
        }
    }

    /// Fails only if they are too large for one. Without an `author`, the node's own key counts.
    async fn store_in_one_write(
        &self,
        frames: Arc<[Frame]>,
        key: &str,
        author: Option<&Author>,
    ) -> Result<(), Failure> {
        let began = std::time::Instant::now();
        let mut has_warned = false;
        while let Err(failure) = self.try_to_store(frames.clone(), key, author).await {
            if failure.status == StatusCode::PAYLOAD_TOO_LARGE {
                return Err(failure);
            }
            if !failure.retryable && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    reason = failure.message,
                    "cannot store syslog, so its sender is held up"
                );
            }
            // Whatever the reason, its sender waits as if it had been told to retry.
            stratum_http::outcome::count("syslog", 503, began);
            sleep(RETRY_PAUSE).await;
        }
        stratum_http::outcome::count("syslog", 200, began);
        Ok(())
    }

    async fn identify(&self) -> Result<Principal, Failure> {
        let headers =
            HeaderMap::from_iter(self.authorization.clone().map(|it| (AUTHORIZATION, it)));
        let principal = self.node.gate().identify(&headers, &[Scope::Write]).await?;
        principal.require(&[Scope::Write])?;
        *self.last_author.lock() = Some((principal.tenant.clone(), principal.services.clone()));
        Ok(principal)
    }

    async fn try_to_store(
        &self,
        frames: Arc<[Frame]>,
        key: &str,
        author: Option<&Author>,
    ) -> Result<(), Failure> {
        let request = Request::builder().header("idempotency-key", key);
        let (head, ()) = request.body(()).map_err(Failure::invalid)?.into_parts();
        let principal = match author.cloned() {
            Some((tenant, services)) => Principal {
                tenant,
                services,
                ..Principal::default()
            },
            None => self.identify().await?,
        };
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

/// How many connections may be open, busy or idle.
fn open_max(busy_max: u64, files_max: u64) -> u64 {
    (files_max / FILES_PER_CONNECTION).min(8 * busy_max)
}

/// Fields can take a hundred times the bytes of their JSON, so a write may be refused for its size.
/// Its halves are then tried in its place, in order. Their keys follow from the `key` of the whole.
async fn store_by_halves<T: Clone, F: Future<Output = Result<(), Failure>>>(
    all: Arc<[T]>,
    key: &str,
    mut store: impl FnMut(Arc<[T]>, String) -> F,
) {
    let mut parts = vec![(all, key.to_owned())];
    while let Some((part, key)) = parts.pop() {
        let (first, second) = part.split_at(part.len() / 2);
        match store(part.clone(), key.clone()).await {
            Ok(()) => {}
            Err(_) if !first.is_empty() => parts.extend([
                (second.into(), format!("{key}b")),
                (first.into(), format!("{key}a")),
            ]),
            Err(failure) => {
                tracing::warn!(
                    reason = failure.message,
                    "a message of syslog can never be stored"
                );
                let reason = Rejection::TooLarge.reason();
                metrics::counter!("stratum_ingest_rejected_records_total", "reason" => reason)
                    .increment(1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::env::temp_dir;

    use stratum_api::testing::{ready_node, rows};
    use tokio::io::AsyncWriteExt;

    use super::{room::FREE_REMAINDER_BYTES, *};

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
        let syslog = Syslog::new(Node::clone(&node), None).unwrap();
        syslog
            .serve(listener, MEMORY_BYTES_PER_CONNECTION, temp_dir(), stopped())
            .await;
        assert_eq!(rows(&node, "SELECT count(*) FROM logs").await[0][0], 3);
    }

    #[test]
    fn connections_never_take_over_a_quarter_of_the_files() {
        assert_eq!(open_max(8192, 4096), 1024);
        assert_eq!(open_max(256, 1024), 256);
        assert_eq!(open_max(256, 1 << 20), 2048);
    }

    #[tokio::test]
    async fn a_write_that_is_too_large_is_divided_and_keeps_its_order() {
        let mut stored = Vec::new();
        let store = |part: Arc<[u32]>, _| {
            let fits = part.iter().sum::<u32>() < 10;
            stored.extend(part.iter().copied().filter(|_| fits));
            std::future::ready(fits.then_some(()).ok_or(Failure::invalid("too large")))
        };
        store_by_halves([1, 2, 99, 3, 8, 4, 5].into(), "key", store).await;
        assert_eq!(stored, [1, 2, 3, 8, 4, 5]);
    }

    #[tokio::test]
    async fn idle_connections_hold_up_no_other() {
        two_senders_share_one_place("").await;
    }

    #[tokio::test]
    async fn connections_that_stall_within_a_message_hold_up_no_other() {
        two_senders_share_one_place("<14>half").await;
        two_senders_share_one_place(&"long".repeat(FREE_REMAINDER_BYTES)).await;
    }

    /// Neither remainder fits the memory that there is for them.
    #[tokio::test]
    async fn connections_that_stall_within_the_longest_messages_hold_up_no_other() {
        two_senders_share_one_place(&"long".repeat(60_000)).await;
    }

    #[tokio::test]
    async fn a_write_that_was_left_in_the_bucket_is_stored_once_though_its_last_try_was_committed()
    {
        let node = ready_node().await;
        let syslog = Syslog::new(Node::clone(&node), None).unwrap();
        let mut frames = Frames::default();
        frames.buffer.extend(b"<14>up\n<14>up\n");
        let frames: Arc<[Frame]> = std::iter::from_fn(|| frames.next(Sequel::End)).collect();
        for key in ["committed", "failed"] {
            syslog.leave(&frames, key).await;
        }
        syslog
            .store_in_one_write(frames, "committed", None)
            .await
            .unwrap();
        let (objects, folder) = (node.library().unwrap().objects(), "cluster/syslog".into());
        let emptied = async {
            while futures::StreamExt::count(objects.list(Some(&folder))).await > 0 {
                sleep(PAUSE).await;
            }
        };
        select! {
            _ = futures::future::join(syslog.store_what_others_left(), syslog.store_what_others_left()) => unreachable!(),
            outcome = timeout(Duration::from_secs(300), emptied) => outcome.expect("both are deleted"),
        }
        assert_eq!(rows(&node, "SELECT count(*) FROM logs").await[0][0], 4);
    }

    #[tokio::test]
    async fn writes_that_were_left_in_the_bucket_do_not_wait_for_each_others_commits() {
        let node = ready_node().await;
        let syslog = Syslog::new(Node::clone(&node), None).unwrap();
        let mut frames = Frames::default();
        frames.buffer.extend(b"<14>up\n");
        let frames = [frames.next(Sequel::End).unwrap()];
        for key in 0..32 {
            syslog.leave(&frames, &key.to_string()).await;
        }
        syslog.sweep().await.unwrap();
        assert_eq!(rows(&node, "SELECT count(*) FROM logs").await[0][0], 32);
        let files = node.catalog().unwrap().flushed_files();
        assert!((1..32).contains(&files), "{files} files");
    }

    /// Each sends a message, and falls silent after the `remainder` until both messages are stored.
    async fn two_senders_share_one_place(remainder: &str) {
        let node = ready_node().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut senders = [sender_to(&listener).await, sender_to(&listener).await];
        for sender in &mut senders {
            sender.write_all(remainder.as_bytes()).await.unwrap();
        }
        let syslog = Syslog::new(Node::clone(&node), None).unwrap();
        let serving = syslog.serve(
            listener,
            MEMORY_BYTES_PER_CONNECTION,
            temp_dir(),
            CancellationToken::new(),
        );
        let stored = async {
            while rows(&node, "SELECT count(*) FROM logs WHERE body = '<14>up'").await[0][0] != 2 {
                sleep(PAUSE).await;
            }
            for sender in &mut senders {
                sender.write_all(b"end\n").await.unwrap();
            }
            let ends = "SELECT count(*), min(length(body)) FROM logs WHERE body LIKE '%end'";
            while rows(&node, ends).await[0][0] != 2 {
                sleep(PAUSE).await;
            }
            assert_eq!(
                rows(&node, ends).await[0][1],
                remainder.len() + 3,
                "each is whole"
            );
        };
        select! {
            () = serving => panic!("it was not stopped"),
            outcome = timeout(Duration::from_secs(300), stored) => outcome.expect("both are stored"),
        }
    }

    /// A sender that has written a message, and the receiving of its connection.
    async fn connect(
        node: &Node,
        stop: CancellationToken,
    ) -> (TcpStream, impl Future<Output = ()>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sender = sender_to(&listener).await;
        let (stream, _) = listener.accept().await.unwrap();
        let (syslog, room) = (
            Syslog::new(Node::clone(node), None).unwrap(),
            Room::within(1 << 30, &temp_dir()),
        );
        (
            sender,
            async move { syslog.receive(stream, &room, stop).await },
        )
    }

    #[tokio::test]
    async fn a_stop_is_shown_to_the_sender_though_a_write_cannot_end() {
        let (node, stop) = (ready_node().await, CancellationToken::new());
        node.ingester().unwrap().drain().await;
        let (mut sender, receiving) = connect(&node, stop.clone()).await;
        let told = async {
            sleep(50 * PAUSE).await;
            stop.cancel();
            assert_eq!(sender.read(&mut [0]).await.unwrap(), 0);
        };
        select! {
            () = receiving => panic!("the node cannot store"),
            outcome = timeout(Duration::from_secs(60), told) => outcome.expect("it is told"),
        }
    }

    #[tokio::test]
    async fn a_steady_sender_loses_only_its_last_write_to_a_stop() {
        let node = ready_node().await;
        let (mut sender, receiving) = connect(&node, stopped()).await;
        sender.set_nodelay(true).unwrap();
        let sending = async {
            let mut written = 1;
            while sender.write_all(b"<14>up\n").await.is_ok() {
                written += 1;
                sleep(PAUSE / 2).await;
            }
            written
        };
        let both = timeout(Duration::from_secs(300), async {
            tokio::join!(receiving, sending)
        });
        let ((), written) = both.await.expect("it is cut off");
        let stored = rows(&node, "SELECT count(*) FROM logs").await[0][0].as_u64();
        assert!(stored >= Some(written - 1), "{stored:?} of {written}");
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
        let room = Room::within(MEMORY_BYTES_PER_CONNECTION, &temp_dir());
        let receiving =
            Syslog::new(Node::clone(&node), None)
                .unwrap()
                .receive(stream, &room, stopped());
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
