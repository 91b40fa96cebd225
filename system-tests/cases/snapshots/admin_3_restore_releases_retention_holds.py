#!/usr/bin/env python3
"""A restore with include_global_state releases every retention hold, although it changes no policy, so unrelated indices are deleted at once.

Promise: a held index does not expire until an operator checks its policy and puts it again, or sets its index.lifecycle.name (lifecycle.md).
Steps: home extends a policy to 30 days while it is cut off. East is promoted and shortens it to 30 s. The merge holds the index `orders`.
Take a snapshot of another index, and restore it under a new name with include_global_state once the 30 s have passed.
Expected: `orders` stays held.
--control restores without the global state.
"""
import time

from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, require_condition, run_case, wait_for_merge
from snapshots import register_repository, restore_target

MIN_AGE_SECONDS = 30


def put_index_policy(port: int, min_age: str) -> None:
    call_api(port, "PUT", "/_ilm/policy/orders", {"policy": {"phases": {"delete": {"min_age": min_age, "actions": {"delete": {}}}}}})


def restore_beside_hold(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    put_index_policy(home, "1h")
    call_api(home, "PUT", "/depots/_doc/1", {"city": "Bergen"})
    require_condition(read_sources(east, "depots"), "east follows depots")
    isolate_region(cluster, "home")
    put_index_policy(home, "30d")
    call_api(home, "PUT", "/orders", {"settings": {"index.lifecycle.name": "orders"}})
    call_api(home, "PUT", "/orders/_doc/1", {"parcel": 1})
    promote_region(east)
    put_index_policy(east, f"{MIN_AGE_SECONDS}s")
    cluster.run_command("heal")
    wait_for_merge(east)
    policy_name = call_api(east, "GET", "/orders/_ilm/explain")["indices"]["orders"]["policy"]
    require_condition(policy_name == "_held:orders", f"orders is held, but has the policy {policy_name}")
    register_repository(cluster, "east")
    call_api(east, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true", {"indices": "depots"})
    time.sleep(MIN_AGE_SECONDS)
    require_condition(read_sources(east, "orders"), "the hold keeps orders")
    restore_target(east, "backups", "nightly", "depots-restored", include_global_state=not IS_CONTROL)
    if wait_until(lambda: send_request(east, "GET", "/orders/_count")[0] == 404, 15):
        return True, "the restore of depots has deleted the held index orders"
    policy_name = call_api(east, "GET", "/orders/_ilm/explain")["indices"]["orders"]["policy"]
    return policy_name != "_held:orders", f"orders has the policy {policy_name}"


run_case(restore_beside_hold, region_count=2)
