//! Reads segments: pages through the cache for look-ups, and whole objects for merges.
//!
//! A section that cannot be read from one copy of its segment is read from the other, and the
//! segment is noted for mending. If both are lost or damaged, it reads as empty. Its retries are
//! then stored twice, which is logged and counted. The alternative is to refuse, for weeks, every
//! write whose ids it might hold.
//!
//! An error proves no damage, so it fails the look-up. But if a section gives only errors for long,
//! while the bucket answers other reads, its segment is passed over until it can be read again.

use std::{collections::HashSet, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, try_join_all},
    stream,
};
use itertools::Itertools;
use stratum_model::Extent;
use stratum_wire::Error;
use tokio::sync::Semaphore;

use super::{
    cache::Cache,
    objects::{Result, SegmentName, SegmentStore, Unavailable, with_copies, within},
    pace::Pace,
    segment::{Footer, PageEntry, Section, Segment},
    troubles::{LOOK_UP_TIMEOUT, MERGE_TIMEOUT, Troubles},
};
use crate::{IdSet, set::Item};

/// A new leader reads half a dozen sections of each of several hundred segments.
const GETS_IN_FLIGHT_MAX: usize = 256;
/// Of one segment, for one look-up. Scattered ids want nearly every page of every segment, and each
/// read that waits holds memory, and delays the look-ups behind it.
const PAGES_AT_ONCE_MAX: usize = 32;
/// Bytes can be damaged on their way, too.
const ATTEMPTS: u32 = 3;
/// For the first attempt at a section: five times S3's p99.
const TIMEOUT: Duration = Duration::from_millis(750);
const BYTES_PER_SECOND_MIN: f64 = 5e6;
const WIDE_PAGE_FACTOR: u64 = 32;

/// Boxed, since the compiler cannot prove a future `Send` that holds their closures.
type Pages<'a> = Box<dyn Iterator<Item = BoxFuture<'a, Result<Vec<Item>>>> + Send + 'a>;

pub struct Reader {
    pub store: Arc<dyn SegmentStore>,
    pub footers: Cache<Footer>,
    pub pages: Cache<IdSet>,
    pub troubles: Troubles,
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
            troubles: Troubles::default(),
            gets_in_flight: Semaphore::new(GETS_IN_FLIGHT_MAX),
        }
    }

    /// Each should have every segment.
    pub fn stores(&self) -> Vec<&dyn SegmentStore> {
        with_copies(&*self.store)
    }

    /// The items of `segment` whose ids are `wanted`. `is_listed` tells whether the manifest still
    /// has the segment.
    pub async fn find(
        &self,
        segment: &Segment,
        wanted: &IdSet,
        is_listed: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<Item>> {
        if self.troubles.has_failed_for(segment.name, LOOK_UP_TIMEOUT) {
            return Ok(Vec::new());
        }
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
        let found: Pages = Box::new(found.map(FutureExt::boxed));
        let found = stream::iter(found).buffer_unordered(PAGES_AT_ONCE_MAX);
        found.try_concat().await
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
        if self.troubles.has_failed_for(segment.name, MERGE_TIMEOUT) {
            return Ok(Vec::new());
        }
        let footer = self
            .section(&self.footers, segment.name, segment.footer, &|| true)
            .await?;
        let mut whole = Default::default();
        if let Ok(Some(bytes)) = self
            .get(&*self.store, segment.name, 0..segment.footer.offset, 1)
            .await
        {
            whole = bytes;
        }
        let (mut pages, mut pace) = (Vec::new(), Pace::default());
        for extent in footer.pages.iter().map(|page| page.extent) {
            let bytes = whole.get(extent.range().start as usize..extent.range().end as usize);
            let page = pages.push_mut(
                match bytes
                    .filter(|bytes| extent.matches(bytes))
                    .and_then(|it| IdSet::decode(it).ok())
                {
                    Some(page) => page,
                    None => self.read(segment.name, extent, &|| true).await?,
                },
            );
            pace.count(page.len()).await;
        }
        Ok(pages)
    }

    pub fn forget(&self, segments: &HashSet<SegmentName>) {
        self.footers.remove(segments);
        self.pages.remove(segments);
        segments.iter().for_each(|name| self.troubles.remove(*name));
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
            for (copy, store) in self.stores().into_iter().enumerate() {
                match self.get(store, name, extent.range(), attempt).await {
                    Ok(Some(bytes)) if extent.matches(&bytes) => match T::decode(&bytes) {
                        Ok(section) => {
                            self.troubles.note_success(name, extent.offset, copy > 0);
                            return Ok(section);
                        }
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
                    Err(error) => failure = Some(Unavailable(format!("{name}: {error}"))),
                }
            }
            // After each attempt, since the caller may not wait for the last.
            if let Some(error) = &failure {
                let no_segment = self.get(&*self.store, SegmentName::default(), 0..1, 1);
                let bucket_answers = no_segment.await.is_ok();
                (self.troubles).note_failure(name, extent.offset, bucket_answers, error);
            }
        }
        failure.map_or(Ok(()), Err)?;
        tracing::error!(object = %name, "stored ids are lost or damaged, so some retries may be stored twice");
        metrics::counter!("stratum_catalog_damaged_id_reads_total").increment(1);
        Ok(T::default())
    }

    /// The whole object, if `store` has it and every checksum in it holds.
    pub async fn sound_copy(
        &self,
        store: &dyn SegmentStore,
        segment: &Segment,
    ) -> Result<Option<Bytes>> {
        let whole = self.get(store, segment.name, 0..segment.bytes(), 2).await?;
        Ok(whole.filter(|whole| segment.is_sound(whole)))
    }

    async fn get(
        &self,
        store: &dyn SegmentStore,
        name: SegmentName,
        range: Range<u64>,
        attempt: u32,
    ) -> Result<Option<Bytes>> {
        let _permit = self.gets_in_flight.acquire().await;
        metrics::counter!("stratum_catalog_id_reads_total").increment(1);
        within(
            timeout_for(range.end - range.start) * attempt,
            store.get(name, range),
        )
        .await
    }
}

pub fn timeout_for(bytes: u64) -> Duration {
    TIMEOUT + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN)
}
