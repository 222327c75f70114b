#!/usr/bin/env python3
"""What an alert rule for each of 3,000 services costs a query node, and how soon one fires. See journal/alerts.md."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer

from scans import Server, ask, call, cpu_seconds, live_company, parse_company_args, wait_for

RULES = 3_000
EVERY_SECONDS = 30
# Each gets one burst of errors. The bursts are spread over the time between two evaluations.
VICTIMS = [f"victim-{number}" for number in range(6)]
fired_at: dict[str, float] = {}


class Webhook(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]:
            fired_at.setdefault(alert["labels"]["alertname"], time.monotonic())
        self.send_response_only(204)
        self.end_headers()


def save_rule(url: str, service: str) -> None:
    query = f'service:"{service}" level:error | stats count()'
    call(f"{url}/api/v1/saved/alerts/{service}", {"query": query, "window": "5m", "every": f"{EVERY_SECONDS}s", "above": 1_000}, "PUT")


def send_burst(url: str, service: str) -> float:
    """Returns when it was acknowledged."""
    now = time.time_ns()
    logs = [{"timeUnixNano": now - n, "severityNumber": 17, "body": {"stringValue": f"failure {n}"}} for n in range(1_001)]
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": service}}]}
    call(f"{url}/v1/logs", {"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": logs}]}]})
    return time.monotonic()


def cores_used(server: Server) -> float:
    before, seconds = cpu_seconds(server.pid), 2 * EVERY_SECONDS
    time.sleep(seconds)
    return (cpu_seconds(server.pid) - before) / seconds


def main() -> None:
    args = parse_company_args(__doc__)
    webhook = HTTPServer(("127.0.0.1", 0), Webhook)
    threading.Thread(target=webhook.serve_forever, daemon=True).start()
    with live_company(args, f"--alert-webhook=http://127.0.0.1:{webhook.server_port}") as (writer, querier):
        print(f"without rules: {cores_used(querier):.3f} cores", flush=True)
        logging = [service for [service] in ask(querier.url, "SELECT DISTINCT service FROM logs")[1]["rows"]]
        services = [*VICTIMS, *logging][:RULES]
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda service: save_rule(querier.url, service), services))

        acked_at = {}
        for victim in VICTIMS:
            time.sleep(EVERY_SECONDS / len(VICTIMS))
            acked_at[victim] = send_burst(writer.url, victim)
        print(f"with {len(services)} rules: {cores_used(querier):.3f} cores", flush=True)
        wait_for(lambda: fired_at.keys() >= acked_at.keys(), 120)
        assert "StratumRuleFailed" not in fired_at
        waits = ", ".join(f"{fired_at[victim] - acked_at[victim]:.0f}" for victim in VICTIMS)
        print(f"the bursts fired {waits} s after their acks; {len(fired_at) - len(VICTIMS)} other rules fired")


if __name__ == "__main__":
    main()
