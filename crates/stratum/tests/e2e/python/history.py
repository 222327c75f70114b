"""Repeats a pool of everyday queries on three nodes, while the data changes and nodes fail, and holds each answer against DuckDB.

One writer makes every change, so the store goes through numbered versions: one for each write, purge and change of rules.
An answer is right if it is that of one version, from the last that was acknowledged when it was asked to the last that had
been begun when it came. A named snapshot has one version. So nothing rests on how long anything takes.
Only the answers that overlap a purge of their own table and tenant are not compared, since a purge is not atomic.

The seed decides the rows, the queries, the order of the events and which thresholds are shrunk, but not the interleaving.
The last line is a tally in JSON. Its `paths` count the sampled queries whose EXPLAIN ANALYZE had each counter above zero.
"""

import argparse
import collections
import copy
import itertools
import json
import random
import re
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pyarrow

import everyday_rows
from everyday import FAILURES_SHOWN, REQUEST_ROWS, as_otlp, nanos, rfc3339
from everyday_filters import Filters, attribute, column, equals, has_token
from everyday_rows import SECOND
from history_cluster import KEYS, Cluster, eventually
from history_queries import HOUR, MINUTE, pool

ASKERS = 4
WRITES_IN_A_PASS = 8
# Every rule keeps its rows for this long, and the first is always in force. Beside each are the rows that it matches, in DuckDB's SQL.
RETENTION = 2 * HOUR
RULES = [
    ({"query": "service:proxy"}, "service = 'proxy'"),
    ({"query": "level:debug"}, "level = 'DEBUG'"),
    ({"query": "service:svc-1*"}, "service LIKE 'svc-1%'"),
    ({"tenant": "b"}, "tenant = 'b'"),
]
# Expiry may go by the bucket's clock, which is read in whole seconds.
CLOCKS_DIFFER_MAX = 3 * SECOND
# A run in which no query took one of these says too little.
PATHS = ["standing_results", "summary_cells_used", "files_in_window", "row_groups_read", "files_opened_on_peers"]
SCHEMAS = {
    "logs": everyday_rows.SCHEMAS["logs"],
    "spans": pyarrow.schema([*everyday_rows.SCHEMAS["spans"], ("trace", pyarrow.int64()), ("span", pyarrow.int64()), ("level", pyarrow.string())]),
}

# `rules` are indexes into RULES, and `purged` is the tenant and the table of a purge.
Version = collections.namedtuple("Version", "rules purged")
Named = collections.namedtuple("Named", "snapshot version")


