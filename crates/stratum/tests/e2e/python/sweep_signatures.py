"""Compares each line of the closed list of functions and operators with its reference, on stored columns with edge values.

Every count of arguments that a line allows, and every kind that it names for an argument, must be seen to agree on a value that is not NULL.
So nothing can be listed without a reference. `sweep_references.txt` says what to ask where that is not the same plain call.
"""

import collections
import itertools
import pathlib
import re

from sweep_rows import GRID_ROWS, PLACES, column, constant, quoted
from sweep_values import Refused

HERE = pathlib.Path(__file__).parent
LIST = HERE.parents[3] / "dialect/src/signatures.txt"
# The types of `sweep_rows` that stand for each kind.
KINDS = {
    "text": ["text"], "integer": ["int", "bigint"], "float": ["float"], "decimal": ["decimal"], "boolean": ["bool"], "binary": ["bytes"],
    "date": ["date"], "time": ["time"], "timestamp": ["timestamptz", "timestamp"], "interval": ["interval", "difference"],
    "list": ["integers", "texts"], "map": ["map"], "struct": ["struct"],
    "value": ["text", "bigint", "decimal", "timestamptz"], "any": ["text", "bigint", "float", "date", "interval", "integers"],
}
# Their integer is a size, and a large one would ask for gigabytes.
SIZED = re.compile(r"repeat|pad$|resize|range|generate_series")
# The step of a JSON path, by its type.
STEPS = {"text": "attributes['key']", "bigint": "CAST(attributes['n'] AS BIGINT) % 4 - 1", "texts": "ARRAY[attributes['key']]"}
AGGREGATES, WINDOWS = "# Aggregates", "# Only over windows"


def lines():
    return [it for it in LIST.read_text().splitlines() if it and not it.startswith("#")]


def references():
    """For each name and count of arguments, our forms and PostgreSQL's."""
    all = collections.defaultdict(list)
    for line in (HERE / "sweep_references.txt").read_text().splitlines():
        if parts := re.fullmatch(r"([^# ]+)/(\d)(?: : (.+?))?(?: => (.+))?", line):
            all[parts[1], int(parts[2])].append((parts[3], parts[4]))
    return all


REFERENCES = references()


def operand(type, place, is_ours):
    if type == "struct":
        return f"{'struct' if is_ours else 'one_field'}(attributes['text0'])"
    return "attributes" if type == "map" else column(0, type, place % PLACES)


def statement(line, form, types, rows, is_ours):
    text = LIST.read_text()
    is_window, is_aggregate = (text.index(f"\n{line}\n") > text.index(it) for it in (WINDOWS, AGGREGATES))
    operands = [operand(type, place, is_ours) for place, type in enumerate(types)]
    plain = constant(0, types[-1], 0) if "{plain}" in form else None
    call = form.format(*operands, plain=plain, json="attributes['json']", step=STEPS.get((types or [None])[-1], "no_such_step"))
    table = f"(SELECT CAST(attributes['n'] AS INT) AS n, attributes FROM logs WHERE service = 'grid' AND attributes['n'] IN ({', '.join(map(quoted, rows))})) AS t"
    return f"SELECT n, {call} OVER (ORDER BY n) FROM {table}" if is_window else f"SELECT {0 if is_aggregate else 'n'}, {call} FROM {table}"


def outcomes(line, forms, types, rows, put):
    """If one row makes either server fail, the others are still compared."""
    it = put(*(statement(line, form, types, rows, is_ours) for form, is_ours in zip(forms, (True, False))))
    is_of_form = isinstance(it.ours, Refused) and re.search("planning|not supported|SQL error", it.ours.message)
    if it.kind in ("agree", "differ", "fails") or len(rows) == 1 or is_of_form:
        return [it]
    return [it for half in (rows[: len(rows) // 2], rows[len(rows) // 2 :]) for it in outcomes(line, forms, types, half, put)]


def compare(line, put, postgres):
    """The outcomes, and what was never seen to agree."""
    name, listed = line[:-1].split("(")
    parameters = listed.split(", ") if listed else []
    counts = set(range(sum("?" not in it for it in parameters), len(parameters) + 1))
    counts |= {count for other, count in REFERENCES if other == name and listed.endswith("...") and count > len(parameters)}
    all, untried = [], []
    for count in sorted(counts):
        kinds = [parameters[min(at, len(parameters) - 1)].rstrip("?.").replace("number", "integer|float|decimal").split("|") for at in range(count)]
        choices = [[(kind, type) for kind in some for type in KINDS[kind] if not (SIZED.search(name) and (kind, type) == ("integer", "bigint"))] for some in kinds]
        wanted = {"any form", *((at, kind) for at, some in enumerate(kinds) for kind in some)}
        plain = f"{name}({', '.join(f'{{{at}}}' for at in range(count))})" if name[0].isalpha() else f"({{0}} {name} {{1}})"
        for (ours, theirs), chosen in itertools.product(REFERENCES.get((name, count), [(None, None)]), itertools.product(*choices)):
            forms, types = (ours or plain, theirs or ours or plain), [type for _, type in chosen]
            known = postgres.ask(statement(line, forms[1], types, [-1], False))
            if isinstance(known, Refused) and known.status.startswith("42"):
                continue
            found = outcomes(line, forms, types, range(GRID_ROWS), put)
            if any(it.kind == "agree" and any(row[1] is not None for row in it.ours) for it in found):
                wanted -= {"any form", *enumerate(kind for kind, _ in chosen)}
            all += found
        untried += [f"{count} arguments: {sorted(map(str, wanted))}"] * bool(wanted)
    return all, untried
