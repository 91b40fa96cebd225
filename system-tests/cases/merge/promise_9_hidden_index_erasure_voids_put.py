#!/usr/bin/env python3
"""After two leaders have created one index, the erasure in its hidden copy deletes acknowledged documents that have only external versions.

Promise: in a merge the higher external version wins (documents.md), and outages alone lose no write (failover.md).
Steps: cut home off. In a new index, home acknowledges a delete with the version 3 and a put with the version 4 for each of 2,000 ids. The successor
creates that index too. It gets both records again, as from a sink that resumes at an earlier offset, and then the version 5. Heal. Then switch over.
Expected: every id has the version 5. Actual: the merge itself can lose many, and after the switchover every document is gone.
--control gives the last puts the version 6.
"""
from __future__ import annotations

import json
import time

from common import Cluster, call_api, count_documents, is_reconciled, wait_until
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_leader, wait_for_merge

ID_COUNT = 2000


def write_versions(port: int, *steps: tuple[str, int]) -> None:
    lines = [line for number in range(ID_COUNT) for action, version in steps for line in (
        [{action: {"_id": str(number), "version": version, "version_type": "external"}}] + [{"offset": version}] * (action == "index"))]
    items = call_api(port, "POST", "/orders/_bulk", "".join(json.dumps(line) + "\n" for line in lines))["items"]
    if not all("result" in result for item in items for result in item.values()):
        raise RuntimeError(f"port {port} did not acknowledge every item")


def count_complete(port: int) -> int:
    wait_until(lambda: is_reconciled(port), 60, "the leader has merged every tail")
    read_sources(port, "orders")
    return count_documents(port, "orders", "max_staleness=0")[1]


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/other")
    for port in (east, west):
        read_sources(port, "other")
    isolate_region(cluster, "home")
    write_versions(home, ("delete", 3), ("index", 4))
    leader = wait_for_leader(east, west)
    write_versions(leader, ("delete", 3), ("index", 4), ("index", 6 if IS_CONTROL else 5))
    cluster.run_command("heal")
    wait_for_merge(leader)
    merged_count = count_complete(leader)
    # The erasure in the hidden index takes a few seconds.
    time.sleep(8)
    promote_region(home)
    count_complete(home)
    counts = [len(read_sources(port, "orders")) and count_documents(port, "orders", "max_staleness=0")[1] for port in (home, east, west)]
    return {merged_count, *counts} != {ID_COUNT}, f"of {ID_COUNT} documents, {merged_count} exist after the merge, and {counts} by region after a switchover"


run_case(run_scenario)
