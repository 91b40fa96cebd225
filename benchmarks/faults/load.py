"""The open-loop load of bulks and searches. It checks each answer as it arrives."""
from __future__ import annotations

import asyncio
import bisect
import collections
import dataclasses
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any

from cluster import Cluster, REGIONS
from http_client import describe_error, get_time, send_request

BASE_TIMESTAMP = 1799020800000
MAX_STALENESS_SECONDS = 2
MAX_LOAD_SECONDS = 3 * 3600
# A generated id begins with its index's UUID and its shard number.
SHARD_PREFIX_LENGTH = 12


@dataclasses.dataclass(slots=True)
class Request:
    kind: str
    start: float
    end: float | None = None
    error: str | None = None


@dataclasses.dataclass(slots=True)
class Bulk:
    number: int
    has_ids: bool
    start: float
    acknowledged_at: dict[int, float | None]


class Load:
    def __init__(self, cluster: Cluster, stream_count: int, streams_per_bulk: int | None = None, bulk_rate: int = 20, search_rate: int = 20) -> None:
        self.cluster, self.streams = cluster, [f"ev-{number}" for number in range(stream_count)]
        self.streams_per_bulk = streams_per_bulk or stream_count
        self.first_number = int(time.time() * 100)
        self.bulks, self.requests, self.violations, self.tasks = [], [], [], set()
        self.write_region, self.checked_count, self.is_running = "home", 0, True
        self.positions = collections.defaultdict(dict)
        self.start_task(self.route_writes())
        self.start_task(self.repeat_at_rate(bulk_rate, self.send_bulk))
        for region in REGIONS:
            self.start_task(self.repeat_at_rate(2, self.check_prefix, region))
            for is_fresh in (False, True):
                self.start_task(self.repeat_at_rate(search_rate, self.send_search, region, is_fresh))

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def repeat_at_rate(self, rate: float, function: Callable[..., Any], *arguments: Any) -> None:
        start = get_time() + random.random() / rate
        for tick in range(int(MAX_LOAD_SECONDS * rate)):
            await asyncio.sleep(start + tick / rate - get_time())
            if not self.is_running:
                return
            self.start_task(function(start + tick / rate, *arguments))

    async def route_writes(self) -> None:
        """Acts as a load balancer that checks /_failover/writable every 0.25 s and keeps its target if none answers 200."""
        async def check_region(region: str) -> None:
            ports = self.cluster.list_healthy_ports(region)
            if ports and (await send_request(random.choice(ports), "GET", "/_failover/writable", timeout=1))[0] == 200:
                self.write_region = region
        while self.is_running:
            await asyncio.gather(asyncio.sleep(0.25), *map(check_region, REGIONS))

    def list_stream_numbers(self, bulk_number: int) -> list[int]:
        first = bulk_number // 2 * self.streams_per_bulk
        return [(first + offset) % len(self.streams) for offset in range(self.streams_per_bulk)]

    async def send_bulk(self, start: float) -> None:
        number = self.first_number + len(self.bulks)
        bulk = Bulk(number, number % 2 == 1, start, dict.fromkeys(self.list_stream_numbers(number)))
        request = Request("write_ids" if bulk.has_ids else "write", start)
        self.bulks.append(bulk)
        self.requests.append(request)
        for attempt in range(40):
            pending = [stream for stream, acknowledged_at in bulk.acknowledged_at.items() if acknowledged_at is None]
            id_part = f',"_id":"b{number}"' if bulk.has_ids else ""
            body = "".join(f'{{"create":{{"_index":"ev-{stream}"{id_part}}}}}\n{{"@timestamp":{BASE_TIMESTAMP + number % 10**9},"bulk":{number},'
                           f'"stream":{stream},"note":"parcel scanned at dock {number % 97}"}}\n' for stream in pending)
            ports = self.cluster.list_healthy_ports(self.write_region)
            status, response = await send_request(random.choice(ports), "POST", "/_bulk?timeout=30s", body) if ports else (-1, {})
            error = None if status == 200 else describe_error(status, response)
            for stream, item in zip(pending, (item["create"] for item in response.get("items", []))):
                if item["status"] == 201 or item["status"] == 409 and request.error:
                    bulk.acknowledged_at[stream] = get_time()
                    if not bulk.has_ids:
                        self.positions[item["_id"][:SHARD_PREFIX_LENGTH]][item["_seq_no"]] = number
                else:
                    error = describe_error(item["status"], item)
                    if item["status"] == 409:
                        self.violations.append(f"409 for the first attempt of bulk {number} in ev-{stream}")
            if request.end is None:
                request.end, request.error = get_time(), error
            if not error or not bulk.has_ids:
                return
            await asyncio.sleep(min(8, 2 ** attempt) * random.uniform(0.5, 1.5))

    async def send_search(self, start: float, region: str, is_fresh: bool) -> None:
        """Counts one stream's events in 200 bulks, and compares that with the bound that the request or the answer gives."""
        ports = self.cluster.list_healthy_ports(region)
        if not ports:
            return
        stream = random.randrange(len(self.streams))
        end_index = bisect.bisect(self.bulks, start - (MAX_STALENESS_SECONDS if is_fresh else 0), key=lambda bulk: bulk.start)
        window = [bulk for bulk in self.bulks[max(0, end_index - 200):end_index] if stream in bulk.acknowledged_at]
        request = Request(f"{region}_{'fresh' if is_fresh else 'plain'}", start)
        self.requests.append(request)
        status, response = await send_request(
            random.choice(ports), "POST", f"/ev-{stream}/_search" + (f"?max_staleness={MAX_STALENESS_SECONDS}s" if is_fresh else ""),
            {"size": 1, "sort": {"@timestamp": "desc"}, "query": {"range": {"bulk": {
                "gte": self.first_number + max(0, end_index - 200), "lt": self.first_number + end_index}}}})
        request.end = get_time()
        if status != 200:
            request.error = describe_error(status, response)
            if 400 <= status < 429:
                self.violations.append(f"{request.kind} ev-{stream}: {request.error}")
            return
        freshness, count = response["_freshness"], response["hits"]["total"]["value"]
        bound = min(freshness["staleness_ms"] / 1000, MAX_STALENESS_SECONDS if is_fresh else float("inf"))
        expected = sum((bulk.acknowledged_at[stream] or start) < start - bound for bulk in window)
        self.checked_count += 1
        if is_fresh and freshness["incomplete"] or not freshness["incomplete"] and not expected <= count <= len(window):
            self.violations.append(f"{request.kind} ev-{stream}: count {count}, expected {expected} to {len(window)}, {freshness}")

    async def check_prefix(self, _: float, region: str) -> None:
        """Checks that the newest hits of a stream omit no acknowledged event without an id below the highest _seq_no of its shard."""
        ports = self.cluster.list_healthy_ports(region)
        if not ports:
            return
        first_number = self.first_number + len(self.bulks) - 60
        status, response = await send_request(random.choice(ports), "POST", f"/{random.choice(self.streams)}/_search", {
            "size": 500, "sort": {"_seq_no": "desc"}, "_source": ["bulk"], "query": {"range": {"bulk": {"gte": first_number}}}}, 5)
        if status != 200 or response["_freshness"]["incomplete"]:
            return
        hits = response["hits"]["hits"]
        stored = collections.Counter(hit["_source"]["bulk"] for hit in hits)
        last_by_shard = {hit["_id"][:SHARD_PREFIX_LENGTH]: hit["sort"][0] for hit in reversed(hits) if hit["_id"] != f"b{hit['_source']['bulk']}"}
        for shard, last in last_by_shard.items():
            missing = [sequence for sequence in range(max(0, last - 100), last)
                       if self.positions[shard].get(sequence, 0) >= first_number and self.positions[shard][sequence] not in stored]
            if missing:
                self.violations.append(f"{region} shard {shard}: missing _seq_no {missing} below {last}")
        if max(stored.values(), default=0) > 1:
            self.violations.append(f"{region} {hits[0]['_index']}: most copies {stored.most_common(1)}")
