"""Puts the statements of `postgres_cases` to Stratum and to a PostgreSQL of its own, over the same rows, and compares the answers.
So too the expressions of `postgres_catalog`, with a tenth as many values, for which any 400 will do.

    postgres.py URL SEED COUNT

The store must be empty. Each form of expression is tried with about COUNT choices of edge values. A statement passes if both give the
same rows, or if Stratum refuses it with a 400 that names what it does not support. Any other is printed. The last line is a tally, in
JSON. Each line of `CORRECTED` must be in a statement to which both give one answer, other than NULL.
"""

import collections
import contextlib
import datetime
import glob
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import requests

import postgres_cases
import postgres_catalog
import random_sql
from differential import make_rows, store, timestamp

REFUSAL = re.compile(r"(.+) is not supported: ")
TIME = re.compile(r"(\d{4}-\d\d-\d\d)T(\d\d:\d\d:\d\d)(\.\d+)?(Z|\+00:00)?")
# For these, the engine's own fuzzer has no reference but our dialect.
CORRECTED = pathlib.Path(__file__).parents[4] / "query/src/tests/hostile/corrected_constructs.txt"
FAILURES_SHOWN = int(os.environ.get("FAILURES_SHOWN", 2))
# Gives the rows as JSON, or NULL for an error.
ASK = """CREATE FUNCTION ask(sql text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE found record; rows text[] := '{}';
BEGIN
    FOR found IN EXECUTE sql LOOP rows := rows || to_json(found)::text; END LOOP;
    RETURN '[' || array_to_string(rows, ',') || ']';
EXCEPTION WHEN OTHERS OR query_canceled THEN RETURN NULL;
END $$;"""
# Of the functions that the dialect corrects, PostgreSQL lacks only this one.
ARRAY_HAS = "CREATE FUNCTION array_has(anycompatiblearray, anycompatible) RETURNS boolean STRICT LANGUAGE sql AS 'SELECT array_position($1, $2) IS NOT NULL';"


def quoted(value):
    return "NULL" if value is None else "'" + str(value).replace("'", "''") + "'"


@contextlib.contextmanager
def postgres(programs):
    """Yields the command of a client. The server listens only on a socket in its own folder."""
    # It refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        if user:
            shutil.chown(folder, user)
        quietly = {"user": user, "cwd": folder, "stdout": subprocess.DEVNULL}
        subprocess.run([f"{programs}/initdb", "-D", "data", "-U", "test", "-A", "trust", "--locale=C.UTF-8", "--no-sync"], check=True, **quietly)
        settings = ["listen_addresses=", "timezone=UTC", "fsync=off", "jit=off", "shared_buffers=16MB", "dynamic_shared_memory_type=mmap"]
        server = subprocess.Popen([f"{programs}/postgres", "-D", "data", "-k", folder, *(f"--{it}" for it in settings)], stderr=subprocess.DEVNULL, **quietly)
        try:
            address = ["-h", folder, "-U", "test", "-d", "postgres"]
            while subprocess.run([f"{programs}/pg_isready", "-q", *address]).returncode:
                assert server.poll() is None, "PostgreSQL did not start"
                time.sleep(0.1)
            yield [f"{programs}/psql", "-XqAt", "-v", "ON_ERROR_STOP=1", *address]
        finally:
            server.send_signal(signal.SIGQUIT)
            server.wait()


def installed():
    """The folder of PostgreSQL's programs."""
    programs = glob.glob("/usr/lib/postgresql/*/bin/initdb") or list(filter(None, [shutil.which("initdb")]))
    assert programs, "PostgreSQL is not installed. On Debian: apt-get install postgresql"
    return os.path.dirname(os.path.realpath(max(programs)))


def run(psql, lines):
    return subprocess.run(psql, input="\n".join(lines), stdout=subprocess.PIPE, encoding="utf-8", check=True).stdout


def question(sql):
    return f"SELECT coalesce(ask({quoted(sql)}), 'null');"


def rows_of(line):
    return json.loads(line, object_pairs_hook=lambda pairs: [value for _, value in pairs])


