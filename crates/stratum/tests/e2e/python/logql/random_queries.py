"""Makes up requests about the streams of `random_logs`. Each form is about as common as in public dashboards, and rare ones a little more."""

import random
import re
from typing import TypeVar

from . import syntax as s
from .compare import Request
from .parser import COMPARISONS, GROUPABLE
from .pipeline import DETAILS, ERROR, NO_ERROR
from .random_logs import MESSAGES, METADATA, MINUTE, SPAN, STREAMS, VALUES
from .values import SECOND

T = TypeVar("T")
STREAM_VALUES = {name: sorted({it[name] for it, _ in STREAMS if name in it}) for labels, _ in STREAMS for name in labels}
STREAM_VALUES["service_name"] = ["api", "api-gateway", "worker", "edge", "sshd", "torn", "unknown_service"]
STORED_VALUES = STREAM_VALUES | METADATA | {"detected_level": ["info", "warn", "error", "unknown"]}
PARSED_VALUES = VALUES | {"env_extracted": ["inner"], "method_extracted": ["GET"], "req_id": ["7"], "req_geo_city": ["Oslo"]}
PARSED_VALUES |= {"cached": ["true"], "user_agent": ["curl/8"], "_2fa": ["false"], "tags": ["a"], "note": ["one\ntwo"], "code": ["009"]}
LITERALS = {"status": ["200", "404", "500"], "amount": ["0", "2.5", "-1", "1000"], "took": ["1s", "250ms", "1m30s"], "size": ["1kB", "1KiB", "1MB"]}
SUBSTRINGS = [*MESSAGES, "", "auth", "fail", "Fail", "arge", "status", '"status":5', "level=", "GET /", "00", "ö", "\\u", ".", "error", "_", "%"]
REGEXES = ["(?i)error|fail", "(?i)échec", "time.?out", r"\b50\d\b", "^[{1]", "s$", r"gr\w+e", "(GET|POST) /c", "", "支.い", r"user\W+[bB]ob"]
ACCESS = [
    s.Captures("pattern", '<ip> - <user> "<method> <path> HTTP/<_>" <status> <size> <took>'),
    s.Captures("pattern", '<_>"<method> <_>" <status> <_>'),
    s.Captures("regexp", r'"(?P<method>\w+) (?P<path>\S+).*" (?P<status>\d+)'),
]
PLAIN = [
    s.Captures("pattern", "<_> for <user> from <ip> port"),
    s.Captures("pattern", "sshd[<_>]: <msg> password <_>"),
    s.Captures("regexp", r"for (?P<user>\S+)? from (?P<ip>[\d.]+)"),
]
PATHS = [("status", "status"), ("who", "user"), ("city", "req.geo.city"), ("req_id", 'req["id"]'), ("tag", "tags[1]"), ("tags", "tags"), ("amount", "amount")]
KEYS = [("status", "status"), ("who", "user"), ("took", "took"), ("msg", "msg"), ("req_id", "req_id")]


