"""Clients of Stratum and of PostgreSQL for `sweep.py`, which give their answers' values in one form."""

import base64
import collections
import contextlib
import datetime
import decimal
import http.client
import json
import math
import re
import socket
import struct
import threading
import time
import urllib.parse


class Refused(Exception):
    def __init__(self, status, message):
        self.status, self.message = status, message


class Postgres:
    """A client of the simple protocol. Each thread has its own connection."""

    def __init__(self, folder):
        self.folder, self.local = folder, threading.local()

    def messages(self):
        while True:
            kind, size = struct.unpack("!cI", self.local.file.read(5))
            body = self.local.file.read(size - 4)
            if kind == b"Z":
                return
            yield kind, body

    def ask(self, sql):
        if not hasattr(self.local, "file"):
            link = socket.socket(socket.AF_UNIX)
            link.connect(f"{self.folder}/.s.PGSQL.5432")
            hello = struct.pack("!I", 196608) + b"user\0test\0database\0postgres\0client_encoding\0UTF8\0\0"
            link.sendall(struct.pack("!I", len(hello) + 4) + hello)
            self.local.link, self.local.file = link, link.makefile("rb")
            list(self.messages())
        text = sql.encode() + b"\0"
        self.local.link.sendall(b"Q" + struct.pack("!I", len(text) + 4) + text)
        types, rows, error = [], [], None
        for kind, body in self.messages():
            if kind == b"T":
                at, types = 2, []
                while at < len(body):
                    at = body.index(b"\0", at) + 1
                    types.append(struct.unpack_from("!I", body, at + 6)[0])
                    at += 18
            elif kind == b"D":
                at, row = 2, []
                for type in types:
                    size = struct.unpack_from("!i", body, at)[0]
                    row.append(None if size < 0 else of_postgres(type, body[at + 4 : at + 4 + size].decode()))
                    at += 4 + max(size, 0)
                rows.append(row)
            elif kind == b"E":
                fields = {it[:1]: it[1:].decode(errors="replace") for it in body.split(b"\0") if it}
                error = Refused(fields[b"C"], fields[b"M"])
        return error or rows


class Stratum:
    def __init__(self, url):
        self.address, self.local = urllib.parse.urlsplit(url).netloc, threading.local()

    def reply(self, sql):
        for _ in range(100):
            try:
                if not hasattr(self.local, "link"):
                    self.local.link = http.client.HTTPConnection(self.address, timeout=310)
                self.local.link.request("POST", "/api/v1/sql", json.dumps({"sql": sql, "timeout_ms": 300_000}), {"Content-Type": "application/json"})
                reply = self.local.link.getresponse()
                status, body = reply.status, json.loads(reply.read(), parse_float=decimal.Decimal)
                if status != 429:
                    return status, body
                time.sleep(0.2)
            except (OSError, http.client.HTTPException):
                del self.local.link
        return 0, {"error": "no reply"}

    def ask(self, sql):
        status, body = self.reply(sql)
        if status != 200:
            return Refused(status, body["error"])
        return [[of_stratum(type, value) for type, value in zip(body["types"], row)] for row in body["rows"]]


ITEMS = {1000: 16, 1001: 17, 1005: 21, 1007: 23, 1016: 20, 1021: 700, 1022: 701, 1231: 1700, 1009: 25, 1015: 25, 1014: 25, 1115: 1114, 1185: 1184, 1182: 1082, 1183: 1083, 1187: 1186}
Time, Span, Clock, Bytes = (collections.namedtuple(name, fields) for name, fields in [("Time", "text"), ("Span", "months seconds"), ("Clock", "seconds"), ("Bytes", "hex")])


class Real(float):
    """The two show different digits of the same 32 bits."""


def seconds_of(clock):
    hours, minutes, seconds = clock.lstrip("+-").split(":")
    return (-1 if clock[0] == "-" else 1) * (int(hours) * 3600 + int(minutes) * 60 + float(seconds))


def time_of(text):
    if not (parts := re.fullmatch(r"(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d:\d\d)(\.\d+)?(?:Z|\+00)?)?", text)):
        return Time(text)
    whole = datetime.datetime.fromisoformat(f"{parts[1]}T{parts[2] or '00:00:00'}")
    return Time(str(whole + datetime.timedelta(microseconds=round(float(parts[3] or 0) * 1e6))))


