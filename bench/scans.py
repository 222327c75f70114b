#!/usr/bin/env python3
"""Times the scan itself: rows a second on one core, and a query that needs 20,000 reads from the bucket.

The first run loads two stores into FOLDER, and later ones use them again.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.request import Request, urlopen

# Each query counts another constant, so that it cannot be answered from what an earlier one left in memory.
SCANS = {
    "substring": ("logs", "SELECT count({n}) FROM logs WHERE body LIKE '%imeout after%'"),
    "by-logger": ("logs", "SELECT attributes['logger'], count({n}) FROM logs GROUP BY 1 ORDER BY 1"),
    "by-status": ("spans", "SELECT attributes['http.response.status_code'], count({n}) FROM spans GROUP BY 1 ORDER BY 1"),
}
WARM_QUERIES = 5
SENDERS = 64


def call(url, body=None, method=None):
    request = Request(url, body and json.dumps(body).encode(), {"Content-Type": "application/json"}, method=method)
    with urlopen(request, timeout=120) as reply:
        return json.loads(reply.read())


def ask(node, sql):
    started = time.perf_counter()
    answer = call(f"{node}/api/v1/sql", {"sql": sql, "timeout_ms": 100_000})
    return time.perf_counter() - started, answer


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            if found := condition():
                return found
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError(f"gave up after {seconds} s")


@contextmanager
def running(command, announcement, env=None):
    """Yields the program's process id, and what the pattern `announcement` finds in its output."""
    with tempfile.NamedTemporaryFile() as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | (env or {}))
        try:
            yield process.pid, wait_for(lambda: re.findall(announcement, Path(log.name).read_text()), 180)
        finally:
            process.terminate()
            process.wait()


@contextmanager
def bucket(args, folder, *flags):
    """Yields the variables that lead a node to it."""
    command = [args.lab, "s3", "--listen=127.0.0.1:0", "--threads=8", f"--dir={folder}", *flags]
    with running(pinned(args.cores[8:], command), r"(?s)^.*AWS_SECRET_ACCESS_KEY=.*\n") as (_, [output]):
        yield dict(re.findall(r"(AWS_\w+)=(\S+)", output))


@dataclass
class Server:
    url: str
    grpc_url: str
    pid: int


def cpu_seconds(pid: int) -> float:
    """Of a process and its children, living or ended."""
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]
    children = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split()
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(cpu_seconds(int(child)) for child in children)


@contextmanager
def node(args, variables, cores, *flags):
    with serving(args, variables, cores, *flags) as server:
        yield server.url


@contextmanager
def serving(args: argparse.Namespace, variables: dict[str, str], cores: list[int], *flags: str) -> Iterator[Server]:
    with tempfile.TemporaryDirectory() as cache:
        ports = [f"--{port}=127.0.0.1:0" for port in ("http", "grpc", "peer")]
        command = [args.stratum, "serve", "--store=s3://bench/store", "--memory=8GiB", f"--cache-dir={cache}"]
        with running(pinned(cores, [*command, *ports, *flags]), r"http=(\S+) grpc=(\S+) ", variables) as (pid, [(http, grpc)]):
            wait_for(lambda: urlopen(f"http://{http}/ready").status == 200, 60)
            yield Server(f"http://{http}", f"grpc://{grpc}", pid)


@contextmanager
def live_company(args: argparse.Namespace, *query_flags: str, benchmark: str = "wide") -> Iterator[tuple[Server, Server]]:
    """Yields a writer and a query node, which hold an hour of the benchmark's records while more arrive."""
    with (
        tempfile.TemporaryDirectory() as folder,
        bucket(args, folder) as variables,
        serving(args, variables, args.cores[4:], "--role=ingest,compact,catalog") as writer,
        serving(args, variables, args.cores[:4], "--role=query", "--cache-size=2GiB", *query_flags) as querier,
    ):
        data = [f"--benchmark={benchmark}", f"--records={args.records}", "--span=1h", f"--rate={args.rate}", "--settle-max=30s"]
        sender = [args.lab, "bench", f"--url={querier.url}", f"--ingest-url={writer.url}", "--engineers=0", "--duration=1d", *data]
        with running(pinned(args.cores[8:], sender), "measuring"):
            yield writer, querier


