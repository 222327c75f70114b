//! Stands in for SlateDB, and is as unhelpful as its contract allows: once fenced it goes on
//! serving its own old view, and it drops obsolete rows at random times.
//!
//! It fences as SlateDB does. Each write creates the next object of a log, and an opening takes the
//! object that its predecessor would have created. Without conditions that is overwritten instead.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use imbl::OrdMap;
use parking_lot::Mutex;
use stratum_model::Version;

use super::universe::{Place, Universe};
use crate::{
    env::{Batch, Horizon, MetadataDb},
    error::{CatalogError, Result},
    leader::rows,
};

pub struct SimulatedMetadataDb {
    universe: Arc<Universe>,
    route: (Place, Place),
    epoch: u64,
    generation: Version,
    /// The object of the log that it writes next.
    next: Arc<Mutex<usize>>,
    view: Mutex<OrdMap<Bytes, Bytes>>,
}

impl SimulatedMetadataDb {
    pub async fn open(universe: Arc<Universe>, route: (Place, Place)) -> Result<Self> {
        let opened = universe.clone();
        let fence = async move {
            opened.check_room(route.0, true)?;
            let stored = &mut *opened.stored.lock();
            stored.metadata_db_epoch += 1;
            stored.log.push((stored.metadata_db.clone(), Batch::new()));
            let (epoch, view) = (
                stored.metadata_db_epoch,
                Mutex::new(stored.metadata_db.clone()),
            );
            Ok(Self {
                universe: opened.clone(),
                route,
                epoch,
                generation: stored.generation,
                next: Arc::new(Mutex::new(stored.log.len())),
                view,
            })
        };
        let millis = universe.network.lock().metadata_db_opening_millis.clone();
        universe
            .change(route, millis.unwrap_or(200..700), fence)
            .await
    }

    /// Any write of it is fenced.
    pub fn reader(universe: Arc<Universe>, route: (Place, Place)) -> Self {
        let view = Mutex::new(universe.stored.lock().metadata_db.clone());
        let generation = universe.stored.lock().generation;
        Self {
            universe,
            route,
            epoch: 0,
            generation,
            next: Arc::default(),
            view,
        }
    }

    async fn fetch(&self) -> Result<()> {
        self.universe
            .exchange(self.route, 5..60, async { Ok(()) })
            .await
    }
}

#[async_trait]
impl MetadataDb for SimulatedMetadataDb {
    async fn get(&self, key: &Bytes) -> Result<Option<Bytes>> {
        let value = self.view.lock().get(key).cloned();
        if self.universe.chance(0.1) {
            self.fetch().await?;
        }
        Ok(value.map(|value| self.universe.garble(value)))
    }

    async fn scan(&self, first: Bytes) -> Result<BoxStream<'static, Result<Bytes>>> {
        self.fetch().await?;
        let (view, family) = (self.view.lock(), first[0]);
        let rows = view.range(first..).take_while(|(key, _)| key[0] == family);
        Ok(stream::iter(
            rows.map(|(_, value)| Ok(self.universe.garble(value.clone())))
                .collect::<Vec<_>>(),
        )
        .boxed())
    }

    async fn write(&self, batch: Batch) -> Result<()> {
        let (universe, next, written) = (self.universe.clone(), self.next.clone(), batch.clone());
        let (writer, generation) = (self.route.0, self.generation);
        let apply = async move {
            universe.check_room(writer, true)?;
            let stored = &mut *universe.stored.lock();
            let position = *next.lock();
            // Nobody reads a log that was set aside, or beyond a gap.
            if generation < stored.generation || position > stored.log.len() {
                return Ok(());
            }
            if position < stored.log.len() {
                if stored.ignores_conditions_since.is_none() {
                    universe.note("fenced write");
                    return Err(CatalogError::unavailable("fenced"));
                }
                assert!(
                    stored.allows_two_writers,
                    "a deposed leader overwrote the ledger"
                );
                universe.note("overwritten log");
                stored.log[position].1 = batch.clone();
            } else {
                stored.log.push((stored.metadata_db.clone(), batch.clone()));
            }
            *next.lock() += 1;
            if universe.is_judged() {
                universe
                    .oracle
                    .lock()
                    .became_durable(&batch, universe.true_time());
                universe.check_rebuild();
            }
            stored.metadata_db = stored.log[position].0.clone();
            for (before, batch) in &mut stored.log[position..] {
                *before = stored.metadata_db.clone();
                replay(&mut stored.metadata_db, batch);
            }
            Ok(())
        };
        self.universe.change(self.route, 10..90, apply).await?;
        replay(&mut self.view.lock(), &written);
        Ok(())
    }

    fn forget(&self, horizon: Horizon) {
        if !self.universe.chance(0.05) {
            return;
        }
        let (mut view, mut stored) = (self.view.lock(), self.universe.stored.lock());
        for (key, _) in view
            .clone()
            .iter()
            .filter(|(key, _)| rows::is_obsolete(key, horizon))
        {
            view.remove(key);
            if (stored.metadata_db_epoch, stored.generation) == (self.epoch, self.generation) {
                stored.metadata_db.remove(key);
            }
        }
    }

    async fn close(&self) {
        let time = self.universe.network.lock().metadata_db_closing;
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
    }
}

fn replay(rows: &mut OrdMap<Bytes, Bytes>, batch: &Batch) {
    for (key, value) in batch.clone() {
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
    }
}
