"""Prints, as JSON, what DuckDB finds in one data file.

Usage: read_file.py FILE SQL, where the SQL calls the file `data`.
"""

import json
import sys

import duckdb

path, sql = sys.argv[1:]
duckdb.read_parquet(path).create_view("data")
print(json.dumps(duckdb.sql(sql).fetchall()))
