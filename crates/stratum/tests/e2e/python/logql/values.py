"""Reads numbers, durations, sizes and regular expressions as LogQL does, and names the outcomes that are not answers."""

import functools
import math
import re
from fractions import Fraction

SECOND = 10**9
DECIMAL = r"(?:[0-9]+\.?[0-9]*|\.[0-9]+)"
VALUE_UNITS = {"ns": 1, "us": 10**3, "µs": 10**3, "μs": 10**3, "ms": 10**6, "s": SECOND, "m": 60 * SECOND, "h": 3600 * SECOND}
QUERY_UNITS = VALUE_UNITS | {"d": 86_400 * SECOND, "w": 7 * 86_400 * SECOND, "y": 365 * 86_400 * SECOND}

Labels = dict[str, str]
LabelSet = tuple[tuple[str, str], ...]


class Invalid(Exception):
    """Loki refuses the query, or fails it on these entries."""


class Unspecified(Exception):
    """Loki's documents allow several answers, or the evaluator does not know the form."""


def label_set(labels: Labels) -> LabelSet:
    return tuple(sorted(labels.items()))


def number(text: str) -> float | None:
    if re.fullmatch(r"(?i)[+-]?inf(inity)?|nan", text):
        return float(text)
    if re.fullmatch(rf"[+-]?{DECIMAL}([eE][+-]?[0-9]+)?", text) and math.isfinite(float(text)):
        return float(text)
    return None


def duration(text: str, units: dict[str, int] = VALUE_UNITS) -> int | None:
    """In nanoseconds. Only zero needs no unit."""
    if re.fullmatch(r"[+-]?0", text):
        return 0
    part = f"({DECIMAL})({'|'.join(sorted(units, key=len, reverse=True))})"
    if not re.fullmatch(f"[+-]?(?:{part})+", text):
        return None
    total = sum(int(Fraction(amount) * units[unit]) for amount, unit in re.findall(part, text))
    return -total if text.startswith("-") else total


def size(text: str) -> int | None:
    """In whole bytes. `kB` is 1000 and `KiB` is 1024, in either case and with or without the `B`."""
    if not (match := re.fullmatch(rf"({DECIMAL}) *(?:([kmgtpe])(i?))?b?", text.lower().replace(",", ""))):
        return None
    power = "kmgtpe".index(match[2]) + 1 if match[2] else 0
    return int(float(match[1]) * (1024 if match[3] else 1000) ** power)


@functools.cache
def regex(source: str, dot_all: bool = False) -> re.Pattern[str]:
    """Translates RE2, whose classes are ASCII, whose case folding is not, and whose `$` is the very end."""
    if re.search(r"\[:\^?[a-z]+:\]|\\[pPQ]|\\x\{|\(\?[a-zA-Z]*[mU-]|.\(\?[is]+\)", source):
        raise Unspecified(f"the regular expression {source}")
    classes = {r"\d": "0-9", r"\w": "0-9A-Za-z_", r"\s": r"\t\n\f\r "}
    outside = {"$": r"\Z", r"\z": r"\Z", r"\b": r"(?a:\b)", r"\B": r"(?a:\B)", "(?<": "(?P<"}
    outside |= {name: f"[{members}]" for name, members in classes.items()}
    outside |= {name.upper(): f"[^{members}]" for name, members in classes.items()}
    translated = ""
    for token in re.findall(r"(?s)\\.|\[\^?\]?(?:\\.|[^\]\\])*\]|\(\?<?[=!]|\(\?<|.", source):
        if re.fullmatch(r"\(\?<?[=!]|\\[1-9]", token):
            raise Invalid("RE2 has no lookaround and no backreferences")
        if token.startswith("["):
            translated += re.sub(r"\\.", lambda it: classes.get(it[0], it[0]), token)
        else:
            translated += outside.get(token, token)
    try:
        return re.compile(translated, re.DOTALL if dot_all else 0)
    except re.error as error:
        raise Invalid(f"bad regular expression: {error}") from error
