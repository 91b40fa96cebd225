#!/usr/bin/env python3
"""Measures the acknowledgement latency of one write primary that has two cores to itself. Linux only.

    taskset -c 0-3 benchmarks/latency/measure_primary.py [--jvm-options '-Xmx4g'] [-- BENCH_OPTION ...]

The primary takes the first two cores of the affinity mask. Its followers, the stores and the driver share the others.
Its load is that of a placement group in a large cluster: 33 streams, and a twelfth of each bulk of 1,000 events.
A bulk waits for twelve such primaries, so its p99 is about the p99.9 of one.

It prints one JSON line: the driver's figures, and the primary's stage times and CPU time by thread during the measured run.
Exit status: that of `convoy bench`, which checks every answer.
"""
from __future__ import annotations

import argparse
import collections
import contextlib
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator

LAUNCHER = str(pathlib.Path(__file__).resolve().parents[2] / "bin/convoy")
DRIVER_FIELDS = re.compile(r"ack_\w+_ms|visibility_p99_ms|wrong_answers|failed_events|events_per_second")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", default=LAUNCHER, help="bin/convoy of the followers and the driver")
    parser.add_argument("--primary-launcher", help="bin/convoy of the primary; default: --launcher")
    parser.add_argument("--jvm-options", default="-Xmx4g", help="of the primary")
    parser.add_argument("--regions", type=int, default=3)
    parser.add_argument("--rate", type=int, default=25_000, help="events per second")
    parser.add_argument("--warmup-seconds", type=int, default=40)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--base-port", type=int, default=9200)
    parser.add_argument("--directory", help="the parent of the cluster's files")
    parser.add_argument("bench_options", nargs="*", help="further options of `convoy bench`")
    return parser.parse_args()


def fetch_text(port: int, path: str) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}", timeout=60) as response:
        return response.read().decode()


def wait_until_green(port: int) -> None:
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if json.loads(fetch_text(port, "/_cluster/health"))["status"] == "green":
                return
        time.sleep(0.2)
    raise TimeoutError(f"the node on port {port} is not green after 120 s")


def lower_priorities(directory: str) -> None:
    """Keeps the cluster's processes from delaying the driver. Each is a session, which Linux may schedule as a group."""
    for process_id in re.findall(r'"pid"\s*:\s*(\d+)', pathlib.Path(directory, "cluster.json").read_text()):
        os.setpriority(os.PRIO_PGRP, int(process_id), 15)
        with contextlib.suppress(OSError):
            pathlib.Path(f"/proc/{process_id}/autogroup").write_text("15")


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace, primary_cores: list[int]) -> Iterator[int]:
    """Starts a local cluster, and restarts home's only node with its own options. Yields that node's process id."""
    with tempfile.TemporaryDirectory(prefix="convoy-latency-", dir=arguments.directory) as directory:
        def run_local(*words: str) -> None:
            subprocess.run([arguments.launcher, "local", *words, "--dir", directory], check=True, stdout=subprocess.DEVNULL,
                           env={**os.environ, "CONVOY_NODE_JAVA_OPTS": "-Xmx1500m"})

        try:
            run_local("up", "--regions", str(arguments.regions), "--nodes", "1", "--base-port", str(arguments.base_port))
            lower_priorities(directory)
            run_local("kill", "home-0")
            command = ["taskset", "-c", ",".join(map(str, primary_cores)), arguments.primary_launcher or arguments.launcher,
                       "node", "--config", f"{directory}/home-0/node.yaml"]
            with subprocess.Popen(command, stdout=sys.stderr, env={**os.environ, "CONVOY_JAVA_OPTS": arguments.jvm_options}) as primary:
                try:
                    wait_until_green(arguments.base_port)
                    yield primary.pid
                finally:
                    primary.kill()
        finally:
            run_local("down")


def read_counters(process_id: int, port: int) -> collections.Counter[tuple[str, ...]]:
    """Returns CPU seconds by ("cpu", thread name), and the stages' histograms by ("stage", name, upper bound or "sum")."""
    counters: collections.Counter[tuple[str, ...]] = collections.Counter()
    for task in pathlib.Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):
            name = re.sub(r"[-#\d ]+$", "", (task / "comm").read_text().strip())
            counters["cpu", name] += int((task / "schedstat").read_text().split()[0]) / 1e9
    for stage, bound, value in re.findall(r'write_stage_seconds_(?:bucket|sum)\{.*stage="(\w+)"(?:,le="(.*)")?\} (\S+)', fetch_text(port, "/metrics")):
        counters["stage", stage, bound or "sum"] = float(value)
    return counters


def summarize_counters(counters: collections.Counter[tuple[str, ...]], event_count: int) -> dict[str, object]:
    cpu = {key[1]: seconds * 1e6 / event_count for key, seconds in counters.most_common() if key[0] == "cpu"}
    stages = {}
    for stage in sorted({key[1] for key in counters if key[0] == "stage"}):
        count = counters["stage", stage, "+Inf"]
        bounds = [float(key[2]) for key, value in counters.items() if key[:2] == ("stage", stage) and key[2] != "sum" and value >= 0.999 * count]
        stages[stage] = [round(counters["stage", stage, "sum"] * 1e3 / count, 2), min(bounds) * 1e3]
    return {"cpu_us_per_event": round(sum(cpu.values()), 1), "cpu_us_by_thread": {name: round(value, 1) for name, value in cpu.items() if value >= 0.1},
            "stage_mean_and_p999_bound_ms": stages}


def run_program() -> int:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        sys.exit(f"4 cores are required, but the affinity mask has {len(cores)}")
    os.sched_setaffinity(0, cores[2:])
    with start_cluster(arguments, cores[:2]) as process_id:
        command = [arguments.launcher, "bench", *(f"--url=http://127.0.0.1:{arguments.base_port + index}" for index in range(arguments.regions)),
                   "--streams=33", "--bulk-size=83", "--preload=83000", "--search-rate=20", "--search-seconds=0", f"--rate={arguments.rate}",
                   f"--warmup-seconds={arguments.warmup_seconds}", f"--seconds={arguments.seconds}", *arguments.bench_options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env={**os.environ, "CONVOY_JAVA_OPTS": "-Xmx2g"}) as driver:
            samples = []
            for line in driver.stderr:
                print(line, end="", file=sys.stderr)
                if progress := re.match(r"(warm-up|measured) +(\d+)", line):
                    if int(progress[2]) == (arguments.seconds if progress[1] == "measured" else arguments.warmup_seconds):
                        samples.append(read_counters(process_id, arguments.base_port))
            report = json.loads(driver.stdout.read())
    figures = {name: value for name, value in report.items() if DRIVER_FIELDS.fullmatch(name)}
    print(json.dumps({**figures, **summarize_counters(samples[1] - samples[0], arguments.rate * arguments.seconds)}))
    return driver.returncode


if __name__ == "__main__":
    sys.exit(run_program())
