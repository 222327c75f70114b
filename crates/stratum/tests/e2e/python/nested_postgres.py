"""Puts the statements of `nested.py` to Stratum and to a PostgreSQL of its own, in place of DuckDB.

    nested_postgres.py URL FIRST_SEED COUNT
"""

import datetime
import re
import subprocess
import sys

import nested
import postgres
from nested_rows import Reference
from postgres import quoted

TIME = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?")
TYPES = {"VARCHAR": "TEXT", "MAP(VARCHAR, VARCHAR)": "hstore"}
PRELUDE = """SET client_encoding = 'UTF8'; CREATE EXTENSION hstore;
CREATE FUNCTION date_bin(interval, timestamp) RETURNS timestamp IMMUTABLE LANGUAGE sql AS $$SELECT date_bin($1, $2, TIMESTAMP 'epoch')$$;"""


def literal(value):
    if isinstance(value, dict):
        return f"hstore(ARRAY[{', '.join(quoted(it) for pair in value.items() for it in pair)}]::text[])"
    return quoted(value)


class InPostgres(Reference):
    """DuckDB only makes the rows."""

    def __init__(self, traces, start, psql):
        super().__init__(traces, start)
        lines = [PRELUDE, postgres.ASK]
        for table in "logs", "spans":
            columns = (f"{name} {TYPES.get(kind, kind)}" for name, kind, *_ in super().rows(f"DESCRIBE {table}"))
            rows = (f"({', '.join(map(literal, row))})" for row in super().rows(f"FROM {table}"))
            lines += [f"CREATE TABLE {table} ({', '.join(columns)});", f"INSERT INTO {table} VALUES {', '.join(rows)};", f"ANALYZE {table};"]
        postgres.run(psql, lines)
        self.psql = subprocess.Popen(psql, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8")
        # It takes many minutes over one statement in some thousands, which is then skipped.
        print("SET statement_timeout = '30s';", file=self.psql.stdin)

    def rows(self, sql):
        print(postgres.question(sql), file=self.psql.stdin, flush=True)
        rows = postgres.rows_of(self.psql.stdout.readline())
        typed = lambda value: datetime.datetime.fromisoformat(value) if isinstance(value, str) and TIME.fullmatch(value) else value
        return rows and [list(map(typed, row)) for row in rows]


def main(url, first, count):
    with postgres.postgres(postgres.installed()) as psql:
        reference = InPostgres(nested.TRACES, nested.start(), psql)
        nested.compare(reference, url, first, count)
        reference.psql.communicate()


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
