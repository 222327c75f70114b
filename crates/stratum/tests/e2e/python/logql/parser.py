"""Parses LogQL by recursive descent. What Loki refuses raises `Invalid`, and a form that is left out `Unspecified`."""

import ast
import re
from collections.abc import Callable
from typing import TypeVar

from . import extract, syntax as s, values
from .values import Invalid, Unspecified

T = TypeVar("T")
TOKEN = re.compile(
    r"""\s+ | \#[^\n]* | ( "(?:\\.|[^"\\\n])*" | `[^`]*` | --[a-z][a-z-]* | [^\W\d]\w*
    | \.?\d[\d.]*[eE][+-]?\d+ | \.?\d[\w.]* | \|[=~>] | ![=~>] | =[=~] | [<>]= | . )""",
    re.VERBOSE,
)
COMPARISONS = ("==", "!=", ">", ">=", "<", "<=")
SET_OPERATORS = ("or", "and", "unless")
PRECEDENCE = [("or",), ("and", "unless"), COMPARISONS, ("+", "-"), ("*", "/", "%"), ("^",)]
OF_LINES = {"count_over_time", "bytes_over_time", "bytes_rate"}
OF_EITHER = {"rate", "absent_over_time"}
GROUPABLE = {f"{it}_over_time" for it in ["avg", "min", "max", "first", "last", "stddev", "stdvar", "quantile"]}
RANGES = OF_LINES | OF_EITHER | GROUPABLE | {"sum_over_time"}
AGGREGATES = {"sum", "avg", "min", "max", "count", "stddev", "stdvar", "topk", "bottomk", "sort", "sort_desc"}
LEFT_OUT = {"ip", "unpack", "decolorize", "rate_counter", "approx_topk", "approx_count_distinct"}


def parse(text: str) -> s.Query:
    parser = Parser(text)
    after_parentheses = next((it for it in parser.tokens if it != "("), "")
    query = parser.logs() if after_parentheses == "{" else parser.metric()
    parser.expect("")
    return query


def require(condition: object, complaint: str) -> None:
    if not condition:
        raise Invalid(complaint)


def typed(literal: str) -> tuple[Callable[[str], float | None], float]:
    """How a comparison with this literal reads a label, and the literal's value."""
    if (amount := values.number(literal)) is not None:
        return values.number, amount
    if (amount := values.duration(literal, values.QUERY_UNITS)) is not None:
        return values.duration, amount
    if re.fullmatch(r"[\d.]+[BikKMGTP]+", literal) and (amount := values.size(literal)) is not None:
        return values.size, amount
    raise Invalid(f"{literal} is no number, duration or size")


def is_scalar(metric: s.Metric) -> bool:
    return isinstance(metric, s.Scalar) or isinstance(metric, s.Binary) and is_scalar(metric.left) and is_scalar(metric.right)


