-- The tables of the OpenTelemetry Collector's ClickHouse exporter, tuned for this workload as ClickHouse's guides advise.
-- Then come the copies and rollups that an expert would add for the benchmark's queries. journal/clickhouse.md has the reasons.
-- Under chdb a server's <compression> does nothing, so each table names its codec. The other settings are in config.xml.

CREATE TABLE IF NOT EXISTS otel.otel_logs (
    Timestamp          DateTime64(9) CODEC(Delta, ZSTD),
    ServiceName        LowCardinality(String),
    SeverityText       LowCardinality(String),
    SeverityNumber     UInt8,
    Body               String,
    EventName          String,
    TraceId            String,
    SpanId             String,
    TraceFlags         UInt8,
    LogAttributes      Map(LowCardinality(String), String),
    ResourceAttributes Map(LowCardinality(String), String),
    ResourceSchemaUrl  LowCardinality(String),
    ScopeName          String,
    ScopeVersion       LowCardinality(String),
    ScopeAttributes    Map(LowCardinality(String), String),
    ScopeSchemaUrl     LowCardinality(String),

    -- What everyday queries filter or group by, so that they read no map.
    HostName       LowCardinality(String) MATERIALIZED ResourceAttributes['host.name'],
    PodName        LowCardinality(String) MATERIALIZED ResourceAttributes['k8s.pod.name'],
    ServiceVersion LowCardinality(String) MATERIALIZED ResourceAttributes['service.version'],
    HttpRoute      LowCardinality(String) MATERIALIZED LogAttributes['http.route'],
    HttpStatus     LowCardinality(String) MATERIALIZED LogAttributes['http.response.status_code'],
    Logger         LowCardinality(String) MATERIALIZED LogAttributes['logger'],

    -- With `key=value` as one token, the index alone answers an equality.
    LogAttributeItems Array(String)
        ALIAS arrayMap((k, v) -> concat(k, '=', v), mapKeys(LogAttributes), mapValues(LogAttributes)),

    INDEX words           lower(Body)                   TYPE text(tokenizer = 'splitByNonAlpha'),
    INDEX trace_ids       TraceId                       TYPE text(tokenizer = 'array'),
    INDEX attribute_keys  mapKeys(LogAttributes)        TYPE text(tokenizer = 'array'),
    INDEX attribute_items LogAttributeItems             TYPE text(tokenizer = 'array')
)
-- Merging a whole dense day into one part would need as much room again.
ENGINE = MergeTree PARTITION BY toStartOfInterval(Timestamp, INTERVAL 6 HOUR) ORDER BY (ServiceName, Timestamp)
SETTINGS default_compression_codec = 'ZSTD(1)';

CREATE TABLE IF NOT EXISTS otel.otel_traces (
    Timestamp          DateTime64(9) CODEC(Delta, ZSTD),
    ServiceName        LowCardinality(String),
    SpanName           LowCardinality(String),
    SpanKind           LowCardinality(String),
    Duration           UInt64 CODEC(T64, ZSTD),
    StatusCode         LowCardinality(String),
    StatusMessage      String,
    TraceId            String,
    SpanId             String,
    ParentSpanId       String,
    TraceState         String,
    SpanAttributes     Map(LowCardinality(String), String),
    ResourceAttributes Map(LowCardinality(String), String),
    ScopeName          String,
    ScopeVersion       String,
    Events Nested(Timestamp DateTime64(9), Name LowCardinality(String), Attributes Map(LowCardinality(String), String)),
    Links  Nested(TraceId String, SpanId String, TraceState String, Attributes Map(LowCardinality(String), String)),

    HostName       LowCardinality(String) MATERIALIZED ResourceAttributes['host.name'],
    PodName        LowCardinality(String) MATERIALIZED ResourceAttributes['k8s.pod.name'],
    ServiceVersion LowCardinality(String) MATERIALIZED ResourceAttributes['service.version'],
    HttpRoute      LowCardinality(String) MATERIALIZED SpanAttributes['http.route'],
    HttpStatus     LowCardinality(String) MATERIALIZED SpanAttributes['http.response.status_code']
)
ENGINE = MergeTree PARTITION BY toDate(Timestamp) ORDER BY (ServiceName, Timestamp)
SETTINGS default_compression_codec = 'ZSTD(1)';

-- In a compact part a granule's columns lie together, so a trace is one read of each part.
CREATE TABLE IF NOT EXISTS otel.spans_by_trace AS otel.otel_traces
ENGINE = MergeTree ORDER BY TraceId
SETTINGS default_compression_codec = 'ZSTD(1)', min_bytes_for_wide_part = '1Ti', index_granularity = 2048;
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_spans_by_trace TO otel.spans_by_trace AS SELECT * FROM otel.otel_traces;

