"""Pushes random logs to Loki's API, puts random requests to it, and compares the replies with the reference evaluator's.

    logql_fuzz.py URL SEED REQUESTS [ENTRIES]

The store must be empty. The entries arrive in waves, and a share of the requests follows each wave. The first wrong answers
are reduced and printed, the smallest last. The last line is a tally, in JSON, and the exit status is 1 if `wrong` is not 0:

    right        answered as the evaluator does; `not_empty` of those had a result
    rejected     a 400 where Loki fails too
    refused      a 400 where Loki answers
    unspecified  not judged, since the documents allow several answers
    wrong        anything else
"""

import json
import random
import sys
import time
from collections import Counter
from dataclasses import replace

from logql import client, compare, random_logs, shrink, streams
from logql.compare import Request
from logql.parser import parse
from logql.random_queries import Queries
from logql.streams import Entry
from logql.values import SECOND, Invalid, Unspecified

WAVES = 3
FAILURES_SHOWN = 5
REFUSALS_SHOWN = 10
HOUR = 3600 * SECOND


def judge(url: str, request: Request, entries: list[Entry]) -> tuple[str, str]:
    """The verdict and its reason. An answer that is right and has a result is `not_empty`."""
    status, text = client.ask(url, request.route, request.parameters(), request.post, request.categorize)
    if status not in (200, 400):
        return "wrong", f"status {status}: {text[:300]}"
    try:
        # The evaluator is given the text that the server was given.
        expected = compare.expect(replace(request, query=request.query and parse(str(request.query))), entries)
    except Unspecified as reason:
        return "unspecified", str(reason)
    except Invalid as reason:
        return ("rejected", str(reason)) if status == 400 else ("wrong", f"answered, though {reason}")
    if status == 400:
        return "refused", text.strip()[:200]
    try:
        reply = json.loads(text)
        fault = expected.fault(reply.get("data")) if reply["status"] == "success" else f"the status is {reply['status']}"
    except (AttributeError, LookupError, TypeError, ValueError) as error:
        fault = f"the reply is malformed ({error!r}): {text[:300]}"
    return ("wrong", fault) if fault else ("not_empty" if expected.size else "right", "")


def report(url: str, request: Request, entries: list[Entry], fault: str) -> str:
    small = shrink.smallest(request, lambda it: judge(url, it, entries)[0] == "wrong")
    fault = fault if small == request else judge(url, small, entries)[1]
    lines = [f"{'POST' if small.post else 'GET'} {small.route}{', with categorize-labels' * small.categorize}"]
    lines += [f"    {name}={value}" for name, value in small.parameters().items()]
    return "\n".join([*lines, f"    {fault}", f"    reduced from: {request.query}"])


def run(url: str, seed: int, requests: int, count: int, start: int) -> Counter[str]:
    rng = random.Random(seed)
    pushed, queries = random_logs.made_up(rng, start, count), Queries(rng, start)
    tally = Counter(dict.fromkeys(["requests", "right", "not_empty", "rejected", "refused", "unspecified", "wrong"], 0))
    refusals: dict[str, list[str]] = {}
    failures: list[str] = []
    for wave in range(WAVES):
        arrived = len(pushed) * (wave + 1) // WAVES
        client.push(url, pushed[len(pushed) * wave // WAVES : arrived])
        entries = streams.stored(pushed[:arrived])
        for _ in range(wave, requests, WAVES):
            request = queries.request()
            verdict, reason = judge(url, request, entries)
            tally.update(["requests", verdict, *(["right"] if verdict == "not_empty" else [])])
            if verdict == "refused":
                refusals.setdefault(reason, []).append(str(request.query))
            if verdict == "wrong" and len(failures) < FAILURES_SHOWN:
                failures.append(report(url, request, entries, reason))
    for reason, refused in sorted(refusals.items(), key=lambda it: -len(it[1]))[:REFUSALS_SHOWN]:
        print(f"refused {len(refused)} times: {reason}\n    {min(refused, key=len)}")
    for failure in sorted(failures, key=len, reverse=True):
        print(failure)
    return tally


def main(url: str, seed: str, requests: str, entries: str = "1500") -> None:
    # A full hour lies among the entries, all of which are in the past.
    start = (time.time_ns() // HOUR - 1) * HOUR - random_logs.SPAN // 2
    tally = run(url.rstrip("/"), int(seed), int(requests), int(entries), start)
    print(json.dumps(tally))
    sys.exit(tally["wrong"] > 0)


if __name__ == "__main__":
    main(*sys.argv[1:])
