#!/usr/bin/env python3
"""After a repository has lost one chunk, every later snapshot is SUCCESS and cannot be restored.

Promise: a SUCCESS snapshot has every write that was acknowledged before it began (snapshots.md).
Steps: take a snapshot, and remove its largest chunk from the repository. Take a
second snapshot, delete the first, run _cleanup, and take a third. Purge the index, and restore the third.
Expected: 200 documents, or a snapshot that is not SUCCESS.
--control removes no chunk.
"""
import os

from common import Cluster, call_api, count_documents, send_request
from scenarios import IS_CONTROL, list_objects, require_condition, run_case
from snapshots import register_repository, store_large_index


def check_shared_object(cluster: Cluster, home: int) -> tuple[bool, str]:
    register_repository(cluster, "home")
    store_large_index(home)
    call_api(home, "PUT", "/_snapshot/backups/first?wait_for_completion=true")
    chunk = list_objects(cluster, "backups")[0]
    require_condition(os.path.getsize(chunk) > 900_000, "the largest object is the chunk")
    if not IS_CONTROL:
        os.unlink(chunk)
    send_request(home, "PUT", "/_snapshot/backups/second?wait_for_completion=true", timeout=70)
    send_request(home, "DELETE", "/_snapshot/backups/first", timeout=70)
    send_request(home, "POST", "/_snapshot/backups/_cleanup", timeout=70)
    state = send_request(home, "PUT", "/_snapshot/backups/third?wait_for_completion=true", timeout=70)[1].get("snapshot", {}).get("state")
    health = call_api(home, "GET", "/_cluster/health")["status"]
    call_api(home, "DELETE", "/orders?purge=true")
    status = send_request(home, "POST", "/_snapshot/backups/third/_restore?wait_for_completion=true&timeout=60s", timeout=70)[0]
    count = count_documents(home, "orders", "max_staleness=0")[1]
    return state == "SUCCESS" and count != 200, f"the third snapshot is {state}, health is {health}, its restore got {status}, and the index has {count} of 200 documents"


run_case(check_shared_object, region_count=1)
