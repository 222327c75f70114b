"""Puts random queries to Stratum and to a PostgreSQL of its own, as `differential` does to DuckDB.

    postgres_random.py URL FIRST_SEED COUNT

These also have intervals, dates, time zones, decimals and lists, and floats that are equal with other bits. So each of those meets
every kind of join, group, set operation, window and subquery.
"""

import re
import subprocess
import sys
import time

import differential
import postgres
import random_sql
from random_sql import BOOL, FLOAT, INT, TEXT, TIME, Column, node

INTERVAL, DATE, DECIMAL, LIST = "INTERVAL", "DATE", "NUMERIC(20, 2)", "BIGINT[]"
LITERALS = {
    INTERVAL: [f"INTERVAL '{it}'" for it in ("1 month", "30 days", "720 hours", "1 day", "24 hours", "25 hours", "1 day -1 hour", "1 hour", "1 minute", "0", "-1 day")],
    DECIMAL: [f"CAST('{it}' AS {DECIMAL})" for it in (0, 0.5, 1, 2.5, -1.5, 0.07, 17)],
    FLOAT: [f"CAST('{it}' AS DOUBLE)" for it in (0, "-0", 0.5, 1, 2.5, -1.5, "NaN", "Infinity")] + ["(- CAST('NaN' AS DOUBLE))"],
    LIST: [f"CAST(ARRAY[{it}] AS {LIST})" for it in ("1", "1, 2", "1, NULL", "2, 1, 2", "NULL, 1", "9")],
}  # fmt: skip
# Beside the letters of `random_sql`: V for an interval, Y for a date, N for a decimal and L for a list. Of equal intervals a group may
# show any, so none is added to a time or written as text. Nor is a float, since zeros differ in that way too.
MORE_FORMS = {
    INT: ["CAST({N} AS BIGINT)", "CAST({Y} - {Y} AS BIGINT)", "CAST(cardinality({L}) AS BIGINT)", "(({L})[1])", "CAST(extract(hour FROM {D} AT TIME ZONE 'Asia/Kolkata') AS BIGINT)"],
    TEXT: ["CAST({Y} AS VARCHAR)", "to_char({D}, 'HH24:MI')", "array_to_string({L}, ',')"],
    BOOL: ["({V} < {V})", "({V} = {V})", "({D} - {D} >= {V})", "({N} = {I})", "({N} < {F})", "({Y} < {D})", "({I} = ANY(CAST({L} AS BIGINT[])))", "({L} < {L})"],
    FLOAT: ["CAST({N} AS DOUBLE)", "({F} - {F})", "greatest({F}, {F})", "CAST(extract(epoch FROM {D} - {D}) AS DOUBLE)"],
    TIME: ["CAST({D} AT TIME ZONE 'Asia/Tokyo' AS TIMESTAMP)", "CAST({Y} AS TIMESTAMP)", "({Y} + INTERVAL '61 minutes')", "({D} + {I} * INTERVAL '1 second')", "date_trunc('day', {D})"],
    INTERVAL: ["CAST({D} - {D} AS INTERVAL)", "({V} + {V})", "({V} - {V})", "(- {V})", "({I} * INTERVAL '1 day')", "({I} * INTERVAL '24 hours')", "({I} * INTERVAL '1 month')",
               "({I} * INTERVAL '30 days')", "greatest({V}, {V})", "least({V}, {V})"],
    DATE: ["CAST({D} AS DATE)", "CAST({D} AT TIME ZONE 'America/Noronha' AS DATE)", "({Y} + 1)", "least({Y}, {Y})"],
    DECIMAL: [f"CAST({it} AS {DECIMAL})" for it in ("{I}", "{N} + {N}", "{N} * {N}", "{N} / 3", "{I} * 0.5", "round({N}, 1)", "- {N}")],
    LIST: [f"CAST({it} AS {LIST})" for it in ("ARRAY[{I}]", "ARRAY[{I}, {I}]", "array_remove({L}, {I})", "greatest({L}, {L})")],
}  # fmt: skip
SECONDS = {"year": 360 * 86400, "mon": 30 * 86400, "day": 86400, "hour": 3600, "min": 60, "sec": 1}


