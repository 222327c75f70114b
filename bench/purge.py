#!/usr/bin/env python3
"""How long purges take to be `removed`, and what they rewrite. See journal/purges.md.

Starts the S3 stand-in, with cloud latency, and one node. It loads --records, waits until they are merged, and purges
the logs of one trace, and then each --also.
"""

import argparse
import json
import os
import subprocess
import time
import urllib.request

from scans import cpu_seconds

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--stratum", default="target/release/stratum")
parser.add_argument("--lab", default="target/release/stratum-lab")
parser.add_argument("--records", default="200M")
parser.add_argument("--span", default="3d", help="of the records' times")
parser.add_argument("--also", action="append", default=[], metavar="SEARCH")
parser.add_argument("--settle", type=float, default=600, help="the most seconds to wait for merges")
parser.add_argument("--port", type=int, default=19340, help="the first of four")
parser.add_argument("--log", default=os.devnull, help="a file for the node's log")
parser.add_argument("--dir", help="an empty folder for the bucket, which is otherwise in memory")
args = parser.parse_args()

URL = f"http://127.0.0.1:{args.port + 1}"
# Otherwise the bucket would also hold all that the load's merges have replaced.
SHORT_LIFETIMES = ["--snapshot-lifetime=30s", "--query-timeout-max=60s", "--stale-limit=15s"]
ENV = {
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{args.port}",
    "AWS_ACCESS_KEY_ID": "stratum-lab",
    "AWS_SECRET_ACCESS_KEY": "stratum-lab",
    "AWS_REGION": "us-east-1",
}


def call(path, body=None):
    request = urllib.request.Request(URL + path, body and json.dumps(body).encode(), {"content-type": "application/json"})
    return json.load(urllib.request.urlopen(request))


def until(is_done, seconds_max):
    """Returns the seconds that it took, or infinity."""
    began = time.monotonic()
    while time.monotonic() - began < seconds_max:
        try:
            if is_done():
                return time.monotonic() - began
        except OSError:
            pass
        time.sleep(0.05)
    return float("inf")


def settle():
    return until(lambda: call("/api/v1/status")["compaction_backlog"] == 0, args.settle)


def value(sql):
    return call("/api/v1/sql", {"sql": sql})["rows"][0][0]


def purge(query):
    expected, cpu, began = value("SELECT count(*) FROM logs"), cpu_seconds(node.pid), time.monotonic()
    begun = call("/api/v1/purges", {"query": query, "from": "now-400d"})
    found = time.monotonic() - began
    removed = found + until(lambda: call(f"/api/v1/purges/{begun['id']}")["state"] != "running", 600)
    rewriting, expected = cpu_seconds(node.pid) - cpu, expected - begun["rows"]
    assert value("SELECT count(*) FROM logs") == expected
    print(f"{query}: {begun['rows']} logs in {begun['files']} files of {begun['bytes'] / 1e6:.0f} MB")
    print(f"  found in {found:.1f} s, removed after {removed:.1f} s and {rewriting:.1f} CPU-s", flush=True)
    derived = settle()
    assert value("SELECT count(*) FROM logs") == expected
    print(f"  derived again in {derived:.1f} s and {cpu_seconds(node.pid) - cpu - rewriting:.1f} CPU-s", flush=True)


ports = [f"--{name}=127.0.0.1:{port}" for port, name in enumerate(["http", "grpc", "peer"], args.port + 1)]
folder = [f"--dir={args.dir}"] if args.dir else []
bucket = subprocess.Popen([args.lab, "s3", f"--listen=127.0.0.1:{args.port}", *folder], stdout=subprocess.PIPE)
assert bucket.stdout
bucket.stdout.readline()
serve = [args.stratum, "serve", "--store=s3://stratum/store", "--memory=8GiB", "--cache-size=1GiB", *SHORT_LIFETIMES, *ports]
node = subprocess.Popen(serve, env=ENV, stdout=open(args.log, "w"), stderr=subprocess.STDOUT)
try:
    until(lambda: urllib.request.urlopen(URL + "/ready"), 60)
    subprocess.run([args.lab, "load", "--url", URL, "--records", args.records, "--span", args.span], check=True)
    print(f"merged after {settle():.0f} s")
    status = call("/api/v1/status")
    print(f"{status['rows']} records in {status['files']} files; {status['bytes'] / 1e9:.1f} GB")
    for cache in ["cold", "warm"]:
        print(f"usage, {cache}: {until(lambda: call('/api/v1/usage'), 60):.1f} s")
    trace = value("SELECT trace_id FROM logs WHERE trace_id <> '' AND time < now() - interval '1 day' ORDER BY time DESC LIMIT 1")
    for query in [f"trace_id:{trace}", *args.also]:
        purge(query)
finally:
    node.kill()
    bucket.kill()
