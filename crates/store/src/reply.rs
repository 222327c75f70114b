//! One request for a range, and its reply: directly if that is possible, and otherwise by the general client.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{GetOptions, GetResult, GetResultPayload, ObjectStore};
use stratum_model::ObjectName;

use crate::{
    body::Body,
    bucket::path,
    direct::{self, Direct, Miss},
    error::{Result, StoreError},
    reads::Reads,
    retry::{Failure, within},
};

/// Its head has come.
pub(crate) enum Reply {
    Direct(direct::Reply),
    General(Box<GetResult>),
}

impl Reply {
    /// It owns all that it needs, so that it can be drained after another has won.
    pub async fn to_request(
        direct: Option<Arc<Direct>>,
        objects: Arc<dyn ObjectStore>,
        object: ObjectName,
        range: Range<u64>,
        reads: Reads,
    ) -> Result<Self> {
        let mut lasting = None;
        if let Some(direct) = direct {
            reads.count_request();
            match direct.get(&object, range.clone()).await {
                Ok(reply) => return Ok(Self::Direct(reply)),
                Err(Miss::SlowDown(cause)) => return Err(StoreError::SlowDown(cause)),
                Err(Miss::Passing) => {}
                Err(Miss::Lasting(cause)) => lasting = Some((direct, cause)),
            }
        }
        reads.count_request();
        let options = GetOptions::new().with_range(Some(range));
        let reply = objects.get_opts(&path(&object), options).await;
        let reply = reply.map_err(|error| StoreError::reading(&object, error))?;
        lasting.inspect(|(direct, cause)| direct.rest(cause));
        Ok(Self::General(reply.into()))
    }

    /// That of its body.
    pub fn length(&self) -> usize {
        match self {
            Self::Direct(reply) => reply.length,
            Self::General(reply) => (reply.range.end - reply.range.start) as usize,
        }
    }

    /// The `wanted` ranges of a body that begins at `start`, and how much of it came. It may fall silent for
    /// `timeout`.
    pub async fn read(
        self,
        start: u64,
        wanted: &[Range<u64>],
        timeout: Duration,
        reads: &Reads,
    ) -> Result<(Vec<Bytes>, usize), Failure> {
        let mut body = Body::new(wanted, start..start + self.length() as u64);
        let mut take = |chunk: &[u8]| {
            reads.count_bytes(chunk.len());
            body.push(chunk);
        };
        match self {
            Self::Direct(mut reply) => {
                while let Ok(true) = within(timeout, reply.read(&mut take)).await? {}
            }
            Self::General(reply) if matches!(reply.payload, GetResultPayload::File(..)) => {
                let whole = Box::pin(reply.bytes()).await?;
                let arrived = whole.len();
                reads.count_bytes(arrived);
                return Ok((Body::cut(wanted, whole), arrived));
            }
            Self::General(reply) => {
                let mut chunks = reply.into_stream();
                while let Some(chunk) = within(timeout, chunks.try_next()).await?? {
                    take(&chunk);
                }
            }
        }
        let arrived = (body.position - start) as usize;
        Ok((body.finish(), arrived))
    }
}
