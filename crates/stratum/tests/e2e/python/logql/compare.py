"""A request to Loki's query API, and what is wrong with a reply to it.

Where the documents leave a choice, every choice passes: which entries of one timestamp fill a limit, which of equal series
fill an outermost `topk`, the order of series, and labels from outside the times that were asked for.
"""

import time
from collections import Counter
from dataclasses import dataclass
from typing import Any

from . import metrics, pipeline, syntax as s
from .metrics import Samples, close
from .parser import is_scalar
from .pipeline import ANY_DETAILS, DETAILS
from .streams import Entry
from .values import SECOND, Invalid, Labels, LabelSet, label_set

# Time, line, stream labels, structured metadata and parsed labels.
Line = tuple[int, str, LabelSet, LabelSet, LabelSet]
SHOWN = 3


def timestamp(nanos: int, style: str) -> str:
    if style == "rfc3339":
        return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(nanos // SECOND)) + f".{nanos % SECOND:09}Z"
    return str(nanos // SECOND if style == "seconds" and nanos % SECOND == 0 else nanos)


@dataclass(frozen=True)
class Request:
    """`route` follows `/loki/api/v1/`. An instant query is evaluated at `end`."""

    route: str
    query: s.Query | None
    start: int
    end: int
    step: int = 60 * SECOND
    limit: int | None = None
    direction: str | None = None
    categorize: bool = False
    time_style: str = "nanoseconds"
    post: bool = False

    def parameters(self) -> dict[str, str]:
        start, end = (timestamp(it, self.time_style) for it in (self.start, self.end))
        times = {"time": end} if self.route == "query" else {"start": start, "end": end}
        step = {"nanoseconds": f"{self.step // 10**6}ms", "seconds": f"{self.step / SECOND:g}"}.get(self.time_style, s.span(self.step))
        given = {
            "match[]" if self.route == "series" else "query": self.query,
            **times,
            "step": step if self.route == "query_range" else None,
            "limit": self.limit,
            "direction": self.direction,
        }
        return {name: str(value) for name, value in given.items() if value is not None}

    def instants(self) -> range:
        return range(self.end if self.route == "query" else self.start, self.end + 1, self.step)


def difference(missing: Any, extra: Any) -> str | None:
    parts = [f"{len(items)} {name}, such as {sorted(items)[:SHOWN]}" for name, items in [("missing", missing), ("extra", extra)] if items]
    return "; ".join(parts) or None


class ExpectedLines:
    def __init__(self, request: Request, query: s.Logs, entries: list[Entry]) -> None:
        if request.route == "query":
            raise Invalid("an instant query must be a metric query")
        self.request = request
        rows = pipeline.run(query, (it for it in entries if request.start <= it.time < request.end))
        self.lines = [self.line(it.time, it.line, it.stream, it.metadata, it.parsed) for it in rows]
        self.lines.sort(reverse=request.direction != "forward")
        self.size = min(len(self.lines), request.limit or 100)

    def line(self, at: int, text: str, stream: Labels, metadata: Labels, parsed: Labels) -> Line:
        categories = [stream, metadata, parsed] if self.request.categorize else [stream | metadata | parsed, {}, {}]
        first, second, third = (label_set(it | {DETAILS: ANY_DETAILS} if DETAILS in it else it) for it in categories)
        return at, text, first, second, third

    def fault(self, data: Any) -> str | None:
        if data["resultType"] != "streams":
            return f"the result is a {data['resultType']}"
        if data["result"] and self.request.categorize != ("categorize-labels" in data.get("encodingFlags", [])):
            return "encodingFlags does not say how labels are encoded"
        if len({label_set(it["stream"]) for it in data["result"]}) < len(data["result"]):
            return "a stream is listed twice"
        got: Counter[Line] = Counter()
        for stream in data["result"]:
            times = [int(it[0]) for it in stream["values"]]
            if not times or times != sorted(times, reverse=self.request.direction != "forward"):
                return f"the stream {stream['stream']} is empty or out of order"
            for at, text, *rest in stream["values"]:
                if not isinstance(at, str) or len(rest) != self.request.categorize:
                    return f"an entry has the wrong form: {[at, text, *rest]}"
                extra = rest[0] if rest else {}
                got[self.line(int(at), text, stream["stream"], extra.get("structuredMetadata", {}), extra.get("parsed", {}))] += 1
        edge = self.lines[self.size - 1][0] if self.size < len(self.lines) else None
        required = Counter(it for it in self.lines[: self.size] if it[0] != edge)
        allowed = required + Counter(it for it in self.lines if it[0] == edge)
        return difference(required - got, got - allowed) or (f"{got.total()} entries, not {self.size}" if got.total() != self.size else None)


class ExpectedSamples:
    def __init__(self, request: Request, query: s.Metric, entries: list[Entry]) -> None:
        self.request, self.query = request, query
        self.top = query if isinstance(query, s.Aggregate) and query.k else None
        evaluator = metrics.Evaluator(entries, request.instants()[0], request.end)
        self.samples = {at: evaluator.vector(self.top.inner if self.top else query, at) for at in request.instants()}
        self.size = sum(map(len, self.samples.values()))

    def fault(self, data: Any) -> str | None:
        kind = "matrix" if self.request.route == "query_range" else "scalar" if is_scalar(self.query) else "vector"
        if data["resultType"] != kind:
            return f"the result is a {data['resultType']}, not a {kind}"
        result = [{"metric": {}, "value": data["result"]}] if kind == "scalar" else data["result"]
        if len({label_set(it["metric"]) for it in result}) < len(result):
            return "a series is listed twice"
        got: dict[int, Samples] = {at: {} for at in self.samples}
        for series in result:
            points = series["values"] if kind == "matrix" else [series["value"]]
            times = [round(at * 1000) * 10**6 for at, _ in points]
            if not times or times != sorted(set(times) & got.keys()) or not all(isinstance(value, str) for _, value in points):
                return f"the series {series['metric']} has no points, or some out of order, off the steps or not in strings: {points[:SHOWN]}"
            for at, (_, value) in zip(times, points):
                got[at][label_set(series["metric"])] = float(value)
        return next((f"at {at}: {fault}" for at in got if (fault := self.fault_at(self.samples[at], got[at]))), None)

    def fault_at(self, expected: Samples, got: Samples) -> str | None:
        unmatched = lambda these, those: [it for it in these.items() if it[0] not in those or not close(it[1], those[it[0]])]
        if fault := difference([] if self.top else unmatched(expected, got), unmatched(got, expected)):
            return fault
        in_order = lambda samples, descending: [value for _, value in metrics.ranked(samples, descending)]
        if self.top:
            chosen = metrics.groups(got, self.top.grouping)
            for labels, group in metrics.groups(expected, self.top.grouping).items():
                best, taken = (in_order(it, self.top.function == "topk") for it in (group, chosen.get(labels, {})))
                if len(taken) != len(best[: self.top.k]) or not all(map(close, best, taken)):
                    return f"the group {labels} has {taken}, not {best[: self.top.k]}"
        elif self.request.route == "query" and isinstance(self.query, s.Aggregate) and self.query.function.startswith("sort"):
            if not all(map(close, got.values(), in_order(got, self.query.function == "sort_desc"))):
                return f"not sorted: {list(got.values())}"
        return None


class ExpectedNames:
    """Of `labels`, `label/{name}/values` and `series`."""

    def __init__(self, request: Request, entries: list[Entry]) -> None:
        self.route = request.route
        matchers = request.query.matchers if isinstance(request.query, s.Logs) else ()
        matching = [it for it in entries if pipeline.selected(matchers, it.labels)]
        self.required = self.names([it for it in matching if request.start <= it.time < request.end])
        # Stratum's interface calls the level a label, and Loki lists it nowhere.
        self.allowed = self.names(matching) | ({"detected_level"} if self.route == "labels" else set())
        self.size = len(self.required)

    def names(self, entries: list[Entry]) -> set[Any]:
        if self.route == "series":
            return {label_set(it.labels) for it in entries}
        if self.route == "labels":
            return {name for it in entries for name in it.labels}
        name = self.route.split("/")[1]
        return {it.labels[name] for it in entries if name in it.labels}

    def fault(self, data: Any) -> str | None:
        got = [label_set(it) if self.route == "series" else it for it in data or []]
        return "an item is listed twice" if len(set(got)) < len(got) else difference(self.required - set(got), set(got) - self.allowed)


def expect(request: Request, entries: list[Entry]) -> ExpectedLines | ExpectedSamples | ExpectedNames:
    """`entries` are as `streams.stored` gives them. Raises `Invalid` or `Unspecified` if there is no one answer."""
    if request.query is None or request.route not in ("query", "query_range"):
        return ExpectedNames(request, entries)
    if isinstance(request.query, s.Logs):
        return ExpectedLines(request, request.query, entries)
    return ExpectedSamples(request, request.query, entries)
