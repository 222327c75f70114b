#!/usr/bin/env python3
"""Digests slow-query logs: for each shape of request, what it cost, and what its slowest 2% waited for.

To have every query logged, run `stratum-past --logs FOLDER`, or another benchmark with `--flag slow-query=0s` too.

The log has no literals, so shapes are told by their SQL. `1` means that one service is named, and `*` any.
A `scan` has a pattern for bodies, or was large and given up. Columns: requests; p50/p99 in ms; the means of CPU-ms
on all nodes, of GETs and of their dependent rounds; the largest waits of the slowest, in percent.
"""

import argparse
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from statistics import fmean

FIELD = re.compile(r'(\w+)=(?:"((?:[^"\\]|\\.)*)"|(\S+))')
SHORT = {"running": "run", "cpu_queue": "cpuq", "network_queue": "netq", "bucket": "get", "snapshot": "snap"}
SLOWEST_SHARE = 0.02


@dataclass
class Request:
    began: float = 0
    millis: int = 0
    queries: list[dict[str, str]] = field(default_factory=list)

    def total(self, *names: str) -> int:
        return sum(int(query.get(name, 0)) for query in self.queries for name in names)

    def shape(self) -> str:
        query = max(self.queries, key=lambda it: int(it["elapsed_ms"]))
        text = query.get("text", "")
        if not text:
            return query["kind"]
        if re.search(r"regexp_like\(body|body I?LIKE", text):
            return "scan"
        if query["outcome"] == "abandoned":
            return "scan" if "large" in query else "abandoned"
        views = {"percentile": "pct", "ORDER BY duration": "slow", "date_bin": "hist", "GROUP BY": "by"}
        view = next((name for words, name in views.items() if words in text), "rows")
        return view + ("1" if "service = ?" in text else "*") + ("sql" if query["kind"] != "search" else "")

    def waits(self) -> dict[str, float]:
        """They add up to its time. A wait for peers is divided as theirs were, and marked with `@`."""
        waits: dict[str, float] = defaultdict(float)
        for query in self.queries:
            own, theirs = millis_in(query.get("waits", "")), millis_in(query.get("waits_on_peers", ""))
            for_peers = own.pop("peers", 0) if theirs else 0
            for name, millis in own.items():
                waits[name] += millis
            for name, millis in theirs.items():
                waits[f"@{name}"] += for_peers * millis / sum(theirs.values())
        in_queries = sum(waits.values())
        waits["api"] = max(0, self.millis - in_queries)
        # Its queries may have run side by side.
        return {name: millis * self.millis / max(self.millis, in_queries, 1) for name, millis in waits.items()}


def millis_in(text: str) -> dict[str, int]:
    return {SHORT.get(name, name): int(millis) for name, millis in re.findall(r"(\w+)_ms=(\d+)", text)}


def requests_in(log: Path) -> Iterator[Request]:
    found: dict[str, Request] = defaultdict(Request)
    for line in log.read_text(errors="replace").splitlines():
        fields = {name: quoted or bare for name, quoted, bare in FIELD.findall(line)}
        # A query with no steps has only asked for a snapshot.
        if "slow query" in line and "waits" in fields and fields.get("steps") != "":
            request = found[fields["request"]]
            request.queries.append(fields)
            request.millis = int(fields["request_ms"])
            request.began = datetime.fromisoformat(line.split()[0]).timestamp() - request.millis / 1000
    yield from found.values()


def row(shape: str, requests: list[Request]) -> str:
    requests = sorted(requests, key=lambda it: it.millis)
    p50, p99 = (requests[math.ceil(rank * len(requests)) - 1].millis for rank in (0.5, 0.99))
    cpu, gets, rounds = (
        fmean(request.total(*names) for request in requests)
        for names in (["cpu_ms", "peers_cpu_ms"], ["requests"], ["rounds"])
    )
    waits: Counter[str] = Counter()
    for request in requests[-math.ceil(SLOWEST_SHARE * len(requests)) :]:
        waits.update({name: round(millis) for name, millis in request.waits().items()})
    shares = ((name, round(100 * millis / max(waits.total(), 1))) for name, millis in waits.most_common(3))
    why = " ".join(f"{name}{share}" for name, share in shares if share >= 10)
    return f"{shape} {len(requests)} {p50}/{p99} c{cpu:.0f} g{gets:.0f} r{rounds:.1f}: {why}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="has the nodes' logs, at any depth")
    parser.add_argument("--skip", type=float, default=0, help="leave out the requests of so many first seconds")
    arguments = parser.parse_args()
    requests = [request for log in arguments.folder.rglob("*.log") for request in requests_in(log)]
    if not requests:
        parser.error("no slow query is logged there")
    start = min(request.began for request in requests) + arguments.skip
    by_shape: dict[str, list[Request]] = defaultdict(list)
    for request in requests:
        if request.began >= start:
            by_shape[request.shape()].append(request)
    print("shape n p50/p99 cCPU gGETs rRounds: the slowest 2% waited for, in %")
    for shape, alike in sorted(by_shape.items()):
        print(row(shape, alike))


if __name__ == "__main__":
    main()
