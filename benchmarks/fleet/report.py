#!/usr/bin/env python3
"""Prints Markdown tables of where a fleet's time went between two Unix times."""

from __future__ import annotations

import argparse
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import fmean, median

from inventory import NODE_ROLES, Machine, read_machines
from recording import Recording, compute_percentile, interpolate_percentile, read_recording

Recordings = dict[Machine, Recording]

BUSY_CPU = r"cpu\.(user|nice|system|irq|softirq)"
STAGE_METRIC = "convoy_write_stage_seconds"
MIN_ACTIVE_CORES = 0.01
MIN_LISTED_MICROSECONDS = 0.5
SLOWEST_MACHINE_COUNT = 5


def print_table(title: str, columns: list[str], rows: Iterable[list[object]]) -> None:
    print(f"\n### {title}\n")
    for row in (columns, ["---"] * len(columns), *rows):
        print("| " + " | ".join(f"{cell:.{2 if abs(cell) < 10 else 0}f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


def classify_machine(machine: Machine, recording: Recording) -> str:
    if machine.role != "data":
        return f"{machine.region} {machine.role}"
    if recording.compute_rate(rf'{STAGE_METRIC}_count.*"validate"') > 1:
        return f"{machine.region} write primary"
    return f"{machine.region} " + ("written copy" if recording.compute_rate(r"run\.shard-worker") > MIN_ACTIVE_CORES else "other")


def compute_share(recording: Recording, pattern: str) -> float:
    return 100 * recording.compute_rate(pattern) / recording.core_count


def print_machine_time(recordings: Recordings) -> None:
    classes = defaultdict(list)
    for machine, recording in recordings.items():
        classes[classify_machine(machine, recording)].append(recording)
    rows = []
    for name, members in sorted(classes.items()):
        process = [compute_share(member, "process") for member in members]
        busy, disk, stolen, idle, queued = (
            fmean(compute_share(member, pattern) for member in members)
            for pattern in (BUSY_CPU, r"cpu\.iowait", r"cpu\.steal", r"cpu\.idle", r"wait\.")
        )
        percentiles = [compute_percentile(process, percent) for percent in (50, 90, 100)]
        rows.append([name, len(members), *percentiles, busy - fmean(process), disk, stolen, idle, queued])
    columns = ["Machines", "Count", "Process p50", "p90", "Max", "Network and other", "Disk wait", "Stolen", "Idle", "Threads queued"]
    print_table("Percent of each machine's cores", columns, rows)


def print_cpu_per_event(recordings: Recordings, events_per_second: float) -> None:
    regions = list(dict.fromkeys(machine.region for machine in recordings if machine.role != "driver"))
    micros: dict[str, Counter[str]] = defaultdict(Counter)
    for machine, recording in recordings.items():
        if machine.role != "driver":
            rates = recording.compute_rates(r"run\.") if machine.role in NODE_ROLES else {"store": recording.compute_rate("process")}
            for pool, cores in (rates | {"all processes": recording.compute_rate("process")}).items():
                micros[pool.removeprefix("run.")][machine.region] += cores * 1e6 / events_per_second
    totals = Counter({pool: sum(by_region.values()) for pool, by_region in micros.items()})
    pools = [pool for pool, total in totals.most_common() if total >= MIN_LISTED_MICROSECONDS]
    rows = ([pool, *(float(micros[pool][region]) for region in regions), totals[pool]] for pool in pools)
    print_table(f"Microseconds of CPU per event, at {events_per_second:,.0f} events/s", ["Threads", *regions, "All"], rows)


def print_bytes_per_event(recordings: Recordings, events_per_second: float) -> None:
    totals: Counter[tuple[str, ...]] = Counter()
    for recording in recordings.values():
        for series, rate in recording.compute_rates("convoy_traffic_bytes_total").items():
            totals[tuple(re.findall(r'(?:kind|purpose)="(\w+)"', series))] += rate / events_per_second
    print_table("Bytes per event", ["Link", "Purpose", "Bytes"], ([*key, size] for key, size in sorted(totals.items()) if size >= 0.1))


def summarize_timer(recordings: Iterable[Recording], metric: str, label: str) -> list[float]:
    """Returns the rate per second, and the mean, p50, p90 and p99 in milliseconds."""
    histogram: Counter[float] = Counter()
    seconds = rate = 0.0
    for recording in recordings:
        histogram.update(recording.compute_histogram(f"{metric}_bucket.*{label}"))
        seconds += recording.compute_rate(f"{metric}_sum.*{label}")
        rate += recording.compute_rate(f"{metric}_count.*{label}")
    return [rate, 1000 * seconds / (rate or 1), *(1000 * interpolate_percentile(histogram, percent) for percent in (50, 90, 99))]


def print_request_time(recordings: Recordings, leader: str) -> None:
    leaders = [recording for machine, recording in recordings.items() if machine.region == leader]
    series = (name for recording in leaders for name in recording.compute_rates(f"{STAGE_METRIC}_count"))
    stages = sorted({re.findall(r'stage="(\w+)"', name)[0] for name in series})
    rows: list[list[object]] = [[stage, *summarize_timer(leaders, STAGE_METRIC, f'"{stage}"')] for stage in stages]
    rows += [[route, *summarize_timer(recordings.values(), "convoy_http_requests_seconds", route)] for route in ("/_bulk", "/_search")]
    round_trips = [value for recording in leaders for sample in recording.samples for value in sample.round_trips_ms]
    rows.append(["UDP round trip", "", fmean(round_trips), *(compute_percentile(round_trips, percent) for percent in (50, 90, 99))])
    print_table("Milliseconds per request, on the nodes", ["Stage", "Per second", "Mean", "p50", "p90", "p99"], rows)


def print_slowest_machines(recordings: Recordings, metric: str, label: str) -> None:
    median_loop_seconds = median(recording.loop_seconds for recording in recordings.values())
    summaries = {recording.host: summarize_timer([recording], metric, label) for recording in recordings.values()}
    ranked = sorted((recording for recording in recordings.values() if summaries[recording.host][0]), key=lambda item: -summaries[item.host][1])
    rows = (
        [
            f"{rank + 1}: {recording.host}",
            *summaries[recording.host],
            *(compute_share(recording, pattern) for pattern in ("process", r"cpu\.steal")),
            recording.loop_seconds / median_loop_seconds,
        ]
        for rank, recording in enumerate(ranked)
        if rank < SLOWEST_MACHINE_COUNT or rank in (len(ranked) // 10, len(ranked) // 2)
    )
    columns = ["Rank", "Per second", "Mean", "p50", "p90", "p99", "Process %", "Stolen %", "Loop time / median"]
    print_table(f"The slowest of {len(ranked)} machines in {label}", columns, rows)


def print_finish_times(recordings: Recordings, pools: list[str], start_time: float) -> None:
    rows = []
    for pool in pools:
        active = [recording for recording in recordings.values() if recording.compute_rate(rf"run\.{pool}$") > MIN_ACTIVE_CORES / 10]
        seconds = {recording.host: recording.find_finish_time(f"run.{pool}", 0.95) - start_time for recording in active}
        percentiles = [compute_percentile(list(seconds.values()), percent) for percent in (50, 90, 100)]
        rows.append([pool, len(active), *percentiles, max(seconds, key=seconds.__getitem__, default="")])
    print_table("Seconds until a machine had done 95% of a pool's work", ["Pool", "Machines", "Half", "90%", "Last", "Last host"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inventory", type=Path)
    parser.add_argument("directory", type=Path, help="has HOST/samples.jsonl.xz for each machine")
    parser.add_argument("start_time", type=float)
    parser.add_argument("end_time", type=float)
    parser.add_argument("--pool", action="append", default=["shard-flush", "store-upload", "shard-compact"], help="a further pool to time")
    arguments = parser.parse_args()
    recordings = {
        machine: read_recording(arguments.directory / machine.host / "samples.jsonl.xz", arguments.start_time, arguments.end_time)
        for machine in read_machines(arguments.inventory)
    }
    if missing_hosts := [recording.host for recording in recordings.values() if len(recording.samples) < 2]:
        raise SystemExit(f"fewer than two samples between start_time and end_time on {missing_hosts}")
    item_rates: Counter[str] = Counter()
    for machine, recording in recordings.items():
        item_rates[machine.region] += recording.compute_rate('convoy_write_items_total.*"acknowledged"')
    print_machine_time(recordings)
    leader, events_per_second = item_rates.most_common(1)[0]
    if events_per_second:
        print_cpu_per_event(recordings, events_per_second)
        print_bytes_per_event(recordings, events_per_second)
    print_request_time(recordings, leader)
    for stage in ("parse", "validate", "commit"):
        print_slowest_machines(recordings, STAGE_METRIC, f'"{stage}"')
    print_slowest_machines(recordings, "convoy_http_requests_seconds", "/_search")
    print_finish_times(recordings, arguments.pool, arguments.start_time)


if __name__ == "__main__":
    main()