-- What trace searches and lists of the slowest spans look for.
CREATE TABLE IF NOT EXISTS otel.notable_spans AS otel.otel_traces;
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_notable_spans TO otel.notable_spans AS
SELECT * FROM otel.otel_traces WHERE StatusCode = 'Error' OR Duration >= 250000000;

-- The rollups count by slots of 20 s and of ten minutes, which `Grain` tells apart. ../rollups.rs chooses among them.

CREATE TABLE IF NOT EXISTS otel.log_counts (
    Grain UInt16, Timestamp DateTime64(9) CODEC(Delta, ZSTD), Count SimpleAggregateFunction(sum, UInt64),
    ServiceName LowCardinality(String), SeverityText LowCardinality(String)
)
ENGINE = AggregatingMergeTree PARTITION BY toDate(Timestamp) ORDER BY (Grain, ServiceName, Timestamp, SeverityText)
SETTINGS default_compression_codec = 'ZSTD(1)', min_bytes_for_wide_part = '1Ti';
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_log_counts TO otel.log_counts AS
SELECT Grain, toDateTime64(intDiv(toUnixTimestamp(Slot), Grain) * Grain, 9) AS Timestamp, * EXCEPT Slot FROM (
    SELECT toStartOfInterval(Timestamp, INTERVAL 20 SECOND) AS Slot, ServiceName, SeverityText, count() AS Count
    FROM otel.otel_logs GROUP BY ALL
) ARRAY JOIN [20, 600] AS Grain;

CREATE TABLE IF NOT EXISTS otel.log_fields (
    Grain UInt16, Timestamp DateTime64(9) CODEC(Delta, ZSTD), Count SimpleAggregateFunction(sum, UInt64),
    ServiceName LowCardinality(String), SeverityText LowCardinality(String), ServiceVersion LowCardinality(String), HttpRoute LowCardinality(String), HttpStatus LowCardinality(String), Logger LowCardinality(String)
)
ENGINE = AggregatingMergeTree PARTITION BY toDate(Timestamp) ORDER BY (Grain, ServiceName, Timestamp, SeverityText, ServiceVersion, HttpRoute, HttpStatus, Logger)
SETTINGS default_compression_codec = 'ZSTD(1)', min_bytes_for_wide_part = '1Ti';
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_log_fields TO otel.log_fields AS
SELECT Grain, toDateTime64(intDiv(toUnixTimestamp(Slot), Grain) * Grain, 9) AS Timestamp, * EXCEPT Slot FROM (
    SELECT toStartOfInterval(Timestamp, INTERVAL 20 SECOND) AS Slot, ServiceName, SeverityText, ServiceVersion, HttpRoute, HttpStatus, Logger, count() AS Count
    FROM otel.otel_logs GROUP BY ALL
) ARRAY JOIN [20, 600] AS Grain;

CREATE TABLE IF NOT EXISTS otel.log_hosts (
    Grain UInt16, Timestamp DateTime64(9) CODEC(Delta, ZSTD), Count SimpleAggregateFunction(sum, UInt64),
    ServiceName LowCardinality(String), SeverityText LowCardinality(String), ServiceVersion LowCardinality(String), HostName LowCardinality(String), PodName LowCardinality(String)
)
ENGINE = AggregatingMergeTree PARTITION BY toDate(Timestamp) ORDER BY (Grain, ServiceName, Timestamp, SeverityText, ServiceVersion, HostName, PodName)
SETTINGS default_compression_codec = 'ZSTD(1)', min_bytes_for_wide_part = '1Ti';
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_log_hosts TO otel.log_hosts AS
SELECT Grain, toDateTime64(intDiv(toUnixTimestamp(Slot), Grain) * Grain, 9) AS Timestamp, * EXCEPT Slot FROM (
    SELECT toStartOfInterval(Timestamp, INTERVAL 20 SECOND) AS Slot, ServiceName, SeverityText, ServiceVersion, HostName, PodName, count() AS Count
    FROM otel.otel_logs GROUP BY ALL
) ARRAY JOIN [20, 600] AS Grain;

-- A pattern is a body with each token that has a digit masked. It answers for any phrase without digits.
CREATE TABLE IF NOT EXISTS otel.log_patterns (
    Grain UInt16, Timestamp DateTime64(9) CODEC(Delta, ZSTD), Count SimpleAggregateFunction(sum, UInt64),
    ServiceName LowCardinality(String), SeverityText LowCardinality(String), ServiceVersion LowCardinality(String), HttpRoute LowCardinality(String), HttpStatus LowCardinality(String), Logger LowCardinality(String), Pattern String,
    INDEX words Pattern TYPE text(tokenizer = 'splitByNonAlpha')
)
ENGINE = AggregatingMergeTree PARTITION BY toDate(Timestamp) ORDER BY (Grain, ServiceName, toStartOfHour(Timestamp), Pattern, Timestamp, SeverityText, ServiceVersion, HttpRoute, HttpStatus, Logger)
SETTINGS default_compression_codec = 'ZSTD(1)';
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_log_patterns TO otel.log_patterns AS
SELECT Grain, toDateTime64(intDiv(toUnixTimestamp(Slot), Grain) * Grain, 9) AS Timestamp, * EXCEPT Slot FROM (
    SELECT toStartOfInterval(Timestamp, INTERVAL 20 SECOND) AS Slot, ServiceName, SeverityText, ServiceVersion, HttpRoute, HttpStatus, Logger,
           replaceRegexpAll(lower(Body), '[a-z]*[0-9][a-z0-9]*', '0') AS Pattern, count() AS Count
    FROM otel.otel_logs GROUP BY ALL
) ARRAY JOIN [20, 600] AS Grain;

