//! Connections to the bucket, each of which has one request at a time and no buffer or task of its own.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustls::{ClientConfig, crypto::aws_lc_rs, pki_types::ServerName};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    net::{TcpStream, lookup_host},
    time::{Instant, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::either::Either;
use url::Url;

use crate::transfer::POOL_SILENCE_MAX;

/// A firewall may have forgotten one that has been idle for longer.
const IDLE_TIME_MAX: Duration = Duration::from_mins(1);
/// After this the general client tries, which races the addresses.
const CONNECT_TIME_MAX: Duration = Duration::from_millis(500);
/// Of one read. It stays in the processor's cache until it is copied out.
const READ_BYTES_MAX: usize = 256 << 10;

thread_local! {
    static BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_BYTES_MAX].into());
}

type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub(super) struct Pool {
    /// In the order in which they ended their last replies.
    idle: Mutex<VecDeque<(Stream, Instant)>>,
    idle_max: usize,
    tls: OnceLock<Result<TlsConnector, rustls::Error>>,
}

/// It is closed when dropped, unless it has been put back.
pub(super) struct Connection {
    stream: Option<Stream>,
    pool: Arc<Pool>,
    taken: Instant,
}

impl Pool {
    pub fn new(idle_max: usize) -> Self {
        Self {
            idle: Mutex::default(),
            idle_max,
            tls: OnceLock::new(),
        }
    }

    pub async fn take(self: &Arc<Self>, url: &Url) -> io::Result<Connection> {
        let taken = Instant::now();
        let stream = loop {
            let Some((mut stream, since)) = self.idle.lock().pop_back() else {
                break Box::pin(self.connect(url)).await?;
            };
            // One that the bucket has closed is readable.
            let (context, byte) = (&mut Context::from_waker(Waker::noop()), &mut [0]);
            let read = Pin::new(&mut stream).poll_read(context, &mut ReadBuf::new(byte));
            if read.is_pending() && taken < since + IDLE_TIME_MAX {
                break stream;
            }
        };
        Ok(Connection {
            stream: Some(stream),
            pool: self.clone(),
            taken,
        })
    }

    async fn connect(&self, url: &Url) -> io::Result<Stream> {
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let port = url.port_or_known_default().unwrap_or_default();
        let mut addresses = Vec::from_iter(lookup_host((host, port)).await?);
        // S3 has several, and limits what each serves. A route to IPv6 is the likelier to be dead.
        addresses.shuffle(&mut rand::rng());
        addresses.sort_by_key(|it| it.is_ipv6());
        let stream = timeout(CONNECT_TIME_MAX, TcpStream::connect(&addresses[..])).await??;
        stream.set_nodelay(true)?;
        metrics::counter!("stratum_store_connections_total").increment(1);
        if url.scheme() == "http" {
            return Ok(Either::Left(stream));
        }
        let tls = self.tls.get_or_init(|| {
            let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
            let config =
                (config.with_safe_default_protocol_versions()?).with_platform_verifier()?;
            Ok(Arc::new(config.with_no_client_auth()).into())
        });
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let stream = tls.clone().map_err(io::Error::other)?.connect(name, stream);
        Ok(Either::Right(stream.await?.into()))
    }
}

impl Connection {
    fn stream(&mut self) -> &mut Stream {
        self.stream.as_mut().expect("it has not been put back")
    }

    pub async fn send(&mut self, request: &[u8]) -> io::Result<()> {
        self.stream().write_all(request).await?;
        self.stream().flush().await
    }

    /// Passes on at least one byte, and at most `bytes_max`. Returns how many.
    pub async fn read(
        &mut self,
        bytes_max: usize,
        mut take: impl FnMut(&[u8]),
    ) -> io::Result<usize> {
        let read = |context: &mut Context| {
            BUFFER.with_borrow_mut(|buffer| {
                let mut buffer = ReadBuf::new(&mut buffer[..bytes_max.min(READ_BYTES_MAX)]);
                ready!(Pin::new(self.stream()).poll_read(context, &mut buffer))?;
                take(buffer.filled());
                Poll::Ready(match buffer.filled().len() {
                    0 => Err(io::ErrorKind::UnexpectedEof.into()),
                    length => Ok(length),
                })
            })
        };
        poll_fn(read).await
    }

    /// All of its reply must have been read.
    pub fn put_back(&mut self) {
        let (now, mut idle) = (Instant::now(), self.pool.idle.lock());
        idle.extend(self.stream.take().map(|it| (it, now)));
        if idle.len() > self.pool.idle_max || idle[0].1 + IDLE_TIME_MAX < now {
            idle.pop_front();
        }
    }
}

impl Drop for Connection {
    /// If it is given up after a while in which no other has answered, they may all be dead.
    fn drop(&mut self) {
        if self.stream.is_some() && self.taken.elapsed() > POOL_SILENCE_MAX {
            let mut idle = self.pool.idle.lock();
            if idle.back().is_some_and(|it| it.1 <= self.taken) {
                idle.clear();
            }
        }
    }
}
