//! The names of the live data files, which lie beside the markers (`unlisted`). With them a rebuild that
//! has no checkpoint can still tell that no live file is lost.

use std::collections::HashSet;

use stratum_model::{Kind, ObjectName, Version, checksum};

use crate::{
    env::Bucket,
    error::Result,
    state::{Position, State},
};

/// A line with the version, one for each file, and then a checksum.
pub const LIVE_PATH: &str = "unlisted/live";

#[derive(Default)]
pub struct LiveList {
    /// Commit 646a48f did not say.
    pub version: Option<Version>,
    /// All that were live at that version, and perhaps some that were committed since.
    pub files: HashSet<ObjectName>,
    /// Whether they include all that are live at the last commit.
    pub is_current: bool,
}

impl LiveList {
    /// `None` if it is gone or damaged.
    pub async fn read(bucket: &dyn Bucket) -> Result<Option<Self>> {
        let found = bucket.read(LIVE_PATH).await?;
        Ok(found.and_then(|(bytes, _)| Self::decode(&bytes)))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (text, sum) = bytes.split_last_chunk()?;
        let text = (checksum(text).to_le_bytes() == *sum).then_some(text)?;
        let mut lines = str::from_utf8(text).ok()?.lines().peekable();
        let version = lines.peek().and_then(|it| it.parse().ok()).map(Version);
        let names = lines.skip(usize::from(version.is_some()));
        Some(Self {
            version,
            files: names.map(ObjectName::parse).collect::<Option<_>>()?,
            is_current: false,
        })
    }

    pub(super) async fn write(bucket: &dyn Bucket, state: &State) -> Result<()> {
        let mut bytes = format!("{}\n", state.version().0).into_bytes();
        for record in state.records_from(Position::FIRST) {
            let object = &record.entry.object;
            if record.removed.is_none() && object.kind == Kind::Data {
                bytes.extend(format!("{object}\n").into_bytes());
            }
            tokio::task::consume_budget().await;
        }
        bytes.extend(checksum(&bytes).to_le_bytes());
        bucket.write(LIVE_PATH, bytes.into()).await
    }
}
