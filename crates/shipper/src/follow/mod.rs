//! `stratum ingest --follow`: ships files as they grow, through rotation, outages and restarts.
//!
//! Five times a second it takes these steps:
//!
//! 1. It lists the files (`listing`) and opens the new ones, until there are none. A file stays open until it has
//!    left and has been idle for a minute, so renaming or deleting it loses nothing.
//! 2. It looks at each open file (`tail`), which has grown, has left, or was emptied and begins anew.
//! 3. It has the new files identified (`files`). The archive or copy of one that it saw leave gets that
//!    one's label and position.
//! 4. It reads on in each file in turn (`reader`), while the `outbox` has room. A last line of text waits for the
//!    next poll, since a stack trace may follow it.
//!
//! The files are the queue: while the node is away, nothing more is read, and the other steps go on.
//! A file that is deleted before all its lines are acknowledged is copied to the `spool`.
//!
//! Invariant: a label, and the times by which a copy gets it, are saved before a line is sent under it. A position
//! is saved after the line is acknowledged. So a kill at any moment only makes the next follower send some lines
//! again, with the uids that they had. journal/following.md has the reasons.

mod empty;
mod files;
mod forbidden;
mod halves;
mod listing;
mod log_name;
mod moved;
mod outbox;
mod pattern;
mod progress;
mod reader;
mod set_aside;
mod spool;
mod tail;

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

use stratum_cli::{
    failure::{Failure, Result},
    output::counted,
    say,
};
use tokio::{
    runtime::Handle,
    signal::unix::{SignalKind, signal},
    sync::oneshot,
};

use self::{
    files::Files,
    listing::Patterns,
    outbox::{Outage, Outbox, Share},
    reader::Batch,
    set_aside::SetAside,
    tail::Tail,
};
use super::{
    file_identity::machine_name,
    request::Encoder,
    setup::{Setup, state_failure},
    upload::compress,
};

/// `copytruncate` cuts off what was written between its copy and the truncation, unless a poll has read it.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// While lines wait for room, answers are looked for so often.
const BACKLOG_PAUSE: Duration = Duration::from_millis(5);
/// After a signal, lines have so long to be stored. Docker kills a program 10 s after it asks it to stop.
const STOPPING: Duration = Duration::from_secs(6);

/// What the runtime's thread tells the one that reads.
#[derive(Default)]
struct Shared {
    /// Of the logs that the node accepts, once it has answered.
    age_max: OnceLock<Duration>,
    stopped_at: OnceLock<Instant>,
}

struct Follower {
    setup: Setup,
    /// For lines that name none.
    host: Option<String>,
    shared: Arc<Shared>,
    files: Files,
    outbox: Outbox,
}

pub async fn run(patterns: &[PathBuf], setup: Setup) -> Result<()> {
    let patterns = Patterns::new(patterns)?;
    let listen =
        |kind| signal(kind).map_err(|it| Failure::Other(format!("cannot take signals: {it}")));
    let (mut interrupt, mut terminate) = (
        listen(SignalKind::interrupt())?,
        listen(SignalKind::terminate())?,
    );
    // Rotation's scripts send this to whatever has a log open.
    let _hangup = listen(SignalKind::hangup())?;

    let (shared, outage) = (Arc::<Shared>::default(), Outage::default());
    let (client, (sender, mut ended)) = (setup.client.clone(), oneshot::channel());
    let for_reader = (shared.clone(), outage.clone(), Handle::current());
    thread::spawn(move || {
        let (shared, outage, runtime) = for_reader;
        (sender.send(Follower::new(patterns, setup, shared, runtime, outage).map(Follower::run)))
            .ok();
    });

    // Only a node that is away or busy is waited for, so that a wrong key shows at once.
    let probe = || async { client.probe_exports(compress(&[]), None).await? };
    let probe = outage.outlast(probe, |it| !matches!(it, Failure::Unavailable(_)));
    tokio::pin!(probe);
    loop {
        tokio::select! {
            takes = &mut probe, if shared.age_max.get().is_none() => {
                shared.age_max.set(takes?.age_max).ok();
            }
            _ = interrupt.recv() => drop(shared.stopped_at.set(Instant::now())),
            _ = terminate.recv() => drop(shared.stopped_at.set(Instant::now())),
            outcome = &mut ended => {
                return outcome.unwrap_or_else(|_| Err(Failure::Other("following met a bug".into())));
            }
        }
    }
}

