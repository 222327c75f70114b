"""Puts random queries to Stratum and to DuckDB, over the same rows, and compares the answers.

    differential.py URL FIRST_SEED COUNT

The store must be empty. A query passes if both give the same rows, or if Stratum refuses it with a 400 that names what it does not
support. Where DuckDB finds an overflow Stratum must too, unless it has no need of that value: it must then agree with DuckDB in 128
bits. Any other is cut down to a small one that still fails, and printed. The last line is a tally, in JSON.
"""

import collections
import datetime
import json
import multiprocessing.util
import os
import random
import re
import sys
import time
from concurrent.futures.process import BrokenProcessPool, ProcessPoolExecutor

import duckdb
import requests

import random_sql
from random_sql import HUGE, LEVELS, NUMBERS, OFFSETS, SERVICES, SPANS, STATUSES, TRACES, WORDS

# Stratum's own refusals, and those of DataFusion that name the construct.
REFUSAL = re.compile(
    r"(.+) is not supported: "
    r"|This feature is not implemented: (Aggregate can not be used as a sliding accumulator|Conflicting ordering requirements)"
    r"|Schema error: (Ambiguous reference to unqualified field)|Error during planning: (Projections require unique expression names)"
)
# Stratum's own words, and DataFusion's for `abs` and for a cast.
OVERFLOW = re.compile(r"overflow: |.*overflow on abs|.*Can't cast value .* to type Int64")
BATCHES, ROWS_PER_BATCH = 4, 6
FAILURES_SHOWN = int(os.environ.get("FAILURES_SHOWN", 10))
# One query in so many is put to the plan for little memory too.
FRUGAL_EVERY = int(os.environ.get("FRUGAL_EVERY", 23))

databases = {}


def processes(count, *start):
    return ProcessPoolExecutor(count, multiprocessing.get_context("spawn"), *start)


