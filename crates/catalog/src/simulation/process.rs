//! One life of one node: its tasks, which pause and die together, and its own monotonic clock.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    sync::{Arc, Weak},
    task::{Poll, Waker},
    time::Duration,
};

use async_trait::async_trait;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stratum_cpu::Supply;
use stratum_model::Nanos;
use tokio::{sync::oneshot, task::AbortHandle, time::Instant};

use super::universe::{Place, Universe};
use crate::{
    env::Host,
    error::{CatalogError, Result},
    freezes::Freezes,
    leader::rows::{decode, encode},
    node::Link,
    protocol::{Call, Change, Reply, Request},
};

/// Who listens at each address, which is a node's number.
pub type Listeners = Arc<Mutex<BTreeMap<usize, Weak<Link>>>>;

pub struct Process {
    universe: Arc<Universe>,
    listeners: Listeners,
    node: usize,
    started: Instant,
    /// Its clock began at any time at all, and runs up to 3% fast or slow.
    clock: (Instant, f64),
    life: Arc<Mutex<Life>>,
    freezes: Freezes,
}

#[derive(Default)]
struct Life {
    tasks: Vec<AbortHandle>,
    is_dead: bool,
    /// Since when, and the tasks that wait to go on.
    pause: Option<(Instant, Vec<Waker>)>,
    time_unnoticed: Duration,
    /// When each ended by the node's own clock, and its length.
    suspensions: Vec<(Instant, Duration)>,
    wall_clock_shift: Nanos,
    is_of_last_release: bool,
    /// Of four cores, those that its queries want, and those that it can get.
    cpu: Option<(f64, f64)>,
}

impl Process {
    pub fn new(universe: Arc<Universe>, listeners: Listeners, node: usize) -> Self {
        let started = Instant::now();
        let clock = (
            started + universe.millis(0..3_000_000_000),
            universe.roll(970..1031) as f64 / 1000.0,
        );
        Self {
            universe,
            listeners,
            node,
            started,
            clock,
            life: Arc::default(),
            freezes: Freezes::default(),
        }
    }

    pub fn kill(&self) {
        self.listeners.lock().remove(&self.node);
        let mut life = self.life.lock();
        life.is_dead = true;
        life.tasks.drain(..).for_each(|task| task.abort());
    }

    pub fn pause(&self) {
        self.life
            .lock()
            .pause
            .get_or_insert_with(|| (Instant::now(), Vec::new()));
    }

    /// From now on it calls as a release that knows only the oldest level that this one writes.
    pub fn act_as_last_release(&self) {
        self.life.lock().is_of_last_release = true;
    }

    /// Of its four cores, queries now want so many, and it can get so many.
    pub fn set_cpu(&self, wanted: f64, available: f64) {
        self.life.lock().cpu = Some((wanted, available));
    }

    pub fn set_wall_clock(&self, shift: Nanos) {
        self.life.lock().wall_clock_shift = shift;
    }

    /// As [`Process::set_wall_clock`], and a step forward passes for a suspension.
    pub fn step_wall_clock(&self, shift: Nanos) {
        let (now, mut life) = (self.now(), self.life.lock());
        let step = shift - std::mem::replace(&mut life.wall_clock_shift, shift);
        let length = u64::try_from(step).map(Duration::from_nanos);
        life.suspensions.extend(length.map(|length| (now, length)));
    }

    /// Its monotonic clock stood still, but it can tell.
    pub fn wake_from_suspension(&self) {
        let length = (self.life.lock().pause.as_ref()).map(|(since, _)| since.elapsed());
        self.resume(true);
        let suspension = length.map(|length| (self.now(), length));
        self.life.lock().suspensions.extend(suspension);
    }

    /// The clock of a stopped process keeps running. A virtual machine may be frozen with all of its
    /// clocks, and cannot tell.
    pub fn resume(&self, clock_stood_still: bool) {
        let mut life = self.life.lock();
        let Some((since, waiting)) = life.pause.take() else {
            return;
        };
        if clock_stood_still {
            life.time_unnoticed += since.elapsed();
        }
        waiting.into_iter().for_each(Waker::wake);
    }
}

/// The call as the last release would have sent it.
fn as_of_last_release(mut call: Call) -> Call {
    let level_max = crate::Level::OLDEST_WRITTEN.number();
    call.level_max = level_max;
    match &mut call.request {
        Request::Apply(operation) => Arc::make_mut(operation).level_max = level_max,
        Request::Follow { node, .. } => node.level_max = level_max,
        _ => {}
    }
    call
}

#[async_trait]
impl Host for Process {
    fn now(&self) -> Instant {
        self.clock.0
            + (self.started.elapsed() - self.life.lock().time_unnoticed).mul_f64(self.clock.1)
    }

    fn slept_since(&self, earlier: Instant) -> Duration {
        let life = self.life.lock();
        let later = life
            .suspensions
            .iter()
            .filter(|(ended, _)| *ended >= earlier);
        later.map(|(_, length)| *length).sum()
    }

    fn freezes(&self) -> &Freezes {
        &self.freezes
    }

    fn wall_clock(&self) -> Nanos {
        self.universe.true_time() + self.life.lock().wall_clock_shift
    }

    fn random(&self) -> u64 {
        self.universe.roll(0..u64::MAX)
    }

    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let life = self.life.clone();
        let unless_paused = poll_fn(move |context| {
            if let Some((_, waiting)) = &mut life.lock().pause {
                waiting.push(context.waker().clone());
                return Poll::Pending;
            }
            task.as_mut().poll(context)
        });
        let mut life = self.life.lock();
        if !life.is_dead {
            life.tasks.push(self.universe.spawn(unless_paused));
        }
    }

    fn cpu_supply(&self) -> Option<Supply> {
        let (wanted, available) = self.life.lock().cpu?;
        Some(Supply {
            cores: 4.0,
            wanted,
            used: wanted.min(available),
        })
    }

    async fn try_cpu(&self) -> Option<f64> {
        tokio::time::sleep(Duration::from_millis(300)).await;
        Some(self.life.lock().cpu?.1)
    }

    async fn call(&self, address: &str, call: &Call) -> Result<Reply> {
        let peer: usize = address.parse().map_err(CatalogError::unavailable)?;
        let (listeners, universe) = (self.listeners.clone(), self.universe.clone());
        let mut call = decode(&universe.garble(encode(call)))?;
        if self.life.lock().is_of_last_release {
            call = as_of_last_release(call);
        }
        if let Request::Apply(operation) = &call.request
            && matches!(&operation.change, Change::Commit { grants, .. } if !grants.is_empty())
        {
            universe.note("commit claimed by its sender");
        }
        let slow_link = universe.network.lock().slow_link_to.clone();
        if let Some((_, delay)) = slow_link.filter(|it| it.0 == address) {
            tokio::time::sleep(delay).await;
        }
        let is_narrow = universe.network.lock().narrow_link_to.as_deref() == Some(address);
        if is_narrow && matches!(call.request, Request::Inquire(_)) {
            return std::future::pending().await;
        }
        let serve = async move {
            let link = listeners.lock().get(&peer).and_then(Weak::upgrade);
            let link = link.ok_or_else(|| CatalogError::unavailable("connection refused"))?;
            let (reply, replied) = oneshot::channel();
            link.context.host.clone().spawn(Box::pin(async move {
                drop(reply.send(link.answer(call).await))
            }));
            decode(&universe.garble(encode(&replied.await.map_err(CatalogError::unavailable)?)))
        };
        self.universe
            .exchange((Place::Node(self.node), Place::Node(peer)), 0..3, serve)
            .await
    }
}
