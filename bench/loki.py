#!/usr/bin/env python3
"""Times LogQL's common forms beside the equal searches, on an hour of `dense`. `--records 42M` is its true density.

Each is asked alone, of one service and half an hour. No range is asked twice, and the two take turns to go first.
"""

import json
import random
import statistics
import time
from dataclasses import dataclass
from urllib.parse import urlencode
from urllib.request import urlopen

from scans import ask, call, cpu_seconds, live_company, parse_company_args

ROUNDS = 12
LENGTH, STEP = 1800, 10


@dataclass
class Form:
    """In each wording, @ stands for a service."""

    logql: str
    search: str | None = None
    route: str = "query_range"


def count(by: str, stages: str = "", step: int = STEP) -> str:
    return f'sum by ({by}) (count_over_time({{service_name="@"}} {stages} [{step}s]))'


CHART = f"| stats count() by time({STEP}s)"
FORMS = {
    "newest lines": Form('{service_name="@"}', 'service:"@"'),
    "with a word": Form('{service_name="@"} |= "timeout"', 'service:"@" *timeout*'),
    "count by level": Form(count("detected_level"), f'service:"@" {CHART}, level'),
    "count by host": Form(count("host_name"), f'service:"@" {CHART}, host'),
    "count of a word": Form(count("service_name", '|= "timeout"'), f'service:"@" *timeout* {CHART}'),
    "count by logfmt": Form(count("status", "| logfmt"), f'service:"@" | parse logfmt {CHART}, status'),
    "labels": Form("{}", route="labels"),
    "label values": Form('{service_name="@"}', route="label/host_name/values"),
    "series": Form('{service_name="@"}', route="series"),
    "index/stats": Form('{service_name="@"}', route="index/stats"),
}


def by_logql(url: str, form: Form, service: str, end: int) -> int:
    """Returns the GETs that it took."""
    name = "match[]" if form.route == "series" else "query"
    fields = {name: form.logql.replace("@", service), "start": end - LENGTH, "end": end, "step": STEP, "limit": 1000}
    with urlopen(f"{url}/loki/api/v1/{form.route}?{urlencode(fields)}") as reply:
        json.load(reply)
        return int(reply.headers["stratum-requests"])


def by_search(url: str, form: Form, service: str, end: int) -> int:
    query = str(form.search).replace("@", service)
    start, stop = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(it)) for it in (end - LENGTH, end))
    route, page = ("/api/v1/search/table", {}) if "stats" in query else ("/api/v1/search", {"limit": 1000})
    return call(url + route, {"query": query, "from": start, "to": stop} | page)["stats"]["requests"]


def main() -> None:
    dice = random.Random(1)
    with live_company(parse_company_args(__doc__), benchmark="dense") as (_, server):
        services = [service for [service] in ask(server.url, "SELECT DISTINCT service FROM logs")[1]["rows"]]
        print("median ms/slowest ms/the node's mean CPU ms/mean GETs")
        for name, form in FORMS.items():
            askers = [by_logql, *[by_search] * bool(form.search)]
            costs: dict[str, list[tuple[float, float, int]]] = {asker.__name__: [] for asker in askers}
            for number in range(ROUNDS):
                for asker in askers[:: 1 if number % 2 else -1]:
                    end = (int(time.time()) - dice.randrange(1500)) // STEP * STEP
                    before, began = cpu_seconds(server.pid), time.perf_counter()
                    gets = asker(server.url, form, services[number % len(services)], end)
                    costs[asker.__name__].append((time.perf_counter() - began, cpu_seconds(server.pid) - before, gets))
            cells = []
            for way, each in costs.items():
                waits, cpu, reads = zip(*each, strict=True)
                figures = [statistics.median(waits) * 1e3, max(waits) * 1e3, statistics.fmean(cpu) * 1e3, statistics.fmean(reads)]
                cells.append(f"{way} {'/'.join(f'{it:.0f}' for it in figures)}")
            print(f"{name}: {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
