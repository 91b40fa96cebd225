#!/usr/bin/env python3
"""An undeleted index takes an alias's writes from the only member that has replaced it.

Promise: after a restore, an only member that has replaced the source keeps the writes (snapshots.md).
Steps: `orders-1` is the alias's only member, with is_write_index. Delete it, add `orders-2` without the flag, and write a document
through the alias. Undelete `orders-1`, and delete that document through the alias.
Expected: the document is deleted.
--control gives `orders-1` no flag.
"""
from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, read_sources, run_case
from snapshots import restore_target


def check_write_index(_: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders-1", {"aliases": {"orders": {} if IS_CONTROL else {"is_write_index": True}}})
    call_api(home, "PUT", "/orders/_doc/old", {"n": 1})
    call_api(home, "DELETE", "/orders-1")
    call_api(home, "PUT", "/orders-2", {"aliases": {"orders": {}}})
    call_api(home, "PUT", "/orders/_doc/new", {"n": 2})
    wait_until(lambda: call_api(home, "GET", "/_snapshot/deleted/orders-1")["snapshots"][0]["state"] == "SUCCESS", 90, "the snapshot has ended")
    restore_target(home, "deleted", "orders-1")
    status, response = send_request(home, "DELETE", "/orders/_doc/new")
    ids = sorted(read_sources(home, "orders"))
    return "new" in ids, f"the delete got {status} from {response.get('_index')}, and the alias has {ids}"


run_case(check_write_index, region_count=1)