class History:
    def __init__(self, args, cluster):
        self.args, self.cluster, self.rng = args, cluster, random.Random(args.seed)
        self.versions, self.acknowledged, self.named = [Version((), None)], 0, []
        self.tally, self.paths, self.lock = collections.Counter(wrong=0), collections.Counter(), threading.Lock()
        self.began, self.ids, self.cutoffs = time.time_ns(), itertools.count(1), {}
        hour = (self.began - 3 * HOUR) // HOUR * HOUR
        self.dense_ranges = [(hour - 20 * SECOND, hour + 20 * SECOND), (self.began - 50 * SECOND, self.began)]
        # Rows at these moments expire during the run, with no change to the catalog. No others are near the cutoff.
        self.expiring = [self.began - RETENTION + step * 10 * SECOND for step in range(1, 19)]
        self.samples = everyday_rows.timeless(self.rng, 8000, 8000)
        for row in self.samples["logs"]:
            row["searched"] = everyday_rows.searched(row["body"])
        for row in itertools.chain(*self.samples.values()):
            if self.rng.random() < 0.4:
                row["service"] = f"svc-{int(60 * self.rng.random() ** 2)}"
        self.db = duckdb.connect(config={"threads": 1})
        for table, schema in SCHEMAS.items():
            self.db.from_arrow(schema.empty_table()).project("*, '' AS tenant, 0 AS written, NULL::INT AS purged").create(f"all_{table}")

    def rows(self, table, count, draw_time):
        rows = [row | {"time": draw_time()} for row in self.rng.choices(self.samples[table], k=count)]
        if table == "logs":
            # Some lie just on an edge of a period, or just before it.
            for row in rows[::50]:
                row["time"] -= (row["time"] % (10 * SECOND) + self.rng.randrange(2)) * (abs(row["time"] - self.expiring[0]) > 10 * MINUTE)
            return rows
        rows.sort(key=lambda row: row["time"])
        for at, row in enumerate(rows):
            joins = at % 4 and row["time"] - rows[at - 1]["time"] < SECOND
            row |= {"span": next(self.ids), "trace": rows[at - 1]["trace"] if joins else self.rng.getrandbits(62)}
        return rows

    def begin(self, rules=None, purged=None):
        self.versions.append(Version(self.versions[-1].rules if rules is None else rules, purged))
        return len(self.versions) - 1

    def write(self, key, table, rows):
        """The requests of the first load are sent together. Every later write is one request, and so atomic."""
        version = self.begin()
        arrow = pyarrow.Table.from_pylist(rows, SCHEMAS[table])  # noqa: F841 (DuckDB finds it by its name)
        self.db.execute(f"INSERT INTO all_{table} SELECT *, '{KEYS[key][0]}', {version}, NULL FROM arrow")

        def send(at):
            headers = {"Content-Type": "application/json", "Idempotency-Key": f"{version}-{at}", "Stratum-Parse": "off"}
            path = "/v1/logs" if table == "logs" else "/v1/traces"
            ack = self.cluster.call(key, "POST", path, headers, data=as_otlp(table, rows[at : at + REQUEST_ROWS]))
            assert not ack.get("partialSuccess"), ack

        with ThreadPoolExecutor(3) as senders:
            list(senders.map(send, range(0, len(rows), REQUEST_ROWS)))
        self.acknowledged = version

    def load(self):
        """Returns the rows that queries are drawn from. A day needs 100,000 rows for a summary."""
        rng, seen = self.rng, {}
        days = {bound // (24 * HOUR) for bounds in self.dense_ranges for bound in bounds}
        count = {1: 52_000, 2: 104_000}[len(days)] * (1 + (self.dense_ranges[0][1] % (24 * HOUR) < MINUTE))
        for table in SCHEMAS:
            for key, share in [("owner", 1), ("neighbour", 20)]:
                rows = [row for bounds in self.dense_ranges for row in self.rows(table, count // share, lambda: rng.randrange(*bounds))]
                rows += self.rows(table, 300, lambda: self.dense_ranges[0][0] - rng.randrange(30 * HOUR))
                # Spans of one time would tie in a search for traces, so each moment is 10 µs long.
                for moment in self.expiring:
                    first, *others = self.rows(table, 40, lambda: moment + rng.randrange(10_000))
                    rows += [first | {"service": "proxy"}, *others]
                self.write(key, table, rows)
                seen.setdefault(table, rows)
        return seen

    def write_some(self):
        rng, now = self.rng, time.time_ns()
        key, table = rng.choice(["owner"] * 5 + ["neighbour"]), rng.choice(list(SCHEMAS))
        live, ahead, late = (now - SECOND, now), (now, now + 30 * SECOND), (self.began - 20 * MINUTE, now)
        ranges = rng.choice([[live], [live], [live] * 8 + [ahead, late, self.dense_ranges[1]], [self.dense_ranges[1]]])
        rows = self.rows(table, rng.choice([3, 100, 1500]), lambda: rng.randrange(*rng.choice(ranges)))
        if key == "owner" and rng.random() < 0.3:
            # No rule matches these, so none is refused.
            old = self.rows(table, 100, lambda: rng.randrange(*self.dense_ranges[0]))
            rows += [row for row in old if row["service"] in ("cart", "ledger") and row.get("level") != "DEBUG"]
        self.write(key, table, rows)
        if rng.random() < 0.3:
            answer = self.cluster.call("owner", "POST", "/api/v1/sql", json={"sql": "SELECT time FROM logs LIMIT 1", "timeout_ms": 280_000})
            self.named.append(Named(answer["snapshot"], self.acknowledged))

    def change_rules(self):
        """With an odd seed the grace period is short, so rows are really dropped, and no rule is taken back."""
        rules = set(self.versions[-1].rules)
        unused = self.rng.choice(sorted({0, 1, 2, 3} - rules) or [0])
        rules = rules | {unused} if self.args.seed % 2 or len(rules) < 2 else {0, unused}
        self.set_rules(tuple(sorted(rules)))

    def set_rules(self, rules):
        version = self.begin(rules=rules)
        change = {"retention": "30d", "rules": [RULES[at][0] | {"retention": f"{RETENTION // HOUR}h"} for at in rules]}
        self.cluster.call("owner", "PUT", "/api/v1/retention", json=change)
        self.acknowledged = version

    def purge(self, table):
        own = has_token(self.rng.choice(["refused", "deadbeef"])) if table == "logs" else equals(column("name"), self.rng.choice(["out", "to"]))
        term = self.rng.choice([own, equals(attribute("code"), self.rng.choice(["404", "503"]))])
        start, version = self.rng.randrange(*self.dense_ranges[0]), self.begin(purged=("a", table))
        end = self.began + 24 * HOUR
        rows = f"purged IS NULL AND tenant = 'a' AND time >= {start} AND {term.reference}"
        self.count(rows_purged=self.db.execute(f"UPDATE all_{table} SET purged = {version} WHERE {rows}").fetchone()[0])
        request = {"query": term.search, "signal": table, "from": rfc3339(start), "to": rfc3339(end)}
        path = f"/api/v1/purges/{self.cluster.call('owner', 'POST', '/api/v1/purges', json=request)['id']}"
        eventually("the purge has removed its rows", lambda: self.cluster.call("owner", "GET", path)["state"] != "running")
        self.acknowledged = version

    def let_merges_run(self):
        """Summaries of late rows wait for a pause in the writes. No answer depends on whether they are made."""
        deadline = time.monotonic() + 8
        while self.cluster.call("owner", "GET", "/api/v1/status")["compaction_backlog"] and time.monotonic() < deadline:
            time.sleep(0.2)

    def show(self, db, table, key, version, rules, cutoff):
        """Makes `table` what that key may see of that version."""
        tenant, services = KEYS[key]
        tests = [f"tenant = '{tenant}' AND written <= {version} AND (purged IS NULL OR purged > {version})"]
        tests += [f"(time >= {cutoff} OR ({RULES[at][1]}) IS NOT TRUE)" for at in rules]
        tests += ["(" + " OR ".join(f"service GLOB '{it}'" for it in services) + ")"] if services else []
        db.execute(f"CREATE OR REPLACE TEMP VIEW {table} AS FROM all_{table} WHERE {' AND '.join(tests)}")

    def cutoff_of(self, snapshot):
        """A change of leader may delay expiry, so one plain read of each snapshot tells how far it has come. It is never early."""
        if snapshot not in self.cutoffs:
            start, end = self.expiring[0] - MINUTE, self.expiring[-1] + MINUTE
            sql = f"SELECT time FROM logs WHERE service = 'proxy' AND time >= '{rfc3339(start)}' AND time < '{rfc3339(end)}'"
            rows = self.cluster.call("owner", "POST", "/api/v1/sql", json={"sql": sql, "snapshot": snapshot, "timeout_ms": 280_000})["rows"]
            cutoff = min((nanos(row[0]) for row in rows), default=end) - SECOND
            expired = [moment for moment in self.expiring if moment < cutoff]
            assert all(moment < time.time_ns() - RETENTION + CLOCKS_DIFFER_MAX for moment in expired), f"snapshot {snapshot} lacks rows"
            self.cutoffs[snapshot] = expired[-1] + SECOND if expired else start
        return self.cutoffs[snapshot]

    def check(self, query, key, named, explains):
        first = named.version if named else self.acknowledged
        answer = query.ask(self.cluster, key, named and named.snapshot)
        last = len(self.versions) - 1
        if not named and any(it.purged == (KEYS[key][0], query.table) for it in self.versions[first + 1 : last + 1]):
            return self.count(during_a_purge=1)
        cutoff = self.cutoff_of(answer["snapshot"])
        states = dict.fromkeys((first if named else at, self.versions[at].rules) for at in range(first, last + 1))
        faults = []
        with self.db.cursor() as db:
            for version, rules in states:
                self.show(db, query.table, key, version, rules, cutoff)
                faults.append(query.fault(db, answer))
                if not faults[-1]:
                    break
        is_empty = not (answer.get("rows") or answer.get("total") or answer.get("values") or answer.get("data")) or answer.get("rows") in ([[0]], [[None]])
        self.count(compared=1, not_empty=not is_empty, named=bool(named), beside_a_change=not named and last > first, wrong=bool(faults[-1]))
        if faults[-1] and self.tally["wrong"] <= FAILURES_SHOWN:
            request = json.dumps(query.request, ensure_ascii=False)
            print(f"WRONG {query.view}, for {key}, at versions {first} to {last}: {request}\n    {faults[0]}", file=sys.stderr)
        if explains:
            self.count_paths(key, query.as_sql(answer))

    def count_paths(self, key, sql):
        plan = self.cluster.call(key, "POST", "/api/v1/sql", json={"sql": f"EXPLAIN ANALYZE {sql}", "timeout_ms": 280_000})
        counters = set(re.findall(r"(\w+)=[1-9]", json.dumps(plan["rows"])))
        with self.lock:
            self.paths.update(counters)
        return counters

    def count(self, **counts):
        with self.lock:
            self.tally.update({name: int(count) for name, count in counts.items()})

    def ask_all(self, queries, askers, rng):
        """Two askers send each request together. The second may have another key, or name a snapshot."""

        def ask(asking, key, share, explains):
            # The first to come fixes the bounds.
            query = copy.copy(asking.setdefault("now", asking["query"].at(self.began)))
            named = self.named[-6:]
            names = named and share < 0.3 and query.view != "traces"
            self.check(query, key, named[int(share * 1000) % len(named)] if names else None, explains and query.view != "traces")

        asked = []
        for query in rng.sample(queries, len(queries)):
            asking = {"query": query}
            asked.append(askers.submit(ask, asking, query.key, 1, rng.random() < 0.15))
            asked.append(askers.submit(ask, asking, rng.choice([query.key] * 4 + list(KEYS)), rng.random(), False))
        return asked

    def play(self):
        args, cluster, rng = self.args, self.cluster, random.Random(self.args.seed)
        cluster.start_stopped(args.first_binary or args.binary)
        queries = pool(rng, Filters(rng, self.began, [self.load()]), self.dense_ranges)
        for table in SCHEMAS:
            sql = f"SELECT count(*) FROM {table} WHERE host = 'host-0'"
            eventually("there are summaries", lambda: "summary_cells_used" in self.count_paths("owner", sql))
        self.paths.clear()
        if args.first_binary:
            cluster.kill(0, 1, 2)
            cluster.start_stopped(args.binary)
        self.set_rules((0,))
        events = {
            "writes": lambda: None,
            "upgrade": lambda: cluster.upgrade(args.binary),
            "rules": self.change_rules,
            "purge of logs": lambda: self.purge("logs"),
            "purge of spans": lambda: self.purge("spans"),
            "merges": self.let_merges_run,
            "death of the leader": lambda: cluster.kill(cluster.leader()),
            "death of a follower": lambda: cluster.kill((cluster.leader() + 1) % 3),
        }
        names = ["rules", "rules", "purge of logs", "purge of spans", "merges", "death of the leader", "death of a follower"] * args.laps
        names = ["writes", *["upgrade"] * bool(args.first_binary), *rng.sample(names, len(names)), "writes"]
        with ThreadPoolExecutor(ASKERS) as askers:
            for name in names:
                print(f"{(time.time_ns() - self.began) / SECOND:.0f} s, version {self.acknowledged}: {name}", file=sys.stderr)
                cluster.start_stopped(args.binary)
                asked = self.ask_all(queries, askers, rng)
                asked[len(asked) // 8].result()
                events[name]()
                if name.startswith("purge") or name == "merges":
                    # These take long, and the queries just after them matter most.
                    asked += self.ask_all(queries, askers, rng)
                # The same writes however slow the machine, spread among the queries that are left.
                left = [it for it in asked if not it.done()] or asked
                for step in range(WRITES_IN_A_PASS):
                    left[step * len(left) // WRITES_IN_A_PASS].result()
                    self.write_some()
                for it in asked:
                    it.result()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", help="the server; it shrinks its thresholds only if it was built with debug assertions")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--laps", type=int, default=1, help="how often each event happens")
    parser.add_argument("--first-binary", help="an earlier release, which writes and summarizes the first rows")
    parser.add_argument("--s3", help="the endpoint of `stratum-lab s3`; without it, the store is a folder")
    parser.add_argument("--keep", type=Path, help="a new folder in which the nodes' logs stay")
    parser.add_argument("--flag", action="append", default=[], help="for the nodes, such as slow-query=0s")
    args = parser.parse_args()
    flags = {"memory": "2GiB", "cache-size": "64MiB", "flush-interval": "50ms", "window-above": 0, "fan-out-above": "1KiB", "snapshot-lifetime": "1h"}
    flags |= {"grace": "3s" if args.seed % 2 else "24h"} | dict(it.split("=", 1) for it in args.flag)
    with tempfile.TemporaryDirectory(prefix="stratum-history-") as scratch:
        folder = args.keep or Path(scratch)
        folder.mkdir(exist_ok=True, parents=True)
        cluster = Cluster(folder, args.s3, [f"--{name}={value}" for name, value in flags.items()], args.seed)
        history = History(args, cluster)
        try:
            history.play()
        except BaseException:
            for log in folder.glob("*.log"):
                print(log.name, *log.read_text(errors="replace").splitlines()[-10:], sep="\n", file=sys.stderr)
            raise
        finally:
            cluster.kill(*cluster.processes)
    tally = history.tally
    report = json.dumps(tally | {"cutoffs": len(set(history.cutoffs.values())), "paths": dict(sorted(history.paths.items()))})
    assert tally["wrong"] == 0, report
    # Or the comparison would say little.
    assert tally["not_empty"] * 2 > tally["compared"] and tally["named"] and tally["rows_purged"], report
    assert all(history.paths[path] for path in PATHS), report
    print(report)


if __name__ == "__main__":
    main()
