//! The usual GET of a range from S3, sent without the general client, which takes most of its CPU time.
//!
//! 1. `request` writes and signs it, from what the general client says of the bucket.
//! 2. `pool` has a connection, which the GET's own task writes and reads.
//! 3. The reply counts only if it is a 206 with exactly that range, in a form that the bucket is known to give
//!    (`authenticity`), or says to slow down.
//!
//! Invariant: nothing else is judged here. After any other outcome the general client sends the GET again. If
//! that succeeds where ours never could, as with a header that the bucket requires, it sends all GETs for a
//! minute. journal/cheaper-gets.md has the numbers.

mod pool;
mod request;
#[cfg(test)]
mod tests;

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use object_store::{aws::AmazonS3Builder, path::Path};
use parking_lot::Mutex;
use stratum_model::ObjectName;
use tokio::time::Instant;

use self::{
    pool::{Connection, Pool},
    request::Requests,
};
use crate::{authenticity::Authentic, error::says_slow_down};

const HEAD_BYTES_MAX: usize = 16 << 10;
const HEADERS_MAX: usize = 48;
/// So many in a row are not passing.
const MISSES_MAX: usize = 8;
const REST: Duration = Duration::from_mins(1);

pub(crate) struct Direct {
    requests: Requests,
    pool: Arc<Pool>,
    forms: Arc<Authentic>,
    rests_until: Mutex<Instant>,
    /// Since the last reply.
    misses: AtomicUsize,
}

/// Why a GET got no [`Reply`].
#[derive(Debug)]
pub(crate) enum Miss {
    SlowDown(String),
    /// The next may well succeed.
    Passing,
    /// The next would fail alike, unless the fault is the object's or the bucket's.
    Lasting(String),
}

/// One whose body is still to be read.
pub(crate) struct Reply {
    pub length: usize,
    /// What came with the head.
    first: Vec<u8>,
    left: usize,
    connection: Connection,
    keeps_open: bool,
}

impl Direct {
    /// `None` if the settings ask for more than it does.
    pub fn new(
        builder: &AmazonS3Builder,
        prefix: &Path,
        forms: Arc<Authentic>,
        idle_connections_max: usize,
    ) -> Option<Self> {
        Some(Self {
            requests: Requests::new(builder, prefix)?,
            pool: Pool::new(idle_connections_max).into(),
            forms,
            rests_until: Instant::now().into(),
            misses: AtomicUsize::new(0),
        })
    }

    pub fn is_resting(&self) -> bool {
        Instant::now() < *self.rests_until.lock()
    }

    /// For when the general client has succeeded after a [`Miss::Lasting`].
    pub fn rest(&self, cause: &str) {
        tracing::debug!(cause, "GETs go through the general client for a minute");
        *self.rests_until.lock() = Instant::now() + REST;
    }

    /// Ends when the head of the reply is here.
    pub async fn get(&self, object: &ObjectName, range: Range<u64>) -> Result<Reply, Miss> {
        match self.send(object, range).await {
            Err(Miss::Passing) if self.misses.fetch_add(1, Relaxed) + 1 >= MISSES_MAX => {
                Err(Miss::Lasting("request after request has failed".into()))
            }
            outcome => outcome.inspect(|_| self.misses.store(0, Relaxed)),
        }
    }

    async fn send(&self, object: &ObjectName, range: Range<u64>) -> Result<Reply, Miss> {
        let lasting = |error: &dyn std::error::Error| Miss::Lasting(error.to_string());
        let signer = self.requests.signer().await.map_err(|it| lasting(&it))?;
        let connection = self.pool.take(&signer.url).await;
        let mut connection = connection.map_err(|it| lasting(&it))?;
        let mut bytes = signer.request(object, &range).into_bytes();
        connection.send(&bytes).await.or(Err(Miss::Passing))?;
        bytes.clear();
        while bytes.len() < HEAD_BYTES_MAX {
            let read = connection.read(HEAD_BYTES_MAX, |it| bytes.extend_from_slice(it));
            read.await.or(Err(Miss::Passing))?;
            if let Some((head, length, keeps_open)) = self.judge(&bytes, &range)? {
                bytes.drain(..head);
                return Ok(Reply {
                    length,
                    left: length.checked_sub(bytes.len()).ok_or(Miss::Passing)?,
                    first: bytes,
                    connection,
                    keeps_open,
                });
            }
        }
        Err(Miss::Lasting("a reply has too long a head".into()))
    }

    /// The lengths of a reply's head and body, and whether its connection stays open. `None` if the head
    /// has not all come.
    fn judge(
        &self,
        bytes: &[u8],
        range: &Range<u64>,
    ) -> Result<Option<(usize, usize, bool)>, Miss> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut head = httparse::Response::new(&mut headers);
        let head_bytes = match head.parse(bytes) {
            Ok(httparse::Status::Complete(length)) => length,
            Ok(httparse::Status::Partial) => return Ok(None),
            Err(error) => return Err(Miss::Lasting(error.to_string())),
        };
        if let Some(code) = head.code.filter(|&it| it != 206) {
            let body = String::from_utf8_lossy(&bytes[head_bytes..]);
            let cause = crate::without_echo(&format!("status code: {code}: {body}"));
            return Err(match code {
                400.. if says_slow_down(&cause) => Miss::SlowDown(cause),
                408 | 500.. => Miss::Passing,
                _ => Miss::Lasting(format!("a reply has the status {code}")),
            });
        }
        let header = |name: &str| {
            let found = head
                .headers
                .iter()
                .find(|it| it.name.eq_ignore_ascii_case(name));
            found.map(|it| str::from_utf8(it.value).unwrap_or("\u{fffd}"))
        };
        let length = || {
            let (first, rest) = header("content-range")?
                .strip_prefix("bytes ")?
                .split_once('-')?;
            let (last, all) = rest.split_once('/')?;
            let [first, last, all, length] =
                [first, last, all, header("content-length")?].map(|it| it.parse::<u64>().ok());
            let end = range.end.min(all?);
            let is_asked_for = first? == range.start
                && Some(last?) == end.checked_sub(1)
                && Some(length?) == end.checked_sub(range.start);
            let is_plain = header("transfer-encoding").is_none();
            let is_own = self.forms.knows(header("content-type"), header("etag"));
            (is_asked_for && is_plain && is_own).then_some(length? as usize)
        };
        let length = length().ok_or_else(|| Miss::Lasting("a reply is unusual".into()))?;
        let keeps_open = head.version == Some(1)
            && header("connection").is_none_or(|it| it.eq_ignore_ascii_case("keep-alive"));
        Ok(Some((head_bytes, length, keeps_open)))
    }
}

impl Reply {
    /// Passes on the next bytes of the body. False if there are no more.
    pub async fn read(&mut self, mut take: impl FnMut(&[u8])) -> io::Result<bool> {
        if !self.first.is_empty() {
            take(&std::mem::take(&mut self.first));
        } else if self.left > 0 {
            self.left -= self.connection.read(self.left, take).await?;
        }
        Ok(self.left > 0)
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        if self.left == 0 && self.keeps_open {
            self.connection.put_back();
        }
    }
}
