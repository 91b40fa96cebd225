#!/usr/bin/env python3
"""Measures the acknowledgement latency of one write primary on two cores of a noisy machine. Linux only.

    taskset -c 0-15 benchmarks/latency/measure_primary.py --minio PATH [--steal 0.1] [--handover] [-- BENCH_OPTION ...]

The measured node takes the first two cores of the affinity mask. The primary's two backups, a coordinator, the followers,
the stores and the driver share the others. All connections use TLS, and each process has a loopback address of its own.
The load is that of a placement group in a large cluster: 33 streams, and a twelfth of each bulk of 1,000 events.
The streams roll over halfway, and are sealed at once. A bulk waits for twelve such primaries, so its p99 is about the p99.9 of one.

It prints one JSON line: the driver's figures, and the measured node's stage times and CPU time by thread during the measured run.
Exit status: that of `convoy bench`, which checks every answer.
"""
from __future__ import annotations

import argparse
import collections
import contextlib
import json
import multiprocessing
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "benchmarks/fleet"))

import deployment  # noqa: E402
import recorder  # noqa: E402
from client import Client  # noqa: E402
from inventory import Fleet, Machine  # noqa: E402

DRIVER_FIELDS = re.compile(r"(ack|search)_\w+_ms|visibility_p99_ms|wrong_answers|failed_events|events_per_second")
STAGE_SERIES = re.compile(r'convoy_write_stage_seconds_(?:bucket|sum)\{stage="(\w+)"(?:,le="(.*)")?\}')
REGIONS = ("home", "east", "west")
HELPER_JVM_OPTIONS = "-Xmx1g -XX:+UseZGC -XX:ActiveProcessorCount=2"
STEAL_BURST_SECONDS = 0.003
PACKET_SECONDS = 0.00011


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minio", type=Path, required=True, help="the executable")
    parser.add_argument("--convoy", type=Path, default=REPOSITORY, help="a built checkout or an unpacked release")
    parser.add_argument("--jvm-options", default="-Xmx4g", help="of the measured node")
    parser.add_argument("--steal", type=float, default=0.1, help="the share of the measured cores that a real-time process takes in bursts; needs root")
    parser.add_argument("--tunnel", type=float, default=0.2, help="the share that an ordinary process takes in short bursts")
    choice = parser.add_mutually_exclusive_group()
    choice.add_argument("--handover", action="store_true", help="a backup takes the role and the cores after a quarter of the measured run")
    choice.add_argument("--follower", action="store_true", help="measure the first follower; set its load with -- --search-rate=N")
    parser.add_argument("--regions", type=int, choices=(2, 3), default=3)
    parser.add_argument("--rate", type=int, default=25_000, help="events per second")
    parser.add_argument("--warmup-seconds", type=int, default=60)
    parser.add_argument("--seconds", type=int, default=80)
    parser.add_argument("--base-port", type=int, default=9200)
    parser.add_argument("--directory", help="the parent of the cluster's files")
    parser.add_argument("bench_options", nargs="*", help="further options of `convoy bench`")
    return parser.parse_args()


