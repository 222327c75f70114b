#!/usr/bin/env python3
"""What stored ids cost the leader, and for how long acks stop when it dies. See journal/retries.md.

Starts the S3 stand-in, an ingester and two nodes that may lead. The catalog's `stress` example commits the ids of
--minutes of history, and then of --rate blocks a second. Meanwhile one client sends a log every 100 ms, and times its acks.
"""

import argparse
import json
import os
import re
import subprocess
import threading
import time
import urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--stratum", default="target/release/stratum")
parser.add_argument("--lab", default="target/release/stratum-lab")
parser.add_argument("--stress", default="target/release/examples/stress")
parser.add_argument("--rate", type=int, default=200_000, help="blocks a second; 0 for none")
parser.add_argument("--minutes", type=int, default=60, help="of history")
parser.add_argument("--memory", default="12GiB", help="of a leader")
parser.add_argument("--bucket-gb-max", type=float, default=24, help="gives up if the stand-in takes more memory")
parser.add_argument("--port", type=int, default=19300, help="the first of ten")
parser.add_argument("--logs", default="/tmp", help="a folder for the nodes' logs")
args = parser.parse_args()

STORE = "s3://stratum/store"
ENV = {
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{args.port}",
    "AWS_ACCESS_KEY_ID": "stratum-lab",
    "AWS_SECRET_ACCESS_KEY": "stratum-lab",
    "AWS_REGION": "us-east-1",
}
children: list[subprocess.Popen] = []
nodes: dict = {}
acks: list = []


def start(command, **options):
    children.append(subprocess.Popen([str(word) for word in command], env=ENV, **options))
    return children[-1]


def url(node, path):
    return f"http://127.0.0.1:{args.port + 3 * node + 1}{path}"


def serve(node):
    """Node 0 ingests. Nodes 1 and 2 may lead."""
    ports = enumerate(["--http", "--grpc", "--peer"], args.port + 3 * node + 1)
    flags = [word for port, flag in ports for word in (flag, f"127.0.0.1:{port}")]
    flags += ["--role", "catalog", "--memory", args.memory] if node else ["--role", "ingest", "--flush-interval", "50ms"]
    log = open(f"{args.logs}/node{node}.log", "a")
    nodes[node] = start([args.stratum, "serve", "--store", STORE, *flags], stdout=log, stderr=log)


def kill(node):
    nodes[node].kill()
    nodes[node].wait()


def metric(node, name):
    try:
        text = urllib.request.urlopen(url(node, "/metrics"), timeout=5).read().decode()
    except OSError:
        return 0
    return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.M)))


def leader():
    while True:
        for node in 1, 2:
            if metric(node, "stratum_catalog_leader"):
                return node
        time.sleep(0.2)


def usage(process):
    """Its CPU seconds and its resident gigabytes."""
    fields = open(f"/proc/{process.pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) * os.sysconf("SC_PAGESIZE") / 1e9


def send_logs():
    while True:
        began = time.time()
        log = {"timeUnixNano": str(time.time_ns() | 1), "body": {"stringValue": "probe"}}
        body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": [log]}]}]}).encode()
        try:
            urllib.request.urlopen(urllib.request.Request(url(0, "/v1/logs"), body, {"Content-Type": "application/json"}))
            acks.append((time.time(), time.time() - began))
        except OSError:
            pass
        time.sleep(0.1)


def blocks(first, end):
    return start([args.stress, STORE, "blocks", args.rate, int(first), int(end)], stdout=subprocess.PIPE, text=True)


def finish(name, run):
    while run.poll() is None:
        assert usage(bucket)[1] < args.bucket_gb_max, "the bucket has outgrown --bucket-gb-max"
        time.sleep(0.5)
    print(f"  {name}:", "; ".join(run.stdout.read().splitlines()[1:]) or "FAILED", flush=True)


def phase(name, act=lambda: None, seconds=30):
    """Runs the load, and does `act` after a while. The while varies, so that the memtable is as full as chance has it."""
    print(name)
    global loaded_until
    began, first = time.time(), leader()
    cpu_before, process = usage(nodes[first])[0], nodes[first]
    reads_before = metric(first, "stratum_catalog_id_reads_total")
    load = args.rate and blocks(max(began, loaded_until), began + seconds)
    loaded_until = began + seconds
    time.sleep(5 + began % 7)
    act()
    if load:
        finish("new blocks", load)
    time.sleep(max(0, loaded_until - time.time()))
    node, times = leader(), [ack for ack in acks if ack[0] > began]
    if nodes[node] is not process:
        cpu_before = reads_before = 0
    (cpu, memory), waits = usage(nodes[node]), sorted(wait for _, wait in times)
    gap = max(later[0] - earlier[0] for earlier, later in zip(times, times[1:]))
    print(
        f"  acks: p50 {waits[len(waits) // 2]:.2f} s, longest gap {gap:.2f} s. The leader: {(cpu - cpu_before) / (time.time() - began):.2f} cores,"
        f" {memory:.2f} GB, {metric(node, 'stratum_catalog_ids') / 1e6:.0f}M ids,"
        f" {metric(node, 'stratum_catalog_id_reads_total') - reads_before:.0f} GETs. The bucket: {usage(bucket)[1]:.1f} GB",
        flush=True,
    )


def takeover():
    node = leader()
    kill(node)
    leader()
    serve(node)


def cold_start():
    kill(1), kill(2)
    serve(1)
    leader()
    serve(2)


def storm():
    finish("five minutes, sent again", blocks(filled_until - 300, filled_until))


try:
    bucket = start([args.lab, "s3", "--listen", f"127.0.0.1:{args.port}"], stdout=subprocess.DEVNULL)
    time.sleep(1)
    for node in range(3):
        serve(node)
    leader()
    loaded_until = filled_until = time.time()
    if args.rate:
        finish("history", blocks(filled_until - 60 * args.minutes, filled_until))
    threading.Thread(target=send_logs, daemon=True).start()
    phase("steady")
    if args.rate:
        phase("a storm of retries", storm)
    for name, fault in [("kill -9 of the leader", takeover), ("kill -9 of both, and a start from nothing", cold_start)] * 3:
        phase(name, fault)
    if args.rate:
        phase("a storm of retries, on a new leader", storm)
finally:
    for child in children:
        child.kill()
