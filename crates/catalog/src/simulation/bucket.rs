//! The bucket, as one simulated node reaches it.

use std::{path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt, TryFutureExt,
    stream::{self, BoxStream},
};
use stratum_model::{Nanos, ObjectName, SECOND};

use super::{
    ledger::SimulatedLedger,
    oracle::Row,
    universe::{Place, Universe},
};
use crate::{
    error::Result,
    world::{Bucket, Condition, Ledger, Tag},
};

pub struct SimulatedBucket {
    universe: Arc<Universe>,
    route: (Place, Place),
}

impl SimulatedBucket {
    pub fn new(universe: Arc<Universe>, node: usize) -> Self {
        Self {
            universe,
            route: (Place::Node(node), Place::Bucket),
        }
    }

    pub async fn upload(&self, object: ObjectName, rows: Vec<Row>) -> Result<()> {
        self.request(move |universe| universe.oracle.lock().uploaded(object, rows))
            .await
    }

    pub async fn download(&self, object: ObjectName) -> Result<Option<Vec<Row>>> {
        self.request(move |universe| universe.oracle.lock().objects.get(&object).cloned())
            .await
    }

    async fn request<T: Send + 'static>(
        &self,
        serve: impl FnOnce(&Universe) -> T + Send + 'static,
    ) -> Result<T> {
        let universe = self.universe.clone();
        self.universe
            .exchange(self.route, 5..60, async move { Ok(serve(&universe)) })
            .await
    }
}

/// As in S3, the tag follows from the content alone.
fn tag(bytes: &Bytes) -> Tag {
    Tag(String::from_utf8_lossy(bytes).into())
}

#[async_trait]
impl Bucket for SimulatedBucket {
    async fn now(&self) -> Result<Nanos> {
        self.request(|universe| universe.bucket_time() / SECOND * SECOND)
            .await
    }

    async fn read(&self, path: &str) -> Result<Option<(Bytes, Tag)>> {
        let path = path.to_owned();
        self.request(move |universe| {
            universe
                .stored
                .lock()
                .control
                .get(&path)
                .map(|it| (universe.garble(it.clone()), tag(it)))
        })
        .await
    }

    async fn write(&self, path: &str, bytes: Bytes, condition: Condition) -> Result<Option<Tag>> {
        let path = path.to_owned();
        let put = move |universe: &Universe| {
            let control = &mut universe.stored.lock().control;
            let holds = match condition {
                Condition::Always => true,
                Condition::Absent => !control.contains_key(&path),
                Condition::Unchanged(expected) => control.get(&path).map(tag) == Some(expected),
            };
            let written = holds.then(|| tag(&bytes))?;
            control.insert(path, bytes);
            // The client's hidden retry after a lost reply is refused because of the first attempt.
            let flakiness = universe.network.lock().flakiness;
            (!universe.chance(flakiness)).then_some(written)
        };
        self.request(put).await
    }

    fn objects(&self) -> BoxStream<'_, Result<ObjectName>> {
        let list = self.request(|universe| {
            universe
                .oracle
                .lock()
                .objects
                .keys()
                .cloned()
                .map(Ok)
                .collect::<Vec<_>>()
        });
        list.map_ok(stream::iter).try_flatten_stream().boxed()
    }

    async fn delete(&self, objects: &[ObjectName]) -> Result<()> {
        let objects = objects.to_vec();
        self.request(move |universe| {
            universe.note("deletion");
            objects
                .iter()
                .filter(|_| universe.is_judged())
                .for_each(|object| universe.oracle.lock().deleted(object));
        })
        .await
    }

    async fn open_ledger(&self, _: Nanos) -> Result<Arc<dyn Ledger>> {
        Ok(Arc::new(
            SimulatedLedger::open(self.universe.clone(), self.route).await?,
        ))
    }

    fn folder(&self) -> Option<&Path> {
        None
    }
}
