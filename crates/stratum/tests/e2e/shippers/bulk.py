"""Sends each line of stdin as a document, with Elasticsearch's own client.

Usage: bulk.py URL KEY. A line's number is its `_id`.
"""

import sys
from collections.abc import Iterator

from elasticsearch import Elasticsearch, helpers


def actions() -> Iterator[dict[str, object]]:
    for number, line in enumerate(sys.stdin):
        document = {"message": line.rstrip("\n"), "service": {"name": "shop"}}
        yield {"_index": "logs", "_id": number, "_source": document}


url, key = sys.argv[1:]
client = Elasticsearch(
    url,
    api_key=("any-id", key),
    http_compress=True,
    request_timeout=240,
    max_retries=100_000,
    retry_on_timeout=True,
)
helpers.bulk(client, actions(), chunk_size=20)