def timestamp(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%Y-%m-%d %H:%M:%S")


def make_rows(start):
    """Both tables, with NULLs in every column that can have them, and some rows twice."""
    rng = random.Random(1)
    maybe = lambda values: rng.choice(values) if rng.random() < 0.75 else None
    tables = {"logs": [], "spans": []}
    for table, rows in tables.items():
        while len(rows) < BATCHES * ROWS_PER_BATCH:
            row = {"time": start + rng.choice(OFFSETS), "service": rng.choice(SERVICES), "host": maybe(WORDS), "k": maybe(WORDS), "flags": maybe(NUMBERS[1:])}
            if table == "logs":
                number = maybe([9, 13, 17, 21])
                row |= {"trace_id": maybe(TRACES[:4]), "span_id": maybe(SPANS), "body": maybe(WORDS), "severity_number": number}
                row["level"] = number and LEVELS[(number - 9) // 4]
            else:
                row |= {"trace_id": rng.choice(TRACES[1:]), "span_id": rng.choice(SPANS), "parent_span_id": maybe(SPANS), "name": rng.choice(WORDS)}
                row |= {"status": rng.choice(STATUSES), "duration_ns": rng.choice(NUMBERS)}
            rows.append(rng.choice(rows) if rows and rng.random() < 0.15 else row)
    return tables


def as_otlp(table, row):
    present = lambda fields: {key: value for key, value in fields.items() if value is not None}
    pairs = lambda fields: [{"key": key, "value": {"stringValue": value}} for key, value in present(fields).items()]
    resource, nanos = {"attributes": pairs({"service.name": row["service"], "host.name": row["host"]})}, row["time"] * 10**9
    record = {"traceId": row["trace_id"], "spanId": row["span_id"], "flags": row["flags"], "attributes": pairs({"k": row["k"]})}
    if table == "logs":
        record |= {"timeUnixNano": str(nanos), "severityNumber": row["severity_number"], "body": row["body"] and {"stringValue": row["body"]}}
        return {"resource": resource, "scopeLogs": [{"logRecords": [present(record)]}]}
    record |= {"startTimeUnixNano": str(nanos), "endTimeUnixNano": str(nanos + row["duration_ns"]), "name": row["name"]}
    record |= {"parentSpanId": row["parent_span_id"], "status": {"code": STATUSES.index(row["status"])}}
    return {"resource": resource, "scopeSpans": [{"spans": [present(record)]}]}


def store(url, tables):
    for table, path, field in [("logs", "logs", "resourceLogs"), ("spans", "traces", "resourceSpans")]:
        for batch in range(BATCHES):
            body = {field: [as_otlp(table, row) for row in tables[table][batch::BATCHES]]}
            # Without a key, a span that comes twice is taken for a retry.
            headers = {"Idempotency-Key": str(batch), "Stratum-Parse": "off"}
            while (response := requests.post(f"{url}/v1/{path}", json=body, headers=headers)).status_code in (429, 503):
                time.sleep(0.1)
            response.raise_for_status()


def open_duckdb(tables, integer):
    db = duckdb.connect(config={"threads": 1})
    # Where SQL leaves the choice to the engine, these are PostgreSQL's, as DataFusion's are.
    db.execute("SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
    db.execute("CREATE MACRO regexp_like(text, pattern) AS regexp_matches(text, pattern)")
    for table, rows in tables.items():
        stored = [column for column in random_sql.TABLES[table] if "[" not in column.sql]
        db.execute(f"CREATE TABLE {table} ({', '.join(f'{column.sql} {column.type}'.replace('BIGINT', integer) for column in stored)}, attributes MAP(VARCHAR, VARCHAR))")
        values = [[timestamp(row["time"]), *(row[column.sql] for column in stored[1:]), row["k"]] for row in rows]
        db.executemany(f"INSERT INTO {table} VALUES ({'?, ' * len(stored)}MAP {{'k': ?}})", values)
    return db


def comparable(value):
    if isinstance(value, datetime.datetime):
        return value.strftime("%Y-%m-%dT%H:%M:%S.%f000Z")
    if isinstance(value, int) and abs(value) > 10**12:
        return value
    return value if value is None or isinstance(value, bool | str) else float(f"{value:.12g}") + 0.0


def as_text(rows, is_ordered):
    lines = [json.dumps([comparable(value) for value in row], ensure_ascii=False) for row in rows]
    return lines if is_ordered else sorted(lines)


def difference(answer, expected):
    only = lambda these, those: list((collections.Counter(these) - collections.Counter(those)).elements())[:4]
    return f"{len(answer)} rows for {len(expected)}; extra {only(answer, expected)}, missing {only(expected, answer)}"


def refusal(response):
    """The verdict on an error."""
    message = response.json()["error"]
    if response.status_code == 400 and (named := REFUSAL.match(message)):
        return f"refused: {named[named.lastindex]}", None
    # A sort of one batch, or an aggregate of none, has nothing to spill, and fails if it is made to.
    if response.status_code == 400 and "SPILLS_ARE_FORCED" in os.environ and re.match("the query needs more than|.* ran out of memory with no aggregated groups", message):
        return "out of memory", None
    return f"failed: {response.status_code} {re.sub(r'[^A-Za-z ]', '', message)[:28]}", message[:300]


def ask_duckdb(start, sql, is_ordered, optimizer, integer):
    """The rows as text, "overflow" or None. This runs in a process of its own, since DuckDB can crash."""
    if integer not in databases:
        databases[integer] = open_duckdb(make_rows(start), integer)
    try:
        databases[integer].execute(f"PRAGMA {optimizer}_optimizer")
        sql = re.sub("LEFT (SEMI|ANTI)", r"\1", sql).replace("BIGINT", integer)
        return as_text(databases[integer].execute(sql).fetchall(), is_ordered)
    except (duckdb.OutOfRangeException, duckdb.ConversionException) as error:
        return "overflow" if re.search("overflow|out of range", str(error).partition(":")[2], re.IGNORECASE) else None
    except duckdb.Error as error:
        if isinstance(error, duckdb.InternalException | duckdb.FatalException):
            databases.clear()
        return None


class Judge:
    generator = random_sql.Generator

    def __init__(self, url, start):
        self.url, self.start, self.session = url, start, requests.Session()
        self.session.trust_env = False
        self.duckdb, self.times = processes(1), [timestamp(start + offset) for offset in OFFSETS]

    def close(self):
        self.duckdb.shutdown()

    def expected(self, sql, is_ordered, optimizer="enable", integer="BIGINT"):
        try:
            return self.duckdb.submit(ask_duckdb, self.start, sql, is_ordered, optimizer, integer).result()
        except BrokenProcessPool:
            self.duckdb = processes(1)
            return None

    def verdict(self, query):
        """What became of it, and for a failure, the details."""
        first = self.verdict_by(query, str)
        second = self.verdict_by(query, random_sql.frugally) if self.tries_frugal and first[0].startswith("agreed") else first
        return second if second[0].startswith("failed") else first

    def verdict_by(self, query, restated):
        sql, is_ordered = str(query), query.template.startswith("@ ORDER BY ")
        if (expected := self.expected(sql, is_ordered)) is None:
            return "DuckDB refuses it", None
        response = self.session.post(f"{self.url}/api/v1/sql", json={"sql": restated(sql), "timeout_ms": 300_000})
        if response.status_code != 200:
            # SQL does not say which rows an expression is worked out for, so either may meet an overflow that the other does not.
            if response.status_code == 400 and OVERFLOW.match(response.json()["error"]) and any(huge in sql for huge in HUGE):
                return "overflow in both" if expected == "overflow" else "overflow in Stratum alone", None
            return refusal(response)
        answer = as_text(response.json()["rows"], is_ordered)
        if expected == "overflow":
            if (expected := self.expected(sql, is_ordered, integer="HUGEINT")) in (None, "overflow"):
                return "DuckDB refuses it", None
            if answer == expected:
                return "agreed, in 128 bits", None
        if answer == expected:
            return "agreed" if answer else "agreed, with no rows", None
        # DuckDB's optimiser has bugs too.
        if answer == self.expected(sql, is_ordered, "disable"):
            return "agreed, with DuckDB's optimiser off", None
        return "failed: wrong", difference(answer, expected)

    def query(self, seed):
        self.tries_frugal = seed % FRUGAL_EVERY == 0
        return self.generator(seed, self.times).statement()

    def shrink(self, query, verdict):
        while less := next((less for less in random_sql.smaller(query) if len(str(less)) < len(str(query)) and self.verdict(less)[0] == verdict), None):
            query = less
        return query


def start_worker(kind, *arguments):
    global judge
    judge = kind(*arguments)
    # Before this process waits for its children.
    multiprocessing.util.Finalize(None, judge.close, exitpriority=100)


def try_seed(seed):
    return seed, judge.verdict(judge.query(seed))[0]


def explain(failure):
    seed, verdict = failure
    query = judge.shrink(judge.query(seed), verdict)
    return f"seed {seed}: {query}\n    {judge.verdict(query)}"


def judge_all(first, count, *judge):
    """`judge` is a class, and its arguments."""
    with processes(int(os.environ.get("JOBS", 4)), start_worker, judge) as pool:
        verdicts = list(pool.map(try_seed, range(first, first + count), chunksize=20))
        failures = collections.defaultdict(list)
        for seed, verdict in verdicts:
            if verdict.startswith("failed"):
                failures[verdict].append((seed, verdict))
        shown = [failure for verdict, alike in failures.items() for failure in alike[: FAILURES_SHOWN if "wrong" in verdict else 2]]
        for text in pool.map(explain, shown):
            print(text, flush=True)
    print(json.dumps(dict(collections.Counter(verdict for _, verdict in verdicts).most_common())))


def main(url, first, count):
    start = (int(time.time()) // 86400 - 1) * 86400 + 3600
    store(url, make_rows(start))
    judge_all(first, count, Judge, url, start)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
