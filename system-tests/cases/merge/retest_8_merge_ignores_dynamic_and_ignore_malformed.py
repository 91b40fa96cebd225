#!/usr/bin/env python3
"""After a failover, complete searches miss documents because only one leader had changed `dynamic` or `ignore_malformed`.

Promise: a merged document is as if both clusters' operations had run in origin order (tail-recovery.md), and an update never changes what
earlier documents indexed (mappings.md).
Steps: cut home off. In `opened`, home sets `dynamic` from false to true, and east then stores a new field. In `tightened`, home stores "17" in
a number field, and east then stores a document and sets coerce=false with ignore_malformed. Heal, and search with max_staleness=0.
Expected: each search finds its document, or is refused.
--control sends the same requests in the same order to home, without a failover.
"""
from common import Cluster, call_api, count_documents
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge

INDICES = ("opened", "tightened")


def check_searches(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/opened", {"mappings": {"dynamic": False}})
    call_api(home, "PUT", "/tightened", {"settings": {"number_of_shards": 1}, "mappings": {"properties": {"weight": {"type": "long"}}}})
    for index in INDICES:
        call_api(home, "PUT", f"/{index}/_doc/shared", {})
        read_sources(east, index)
    leader = home if IS_CONTROL else east
    if not IS_CONTROL:
        isolate_region(cluster, "home")
    call_api(home, "PUT", "/opened/_mapping", {"dynamic": True})
    call_api(home, "PUT", "/tightened/_doc/earlier", {"weight": "17"})
    if not IS_CONTROL:
        promote_region(east)
    call_api(leader, "PUT", "/opened/_doc/later", {"weight": 17})
    call_api(leader, "PUT", "/tightened/_doc/later", {"weight": 1})
    call_api(leader, "PUT", "/tightened/_mapping", {"properties": {"weight": {"type": "long", "coerce": False, "ignore_malformed": True}}})
    cluster.run_command("heal")
    wait_for_merge(leader)
    for index in INDICES:
        read_sources(leader, index, "allow_incomplete=true")
    counts = {index: count_documents(leader, index, "q=weight:17&max_staleness=0")[1] for index in INDICES}
    return 0 in counts.values(), f"the searches count {counts}"


run_case(check_searches, region_count=2)
