"""The tree of a query. `str` of a node is LogQL that parses to the same node."""

import json
from dataclasses import dataclass
from typing import Union

from .values import SECOND, regex


def quoted(text: str) -> str:
    return f"`{text}`" if '"' in text and "`" not in text else json.dumps(text, ensure_ascii=False)


@dataclass(frozen=True)
class Matcher:
    name: str
    op: str
    value: str

    def matches(self, value: str, dot_all: bool = True) -> bool:
        found = bool(regex(self.value, dot_all).fullmatch(value)) if "~" in self.op else value == self.value
        return found != self.op.startswith("!")

    def __str__(self) -> str:
        return f"{self.name}{self.op}{quoted(self.value)}"


@dataclass(frozen=True)
class Comparison:
    """A label against a number, a duration or a size. The literal's form says which."""

    name: str
    op: str
    literal: str

    def __str__(self) -> str:
        return f"{self.name} {self.op} {self.literal}"


@dataclass(frozen=True)
class Junction:
    op: str
    left: "Predicate"
    right: "Predicate"

    def __str__(self) -> str:
        # Only `or` within `and`, and anything on the right, need parentheses.
        bare_left = not (isinstance(self.left, Junction) and (self.left.op, self.op) == ("or", "and"))
        bare_right = not isinstance(self.right, Junction) or (self.right.op, self.op) == ("and", "or")
        return f"{self.left if bare_left else f'({self.left})'} {self.op} {self.right if bare_right else f'({self.right})'}"


Predicate = Union[Matcher, Comparison, Junction]


@dataclass(frozen=True)
class LabelFilter:
    predicate: Predicate

    def __str__(self) -> str:
        return f"| {self.predicate}"


@dataclass(frozen=True)
class LineFilter:
    op: str
    alternatives: tuple[str, ...]

    def __str__(self) -> str:
        return f"{self.op} {' or '.join(map(quoted, self.alternatives))}"


@dataclass(frozen=True)
class Fields:
    """`json` or `logfmt`. `wanted` pairs a label with a path or a key; without any, all fields are extracted."""

    format: str
    wanted: tuple[tuple[str, str], ...] = ()
    flags: tuple[str, ...] = ()

    def __str__(self) -> str:
        wanted = ", ".join(name if name == path else f"{name}={quoted(path)}" for name, path in self.wanted)
        return " ".join(["|", self.format, *self.flags, wanted]).rstrip()


@dataclass(frozen=True)
class Captures:
    """`pattern` or `regexp`."""

    kind: str
    source: str

    def __str__(self) -> str:
        return f"| {self.kind} {quoted(self.source)}"


@dataclass(frozen=True)
class LineFormat:
    template: str

    def __str__(self) -> str:
        return f"| line_format {quoted(self.template)}"


@dataclass(frozen=True)
class Assignment:
    name: str
    source: str
    is_template: bool

    def __str__(self) -> str:
        return f"{self.name}={quoted(self.source) if self.is_template else self.source}"


@dataclass(frozen=True)
class LabelFormat:
    assignments: tuple[Assignment, ...]

    def __str__(self) -> str:
        return f"| label_format {', '.join(map(str, self.assignments))}"


@dataclass(frozen=True)
class Projection:
    """`drop` or `keep`."""

    kind: str
    items: tuple[str | Matcher, ...]

    def __str__(self) -> str:
        return f"| {self.kind} {', '.join(map(str, self.items))}"


@dataclass(frozen=True)
class Unwrap:
    name: str
    conversion: str = ""

    def __str__(self) -> str:
        return f"| unwrap {self.conversion}({self.name})" if self.conversion else f"| unwrap {self.name}"


Stage = LabelFilter | LineFilter | Fields | Captures | LineFormat | LabelFormat | Projection | Unwrap


@dataclass(frozen=True)
class Logs:
    matchers: tuple[Matcher, ...]
    stages: tuple[Stage, ...] = ()

    def __str__(self) -> str:
        return " ".join(["{" + ", ".join(map(str, self.matchers)) + "}", *map(str, self.stages)])


@dataclass(frozen=True)
class Grouping:
    """`by`, `without`, `on` or `ignoring`, and a join's `group_left` or `group_right`."""

    kind: str
    names: tuple[str, ...]

    def keeps(self, name: str) -> bool:
        return (name in self.names) == (self.kind in ("by", "on"))

    def __str__(self) -> str:
        return f" {self.kind} ({', '.join(self.names)})"


def span(nanos: int) -> str:
    units = [(3600 * SECOND, "h"), (60 * SECOND, "m"), (SECOND, "s"), (10**6, "ms"), (1, "ns")]
    return next(f"{nanos // length}{unit}" for length, unit in units if nanos % length == 0)


@dataclass(frozen=True)
class Range:
    function: str
    logs: Logs
    width: int
    offset: int = 0
    parameter: float | None = None
    grouping: Grouping | None = None

    def __str__(self) -> str:
        parameter = "" if self.parameter is None else f"{self.parameter}, "
        offset = f" offset {span(self.offset)}" if self.offset else ""
        return f"{self.function}({parameter}{self.logs} [{span(self.width)}]{offset}){self.grouping or ''}"


@dataclass(frozen=True)
class Aggregate:
    function: str
    inner: "Metric"
    grouping: Grouping | None = None
    k: int | None = None

    def __str__(self) -> str:
        return f"{self.function}{self.grouping or ''}({'' if self.k is None else f'{self.k}, '}{self.inner})"


@dataclass(frozen=True)
class Binary:
    op: str
    left: "Metric"
    right: "Metric"
    as_bool: bool = False
    matching: Grouping | None = None
    group: Grouping | None = None

    def __str__(self) -> str:
        left, right = (f"({it})" if isinstance(it, Binary) else str(it) for it in (self.left, self.right))
        return f"{left} {self.op}{' bool' * self.as_bool}{self.matching or ''}{self.group or ''} {right}"


@dataclass(frozen=True)
class Scalar:
    value: float

    def __str__(self) -> str:
        return repr(self.value).removesuffix(".0")


@dataclass(frozen=True)
class Vector:
    value: float

    def __str__(self) -> str:
        return f"vector({Scalar(self.value)})"


@dataclass(frozen=True)
class LabelReplace:
    inner: "Metric"
    name: str
    replacement: str
    source: str
    pattern: str

    def __str__(self) -> str:
        return f"label_replace({self.inner}, {', '.join(map(quoted, [self.name, self.replacement, self.source, self.pattern]))})"


Metric = Union[Range, Aggregate, Binary, Scalar, Vector, LabelReplace]
Query = Union[Logs, Metric]
