"""Random queries that mean the same in Stratum and in DuckDB, and whose answers do not depend on the plan.

A query is a tree of `Node`s, each of a type, so that `smaller` can cut a failing one down. Values come from small sets, which makes
joins and comparisons match often. Every LIMIT, and every window that counts rows, is ordered by all the columns that it can see.
"""

import random
from dataclasses import dataclass

INT, TEXT, BOOL, FLOAT, TIME = "BIGINT", "VARCHAR", "BOOLEAN", "DOUBLE", "TIMESTAMP"
TRACES = [f"{n:032x}" for n in range(1, 6)]
SPANS = [f"{n:016x}" for n in range(1, 6)]
WORDS = ["a", "b", "ab", "B", "a b", "a%", "é", "1", "12"]
SERVICES = ["a", "b", "shop"]
LEVELS = ["INFO", "WARN", "ERROR", "FATAL"]
STATUSES = ["UNSET", "OK", "ERROR"]
NUMBERS = [0, 1, 2, 3, 9, 17]
# Sums and products of these do not fit in a BIGINT.
HUGE = ["9223372036854775807", "(-9223372036854775807 - 1)", "4611686018427387904", "(-4611686018427387904)", "3037000500"]
# Seconds after the start of the data. Some are on the edges of minutes and hours.
OFFSETS = [0, 1, 59, 60, 61, 1800, 3599, 3600, 3601, 7200]


@dataclass(frozen=True)
class Column:
    sql: str
    type: str
    # Literals that it is worth comparing with.
    values: tuple = ()


def columns(*rows):
    return [Column(sql, type, tuple(values)) for sql, type, values in rows]


SHARED = columns(
    ("time", TIME, []),
    ("service", TEXT, SERVICES),
    ("host", TEXT, WORDS),
    ("trace_id", TEXT, TRACES),
    ("span_id", TEXT, SPANS),
    ("attributes['k']", TEXT, WORDS),
)
TABLES = {
    "logs": SHARED + columns(("level", TEXT, LEVELS), ("body", TEXT, WORDS), ("severity_number", INT, NUMBERS), ("flags", INT, NUMBERS)),
    "spans": SHARED
    + columns(("name", TEXT, WORDS), ("status", TEXT, STATUSES), ("parent_span_id", TEXT, SPANS), ("duration_ns", INT, NUMBERS), ("flags", INT, NUMBERS)),
}


@dataclass(frozen=True)
class Node:
    """`template` has an @ for each child. Nodes of one `type` can stand in for each other; an "optional" one can be left out."""

    type: str
    template: str
    children: tuple = ()

    def __str__(self):
        first, *rest = self.template.split("@")
        return first + "".join(f"{child}{text}" for child, text in zip(self.children, rest, strict=True))

    def descendants(self):
        for child in self.children:
            yield child
            yield from child.descendants()


def node(type, template, *children):
    return Node(type, template, children)


def listed(items, separator=", "):
    return Node("list", separator.join("@" * len(items)), tuple(items))


NOTHING = node("optional", "")
SIMPLEST = {INT: ["1"], TEXT: ["'a'"], BOOL: ["true", "false"], "optional": [""]}


def smaller(tree):
    """Trees with one part cut down. Many are not valid."""
    yield from (node(tree.type, text) for text in SIMPLEST.get(tree.type, []) if tree.children)
    if tree.type not in ("list", "part", "optional"):
        yield from (inner for inner in tree.descendants() if inner.type == tree.type)
    for at, child in enumerate(tree.children):
        before, after = tree.children[:at], tree.children[at + 1 :]
        if tree.type == "list" and before + after:
            yield listed(before + after, tree.template.split("@")[1])
        yield from (Node(tree.type, tree.template, (*before, less, *after)) for less in smaller(child))


@dataclass(frozen=True)
class Scope:
    columns: list
    # Those of the queries around this one.
    outer: tuple = ()
    has_subqueries: bool = True

    def plain(self):
        return Scope(self.columns, (), False)


