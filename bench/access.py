"""What a limit to some services, and the audit trail, cost a query in processor time.

Usage: access.py [FOLDER_OF_BINARIES]. It loads two million records of 3,000 services into a temporary folder.
"""

import http.client
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

BINARIES = Path(sys.argv[1] if sys.argv[1:] else "target/release")
QUERIES = {
    "newest rows": ("", {}),
    "histogram": ("/histogram", {}),
    "histogram of a word": ("/histogram", {"query": "timeout"}),
    "errors by host": ("/table", {"query": "level:error | stats count() by host"}),
    "fields": ("/fields", {}),
}


class Node:
    def __init__(self, port: int, pid: int) -> None:
        self.port, self.pid = port, pid
        self.connection = http.client.HTTPConnection("127.0.0.1", port)

    def ask(self, path: str, body: dict[str, Any] | None = None, key: str = "") -> Any:
        self.connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, {"Authorization": f"Bearer {key}"})
        reply = self.connection.getresponse()
        answer = json.load(reply)
        assert reply.status == 200, answer
        return answer

    def settle(self, key: str = "") -> None:
        while True:
            time.sleep(1)
            self.connection.close()
            with suppress(OSError, AssertionError):
                if self.ask("/api/v1/status", key=key)["compaction_backlog"] == 0:
                    return

    def cpu_ms(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return 1000 * (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextmanager
def serve(folder: str, *flags: str) -> Iterator[Node]:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    ports = ["--http", f"127.0.0.1:{port}", "--grpc", "127.0.0.1:0", "--peer", "127.0.0.1:0"]
    command = [str(BINARIES / "stratum"), "serve", "--store", f"{folder}/store", "--memory", "4GiB", *ports, *flags]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            node = Node(port, process.pid)
            node.settle(new_key(folder, "*"))
            yield node
        finally:
            process.terminate()


def new_key(folder: str, services: str) -> str:
    command = [str(BINARIES / "stratum"), "key", "new", "--keys", f"{folder}/keys", "--services", services]
    return subprocess.check_output(command, stderr=subprocess.DEVNULL, text=True).strip()


def time_limits(folder: str, services: list[str]) -> None:
    limits = {"none": "*", "one name": services[0], "30 names": ",".join(services[::100]), "a prefix": "card-*"}
    keys = {name: new_key(folder, limit) for name, limit in limits.items()}
    print("CPU-ms a query, without a cache, by limit:", *limits, sep="\t")
    with serve(folder, "--keys", f"{folder}/keys", "--cache-size", "0") as node:
        for name, (route, query) in QUERIES.items():
            spent = dict.fromkeys(keys.values(), 0.0)
            for key in 10 * list(spent):
                before = node.cpu_ms()
                node.ask(f"/api/v1/search{route}", {**query, "from": "now-6h"}, key)
                spent[key] += node.cpu_ms() - before
            print(name, *(f"{it / 10:.0f}" for it in spent.values()), sep="\t", flush=True)


def time_audit(folder: str, service: str) -> None:
    """The cheapest request that is recorded, so that the difference shows."""
    key = new_key(folder, "*")
    for flags in 3 * [[], ["--audit"]]:
        with serve(folder, "--keys", f"{folder}/keys", *flags) as node:
            before, start = node.cpu_ms(), time.monotonic()
            for number in range(3000):
                node.ask("/api/v1/search/steps", {"query": f'service:{service} "card declined" user_{number}'}, key)
                time.sleep(max(0, start + number / 100 - time.monotonic()))
            print(f"100 queries a second, {flags}: {(node.cpu_ms() - before) / 3:.0f} CPU-µs each", flush=True)


with tempfile.TemporaryDirectory() as scratch:
    with serve(scratch) as loader:
        subprocess.check_call([BINARIES / "stratum-lab", "load", "--url", f"http://127.0.0.1:{loader.port}", "--records", "2M", "--span", "6h"])
        loader.settle()
        busiest = loader.ask("/api/v1/search/table", {"query": "| stats count() by service | sort -count", "from": "now-6h"})
    names = [row[0] for row in busiest["rows"]]
    time_limits(scratch, names)
    time_audit(scratch, names[0])
