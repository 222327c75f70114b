//! Puts a scan's newest files to their homes, in one call to each.
//!
//! If a home is lost, each of its files goes to its next home, which is where every other node sends it
//! too. So its blocks are built again only once.
//!
//! A home that has just taken over may need seconds to answer, and asking another would only double
//! that work. So a slow home is waited for, as long as it answers probes meanwhile.
//!
//! Invariant: a file is in one call at a time, and so in at most one answer.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    stream::{self, BoxStream},
};
use stratum_scan::{Scan, WindowFile, WindowRead};

use crate::{
    HERE, Homes, QueryPeers,
    peers::TaskFailure,
    wire::{Refusal, Task},
};

/// The places of some files among all that were asked about, and what their home made of them.
pub(crate) type Answers = BoxStream<'static, (Vec<usize>, WindowRead)>;

struct Calls {
    peers: Arc<QueryPeers>,
    homes: Homes,
    scan: Scan,
    request: Bytes,
    files: Vec<WindowFile>,
}

pub(crate) fn ask_homes(peers: Arc<QueryPeers>, scan: Scan, files: Vec<WindowFile>) -> Answers {
    let homes = peers.homes();
    let is_resting = |&node: &usize| peers.is_resting(homes.address(node));
    let lost = Vec::from_iter((HERE + 1..homes.count()).filter(is_resting));
    let places = Vec::from_iter(0..files.len());
    let calls = Calls {
        request: scan.request.encode().into(),
        peers,
        homes,
        scan,
        files,
    };
    Arc::new(calls).ask(places, lost)
}

impl Calls {
    /// Asks about the files at `places`, of any homes but those that are `lost`.
    fn ask(self: Arc<Self>, places: Vec<usize>, lost: Vec<usize>) -> Answers {
        let mut by_home = vec![Vec::new(); self.homes.count()];
        for place in places {
            let object = &self.files[place].file.object;
            let is_alive = |node: &usize| !lost.contains(node);
            let first = Some(self.homes.first(object.unique)).filter(is_alive);
            let home = first.or_else(|| self.homes.of(object).into_iter().find(is_alive));
            by_home[home.unwrap_or(HERE)].push(place);
        }
        let calls = by_home
            .into_iter()
            .enumerate()
            .filter(|it| !it.1.is_empty());
        let call = |(node, places)| self.clone().ask_one(node, places, lost.clone());
        stream::select_all(calls.map(call).map(|it| it.flatten_stream().boxed())).boxed()
    }

    async fn ask_one(
        self: Arc<Self>,
        node: usize,
        places: Vec<usize>,
        mut lost: Vec<usize>,
    ) -> Answers {
        let files = Vec::from_iter(places.iter().map(|&place| self.files[place].clone()));
        let peer = self.homes.address(node);
        let outcome = match node {
            HERE => (self.scan.read_window(files).await)
                .map_err(|error| TaskFailure::Refused(Refusal::of(error))),
            _ => self.call(peer, files).await,
        };
        let name = outcome.as_ref().map_or_else(TaskFailure::name, |_| "done");
        metrics::counter!("stratum_window_calls_total", "outcome" => name).increment(1);
        match outcome {
            Ok(read) => stream::iter([(places, read)]).boxed(),
            Err(TaskFailure::Lost(_) | TaskFailure::Overdue) => {
                lost.push(node);
                self.ask(places, lost)
            }
            Err(failure) => {
                tracing::debug!(%peer, ?failure, "a home left its files to be scanned");
                stream::empty().boxed()
            }
        }
    }

    async fn call(&self, peer: &str, files: Vec<WindowFile>) -> Result<WindowRead, TaskFailure> {
        let query = &self.scan.query;
        let task = Task {
            window_files: files,
            ..Task::empty(query, self.request.clone())
        };
        let reply = self
            .peers
            .call(peer, &task, query, &query.reserve("reply"))
            .await?;
        let done = reply.outcome.map_err(TaskFailure::Refused)?;
        let states = done.yields.first().and_then(|it| it.batches().ok());
        let unanswered = || Refusal::Failed("the reply does not answer the task".to_owned());
        Ok(WindowRead {
            states: states.ok_or_else(|| TaskFailure::Refused(unanswered()))?,
            found: done.found,
            left: done.left,
        })
    }
}
