#!/usr/bin/env python3
"""Generate a reference workload as a scenario (see docs/reference/scenarios.md).

The data is synthetic: by default, 67 sessions per charger and 3 per driver each day. A workload's name and seed
determine its files, given the numpy version in tests/requirements.txt.
"""

import argparse
import csv
import functools
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

DAY_S = 86_400
HISTORY_DAYS = 14
LOW_TRAFFIC_VISITS_PER_DAY = (0.15, 1.5)
WEEKLY_VISITS_PER_DAY = 1 / 7
MIN_CHARGER_COUNT = 16  # four valleys of four chargers
DRIVERS_PER_CHARGER = 40_000 / 1_800
SESSIONS_PER_DRIVER_DAY = 3.0
SPEED_KM_PER_S = 45 / 3_600
MIN_DWELL_S = 1_200
CREDIT_WH = 200_000
TOPUP_THRESHOLD_WH = 80_000
COMMUTER_SHARE = 0.12  # drivers with familiar chargers in an adjacent valley
LONG_TRIP_SHARE = 0.004  # driver-days that end in an arbitrary valley
PLANNED_TRIP_SHARE = 0.7
HOURLY_WEIGHTS = [1, 1, 1, 1, 2, 5, 14, 28, 34, 28, 26, 28, 32, 30, 28, 30, 34, 38, 34, 26, 18, 11, 6, 3]
TAMPER_KINDS = ["equivocate", "double_vote", "forge_debit", "double_transfer", "withhold", "garbage", "flood"]
OUTAGE_KINDS = ["crash", "crash", "pause", "old_disk", "empty_disk", "destroy", "clock_skew"]
CUT_OFF_SHARE = 0.2  # the westernmost valleys, isolated by --closure-days from day 2 on
DESTRUCTION_TIME = 2 * DAY_S + HOURLY_WEIGHTS.index(max(HOURLY_WEIGHTS)) * 3_600 + 1_800  # for --destroyed-valleys
FRAUD_REQUEST_WH = 40_000
FRAUD_SESSIONS_PER_DAY = 12

# One sixth of the chargers with one sixth of the window keeps the bandwidth pressure of the full size.
MEDIUM = {"chargers": 300, "window_bytes": 333_000}
ROAMING = {
    "days": 14,
    "drain_days": 21,
    "exploration_share": 0.25,
    "mean_energy_wh": 9_000,
    "popularity_sigma": 1.2,
    "topup_wh": 120_000,
    "topup_threshold_wh": 60_000,
    "newcomer_share": 0.15,
    "relocation_share": 0.2,
}
# The rates of public records: about two sessions per charger and day, and two per driver and week.
RURAL = {
    "days": 84,
    "drain_days": 168,
    "history_days": 56,
    "drivers_per_charger": 7,
    "daily_sessions": 0.3,
    "commuter_share": 0.4,
    "exploration_share": 0.3,
    "mean_energy_wh": 18_000,
    "popularity_sigma": 1.1,
}
WORKLOADS: dict[str, Mapping[str, object]] = {
    "small": {"chargers": 60},
    "small-faults": {"chargers": 150, "faults": True},
    "medium": MEDIUM,
    "medium-faults": MEDIUM | {"faults": True},
    "lost-valleys": MEDIUM | {"faults": True, "destroyed_valleys": 3, "days": 14},
    "closure": MEDIUM | {"faults": True, "days": 28, "closure_days": 21},
    "uneven": MEDIUM | {"exploration_share": 0.2, "mean_energy_wh": 8_000, "popularity_sigma": 1.3, "drain_days": 28},
    "busy-liars": MEDIUM | {"faults": True, "liars": "busiest"},
    "valley-liars": MEDIUM | {"faults": True, "liars": "valley", "drain_days": 21},
    "roaming": MEDIUM | ROAMING,
    "roaming-fraud": MEDIUM | ROAMING | {"fraud_share": 0.005},
    "low-traffic": MEDIUM | ROAMING | {"low_traffic_share": 0.025},
    # The window keeps its ratio to a valley's entries, because a charger must keep up with the valleys near it.
    "weekly": {"chargers": 200, "window_bytes": 600_000, "days": 91, "low_traffic_share": 0.04, "weekly": True},
    "full": {},
    "full-faults": {"faults": True},
    "full-low-traffic": ROAMING | {"low_traffic_share": 0.025, "drain_days": 14},
    "full-roaming": ROAMING | {"faults": True, "fraud_share": 0.005},
    "triple": {"chargers": 5_400, "area_scale": 3, "days": 5, "drain_days": 10, "faults": True},
    "tenfold": {"chargers": 18_000, "area_scale": 10, "days": 5, "drain_days": 12, "faults": True},
    "rural": RURAL | {"chargers": 300},
    "rural-tenfold": RURAL | {"chargers": 18_000, "area_scale": 10},
}

