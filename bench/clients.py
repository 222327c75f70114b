#!/usr/bin/env python3
"""Counts the logs that real clients, at their defaults, drop from their own queues while they wait for acks.

It starts two nodes on the S3 stand-in at its usual latency, and sends to one. Run `make build tools` first.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from scans import ask, bucket, node, running

REPOSITORY = Path(__file__).parent.parent
TICKS_PER_SECOND = 20


def python_sdk(url, rate, seconds, _):
    order = {"bodies": [str(number) for number in range(rate * seconds)], "pause_ms": 1000 / rate}
    command = [REPOSITORY / ".venv/bin/python", REPOSITORY / "crates/stratum/tests/e2e/sdks/emit.py", "http"]
    env = os.environ | {"OTEL_EXPORTER_OTLP_ENDPOINT": url}
    subprocess.run(command, input=json.dumps(order).encode(), env=env, capture_output=True, check=True)


def collector(url, rate, seconds, count):
    """Tails a file, without batching."""
    with tempfile.TemporaryDirectory() as folder, open(f"{folder}/app.log", "w") as log:
        config = {
            "receivers": {"file_log": {"include": [log.name], "start_at": "beginning"}},
            "exporters": {"otlp_http": {"endpoint": url}},
            "service": {
                "pipelines": {"logs": {"receivers": ["file_log"], "exporters": ["otlp_http"]}},
                "telemetry": {"metrics": {"level": "none"}},
            },
        }
        with running([REPOSITORY / ".tools/collector", "--config=env:CONFIG"], "is ready", {"CONFIG": json.dumps(config)}):
            started, lines = time.monotonic(), rate // TICKS_PER_SECOND
            for tick in range(seconds * TICKS_PER_SECOND):
                time.sleep(max(0, started + tick / TICKS_PER_SECOND - time.monotonic()))
                print(*range(tick * lines, (tick + 1) * lines), sep="\n", file=log, flush=True)
            print(f"  {rate * seconds - count():,} behind when the last line was written")
            stored = None
            while stored != (stored := count()):
                time.sleep(3)


CLIENTS = {"python": python_sdk, "collector": collector}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client", choices=CLIENTS)
    parser.add_argument("rate", type=int, help="logs a second")
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--stratum", default="target/release/stratum")
    parser.add_argument("--lab", default="target/release/stratum-lab")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    # The stand-in leaves the first eight of these to a node that is being timed.
    args.cores = cores[:1] * 8 + cores

    with tempfile.TemporaryDirectory() as folder, bucket(args, folder) as variables:
        with node(args, variables, cores), node(args, variables, cores) as url:
            totals = lambda: ask(url, "SELECT count(*), count(DISTINCT body) FROM logs")[1]["rows"][0]
            CLIENTS[args.client](url, args.rate, args.seconds, lambda: totals()[1])
            (rows, distinct), sent = totals(), args.rate * args.seconds
    print(f"{args.client} at {args.rate} a second: of {sent:,}, {sent - distinct:,} lost, {rows - distinct:,} doubled")


if __name__ == "__main__":
    main()