# For each type, the ways to make it. A letter in braces is an operand: Integer, Text, Boolean, Float, Date and time, or Same as the result.
ANY_TYPE = [
    "coalesce({S}, {S})", "coalesce({S}, {S}, {S})", "nullif({S}, {S})", "CASE WHEN {B} THEN {S} END", "CASE WHEN {B} THEN {S} ELSE {S} END",
    "CASE WHEN {B} THEN {S} WHEN {B} THEN {S} ELSE {S} END", "CASE {I} WHEN {I} THEN {S} WHEN {I} THEN {S} ELSE {S} END", "CASE {T} WHEN {T} THEN {S} END",
]  # fmt: skip
FORMS = {
    INT: [
        "({I} + {I})", "({I} - {I})", "({I} * {I})", "({I} / nullif({I}, 0))", "({I} % nullif({I}, 0))", "(- {I})", "abs({I})", "({I} & {I})", "({I} | {I})",
        "CAST(length({T}) AS BIGINT)", "CAST(strpos({T}, {T}) AS BIGINT)", "CAST({B} AS BIGINT)", "TRY_CAST({T} AS BIGINT)", "greatest({I}, {I})", "least({I}, {I})",
        "CAST(extract(minute FROM {D}) AS BIGINT)", "CAST(floor({F}) AS BIGINT)", "CAST(TRY_CAST({I} * 20 AS TINYINT) AS BIGINT)",
    ],
    TEXT: [
        "({T} || {T})", "concat({T}, {T})", "lower({T})", "upper({T})", "substr({T}, 2)", "left({T}, 1)", "replace({T}, 'a', {T})", "trim({T})",
        "CAST({I} AS VARCHAR)", "CAST({B} AS VARCHAR)", "greatest({T}, {T})", "split_part({T}, ' ', 1)", "concat_ws('-', {T}, {T})",
    ],
    BOOL: [
        "(NOT {B})", "({B} IS TRUE)", "({B} IS NOT TRUE)", "({B} IS FALSE)", "({B} IS NOT FALSE)", "({B} IS NULL)", "starts_with({T}, {T})", "({T} LIKE {T})",
        "({I} < {F})", "(TRY_CAST({I} * 20 AS TINYINT) > 30)", "(CAST({I} AS VARCHAR) = {T})", "(CAST({D} AS DATE) <= {D})", "(floor({F}) = {I})",
    ],
    FLOAT: ["CAST({I} AS DOUBLE)", "({F} + {F})", "({F} * {I})", "({F} / 2)", "(- {F})", "abs({F})", "ceil({F})", "power({F}, 0)", "power({F}, 2)"],
    TIME: ["date_trunc('minute', {D})", "date_trunc('hour', {D})", "({D} + INTERVAL '1 minute')", "({D} - INTERVAL '1 hour')"],
}  # fmt: skip
OPERANDS = {"I": INT, "T": TEXT, "B": BOOL, "F": FLOAT, "D": TIME}
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]
PATTERNS = ["%", "a%", "%b", "_", "%a%", "a", "a_", "%%b%", "", "% b", "E%", "%0_"]
REGEXES = ["a", "^a", "b$", "^a$", "^(a|b)$", "a|b", "^a|b$", ".*", "", "^$", "^a.*", "[ab]", "a%", "^a_$", "(?i)b"]


