"""Forms of expression for every function, aggregate, operator and cast that PostgreSQL's catalog lists and Stratum may have too.

Nobody chooses them, so none is forgotten. Stratum need not have each of PostgreSQL's signatures, but what it answers must be right.
"""

import itertools

# PostgreSQL's types, and the names of their values in `postgres_cases`.
VALUES = {
    "integer": ["int"], "bigint": ["bigint", "huge"], "double precision": ["float", "odd"], "numeric": ["decimal"], "text": ["text", "part"], "boolean": ["bool"],
    "date": ["date"], "timestamp with time zone": ["instant"], "timestamp without time zone": ["clock"], "time without time zone": ["hour"], "interval": ["interval"],
    "anyarray": ["list"], "anycompatiblearray": ["list"], "anyelement": ["int"], "anycompatible": ["int"], "anynonarray": ["int"], '"any"': ["text", "int", "float"],
}  # fmt: skip
TYPES = ["INT", "BIGINT", "SMALLINT", "FLOAT", "NUMERIC(12, 1)", "TEXT", "BOOLEAN", "DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIME", "INTERVAL"]
# A line for each signature: its kind, its name, its result's type, and those of its arguments.
SIGNATURES = """
SELECT concat_ws(';', prokind, proname, prorettype::regtype, array_to_string(proargtypes::regtype[], ';')) FROM pg_proc
WHERE provolatile <> 'v' AND pronargs > 0 AND NOT proretset AND prokind IN ('f', 'a') AND pronamespace = 'pg_catalog'::regnamespace
UNION SELECT concat_ws(';', 'o', oprname, oprresult::regtype, nullif(oprleft, 0)::regtype, oprright::regtype) FROM pg_operator ORDER BY 1;
"""
# Each of these has a form of its own in `postgres_cases`, with arguments that suit it, or differs as `docs/sql.md` says.
ELSEWHERE = {"array_dims", "make_date", "round", "to_char", "to_date", "to_timestamp", "date_part", "date_trunc", "timezone", "repeat", "lpad", "rpad"}
# They are floats here, so they get moderate values, and are rounded. Rounding would refuse an infinity, so with odd values they are not.
STATISTICS = ("avg", "corr", "covar_", "regr_", "stddev", "var")


def portable(form, type):
    """The two write these differently in JSON. PostgreSQL's intervals count microseconds, and of equal ones either may be shown."""
    if type.lower() == "interval":
        return rounded(f"extract(epoch FROM {form})", 4)
    return f"CAST({form} AS TEXT)" if type.lower() in ("time", "time without time zone") else form


def rounded(form, places):
    return f"round(CAST({form} AS NUMERIC), {places})"


def forms(signatures, names):
    """`signatures` is the answer to `SIGNATURES`, and `names` are Stratum's functions."""
    for line in signatures.splitlines():
        kind, name, result, *types = line.split(";")
        if kind != "o" and (name not in names or name in ELSEWHERE) or result == "bytea" or not all(type in VALUES for type in types):
            continue
        for choice in itertools.product(*(VALUES[type] for type in types)):
            operands = [f"{{{values}}}" for values in choice]
            if kind == "o":
                yield portable(f"({' '.join([*operands[:-1], name, operands[-1]])})", result)
            elif kind == "f":
                yield portable(f"{name}({', '.join(operands)})", result)
            elif not (name.startswith(STATISTICS) and {"bigint", "huge"} & {*choice}):
                columns, rows = ", ".join("xy"[: len(types)]), ", ".join([f"({', '.join(operands)})"] * 3)
                for call in [f"{name}({columns})"] + [f"{name}(DISTINCT x)"] * (len(types) == 1 and name != "array_agg"):
                    call = rounded(call, 6) if name.startswith(STATISTICS) and result != "interval" and "odd" not in choice else call
                    yield f"{portable(call, result)} FROM (VALUES {rows}) AS v({columns})"
    for values, type in itertools.product(sorted({name for some in VALUES.values() for name in some} - {"list"}), TYPES):
        yield portable(f"CAST({{{values}}} AS {type})", type)
