"""Evaluates a metric query at one instant after another."""

import math
import operator
import re
from collections.abc import Callable
from dataclasses import replace

from . import pipeline, syntax as s
from .parser import SET_OPERATORS
from .pipeline import ANY_DETAILS, COMPARE, DETAILS, ERROR, Row
from .streams import Entry
from .values import SECOND, Invalid, LabelSet, Unspecified, label_set, regex

Samples = dict[LabelSet, float]
ALL_IN_ONE = s.Grouping("by", ())
ADDITIVE = ("count_over_time", "rate", "bytes_over_time", "bytes_rate", "sum_over_time")


def close(left: float, right: float) -> bool:
    """Sums may be taken in any order."""
    return math.isclose(left, right, rel_tol=1e-9, abs_tol=1e-9) or math.isnan(left) and math.isnan(right)


def total(numbers: list[float]) -> float:
    return math.fsum(numbers) if all(abs(it) < 1e300 for it in numbers) else sum(numbers)


def variance(numbers: list[float]) -> float:
    mean = total(numbers) / len(numbers)
    return sum((it - mean) * (it - mean) for it in numbers) / len(numbers)


def quantile(share: float, numbers: list[float]) -> float:
    if not 0 <= share <= 1:
        return math.copysign(math.inf, share)
    ordered, rank = sorted(numbers), share * (len(numbers) - 1)
    return ordered[math.floor(rank)] * (1 - rank % 1) + ordered[math.ceil(rank)] * (rank % 1)


def power(base: float, exponent: float) -> float:
    try:
        return math.pow(base, exponent)
    except OverflowError:
        return -math.inf if base < 0 and exponent % 2 == 1 else math.inf
    except ValueError:
        return math.nan if base else math.inf


REDUCE: dict[str, Callable[[list[float]], float]] = {
    "sum": total,
    "count": len,
    "avg": lambda numbers: total(numbers) / len(numbers),
    "min": lambda numbers: min((it for it in numbers if not math.isnan(it)), default=math.nan),
    "max": lambda numbers: max((it for it in numbers if not math.isnan(it)), default=math.nan),
    "stdvar": variance,
    "stddev": lambda numbers: math.sqrt(variance(numbers)),
}
ARITHMETIC: dict[str, Callable[[float, float], float]] = {
    "+": operator.add,
    "-": operator.sub,
    "*": operator.mul,
    "/": lambda left, right: left / right if right else math.nan,
    "%": lambda left, right: math.fmod(left, right) if right and math.isfinite(left) else math.nan,
    "^": power,
}


def project(labels: LabelSet, grouping: s.Grouping | None) -> LabelSet:
    return tuple(it for it in labels if not grouping or grouping.keeps(it[0]))


def groups(samples: Samples, grouping: s.Grouping | None) -> dict[LabelSet, Samples]:
    grouped: dict[LabelSet, Samples] = {}
    for labels, value in samples.items():
        grouped.setdefault(project(labels, grouping or ALL_IN_ONE), {})[labels] = value
    return grouped


def ranked(samples: Samples, descending: bool) -> list[tuple[LabelSet, float]]:
    return sorted(samples.items(), key=lambda it: (math.isnan(it[1]), -it[1] if descending else it[1]))


def asks_for_errors(predicate: s.Predicate) -> bool:
    if isinstance(predicate, s.Junction):
        return asks_for_errors(predicate.left) or asks_for_errors(predicate.right)
    if not isinstance(predicate, s.Matcher) or predicate.name != ERROR:
        return False
    return any(predicate.matches(f"{it}Err") for it in ["JSONParser", "LogfmtParser", "LabelFilter", "SampleExtraction"])


def without_idle_formats(query: s.Range) -> s.Logs:
    """Loki leaves out a `line_format` whose line nothing reads."""
    stages = query.logs.stages
    readers = [at for at, it in enumerate(stages) if isinstance(it, s.LineFilter | s.Fields | s.Captures | s.LabelFormat)]
    idle = lambda at, it: isinstance(it, s.LineFormat) and at > max(readers, default=-1) and not query.function.startswith("bytes")
    return replace(query.logs, stages=tuple(it for at, it in enumerate(stages) if not idle(at, it)))


