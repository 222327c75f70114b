//! What the first node writes into a new store, and every node reads before it does anything else.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    error::{CatalogError, Result},
    settings::Settings,
    world::{Bucket, Condition},
};

/// Every release looks here first, so that it can refuse a store of another format.
const PATH: &str = "cluster/charter.json";
/// Of everything in the store. Raise it when an older release would misread what this one writes.
const FORMAT: u32 = 3;
/// Earlier formats were never released, and the code that read them is gone.
const FORMAT_OLDEST: u32 = 3;
const ATTEMPTS_MAX: u32 = 8;

#[derive(Serialize, Deserialize)]
pub struct ClusterManifest {
    format: u32,
    /// Whoever can read the bucket is a peer.
    pub secret: String,
    pub settings: Settings,
}

impl ClusterManifest {
    /// Writes one with `settings` if there is none.
    pub async fn load(bucket: &dyn Bucket, settings: Settings) -> Result<Self> {
        let mut attempts = 0;
        loop {
            attempts += 1;
            match Self::try_load(bucket, settings).await {
                Err(error) if error.is_retryable() && attempts < ATTEMPTS_MAX => {}
                result => return result,
            }
            tokio::time::sleep(Duration::from_millis(20 << attempts)).await;
        }
    }

    async fn try_load(bucket: &dyn Bucket, settings: Settings) -> Result<Self> {
        if let Some((bytes, _)) = bucket.read(PATH).await? {
            return Self::parse(&bytes);
        }
        let manifest = Self {
            format: FORMAT,
            secret: format!("{:032x}", rand::random::<u128>()),
            settings,
        };
        let bytes = serde_json::to_vec_pretty(&manifest).expect("plain data always encodes");
        let written = bucket.write(PATH, bytes.into(), Condition::Absent).await?;
        written
            .map(|_| manifest)
            .ok_or_else(|| CatalogError::unavailable("another node is creating the store"))
    }

    fn parse(bytes: &[u8]) -> Result<Self> {
        /// The one field that every format will have.
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        let damaged = |error| CatalogError::damaged(PATH, error);
        let Versioned { format } = serde_json::from_slice(bytes).map_err(damaged)?;
        if format > FORMAT {
            let problem = format!(
                "it has format {format}, and this release reads up to {FORMAT}: upgrade Stratum"
            );
            return Err(CatalogError::Unusable(problem));
        }
        if format < FORMAT_OLDEST {
            return Err(CatalogError::Unusable(format!(
                "it has format {format}, and this release reads none before {FORMAT_OLDEST}: \
                 query it with the build that wrote it, and give this one an empty --store"
            )));
        }
        serde_json::from_slice(bytes).map_err(damaged)
    }
}