class Queries:
    def __init__(self, rng: random.Random, start: int) -> None:
        self.rng, self.start = rng, start
        # The labels that the pipeline made last can have, with some of their values.
        self.known = STORED_VALUES

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def weighted(self, weights: dict[T, int]) -> T:
        return self.rng.choices(list(weights), list(weights.values()))[0]

    def some(self, items: list[T], most: int = 2) -> tuple[T, ...]:
        return tuple(self.rng.sample(items, self.rng.randint(1, min(most, len(items)))))

    def names(self, most: int = 2) -> tuple[str, ...]:
        common: list[str] = [it for it in ("app", "host", "level", "detected_level", "service_name", "status", "method", "user") if it in self.known]
        return self.some(common if self.chance(0.7) else list(self.known), most)

    def matcher(self, values: dict[str, list[str]], name: str) -> s.Matcher:
        value, other = self.rng.choice(values[name]), self.rng.choice(values[name])
        op = self.weighted({"=": 4, "!=": 2, "=~": 4, "!~": 2})
        if "~" not in op:
            return s.Matcher(name, op, "" if self.chance(0.15) else value)
        escape = lambda text: re.sub(r"([\\.+*?()|\[\]{}^$])", r"\\\1", text)
        patterns = [f"{escape(value)}|{escape(other)}", f"{escape(value[:2])}.*", escape(value[:3]), f"(?i){escape(value.upper())}"]
        return s.Matcher(name, op, self.rng.choice([*patterns, ".+", ".*", f"{escape(value)}|"]))

    def selector(self, kind: str) -> tuple[s.Matcher, ...]:
        """Mostly of streams that have lines of this kind."""
        labels = self.rng.choice([labels for labels, kinds in STREAMS if kind in kinds or not kind])
        name = self.rng.choice(list(labels)) if self.chance(0.3) else next(iter(labels))
        broad = s.Matcher(self.rng.choice(["app", "env", "service_name"]), *self.rng.choice([("=~", ".+"), ("!=", "")]))
        first = broad if self.chance(0.15 if kind else 0.5) else s.Matcher(name, "=", labels[name])
        return (first, self.matcher(STREAM_VALUES, self.rng.choice(list(STREAM_VALUES)))) if self.chance(0.25) else (first,)

    def line_filter(self) -> s.LineFilter:
        op = self.weighted({"|=": 8, "|~": 8, "!=": 3, "!~": 2})
        count = self.weighted({1: 7, 2: 2, 3: 1})
        operands = [it for it in (REGEXES if "~" in op else SUBSTRINGS) if it or count == 1]
        return s.LineFilter(op, tuple(self.rng.sample(operands, count)))

    def predicate(self, depth: int = 0) -> s.Predicate:
        if depth < 2 and self.chance(0.15):
            return s.Junction(self.rng.choice(["and", "or"]), self.predicate(depth + 1), self.predicate(depth + 1))
        if (typed := [it for it in LITERALS if it in self.known]) and self.chance(0.3):
            name = self.rng.choice(typed)
            return s.Comparison(name, self.rng.choice(COMPARISONS), self.rng.choice(LITERALS[name]))
        return self.matcher(self.known, self.names(1)[0])

    def parser(self, kind: str) -> s.Stage:
        stage: s.Fields | s.Captures
        if kind in ("json", "logfmt"):
            wanted = self.some(PATHS if kind == "json" else KEYS, 3) if self.chance(0.2) else ()
            flags = self.some(["--strict", "--keep-empty"]) if kind == "logfmt" and not wanted and self.chance(0.15) else ()
            stage, names = s.Fields(kind, wanted, flags), [name for name, _ in wanted] or list(PARSED_VALUES)
        else:
            stage = self.rng.choice(ACCESS if kind == "access" else PLAIN)
            names = re.findall(r"<([a-z]+)>", stage.source)
        self.known = self.known | {it: PARSED_VALUES.get(it, ["10.0.0.1", "bob", "Oslo"]) for it in names}
        return stage

    def template(self) -> str:
        return self.rng.choice(["", "→ "]) + " ".join(self.rng.choice(["{{.%s}}", "{{ .%s }}"]) % it for it in self.names())

    def rewrite(self) -> s.Stage:
        kind = self.weighted({"line_format": 6, "label_format": 4, "drop": 3, "keep": 3})
        if kind == "line_format":
            return s.LineFormat(self.template())
        if kind == "label_format":
            name, source = self.rng.choice(["made", "made", "env"]), self.names(1)[0]
            assignment = s.Assignment(name, self.template(), True) if self.chance(0.5) or source == name else s.Assignment(name, source, False)
            self.known = self.known | {name: self.known[source]}
            return s.LabelFormat((assignment,))
        return s.Projection(kind, tuple(self.matcher(self.known, it) if self.chance(0.2) else it for it in self.names(3)))

    def logs(self, for_metric: bool, unwrap: bool = False) -> s.Logs:
        self.known = STORED_VALUES
        kind = self.weighted({"json": 3, "logfmt": 2} if unwrap else {"": 46, "json": 31, "logfmt": 10, "access": 7, "plain": 6})
        stages: list[s.Stage] = [self.line_filter() for _ in range(self.weighted({0: 55, 1: 38, 2: 7}))]
        stages += [self.parser(kind)] if kind else []
        stages += [s.LabelFilter(self.predicate()) for _ in range(self.weighted({0: 3, 1: 6, 2: 1} if kind else {0: 3, 1: 1}))]
        if self.chance(0.18):
            stages.append(self.rewrite())
            # After `drop a`, the line filter `!= "b"` would be read as part of the stage.
            if self.chance(0.5):
                stages.append(s.LabelFilter(self.predicate()) if isinstance(stages[-1], s.Projection) or self.chance(0.5) else self.line_filter())
        if unwrap:
            stages.append(s.Unwrap(*self.rng.choice([("amount", ""), ("status", ""), ("took", "duration"), ("took", "duration_seconds"), ("size", "bytes")])))
        if kind and self.chance(0.8 if for_metric else 0.3):
            rare: list[s.Stage] = [s.LabelFilter(s.Matcher(ERROR, "!=", "")), s.Projection("drop", (ERROR,)), s.Projection("drop", (ERROR, DETAILS))]
            stages.append(NO_ERROR if unwrap or self.chance(0.8) else self.rng.choice(rare))
        return s.Logs(self.selector(kind), tuple(stages))

    def grouping(self) -> s.Grouping:
        return s.Grouping("without" if self.chance(0.1) else "by", self.names())

    def range(self) -> s.Range:
        width = self.rng.choice([15 * SECOND, MINUTE, MINUTE, 90 * SECOND, 5 * MINUTE, 5 * MINUTE, 60 * MINUTE, 7500 * 10**6])
        offset = self.rng.choice([MINUTE, 20 * SECOND]) if self.chance(0.02) else 0
        if self.chance(0.88):
            function = self.weighted({"count_over_time": 72, "rate": 16, "bytes_over_time": 6, "bytes_rate": 2, "absent_over_time": 4})
            return s.Range(function, self.logs(True), width, offset)
        function, logs = self.rng.choice(["sum_over_time"] * 3 + ["rate", *sorted(GROUPABLE)]), self.logs(True, unwrap=True)
        share = self.rng.choice([0.0, 0.5, 0.95, 1.0]) if function == "quantile_over_time" else None
        return s.Range(function, logs, width, offset, share, self.grouping() if function in GROUPABLE and self.chance(0.7) else None)

    def aggregate(self) -> s.Aggregate:
        function = self.weighted({"sum": 85, "count": 5, "avg": 2, "min": 2, "max": 3, "stddev": 1, "stdvar": 1})
        return s.Aggregate(function, self.range(), self.grouping() if self.chance(0.65) else None)

    def metric(self) -> s.Metric:
        form = self.weighted({"sum": 56, "range": 8, "topk": 9, "nested": 5, "scalar": 9, "join": 7, "default": 4, "replace": 1, "constant": 1})
        if form == "range":
            return self.range()
        if form == "constant":
            return s.Binary("+", s.Vector(1), s.Vector(1))
        left = self.aggregate()
        match form:
            case "topk":
                return s.Aggregate(self.weighted({"topk": 4, "bottomk": 1}), left, self.grouping() if self.chance(0.15) else None, self.rng.choice([1, 2, 10]))
            case "nested":
                return s.Aggregate(self.weighted({"count": 4, "max": 1, "avg": 1, "sort": 1, "sort_desc": 1}), left)
            case "scalar":
                op, scalar = self.rng.choice([*COMPARISONS, ">", ">", "+", "-", "*", "/", "^"]), s.Scalar(self.rng.choice([0, 1, 2, 5, 0.5]))
                sides: tuple[s.Metric, s.Metric] = (left, scalar) if op == "^" or self.chance(0.8) else (scalar, left)
                return s.Binary(op, *sides, op in COMPARISONS and self.chance(0.2))
            case "join":
                op = self.weighted({"/": 8, "+": 1, "-": 1, ">": 1, "or": 3, "and": 2, "unless": 1})
                assert isinstance(left.inner, s.Range)
                whole = s.Range("count_over_time", s.Logs(left.inner.logs.matchers), left.inner.width)
                if op == "/" and self.chance(0.2):
                    return s.Binary(op, left, s.Aggregate("sum", whole), False, s.Grouping("on", ()), s.Grouping("group_left", ()))
                return s.Binary(op, left, s.Aggregate("sum", whole if self.chance(0.7) else self.range(), left.grouping))
            case "default":
                return s.Binary("or", left, s.Vector(0), False, s.Grouping("on", ()) if self.chance(0.5) else None)
            case "replace":
                return s.LabelReplace(left, "made", "<$1>", self.names(1)[0], self.rng.choice(["(.).*", "^$", "(.*)-.*"]))
        return left

    def request(self) -> Request:
        rng = self.rng
        kind = self.weighted({"logs": 27, "matrix": 42, "vector": 23, "labels": 2, "values": 3, "series": 3})
        step = rng.choice([15 * SECOND, MINUTE, MINUTE, 100 * SECOND, 5 * MINUTE, 22_500 * 10**6])
        start = self.start + rng.randrange(-MINUTE, SPAN // 2, 15 * SECOND) + (rng.randrange(1000) * 10**6 if self.chance(0.1) else 0)
        end = start + rng.randrange(2 * MINUTE, SPAN, 15 * SECOND)
        query: s.Query | None
        if kind == "logs":
            route, query, start, end = "query_range", self.logs(False), start + rng.choice([0, 0, 1]), end + rng.choice([0, 0, 1])
        elif kind in ("matrix", "vector"):
            route, query = "query_range" if kind == "matrix" else "query", self.metric()
            end = min(end, self.start + SPAN)
        else:
            route = f"label/{rng.choice([*STREAM_VALUES, 'nothing'])}/values" if kind == "values" else kind
            query = s.Logs(self.selector("")) if kind == "series" or self.chance(0.5) else None
        asks_for_data = route.startswith("query")
        return Request(
            route,
            query,
            start,
            end,
            step,
            limit=rng.choice([None, 1, 7, 1000]) if asks_for_data else None,
            direction=rng.choice([None, "forward", "backward"]) if asks_for_data else None,
            categorize=self.chance(0.5),
            time_style=self.weighted({"nanoseconds": 3, "seconds": 1, "rfc3339": 1}),
            post=self.chance(0.2),
        )
