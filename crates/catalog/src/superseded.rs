//! Removes control objects that later ones have replaced, where the bucket may refuse some.
//!
//! A legal hold takes the oldest, a bucket's own retention the newest, and a missing permission all, which then
//! pile up. So it works inwards from each end, until a whole batch is refused.

use bytes::Bytes;
use futures::future::join_all;

use crate::{env::Bucket, error::Result};

const REQUESTS_AT_ONCE_MAX: usize = 32;

/// `names` are in the order of their age. Returns those that are left.
pub async fn remove<T: Clone, F: Future<Output = Result<()>>>(
    names: &[T],
    request: impl Fn(T) -> F,
) -> Vec<T> {
    let (mut batches, mut left, mut failure) = (names.chunks(REQUESTS_AT_ONCE_MAX), vec![], None);
    for is_oldest_first in [true, false] {
        while let Some(batch) = match is_oldest_first {
            true => batches.next(),
            false => batches.next_back(),
        } {
            let outcomes = join_all(batch.iter().cloned().map(&request)).await;
            for (name, outcome) in batch.iter().zip(&outcomes) {
                if let Err(error) = outcome {
                    left.push(name.clone());
                    failure = Some(error.clone());
                }
            }
            if outcomes.iter().all(Result::is_err) {
                break;
            }
        }
    }
    left.extend(batches.flatten().cloned());
    if let Some(error) = failure {
        tracing::warn!(%error, objects = left.len(), "could not delete unused objects; a later sweep will try");
    }
    left
}

/// Leaves nothing of what an object held. If the bucket will not delete it, it is emptied, and so reads as damaged.
pub async fn destroy(bucket: &dyn Bucket, path: &str) -> Result<()> {
    match bucket.remove(path).await {
        Ok(()) => Ok(()),
        Err(error) => (bucket.write(path, Bytes::new()).await).map_err(|_| error),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use itertools::Itertools;

    use super::*;
    use crate::CatalogError;

    #[tokio::test]
    async fn only_what_is_refused_is_left_and_few_requests_fail() {
        for held in [0..0, 7..8, 0..500, 500..1000, 300..700, 0..1000] {
            let refusals = Cell::new(0);
            let request = |name| {
                refusals.update(|it| it + usize::from(held.contains(&name)));
                std::future::ready(match held.contains(&name) {
                    true => Err(CatalogError::unavailable("it is held")),
                    false => Ok(()),
                })
            };
            let left = remove(&(0..1000).collect_vec(), request).await;
            itertools::assert_equal(left.into_iter().sorted(), held);
            assert!(refusals.get() < 4 * REQUESTS_AT_ONCE_MAX);
        }
    }
}
