"""The rows that everyday.py stores: made up to be awkward, or the lines of real logs.

Either way they come in waves. Most lie in a few dense minutes, as summaries need, and the later waves bring rows for
periods that are summarized already, and stragglers for the hours and days around.
"""

import csv
import io
import json
import re
import tarfile
from pathlib import Path

import pyarrow

SECOND = 10**9
ATTRIBUTES = ["route", "code", "user", "zone"]
# `plan` is sent as a member of the map `account`, and `roles` as a list.
TEXTS = [(name, pyarrow.string()) for name in ["service", "host", "pod", "resource_zone", *ATTRIBUTES, "plan", "peer"]]
TEXTS += [("roles", pyarrow.list_(pyarrow.string()))]
SCHEMAS = {
    # `searched` is the body as the reference searches it.
    "logs": pyarrow.schema([("time", pyarrow.int64()), *TEXTS, *((name, pyarrow.string()) for name in ["level", "body", "searched"])]),
    "spans": pyarrow.schema([("time", pyarrow.int64()), *TEXTS, ("name", pyarrow.string()), ("status", pyarrow.string()), ("duration_ns", pyarrow.int64())]),
}
# Each wave's share of the rows, and how many of those are stragglers. The first must bring one day 100,000 rows, for a summary.
WAVES = [(0.6, 0), (0.01, 0.5), (0.37, 0.002), (0.02, 0.1)]

COLOUR = re.compile(r"\x1b\[[0-9;]*[A-Za-z]")
ESCAPE = re.compile(r"(?:\\u[0-9a-fA-F]{4}|\\.)+")
WORDS = "call to timed out Timeout refused card declined the a of retry status code errno face added deadbeef NullPointerException ОШИБКА café 支付 ab cd".split()
GAPS = [" ", " ", " ", " ", ", ", ": ", "=", "_", "-", ".", "/", "\n", " — ", "  "]


def dense_times(midnight):
    return midnight - 10 * SECOND, midnight + 70 * SECOND


def readings(body):
    """The texts in which `has_token` looks, by docs/sql.md."""
    texts = [body]
    if re.search(r'\\(["\\u]|.[^"])', body) and body[0] + body[-1] in ("{}", "[]"):
        try:
            json.loads(body)
            texts.append(ESCAPE.sub(lambda escapes: json.loads(f'"{escapes[0]}"'), body).encode(errors="replace").decode())
        except ValueError:
            pass
    return [COLOUR.sub("\0", text) for text in texts]


def searched(body):
    return body and "\0".join(readings(body)).lower()


def in_waves(rng, midnight, tables):
    waves, (start, end) = [{} for _ in WAVES], dense_times(midnight)
    for table, rows in tables.items():
        rng.shuffle(rows)
        taken = 0
        for wave, (share, stragglers) in zip(waves, WAVES):
            wave[table] = rows[taken : (taken := taken + int(share * len(rows)))]
            for row in wave[table]:
                is_straggler = rng.random() < stragglers
                time = midnight + int(rng.choice([-1, 1]) * 10 ** rng.uniform(11, 13.9)) if is_straggler else rng.randrange(start, end)
                # Some lie just on an edge of a period, or just before it.
                row["time"] = time - time % (10 * SECOND) - rng.randrange(2) if rng.random() < 0.02 else time
                if table == "logs":
                    row["searched"] = searched(row["body"])
    return waves


def labels(rng, service):
    """`zone` is an attribute in some rows, of the resource in others, and both in a few. `user` has too many values to count."""
    host = int(12 * rng.random() ** 2)
    maybe = lambda share, value: value if rng.random() < share else None
    return {
        "service": service,
        "host": f"host-{host}" if host != 5 else None,
        "pod": f"{service}-{host}-{rng.randrange(2)}",
        "resource_zone": [None, "east", "west"][host % 3],
        "route": maybe(0.6, rng.choice(["/pay", "/pay", "/cart", "/Pay", "", f"/item/{int(rng.paretovariate(0.8))}"])),
        "code": maybe(0.5, rng.choice(["200", "200", "200", "404", "500", "503", "none"])),
        "user": maybe(0.3, f"u{rng.randrange(50_000)}"),
        "zone": maybe(0.1, rng.choice(["east", "north"])),
        "plan": maybe(0.2, rng.choice(["gold", "free", 'a "b"'])),
        "roles": maybe(0.1, rng.sample(["admin", "member", "gold"], rng.randrange(1, 4))),
        "peer": maybe(0.05, f"10.{rng.randrange(4)}.0.{rng.randrange(200)}"),
    }


