//! From a scan's rows to one page of them, in memory that depends only on the page.
//!
//! A top-k holds all the rows up to the end of its page, however many and long they are. Here:
//!
//! - A page ends by its bytes as well as by its rows.
//! - A page may start after a given row. Earlier rows are dropped as they arrive.
//! - A row can be megabytes long, so a cursor holds only the digest of the last. A scan before the
//!   page's own finds that row again.
//!
//! The request's order must include every column, so that only equal rows can change places.

use std::{cmp::Ordering, ops::Range};

use arrow::{
    array::{BooleanArray, RecordBatch, make_comparator},
    compute::{
        SortColumn, SortOptions, concat_batches, filter_record_batch, lexsort_to_indices,
        sort_to_indices, take_record_batch,
    },
    datatypes::SchemaRef,
    row::{RowConverter, SortField},
};
use futures::{TryStreamExt, stream::BoxStream};
use stratum_memory::checkpoint;
use stratum_plan::{ScanRequest, SortKey};

use crate::{Execution, Result, Threshold, bytes_of, slices, unshared};

/// Fewer are not worth sorting before the end.
const UNSORTED_ROWS_MIN: Threshold = Threshold::new(4096);
const DIGESTED_BYTES_MAX: usize = 4 << 20;

/// Which of a request's rows are wanted. The request's limit counts those before them too.
#[derive(Clone, Debug)]
pub enum Pick {
    /// Those of a page.
    Page {
        /// So many of the first come before the page.
        skip: usize,
        /// The last of those, and how many of them are equal to it. Without it they are all held,
        /// and the answer begins with them.
        last: Option<(RecordBatch, usize)>,
        rows_max: usize,
        /// A page has one row even if that is longer.
        bytes_max: usize,
    },
    /// One that has this [`row_digest`], if there is any.
    WithDigest(u128),
}

/// Stands for the values of one row. Nobody can make two rows that have the same.
pub fn row_digest(rows: &RecordBatch, row: usize) -> Result<u128> {
    Ok(digests(&rows.slice(row, 1))?[0])
}

/// How many rows at the end are equal to the last, which counts as one.
pub fn equal_rows_at_end(rows: &RecordBatch) -> Result<usize> {
    let last = rows.slice(rows.num_rows() - 1, 1);
    let order = Vec::from_iter((0..rows.num_columns()).map(SortKey::ascending));
    let compare = comparing(rows, &last, &order)?;
    let from_end = (0..rows.num_rows()).rev();
    Ok(from_end.take_while(|&row| compare(row).is_eq()).count())
}

/// The first of `rows`, up to the request's limit, and all that tie with the last of those in its first sort key.
pub fn first_with_ties(rows: &RecordBatch, request: &ScanRequest) -> Result<RecordBatch> {
    let key = &request.order[..1];
    let first = sort_to_indices(
        rows.column(key[0].column),
        Some(options(&key[0])),
        request.limit,
    )?;
    let Some(&last) = first.values().last() else {
        return unshared(&rows.slice(0, 0));
    };
    let compare = comparing(rows, &rows.slice(last as usize, 1), key)?;
    unshared(&kept(rows, |row| compare(row).is_le())?)
}

/// The rows that `pick` wants of the request's `partial_results`, and whether others follow them.
pub fn pick_rows(
    query: &Execution,
    request: &ScanRequest,
    pick: Pick,
    mut partial_results: BoxStream<'static, Result<RecordBatch>>,
) -> impl Future<Output = Result<(RecordBatch, bool)>> + use<> {
    let (schema, order) = (SchemaRef::new(request.schema()), request.order.clone());
    let (memory, limit) = (query.reserve("page"), request.limit.unwrap_or(usize::MAX));
    async move {
        let (skip, mut last, rows_max, bytes_max) = match pick {
            Pick::Page {
                skip,
                last,
                rows_max,
                bytes_max,
            } => (skip, last, rows_max, bytes_max),
            Pick::WithDigest(digest) => {
                return Ok((find(digest, schema, partial_results).await?, false));
            }
        };
        let mut page = Page {
            held: RecordBatch::new_empty(schema),
            unsorted: Vec::new(),
            order,
            skip: if last.is_some() { 0 } else { skip },
            rows_max: rows_max.min(limit.saturating_sub(skip)),
            bytes_max,
            next: None,
        };
        let (mut unsorted_rows, mut unsorted_bytes) = (0, 0);
        while let Some(batch) = partial_results.try_next().await? {
            for mut rows in slices(batch, bytes_max / 2) {
                checkpoint();
                if let Some((last, equals_left)) = &mut last {
                    rows = after(&rows, last, equals_left, &page.order)?;
                }
                let rows = page.add(rows)?;
                unsorted_rows += rows.num_rows();
                unsorted_bytes += bytes_of(rows);
                if unsorted_rows > UNSORTED_ROWS_MIN.get().max(page.skip + page.rows_max)
                    || unsorted_bytes > bytes_max / 2
                {
                    (unsorted_rows, unsorted_bytes) = (0, 0);
                    page.sort_and_cut()?;
                    memory.try_resize(bytes_of(&page.held))?;
                }
            }
        }
        page.sort_and_cut()?;
        let end = skip + page.held.num_rows().saturating_sub(page.skip);
        Ok((page.held, page.next.is_some() && end < limit))
    }
}

