#!/usr/bin/env python3
"""After one automatic failover, complete searches miss documents because the merge ignores the order of mapping updates and writes.

Promise: a merged document is as if both clusters' operations had run in origin order (tail-recovery.md), an update never changes what
earlier documents indexed (mappings.md), and outages alone cause no falsely complete read (failover.md).
Steps: cut home off. In `added`, home acknowledges a new multi-field, and the successor then stores a document. In `lowered`, home stores a
document, and the successor then stores another and lowers ignore_above. Heal, and search with max_staleness=0.
Expected: each search finds its document, or is refused.
--control sends the same requests in the same order to home, without a failover.
"""
from __future__ import annotations

from typing import Any

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, read_sources, run_case, wait_for_leader, wait_for_merge


def describe_depot(**parameters: Any) -> dict[str, Any]:
    return {"properties": {"depot": {"type": "keyword", **parameters}}}


def count_matches(port: int, index: str, query: dict[str, Any]) -> int | None:
    """Returns None if the read is refused."""
    read_sources(port, index, "allow_incomplete=true")
    return send_request(port, "POST", f"/{index}/_count?max_staleness=0", {"query": query})[1].get("count")


def check_searches(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    for index in ("added", "lowered"):
        call_api(home, "PUT", f"/{index}", {"mappings": describe_depot()})
        call_api(home, "PUT", f"/{index}/_doc/shared", {"depot": "Oslo"})
        for port in (east, west):
            read_sources(port, index)
    if not IS_CONTROL:
        isolate_region(cluster, "home")
    call_api(home, "PUT", "/added/_mapping", describe_depot(fields={"words": {"type": "text"}}))
    call_api(home, "PUT", "/lowered/_doc/earlier", {"depot": "Bergen harbour"})
    leader = home if IS_CONTROL else wait_for_leader(east, west)
    call_api(leader, "PUT", "/added/_doc/later", {"depot": "Bergen harbour"})
    call_api(leader, "PUT", "/lowered/_doc/later", {"depot": "Oslo"})
    call_api(leader, "PUT", "/lowered/_mapping", describe_depot(ignore_above=8))
    cluster.run_command("heal")
    wait_for_merge(leader)
    counts = {"added": count_matches(leader, "added", {"match": {"depot.words": "harbour"}}),
              "lowered": count_matches(leader, "lowered", {"term": {"depot": "Bergen harbour"}})}
    return 0 in counts.values(), f"the searches count {counts}; health has {call_api(leader, 'GET', '/_cluster/health').get('problems')}"


run_case(check_searches)