def span_of(text):
    """A day counts as 24 hours: the two show a difference of times differently."""
    if iso := re.fullmatch(r"(-?)P(?:(\d+)D)?(?:T([\d.]+)S)?", text):
        return Span(0, (-1 if iso[1] else 1) * (int(iso[2] or 0) * 86400 + float(iso[3] or 0)))
    count = lambda unit: sum(map(float, re.findall(rf"([-+]?[\d.]+) {unit}", text)))
    clock = sum(map(seconds_of, re.findall(r"[-+]?\d+:\d\d:[\d.]+", text)))
    return Span(count("year") * 12 + count("mon"), count("day") * 86400 + count("hour") * 3600 + count("min") * 60 + count("sec") + clock)


def of_postgres(type, text):
    if type in ITEMS:
        open = [[]]
        for token in re.findall(r'"(?:[^"\\]|\\.)*"|[{}]|[^,{}]+', text[text.index("{") :], re.S):
            if token == "{":
                open.append([])
            elif token == "}":
                done = open.pop()
                open[-1].append(done)
            else:
                open[-1].append(None if token == "NULL" else of_postgres(ITEMS[type], re.sub(r"\\(.)", r"\1", token[1:-1], flags=re.S) if token[0] == '"' else token))
        return open[0][0]
    readers = {16: "t".__eq__, 17: lambda it: Bytes(it[2:]), 20: int, 21: int, 23: int, 700: Real, 701: float, 1700: decimal.Decimal,
               1082: time_of, 1114: time_of, 1184: time_of, 1083: lambda it: Clock(seconds_of(it)), 1186: span_of}
    return readers.get(type, str)(text)


def of_stratum(type, value):
    if value is None:
        return None
    readers = {"float": float, "timestamp": time_of, "date": time_of, "time": lambda it: Clock(seconds_of(it)), "interval": span_of, "binary": lambda it: Bytes(base64.b64decode(it).hex())}
    try:
        return readers.get(type, lambda it: it)(value)
    except ValueError:
        return value


def is_number(value):
    return isinstance(value, (int, float, decimal.Decimal)) and not isinstance(value, bool)


def same(ours, theirs, inside=False):
    """Numbers of different types are the same if their values are, to nine digits unless both are integers."""
    if inside and isinstance(ours, str) and not isinstance(theirs, str) and theirs is not None:
        kind = {Time: "timestamp", Span: "interval", Clock: "time", Bytes: "binary", float: "float", Real: "float"}.get(type(theirs))
        with contextlib.suppress(ValueError):
            ours = of_stratum(kind, ours)
    if is_number(ours) and is_number(theirs):
        if isinstance(ours, int) and isinstance(theirs, int):
            return ours == theirs
        ours, theirs, slack = float(ours), float(theirs), 2e-7 if isinstance(theirs, Real) else 1e-9
        return ours == theirs or ours != ours and theirs != theirs or math.isclose(ours, theirs, rel_tol=slack, abs_tol=1e-10)
    if isinstance(ours, Clock) and isinstance(theirs, Span):
        ours = Span(0, *ours)
    if type(ours) is not type(theirs):
        return False
    if isinstance(ours, (Span, Clock)):
        return all(math.isclose(*pair, rel_tol=1e-12, abs_tol=1.1e-6) for pair in zip(ours, theirs))
    if isinstance(ours, list):
        return len(ours) == len(theirs) and all(same(*pair, True) for pair in zip(ours, theirs))
    return ours == theirs


def same_rows(ours, theirs, ordered):
    key = lambda row: [(0, float(f"{float(it):.12e}"), "") if is_number(it) and it == it else (1, 0, shown(it)) for it in row]
    ours, theirs = (rows if ordered else sorted(rows, key=key) for rows in (ours, theirs))
    return len(ours) == len(theirs) and all(len(a) == len(b) and all(map(same, a, b)) for a, b in zip(ours, theirs))


def shown(value):
    if isinstance(value, Refused):
        return f"{value.status} {value.message[:170]!r}"
    if isinstance(value, list):
        return "[" + ", ".join(map(shown, value)) + "]"
    return value.text if isinstance(value, Time) else str(value) if is_number(value) else repr(value)
