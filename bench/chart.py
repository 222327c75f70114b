#!/usr/bin/env python3
"""Draws journal/benchmarks.svg from results.csv, where each line is a bar. `inf` is a run in which over 1% of a kind failed."""

import csv
import math
from html import escape
from pathlib import Path
from statistics import median_high

HERE = Path(__file__).parent
COLOURS = {"Stratum": "#1f6feb", "baseline": "#9aa4af"}
WIDTH, LEFT, BAR_MAX, BAR_HEIGHT = 860, 200, 520, 14


def read():
    """Milliseconds of each run, by panel, row and system, in the file's order."""
    panels: dict[str, dict[str, dict[str, list[float]]]] = {}
    with open(HERE / "results.csv") as file:
        for line in csv.DictReader(file):
            row = panels.setdefault(line["panel"], {}).setdefault(line["row"], {})
            row[line["system"]] = sorted(map(float, line["ms"].split()))
    return panels


def text(x, y, words, style=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{escape(words)}</text>'


def bar(y, system, runs, pixels_per_ms):
    middle, colour, centre = median_high(runs), COLOURS[system], y + BAR_HEIGHT / 2
    failed = sum(map(math.isinf, runs))
    if math.isinf(middle):
        outline = f'fill="{colour}" fill-opacity=".15" stroke="{colour}" stroke-dasharray="4 3"'
        yield f'<rect x="{LEFT}" y="{y + 1}" width="{BAR_MAX}" height="{BAR_HEIGHT - 2}" {outline}/>'
        yield text(LEFT + BAR_MAX + 6, centre + 4, f"failed {failed} of {len(runs)} runs")
        return
    yield f'<rect x="{LEFT}" y="{y + 1}" width="{middle * pixels_per_ms:.1f}" height="{BAR_HEIGHT - 2}" fill="{colour}"/>'
    least, most = (LEFT + ms * pixels_per_ms for ms in (runs[0], runs[-1 - failed]))
    yield f'<path d="M{least:.1f} {centre}H{most:.1f}" stroke="#1f2328" stroke-width="1.5"/>'
    note = f", but failed {failed} of {len(runs)} runs" if failed else ""
    yield text(most + 6, centre + 4, f"{middle:,.0f} ms{note}", 'font-weight="bold"' if system == "Stratum" else "")


def draw(panels):
    systems = {system for rows in panels.values() for row in rows.values() for system in row}
    parts = [text(16, 26, "Lower is better. A bar is the median run, and its line joins the best and the worst.")]
    parts.append(text(16, 43, "A run has failed if over 1% of a kind's queries did, since its p99 is then endless."))
    for place, system in enumerate(system for system in reversed(COLOURS) if system in systems):
        x = WIDTH - 100 * (place + 1)
        parts += [f'<rect x="{x}" y="16" width="12" height="12" fill="{COLOURS[system]}"/>', text(x + 17, 26, system)]
    y = 50
    for title, rows in panels.items():
        longest = max(ms for row in rows.values() for runs in row.values() for ms in runs if math.isfinite(ms))
        parts.append(text(16, y + 26, title, 'font-size="15" font-weight="bold"'))
        y += 40
        for name, row in rows.items():
            parts.append(text(LEFT - 10, y + len(row) * BAR_HEIGHT / 2 + 4, name, 'text-anchor="end" font-size="13"'))
            for system in filter(row.__contains__, COLOURS):
                # An endless wait must look longer than any other.
                parts += bar(y, system, row[system], 0.9 * BAR_MAX / longest)
                y += BAR_HEIGHT
            y += 8
    style = 'font-family="Helvetica, Arial, sans-serif" font-size="12" fill="#1f2328"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {y + 8}" {style}>'
    return "\n".join([opening, '<rect width="100%" height="100%" fill="#fff"/>', *parts, "</svg>\n"])


if __name__ == "__main__":
    (HERE.parent / "journal/benchmarks.svg").write_text(draw(read()))
