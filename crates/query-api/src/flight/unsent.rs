//! What an answer holds of the node's budgets until its last byte has left the node.
//!
//! Its query ends sooner: with the last message in a channel, and another in the buffers of HTTP/2, where they stay
//! for as long as the client does not read.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use stratum_query::Holding;

/// The holdings are given back when the last copy is dropped.
#[derive(Clone, Default)]
pub struct Unsent(Arc<Mutex<Vec<Holding>>>);

struct Frame {
    bytes: Bytes,
    _unsent: Unsent,
}

impl Unsent {
    pub(super) fn keep(&self, holding: Holding) {
        self.0.lock().push(holding);
    }

    /// For a query that starts again, having sent no rows.
    pub(super) fn clear(&self) {
        self.0.lock().clear();
    }

    /// The same body, which has a copy of this, as each of its frames does.
    pub(super) fn attach_to(self, body: Body) -> Body {
        Body::new(body.map_frame(move |frame| {
            let _unsent = self.clone();
            frame.map_data(|bytes| Bytes::from_owner(Frame { bytes, _unsent }))
        }))
    }
}

impl AsRef<[u8]> for Frame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use stratum_query::{FairPool, Owner};

    use super::*;

    #[tokio::test]
    async fn a_frame_keeps_the_holdings_after_its_body_has_gone() {
        let (pool, unsent) = (FairPool::new(100), Unsent::default());
        let take = || pool.try_take(Owner::default(), 100);
        unsent.keep(take().unwrap());
        let frame = unsent.attach_to("rows".into()).frame().await;
        assert!(take().is_none());
        drop(frame);
        assert!(take().is_some());
    }
}
