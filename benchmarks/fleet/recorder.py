"""Samples where one machine's time goes, and prints JSON lines with a Unix time `t`.

Counters are cumulative. A line has only the counters that changed since the previous line.
"""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import re
import socket
import threading
import time
from collections import Counter
from pathlib import Path

from client import Client
from inventory import NODE_ROLES, Fleet, Machine

SAMPLE_INTERVAL_SECONDS = 5
SAMPLES_PER_SCRAPE = 3
# A node whose write workers ran this long since the last sample is a write primary, and is scraped at every sample.
MIN_WORKER_SECONDS = 0.05
PROBE_INTERVAL_SECONDS = 0.05
PROBE_TIMEOUT_SECONDS = 2
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
RECORDED_METRICS = re.compile(r"convoy_|jvm_memory_used")
NODE_LABELS = re.compile(r'\b(cluster|node)="[^"]*",?')


def measure_loop_seconds() -> float:
    """Times a fixed loop, by which the processors of different machines can be compared."""
    durations = []
    for _ in range(5):
        start = time.thread_time()
        sum(number * number for number in range(300_000))
        durations.append(time.thread_time() - start)
    return min(durations)


def read_machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    counters = {f"cpu.{state}": int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, fields = line.split(":")
        counters[f"sent_bytes.{interface.strip()}"] = int(fields.split()[8])
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        counters[f"disk_busy.{fields[2]}"] = int(fields[12]) / 1000
        counters[f"disk_written_bytes.{fields[2]}"] = int(fields[9]) * 512
    return counters


class ThreadTimes:
    """Sums the seconds that the recorded process has run and has waited for a core, by thread pool."""

    def __init__(self, pid_path: Path) -> None:
        self.pid_path = pid_path
        self.nanos: Counter[str] = Counter()
        self.previous_nanos: dict[tuple[str, str], int] = {}

    def read_counters(self) -> dict[str, float]:
        # The process or any of its threads can exit at any time.
        with contextlib.suppress(OSError):
            process = Path("/proc") / self.pid_path.read_text()
            ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
            self.add_increase("process", process.name, sum(map(int, ticks)) * 10**9 // TICKS_PER_SECOND)
            for thread in (process / "task").iterdir():
                with contextlib.suppress(OSError):
                    pool = re.sub(r"[-# ]*\d+", "", (thread / "comm").read_text().strip())
                    run_nanos, wait_nanos, _ = (thread / "schedstat").read_text().split()
                    self.add_increase(f"run.{pool}", thread.name, int(run_nanos))
                    self.add_increase(f"wait.{pool}", thread.name, int(wait_nanos))
        return {name: round(nanos / 1e9, 3) for name, nanos in self.nanos.items()}

    def add_increase(self, name: str, task_id: str, nanos: int) -> None:
        self.nanos[name] += nanos - self.previous_nanos.get((name, task_id), 0)
        self.previous_nanos[name, task_id] = nanos


def scrape_metrics(client: Client, node: Machine) -> dict[str, float]:
    lines = filter(RECORDED_METRICS.match, client.send_text(node, "GET", "/metrics", timeout_seconds=3).splitlines())
    return {NODE_LABELS.sub("", series): float(value) for series, _, value in (line.rpartition(" ") for line in lines)}


def serve_echo(bind_host: str, port: int) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((bind_host, port))
        while True:
            server.sendto(*server.recvfrom(64))


def probe_round_trips(peer: Machine, port: int, round_trips_ms: list[float]) -> None:
    """Records the delay that the network and the machines impose on any program."""
    while True:
        time.sleep(PROBE_INTERVAL_SECONDS)
        with socket.socket(type=socket.SOCK_DGRAM) as probe, contextlib.suppress(OSError):
            probe.settimeout(PROBE_TIMEOUT_SECONDS)
            probe.connect((peer.host, port))
            start = time.monotonic()
            probe.send(b"ping")
            probe.recv(64)
            round_trips_ms.append(round((time.monotonic() - start) * 1000, 1))


def record_machine(fleet: Fleet, machine: Machine, bind_host: str, log_directory: Path, duration_seconds: float) -> None:
    print(json.dumps({"t": time.time(), "host": machine.host, "cores": os.cpu_count(), "loop_seconds": measure_loop_seconds()}))
    peers = [peer for peer in fleet.machines if peer.region == machine.region]
    peer = peers[(peers.index(machine) + 1) % len(peers)]
    round_trips_ms: list[float] = []
    threading.Thread(target=serve_echo, args=(bind_host, fleet.echo_port), daemon=True).start()
    threading.Thread(target=probe_round_trips, args=(peer, fleet.echo_port, round_trips_ms), daemon=True).start()
    client, thread_times = Client(fleet), ThreadTimes(log_directory / "process.pid")
    previous: dict[str, float] = {}
    deadline = time.time() + duration_seconds
    for sample_number in itertools.takewhile(lambda _: time.time() < deadline, itertools.count()):
        sample_time = round(time.time(), 2)
        counters = read_machine_counters() | thread_times.read_counters()
        worker_seconds = counters.get("run.write-worker", 0) - previous.get("run.write-worker", 0)
        if machine.role in NODE_ROLES and (sample_number % SAMPLES_PER_SCRAPE == 0 or worker_seconds > MIN_WORKER_SECONDS):
            with contextlib.suppress(OSError):
                counters |= scrape_metrics(client, machine) | {"scrape_time": sample_time}
        changes = {name: value for name, value in counters.items() if value != previous.get(name, 0)}
        previous |= changes
        finished = [round_trips_ms.pop() for _ in range(len(round_trips_ms))]
        print(json.dumps({"t": sample_time, "counters": changes, "round_trips_ms": sorted(finished)}, separators=(",", ":")), flush=True)
        time.sleep(max(0, sample_time + SAMPLE_INTERVAL_SECONDS - time.time()))