impl Follower {
    fn new(
        patterns: Patterns,
        setup: Setup,
        shared: Arc<Shared>,
        runtime: Handle,
        outage: Outage,
    ) -> Result<Self> {
        let (client, state) = (&setup.client, setup.load_state().map_err(state_failure)?);
        let address = blake3::hash(client.url().as_bytes()).to_hex();
        let source = format!("{}-{}", patterns.hash(), &address[..16]);
        let set_aside = SetAside::new(state.folder(), &client.destination(), source);
        let outbox = Outbox::new(client.as_forwarder(), runtime, outage, set_aside);
        let files = Files::new(patterns, state, client.destination());
        Ok(Self {
            host: setup.owner.host.clone().or_else(machine_name),
            files: files.map_err(state_failure)?,
            setup,
            shared,
            outbox,
        })
    }

    fn run(mut self) {
        self.files.poll();
        match self.files.count() {
            0 => say!("No file matches yet. Waiting for one"),
            count => say!("Following {}", counted(count as u64, "file")),
        }
        loop {
            let stopped_at = self.shared.stopped_at.get().copied();
            let next_poll = Instant::now() + POLL_INTERVAL;
            self.outbox.collect();
            self.files.poll();
            let tails = &mut self.files.tails;
            if (self.outbox).may_resend_forbidden(tails.iter().any(Tail::has_forbidden_lines)) {
                tails.iter_mut().for_each(Tail::rewind);
            }
            if self.shared.age_max.get().is_some() {
                self.outbox.resend_a_segment();
            }
            self.files.spool_some();
            while self.send_some(stopped_at.is_some()) && Instant::now() < next_poll {}
            if let Some(stopped_at) = stopped_at {
                // A program that writes on must not keep it from stopping, so there is no further poll.
                return self.stop(stopped_at + STOPPING);
            }
            thread::sleep(next_poll.saturating_duration_since(Instant::now()));
        }
    }

    fn stop(mut self, deadline: Instant) {
        let is_connected = self.shared.age_max.get().is_some();
        while is_connected && Instant::now() < deadline {
            self.files.end_idle_logs(true);
            if !self.send_some(true) && self.outbox.is_empty() {
                break;
            }
            thread::sleep(BACKLOG_PAUSE);
        }
        self.files.save();
        while self.files.spool_some() {}
        let is_behind =
            !self.outbox.is_empty() || self.files.tails.iter().any(|it| it.is_due(true));
        let rest = if is_behind {
            "; the rest is left for the next start"
        } else {
            ""
        };
        say!("{} stored{rest}", counted(self.outbox.stored, "line"));
    }

    /// Sends one request, or waits a moment for room. Returns whether there were lines to read.
    fn send_some(&mut self, is_stopping: bool) -> bool {
        self.outbox.collect();
        let Files {
            tails, complaints, ..
        } = &mut self.files;
        let is_due = tails.iter().any(|it| it.is_due(is_stopping));
        let Some(age_max) = self.shared.age_max.get().filter(|_| is_due) else {
            return false;
        };
        if !self.outbox.has_room() {
            thread::sleep(BACKLOG_PAUSE);
            return true;
        }
        let encoder = |tail: &Tail| -> Encoder {
            // The times of a file that is being written are near the present, however long it is followed.
            let written = tail
                .source
                .metadata
                .modified()
                .ok()
                .filter(|_| tail.is_old());
            let mut encoder =
                self.setup
                    .encoder_of(&tail.known, tail.container.clone(), written, *age_max);
            encoder.host.clone_from(&self.host);
            encoder.file_name.clone_from(&tail.known.log_name);
            encoder
        };
        let (mut batch, mut shares) = (Batch::default(), Vec::new());
        let (files, mut has_new_times) = (tails.len(), false);
        for _ in 0..files {
            if batch.is_full() {
                break;
            }
            // A file that fills the request comes last in the next.
            tails.rotate_left(1);
            // Its first line may have begun in the file before.
            let predecessor = tails.back().and_then(|it| it.predecessor(tails.iter()));
            if predecessor.is_some_and(|it| it.is_due(is_stopping)) {
                continue;
            }
            let last_parts = predecessor.and_then(Tail::last_parts);
            let encoder = |tail: &Tail| {
                let mut encoder = encoder(tail);
                last_parts.into_iter().for_each(|it| encoder.inherit(it));
                encoder
            };
            let tail = tails.back_mut().expect("there are some");
            if tail.is_due(is_stopping) {
                let (first, timed_at) = (batch.records, tail.known.timed_at);
                if let Err(error) = tail.read(&mut batch, is_stopping, encoder) {
                    complaints.tell(&tail.source.path, &error);
                }
                has_new_times |= tail.known.timed_at != timed_at;
                tail.share_memory_among(files);
                shares.push(Share {
                    answered: tail.answered.clone(),
                    position: tail.position,
                    records: first..batch.records,
                });
            }
        }
        if has_new_times {
            self.files.save();
        }
        self.outbox.send(batch, shares);
        true
    }
}
