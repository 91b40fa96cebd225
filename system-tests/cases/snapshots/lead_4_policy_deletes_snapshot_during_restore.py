#!/usr/bin/env python3
"""A policy's retention deletes the snapshot that the same cluster is restoring, so the only backup of an index is lost.

Promise: a restore continues until its index is published (snapshots.md). undelete.md: "A running restore keeps its snapshot".
Steps: a policy with max_count 1 takes a snapshot of `orders`. The index is purged. Its restore begins over a link of 16 Mbit/s, and the
policy's next snapshot, which lacks the index, completes meanwhile.
Expected: the restore succeeds with all documents.
--control takes the next snapshot after the restore.
"""
import random

from common import Cluster, call_api, count_documents, log_message, send_request, wait_until
from scenarios import IS_CONTROL, require_condition, run_case
from snapshots import register_repository

DOCUMENT_COUNT = 4000


def run_policy(port: int) -> str:
    """Returns the name of the new snapshot, once the retention has left only that one."""
    name = call_api(port, "POST", "/_slm/policy/nightly/_execute")["snapshot_name"]
    wait_until(lambda: [(entry["snapshot"], entry["state"]) for entry in send_request(port, "GET", "/_snapshot/backups/*")[1].get("snapshots", [])]
               == [(name, "SUCCESS")], 90, "the policy has run")
    return name


def check_running_restore(cluster: Cluster, home: int) -> tuple[bool, str]:
    register_repository(cluster, "home")
    call_api(home, "PUT", "/_slm/policy/nightly", {"schedule": "24h", "name": "nightly", "repository": "backups", "retention": {"max_count": 1}})
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 64}, "mappings": {"dynamic": False}})
    for _ in range(DOCUMENT_COUNT // 500):
        call_api(home, "POST", "/orders/_bulk", "".join('{"create":{}}\n{"note":"%s"}\n' % random.randbytes(10000).hex() for _ in range(500)))
    require_condition(count_documents(home, "orders", "max_staleness=0")[1] == DOCUMENT_COUNT, "home stores every document")
    snapshot = run_policy(home)
    call_api(home, "DELETE", "/orders?purge=true")
    cluster.run_command("link", "home", "home-store", "--bandwidth", "16mbit")
    call_api(home, "POST", f"/_snapshot/backups/{snapshot}/_restore")
    if not IS_CONTROL:
        wait_until(lambda: send_request(home, "POST", "/_slm/policy/nightly/_execute")[0] == 200, 30, "the policy starts")

    def list_failures() -> list[dict]:
        return [entry for entry in call_api(home, "GET", "/_restore")["restores"] if entry.get("state") == "FAILED"]

    wait_until(lambda: list_failures() or count_documents(home, "orders", "max_staleness=0")[1] == DOCUMENT_COUNT, 150, "the restore has ended")
    if IS_CONTROL:
        run_policy(home)
    log_message(call_api(home, "GET", "/_restore"))
    count = count_documents(home, "orders", "max_staleness=0")[1]
    holders = [entry["snapshot"] for entry in call_api(home, "GET", "/_snapshot/backups/*")["snapshots"] if "orders" in entry["indices"]]
    return count != DOCUMENT_COUNT, f"the index has {count} of {DOCUMENT_COUNT} documents; snapshots with it: {holders}; failures: {str(list_failures())[:300]}"


run_case(check_running_restore, region_count=1)
