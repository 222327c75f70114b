"""Puts everyday queries to a store with summaries, to one without, and to DuckDB, over the same rows.

    everyday.py COMPACTED_URL PLAIN_URL SEED QUERIES [LOG...]

Both stores must be empty. The first compacts, and so has summaries, rollups and an index. The second has no compactor, and
can only scan. The rows are made up, or else are the lines of the logs (everyday_rows.py). They arrive in waves, some of them
late, and a share of the queries follows each wave, so that they meet merges at every stage.

Every query that is answered otherwise than by DuckDB is printed. The last line is a tally, in JSON.
"""

import bisect
import collections
import json
import random
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import duckdb
import pyarrow
import requests

import everyday_rows
from everyday_filters import Filters
from everyday_rows import SECOND

REQUEST_ROWS = 20_000
FAILURES_SHOWN = 10
SUMMARIES_WAIT_SECONDS = 240
SERIES = {"logs": "level", "spans": "status"}
LEVELS = {"DEBUG": 5, "INFO": 9, "WARN": 13, "ERROR": 17}


def rfc3339(nanos):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(nanos // SECOND)) + f".{nanos % SECOND:09}Z"


def nanos(text):
    whole, _, fraction = text.removesuffix("Z").partition(".")
    return int(datetime.fromisoformat(whole + "Z").timestamp()) * SECOND + int(fraction.ljust(9, "0"))


def post(url, **request):
    while (response := requests.post(url, **request)).status_code in (429, 503):
        time.sleep(0.2)
    assert response.ok, response.text
    return response


def as_otlp(table, rows):
    pairs = lambda fields: [{"key": key, "value": {"stringValue": value}} for key, value in fields.items() if value is not None]
    by_stream = collections.defaultdict(list)
    for row in rows:
        record = {"attributes": pairs({key: row[key] for key in [*everyday_rows.ATTRIBUTES, "peer"]})}
        if row["plan"]:
            record["attributes"].append({"key": "account", "value": {"kvlistValue": {"values": pairs({"plan": row["plan"]})}}})
        if row["roles"]:
            record["attributes"].append({"key": "roles", "value": {"arrayValue": {"values": [{"stringValue": it} for it in row["roles"]]}}})
        if table == "logs":
            record |= {"timeUnixNano": str(row["time"]), "severityNumber": LEVELS.get(row["level"], 0)}
            record |= {} if row["body"] is None else {"body": {"stringValue": row["body"]}}
        else:
            record |= {"startTimeUnixNano": str(row["time"]), "endTimeUnixNano": str(row["time"] + row["duration_ns"])}
            record |= {"name": row["name"], "status": {"code": 2 * (row["status"] == "ERROR")}}
            record |= {"traceId": f"{row.get('trace', row['time']):032x}", "spanId": f"{row.get('span', row['duration_ns'] + 1):016x}"}
        by_stream[row["service"], row["host"], row["pod"], row["resource_zone"]].append(record)
    outer, inner, field = ["resourceLogs", "scopeLogs", "logRecords"] if table == "logs" else ["resourceSpans", "scopeSpans", "spans"]
    resource = lambda stream: {"attributes": pairs(dict(zip(["service.name", "host.name", "pod", "zone"], stream)))}
    return json.dumps({outer: [{"resource": resource(stream), inner: [{field: records}]} for stream, records in by_stream.items()]})


def store(urls, db, wave, number):
    """The requests are made first and sent together, so that one merge finds enough rows for a summary."""
    exports = []
    for table, rows in wave.items():
        arrow = pyarrow.Table.from_pylist(rows, everyday_rows.SCHEMAS[table])  # noqa: F841 (DuckDB finds it by its name)
        db.execute(f"INSERT INTO {table} SELECT * FROM arrow")
        path = "logs" if table == "logs" else "traces"
        exports += [(path, as_otlp(table, rows[at : at + REQUEST_ROWS])) for at in range(0, len(rows), REQUEST_ROWS)]

    def send(url, at):
        # Without a key, a row that comes twice may be taken for a retry.
        headers = {"Content-Type": "application/json", "Idempotency-Key": f"{number}-{at}", "Stratum-Parse": "off"}
        post(f"{url}/v1/{exports[at][0]}", data=exports[at][1], headers=headers)

    with ThreadPoolExecutor(8) as senders:
        list(senders.map(lambda it: send(*it), [(url, at) for url in urls for at in range(len(exports))]))


class Query:
    """One question. `ask` gives a store's answer, and `fault` holds that answer against DuckDB."""

    def __init__(self, rng, filters, table):
        self.table, self.filter, self.window = table, filters.draw(table), filters.window()
        views = ["groups"] * 4 + ["histogram"] * 3 + ["values"] * 2 + ["newest"]
        self.view = rng.choice(views + ["percentile", "percentile", "slowest"] * (table == "spans"))
        self.field = rng.choice(filters.fields(table))
        self.keys = sorted(set(rng.sample(filters.fields(table), rng.choice([0, 1, 1, 2]))))
        self.step = rng.choice([None] * 4 + [10, 10, 30, 60, 60, 600, 3600, 7])
        self.round, self.in_lines = rng.random() < 0.6, rng.random() < 0.3
        self.limit, self.quantile = rng.choice([1, 100, 1000]), rng.choice([0.5, 0.95, 0.99])

    def route_and_request(self):
        start, end = map(rfc3339, self.window)
        rows = f"FROM {self.table} WHERE time >= '{start}' AND time < '{end}' AND {self.filter.sql}"
        search = {"query": self.filter.search, "signal": self.table, "from": start, "to": end, "round": self.round}
        keys = [key.sql for key in self.keys] + [f"date_bin(INTERVAL '{self.step} seconds', time)"] * bool(self.step)
        groups = lambda measure: f"SELECT {', '.join(keys + [measure])} {rows}" + f" GROUP BY {', '.join(keys)}" * bool(keys)
        return {
            "groups": ("sql", {"sql": groups("count(*)")}),
            "percentile": ("sql", {"sql": groups(f"approx_percentile_cont(duration_ns, {self.quantile})")}),
            "slowest": ("sql", {"sql": f"SELECT duration_ns, time {rows} ORDER BY duration_ns DESC LIMIT {self.limit}"}),
            "histogram": ("search/histogram", search),
            "values": ("search/values", search | {"field": self.field.search, "limit": 1000}),
            "newest": ("search", search | {"limit": self.limit}),
        }[self.view]

    def ask(self, url):
        route, self.request = self.route_and_request()
        headers = {"Accept": "application/x-ndjson"} if self.in_lines else {}
        response = post(f"{url}/api/v1/{route}", json=self.request | {"timeout_ms": 240_000}, headers=headers)
        answer = json.loads(response.content.splitlines()[-1])
        assert "error" not in answer and not answer["partial"], answer
        return answer

    def fault(self, db, answer):
        """What is wrong with the answer, if anything."""
        start, end = (nanos(answer["from"]), nanos(answer["to"])) if "from" in answer else self.window
        rows = f"FROM {self.table} WHERE time >= {start} AND time < {end} AND {self.filter.reference}"
        select = lambda *columns, more="": db.execute(f"SELECT {', '.join(columns)} {rows} {more}").fetchall()
        keys = [key.reference for key in self.keys] + [f"time // {self.step}000000000 * {self.step}000000000"] * bool(self.step)
        group_of = lambda row: (*row[: len(self.keys)], *map(nanos, row[len(self.keys) : -1]))
        match self.view:
            case "groups":
                got, expected = [(*group_of(row), row[-1]) for row in answer["rows"]], select(*keys, "count(*)", more="GROUP BY ALL")
            case "percentile":
                durations = {row[:-1]: sorted(row[-1] or []) for row in select(*keys, "list(duration_ns)", more="GROUP BY ALL")}
                got = [(group_of(row), self.is_percentile(row[-1], durations.get(group_of(row), []))) for row in answer["rows"]]
                expected = [(group, True) for group in durations]
            case "slowest":
                got, expected = [(row[0],) for row in answer["rows"]], select("duration_ns", more=f"ORDER BY 1 DESC LIMIT {self.limit}")
            case "newest":
                got, expected = [(nanos(row["time"]),) for row in answer["rows"]], select("time", more=f"ORDER BY 1 DESC LIMIT {self.limit}")
            case "histogram":
                step, bars = answer["step_ms"] * 10**6, answer["buckets"]
                first = nanos(bars[0]["time"]) if bars else 0
                got = [(nanos(bar["time"]), name, count) for bar in bars for name, count in bar["counts"].items() if count]
                bar = f"{first} + (time - {first}) // {step} * {step}"
                expected = select(bar, f"coalesce({SERIES[self.table]}, 'NONE')", "count(*)", more="GROUP BY ALL")
            case "values":
                got = [(value["value"], value["count"]) for value in answer["values"]]
                expected = select(self.field.reference, "count(*)", more=f"AND {self.field.reference} IS NOT NULL GROUP BY ALL ORDER BY 2 DESC")
                if len(expected) > 1000:
                    # Any of those that tie for the last place will do.
                    expected = [it for it in expected if it[1] > expected[999][1] or it in got]
        got, expected = collections.Counter(got), collections.Counter(expected)
        return got != expected and f"has {list(got - expected)[:3]} and lacks {list(expected - got)[:3]}"

    def as_sql(self, answer):
        """For a search, a count of the same rows."""
        if "sql" in self.request:
            return self.request["sql"]
        return f"SELECT count(*) FROM {self.table} WHERE time >= '{answer['from']}' AND time < '{answer['to']}' AND {answer['predicate']}"

    def matches_any(self, db):
        start, end = self.window
        return bool(db.execute(f"SELECT 1 FROM {self.table} WHERE time >= {start} AND time < {end} AND {self.filter.reference} LIMIT 1").fetchall())

    def is_percentile(self, value, durations):
        """Within 1% of a value whose rank is within 0.5% of the right one, or of its neighbour."""
        if value is None or not durations:
            return value is None and not durations
        below, up_to = bisect.bisect_left(durations, value / 1.01 - 1), bisect.bisect_right(durations, value / 0.99 + 1)
        return below <= (self.quantile + 0.005) * len(durations) + 1 and up_to >= (self.quantile - 0.005) * len(durations) - 1


def uses_summaries(url, sql):
    plan = post(f"{url}/api/v1/sql", json={"sql": f"EXPLAIN ANALYZE {sql}", "timeout_ms": 240_000}).text
    return bool(re.search(r"summary_cells_used=[1-9]", plan))


def wait_for_summaries(url, tables):
    deadline = time.monotonic() + SUMMARIES_WAIT_SECONDS
    while not all(uses_summaries(url, f"SELECT count(*) FROM {table} WHERE host = 'host-0'") for table in tables):
        assert time.monotonic() < deadline, "no summary was made"
        time.sleep(0.5)


def main(compacted, plain, seed, queries, *logs):
    rng, tally = random.Random(int(seed)), collections.Counter(wrong=0)
    # Yesterday's midnight lies among the rows, so every length of period has an edge there.
    midnight = (time.time_ns() // (86_400 * SECOND) - 1) * 86_400 * SECOND
    waves = everyday_rows.real(rng, midnight, logs) if logs else everyday_rows.made_up(rng, midnight)
    filters, db = Filters(rng, midnight, waves), duckdb.connect(config={"threads": 4})
    for table, schema in everyday_rows.SCHEMAS.items():
        db.from_arrow(schema.empty_table()).create(table)
    for number, wave in enumerate(waves):
        store([compacted, plain], db, wave, number)
        if number == 0:
            wait_for_summaries(compacted, wave)
        for _ in range(int(queries) // len(waves)):
            query = Query(rng, filters, rng.choice(["logs", "logs", "spans"] if "spans" in waves[0] else ["logs"]))
            answers = {"with summaries": query.ask(compacted), "without": query.ask(plain)}
            for name, answer in answers.items():
                if fault := query.fault(db, answer):
                    tally["wrong"] += 1
                    if tally["wrong"] <= FAILURES_SHOWN:
                        print(f"after wave {number}, {name}: {json.dumps(query.request, ensure_ascii=False)}\n    {fault}")
            tally.update(queries=1, not_empty=query.matches_any(db))
            tally["from_summaries"] += uses_summaries(compacted, query.as_sql(answer))
    print(json.dumps(tally))


if __name__ == "__main__":
    main(*sys.argv[1:])