def made_up(rng, midnight):
    return in_waves(rng, midnight, timeless(rng, 260_000, 220_000))


def timeless(rng, log_count, span_count):
    values = [
        lambda: str(rng.choice([0, 7, 42, 200, 404, 503, 5030, 65536])),
        lambda: str(rng.randrange(1000)),
        lambda: f"{rng.getrandbits(32):08x}",
        lambda: f"10.2.0.{rng.randrange(30)}",
        lambda: f"{rng.getrandbits(8):02x}-{rng.getrandbits(16):04x}",
        lambda: f"v{rng.randrange(3)}",
        lambda: f"{rng.randrange(50)}ms",
        lambda: rng.choice(WORDS),
        lambda: "".join(chr(ord("g") + int(digit)) for digit in str(int(rng.paretovariate(0.5)))),
    ]
    pieces = lambda: [rng.choice(values) if rng.random() < 0.25 else rng.choice(WORDS) for _ in range(rng.randrange(1, 12))]
    sites = [[piece for word in pieces() for piece in (word, rng.choice(GAPS))] for _ in range(150)]
    sites += [["timed out timed out status ", values[0]], ['"GET / HTTP/1.1" ', values[0]], ["\x1b[31mrefused\x1b[0m card"], [""]]

    def body(service):
        if service == "proxy":
            return f'{values[3]()} "GET /{values[8]()}/{values[8]()}/{values[7]()}?q={values[8]()} HTTP/1.1" {values[0]()} {values[1]()}'
        site = sites[-int(len(sites) * rng.random() ** 3)]
        text = "".join(piece if isinstance(piece, str) else piece() for piece in site)
        return json.dumps({"msg": text}) if len(site) % 7 == 0 else text if rng.random() < 0.99 else None

    services = lambda count: rng.choices(["cart", "ledger", "proxy", "quiet", "rare"], [50, 30, 19, 1, 0.02], k=count)
    levels = ["INFO"] * 6 + ["DEBUG", "WARN", "ERROR", None]
    logs = [labels(rng, service) | {"level": rng.choice(levels), "body": body(service)} for service in services(log_count)]
    duration = lambda: rng.choice([0, 10**6, 10**8]) if rng.random() < 0.05 else int(rng.lognormvariate(17, 1.5))
    span = lambda: {"name": rng.choice(WORDS[:6]), "status": rng.choice(["UNSET"] * 9 + ["ERROR"]), "duration_ns": duration()}
    return {"logs": logs, "spans": [labels(rng, service) | span() for service in services(span_count)]}


def lines_of(path):
    """Of a plain log, of the last column of a `.csv.zst`, or of every file in a `.tar.zst`."""
    stream = pyarrow.input_stream(path)
    if path.endswith(".csv.zst"):
        csv.field_size_limit(1 << 30)
        return [row[-1] for row in csv.reader(io.TextIOWrapper(stream, newline=""))][1:]
    if path.endswith(".tar.zst"):
        with tarfile.open(fileobj=stream, mode="r|") as archive:
            contents = b"\n".join(archive.extractfile(member).read() for member in archive if member.isfile())
    else:
        contents = stream.read()
    return [line for line in contents.decode(errors="replace").split("\n") if line]


def real(rng, midnight, paths):
    """Each log is a service. Its lines get other times and labels."""
    level = re.compile(r"\b(DEBUG|INFO|WARN|ERROR)")
    logs = []
    for number, path in enumerate(paths):
        service = f"{Path(path).name.partition('.')[0]}-{number}"
        logs += [labels(rng, service) | {"level": (found := level.search(line)) and found[1], "body": line} for line in lines_of(path)]
    return in_waves(rng, midnight, {"logs": logs})
