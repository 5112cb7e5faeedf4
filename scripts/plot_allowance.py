#!/usr/bin/env python3
"""Simulates a scenario at several sizes of the rescue allowance, and plots the trade-off as an SVG file."""

import argparse
import csv
import json
import math
import random
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

Report = dict[str, Any]
PANEL_WIDTH, PANEL_HEIGHT = 320, 300
LEFT, RIGHT, TOP, BOTTOM = 50, 300, 80, 250
COLORS = ["#1f6fb2", "#d1600f", "#2e8540"]


def clone_wallets(scenario: Path, share: float) -> None:
    """Adds a clone_wallet fault from time 0 for `share` of the drivers. `scenario` must have no faults."""
    with (scenario / "topups.csv").open(newline="") as topups:
        drivers = sorted({row["driver_id"] for row in csv.DictReader(topups)})
    cloned = random.Random(1).sample(drivers, round(share * len(drivers)))
    with (scenario / "faults.csv").open("w", newline="") as faults:
        writer = csv.writer(faults)
        writer.writerow(["time", "kind", "target", "until", "argument"])
        writer.writerows([0, "clone_wallet", driver, "", ""] for driver in cloned)


def run_simulation(executable: str, scenario: Path, allowance_kwh: int, sim_options: list[str]) -> Report:
    """Fails if the run breaks a promise."""
    command = [executable, "sim", str(scenario), "--json", "--output-directory", str(scenario.parent / "run")]
    report: Report = json.loads(
        subprocess.check_output([*command, "--allowance-wh", str(1_000 * allowance_kwh), *sim_options])
    )
    return report


def choose_ticks(low: float, high: float) -> list[float]:
    """Returns round values that span `low` to `high`."""
    span = high - low or 1.0
    unit = 10.0 ** math.floor(math.log10(span / 5))
    step = next(unit * factor for factor in (1, 2, 5, 10) if span / (unit * factor) <= 5)
    first = math.floor(low / step)
    return [step * index for index in range(first, max(math.ceil(high / step), first + 1) + 1)]


def render_panel(title: str, sizes_kwh: list[int], series: dict[str, list[float]]) -> str:
    values = [value for points in series.values() for value in points]
    x_ticks, y_ticks = choose_ticks(0, max(sizes_kwh)), choose_ticks(min(values), max(values))

    def scale_x(value: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * value / x_ticks[-1], 1)

    def scale_y(value: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * (value - y_ticks[0]) / (y_ticks[-1] - y_ticks[0]), 1)

    parts = [
        f'<text x="{LEFT}" y="20" font-weight="bold" font-size="13">{title}</text>',
        f'<text x="{(LEFT + RIGHT) / 2}" y="{BOTTOM + 36}" text-anchor="middle">cap per charger, kWh</text>',
    ]
    for tick in y_ticks:
        parts.append(f'<path d="M{LEFT} {scale_y(tick)}H{RIGHT}" stroke="#ddd"/>')
        parts.append(f'<text x="{LEFT - 6}" y="{scale_y(tick)}" dy="4" text-anchor="end">{tick:g}</text>')
    parts += [f'<text x="{scale_x(tick)}" y="{BOTTOM + 18}" text-anchor="middle">{tick:g}</text>' for tick in x_ticks]
    for index, (label, points) in enumerate(series.items()):
        coordinates = [(scale_x(size), scale_y(point)) for size, point in zip(sizes_kwh, points, strict=True)]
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
            "worst case: the signed caps": list_megawatt_hours("signed_bound_wh"),
            "measured: unpaid at the end": list_megawatt_hours("outstanding_wh"),
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `cowbridge sim`.")
    parser.add_argument("scenario", type=Path, help="scenario directory; its faults are ignored")
    parser.add_argument("output", type=Path, help="the SVG file to write")
    parser.add_argument("--sizes-kwh", type=int, nargs="+", default=[0, 50, 100, 250, 500])
    parser.add_argument("--cloned-share", type=float, default=0.01, help="share of the wallets that are cloned")
    parser.add_argument("--executable", default="cowbridge")
    arguments, sim_options = parser.parse_known_args()
    reports = []
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(shutil.copytree(arguments.scenario, Path(directory, "scenario")))
        clone_wallets(scenario, arguments.cloned_share)
        for size_kwh in arguments.sizes_kwh:
            reports.append(run_simulation(arguments.executable, scenario, size_kwh, sim_options))
            panels = collect_panels(reports[-1:]).values()
            figures = {label: round(points[0], 3) for series in panels for label, points in series.items()}
            print(json.dumps({"size_kwh": size_kwh, **figures, "allowances": reports[-1]["allowances"]}), flush=True)
    groups = [
        f'<g transform="translate({index * PANEL_WIDTH})">\n{render_panel(title, arguments.sizes_kwh, series)}\n</g>'
        for index, (title, series) in enumerate(collect_panels(reports).items())
    ]
    size = f'width="{len(groups) * PANEL_WIDTH}" height="{PANEL_HEIGHT}"'
    header = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="11">'
    arguments.output.write_text("\n".join([header, f'<rect {size} fill="white"/>', *groups, "</svg>\n"]))


if __name__ == "__main__":
    main()
