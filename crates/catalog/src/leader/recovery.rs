//! Reads the state back from the ledger when a node begins to lead.

use std::sync::Arc;

use futures::TryStreamExt;

use super::rows;
use crate::{
    error::{CatalogError, Result},
    settings::Settings,
    state::{Head, Position, State},
    world::{Bucket, Ledger},
};

/// A node that has been following reads only what came after the state that is `known` to it.
pub async fn recover(
    bucket: &dyn Bucket,
    ledger: &dyn Ledger,
    known: Option<State>,
    settings: &Settings,
) -> Result<State> {
    let Some(head) = ledger.get(&rows::HEAD_KEY).await? else {
        return begin_empty(bucket, settings).await;
    };
    let head: Arc<Head> = Arc::new(rows::decode(&head)?);
    let mut state = known
        .filter(|known| known.version() >= head.timeline.read_floor)
        .unwrap_or_default();
    if state.version() > head.version {
        return Err(CatalogError::Unusable(
            "catalog/ went back to an older version: restart every node".into(),
        ));
    }
    if state.version() < head.version {
        let mut records = ledger
            .scan(rows::record_key(Position::after(state.version())))
            .await?;
        while let Some(record) = records.try_next().await? {
            state.apply(rows::decode(&record)?);
            tokio::task::consume_budget().await;
        }
        state.seal(head);
    }
    Ok(state)
}

async fn begin_empty(bucket: &dyn Bucket, settings: &Settings) -> Result<State> {
    // To a new catalog every object is an orphan, and the collector would delete them all.
    if let Some(object) = bucket.objects().try_next().await? {
        let problem = format!(
            "it holds {object} but no catalog: restore catalog/, or use an empty folder or prefix"
        );
        return Err(CatalogError::Unusable(problem));
    }
    let mut state = State::default();
    state.seal(Arc::new(Head {
        retention: settings.retention,
        ..Head::default()
    }));
    Ok(state)
}
