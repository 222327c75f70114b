"""Tests the reference evaluator against examples worked by hand, and the driver against a server with planted faults.

    logql_test.py
"""

import contextlib
import io
import json
import math
import random
import threading
import unittest
import urllib.parse
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from datetime import datetime
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import logql_fuzz
from logql import compare, metrics, pipeline, streams, syntax as s, values
from logql.parser import parse
from logql.random_queries import Queries
from logql.streams import Entry
from logql.values import SECOND, Invalid, Labels, Unspecified
from logql_public import filled_in

START = 1_800_000_000 * SECOND
SHOP = streams.stored(
    [
        Entry({"app": "shop"}, 0, '{"ms":10,"op":"buy"}'),
        Entry({"app": "shop"}, 30 * SECOND, '{"ms":20,"op":"buy"}'),
        Entry({"app": "shop"}, 60 * SECOND, '{"ms":50,"op":"säg"}'),
        Entry({"app": "shop"}, 61 * SECOND, "not json"),
        Entry({"app": "shop-db"}, 60 * SECOND, "ERROR disk"),
    ]
)


def added(stages: str, line: str, **metadata: str) -> Labels | None:
    """The labels that the stages give the line, or None if they drop it."""
    query = parse('{app="a"} ' + stages)
    assert isinstance(query, s.Logs)
    rows = pipeline.run(query, [Entry({"app": "a"}, 0, line, metadata)])
    return {name: value for name, value in rows[0].parsed.items() if name != pipeline.DETAILS} if rows else None


def at(seconds: int, text: str) -> dict[str, float]:
    query = parse(text)
    assert not isinstance(query, s.Logs)
    samples = metrics.Evaluator(SHOP, seconds * SECOND, seconds * SECOND).vector(query, seconds * SECOND)
    return {",".join(value for _, value in labels): value for labels, value in samples.items()}


