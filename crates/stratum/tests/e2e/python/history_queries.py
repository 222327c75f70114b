"""The queries that history.py repeats: those of everyday.py over moving ranges, and panels and traces beside them."""

import collections
import copy
import time

from everyday import Query, nanos, rfc3339
from everyday_filters import Written, column, equals, joined, negated
from everyday_rows import SECOND

MINUTE, HOUR = 60 * SECOND, 3600 * SECOND
VIEWS = {
    "logs": ["groups", "histogram", "newest", "panel", "values", "groups", "histogram", "newest"],
    "spans": ["percentile", "slowest", "traces", "groups", "slowest", "newest", "percentile", "traces", "histogram", "trace"],
}


class Repeated(Query):
    """Its range either slides with the clock or stands still, and has whole periods or odd microseconds as bounds."""

    def __init__(self, rng, filters, table, view, dense_ranges):
        super().__init__(rng, filters, table)
        self.view, self.row = view, rng.choice(filters.waves[0][table])
        term, service = filters.term(table, self.row), equals(column("service"), self.row["service"])
        everything = Written("", "TRUE", "TRUE")
        self.filter = rng.choice([everything, term, term, negated(term), service, joined("AND", [term, service]), self.filter])
        self.key = rng.choice(["owner"] * 4 + ["limited", "neighbour"])
        self.period = rng.choice([1000, 1000, 10 * SECOND]) if view != "traces" else 1000
        self.limit = rng.choice([1, 20, 100])
        # One bound of most ranges cuts through dense rows, and moves on through them if it slides.
        self.start = rng.randrange(*rng.choice(dense_ranges)) if rng.random() < 0.8 else dense_ranges[0][0] - 30 * HOUR
        self.end = rng.choice([None, None, None, rng.randrange(max(self.start, dense_ranges[1][0]), dense_ranges[1][1])])
        self.ahead, self.slides = rng.choice([0, 0, MINUTE]), rng.random() < 0.6

    def at(self, began):
        """As it is asked now, in a run that `began` then."""
        query, now = copy.copy(self), time.time_ns()
        # The old edge moves slower than the clock, to stay among the rows.
        start = self.start + (now - began) // 8 * (self.slides and not self.end)
        query.window = start // self.period * self.period, ((self.end or now + self.ahead) // self.period + 1) * self.period
        return query

    def route_and_request(self):
        start, end = self.window
        match self.view:
            case "panel":
                search = {"query": f"{self.filter.search} | stats count() by service", "from": rfc3339(start), "to": rfc3339(end)}
                return "search/table", search | {"round": self.round}
            case "trace":
                return "sql", {"sql": f"SELECT time, service FROM spans WHERE trace_id = '{self.row['trace']:032x}'"}
        return super().route_and_request()

    def ask(self, cluster, key, snapshot):
        if self.view == "traces":
            self.request = {"service": self.row["service"], "operation": self.row["name"], "limit": self.limit}
            self.request |= {"start": self.window[0] // 1000, "end": self.window[1] // 1000}
            return cluster.call(key, "GET", "/api/traces", params=self.request)
        route, self.request = self.route_and_request()
        self.request |= {"timeout_ms": 280_000} | ({"snapshot": snapshot} if snapshot else {})
        answer = cluster.call(key, "POST", f"/api/v1/{route}", {"Accept": "application/x-ndjson"} if self.in_lines else {}, json=self.request)
        assert snapshot in (None, answer["snapshot"]), self.request
        return answer

    def fault(self, db, answer):
        start, end = (nanos(answer["from"]), nanos(answer["to"])) if "from" in answer else self.window
        widening = max(10 * SECOND, (self.window[1] - self.window[0]) // 60) * self.round
        shortening = 55 * SECOND * bool(answer.get("ends_early"))
        if not (0 <= self.window[0] - start <= widening and -shortening <= end - self.window[1] <= widening):
            return f"has the bounds {answer['from']} and {answer['to']}"
        match self.view:
            case "panel":
                got = map(tuple, answer["rows"])
                sql = f"SELECT service, count(*) FROM {self.table} WHERE time >= {start} AND time < {end} AND {self.filter.reference} GROUP BY 1"
            case "trace":
                got, sql = [(nanos(row[0]), row[1]) for row in answer["rows"]], f"SELECT time, service FROM spans WHERE trace = {self.row['trace']}"
            case "traces":
                got = [(int(trace["traceID"], 16), int(span["spanID"], 16)) for trace in answer["data"] for span in trace["spans"]]
                matches = f"service = '{self.row['service']}' AND name = '{self.row['name']}' AND time >= {start} AND time < {end + 1000}"
                newest = f"SELECT trace FROM spans WHERE {matches} GROUP BY 1 ORDER BY max(time) DESC LIMIT {self.limit}"
                sql = f"SELECT trace, span FROM spans WHERE trace IN ({newest})"
            case _:
                return super().fault(db, answer)
        got, expected = collections.Counter(got), collections.Counter(db.execute(sql).fetchall())
        return got != expected and f"has {list(got - expected)[:3]} and lacks {list(expected - got)[:3]}"


def pool(rng, filters, dense_ranges):
    return [Repeated(rng, filters, table, view, dense_ranges) for table, views in VIEWS.items() for view in views * 2]