Visit = tuple[int, int, bool]  # time, charger, is_long_trip
Row = tuple[Any, ...]


@dataclass
class Region:
    """Chargers and the road graph. Arrays are indexed by charger, except those named valley_*."""

    valley: np.ndarray
    position_km: np.ndarray
    popularity: np.ndarray
    valley_members: list[np.ndarray]
    valley_neighbors: list[list[int]]


def build_region(charger_count: int, popularity_sigma: float, area_scale: float, rng: np.random.Generator) -> Region:
    valley_count = max(4, round(40 * math.sqrt(area_scale * charger_count / 1_800)))
    centers = rng.uniform((0, 0), (200, 110), (valley_count, 2)) * math.sqrt(area_scale)
    shares = rng.lognormal(0, 0.5, valley_count)
    sizes = 4 + rng.multinomial(charger_count - 4 * valley_count, shares / shares.sum())
    valley = np.repeat(np.arange(valley_count), sizes)
    angles = rng.uniform(0, math.pi, valley_count)[valley]
    offsets = rng.uniform(-11, 11, charger_count)
    position_km = centers[valley] + offsets[:, None] * np.column_stack([np.cos(angles), np.sin(angles)])
    popularity = np.maximum(rng.lognormal(0, popularity_sigma, charger_count), 0.06)
    popularity[0] = np.quantile(popularity, 0.97)
    members = [np.flatnonzero(valley == index) for index in range(valley_count)]
    return Region(valley, position_km, popularity, members, build_roads(centers))


def build_roads(centers: np.ndarray) -> list[list[int]]:
    """Return adjacency lists: a minimum spanning tree plus each valley's two nearest valleys."""
    distances = np.linalg.norm(centers[:, None] - centers[None], axis=2)
    edges = {(a, int(b)) for a in range(len(centers)) for b in np.argsort(distances[a])[1:3]}
    connected = {0}
    while len(connected) < len(centers):
        _, a, b = min((distances[a, b], a, b) for a in connected for b in range(len(centers)) if b not in connected)
        edges.add((a, b))
        connected.add(b)
    edges |= {(b, a) for a, b in edges}
    return [sorted(b for a, b in edges if a == index) for index in range(len(centers))]


class DriverModel:
    """Draws one driver's plug-ins: Zipf-weighted familiar chargers, exploration and long trips."""

    def __init__(self, region: Region, arguments: argparse.Namespace, rng: np.random.Generator) -> None:
        self.region = region
        self.exploration_share: float = arguments.exploration_share
        self.long_trip_probability = LONG_TRIP_SHARE / arguments.daily_sessions
        self.rng = rng
        self.home_valley = int(region.valley[rng.integers(len(region.valley))])
        familiar = self.sample_chargers(self.home_valley, int(rng.integers(4, 11)))
        if rng.random() < arguments.commuter_share:
            work_valley = int(rng.choice(region.valley_neighbors[self.home_valley]))
            familiar[1:1] = self.sample_chargers(work_valley, 2)
        self.familiar = np.array(familiar)
        weights = 1 / np.arange(1, len(familiar) + 1)
        self.preference = weights / weights.sum()
        self.daily_rate = arguments.daily_sessions * rng.gamma(6, 1 / 6)
        self.mean_energy_wh = arguments.mean_energy_wh * rng.lognormal(-0.045, 0.3)

    def sample_chargers(self, valley: int, count: int) -> list[int]:
        members = self.region.valley_members[valley]
        keys = self.rng.exponential(size=len(members)) / self.region.popularity[members]
        return list(members[np.argsort(keys)[:count]].tolist())

    def draw_visits(self, first_day: int, day_count: int) -> list[Visit]:
        """Return visits in time order, with travel time between them."""
        rng = self.rng
        days = np.repeat(np.arange(first_day, first_day + day_count), rng.poisson(self.daily_rate, day_count))
        hours = rng.choice(24, len(days), p=np.array(HOURLY_WEIGHTS) / sum(HOURLY_WEIGHTS))
        times = np.sort(days * DAY_S + hours * 3_600 + rng.integers(0, 3_600, len(days))).tolist()
        chargers = rng.choice(self.familiar, len(times), p=self.preference).tolist()
        visits: list[Visit] = []
        for time, charger, draw in zip(times, chargers, rng.random(len(times)).tolist(), strict=True):
            is_long_trip = draw < self.long_trip_probability
            if is_long_trip:
                charger = self.sample_chargers(int(rng.integers(len(self.region.valley_members))), 1)[0]
            elif draw < self.exploration_share:
                charger = self.sample_chargers(int(self.region.valley[charger]), 1)[0]
            if visits:
                previous_time, previous_charger, _ = visits[-1]
                distance_km = math.dist(self.region.position_km[previous_charger], self.region.position_km[charger])
                time = max(time, previous_time + MIN_DWELL_S + int(1.3 * distance_km / SPEED_KM_PER_S))
            visits.append((time, charger, is_long_trip))
        return [visit for visit in visits if visit[0] < (first_day + day_count) * DAY_S]


