//! Runs a search once for all nodes, if the rules that share it have several owners.
//!
//! One of those owners is the search's *coordinator*. For the newest window, each sends it the search of all those
//! rules. It searches once, and keeps the answer for a few seconds.
//!
//! No rule depends on that. A node that gets no answer searches by itself. An answer names its snapshot, so that
//! whatever it lacks counts as late rows.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde_json::value::{RawValue, to_raw_value};
use stratum_model::Nanos;
use tokio::{
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    eval::{
        rule::{Rule, question},
        table::Question,
    },
    node::{Node, SharedAnswer},
    quota::Quota,
};

/// The coordinator replies within this time, so that a slow search can be told from a lost node.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// All owners ask as the window falls due, unless they are still busy with the one before.
const ANSWER_LIFETIME: Duration = Duration::from_secs(5);

/// Of a search whose rules have several owners.
pub struct Sharing {
    pub coordinator: String,
    /// All of them, whoever owns each.
    pub rules: Vec<Arc<Rule>>,
}

/// The searches whose coordinator this node is.
pub struct SharedSearches {
    node: Arc<dyn Node>,
    /// A permit for each byte of the answers that may be kept.
    budget: Arc<Semaphore>,
    searches: Mutex<HashMap<Question, Search>>,
}

struct Search {
    answer: watch::Receiver<SharedAnswer>,
    /// It ends with the answer's lifetime.
    task: AbortOnDropHandle<()>,
}

impl Sharing {
    /// The JSON of the table for the window that ends at `end`. `None` if the asker is to search by itself.
    pub async fn ask(
        &self,
        own: &SharedSearches,
        quota: &Arc<Quota>,
        end: Nanos,
    ) -> Option<Arc<RawValue>> {
        let question = question(&Vec::from_iter(self.rules.iter().map(|it| &**it)), end);
        loop {
            let answer = match self.coordinator == own.node.address() {
                true => own.answer(question.clone(), quota.clone()).await,
                false => own.node.ask_peer(&self.coordinator, &question).await?,
            };
            match answer {
                SharedAnswer::Pending => {}
                SharedAnswer::Done(table) => return Some(table),
                SharedAnswer::Unavailable => return None,
            }
        }
    }
}

impl SharedSearches {
    pub fn new(node: Arc<dyn Node>, bytes_max: usize) -> Self {
        Self {
            node,
            budget: Semaphore::new(bytes_max).into(),
            searches: Mutex::default(),
        }
    }

    /// Starts the search, unless that has been done. The `quota` is its tenant's.
    pub async fn answer(&self, question: Question, quota: Arc<Quota>) -> SharedAnswer {
        let mut answer = {
            let mut searches = self.searches.lock();
            let search = searches.entry(question).or_insert_with_key(|question| {
                let (sender, answer) = watch::channel(SharedAnswer::Pending);
                let (node, budget) = (self.node.clone(), self.budget.clone());
                let task = tokio::spawn(keep(node, question.clone(), quota, budget, sender));
                let task = AbortOnDropHandle::new(task);
                Search { answer, task }
            });
            search.answer.clone()
        };
        let done = answer.wait_for(|it| !matches!(it, SharedAnswer::Pending));
        match timeout(WAIT_MAX, done).await {
            Ok(Ok(answer)) => answer.clone(),
            Ok(Err(_)) => SharedAnswer::Unavailable,
            Err(_) => SharedAnswer::Pending,
        }
    }

    pub fn forget_old(&self) {
        self.searches.lock().retain(|_, it| !it.task.is_finished());
    }
}

/// Searches, and then holds the `budget` that the answer takes for its lifetime.
async fn keep(
    node: Arc<dyn Node>,
    question: Question,
    quota: Arc<Quota>,
    budget: Arc<Semaphore>,
    answer: watch::Sender<SharedAnswer>,
) {
    let found = async {
        let _permit = quota.searches.acquire().await;
        let table = node.search(question).await.ok()?;
        let json = to_raw_value(&table).expect("it has no maps");
        let permit = budget.try_acquire_many_owned(json.get().len().try_into().ok()?);
        Some((Arc::from(json), permit.ok()?))
    };
    let (json, _permit) = found.await.unzip();
    answer.send_replace(json.map_or(SharedAnswer::Unavailable, SharedAnswer::Done));
    sleep(ANSWER_LIFETIME).await;
    answer.send_replace(SharedAnswer::Unavailable);
}
