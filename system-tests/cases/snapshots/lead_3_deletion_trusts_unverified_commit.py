#!/usr/bin/env python3
"""A deletion gives a SUCCESS snapshot and removes the intact copies, although the stored commit is damaged.

Promise: a SUCCESS snapshot "has every write that the index acknowledged"; if the store is unavailable it is IN_PROGRESS and the copies stay
(undelete.md). A missing or corrupt object is uploaded again (object-store.md).
Steps: flush an index. The store goes down and loses one chunk. Delete the index. Start the store, and restore the index.
Expected: 200 documents.
--corrupt keeps the store up, and inverts one byte of the chunk. --control keeps the store up, and removes the chunk.
"""
import os
import sys
import time

from common import Cluster, call_api, count_documents, log_message, send_request, wait_until
from scenarios import IS_CONTROL, flip_byte, list_objects, require_condition, run_case
from snapshots import store_large_index

IS_CORRUPT = "--corrupt" in sys.argv and not IS_CONTROL


def check_final_commit(cluster: Cluster, home: int) -> tuple[bool, str]:
    store_large_index(home)
    chunk = list_objects(cluster)[0]
    require_condition(os.path.getsize(chunk) > 900_000, "the largest object is the chunk")
    has_outage = not IS_CONTROL and not IS_CORRUPT
    if has_outage:
        cluster.run_command("kill", "home-store")
    if IS_CORRUPT:
        flip_byte(chunk)
    else:
        os.unlink(chunk)
    response = call_api(home, "DELETE", "/orders")

    def get_state() -> str:
        return call_api(home, "GET", "/_snapshot/deleted/orders")["snapshots"][0]["state"]

    wait_until(lambda: get_state() == "SUCCESS", 30)
    first_state = get_state()
    log_message("deletion", response, "state", first_state)
    time.sleep(3)
    if has_outage:
        cluster.run_command("start", "home-store")
    wait_until(lambda: get_state() == "SUCCESS", 60, "the snapshot is SUCCESS")
    status, result = send_request(home, "POST", "/_snapshot/deleted/orders/_restore?wait_for_completion=true&timeout=60s", timeout=70)
    count = count_documents(home, "orders", "max_staleness=0")[1]
    return count != 200, (f"the deletion answered {response} and its snapshot was {first_state}; the restore got {status} "
                          f"{result.get('error', {}).get('reason', '')[:160]}; the index has {count} of 200 documents")


run_case(check_final_commit, region_count=1)