def definitions(tables):
    yield "SET client_encoding = 'UTF8'; SET client_min_messages = error; CREATE EXTENSION hstore;" + ASK + ARRAY_HAS
    for table, rows in tables.items():
        stored = [column for column in random_sql.TABLES[table] if "[" not in column.sql]
        types = {random_sql.TIME: "TIMESTAMPTZ", random_sql.TEXT: "TEXT"}
        yield f"CREATE TABLE {table} ({', '.join(f'{column.sql} {types.get(column.type, column.type)}' for column in stored)}, attributes hstore);"
        for row in rows:
            values = [timestamp(row["time"]), *(row[column.sql] for column in stored[1:])]
            yield f"INSERT INTO {table} VALUES ({', '.join(map(quoted, values))}, hstore('k', {quoted(row['k'])}));"


def comparable(value):
    """PostgreSQL counts microseconds, and its decimals have more digits."""
    if isinstance(value, list):
        return [comparable(item) for item in value]
    if isinstance(value, str) and (parts := TIME.fullmatch(value)):
        return str(datetime.datetime.fromisoformat(f"{parts[1]}T{parts[2]}") + datetime.timedelta(microseconds=round(float(parts[3] or 0) * 1e6)))
    if value is None or isinstance(value, bool | str) or isinstance(value, int) and abs(value) > 2**53:
        return value
    return "Infinity" if value == float("inf") else float(f"{value:.11g}") + 0.0


def verdict(session, url, sql, expected, is_optional):
    """What became of it, and for a failure, the details."""
    if expected is None:
        return "PostgreSQL refuses it", None
    response = session.post(f"{url}/api/v1/sql", json={"sql": sql, "timeout_ms": 300_000})
    if response.status_code != 200:
        message = response.json()["error"]
        if response.status_code == 400 and (refusal := REFUSAL.match(message)):
            return f"refused: {refusal[1]}", None
        if response.status_code == 400 and is_optional:
            return "only PostgreSQL answers it", None
        return "failed: error", message[:200]
    answer, expected = comparable(response.json()["rows"]), comparable(expected)
    return ("agreed", None) if answer == expected else ("failed: wrong", f"{answer} for {expected}"[:400])


def main(url, seed, count):
    programs = installed()
    tables = make_rows((int(time.time()) // 86400 - 3) * 86400 + 3600)
    store(url, tables)
    session = requests.Session()
    session.trust_env = False
    names = session.post(f"{url}/api/v1/sql", json={"sql": "SELECT routine_name FROM information_schema.routines", "timeout_ms": 300_000}).json()["rows"]
    with postgres(programs) as psql:
        cases = list(postgres_cases.cases(seed, count))
        # A form that was also written by hand is held to the stricter rule.
        forms = set(postgres_catalog.forms(run(psql, [postgres_catalog.SIGNATURES]), {name for name, in names})) - {case.form for case in cases}
        cases += postgres_cases.expressions(sorted(forms), seed, max(1, count // 10))
        lines = run(psql, [*definitions(tables), *(question(case.sql) for case in cases)])
    answers = [rows_of(line) for line in lines.split("\n")[:-1]]
    with ThreadPoolExecutor(3) as pool:
        verdicts = list(pool.map(lambda pair: verdict(session, url, pair[0].for_stratum, pair[1], pair[0].form in forms), zip(cases, answers, strict=True)))
    shown = collections.Counter()
    for case, (outcome, details) in zip(cases, verdicts):
        if details and shown[case.form] < FAILURES_SHOWN:
            shown[case.form] += 1
            print(f"{case.for_stratum}\n    {outcome}: {details}")
    # Nobody chose the catalog's forms, so more of them are refused. They have a tally of their own, and a lower bound.
    tally, of_catalog = collections.Counter(), collections.Counter()
    for case, (outcome, details) in zip(cases, verdicts):
        (of_catalog if case.form in forms and not details else tally)[outcome] += 1
    print(json.dumps(dict(of_catalog.most_common())))
    if of_catalog["agreed"] * 2 < of_catalog.total():
        tally["failed: most of the catalog was not compared"] = 1
    compared = [case.sql for case, answer, (outcome, _) in zip(cases, answers, verdicts) if outcome == "agreed" and answer and answer[0][0] is not None]
    for construct in CORRECTED.read_text().splitlines():
        if not any(construct in sql for sql in compared):
            tally[f"failed: nothing with {construct} was compared"] = 1
    print(json.dumps(dict(tally.most_common())))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
