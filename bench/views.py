#!/usr/bin/env python3
"""Times every request that each view of the web UI sends, one at a time, against a running node.

    bench/views.py http://127.0.0.1:4318 --minutes 60

The range ends at the newest stored span, and its last quarter is the selection. "A service" is the
second busiest. A request's class is that of docs/benchmarks.md, whose aims are for a p99 in a crowd;
one that misses them alone is marked. Each is sent three times, first to whatever the caches hold.
"""

import argparse
import json
import time
import urllib.error
import urllib.request
from datetime import datetime, timedelta

# The most ms, MB and GETs. A scan is timed to its first answer.
AIMS = {
    "term": (500, 10, 150),
    "service": (1000, 45, 150),
    "rows": (1000, 50, 250),
    "needle": (500, None, None),
    "scan": (1000, None, None),
    "sample": (2000, None, None),
}
ENDPOINTS = "-kind:(client OR producer OR internal)"


def send(path, body=None, in_lines=False):
    """The last answer, the ms to the first and to the last, the MB read, and the GETs."""
    headers = {"content-type": "application/json"} | ({"accept": "application/x-ndjson"} if in_lines else {})
    data = body and json.dumps(body | {"timeout_ms": 60_000}).encode()
    started, times = time.monotonic(), []
    try:
        reply = urllib.request.urlopen(urllib.request.Request(ARGS.url + path, data, headers))
    except urllib.error.HTTPError as failure:
        reply = failure
    for line in reply:  # noqa: B007 (the last line is the answer)
        times.append((time.monotonic() - started) * 1000)
    answer = json.loads(line)
    stats = answer.get("stats", {})
    read = stats.get("bytes_read", int(reply.headers.get("stratum-bytes-read", 0)))
    return answer, times[0], times[-1], read / 1e6, stats.get("requests", int(reply.headers.get("stratum-requests", 0)))


