"""Prints, as JSON, what DuckDB finds in some data files.

Usage: read_file.py GLOB SQL, where the SQL calls the files `data`.
"""

import json
import sys

import duckdb

path, sql = sys.argv[1:]
duckdb.read_parquet(path).create_view("data")
print(json.dumps(duckdb.sql(sql).fetchall()))
