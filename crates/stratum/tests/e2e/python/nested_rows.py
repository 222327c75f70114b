"""The traces and logs that `nested.py` stores, and a DuckDB that holds them too."""

import datetime
import itertools
import re
import time
from collections import defaultdict

import duckdb
import requests

# The rows span this many. In a statement, `@7.5` is the time 7.5 hours after their start.
HOURS = 30

# `h(a, b)` is a hash, and `pick` takes an item of a list by one.
SPANS = """
CREATE TABLE sp AS WITH
t AS (SELECT range tr, 1 + h(range, 3) % 15 n,
             {start}::BIGINT + CASE WHEN h(range, 1) % 10 = 0 THEN 7 * 3600000000 + h(range, 2) % 120000000 ELSE h(range, 2) % {length} END t0
      FROM range({traces})),
s AS (SELECT tr, t0, unnest(range(n)) k FROM t),
u AS (SELECT *, tr * 16 + k id, CASE WHEN k = 0 THEN 'frontend' ELSE
             pick(['frontend', 'cart', 'checkout', 'payment', 'search', 'db', 'auth', 'Mail', 'ads', 'frontend', 'frontend', 'db'], h(tr * 16 + k, 4)) END service
      FROM s)
SELECT id, service, md5(tr::VARCHAR) trace_id, substr(md5('s' || id), 1, 16) span_id, 'v' || (h(id, 6) % 4 // 3 + 1) ver,
  CASE WHEN service IN ('auth', 'ads') THEN (t0 + k * 3000 + h(id, 5) % 3000) // 1000000 * 1000000
       ELSE t0 + k * 3000 + h(id, 5) % 3000 + CASE WHEN h(id, 30) % 500 = 0 THEN 4000000000 ELSE 0 END END us,
  CASE WHEN service = 'ads' OR h(id, 6) % 50 = 0 THEN NULL ELSE service || '-' || (h(id, 6) % 4) END host,
  CASE WHEN k = 0 THEN NULL WHEN h(id, 7) % 200 = 0 THEN substr(md5('x' || id), 1, 16) ELSE substr(md5('s' || (tr * 16 + h(id, 7) % k)), 1, 16) END parent_span_id,
  pick(['GET /cart', 'POST /checkout', 'GET /search', 'SELECT orders', 'GET /product/{{id}}', 'charge', 'send'], h(id, 8)) AS name,
  CASE WHEN k = 0 THEN 'SERVER' ELSE pick(['SERVER', 'CLIENT', 'INTERNAL', 'CLIENT', 'PRODUCER'], h(id, 9)) END kind,
  CASE WHEN h(id, 10) % 1000 = 0 THEN 0 WHEN h(id, 10) % 1000 = 1 THEN -1000 * (h(id, 11) % 5000)
       WHEN service = 'auth' THEN 1000000 * (h(id, 11) % 20) ELSE pow(10, 4 + (h(id, 11) % 55000) / 10000.0)::BIGINT END duration_ns,
  CASE WHEN h(id, 12) % 40 = 0 THEN 'ERROR' WHEN h(id, 12) % 3 = 0 THEN 'OK' ELSE 'UNSET' END status,
  CASE WHEN h(id, 12) % 80 = 0 THEN pick(['timeout', 'refused', 'bad gateway'], h(id, 13)) END status_message,
  CASE WHEN h(id, 14) % 3 > 0 THEN pick(['/cart', '/checkout', '/search', '/p/:id', '/health', ''], h(id, 15)) END route,
  CASE WHEN h(id, 16) % 4 > 0 THEN pick([200, 200, 200, 200, 201, 404, 500, 503], h(id, 17)) END code,
  CASE WHEN h(tr, 18) % 5 > 0 THEN 'u' || (h(tr, 19) % ({traces} // 3)) END who,
  CASE WHEN service IN ('db', 'cart') AND h(id, 20) % 2 = 0 THEN (h(id, 21) % 1000) / 8.0 + 0.0625 END ratio,
  CASE WHEN h(id, 22) % 7 = 0 THEN h(id, 23) % 2 = 0 END retry,
  CASE WHEN h(id, 24) % 3000 = 0 THEN 'r' || (h(id, 25) % 9) END rare
FROM u"""
LOGS = """
CREATE TABLE lg AS WITH
b AS (SELECT id * 2 + j lid, us + h(id + j, 40) % 2000 us0, service, host, ver, who, route, status,
             CASE WHEN h(id * 2 + j, 41) % 10 < 7 THEN trace_id END trace_id, CASE WHEN h(id * 2 + j, 41) % 10 < 6 THEN span_id END span_id
      FROM sp, range(2) r(j) WHERE h(id * 2 + j, 42) % 100 < 48)
SELECT lid id, service, host, ver, trace_id, span_id, who, route,
  CASE WHEN service IN ('auth', 'ads', 'db') THEN us0 // 1000000 * 1000000 ELSE us0 END us,
  CASE WHEN status = 'ERROR' AND h(lid, 43) % 2 = 0 THEN 'ERROR' WHEN h(lid, 43) % 3001 = 0 THEN 'FATAL' WHEN h(lid, 43) % 53 = 0 THEN NULL
       ELSE pick(['INFO', 'INFO', 'INFO', 'DEBUG', 'WARN', 'INFO', 'DEBUG'], h(lid, 44)) END AS level,
  (CASE level WHEN 'DEBUG' THEN 5 WHEN 'INFO' THEN 9 WHEN 'WARN' THEN 13 WHEN 'ERROR' THEN 17 WHEN 'FATAL' THEN 21 END)::BIGINT severity_number,
  CASE WHEN h(lid, 45) % 997 = 0 THEN NULL
       WHEN service = 'payment' THEN '{"event":"' || pick(['charge', 'refund', 'void'], h(lid, 46)) || '","amount":' || (h(lid, 47) % 500)
                                     || ',"user":{"id":"' || coalesce(who, 'none') || '"}}'
       ELSE CASE h(lid, 46) % 7 WHEN 0 THEN 'request took ' || (h(lid, 47) % 3000) || ' ms'
                                WHEN 1 THEN 'connection timeout to 10.2.0.' || (h(lid, 47) % 40)
                                WHEN 2 THEN 'user ' || coalesce(who, 'none') || ' logged in'
                                WHEN 3 THEN 'cache miss key=k' || (h(lid, 47) % 100000)
                                WHEN 4 THEN 'Retry ' || (h(lid, 47) % 5) || ' of order ord_' || substr(md5(lid::VARCHAR), 1, 10)
                                WHEN 5 THEN 'health check ok'
                                ELSE 'GET ' || coalesce(route, '/') || ' status=' || pick([200, 200, 404, 500], h(lid, 47)) END END body,
  CASE WHEN h(lid, 48) % 3 = 0 THEN h(lid, 49) % 2000 END ms,
  CASE WHEN h(lid, 50) % 4 = 0 THEN pick(['1', '2', 'abc', ' 7', '2.5', '-0', '1e2', 'NaN', '', '+3', '007'], h(lid, 51)) END mixed,
  CASE WHEN h(lid, 52) % 2 = 0 THEN us0 + h(lid, 53) % 5000000 END observed_us
FROM b"""
# Each attribute's key, and its column in `sp` or `lg`.
RESOURCE = {"service.name": "service", "host.name": "host", "ver": "ver"}
SPAN_ATTRIBUTES = {"http.route": "route", "code": "code", "user.id": "who", "ratio": "ratio", "retry": "retry", "rare": "rare", "n": "id"}
LOG_ATTRIBUTES = {"http.route": "route", "user.id": "who", "ms": "ms", "mixed": "mixed", "n": "id"}


