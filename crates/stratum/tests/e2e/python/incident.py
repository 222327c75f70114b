"""Works the demo's two incidents over MCP. Each call is made of what the answers before it said.

Usage: incident.py URL KEY ANOTHER_TENANTS_KEY. Prints the services that caused them.
"""

import asyncio
import json
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import httpx2
from mcp import Client
from mcp.client.streamable_http import streamable_http_client

RANGE = {"from": "now-3h"}


@asynccontextmanager
async def connect(url: str, key: str, mode: str) -> AsyncIterator[Client]:
    async with httpx2.AsyncClient(headers={"Authorization": f"Bearer {key}"}, timeout=300) as http:
        async with Client(streamable_http_client(f"{url}/mcp", http_client=http), mode=mode) as client:
            yield client


async def call(client: Client, tool: str, **arguments: Any) -> Any:
    result = await client.call_tool(tool, arguments)
    [content] = result.content
    assert len(content.text.encode()) < 25_000, tool
    answer = json.loads(content.text)
    assert result.is_error == ("error" in answer), answer
    return await call(client, tool, **arguments) if answer.get("retryable") else answer


async def work(client: Client) -> str:
    """Prints the causes, and returns a trace that shows one."""
    tools = (await client.list_tools()).tools
    assert len(tools) == 7 and all(tool.annotations.read_only_hint and tool.description for tool in tools)

    errors = await call(client, "stats", query="level:error | stats count() by service | sort -count | limit 5", **RANGE)
    assert errors["columns"] == ["service", "count"] and "cut" not in errors, errors

    suspects = (await call(client, "suspects", **RANGE))["suspects"]
    slow, broken = sorted(suspects[:2], key=lambda it: it["service"])
    print(slow["service"], broken["service"])

    assert "2.4.1" in broken["reason"], broken
    spans = (await call(client, "trace", trace_id=broken["trace_id"]))["spans"]
    deepest = max((it for it in spans if "error" in it), key=lambda it: it["depth"])
    assert deepest["service"] == broken["service"] and "UnknownKeyException" in deepest["error"], spans
    patterns = await call(client, "patterns", query=f"service:{broken['service']} level:error", **RANGE)
    [new] = [it for it in patterns["patterns"] if "UnknownKeyException" in it["pattern"]]
    logs = await call(client, "search", query=new["query"], limit=3, **RANGE)
    assert "cannot encrypt the card" in logs["rows"][0]["body"] and "more rows" in logs["cut"], logs

    waits = f"SELECT name FROM spans WHERE trace_id = '{slow['trace_id']}' AND service = '{slow['service']}'"
    assert (await call(client, "sql", sql=f"{waits} ORDER BY duration_ns DESC"))["rows"][0] == ["INSERT entries"]
    fields = await call(client, "fields", query=f"service:{broken['service']}", **RANGE)
    assert "service.version" in [it["name"] for it in fields["fields"]], fields

    # The example in the server's instructions.
    steps = "| stats count(), count_if(level:error), p99(duration) by service, time(1m)"
    assert steps in client.instructions
    assert "Only the first" in (await call(client, "stats", query=steps, signal="spans", **RANGE))["cut"]
    assert "at" in await call(client, "stats", query="| stats cuont()")
    assert "error" in await call(client, "sql", sql="DROP TABLE logs")
    return broken["trace_id"]


async def main(url: str, key: str, strangers: str) -> None:
    async with connect(url, key, "auto") as client:
        trace_id = await work(client)
    async with connect(url, strangers, "legacy") as client:
        assert (await call(client, "trace", trace_id=trace_id))["spans"] == []


asyncio.run(main(*sys.argv[1:]))
