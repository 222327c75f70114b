//! Whether a connection's client has shown a credential, and how far it is read ahead meanwhile.
//!
//! A connection is *anonymous* until a handler calls [`authenticate`] for one of its requests. Anyone
//! can open one, so it must hold little.
//!
//! HTTP/2 makes that hard. With header compression 500 bytes become a request of 50 KB, and hyper
//! decodes all that the socket has before it hands on the first. So each poll of such a connection may
//! read only a quota of bytes, and an anonymous one is read no further after a few requests.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use axum::http::{Extensions, Version};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::CancellationToken;

/// At most 80 requests, or two of the largest.
const ANONYMOUS_QUOTA_BYTES: usize = 1 << 10;
/// At most 15 MB of requests, which [`crate::RequestBudget`] then admits or drops.
const QUOTA_BYTES: usize = 128 << 10;
/// Over HTTP/2. Enough for a browser to load the web UI and be asked for a key.
const ANONYMOUS_REQUESTS_MAX: usize = 32;

/// Says that the request with these extensions has a credential, or needs none on this node.
pub fn authenticate(extensions: &Extensions) {
    if let Some(standing) = extensions.get::<Arc<Standing>>() {
        standing.authenticate();
    }
}

#[derive(Default)]
pub struct Standing {
    authenticated: CancellationToken,
    /// Cancelled once there have been [`ANONYMOUS_REQUESTS_MAX`].
    has_asked_much: CancellationToken,
    http2_requests: AtomicUsize,
    is_http1: AtomicBool,
    quota_bytes: AtomicUsize,
}

impl Standing {
    pub fn authenticate(&self) {
        self.authenticated.cancel();
    }

    pub fn is_anonymous(&self) -> bool {
        !self.authenticated.is_cancelled()
    }

    pub fn is_anonymous_http2(&self) -> bool {
        self.is_anonymous() && !self.is_http1.load(Relaxed)
    }

    /// `None` if the client authenticates first, which drops `work`.
    pub async fn while_anonymous<F: Future>(&self, work: F) -> Option<F::Output> {
        self.authenticated.run_until_cancelled(work).await
    }

    /// Ends when an anonymous connection is read no further.
    pub async fn has_asked_much(&self) {
        self.has_asked_much.cancelled().await;
    }

    pub fn count_request(&self, version: Version) {
        if version < Version::HTTP_2 {
            self.is_http1.store(true, Relaxed);
        } else if self.http2_requests.fetch_add(1, Relaxed) + 1 == ANONYMOUS_REQUESTS_MAX {
            self.has_asked_much.cancel();
        }
    }

    /// Comes before each poll of the connection.
    pub fn renew_quota(&self) {
        let bytes = match (self.is_http1.load(Relaxed), self.is_anonymous()) {
            (true, _) => usize::MAX,
            (false, false) => QUOTA_BYTES,
            (false, true) if self.is_cut_off() => 0,
            (false, true) => ANONYMOUS_QUOTA_BYTES,
        };
        self.quota_bytes.store(bytes, Relaxed);
    }

    fn is_cut_off(&self) -> bool {
        self.is_anonymous() && self.has_asked_much.is_cancelled()
    }
}

/// A stream that is read within its connection's quota. Its task must also await
/// [`Standing::while_anonymous`], which wakes it when it may read again.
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
            if !standing.is_cut_off() {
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
        let left = quota.saturating_sub(buffer.filled().len() - filled);
        standing.quota_bytes.store(left, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Paced<S> {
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

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
