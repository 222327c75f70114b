"""Validates a node's OpenAPI description, sends every example in it, and holds each answer against it.

Usage: openapi.py URL. Prints how many operations it has checked.
"""

import sys

import requests
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

JSON = "application/json"


def close(schema):
    """Forbids fields that are not described, which the description itself allows so that more can be added."""
    if isinstance(schema, dict) and schema.get("type") == "object" and "properties" in schema:
        schema.setdefault("additionalProperties", False)
    for part in schema.values() if isinstance(schema, dict) else schema if isinstance(schema, list) else []:
        close(part)


def check(answer, described):
    content = described["content"][answer.headers["content-type"].split(";")[0]]
    value = answer.json() if answer.headers["content-type"].startswith(JSON) else answer.text
    Draft202012Validator({**content["schema"], "components": document["components"]}).validate(value)


[url] = sys.argv[1:]
document = requests.get(f"{url}/api/v1/openapi.json").json()
validate(document)
close(document)

operations = [(path, *item) for path, methods in document["paths"].items() for item in methods.items()]
for path, method, operation in operations:
    print(method, path, file=sys.stderr)
    examples = {parameter["name"]: parameter["example"] for parameter in operation["parameters"] if "example" in parameter}
    if path == "/api/v1/purges/{id}":
        examples["id"] = requests.post(f"{url}/api/v1/purges", json={"query": "nowhere"}).json()["id"]
    if path == "/api/v1/mutes/{id}":
        examples["id"] = requests.post(f"{url}/api/v1/mutes", json={"service": "nowhere", "for": "1h"}).json()["id"]
    media_type, body = next(iter(operation.get("requestBody", {"content": {JSON: {}}})["content"].items()))
    if body:
        Draft202012Validator(body["schema"]).validate(body["example"])
    query = {name: example for name, example in examples.items() if f"{{{name}}}" not in path}
    payload = {"json" if media_type == JSON else "data": body.get("example")}
    answer = requests.request(method, url + path.format(**examples), params=query, headers={"Content-Type": media_type}, **payload)
    assert answer.status_code in (200, 204), answer.text
    described = operation["responses"][str(answer.status_code)]
    if "content" in described:
        check(answer, described)

    # Any bytes are lines of text.
    if (body and media_type != "text/plain") or "id" in examples:
        refusal = requests.request(method, url + path.format(id="not-hex", index="shop", name="errors"), json=7)
        assert refusal.status_code == 400, refusal.text
        check(refusal, operation["responses"]["default"])

print(len(operations))
