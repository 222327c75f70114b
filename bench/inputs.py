#!/usr/bin/env python3
"""Times the ways in and out that are not OTLP or SQL, and checks what each stores or prints.

    routes    an ingester's processor time for a log, by route, beside OTLP with the same fields already parsed
    commands  `stratum ingest` of a file, then `stratum search` of all its lines, at the stand-in's usual latency
    files     only writes the lines to FOLDER, for the `speed` example of the crate `logparse`

Run `make build tools` first, and this with .venv/bin/python.
"""

import argparse
import json
import os
import random
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from urllib.request import Request, urlopen

import pyarrow

from scans import ask, bucket, call, node, wait_for

LOGS_PER_REQUEST = 5000
SENDERS = 8
LEVELS = ["INFO"] * 16 + ["DEBUG", "DEBUG", "WARN", "ERROR"]
MESSAGES = ["request served", "cache miss for the cart", "payment authorised by the bank", "timeout from upstream"]


@dataclass
class Log:
    time: int
    level: str
    message: str
    fields: dict[str, str]

    @property
    def moment(self) -> datetime:
        return datetime.fromtimestamp(self.time / 1e9, UTC)

    @property
    def stamp(self) -> str:
        return self.moment.isoformat(timespec="microseconds").replace("+00:00", "Z")


def logs(count: int) -> Iterator[Log]:
    """They cover 50 minutes of the last hour, in order, with half of them in a burst of a minute."""
    draw, start = random.Random(1), time.time() - 3100
    for number in range(count):
        share = number / count
        seconds = 5800 * (min(share, 0.25) + max(share - 0.75, 0)) + 100 * share
        fields = {
            "n": str(number),
            "user": f"u{int(draw.paretovariate(0.5)) % 100_000}",
            "path": f"/api/orders/{draw.randrange(10**6)}",
            "status": draw.choice(["200"] * 8 + ["404", "503"]),
            "took_ms": str(int(draw.lognormvariate(3, 1))),
        }
        yield Log(int((start + seconds) * 1e6) * 1000, draw.choice(LEVELS), draw.choice(MESSAGES), fields)


def compact(value: object) -> str:
    return json.dumps(value, separators=(",", ":"))


def pairs(log: Log) -> str:
    return " ".join(f"{key}={value}" for key, value in log.fields.items())


Layout = Callable[[Log], str]
LAYOUTS: dict[str, Layout] = {
    "plain": lambda it: f"{it.stamp} {it.level} [pool-1] shop.Cart - {it.message} for {it.fields['user']}",
    "logfmt": lambda it: f"{it.stamp} {it.level} {it.message} {pairs(it)}",
    "json": lambda it: compact({"time": it.stamp, "level": it.level, "msg": it.message, **it.fields}),
    "cri": lambda it: f"{it.stamp} stdout F {LAYOUTS['json'](it)}",
    "syslog": lambda it: f"{it.moment:%b %e %T} web-1 shop[4121]: {it.message} for {it.fields['user']}",
    "access": lambda it: f'10.0.3.7 - {it.fields["user"]} [{it.moment:%d/%b/%Y:%T} +0000] "GET {it.fields["path"]} HTTP/1.1" '
    f'{it.fields["status"]} 5120 "https://shop.example/cart" "Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Firefox/128.0"',
}


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, *parts: bytes | str) -> bytes:
    """A text or a message of Protocol Buffers."""
    value = b"".join(it.encode() if isinstance(it, str) else it for it in parts)
    return varint(number << 3 | 2) + varint(len(value)) + value


def otlp(batch: list[Log], rest: Callable[[Log], bytes]) -> bytes:
    service = field(1, field(1, field(1, "service.name"), field(2, field(1, "shop"))))
    records = (field(2, b"\x09", it.time.to_bytes(8, "little"), rest(it)) for it in batch)
    return field(1, service, field(2, *records))


def parsed_otlp(batch: list[Log], layout: Layout) -> bytes:
    def rest(log: Log) -> bytes:
        body = log.message if layout is LAYOUTS["json"] else layout(log)
        attributes = (field(6, field(1, key), field(2, field(1, value))) for key, value in log.fields.items())
        return field(3, log.level) + field(5, field(1, body)) + b"".join(attributes)

    return otlp(batch, rest)


def unparsed_otlp(batch: list[Log], layout: Layout) -> bytes:
    return otlp(batch, lambda log: field(5, field(1, layout(log))))


def lines(batch: list[Log], layout: Layout) -> bytes:
    return "".join(layout(it) + "\n" for it in batch).encode()


def bulk(batch: list[Log], layout: Layout) -> bytes:
    def document(log: Log) -> str:
        own = {"level": log.level, "message": log.message, **log.fields}
        return compact({"@timestamp": log.stamp} | (own if layout is LAYOUTS["json"] else {"message": layout(log)}))

    return lines(batch, lambda log: '{"create":{}}\n' + document(log))


def loki_json(batch: list[Log], layout: Layout) -> bytes:
    values = [[str(it.time), layout(it)] for it in batch]
    return compact({"streams": [{"stream": {"service_name": "shop"}, "values": values}]}).encode()