class Parser:
    def __init__(self, text: str) -> None:
        self.tokens = [it for it in TOKEN.findall(text) if it]
        self.at = 0

    def peek(self, ahead: int = 0) -> str:
        return self.tokens[self.at + ahead] if self.at + ahead < len(self.tokens) else ""

    def next(self) -> str:
        self.at += 1
        return self.peek(-1)

    def accept(self, *tokens: str) -> str:
        return self.next().lower() if self.peek().lower() in tokens else ""

    def expect(self, *tokens: str) -> str:
        self.refuse_left_out()
        require(self.peek() in tokens, f"expected one of {tokens}, not {self.peek()!r}")
        return self.next()

    def refuse_left_out(self) -> None:
        if self.peek() in LEFT_OUT:
            raise Unspecified(self.peek())

    def at_string(self) -> bool:
        return len(self.peek()) > 1 and self.peek()[0] in '"`'

    def string(self) -> str:
        self.refuse_left_out()
        require(self.at_string(), f"expected a string, not {self.peek()!r}")
        token = self.next()
        if token[0] == "`":
            return token[1:-1]
        escape = r'\\([abfnrtv\\"]|[0-7]{3}|x[0-9a-fA-F]{2}|u[0-9a-fA-F]{4}|U[0-9a-fA-F]{8})'
        require("\\" not in re.sub(escape, "", token), f"unknown escape in {token}")
        return str(ast.literal_eval(token))

    def name(self) -> str:
        require(self.peek().isidentifier(), f"expected a name, not {self.peek()!r}")
        return self.next()

    def literal(self) -> str:
        return self.accept("-", "+") + self.next()

    def number(self) -> float:
        if (value := values.number(literal := self.literal())) is None:
            raise Invalid(f"expected a number, not {literal!r}")
        return value

    def duration(self) -> int:
        if (value := values.duration(literal := self.literal(), values.QUERY_UNITS)) is None:
            raise Invalid(f"expected a duration, not {literal!r}")
        return value

    def listed(self, item: Callable[[], T]) -> tuple[T, ...]:
        items = [item()]
        while self.accept(","):
            items.append(item())
        return tuple(items)

    def closed(self, inner: T, by: str = ")") -> T:
        self.expect(by)
        return inner

    # Log queries

    def logs(self) -> s.Logs:
        if self.accept("("):
            logs = self.closed(self.logs())
        else:
            self.expect("{")
            logs = s.Logs(self.closed(self.listed(self.matcher), "}"))
            require(not all(it.matches("") for it in logs.matchers), "every matcher accepts an empty value")
        return s.Logs(logs.matchers, logs.stages + self.stages())

    def matcher(self) -> s.Matcher:
        matcher = s.Matcher(self.name(), self.expect("=", "!=", "=~", "!~"), self.string())
        matcher.matches("")
        return matcher

    def stages(self) -> tuple[s.Stage, ...]:
        stages: list[s.Stage] = []
        while op := self.accept("|", "|=", "!=", "|~", "!~", "|>", "!>"):
            stages.append(self.stage() if op == "|" else self.line_filter(op))
        return tuple(stages)

    def line_filter(self, op: str) -> s.LineFilter:
        alternatives = [self.string()]
        while self.accept("or"):
            alternatives.append(self.string())
        for it in alternatives:
            extract.line_matches(op, it, "")
        return s.LineFilter(op, tuple(alternatives))

    def stage(self) -> s.Stage:
        if self.peek() in ("unpack", "decolorize"):
            raise Unspecified(self.peek())
        if kind := self.accept("json", "logfmt"):
            flags = []
            while kind == "logfmt" and (flag := self.accept("--strict", "--keep-empty")):
                flags.append(flag)
            wanted = self.listed(self.wanted) if self.peek().isidentifier() else ()
            for _, path in wanted if kind == "json" else ():
                extract.json_path(path)
            return s.Fields(kind, wanted, tuple(flags))
        if kind := self.accept("pattern", "regexp"):
            source = self.string()
            names = extract.pattern(source)[1::2] if kind == "pattern" else list(values.regex(source).groupindex)
            names = [it for it in names if it != "_"]
            require(names and len(set(names)) == len(names), f"{kind} needs named captures, each once")
            return s.Captures(kind, source)
        if self.accept("line_format"):
            return s.LineFormat(self.template())
        if self.accept("label_format"):
            assignments = self.listed(self.assignment)
            names = [it.name for it in assignments]
            require(len(set(names)) == len(names) and "__error__" not in names, "a label cannot be set so")
            return s.LabelFormat(assignments)
        if kind := self.accept("drop", "keep"):
            return s.Projection(kind, self.listed(self.name_or_matcher))
        if self.accept("unwrap"):
            if self.peek(1) != "(":
                return s.Unwrap(self.name())
            conversion = self.closed(self.expect("duration", "duration_seconds", "bytes"), "(")
            return s.Unwrap(self.closed(self.name()), conversion)
        return s.LabelFilter(self.disjunction())

    def name_or_matcher(self) -> str | s.Matcher:
        return self.matcher() if self.peek(1) in ("=", "!=", "=~", "!~") else self.name()

    def wanted(self) -> tuple[str, str]:
        name = self.name()
        return name, self.string() if self.accept("=") else name

    def template(self) -> str:
        extract.render(template := self.string(), {}, "")
        return template

    def assignment(self) -> s.Assignment:
        name = self.closed(self.name(), "=")
        return s.Assignment(name, self.template(), True) if self.at_string() else s.Assignment(name, self.name(), False)

    def disjunction(self) -> s.Predicate:
        left = self.conjunction()
        while self.accept("or"):
            left = s.Junction("or", left, self.conjunction())
        return left

    def conjunction(self) -> s.Predicate:
        left = self.predicate()
        while self.accept("and"):
            left = s.Junction("and", left, self.predicate())
        # Loki's grammar gives a comma and a space no rank, so all that follows is their right side.
        if self.accept(",") or self.peek() == "(" or (self.peek().isidentifier() and self.peek().lower() != "or"):
            return s.Junction("and", left, self.disjunction())
        return left

    def predicate(self) -> s.Predicate:
        if self.accept("("):
            return self.closed(self.disjunction())
        if self.peek(2).startswith(('"', "`", "ip")):
            return self.matcher()
        comparison = s.Comparison(self.name(), self.expect("=", *COMPARISONS), self.literal())
        require(comparison.name not in ("__error__", "__error_details__"), "an error can only be compared with a string")
        typed(comparison.literal)
        return comparison

    # Metric queries

    def metric(self, level: int = 0) -> s.Metric:
        if level == len(PRECEDENCE):
            return self.operand()
        left = self.metric(level + 1)
        while op := self.accept(*PRECEDENCE[level]):
            as_bool, matching = bool(self.accept("bool")), self.grouping("on", "ignoring")
            group = self.grouping("group_left", "group_right") if matching else None
            right = self.metric(level if op == "^" else level + 1)
            require(op not in SET_OPERATORS or not (is_scalar(left) or is_scalar(right)), f"{op} needs two vectors")
            left = s.Binary(op, left, right, as_bool, matching, group)
        return left

    def grouping(self, *kinds: str) -> s.Grouping | None:
        if not (kind := self.accept(*kinds)):
            return None
        if kind.startswith("group_") and self.peek() != "(":
            return s.Grouping(kind, ())
        self.expect("(")
        return s.Grouping(kind, self.closed(() if self.peek() == ")" else self.listed(self.name)))

    def vector(self) -> s.Metric:
        require(not is_scalar(metric := self.metric()), "expected a vector")
        return metric

    def operand(self) -> s.Metric:
        self.refuse_left_out()
        if self.accept("("):
            return self.closed(self.metric())
        if function := self.accept(*RANGES):
            return self.range(function)
        if function := self.accept(*AGGREGATES):
            grouping = self.closed(self.grouping("by", "without"), "(")
            k = self.closed(self.number(), ",") if function in ("topk", "bottomk") else None
            require(k is None or k >= 1 and k.is_integer(), "k must be a positive integer")
            inner = self.closed(self.vector())
            grouping = grouping or self.grouping("by", "without")
            require(not (grouping and function.startswith("sort")), "a sort has no grouping")
            return s.Aggregate(function, inner, grouping, None if k is None else int(k))
        if self.accept("vector"):
            self.expect("(")
            return s.Vector(self.closed(self.number()))
        if self.accept("label_replace"):
            self.expect("(")
            inner, arguments = self.closed(self.vector(), ","), self.closed(self.listed(self.string))
            require(len(arguments) == 4, "label_replace takes four strings")
            values.regex(arguments[3])
            return s.LabelReplace(inner, *arguments)
        return s.Scalar(self.number())

    def windowed(self) -> tuple[s.Logs, int, int]:
        start = self.at
        if self.accept("("):
            try:
                return self.closed(self.windowed())
            except Invalid:
                self.at = start
        logs = self.closed(self.logs(), "[")
        width = self.closed(self.duration(), "]")
        offset = self.duration() if self.accept("offset") else 0
        return s.Logs(logs.matchers, logs.stages + self.stages()), width, offset

    def range(self, function: str) -> s.Range:
        self.expect("(")
        parameter = self.closed(self.number(), ",") if function == "quantile_over_time" else None
        logs, width, offset = self.closed(self.windowed())
        stages = logs.stages
        grouping = self.grouping("by", "without")
        unwraps = [at for at, it in enumerate(stages) if isinstance(it, s.Unwrap)]
        require(width > 0, "a range must be positive")
        require(function in OF_EITHER or bool(unwraps) != (function in OF_LINES), f"{function} does not go with this pipeline")
        require(not unwraps or all(isinstance(it, s.LabelFilter) for it in stages[unwraps[0] + 1 :]), "only label filters follow unwrap")
        require(not grouping or function in GROUPABLE, f"{function} has no grouping")
        return s.Range(function, logs, width, offset, parameter, grouping)
