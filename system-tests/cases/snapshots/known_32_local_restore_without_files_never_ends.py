#!/usr/bin/env python3
"""Without an object store, the restore of a snapshot whose only copy has lost its files never ends, and nothing names the cause.

Promise: a restore "fails, and leaves nothing, if an object is missing or corrupt" (snapshots.md); a SUCCESS snapshot has every write (undelete.md).
Steps: three nodes without a store. Delete an index of one copy. Replace the disk of the node that held it, and wait for green. Restore the index.
Expected: within 90 s the restore has succeeded, failed or been refused.
--control restarts that node on its own disk.
"""
from common import Cluster, call_api, is_writable, send_request, wait_until
from scenarios import IS_CONTROL, run_case, wait_for_green
from snapshots import remove_object_store


def check_local_restore(cluster: Cluster, home: int) -> tuple[bool, str]:
    remove_object_store(cluster)
    wait_until(lambda: is_writable(home), 60, "home is writable")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_replicas": 0}})
    call_api(home, "PUT", "/orders/_doc/1", {"n": 1})
    holder = call_api(home, "GET", "/orders/_checkpoints")["copies"][0]["node"]
    call_api(home, "DELETE", "/orders")
    cluster.run_command("kill", holder)
    if not IS_CONTROL:
        cluster.erase_data(holder)
    cluster.run_command("start", holder)
    wait_until(lambda: send_request(home, "GET", "/_cluster/health")[1].get("number_of_nodes") == 3, 60, "every node is up")
    wait_for_green(home)
    status = send_request(home, "POST", "/_snapshot/deleted/orders/_restore?wait_for_completion=true&timeout=90s", timeout=100)[0]
    states = [snapshot["state"] for snapshot in call_api(home, "GET", "/_snapshot/deleted/*")["snapshots"]]
    return status == 408, (f"the restore got {status}; _restore has {call_api(home, 'GET', '/_restore')['restores']}; the snapshot is {states}; "
                           f"health is {call_api(home, 'GET', '/_cluster/health')['status']}")


run_case(check_local_restore, region_count=1, node_count=3)
