//! Estimates how many bytes of the bucket one row of each service takes.
//!
//! Counts are exact, but nothing counts bytes by service: they are known only once a row group is
//! compressed, and change with each merge. So this reads the footers of a sample of the files. A busy
//! service has row groups of its own. Quiet ones share theirs, which are divided by how large each one's
//! rows are when they are compressed apart.

use std::{collections::HashMap, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_format::{Footer, GroupReader, Likeness, Severities, derived::compress};
use stratum_model::{Entry, Kind, Signal, Tenant, TimeRange};
use stratum_scan::{Execution, Result};

use super::{Answering, Engine, QueryOptions, Terms};
use crate::session::Session;

const FILES_MAX: usize = 128;
/// Any further shared row groups are divided by their rows.
const DECODED_GROUPS_MAX: usize = 128;
const FILES_AT_ONCE_MAX: usize = 8;

/// The bytes that a row takes, with its share of indexes, rollups and summaries.
#[derive(Default)]
pub struct RowSizes {
    by_service: HashMap<String, f64>,
    average: f64,
}

impl RowSizes {
    pub fn of(&self, service: &str) -> f64 {
        self.by_service
            .get(service)
            .copied()
            .unwrap_or(self.average)
    }
}

/// Some rows of one service: its name, how many they are, and their bytes.
type Share = (String, f64, f64);

impl Engine {
    /// Of the files that overlap `times`.
    pub fn row_sizes<'a>(
        &'a self,
        tenant: &'a Tenant,
        (signal, times): (Signal, TimeRange),
        options: QueryOptions,
    ) -> Answering<'a, RowSizes> {
        let terms = Terms {
            options,
            ..Terms::of("usage", String::new())
        };
        self.answer(tenant, terms, move |it: Arc<Session>| async move {
            estimate(&it.query, signal, times).await
        })
    }
}

async fn estimate(query: &Execution, signal: Signal, times: TimeRange) -> Result<RowSizes> {
    let Execution {
        snapshot, tenant, ..
    } = query;
    let mut files = snapshot
        .entries(tenant, signal, Kind::Data, times)
        .collect_vec();
    let (rows, bytes) = files
        .iter()
        .fold((0, 0), |sum, it| (sum.0 + it.rows, sum.1 + it.bytes));
    if rows == 0 {
        return Ok(RowSizes::default());
    }
    let stored = Kind::ALL.map(|kind| snapshot.totals_of(tenant, signal, kind).bytes);
    let with_derived = stored.iter().sum::<u64>() as f64 / stored[0] as f64;

    // Evenly over the names of services.
    files.sort_by(|a, b| {
        (a.services.bounds(), a.object.unique).cmp(&(b.services.bounds(), b.object.unique))
    });
    let sample = files
        .iter()
        .step_by(files.len().div_ceil(FILES_MAX))
        .collect_vec();
    let groups_each = DECODED_GROUPS_MAX / sample.len();
    let reads = Vec::from_iter(
        sample
            .into_iter()
            .map(|it| shares_of(query, it, groups_each).boxed()),
    );
    let mut reads = stream::iter(reads).buffer_unordered(FILES_AT_ONCE_MAX);
    let mut sums = HashMap::<_, (f64, f64)>::new();
    while let Some(shares) = reads.try_next().await? {
        for (service, rows, bytes) in shares {
            let sum = sums.entry(service).or_default();
            *sum = (sum.0 + rows, sum.1 + bytes);
        }
    }
    let per_row = |(service, (rows, bytes))| (service, with_derived * bytes / rows);
    Ok(RowSizes {
        by_service: sums.into_iter().map(per_row).collect(),
        average: with_derived * bytes as f64 / rows as f64,
    })
}

/// They add up to the whole `file`.
async fn shares_of(
    query: &Execution,
    file: &Entry,
    mut groups_to_decode: usize,
) -> Result<Vec<Share>> {
    let (store, reads) = (&query.resources.store, &query.reads);
    let footer = store.read(&file.object, &[file.footer], reads).await?;
    let footer = Arc::new(Footer::decode(file, &footer[0])?);
    let segments = footer.segments(Severities::of(file.signal)).collect_vec();
    let mut shares = Vec::new();
    for segments in segments.chunk_by(|a, b| a.0 == b.0) {
        let (group, segments) = (segments[0].0, segments.iter().map(|it| &it.1).collect_vec());
        let mut weights = segments.iter().map(|it| it.rows.len()).collect_vec();
        if groups_to_decode > 0 && !segments.iter().map(|it| it.service).all_equal() {
            groups_to_decode -= 1;
            let extents = footer.extents(group, &Footer::all_columns(file.signal));
            let fetched = store.read_uncached(&file.object, &extents, reads).await?;
            let _core = query.cpu_permit().await;
            let mut reader = GroupReader::new(footer.clone(), group);
            reader.supply(std::iter::zip(extents, fetched));
            let rows = reader.whole_rows(file.signal)?;
            let mut rows = rows.iter();
            for weight in &mut weights {
                let mut bytes = Vec::new();
                rows.by_ref()
                    .take(*weight)
                    .for_each(|row| row.write(Likeness::Content, &mut bytes));
                *weight = compress(&bytes).len();
            }
        }
        let bytes: u64 = footer.groups()[group]
            .extents()
            .map(|it| u64::from(it.length))
            .sum();
        let per_weight = bytes as f64 / weights.iter().sum::<usize>() as f64;
        for (segment, weight) in segments.into_iter().zip(weights) {
            shares.push((
                segment.service.to_owned(),
                segment.rows.len() as f64,
                weight as f64 * per_weight,
            ));
        }
    }
    let with_footers = file.bytes as f64 / shares.iter().map(|it| it.2).sum::<f64>();
    shares.iter_mut().for_each(|it| it.2 *= with_footers);
    Ok(shares)
}
