//! Reads from a flushed file's lineage the ids that its commit added.

use bytes::Bytes;
use stratum_dedup::{FileIds, Ids, SegmentStore, Unavailable};
use stratum_format::FormatError;
use stratum_model::{Entry, Extent};
use stratum_store::Store;
use tokio::sync::Semaphore;

use super::id_segments::get_range;

/// Bytes can be damaged on their way, too.
const ATTEMPTS: usize = 3;
/// A lineage that is being decoded takes several times the memory of its ids.
static DECODERS: Semaphore = Semaphore::const_new(4);

/// `None` if the file is lost or damaged. `segments` are in the same bucket.
pub async fn ids_in(
    store: &Store,
    segments: &dyn SegmentStore,
    file: &Entry,
) -> Result<Option<Ids>, Unavailable> {
    let Some(footer) = read(store, segments, file, file.footer).await? else {
        return Ok(None);
    };
    let Some(extent) = unless_damaged(stratum_format::lineage_at(file, &footer))? else {
        return Ok(None);
    };
    let Some(bytes) = read(store, segments, file, extent).await? else {
        return Ok(None);
    };
    let (file, _turn) = (file.clone(), DECODERS.acquire().await);
    let decode = move || {
        let lineage = unless_damaged(stratum_format::lineage_in(&file, &bytes))?;
        let ids = lineage.and_then(|it| stratum_wire::decode::<FileIds>(&it.ids).ok());
        Ok(ids.filter(|it| it.fits(file.rows)).map(FileIds::into_added))
    };
    let decoded = tokio::task::spawn_blocking(decode).await;
    decoded.map_err(|error| Unavailable(error.to_string()))?
}

async fn read(
    store: &Store,
    segments: &dyn SegmentStore,
    file: &Entry,
    extent: Extent,
) -> Result<Option<Bytes>, Unavailable> {
    let path = file.object.to_string().into();
    for _ in 0..ATTEMPTS {
        match get_range(store, &path, extent.range()).await? {
            Some(bytes) if extent.matches(&bytes) => return Ok(Some(bytes)),
            _ => segments.check_no_stand_in().await?,
        }
    }
    Ok(None)
}

fn unless_damaged<T>(read: Result<T, FormatError>) -> Result<Option<T>, Unavailable> {
    match read {
        Err(FormatError::Damaged { .. }) => Ok(None),
        read => read.map(Some).map_err(|it| Unavailable(it.to_string())),
    }
}
