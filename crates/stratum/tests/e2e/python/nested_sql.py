"""Writes statements of two to four levels for `nested.py`. Maps are carried through the levels, and names are used again.

A column is a name and a type. An item of a select list is an expression, a name and a type.
"""

import random
import re

COMMON = [("time", "ts"), ("service", "text"), ("host", "text"), ("trace_id", "text"), ("span_id", "text")]
MAPS = [("attributes", "map"), ("resource", "map")]
TABLES = {"logs": COMMON + [("level", "text"), ("body", "text"), ("severity_number", "int")] + MAPS,
          "spans": COMMON + [("parent_span_id", "text"), ("name", "text"), ("status", "text"), ("duration_ns", "int")] + MAPS}
KEYS = ["http.route", "user.id", "ms", "code", "n", "ver", "host.name", "http.route", "n", "ver"]
SORT_KEYS = ["n", "ver", "host.name", "service.name", "code", "ms", "http.route"]
IDS = ("trace_id", "span_id")


def of_type(columns, wanted):
    return [name for name, kind in columns if kind == wanted]


def qualified(alias, columns):
    return [(f"{alias}.{name}", kind) for name, kind in columns]


def bare_name(expression):
    return expression.split(".")[-1] if re.fullmatch(r"[\w.]+", expression) else None


def select(items, rest, head="SELECT"):
    """A query, and its columns."""
    listed = ", ".join(value if value.split(".")[-1] == name else f"{value} AS {name}" for value, name, _ in items)
    return f"{head} {listed} FROM {rest}", [(name, kind) for _, name, kind in items]


