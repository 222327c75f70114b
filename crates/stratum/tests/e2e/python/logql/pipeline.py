"""Runs a log query: selects streams, and passes each entry through the stages from left to right."""

import operator
import re
from collections.abc import Callable, Iterable

from . import extract, syntax as s, values
from .parser import typed
from .streams import Entry
from .values import Labels, Unspecified

ERROR, DETAILS = "__error__", "__error_details__"
# The wording of an error is not part of the language.
ANY_DETAILS = "(details)"
NO_ERROR = s.LabelFilter(s.Matcher(ERROR, "=", ""))
COMPARE: dict[str, Callable[[float, float], bool]] = {
    "=": operator.eq,
    "==": operator.eq,
    "!=": operator.ne,
    ">": operator.gt,
    ">=": operator.ge,
    "<": operator.lt,
    "<=": operator.le,
}


class Row:
    """An entry on its way through a pipeline. A name is in at most one of `stream`, `metadata` and `parsed`."""

    def __init__(self, entry: Entry, required: set[str] | None = None) -> None:
        self.time, self.line, self.stream = entry.time, entry.line, dict(entry.labels)
        renamed = {name + "_extracted" * (name in self.stream): value for name, value in entry.metadata.items()}
        self.metadata = {name: value for name, value in renamed.items() if name not in self.stream}
        self.parsed: Labels = {}
        # The names that a stage has set, even if a later one dropped them.
        self.written: set[str] = set()
        # The stream's names that no stage has removed, even if one has overwritten them.
        self.base = set(self.stream)
        # Parsers look only for these, and stop once they have them.
        self.required = required
        self.unwrapped = 0.0

    def labels(self) -> Labels:
        return self.stream | self.metadata | self.parsed

    def remove(self, name: str) -> None:
        for category in (self.stream, self.metadata, self.parsed):
            category.pop(name, None)
        self.base.discard(name)

    def put(self, name: str, value: str) -> None:
        self.stream.pop(name, None)
        self.metadata.pop(name, None)
        self.parsed[name] = value
        self.written.add(name)

    def free_name(self, name: str) -> str:
        return f"{name}_extracted" if name in self.base or name in self.metadata else name

    def has_all(self) -> bool:
        return self.required is not None and self.required <= self.written

    def extract_all(self, pairs: Iterable[tuple[str, str]]) -> None:
        for key, value in pairs:
            if (name := self.free_name(extract.label_name(key))) and name not in self.written:
                self.put(name, value)
            if self.has_all():
                return

    def extract_wanted(self, name: str, value: str) -> None:
        """A listed name overwrites an earlier label, unless it had to be renamed."""
        if (free := self.free_name(name)) == name or free not in self.written:
            self.put(free, value)

    def fill(self, stage: s.Fields) -> None:
        for name, _ in stage.wanted:
            if name not in self.labels():
                self.put(name, "")

    def fail(self, error: str) -> None:
        self.parsed |= {ERROR: error, DETAILS: ANY_DETAILS}


def selected(matchers: Iterable[s.Matcher], labels: Labels) -> bool:
    return all(it.matches(labels.get(it.name, "")) for it in matchers)


def run(query: s.Logs, entries: Iterable[Entry], by: tuple[str, ...] | None = None) -> list[Row]:
    """`by` has the labels of a metric's series, if they are fixed."""
    required = None if by is None else {it for name in (*by, *names_read(query.stages)) for it in (name, name.removesuffix("_extracted"))}
    rows = [Row(it, required) for it in entries if selected(query.matchers, it.labels)]
    return [row for row in rows if all(passes(it, row) for it in query.stages)]


def tests(predicate: s.Predicate) -> list[s.Matcher | s.Comparison]:
    return tests(predicate.left) + tests(predicate.right) if isinstance(predicate, s.Junction) else [predicate]


def names_read(stages: tuple[s.Stage, ...]) -> list[str]:
    """From the first stage that can set a label or an error."""
    names: list[str] = []
    started, fields = False, lambda template: re.findall(r"\{\{\s*\$?\.(\w+)", template)
    for stage in stages:
        match stage:
            case s.LineFilter():
                continue
            case s.LabelFilter(predicate):
                if not started and all(isinstance(it, s.Matcher) for it in tests(predicate)):
                    continue
                names += [it.name for it in tests(predicate) if it != s.Matcher(it.name, "=~", ".*")]
            case s.LineFormat(template):
                names += fields(template)
            case s.LabelFormat(assignments):
                names += [name for it in assignments for name in (fields(it.source) if it.is_template else [it.source])]
            case s.Unwrap(name):
                names.append(name)
        started = True
    return names


