#!/usr/bin/env python3
"""A restored shard stays red if its active primary dies while one backup still downloads.

Steps: in three nodes, restore an index while the third reads the store slowly. Write a document, and kill the primary.
Expected: the shard takes a write once the download has ended, and has all 602 documents.
--control kills the primary after the download.
"""
from __future__ import annotations

import random
import signal

from common import Cluster, call_api, count_documents, send_request, wait_until
from scenarios import IS_CONTROL, require_condition, run_case

DOCUMENT_COUNT = 600
SLOW_NODE, SLOW_ZONE = "home-2", "home-c"


def list_copies(port: int) -> list[dict[str, str]]:
    status, copies = send_request(port, "GET", "/_cat/shards/orders?format=json")
    return copies if status == 200 else []


def try_write(port: int, document_id: str) -> bool:
    return send_request(port, "PUT", f"/orders/_doc/{document_id}?timeout=3s", {"n": 1})[0] in (200, 201)


def restore_with_fast_primary(port: int) -> str:
    """Returns the primary's node. The placement is random, so it restores until that is not the slow one."""
    for _ in range(10):
        call_api(port, "POST", "/_snapshot/deleted/orders/_restore")
        wait_until(lambda: list_copies(port), 120, "the restore is published")
        primary = next(copy["node"] for copy in list_copies(port) if copy["prirep"] == "p")
        if primary != SLOW_NODE:
            return primary
        call_api(port, "DELETE", "/orders?purge=true")
    raise RuntimeError(f"{SLOW_NODE} was the primary of every restore")


def kill_active_primary(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}})
    call_api(home, "POST", "/orders/_bulk", "".join('{"create":{}}\n{"note":"%s"}\n' % random.randbytes(5000).hex() for _ in range(DOCUMENT_COUNT)))
    require_condition("incomplete_snapshots" not in call_api(home, "DELETE", "/orders"), "the snapshot is SUCCESS")
    cluster.run_command("link", "home-store", SLOW_ZONE, "--bandwidth", "1500kbit")
    primary = restore_with_fast_primary(home)
    wait_until(lambda: try_write(home, "before"), 60, "the restored shard takes a write")
    if IS_CONTROL:
        wait_until(lambda: all(copy["state"] == "STARTED" for copy in list_copies(home)), 120, "the copies have started")
    else:
        require_condition(any(copy["state"] != "STARTED" for copy in list_copies(home)), "one copy still downloads")
    cluster.signal_members(primary, signal.SIGKILL)
    cluster.run_command("link", "home-store", SLOW_ZONE)
    port = cluster.get_port(SLOW_NODE)
    is_stored = wait_until(
        lambda: try_write(port, "after") and count_documents(port, "orders", "max_staleness=0")[1] == DOCUMENT_COUNT + 2, 60) is not None
    return not is_stored, f"after the loss of {primary}, the count of {DOCUMENT_COUNT + 2} documents is {count_documents(port, 'orders', 'timeout=3s')}"


run_case(kill_active_primary, region_count=1, node_count=3)
