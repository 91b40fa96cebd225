#!/usr/bin/env python3
"""Measures how soon copies without columns meet the latency limits after their primary is killed. Linux only.

    CONVOY=bin/convoy taskset -c 0-3 benchmarks/faults/measure_column_build.py

One region of three nodes takes events that nobody searches, up to the most that a backup leaves without columns.
Then the node with the most primaries is killed, and the other two get open-loop bulks and lookups.

It prints the worst latencies of each 5 s, and one JSON line. `seconds_until_limits` is the end of the last interval whose p99
exceeded 100 ms for bulks or 50 ms for searches. Exit status: 1 if a lookup returned a wrong total.
"""
from __future__ import annotations

import argparse
import asyncio
import collections
import json
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable

from cluster import Cluster
from http_client import call_api, log_message, send_request, wait_until

BULK_SIZE = 1000
# More events than a segment holds, so that repeating the bulks repeats no term within one.
DISTINCT_BULK_COUNT = 100
INTERVAL_SECONDS = 5
LIMITS_MS = {"bulk": 100, "search": 50}
MAPPINGS_PATH = os.path.join(os.path.dirname(__file__), "../../cli/src/main/resources/dev/convoy/cli/bench/workload/freight-mappings.json")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--streams", type=int, default=2)
    parser.add_argument("--events-per-stream", type=int, default=3_900_000)
    parser.add_argument("--rate", type=int, default=5000, help="events per second after the kill")
    parser.add_argument("--search-rate", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--keep-primary", action="store_true", help="only start to search")
    parser.add_argument("--base-port", default="16000")
    return parser.parse_args()


def create_event(shipment_id: str) -> dict:
    draw = random.randrange
    return {
        "@timestamp": f"2027-01-10T07:{draw(60):02}:{draw(60):02}.{draw(1000):03}Z", "event_type": "sensor", "shipment_id": shipment_id,
        "customer_id": f"C{draw(20_000):05}", "vehicle_id": f"TRK-{draw(50_000):05}", "origin": f"DEP-{draw(300):03}",
        "destination": f"DEP-{draw(300):03}", "status": random.choice(["in_transit", "at_hub", "loaded"]),
        "location": {"lat": draw(3_600_000, 6_600_000) / 1e5, "lon": draw(-900_000, 3_000_000) / 1e5}, "speed_kmh": draw(100),
        "sensor": {"id": f"S-{draw(1 << 32):08x}", "temperature_c": draw(-200, 180) / 10, "humidity_pct": draw(30, 90),
                   "shock_g": draw(300) / 100, "battery_pct": draw(10, 101), "door_open": draw(50) == 0}}


def create_bulk(prefix: str, number: int) -> str:
    shipment_ids = (f"{prefix}{number * BULK_SIZE + index:010}" for index in range(BULK_SIZE))
    return "".join('{"create":{}}\n' + json.dumps(create_event(shipment_id), separators=(",", ":")) + "\n" for shipment_id in shipment_ids)


async def write_bulk(port: int, stream: int, body: str) -> bool:
    status, response = await send_request(port, "POST", f"/ev-{stream}/_bulk?filter_path=errors", body, 90)
    return status == 200 and not response["errors"]


async def preload_stream(port: int, stream: int, bulks: list[str], repeat_count: int) -> None:
    for body in bulks * repeat_count:
        if not await write_bulk(port, stream, body):
            raise RuntimeError(f"a bulk of the preload failed on stream {stream}")


async def run_schedule(rate: float, seconds: int, send: Callable[[int], Awaitable[bool]]) -> dict[int, list[float]]:
    """Returns the latencies in ms by interval. They count from the intended send time, and are infinite for a failure."""
    latencies, start = collections.defaultdict(list), time.monotonic()

    async def time_request(number: int) -> None:
        is_success = await send(number)
        latency_ms = (time.monotonic() - start - number / rate) * 1000
        latencies[int(number / rate // INTERVAL_SECONDS)].append(latency_ms if is_success else float("inf"))

    async with asyncio.TaskGroup() as tasks:
        for number in range(int(rate * seconds)):
            await asyncio.sleep(start + number / rate - time.monotonic())
            tasks.create_task(time_request(number))
    return latencies


def report_latencies(latencies: dict[str, dict[int, list[float]]]) -> int:
    """Returns the seconds until every later interval met the limits."""
    seconds_until_limits = 0
    for interval in sorted(latencies["search"]):
        ordered = {kind: sorted(by_interval[interval]) for kind, by_interval in latencies.items()}
        p99 = {kind: values[len(values) * 99 // 100] for kind, values in ordered.items()}
        end_seconds = (interval + 1) * INTERVAL_SECONDS
        log_message(f"until {end_seconds} s:", *(
            f"{kind} p50 {values[len(values) // 2]:.0f}, p99 {p99[kind]:.0f} ms;" for kind, values in ordered.items()))
        if any(p99[kind] > limit for kind, limit in LIMITS_MS.items()):
            seconds_until_limits = end_seconds
    return seconds_until_limits


async def measure_cluster(cluster: Cluster, arguments: argparse.Namespace) -> dict:
    port = cluster.get_port("home")
    with open(MAPPINGS_PATH, encoding="utf-8") as mappings:
        await call_api(port, "PUT", "/_index_template/ev", {
            "index_patterns": ["ev-*"], "data_stream": {}, "template": {"mappings": json.load(mappings)}})
    for stream in range(arguments.streams):
        await call_api(port, "PUT", f"/_data_stream/ev-{stream}")
    await wait_until(lambda: cluster.is_green("home-0"), 120, "the cluster is green")
    old_bulks = [create_bulk("FF", number) for number in range(DISTINCT_BULK_COUNT)]
    new_bulks = [create_bulk("GG", number) for number in range(10)]
    repeat_count = arguments.events_per_stream // (DISTINCT_BULK_COUNT * BULK_SIZE)
    log_message("writing the events that nobody searches")
    await asyncio.gather(*(
        preload_stream(port, stream, old_bulks[lane::2], repeat_count) for stream in range(arguments.streams) for lane in range(2)))
    await asyncio.sleep(10)
    if not arguments.keep_primary:
        victim = await cluster.select_node("home", "data")
        log_message("killing", victim)
        cluster.excluded_nodes.add(victim)
        await cluster.stop_nodes([victim], signal.SIGKILL)
    ports, wrong_totals = cluster.list_healthy_ports("home"), []

    async def send_bulk(number: int) -> bool:
        return await write_bulk(random.choice(ports), number % arguments.streams, new_bulks[number % len(new_bulks)])

    async def send_search(number: int) -> bool:
        query = {"term": {"shipment_id": f"FF{random.randrange(DISTINCT_BULK_COUNT * BULK_SIZE):010}"}}
        status, response = await send_request(random.choice(ports), "POST", f"/ev-{number % arguments.streams}/_search", {
            "query": query, "size": 20, "sort": [{"@timestamp": "desc"}]}, 90)
        if status == 200 and response["hits"]["total"]["value"] != repeat_count:
            wrong_totals.append(response["hits"]["total"])
        return status == 200

    bulk_latencies, search_latencies = await asyncio.gather(
        run_schedule(arguments.rate / BULK_SIZE, arguments.seconds, send_bulk), run_schedule(arguments.search_rate, arguments.seconds, send_search))
    return {"seconds_until_limits": report_latencies({"bulk": bulk_latencies, "search": search_latencies}), "wrong_answers": len(wrong_totals)}


async def main() -> int:
    arguments = parse_arguments()
    os.environ.setdefault("CONVOY_NODE_JAVA_OPTS", "-Xmx3g -XX:ActiveProcessorCount=2")
    cluster = Cluster(tempfile.mkdtemp(prefix="convoy-columns-"))
    try:
        await cluster.run_command("up", "--regions", "1", "--base-port", arguments.base_port)
        result = await measure_cluster(cluster, arguments)
    finally:
        await cluster.run_command("down")
        shutil.rmtree(cluster.directory)
    print(json.dumps(result))
    return 1 if result["wrong_answers"] else 0


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
