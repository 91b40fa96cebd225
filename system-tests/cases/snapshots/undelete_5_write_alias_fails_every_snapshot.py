#!/usr/bin/env python3
"""Every snapshot fails while any alias has a member with is_write_index.

Promise: a snapshot has the indices with their aliases (snapshots.md).
Steps: give an index an alias with is_write_index. Take a snapshot, purge the index and restore it.
Expected: the alias names the restored document.
Actual: the snapshot fails after three attempts, with an error of the JSON parser.
--control omits is_write_index.
"""
import sys

from common import Cluster, call_api, count_documents, is_writable, run_scenario, send_request, wait_until
from snapshots import register_repository, restore_target


def snapshot_write_alias(cluster: Cluster) -> tuple[bool, str]:
    home = cluster.get_port("home")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    call_api(home, "PUT", "/orders-1/_doc/1", {"status": "new"})
    flag = {} if "--control" in sys.argv else {"is_write_index": True}
    call_api(home, "POST", "/_aliases", {"actions": [{"add": {"index": "orders-1", "alias": "orders", **flag}}]})
    register_repository(cluster, "home")
    status, response = send_request(home, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true", timeout=120)
    if status != 200:
        return True, f"the snapshot got status {status}: {response.get('error', {}).get('reason')}"
    call_api(home, "DELETE", "/orders-1?purge=true")
    restore_target(home, "backups", "nightly")
    document_count = count_documents(home, "orders")[1]
    return document_count != 1, f"the restored alias has {document_count} of 1 documents"


run_scenario(snapshot_write_alias, region_count=1, node_count=1)
