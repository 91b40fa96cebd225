#!/usr/bin/env python3
"""Measures what a lookup costs a follower region, by the number of generations and the state of the cluster.

The streams "short" have 2 generations and "long" 168. The streams "spread" also have 168, but each follower node that held their write
index was down for some of them. Every lookup has the same hits in each stream, and every answer is checked. One JSON line per
measurement gives the follower nodes' CPU time per search in the threads of the search path, and their counters per search.
CONVOY names the launcher, and BASE_PORT the first port. The cluster in DIRECTORY is reused and left running.
"""
from __future__ import annotations

import argparse
import asyncio
import collections
import contextlib
import itertools
import json
import os
import pathlib
import random
import re
import signal
from collections.abc import AsyncIterator

from cluster import Cluster
from http_client import Json, call_api, get_time, log_message, send_request, wait_until

GENERATION_COUNTS = {"spread": 168, "long": 168, "short": 2}
STREAM_COUNT = 2
SHIPMENT_COUNT = 20
EVENTS_PER_SHIPMENT = 5
HOUR_MILLIS = 3_600_000
END_MILLIS = 1_700_000_000_000
SEARCH_THREADS = re.compile(r"http|transport-?\d|search")
COUNTER_PATTERN = re.compile(r"^convoy_read_(\w+)_total\S* (\S+)$", re.MULTILINE)


def list_events(age: int) -> list[Json]:
    """A shipment has events in two generations. The write index has the age 0."""
    return [{"@timestamp": END_MILLIS - age * HOUR_MILLIS - 1000 * (number * SHIPMENT_COUNT + shipment), "vehicle_id": f"v{shipment}",
             "shipment_id": f"s{age // 2}-{shipment}"} for shipment in range(SHIPMENT_COUNT) for number in range(EVENTS_PER_SHIPMENT)]


def create_search(shape: str) -> tuple[Json, list[int]]:
    """Returns a body and the timestamps of its hits."""
    shipment = random.randrange(SHIPMENT_COUNT)
    field, value = {"shipment": ("shipment_id", f"s0-{shipment}"), "absent": ("shipment_id", f"none-{shipment}"),
                    "window": ("vehicle_id", f"v{shipment}")}[shape]
    start_millis = END_MILLIS - HOUR_MILLIS // 4 if shape == "window" else 0
    filters = [{"term": {field: value}}] + ([{"range": {"@timestamp": {"gte": start_millis}}}] if start_millis else [])
    return ({"query": {"bool": {"filter": filters}}, "sort": {"@timestamp": "desc"}, "size": 20},
            [event["@timestamp"] for age in range(2) for event in list_events(age) if event[field] == value and event["@timestamp"] >= start_millis])


async def count_copies(cluster: Cluster, target: str) -> collections.Counter[str]:
    copies = await call_api(cluster.get_port("east"), "GET", f"/_cat/shards/{target}?format=json")
    return collections.Counter(copy["node"] for copy in copies)


async def wait_until_green(cluster: Cluster) -> None:
    await wait_until(lambda: cluster.is_green("east-0"), 300, "east is green")