def takes_grouping(function: str, inner: s.Range, grouping: s.Grouping) -> bool:
    """Whether Loki hands an aggregation's grouping to its range."""
    is_unwrapped = grouping.kind == "by" and any(isinstance(it, s.Unwrap) and it.name in grouping.names for it in inner.logs.stages)
    is_extreme = function in ("min", "max") and inner.function == f"{function}_over_time" and not inner.grouping
    return function == "sum" and inner.function in ADDITIVE or is_extreme and not is_unwrapped


class Evaluator:
    """For instants from `start` to `end`."""

    def __init__(self, entries: list[Entry], start: int, end: int) -> None:
        self.entries, self.start, self.end = entries, start, end
        self.rows: dict[tuple[s.Range, s.Grouping | None], list[Row]] = {}

    def at(self, query: s.Metric, time: int) -> Samples | float:
        match query:
            case s.Scalar(value):
                return value
            case s.Vector(value):
                return {(): value}
            case s.Range("absent_over_time"):
                return self.range(query, time, ALL_IN_ONE)
            case s.Range():
                return self.range(query, time)
            case s.Aggregate():
                return self.aggregate(query, time)
            case s.Binary():
                return binary(query, self.at(query.left, time), self.at(query.right, time))
            case s.LabelReplace():
                return label_replace(query, self.vector(query.inner, time))

    def vector(self, query: s.Metric, time: int) -> Samples:
        samples = self.at(query, time)
        return samples if isinstance(samples, dict) else {(): samples}

    def range(self, query: s.Range, time: int, summed: s.Grouping | None = None) -> Samples:
        grouping = query.grouping or summed
        if (query, grouping) not in self.rows:
            reached = (it for it in self.entries if self.start - query.width < it.time + query.offset <= self.end)
            by = grouping.names if grouping and grouping.kind == "by" else None
            self.rows[query, grouping] = pipeline.run(without_idle_formats(query), reached, by)
        rows = [it for it in self.rows[query, grouping] if time - query.width < it.time + query.offset <= time]
        stages = query.logs.stages
        if not any(isinstance(it, s.LabelFilter) and asks_for_errors(it.predicate) for it in stages):
            if errors := [it.parsed[ERROR] for it in rows if ERROR in it.parsed]:
                raise Invalid(f"a sample has the error {errors[0]}")
        if query.function == "absent_over_time":
            names = [it.name for it in query.logs.matchers]
            known = {it.name: it.value for it in query.logs.matchers if it.op == "=" and names.count(it.name) == 1}
            return {} if rows else {label_set(known): 1.0}
        unwrapped = next((it.name for it in stages if isinstance(it, s.Unwrap)), None)
        named = grouping and grouping.kind == "by" and grouping.names
        series: dict[LabelSet, list[Row]] = {}
        for row in rows:
            labels = {name: value for name, value in row.labels().items() if name != unwrapped or named}
            if ERROR not in labels and (unwrapped or grouping not in (None, s.Grouping("without", ()))):
                labels.pop(DETAILS, None)
            kept = {name: value for name, value in labels.items() if name in (ERROR, DETAILS)}
            if kept.get(DETAILS) == ANY_DETAILS and not (summed and not summed.keeps(DETAILS)):
                raise Unspecified("series that the wording of errors tells apart")
            series.setdefault(label_set(dict(project(label_set(labels), query.grouping)) | kept), []).append(row)
        return {labels: over_time(query, it, unwrapped is not None) for labels, it in series.items()}

    def aggregate(self, query: s.Aggregate, time: int) -> Samples:
        inner, grouping = query.inner, query.grouping or ALL_IN_ONE
        if isinstance(inner, s.Range) and takes_grouping(query.function, inner, grouping):
            samples = self.range(inner, time, grouping)
        else:
            samples = self.vector(inner, time)
        if query.function.startswith("sort"):
            return dict(ranked(samples, query.function == "sort_desc"))
        if query.k is None:
            return {labels: float(REDUCE[query.function](list(it.values()))) for labels, it in groups(samples, grouping).items()}
        chosen: Samples = {}
        for group in groups(samples, grouping).values():
            order = ranked(group, query.function == "topk")
            if len(order) > query.k and close(order[query.k - 1][1], order[query.k][1]):
                raise Unspecified("a tie for the last place of topk or bottomk")
            chosen |= order[: query.k]
        return chosen


