"""Puts random queries to Stratum and to PostgreSQL, as `postgres_random` does. In these, nearly every name could mean several things.

    postgres_names.py URL FIRST_SEED COUNT

Tables, columns and outputs share a few names. They meet in `USING`, `NATURAL`, `*`, parentheses, subqueries, `GROUP BY`, `HAVING`,
`DISTINCT ON` and `ORDER BY`. Keys are of several types, which a division tells apart. PostgreSQL refuses some as ambiguous.
"""

import collections
import random
import sys

import postgres_random

COLUMNS = ["k", "k", "x", "x", "y", "flags", "column1", "column2", '"K"']
TYPES = ["BIGINT"] * 5 + ["INT", "DOUBLE", "NUMERIC(20, 2)"]
JOINS = ["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
# For where every name is ambiguous.
CONSTANT = "(1 + 0)"

# `bare` is what `*` stands for, and `tables` has the columns of each table by its name.
Scope = collections.namedtuple("Scope", "bare tables")
NOTHING = Scope([], {})


def both(left, right):
    return Scope(left.bare + right.bare, left.tables | right.tables)


def once(names):
    return [name for name in names if names.count(name) == 1 and name]


class Statement(str):
    template = ""


class Generator:
    def __init__(self, seed, _times):
        self.random, self.with_queries = random.Random(seed), {}
        self.pick = self.random.choice

    def chance(self, share):
        return self.random.random() < share

    def names(self, count):
        names = []
        while len(names) < count:
            names = list(dict.fromkeys([*names, self.pick(COLUMNS)]))
        return names

    def values(self, width):
        types = [self.pick(TYPES) for _ in range(width)]
        number = lambda type: self.pick([1, 2, 3, 1, 2, 3, 5, "NULL", 4 if "INT" in type else 1.5])
        rows = (", ".join(f"CAST({number(type)} AS {type})" for type in types) for _ in range(self.pick([2, 3, 4])))
        return "VALUES " + ", ".join(f"({row})" for row in rows)

    def table(self, free, outer, before, depth):
        """`free` are the names that no table of this FROM has yet."""
        if len(free) > 5 and self.chance(0.15):
            sql, scope = self.joins(free, outer, NOTHING, depth, 1)
            if self.chance(0.7):
                return f"({sql})", scope
            name = free.pop()
            return f"({sql}) AS {name}", Scope(scope.bare, {name: scope.bare})
        name, width, kind = free.pop(), self.pick([1, 2, 2, 3]), self.random.random()
        if name in self.with_queries and kind < 0.7:
            sql, columns = name, self.with_queries[name]
        elif kind < 0.25 and depth > 0:
            is_lateral = before.bare and self.chance(0.4)
            sql, columns, _ = self.query([*outer, before] if is_lateral else outer, depth - 1)
            sql = f"{'LATERAL ' * bool(is_lateral)}({sql}) AS {name}"
        elif kind < 0.32:
            sql, columns = f"(SELECT DISTINCT flags, length(host) AS x FROM {self.pick(['logs', 'spans'])} WHERE flags < 4) AS {name}", ["flags", "x"]
        elif kind < 0.45:
            sql, columns = f"({self.values(width)}) AS {name}", [f"column{at + 1}" for at in range(width)]
        else:
            columns = self.names(width)
            sql = f"({self.values(width)}) AS {name} ({', '.join(columns)})"
        return sql, Scope(columns, {name: columns})

    def joins(self, free, outer, before, depth, count):
        sql, left = self.table(free, outer, before, depth)
        for _ in range(count):
            if len(free) < 3:
                break
            join = self.pick(JOINS)
            table, right = self.table(free, outer, both(before, left) if join in JOINS[:3] else NOTHING, depth)
            common = [name for name in once(left.bare) if name in once(right.bare)]
            scope, keys = both(left, right), []
            if self.chance(0.25) and None not in scope.bare:
                sql, keys = f"{sql} NATURAL {join} {table}", common
            elif common and self.chance(0.9):
                keys = self.random.sample(common, self.pick([1, len(common)]))
                sql = f"{sql} {join} {table} USING ({', '.join(keys)})"
            else:
                sql = f"{sql} {join} {table} ON {self.column([left], scope)} = {self.column([right], scope)}"
            left = Scope(keys + [name for name in scope.bare if name not in keys], scope.tables)
        return sql, left

    def column(self, scopes, unique_in=None):
        scope = scopes[-1] if self.chance(0.7) else self.pick(scopes)
        bare = [name for name in once(scope.bare) if name in once((unique_in or scope).bare)]
        qualified = [f"{table}.{name}" for table, names in scope.tables.items() for name in once(names)]
        return self.pick(bare if bare and self.chance(0.75) else qualified or [CONSTANT])

    def around(self, name):
        return self.pick(["- @", "@ + 0", "@ / 2", "(@)", "CAST(@ AS DOUBLE)", "coalesce(@, 9)", "CASE WHEN @ = 2 THEN 7 ELSE @ END"]).replace("@", name)

    def expr(self, scopes, depth):
        if depth > 0 and self.chance(0.15):
            if self.chance(0.4):
                return f"(SELECT {self.expr(scopes, 0)}{self.alias(0.3)[0]})"
            sql, scope = self.tables(scopes, depth - 1)
            inner = [*scopes, scope]
            return f"(SELECT max({self.column([scope])}){self.alias(0.3)[0]} FROM {sql} WHERE {self.test(inner, depth - 1)})"
        name = self.column(scopes)
        return self.around(name) if self.chance(0.5) else name

    def test(self, scopes, depth):
        if depth > 0 and self.chance(0.3):
            if self.chance(0.5):
                return f"EXISTS ({self.query(scopes, depth - 1)[0]})"
            return f"{self.column(scopes)} IN ({self.query(scopes, depth - 1, 1)[0]})"
        return f"{self.expr(scopes, depth)} {self.pick(['<=', '<>', '>=', 'IS DISTINCT FROM'])} {self.column(scopes) if self.chance(0.5) else 2}"

    def alias(self, share):
        name = self.pick(COLUMNS) if self.chance(share) else None
        return (f" AS {name}" if name else ""), name

    def tables(self, outer, depth):
        free = [*"hgfe", *self.random.sample("abcd", 4)]
        sql, scope = self.joins(free, outer, NOTHING, depth, self.pick([0, 1, 1, 1, 2, 3] if depth else [0, 1]))
        if len(free) > 3 and self.chance(0.1):
            more, right = self.joins(free, outer, scope, depth, self.pick([0, 1]))
            sql, scope = f"{sql}, {more}", both(scope, right)
        return sql, scope

    def select(self, outer, depth, width, is_top):
        """Its text without DISTINCT, the names of its outputs, and a maker of sort keys."""
        tables, scope = self.tables(outer, depth)
        scopes, items, names = [*outer, scope], [], []
        groups = list(dict.fromkeys(self.column([scope]) for _ in range(self.pick([1, 2])))) if self.chance(0.3) else []
        # PostgreSQL takes a constant key of ROLLUP for constant, though it can be NULL, and so loses a row to DISTINCT ON.
        groups = [it for it in groups if it != CONSTANT]

        def value():
            if not groups:
                return self.expr(scopes, depth)
            key = self.pick(groups)
            return self.pick([key, self.around(key), f"{self.pick(['min', 'max', 'count'])}({self.column([scope])})"])

        for _ in range(width or self.pick([1, 2, 3])):
            if not (width or groups) and self.chance(0.3):
                table = self.pick([None, None, *scope.tables])
                items.append(f"{table}.*" if table else "*")
                names += scope.tables.get(table, scope.bare)
                continue
            sql = value()
            own = sql.strip("()").rpartition(".")[2]
            own = own if own in COLUMNS else None
            alias, name = self.alias(0.5 if own else 0.85 if is_top else 1)
            if name in names or sql in items:
                name = self.pick([it for it in [*COLUMNS, f"z{len(names)}"] if it not in names])
                alias = f" AS {name}"
            items.append(sql + alias)
            names.append(name or own)
        sql = f"{', '.join(items)} FROM {tables}"
        if self.chance(0.3):
            sql += f" WHERE {self.test(scopes, depth)}"
        if groups:
            by_output = [self.pick([str(at + 1), name or "1"]) for at, name in enumerate(names) if self.chance(0.2) and not items[at].startswith(("m", "count"))]
            sql += f" GROUP BY ROLLUP ({', '.join(groups)})" if self.chance(0.15) else f" GROUP BY {', '.join(groups + by_output)}"
            if self.chance(0.4):
                sql += f" HAVING {value()} {self.pick(['<', '<>', '>='])} 2"

        def key():
            if once(names) and self.chance(0.4):
                return self.pick(["@", "@", "(@)"]).replace("@", self.pick(once(names)))
            return self.pick(["@", "(@)"]).replace("@", str(self.random.randint(1, len(names)))) if self.chance(0.1) else value()

        return sql, names, key

    def query(self, outer, depth, width=None, is_top=False):
        """Its text, the names of its outputs, and whether its order is settled."""
        sql, names, key = self.select(outer, depth, width, is_top)
        positions = [str(at + 1) for at in range(len(names))]
        order = lambda keys: " ORDER BY " + ", ".join([it + self.pick(["", "", " DESC"]) for it in keys] + positions)
        of_outputs = lambda: order([self.pick(once(names) or positions)])
        kind, limit = self.random.random(), " LIMIT 2" * (not is_top or self.chance(0.2))
        if kind < (0.1 if is_top else 0.5):
            return f"SELECT {sql}", names, False
        kind = self.random.random()
        if kind < 0.15:
            first = key()
            return f"SELECT DISTINCT ON ({first}) {sql}{order([first])}{limit}", names, True
        if kind < 0.25:
            return f"SELECT DISTINCT {sql}{of_outputs()}{limit}", names, True
        if kind < 0.4 and len(names) < 4:
            left = f"(SELECT {sql}{order([key()])} LIMIT 3)" if self.chance(0.5) else f"SELECT {sql}"
            operator = self.pick(["UNION", "UNION ALL", "EXCEPT", "INTERSECT ALL"])
            return f"{left} {operator} ({self.query(outer, 0, len(names))[0]}){of_outputs()}{limit}", names, True
        select = self.pick(["SELECT @"] * 4 + ["(SELECT @)", "((SELECT @))"]).replace("@", sql)
        return f"{select}{order([key() for _ in range(self.pick([1, 1, 2]))])}{limit}", names, True

    def statement(self):
        definitions = []
        for name in self.random.sample("abcd", self.pick([0, 0, 1, 2])):
            sql, columns, _ = self.query([], 0)
            definitions.append(f"{name} AS ({sql})")
            self.with_queries[name] = columns
        sql, _, is_ordered = self.query([], self.pick([0, 1, 1, 2]), is_top=True)
        statement = Statement(f"WITH {', '.join(definitions)} {sql}" if definitions else sql)
        statement.template = "@ ORDER BY " * is_ordered
        return statement


class Judge(postgres_random.Judge):
    generator = Generator

    def verdict(self, query):
        return self.verdict_by(query, str)

    def shrink(self, query, _verdict):
        return query


if __name__ == "__main__":
    postgres_random.main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), Judge)
