"""Puts random nested statements to Stratum and to DuckDB, over the same rows in many files, and compares the answers.

    nested.py URL FIRST_SEED COUNT

The store must be empty. Each statement that DuckDB answers must get the same rows, in the same order if it has an `ORDER BY`.
None may be refused. Any that fails is printed. The last line is a tally, in JSON.
"""

import collections
import datetime
import json
import random
import re
import sys
import time

import requests

from nested_rows import HOURS, Reference
from nested_sql import Nested

TRACES = 56
# A statement with more is skipped.
ROWS_MAX = 20_000


def plain(value):
    """A value of DuckDB's, as a node's JSON has it."""
    if isinstance(value, (list, tuple)):
        return list(map(plain, value))
    return f"{value:%Y-%m-%dT%H:%M:%S.%f}000Z" if isinstance(value, datetime.datetime) else value


def is_ordered(sql):
    while (outer := re.sub(r"\([^()]*\)", "", sql)) != sql:
        sql = outer
    return "ORDER BY" in sql


def verdict(sql, reference, ask):
    """The outcome, and what was seen."""
    count = reference.rows(f"SELECT count(*) FROM ({sql}) AS whole")
    if count is None or count[0][0] > ROWS_MAX or (expected := reference.rows(sql)) is None:
        return "skipped", None
    response = ask(sql)
    if response.status_code != 200:
        return f"failed: status {response.status_code}", response.text
    ours, theirs = (rows if is_ordered(sql) else sorted(rows, key=repr) for rows in (response.json()["rows"], plain(expected)))
    if ours != theirs:
        return "failed: a wrong answer", f"{len(ours)} rows for {len(theirs)}: {next((it for it in zip(ours, theirs) if it[0] != it[1]), '')}"
    return "agreed", None


def start():
    return (int(time.time()) // 86400 - 2) * 86400 - HOURS * 3600


def compare(reference, url, first, count):
    reference.load(url, random.Random(first))
    session, tally = requests.Session(), collections.Counter()
    ask = lambda sql: session.post(f"{url}/api/v1/sql", json={"sql": sql, "timeout_ms": 300_000})
    for seed in range(first, first + count):
        sql = reference.with_times(Nested(seed).statement())
        outcome, seen = verdict(sql, reference, ask)
        tally[outcome] += 1
        if seen:
            print(f"seed {seed}: {sql}\n    {outcome}: {seen:.400}", flush=True)
    print(json.dumps(dict(tally.most_common())))


if __name__ == "__main__":
    compare(Reference(TRACES, start()), sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
