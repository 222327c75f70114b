"""Sends each line of stdin as a document, with Elasticsearch's own client as the manual sets it up.

Usage: bulk.py URL KEY. A line's number is its `_id`.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

from elasticsearch import Elasticsearch, helpers


def actions() -> Iterator[dict[str, object]]:
    for number, line in enumerate(sys.stdin):
        document = {"message": line.rstrip("\n"), "service": {"name": "shop"}}
        yield {"_index": "logs", "_id": number, "_source": document}


url, key = sys.argv[1:]
manual = (Path(__file__).parents[5] / "docs/inputs.md").read_text()
[settings] = re.findall(r"`(Elasticsearch\(url.*?\))`", manual)
client = eval(settings, {"Elasticsearch": Elasticsearch, "url": url, "KEY": key})
helpers.bulk(client, actions(), chunk_size=20)
