#!/usr/bin/env python3
"""A request at cluster.max_shards makes an isolated leader drop the last writes of an index that its successor keeps.

Promise: an index that one leader deleted and a later one wrote in stays "with all its documents" (catalog.md).
Steps: two regions, and home is at its cluster.max_shards. Cut home off. Home acknowledges a document, the deletion of its index, and a
write to a new index, which needs the freed shard. East is promoted and writes in the first index. Heal.
Expected: the index has all three documents, if need be because the new index is refused.
--control leaves cluster.max_shards at its default.
"""
from __future__ import annotations

from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge

from common import Cluster, call_api, send_request


def run_scenario(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 1})
    read_sources(east, "orders")
    if not IS_CONTROL:
        call_api(home, "PUT", "/_cluster/settings", {"persistent": {"cluster.max_shards": 1}})
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/tail", {"n": 2})
    call_api(home, "DELETE", "/orders")
    creation_status = send_request(home, "PUT", "/invoices/_doc/1", {"n": 0}, timeout=70)[0]
    call_api(home, "PUT", "/_cluster/settings", {"persistent": {"cluster.max_shards": None}})
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/later", {"n": 3})
    cluster.run_command("heal")
    wait_for_merge(east)
    ids = [sorted(read_sources(port, "orders")) for port in (home, east)]
    return ids != [["later", "shared", "tail"]] * 2, f"the write to a new index got {creation_status}; complete reads of orders have {ids}"


run_case(run_scenario, region_count=2)
