"""A plain reference evaluator of LogQL, and a differential test of Loki's query API against it.

The evaluator reads every entry for every query, and shares nothing with the server.

    syntax, parser      a query's tree, from and to text
    values              numbers, durations, sizes and regular expressions
    streams             what a push stores
    extract             the parsers of lines
    pipeline, metrics   log queries and metric queries
    compare             a request, and whether a reply answers it
    random_logs, random_queries, shrink, client

`logql_fuzz.py`, `logql_public.py` and `logql_test.py`, beside this package, are its programs.
"""
