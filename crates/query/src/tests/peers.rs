//! More engines on a fixture's store, reached over real connections, and ways for them to
//! misbehave.

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use axum::{
    body::{Body, Bytes, to_bytes},
    extract::Request,
    middleware::{Next, from_fn},
    response::{IntoResponse, Response},
};
use futures::stream;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_cluster::wire::{Refusal, RuntimeFilter, Task, TaskReply};
use stratum_net::PROBE_PATH;
use stratum_store::Store;
use stratum_wire::{decode, encode};
use tokio::{net::TcpListener, runtime::Handle};

use super::fixture::{Fixture, config};
use crate::{Config, Engine};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Sound,
    /// Inside the scan.
    Panics,
    /// It is told to read a row group that the file lacks.
    IsSentNoSuchRows,
    /// It skips the files that it is to open, and its probes, as a release does that knows of no such task.
    OpensNothing,
    /// Its connection breaks halfway through a reply.
    IsKilled,
    /// Half a reply, sent as if it were all.
    EndsEarly,
    /// It does the work, and never replies.
    IsPaused,
    /// It answers probes, but no task.
    IsStarved,
    IsBusy,
    /// It is sent a request of a version that it does not know.
    IsOlder,
    /// It is told that the files are for another tenant.
    IsMisled,
    /// It no longer has the traces of a join.
    Forgets,
}

pub struct Peer {
    pub address: String,
    pub asked: Arc<AtomicUsize>,
    /// How often the engine itself refused, whatever became of the reply.
    pub failed: Arc<AtomicUsize>,
    /// How many splits of whole spans it was sent.
    pub read_spans: Arc<AtomicUsize>,
}

impl Fixture {
    /// Its conduct goes round `conducts`, task by task.
    pub async fn peer(&self, conducts: &'static [Conduct]) -> Peer {
        self.peer_on(self.store.clone(), Handle::current(), conducts)
            .await
    }

    pub async fn peer_on(
        &self,
        store: Store,
        runtime: Handle,
        conducts: &'static [Conduct],
    ) -> Peer {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let [asked, failed, read_spans]: [Arc<AtomicUsize>; 3] = Default::default();
        let peer = Peer {
            address: listener.local_addr().unwrap().to_string(),
            asked: asked.clone(),
            failed: failed.clone(),
            read_spans: read_spans.clone(),
        };
        let behave = from_fn(move |request, next| {
            behave(
                conducts[asked.fetch_add(1, Relaxed) % conducts.len()],
                [failed.clone(), read_spans.clone()],
                request,
                next,
            )
        });
        let config = Config {
            window_bytes: 1 << 30,
            ..config()
        };
        let routes = Engine::new(self.catalog.clone(), store, config)
            .peer_routes(runtime)
            .layer(behave);
        tokio::spawn(self.catalog.peers().serve(listener, routes));
        peer
    }

    /// Each task, or its reply, is damaged as `seed` says at the time. `failed` counts tasks that
    /// do not parse.
    pub async fn garbling_peer(&self, seed: Arc<AtomicU64>) -> Peer {
        let failed = Arc::<AtomicUsize>::default();
        let counted = failed.clone();
        let garble = from_fn(move |request: Request, next: Next| {
            let (mut random, failed) = (
                SmallRng::seed_from_u64(seed.fetch_add(1, Relaxed)),
                counted.clone(),
            );
            async move {
                let is_task: bool = random.random();
                let mut pass = async |body, is_damaged| {
                    let mut bytes = to_bytes(body, usize::MAX).await.unwrap().to_vec();
                    if is_damaged {
                        stratum_fuzz::mutate(&mut bytes, &mut random);
                    }
                    Body::from(bytes)
                };
                let (head, body) = request.into_parts();
                let response = next
                    .run(Request::from_parts(head, pass(body, is_task).await))
                    .await;
                failed.fetch_add(usize::from(!response.status().is_success()), Relaxed);
                pass(response.into_body(), !is_task).await
            }
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let routes = Engine::new(self.catalog.clone(), self.store.clone(), config())
            .peer_routes(Handle::current());
        tokio::spawn(self.catalog.peers().serve(listener, routes.layer(garble)));
        Peer {
            address,
            asked: Arc::default(),
            read_spans: Arc::default(),
            failed,
        }
    }

    /// Replaces the engine by a new one, which shares with these peers all that it can.
    pub fn fan_out_to<'a>(&mut self, peers: impl IntoIterator<Item = &'a Peer>) {
        self.fan_out_with(
            peers,
            Config {
                fan_out_above_bytes: 0,
                ..config()
            },
        );
    }

    pub fn fan_out_with<'a>(&mut self, peers: impl IntoIterator<Item = &'a Peer>, config: Config) {
        self.engine = Engine::new(self.catalog.clone(), self.store.clone(), config);
        self.engine.set_peers(
            "here",
            &peers
                .into_iter()
                .map(|peer| peer.address.clone())
                .collect::<Vec<_>>(),
        );
    }
}

async fn behave(
    conduct: Conduct,
    [failed, read_spans]: [Arc<AtomicUsize>; 2],
    request: Request,
    next: Next,
) -> Response {
    if request.uri().path() == PROBE_PATH {
        return match conduct {
            Conduct::IsPaused => std::future::pending().await,
            _ => next.run(request).await,
        };
    }
    let (head, body) = request.into_parts();
    let mut task: Task = decode(&to_bytes(body, usize::MAX).await.unwrap()).unwrap();
    read_spans.fetch_add(task.splits.len() * usize::from(task.whole_spans), Relaxed);
    match conduct {
        Conduct::Panics if let Some(split) = task.splits.last_mut() => split.groups.clear(),
        Conduct::IsSentNoSuchRows if let Some(split) = task.splits.last_mut() => {
            split.groups[0].group = usize::MAX
        }
        Conduct::OpensNothing => (task.openings, task.probes) = Default::default(),
        Conduct::Forgets if let Some(RuntimeFilter::Named(name)) = &mut task.runtime_filter => {
            name[0] ^= 1
        }
        Conduct::IsOlder => {
            let (version, request): (u32, Bytes) = decode(&task.request).unwrap();
            task.request = encode(&(version + 1, request)).into();
        }
        Conduct::IsMisled => task.tenant = "other".parse().unwrap(),
        Conduct::IsBusy => {
            return encode(&TaskReply::refusing(Refusal::Busy)).into_response();
        }
        _ => {}
    }
    let response = next
        .run(Request::from_parts(head, encode(&task).into()))
        .await;
    let reply = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    let outcome = decode::<TaskReply>(&reply).unwrap().outcome;
    failed.fetch_add(
        usize::from(matches!(outcome, Err(Refusal::Failed(_)))),
        Relaxed,
    );
    let half: Bytes = reply.slice(..reply.len() / 2);
    match conduct {
        Conduct::IsKilled => {
            Body::from_stream(stream::iter([Ok(half), Err("killed")])).into_response()
        }
        Conduct::EndsEarly => half.into_response(),
        Conduct::IsPaused | Conduct::IsStarved => std::future::pending().await,
        _ => reply.into_response(),
    }
}