def parse_company_args(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--stratum", default="target/release/stratum")
    parser.add_argument("--lab", default="target/release/stratum-lab")
    parser.add_argument("--records", default="5M", help="of history")
    parser.add_argument("--rate", default="50k", help="live records a second")
    args = parser.parse_args()
    args.cores = sorted(os.sched_getaffinity(0))
    if len(args.cores) < 10:
        parser.error("this needs ten cores")
    return args


def pinned(cores, command):
    return ["taskset", "-c", ",".join(map(str, cores)), *command]


def load_history(args, url):
    subprocess.run([args.lab, "load", f"--url={url}", f"--records={args.records}"], check=True, capture_output=True)
    # The backlog can be empty for a moment between two rounds of work.
    for _ in range(3):
        time.sleep(1)
        wait_for(lambda: call(f"{url}/api/v1/status")["compaction_backlog"] == 0, 600)


def load_small_files(args, url):
    def send(sender):
        while call(f"{url}/api/v1/status")["files"] < args.files:
            now = time.time_ns()
            lines = [{"timeUnixNano": now + n, "body": {"stringValue": f"line {n} of {sender}"}} for n in range(10)]
            call(f"{url}/v1/logs", {"resourceLogs": [{"scopeLogs": [{"logRecords": lines}]}]})

    with ThreadPoolExecutor(SENDERS) as senders:
        list(senders.map(send, range(SENDERS)))


def loaded(args, name, load, *flags):
    folder, unfinished = args.folder / name, args.folder / f"{name}-unfinished"
    if not folder.exists():
        unfinished.mkdir(parents=True)
        with bucket(args, unfinished, "--fast") as variables, node(args, variables, args.cores, *flags) as url:
            load(args, url)
        unfinished.rename(folder)
    return folder


def one_core(args):
    with bucket(args, loaded(args, "history", load_history), "--fast") as variables:
        for name, (table, sql) in SCANS.items():
            with node(args, variables, args.cores[:1], "--role=query,catalog") as url:
                cold, first = ask(url, sql.format(n=1))
                warm = [ask(url, sql.format(n=2 + n)) for n in range(WARM_QUERIES)]
                assert all(answer["rows"] == first["rows"] for _, answer in warm)
                plan = str(ask(url, "EXPLAIN ANALYZE " + sql.format(n=99))[1]["rows"])
                assert "row_groups_read=" in plan and not re.search(r"(remembered|cells_used|_by_\w+)=[1-9]", plan), plan
                [[rows]] = ask(url, f"SELECT count(*) FROM {table}")[1]["rows"]
            found = sum(row[-1] for row in first["rows"] if row[0] is not None)
            speeds = sorted(rows / seconds / 1e6 for seconds, _ in warm)
            print(
                f"{name}: {found} of {rows} rows; M rows/s cold {rows / cold / 1e6:.1f},",
                f"warm {statistics.median(speeds):.1f} ({speeds[0]:.1f}-{speeds[-1]:.1f});",
                f"GETs {first['stats']['requests']}, then {sum(answer['stats']['requests'] for _, answer in warm)}",
            )


def many_reads(args):
    folder = loaded(args, "small-files", load_small_files, "--role=ingest,catalog", "--flush-interval=1ms")
    flags = ["--role=query,catalog", "--cache-size=0"]
    with bucket(args, folder) as variables, node(args, variables, args.cores[:8], *flags) as url:
        status = call(f"{url}/api/v1/status")
        for n, name in enumerate(["first", "again"], 1):
            seconds, answer = ask(url, f"SELECT count({n}) FROM logs WHERE body LIKE '%ine 7 o%'")
            assert answer["rows"] == [[status["rows"] // 10]]
            print(f"{status['files']} files, {name}: {answer['stats']['requests']} GETs in {seconds:.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, metavar="FOLDER")
    parser.add_argument("--stratum", default="target/release/stratum")
    parser.add_argument("--lab", default="target/release/stratum-lab")
    parser.add_argument("--records", default="20M")
    parser.add_argument("--files", type=int, default=10_000)
    args = parser.parse_args()
    args.cores = sorted(os.sched_getaffinity(0))
    if len(args.cores) < 10:
        parser.error("this needs eight cores for the node, and two or more for the bucket")
    one_core(args)
    many_reads(args)
