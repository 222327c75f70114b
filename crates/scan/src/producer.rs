//! Turns work that sends items to a queue into a stream of them.

use std::sync::Arc;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::{sync::mpsc, task::JoinSet};

use crate::{error::Result, execution::Execution};

/// The work starts in a task of its own when the stream is first polled, and stops when it is
/// dropped. If the answer has become partial, it is also stopped in time for that.
pub(crate) fn produce<T: Send + 'static, F: Future<Output = Result<()>> + Send + 'static>(
    query: &Arc<Execution>,
    work: impl FnOnce(mpsc::Sender<T>) -> F,
) -> BoxStream<'static, Result<T>> {
    let (sender, mut receiver) = mpsc::channel(2 * query.resources.cores);
    let (query, work) = (query.clone(), work(sender));
    let start = async move {
        let mut task = JoinSet::new();
        query.account.clone().spawn(&mut task, async move {
            tokio::select! {
                biased;
                outcome = work => outcome,
                () = query.time_to_cut_losses(), if query.partial_at.is_some() => Ok(()),
            }
        });
        // The queue closes however the work ends, so only its outcome tells whether every item was
        // sent.
        let outcome = async move {
            task.join_next()
                .await
                .expect("it was spawned")?
                .map(|()| None)
        };
        let outcome = stream::once(outcome).try_filter_map(|none| async { Ok(none) });
        stream::poll_fn(move |context| receiver.poll_recv(context))
            .map(Ok)
            .chain(outcome)
    };
    stream::once(start).flatten().boxed()
}
