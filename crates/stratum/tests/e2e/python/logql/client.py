"""Calls Loki's API at a URL. The variable STRATUM_TEST_KEY may hold a key."""

import json
import os
import urllib.error
import urllib.parse
import urllib.request

from .streams import Entry, push_body

TIMEOUT_SECONDS = 120


def call(url: str, body: bytes | None, headers: dict[str, str]) -> tuple[int, str]:
    if key := os.environ.get("STRATUM_TEST_KEY"):
        headers = headers | {"Authorization": f"Bearer {key}"}
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=TIMEOUT_SECONDS) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode(errors="replace")


def push(url: str, entries: list[Entry]) -> None:
    body = json.dumps(push_body(entries), ensure_ascii=False).encode()
    status, text = call(f"{url}/loki/api/v1/push", body, {"Content-Type": "application/json"})
    assert status == 204, f"the push got {status}: {text}"


def ask(url: str, route: str, parameters: dict[str, str], post: bool = False, categorize: bool = False) -> tuple[int, str]:
    url, form = f"{url}/loki/api/v1/{route}", urllib.parse.urlencode(parameters)
    headers = {"X-Loki-Response-Encoding-Flags": "categorize-labels"} if categorize else {}
    return call(url, form.encode(), headers) if post else call(f"{url}?{form}", None, headers)
