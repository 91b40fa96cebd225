#!/usr/bin/env python3
"""Measures snapshots and restores on one local region, and prints one JSON line per result. Linux only.

    CONVOY=bin/convoy benchmarks/faults/measure_snapshots.py unchanged [--streams 400] [--generations 175]
    CONVOY=bin/convoy benchmarks/faults/measure_snapshots.py transfer [--megabytes 2000] [--runs 3]

`unchanged` writes and stores one event per generation, takes a snapshot, and times further ones.
`transfer` caps the link to the store, which also holds the repository, at 1 Gbit/s in each direction. Under an open-loop load of bulks and searches it
alternates a quiet period, a full snapshot and a restore. The nodes get the first half of the affinity mask; the store, the emulator and this program get the rest.

Figures: `link_utilization` is the traffic of the busier direction over the cap. A restore crosses the link twice, into the store and then to the nodes.
`max_anonymous_mb` is the highest anonymous memory of a node. The `p99_ratio` figures compare all runs of a phase with all quiet periods.
Environment: CONVOY, BASE_PORT and CONVOY_NODE_JAVA_OPTS. Exit status: 1 after a wrong answer or a failed request.
"""
from __future__ import annotations

import argparse
import asyncio
import base64
import bisect
import collections
import contextlib
import itertools
import json
import os
import pathlib
import random
import re
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import Any

from cluster import Cluster
from http_client import Json, call_api, get_time, log_message, send_request

CAP_BYTES_PER_SECOND = 1e9 / 8
LONG_TIMEOUT_SECONDS = 7200
PAYLOAD_BYTES = 10_000
ARCHIVE_BULK_SIZE = 500
EVENTS_PER_BULK = 50
SHIPMENT_COUNT = 10_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=["unchanged", "transfer"])
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--streams", type=int, default=400)
    parser.add_argument("--written-streams", type=int, help="the other streams stay empty, which shortens the load; default: all")
    parser.add_argument("--generations", type=int, default=175)
    parser.add_argument("--megabytes", type=int, default=2000, help="the size of the index that is transferred")
    parser.add_argument("--request-rate", type=int, default=100, help="bulks per second, and searches per second")
    parser.add_argument("--quiet-seconds", type=int, default=15)
    parser.add_argument("--directory", help="the parent of the cluster's files")
    return parser.parse_args()


def print_result(**figures: Any) -> None:
    print(json.dumps({name: round(value, 2) if isinstance(value, float) else value for name, value in figures.items()}), flush=True)


def compute_p99_ms(seconds: list[float]) -> float:
    return 1000 * sorted(seconds)[int(0.99 * len(seconds))]


def format_bulk(documents: Iterable[tuple[str, Json]]) -> str:
    return "".join(f'{{"create":{{"_index":"{target}"}}}}\n{json.dumps(source)}\n' for target, source in documents)


async def call_slow_api(port: int, method: str, path: str, body: Any = None) -> Json:
    status, response = await send_request(port, method, path, body, LONG_TIMEOUT_SECONDS)
    if status != 200 or response.get("errors"):
        raise RuntimeError(f"{method} {path}: status {status}: {json.dumps(response)[:500]}")
    return response


@contextlib.asynccontextmanager
async def start_region(arguments: argparse.Namespace) -> AsyncIterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="convoy-snapshots-", dir=arguments.directory) as directory:
        cluster = Cluster(directory)
        try:
            await cluster.run_command("up", "--regions", "1", "--nodes", str(arguments.nodes), "--base-port", os.environ.get("BASE_PORT", "16000"))
            bucket = re.search(r"bucket\"?: *[\"']?([\w.-]+)", (cluster.directory / "home-0/node.yaml").read_text())[1]
            await call_api(cluster.get_port("home"), "PUT", "/_snapshot/backups", {"type": "s3", "settings": {"bucket": bucket, "base_path": "backups"}})
            yield cluster
        finally:
            await cluster.run_command("down")


async def read_store_bytes(cluster: Cluster) -> tuple[int, int]:
    """Returns the bytes to the store and from it."""
    emulator = json.loads((cluster.directory / "cluster.json").read_text())["emulator"]
    links = (await call_api(int(emulator["url"].rsplit(":", 1)[1]), "GET", "/traffic"))["links"]
    return tuple(sum(link["bytes"] for link in links if link[end] == "home-store") for end in ("destination", "source"))