def present(values):
    return {key: value for key, value in values.items() if value is not None}


def attributes_of(row, keys):
    typed = {str: lambda v: {"stringValue": v}, int: lambda v: {"intValue": str(v)}, float: lambda v: {"doubleValue": v}, bool: lambda v: {"boolValue": v}}
    return [{"key": key, "value": typed[type(row[column])](row[column])} for key, column in keys.items() if row[column] is not None]


def span_of(row):
    return present({
        "traceId": row["trace_id"], "spanId": row["span_id"], "parentSpanId": row["parent_span_id"], "name": row["name"],
        "kind": {"INTERNAL": 1, "SERVER": 2, "CLIENT": 3, "PRODUCER": 4}[row["kind"]],
        "startTimeUnixNano": str(row["us"] * 1000), "endTimeUnixNano": str(row["us"] * 1000 + row["duration_ns"]),
        "status": present({"code": {"UNSET": 0, "OK": 1, "ERROR": 2}[row["status"]], "message": row["status_message"]}),
        "attributes": attributes_of(row, SPAN_ATTRIBUTES)})


def log_of(row):
    return present({
        "timeUnixNano": str(row["us"] * 1000), "observedTimeUnixNano": row["observed_us"] and str(row["observed_us"] * 1000),
        "traceId": row["trace_id"], "spanId": row["span_id"], "severityNumber": row["severity_number"],
        "body": row["body"] and {"stringValue": row["body"]}, "attributes": attributes_of(row, LOG_ATTRIBUTES)})