def passes(stage: s.Stage, row: Row) -> bool:
    match stage:
        case s.LineFilter(op, alternatives):
            return any(extract.line_matches(op, it, row.line) for it in alternatives) != op.startswith("!")
        case s.LabelFilter(predicate):
            return holds(predicate, row)
        case s.Fields() | s.Captures() if row.has_all():
            pass
        case s.Fields("json"):
            read_json(stage, row)
        case s.Fields():
            read_logfmt(stage, row)
        case s.Captures("pattern", source):
            row.extract_all(extract.pattern_captures(source, row.line))
        case s.Captures(_, source):
            if match := values.regex(source).search(row.line):
                row.extract_all(match.groupdict("").items())
        case s.LineFormat(template):
            row.line = extract.render(template, row.labels(), row.line)
        case s.LabelFormat(assignments):
            format_labels(assignments, row)
        case s.Projection(kind, items):
            for name, value in row.labels().items():
                listed = any(it == name if isinstance(it, str) else it.name == name and it.matches(value) for it in items)
                if listed if kind == "drop" else not listed and name not in (ERROR, DETAILS):
                    row.remove(name)
        case s.Unwrap(name, conversion):
            if not (text := row.labels().get(name)):
                return False
            amount = {"": values.number, "bytes": values.size}.get(conversion, values.duration)(text)
            if amount is None:
                row.fail("SampleExtractionErr")
            row.unwrapped = (amount or 0) / (values.SECOND if conversion.startswith("duration") else 1)
    return True


def holds(predicate: s.Predicate, row: Row) -> bool:
    if isinstance(predicate, s.Junction):
        left = holds(predicate.left, row)
        return left or holds(predicate.right, row) if predicate.op == "or" else holds(predicate.right, row) and left
    text = row.labels().get(predicate.name)
    if isinstance(predicate, s.Matcher):
        if text == ANY_DETAILS and predicate.value:
            raise Unspecified("the wording of an error")
        return predicate.matches(text or "", "\n" in (text or "") and runs_no_expression(predicate.value))
    if text is None:
        return False
    read, literal = typed(predicate.literal)
    if (amount := read(text)) is not None:
        return COMPARE[predicate.op](amount, literal)
    if ERROR not in row.parsed:
        row.fail("LabelFilterErr")
    return True


def runs_no_expression(source: str) -> bool:
    """Whether Loki makes plain tests of a label filter's regular expression. Only then does a dot match a line break."""
    choice = r"(?:\.\+|(?:\.\*)?(?:[^\\.+*?()|\[{^$]|\\\W)*(?:\.\*)?)"
    if re.fullmatch(rf"(?:\(\?i\))?{choice}(?:\|{choice})*", source):
        return True
    if "(" in source and "." in source:
        raise Unspecified("a dot beside a group, against a line break")
    return False


def read_json(stage: s.Fields, row: Row) -> None:
    if not stage.wanted:
        enters = lambda name: row.required is None or any(it.startswith(name) for it in row.required)
        try:
            row.extract_all(extract.json_fields(row.line, enters))
        except extract.Broken:
            row.fail("JSONParserErr")
    elif row.line[:1] in ("{", "[", '"'):
        for name, path in stage.wanted:
            try:
                if (value := extract.json_at(row.line, path)) is not None:
                    row.extract_wanted(name, value)
            except extract.Broken:
                row.fail("JSONParserErr")
        row.fill(stage)
    elif row.line:
        row.fail("JSONParserErr")


def read_logfmt(stage: s.Fields, row: Row) -> None:
    pairs, failed = extract.logfmt(row.line, "--strict" in stage.flags)
    if not stage.wanted:
        row.extract_all(it for it in pairs if it[1] or "--keep-empty" in stage.flags)
    for key, value in pairs:
        for name, wanted in () if row.has_all() else stage.wanted:
            if extract.label_name(key) == extract.label_name(wanted):
                row.extract_wanted(name, value)
    if failed and not row.has_all():
        row.fail("LogfmtParserErr")
    row.fill(stage)


def format_labels(assignments: tuple[s.Assignment, ...], row: Row) -> None:
    before = row.labels()
    for it in assignments:
        if it.is_template:
            if (value := extract.render(it.source, before, row.line)) != extract.render(it.source, row.labels(), row.line):
                raise Unspecified("a template that reads what its own stage has changed")
            row.put(it.name, value)
        elif it.source in row.labels():
            value = row.labels()[it.source]
            row.remove(it.source)
            row.put(it.name, value)
