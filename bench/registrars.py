#!/usr/bin/env python3
"""How many records a second the catalog takes, and what that costs each of its nodes. See journal/registrars.md.

Starts the S3 stand-in and --nodes that have only the catalog role. The load comes from the catalog's `flushes` example, whose
files have only ids, or with --ingesters from minimal OTLP logs. The stand-in keeps about 60 bytes a record in memory.
"""

import argparse
import json
import os
import signal
import socket
import struct
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--stratum", default="target/release/stratum")
parser.add_argument("--lab", default="target/release/stratum-lab")
parser.add_argument("--flushes", default="target/release/examples/flushes")
parser.add_argument("--rate", type=float, default=1.9e6, help="records a second")
parser.add_argument("--files", type=int, default=40, help="a second, without --ingesters")
parser.add_argument("--ingesters", type=int, default=0)
parser.add_argument("--seconds", type=int, default=90)
parser.add_argument("--nodes", type=int, default=2)
parser.add_argument("--shards", help="by default, the server chooses")
parser.add_argument("--memory", default="8GiB", help="of each node")
parser.add_argument("--fail", choices=["leader", "other"], help="halfway through")
parser.add_argument("--signal", default="KILL", choices=["KILL", "STOP"])
parser.add_argument("--logs", default="/tmp", help="a folder for the nodes' logs")
args = parser.parse_args()

STORE = "s3://stratum/store"
BLOCK_LOGS, REQUEST_BLOCKS = 40, 200
# When it was due, when it was answered, and how many records it stored.
Ack = tuple[float, float, int]


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


BUCKET = free_address()
ENV = {"AWS_ENDPOINT_URL": f"http://{BUCKET}", "AWS_REGION": "us-east-1"}
ENV |= {"AWS_ACCESS_KEY_ID": "stratum-lab", "AWS_SECRET_ACCESS_KEY": "stratum-lab"}
ENV |= {"STRATUM_ID_SHARDS": args.shards} if args.shards else {}
# The files of `flushes` have one row each, so no rate of theirs would spread the shards. With one node they stay on it.
ENV |= {} if args.ingesters else {"STRATUM_SPREAD_IDS_ABOVE": "0"}
children: list[subprocess.Popen[bytes]] = []


def start(command: list[Any], **options: Any) -> subprocess.Popen[bytes]:
    children.append(subprocess.Popen([str(word) for word in command], env=ENV, **options))
    return children[-1]


@dataclass
class Node:
    name: str
    url: str
    process: subprocess.Popen[bytes]

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def starvation(self) -> float:
        threads = [it.read_text().split() for it in Path(f"/proc/{self.process.pid}/task").glob("*/schedstat")]
        return sum(int(it[1]) for it in threads) / sum(int(it[0]) for it in threads)

    def peak_gib(self) -> float:
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        return sum(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 2**20


def serve(name: str, role: str) -> Node:
    http, log = free_address(), open(f"{args.logs}/{name}.log", "w")
    flags = ["--role", role, "--memory", args.memory, "--http", http, "--grpc", free_address(), "--peer", free_address()]
    node = Node(name, f"http://{http}", start([args.stratum, "serve", "--store", STORE, *flags], stdout=log, stderr=log))
    while node.process.poll() is None:
        try:
            urllib.request.urlopen(f"{node.url}/ready")
            return node
        except OSError:
            time.sleep(0.1)
    raise SystemExit(f"{name} did not start")


def field(number: int, content: bytes) -> bytes:
    """Of Protocol Buffers, under 16 kB."""
    size = len(content)
    return bytes([number << 3 | 2, *([size] if size < 128 else [size & 127 | 128, size >> 7])]) + content


def send_logs(ingesters: list[Node]) -> list[Ack]:
    """Each request is the same but for the upper bytes of its times, and the ids of its instances."""
    upper, instance = b"\xff" * 4, b"I" * 8

    def block(number: int) -> bytes:
        pairs = [(b"service.name", b"s%d" % (number % 20)), (b"service.instance.id", instance + b"%d" % number)]
        resource = b"".join(field(1, field(1, key) + field(2, field(1, value))) for key, value in pairs)
        times = (struct.pack("<BI", 9, at * 100_000_007 + number * 499_979 + 1) + upper for at in range(BLOCK_LOGS))
        return field(1, field(1, resource) + field(2, b"".join(field(2, it + field(5, field(1, b"ok"))) for it in times)))

    template, logs = b"".join(map(block, range(REQUEST_BLOCKS))), BLOCK_LOGS * REQUEST_BLOCKS

    def send(number: int, due: float) -> Ack:
        body = template.replace(upper + b"*", struct.pack("<I", (int(due * 1e9) >> 32) - 1) + b"*")
        url = f"{ingesters[number % len(ingesters)].url}/v1/logs"
        headers = {"Content-Type": "application/x-protobuf"}
        try:
            urllib.request.urlopen(urllib.request.Request(url, body.replace(instance, b"%08d" % number), headers), timeout=30)
            return due, time.time(), logs
        except OSError:
            return due, time.time(), 0

    began, sent = time.time(), []
    with ThreadPoolExecutor(3000) as pool:
        for number in range(int(args.rate * args.seconds / logs)):
            due = began + number * logs / args.rate
            time.sleep(max(0.0, due - time.time()))
            sent.append(pool.submit(send, number, due))
    return [it.result() for it in sent]


def flush_ids() -> list[Ack]:
    driver = start([args.flushes, STORE, int(args.rate), args.files, args.seconds], stdout=subprocess.PIPE)
    lines = driver.communicate()[0].splitlines()
    assert driver.returncode == 0
    return [(float(due), float(ended), int(records)) for due, ended, records in map(bytes.split, lines)]


def run() -> dict[str, Any]:
    start([args.lab, "s3", "--listen", BUCKET], stdout=subprocess.DEVNULL)
    nodes = [serve(f"other{number}" if number else "leader", "catalog") for number in range(args.nodes)]
    ingesters = [serve(f"ingester{number}", "ingest") for number in range(args.ingesters)]
    time.sleep(7)  # until the shards have been spread
    if args.fail:
        victim = nodes[args.fail == "other"].process
        threading.Timer(args.seconds / 2, victim.send_signal, [signal.Signals[f"SIG{args.signal}"]]).start()
    before = {it.name: it.cpu_seconds() for it in nodes + ingesters}
    acks = send_logs(ingesters) if ingesters else flush_ids()
    stored = sum(it[2] for it in acks)
    waits = sorted(ended - due for due, ended, records in acks if records)
    ends = sorted(ended for _, ended, records in acks if records)
    return {
        "acked_per_second": round(stored / (ends[-1] - ends[0])),
        "refused": len(acks) - len(waits),
        "ack_seconds": {f"p{it}": round(waits[(len(waits) - 1) * it // 100], 2) for it in (50, 99, 100)},
        "longest_pause": round(max(after - before for before, after in zip(ends, ends[1:], strict=False)), 2),
        "cpu_ns_per_record": {it.name: round((it.cpu_seconds() - before[it.name]) * 1e9 / stored) for it in nodes + ingesters},
        # Above a few tenths, the machine was too busy for any time here to count.
        "waiting_per_running": round(nodes[-1 if args.fail == "leader" else 0].starvation(), 2),
        "peak_gib": {it.name: round(it.peak_gib(), 2) for it in nodes},
    }


try:
    print(json.dumps(run()))
finally:
    for child in children:
        child.kill()
