//! Reads segments: pages through the cache for look-ups, and whole objects for merges.
//!
//! A segment that is lost or damaged reads as empty. Its retries are then stored twice, which is
//! logged and counted. The alternative is to refuse, for weeks, every write whose ids it might
//! hold.

use std::{collections::HashSet, ops::Range, sync::Arc, time::Duration};

use futures::future::try_join_all;
use itertools::Itertools;
use stratum_model::Extent;
use stratum_wire::Error;
use tokio::sync::Semaphore;

use super::{
    cache::Cache,
    objects::{Result, SegmentName, SegmentStore, Unavailable, within},
    segment::{Footer, PageEntry, Section, Segment},
};
use crate::{IdSet, set::Item};

/// A new leader reads half a dozen sections of each of an hour's 400 segments.
const GETS_IN_FLIGHT_MAX: usize = 256;
/// Bytes can be damaged on their way, too.
const ATTEMPTS: u32 = 3;
/// For the first attempt at a section: five times S3's p99.
const TIMEOUT: Duration = Duration::from_millis(750);
const BYTES_PER_SECOND_MIN: f64 = 5e6;
const WIDE_PAGE_FACTOR: u64 = 32;

pub struct Reader {
    pub store: Arc<dyn SegmentStore>,
    pub footers: Cache<Footer>,
    pub pages: Cache<IdSet>,
    gets_in_flight: Semaphore,
}

impl Reader {
    pub fn new(store: Arc<dyn SegmentStore>, cache_bytes: usize) -> Self {
        let (footers, pages) = (
            Cache::new(cache_bytes / 16),
            Cache::new(cache_bytes / 16 * 15),
        );
        Self {
            store,
            footers,
            pages,
            gets_in_flight: Semaphore::new(GETS_IN_FLIGHT_MAX),
        }
    }

    /// The items of `segment` whose ids are `wanted`. `is_listed` tells whether the manifest still
    /// has the segment.
    pub async fn find(
        &self,
        segment: &Segment,
        wanted: &IdSet,
        is_listed: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<Item>> {
        let footer = self
            .section(&self.footers, segment.name, segment.footer, is_listed)
            .await?;
        let pages = footer
            .pages
            .iter()
            .filter(|page| wanted.has_any_in(page.first..=page.last));
        let found = pages.map(async |page| {
            let page = self
                .section(&self.pages, segment.name, page.extent, is_listed)
                .await?;
            Ok(page.matching(wanted))
        });
        Ok(try_join_all(found).await?.concat())
    }

    /// Caches the footer, the last page, and the pages that span far more time than most. Those
    /// hold the few late and early ids, so the ranges of most batches meet them. The segment may be
    /// long gone.
    pub async fn warm(&self, segment: &Segment) -> Result<()> {
        let footer = self
            .section(&self.footers, segment.name, segment.footer, &|| false)
            .await?;
        let span = |page: &PageEntry| page.last.time.abs_diff(page.first.time);
        let median = footer
            .pages
            .iter()
            .map(span)
            .sorted_unstable()
            .nth(footer.pages.len() / 2)
            .unwrap_or(0);
        let is_wide =
            |page: &&PageEntry| span(page) / WIDE_PAGE_FACTOR > median || page.last == segment.last;
        let reads = footer
            .pages
            .iter()
            .filter(is_wide)
            .map(|page| self.section(&self.pages, segment.name, page.extent, &|| false));
        try_join_all(reads).await.map(drop)
    }

    /// Every page of a segment that is listed, in order and past the cache.
    pub async fn all_pages(&self, segment: &Segment) -> Result<Vec<IdSet>> {
        let footer = self
            .section(&self.footers, segment.name, segment.footer, &|| true)
            .await?;
        let mut whole = Default::default();
        if let Ok(Some(bytes)) = self.get(segment.name, 0..segment.footer.offset, 1).await {
            whole = bytes;
        }
        let mut pages = Vec::new();
        for extent in footer.pages.iter().map(|page| page.extent) {
            let bytes = whole.get(extent.range().start as usize..extent.range().end as usize);
            pages.push(
                match bytes
                    .filter(|bytes| extent.matches(bytes))
                    .and_then(|it| IdSet::decode(it).ok())
                {
                    Some(page) => page,
                    None => self.read(segment.name, extent, &|| true).await?,
                },
            );
            // The lease is renewed on these threads.
            tokio::task::yield_now().await;
        }
        Ok(pages)
    }

    pub fn forget(&self, segments: &HashSet<SegmentName>) {
        self.footers.remove(segments);
        self.pages.remove(segments);
    }

    async fn section<T: Section>(
        &self,
        cache: &Cache<T>,
        name: SegmentName,
        extent: Extent,
        is_listed: &(dyn Fn() -> bool + Sync),
    ) -> Result<Arc<T>> {
        match cache.get((name, extent.offset)) {
            Some(section) => Ok(section),
            None => {
                Box::pin(
                    cache.get_or_read((name, extent.offset), self.read(name, extent, is_listed)),
                )
                .await
            }
        }
    }

    async fn read<T: Section>(
        &self,
        name: SegmentName,
        extent: Extent,
        is_listed: &(dyn Fn() -> bool + Sync),
    ) -> Result<T> {
        let mut failure = None;
        for attempt in 1..=ATTEMPTS {
            match self.get(name, extent.range(), attempt).await {
                Ok(Some(bytes)) if extent.matches(&bytes) => match T::decode(&bytes) {
                    Ok(section) => return Ok(section),
                    Err(error @ Error::TooNew(_)) => {
                        return Err(Unavailable(format!("{name}: {error}")));
                    }
                    Err(Error::Malformed(_)) => {}
                },
                Ok(_) if !is_listed() => {
                    return Err(Unavailable(format!(
                        "{name} was replaced while it was read"
                    )));
                }
                Ok(_) => {}
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(()), Err)?;
        tracing::error!(object = %name, "stored ids are lost or damaged, so some retries may be stored twice");
        metrics::counter!("stratum_catalog_damaged_id_reads_total").increment(1);
        Ok(T::default())
    }

    async fn get(
        &self,
        name: SegmentName,
        range: Range<u64>,
        attempt: u32,
    ) -> Result<Option<bytes::Bytes>> {
        let _permit = self.gets_in_flight.acquire().await;
        metrics::counter!("stratum_catalog_id_reads_total").increment(1);
        within(
            timeout_for(range.end - range.start) * attempt,
            self.store.get(name, range),
        )
        .await
    }
}

pub fn timeout_for(bytes: u64) -> Duration {
    TIMEOUT + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN)
}
