"""Reduces a request that is answered wrongly, one step at a time, to a small one that still is."""

from collections.abc import Callable, Iterator
from dataclasses import replace

from . import syntax as s
from .compare import Request

MILLISECOND = 10**6


def simpler_logs(logs: s.Logs) -> Iterator[s.Logs]:
    for at, stage in enumerate(logs.stages):
        others: list[tuple[s.Stage, ...]] = [()]
        if isinstance(stage, s.LabelFilter) and isinstance(stage.predicate, s.Junction):
            others += [(s.LabelFilter(it),) for it in (stage.predicate.left, stage.predicate.right)]
        if isinstance(stage, s.LineFilter) and len(stage.alternatives) > 1:
            others += [(s.LineFilter(stage.op, (it,)),) for it in stage.alternatives]
        yield from (replace(logs, stages=logs.stages[:at] + it + logs.stages[at + 1 :]) for it in others)
    if len(logs.matchers) > 1:
        yield from (replace(logs, matchers=(it,)) for it in logs.matchers)


def simpler_metrics(query: s.Metric) -> Iterator[s.Metric]:
    match query:
        case s.Range():
            yield from (replace(query, logs=it) for it in simpler_logs(query.logs))
        case s.Aggregate() | s.LabelReplace():
            yield query.inner
            yield from (replace(query, inner=it) for it in simpler_metrics(query.inner))
        case s.Binary():
            yield from (query.left, query.right)
            yield from (replace(query, left=it) for it in simpler_metrics(query.left))
            yield from (replace(query, right=it) for it in simpler_metrics(query.right))


def simpler(request: Request) -> Iterator[Request]:
    query, start, end = request.query, request.start, request.end
    if isinstance(query, s.Range):
        yield replace(request, route="query_range", query=query.logs, start=request.instants()[0] - query.width, limit=5000)
    if isinstance(query, s.Logs):
        yield from (replace(request, query=it) for it in simpler_logs(query))
        if end - start > MILLISECOND:
            yield from (replace(request, end=(start + end) // 2), replace(request, start=(start + end) // 2))
    elif query:
        yield from (replace(request, query=it) for it in simpler_metrics(query))
        if len(instants := request.instants()) > 1:
            yield from (replace(request, end=instants[len(instants) // 2 - 1]), replace(request, start=instants[len(instants) // 2]))
    plain = replace(request, post=False, time_style="nanoseconds")
    yield from (it for it in (plain, replace(request, categorize=False)) if it != request)


def smallest(request: Request, is_wrong: Callable[[Request], bool]) -> Request:
    while smaller := next(filter(is_wrong, simpler(request)), None):
        request = smaller
    return request