/// The first rows among those that have come so far.
struct Page {
    /// In order.
    held: RecordBatch,
    unsorted: Vec<RecordBatch>,
    order: Vec<SortKey>,
    /// So many of the first are held, but are not of the page.
    skip: usize,
    rows_max: usize,
    bytes_max: usize,
    /// The first row that was cut off. No later one may be added, or the page would have a gap.
    next: Option<RecordBatch>,
}

impl Page {
    /// Returns those that it has kept.
    fn add(&mut self, mut rows: RecordBatch) -> Result<&RecordBatch> {
        if let Some(next) = &self.next {
            let compare = comparing(&rows, next, &self.order)?;
            rows = kept(&rows, |row| compare(row).is_lt())?;
        }
        self.unsorted.push(unshared(&rows)?);
        Ok(self.unsorted.last().expect("it was pushed"))
    }

    fn sort_and_cut(&mut self) -> Result<()> {
        let unsorted = std::mem::take(&mut self.unsorted);
        let all = concat_batches(self.held.schema_ref(), unsorted.iter().chain([&self.held]))?;
        let column = |key: &SortKey| SortColumn {
            values: all.column(key.column).clone(),
            options: Some(options(key)),
        };
        let (columns, end) = (
            Vec::from_iter(self.order.iter().map(column)),
            self.skip + self.rows_max,
        );
        let sorted = take_record_batch(&all, &lexsort_to_indices(&columns, Some(end + 1))?)?;
        let ends = Vec::from_iter(self.skip + 2..=end.min(sorted.num_rows()));
        let fits = |&end: &usize| bytes_of(&within(&sorted, self.skip..end)) <= self.bytes_max;
        let end = end.min(self.skip + 1 + ends.partition_point(fits));
        if end < sorted.num_rows() {
            self.next = Some(unshared(&sorted.slice(end, 1))?);
        }
        self.held = unshared(&within(&sorted, 0..end))?;
        Ok(())
    }
}

async fn find(
    digest: u128,
    schema: SchemaRef,
    mut batches: BoxStream<'static, Result<RecordBatch>>,
) -> Result<RecordBatch> {
    while let Some(batch) = batches.try_next().await? {
        for rows in slices(batch, DIGESTED_BYTES_MAX) {
            checkpoint();
            if let Some(row) = digests(&rows)?.iter().position(|&it| it == digest) {
                return unshared(&rows.slice(row, 1));
            }
        }
    }
    Ok(RecordBatch::new_empty(schema))
}

fn digests(rows: &RecordBatch) -> Result<Vec<u128>> {
    let types = rows.columns().iter().map(|it| it.data_type().clone());
    let encoded = RowConverter::new(types.map(SortField::new).collect())?;
    let encoded = encoded.convert_columns(rows.columns())?;
    let digest = |row: &[u8]| u128::from_le_bytes(blake3::hash(row).as_bytes().as_chunks().0[0]);
    Ok(encoded.iter().map(|row| digest(row.data())).collect())
}

/// Those that come after `last`. Equal rows can stand for each other, so the first to arrive count as
/// the ones that were given.
fn after(
    rows: &RecordBatch,
    last: &RecordBatch,
    equals_left: &mut usize,
    order: &[SortKey],
) -> Result<RecordBatch> {
    let compare = comparing(rows, last, order)?;
    kept(rows, |row| match compare(row) {
        Ordering::Equal if *equals_left > 0 => {
            *equals_left -= 1;
            false
        }
        place => place.is_ge(),
    })
}

/// Says where each of `rows` comes, against the only row of `other`.
fn comparing(
    rows: &RecordBatch,
    other: &RecordBatch,
    order: &[SortKey],
) -> Result<impl Fn(usize) -> Ordering + use<>> {
    let of_key = |key: &SortKey| {
        make_comparator(
            rows.column(key.column),
            other.column(key.column),
            options(key),
        )
    };
    let columns = order.iter().map(of_key).collect::<Result<Vec<_>, _>>()?;
    Ok(move |row| {
        let mut each = columns.iter().map(|compare| compare(row, 0));
        each.find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
    })
}

pub(crate) fn options(key: &SortKey) -> SortOptions {
    SortOptions {
        descending: key.descending,
        nulls_first: key.descending != key.null_is_least,
    }
}

fn kept(rows: &RecordBatch, keeps: impl FnMut(usize) -> bool) -> Result<RecordBatch> {
    let verdicts = BooleanArray::from(Vec::from_iter((0..rows.num_rows()).map(keeps)));
    Ok(filter_record_batch(rows, &verdicts)?)
}

/// As many of these as there are.
fn within(rows: &RecordBatch, range: Range<usize>) -> RecordBatch {
    let [start, end] = [range.start, range.end].map(|it| it.min(rows.num_rows()));
    rows.slice(start, end - start)
}
