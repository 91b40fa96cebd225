#!/usr/bin/env python3
"""Prints, for each 5 s interval with slow acknowledgements, the write primaries that took longest and what they were doing."""

from __future__ import annotations

import argparse
import dataclasses
import re
from collections import defaultdict
from pathlib import Path

from inventory import read_machines
from recorder import SAMPLE_INTERVAL_SECONDS
from recording import Recording, read_recording
from report import STAGE_METRIC, compute_share, print_table, summarize_timer

PROGRESS_LINE = re.compile(r"^([\d.]+) (?:measured|warm-up) .* p99 ms: ack (\d+)", re.MULTILINE)
PRIMARY_STAGES = ("queue", "validate", "loop", "commit")
LISTED_POOL_COUNT = 3


def read_slow_intervals(logs: list[Path], min_ack_millis: float) -> dict[float, int]:
    """Returns the worst p99 of any driver by the end time of the interval, which is the first driver's."""
    worst: dict[float, int] = defaultdict(int)
    for log in logs:
        for end_text, millis in PROGRESS_LINE.findall(log.read_text()):
            end_time = next((known for known in worst if abs(known - float(end_text)) <= SAMPLE_INTERVAL_SECONDS / 2), float(end_text))
            worst[end_time] = max(worst[end_time], int(millis))
    return {end_time: millis for end_time, millis in sorted(worst.items()) if millis > min_ack_millis}


def select_interval(recording: Recording, end_time: float) -> Recording:
    """Machines sample at their own times, so this returns the two or three samples that enclose the interval."""
    margin = SAMPLE_INTERVAL_SECONDS
    samples = [sample for sample in recording.samples if end_time - SAMPLE_INTERVAL_SECONDS - margin < sample.time < end_time + margin]
    return dataclasses.replace(recording, samples=samples)


def describe_primary(recording: Recording, stages: list[list[float]]) -> list[object]:
    first, last = recording.samples[0].counters, recording.samples[-1].counters
    pools = sorted(recording.compute_rates(r"run\.").items(), key=lambda pool: -pool[1])[:LISTED_POOL_COUNT]
    return [
        recording.host,
        " ".join(f"{stage[1]:.0f}/{stage[4]:.0f}" for stage in stages),
        summarize_timer([recording], STAGE_METRIC, '"fsync"')[4],
        *(compute_share(recording, pattern) for pattern in ("process", r"cpu\.steal", r"cpu\.idle")),
        max(recording.compute_rates("disk_busy").values(), default=0) * 100.0,
        max(recording.compute_rates("sent_bytes").values(), default=0) / 1e6,
        max((value for sample in recording.samples[1:] for value in sample.round_trips_ms), default=0.0),
        sum(int(last[name] - first.get(name, 0)) for name in last if name.startswith("convoy_primaries")),
        ", ".join(f"{name.removeprefix('run.')} {100 * cores:.0f}" for name, cores in pools),
    ]


def list_slowest_primaries(recordings: list[Recording], end_time: float, count: int) -> list[list[object]]:
    ranked = []
    for recording in (select_interval(recording, end_time) for recording in recordings):
        if len(recording.samples) > 1:
            stages = [summarize_timer([recording], STAGE_METRIC, f'"{stage}"') for stage in PRIMARY_STAGES]
            if stages[0][0] > 1:
                ranked.append((sum(stage[1] for stage in stages), describe_primary(recording, stages)))
    return [row for _, row in sorted(ranked, key=lambda entry: -entry[0])[:count]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inventory", type=Path)
    parser.add_argument("directory", type=Path, help="has HOST/samples.jsonl.xz for each data node")
    parser.add_argument("logs", type=Path, nargs="+", help="the output of `fleet.py bench` on each driver")
    parser.add_argument("--min-ack-ms", type=float, default=200)
    parser.add_argument("--primaries", type=int, default=2, help="how many to list per interval")
    arguments = parser.parse_args()
    intervals = read_slow_intervals(arguments.logs, arguments.min_ack_ms)
    if not intervals:
        print(f"No interval has a p99 above {arguments.min_ack_ms} ms.")
        return
    start_time, end_time = min(intervals) - 2 * SAMPLE_INTERVAL_SECONDS, max(intervals) + SAMPLE_INTERVAL_SECONDS
    nodes = [machine for machine in read_machines(arguments.inventory) if machine.role == "data"]
    recordings = [read_recording(arguments.directory / node.host / "samples.jsonl.xz", start_time, end_time) for node in nodes]
    rows = (
        [f"{end:.0f}", millis, *row] for end, millis in intervals.items() for row in list_slowest_primaries(recordings, end, arguments.primaries)
    )
    columns = ["End", "Ack p99", "Primary", f"Mean/p99 ms of {', '.join(PRIMARY_STAGES)}", "Fsync p99", "Process %", "Stolen %", "Idle %"]
    columns += ["Disk busy %", "Sent MB/s", "Slowest UDP round trip", "Primaries gained", "Busiest threads, % of a core"]
    print_table("The slowest primaries of each slow interval", columns, rows)


if __name__ == "__main__":
    main()
