"""Puts queries from dashboards and alert rules to Loki's API, and reports the share that it answers.

    logql_public.py URL FOLDER

FOLDER has `queries.json`, a list of `[repository, file, query]`, and may have `rules.json`, a list of `[repository, rule]`.
Grafana's variables are filled in first. A query counts as answered if `query_range` gives a result, which is not checked.
The others are printed, and the last line is a tally, in JSON. `invalid` counts those of them that are not LogQL, as far as
the reference parser can tell, and `accepted_invalid` those that were answered nonetheless.
"""

import json
import re
import sys
import time
from collections import Counter
from pathlib import Path

from logql import client
from logql.parser import parse
from logql.values import Invalid, Unspecified

BUILT_IN = {"__interval": "1m", "__auto": "1m", "__rate_interval": "4m", "__range": "1h"}
BUILT_IN |= {"__interval_ms": "60000", "__range_s": "3600", "__range_ms": "3600000"}
VARIABLE = re.compile(r"\$\{(\w+)(?::(\w+))?\}|\$([A-Za-z_]\w*)|\[\[(\w+)\]\]")
STRING = re.compile(r'"(?:\\.|[^"\\])*"|`[^`]*`')


def filled_in(query: str) -> str:
    """Gives each variable a value that suits its place."""
    strings = [it.span() for it in STRING.finditer(query)]
    of_templates = set(re.findall(r"\$(\w+)\s*:=", query))

    def value(match: re.Match[str]) -> str:
        name, before, after = match[1] or match[3] or match[4], query[: match.start()].rstrip(), query[match.end() :].lstrip()
        if name in BUILT_IN or name in of_templates:
            return BUILT_IN.get(name, match[0])
        if any(start < match.start() < end for start, end in strings):
            return "api"
        if match[2] == "doublequote" or before.endswith(("=~", "!~", "|=", "|~")):
            return '"api"'
        if before.endswith(("[", "offset")):
            return "5m"
        if before.endswith(("<", ">", "=", "*", "/", "+", "-")) or re.search(r"(topk|bottomk|quantile_over_time)\s*\($", before):
            return "1"
        if after.startswith(("=", "!~", "!=")) or before.endswith(("(", ",", "unwrap")):
            return "app"
        # What is left stands for a matcher, or for stages that may be absent.
        return 'app="api"' if before.endswith(("{", "|")) else ""

    return VARIABLE.sub(value, query)


def is_invalid(query: str) -> bool:
    try:
        parse(query)
    except (Invalid, Unspecified) as error:
        return isinstance(error, Invalid)
    return False


def main(url: str, folder: str) -> None:
    queries = [it[2] for it in json.loads(Path(folder, "queries.json").read_text())]
    if (rules := Path(folder, "rules.json")).exists():
        # A rule may be among the queries already.
        listed = {"".join(it.split()) for it in queries}
        queries += [rule["expr"] for _, rule in json.loads(rules.read_text()) if "".join(rule["expr"].split()) not in listed]
    now, tally = time.time_ns(), Counter(queries=len(queries), answered=0, invalid=0, accepted_invalid=0)
    for query in map(filled_in, queries):
        parameters = {"query": query, "start": str(now - 3600 * 10**9), "end": str(now), "step": "60000ms", "limit": "1000"}
        status, text = client.ask(url.rstrip("/"), "query_range", parameters, categorize=True)
        answered, invalid = status == 200 and "result" in json.loads(text)["data"], is_invalid(query)
        tally.update(answered=answered, invalid=invalid and not answered, accepted_invalid=invalid and answered)
        if not answered or invalid:
            print(f"{status}{' (not LogQL)' * invalid}: {text.strip()[:200]}\n    {' '.join(query.split())}")
    print(json.dumps({**tally, "share": round(tally["answered"] / len(queries), 4)}))


if __name__ == "__main__":
    main(*sys.argv[1:])
