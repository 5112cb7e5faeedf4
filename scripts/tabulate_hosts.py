#!/usr/bin/env python3
"""Prints where the machines of a cluster run spent their time, from the profiles that `profile_host.py` wrote."""

import argparse
import bisect
import json
import math
import statistics
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from profile_host import CPU_STATES

# One hour less than the default of `cluster host --max-drift`, because hosts report whole hours.
DRIFT_LIMIT_HOURS = 11


@dataclass
class Profile:
    path: Path
    core_count: int
    ticks_per_s: int
    calibration_s: float
    end_time: float
    trace_hours: list[tuple[float, int | None]]
    samples: list[dict[str, float]]

    def find_time(self, trace_hour: float) -> float:
        """Returns when the host had played all its events before `trace_hour`."""
        return next(time for time, hour in self.trace_hours if hour is None or hour >= trace_hour)

    def find_trace_hour(self, time: float) -> float:
        index = bisect.bisect(self.trace_hours, time, key=lambda row: row[0])
        hour = self.trace_hours[index - 1][1] if index else 0
        return math.inf if hour is None else hour

    def get_increase(self, counter: str, start_time: float, end_time: float) -> float:
        times, values = ([sample[key] for sample in self.samples] for key in ("time", counter))
        return float(np.diff(np.interp([start_time, end_time], times, values))[0])

    def sum_cpu_s(self, counters: list[str], start_time: float, end_time: float) -> float:
        return sum(self.get_increase(counter, start_time, end_time) for counter in counters) / self.ticks_per_s


def find_percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def sum_drift_idle_s(profiles: list[Profile], start_time: float, end_time: float) -> float:
    """Returns the idle core seconds of hosts that led the slowest one by as much as they may."""
    idle_s = 0.0
    for time in np.arange(start_time, end_time):
        hours = [profile.find_trace_hour(time) for profile in profiles]
        leaders = [it for it, hour in zip(profiles, hours, strict=True) if hour >= min(hours) + DRIFT_LIMIT_HOURS]
        idle_s += sum(profile.sum_cpu_s(["idle"], time, min(time + 1, end_time)) for profile in leaders)
    return idle_s


def describe_shares(profiles: list[Profile], start_time: float, end_time: float) -> list[str]:
    total_s, own_s, idle_s, disk_s, stolen_s = (
        sum(profile.sum_cpu_s(counters, start_time, end_time) for profile in profiles)
        for counters in (CPU_STATES, ["own"], ["idle"], ["iowait"], ["steal"])
    )
    drift_s, other_s = sum_drift_idle_s(profiles, start_time, end_time), total_s - own_s - idle_s - disk_s - stolen_s
    return [f"{share_s / total_s:.0%}" for share_s in (own_s, other_s, disk_s, stolen_s, idle_s - drift_s, drift_s)]


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_phases(profiles: list[Profile], sales_hours: int, start_time: float) -> None:
    phases = {
        "Start-up": [profile.trace_hours[0][0] for profile in profiles],
        "Sales": [profile.find_time(sales_hours) for profile in profiles],
        "Drain": [profile.find_time(math.inf) for profile in profiles],
        "Reading the ledgers": [profile.end_time for profile in profiles],
    }
    shares = ["Computing", "Network and other", "Disk", "Stolen", "Waiting for a turn", "Waiting for the slowest"]
    print_row("Phase", "Half, s", "90%, s", "Last, s", *shares)
    phase_start_time = start_time
    for name, times in phases.items():
        half_time, most_time, last_time = (find_percentile(times, share) for share in (0.5, 0.9, 1))
        cells = [f"{time - start_time:.0f}" for time in (half_time, most_time, last_time)]
        print_row(name, *cells, *describe_shares(profiles, phase_start_time, most_time))
        phase_start_time = most_time


def print_slowest_hosts(profiles: list[Profile], start_time: float, end_time: float) -> None:
    """Lists the hosts that were behind all others for longest, and the median host."""
    last_durations_s = [0.0] * len(profiles)
    for time in np.arange(start_time, max(profile.find_time(math.inf) for profile in profiles)):
        hours = np.array([profile.find_trace_hour(time) for profile in profiles])
        for index in (indexes := np.flatnonzero(hours == hours.min())):
            last_durations_s[index] += 1 / len(indexes)
    rows = [
        (last_s, it.sum_cpu_s(["own"], start_time, end_time), it.calibration_s, it.core_count, it.path)
        for last_s, it in zip(last_durations_s, profiles, strict=True)
    ]
    median_cpu_s = statistics.median(row[1] for row in rows)
    median_calibration_s = statistics.median(profile.calibration_s for profile in profiles)
    print_row("Host", "Last for, s", "Busy", "CPU time over the median", "Calibration time over the median")
    for last_s, cpu_s, calibration_s, core_count, path in sorted(rows, reverse=True)[:6]:
        ratios = [f"{ratio:.2f}" for ratio in (cpu_s / median_cpu_s, calibration_s / median_calibration_s)]
        print_row(path, f"{last_s:.0f}", f"{cpu_s / core_count / (end_time - start_time):.0%}", *ratios)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profiles", nargs="+", type=Path, help="one for each host")
    parser.add_argument("--sales-days", type=int, required=True, help="the days of the scenario before its drain")
    arguments = parser.parse_args()
    profiles = [Profile(path, **json.loads(path.read_text())) for path in arguments.profiles]
    start_time, end_time = min(it.samples[0]["time"] for it in profiles), max(it.end_time for it in profiles)
    cpu_s = sum(profile.sum_cpu_s(["own"], start_time, end_time) for profile in profiles)
    core_count = sum(profile.core_count for profile in profiles)
    print(f"{end_time - start_time:.0f} s; {cpu_s:.0f} CPU s, or {cpu_s / core_count:.0f} s on {core_count} cores")
    for counter in ("sent_bytes", "written_bytes"):
        print(f"{counter}: {sum(it.get_increase(counter, start_time, end_time) for it in profiles) / 1e9:.0f} GB")
    print_phases(profiles, 24 * arguments.sales_days, start_time)
    print_slowest_hosts(profiles, start_time, end_time)


if __name__ == "__main__":
    main()