async def take_snapshot(port: int, name: str, indices: str) -> Json:
    snapshot = (await call_slow_api(port, "PUT", f"/_snapshot/backups/{name}?wait_for_completion=true", {"indices": indices}))["snapshot"]
    if snapshot["state"] != "SUCCESS":
        raise RuntimeError(f"snapshot {name} has the state {snapshot['state']}")
    return snapshot


async def measure_unchanged(cluster: Cluster, arguments: argparse.Namespace) -> None:
    port, streams = cluster.get_port("home"), [f"week-{number}" for number in range(arguments.streams)]
    written_streams = streams[:arguments.written_streams]
    await call_api(port, "PUT", "/_index_template/week", {"index_patterns": ["week-*"], "data_stream": {}})
    await asyncio.gather(*(call_slow_api(port, "PUT", f"/_data_stream/{stream}") for stream in streams))
    for generation in range(arguments.generations):
        if generation:
            await asyncio.gather(*(call_slow_api(port, "POST", f"/{stream}/_rollover") for stream in streams))
        await call_slow_api(port, "POST", "/_bulk?timeout=10m", format_bulk((stream, {"@timestamp": generation}) for stream in written_streams))
        write_indices = (await call_api(port, "GET", f"/_data_stream/{','.join(written_streams)}"))["data_streams"]
        await asyncio.gather(*(call_slow_api(port, "POST", f"/{stream['indices'][-1]['index_name']}/_flush") for stream in write_indices))
        log_message("generation", generation)
    for run in range(arguments.runs + 1):
        start, (sent_before, _) = get_time(), await read_store_bytes(cluster)
        snapshot = await take_snapshot(port, f"week-{run}", "week-*")
        print_result(phase="unchanged" if run else "first", seconds=get_time() - start, shards=snapshot["shards"]["successful"],
                     copied_bytes=snapshot["copied_size_in_bytes"], bytes_to_store=(await read_store_bytes(cluster))[0] - sent_before)
    restore = {"indices": streams[0], "rename_pattern": ".+", "rename_replacement": "restored"}
    await call_slow_api(port, "POST", f"/_snapshot/backups/week-{arguments.runs}/_restore?wait_for_completion=true", restore)
    await check_count(port, "restored", arguments.generations)


async def check_count(port: int, target: str, expected_count: int) -> None:
    count = (await call_slow_api(port, "GET", f"/{target}/_count?max_staleness=0"))["count"]
    if count != expected_count:
        raise RuntimeError(f"{target} has {count} documents instead of {expected_count}")


class Load:
    """Records each latency, from the intended send time, under the phase in which the request was due."""

    def __init__(self, port: int) -> None:
        self.port, self.phase = port, "warm-up"
        self.latencies = collections.defaultdict(list)
        self.sent_counts, self.acknowledgement_times = collections.Counter(), collections.defaultdict(list)

    async def repeat_request(self, kind: str, rate: int, request: Callable[[], Awaitable[None]]) -> None:
        """Returns once the phase is empty and every request is answered."""
        async def time_request(due_time: float, phase: str) -> None:
            await request()
            self.latencies[phase, kind].append(get_time() - due_time)
        start = get_time()
        async with asyncio.TaskGroup() as requests:
            for tick in itertools.takewhile(lambda _: self.phase, itertools.count()):
                await asyncio.sleep(start + tick / rate - get_time())
                requests.create_task(time_request(start + tick / rate, self.phase))

    async def send_bulk(self) -> None:
        shipments = [self.sample_shipment() for _ in range(EVENTS_PER_BULK)]
        self.sent_counts.update(shipments)
        await call_slow_api(self.port, "POST", "/_bulk", format_bulk(("live", {"@timestamp": 0, "shipment": shipment}) for shipment in shipments))
        for shipment in shipments:
            self.acknowledgement_times[shipment].append(get_time())

    async def send_search(self) -> None:
        shipment = self.sample_shipment()
        start = get_time()
        response = await call_slow_api(self.port, "POST", "/live/_search", {"query": {"term": {"shipment": shipment}}, "track_total_hits": True})
        min_count = bisect.bisect_left(self.acknowledgement_times[shipment], start - response["_freshness"]["staleness_ms"] / 1000)
        if not min_count <= response["hits"]["total"]["value"] <= self.sent_counts[shipment]:
            raise RuntimeError(f"shipment {shipment} has {response['hits']['total']} events, but {min_count} were acknowledged before its staleness")

    @staticmethod
    def sample_shipment() -> str:
        return f"s{int(SHIPMENT_COUNT * random.random() ** 2)}"


