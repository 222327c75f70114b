//! Ctrl-C, SIGTERM or a hang-up while a pipe is loaded. Its lines cannot be read again, and its writer,
//! which was probably stopped too, has some last ones. So the load goes on for a little while.

use std::{
    mem,
    sync::{
        Mutex, MutexGuard, Once,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use nix::{libc, sys::signal::Signal};
use stratum_cli::say;
use tokio::{
    signal::unix::{SignalKind, signal},
    time::timeout_at,
};

/// The pipe is read for so long after the signal, unless it ends.
const READING: Duration = Duration::from_secs(3);
/// Then its lines have so long to be stored. Docker kills a program 10 s after it asks it to stop.
const SENDING: Duration = Duration::from_secs(6);
/// `timeout` and other wrappers send one signal twice. Only a later Ctrl-C is a person who will not wait.
const ECHO: Duration = Duration::from_millis(250);

static IS_LOADING: AtomicBool = AtomicBool::new(false);
static RECEIVED: Mutex<Option<(Signal, Instant)>> = Mutex::new(None);

/// While it lives, a signal does not end the process at once.
pub struct Grace;

impl Grace {
    pub fn begin() -> Self {
        static LISTENERS: Once = Once::new();
        IS_LOADING.store(true, Ordering::SeqCst);
        LISTENERS.call_once(|| {
            [Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP]
                .into_iter()
                .for_each(listen)
        });
        Self
    }

    /// The signal that came meanwhile, by which the caller must [`die`].
    pub fn end(self) -> Option<Signal> {
        drop(self);
        received().map(|it| it.0)
    }
}

impl Drop for Grace {
    fn drop(&mut self) {
        IS_LOADING.store(false, Ordering::SeqCst);
    }
}

pub fn is_reading_over() -> bool {
    received().is_some_and(|it| it.1.elapsed() >= READING)
}

fn received() -> MutexGuard<'static, Option<(Signal, Instant)>> {
    RECEIVED.lock().expect("no holder panics")
}

fn listen(which: Signal) {
    // A job in the background is not to be stopped by the Ctrl-C of its script.
    let listener = (!is_ignored(which)).then(|| signal(SignalKind::from_raw(which as i32)));
    let Some(Ok(mut listener)) = listener else {
        return;
    };
    tokio::spawn(async move {
        listener.recv().await;
        let (_, first) = *received().get_or_insert((which, Instant::now()));
        if IS_LOADING.load(Ordering::SeqCst) {
            let may_be_echo = || which != Signal::SIGINT || first.elapsed() < ECHO;
            let insistence = async { while listener.recv().await.is_some() && may_be_echo() {} };
            let deadline = first + READING + SENDING;
            timeout_at(deadline.into(), insistence).await.ok();
            say!("Stopped before the last lines of the pipe were stored");
        }
        die(which)
    });
}

#[expect(unsafe_code, reason = "nix cannot ask without changing it")]
fn is_ignored(which: Signal) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and the call only writes to it.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(which as i32, std::ptr::null(), &raw mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

/// As without a handler, so that a shell ends its script too.
#[expect(unsafe_code, reason = "setting a signal's action is unsafe")]
pub fn die(which: Signal) -> ! {
    // SAFETY: the default action runs no code of this process.
    unsafe {
        libc::signal(which as i32, libc::SIG_DFL);
        libc::raise(which as i32);
    }
    // A container's first process is not killed by its own signal.
    std::process::exit(128 + which as i32)
}
