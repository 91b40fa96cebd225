#!/usr/bin/env python3
"""A bulk that a follower forwards in several parts resolves its alias once per part, so its delete misses its own document.

Promise: "The leader resolves the alias once per request" (api.md), and items with the same id run in request order (documents.md).
Steps: no fault. Send east one bulk to an alias: a put of `x`, 30,000 other documents, and a delete of `x`. Home moves the write index of the
alias once the first documents have arrived.
Expected: all items go to one index, and `x` is absent. Actual: the delete goes to the other index and gets 404, and the alias still reads `x`.
--control sends the bulk to home.
"""
from __future__ import annotations

import collections
import concurrent.futures
import json
import time

from common import Cluster, call_api, count_documents, send_request, wait_until
from scenarios import IS_CONTROL, read_sources, run_case

DOCUMENT_COUNT = 30_000


def set_write_index(port: int, index: str) -> None:
    call_api(port, "POST", "/_aliases", {"actions": [{"add": {"index": member, "alias": "orders", "is_write_index": member == index}}
                                                     for member in ("orders-1", "orders-2")]})


def run_scenario(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    for index in ("orders-1", "orders-2"):
        call_api(home, "PUT", f"/{index}", {"mappings": {"properties": {"n": {"type": "long"}}}})
    set_write_index(home, "orders-1")
    wait_until(lambda: count_documents(east, "orders", "max_staleness=0")[0] == 200, 60, "east has the alias")
    lines = [{"index": {"_id": "x"}}, {"n": -1}, *[line for number in range(DOCUMENT_COUNT) for line in ({"index": {}}, {"n": number})], {"delete": {"_id": "x"}}]
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        bulk = executor.submit(send_request, home if IS_CONTROL else east, "POST", "/orders/_bulk", "".join(json.dumps(line) + "\n" for line in lines), 90)
        while not count_documents(home, "orders-1")[1] and not bulk.done():
            time.sleep(0.005)
        set_write_index(home, "orders-2")
        status, response = bulk.result()
    if status != 200:
        raise RuntimeError(f"the bulk got status {status}: {response}")
    results = [next(iter(item.values())) for item in response["items"]]
    index_counts = dict(collections.Counter(result["_index"] for result in results if "result" in result))
    remaining_ids = list(read_sources(home, "orders", "q=_id:x"))
    return len(index_counts) > 1, f"the items went to {index_counts}; the delete got {results[-1].get('result')}; the alias reads {remaining_ids}"


run_case(run_scenario, region_count=2)
