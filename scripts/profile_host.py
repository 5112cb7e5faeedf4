#!/usr/bin/env python3
"""Runs one `cowbridge cluster host --json`, and writes what its machine does each second, for `tabulate_hosts.py`."""

import argparse
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
CALIBRATION_ITERATION_COUNT = 20_000_000
SAMPLE_INTERVAL_S = 1


def measure_calibration_s() -> float:
    """Returns the CPU time of a fixed loop, which tells a slow machine from one with more work."""
    start_s = time.process_time()
    sum(index * index for index in range(CALIBRATION_ITERATION_COUNT))
    return time.process_time() - start_s


def sum_tree_ticks(root_pid: int) -> int:
    """Returns the CPU ticks of process `root_pid` and its children, including those that have exited."""
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = path.read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            continue
        if root_pid in (int(path.parent.name), int(fields[1])):
            tick_count += sum(map(int, fields[11:15]))
    return tick_count


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_sample(root_pid: int) -> dict[str, float]:
    interfaces = [row for row in read_rows("/proc/net/dev")[2:] if row[0] != "lo"]
    return {
        "time": time.time(),
        **dict(zip(CPU_STATES, map(int, read_rows("/proc/stat")[0][1:]), strict=False)),
        "own": sum_tree_ticks(root_pid),
        "sent_bytes": max(int(row[9]) for row in interfaces),
        "written_bytes": 512 * max(int(row[9]) for row in read_rows("/proc/diskstats")),
        "available_kib": next(int(row[1]) for row in read_rows("/proc/meminfo") if row[0] == "MemAvailable"),
    }


def record_trace_hours(lines: Iterable[str], trace_hours: list[tuple[float, int | None]]) -> None:
    for line in lines:
        trace_hours.append((time.time(), json.loads(line)["status"]["trace_hour"]))
        print(line, end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="the profile, as JSON")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="the host's command line")
    arguments = parser.parse_args()
    calibration_s = measure_calibration_s()
    trace_hours: list[tuple[float, int | None]] = []
    with subprocess.Popen(arguments.command, stdout=subprocess.PIPE, text=True) as host:
        reader = threading.Thread(target=record_trace_hours, args=(host.stdout, trace_hours))
        reader.start()
        samples = []
        while reader.is_alive():
            samples.append(read_sample(host.pid))
            reader.join(SAMPLE_INTERVAL_S)
    profile = {
        "core_count": os.cpu_count(),
        "ticks_per_s": os.sysconf("SC_CLK_TCK"),
        "calibration_s": calibration_s,
        "end_time": time.time(),
        "trace_hours": trace_hours,
        "samples": samples,
    }
    arguments.output.write_text(json.dumps(profile))
    sys.exit(host.returncode)


if __name__ == "__main__":
    main()