class Reference:
    """DuckDB, with the rows, and with PostgreSQL's choices. `start` is in seconds."""

    def __init__(self, traces, start):
        self.start, self.db = start, duckdb.connect(config={"threads": 1, "memory_limit": "1GB", "temp_directory": ""})
        run = self.db.execute
        run("SET GLOBAL TimeZone = 'UTC'; CREATE MACRO h(a, b) AS (hash(a * 1000003 + b * 7919, b) >> 8)::BIGINT; CREATE MACRO pick(l, x) AS l[1 + x % len(l)]")
        run(SPANS.format(start=start * 10**6, length=HOURS * 3600 * 10**6, traces=traces))
        run(LOGS)

        def as_map(keys):
            entries = ", ".join(f"{{'key': '{key}', 'value': {column}::VARCHAR}}" for key, column in keys.items())
            return f"map_from_entries(list_filter([{entries}], lambda x: x.value IS NOT NULL))"

        both = f"make_timestamp(us) AS time, service, host, trace_id, span_id, {as_map(RESOURCE)} resource"
        run(f"CREATE TABLE spans AS SELECT {both}, parent_span_id, name, kind, duration_ns, status, status_message, {as_map(SPAN_ATTRIBUTES)} attributes FROM sp ORDER BY us")
        run(f"CREATE TABLE logs AS SELECT {both}, level, body, make_timestamp(observed_us) observed_time, severity_number, {as_map(LOG_ATTRIBUTES)} attributes FROM lg ORDER BY us")
        run("SET GLOBAL integer_division = true; SET GLOBAL default_null_order = 'NULLS_LAST_ON_ASC_FIRST_ON_DESC'")
        run("CREATE MACRO date_bin(i, t) AS time_bucket(i, t, TIMESTAMP '1970-01-01')")

    def load(self, url, dice, slices=12):
        """Sends the rows in slices of time, out of order, so that they lie in many files."""
        signals = [("sp", "/v1/traces", "resourceSpans", "scopeSpans", "spans", span_of), ("lg", "/v1/logs", "resourceLogs", "scopeLogs", "logRecords", log_of)]
        jobs = list(itertools.product(range(slices), signals))
        for part, (table, path, outer, middle, inner, record_of) in dice.sample(jobs, len(jobs)):
            found = self.db.execute(f"SELECT * FROM {table} WHERE least((us // 1000000 - {self.start}) * {slices} // {HOURS * 3600}, {slices - 1}) = {part} ORDER BY id")
            names = [column[0] for column in found.description]
            while rows := found.fetchmany(20_000):
                groups = defaultdict(list)
                for row in (dict(zip(names, values)) for values in rows):
                    groups[row["service"], row["host"], row["ver"]].append(row)
                body = {outer: [{"resource": {"attributes": attributes_of(group[0], RESOURCE)}, middle: [{inner: list(map(record_of, group))}]} for group in groups.values()]}
                headers = {"Idempotency-Key": f"{table}-{rows[0][0]}", "Stratum-Parse": "off"}
                while (response := requests.post(url + path, json=body, headers=headers)).status_code in (429, 503):
                    time.sleep(0.1)
                response.raise_for_status()

    def with_times(self, sql):
        moment = lambda hours: datetime.datetime.fromtimestamp(self.start + hours * 3600, datetime.timezone.utc)
        return re.sub(r"@(-?[\d.]*\d)", lambda match: f"TIMESTAMP '{moment(float(match[1])):%Y-%m-%d %H:%M:%S.%f}'", sql)

    def rows(self, sql):
        """The rows, or None if it fails."""
        try:
            return self.db.execute(sql).fetchall()
        except duckdb.Error:
            return None