CREATE TABLE IF NOT EXISTS otel.log_words (
    Grain UInt16, Timestamp DateTime64(9) CODEC(Delta, ZSTD), Count SimpleAggregateFunction(sum, UInt64),
    ServiceName LowCardinality(String), SeverityText LowCardinality(String), Word String
)
ENGINE = AggregatingMergeTree PARTITION BY toDate(Timestamp) ORDER BY (Grain, Word, Timestamp, ServiceName, SeverityText)
SETTINGS default_compression_codec = 'ZSTD(1)', min_bytes_for_wide_part = '1Ti';
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_log_words TO otel.log_words AS
SELECT Grain, toDateTime64(intDiv(toUnixTimestamp(Slot), Grain) * Grain, 9) AS Timestamp, * EXCEPT Slot FROM (
    SELECT Timestamp AS Slot, ServiceName, SeverityText, arrayJoin(arrayDistinct(splitByNonAlpha(Pattern))) AS Word, sum(Count) AS Count
    FROM otel.log_patterns WHERE Grain = 20 GROUP BY ALL
) ARRAY JOIN [20, 600] AS Grain;

CREATE TABLE IF NOT EXISTS otel.span_operations (
    Grain UInt16, Timestamp DateTime64(9) CODEC(Delta, ZSTD), Count SimpleAggregateFunction(sum, UInt64), Digest AggregateFunction(quantilesTDigest(0.5, 0.95, 0.99), UInt64),
    ServiceName LowCardinality(String), StatusCode LowCardinality(String), ServiceVersion LowCardinality(String), HttpRoute LowCardinality(String), HttpStatus LowCardinality(String), SpanName LowCardinality(String)
)
ENGINE = AggregatingMergeTree PARTITION BY toDate(Timestamp) ORDER BY (Grain, ServiceName, Timestamp, StatusCode, ServiceVersion, HttpRoute, HttpStatus, SpanName)
SETTINGS default_compression_codec = 'ZSTD(1)';
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_span_operations TO otel.span_operations AS
SELECT Grain, toDateTime64(intDiv(toUnixTimestamp(Slot), Grain) * Grain, 9) AS Timestamp, * EXCEPT Slot FROM (
    SELECT toStartOfInterval(Timestamp, INTERVAL 20 SECOND) AS Slot, ServiceName, StatusCode, ServiceVersion, HttpRoute, HttpStatus, SpanName, count() AS Count, quantilesTDigestState(0.5, 0.95, 0.99)(Duration) AS Digest
    FROM otel.otel_traces GROUP BY ALL
) ARRAY JOIN [20, 600] AS Grain;

CREATE TABLE IF NOT EXISTS otel.span_hosts (
    Grain UInt16, Timestamp DateTime64(9) CODEC(Delta, ZSTD), Count SimpleAggregateFunction(sum, UInt64), Digest AggregateFunction(quantilesTDigest(0.5, 0.95, 0.99), UInt64),
    ServiceName LowCardinality(String), StatusCode LowCardinality(String), ServiceVersion LowCardinality(String), HostName LowCardinality(String), PodName LowCardinality(String)
)
ENGINE = AggregatingMergeTree PARTITION BY toDate(Timestamp) ORDER BY (Grain, ServiceName, Timestamp, StatusCode, ServiceVersion, HostName, PodName)
SETTINGS default_compression_codec = 'ZSTD(1)';
CREATE MATERIALIZED VIEW IF NOT EXISTS otel.to_span_hosts TO otel.span_hosts AS
SELECT Grain, toDateTime64(intDiv(toUnixTimestamp(Slot), Grain) * Grain, 9) AS Timestamp, * EXCEPT Slot FROM (
    SELECT toStartOfInterval(Timestamp, INTERVAL 20 SECOND) AS Slot, ServiceName, StatusCode, ServiceVersion, HostName, PodName, count() AS Count, quantilesTDigestState(0.5, 0.95, 0.99)(Duration) AS Digest
    FROM otel.otel_traces GROUP BY ALL
) ARRAY JOIN [20, 600] AS Grain;