class Examples(unittest.TestCase):
    def test_stages(self) -> None:
        cases: list[tuple[str, str, Labels | None]] = [
            ('|= "auth"', "unauthorized", {}),
            ('|= "Auth"', "unauthorized", None),
            ('|= "x" or "b"', "abc", {}),
            ('!= "x" or "b"', "abc", None),
            (r"|~ `^\w+$`", "größe", None),
            ('|~ "(?i)é"', "É", {}),
            ("| json", '{"a":{"b-c":1.50},"d":[1],"e":null,"app":"x","f":1,"f":2}', {"a_b_c": "1.50", "app_extracted": "x", "f": "1"}),
            ('| json x="d[1]", d, y="no"', '{"d":[1, "z"]}', {"x": "z", "d": '[1, "z"]', "y": ""}),
            ("| json", "plain", {"__error__": "JSONParserErr"}),
            ("| json", r'{"a":"\x22","b":009,"c":[NaN],"d":1,} more', {"a": "", "b": "009", "d": "1"}),
            ("| json", '{"a":1,"b":{"c":2', {"a": "1", "__error__": "JSONParserErr"}),
            ('| json c="b.c"', '{"a":NaN,"b":{"c":2', {"c": "2"}),
            ('| json | a=~".*b.*" | a!~"a.*b.*"', '{"a":"a\\nb"}', {"a": "a\nb"}),
            ("| logfmt a_b", "a.b=1 a-b=2", {"a_b": "2"}),
            ('| logfmt | a="1", b="1" or c="1"', "c=1", None),
            ("| logfmt", 'a="x y" b= c d=e=f 9=z', {"a": "x y", "_9": "z"}),
            ("| logfmt --strict", "a=1 =2 b=3", {"a": "1", "__error__": "LogfmtParserErr"}),
            ('| pattern "<a> to <b>;<c>"', "x to y to z", {"a": "x", "b": "y to z"}),
            ('| pattern "to <b>"', "x to y", {}),
            ("| logfmt | t > 1m and n <= 1KiB", "t=61s n=1kB", {"t": "61s", "n": "1kB"}),
            ("| logfmt | n > 1", "m=2", None),
            ("| logfmt | n > 1", "n=x", {"n": "x", "__error__": "LabelFilterErr"}),
            ('| logfmt | a="1" or b="1" and c="1"', "a=1", {"a": "1"}),
            ('| logfmt | label_format b=a | label_format c="{{.b}}{{.a}}!"', "a=1", {"b": "1", "c": "1!"}),
            ('| logfmt | line_format "{{.a}}" |= "b"', "a=1 b=2", None),
            ('| logfmt | keep a, b="3"', "a=1 b=2", {"a": "1"}),
        ]
        for stages, line, labels in cases:
            with self.subTest(stages):
                self.assertEqual(added(stages, line), labels)
        self.assertEqual(added('| logfmt | pod="m"', "pod=p", pod="m"), {"pod_extracted": "p"})

    def test_metrics(self) -> None:
        shop = '{app="shop"} | json | __error__=""'
        cases: list[tuple[int, str, dict[str, float]]] = [
            (60, 'sum(count_over_time({app=~"shop"}[1m]))', {"": 2}),
            (60, 'count_over_time({app="shop-db"}[1m])', {"shop-db,error,shop-db": 1}),
            (120, 'sum(count_over_time({app="shop-db"}[1m]))', {}),
            (120, 'sum(count_over_time({app="shop-db"}[1m])) or vector(0)', {"": 0}),
            (120, 'absent_over_time({app="shop-db", a=~".*"}[1m])', {"shop-db": 1}),
            (60, 'sum(bytes_rate({app="shop"}[10s]))', {"": 2.1}),
            (61, 'sum(count_over_time({app="shop"} | json [2m]))', {"": 4}),
            (61, f"sum by (op) (sum_over_time({shop} | unwrap ms [2m]))", {"buy": 30, "säg": 50}),
            (61, f"quantile_over_time(0.75, {shop} | unwrap ms [2m]) by ()", {"": 35}),
            (61, f"topk(1, sum(count_over_time({shop} [2m])) by (op))", {"buy": 2}),
            (61, f"1 < sum by (op) (count_over_time({shop} [2m]))", {"buy": 2}),
            (61, f'sum by (op) (count_over_time({shop} [2m])) / on() group_left sum(count_over_time({{app="shop"}}[2m]))', {"buy": 0.5, "säg": 0.25}),
            (60, '2 == sum(count_over_time({app="shop"}[1m]))', {"": 2}),
            (0, "vector(1) + 2 * 2 ^ 3 ^ 0", {"": 5}),
        ]
        for seconds, query, samples in cases:
            with self.subTest(query):
                self.assertEqual(at(seconds, query), samples)
        self.assertTrue(math.isnan(at(0, "vector(1) / 0")[""]))
        self.assertRaises(Invalid, at, 61, 'sum by (op) (count_over_time({app="shop"} | json [2m]))')

    def test_what_is_not_logql(self) -> None:
        for query in ['{a=~".*"}', '{a="b"} |~ "("', r'{a="b"} |= "\d"', 'sum({a="b"})', 'sum_over_time({a="b"}[1m])', '{a="b"} | pattern "<_>"']:
            with self.subTest(query):
                self.assertRaises(Invalid, parse, query)

    def test_a_random_query_parses_to_its_own_tree(self) -> None:
        queries = Queries(random.Random(0), START)
        for query in filter(None, (queries.request().query for _ in range(2000))):
            self.assertEqual(parse(str(query)), query)

    def test_variables(self) -> None:
        query = 'rate({$name=~"$value"} | a > ${least} | b=${c:doublequote} $more [$__auto])'
        self.assertEqual(filled_in(query), 'rate({app=~"api"} | a > 1 | b="api"  [1m])')


def reply(request: compare.Request, entries: list[Entry]) -> Any:
    """The evaluator's answer, in Loki's encoding."""
    expected = compare.expect(request, entries)
    if isinstance(expected, compare.ExpectedNames):
        return [dict(it) if request.route == "series" else it for it in expected.required]
    series: dict[values.LabelSet, list[Any]] = {}
    if isinstance(expected, compare.ExpectedLines):
        for time, line, stream, metadata, parsed in expected.lines[: expected.size]:
            categories = [{"structuredMetadata": dict(metadata), "parsed": dict(parsed)}] * request.categorize
            series.setdefault(stream, []).append([str(time), line, *categories])
        result = [{"stream": dict(labels), "values": it} for labels, it in series.items()]
        return {"resultType": "streams", "encodingFlags": ["categorize-labels"] * request.categorize, "result": result}
    for time, samples in expected.samples.items():
        if top := expected.top:
            groups = metrics.groups(samples, top.grouping).values()
            samples = dict(it for group in groups for it in metrics.ranked(group, top.function == "topk")[: top.k])
        for labels, value in samples.items():
            series.setdefault(labels, []).append([time / SECOND, str(value)])
    if request.route == "query":
        return {"resultType": "vector", "result": [{"metric": dict(labels), "value": it[0]} for labels, it in series.items()]}
    return {"resultType": "matrix", "result": [{"metric": dict(labels), "values": it} for labels, it in series.items()]}