def over_time(query: s.Range, rows: list[Row], unwrapped: bool) -> float:
    name, numbers = query.function.removesuffix("_over_time"), [it.unwrapped for it in rows]
    if name in ("first", "last"):
        edge = (min if name == "first" else max)(it.time for it in rows)
        if len(candidates := {it.unwrapped for it in rows if it.time == edge}) > 1:
            raise Unspecified("the first or last of samples with one timestamp")
        return candidates.pop()
    if query.parameter is not None:
        return quantile(query.parameter, numbers)
    if name in REDUCE:
        return float(REDUCE[name](numbers))
    amount = sum(len(it.line.encode()) for it in rows) if name.startswith("bytes") else total(numbers) if unwrapped else len(rows)
    return amount / (query.width / SECOND if name.endswith("rate") else 1)


def combine(query: s.Binary, left: float, right: float, kept: float) -> float | None:
    """A comparison that filters gives `kept` or nothing."""
    if query.op in ARITHMETIC:
        return ARITHMETIC[query.op](left, right)
    if close(left, right) and math.isfinite(left) and not (left == right and left * 1024 % 1 == 0):
        raise Unspecified("a comparison that rounding decides")
    holds = COMPARE[query.op](left, right)
    return float(holds) if query.as_bool else kept if holds else None


def binary(query: s.Binary, left: Samples | float, right: Samples | float) -> Samples | float:
    if isinstance(left, dict):
        if isinstance(right, dict):
            return join(query, left, right)
        results = {labels: combine(query, value, right, value) for labels, value in left.items()}
    elif isinstance(right, dict):
        results = {labels: combine(query, left, value, value) for labels, value in right.items()}
    else:
        return combine(query, left, right, 1.0) or 0.0
    return {labels: value for labels, value in results.items() if value is not None}


def join(query: s.Binary, left: Samples, right: Samples) -> Samples:
    key = lambda labels: tuple(it for it in project(labels, query.matching) if it[1])
    if query.op == "or":
        taken = set(map(key, left))
        return left | {labels: value for labels, value in right.items() if key(labels) not in taken}
    if query.op in SET_OPERATORS:
        taken = set(map(key, right))
        return {labels: value for labels, value in left.items() if (key(labels) in taken) == (query.op == "and")}
    swapped = query.group is not None and query.group.kind == "group_right"
    many, one = (right, left) if swapped else (left, right)
    partners = {key(labels): labels for labels in one}
    if len(partners) < len(one):
        raise Invalid("several series on the side that must have one")
    joined: dict[LabelSet, float | None] = {}
    for labels, value in many.items():
        if (partner := partners.get(key(labels))) is None:
            continue
        if query.group:
            names = query.group.names
            result = label_set({n: v for n, v in labels if n not in names and v} | {n: v for n, v in partner if n in names and v})
        else:
            result = key(labels)
        if result in joined:
            raise Invalid("several matches give one series")
        operands = (one[partner], value) if swapped else (value, one[partner])
        joined[result] = combine(query, *operands, operands[0])
    return {labels: value for labels, value in joined.items() if value is not None}


def label_replace(query: s.LabelReplace, samples: Samples) -> Samples:
    replaced: Samples = {}
    for old, value in samples.items():
        labels = dict(old)
        if match := regex(query.pattern).fullmatch(labels.get(query.source, "")):
            captures = {str(at): it for at, it in enumerate([match[0], *match.groups("")])} | match.groupdict("")
            labels.pop(query.name, None)
            if text := re.sub(r"\$(?:\{(\w+)\}|(\w+))", lambda it: captures.get(it[1] or it[2], ""), query.replacement):
                labels[query.name] = text
        if label_set(labels) in replaced:
            raise Unspecified("label_replace makes two series alike")
        replaced[label_set(labels)] = value
    return replaced
