//! What the first node writes into a new store, and every node reads before it does anything else.
//!
//! A second manifest would have another secret, and split the cluster. So one is written only where
//! there is nothing else, and it is kept twice: whoever finds one copy gone writes it again.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use stratum_store::Store;

use crate::{
    env::{Bucket, Condition},
    error::{CatalogError, Result},
    settings::Settings,
    state::Level,
    store_id,
};

/// Every release looks here first, so that it can refuse a store of another format.
const PATH: &str = "cluster/charter.json";
/// Of everything in the store.
const FORMAT_NEWEST: u32 = format_at(Level::NEWEST);
/// Earlier formats were never released, and the code that read them is gone.
const FORMAT_OLDEST: u32 = 3;
const ATTEMPTS_MAX: u32 = 8;

const fn format_at(level: Level) -> u32 {
    4 + level.number()
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterManifest {
    format: u32,
    /// That which the store was created with, unless that is unknown. No row is older.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_format: Option<u32>,
    /// Drawn at random when the store is created.
    pub id: String,
    /// Keeps strangers off the port for peers. To be a node takes more: see `node_keys`.
    pub secret: String,
    /// See [`Self::masking_secret`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    masking_secret: Option<String>,
    pub settings: Settings,
}

/// The one field that every format will have.
#[derive(Deserialize)]
struct Versioned {
    format: u32,
}

impl ClusterManifest {
    pub fn new(settings: Settings, level: Level) -> Self {
        Self {
            format: format_at(level),
            first_format: None,
            id: format!("{:016x}", rand::random::<u64>()),
            secret: format!("{:032x}", rand::random::<u128>()),
            masking_secret: None,
            settings,
        }
    }

    /// Stored ids depend on it, and an admin may change the other secret. So it follows from that one only until the
    /// format allows masking. From then on it is written down.
    pub fn masking_secret(&self) -> String {
        let derive = || blake3::derive_key("stratum masking", self.secret.as_bytes());
        (self.masking_secret.clone()).unwrap_or_else(|| blake3::Hash::from(derive()).to_string())
    }

    /// It tells one secret of masking from another, and gives neither away.
    pub fn masking_checksum(&self) -> u64 {
        let key = blake3::derive_key("stratum masking checksum", self.masking_secret().as_bytes());
        u64::from_le_bytes(key.as_chunks().0[0])
    }

    /// Either copy, whatever else is in the store.
    pub async fn find(bucket: &dyn Bucket) -> Result<Option<Self>> {
        match (
            Self::read(bucket, PATH).await?,
            store_id::check_unmixed(bucket).await?,
        ) {
            (None, Some(copy)) => Self::read(bucket, &copy).await,
            (main, _) => Ok(main),
        }
    }

    /// For a recovery that has found neither copy. The write of an earlier attempt, which was killed,
    /// may still arrive. Whichever arrives first counts.
    pub async fn replace_lost(
        bucket: &dyn Bucket,
        settings: Settings,
        level: Level,
    ) -> Result<Self> {
        if let Some(manifest) = Self::find(bucket).await? {
            return Ok(manifest);
        }
        Self::new(settings, level).create(bucket, PATH).await?;
        let found = Self::read(bucket, PATH).await?;
        found.ok_or_else(|| CatalogError::unavailable(format!("{PATH} was deleted meanwhile")))
    }

    /// Creates the store if the place is empty and there is a `new_store`. Also returns whether it did.
    pub async fn load(
        bucket: &dyn Bucket,
        new_store: Option<(Settings, Level)>,
    ) -> Result<(Self, bool)> {
        let mut attempts = 0;
        loop {
            attempts += 1;
            match Self::try_load(bucket, new_store).await {
                Err(error) if error.is_retryable() && attempts < ATTEMPTS_MAX => {}
                result => return result,
            }
            tokio::time::sleep(Duration::from_millis(20 << attempts)).await;
        }
    }

    /// Fails if the name of this empty place may be a slip for that of a store.
    pub async fn check_is_no_slip(place: &Store) -> Result<()> {
        match place.lookalike(PATH).await {
            Ok(None) => Ok(()),
            Ok(Some(store)) => Err(CatalogError::Unusable(format!(
                "there is no store there, but there is one at {store}. Correct --store, or pass \
                 --new-store to create a second one"
            ))),
            Err(error) => Err(CatalogError::Unavailable(format!(
                "there is no store there, and it is not known whether one has a similar name. Pass \
                 --new-store to create one all the same ({error})"
            ))),
        }
    }

    /// Fails as [`Self::load`] would without settings, but writes nothing.
    pub async fn check_is_there(bucket: &dyn Bucket) -> Result<()> {
        let found = match Self::read(bucket, PATH).await? {
            Some(manifest) => manifest,
            None => (Self::find_copy(bucket).await?).ok_or_else(CatalogError::no_store)?,
        };
        match store_id::check_unmixed(bucket).await? {
            Some(other) if other != found.copy_path() => Err(store_id::mixed(PATH, &other)),
            _ => Ok(()),
        }
    }

    async fn try_load(
        bucket: &dyn Bucket,
        new_store: Option<(Settings, Level)>,
    ) -> Result<(Self, bool)> {
        let found = match Self::read(bucket, PATH).await? {
            Some(manifest) => Some(manifest),
            None => Self::find_copy(bucket).await?,
        };
        if let Some(manifest) = found {
            manifest.restore(bucket).await?;
            return Ok((manifest, false));
        }
        let (settings, level) = new_store.ok_or_else(CatalogError::no_store)?;
        let manifest = Self {
            first_format: Some(format_at(level)),
            ..Self::new(settings, level)
        };
        if !manifest.create(bucket, PATH).await? {
            return Err(CatalogError::unavailable(
                "another node is creating the store",
            ));
        }
        tracing::warn!(
            id = manifest.id,
            "created a new store, since --store was empty"
        );
        manifest.create(bucket, &manifest.copy_path()).await?;
        Ok((manifest, true))
    }

    /// For when `PATH` was absent. `None` if the store is empty.
    async fn find_copy(bucket: &dyn Bucket) -> Result<Option<Self>> {
        // In the reverse of the order in which a node that is creating the store writes them.
        let object = bucket.objects().try_next().await?;
        let has_metadata_db = bucket.has_metadata_db().await?;
        let copy = store_id::check_unmixed(bucket).await?;
        if let Some(manifest) = Self::read(bucket, copy.as_deref().unwrap_or(PATH)).await? {
            return Ok(Some(manifest));
        }
        if has_metadata_db {
            return Err(CatalogError::Unusable(format!(
                "it has a catalog, but {PATH} is gone, and so is its copy in {}/. If a leader is \
                 running, it writes both again within a minute: start this node again then. \
                 Otherwise put back either one, from an earlier version or a backup, or run `stratum recover`. Then remove \
                 whatever deleted them, such as a lifecycle rule",
                store_id::FOLDER
            )));
        }
        object.map_or(Ok(None), |object| Err(CatalogError::no_catalog(object)))
    }

    /// Writes again whichever of the two copies is gone. Fails if either is another store's.
    pub async fn restore(&self, bucket: &dyn Bucket) -> Result<()> {
        let copy_path = self.copy_path();
        let (main, copy) =
            futures::try_join!(Self::read(bucket, PATH), store_id::check_unmixed(bucket))?;
        if main.as_ref().is_some_and(|main| main.id != self.id) {
            return Err(store_id::mixed(PATH, &copy_path));
        }
        if let Some(other) = copy.as_ref().filter(|copy| **copy != copy_path) {
            return Err(store_id::mixed(PATH, other));
        }
        for (path, is_there) in [(PATH, main.is_some()), (&copy_path, copy.is_some())] {
            if !is_there && self.create(bucket, path).await? {
                tracing::warn!(path, "wrote the cluster's manifest again: it was not there");
            }
        }
        Ok(())
    }

    /// The path of the copy that nodes do not read, if that is damaged.
    pub async fn damaged_copy(bucket: &dyn Bucket) -> Result<Option<String>> {
        let Some(path) = store_id::check_unmixed(bucket).await? else {
            return Ok(None);
        };
        let found = bucket.read(&path).await?;
        Ok(found
            .is_some_and(|it| Self::is_damaged(&it.0))
            .then_some(path))
    }

    /// The highest that its format allows. The store has reached it, or an upgrade was cut short.
    pub fn level(&self) -> Level {
        let number = self.format.saturating_sub(format_at(Level::default()));
        Level::known(number).expect("a newer format is refused as it is read")
    }

    /// The lowest at which anything in the store may have been written.
    pub fn first_level(&self) -> Level {
        let format = self.first_format.unwrap_or(0);
        Level::known(format.saturating_sub(format_at(Level::default()))).unwrap_or_default()
    }

    /// Keeps the releases that do not know the `level` from starting. It never lowers the format.
    pub async fn raise_format(&mut self, bucket: &dyn Bucket, level: Level) -> Result<()> {
        let format = format_at(level);
        if self.format >= format {
            return Ok(());
        }
        let raised = Self {
            format,
            ..self.clone()
        };
        raised.raise_in(bucket).await?;
        tracing::warn!(
            format,
            "raised the store's format: earlier releases now refuse it"
        );
        *self = raised;
        Ok(())
    }

    /// The same, of whichever copy the `bucket` has.
    pub async fn raise_format_in(bucket: &dyn Bucket, level: Level) -> Result<()> {
        let (mut manifest, _) = Self::load(bucket, None).await?;
        manifest.raise_format(bucket, level).await
    }

    /// Gives the `bucket` both copies, in place of any that is damaged or of a lower format. It lowers none,
    /// however late a write lands.
    pub async fn raise_in(&self, bucket: &dyn Bucket) -> Result<()> {
        // The one that is read first comes last, so that an attempt that is cut short is made again.
        for path in [&self.copy_path(), PATH] {
            let mut found = bucket.read(path).await?;
            if found.is_none() && !self.create(bucket, path).await? {
                found = bucket.read(path).await?;
            }
            let Some((found, tag)) = found else { continue };
            // This fails if a later release has raised it further.
            if Self::is_damaged(&found) || Self::parse(path, &found)?.format < self.format {
                bucket.replace(path, self.encode(), tag).await?;
            }
        }
        Ok(())
    }

    /// The same, with no higher format than a catalog of this `level` needs.
    pub fn at_most(&self, level: Level) -> Self {
        Self {
            format: self.format.min(format_at(level)),
            ..self.clone()
        }
    }

    pub fn is_of_same_store(&self, other: &Self) -> bool {
        self.id == other.id
    }

    /// Writes both copies to a backup, unless it has them.
    pub async fn copy_to(&self, backup: &dyn Bucket) -> Result<()> {
        for path in [&self.copy_path(), PATH] {
            self.create(backup, path).await?;
        }
        Ok(())
    }

    fn copy_path(&self) -> String {
        format!("{}/{}.json", store_id::FOLDER, self.id)
    }

    async fn create(&self, bucket: &dyn Bucket, path: &str) -> Result<bool> {
        let created = bucket.write_if(path, self.encode(), Condition::Absent);
        Ok(created.await?.is_some())
    }

    fn encode(&self) -> Bytes {
        let may_mask = self.format >= format_at(Level::WRITE_RULES);
        let json = serde_json::to_vec_pretty(&Self {
            masking_secret: may_mask.then(|| self.masking_secret()),
            ..self.clone()
        });
        json.expect("plain data always encodes").into()
    }

    async fn read(bucket: &dyn Bucket, path: &str) -> Result<Option<Self>> {
        bucket
            .read(path)
            .await?
            .map(|(bytes, _)| Self::parse(path, &bytes))
            .transpose()
    }

    /// One of another format may have other fields.
    fn is_damaged(bytes: &[u8]) -> bool {
        let is_foreign = |it: Versioned| !(FORMAT_OLDEST..=FORMAT_NEWEST).contains(&it.format);
        serde_json::from_slice::<Self>(bytes).is_err()
            && !serde_json::from_slice(bytes).is_ok_and(is_foreign)
    }

    fn parse(path: &str, bytes: &[u8]) -> Result<Self> {
        let damaged = |error| {
            CatalogError::Unusable(format!(
                "{path} is damaged ({error}): delete it, and try again. It is written anew from \
                 its other copy, or else by `stratum recover`"
            ))
        };
        let Versioned { format } = serde_json::from_slice(bytes).map_err(damaged)?;
        if format > FORMAT_NEWEST {
            let problem = format!(
                "it has format {format}, and this release reads up to {FORMAT_NEWEST}: upgrade Stratum"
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
