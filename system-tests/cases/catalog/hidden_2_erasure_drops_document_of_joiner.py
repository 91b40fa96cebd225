"""A joiner's documents are lost if the leader has once deleted their ids in its own index of that name.

Promise: The leader adopts the indices of a cluster that enters the group, and stores their documents as new writes.
Steps: three regions without a group, and west has a local `orders`. Switch over to east, which creates `orders` and deletes west's ids there.
Form the group over a slow link, so that east scans the hidden index for erasure while it still imports it.
Expected: `orders` has all of west's documents. Actual: it lacks those that were imported before a scan.
--control deletes other ids. This case depends on timing.
"""
from __future__ import annotations

import json
import random
import time

from common import Cluster, call_api, count_documents, send_request, wait_until
from scenarios import IS_CONTROL, REGIONS, promote_region, read_sources, run_case, wait_for_merge

DOCUMENT_COUNT = 1000
DOCUMENT_BYTES = 6000


def send_bulk(port: int, lines: list[dict]) -> None:
    if call_api(port, "POST", "/orders/_bulk", "".join(json.dumps(line) + "\n" for line in lines))["errors"]:
        raise RuntimeError(f"an item of the bulk on port {port} failed")


def check_documents(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    for port in (home, east, west):
        call_api(port, "DELETE", "/_failover/group")
    call_api(west, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["sync"]})
    call_api(home, "PUT", "/sync/_doc/1", {})
    read_sources(west, "sync")
    mappings = {"mappings": {"dynamic": False}}
    call_api(west, "PUT", "/orders", mappings)
    generator = random.Random(1)
    send_bulk(west, [line for number in range(DOCUMENT_COUNT)
                     for line in ({"index": {"_id": number}}, {"payload": generator.randbytes(DOCUMENT_BYTES).hex()})])
    promote_region(east)
    call_api(east, "PUT", "/orders", mappings)
    ids = [f"other-{number}" if IS_CONTROL else number for number in range(DOCUMENT_COUNT)]
    send_bulk(east, [line for document_id in ids for line in ({"index": {"_id": document_id}}, {}, {"delete": {"_id": document_id}})])
    wait_for_merge(east)
    call_api(east, "POST", "/orders/_forcemerge")
    call_api(east, "POST", "/orders/_flush")
    cluster.run_command("link", "east", "west", "--bandwidth", "2mbit")
    for port in (east, home, west):
        call_api(port, "PUT", "/_failover/group", {"clusters": list(REGIONS)})
    # A first delete since the compaction starts a scan, which must fall into the import of about 25 s.
    time.sleep(12)
    send_bulk(east, [{"index": {"_id": "unrelated"}}, {}, {"delete": {"_id": "unrelated"}}])
    send_request(east, "POST", "/orders/_flush")
    wait_until(lambda: count_documents(east, "orders")[1], 150, "east begins to store west's documents")
    wait_for_merge(east)
    wait_until(lambda: count_documents(east, "orders")[1] == DOCUMENT_COUNT, 15)
    count = count_documents(east, "orders")[1]
    return count != DOCUMENT_COUNT, f"orders has {count} of west's {DOCUMENT_COUNT} documents"


run_case(check_documents)
