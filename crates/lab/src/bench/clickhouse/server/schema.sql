-- The tables of the OpenTelemetry Collector's ClickHouse exporter, tuned for this workload as ClickHouse's guides advise.
-- journal/clickhouse.md lists each departure. The tables' settings are in config.xml.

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
    HostName       String MATERIALIZED ResourceAttributes['host.name'],
    PodName        String MATERIALIZED ResourceAttributes['k8s.pod.name'],
    ServiceVersion LowCardinality(String) MATERIALIZED ResourceAttributes['service.version'],

    -- With `key=value` as one token, the index alone answers an equality.
    LogAttributeItems Array(String)
        ALIAS arrayMap((k, v) -> concat(k, '=', v), mapKeys(LogAttributes), mapValues(LogAttributes)),

    INDEX words           lower(Body)                   TYPE text(tokenizer = 'splitByNonAlpha'),
    INDEX trace_ids       TraceId                       TYPE text(tokenizer = 'array'),
    INDEX attribute_keys  mapKeys(LogAttributes)        TYPE text(tokenizer = 'array'),
    INDEX attribute_items LogAttributeItems             TYPE text(tokenizer = 'array'),
    INDEX resource_keys   mapKeys(ResourceAttributes)   TYPE text(tokenizer = 'array'),
    INDEX resource_values mapValues(ResourceAttributes) TYPE text(tokenizer = 'array')
)
ENGINE = MergeTree PARTITION BY toDate(Timestamp) ORDER BY (ServiceName, Timestamp);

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

    HttpRoute  LowCardinality(String) MATERIALIZED SpanAttributes['http.route'],
    HttpStatus LowCardinality(String) MATERIALIZED SpanAttributes['http.response.status_code'],

    SpanAttributeItems Array(String)
        ALIAS arrayMap((k, v) -> concat(k, '=', v), mapKeys(SpanAttributes), mapValues(SpanAttributes)),

    INDEX trace_ids       TraceId                       TYPE text(tokenizer = 'array'),
    INDEX attribute_keys  mapKeys(SpanAttributes)       TYPE text(tokenizer = 'array'),
    INDEX attribute_items SpanAttributeItems            TYPE text(tokenizer = 'array'),
    INDEX resource_keys   mapKeys(ResourceAttributes)   TYPE text(tokenizer = 'array'),
    INDEX resource_values mapValues(ResourceAttributes) TYPE text(tokenizer = 'array'),
    INDEX durations       Duration                      TYPE minmax GRANULARITY 1
)
ENGINE = MergeTree PARTITION BY toDate(Timestamp) ORDER BY (ServiceName, Timestamp);

-- When each trace's first and last spans began.
CREATE TABLE IF NOT EXISTS otel.otel_traces_trace_id_ts (
    TraceId String,
    Start   SimpleAggregateFunction(min, DateTime),
    End     SimpleAggregateFunction(max, DateTime)
)
ENGINE = AggregatingMergeTree PARTITION BY toStartOfWeek(Start) ORDER BY TraceId;

CREATE MATERIALIZED VIEW IF NOT EXISTS otel.otel_traces_trace_id_ts_mv TO otel.otel_traces_trace_id_ts AS
SELECT TraceId, toDateTime(min(Timestamp)) AS Start, toDateTime(max(Timestamp)) AS End
FROM otel.otel_traces GROUP BY TraceId;
