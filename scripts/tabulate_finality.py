#!/usr/bin/env python3
"""Prints when a run's sampled sessions were final at half, 90% and all of the chargers, and why the last were last."""

import argparse
import csv
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from tabulate_hosts import find_percentile, print_row

HOUR_S = 3_600
OUTAGE_KINDS = {"crash", "pause", "old_disk", "empty_disk"}


def read_rows(path: Path) -> Iterator[dict[str, str]]:
    with path.open(newline="") as file:
        yield from csv.DictReader(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a scenario with faults.csv")
    parser.add_argument("run", type=Path, help="its run record")
    arguments = parser.parse_args()
    observers = {row["charger_id"] for row in read_rows(arguments.run / "replicas.csv")}
    final_times: dict[tuple[str, str], dict[str, int]] = defaultdict(dict)
    for row in read_rows(arguments.run / "finality.csv"):
        if row["observer_id"] in observers:
            final_times[row["charger_id"], row["sequence"]].setdefault(row["observer_id"], int(row["time"]))
    receipt_times, visit_counts = {}, Counter[str]()
    for row in read_rows(arguments.run / "plug_ins.csv"):
        visit_counts[row["charger_id"]] += 1
        if (entry := (row["charger_id"], row["sequence"])) in final_times:
            receipt_times[entry] = int(row["time"])
    outages = [row for row in read_rows(arguments.scenario / "faults.csv") if row["kind"] in OUTAGE_KINDS]
    quiet_visit_count = find_percentile([visit_counts[observer] for observer in observers], 0.1)

    delays_h: dict[float, list[float]] = {share: [] for share in (0.5, 0.9, 0.99, 1)}
    causes = Counter[str]()
    for entry, receipt_time in receipt_times.items():
        times = {observer: final_times[entry].get(observer, math.inf) for observer in observers}
        for share, values in delays_h.items():
            values.append((find_percentile(list(times.values()), share) - receipt_time) / HOUR_S)
        last_time, last_observer = max((time, observer) for observer, time in times.items())
        if any(row["target"] == last_observer and int(row["time"]) < last_time for row in outages):
            causes["has had an outage or lost its disk"] += 1
        else:
            is_quiet = visit_counts[last_observer] <= quiet_visit_count
            causes["is in the least visited tenth" if is_quiet else "is neither"] += 1
    print_row("Final at", "Median session, h", "Slowest 1% of the sessions, h")
    for share, values in delays_h.items():
        print_row(f"{share:.0%}", *(f"{find_percentile(values, rank):.1f}" for rank in (0.5, 0.99)))
    for cause, session_count in causes.most_common():
        print(f"For {session_count} of {len(receipt_times)} sessions, the last charger {cause}")


if __name__ == "__main__":
    main()
