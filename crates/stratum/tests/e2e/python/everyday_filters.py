"""Filters as people make them, from what they see in a row. Each is written as a search, in Stratum's SQL and in DuckDB's."""

import collections
import re

import everyday_rows
from everyday_rows import SECOND

Written = collections.namedtuple("Written", "search sql reference")

IDEOGRAPH = "[\u3040-\u30ff\u3400-\u9fff]"
TOKEN = re.compile(rf"{IDEOGRAPH}|(?:(?!{IDEOGRAPH})[^\W_])+")
BOUNDARY = r"[^\pL\pN]|\p{Han}|\p{Hiragana}|\p{Katakana}"
CODE = re.compile(r'(?i)(status|code|errno|HTTP/1\.1")[ :=]{1,2}[0-9]{1,4}\b')

column = lambda name: Written(name, name, name)
attribute = lambda key: Written(f"attributes.{key}", f"attributes['{key}']", f'"{key}"')
POD, RESOURCE_ZONE = Written("resource.pod", "resource['pod']", "pod"), Written("resource.zone", "resource['zone']", "resource_zone")

PLAN = Written("account.plan", "member_text(attributes, 'account.plan')", "plan")

in_sql = lambda text: "'" + text.replace("'", "''") + "'"
in_search = lambda text: '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


def has_token(needle):
    lower = needle.lower()
    before, after = ("" if re.match(IDEOGRAPH, letter) else f"({edge}|{BOUNDARY})" for letter, edge in [(lower[0], "^"), (lower[-1], "$")])
    exactly = "".join(letter if letter.isalnum() else f"\\x{{{ord(letter):x}}}" for letter in lower)
    # The first test only spares the second.
    reference = f"(contains(searched, {in_sql(lower)}) AND regexp_matches(searched, {in_sql(before + exactly + after)}))"
    # A search looks for an id in the attributes too, but these rows have none there.
    return Written(in_search(needle), f"has_token(body, {in_sql(needle)})", reference)


def equals(field, value):
    return Written(f"{field.search}:{in_search(value)}", f"{field.sql} = {in_sql(value)}", f"{field.reference} = {in_sql(value)}")


def has_role(role: str) -> Written:
    return Written(f"roles:{role}", f"has_member(attributes, 'roles', '=', '{role}')", f"list_contains(roles, '{role}')")


def in_subnet(second: int) -> Written:
    subnet = f"10.{second}.0.0/16"
    return Written(f"peer:{subnet}", f"in_subnet(attributes['peer'], '{subnet}')", f"peer LIKE '10.{second}.%'")


def anywhere(table: str, value: str) -> Written:
    """The rows whose text, or one of whose values, is just this word."""
    text, regex = "body" if table == "logs" else "name", f"^{value}$"
    tests = [f"regexp_like({text}, '{regex}')", *(f"has_member({map}, '*', '~', '{regex}')" for map in ["attributes", "resource"])]
    texts = ", ".join(f'"{name}"' for name in [text, *everyday_rows.ATTRIBUTES, "plan", "resource_zone"])
    return Written(f"*:/{regex}/", f"({' OR '.join(tests)})", f"list_contains(list_concat([{texts}], roles), '{value}')")


def joined(operator, parts):
    return Written(*(f"({f' {operator} '.join(texts)})" for texts in zip(*parts)))


def negated(part):
    return Written(f"-{part.search}", f"({part.sql}) IS NOT TRUE", f"({part.reference}) IS NOT TRUE")


class Filters:
    def __init__(self, rng, midnight, waves):
        self.rng, self.midnight, self.waves = rng, midnight, waves

    def fields(self, table):
        own = [column("level")] * 2 if table == "logs" else [column("name"), column("status")]
        return [*own, column("service"), column("service"), column("host"), POD, RESOURCE_ZONE, PLAN, *map(attribute, ["route", "code", "zone"])]

    def window(self):
        """Most bounds are whole periods, so that no rows are read at the edges."""
        bounds = [self.midnight + int(sign * 10 ** self.rng.uniform(10, 14)) for sign in (-1, 1)]
        if self.rng.random() < 0.3:
            bounds = sorted(self.rng.randrange(*everyday_rows.dense_times(self.midnight)) for _ in bounds)
        period = self.rng.choice([1, SECOND, 10 * SECOND, 10 * SECOND, 60 * SECOND, 600 * SECOND, 3600 * SECOND])
        return bounds[0] // period * period, (bounds[1] // period + 1) * period

    def draw(self, table):
        rng = self.rng
        any_row = lambda: rng.choice(rng.choice(self.waves)[table])
        seen, parts = any_row(), []
        for _ in range(rng.choice([1, 1, 1, 2, 2, 3])):
            term = lambda row: self.term(table, row)
            dice = rng.random()
            parts.append(negated(term(any_row())) if dice < 0.2 else joined("OR", [term(seen), term(any_row())]) if dice < 0.3 else term(seen))
        parts += [equals(column("service"), seen["service"])] * (rng.random() < 0.5)
        return joined("AND", parts)

    def term(self, table, row):
        """One that the row matches."""
        rng = self.rng
        if table == "logs" and rng.random() < 0.65 and (needle := self.needle(row["body"] or "")):
            return has_token(needle)
        if table == "spans" and rng.random() < 0.2:
            least = rng.choice([row["duration_ns"], 10**6, 10**8, 25 * 10**7])
            return Written(f"duration>={least}ns", f"duration_ns >= {least}", f"duration_ns >= {least}")
        match rng.randrange(13):
            case 0:
                # As the web UI tests a field that may be in either map.
                zone = rng.choice(["east", "west", "north"])
                return joined("OR", [equals(attribute("zone"), zone), equals(RESOURCE_ZONE, zone)])._replace(search=f"zone:{zone}")
            case 1:
                least = rng.choice([400, 500])
                return Written(f"attributes.code>={least}", f"TRY_CAST(attributes['code'] AS DOUBLE) >= {least}", f"TRY_CAST(code AS DOUBLE) >= {least}")
            case 2:
                field = attribute(rng.choice(everyday_rows.ATTRIBUTES))
                return Written(f"{field.search}:*", f"{field.sql} IS NOT NULL", f"{field.reference} IS NOT NULL")
            case 3:
                return has_role(rng.choice(row["roles"] or ["admin"]))
            case 4:
                return in_subnet(rng.randrange(4))
            case 5:
                return anywhere(table, rng.choice(["gold", "east", "admin", "none"]))
        value = lambda field: row[field.reference.strip('"')]
        field = rng.choice([field for field in [*self.fields(table), attribute("user")] if value(field)])
        return equals(field, value(field))

    def needle(self, body):
        """A code, or a run of one to five tokens with what stands between them."""
        text = self.rng.choice(self.rng.choice(everyday_rows.readings(body)).split("\0"))
        if self.rng.random() < 0.3 and (code := CODE.search(text)):
            return code[0]
        tokens = list(TOKEN.finditer(text))
        first = self.rng.randrange(len(tokens) or 1)
        run = tokens[first : first + self.rng.choice([1, 1, 1, 2, 2, 3, 4, 5])]
        return text[run[0].start() : run[-1].end()] if run and run[-1].end() - run[0].start() <= 200 else None
