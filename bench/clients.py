#!/usr/bin/env python3
"""Counts the logs that real clients, at their defaults, lose or double under a steady load.

It starts two nodes on the S3 stand-in at its usual latency, and sends to one. With --busy, that one and
some ingesters take other traffic too. Run `make build tools` first.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.request import urlopen

from scans import ask, bucket, node, running

REPOSITORY = Path(__file__).parent.parent
TICKS_PER_SECOND = 20
LOADS = 16


def python_sdk(args, url, _):
    order = {"bodies": [str(number) for number in range(args.rate * args.seconds)], "pause_ms": 1000 / args.rate}
    command = [REPOSITORY / ".venv/bin/python", REPOSITORY / "crates/stratum/tests/e2e/sdks/emit.py", "http"]
    env = os.environ | {"OTEL_EXPORTER_OTLP_ENDPOINT": url}
    started = time.monotonic()
    subprocess.run([*map(str, command)], input=json.dumps(order).encode(), env=env, capture_output=True, check=True)
    print(f"the program ran for {time.monotonic() - started:.1f} s")


def collector_config(args, url, folder):
    receiver, exporter = {"include": [f"{folder}/app.log"], "start_at": "beginning"}, {"endpoint": url}
    if args.disk_queue:
        receiver["storage"] = "file_storage"
        exporter["sending_queue"] = {"storage": "file_storage", "batch": {}}
    return {
        "extensions": {"file_storage": {"directory": folder}},
        "receivers": {"file_log": receiver},
        "exporters": {"otlp_http": exporter},
        "service": {
            "extensions": ["file_storage"],
            "pipelines": {"logs": {"receivers": ["file_log"], "exporters": ["otlp_http"]}},
            "telemetry": {"metrics": {"level": "none"}},
        },
    }


def write_lines(args, path):
    started, lines = time.monotonic(), args.rate // TICKS_PER_SECOND
    with open(path, "w") as log:
        for tick in range(args.seconds * TICKS_PER_SECOND):
            time.sleep(max(0, started + tick / TICKS_PER_SECOND - time.monotonic()))
            log.write("".join(f"{number}\n" for number in range(tick * lines, (tick + 1) * lines)))
            log.flush()


def collector(args, url, count):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "config.yaml").write_text(json.dumps(collector_config(args, url, folder)))
        command = [str(REPOSITORY / ".tools/collector"), f"--config={folder}/config.yaml"]
        command += [f"--feature-gates={gate}" for gate in args.feature_gate]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        try:
            writer = threading.Thread(target=write_lines, args=(args, f"{folder}/app.log"))
            writer.start()
            for _ in range(args.restarts):
                time.sleep(args.seconds / (args.restarts + 1) - random.random())
                process.send_signal(signal.Signals[f"SIG{args.signal}"])
                process.wait()
                process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            writer.join()
            print(f"{args.rate * args.seconds - count():,} behind when the last line was written")
            stored = None
            while stored != (stored := count()):
                time.sleep(5)
        finally:
            process.kill()
            process.wait()


def files_flushed(urls: list[str]) -> int:
    metrics = "".join(urlopen(f"{url}/metrics").read().decode() for url in urls)
    return sum(map(int, re.findall(r"^stratum_ingest_files_total\S* (\d+)", metrics, re.MULTILINE)))


def keep_busy(args: argparse.Namespace, variables: dict[str, str], url: str, stack: ExitStack) -> None:
    """Twelve nodes make more files a second than a cluster that takes two million records a second."""
    urls = [url, *(stack.enter_context(node(args, variables, args.cores, "--role=ingest")) for _ in range(11))]
    command = [args.lab, "load", f"--url={','.join(urls)}", "--records=1k", "--span=1m", f"--rate={args.busy // LOADS}"]
    for seed in range(LOADS):
        stack.enter_context(running([*command, f"--seed={seed}"], "sending"))
    before = files_flushed(urls)
    time.sleep(10)
    print(f"the other traffic makes {(files_flushed(urls) - before) / 10:.0f} files a second")


CLIENTS = {"python": python_sdk, "collector": collector}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client", choices=CLIENTS)
    parser.add_argument("rate", type=int, help="logs a second")
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--busy", type=int, metavar="RATE", help="other records a second")
    parser.add_argument("--disk-queue", action="store_true", help="the Collector's, with exporter batching")
    parser.add_argument("--feature-gate", action="append", default=[], help="the Collector's")
    parser.add_argument("--restarts", type=int, default=0, help="of the Collector")
    parser.add_argument("--signal", choices=["KILL", "TERM"], default="KILL", help="that ends it")
    parser.add_argument("--stratum", default="target/release/stratum")
    parser.add_argument("--lab", default="target/release/stratum-lab")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    # The stand-in leaves the first eight of these to a node that is being timed.
    args.cores = cores[:1] * 8 + cores

    with tempfile.TemporaryDirectory() as folder, bucket(args, folder) as variables:
        with node(args, variables, cores), node(args, variables, cores) as url:
            own = "logs WHERE service LIKE 'unknown%'"
            count = lambda rows: ask(url, f"SELECT count(*) FROM (SELECT {rows} FROM {own})")[1]["rows"][0][0]
            with ExitStack() as stack:
                if args.busy:
                    keep_busy(args, variables, url, stack)
                CLIENTS[args.client](args, url, lambda: count("DISTINCT body"))
            rows, readings, lines = map(count, ["body", "DISTINCT body, time", "DISTINCT body"])
    sent = args.rate * args.seconds
    print(f"of {sent:,}: {sent - lines:,} lost, {rows - readings:,} doubled by retries,", end=" ")
    print(f"{readings - lines:,} read from the file again and given a new time")


if __name__ == "__main__":
    main()