class Generator(random_sql.Generator):
    # It has no TRY_CAST, and no integer for NaN.
    forms = {type: [it for it in random_sql.FORMS.get(type, []) if not re.match(r".*TRY_CAST|CAST\(floor", it)] + more for type, more in MORE_FORMS.items()}
    operands = random_sql.OPERANDS | {"V": INTERVAL, "Y": DATE, "N": DECIMAL, "L": LIST}
    subject_types = [INT, TEXT, FLOAT, FLOAT, TIME, INTERVAL, INTERVAL, DATE, DECIMAL, LIST]
    joins = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
    aggregates = random_sql.Generator.aggregates | {FLOAT: ["sum(@)"], DECIMAL: ["sum(@)", "sum(DISTINCT @)"], BOOL: ["bool_and(@)", "bool_or(@)"] * 20}

    def __init__(self, seed, times):
        super().__init__(seed, times)
        self.has_huge = False

    def type(self):
        return self.pick(self.subject_types + [BOOL])

    def shape(self):
        return [Column("", self.type()) if self.chance(0.4) else column for column in super().shape()]

    def literal(self, type, values=()):
        if type not in (*LITERALS, DATE):
            return super().literal(type, values)
        if self.chance(0.1):
            return node(type, f"CAST(NULL AS {type})")
        return node(type, f"DATE '{self.times[0][:10]}'" if type == DATE else self.pick(LITERALS[type]))

    def new_expr(self, type, scope, depth):
        # No table has a column of these types, so they are made of those that it has.
        is_missing = type in (*LITERALS, DATE) and not any(column.type == type for column in scope.columns)
        if is_missing and depth >= 0 and self.chance(0.3):
            return node(type, "CASE WHEN @ THEN @ ELSE @ END", self.test(scope.plain(), -1), self.literal(type), self.literal(type))
        return super().new_expr(type, scope, depth)


def length(interval):
    """In seconds, of either's text."""
    total = sum(float(count) * SECONDS[unit] for count, unit in re.findall(rf"(-?[\d.]+) ({'|'.join(SECONDS)})", interval))
    for sign, hours, minutes, seconds in re.findall(r"(-?)(\d+):(\d+):([\d.]+)", interval):
        total += int(f"{sign}1") * (int(hours) * 3600 + int(minutes) * 60 + float(seconds))
    return total


class Judge(differential.Judge):
    generator = Generator

    def __init__(self, url, start, psql):
        super().__init__(url, start)
        self.psql = subprocess.Popen(psql, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8")
        print("SET client_encoding = 'UTF8';", file=self.psql.stdin)

    def close(self):
        self.psql.communicate()

    def verdict_by(self, query, restated):
        sql, is_ordered = str(query), query.template.startswith("@ ORDER BY ")
        print(postgres.question(sql.replace("DOUBLE", "FLOAT")), file=self.psql.stdin, flush=True)
        if (expected := postgres.rows_of(self.psql.stdout.readline())) is None:
            return "PostgreSQL refuses it", None
        response = self.session.post(f"{self.url}/api/v1/sql", json={"sql": restated(sql), "timeout_ms": 300_000})
        if response.status_code != 200:
            return differential.refusal(response)
        types = response.json()["types"]
        by_length = lambda row: [length(value) if value and type == "interval" else value for value, type in zip(row, types)]
        answer, expected = ([str(postgres.comparable(by_length(row))) for row in rows] for rows in (response.json()["rows"], expected))
        if answer == expected or not is_ordered and sorted(answer) == sorted(expected):
            return "agreed" if answer else "agreed, with no rows", None
        return "failed: wrong", differential.difference(answer, expected)


def main(url, first, count, judge=Judge):
    programs = postgres.installed()
    start = (int(time.time()) // 86400 - 1) * 86400 + 3600
    differential.store(url, tables := differential.make_rows(start))
    with postgres.postgres(programs) as psql:
        postgres.run(psql, postgres.definitions(tables))
        differential.judge_all(first, count, judge, url, start, psql)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