def occupy_core(core: int, share: float, mean_burst_seconds: float, preempts: bool) -> None:
    """Runs in bursts at random times, as a network tunnel does or, if it preempts, another guest of the host."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.sched_setaffinity(0, {core})
    if preempts:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    parent_id, start, used_seconds = os.getppid(), time.monotonic(), time.thread_time()
    while os.getppid() == parent_id:
        burst_seconds = random.expovariate(1 / mean_burst_seconds)
        used_seconds += burst_seconds
        while time.thread_time() < used_seconds:
            pass
        start += random.expovariate(share / mean_burst_seconds)
        time.sleep(max(0, start - time.monotonic()))


def start_competitors(arguments: argparse.Namespace, cores: list[int]) -> None:
    for core in cores:
        for share, burst_seconds, preempts in ((arguments.steal, STEAL_BURST_SECONDS, True), (arguments.tunnel, PACKET_SECONDS, False)):
            if share:
                multiprocessing.Process(target=occupy_core, args=(core, share, burst_seconds, preempts), daemon=True).start()


class Cluster:
    """home-0 coordinates, and home-3 is the primary of every shard because home-1 and home-2 are draining."""

    def __init__(self, arguments: argparse.Namespace, directory: Path, cores: list[int]) -> None:
        self.arguments, self.measured_cores, self.other_cores = arguments, cores[:2], cores[2:]
        regions = REGIONS[:arguments.regions]
        roles = [("controller", "home"), *[("data", "home")] * 3, *(("data", region) for region in regions[1:]), *(("store", region) for region in regions)]
        self.fleet = Fleet(directory, [Machine(f"127.0.0.{10 + index}", *role) for index, role in enumerate(roles)], arguments.base_port)
        self.coordinator, _, self.successor, self.primary = self.fleet.machines[:4]
        self.measured = self.fleet.machines[4] if arguments.follower else self.primary
        (directory / "convoy").symlink_to(arguments.convoy.resolve())
        (directory / "minio").symlink_to(arguments.minio.resolve())
        deployment.generate_certificates(self.fleet)
        self.client = Client(self.fleet)

    def get_process_id(self, machine: Machine) -> int:
        return int((self.fleet.directory / machine.host / "process.pid").read_text())

    @contextlib.contextmanager
    def run_processes(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for machine in self.fleet.machines:
                self.start_process(machine)
                stack.callback(os.waitpid, self.get_process_id(machine), 0)
                stack.callback(os.kill, self.get_process_id(machine), signal.SIGKILL)
            os.sched_setaffinity(0, self.other_cores)
            deployment.connect_regions(self.fleet)
            for node in self.fleet.machines[1:3]:
                self.set_draining(node, "POST")
            yield

    def start_process(self, machine: Machine) -> None:
        directory = self.fleet.directory / machine.host
        directory.mkdir()
        os.sched_setaffinity(0, self.measured_cores if machine == self.measured else self.other_cores)
        if machine.role == "store":
            deployment.start_store(self.fleet, machine, machine.host, directory / "data", directory)
        else:
            is_measured = machine == self.measured or (self.arguments.handover and machine == self.successor)
            deployment.start_node(self.fleet, machine, machine.host, directory, directory, self.arguments.jvm_options if is_measured else HELPER_JVM_OPTIONS)
        if machine.role == "store" or (machine.region != "home" and not self.arguments.follower):
            os.setpriority(os.PRIO_PROCESS, self.get_process_id(machine), 10)

    def set_draining(self, node: Machine, method: str) -> None:
        self.client.send_json(self.coordinator, method, f"/_nodes/{self.fleet.get_node_name(node)}/_drain")

    def hand_over(self) -> None:
        for node, cores in ((self.successor, self.measured_cores), (self.primary, self.other_cores)):
            subprocess.run(["taskset", "-a", "-p", "-c", ",".join(map(str, cores)), str(self.get_process_id(node))], capture_output=True, check=False)
        self.set_draining(self.successor, "DELETE")
        self.set_draining(self.primary, "POST")

    def start_driver(self) -> subprocess.Popen[str]:
        arguments, fleet = self.arguments, self.fleet
        # In a large cluster every backup coordinates a few bulks.
        writers = [self.coordinator] * 15 + [self.successor] * arguments.handover
        readers = [[fleet.list_nodes(region)[0]] for region in fleet.regions[1:]]
        command = [fleet.convoy, "bench", *("--url=" + ",".join(map(fleet.get_url, nodes)) for nodes in (writers, *readers)),
                   f"--ca-certificate={fleet.secrets}/ca.crt", f"--header=Authorization={self.client.authorization}", "--streams=33", "--bulk-size=83",
                   "--preload=83000", "--search-seconds=0", "--index-setting=index.compaction.seal_delay=1s", f"--rate={arguments.rate}",
                   f"--warmup-seconds={arguments.warmup_seconds}", f"--seconds={arguments.seconds}",
                   *([] if arguments.follower else ["--search-rate=5"]), *arguments.bench_options]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=os.environ | {"CONVOY_JAVA_OPTS": "-Xmx1500m"})


class NodeCounters:
    """Reads seconds by ("run" or "wait", thread pool), and the stages' histograms by ("stage", name, upper bound or "sum")."""

    def __init__(self, cluster: Cluster, node: Machine) -> None:
        self.cluster, self.node = cluster, node
        self.thread_times = recorder.ThreadTimes(cluster.fleet.directory / node.host / "process.pid")

    def read_counters(self) -> collections.Counter[tuple[str, ...]]:
        counters = collections.Counter({tuple(name.split(".", 1)): seconds for name, seconds in self.thread_times.read_counters().items()})
        for series, value in recorder.scrape_metrics(self.cluster.client, self.node).items():
            if match := STAGE_SERIES.fullmatch(series):
                counters["stage", match[1], match[2] or "sum"] = value
        return counters


