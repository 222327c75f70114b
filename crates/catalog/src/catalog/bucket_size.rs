//! How much the bucket holds: ids, the catalog itself and files that await deletion, beside the data.
//!
//! Only a listing knows. One is made when somebody asks, and kept the longer the more it cost.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::handle::Catalog;
use crate::env::within;

/// For a folder, and for a bucket, whose listings are paid for.
const LIFETIME_MIN: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];
/// So a node that is asked all the time lists 100 objects a second, for about a dollar a month.
const LIFETIME_PER_OBJECT: Duration = Duration::from_millis(10);
/// Whoever asks for the status wants to hear of trouble, not to wait it out.
const WAIT_MAX: Duration = Duration::from_millis(300);
const LISTING_TIMEOUT: Duration = Duration::from_hours(6);

/// This node's last listing.
#[derive(Default)]
pub struct BucketSize {
    /// Its bytes, and those of the live entries when it began.
    found: Option<(u64, u64)>,
    is_listing: bool,
    next_listing: Option<Instant>,
}

impl Catalog {
    /// All that the store holds, given the bytes that are `live`. Until a first listing has ended, only those.
    pub async fn bucket_bytes(&self, live: u64) -> u64 {
        let (link, now) = (self.link.clone(), self.link.context.host.now());
        let is_due = |it: &mut BucketSize| {
            it.next_listing <= Some(now) && !std::mem::replace(&mut it.is_listing, true)
        };
        if link.bucket_size.update(is_due) {
            self.link.context.host.spawn(Box::pin(async move {
                let bucket = &link.context.bucket;
                let size = within(LISTING_TIMEOUT, "a listing", bucket.size())
                    .await
                    .ok();
                let lifetime = LIFETIME_PER_OBJECT * size.map_or(0, |it| it.0 as u32);
                let lifetime = lifetime.max(LIFETIME_MIN[usize::from(bucket.folder().is_none())]);
                link.bucket_size.update(|it| {
                    *it = BucketSize {
                        found: size.map(|it| (it.1, live)).or(it.found),
                        is_listing: false,
                        next_listing: Some(link.context.host.now() + lifetime),
                    }
                });
            }));
            timeout(
                WAIT_MAX,
                self.link.bucket_size.wait_until(|it| !it.is_listing),
            )
            .await
            .ok();
        }
        let (listed, live_then) = self
            .link
            .bucket_size
            .read(|it| it.found)
            .unwrap_or_default();
        live.max(listed + live.saturating_sub(live_then))
    }
}
