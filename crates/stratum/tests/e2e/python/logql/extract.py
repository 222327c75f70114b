"""Reads the fields of a line, by JSON, logfmt or a pattern, and fills in templates."""

import functools
import json
import re
from collections.abc import Callable, Iterator

from .values import Invalid, Labels, Unspecified, regex

Pairs = list[tuple[str, str]]
STRING = r'"(?:\\.|[^"\\])*"'
SPACE = " \t\r\n"


def label_name(key: str) -> str:
    name = re.sub(r"[^A-Za-z0-9_]", "_", key.strip())
    return f"_{name}" if name[:1].isdigit() else name


class Broken(Exception):
    """A line is not JSON even to Loki, which looks only for the end of each value."""


def json_unescaped(text: str) -> str | None:
    try:
        quotes_escaped = re.sub(r'(?s)\\.|"', lambda it: it[0].rjust(2, "\\"), text)
        return re.sub("[\ud800-\udfff]", "\ufffd", json.loads(f'"{quotes_escaped}"', strict=False))
    except ValueError:
        return None


def json_text(source: str) -> str:
    if source == "null" or source[0] == "{":
        return source.removeprefix("null")
    return (json_unescaped(source[1:-1] if source[0] == '"' else source) or "").replace("\ufffd", " ")


def json_value(text: str) -> str:
    """The source of the value that the text begins with."""
    if text[:1] in ("{", "["):
        opening, closing, depth = text[0], "}" if text[0] == "{" else "]", 0
        for token in re.finditer(rf'(?s){STRING}|["\[\]{{}}]', text):
            depth += (token[0] == opening) - (token[0] == closing)
            if token[0] == '"':
                break
            if not depth:
                return text[: token.end()]
    elif match := re.match(rf"(?s){STRING}|(?:true|false|null|[-0-9][^ \t\r\n,}}\]]*)(?![^ \t\r\n,}}\]])", text):
        return match[0]
    raise Broken


def json_fields(text: str, enters: Callable[[str], bool] = lambda _: True, prefix: str = "") -> Iterator[tuple[str, str]]:
    """Raises `Broken` once it has given those before a break. It `enters` only some inner objects, by their names."""
    if not (text := text.lstrip(SPACE)).startswith("{"):
        raise Broken
    while not (text := text[1:].lstrip(SPACE)).startswith("}"):
        if not (member := re.match(rf"(?s)({STRING})[{SPACE}]*:[{SPACE}]*", text)) or (key := json_unescaped(member[1][1:-1])) is None:
            raise Broken
        name, source = "_".join(filter(None, [prefix, key.strip()])), json_value(text[member.end() :])
        if source[0] == "{" and enters(label_name(name)):
            yield from json_fields(source, enters, name)
        elif source[0] not in "{[n":
            yield name, json_text(source)
        if (text := text[member.end() + len(source) :].lstrip(SPACE)).startswith("}"):
            return
        if not text.startswith(","):
            raise Broken


@functools.cache
def json_path(path: str) -> list[str | int]:
    step = r'\.?([A-Za-z_]\w*)|\["([^"]*)"\]|\[(\d+)\]'
    if path.startswith(".") or not re.fullmatch(f"(?:{step})+", path):
        raise Invalid(f"bad JSON path {path}")
    return [int(index) if index else field or key for field, key, index in re.findall(step, path)]


def json_at(line: str, path: str) -> str | None:
    """Raises `Broken` only if the value itself is."""
    # The keys and indexes that lead to the next token. An object has None while a key is due.
    here: list[str | int | None] = []
    for token in re.finditer(rf'(?s)({STRING})[{SPACE}]*:|{STRING}|".*|[\[\]{{}},]|[^{SPACE}\[\]{{}},"]+', line):
        if token[1] and here:
            here[-1] = json_unescaped(token[1][1:-1])
        elif token[0] in "}]":
            here = here[:-1]
        elif token[0] == "," and here:
            here[-1] = here[-1] + 1 if isinstance(here[-1], int) else None
        elif here == json_path(path):
            return json_text(json_value(line[token.start() :]))
        elif token[0] in "{[":
            here.append(0 if token[0] == "[" else None)
    return None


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
