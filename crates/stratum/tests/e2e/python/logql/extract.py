"""Reads the fields of a line, by JSON, logfmt or a pattern, and fills in templates."""

import functools
import json
import re
from collections.abc import Iterator
from dataclasses import dataclass

from .values import Invalid, Labels, Unspecified, regex

Pairs = list[tuple[str, str]]
STRING = r'"(?:\\.|[^"\\])*"'


def label_name(key: str) -> str:
    name = re.sub(r"[^A-Za-z0-9_]", "_", key.strip())
    return f"_{name}" if name[:1].isdigit() else name


@dataclass(frozen=True)
class Json:
    """A value with its source text, since a label has a number, an array or an object as it was written."""

    source: str
    members: tuple[tuple[str | int, "Json"], ...] = ()

    def text(self) -> str:
        if self.source.startswith('"'):
            return str(json.loads(self.source)).replace("\ufffd", " ")
        return "" if self.source == "null" else self.source


@functools.cache
def json_document(line: str) -> Json | None:
    try:
        json.loads(line, parse_constant=int)
    except ValueError:
        return None
    tokens = re.finditer(rf"{STRING}|[\[\]{{}}]|[^\s\[\]{{}},:]+", line)

    def value(first: re.Match[str]) -> Json:
        if first[0] not in ("{", "["):
            return Json(first[0])
        members: list[tuple[str | int, Json]] = []
        while (token := next(tokens))[0] not in ("}", "]"):
            members.append((json.loads(token[0]), value(next(tokens))) if first[0] == "{" else (len(members), value(token)))
        return Json(line[first.start() : token.end()], tuple(members))

    return value(next(tokens))


def json_breaks_late(line: str) -> bool:
    """Whether a parser that streams could have read a field of this broken line before it failed."""
    return bool(re.match(rf'\s*{{\s*{STRING}\s*:\s*({STRING}|[^"\s])', line))


def json_fields(document: Json, prefix: str = "") -> Iterator[tuple[str, str]]:
    for key, value in document.members:
        name = "_".join(filter(None, [prefix, str(key).strip()]))
        if value.source.startswith("{"):
            yield from json_fields(value, name)
        elif value.source != "null" and not value.source.startswith("["):
            yield name, value.text()


@functools.cache
def json_path(path: str) -> list[str | int]:
    step = r'\.?([A-Za-z_]\w*)|\["([^"]*)"\]|\[(\d+)\]'
    if path.startswith(".") or not re.fullmatch(f"(?:{step})+", path):
        raise Invalid(f"bad JSON path {path}")
    return [int(index) if index else field or key for field, key, index in re.findall(step, path)]


def json_at(document: Json, path: str) -> str | None:
    for step in json_path(path):
        if not (found := [value for key, value in document.members if key == step]):
            return None
        document = found[0]
    return document.text()


def unquoted(text: str) -> str:
    """A value in logfmt has the escapes of JSON, and one for the apostrophe."""
    return str(json.loads(re.sub(r"\\.", lambda it: "'" if it[0] == "\\'" else it[0], text), strict=False))


def logfmt(line: str, strict: bool = False) -> tuple[Pairs, bool]:
    """The pairs, and whether a malformed one ended a strict reading. Otherwise such a pair is skipped."""
    pairs = []
    well_formed = rf'([^\0- ="]+)(?:=({STRING})|(?:=([^\0- ="]*))?(?![^\0- ]))'
    for match in re.finditer(rf'{well_formed}|[^\0- ="]+="(?s:.*)|[^\0- ]+', line):
        try:
            value = unquoted(match[2]) if match[2] else match[3] or ""
        except ValueError:
            value = None
        if match[1] and value is not None:
            pairs.append((match[1], value.replace("\ufffd", " ")))
        elif strict:
            return pairs, True
    return pairs, False


@functools.cache
def pattern(source: str) -> list[str]:
    """Literals and the names of captures, in turn. The first and the last are literals, which may be empty."""
    parts = re.split(r"<([A-Za-z_][A-Za-z0-9_]*)>", source)
    if "" in parts[2:-1:2]:
        raise Invalid("two captures in a row")
    return parts


def pattern_captures(source: str, line: str) -> Pairs:
    """A capture ends at the first occurrence of the next literal. If there is none, it takes the rest and is the last."""
    parts, captures = pattern(source), []
    if not line or not line.startswith(parts[0]):
        return []
    rest = line[len(parts[0]) :]
    for name, literal in zip(parts[1::2], parts[2::2]):
        value, found, rest = rest.partition(literal) if literal else (rest, "", "")
        captures.append((name, value))
        if not found:
            break
    return [it for it in captures if it[0] != "_"]


def line_matches(op: str, operand: str, line: str) -> bool:
    """Whether the line has the operand. The caller negates that for `!=`, `!~` and `!>`."""
    if op.endswith("="):
        return operand in line
    if op.endswith("~"):
        # The documents say that a dot matches a newline here, and also that the syntax is RE2's, in which it does not.
        found = bool(regex(operand).search(line))
        if "\n" in line and found != bool(regex(operand, dot_all=True).search(line)):
            raise Unspecified("a line filter's dot against a newline")
        return found
    parts = pattern(operand)
    if set(parts[1::2]) - {"_"}:
        raise Invalid("a pattern filter has no named captures")
    readings = {bool(re.fullmatch(gap.join(map(re.escape, parts[::2])), line, re.DOTALL)) for gap in (".*", ".+")}
    if line and len(readings) > 1:
        raise Unspecified("a pattern filter's empty wildcard")
    return all(readings)


def render(template: str, labels: Labels, line: str) -> str:
    def action(match: re.Match[str]) -> str:
        if field := re.fullmatch(r"\s*\$?\.(\w+)\s*", match[1]):
            return labels.get(field[1], "")
        if match[1].strip() == "__line__":
            return line
        raise Unspecified(f"the template {match[0]}")

    if "{{" in re.sub(r"(?s)\{\{.*?\}\}", "", template):
        raise Invalid("a template's action is not closed")
    return re.sub(r"(?s)\{\{(.*?)\}\}", action, template)