def summarize_counters(counters: collections.Counter[tuple[str, ...]], event_count: int) -> dict[str, object]:
    def list_micros(kind: str) -> dict[str, float]:
        micros = {key[1]: round(seconds * 1e6 / event_count, 1) for key, seconds in counters.most_common() if key[0] == kind}
        return {pool: value for pool, value in micros.items() if value >= 0.2}

    def find_bound_ms(stage: str, quantile: float) -> float:
        count = quantile * counters["stage", stage, "+Inf"]
        return 1e3 * min(float(key[2]) for key, value in counters.items() if key[:2] == ("stage", stage) and key[2] != "sum" and value >= count)

    stages = {stage: [round(counters["stage", stage, "sum"] * 1e3 / counters["stage", stage, "+Inf"], 2), find_bound_ms(stage, 0.99), find_bound_ms(stage, 0.999)]
              for stage in sorted({key[1] for key in counters if key[0] == "stage"})}
    return {"cpu_us_per_event": round(counters["process",] * 1e6 / event_count, 1), "cpu_us_by_thread": list_micros("run"),
            "queued_us_by_thread": list_micros("wait"), "log_frames": counters["stage", "fsync", "+Inf"], "requests": counters["stage", "validate", "+Inf"],
            "stage_mean_p99_p999_ms": stages}


def measure_run(cluster: Cluster) -> int:
    arguments = cluster.arguments
    node = NodeCounters(cluster, cluster.successor if arguments.handover else cluster.measured)
    samples, is_handover_pending = [], arguments.handover
    with cluster.start_driver() as driver:
        for line in driver.stderr or ():
            print(line, end="", file=sys.stderr, flush=True)
            if progress := re.match(r"(warm-up|measured) +(\d+)", line):
                is_measured, second = progress[1] == "measured", int(progress[2])
                if second == (arguments.seconds if is_measured else arguments.warmup_seconds):
                    samples.append(node.read_counters())
                if is_handover_pending and is_measured and 4 * second >= arguments.seconds:
                    is_handover_pending = False
                    cluster.hand_over()
        report = json.load(driver.stdout)
    figures = {name: value for name, value in report.items() if DRIVER_FIELDS.fullmatch(name) and value is not None}
    print(json.dumps(figures | summarize_counters(samples[1] - samples[0], arguments.rate * arguments.seconds)))
    return driver.returncode


def run_program() -> int:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        sys.exit(f"4 cores are required, but the affinity mask has {len(cores)}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with tempfile.TemporaryDirectory(prefix="convoy-latency-", dir=arguments.directory) as directory:
        cluster = Cluster(arguments, Path(directory), cores)
        with cluster.run_processes():
            start_competitors(arguments, cluster.measured_cores)
            return measure_run(cluster)


if __name__ == "__main__":
    sys.exit(run_program())