def nanos(text: str) -> int:
    if text.isdigit():
        return int(text) * (SECOND if len(text) <= 10 else 1)
    return int(datetime.fromisoformat(text[:19] + "Z").timestamp()) * SECOND + int(text[20:29])


@contextlib.contextmanager
def server(misstore: Callable[[Entry], Entry] = lambda it: it, refuses: str | None = None) -> Iterator[str]:
    """Serves the evaluator's answers about what `misstore` makes of the entries, and refuses queries that have a word."""
    entries: list[Entry] = []

    class Handler(BaseHTTPRequestHandler):
        def answer(self) -> tuple[int, str]:
            route, _, form = self.path.removeprefix("/loki/api/v1/").partition("?")
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
            if route == "push":
                pushed = [Entry(it["stream"], int(time), *rest) for it in json.loads(body)["streams"] for time, *rest in it["values"]]
                entries.extend(map(misstore, streams.stored(pushed)))
                return 204, ""
            given = dict(urllib.parse.parse_qsl(form or body))
            text, step, end = given.get("query") or given.get("match[]"), given.get("step", "1"), nanos(given.get("end") or given["time"])
            if refuses and refuses in (text or ""):
                return 400, f"{refuses} is not supported"
            request = compare.Request(
                route,
                parse(text) if text else None,
                nanos(given.get("start", str(end))),
                end,
                values.duration(step) or int(float(step) * SECOND),
                int(given.get("limit", 100)),
                given.get("direction"),
                "X-Loki-Response-Encoding-Flags" in self.headers,
            )
            return 200, json.dumps({"status": "success", "data": reply(request, entries)})

        def do_GET(self) -> None:
            try:
                status, text = self.answer()
            except (Invalid, Unspecified) as error:
                status, text = 400, str(error)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(text.encode())

        do_POST = do_GET

        def log_message(self, *_: Any) -> None:
            pass

    with HTTPServer(("127.0.0.1", 0), Handler) as http:
        threading.Thread(target=http.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{http.server_port}"
        finally:
            http.shutdown()


class Driver(unittest.TestCase):
    def tally(self, **faults: Any) -> Counter[str]:
        with server(**faults) as url, contextlib.redirect_stdout(io.StringIO()):
            return logql_fuzz.run(url, 0, 150, 450, START)

    def test_right_answers_pass_and_refusals_are_counted_apart(self) -> None:
        tally = self.tally(refuses="topk")
        self.assertEqual(tally["wrong"], 0)
        self.assertGreater(tally["refused"], 0)
        self.assertGreater(tally["not_empty"] * 2, tally["requests"])

    def test_planted_faults_are_found(self) -> None:
        faults: dict[str, Callable[[Entry], Entry]] = {
            "times are rounded to microseconds": lambda it: replace(it, time=it.time // 1000 * 1000),
            "lines are trimmed": lambda it: replace(it, line=it.line.strip()),
            "metadata become labels": lambda it: replace(it, labels=it.metadata | it.labels, metadata={}),
        }
        for name, fault in faults.items():
            with self.subTest(name):
                self.assertGreater(self.tally(misstore=fault)["wrong"], 0)

    def test_a_tie_may_go_either_way_but_no_other(self) -> None:
        query = parse('topk(1, sum by (app) (count_over_time({app=~".+"}[1m])))')

        def passes(seconds: int, **counts: int) -> bool:
            result = [{"metric": {"app": app.replace("_", "-")}, "value": [seconds, str(count)]} for app, count in counts.items()]
            expected = compare.expect(compare.Request("query", query, 0, seconds * SECOND), SHOP[:4])
            return not expected.fault({"resultType": "vector", "result": result})

        self.assertEqual([passes(95, shop=1), passes(95, shop_db=1), passes(95, shop=1, shop_db=1), passes(95)], [True, True, False, False])
        self.assertEqual([passes(60, shop=2), passes(60, shop_db=1)], [True, False])


if __name__ == "__main__":
    unittest.main()