def splice_visits(earlier: list[Visit], later: list[Visit], change_time: int) -> list[Visit]:
    """Return `earlier` before change_time, then `later` after a gap of six hours for the drive."""
    resume_time = change_time + DAY_S // 4
    return [visit for visit in earlier if visit[0] < change_time] + [visit for visit in later if visit[0] > resume_time]


def apply_closure(visits: list[Visit], is_cut_off: np.ndarray, start_s: int, end_s: int) -> list[Visit]:
    """Drop the visits that would cross the closed roads. is_cut_off is indexed by charger."""
    kept: list[Visit] = []
    for visit in visits:
        time, charger, _ = visit
        if not (kept and start_s <= time < end_s and is_cut_off[charger] != is_cut_off[kept[-1][1]]):
            kept.append(visit)
    return kept


def draw_faults(
    region: Region, history: list[Row], driver_count: int, active_s: int, liars: str, rng: random.Random
) -> list[Row]:
    """Tamper with 5% of chargers or one valley, break another 5%, and make 1% of drivers cheat. Spares charger 0."""
    charger_count = len(region.valley)
    group_size = max(len(TAMPER_KINDS), charger_count // 20)
    targets = rng.sample(range(1, charger_count), 2 * group_size)
    tampered = targets[:group_size]
    if liars == "busiest":
        visit_counts = Counter(charger_id for _, _, charger_id, _ in history)
        ranking = sorted(range(1, charger_count), key=lambda charger: -visit_counts[format_charger_id(charger)])
        tampered = ranking[:group_size]
    elif liars == "valley":
        tampered = max(region.valley_members[1:], key=len).tolist()
    faults: list[Row] = []
    for index, charger in enumerate(tampered):
        kind = TAMPER_KINDS[index % len(TAMPER_KINDS)]
        faults.append((rng.randrange(active_s // 2), kind, format_charger_id(charger), "", ""))
    for index, charger in enumerate(target for target in targets[group_size:] if target not in tampered):
        kind = OUTAGE_KINDS[index % len(OUTAGE_KINDS)]
        start = rng.randrange(active_s // 4, active_s * 3 // 4)
        until = "" if kind == "destroy" else start + rng.randrange(600, active_s // 4)
        argument = {"old_disk": start // 2, "clock_skew": rng.choice([-400 * DAY_S, -3_600, 30 * DAY_S])}.get(kind, "")
        faults.append((start, kind, format_charger_id(charger), until, argument))
    for index, driver in enumerate(rng.sample(range(driver_count), max(4, driver_count // 80))):
        kind = ["clone_wallet", "clone_wallet", "clone_wallet", "garbage_phone", "lose_phone"][index % 5]
        start = rng.randrange(active_s // 2)
        faults.append((start, kind, format_driver_id(driver), start + DAY_S if kind == "lose_phone" else "", ""))
    return faults


def destroy_valleys(faults: list[Row], region: Region, valley_count: int) -> list[Row]:
    """Return `faults`, changed so that the largest valley and its largest neighbours are destroyed. Spares valley 0."""
    valleys: set[int] = set()
    candidates = set(range(1, len(region.valley_members)))
    while candidates and len(valleys) < valley_count:
        valleys.add(max(sorted(candidates), key=lambda valley: len(region.valley_members[valley])))
        candidates = {neighbor for valley in valleys for neighbor in region.valley_neighbors[valley]} - valleys - {0}
    charger_ids = [format_charger_id(index) for index, valley in enumerate(region.valley.tolist()) if valley in valleys]
    destructions: list[Row] = [(DESTRUCTION_TIME, "destroy", charger_id, "", "") for charger_id in charger_ids]
    return [fault for fault in faults if fault[2] not in charger_ids] + destructions


@functools.cache
def format_charger_id(index: int) -> str:
    return f"C{index:04d}"


def format_driver_id(index: int) -> str:
    return f"D{index:05d}"


def thin_visits(tables: dict[str, list[Row]], arguments: argparse.Namespace) -> list[str]:
    """Drop visits to the least visited chargers before the drain, down to a low rate. Return those chargers' IDs."""
    rng = random.Random(f"low traffic {arguments.seed}")
    visit_counts = Counter(row[2] for row in tables["history"])
    charger_ids = sorted(map(format_charger_id, range(1, arguments.chargers)), key=lambda name: visit_counts[name])
    lowest_rate, highest_rate = (WEEKLY_VISITS_PER_DAY,) * 2 if arguments.weekly else LOW_TRAFFIC_VISITS_PER_DAY
    rates = np.geomspace(lowest_rate, highest_rate, round(arguments.chargers * arguments.low_traffic_share))
    charger_rates = zip(charger_ids, rates[::-1], strict=False)
    kept_shares = {name: rate * arguments.history_days / max(1, visit_counts[name]) for name, rate in charger_rates}
    for name in ("history", "contacts"):
        tables[name] = [
            row for row in tables[name] if row[0] >= arguments.days * DAY_S or rng.random() < kept_shares.get(row[2], 1)
        ]
    return list(kept_shares)


def draw_urgent_updates(
    tables: dict[str, list[Row]], region: Region, quiet_ids: list[str], arguments: argparse.Namespace
) -> list[Row]:
    """Add a daily plan for each of quiet_ids, by a driver of its valley or the next. Return lost phones and forks."""
    rng = random.Random(f"urgent updates {arguments.seed}")
    active_s = arguments.days * DAY_S
    valleys = {format_charger_id(index): valley for index, valley in enumerate(region.valley.tolist())}
    for charger_id in quiet_ids:
        near_valleys = {valleys[charger_id], *region.valley_neighbors[valleys[charger_id]]}
        driver_ids = sorted({row[1] for row in tables["history"] if valleys[row[2]] in near_valleys})
        tables["plans"] += [(time, rng.choice(driver_ids), charger_id, 5_000) for time in range(1, active_s, DAY_S)]
    loss_times = range(DAY_S, active_s - DAY_S, 2 * DAY_S)
    losers = rng.sample(sorted({row[1] for row in tables["history"]}), len(loss_times))
    faults: list[Row] = [
        (time, "lose_phone", driver_id, time + DAY_S, "") for time, driver_id in zip(loss_times, losers, strict=True)
    ]
    candidate_ids = [charger_id for charger_id in list(valleys)[1:] if charger_id not in quiet_ids]
    liar_ids = rng.sample(candidate_ids, arguments.chargers // 20)
    return faults + [(rng.randrange(active_s), "equivocate", charger_id, "", "") for charger_id in liar_ids]


def draw_online_contacts(topups: list[Row], arguments: argparse.Namespace) -> list[Row]:
    """Return rows of online.csv: Poisson arrivals per driver from the first top-up on, at the hours of plug-ins."""
    rng = random.Random(f"online {arguments.seed}")
    enrolment_times = {driver_id: time for time, driver_id, _ in sorted(topups, reverse=True)}
    rows, day_count = [], arguments.days + arguments.drain_days
    for driver_id, enrolment_time in enrolment_times.items():
        day = 0.0
        while (day := day + rng.expovariate(1 / arguments.online_interval_days)) < day_count:
            time = int(day) * DAY_S + rng.choices(range(24), HOURLY_WEIGHTS)[0] * 3_600 + rng.randrange(3_600)
            if time > enrolment_time:
                rows.append((time, driver_id, arguments.window_bytes))
    return sorted(rows)


def write_table(path: Path, header: str, rows: Iterable[Row]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(header.split(","))
        writer.writerows(rows)


def write_scenario(arguments: argparse.Namespace) -> None:
    rng = np.random.default_rng(arguments.seed)
    region = build_region(arguments.chargers, arguments.popularity_sigma, arguments.area_scale, rng)
    driver_count = round(arguments.chargers * arguments.drivers_per_charger)
    active_s = arguments.days * DAY_S
    valley_x_km = np.array([region.position_km[members, 0].mean() for members in region.valley_members])
    is_cut_off = (valley_x_km < np.quantile(valley_x_km, CUT_OFF_SHARE))[region.valley]
    tables: dict[str, list[Row]] = {name: [] for name in ("history", "contacts", "topups", "plans")}
    role_rng = random.Random(f"roles {arguments.seed}")
    topup_wh, threshold_wh = arguments.topup_wh, arguments.topup_threshold_wh
    day_range = (-arguments.history_days, arguments.history_days + arguments.days + arguments.drain_days)
    faults: list[Row] = []
    for driver in range(driver_count):
        model = DriverModel(region, arguments, rng)
        driver_id = format_driver_id(driver)
        balance_wh = int(rng.integers(threshold_wh, topup_wh + threshold_wh)) // 1_000 * 1_000
        visits = model.draw_visits(*day_range)
        enrolment_time, fraud_time = 0, active_s
        change_time = role_rng.randrange(1, active_s * 2 // 3)
        if role_rng.random() < arguments.fraud_share:
            fraud_time = change_time
            model.exploration_share, model.daily_rate = 1, FRAUD_SESSIONS_PER_DAY
            visits = splice_visits(visits, model.draw_visits(*day_range), change_time)
            faults.append((fraud_time, "clone_wallet", driver_id, "", ""))
        elif role_rng.random() < arguments.newcomer_share:
            enrolment_time = change_time
            visits = splice_visits([], visits, change_time)
        elif role_rng.random() < arguments.relocation_share:
            new_model = DriverModel(region, arguments, rng)
            visits = splice_visits(visits, new_model.draw_visits(*day_range), change_time)
        tables["topups"].append((enrolment_time, driver_id, balance_wh))
        visits = apply_closure(visits, is_cut_off, 2 * DAY_S, (2 + arguments.closure_days) * DAY_S)
        for time, charger, is_long_trip in visits:
            charger_id = format_charger_id(charger)
            requested_wh = min(40_000, max(500, round(model.mean_energy_wh * rng.gamma(3, 1 / 3) / 500) * 500))
            delivered_wh = requested_wh if rng.random() < 0.8 else int(requested_wh * rng.uniform(0.3, 1))
            if time < 0:
                tables["history"].append((time, driver_id, charger_id, delivered_wh))
                continue
            if time >= active_s:
                tables["contacts"].append((time, driver_id, charger_id, 0, 0, arguments.window_bytes))
                continue
            if time >= fraud_time:
                requested_wh = delivered_wh = FRAUD_REQUEST_WH
            tables["contacts"].append((time, driver_id, charger_id, requested_wh, delivered_wh, arguments.window_bytes))
            if time >= fraud_time:
                continue
            if is_long_trip and rng.random() < PLANNED_TRIP_SHARE:
                plan_time = max(0, time - int(rng.uniform(1, 7) * DAY_S))
                tables["plans"].append((plan_time, driver_id, charger_id, requested_wh))
            balance_wh -= delivered_wh
            if balance_wh < threshold_wh:
                tables["topups"].append((time + MIN_DWELL_S // 2, driver_id, topup_wh))
                balance_wh += topup_wh

    quiet_ids = thin_visits(tables, arguments)
    if arguments.weekly:
        faults += draw_urgent_updates(tables, region, quiet_ids, arguments)
    output_directory: Path = arguments.output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    charger_rows = [
        (format_charger_id(index), f"V{region.valley[index]:02d}", f"{46 + y / 111:.5f}", f"{8 + x / 77:.5f}")
        for index, (x, y) in enumerate(region.position_km)
    ]
    write_table(output_directory / "chargers.csv", "charger_id,valley,latitude,longitude", charger_rows)
    headers = {
        "history": "time,driver_id,charger_id,delivered_wh",
        "contacts": "time,driver_id,charger_id,requested_wh,delivered_wh,window_bytes",
        "topups": "time,driver_id,amount_wh",
        "plans": "time,driver_id,charger_id,amount_wh",
    }
    for name, header in headers.items():
        write_table(output_directory / f"{name}.csv", header, sorted(tables[name]))
    if arguments.online_interval_days:
        online_rows = draw_online_contacts(tables["topups"], arguments)
        write_table(output_directory / "online.csv", "time,driver_id,window_bytes", online_rows)
    if arguments.declare_road:
        season = (2 * DAY_S, (2 + arguments.closure_days) * DAY_S) if arguments.declare_road == "seasonal" else ("", "")
        road_rows = [("pass", f"V{valley:02d}", *season) for valley in np.unique(region.valley[is_cut_off])]
        write_table(output_directory / "roads.csv", "road,valley,closes,opens", road_rows)
    if arguments.faults:
        fault_rng = random.Random(arguments.seed)
        faults += draw_faults(region, tables["history"], driver_count, active_s, arguments.liars, fault_rng)
    faults = destroy_valleys(faults, region, arguments.destroyed_valleys)
    faults.sort(key=lambda row: row[0])
    write_table(output_directory / "faults.csv", "time,kind,target,until,argument", faults)


def create_range_parser(kind: type[float], minimum: float, maximum: float = math.inf) -> Callable[[str], float]:
    def parse_number(text: str) -> float:
        if not minimum <= kind(text) <= maximum:
            raise argparse.ArgumentTypeError(f"{text} is not between {minimum} and {maximum}")
        return kind(text)

    parse_number.__name__ = kind.__name__  # argparse prints it for a ValueError
    return parse_number


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    positive, non_negative = create_range_parser(int, 1), create_range_parser(int, 0)
    share = create_range_parser(float, 0, 1)
    add("workload", choices=WORKLOADS, help="sets the defaults of the options")
    add("output_directory", type=Path, help="new or empty")
    add("--chargers", type=create_range_parser(int, MIN_CHARGER_COUNT), default=1_800)
    add("--area-scale", type=create_range_parser(float, 0.01), default=1, help="as a multiple of 200 by 110 km")
    add("--drivers-per-charger", type=create_range_parser(float, 1), default=DRIVERS_PER_CHARGER)
    add("--daily-sessions", type=create_range_parser(float, 0.01), default=SESSIONS_PER_DRIVER_DAY, help="per driver")
    add("--commuter-share", type=share, default=COMMUTER_SHARE, help="drivers with chargers in an adjacent valley")
    add("--history-days", type=positive, default=HISTORY_DAYS, help="days in history.csv")
    add("--days", type=positive, default=10, help="days with sales")
    add("--drain-days", type=non_negative, default=14, help="following days with sync-only contacts")
    add("--closure-days", type=non_negative, default=0, help="days for which a fifth of the valleys is cut off")
    add("--declare-road", choices=["seasonal", "undated"], help="write that closure to roads.csv")
    add("--destroyed-valleys", type=non_negative, default=0, help="neighbours, destroyed in the peak hour of day 2")
    add("--window-bytes", type=positive, default=2_000_000)
    add("--exploration-share", type=share, default=0.05, help="sessions outside a driver's familiar set")
    add("--mean-energy-wh", type=positive, default=4_000)
    add("--popularity-sigma", type=create_range_parser(float, 0, 10), default=0.9, help="log-normal skew of traffic")
    add("--topup-wh", type=positive, default=CREDIT_WH)
    add("--topup-threshold-wh", type=create_range_parser(int, 1_000), default=TOPUP_THRESHOLD_WH)
    add("--newcomer-share", type=share, default=0, help="drivers who join late, without history")
    add("--relocation-share", type=share, default=0, help="drivers whose familiar chargers all change")
    add("--fraud-share", type=share, default=0, help="drivers who clone, stop buying and tour chargers")
    add("--low-traffic-share", type=share, default=0, help="chargers with 0.15 to 1.5 visits a day")
    add("--weekly", action="store_true", help="give those one visit a week, and add transfers, revocations and proofs")
    add("--online-interval-days", type=create_range_parser(float, 0), default=0, help="between office contacts")
    add("--liars", choices=["random", "busiest", "valley"], default="random", help="with --faults")
    add("--seed", type=non_negative, default=1)
    add("--faults", action="store_true", help="add tampered chargers, outages and cheating drivers")
    parser.set_defaults(**WORKLOADS[parser.parse_args().workload])
    arguments = parser.parse_args()
    if arguments.declare_road == "seasonal" and not arguments.closure_days:
        parser.error("--declare-road seasonal needs --closure-days above 0")
    output_directory = arguments.output_directory
    if output_directory.exists() and (not output_directory.is_dir() or any(output_directory.iterdir())):
        parser.error(f"output_directory={output_directory} must be a new or empty directory")
    write_scenario(arguments)


if __name__ == "__main__":
    main()
