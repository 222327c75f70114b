"""What Loki stores of a push: the entries, with `service_name` as a label and `detected_level` as structured metadata."""

import re
from dataclasses import dataclass, field

from . import extract
from .values import Labels, LabelSet, label_set

SERVICE_LABELS = """service_name service app application app_name name app_kubernetes_io_name container container_name
    k8s_container_name component workload job k8s_job_name""".split()
LEVEL_FIELDS = """level LEVEL Level log.level severity SEVERITY Severity SeverityText lvl LVL Lvl severity_text
    Severity_Text SEVERITY_TEXT""".split()
LEVELS = {it: it for it in ["trace", "debug", "info", "warn", "error", "critical", "fatal"]} | {"warning": "warn"}


@dataclass(frozen=True)
class Entry:
    labels: Labels
    time: int
    line: str
    metadata: Labels = field(default_factory=dict)


def push_body(entries: list[Entry]) -> object:
    streams: dict[LabelSet, list[object]] = {}
    for it in entries:
        streams.setdefault(label_set(it.labels), []).append([str(it.time), it.line, *([it.metadata] if it.metadata else [])])
    return {"streams": [{"stream": dict(labels), "values": values} for labels, values in streams.items()]}


def detected_level(entry: Entry) -> str:
    try:
        in_line = dict(extract.json_fields(entry.line))
    except extract.Broken:
        in_line = dict(extract.logfmt(entry.line)[0])
    stated = [fields[name] for fields in (entry.labels, entry.metadata, in_line) for name in LEVEL_FIELDS if name in fields]
    words = stated + re.findall(r"[A-Za-z]+", entry.line)
    return next((LEVELS[it.lower()] for it in words if it.lower() in LEVELS), "unknown")


def stored(pushed: list[Entry]) -> list[Entry]:
    """In order of time. A label with an empty value is no label."""
    entries = []
    for entry in sorted(pushed, key=lambda it: it.time):
        labels = {name: value for name, value in entry.labels.items() if value}
        labels["service_name"] = next((labels[it] for it in SERVICE_LABELS if it in labels), "unknown_service")
        entries.append(Entry(labels, entry.time, entry.line, {"detected_level": detected_level(entry)} | entry.metadata))
    return entries