def loki_protobuf(batch: list[Log], layout: Layout) -> bytes:
    def entry(log: Log) -> bytes:
        seconds, nanos = divmod(log.time, 10**9)
        return field(2, field(1, b"\x08", varint(seconds), b"\x10", varint(nanos)), field(2, layout(log)))

    return pyarrow.compress(field(1, field(1, '{service_name="shop"}'), *map(entry, batch)), "snappy", asbytes=True)


ROUTES = {
    "OTLP": ("/v1/logs", "application/x-protobuf", parsed_otlp),
    "OTLP, unparsed": ("/v1/logs", "application/x-protobuf", unparsed_otlp),
    "lines": ("/api/v1/lines?service=shop", "text/plain", lines),
    "bulk": ("/shop/_bulk", "application/x-ndjson", bulk),
    "Loki, JSON": ("/loki/api/v1/push", "application/json", loki_json),
    "Loki, protobuf": ("/loki/api/v1/push", "application/x-protobuf", loki_protobuf),
}


def children_cpu() -> float:
    """Of the processes that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def ingester_cpu(args: argparse.Namespace, path: str, media_type: str, bodies: list[bytes], count: int) -> float:
    with tempfile.TemporaryDirectory() as folder, bucket(args, folder, "--fast") as variables:
        before = children_cpu()
        with node(args, variables, args.cores, "--role=ingest,catalog") as url, ThreadPoolExecutor(SENDERS) as senders:
            list(senders.map(lambda it: urlopen(Request(url + path, it, {"Content-Type": media_type})).read(), bodies))
        seconds = children_cpu() - before
        with node(args, variables, args.cores, "--role=query,catalog") as url:
            read = "service = 'shop' AND level IS NOT NULL AND time < now() - INTERVAL '30 seconds'"
            assert ask(url, f"SELECT count(attributes['took_ms']) FROM logs WHERE {read}")[1]["rows"] == [[count]]
        return seconds


def routes(args: argparse.Namespace) -> None:
    sent = list(logs(args.lines))
    batches = [sent[at : at + LOGS_PER_REQUEST] for at in range(0, len(sent), LOGS_PER_REQUEST)]
    for layout in args.layouts or ["logfmt", "json"]:
        of_otlp: dict[str, float] = {}
        for route, (path, media_type, encode) in ROUTES.items():
            bodies = [encode(it, LAYOUTS[layout]) for it in batches]
            micros: dict[str, list[float]] = {it: [] for it in args.servers}
            for server in args.servers * args.repeats:
                args.stratum = server
                micros[server].append(ingester_cpu(args, path, media_type, bodies, len(sent)) / len(sent) * 1e6)
            for server, runs in micros.items():
                median = sorted(runs)[len(runs) // 2]
                ratio = median / of_otlp.setdefault(server, median)
                print(f"{layout}, {route}: {median:.2f} µs ({min(runs):.2f}-{max(runs):.2f}), {ratio:.2f}x, {server}")


def timed(name: str, command: list[str], output: Path) -> None:
    started, before = time.perf_counter(), children_cpu()
    with output.open("wb") as file:
        subprocess.run(command, stdout=file, stderr=subprocess.PIPE, check=True)
    print(f"{name}: {time.perf_counter() - started:.2f} s, {children_cpu() - before:.2f} CPU-s of its own, {command[0]}")


def commands(args: argparse.Namespace) -> None:
    for layout in args.layouts or ["logfmt", "json"]:
        text = "".join(LAYOUTS[layout](it) + "\n" for it in logs(args.lines))
        for server in args.servers * args.repeats:
            args.stratum = server
            with tempfile.TemporaryDirectory() as folder, bucket(args, f"{folder}/bucket") as variables:
                file, output = Path(folder, "shop.log"), Path(folder, "output")
                file.write_text(text)
                with node(args, variables, args.cores) as url:
                    load = [args.stratum, "ingest", str(file), f"--url={url}", f"--state-dir={folder}/state"]
                    timed(f"{layout}, ingest", load, output)
                    wait_for(lambda: call(f"{url}/api/v1/status")["compaction_backlog"] == 0, 300)
                    timed(f"{layout}, search", [args.stratum, "search", "--since=2h", f"--url={url}"], output)
                with output.open() as printed:
                    times = [it[:24] for it in printed]
                assert len(times) == args.lines and times == sorted(times)


def files(args: argparse.Namespace) -> None:
    for layout in args.layouts or LAYOUTS:
        (args.folder / f"{layout}.log").write_bytes(lines(list(logs(args.lines)), LAYOUTS[layout]))


def main() -> None:
    parts = {it.__name__: it for it in (routes, commands, files)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=parts)
    parser.add_argument("--lines", type=int, default=1_000_000)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--folder", type=Path, default=Path())
    parser.add_argument("--servers", nargs="+", default=["target/release/stratum"], help="several are timed in turn")
    parser.add_argument("--lab", default="target/release/stratum-lab")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    # The stand-in is kept off the first eight of these. Here it shares all the cores.
    args.cores = cores[:1] * 8 + cores
    parts[args.part](args)


if __name__ == "__main__":
    main()
