#!/usr/bin/env python3
"""After a restore from a backup, a policy never expires its earlier snapshots, and _erasure no longer names their repository.

Promise: a policy's retention applies after each successful snapshot, and _erasure names the repositories with snapshots (snapshots.md).
Steps: a policy with max_count 1 takes a snapshot. Restore the region by the runbook, delete a document, and run the policy again.
Then delete the newest snapshot.
Expected: the first snapshot expires, or _erasure names the repository while that snapshot has the deleted document.
Actual: it stays and restores the document, its deletion gets 400, and _erasure names no repository.
--control restarts the region on its own disk.
"""
from common import Cluster, call_api, is_writable, log_message, send_request, wait_until
from restores import take_over_store
from scenarios import IS_CONTROL, read_sources, run_case, wait_for_merge
from snapshots import register_repository, restore_target


def list_snapshot_names(port: int) -> list[str]:
    return [snapshot["snapshot"] for snapshot in call_api(port, "GET", "/_snapshot/backups/*")["snapshots"] if snapshot["state"] == "SUCCESS"]


def execute_policy(port: int) -> str:
    """Returns the snapshot's name, once the policy's retention has run."""
    name = call_api(port, "POST", "/_slm/policy/nightly/_execute")["snapshot_name"]
    wait_until(lambda: name in list_snapshot_names(port), 90, f"snapshot {name} has succeeded")
    wait_until(lambda: send_request(port, "POST", "/_snapshot/backups/_cleanup")[0] == 200, 60, "the repository is idle")
    return name


def run_policy_after_restore(cluster: Cluster, home: int) -> tuple[bool, str]:
    register_repository(cluster, "home")
    call_api(home, "PUT", "/_slm/policy/nightly", {"schedule": "24h", "name": "nightly", "repository": "backups", "retention": {"max_count": 1}})
    call_api(home, "PUT", "/customers/_doc/1", {"name": "to be erased"})
    first_name = execute_policy(home)
    cluster.run_command("down")
    if not IS_CONTROL:
        cluster.save_data("home")
        cluster.restore_data("home")
    cluster.run_command("up")
    if not IS_CONTROL:
        call_api(home, "POST", "/_failover/mark_restored")
        wait_until(lambda: is_writable(home), 90, "home is writable")
        call_api(home, "POST", "/_failover/accept_loss")
        take_over_store(home)
    wait_for_merge(home)
    call_api(home, "DELETE", "/customers/_doc/1")
    second_name = execute_policy(home)
    log_message("snapshots with max_count 1:", list_snapshot_names(home))
    call_api(home, "DELETE", f"/_snapshot/backups/{second_name}")
    if first_name not in list_snapshot_names(home):
        return False, "the first snapshot has expired"
    repositories = call_api(home, "GET", "/_erasure").get("repositories", [])
    restore_target(home, "backups", first_name, "customers-restored")
    sources = read_sources(home, "customers-restored")
    status = send_request(home, "DELETE", f"/_snapshot/backups/{first_name}")[0]
    return "backups" not in repositories, (
        f"the first snapshot outlasts max_count and has {sources}; its deletion gets {status}, and _erasure names the repositories {repositories}")


run_case(run_policy_after_restore, region_count=1)
