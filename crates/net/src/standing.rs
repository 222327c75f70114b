//! Whether a connection's client has shown a credential, and how far it is read ahead meanwhile.
//!
//! A connection is *anonymous* until a handler calls [`authenticate`] for one of its requests. Anyone
//! can open one, so it must hold little.
//!
//! HTTP/2 makes that hard. With header compression 500 bytes become a request of 50 KB, and hyper
//! decodes all that the socket has before it hands on the first. So each poll of such a connection may
//! read only a quota of bytes, and an anonymous one is not read while a few requests await their
//! answers. An answer too is held until the client takes it, so such a connection is asked to leave
//! after a few of them, and is read no further if it does not.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use axum::http::{Extensions, Version};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::CancellationToken;

use crate::tenancy::Tenant;

/// At most 80 requests, or two of the largest.
const ANONYMOUS_QUOTA_BYTES: usize = 1 << 10;
/// At most 15 MB of requests, which [`crate::RequestBudget`] then admits or drops.
const QUOTA_BYTES: usize = 128 << 10;
/// These three are of an anonymous connection over HTTP/2. It is not read while so many requests are
/// unanswered.
const UNANSWERED_MAX: usize = 32;
/// It is sent a GOAWAY after so many answers. A browser can load the web UI and be asked for a key.
const ANSWERS_MAX: usize = 32;
/// It is read no further after so many requests. Until then the GOAWAY can take its course, by which
/// a client learns which of its requests to send again on a new connection.
const REQUESTS_MAX: usize = 160;

/// Says that the request with these extensions has a credential, or needs none on this node. Its
/// connection counts as that tenant's from now on.
pub fn authenticate(extensions: &Extensions, tenant: Option<&str>) {
    if let Some(standing) = extensions.get::<Arc<Standing>>() {
        if standing.tenant().as_deref() != tenant {
            *standing.tenant.lock() = tenant.map(Arc::from);
        }
        standing.authenticate();
    }
}

/// How many bytes have come so far over the connection of the request with these extensions.
pub fn bytes_received(extensions: &Extensions) -> u64 {
    let standing = extensions.get::<Arc<Standing>>();
    standing.map_or(0, |it| it.received_bytes.load(Relaxed))
}

/// Where handlers note whether the client of that connection sends little.
pub fn is_quiet(extensions: &Extensions) -> Arc<AtomicBool> {
    let standing = extensions.get::<Arc<Standing>>();
    standing.map_or_else(Arc::default, |it| it.is_quiet.clone())
}

#[derive(Default)]
pub struct Standing {
    authenticated: CancellationToken,
    tenant: Mutex<Tenant>,
    /// Cancelled once there have been [`ANSWERS_MAX`].
    has_asked_much: CancellationToken,
    /// Both count only over HTTP/2.
    requests: AtomicUsize,
    answers: AtomicUsize,
    /// Waits for the connection to be read again.
    reader: AtomicWaker,
    is_http1: AtomicBool,
    quota_bytes: AtomicUsize,
    received_bytes: AtomicU64,
    is_quiet: Arc<AtomicBool>,
}

impl Standing {
    pub fn authenticate(&self) {
        if self.is_anonymous() {
            self.authenticated.cancel();
            self.reader.wake();
        }
    }

    pub fn tenant(&self) -> Tenant {
        self.tenant.lock().clone()
    }

    pub fn is_anonymous(&self) -> bool {
        !self.authenticated.is_cancelled()
    }

    /// Whether a request that is being refused is one of several from just anyone.
    pub fn is_anonymous_crowd(&self) -> bool {
        self.is_anonymous() && self.unanswered() > 1
    }

    /// `None` if the client authenticates first, which drops `work`.
    pub async fn while_anonymous<F: Future>(&self, work: F) -> Option<F::Output> {
        self.authenticated.run_until_cancelled(work).await
    }

    /// Ends when an anonymous connection should be asked to leave.
    pub async fn has_asked_much(&self) {
        self.has_asked_much.cancelled().await;
    }

    /// The request counts as answered once the result is dropped.
    pub fn count_request(self: &Arc<Self>, version: Version) -> Option<Unanswered> {
        if version < Version::HTTP_2 {
            self.is_http1.store(true, Relaxed);
            // Now, because this request may make a tunnel of the connection within the same poll.
            self.renew_quota();
            return None;
        }
        self.requests.fetch_add(1, Relaxed);
        Some(Unanswered(self.clone()))
    }

    /// Comes before each poll of the connection.
    pub fn renew_quota(&self) {
        let bytes = match (self.is_http1.load(Relaxed), self.is_anonymous()) {
            (true, _) => usize::MAX,
            (false, false) => QUOTA_BYTES,
            (false, true) if self.is_held_back() => 0,
            (false, true) => ANONYMOUS_QUOTA_BYTES,
        };
        self.quota_bytes.store(bytes, Relaxed);
    }

    fn unanswered(&self) -> usize {
        (self.requests.load(Relaxed)).saturating_sub(self.answers.load(Relaxed))
    }

    fn is_held_back(&self) -> bool {
        self.is_anonymous()
            && (self.unanswered() >= UNANSWERED_MAX || self.requests.load(Relaxed) >= REQUESTS_MAX)
    }
}

pub struct Unanswered(Arc<Standing>);

impl Drop for Unanswered {
    fn drop(&mut self) {
        if self.0.answers.fetch_add(1, Relaxed) + 1 == ANSWERS_MAX && self.0.is_anonymous() {
            self.0.has_asked_much.cancel();
        }
        self.0.reader.wake();
    }
}

/// A stream that is read within its connection's quota.
pub struct Paced<S> {
    pub stream: S,
    pub standing: Arc<Standing>,
}

impl<S: AsyncRead + Unpin> AsyncRead for Paced<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { stream, standing } = self.get_mut();
        let (quota, filled) = (standing.quota_bytes.load(Relaxed), buffer.filled().len());
        if quota == 0 {
            standing.reader.register(context.waker());
            if !standing.is_held_back() {
                context.waker().wake_by_ref();
            }
            return Poll::Pending;
        }
        if quota <= ANONYMOUS_QUOTA_BYTES {
            let mut small =
                ReadBuf::new(buffer.initialize_unfilled_to(quota.min(buffer.remaining())));
            ready!(Pin::new(stream).poll_read(context, &mut small))?;
            let read = small.filled().len();
            buffer.advance(read);
        } else {
            ready!(Pin::new(stream).poll_read(context, buffer))?;
        }
        let read = buffer.filled().len() - filled;
        (standing.quota_bytes).store(quota.saturating_sub(read), Relaxed);
        standing.received_bytes.fetch_add(read as u64, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Paced<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// A client that is asked to leave is still acknowledging its replies. To close before it does would
    /// reset the connection, and lose those that are on their way.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_shutdown(context))?;
        while self.standing.has_asked_much.is_cancelled() {
            let mut ignored = [0; 1024];
            let mut ignored = ReadBuf::new(&mut ignored);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut ignored))?;
            if ignored.filled().is_empty() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn a_client_that_is_asked_to_leave_closes_first() {
        let ((stream, mut client), standing) = (duplex(64), Arc::<Standing>::default());
        (0..ANSWERS_MAX).for_each(|_| drop(standing.count_request(Version::HTTP_2)));
        let mut stream = Paced { stream, standing };
        let mut closing = std::pin::pin!(stream.shutdown());
        client.write_all(b"a window update").await.unwrap();
        assert!(futures::poll!(&mut closing).is_pending());
        drop(client);
        closing.await.unwrap();
    }
}
