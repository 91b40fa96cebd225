#!/usr/bin/env python3
"""The hidden index of a merge keeps the values that a put or an update has replaced, and _erasure is not pending.

Promise: a deleted or replaced document leaves the files of every region (compaction.md).
Steps: two leaders each create `orders`, and the indices are merged. Put one document of the former leader again, and update a field of another.
Compact until _erasure is not pending in either region, and search their files for the replaced values. Then switch over, which repeats the merge.
Expected: no file has them, and the documents are unchanged. Actual: the hidden index has both.
--control creates `orders` before the partition, so no index is hidden.
"""
from __future__ import annotations

import pathlib

from common import Cluster, call_api, wait_until
from scenarios import IS_CONTROL, promote_region, read_sources, require_condition, run_case, wait_for_merge

# Without a pattern, so that the files hold them as plain text.
MARKERS = ["ZqKxVwJmRyTnPuLs", "HbWcFgDvNkXtQjYe"]


def list_files_with(cluster: Cluster, markers: list[str]) -> list[str]:
    paths = []
    for path in pathlib.Path(cluster.directory).rglob("*"):
        try:
            if path.is_file() and any(marker.encode() in path.read_bytes() for marker in markers):
                paths.append(str(path.relative_to(cluster.directory)))
        except FileNotFoundError:
            pass
    return paths


def check_replaced_values(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    def compact_regions() -> bool:
        for port in (east, home):
            call_api(port, "POST", "/orders/_forcemerge")
            call_api(port, "POST", "/_flush")
        return not any(call_api(port, "GET", "/_erasure")["pending"] for port in (east, home))

    call_api(home, "PUT", "/orders/_doc/shared" if IS_CONTROL else "/other/_doc/shared", {"n": 0})
    wait_until(lambda: read_sources(east, "orders,other"), 30, "east follows")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/put", {"name": MARKERS[0]})
    call_api(home, "PUT", "/orders/_doc/updated", {"status": "packed", "address": {"street": MARKERS[1]}})
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/east", {"n": 9})
    cluster.run_command("heal")
    wait_for_merge(east)
    require_condition("put" in read_sources(home, "orders"), "the indices are merged")
    require_condition(all(list_files_with(cluster, [marker]) for marker in MARKERS), "the files show both values")
    call_api(east, "PUT", "/orders/_doc/put", {"name": "anonymous"})
    call_api(east, "POST", "/orders/_update/updated", {"doc": {"address": {"street": "unknown"}}})
    expected = read_sources(home, "orders")
    # A node erases its write-ahead log at most once a minute, and the hidden index needs the second turn.
    wait_until(compact_regions, 180, "_erasure is not pending")
    paths = list_files_with(cluster, MARKERS)
    promote_region(home)
    wait_for_merge(home)
    actual = read_sources(home, "orders")
    return bool(paths) or actual != expected, f"{len(paths)} files have a replaced value: {paths[:3]}; after the switchover the documents are {actual}"


run_case(check_replaced_values, region_count=2)