class Nested:
    """Every statement has one right answer: each LIMIT, OFFSET and DISTINCT ON has an order without ties."""

    def __init__(self, seed):
        self.dice, self.aliases, self.definitions, self.defined = random.Random(seed), 0, [], []
        self.pick = self.dice.choice
        self.direction = self.pick(["", " DESC"])

    def chance(self, share):
        return self.dice.random() < share

    def alias(self):
        self.aliases += 1
        return f"t{self.aliases}"

    def scalar_type(self, columns):
        return self.pick(["text" if kind == "map" else kind for _, kind in columns])

    def leaf(self, columns, kind):
        names, maps, texts = of_type(columns, kind), of_type(columns, "map"), of_type(columns, "text")
        if kind == "text" and maps and (not names or self.chance(0.45)):
            return f"{self.pick(maps)}['{self.pick(KEYS)}']"
        if kind == "int" and maps and (not names or self.chance(0.4)):
            return f"CAST({self.pick(maps)}['{self.pick(['n', 'ms', 'code'])}'] AS BIGINT)"
        if names:
            return self.pick(names)
        if kind == "int" and texts:
            return f"CAST(length({self.pick(texts)}) AS BIGINT)"
        return {"text": "'x'", "int": "CAST(1 AS BIGINT)"}.get(kind)

    def value(self, columns, kind, computed=False, base=None):
        x, other, test = base or self.leaf(columns, kind), lambda: self.leaf(columns, kind), lambda: self.test(columns, False)
        if not computed or x is None or kind == "map":
            return x
        if kind == "ts":
            return self.pick([f"date_trunc('hour', {x})", f"date_trunc('day', {x})", f"date_bin(INTERVAL '6 hours', {x})", f"({x} + INTERVAL '3 hours')", f"date_trunc('minute', {x})"])
        form = self.pick({
            "text": [f"lower({x})", f"upper({x})", f"coalesce({x}, '-')", lambda: f"coalesce({x}, {other()})", f"reverse({x})", f"substr({x}, 2, 3)", f"{x} || 'z'",
                     lambda: f"CASE WHEN {test()} THEN {x} ELSE 'other' END", f"nullif({x}, 'db')", lambda: f"CASE WHEN {test()} THEN {x} END"],
            "int": [f"(0 - {x})", f"(-{x})", f"({x} / 10)", f"({x} % 7)", f"coalesce({x}, 0)", lambda: f"({x} + {other()})", f"abs({x} - 100)",
                    lambda: f"CASE WHEN {test()} THEN {x} ELSE 0 END"]}[kind])
        return form() if callable(form) else form

    def test(self, columns, compound=True):
        pick = self.pick
        if compound and self.chance(0.3):
            return f"({self.test(columns, False)} {pick(['AND', 'OR'])} {self.test(columns, False)})"
        kind = self.scalar_type(columns)
        x = self.value(columns, kind, compound and self.chance(0.25))
        if self.chance(0.25):
            return f"{x} IS {pick(['NOT ', 'NOT ', ''])}NULL"
        if kind == "text":
            return pick([f"{x} > '{pick(['/d', '5', 'c', 'D', 'a'])}'", f"{x} <> '{pick(['db', '/cart', 'v1', 'INFO'])}'", f"{x} < '{pick(['e', 'v2', 'u', '8'])}'",
                         f"{x} LIKE '%{pick('ae1c')}%'", f"{x} IN ('db', 'frontend', '/cart', 'v1', 'INFO', 'OK', '200', 'db-1')", f"{x} = '{pick(['frontend', 'v1', '/cart', '200'])}'"])
        if kind == "int":
            return f"{x} {pick(['>', '<', '>=', '<>', '<='])} {pick([0, 1, 2, 3, 9, 200, 500, 100000])}"
        return f"{x} {pick(['>', '<', '>=', '<='])} @{pick([3, 7.01, 12, 18, 25.5])}"

    def source(self, depth):
        """An item of FROM, its alias, and its columns."""
        if self.defined and self.chance(0.15):
            (name, columns), alias = self.pick(self.defined), self.alias()
            return f"{name} {alias}", alias, columns
        if depth <= 0:
            table, alias = self.pick(list(TABLES)), self.alias()
            return f"{table} {alias}", alias, TABLES[table]
        (query, columns), alias = self.query(depth), self.alias()
        if self.chance(0.4):
            self.definitions.append(f"{alias} AS ({query})")
            self.defined.append((alias, columns))
            return alias, alias, columns
        return f"({query}) {alias}", alias, columns

    def add(self, items, columns, value, kind, preferred=None):
        """Adds an item, often under a name that means something else below."""
        used, below = {name for _, name, _ in items}, [name.split(".")[-1] for name, _ in columns]
        names = [preferred, self.pick(below) if self.chance(0.4) else None, self.pick(["k", "v", "n", "route"]), f"c{len(used)}", self.alias() + "c"]
        items.append((value, next(name for name in names if name and name not in used), kind))

    def items(self, columns, maps=True):
        items, chosen = [], self.dice.sample(columns, min(len(columns), self.pick([1, 2, 2, 3, 3, 4])))
        if of_type(columns, "map") and self.chance(0.5):
            chosen.append((self.pick(of_type(columns, "map")), "map"))
        self.dice.shuffle(chosen)
        for column, kind in dict.fromkeys(chosen):
            name = column.split(".")[-1]
            if kind == "map" and (not maps or self.chance(0.35)):
                entry = f"{column}['{self.pick(KEYS)}']"
                self.add(items, columns, self.value(columns, "text", self.chance(0.3), entry), "text")
            elif kind != "map" and self.chance(0.4):
                self.add(items, columns, self.value(columns, kind, True, column), kind, name if self.chance(0.8) else None)
            else:
                self.add(items, columns, column, kind, name if self.chance(0.85) else None)
        return items

    def items_like(self, columns, model):
        items = []
        for *_, kind in model:
            if (value := self.value(columns, kind, self.chance(0.3))) is None:
                return None
            self.add(items, columns, value, kind, bare_name(value))
        return items

    def shared(self, left, right):
        return [name for name, kind in left if (name, kind) in right and kind != "map"]

    def tables(self, depth):
        """What follows FROM, up to the end of WHERE, and its columns."""
        text, a, columns = self.source(depth - 1)
        if self.chance(0.25):
            other, b, others = self.source(self.pick([0, depth - 1, depth - 1]))
            left, right, shared = qualified(a, columns), qualified(b, others), self.shared(columns, others)
            if shared and self.chance(0.75):
                key = self.pick([name for name in shared if name in IDS] or shared)
                on = f"{a}.{key} = {b}.{key}"
            else:
                kind = self.pick(["text", "text", "int"])
                on = f"{self.leaf(left, kind)} = {self.leaf(right, kind)}"
            if self.chance(0.3):
                on += f" AND {self.test(self.pick([left, right]), False)}"
            if self.chance(0.25):
                return f"{text} WHERE {self.pick(['', 'NOT '])}EXISTS (SELECT 1 FROM {other} WHERE {on})", left
            text, columns = f"{text} {self.pick(['JOIN', 'JOIN', 'LEFT JOIN', 'LEFT JOIN', 'RIGHT JOIN', 'FULL JOIN'])} {other} ON {on}", left + right
        elif self.chance(0.2):
            columns = qualified(a, columns)
        return text + (f" WHERE {self.test(columns)}" if self.chance(0.4) else ""), columns

    def total_order(self, columns):
        keys = lambda columns: [key for name, kind in columns for key in ([f"{name}['{key}']" for key in SORT_KEYS] if kind == "map" else [name])]
        if self.chance(0.6):
            return ", ".join(key + self.direction for key in keys(sorted(columns)))
        return ", ".join(key + self.pick(["", "", " DESC", " DESC NULLS LAST", " NULLS FIRST"]) for key in keys(self.dice.sample(columns, len(columns))))

    def query(self, depth):
        shapes = {self.projection: 24, self.groups: 14, self.distinct: 7, self.top: 16, self.set_operation: 10, self.windows: 9,
                  self.filter: 9, self.distinct_on: 4, self.unnest: 3, self.subquery: 6, self.lateral: 3, self.over_an_order: 5}
        return self.dice.choices(list(shapes), shapes.values())[0](depth)

    def projection(self, depth):
        text, columns = self.tables(depth)
        return select(self.items(columns), text)

    def distinct(self, depth):
        text, columns = self.tables(depth)
        return select(self.items(columns, maps=False)[:self.pick([1, 1, 2, 3])], text, "SELECT DISTINCT")

    def filter(self, depth):
        text, _, columns = self.source(max(depth - 1, 1))
        return f"SELECT * FROM {text} WHERE {self.test(columns)}", columns

    def top(self, depth):
        text, _, columns = self.source(max(depth - 1, 1))
        limit, order = f"LIMIT {self.pick([1, 3, 5, 20, 100])}", self.total_order(columns)
        cut = self.pick([limit] * 3 + [f"{limit} OFFSET {self.pick([1, 2, 7])}", f"OFFSET {self.pick([1, 5])}"])
        return f"SELECT * FROM {text} ORDER BY {order} {cut}", columns

    def over_an_order(self, depth):
        """What relies on a subquery's ORDER BY."""
        (text, _, columns), alias = self.source(max(depth - 1, 1)), self.alias()
        text = f"(SELECT * FROM {text} ORDER BY {self.total_order(columns)}{self.pick(['', ' LIMIT 50', ' LIMIT 200 OFFSET 3'])}) {alias}"
        text += f" WHERE {self.test(columns)}" if self.chance(0.6) else ""
        items, form = self.items(columns), self.pick(["limit", "row_number", "lag", "string_agg"])
        if form == "limit":
            text += f" LIMIT {self.pick([1, 3, 10])}{self.pick(['', ' OFFSET 2'])}"
        elif form == "row_number":
            self.add(items, columns, "CAST(row_number() OVER () AS BIGINT)", "int")
        elif form == "lag":
            self.add(items, columns, f"{self.pick(['lag', 'lead'])}({self.leaf(columns, 'text')}) OVER ()", "text")
        else:
            self.add(items := [], columns, f"string_agg({self.leaf(columns, 'text')}, ',')", "text")
        return select(items, text)

    def distinct_on(self, depth):
        text, alias, columns = self.source(max(depth - 1, 1))
        columns = qualified(alias, columns)
        key = self.pick([name for name, kind in columns if kind != "map"] or [columns[0][0] + "['n']"])
        return select(self.items(columns), f"{text} ORDER BY {key}, {self.total_order(columns)}", f"SELECT DISTINCT ON ({key})")

    def correlated(self, depth):
        """Two items of FROM, the columns of each, and a condition between them."""
        (outer, a, columns), (inner, b, others) = self.source(depth - 1), self.source(self.pick([0, depth - 1]))
        left, right, shared = qualified(a, columns), qualified(b, others), self.shared(columns, others)
        on = "{0}.{2} = {1}.{2}".format(a, b, self.pick(shared)) if shared else f"{self.leaf(left, 'text')} = {self.leaf(right, 'text')}"
        if self.chance(0.4):
            on += f" AND {self.test(right, False)}"
        if self.chance(0.15) and of_type(left, "int") and of_type(right, "int"):
            on += f" AND {self.pick(of_type(left, 'int'))} < {self.pick(of_type(right, 'int'))}"
        return outer, inner, left, right, on

    def lateral(self, depth):
        outer, inner, left, right, on = self.correlated(depth)
        (query, columns), alias = select(self.items(right), f"{inner} WHERE {on}"), self.alias()
        items, join = self.items(left + qualified(alias, columns) * 2), self.pick(["LEFT JOIN", "JOIN"])
        query += f" ORDER BY {self.total_order(right)} LIMIT {self.pick([1, 2])}" if self.chance(0.7) else ""
        return select(items, f"{outer} {join} LATERAL ({query}) {alias} ON true")

    def subquery(self, depth):
        outer, inner, left, right, on = self.correlated(depth)
        items, x = self.items(left), self.leaf(right, "text")
        x = f"CAST({right[0][0]} IS NULL AS VARCHAR)" if x == "'x'" else x
        form = self.pick(["count", "max", "first", "in", "uncorrelated"])
        if form == "count":
            self.add(items, left, f"(SELECT count(*) FROM {inner} WHERE {on})", "int")
        elif form == "max":
            self.add(items, left, f"(SELECT max({x}) FROM {inner} WHERE {on})", "text")
        elif form == "first":
            self.add(items, left, f"(SELECT {x} FROM {inner} WHERE {on} ORDER BY {self.total_order(right)} LIMIT 1)", "text")
        elif form == "in":
            outer += f" WHERE {self.leaf(left, 'text')} {self.pick(['IN', 'NOT IN'])} (SELECT {x} FROM {inner} WHERE {self.test(right)})"
        else:
            self.add(items, left, f"(SELECT min({x}) FROM {inner} WHERE {self.test(right)})", "text")
        return select(items, outer)

    def unnest(self, depth):
        text, columns = self.tables(depth)
        items, x = self.items(columns), self.leaf(columns, "text")
        place = self.dice.randrange(len(items) + 1)
        value = self.pick([f"unnest(ARRAY[{x}, {self.value(columns, 'text', True)}])", f"unnest(string_to_array(nullif({x}, ''), '-'))"])
        self.add(items, columns, value, "text", bare_name(x))
        items.insert(place, items.pop())
        return select(items, text)

    def set_operation(self, depth):
        text, columns = self.tables(depth)
        operation = self.pick(["UNION ALL"] * 5 + ["UNION", "EXCEPT", "INTERSECT"])
        items = self.items(columns, maps=operation == "UNION ALL")
        other, others = self.tables(self.pick([1, depth]))
        if second := self.items_like(others, items):
            text += f" {operation} {select(second, other)[0]}"
        return select(items, text)

    def windows(self, depth):
        text, columns = self.tables(depth)
        items = self.items(columns)
        for _ in range(self.pick([1, 1, 2])):
            part = f"PARTITION BY {self.leaf(columns, 'text')} " if self.chance(0.75) else ""
            kind = self.pick([kind for _, kind in columns if kind != "map"] or ["text"])
            both = f"{part}ORDER BY {self.leaf(columns, kind)}{self.pick(['', ' DESC'])}"
            if not re.search(r"BY ('x'|CAST\(1 )", both):
                value = self.pick([f"CAST(rank() OVER ({both}) AS BIGINT)", f"CAST(dense_rank() OVER ({both}) AS BIGINT)", f"count(*) OVER ({part})",
                                   f"CAST(sum({self.leaf(columns, 'int')}) OVER ({both}) AS BIGINT)", f"max({self.leaf(columns, 'int')}) OVER ({part})"])
                self.add(items, columns, value, "int")
        return select(items, text)

    def groups(self, depth):
        text, columns = self.tables(depth)
        items = self.items(columns, maps=False)[:self.pick([0, 1, 1, 1, 2, 2])]
        keys = [value for value, *_ in items]
        for _ in range(self.pick([1, 1, 2, 3])):
            kind = self.scalar_type(columns)
            x, only = self.value(columns, kind, self.chance(0.2)), f" FILTER (WHERE {self.test(columns, False)})" if self.chance(0.2) else ""
            value, kind = self.pick([(f"count(*){only}", "int"), (f"count({x}){only}", "int"), (f"count(DISTINCT {x}){only}", "int"), (f"max({x}){only}", kind),
                                     (f"min({x}){only}", kind), (f"CAST(sum({self.value(columns, 'int', self.chance(0.3))}){only} AS BIGINT)", "int")])
            self.add(items, columns, value, kind, bare_name(x) if bare_name(x) and self.chance(0.6) else None)
        if keys and self.chance(0.12) and len(set(keys)) == len(keys):
            text += f" GROUP BY {self.pick(['ROLLUP', 'CUBE'])} ({', '.join(keys)})"
        elif keys:
            text += " GROUP BY " + ", ".join(str(place + 1) for place in range(len(keys)))
        return select(items, text)

    def statement(self):
        query, columns = self.query(self.pick([2, 2, 3, 3, 4]))
        if of_type(columns, "map"):
            query, columns = select(self.items(columns, maps=False), f"({query}) z")
        return (f"WITH {', '.join(self.definitions)} " if self.definitions else "") + query
