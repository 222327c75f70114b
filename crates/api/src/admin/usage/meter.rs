//! Measures what some records take, on one snapshot. Counts come from rollups and summaries, and are
//! exact. Bytes are those counts times an estimate for each service.

use arrow::{
    array::{AsArray, RecordBatch},
    compute::concat_batches,
    datatypes::Int64Type,
};
use itertools::Itertools;
use stratum_catalog::{Catalog, Snapshot};
use stratum_http::failure::Failure;
use stratum_model::{Nanos, Signal, Tenant, TimeRange};
use stratum_plan::{
    AttributeMap, Column, Extraction, Fixed, Measure, Output, Predicate, Scalar, ScanRequest,
    SortKey,
};
use stratum_query::{QueryError, QueryOptions};
use stratum_query_api::search::range::Now;
use stratum_query_http::Queries;

/// Few, since each may have a megabyte.
const SAMPLE_ROWS: usize = 32;

pub struct Meter {
    queries: Queries,
    pub snapshot: Snapshot,
    pub now: Now,
}

/// The records of one service and level.
pub struct Measured {
    pub service: String,
    pub level: Option<String>,
    pub records: u64,
    pub bytes: f64,
}

impl Meter {
    pub async fn new(catalog: &Catalog, queries: Queries) -> Result<Self, Failure> {
        Ok(Self {
            snapshot: catalog.snapshot(None).await.map_err(QueryError::from)?,
            now: Now::of(&queries.engine, &queries.tenant).await?,
            queries,
        })
    }

    /// Those that hold the most come first.
    pub fn tenants(&self) -> Vec<Tenant> {
        let tenants = self.snapshot.tenants().cloned();
        tenants
            .sorted_by_cached_key(|it| std::cmp::Reverse(self.snapshot.totals(it).bytes))
            .collect()
    }

    /// The time of a tenant's oldest file.
    pub fn start_of(&self, tenant: &Tenant) -> Option<Nanos> {
        let partitions = |signal| self.snapshot.partitions(tenant, signal, TimeRange::ALL);
        Signal::ALL
            .into_iter()
            .flat_map(partitions)
            .map(|it| it.times.min)
            .min()
    }

    /// The `predicate` should name only services and levels, or rows must be read.
    pub async fn measure(
        &self,
        tenant: &Tenant,
        signal: Signal,
        times: TimeRange,
        predicate: Predicate,
    ) -> Result<Vec<Measured>, Failure> {
        let keys = vec![Fixed::Service.into(), Fixed::severity(signal).into()];
        let counts = self
            .scan(tenant, counts_by(keys, signal, times, predicate))
            .await?;
        if counts.num_rows() == 0 {
            return Ok(Vec::new());
        }
        let sizes = self
            .queries
            .engine
            .row_sizes(tenant, (signal, times), self.options())
            .await?
            .value;
        let measured = itertools::izip!(texts(&counts, 0), texts(&counts, 1), numbers(&counts, 2));
        Ok(Vec::from_iter(measured.map(|(service, level, records)| {
            let service = service.unwrap_or_default();
            Measured {
                bytes: records as f64 * sizes.of(&service),
                service,
                level,
                records,
            }
        })))
    }

    /// The commonest patterns of a service's logs, or names of its spans, each with its count.
    pub async fn patterns(
        &self,
        signal: Signal,
        times: TimeRange,
        service: &str,
        limit: usize,
    ) -> Result<Vec<(String, u64)>, Failure> {
        let request = counts_by(
            vec![pattern_of(signal)],
            signal,
            times,
            Predicate::equals(Fixed::Service, service),
        );
        let request = request
            .ordered_by([SortKey::descending(1), SortKey::ascending(0)])
            .limited_to(limit);
        let counts = self.scan(&self.queries.tenant, request).await?;
        Ok(texts(&counts, 0)
            .map(Option::unwrap_or_default)
            .zip(numbers(&counts, 1))
            .collect())
    }

    /// The pattern of each of the newest few matches, and the length of its texts.
    pub async fn lengths(
        &self,
        signal: Signal,
        times: TimeRange,
        predicate: Predicate,
    ) -> Result<Vec<(String, usize)>, Failure> {
        let own: &[Fixed] = match signal {
            Signal::Logs => &[Fixed::Body],
            Signal::Spans => &[
                Fixed::Name,
                Fixed::StatusMessage,
                Fixed::Events,
                Fixed::Links,
            ],
        };
        let attributes = Scalar::Column(Column::Whole(AttributeMap::Attributes));
        let mut columns = vec![
            Fixed::Time.into(),
            pattern_of(signal),
            attributes.extract(Extraction::Values),
        ];
        columns.extend(own.iter().map(|&it| Scalar::from(it)));
        let request = ScanRequest::new(signal, times, predicate, Output::Rows(columns));
        let request = request
            .ordered_by([SortKey::descending(0)])
            .limited_to(SAMPLE_ROWS);
        let rows = self.scan(&self.queries.tenant, request).await?;
        let mut lengths = Vec::from_iter(texts(&rows, 1).map(|it| (it.unwrap_or_default(), 0)));
        for column in &rows.columns()[2..] {
            for (row, text) in lengths.iter_mut().zip(column.as_string_view()) {
                row.1 += text.map_or(0, str::len);
            }
        }
        Ok(lengths)
    }

    async fn scan(&self, tenant: &Tenant, request: ScanRequest) -> Result<RecordBatch, QueryError> {
        let table = self
            .queries
            .engine
            .scan(tenant, request, self.options())
            .await?
            .value;
        Ok(concat_batches(&table.schema, &table.batches)?)
    }

    fn options(&self) -> QueryOptions {
        QueryOptions {
            snapshot: Some(self.snapshot.number()),
            ..QueryOptions::default()
        }
    }
}

/// Of a log's body, or of a span's name.
pub fn pattern_of(signal: Signal) -> Scalar {
    let text = match signal {
        Signal::Logs => Fixed::Body,
        Signal::Spans => Fixed::Name,
    };
    Scalar::from(text).extract(Extraction::Pattern)
}

fn counts_by(
    keys: Vec<Scalar>,
    signal: Signal,
    times: TimeRange,
    predicate: Predicate,
) -> ScanRequest {
    ScanRequest::new(
        signal,
        times,
        predicate,
        Output::Groups {
            keys,
            measures: vec![Measure::CountRows],
        },
    )
}

fn texts(batch: &RecordBatch, column: usize) -> impl Iterator<Item = Option<String>> {
    batch
        .column(column)
        .as_string_view()
        .iter()
        .map(|it| it.map(str::to_owned))
}

fn numbers(batch: &RecordBatch, column: usize) -> impl Iterator<Item = u64> {
    batch
        .column(column)
        .as_primitive::<Int64Type>()
        .values()
        .iter()
        .map(|&it| it as u64)
}