def measure(view, name, kind, path, body=None):
    if ARGS.only not in f"{view} {name}":
        return
    runs = [send(path, body, kind == "scan") for _ in range(ARGS.runs)]
    waits = [run[1] for run in runs]
    answer, _, whole, read, gets = runs[0]
    misses = any(aim and value > aim for aim, value in zip(AIMS[kind], (max(waits), read, gets)))
    note = answer.get("error") or ", ".join(it["service"] for it in answer.get("suspects", []))
    note += f" all in {whole:.0f} ms" if kind == "scan" else ""
    cells = [view, name, kind, ", ".join(f"{it:.0f}" for it in waits), f"{read:.1f}", gets, "miss" * misses, note[:90]]
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def main():
    search = "/api/v1/search"
    iso = lambda moment: moment.strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    newest = send(search, {"signal": "spans", "from": "now-30d", "to": ARGS.until, "limit": 1})[0]["rows"][0]
    end, length = datetime.fromisoformat(newest["time"][:19]), timedelta(minutes=ARGS.minutes)
    asked = {"from": iso(end - length), "to": iso(end), "round": True, "signal": "spans"}
    overview = send(search + "/histogram", asked | {"buckets": 130})[0]
    scope, step = {"from": overview["from"], "to": overview["to"], "round": True}, overview["step_ms"]
    services = send(search + "/values", asked | {"field": "service", "limit": 40})[0]["values"]
    services = [it["value"] for it in services]
    one = "service:" + services[min(1, len(services) - 1)]
    spike = {"from": iso(end - length / 4), "to": iso(end), "around_from": scope["from"], "around_to": scope["to"]}

    print("| view | request | class | ms | MB | GETs | | |\n|---|---|---|--:|--:|--:|---|---|")
    for signal, severity in [("logs", "level"), ("spans", "status")]:
        for query, view, grouped in [("", signal, "term"), (one, f"a service's {signal}", "service")]:
            ask = lambda name, kind, path, **more: measure(
                view, name, kind, search + path, scope | {"signal": signal, "query": query} | more
            )
            table = lambda name, kind, step: ask(name, kind, "/table", query=f"{query} | stats {step}")
            ask("rows", "rows", "", limit=300)
            ask("histogram", "term", "/histogram", buckets=130)
            ask("fields", "rows", "/fields")
            for field in ["service", severity]:
                ask(f"values of {field}", "term", "/values", field=field, limit=20)
            ask("oldest rows", "rows", "", query=f"{query} | sort time", limit=300)
            ask("patterns", "scan", "/patterns", limit=300)
            ask("patterns of errors", "scan", "/patterns", query=f"{query} level:error", limit=300)
            if signal == "logs":
                table("chart", grouped, "count() by service, time()")
                ask("suspects", "sample", "/suspects", **spike, round=False)
                ask("fields that differ", "sample", "/difference", **spike, round=False)
            else:
                ask("slowest rows", "rows", "", query=f"{query} | sort -duration", limit=300)
                table("chart", "service" if query else "rows", "p95(duration) by time()")
                table("heat map", "service" if query else "rows", f"count() by time({step}ms), bucket(duration)")
                slow = {"query": f"{query} duration>=1s", "only_matching": True, "round": False}
                ask("suspects of a region", "sample", "/suspects", **spike, **slow)
                ask("a relation", "scan", "/histogram", query=f"{query} in_trace:(status:error)", buckets=130)
            if query:
                for field in ["host"] + ["name"] * (signal == "spans"):
                    ask(f"values of {field}", "service", "/values", field=field, limit=20)

    within = f"FROM spans WHERE time >= '{scope['from']}' AND time < '{scope['to']}'"
    shown = f"{within} AND service IN ({', '.join(map(repr, services))})"
    by_step, p95 = f"date_bin(INTERVAL '{2 * step} milliseconds', time)", "approx_percentile_cont(duration_ns, 0.95)"
    for name, kind, sql in [
        ("counts", "term", f"SELECT service, status, count(*) {within} GROUP BY 1, 2"),
        ("p95s", "rows", f"SELECT service, {p95} {within} GROUP BY 1"),
        ("lines of counts", "term", f"SELECT service, {by_step}, status, count(*) {shown} GROUP BY 1, 2, 3"),
        ("lines of p95s", "rows", f"SELECT service, {by_step}, {p95} {shown} GROUP BY 1, 2"),
    ]:
        measure("services", name, kind, "/api/v1/sql", {"sql": sql})
    first, last = (int(datetime.fromisoformat(scope[it][:19] + "+00:00").timestamp() * 1000) for it in ["from", "to"])
    measure("services", "map", "sample", f"/api/dependencies?endTs={last}&lookback={last - first}&details=true&sample=true")
    for name, rest in [
        ("latency", f"{ENDPOINTS} | stats p50(duration), p95(duration) by time()"),
        ("endpoints", f"{ENDPOINTS} | stats count(), p95(duration) by name | limit 1000"),
        ("failures", f"{ENDPOINTS} status:error | stats count() by name | limit 1000"),
        ("versions", "resource.service.version:* | stats count() by resource.service.version, time()"),
    ]:
        measure("a service", name, "service", search + "/table", scope | {"signal": "spans", "query": f"{one} {rest}"})

    row = send(search, scope | {"signal": "spans", "query": one, "to": iso(end - length / 2), "limit": 1})[0]["rows"][0]
    moment = datetime.fromisoformat(row["time"][:19])
    near = lambda before, after: {"from": iso(moment - timedelta(minutes=before)), "to": iso(moment + timedelta(minutes=after))}
    measure("trace", "spans", "needle", f"/api/v3/traces/{row['trace_id']}")
    measure("trace", "logs", "needle", search, near(5, 5) | {"query": f"trace_id:{row['trace_id']}", "order": "oldest", "limit": 1000})
    host = {"query": f'{one} host:"{row["host"]}"', "limit": 40}
    measure("a row", "lines before it", "rows", search, near(60, 0) | host)
    measure("a row", "lines after it", "rows", search, near(0, 60) | host | {"order": "oldest"})
    measure("no match", "hints", "sample", search + "/hints", scope | {"query": one.replace("service", "servce")})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--until", default="now", help="leaves out the spans after this time")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="only the requests whose view and name contain this")
    ARGS = parser.parse_args()
    main()