class Generator:
    # What another reference needs otherwise.
    forms, operands = FORMS, OPERANDS
    subject_types = [INT, INT, TEXT, TEXT, FLOAT, TIME]
    joins = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "LEFT SEMI JOIN", "LEFT ANTI JOIN"]
    aggregates = {INT: ["count(*)", "count(@)", "count(DISTINCT @)", "sum(@)", "sum(DISTINCT @)"], BOOL: ["bool_and(@)", "bool_or(@)"], FLOAT: ["sum(@)", "median(@)"]}

    def __init__(self, seed, times):
        """`times` are the literals of TIMESTAMP, as text."""
        self.random, self.times, self.names, self.with_tables = random.Random(seed), times, 0, {}
        self.pick = self.random.choice
        # Reusing what was made before gives the optimiser's rules on equal operands something to match.
        self.made = []
        self.has_huge = seed % 10 == 0

    def chance(self, probability):
        return self.random.random() < probability

    def some(self, make, most):
        return [make() for _ in range(self.random.randint(1, most))]

    def name(self, prefix):
        self.names += 1
        return f"{prefix}{self.names}"

    def type(self):
        return self.pick([INT] * 4 + [TEXT] * 5 + [BOOL] * 2 + [FLOAT, TIME])

    def optional(self, probability, template, make):
        return node("optional", template, make()) if self.chance(probability) else NOTHING

    # Expressions

    def literal(self, type, values=()):
        if self.chance(0.1):
            return node(type, f"CAST(NULL AS {type})")
        if type == INT and self.has_huge and self.chance(0.4):
            return node(type, f"CAST({self.pick(HUGE)} AS BIGINT)")
        if type == TEXT:
            return node(type, f"'{self.pick(values or WORDS)}'")
        if type == TIME:
            return node(type, f"TIMESTAMP '{self.pick(self.times)}'")
        texts = {INT: NUMBERS + ["(-1)"], BOOL: ["true", "false"], FLOAT: [f"CAST({n} AS DOUBLE)" for n in (0, 0.5, 1, 2.5, -1.5)]}
        return node(type, str(self.pick(texts[type])))

    def column(self, type, scope):
        among = scope.outer if scope.outer and self.chance(0.08) else scope.columns
        fitting = [column for column in among if column.type == type]
        return self.pick(fitting) if fitting else None

    def expr(self, type, scope, depth):
        again = [made for made, within in self.made if made.type == type and within is scope]
        if again and self.chance(0.15):
            return self.pick(again)
        made = self.new_expr(type, scope, depth)
        self.made.append((made, scope))
        return made

    def new_expr(self, type, scope, depth):
        if type == INT and self.has_huge and self.chance(0.25):
            return node(type, f"(@ {self.pick('+-*')} @)", self.expr(INT, scope, depth - 1), self.literal(INT))
        if type == BOOL and depth > 0 and self.chance(0.75):
            return self.predicate(scope, depth)
        if depth <= 0 or self.chance(0.45):
            column = self.column(type, scope)
            if column and self.chance(0.8):
                return node(type, column.sql)
            return self.test(scope, 0) if type == BOOL and self.chance(0.8) else self.literal(type)
        if scope.has_subqueries and self.chance(0.12):
            return self.scalar_subquery(type, scope, depth - 1)
        first, *rest = self.pick(self.forms[type] if self.chance(0.6) else ANY_TYPE).split("{")
        operands = [self.expr(self.operands.get(part[0], type), scope, depth - 1) for part in rest]
        return node(type, first + "".join("@" + part[2:] for part in rest), *operands)

    def subject(self, scope, depth):
        """An expression to test, and literals that it may equal."""
        if scope.columns and self.chance(0.7):
            column = self.pick(scope.columns)
            return node(column.type, column.sql), column.values
        return self.expr(self.pick(self.subject_types + [BOOL] * (depth > 0)), scope, depth), ()

    def test(self, scope, depth, subject=None):
        left, values = subject or self.subject(scope, depth)
        other = lambda: self.literal(left.type, values) if self.chance(0.75) else self.expr(left.type, scope, depth)
        no = self.pick(["", "NOT "])
        match self.pick(["compare"] * 4 + ["in"] * 3 + ["null", "between", "distinct", "pattern"]):
            case "in":
                item = lambda: node(left.type, "NULL") if self.chance(0.07) else other()
                # The parser takes `IN ((SELECT` for the start of a subquery.
                items = sorted(self.some(item, 6), key=lambda item: "SELECT" in str(item))
                return node(BOOL, f"(@ {no}IN (@))", left, listed([self.literal(left.type, values)] * ("SELECT" in str(items[0])) + items))
            case "null":
                return node(BOOL, f"(@ IS {no}NULL)", left)
            case "between":
                return node(BOOL, f"(@ {no}BETWEEN @ AND @)", left, other(), other())
            case "distinct":
                return node(BOOL, f"(@ IS {no}DISTINCT FROM @)", left, other())
            case "pattern" if left.type == TEXT and self.chance(0.6):
                return node(BOOL, f"(@ {no}{self.pick(['LIKE', 'ILIKE'])} '{self.pick(PATTERNS)}')", left)
            case "pattern" if left.type == TEXT:
                return node(BOOL, f"({no}regexp_like(@, '{self.pick(REGEXES)}'))", left)
        return node(BOOL, f"(@ {self.pick(COMPARISONS)} @)", *self.random.sample([left, other()], 2))

    def predicate(self, scope, depth, subject=None):
        roll = self.random.random()
        if depth > 0 and roll < 0.35:
            subject = subject or (self.subject(scope, 0) if self.chance(0.5) else None)
            operand = lambda: self.predicate(scope, depth - 1, subject) if subject else self.expr(BOOL, scope, depth - 1)
            return node(BOOL, f"({self.pick(['', '', '', 'NOT '])}(@ {self.pick(['AND', 'OR'])} @))", operand(), operand())
        if depth > 0 and roll < 0.6 and scope.has_subqueries:
            return self.subquery_test(scope, depth - 1)
        return self.test(scope, depth - 1, subject)

    def around(self, scope):
        """The columns that a subquery may refer to."""
        is_grouped = any("(" in column.sql for column in scope.columns)
        qualified = [column for column in scope.columns if "." in column.sql]
        return (*qualified, *(scope.outer if self.chance(0.1) else ())) if self.chance(0.5) and not is_grouped else ()

    def subquery_test(self, scope, depth):
        no, (left, values) = self.pick(["", "NOT "]), self.subject(scope.plain(), depth)
        rows = self.query([Column("", left.type, values)], depth, self.around(scope))
        if self.chance(0.35):
            return node(BOOL, f"({no}EXISTS (@))", rows)
        quantified = f"{self.pick(COMPARISONS)} {self.pick(['ANY', 'ALL'])}"
        # The parser takes `ANY ((` for the start of an expression.
        rows = rows if str(rows).startswith("SELECT") else node("query", "SELECT * FROM (@) AS whole", rows)
        return node(BOOL, f"(@ {no + 'IN' if self.chance(0.75) else quantified} (@))", left, rows)

    def scalar_subquery(self, type, scope, depth):
        outer = self.around(scope)
        if self.chance(0.15):
            return node(type, "(SELECT * FROM (@) AS one ORDER BY 1 LIMIT 1)", self.query([Column("", type)], depth, outer))
        source, inner = self.source(depth, outer)
        value = self.expr(type, self.measures(inner, [type, INT]), 1) if self.chance(0.3) else self.aggregate(type, inner)
        having = self.optional(0.1, " HAVING count(*) >= 0 AND @", lambda: self.test(self.measures(inner, [INT]), 0))
        # The count keeps it an aggregation, whatever `value` is.
        value = value if "count(" in str(value) or value.template.startswith(("min", "max")) else node(type, "CASE WHEN count(*) >= 0 THEN @ END", value)
        return node(type, "(SELECT @ FROM @@@)", value, source, self.where(inner, depth), having)

    def aggregate(self, type, scope, over=None):
        calls = self.aggregates | {TEXT: ["string_agg(@, ',' ORDER BY @)"] * (over is None and self.chance(0.3))}
        call = self.pick(calls.get(type, []) + ["min(@)", "max(@)"])
        plain = scope.plain()
        if self.has_huge and type == INT and "sum" in call:
            plain = Scope(plain.columns + [Column(f"CAST({self.pick(HUGE)} AS BIGINT)", INT)] * 2, (), False)
        arguments = [self.expr(self.type() if "count" in call else type, plain, 1)] * call.count("@")
        only = self.optional(0.15, " FILTER (WHERE @)", lambda: self.predicate(plain, 1))
        call = node(type, call + "@@", *arguments, only, over or NOTHING)
        # DuckDB's sum of integers has 128 bits.
        return node(type, "CAST(@ AS BIGINT)", call) if type == INT and "sum" in call.template else call

    def measures(self, scope, types, keys=()):
        """What can be named after GROUP BY."""
        return Scope([*keys, *(Column(str(self.aggregate(type, scope)), type) for type in types)], (), False)

    def order(self, keys):
        directions = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        return node("part", ", ".join(f"{key}{self.pick(directions)}" for key in keys))

    def window(self, type, scope):
        names = [column.sql for column in scope.columns]
        partition = self.optional(0.6, "PARTITION BY @", lambda: node("part", self.pick(names)))
        total, partial = self.order(self.random.sample(names, len(names))), self.order([self.pick(names)])
        rows = self.pick(["1 PRECEDING AND CURRENT ROW", "UNBOUNDED PRECEDING AND 1 PRECEDING", "1 FOLLOWING AND 2 FOLLOWING", "CURRENT ROW AND UNBOUNDED FOLLOWING"])
        frame = node("part", f" OVER (@ ORDER BY @ ROWS BETWEEN {rows})", partition, total)
        match self.pick(["rank", "rank", "offset", "edge", "aggregate", "aggregate"]):
            case "rank" if type == INT:
                call, order = self.pick([("row_number()", total), ("ntile(3)", total), ("rank()", partial), ("dense_rank()", partial)])
                return node(INT, f"CAST({call} OVER (@ ORDER BY @) AS BIGINT)", partition, order)
            case "offset":
                return node(type, f"{self.pick(['lag', 'lead'])}(@) OVER (@ ORDER BY @)", self.expr(type, scope.plain(), 1), partition, total)
            case "edge":
                return node(type, f"{self.pick(['first_value', 'last_value'])}(@)@", self.expr(type, scope.plain(), 1), frame)
        return self.aggregate(type, scope, self.pick([frame, node("part", " OVER (@)", partition), node("part", " OVER (@ ORDER BY @)", partition, partial)]))

    # Queries

    def table(self, depth, outer, lateral=False):
        alias = self.name("t")
        if lateral or depth > 0 and self.chance(0.3):
            shape = self.shape()
            source, found = node("part", f"{'LATERAL ' * lateral}(@) AS {alias}", self.query(shape, depth - 1, outer)), named(shape)
        elif self.chance(0.08):
            found = named(self.shape())
            rows = self.some(lambda: node("part", "(@)", listed([self.literal(column.type, column.values) for column in found])), 4)
            source = node("part", f"(VALUES @) AS {alias}({', '.join(column.sql for column in found)})", listed(rows))
        else:
            table, found = self.pick([*TABLES.items(), *self.with_tables.items()])
            # People leave tables unnamed, and then a subquery's may have the name of the one around it.
            is_free = table not in self.unnamed and not any(column.sql.startswith(table + ".") for column in outer)
            alias = table if is_free and self.chance(0.4) else alias
            source = node("part", table if alias == table else f"{table} AS {alias}")
        return source, [Column(f"{alias}.{column.sql}", column.type, column.values) for column in found], alias

    unnamed = ()

    def equality(self, left, right):
        pairs = [(a, b) for a in left for b in right if a.type == b.type and (a.values == b.values or self.chance(0.1))]
        if not pairs:
            return node(BOOL, "true")
        operator = self.pick(["="] * 8 + ["<", "<>", "IS NOT DISTINCT FROM"])
        return node(BOOL, "({} {} {})".format((pair := self.pick(pairs))[0].sql, operator, pair[1].sql))

    def source(self, depth, outer):
        before, self.unnamed = self.unnamed, ()
        outer_of_tables = outer if self.chance(0.3) else ()
        source, found, alias = self.table(depth, outer_of_tables)
        for _ in range(self.pick([0, 0, 0, 1, 1, 2] if depth > 1 else [0, 0, 0, 1])):
            self.unnamed += (alias,)
            lateral = depth > 0 and self.chance(0.06)
            right, more, alias = self.table(depth, tuple(found) if lateral else outer_of_tables, lateral)
            kind = self.pick(["JOIN", "LEFT JOIN"] + self.joins * (not lateral))
            on, both = self.equality(found, more), Scope(found + more, (), self.chance(0.1))
            if self.chance(0.4):
                on = node(BOOL, f"(@ {self.pick(['AND', 'AND', 'AND', 'OR'])} @)", on, self.predicate(both, 1))
            shared = [a.sql.split(".")[1] for a in found for b in more if a.sql.split(".")[1] == b.sql.split(".")[1] and a.type == b.type and a.sql[-1].isalpha()]
            if kind in ("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN") and shared and len(self.unnamed) == 1 and not lateral and self.chance(0.15):
                key = self.pick(shared)
                source = node("part", f"@ {kind} @ USING ({key})", source, right)
                merged = [Column(key, column.type, column.values) for column in found if column.sql.endswith("." + key)]
                self.unnamed = before
                return source, Scope(found + more + merged, outer)
            source = node("part", "@ CROSS JOIN @", source, right) if kind == "JOIN" and self.chance(0.1) else node("part", f"@ {kind} @ ON @", source, right, on)
            found = found if "SEMI" in kind or "ANTI" in kind else found + more
        self.unnamed = before
        return source, Scope(found, outer)

    def where(self, scope, depth):
        tests = [self.predicate(scope, depth)] * self.chance(0.55) + [self.equality(scope.columns, scope.outer)] * (bool(scope.outer) and self.chance(0.85))
        tests += [self.equality(scope.columns, scope.columns)] * self.chance(0.08)
        return node("optional", " WHERE @", listed(tests, " AND ")) if tests else NOTHING

    def shape(self):
        known = [column for table in TABLES.values() for column in table]
        return self.some(lambda: self.pick(known) if self.chance(0.6) else Column("", self.type()), 3)

    def output(self, wanted, scope, depth):
        alike = [column for column in scope.columns if (column.type, column.values) == (wanted.type, wanted.values)]
        return node(wanted.type, self.pick(alike).sql) if alike and self.chance(0.65) else self.expr(wanted.type, scope, depth)

    def select(self, shape, depth, outer):
        source, scope = self.source(depth, outer)
        where, grouping, visible = self.where(scope, depth), NOTHING, Scope(scope.columns, outer, self.chance(0.3))
        if self.chance(0.3):
            keys = {str(key): key for key in (self.subject(scope.plain(), 1)[0] for _ in range(self.pick([0, 1, 1, 2])))}
            # A constant there would be taken for a position.
            keys = [Column(sql, key.type) for sql, key in keys.items() if any(column.sql in sql for column in scope.columns)]
            visible = self.measures(scope, [INT, *(column.type for column in shape)], keys)
            form = self.pick(["{}"] * 6 + ["ROLLUP ({})", "CUBE ({})"])
            having = self.optional(0.3, " HAVING @" if keys else " AND @", lambda: self.predicate(Scope(visible.columns, (), self.chance(0.2)), 1))
            by = " GROUP BY " + form.format(", ".join(key.sql for key in keys))
            grouping = node("part", by + "@" if keys else " HAVING count(*) >= 0@", having)
        outputs = [self.output(column, visible, min(depth, 2)) for column in shape]
        if self.chance(0.12):
            outputs[-1] = self.window(shape[-1].type, visible)
        outputs = listed([node("part", f"@ AS c{at}", output) for at, output in enumerate(outputs)])
        if self.chance(0.04) and " OVER " not in str(outputs):
            order = self.order(f"c{at}" for at in range(len(shape)))
            return node("query", "SELECT * FROM (SELECT DISTINCT ON (c0) @ FROM @@@ ORDER BY @) AS first", outputs, source, where, grouping, order)
        if self.chance(0.05) and " OVER " not in str(outputs):
            # By columns that are not selected.
            order = self.order(self.random.sample([column.sql for column in visible.columns], len(visible.columns)))
            return node("query", f"SELECT * FROM (SELECT @ FROM @@@ ORDER BY @ LIMIT {self.pick([1, 3, 10])}) AS top", outputs, source, where, grouping, order)
        return node("query", "SELECT @@ FROM @@@", self.optional(0.12, "DISTINCT @", lambda: NOTHING), outputs, source, where, grouping)

    def query(self, shape, depth, outer=()):
        if depth > 0 and self.chance(0.17):
            operator = self.pick(["UNION", "INTERSECT", "EXCEPT"]) + self.pick(["", " ALL"])
            body = node("query", f"(@) {operator} (@)", self.query(shape, depth - 1, outer), self.query(shape, depth - 1, outer))
        else:
            body = self.select(shape, depth, outer)
        if self.chance(0.12):
            order = self.order(self.random.sample(range(1, len(shape) + 1), len(shape)))
            return node("query", f"@ ORDER BY @ LIMIT {self.pick([0, 1, 1, 2, 5, 20])}{self.pick(['', '', ' OFFSET 1', ' OFFSET 4'])}", body, order)
        return body

    def statement(self):
        depth = self.pick([1, 2, 2, 3])
        if not self.chance(0.1):
            return self.query(self.shape(), depth)
        shape = self.shape()
        definition = self.query(shape, 1)
        self.with_tables["w"] = named(shape)
        return node("query", "WITH w AS (@) @", definition, self.query(self.shape(), depth))


def frugally(sql):
    """For Stratum: the same answer, by the plan for little memory."""
    return f"SELECT * FROM ({sql}) AS whole WHERE (SELECT needs_frugal_plan())"


def named(shape):
    return [Column(f"c{at}", column.type, column.values) for at, column in enumerate(shape)]
