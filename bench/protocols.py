#!/usr/bin/env python3
"""Times the same everyday questions through the search API, SQL, Flight SQL, Jaeger's API and the command line.

Each is asked alone, of a service or a trace that nobody has asked about, so that no answer is a repeat.
Run `make tools` first, and then this with .venv/bin/python.
"""

import random
import statistics
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass

from adbc_driver_flightsql import dbapi
from scans import Server, ask, call, cpu_seconds, live_company, parse_company_args

ROUNDS = 20
HOUR = "time >= now() - INTERVAL '1 hour'"


@dataclass
class Question:
    """In each wording, {} stands for one of the subjects."""

    subjects: str
    signal: str
    search: str
    sql: str
    jaeger: str | None = None


SERVICES = "SELECT service FROM logs GROUP BY 1 ORDER BY count(*) DESC LIMIT 400 OFFSET 20"
TRACES = "SELECT DISTINCT trace_id FROM spans WHERE time < now() - INTERVAL '5 minutes' AND trace_id LIKE '%0' LIMIT 400"
QUESTIONS = {
    "newest": Question(
        SERVICES, "logs", 'service:"{}"', f"SELECT * FROM logs WHERE service = '{{}}' AND {HOUR} ORDER BY time DESC LIMIT 300"
    ),
    "by-level": Question(
        SERVICES,
        "logs",
        'service:"{}" | stats count() by level',
        f"SELECT level, count(*) FROM logs WHERE service = '{{}}' AND {HOUR} GROUP BY 1",
    ),
    "word": Question(
        SERVICES,
        "logs",
        'service:"{}" failed | stats count()',
        f"SELECT count(*) FROM logs WHERE service = '{{}}' AND has_token(body, 'failed') AND {HOUR}",
    ),
    "trace": Question(TRACES, "spans", "trace_id:{}", "SELECT * FROM spans WHERE trace_id = '{}'", "/api/traces/{}"),
}


def clients(stratum: str, server: Server, cursor: dbapi.Cursor, question: Question) -> dict[str, Callable[[str], int]]:
    """Each asks about a subject, and returns how many rows it got."""
    since = "2h" if question.jaeger else "1h"

    def search(subject: str) -> int:
        route = "/api/v1/search/table" if "stats" in question.search else "/api/v1/search"
        request = {"query": question.search.format(subject), "signal": question.signal, "from": f"now-{since}", "limit": 300}
        return len(call(server.url + route, request)["rows"])

    def sql(subject: str) -> int:
        return len(ask(server.url, question.sql.format(subject))[1]["rows"])

    def flight(subject: str) -> int:
        cursor.execute(question.sql.format(subject))
        return cursor.fetch_arrow_table().num_rows

    def command(subject: str) -> int:
        flags = [f"--url={server.url}", f"--since={since}", "--limit=300", "--json", *["--spans"] * (question.signal == "spans")]
        return subprocess.run([stratum, "search", question.search.format(subject), *flags], capture_output=True).stdout.count(b"\n")

    def jaeger(subject: str) -> int:
        return len(call(server.url + str(question.jaeger).format(subject))["data"][0]["spans"])

    return {client.__name__: client for client in [search, sql, flight, command, *[jaeger] * bool(question.jaeger)]}


def main() -> None:
    args = parse_company_args(__doc__)
    with live_company(args) as (_, server), dbapi.connect(server.grpc_url, autocommit=True) as flight, flight.cursor() as cursor:
        subjects = {sql: [subject for [subject] in ask(server.url, sql)[1]["rows"]] for sql in (SERVICES, TRACES)}
        for unasked in subjects.values():
            random.Random(1).shuffle(unasked)
        print("median ms/slowest ms/the node's mean CPU ms")
        for name, question in QUESTIONS.items():
            askers, unasked = clients(args.stratum, server, cursor, question), subjects[question.subjects]
            shared = unasked.pop()
            rows = {client: asker(shared) for client, asker in askers.items()}
            assert len(set(rows.values())) == 1, rows
            waits: dict[str, list[float]] = {client: [] for client in askers}
            cpu_ms = dict.fromkeys(askers, 0.0)
            for client, asker in list(askers.items()) * ROUNDS:
                before, began = cpu_seconds(server.pid), time.perf_counter()
                assert asker(unasked.pop())
                waits[client].append((time.perf_counter() - began) * 1e3)
                cpu_ms[client] += (cpu_seconds(server.pid) - before) * 1e3 / ROUNDS
            cells = (f"{client} {statistics.median(ms):.0f}/{max(ms):.0f}/{cpu_ms[client]:.0f}" for client, ms in waits.items())
            print(f"{name}: {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
