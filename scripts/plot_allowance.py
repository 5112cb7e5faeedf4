#!/usr/bin/env python3
"""Simulates a scenario at several sizes of the rescue allowance, and plots the trade-off as an SVG file."""

import argparse
import json
import math
import subprocess
import tempfile
from pathlib import Path
from typing import Any

Report = dict[str, Any]
PANEL_WIDTH, PANEL_HEIGHT = 320, 300
LEFT, RIGHT, TOP, BOTTOM = 50, 300, 80, 250
COLORS = ["#1f6fb2", "#d1600f", "#2e8540"]


def run_simulation(executable: str, scenario: Path, day_count: float, sim_options: list[str]) -> Report:
    """Fails if the run breaks a promise."""
    with tempfile.TemporaryDirectory() as directory:
        command = [executable, "sim", str(scenario), "--json", "--output-directory", directory, *sim_options]
        allowance = ["--allowance-days", str(day_count)] if day_count else []
        report: Report = json.loads(subprocess.check_output(command + allowance))
    return report


def choose_ticks(low: float, high: float) -> list[float]:
    """Returns round values that span `low` to `high`."""
    span = high - low or 1.0
    unit = 10.0 ** math.floor(math.log10(span / 5))
    step = next(unit * factor for factor in (1, 2, 5, 10) if span / (unit * factor) <= 5)
    first = math.floor(low / step)
    return [step * index for index in range(first, max(math.ceil(high / step), first + 1) + 1)]


def render_panel(title: str, day_counts: list[float], series: dict[str, list[float]]) -> str:
    values = [value for points in series.values() for value in points]
    x_ticks, y_ticks = choose_ticks(0, max(day_counts)), choose_ticks(min(values), max(values))

    def scale_x(value: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * value / x_ticks[-1], 1)

    def scale_y(value: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * (value - y_ticks[0]) / (y_ticks[-1] - y_ticks[0]), 1)

    parts = [
        f'<text x="{LEFT}" y="20" font-weight="bold" font-size="13">{title}</text>',
        f'<text x="{(LEFT + RIGHT) / 2}" y="{BOTTOM + 36}" text-anchor="middle">allowance, days of sales</text>',
    ]
    for tick in y_ticks:
        parts.append(f'<path d="M{LEFT} {scale_y(tick)}H{RIGHT}" stroke="#ddd"/>')
        parts.append(f'<text x="{LEFT - 6}" y="{scale_y(tick)}" dy="4" text-anchor="end">{tick:g}</text>')
    parts += [f'<text x="{scale_x(tick)}" y="{BOTTOM + 18}" text-anchor="middle">{tick:g}</text>' for tick in x_ticks]
    for index, (label, points) in enumerate(series.items()):
        coordinates = [(scale_x(size), scale_y(point)) for size, point in zip(day_counts, points, strict=True)]
        polyline = " ".join(f"{x},{y}" for x, y in coordinates)
        parts.append(f'<polyline points="{polyline}" fill="none" stroke="{COLORS[index]}" stroke-width="2"/>')
        parts += [f'<circle cx="{x}" cy="{y}" r="3" fill="{COLORS[index]}"/>' for x, y in coordinates]
        parts.append(f'<text x="{LEFT}" y="{38 + 14 * index}" fill="{COLORS[index]}">{label}</text>')
    return "\n".join(parts)


def collect_panels(reports: list[Report]) -> dict[str, dict[str, list[float]]]:
    def list_megawatt_hours(field: str) -> list[float]:
        return [report["allowances"][field] / 1e6 if report["allowances"] else 0.0 for report in reports]

    hours = [report["time_to_finality"]["measured_hours"] for report in reports]
    shares = [100 * report["served_share"]["overall"]["share"] for report in reports]
    return {
        "Served share, %": {"honest drivers": shares},
        "Time to finality, hours": {name: [row[name] for row in hours] for name in ("p50", "p99")},
        "Loss, MWh": {
            "bound: the highest caps signed": list_megawatt_hours("signed_bound_wh"),
            "measured: debts beyond all credit": list_megawatt_hours("uncovered_wh"),
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `cowbridge sim`.")
    parser.add_argument("scenario", type=Path, help="scenario directory")
    parser.add_argument("output", type=Path, help="the SVG file to write")
    parser.add_argument("--days", dest="day_counts", type=float, nargs="+", default=[0, 0.25, 0.5, 1, 2, 3])
    parser.add_argument("--executable", default="cowbridge")
    arguments, sim_options = parser.parse_known_args()
    reports = []
    for day_count in arguments.day_counts:
        reports.append(run_simulation(arguments.executable, arguments.scenario, day_count, sim_options))
        panels = collect_panels(reports[-1:]).values()
        figures = {label: round(points[0], 3) for series in panels for label, points in series.items()}
        print(json.dumps({"days": day_count, **figures, "allowances": reports[-1]["allowances"]}), flush=True)
    groups = [
        f'<g transform="translate({index * PANEL_WIDTH})">\n{render_panel(title, arguments.day_counts, series)}\n</g>'
        for index, (title, series) in enumerate(collect_panels(reports).items())
    ]
    size = f'width="{len(groups) * PANEL_WIDTH}" height="{PANEL_HEIGHT}"'
    header = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="11">'
    arguments.output.write_text("\n".join([header, f'<rect {size} fill="white"/>', *groups, "</svg>\n"]))


if __name__ == "__main__":
    main()