async def load_streams(cluster: Cluster, kind: str) -> None:
    port, streams = cluster.get_port("home"), [f"{kind}-{number}" for number in range(STREAM_COUNT)]
    stopped_node = None
    for age in reversed(range(GENERATION_COUNTS[kind])):
        for stream in streams:
            body = "".join('{"create":{}}\n' + json.dumps(event) + "\n" for event in list_events(age))
            assert not (await call_api(port, "POST", f"/{stream}/_bulk", body))["errors"]
        if kind == "spread" and age % 24 == 0:
            if stopped_node:
                await cluster.run_command("start", stopped_node)
                cluster.excluded_nodes.clear()
            await asyncio.sleep(2)
            await wait_until_green(cluster)
            if age:
                write_index = (await call_api(port, "GET", f"/_data_stream/{streams[0]}"))["data_streams"][0]["indices"][-1]["index_name"]
                stopped_node = next(node for node in await count_copies(cluster, write_index) if int(node[-1]) % 3 == age // 24 % 3)
                cluster.excluded_nodes.add(stopped_node)
                await cluster.run_command("kill", stopped_node)
                await asyncio.sleep(3)
        if age:
            await asyncio.gather(*(call_api(port, "POST", f"/{stream}/_rollover") for stream in streams))
    await wait_until_green(cluster)
    log_message(f"copies of {streams[0]}:", dict(await count_copies(cluster, streams[0])))


async def load_data(cluster: Cluster) -> None:
    port = cluster.get_port("home")
    if (await send_request(port, "GET", "/_data_stream/short-0"))[0] == 200:
        return
    for region in ("home", "east"):
        await call_api(cluster.get_port(region), "PUT", "/_cluster/settings", {"persistent": {
            "cluster.routing.allocation.node_left.delayed_timeout": "1h", "cluster.generation.freeze_delay": "5s"}})
    await call_api(port, "PUT", "/_index_template/lookups", {
        "index_patterns": [f"{kind}-*" for kind in GENERATION_COUNTS], "data_stream": {}, "template": {"mappings": {"properties": {
            "@timestamp": {"type": "date"}, "shipment_id": {"type": "keyword"}, "vehicle_id": {"type": "keyword"}}}}})
    for kind in GENERATION_COUNTS:
        await load_streams(cluster, kind)
    await asyncio.sleep(60)


async def read_counters(cluster: Cluster, nodes: list[str]) -> collections.Counter[tuple[str, str]]:
    """The keys are a name and its node or thread, since idle threads exit."""
    counters = collections.Counter()
    for node in nodes:
        for task in pathlib.Path(f"/proc/{cluster.members[node]['pid']}/task").iterdir():
            with contextlib.suppress(OSError):
                if SEARCH_THREADS.match((task / "comm").read_text()):
                    counters["cpu_us", task.name] = int((task / "schedstat").read_text().split()[0]) / 1000
        for name, value in COUNTER_PATTERN.findall((await call_api(cluster.ports[node], "GET", "/metrics"))["text"]):
            counters[name, node] = float(value)
    return counters


async def run_searches(ports: list[int], kinds: list[str], shapes: list[str], rate: int, seconds: float) -> int:
    """Sends searches open-loop, and returns the number that failed. Raises on a wrong answer."""
    searches = [create_search(random.choice(shapes)) for _ in range(100)]

    async def is_refused() -> bool:
        body, expected_timestamps = random.choice(searches)
        status, response = await send_request(random.choice(ports), "POST", f"/{random.choice(kinds)}-{random.randrange(STREAM_COUNT)}/_search", body)
        if status == 200:
            assert [hit["sort"][0] for hit in response["hits"]["hits"]] == expected_timestamps, response
            assert response["hits"]["total"]["value"] == len(expected_timestamps), response
        return status != 200
    start_time, tasks = get_time(), []
    for number in range(int(rate * seconds)):
        await asyncio.sleep(start_time + number / rate - get_time())
        tasks.append(asyncio.create_task(is_refused()))
    return sum(await asyncio.gather(*tasks))


@contextlib.asynccontextmanager
async def enter_state(cluster: Cluster, state: str) -> AsyncIterator[None]:
    """The node with most copies is "dead", or pauses for 60 ms in every 100 ms, which causes "hedges"."""
    node = (await count_copies(cluster, "long-*,spread-*")).most_common(1)[0][0]

    async def pause_repeatedly() -> None:
        while True:
            cluster.send_signal([node], signal.SIGSTOP)
            try:
                await asyncio.sleep(0.06)
            finally:
                cluster.send_signal([node], signal.SIGCONT)
            await asyncio.sleep(0.04)

    async def change_metadata() -> None:
        for method in itertools.cycle(("PUT", "DELETE")):
            await send_request(cluster.get_port("home"), method, "/_data_stream/short-unread")
            await asyncio.sleep(1)
    if state in ("dead", "hedges"):
        cluster.excluded_nodes.add(node)
    if state == "dead":
        await cluster.run_command("kill", node)
    actions = {"hedges": pause_repeatedly, "metadata": change_metadata}
    task = asyncio.create_task(actions[state]() if state in actions else asyncio.sleep(0))
    try:
        yield
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        if state == "dead":
            await cluster.run_command("start", node)
        cluster.excluded_nodes.clear()
        await wait_until_green(cluster)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("--states", nargs="*", default=["healthy", "metadata", "hedges", "dead"])
    parser.add_argument("--shapes", nargs="+", default=["shipment", "absent", "window"])
    parser.add_argument("--kinds", nargs="+", default=["short", "long", "spread"])
    parser.add_argument("--rate", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--warmup-seconds", type=float, default=60)
    options = parser.parse_args()
    cluster = Cluster(options.directory)
    os.environ.setdefault("CONVOY_NODE_JAVA_OPTS", "-Xmx768m")
    await cluster.run_command("up", "--regions", "2", "--nodes", "6", "--base-port", os.environ.get("BASE_PORT", "16000"))
    await load_data(cluster)
    await wait_until_green(cluster)
    await run_searches(cluster.list_healthy_ports("east"), options.kinds, options.shapes, options.rate, options.warmup_seconds)
    for state in options.states:
        async with enter_state(cluster, state):
            ports, nodes = cluster.list_healthy_ports("east"), cluster.list_nodes("east")
            nodes = [node for node in nodes if state != "dead" or node not in cluster.excluded_nodes]
            await run_searches(ports, options.kinds, options.shapes, options.rate, options.warmup_seconds / 6)
            for shape, kind in itertools.product(options.shapes, options.kinds):
                before = await read_counters(cluster, nodes)
                failure_count = await run_searches(ports, [kind], [shape], options.rate, options.seconds)
                totals = collections.Counter()
                for (name, _), value in (await read_counters(cluster, nodes) - before).items():
                    totals[name] += value
                costs = {name: round(value / options.rate / options.seconds, 2) for name, value in totals.items()}
                print(json.dumps({"state": state, "shape": shape, "streams": kind, "failed": failure_count, **costs}), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
