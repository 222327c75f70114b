//! Reads a refused request's body to its end: closing a connection with bytes unread resets it, and
//! the client would see that instead of the refusal.
//!
//! Under fivefold overload four bodies in five are refused, and copying them out of the kernel
//! costs a tenth of the processor. So where a body lies bare on the socket, Linux is told to drop
//! it, and hyper is given zeros to count.
//!
//! Invariant: only bytes of the refused body are dropped. hyper puts all that it holds of a body
//! into one chunk, and reads no more until that is taken. So what the body lacks right after a
//! chunk is all still in the kernel. Tested by `the_request_after_a_refused_one_is_whole`.

use std::{
    io::{self, IoSlice},
    os::fd::AsRawFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::BodyDataStream,
    http::{Extensions, Request, Version},
};
use futures::StreamExt;
use hyper::body::Body;
use nix::sys::socket::{MsgFlags, recv};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    time::{Instant, timeout, timeout_at},
};

use crate::standing::Standing;

const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A body that takes longer is short of a link, and not of a processor.
const REPLY_DELAY_MAX: Duration = Duration::from_millis(50);

/// Takes the extensions of the body's request, and the time by which the body was due had it been
/// wanted.
pub async fn discard(extensions: &Extensions, mut body: BodyDataStream, deadline: Instant) {
    drain(extensions, &mut body, deadline).await;
}

/// As [`discard`], but it returns soon, so that a sender that heeds the reply need not send the rest. Refused bodies
/// would otherwise keep a full link full. For the other senders, a task reads on.
pub async fn discard_behind_reply(
    extensions: &Extensions,
    mut body: BodyDataStream,
    deadline: Instant,
) {
    let at_once = timeout(REPLY_DELAY_MAX, drain(extensions, &mut body, deadline));
    if at_once.await.is_err() {
        // That task runs beside hyper's, and so cannot know how much of the body is still in the kernel.
        let mut extensions = extensions.clone();
        extensions.remove::<Unwanted>();
        tokio::spawn(async move { discard(&extensions, body, deadline).await });
    }
}

async fn drain(extensions: &Extensions, body: &mut BodyDataStream, deadline: Instant) {
    // Just anyone has one body at a time read to its end. HTTP/2 resets the other streams after their
    // replies, which most clients still take, though not curl.
    if (extensions.get::<Arc<Standing>>()).is_some_and(|it| it.is_anonymous_crowd()) {
        return;
    }
    let unwanted = ClearedOnDrop(extensions.get().cloned().unwrap_or_default());
    let drain = async {
        while let Ok(Some(Ok(_))) = timeout(SILENCE_MAX, body.next()).await {
            unwanted.0.set(
                Body::size_hint(&*body)
                    .exact()
                    .and_then(|bytes| bytes.try_into().ok())
                    .unwrap_or(0),
            );
        }
    };
    timeout_at(deadline, drain).await.ok();
}

/// How many of a socket's next bytes nobody will look at.
#[derive(Clone, Default)]
pub struct Unwanted(Arc<AtomicUsize>);

impl Unwanted {
    /// Lets [`discard`] reach the socket, except where other requests' frames lie among a body's.
    pub fn attach_to<B>(&self, mut request: Request<B>) -> Request<B> {
        if request.version() < Version::HTTP_2 {
            request.extensions_mut().insert(self.clone());
        }
        request
    }

    fn set(&self, bytes: usize) {
        self.0.store(bytes, Relaxed);
    }
}

struct ClearedOnDrop(Unwanted);

impl Drop for ClearedOnDrop {
    fn drop(&mut self) {
        self.0.set(0);
    }
}

/// A connection without TLS, whose unwanted bytes read as zeros.
pub struct BareSocket {
    pub stream: TcpStream,
    pub unwanted: Unwanted,
}

