"""The rows that `sweep.py` stores in both servers, and the operands that it takes from them."""

import itertools
import random
import time

import requests

from sweep_values import Refused

# Whole microseconds, so that PostgreSQL holds the same times.
DAY = (int(time.time()) // 86400 - 3) * 86400

BODIES = [
    "GET /orders/17 200 12ms", "POST /orders 500 1203ms", "connection timeout after 30s", "Connection Timeout", "failed: order=17\n  at Handler.run\n", "disk 95% full", "user_id=42 took=1.5s",
    "C:\\temp\\new.log", " padded ", "größe ÄÖ straße İstanbul ΟΔΟΣ", "日本語 エラー", "a,b,,c", "it's \"quoted\"", "tab\there", "12", "10.2.0.17 - - [04/Jan/2027:08:11:05 +0000] \"GET /a?b=1 HTTP/1.1\" 404", None,
]
JSON_BODIES = [
    '{"user": {"id": 42, "name": "al"}, "status": 500, "ok": false, "ms": 12.50, "tags": ["a", "b"], "note": null}', '{"user": {"id": "7", "name": "b\\u00e9\\n"}, "status": "404", "ok": true, "ms": 1e3, "tags": []}',
    '{"status": 200, "status": 503, "ms": 3, "tags": ["x", null, {"k": 1}], "a.b": 1, "0": "zero", "id": 12345678901234567890}', '[1, "two", {"status": 200}, null]', '"text"', '{"user": null, "ms": -0.0, "ok": "true", "status": 200.0}',
]
JSON_KEYS = ["status", "ok", "ms", "0", "tags", "user", "note"]
STATUSES = ["200", "200", "404", "500", "503", "99", "1000", None]
TOOKS = ["12", "0.5", "1e3", "-3", "7.25", "100", None]
ODD = ["12", " 12 ", "+12", "012", "12.0", "12.5", "1e2", "0x10", "1_000", "", "NaN", "inf", "true", "t", "1,200", "12ms", "9223372036854775808", "-0", None]


def rows():
    pick, logs, spans = random.Random(1).choice, [], []
    for at in range(240):
        is_json = at % 4 == 0
        number = pick([5, 9, 9, 13, 17, 17, 21, None])
        attributes = {"n": str(at), "status": pick(STATUSES), "took": pick(TOOKS), "odd": pick(ODD), "http.route": pick(["/orders", "/orders/{id}", "/health", None]), "tags": pick(["a,b", "b", "", None]),
                      "at": pick(["2027-01-02T03:04:05Z", "2027-01-02 23:30:00-08:00", "2027-01-02T03:04:05.678+0530", None]), "ms": pick(["1798859045678", "1798859045000", None])}
        logs.append(dict(time=(DAY + at * 797) * 10**6 + pick([0, 0, 1, 499999, 500000, 999999, 250000]), service="json" if is_json else pick(["api", "api", "web", "Db", "pay_1"]), host=pick(["web-1", "web-2", "web-10", None]),
                         trace_id=pick([None, f"{pick(range(1, 40)):032x}"]), span_id=pick([None, f"{pick(range(1, 200)):016x}"]), severity_number=number, level=number and {5: "DEBUG", 9: "INFO", 13: "WARN", 17: "ERROR", 21: "FATAL"}[number],
                         body=pick(JSON_BODIES if is_json else BODIES), flags=pick([None, 1]), attributes={key: value for key, value in attributes.items() if value is not None}))
    for at in range(200):
        attributes = {"n": str(at), "status": pick(STATUSES), "http.route": pick(["/orders", "/orders/{id}", None])}
        spans.append(dict(time=(DAY + at * 911) * 10**6 + pick([0, 1, 500000]), service=pick(["api", "web", "Db"]), host=pick(["web-1", "web-2", None]), trace_id=f"{at // 5 + 1:032x}", span_id=f"{at + 1:016x}",
                          parent_span_id=f"{at - pick(range(at % 5)):016x}" if at % 5 else None, name=pick(["GET /orders", "SELECT", "charge"]), kind=pick(["SERVER", "CLIENT"]), status=pick(["OK", "ERROR", "UNSET"]),
                          duration_ns=pick([0, 1000, 499000, 1500000, 2500000, 1000000, 12000000, 250000000, 1000000000, 1500000000, 3000000000, 90000000000, pick(range(10**6)) * 1000]), attributes={key: value for key, value in attributes.items() if value is not None}))
    return logs, spans


def quoted(value):
    return "NULL" if value is None else "'" + str(value).replace("'", "''") + "'"


def as_otlp(table, row):
    pairs = lambda values: [{"key": key, "value": {"stringValue": value}} for key, value in values.items() if value is not None]
    names = {"traceId": "trace_id", "spanId": "span_id", "parentSpanId": "parent_span_id", "flags": "flags", "severityNumber": "severity_number", "name": "name"}
    record = {name: row[column] for name, column in names.items() if row.get(column)} | {"attributes": pairs(row["attributes"])}
    resource, start = {"attributes": pairs({"service.name": row["service"], "host.name": row.get("host")})}, row["time"] * 1000
    if table == "logs":
        record |= {"timeUnixNano": str(start), "body": {"stringValue": row["body"]} if row.get("body") else {}}
        return {"resource": resource, "scopeLogs": [{"logRecords": [record]}]}
    record |= {"startTimeUnixNano": str(start), "endTimeUnixNano": str(start + row["duration_ns"]), "kind": {"SERVER": 2, "CLIENT": 3}[row["kind"]], "status": {"code": ["UNSET", "OK", "ERROR"].index(row["status"])}}
    return {"resource": resource, "scopeSpans": [{"spans": [record]}]}


def cell(column, value):
    if column == "attributes":
        return f"hstore(ARRAY[{', '.join(quoted(it) for pair in value.items() for it in pair)}]::text[])"
    return f"TIMESTAMPTZ 'epoch' + {value // 10**6} * INTERVAL '1 s' + INTERVAL '{value % 10**6} us'" if column == "time" else quoted(value)


def store(url, postgres):
    logs, spans = rows()
    for key, (table, part) in enumerate([("logs", logs), ("spans", spans), ("logs", grid_rows())]):
        path, field = ("logs", "resourceLogs") if table == "logs" else ("traces", "resourceSpans")
        body, headers = {field: [as_otlp(table, row) for row in part]}, {"Idempotency-Key": str(key), "Stratum-Parse": "off"}
        while (response := requests.post(f"{url}/v1/{path}", json=body, headers=headers)).status_code in (429, 503):
            time.sleep(0.1)
        response.raise_for_status()
        values = ", ".join(f"({', '.join(itertools.starmap(cell, row.items()))})" for row in part)
        done = postgres.ask(f"INSERT INTO {table} ({', '.join(part[0])}) VALUES {values}")
        assert not isinstance(done, Refused), done.message


TIMES = ["2024-03-10 07:30:01.5", "2024-01-31 23:59:59.75", "2024-02-29 00:00:00", "2024-11-03 05:30:00", "2024-12-30 12:00:00.000125", "2027-01-03 00:00:00", "1969-12-31 23:59:58.25"]
# How a text becomes a value of each type, and the texts. The first of each is plain.
TYPES = {
    "text": ("CAST({} AS TEXT)", ["abc", "", "a", "b", ",", " a b ", "a,b,,c", "Hello wORLD_x2y o'neil", "é€x", "one\ntwo", "12", "-3", "a%b_c\\", "2024-03-10", "true"]),
    "int": ("CAST({} AS INT)", ["2", "0", "1", "3", "-1", "-7", "10", "33", "100"]),
    "bigint": ("CAST({} AS BIGINT)", ["2", "0", "1", "7", "-7", "1500000", "1234567891", "9007199254740993", "9223372036854775807", "-9223372036854775808"]),
    "smallint": ("CAST({} AS SMALLINT)", ["2", "0", "-1", "17", "32767"]),
    "float": ("CAST({} AS DOUBLE PRECISION)", ["1.25", "0", "0.5", "2.5", "-2.5", "0.1", "1234567.891", "100", "1e20", "1e-7", "NaN", "Infinity", "-0"]),
    "real": ("CAST({} AS REAL)", ["1.25", "0", "2.5", "-3", "100", "NaN"]),
    "decimal": ("CAST({} AS NUMERIC(12, 2))", ["1.25", "0", "0.5", "2", "2.5", "-2.5", "0.07", "1234.56"]),
    "bool": ("CAST({} AS BOOLEAN)", ["true", "false"]),
    "date": ("CAST({} AS DATE)", ["2024-03-10", "2024-01-31", "2024-02-29", "2024-12-30", "1969-12-31"]),
    "timestamp": ("CAST({} AS TIMESTAMP)", TIMES),
    "timestamptz": ("CAST({} AS TIMESTAMPTZ)", TIMES),
    "time": ("CAST({} AS TIME)", ["12:30:01.5", "00:00:00", "23:59:59"]),
    "interval": ("CAST({} AS INTERVAL)", ["90 minutes", "1 day", "25 hours", "1 month", "-1 day", "1 day -1 hour", "1.5 seconds", "0"]),
    "difference": ("(CAST({} AS TIMESTAMPTZ) - TIMESTAMPTZ '2024-03-09 00:00:00')", TIMES[:4] + ["2024-03-09 00:00:00", "2024-03-09 01:30:00"]),
    "bytes": ("decode({}, 'hex')", ["6162", "", "00ff", "31"]),
    "integers": ("CAST(string_to_array({}, ',', 'N') AS BIGINT[])", ["1,2,2,3", "2", "1,N,2", "", "10,9"]),
    "texts": ("string_to_array({}, ',', 'N')", ["a,b", "abc", "a,N,,b", "", "12,2"]),
    # These have no type until they are used, so they are never stored.
    "quoted": (None, ["'2'", "'10'", "'2.5'", "'abc'", "'2024-03-10'", "'2024-03-10 07:30:01.5'", "'1 hour'", "'12:30'", "'t'", "'{1,2}'", "''"]),
    "number": (None, ["2", "0", "1", "-1", "10"]),
    "fraction": (None, ["1.25", "0.5", "2.5", "-1.5", "1e3", "2.0"]),
    "null": (None, ["NULL"]),
}
GRID_ROWS, PLACES = 20, 4


def grid():
    """For each row, type and place among the arguments, a text. The first row is plain, and the next four have one NULL each."""
    pick = random.Random(2).choice
    def text(row, type, place):
        form, texts = TYPES[type]
        return texts[0] if row == 0 else None if row == place + 1 and form else texts[(row + place * (row // 7)) % len(texts)] if row < 16 and place < 2 else pick(texts)
    return [{(type, place): text(row, type, place) for type in TYPES for place in range(PLACES)} for row in range(GRID_ROWS)]


GRID = grid()


def grid_rows():
    attributes = lambda at, row: {"n": str(at), "json": JSON_BODIES[at % 6] if at % 3 else '["two", true, 7, {"k": 1}]', "key": JSON_KEYS[at % 7], **{f"{type}{place}": text for (type, place), text in row.items() if text is not None and TYPES[type][0]}}
    return [dict(time=(DAY - 86400 + at) * 10**6, service="grid", attributes=attributes(at, row)) for at, row in enumerate(GRID)]


def constant(row, type, place):
    form, text = TYPES[type][0], GRID[row][type, place]
    return form.format("CAST(NULL AS TEXT)" if text is None else quoted(text)) if form else f"({text})" if text[0] == "-" else text


def column(row, type, place):
    return TYPES[type][0].format(f"attributes['{type}{place}']") if TYPES[type][0] else constant(row, type, place)
