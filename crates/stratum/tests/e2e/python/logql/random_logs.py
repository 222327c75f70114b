"""Makes up streams of plain, JSON and logfmt lines, from few enough values that random queries find them.

An entry never states two levels or two services, and no stream has the same line twice at one time, which Loki would store once.
"""

import json
import random

from .streams import Entry
from .values import SECOND, Labels, label_set

MINUTE = 60 * SECOND
SPAN = 20 * MINUTE
# The labels of each stream, and the kinds of its lines.
STREAMS: list[tuple[Labels, list[str]]] = [
    ({"app": "api", "env": "prod", "host": "web-1"}, ["json"]),
    ({"app": "api", "env": "prod", "host": "web-2"}, ["json"]),
    ({"app": "api", "env": "dev", "host": "web-1", "method": "ANY"}, ["json"]),
    ({"app": "api-gateway", "env": "prod", "zone": "zürich"}, ["json"] * 6 + ["broken", "plain"]),
    ({"app": "worker", "env": "prod", "host": "web-1", "job": "batch"}, ["logfmt"]),
    ({"app": "worker", "env": "Prod", "level": "error", "pod": "fixed"}, ["logfmt"]),
    ({"service_name": "edge", "app": "nginx", "env": "prod", "host": "web-10"}, ["access"]),
    ({"job": "sshd", "env": "dev", "host": "web-2"}, ["plain"]),
    ({"container": "torn", "zone": "a.b"}, ["json", "torn", "broken"]),
    ({"zone": 'a "b"', "env": "dev"}, ["json", "logfmt", "plain", "access"]),
]
MESSAGES = ["charge failed", "Charge OK", "timeout after retry", "unauthorized", "auth", "größe überschritten", "支払い 完了 🙂"]
MESSAGES += ['said "no"', "a.b (c) [d]", "C:\\temp", "100% _done_", "ÉCHEC"]
VALUES: dict[str, list[str]] = {
    "level": ["info", "info", "warn", "error", "ERROR", "debug"],
    "msg": MESSAGES,
    "method": ["GET", "GET", "POST", "get"],
    "path": ["/", "/cart", "/cart/items", "/a b", "/café"],
    "status": ["200", "200", "204", "404", "500", "503"],
    "took": ["250ms", "1s", "1.5s", "1m30s", "999µs", "0"],
    "size": ["512B", "1kB", "1KiB", "1.5MB", "2048"],
    "amount": ["0", "1", "2.50", "-3", "1e3", "0.25", "12345678"],
    "user": ["ann", "bob", "Bob", "zoë", ""],
}
METADATA = {"trace_id": [f"{it:032x}" for it in (0xA1, 0xB2, 0xC3)], "pod": ["p-1", "p-2"], "user": ["root"]}
NUMERIC = ("status", "amount")


def fields(rng: random.Random, labels: Labels) -> Labels:
    chosen = {name: rng.choice(values) for name, values in VALUES.items() if rng.random() < 0.8}
    if "level" in labels and "level" in chosen:
        chosen["level"] = labels["level"]
    if rng.random() < 0.01:
        chosen[rng.choice(["status", "took", "size", "amount"])] = "n/a"
    if rng.random() < 0.1:
        chosen["env"] = "inner"
    return dict(rng.sample(list(chosen.items()), len(chosen)))


def json_line(rng: random.Random, chosen: Labels) -> str:
    escape = rng.random() < 0.3
    written = lambda name, value: value if name in NUMERIC and value != "n/a" and rng.random() < 0.8 else json.dumps(value, ensure_ascii=escape)
    members = [(name, written(name, value)) for name, value in chosen.items()]
    odd = [("req", '{"id": 7, "geo":{"city":"Oslo"}}'), ("req", '{"id":8}'), ("tags", '["a", "b"]'), ("cached", "true"), ("gone", "null")]
    odd += [("user-agent", '"curl/8"'), ("2fa", "false"), ("http.route", '"\\/cart"'), ("user", '"second"'), ("note", '"one\\ntwo"')]
    odd += [("agent", r'"say \x22hi\x22"'), ("code", "009"), ("ratios", "[1,NaN]")]
    comma, colon = rng.choice([(",", ":"), (",", ":"), (", ", ": ")])
    members += dict(rng.sample(odd, rng.randrange(3))).items()
    return "{" + comma.join(f'"{name}"{colon}{value}' for name, value in members) + "}"


def logfmt_line(rng: random.Random, chosen: Labels) -> str:
    quote = lambda value: json.dumps(value, ensure_ascii=False) if set(value) & set(' "=\\') or rng.random() < 0.1 else value
    odd = ["cached", "user-agent=curl/8", "2fa=false", "user=second", "=orphan", "a=b=c", "req.id=7"]
    return " ".join([f"{name}={quote(value)}" for name, value in chosen.items()] + rng.sample(odd, rng.randrange(2))) or "idle"


def line(rng: random.Random, kind: str, labels: Labels) -> str:
    pick = lambda name: rng.choice(VALUES[name])
    address = f"10.0.0.{rng.randrange(1, 4)}"
    match kind:
        case "json":
            return json_line(rng, fields(rng, labels))
        case "logfmt":
            return logfmt_line(rng, fields(rng, labels))
        case "access":
            return f'{address} - {pick("user") or "-"} "{pick("method")} {pick("path")} HTTP/1.1" {pick("status")} {pick("size")} {pick("took")}'
        case "broken":
            return rng.choice(['{"msg":"cut sho', "{", "{msg: bare}", "[1, 2]", "42", "<html>"])
        case "torn":
            return f'{{"status":{pick("status")},"msg":"cut sho'
        case _:
            login = f"sshd[7]: {rng.choice(['Failed', 'Accepted'])} password for {pick('user')} from {address} port 22"
            return rng.choice([login, login, pick("msg"), f"ERROR {pick('msg')}", f"  {pick('msg')} ", f"{pick('msg')}\n\tat main"])


def made_up(rng: random.Random, start: int, count: int) -> list[Entry]:
    """Within `SPAN` of `start`, and in no order. Half lie on the edge of a window, or a nanosecond beside one."""
    entries = {}
    for _ in range(count):
        labels, kinds = rng.choice(STREAMS)
        on_edge = rng.randrange(0, SPAN, rng.choice([15 * SECOND, MINUTE])) + rng.choice([0, 0, 0, 1, -1])
        time = start + rng.choice([on_edge, rng.randrange(SPAN)])
        metadata = {name: rng.choice(values) for name, values in METADATA.items() if rng.random() < 0.15}
        entry = Entry(labels, time, line(rng, rng.choice(kinds), labels), metadata)
        entries[label_set(labels), time, entry.line] = entry
    return list(entries.values())