def divide_cores(cluster: Cluster) -> None:
    cores = sorted(os.sched_getaffinity(0))
    node_ids = {cluster.members[name]["pid"] for name in cluster.ports}
    for process_id in [os.getpid(), *map(int, re.findall(r'"pid"\s*:\s*(\d+)', (cluster.directory / "cluster.json").read_text()))]:
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), cores[:len(cores) // 2] if process_id in node_ids else cores[len(cores) // 2:])


def read_anonymous_mb(cluster: Cluster) -> int:
    return max(int(re.search(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{cluster.members[name]['pid']}/status").read_text())[1]) // 1024
               for name in cluster.ports)


async def measure_phase(cluster: Cluster, load: Load, phase: str, step: Awaitable[Any], run: int) -> None:
    """Run 0 warms the JVMs up."""
    before, cpu_before, start = await read_store_bytes(cluster), cluster.read_cpu_seconds("home"), get_time()
    load.phase, task, max_anonymous_mb = phase if run else "warm-up", asyncio.ensure_future(step), 0
    while not task.done():
        await asyncio.wait([task], timeout=0.2)
        max_anonymous_mb = max(max_anonymous_mb, read_anonymous_mb(cluster))
    task.result()
    load.phase, seconds = "other", get_time() - start
    link_bytes = max(after - earlier for after, earlier in zip(await read_store_bytes(cluster), before))
    print_result(phase=phase, run=run, seconds=seconds, link_utilization=link_bytes / seconds / CAP_BYTES_PER_SECOND,
                 node_cores=(cluster.read_cpu_seconds("home") - cpu_before) / seconds, max_anonymous_mb=max_anonymous_mb)


async def measure_transfer(cluster: Cluster, arguments: argparse.Namespace) -> None:
    port, bulk_count = cluster.get_port("home"), arguments.megabytes * 10**6 // (PAYLOAD_BYTES * ARCHIVE_BULK_SIZE)
    await call_api(port, "PUT", "/archive", {"settings": {"number_of_shards": 8, "number_of_replicas": 0}, "mappings": {"dynamic": False}})
    await call_api(port, "PUT", "/live", {"mappings": {"properties": {"@timestamp": {"type": "date"}, "shipment": {"type": "keyword"}}}})
    for _ in range(bulk_count):
        await call_slow_api(port, "POST", "/_bulk", format_bulk(
            ("archive", {"payload": base64.b64encode(os.urandom(PAYLOAD_BYTES * 3 // 4)).decode()}) for _ in range(ARCHIVE_BULK_SIZE)))
    await call_slow_api(port, "POST", "/archive/_forcemerge")
    await call_slow_api(port, "POST", "/archive/_flush")
    await cluster.run_command("link", "home", "home-store", "--bandwidth", "1gbit", "--round-trip", "1ms")
    divide_cores(cluster)
    load, restore = Load(port), {"rename_pattern": ".+", "rename_replacement": "restored"}
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(load.repeat_request("bulk", arguments.request_rate, load.send_bulk))
        tasks.create_task(load.repeat_request("search", arguments.request_rate, load.send_search))
        for run in range(arguments.runs + 1):
            await measure_phase(cluster, load, "quiet", asyncio.sleep(arguments.quiet_seconds), run)
            await measure_phase(cluster, load, "snapshot", take_snapshot(port, "full", "archive"), run)
            await measure_phase(
                cluster, load, "restore", call_slow_api(port, "POST", "/_snapshot/backups/full/_restore?wait_for_completion=true", restore), run)
            await check_count(port, "restored", bulk_count * ARCHIVE_BULK_SIZE)
            await call_slow_api(port, "DELETE", "/restored?purge=true")
            await call_slow_api(port, "DELETE", "/_snapshot/backups/full")
            await asyncio.sleep(2)
        load.phase = ""
    await check_count(port, "live", load.sent_counts.total())
    for kind in ("bulk", "search"):
        p99_ms = {phase: compute_p99_ms(load.latencies[phase, kind]) for phase in ("quiet", "snapshot", "restore")}
        print_result(request=kind, **{f"{phase}_p99_ms": value for phase, value in p99_ms.items()},
                     **{f"{phase}_p99_ratio": p99_ms[phase] / p99_ms["quiet"] for phase in ("snapshot", "restore")})


async def main() -> None:
    arguments = parse_arguments()
    os.environ.setdefault("CONVOY_NODE_JAVA_OPTS", "-Xmx4g" if arguments.scenario == "unchanged" else "-Xmx1g")
    async with start_region(arguments) as cluster:
        await (measure_unchanged if arguments.scenario == "unchanged" else measure_transfer)(cluster, arguments)


if __name__ == "__main__":
    asyncio.run(main())
