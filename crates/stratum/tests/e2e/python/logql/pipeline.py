"""Runs a log query: selects streams, and passes each entry through the stages from left to right."""

import operator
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

    def __init__(self, entry: Entry) -> None:
        self.time, self.line, self.stream = entry.time, entry.line, dict(entry.labels)
        renamed = {name + "_extracted" * (name in self.stream): value for name, value in entry.metadata.items()}
        self.metadata = {name: value for name, value in renamed.items() if name not in self.stream}
        self.parsed: Labels = {}
        # The names that a stage has set, even if a later one dropped them.
        self.written: set[str] = set()
        self.unwrapped = 0.0

    def labels(self) -> Labels:
        return self.stream | self.metadata | self.parsed

    def remove(self, name: str) -> None:
        for category in (self.stream, self.metadata, self.parsed):
            category.pop(name, None)

    def put(self, name: str, value: str) -> None:
        self.remove(name)
        self.parsed[name] = value
        self.written.add(name)

    def free_name(self, name: str) -> str:
        return f"{name}_extracted" if name in self.stream or name in self.metadata else name

    def extract_all(self, pairs: Iterable[tuple[str, str]]) -> None:
        for key, value in pairs:
            if (name := self.free_name(extract.label_name(key))) and name not in self.written:
                self.put(name, value)

    def extract_wanted(self, found: dict[str, str | None]) -> None:
        """A listed name overwrites an earlier stage's label, unless it had to be renamed. A missing field is empty."""
        for name, value in sorted(found.items(), key=lambda it: self.free_name(it[0]) != it[0]):
            if value is None:
                if name not in self.labels():
                    self.parsed[name] = ""
            elif (free := self.free_name(name)) == name or free not in self.written:
                self.put(free, value)

    def fail(self, error: str) -> None:
        self.parsed |= {ERROR: error, DETAILS: ANY_DETAILS}


def selected(matchers: Iterable[s.Matcher], labels: Labels) -> bool:
    return all(it.matches(labels.get(it.name, "")) for it in matchers)


def run(query: s.Logs, entries: Iterable[Entry]) -> list[Row]:
    rows = [Row(it) for it in entries if selected(query.matchers, it.labels)]
    for at, stage in enumerate(query.stages):
        rows = [row for row in rows if passes(stage, row, query.stages[at + 1 :])]
    return rows


def passes(stage: s.Stage, row: Row, later: tuple[s.Stage, ...]) -> bool:
    match stage:
        case s.LineFilter(op, alternatives):
            return any(extract.line_matches(op, it, row.line) for it in alternatives) != op.startswith("!")
        case s.LabelFilter(predicate):
            return holds(predicate, row)
        case s.Fields("json"):
            read_json(stage, row, later)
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
        return (any if predicate.op == "or" else all)(holds(it, row) for it in (predicate.left, predicate.right))
    text = row.labels().get(predicate.name)
    if isinstance(predicate, s.Matcher):
        if text == ANY_DETAILS and predicate.value:
            raise Unspecified("the wording of an error")
        return predicate.matches(text or "")
    if text is None:
        return False
    read, literal = typed(predicate.literal)
    if (amount := read(text)) is not None:
        return COMPARE[predicate.op](amount, literal)
    if ERROR not in row.parsed:
        row.fail("LabelFilterErr")
    return True


def read_json(stage: s.Fields, row: Row, later: tuple[s.Stage, ...]) -> None:
    document = extract.json_document(row.line)
    if document and stage.wanted and document.source[0] in "{[":
        row.extract_wanted({name: extract.json_at(document, path) for name, path in stage.wanted})
    elif document and document.source[0] == "{":
        row.extract_all(extract.json_fields(document))
    elif stage.wanted and row.line[:1] in ("", "{", "[", '"'):
        raise Unspecified("json with parameters, of a line that only begins like JSON")
    else:
        # The fields before the break do not matter if the line is then dropped for its error.
        before_filter = later[: later.index(NO_ERROR)] if NO_ERROR in later else None
        if extract.json_breaks_late(row.line) and (before_filter is None or any(isinstance(it, s.Projection) for it in before_filter)):
            raise Unspecified("the fields before a break in JSON")
        row.fail("JSONParserErr")


def read_logfmt(stage: s.Fields, row: Row) -> None:
    pairs, failed = extract.logfmt(row.line, "--strict" in stage.flags)
    if stage.wanted:
        found = {name: [value for key, value in pairs if key == wanted] for name, wanted in stage.wanted}
        if any(len(set(it)) > 1 for it in found.values()):
            raise Unspecified("logfmt with parameters, of a repeated key")
        row.extract_wanted({name: it[0] if it else None for name, it in found.items()})
    else:
        row.extract_all(it for it in pairs if it[1] or "--keep-empty" in stage.flags)
    if failed:
        row.fail("LogfmtParserErr")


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
