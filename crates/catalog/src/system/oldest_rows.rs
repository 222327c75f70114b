//! Reads when a data file's rows of each service and level begin.

use std::{collections::BTreeMap, sync::Arc};

use itertools::Itertools;
use stratum_format::{Column, Fixed, Footer, GroupReader, Severities, Severity};
use stratum_model::{Entry, Nanos};
use stratum_store::{Reads, Store, StoreError};

use crate::{
    env::{OldestRow, SoughtBefore},
    error::{CatalogError, Result},
};

/// See [`Bucket::oldest_rows`](crate::env::Bucket::oldest_rows).
pub async fn oldest_rows(
    store: &Store,
    file: &Entry,
    before: &SoughtBefore<'_>,
) -> Result<Option<Vec<OldestRow>>> {
    match read(store, file, before).await {
        Err(StoreError::Missing(_) | StoreError::Damaged(_)) => Ok(None),
        rows => rows.map(Some).map_err(CatalogError::unavailable),
    }
}

async fn read(
    store: &Store,
    file: &Entry,
    before: &SoughtBefore<'_>,
) -> Result<Vec<OldestRow>, StoreError> {
    let (damaged, reads) = (
        |_| StoreError::Damaged(file.object.clone()),
        Reads::default(),
    );
    let (entry, extents) = (file.clone(), [file.footer]);
    let fetched = store.read_uncached(&file.object, &extents, &reads).await?;
    let footer = tokio::task::spawn_blocking(move || Footer::decode(&entry, &fetched[0])).await;
    let footer = footer.map_err(|it| StoreError::Unavailable(it.to_string()))?;
    let footer = Arc::new(footer.map_err(damaged)?);

    let columns = [Fixed::Time, Fixed::severity(file.signal)].map(Column::Fixed);
    let segments = footer.segments(Severities::of(file.signal)).collect_vec();
    let mut oldest = BTreeMap::<(&str, Severity), Nanos>::new();
    for of_group in segments.chunk_by(|a, b| a.0 == b.0) {
        let may_have_news = of_group.iter().any(|(_, segment)| {
            segment.severities.iter().any(|severity| {
                let found = oldest.get(&(segment.service, severity));
                found.is_none_or(|it| segment.times.min < *it)
                    && segment.times.min < before(segment.service, severity.name())
            })
        });
        if !may_have_news {
            continue;
        }
        let extents = footer.extents(of_group[0].0, &columns);
        let fetched = store.read_uncached(&file.object, &extents, &reads).await?;
        let mut reader = GroupReader::new(footer.clone(), of_group[0].0);
        reader.supply(std::iter::zip(extents, fetched));
        let times = reader.row_times().map_err(damaged)?;
        let severities = reader.row_severities(file.signal).map_err(damaged)?;
        for (_, segment) in of_group {
            // A segment is in order of time.
            let rows = segment.rows.clone().map(|it| it as usize);
            for row in rows.unique_by(|&it| severities[it]) {
                let time = oldest.entry((segment.service, severities[row]));
                time.and_modify(|it| *it = times[row].min(*it))
                    .or_insert(times[row]);
            }
        }
    }
    let row = |((service, severity), time): ((&str, Severity), Nanos)| OldestRow {
        service: service.to_owned(),
        level: severity.name(),
        time,
    };
    Ok(oldest.into_iter().map(row).collect())
}