impl AsyncRead for BareSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let unwanted = self.unwanted.0.load(Relaxed);
        if unwanted == 0 || !cfg!(target_os = "linux") {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        loop {
            ready!(self.stream.poll_read_ready(context))?;
            let zeros = buffer.initialize_unfilled_to(unwanted.min(buffer.remaining()));
            let skip = || Ok(recv(self.stream.as_raw_fd(), zeros, MsgFlags::MSG_TRUNC)?);
            match self.stream.try_io(Interest::READABLE, skip) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                skipped => {
                    let skipped = skipped?;
                    self.unwanted.set(unwanted - skipped);
                    buffer.advance(skipped);
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncWrite for BareSocket {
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

#[cfg(test)]
mod tests {
    use axum::{Router, body::Bytes, extract::Request, routing::post};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::Listening;

    fn in_a_minute() -> Instant {
        Instant::now() + Duration::from_secs(60)
    }

    /// Refuses after `chunks` chunks of the body.
    async fn refuse(request: Request, chunks: usize) -> &'static str {
        let (head, body) = request.into_parts();
        let mut body = body.into_data_stream();
        body.by_ref().take(chunks).count().await;
        discard(&head.extensions, body, in_a_minute()).await;
        "<refused>"
    }

    async fn count_sevens(body: Bytes) -> String {
        format!("<{}>", body.iter().filter(|byte| **byte == b'7').count())
    }

    /// Every request is sent before any reply is read, so each lies right behind a refused body.
    #[tokio::test(flavor = "multi_thread")]
    async fn the_request_after_a_refused_one_is_whole() {
        let routes = Router::new()
            .route("/at-once", post(|request| refuse(request, 0)))
            .route("/midway", post(|request| refuse(request, 2)))
            .route("/taken", post(count_sevens));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut reader, mut writer) = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap()
            .into_split();
        tokio::spawn(Listening::default().serve(listener, routes, CancellationToken::new()));

        let sized = |path, bytes| {
            format!(
                "POST {path} HTTP/1.1\r\nContent-Length: {bytes}\r\n\r\n{}",
                "7".repeat(bytes)
            )
        };
        let chunked =
            "POST /at-once HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n777\r\n0\r\n\r\n";
        let (mut requests, mut expected) = (String::new(), Vec::new());
        for bytes in [
            0, 1, 100, 8191, 8192, 65_535, 65_536, 65_537, 300_001, 1_500_000,
        ] {
            for refused in [
                sized("/at-once", bytes),
                sized("/midway", bytes),
                chunked.to_owned(),
            ] {
                requests += &(refused + &sized("/taken", bytes));
                expected.extend(["refused".to_owned(), bytes.to_string()]);
            }
        }
        requests += "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";
        let mut replies = String::new();
        tokio::try_join!(
            writer.write_all(requests.as_bytes()),
            reader.read_to_string(&mut replies)
        )
        .unwrap();
        let replies: Vec<_> = replies
            .split('<')
            .skip(1)
            .filter_map(|rest| rest.split('>').next())
            .collect();
        assert_eq!(replies, expected);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_reply_can_come_before_the_body_ends_and_the_next_request_is_whole() {
        let refuse_early = async |request: Request| {
            let (head, body) = request.into_parts();
            discard_behind_reply(&head.extensions, body.into_data_stream(), in_a_minute()).await;
            "<refused>"
        };
        let routes = Router::new()
            .route("/early", post(refuse_early))
            .route("/taken", post(count_sevens));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = (TcpStream::connect(listener.local_addr().unwrap()).await).unwrap();
        tokio::spawn(Listening::default().serve(listener, routes, CancellationToken::new()));
        let head = |path| format!("POST {path} HTTP/1.1\r\nContent-Length: 1500000\r\n\r\n");
        let sevens = "7".repeat(1_500_000);
        let (first, rest) = sevens.split_at(100_000);
        let steps = [
            (head("/early") + first, "<refused>"),
            (rest.to_owned() + &head("/taken") + &sevens, "<1500000>"),
        ];
        for (bytes, expected) in steps.iter().cycle().take(40) {
            sender.write_all(bytes.as_bytes()).await.unwrap();
            let mut reply = Vec::new();
            while !reply.ends_with(b">") {
                assert_ne!(sender.read_buf(&mut reply).await.unwrap(), 0);
            }
            assert!(reply.ends_with(expected.as_bytes()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_is_read_to_its_end_unless_it_stalls() {
        for (pause_seconds, expected) in [(5, 8), (11, 0)] {
            let read = Arc::new(AtomicUsize::new(0));
            let chunks =
                futures::stream::repeat(read.clone())
                    .take(8)
                    .then(move |read| async move {
                        tokio::time::sleep(Duration::from_secs(pause_seconds)).await;
                        read.fetch_add(1, Relaxed);
                        io::Result::Ok("chunk")
                    });
            let body = axum::body::Body::from_stream(chunks);
            discard(&Extensions::new(), body.into_data_stream(), in_a_minute()).await;
            assert_eq!(read.load(Relaxed), expected);
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn unwanted_bytes_are_not_copied() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap()
            .write_all(b"12345")
            .await
            .unwrap();
        let mut socket = BareSocket {
            stream: listener.accept().await.unwrap().0,
            unwanted: Unwanted::default(),
        };
        socket.unwanted.set(3);
        let mut read = [0; 5];
        socket.read_exact(&mut read).await.unwrap();
        assert_eq!(read, [0, 0, 0, b'4', b'5']);
    }
}
