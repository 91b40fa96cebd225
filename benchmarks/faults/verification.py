"""Compares what the regions store with what the load was told."""
from __future__ import annotations

import asyncio
import collections
import itertools

from cluster import REGIONS
from http_client import call_api, describe_error, get_time, send_request
from load import Bulk, Load


async def compare_contents(load: Load, region: str, bulks: list[Bulk]) -> str | list[tuple[int, int, int, int]]:
    """Returns the bulks whose stored events differ from what their answers allow, or the error of the search."""
    start = get_time()
    status, response = await send_request(load.cluster.get_port(region), "POST", "/ev-*/_search?max_staleness=0", {
        "size": 0, "query": {"range": {"bulk": {"gte": bulks[0].number, "lte": bulks[-1].number}}},
        "aggs": {"bulks": {"terms": {"field": "bulk", "size": 60000}, "aggs": {"streams": {"cardinality": {"field": "stream"}}}}}})
    if status != 200:
        return describe_error(status, response)
    stored = {bucket["key"]: (bucket["doc_count"], bucket["streams"]["value"]) for bucket in response["aggregations"]["bulks"]["buckets"]}
    differences = []
    for bulk in bulks:
        count, distinct_count = stored.get(bulk.number, (0, 0))
        expected = sum((acknowledged_at or start) < start for acknowledged_at in bulk.acknowledged_at.values())
        if count != distinct_count or count < expected:
            differences.append((bulk.number, expected, count, distinct_count))
    return differences


async def verify_history(load: Load, bulks: list[Bulk]) -> list[str]:
    """Checks that each region has every acknowledged event once, the same generations, and equal digests at equal checkpoints."""
    digests, generations, unverified = collections.defaultdict(set), [], []
    for region in REGIONS:
        for _ in range(10):
            result = await compare_contents(load, region, bulks)
            if not isinstance(result, str):
                break
            await asyncio.sleep(1)
        if result:
            (unverified if isinstance(result, str) else load.violations).append(f"{region} (bulk, acknowledged, stored, distinct): {str(result)[:300]}")
        port = load.cluster.get_port(region)
        for copy in (await call_api(port, "GET", "/ev-*/_checkpoints"))["copies"]:
            if copy["state"] == "started":
                digests[copy["index"], copy["shard"], copy["checkpoint"]].add(copy["digest"])
        generations.append({stream["name"]: [index["index_name"] for index in stream["indices"]]
                            for stream in (await call_api(port, "GET", "/_data_stream"))["data_streams"]})
    load.violations += [f"digests differ at {key}" for key, values in digests.items() if len(values) > 1]
    for first, second in itertools.combinations(generations, 2):
        for stream, indices in first.items():
            if [index for index in indices if index in second[stream]] != [index for index in second[stream] if index in indices]:
                load.violations.append(f"the generations of {stream} are ordered differently")
    return unverified
