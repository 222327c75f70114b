//! Runs SQL no faster than the client reads its answer.
//!
//! Invariant: the stream ends without an error only after the engine has said that every row was
//! sent.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::datatypes::SchemaRef;
use arrow_flight::{FlightData, encode::FlightDataEncoderBuilder, error::FlightError};
use futures::{Stream, StreamExt, TryStreamExt, future::ready, stream};
use serde_json::json;
use stratum_http::{access::Principal, failure::Failure};
use stratum_query::{Batches, QueryError};
use stratum_query_http::{Queries, QueryNode};
use tokio::sync::mpsc;

use super::{handle::Handle, portable, unsent::Unsent};

/// So much of an answer is charged to the memory for replies. A longer one also takes one of a few places.
const SMALL_BYTES_MAX: usize = 1 << 20;

/// Plans the query, but reads no rows.
pub async fn describe(
    node: &QueryNode,
    principal: &Principal,
    handle: &Handle,
) -> Result<SchemaRef, Failure> {
    let (timeout, sql) = (time_left(node, handle)?, handle.sql.clone());
    node.query_within(
        principal,
        timeout,
        || true,
        async move |queries| {
            let schema = |batches: Batches| ready(Ok(portable::schema(&batches.schema)));
            Ok(queries
                .engine
                .stream_sql(&queries.tenant, &sql, timeout, schema)
                .await?
                .value)
        },
    )
    .await
}

/// Dropping the stream stops the query.
pub fn run(
    node: QueryNode,
    principal: Principal,
    handle: Handle,
    unsent: Unsent,
) -> impl Stream<Item = Result<FlightData, Failure>> {
    // One message waits while the next is made.
    let (sender, mut receiver) = mpsc::channel(1);
    let outcome = async move {
        let sent = Arc::new(AtomicUsize::new(0));
        let counted = sent.clone();
        // The first message is the schema, which another run would give again.
        let start_again = move || counted.load(Relaxed) <= 1;
        let (timeout, sql) = (time_left(&node, &handle)?, handle.sql);
        node.query_within(&principal, timeout, start_again, async move |queries| {
            Ok(queries
                .engine
                .stream_sql(&queries.tenant, &sql, timeout, |batches| {
                    send(batches, sender, &sent, &queries, &unsent)
                })
                .await?)
        })
        .await
    };
    let messages = stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok);
    stream::select(
        messages,
        stream::once(outcome).filter_map(|outcome| ready(outcome.err().map(Err))),
    )
}

fn time_left(node: &QueryNode, handle: &Handle) -> Result<Duration, Failure> {
    let left = node.timeout_max()?.checked_sub(handle.spent);
    Ok(left.ok_or(QueryError::Deadline)?)
}

/// `sent` counts the messages, those of earlier runs included.
async fn send(
    Batches { schema, stream }: Batches,
    sender: mpsc::Sender<FlightData>,
    sent: &AtomicUsize,
    queries: &Queries,
    unsent: &Unsent,
) -> Result<(), QueryError> {
    let schema = portable::schema(&schema);
    // The encoder would cut a batch into equal numbers of rows, whatever their sizes.
    let encoder = FlightDataEncoderBuilder::new()
        .with_schema(schema.clone())
        .with_max_flight_data_size(usize::MAX);
    let pieces = stream
        .map_err(|error| FlightError::ExternalError(error.into()))
        .map_ok(move |batch| stream::iter(portable::pieces(batch, schema.clone())).err_into())
        .try_flatten();
    let mut messages = encoder.build(pieces).map_err(|error| match &error {
        FlightError::ExternalError(ours) if let Some(ours) = ours.downcast_ref::<QueryError>() => {
            ours.clone()
        }
        other => QueryError::Invalid(format!("cannot send this result over Flight: {other}")),
    });
    let mut bytes = 0;
    unsent.clear();
    if sent.load(Relaxed) > 0 {
        messages.try_next().await?;
    }
    while let Some(mut message) = messages.try_next().await? {
        let muted = queries.muted();
        if !muted.is_empty() {
            message.app_metadata = json!({ "muted": muted }).to_string().into();
        }
        if bytes <= SMALL_BYTES_MAX {
            let (replies, more) = (
                &queries.replies,
                message.data_header.len() + message.data_body.len(),
            );
            bytes += more;
            let holding = match bytes <= SMALL_BYTES_MAX {
                true => replies.reserve(more),
                false => queries.large_streams.try_take(replies.owner.clone(), 1),
            };
            let busy = "too many large results are being streamed: try again";
            unsent.keep(holding.ok_or_else(|| QueryError::Overloaded(busy.to_owned()))?);
        }
        sender
            .send(message)
            .await
            .map_err(|_| QueryError::Unavailable("the client has gone".to_owned()))?;
        sent.fetch_add(1, Relaxed);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stratum_api::testing::node_that_queries_on;
    use stratum_catalog::Catalog;
    use stratum_store::Store;
    use tokio::{runtime::Builder, time::timeout};

    use super::*;

    #[test]
    fn the_deadline_is_kept_though_the_threads_for_queries_never_run() {
        let [io, starved] =
            [(); 2].map(|()| Builder::new_current_thread().enable_all().build().unwrap());
        io.block_on(async {
            let store = Store::in_memory();
            let node = node_that_queries_on(
                starved.handle().clone(),
                Catalog::for_tests(store.clone()).await,
                store,
            );
            tokio::time::pause();
            let [planned, read] = [(); 2].map(|()| Handle::new("SELECT 1".to_owned()));
            let anyone = Principal::default();
            let described = describe(&node, &anyone, &planned);
            let streamed = run(
                QueryNode::clone(&node),
                anyone.clone(),
                read,
                Unsent::default(),
            )
            .try_collect::<Vec<_>>();
            let both = timeout(
                2 * node.timeout_max().unwrap(),
                futures::future::join(described, streamed),
            );
            let late = Failure::from(QueryError::Deadline);
            assert_eq!(both.await, Ok((Err(late.clone()), Err(late))));
        });
    }
}
