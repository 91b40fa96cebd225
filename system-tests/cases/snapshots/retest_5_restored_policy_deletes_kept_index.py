#!/usr/bin/env python3
"""A restore of the global state deletes at once an index that was kept because its policy was missing.

Promise: a restore with include_global_state holds the indices whose policy it shortens, and a missing policy is the longest (lifecycle.md).
Steps: take a snapshot while the policy `orders` deletes after 1 s, and delete that policy. Create an index that names it, which is kept.
Restore another index with the global state.
Expected: the index is held.
--control gives the policy a min_age of 30 days instead of deleting it.
"""
from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, run_case
from snapshots import register_repository, restore_target


def put_policy(port: int, min_age: str) -> None:
    call_api(port, "PUT", "/_ilm/policy/orders", {"policy": {"phases": {"delete": {"min_age": min_age, "actions": {"delete": {}}}}}})


def check_retention(cluster: Cluster, home: int) -> tuple[bool, str]:
    register_repository(cluster, "home")
    put_policy(home, "1s")
    call_api(home, "PUT", "/depots/_doc/1", {"n": 1})
    call_api(home, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    if IS_CONTROL:
        put_policy(home, "30d")
    else:
        call_api(home, "DELETE", "/_ilm/policy/orders")
    call_api(home, "PUT", "/orders", {"settings": {"index.lifecycle.name": "orders"}})
    call_api(home, "PUT", "/orders/_doc/1", {"n": 1})
    restore_target(home, "backups", "nightly", "restored", include_global_state=True)
    is_deleted = wait_until(lambda: send_request(home, "GET", "/orders/_doc/1")[0] == 404, 20) is not None
    return is_deleted, "the restore has deleted `orders`" if is_deleted else "`orders` is kept"


run_case(check_retention, region_count=1)
